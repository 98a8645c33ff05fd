//! Reading one answer. It needs nothing of the comparison but the ask, so several can be read at once, on any thread.

use std::{collections::BTreeSet, ops::ControlFlow};

use bytes::Bytes;
use instep_model::{Prefix, TreeId, codec::Reader};
use instep_wire::{BatchReader, Item, Malformed, TreeRef};

use crate::{
    AskId, Error, Index,
    answer::child,
    ask::{Ask, Buckets, MOST_CHILD_BITS, MOST_HASHES, MOST_RANGES},
    fan_out::{Density, LEAF_ENTRIES},
    pass::Pass,
    ranges::{Span, scan_spans},
};

/// What one answer says to do to the device's index, before it takes in the next frame.
#[derive(Debug, Default)]
pub struct Repairs {
    /// Roots and heads, to be applied like a feed's.
    pub items: Vec<Item>,
    /// Trees that the node does not have.
    pub remove: Vec<TreeId>,
}

/// An ask in flight, with all that it takes to read its answer.
#[derive(Debug)]
pub struct Awaited {
    pub(crate) id: AskId,
    pub(crate) ask: Ask,
    pub(crate) pass: Pass,
}

/// What one answer says to ask next. It is for [`crate::Comparison::go_on`].
#[derive(Debug)]
pub struct Sequel {
    pub(crate) id: AskId,
    /// The part of the ask that the node left out.
    pub(crate) rest: Option<Ask>,
    pub(crate) asks: Vec<Ask>,
    /// Of the slice, if the answer was about one.
    pub(crate) density: Option<Density>,
}

impl Awaited {
    /// The first and last prefix that [`Awaited::read`] scans, or `None` if it scans nothing.
    pub fn range(&self) -> Option<(Prefix, Prefix)> {
        let spans = match &self.ask {
            Ask::Sums { buckets, .. } => &buckets.spans(),
            Ask::List(spans) => spans,
            Ask::Missing { .. } => return None,
        };
        Some((Prefix(spans.first()?.first), Prefix(spans.last()?.last)))
    }

    /// Reads the answer. Within [`Awaited::range`], `index` must hold all that came before it in the stream, and no more.
    pub fn read(self, index: &impl Index, answer: &Bytes) -> Result<(Repairs, Sequel), Error> {
        let Self { id, mut ask, pass } = self;
        let mut sequel = Sequel { id, rest: None, asks: Vec::new(), density: None };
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
                sequel.asks.push(Ask::List(vec![Span::bucket(buckets.depth, buckets.numbers[0])]));
                rest = rest.split_off(1);
                Repairs::default()
            }
            (Ask::Sums { buckets, split, .. }, _) => {
                let sums = input.slice((done << split) * pass.hashing.width)?;
                sequel.descend(&pass, index, &buckets, split, sums)?;
                Repairs::default()
            }
            _ => Repairs { items: items(index, input)?, remove: Vec::new() },
        };
        sequel.rest = Some(rest).filter(|rest| rest.ranges() > 0);
        Ok((repairs, sequel))
    }
}

impl Sequel {
    /// Compares the node's `sums` for the children of `buckets` with the device's, and queues asks about those that differ.
    fn descend(
        &mut self,
        pass: &Pass,
        index: &impl Index,
        buckets: &Buckets,
        split: u32,
        sums: &[u8],
    ) -> Result<(), Error> {
        let (hashing, depth) = (pass.hashing, buckets.depth + split);
        let entries = pass.entries_at(depth);
        let leaves = entries <= LEAF_ENTRIES;
        let mut own = vec![0u64; buckets.numbers.len() << split];
        let mut hashes: Vec<(usize, u64)> = Vec::new();
        scan_spans(index, &buckets.spans(), |at, tree, heads| {
            let (child, hash) = (child(at, tree, buckets.depth, split), hashing.entry(tree, heads));
            own[child] = own[child].wrapping_add(hash);
            if leaves && pass.number == 0 {
                hashes.push((child, hashing.short(hash)));
            }
            ControlFlow::Continue(())
        })?;
        let pairs = hashing.read(sums).zip(&own).enumerate();
        let differing: Vec<usize> =
            pairs.filter(|(_, (theirs, own))| *theirs != hashing.short(**own)).map(|(child, _)| child).collect();
        let number = |child: &usize| buckets.numbers[child >> split] << split | (*child as u64 & ((1 << split) - 1));

        let density = Density::observed(differing.len(), own.len(), entries);
        if buckets.depth == pass.slice_depth {
            self.density = Some(density);
        }
        let split = density.split_differing(entries).min(64 - depth);
        let per_ask = if leaves { MOST_RANGES } else { MOST_RANGES.min(1 << (MOST_CHILD_BITS - split)) };
        for children in differing.chunks(per_ask) {
            let buckets = Buckets { depth, numbers: children.iter().map(number).collect() };
            self.asks.push(if !leaves {
                Ask::Sums { hashing, buckets, split }
            } else if pass.number == 0 {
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
