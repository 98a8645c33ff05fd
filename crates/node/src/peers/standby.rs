//! Saving with one co-owner, while the other stands by.
//!
//! A save needs one `Pong` and one acknowledgement. So in a stream of offers, a node asks one co-owner of each space for
//! them, and ships to the other a few rounds at a time. If the first takes much longer than usual, the other is asked
//! after all. This only decides when messages leave, never what an answer proves.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::Now;

use super::{Peers, Round};
use crate::{layout::Lane, shared::Shared};

/// For how long one co-owner is preferred, before it is the other's turn.
const SHIFT: Duration = Duration::from_secs(1);
/// A co-owner is passed over if it takes a quarter longer than the other, and this much more.
const ALIKE: Duration = Duration::from_millis(1);
/// An answer is overdue after twice its usual time, and this much more.
const SLACK: Duration = Duration::from_millis(1);

/// How long a peer takes to answer one kind of request. It times one at a time.
#[derive(Debug, Default)]
pub(crate) struct Stopwatch {
    usual: Duration,
    last: Duration,
    /// The round or offset that the answer has to reach, and since when.
    running: Option<(u64, Now)>,
}

impl Stopwatch {
    pub fn asked(&mut self, mark: u64, now: Now) {
        self.running.get_or_insert((mark, now));
    }

    pub fn answered(&mut self, reached: u64, now: Now) {
        if let Some((_, since)) = self.running.take_if(|(mark, _)| *mark <= reached) {
            self.last = now.saturating_sub(since);
            // A few long waits must not make the node patient, since those are what the spare co-owner is for.
            self.usual = (self.usual * 7 + self.last.min(self.usual * 3 / 2 + SLACK / 2)) / 8;
        }
    }

    /// The usual time, unless the peer took longer last time, or is doing so now.
    fn expected(&self, now: Now) -> Duration {
        self.usual.max(self.last).max(self.running.map_or(Duration::ZERO, |(_, since)| now.saturating_sub(since)))
    }

    fn patience(&self) -> Duration {
        2 * self.usual + SLACK
    }
}

/// For the spaces whose offers have been logged in this turn: the co-owner that need not get them at once.
pub(super) type Spared = BTreeMap<SpaceId, NodeIndex>;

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

impl Peers {
    /// Decides whom to ping for the offers that wait for the round that is beginning.
    pub(super) fn choose_co_owners(&mut self, shared: &mut Shared) {
        for space in std::mem::take(&mut self.standby.wanted) {
            let Some([first, spare]) = self.rank_co_owners(shared, space) else {
                self.begin_round(shared.me(), &shared.place(space));
                continue;
            };
            self.followers.entry((first.peer, Lane::Kept)).and_modify(|follower| follower.wants_ping = true);
            let (awaited, until) = (Awaited::Pong(self.pinged, first.ack_patience), shared.now + first.pong_patience);
            self.standby.watches.push(Watch { space, spare: spare.peer, awaited, until });
        }
    }

    /// The co-owner to ask and the one to stand by, or `None` to ask both.
    fn rank_co_owners(&self, shared: &mut Shared, space: SpaceId) -> Option<[Candidate; 2]> {
        let (place, now) = (shared.place(space), shared.now);
        if !self.pace.is_streaming(now) || shared.ledger.layout.extra_lane().is_some() {
            return None;
        }
        let mut candidates = place.co_owners(shared.me()).filter_map(|peer| {
            let follower = self.followers.get(&(peer, Lane::Kept)).filter(|it| it.can_answer(now, &place))?;
            let (pongs, acks) = (&follower.pongs, &self.shippers.get(&(peer, Lane::Kept))?.acks);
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
    pub(super) fn watch_rounds(&mut self, shared: &mut Shared) -> Spared {
        let (mut watches, mut spared, now) = (std::mem::take(&mut self.standby.watches), Spared::new(), shared.now);
        let mut unanswered = BTreeSet::new();
        watches.retain_mut(|watch| {
            let place = shared.place(watch.space);
            match watch.awaited {
                Awaited::Pong(round, patience) if self.passed_round(shared, &place) >= round => {
                    spared.insert(watch.space, watch.spare);
                    (watch.awaited, watch.until) = (Awaited::Ack(shared.log.end()), now + patience);
                    return true;
                }
                Awaited::Ack(end) if self.frontier(shared.me(), end, &place) >= end => {}
                _ if now < watch.until => return true,
                Awaited::Pong(..) => _ = unanswered.insert(watch.spare),
                Awaited::Ack(_) => _ = self.shippers.entry((watch.spare, Lane::Kept)).and_modify(|it| it.hasten(now)),
            }
            false
        });
        self.standby.watches = watches;
        // A `Ping` that goes later than its number says only proves more.
        unanswered.into_iter().for_each(|peer| self.ping_one(shared, (peer, Lane::Kept), None));
        spared
    }
}
