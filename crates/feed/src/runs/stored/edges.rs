//! Where each type's pages end.
//!
//! Each tree that has changed since that edge costs each device a pull, and a new edge costs the owner all pages again.
//! Devices share a page only while its edge lasts. If edges moved on faster than all pages can be made, each device would wait for
//! pages of its own. So an edge's life begins only once the node has caught up with it.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use instep_store::Offset;
use instep_wire::Now;

use crate::space::Space;

/// An edge serves for this long, unless the type has had more than one change for so many trees.
const LIFE: Duration = Duration::from_secs(30);
const TREES_PER_CHANGE: u64 = 8;
/// The same for one whose pages have been slow to come.
const TREES_PER_CHANGE_IF_DEAR: u64 = 2;
/// With at most one for so many, it serves for good.
const TREES_PER_RARE_CHANGE: u64 = 4096;
/// So many of a type's edges are remembered, for their stale pages.
const MOST_EDGES: usize = 64;

/// For how long an edge serves.
#[derive(Debug)]
struct Life {
    until: Now,
    trees_per_change: u64,
}

/// By space and place of the type.
#[derive(Debug, Default)]
pub(super) struct Edges(BTreeMap<(SpaceId, usize), BTreeMap<Offset, Life>>);

impl Edges {
    /// The edge for pages that may go as far as the cut at `limit`. An edge `has_backlog` while several of its pages are awaited.
    pub fn choose(
        &mut self,
        space: &Space,
        place: usize,
        limit: Offset,
        has_backlog: impl FnOnce(Offset) -> bool,
        now: Now,
    ) -> Offset {
        let (history, edges) = (&space.types[place], self.0.entry((space.id, place)).or_default());
        let trees = history.state_at(limit).map_or(0, |state| state.trees);
        if let Some((&edge, life)) = edges.range_mut(..=limit).next_back().filter(|(edge, _)| **edge >= space.log.base)
        {
            if has_backlog(edge) {
                *life = Life { until: now + LIFE, trees_per_change: TREES_PER_CHANGE_IF_DEAR };
            }
            let trees_per_change = if now < life.until { life.trees_per_change } else { TREES_PER_RARE_CHANGE };
            if !history.has_changed(edge, limit) || history.estimate(edge, limit) <= trees / trees_per_change {
                return edge;
            }
        }
        edges.insert(limit, Life { until: now + LIFE, trees_per_change: TREES_PER_CHANGE });
        if edges.len() > MOST_EDGES {
            edges.pop_first();
        }
        limit
    }

    /// A type's edges before this one, in order.
    pub fn before(&self, space: SpaceId, place: usize, edge: Offset) -> impl Iterator<Item = Offset> {
        self.0.get(&(space, place)).into_iter().flat_map(move |edges| edges.range(..edge)).map(|(edge, _)| *edge)
    }

    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, usize) -> bool) {
        self.0.retain(|&(space, place), _| !is_chosen(space, place));
    }
}
