//! Which senders go on to another owner. Each has to send again all that was held here.

use std::time::Duration;

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{ConnId, Now};

use super::{Admission, Drain};
use crate::{ledger::Ledger, protocol::Workload, replication::Replication};

/// An idle co-owner that is this many times as fast shows that something is wrong with this node.
const BETTER: u64 = 3;
/// Even so, what would be through within this time stays.
const WORTH_MOVING: Duration = Duration::from_secs(1);

/// The co-owners that could take a space's offers, and how busy they have said that they are.
pub(super) fn co_owners<'a>(
    ledger: &Ledger,
    replication: &'a Replication,
    space: SpaceId,
    now: Now,
) -> impl Iterator<Item = (NodeIndex, Workload)> + use<'a> {
    let place = ledger.place(space);
    let sound = replication.links().sources(ledger.me(), &place).filter(|it| it.can_answer(now, &place));
    let pongs = sound.filter_map(|follower| Some((follower.peer, follower.pong.as_ref()?)));
    let able = pongs.filter(|(_, pong)| !pong.cannot_write && pong.workload.has_stage());
    Vec::from_iter(able.map(|(peer, pong)| (peer, pong.workload))).into_iter()
}

pub(super) fn is_far_better(other: Workload, bytes_per_s: u64) -> bool {
    other.senders == 0 && other.kib_per_s.saturating_mul(1024) > BETTER * bytes_per_s
}

/// Whether one of so many `senders` here would get half as much again there. An idle node cannot know its rate.
fn is_less_busy(other: Workload, senders: u64, bytes_per_s: u64) -> bool {
    let share = other.kib_per_s.saturating_mul(1024) / other.senders.saturating_add(1);
    other.senders < senders.saturating_sub(1) && (other.senders == 0 || share / 3 > bytes_per_s / senders / 2)
}

impl Admission {
    /// At most one for each co-owner, which then has to say again how busy it is.
    pub(super) fn choose_moves(
        &mut self,
        ledger: &Ledger,
        replication: &Replication,
        now: Now,
    ) -> Vec<(SpaceId, ConnId)> {
        let (mut moves, mut takers) = (Vec::new(), Vec::new());
        if !self.is_backlogged(now) {
            return moves;
        }
        let rate = self.bytes_per_s();
        // An idle co-owner writes all that the others take, and then only seems faster.
        let is_explained = replication.is_any_peer_queueing(now) || self.writing.excuses().is_some();
        let is_link_narrow = self.drains.values().any(Drain::is_link_narrow);
        let best = |best: f64, drain: &Drain| Some(best.max(drain.limit_bytes_per_s()?));
        let limit = self.drains.values().try_fold(0.0, best).filter(|_| !is_explained);
        for (space, conn, sender, parts) in self.long.shares() {
            let bytes: u64 = self.held_of(space, conn).map(|held| held.arrival.bytes).sum();
            let stuck_at = limit.filter(|limit| (sender.bytes * parts) as f64 > limit * WORTH_MOVING.as_secs_f64());
            let is_cheap = is_link_narrow
                && bytes <= self.movable_bytes
                && self.held_of(space, conn).all(|held| held.stage.is_none());
            if stuck_at.is_none() && !is_cheap {
                continue;
            }
            let senders = (self.long.senders - moves.len()) as u64;
            let is_taker = |(peer, other): &(NodeIndex, Workload)| {
                !takers.contains(peer)
                    && (stuck_at.is_some_and(|limit| is_far_better(*other, limit as u64))
                        || is_cheap && is_less_busy(*other, senders, rate))
            };
            if let Some((peer, _)) = co_owners(ledger, replication, space, now).find(is_taker) {
                takers.push(peer);
                moves.push((space, conn));
                self.movable_bytes = self.movable_bytes.saturating_sub(bytes);
            }
        }
        moves
    }
}
