//! Offering little to a cluster that saves nothing.
//!
//! Once two flights of offers in a row have come to nothing, one batch goes at a time, with a growing pause. Only a real
//! offer shows that saving works again: a node may well answer while its co-owners' disks are full.
//!
//! A node's word counts, and so does the lack of a verdict from one that is heard. What a link loses says nothing of the
//! cluster, but a node that closes each connection looks the same. So losses count once they add up with no verdict between.

use std::time::Duration;

use instep_wire::{Now, ShortName};

use super::{Sent, choosing::LOOKS, offers::Stage};
use crate::{
    clock::Clock,
    outbox::{Outbox, Seq},
};

/// One failure is a node's, and the next owner gets everything at once.
const FAILED_FLIGHTS: u32 = 2;
/// So many bytes of offers may be lost since the last verdict before that counts as failing.
const LOST_BYTES: usize = 32 << 10;
/// The pause is this part of the outage, so that a round of the three owners adds at most a quarter to it.
const OUTAGE_SHARE: u32 = 12;
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// Probes take no more of the link than this. A batch in parts is sent to each owner only once.
pub(super) const BYTES_PER_S: f64 = 8192.0;

#[derive(Debug, Default)]
pub(super) struct Probing {
    failed_flights: u32,
    failing_since: Now,
    lost_bytes: usize,
    /// When the last batch left, and the last of those that were on their way at the last failure.
    sent_at: Now,
    failed_through: Option<Now>,
    next_at: Now,
    /// Every other probe is for the newest write, since the fault may lie with the oldest batch alone.
    is_turn_of_newest: bool,
    /// The bytes that may go between probes. Batches that lack a parent earn them, and one batch may overdraw them.
    credit: isize,
}

impl Probing {
    pub fn is_on(&self) -> bool {
        self.failed_flights >= FAILED_FLIGHTS
    }

    /// Whether a batch may go, while so many are all sent and `waiting` for verdicts.
    pub fn admits(&self, waiting: usize, clock: &mut Clock) -> bool {
        !self.is_on() || self.credit > 0 || waiting == 0 && clock.due(self.next_at)
    }

    /// The batch that leads to the newest write, if that is to be the probe.
    pub fn take_newest(&mut self, outbox: &Outbox) -> Option<Seq> {
        let newest = outbox.unsaved.last().filter(|_| std::mem::take(&mut self.is_turn_of_newest) && self.is_on())?;
        // The unsaved batch that has to go first if the newest is to go.
        let before = |last: &Seq| outbox.batches_before(*last).find(|parent| outbox.unsaved.contains(parent));
        std::iter::successors(Some(outbox.last_of(*newest)), before).take(LOOKS).last()
    }

    pub fn note_sent(&mut self, sent: &Sent) {
        self.sent_at = sent.at;
        if self.is_on() && !matches!(sent.stage, Stage::Recalled(_)) {
            if self.credit > 0 {
                self.credit = self.credit.saturating_sub_unsigned(sent.size.bytes);
            }
            let bytes = if matches!(sent.stage, Stage::Offered) { sent.size.bytes } else { 0 };
            let pause = sent.at.saturating_sub(self.failing_since) / OUTAGE_SHARE;
            self.next_at = sent.at + pause.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S)).min(LONGEST_PAUSE);
        }
    }

    /// Notes that a batch was turned away, or never answered by a node that is heard.
    pub fn note_failed(&mut self, sent: &Sent) {
        if !sent.is_upload() && Some(sent.at) > self.failed_through {
            if self.failed_flights == 0 {
                self.failing_since = sent.at;
            }
            self.failed_through = Some(self.sent_at.max(sent.at));
            self.failed_flights = self.failed_flights.saturating_add(1);
            self.is_turn_of_newest = self.failed_flights % 2 == 1;
            self.credit = self.credit.min(0);
        }
    }

    /// Notes that a batch has had no verdict from a node that is gone or silent.
    pub fn note_lost(&mut self, sent: &Sent) {
        self.lost_bytes += match sent.stage {
            Stage::Offered if !sent.is_upload() => sent.size.bytes,
            Stage::Recalled(_) => size_of::<ShortName>(),
            // A node keeps parts, and offers of large payloads have a pace of their own.
            Stage::Offered | Stage::InParts(_) => return,
        };
        if self.lost_bytes > LOST_BYTES {
            self.note_failed(sent);
        }
    }

    /// A probe that lacks a parent must not keep the others back. But a node that cannot save says that too, so it lets
    /// only twice its own size follow. A batch that left with a failed one is just its child.
    pub fn note_parent_missing(&mut self, sent: &Sent) {
        if self.is_on() && Some(sent.at) > self.failed_through {
            self.credit = self.credit.saturating_add_unsigned(2 * sent.size.bytes);
        }
    }

    pub fn note_decided(&mut self) {
        self.failed_flights = 0;
        self.lost_bytes = 0;
        self.next_at = Now::ZERO;
        self.credit = 0;
    }
}
