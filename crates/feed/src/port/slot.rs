//! What a ring publishes: the frames of one flush, encoded once for all its seats. A slot never changes.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use instep_model::{DigestSum, TypeName};
use instep_wire::{BeatDigest, Codebook, Frame, Now, SignedCut};

use crate::writers::Writers;

/// Who gets a piece. Types go by their places in the space, and a ring numbers its rounds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    /// Those who select the type.
    Selecting { place: usize },
    /// Those who skip the type, and were there when the round began.
    Skipping { place: usize, round: u64 },
    /// All who were there when the round began.
    Round(u64),
}

impl Audience {
    pub fn place(self) -> Option<usize> {
        if let Self::Selecting { place } | Self::Skipping { place, .. } = self { Some(place) } else { None }
    }
}

#[derive(Debug)]
pub(crate) enum Piece {
    Feed {
        /// A `Feed` for channel 0.
        frame: Frame,
        /// They are better served from their cursors.
        writers: Writers,
        /// What its readers must have. A seat that lacks it makes a frame of its own that brings it.
        codebook: Option<Arc<Codebook>>,
        /// On a box, the signed cut that has its state, if it has one.
        proof: Option<Arc<SignedCut>>,
    },
    /// Each seat adds its own token, the time that the piece has waited, and the leads of the types that it selects.
    Beat { age: Duration, is_level: bool, at_goal: DigestSum, leads: Vec<Lead>, proof: Option<Arc<SignedCut>> },
}

/// How a type that has been sent beyond a round's goal changes the digest of its beat.
#[derive(Debug)]
pub(crate) struct Lead {
    pub place: usize,
    pub difference: DigestSum,
    /// The type, if it is between two states.
    pub left_out: Option<TypeName>,
}

/// The digest for a device that has been sent these `leads`.
pub(crate) fn beat_digest<'a>(at_goal: DigestSum, leads: impl IntoIterator<Item = &'a Lead>) -> BeatDigest {
    let mut digest = BeatDigest { sum: at_goal, left_out: Vec::new() };
    for lead in leads {
        digest.sum += lead.difference;
        digest.left_out.extend(lead.left_out.clone());
    }
    digest
}

#[derive(Debug)]
pub(crate) struct Slot {
    /// A ring numbers its pieces. This is the number of the first one here.
    pub first: u64,
    pub pieces: Vec<(Audience, Piece)>,
    pub made_at: Now,
    /// Seats follow this, and so need no lock.
    pub next: OnceLock<Arc<Slot>>,
}

impl Slot {
    pub fn new(first: u64, pieces: Vec<(Audience, Piece)>, made_at: Now) -> Arc<Self> {
        Arc::new(Self { first, pieces, made_at, next: OnceLock::new() })
    }

    /// The number of the piece after its last.
    pub fn end(&self) -> u64 {
        self.first + self.pieces.len() as u64
    }
}
