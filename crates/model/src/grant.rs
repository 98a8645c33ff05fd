//! What a member may do: its role, perhaps only in some types.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::{Change, ChangeId, TypeName};

/// What a member may do. Each role includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Receives the space, with stubs in place of the private types.
    Reader,
    /// Also reads those, and writes objects.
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

/// The only types that a member may write, and the only private ones that it may read, by their plain names.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "stored::TypeRights", into = "stored::TypeRights")]
pub struct TypeRights {
    /// Those in which it has [`Right::Write`].
    pub types: BTreeSet<TypeName>,
    /// Those in which it has [`Right::Create`].
    pub create_only: BTreeSet<TypeName>,
    /// The private types that it may read besides those.
    pub read: BTreeSet<TypeName>,
}

mod stored {
    use super::*;

    /// A type that may only be read is listed among the written ones, by the name of the period with this end. Rights go by plain
    /// names, so 0.10.0 parses such a grant and finds no right to write in it.
    const READ_MARK_MS: u64 = 1;

    #[derive(Serialize, Deserialize)]
    pub(super) struct TypeRights {
        pub types: BTreeSet<TypeName>,
        pub create_only: BTreeSet<TypeName>,
    }

    impl From<super::TypeRights> for TypeRights {
        fn from(super::TypeRights { mut types, create_only, read }: super::TypeRights) -> Self {
            types.extend(read.iter().map(|ty| ty.in_period(READ_MARK_MS)));
            Self { types, create_only }
        }
    }

    impl From<TypeRights> for super::TypeRights {
        fn from(TypeRights { mut types, create_only }: TypeRights) -> Self {
            let marked = types.extract_if(.., |ty| ty.is_private() && ty.period_end_ms() == READ_MARK_MS);
            let read = marked.map(|ty| ty.plain()).collect();
            Self { types, create_only, read }
        }
    }
}

impl TypeRights {
    /// The most that one grant's names may take, with a separator each. An answer about thousands of members then fits in a frame.
    pub const BYTES: usize = 3 << 10;

    /// Whether it is within [`TypeRights::BYTES`].
    pub fn fits(&self) -> bool {
        let stored::TypeRights { types, create_only } = self.clone().into();
        types.iter().chain(&create_only).map(|ty| ty.as_str().len() + 1).sum::<usize>() <= Self::BYTES
    }

    /// The private types that they let a member read, which include all that it may write or create.
    pub fn private_types(&self) -> BTreeSet<TypeName> {
        let named = self.types.iter().chain(&self.create_only).chain(&self.read);
        named.filter(|ty| ty.is_private() && ty.is_plain()).cloned().collect()
    }

    /// A reader's if they only name types to read.
    pub fn role(&self) -> Role {
        let only_reads = self.types.is_empty() && self.create_only.is_empty() && !self.read.is_empty();
        if only_reads { Role::Reader } else { Role::Writer }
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
        let mut both = Self { types: with(Right::Write), create_only: with(Right::Create), read: BTreeSet::new() };
        both.read = &(&self.private_types() & &other.private_types()) - &both.private_types();
        both
    }
}

/// All that a member is given.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grant {
    /// A role, in every type.
    Role(Role),
    /// These rights alone, and that to read the types which are not private.
    Types(TypeRights),
}

/// Why a role and some rights make no grant. It speaks of the options of `space grant`.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidGrant {
    /// Only a writer has types to write.
    #[error("--types and --create-only go with --role writer")]
    NoWriter,
    /// The role reads all types.
    #[error(
        "--read goes with --role reader, or with --types or --create-only: any other writer or admin reads every type"
    )]
    ReadsAll,
    /// A type is called `all`.
    #[error("`all` does not stand for every type: to grant every type, leave out --types and --create-only")]
    All,
    /// A type has two rights to write.
    #[error("the type {0:?} is in both --types and --create-only")]
    Twice(TypeName),
    /// A type to read is not private.
    #[error("every member reads the type {0:?}: only a type whose name starts with private/ can be kept from some")]
    NotPrivate(TypeName),
    /// A name looks like a pattern.
    #[error("{0:?} is no pattern: name each private type in full")]
    Pattern(TypeName),
    /// The names are too long.
    #[error("the names of a grant's types may take {} bytes", TypeRights::BYTES)]
    TooLong,
}

impl Grant {
    /// A `role`, which is limited to the `rights` if those name any type.
    pub fn new(role: Role, mut rights: TypeRights) -> Result<Self, InvalidGrant> {
        if rights == TypeRights::default() {
            return Ok(Self::Role(role));
        }
        let is_pattern = |ty: &TypeName| ty.as_str().ends_with(['*', '/']);
        if rights.role() != role {
            return Err(if rights.role() == Role::Writer { InvalidGrant::NoWriter } else { InvalidGrant::ReadsAll });
        } else if rights.types.contains("all") || rights.create_only.contains("all") {
            return Err(InvalidGrant::All);
        } else if let Some(ty) = rights.types.intersection(&rights.create_only).next() {
            return Err(InvalidGrant::Twice(ty.clone()));
        } else if let Some(ty) = rights.read.iter().find(|ty| !ty.is_private()) {
            return Err(InvalidGrant::NotPrivate(ty.clone()));
        } else if let Some(ty) = rights.read.iter().find(|ty| is_pattern(ty)) {
            return Err(InvalidGrant::Pattern(ty.clone()));
        }
        rights.read = &(&rights.read - &rights.types) - &rights.create_only;
        if rights.fits() { Ok(Self::Types(rights)) } else { Err(InvalidGrant::TooLong) }
    }

    /// What either this or the `other` allows.
    pub fn beside(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Types(own), Self::Types(other)) => {
                let types = &own.types | &other.types;
                let create_only = &(&own.create_only | &other.create_only) - &types;
                let read = &(&(&own.read | &other.read) - &types) - &create_only;
                Self::Types(TypeRights { types, create_only, read })
            }
            _ if self.covers(other) => self.clone(),
            _ => other.clone(),
        }
    }

    /// Its role.
    pub fn role(&self) -> Role {
        match self {
            Self::Role(role) => *role,
            Self::Types(rights) => rights.role(),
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
        let role = self.role().min(other.role());
        match (self, other) {
            (Self::Role(Role::Reader), _) | (_, Self::Role(Role::Reader)) | (Self::Role(_), Self::Role(_)) => {
                Self::Role(role)
            }
            (Self::Types(rights), Self::Role(_)) | (Self::Role(_), Self::Types(rights)) => Self::Types(rights.clone()),
            (Self::Types(own), Self::Types(other)) => match own.within(other) {
                both if both.role() > role => Self::Role(role),
                both => Self::Types(both),
            },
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
        let Some(rights @ TypeRights { types, create_only, read }) = self.types() else { return Ok(()) };
        if *rights == TypeRights::default() {
            return f.write_str(" of no type");
        }
        for (option, types) in [("types", types), ("create-only", create_only), ("read", read)] {
            if !types.is_empty() {
                write!(f, " --{option} {}", Vec::from_iter(types.iter().map(TypeName::as_str)).join(","))?;
            }
        }
        Ok(())
    }
}
