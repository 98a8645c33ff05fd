//! Bare stubs: one head for each of some trees that the reader has, in order of id.
//!
//! A tree's name is the leading bits of its prefix, sent as the gap from the name before. With all 64 bits it is the
//! prefix. A *brief* name has only a few more bits than it takes to count the type's trees, so the reader finds its trees
//! by scanning its index, and now and then two fit one name. Each group of names therefore has a checksum of the whole
//! prefixes. It picks the right trees, and shows when the reader lacks one.

use std::ops::{Range, RangeInclusive};

use instep_model::{
    ChangeId, Prefix,
    codec::{Malformed, Reader, put_varint},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::section::{self, Effort, Section};

/// How many brief names share a checksum.
const GROUP: usize = 128;
/// With these bits to spare, a group has one or two names that fit a second tree.
const SPARE_BITS: u32 = 7;
/// A group that could be read in more ways than this is given up.
const MOST_READINGS: usize = 1 << 14;

pub(super) type Stub = (Prefix, ChangeId);

/// The width of brief names in a type of so many trees.
pub(super) fn brief_bits(trees: u64) -> u32 {
    (trees.max(1).ilog2() + SPARE_BITS).min(u64::BITS)
}

fn term(place: usize, prefix: Prefix) -> u64 {
    xxh3_64_with_seed(&prefix.0.to_le_bytes(), place as u64)
}

pub(super) fn put(out: &mut Vec<u8>, stubs: &mut [Stub], bits: u32) {
    stubs.sort_by_key(|(prefix, _)| *prefix);
    let name = |(prefix, _): &Stub| prefix.0 >> (u64::BITS - bits);
    let (Some(first), Some(last)) = (stubs.first().map(name), stubs.last().map(name)) else { return };
    // A gap's low bytes are noise. What is left of it is small, and compresses.
    let low_bytes = (((last - first) / stubs.len() as u64).max(1).ilog2() as usize + 1).min(63) / 8;
    let (mut highs, mut previous) = (Vec::new(), first);
    put_varint(out, stubs.len() as u64);
    out.extend_from_slice(&[bits as u8, low_bytes as u8]);
    put_varint(out, first);
    for stub in stubs.iter() {
        let gap = name(stub) - std::mem::replace(&mut previous, name(stub));
        put_varint(&mut highs, gap >> (8 * low_bytes));
        out.extend_from_slice(&gap.to_le_bytes()[..low_bytes]);
        out.extend_from_slice(&stub.1.0);
    }
    section::put(out, &highs, Effort::Quick);
    for group in stubs.chunks(GROUP).filter(|_| bits < u64::BITS) {
        let terms = group.iter().enumerate().map(|(place, (prefix, _))| term(place, *prefix));
        out.extend_from_slice(&terms.fold(0, u64::wrapping_add).to_le_bytes());
    }
}

/// Reads what [`put`] wrote: stubs with whole prefixes, or brief ones.
pub(super) fn read(input: &mut Reader<'_>) -> Result<(Vec<Stub>, Option<BriefStubs>), Malformed> {
    if input.is_empty() {
        return Ok(Default::default());
    }
    const NAMES: Malformed = Malformed("ill-formed names of trees");
    let (count, bits, low_bytes) = (input.count(32)?, u32::from(input.byte()?), usize::from(input.byte()?));
    if count == 0 || !(1..=u64::BITS).contains(&bits) || low_bytes >= 8 {
        return Err(NAMES);
    }
    let mut name = u128::from(input.varint()?);
    let (rows, mut highs) = (input.slice(count * (low_bytes + 32))?, Section::read(input)?);
    let mut stubs = Vec::with_capacity(count);
    highs.take(|highs| {
        rows.chunks_exact(low_bytes + 32).try_for_each(|row| {
            let (low, head) = row.split_last_chunk().ok_or(NAMES)?;
            name += low.iter().rev().fold(u128::from(highs.varint()?), |gap, byte| gap << 8 | u128::from(*byte));
            stubs.push((Prefix((name as u64) << (u64::BITS - bits)), ChangeId(*head)));
            if name >> bits == 0 { Ok(()) } else { Err(NAMES) }
        })
    })?;
    let groups = if bits < u64::BITS { count.div_ceil(GROUP) } else { 0 };
    let sums = (0..groups).map(|_| input.array().map(u64::from_le_bytes)).collect::<Result<_, _>>()?;
    match (input.is_empty(), groups) {
        (false, _) => Err(Malformed("bytes after the batch")),
        (true, 0) => Ok((stubs, None)),
        (true, _) => Ok((Vec::new(), Some(BriefStubs { unnamed: u64::MAX >> bits, stubs, sums }))),
    }
}

/// Heads for trees with brief names.
#[derive(Debug)]
pub struct BriefStubs {
    /// The bits of a prefix that a name leaves out.
    unnamed: u64,
    /// The first prefix that fits each name. Never empty.
    stubs: Vec<Stub>,
    sums: Vec<u64>,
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
fn choose(own: &[Prefix], fitting: &[Range<usize>], sum: u64) -> Option<Vec<usize>> {
    let readings = fitting.iter().try_fold(1usize, |readings, range| readings.checked_mul(range.len()));
    readings.filter(|readings| (1..=MOST_READINGS).contains(readings))?;
    let (mut sums, mut certain) = (vec![0u64], 0u64);
    for (place, range) in fitting.iter().enumerate() {
        if let [only] = own[range.clone()] {
            certain = certain.wrapping_add(term(place, only));
            continue;
        }
        let terms = own[range.clone()].iter().map(|prefix| term(place, *prefix));
        sums = terms.flat_map(|term| sums.iter().map(move |sum| sum.wrapping_add(term))).collect();
    }
    let mut right = (0..sums.len()).filter(|reading| sums[*reading].wrapping_add(certain) == sum);
    let (mut reading, None) = (right.next()?, right.next()) else { return None };
    let digit = |range: &Range<usize>| {
        let place = range.start + reading % range.len();
        reading /= range.len();
        place
    };
    Some(fitting.iter().map(digit).collect())
}
