//! The runs that are in memory, and which of them go when that is short.
//!
//! A run of content serves every cursor and goal that it lies between. A run of heads serves only the few devices that share both, so
//! a crowd that comes one by one makes them without end. They must not push out the content.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use instep_wire::Now;

use super::{key::Key, run::Run};

/// The first two have the runs that took a job.
#[derive(Debug, Clone, Copy)]
pub(super) enum Shelf {
    Content,
    Heads,
    MadeOnTheSpot,
}

impl Shelf {
    /// In the order in which they make room.
    const ALL: [Self; 3] = [Self::Content, Self::Heads, Self::MadeOnTheSpot];

    /// How long it keeps a run.
    fn life(self) -> Duration {
        Duration::from_secs(if matches!(self, Self::MadeOnTheSpot) { 2 } else { 15 })
    }

    /// What it need not give up for the others.
    fn own_bytes(self, budget_bytes: usize) -> usize {
        if matches!(self, Self::Content) { budget_bytes / 2 } else { 0 }
    }
}

#[derive(Debug)]
struct Kept {
    run: Arc<Run>,
    shelf: Shelf,
    used_at: Now,
}

#[derive(Debug, Default)]
pub(super) struct Shelves {
    kept: BTreeMap<Key, Kept>,
    /// The keys on each shelf in order of making, and the memory of their runs.
    ages: [VecDeque<(Now, Key)>; Shelf::ALL.len()],
    bytes: [usize; Shelf::ALL.len()],
}

impl Shelves {
    pub fn memory_bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// [`Shelves::get`], but that does not count as a use.
    pub fn peek(&self, key: &Key) -> Option<&Arc<Run>> {
        self.kept.get(key).map(|kept| &kept.run)
    }

    pub fn get(&mut self, key: &Key, now: Now) -> Option<Arc<Run>> {
        let kept = self.kept.get_mut(key)?;
        kept.used_at = now;
        Some(kept.run.clone())
    }

    /// Gives the run that it then has for `key`, which may be an earlier one.
    pub fn keep(&mut self, key: Key, run: Arc<Run>, shelf: Shelf, now: Now) -> Arc<Run> {
        let kept = self.kept.entry(key.clone()).or_insert_with(|| {
            self.bytes[shelf as usize] += run.memory_bytes();
            self.ages[shelf as usize].push_back((now, key));
            Kept { run, shelf, used_at: now }
        });
        kept.run.clone()
    }

    pub fn remove(&mut self, key: &Key) {
        if let Some(Kept { run, shelf, .. }) = self.kept.remove(key) {
            self.bytes[shelf as usize] -= run.memory_bytes();
        }
    }

    pub fn forget(&mut self, is_chosen: impl Fn(&Key) -> bool) {
        for ages in &mut self.ages {
            ages.retain(|(_, key)| !is_chosen(key));
        }
        for (_, Kept { run, shelf, .. }) in self.kept.extract_if(.., |key, _| is_chosen(key)) {
            self.bytes[shelf as usize] -= run.memory_bytes();
        }
    }

    /// Drops the runs that are old and out of use, and the oldest others until all fit.
    pub fn tidy(&mut self, budget_bytes: usize, now: Now) {
        for shelf in Shelf::ALL {
            let (at, life) = (shelf as usize, shelf.life());
            loop {
                let must_go = self.memory_bytes() > budget_bytes && self.bytes[at] > shelf.own_bytes(budget_bytes);
                let Some((_, key)) = self.ages[at].pop_front_if(|(made, _)| must_go || now >= *made + life) else {
                    break;
                };
                if !must_go && self.kept.get(&key).is_some_and(|kept| now < kept.used_at + life / 2) {
                    self.ages[at].push_back((now, key));
                } else {
                    self.remove(&key);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use instep_model::SpaceId;

    use super::*;
    use crate::runs::Form;

    fn key(from: u64) -> Key {
        Key { to: from + 1, from, place: 0, form: Form::Content(None), piece_bytes: 0, space: SpaceId([1; 32]) }
    }

    /// Keeps runs on these shelves in turn, with room for ten. Gives the numbers of those that are left.
    fn left_of(made: &[(Shelf, u64)]) -> Vec<u64> {
        let (mut shelves, mut next) = (Shelves::default(), 0);
        for &(shelf, count) in made {
            for _ in 0..count {
                shelves.keep(key(next), Arc::default(), shelf, Now::ZERO);
                shelves.tidy(10 * Run::default().memory_bytes(), Now::ZERO);
                next += 1;
            }
        }
        (0..next).filter(|number| shelves.peek(&key(*number)).is_some()).collect()
    }

    #[test]
    fn neither_heads_nor_content_push_the_other_out_of_its_half() {
        assert_eq!(left_of(&[(Shelf::Content, 8), (Shelf::Heads, 92)]), [3, 4, 5, 6, 7, 95, 96, 97, 98, 99]);
        assert_eq!(left_of(&[(Shelf::Heads, 8), (Shelf::Content, 92)]), [3, 4, 5, 6, 7, 95, 96, 97, 98, 99]);
        assert_eq!(left_of(&[(Shelf::Content, 100)]), Vec::from_iter(90..100));
    }
}
