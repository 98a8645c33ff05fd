//! From a device's offer to its verdict.
//!
//! An offer waits for a `Pong` to a `Ping` sent after it arrived. The own log then holds all that two owners had
//! logged, so any saved revocation; only then is membership checked and the change logged. Whatever is logged is
//! finished unconditionally. Verdicts wait until the log as it was then is saved, so a refusal follows a full barrier.
//! It speaks for this offer alone: an absent owner may have logged another one, which only the device can know.
//!
//! A record in the log says nothing of where its large payload is now. So a batch with such payloads is called saved only
//! while this node holds them, and so does a co-owner by its word on a link that stands. That goes for a repeat as well.
//!
//! A batch is decided and logged as one, and has one verdict. A change that stands alone is a batch of one.
//!
//! `admission` decides when an offer may begin all that. This file has the wait for the round. `naming` and `announcing` make claims before it. The rules are `instep_rules::intake`, and `evidence` answers their questions.
//! The later steps are `deciding`, `room` and `second_copies` for a batch with large payloads,
//! `run` and `verdicts`.

mod admission;
mod announcing;
mod answers;
mod deciding;
mod evidence;
mod freezes;
mod gathering;
mod growth;
mod head_start;
mod isolation;
mod live_names;
mod lost_cutoffs;
mod naming;
mod passed_on;
mod proofs;
mod restorers;
mod room;
mod run;
mod second_copies;
mod stranded;
mod turnaround;
mod uploads;
mod verdicts;
mod vouching;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub(crate) use admission::Parts;
use admission::{Admission, Pass};
use announcing::Announced;
use answers::Answers;
use deciding::Admitted;
use freezes::Freezes;
use gathering::{Gathered, Gathering};
use growth::Growth;
use head_start::HeadStart;
use instep_model::{ChangeId, DeviceId, Role, SpaceId};
use instep_rules::intake::{OfferKind, is_essential};
use instep_wire::{BatchName, Capabilities, ConnId, Now, Offered, PayloadKey, Record, Standing, Verdict};
use isolation::Isolation;
use live_names::LiveNames;
use lost_cutoffs::Restored;
use naming::Naming;
use passed_on::PassedOn;
use proofs::Proofs;
use restorers::Restorers;
use room::Doubts;
pub(crate) use room::RoomAnswer;
use stranded::Stranded;
use turnaround::Turnaround;
use uploads::Uploads;
use verdicts::{Decided, Ruling};
use vouching::Vouched;

use crate::{
    driver::{Config, Remote, WallClock},
    ledger::Ledger,
    log::{
        Fullness, Log,
        foresight::{Foresight, TURNS_AHEAD},
    },
    payloads::Payloads,
    protocol::{
        Round,
        incoming::{Offer, Part},
    },
    ready::Ready,
    replication::{Clearance, Rebuff, Replication},
    share::{Turn, fair_share, turn_limit},
};

/// How many bytes of offers may wait in line, and as many for their round: with ample memory, with the least, and from one
/// connection. More are turned away at once.
const WAITING_BYTES: usize = 128 << 20;
const LEAST_WAITING_BYTES: usize = 16 << 20;
const CONN_WAITING_BYTES: usize = 32 << 20;
/// What a waiting change takes in memory, apart from its record.
const WAITING_OVERHEAD_BYTES: usize = 400;
/// About what a record has besides its [bulk](Record::bulk): its names, author, time and signature.
const RECORD_FRAME_BYTES: usize = 144;
/// The fewest offers of a space that are looked up ahead, however long they are.
const OFFERS_AHEAD: usize = 2;
/// How long an offer waits with no second owner in sight.
const QUORUM_WAIT: Duration = Duration::from_secs(1);
/// How long it waits behind a backlog.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// An offer that is all here.
struct Arrival {
    from: Remote,
    space: SpaceId,
    standing: Option<Standing>,
    offered: Arc<Offered>,
    /// If it has come in parts.
    name: Option<BatchName>,
    /// The length of its records.
    bytes: u64,
    /// The memory that it takes while it waits.
    cost: usize,
}

impl Arrival {
    /// Takes out its first batches, as many as have about so many `bytes`, unless that is all.
    fn split_off_first(&mut self, bytes: u64) -> Option<Self> {
        let (mut first, mut rest, mut taken) = (Offered::default(), Offered::default(), 0);
        self.offered.batches().nth(1)?;
        for batch in self.offered.batches() {
            let is_first = taken < bytes;
            taken += if is_first { length(batch) } else { 0 };
            if is_first { &mut first } else { &mut rest }.push(batch.iter().cloned());
        }
        if rest.records.is_empty() || taken >= self.bytes {
            return None;
        }
        let cost = (self.cost as u64 * taken / self.bytes) as usize;
        self.offered = Arc::new(rest);
        self.bytes -= taken;
        self.cost -= cost;
        Some(Self { offered: Arc::new(first), bytes: taken, cost, ..*self })
    }
}

struct Waiting {
    pass: Pass,
    conn: ConnId,
    announced: Announced,
    /// How many types it would add, and whether that takes a claim.
    adds: usize,
    grows: bool,
    standing: Option<Standing>,
    offered: Arc<Offered>,
    foresight: Foresight,
    cost: usize,
    round: Round,
    since: Now,
}

#[derive(Default)]
struct Load {
    /// The key at the other end of the connection.
    sender: DeviceId,
    waiting_bytes: usize,
    turnaround: Turnaround,
}

#[derive(Default)]
pub(crate) struct Intake {
    pub admission: Admission,
    pub answers: Answers,
    pub proofs: Proofs,
    pub passed_on: PassedOn,
    pub head_start: HeadStart,
    pub restorers: Restorers,
    pub stranded: Stranded,
    gathering: Gathering,
    waiting: BTreeMap<SpaceId, VecDeque<Waiting>>,
    decided: BTreeMap<SpaceId, VecDeque<Decided>>,
    uploads: Uploads,
    naming: Naming,
    growth: Growth,
    live_names: LiveNames,
    pub restored: Restored,
    pub freezes: Freezes,
    doubts: Doubts,
    isolation: Isolation,
    vouched: Vouched,
    loads: BTreeMap<ConnId, Load>,
    /// The connections of programs that know no private types.
    old_senders: BTreeSet<ConnId>,
    total: Load,
    offered: BTreeSet<SpaceId>,
    /// The space that was last given its share.
    last_served: SpaceId,
    /// Kept for the next [`run::Run`], which would have to grow its own.
    run_buffer: Vec<u8>,
    /// How many changes the last turn took.
    pub admitted: usize,
    /// The disk is full, failing or stalled, so nothing new is logged.
    pub paused: bool,
    /// It has too little space left for ordinary changes, or has met a quota.
    pub is_disk_full: bool,
    pub wall_clock: WallClock,
}

impl Intake {
    pub fn new(&Config { wall_clock, ref key, memory, .. }: &Config, now: Now) -> Self {
        let answers = Answers { key: key.clone(), ..Answers::default() };
        let mut intake = Self { wall_clock, answers, gathering: Gathering::new(memory), ..Self::default() };
        intake.admission.most_bytes = memory.part(WAITING_BYTES).max(LEAST_WAITING_BYTES);
        intake.uploads.memory = memory;
        intake.head_start.begin(now);
        intake
    }

    /// Takes in what a device has said that it can do.
    pub fn greeted(&mut self, conn: ConnId, capabilities: Capabilities) {
        if !capabilities.has(Capabilities::PRIVATE_TYPES) {
            self.old_senders.insert(conn);
        }
    }

    pub fn offer(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        from: Remote,
        offer: Offer,
        now: Now,
    ) {
        let Offer { space, standing, signed, invalid, bytes } = offer;
        self.answers.offered += (signed.records.len() + invalid.records.len()) as u64;
        self.answers.rebuff_all(from.conn, space, &invalid, Rebuff::Invalid);
        if signed.records.iter().any(|record| record.ty.is_members())
            && let Ok(members) = log.members(space)
        {
            self.vouched.note(space, &members.logged, &signed.records);
            // A device shows its lost edits with no standing.
            for record in signed.records.iter().filter(|record| record.ty.is_members() && standing.is_none()) {
                self.stranded.note(
                    from.conn,
                    space,
                    record,
                    members.logged.may_write(&record.change.author, &record.ty),
                );
            }
        }
        // A disk that fails logs nothing, so only the offer can tell that its last reserve is wanted.
        if self.paused && signed.records.iter().any(is_essential) {
            let is_admin = log.members(space).is_ok_and(|members| members.logged.role(&from.id) == Some(Role::Admin));
            log.freeing.is_asked_for |= is_admin || from.id == ledger.layout.map.admin;
        }
        let cost = weight(bytes, signed.records.len() + 1);
        let arrival =
            Arrival { from, space, standing, offered: Arc::new(signed), name: None, bytes: bytes as u64, cost };
        self.arrive(&mut Parts { log, ledger, replication, now }, arrival);
    }

    /// Takes a part of a long batch, which is offered once all are here.
    pub fn offer_part(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        from: Remote,
        part: Part,
        now: Now,
    ) {
        let Remote { conn, id: sender } = from;
        let Part { space, standing, batch, .. } = part;
        self.answers.offered += part.records.len() as u64 + u64::from(part.piece.as_ref().is_some_and(|it| it.is_last));
        let is_owner = is_owner_or_tells(ledger, &mut self.answers, conn, space);
        let gathered = if is_owner {
            let is_writer = log.members(space).is_ok_and(|members| members.logged.role(&sender) >= Some(Role::Writer));
            self.gathering.add(sender, is_writer, part, now)
        } else {
            Gathered::NoRoom
        };
        let why = match gathered {
            // The parts are kept, and the device comes back to them if this node is soon in touch again.
            Gathered::Some(..) if self.isolation.is_lasting(ledger, replication, space, None, now) => {
                Rebuff::Unavailable
            }
            Gathered::Some(changes, bytes) => {
                return self.answers.replies.gathered(conn, space, batch, (changes, bytes));
            }
            Gathered::All(all) => {
                self.answers.replies.gathered(conn, space, batch, (batch.changes, 0));
                // Its records have their room already.
                let cost = weight(0, batch.changes as usize);
                let bytes = length(&all.records);
                let arrival = Arrival { from, space, standing, offered: all, name: Some(batch), bytes, cost };
                return self.arrive(&mut Parts { log, ledger, replication, now }, arrival);
            }
            Gathered::Saved => match Clearance::of(replication, ledger, space) {
                Some(cleared) => {
                    let ruling = Ruling {
                        last: batch.last,
                        earlier: Vec::new(),
                        changes: batch.changes,
                        verdict: Verdict::Saved,
                    };
                    return self.answers.answer(cleared, conn, vec![ruling]);
                }
                None => Rebuff::Unavailable,
            },
            Gathered::Invalid => Rebuff::Invalid,
            Gathered::NoRoom if is_owner && self.shut_out(ledger, replication, (conn, space), now) => Rebuff::Crowded,
            Gathered::NoRoom => Rebuff::Unavailable,
        };
        self.answers.rebuff(conn, space, [(batch.last, batch.changes)], why);
    }

    /// Has an offer wait for its round, if there is room for it.
    fn enqueue(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        (arrival, pass): (Arrival, Pass),
        now: Now,
    ) {
        let Arrival { from: from @ Remote { conn, id: sender }, space, standing, offered, cost, .. } = arrival;
        let load = self.loads.entry(conn).or_insert(Load { sender, ..Load::default() });
        let has_room = load.waiting_bytes + cost <= CONN_WAITING_BYTES
            && self.total.waiting_bytes + cost <= self.admission.most_bytes;
        let is_owner = is_owner_or_tells(ledger, &mut self.answers, conn, space);
        if !is_owner || !has_room {
            self.admission.settle(pass, 0..0, now);
            let why = if is_owner { Rebuff::Crowded } else { Rebuff::Unavailable };
            return self.answers.rebuff_all(conn, space, &offered, why);
        }
        load.waiting_bytes += cost;
        self.total.waiting_bytes += cost;
        if !log.has_nothing_of(space) {
            self.offered.insert(space);
        }
        if !self.waiting.is_empty() || !self.decided.is_empty() || log.has_unsaved(space) {
            replication.offers_overlap(now, offered.records.len(), self.waiting.is_empty());
        }
        load.turnaround.note_offer(now);
        let round = replication.begin_saving_round(space, load.turnaround.is_waiting(), now);
        if offered.records.iter().any(|record| record.change.has_name()) && !self.restorers.has(conn) {
            self.claim_names(log, ledger, replication, (from, space, &offered), now);
        }
        let is_fresh = self.kind_of_offer(conn, standing) == OfferKind::Fresh;
        let adds = if is_fresh { growth::count_new_types(log, space, sender, &offered) } else { 0 };
        let ahead = || self.waiting.get(&space).into_iter().flatten().map(|it| it.adds).sum::<usize>();
        let grows = adds > 0 && self.growth.claim(log, ledger, replication, (space, ahead() + adds), now);
        let announced = if self.restorers.has(conn) {
            Announced::default()
        } else {
            self.announce(log, ledger, replication, (from, space, &offered), now)
        };
        let foresight = Foresight::default();
        let waiting =
            Waiting { pass, conn, announced, standing, offered, foresight, cost, round, since: now, adds, grows };
        self.waiting.entry(space).or_default().push_back(waiting);
    }

    /// Logs the offers whose round has passed, and turns away those that have waited in vain.
    pub fn admit(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        payloads: &mut Payloads,
        Turn { allowance, now }: Turn,
    ) {
        let (is_backlogged, is_full) = (log.store.is_backlogged(), log.fullness >= Fullness::Full);
        let passed_round = |space: &SpaceId| {
            let place = ledger.place(*space);
            if is_backlogged { 0 } else { replication.passed_round(ledger, &place) }
        };
        self.admitted = 0;
        self.stranded.safeguards.retain(|space, _| ledger.is_closed(*space));
        let rounds: Vec<_> = self.waiting.keys().map(passed_round).collect();
        let ready_changes = |(queue, passed): (&VecDeque<Waiting>, &Round)| {
            queue.iter().take(allowance).take_while(|it| it.round <= *passed).map(|it| it.offered.records.len()).sum()
        };
        let share = fair_share(allowance, self.waiting.values().zip(&rounds).map(ready_changes));
        // A share is at least one offer. So if many spaces wait, they take turns, or the turn would be long.
        let (mut waiting, most) = (std::mem::take(&mut self.waiting), turn_limit(allowance, rounds.len()));
        let mut queues: Vec<_> = waiting.iter_mut().zip(rounds).collect();
        let first = queues.partition_point(|((space, _), _)| **space <= self.last_served);
        queues.rotate_left(first);
        for ((&space, queue), passed) in queues {
            let mut budget = if self.admitted < most { share } else { 0 };
            while budget > 0
                && let Some(Waiting { pass, conn, standing, announced, offered, foresight, cost, round, since, .. }) =
                    queue.pop_front_if(|it| {
                        let does_not_fit = is_full && !it.offered.records.iter().any(is_essential);
                        let awaits_third = it.grows
                            && now < it.since + QUORUM_WAIT
                            && self.growth.is_unanswered(ledger, replication, space);
                        it.round <= passed && !awaits_third
                            || does_not_fit
                            || self.has_waited_in_vain(ledger, replication, space, it.since, now)
                    })
            {
                budget = budget.saturating_sub(offered.records.len());
                self.admitted += offered.records.len();
                self.last_served = space;
                self.naming.closed.extend(&announced.claims);
                self.total.waiting_bytes -= cost;
                if let Some(load) = self.loads.get_mut(&conn) {
                    load.waiting_bytes -= cost;
                    load.turnaround.note_round(now);
                }
                let start = log.end();
                match Clearance::of(replication, ledger, space).filter(|_| round <= passed) {
                    Some(cleared) => {
                        let admitted = Admitted {
                            conn,
                            standing,
                            cleared,
                            offered: &offered,
                            foresight,
                            announced: &announced,
                            staged: pass.staged.as_ref(),
                            second_copies: Vec::new(),
                            since,
                        };
                        self.log(log, ledger, ready, payloads, admitted, now);
                    }
                    None => {
                        for batch in offered.batches() {
                            self.naming.close(conn, batch);
                        }
                        self.isolation.note_rebuffed(ledger, replication, space, &offered, now);
                        self.answers.rebuff_all(conn, space, &offered, self.why_not_now())
                    }
                }
                self.admission.settle(pass, start..log.end(), now);
            }
            look_ahead(log, space, queue, share);
            ready.busy |= budget == 0 && !queue.is_empty();
        }
        waiting.retain(|_, queue| !queue.is_empty());
        self.waiting = waiting;
        for name in std::mem::take(&mut self.uploads.new) {
            self.begin_upload(ledger, ready, replication, payloads, name, now);
        }
        self.answers.turn_away(std::mem::take(&mut self.uploads.failed), Rebuff::Unavailable);
        let dropped = std::mem::take(&mut self.uploads.dropped);
        for key in dropped.iter().filter(|key| !self.uploads.has(key)) {
            payloads.release(key);
        }
    }

    /// A full disk is named, so that the device can tell its user.
    fn why_not_now(&self) -> Rebuff {
        if self.is_disk_full { Rebuff::NoRoom } else { Rebuff::Unavailable }
    }

    fn has_waited_in_vain(
        &self,
        ledger: &Ledger,
        replication: &Replication,
        space: SpaceId,
        since: Now,
        now: Now,
    ) -> bool {
        let place = ledger.place(space);
        let patience = match replication.has_quorum(ledger, &place, now) {
            _ if self.paused => Duration::ZERO,
            true => LONGEST_WAIT,
            false
                if replication.awaits_co_owner(ledger, &place, now)
                    || replication.links().is_cut_off(ledger, &place, now) =>
            {
                Duration::ZERO
            }
            false => QUORUM_WAIT,
        };
        now >= since + patience
    }

    /// The spaces that have been offered anything since the last call.
    pub fn take_offered(&mut self) -> BTreeSet<SpaceId> {
        std::mem::take(&mut self.offered)
    }

    /// Forgets a device. Returns the payloads that were wanted for its sake.
    pub fn closed(&mut self, conn: ConnId) -> Vec<PayloadKey> {
        self.loads.remove(&conn);
        self.old_senders.remove(&conn);
        self.admission.closed(conn);
        self.proofs.closed(conn);
        self.restorers.remove(conn);
        self.stranded.closed(conn);
        self.uploads.closed(conn);
        std::mem::take(&mut self.uploads.dropped)
    }
}

/// Has jobs look up the trees of the offers that the next turns will take, which each take about `share` changes, or one offer.
fn look_ahead(log: &mut Log, space: SpaceId, queue: &mut VecDeque<Waiting>, share: usize) {
    let mut left = TURNS_AHEAD * share;
    for (at, Waiting { offered, foresight, .. }) in queue.iter_mut().enumerate() {
        if left == 0 && at >= OFFERS_AHEAD {
            break;
        }
        left = left.saturating_sub(offered.records.len());
        if foresight.is_wanting(&log.store) {
            *foresight = log.look_ahead(space, &offered.records);
        }
    }
}

/// The memory that so many waiting `changes` take, if their records have this many `bytes`.
fn weight(bytes: usize, changes: usize) -> usize {
    bytes + changes * WAITING_OVERHEAD_BYTES
}

/// About how long these are when they are encoded.
fn length(records: &[Record]) -> u64 {
    records.iter().map(|record| (record.bulk() + RECORD_FRAME_BYTES) as u64).sum()
}

fn last_id(batch: &[Record]) -> ChangeId {
    batch.last().expect("no batch is empty").change.id()
}

/// Whether this node owns the space. If not, it sends the device its map.
fn is_owner_or_tells(ledger: &Ledger, answers: &mut Answers, conn: ConnId, space: SpaceId) -> bool {
    let is_owner = ledger.place(space).is_owner(ledger.me());
    if !is_owner {
        answers.replies.map(conn, ledger.layout.map.clone());
    }
    is_owner
}
