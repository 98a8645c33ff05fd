//! Copies of a disk that are kept for a long time. The disk may be mended meanwhile, but its copy is not.

use instep_disk::SimDisk;

use crate::{Host, World, machine::Corruption};

/// A disk as it once was, with what had been done to its bytes by then.
#[derive(Debug)]
pub struct DiskCopy {
    pub(crate) disk: SimDisk,
    corruption: Corruption,
}

impl World {
    /// Copies a machine's disk.
    pub fn copy_disk(&self, host: Host) -> DiskCopy {
        DiskCopy { disk: self.disk(host).snapshot(), corruption: self.machines[host.0].corruption }
    }

    /// [`World::restore`] from such a copy.
    pub fn put_back(&mut self, host: Host, copy: &DiskCopy, recover: bool) {
        self.restore(host, &copy.disk, recover);
        self.inherit_corruption(host, copy);
    }

    /// A machine that gets files from a harmed copy is excused what it was excused when the copy was made, and no more.
    pub(crate) fn inherit_corruption(&mut self, host: Host, copy: &DiskCopy) {
        let machine = &mut self.machines[host.0];
        machine.corruption = machine.corruption.max(copy.corruption);
    }
}
