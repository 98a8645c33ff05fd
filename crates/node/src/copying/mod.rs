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
//!
//! An owner that has a space, and is far behind, takes the first step alone: see [`heads_first`].
//!
//! Pieces and jobs pass through the nodes' own threads, whose turns can be tens of milliseconds apart. So no step does a
//! fixed small amount in a turn: the window grows with the rate, and a job takes all that is waiting.

mod giving;
mod heads_first;
mod last_shown;
mod parcels;
mod shown_files;
mod sources;
mod taking;
mod transfer;
mod window;

pub(crate) use giving::Giving;
use instep_model::SpaceId;
use instep_store::Mark;
use instep_wire::{BootId, Position};
use serde::{Deserialize, Serialize};
pub(crate) use taking::Taking;

use crate::message::PIECE_MARK;

/// What a piece starts with, if it is the store's, and if it is a large payload.
const OF_STORE: Mark = [PIECE_MARK, 0];
const OF_PAYLOAD: Mark = [PIECE_MARK, 1];

/// A taker's boot, and its number for a copy.
type Name = (BootId, u64);

/// What the two ends of a copy say, besides its pieces.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// Taker, first: asks for a copy.
    Want(Want),
    /// Taker: the records and payloads may come too. Until then the giver sends the index, and keeps it current.
    Proceed,
    /// Taker: it has written this many bytes of pieces.
    Written(u64),
    /// Taker, last: it will not ask for the rest of this copy.
    Ended,
    /// Giver, last: for each space, how far the copy covers the log of each owner. The giver's own comes first.
    Done(Vec<(SpaceId, Vec<Position>)>),
    /// Giver, last: it cannot read them.
    Failed,
    /// Taker, first: asks for heads alone.
    WantHeads(WantHeads),
    /// Giver of heads: it is current in these spaces. Each list replaces the last.
    Offers(Vec<SpaceId>),
    /// Taker of heads: it wants those of these spaces too.
    Asks(Vec<SpaceId>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Want {
    name: Name,
    /// How many bytes of pieces have come on earlier connections. Unless it is 0, the copy goes on from there.
    received_bytes: u64,
    /// The giver has to be at this stage of the map.
    stage: (u64, u8),
    /// Each with whether its large payloads are wanted too.
    spaces: Vec<(SpaceId, bool)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WantHeads {
    name: Name,
    stage: (u64, u8),
    /// How far the taker has the giver's log.
    since: Option<Position>,
}
