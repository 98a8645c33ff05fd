//! When a page is made anew.
//!
//! Each tree that has changed since a page's *edge* is pulled by each device that gets the page. So a page serves until those
//! pulls have cost about as much as it does to make it again, and the next edition has all that is saved by then.
//!
//! No clock takes part. Pulls never cost much more than pages, however slow the node is and however many widen, and a type that has
//! fallen quiet soon causes none.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::Now;

use crate::{runs::Key, space::Space};

/// A tree in a pull costs about as much as so many in a page that is made from the last.
const PULL_COST: u64 = 2;
/// An edition is forgotten once nobody has asked for it for this long, as its file is.
const LIFE: Duration = super::disk_cache::LIFE;
const TIDY_EVERY: Duration = Duration::from_secs(60);
/// More than the cache has files. Devices choose the ranges.
const MOST_EDITIONS: usize = 1 << 18;

#[derive(Debug)]
struct Edition {
    /// The `to` of its key: the newest cut when it was first wanted.
    name: Offset,
    /// The place in the log that it goes to. `None` until it has been made or fetched.
    edge: Option<Offset>,
    /// For each device that has got it, how often the whole type had changed since the edge, added up.
    missed: u64,
    /// One of these asks again only when its own devices have paid for the next.
    relays: Vec<NodeIndex>,
    /// The names of earlier ones, which may still be in the cache.
    earlier: Vec<Offset>,
    used_at: Now,
}

impl Edition {
    fn new(name: Offset, earlier: Vec<Offset>, now: Now) -> Self {
        Self { name, edge: None, missed: 0, relays: Vec::new(), earlier, used_at: now }
    }

    /// Charges it with one more device or `relay`, and says whether it should serve that.
    fn serves(&mut self, space: &Space, place: usize, limit: Offset, relay: Option<NodeIndex>) -> bool {
        let is_repeat = relay.is_some_and(|relay| self.relays.contains(&relay));
        self.relays.extend(relay.filter(|_| !is_repeat));
        let (history, Some(edge)) = (&space.types[place], self.edge) else { return true };
        let edge = space.log.about_offset_of(edge);
        let changes = if history.has_changed(edge, limit) { history.estimate(edge, limit) } else { 0 };
        self.missed = self.missed.saturating_add(changes);
        let is_paid = self.missed > history.state_at(limit).map_or(0, |state| state.trees) / PULL_COST;
        changes == 0 || !is_paid && !is_repeat
    }
}

/// What a request for a page is to get.
pub(crate) struct Choice {
    pub key: Key,
    /// Whether what is kept under that key is too old. A relay can get such a page after its newest cut.
    pub is_outdated: bool,
}

/// The newest of each page, by its key with a `to` of 0.
#[derive(Debug, Default)]
pub(super) struct Editions {
    pages: BTreeMap<Key, Edition>,
    tidy_at: Now,
}

fn unnamed(key: &Key) -> Key {
    Key { to: 0, ..*key }
}

impl Editions {
    /// The edition for a device or a `relay` that wants a page `as_of` a cut.
    pub fn choose(&mut self, space: &Space, as_of: Key, relay: Option<NodeIndex>, now: Now) -> Choice {
        if self.pages.len() >= MOST_EDITIONS {
            self.pages.pop_first();
        }
        let edition = self.pages.entry(unnamed(&as_of)).or_insert_with(|| Edition::new(as_of.to, Vec::new(), now));
        edition.used_at = now;
        // It may follow a revocation that the relay has not heard of.
        if edition.name > as_of.to {
            return Choice { key: as_of, is_outdated: false };
        }
        let limit = space.log.about_offset_of(as_of.to);
        if edition.serves(space, as_of.place, limit, relay) {
            return Choice { key: Key { to: edition.name, ..as_of }, is_outdated: false };
        }
        let (is_outdated, mut earlier) = (edition.name == as_of.to, std::mem::take(&mut edition.earlier));
        earlier.extend((!is_outdated).then_some(edition.name));
        earlier.drain(..earlier.len().saturating_sub(2));
        *edition = Edition { relays: Vec::from_iter(relay), ..Edition::new(as_of.to, earlier, now) };
        Choice { key: as_of, is_outdated }
    }

    /// Takes in that the page for `key` has been made or fetched, up to `edge`.
    pub fn note_edge(&mut self, key: &Key, edge: Offset) {
        if let Some(edition) = self.pages.get_mut(&unnamed(key)).filter(|edition| edition.name == key.to) {
            edition.edge = Some(edge);
            edition.missed = 0;
        }
    }

    /// The keys of a page's last editions before this one, in order.
    pub fn before(&self, key: &Key) -> impl Iterator<Item = Key> {
        let names = self.pages.get(&unnamed(key)).into_iter().flat_map(|edition| &edition.earlier);
        names.filter(|name| **name < key.to).map(|&to| Key { to, ..*key })
    }

    pub fn tidy(&mut self, now: Now) {
        if now >= self.tidy_at {
            self.tidy_at = now + TIDY_EVERY;
            self.pages.retain(|_, edition| now < edition.used_at + LIFE);
        }
    }

    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, usize) -> bool) {
        self.pages.retain(|key, _| !is_chosen(key.space, key.place));
    }
}
