//! Taking an upload to the next owner when its own asks for no more of it, and gives no verdict either.
//!
//! A node with a slow disk is heard, and calls itself sound. Its co-owners have followed any upload that took long, so
//! little goes up twice. If the next owner is no quicker, it is the cluster that is slow, and the device learns to wait.

use std::{collections::BTreeMap, time::Duration};

use instep_wire::{ConnId, Now, PayloadKey};

use super::{Offers, Sent, Seq};
use crate::{core::Core, outbox::Local};

/// What a node gets for its own fsyncs and the second copy, beside twice the usual wait. It fsyncs a long payload as that
/// comes, so length adds nothing.
const PATIENCE: Duration = Duration::from_secs(1);
/// Enough for owners that all have to check what they have of the longest payload, at 20 MB/s.
const MOST_DOUBLINGS: u32 = 9;

/// How far an upload is.
#[derive(Debug, Default)]
pub(super) struct Progress {
    /// When it was last known to wait for the link or for its turn.
    pub moving_at: Now,
    /// The connection and the place of its last byte, if it has one payload and that byte is sent.
    end: Option<(ConnId, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Lingering {
    /// How often each unsaved batch has been taken away.
    moves: BTreeMap<Seq, u32>,
    /// Only a batch that has been moved can raise it, or one slow node would teach the device to wait for it.
    usual_wait: Duration,
}

impl Lingering {
    /// Learns from how long the owner that it was last `sent` to has had it, whichever has given the verdict.
    pub fn note_saved(&mut self, last: Seq, sent: &Sent, now: Now) {
        let wait = now.saturating_sub(sent.at.max(sent.progress.moving_at));
        let lowered = self.usual_wait.min((7 * self.usual_wait + wait) / 8);
        self.usual_wait = if self.moves.contains_key(&last) { wait } else { lowered };
    }

    pub fn note_decided(&mut self, last: Seq) {
        self.moves.remove(&last);
    }

    fn patience(&self, last: Seq, lag: Duration) -> Duration {
        let moves = self.moves.get(&last).map_or(0, |moves| MOST_DOUBLINGS.min(*moves));
        (PATIENCE + 2 * self.usual_wait.max(lag)) * (1 << moves)
    }
}

impl Offers {
    pub(super) fn take_back_lingering(&mut self, core: &mut Core) {
        let (now, lag, mut overdue) = (core.clock.now, core.links.lag(), Vec::new());
        for last in self.uploads.placed() {
            let Some(sent) = self.sent.get_mut(&last) else { continue };
            let Some(link) = core.links.open.get(&sent.conn) else { continue };
            let moving_at = match sent.progress.end {
                Some((conn, place)) => core.links.open.get(&conn).filter(|it| it.is_crossing(place, now)).map(|_| now),
                None if sent.is_on_its_way(core) || core.links.is_uploading(sent.conn, now) => Some(now),
                None => Some(link.uploaded),
            };
            sent.progress.moving_at = sent.progress.moving_at.max(sent.at).max(moving_at.unwrap_or_default());
            // A silent node has rules of its own, since the link may be at fault.
            let deadline = sent.progress.moving_at + self.lingering.patience(last, lag);
            if core.clock.due(deadline) && !link.is_quiet(now) {
                overdue.push((last, sent.conn));
            }
        }
        for (last, conn) in overdue {
            *self.lingering.moves.entry(last).or_default() += 1;
            self.hedging.keep_away_from(conn, now);
            self.take_back_one(core, last);
        }
    }
}

impl Local {
    /// Notes that the last byte of a payload has just been sent on `conn`.
    pub fn note_whole(&mut self, core: &Core, key: &PayloadKey, conn: ConnId) {
        let (main, place) = (core.links.main_of(conn), core.links.open.get(&conn).map(|link| link.place()));
        for last in self.outbox.with_payload(key).map(|seq| self.outbox.batches.last_of(seq)) {
            if let Some(sent) = self.offers.sent.get_mut(&last).filter(|it| it.conn == main && it.size.changes == 1) {
                sent.progress = Progress { moving_at: core.clock.now, end: place.map(|place| (conn, place)) };
            }
        }
    }
}
