//! Pulls: what some trees lack, for one device.

use instep_compare::StoredType;
use instep_model::{Change, Root, Since, TreeId};
use instep_store::{Result, Stretch};
use instep_wire::{BatchWriter, RequestId, ToDevice};

use super::pages::put_changes;
use crate::{history::find, stats::Totals};

/// All that it takes to answer a pull of a part of one long history on another thread.
#[derive(Debug)]
pub(crate) struct PartSource {
    stretch: Stretch,
    root: Option<Root>,
    ambiguous: bool,
}

impl PartSource {
    /// `None` if the pull is for something else, or has to be answered from the store itself.
    pub fn new(index: StoredType<'_>, trees: &[(TreeId, Since)]) -> Option<Self> {
        let (StoredType { store, space, ty }, [(tree, Since::Changes(ordinals))]) = (index, trees) else { return None };
        let (stub, ambiguous) = find(index, *tree).ok()?;
        let stretch = store.stretch((space, ty, *tree), &stub?.held, ordinals).ok()??;
        Some(Self { stretch, root: store.root(space, ty, *tree).ok()?, ambiguous })
    }

    pub fn read(self, request: RequestId, max_bytes: usize) -> Result<ToDevice> {
        let (mut batch, part) = (BatchWriter::default(), self.stretch.read(max_bytes)?);
        put_changes(&mut batch, self.root.as_ref(), self.ambiguous, part.changes.iter().map(|stored| &stored.change));
        let (batch, answered) = (batch.finish(), u32::from(!part.is_cut));
        Ok(ToDevice::Pulled { request, batch, answered, diverged: Vec::new(), rest: part.rest })
    }
}

/// Answers `request` for what `trees` lack, up to about `max_bytes`.
pub(crate) fn pull(
    index: StoredType<'_>,
    request: RequestId,
    trees: &[(TreeId, Since)],
    max_bytes: usize,
    totals: &mut Totals,
) -> Result<ToDevice> {
    let StoredType { store, space, ty } = index;
    let mut batch = BatchWriter::default();
    let (mut answered, mut diverged, mut rest) = (0, Vec::new(), None);
    for (tree, since) in trees {
        if batch.len() >= max_bytes {
            break;
        }
        let (stub, ambiguous) = find(index, *tree)?;
        match stub.map(|stub| store.changes_since((space, ty, *tree), &stub.held, since, max_bytes - batch.len())) {
            None => diverged.extend((*since != Since::Heads(Default::default())).then_some(*tree)),
            // The store has noted the damage, and the tree stays pending on the device until it is mended.
            Some(Err(error)) => tracing::warn!(%error, %tree, "cannot read a tree's history"),
            Some(Ok(lacking)) if !lacking.unknown.is_empty() => diverged.push(*tree),
            Some(Ok(lacking)) => {
                let changes = lacking.changes.iter().map(|stored| &stored.change);
                let root = if changes.clone().any(Change::is_first) { store.root(space, ty, *tree)? } else { None };
                put_changes(&mut batch, root.as_ref(), ambiguous, changes);
                if lacking.is_cut {
                    rest = lacking.rest;
                    break;
                }
            }
        }
        answered += 1;
    }
    totals.trees_served += u64::from(answered);
    Ok(ToDevice::Pulled { request, batch: batch.finish(), answered, diverged, rest })
}
