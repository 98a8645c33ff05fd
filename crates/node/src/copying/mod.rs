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
mod rates;
mod shown_files;
mod sources;
mod taking;
mod transfer;
mod window;

pub(crate) use giving::Giving;
use instep_store::Mark;
pub(crate) use taking::{Install, Taking};

use crate::protocol::{
    PIECE_MARK,
    copy::{Name, Note, Want, WantHeads},
};

/// What a piece starts with, if it is the store's, and if it is a large payload.
const OF_STORE: Mark = [PIECE_MARK, 0];
const OF_PAYLOAD: Mark = [PIECE_MARK, 1];
