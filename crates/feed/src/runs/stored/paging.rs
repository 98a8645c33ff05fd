//! An owner's jobs for pages. They are apart from those for other runs, so that no return waits behind a widening.

use std::time::Duration;

use instep_model::SpaceId;
use instep_wire::Now;

use super::{
    disk_cache::DiskCache,
    edges::Edges,
    page::{Plan, Stale},
};
use crate::{
    jobs::{Jobs, Work},
    runs::{Form, Key, Run},
    seam::Source,
    space::Spaces,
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

#[derive(Debug, Default)]
pub(super) struct Paging {
    pub jobs: Jobs<Building>,
    pub edges: Edges,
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
        let &Key { form: Form::Page(_, first, last), space, place, to: edge, piece_bytes, .. } = key else {
            return None;
        };
        let ty = &spaces.peek(space)?.types.get(place)?.ty;
        let store = source.store(space).ok().filter(|_| edge <= source.frontier(space))?;
        let plan = Plan::new(store, space, ty, (first, last), edge);
        let stale = self.stale_key(key, cache).and_then(|stale| Some((cache.read(&stale, now)?, stale.to)));
        self.jobs.start((key.clone(), Vec::new()), now, move || {
            plan.make(stale.and_then(|(read, edge)| Some(Stale { page: read()?, edge })), piece_bytes)
        });
        Some(())
    }

    /// The latest cached page of the same range. Those before it leave the cache.
    fn stale_key(&self, key: &Key, cache: &mut DiskCache) -> Option<Key> {
        let earlier = self.edges.before(key.space, key.place, key.to).map(|to| Key { to, ..*key });
        let mut cached = Vec::from_iter(earlier.filter(|earlier| cache.has(earlier)));
        let latest = cached.pop();
        for older in &cached {
            cache.remove(older);
        }
        latest
    }

    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, usize) -> bool) {
        self.jobs.forget(|key| is_chosen(key.space, key.place));
        self.edges.forget(is_chosen);
    }
}
