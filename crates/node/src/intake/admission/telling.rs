//! What devices and co-owners hear of the line: wait here, or go on to an owner that has more to give.

use std::time::Duration;

use instep_model::SpaceId;
use instep_payload::Fetcher;
use instep_wire::{ConnId, Now};

use super::{
    Admission, Cargo, Drain,
    moving::{co_owners, is_far_better},
};
use crate::{
    intake::Intake,
    ledger::Ledger,
    links::HEARTBEAT,
    protocol::Workload,
    replication::{Rebuff, Replication},
};

/// A shorter wait is not worth a word. With a heartbeat added, it is still less than a device's patience.
const BRIEF: Duration = Duration::from_millis(100);
/// A sender may keep as much on its way as it gets through in this time, which covers its link, the save and the next heartbeat.
const WINDOW_TIME: Duration = HEARTBEAT.saturating_mul(3);
/// Nobody fills the gaps that a lone sender leaves, and they would lower the rate that its next window follows.
const LONE_WINDOW_TIME: Duration = WINDOW_TIME.saturating_mul(4);
const LEAST_WINDOW_BYTES: u64 = 32 << 10;
/// The most senders that are told to come back. Others go on to the next owner.
const SHUT_OUT: usize = 16_384;

impl Admission {
    /// What a sender may keep on its way if its share is `bytes_per_s`.
    fn window_bytes(&self, bytes_per_s: u64) -> u64 {
        let time = if self.long.senders == 1 && self.shut_out.is_empty() { LONE_WINDOW_TIME } else { WINDOW_TIME };
        ((bytes_per_s as f64 * time.as_secs_f64()) as u64).max(LEAST_WINDOW_BYTES)
    }

    pub(super) fn bytes_per_s(&self) -> u64 {
        let best = self.drains.values().map(Drain::bytes_per_s).reduce(f64::max);
        best.unwrap_or_else(|| Drain::default().bytes_per_s()) as u64
    }

    fn workload(&self) -> Workload {
        let is_wide = |drain: &Drain| [Cargo::Slice, Cargo::Long].iter().any(|cargo| drain.gauge(*cargo).is_wide());
        Workload {
            kib_per_s: self.bytes_per_s().div_ceil(1024),
            senders: (self.long.senders + self.shut_out.len()) as u64,
            is_queueing: self.held_since.is_some() && self.drains.values().any(is_wide),
            has_slow_uploads: false,
        }
    }
}

impl Intake {
    /// Tells a sender that is about to be turned away for lack of memory to come back here, unless it would do better elsewhere.
    pub(in crate::intake) fn shut_out(
        &mut self,
        ledger: &Ledger,
        replication: &Replication,
        (conn, space): (ConnId, SpaceId),
        now: Now,
    ) -> bool {
        let admission = &mut self.admission;
        let share = admission.bytes_per_s() / (admission.workload().senders + 1);
        let waits_here = !admission.long.is_empty()
            && admission.shut_out.len() < SHUT_OUT
            && !co_owners(ledger, replication, space, now).any(|(_, other)| is_far_better(other, share));
        if waits_here {
            admission.shut_out.entry((conn, space)).or_insert(now);
            self.answers.replies.wait(conn, space, 0);
        }
        waits_here
    }

    /// Tells a sender that joins the line of long offers at once, if it is plain that it will wait. It then sends less meanwhile.
    pub(super) fn tell_newcomer(&mut self, conn: ConnId, space: SpaceId) {
        let admission = &self.admission;
        if admission.long.cost as f64 > admission.bytes_per_s() as f64 * WINDOW_TIME.as_secs_f64()
            && !admission.shut_out.contains_key(&(conn, space))
        {
            let share = admission.bytes_per_s() / admission.long.senders.max(1) as u64;
            self.answers.replies.wait(conn, space, admission.window_bytes(share));
        }
    }

    /// Takes the steps of a heartbeat.
    pub(super) fn tell_of_lines(&mut self, ledger: &Ledger, replication: &mut Replication, now: Now) {
        for (space, conn) in self.admission.choose_moves(ledger, replication, now) {
            self.send_on(space, conn);
        }
        let (admission, replies) = (&mut self.admission, &mut self.answers.replies);
        let rate = admission.bytes_per_s();
        // Without a crowd to explain it, the fault may be this node's, and a writer had better follow its own time-outs.
        let is_overdue = |drain: &Drain| !drain.silence(Cargo::Long, now).is_zero();
        let is_in_doubt = admission.long.senders <= 1 && admission.drains.values().all(is_overdue);
        let waiting = [&admission.short, &admission.sent].into_iter().flat_map(|line| line.shares());
        let others = waiting.filter(|(space, conn, ..)| admission.long.sender(*space, *conn).is_none());
        let newcomer = admission.long.senders as u64 + 1;
        let others = others.map(|(space, conn, sender, parts)| (space, conn, sender, newcomer.max(parts)));
        for (space, conn, _, parts) in admission.long.shares().chain(others) {
            let share = rate / parts;
            if !is_in_doubt && admission.held_of(space, conn).next().is_some_and(|held| now >= held.since + BRIEF) {
                if !admission.shut_out.contains_key(&(conn, space)) {
                    replies.wait(conn, space, admission.window_bytes(share));
                }
                // A device of 0.10.0 knows no `Wait`, but takes this for an answer.
                if let Some(batch) = admission.held_of(space, conn).find_map(|held| held.arrival.name) {
                    replies.gathered(conn, space, batch, (batch.changes, 0));
                }
            }
        }
        for (conn, space) in admission.writing.senders() {
            if admission.held_of(space, conn).next().is_none() && !admission.shut_out.contains_key(&(conn, space)) {
                replies.wait(conn, space, admission.window_bytes(rate / newcomer));
            }
        }
        // As many may try again as offers have made room, and those that have waited longest do.
        let mut shut_out = Vec::from_iter(admission.shut_out.iter().map(|(name, since)| (*since, *name)));
        shut_out.sort_unstable();
        let places = if admission.long.is_empty() { usize::MAX } else { std::mem::take(&mut admission.freed_places) };
        for (place, (_, (conn, space))) in shut_out.into_iter().enumerate() {
            if place < places {
                admission.shut_out.remove(&(conn, space));
            }
            replies.wait(conn, space, if place < places { LEAST_WINDOW_BYTES } else { 0 });
        }
        replication.workload = self.admission.workload();
    }

    /// Has the devices wait whose large payloads are held up here, while second copies keep coming or if they would be held up at a
    /// co-owner too. Otherwise they go on by themselves. Call it on each heartbeat, after [`Intake::let_in`].
    pub fn tell_of_uploads(&mut self, ledger: &Ledger, replication: &mut Replication, fetcher: &mut Fetcher, now: Now) {
        let held_up = fetcher.share_disk(replication.workload.is_queueing || replication.is_any_peer_queueing(now));
        let is_slow = held_up.is_some() || self.uploads.asked().any(|(_, asked)| now >= asked + HEARTBEAT);
        self.admission.is_disk_shared = held_up == Some(true);
        replication.workload.is_queueing |= self.admission.is_disk_shared;
        replication.workload.has_slow_uploads = is_slow;
        let is_moving = held_up.is_none() && self.uploads.held_at.is_some_and(|at| now < at + WINDOW_TIME);
        for (conn, space) in if is_slow { self.uploads.senders() } else { Default::default() } {
            let place = ledger.place(space);
            let heard = replication.links().sources(ledger.me(), &place).filter(|it| it.is_lively(now));
            let mut pongs = heard.filter_map(|follower| follower.pong.as_ref());
            if (is_moving || pongs.any(|pong| pong.workload.has_slow_uploads))
                && self.admission.held_of(space, conn).next().is_none()
                && !self.admission.shut_out.contains_key(&(conn, space))
            {
                self.answers.replies.wait(conn, space, u64::MAX);
            }
        }
    }

    /// Sends a connection on to the next owner, with all that it has in line for a space.
    pub(super) fn send_on(&mut self, space: SpaceId, conn: ConnId) {
        if self.admission.shut_out.remove(&(conn, space)).is_some() {
            self.answers.replies.wait(conn, space, LEAST_WINDOW_BYTES);
        }
        for arrival in self.admission.remove(space, conn) {
            self.answers.rebuff_all(conn, space, &arrival.offered, Rebuff::Crowded);
        }
    }
}
