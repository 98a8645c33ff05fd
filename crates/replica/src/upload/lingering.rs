//! Taking an upload to the next owner when its own asks for no more of it, and gives no verdict either.
//!
//! A node with a slow disk is heard, and calls itself sound. Its co-owners have followed any upload that took long, so
//! little goes up twice. If the next owner is no quicker, it is the cluster that is slow, and the device learns to wait.

use std::{collections::BTreeSet, time::Duration};

use instep_wire::{Awaited, ConnId, Estimator, Now, PayloadKey};

use super::{Io, Sent, Uploader};
use crate::{
    links::Links,
    outbox::{Outbox, Seq},
};

/// Enough for owners that all have to check what they have of the longest payload, at 20 MB/s.
const MOST_DOUBLINGS: u32 = 9;

/// How far an upload is.
#[derive(Debug, Default)]
pub(super) struct Progress {
    /// When it was last known to wait for the link or for its turn.
    pub moving_at: Now,
    /// Once one of its large payloads is sent, the changes whose own are not.
    unsent: Option<BTreeSet<Seq>>,
    /// The connection and the place of its last byte, once all are.
    end: Option<(ConnId, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Lingering {
    /// Only a batch that has been moved can raise it, or one slow node would teach the device to wait for it.
    usual_wait: Duration,
}

impl Lingering {
    /// Learns from how long the owner that it was last `sent` to has had it, whichever has given the verdict.
    pub fn note_saved(&mut self, sent: &Sent, has_moved: bool, now: Now) {
        let wait = now.saturating_sub(sent.at.max(sent.progress.moving_at));
        let lowered = self.usual_wait.min((7 * self.usual_wait + wait) / 8);
        self.usual_wait = if has_moved { wait } else { lowered };
    }

    /// A node fsyncs a long payload as that comes, so length adds nothing.
    fn patience(&self, moves: u32, link: &Estimator) -> Duration {
        (link.patience(Awaited::PayloadVerdict) + 2 * self.usual_wait.max(link.lag()))
            * (1 << moves.min(MOST_DOUBLINGS))
    }
}

impl Uploader {
    pub(super) fn take_back_lingering(&mut self, io: &mut impl Io) {
        let (now, mut overdue) = (io.now(), Vec::new());
        for last in Vec::from_iter(self.offers.places().placed()) {
            let links = io.links();
            let Some(sent) = self.offers.sent(last) else { continue };
            let Some(link) = links.open.get(&sent.conn) else { continue };
            let moving_at = match sent.progress.end {
                Some((conn, place)) => links.open.get(&conn).filter(|it| it.is_crossing(place, now)).map(|_| now),
                None if sent.is_on_its_way(links, now) || links.is_uploading(sent.conn, now) => Some(now),
                None => Some(link.uploaded),
            };
            let moving_at = sent.progress.moving_at.max(sent.at).max(moving_at.unwrap_or_default());
            let moving_at = moving_at.max(self.waiting.excuses(sent.conn).min(now));
            // A silent node has rules of its own, since the link may be at fault.
            let is_heard = !link.is_quiet(now);
            let moves = self.offers.past(last).map_or(0, |past| past.moves);
            let patience = self.lingering.patience(moves, links.estimator());
            if io.clock().due(moving_at + patience) && is_heard {
                overdue.push((last, sent.conn));
            }
            if let Some(progress) = self.offers.progress_mut(last) {
                progress.moving_at = moving_at;
            }
        }
        for (last, conn) in overdue {
            self.offers.past_mut(last).moves += 1;
            self.hedging.keep_away_from(conn, now);
            self.take_back_one(io, last);
        }
    }

    /// Notes that the last byte of a payload has just been sent on `conn`.
    pub fn note_whole(&mut self, links: &Links, outbox: &Outbox, key: &PayloadKey, conn: ConnId, now: Now) {
        let (main, place) = (links.main_of(conn), links.open.get(&conn).map(|link| link.place()));
        for (seq, last) in outbox.with_payload(key).map(|seq| (seq, outbox.last_of(seq))) {
            if self.offers.sent_on(last, main).is_some()
                && let Some(progress) = self.offers.progress_mut(last)
            {
                let has_payload = |seq: &Seq| outbox.changes.get(seq).is_some_and(|queued| queued.large.is_some());
                let unsent = progress.unsent.get_or_insert_with(|| outbox.members(last).filter(has_payload).collect());
                unsent.remove(&seq);
                progress.end = place.filter(|_| unsent.is_empty()).map(|place| (conn, place));
                progress.moving_at = now;
            }
        }
    }
}
