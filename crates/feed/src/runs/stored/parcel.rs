//! A run as bytes, for the cache on disk and for a relay.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use instep_store::Offset;
use instep_wire::{Codebook, Cut, Malformed};
use serde::{Deserialize, Serialize};

use crate::{
    runs::{Piece, Run},
    writers::Writers,
};

#[derive(Debug, Serialize, Deserialize)]
struct Parcel {
    pieces: Vec<PackedPiece>,
    writers: Writers,
    /// An empty batch that brings the codebook, if there is one.
    codebook: Bytes,
    following: Vec<Offset>,
    trees: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct PackedPiece {
    batch: Bytes,
    through: u64,
    cut: Option<Cut>,
}

pub(crate) fn pack(run: &Run) -> Bytes {
    let piece = |it: &Piece| PackedPiece { batch: it.batch.clone(), through: it.through, cut: it.cut.get().cloned() };
    instep_wire::encode(&Parcel {
        pieces: run.pieces.iter().map(piece).collect(),
        writers: run.writers.clone(),
        codebook: run.codebook.as_ref().map(|codebook| codebook.send_with(&[])).unwrap_or_default(),
        following: run.following.clone(),
        trees: run.trees,
    })
}

pub(crate) fn unpack(bytes: &[u8]) -> Result<Run, Malformed> {
    let parcel = instep_wire::read::<Parcel>(bytes)?.filter(|parcel| !parcel.pieces.is_empty());
    let Parcel { pieces, writers, codebook, following, trees } = parcel.ok_or(Malformed("a run has no pieces"))?;
    let piece = |PackedPiece { batch, through, cut }| Piece {
        batch,
        through,
        cut: cut.map(OnceLock::from).unwrap_or_default(),
    };
    let codebook = Codebook::brought_by(&codebook).map(Arc::new);
    Ok(Run { pieces: pieces.into_iter().map(piece).collect(), writers, codebook, following, trees })
}

#[test]
fn the_bytes_are_as_pinned() {
    let golden = instep_golden::Golden::default().add::<Parcel>();
    golden.check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/runs.txt"));
}
