//! One type's heads as they were at one instant, for a checker that reads many of them without holding the replica up.

use std::collections::BTreeMap;

use instep_model::{Heads, Prefix, TreeId, TypeName};
use instep_store::StubRange;

use super::Reader;
use crate::Result;

/// What [`Replica::snapshot`](crate::Replica::snapshot) has taken. Any thread can read it while the replica is open.
#[derive(Debug)]
pub struct Snapshot {
    stubs: StubRange,
    /// The heads and held heads of the objects with changes in the outbox.
    edited: BTreeMap<TreeId, (Heads, Heads)>,
}

impl Reader<'_> {
    /// A type's heads as they are now. It takes time for those in memory alone.
    pub fn snapshot(&self, ty: &TypeName) -> Snapshot {
        let outbox = self.local.outbox();
        let trees = outbox.types.get(ty).into_iter().flat_map(|overlay| &overlay.trees);
        let edited = trees.filter_map(|tree| Some((*tree, &outbox.trees.get(tree)?.overlay)));
        let edited = edited.map(|(tree, overlay)| (tree, (overlay.heads.clone(), overlay.held.clone()))).collect();
        Snapshot { stubs: self.core.store.stub_range(self.local.id(), ty, (Prefix::MIN, Prefix::MAX)), edited }
    }
}

impl Snapshot {
    /// The heads and held heads of `objects`, which ascend. An object that the replica lacked has none.
    pub fn heads(&self, objects: &[TreeId]) -> Result<Vec<(Heads, Heads)>> {
        let (mut all, mut at) = (vec![Default::default(); objects.len()], 0);
        self.stubs.visit(objects.iter().map(|id| id.prefix()..=id.prefix()), |stub| {
            at += objects[at..].iter().take_while(|id| **id < stub.id).count();
            if objects.get(at) == Some(&stub.id) {
                all[at] = (stub.known, stub.held.heads);
            }
        })?;
        if let Some((first, last)) = objects.first().zip(objects.last()).filter(|(first, last)| first <= last) {
            for (id, heads) in self.edited.range(first..=last) {
                if let Ok(at) = objects.binary_search(id) {
                    all[at] = heads.clone();
                }
            }
        }
        Ok(all)
    }
}
