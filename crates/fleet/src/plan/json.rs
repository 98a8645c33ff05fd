//! Payloads as users write them: JSON merge patches of an exact size.
//!
//! Each type has its own field names. Some fields are terse (a status, a time, a reading) and some are free (prose, an
//! id). Sizes differ widely between types, so each type gets the share of free fields at which it shrinks as the
//! workload format says. Nothing else here knows of a compressor.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::LazyLock;

use rand::distr::Alphanumeric;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng as _, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;

use super::Rng;
use super::objects::log_uniform;

/// The most bytes that a payload has as JSON.
pub const MOST_BYTES: u64 = 16 << 10;
/// Shrinking is measured on this many bytes of one type's consecutive payloads.
pub const BLOCK_BYTES: usize = 64_000;
/// The middle of the range that the format allows, which is 2.5 to 3.
const RATIO: f64 = 2.75;
const WORDS: usize = 8_000;
/// A status is one of this many words.
const STATUSES: usize = 6;
/// An object with more room than this puts the rest in a list of smaller ones.
const FLAT_BYTES: usize = 420;
const ITEM_BYTES: std::ops::Range<usize> = 80..300;

const TERSE: [Value; 3] = [Value::Status, Value::Time, Value::Decimal];
const FREE: [Value; 3] = [Value::Prose, Value::Id, Value::Prose];
const FIELDS_OF_EACH: usize = 15;

/// Made-up words that can be pronounced, the short ones being the common ones, and their Zipf weights.
static LEXICON: LazyLock<(Vec<String>, WeightedAliasIndex<f32>)> = LazyLock::new(|| {
    let onsets: Vec<_> =
        "b c d f g h j k l m n p r s t v w br ch cl cr dr fl gr pl pr sh sp st th tr".split(' ').collect();
    let vowels: Vec<_> = "a e i o u a e i o ea ou ai".split(' ').collect();
    let codas: Vec<_> = ",,,,d,l,n,r,s,t,ng,nt,ck".split(',').collect();
    let (mut rng, mut seen, mut words) = (Rng::seed_from_u64(0), BTreeSet::new(), Vec::new());
    while words.len() < WORDS {
        let syllables = rng.random_range(1..=(words.len() + 1).ilog10().clamp(1, 3));
        let parts = (0..syllables).flat_map(|_| [&onsets, &vowels, &codas]);
        let word: String = parts.filter_map(|part| part.choose(&mut rng).copied()).collect();
        if seen.insert(word.clone()) {
            words.push(word);
        }
    }
    let weights = (1..=WORDS).map(|rank| 1.0 / rank as f32).collect();
    (words, WeightedAliasIndex::new(weights).expect("the weights are positive"))
});

fn word(rng: &mut Rng) -> &'static str {
    &LEXICON.0[rng.sample(&LEXICON.1)]
}

/// What zstd makes of `block` at level 3.
pub fn shrunk_bytes(block: &[u8]) -> usize {
    zstd::bulk::compress(block, 3).expect("compressing in memory does not fail").len()
}

#[derive(Clone, Copy)]
enum Value {
    Status,
    Time,
    Decimal,
    Prose,
    Id,
}

struct Field {
    name: String,
    value: Value,
    statuses: Vec<&'static str>,
}

/// The fields of one type.
pub struct Schema {
    terse: Vec<Field>,
    free: Vec<Field>,
    /// The names of the list of smaller objects, and of the text and the id that take up an object's last bytes.
    closing: [String; 3],
    free_share: f64,
}

impl Schema {
    /// A schema for payloads whose sizes are log-uniform in `bytes`.
    pub fn new(bytes: [u64; 2], rng: &mut Rng) -> Self {
        let mut names: Vec<_> = LEXICON.0.iter().map(String::as_str).filter(|word| word.len() <= 6).collect();
        names.shuffle(rng);
        let mut name = || names.pop().expect("there are enough short words");
        let mut fields = |values: [Value; 3]| {
            let field = |value| Field {
                name: format!("{}_{}", name(), name()),
                value,
                statuses: (0..STATUSES).map(|_| word(rng)).collect(),
            };
            values.into_iter().cycle().take(FIELDS_OF_EACH).map(field).collect()
        };
        let (terse, free) = (fields(TERSE), fields(FREE));
        let mut schema = Self { terse, free, closing: [(); 3].map(|()| name().into()), free_share: 0.5 };
        for halving in 2..10 {
            let step = 0.5f64.powi(halving);
            schema.free_share += if schema.ratio(bytes, &mut rng.clone()) > RATIO { step } else { -step };
        }
        schema
    }

    fn ratio(&self, bytes: [u64; 2], rng: &mut Rng) -> f64 {
        let mut sample = Vec::new();
        while sample.len() < 4 * BLOCK_BYTES {
            self.object(log_uniform(bytes.map(|bytes| bytes.clamp(2, MOST_BYTES)), rng) as usize, &mut sample, rng);
        }
        (4 * BLOCK_BYTES) as f64 / sample.chunks_exact(BLOCK_BYTES).map(shrunk_bytes).sum::<usize>() as f64
    }

    /// Appends an object of exactly `bytes` bytes, which must be at least 2.
    pub fn object(&self, bytes: usize, out: &mut Vec<u8>, rng: &mut Rng) {
        let (start, end) = (out.len(), out.len() + bytes - 1);
        out.push(b'{');
        // Fields keep their order, as a program writes them, and a patch leaves some out.
        let (mut terse, mut free) = (self.terse.iter(), self.free.iter());
        while bytes <= FLAT_BYTES || out.len() < start + ITEM_BYTES.start {
            let fields = if rng.random_bool(self.free_share) { &mut free } else { &mut terse };
            let Some(field) = fields.nth(usize::from(rng.random_ratio(1, 4))) else { break };
            let before = out.len();
            field.write(out, rng);
            if out.len() == end {
                return out.push(b'}');
            }
            out.push(b',');
            if out.len() + self.closing_bytes() > end {
                out.truncate(before);
                break;
            }
        }
        if bytes > FLAT_BYTES {
            self.list(end, out, rng);
        } else {
            self.close(end, out, rng);
        }
        out.push(b'}');
    }

    /// The least that the last field takes.
    fn closing_bytes(&self) -> usize {
        self.closing[1].len().max(self.closing[2].len()) + r#""":"x""#.len()
    }

    fn list(&self, end: usize, out: &mut Vec<u8>, rng: &mut Rng) {
        key(&self.closing[0], out);
        out.push(b'[');
        while end - out.len() > FLAT_BYTES {
            self.object(rng.random_range(ITEM_BYTES), out, rng);
            out.push(b',');
        }
        self.object(end - out.len() - 1, out, rng);
        out.push(b']');
    }

    /// Fills up to `end` with a text or an id that is cut to fit.
    fn close(&self, end: usize, out: &mut Vec<u8>, rng: &mut Rng) {
        let Some(room) = (end - out.len()).checked_sub(r#""":"""#.len()) else { return out.resize(end, b' ') };
        let is_id = room < 40 && rng.random_bool(self.free_share);
        let name = &self.closing[1 + usize::from(is_id)];
        key(&name[..name.len().min(room.div_ceil(5))], out);
        out.push(b'"');
        while out.len() < end {
            if is_id {
                out.push(rng.sample(Alphanumeric));
            } else {
                out.extend_from_slice(word(rng).as_bytes());
                out.push(b' ');
            }
        }
        out.truncate(end - 1);
        out.push(b'"');
    }
}

fn key(name: &str, out: &mut Vec<u8>) {
    for part in ["\"", name, "\":"] {
        out.extend_from_slice(part.as_bytes());
    }
}

impl Field {
    fn write(&self, out: &mut Vec<u8>, rng: &mut Rng) {
        key(&self.name, out);
        let mut below = |limit: u32| rng.random_range(0..limit);
        let written = match self.value {
            Value::Status => {
                write!(out, "\"{}\"", self.statuses[below(STATUSES as u32).min(below(STATUSES as u32)) as usize])
            }
            Value::Time => {
                write!(out, "\"2026-03-{:02}T{:02}:{:02}:{:02}Z\"", 1 + below(28), below(24), below(60), below(60))
            }
            Value::Decimal => write!(out, "{}.{:02}", below(1_000), below(100)),
            Value::Id => write!(out, "\"{:016x}\"", rng.random::<u64>()),
            Value::Prose => {
                for nth in 0..rng.random_range(2..=12) {
                    out.push(if nth == 0 { b'"' } else { b' ' });
                    out.extend_from_slice(word(rng).as_bytes());
                }
                out.write_all(b"\"")
            }
        };
        written.expect("writing to memory does not fail");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_is_an_object_of_exactly_the_size_asked_for() {
        let mut rng = Rng::seed_from_u64(1);
        for range in [[2, 30], [100, 700], [800, 9_000]] {
            let schema = Schema::new(range, &mut rng);
            for bytes in (2..1_500).cycle().take(6_000).chain([MOST_BYTES as usize]) {
                let mut patch = Vec::new();
                schema.object(bytes, &mut patch, &mut rng);
                let value: serde_json::Value = serde_json::from_slice(&patch).unwrap();
                assert!(value.is_object() && patch.len() == bytes, "{bytes}: {value}");
            }
        }
    }

    #[test]
    fn payloads_of_any_size_shrink_as_the_format_says() {
        let sizes =
            [[16, 16], [24, 24], [24, 80], [0, 400], [56, 140], [100, 700], [250, 250], [800, 9_000], [16_000, 99_000]];
        for (seed, bytes) in (0..27).zip(sizes.into_iter().cycle()) {
            let mut rng = Rng::seed_from_u64(seed);
            let schema = Schema::new(bytes, &mut rng);
            let ratio = schema.ratio(bytes, &mut Rng::seed_from_u64(!seed));
            assert!((2.5..3.0).contains(&ratio), "{bytes:?} with seed {seed}: {ratio}");
        }
    }
}
