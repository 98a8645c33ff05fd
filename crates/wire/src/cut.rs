//! Places in the nodes' logs, which devices keep as cursors.

use instep_model::{NodeIndex, Prefix};
use serde::{Deserialize, Serialize};

use crate::limits::CUT_POSITIONS;

/// Random for each start of a node, so that a rewound disk cannot give an old position a new meaning.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default, Serialize, Deserialize)]
pub struct BootId(#[serde(with = "postcard::fixint::le")] pub u64);

/// A place in one node's log. It stands for every record that starts before `offset`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Whose log.
    pub node: NodeIndex,
    /// The boot in which the log had this length.
    pub boot: BootId,
    /// A length of the log.
    pub offset: u64,
}

/// How far a device has followed a type, in terms that each owner can use: it lacks nothing that would not follow
/// from that owner's log after its position here. A hint only, since digests decide.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut(pub Vec<Position>);

impl Cut {
    /// The position in `node`'s log.
    pub fn position(&self, node: NodeIndex) -> Option<Position> {
        self.0.iter().find(|position| position.node == node).copied()
    }

    /// Whether this stands for all that `other` does. A cut in a frame begins with the position in the log that it is made from.
    pub fn reaches(&self, other: &Cut) -> bool {
        let mine = other.0.first().and_then(|theirs| Some((self.position(theirs.node)?, theirs)));
        mine.is_some_and(|(mine, theirs)| mine.boot == theirs.boot && mine.offset >= theirs.offset)
    }

    /// Moves on to `newer`. A node that `newer` does not mention, or puts earlier in the same boot, keeps its position.
    pub fn advance(&mut self, newer: &Cut) {
        for position in newer.0.iter().take(CUT_POSITIONS).rev() {
            let kept =
                self.position(position.node).filter(|old| old.boot == position.boot && old.offset > position.offset);
            self.0.retain(|old| old.node != position.node);
            self.0.insert(0, kept.unwrap_or(*position));
        }
        self.0.truncate(CUT_POSITIONS);
    }
}

/// How far a device has followed a type. The node works it out, and the device stores it with each frame.
///
/// One that is all empty says that the place is lost. In any other, an empty cut is the start of every log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Every tree has its heads up to here.
    pub heads: Cut,
    /// Heads come in order of id. The trees before this prefix have theirs up to this later cut.
    pub partial: Option<(Prefix, Cut)>,
    /// How far the content has got, if the heads have run ahead of it.
    pub content: Option<Cut>,
}

impl From<Cut> for Cursor {
    fn from(heads: Cut) -> Self {
        Self { heads, ..Self::default() }
    }
}

/// Where a round ends. It holds all that the device has been shown, so any owner may end the round at a cut that
/// [reaches](Cut::reaches) it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goal {
    /// The highest token whose barrier it follows.
    pub token: u64,
    /// The cut.
    pub cut: Cut,
}
