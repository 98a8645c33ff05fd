//! Pulling a history that does not fit in one answer.
//!
//! The first answer says where the rest lies in the node's order. The device asks for several parts of that at a time,
//! and names no heads again. A part is applied only if all before it was stored, since that is how its changes are known
//! to lie within the tree's heads. Otherwise the parts on their way are forgotten.

use std::{collections::VecDeque, ops::Range};

use instep_model::Since;

use super::PULL_BYTES;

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
    pub fn new(rest: Since, most_answer_bytes: Option<usize>) -> Self {
        let bytes = most_answer_bytes.unwrap_or(PULL_BYTES) as u64;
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

    pub fn may_ask(&self) -> bool {
        self.unasked.is_some() && self.asked.len() < self.width
    }

    pub fn on_their_way(&self) -> usize {
        self.asked.len()
    }

    pub fn is_done(&self) -> bool {
        self.unasked.is_none() && self.asked.is_empty()
    }

    pub fn next(&mut self) -> Option<Since> {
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
    pub fn applied(&mut self, bytes: usize, rest: Option<Since>) -> Option<u64> {
        let part = self.asked.pop_front().unwrap_or_default();
        let end = if let Some(Since::Changes(rest)) = &rest { rest.start } else { part.end };
        let brought = end.saturating_sub(part.start);
        if !part.is_empty() {
            let fitting = brought.saturating_mul(self.bytes) / bytes.max(1) as u64;
            if rest.is_some() {
                self.most_changes = brought - brought / 4;
            } else if self.width == MOST_PARTS {
                // A part that is cut costs all those behind it, so a longer one is tried only after many have fitted.
                self.most_changes = self.most_changes.saturating_add(1);
            }
            self.changes = fitting.min(self.changes.saturating_mul(2)).min(self.most_changes).max(1);
        }
        self.width = if rest.is_some() { 1 } else { MOST_PARTS.min(self.width + 1) };
        if let Some(rest) = rest {
            self.go_back(rest);
        }
        (end > 0).then_some(end)
    }
}
