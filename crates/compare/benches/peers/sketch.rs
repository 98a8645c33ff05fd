//! A rateless IBLT whose coded symbols are kept up to date ahead of time, which is the method's best case.
//!
//! After Yang, Gilad and Alizadeh, "Practical Rateless Set Reconciliation" (2024).

use xxhash_rust::xxh3::xxh3_64;

/// The XOR of some items of `N` bytes, and of their hashes.
#[derive(Clone, Copy)]
struct Cell<const N: usize>([u8; N], u64);

/// The first coded symbols of a set.
#[derive(Clone)]
pub struct Sketch<const N: usize>(Vec<Cell<N>>);

/// The cells that an item goes into: cell `i` with a chance of `1 / (1 + i / 2)`.
fn cells(hash: u64) -> impl Iterator<Item = usize> {
    let mut state = hash;
    std::iter::successors(Some(0usize), move |cell| {
        state = xxh3_64(&state.to_le_bytes());
        let uniform = (state as f64 + 1.0) / u64::MAX as f64;
        cell.checked_add(((*cell as f64 + 1.5) * (uniform.sqrt().recip() - 1.0)).ceil().max(1.0) as usize)
    })
}

impl<const N: usize> Sketch<N> {
    /// The bytes in a coded symbol.
    pub const CELL_BYTES: usize = N + 8;

    pub fn new(len: usize, items: impl Iterator<Item = [u8; N]>) -> Self {
        let mut sketch = Self(vec![Cell([0; N], 0); len]);
        for item in items {
            sketch.toggle(&item, |_| {});
        }
        sketch
    }

    fn toggle(&mut self, item: &[u8; N], mut touched: impl FnMut(usize)) {
        let (hash, len) = (xxh3_64(item), self.0.len());
        for at in cells(hash).take_while(|at| *at < len) {
            self.0[at].add(&Cell(*item, hash));
            touched(at);
        }
    }

    /// The items in just one of two sets, and how many symbols it took to find them.
    pub fn difference(&self, other: &Self) -> Option<(Vec<[u8; N]>, usize)> {
        let mut rest = self.clone();
        for (cell, theirs) in rest.0.iter_mut().zip(&other.0) {
            cell.add(theirs);
        }
        let mut found = Vec::new();
        for received in 1..=rest.0.len() {
            let mut candidates = vec![received - 1];
            while let Some(at) = candidates.pop() {
                let Cell(item, hash) = rest.0[at];
                if hash == xxh3_64(&item) {
                    rest.toggle(&item, |at| candidates.extend((at < received).then_some(at)));
                    found.push(item);
                }
            }
            if rest.0[0].1 == 0 {
                return Some((found, received));
            }
        }
        None
    }
}

impl<const N: usize> Cell<N> {
    fn add(&mut self, other: &Self) {
        for (byte, theirs) in self.0.iter_mut().zip(other.0) {
            *byte ^= theirs;
        }
        self.1 ^= other.1;
    }
}
