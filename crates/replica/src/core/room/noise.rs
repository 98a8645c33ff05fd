//! A file that only holds room. It is noise, which takes its full length on a disk that compresses too.

use std::{io, sync::Arc};

use instep_disk::Disk;
use rand::{RngCore, SeedableRng, rngs::StdRng};

#[derive(Debug)]
pub(super) struct Noise {
    disk: Arc<dyn Disk>,
    path: &'static str,
    bytes: u64,
}

impl Noise {
    /// Takes what an earlier opening has left, up to `most` bytes.
    pub fn open(disk: Arc<dyn Disk>, path: &'static str, most: u64) -> Self {
        Self { bytes: disk.open(path).and_then(|file| file.len()).unwrap_or(0).min(most), disk, path }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds all that is lacking, or nothing.
    pub fn grow_to(&mut self, bytes: u64) -> io::Result<()> {
        let mut noise = vec![0; bytes.saturating_sub(self.bytes) as usize];
        StdRng::seed_from_u64(self.bytes).fill_bytes(&mut noise);
        let file = self.disk.open_or_create(self.path)?;
        file.write_at(self.bytes, &noise).inspect_err(|_| drop(file.truncate(self.bytes)))?;
        self.bytes += noise.len() as u64;
        Ok(())
    }

    /// Says whether it is that short now.
    pub fn shrink_to(&mut self, bytes: u64) -> bool {
        if bytes < self.bytes && self.disk.open(self.path).and_then(|file| file.truncate(bytes)).is_ok() {
            self.bytes = bytes;
        }
        self.bytes <= bytes
    }

    /// A quota can refuse to truncate a file, and still let it be removed.
    pub fn give_up(&mut self) {
        if !self.shrink_to(0) && self.disk.remove(self.path).is_ok() {
            self.bytes = 0;
        }
    }
}
