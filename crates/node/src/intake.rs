//! From a device's offer to its verdict.
//!
//! An offer waits for a `Pong` to a `Ping` sent after it arrived. The own log then holds all that two owners had
//! logged, so any saved revocation; only then is membership checked and the change logged. Whatever is logged is
//! finished unconditionally. Verdicts wait until the log as it was then is saved, so a refusal follows a full barrier.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use instep_model::{ChangeId, DeviceId, Payload, SpaceId};
use instep_store::{Offset, Result};
use instep_wire::{ConnId, Now, PayloadKey, Record, Refusal, ToDevice, Verdict};

use crate::{
    foresight::Foresight,
    incoming::Offer,
    log::{BATCH_BYTES, Placed},
    message::{Batch, Message, TreeName},
    payloads::Payloads,
    peers::{Peers, Round},
    share::fair_share,
    shared::Shared,
};

/// How many bytes of offers may wait for their round, in all and from one connection. More are turned away at once.
const WAITING_BYTES: usize = 128 << 20;
const CONN_WAITING_BYTES: usize = 32 << 20;
/// What a waiting change takes in memory, apart from its record.
const WAITING_OVERHEAD_BYTES: usize = 400;
/// How many changes may wait for their large payloads, in all and from one connection.
const UPLOADS: usize = 8192;
const CONN_UPLOADS: usize = 1024;
/// How long an offer waits with no second owner in sight.
const QUORUM_WAIT: Duration = Duration::from_secs(1);
/// How long it waits behind a backlog.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// How often the co-owners are asked again to hold a payload.
const HOLD_AGAIN: Duration = Duration::from_secs(1);

struct Waiting {
    conn: ConnId,
    records: Vec<Record>,
    foresight: Foresight,
    cost: usize,
    round: Round,
    since: Now,
}

/// Verdicts that hold once the space is saved as far as `after`.
struct Decided {
    conn: ConnId,
    after: Offset,
    verdicts: Vec<(ChangeId, Verdict)>,
}

/// Changes that wait until two owners hold their payload.
#[derive(Default)]
struct Upload {
    offers: Vec<(ConnId, Record)>,
    /// Once the payload is here: when the co-owners were last asked to hold it.
    asked: Option<Now>,
}

#[derive(Default)]
struct Load {
    /// The key at the other end of the connection.
    sender: DeviceId,
    waiting_bytes: usize,
    uploads: usize,
}

enum Outcome {
    /// Logged just now.
    Logged,
    /// To be said once the log as it is now is saved.
    Then(Verdict),
    /// To be said at once.
    Now(Verdict),
    Upload(PayloadKey),
}

#[derive(Default)]
pub(crate) struct Intake {
    waiting: BTreeMap<SpaceId, VecDeque<Waiting>>,
    decided: BTreeMap<SpaceId, VecDeque<Decided>>,
    uploads: BTreeMap<PayloadKey, Upload>,
    loads: BTreeMap<ConnId, Load>,
    total: Load,
    offered: BTreeSet<SpaceId>,
    /// The disk is full or failing, so nothing new is logged.
    pub paused: bool,
}

impl Intake {
    pub fn offer(&mut self, shared: &mut Shared, peers: &mut Peers, conn: ConnId, sender: DeviceId, offer: Offer) {
        let Offer { space, signed, forged, bytes } = offer;
        shared.counters.offered += (signed.len() + forged.len()) as u64;
        answer_all(shared, conn, space, &forged, Verdict::Refused(Refusal::Invalid));
        let (place, load) =
            (shared.place(space), self.loads.entry(conn).or_insert_with(|| Load { sender, ..Load::default() }));
        let cost = bytes + (signed.len() + 1) * WAITING_OVERHEAD_BYTES;
        if !place.is_owner(shared.me()) {
            shared.to_devices.push((conn, ToDevice::Map(shared.ledger.layout.map.clone())));
        } else if load.waiting_bytes + cost <= CONN_WAITING_BYTES && self.total.waiting_bytes + cost <= WAITING_BYTES {
            load.waiting_bytes += cost;
            self.total.waiting_bytes += cost;
            self.offered.insert(space);
            if !self.waiting.is_empty() || !self.decided.is_empty() || shared.log.has_unsaved(space) {
                peers.pace.offers_overlap(shared.now, signed.len(), self.waiting.is_empty());
            }
            let round = peers.begin_saving_round(space);
            let foresight = shared.scouts.send(&shared.log.store, space, signed.iter());
            let waiting = Waiting { conn, records: signed, cost, round, foresight, since: shared.now };
            return self.waiting.entry(space).or_default().push_back(waiting);
        }
        answer_all(shared, conn, space, &signed, Verdict::Unavailable);
    }

    /// Logs the offers whose round has passed, and turns away those that have waited in vain.
    pub fn admit(&mut self, shared: &mut Shared, peers: &Peers, payloads: &mut Payloads) {
        let (allowance, is_backlogged) = (shared.allowance, shared.log.store.is_backlogged());
        let passed_round = |space: &SpaceId| {
            let place = shared.place(*space);
            if is_backlogged { 0 } else { peers.passed_round(shared, &place) }
        };
        let rounds: Vec<_> = self.waiting.keys().map(passed_round).collect();
        let ready_changes = |(queue, passed): (&VecDeque<Waiting>, &Round)| {
            queue.iter().take(allowance).take_while(|it| it.round <= *passed).map(|it| it.records.len()).sum()
        };
        let share = fair_share(allowance, self.waiting.values().zip(&rounds).map(ready_changes));
        for ((space, mut queue), passed) in std::mem::take(&mut self.waiting).into_iter().zip(rounds) {
            let place = shared.place(space);
            let patience = match peers.has_quorum(shared, &place) {
                _ if self.paused => Duration::ZERO,
                true => LONGEST_WAIT,
                false if peers.awaits_co_owner(shared, &place) || peers.is_cut_off(shared, &place) => Duration::ZERO,
                false => QUORUM_WAIT,
            };
            let (now, mut budget) = (shared.now, share);
            let is_due = |it: &mut Waiting| it.round <= passed || now >= it.since + patience;
            while budget > 0
                && let Some(Waiting { conn, records, foresight, cost, round, .. }) = queue.pop_front_if(is_due)
            {
                budget = budget.saturating_sub(records.len());
                self.total.waiting_bytes -= cost;
                self.loads.entry(conn).and_modify(|load| load.waiting_bytes -= cost);
                match round <= passed {
                    true => self.log(shared, payloads, conn, space, (records, foresight), None),
                    false => answer_all(shared, conn, space, &records, Verdict::Unavailable),
                }
            }
            if !queue.is_empty() {
                shared.busy |= budget == 0;
                self.waiting.insert(space, queue);
            }
        }
    }

    /// Decides on changes that have had their round. Two owners hold the payload `held`.
    fn log(
        &mut self,
        shared: &mut Shared,
        payloads: &mut Payloads,
        conn: ConnId,
        space: SpaceId,
        (records, mut foresight): (Vec<Record>, Foresight),
        held: Option<&PayloadKey>,
    ) {
        let (mut later, mut at_once) = (Vec::new(), Vec::new());
        let (mut start, mut encoded) = (shared.log.end(), Vec::new());
        for (at, record) in records.iter().enumerate() {
            foresight.prepare(&shared.log.store, space, at, records[at..].iter());
            let id = record.change.id();
            match self.decide(shared, conn, space, record, held).unwrap_or(Outcome::Now(Verdict::Unavailable)) {
                Outcome::Logged => {
                    record.encode(&mut encoded);
                    later.push((id, Verdict::Saved));
                }
                Outcome::Then(verdict) => later.push((id, verdict)),
                Outcome::Now(verdict) => at_once.push((id, verdict)),
                Outcome::Upload(key) if self.upload(payloads, conn, &key, record.clone()) => {}
                Outcome::Upload(_) => at_once.push((id, Verdict::Unavailable)),
            }
            if encoded.len() >= BATCH_BYTES {
                shared.log.keep_for_shipping(start, Batch::loose(space, std::mem::take(&mut encoded).into()), None);
                start = shared.log.end();
            }
        }
        shared.log.keep_for_shipping(start, Batch::loose(space, encoded.into()), None);
        answer(shared, conn, space, at_once);
        if !later.is_empty() {
            let decided = Decided { conn, after: shared.log.end(), verdicts: later };
            self.decided.entry(space).or_default().push_back(decided);
        }
    }

    fn decide(
        &self,
        shared: &mut Shared,
        conn: ConnId,
        space: SpaceId,
        record: &Record,
        held: Option<&PayloadKey>,
    ) -> Result<Outcome> {
        let refuse = |why| Ok(Outcome::Then(Verdict::Refused(why)));
        // A repeat is answered as the first offer was, even if its author has been revoked since.
        let placed = shared.log.place(space, record)?;
        if matches!(placed, Placed::Held) {
            return Ok(Outcome::Then(Verdict::Saved));
        }
        let admin = shared.ledger.layout.map.admin;
        let members = &shared.log.members(space)?.logged;
        let creates = || {
            let mut with_it = members.clone();
            with_it.apply(&record.change);
            record.ty.is_members() && with_it.name().is_some()
        };
        // Devices hold others' changes only once they are saved. So a writer that offers a former writer's change is
        // bringing back what a restored cluster has lost, and with it all the later work that descends from it.
        let sender = self.loads.get(&conn).map(|load| load.sender).filter(|sender| *sender != admin);
        let is_vouched_for = || {
            sender.is_some_and(|sender| members.may_write(&sender, &record.ty))
                && members.ever_allowed(&record.change.author, &record.ty)
        };
        if !members.may_write(&record.change.author, &record.ty) && !is_vouched_for() {
            return refuse(Refusal::NotPermitted);
        }
        if record.ty.is_members()
            && (record.change.tree() != members.tree() || matches!(record.change.payload, Payload::Large { .. }))
        {
            return refuse(Refusal::Invalid);
        }
        let Placed::New(tip) = placed else { return Ok(Outcome::Now(Verdict::ParentMissing)) };
        if members.name().is_none() && !creates() {
            return refuse(Refusal::NotPermitted);
        }
        if record.nonce.is_some() && !shared.log.has_room_for(space, std::iter::once(&record.ty)) {
            return refuse(Refusal::TooManyTypes);
        }
        let tree = || TreeName { space, ty: record.ty.clone(), id: record.change.tree() };
        let is_unmended = !shared.unmended.is_empty() && shared.unmended.contains(&tree());
        if self.paused || shared.has_too_much_unsaved() || is_unmended {
            return Ok(Outcome::Now(Verdict::Unavailable));
        }
        if let Some(key) = record.large_payload(space).filter(|key| Some(key) != held) {
            return Ok(Outcome::Upload(key));
        }
        shared.log.append(space, record, &tip, None)?;
        Ok(Outcome::Logged)
    }

    /// Starts fetching a change's payload from the device, unless too many are on their way.
    fn upload(&mut self, payloads: &mut Payloads, conn: ConnId, key: &PayloadKey, record: Record) -> bool {
        let Some(load) = self.loads.get_mut(&conn) else { return false };
        let same = |(from, it): &(ConnId, Record)| *from == conn && it.change.id() == record.change.id();
        if self.uploads.get(key).is_some_and(|upload| upload.offers.iter().any(same)) {
            return true;
        }
        let taken =
            load.uploads < CONN_UPLOADS && self.total.uploads < UPLOADS && payloads.fetcher.want(key, conn, false);
        if taken {
            // Any earlier source may have fallen silent, which is why the change is offered again.
            payloads.fetcher.turn_to(key, conn);
            load.uploads += 1;
            self.total.uploads += 1;
            self.uploads.entry(key.clone()).or_default().offers.push((conn, record));
        }
        taken
    }

    pub fn is_uploading(&self, key: &PayloadKey) -> bool {
        self.uploads.contains_key(key)
    }

    /// A payload is durable here. If changes wait for it, the co-owners are asked for the second copy.
    pub fn fetched(&mut self, shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
        let Some(upload) = self.uploads.get_mut(key) else { return };
        upload.asked = Some(shared.now);
        for shipper in peers.sinks(shared.me(), &shared.place(key.space)) {
            shared.send(shipper.conn, &Message::Hold(key.clone()));
        }
    }

    /// A co-owner has the second copy. It has said so on its current link, so if it has lost its disk since, it will
    /// find the change in this log when it recovers.
    pub fn held(&mut self, shared: &mut Shared, peers: &Peers, payloads: &mut Payloads, key: &PayloadKey) {
        let place = shared.place(key.space);
        if !peers.is_clear(shared, &place) || !payloads.files.has(key) {
            return self.abandon(shared, key, |_| true);
        }
        for (conn, record) in self.take_offers(key, |_| true) {
            self.log(shared, payloads, conn, key.space, (vec![record], Foresight::Nothing), Some(key));
        }
    }

    /// Turns away the changes that wait for a payload and came on the chosen connections.
    pub fn abandon(&mut self, shared: &mut Shared, key: &PayloadKey, chosen: impl Fn(ConnId) -> bool) {
        for (conn, record) in self.take_offers(key, chosen) {
            answer_all(shared, conn, key.space, &[record], Verdict::Unavailable);
        }
    }

    fn take_offers(&mut self, key: &PayloadKey, chosen: impl Fn(ConnId) -> bool) -> Vec<(ConnId, Record)> {
        let Some(upload) = self.uploads.get_mut(key) else { return Vec::new() };
        let taken: Vec<_> = upload.offers.extract_if(.., |(conn, _)| chosen(*conn)).collect();
        if upload.offers.is_empty() {
            self.uploads.remove(key);
        }
        self.total.uploads -= taken.len();
        for (conn, _) in &taken {
            self.loads.entry(*conn).and_modify(|load| load.uploads -= 1);
        }
        taken
    }

    /// Asks again for second copies that have not come, or gives up if there is nobody to ask.
    pub fn keep_time(&mut self, shared: &mut Shared, peers: &Peers, payloads: &Payloads) {
        let is_overdue = |key: &PayloadKey, asked: Now| {
            shared.now >= asked + HOLD_AGAIN || peers.is_cut_off(shared, &shared.peek_place(key.space))
        };
        let overdue = self.uploads.iter().filter(|(key, it)| it.asked.is_some_and(|asked| is_overdue(key, asked)));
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
    pub fn conclude(&mut self, shared: &mut Shared) {
        self.decided.retain(|space, queue| {
            let visible = shared.log.visible_to(*space);
            while let Some(decided) = queue.pop_front_if(|decided| decided.after <= visible) {
                answer(shared, decided.conn, *space, decided.verdicts);
            }
            !queue.is_empty()
        });
    }

    /// Takes back the verdicts that wait in the chosen spaces, whose unsaved changes this node no longer watches.
    pub fn withdraw(&mut self, shared: &mut Shared, chosen: impl Fn(&Shared, SpaceId) -> bool) {
        let withdrawn: Vec<_> = self.decided.extract_if(.., |space, _| chosen(shared, *space)).collect();
        for (space, decided) in
            withdrawn.into_iter().flat_map(|(space, all)| all.into_iter().map(move |it| (space, it)))
        {
            let verdicts = decided.verdicts.into_iter().map(|(id, _)| (id, Verdict::Unavailable));
            answer(shared, decided.conn, space, verdicts.collect());
        }
    }

    /// Forgets a device. Returns the payloads that were wanted for its sake.
    pub fn closed(&mut self, conn: ConnId) -> Vec<PayloadKey> {
        let mut keys = Vec::new();
        if self.loads.remove(&conn).is_some_and(|load| load.uploads > 0) {
            let own = self.uploads.iter().filter(|(_, upload)| upload.offers.iter().any(|(from, _)| *from == conn));
            keys.extend(own.map(|(key, _)| key.clone()));
            keys.iter().for_each(|key| drop(self.take_offers(key, |from| from == conn)));
        }
        keys
    }
}

fn answer_all(shared: &mut Shared, conn: ConnId, space: SpaceId, records: &[Record], verdict: Verdict) {
    answer(shared, conn, space, records.iter().map(|record| (record.change.id(), verdict)).collect());
}

fn answer(shared: &mut Shared, conn: ConnId, space: SpaceId, verdicts: Vec<(ChangeId, Verdict)>) {
    for (_, verdict) in &verdicts {
        *match verdict {
            Verdict::Saved => &mut shared.counters.saved,
            Verdict::Refused(_) => &mut shared.counters.refused,
            Verdict::ParentMissing | Verdict::Unavailable => &mut shared.counters.deferred,
        } += 1;
    }
    if !verdicts.is_empty() {
        shared.to_devices.push((conn, ToDevice::Verdicts { space, verdicts }));
    }
}
