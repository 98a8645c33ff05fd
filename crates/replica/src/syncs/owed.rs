//! The content that a `sync` still waits for. Under load some tree may always be pending, so it notes which were.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{Heads, TreeId, TypeName};
use instep_wire::{Now, TreeRef};

use crate::{Result, clock::Clock, core::Core, meta::undamaged, trees::Trees};

/// Once this few trees of a type are pending, a sync waits for those alone.
const OWED_TREES: usize = 4096;

/// A backlog is looked at this often, and is out of reach after so many setbacks with no new low between them.
const LOOK_EVERY: Duration = Duration::from_secs(5);
const SETBACKS: u32 = 3;

/// The pending trees that a sync cannot yet strike off one by one: they are too many to list, or wait for a feed that is behind.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Backlog {
    pub trees: u64,
    pub is_flowing: bool,
}

/// Tells whether a [`Backlog`] is coming to an end.
#[derive(Debug, Default)]
pub(super) struct Trend {
    /// When it was last looked at, and its trees then.
    last: Option<(Now, u64)>,
    lowest: Option<u64>,
    setbacks: u32,
}

impl Trend {
    /// Whether it has just turned out to grow as fast as the link takes it.
    pub fn is_endless(&mut self, backlog: Backlog, clock: &mut Clock) -> bool {
        if backlog.trees == 0 || self.last.is_some_and(|(at, _)| !clock.due(at + LOOK_EVERY)) {
            return false;
        }
        clock.wake(clock.now + LOOK_EVERY);
        let has_grown = self.last.replace((clock.now, backlog.trees)).is_some_and(|(_, trees)| backlog.trees > trees);
        if self.lowest.is_none_or(|lowest| backlog.trees < lowest) {
            self.lowest = Some(backlog.trees);
            self.setbacks = 0;
        } else if has_grown || backlog.is_flowing {
            self.setbacks += 1;
        }
        let is_endless = self.setbacks >= SETBACKS;
        if is_endless {
            *self = Self::default();
        }
        is_endless
    }
}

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
