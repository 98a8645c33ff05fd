//! Batches that wait until two owners hold each of their large payloads. Nothing else waits for them.
//!
//! A batch is logged only on deposits, which co-owners keep for as long as this node is out of their reach. Half an album should not
//! keep its room like that. So a batch with several payloads asks for plain copies until all are here, and then for each again.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, SpaceId};
use instep_wire::{
    ConnId, Now, PayloadKey, Record, Standing,
    limits::{BATCH_PAYLOADS, OFFERED_PAYLOADS},
};

use super::room::Room;
use crate::{
    ledger::Ledger,
    memory::Memory,
    payloads::Payloads,
    protocol::{HeldAs, Message},
    replication::Rebuff,
};

/// How many payloads may be on their way from all devices.
const PAYLOADS: usize = 8192;
/// How much memory the waiting batches may take, in all and from one connection.
const BYTES: usize = 512 << 20;
const CONN_BYTES: usize = 128 << 20;
/// Slow links hold their places for long. So half of both is kept for connections that have no batch waiting, and each of
/// those is asked for this many payloads at a time.
const PAYLOADS_IN_A_CROWD: usize = 2;
/// How many deposits a batch asks for at a time, once all its payloads are here.
const DEPOSITS: usize = 256;

/// A batch's connection, and its last change.
pub(super) type Name = (ConnId, ChangeId);

/// What a batch asks of the co-owners.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wish {
    Copies,
    /// With when it first asked for one.
    Deposits(Option<Now>),
}

pub(super) struct Parked {
    pub conn: ConnId,
    pub space: SpaceId,
    pub standing: Option<Standing>,
    pub records: Vec<Record>,
    /// The last is asked for next.
    unasked: Vec<PayloadKey>,
    pub awaited: BTreeSet<PayloadKey>,
    /// By the link of the co-owner.
    pub room: BTreeMap<ConnId, Room>,
    /// The payloads that have their second copy, by the link on which a co-owner said so.
    held: BTreeMap<ConnId, Vec<PayloadKey>>,
    wish: Wish,
    load: Load,
}

impl Parked {
    fn wish_deposits(&mut self) {
        self.wish = Wish::Deposits(None);
        self.unasked.extend(std::mem::take(&mut self.held).into_values().flatten());
    }

    fn deposits_asked(&self) -> Option<Now> {
        if let Wish::Deposits(since) = self.wish { since } else { None }
    }

    fn is_content_with(&self, held_as: HeldAs) -> bool {
        match held_as {
            HeldAs::Unsaid => true,
            HeldAs::Copy => self.wish == Wish::Copies,
            HeldAs::Deposit(at) => self.wish == Wish::Copies || self.deposits_asked().is_some_and(|since| since <= at),
        }
    }

    /// How many payloads it asks for at a time.
    fn window(&self) -> usize {
        if self.wish == Wish::Copies { self.load.payloads } else { DEPOSITS }
    }

    pub fn has_one_payload(&self) -> bool {
        self.unheld().nth(1).is_none() && self.held.is_empty()
    }

    /// The payloads that lack their second copy.
    pub fn unheld(&self) -> impl Iterator<Item = &PayloadKey> {
        self.unasked.iter().chain(&self.awaited)
    }

    /// The links on which co-owners have said that they hold its payloads.
    pub fn second_copies(&self) -> Vec<ConnId> {
        self.held.keys().copied().collect()
    }
}

impl super::Intake {
    /// Takes out of `keys`, and gives, the payloads of the batches that wait here.
    pub fn take_used(&self, keys: &mut BTreeSet<PayloadKey>) -> Vec<PayloadKey> {
        let batches = self.uploads.parked.values();
        let used = batches.flat_map(|it| it.unheld().chain(it.held.values().flatten()));
        used.filter_map(|key| keys.take(key)).collect()
    }
}

#[derive(Default)]
struct Upload {
    batches: Vec<Name>,
    /// Once the payload is here: when the co-owners were last asked to hold it.
    asked: Option<Now>,
    /// The links on which they have answered that they have no room.
    without_room: BTreeSet<ConnId>,
}

#[derive(Default, Clone, Copy)]
struct Load {
    payloads: usize,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Uploads {
    pub memory: Memory,
    parked: BTreeMap<Name, Parked>,
    payloads: BTreeMap<PayloadKey, Upload>,
    /// The batches that have asked for deposits, by when they first did.
    depositing: BTreeSet<(Now, Name)>,
    loads: BTreeMap<ConnId, Load>,
    total: Load,
    /// When a payload last got its second copy.
    pub held_at: Option<Now>,
    /// Batches that the co-owners have yet to hear of.
    pub new: Vec<Name>,
    /// Payloads that no batch waits for any more.
    pub dropped: Vec<PayloadKey>,
    /// Batches whose payloads cannot be asked for.
    pub failed: Vec<Parked>,
}

impl Uploads {
    /// The connections that have batches waiting, with their spaces.
    pub fn senders(&self) -> BTreeSet<(ConnId, SpaceId)> {
        self.parked.values().map(|batch| (batch.conn, batch.space)).collect()
    }

    /// Has a batch wait for its `payloads`, unless too much is on its way or they would not fit.
    pub fn park(
        &mut self,
        store: &mut Payloads,
        (conn, space, standing): (ConnId, SpaceId, Option<Standing>),
        batch: &[Record],
        mut payloads: Vec<PayloadKey>,
        now: Now,
    ) -> Result<(), Rebuff> {
        let name = (conn, super::last_id(batch));
        if let Some(parked) = self.parked.get(&name) {
            // The device has waited in vain, perhaps while a slower one was asked for the same payloads.
            let own = parked.awaited.iter().filter(|key| self.payloads.get(key).is_some_and(|it| it.batches.len() > 1));
            for key in own {
                store.fetcher.turn_to_if_faster(key, conn, now);
            }
            return Ok(());
        } else if !store.has_room_for(&payloads) {
            return Err(Rebuff::NoRoom);
        } else if store.fetcher.is_resting() {
            return Err(Rebuff::Unavailable);
        }
        let bytes = super::weight(batch.iter().map(Record::bulk).sum(), batch.len());
        let at_a_time = if 2 * self.total.payloads < PAYLOADS { BATCH_PAYLOADS } else { PAYLOADS_IN_A_CROWD };
        let (load, own) =
            (Load { payloads: payloads.len().min(at_a_time), bytes }, self.loads.entry(conn).or_default());
        // The longest batch fits on any node, if it is alone.
        let most_bytes = if self.total.bytes == 0 { BYTES } else { self.memory.part(BYTES) };
        let share = if own.payloads == 0 { 1 } else { 2 };
        let fits = |taken: &Load, payloads, bytes| {
            taken.payloads + load.payloads <= payloads && taken.bytes + load.bytes <= bytes
        };
        if !fits(own, OFFERED_PAYLOADS, CONN_BYTES) || !fits(&self.total, PAYLOADS / share, most_bytes / share) {
            return Err(Rebuff::Unavailable);
        }
        for taken in [own, &mut self.total] {
            taken.payloads += load.payloads;
            taken.bytes += load.bytes;
        }
        store.fetcher.note_device(conn);
        payloads.reverse();
        let (awaited, room, held) = Default::default();
        let wish = if payloads.len() == 1 { Wish::Deposits(None) } else { Wish::Copies };
        self.parked.insert(
            name,
            Parked {
                conn,
                space,
                standing,
                records: batch.to_vec(),
                unasked: payloads,
                awaited,
                room,
                held,
                wish,
                load,
            },
        );
        self.new.push(name);
        Ok(())
    }

    pub fn parked(&self, name: &Name) -> Option<&Parked> {
        self.parked.get(name)
    }

    pub fn ask_for_more(&mut self, store: &mut Payloads, name: Name) {
        while let Some(batch) = self.parked.get_mut(&name).filter(|batch| batch.awaited.len() < batch.window())
            && let Some(key) = batch.unasked.pop()
        {
            // What is on its way from other owners need not go up again.
            let is_missing = store.is_missing(&key);
            if !store.fetcher.want(&key, batch.conn, is_missing) {
                let failed = self.remove(name);
                return self.failed.extend(failed);
            }
            // Any earlier source may have fallen silent, which is why the batch is offered again.
            if !is_missing {
                store.fetcher.turn_to(&key, batch.conn);
            }
            if batch.awaited.insert(key.clone()) {
                self.payloads.entry(key).or_default().batches.push(name);
            }
        }
    }

    /// The batches that were offered under a standing, each with its space and that standing.
    pub fn standings(&self) -> Vec<(Name, SpaceId, Standing)> {
        self.parked.iter().filter_map(|(name, batch)| Some((*name, batch.space, batch.standing?))).collect()
    }

    pub fn has(&self, key: &PayloadKey) -> bool {
        self.payloads.contains_key(key)
    }

    /// The last change of each batch that waits for a payload.
    pub fn lasts_of(&self, key: &PayloadKey) -> impl Iterator<Item = ChangeId> {
        self.payloads.get(key).into_iter().flat_map(|upload| &upload.batches).map(|(_, last)| *last)
    }

    /// The batches of which nothing has been asked for, since no co-owner has said that it has room.
    pub fn unbegun(&self) -> Vec<Name> {
        self.parked.iter().filter(|(_, batch)| batch.awaited.is_empty()).map(|(name, _)| *name).collect()
    }

    pub fn get_mut(&mut self, name: Name) -> Option<&mut Parked> {
        self.parked.get_mut(&name)
    }

    /// Takes a payload that has come. The batches that now have all of theirs go on to ask for deposits.
    pub fn note_arrival(&mut self, store: &mut Payloads, key: &PayloadKey) {
        for name in self.payloads.get(key).map(|upload| upload.batches.clone()).unwrap_or_default() {
            let is_open = |it: &&Parked| it.wish == Wish::Copies && it.unasked.is_empty();
            let Some(batch) = self.parked.get(&name).filter(is_open) else { continue };
            let others = || batch.awaited.iter().filter(|other| *other != key);
            if others().all(|other| self.is_here(other)) {
                // Each is then reported as fetched, and so is asked of the co-owners again.
                for other in others() {
                    store.fetcher.want(other, batch.conn, false);
                }
                self.parked.entry(name).and_modify(Parked::wish_deposits);
                self.ask_for_more(store, name);
            }
        }
    }

    /// Notes that the co-owners are being asked to hold a payload, and gives the batches that wait for it.
    pub fn note_asked(&mut self, key: &PayloadKey, now: Now) -> Vec<Name> {
        let Some(upload) = self.payloads.get_mut(key) else { return Vec::new() };
        upload.asked = Some(now);
        for name in &upload.batches {
            if let Some(Parked { wish: Wish::Deposits(since @ None), .. }) = self.parked.get_mut(name) {
                *since = Some(now);
                self.depositing.insert((now, *name));
            }
        }
        upload.batches.clone()
    }

    /// What asks a co-owner to hold a payload, for all batches that wait for it.
    pub fn request(&self, ledger: &Ledger, key: &PayloadKey) -> Message {
        let names = self.payloads.get(key).into_iter().flat_map(|upload| &upload.batches);
        let latest = names.filter_map(|name| self.parked.get(name)?.deposits_asked()).max();
        Message::Hold(key.clone(), latest.map(|at| ledger.moment(at)))
    }

    /// When the first deposit was asked for on which a batch may yet be logged.
    pub fn first_deposit(&self) -> Option<Now> {
        self.depositing.first().map(|(since, _)| *since)
    }

    /// Whether a payload that a batch waits for has its first copy.
    pub fn is_here(&self, key: &PayloadKey) -> bool {
        self.payloads.get(key).is_some_and(|upload| upload.asked.is_some())
    }

    /// Whether a co-owner has said that any batch with this payload fits, or else that one does not. It judges a batch's only
    /// payload when it is asked to hold that, so that is taken to fit until it has answered.
    pub fn fits(&self, key: &PayloadKey, link: ConnId) -> Option<bool> {
        let batches = self.payloads.get(key)?.batches.iter().filter_map(|name| self.parked.get(name));
        let answer = |batch: &Parked| batch.room.get(&link).and_then(|room| room.is_enough);
        batches.filter_map(|batch| answer(batch).or(batch.has_one_payload().then_some(true))).max()
    }

    /// The payloads that are here and lack their second copy, each with when that was last asked for.
    pub fn asked(&self) -> impl Iterator<Item = (&PayloadKey, Now)> {
        self.payloads.iter().filter_map(|(key, upload)| Some((key, upload.asked?)))
    }

    /// Notes a second copy, and returns the batches that now have all their deposits. A co-owner's word counts only as long as
    /// the link on which it came `is_current`, since the co-owner may have lost its disk since.
    pub fn held(
        &mut self,
        store: &mut Payloads,
        key: &PayloadKey,
        (link, held_as, now): (ConnId, HeldAs, Now),
        is_current: impl Fn(ConnId) -> bool,
    ) -> Vec<Parked> {
        let mut ready = Vec::new();
        let Some(upload) = self.payloads.get_mut(key) else { return ready };
        self.held_at = Some(now);
        let is_content = |name: &mut Name| self.parked.get(name).is_none_or(|batch| batch.is_content_with(held_as));
        let content = Vec::from_iter(upload.batches.extract_if(.., is_content));
        if upload.batches.is_empty() {
            self.payloads.remove(key);
        }
        for name in content {
            let Some(batch) = self.parked.get_mut(&name) else { continue };
            batch.awaited.remove(key);
            batch.held.entry(link).or_default().push(key.clone());
            batch.unasked.extend(batch.held.extract_if(.., |link, _| !is_current(*link)).flat_map(|(_, keys)| keys));
            if batch.wish == Wish::Copies && batch.unheld().next().is_none() {
                batch.wish_deposits();
            }
            match batch.unasked.is_empty() && batch.awaited.is_empty() {
                true => ready.extend(self.remove(name)),
                false => self.ask_for_more(store, name),
            }
        }
        ready
    }

    /// Notes that a co-owner has no room for a payload, and says whether that goes for all of these `links`.
    pub fn note_no_room(&mut self, key: &PayloadKey, link: ConnId, mut links: impl Iterator<Item = ConnId>) -> bool {
        let Some(upload) = self.payloads.get_mut(key) else { return false };
        upload.without_room.insert(link);
        links.all(|link| self.payloads[key].without_room.contains(&link) || self.fits(key, link) == Some(false))
    }

    /// Takes out the batches that wait for a payload and came on the chosen connections.
    pub fn abandon(&mut self, key: &PayloadKey, chosen: impl Fn(ConnId) -> bool) -> Vec<Parked> {
        let names = self.payloads.get(key).map(|upload| upload.batches.clone()).unwrap_or_default();
        names.into_iter().filter(|(conn, _)| chosen(*conn)).filter_map(|name| self.remove(name)).collect()
    }

    /// Takes out the batches that are chosen by their spaces and last changes.
    pub fn abandon_in(&mut self, mut chosen: impl FnMut(SpaceId, ChangeId) -> bool) -> Vec<Parked> {
        let names = self.parked.iter().filter(|((_, last), batch)| chosen(batch.space, *last)).map(|(name, _)| *name);
        Vec::from_iter(names).into_iter().filter_map(|name| self.remove(name)).collect()
    }

    pub fn closed(&mut self, conn: ConnId) {
        let own = self.parked.range((conn, ChangeId([0; 32]))..=(conn, ChangeId([u8::MAX; 32])));
        for name in own.map(|(name, _)| *name).collect::<Vec<_>>() {
            self.remove(name);
        }
        self.loads.remove(&conn);
    }

    pub fn remove(&mut self, name: Name) -> Option<Parked> {
        let batch = self.parked.remove(&name)?;
        if let Some(since) = batch.deposits_asked() {
            self.depositing.remove(&(since, name));
        }
        for taken in self.loads.get_mut(&batch.conn).into_iter().chain([&mut self.total]) {
            taken.payloads -= batch.load.payloads;
            taken.bytes -= batch.load.bytes;
        }
        for key in &batch.awaited {
            let Some(upload) = self.payloads.get_mut(key) else { continue };
            upload.batches.retain(|other| *other != name);
            if upload.batches.is_empty() {
                self.payloads.remove(key);
                self.dropped.push(key.clone());
            }
        }
        Some(batch)
    }
}
