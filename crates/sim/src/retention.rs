//! The operator's rules of retention and runs of `cluster expire`, and the checks of what has expired.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{ChangeId, Extension, Kind, Root, SpaceId, TreeId, TypeName, codec::Reader};
use instep_rules::PeriodWatch;

use crate::{Host, Tablet, World, app::type_name, record::Record, world::OPERATOR};

/// One that the operator has signed.
#[derive(Debug)]
pub(crate) struct Cutoff {
    pub(crate) space: SpaceId,
    /// The latest period that it deletes.
    last: TypeName,
    change: ChangeId,
    /// The devices that have been sent it ahead of their feeds.
    looked_up_by: BTreeSet<Host>,
}

impl Record {
    /// The first cutoff that the operator has signed for a tree, saved or not.
    pub(crate) fn cutoff_of(&self, tree: TreeId) -> Option<ChangeId> {
        self.cutoffs_of(tree).next().map(|cutoff| cutoff.change)
    }

    fn cutoffs_of(&self, tree: TreeId) -> impl Iterator<Item = &Cutoff> {
        let tree = &self.trees[&tree];
        self.cutoffs.iter().filter(|it| it.space == tree.space && it.last.plain() <= tree.ty && tree.ty <= it.last)
    }

    /// Notes the cutoffs among the `records` with which a node answers a device's look-up.
    pub(crate) fn note_looked_up(&mut self, device: Host, records: &[u8]) {
        for cutoff in &mut self.cutoffs {
            let input = &mut Reader::new(records);
            let mut found = std::iter::from_fn(|| instep_wire::Record::decode(input, cutoff.space).ok());
            cutoff.looked_up_by.extend(found.any(|record| record.change.id() == cutoff.change).then_some(device));
        }
    }
}

impl World {
    /// What a clock that is right shows, in milliseconds since 1970.
    pub fn true_time_ms(&self) -> u64 {
        self.time_ms(OPERATOR)
    }

    /// Starts to set a type's retention, or to lift it. Returns the change that does so.
    pub fn retain(&mut self, space: SpaceId, ty: &str, keep: Option<Duration>, even_if_edited: bool) -> ChangeId {
        let (ty, keep_ms) = (type_name(ty), keep.map(|keep| keep.as_millis() as u64));
        let retention = self.edited_members(space).retention(&ty).clone();
        if retention.rule().is_none() {
            let mut counts = BTreeSet::new();
            for store in self.owners_that_serve(space).map(|owner| self.node(owner).store()) {
                counts.extend(store.periods(space, &ty).map(|it| (it.period_end_ms(), store.summary(space, it).trees)));
            }
            // The command sees all that is saved, where one owner may lag. A period's highest count comes last.
            self.record.watches.insert((space, ty.clone()), PeriodWatch::before_rule(counts));
        }
        self.extend(space, &retention.edit(&ty, keep_ms, even_if_edited, self.true_time_ms()))
    }

    fn owners_that_serve(&self, space: SpaceId) -> impl Iterator<Item = Host> {
        let serves =
            move |node: &Host| self.try_node(*node).and_then(|it| it.space(space)).is_some_and(|it| it.serving);
        self.owners(space).into_iter().filter(serves)
    }

    /// Does what `cluster expire` does, if an owner serves the space. Returns the changes that it has begun to offer.
    pub fn expire(&mut self, space: SpaceId) -> Vec<ChangeId> {
        let Some(owner) = self.owners_that_serve(space).next() else { return Vec::new() };
        let (now_ms, mut changes) = (self.true_time_ms(), Vec::new());
        for (ty, retention) in self.edited_members(space).retentions() {
            let store = self.node(owner).store();
            let periods = store.periods(space, ty).filter(|period| !retention.has_expired(period));
            let state = |it: &TypeName| (it.period_end_ms(), store.digest(space, it), store.summary(space, it).trees);
            let states = Vec::from_iter(periods.map(state));
            let expiry = self.record.watches.entry((space, ty.clone())).or_default().look(retention, states, now_ms);
            let Some(edit) = expiry.edit(ty, retention, now_ms) else { continue };
            let change = self.extend(space, &edit);
            let last = expiry.expiring.last().map(|end_ms| ty.in_period(*end_ms));
            self.record.cutoffs.extend(last.map(|last| Cutoff { space, last, change, looked_up_by: BTreeSet::new() }));
            changes.push(change);
        }
        changes
    }

    pub(crate) fn extend(&mut self, space: SpaceId, edit: &Extension) -> ChangeId {
        let id = self.change_members(OPERATOR, space, Kind::Extension, edit.payload());
        self.trace(OPERATOR, format_args!("EDIT {id:?} in {space:?}: {edit:?}"));
        id
    }

    /// Whether a saved cutoff covers an object.
    pub fn has_expired(&self, object: TreeId) -> bool {
        self.record.cutoff_of(object).is_some_and(|cutoff| self.is_saved(cutoff))
    }

    /// Whether a running node or device knows of a cutoff that the operator has signed for a tree.
    pub(crate) fn has_dropped(&self, host: impl Into<Host>, id: TreeId) -> bool {
        let (host, tree) = (host.into(), &self.record.trees[&id]);
        let on_node = || Some(self.try_node(host)?.store().is_type_dead(tree.space, &tree.ty));
        let on_device = || Some(self.try_replica(host)?.members(tree.space).ok()?.has_expired(&tree.ty));
        self.record.cutoff_of(id).is_some() && on_node().or_else(on_device) == Some(true)
    }

    /// Notes what a device that is going down has rightly dropped. Damage or a full disk can make it forget why.
    pub(crate) fn remember_expired(&mut self, host: Host) {
        let dropped = Vec::from_iter(self.record.trees.keys().copied().filter(|id| self.has_dropped(host, *id)));
        for id in dropped {
            if let Some(app) = self.apps.get_mut(&Tablet { host, space: self.record.trees[&id].space }) {
                app.expired.insert(id);
            }
        }
    }

    /// Follows a `device` that offers a change without those of its batch that it knows to have expired.
    pub(crate) fn take_expired_out_of_batch(&mut self, change: ChangeId, device: Host) {
        let first = self.record.changes[&change].batch.filter(|_| !self.record.cutoffs.is_empty());
        let batch = first.and_then(|first| self.record.batches.get(&first)).into_iter().flatten().copied();
        let has_looked_up = |tree| self.record.cutoffs_of(tree).any(|cutoff| cutoff.looked_up_by.contains(&device));
        let has_expired = |tree| self.has_dropped(device, tree) || has_looked_up(tree);
        let expired = Vec::from_iter(batch.filter(|id| has_expired(self.record.changes[id].tree)));
        self.record.left_out.extend(expired);
    }

    /// Whether a change is to a named object, and the operator has given its type retention.
    pub(crate) fn is_named_under_retention(&self, change: ChangeId) -> bool {
        let id = self.record.changes[&change].tree;
        let tree = &self.record.trees[&id];
        self.record.roots.get(&id).is_some_and(|root| root.author == Root::NO_AUTHOR)
            && self.edited_members(tree.space).retention(&tree.ty).has_periods()
    }

    /// Waits until no owner or box has a byte of an object that has expired.
    #[track_caller]
    pub fn wait_until_expired_are_freed(&mut self) {
        for space in BTreeSet::from_iter(self.record.cutoffs.iter().map(|cutoff| cutoff.space)) {
            self.wait_until_freed(&[&self.owners(space)[..], &self.boxes_of(space)].concat(), space);
        }
    }

    /// A tablet lacks an object whose cutoff is among the first `count` changes that were saved.
    pub(crate) fn check_has_expired(&self, tablet: Tablet, object: TreeId, count: usize) {
        let cutoff = self.record.cutoff_of(object).filter(|cutoff| !self.record.may_be_lost(*cutoff));
        let place = cutoff.and_then(|cutoff| self.record.changes[&cutoff].saved);
        assert!(
            place.is_none_or(|place| place >= count) || self.heads(tablet, object).is_empty(),
            "{} shows {object:?}, which had expired before a sync that has ended",
            self.name(tablet)
        );
    }
}
