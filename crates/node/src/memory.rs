//! The one figure from which all of a node's budgets follow.

/// A node with this much has its budgets in full. They add up to about two thirds of it, and connections take the rest.
const AMPLE_BYTES: u64 = 4 << 30;
/// What a node takes whatever its budgets: threads, buffers, and what the allocator has yet to give back.
const FIXED_BYTES: u64 = 96 << 20;

/// How much memory a node may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Memory(u64);

impl Memory {
    /// No node runs in less.
    pub const LEAST_BYTES: u64 = 2 * FIXED_BYTES;

    /// `None` if that is too little.
    pub fn of(bytes: u64) -> Option<Self> {
        (bytes >= Self::LEAST_BYTES).then_some(Self(bytes))
    }

    /// The figure.
    pub fn bytes(self) -> u64 {
        self.0
    }

    /// What this node has of a budget that is `most` on a node with ample memory.
    pub fn part(self, most: usize) -> usize {
        let share = (self.0.min(AMPLE_BYTES) - FIXED_BYTES) as f64 / (AMPLE_BYTES - FIXED_BYTES) as f64;
        (most as f64 * share) as usize
    }
}

impl Default for Memory {
    fn default() -> Self {
        Self(AMPLE_BYTES)
    }
}
