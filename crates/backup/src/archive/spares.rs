//! A second copy of each pack's members and purges. Without a space's grants a restore can bring back none of its objects, and
//! without a purge it brings back what was erased.

use instep_disk::Disk;
use instep_node::backup_protocol::{Block, Tier};

use super::{
    Archive,
    catalog::Pack,
    pack::{Listed, PackReader},
    sealed,
};
use crate::{Error, Result};

pub(super) const FOLDER: &str = "spares";

fn path(number: u64) -> String {
    format!("{FOLDER}/{number:08}")
}

pub(super) fn store(disk: &dyn Disk, number: u64, blocks: &[Block]) -> Result<()> {
    if blocks.is_empty() {
        // A run that was killed may have used the same number.
        disk.remove(&path(number))?;
    } else {
        let file = disk.create(&path(number))?;
        file.write_at(0, &sealed::seal(&blocks))?;
        file.sync()?;
    }
    Ok(disk.sync_dir(FOLDER)?)
}

impl Archive {
    /// A block, or if that is damaged, all that the spare copy has of its space and tier.
    pub(super) fn read_or_take_spare(&self, pack: &Pack, reader: &PackReader, listed: &Listed) -> Result<Block> {
        let damage = match reader.read(listed) {
            Err(damage @ Error::Damaged(_)) if listed.tier != Tier::Objects => damage,
            outcome => return outcome,
        };
        let (space, tier) = (listed.space, listed.tier);
        let (mut records, mut changes) = (Vec::new(), 0);
        for spare in self.spare_blocks(pack)?.iter().filter(|spare| spare.space == space && spare.tier == tier) {
            records.extend_from_slice(&spare.records);
            changes += spare.changes;
        }
        if changes == 0 { Err(damage) } else { Ok(Block { space, tier, changes, records: records.into() }) }
    }

    /// A pack that has only objects has none, and neither has one that 0.9.0 has written.
    pub(crate) fn spare_blocks(&self, pack: &Pack) -> Result<Vec<Block>> {
        Ok(sealed::load(&*self.disk, &path(pack.number))?.unwrap_or_default())
    }
}
