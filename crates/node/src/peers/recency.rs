//! Whether the node's copy of a space is current. Being allowed to vote is another fact: a whole node can be hours behind.
//!
//! A `Pong` comes behind all that its sender had logged when the `Ping` arrived. So a node that has taken in the answer
//! to a recent `Ping` has every change that was saved before that, however busy the space and however slow the link.

use std::{collections::VecDeque, time::Duration};

use instep_store::Offset;
use instep_wire::Now;

use super::{Follower, Peers, Round};
use crate::{layout::Placement, message::Pong, shared::Shared};

/// A current copy has all that was saved this long ago.
const CURRENT_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Recency {
    /// The last few heartbeats: their times, their rounds, and where the log ended.
    beats: VecDeque<(Now, Round, Offset)>,
    /// Where the log ended when a stream last caught up. What it had brought may be of any age.
    caught_up_at: Offset,
    /// Since when the disk has refused writes. Streams then go on for a while in memory, and the index stands still.
    failing_since: Option<Now>,
}

impl Recency {
    pub fn note_beat(&mut self, shared: &Shared, round: Round) {
        self.beats.retain(|(at, ..)| shared.now < *at + CURRENT_WITHIN);
        self.beats.push_back((shared.now, round, shared.log.end()));
    }

    pub fn note_caught_up(&mut self, shared: &Shared) {
        self.caught_up_at = shared.log.end();
    }

    fn oldest(&self, now: Now) -> Option<(Round, Offset)> {
        self.beats.iter().find(|(at, ..)| now < *at + CURRENT_WITHIN).map(|(_, round, end)| (*round, *end))
    }

    /// The first round that is recent. None is while the node has been frozen.
    pub fn first_round(&self, now: Now) -> Round {
        self.oldest(now).map_or(Round::MAX, |(round, _)| round)
    }
}

impl Follower {
    pub fn has_answered(&self, round: Round) -> bool {
        self.pong.as_ref().is_some_and(|pong| pong.number >= round)
    }
}

impl Peers {
    pub fn note_disk(&mut self, is_failing: bool, now: Now) {
        self.recency.failing_since = is_failing.then(|| self.recency.failing_since.unwrap_or(now));
    }

    pub fn disk_failing_since(&self) -> Option<Now> {
        self.recency.failing_since
    }

    pub fn first_recent_round(&self, now: Now) -> Round {
        self.recency.first_round(now)
    }

    /// Whether the node passes rounds in the space, and saves what it logs, in good time. A co-owner with a full disk does only the first.
    pub fn keeps_up(&self, shared: &Shared, place: &Placement) -> bool {
        self.passed_round(shared, place) >= self.first_recent_round(shared.now)
            && self.recency.oldest(shared.now).is_some_and(|(_, end)| shared.log.visible_to(place.space) >= end)
    }

    /// Whether a co-owner that the node may save with has lately said that its disk takes writes.
    pub fn has_writing_co_owner(&self, shared: &Shared, place: &Placement) -> bool {
        let recent = self.first_recent_round(shared.now);
        let can_write = |pong: &Pong| pong.number >= recent && !pong.cannot_write;
        self.voters(shared.me(), place).filter_map(|voter| voter.pong.as_ref()).any(can_write)
    }

    /// Whether it would also keep up with only its slower co-owner left, and shows what it has taken in.
    pub fn is_current(&self, shared: &Shared, place: &Placement) -> bool {
        let mut heard = self.sources(shared.me(), place).filter(|it| it.is_lively(shared.now));
        self.keeps_up(shared, place)
            && shared.log.visible_to(place.space) >= self.recent_from(shared)
            && heard.all(|it| it.has_answered(self.first_recent_round(shared.now)))
    }

    /// A current copy has the payloads of all records before this.
    pub fn recent_from(&self, shared: &Shared) -> Offset {
        self.recency.oldest(shared.now).map_or(shared.log.end(), |(_, end)| end.max(self.recency.caught_up_at))
    }
}
