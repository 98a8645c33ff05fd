//! Freeing the room of *orphans*: whole uploads whose batch never came. They are looked for only when room is wanted.
//!
//! A payload comes before its record, so a file without one may be the second copy of a change that a co-owner has just
//! logged, or is about to. So both co-owners must first say that no batch of theirs waits with it, and then their logs are
//! read. Any later batch asks for the payload anew. What is still an orphan then joins the remains of unfinished uploads.
//!
//! In two-owner mode the absent owner is not asked. This node's word has ended with their link, so that owner can call no
//! batch saved on it. A change that it has saved is in one of the other two logs, and one that it has only logged has a deposit.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::{DeviceId, NodeIndex, SpaceId};
use instep_wire::{Backoff, ConnId, Now, PayloadKey};

use super::{Naming, Payloads, naming};
use crate::{
    ledger::Ledger,
    log::Log,
    map::Lane,
    protocol::{Message, Pong, Round},
    ready::Ready,
    replication::Replication,
};

/// How many changes are read on one beat, and of one tree. The payloads of a longer history are kept.
pub(super) const READS: usize = 1024;
/// How many orphans are dealt with at a time.
const ORPHANS: usize = 1024;
/// The pause after a look, which doubles while none finds any.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(600));
/// The longest while a co-owner that has to be asked is away.
const PAUSE_FOR_CO_OWNER: Duration = Duration::from_secs(4);
/// A clean stop makes a pledge at once, when the third may not yet have noticed that their link has ended.
const LONG_ABSENCE: Duration = Duration::from_secs(90);
/// How long the co-owners have for their part.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Listing(Ticket<Vec<PayloadKey>>),
    /// These have yet to be looked up.
    Sifting(Vec<PayloadKey>),
    /// The co-owners have been asked, each on this link. Once all have answered, there is a round.
    Asking {
        links: BTreeMap<NodeIndex, ConnId>,
        unanswered: BTreeSet<ConnId>,
        round: Option<Round>,
        until: Now,
    },
}

#[derive(Default)]
pub(crate) struct Orphans {
    step: Step,
    /// Whatever turns out to be wanted is taken out of these.
    pub suspects: BTreeSet<PayloadKey>,
    /// Whether a payload has found no room since the last look.
    pub is_room_wanted: bool,
    look_at: Now,
    pause: Duration,
}

impl Orphans {
    /// Takes a co-owner's word on which of the suspects it `uses`.
    pub fn answered(&mut self, link: ConnId, question: Now, uses: &[PayloadKey]) {
        for key in uses {
            self.suspects.remove(key);
        }
        if let Step::Asking { unanswered, until, .. } = &mut self.step
            && *until == question
        {
            unanswered.remove(&link);
        }
    }
}

/// What else may have a use for a payload that no record names.
#[derive(Clone, Copy)]
pub(crate) struct Claims<'a> {
    /// Takes out of a set the payloads of the batches that wait here.
    pub take_used: &'a dyn Fn(&mut BTreeSet<PayloadKey>),
    /// Whether a log has been set apart.
    pub has_old_logs: bool,
}

/// The co-owners that may count on this node's copy of a payload.
fn co_owners(
    ledger: &Ledger,
    replication: &Replication,
    key: &PayloadKey,
    now: Now,
) -> impl Iterator<Item = NodeIndex> + use<> {
    let (me, place) = (ledger.me(), ledger.place(key.space));
    let links = replication.links();
    let is_long_gone = |peer: &NodeIndex| links.link_to(*peer).is_none() && links.absence(*peer, now) >= LONG_ABSENCE;
    let absent = ledger.pledges.left_out(me, place.owners()).filter(is_long_gone);
    place.owners().into_iter().filter(move |owner| *owner != me && Some(*owner) != absent)
}

impl Payloads {
    /// Whether the node owns the space, and no record of it can be anywhere but in the three owners' logs.
    fn has_settled(ledger: &Ledger, replication: &Replication, claims: Claims<'_>, space: SpaceId) -> bool {
        let place = ledger.place(space);
        ledger.layout.extra_lane().is_none()
            && !ledger.lossy
            && !claims.has_old_logs
            && replication.groups().is_clear(ledger, &place)
            && !ledger.is_closed_to(DeviceId::default(), space)
    }

    /// Takes the next step, on a beat.
    pub fn free_orphans(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        claims: Claims<'_>,
        now: Now,
    ) {
        let orphans = &mut self.orphans;
        self.orphans.step = match std::mem::take(&mut orphans.step) {
            Step::Idle if now >= orphans.look_at && std::mem::take(&mut orphans.is_room_wanted) => {
                orphans.suspects.clear();
                let files = self.files.clone();
                let (job, ticket) = Job::new("list payloads", move || files.whole_keys());
                ready.start(job);
                Step::Listing(ticket)
            }
            Step::Idle => return,
            Step::Listing(ticket) => ticket.take().map_or_else(|| Step::Listing(ticket), Step::Sifting),
            Step::Sifting(mut keys) => match self.sift(log, ledger, replication, claims, &mut keys) {
                true => self.ask_about_suspects(ledger, ready, replication, claims, now),
                false => Step::Sifting(keys),
            },
            Step::Asking { until, .. } if now >= until => Step::Idle,
            Step::Asking { links, unanswered, round, until } => match round {
                Some(round) if self.has_read_co_owners(ledger, replication, &links, round, now) && !ready.is_held() => {
                    self.give_up_orphans(log, ledger, replication, claims)
                }
                None if unanswered.is_empty() => {
                    let places = self.orphans.suspects.iter().map(|key| ledger.place(key.space));
                    let round = places.map(|place| replication.begin_round(ledger.me(), &place)).max();
                    round.map_or(Step::Idle, |round| Step::Asking { links, unanswered, round: Some(round), until })
                }
                _ => Step::Asking { links, unanswered, round, until },
            },
        };
        let orphans = &mut self.orphans;
        if matches!(orphans.step, Step::Idle) {
            orphans.pause = PAUSES.following(orphans.pause);
            orphans.look_at = now + orphans.pause;
        }
    }

    /// Looks up some of the `keys`. Returns whether it is time to ask about those that no record names.
    fn sift(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        replication: &Replication,
        claims: Claims<'_>,
        keys: &mut Vec<PayloadKey>,
    ) -> bool {
        let mut read = 0;
        while self.orphans.suspects.len() < ORPHANS
            && let Some(key) = keys.pop()
        {
            let (naming, reads) = naming(log, &key, READS);
            if naming == Naming::Nowhere
                && !ledger.has_deposit(&key)
                && Self::has_settled(ledger, replication, claims, key.space)
            {
                self.orphans.suspects.insert(key);
            }
            read += reads;
            if read >= READS {
                return false;
            }
        }
        true
    }

    fn ask_about_suspects(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        claims: Claims<'_>,
        now: Now,
    ) -> Step {
        let (suspects, until) = (&mut self.orphans.suspects, now + PATIENCE);
        (claims.take_used)(suspects);
        suspects.retain(|key| !self.fetcher.is_batch_under_way(key));
        // A word that it is held must not follow the question.
        suspects.retain(|key| !self.holds.contains_key(key));
        let (co_owners, count) = (|key: &PayloadKey| co_owners(ledger, replication, key, now), suspects.len());
        suspects.retain(|key| co_owners(key).all(|it| replication.links().link_to(it).is_some()));
        if suspects.len() < count {
            self.orphans.pause = self.orphans.pause.min(PAUSE_FOR_CO_OWNER);
        }
        let links =
            suspects.iter().flat_map(co_owners).filter_map(|peer| Some((peer, replication.links().link_to(peer)?)));
        let links = BTreeMap::from_iter(links);
        for (peer, link) in &links {
            let keys = suspects.iter().filter(|key| ledger.place(key.space).is_owner(*peer)).cloned().collect();
            ready.send(*link, &Message::WhetherUsed { question: until, keys });
        }
        Step::Asking { unanswered: links.values().copied().collect(), links, round: None, until }
    }

    /// Whether the log has all that each co-owner had logged when it answered.
    fn has_read_co_owners(
        &self,
        ledger: &Ledger,
        replication: &Replication,
        links: &BTreeMap<NodeIndex, ConnId>,
        round: Round,
        now: Now,
    ) -> bool {
        let is_read = |key: &PayloadKey, peer: NodeIndex| {
            let place = ledger.place(key.space);
            // A partner that has yet to recover may have lost a record that the third owner has too.
            let is_enough =
                |pong: &Pong| !ledger.pledges.binds(ledger.me(), place.owners()) || pong.counts(peer, &place);
            replication.links().followers.get(&(peer, Lane::Kept)).is_some_and(|follower| {
                links.get(&peer).is_some_and(|link| follower.conn() == Some(*link))
                    && follower.withheld.is_empty()
                    && follower.pong.as_ref().is_some_and(|pong| pong.number >= round && is_enough(pong))
            })
        };
        self.orphans.suspects.iter().all(|key| co_owners(ledger, replication, key, now).all(|peer| is_read(key, peer)))
    }

    fn give_up_orphans(&mut self, log: &Log, ledger: &Ledger, replication: &Replication, claims: Claims<'_>) -> Step {
        let mut suspects = std::mem::take(&mut self.orphans.suspects);
        (claims.take_used)(&mut suspects);
        suspects.retain(|key| {
            naming(log, key, READS).0 == Naming::Nowhere
                && !ledger.has_deposit(key)
                && Self::has_settled(ledger, replication, claims, key.space)
        });
        if !suspects.is_empty() {
            tracing::info!(count = suspects.len(), "uploads whose batch never came will give way to others");
            self.orphans.pause = Duration::ZERO;
        }
        for key in &suspects {
            self.fetcher.disown(key);
        }
        Step::Idle
    }
}
