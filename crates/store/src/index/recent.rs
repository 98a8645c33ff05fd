//! The stubs looked up or written lately, by prefix: most writes follow a lookup.

use instep_model::Prefix;

use crate::Stub;

/// The cache takes about this share of an overlay's memory.
const OVERLAY_SHARE: usize = 16;

#[derive(Debug, Clone, Default)]
struct Line {
    /// The era in which it was written, the type's number, and the prefix.
    key: (u64, u64, Prefix),
    stub: Option<Stub>,
}

/// Each prefix has one line that it can be in.
#[derive(Debug)]
pub struct Recent {
    lines: Vec<Line>,
    most_lines: usize,
    /// Lines of earlier eras are void.
    era: u64,
}

impl Recent {
    pub fn new(overlay_bytes: usize) -> Self {
        let most_lines = (overlay_bytes / OVERLAY_SHARE / size_of::<Line>()).max(4);
        Self { lines: Vec::new(), most_lines, era: 1 }
    }

    /// The one stub with this prefix or the lack of one, if that is known.
    pub fn get(&self, number: u64, prefix: Prefix) -> Option<&Option<Stub>> {
        let line = self.lines.get(prefix.0 as u32 as usize % self.most_lines)?;
        (line.key == (self.era, number, prefix)).then_some(&line.stub)
    }

    pub fn set(&mut self, number: u64, prefix: Prefix, stub: Option<Stub>) {
        self.lines.resize_with(self.most_lines, Line::default);
        // A few trees with very many heads must not pin much memory.
        let small = stub.as_ref().is_none_or(|stub| stub.known.len() + stub.held.heads.len() <= 8);
        let line = if small { Line { key: (self.era, number, prefix), stub } } else { Line::default() };
        self.lines[prefix.0 as u32 as usize % self.most_lines] = line;
    }

    pub fn clear(&mut self) {
        self.era += 1;
    }
}
