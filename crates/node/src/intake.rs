//! From a device's offer to its verdict.
//!
//! An offer waits for a `Pong` to a `Ping` sent after it arrived. The own log then holds all that two owners had
//! logged, so any saved revocation; only then is membership checked and the change logged. Whatever is logged is
//! finished unconditionally. Verdicts wait until the log as it was then is saved, so a refusal follows a full barrier.
//!
//! A record in the log says nothing of where its large payload is now. So a batch with such payloads is called saved only
//! while this node holds them, and so does a co-owner by its word on a link that stands. That goes for a repeat as well.
//!
//! A batch is decided and logged as one, and has one verdict. A change that stands alone is a batch of one.

mod gathering;
mod uploads;
mod vouching;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::ErrorKind,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gathering::{Gathered, Gathering};
use instep_model::{ChangeId, DeviceId, Payload, SpaceId, TypeName};
use instep_payload::Setback;
use instep_store::{Found, Offset, Result};
use instep_wire::{ConnId, Now, Offered, PayloadKey, Record, Refusal, ShortName, Standing, Verdict};
use uploads::{Parked, Uploads};
use vouching::Vouched;

use crate::{
    Counters,
    clearance::{Clearance, Rebuff},
    foresight::{Foresight, TURNS_AHEAD},
    incoming::{Offer, Part},
    log::{BATCH_BYTES, Basis, News, Plan},
    message::{Batch, Message},
    payloads::Payloads,
    peers::{Peers, Round},
    share::{fair_share, turn_limit},
    shared::Shared,
};

/// How many bytes of offers may wait for their round, in all and from one connection. More are turned away at once.
const WAITING_BYTES: usize = 128 << 20;
const CONN_WAITING_BYTES: usize = 32 << 20;
/// What a waiting change takes in memory, apart from its record.
const WAITING_OVERHEAD_BYTES: usize = 400;
/// The fewest offers of a space that are looked up ahead, however long they are.
const OFFERS_AHEAD: usize = 2;
/// How long an offer waits with no second owner in sight.
const QUORUM_WAIT: Duration = Duration::from_secs(1);
/// How long it waits behind a backlog.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// How often the co-owners are asked again to hold a payload.
const HOLD_AGAIN: Duration = Duration::from_secs(1);

struct Waiting {
    conn: ConnId,
    standing: Option<Standing>,
    offered: Arc<Offered>,
    foresight: Foresight,
    cost: usize,
    round: Round,
    since: Now,
}

/// The verdict on one batch.
#[derive(Clone, Copy)]
struct Ruling {
    last: ChangeId,
    changes: u32,
    verdict: Verdict,
}

impl Ruling {
    fn on(batch: &[Record], verdict: Verdict) -> Self {
        Self { last: last_id(batch), changes: batch.len() as u32, verdict }
    }
}

/// Verdicts that hold once the space is saved as far as `after`.
struct Decided {
    conn: ConnId,
    after: Offset,
    /// The links on which co-owners have said that they hold the batch's large payloads. These must still stand then.
    second_copies: Vec<ConnId>,
    rulings: Vec<Ruling>,
}

impl Decided {
    fn withdraw(self, shared: &mut Shared, space: SpaceId) {
        rebuff(shared, self.conn, space, self.rulings.iter().map(|it| (it.last, it.changes)), Rebuff::Unavailable);
    }
}

#[derive(Default)]
struct Load {
    /// The key at the other end of the connection.
    sender: DeviceId,
    waiting_bytes: usize,
}

#[allow(clippy::large_enum_variant, reason = "nearly all are the first, and a box would be made for each change")]
enum Outcome<'a> {
    /// These of its changes are new, and may be logged once two owners hold the payloads of all.
    Log(News<'a>),
    /// To be said once the log as it is now is saved.
    Then(Verdict),
    /// To be said at once.
    Now(Verdict),
}

#[derive(Default)]
pub(crate) struct Intake {
    gathering: Gathering,
    waiting: BTreeMap<SpaceId, VecDeque<Waiting>>,
    decided: BTreeMap<SpaceId, VecDeque<Decided>>,
    uploads: Uploads,
    vouched: Vouched,
    loads: BTreeMap<ConnId, Load>,
    total: Load,
    offered: BTreeSet<SpaceId>,
    /// The space that was last given its share.
    last_served: SpaceId,
    /// Kept for the next [`Run`], which would have to grow its own.
    run_buffer: Vec<u8>,
    /// How many changes the last turn took.
    pub admitted: usize,
    /// The disk is full, failing or stalled, so nothing new is logged.
    pub paused: bool,
}

impl Intake {
    pub fn offer(&mut self, shared: &mut Shared, peers: &mut Peers, conn: ConnId, sender: DeviceId, offer: Offer) {
        let Offer { space, standing, signed, forged, bytes } = offer;
        shared.counters.offered += (signed.records.len() + forged.records.len()) as u64;
        rebuff_all(shared, conn, space, &forged, Rebuff::Invalid);
        if signed.records.iter().any(|record| record.ty.is_members())
            && let Ok(members) = shared.log.members(space)
        {
            self.vouched.note(space, &members.logged, &signed.records);
        }
        let cost = weight(bytes, signed.records.len() + 1);
        self.enqueue(shared, peers, (conn, sender, standing), space, Arc::new(signed), cost);
    }

    /// Takes a part of a long batch, which is offered once all are here.
    pub fn offer_part(&mut self, shared: &mut Shared, peers: &mut Peers, conn: ConnId, sender: DeviceId, part: Part) {
        let Part { space, standing, batch, .. } = part;
        shared.counters.offered +=
            part.records.len() as u64 + u64::from(part.piece.as_ref().is_some_and(|it| it.is_last));
        let gathered = if is_owner_or_tells(shared, conn, space) {
            let is_member = shared.log.members(space).is_ok_and(|members| members.logged.role(&sender).is_some());
            self.gathering.add(sender, is_member, part, shared.now)
        } else {
            Gathered::NoRoom
        };
        let why = match gathered {
            // No other owner has these parts, so a batch that is half here stays, in case this node is soon in touch again.
            Gathered::Some(changes, _) if changes < batch.changes / 2 && is_alone(shared, peers, space) => {
                Rebuff::Unavailable
            }
            Gathered::Some(changes, bytes) => return shared.replies.gathered(conn, space, batch, (changes, bytes)),
            Gathered::All(all) => {
                shared.replies.gathered(conn, space, batch, (batch.changes, 0));
                // Its records have their room already.
                return self.enqueue(
                    shared,
                    peers,
                    (conn, sender, standing),
                    space,
                    all,
                    weight(0, batch.changes as usize),
                );
            }
            Gathered::Saved => match Clearance::of(peers, shared, space) {
                Some(cleared) => {
                    let ruling = Ruling { last: batch.last, changes: batch.changes, verdict: Verdict::Saved };
                    return answer(shared, cleared, conn, vec![ruling]);
                }
                None => Rebuff::Unavailable,
            },
            Gathered::Invalid => Rebuff::Invalid,
            Gathered::NoRoom => Rebuff::Unavailable,
        };
        rebuff(shared, conn, space, [(batch.last, batch.changes)], why);
    }

    /// Has an offer wait for its round, if there is room for its `cost`.
    fn enqueue(
        &mut self,
        shared: &mut Shared,
        peers: &mut Peers,
        (conn, sender, standing): (ConnId, DeviceId, Option<Standing>),
        space: SpaceId,
        offered: Arc<Offered>,
        cost: usize,
    ) {
        let load = self.loads.entry(conn).or_insert(Load { sender, waiting_bytes: 0 });
        let has_room =
            load.waiting_bytes + cost <= CONN_WAITING_BYTES && self.total.waiting_bytes + cost <= WAITING_BYTES;
        if !is_owner_or_tells(shared, conn, space) {
            return rebuff_all(shared, conn, space, &offered, Rebuff::Unavailable);
        } else if !has_room {
            return rebuff_all(shared, conn, space, &offered, Rebuff::Crowded);
        }
        load.waiting_bytes += cost;
        self.total.waiting_bytes += cost;
        self.offered.insert(space);
        if !self.waiting.is_empty() || !self.decided.is_empty() || shared.log.has_unsaved(space) {
            peers.pace.offers_overlap(shared.now, offered.records.len(), self.waiting.is_empty());
        }
        let round = peers.begin_saving_round(space);
        let foresight = Foresight::default();
        let waiting = Waiting { conn, standing, offered, foresight, cost, round, since: shared.now };
        self.waiting.entry(space).or_default().push_back(waiting);
    }

    /// Logs the offers whose round has passed, and turns away those that have waited in vain.
    pub fn admit(&mut self, shared: &mut Shared, peers: &Peers, payloads: &mut Payloads) {
        let (allowance, is_backlogged) = (shared.allowance, shared.log.store.is_backlogged());
        let passed_round = |space: &SpaceId| {
            let place = shared.place(*space);
            if is_backlogged { 0 } else { peers.passed_round(shared, &place) }
        };
        self.admitted = 0;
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
                && let Some(Waiting { conn, standing, offered, foresight, cost, round, .. }) = queue
                    .pop_front_if(|it| it.round <= passed || self.has_waited_in_vain(shared, peers, space, it.since))
            {
                budget = budget.saturating_sub(offered.records.len());
                (self.admitted, self.last_served) = (self.admitted + offered.records.len(), space);
                self.total.waiting_bytes -= cost;
                self.loads.entry(conn).and_modify(|load| load.waiting_bytes -= cost);
                match Clearance::of(peers, shared, space).filter(|_| round <= passed) {
                    Some(cleared) => {
                        self.log(shared, payloads, (conn, standing), cleared, (&offered, foresight), Vec::new())
                    }
                    None => rebuff_all(shared, conn, space, &offered, Rebuff::Unavailable),
                }
            }
            look_ahead(shared, space, queue, share);
            shared.busy |= budget == 0 && !queue.is_empty();
        }
        waiting.retain(|_, queue| !queue.is_empty());
        self.waiting = waiting;
        turn_away(shared, std::mem::take(&mut self.uploads.failed), Rebuff::Unavailable);
        let dropped = std::mem::take(&mut self.uploads.dropped);
        dropped.iter().filter(|key| !self.uploads.has(key)).for_each(|key| payloads.release(key));
    }

    fn has_waited_in_vain(&self, shared: &mut Shared, peers: &Peers, space: SpaceId, since: Now) -> bool {
        let place = shared.place(space);
        let patience = match peers.has_quorum(shared, &place) {
            _ if self.paused => Duration::ZERO,
            true => LONGEST_WAIT,
            false if peers.awaits_co_owner(shared, &place) || peers.is_cut_off(shared, &place) => Duration::ZERO,
            false => QUORUM_WAIT,
        };
        shared.now >= since + patience
    }

    /// Decides on batches that have had their round, or on one whose large payloads have their `second_copies`.
    fn log(
        &mut self,
        shared: &mut Shared,
        payloads: &mut Payloads,
        (conn, standing): (ConnId, Option<Standing>),
        cleared: Clearance<'_>,
        (offered, foresight): (&Offered, Foresight),
        second_copies: Vec<ConnId>,
    ) {
        let space = cleared.space();
        let (mut later, mut at_once, mut done) = (Vec::with_capacity(offered.batches().count()), Vec::new(), 0);
        let mut run = Run { space, start: shared.log.end(), records: std::mem::take(&mut self.run_buffer) };
        let outdated = standing.and_then(|seen| self.outdating(shared, conn, space, seen));
        for batch in offered.batches() {
            shared.log.warm(space, done, offered.records[done..].iter());
            let plan = shared.log.plan(space, batch, foresight.from(done));
            done += batch.len();
            let outcome = plan.and_then(|plan| self.decide(shared, (conn, outdated), cleared, plan));
            match outcome.unwrap_or(Outcome::Now(Verdict::Unavailable)) {
                Outcome::Then(verdict) => later.push(Ruling::on(batch, verdict)),
                Outcome::Now(verdict) => at_once.push(Ruling::on(batch, verdict)),
                Outcome::Log(new) => {
                    let large: Vec<_> = batch.iter().filter_map(|record| record.large_payload(space)).collect();
                    let taken = if large.is_empty() || !second_copies.is_empty() {
                        let logged = run.log(shared, payloads, &new).map_err(|_| Rebuff::Unavailable);
                        logged.map(|()| later.push(Ruling::on(batch, Verdict::Saved)))
                    } else if self.loads.contains_key(&conn) {
                        self.uploads.park(payloads, (conn, space, standing), batch, large, shared.now)
                    } else {
                        Err(Rebuff::Unavailable)
                    };
                    at_once.extend(taken.err().map(|why| Ruling::on(batch, why.into())));
                }
            }
        }
        run.end(shared, false);
        run.records.shrink_to(2 * BATCH_BYTES);
        self.run_buffer = run.records;
        answer(shared, cleared, conn, at_once);
        if !later.is_empty() {
            let decided = Decided { conn, after: shared.log.end(), second_copies, rulings: later };
            self.decided.entry(space).or_default().push_back(decided);
        }
    }

    /// The verdict for what could be logged of an offer, if that was not made under its sender's present standing.
    fn outdating(&self, shared: &mut Shared, conn: ConnId, space: SpaceId, seen: Standing) -> Option<Verdict> {
        // With its connection, the sender is forgotten. It offers again what it still wants.
        let Some(&Load { sender, .. }) = self.loads.get(&conn) else { return Some(Verdict::Unavailable) };
        let Ok(members) = shared.log.members(space) else { return Some(Verdict::Unavailable) };
        Some(Standing::of(&members.logged, &sender)).filter(|now| *now != seen).map(Verdict::Outdated)
    }

    fn decide<'a>(
        &self,
        shared: &mut Shared,
        (conn, outdated): (ConnId, Option<Verdict>),
        cleared: Clearance<'_>,
        plan: Plan<'a>,
    ) -> Result<Outcome<'a>> {
        let space = cleared.space();
        let refuse = |why| Ok(Outcome::Then(Verdict::Refused(why)));
        let (new, orphan) = match plan {
            // A repeat is answered as the first offer was, even if its author has been revoked since.
            Plan::Fits(new) if new.is_empty() => return Ok(Outcome::Log(new)),
            Plan::Fits(new) => (new, None),
            Plan::Orphan(record) => (News::new(), Some(record)),
        };
        let records = || new.iter().map(|(record, _)| *record).chain(orphan);
        let admin = shared.ledger.layout.map.admin;
        let sender = self.loads.get(&conn).map(|load| load.sender);
        let (is_from_admin, is_closed) = (sender == Some(admin), shared.is_closed(space));
        // The space has been closed since this offer came. The admin's own edits help to check its members.
        if is_closed && !is_from_admin && !records().all(|it| it.ty.is_members() && it.change.author == admin) {
            return Ok(Outcome::Now(Verdict::Unavailable));
        }
        let members = &shared.log.members(space)?.logged;
        // Devices hold others' changes only once they are saved. So a writer that offers a former writer's change is
        // bringing back what a restored cluster has lost, and with it all the later work that descends from it.
        let is_permitted = |record @ Record { ty, change, .. }: &Record| {
            let is_passed_on = !is_from_admin && sender.is_some_and(|sender| members.may_write(&sender, ty));
            members.may_write(&change.author, ty)
                || (is_passed_on || self.vouched.voucher(space, members, record).is_some())
                    && members.ever_allowed(&change.author, ty)
        };
        if !records().all(is_permitted) {
            return refuse(Refusal::NotPermitted);
        }
        // A change of the members stands alone, so that all of a batch is judged by the same members.
        let is_misplaced = |Record { change, .. }: &Record| {
            change.tree() != members.tree() || matches!(change.payload, Payload::Large { .. }) || new.len() > 1
        };
        if records().any(|record| record.ty.is_members() && is_misplaced(record)) {
            return refuse(Refusal::Invalid);
        }
        // Only once it is saved can no other owner refuse what is offered under the new standing.
        if let Some(verdict) = outdated {
            return Ok(Outcome::Then(verdict));
        }
        if orphan.is_some() {
            return Ok(Outcome::Now(Verdict::ParentMissing));
        }
        let creates = |record: &Record| record.ty.is_members() && members.is_creation(&record.change);
        if members.name().is_none() && !records().all(creates) {
            return refuse(Refusal::NotPermitted);
        } else if records().any(creates) {
            if sender.is_none() {
                return Ok(Outcome::Now(Verdict::Unavailable));
            } else if !is_from_admin && !is_closed {
                shared.close_returning_space(space)?;
            }
        }
        if !shared.log.has_room_for(space, records().filter(|it| it.nonce.is_some()).map(|record| &record.ty)) {
            return refuse(Refusal::TooManyTypes);
        }
        if self.paused {
            return Ok(Outcome::Now(Verdict::Unavailable));
        } else if cleared.is_crowded(shared) {
            return Ok(Outcome::Now(Verdict::Crowded));
        }
        Ok(Outcome::Log(new))
    }

    pub fn is_uploading(&self, key: &PayloadKey) -> bool {
        self.uploads.has(key)
    }

    /// A payload is durable here. If changes wait for it, the co-owners are asked for the second copy.
    pub fn fetched(&mut self, shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
        if self.uploads.note_asked(key, shared.now) {
            for shipper in peers.sinks(shared.me(), &shared.place(key.space)) {
                shared.send(shipper.conn, &Message::Hold(key.clone()));
            }
        }
    }

    /// A co-owner has the second copy. A batch is logged only while each such word has come on a current `link`, so a
    /// co-owner that has lost its disk since will find the batch in this log when it recovers.
    pub fn held(
        &mut self,
        shared: &mut Shared,
        peers: &Peers,
        payloads: &mut Payloads,
        link: ConnId,
        key: &PayloadKey,
    ) {
        let place = shared.place(key.space);
        let may_log = peers.is_clear(shared, &place) && payloads.files.has(key);
        let Some(cleared) = Clearance::of(peers, shared, key.space).filter(|_| may_log) else {
            return self.abandon(shared, key, |_| true);
        };
        for parked in self.uploads.held(payloads, key, link, |link| stands(shared, peers, key.space, link)) {
            let (mut batch, second_copies) = (Offered::default(), parked.second_copies());
            batch.push(parked.records);
            self.log(
                shared,
                payloads,
                (parked.conn, parked.standing),
                cleared,
                (&batch, Foresight::default()),
                second_copies,
            );
        }
    }

    /// A co-owner has no room for the second copy. If none has, the device is told, and can go on with its other uploads.
    pub fn not_held(&mut self, shared: &mut Shared, peers: &Peers, link: ConnId, key: &PayloadKey) {
        let place = shared.place(key.space);
        if self.uploads.note_no_room(key, link, peers.sinks(shared.me(), &place).map(|shipper| shipper.conn)) {
            turn_away(shared, self.uploads.abandon(key, |_| true), Rebuff::NoRoom);
        }
    }

    /// Turns away the batches that wait for a payload and came on the chosen connections.
    pub fn abandon(&mut self, shared: &mut Shared, key: &PayloadKey, chosen: impl Fn(ConnId) -> bool) {
        turn_away(shared, self.uploads.abandon(key, chosen), Rebuff::Unavailable);
    }

    /// Turns away the batches whose payload cannot be had after this `setback`.
    pub fn set_back(&mut self, shared: &mut Shared, key: &PayloadKey, setback: &Setback) {
        match setback {
            Setback::Missing(source) | Setback::Wrong(source) => self.abandon(shared, key, |conn| conn == *source),
            Setback::Disk(error) if error.kind() != ErrorKind::StorageFull => self.abandon(shared, key, |_| true),
            Setback::Disk(_) | Setback::NoRoom => {
                turn_away(shared, self.uploads.abandon(key, |_| true), Rebuff::NoRoom)
            }
        }
    }

    /// Asks again for second copies that have not come, or gives up if there is nobody to ask.
    pub fn keep_time(&mut self, shared: &mut Shared, peers: &Peers, payloads: &Payloads) {
        self.gathering.keep_time(shared.now);
        // The rest of an upload had better go to an owner that can save it, and which has most of what has come so far.
        let stranded = self.uploads.abandon_in(|space| self.paused || is_alone(shared, peers, space));
        turn_away(shared, stranded, Rebuff::Unavailable);
        let overdue = self.uploads.asked().filter(|(_, asked)| shared.now >= *asked + HOLD_AGAIN);
        for key in overdue.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            let place = shared.place(key.space);
            match peers.has_quorum(shared, &place) && payloads.files.has(&key) {
                true => self.fetched(shared, peers, &key),
                false => self.abandon(shared, &key, |_| true),
            }
        }
    }

    /// The spaces that have been offered anything since the last call.
    pub fn take_offered(&mut self) -> BTreeSet<SpaceId> {
        std::mem::take(&mut self.offered)
    }

    /// Gives the verdicts that have come true. The sessions must have been told of every visible change.
    pub fn conclude(&mut self, shared: &mut Shared, peers: &Peers) {
        self.decided.retain(|space, queue| {
            let Some(cleared) = Clearance::of(peers, shared, *space) else {
                queue.drain(..).for_each(|decided| decided.withdraw(shared, *space));
                return false;
            };
            let visible = shared.log.visible_to(*space);
            while let Some(decided) = queue.pop_front_if(|decided| decided.after <= visible) {
                if !decided.second_copies.iter().all(|link| stands(shared, peers, *space, *link)) {
                    decided.withdraw(shared, *space);
                    continue;
                }
                for &Ruling { last, changes, verdict } in &decided.rulings {
                    self.gathering.conclude(*space, last, changes, verdict);
                }
                answer(shared, cleared, decided.conn, decided.rulings);
            }
            !queue.is_empty()
        });
    }

    /// Takes back the verdicts that wait in the chosen spaces, whose unsaved changes this node no longer watches.
    pub fn withdraw(&mut self, shared: &mut Shared, chosen: impl Fn(&Shared, SpaceId) -> bool) {
        let withdrawn: Vec<_> = self.decided.extract_if(.., |space, _| chosen(shared, *space)).collect();
        for (space, queue) in withdrawn {
            queue.into_iter().for_each(|decided| decided.withdraw(shared, space));
        }
    }

    /// Forgets a device. Returns the payloads that were wanted for its sake.
    pub fn closed(&mut self, conn: ConnId) -> Vec<PayloadKey> {
        self.loads.remove(&conn);
        self.uploads.closed(conn);
        std::mem::take(&mut self.uploads.dropped)
    }
}

/// Whether no co-owner is heard, or none hears this node.
fn is_alone(shared: &Shared, peers: &Peers, space: SpaceId) -> bool {
    let place = shared.peek_place(space);
    peers.is_cut_off(shared, &place) || !peers.has_sink(shared, &place)
}

/// Whether what a peer has said on a `link` still counts: it owns the space now, and cannot have started again since.
fn stands(shared: &Shared, peers: &Peers, space: SpaceId, link: ConnId) -> bool {
    peers.sinks(shared.me(), &shared.peek_place(space)).any(|shipper| shipper.conn == link)
}

/// Has jobs look up the trees of the offers that the next turns will take, which each take about `share` changes, or one offer.
fn look_ahead(shared: &mut Shared, space: SpaceId, queue: &mut VecDeque<Waiting>, share: usize) {
    let mut left = TURNS_AHEAD * share;
    for (at, Waiting { offered, foresight, .. }) in queue.iter_mut().enumerate() {
        if left == 0 && at >= OFFERS_AHEAD {
            break;
        }
        left = left.saturating_sub(offered.records.len());
        if foresight.is_wanting(&shared.log.store) {
            *foresight = shared.scouts.send(&shared.log.store, space, &offered.records);
        }
    }
}

/// Tells a device which of some changes are heads in the index, and so saved. It needs no round: the device offers the
/// others, and then gets the full answer. It says nothing of large payloads, so no device asks about a batch that has any.
pub(crate) fn recall(
    shared: &mut Shared,
    cleared: Clearance<'_>,
    conn: ConnId,
    changes: &[(TypeName, Vec<ShortName>)],
) {
    let (store, space) = (cleared.store(&shared.log), cleared.space());
    let saved = |ty, name: &ShortName| {
        let Ok(Found::One(stub)) = store.find_prefix(space, ty, name.tree()) else { return None };
        let first = stub.known.partition_point(|head| head.0[..8] < name.change()[..]);
        stub.known.get(first).filter(|head| head.0.starts_with(&name.change())).map(|head| (*head, Verdict::Saved))
    };
    let verdicts: Vec<_> = changes.iter().flat_map(|(ty, names)| names.iter().filter_map(|it| saved(ty, it))).collect();
    shared.replies.vouch(cleared, conn, verdicts);
}

/// What has been logged of an offer, and not yet kept for shipping.
struct Run {
    space: SpaceId,
    start: Offset,
    records: Vec<u8>,
}

impl Run {
    /// Logs the new changes of a batch. Several are shipped as a run of their own.
    fn log(&mut self, shared: &mut Shared, payloads: &mut Payloads, new: &[(&Record, Basis)]) -> Result<()> {
        let is_whole = new.len() > 1;
        if new.is_empty() {
            return Ok(());
        } else if is_whole {
            self.end(shared, false);
        }
        shared.log.append_batch(self.space, new, None, |record, start| {
            record.encode(&mut self.records);
            record.large_payload(self.space).inspect(|key| payloads.note_logged(key, start));
        })?;
        if is_whole || self.records.len() >= BATCH_BYTES {
            self.end(shared, is_whole);
        }
        Ok(())
    }

    fn end(&mut self, shared: &mut Shared, is_whole: bool) {
        let run = Batch { is_whole, ..Batch::loose(self.space, Bytes::copy_from_slice(&self.records)) };
        self.records.clear();
        shared.log.keep_for_shipping(std::mem::replace(&mut self.start, shared.log.end()), run, None);
    }
}

/// The memory that so many waiting `changes` take, if their records have this many `bytes`.
fn weight(bytes: usize, changes: usize) -> usize {
    bytes + changes * WAITING_OVERHEAD_BYTES
}

/// The part of a record's encoded size that can be large.
fn bulk_of(record: &Record) -> usize {
    let inline = if let Payload::Inline(bytes) = &record.change.payload { bytes.len() } else { 0 };
    inline + size_of_val(&record.change.parents[1..])
}

fn last_id(batch: &[Record]) -> ChangeId {
    batch.last().expect("no batch is empty").change.id()
}

/// Whether this node owns the space. If not, it sends the device its map.
fn is_owner_or_tells(shared: &mut Shared, conn: ConnId, space: SpaceId) -> bool {
    let is_owner = shared.place(space).is_owner(shared.me());
    if !is_owner {
        shared.replies.map(conn, shared.ledger.layout.map.clone());
    }
    is_owner
}

fn turn_away(shared: &mut Shared, batches: Vec<Parked>, why: Rebuff) {
    for Parked { conn, space, records, .. } in batches {
        rebuff(shared, conn, space, [(last_id(&records), records.len() as u32)], why);
    }
}

pub(crate) fn rebuff_all(shared: &mut Shared, conn: ConnId, space: SpaceId, offered: &Offered, why: Rebuff) {
    rebuff(shared, conn, space, offered.batches().map(|batch| (last_id(batch), batch.len() as u32)), why);
}

/// Turns away batches, each given by its last change and its length.
fn rebuff(
    shared: &mut Shared,
    conn: ConnId,
    space: SpaceId,
    batches: impl IntoIterator<Item = (ChangeId, u32)>,
    why: Rebuff,
) {
    let counted = batches.into_iter().inspect(|(_, changes)| count(&mut shared.counters, why.into(), *changes));
    shared.replies.rebuff(conn, space, counted.map(|(last, _)| last), why);
}

fn answer(shared: &mut Shared, cleared: Clearance<'_>, conn: ConnId, rulings: Vec<Ruling>) {
    rulings.iter().for_each(|ruling| count(&mut shared.counters, ruling.verdict, ruling.changes));
    shared.replies.vouch(cleared, conn, rulings.iter().map(|ruling| (ruling.last, ruling.verdict)).collect());
}

fn count(counters: &mut Counters, verdict: Verdict, changes: u32) {
    *match verdict {
        Verdict::Saved => &mut counters.saved,
        Verdict::Refused(_) => &mut counters.refused,
        Verdict::ParentMissing | Verdict::Unavailable | Verdict::Crowded | Verdict::NoRoom | Verdict::Outdated(_) => {
            &mut counters.deferred
        }
    } += u64::from(changes);
}
