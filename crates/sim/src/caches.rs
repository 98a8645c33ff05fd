//! Harm to the nodes' caches of runs. It excuses nothing, and any number of nodes may have it.

use instep_disk::Disk;

use crate::{Host, World};

impl World {
    /// The paths and lengths of the files in a node's cache.
    pub fn cached_files(&self, node: Host) -> Vec<(String, u64)> {
        self.disk(node).files().into_iter().filter(|(path, _)| path.starts_with("cache/")).collect()
    }

    /// Flips a byte of each of those, or cuts it short, removes it, or gives it the bytes of the next.
    pub fn spoil_cache(&mut self, node: Host) {
        let (files, disk) = (self.cached_files(node), self.disk(node).shared());
        for (at, (path, len)) in files.iter().enumerate().filter(|(_, (_, len))| *len > 0) {
            self.trace(node, format_args!("SPOIL {path}"));
            // The disk may be full, or have crashed.
            _ = match (at % 4, files.get(at + 1)) {
                (0, Some((next, _))) => disk.read(next).and_then(|bytes| {
                    let bytes = bytes.unwrap_or_default();
                    self.record.copied_into_caches.entry((node, path.clone())).or_default().extend_from_slice(&bytes);
                    disk.create(path)?.write_at(0, &bytes)
                }),
                (1, _) => disk.open(path).and_then(|file| file.truncate(len / 2)),
                (2, _) => disk.remove(path),
                _ => {
                    self.flip_cached_byte(node, path, len / 2);
                    Ok(())
                }
            };
        }
    }

    /// In a file that has been given another's bytes, this can undo an earlier flip, and so complete a signature.
    fn flip_cached_byte(&mut self, node: Host, path: &str, offset: u64) {
        let read = |world: &Self| world.disk(node).snapshot().read(path).ok().flatten().unwrap_or_default();
        let before = read(self);
        self.disk(node).flip_byte(path, offset);
        let after = read(self);
        if let Some(copied) = self.record.copied_into_caches.get_mut(&(node, path.into()))
            && copied.ends_with(&before)
        {
            copied.extend(after);
        }
    }
}
