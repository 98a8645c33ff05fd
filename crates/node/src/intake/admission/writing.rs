//! Taking turns with batches that are long for the disk.
//!
//! A batch is written whole, and every owner writes every batch. If each let one in whenever its own last was saved, a small write
//! would wait for three, and then for the next three. So a space's owners let them in one at a time, in the order of their stages'
//! serial numbers, which run like a Lamport clock. Each has seen the others' stages, so that takes no message.

use std::{ops::Range, time::Duration};

use instep_model::SpaceId;
use instep_store::Offset;
use instep_wire::{ConnId, Now};

use super::{
    UNSTAGED_BYTES,
    drain::{QUEUE, longest_write},
    staging::PATIENCE,
};
use crate::{log::Log, protocol::StageName};

/// A device's frames of short batches stay below this.
const LEAST_HEAVY_BYTES: u64 = 2 * UNSTAGED_BYTES;

/// The last heavy batch of any owner, while it is being written.
struct Heavy {
    end: Offset,
    logged_at: Now,
    due_at: Now,
}

/// A heavy offer that has been logged here and is not yet saved.
struct Unsaved {
    conn: ConnId,
    space: SpaceId,
    end: Offset,
    due_at: Now,
}

#[derive(Default)]
pub(super) struct Writing {
    /// What the disk writes in [`QUEUE`], besides the time that any fsync takes, by its last long ones. An offer beyond them all is
    /// *heavy*. A busy processor makes some of them seem slow, and taking turns would then only slow it further.
    fitting_bytes: [u64; 8],
    fsync: Duration,
    /// The part of the log that is being timed, and since when.
    timed: Option<(Range<Offset>, Now)>,
    /// Where the log ended a turn ago.
    seen_end: Option<Offset>,
    heavy: Option<Heavy>,
    /// When one was last being written.
    busy_at: Now,
    /// How many of this node's own are in their quorum checks.
    passed: usize,
    unsaved: Vec<Unsaved>,
}

impl Writing {
    pub fn is_heavy(&self, bytes: u64) -> bool {
        bytes > LEAST_HEAVY_BYTES && self.fitting_bytes.iter().all(|fitting| bytes > *fitting)
    }

    /// Takes in what has become durable, and what a turn has logged, whose length it gives. `is_acked` says whether the peers
    /// have what they need of the log up to an offset.
    pub fn measure(&mut self, log: &Log, is_acked: impl FnOnce(Offset) -> bool, now: Now) -> u64 {
        let (synced, end) = (log.synced(), log.end());
        if let Some((part, since)) = self.timed.take_if(|(part, _)| part.end <= synced) {
            self.note_fsync(part.end - part.start, now.saturating_sub(since));
        }
        if synced < end {
            self.timed.get_or_insert((synced..end, now));
        }
        let grown_bytes = end.saturating_sub(self.seen_end.replace(end).unwrap_or(end));
        if self.is_heavy(grown_bytes) {
            self.heavy = Some(Heavy { end, logged_at: now, due_at: now + longest_write(grown_bytes) });
        }
        if let Some(heavy) = &mut self.heavy {
            self.busy_at = now;
            // A co-owner that is still writing would have the next in one fsync with the small writes that wait. But one that is
            // slow may only halve the rate.
            if heavy.end <= synced {
                heavy.due_at = heavy.due_at.min(now + now.saturating_sub(heavy.logged_at));
            }
            self.heavy.take_if(|heavy| now >= heavy.due_at || heavy.end <= synced && is_acked(heavy.end));
        }
        self.unsaved.retain(|it| log.visible_to(it.space) < it.end && now < it.due_at);
        grown_bytes
    }

    fn note_fsync(&mut self, bytes: u64, took: Duration) {
        if bytes < UNSTAGED_BYTES {
            // One that has waited for another file says little.
            self.fsync = took.min(2 * self.fsync + Duration::from_millis(1));
            return;
        }
        let writing = took.saturating_sub(self.fsync).max(QUEUE / 3);
        self.fitting_bytes.rotate_right(1);
        self.fitting_bytes[0] = (bytes as f64 * QUEUE.div_duration_f64(writing)) as u64;
    }

    /// Until when no save is due, since a heavy batch is being written.
    pub fn excuses(&self) -> Option<Now> {
        self.heavy.as_ref().map(|heavy| heavy.due_at)
    }

    /// Whether this node may let a heavy offer in, if the earliest of its own has this `name`. A co-owner whose turn it is may have
    /// failed, or be waiting for its other groups, so the disk is not left idle for long.
    pub fn is_turn_of(&self, name: Option<StageName>, log: &Log, now: Now) -> bool {
        let is_ahead = |(other, bytes, since): (StageName, u64, Now)| {
            name.is_none_or(|name| (other.serial, other.boot) < (name.serial, name.boot))
                && self.is_heavy(bytes)
                && now < since.max(self.busy_at) + PATIENCE
        };
        self.passed == 0 && self.heavy.is_none() && !log.stage.waiting().any(is_ahead)
    }

    /// Counts a heavy offer that is let in. Follow this with [`Writing::settle`].
    pub fn pass(&mut self) {
        self.passed += 1;
    }

    pub fn settle(&mut self, (conn, space): (ConnId, SpaceId), logged: &Range<Offset>, now: Now) {
        self.passed -= 1;
        let due_at = now + longest_write(logged.end - logged.start);
        self.unsaved.push(Unsaved { conn, space, end: logged.end, due_at });
    }

    /// The senders whose heavy offers are being written. Another owner would be no quicker.
    pub fn senders(&self) -> impl Iterator<Item = (ConnId, SpaceId)> {
        self.unsaved.iter().map(|it| (it.conn, it.space))
    }
}
