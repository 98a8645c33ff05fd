//! Damage that comes and goes: the medium has the right bytes, and some reads give wrong ones.

use std::ops::Range;

use rand::{Rng, rngs::SmallRng};

/// Which reads of a weak spot go wrong. Only those that take in some of it count.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Misread {
    /// This many go right first.
    pub after: u32,
    /// At most this many go wrong.
    pub times: u32,
    /// The chance of that, for each.
    pub percent: u32,
}

#[derive(Debug, Clone)]
pub(super) struct WeakSpot {
    pub(super) bytes: Range<u64>,
    pub(super) when: Misread,
}

impl WeakSpot {
    /// Spoils its part of what was just read at `offset`, if this is a read that goes wrong.
    pub(super) fn garble(&mut self, offset: u64, buffer: &mut [u8], random: &mut SmallRng) {
        let (start, end) = (self.bytes.start.max(offset), self.bytes.end.min(offset + buffer.len() as u64));
        if start >= end {
            return;
        }
        if self.when.after > 0 {
            self.when.after -= 1;
        } else if self.when.times > 0 && random.random_ratio(self.when.percent, 100) {
            self.when.times -= 1;
            let part = &mut buffer[(start - offset) as usize..(end - offset) as usize];
            for byte in part.iter_mut() {
                *byte ^= random.random_range(1..=u8::MAX);
            }
        }
    }

    pub(super) fn truncate(&mut self, len: u64) {
        self.bytes.end = self.bytes.end.min(len);
    }
}
