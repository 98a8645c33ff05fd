//! What nodes sign, so that a device can take a space from a site's box without trusting it.
//!
//! A [`SignedCut`] says what the space was at a cut, and an [`Answer`] that a cut is fresh. Everything here is a pure function.
//! `docs/internals/site-relay.md` has the rules.

mod challenge;
mod cut;
mod seal;
#[cfg(test)]
mod tests;

use std::fmt;

use instep_model::{Attested, ClusterMap, NodeIndex, SecretKey, Signature, SpaceId};
use serde::{Deserialize, Serialize};

pub use self::{
    challenge::{Answer, Challenge, ChallengeTree, MerklePath},
    cut::{CutUpdate, SignedCut},
    seal::Seal,
};

/// A subscription's request for signed cuts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signing {
    /// From a box: that of the latest cut that it has. The cuts that follow then [include](Seal::includes) that one.
    pub after: Option<Seal>,
}

/// Why a signed cut or an answer does not count.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unproven {
    /// Its signer is not in the map. An honest box may have it from before a change of map.
    UnknownNode,
    /// It is from another restore epoch than the map. An honest box may not have heard of a restore.
    OtherEra,
    /// No node has signed it.
    Forged,
}

impl fmt::Display for Unproven {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::UnknownNode => "it is signed by a node that is not in the cluster map",
            Self::OtherEra => "it is from another restore epoch",
            Self::Forged => "its signature is wrong",
        })
    }
}

impl std::error::Error for Unproven {}

/// A node, as it signs.
#[derive(Debug, Clone, Copy)]
pub struct Signer<'a> {
    /// Its key.
    pub key: &'a SecretKey,
    /// Its number.
    pub node: NodeIndex,
    /// The restore epoch of its map.
    pub era: u64,
}

impl Signer<'_> {
    fn sign(&self, kind: Attested, space: SpaceId, claim: impl Serialize) -> Word {
        let Self { key, node, era } = *self;
        Word { node, era, signature: kind.sign(key, &crate::encode(&(space, node, era, claim))) }
    }
}

/// A node's signature of some claim about a space.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// The node.
    pub node: NodeIndex,
    /// The restore epoch of its map.
    pub era: u64,
    /// Of the space, those two and the claim.
    pub signature: Signature,
}

impl Word {
    /// Any node of the map counts, since a device would take a stream from any of them.
    fn check(&self, kind: Attested, space: SpaceId, claim: impl Serialize, map: &ClusterMap) -> Result<(), Unproven> {
        let Self { node, era, signature } = self;
        if *era != map.era() {
            return Err(Unproven::OtherEra);
        }
        let key = map.node(*node).ok_or(Unproven::UnknownNode)?.id;
        let is_signed = kind.is_signed(&key, &crate::encode(&(space, node, era, claim)), signature);
        if is_signed { Ok(()) } else { Err(Unproven::Forged) }
    }
}
