//! The content of one type that a light device would lack, turned into the pages and pulls of a real one.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range, RangeInclusive};

use instep_compare::Index;
use instep_model::{Heads, Prefix, Since, TreeId, TypeName};
use instep_wire::Fetch;
use instep_wire::limits::PULL_TREES;

use crate::play::chronicle::Chronicle;
use crate::play::downloads::{Downloads, PULL_BYTES};
use crate::record::Time;

/// A range is fetched as a page if nothing is held of at least this many of its trees, and of four fifths of them.
const PAGE_TREES: usize = 16;
/// A page leaves out trees with more changes than this.
const PAGE_HISTORY: u64 = 64;

/// Content that the feed does not bring.
pub enum Lack {
    /// That of every tree.
    All,
    /// The changes that were saved in this time. Their trees take no later change from the feed either.
    Changes(Range<Time>),
}

pub struct Pending {
    lacks: VecDeque<Lack>,
    /// Where the sweep for the first of those goes on.
    next: Prefix,
    /// Trees to pull, with the heads that are held.
    trees: Vec<(TreeId, Since)>,
    /// A running mean of what one takes in an answer.
    tree_bytes: usize,
}

impl Default for Pending {
    fn default() -> Self {
        Self { lacks: VecDeque::new(), next: Prefix::MIN, trees: Vec::new(), tree_bytes: 512 }
    }
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.lacks.is_empty() && self.trees.is_empty()
    }

    pub fn add(&mut self, lack: Lack) {
        let is_last_begun = self.lacks.len() == 1 && self.next != Prefix::MIN;
        match (self.lacks.back_mut().filter(|_| !is_last_begun), lack) {
            (_, Lack::Changes(time)) if time.is_empty() => {}
            (Some(Lack::All), _) => {}
            (Some(Lack::Changes(last)), Lack::Changes(time)) => last.end = last.end.max(time.end),
            (_, lack) => self.lacks.push_back(lack),
        }
    }

    /// Fills the window of `downloads`, for a type of so many `trees`.
    pub fn ask(
        &mut self,
        chronicle: &Chronicle,
        (kind, ty): (usize, &TypeName),
        trees: u64,
        downloads: &mut Downloads<impl Index>,
    ) {
        while downloads.has_room() {
            let pull_trees = (PULL_BYTES / self.tree_bytes).clamp(1, PULL_TREES);
            let are_last = self.lacks.is_empty() && !self.trees.is_empty() && !downloads.awaits_pages();
            if self.trees.len() >= pull_trees || are_last {
                downloads.pull(ty, self.trees.drain(..pull_trees.min(self.trees.len())).collect());
                continue;
            }
            let Some(lack) = self.lacks.front() else { return };
            let (first, last) = Fetch::page(self.next, trees);
            let first = first.max(self.next);
            match survey(chronicle, kind, lack, first..=last) {
                Some(pending) => self.trees.extend(pending),
                None => downloads.page(ty, first, last),
            }
            self.next = Prefix(last.0.wrapping_add(1));
            if last == Prefix::MAX {
                self.lacks.pop_front();
            }
        }
    }

    /// Notes the trees that a page from `made_at` has left out, or that have changed since.
    pub fn paged(&mut self, chronicle: &Chronicle, kind: usize, range: RangeInclusive<Prefix>, made_at: Time) {
        chronicle.scan(kind, *range.start(), |tree| {
            if !range.contains(&tree.id.prefix()) {
                return ControlFlow::Break(());
            }
            if tree.changes() > PAGE_HISTORY {
                self.trees.push((tree.id, Since::Heads(Heads::default())));
            } else if tree.changed_in(made_at..Time::MAX)
                && let Some(held) = tree.heads_before(made_at)
            {
                self.trees.push((tree.id, Since::Heads(held)));
            }
            ControlFlow::Continue(())
        });
    }

    /// Takes in the size of an answer.
    pub fn pulled(&mut self, trees: usize, bytes: usize) {
        self.tree_bytes = ((self.tree_bytes + bytes / trees.max(1)) / 2).max(64);
    }
}

/// The trees to pull in the range of one page, or `None` if the page is to be fetched.
fn survey(
    chronicle: &Chronicle,
    kind: usize,
    lack: &Lack,
    range: RangeInclusive<Prefix>,
) -> Option<Vec<(TreeId, Since)>> {
    let Lack::Changes(time) = lack else { return None };
    let (mut pending, mut trees, mut empty) = (Vec::new(), 0, 0);
    chronicle.scan(kind, *range.start(), |tree| {
        if !range.contains(&tree.id.prefix()) {
            return ControlFlow::Break(());
        }
        trees += 1;
        if tree.changed_in(time.clone()) {
            let held = tree.heads_before(time.start);
            empty += usize::from(held.is_none());
            pending.push((tree.id, Since::Heads(held.unwrap_or_default())));
        }
        ControlFlow::Continue(())
    });
    (empty < PAGE_TREES || 5 * empty < 4 * trees).then_some(pending)
}
