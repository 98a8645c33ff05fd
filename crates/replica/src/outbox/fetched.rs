//! Changes that were fetched ahead of the feed. They wait in the outbox, as saved ones, until the index covers them.
//!
//! `journal/fetching-ahead.md` shows why that never takes an object backwards.

use foldhash::HashSet;
use instep_model::{ChangeId, Heads, TreeId, TypeName};
use instep_store::{Fit, Stub};
use instep_wire::{PayloadKey, Record, TreeRef};

use super::{
    Lane, Local, Outbox, Queued,
    marks::{FETCHED, encode_tagged, split_tag},
    put_record,
};
use crate::{Result, core::Core, meta::undamaged};

/// A node's heads of one tree, and the changes up to those that the device lacked. Their signatures are checked.
#[derive(Debug)]
pub(crate) struct Fetched {
    pub ty: TypeName,
    pub tree: TreeId,
    pub heads: Heads,
    pub records: Vec<Record>,
}

/// What has become of a [`Fetched`].
#[derive(Debug)]
pub(crate) enum Uptake {
    /// What is shown covers its heads, once the open commit has succeeded.
    Covered,
    /// It can be stored once these are on the disk.
    NeedsPayloads(Vec<PayloadKey>),
    /// It has to wait for a verdict, or for the grant of an author.
    NotYet,
    /// It is left to the feed.
    Unfit,
}

impl Outbox {
    /// Whether any change is here because it was fetched.
    pub fn has_fetched(&self) -> bool {
        self.fetched > 0
    }
}

impl Local {
    /// The heads of all that the device has of a tree from the cluster.
    pub fn received_heads(&self, tree: TreeId, stub: Option<Stub>) -> Heads {
        let mut heads = stub.map(|stub| stub.held.heads).unwrap_or_default();
        for (_, queued) in self.outbox.of_tree(tree).filter(|(_, queued)| queued.is_fetched && queued.overlaid) {
            heads.replace(&queued.parents, queued.id);
        }
        heads
    }

    /// Whether a tree's readable history has all these changes.
    pub fn holds(&self, core: &Core, tree: TreeId, changes: &Heads) -> Result<bool> {
        let (ty, stub) = self.locate(core, tree)?;
        let is_at_hand = |id: &ChangeId| self.outbox.find(id).is_some_and(|(_, queued)| queued.overlaid);
        let sought = Vec::from_iter(changes.iter().copied().filter(|id| !is_at_hand(id)));
        let missing = undamaged(core.store.missing(self.id, &ty, tree, &stub.unwrap_or_default().held, &sought))?;
        Ok(missing.is_some_and(|missing| missing.is_empty()))
    }

    /// Has the fetched changes wait for a barrier of a new subscription. Only if the index lacks one after that has a restore
    /// lost it, and only then is it offered: the device may have no right to write.
    pub fn expect_fetched(&mut self) {
        let changes = self.outbox.changes.iter_mut().rev().filter(|(_, queued)| queued.is_fetched);
        let newest_first = Vec::from_iter(changes.take(self.outbox.fetched));
        for (seq, queued) in newest_first.into_iter().rev() {
            queued.may_be_lost = true;
            self.newly_saved.push(*seq);
        }
    }

    /// Lays what has been fetched over its tree, whole or not at all.
    pub fn take_fetched(&mut self, core: &mut Core, fetched: &Fetched) -> Result<Uptake> {
        let Fetched { ty, tree, records, .. } = fetched;
        let has_room = self.outbox.check_room(records.len()).is_ok();
        if ty.is_members() || !has_room || self.refused.has_tree(*tree) || self.check_index(core).is_err() {
            return Ok(Uptake::Unfit);
        }
        // A queued change that is detached may follow one of these, which would then be numbered after its child.
        let is_settled = !self.outbox.stale.contains_key(tree)
            && self.outbox.trees.get(tree).is_none_or(|edited| edited.detached == 0);
        // Its refusal would take all that follows it along.
        let has_unsaved = records.iter().any(|record| self.outbox.is_unsaved(&record.change.id()));
        if !is_settled || has_unsaved || !records.iter().all(|record| self.trees.members().is_valid(&record.change, ty))
        {
            return Ok(Uptake::NotYet);
        }
        let Some(new) = undamaged(self.new_records(core, fetched))?.flatten() else { return Ok(Uptake::Unfit) };
        let payloads = new.iter().filter_map(|record| record.large_payload(self.id));
        let lacking = Vec::from_iter(payloads.filter(|key| !core.files.has(key)));
        if !lacking.is_empty() {
            return Ok(Uptake::NeedsPayloads(lacking));
        }
        for record in new {
            self.queue_fetched(core, record)?;
        }
        Ok(Uptake::Covered)
    }

    /// The records that are neither held nor queued. `None` unless the device would then have the whole history of the node's
    /// heads, and of those in its index: nothing else would show which of these changes the index covers.
    fn new_records<'a>(&self, core: &Core, fetched: &'a Fetched) -> Result<Option<Vec<&'a Record>>> {
        let Fetched { ty, tree, heads, records } = fetched;
        let stub = self.trees.look_up(core, ty, TreeRef::Id(*tree))?.unwrap_or_default();
        if heads.has_purge_of(*tree) || stub.known.has_purge_of(*tree) || stub.held.heads.has_purge_of(*tree) {
            return Ok(None);
        }
        let (mut new, mut ids) = (Vec::new(), HashSet::default());
        let is_beyond_held = |id: &ChangeId, ids: &HashSet<ChangeId>| {
            ids.contains(id) || self.outbox.find(id).is_some_and(|(_, queued)| queued.tree == *tree)
        };
        let mut needed = Vec::new();
        for record in records {
            let change = &record.change;
            let may_be_held = !change.parents.iter().any(|parent| is_beyond_held(parent, &ids));
            if is_beyond_held(&change.id(), &ids)
                || may_be_held && core.store.fit(self.id, ty, &stub.held, change)? == Fit::Held
            {
                continue;
            }
            needed.extend(change.parents.iter().filter(|parent| !is_beyond_held(parent, &ids)));
            ids.insert(change.id());
            new.push(record);
        }
        needed.extend(heads.iter().chain(stub.known.iter()).filter(|head| !is_beyond_held(head, &ids)));
        Ok(core.store.missing(self.id, ty, *tree, &stub.held, &needed)?.is_empty().then_some(new))
    }

    pub(super) fn queue_fetched(&mut self, core: &mut Core, record: &Record) -> Result<()> {
        let (seq, tree) = (self.outbox.take_seq(Lane::Local), record.change.tree());
        let encoded = encode_tagged(record, FETCHED);
        put_record(&mut core.store, self.id, seq, &encoded)?;
        core.txn.write_at_once();
        let queued = Queued { is_fetched: true, ..Queued::new(self.id, record, split_tag(&encoded).1.len(), 0) };
        self.outbox.insert(seq, &record.ty, queued);
        self.outbox.upset(tree);
        self.newly_saved.push(seq);
        self.trees.note_changed(&record.ty, tree);
        self.has_moved = true;
        Ok(())
    }
}
