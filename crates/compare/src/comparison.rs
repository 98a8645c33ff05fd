//! The device's half: one pass over one type.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::ControlFlow,
};

use bytes::Bytes;
use instep_model::{Prefix, TreeId, codec::Reader};
use instep_wire::{BatchReader, Item, Malformed, TreeRef};

use crate::{
    Error, Index,
    answer::child,
    ask::{Ask, Buckets, MOST_CHILD_BITS, MOST_HASHES, MOST_RANGES},
    fan_out::{Density, LEAF_ENTRIES, SLICE_ENTRIES},
    ranges::{Hashing, Span, scan_spans},
};

/// The most asks in flight.
const WINDOW_ASKS: usize = 64;
/// No further ask goes out while answers of about this size are awaited.
const WINDOW_BYTES: usize = 768 << 10;
/// About what an entry takes in an answer.
const ENTRY_BYTES: usize = 50;
/// Listing is asked for in pieces of at most about this many entries, which fit one answer.
const LISTING_ENTRIES: u64 = 2048;
/// From this pass on, fingerprints are not trusted at all.
const LISTING_PASS: u32 = 3;

/// Names an ask within its comparison.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AskId(u64);

/// What one answer says to do to the device's index, before it takes in the next frame.
#[derive(Debug, Default)]
pub struct Repairs {
    /// Roots and heads, to be applied like a feed's.
    pub items: Vec<Item>,
    /// Trees that the node does not have.
    pub remove: Vec<TreeId>,
}

/// One pass of comparing a type with a node's.
///
/// Pass 0 is the cheapest, and finds no tree that only the device has. Passes 1 and 2 use longer fingerprints and list
/// each small range that differs. Later ones list everything, so the digests must agree after pass 3 at the latest.
/// Slices in which the device has little are listed in any pass, so a join resumes with nothing stored but the index.
#[derive(Debug)]
pub struct Comparison {
    pass: u32,
    hashing: Hashing,
    node_trees: u64,
    slice_depth: u32,
    next_slice: u64,
    density: Density,
    queued: VecDeque<Ask>,
    in_flight: BTreeMap<AskId, Ask>,
    asked: u64,
}

impl Comparison {
    /// Starts pass number `pass`, from 0, against a node with `node_trees` trees. `salt` is random.
    pub fn new(node_trees: u64, pass: u32, salt: u64) -> Self {
        Self {
            pass,
            hashing: Hashing { salt: salt as u32, width: 2 << pass.min(2) },
            node_trees,
            slice_depth: depth_for(node_trees, SLICE_ENTRIES),
            next_slice: 0,
            density: Density::default(),
            queued: VecDeque::new(),
            in_flight: BTreeMap::new(),
            asked: 0,
        }
    }

    /// Whether the pass is over. If the digest still differs from the node's last state, start the next.
    pub fn is_done(&self) -> bool {
        self.next_slice >> self.slice_depth != 0 && self.queued.is_empty() && self.in_flight.is_empty()
    }

    /// The next ask to send, if there is one and the window has room.
    pub fn next_ask(&mut self, index: &impl Index) -> Result<Option<(AskId, Bytes)>, Error> {
        let awaited_bytes: usize = self.in_flight.values().map(|ask| self.answer_bytes(ask)).sum();
        if self.in_flight.len() >= WINDOW_ASKS || awaited_bytes >= WINDOW_BYTES {
            return Ok(None);
        }
        if self.queued.is_empty() && self.next_slice >> self.slice_depth == 0 {
            self.begin_slice(index)?;
        }
        Ok(self.queued.pop_front().map(|ask| {
            let (id, bytes) = (AskId(self.asked), ask.encode());
            self.asked += 1;
            self.in_flight.insert(id, ask);
            (id, bytes)
        }))
    }

    /// Puts back an ask that the node will not answer.
    pub fn retry(&mut self, id: AskId) {
        if let Some(ask) = self.in_flight.remove(&id) {
            self.queued.push_front(ask);
        }
    }

    /// The first and last prefix that [`Comparison::answered`] looks at for this ask, if it is in flight.
    pub fn range(&self, id: AskId) -> Option<(Prefix, Prefix)> {
        let spans = match self.in_flight.get(&id)? {
            Ask::Sums { buckets, .. } | Ask::Missing { buckets, .. } => &buckets.spans(),
            Ask::List(spans) => spans,
        };
        Some((Prefix(spans.first()?.first), Prefix(spans.last()?.last)))
    }

    /// Takes in an answer. `index` must hold all that came before it in the stream.
    pub fn answered(&mut self, index: &impl Index, id: AskId, answer: &Bytes) -> Result<Repairs, Error> {
        let mut ask = self.in_flight.remove(&id).ok_or(Malformed("an answer to nothing"))?;
        let input = &mut Reader::sharing(answer);
        let done = usize::try_from(input.varint()?).ok().filter(|done| *done <= ask.ranges());
        let done = done.ok_or(Malformed("more answered than asked"))?;
        let mut rest = ask.split_off(done);
        let repairs = match (ask, &mut rest) {
            (Ask::List(mut spans), Ask::List(rest)) => {
                if let (Some(listed @ 1..), Some(span)) = (input.varint()?.checked_sub(1), rest.first_mut()) {
                    let first = span.first.checked_add(listed).filter(|first| *first <= span.last);
                    let first = first.ok_or(Malformed("listing past its span"))?;
                    spans.push(Span { first: std::mem::replace(&mut span.first, first), last: first - 1 });
                }
                listed(index, &spans, items(index, input)?)?
            }
            (_, Ask::Sums { buckets, .. } | Ask::Missing { buckets, .. }) if done == 0 => {
                // The first bucket alone is too full for this kind of ask.
                self.queued.push_back(Ask::List(vec![Span::bucket(buckets.depth, buckets.numbers[0])]));
                rest = rest.split_off(1);
                Repairs::default()
            }
            (Ask::Sums { buckets, split, .. }, _) => {
                let sums = input.slice((done << split) * self.hashing.width)?;
                self.descend(index, &buckets, split, sums)?;
                Repairs::default()
            }
            _ => Repairs { items: items(index, input)?, remove: Vec::new() },
        };
        if rest.ranges() > 0 {
            self.queued.push_front(rest);
        }
        Ok(repairs)
    }

    /// A guess at the size of the answer to `ask`.
    fn answer_bytes(&self, ask: &Ask) -> usize {
        match ask {
            Ask::Sums { split, .. } => (ask.ranges() << split) * self.hashing.width,
            Ask::Missing { .. } => ask.ranges() * ENTRY_BYTES,
            Ask::List(spans) => {
                let prefixes: f64 = spans.iter().map(|span| (span.last - span.first) as f64).sum();
                (prefixes * self.entries_at(64)).min(2.0 * LISTING_ENTRIES as f64) as usize * ENTRY_BYTES
            }
        }
    }

    /// How many entries the node has in a bucket at `depth`, on average.
    fn entries_at(&self, depth: u32) -> f64 {
        self.node_trees as f64 / f64::from(depth).exp2()
    }

    fn begin_slice(&mut self, index: &impl Index) -> Result<(), Error> {
        let (depth, number) = (self.slice_depth, self.next_slice);
        let entries = self.entries_at(depth);
        if self.pass >= LISTING_PASS || entries <= LEAF_ENTRIES || self.has_little(index, depth, number)? {
            let split = depth_for(entries as u64, LISTING_ENTRIES);
            let pieces = (0..1 << split).map(|piece| Span::bucket(depth + split, number << split | piece));
            self.queued.extend(pieces.map(|span| Ask::List(vec![span])));
        } else {
            // A type of one slice is known to differ: its digest did.
            let split =
                if depth == 0 { self.density.split_differing(entries) } else { self.density.split_unseen(entries) };
            self.queued.push_back(Ask::Sums {
                hashing: self.hashing,
                buckets: Buckets { depth, numbers: vec![number] },
                split,
            });
        }
        self.next_slice += 1;
        Ok(())
    }

    /// Whether the device has under a quarter of what the node should have in a bucket.
    fn has_little(&self, index: &impl Index, depth: u32, number: u64) -> Result<bool, Error> {
        if index.trees() >= self.node_trees - self.node_trees / 8 {
            return Ok(false);
        }
        let mut wanted = (self.entries_at(depth) / 4.0).ceil() as u64;
        scan_spans(index, &[Span::bucket(depth, number)], |_, _, _| {
            wanted -= 1;
            if wanted == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(wanted > 0)
    }

    /// Compares the node's `sums` for the children of `buckets` with the device's, and queues asks about those that differ.
    fn descend(&mut self, index: &impl Index, buckets: &Buckets, split: u32, sums: &[u8]) -> Result<(), Error> {
        let (hashing, depth) = (self.hashing, buckets.depth + split);
        let entries = self.entries_at(depth);
        let leaves = entries <= LEAF_ENTRIES;
        let mut own = vec![0u64; buckets.numbers.len() << split];
        let mut hashes: Vec<(usize, u64)> = Vec::new();
        scan_spans(index, &buckets.spans(), |at, tree, heads| {
            let (child, hash) = (child(at, tree, buckets.depth, split), hashing.entry(tree, heads));
            own[child] = own[child].wrapping_add(hash);
            if leaves && self.pass == 0 {
                hashes.push((child, hashing.short(hash)));
            }
            ControlFlow::Continue(())
        })?;
        let pairs = hashing.read(sums).zip(&own).enumerate();
        let differing: Vec<usize> =
            pairs.filter(|(_, (theirs, own))| *theirs != hashing.short(**own)).map(|(child, _)| child).collect();
        let number = |child: &usize| buckets.numbers[child >> split] << split | (*child as u64 & ((1 << split) - 1));

        let density = Density::observed(differing.len(), own.len(), entries);
        if buckets.depth == self.slice_depth {
            self.density = density;
        }
        let split = density.split_differing(entries).min(64 - depth);
        let per_ask = if leaves { MOST_RANGES } else { MOST_RANGES.min(1 << (MOST_CHILD_BITS - split)) };
        for children in differing.chunks(per_ask) {
            let buckets = Buckets { depth, numbers: children.iter().map(number).collect() };
            self.queued.push_back(if !leaves {
                Ask::Sums { hashing, buckets, split }
            } else if self.pass == 0 {
                let of = |child: &usize| {
                    let from = &hashes[hashes.partition_point(|(other, _)| other < child)..];
                    from.iter()
                        .take_while(|(other, _)| other == child)
                        .map(|(_, hash)| *hash)
                        .take(MOST_HASHES)
                        .collect()
                };
                Ask::Missing { hashing, buckets, hashes: children.iter().map(of).collect() }
            } else {
                Ask::List(buckets.spans())
            });
        }
        Ok(())
    }
}

/// The least depth at which buckets of `trees` trees hold at most `entries` on average.
fn depth_for(trees: u64, entries: u64) -> u32 {
    trees.div_ceil(entries).next_power_of_two().ilog2()
}

fn items(index: &impl Index, input: &mut Reader<'_>) -> Result<Vec<Item>, Malformed> {
    let batch = input.bytes(input.rest().len())?;
    BatchReader::new(&batch, index.space(), index.ty())?.collect()
}

/// The repairs that make `spans` hold exactly `items`.
fn listed(index: &impl Index, spans: &[Span], items: Vec<Item>) -> Result<Repairs, Error> {
    let mut own = BTreeSet::new();
    scan_spans(index, spans, |_, tree, _| {
        own.insert(*tree);
        ControlFlow::Continue(())
    })?;
    for item in &items {
        if let TreeRef::Id(tree) = item.tree {
            own.remove(&tree);
        }
    }
    Ok(Repairs { items, remove: own.into_iter().collect() })
}
