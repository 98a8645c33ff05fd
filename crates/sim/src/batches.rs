//! Writes of several changes, and the check that nobody shows a part of one.

use std::collections::BTreeMap;

use instep_model::{ChangeId, Heads, SpaceId, TreeId};
use instep_replica::{Edit, Result, Target, Written};
use instep_wire::limits::BATCH_CHANGES;

use crate::{Host, Tablet, World};

impl World {
    /// Writes one batch. Each change has so many opaque bytes, or else a little JSON.
    pub fn write_batch(&mut self, tablet: Tablet, writes: Vec<(Target, Option<usize>)>) -> Result<Vec<Written>> {
        let (mut types, mut bodies, time_ms) = (Vec::new(), Vec::new(), self.time_ms(tablet));
        for (target, bytes) in writes {
            types.push(match &target {
                Target::Create(ty) => ty.clone(),
                Target::Append { object, .. } => self.record.trees[object].ty.clone(),
                Target::After(index) => Clone::clone(&types[*index]),
            });
            bodies.push((target, self.invent(bytes)));
        }
        let (commit, written, payloads) = self.call(tablet, |replica, now| {
            let stage = |(target, body): (Target, crate::app::Body)| {
                body.stage(replica).map(|(content, payload)| (Edit { target, content }, payload))
            };
            let (edits, payloads): (Vec<_>, Vec<_>) = bodies.into_iter().map(stage).collect::<Result<_>>()?;
            replica.write(tablet.space, edits, time_ms, now).map(|(commit, written)| (commit, written, payloads))
        })?;
        for ((written, ty), payload) in written.iter().zip(&types).zip(payloads) {
            self.note_joins(tablet, written);
            self.note_write(tablet, ty, Ok((commit, written.clone(), payload)))?;
        }
        for batch in written.chunks(BATCH_CHANGES).filter(|batch| batch.len() > 1) {
            let ids: Vec<_> = batch.iter().map(|written| written.change).collect();
            ids.iter().for_each(|id| _ = self.record.changes.entry(*id).and_modify(|it| it.batch = Some(ids[0])));
            self.record.batches.insert(ids[0], ids);
        }
        Ok(written)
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
        if !self.machines[tablet.host.0].corrupted {
            self.check_batches(tablet.host, tablet.space, |tree| self.heads(tablet, tree));
        }
    }

    /// Checks the same of a node's index.
    pub fn check_batches_at(&self, node: Host, space: SpaceId) {
        let stub = |tree| self.node(node).store().stub(space, &self.record.trees[&tree].ty, tree);
        if self.machines[node.0].corrupted && self.record.trees.keys().any(|tree| stub(*tree).is_err()) {
            return;
        }
        self.check_batches(node, space, |tree| stub(tree).expect("it is sound").unwrap_or_default().known);
    }

    fn check_batches(&self, host: Host, space: SpaceId, heads: impl Fn(TreeId) -> Heads) {
        // Devices bring back what they hold of a restored cluster's changes, which may be a part.
        if self.record.cluster_restored {
            return;
        }
        let mut histories = BTreeMap::new();
        for (first, batch) in &self.record.batches {
            let mut is_shown = |id: &ChangeId| {
                let tree = self.record.changes[id].tree;
                histories.entry(tree).or_insert_with(|| self.record.history(tree, &heads(tree))).contains(id)
            };
            if self.record.changes[first].author.space == space {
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
