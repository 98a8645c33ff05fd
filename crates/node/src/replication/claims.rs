//! The claims to names that this node knows of: making, telling and forgetting them. [`Contest`] has the rule.
//!
//! No `Ping` overtakes a claim that its sender has made, and no `Pong` one that its sender knows of. So claims reach all who
//! read a log: in a round, at a start, for a note, or as a new owner. They are in the ledger, and so are durable with each pledge,
//! note and stage.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use instep_model::{NodeIndex, Prefix, SpaceId};
use instep_rules::{Claimer, Contest};
use instep_store::{Found, Offset};
use instep_wire::{BootId, ConnId, Now, ShortName};

use super::Replication;
use crate::{
    groups::Salvaged,
    ledger::{Claim, ClaimId, Ledger},
    links::{Follower, HEARTBEAT},
    log::Log,
    map::{Placement, StageNumber},
    protocol::{Message, OwnClaims, Pong, Round},
    ready::Ready,
};

/// A node that knows of so many claimed names makes no further claim.
const MOST_NAMES: usize = 1 << 18;
/// A claim that lasts so long has a maker out of reach. It is then looked up, in case its names are taken anyway.
const LINGERING: Duration = Duration::from_secs(5);
/// A co-owner hears within a heartbeat that a claim is closed, and forgets it with the next.
const CLOSING: Duration = HEARTBEAT.saturating_mul(3);

/// What is known of a claim in the ledger, since the start.
#[derive(Default)]
struct Heard {
    /// The last round that had begun by then.
    round: Round,
    at: Now,
    /// The boot of the peer that told it.
    via: Option<BootId>,
    /// The log before this has all that will come of it.
    settled_by: Option<Offset>,
}

pub(super) struct Claims {
    boot: BootId,
    made: u64,
    /// The numbers of the own claims whose puts may yet be logged.
    open: BTreeSet<u64>,
    heard: BTreeMap<ClaimId, Heard>,
    by_name: BTreeMap<(SpaceId, Prefix), Vec<(ClaimId, ShortName)>>,
    /// The links that have been told of all but the `untold`.
    told: BTreeSet<ConnId>,
    untold: Vec<ClaimId>,
    /// The stage of the map, and the last round that began before it.
    stage: (StageNumber, Round),
    /// Whether the node is about to stop, and so makes no more.
    is_stopping: bool,
    /// About the latest time at which it has had one open.
    claimed_at: Option<Now>,
}

impl Claims {
    pub fn new(ledger: &Ledger) -> Self {
        let mut claims = Self {
            boot: ledger.boot(),
            made: 0,
            open: BTreeSet::new(),
            heard: BTreeMap::new(),
            by_name: BTreeMap::new(),
            told: BTreeSet::new(),
            untold: Vec::new(),
            stage: (ledger.layout.stage(), 0),
            is_stopping: false,
            claimed_at: None,
        };
        for (id, claim) in &ledger.claims {
            claims.index(*id, claim, Heard::default());
        }
        claims
    }

    /// A claim that outlasts its boot is settled only once all three owners answer. So a node closes its own before it stops.
    pub fn close_for_good(&mut self) {
        self.is_stopping = true;
        self.open.clear();
    }

    /// Whether the co-owners may have yet to act on that.
    pub fn delays_stop(&self, now: Now) -> bool {
        self.is_stopping && self.claimed_at.is_some_and(|at| now < at + CLOSING)
    }

    /// What a `Pong` says.
    pub fn own(&self, salvaged: Salvaged) -> OwnClaims {
        OwnClaims { boot: self.boot, open: self.open.clone(), is_salvaging: salvaged == Salvaged::NotYet }
    }

    fn index(&mut self, id: ClaimId, claim: &Claim, heard: Heard) {
        self.heard.insert(id, heard);
        for name in claim.names() {
            self.by_name.entry((claim.space, name.tree())).or_default().push((id, *name));
        }
    }

    fn add(&mut self, ledger: &mut Ledger, id: ClaimId, claim: Arc<Claim>, heard: Heard) {
        self.index(id, &claim, heard);
        self.untold.push(id);
        ledger.claims.insert(id, claim);
    }

    fn forget(&mut self, ledger: &mut Ledger, id: ClaimId) {
        let claim = ledger.claims.remove(&id).expect("all that is heard of is in the ledger");
        self.heard.remove(&id);
        for name in claim.names() {
            let key = (claim.space, name.tree());
            let Some(claims) = self.by_name.get_mut(&key) else { continue };
            claims.retain(|(other, _)| *other != id);
            if claims.is_empty() {
                self.by_name.remove(&key);
            }
        }
    }

    /// The known claims to just this name.
    pub fn to(&self, space: SpaceId, name: ShortName) -> impl Iterator<Item = ClaimId> {
        let of_tree = self.by_name.get(&(space, name.tree())).into_iter().flatten();
        of_tree.filter(move |(_, claimed)| *claimed == name).map(|(id, _)| *id)
    }

    /// The known claimed names that begin with one of these `trees`.
    pub fn among(&self, space: SpaceId, trees: RangeInclusive<Prefix>) -> impl Iterator<Item = ShortName> {
        let claims = self.by_name.range((space, *trees.start())..=(space, *trees.end()));
        claims.flat_map(|(_, claims)| claims).map(|(_, name)| *name)
    }

    fn contest(&self, id: ClaimId, claim: &Claim) -> Contest {
        let known = |name: &ShortName| self.by_name.get(&(claim.space, name.tree())).into_iter().flatten().copied();
        let contest = |name: &ShortName| Contest::of((id, *name), known(name).filter(|(other, _)| *other != id));
        claim.names().map(contest).max().unwrap_or(Contest::Won)
    }
}

impl Replication {
    /// Makes a claim, for the next round to check, unless a rival is known.
    pub fn claim(&mut self, ledger: &mut Ledger, claim: Claim, now: Now) -> Option<ClaimId> {
        let claims = &mut self.claims;
        let id = ClaimId { owner: ledger.me(), boot: claims.boot, number: claims.made };
        let may_vote = !claims.is_stopping && self.groups.is_clear(ledger, &ledger.place(claim.space));
        if !may_vote || claims.by_name.len() >= MOST_NAMES || claims.contest(id, &claim) != Contest::Won {
            return None;
        }
        claims.made += 1;
        claims.claimed_at = Some(now);
        claims.open.insert(id.number);
        claims.add(ledger, id, claim.into(), Heard { round: self.rounds.pinged, at: now, ..Heard::default() });
        Some(id)
    }

    /// Notes that nothing more will be logged under an own claim.
    pub fn close_claim(&mut self, id: ClaimId) {
        self.claims.open.remove(&id.number);
    }

    /// How an own claim stands.
    pub(super) fn contest(&self, ledger: &Ledger, id: ClaimId) -> Contest {
        let Some(claim) = ledger.claims.get(&id).filter(|_| self.claims.open.contains(&id.number)) else {
            return Contest::Yields;
        };
        let is_checked = self.is_checked(ledger, id, claim.space);
        self.claims.contest(id, claim).max(if is_checked { Contest::Won } else { Contest::Waits })
    }

    /// Whether an own claim is open, has this name, and is known to a quorum.
    pub(super) fn has_announced(&self, ledger: &Ledger, id: ClaimId, space: SpaceId, name: ShortName) -> bool {
        self.claims.open.contains(&id.number)
            && self.claims.to(space, name).any(|claim| claim == id)
            && self.is_checked(ledger, id, space)
    }

    /// Whether an own claim is open, and the log has all that either co-owner had logged before it heard of that.
    pub fn is_known_to_all(&self, ledger: &Ledger, id: ClaimId) -> bool {
        let claim = ledger.claims.get(&id).filter(|_| self.claims.open.contains(&id.number));
        claim.is_some_and(|claim| {
            self.have_all_answered(ledger.me(), &ledger.place(claim.space), self.claims.heard[&id].round)
        })
    }

    /// The co-owners' votes in rounds that began after the one in which this node has `heard` of something.
    pub(super) fn answers(
        &self,
        me: NodeIndex,
        place: &Placement,
        heard: Round,
    ) -> impl Iterator<Item = (NodeIndex, &Pong)> {
        let since = heard.max(self.claims.stage.1);
        self.links.sources(me, place).filter_map(move |it| Some((it.peer, answer(it, place, since)?)))
    }

    pub(super) fn have_all_answered(&self, me: NodeIndex, place: &Placement, heard: Round) -> bool {
        !place.has_moved() && self.answers(me, place, heard).count() == place.co_owners(me).count()
    }

    /// Whether another owner, or an earlier boot of this one, is known to claim this name.
    pub fn is_claimed_elsewhere(&self, space: SpaceId, name: ShortName) -> bool {
        self.claims.to(space, name).any(|id| id.boot != self.claims.boot)
    }

    /// Whether a claim to this name has lasted so long that its maker must be out of reach.
    pub fn has_lingering_claim(&self, space: SpaceId, name: ShortName, now: Now) -> bool {
        self.claims.to(space, name).any(|id| now >= self.claims.heard[&id].at + LINGERING)
    }

    fn is_checked(&self, ledger: &Ledger, id: ClaimId, space: SpaceId) -> bool {
        self.passed_round(ledger, &ledger.place(space)) > self.claims.heard[&id].round
    }

    /// Takes the claims that the peer with the boot `via` has told.
    pub fn hear_claims(&mut self, ledger: &mut Ledger, via: BootId, claims: Vec<(ClaimId, Arc<Claim>)>, now: Now) {
        for (id, claim) in claims {
            if (id.owner, id.boot) != (ledger.me(), self.claims.boot) && !ledger.claims.contains_key(&id) {
                let heard = Heard { round: self.rounds.pinged, at: now, via: Some(via), settled_by: None };
                self.claims.add(ledger, id, claim, heard);
            }
        }
    }

    /// Tells the co-owners what they may not know. It comes before each turn's `Ping`s and `Pong`s.
    pub(super) fn tell_claims(&mut self, ledger: &Ledger, ready: &mut Ready) {
        let claims = &mut self.claims;
        let (mut told, untold) = (std::mem::take(&mut claims.told), std::mem::take(&mut claims.untold));
        if claims.stage.0 != ledger.layout.stage() {
            claims.stage = (ledger.layout.stage(), self.rounds.pinged);
            told.clear();
        }
        if ledger.claims.is_empty() {
            return;
        }
        // Two partners can both restart without reading the third owner, which may be the only one left with the put.
        if untold.iter().any(|id| ledger.pledges.binds(ledger.me(), ledger.place(ledger.claims[id].space).owners())) {
            ready.try_persist_ledger();
        }
        // Each link, and on those that carry this node's `Pong`s the peer's boot.
        let asking = self.links.followers.values().filter_map(|it| Some((it.conn()?, it.peer, None)));
        let answering = self.links.shippers.values().map(|it| (it.conn, it.need.follower, Some(it.need.boot)));
        for (conn, peer, reader) in asking.chain(answering) {
            let is_due = |id: &&ClaimId| match reader {
                Some(_) => claims.heard[id].via != reader,
                None => id.owner == ledger.me(),
            };
            let news = if told.contains(&conn) { &untold } else { &Vec::from_iter(ledger.claims.keys().copied()) };
            let news = news.iter().filter(is_due).map(|id| (*id, ledger.claims[id].clone()));
            let news = Vec::from_iter(news.filter(|(_, claim)| ledger.place(claim.space).is_owner(peer)));
            if !news.is_empty() {
                ready.send(conn, &Message::Claims { boot: ledger.boot(), claims: news });
            }
            claims.told.insert(conn);
        }
    }

    /// Forgets the claims that the log has taken the place of. All must have been told.
    pub fn forget_claims(&mut self, log: &Log, ledger: &mut Ledger, salvaged: Salvaged, now: Now) {
        assert!(self.claims.untold.is_empty(), "a `Pong` that waits may rest on a claim");
        let own = self.claims.own(salvaged);
        if !own.open.is_empty() {
            self.claims.claimed_at = Some(now + HEARTBEAT);
        }
        let mut done = Vec::new();
        for (&id, claim) in &ledger.claims {
            let (place, heard) = (ledger.place(claim.space), &self.claims.heard[&id]);
            let is_settled = self.groups.is_clear(ledger, &place)
                && (self.is_settled(ledger, &place, id, &own)
                    || id.boot != own.boot && now >= heard.at + LINGERING && are_taken(log, claim));
            let heard = self.claims.heard.get_mut(&id).expect("it has just been read");
            if is_settled {
                heard.settled_by.get_or_insert(log.end());
            }
            if heard.settled_by.is_some_and(|end| end <= log.synced()) || !place.is_holder(ledger.me()) {
                done.push(id);
            }
        }
        for id in done {
            self.claims.forget(ledger, id);
        }
    }

    /// Whether the log has all that will ever come of a claim.
    fn is_settled(&self, ledger: &Ledger, place: &Placement, id: ClaimId, own: &OwnClaims) -> bool {
        let (me, heard) = (ledger.me(), self.claims.heard[&id].round);
        let by_word = |claims: &OwnClaims| {
            if claims.boot != id.boot {
                Claimer::restarted(ledger.pledges.binds(me, place.owners()), claims.is_salvaging)
            } else if claims.open.contains(&id.number) {
                Claimer::MayLog
            } else {
                Claimer::HasClosed
            }
        };
        let claimer = match self.answers(me, place, heard).find(|(peer, _)| *peer == id.owner) {
            Some((_, pong)) => by_word(&pong.claims),
            None if id.owner == me => by_word(own),
            None if place.is_owner(id.owner) => Claimer::MayLog,
            None => Claimer::HasLeft,
        };
        claimer.settles_claim(self.have_all_answered(me, place, heard))
    }
}

/// A co-owner's vote in a later round than `since`.
fn answer<'a>(follower: &'a Follower, place: &Placement, since: Round) -> Option<&'a Pong> {
    follower.pong.as_ref().filter(|pong| pong.number > since && pong.counts(follower.peer, place))
}

/// Whether the index has an object under each of the names.
fn are_taken(log: &Log, claim: &Claim) -> bool {
    let is_taken =
        |ty, name: &ShortName| matches!(log.store.find_prefix(claim.space, ty, name.tree()), Ok(Found::One(_)));
    claim.puts.iter().all(|(ty, names)| names.iter().all(|name| is_taken(ty, name)))
}
