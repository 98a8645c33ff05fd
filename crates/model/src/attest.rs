//! The hashes and signatures by which a node vouches for a space to devices that get it through a site's box.

use crate::{DeviceId, Digest, SecretKey, Signature, ids::Domain, keys::verify_hash};

/// What some bytes are. Each kind has its own hash domain, so that none can pass for another, or for a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Attested {
    /// The states of a space's types.
    Types,
    /// A cut, with the hash of those.
    Cut,
    /// Two challenges, as a branch of a Merkle tree.
    Challenges,
    /// The answer to a challenge.
    Answer,
}

impl Attested {
    /// The hash of `bytes` of this kind.
    pub fn hash(self, bytes: &[u8]) -> Digest {
        let domain = match self {
            Self::Types => Domain::CutTypes,
            Self::Cut => Domain::Cut,
            Self::Challenges => Domain::Challenges,
            Self::Answer => Domain::Answer,
        };
        Digest(domain.hash(bytes))
    }

    /// Signs them.
    pub fn sign(self, key: &SecretKey, bytes: &[u8]) -> Signature {
        key.sign_hash(&self.hash(bytes).0)
    }

    /// Whether `signer` has signed them.
    pub fn is_signed(self, signer: &DeviceId, bytes: &[u8], signature: &Signature) -> bool {
        verify_hash(signer, &self.hash(bytes).0, signature)
    }
}
