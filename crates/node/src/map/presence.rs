//! Which of the parties to a change are there. Most nodes have no link with them, so that spreads by gossip.
//!
//! A node says of itself whether it is fit, and its peers say that they miss it. It overrules them by raising its number, as
//! in SWIM. This only paces a change, so none of it is stored.

use std::collections::BTreeMap;

use instep_model::NodeIndex;
use serde::{Deserialize, Serialize};

/// Of two reports with the same number, the later in this list counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Presence {
    /// It has read its co-owners in all its moves.
    Fit,
    Reading,
    /// A peer has not heard from it just now.
    Silent,
    /// That has lasted longer than a link takes to come up.
    Missed,
    /// It has lasted so long that a change goes on without it.
    Away,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Presences(BTreeMap<NodeIndex, (u64, Presence)>);

impl Presences {
    pub fn of(&self, node: NodeIndex) -> Option<Presence> {
        self.0.get(&node).map(|(_, presence)| *presence)
    }

    /// Notes what a node says of itself. Returns whether that is news, as do the others.
    pub fn declare(&mut self, me: NodeIndex, presence: Presence) -> bool {
        self.of(me) != Some(presence) && self.note(me, (self.number(me).saturating_add(1), presence))
    }

    /// Notes that this node misses a peer.
    pub fn miss(&mut self, peer: NodeIndex, presence: Presence) -> bool {
        self.note(peer, (self.number(peer), presence))
    }

    pub fn merge(&mut self, theirs: Self) -> bool {
        let mut is_news = false;
        for (node, report) in theirs.0 {
            is_news |= self.note(node, report);
        }
        is_news
    }

    fn number(&self, node: NodeIndex) -> u64 {
        self.0.get(&node).map_or(0, |(number, _)| *number)
    }

    fn note(&mut self, node: NodeIndex, report: (u64, Presence)) -> bool {
        let is_news = self.0.get(&node) < Some(&report);
        if is_news {
            self.0.insert(node, report);
        }
        is_news
    }
}
