//! The name of an object whose id follows from it, on every device.

use std::{fmt, str::FromStr, sync::Arc};

use crate::limits::NAME_BYTES;

/// Any text of 1 to [`NAME_BYTES`] bytes. Names are compared byte by byte.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
// Every change has room for one, so it is one word long.
pub struct Name(Arc<String>);

/// Text that is too short or too long for a [`Name`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("an object's name has 1 to {NAME_BYTES} bytes")]
pub struct InvalidName;

impl Name {
    /// The text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Name {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        if (1..=NAME_BYTES).contains(&text.len()) { Ok(Self(Arc::new(text.into()))) } else { Err(InvalidName) }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
