//! Copying whole spaces to an owner that has nothing of them, on connections of their own.
//!
//! A copy only saves a stream work. It holds changes that its source had indexed, and says how far into each owner's log
//! those reach. The streams then go on from there, and the node votes by the same rule as after any start. A space that
//! no owner can give is streamed from its beginning.
//!
//! ```text
//! listed by a peer ─▶ wanted ─▶ index ─▶ records ─▶ built ─▶ installed ─▶ streamed
//!                      │  ▲        │         │         │                     ▲
//!                      │  └────────┴─ fails ─┴─────────┘                     │
//!                      └───────────────── no source is left ─────────────────┘
//! ```

mod giving;
mod sources;
mod taking;
mod transfer;

pub(crate) use giving::Giving;
use instep_model::SpaceId;
use instep_wire::Position;
use serde::{Deserialize, Serialize};
pub(crate) use taking::Taking;

/// The most bytes of pieces that are sent and not yet written.
const WINDOW_BYTES: u64 = 16 << 20;

/// What the two ends of a copy say, besides its pieces.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// Taker, first: asks for these spaces, if the giver is at this stage of the map.
    Want { stage: (u64, u8), spaces: Vec<SpaceId> },
    /// Taker: it has written this many bytes of pieces.
    Written(u64),
    /// Giver, last: for each space, how far the copy covers the log of each owner. The giver's own comes first.
    Done(Vec<(SpaceId, Vec<Position>)>),
    /// Giver, last: it cannot read them.
    Failed,
}
