//! What the two ends of a copy say. See `copying`.

use instep_model::SpaceId;
use instep_wire::{BootId, Position};
use serde::{Deserialize, Serialize};

/// A taker's boot, and its number for a copy.
pub(crate) type Name = (BootId, u64);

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
    pub name: Name,
    /// How many bytes of pieces have come on earlier connections. Unless it is 0, the copy goes on from there.
    pub received_bytes: u64,
    /// The giver has to be at this stage of the map.
    pub stage: (u64, u8),
    /// Each with whether its large payloads are wanted too.
    pub spaces: Vec<(SpaceId, bool)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WantHeads {
    pub name: Name,
    pub stage: (u64, u8),
    /// How far the taker has the giver's log.
    pub since: Option<Position>,
}
