//! A tree's value: its held and queued changes, merged in replay order.
//!
//! Merging can take long, so it runs without the replica, and borrows that only to read a few changes at a time.
//!
//! A long or heavy history is not merged from its start each time. *Checkpoints* keep the value as of a few places in
//! that order, ever further apart towards the start. A new change that forks from behind one may be replayed before it,
//! and voids it. So a read costs about as much as the value, and the changes since the last read or the oldest new fork.

mod checkpoints;
mod conflicts;
mod fields;
mod history;

use std::collections::VecDeque;

use bytes::Bytes;
use checkpoints::Checkpoints;
use checkpoints::{Amount, Kept, Prefix};
use conflicts::Waists;
use fields::Call;
use foldhash::HashSet;
use history::{AT_HAND_BYTES, History, Item, Step};
pub(crate) use history::{Lend, Lender, Memos};
use instep_model::{
    ChangeId, Json, Name, OperationId, Operations, SpaceId, TreeId, merge_patch, parse_patch, replay_order,
};

use crate::{Entry, Gist, Object, Result, row_of_first_put};

/// How many new changes are put in order at a time, unless forks reach further back.
pub(crate) const STAGE_CHANGES: u64 = 2048;

/// What some changes come to.
#[derive(Debug, Default)]
pub(crate) struct Merged {
    pub value: Json,
    pub deleted: bool,
    /// The last opaque change, and its size.
    pub opaque: Option<(ChangeId, u64)>,
    patches: Patches,
    pub name: Option<Name>,
    /// Those that the changes have made.
    pub operations: Operations,
}

/// The patches that have made a value. An empty one only joins heads, and does not count.
#[derive(Debug, Clone, Default)]
enum Patches {
    #[default]
    None,
    Only {
        bytes: Bytes,
        is_first_put: bool,
    },
    Several,
}

/// A tree's entry, and its value at that entry's held heads.
pub(crate) fn read(lend: Lend<'_>, space: SpaceId, tree: TreeId) -> Result<(Entry, Merged)> {
    at_one_instant(lend, space, tree, merge)
}

/// [`read`], with the name, and the conflicts at the same heads. A deleted object has none.
pub(crate) fn read_object(lend: Lend<'_>, space: SpaceId, tree: TreeId) -> Result<Object> {
    let (entry, (merged, conflicts)) = at_one_instant(lend, space, tree, |history, loose| {
        let is_long = is_long(history, &loose);
        let forked = conflicts::are_possible(history, &loose, is_long).then(|| loose.clone());
        let merged = merge(history, loose)?;
        let conflicts = forked.filter(|_| !merged.deleted).map(|loose| conflicts::find(history, &loose, is_long));
        Ok((merged, conflicts.transpose()?.unwrap_or_default()))
    })?;
    let name = merged.name.map(|name| name.as_str().to_owned());
    Ok(Object { entry, name, deleted: merged.deleted, value: merged.value, conflicts, unchecked: false })
}

/// [`read`], as a list of contents shows it.
pub(crate) fn read_gist(lend: Lend<'_>, space: SpaceId, tree: TreeId) -> Result<Gist> {
    let (entry, Merged { value, deleted, opaque, name, patches, .. }) = read(lend, space, tree)?;
    let json = match patches {
        _ if deleted => None,
        Patches::None => None,
        Patches::Only { bytes, is_first_put } => {
            let given = if is_first_put { row_of_first_put(&bytes) } else { bytes.into() };
            String::from_utf8(given).ok().filter(|text| text.parse::<Json>().is_ok())
        }
        Patches::Several => Some(value.to_string()),
    };
    let name = name.map(|name| name.as_str().to_owned());
    Ok(Gist { entry, name, deleted, json, opaque: opaque.filter(|_| !deleted) })
}

/// The time of a held change with this `operation`, if there is one. Only then is the whole history read.
pub(crate) fn time_of(lend: Lend<'_>, space: SpaceId, tree: TreeId, operation: OperationId) -> Result<Option<u64>> {
    let find = |items: &[Item]| items.iter().filter_map(|item| item.operation).find(|made| made.id == operation);
    let (_, made) = at_one_instant(lend, space, tree, |history, loose| {
        let (mut made, length) = (find(&loose), history.indexed_length());
        if made.is_some() || length == 0 || !merge(history, loose)?.operations.has(operation) {
            return Ok(made);
        }
        let mut next = 1;
        while made.is_none() && next <= length {
            let end = (next + STAGE_CHANGES).min(length + 1);
            made = find(&history.stored(next..end, &mut 0)?);
            next = end;
        }
        Ok(made)
    })?;
    Ok(made.map(|made| made.time_ms))
}

/// Whether it pays to remember anything of a history.
fn is_long(history: &History<'_>, loose: &[Item]) -> bool {
    history.indexed_length() > 0 || Amount::of(loose).is_worth_checkpoints()
}

fn at_one_instant<T>(
    lend: Lend<'_>,
    space: SpaceId,
    tree: TreeId,
    read: impl Fn(&History<'_>, Vec<Item>) -> Result<T>,
) -> Result<(Entry, T)> {
    loop {
        let (history, loose) = History::open(lend, space, tree)?;
        match read(&history, loose) {
            Err(_) if history.has_moved() => {}
            outcome => return Ok((history.entry, outcome?)),
        }
    }
}

/// `loose` are the changes that `history` has no ordinals for.
fn merge(history: &History<'_>, loose: Vec<Item>) -> Result<Merged> {
    let (tree, length) = (history.entry.id, history.indexed_length());
    let keeps = is_long(history, &loose);
    let kept = if keeps { history.checkpoints.get(tree, history.edition(), length) } else { Kept::default() };
    let mut reached = kept.newest().map_or(0, |prefix| prefix.length);
    let (mut merge, mut stage) = (Merge { history, keeps, kept, live: None }, STAGE_CHANGES);
    while reached + stage < length {
        reached += stage;
        let replayed = merge.advance(reached)?;
        // So no more is replayed again than is replayed for the first time.
        stage = if replayed > 2 * stage { replayed } else { STAGE_CHANGES };
    }
    let merged = merge.finish(loose)?;
    if keeps {
        history.checkpoints.keep(tree, merge.kept);
    }
    Ok(merged)
}

/// One read, which goes through a long history in stages.
struct Merge<'a> {
    history: &'a History<'a>,
    keeps: bool,
    kept: Kept,
    /// What the last stage has come to. It is no older than any checkpoint, and costs no copy of the value.
    live: Option<(Prefix, Merged)>,
}

/// What a stage has to replay.
struct Plan {
    /// All changes that are not among the base's first stored ones.
    items: VecDeque<Item>,
    /// Those that the base lacks, in replay order.
    order: Vec<usize>,
}

impl Merge<'_> {
    fn base(&self) -> Option<&Prefix> {
        self.live.as_ref().map(|(prefix, _)| prefix).or(self.kept.newest())
    }

    /// Merges the first `length` stored changes, but for the last few. Says how many it had to put in order.
    fn advance(&mut self, length: u64) -> Result<u64> {
        let plan = self.plan(length, None)?;
        let prefixes = self.prefixes(&plan, length);
        if let Some((place, prefix)) = prefixes.last().cloned() {
            self.live = Some((prefix, self.replay(&plan, place, prefixes)?));
        }
        Ok(plan.order.len() as u64)
    }

    fn finish(&mut self, loose: Vec<Item>) -> Result<Merged> {
        let length = self.history.indexed_length();
        let plan = self.plan(length, Some(loose))?;
        let prefixes = if self.keeps { self.prefixes(&plan, length) } else { Vec::new() };
        self.replay(&plan, plan.order.len(), prefixes)
    }

    /// Goes back to the newest base that holds for the first `length` stored changes, and the `loose` ones if those are all.
    fn plan(&mut self, length: u64, loose: Option<Vec<Item>>) -> Result<Plan> {
        let (is_all, mut items) = (loose.is_some(), VecDeque::from(loose.unwrap_or_default()));
        let (mut unread, mut room_bytes) = (length, AT_HAND_BYTES);
        loop {
            let stored = self.base().map_or(0, |base| base.stored).min(unread);
            let older = self.history.stored(stored + 1..std::mem::replace(&mut unread, stored) + 1, &mut room_bytes)?;
            for item in older.into_iter().rev() {
                items.push_front(item);
            }
            if let Some(order) = self.order(&items, is_all) {
                if self.live.is_none() {
                    self.kept.count_stored(&items, length);
                }
                return Ok(Plan { items, order });
            }
            if self.live.take().is_none() && !self.kept.drop_newest() {
                return Err(self.history.misfit());
            }
        }
    }

    /// The replay order of the `items` that the base lacks, if they can follow it.
    fn order(&self, items: &VecDeque<Item>, is_all: bool) -> Option<Vec<usize>> {
        let (base, entry) = (self.base(), &self.history.entry);
        let is_in_base = |id: &ChangeId| base.is_some_and(|base| base.later.contains(id));
        let (in_base, mut ids) =
            (HashSet::from_iter(items.iter().map(|it| it.id).filter(is_in_base)), HashSet::default());
        let rest =
            Vec::from_iter((0..items.len()).filter(|at| !is_in_base(&items[*at].id) && ids.insert(items[*at].id)));
        let mut rest_items = rest.iter().map(|at| &items[*at]);
        let holds = match base {
            // A queued change may have been refused since.
            Some(base) if is_all && in_base.len() < base.later.len() => false,
            Some(base) if !base.has_same_twins(rest_items.clone(), &ids) => false,
            Some(base) => rest_items.all(|it| it.parents.iter().any(|id| ids.contains(id)) || base.precedes(it)),
            // Damage can take the content from under unsaved changes.
            None => (rest_items.flat_map(|item| item.parents.iter()).chain(entry.held_heads.iter().filter(|_| is_all)))
                .all(|id| ids.contains(id) || *id == entry.id.as_change()),
        };
        let earlier = base.map(|base| base.operations.clone()).unwrap_or_default();
        let order = holds.then(|| replay_order(rest.iter().map(|at| items[*at].replayable()), &earlier))?;
        Some(order.into_iter().map(|at| rest[at]).collect())
    }

    /// The places in a plan's order that call for a checkpoint, and what lies before each.
    fn prefixes(&self, Plan { items, order }: &Plan, length: u64) -> Vec<(usize, Prefix)> {
        let order = Vec::from_iter(order.iter().map(|at| &items[*at]));
        let prefix = |place| (place, Prefix::new(self.base(), items, order.split_at(place), length));
        checkpoints::places(&order).into_iter().map(prefix).collect()
    }

    /// Applies the first `steps` of a plan to the base, and leaves checkpoints on the way.
    fn replay(&mut self, plan: &Plan, steps: usize, prefixes: Vec<(usize, Prefix)>) -> Result<Merged> {
        let mut merged = self.live.take().map_or_else(|| self.kept.newest_value(), |(_, merged)| Ok(merged))?;
        let mut prefixes = prefixes.into_iter().peekable();
        for (done, at) in (1..).zip(&plan.order[..steps]) {
            let item = &plan.items[*at];
            let is_repeat = item.operation.is_some_and(|operation| merged.operations.note(operation.id));
            if item.has_name {
                merged.name = self.history.name(item)?;
            }
            match self.history.step(item, merged.deleted || is_repeat)? {
                Step::Tombstone => {
                    merged.value = Json::Null;
                    merged.deleted = true;
                }
                Step::Opaque { .. } if is_repeat => {}
                Step::Opaque { size } => merged.opaque = Some((item.id, size)),
                Step::Patch { bytes, .. } if bytes.is_empty() => {}
                Step::Patch { bytes, call, .. } => {
                    if let Ok(it) = parse_patch(&bytes) {
                        merge_patch(&mut merged.value, it);
                    }
                    merged.patches = match merged.patches {
                        Patches::None => Patches::Only { bytes, is_first_put: matches!(call, Call::FirstPut) },
                        _ => Patches::Several,
                    };
                }
            }
            if let Some((_, prefix)) = prefixes.next_if(|(place, _)| *place == done) {
                self.kept.add_if_worth_it(prefix, &merged);
            }
        }
        Ok(merged)
    }
}
