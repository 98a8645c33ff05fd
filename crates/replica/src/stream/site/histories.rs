//! Pulling a history that does not fit in one answer, from a sender whose order is not believed.
//!
//! Only the ancestors of a proven head may be stored, and the oldest changes come first. So they wait here until the heads
//! have come too, and each further pull goes on from them.

use std::collections::BTreeMap;

use foldhash::HashSet;
use instep_model::{Change, Heads, Payload, TreeId, TypeName};
use instep_store::Stub;
use instep_wire::TreeRef;

use crate::{Result, core::Core, stream::steps::Step, trees::Trees};

/// What may wait in all: about 100,000 small changes.
const BYTES: usize = 48 << 20;
/// What a change takes in memory, besides its payload.
const CHANGE_BYTES: usize = 320;
/// The most heads that a pull names.
const HEADS: usize = 2048;

#[derive(Debug)]
struct Beginning {
    ty: TypeName,
    /// The held heads that it goes on from, and the heads that it leads to.
    from: Heads,
    to: Heads,
    steps: Vec<Step>,
    bytes: usize,
}

#[derive(Debug, Default)]
pub(in crate::stream) struct Histories(BTreeMap<TreeId, Beginning>);

impl Histories {
    /// The heads to pull a tree from, if some of its changes wait.
    pub fn reached(&self, stub: &Stub) -> Option<Heads> {
        self.0.get(&stub.id).filter(|it| it.from == stub.held.heads).map(|it| it.to.clone())
    }

    /// Puts what has waited ahead of each tree's changes in the `steps` of a pull. Keeps those of the last tree if they end short of
    /// its heads. Gives `None` if too much would wait.
    pub fn complete(
        &mut self,
        core: &Core,
        trees: &Trees,
        ty: &TypeName,
        steps: Vec<Step>,
    ) -> Result<Option<Vec<Step>>> {
        let pending = |ty: &TypeName, tree| {
            Ok(trees.look_up(core, ty, TreeRef::Id(tree))?.filter(|stub| !stub.is_present() && trees.wants(ty, tree)))
        };
        self.0.retain(|tree, it| {
            pending(&it.ty, *tree).is_ok_and(|stub| stub.is_some_and(|stub| stub.held.heads == it.from))
        });
        let (mut whole, mut last) = (Vec::with_capacity(steps.len()), None);
        for step in steps {
            let tree = step.change().map(Change::tree);
            if let Some(tree) = tree.filter(|tree| last.is_none_or(|(last, _)| last != *tree)) {
                last = Some((tree, whole.len()));
                whole.extend(self.0.remove(&tree).into_iter().flat_map(|beginning| beginning.steps));
            }
            whole.push(step);
        }
        let Some((tree, start)) = last else { return Ok(Some(whole)) };
        let stub: Result<Option<Stub>> = pending(ty, tree);
        let Some(stub) = stub? else { return Ok(Some(whole)) };
        let changes = || whole[start..].iter().filter_map(Step::change);
        let mut lacked = HashSet::from_iter(stub.known.difference(&stub.held.heads));
        if changes().any(|change| lacked.remove(&change.id()) && lacked.is_empty()) {
            return Ok(Some(whole));
        }
        let mut to = stub.held.heads.clone();
        changes().for_each(|change| to.advance(change));
        let bytes = changes()
            .map(|it| CHANGE_BYTES + if let Payload::Inline(bytes) = &it.payload { bytes.len() } else { 0 })
            .sum();
        let has_room = to.len() <= HEADS && self.0.values().map(|it| it.bytes).sum::<usize>() + bytes <= BYTES;
        self.0.insert(
            tree,
            Beginning { ty: ty.clone(), from: stub.held.heads, to, steps: whole.split_off(start), bytes },
        );
        Ok(has_room.then_some(whole))
    }
}
