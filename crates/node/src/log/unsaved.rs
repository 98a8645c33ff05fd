//! One space's changes that are logged and not yet in the index, in log order.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use instep_model::{Change, ChangeId, TreeId, TypeName};
use instep_store::{Logged, Offset, Prior};

#[derive(Default)]
pub(crate) struct Unsaved {
    changes: VecDeque<Logged>,
    /// For each change, what the index had of its tree when it was logged, unless it followed an unsaved one.
    priors: VecDeque<Option<Prior>>,
    /// For each change, the shard of the index that has its type, unless that was new.
    shards: VecDeque<Option<u8>>,
    /// How many changes have left. The change at `changes[at]` has the number `left + at`.
    left: usize,
    /// The number of each tree's last change. Trees whose changes have all left are swept out in bulk, which is
    /// cheaper than finding each.
    newest: HashMap<TreeId, usize>,
    /// The numbers of the changes that are not their trees' last. Swept out in the same way.
    earlier: HashMap<ChangeId, usize>,
    /// The changes of the space's members, which alone are needed whole.
    of_members: VecDeque<Change>,
    /// Types that the index does not have yet.
    pub new_types: BTreeSet<TypeName>,
}

impl Unsaved {
    pub fn push(&mut self, shard: Option<u8>, logged: Logged, prior: Option<&Prior>, change: &Change) {
        if logged.ty.is_members() {
            self.of_members.push_back(change.clone());
        }
        if let Some(number) = self.newest.insert(logged.tree, self.left + self.changes.len())
            && let Some(earlier) = self.numbered(number)
        {
            self.earlier.insert(earlier.id, number);
        }
        self.changes.push_back(logged);
        self.priors.push_back(prior.cloned());
        self.shards.push_back(shard);
    }

    /// Forgets the first `count` changes. `of_members` is given those among them that change the members.
    pub fn drop_first(&mut self, count: usize, of_members: impl FnMut(Change)) {
        let members = self.changes.range(..count).filter(|logged| logged.ty.is_members());
        self.of_members.drain(..members.take(self.of_members.len()).count()).for_each(of_members);
        self.changes.drain(..count);
        self.priors.drain(..count);
        self.shards.drain(..count);
        self.left += count;
        if self.newest.len() > 2 * self.changes.len() {
            self.newest.retain(|_, number| *number >= self.left);
        }
        if self.earlier.len() > 2 * self.changes.len() {
            self.earlier.retain(|_, number| *number >= self.left);
        }
    }

    pub fn changes(&self) -> &VecDeque<Logged> {
        &self.changes
    }

    pub fn prior(&self, at: usize) -> Option<&Prior> {
        self.priors.get(at)?.as_ref()
    }

    pub fn shards(&self) -> impl Iterator<Item = Option<u8>> {
        self.shards.iter().copied()
    }

    pub fn of_members(&self) -> impl Iterator<Item = &Change> {
        self.of_members.iter()
    }

    /// A tree's last change, if that is here.
    pub fn newest(&self, tree: &TreeId) -> Option<&Logged> {
        self.numbered(*self.newest.get(tree)?)
    }

    /// Whether a change of `tree` is here.
    pub fn has(&self, tree: &TreeId, id: &ChangeId) -> bool {
        let earlier = self.earlier.get(id).and_then(|number| self.numbered(*number));
        earlier.or_else(|| self.newest(tree)).is_some_and(|logged| (&logged.tree, &logged.id) == (tree, id))
    }

    fn numbered(&self, number: usize) -> Option<&Logged> {
        self.changes.get(number.checked_sub(self.left)?)
    }

    /// How many of the changes end by `frontier`, with all of their batch.
    pub fn count_to(&self, frontier: Offset) -> usize {
        if self.changes.front().is_none_or(|first| first.end > frontier) {
            return 0;
        }
        let is_all = self.changes.back().is_some_and(|last| last.end <= frontier);
        let count = if is_all { self.changes.len() } else { self.changes.partition_point(|it| it.end <= frontier) };
        let is_inside = |count: usize| {
            self.changes[count - 1].ties.to_next && self.changes.get(count).is_some_and(|next| next.ties.to_previous)
        };
        (1..=count).rfind(|count| !is_inside(*count)).unwrap_or(0)
    }

    /// Frees the memory that a burst has left unused.
    pub fn shrink(&mut self) {
        self.changes.shrink_to(2 * self.changes.len());
        self.priors.shrink_to(2 * self.priors.len());
        self.shards.shrink_to(2 * self.shards.len());
        self.newest.shrink_to(2 * self.newest.len());
        self.earlier.shrink_to(2 * self.earlier.len());
    }
}

/// A change that ends at `end`, with nothing else to it.
#[cfg(test)]
pub(crate) fn blank_logged(end: Offset) -> Logged {
    let (space, tree, id, root, tip, previous, tag, ties, has_large_payload, is_extension) = Default::default();
    let ty = TypeName::members();
    Logged { space, ty, tree, id, root, tip, previous, end, tag, ties, has_large_payload, is_extension }
}

/// A node that lacks a payload holds its frontier back at that payload's change, wherever that is in its batch.
#[test]
fn a_frontier_inside_a_batch_counts_none_of_it() {
    let mut unsaved = Unsaved::default();
    let ties =
        [1, 3, 2].into_iter().flat_map(|changes| (0..changes).map(move |at| instep_store::Ties::within(at, changes)));
    for (end, ties) in (1..).zip(ties) {
        unsaved.changes.push_back(Logged { ties, ..blank_logged(end) });
    }
    assert_eq!([0, 1, 2, 3, 4, 5, 6].map(|frontier| unsaved.count_to(frontier)), [0, 1, 1, 1, 4, 4, 6]);
}
