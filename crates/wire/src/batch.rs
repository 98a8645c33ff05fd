//! The packed list of roots, heads and changes of one type that feeds, pages, pulls and listings are made of.
//!
//! Its items are split over sections, so that each compresses as well as it can: hashes and signatures, which do
//! not; each kind of small number; and payloads. Bare stubs, each a tree's name and one head, follow in order of id.

mod codebook;
mod gaps;
mod read;
pub(crate) mod section;
mod stubs;
mod write;

pub use codebook::Codebook;
use instep_model::{ChangeId, Heads, Prefix, TreeId};
pub use read::{BatchReader, Item};
pub use section::Effort;
pub use stubs::BriefStubs;
pub use write::{BatchWriter, Parents};

/// The values of a batch's first byte.
mod form {
    pub const PLAIN: u8 = 0;
    /// The name of a codebook follows, whose authors have the first numbers.
    pub const KNOWN_AUTHORS: u8 = 1;
    /// The same, and the payloads are in its code.
    pub const CODED: u8 = 2;
    /// A codebook comes first, and then a batch in one of the other forms.
    pub const BRINGS_CODEBOOK: u8 = 3;
}

/// The fields of an item's first byte.
mod tag {
    pub const TREE: u8 = 0b11;
    pub const BY_PREFIX: u8 = 0;
    pub const BY_ID: u8 = 1;
    pub const BY_ROOT: u8 = 2;
    pub const SAME_TREE: u8 = 3;

    pub const CHANGE: u8 = 0b111 << 2;
    pub const NO_CHANGE: u8 = 0;
    pub const PARENTS_LISTED: u8 = 1 << 2;
    /// The one parent is the root just given, or else the previous item's change.
    pub const PARENT_IMPLIED: u8 = 2 << 2;
    pub const PARENTS_HINTED: u8 = 3 << 2;
    pub const OWN_CHANGE: u8 = 4 << 2;
    pub const PARENT_HINTED: u8 = 5 << 2;

    pub const TOLD: u8 = 0b111 << 5;
    pub const NOTHING: u8 = 0;
    pub const ONE_HEAD: u8 = 1 << 5;
    pub const HEADS_LISTED: u8 = 2 << 5;
    pub const DIFFERENCE: u8 = 3 << 5;
    pub const ALONE: u8 = 4 << 5;
    pub const AMONG: u8 = 5 << 5;
}

/// How an item names its tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TreeRef {
    /// By a prefix that no other tree of the type has on the sender.
    Prefix(Prefix),
    /// In full.
    Id(TreeId),
}

impl TreeRef {
    /// The tree's prefix.
    pub fn prefix(&self) -> Prefix {
        match self {
            Self::Prefix(prefix) => *prefix,
            Self::Id(id) => id.prefix(),
        }
    }
}

/// The first bytes of a parent's id. They pick it from among a few, and the child's signature confirms the choice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Hint([u8; 3]);

impl Hint {
    /// The hint at `id`.
    pub fn of(id: &ChangeId) -> Self {
        Self([id.0[0], id.0[1], id.0[2]])
    }
}

/// The first bytes of the id of a change that the reader wrote, and so need not be sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OwnChange(pub [u8; 8]);

impl OwnChange {
    /// The name of `id`.
    pub fn of(id: &ChangeId) -> Self {
        Self(std::array::from_fn(|at| id.0[at]))
    }
}

/// Tells one set of heads from another, unless a writer has crafted both. The digest is the backstop.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeadSum(pub u64);

impl HeadSum {
    /// The sum for `heads`.
    pub fn of(heads: &Heads) -> Self {
        Self(heads.sum())
    }
}

/// How a tree's many heads have changed between two cuts. It fits the heads at the first, and for some changes after that.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Difference {
    /// Changes that have got a child, but for those that were made long after the first cut.
    pub removed: Heads,
    /// The heads that are new.
    pub added: Heads,
    /// Of all the heads at the later cut.
    pub sum: HeadSum,
}

impl Difference {
    /// The heads at the later cut, if it fits `known`.
    pub fn apply(&self, known: &Heads) -> Option<Heads> {
        let mut heads = known.clone();
        for id in self.removed.iter() {
            heads.remove(id);
        }
        for id in self.added.iter() {
            heads.insert(*id);
        }
        (HeadSum::of(&heads) == self.sum).then_some(heads)
    }
}

/// What an item says of its tree's heads.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Told {
    /// Nothing.
    #[default]
    Nothing,
    /// They are these.
    Heads(Heads),
    /// They have changed so.
    Difference(Box<Difference>),
    /// When the node took the item's change, that became the only head.
    Alone,
    /// When the node took the item's change, the heads came to have this sum.
    Among(HeadSum),
}

impl Told {
    /// The heads that follow from `known` and the change `id`, if they are the ones that the node had. They cover
    /// `known`, so a change that comes again, or in another node's order, never takes a tree backwards.
    pub fn advance(&self, known: &Heads, parents: &Heads, id: ChangeId) -> Option<Heads> {
        let mut heads = known.clone();
        heads.replace(parents, id);
        let is_confirmed = match self {
            Self::Alone => heads.len() == 1,
            Self::Among(sum) => HeadSum::of(&heads) == *sum,
            Self::Nothing => parents.iter().all(|parent| known.has(parent)),
            Self::Heads(_) | Self::Difference(_) => false,
        };
        is_confirmed.then_some(heads)
    }
}
