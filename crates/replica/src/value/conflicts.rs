//! A tree's conflicts: the fields that concurrent changes have written, and that none has written since.
//!
//! A *waist* is a change that follows all before it in replay order, and that all after it follow. Conflicts arise only in
//! the forks between waists, and any later write of the field settles one. So all that is carried past a waist is the open
//! conflicts and the row that the puts come to. While no conflict is open, the edits outside forks are not read. Both depend
//! on a change's id alone, so they are remembered for a few waists of a long history, and a read begins at the newest that still is one.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, Mutex, PoisonError},
};

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Heads, Json, Operations, TreeId, merge_patch, parse_patch, replay_order};

use super::{
    STAGE_CHANGES,
    fields::{Call, Fork, Open, Origin, Patch, json_bytes},
    history::{AT_HAND_BYTES, History, Item, Step},
};
use crate::{Conflict, Error, Result};

/// What is remembered of all trees, counted in waists and in the sides of open conflicts.
const KEPT_ITEMS: usize = 16_384;
/// Other memory counts as an item for so many bytes.
const ITEM_BYTES: usize = 512;

#[derive(Debug, Clone, Default)]
struct Waist {
    id: ChangeId,
    /// How many changes lead up to it, itself included.
    depth: u64,
    /// Of those changes.
    operations: Operations,
    /// What their puts come to, and its size.
    row: Arc<Json>,
    row_bytes: usize,
    open: Vec<Arc<Open>>,
}

/// What is remembered of one tree.
#[derive(Debug, Clone, Default)]
struct Known {
    /// Oldest first, and ever further apart towards the start.
    waists: Vec<Waist>,
    /// The heads that were read last, and what is open at them.
    heads: Heads,
    open: Vec<Arc<Open>>,
}

impl Known {
    fn items(&self) -> usize {
        let sides: usize = self.open.iter().map(|open| open.sides.len()).sum();
        let operations = self.waists.last().map_or(0, |waist| waist.operations.bytes() / ITEM_BYTES);
        let waists = self.waists.iter().map(|waist| 1 + waist.open.len() + waist.row_bytes / ITEM_BYTES);
        1 + sides + operations + waists.sum::<usize>()
    }

    /// Keeps the newest waist, and the oldest at each power of two of the distance from `depth`.
    fn thin_out(&mut self, depth: u64) {
        let newest = self.waists.pop();
        self.waists.dedup_by_key(|waist| (depth - waist.depth).checked_ilog2());
        self.waists.extend(newest);
    }
}

/// What is known of the long histories that were read lately, and its size. Clones share it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Waists(Arc<Mutex<(BTreeMap<TreeId, Known>, usize)>>);

impl Waists {
    fn get(&self, tree: TreeId) -> Known {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).0.get(&tree).cloned().unwrap_or_default()
    }

    fn keep(&self, tree: TreeId, known: Known) {
        let (trees, items) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *items = *items + known.items() - trees.remove(&tree).map_or(0, |earlier| earlier.items());
        while *items > KEPT_ITEMS
            && let Some((_, other)) = trees.pop_first()
        {
            *items -= other.items();
        }
        trees.insert(tree, known);
    }
}

/// False for a history that is plainly one line of changes.
pub(super) fn are_possible(history: &History<'_>, loose: &[Item], is_long: bool) -> bool {
    let heads = history.entry.held_heads.len();
    heads > 1 || heads == 1 && (is_long || loose.iter().any(|item| item.parents.len() != 1))
}

/// The conflicts at a history's held heads, in order of path. `loose` are the changes that it has no ordinals for.
/// Unless it `is_long`, nothing is remembered.
pub(super) fn find(history: &History<'_>, loose: &[Item], is_long: bool) -> Result<Vec<Conflict>> {
    let (tree, heads, length) = (history.entry.id, &history.entry.held_heads, history.indexed_length());
    let mut known = if is_long { history.waists.get(tree) } else { Known::default() };
    if known.heads != *heads {
        // In stages, so that a long history is not all in memory.
        let (mut reached, mut stage) = (known.waists.last().map_or(0, |waist| waist.depth), STAGE_CHANGES);
        while reached + stage < length {
            reached += stage;
            advance(history, &mut known, reached, None)?;
            stage = STAGE_CHANGES.max(reached.saturating_sub(known.waists.last().map_or(0, |waist| waist.depth)));
        }
        known.open = advance(history, &mut known, length, Some(loose))?;
        known.heads = heads.clone();
        known.open.sort_by(|one, other| one.path.cmp(&other.path));
    }
    let conflicts = known.open.iter().map(|open| open.to_conflict()).collect();
    if is_long {
        history.waists.keep(tree, known);
    }
    Ok(conflicts)
}

/// Goes through the first `length` stored changes, and the `loose` ones if those are all. Gives what is open after them.
fn advance(history: &History<'_>, known: &mut Known, length: u64, loose: Option<&[Item]>) -> Result<Vec<Arc<Open>>> {
    let (mut stored, mut unread, mut room_bytes) = (Vec::new(), length, AT_HAND_BYTES);
    loop {
        let root = || Waist { id: history.entry.id.as_change(), ..Waist::default() };
        let base = known.waists.last().cloned().unwrap_or_else(root);
        // Parents are stored first, so what follows the base lies beyond its depth.
        let passed = base.depth.min(unread);
        stored.extend(history.stored(passed + 1..mem::replace(&mut unread, passed) + 1, &mut room_bytes)?);
        let ends = match loose {
            Some(_) => Vec::from_iter(history.entry.held_heads.iter().copied()),
            None => Vec::from_iter(stored.iter().map(|item| item.id)),
        };
        if let Some(order) = order_after(&base, ends, stored.iter().chain(loose.unwrap_or_default())) {
            return replay(history, known, base, &order);
        }
        known.waists.pop().ok_or(Error::Damaged)?;
    }
}

/// The changes after `base` up to the `ends`, in replay order, if every way back from those leads to it through `items`,
/// and none is a twin of one before it.
fn order_after<'a>(
    base: &Waist,
    mut ends: Vec<ChangeId>,
    items: impl Iterator<Item = &'a Item>,
) -> Option<Vec<&'a Item>> {
    let items = HashMap::from_iter(items.map(|item| (item.id, item)));
    let (mut seen, mut found) = (HashSet::from_iter([base.id]), Vec::new());
    while let Some(id) = ends.pop() {
        if seen.insert(id) {
            let item = *items.get(&id)?;
            if item.operation.is_some_and(|operation| base.operations.has(operation.id)) {
                return None;
            }
            ends.extend(item.parents.iter());
            found.push(item);
        }
    }
    let order = replay_order(found.iter().map(|item| item.replayable()), &base.operations);
    Some(order.into_iter().map(|at| found[at]).collect())
}

/// Which changes are waists, given the places of each one's parents.
fn find_waists(parents: &[Vec<usize>]) -> Vec<bool> {
    let (mut has_child, mut heads) = (vec![false; parents.len()], 0);
    let mut are_waists = Vec::from_iter(parents.iter().map(|parents| {
        heads = heads + 1 - parents.iter().filter(|parent| !mem::replace(&mut has_child[**parent], true)).count();
        heads == 1
    }));
    let mut oldest_branch = Some(parents.len());
    for (at, parents) in parents.iter().enumerate().rev() {
        are_waists[at] &= oldest_branch >= Some(at);
        oldest_branch = oldest_branch.min(parents.iter().max().copied());
    }
    are_waists
}

/// The places of the waists that are worth remembering: the last, and the first at each power of two of the distance from it.
fn waists_to_remember(order: &[&Item], are_waists: &[bool]) -> Vec<usize> {
    let operations = order.iter().enumerate().filter_map(|(at, item)| Some((item.operation?.id, at)));
    let last_twins = HashMap::from_iter(operations);
    let mut places = Vec::new();
    let mut twins_end = 0;
    for (at, item) in order.iter().enumerate() {
        twins_end = twins_end.max(item.operation.map_or(0, |operation| last_twins[&operation.id]));
        // Between twins, the order so far depends on what comes later.
        if are_waists[at] && at >= twins_end {
            places.push(at);
        }
    }
    let last = places.last().copied().unwrap_or_default();
    places.dedup_by_key(|at| (last - *at).checked_ilog2());
    places
}

fn replay(history: &History<'_>, known: &mut Known, base: Waist, order: &[&Item]) -> Result<Vec<Arc<Open>>> {
    let places = HashMap::from_iter(order.iter().enumerate().map(|(at, item)| (item.id, at)));
    let parents_of = |item: &&Item| Vec::from_iter(item.parents.iter().filter_map(|id| places.get(id).copied()));
    let parents = Vec::from_iter(order.iter().map(parents_of));
    let are_waists = find_waists(&parents);
    let mut to_remember = waists_to_remember(order, &are_waists).into_iter().peekable();
    let Waist { mut operations, mut row, mut open, .. } = base;
    let mut fork = Fork::starting_with(order.iter().take_while(|item| item.has_name).count());
    let mut fork_start = 0;
    for (at, (item, is_waist)) in order.iter().zip(are_waists).enumerate() {
        if is_waist {
            open.extend(mem::take(&mut fork).finish(&order[fork_start..at], &mut row).into_iter().map(Arc::new));
        }
        let operation = item.operation.map(|operation| operation.id);
        let is_repeat = operation.is_some_and(|id| operations.note(id));
        let may_be_put = item.has_name || operation.is_some() && row.is_object();
        let patch = if is_waist && open.is_empty() && !may_be_put { None } else { read_patch(history, item)? };
        if let Some(patch) = patch.as_ref().filter(|patch| patch.has_effect(is_repeat)) {
            open.retain(|conflict| !patch.writes(&conflict.path));
        }
        if !is_waist {
            let parents = Vec::from_iter(parents[at].iter().filter_map(|parent| parent.checked_sub(fork_start)));
            fork.add(&parents, operation, patch, is_repeat);
            continue;
        }
        if let Some(put) = patch.filter(|patch| patch.call != Call::Edit && patch.has_effect(is_repeat)) {
            merge_patch(Arc::make_mut(&mut row), put.json);
        }
        fork_start = at + 1;
        if to_remember.next_if_eq(&at).is_some() {
            let depth = base.depth + fork_start as u64;
            known.waists.push(Waist {
                id: item.id,
                depth,
                operations: operations.clone(),
                row: row.clone(),
                row_bytes: json_bytes(&row),
                open: open.clone(),
            });
            known.thin_out(depth);
        }
    }
    open.extend(fork.finish(&order[fork_start..], &mut row).into_iter().map(Arc::new));
    Ok(open)
}

fn read_patch(history: &History<'_>, item: &Item) -> Result<Option<Patch>> {
    let Step::Patch { bytes, author, time_ms, call } = history.step(item, false)? else { return Ok(None) };
    let json = match parse_patch(&bytes) {
        Ok(json) => json,
        Err(_) if call == Call::EmptyPut => Json::Object(BTreeMap::new()),
        Err(_) => return Ok(None),
    };
    Ok(Some(Patch { origin: Origin { change: item.id, author, time_ms }, call, json }))
}
