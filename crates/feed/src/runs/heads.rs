//! The heads of the trees that changed between two cuts, as at the later one: each tree once, in order of id.

use std::collections::BTreeSet;

use instep_model::{Heads, TreeId};
use instep_store::Offset;
use instep_wire::{BatchWriter, Difference, Told, TreeRef, TypeState};

use super::{
    key::Slice,
    run::{Piece, Run},
    stubs::{self, OldStub},
};
use crate::history::{Entry, Excerpt, SOME_HEADS, Tips};

/// Names are brief if at least one tree in this many has changed. A device's scan then costs less than its look-ups would.
const BRIEF_SPARSENESS: u64 = 48;
/// About what a stub takes, before its name is shortened.
const STUB_BYTES: usize = 40;

/// One tree that has changed: before the entries began, among them, or both.
struct Changed<'a> {
    id: TreeId,
    stub: Option<&'a OldStub>,
    changes: &'a [&'a Entry],
}

/// Encodes `entries`. If they follow a run of `stubs`, that gives the trees which changed earlier, after the place that goes with it.
pub(super) fn encode(
    stubs: Option<(&Run, Offset)>,
    entries: &Excerpt,
    slice: Slice,
    state: Option<TypeState>,
    piece_bytes: usize,
) -> Run {
    let stubs = stubs.map(|(run, from)| changed_after(run, from, slice)).unwrap_or_default();
    let entries = entries.by_tree(slice.first, slice.last());
    let entries = &entries[entries.partition_point(|entry| entry.tree.prefix() < slice.first)..];
    let trees = merge(&stubs, entries);
    let (changed, piece_trees) = ((trees.len() as u64) << slice.depth, piece_bytes.div_ceil(STUB_BYTES));
    let is_dense = |all: &u64| changed >= piece_trees as u64 && changed * BRIEF_SPARSENESS >= *all;
    let writer =
        || state.map(|state| state.trees).filter(is_dense).map(BatchWriter::with_brief_names).unwrap_or_default();
    // Pieces of one size, with no stump at the end.
    let most_bytes = (trees.len().div_ceil(trees.len().div_ceil(piece_trees).max(1)) * STUB_BYTES).max(piece_bytes / 2);
    let (mut run, mut batch) = (Run::default(), writer());
    for (at, tree) in trees.iter().enumerate() {
        let (prefix, next) = (tree.id.prefix(), trees.get(at + 1).map(|next| next.id.prefix()));
        // A stub knows nothing of a twin that was created after the scan.
        let has_twin = next == Some(prefix) || at > 0 && trees[at - 1].id.prefix() == prefix;
        put(&mut batch, tree, has_twin);
        // A cursor cannot lie between two trees that share a prefix.
        if batch.len() >= most_bytes + most_bytes / 8 && next.is_some_and(|next| next > prefix) {
            run.pieces.push(Piece::new(std::mem::replace(&mut batch, writer()).finish(), prefix.0));
        }
    }
    run.pieces.push(Piece::new(batch.finish(), slice.last().0));
    run
}

/// The stubs of a `slice` that changed after `from`, with the roots of those that were created after it.
fn changed_after(run: &Run, from: Offset, slice: Slice) -> Vec<OldStub> {
    let stubs = stubs::read(run).take_while(|stub| stub.id.prefix() <= slice.last());
    let changed = stubs.filter(|stub| stub.changed > from && stub.id.prefix() >= slice.first);
    changed.map(|stub| OldStub { root: stub.root.filter(|root| root.created > from), ..stub }).collect()
}

/// Joins two lists that are in order of id.
fn merge<'a>(stubs: &'a [OldStub], entries: &'a [&'a Entry]) -> Vec<Changed<'a>> {
    let mut trees = Vec::with_capacity(stubs.len() + entries.len());
    let mut stubs = stubs.iter().peekable();
    let alone = |stub: &'a OldStub| Changed { id: stub.id, stub: Some(stub), changes: &[] };
    for changes in entries.chunk_by(|a, b| a.tree == b.tree) {
        let id = changes[0].tree;
        while let Some(stub) = stubs.next_if(|stub| stub.id < id) {
            trees.push(alone(stub));
        }
        trees.push(Changed { id, stub: stubs.next_if(|stub| stub.id == id), changes });
    }
    trees.extend(stubs.map(alone));
    trees
}

/// Adds what one tree's changes come to.
#[inline]
fn put(batch: &mut BatchWriter, &Changed { id, stub, changes }: &Changed<'_>, has_twin: bool) {
    let last = changes.last();
    let ambiguous = has_twin || stub.is_some_and(|stub| stub.ambiguous) || last.is_some_and(|last| last.ambiguous);
    let tree = if ambiguous { TreeRef::Id(id) } else { TreeRef::Prefix(id.prefix()) };
    let old_root = stub.and_then(|stub| stub.root.as_ref()).map(|root| (&root.author, &root.nonce));
    let root = old_root.or_else(|| changes.first()?.root.as_deref().map(|(author, nonce)| (author, nonce)));
    // The steps of many heads start from the last entry that has them whole, if there is one.
    let steps = changes.iter().rev().take_while(|entry| matches!(entry.tips, Tips::Many(_))).count();
    let (earlier, steps) = changes.split_at(changes.len() - steps);
    let whole = earlier.last().map_or_else(|| stub.map(|stub| stub.heads.clone()), |entry| entry.tips.whole());
    let (is_whole, mut heads) = (whole.is_some(), whole.unwrap_or_default());
    let steps = steps.iter().filter_map(|entry| if let Tips::Many(step) = &entry.tips { Some(step) } else { None });
    for step in steps.clone() {
        heads.replace(&step.parents, step.id);
    }
    match (last.map(|last| &last.tips), root) {
        (_, Some((author, nonce))) if is_whole => batch.root(author, nonce, &heads),
        _ if is_whole => batch.heads(tree, &heads),
        (Some(Tips::Many(step)), _) => {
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
