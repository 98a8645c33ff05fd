//! Finding what somebody lacks of a tree on another thread, from the little of the index that it takes.

use std::collections::BTreeMap;

use instep_model::{ChangeId, Since, SpaceId, TreeId, TypeName};

use crate::{
    DurableLog, Error, Lacking, Result, Store, Tip,
    history::Walk,
    lacking::{REACH_FROM_HELD, Seeker, within},
    places::{Milestone, Place, PlaceIndex, Places},
};

/// An answer is cut short after this many milestones.
const MILESTONES_AHEAD: usize = 128;

/// A call of [`Store::changes_since`] that has only the log left to read.
#[derive(Debug)]
pub struct Search {
    space: SpaceId,
    ty: TypeName,
    tree: TreeId,
    tip: Tip,
    since: Since,
    excerpt: Option<Excerpt>,
    long_history: u64,
}

/// A part of a long history's index.
#[derive(Debug)]
struct Excerpt {
    /// Where the named changes are, by the starts of their ids.
    named: BTreeMap<ChangeId, Place>,
    milestones: Vec<Milestone>,
    last: Option<Place>,
    /// How many changes are to be read forwards.
    changes: u64,
}

impl Excerpt {
    fn new(places: Places<'_>, tip: &Tip, since: &Since, long_history: u64) -> Result<Self> {
        let ids = match since {
            Since::Heads(held) => Vec::from_iter(held.iter()),
            Since::Changes(_) => Vec::new(),
            Since::Guess(guess) => guess.lacked.iter().chain(guess.replaced.iter()).collect(),
        };
        let mut named = BTreeMap::new();
        for &id in ids {
            named.extend(places.find_by(id, |_| Ok(true))?.map(|place| (id, place)));
        }
        let (ahead, behind) = match since {
            Since::Heads(_) => {
                let latest = named.values().max().map_or(0, |place| place.ordinal);
                (latest + 1..tip.length + 1, (REACH_FROM_HELD + 1) * long_history)
            }
            Since::Changes(ordinals) => (within(ordinals, tip), 0),
            Since::Guess(guess) => {
                let lacked = || guess.lacked.iter().filter_map(|id| Some(named.get(id)?.ordinal));
                let first = lacked().fold(guess.skipped.saturating_add(1), u64::min);
                (first..lacked().max().unwrap_or(0) + 1, 0)
            }
        };
        let (mut milestones, mut last, mut left) = (Vec::<Milestone>::new(), Some(places.last), MILESTONES_AHEAD);
        for milestone in places.milestones(ahead.start.saturating_sub(behind)) {
            if left == 0 || milestones.last().is_some_and(|last| last.place.ordinal >= ahead.end) {
                last = None;
                break;
            }
            let milestone = milestone?;
            let is_ahead = milestone.place.ordinal >= ahead.start;
            left -= usize::from(is_ahead);
            milestones.push(if is_ahead { milestone.without_heads() } else { milestone });
        }
        Ok(Self { named, milestones, last, changes: ahead.end.saturating_sub(ahead.start) })
    }
}

/// An excerpt, with the records that have the whole ids.
struct Checked<'a>(&'a Excerpt, Walk<'a>);

impl PlaceIndex for Checked<'_> {
    fn find(&self, id: ChangeId) -> Result<Option<Place>> {
        let Self(excerpt, history) = self;
        let Some(&place) = excerpt.named.get(&id) else { return Ok(None) };
        match history.starting_at(Some(place.offset)).next().transpose()? {
            Some(visited) if visited.link.id == id => Ok(Some(place)),
            _ => Err(Error::Invalid("another change's id starts alike")),
        }
    }

    fn milestones(&self, from: u64) -> impl Iterator<Item = Result<Milestone>> {
        self.0.milestones.iter().filter(move |milestone| milestone.place.ordinal >= from).cloned().map(Ok)
    }

    fn last(&self) -> Option<Place> {
        self.0.last
    }
}

impl Store {
    /// Prepares [`Store::changes_since`] for another thread. Reads nothing from the log.
    pub fn search(&self, (space, ty, tree): (SpaceId, &TypeName, TreeId), tip: Tip, since: &Since) -> Result<Search> {
        let long_history = self.index.folder.long_history();
        let places = Places::of(self.tree(space, ty, tree), &tip);
        let excerpt = places.map(|places| Excerpt::new(places, &tip, since, long_history)).transpose()?;
        Ok(Search { space, ty: ty.clone(), tree, tip, since: since.clone(), excerpt, long_history })
    }
}

impl Search {
    /// How many changes are known to be lacking before it is read.
    pub fn least_changes(&self) -> u64 {
        match (&self.excerpt, &self.since) {
            (Some(excerpt), _) => excerpt.changes,
            (None, Since::Heads(held)) if held.is_empty() => self.tip.length,
            (None, Since::Heads(held)) => self.tip.heads.difference(held).count() as u64,
            (None, _) => 0,
        }
    }

    /// Tells the store of no damage, and also fails where two ids start alike. [`Search::read_in`] sees to both.
    pub fn read(&self, log: &DurableLog, max_bytes: usize) -> Result<Lacking> {
        let history = Walk::apart(log.log.view(), self.space, &self.ty, self.tree, None);
        let places = self.excerpt.as_ref().map(|excerpt| Checked(excerpt, history.starting_at(None)));
        Seeker { history, tip: &self.tip, places, long_history: self.long_history }
            .changes_since(&self.since, max_bytes)
    }

    /// Reads it in the store that it has just been prepared in.
    pub fn read_in(&self, store: &Store, max_bytes: usize) -> Result<Lacking> {
        store.changes_since((self.space, &self.ty, self.tree), &self.tip, &self.since, max_bytes)
    }
}
