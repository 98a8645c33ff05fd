//! Finding the entries in many narrow ranges of keys at once, as a catch-up does for about one tree in ten.
//!
//! A cursor would copy every key and merge all layers entry by entry. Here each layer is searched by itself, in the
//! buffer that it was read into, and only what is found is merged. Blocks that no range touches are not read.

use std::{
    io,
    ops::{Range, RangeInclusive},
};

use super::{
    block::Block,
    key::rank,
    overlay::Overlay,
    run::{Hole, RunFile, fence, place},
};
use crate::{Error, Result};

/// One read takes this much at most, which stays in the processor's cache,
const READ_BYTES: u64 = 64 << 10;
/// and bridges a gap of this much, which takes as long to copy as another read does to begin.
const GAP_BYTES: u64 = 4 << 10;

/// Ranges of ranks, in order of their starts.
#[derive(Clone, Copy)]
struct Wanted<'a>(&'a [RangeInclusive<u128>]);

impl Wanted<'_> {
    /// Whether any range touches these ranks. Forgets the ranges before them, so calls must ascend.
    #[inline]
    fn touches(&mut self, first: u128, last: u128) -> bool {
        while let [range, rest @ ..] = self.0 {
            if *range.end() >= first {
                return *range.start() <= last;
            }
            self.0 = rest;
        }
        false
    }

    /// The entries of `index` whose blocks may have wanted keys, each with its least and greatest possible rank.
    /// None is above `last`.
    fn children(mut self, index: &Block, last: u128) -> Vec<(usize, Range<u128>)> {
        let mut bounds = index.ranks().chain([last]);
        let (mut first, mut children) = (bounds.next().unwrap_or(last), Vec::with_capacity(index.len()));
        for (at, next) in bounds.enumerate() {
            if self.touches(first, next) {
                children.push((at, first..next));
            }
            first = next;
        }
        children
    }
}

#[derive(Debug)]
struct Hit {
    rank: u128,
    /// Where its key is among the gathered bytes. Its value follows.
    key: Range<u32>,
    /// `None` for a removal.
    value_end: Option<u32>,
    /// Newer layers have lower numbers.
    layer: u32,
}

/// The entries that were found, in order.
#[derive(Debug, Default)]
pub struct Gathered {
    bytes: Vec<u8>,
    hits: Vec<Hit>,
    overlays: u32,
    layers: u32,
    holes: Vec<(u32, Hole)>,
}

impl Gathered {
    /// Searches these layers, newest first. A damaged block is an error if `strict`, and otherwise its keys are absent.
    pub(super) fn from<'a>(
        overlays: impl Iterator<Item = &'a Overlay>,
        runs: impl Iterator<Item = &'a RunFile>,
        wanted: &[RangeInclusive<u128>],
        strict: bool,
    ) -> Result<Self> {
        let (mut all, mut buffer) = (Self::default(), Vec::new());
        all.hits.reserve(wanted.len() * 2);
        all.bytes.reserve(wanted.len() * 160);
        for overlay in overlays {
            all.search_overlay(overlay, Wanted(wanted));
            all.overlays += 1;
            all.layers += 1;
        }
        for run in runs {
            all.search_run(run, Wanted(wanted), &mut buffer)?;
            all.layers += 1;
        }
        if strict && !all.holes.is_empty() {
            return Err(Error::Damaged("a block of the index fails its checksum"));
        }
        let Self { bytes, hits, holes, .. } = &mut all;
        let key = |hit: &Hit| &bytes[hit.key.start as usize..hit.key.end as usize];
        // The sort is stable, so of equal keys the newest stays.
        hits.sort_by(|one, other| one.rank.cmp(&other.rank).then_with(|| key(one).cmp(key(other))));
        hits.dedup_by(|older, newer| older.rank == newer.rank && key(older) == key(newer));
        let is_hidden = |hit: &Hit| holes.iter().any(|(layer, hole)| *layer < hit.layer && hole.has(key(hit)));
        hits.retain(|hit| hit.value_end.is_some() && !is_hidden(hit));
        Ok(all)
    }

    /// The first 16 bytes of each key.
    pub fn ranks(&self) -> impl ExactSizeIterator<Item = u128> {
        self.hits.iter().map(|hit| hit.rank)
    }

    /// The key and the value at this place.
    #[inline]
    pub fn entry(&self, at: usize) -> (&[u8], &[u8]) {
        let Hit { key, value_end, .. } = &self.hits[at];
        self.bytes[key.start as usize..value_end.unwrap_or(key.end) as usize].split_at(key.len())
    }

    /// Whether the entry at this place is a run's, and not an overlay's.
    pub fn is_from_run(&self, at: usize) -> bool {
        self.hits[at].layer >= self.overlays
    }

    #[inline]
    fn add(&mut self, rank: u128, key: [&[u8]; 2], value: Option<&[u8]>) {
        let start = self.bytes.len() as u32;
        for part in key {
            self.bytes.extend_from_slice(part);
        }
        let key = start..self.bytes.len() as u32;
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.hits.push(Hit { rank, key, value_end: value.map(|_| self.bytes.len() as u32), layer: self.layers });
    }

    fn search_overlay(&mut self, overlay: &Overlay, mut wanted: Wanted<'_>) {
        let Some(first) = wanted.0.first() else { return };
        let mut at = overlay.seek(&first.start().to_be_bytes());
        while let Some((key, value)) = overlay.next(&mut at).filter(|_| !wanted.0.is_empty()) {
            let own = rank(key);
            if wanted.touches(own, own) {
                self.add(own, [key, &[]], value);
            }
        }
    }

    fn search_run(&mut self, run: &RunFile, mut wanted: Wanted<'_>, buffer: &mut Vec<u8>) -> io::Result<()> {
        if run.is_lost() {
            self.holes.push((self.layers, Hole::default()));
        }
        for (at, _) in wanted.children(&run.top, rank(run.top.extra())) {
            let group_end = run.group_end(at);
            let Some(group) = run.child(&run.top, at, Vec::new())? else {
                let from = fence(&run.top, at).unwrap_or_default();
                self.holes.push((self.layers, Hole { from, to: Some(group_end), ..Hole::default() }));
                continue;
            };
            let blocks: Vec<_> = wanted
                .children(&group, rank(&group_end))
                .into_iter()
                .map(|(at, span)| (at, place(&group, at), span))
                .collect();
            let mut read = 0..0;
            for (done, (at, range, span)) in blocks.iter().enumerate() {
                if range.start < read.start || range.end > read.end {
                    read = one_read(range.clone(), blocks[done + 1..].iter().map(|(_, range, _)| range));
                    run.read(read.clone(), buffer)?;
                }
                let bytes = buffer.get((range.start - read.start) as usize..(range.end - read.start) as usize);
                if let Some(block) = run.parse(range.start, bytes.unwrap_or_default()) {
                    self.search_block(&block, span, &mut wanted);
                } else {
                    let to = fence(&group, at + 1).unwrap_or_else(|| group_end.clone());
                    let from = fence(&group, *at).unwrap_or_default();
                    self.holes.push((self.layers, Hole { from, to: Some(to), ..Hole::default() }));
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn search_block(&mut self, block: &Block<&[u8]>, span: &Range<u128>, wanted: &mut Wanted<'_>) {
        let (rank_at, mut at) = (block.ranker(), 0);
        // Most blocks have one wanted key, so it pays to jump near it and to stop after it.
        if wanted.touches(span.start, span.end) {
            let first = *wanted.0[0].start();
            at = block.guess(first, span);
            while at > 0 && rank_at(at - 1) >= first {
                at -= 1;
            }
        }
        for at in at..block.len() {
            let own = rank_at(at);
            if wanted.touches(own, own) {
                let (rest, value) = block.entry(at);
                self.add(own, [block.shared(), rest], value);
            } else if !wanted.touches(own, span.end) {
                break;
            }
        }
    }
}

/// The bytes to read for the block at `first`, and for as many of the `next` as is worth it.
fn one_read<'a>(mut first: Range<u64>, next: impl Iterator<Item = &'a Range<u64>>) -> Range<u64> {
    for block in next {
        let is_near = block.start.checked_sub(first.end).is_some_and(|gap| gap <= GAP_BYTES);
        if !is_near || block.end - first.start > READ_BYTES {
            break;
        }
        first.end = block.end;
    }
    first
}
