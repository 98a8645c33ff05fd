//! The state of the model: four nodes, one late message, and what only the checker knows.

use crate::{Boot, Facts, Kept, Pact, Side, Word};

/// A node. A, B and C own the space at first, and A, B and D after a change of owners.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Id {
    A,
    B,
    C,
    D,
}

/// Some nodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Set(u8);

pub const ALL: Set = Set(0b1111);

impl Set {
    pub fn has(self, id: Id) -> bool {
        self.0 & (1 << id as u8) != 0
    }

    pub fn with(self, id: Id) -> Self {
        Self(self.0 | 1 << id as u8)
    }

    pub fn without(self, id: Id) -> Self {
        Self(self.0 & !(1 << id as u8))
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn iter(self) -> impl Iterator<Item = Id> {
        [Id::A, Id::B, Id::C, Id::D].into_iter().filter(move |id| self.has(*id))
    }
}

/// Three owners.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Trio {
    Old,
    New,
}

impl Trio {
    pub fn nodes(self) -> Set {
        Set(if self == Self::Old { 0b0111 } else { 0b1011 })
    }

    /// The co-owner of `me` on one side.
    pub fn on(self, me: Id, side: Side) -> Id {
        let last = if self == Self::Old { Id::C } else { Id::D };
        match (me, side) {
            (Id::A, Side::First) => Id::B,
            (Id::A | Id::B, Side::Second) => last,
            (_, Side::First) => Id::A,
            (_, Side::Second) => Id::B,
        }
    }

    /// The side of `me` on which `other` is, if both are among the three.
    pub fn side(self, me: Id, other: Id) -> Option<Side> {
        Side::BOTH.into_iter().find(|side| self.nodes().has(me) && self.on(me, *side) == other)
    }
}

/// How far a node knows the change of owners to be.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    #[default]
    Old,
    Sealed,
    Steady,
}

impl Stage {
    pub fn owners(self) -> Trio {
        if self == Self::Old { Trio::Old } else { Trio::New }
    }
}

/// What a node has of the one change.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Content {
    pub record: bool,
    pub payload: bool,
}

/// What survives a restart, and what a rewind takes back. Only the old owners pledge.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub content: Content,
    pub stage: Stage,
    pub kept: Kept,
}

/// Every node's present boot has one name, and all its earlier ones have another.
pub const PRESENT: Boot = Boot(0);
pub const EARLIER: Boot = Boot(1);

/// A place in a log: whether the record lies before it.
pub type Mark = bool;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub content: Content,
    pub stage: Stage,
    pub pacts: [Pact<Mark>; 2],
    /// Whom it has read since its start, while that matters.
    pub read: Set,
    /// Who has restarted without its having noticed, where that matters.
    pub dead_links: Set,
    /// Whether it has seen another old owner sealed, in a way that counts.
    pub has_firm_seal: bool,
    /// The old owners that it has read while they were whole and had a firm seal.
    pub sealed_reads: Set,
}

impl Node {
    pub fn disk(&self) -> Disk {
        Disk { content: self.content, stage: self.stage, kept: self[Trio::Old].kept() }
    }

    pub fn is_whole(&self) -> bool {
        self.pacts.iter().all(|pact| pact.vote() == crate::Vote::Whole)
    }

    pub fn facts(&self, me: Id, trio: Trio) -> Seen {
        let read = Side::BOTH.map(|side| self.read.has(trio.on(me, side)));
        let (haunted_by, linked, acknowledged, is_confirmed_anyway) = Default::default();
        Seen { content: self.content, read, haunted_by, linked, acknowledged, is_confirmed_anyway }
    }
}

/// What a pact can find out in one step.
#[derive(Clone, Copy)]
pub struct Seen {
    pub content: Content,
    pub read: [bool; 2],
    /// The co-owner from an earlier boot of which a message is still on its way.
    pub haunted_by: Option<Side>,
    /// The co-owner that takes part in the step. A link to the other would only make a starter wait longer.
    pub linked: Option<Side>,
    /// How far that one has just acknowledged the log.
    pub acknowledged: Option<Mark>,
    pub is_confirmed_anyway: bool,
}

impl Facts for Seen {
    type Mark = Mark;

    fn boot(&self) -> Boot {
        PRESENT
    }

    fn hears_no_other_boot(&self, side: Side, boot: Boot) -> bool {
        boot != PRESENT || self.haunted_by != Some(side)
    }

    fn log_end(&self) -> Mark {
        self.content.record
    }

    fn is_linked(&self, side: Side) -> bool {
        self.linked == Some(side)
    }

    fn has_read(&self, side: Side) -> bool {
        self.read[side as usize]
    }

    fn is_acknowledged(&self, side: Side, end: Mark) -> bool {
        self.is_confirmed_anyway || self.is_linked(side) && self.acknowledged.is_some_and(|upto| upto || !end)
    }

    fn has_payloads(&self, end: Mark) -> bool {
        self.content.payload || !end
    }

    fn has_unsaved_payloads(&self) -> bool {
        self.has_payloads(self.log_end())
    }

    fn awaits_salvage(&self, _: Option<Mark>) -> bool {
        false
    }

    fn has_late_spaces(&self) -> bool {
        false
    }
}

/// Something that can be late. It concerns the old owners.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Said {
    /// With the receiver's word that it answers, as long as that is its last.
    Word(Word, Option<Word>),
    /// The end of a read, with the sender's word as long as that is the last which the receiver has heard.
    Pong(Mark, Option<Word>),
    /// The sender has fsynced the payload.
    Held,
    /// The sender has fsynced the receiver's log this far.
    Ack(Mark),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Message {
    pub from: Id,
    pub to: Id,
    pub said: Said,
    /// Whether the sender has restarted since.
    pub outlived_sender: bool,
}

/// One state of the model.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; 4],
    pub late: Option<Message>,
    /// Whether any node has called the change saved.
    pub saved: bool,
    /// The node that was rewound and is not whole yet.
    pub rewound: Option<Id>,
}

macro_rules! index {
    ($whole:ty, $field:ident[$by:ty]: $part:ty) => {
        impl std::ops::Index<$by> for $whole {
            type Output = $part;

            fn index(&self, at: $by) -> &$part {
                &self.$field[at as usize]
            }
        }

        impl std::ops::IndexMut<$by> for $whole {
            fn index_mut(&mut self, at: $by) -> &mut $part {
                &mut self.$field[at as usize]
            }
        }
    };
}

index!(World, nodes[Id]: Node);
index!(Node, pacts[Trio]: Pact<Mark>);
