//! What two owners say to compare digests. See `audit`.

use bytes::Bytes;
use instep_model::{Digest, SpaceId, TypeName};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// Shipper: the digests of quiet spaces.
    Digests(Vec<(SpaceId, Digest)>),
    /// Follower: asks for `Types`.
    WantTypes(SpaceId),
    /// Shipper: each type's number of trees and digest. None, if the space is no longer quiet.
    Types(Vec<(TypeName, u64, Digest)>),
    /// Follower: one step of a range comparison.
    Ask(SpaceId, TypeName, Bytes),
    /// Shipper: its answer, unless the index could not be read.
    Answer(Option<Bytes>),
}
