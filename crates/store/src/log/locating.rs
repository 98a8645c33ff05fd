//! Telling which blocks of a stripe are bad from its parity alone, when their checks are lost.
//!
//! Each place in the blocks is one word of a Reed-Solomon code, and all those words have their errors in the same blocks. So
//! they share one error locator, which Peterson's method finds. That tells any four bad blocks, and up to seven unless their
//! errors are alike. The library only fills in blocks that are known to be bad.

use reed_solomon_simd::engine::{GF_MODULUS, tables};

use super::parity::PARITY_BLOCKS;

/// An element of the library's field. Adding is XOR.
type Symbol = u16;

/// The library keeps the low bytes of so many symbols together, and then their high bytes.
const SYMBOLS_IN_A_CHUNK: usize = 32;

fn times(one: Symbol, other: Symbol) -> Symbol {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    if other == 0 { 0 } else { tables::mul(one, log[usize::from(other)], exp, log) }
}

fn inverse(symbol: Symbol) -> Symbol {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    exp[usize::from(GF_MODULUS - log[usize::from(symbol)])]
}

/// The points at which the library evaluates a word's polynomial: all below `count`.
struct Points {
    first_data: Symbol,
    first_parity: Symbol,
    count: Symbol,
}

impl Points {
    fn of(data_blocks: usize) -> Self {
        let (data, parity) = (data_blocks as Symbol, PARITY_BLOCKS as Symbol);
        match data.next_power_of_two() {
            few if few < parity => Self { first_data: 0, first_parity: few, count: few + parity },
            _ => Self { first_data: parity, first_parity: 0, count: (parity + data).next_power_of_two() },
        }
    }

    /// What an error of 1 at this point adds to each syndrome.
    fn weights(&self, point: Symbol) -> [Symbol; PARITY_BLOCKS] {
        let mut weight = inverse((0..self.count).filter(|other| *other != point).map(|it| it ^ point).fold(1, times));
        std::array::from_fn(|_| {
            let next = times(weight, point);
            std::mem::replace(&mut weight, next)
        })
    }
}

/// Rows in reduced echelon form, each under the place of its leading 1.
#[derive(Default)]
struct Span([Option<Vec<Symbol>>; PARITY_BLOCKS]);

impl Span {
    fn add(&mut self, row: &[Symbol]) {
        let clear = |row: &mut [Symbol], lead: usize, by: &[Symbol]| {
            let factor = row[lead];
            for (symbol, other) in row.iter_mut().zip(by) {
                *symbol ^= times(*other, factor);
            }
        };
        let mut row = row.to_vec();
        for (lead, other) in self.0.iter().enumerate().filter_map(|(lead, it)| Some((lead, it.as_ref()?))) {
            clear(&mut row, lead, other);
        }
        let Some(lead) = row.iter().position(|symbol| *symbol != 0) else { return };
        let scale = inverse(row[lead]);
        let row = Vec::from_iter(row.into_iter().map(|symbol| times(symbol, scale)));
        for other in self.0.iter_mut().flatten() {
            clear(other, lead, &row);
        }
        self.0[lead] = Some(row);
    }
}

/// The monic polynomial of this degree, lowest term first, that takes every run of the `syndromes` to zero, if there is just one.
fn locator(syndromes: &Span, degree: usize) -> Option<Vec<Symbol>> {
    let mut runs = Span::default();
    for run in syndromes.0.iter().flatten().flat_map(|row| row.windows(degree + 1)) {
        runs.add(run);
    }
    let terms = runs.0[..degree].iter().map(|row| Some(row.as_ref()?[degree]));
    terms.chain([runs.0[degree].is_none().then_some(1)]).collect()
}

/// Which blocks are bad, of the data and of the parity. `differences` are the XOR of each stored parity block and the one that
/// the data gives as it is.
pub fn bad_blocks(data_blocks: usize, differences: &[Vec<u8>]) -> Option<[Vec<usize>; 2]> {
    let points = Points::of(data_blocks);
    let weights = Vec::from_iter((points.first_parity..).take(PARITY_BLOCKS).map(|point| points.weights(point)));
    let mut syndromes = Span::default();
    for low in (0..differences[0].len()).filter(|at| (at / SYMBOLS_IN_A_CHUNK).is_multiple_of(2)) {
        let mut row = [0; PARITY_BLOCKS];
        for (block, weights) in differences.iter().zip(&weights) {
            let symbol = Symbol::from_le_bytes([block[low], block[low + SYMBOLS_IN_A_CHUNK]]);
            for (syndrome, weight) in row.iter_mut().zip(weights) {
                *syndrome ^= times(symbol, *weight);
            }
        }
        syndromes.add(&row);
    }
    (0..PARITY_BLOCKS).find_map(|degree| {
        let locator = locator(&syndromes, degree)?;
        let is_root = |point| locator.iter().rfold(0, |sum, term| times(sum, point) ^ term) == 0;
        let bad = [(points.first_data, data_blocks), (points.first_parity, PARITY_BLOCKS)]
            .map(|(first, count)| Vec::from_iter((0..count).filter(|at| is_root(first + *at as Symbol))));
        (bad[0].len() + bad[1].len() == degree).then_some(bad)
    })
}

#[test]
fn any_four_bad_blocks_are_found_and_seven_of_noise() {
    use rand::{Rng, SeedableRng, seq::IteratorRandom};
    let random = &mut rand::rngs::SmallRng::seed_from_u64(0);
    for (data_blocks, count) in (1..=20).chain([248, 249, 256]).flat_map(|it| (0..=7).map(move |count| (it, count))) {
        let mut blocks = Vec::from_iter((0..data_blocks).map(|_| random.random::<[u8; 128]>().to_vec()));
        blocks.extend(reed_solomon_simd::encode(data_blocks, PARITY_BLOCKS, &blocks).unwrap());
        let mut bad = (0..blocks.len()).choose_multiple(random, count);
        bad.sort_unstable();
        for at in &bad {
            if count <= 4 {
                blocks[*at][100] ^= 1;
            } else {
                random.fill(&mut blocks[*at][..]);
            }
        }
        let (data, parity) = blocks.split_at(data_blocks);
        let [data, parity] = bad_blocks(data_blocks, &super::parity::differences(data, parity).unwrap()).unwrap();
        assert_eq!(Vec::from_iter(data.into_iter().chain(parity.into_iter().map(|at| data_blocks + at))), bad);
    }
}
