//! The state of the model: four nodes, one late message, and what only the checker knows.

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

pub const OLD: Set = Set(0b0111);
pub const NEW: Set = Set(0b1011);
pub const ALL: Set = Set(0b1111);

impl Set {
    pub fn of(ids: &[Id]) -> Self {
        ids.iter().fold(Self::default(), |set, id| set.with(*id))
    }

    pub fn has(self, id: Id) -> bool {
        self.0 & (1 << id as u8) != 0
    }

    pub fn with(self, id: Id) -> Self {
        Self(self.0 | 1 << id as u8)
    }

    pub fn without(self, id: Id) -> Self {
        Self(self.0 & !(1 << id as u8))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn covers(self, other: Self) -> bool {
        self.and(other) == other
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn iter(self) -> impl Iterator<Item = Id> {
        [Id::A, Id::B, Id::C, Id::D].into_iter().filter(move |id| self.has(*id))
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
    pub fn owners(self) -> Set {
        if self == Self::Old { OLD } else { NEW }
    }
}

/// What a node has of the one change.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Content {
    pub record: bool,
    pub payload: bool,
}

/// What survives a restart, and what a rewind takes back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub content: Content,
    pub stage: Stage,
    /// The one old owner with which this node confirms changes.
    pub pledge: Option<Id>,
    /// The old owners of which it has all that they confirm.
    pub notes: Set,
}

/// What a starter has learnt so far, at its present stage.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Start {
    /// Who has said that it holds no note on the starter.
    pub no_note: Set,
    /// Who holds one.
    pub holder: Option<Id>,
    pub read: Set,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub disk: Disk,
    /// Nothing once the node is whole.
    pub start: Option<Start>,
    /// Who told it of a pledge that still stands, at a start at which nobody held its note. It works with them alone.
    pub heeded: Set,
    /// Whether it has seen another old owner sealed, its partner if it has one.
    pub has_firm_seal: bool,
    /// The old owners that it has read while they were whole and had a firm seal.
    pub sealed_reads: Set,
}

impl Node {
    pub fn is_whole(&self) -> bool {
        self.start.is_none()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Word {
    /// Whether the sender holds a note on the receiver.
    Note(bool),
    /// The end of a read, with whether the sender has the record and is pledged to the receiver.
    Pong { record: bool, pledged: bool },
    /// The sender has fsynced the payload.
    Held,
    /// The sender has fsynced the record.
    Ack,
    /// The sender has pledged, and this is all that it has.
    Pledged(Content),
    /// The sender has erased its note.
    Released,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Message {
    pub from: Id,
    pub to: Id,
    pub word: Word,
    /// Whether the sender has restarted since.
    pub outlived_sender: bool,
}

/// One state of the model.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; 4],
    pub(crate) late: Option<Message>,
    /// Whether any node has called the change saved.
    pub(crate) saved: bool,
    /// The node that was rewound and is not whole yet.
    pub(crate) rewound: Option<Id>,
    /// Since C's death, if it has died.
    pub(crate) death: Option<Death>,
}

/// What the survivors have been through since C died.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Death {
    pub restarted: bool,
    pub rewound: bool,
    pub both_starting: bool,
}

impl std::ops::Index<Id> for World {
    type Output = Node;

    fn index(&self, id: Id) -> &Node {
        &self.nodes[id as usize]
    }
}

impl std::ops::IndexMut<Id> for World {
    fn index_mut(&mut self, id: Id) -> &mut Node {
        &mut self.nodes[id as usize]
    }
}
