//! Whether the node's copy of a space is current. Being allowed to vote is another fact: a whole node can be hours behind.
//!
//! A `Pong` comes behind all that its sender had logged when the `Ping` arrived. So a node that has taken in the answer
//! to a recent `Ping` has every change that was saved before that, however busy the space and however slow the link.

use std::{collections::VecDeque, time::Duration};

use instep_store::Offset;
use instep_wire::Now;

use super::Replication;
use crate::{
    ledger::Ledger,
    log::Log,
    map::Placement,
    protocol::{Pong, Round},
};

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
    pub fn note_beat(&mut self, log: &Log, round: Round, now: Now) {
        self.beats.retain(|(at, ..)| now < *at + CURRENT_WITHIN);
        self.beats.push_back((now, round, log.end()));
    }

    pub fn note_caught_up(&mut self, log_end: Offset) {
        self.caught_up_at = log_end;
    }

    fn oldest(&self, now: Now) -> Option<(Round, Offset)> {
        self.beats.iter().find(|(at, ..)| now < *at + CURRENT_WITHIN).map(|(_, round, end)| (*round, *end))
    }

    /// The first round that is recent. None is while the node has been frozen.
    pub fn first_round(&self, now: Now) -> Round {
        self.oldest(now).map_or(Round::MAX, |(round, _)| round)
    }
}

impl Replication {
    pub fn note_disk(&mut self, is_failing: bool, now: Now) {
        self.rounds.recency.failing_since = is_failing.then(|| self.rounds.recency.failing_since.unwrap_or(now));
    }

    pub fn disk_failing_since(&self) -> Option<Now> {
        self.rounds.recency.failing_since
    }

    pub fn first_recent_round(&self, now: Now) -> Round {
        self.rounds.recency.first_round(now)
    }

    /// Whether the node passes rounds in the space, and saves what it logs, in good time. A co-owner with a full disk does only the first.
    pub fn keeps_up(&self, log: &Log, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        self.passed_round(ledger, place) >= self.first_recent_round(now)
            && self.rounds.recency.oldest(now).is_some_and(|(_, end)| log.visible_to(place.space) >= end)
    }

    /// Whether a co-owner that the node may save with has lately said that its disk takes writes.
    pub fn has_writing_co_owner(&self, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        let recent = self.first_recent_round(now);
        let can_write = |pong: &Pong| pong.number >= recent && !pong.cannot_write;
        self.voters(ledger.me(), place).filter_map(|voter| voter.pong.as_ref()).any(can_write)
    }

    /// Whether it would also keep up with only its slower co-owner left, and shows what it has taken in.
    pub fn is_current(&self, log: &Log, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        let mut heard = self.links.sources(ledger.me(), place).filter(|it| it.is_lively(now));
        self.keeps_up(log, ledger, place, now)
            && log.visible_to(place.space) >= self.recent_from(log, now)
            && heard.all(|it| it.has_answered(self.first_recent_round(now)))
    }

    /// A current copy has the payloads of all records before this.
    pub fn recent_from(&self, log: &Log, now: Now) -> Offset {
        self.rounds.recency.oldest(now).map_or(log.end(), |(_, end)| end.max(self.rounds.recency.caught_up_at))
    }
}
