//! What a history keeps of one change.

use std::sync::Arc;

use instep_compare::StoredType;
use instep_model::{Change, ChangeId, DeviceId, Heads, Nonce, Payload, TreeId};
use instep_store::{Found, Logged, Offset, Result, Store, Stub};
use instep_wire::{HeadSum, Told};

/// More heads than this are kept, and sent, as differences.
pub(crate) const FEW_HEADS: usize = 8;
/// Up to this many are also kept whole now and then, so that a span with more changes than heads can send the heads.
pub(crate) const SOME_HEADS: usize = 256;
/// The memory for one entry, with an allowance for its chunk's order and spare capacity.
pub(super) const ENTRY_BYTES: usize = size_of::<Entry>() + 8;
/// The memory for one change, besides its payload.
const CHANGE_BYTES: usize = 320;

#[derive(Debug, Clone)]
pub(crate) struct Entry {
    pub tree: TreeId,
    /// Where the change's record starts in this node's store, if that is known, and where it ends.
    pub start: Option<Offset>,
    pub end: Offset,
    pub tips: Tips,
    /// How many of the change's parents were heads, if the tree had few.
    pub replaced: u8,
    /// Whether another tree has the same prefix.
    pub ambiguous: bool,
    /// Whether the change has a large payload, and whether its batch has others.
    pub has_large_payload: bool,
    pub is_tied: bool,
    /// Whether it erases its tree.
    pub is_purge: bool,
    /// Of a first change.
    pub root: Option<Arc<(DeviceId, Nonce)>>,
    /// On a relay, which has no store to read it from.
    pub change: Option<Arc<Change>>,
}

/// A tree's heads just after a change.
#[derive(Debug, Clone)]
pub(crate) enum Tips {
    /// The entry was read from a record that leaves them out.
    Unknown,
    One(ChangeId),
    Several(Arc<Heads>),
    /// There are more than a few.
    Many(Arc<Step>),
}

/// What one change did to many heads.
#[derive(Debug)]
pub(crate) struct Step {
    pub id: ChangeId,
    pub parents: Heads,
    pub sum: HeadSum,
}

impl Tips {
    /// All of `heads`, however many.
    pub fn all(heads: &Heads) -> Self {
        heads.sole().map_or_else(|| Self::Several(Arc::new(heads.clone())), Self::One)
    }

    /// The heads, if they are kept whole.
    pub fn whole(&self) -> Option<Heads> {
        match self {
            Self::One(head) => Some(Heads::one(*head)),
            Self::Several(heads) => Some((**heads).clone()),
            Self::Unknown | Self::Many(_) => None,
        }
    }

    /// What goes with the change itself.
    pub fn told(&self) -> Told {
        match self {
            Self::Unknown => Told::Nothing,
            Self::One(_) => Told::Alone,
            Self::Several(heads) => Told::Among(HeadSum::of(heads)),
            Self::Many(step) => Told::Among(step.sum),
        }
    }
}

impl Entry {
    pub fn new(tree: TreeId, (start, end): (Option<Offset>, Offset), tips: Tips, ambiguous: bool) -> Self {
        let (replaced, has_large_payload, is_tied, is_purge, root, change) = Default::default();
        Self { tree, start, end, tips, replaced, ambiguous, has_large_payload, is_tied, is_purge, root, change }
    }

    /// The entry for a change that is about to go into the index.
    pub fn of(store: &Store, logged: &Logged) -> Self {
        // The store notes any damage, and then the node's spaces are reset.
        let found = find(StoredType { store, space: logged.space, ty: &logged.ty }, logged.tree);
        let (before, ambiguous) = found.unwrap_or((None, true));
        let (before, after) = (before.map_or_else(Heads::default, |stub| stub.known), &logged.tip.heads);
        let tips = match after.len() {
            ..=FEW_HEADS => Tips::all(after),
            // That takes no more memory than an id for each change.
            heads @ ..=SOME_HEADS if logged.tip.length.is_multiple_of(heads.next_power_of_two() as u64) => {
                Tips::all(after)
            }
            _ => {
                let parents = before.difference(after).collect();
                Tips::Many(Arc::new(Step { id: logged.id, parents, sum: HeadSum::of(after) }))
            }
        };
        let replaced = if before.len() <= FEW_HEADS { (before.len() + 1).saturating_sub(after.len()) as u8 } else { 0 };
        let root = logged.root.as_ref().map(|root| Arc::new((root.author, root.nonce)));
        let (has_large_payload, is_tied) = (logged.has_large_payload, logged.ties.to_previous || logged.ties.to_next);
        Self {
            replaced,
            has_large_payload,
            is_tied,
            is_purge: logged.is_purge(),
            root,
            ..Self::new(logged.tree, (logged.tip.last, logged.end), tips, ambiguous)
        }
    }

    /// About the size of its change.
    pub fn content_bytes(&self) -> usize {
        match (&self.change, self.start) {
            (Some(change), _) => {
                CHANGE_BYTES + if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 }
            }
            (None, start) => start.map_or(0, |start| self.end.saturating_sub(start) as usize),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let tips = match &self.tips {
            Tips::Unknown | Tips::One(_) => 0,
            Tips::Several(heads) => 64 + 32 * heads.len(),
            Tips::Many(step) => 96 + 32 * step.parents.len(),
        };
        let (root, change) = (self.root.as_ref().map_or(0, |_| 64), self.change.as_ref().map(|_| self.content_bytes()));
        ENTRY_BYTES + tips + root + change.unwrap_or(0)
    }
}

/// A tree's stub, and whether another tree has the same prefix.
pub(crate) fn find(StoredType { store, space, ty }: StoredType<'_>, tree: TreeId) -> Result<(Option<Stub>, bool)> {
    Ok(match store.find_prefix(space, ty, tree.prefix())? {
        Found::None => (None, false),
        Found::One(stub) if stub.id == tree => (Some(stub), false),
        _ => (store.stub(space, ty, tree)?, true),
    })
}
