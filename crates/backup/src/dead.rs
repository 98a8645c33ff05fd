//! Leaving out what some deletions cover. The rule itself is that of the nodes.

use std::collections::BTreeMap;

use instep_model::{Deletion, SpaceId};
use instep_node::backup_protocol::Block;
use instep_rules::{Cause, Deletions, Listing, Subject};
use instep_wire::{PayloadKey, Record};

use crate::{Result, archive::filter};

#[derive(Default)]
pub(crate) struct Dead(BTreeMap<SpaceId, Deletions>);

impl FromIterator<(SpaceId, Deletion)> for Dead {
    fn from_iter<I: IntoIterator<Item = (SpaceId, Deletion)>>(deletions: I) -> Self {
        let mut spaces = BTreeMap::<_, Deletions>::new();
        for (space, deletion) in deletions {
            spaces.entry(space).or_default().add(Cause::Signed(deletion), Listing { start: 0, end: 0, commit: 0 });
        }
        Self(spaces)
    }
}

impl Dead {
    pub fn spaces(&self) -> Vec<SpaceId> {
        self.0.keys().copied().collect()
    }

    pub fn has_any_in(&self, space: SpaceId) -> bool {
        self.0.contains_key(&space)
    }

    pub fn has_space(&self, space: SpaceId) -> bool {
        self.0.get(&space).is_some_and(Deletions::is_space_deleted)
    }

    pub fn has_record(&self, space: SpaceId, Record { ty, change, .. }: &Record) -> bool {
        self.0.get(&space).is_some_and(|it| {
            it.is_dead(Subject { ty, tree: change.tree(), is_purge: change.is_purge(), end: Subject::NOT_LOGGED })
        })
    }

    pub fn has_payload(&self, key: &PayloadKey) -> bool {
        self.0.get(&key.space).is_some_and(|it| {
            it.is_dead(Subject { ty: &key.ty, tree: key.tree, is_purge: false, end: Subject::NOT_LOGGED })
        })
    }

    /// The block without its dead changes.
    pub fn take_out_of(&self, block: Block) -> Result<Block> {
        if !self.has_any_in(block.space) {
            return Ok(block);
        }
        filter(&block, |record| !self.has_record(block.space, record))
    }
}
