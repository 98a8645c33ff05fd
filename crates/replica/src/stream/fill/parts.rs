//! Pulling a history that does not fit in one answer.
//!
//! The first answer says where the rest lies in the node's order. The device asks for several parts of that at a time,
//! and names no heads again. A part is applied only if all before it was stored, since that is how its changes are known
//! to lie within the tree's heads. Otherwise the parts on their way are forgotten.

use std::{collections::VecDeque, ops::Range};

use instep_model::{Since, TreeId, TypeName};
use instep_wire::Fetch;

use super::{Asked, PULL_BYTES, guesses::NAMED_HEADS};
use crate::{core::Core, space::Space};

/// The most parts of one tree on their way. It starts with one, and grows by one with each that is stored.
const MOST_PARTS: usize = 32;

#[derive(Debug)]
pub(super) struct Parts {
    /// What has not been asked for.
    unasked: Option<Since>,
    /// Where the node's history ended when the rest was first named.
    end: u64,
    /// The changes in each part that is not yet applied, oldest first. Empty for one that was asked for by heads.
    asked: VecDeque<Range<u64>>,
    /// How many parts may be.
    width: usize,
    /// How many changes the next part takes.
    changes: u64,
    /// The most that it may take. A node cuts a part by its size on the disk, which the answer does not show.
    most_changes: u64,
    /// The length that an answer should have.
    bytes: u64,
}

impl Parts {
    /// On a thin link parts are short, since a cut loses all of one.
    pub fn new(rest: Since, core: &Core) -> Self {
        let bytes = core.links.most_answer_bytes().unwrap_or(PULL_BYTES) as u64;
        let (changes, asked) = ((256 * bytes).div_ceil(PULL_BYTES as u64), VecDeque::new());
        let mut parts = Self { unasked: None, end: 0, asked, width: 1, changes, most_changes: u64::MAX, bytes };
        parts.go_back(rest);
        parts
    }

    fn go_back(&mut self, rest: Since) {
        self.asked.clear();
        self.unasked = Some(match rest {
            Since::Changes(rest) => {
                self.end = self.end.max(rest.end);
                Since::Changes(rest.start..self.end)
            }
            heads => heads,
        });
    }

    fn next(&mut self) -> Option<Since> {
        let since = match self.unasked.take_if(|_| self.asked.len() < self.width)? {
            Since::Changes(Range { start, end }) => {
                let part = start..end.min(start.saturating_add(self.changes));
                self.unasked = (part.end < end).then_some(Since::Changes(part.end..end));
                Since::Changes(part)
            }
            heads => heads,
        };
        self.asked.push_back(if let Since::Changes(part) = &since { part.clone() } else { 0..0 });
        Some(since)
    }

    /// Follows the oldest part, whose answer had `bytes` and left this `rest` out. Gives the ordinal after it, if that is known.
    fn applied(&mut self, bytes: usize, rest: Option<Since>) -> Option<u64> {
        let part = self.asked.pop_front().unwrap_or_default();
        let end = if let Some(Since::Changes(rest)) = &rest { rest.start } else { part.end };
        let brought = end.saturating_sub(part.start);
        if !part.is_empty() {
            let fitting = brought.saturating_mul(self.bytes) / bytes.max(1) as u64;
            self.most_changes =
                if rest.is_some() { brought - brought / 4 } else { self.most_changes.saturating_add(1) };
            self.changes = fitting.min(self.changes.saturating_mul(2)).min(self.most_changes).max(1);
        }
        self.width = if rest.is_some() { 1 } else { MOST_PARTS.min(self.width + 1) };
        rest.into_iter().for_each(|rest| self.go_back(rest));
        (end > 0).then_some(end)
    }
}

impl Space {
    /// Asks for the next part of one of a type's long histories, if there is one to ask for.
    pub(super) fn ask_for_part(&mut self, core: &mut Core, ty: &TypeName) -> bool {
        let next = self.filler(ty).and_then(|filler| {
            let waiting = filler.parts.iter_mut().filter(|(_, it)| it.unasked.is_some() && it.asked.len() < it.width);
            waiting.min_by_key(|(_, parts)| parts.asked.len()).and_then(|(tree, parts)| Some((*tree, parts.next()?)))
        });
        let Some((tree, since)) = next else { return false };
        // The history was wider where the node's search has got to than it is now.
        if since.named() > NAMED_HEADS {
            self.guesses.force(tree);
            self.end_parts(ty, tree);
            return true;
        }
        let what = Fetch::Pull { trees: vec![(tree, since)], urgent: false };
        self.ask_content(core, ty, Asked::Pull(vec![tree]), what, core.links.most_answer_bytes().unwrap_or(PULL_BYTES));
        true
    }

    /// After the answer to a pull of `tree` alone. Returns false if that was not for a part.
    pub(super) fn part_applied(&mut self, ty: &TypeName, tree: TreeId, bytes: usize, rest: &Option<Since>) -> bool {
        let Some(parts) = self.filler(ty).and_then(|filler| filler.parts.get_mut(&tree)) else { return false };
        let is_cut = rest.is_some();
        let next = parts.applied(bytes, rest.clone());
        if parts.unasked.is_none() && parts.asked.is_empty() {
            self.end_parts(ty, tree);
        } else if is_cut {
            self.forget_parts(tree);
        }
        next.into_iter().for_each(|next| self.guesses.note_stored(tree, next));
        true
    }

    /// Stops pulling a tree in parts. If it is still pending, it is pulled by its heads again.
    pub fn end_parts(&mut self, ty: &TypeName, tree: TreeId) {
        if let Some(filler) = self.filler(ty)
            && filler.parts.remove(&tree).is_some()
        {
            filler.asked.remove(&tree);
            filler.hint(tree);
            self.forget_parts(tree);
        }
    }

    /// An answer to a request that is forgotten is not applied, or no further.
    fn forget_parts(&mut self, tree: TreeId) {
        let Some(session) = &mut self.session else { return };
        let parts = session.requests.extract_if(.., |_, it| matches!(&it.asked, Asked::Pull(of) if *of == [tree]));
        parts.filter_map(|(_, request)| request.flight).for_each(|flight| session.window.lost(flight));
    }
}
