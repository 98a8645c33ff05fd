//! The stubs looked up or written lately, by prefix: most writes follow a lookup.
//!
//! Stubs go round a ring, and a small table of marks finds them. So a miss reads only that table, and a write goes to
//! the memory next to the last one.

use std::collections::VecDeque;

use instep_model::Prefix;

use crate::{Stub, folder::Folder};

/// The cache takes about this share of an overlay's memory.
const OVERLAY_SHARE: usize = 32;
/// A node's changes carry their stubs along. More lines would only push other things out of the processor's cache.
const NODE_LINES: usize = 64;
const MARKS_PER_SET: usize = 4;
/// Stubs with more heads than this must not pin much memory, so only the last few of them are kept.
const MOST_HEADS: usize = 8;
const LARGE_LINES: usize = 4;

#[derive(Debug, Clone, Default)]
struct Line {
    /// The era in which it was written, the type's number, and the prefix.
    key: (u64, u64, Prefix),
    stub: Option<Stub>,
}

/// More of a prefix's bits, and its line.
type Mark = (u16, u16);

#[derive(Debug)]
pub struct Recent {
    lines: Vec<Line>,
    next_line: usize,
    /// By the low bits of a prefix, newest first. There are as many sets as lines, so few marks are pushed out early.
    marks: Vec<[Mark; MARKS_PER_SET]>,
    /// The lines that were last given large stubs, oldest first.
    large: VecDeque<usize>,
    /// Lines of earlier eras are void.
    era: u64,
}

impl Recent {
    pub fn new(folder: &Folder) -> Self {
        let most = if folder.is_node() { NODE_LINES } else { 1 << 14 };
        let lines = (folder.overlay_bytes / OVERLAY_SHARE / size_of::<Line>()).clamp(4, most).next_power_of_two();
        Self { lines: Vec::new(), next_line: 0, marks: vec![Default::default(); lines], large: VecDeque::new(), era: 1 }
    }

    /// Which set has a prefix's mark, and the bits that it holds.
    fn mark(&self, prefix: Prefix) -> (usize, u16) {
        (prefix.0 as usize & (self.marks.len() - 1), (prefix.0 >> 16) as u16)
    }

    /// The lines that may have a prefix.
    fn marked(&self, prefix: Prefix) -> impl Iterator<Item = (usize, &Line)> {
        let (set, bits) = self.mark(prefix);
        let lines = self.marks[set].iter().filter(move |(marked, _)| *marked == bits).map(|(_, at)| usize::from(*at));
        lines.filter_map(|at| Some((at, self.lines.get(at)?)))
    }

    fn line(&self, number: u64, prefix: Prefix) -> Option<usize> {
        self.marked(prefix).find(|(_, line)| line.key == (self.era, number, prefix)).map(|(at, _)| at)
    }

    /// The one stub with this prefix or the lack of one, if that is known.
    pub fn get(&self, number: u64, prefix: Prefix) -> Option<&Option<Stub>> {
        self.line(number, prefix).map(|line| &self.lines[line].stub)
    }

    pub fn set(&mut self, number: u64, prefix: Prefix, stub: Option<Stub>) {
        let line = self.line(number, prefix).unwrap_or_else(|| {
            let (line, (set, bits)) = (self.next_line, self.mark(prefix));
            self.next_line = (line + 1) % self.marks.len();
            self.lines.resize_with(self.lines.len().max(line + 1), Line::default);
            let [first, second, third, _] = self.marks[set];
            self.marks[set] = [(bits, line as u16), first, second, third];
            line
        });
        if stub.as_ref().is_some_and(|stub| stub.head_count() > MOST_HEADS) && !self.large.contains(&line) {
            self.large.push_back(line);
            if self.large.len() > LARGE_LINES
                && let Some(oldest) = self.large.pop_front()
            {
                self.lines[oldest] = Line::default();
            }
        }
        self.lines[line] = Line { key: (self.era, number, prefix), stub };
    }

    pub fn forget(&mut self, number: u64, prefix: Prefix) {
        if let Some(line) = self.line(number, prefix) {
            self.lines[line] = Line::default();
        }
    }

    pub fn clear(&mut self) {
        self.era += 1;
    }
}
