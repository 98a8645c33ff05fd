//! A table's recent writes, in memory: sorted pages of small slots over one arena of keys and values.
//!
//! A lookup here is bound by cache misses. Most keys are hashes, so it guesses the slot from the page's range, and
//! reads only the slots around that guess and then one place in the arena. A sieve turns most absent keys away first.

use std::{
    hint::black_box,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use smallvec::SmallVec;

use super::{WARMED_KEYS, key::rank, sieve::Sieve};

const PAGE_SLOTS: usize = 48;
/// An arena that outgrows the first size reserves the second at once, which takes no memory until it is written.
/// Doubling would leave a trail of freed buffers, and glibc keeps those unless they are over 32 MiB.
const ARENA_BYTES: [usize; 2] = [128 << 10, 33 << 20];
/// How far off a guess at a slot mostly is.
const GUESS_ERROR_SLOTS: usize = 4;
const REMOVED: u32 = u32::MAX;
/// The least size of the sieve. It makes about 8 bits for each key.
const SIEVE_WORDS_PER_PAGE: usize = 4;
const LINE_BYTES: usize = 64;

type Warmed<T> = SmallVec<[T; WARMED_KEYS]>;

/// All ones if `first < own`, and otherwise zero. A comparison would become a branch, wrongly guessed half the time.
#[inline]
fn before_mask(first: u128, own: u128) -> usize {
    let borrows = !first & own | !(first ^ own) & first.wrapping_sub(own);
    (borrows as i128 >> 127) as usize
}

/// An entry in the arena: two bytes of key length, the key, then the value unless it is a removal.
#[derive(Debug, Clone, Copy)]
struct Slot {
    /// The key's rank, in halves so that a slot needs no padding.
    rank: [u64; 2],
    start: u32,
    value_len: u32,
}

impl Slot {
    #[inline]
    fn rank(&self) -> u128 {
        u128::from(self.rank[0]) << 64 | u128::from(self.rank[1])
    }
}

/// A page, and a slot in it or just after its last.
pub type Place = (usize, usize);

/// What the searches of the last warmed ranks came to, by their low bits. Any may be wrong.
#[derive(Debug)]
struct Hints([AtomicU32; 4 * WARMED_KEYS]);

impl Default for Hints {
    fn default() -> Self {
        Self(std::array::from_fn(|_| AtomicU32::new(0)))
    }
}

impl Hints {
    #[inline]
    fn of(&self, rank: u128) -> &AtomicU32 {
        &self.0[rank as usize % self.0.len()]
    }
}

#[derive(Debug, Default)]
pub struct Overlay {
    /// None is empty.
    pages: Vec<Vec<Slot>>,
    /// The rank of each page's first key.
    firsts: Vec<u128>,
    hints: Hints,
    /// Where the last key went. It may have moved since.
    last: Place,
    /// Has the rank of every slot.
    sieve: Sieve,
    /// What is committed stays, so an old slot is all it takes to undo a write.
    arena: Vec<u8>,
    /// For each uncommitted write: a slot that has its key, though perhaps not its value, and the slot that the key had before.
    undo: Vec<(Slot, Option<Slot>)>,
    committed_bytes: usize,
}

impl Overlay {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.pages.len() * PAGE_SLOTS * size_of::<Slot>() + self.arena.len()
    }

    /// A slot's key, and the rest of the arena.
    #[inline]
    fn split(&self, slot: &Slot) -> (&[u8], &[u8]) {
        let bytes = &self.arena[slot.start as usize..];
        bytes[2..].split_at(u16::from_le_bytes([bytes[0], bytes[1]]).into())
    }

    #[inline]
    fn read(&self, slot: &Slot) -> (&[u8], Option<&[u8]>) {
        let (key, rest) = self.split(slot);
        (key, (slot.value_len != REMOVED).then(|| &rest[..slot.value_len as usize]))
    }

    /// Where `key` is or would go.
    pub fn seek(&self, key: &[u8]) -> Place {
        let own = rank(key);
        // A page may have been split since the hint.
        let hint = self.hints.of(own).load(Relaxed) as usize;
        let mut after = hint + usize::from(self.firsts.get(hint).is_some_and(|first| *first < own));
        let is_reached = after.checked_sub(1).is_none_or(|at| self.firsts.get(at).is_some_and(|first| *first < own));
        if !is_reached || self.firsts.get(after).is_some_and(|first| *first < own) {
            after = 0;
            self.pages_before(&[own], std::slice::from_mut(&mut after));
        }
        if self.firsts.get(after) == Some(&own) {
            let alike = self.firsts[after..].partition_point(|first| *first == own);
            after += self.pages[after..][..alike].partition_point(|page| self.read(&page[0]).0 <= key);
        }
        let at = after.saturating_sub(1);
        let Some(page) = self.pages.get(at) else { return (0, 0) };
        let mut slot = self.guess(at, own, page.len());
        while slot > 0 && page[slot - 1].rank() >= own {
            slot -= 1;
        }
        while page.get(slot).is_some_and(|slot| slot.rank() < own) {
            slot += 1;
        }
        while page.get(slot).is_some_and(|slot| slot.rank() == own && self.read(slot).0 < key) {
            slot += 1;
        }
        (at, slot)
    }

    /// For each rank, how many pages begin before it. The searches go in step, so they wait for memory together.
    #[inline]
    fn pages_before(&self, ranks: &[u128], counts: &mut [usize]) {
        let mut left = self.firsts.len();
        while left > 0 {
            let half = left.div_ceil(2);
            for (count, own) in counts.iter_mut().zip(ranks) {
                *count += half & before_mask(self.firsts[*count + half - 1], *own);
            }
            left /= 2;
        }
    }

    /// Brings what a lookup of these ranks reads into the processor's cache, and for `inserting`, what a write moves.
    /// No load in a loop depends on another, so they all wait for memory at the same time.
    pub fn warm(&self, ranks: &[u128], inserting: bool) {
        let likely: Warmed<_> = ranks.iter().map(|own| self.sieve.may_have(*own)).collect();
        let sought = ranks.iter().copied().zip(likely).filter(|(_, is_likely)| inserting || *is_likely);
        let (ranks, likely): (Warmed<u128>, Warmed<bool>) = sought.unzip();
        let mut pages = Warmed::from_elem(0, ranks.len());
        self.pages_before(&ranks, &mut pages);
        for (own, after) in ranks.iter().zip(&pages) {
            self.hints.of(*own).store(*after as u32, Relaxed);
        }
        let near = |((&after, &own), &is_likely): ((&usize, &u128), &bool)| {
            let at = after.saturating_sub(1);
            let Some(page) = self.pages.get(at) else { return &[][..] };
            let guess = self.guess(at, own, page.len());
            let end = if is_likely { page.len().min(guess + GUESS_ERROR_SLOTS) } else { page.len() };
            &page[guess.saturating_sub(GUESS_ERROR_SLOTS)..end]
        };
        let slots: Warmed<_> = pages.iter().zip(&ranks).zip(&likely).map(near).collect();
        black_box(slots.iter().flat_map(|slots| slots.iter().step_by(2)).fold(0, |all, slot| all ^ slot.start));
        let searched = slots.iter().zip(&ranks).zip(&likely).filter(|(_, is_likely)| **is_likely);
        let found = searched.filter_map(|((slots, own), _)| slots.iter().find(|slot| slot.rank() == *own));
        let starts: Warmed<_> = found.map(|slot| slot.start as usize).collect();
        let entries = starts.iter().flat_map(|start| [*start, start + LINE_BYTES]);
        black_box(entries.filter_map(|at| self.arena.get(at)).fold(0, |all, byte| all ^ byte));
    }

    /// Where a key of this rank would be among a page's `len` slots, if they were spread evenly. At most `len`.
    #[inline]
    fn guess(&self, page: usize, own: u128, len: usize) -> usize {
        let Some(&[first, next]) = self.firsts[page..].first_chunk() else { return len };
        // The lower half of a rank is where hashes begin. A wrong guess only costs steps.
        let share = own.wrapping_sub(first) as u64 as f32 / next.wrapping_sub(first) as u64 as f32;
        len.min((share * len as f32) as usize)
    }

    #[inline]
    fn slot(&self, (page, slot): &mut Place) -> Option<&Slot> {
        if *slot == self.pages.get(*page)?.len() {
            *page += 1;
            *slot = 0;
        }
        self.pages.get(*page)?.get(*slot)
    }

    /// The key and value at `place`, which moves on.
    #[inline]
    pub fn next(&self, place: &mut Place) -> Option<(&[u8], Option<&[u8]>)> {
        let slot = self.slot(place)?;
        place.1 += 1;
        Some(self.read(slot))
    }

    /// A copy of the entries whose keys start with `first` to `last`. It has no sieve, and so is only for scanning.
    pub fn part(&self, first: &[u8], last: &[u8]) -> Self {
        let (mut part, (start, mut skipped)) = (Self::default(), self.seek(first));
        let is_within = |slot: &Slot| self.read(slot).0 <= last || self.read(slot).0.starts_with(last);
        for page in self.pages.iter().skip(start) {
            let page = &page[std::mem::take(&mut skipped)..];
            // The entries lie all over the arena. Loads that do not depend on each other wait for it together.
            let starts = page.iter().flat_map(|slot| [slot.start as usize, slot.start as usize + LINE_BYTES]);
            black_box(starts.filter_map(|at| self.arena.get(at)).fold(0, |all, byte| all ^ byte));
            let len = if page.last().is_none_or(is_within) { page.len() } else { page.partition_point(is_within) };
            let mut slots = page[..len].to_vec();
            for slot in &mut slots {
                let (key, value) = self.read(slot);
                let entry = &self.arena[slot.start as usize..][..2 + key.len() + value.map_or(0, <[u8]>::len)];
                slot.start = part.arena.len() as u32;
                part.arena.extend_from_slice(entry);
            }
            part.firsts.extend(slots.first().map(Slot::rank));
            part.pages.extend((len > 0).then_some(slots));
            if len < page.len() {
                break;
            }
        }
        part
    }

    /// False only if no key has this rank.
    #[inline]
    pub fn may_have(&self, rank: u128) -> bool {
        self.sieve.may_have(rank)
    }

    /// The first entry whose key starts with `start`.
    pub fn first(&self, start: &[u8]) -> Option<(&[u8], Option<&[u8]>)> {
        if start.len() >= 16 && !self.sieve.may_have(rank(start)) {
            return None;
        }
        let slot = self.slot(&mut self.seek(start))?;
        (start.len() < 16 || slot.rank() == rank(start))
            .then(|| self.read(slot))
            .filter(|entry| entry.0.starts_with(start))
    }

    fn has(&self, (page, slot): Place, key: &[u8]) -> bool {
        let slot = self.pages.get(page).and_then(|page| page.get(slot));
        slot.is_some_and(|slot| slot.rank() == rank(key) && self.read(slot).0 == key)
    }

    /// Sets a key, or notes its removal.
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (own, value_len) = (rank(key), value.map_or(REMOVED, |value| value.len() as u32));
        if self.has(self.last, key) && self.is_newest(&self.pages[self.last.0][self.last.1]) {
            let slot = &mut self.pages[self.last.0][self.last.1];
            slot.value_len = value_len;
            self.arena.truncate(slot.start as usize + 2 + key.len());
            return self.arena.extend_from_slice(value.unwrap_or_default());
        }
        let slot = Slot { rank: [(own >> 64) as u64, own as u64], start: self.arena.len() as u32, value_len };
        if self.arena.len() > ARENA_BYTES[0] && self.arena.capacity() < ARENA_BYTES[1] {
            // Where address space is short, it goes on doubling.
            self.arena.try_reserve_exact(ARENA_BYTES[1]).ok();
        }
        self.arena.extend_from_slice(&(key.len() as u16).to_le_bytes());
        self.arena.extend_from_slice(key);
        self.arena.extend_from_slice(value.unwrap_or_default());
        let before = self.set(key, Some(slot));
        self.undo.push((slot, before));
    }

    /// Whether a slot's entry is uncommitted and ends the arena, so that another value can take its place.
    fn is_newest(&self, slot: &Slot) -> bool {
        let (key, value) = self.read(slot);
        let end = slot.start as usize + 2 + key.len() + value.map_or(0, <[u8]>::len);
        slot.start as usize >= self.committed_bytes && end == self.arena.len()
    }

    /// Forgets a key, leaving no note of it.
    pub fn erase(&mut self, key: &[u8]) {
        let before = self.set(key, None);
        self.undo.extend(before.map(|slot| (slot, before)));
    }

    /// Gives `key` a slot or none, and returns the one it had.
    fn set(&mut self, key: &[u8], new: Option<Slot>) -> Option<Slot> {
        let (page, slot) = self.seek(key);
        self.last = (page, slot);
        if !self.has((page, slot), key) {
            self.insert((page, slot), new?);
            return None;
        }
        let slots = &mut self.pages[page];
        let before = match new {
            Some(new) => std::mem::replace(&mut slots[slot], new),
            None => slots.remove(slot),
        };
        match slots.first() {
            Some(first) if slot == 0 => self.firsts[page] = first.rank(),
            Some(_) => {}
            None => {
                self.pages.remove(page);
                self.firsts.remove(page);
            }
        }
        Some(before)
    }

    fn insert(&mut self, (mut page, mut slot): Place, new: Slot) {
        if self.pages.is_empty() {
            self.pages.push(Vec::with_capacity(PAGE_SLOTS));
            self.firsts.push(0);
        } else if self.pages[page].len() == PAGE_SLOTS {
            // Keys that arrive in order leave full pages behind them.
            let last = slot == PAGE_SLOTS && page + 1 == self.pages.len();
            let split = if last { PAGE_SLOTS } else { PAGE_SLOTS / 2 };
            let mut upper = Vec::with_capacity(PAGE_SLOTS);
            upper.extend(self.pages[page].drain(split..));
            self.firsts.insert(page + 1, upper.first().unwrap_or(&new).rank());
            self.pages.insert(page + 1, upper);
            if slot >= split {
                page += 1;
                slot -= split;
            }
        }
        self.pages[page].insert(slot, new);
        self.last = (page, slot);
        if slot == 0 {
            self.firsts[page] = new.rank();
        }
        if self.sieve.words() < SIEVE_WORDS_PER_PAGE * self.pages.len() {
            self.sieve = Sieve::new(SIEVE_WORDS_PER_PAGE * self.pages.len());
            for slot in self.pages.iter().flatten() {
                self.sieve.add(slot.rank());
            }
        }
        self.sieve.add(new.rank());
    }

    /// Keeps the writes so far, whatever is rolled back later.
    pub fn commit(&mut self) {
        self.undo.clear();
        self.undo.shrink_to(4096);
        self.committed_bytes = self.arena.len();
    }

    pub fn rollback(&mut self) {
        while let Some((slot, before)) = self.undo.pop() {
            let key = self.split(&slot).0.to_vec();
            self.set(&key, before);
        }
        self.arena.truncate(self.committed_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn it_finds_what_a_plain_map_finds_as_it_grows_and_is_rolled_back() {
        let random = &mut SmallRng::seed_from_u64(0);
        // Ranks lie all over their range, and some are shared by more keys than a page has.
        let key = |number: u64| {
            let shared = if number.is_multiple_of(4) { number % 32 } else { number };
            let rank = u128::from(shared).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
            [&rank.to_be_bytes()[..], &number.to_be_bytes()].concat()
        };
        let (mut overlay, mut model) = (Overlay::default(), BTreeMap::new());
        for step in 0..100_u8 {
            let before = model.clone();
            let keys: Vec<_> = (0..WARMED_KEYS).map(|_| key(random.random_range(0..8000))).collect();
            overlay.warm(&keys.iter().map(|key| rank(key)).collect::<Vec<_>>(), step % 2 == 0);
            // As in a join, a key also comes several times in a row.
            for key in keys.into_iter().flat_map(|key| std::iter::repeat_n(key, 1 + usize::from(step % 4))) {
                if random.random_ratio(1, 5) {
                    overlay.erase(&key);
                    model.remove(&key);
                } else {
                    let value = vec![step; random.random_range(0..4)];
                    overlay.put(&key, Some(&value));
                    model.insert(key, value);
                }
            }
            if step % 7 == 6 {
                overlay.rollback();
                model = before;
            }
            overlay.commit();
            let mut ends = [(); 2].map(|()| key(random.random_range(0..8000))[..16].to_vec());
            ends.sort();
            let part = overlay.part(&ends[0], &ends[1]);
            let mut place = part.seek(&[]);
            let within = model.iter().filter(|(key, _)| (&ends[0][..]..=&ends[1][..]).contains(&&key[..16]));
            assert!(
                std::iter::from_fn(|| part.next(&mut place))
                    .eq(within.map(|(key, value)| (&key[..], Some(&value[..]))))
            );
            for key in (0..8000).step_by(7).map(key) {
                for start in [&key[..], &key[..16], &key[..2]] {
                    let first = model.range(start.to_vec()..).next().filter(|(key, _)| key.starts_with(start));
                    assert_eq!(overlay.first(start), first.map(|(key, value)| (&key[..], Some(&value[..]))));
                }
            }
        }
        let absent = (8000..9000).filter(|number| number % 4 != 0).map(|number| rank(&key(number)));
        assert!(absent.filter(|rank| overlay.sieve.may_have(*rank)).count() < 75);
    }
}
