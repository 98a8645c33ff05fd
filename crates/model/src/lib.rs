//! What instep's data is: trees of signed changes, their heads and digests, who may write them, and which nodes own them.
//!
//! Everything here is a pure function of its arguments. The crate depends on no other part of instep.

mod attest;
mod change;
mod cluster;
pub mod codec;
mod deletion;
mod digest;
mod enrolment;
mod extension;
mod grant;
mod heads;
mod ids;
mod json;
mod keys;
pub mod limits;
mod mark;
mod members;
mod name;
mod order;
mod origin;
mod payload;
mod retention;
mod root;
mod type_name;
mod value;

pub use attest::Attested;
pub use change::{Body, Change, InvalidChange, Kind, Unsigned};
pub use cluster::{
    ClusterMap, DiskUse, DraftedUnder, Group, GroupIndex, Heirs, MapError, NodeIndex, NodeInfo, OWNERS, Section,
    SpacePin, SpaceRange, SpaceUse, TableError, Usage,
};
pub use deletion::Deletion;
pub use digest::{DigestSum, SetHash, space_digest};
pub use enrolment::Enrolment;
pub use extension::{Extension, UnknownExtension};
pub use grant::{Grant, InvalidGrant, NeededRights, Right, Role, TypeRights};
pub use heads::{Guess, Heads, Since};
pub use ids::{ChangeId, DeviceId, Digest, ParseIdError, PayloadHash, Prefix, SpaceId, TreeId};
pub use json::{Json, Number};
pub use keys::{SECRET_MARK, SecretKey, Signature, bundle_hash, journal_hash, verify_changes};
pub use mark::{Mark, Operation, OperationId, Operations};
pub use members::{Ban, MemberEdit, Members, Permit, Site};
pub use name::{InvalidName, Name};
pub use order::{Replayable, parents_first, replay_order};
pub use origin::Origin;
pub use payload::{ChunkHash, Payload, chunk_count, chunk_hash, large_payload_hash};
pub use retention::{Retention, RetentionRule};
pub use root::{Nonce, Root};
pub use type_name::{InvalidTypeName, Selection, TypeName};
pub use value::{InvalidPatch, merge_patch, parse_patch, patch_between};
