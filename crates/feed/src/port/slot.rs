//! What a ring publishes: the frames of one flush, encoded once for all its seats. A slot never changes.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use instep_wire::{Codebook, Frame, Now};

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
    },
    /// Each seat adds its own token, and the time that the piece has waited.
    Beat { age: Duration, is_level: bool },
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
