//! Pages: the histories of a range of trees, as they were at one place in an owner's log.
//!
//! A history's records lie all over the log, and most are packed, which makes each slow to read. So a page takes from the log
//! only what is newer than a stale page of the same range.

use std::collections::BTreeMap;

use instep_model::{Change, Payload, Prefix, SpaceId, TreeId, TypeName};
use instep_store::{DurableLog, Offset, Result, RootRange, Store, Stub, StubRange};
use instep_wire::{BatchReader, BatchWriter, Effort, TreeRef};

use crate::{
    requests::put_changes,
    runs::{Piece, Run},
};

/// A page leaves out trees with more changes than this.
const PAGE_HISTORY: usize = 64;

/// Whole histories, each from its first change to its last.
type Histories = BTreeMap<TreeId, Vec<Change>>;

/// A page of the same range, up to an earlier edge.
pub(super) struct Stale {
    pub page: Run,
    pub edge: Offset,
}

/// All that it takes to make a page on another thread.
#[derive(Debug)]
pub(super) struct Plan {
    space: SpaceId,
    ty: TypeName,
    first: Prefix,
    last: Prefix,
    /// The page has the changes that end by here.
    edge: Offset,
    stubs: StubRange,
    roots: RootRange,
    log: DurableLog,
}

impl Plan {
    /// Reads nothing from the disk.
    pub fn new(
        store: &Store,
        space: SpaceId,
        ty: &TypeName,
        range @ (first, last): (Prefix, Prefix),
        edge: Offset,
    ) -> Self {
        let stubs = store.stub_range(space, ty, range);
        let roots = store.root_range(space, ty, range);
        Self { space, ty: ty.clone(), first, last, edge, stubs, roots, log: store.durable_log() }
    }

    /// What it leaves out is pulled, and a pull finds any damage.
    pub fn make(&self, stale: Option<Stale>, max_bytes: usize) -> Result<Run> {
        let (mut stale_histories, stale_edge) = match stale {
            Some(stale) if self.is_unchanged(&stale)? => return Ok(stale.page),
            Some(stale) => (self.histories_in(&stale.page).unwrap_or_default(), stale.edge),
            None => Default::default(),
        };
        let (mut batch, mut roots) = (BatchWriter::default(), self.roots.seeker());
        let (mut through, mut trees, mut work_bytes) = (self.last.0, 0, 0);
        for stub in self.stubs() {
            let stub = stub?;
            if batch.len() + work_bytes >= max_bytes && stub.id.prefix() > self.first {
                through = stub.id.prefix().0 - 1;
                break;
            }
            let history = self.short_history(&stub, stale_histories.remove(&stub.id), stale_edge, max_bytes);
            match roots.root(stub.id).ok().zip(history) {
                Some((root, changes)) => {
                    put_changes(&mut batch, Some(&root), false, changes.iter().rev());
                    trees += 1;
                }
                // Reading a tree and leaving it out is work too.
                None => work_bytes += max_bytes / 16,
            }
        }
        Ok(Run { pieces: vec![Piece::new(batch.finish_with(Effort::Thorough), through)], trees, ..Run::default() })
    }

    /// Those of the trees that there were at the edge.
    fn stubs(&self) -> impl Iterator<Item = Result<Stub>> {
        self.stubs.scan(self.first).filter(|stub| !stub.as_ref().is_ok_and(|stub| stub.created > self.edge))
    }

    fn is_unchanged(&self, stale: &Stale) -> Result<bool> {
        let mut trees = 0;
        for stub in self.stubs() {
            let stub = stub?;
            if stub.id.prefix().0 > stale.page.pieces[0].through {
                break;
            } else if stub.changed > stale.edge {
                return Ok(false);
            }
            trees += 1;
        }
        Ok(trees == stale.page.trees)
    }

    fn histories_in(&self, page: &Run) -> Option<Histories> {
        let mut histories = Histories::new();
        for item in BatchReader::new(&page.pieces[0].batch, self.space, &self.ty).ok()? {
            let item = item.ok()?;
            let TreeRef::Id(tree) = item.tree else { return None };
            histories.entry(tree).or_default().push(item.open(tree).ok()?.0?);
        }
        Some(histories)
    }

    /// A tree's changes from last to first, unless they are too many for a page, or damaged. Its `stale` history stands in for
    /// the log as far as that goes.
    fn short_history(
        &self,
        stub: &Stub,
        mut stale: Option<Vec<Change>>,
        stale_edge: Offset,
        max_bytes: usize,
    ) -> Option<Vec<Change>> {
        if stub.held.length > PAGE_HISTORY as u64 {
            return None;
        }
        let inline_bytes = |change: &Change| if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 };
        let (mut changes, mut bytes, mut next) = (Vec::new(), 0, stub.held.last);
        while let Some(start) = next.take() {
            let had = changes.len();
            if let Some(stale) = stale.take_if(|_| start < stale_edge) {
                changes.extend(stale.into_iter().rev());
            } else {
                let (logged, change) = self.log.change_at(start).ok().filter(|(logged, _)| logged.tree == stub.id)?;
                if logged.end <= self.edge {
                    changes.push(change);
                }
                next = logged.previous;
            }
            bytes += changes[had..].iter().map(inline_bytes).sum::<usize>();
            if changes.len() > PAGE_HISTORY || bytes > max_bytes {
                return None;
            }
        }
        Some(changes)
    }
}

#[cfg(test)]
mod tests;
