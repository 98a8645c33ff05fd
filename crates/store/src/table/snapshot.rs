//! A table's runs as they were at one moment, in which any thread can scan, or look up many keys at once.
//!
//! One lookup probes a filter in each run, and waits for memory every time. Taking all keys through one run before the
//! next lets those waits overlap.

use std::{
    io,
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
};

use super::{
    Cursor, Gathered, Shape, Table,
    key::Key,
    overlay::Overlay,
    run::{Probe, Run, Sought},
    shards::Shards,
};
use crate::Result;

#[derive(Debug)]
pub struct Snapshot {
    shape: Arc<Shape>,
    /// Newest first.
    runs: Vec<Arc<Run>>,
}

/// All of one range of a table, as it was at one moment.
#[derive(Debug)]
pub struct Excerpt {
    overlay: Overlay,
    frozen: Option<Arc<Shards>>,
    snapshot: Snapshot,
}

impl Excerpt {
    /// [`Table::scan`]. Entries beyond the range may be out of date.
    pub fn scan<'a>(&'a self, within: &[u8], from: &[u8]) -> Cursor<'a> {
        Cursor::over(self.overlays(within), &self.snapshot.runs, (within, from), self.snapshot.shape.strict)
    }

    /// The entries whose ranks are `wanted`, which are in the range and in order of their starts.
    pub fn gather(&self, within: &[u8], wanted: &[RangeInclusive<u128>]) -> Result<Gathered> {
        let Snapshot { shape, runs } = &self.snapshot;
        Gathered::from(self.overlays(within), runs.iter().map(|run| &*run.file), wanted, shape.strict)
    }

    fn overlays(&self, within: &[u8]) -> impl Iterator<Item = &Overlay> + use<'_> {
        std::iter::once(&self.overlay).chain(self.frozen.as_ref().map_or(&[][..], |shards| shards.within(within)))
    }

    /// Reports damage that only the reader can see.
    pub fn raise_alarm(&self) {
        self.snapshot.shape.alarm.store(true, Ordering::Release);
    }
}

impl Table {
    /// One type's keys whose starts are from `first` to `last`. It takes time for those in the overlay alone.
    pub fn excerpt(&self, first: &[u8], last: &[u8]) -> Excerpt {
        Excerpt {
            overlay: self.overlay.of(first).part(first, last),
            frozen: self.frozen.clone(),
            snapshot: self.snapshot(),
        }
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot { shape: self.shape.clone(), runs: self.runs.clone() }
    }

    /// Whether some key with this start has been written or removed since the runs were made.
    pub fn overlays_have(&self, start: &[u8]) -> bool {
        self.overlays().any(|overlay| overlay.of(start).first(start).is_some())
    }

    /// [`Table::overlays_have`] at a fraction of the cost. It says yes to a few in a hundred of the others.
    #[inline]
    pub fn overlays_may_have(&self, start: &[u8; 16]) -> bool {
        self.overlays().any(|overlay| overlay.of(start).may_have(u128::from_be_bytes(*start)))
    }
}

impl Snapshot {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// [`Table::sole`] for each of `starts`, fastest if they ascend. `answer` gets its place, and the key and value if
    /// there is an entry. It is not called where damage or a removal leaves the answer to a cursor.
    pub fn sole_each(
        &self,
        starts: &[[u8; 16]],
        mut answer: impl FnMut(usize, Option<(&[u8], &[u8])>),
    ) -> io::Result<()> {
        let sought = |(&start, place)| Sought { start, hash: self.shape.hash(&start), place: Some(place) };
        let (mut sought, mut suspects) = (Vec::from_iter(starts.iter().zip(0..).map(sought)), Vec::new());
        for run in &self.runs {
            let mut block = None;
            run.sift(&sought, &mut suspects)?;
            for &at in &suspects {
                let Sought { start, hash, place: Some(place) } = sought[at] else { continue };
                let found = |[shared, rest]: [&[u8]; 2], value: Option<&[u8]>| {
                    let mut key = Key::from_slice(shared);
                    key.extend_from_slice(rest);
                    if let Some(value) = value {
                        answer(place as usize, Some((&key, value)));
                    }
                };
                if !matches!(run.probe_with(|| &mut block, &start, hash, found)?, Probe::Absent) {
                    sought[at].place = None;
                }
            }
            if !suspects.is_empty() {
                sought.retain(|sought| sought.place.is_some());
            }
        }
        for place in sought.iter().filter_map(|sought| sought.place) {
            answer(place as usize, None);
        }
        Ok(())
    }
}
