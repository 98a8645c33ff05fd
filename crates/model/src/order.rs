//! The order in which every replica replays a tree's changes: parents first, and otherwise the lowest id first.
//!
//! [Twins](crate::Mark::Operation) count as one change, which comes after the parents of each and before the children of
//! each. So a repeat undoes nothing that follows the original, and the original still wins over all that it follows.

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
}

/// The order of distinct `changes`, as indexes into that list. Parents outside it count as already replayed, by changes
/// that have made the `earlier` operations.
///
/// A change is *ready* once its parents are replayed. Twins wait until all are ready, and then take the turn of the oldest.
/// That may never be, since a repeat can follow its original, and writes can be repeated in another order. So if nothing
/// else is ready, the oldest that waits goes. After the first of some twins, each of the others goes as soon as it is ready.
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
    /// Those that wait for a twin.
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
#[derive(Default)]
struct Twins {
    is_made: bool,
    not_ready: usize,
    /// Until the operation is made.
    ready: Vec<Age>,
}

impl<'a> Ready<'a> {
    fn new(changes: &'a [Replayable<'a>], earlier: &Operations) -> Self {
        let mut twins = HashMap::new();
        for Operation { id, .. } in changes.iter().filter_map(|change| change.operation) {
            twins.entry(id).or_insert_with(|| Twins { is_made: earlier.has(id), ..Twins::default() }).not_ready += 1;
        }
        twins.retain(|_, twins| twins.is_made || twins.not_ready > 1);
        Self { changes, free: BinaryHeap::new(), waiting: BTreeSet::new(), twins }
    }
}

impl Queue for Ready<'_> {
    fn add(&mut self, at: usize) {
        let Replayable { id, operation, .. } = self.changes[at];
        let Some((time_ms, twins)) = operation.and_then(|it| Some((it.time_ms, self.twins.get_mut(&it.id)?))) else {
            return self.free.push(Reverse((Turn::ById, id, at)));
        };
        if twins.is_made {
            return self.free.push(Reverse((Turn::AtOnce, id, at)));
        }
        let age = Age { time_ms, id, at };
        twins.ready.push(age);
        twins.not_ready -= 1;
        self.waiting.insert(age);
        if twins.not_ready == 0
            && let Some(oldest) = twins.ready.iter().min()
        {
            self.free.push(Reverse((Turn::ById, oldest.id, oldest.at)));
        }
    }

    fn take(&mut self) -> Option<usize> {
        let at = match self.free.pop() {
            Some(Reverse((_, _, at))) => at,
            None => self.waiting.first()?.at,
        };
        if let Some(twins) = self.changes[at].operation.and_then(|operation| self.twins.get_mut(&operation.id)) {
            twins.is_made = true;
            for twin in twins.ready.drain(..) {
                self.waiting.remove(&twin);
                if twin.at != at {
                    self.free.push(Reverse((Turn::AtOnce, twin.id, twin.at)));
                }
            }
        }
        Some(at)
    }
}
