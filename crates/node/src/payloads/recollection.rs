//! Proving a loss again when two pledged owners have both restarted, and the third cannot be asked.
//!
//! A node cannot go by what its own disk says that it has found lost, since the disk may be an old one. But of two nodes, one
//! has lost nothing. So if each recalls the loss and has the other's note, one of them is the witness that
//! [`instep_rules::Holding::LostForBoth`] describes, and it does not matter which.
//!
//! The ledger lists those payloads, so that one can come back and leave the rest proved. A space can have millions, so
//! it also names each space's whole set.

use instep_model::{NodeIndex, SpaceId};
use instep_rules::Finding;
use instep_store::Offset;
use instep_wire::PayloadKey;

use super::{Naming, Payloads, naming};
use crate::{ledger::Ledger, log::Log, map::Layout, ready::Ready};

/// How many of a tree's changes are read to find the one that names a payload.
const READS: usize = 256;
/// The most lost payloads that the ledger lists. It is overwritten in place, and had better not outgrow its files.
const LISTED: usize = 1000;

/// Whether its ledger has the note of `peer` in that space, and the map is at a stage at which notes count.
pub(super) fn has_note_of(ledger: &Ledger, peer: NodeIndex, space: SpaceId) -> bool {
    let place = ledger.place(space);
    let is_noted = |third| ledger.pledges.notes.contains(&(peer, third));
    place.is_owner(peer) && place.co_owners(ledger.me()).any(is_noted) && !ledger.layout.is_sealed()
}

/// Call it once some holder is known to have the payload of the records at `starts`. The node may go on without that for lack of room, and a note
/// given then does not show it lost.
pub(super) fn forget_lost_payloads<'a>(
    ledger: &mut Ledger,
    ready: &mut Ready,
    space: SpaceId,
    starts: impl IntoIterator<Item = &'a Offset>,
) {
    let mut was_recalled = ledger.payloads.lost_sets.remove(&space).is_some();
    if let Some((_, listed)) = ledger.payloads.lost_records.get_mut(&space) {
        for start in starts {
            was_recalled |= listed.remove(start);
        }
    }
    if was_recalled {
        ready.persist_ledger();
    }
}

impl Payloads {
    /// Names all that the node lacks of a space. A finding holds for one map, as a witness's does.
    fn name_of_lacks(&self, ledger: &Ledger, space: SpaceId) -> u64 {
        self.name_of_lacks_under(&ledger.layout, space)
    }

    fn name_of_lacks_under(&self, layout: &Layout, space: SpaceId) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&instep_wire::encode(&(self.lacks.mark(space), layout.map.version)))
    }

    /// Keeps the findings of the spaces that have had the same owners since the layout `before`. A change does not wait for
    /// their owners to find them again.
    pub fn carry_findings_over(&mut self, ledger: &mut Ledger, before: &Layout) {
        let (layout, lost_payloads, lost_records) =
            (&ledger.layout, &mut ledger.payloads.lost_sets, &mut ledger.payloads.lost_records);
        let is_unmoved = |space: &SpaceId| {
            let (earlier, place) = (before.place(space), layout.place(space));
            earlier.holders().chain(place.holders()).all(|holder| place.old.contains(&holder))
        };
        self.witness.carry_over(before, layout.map.version, is_unmoved);
        for (space, (version, _)) in lost_records {
            if *version == before.map.version && is_unmoved(space) {
                *version = layout.map.version;
            }
        }
        for (space, name) in lost_payloads {
            if *name == self.name_of_lacks_under(before, *space) && is_unmoved(space) {
                *name = self.name_of_lacks_under(layout, *space);
            }
        }
    }

    /// Has the ledger name the lacks of each space in which all of them are lost. That is looked at on the `beat`, and
    /// after a finding, which is made durable before the node goes on with it.
    pub(super) fn note_losses(&mut self, ledger: &mut Ledger, ready: &mut Ready, beat: bool) {
        let has_found = self.noted_losses != self.lacks.losses;
        if self.roll.unknown_from().is_some() || !(beat || has_found) {
            return;
        }
        self.noted_losses = self.lacks.losses;
        let mut has_news = self.list_losses(ledger);
        ledger.payloads.lost_sets.retain(|space, _| self.lacks.findings(*space).next().is_some());
        for space in self.lacks.spaces().filter(|space| self.lacks.findings(*space).eq([Finding::Lost])) {
            let name = self.name_of_lacks(ledger, space);
            has_news |= ledger.payloads.lost_sets.insert(space, name) != Some(name);
        }
        if has_found && has_news {
            ready.try_persist_ledger();
        }
    }

    /// Brings the ledger's list up to date, and returns whether it has grown. A space with too many gets no more, or
    /// each of its payloads would cost a write of the ledger as it came back.
    fn list_losses(&self, ledger: &mut Ledger) -> bool {
        let (version, lists) = (ledger.layout.map.version, &mut ledger.payloads.lost_records);
        lists.retain(|space, (found_under, starts)| {
            starts.retain(|start| self.lacks.finding(*space, *start).is_some());
            *found_under == version && !starts.is_empty()
        });
        let before: usize = lists.values().map(|(_, starts)| starts.len()).sum();
        let mut listed = before;
        for space in self.lacks.spaces() {
            let of_others = listed - lists.get(&space).map_or(0, |(_, starts)| starts.len());
            if (1..=LISTED.saturating_sub(of_others)).contains(&self.lacks.count(space, Finding::Lost)) {
                let (_, starts) = lists.entry(space).or_insert((version, Default::default()));
                starts.extend(self.lacks.with(space, Finding::Lost, 0));
                listed = of_others + starts.len();
            }
        }
        listed > before
    }

    /// Whether by its ledger the node has found this payload lost, has not had it since, and has the note of `peer`.
    pub fn recalls_loss(&self, log: &Log, ledger: &Ledger, peer: NodeIndex, key: &PayloadKey) -> bool {
        let is_named = ledger.payloads.lost_sets.get(&key.space) == Some(&self.name_of_lacks(ledger, key.space));
        let list =
            ledger.payloads.lost_records.get(&key.space).filter(|(version, _)| *version == ledger.layout.map.version);
        if !has_note_of(ledger, peer, key.space) || !is_named && list.is_none() {
            return false;
        }
        let is_recalled = |start: &Offset| is_named || list.is_some_and(|(_, starts)| starts.contains(start));
        match self.missing.get(key) {
            Some(missing) => !missing.starts.is_empty() && missing.starts.iter().all(is_recalled),
            None => matches!(
                naming(log, key, READS).0,
                Naming::At(start) if self.lacks.finding(key.space, start).is_some() && is_recalled(&start)
            ),
        }
    }
}
