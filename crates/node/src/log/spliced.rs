//! The copies that are part of the log, and where they have come from.

use std::ops::Range;

use instep_model::SpaceId;
use instep_store::{Offset, Store};
use instep_wire::Position;
use serde::{Deserialize, Serialize};

/// The most landmarks that are kept of one copy, so that its entry in the metadata stays below a mebibyte.
const LANDMARKS: usize = 32 << 10;

/// A copy in the own log. It is also kept in the index's metadata, or a restart would ship all of it back.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Spliced {
    pub extent: Range<Offset>,
    pub spaces: Vec<SpaceId>,
    /// All of it lies before this in its giver's log.
    pub origin: Option<Position>,
    landmarks: Vec<(Offset, Offset)>,
}

impl Spliced {
    pub fn new(extent: Range<Offset>, landmarks: Vec<(Offset, Offset)>, covers: &[(SpaceId, Vec<Position>)]) -> Self {
        let origin = covers.iter().filter_map(|(_, covers)| covers.first().copied()).max_by_key(|own| own.offset);
        let every = landmarks.len().div_ceil(LANDMARKS).max(1);
        let landmarks = landmarks.into_iter().rev().step_by(every).rev().collect();
        Self { extent, spaces: covers.iter().map(|(space, _)| *space).collect(), origin, landmarks }
    }

    fn key(extent: &Range<Offset>) -> Vec<u8> {
        [&b"copied"[..], &extent.start.to_be_bytes()].concat()
    }

    /// The copies in a store's log, in order. One whose entry is lost only costs its followers repeats.
    pub fn load_all(store: &Store) -> Vec<Self> {
        let load = |extent: Range<Offset>| {
            let copy: Self = instep_wire::decode(&store.meta(&Self::key(&extent)).ok()??).ok()?;
            (copy.extent == extent).then_some(copy)
        };
        std::iter::successors(store.extent_from(0), |last| store.extent_from(last.end)).filter_map(load).collect()
    }

    pub fn save(&self, store: &mut Store) {
        let outcome =
            store.put_meta(&Self::key(&self.extent), &instep_wire::encode(self)).and_then(|()| store.commit());
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot note where a copy has come from");
            store.rollback();
        }
    }

    /// How much of it somebody has who has read the giver's log as far as `read`.
    pub fn covered_by(&self, read: &Position) -> Offset {
        match self.origin.filter(|origin| origin.boot == read.boot) {
            Some(origin) if read.offset >= origin.offset => self.extent.end,
            Some(_) => {
                let passed = &self.landmarks[..self.landmarks.partition_point(|(there, _)| *there <= read.offset)];
                passed.last().map_or(self.extent.start, |(_, here)| *here)
            }
            None => self.extent.start,
        }
    }
}
