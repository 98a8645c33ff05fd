//! The entropy coder, rANS. It spends on each symbol just the bits that its odds call for, fractions included.

/// The shares of a table's symbols add up to two to this power.
pub(super) const SHARE_BITS: u32 = 20;
/// The state is at least this, and takes or gives 32 bits at a time.
const LEAST_STATE: u64 = 1 << 31;

/// One symbol's shares, of which it has at least one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Shares {
    pub first: u32,
    pub count: u32,
}

/// The bytes from which a [`Decoder`] gives these symbols.
pub(super) fn encode(symbols: &[Shares]) -> Vec<u8> {
    let (mut state, mut words) = (LEAST_STATE, Vec::new());
    for (first, count) in symbols.iter().rev().map(|shares| (u64::from(shares.first), u64::from(shares.count))) {
        if state >= (LEAST_STATE >> SHARE_BITS << 32) * count {
            words.push(state as u32);
            state >>= 32;
        }
        state = ((state / count) << SHARE_BITS) + state % count + first;
    }
    state.to_le_bytes().into_iter().chain(words.into_iter().rev().flat_map(u32::to_le_bytes)).collect()
}

/// Gives symbols for any bytes, without end. Whether the bytes were an encoder's shows when it should be finished.
pub(super) struct Decoder<'a> {
    state: u64,
    words: &'a [[u8; 4]],
    read: usize,
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let (state, words) = bytes.split_first_chunk()?;
        let (words, []) = words.as_chunks() else { return None };
        Some(Self { state: u64::from_le_bytes(*state), words, read: 0 })
    }

    /// A share of the next symbol.
    #[inline(always)]
    pub fn share(&self) -> u32 {
        self.state as u32 % (1 << SHARE_BITS)
    }

    /// Moves past the symbol that has that share.
    #[inline(always)]
    pub fn pass(&mut self, shares: Shares) {
        let state = u64::from(shares.count) * (self.state >> SHARE_BITS) + u64::from(self.share() - shares.first);
        let word = self.words.get(self.read).map_or(0, |word| u32::from_le_bytes(*word));
        let is_low = state < LEAST_STATE;
        self.state = std::hint::select_unpredictable(is_low, state << 32 | u64::from(word), state);
        self.read += usize::from(is_low);
    }

    /// Whether it has come to where an encoder begins.
    pub fn is_finished(&self) -> bool {
        self.state == LEAST_STATE && self.read == self.words.len()
    }
}
