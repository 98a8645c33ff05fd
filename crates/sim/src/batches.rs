//! Writes of several changes, and the check that nobody shows a part of one.

use std::collections::BTreeMap;

use bytes::Bytes;
use instep_model::{ChangeId, Heads, SpaceId, TreeId, TypeName};
use instep_replica::{Commit, Edit, Result, Target, Written};
use instep_wire::limits::BATCH_CHANGES;

use crate::{Host, Tablet, World, app::Body};

/// The type and the payload of each edit.
pub(crate) type Contents = Vec<(TypeName, Bytes)>;

impl World {
    /// Writes one batch. Each change has so many opaque bytes, or else a little JSON.
    pub fn write_batch(&mut self, tablet: Tablet, writes: Vec<(Target, Option<usize>)>) -> Result<Vec<Written>> {
        let writes = writes.into_iter().map(|(target, bytes)| (target, self.invent(bytes))).collect();
        let ((edits, contents), time_ms) = (self.stage(tablet, writes)?, self.time_ms(tablet));
        let (commit, written) = self.call(tablet, |replica, now| replica.write(tablet.space, edits, time_ms, now))?;
        self.note_batch(tablet, commit, written, contents)
    }

    pub(crate) fn stage(&mut self, tablet: Tablet, writes: Vec<(Target, Body)>) -> Result<(Vec<Edit>, Contents)> {
        let (mut edits, mut contents) = (Vec::new(), Contents::new());
        for (target, body) in writes {
            let ty = match &target {
                Target::Create(ty) => ty.clone(),
                Target::Append { object, .. } => self.record.trees[object].ty.clone(),
                Target::After(index) => contents[*index].0.clone(),
            };
            // The disk can reach its point of crash here, which the machine's next turn finds.
            let (content, payload) = body.stage(self.replica(tablet)).inspect_err(|_| self.wake_soon(tablet.host))?;
            edits.push(Edit { target, content });
            contents.push((ty, payload));
        }
        Ok((edits, contents))
    }

    pub(crate) fn note_batch(
        &mut self,
        tablet: Tablet,
        commit: Commit,
        written: Vec<Written>,
        contents: Contents,
    ) -> Result<Vec<Written>> {
        for (written, (ty, payload)) in written.iter().zip(contents) {
            self.note_joins(tablet, written);
            self.note_write(tablet, &ty, Ok((commit, written.clone(), payload)))?;
        }
        self.note_written_together(&written);
        Ok(written)
    }

    pub(crate) fn note_written_together(&mut self, written: &[Written]) {
        for batch in split(written).into_iter().filter(|batch| batch.len() > 1) {
            let ids: Vec<_> = batch.iter().map(|written| written.change).collect();
            for id in &ids {
                _ = self.record.changes.entry(*id).and_modify(|it| it.batch = Some(ids[0]));
            }
            self.record.batches.insert(ids[0], ids);
        }
    }

    /// Records the changes that a device has added by itself, to join more heads than one change can name.
    fn note_joins(&mut self, tablet: Tablet, Written { object, parents, .. }: &Written) {
        if parents.iter().all(|id| *id == object.as_change() || self.record.changes.contains_key(id)) {
            return;
        }
        let ty = self.record.trees[object].ty.clone();
        let history =
            self.replica(tablet).history(tablet.space, *object, None, usize::MAX).expect("it was just written");
        for join in history.items.into_iter().filter(|change| change.kind.is_some() && change.size == 0) {
            self.record.add(tablet, &ty, (*object, join.id, join.parents), Some(Default::default()));
        }
    }

    /// Checks that a tablet's heads cover all of each batch or none.
    pub fn check_batches_on(&self, tablet: Tablet) {
        if !self.machines[tablet.host.0].is_corrupted() {
            self.check_batches(tablet.host, tablet.space, |tree| self.heads(tablet, tree));
        }
    }

    /// Checks the same of a node's index.
    pub fn check_batches_at(&self, node: Host, space: SpaceId) {
        let stub = |tree| self.node(node).store().stub(space, &self.record.trees[&tree].ty, tree);
        if self.machines[node.0].is_corrupted() && self.record.trees.keys().any(|tree| stub(*tree).is_err()) {
            return;
        }
        self.check_batches(node, space, |tree| stub(tree).expect("it is sound").unwrap_or_default().known);
    }

    fn check_batches(&self, host: Host, space: SpaceId, heads: impl Fn(TreeId) -> Heads) {
        let mut histories = BTreeMap::new();
        for (first, batch) in &self.record.batches {
            let mut is_shown = |id: &ChangeId| {
                let tree = self.record.changes[id].tree;
                histories.entry(tree).or_insert_with(|| self.record.history(tree, &heads(tree))).contains(id)
            };
            // Devices bring back what they hold of a restored cluster's changes, which may be a part.
            if self.record.changes[first].author.space == space && !self.record.may_be_lost(*first) {
                let shows_purge =
                    |tree: TreeId| self.record.erased.contains(&tree) && heads(tree).has(&tree.erased_head());
                let is_live =
                    |tree| !self.record.is_erased(tree) && !shows_purge(tree) && !self.has_dropped(host, tree);
                let batch = Vec::from_iter(batch.iter().filter(|id| is_live(self.record.changes[id].tree)));
                let shown = batch.iter().filter(|id| is_shown(id)).count();
                let (name, all) = (self.name(host), batch.len());
                assert!(
                    shown == 0 || shown == all,
                    "{name} shows {shown} of the {all} changes in the batch of {first:?}"
                );
            }
        }
    }
}

/// The batches of a write. Each ends with an object's last change, unless that object has too many for one.
fn split(mut rest: &[Written]) -> Vec<&[Written]> {
    let mut batches = Vec::new();
    while let Some(beyond) = rest.get(BATCH_CHANGES) {
        let last_of_others = rest[..BATCH_CHANGES].iter().rposition(|written| written.object != beyond.object);
        let (batch, later) = rest.split_at(last_of_others.map_or(BATCH_CHANGES, |at| at + 1));
        batches.push(batch);
        rest = later;
    }
    batches.push(rest);
    batches
}
