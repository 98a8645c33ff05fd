//! Bare stubs: one head for each of some trees that the reader has, in order of id.
//!
//! A tree's name is the leading bits of its prefix, sent as the gap from the name before. With all 64 bits it is the
//! prefix. A *brief* name has only a few more bits than it takes to count the type's trees, so the reader finds its trees
//! by scanning its index, and often two fit one name. Each group of names therefore has a checksum of the whole
//! prefixes. It is linear, so the reader can solve for the right trees, and its spare bits show when the reader lacks one.

use std::ops::{Range, RangeInclusive};

use instep_model::{
    ChangeId, Prefix,
    codec::{Malformed, Reader, put_varint},
};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::gaps;

/// How many brief names share a checksum.
const GROUP: usize = 192;
/// With these bits to spare, a group's names fit 24 to 48 trees besides their own.
const SPARE_BITS: u32 = 3;
/// A group with more of those is given up, so that at least 40 bits of its checksum are left to confirm the solution.
const MOST_RIVALS: usize = 88;

pub(super) type Stub = (Prefix, ChangeId);

/// The width of brief names in a type of so many trees.
pub(super) fn brief_bits(trees: u64) -> u32 {
    (trees.max(1).ilog2() + SPARE_BITS).min(u64::BITS)
}

fn term(place: usize, prefix: Prefix) -> u128 {
    xxh3_128_with_seed(&prefix.0.to_le_bytes(), place as u64)
}

pub(super) fn put(out: &mut Vec<u8>, stubs: &mut [Stub], bits: u32) {
    if stubs.is_empty() {
        return;
    }
    stubs.sort_by_key(|(prefix, _)| *prefix);
    put_varint(out, stubs.len() as u64);
    out.push(bits as u8);
    for (_, head) in stubs.iter() {
        out.extend_from_slice(&head.0);
    }
    for group in stubs.chunks(GROUP).filter(|_| bits < u64::BITS) {
        let sum = group.iter().enumerate().fold(0, |sum, (place, (prefix, _))| sum ^ term(place, *prefix));
        out.extend_from_slice(&sum.to_le_bytes());
    }
    gaps::put(out, &Vec::from_iter(stubs.iter().map(|(prefix, _)| prefix.0 >> (u64::BITS - bits))));
}

/// Reads what [`put`] wrote: stubs with whole prefixes, or brief ones.
pub(super) fn read(input: &mut Reader<'_>) -> Result<(Vec<Stub>, Option<BriefStubs>), Malformed> {
    if input.is_empty() {
        return Ok(Default::default());
    }
    const NAMES: Malformed = Malformed("ill-formed names of trees");
    let (count, bits) = (input.count(32)?, u32::from(input.byte()?));
    if count == 0 || !(1..=u64::BITS).contains(&bits) {
        return Err(NAMES);
    }
    let (heads, _) = input.slice(count * 32)?.as_chunks();
    let groups = if bits < u64::BITS { count.div_ceil(GROUP) } else { 0 };
    let sums = (0..groups).map(|_| input.array().map(u128::from_le_bytes)).collect::<Result<_, _>>()?;
    let names = gaps::read(input, count)?;
    if names[count - 1].leading_zeros() < u64::BITS - bits {
        return Err(NAMES);
    }
    let stub = |(name, head): (u64, &[u8; 32])| (Prefix(name << (u64::BITS - bits)), ChangeId(*head));
    let stubs = names.into_iter().zip(heads).map(stub).collect();
    Ok(if groups == 0 {
        (stubs, None)
    } else {
        (Vec::new(), Some(BriefStubs { unnamed: u64::MAX >> bits, stubs, sums }))
    })
}

/// Heads for trees with brief names.
#[derive(Debug)]
pub struct BriefStubs {
    /// The bits of a prefix that a name leaves out.
    unnamed: u64,
    /// The first prefix that fits each name. Never empty.
    stubs: Vec<Stub>,
    sums: Vec<u128>,
}

impl BriefStubs {
    /// The first and last prefix that could be meant.
    pub fn range(&self) -> (Prefix, Prefix) {
        (self.stubs[0].0, Prefix(self.stubs[self.stubs.len() - 1].0.0 | self.unnamed))
    }

    /// The first prefix that fits each name.
    pub fn names(&self) -> impl Iterator<Item = Prefix> {
        self.stubs.iter().map(|(name, _)| *name)
    }

    /// The prefixes that fit each name.
    pub fn ranges(&self) -> impl Iterator<Item = RangeInclusive<Prefix>> {
        self.names().map(|name| name..=Prefix(name.0 | self.unnamed))
    }

    /// Gives each head the place of its tree in `own`, which are the reader's prefixes that [fit](Self::ranges), in order.
    /// A group is left out unless exactly one choice of trees has its checksum.
    pub fn resolve(&self, own: &[Prefix]) -> Vec<(usize, ChangeId)> {
        let (mut resolved, mut from) = (Vec::with_capacity(self.stubs.len()), 0);
        for (group, sum) in self.stubs.chunks(GROUP).zip(&self.sums) {
            let fitting = group.iter().map(|(name, _)| {
                from += own[from..].iter().take_while(|prefix| *prefix < name).count();
                from..from + own[from..].iter().take_while(|prefix| prefix.0 & !self.unnamed == name.0).count()
            });
            let places = choose(own, &fitting.collect::<Vec<_>>(), *sum);
            resolved.extend(places.into_iter().flatten().zip(group).map(|(place, (_, head))| (place, *head)));
        }
        resolved
    }
}

/// One place in `own` out of each of the `fitting`, if exactly one such choice has this `sum`.
///
/// It starts from the first of each. To take a *rival* instead changes the sum by a known amount, so Gauss's elimination
/// over single bits finds the rivals that are meant.
fn choose(own: &[Prefix], fitting: &[Range<usize>], mut sum: u128) -> Option<Vec<usize>> {
    // By its leading bit, a change of the sum and the set of rivals that makes it.
    let (mut pivots, mut rivals) = ([(0u128, 0u128); u128::BITS as usize], Vec::new());
    let reduce = |pivots: &[(u128, u128)], (mut change, mut set): (u128, u128)| {
        while let Some(pivot) = pivots.get(change.leading_zeros() as usize).filter(|pivot| pivot.0 != 0) {
            change ^= pivot.0;
            set ^= pivot.1;
        }
        (change, set)
    };
    for (name, range) in fitting.iter().enumerate() {
        let first = term(name, *own[range.clone()].first()?);
        sum ^= first;
        for (place, rival) in range.clone().zip(&own[range.clone()]).skip(1) {
            if rivals.len() == MOST_RIVALS {
                return None;
            }
            let row = reduce(&pivots, (first ^ term(name, *rival), 1 << rivals.len()));
            if let Some(pivot) = pivots.get_mut(row.0.leading_zeros() as usize) {
                *pivot = row;
            }
            rivals.push((name, place));
        }
    }
    let (0, meant) = reduce(&pivots, (sum, 0)) else { return None };
    let mut places = Vec::from_iter(fitting.iter().map(|range| range.start));
    for (_, (name, place)) in rivals.into_iter().enumerate().filter(|(rival, _)| meant >> rival & 1 == 1) {
        if std::mem::replace(&mut places[name], place) != fitting[name].start {
            return None;
        }
    }
    // Of two trees with one prefix, the first is always the one found.
    places.iter().all(|place| own.get(place + 1) != Some(&own[*place])).then_some(places)
}
