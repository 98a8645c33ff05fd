//! A turn's work on all streams: logging what the peers have shipped, and shipping what has been logged.

use instep_model::NodeIndex;
use instep_wire::{Now, Position};

use super::{
    Follower, Haste, Links, Read,
    follower::{Absorbed, Portion},
};
use crate::{
    ledger::Ledger,
    log::{Log, damage::is_damage, second_look::Urgency},
    map::{Lane, LaneOf},
    protocol::{Batch, Message, Round},
    ready::Ready,
    share::{fair_share, keeping_up},
};

/// How much one turn takes from the peers.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    /// The changes from all of them together.
    pub changes: usize,
    /// How many the last turn took from devices.
    pub admitted: usize,
    /// A stream that has not brought the answer to this round is behind.
    pub recent: Round,
}

/// What that has led to.
pub(crate) struct TakenIn {
    pub reads: Vec<Read>,
    /// Where the log ended when a stream caught up, if one did.
    pub caught_up_at: Option<instep_store::Offset>,
}

impl Links {
    /// Logs what the peers have shipped, and acknowledges what has become durable. That does not count for a peer beside
    /// the third owners that are `barred` for it.
    pub fn take_in<'a>(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        budget: Budget,
        barred: impl Fn(NodeIndex) -> &'a [NodeIndex],
        now: Now,
    ) -> TakenIn {
        let latest = self.whole_positions();
        let covered = |ledger: &Ledger, batch: &Batch| {
            batch.origin.is_some_and(|origin| {
                latest.iter().any(|has| has.boot == origin.boot && has.offset >= origin.offset)
                    && ledger.place(batch.space).lane(ledger.me(), origin.node) == Some(Lane::Kept)
            })
        };
        let waiting = self.followers.values().map(Follower::waiting_changes);
        let share = fair_share(budget.changes, waiting).max(keeping_up(budget.admitted));
        let portion = Portion { changes: share, covered: &covered };
        let (mut absorbed, mut caught_up_at) = (Absorbed::default(), None);
        for (lane, follower) in &mut self.followers {
            // Holding back only a peer that is not there to acknowledge bounds memory, and cannot deadlock.
            let crowded = log.has_too_much_unsaved() && !self.shippers.contains_key(lane);
            if !crowded && !log.store.is_backlogged() {
                let was_behind = !follower.has_answered(budget.recent);
                follower.absorb(log, ledger, ready, portion, &mut absorbed, now);
                if was_behind && follower.has_answered(budget.recent) {
                    caught_up_at = Some(log.end());
                }
            }
            follower.look_ahead(log, ledger, portion);
            follower.acknowledge(log, ledger, ready, barred(lane.0), &mut absorbed);
        }
        for (third, source) in absorbed.news {
            if let Some(follower) = self.followers.get_mut(&(third, Lane::Kept)).filter(|it| !it.news.contains(&source))
            {
                follower.news.push(source);
            }
        }
        TakenIn { reads: absorbed.reads, caught_up_at }
    }

    /// Ships what has been logged.
    pub fn ship(&mut self, log: &mut Log, ledger: &Ledger, ready: &mut Ready, haste: &Haste, now: Now) {
        let mut failed = Vec::new();
        for shipper in self.shippers.values_mut() {
            let outcome = shipper.pump(log, ledger, ready, &self.followers, haste, now);
            if is_damage(&outcome) {
                log.suspect(shipper.next_to_read(), Urgency::AtOnce);
            }
            if let Err(error) = outcome {
                tracing::error!(peer = shipper.need.follower, %error, "cannot read the log to ship it");
                failed.push(shipper.conn);
            }
        }
        for conn in failed {
            self.close(ready, conn, now);
        }
    }

    /// Has the next round go to the chosen followers' peers.
    pub fn want_pings(&mut self, chosen: impl Fn(&Follower) -> bool) {
        for follower in self.followers.values_mut().filter(|follower| chosen(follower)) {
            follower.wants_ping = true;
        }
    }

    /// Sends the `Ping` of a `round` to the peers that somebody waits for. It says more if the round is a `heartbeat`.
    pub fn ping(&mut self, log: &Log, ready: &mut Ready, round: Round, heartbeat: bool, now: Now) {
        for follower in self.followers.values_mut().filter(|follower| heartbeat && follower.conn().is_some()) {
            follower.pongs.beat(now);
        }
        let due = self
            .followers
            .iter_mut()
            .filter_map(|(lane, follower)| std::mem::take(&mut follower.wants_ping).then_some(*lane));
        let (due, all): (Vec<_>, _) = (due.collect(), heartbeat.then(|| self.whole_positions()));
        for lane in due {
            self.ping_one(log, ready, lane, round, all.clone(), now);
        }
    }

    /// The peer is told how far this node has `all` logs, or else those that it could pass on, so that its `Pong` need
    /// not come behind a second copy of those.
    pub fn ping_one(
        &mut self,
        log: &Log,
        ready: &mut Ready,
        lane: LaneOf,
        round: Round,
        all: Option<Vec<Position>>,
        now: Now,
    ) {
        let Some(follower) = self.followers.get_mut(&lane) else { return };
        let Some(conn) = follower.conn() else { return };
        follower.pongs.asked(round, now);
        let news = std::mem::take(&mut follower.news);
        let latest = |source: &NodeIndex| self.followers.get(&(*source, Lane::Kept))?.whole;
        let absorbed = all.unwrap_or_else(|| news.iter().filter_map(latest).collect());
        ready.send(conn, &Message::Ping { number: round, synced: log.synced(), absorbed });
    }
}
