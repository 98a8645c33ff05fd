//! The changes that an owner has lately read for one relay of a space, kept for the others.
//!
//! The saver stands still during each read, and a stream that is behind reads from the disk. If each stream read for itself,
//! falling behind would make an owner slower still.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Duration,
};

use foldhash::HashMap;
use instep_model::SpaceId;
use instep_store::Offset;
use instep_wire::Now;

/// A relay that is this far behind the others gives up.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// For all spaces together.
const MOST_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub(crate) struct ReadCache {
    /// Encoded, by space and by where their records start.
    changes: HashMap<SpaceId, HashMap<Offset, Box<[u8]>>>,
    /// In order of reading. Some may have been forgotten since.
    read_at: VecDeque<(Now, SpaceId, Offset)>,
    bytes: usize,
}

impl ReadCache {
    /// The change at `start`, which is `read` unless it is at hand.
    pub fn get(
        &mut self,
        space: SpaceId,
        start: Offset,
        now: Now,
        read: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Option<&[u8]> {
        self.tidy(now);
        match self.changes.entry(space).or_default().entry(start) {
            Entry::Occupied(known) => Some(known.into_mut()),
            Entry::Vacant(place) => {
                let change = read()?;
                self.bytes += change.len();
                self.read_at.push_back((now, space, start));
                Some(place.insert(change.into()))
            }
        }
    }

    /// Drops the old changes, and the oldest others until all fit.
    pub fn tidy(&mut self, now: Now) {
        while let Some((_, space, start)) =
            self.read_at.pop_front_if(|(at, ..)| self.bytes > MOST_BYTES || now >= *at + KEPT_FOR)
        {
            let dropped = self.changes.get_mut(&space).and_then(|changes| changes.remove(&start));
            self.bytes -= dropped.map_or(0, |change| change.len());
        }
    }

    pub fn forget(&mut self, space: SpaceId) {
        let dropped = self.changes.remove(&space).unwrap_or_default();
        self.bytes -= dropped.values().map(|change| change.len()).sum::<usize>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPACE: SpaceId = SpaceId([1; 32]);

    #[test]
    fn a_change_is_read_once_until_it_is_old() {
        let mut cache = ReadCache::default();
        assert_eq!(cache.get(SPACE, 7, Now::ZERO, || None), None);
        assert_eq!(cache.get(SPACE, 7, Now::ZERO, || Some(vec![1])), Some(&[1][..]));
        assert_eq!(cache.get(SPACE, 7, KEPT_FOR / 2, || Some(vec![2])), Some(&[1][..]));
        assert_eq!(cache.get(SPACE, 7, KEPT_FOR, || Some(vec![3])), Some(&[3][..]));
    }

    #[test]
    fn the_first_that_was_read_makes_room() {
        let mut cache = ReadCache::default();
        for start in [3, 1, 2] {
            cache.get(SPACE, start, Now::ZERO, || Some(vec![0; MOST_BYTES / 2]));
        }
        assert_eq!([3, 1, 2].map(|start| cache.get(SPACE, start, Now::ZERO, || None).is_some()), [false, true, true]);
    }

    #[test]
    fn spaces_share_the_budget_and_are_forgotten_apart() {
        let (mut cache, spaces) = (ReadCache::default(), [1, 2, 3, 4].map(|byte| SpaceId([byte; 32])));
        for space in spaces {
            cache.get(space, 7, Now::ZERO, || Some(vec![0; MOST_BYTES / 3]));
        }
        cache.tidy(Now::ZERO);
        cache.forget(spaces[2]);
        assert_eq!(spaces.map(|space| cache.get(space, 7, Now::ZERO, || None).is_some()), [false, true, false, true]);
    }
}
