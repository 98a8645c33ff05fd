//! Object types, and a device's choice among them.

use std::{borrow::Borrow, fmt, ops::RangeInclusive, str::FromStr, sync::Arc};

use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::limits::TYPE_NAME_BYTES;

const MEMBERS: &str = "$members";
/// How the name of a private type starts.
const PRIVATE: &str = "private/";
/// In the name of a period it follows the type's plain name. It sorts before all that a plain name can have there.
const PERIOD_MARK: char = '\x1f';
/// The period's end follows, in so many lowercase hex digits. So a type's periods sort by time, just after it.
const PERIOD_DIGITS: usize = 12;
const LAST_PERIOD_END_MS: u64 = (1 << (4 * PERIOD_DIGITS)) - 1;

/// Text that cannot name a type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a type name: use 1 to {TYPE_NAME_BYTES} bytes, with no control character and no leading '$'")]
pub struct InvalidTypeName(String);

/// The name of a type: any short text. It is not safe as a file name. Cheap to clone.
///
/// Under [retention](crate::Retention) a type's objects fall into *periods*. Each is stored and synced as a type of its own,
/// whose name has the period's end. Users only see the [plain](TypeName::plain) name, which is also that of period 0.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct TypeName(Arc<str>);

impl TypeName {
    /// A type that users may write. `str::parse` does the same.
    pub fn new(name: &str) -> Result<Self, InvalidTypeName> {
        Self::check(name).map(|()| Self(name.into()))
    }

    fn check(name: &str) -> Result<(), InvalidTypeName> {
        if name.is_empty() || name.len() > TYPE_NAME_BYTES || name.starts_with('$') || name.contains(char::is_control) {
            return Err(InvalidTypeName(name.chars().take(2 * TYPE_NAME_BYTES).collect()));
        }
        Ok(())
    }

    /// A name from the wire or a disk, which may also be the reserved one or a period's. Deserialising does the same.
    pub fn stored(name: &str) -> Result<Self, InvalidTypeName> {
        match split_period(name) {
            Some((plain, _)) => Self::check(plain).map(|()| Self(name.into())),
            None if name == MEMBERS => Ok(Self::members()),
            None => Self::new(name),
        }
    }

    /// The reserved type of a space's membership tree.
    pub fn members() -> Self {
        Self(MEMBERS.into())
    }

    /// Whether this is the reserved type, which every device selects and no count includes.
    pub fn is_members(&self) -> bool {
        &*self.0 == MEMBERS
    }

    /// Whether its content takes a [permit](crate::Permit) that covers it. The name alone decides, so no restore can undo that.
    #[inline]
    pub fn is_private(&self) -> bool {
        self.0.starts_with(PRIVATE)
    }

    /// Whether users may write this name: it is neither the reserved one nor a period's.
    pub fn is_plain(&self) -> bool {
        !self.is_members() && split_period(&self.0).is_none()
    }

    /// The period of this type that ends at `end_ms`. The reserved type has no periods.
    pub fn in_period(&self, end_ms: u64) -> Self {
        if end_ms == 0 || self.is_members() {
            return self.plain();
        }
        let end_ms = end_ms.min(LAST_PERIOD_END_MS);
        Self(format!("{}{PERIOD_MARK}{end_ms:0PERIOD_DIGITS$x}", self.plain_str()).into())
    }

    /// When its period ends, in milliseconds since 1970. That is 0 for a plain name.
    pub fn period_end_ms(&self) -> u64 {
        split_period(&self.0).map_or(0, |(_, end_ms)| end_ms)
    }

    /// The type without its period.
    pub fn plain(&self) -> Self {
        split_period(&self.0).map_or_else(|| self.clone(), |(plain, _)| Self(plain.into()))
    }

    /// The name without its period.
    pub fn plain_str(&self) -> &str {
        // The name has been checked, so the mark alone tells.
        let mark = self.0.len().checked_sub(PERIOD_DIGITS + 1);
        mark.filter(|at| self.0.as_bytes()[*at] == PERIOD_MARK as u8).map_or(&self.0, |at| &self.0[..at])
    }

    /// The names of all its type's periods, oldest first. No other name lies among them.
    pub fn periods(&self) -> RangeInclusive<Self> {
        self.plain()..=self.in_period(LAST_PERIOD_END_MS)
    }

    /// The name as it is stored and hashed.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// The plain name and the end in the name of a period. Each period has one spelling.
fn split_period(name: &str) -> Option<(&str, u64)> {
    let (rest, digits) = name.split_at_checked(name.len().checked_sub(PERIOD_DIGITS)?)?;
    let plain = rest.strip_suffix(PERIOD_MARK)?;
    let is_lowercase_hex = digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    let end_ms = u64::from_str_radix(digits, 16).ok()?;
    (is_lowercase_hex && end_ms > 0).then_some((plain, end_ms))
}

impl Borrow<str> for TypeName {
    fn borrow(&self) -> &str {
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
#[derive(Debug, Clone, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// Every type, future ones included.
    All,
    /// These types, in the order in which their backlogs are to come. With none, the device keeps heads alone.
    Only(IndexSet<TypeName>),
}

/// The order counts.
impl PartialEq for Selection {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::All, Self::All) => true,
            (Self::Only(own), Self::Only(types)) => own.as_slice() == types.as_slice(),
            _ => false,
        }
    }
}

impl Selection {
    /// Whether content of `ty` is kept. Membership always is, and a period if its type is.
    pub fn contains(&self, ty: &TypeName) -> bool {
        match self {
            Self::All => true,
            Self::Only(types) => ty.is_members() || types.contains(ty.plain_str()),
        }
    }

    /// The types that it lists, which are none if it has all.
    pub fn named(&self) -> impl Iterator<Item = &TypeName> {
        let types = if let Self::Only(types) = self { Some(types) } else { None };
        types.into_iter().flatten()
    }

    /// Whether it has every type of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        match other {
            Self::All => *self == Self::All,
            Self::Only(types) => types.iter().all(|ty| self.contains(ty)),
        }
    }

    /// How many types come before `ty`. Those that are not named have no order.
    pub fn rank(&self, ty: &TypeName) -> usize {
        match self {
            Self::All => 0,
            Self::Only(types) => types.get_index_of(ty.plain_str()).unwrap_or(0),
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
