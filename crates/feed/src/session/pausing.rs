//! A stream that a `sync` has paused: what still passes, and what the device is told of the rest.
//!
//! The `sync` waits for a moment with no part of a batch and nothing pending. A small change that is a batch by itself can spoil
//! neither, so a selected type goes on as long as it gets only such *light* changes.

use std::{sync::Arc, time::Duration};

use instep_wire::{Now, Withheld};

use super::following::{Following, NextRound, QUIET};
use crate::{
    config::Config,
    history::{Detail, Entry},
    space::{Mark, Space},
    stream::{Aim, Walk},
};

/// A device that has paused its stream hears this often how much it is missing.
const WITHHELD_EVERY: Duration = Duration::from_secs(1);
/// Light changes go ahead of the content that the `sync` waits for. So a type stops once it is this far behind, since it would
/// leave that content no room on the link.
const PASSING_CHANGES: u64 = 256;
const PASSING_BYTES: usize = 64 << 10;
/// The most types that a device is told of by name.
const NAMED_TYPES: usize = 16;

/// While it lasts, the device wants no rounds but those that it asks for.
#[derive(Debug)]
pub(super) struct Pause {
    since: Now,
    /// What it keeps back, if the device has yet to be told, and when that is next counted.
    withheld: Option<Withheld>,
    count_at: Now,
}

impl Pause {
    pub fn new(now: Now) -> Self {
        Self { since: now, withheld: None, count_at: now + WITHHELD_EVERY }
    }

    pub fn has_news(&self) -> bool {
        self.withheld.is_some()
    }

    pub fn take_news(&mut self) -> Option<Withheld> {
        self.withheld.take()
    }
}

impl Following {
    pub(super) fn set_pause(&mut self, pause: Option<Pause>, now: Now) {
        if pause.is_none() {
            self.next_round.at = self.next_round.at.min(now);
        }
        self.pause = pause;
    }

    /// Between rounds, if it is paused: lets light changes pass, counts the others, and puts off the next round.
    pub(super) fn flush_in_pause(&mut self, space: &Space, newest: &Arc<Mark>, config: &Config, now: Now) {
        let Some(Pause { since, count_at, .. }) = self.pause else { return };
        self.add_tracks(space, |_| 0);
        let passing = Vec::from_iter((0..self.tracks.len()).filter(|place| self.may_pass(space, *place, newest)));
        if now >= count_at {
            let withheld = self.count_withheld(space, &passing, newest);
            self.pause = Some(Pause { since, withheld, count_at: now + WITHHELD_EVERY });
        }
        if !passing.is_empty() && self.flushing.is_none() && self.content_owed_since.is_none() {
            self.flushing = Some(Walk { passing: Some(passing), ..Walk::new(newest.clone(), Aim::Content) });
        }
        // Digests are promised to agree once writes have stopped, whatever content is owed.
        let is_due = now >= (since + self.content_patience(config)).max(self.stopped_at(space, config));
        // A relay that has changed owner answers no fetch until the device's heads are in the new owner's order.
        let is_out_of_order = self.rounded < space.reordered_at;
        let has_news = newest.offset > self.flushed;
        let is_urgent = (is_due && has_news) || is_out_of_order;
        self.next_round = NextRound::irregular(if is_urgent { now } else { now + self.beat.max(QUIET) });
    }

    fn may_pass(&self, space: &Space, place: usize, goal: &Mark) -> bool {
        let (track, history) = (&self.tracks[place], &space.types[place]);
        let bytes = || history.excerpt(track.heads, goal.offset).iter().map(Entry::content_bytes).sum::<usize>();
        track.is_selected()
            && self.signing.is_none()
            && (track.is_at_rest() || !track.shared)
            && track.heads >= history.only_light_from
            && history.reaches(track.heads, Detail::Content)
            && (1..=PASSING_CHANGES).contains(&history.count(track.heads, goal.offset))
            && bytes() <= PASSING_BYTES
    }

    /// What the types that are not `passing` lack, if anything.
    fn count_withheld(&self, space: &Space, passing: &[usize], goal: &Mark) -> Option<Withheld> {
        let mut withheld = Withheld { bulk_types: Some(Vec::new()), ..Withheld::default() };
        for place in (0..self.tracks.len()).filter(|place| passing.binary_search(place).is_err()) {
            let (track, history) = (&self.tracks[place], &space.types[place]);
            let (heads, is_selected) = (track.heads, track.is_selected());
            let changes = history.count(heads, goal.offset);
            withheld.changes += changes;
            withheld.has_skipped |= changes > 0 && !is_selected;
            if changes > 0 && is_selected {
                withheld.bulk_types.take_if(|types| heads < history.only_large_from || types.len() >= NAMED_TYPES);
                if let Some(types) = &mut withheld.bulk_types {
                    types.push(history.ty.clone());
                }
            }
        }
        (withheld.changes > 0).then_some(withheld)
    }
}
