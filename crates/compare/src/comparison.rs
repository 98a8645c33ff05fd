//! The device's half: one pass over one type.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::ControlFlow,
};

use bytes::Bytes;
use instep_wire::Malformed;

use crate::{
    Awaited, Error, Index, Repairs, Sequel,
    ask::{Ask, Buckets, MOST_HASHES},
    fan_out::{Density, LEAF_ENTRIES, split_probe},
    pass::{Pass, depth_for},
    ranges::{Span, scan_spans},
};

/// The most asks in flight.
const WINDOW_ASKS: usize = 64;
/// No further ask goes out while answers of about this size are awaited.
const WINDOW_BYTES: usize = 768 << 10;
/// About what an entry takes in an answer.
const ENTRY_BYTES: usize = 50;
/// Listing is asked for in pieces of at most about this many entries, which fit one answer.
const LISTING_ENTRIES: u64 = 2048;
/// On the thinnest link, the pieces still have up to this many.
const LEAST_PIECE_ENTRIES: usize = 64;
/// An entry with more heads than this is longer than a whole piece.
const MANY_HEADS: usize = 128;

/// Names an ask within its comparison.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AskId(u64);

/// One pass of comparing a type with a node's.
///
/// Pass 0 is the cheapest, and finds no tree that only the device has. Passes 1 and 2 use longer fingerprints and list
/// each small range that differs. Later ones list everything, so the digests must agree after pass 3 at the latest.
/// Slices in which the device has little are listed in any pass, so a join resumes with nothing stored but the index.
#[derive(Debug)]
pub struct Comparison {
    pass: Pass,
    next_slice: u64,
    /// That of the slice answered last. The first slice to be compared is a probe, and the others wait for it.
    density: Option<Density>,
    queued: VecDeque<Ask>,
    in_flight: BTreeMap<AskId, Ask>,
    asked: u64,
    /// On a thin link, about the longest answer to ask for where there is a choice: a cut loses all of it.
    pub most_answer_bytes: Option<usize>,
}

impl Comparison {
    /// Starts pass number `pass`, from 0, against a node with `node_trees` trees. `salt` is random.
    pub fn new(node_trees: u64, pass: u32, salt: u64) -> Self {
        Self {
            pass: Pass::new(node_trees, pass, salt as u32),
            next_slice: 0,
            density: None,
            queued: VecDeque::new(),
            in_flight: BTreeMap::new(),
            asked: 0,
            most_answer_bytes: None,
        }
    }

    /// Whether the pass is over. If the digest still differs from the node's last state, start the next.
    pub fn is_done(&self) -> bool {
        self.next_slice >> self.pass.slice_depth != 0 && self.queued.is_empty() && self.in_flight.is_empty()
    }

    /// The next ask to send, if there is one and the window has room.
    pub fn next_ask(&mut self, index: &impl Index) -> Result<Option<(AskId, Bytes)>, Error> {
        let awaited_bytes: usize = self.in_flight.values().map(|ask| self.answer_bytes(ask)).sum();
        if self.in_flight.len() >= WINDOW_ASKS || awaited_bytes >= WINDOW_BYTES {
            return Ok(None);
        }
        let is_probing = self.density.is_none() && self.in_flight.values().any(|ask| matches!(ask, Ask::Sums { .. }));
        if self.queued.is_empty() && self.next_slice >> self.pass.slice_depth == 0 && !is_probing {
            self.begin_slice(index)?;
        }
        Ok(self.queued.pop_front().map(|ask| {
            let ask = self.shortened(ask);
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

    /// An ask, if it is in flight. It stays so until [`Comparison::go_on`].
    pub fn awaited(&self, id: AskId) -> Option<Awaited> {
        Some(Awaited { id, ask: self.in_flight.get(&id)?.clone(), pass: self.pass })
    }

    /// Ends an ask whose answer has been read, and queues those that follow from it.
    pub fn go_on(&mut self, Sequel { id, rest, asks, density }: Sequel) {
        self.in_flight.remove(&id);
        self.density = density.or(self.density);
        self.queued.extend(asks);
        if let Some(rest) = rest {
            self.queued.push_front(rest);
        }
    }

    /// Reads an answer and goes on, in one step. `index` must hold all that came before it in the stream.
    pub fn answered(&mut self, index: &impl Index, id: AskId, answer: &Bytes) -> Result<Repairs, Error> {
        let (repairs, sequel) = self.awaited(id).ok_or(Malformed("an answer to nothing"))?.read(index, answer)?;
        self.go_on(sequel);
        Ok(repairs)
    }

    /// The first part of `ask` whose answer is short enough. The rest goes next.
    fn shortened(&mut self, mut ask: Ask) -> Ask {
        while self.most_answer_bytes.is_some_and(|most| self.answer_bytes(&ask) > most) {
            let ranges = ask.ranges();
            self.queued.push_front(match &mut ask {
                _ if ranges > 1 => ask.split_off(ranges / 2),
                Ask::List(spans) if spans[0].first < spans[0].last => {
                    let (middle, last) = (spans[0].first.midpoint(spans[0].last), spans[0].last);
                    spans[0].last = middle;
                    Ask::List(vec![Span { first: middle + 1, last }])
                }
                _ => break,
            });
        }
        ask
    }

    /// A guess at the size of the answer to `ask`.
    fn answer_bytes(&self, ask: &Ask) -> usize {
        match ask {
            Ask::Sums { split, .. } => (ask.ranges() << split) * self.pass.hashing.width,
            Ask::Missing { .. } => ask.ranges() * ENTRY_BYTES,
            Ask::List(spans) => {
                let prefixes: f64 = spans.iter().map(|span| (span.last - span.first) as f64).sum();
                (prefixes * self.pass.entries_at(64)).min(2.0 * LISTING_ENTRIES as f64) as usize * ENTRY_BYTES
            }
        }
    }

    fn begin_slice(&mut self, index: &impl Index) -> Result<(), Error> {
        self.next_slice += 1;
        self.begin_bucket(index, self.pass.slice_depth, self.next_slice - 1)
    }

    fn begin_bucket(&mut self, index: &impl Index, depth: u32, number: u64) -> Result<(), Error> {
        let entries = self.pass.entries_at(depth);
        // A thin link may be cut several times within a slice. The pieces that are left are listed at once.
        if let Some(most) = self.most_answer_bytes
            && let split @ 1.. = depth_for(
                entries as u64,
                (most / ENTRY_BYTES).clamp(LEAST_PIECE_ENTRIES, 8 * LEAST_PIECE_ENTRIES) as u64,
            )
            && self.lacks_a_piece(index, depth + split, number << split..(number + 1) << split)?
        {
            return (0..2).try_for_each(|half| self.begin_bucket(index, depth + 1, number << 1 | half));
        }
        if self.pass.lists_all() || entries <= LEAF_ENTRIES || self.has_little(index, depth, number)? {
            if let Some(ask) = self.ask_for_the_rest(index, depth, number)? {
                self.queued.push_back(ask);
                return Ok(());
            }
            let split = depth_for(entries as u64, LISTING_ENTRIES);
            let pieces = (0..1 << split).map(|piece| Span::bucket(depth + split, number << split | piece));
            self.queued.extend(pieces.map(|span| Ask::List(vec![span])));
        } else {
            let split = self.density.map_or(split_probe(entries), |density| density.split_unseen(entries));
            self.queued.push_back(Ask::Sums {
                hashing: self.pass.hashing,
                buckets: Buckets { depth, numbers: vec![number] },
                split,
            });
        }
        Ok(())
    }

    /// What to ask in place of a small bucket's listing, if that would bring long heads again. After each cut they would
    /// otherwise come ahead of those that are missing.
    fn ask_for_the_rest(&self, index: &impl Index, depth: u32, number: u64) -> Result<Option<Ask>, Error> {
        if self.pass.number > 0 || self.pass.entries_at(depth) > (8 * LEAST_PIECE_ENTRIES) as f64 {
            return Ok(None);
        }
        let (hashing, mut hashes, mut has_long) = (self.pass.hashing, Vec::new(), false);
        scan_spans(index, &[Span::bucket(depth, number)], |_, tree, heads| {
            hashes.push(hashing.short(hashing.entry(tree, heads)));
            has_long |= heads.len() > MANY_HEADS;
            if hashes.len() < MOST_HASHES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        let buckets = Buckets { depth, numbers: vec![number] };
        Ok(has_long.then_some(Ask::Missing { hashing, buckets, hashes: vec![hashes] }))
    }

    fn lacks_a_piece(&self, index: &impl Index, depth: u32, mut numbers: std::ops::Range<u64>) -> Result<bool, Error> {
        numbers.try_fold(false, |lacks, number| Ok(lacks || self.has_little(index, depth, number)?))
    }

    /// Whether the device has under a quarter of what the node should have in a bucket.
    fn has_little(&self, index: &impl Index, depth: u32, number: u64) -> Result<bool, Error> {
        let lacking = if self.most_answer_bytes.is_some() { 0 } else { self.pass.node_trees / 8 };
        if index.trees() >= self.pass.node_trees - lacking {
            return Ok(false);
        }
        let mut wanted = (self.pass.entries_at(depth) / 4.0).ceil() as u64;
        scan_spans(index, &[Span::bucket(depth, number)], |_, _, _| {
            wanted -= 1;
            if wanted == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(wanted > 0)
    }
}
