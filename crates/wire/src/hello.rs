//! The two protocols, and the frame with which each end of a connection begins.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Which messages a connection carries. The caller chooses in the TLS handshake.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    /// Between a node and a device or a command.
    Device,
    /// Between two nodes.
    Node,
}

impl Protocol {
    /// The versions that this release speaks. A new one is for a change that no field, message or capability can make.
    pub const fn versions(self) -> RangeInclusive<u16> {
        match self {
            // Up to version 4, of 0.8.0, it was that of nodes too.
            Self::Device => 5..=5,
            Self::Node => 1..=1,
        }
    }

    /// What this release can do in it. Add each new constant of [`Capabilities`] here.
    pub const fn capabilities(self) -> Capabilities {
        match self {
            Self::Device => Capabilities::SINCE_0_10.and(Capabilities::SIGNED_CUTS).and(Capabilities::PRIVATE_TYPES),
            Self::Node => Capabilities::NONE,
        }
    }
}

/// Things that an end can do beyond its protocol's version, one bit each. Each protocol numbers its own, and never uses a
/// number again. Unknown bits are ignored.
///
/// A new one is a constant here, such as `pub const BACKUP: Self = Self::bit(0)`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities(u64);

impl Capabilities {
    /// Those of a peer whose hello has yet to come.
    pub const NONE: Self = Self(0);

    /// Two bits that every device has had since 0.10.0. They are still sent, since nodes of that release go by them.
    pub const SINCE_0_10: Self = Self::bit(0).and(Self::bit(8));

    /// It signs cuts for subscriptions that ask, and takes `Challenge` and `Attend`.
    pub const SIGNED_CUTS: Self = Self::bit(10);

    /// It sends the content of a private type only to those who may read it.
    pub const PRIVATE_TYPES: Self = Self::bit(13);

    /// The capability with this number, which is below 64.
    pub const fn bit(number: u32) -> Self {
        Self(1 << number)
    }

    /// These and `more`.
    pub const fn and(self, more: Self) -> Self {
        Self(self.0 | more.0)
    }

    /// Whether all the `wanted` ones are among them.
    pub const fn has(self, wanted: Self) -> bool {
        self.0 & wanted.0 == wanted.0
    }
}

/// The first frame from each end, in both protocols. Neither end waits for the other's before it sends more.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// What the sender can do.
    pub capabilities: Capabilities,
    /// The release of instep that it runs. One that is too old is refused by that. For all else, programs go by the capabilities.
    pub release: String,
}

impl Hello {
    /// This release's.
    pub fn of(protocol: Protocol) -> Self {
        Self { capabilities: protocol.capabilities(), release: env!("CARGO_PKG_VERSION").into() }
    }
}
