//! Reading stubs on another thread: lookups ahead of the calls that will need them, and scans of one range.

use std::ops::RangeInclusive;

use instep_model::{Heads, Prefix, SpaceId, TreeId, TypeName};

use super::{Index, TableId, crowded::Crowded, prior::AtHand};
use crate::{
    Compressor, Offset, Result, Side, Store, StoreOf, Stub, Tip,
    stub::{prefix_key, tree_of},
    table::{Excerpt, Gathered, Snapshot},
};

/// One look ahead stops once it has decoded this much, and leaves the other stubs to be read one at a time.
const FORESEEN_BYTES: usize = 4 << 20;

/// The part of one type's index that is on the disk, as it was at [`Store::look_ahead`].
#[derive(Debug)]
pub struct LookAhead {
    runs: Snapshot,
    era: u64,
    number: u64,
    content_start: Offset,
    /// Set if the type's payloads are being compressed.
    pub compressor: Option<Compressor>,
}

/// What a [`LookAhead`] found for one prefix. It may be out of date, which [`Store::prime`] can tell.
#[derive(Debug)]
pub struct Foreseen {
    era: u64,
    number: u64,
    prefix: Prefix,
    stub: Option<Stub>,
}

impl Foreseen {
    /// The tree that had the prefix.
    pub fn stub(&self) -> Option<&Stub> {
        self.stub.as_ref()
    }

    pub(super) fn era(&self) -> u64 {
        self.era
    }

    pub(super) fn key(&self) -> (u64, Prefix) {
        (self.number, self.prefix)
    }

    /// Whether it is still what the runs would say.
    pub(super) fn is_current(&self, index: &Index) -> bool {
        let rank = u128::from_be_bytes(prefix_key(self.number, self.prefix));
        index.runs_are_as_in(self.era, &(rank..=rank)) && !index.is_alarmed()
    }
}

impl LookAhead {
    /// Reads the disk for each of `prefixes`. `None` leaves a prefix, and any failure, to the store's own lookup.
    pub fn find(&self, prefixes: impl Iterator<Item = Prefix>) -> Vec<Option<Foreseen>> {
        foresee(&self.runs, self.era, prefixes.map(|prefix| Some((self.number, prefix, self.content_start))))
    }
}

/// Some of a node's trees, and the part of its index that is on the disk, as at [`Store::trees_ahead`].
#[derive(Debug)]
pub struct TreesAhead {
    runs: Snapshot,
    era: u64,
    /// Each tree's type, prefix and start of content, unless the disk has no answer that would be used.
    sought: Vec<Option<(u64, Prefix, Offset)>>,
    lookups: usize,
}

impl TreesAhead {
    /// Adds trees of one space, and says how many came before them.
    pub fn add<'a>(
        &mut self,
        store: &Store,
        space: SpaceId,
        trees: impl Iterator<Item = (&'a TypeName, TreeId)>,
    ) -> usize {
        let (before, index) = (self.sought.len(), &store.index);
        let mut number = index.catalog.numbers();
        let sought = |(ty, tree): (&'a TypeName, TreeId)| {
            let number = number(space, ty)?;
            let state = index.catalog.get(number).filter(|state| !state.has_twins)?;
            let is_in_memory = index.table(TableId::Stubs).overlays_may_have(&prefix_key(number, tree.prefix()));
            (!is_in_memory).then_some((number, tree.prefix(), state.content.start))
        };
        if !self.runs.is_empty() {
            self.sought.extend(trees.map(sought));
            self.lookups += self.sought[before..].iter().flatten().count();
        }
        before
    }

    /// For how many it has to ask the disk.
    pub fn lookups(&self) -> usize {
        self.lookups
    }

    /// [`LookAhead::find`], for these trees.
    pub fn find(self) -> Vec<Option<Foreseen>> {
        foresee(&self.runs, self.era, self.sought.into_iter())
    }
}

/// Looks up prefixes, each with the number of its type and the start of that type's content.
fn foresee(
    runs: &Snapshot,
    era: u64,
    sought: impl Iterator<Item = Option<(u64, Prefix, Offset)>>,
) -> Vec<Option<Foreseen>> {
    let most = sought.size_hint().1.unwrap_or_default();
    let (mut sorted, mut found) = (Vec::with_capacity(most), Vec::with_capacity(most));
    for sought in sought {
        sorted.extend(sought.map(|sought| (sought, found.len())));
        found.push(None);
    }
    sorted.sort_unstable();
    // A stub with many heads is large, and a batch may have thousands of changes to it. Copies share their heads.
    let trees = Vec::from_iter(sorted.chunk_by(|(one, _), (other, _)| one == other));
    let starts = Vec::from_iter(trees.iter().map(|same| prefix_key(same[0].0.0, same[0].0.1)));
    let mut decoded_bytes = 0;
    let read = runs.sole_each(&starts, |at, entry| {
        if decoded_bytes > FORESEEN_BYTES {
            return;
        }
        let ((number, prefix, content_start), place) = trees[at][0];
        decoded_bytes += entry.map_or(0, |(_, bytes)| bytes.len());
        let Ok(stub) = entry.map(|(key, bytes)| Stub::decode(tree_of(key), bytes, content_start)).transpose() else {
            return;
        };
        for &(_, place) in &trees[at][1..] {
            found[place] = Some(Foreseen { era, number, prefix, stub: stub.clone() });
        }
        found[place] = Some(Foreseen { era, number, prefix, stub });
    });
    if let Err(error) = read {
        tracing::debug!(%error, "cannot look ahead in the index");
    }
    found
}

/// One type's stubs in a range of prefixes, as they were at [`Store::stub_range`].
#[derive(Debug)]
pub struct StubRange {
    /// `None` for an unknown type.
    entries: Option<(Excerpt, u64, Offset)>,
    crowded: Crowded,
    /// `None` if the type has twins.
    era: Option<u64>,
    last: Prefix,
}

impl StubRange {
    /// [`Store::scan`], from a prefix in the range to its end.
    pub fn scan(&self, from: Prefix) -> impl Iterator<Item = Result<Stub>> {
        let stubs = self.entries.as_ref().map(|(excerpt, number, _)| {
            excerpt.scan(&number.to_be_bytes(), &prefix_key(*number, from)).map(|key, value| self.decode(key, value))
        });
        stubs.into_iter().flatten().take_while(|stub| !stub.as_ref().is_ok_and(|stub| stub.id.prefix() > self.last))
    }

    /// Shows `visit` the stubs whose prefixes are in the `wanted` parts of the range, which ascend.
    pub fn visit(&self, wanted: impl Iterator<Item = RangeInclusive<Prefix>>, visit: impl FnMut(Stub)) -> Result<()> {
        let found = self.find(wanted)?;
        (0..found.entries.ranks().len()).filter_map(|place| found.stub(place)).for_each(visit);
        Ok(())
    }

    /// The trees whose prefixes are in the `wanted` parts of the range, which come in order of their starts.
    pub fn find(&self, wanted: impl Iterator<Item = RangeInclusive<Prefix>>) -> Result<Candidates<'_>> {
        let Some(&(ref excerpt, number, _)) = self.entries.as_ref() else { return Ok(self.none()) };
        let rank = |prefix: &Prefix| u128::from_be_bytes(prefix_key(number, *prefix));
        let ranks: Vec<_> = wanted.map(|part| rank(part.start())..=rank(part.end())).collect();
        Ok(Candidates { range: self, entries: excerpt.gather(&number.to_be_bytes(), &ranks)? })
    }

    fn none(&self) -> Candidates<'_> {
        Candidates { range: self, entries: Gathered::default() }
    }

    #[inline]
    fn decode(&self, key: &[u8], value: &[u8]) -> Option<Stub> {
        let (excerpt, number, content_start) = self.entries.as_ref()?;
        let stub = self.crowded.decode(*number, tree_of(key), value, *content_start);
        if stub.is_none() {
            excerpt.raise_alarm();
        }
        stub
    }
}

/// The trees that [`StubRange::find`] has found, in order. A stub is decoded only when it is asked for.
#[derive(Debug)]
pub struct Candidates<'a> {
    range: &'a StubRange,
    entries: Gathered,
}

impl Candidates<'_> {
    /// Each one's prefix.
    pub fn prefixes(&self) -> impl ExactSizeIterator<Item = Prefix> {
        self.entries.ranks().map(|rank| Prefix(rank as u64))
    }

    /// For [`StoreOf::prime`]: that a wanted `prefix` is that of the tree at `place`, or of none.
    pub fn foresee(&self, prefix: Prefix, place: Option<usize>) -> Option<Foreseen> {
        let stub = place.map_or(Some(None), |place| self.stub(place).map(Some))?;
        Some(Foreseen { era: self.era()?, number: self.number()?, prefix, stub })
    }

    pub(super) fn era(&self) -> Option<u64> {
        self.range.era
    }

    pub(super) fn number(&self) -> Option<u64> {
        self.range.entries.as_ref().map(|(_, number, _)| *number)
    }

    #[inline]
    fn stub(&self, place: usize) -> Option<Stub> {
        let (key, value) = self.entries.entry(place);
        self.range.decode(key, value)
    }

    /// The stub at this place, unless the overlay has it.
    #[inline]
    pub(super) fn stub_in_run(&self, place: usize) -> Option<Stub> {
        self.entries.is_from_run(place).then(|| self.stub(place))?
    }
}

impl<S: Side> StoreOf<S> {
    /// A type's stubs with prefixes from `first` to `last`, to be scanned on any thread. Reads nothing from the disk.
    pub fn stub_range(&self, space: SpaceId, ty: &TypeName, (first, last): (Prefix, Prefix)) -> StubRange {
        let entries = self.index.catalog.find(space, ty).map(|(number, state)| {
            let excerpt =
                self.index.table(TableId::Stubs).excerpt(&prefix_key(number, first), &prefix_key(number, last));
            (excerpt, number, state.content.start)
        });
        let era = self.index.catalog.find(space, ty).filter(|(_, state)| !state.has_twins).map(|_| self.index.era);
        let crowded = entries.as_ref().map(|(_, number, _)| self.index.crowded.part(*number, first, last));
        StubRange { entries, crowded: crowded.unwrap_or_default(), era, last }
    }

    /// A way to do the slow part of many lookups in a type on another thread, unless that would gain nothing.
    pub fn look_ahead(&self, space: SpaceId, ty: &TypeName) -> Option<LookAhead> {
        let (number, state) = self.index.catalog.find(space, ty).filter(|(_, state)| !state.has_twins)?;
        let runs = self.index.table(TableId::Stubs).snapshot();
        let compressor = self.index.dictionaries.compressor(number);
        Some(LookAhead { runs, era: self.index.era, number, content_start: state.content.start, compressor })
    }

    /// [`Store::look_ahead`] for trees of any types, with [`Store::prior`] to use what it finds.
    pub fn trees_ahead(&self) -> TreesAhead {
        let runs = self.index.table(TableId::Stubs).snapshot();
        TreesAhead { runs, era: self.index.era, sought: Vec::new(), lookups: 0 }
    }

    /// A number that changes whenever all that has been foreseen so far stops being of use.
    pub fn look_ahead_era(&self) -> u64 {
        self.index.era
    }

    /// Makes the next lookup of a prefix cheap, if what was foreseen still holds. It changes no answer.
    pub fn prime(&mut self, foreseen: Foreseen) {
        if self.still_holds(&foreseen) {
            self.index.at_hand = Some(AtHand { key: foreseen.key(), stub: foreseen.stub });
        }
    }

    /// Gives a foreseen tree new known heads without a lookup, and returns its stub. It does nothing if the tree has
    /// them already, has content, or may have changed since.
    pub fn set_known(&mut self, foreseen: &Foreseen, known: &Heads) -> Result<Option<Stub>> {
        let is_due = |old: &&Stub| old.known != *known && old.held.last.is_none() && self.still_holds(foreseen);
        let Some(old) = foreseen.stub().filter(is_due) else { return Ok(None) };
        self.index.check_room()?;
        let new = || Some(Stub { known: known.clone(), held: Tip::default(), ..*old });
        self.index.put_stub(foreseen.number, old.id, Some(old), new()).map(|()| new())
    }

    fn still_holds(&self, foreseen: &Foreseen) -> bool {
        let start = prefix_key(foreseen.number, foreseen.prefix);
        foreseen.is_current(&self.index) && !self.index.table(TableId::Stubs).overlays_have(&start)
    }
}
