//! What goes first when a device is far behind: the app's types in its order, and in a join soon the index beside them.

use std::ops::RangeInclusive;

use instep_model::Selection;
use instep_store::Offset;
use instep_wire::{Now, ToDevice};

use super::{following::Following, frames::Framed};
use crate::{
    space::{Mark, Space},
    stream::{Aim, Round, Turn},
};

/// A type that lacks at most this many changes waits for no other's backlog.
const FEW_CHANGES: u64 = 256;

impl Following {
    /// Which of the types that are `due` sends content next. Equals go in the order given, and so take turns.
    pub(super) fn most_wanted(&self, space: &Space, goal: &Mark, due: impl Iterator<Item = usize>) -> Option<usize> {
        let mut best: Option<(usize, usize)> = None;
        for place in due {
            let (track, history) = (&self.tracks[place], &space.types[place]);
            let rank = self.selection.rank(&history.ty);
            if rank == 0 || history.estimate(track.trailing.unwrap_or(track.heads), goal.offset) <= FEW_CHANGES {
                return Some(place);
            }
            if best.is_none_or(|(least, _)| rank < least) {
                best = Some((rank, place));
            }
        }
        best.map(|(_, place)| place)
    }

    /// Whether the type that the app has named first has reached the round's goal.
    pub fn has_sent_first_type(&self, space: &Space) -> bool {
        let (Some(round), Selection::Only(_)) = (&self.round, &self.selection) else { return true };
        self.tracks.iter().zip(&space.types).all(|(track, history)| {
            !track.is_selected()
                || self.selection.rank(&history.ty) > 0
                || !track.has_news(history, round.walk.goal.offset, Aim::Content)
        })
    }

    /// Whether its round may yet send a change of the type at `place` that ends within `span`.
    pub fn needs_any_of(&self, place: usize, span: &RangeInclusive<Offset>) -> bool {
        let rest = self.tracks.get(place).zip(self.round.as_ref()).map(|(it, round)| it.heads..round.walk.goal.offset);
        rest.is_some_and(|rest| !rest.is_empty() && rest.start < *span.end() && *span.start() <= rest.end)
    }

    /// The earliest and the latest cursor among the types that have changed since.
    pub fn cursor_range(&self, space: &Space) -> Option<RangeInclusive<Offset>> {
        let types = self.tracks.iter().zip(&space.types);
        let cursors = types.filter(|(track, history)| track.heads < history.changed).map(|(track, _)| track.heads);
        Some(cursors.clone().min()?..=cursors.max()?)
    }

    /// What its round has sent so far.
    pub fn round_bytes(&self) -> usize {
        self.round.as_ref().map_or(0, |round| round.sent_bytes)
    }

    /// Has its round go on to the newest cut, with the selected types first again.
    pub fn aim_at_newest(&mut self, space: &Space, now: Now) {
        if let Some((round, newest)) = self.round.as_mut().zip(space.cuts.newest()) {
            round.aim_at(newest.clone(), Aim::Content);
            round.is_to_share = round.is_long;
            round.resumes_at = now;
        }
    }

    /// Has a long round leave its link to others for a while.
    pub fn rest_until(&mut self, time: Now) {
        if let Some(round) = self.round.as_mut().filter(|round| round.is_long) {
            round.resumes_at = time;
        }
    }

    /// Whether it has frames to come, and rests or waits for a job.
    pub fn is_put_off(&self, now: Now) -> bool {
        !self.is_flowing() || self.round.as_ref().is_some_and(|round| now < round.resumes_at)
    }

    /// Whether a join's next frame is of the skipped types' index, although content is owed. The whole index takes long, and a
    /// digest must not wait for that and for the content.
    pub(super) fn is_listing_due(&self, turn: &Turn<'_, '_>, round: &Round) -> bool {
        turn.now >= round.began + turn.config.content_patience
            && round.listing_lead_bytes == 0
            && self.unlisted(turn.space, &round.walk.goal).is_some()
    }

    /// The first skipped type of which the device has yet to get every tree.
    fn unlisted(&self, space: &Space, goal: &Mark) -> Option<usize> {
        let mut types = self.tracks.iter().zip(&space.types);
        types.position(|(track, history)| {
            !track.is_selected() && track.heads == 0 && history.has_changed(0, goal.offset)
        })
    }

    /// That frame.
    pub(super) fn listing_frame(&mut self, turn: &mut Turn<'_, '_>, round: &mut Round) -> Framed {
        let Some(place) = self.unlisted(turn.space, &round.walk.goal) else { return Ok(None) };
        let frame = self.frame_for_goal(turn, round, place, Aim::Heads)?;
        if let Some(ToDevice::Feed { batch, .. }) = &frame {
            round.listing_lead_bytes = batch.len();
        }
        Ok(frame)
    }
}
