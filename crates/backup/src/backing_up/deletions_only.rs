//! What a run keeps when the disk has no room for objects: new members and purges, since the deletions among them free room.

use foldhash::HashSet;
use instep_model::{ChangeId, Deletion};
use instep_node::backup_protocol::{Block, Parcel, Tier};
use instep_wire::Record;

use crate::{
    Archive, Result,
    archive::{decode, filter},
};

/// Such a run moves no cut, so each is sent again what the last has kept.
pub(super) struct DeletionsOnly {
    stored: HashSet<ChangeId>,
}

impl DeletionsOnly {
    pub fn new(archive: &Archive) -> Result<Self> {
        let mut stored = HashSet::default();
        let note = |block: Block| {
            stored.extend(decode(&block)?.records.iter().map(|record| record.change.id()));
            Ok(())
        };
        archive.read(&archive.catalog.packs, |_, listed| listed.tier != Tier::Objects, note)?;
        Ok(Self { stored })
    }

    pub fn part_of(&self, parcel: &Parcel) -> Result<Parcel> {
        let mut part = Parcel::default();
        for block in parcel.blocks.iter().filter(|block| block.tier != Tier::Objects) {
            let new = filter(block, |record| !self.stored.contains(&record.change.id()))?;
            if new.changes == 0 {
                continue;
            }
            for Record { ty, change, .. } in decode(&new)?.records {
                let deletion = Deletion::of(new.space, &ty, change.tree(), &change);
                part.deletions.extend(deletion.map(|deletion| (new.space, deletion)));
            }
            part.blocks.push(new);
        }
        Ok(part)
    }
}
