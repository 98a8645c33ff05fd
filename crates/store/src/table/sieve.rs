//! A Bloom filter of an overlay's ranks, with one word for each. It is never stored, and is filled a key at a time.

#[derive(Debug, Default)]
pub struct Sieve {
    /// None, or a power of two.
    words: Vec<u64>,
}

impl Sieve {
    /// An empty one, of at least this many words.
    pub fn new(words: usize) -> Self {
        Self { words: vec![0; words.next_power_of_two()] }
    }

    pub fn words(&self) -> usize {
        self.words.len()
    }

    /// A rank's word, and its bits there.
    #[inline]
    fn bits(&self, rank: u128) -> (usize, u64) {
        let product = u128::from((rank >> 64) as u64 ^ rank as u64) * 0x9e37_79b9_7f4a_7c15;
        let hash = (product >> 64) as u64 ^ product as u64;
        let bit = |at: u32| 1 << (hash >> at & 63);
        (hash as usize & self.words.len().wrapping_sub(1), bit(46) | bit(52) | bit(58))
    }

    #[inline]
    pub fn add(&mut self, rank: u128) {
        let (word, bits) = self.bits(rank);
        self.words[word] |= bits;
    }

    #[inline]
    pub fn may_have(&self, rank: u128) -> bool {
        let (word, bits) = self.bits(rank);
        self.words.get(word).is_some_and(|word| word & bits == bits)
    }
}
