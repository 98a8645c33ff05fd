//! The records that co-owners have sent ahead of logging them, until a stream refers to them.
//!
//! They are in memory only, and count for nothing. If a stream refers to any that are not here, its link is made again, and a new
//! link brings all that was logged before it in full.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::SpaceId;
use instep_wire::{Now, Record};

use crate::{
    memory::Memory,
    protocol::{Reference, StageName},
};

/// The memory for all offers. One more may go beyond it, so that the longest batch fits on any node.
const BYTES: usize = 256 << 20;
/// How long an offer is kept after its last slice, and its name after it was logged.
const KEPT: Duration = Duration::from_secs(30);
/// What a name takes.
const NAME_BYTES: u64 = 256;

struct Offer {
    space: SpaceId,
    records: Vec<Record>,
    memory: u64,
    heard: Now,
    /// The first changes of the references that have been logged. Both co-owners' streams may bring each.
    logged: BTreeSet<u32>,
    unlogged: u32,
}

pub(crate) struct Stage {
    offers: BTreeMap<StageName, Offer>,
    /// The offers that are all here and have yet to be logged, with since when.
    waiting: BTreeMap<StageName, Now>,
    /// The highest serial number of any.
    pub last_serial: u64,
    memory: u64,
    most_memory: u64,
}

/// Some records of an offer that has so many `changes`, and takes this much `memory` in all.
pub(crate) struct Slice {
    pub name: StageName,
    pub space: SpaceId,
    pub after: u32,
    pub changes: u32,
    pub memory: u64,
    pub records: Vec<Record>,
}

impl Stage {
    pub fn new(memory: Memory) -> Self {
        let (offers, waiting) = Default::default();
        Self { offers, waiting, last_serial: 0, memory: 0, most_memory: memory.part(BYTES) as u64 }
    }

    /// Says whether the slice is kept, with all before it.
    pub fn add(&mut self, Slice { name, space, after, changes, memory, records }: Slice, now: Now) -> bool {
        // No peer may use up this node's own.
        self.last_serial = self.last_serial.max(name.serial.min(u64::MAX / 2));
        if after == 0 && self.memory < self.most_memory && !self.offers.contains_key(&name) {
            let memory = memory.clamp(NAME_BYTES, u32::MAX.into());
            self.memory += memory;
            let (records, logged) = Default::default();
            self.offers.insert(name, Offer { space, records, memory, heard: now, logged, unlogged: changes });
        }
        let fits = |offer: &&mut Offer| {
            offer.records.len() == after as usize && offer.records.len() + records.len() <= offer.unlogged as usize
        };
        let Some(offer) = self.offers.get_mut(&name).filter(fits) else { return false };
        offer.records.extend(records);
        offer.heard = now;
        if offer.records.len() == changes as usize {
            self.waiting.insert(name, now);
        }
        true
    }

    /// The offers that only have to be let in by their owners, each with the memory that it takes and since when.
    pub fn waiting(&self) -> impl Iterator<Item = (StageName, u64, Now)> {
        self.waiting.iter().filter_map(|(name, since)| Some((*name, self.offers.get(name)?.memory, *since)))
    }

    /// The records that a stream refers to, or none if they have been logged since. `None` if they are not here.
    pub fn resolve(&self, space: SpaceId, reference: &Reference) -> Option<Vec<Record>> {
        let offer = self.offers.get(&reference.name).filter(|offer| offer.space == space)?;
        if offer.logged.contains(&reference.first) {
            return Some(Vec::new());
        }
        offer.records.get(reference.first as usize..)?.get(..reference.changes as usize).map(<[_]>::to_vec)
    }

    pub fn note_logged(&mut self, reference: &Reference, now: Now) {
        let Some(offer) = self.offers.get_mut(&reference.name) else { return };
        self.waiting.remove(&reference.name);
        if offer.logged.insert(reference.first) {
            offer.unlogged = offer.unlogged.saturating_sub(reference.changes);
            offer.heard = now;
        }
        if offer.unlogged == 0 {
            offer.records = Vec::new();
            self.memory -= std::mem::replace(&mut offer.memory, NAME_BYTES) - NAME_BYTES;
        }
    }

    pub fn remove(&mut self, name: StageName) {
        self.waiting.remove(&name);
        self.memory -= self.offers.remove(&name).map_or(0, |offer| offer.memory);
    }

    /// Forgets a space whose logged changes may no longer be held.
    pub fn discard(&mut self, space: SpaceId) {
        self.forget(|offer| offer.space == space);
    }

    pub fn clear(&mut self) {
        self.forget(|_| true);
    }

    pub fn keep_time(&mut self, now: Now) {
        self.forget(|offer| now >= offer.heard + KEPT);
    }

    fn forget(&mut self, chosen: impl Fn(&Offer) -> bool) {
        self.memory -= self.offers.extract_if(.., |_, offer| chosen(offer)).map(|(_, offer)| offer.memory).sum::<u64>();
        self.waiting.retain(|name, _| self.offers.contains_key(name));
    }
}
