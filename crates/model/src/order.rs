//! The order in which every replica replays a tree's changes: parents first, and otherwise the lowest id first.
//!
//! Of [twins](crate::Mark::Operation), the oldest is the original, and has its turn like any change. The others wait for it,
//! and so does all that follows them. So a repeat moves no other change, and whatever follows any twin wins over the write.
//!
//! All first changes of a named object come before any other, so one that arrives late undoes no edit.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, HashMap},
};

use crate::{ChangeId, Heads, Operation, OperationId, Operations};

/// What the order goes by, of one change.
#[derive(Debug, Clone, Copy)]
pub struct Replayable<'a> {
    /// The change.
    pub id: ChangeId,
    /// Its parents.
    pub parents: &'a Heads,
    /// See [`crate::Body::operation`].
    pub operation: Option<Operation>,
    /// See [`crate::Body::has_name`].
    pub has_name: bool,
}

/// The order of distinct `changes`, as indexes into that list. Parents outside it count as already replayed, by changes
/// that have made the `earlier` operations.
///
/// A change is *ready* once its parents are replayed. After the first of some twins, each of the others goes as soon as it is
/// ready. If a clock has gone back, the oldest can follow one that waits for it. So if nothing else is ready, the oldest that
/// waits goes.
pub fn replay_order<'a>(changes: impl IntoIterator<Item = Replayable<'a>>, earlier: &Operations) -> Vec<usize> {
    let changes = Vec::from_iter(changes);
    let mut ready = Ready::new(&changes, earlier);
    sort(&Vec::from_iter(changes.iter().map(|change| (change.id, change.parents))), &mut ready)
}

/// Indexes into a list of distinct `changes`, each an (id, parents): parents first, and otherwise in the list's order.
pub fn parents_first<'a>(changes: impl IntoIterator<Item = (ChangeId, &'a Heads)>) -> Vec<usize> {
    sort(&Vec::from_iter(changes), &mut BinaryHeap::new())
}

/// Picks among the indexes of the changes that are ready.
trait Queue {
    fn add(&mut self, at: usize);
    fn take(&mut self) -> Option<usize>;
}

fn sort(changes: &[(ChangeId, &Heads)], ready: &mut impl Queue) -> Vec<usize> {
    let index: HashMap<_, _> = changes.iter().enumerate().map(|(at, (id, _))| (*id, at)).collect();
    let mut children = vec![Vec::new(); changes.len()];
    let mut awaited = vec![0; changes.len()];
    for (at, (_, parents)) in changes.iter().enumerate() {
        for &parent in parents.iter().filter_map(|parent| index.get(parent)) {
            children[parent].push(at);
            awaited[at] += 1;
        }
        if awaited[at] == 0 {
            ready.add(at);
        }
    }
    let mut order = Vec::with_capacity(changes.len());
    while let Some(at) = ready.take() {
        order.push(at);
        for &child in &children[at] {
            awaited[child] -= 1;
            if awaited[child] == 0 {
                ready.add(child);
            }
        }
    }
    order
}

impl Queue for BinaryHeap<Reverse<usize>> {
    fn add(&mut self, at: usize) {
        self.push(Reverse(at));
    }

    fn take(&mut self) -> Option<usize> {
        self.pop().map(|Reverse(at)| at)
    }
}

struct Ready<'a> {
    changes: &'a [Replayable<'a>],
    /// Those that need not wait.
    free: BinaryHeap<Reverse<(Turn, ChangeId, usize)>>,
    /// Those that wait for an older twin.
    waiting: BTreeSet<Age>,
    twins: HashMap<OperationId, Twins>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    AtOnce,
    ById,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Age {
    time_ms: u64,
    id: ChangeId,
    at: usize,
}

/// The changes of one operation.
struct Twins {
    is_made: bool,
    oldest: Age,
    waiting: Vec<Age>,
}

impl<'a> Ready<'a> {
    fn new(changes: &'a [Replayable<'a>], earlier: &Operations) -> Self {
        let mut twins = HashMap::new();
        for (at, change) in changes.iter().enumerate() {
            let Some(Operation { id, time_ms }) = change.operation else { continue };
            let age = Age { time_ms, id: change.id, at };
            let first = || Twins { is_made: earlier.has(id), oldest: age, waiting: Vec::new() };
            let Twins { oldest, .. } = twins.entry(id).or_insert_with(first);
            *oldest = age.min(*oldest);
        }
        Self { changes, free: BinaryHeap::new(), waiting: BTreeSet::new(), twins }
    }
}

impl Queue for Ready<'_> {
    fn add(&mut self, at: usize) {
        let Replayable { id, operation, has_name, .. } = self.changes[at];
        match operation.and_then(|it| Some((it.time_ms, self.twins.get_mut(&it.id)?))) {
            Some((_, twins)) if twins.is_made => self.free.push(Reverse((Turn::AtOnce, id, at))),
            Some((time_ms, twins)) if twins.oldest.at != at => {
                let age = Age { time_ms, id, at };
                twins.waiting.push(age);
                self.waiting.insert(age);
            }
            None if has_name => self.free.push(Reverse((Turn::AtOnce, id, at))),
            _ => self.free.push(Reverse((Turn::ById, id, at))),
        }
    }

    fn take(&mut self) -> Option<usize> {
        let at = match self.free.pop() {
            Some(Reverse((_, _, at))) => at,
            None => self.waiting.first()?.at,
        };
        if let Some(twins) = self.changes[at].operation.and_then(|operation| self.twins.get_mut(&operation.id)) {
            twins.is_made = true;
            for twin in twins.waiting.drain(..) {
                self.waiting.remove(&twin);
                if twin.at != at {
                    self.free.push(Reverse((Turn::AtOnce, twin.id, twin.at)));
                }
            }
        }
        Some(at)
    }
}
