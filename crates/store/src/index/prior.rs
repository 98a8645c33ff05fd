//! A node's one lookup for a change: made when the change is placed, and used again when it is indexed.
//!
//! Seconds and a million other changes can lie between the two, so no cache would still have the stub.

use instep_model::{Prefix, SpaceId, TreeId, TypeName};

use super::{Foreseen, Index, TableId};
use crate::{Logged, Result, Store, Stub, Tip, stub::prefix_key};

static NOTHING_HELD: std::sync::LazyLock<Tip> = std::sync::LazyLock::new(Tip::default);

/// A tree's stub, or its lack of one, as it was at [`Store::prior`].
#[derive(Debug, Clone)]
pub struct Prior {
    stub: Option<Stub>,
    /// The index's revision and era then, unless another tree had the prefix or might have.
    seen_at: Option<(u64, u64)>,
}

impl Prior {
    /// The end of the tree's indexed history.
    pub fn tip(&self) -> &Tip {
        self.stub.as_ref().map_or_else(|| &*NOTHING_HELD, |stub| &stub.held)
    }
}

/// The one stub that lookups find without a search, or the lack of one. Writes keep it true.
#[derive(Debug)]
pub struct AtHand {
    pub key: (u64, Prefix),
    pub stub: Option<Stub>,
}

impl Index {
    /// Whether a prefix that had no stub in `era` has none now.
    fn is_still_free(&self, (number, prefix): (u64, Prefix), era: u64) -> bool {
        era == self.era && !self.table(TableId::Stubs).overlays_have(&prefix_key(number, prefix))
    }
}

impl Store {
    /// On a node: [`Store::stub`], for a change that may be logged next. What was `foreseen` spares it the disk, if that is
    /// about this tree and still holds.
    pub fn prior(&self, space: SpaceId, ty: &TypeName, tree: TreeId, foreseen: Option<&Foreseen>) -> Result<Prior> {
        let (index, prefix) = (&self.index, tree.prefix());
        let Some((number, state)) = index.catalog.find(space, ty).filter(|(_, state)| !state.has_twins) else {
            return Ok(Prior { stub: self.stub(space, ty, tree)?, seen_at: None });
        };
        let is_on_disk = |_: &&Foreseen| !index.table(TableId::Stubs).overlays_may_have(&prefix_key(number, prefix));
        let stub = match foreseen.filter(is_on_disk).filter(|it| it.is_current(index) && it.key() == (number, prefix)) {
            Some(foreseen) => foreseen.stub().cloned(),
            None => index.sole_stub(number, state, prefix)?,
        };
        Ok(match stub {
            Some(other) if other.id != tree => Prior { stub: None, seen_at: None },
            stub => Prior { stub, seen_at: Some((index.revision, index.era)) },
        })
    }

    /// Makes the next lookups of a change's tree cheap, if the `prior` that it was placed by still holds. It changes no
    /// answer, provided that the change has not been indexed.
    pub fn recall(&mut self, logged: &Logged, prior: &Prior) {
        let index = &mut self.index;
        let Some((number, (revision, era))) = index.catalog.number(logged.space, &logged.ty).zip(prior.seen_at) else {
            return;
        };
        // Indexing leaves the revision as it is. But a change of this tree would have come before this one.
        let (key, is_next) = ((number, logged.tree.prefix()), prior.tip().last == logged.previous);
        let is_its_own = |stub: &Stub| stub.id == logged.tree;
        if revision == index.revision
            && is_next
            && prior.stub.as_ref().map_or_else(|| index.is_still_free(key, era), is_its_own)
        {
            index.at_hand = Some(AtHand { key, stub: prior.stub.clone() });
        }
    }
}
