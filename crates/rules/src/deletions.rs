//! What a deletion covers, and when that may be left out of a stream or taken off a disk.
//!
//! A change is *dead* once a saved deletion covers it. Nothing dead is logged or indexed again. Its record may be
//! *omitted* only once the deletion is durably in the index, since until then a crash brings back an index that leads to it.
//! Whoever omits a record relies on that deletion, which [`Reliance`] carries to where it has to be checked.

use std::collections::BTreeMap;

use instep_model::{Deletion, TreeId, TypeName};

use crate::Purges;

/// What decides whether a change is dead.
#[derive(Debug, Clone, Copy)]
pub struct Subject<'a> {
    /// Its tree's type.
    pub ty: &'a TypeName,
    /// Its tree.
    pub tree: TreeId,
    /// Whether it is the tree's purge, which outlives the rest.
    pub is_purge: bool,
    /// Where its record ends in the node's log, or [`Subject::NOT_LOGGED`].
    pub end: u64,
}

impl<'a> Subject<'a> {
    /// The end of a change that would come after all that is in the log.
    pub const NOT_LOGGED: u64 = u64::MAX;

    /// Stands for every change of a type that ends by `end`. No purge covers it.
    pub fn whole_type(ty: &'a TypeName, end: u64) -> Self {
        Self { ty, tree: TreeId::default(), is_purge: true, end }
    }
}

/// A node's own word that a space has moved away from it.
///
/// If the space comes back, its other owners say what it has. So the deletions before a departure cover nothing after it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Departure {
    /// Where the log ended then.
    pub offset: u64,
    /// Whether the space's records before that are dead. They are not while they may be its last copy.
    pub frees: bool,
}

/// Why records are dead.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Cause {
    /// An admin has deleted them, everywhere.
    Signed(Deletion),
    /// This node no longer keeps them.
    Departure(Departure),
}

/// Where a saved deletion is in a node's log and in its index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Listing {
    /// Where its record starts.
    pub start: u64,
    /// Where its record ends.
    pub end: u64,
    /// The index has it durably once its commits are durable up to this mark.
    pub commit: u64,
}

/// The saved deletions of one space. They only grow.
///
/// One may be in the log twice, if the space has left and come back. So each key ends with where the record does.
#[derive(Debug, Clone, Default)]
pub struct Deletions {
    space: BTreeMap<u64, Listing>,
    /// By the type's plain name, and then by time.
    cutoffs: BTreeMap<TypeName, BTreeMap<(u64, u64), Listing>>,
    purges: Purges,
    departures: BTreeMap<Departure, Listing>,
    last_purge_commit: Option<u64>,
}

impl Deletions {
    /// Takes in a deletion that is saved and indexed. A repeat changes nothing.
    pub fn add(&mut self, cause: Cause, listing: Listing) {
        match cause {
            Cause::Signed(Deletion::Purge(tree)) => {
                self.last_purge_commit = self.last_purge_commit.max(Some(listing.commit));
                self.purges.add(tree, listing);
            }
            Cause::Signed(Deletion::Cutoff { ty, end_ms }) => {
                self.cutoffs.entry(ty).or_default().entry((end_ms, listing.end)).or_insert(listing);
            }
            Cause::Signed(Deletion::Space) => _ = self.space.entry(listing.end).or_insert(listing),
            Cause::Departure(departure) => _ = self.departures.entry(departure).or_insert(listing),
        }
    }

    /// The [`Listing::commit`] of the latest purge.
    pub fn last_purge_commit(&self) -> Option<u64> {
        self.last_purge_commit
    }

    /// Whether any is signed.
    pub fn has_signed(&self) -> bool {
        !(self.space.is_empty() && self.purges.count() == 0 && self.cutoffs.is_empty())
    }

    /// Whether one is the purge of this tree.
    pub fn has_purge(&self, tree: TreeId) -> bool {
        self.purges.of(tree).next().is_some()
    }

    /// All purges, in the order in which they were added.
    pub fn purges(&self) -> &Purges {
        &self.purges
    }

    /// The last time that the space has moved away.
    pub fn departure(&self) -> Option<Departure> {
        self.departures.keys().next_back().copied()
    }

    /// Whether the space itself has been deleted, since it last moved away.
    pub fn is_space_deleted(&self) -> bool {
        self.space.keys().next_back().copied() > self.departure().map(|departure| departure.offset)
    }

    fn covering(&self, change: Subject<'_>) -> impl Iterator<Item = &Listing> {
        let end = change.end;
        let departures = self.departures.iter().filter(move |(it, _)| it.frees && end <= it.offset);
        departures.map(|(_, listing)| listing).chain(self.signed_covering(change))
    }

    fn signed_covering(&self, change: Subject<'_>) -> impl Iterator<Item = &Listing> {
        let Subject { ty, tree, is_purge, end } = change;
        let cutoffs = self.cutoffs.get(&ty.plain()).map(|cutoffs| cutoffs.range((ty.period_end_ms(), 0)..));
        let cutoffs = cutoffs.into_iter().flatten().map(|(_, listing)| listing);
        let purges = self.purges.of(tree).filter(move |_| !is_purge);
        let signed = self.space.values().chain(cutoffs).chain(purges);

        let came_back_after = self.departures.keys().map(|it| it.offset).rfind(|offset| *offset < end);
        let is_deletable = !ty.is_members();
        signed.filter(move |listing| is_deletable && Some(listing.end) > came_back_after)
    }

    /// Whether a deletion covers the change. A replica then counts it as held, wherever it comes from.
    pub fn is_dead(&self, change: Subject<'_>) -> bool {
        self.covering(change).next().is_some()
    }

    /// A deletion under which the change's record may be omitted, while the index's commits are durable up to `durable`.
    ///
    /// Later deletions never change the answer for one mark, so a reader that keeps its mark omits whole histories.
    pub fn omission(&self, change: Subject<'_>, durable: u64) -> Option<Listing> {
        self.covering(change).find(|listing| listing.commit <= durable).copied()
    }

    /// The same without departures, which rely on other nodes' having the change.
    pub fn signed_omission(&self, change: Subject<'_>, durable: u64) -> Option<Listing> {
        self.signed_covering(change).find(|listing| listing.commit <= durable).copied()
    }
}

/// How far into a log the deletions reach under which some of its records are omitted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reliance(pub u64);

impl Reliance {
    /// That of one omitted record.
    pub fn on(listing: Listing) -> Self {
        Self(listing.end)
    }

    /// Whether somebody who has all of the log's deletions that end by `known_to` may do without those records.
    ///
    /// A start asks for each pack, with the log's length, since the log's end may have been lost. A stream meets it by
    /// sending every listed deletion first, or its follower would report a position without either a change or its deletion.
    pub fn is_met(self, known_to: u64) -> bool {
        self.0 <= known_to
    }
}

#[test]
fn a_departure_covers_what_lies_before_it_and_ends_the_reach_of_earlier_deletions() {
    let (photo, members) = (TypeName::new("photo").unwrap(), TypeName::members());
    let listing = |end| Listing { start: end - 1, end, commit: 0 };
    let dead = |deletions: &Deletions, ty| [5, 30].map(|end| deletions.is_dead(Subject::whole_type(ty, end)));
    let mut deletions = Deletions::default();
    deletions.add(Cause::Signed(Deletion::Space), listing(10));
    assert_eq!([dead(&deletions, &photo), dead(&deletions, &members)], [[true, true], [false, false]]);
    deletions.add(Cause::Departure(Departure { offset: 20, frees: false }), listing(21));
    assert_eq!([dead(&deletions, &photo), dead(&deletions, &members)], [[true, false], [false, false]]);
    deletions.add(Cause::Signed(Deletion::Space), listing(40));
    deletions.add(Cause::Departure(Departure { offset: 20, frees: true }), listing(41));
    assert_eq!([dead(&deletions, &photo), dead(&deletions, &members)], [[true, true], [true, false]]);
}
