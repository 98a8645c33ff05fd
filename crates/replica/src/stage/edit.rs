//! What an application asks to have written, and what it is told of that.

use instep_model::{Change, ChangeId, Heads, TreeId, TypeName};

use crate::{Content, Error, Result};

/// The object that an [`Edit`] goes to.
#[derive(Debug, Clone)]
pub enum Target {
    /// A new object of this type.
    Create(TypeName),
    /// An object that is held here.
    Append {
        /// The object.
        object: TreeId,
        /// The changes to follow. By default, the held heads.
        parents: Option<Heads>,
    },
    /// The object of an earlier edit in the same write, given by its index, right after that edit's change.
    After(usize),
}

/// One change to make.
#[derive(Debug)]
pub struct Edit {
    /// Where it goes.
    pub target: Target,
    /// What it carries.
    pub content: Content,
}

/// One change that was made.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Written {
    /// Its object.
    pub object: TreeId,
    /// Its id.
    pub change: ChangeId,
    /// The changes that it follows.
    pub parents: Heads,
}

impl Written {
    pub(crate) fn of(change: &Change) -> Self {
        Self { object: change.tree(), change: change.id(), parents: change.parents.clone() }
    }

    /// The change of the edit `index`, among those made `so_far`.
    pub(crate) fn earlier(so_far: &[Self], index: usize) -> Result<&Self> {
        so_far.get(index).ok_or_else(|| Error::Invalid(format!("edit {index} is not an earlier edit")))
    }
}
