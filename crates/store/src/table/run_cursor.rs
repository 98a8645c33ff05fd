//! Reads one run in order, a block at a time at first and then further and further ahead.

use std::{borrow::Cow, io, ops::Range};

use super::{
    block::Block,
    key::Key,
    run::{Hole, Run, fence, place},
};

const MOST_BLOCKS_AHEAD: usize = 32;

/// What moving a cursor found.
pub enum Step {
    Entry,
    Hole(Box<Hole>),
    End,
}

pub struct RunCursor<'a> {
    run: &'a Run,
    next_group: usize,
    group: Option<Cow<'a, Block>>,
    next_block: usize,
    /// Empty while there is none.
    block: Block,
    next_entry: usize,
    value: Option<Range<usize>>,
    /// The key to start from, until the first block has been found.
    seeking: Option<Key>,
    /// Bytes read ahead, where in the file they start, and how many blocks the next read takes.
    ahead: Vec<u8>,
    ahead_start: u64,
    blocks_ahead: usize,
}

impl<'a> RunCursor<'a> {
    pub fn new(run: &'a Run, from: &[u8]) -> Self {
        let top = &run.file.top;
        Self {
            run,
            next_group: if from > top.extra() { top.len() } else { top.seek(from, true).saturating_sub(1) },
            group: None,
            next_block: 0,
            block: Block::default(),
            next_entry: 0,
            value: None,
            seeking: Some(Key::from_slice(from)),
            ahead: Vec::new(),
            ahead_start: 0,
            blocks_ahead: 1,
        }
    }

    /// The value of the entry last stepped to, unless it is a removal.
    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|range| self.block.at(range))
    }

    /// Moves on and sets `key`, which only this cursor may change.
    /// Reads no block that lies wholly beyond the keys that start with `within`.
    #[inline]
    pub fn step(&mut self, key: &mut Vec<u8>, within: &[u8]) -> io::Result<Step> {
        while self.next_entry >= self.block.len() {
            if let Some(step) = self.load_block(within)? {
                return Ok(step);
            }
            self.block.shared().clone_into(key);
        }
        let (rest, value) = self.block.locate(self.next_entry);
        key.truncate(self.block.shared().len());
        key.extend_from_slice(self.block.at(rest));
        self.next_entry += 1;
        self.value = value;
        Ok(Step::Entry)
    }

    /// Moves to the next block or group, or says why it did not.
    fn load_block(&mut self, within: &[u8]) -> io::Result<Option<Step>> {
        let (file, top) = (&self.run.file, &self.run.file.top);
        let beyond = |fence: &Key| **fence > *within && !fence.starts_with(within);
        let hole = |from, to| Step::Hole(Box::new(Hole { from, to, lasting_section: file.lasting_section }));
        let mut buffer = std::mem::take(&mut self.block).into_bytes();
        if file.is_lost() {
            return Ok(Some(self.seeking.take().map_or(Step::End, |_| hole(Key::new(), None))));
        }
        if let Some(group) = &self.group
            && let Some(from) = fence(group, self.next_block)
        {
            if beyond(&from) {
                return Ok(Some(Step::End));
            }
            let range = place(group, self.next_block);
            // The groups of a growing run lie in the file in any order.
            if range.start < self.ahead_start || range.end > self.ahead_start + self.ahead.len() as u64 {
                let last = group.len().min(self.next_block + self.blocks_ahead) - 1;
                file.read_ahead(range.start..place(group, last).end, &mut self.ahead)?;
                self.ahead_start = range.start;
                self.blocks_ahead = MOST_BLOCKS_AHEAD.min(2 * self.blocks_ahead);
            }
            let [start, end] = [range.start, range.end].map(|offset| offset.wrapping_sub(self.ahead_start) as usize);
            self.ahead.get(start..end).unwrap_or_default().clone_into(&mut buffer);
            self.next_block += 1;
            let seeking = self.seeking.take();
            let Some(block) = file.parse_or_mend(range, buffer)? else {
                let to = fence(group, self.next_block).unwrap_or_else(|| file.group_end(self.next_group - 1));
                return Ok(Some(hole(from, Some(to))));
            };
            self.next_entry = seeking.map_or(0, |key| block.seek(&key, false));
            self.block = block;
            return Ok(None);
        }
        let Some(from) = fence(top, self.next_group).filter(|from| !beyond(from)) else { return Ok(Some(Step::End)) };
        // A long scan would fill the cache with groups that it needs once.
        self.group = match self.seeking {
            Some(_) => self.run.group(self.next_group)?.map(Cow::Borrowed),
            None => file.group(self.next_group)?.map(Cow::Owned),
        };
        self.next_group += 1;
        let seeking = self.group.as_ref().zip(self.seeking.as_ref());
        self.next_block = seeking.map_or(0, |(group, key)| group.seek(key, true).saturating_sub(1));
        Ok(self.group.is_none().then(|| hole(from, Some(file.group_end(self.next_group - 1)))))
    }
}
