//! Getting the large payloads that this node ought to have: those of its logged changes, and those that a peer wants
//! a second copy of before it logs one. `deposits` keeps the latter safe until the record comes.
//!
//! `roll` and `patrol` find what is missing, and `lacks` keeps all of that. A few thousand are fetched at a time. If one does not come,
//! `searches` asks the other holders where it is, and if none has it, `appeals` asks the devices.
//! `absentees` says which peers that are away may be needed for them.

mod absentees;
mod appeals;
mod dead;
mod deposits;
mod failures;
mod lacks;
mod orphans;
mod patrol;
mod recollection;
mod roll;
mod searches;
mod stocktaking;
mod third_copies;
mod witness;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::ErrorKind,
};

use appeals::Appeals;
use dead::Removal;
use deposits::Deposits;
use failures::Failures;
use instep_model::{DeviceId, Payload, SpaceId};
use instep_payload::{Fetcher, Files, Setback};
use instep_rules::{Finding, Search};
use instep_store::{Entry, Offset, Result};
use instep_wire::{ConnId, Now, PayloadKey};
pub(crate) use lacks::Lacking;
use lacks::Lacks;
pub(crate) use orphans::Claims;
use orphans::Orphans;
use patrol::Patrol;
use roll::Roll;
pub(crate) use searches::Testimony;
use stocktaking::Stocktaking;
use third_copies::{ThirdCopies, is_third_copy};
use witness::Witness;

use crate::{
    driver::Config,
    ledger::{Ledger, Moment},
    log::{Log, second_look::Urgency, start_of},
    protocol::Message,
    ready::Ready,
    replication::{Replication, Replies},
};

/// How many missing payloads are being fetched at once. As many again may be for those that cannot wait their turn.
const MISSING: usize = 2048;
/// With more than this many being fetched, one that cannot come now makes room for others.
const CROWD: usize = MISSING / 4;
/// How many requests for a second copy are open at once. A peer repeats those that are passed over.
const HOLDS: usize = 4096;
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

/// The name of a logged change's payload, if it is large.
pub(crate) fn large_payload(entry: &Entry) -> Option<(PayloadKey, Offset)> {
    let Entry::Change(logged, body) = entry else { return None };
    let Payload::Large { len, hash } = body.payload else { return None };
    Some((PayloadKey { space: logged.space, ty: logged.ty.clone(), tree: logged.tree, hash, len }, start_of(logged)))
}

/// The large payload of the record at `start`, if it has one and its space has not been given up.
pub(crate) fn payload_at(log: &mut Log, ledger: &Ledger, start: Offset) -> Result<Option<PayloadKey>> {
    let record = log.store.read_log(start).next().transpose()?;
    if record.as_ref().is_some_and(|record| record.entry == Entry::Damaged) {
        log.suspect(start..start + 1, Urgency::AtOnce);
        return Err(instep_store::Error::Damaged("a record fails its checksum"));
    }
    let key = record.and_then(|record| large_payload(&record.entry)).map(|(key, _)| key);
    Ok(key.filter(|key| !ledger.is_dropped(key.space, start + 1)))
}

/// Where the log has a change with some payload.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Naming {
    At(Offset),
    Nowhere,
    /// The history of its tree is too long, or cannot be read.
    Unknown,
}

/// Looks for that among the `most` latest changes of the payload's tree. Also gives how many it has read.
fn naming(log: &Log, key: &PayloadKey, most: usize) -> (Naming, usize) {
    let Ok(tip) = log.tip(key.space, &key.ty, key.tree) else { return (Naming::Unknown, 1) };
    let (mut history, mut read) = (log.store.history(key.space, &key.ty, key.tree, &tip), 0);
    let found = history.find_map(|stored| {
        read += 1;
        match stored {
            Ok(it) if it.change.payload == (Payload::Large { len: key.len, hash: key.hash }) => {
                Some(Naming::At(it.offset))
            }
            Ok(_) if read < most => None,
            _ => Some(Naming::Unknown),
        }
    });
    (found.unwrap_or(Naming::Nowhere), read.max(1))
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

    /// Sees to it that the payload of the logged change at `start` gets here.
    pub fn need(&mut self, ledger: &Ledger, replication: &Replication, key: PayloadKey, start: Offset, now: Now) {
        self.roll.note(&key, start);
        self.deposits.note_record(ledger, &key, start);
        if !self.is_newly_missing(ledger, &key, start) {
            return;
        }
        if let Some(it) = &mut self.stocktaking {
            it.note_absent(start);
        }
        self.lacks.set(key.space, start, Finding::Owed);
        if self.missing.len() < MISSING || self.fetcher.is_wanted(&key) && self.missing.len() < 2 * MISSING {
            self.fetch(ledger, replication, key, Finding::Owed, now).starts.insert(start);
        } else {
            self.untried.push_back((key.space, start));
        }
    }

    fn is_newly_missing(&self, ledger: &Ledger, key: &PayloadKey, start: Offset) -> bool {
        ledger.place(key.space).is_holder(ledger.me())
            && self.lacks.finding(key.space, start).is_none()
            && self.files.holds(key) != Some(true)
    }

    /// Looks for the payload of a record that the scrub or the patrol has come to. If that has gone, others may have gone with it.
    pub fn look_for(&mut self, ledger: &Ledger, ready: &mut Ready, key: &PayloadKey, start: Offset) {
        if self.roll.unknown_from().is_none_or(|from| start < from) && self.is_newly_missing(ledger, key, start) {
            tracing::warn!(tree = %key.tree, "a large payload has gone from the disk; looking for all the others");
            ready.counters.repaired_trees += 1;
            self.roll.doubt_all();
        }
    }

    /// [`Payloads::need`], for the records of a copy.
    pub fn need_all(&mut self, records: Vec<Offset>) {
        self.roll.queue(records);
    }

    /// Begins to fetch a payload of which this is the last `finding`.
    fn fetch(
        &mut self,
        ledger: &Ledger,
        replication: &Replication,
        key: PayloadKey,
        finding: Finding,
        now: Now,
    ) -> &mut Missing {
        if !self.missing.contains_key(&key) {
            let is_uploading = self.fetcher.is_wanted(&key) && !self.holds.contains_key(&key);
            let first = ask_holders(&mut self.fetcher, ledger, replication, &key, false);
            // Another owner has logged the change, so the device need not send its payload a second time.
            if let Some(conn) = first.filter(|_| is_uploading) {
                self.fetcher.turn_to(&key, conn);
            }
        }
        let (starts, bringers, search) = (BTreeSet::new(), BTreeSet::new(), Search::after(finding));
        self.missing.entry(key).or_insert(Missing { starts, search, search_at: now, is_stuck: false, bringers })
    }

    /// [`Payloads::fetch`], by the record alone. Gives the payload, if that is still missing.
    fn take_up(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        replication: &Replication,
        (space, start): (SpaceId, Offset),
        now: Now,
    ) -> Option<PayloadKey> {
        let finding = self.lacks.finding(space, start)?;
        match payload_at(log, ledger, start) {
            Ok(Some(key)) if self.files.holds(&key) != Some(true) => {
                self.fetch(ledger, replication, key.clone(), finding, now).starts.insert(start);
                return Some(key);
            }
            Ok(_) => self.lacks.remove(space, start),
            Err(_) => self.stuck.push_back((space, start)),
        }
        None
    }

    /// Stops fetching a logged change's payload, until its turn comes again.
    fn put_aside(&mut self, key: &PayloadKey, has_finding: bool) {
        let starts = self.missing.remove(key).into_iter().flat_map(|missing| missing.starts);
        let queue = if has_finding { &mut self.excused } else { &mut self.stuck };
        queue.extend(starts.map(|start| (key.space, start)));
        self.put_aside.push(key.clone());
    }

    /// What has been found of a payload that is being fetched: for each of its records, and for its deposits.
    fn findings(&self, key: &PayloadKey, missing: &Missing) -> impl Iterator<Item = Finding> {
        let of_records = missing.starts.iter().filter_map(|start| self.lacks.finding(key.space, *start));
        of_records.chain(self.deposits.lacks.get(key).map(|lack| lack.finding))
    }

    /// Whether the payload of a logged change or a deposit is being fetched from the other holders.
    pub fn is_missing(&self, key: &PayloadKey) -> bool {
        self.missing.contains_key(key)
    }

    /// Whether the payloads of a batch fit on the disk together. If not, room is made for a later try where it can be.
    pub fn has_room_for(&mut self, keys: &[PayloadKey]) -> bool {
        let has_room = self.fetcher.has_room_for(keys);
        self.orphans.is_room_wanted |= !has_room;
        has_room
    }

    /// Takes a peer's `Hold`.
    pub fn hold(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        conn: ConnId,
        key: PayloadKey,
        asked: Option<Moment>,
    ) {
        self.orphans.suspects.remove(&key);
        self.third_copies.keep(&key);
        // A fetch that waits for room meets no further setback, which would bring this answer.
        if self.fetcher.waits_for_room(&key) {
            ready.send(conn, &Message::NoRoomFor(key));
        } else if self.holds.len() < HOLDS
            && ledger.place(key.space).is_owner(ledger.me())
            && asked.is_none_or(|asked| self.deposits.expect(ledger, replication.last_round(), &key, asked))
            && self.fetcher.want(&key, conn, true)
        {
            let links = self.holds.entry(key.clone()).or_default();
            let latest = asked.max(links.get(&conn).copied().flatten());
            // An owner that asked earlier may have frozen since, which is why the device has gone to this one.
            if links.insert(conn, latest).is_none() {
                self.fetcher.turn_to(&key, conn);
            }
        }
    }

    /// Takes a peer's `Uploading`.
    pub fn follow(&mut self, ledger: &Ledger, conn: ConnId, key: &PayloadKey) {
        if ledger.place(key.space).is_owner(ledger.me()) {
            self.fetcher.follow(key, conn);
        }
    }

    /// Tells the co-owners of the slow uploads from devices that have moved on.
    fn share_uploads(&mut self, ledger: &Ledger, ready: &mut Ready, replication: &Replication) {
        for key in self.fetcher.take_progress(|key| !self.missing.contains_key(key) && !self.holds.contains_key(key)) {
            for shipper in replication.sinks(ledger.me(), &ledger.place(key.space)) {
                ready.send(shipper.conn, &Message::Uploading(key.clone()));
            }
        }
    }

    /// Takes a device's answer to an appeal.
    pub fn found(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        replication: &Replication,
        Found { conn, space, held }: Found,
        now: Now,
    ) {
        for start in self.appeals.answered(conn, space, &held, now) {
            if self.missing.len() >= 2 * MISSING {
                return self.appeals.repeat(space);
            } else if let Some(key) = self.take_up(log, ledger, replication, (space, start), now) {
                self.fetcher.want(&key, conn, false);
                self.missing.entry(key).and_modify(|missing| _ = missing.bringers.insert(conn));
            }
        }
    }

    /// Asks again for what is missing, since there is a new link.
    pub fn relink(&mut self, ledger: &Ledger, replication: &Replication, now: Now) {
        for key in self.missing.keys() {
            ask_holders(&mut self.fetcher, ledger, replication, key, false);
        }
        self.untried.append(&mut self.stuck);
        // What was found without this holder may have been too little for an excuse.
        for missing in self.missing.values_mut() {
            missing.search_at = now;
        }
    }

    /// Forgets where payloads were found to be, since the stage of the map has changed. No link may be open.
    pub fn enter_stage(&mut self, ledger: &Ledger, replication: &Replication, now: Now) {
        let is_kept = |space| ledger.place(space).is_holder(ledger.me());
        self.lacks.start_over(is_kept);
        self.deposits.doubt_findings(|_| true);
        self.put_aside.extend(self.missing.extract_if(.., |key, _| !is_kept(key.space)).map(|(key, _)| key));
        for (key, it) in &mut self.missing {
            // A link that has outlasted the stage may have an answer on its way, and then the space has the same holders.
            if !it.search.is_asking() || replication.links().holders(&ledger.place(key.space)).next().is_none() {
                it.search = Search::default();
                it.search_at = now;
            }
        }
        self.untried.append(&mut self.excused);
    }

    /// Forgets a connection. Returns the payloads that were wanted for its sake.
    pub fn closed(&mut self, conn: ConnId) -> Vec<PayloadKey> {
        self.fetcher.closed(conn);
        self.third_copies.closed(conn);
        self.deposits.closed(conn);
        for (key, missing) in &mut self.missing {
            if missing.bringers.remove(&conn) {
                self.appeals.repeat(key.space);
            }
        }
        let orphaned = self.holds.extract_if(.., |_, conns| conns.remove(&conn).is_some() && conns.is_empty());
        orphaned.map(|(key, _)| key).collect()
    }

    /// Stops fetching a payload, unless a logged change, a deposit or a peer still needs it.
    pub fn release(&mut self, key: &PayloadKey) {
        if !self.missing.contains_key(key) && !self.holds.contains_key(key) {
            self.fetcher.cancel(key);
        }
    }

    /// Follow it with [`Payloads::answer_holds`].
    pub fn fetched(&mut self, ledger: &mut Ledger, ready: &mut Ready, replication: &Replication, key: &PayloadKey) {
        for (conn, asked) in self.holds.remove(key).unwrap_or_default() {
            self.deposits.answer(ledger, replication.last_round(), key, conn, asked);
        }
        for start in self.missing.remove(key).into_iter().flat_map(|it| it.starts) {
            self.lacks.remove(key.space, start);
            self.deposits.note_record(ledger, key, start);
        }
        self.deposits.lacks.remove(key);
        self.witness.forget(key);
        self.failures.note_stored(key);
        Self::tell_of_arrival(ledger, ready, replication, key);
    }

    pub fn set_back(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        key: &PayloadKey,
        setback: &Setback,
        now: Now,
    ) {
        let is_full = matches!(setback, Setback::Disk(error) if error.kind() == ErrorKind::StorageFull);
        if is_full {
            self.fetcher.give_way(key, now);
        } else if let Setback::Disk(error) = setback {
            self.failures.note(key, error, now);
        }
        if is_full || matches!(setback, Setback::NoRoom) {
            self.orphans.is_room_wanted = true;
            for it in self.holds.remove(key).unwrap_or_default().into_keys() {
                ready.send(it, &Message::NoRoomFor(key.clone()));
            }
        }
        if let Setback::Missing(conn) | Setback::Wrong(conn) = setback {
            if self.holds.get_mut(key).is_some_and(|conns| conns.remove(conn).is_some() && conns.is_empty()) {
                self.holds.remove(key);
            }
            if self.missing.get_mut(key).is_some_and(|missing| missing.bringers.remove(conn)) {
                self.fetcher.forget_source(key, *conn);
                self.appeals.repeat(key.space);
            }
        }
        self.search(ledger, ready, replication, key, now);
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
        ledger.payloads_lacked = (known, self.lacks.count_before(known) as u64);
        self.report_losses(now);
    }

    /// See [`Appeals::calls`].
    pub fn calls(&mut self, ledger: &Ledger, now: Now) -> Vec<(SpaceId, u64)> {
        self.appeals.calls(ledger, &self.lacks, now)
    }

    /// A pledged node confirms nothing while it lacks an unsaved change's payload, so those go ahead of any backlog.
    fn hurry_unsaved(&mut self, log: &mut Log, ledger: &Ledger, replication: &Replication, now: Now) {
        let unsaved = |space| self.lacks.with(space, Finding::Owed, log.visible_to(space)).map(move |it| (space, it));
        for record in Vec::from_iter(self.lacks.spaces().flat_map(unsaved).take(TAKEN_UP)) {
            if self.missing.len() < 2 * MISSING
                && let Some(key) = self.take_up(log, ledger, replication, record, now)
            {
                ask_holders(&mut self.fetcher, ledger, replication, &key, true);
            }
        }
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

/// Gives a fetch every holder in reach as a source, and returns the first.
fn ask_holders(
    fetcher: &mut Fetcher,
    ledger: &Ledger,
    replication: &Replication,
    key: &PayloadKey,
    is_urgent: bool,
) -> Option<ConnId> {
    let mut conns: Vec<_> = replication.links().holders(&ledger.place(key.space)).collect();
    // Payloads are spread over the sources by their hashes.
    let first = usize::from(key.hash.0[0]) % conns.len().max(1);
    conns.rotate_left(first);
    for conn in &conns {
        fetcher.want(key, *conn, is_urgent);
    }
    conns.first().copied()
}
