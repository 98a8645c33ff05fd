//! How freely a device uses its link.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

use crate::Error;

/// Two of these still fit in the minute within which digests have to agree.
const THRIFTY_BEAT: Duration = Duration::from_secs(30);

/// How freely a device uses its link, in all its spaces.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pace {
    /// Everything travels at once.
    #[default]
    Live,
    /// The heads of skipped types come every 30 s. Large payloads wait for a `sync`, or for a `fetch` of their object.
    Thrifty,
    /// The device makes no connection.
    Paused,
}

impl Pace {
    /// Every pace.
    pub const ALL: [Self; 3] = [Self::Live, Self::Thrifty, Self::Paused];

    /// The pace's name in lowercase.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Thrifty => "thrifty",
            Self::Paused => "paused",
        }
    }

    /// What it makes of the `usual` beat.
    pub(crate) fn beat(self, usual: Duration) -> Duration {
        if self == Self::Thrifty { usual.max(THRIFTY_BEAT) } else { usual }
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl FromStr for Pace {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let pace = Self::ALL.into_iter().find(|pace| pace.as_str() == text);
        pace.ok_or_else(|| Error::Invalid(format!("{text:?} is not a pace: use live, thrifty or paused")))
    }
}
