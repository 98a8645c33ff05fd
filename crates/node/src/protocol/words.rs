//! What two nodes tell each other of their pacts. `groups::exchange` carries it.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::NodeIndex;
use instep_rules::Word;
use instep_wire::BootId;
use serde::{Deserialize, Serialize};

use crate::map::{Scope, StageNumber};

/// Names one [`Words`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub boot: BootId,
    pub serial: u64,
}

/// The message.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Words {
    /// It stays the same if only the echo changes.
    pub stamp: Stamp,
    /// The last of the receiver's that the sender has acted on.
    pub echo: Stamp,
    pub said: Said,
}

impl Words {
    /// The third owners that the sender's pledges to the receiver leave out.
    pub fn left_out(&self) -> impl Iterator<Item = NodeIndex> {
        self.said.beside.iter().filter(|(_, word)| word.pledge.is_some()).map(|(third, _)| *third)
    }

    /// Whether they have a pledge that earns a note, beside a third owner for which none `is_noted` yet.
    pub fn asks_for_note(&self, is_noted: impl Fn(NodeIndex) -> bool) -> bool {
        self.said
            .beside
            .iter()
            .any(|(third, word)| word.pledge == Some(instep_rules::Pledged::Whole) && !is_noted(*third))
    }
}

/// All that one node has to tell another about voting.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Said {
    /// The word of each pact that has any, by its third owner.
    pub beside: BTreeMap<NodeIndex, Word>,
    /// The nodes that it has no stream from.
    pub misses: BTreeSet<NodeIndex>,
    /// The rest holds only at this stage.
    pub stage: StageNumber,
    pub given_up: BTreeSet<NodeIndex>,
    /// Where no old disk can take its seal back: it has seen a co-owner sealed too, its partner if it has one.
    pub firmness: Scope,
    /// After a seal: the third owners beside which its own does not count for the receiver.
    pub barred: Vec<NodeIndex>,
}

impl Said {
    pub fn word(&self, third: NodeIndex) -> Word {
        self.beside.get(&third).copied().unwrap_or_default()
    }
}
