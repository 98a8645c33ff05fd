//! Which changes of a fork have seen which writes.
//!
//! The changes are laid out in *chains*, in which each follows the last, and each change knows how far along every chain it
//! follows. It has *seen* the writes of those changes, and some equal writes besides:
//!
//! - A repeat writes nothing. Whoever follows it has seen the original's writes, but not what those follow.
//! - Whoever follows a put has seen the same value in that field of any first put. So an importer that starts an object
//!   again, with a row that another has put, makes no conflict.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use foldhash::HashMap;
use instep_model::OperationId;

/// For some chains, a change's place in the fork.
pub(super) type Places = BTreeMap<usize, usize>;
pub(super) type Shared<T> = Rc<RefCell<T>>;

/// What one change follows, itself included.
#[derive(Clone)]
pub(super) struct Clock {
    pub chain: usize,
    pub place: usize,
    pub others: Rc<Places>,
    pub has_seen_repeat: bool,
    /// How many first puts the fork begins with, or 0 if this is one of them. Each has the chain with the number of its place.
    pub first_puts: usize,
    /// For a change that can have twins, the first of its repeats on each chain, as far as the fork has come.
    repeats: Option<Shared<Places>>,
    /// In the clock of a first put's plain value, the puts of that value, as far as the fork has come.
    pub equals: Option<Shared<EqualPuts>>,
}

/// The puts that have written one value in one field.
#[derive(Default)]
pub(super) struct EqualPuts {
    /// The first on each chain.
    puts: Places,
    repeats: Vec<Shared<Places>>,
}

impl EqualPuts {
    pub fn add(&mut self, put: &Clock) {
        self.puts.entry(put.chain).or_insert(put.place);
        self.repeats.extend(put.repeats.clone());
    }
}

impl Clock {
    /// Whether the change has seen the write that has the `other` clock.
    pub fn sees(&self, other: &Self) -> bool {
        let follows_repeat = |repeats: &Shared<Places>| self.follows_any(&repeats.borrow());
        let follows_equal = |equals: &Shared<EqualPuts>| {
            let equals = equals.borrow();
            self.follows_any(&equals.puts) || equals.repeats.iter().any(follows_repeat)
        };
        self.follows(other.chain, other.place)
            || other.repeats.as_ref().is_some_and(follows_repeat)
            || other.equals.as_ref().is_some_and(follows_equal)
    }

    pub fn follows(&self, chain: usize, place: usize) -> bool {
        if chain == self.chain { place <= self.place } else { self.others.get(&chain) >= Some(&place) }
    }

    /// It goes through whichever is shorter.
    fn follows_any(&self, places: &Places) -> bool {
        if places.len() <= self.others.len() {
            return places.iter().any(|(chain, place)| self.follows(*chain, *place));
        }
        self.reach().any(|(chain, reached)| places.get(&chain).is_some_and(|place| *place <= reached))
    }

    /// Each chain that it follows, and how far. Its own may come twice.
    fn reach(&self) -> impl Iterator<Item = (usize, usize)> {
        self.others.iter().map(|(chain, place)| (*chain, *place)).chain([(self.chain, self.place)])
    }

    /// [`Clock::reach`], with each chain once.
    pub fn reach_by_chain(&self) -> impl Iterator<Item = (usize, usize)> {
        self.reach().filter(|(chain, place)| *chain != self.chain || *place == self.place)
    }

    /// The chain and place of each change by which a write with this clock is seen.
    pub fn places(&self) -> Vec<(usize, usize)> {
        let mut places = vec![(self.chain, self.place)];
        let mut add = |more: &Places| places.extend(more.iter().map(|(chain, place)| (*chain, *place)));
        if let Some(repeats) = &self.repeats {
            add(&repeats.borrow());
        }
        if let Some(equals) = &self.equals {
            let equals = equals.borrow();
            add(&equals.puts);
            for repeats in &equals.repeats {
                add(&repeats.borrow());
            }
        }
        places
    }
}

/// How far along each chain any of these changes follows.
pub(super) fn joint_reach<'a>(clocks: impl IntoIterator<Item = &'a Clock>) -> Places {
    furthest(clocks.into_iter().flat_map(Clock::reach))
}

/// [`joint_reach`], without the changes themselves.
pub(super) fn strictly_followed<'a>(clocks: impl Iterator<Item = &'a Clock>) -> Places {
    furthest(clocks.flat_map(|clock| {
        let before = clock.place.checked_sub(1).map(|place| (clock.chain, place));
        clock.reach().filter(|(_, place)| *place != clock.place).chain(before)
    }))
}

fn furthest(reaches: impl Iterator<Item = (usize, usize)>) -> Places {
    let mut places = Places::new();
    for (chain, place) in reaches {
        let reached = places.entry(chain).or_insert(place);
        *reached = place.max(*reached);
    }
    places
}

/// The clocks of a fork's changes so far.
#[derive(Default)]
pub(super) struct Clocks {
    first_puts: usize,
    by_place: Vec<Clock>,
    /// The place of each chain's last change.
    tails: Vec<usize>,
    /// The [`Clock::repeats`] of each change that has an operation.
    repeats: HashMap<OperationId, Shared<Places>>,
}

impl Clocks {
    pub fn starting_with(first_puts: usize) -> Self {
        Self { first_puts, ..Self::default() }
    }

    /// Adds the next change in replay order, given the places of those of its parents that are in the fork.
    pub fn add(&mut self, parents: &[usize], operation: Option<OperationId>) -> &Clock {
        let place = self.by_place.len();
        let parents = Vec::from_iter(parents.iter().map(|parent| &self.by_place[*parent]));
        let (chain, others) = match parents[..] {
            [parent] if self.tails[parent.chain] == parent.place => (parent.chain, parent.others.clone()),
            _ => {
                let others = joint_reach(parents.iter().copied());
                let seen_whole = others.iter().find(|(chain, at)| self.tails[**chain] == **at);
                (seen_whole.map_or(self.tails.len(), |(chain, _)| *chain), others.into())
            }
        };
        let has_seen_repeat = parents.iter().any(|parent| parent.has_seen_repeat);
        let first_puts = if place < self.first_puts { 0 } else { self.first_puts };
        let mut clock = Clock { chain, place, others, has_seen_repeat, first_puts, repeats: None, equals: None };
        if let Some(operation) = operation {
            if let Some(repeats) = self.repeats.get(&operation) {
                repeats.borrow_mut().entry(chain).or_insert(place);
                clock.has_seen_repeat = true;
            } else {
                clock.repeats = Some(self.repeats.entry(operation).or_default().clone());
            }
        }
        self.tails.resize(self.tails.len().max(chain + 1), place);
        self.tails[chain] = place;
        self.by_place.push(clock);
        &self.by_place[place]
    }
}
