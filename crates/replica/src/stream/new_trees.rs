//! A join's frame of skipped trees: a job writes them straight into the index's runs.

use instep_model::{ChangeId, DeviceId, Heads, Root, SpaceId, TreeId};
use instep_store::{HeadsRun, LookAhead, NewTree, TreesWriter};
use instep_wire::{Told, TreeRef};

use super::{
    brief,
    steps::{Read, Ready, Step, Steps},
};
use crate::core::Core;

/// What such a job needs.
pub(super) struct NewTrees {
    writer: TreesWriter,
    index: LookAhead,
    own: DeviceId,
}

/// The tree that a step only names, with its root and its one head.
fn named(step: &Step) -> Option<(TreeId, &Root, ChangeId)> {
    match step {
        Step::Ready { tree: TreeRef::Id(id), root: Some(root), change: None, told: Told::Heads(heads), .. } => {
            Some((*id, root, heads.sole()?))
        }
        _ => None,
    }
}

/// Whether steps are mostly of such trees, and have no changes.
pub(super) fn lists_trees(steps: &[Step]) -> bool {
    let count = |count, step: &Step| {
        matches!(step, Step::Ready { change: None, .. }).then(|| count + usize::from(named(step).is_some()))
    };
    steps.iter().try_fold(0, count).is_some_and(|named| 2 * named > steps.len())
}

impl NewTrees {
    /// `None` unless the batch is worth it, and the store can take a run now.
    pub fn of(core: &mut Core, space: SpaceId, read: &Read) -> Option<Self> {
        let writer = read.lists_trees.then(|| core.store.trees_writer(read.steps.len()))??;
        Some(Self { writer, index: core.store.look_ahead(space, &read.ty)?, own: core.config.key.id() })
    }

    /// Writes the trees that the index lacks, and leaves the other steps. The device's own trees may concern its outbox.
    pub fn write(self, read: Read) -> Steps {
        let Read { steps, mut foreseen, .. } = read;
        if foreseen.is_empty() {
            foreseen = self.index.find(steps.iter().map_while(Step::prefix));
        }
        let trees = Vec::from_iter(steps.iter().zip(&foreseen).map(|(step, found)| {
            let ((id, root, head), found) = named(step).zip(found.as_ref())?;
            (found.stub().is_none() && root.author != self.own).then_some(NewTree { found, id, root, head })
        }));
        let run = self.writer.write(&Vec::from_iter(trees.iter().flatten().copied()));
        let is_left = Vec::from_iter(trees.iter().map(|tree| tree.is_none() || run.is_none()));
        let left = steps.into_iter().zip(foreseen).zip(is_left).filter_map(|(step, is_left)| is_left.then_some(step));
        let (steps, foreseen): (Vec<_>, Vec<_>) = left.unzip();
        let (steps, foreseen) = (steps.into_iter(), foreseen.into_iter());
        Steps::Ready(Ready { steps, foreseen, run: run.map(Box::new), ..Ready::default() })
    }
}

/// The steps that stand for a run which could not be installed.
pub(super) fn one_by_one(run: &HeadsRun) -> Vec<Step> {
    let step = |(at, &(tree, head)): (usize, &(TreeId, ChangeId))| match run.roots().get(at) {
        Some(root) => {
            let (root, told) = (Some(Box::new(root.clone())), Told::Heads(Heads::one(head)));
            Step::Ready { tree: TreeRef::Id(tree), root, change: None, told, is_guess: false }
        }
        None => brief::step(tree.prefix(), head),
    };
    run.trees().iter().enumerate().map(step).collect()
}
