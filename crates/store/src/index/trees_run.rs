//! A join's new trees, written by a job straight into the growing runs of stubs and of skip records.
//!
//! They are a [`HeadsRun`] that also has roots, and are installed as one.

use std::{collections::BTreeSet, sync::Arc};

use instep_model::{ChangeId, DeviceId, Heads, Root, SetHash, TreeId};

use super::{
    Foreseen, HeadsRun, HeadsWriter, Index, TableId,
    authors::tag_of,
    heads_run::{is_in_overlays, rank_of},
    operation::Operation,
};
use crate::{
    Result,
    device::Store,
    stub::prefix_key,
    table::{GrowingFile, Slab},
};

/// Writes new trees on any thread.
#[derive(Debug)]
pub struct TreesWriter {
    heads: HeadsWriter,
    file: Arc<GrowingFile>,
}

/// A tree with one head, which the index may lack.
#[derive(Debug, Clone, Copy)]
pub struct NewTree<'a> {
    /// What a look-ahead has found for it.
    pub found: &'a Foreseen,
    /// The hash of its root.
    pub id: TreeId,
    /// That root.
    pub root: &'a Root,
    /// Its head.
    pub head: ChangeId,
}

/// The skip records of a [`HeadsRun`]'s trees.
#[derive(Debug)]
pub(super) struct RootsRun {
    file: Arc<GrowingFile>,
    slab: Slab,
    authors: BTreeSet<DeviceId>,
    pub roots: Vec<Root>,
}

impl TreesWriter {
    /// Durably writes all of `trees`, or none: they must be enough, in order, and lacking from the runs at one look-ahead.
    pub fn write(self, trees: &[NewTree<'_>]) -> Option<HeadsRun> {
        let (first, last) = trees.first().zip(trees.last())?;
        let (era, (number, _)) = (first.found.era(), first.found.key());
        let is_new = |NewTree { found, id, .. }: &NewTree<'_>| {
            found.stub().is_none() && found.era() == era && found.key() == (number, id.prefix())
        };
        if !trees.iter().all(is_new)
            || !trees.is_sorted_by(|one, next| one.id.prefix() < next.id.prefix())
            || !self.heads.takes(trees.len(), &(rank_of(number, first.id)..=rank_of(number, last.id)))
        {
            return None;
        }
        let written = self.file.append(|run| {
            trees.iter().try_for_each(|NewTree { id, root, .. }| {
                debug_assert_eq!(*id, root.id());
                run.push(&prefix_key(number, id.prefix()), Some(&[&tag_of(root.author)[..], &root.nonce].concat()))
            })
        });
        let slab = written.inspect_err(|error| tracing::debug!(%error, "cannot write a run of skip records")).ok()?;
        let mut terms = SetHash::default();
        for tree in trees {
            terms.insert(&tree.id, &Heads::one(tree.head));
        }
        let authors = trees.iter().map(|tree| tree.root.author).collect();
        let roots =
            RootsRun { file: self.file, slab, authors, roots: trees.iter().map(|it| it.root.clone()).collect() };
        let heads = trees.iter().map(|tree| (tree.id, tree.head)).collect();
        self.heads.write_stubs((number, era), heads, terms, Some(roots))
    }
}

impl Store {
    /// [`Store::heads_writer`], for so many `trees` that the index lacks, if those are enough.
    pub fn trees_writer(&mut self, trees: usize) -> Option<TreesWriter> {
        let heads = self.heads_writer().filter(|heads| heads.is_worth(trees))?;
        let generation = self.index.next_generation()?;
        Some(TreesWriter { heads, file: self.index.tables[TableId::Roots as usize].growing_file(generation) })
    }
}

impl Index {
    /// Adds the skip records of new `trees`, unless something stands in their way. Nothing but authors is stored then.
    pub(super) fn add_roots(&mut self, number: u64, trees: &[(TreeId, ChangeId)], run: &RootsRun) -> Result<bool> {
        let table = self.table(TableId::Roots);
        if !table.is_growing_in(&run.file) || is_in_overlays(table, number, trees) {
            return Ok(false);
        }
        for author in &run.authors {
            if self.tag_author(*author)?.is_none() {
                return Ok(false);
            }
        }
        let Some(state) = self.edit(number) else { return Ok(false) };
        state.has_names |= run.authors.contains(&Root::NO_AUTHOR);
        state.summary.trees += trees.len() as u64;
        for tally in trees.first().map(|(first, _)| state.tallies_of(*first)).into_iter().flatten() {
            tally.summary.trees += trees.len() as u64;
        }
        self.add_slab(TableId::Roots, &run.slab);
        Ok(true)
    }

    /// Makes a slab part of the next commit.
    pub(super) fn add_slab(&mut self, table: TableId, slab: &Slab) {
        self.scratch.clear();
        slab.encode(&mut self.scratch);
        self.draft.push(Operation::Slab(table, &self.scratch));
        self.tables[table as usize].add_slab(slab.clone());
    }
}
