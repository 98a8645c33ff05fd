//! The lost edits of a membership that follow a cutoff which may not come back, and so cannot be logged either.
//!
//! A device shows all its lost edits before it gives any up. If one of them would take a right away, or keep objects for
//! longer, the space is closed and `cluster open` signs that afresh. Only then is the device told to give them up. So
//! nothing here has to outlast a restart: the device shows its edits again.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Change, ChangeId, Extension, Members, SpaceId};
use instep_rules::Safeguard;
use instep_wire::{ConnId, Record};

use super::weight;

/// The most that is kept of one space's edits. It is enough for 100,000 devices.
const SHOWN_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Shown {
    edits: BTreeMap<ChangeId, Change>,
    bytes: usize,
    /// The edits are kept for as long as any of these stands.
    conns: BTreeSet<ConnId>,
}

#[derive(Default)]
pub(crate) struct Stranded {
    shown: BTreeMap<SpaceId, Shown>,
    /// What each space has been closed for.
    pub safeguards: BTreeMap<SpaceId, Vec<Safeguard>>,
}

impl Stranded {
    /// Takes note of an edit that a present admin has signed, or vouches for.
    pub(super) fn note(&mut self, conn: ConnId, space: SpaceId, record @ Record { change, .. }: &Record) {
        if let Some(Ok(Extension::Expire { .. } | Extension::Seal { .. } | Extension::Label(_))) = Extension::of(change)
        {
            return;
        }
        let shown = self.shown.entry(space).or_default();
        shown.conns.insert(conn);
        if shown.bytes < SHOWN_BYTES && shown.edits.insert(change.id(), change.clone()).is_none() {
            shown.bytes += weight(record.bulk(), 1);
        }
    }

    /// Works out what the space would lose with the edits that have been shown. Returns whether it has to be closed for that.
    pub(super) fn review(&mut self, space: SpaceId, members: &Members) -> bool {
        let Some(shown) = self.shown.get(&space) else { return false };
        let lacking = Safeguard::lacking(members, shown.edits.values());
        if lacking.is_empty() {
            return false;
        }
        self.safeguards.insert(space, lacking);
        true
    }

    pub(super) fn closed(&mut self, conn: ConnId) {
        self.shown.retain(|_, shown| {
            shown.conns.remove(&conn);
            !shown.conns.is_empty()
        });
    }
}
