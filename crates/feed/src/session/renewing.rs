//! Moving on a round's goal when the round has outlasted the history.
//!
//! Heads at a goal within the history are merged from stubs that a whole crowd shares. At an older goal they take a scan of
//! their own, so such rounds gather at a few later cuts.

use super::following::Following;
use crate::{
    history::{Detail, History},
    runs::shared_goal,
    space::Space,
    stream::{Aim, Round, Track},
};

impl Following {
    pub(super) fn renew_goal(&mut self, space: &Space, round: &mut Round) {
        let goal = round.walk.goal.offset;
        let types = || self.tracks.iter().zip(&space.types);
        let needs_own_scan = |(track, history): (&Track, &History)| {
            (!track.is_selected() || round.walk.aim == Aim::Heads)
                && track.heads < goal
                && !history.reaches(goal, Detail::Heads)
        };
        // The round has to end, so it moves only once. A thin link would pay more for that than the node saves.
        let may_move = round.is_long && !round.is_renewed && !self.is_thin && self.signing.is_none();
        let later = if goal < space.log.base && types().any(|(track, history)| track.is_before(history)) {
            // A relay can no longer ask for what lay before a cut of its last stream.
            space.cuts.newest()
        } else if may_move && types().any(needs_own_scan) {
            round.is_renewed = true;
            shared_goal(space, goal)
        } else {
            None
        };
        let Some(later) = later else { return };
        // Content that trails has had its time.
        let aim = if self.content_owed_since.is_some() { round.walk.aim } else { Aim::Content };
        round.aim_at(later.clone(), aim);
        for track in &mut self.tracks {
            track.drop_goal();
        }
    }
}
