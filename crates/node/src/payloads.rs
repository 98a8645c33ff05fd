//! Getting the large payloads that this node ought to have: those of its logged changes, and those that a peer wants
//! a second copy of before it logs a change.
//!
//! Nothing here is stored but one log offset, before which every payload is held. The rest is found by reading on.

mod shelf;

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use instep_model::Payload;
use instep_payload::{Fetcher, Files, Setback};
use instep_store::{Entry, Offset, Result};
use instep_wire::{ConnId, PayloadKey};
use shelf::{Hope, Shelf};

use crate::{log::start_of, message::Message, peers::Peers, second_look::Urgency, shared::Shared, standing::Pair};

/// How many missing payloads are being fetched at once. Further ones are found by reading the log again.
const MISSING: usize = 2048;
/// How many requests for a second copy are open at once. A peer repeats those that are passed over.
const HOLDS: usize = 4096;
/// How many records one turn reads.
const SCAN_RECORDS: usize = 2048;
const QUEUED_RECORDS: usize = 64;
/// After this many refusals, with every holder in reach, a payload no longer holds up a start or a change of map.
const HOPELESS: u32 = 16;
/// With more than this many being fetched, one makes room for others after this many refusals. It gets a second try later.
const CROWD: usize = MISSING / 4;
const REFUSALS_IN_CROWD: u32 = 4;

struct Missing {
    /// Where its change is in the log, or 0 if that is not known.
    start: Offset,
    refusals: u32,
    hope: Hope,
}

pub(crate) struct Payloads {
    pub files: Files,
    pub fetcher: Fetcher,
    missing: BTreeMap<PayloadKey, Missing>,
    /// The links on which a `Held` is owed.
    holds: BTreeMap<PayloadKey, BTreeSet<ConnId>>,
    /// Where in the log there may be missing payloads that are not listed.
    unscanned: Option<Offset>,
    /// Further records that have large payloads and are not listed, in order.
    queued: VecDeque<Offset>,
    shelf: Shelf,
    /// Whether one of the `unscanned` was left out of the list while its change was unsaved.
    has_unlisted_unsaved: bool,
}

/// Which payloads can still be had, by the co-owners of their spaces.
pub(crate) struct Lacking<'a> {
    payloads: &'a Payloads,
    /// Where the first change that lacks one starts.
    firsts: OnceCell<BTreeMap<Pair, Offset>>,
    /// Where an unsaved change lacks one.
    unsaved: OnceCell<BTreeSet<Pair>>,
}

impl Lacking<'_> {
    /// Whether every record has its own, whatever the pair.
    pub fn is_empty(&self) -> bool {
        self.payloads.missing.is_empty()
            && self.payloads.unlisted_from().is_none()
            && !self.payloads.has_unlisted_unsaved
    }

    /// Whether the records before `end` have theirs, in the spaces shared with `pair`.
    pub fn has_all(&self, shared: &Shared, pair: Pair, end: Offset) -> bool {
        let firsts = || {
            let mut firsts = BTreeMap::new();
            for (key, missing) in self.payloads.missing.iter().filter(|(_, missing)| missing.hope != Hope::None) {
                let place = shared.peek_place(key.space);
                for pair in [place.old, place.new].into_iter().filter_map(|owners| Pair::among(owners, shared.me())) {
                    let first = firsts.entry(pair).or_insert(missing.start);
                    *first = missing.start.min(*first);
                }
            }
            firsts
        };
        self.payloads.unlisted_from().is_none_or(|from| from >= end)
            && self.firsts.get_or_init(firsts).get(&pair).is_none_or(|first| *first >= end)
    }

    /// Whether the unsaved records have theirs, in the spaces shared with `pair`.
    pub fn has_all_unsaved(&self, shared: &Shared, pair: Pair) -> bool {
        let pairs = || {
            let is_unsaved = |(key, missing): &(&PayloadKey, &Missing)| {
                missing.hope != Hope::None && missing.start >= shared.log.visible_to(key.space)
            };
            let unsaved = self.payloads.missing.iter().filter(is_unsaved);
            unsaved.filter_map(|(key, _)| Pair::among(shared.peek_place(key.space).owners(), shared.me())).collect()
        };
        !self.payloads.has_unlisted_unsaved && !self.unsaved.get_or_init(pairs).contains(&pair)
    }
}

/// The name of a logged change's payload, if it is large.
pub(crate) fn large_payload(entry: &Entry) -> Option<(PayloadKey, Offset)> {
    let Entry::Change(logged, body) = entry else { return None };
    let Payload::Large { len, hash } = body.payload else { return None };
    Some((PayloadKey { space: logged.space, ty: logged.ty.clone(), tree: logged.tree, hash, len }, start_of(logged)))
}

/// The large payload of the record at `start`, if it has one and its space has not been given up.
pub(crate) fn payload_at(shared: &mut Shared, start: Offset) -> Result<Option<PayloadKey>> {
    let record = shared.log.store.read_log(start).next().transpose()?;
    if record.as_ref().is_some_and(|record| record.entry == Entry::Damaged) {
        shared.suspect(start..start + 1, Urgency::AtOnce);
        return Err(instep_store::Error::Damaged("a record fails its checksum"));
    }
    let key = record.and_then(|record| large_payload(&record.entry)).map(|(key, _)| key);
    Ok(key.filter(|key| !shared.ledger.is_dropped(key.space, start + 1)))
}

impl Payloads {
    pub fn new(files: Files, held_before: Offset) -> Self {
        let fetcher = Fetcher::new(files.clone());
        Self {
            files,
            fetcher,
            missing: BTreeMap::new(),
            holds: BTreeMap::new(),
            unscanned: Some(held_before),
            queued: VecDeque::new(),
            shelf: Shelf::default(),
            has_unlisted_unsaved: false,
        }
    }

    /// Sees to it that the payload of the logged change at `start` gets here.
    pub fn need(&mut self, shared: &mut Shared, peers: &Peers, key: PayloadKey, start: Offset) {
        if !self.shelf.has(start) {
            self.list(shared, peers, key, start, Hope::FirstTry);
        }
    }

    fn list(&mut self, shared: &mut Shared, peers: &Peers, key: PayloadKey, start: Offset, hope: Hope) {
        let place = shared.place(key.space);
        if !place.is_holder(shared.me()) || self.missing.contains_key(&key) || self.files.has(&key) {
            return;
        }
        if self.missing.len() >= MISSING {
            self.scan_from(start);
            self.has_unlisted_unsaved |= start >= shared.log.visible_to(key.space);
        } else {
            ask_holders(&mut self.fetcher, shared, peers, &key);
            self.missing.insert(key, Missing { start, refusals: 0, hope });
        }
    }

    /// [`Payloads::need`], for the records of a copy.
    pub fn need_all(&mut self, records: Vec<Offset>) {
        self.queued.extend(records);
    }

    /// The first record whose payload may be missing although it is not listed.
    fn unlisted_from(&self) -> Option<Offset> {
        self.unscanned.into_iter().chain(self.queued.front().copied()).chain(self.shelf.first_with_hope()).min()
    }

    fn scan_from(&mut self, start: Offset) {
        self.unscanned = Some(self.unscanned.map_or(start, |from| from.min(start)));
    }

    /// Takes a peer's `Hold`.
    pub fn hold(&mut self, shared: &mut Shared, conn: ConnId, key: PayloadKey) {
        if self.holds.len() < HOLDS
            && shared.place(key.space).is_owner(shared.me())
            && self.fetcher.want(&key, conn, true)
            && self.holds.entry(key.clone()).or_default().insert(conn)
        {
            // An owner that asked earlier may have frozen since, which is why the device has gone to this one.
            self.fetcher.turn_to(&key, conn);
        }
    }

    /// Takes a peer's `Uploading`.
    pub fn follow(&mut self, shared: &mut Shared, conn: ConnId, key: &PayloadKey) {
        if shared.place(key.space).is_owner(shared.me()) {
            self.fetcher.follow(key, conn);
        }
    }

    /// Tells the co-owners of the slow uploads from devices that have moved on.
    fn share_uploads(&mut self, shared: &mut Shared, peers: &Peers) {
        for key in self.fetcher.take_progress(|key| !self.missing.contains_key(key) && !self.holds.contains_key(key)) {
            for shipper in peers.sinks(shared.me(), &shared.place(key.space)) {
                shared.send(shipper.conn, &Message::Uploading(key.clone()));
            }
        }
    }

    /// Asks again for what is missing, since the links have changed.
    pub fn relink(&mut self, shared: &mut Shared, peers: &Peers) {
        self.missing.retain(|key, _| {
            let wanted = shared.place(key.space).is_holder(shared.me());
            if wanted {
                ask_holders(&mut self.fetcher, shared, peers, key)
            } else {
                self.fetcher.cancel(key)
            }
            wanted
        });
    }

    /// Forgets a connection. Returns the payloads that were wanted for its sake.
    pub fn closed(&mut self, conn: ConnId) -> Vec<PayloadKey> {
        self.fetcher.closed(conn);
        let orphaned = self.holds.extract_if(.., |_, conns| conns.remove(&conn) && conns.is_empty());
        orphaned.map(|(key, _)| key).collect()
    }

    /// Stops fetching a payload, unless a logged change or a peer still needs it.
    pub fn release(&mut self, key: &PayloadKey) {
        if !self.missing.contains_key(key) && !self.holds.contains_key(key) {
            self.fetcher.cancel(key);
        }
    }

    pub fn fetched(&mut self, shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
        self.missing.remove(key);
        let (me, place) = (shared.me(), shared.place(key.space));
        let may_hear = |conn: &ConnId| {
            peers.sources(me, &place).any(|it| it.conn() == Some(*conn) && peers.works_with(it.peer, &place))
        };
        for conn in self.holds.remove(key).unwrap_or_default().into_iter().filter(may_hear) {
            shared.send(conn, &Message::Held(key.clone()));
        }
    }

    pub fn set_back(&mut self, shared: &Shared, peers: &Peers, key: &PayloadKey, setback: &Setback) {
        if matches!(setback, Setback::NoRoom) {
            self.holds.remove(key);
        }
        if let Setback::Missing(conn) | Setback::Wrong(conn) = setback {
            let all_asked = peers.reaches_all_holders(shared, &shared.peek_place(key.space));
            if let Some(missing) = self.missing.get_mut(key) {
                missing.refusals = if all_asked || missing.hope == Hope::None { missing.refusals + 1 } else { 0 };
                if missing.refusals >= if missing.hope == Hope::FirstTry { HOPELESS } else { REFUSALS_IN_CROWD } {
                    missing.hope = Hope::None;
                }
                let Missing { start, refusals, hope } = *missing;
                let can_wait = hope == Hope::None || (1..shared.log.visible_to(key.space)).contains(&start);
                if self.missing.len() > CROWD && refusals >= REFUSALS_IN_CROWD && can_wait {
                    self.missing.remove(key);
                    self.shelf.put(start, hope, shared.now);
                }
            }
            if self.holds.get_mut(key).is_some_and(|conns| conns.remove(conn) && conns.is_empty()) {
                self.holds.remove(key);
            }
        }
    }

    /// Shares uploads, takes up payloads found damaged, and reads on in the log while there is room for more.
    pub fn find_missing(&mut self, shared: &mut Shared, peers: &Peers) {
        self.share_uploads(shared, peers);
        for key in self.files.take_damaged() {
            self.need(shared, peers, key, 0);
        }
        if std::mem::take(&mut shared.doubts_payloads) {
            self.scan_from(0);
        }
        for _ in 0..QUEUED_RECORDS {
            let Some(start) = self.queued.pop_front_if(|_| self.missing.len() < MISSING / 2) else { break };
            match payload_at(shared, start) {
                Ok(key) => key.into_iter().for_each(|key| self.need(shared, peers, key, start)),
                Err(_) => self.scan_from(start),
            }
            shared.busy = true;
        }
        let room = (MISSING / 2).saturating_sub(self.missing.len()).min(QUEUED_RECORDS);
        for (start, hope) in self.shelf.take_due(room, shared.now) {
            match payload_at(shared, start) {
                Ok(key) => key.into_iter().for_each(|key| self.list(shared, peers, key, start, hope)),
                Err(_) => self.shelf.put(start, hope, shared.now),
            }
            shared.busy |= hope != Hope::None;
        }
        let Some(from) = self.unscanned.take_if(|_| self.missing.len() < MISSING / 2) else { return };
        let mut records: Vec<_> = shared.log.store.read_log(from).take(SCAN_RECORDS).map_while(Result::ok).collect();
        if let Some(at) = records.iter().position(|record| record.entry == Entry::Damaged) {
            shared.suspect(records[at].offset..records[at].end, Urgency::AtOnce);
            records.truncate(at);
        }
        let next = records.last().map_or(from, |record| record.end);
        self.unscanned = Some(next).filter(|next| *next < shared.log.end());
        self.has_unlisted_unsaved &= self.unscanned.is_some();
        shared.busy |= self.unscanned.is_some() && next > from;
        for (key, start) in records.iter().filter_map(|record| large_payload(&record.entry)) {
            if !shared.ledger.is_dropped(key.space, start + 1) {
                self.need(shared, peers, key, start);
            }
        }
    }

    /// The offset before which every record's payload is here, given that all before `limit` have been seen.
    pub fn held_before(&self, limit: Offset) -> Offset {
        let listed = self.missing.values().map(|missing| missing.start);
        listed.chain(self.unlisted_from()).chain(self.shelf.first_hopeless()).fold(limit, Offset::min)
    }

    /// How many are known to be missing, and one more while the log has not been read through.
    pub fn missing_count(&self) -> u64 {
        (self.missing.len() + self.queued.len() + self.shelf.len()) as u64 + u64::from(self.unscanned.is_some())
    }

    pub fn lacking(&self) -> Lacking<'_> {
        Lacking { payloads: self, firsts: OnceCell::new(), unsaved: OnceCell::new() }
    }

    pub fn has_all_that_can_be_had(&self) -> bool {
        self.unlisted_from().is_none() && self.missing.values().all(|missing| missing.hope == Hope::None)
    }
}

fn ask_holders(fetcher: &mut Fetcher, shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
    let mut conns: Vec<_> = peers.holders(&shared.place(key.space)).collect();
    // Payloads are spread over the sources by their hashes.
    let first = usize::from(key.hash.0[0]) % conns.len().max(1);
    conns.rotate_left(first);
    for conn in conns {
        fetcher.want(key, conn, false);
    }
}
