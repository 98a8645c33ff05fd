//! The bytes of one simulated file: what a reader sees, what is durable, and the writes in between.

use std::{ops::Range, sync::Arc};

use rand::{Rng, rngs::SmallRng};

use super::misread::WeakSpot;

/// A torn write keeps or loses whole sectors of this size, or else keeps a prefix of any length.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Debug)]
enum Write {
    Bytes(usize, Vec<u8>),
    Length(usize),
}

/// One file's bytes. Copies of a file share them until one is written, since the checks copy whole disks often.
#[derive(Clone, Debug, Default)]
pub(super) struct Content {
    pub(super) visible: Arc<Vec<u8>>,
    pub(super) durable: Arc<Vec<u8>>,
    unsynced: Vec<Write>,
    /// Each byte that has ever been flipped, with what it was before.
    pub(super) flipped: Vec<(usize, u8)>,
    pub(super) weak_spots: Vec<WeakSpot>,
    /// The bytes that the medium cannot read.
    pub(super) unreadable: Vec<Range<usize>>,
    /// Whether a write fails too, if it covers only a part of those.
    pub(super) needs_whole_writes: bool,
}

fn put(file: &mut Arc<Vec<u8>>, offset: usize, bytes: &[u8]) {
    let file = Arc::make_mut(file);
    if file.len() < offset {
        file.resize(offset, 0);
    }
    let (over, beyond) = bytes.split_at(bytes.len().min(file.len() - offset));
    file[offset..offset + over.len()].copy_from_slice(over);
    file.extend_from_slice(beyond);
}

fn resize(file: &mut Arc<Vec<u8>>, len: usize) {
    if file.len() != len {
        Arc::make_mut(file).resize(len, 0);
    }
}

impl Content {
    /// A durable copy of what a reader sees, on a medium without faults.
    pub(super) fn snapshot(&self) -> Content {
        let (visible, durable) = (self.visible.clone(), self.visible.clone());
        Content { visible, durable, flipped: self.flipped.clone(), ..Content::default() }
    }

    pub(super) fn write(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            put(&mut self.visible, offset, bytes);
            self.unreadable.retain(|bad| bad.start < offset || offset + bytes.len() < bad.end);
            self.unsynced.push(Write::Bytes(offset, bytes.to_vec()));
        }
    }

    pub(super) fn truncate(&mut self, len: usize) {
        resize(&mut self.visible, len);
        self.unreadable.retain(|bad| bad.start < len);
        for spot in &mut self.weak_spots {
            spot.truncate(len as u64);
        }
        self.unsynced.push(Write::Length(len));
    }

    pub(super) fn taken_bytes(&self) -> u64 {
        self.visible.len() as u64
    }

    pub(super) fn sync(&mut self) {
        for write in self.unsynced.drain(..) {
            match write {
                Write::Bytes(offset, bytes) => put(&mut self.durable, offset, &bytes),
                Write::Length(len) => resize(&mut self.durable, len),
            }
        }
        resize(&mut self.durable, self.visible.len());
    }

    /// Lets a random part of the unsynced writes reach the medium, and forgets the rest.
    pub(super) fn sync_partly(&mut self, random: &mut SmallRng) {
        let writes = std::mem::take(&mut self.unsynced);
        let whole = match random.random_range(0..4) {
            0 => return,
            1 => 0,
            _ => random.random_range(0..=writes.len()),
        };
        let in_order = random.random();
        for (index, write) in writes.into_iter().enumerate() {
            match write {
                Write::Length(len) if index < whole || random.random() => resize(&mut self.durable, len),
                Write::Length(_) => {}
                Write::Bytes(offset, bytes) if index < whole => put(&mut self.durable, offset, &bytes),
                Write::Bytes(offset, bytes) if in_order => {
                    put(&mut self.durable, offset, &bytes[..random.random_range(0..=bytes.len())]);
                }
                Write::Bytes(offset, bytes) => {
                    for (sector, piece) in bytes.chunks(SECTOR_BYTES).enumerate() {
                        if random.random_ratio(2, 3) {
                            put(&mut self.durable, offset + sector * SECTOR_BYTES, piece);
                        }
                    }
                }
            }
            if in_order && index >= whole {
                return;
            }
        }
    }

    /// Drops what is not durable.
    pub(super) fn revert(&mut self) {
        self.unsynced.clear();
        self.visible.clone_from(&self.durable);
    }

    pub(super) fn flip(&mut self, offset: usize, mask: u8) {
        self.flipped.extend(self.visible.get(offset).map(|byte| (offset, *byte)));
        for copy in [&mut self.visible, &mut self.durable] {
            if let Some(byte) = Arc::make_mut(copy).get_mut(offset) {
                *byte ^= mask;
            }
        }
    }
}
