//! Saving with one co-owner, while the other stands by.
//!
//! A save needs one `Pong` and one acknowledgement. So in a stream of offers, a node asks one co-owner of each space for
//! them, and ships to the other a few rounds at a time. If the first takes much longer than usual, the other is asked
//! after all. This only decides when messages leave, never what an answer proves.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::Now;

use super::Replication;
use crate::{ledger::Ledger, links::Spared, log::Log, map::Lane, protocol::Round, ready::Ready};

/// For how long one co-owner is preferred, before it is the other's turn.
const SHIFT: Duration = Duration::from_secs(1);
/// A co-owner is passed over if it takes a quarter longer than the other, and this much more.
const ALIKE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Standby {
    /// The spaces whose offers wait for the next round.
    pub wanted: BTreeSet<SpaceId>,
    watches: Vec<Watch>,
}

/// One round of one space, from its `Ping` until its changes are acknowledged.
struct Watch {
    space: SpaceId,
    spare: NodeIndex,
    awaited: Awaited,
    until: Now,
}

enum Awaited {
    /// With the time that the acknowledgement may then take.
    Pong(Round, Duration),
    Ack(Offset),
}

impl Standby {
    pub fn next_wake(&self) -> Option<Now> {
        self.watches.iter().map(|watch| watch.until).min()
    }
}

/// A co-owner that could serve a round alone.
struct Candidate {
    peer: NodeIndex,
    is_asked_anyway: bool,
    expected: Duration,
    pong_patience: Duration,
    ack_patience: Duration,
}

impl Replication {
    /// Decides whom to ping for the offers that wait for the round that is beginning.
    pub(super) fn choose_co_owners(&mut self, ledger: &Ledger, now: Now) {
        for space in std::mem::take(&mut self.rounds.standby.wanted) {
            let Some([first, spare]) = self.rank_co_owners(ledger, space, now) else {
                self.begin_round(ledger.me(), &ledger.place(space));
                continue;
            };
            self.links.followers.entry((first.peer, Lane::Kept)).and_modify(|follower| follower.wants_ping = true);
            let (awaited, until) = (Awaited::Pong(self.rounds.pinged, first.ack_patience), now + first.pong_patience);
            self.rounds.standby.watches.push(Watch { space, spare: spare.peer, awaited, until });
        }
    }

    /// The co-owner to ask and the one to stand by, or `None` to ask both.
    fn rank_co_owners(&self, ledger: &Ledger, space: SpaceId, now: Now) -> Option<[Candidate; 2]> {
        let place = ledger.place(space);
        if !self.rounds.pace.is_streaming(now) || ledger.topology().is_party() {
            return None;
        }
        let mut candidates = place.co_owners(ledger.me()).filter_map(|peer| {
            let follower = self.links.followers.get(&(peer, Lane::Kept)).filter(|it| it.can_answer(now, &place))?;
            let (pongs, acks) = (&follower.pongs, &self.links.shippers.get(&(peer, Lane::Kept))?.acks);
            Some(Candidate {
                peer,
                is_asked_anyway: follower.wants_ping,
                expected: pongs.expected(now) + acks.expected(now),
                pong_patience: pongs.patience(),
                ack_patience: acks.patience(),
            })
        });
        let mut both = [candidates.next()?, candidates.next()?];
        both.rotate_left((now.as_millis() / SHIFT.as_millis() % 2) as usize);
        let limit = both[0].expected.min(both[1].expected) * 5 / 4 + ALIKE;
        both.sort_by_key(|it| (it.expected > limit, !it.is_asked_anyway));
        Some(both)
    }

    /// Turns to the spare co-owners where an answer is overdue. Call it after the turn's offers are logged.
    pub(super) fn watch_rounds(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, now: Now) -> Spared {
        let (mut watches, mut spared) = (std::mem::take(&mut self.rounds.standby.watches), Spared::new());
        let mut unanswered = BTreeSet::new();
        watches.retain_mut(|watch| {
            let place = ledger.place(watch.space);
            match watch.awaited {
                Awaited::Pong(round, patience) if self.passed_round(ledger, &place) >= round => {
                    spared.insert(watch.space, watch.spare);
                    watch.awaited = Awaited::Ack(log.end());
                    watch.until = now + patience;
                    return true;
                }
                Awaited::Ack(end) if self.frontier(ledger.me(), end, &place) >= end => {}
                _ if now < watch.until => return true,
                Awaited::Pong(..) => _ = unanswered.insert(watch.spare),
                Awaited::Ack(_) => {
                    _ = self.links.shippers.entry((watch.spare, Lane::Kept)).and_modify(|it| it.hasten(now))
                }
            }
            false
        });
        self.rounds.standby.watches = watches;
        // A `Ping` that goes later than its number says only proves more.
        for peer in unanswered {
            self.links.ping_one(log, ready, (peer, Lane::Kept), self.rounds.pinged, None, now);
        }
        spared
    }
}
