//! Finding where a type's changes lie in a span of the log, in which all spaces and types are mixed.
//!
//! Each tree's records are linked from the last to the first. A walk follows the links of all trees that have changed at once,
//! always taking the latest record next. So it reads the log backwards, and only the type's own records.

use std::{
    collections::{BinaryHeap, VecDeque},
    ops::Range,
    sync::Arc,
};

use instep_model::{Prefix, SpaceId, TypeName};
use instep_store::{BoundsReader, DurableLog, Offset, Result, Store, StubRange};
use instep_wire::Codebook;

use super::block::{Block, unless_damaged};
use crate::{
    config::Config,
    runs::{codebooks::FULL_SAMPLE, content},
};

/// A block also ends at this much of the log.
const BLOCK_BYTES: u64 = 1 << 20;
/// One step reads the records of so many blocks, or as many stubs as these others would have changes.
const STEP_BLOCKS: usize = 16;
const STEP_BLOCKS_OF_STUBS: usize = 512;

/// What a walk has found.
#[derive(Debug, Default)]
pub(super) struct Found {
    /// Newest first, with no gaps. The newest are left out if they take too much memory.
    pub blocks: VecDeque<Block>,
    /// The prefixes that several trees have, in order.
    pub ambiguous: Vec<Prefix>,
    pub codebook: Option<Arc<Codebook>>,
}

#[derive(Debug)]
pub(super) struct Walk {
    log: DurableLog,
    /// The index as it was at the start, and where its scan goes on.
    scan: Option<(StubRange, Prefix)>,
    /// The changes that it has yet to put in blocks end after `from`, and no later than `to`.
    from: Offset,
    to: Offset,
    /// It must find the changes after this. Those before it are spare.
    cursor: Offset,
    /// Where the next record of each tree starts.
    next: BinaryHeap<Offset>,
    /// Those of the next block, newest first, and their length.
    records: Vec<Range<Offset>>,
    record_bytes: u64,
    found: Found,
    memory_bytes: usize,
    most_bytes: usize,
    block_changes: usize,
    /// How many changes it must find to learn a codebook, if one is wanted.
    codebook_changes: Option<u64>,
}

pub(super) enum Step {
    Unfinished(Box<Walk>),
    Finished(Found),
}

impl Walk {
    /// A walk for the changes that end after the start of `span`, up to its end. Reads nothing from the disk.
    pub fn new(
        store: &Store,
        space: SpaceId,
        ty: &TypeName,
        span: Range<Offset>,
        cursor: Offset,
        config: &Config,
    ) -> Self {
        Self {
            log: store.durable_log(),
            scan: Some((store.stub_range(space, ty, (Prefix::MIN, Prefix::MAX)), Prefix::MIN)),
            from: span.start,
            to: span.end,
            cursor,
            next: BinaryHeap::new(),
            records: Vec::new(),
            record_bytes: 0,
            found: Found::default(),
            memory_bytes: 0,
            most_bytes: config.directory_bytes / 4,
            block_changes: config.block_changes,
            codebook_changes: (!ty.is_members()).then_some(config.codebook_changes),
        }
    }

    pub fn without_codebook(self) -> Self {
        Self { codebook_changes: None, ..self }
    }

    /// Goes on for under a second.
    pub fn step(mut self: Box<Self>) -> Result<Step> {
        self.scan_index()?;
        if self.scan.is_none() {
            self.follow_links()?;
        }
        if self.scan.is_some() || !self.next.is_empty() {
            return Ok(Step::Unfinished(self));
        }
        if self.from < self.to {
            self.close_block(self.from);
        }
        self.found.codebook = self.learn().map(Arc::new);
        Ok(Step::Finished(self.found))
    }

    fn scan_index(&mut self) -> Result<()> {
        let Some((stubs, first)) = &mut self.scan else { return Ok(()) };
        let mut previous = None;
        for (count, stub) in stubs.scan(*first).enumerate() {
            let stub = stub?;
            let prefix = stub.id.prefix();
            if previous.replace(prefix) == Some(prefix) {
                self.found.ambiguous.push(prefix);
            } else if count >= STEP_BLOCKS_OF_STUBS * self.block_changes {
                *first = prefix;
                return Ok(());
            }
            // On a box, a history may have been logged after its tree last changed.
            if stub.changed > self.from || stub.held.last >= Some(stub.changed) {
                self.next.extend(stub.held.last);
            }
        }
        self.scan = None;
        Ok(())
    }

    fn follow_links(&mut self) -> Result<()> {
        let mut reader = BoundsReader::default();
        for _ in 0..STEP_BLOCKS * self.block_changes {
            let Some(start) = self.next.pop() else { break };
            let Some(bounds) = unless_damaged(reader.read(&self.log, start))? else { continue };
            if bounds.end <= self.from {
                self.next.clear();
                break;
            }
            self.next.extend(bounds.previous);
            // Only damage makes records overlap.
            if bounds.end > self.records.last().map_or(self.to, |later| later.start) {
                continue;
            }
            if self.records.len() >= self.block_changes || self.record_bytes >= BLOCK_BYTES {
                self.close_block(bounds.end);
                // Spare blocks must not push out those that are waited for.
                if self.to <= self.cursor && 2 * self.memory_bytes > self.most_bytes {
                    self.from = self.to;
                    self.next.clear();
                    break;
                }
            }
            self.records.push(start..bounds.end);
            self.record_bytes += bounds.end - start;
        }
        Ok(())
    }

    fn close_block(&mut self, from: Offset) {
        let block = Block::new(from, self.to, self.records.drain(..).rev());
        self.to = from;
        self.record_bytes = 0;
        self.memory_bytes += block.memory_bytes();
        while let Some(newest) = self.found.blocks.pop_front_if(|_| self.memory_bytes > self.most_bytes) {
            self.memory_bytes -= newest.memory_bytes();
        }
        self.found.blocks.push_back(block);
    }

    /// The sample is spread over the whole span, since authors and data drift.
    fn learn(&self) -> Option<Codebook> {
        let records = || self.found.blocks.iter().rev().flat_map(Block::records);
        let changes = self.found.blocks.iter().map(|block| block.changes as u64).sum::<u64>();
        let least = self.codebook_changes.filter(|least| changes >= *least)?;
        let bytes = records().map(|record| record.end - record.start).sum::<u64>();
        let stride = changes.div_ceil(FULL_SAMPLE * least).max(bytes.div_ceil(content::SAMPLE_BYTES as u64));
        let sample = records().step_by(stride as usize).filter_map(|record| self.log.change_at(record.start).ok());
        Some(content::train(&Vec::from_iter(sample.map(|(_, change)| Arc::new(change)))))
    }
}
