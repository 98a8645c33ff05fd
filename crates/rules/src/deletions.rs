//! What a deletion covers, and when that may be left out of a stream or taken off a disk.
//!
//! A change is *dead* once a saved deletion covers it. Nothing dead is logged or indexed again. Its record may be
//! *omitted* only once the deletion is durably in the index, since until then a crash brings back an index that leads to it.
//! Whoever omits a record relies on that deletion, which [`Reliance`] carries to where it has to be checked.

use std::collections::BTreeMap;

use instep_model::{Deletion, TreeId, TypeName};

/// What decides whether a change is dead.
#[derive(Debug, Clone, Copy)]
pub struct Subject<'a> {
    /// Its tree's type.
    pub ty: &'a TypeName,
    /// Its tree.
    pub tree: TreeId,
    /// Whether it is the tree's purge, which outlives the rest.
    pub is_purge: bool,
}

/// Where a saved deletion is in a node's log and in its index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Listing {
    /// Where its record starts.
    pub start: u64,
    /// Where its record ends.
    pub end: u64,
    /// The index has it durably once its commits are durable up to this mark.
    pub commit: u64,
}

/// The saved deletions of one space. They only grow.
#[derive(Debug, Clone, Default)]
pub struct Deletions {
    space: Option<Listing>,
    /// By the type's plain name, and then by time.
    cutoffs: BTreeMap<TypeName, BTreeMap<u64, Listing>>,
    purges: BTreeMap<TreeId, Listing>,
}

impl Deletions {
    /// Takes in a deletion that is saved and indexed. A repeat changes nothing.
    pub fn add(&mut self, deletion: Deletion, listing: Listing) {
        match deletion {
            Deletion::Purge(tree) => self.purges.entry(tree).or_insert(listing),
            Deletion::Cutoff { ty, end_ms } => self.cutoffs.entry(ty).or_default().entry(end_ms).or_insert(listing),
            Deletion::Space => self.space.get_or_insert(listing),
        };
    }

    fn covering(&self, change: Subject<'_>) -> impl Iterator<Item = &Listing> {
        let of_type = self.cutoffs.get(&change.ty.plain());
        let cutoffs = of_type.map(|cutoffs| cutoffs.range(change.ty.period_end_ms()..).map(|(_, listing)| listing));
        let purge = self.purges.get(&change.tree).filter(|_| !change.is_purge);
        let is_deletable = !change.ty.is_members();
        self.space.iter().chain(cutoffs.into_iter().flatten()).chain(purge).filter(move |_| is_deletable)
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
    /// A stream asks before it passes them, since its follower would then report a position without either the change or
    /// its deletion. A start asks for each pack, with the log's length, since the log's end may have been lost.
    pub fn is_met(self, known_to: u64) -> bool {
        self.0 <= known_to
    }
}
