//! Where the feed's bytes go, by field, for a device that returns after a minute and for one in step.
//!
//! `cargo run --release -p instep-fleet --example bytes -- workloads/headline-json.toml [AUTHORS]` makes two minutes of the
//! first space's changes, and encodes the second minute in pieces like the feed's. Frames and TLS are left out.
//! Given files that end in `.jsonl`, it does the same with each one's lines as the payloads of a type.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use instep_fleet::plan::{Plan, Rng, workload::Workload};
use instep_model::{
    Body, Change, ChangeId, DeviceId, Heads, Kind, Nonce, Payload, Signature, SpaceId, TreeId, TypeName, codec::Reader,
    limits::INLINE_PAYLOAD_BYTES,
};
use instep_wire::{BatchReader, BatchWriter, Codebook, Effort, Parents, Told, TreeRef};
use rand::{Rng as _, SeedableRng};
use rand_distr::Zipf;

const SECONDS: usize = 60;
const FLUSHES_PER_S: usize = 17;
/// The changes in a piece of a catch-up, and those that a codebook is learned from.
const CONTENT_PIECE: usize = 700;
const HEADS_PIECE: usize = 2800;
const SAMPLE: usize = 8192;
/// A batch's sections, and what follows them.
const FIELDS: [&str; 7] = ["hashes", "tags", "authors", "times", "sizes", "payloads", "bare stubs"];

/// A change, with its root's nonce if it is a first one.
type Made = (Change, Option<Nonce>);

#[derive(Default)]
struct Tally {
    fields: [usize; FIELDS.len()],
    codebooks: usize,
    /// Of the hashes and bare stubs, what cannot be less: signatures, nonces and heads.
    fixed: usize,
    writing: Duration,
    reading: Duration,
}

impl Tally {
    fn add(&mut self, batch: &Bytes) -> Result<()> {
        let input = &mut Reader::new(batch);
        if input.byte()? != 0 {
            input.slice(4)?;
        }
        let mut left = batch.len();
        for field in &mut self.fields[..FIELDS.len() - 1] {
            let flagged = input.varint()?;
            let stored = if flagged & 1 == 1 { input.varint()? } else { flagged >> 1 };
            input.slice(stored as usize)?;
            *field += std::mem::replace(&mut left, input.rest().len()) - left;
        }
        self.fields[FIELDS.len() - 1] += left;
        Ok(())
    }

    fn content(
        &mut self,
        pieces: std::slice::Chunks<'_, Made>,
        codebook: Option<&Arc<Codebook>>,
        effort: Effort,
    ) -> Result<()> {
        let (ty, sent) = (TypeName::new("any")?, codebook.and_then(|it| Codebook::brought_by(&it.send_with(&[]))));
        for piece in pieces {
            let (began, mut batch) = (Instant::now(), BatchWriter::with_codebook(codebook.cloned()));
            for (change, nonce) in piece {
                batch.fed(change, nonce.as_ref().map_or(Parents::Hinted, Parents::Root), false, &Told::Alone);
                self.fixed += 64 + nonce.map_or(0, |nonce| nonce.len());
            }
            let (batch, written) = (batch.finish_with(effort), Instant::now());
            let items = BatchReader::with_codebook(&batch, SpaceId([1; 32]), &ty, sent.as_ref())?;
            let items = items.collect::<Result<Vec<_>, _>>()?;
            self.writing += written - began;
            self.reading += written.elapsed();
            let read = items.iter().filter_map(|item| item.body()).map(|body| (body.author, &body.payload));
            ensure!(read.eq(piece.iter().map(|(change, _)| (change.author, &change.payload))), "a change was altered");
            self.add(&batch)?;
        }
        Ok(())
    }

    fn heads(&mut self, changes: &[Made], writer: impl Fn() -> BatchWriter) -> Result<()> {
        let trees = Vec::from_iter(BTreeMap::from_iter(changes.iter().map(|made| (made.0.tree(), made))).into_values());
        for piece in trees.chunks(HEADS_PIECE) {
            let mut batch = writer();
            for (change, nonce) in piece {
                match nonce {
                    Some(nonce) => batch.root(&change.author, nonce, &Heads::one(change.id())),
                    None => batch.heads(TreeRef::Prefix(change.tree().prefix()), &Heads::one(change.id())),
                }
                self.fixed += 32 + nonce.map_or(0, |nonce| nonce.len());
            }
            self.add(&batch.finish())?;
        }
        Ok(())
    }

    fn print(&self, name: &str, seconds: usize) {
        let total = self.fields.iter().sum::<usize>() + self.codebooks;
        let row = self.fields.into_iter().chain([self.codebooks, total, self.fixed]);
        let row = String::from_iter(row.map(|bytes| format!("{:11.1}", bytes as f64 / 1000.0 / seconds as f64)));
        println!("{name:24}{row}{:9}{:9}", self.writing.as_millis(), self.reading.as_millis());
    }
}

/// One type's changes, of which the first half is only learned from.
struct Type {
    changes: Vec<Made>,
    /// Its number of trees, if it is skipped.
    skipped_trees: Option<u64>,
}

fn measure(types: &[Type], flush: impl Fn(usize) -> usize, seconds: usize) -> Result<()> {
    let mut tallies: [Tally; 4] = Default::default();
    for Type { changes, skipped_trees } in types.iter().filter(|ty| ty.changes.len() > 1) {
        let (old, new) = changes.split_at(changes.len() / 2);
        let sample = old[old.len().saturating_sub(SAMPLE)..].iter().filter_map(|(change, _)| match &change.payload {
            Payload::Inline(bytes) => Some((change.author, &bytes[..])),
            Payload::Large { .. } => None,
        });
        let codebook = skipped_trees.is_none().then(|| Arc::new(Codebook::train(sample)));
        for ([back, in_step], codebook) in tallies.as_chunks_mut().0.iter_mut().zip([None, codebook.as_ref()]) {
            back.codebooks += codebook.map_or(0, |codebook| codebook.len_bytes());
            let Some(trees) = *skipped_trees else {
                back.content(new.chunks(CONTENT_PIECE), codebook, Effort::Thorough)?;
                in_step.content(new.chunks(flush(new.len())), codebook, Effort::Quick)?;
                continue;
            };
            back.heads(new, || BatchWriter::with_brief_names(trees))?;
            new.chunks(new.len().div_ceil(SECONDS)).try_for_each(|beat| in_step.heads(beat, BatchWriter::default))?;
        }
    }
    for (tally, name) in [(0, "a return"), (2, "  with codebooks"), (1, "in step"), (3, "  with codebooks")] {
        tallies[tally].print(name, if tally % 2 == 0 { 1 } else { seconds });
    }
    Ok(())
}

fn make(
    tree: TreeId,
    is_first: bool,
    author: DeviceId,
    time_ms: u64,
    (kind, bytes): (Kind, Bytes),
    rng: &mut Rng,
) -> Result<Made> {
    let parents = Heads::one(if is_first { tree.as_change() } else { ChangeId(rng.random()) });
    let (payload, signature) = (Payload::Inline(bytes), Signature(std::array::from_fn(|_| rng.random())));
    let body = Body { parents, author, time_ms: 1_767_225_600_000 + time_ms, kind, mark: None, payload, signature };
    Ok((Change::new(tree, body)?, is_first.then(|| rng.random())))
}

fn workload_types(path: &Path, authors: usize, rng: &mut Rng) -> Result<Vec<Type>> {
    let plan = Plan::new(Workload::read(path)?)?;
    let (tables, space) = (&plan.workload.types, &plan.workload.spaces[0]);
    let selected = plan.devices.last().context("the workload has no devices")?.types;
    let authors = Vec::from_iter((0..authors).map(|_| DeviceId(rng.random())));
    let per_weight = space.changes_per_s / tables.iter().map(|table| table.writes).sum::<f64>();
    let ty = |(kind, objects): (usize, &u64)| {
        let (per_s, zipf) = (tables[kind].writes * per_weight, Zipf::new((*objects).max(1) as f64, space.zipf)?);
        let change = |at| {
            let is_first = rng.random_bool(tables[kind].creates);
            let number = if is_first { rng.random() } else { (kind as u64) << 40 | rng.sample(zipf) as u64 };
            let tree = TreeId(blake3::hash(&number.to_le_bytes()).into());
            let mut payload = if selected.has(kind) { plan.payload(kind, rng) } else { (Kind::Opaque, Bytes::new()) };
            payload.1.truncate(INLINE_PAYLOAD_BYTES);
            let time_ms = ((at as f64 + rng.random::<f64>()) * 1000.0 / per_s) as u64;
            make(tree, is_first, authors[rng.random_range(0..authors.len())], time_ms, payload, rng)
        };
        let changes = (0..(2.0 * per_s) as usize * SECONDS).map(change).collect::<Result<_>>()?;
        Ok(Type { changes, skipped_trees: (!selected.has(kind)).then_some(*objects) })
    };
    plan.spaces[0].objects.iter().enumerate().map(ty).collect()
}

fn main() -> Result<()> {
    let (arguments, rng) = (Vec::from_iter(std::env::args().skip(1)), &mut Rng::seed_from_u64(1));
    let columns = FIELDS.into_iter().chain(["codebooks", "all", "fixed"]).map(|name| format!("{name:>11}"));
    println!("{:24}{} write ms  read ms", "KB, or KB/s in step", String::from_iter(columns));
    let first = arguments.first().context("name a workload, or files of JSON Lines")?;
    if !first.ends_with(".jsonl") {
        let types = workload_types(first.as_ref(), arguments.get(1).map_or(Ok(1), |authors| authors.parse())?, rng)?;
        return measure(&types, |changes| changes.div_ceil(SECONDS * FLUSHES_PER_S), SECONDS);
    }
    for file in &arguments {
        println!("{file}, in step with ten lines at a time, in KB");
        let text = Bytes::from(std::fs::read(file)?);
        let lines = text.split(|byte| *byte == b'\n').filter(|line| (1..=INLINE_PAYLOAD_BYTES).contains(&line.len()));
        let change =
            |line| make(TreeId(rng.random()), false, DeviceId([1; 32]), 0, (Kind::Patch, text.slice_ref(line)), rng);
        measure(&[Type { changes: lines.map(change).collect::<Result<_>>()?, skipped_trees: None }], |_| 10, 1)?;
    }
    Ok(())
}
