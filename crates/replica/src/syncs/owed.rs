//! The content that a `sync` still waits for. Under load some tree may always be pending, so it notes which were.

use std::collections::BTreeSet;

use instep_model::{Heads, TreeId, TypeName};
use instep_wire::TreeRef;

use crate::{Result, core::Core, meta::undamaged, trees::Trees};

/// Once this few trees of a type are pending, a sync waits for those alone.
const OWED_TREES: usize = 4096;

/// The content of one type that a sync still waits for.
#[derive(Debug, Default)]
pub(super) enum Owed {
    #[default]
    Unlisted,
    /// These trees, up to these heads.
    Trees(Vec<(TreeId, Heads)>),
    Nothing,
}

impl Owed {
    /// Lists what a sync is owed of a type, if the trees `on_their_way` are all of it, or strikes off what has come.
    pub fn strike_off(
        &mut self,
        core: &Core,
        trees: &Trees,
        ty: &TypeName,
        on_their_way: impl Iterator<Item = TreeId>,
    ) -> Result<()> {
        let pending = trees.pending(core, ty) as usize;
        match self {
            Self::Unlisted if pending <= OWED_TREES => {
                let candidates: BTreeSet<_> =
                    on_their_way.chain(trees.downloads().stash().trees_of(ty)).take(2 * OWED_TREES).collect();
                let mut owed = Vec::new();
                for tree in candidates.iter().filter(|tree| candidates.len() >= pending && trees.wants(ty, **tree)) {
                    let stub = trees.look_up(core, ty, TreeRef::Id(*tree))?;
                    owed.extend(stub.filter(|stub| !stub.is_present()).map(|stub| (stub.id, stub.known)));
                }
                if owed.len() == pending {
                    *self = Self::Trees(owed);
                }
            }
            Self::Trees(owed) => {
                while let Some((tree, heads)) = owed.last_mut() {
                    let stub = trees.look_up(core, ty, TreeRef::Id(*tree))?;
                    if let Some(stub) = stub.filter(|stub| !stub.is_present() && trees.wants(ty, *tree)) {
                        // One at a time, so that each turn does not ask about all of many heads.
                        while let Some(&head) = heads.first() {
                            let missing = undamaged(core.store.missing(trees.space(), ty, *tree, &stub.held, &[head]))?;
                            if missing.is_none_or(|missing| !missing.is_empty()) {
                                return Ok(());
                            }
                            heads.remove(&head);
                        }
                    }
                    owed.pop();
                }
                *self = Self::Nothing;
            }
            _ => {}
        }
        Ok(())
    }
}
