//! A second copy of each pack's members and purges. Without a space's grants a restore can bring back none of its objects, and
//! without a purge it brings back what was erased.

use instep_node::backup_protocol::{Block, Tier};

use super::{
    Archive,
    catalog::Pack,
    pack::{DATED, Dated, Listed, PackReader},
    sealed,
};
use crate::{Error, Result, Storage};

pub(super) const FOLDER: &str = "spares";

fn name(number: u64) -> String {
    format!("{number:08}")
}

fn path(number: u64) -> String {
    format!("{FOLDER}/{}", name(number))
}

pub(super) fn store(storage: &dyn Storage, number: u64, blocks: &[Dated]) -> Result<()> {
    if blocks.is_empty() {
        // A run that was killed may have used the same number.
        return Ok(storage.remove_all(FOLDER, &[name(number)])?);
    }
    let mut file = storage.create(&path(number))?;
    file.append(&sealed::seal(&(DATED, blocks)))?;
    Ok(file.finish()?)
}

impl Archive {
    /// A block's parts, or if that is damaged, all that the spare copy has of its space and tier.
    pub(super) fn read_or_take_spare(&self, pack: &Pack, reader: &PackReader, listed: &Listed) -> Result<Vec<Dated>> {
        let damage = match reader.read_parts(listed) {
            Err(damage @ Error::Damaged(_)) if listed.tier != Tier::Objects => damage,
            outcome => return outcome,
        };
        let mut spares = self.spare_blocks(pack)?;
        spares.retain(|(_, spare)| spare.space == listed.space && spare.tier == listed.tier);
        if spares.is_empty() { Err(damage) } else { Ok(spares) }
    }

    /// A segment has none, and neither has a pack with only objects, or one that 0.9.0 has written.
    pub(super) fn spare_blocks(&self, pack: &Pack) -> Result<Vec<Dated>> {
        let path = path(pack.number);
        let Some(bytes) = self.place.read(&path)? else { return Ok(Vec::new()) };
        let blocks = match sealed::unseal(&bytes) {
            Some([DATED, list @ ..]) => instep_wire::decode(list).ok(),
            Some(undated) => {
                let blocks = instep_wire::decode::<Vec<Block>>(undated).ok();
                blocks.map(|blocks| blocks.into_iter().map(|block| (pack.run.time_ms, block)).collect())
            }
            None => None,
        };
        blocks.ok_or(Error::Damaged(path))
    }
}
