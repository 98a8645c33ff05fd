//! An owner's jobs for pages. They are apart from those for other runs, so that no return waits behind a widening.

use std::time::Duration;

use instep_model::SpaceId;
use instep_store::Offset;
use instep_wire::{Cut, Now, Position};

use super::{
    disk_cache::DiskCache,
    editions::Editions,
    page::{Plan, Stale},
};
use crate::{
    jobs::{Jobs, Work},
    runs::{Form, Key, Run},
    seam::Source,
    space::{LogId, MEMBERS, Spaces},
};

pub(super) struct Building;

impl Work for Building {
    type Key = Key;
    type Waiter = ();
    type Outcome = instep_store::Result<Run>;

    const LABEL: &'static str = "build a page";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(10);
}

/// The place in its owner's log up to which a page has all changes.
pub(super) fn edge_of(page: &Run) -> Option<Offset> {
    Some(page.pieces[0].cut.get()?.0.first()?.offset)
}

#[derive(Debug, Default)]
pub(super) struct Paging {
    pub jobs: Jobs<Building>,
    pub editions: Editions,
}

impl Paging {
    /// Begins the job for a page. Gives `None` if this node cannot make it.
    pub fn begin(
        &mut self,
        key: &Key,
        spaces: &Spaces,
        source: &dyn Source,
        cache: &mut DiskCache,
        now: Now,
    ) -> Option<()> {
        let &Key { form: Form::Page(LogId { node, boot }, first, last), space, place, to, piece_bytes, .. } = key
        else {
            return None;
        };
        let followed = spaces.peek(space)?;
        // All who have waited for it would pull what has changed meanwhile. But a relay may not have heard of a revocation.
        let newest = followed.cuts.newest().filter(|_| followed.types[MEMBERS].changed <= to);
        let edge = newest.map_or(to, |newest| newest.offset.max(to));
        let store = source.store(space).ok().filter(|_| edge <= source.frontier(space))?;
        let plan = Plan::new(store, space, &followed.types.get(place)?.ty, (first, last), edge);
        let read = self.stale_key(key, cache).and_then(|stale| cache.read(&stale, now));
        self.jobs.start((key.clone(), Vec::new()), now, move || {
            let stale = read.and_then(|read| read()).and_then(|page| Some(Stale { edge: edge_of(&page)?, page }));
            let mut page = plan.make(stale.filter(|stale| stale.edge <= edge), piece_bytes)?;
            page.pieces[0].cut = Cut([Position { node, boot, offset: edge }].into_iter().collect()).into();
            Ok(page)
        });
        Some(())
    }

    /// The latest cached page of the same range. Those before it leave the cache.
    fn stale_key(&self, key: &Key, cache: &mut DiskCache) -> Option<Key> {
        let mut cached = Vec::from_iter(self.editions.before(key).filter(|earlier| cache.has(earlier)));
        let latest = cached.pop();
        for older in &cached {
            cache.remove(older);
        }
        latest
    }

    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, usize) -> bool) {
        self.jobs.forget(|key| is_chosen(key.space, key.place));
        self.editions.forget(is_chosen);
    }
}
