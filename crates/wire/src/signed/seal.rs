//! The signed part of a cut, and the order of cuts.

use instep_model::{Attested, ClusterMap, Digest, SpaceId};
use serde::{Deserialize, Serialize};

use super::{Unproven, Word};
use crate::{Cut, Position};

/// A [`SignedCut`](super::SignedCut) with a hash in place of its types.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Where it lies in the owners' logs. The first position is its [place](Seal::place).
    pub cut: Cut,
    /// Further places that it includes, in the logs of owners that have restarted or left since. The latest comes first.
    pub earlier: Vec<Position>,
    /// When the node signed it, by its clock, in milliseconds since 1970. It is only for people.
    pub time_ms: u64,
    /// The hash of the types' states.
    pub types: Digest,
    /// The node's, of all that.
    pub word: Word,
}

impl Seal {
    /// The most [`Seal::earlier`] places that a node lists.
    pub const EARLIER: usize = 8;

    /// Checks that a node of the `map` has signed it for `space`.
    pub fn check(&self, space: SpaceId, map: &ClusterMap) -> Result<(), Unproven> {
        let Self { cut, earlier, time_ms, types, word } = self;
        word.check(Attested::Cut, space, (cut, earlier, time_ms, types), map)
    }

    /// Its position in the log of the owner that took it, which names it. Every cut that a node signs has one.
    pub fn place(&self) -> Option<Position> {
        self.cut.0.first().copied()
    }

    /// Whether it is known to have all that the cut at `place` has. That holds within one restore epoch.
    pub fn includes(&self, place: &Position) -> bool {
        self.positions().any(|own| own.is_in_log_of(place) && own.offset >= place.offset)
    }

    /// The same for the cut at which a cursor stands. An empty one is the start of every log.
    pub fn reaches(&self, cut: &Cut) -> bool {
        cut.0.first().is_none_or(|place| self.includes(place))
    }

    /// The [`Seal::earlier`] places of a later `cut`, which the caller knows to have all that this one has.
    pub fn handed_on_to(&self, cut: &Cut) -> Vec<Position> {
        Self::earlier_of(cut, self.positions())
    }

    /// The [`Seal::earlier`] places of a `cut` that includes these `places`. If they are too many, the first count.
    pub fn earlier_of<'a>(cut: &Cut, places: impl Iterator<Item = &'a Position>) -> Vec<Position> {
        let is_implied = |old: &Position| cut.0.iter().any(|new| new.is_in_log_of(old) && new.offset >= old.offset);
        let mut earlier = Vec::<Position>::new();
        for old in places.filter(|old| !is_implied(old)) {
            match earlier.iter_mut().find(|kept| kept.is_in_log_of(old)) {
                Some(kept) => kept.offset = kept.offset.max(old.offset),
                None => earlier.push(*old),
            }
        }
        earlier.truncate(Self::EARLIER);
        earlier
    }

    /// The latest place that it includes in each log.
    pub fn positions(&self) -> impl Iterator<Item = &Position> {
        self.cut.0.iter().chain(&self.earlier)
    }
}

impl Position {
    fn is_in_log_of(&self, other: &Self) -> bool {
        (self.node, self.boot) == (other.node, other.boot)
    }
}
