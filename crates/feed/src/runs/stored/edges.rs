//! Where each type's pages end.
//!
//! Each tree that has changed since that edge costs each device a pull, and a new edge costs the owner all pages again.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use instep_store::Offset;
use instep_wire::Now;

use crate::space::Space;

/// An edge serves for this long, unless the type has had more than one change for so many trees.
const LIFE: Duration = Duration::from_secs(30);
const TREES_PER_CHANGE: u64 = 8;
/// With at most one for so many, it serves for good.
const TREES_PER_RARE_CHANGE: u64 = 4096;
/// So many of a type's edges are remembered, for their stale pages.
const MOST_EDGES: usize = 64;

/// By space and place of the type, each edge with the time at which it was chosen.
#[derive(Debug, Default)]
pub(super) struct Edges(BTreeMap<(SpaceId, usize), BTreeMap<Offset, Now>>);

impl Edges {
    /// The edge for pages that may go as far as the cut at `limit`.
    pub fn choose(&mut self, space: &Space, place: usize, limit: Offset, now: Now) -> Offset {
        let (history, edges) = (&space.types[place], self.0.entry((space.id, place)).or_default());
        let trees = history.state_at(limit).map_or(0, |state| state.trees);
        if let Some((&edge, &since)) = edges.range(..=limit).next_back().filter(|(edge, _)| **edge >= space.log.base) {
            let trees_per_change = if now < since + LIFE { TREES_PER_CHANGE } else { TREES_PER_RARE_CHANGE };
            if !history.has_changed(edge, limit) || history.estimate(edge, limit) <= trees / trees_per_change {
                return edge;
            }
        }
        edges.insert(limit, now);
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
