//! Answering on another thread, from the part of a node's index that an ask is about.

use std::{ops::ControlFlow, sync::Arc};

use bytes::Bytes;
use instep_model::{Heads, Prefix, Root, SpaceId, TreeId, TypeName};
use instep_store::{Result, RootRange};
use instep_wire::Malformed;

use crate::{Error, Index, Rooted, StoredRange, StoredType, answer, ask::Ask};

/// A type's entries as they were at one moment.
#[derive(Debug)]
pub struct Snapshot {
    stubs: StoredRange,
    roots: RootRange,
}

impl Snapshot {
    /// Reads nothing from the disk.
    pub fn of(index: StoredType<'_>) -> Self {
        Self::of_range(index, (Prefix::MIN, Prefix::MAX))
    }

    fn of_range(index: StoredType<'_>, range: (Prefix, Prefix)) -> Self {
        Self { stubs: index.range(range), roots: index.store.root_range(index.space, index.ty, range) }
    }
}

/// An ask, and all that its answer needs of the index as it was at one moment.
#[derive(Debug)]
pub struct Question {
    ask: Bytes,
    is_listing: bool,
    index: Arc<Snapshot>,
}

impl Question {
    /// Reads nothing from the disk.
    pub fn new(index: StoredType<'_>, ask: Bytes) -> Result<Self, Malformed> {
        Self::with_index(ask, |range| Arc::new(Snapshot::of_range(index, range)))
    }

    /// One about an earlier moment.
    pub fn about(index: Arc<Snapshot>, ask: Bytes) -> Result<Self, Malformed> {
        Self::with_index(ask, |_| index)
    }

    fn with_index(ask: Bytes, index: impl FnOnce((Prefix, Prefix)) -> Arc<Snapshot>) -> Result<Self, Malformed> {
        let (spans, is_listing) = match Ask::decode(&ask)? {
            Ask::Sums { buckets, .. } | Ask::Missing { buckets, .. } => (buckets.spans(), false),
            Ask::List(spans) => (spans, true),
        };
        let ends = spans.first().zip(spans.last());
        let range = ends.map(|(first, last)| (Prefix(first.first), Prefix(last.last))).unwrap_or_default();
        Ok(Self { ask, is_listing, index: index(range) })
    }

    /// Whether the answer is likely to fill a frame.
    pub fn is_listing(&self) -> bool {
        self.is_listing
    }

    /// What [`answer()`] would have given at that moment.
    pub fn answer(&self) -> Result<Bytes, Error> {
        answer(&*self.index, &self.ask)
    }
}

impl Index for Snapshot {
    fn space(&self) -> SpaceId {
        self.stubs.space()
    }

    fn ty(&self) -> &TypeName {
        self.stubs.ty()
    }

    fn trees(&self) -> u64 {
        self.stubs.trees()
    }

    fn scan(&self, from: Prefix, visit: impl FnMut(&TreeId, &Heads) -> ControlFlow<()>) -> Result<()> {
        self.stubs.scan(from, visit)
    }
}

impl Rooted for Snapshot {
    fn scan_with_roots(
        &self,
        from: Prefix,
        mut visit: impl FnMut(&TreeId, &Heads, &Root) -> ControlFlow<()>,
    ) -> Result<()> {
        let (mut roots, mut outcome) = (self.roots.seeker(), Ok(()));
        self.scan(from, |tree, heads| match roots.root(*tree) {
            Ok(root) => visit(tree, heads, &root),
            Err(error) => {
                outcome = Err(error);
                ControlFlow::Break(())
            }
        })?;
        outcome
    }

    fn roots(&self) -> impl FnMut(TreeId) -> Result<Option<Root>> {
        let mut roots = self.roots.seeker();
        move |tree| roots.root(tree).map(Some)
    }
}
