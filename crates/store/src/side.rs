//! What sets a node's store apart from a device's: where the changes are kept.

use std::fmt::Debug;

use instep_model::{Root, SpaceId, TypeName};

use crate::{
    Error, Layout, Result, StoreOf, Stub,
    folder::Folder,
    index::{Index, Reach},
    log::View,
};

/// A node's side or a device's, for code that works on either kind of store.
pub trait Side: Keeper {
    /// Whether it is a node's. A node has its log to mend the index from, while a device drops what it cannot trust.
    const IS_NODE: bool = matches!(Self::LAYOUT, Layout::Node);
}

impl<S: Keeper> Side for S {}

/// What the shared parts of a store ask of its side. It cannot be named outside this crate.
pub trait Keeper: Debug + Sized {
    const LAYOUT: Layout;

    /// Opens the store, given a way to open its index.
    fn open(folder: &Folder, open_index: impl FnOnce() -> Result<(Index, bool)>) -> Result<StoreOf<Self>>;

    /// Where a type's changes are read from.
    fn changes<'a>(&'a self, index: &'a Index, space: SpaceId, ty: &TypeName) -> Option<View<'a>>;

    fn commit(&mut self, index: &mut Index, reach: Reach) -> Result<()> {
        index.commit(reach)
    }

    /// Undoes its own part of the writes since the last commit.
    fn rollback(&mut self) {}

    /// The failure of a job of its own, once.
    fn take_error(&mut self) -> Option<Error> {
        None
    }

    /// A tree's root, if that is kept anywhere but in its skip record.
    fn spare_root(_store: &StoreOf<Self>, _number: u64, _stub: &Stub) -> Result<Option<Root>> {
        Ok(None)
    }
}
