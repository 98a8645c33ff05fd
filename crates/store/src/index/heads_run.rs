//! A catch-up's new heads, written by a job straight into the growing run of stubs.
//!
//! They come in order of id, so sorting them in the overlay and copying them through the commit log would gain nothing.
//! The job also works out their terms of the digest. Installing them then takes one small commit, which has the type's
//! new hash and whatever else the caller adds, such as its cursor.

use std::{
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use instep_model::{ChangeId, Heads, Root, SetHash, TreeId};

use super::{Candidates, Index, TableId, trees_run::RootsRun};
use crate::{
    Result, Stub,
    device::Store,
    folder::Folder,
    locked,
    stub::{prefix_key, tree_key},
    table::{GrowingFile, Slab, Table, overlap},
};

/// Fewer heads than fill this share of an overlay are not worth an fsync. That is about 500.
const OVERLAY_BYTES_PER_FEWEST: usize = 24 << 10;
/// How many installs a look-ahead can outlast.
const REMEMBERED_INSTALLS: usize = 16;

/// Writes new heads on any thread.
#[derive(Debug)]
pub struct HeadsWriter {
    file: Arc<GrowingFile>,
    /// The ranks that the run spans already.
    taken: Vec<RangeInclusive<u128>>,
    /// Its lock has to outlast the write.
    folder: Folder,
}

/// New heads that are on the disk, and count for nothing until [`Store::install_heads`].
#[derive(Debug)]
pub struct HeadsRun {
    file: Arc<GrowingFile>,
    slab: Slab,
    era: u64,
    number: u64,
    /// What they add to the type's hash.
    terms: SetHash,
    trees: Vec<(TreeId, ChangeId)>,
    /// Set if the trees are new.
    roots: Option<RootsRun>,
}

impl HeadsRun {
    /// Each tree and its new head, in order.
    pub fn trees(&self) -> &[(TreeId, ChangeId)] {
        &self.trees
    }

    /// Each tree's root if they are new, and otherwise none.
    pub fn roots(&self) -> &[Root] {
        self.roots.as_ref().map_or(&[], |run| &run.roots)
    }
}

pub(super) fn rank_of(number: u64, tree: TreeId) -> u128 {
    u128::from_be_bytes(prefix_key(number, tree.prefix()))
}

impl HeadsWriter {
    /// Takes those out of `heads` that it can write, and writes them durably. Each is a place among the `candidates`,
    /// and they ascend. It leaves trees that have content or are in the overlay, and after a failure all.
    pub fn write(self, candidates: &Candidates<'_>, heads: &mut Vec<(usize, ChangeId)>) -> Option<HeadsRun> {
        let (number, era) = candidates.number().zip(candidates.era())?;
        let (mut trees, mut olds) = (Vec::with_capacity(heads.len()), Vec::with_capacity(heads.len()));
        let mut left = Vec::new();
        for &(place, head) in heads.iter() {
            let is_next = |old: &Stub| trees.last().is_none_or(|(last, _)| *last < old.id);
            match candidates.stub_in_run(place).filter(|old| old.held.last.is_none() && is_next(old)) {
                Some(old) if old.known.sole() != Some(head) => {
                    trees.push((old.id, head));
                    olds.push(old.known);
                }
                _ => left.push((place, head)),
            }
        }
        if !self.takes(trees.len(), &(rank_of(number, trees.first()?.0)..=rank_of(number, trees.last()?.0))) {
            return None;
        }
        let mut terms = SetHash::default();
        for ((tree, head), old) in trees.iter().zip(&olds) {
            terms.replace(tree, old, &Heads::one(*head));
        }
        let run = self.write_stubs((number, era), trees, terms, None)?;
        *heads = left;
        Some(run)
    }

    pub(super) fn is_worth(&self, trees: usize) -> bool {
        trees >= self.folder.overlay_bytes / OVERLAY_BYTES_PER_FEWEST
    }

    /// Whether so many trees are worth a slab, and one can span these `ranks`.
    pub(super) fn takes(&self, trees: usize, ranks: &RangeInclusive<u128>) -> bool {
        self.is_worth(trees) && !self.taken.iter().any(|taken| overlap(taken, ranks))
    }

    pub(super) fn write_stubs(
        self,
        (number, era): (u64, u64),
        trees: Vec<(TreeId, ChangeId)>,
        terms: SetHash,
        roots: Option<RootsRun>,
    ) -> Option<HeadsRun> {
        let mut value = Vec::new();
        let written = self.file.append(|run| {
            trees.iter().try_for_each(|&(id, head)| {
                value.clear();
                Stub { id, known: Heads::one(head), ..Stub::default() }.encode(&mut value);
                run.push(&tree_key(number, id), Some(&value))
            })
        });
        let slab = written.inspect_err(|error| tracing::debug!(%error, "cannot write a run of heads")).ok()?;
        Some(HeadsRun { file: self.file, slab, era, number, terms, trees, roots })
    }
}

/// Whether a table's overlays have an entry for any of `trees`, which a slab would lie beneath.
pub(super) fn is_in_overlays(table: &Table, number: u64, trees: &[(TreeId, ChangeId)]) -> bool {
    trees.iter().any(|(tree, _)| {
        let start = prefix_key(number, tree.prefix());
        table.overlays_may_have(&start) && table.overlays_have(&start)
    })
}

impl Index {
    /// Whether the runs still say of these ranks what they did in `era`.
    #[inline]
    pub(super) fn runs_are_as_in(&self, era: u64, ranks: &RangeInclusive<u128>) -> bool {
        let eras = self.era.wrapping_sub(era);
        let harmless = self.installs.iter().rev().take_while(|(began, own)| *began > era && !overlap(own, ranks));
        eras == 0 || harmless.count() as u64 == eras
    }
}

impl Store {
    /// A writer for one job, unless a flush is under way: after a crash, the run must follow straight on the checkpoint.
    pub fn heads_writer(&mut self) -> Option<HeadsWriter> {
        self.index.collect();
        let (generation, folder) = (self.index.next_generation()?, self.index.folder.clone());
        let stubs = &mut self.index.tables[TableId::Stubs as usize];
        Some(HeadsWriter { file: stubs.growing_file(generation), taken: stubs.grown_ranks().collect(), folder })
    }

    /// Makes the heads part of the next commit, and says whether it could. It cannot if any of their trees may have
    /// changed since the job read them. Then they have to be set one by one.
    pub fn install_heads(&mut self, run: &HeadsRun) -> Result<bool> {
        let (index, number, ranks) = (&mut self.index, run.number, run.slab.ranks());
        let stubs = index.table(TableId::Stubs);
        let Some(state) = index.catalog.get(number).filter(|state| !state.has_twins) else { return Ok(false) };
        // Each of the scrub's tallies has to follow all of them, or none.
        let recounts = state.recount.iter().chain(&state.sum_check);
        let mut tallied = recounts.map(|recount| run.trees.partition_point(|it| it.0 < recount.next));
        if !stubs.is_growing_in(&run.file)
            || !index.runs_are_as_in(run.era, &ranks)
            || index.is_alarmed()
            || stubs.grown_ranks().any(|taken| overlap(&taken, &ranks))
            || tallied.any(|trees| (1..run.trees.len()).contains(&trees))
            || is_in_overlays(stubs, number, &run.trees)
        {
            return Ok(false);
        }
        let mut hash = index.hash(number)?;
        hash.add(&run.terms);
        if let Some(roots) = &run.roots
            && !index.add_roots(number, &run.trees, roots)?
        {
            return Ok(false);
        }
        let Some(state) = index.edit(number) else { return Ok(false) };
        state.hash = Some(hash.into());
        state.digest = OnceLock::new();
        if let Some(first) = run.trees.first() {
            for tally in state.tallies_of(first.0) {
                tally.hash.finish().add(&run.terms);
            }
        }
        // Opening could not work out the hash from this commit.
        index.settle_next();
        index.add_slab(TableId::Stubs, &run.slab);
        locked(&index.recent).clear();
        index.at_hand = None;
        index.era += 1;
        index.revision += 1;
        if index.installs.len() == REMEMBERED_INSTALLS {
            index.installs.pop_front();
        }
        index.installs.push_back((index.era, ranks));
        Ok(true)
    }
}
