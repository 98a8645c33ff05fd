//! What a member may do: its role, and for a writer perhaps only some types.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::{Change, ChangeId, TypeName};

/// What a member may do. Each role includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Receives the space.
    Reader,
    /// Also writes objects.
    Writer,
    /// Also grants and revokes.
    Admin,
}

impl Role {
    /// What it allows in a type, unless [`TypeRights`] limit it.
    pub fn right(self, ty: &TypeName) -> Right {
        let needed = if ty.is_members() { Self::Admin } else { Self::Writer };
        if self >= needed { Right::Write } else { Right::None }
    }
}

/// Which changes of one type a device may make. Each includes those before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// None.
    #[default]
    None,
    /// Those of an object's first batch.
    Create,
    /// Any.
    Write,
}

/// Works out the right that each new change of one batch takes.
#[derive(Debug, Default)]
pub struct NeededRights {
    creating: BTreeSet<ChangeId>,
}

impl NeededRights {
    /// Takes the batch's next change. `is_known` says whether its tree had any change before the batch.
    ///
    /// A further first change is merged with the earlier ones and can override them, so it counts as an edit.
    pub fn next(&mut self, change: &Change, is_known: bool) -> Right {
        let creates = match change.is_first() {
            true => !is_known,
            false => !change.is_purge() && change.parents.iter().all(|parent| self.creating.contains(parent)),
        };
        if !creates {
            return Right::Write;
        }
        self.creating.insert(change.id());
        Right::Create
    }
}

/// The only types that a writer may write, by their plain names.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TypeRights {
    /// Those in which it has [`Right::Write`].
    pub types: BTreeSet<TypeName>,
    /// Those in which it has [`Right::Create`].
    pub create_only: BTreeSet<TypeName>,
}

impl TypeRights {
    /// The most that one grant's names may take, with a separator each. An answer about thousands of members then fits in a frame.
    pub const BYTES: usize = 3 << 10;

    /// Whether it is within [`TypeRights::BYTES`].
    pub fn fits(&self) -> bool {
        self.types.iter().chain(&self.create_only).map(|ty| ty.as_str().len() + 1).sum::<usize>() <= Self::BYTES
    }

    /// What they allow in a type, or in a period of it.
    pub fn right(&self, ty: &TypeName) -> Right {
        let ty = ty.plain();
        if ty.is_members() {
            Right::None
        } else if self.create_only.contains(&ty) {
            Right::Create
        } else if self.types.contains(&ty) {
            Right::Write
        } else {
            Right::None
        }
    }

    fn within(&self, other: &Self) -> Self {
        let with = |right| {
            let named = self.types.iter().chain(&self.create_only);
            named.filter(|ty| self.right(ty).min(other.right(ty)) == right).cloned().collect()
        };
        Self { types: with(Right::Write), create_only: with(Right::Create) }
    }
}

/// All that a member is given.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grant {
    /// A role, in every type.
    Role(Role),
    /// The role of a writer, in these types.
    Types(TypeRights),
}

impl Grant {
    /// Its role.
    pub fn role(&self) -> Role {
        match self {
            Self::Role(role) => *role,
            Self::Types(_) => Role::Writer,
        }
    }

    /// What limits that role, if anything does.
    pub fn types(&self) -> Option<&TypeRights> {
        match self {
            Self::Role(_) => None,
            Self::Types(rights) => Some(rights),
        }
    }

    /// What both this and the `other` allow.
    pub fn within(&self, other: &Self) -> Self {
        match (self.role().min(other.role()), self.types(), other.types()) {
            (Role::Writer, Some(own), Some(other)) => Self::Types(own.within(other)),
            (Role::Writer, Some(rights), None) | (Role::Writer, None, Some(rights)) => Self::Types(rights.clone()),
            (role, ..) => Self::Role(role),
        }
    }

    /// Whether it gives all that the `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        other.within(self).within(other) == other.within(other)
    }
}

/// As the options of `space grant` have it.
impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{:?}", self.role()).to_lowercase())?;
        let Some(TypeRights { types, create_only }) = self.types() else { return Ok(()) };
        if types.is_empty() && create_only.is_empty() {
            return f.write_str(" of no type");
        }
        for (option, types) in [("types", types), ("create-only", create_only)] {
            if !types.is_empty() {
                write!(f, " --{option} {}", Vec::from_iter(types.iter().map(TypeName::as_str)).join(","))?;
            }
        }
        Ok(())
    }
}
