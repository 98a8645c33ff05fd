//! The lost edits of a membership that follow a cutoff which may not come back, and so cannot be logged either.
//!
//! A device shows all its lost edits before it gives any up. If one of them would give or take a right, or change a rule or
//! a label, the space is closed and `cluster open` signs that afresh. Only then is the device told to give them up. So
//! nothing here has to outlast a restart: the device shows its edits again.
//!
//! The same is done for the edits behind a cutoff that has to wait long. Its device is not told to give any up.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use instep_model::{Change, ChangeId, Members, SpaceId};
use instep_rules::{LostSettings, Safeguard};
use instep_store::Store;
use instep_wire::{ConnId, Record};

use super::weight;

/// The most that is kept of one space's edits. It is enough for lists of 100,000 devices, or 10,000 edits.
const SHOWN_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Shown {
    edits: BTreeMap<ChangeId, Change>,
    bytes: usize,
    /// The edits are kept for as long as any of these stands.
    conns: BTreeSet<ConnId>,
    /// Those of them that have shown an edit for which there was no room.
    cut_short: BTreeSet<ConnId>,
    /// Whether the space has been closed to tell the operator of that.
    has_told_of_cut: bool,
}

#[derive(Default)]
pub(crate) struct Stranded {
    shown: BTreeMap<SpaceId, Shown>,
    /// The last lost cutoff that each connection has been told to offer again.
    held: BTreeMap<(ConnId, SpaceId), ChangeId>,
    /// What each space has been closed for.
    pub safeguards: BTreeMap<SpaceId, Vec<Safeguard>>,
}

impl Stranded {
    /// Takes note of an edit. A connection has to begin with one that `is_by_an_admin`.
    pub(super) fn note(
        &mut self,
        conn: ConnId,
        space: SpaceId,
        record @ Record { change, .. }: &Record,
        is_by_an_admin: bool,
    ) {
        if !is_by_an_admin && !self.shown.get(&space).is_some_and(|shown| shown.conns.contains(&conn)) {
            return;
        }
        let shown = self.shown.entry(space).or_default();
        shown.conns.insert(conn);
        let Entry::Vacant(place) = shown.edits.entry(change.id()) else { return };
        if shown.bytes < SHOWN_BYTES {
            place.insert(change.clone());
            shown.bytes += weight(record.bulk(), 1);
        } else {
            shown.cut_short.insert(conn);
        }
    }

    /// Notes that a connection's lost cutoff waits, or with `None` that it does not.
    pub(super) fn hold(&mut self, conn: ConnId, space: SpaceId, cutoff: Option<ChangeId>) {
        match cutoff {
            Some(cutoff) => self.held.insert((conn, space), cutoff),
            None => self.held.remove(&(conn, space)),
        };
    }

    /// The lost cutoff that a connection's later edits wait for, unless that has been logged since.
    pub(super) fn held(&self, conn: ConnId, space: SpaceId) -> Option<ChangeId> {
        self.held.get(&(conn, space)).copied()
    }

    /// Whether every edit that a connection has shown is accounted for. If not, its device must not give them up.
    pub(super) fn has_read_all(&self, conn: ConnId, space: SpaceId) -> bool {
        self.shown.get(&space).is_none_or(|shown| !shown.cut_short.contains(&conn))
    }

    /// Works out what the space would lose with the edits that have been shown. Returns whether it has to be closed for that.
    pub(super) fn review(&mut self, conn: ConnId, space: SpaceId, members: &Members, store: &Store) -> bool {
        let shown = self.shown.entry(space).or_default();
        shown.conns.insert(conn);
        let edits = Safeguard::by_admins(members, shown.edits.values().collect());
        let (mut lacking, mut settings) = (Safeguard::lacking(members, &edits), LostSettings::of(members, &edits));
        // Such a rule could be refused, and the space would then be closed for it again and again.
        settings.rules.retain(|ty, _| !store.has_names(space, ty));
        if !settings.is_empty() && !lacking.iter().any(|safeguard| matches!(safeguard, Safeguard::Edit(_))) {
            lacking.extend(edits.iter().map(|edit| Safeguard::edit(edit)));
        }
        if !shown.cut_short.is_empty() {
            // An edit that was not read may have ended any of those grants.
            lacking.retain(|safeguard| !matches!(safeguard, Safeguard::Edit(_)));
            if !std::mem::replace(&mut shown.has_told_of_cut, true) {
                lacking.push(Safeguard::Unread);
            }
        }
        if lacking.is_empty() {
            return false;
        }
        self.safeguards.insert(space, lacking);
        true
    }

    pub(super) fn closed(&mut self, conn: ConnId) {
        self.held.retain(|(other, _), _| *other != conn);
        self.shown.retain(|_, shown| {
            shown.conns.remove(&conn);
            shown.cut_short.remove(&conn);
            !shown.conns.is_empty()
        });
    }
}
