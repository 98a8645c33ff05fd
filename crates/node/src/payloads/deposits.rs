//! *Deposits*: second copies of large payloads whose records may be in another owner's log, and are not in this one.
//!
//! An owner logs a change once a co-owner has said that it holds the payload, and may be cut off in the next instant. Whatever is
//! logged is shown in the end, so from that word on the payload has to keep two copies. The co-owner therefore treats it as if its
//! log had the record. It does not free the file, and whoever reads its log in place of the taker's takes the deposit over: a
//! partner in two-owner mode, or a new owner. Those wait for the payload as they do for that of a record.
//!
//! A deposit ends once the log durably has the record, or all that will ever come of it. The present owners cannot know the latter
//! of one that is [lasting](Deposit::is_lasting), so they all keep it.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
};

use instep_model::{NodeIndex, SpaceId};
use instep_rules::Finding;
use instep_store::Offset;
use instep_wire::{ConnId, Now, PayloadKey};

use super::{MISSING, Naming, Payloads, TAKEN_UP, naming, orphans::READS};
use crate::{
    groups::Salvaged,
    ledger::{Deposit, DepositId, Ledger, Moment},
    log::Log,
    map::LaneOf,
    protocol::{HeldAs, Message, Round, Stamp},
    ready::Ready,
    replication::Replication,
};

/// A node with so many makes no further one. That is more than the batches that can wait at two co-owners have payloads.
const MOST: usize = 1 << 20;
const PER_MESSAGE: usize = 4096;

/// The payload of a deposit that is not known to be here.
#[derive(Clone, Copy)]
pub(super) struct Lack {
    /// It counts as that of a record which starts here.
    pub start: Offset,
    pub finding: Finding,
}

/// What is known of a deposit in the ledger, since the start.
#[derive(Default)]
struct Heard {
    /// The last round that had begun by then.
    round: Round,
    /// The log before this has all that will come of it.
    settled_by: Option<Offset>,
}

#[derive(Default)]
pub(super) struct Deposits {
    heard: BTreeMap<DepositId, Heard>,
    pub lacks: BTreeMap<PayloadKey, Lack>,
    /// The payloads to look for, and the last deposit that has been put among them on a beat.
    unchecked: VecDeque<PayloadKey>,
    checked_to: Option<DepositId>,
    /// The payloads that a record has come for, each with the start of that.
    named: BTreeMap<PayloadKey, Offset>,
    /// The `Held`s that have yet to be sent.
    answers: Vec<(PayloadKey, ConnId, Option<Moment>)>,
    /// The links that have been told of all, each with the words to that peer at the time.
    told: BTreeMap<ConnId, Stamp>,
}

impl Ledger {
    fn is_pledged_in(&self, space: SpaceId) -> bool {
        self.pledges.binds(self.me(), self.place(space).owners())
    }

    /// Whether a `peer` may go on in the space on the strength of this node's log, without one that may have a deposit's record.
    fn stands_in_for_others(&self, peer: NodeIndex, space: SpaceId, deposit: &Deposit) -> bool {
        let place = self.place(space);
        let is_partner = || self.pledges.left_out(self.me(), place.owners()).is_some_and(|third| third != peer);
        place.is_owner(peer) && (place.has_moved() || deposit.is_lasting || is_partner())
    }
}

impl Deposits {
    /// Takes up those of the ledger, at a start.
    pub fn open(ledger: &mut Ledger, files: &instep_payload::Files) -> Self {
        ledger.deposits.retain(|(key, _), deposit| deposit.is_made || !files.lacks(key));
        let mut deposits = Self::default();
        for (id, deposit) in &mut ledger.deposits {
            deposit.is_made = true;
            deposits.heard.insert(id.clone(), Heard::default());
            deposits.doubt(&id.0, 0);
        }
        deposits
    }

    /// Has a payload waited for until it is found.
    fn doubt(&mut self, key: &PayloadKey, start: Offset) {
        self.lacks.entry(key.clone()).or_insert(Lack { start, finding: Finding::Owed });
        self.unchecked.push_back(key.clone());
    }

    /// Adds a deposit, or brings it up to date. Returns whether that is news.
    fn add(&mut self, ledger: &mut Ledger, round: Round, key: &PayloadKey, new: Deposit) -> bool {
        let id = (key.clone(), new.asked.boot);
        let known = ledger.deposits.get(&id).copied();
        let merged = known.map_or(new, |known| Deposit {
            asked: known.asked.max(new.asked),
            is_made: known.is_made || new.is_made,
            is_lasting: known.is_lasting || new.is_lasting,
        });
        if known != Some(merged) {
            self.heard.insert(id.clone(), Heard { round, settled_by: None });
            ledger.deposits.insert(id, merged);
        }
        known != Some(merged)
    }

    /// Takes a peer's request for one. The ledger has it from now on, so that its write can overlap the fetch.
    /// Returns false if there are too many.
    pub fn expect(&mut self, ledger: &mut Ledger, round: Round, key: &PayloadKey, asked: Moment) -> bool {
        let has_room = ledger.deposits.len() < MOST || ledger.deposits_of(key).next().is_some();
        if has_room {
            self.add(ledger, round, key, Deposit { asked, is_made: false, is_lasting: false });
        }
        has_room
    }

    /// Takes a payload that is here, and that a peer has asked to have held. With `asked`, that makes a deposit.
    pub fn answer(&mut self, ledger: &mut Ledger, round: Round, key: &PayloadKey, conn: ConnId, asked: Option<Moment>) {
        if let Some(asked) = asked {
            self.add(ledger, round, key, Deposit { asked, is_made: true, is_lasting: false });
        }
        self.answers.push((key.clone(), conn, asked));
    }

    /// Takes a record of the log.
    pub fn note_record(&mut self, ledger: &Ledger, key: &PayloadKey, start: Offset) {
        if !ledger.deposits.is_empty() && ledger.deposits_of(key).next().is_some() {
            self.named.entry(key.clone()).or_insert(start);
        }
    }

    /// Forgets what was found of the chosen payloads, and has them looked for again.
    pub fn doubt_findings(&mut self, chosen: impl Fn(Finding) -> bool) {
        for (key, lack) in
            self.lacks.iter_mut().filter(|(_, lack)| lack.finding != Finding::Owed && chosen(lack.finding))
        {
            lack.finding = Finding::Owed;
            self.unchecked.push_back(key.clone());
        }
    }

    pub fn closed(&mut self, conn: ConnId) {
        self.told.remove(&conn);
    }
}

impl Payloads {
    /// Sends the `Held`s that are due. Returns whether any waits for a write of the ledger, or soon will.
    ///
    /// Two partners can both restart without reading the third owner, which may be the only one left with the record. So in
    /// two-owner mode a deposit is `durable` first.
    pub fn answer_holds(
        &mut self,
        ledger: &Ledger,
        durable: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
    ) -> bool {
        let is_unstored = |key: &PayloadKey, asked: Option<Moment>| {
            asked.filter(|_| ledger.is_pledged_in(key.space)).is_some_and(|asked| {
                let [held, stored] = [ledger, durable]
                    .map(|it| it.deposits.get(&(key.clone(), asked.boot)).map(|deposit| deposit.asked));
                held.is_some() && held != stored
            })
        };
        self.deposits.answers.retain(|(key, conn, asked)| {
            let place = ledger.place(key.space);
            let mut sources = replication.links().sources(ledger.me(), &place);
            if !sources.any(|it| it.conn() == Some(*conn) && replication.groups().works_with(it.peer, &place)) {
                return false;
            } else if is_unstored(key, *asked) {
                return true;
            }
            ready.send(*conn, &Message::Held(key.clone(), asked.map_or(HeldAs::Copy, |it| HeldAs::Deposit(it.at))));
            false
        });
        let is_expected = || self.holds.iter().any(|(key, links)| links.values().any(|asked| is_unstored(key, *asked)));
        !self.deposits.answers.is_empty() || ledger.pledges.has_any() && is_expected()
    }

    /// Tells the follower on a `lane` of the deposits that it has to take over. Call it before its `Ping` is answered.
    ///
    /// Once a node is pledged or fenced, only its partner or its new co-owners have it make any. So all are told again only when
    /// the words to that peer have changed, or this node has taken some over itself.
    pub fn tell_deposits(&mut self, ledger: &Ledger, ready: &mut Ready, replication: &Replication, lane: LaneOf) {
        let Some(shipper) = replication.links().shippers.get(&lane) else { return };
        let words = replication.groups().last_words_to(lane.0);
        if self.deposits.told.insert(shipper.conn, words) == Some(words) {
            return;
        }
        let due = ledger.deposits.iter().filter(|((key, taker), deposit)| {
            deposit.is_made && *taker != shipper.need.boot && ledger.stands_in_for_others(lane.0, key.space, deposit)
        });
        for some in Vec::from_iter(due.map(|((key, _), deposit)| (key.clone(), *deposit))).chunks(PER_MESSAGE) {
            ready.send(shipper.conn, &Message::Deposits(some.to_vec()));
        }
    }

    /// Takes over a peer's deposits.
    pub fn hear_deposits(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        deposits: Vec<(PayloadKey, Deposit)>,
    ) {
        for (key, deposit) in deposits {
            self.orphans.suspects.remove(&key);
            if deposit.asked.boot != ledger.boot()
                && ledger.place(key.space).is_holder(ledger.me())
                && self.deposits.add(ledger, replication.last_round(), &key, deposit)
            {
                self.deposits.doubt(&key, log.end().saturating_sub(1));
                self.deposits.told.clear();
                if deposit.is_lasting || ledger.is_pledged_in(key.space) {
                    ready.persist_ledger();
                }
            }
        }
    }

    /// Looks for the payloads that are in doubt, and ends the deposits whose records have become durable.
    pub(super) fn advance_deposits(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        now: Now,
    ) {
        for _ in 0..TAKEN_UP {
            let Some(key) = self.deposits.unchecked.pop_front_if(|_| self.missing.len() < 2 * MISSING) else { break };
            ready.busy = true;
            if !ledger.has_deposit(&key) {
                continue;
            }
            // Its record may have come before it did.
            if ledger.deposits_of(&key).any(|(_, it)| it.is_lasting)
                && let (Naming::At(start), _) = naming(log, &key, READS)
            {
                self.deposits.named.entry(key.clone()).or_insert(start);
            }
            if self.files.holds(&key) == Some(true) {
                self.deposits.lacks.remove(&key);
            } else {
                let lack = *self.deposits.lacks.entry(key.clone()).or_insert(Lack { start: 0, finding: Finding::Owed });
                self.fetch(ledger, replication, key, lack.finding, now);
            }
        }
        // A wait that has begun between the deposit and its record covers the deposit alone, so that lasts until the payload is here.
        let Deposits { named, lacks, .. } = &mut self.deposits;
        let is_done = |key: &PayloadKey, start: &mut Offset| {
            *start < log.synced() && !lacks.contains_key(key) && !self.holds.contains_key(key)
        };
        for (key, _) in Vec::from_iter(named.extract_if(.., is_done)) {
            for id in Vec::from_iter(ledger.deposits_of(&key).map(|(id, _)| id.clone())) {
                self.end_deposit(ledger, &id);
            }
        }
    }

    /// Ends the deposits of which nothing more can come, and has some of the others checked. Call it on a beat.
    pub fn settle_deposits(&mut self, log: &Log, ledger: &mut Ledger, replication: &Replication, salvaged: Salvaged) {
        let Deposits { heard, lacks, named, unchecked, checked_to, .. } = &mut self.deposits;
        let mut ended = Vec::new();
        for (id @ (key, _), deposit) in &ledger.deposits {
            let heard = heard.get_mut(id).expect("all in the ledger have been heard of");
            if heard.settled_by.is_none()
                && replication.settles_deposit(ledger, key.space, (deposit, heard.round), salvaged)
            {
                heard.settled_by = Some(log.end());
            }
            let is_lost = lacks.get(key).is_some_and(|lack| lack.finding == Finding::Lost);
            let is_waited_for = named.contains_key(key) && lacks.contains_key(key);
            if heard.settled_by.is_some_and(|end| end <= log.synced()) && !is_waited_for
                || deposit.is_lasting && is_lost
                || !deposit.is_made && !self.holds.contains_key(key)
                || !ledger.place(key.space).is_holder(ledger.me())
                || log.store.is_tree_dead(key.space, &key.ty, key.tree)
            {
                ended.push(id.clone());
            }
        }
        // Files can go while the node runs, and a fetch can have made way for others.
        if unchecked.is_empty() {
            let rest = ledger.deposits.range((checked_to.take().map_or(Unbounded, Excluded), Unbounded));
            let next = Vec::from_iter(rest.map(|(id, _)| id).take(TAKEN_UP));
            *checked_to = next.get(TAKEN_UP - 1).copied().cloned();
            unchecked.extend(next.into_iter().map(|(key, _)| key.clone()));
        }
        for id in ended {
            self.end_deposit(ledger, &id);
        }
    }

    fn end_deposit(&mut self, ledger: &mut Ledger, id @ (key, _): &DepositId) {
        ledger.deposits.remove(id);
        self.deposits.heard.remove(id);
        if ledger.has_deposit(key) {
            return;
        }
        self.deposits.lacks.remove(key);
        self.deposits.named.remove(key);
        if self.missing.get(key).is_some_and(|missing| missing.starts.is_empty()) {
            self.witness.forget(key);
            self.put_aside(key, false);
        }
    }
}
