//! The world's own account of what was written and what was called saved. It takes nothing from the product's digests.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use instep_model::{ChangeId, Heads, Role, Root, Signature, SpaceId, TreeId, TypeName};
use instep_rules::PeriodWatch;
use instep_wire::Now;

use crate::{Host, Tablet, keyed::Slot, retention::Cutoff};

/// One change that somebody made.
#[derive(Debug)]
pub(crate) struct Written {
    pub(crate) author: Tablet,
    pub(crate) tree: TreeId,
    pub(crate) parents: Heads,
    /// `None` for a membership edit or a purge.
    pub(crate) payload: Option<Bytes>,
    /// How many changes were saved when it was made.
    pub(crate) saved_before: usize,
    /// How often the cluster had been restored then.
    restores_before: usize,
    /// Its author was told that it is durable, so it has to end up saved or refused.
    pub(crate) required: bool,
    /// Learnt when it is first offered.
    pub(crate) signature: Option<Signature>,
    /// Its author's right to write was known to be gone when it was first offered, after this many role changes.
    pub(crate) forbidden_at: Option<usize>,
    /// Its place in [`Record::saved`].
    pub(crate) saved: Option<usize>,
    /// Whether a node has told a device so, if it has a large payload.
    pub(crate) has_verdict: bool,
    /// Its key in [`Record::batches`].
    pub(crate) batch: Option<ChangeId>,
}

#[derive(Debug)]
pub(crate) struct Tree {
    pub(crate) space: SpaceId,
    /// With its period, once that has been seen.
    pub(crate) ty: TypeName,
    pub(crate) changes: Vec<ChangeId>,
}

#[derive(Debug, Default)]
pub(crate) struct Record {
    /// The bytes that the simulator itself has copied into a file of a node's cache. They may be another space's.
    pub copied_into_caches: BTreeMap<(Host, String), Vec<u8>>,
    pub(crate) changes: BTreeMap<ChangeId, Written>,
    /// The same by author.
    authored: BTreeMap<Tablet, Vec<ChangeId>>,
    pub(crate) trees: BTreeMap<TreeId, Tree>,
    /// The changes that were written together, by the first of them.
    pub(crate) batches: BTreeMap<ChangeId, Vec<ChangeId>>,
    /// How many keys of writes have been made up.
    pub(crate) keys: usize,
    /// The changes of keyed writes.
    pub(crate) slots: BTreeMap<ChangeId, Slot>,
    pub(crate) keyed_objects: BTreeMap<Slot, TreeId>,
    /// The repeats of keyed writes that lie in another period than their originals.
    pub(crate) second_objects: BTreeSet<ChangeId>,
    /// The changes that a node has called saved or shown, in that order.
    pub(crate) saved: Vec<ChangeId>,
    /// When each of those was first known to be saved.
    pub(crate) saved_at: Vec<Now>,
    /// Each tablet's roles, oldest first, with the membership changes that gave them.
    pub(crate) roles: BTreeMap<Tablet, Vec<(ChangeId, Option<Role>)>>,
    /// For each of those changes, the only private types that it lets the tablet read.
    pub(crate) readable: BTreeMap<Tablet, Vec<crate::privacy::Reading>>,
    /// The changes to objects of private types.
    pub(crate) private_changes: Vec<ChangeId>,
    /// The tablets that have had a grant by type, with the types that all such grants have let them write.
    pub(crate) limited: BTreeMap<Tablet, BTreeSet<TypeName>>,
    /// The named objects that have been put.
    pub(crate) puts: BTreeSet<TreeId>,
    /// The changes with which the operator has deleted spaces.
    pub(crate) deletions: BTreeMap<SpaceId, ChangeId>,
    /// The trees that it has begun to erase.
    pub(crate) erased: BTreeSet<TreeId>,
    /// Those of the trees whose first changes have been offered.
    pub(crate) roots: BTreeMap<TreeId, Root>,
    pub(crate) cutoffs: Vec<Cutoff>,
    /// The expired changes without which their batches have been offered.
    pub(crate) left_out: BTreeSet<ChangeId>,
    /// What the operator has seen of each type's periods.
    pub(crate) watches: BTreeMap<(SpaceId, TypeName), PeriodWatch>,
    /// The first value that any device showed for these held heads.
    pub(crate) values: BTreeMap<Vec<ChangeId>, (bool, instep_model::Json)>,
    /// The one node that has lost data and is not yet known to have it back.
    pub(crate) lossy_node: Option<Host>,
    /// How often the whole cluster has gone back to a backup.
    restores: usize,
    /// The operator has forgotten edits of the members that a restore has lost, so that they are no longer one line.
    pub(crate) has_forked_members: bool,
    /// When a space was last seen closed.
    pub(crate) closed_at: Now,
    /// Nodes from before a rebuild may not have heard of it, and so may still save and answer.
    pub(crate) has_old_nodes: bool,
    /// The changes whose authors have been told that their refusal is final, and have not retried them since.
    pub(crate) refused: BTreeSet<ChangeId>,
    /// The tablets that have subscribed since the last such restore.
    pub(crate) resubscribed: BTreeSet<Tablet>,
}

impl Record {
    pub(crate) fn add(
        &mut self,
        author: Tablet,
        ty: &TypeName,
        (tree, id, parents): (TreeId, ChangeId, Heads),
        payload: Option<Bytes>,
    ) -> &mut Written {
        self.changes.entry(id).or_insert_with(|| {
            let new_tree = || Tree { space: author.space, ty: ty.clone(), changes: Vec::new() };
            self.trees.entry(tree).or_insert_with(new_tree).changes.push(id);
            self.authored.entry(author).or_default().push(id);
            self.private_changes.extend(ty.is_private().then_some(id));
            let saved_before = self.saved.len();
            let (required, signature, forbidden_at, saved, has_verdict, batch) = Default::default();
            Written {
                author,
                tree,
                parents,
                payload,
                saved_before,
                restores_before: self.restores - usize::from(self.has_old_nodes),
                required,
                signature,
                forbidden_at,
                saved,
                has_verdict,
                batch,
            }
        })
    }

    /// Takes the period that a tree's root has turned out to have. Its author chose that.
    pub(crate) fn note_period(&mut self, tree: TreeId, period: &TypeName) {
        if let Some(tree) = self.trees.get_mut(&tree).filter(|tree| tree.ty == period.plain()) {
            tree.ty = period.clone();
        }
    }

    /// `heads` and all their ancestors but the root. Panics if one of them is not a change of `tree`.
    pub(crate) fn history(&self, tree: TreeId, heads: &[ChangeId]) -> BTreeSet<ChangeId> {
        let (mut history, mut next) = (BTreeSet::new(), heads.to_vec());
        while let Some(id) = next.pop() {
            if id != tree.as_change() && history.insert(id) {
                let change = self.changes.get(&id).filter(|change| change.tree == tree);
                next.extend(change.unwrap_or_else(|| panic!("nobody wrote {id:?} to {tree:?}")).parents.iter());
            }
        }
        // A purge covers all, even what comes after it.
        if self.erased.contains(&tree) && history.contains(&tree.erased_head()) {
            history.extend(&self.trees[&tree].changes);
        }
        history
    }

    /// Whether a tree's purge is saved.
    pub(crate) fn is_erased(&self, tree: TreeId) -> bool {
        self.erased.contains(&tree) && self.changes[&tree.erased_head()].saved.is_some()
    }

    /// The heads of a tree's saved changes.
    pub(crate) fn saved_heads(&self, tree: TreeId) -> Heads {
        if self.is_erased(tree) {
            return Heads::one(tree.erased_head());
        }
        let saved = self.trees[&tree].changes.iter().filter(|id| self.changes[id].saved.is_some());
        let parents: BTreeSet<_> = saved.clone().flat_map(|id| self.changes[id].parents.iter()).collect();
        saved.filter(|id| !parents.contains(id)).copied().collect()
    }

    /// Notes that a change is saved, and so are its batch and their ancestors. Returns those for which that is news.
    pub(crate) fn save(&mut self, id: ChangeId) -> Vec<ChangeId> {
        let (known, mut next, mut batches) = (self.saved.len(), vec![id], BTreeSet::new());
        while let Some(id) = next.pop() {
            if let Some(change) = self.changes.get_mut(&id).filter(|change| change.saved.is_none()) {
                change.saved = Some(self.saved.len());
                self.saved.push(id);
                next.extend(change.parents.iter());
                let batch = change.batch.filter(|first| batches.insert(*first)).and_then(|it| self.batches.get(&it));
                // Its device may have dropped those of dead trees.
                let is_dropped = |id| self.is_erased(self.changes[id].tree) || self.left_out.contains(id);
                next.extend(batch.into_iter().flatten().filter(|id| !is_dropped(*id)));
            }
        }
        self.saved[known..].to_vec()
    }

    /// The changes whose authors were told that they are durable, and that are not saved.
    pub(crate) fn owed(&self) -> impl Iterator<Item = (&ChangeId, &Written)> {
        self.changes.iter().filter(|(_, change)| change.required && change.saved.is_none())
    }

    pub(crate) fn roles_of(&self, tablet: Tablet) -> &[(ChangeId, Option<Role>)] {
        self.roles.get(&tablet).map_or(&[], Vec::as_slice)
    }

    /// The role that the operator last asked for, saved or not.
    pub(crate) fn role(&self, tablet: Tablet) -> Option<Role> {
        self.roles_of(tablet).last()?.1
    }

    /// If the tablet has less than `role`, how many changes had been saved when that became certain.
    pub(crate) fn lacks_since(&self, tablet: Tablet, role: Role) -> Option<usize> {
        match self.roles_of(tablet).last() {
            None => Some(0),
            Some((change, given)) => self.changes[change].saved.filter(|_| *given < Some(role)).map(|place| place + 1),
        }
    }

    /// Whether the tablet has been a writer from before it made `change` until now.
    pub(crate) fn was_always_allowed(&self, change: &Written) -> bool {
        let roles = self.roles_of(change.author);
        roles.iter().all(|(_, role)| *role >= Some(Role::Writer))
            && self.is_within_limits(change)
            && roles.first().is_some_and(|(grant, _)| self.follows(change, *grant))
    }

    /// Whether the tablet's last grant allows `change`, and was saved before that was made.
    pub(crate) fn is_allowed_now(&self, change: &Written) -> bool {
        let last = self.roles_of(change.author).last();
        last.is_some_and(|(grant, role)| *role >= Some(Role::Writer) && self.follows(change, *grant))
            && self.is_within_limits(change)
    }

    pub(crate) fn follows(&self, change: &Written, earlier: ChangeId) -> bool {
        self.changes[&earlier].saved.is_some_and(|place| place < change.saved_before)
    }

    /// Whether no grant by type can stand in the way of a change, or of anything else that its author has written.
    fn is_within_limits(&self, change: &Written) -> bool {
        self.limited.get(&change.author).is_none_or(|types| {
            let is_free = |written: &Written| types.contains(&self.trees[&written.tree].ty.plain());
            // A first put stands alone, so its refusal takes nothing with it.
            let is_lone_put = |it: &Written| it.batch.is_none() && self.puts.contains(&it.tree);
            let mut own = self.authored[&change.author].iter().map(|id| &self.changes[id]);
            is_free(change) && own.all(|written| is_free(written) || is_lone_put(written))
        })
    }

    /// Notes that the whole cluster goes back to a backup.
    pub(crate) fn note_restore(&mut self) {
        self.restores += 1;
        self.resubscribed.clear();
    }

    pub(crate) fn is_restored(&self) -> bool {
        self.restores > 0
    }

    /// Whether the cluster has been restored since a change was made. Every promise holds again for later ones.
    pub(crate) fn may_be_lost(&self, change: ChangeId) -> bool {
        self.changes[&change].restores_before < self.restores
    }

    /// Whether a change may be lost, or goes with one that may.
    pub(crate) fn may_lack_support(&self, change: ChangeId) -> bool {
        self.support_of(change).into_iter().any(|id| self.may_be_lost(id))
    }

    /// A change, and all that it goes with: as their descendant, or through a batch.
    pub(crate) fn support_of(&self, change: ChangeId) -> BTreeSet<ChangeId> {
        let (mut met, mut next) = (BTreeSet::new(), vec![change]);
        while let Some(id) = next.pop() {
            if let Some(written) = self.changes.get(&id).filter(|_| met.insert(id)) {
                next.extend(written.parents.iter());
                next.extend(written.batch.and_then(|first| self.batches.get(&first)).into_iter().flatten());
            }
        }
        met
    }

    /// Stops requiring a device's unsaved writes, because its disk has lost them.
    pub(crate) fn excuse(&mut self, host: Host) {
        for change in self.changes.values_mut().filter(|change| change.author.host == host) {
            change.required = false;
        }
    }
}
