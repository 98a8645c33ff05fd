//! The changes that an owner has lately read for one relay of a space, kept for the others.
//!
//! The saver stands still during each read, and a stream that is behind reads from the disk. If each stream read for itself,
//! falling behind would make an owner slower still.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Duration,
};

use foldhash::HashMap;
use instep_store::Offset;
use instep_wire::Now;

/// A relay that is this far behind the others gives up.
const KEPT_FOR: Duration = Duration::from_secs(30);
const MOST_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub(crate) struct ReadCache {
    /// Encoded, by where their records start.
    changes: HashMap<Offset, Box<[u8]>>,
    read_at: VecDeque<(Now, Offset)>,
    bytes: usize,
}

impl ReadCache {
    /// The change at `start`, which is `read` unless it is at hand.
    pub fn get(&mut self, start: Offset, now: Now, read: impl FnOnce() -> Option<Vec<u8>>) -> Option<&[u8]> {
        while let Some((_, oldest)) =
            self.read_at.pop_front_if(|(at, _)| self.bytes > MOST_BYTES || now >= *at + KEPT_FOR)
        {
            self.bytes -= self.changes.remove(&oldest).map_or(0, |change| change.len());
        }
        match self.changes.entry(start) {
            Entry::Occupied(known) => Some(known.into_mut()),
            Entry::Vacant(place) => {
                let change = read()?;
                self.bytes += change.len();
                self.read_at.push_back((now, start));
                Some(place.insert(change.into()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_is_read_once_until_it_is_old() {
        let mut cache = ReadCache::default();
        assert_eq!(cache.get(7, Now::ZERO, || None), None);
        assert_eq!(cache.get(7, Now::ZERO, || Some(vec![1])), Some(&[1][..]));
        assert_eq!(cache.get(7, KEPT_FOR / 2, || Some(vec![2])), Some(&[1][..]));
        assert_eq!(cache.get(7, KEPT_FOR, || Some(vec![3])), Some(&[3][..]));
    }

    #[test]
    fn the_first_that_was_read_makes_room() {
        let mut cache = ReadCache::default();
        for start in [3, 1, 2] {
            cache.get(start, Now::ZERO, || Some(vec![0; MOST_BYTES / 2]));
        }
        assert_eq!([3, 1, 2].map(|start| cache.get(start, Now::ZERO, || None).is_some()), [false, true, true]);
    }
}
