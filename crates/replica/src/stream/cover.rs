//! Telling whether a pending tree's known heads cover a change that has come without heads. Only then may it be stored.
//!
//! The feed gives a tree's heads with its first and its last change only, and pages and pulls give none. Heads are always
//! the node's current ones, so they cover all that its log had when they were given.

use std::collections::BTreeMap;

use foldhash::HashSet;
use instep_model::{Change, ChangeId, TreeId, TypeName};
use instep_store::{Offset, Stub};
use instep_wire::{Cut, ToDevice};

use super::{Followed, steps::Step};
use crate::space::Space;

/// What is known of one batch's changes.
#[derive(Debug)]
pub(super) enum Cover {
    /// They are older than a state whose digest matched, so every tree's heads cover them.
    All,
    /// They are within the type's [`Lead`].
    Led,
    /// Each has to wait for its tree's heads.
    Unknown,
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

/// How far the heads that a catch-up gives are ahead of its content. New trees need this, since no digest has matched yet.
///
/// It takes no memory for each tree: the place of a tree's content tells whether it was stored since the lead began.
#[derive(Debug)]
struct Lead {
    /// All heads given since it began cover the changes up to here.
    cut: Cut,
    /// Each pending tree whose content ends here or later has such heads.
    stored_from: Option<Offset>,
}

/// The leads of the types that are catching up. They outlast a session, since the next node's heads are no older.
#[derive(Debug, Default)]
pub(crate) struct Leads(BTreeMap<TypeName, Lead>);

impl Leads {
    /// Follows the storing of content in `stub`. `is_led` says that its heads are known to reach the lead's cut.
    pub fn note_stored(&mut self, ty: &TypeName, stub: &Stub, is_led: bool) {
        if let Some(lead) = self.0.get_mut(ty).filter(|_| !stub.is_present()) {
            lead.stored_from = lead.stored_from.or(stub.held.last).filter(|_| is_led);
        }
    }

    /// Follows narrowing, which stores the content of pinned trees anew.
    pub fn note_moved(&mut self, ty: &TypeName) {
        if let Some(lead) = self.0.get_mut(ty) {
            lead.stored_from = None;
        }
    }

    pub(super) fn end(&mut self, ty: &TypeName) {
        self.0.remove(ty);
    }
}

impl Cover {
    /// Whether the known heads of the pending `stub` cover `change`. The steps that follow it in its batch are `rest`.
    pub fn has(&mut self, leads: &Leads, ty: &TypeName, stub: &Stub, change: &Change, rest: &[Step]) -> bool {
        match self {
            Self::All => true,
            Self::Led => {
                leads.0.get(ty).and_then(|lead| lead.stored_from).is_some_and(|from| stub.held.last >= Some(from))
            }
            Self::Unknown => false,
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

impl Space {
    /// What is known of the changes in `message`, which is next to be applied.
    pub(super) fn cover_of(&mut self, ty: &TypeName, message: &ToDevice) -> Cover {
        let Some(session) = &self.session else { return Cover::Unknown };
        let followed = session.types.get(ty);
        let ToDevice::Feed { cursor, .. } = message else {
            return Cover::Answer(Answer { is_in_order: followed.is_some_and(Followed::has_heads), run: None });
        };
        if followed.is_some_and(|followed| followed.matched_at.reaches(cursor)) {
            Cover::All
        } else if self.leads.0.get(ty).is_some_and(|lead| lead.cut.reaches(cursor)) {
            Cover::Led
        } else if session.frontier.reaches(cursor) {
            self.leads.0.insert(ty.clone(), Lead { cut: session.frontier.clone(), stored_from: None });
            Cover::Led
        } else {
            Cover::Unknown
        }
    }
}
