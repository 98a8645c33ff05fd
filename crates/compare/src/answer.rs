//! The node's half: each ask is answered from the index as it is now, with a bounded amount of work.

use std::ops::ControlFlow;

use bytes::Bytes;
use instep_model::{Heads, Prefix, TreeId, codec::put_varint};
use instep_store::Result;
use instep_wire::{BatchWriter, TreeRef};

use crate::{
    Error, Rooted,
    ask::{Ask, Buckets},
    fan_out::SLICE_ENTRIES,
    ranges::{Hashing, Span, bucket_of, scan_spans},
};

/// The most entries hashed for one answer.
const MOST_SCANNED: u64 = 2 * SLICE_ENTRIES;
/// The most entries looked at for one `Missing`, and so the most that it can return.
const MOST_CANDIDATES: usize = 16 << 10;
/// A batch ends at the first chance after this size.
const BATCH_BYTES: usize = 128 << 10;

/// Answers one ask of a [`crate::Comparison`].
pub fn answer(index: &impl Rooted, ask: &[u8]) -> Result<Bytes, Error> {
    let mut out = Vec::new();
    match Ask::decode(ask)? {
        Ask::Sums { hashing, buckets, split } => sums(index, hashing, &buckets, split, &mut out)?,
        Ask::Missing { hashing, buckets, hashes } => missing(index, hashing, &buckets, &hashes, &mut out)?,
        Ask::List(spans) => list(index, &spans, &mut out)?,
    }
    Ok(out.into())
}

fn sums(index: &impl Rooted, hashing: Hashing, buckets: &Buckets, split: u32, out: &mut Vec<u8>) -> Result<()> {
    let mut sums = vec![0u64; buckets.numbers.len() << split];
    let (mut done, mut scanned) = (buckets.numbers.len(), 0);
    scan_spans(index, &buckets.spans(), |at, tree, heads| {
        let sum = &mut sums[child(at, tree, buckets.depth, split)];
        *sum = sum.wrapping_add(hashing.entry(tree, heads));
        scanned += 1;
        if scanned <= MOST_SCANNED {
            return ControlFlow::Continue(());
        }
        done = at;
        ControlFlow::Break(())
    })?;
    put_varint(out, done as u64);
    for sum in &sums[..done << split] {
        hashing.put(out, *sum);
    }
    Ok(())
}

/// Where the fingerprint that covers `tree` stands in an answer, given the place of its bucket in the ask.
pub(crate) fn child(at: usize, tree: &TreeId, depth: u32, split: u32) -> usize {
    at << split | (bucket_of(tree, depth + split) & ((1 << split) - 1)) as usize
}

fn missing(
    index: &impl Rooted,
    hashing: Hashing,
    buckets: &Buckets,
    hashes: &[Vec<u64>],
    out: &mut Vec<u8>,
) -> Result<()> {
    let mut entries: Vec<(usize, TreeId, Heads)> = Vec::new();
    let mut done = buckets.numbers.len();
    scan_spans(index, &buckets.spans(), |at, tree, heads| {
        if entries.len() == MOST_CANDIDATES {
            done = at;
            return ControlFlow::Break(());
        }
        entries.push((at, *tree, heads.clone()));
        ControlFlow::Continue(())
    })?;
    let mut batch = BatchWriter::default();
    let mut root_of = index.roots();
    for bucket in entries.chunk_by(|a, b| a.0 == b.0) {
        let at = bucket[0].0;
        if at >= done || batch.len() >= BATCH_BYTES {
            done = done.min(at);
            break;
        }
        // With as many trees on both sides, the device very likely has them all. If not, the next pass lists them.
        let by_prefix = bucket.len() == hashes[at].len() && bucket.is_sorted_by(|a, b| a.1.prefix() < b.1.prefix());
        for (_, tree, heads) in bucket {
            if hashes[at].contains(&hashing.short(hashing.entry(tree, heads))) {
                continue;
            }
            if by_prefix {
                batch.heads(TreeRef::Prefix(tree.prefix()), heads);
            } else if let Some(root) = root_of(*tree)? {
                batch.root(&root.author, &root.nonce, heads);
            }
        }
    }
    put_varint(out, done as u64);
    out.extend_from_slice(&batch.finish());
    Ok(())
}

fn list(index: &impl Rooted, spans: &[Span], out: &mut Vec<u8>) -> Result<()> {
    let mut batch = BatchWriter::default();
    let (mut done, mut resume) = (0, 0);
    while let Some(span) = spans.get(done).filter(|_| resume == 0 && batch.len() < BATCH_BYTES) {
        let mut previous = None;
        index.scan_with_roots(Prefix(span.first), |tree, heads, root| {
            let prefix = tree.prefix().0;
            if prefix > span.last {
                return ControlFlow::Break(());
            }
            // Trees that share a prefix stay together, since a span cannot end between them.
            if batch.len() >= BATCH_BYTES && previous != Some(prefix) {
                resume = (prefix - span.first).saturating_add(1);
                return ControlFlow::Break(());
            }
            previous = Some(prefix);
            batch.root(&root.author, &root.nonce, heads);
            ControlFlow::Continue(())
        })?;
        done += usize::from(resume == 0);
    }
    put_varint(out, done as u64);
    put_varint(out, resume);
    out.extend_from_slice(&batch.finish());
    Ok(())
}
