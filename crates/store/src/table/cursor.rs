//! One ordered view of overlays and runs, in which the newest entry for a key wins.

use std::{io, sync::Arc};

use super::{
    key::{Key, rank},
    overlay::{Overlay, Place},
    run::{Hole, Run},
    run_cursor::{RunCursor, Step},
};
use crate::{Error, Result};

#[allow(clippy::large_enum_variant, reason = "nearly all layers are runs")]
enum Layer<'a> {
    Overlay(&'a Overlay, Place, Option<&'a [u8]>),
    Run(RunCursor<'a>),
}

struct Source<'a> {
    layer: Layer<'a>,
    key: Vec<u8>,
}

impl Source<'_> {
    /// Moves to the next entry, and says whether there is one.
    #[inline]
    fn step(&mut self, within: &[u8], mut note: impl FnMut(Hole)) -> io::Result<bool> {
        match &mut self.layer {
            Layer::Overlay(overlay, place, value) => {
                let Some(entry) = overlay.next(place) else { return Ok(false) };
                entry.0.clone_into(&mut self.key);
                *value = entry.1;
                Ok(true)
            }
            Layer::Run(run) => loop {
                match run.step(&mut self.key, within)? {
                    Step::Entry => return Ok(true),
                    Step::Hole(hole) => note(*hole),
                    Step::End => return Ok(false),
                }
            },
        }
    }
}

/// Call [`Cursor::advance`] before the first read.
pub struct Cursor<'a> {
    /// The start of every key that it visits.
    within: Key,
    /// The ranks that are sure to start with it.
    inner_ranks: std::ops::Range<u128>,
    /// Newest first.
    sources: Vec<Source<'a>>,
    /// The sources that have an entry, as (its rank, source), greatest key first and among equal keys oldest first.
    queue: Vec<(u128, usize)>,
    /// The source whose entry is current. It is not in the queue.
    current: Option<(u128, usize)>,
    started: usize,
    holes: Vec<(usize, Hole)>,
    /// Whether a hole is an error. Otherwise its keys are absent.
    strict: bool,
}

impl<'a> Cursor<'a> {
    pub fn new(within: &[u8], strict: bool) -> Self {
        let (sources, queue, holes) = Default::default();
        let span = u128::MAX.checked_shr(8 * within.len() as u32).unwrap_or(0);
        let inner_ranks = rank(within).saturating_add(1)..rank(within) | span;
        Self { within: Key::from_slice(within), inner_ranks, sources, queue, current: None, started: 0, holes, strict }
    }

    /// A cursor on these layers, newest first.
    pub fn over(
        overlays: impl Iterator<Item = &'a Overlay>,
        runs: &'a [Arc<Run>],
        (within, from): (&[u8], &[u8]),
        strict: bool,
    ) -> Self {
        let mut cursor = Self::new(within, strict);
        cursor.sources.reserve(runs.len() + 2);
        for overlay in overlays {
            cursor.add_overlay(overlay, from);
        }
        for run in runs {
            cursor.add_run(run, from);
        }
        cursor
    }

    /// Adds an overlay that is older than all added so far.
    pub fn add_overlay(&mut self, overlay: &'a Overlay, from: &[u8]) {
        self.sources.push(Source { layer: Layer::Overlay(overlay, overlay.seek(from), None), key: Vec::new() });
    }

    /// Adds a run that is older than all added so far.
    pub fn add_run(&mut self, run: &'a Run, from: &[u8]) {
        self.sources.push(Source { layer: Layer::Run(RunCursor::new(run, from)), key: Vec::new() });
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.current.map_or(&[], |(_, source)| &self.sources[source].key)
    }

    /// `None` for a removal.
    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        match &self.sources[self.current?.1].layer {
            Layer::Overlay(_, _, value) => *value,
            Layer::Run(run) => run.value(),
        }
    }

    /// Moves a source to its next entry, and queues it.
    #[inline]
    fn step(&mut self, index: usize) -> io::Result<()> {
        let source = &mut self.sources[index];
        if !source.step(&self.within, |hole| self.holes.push((index, hole)))? {
            return Ok(());
        }
        let own = rank(&source.key);
        if self.inner_ranks.contains(&own) || source.key.starts_with(&self.within) {
            let key = &self.sources[index].key;
            let earlier = |&(rank, other): &(u128, usize)| {
                rank < own || (rank == own && (&self.sources[other].key, other) < (key, index))
            };
            let mut at = self.queue.len();
            self.queue.push((own, index));
            let queue = &mut self.queue[..];
            while at > 0 && earlier(&queue[at - 1]) {
                queue[at] = queue[at - 1];
                at -= 1;
            }
            queue[at] = (own, index);
        }
        Ok(())
    }

    /// Moves to the next key, which may be a removal. Returns false at the end.
    #[inline]
    pub fn advance_to_any(&mut self) -> Result<bool> {
        while self.started < self.sources.len() {
            self.started += 1;
            self.step(self.started - 1)?;
        }
        loop {
            if let Some((rank, source)) = self.current.take() {
                while let Some(&(next_rank, older)) = self.queue.last()
                    && next_rank == rank
                    && self.sources[older].key == self.sources[source].key
                {
                    self.queue.pop();
                    self.step(older)?;
                }
                self.step(source)?;
            }
            if self.strict && !self.holes.is_empty() {
                return Err(Error::Damaged("a block of the index fails its checksum"));
            }
            self.current = self.queue.pop();
            let Some((_, source)) = self.current else { return Ok(false) };
            if !self.holes.iter().any(|(newer, hole)| *newer < source && hole.has(&self.sources[source].key)) {
                return Ok(true);
            }
        }
    }

    /// Moves to the next key that has a value. Returns false at the end.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        while self.advance_to_any()? {
            if self.value().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads every entry, for the sake of the checksums.
    pub fn read_through(mut self) -> Result<()> {
        while self.advance_to_any()? {}
        Ok(())
    }

    /// The entries as an iterator that ends at its first error. `read` may pass over an entry.
    pub fn map<T>(mut self, mut read: impl FnMut(&[u8], &[u8]) -> Option<T>) -> impl Iterator<Item = Result<T>> {
        let mut failed = false;
        std::iter::from_fn(move || {
            while !failed {
                match self.advance_to_any() {
                    Ok(true) => match self.value().and_then(|value| read(self.key(), value)) {
                        Some(item) => return Some(Ok(item)),
                        None => continue,
                    },
                    Ok(false) => break,
                    Err(error) => {
                        failed = true;
                        return Some(Err(error));
                    }
                }
            }
            None
        })
    }
}
