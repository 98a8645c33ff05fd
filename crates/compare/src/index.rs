//! What a comparison needs of a head index.

use std::ops::ControlFlow;

use instep_model::{Heads, Prefix, Root, SpaceId, TreeId, TypeName};
use instep_store::{NodeLog, Result, Side, StoreOf, StubRange};

/// The entries of one type, in order of id.
pub trait Index {
    /// The space.
    fn space(&self) -> SpaceId;
    /// The type.
    fn ty(&self) -> &TypeName;
    /// How many trees there are.
    fn trees(&self) -> u64;
    /// Visits the known heads of each tree from the prefix `from` on.
    fn scan(&self, from: Prefix, visit: impl FnMut(&TreeId, &Heads) -> ControlFlow<()>) -> Result<()>;
}

/// An index with its roots, which answering needs.
pub trait Rooted: Index {
    /// [`Index::scan`], with roots.
    fn scan_with_roots(&self, from: Prefix, visit: impl FnMut(&TreeId, &Heads, &Root) -> ControlFlow<()>)
    -> Result<()>;
    /// A way to find the roots of some trees, in order of id.
    fn roots(&self) -> impl FnMut(TreeId) -> Result<Option<Root>>;
}

/// One type of a store.
#[derive(Debug)]
pub struct StoredType<'a, S = NodeLog> {
    /// The store.
    pub store: &'a StoreOf<S>,
    /// The space.
    pub space: SpaceId,
    /// The type.
    pub ty: &'a TypeName,
}

impl<S> Clone for StoredType<'_, S> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<S> Copy for StoredType<'_, S> {}

impl<S: Side> Index for StoredType<'_, S> {
    fn space(&self) -> SpaceId {
        self.space
    }

    fn ty(&self) -> &TypeName {
        self.ty
    }

    fn trees(&self) -> u64 {
        self.store.summary(self.space, self.ty).trees
    }

    fn scan(&self, from: Prefix, mut visit: impl FnMut(&TreeId, &Heads) -> ControlFlow<()>) -> Result<()> {
        until_break(self.store.scan(self.space, self.ty, from), |stub| visit(&stub.id, &stub.known))
    }
}

/// One range of one type of a store, as it was at one moment. Any thread can read it.
#[derive(Debug)]
pub struct StoredRange {
    space: SpaceId,
    ty: TypeName,
    trees: u64,
    stubs: StubRange,
}

impl<S: Side> StoredType<'_, S> {
    /// The trees with prefixes in `range`, both ends included.
    pub fn range(&self, range: (Prefix, Prefix)) -> StoredRange {
        let stubs = self.store.stub_range(self.space, self.ty, range);
        StoredRange { space: self.space, ty: self.ty.clone(), trees: self.trees(), stubs }
    }
}

impl Index for StoredRange {
    fn space(&self) -> SpaceId {
        self.space
    }

    fn ty(&self) -> &TypeName {
        &self.ty
    }

    fn trees(&self) -> u64 {
        self.trees
    }

    fn scan(&self, from: Prefix, mut visit: impl FnMut(&TreeId, &Heads) -> ControlFlow<()>) -> Result<()> {
        until_break(self.stubs.scan(from), |stub| visit(&stub.id, &stub.known))
    }
}

fn until_break<T>(entries: impl Iterator<Item = Result<T>>, mut visit: impl FnMut(T) -> ControlFlow<()>) -> Result<()> {
    for entry in entries {
        if visit(entry?).is_break() {
            break;
        }
    }
    Ok(())
}
