//! The heads of the trees that changed between two cuts, as at the later one: each tree once, in order of id.

use std::collections::BTreeSet;

use instep_model::Heads;
use instep_wire::{BatchWriter, Difference, Told, TreeRef, TypeState};

use super::{
    key::Slice,
    run::{Piece, Run},
};
use crate::history::{Entry, Excerpt, SOME_HEADS, Tips};

/// Names are brief if at least one tree in this many has changed. A device's scan then costs less than its look-ups would.
const BRIEF_SPARSENESS: u64 = 48;
/// About what a stub takes, before its name is shortened.
const STUB_BYTES: usize = 40;

pub(super) fn encode(entries: &Excerpt, slice: Slice, state: Option<TypeState>, piece_bytes: usize) -> Run {
    let entries = entries.by_tree(slice.first, slice.last());
    let trees: Vec<_> = entries.chunk_by(|a, b| a.tree == b.tree).collect();
    let (changed, piece_trees) = ((trees.len() as u64) << slice.depth, piece_bytes.div_ceil(STUB_BYTES));
    let is_dense = |all: &u64| changed >= piece_trees as u64 && changed * BRIEF_SPARSENESS >= *all;
    let writer =
        || state.map(|state| state.trees).filter(is_dense).map(BatchWriter::with_brief_names).unwrap_or_default();
    // Pieces of one size, with no stump at the end.
    let most_bytes = (trees.len().div_ceil(trees.len().div_ceil(piece_trees).max(1)) * STUB_BYTES).max(piece_bytes / 2);
    let (mut run, mut batch) = (Run::default(), writer());
    for (at, changes) in trees.iter().enumerate() {
        put(&mut batch, changes);
        // A cursor cannot lie between two trees that share a prefix.
        let (prefix, next) = (changes[0].tree.prefix(), trees.get(at + 1).map(|next| next[0].tree.prefix()));
        if batch.len() >= most_bytes + most_bytes / 8 && next.is_some_and(|next| next > prefix) {
            run.pieces.push(Piece::new(std::mem::replace(&mut batch, writer()).finish(), prefix.0));
        }
    }
    run.pieces.push(Piece::new(batch.finish(), slice.last().0));
    run
}

/// Adds what one tree's `changes` come to.
#[inline]
fn put(batch: &mut BatchWriter, changes: &[&Entry]) {
    let (first, last) = (changes[0], changes[changes.len() - 1]);
    let tree = if last.ambiguous { TreeRef::Id(last.tree) } else { TreeRef::Prefix(last.tree.prefix()) };
    // The steps of many heads start from the last entry that has them whole, if there is one.
    let steps = changes.iter().rev().take_while(|entry| matches!(entry.tips, Tips::Many(_))).count();
    let (earlier, steps) = changes.split_at(changes.len() - steps);
    let whole = earlier.last().and_then(|entry| entry.tips.whole());
    let (is_whole, mut heads) = (whole.is_some(), whole.unwrap_or_default());
    let steps = steps.iter().filter_map(|entry| if let Tips::Many(step) = &entry.tips { Some(step) } else { None });
    steps.clone().for_each(|step| heads.replace(&step.parents, step.id));
    match (&last.tips, first.root.as_deref()) {
        (_, Some((author, nonce))) if is_whole => batch.root(author, nonce, &heads),
        _ if is_whole => batch.heads(tree, &heads),
        (Tips::Many(step), _) => {
            // A reader may be a little past the span's start, so it is told of the first changes too. One that is further
            // finds the sum wrong, and compares.
            let passing = BTreeSet::from_iter(steps.clone().skip(SOME_HEADS).map(|step| step.id));
            let parents = steps.flat_map(|step| step.parents.iter().copied());
            let removed: Heads = parents.filter(|id| !passing.contains(id)).collect();
            batch.told(tree, &Told::Difference(Box::new(Difference { removed, added: heads, sum: step.sum })));
        }
        // It is left to a comparison.
        _ => {}
    }
}
