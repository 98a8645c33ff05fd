//! Queued changes that the known heads cover without naming them.
//!
//! Such a change stays in the outbox until its verdict. Without its tree's content, only a node can say that the heads
//! follow it, so that is stored, or a restart would show it as a head beside its own child. A note names the heads that it
//! is about. So it stays true whatever a restore or damage does to the index, and says nothing of any other heads.

use std::collections::BTreeSet;

use foldhash::HashMap;
use instep_model::{ChangeId, Heads, SpaceId, TreeId};
use instep_store::{Stub, device::Store};
use instep_wire::limits::BATCH_CHANGES;
use serde::{Deserialize, Serialize};

use super::{Outbox, Seq};
use crate::{
    Result,
    meta::{self, Table},
};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Buried {
    heads_hash: [u8; 32],
    /// The latest of them, which stand for all that they follow.
    changes: BTreeSet<ChangeId>,
}

fn hash(heads: &Heads) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for head in heads.iter() {
        _ = hasher.update(&head.0);
    }
    hasher.finalize().into()
}

pub(super) fn load(store: &Store, space: SpaceId) -> Result<HashMap<TreeId, Buried>> {
    let mut notes = HashMap::default();
    for entry in Table::Buried.scan(store, space) {
        let (name, value) = entry?;
        notes.extend(name.try_into().map(TreeId).ok().zip(meta::decode(&value).ok()));
    }
    Ok(notes)
}

impl Outbox {
    /// The changes in a tree's note.
    pub fn buried(&self, tree: TreeId) -> impl Iterator<Item = ChangeId> {
        self.buried.get(&tree).into_iter().flat_map(|note| &note.changes).copied()
    }

    /// The changes that a tree's known heads are noted to cover.
    pub(super) fn buried_under(&self, stub: &Stub) -> impl Iterator<Item = Seq> {
        let is_about_these = self.buried.get(&stub.id).is_some_and(|note| note.heads_hash == hash(&stub.known));
        self.buried(stub.id).take_while(move |_| is_about_these).filter_map(|id| self.seqs.get(&id).copied())
    }

    /// The queued changes that decide a tree's heads: the latest of those that the index covers, and of the others.
    pub fn latest_of(&self, tree: TreeId) -> impl Iterator<Item = ChangeId> {
        let heads = self.trees.get(&tree).into_iter().flat_map(|edited| edited.overlay.heads.iter().copied());
        heads.chain(self.buried(tree)).filter(|id| self.seqs.contains_key(id))
    }

    /// Brings a tree's note up to its `stub`, which has come to cover the changes `covered`. Call it before the overlay
    /// is replaced.
    pub(super) fn note_buried(
        &mut self,
        (store, space): (&mut Store, SpaceId),
        (tree, stub): (TreeId, Option<&Stub>),
        covered: &[Seq],
        leaving: &BTreeSet<Seq>,
    ) -> Result<()> {
        let note = stub.and_then(|Stub { known, .. }| {
            let former_heads = self.trees[&tree].overlay.indexed.difference(known);
            let earlier = former_heads.chain(self.buried(tree)).filter_map(|id| self.seqs.get(&id).copied());
            let staying = earlier.chain(covered.iter().copied()).filter(|seq| !leaving.contains(seq));
            let is_latest = |id| !known.has(id) && !self.children_of(id).any(|(_, child)| child.is_covered);
            let latest = staying.map(|seq| &self.changes[&seq]).filter(|it| it.is_covered && is_latest(&it.id));
            // A record's length has a limit.
            let changes = BTreeSet::from_iter(latest.map(|queued| queued.id).take(BATCH_CHANGES));
            (!changes.is_empty()).then(|| Buried { heads_hash: hash(known), changes })
        });
        match note {
            note if note.as_ref() == self.buried.get(&tree) => {}
            Some(note) => {
                Table::Buried.put(store, space, &tree.0, &note)?;
                self.buried.insert(tree, note);
            }
            None => {
                Table::Buried.remove(store, space, &tree.0)?;
                self.buried.remove(&tree);
            }
        }
        Ok(())
    }
}
