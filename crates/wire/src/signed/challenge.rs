//! Showing that a cut is fresh. One signature answers all the devices at a site.

use instep_model::{Attested, ClusterMap, SpaceId};
use serde::{Deserialize, Serialize};

use super::{Signer, Unproven, Word};
use crate::Position;

/// Bytes that nobody could know before a device drew them, or the root of a [`ChallengeTree`] of such.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Challenge(pub [u8; 32]);

impl Challenge {
    /// Their order does not matter: all that has to be shown is that the branch was made after both.
    fn join(self, other: Self) -> Self {
        Self(Attested::Challenges.hash([self.min(other).0, self.max(other).0].as_flattened()).0)
    }
}

/// The way from one challenge to the root that a node has answered. It is empty if the node was asked directly.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MerklePath(pub Vec<Challenge>);

impl MerklePath {
    /// The most steps in one.
    pub const STEPS: usize = 32;
}

/// A Merkle tree of the challenges that a box has gathered.
#[derive(Debug, Clone)]
pub struct ChallengeTree {
    /// From the leaves to the root. The odd one out of a level goes up unchanged.
    levels: Vec<Vec<Challenge>>,
}

impl ChallengeTree {
    /// `None` if there are no `leaves`.
    pub fn new(leaves: Vec<Challenge>) -> Option<Self> {
        let above = |level: &Vec<Challenge>| {
            let branches = level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(Challenge::join));
            (level.len() > 1).then(|| branches.collect())
        };
        (!leaves.is_empty()).then(|| Self { levels: std::iter::successors(Some(leaves), above).collect() })
    }

    /// What the box asks with.
    pub fn root(&self) -> Challenge {
        self.levels[self.levels.len() - 1][0]
    }

    /// The path of the leaf with this number.
    pub fn path(&self, leaf: usize) -> MerklePath {
        let siblings = self.levels.iter().enumerate().filter_map(|(height, level)| level.get((leaf >> height) ^ 1));
        MerklePath(siblings.copied().collect())
    }
}

/// A node's word that the cut at `place` has all that was saved before the node got a challenge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// So has every cut that [includes](super::Seal::includes) it.
    pub place: Position,
    /// The node's, of the challenge and the place.
    pub word: Word,
}

impl Answer {
    /// Signs one. The cut at `place` must follow a barrier that began after the `challenge` came.
    pub fn sign(signer: Signer<'_>, space: SpaceId, challenge: Challenge, place: Position) -> Self {
        Self { place, word: signer.sign(Attested::Answer, space, (challenge, place)) }
    }

    /// Checks that a node of the `map` has signed it for `space` after `challenge` was drawn, and gives its place.
    pub fn check(
        &self,
        challenge: Challenge,
        path: &MerklePath,
        space: SpaceId,
        map: &ClusterMap,
    ) -> Result<Position, Unproven> {
        if path.0.len() > MerklePath::STEPS {
            return Err(Unproven::Forged);
        }
        let root = path.0.iter().copied().fold(challenge, Challenge::join);
        self.word.check(Attested::Answer, space, (root, self.place), map).map(|()| self.place)
    }
}
