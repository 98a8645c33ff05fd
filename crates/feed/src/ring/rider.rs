//! What a session brings to a ring, and what it takes away.

use std::time::Duration;

use instep_store::Offset;
use instep_wire::{Channel, Now};

use super::trail::Effect;
use crate::{port::Proofs, stream::Track};

/// A session that is between rounds, has had its last flush, and is a member as of the whole membership.
#[derive(Debug)]
pub(crate) struct Rider<'a> {
    pub channel: Channel,
    pub token: u64,
    pub beat: Duration,
    pub next_round: Now,
    pub tracks: &'a [Track],
    pub proofs: Option<&'a Proofs>,
    /// The cuts of its last flush and of its last round.
    pub flushed: Offset,
    pub rounded: Offset,
}

/// Where a seat has left its session.
#[derive(Debug)]
pub(crate) struct Ridden {
    pub effects: Vec<Effect>,
    /// For each type, the name of the one that the device has.
    pub codebooks: Vec<Option<[u8; 4]>>,
    pub proofs: Option<Proofs>,
    /// No piece has gone beyond this cut.
    pub furthest: Offset,
}
