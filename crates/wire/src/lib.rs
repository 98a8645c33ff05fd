//! What devices and nodes say to each other, and the few terms that their drivers share.
//!
//! A frame holds one message; the transport adds the length. An empty frame is a heartbeat. The transport also tells
//! of the bytes of a frame that is slowly arriving, so that a thin link does not look dead.
//!
//! The crate depends on the model alone.

mod backoff;
mod batch;
pub mod bundle;
mod cut;
mod extension;
mod failover;
mod fragments;
mod frame;
mod groups;
mod hello;
pub mod limits;
mod link;
mod look_up;
mod offer;
mod payload;
mod positions;
mod race;
mod record;
mod report;
mod sample;
mod save_proof;
mod signed;
mod site_choice;
mod stamp;
mod standing;
mod to_device;
mod to_node;

use std::time::Duration;

pub use backoff::Backoff;
pub use batch::*;
use bytes::Bytes;
pub use cut::{BootId, Cursor, Cut, Goal, Position};
pub use extension::{Extensible, added, read};
pub use failover::{Approach, Debt, Remedy, Signs, StallWatch};
pub use fragments::{Beginning, Beginnings, Bulk, Fragmenter, Fragments};
pub use frame::Frame;
pub use groups::{Differing, Groups};
pub use hello::{Capabilities, Hello, Protocol};
pub use instep_model::codec::Malformed;
pub use link::{Awaited, Estimator, Line, Path, THIN_BYTES_PER_S, Turns, Usual};
pub use look_up::{Finding, LookUp, PurgeCursor};
pub use offer::{BatchName, Offered, ShortName};
pub use payload::{PayloadKey, PayloadMessage, PayloadPart};
pub use positions::Positions;
pub use record::Record;
pub use report::DeviceReport;
pub use sample::Sample;
pub use save_proof::{SaveProof, SaveSignatures};
use serde::{Serialize, de::DeserializeOwned};
pub use signed::{
    Answer, Challenge, ChallengeTree, CutUpdate, MerklePath, Seal, SignedCut, Signer, Signing, Unproven, Word,
};
pub use site_choice::{Departure, SiteChoice, SiteSign};
pub use stamp::{NodeClock, Stamp};
pub use standing::Standing;
pub use to_device::{BackupNews, BackupRuns, BeatDigest, End, Refusal, ToDevice, TypeState, Verdict, Withheld};
pub use to_node::{Fetch, Opening, ToNode};

/// A driver's name for one connection. It is never used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// A reading of the driver's monotonic clock, from any start.
pub type Now = Duration;

/// A device's number for one subscription on a connection. Each `Subscribe` takes a new one.
pub type Channel = u32;

/// The asker's number for a request, repeated in the answer.
pub type RequestId = u64;

/// The frame for a message.
pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_extend(message, Vec::with_capacity(encoded_len(message))).expect("a vector grows").into()
}

/// The length of its [`encode`]d form.
pub fn encoded_len(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("messages have no part that fails to encode")
}

/// The value that is all of these bytes, for what is stored or this process has encoded. What a peer sends takes [`read`].
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(frame) {
        Ok((message, [])) => Ok(message),
        Ok(_) => Err(Malformed("bytes after the message")),
        Err(_) => Err(Malformed("not a message of this protocol")),
    }
}
