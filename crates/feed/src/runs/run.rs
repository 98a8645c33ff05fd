//! A run, and its pieces.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use instep_store::Offset;
use instep_wire::{Codebook, Cut};

use crate::writers::Writers;

/// What a run costs besides its batches.
const RUN_OVERHEAD_BYTES: usize = 512;

/// One frame's batch.
#[derive(Debug)]
pub(crate) struct Piece {
    pub batch: Bytes,
    /// How far it goes: for heads and pages the last prefix, and otherwise the offset.
    pub through: u64,
    /// The cursor for that offset, once a session has needed it. Of a page: its edge.
    pub cut: OnceLock<Cut>,
}

impl Piece {
    pub(super) fn new(batch: Bytes, through: u64) -> Self {
        Self { batch, through, cut: OnceLock::new() }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Run {
    /// Never empty.
    pub pieces: Vec<Piece>,
    pub writers: Writers,
    /// What a reader of its pieces must have.
    pub codebook: Option<Arc<Codebook>>,
    /// Of stored content: the cursors at which the next few runs start.
    pub following: Vec<Offset>,
    /// Of a page: how many trees it has.
    pub trees: u64,
}

impl Run {
    pub(super) fn memory_bytes(&self) -> usize {
        // A run that has been read or fetched has a codebook of its own.
        let own = self.codebook.as_ref().filter(|codebook| !codebook.can_encode());
        RUN_OVERHEAD_BYTES
            + own.map_or(0, |codebook| codebook.len_bytes())
            + self.pieces.iter().map(|piece| piece.batch.len() + 192).sum::<usize>()
    }
}
