//! The three things a device can ask, and their encoding.
//!
//! Every answer starts with the number of buckets or spans that it covers in full, which is less than was asked if the
//! node's limits cut it short.

use bytes::Bytes;
use instep_model::codec::{Malformed, Reader, put_varint};

use crate::ranges::{Hashing, Span};

/// The most buckets or spans in an ask.
pub(crate) const MOST_RANGES: usize = 512;
/// An ask for sums has at most two to this power children in all.
pub(crate) const MOST_CHILD_BITS: u32 = 14;
/// The most entry hashes for one bucket.
pub(crate) const MOST_HASHES: usize = 255;

/// Some of the buckets at one depth, by ascending number.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Buckets {
    pub depth: u32,
    pub numbers: Vec<u64>,
}

impl Buckets {
    pub fn spans(&self) -> Vec<Span> {
        self.numbers.iter().map(|number| Span::bucket(self.depth, *number)).collect()
    }

    fn encode(&self, hashing: Hashing, out: &mut Vec<u8>) {
        out.extend_from_slice(&hashing.salt.to_le_bytes());
        out.extend_from_slice(&[hashing.width as u8, self.depth as u8]);
        put_varint(out, self.numbers.len() as u64);
        let mut next = 0;
        for number in &self.numbers {
            put_varint(out, number - next);
            next = number.wrapping_add(1);
        }
    }

    fn decode(input: &mut Reader<'_>) -> Result<(Hashing, Self), Malformed> {
        let hashing = Hashing { salt: u32::from_le_bytes(input.array()?), width: input.byte()?.into() };
        let (depth, count) = (u32::from(input.byte()?), input.count(1)?);
        if !(1..=8).contains(&hashing.width) || depth > 64 || count > MOST_RANGES {
            return Err(Malformed("comparison past its limits"));
        }
        let mut numbers = Vec::with_capacity(count);
        let mut next = 0;
        for _ in 0..count {
            next += u128::from(input.varint()?);
            if next >> depth != 0 {
                return Err(Malformed("no such bucket"));
            }
            numbers.push(next as u64);
            next += 1;
        }
        Ok((hashing, Self { depth, numbers }))
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Ask {
    /// The fingerprints of each bucket's `1 << split` children.
    Sums { hashing: Hashing, buckets: Buckets, split: u32 },
    /// A batch of the entries whose hashes are not among the device's, which are given for each bucket.
    Missing { hashing: Hashing, buckets: Buckets, hashes: Vec<Vec<u64>> },
    /// A batch of every entry, with its root. Before it comes one more than the prefix to go on from in the next span,
    /// less that span's first, or 0 for a span not begun.
    List(Vec<Span>),
}

impl Ask {
    /// How many buckets or spans it is about.
    pub fn ranges(&self) -> usize {
        match self {
            Self::Sums { buckets, .. } | Self::Missing { buckets, .. } => buckets.numbers.len(),
            Self::List(spans) => spans.len(),
        }
    }

    /// Keeps the first `count` ranges, and returns an ask for the others.
    pub fn split_off(&mut self, count: usize) -> Self {
        let rest = |buckets: &mut Buckets| Buckets { depth: buckets.depth, numbers: buckets.numbers.split_off(count) };
        match self {
            Self::Sums { hashing, buckets, split } => {
                Self::Sums { hashing: *hashing, buckets: rest(buckets), split: *split }
            }
            Self::Missing { hashing, buckets, hashes } => {
                Self::Missing { hashing: *hashing, buckets: rest(buckets), hashes: hashes.split_off(count) }
            }
            Self::List(spans) => Self::List(spans.split_off(count)),
        }
    }

    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        match self {
            Self::Sums { hashing, buckets, split } => {
                out.push(0);
                buckets.encode(*hashing, &mut out);
                out.push(*split as u8);
            }
            Self::Missing { hashing, buckets, hashes } => {
                out.push(1);
                buckets.encode(*hashing, &mut out);
                for hashes in hashes {
                    out.push(hashes.len() as u8);
                    for hash in hashes {
                        hashing.put(&mut out, *hash);
                    }
                }
            }
            Self::List(spans) => {
                out.push(2);
                for span in spans {
                    out.extend_from_slice(&span.first.to_be_bytes());
                    put_varint(&mut out, span.last - span.first);
                }
            }
        }
        out.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Reader::new(bytes);
        let ask = match input.byte()? {
            0 => {
                let (hashing, buckets) = Buckets::decode(input)?;
                let split = u32::from(input.byte()?);
                if split > MOST_CHILD_BITS
                    || buckets.depth + split > 64
                    || buckets.numbers.len() << split > 1 << MOST_CHILD_BITS
                {
                    return Err(Malformed("too many fingerprints asked for"));
                }
                Self::Sums { hashing, buckets, split }
            }
            1 => {
                let (hashing, buckets) = Buckets::decode(input)?;
                let hashes = buckets.numbers.iter().map(|_| {
                    let count = usize::from(input.byte()?);
                    Ok(hashing.read(input.slice(count * hashing.width)?).collect())
                });
                let hashes = hashes.collect::<Result<_, Malformed>>()?;
                Self::Missing { hashing, buckets, hashes }
            }
            2 => {
                let mut spans: Vec<Span> = Vec::new();
                while !input.is_empty() && spans.len() < MOST_RANGES {
                    let first = u64::from_be_bytes(input.array()?);
                    let last = first
                        .checked_add(input.varint()?)
                        .filter(|_| spans.last().is_none_or(|span| span.last < first));
                    spans.push(Span { first, last: last.ok_or(Malformed("spans out of order"))? });
                }
                Self::List(spans)
            }
            _ => return Err(Malformed("unknown step of a comparison")),
        };
        if input.is_empty() { Ok(ask) } else { Err(Malformed("comparison past its limits")) }
    }
}
