//! Showing what colleagues have shared: each object as its author's changes leave it, whatever else the device holds.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, Heads, Json, Kind, Mark, Operation, Operations, Replayable, SpaceId, TreeId, TypeName,
    merge_patch, parse_patch, replay_order,
};
use instep_wire::{Now, Record, bundle::StatementId};

use super::Replica;
use crate::{Proposal, Result, pouch::Pouch};

/// A shared or a held change, with its patch if it has one.
struct Step {
    id: ChangeId,
    parents: Heads,
    time_ms: u64,
    kind: Kind,
    mark: Option<Mark>,
    operation: Option<Operation>,
    patch: Option<Bytes>,
}

impl Step {
    fn of(change: &Change, patch: Option<Bytes>) -> Self {
        let (id, parents, mark) = (change.id(), change.parents.clone(), change.mark.clone());
        Self { id, parents, time_ms: change.time_ms, kind: change.kind, mark, operation: change.operation(), patch }
    }
}

fn in_replay_order(steps: &[Step]) -> impl Iterator<Item = &Step> {
    let replayable = steps.iter().map(|Step { id, parents, operation, mark, .. }| Replayable {
        id: *id,
        parents,
        operation: *operation,
        has_name: matches!(mark, Some(Mark::Name(_))),
    });
    replay_order(replayable, &Operations::default()).into_iter().map(|at| &steps[at])
}

fn read_steps(
    pouch: &Pouch,
    id: &StatementId,
    is_asked: impl Fn(&TypeName) -> bool,
) -> Result<Vec<(TypeName, TreeId, Step)>> {
    let step = |(Record { ty, change, .. }, at): (&Record, u64)| {
        let patch = (change.kind == Kind::Patch).then(|| pouch.payload(id, change, at)).transpose()?;
        Ok((ty.clone(), change.tree(), Step::of(change, patch)))
    };
    pouch.statement(id)?.changes().filter(|(record, _)| is_asked(&record.ty)).map(step).collect()
}

impl Replica {
    /// What colleagues have shared and is not known to be saved, by object and author, in the order of arrival.
    pub fn proposals(&mut self, space: SpaceId, only: Option<&TypeName>, now: Now) -> Result<Vec<Proposal>> {
        let (pouch, core, _) = self.swept_pouch(space, now)?;
        let is_asked = |ty: &TypeName| only.is_none_or(|only| only.plain_str() == ty.plain_str());
        let outlines = pouch.kept.values().flat_map(|kept| &kept.changes);
        let started = HashSet::<_>::from_iter(outlines.filter(|it| it.is_first()).map(|it| (it.ty.clone(), it.tree)));
        let (mut drafts, mut places, mut seen, mut damaged) = (Vec::new(), BTreeMap::new(), HashSet::new(), Vec::new());
        for (number, kept) in &pouch.kept {
            if kept.author == core.config.key.id() || !kept.changes.iter().any(|it| is_asked(&it.ty)) {
                continue;
            }
            let Ok(steps) = read_steps(pouch, &kept.id, is_asked).inspect_err(|_| damaged.push(*number)) else {
                continue;
            };
            for (ty, object, step) in steps {
                // Only a root proves an object's type, and the author's rights were checked for that type.
                let has_type =
                    started.contains(&(ty.clone(), object)) || core.store.stub(space, &ty, object)?.is_some();
                if has_type && seen.insert(step.id) {
                    let place = *places.entry((object, kept.author)).or_insert(drafts.len());
                    if place == drafts.len() {
                        drafts.push((Proposal::new(object, ty.plain(), kept.author), Vec::new()));
                    }
                    drafts[place].1.push(step);
                }
            }
        }
        for number in damaged {
            pouch.remove(core, number);
        }
        Ok(drafts.into_iter().map(|(proposal, steps)| self.filled_in(space, proposal, steps)).collect())
    }

    fn filled_in(&self, space: SpaceId, mut proposal: Proposal, mut steps: Vec<Step>) -> Proposal {
        for step in in_replay_order(&steps) {
            proposal.changes.push(step.id);
            proposal.time_ms = step.time_ms;
            proposal.deleted |= step.kind == Kind::Tombstone;
            if step.kind == Kind::Opaque {
                proposal.bytes = Some(step.id);
            }
            if let Some(Mark::Name(name)) = &step.mark {
                proposal.name = Some(name.to_string());
            }
        }
        let Some(mut value) = self.base_of(space, proposal.object, &mut steps) else { return proposal };
        let mut operations = Operations::default();
        for step in in_replay_order(&steps) {
            let is_repeat = step.operation.is_some_and(|it| operations.note(it.id));
            if let Some(patch) = step.patch.as_ref().filter(|_| !is_repeat).and_then(|patch| parse_patch(patch).ok()) {
                merge_patch(&mut value, patch);
            }
        }
        proposal.value = Some(if proposal.deleted { Json::Null } else { value });
        proposal
    }

    /// The value on which the `steps` are to be replayed, unless the device lacks a change that they follow. If the held value
    /// will not do, it adds those changes to them.
    fn base_of(&self, space: SpaceId, object: TreeId, steps: &mut Vec<Step>) -> Option<Json> {
        let own = HashSet::<_>::from_iter(steps.iter().map(|it| it.id).chain([object.as_change()]));
        let parents = steps.iter().flat_map(|it| it.parents.iter().copied());
        let mut needed = HashSet::<_>::from_iter(parents.filter(|parent| !own.contains(parent)));
        if needed.is_empty() {
            return Some(Json::Null);
        }
        let held = self.object(space, object).ok()?;
        let follows_all =
            |step: &Step| step.parents == held.entry.held_heads || step.parents.iter().all(|it| own.contains(it));
        if steps.iter().all(|step| follows_all(step) && step.mark.is_none() && !step.parents.has(&object.as_change())) {
            return Some(held.value);
        }
        let (mut history, mut after) = (Vec::new(), None);
        loop {
            let page = self.history(space, object, after, 1024).ok()?;
            history.extend(page.items);
            let Some(next) = page.next else { break };
            after = Some(next);
        }
        for change in history.into_iter().rev() {
            let Some(kind) = change.kind.filter(|_| needed.remove(&change.id)) else { continue };
            needed.extend(change.parents.iter().filter(|parent| !own.contains(*parent)));
            let patch = (kind == Kind::Patch).then(|| self.payload(space, object, change.id)?.into_bytes());
            let operation = change.operation.map(|id| Operation { id, time_ms: change.time_ms });
            let (id, parents, time_ms, mark) = (change.id, change.parents, change.time_ms, change.mark);
            steps.push(Step { id, parents, time_ms, kind, mark, operation, patch: patch.transpose().ok()? });
        }
        needed.is_empty().then_some(Json::Null)
    }
}
