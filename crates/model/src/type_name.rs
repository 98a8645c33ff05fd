//! Object types, and a device's choice among them.

use std::{collections::BTreeSet, fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::limits::TYPE_NAME_BYTES;

const MEMBERS: &str = "$members";

/// Text that cannot name a type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a type name: use 1 to {TYPE_NAME_BYTES} bytes, with no control character and no leading '$'")]
pub struct InvalidTypeName(String);

/// The name of a type: any short text. It is not safe as a file name. Cheap to clone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct TypeName(Arc<str>);

impl TypeName {
    /// A type that users may write. `str::parse` does the same.
    pub fn new(name: &str) -> Result<Self, InvalidTypeName> {
        if name.is_empty() || name.len() > TYPE_NAME_BYTES || name.starts_with('$') || name.contains(char::is_control) {
            return Err(InvalidTypeName(name.chars().take(2 * TYPE_NAME_BYTES).collect()));
        }
        Ok(Self(name.into()))
    }

    /// A name from the wire or a disk, which may also be the reserved one. Deserialising does the same.
    pub fn stored(name: &str) -> Result<Self, InvalidTypeName> {
        if name == MEMBERS { Ok(Self::members()) } else { Self::new(name) }
    }

    /// The reserved type of a space's membership tree.
    pub fn members() -> Self {
        Self(MEMBERS.into())
    }

    /// Whether this is the reserved type, which every device selects and no count includes.
    pub fn is_members(&self) -> bool {
        &*self.0 == MEMBERS
    }

    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for TypeName {
    type Err = InvalidTypeName;

    fn from_str(name: &str) -> Result<Self, InvalidTypeName> {
        Self::new(name)
    }
}

impl TryFrom<String> for TypeName {
    type Error = InvalidTypeName;

    fn try_from(name: String) -> Result<Self, InvalidTypeName> {
        Self::stored(&name)
    }
}

impl fmt::Display for TypeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for TypeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The types whose content a device keeps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// Every type, future ones included.
    All,
    /// These types. With none, the device keeps heads alone.
    Only(BTreeSet<TypeName>),
}

impl Selection {
    /// Whether content of `ty` is kept. Membership always is.
    pub fn contains(&self, ty: &TypeName) -> bool {
        match self {
            Self::All => true,
            Self::Only(types) => ty.is_members() || types.contains(ty),
        }
    }

    /// Adds the types of `other`, and says whether any was new.
    pub fn widen(&mut self, other: &Self) -> bool {
        match (&mut *self, other) {
            (Self::All, _) => return false,
            (Self::Only(own), Self::Only(types)) if types.is_subset(own) => return false,
            (Self::Only(own), Self::Only(types)) => own.extend(types.iter().cloned()),
            (Self::Only(_), Self::All) => *self = Self::All,
        }
        true
    }
}

impl FromIterator<TypeName> for Selection {
    fn from_iter<I: IntoIterator<Item = TypeName>>(types: I) -> Self {
        Self::Only(types.into_iter().collect())
    }
}
