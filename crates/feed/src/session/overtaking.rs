//! Sharing a slow round's link: selected types that have reached its goal go on beyond it, while the others catch up.
//!
//! Otherwise a new work order would wait for minutes behind a backlog of logs. The price is that the round does not end with
//! all types at one cut, so a `sync` takes one more, in which nothing overtakes.

use std::time::Duration;

use super::{following::Following, frames::Framed};
use crate::{
    space::Space,
    stream::{Aim, Round, Turn},
};

/// A round is judged by its pace once it has run for this long, and is slow if its content will take that much longer.
const SLOW: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];
/// The same if a `sync` waits for a return, or on a thin link. A return counts only on a thin link, since a crowd would pay
/// for a second round with a tenth of its time.
const SLOW_IF_AWAITED: [Duration; 2] = [Duration::from_millis(1500), Duration::from_secs(10)];

impl Following {
    /// The next frame of a type that goes beyond the goal, if it is the turn of one.
    pub(super) fn overtaking_frame(&mut self, turn: &mut Turn<'_, '_>, round: &mut Round) -> Framed {
        if round.walk.aim != Aim::Content
            || self.is_in_lockstep()
            || round.overtaking.lead_bytes >= turn.config.frame_bytes
            || !self.is_slow(turn, round)
        {
            return Ok(None);
        }
        let Some(newest) = turn.space.cuts.newest().cloned() else { return Ok(None) };
        let may_overtake = |place: &usize| {
            let (track, history) = (&self.tracks[*place], &turn.space.types[*place]);
            let has_news = |goal| track.has_news(history, goal, Aim::Content);
            track.is_selected() && !has_news(round.walk.goal.offset) && has_news(newest.offset)
        };
        let next = round.overtaking.place;
        let Some(place) = (next..self.tracks.len()).chain(0..next).find(may_overtake) else { return Ok(None) };
        let frame = self.frame(turn, (place, &newest, Aim::Content), turn.config.frame_bytes)?;
        if let Some(instep_wire::ToDevice::Feed { batch, .. }) = &frame {
            round.overtaking.account(place, batch.len());
        }
        Ok(frame)
    }

    fn is_slow(&self, turn: &Turn<'_, '_>, round: &mut Round) -> bool {
        let is_return = self.told_token.is_none();
        let [judged_after, slow] = if round.is_awaited && (is_return || self.is_thin) { SLOW_IF_AWAITED } else { SLOW };
        let owed = || self.owed_changes(turn.space, round.walk.goal.offset);
        let (at_first, elapsed) = (*round.overtaking.owed_at_first.get_or_insert_with(owed), turn.now - round.began);
        if elapsed < judged_after || round.is_awaited && (self.owes_level_round || is_return && !self.is_thin) {
            return false;
        }
        let left = owed();
        elapsed.as_secs_f64() * left as f64 > slow.as_secs_f64() * at_first.saturating_sub(left) as f64
    }

    /// How many changes the selected types lack, up to `goal`.
    fn owed_changes(&self, space: &Space, goal: instep_store::Offset) -> u64 {
        let selected = self.tracks.iter().zip(&space.types).filter(|(track, _)| track.is_selected());
        selected.map(|(track, history)| history.estimate(track.trailing.unwrap_or(track.heads), goal)).sum()
    }
}
