//! The limits on what can be stored. They are part of the format: replicas that disagreed on one would diverge.

/// The longest type name, in bytes.
pub const TYPE_NAME_BYTES: usize = 64;
/// The longest name of an object, in bytes.
pub const NAME_BYTES: usize = 256;
/// The longest label of a device, in bytes.
pub const LABEL_BYTES: usize = 200;
/// The most parents that one change names. A tree may have more heads than this.
pub const PARENTS: usize = 256;
/// Payloads up to this size travel and are stored inside their change.
pub const INLINE_PAYLOAD_BYTES: usize = 16 << 10;
/// Larger payloads are hashed, sent and resumed in chunks of this size.
pub const CHUNK_BYTES: usize = 128 << 10;
/// The largest payload.
pub const PAYLOAD_BYTES: u64 = 8 << 30;
/// The largest JSON merge patch, which has to fit in memory to be applied.
pub const PATCH_BYTES: u64 = 4 << 20;
/// The most arrays and objects that lie within each other in a patch.
pub const JSON_DEPTH: usize = 127;
/// An owner that knows of this many types in a space refuses more. Owners decide side by side, so a space can have a multiple.
pub const TYPES_PER_SPACE: usize = 4096;
/// An owner refuses retention for a further type once so many of a space's have had a rule.
pub const RETAINED_TYPES: usize = 256;
/// The most nodes in a cluster.
pub const NODES: usize = 1024;
