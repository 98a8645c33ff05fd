//! Telling whether a pending tree's known heads cover a change that has not moved them. Only then may it be stored.

use foldhash::HashSet;
use instep_model::{Change, ChangeId, TreeId};
use instep_store::Stub;
use instep_wire::{Cursor, ToDevice};

use super::{following::Followed, steps::Step};

/// What is known of one batch's changes.
#[derive(Debug)]
pub(super) enum Cover {
    /// They trail a state whose digest matched, so every tree's heads cover them.
    All,
    /// Only those that are heads are known to be covered.
    Heads,
    /// They are a page or a pull.
    Answer(Answer),
}

/// A page or a pull, in which each tree's changes are one run, in the order of the node's log.
#[derive(Debug)]
pub(super) struct Answer {
    /// Whether the type's heads are this node's, so that they stand for a start of that order.
    is_in_order: bool,
    /// The run that is being applied, and which of its changes are covered, unless all are.
    run: Option<(TreeId, Option<HashSet<ChangeId>>)>,
}

impl Cover {
    /// What is known of the changes in `message`, which is next to be applied to the type that is `followed`. The order of
    /// an answer counts only if it `is_from_node`.
    pub fn of(followed: Option<&Followed>, message: &ToDevice, is_from_node: bool) -> Self {
        let ToDevice::Feed { cursor: Cursor { heads, content, .. }, .. } = message else {
            let is_in_order = is_from_node && followed.is_some_and(Followed::has_heads);
            return Self::Answer(Answer { is_in_order, run: None });
        };
        let is_within = |followed: &Followed| followed.has_matched_up_to(content.as_ref().unwrap_or(heads));
        if followed.is_some_and(is_within) { Self::All } else { Self::Heads }
    }

    /// Whether the known heads of the pending `stub` cover `change`. The steps that follow it in its batch are `rest`.
    pub fn has(&mut self, stub: &Stub, change: &Change, rest: &[Step]) -> bool {
        match self {
            Self::All => true,
            Self::Heads => stub.known.has(&change.id()),
            Self::Answer(answer) => answer.has(stub, change, rest),
        }
    }
}

impl Answer {
    fn has(&mut self, stub: &Stub, change: &Change, rest: &[Step]) -> bool {
        if self.run.as_ref().is_none_or(|(tree, _)| *tree != stub.id) {
            let later = rest.iter().map_while(Step::change).take_while(|later| later.tree() == stub.id);
            let (later, after) = rest.split_at(later.count());
            // If the tree was listed only after the batch was read, the rest of its run has no ids yet.
            let is_whole = !matches!(after, [Step::Unresolved(next), ..] if next.tree.prefix() == stub.id.prefix());
            let run = std::iter::once(change).chain(later.iter().filter_map(Step::change));
            self.run = Some((stub.id, Self::covered(stub, run, self.is_in_order && is_whole)));
        }
        self.run.iter().flat_map(|(_, covered)| covered).all(|covered| covered.contains(&change.id()))
    }

    fn covered<'a>(
        stub: &Stub,
        run: impl DoubleEndedIterator<Item = &'a Change> + Clone,
        is_in_order: bool,
    ) -> Option<HashSet<ChangeId>> {
        // In the order of the heads, all that comes before one of them is covered: the run ends with one, or lacks one.
        let ends_with_head = run.clone().next_back().is_some_and(|last| stub.known.has(&last.id()));
        let lacks_head = || {
            let ids: HashSet<_> = run.clone().map(Change::id).collect();
            stub.known.iter().any(|head| !ids.contains(head) && !stub.held.heads.has(head))
        };
        if is_in_order && (ends_with_head || lacks_head()) {
            return None;
        }
        let mut ancestors: HashSet<_> = stub.known.iter().copied().collect();
        for change in run.rev() {
            if ancestors.contains(&change.id()) {
                ancestors.extend(change.parents.iter());
            }
        }
        Some(ancestors)
    }
}
