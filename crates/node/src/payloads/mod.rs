//! Getting the large payloads that this node ought to have: those of its logged changes, and those that a peer wants
//! a second copy of before it logs one. `holds` takes such requests, and `deposits` keeps the latter safe until the record comes.
//!
//! `roll` and `patrol` find what is missing, and `lacks` keeps all of that. `missing` fetches a few thousand at a time, and
//! `outcomes` takes in how that ends. If one does not come,
//! `searches` asks the other holders where it is, and if none has it, `appeals` asks the devices.
//! `absentees` says which peers that are away may be needed for them.

mod absentees;
mod appeals;
mod dead;
mod deposits;
mod failures;
mod holds;
mod lacks;
mod missing;
mod orphans;
mod outcomes;
mod patrol;
mod recollection;
mod records;
mod roll;
mod searches;
mod stocktaking;
mod third_copies;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use appeals::Appeals;
use dead::Removal;
use deposits::Deposits;
use failures::Failures;
use instep_model::{DeviceId, SpaceId};
use instep_payload::{Fetcher, Files};
use instep_rules::{Finding, Search};
use instep_store::Offset;
use instep_wire::{ConnId, Now, PayloadKey};
pub(crate) use lacks::Lacking;
use lacks::Lacks;
pub(crate) use orphans::Claims;
use orphans::Orphans;
use patrol::Patrol;
use records::{Naming, naming};
pub(crate) use records::{large_payload, payload_at};
use roll::Roll;
pub(crate) use searches::Testimony;
use stocktaking::Stocktaking;
use third_copies::{ThirdCopies, is_third_copy};
use witness::Witness;

use crate::{
    driver::Config,
    ledger::{Ledger, Moment},
    log::Log,
    ready::Ready,
    replication::{Replication, Replies},
};

/// How many missing payloads are being fetched at once. As many again may be for those that cannot wait their turn.
const MISSING: usize = 2048;
/// With more than this many being fetched, one that cannot come now makes room for others.
const CROWD: usize = MISSING / 4;
/// How many that have waited are taken up in one turn, and how many that have made room on one beat.
const TAKEN_UP: usize = 64;

/// The payload of a logged change or of a deposit, while it is being fetched.
struct Missing {
    /// Where the changes that name it are in the log, if any are.
    starts: BTreeSet<Offset>,
    search: Search,
    search_at: Now,
    /// Whether the last round has found no way to get it: no holder in reach has it, or there is no room.
    is_stuck: bool,
    /// The devices that have said that they have it.
    bringers: BTreeSet<ConnId>,
}

/// A device's answer to an appeal: which of the page's payloads it has.
pub(crate) struct Found {
    pub conn: ConnId,
    pub space: SpaceId,
    pub held: Vec<bool>,
}

pub(crate) struct Payloads {
    pub files: Files,
    pub fetcher: Fetcher,
    pub orphans: Orphans,
    pub failures: Failures,
    removal: Removal,
    roll: Roll,
    patrol: Patrol,
    stocktaking: Option<Stocktaking>,
    third_copies: ThirdCopies,
    lacks: Lacks,
    deposits: Deposits,
    appeals: Appeals,
    witness: Witness,
    /// [`Lacks::losses`], when the ledger was last told of them.
    noted_losses: u64,
    /// Each of the `lacks` is in one of the next four.
    missing: BTreeMap<PayloadKey, Missing>,
    untried: VecDeque<(SpaceId, Offset)>,
    /// Those that could not come, and are waited for.
    stuck: VecDeque<(SpaceId, Offset)>,
    /// Those that could not come, and have a finding.
    excused: VecDeque<(SpaceId, Offset)>,
    /// Payloads that have ceased to be `missing`, and may still be being fetched.
    pub put_aside: Vec<PayloadKey>,
    /// The links on which a `Held` is owed, each with when it asked for a deposit, if it has.
    holds: BTreeMap<PayloadKey, BTreeMap<ConnId, Option<Moment>>>,
    /// How many have been found lost since the last warning, and when the next may be.
    newly_lost: u64,
    warn_at: Now,
}

impl Payloads {
    pub fn new(files: Files, config: &Config, log: &Log, ledger: &mut Ledger, now: Now) -> Self {
        Self {
            deposits: Deposits::open(ledger, &files),
            fetcher: Fetcher::on_node(files.clone()),
            files: files.clone(),
            removal: Removal::new(log),
            roll: Roll::open(log),
            patrol: Patrol::new(files, config.scrub_trees_per_s),
            stocktaking: Some(Stocktaking::begin(ledger)),
            third_copies: ThirdCopies::default(),
            orphans: Orphans::default(),
            failures: Failures::default(),
            lacks: Lacks::default(),
            appeals: Appeals::default(),
            witness: Witness::default(),
            noted_losses: 0,
            missing: BTreeMap::new(),
            untried: VecDeque::new(),
            stuck: VecDeque::new(),
            excused: VecDeque::new(),
            put_aside: Vec::new(),
            holds: BTreeMap::new(),
            newly_lost: 0,
            warn_at: now,
        }
    }

    /// Takes a change that a device has offered, and that is logged with its payload here.
    pub fn note_logged(&mut self, key: &PayloadKey, start: Offset) {
        self.roll.note(key, start);
    }

    /// Shares uploads, looks for what is missing, and takes up more of that if there is room. Call it once the turn's new
    /// records have been [needed](Payloads::need). If the node `doubts_all`, any payload of the log may be missing.
    pub fn find_missing(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        doubts_all: bool,
        now: Now,
    ) {
        self.share_uploads(ledger, ready, replication);
        let damaged = self.files.take_damaged();
        if let Some(key) = damaged.first() {
            tracing::warn!(count = damaged.len(), tree = %key.tree, "large payloads are damaged, and will be fetched again");
            ready.counters.repaired_trees += damaged.len() as u64;
        }
        if doubts_all || !damaged.is_empty() {
            self.roll.doubt_all();
        }
        for (key, start) in self.roll.advance(log, ledger, ready, &self.files) {
            // A job may have looked for it since its deletion.
            if !log.store.is_tree_dead(key.space, &key.ty, key.tree) {
                self.need(ledger, replication, key, start, now);
            }
        }
        if let Some(it) = self.stocktaking.take_if(|_| self.roll.unknown_from().is_none()) {
            it.end(ready);
        }
        self.roll.write(log, now);
        self.note_losses(ledger, ready, false);
        self.advance_deposits(log, ledger, ready, replication, now);
        for _ in 0..TAKEN_UP {
            let Some(record) = self.untried.pop_front_if(|_| self.missing.len() < MISSING) else { break };
            self.take_up(log, ledger, replication, record, now);
            ready.busy = true;
        }
    }

    /// Asks the `devices` for what is lost.
    pub fn appeal(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        replication: &Replication,
        devices: &BTreeMap<ConnId, DeviceId>,
        now: Now,
    ) -> Replies {
        self.appeals.muster(log, ledger, replication, &self.lacks, devices, now);
        self.appeals.advance(log, ledger, replication, &self.lacks, devices, now)
    }

    /// Tries again what has made no headway.
    pub fn on_beat(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        now: Now,
    ) {
        self.remove_dead(log, ledger, ready, now);
        self.roll.go_on_pruning(log, ledger);
        let has_room = |missing: &BTreeMap<_, _>| missing.len() < MISSING;
        for (key, start) in
            self.patrol.advance(log, ledger, ready, &self.roll, |key| self.missing.contains_key(key), now)
        {
            if !log.store.is_tree_dead(key.space, &key.ty, key.tree) {
                self.look_for(ledger, ready, &key, start);
            }
        }
        let is_room_needed = self.make_room(log, ledger, ready, replication, now);
        if is_room_needed {
            let is_third = |(key, it): &(&PayloadKey, &Missing)| {
                it.bringers.is_empty()
                    && self.findings(key, it).all(|finding| is_third_copy(ledger, key.space, finding))
            };
            let thirds = Vec::from_iter(self.missing.iter().filter(is_third).map(|(key, _)| key.clone()));
            for key in &thirds {
                self.put_aside(key, true);
            }
        }
        for _ in 0..TAKEN_UP {
            let next = [&mut self.stuck, &mut self.excused].map(|it| it.pop_front_if(|_| has_room(&self.missing)));
            for record in next.into_iter().flatten() {
                let (space, start) = record;
                match is_room_needed
                    && self.lacks.finding(space, start).is_some_and(|it| is_third_copy(ledger, space, it))
                {
                    true => self.excused.push_back(record),
                    false => _ = self.take_up(log, ledger, replication, record, now),
                }
            }
        }
        if replication.groups().is_short_of_payloads() {
            self.hurry_unsaved(log, ledger, replication, now);
        }
        // A fetch that has no room, or nobody to ask, meets no further setbacks. One of a lost payload meets few.
        let is_idle = |key: &&PayloadKey| self.fetcher.is_idle(key) || self.witness.testifies(key, &ledger.layout);
        let idle = Vec::from_iter(self.missing.keys().filter(is_idle).cloned());
        for key in &idle {
            self.search(ledger, ready, replication, key, now);
        }

        self.note_losses(ledger, ready, true);
        self.failures.forget_old(now);
        let known = self.roll.unknown_from().into_iter().fold(ledger.saved, Offset::min);
        ledger.payloads.lacked = (known, self.lacks.count_before(known) as u64);
        self.report_losses(now);
    }

    /// See [`Appeals::calls`].
    pub fn calls(&mut self, ledger: &Ledger, now: Now) -> Vec<(SpaceId, u64)> {
        self.appeals.calls(ledger, &self.lacks, now)
    }

    /// The offset before which every record's payload is here, given that all before `limit` have been seen.
    pub fn held_before(&self, limit: Offset) -> Offset {
        self.lacks.first().into_iter().chain(self.roll.unknown_from()).fold(limit, Offset::min)
    }

    /// How many are known to be missing, and one more while not all have been looked for.
    pub fn missing_count(&self) -> u64 {
        (self.lacks.len() + self.deposits.lacks.len() + self.roll.unknown_count()) as u64
    }

    /// See [`Witness::mark`].
    pub fn lost_mark(&self, space: SpaceId) -> u64 {
        self.witness.mark(space)
    }

    /// How many of a space's no holder has.
    pub fn lost_count(&self, space: SpaceId) -> u64 {
        self.lacks.count(space, Finding::Lost) as u64
    }

    pub fn lacking(&self) -> Lacking<'_> {
        Lacking::new(&self.lacks, &self.deposits.lacks, self.roll.unknown_from())
    }
}
