//! Room that a backup holds, so that it can take deleted data out even after another program has filled its disk.

use std::io;

use instep_disk::Disk;
use xxhash_rust::xxh3::xxh3_64;

use super::{Archive, catalog::COPIES};
use crate::Result;

const PATH: &str = "reserve";
const STEP_BYTES: u64 = 64 << 10;

impl Archive {
    /// Holds enough to write the largest pack and the catalog again, if the disk has that much. Nothing depends on it.
    pub(crate) fn keep_reserve(&self) {
        _ = self.place.disk().map(|disk| self.fit_reserve(disk));
    }

    fn fit_reserve(&self, disk: &dyn Disk) -> io::Result<()> {
        let largest_pack = self.catalog.packs.iter().map(|pack| pack.index.end()).max().unwrap_or(0);
        let wanted = (largest_pack + 2 * disk.open(COPIES[0])?.len()? + STEP_BYTES / 2).next_multiple_of(STEP_BYTES);
        let file = disk.open_or_create(PATH)?;
        let held = file.len()?;
        if held >= wanted {
            return file.truncate(wanted);
        }
        for at in (held..wanted).step_by(STEP_BYTES as usize) {
            // A file system may compress zeros away.
            let words =
                (at..wanted.min(at + STEP_BYTES)).step_by(8).flat_map(|it| xxh3_64(&it.to_le_bytes()).to_le_bytes());
            file.write_at(at, &Vec::from_iter(words))?;
        }
        file.sync()?;
        disk.sync_dir("")
    }

    pub(crate) fn release_reserve(&self) -> Result<()> {
        if let Some(disk) = self.place.disk().filter(|disk| disk.open(PATH).is_ok()) {
            disk.remove(PATH)?;
            disk.sync_dir("")?;
        }
        Ok(())
    }
}
