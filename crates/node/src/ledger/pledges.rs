//! What the ledger keeps of two-owner mode.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::NodeIndex;
use instep_rules::{Kept, Sides};
use serde::{Deserialize, Serialize};

use crate::map::{Owners, Pair};

/// What the ledger keeps. No peer hears of a change to it before that is durable.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledges {
    /// The one of each pair that the node is pledged to.
    given: BTreeMap<Pair, NodeIndex>,
    /// Each is a pledger, and the third owner that its pledge leaves out.
    pub notes: BTreeSet<(NodeIndex, NodeIndex)>,
    /// The nodes that an operator is retiring although they may be the only holders of a saved change.
    pub given_up: BTreeSet<NodeIndex>,
}

impl Pledges {
    pub fn has_any(&self) -> bool {
        !self.given.is_empty()
    }

    /// Whether any pledge leaves out this third owner.
    pub fn leaves_out(&self, third: NodeIndex) -> bool {
        self.given.iter().any(|(pair, partner)| pair.other(*partner) == third)
    }

    /// The one of these owners that a pledge of the node `me` leaves out.
    pub fn left_out(&self, me: NodeIndex, owners: Owners) -> Option<NodeIndex> {
        let pair = Pair::among(owners, me)?;
        Some(pair.other(*self.given.get(&pair)?))
    }

    /// Whether the node `me` has given a pledge among these owners.
    pub fn binds(&self, me: NodeIndex, owners: Owners) -> bool {
        Pair::among(owners, me).is_some_and(|pair| self.given.contains_key(&pair))
    }

    pub fn kept(&self, pair: Pair) -> Kept {
        let pledge = self.given.get(&pair).and_then(|partner| pair.side_of(*partner));
        Kept { pledge, notes: Sides(pair.sides().map(|(_, pledger, third)| self.notes.contains(&(pledger, third)))) }
    }

    /// Replaces the pledge and the notes beside one pair.
    pub fn keep(&mut self, pair: Pair, kept: Kept) {
        match kept.pledge {
            Some(side) => self.given.insert(pair, pair.on(side)),
            None => self.given.remove(&pair),
        };
        for (side, pledger, third) in pair.sides() {
            if kept.notes[side] {
                self.notes.insert((pledger, third));
            } else {
                self.notes.remove(&(pledger, third));
            }
        }
    }

    /// Forgets all beside any but the `chosen` pairs. Returns whether there was anything.
    pub fn retain(&mut self, chosen: impl Fn(Pair) -> bool) -> bool {
        let before = self.given.len() + self.notes.len();
        self.given.retain(|pair, _| chosen(*pair));
        self.notes.retain(|(pledger, third)| chosen(Pair::new(*pledger, *third)));
        self.given.len() + self.notes.len() < before
    }

    /// Logs a change. The whole table would be thousands of entries in a large cluster.
    pub fn log_change(&self) {
        let left_out: BTreeSet<_> = self.given.iter().map(|(pair, partner)| pair.other(*partner)).collect();
        let (pledges, notes) = (self.given.len(), self.notes.len());
        tracing::info!(pledges, notes, ?left_out, given_up = ?self.given_up, "the pledges have changed");
    }
}
