//! An owner's directories, which say where the changes of a type lie in its log, at about five bytes for each.
//!
//! A directory has the spans that devices have needed. A [walk](super::walk) adds another, once for all who wait.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use instep_disk::Job;
use instep_model::{Prefix, SpaceId};
use instep_store::{Offset, Store};
use instep_wire::{Codebook, Now};

use super::{
    block::{Block, Plan},
    walk::{Found, Step, Walk},
};
use crate::{
    config::Config,
    jobs::{Ended, Jobs, Work},
    runs::{Key, codebooks},
    seam::Source,
    space::Spaces,
};

/// A directory is dropped once it has not been used for this long.
const LIFE: Duration = Duration::from_secs(3600);
/// A run says where so many more blocks end, so that their runs can be made side by side.
const BLOCKS_AHEAD: usize = 3;
/// A first walk goes back this share further than it has to, since a crowd's cursors are close together.
const SPARE_SHARE: u64 = 8;
/// A run has the codebook if this share of the changes that it takes to learn one are still to come.
const CODEBOOK_SHARE: u64 = 4;
/// About the memory for a codebook that can encode.
const CODEBOOK_BYTES: usize = 512 << 10;

/// A space, and the place of one of its types.
type TypeKey = (SpaceId, usize);

struct Walking;

impl Work for Walking {
    type Key = TypeKey;
    /// A run that cannot be made without it.
    type Waiter = Key;
    type Outcome = instep_store::Result<Step>;

    const LABEL: &'static str = "find a type's changes in the log";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(10);
}

#[derive(Debug, Default)]
struct Directory {
    /// By where they end. They do not overlap.
    blocks: BTreeMap<Offset, Block>,
    block_bytes: usize,
    ambiguous: Arc<[Prefix]>,
    codebook: Option<Arc<Codebook>>,
    /// Whether a tree has been erased since the last walk began, which may have learned from it.
    has_erased: bool,
    used_at: Now,
}

impl Directory {
    fn after(&self, cursor: Offset) -> impl Iterator<Item = &Block> + Clone {
        self.blocks.range(cursor.saturating_add(1)..).map(|(_, block)| block)
    }

    /// The block with the first change after `cursor`.
    fn block_at(&self, cursor: Offset) -> Option<&Block> {
        self.after(cursor).next().filter(|block| block.from <= cursor)
    }

    /// What to walk for a `cursor` that no block has.
    fn gap_at(&self, cursor: Offset, frontier: Offset) -> Range<Offset> {
        let earliest = self.blocks.range(..=cursor).next_back().map_or(0, |(end, _)| *end);
        let next = self.after(cursor).next().map(|block| block.from);
        // Every walk begins at the log's end. Going back twice as far each time keeps their sum linear.
        let spare = (frontier - cursor) / if next.is_some() { 1 } else { SPARE_SHARE };
        cursor.saturating_sub(spare).max(earliest)..next.unwrap_or(frontier)
    }

    fn add(&mut self, found: Found, most_bytes: usize) {
        if self.block_bytes > most_bytes {
            self.blocks.clear();
            self.block_bytes = 0;
        }
        self.block_bytes += found.blocks.iter().map(Block::memory_bytes).sum::<usize>();
        self.blocks.extend(found.blocks.into_iter().map(|block| (block.to, block)));
        self.ambiguous = found.ambiguous.into();
        self.codebook = self.codebook.take().or(found.codebook.filter(|_| !self.has_erased));
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.block_bytes + self.codebook.as_ref().map_or(0, |_| CODEBOOK_BYTES)
    }
}

/// The runs whose wait for a walk is over.
#[derive(Debug, Default)]
pub(super) struct Walked {
    pub to_try_again: Vec<Key>,
    pub failed: Vec<Key>,
}

#[derive(Debug, Default)]
pub(super) struct Directories {
    types: BTreeMap<TypeKey, Directory>,
    walks: Jobs<Walking>,
    /// Those that are in line for their next step. A long walk takes turns with the others.
    paused: BTreeMap<TypeKey, Box<Walk>>,
    /// As of the last [`Directories::tidy`].
    pub memory_bytes: usize,
    pub walks_begun: u64,
}

impl Directories {
    /// The work of making the run for `key`. If that takes a walk first, a later [`Directories::tend`] gives the key back.
    pub fn plan(&mut self, key: &Key, store: &Store, config: &Config, now: Now) -> Option<Plan> {
        let directory = self.types.entry((key.space, key.place)).or_default();
        directory.used_at = now;
        let Some(block) = directory.block_at(key.from) else {
            self.walks.wait((key.space, key.place), key.clone());
            return None;
        };
        let later = directory.after(block.to).take(BLOCKS_AHEAD);
        let left_in_block = block.changes as f64 * (block.to - key.from) as f64 / (block.to - block.from) as f64;
        let to_come = left_in_block as u64 + later.clone().map(|block| block.changes as u64).sum::<u64>();
        let pays = |codebook: &Arc<Codebook>| {
            to_come >= config.codebook_changes / CODEBOOK_SHARE && codebooks::fits(codebook, key.piece_bytes)
        };
        Some(Plan {
            key: key.clone(),
            block: block.clone(),
            later_ends: later.map(|block| block.to).collect(),
            codebook: directory.codebook.clone().filter(pays),
            ambiguous: directory.ambiguous.clone(),
            log: store.durable_log(),
            block_changes: config.block_changes,
        })
    }

    pub fn has_work(&self) -> bool {
        self.walks.can_begin()
    }

    pub fn next_job(&mut self) -> Option<Job> {
        self.walks.unstarted.pop_front()
    }

    /// Takes in what walks have found, and begins their next steps.
    pub fn tend(&mut self, spaces: &Spaces, source: &dyn Source, config: &Config, now: Now) -> Walked {
        let mut walked = Walked::default();
        while let Some(Ended { key, waiters, outcome }) = self.walks.take_ended(now) {
            let warn = |error: &_| tracing::warn!(%error, "cannot read the store for a type's old changes");
            match outcome.and_then(|step| step.inspect_err(warn).ok()) {
                None => walked.failed.extend(waiters),
                Some(Step::Unfinished(walk)) => {
                    self.paused.insert(key, walk);
                    self.walks.want(key);
                    for waiter in waiters {
                        self.walks.wait(key, waiter);
                    }
                }
                Some(Step::Finished(mut found)) => {
                    found.codebook = self.codebook_of(key, spaces).or(found.codebook);
                    let directory = self.types.entry(key).or_default();
                    directory.add(found, config.directory_bytes / 4);
                    directory.used_at = now;
                    walked.to_try_again.extend(waiters);
                }
            }
        }
        while let Some((key, waiters)) = self.walks.next_in_line() {
            let cursor = waiters.iter().map(|run| run.from).min();
            match self.paused.remove(&key).or_else(|| self.new_walk(key, cursor?, spaces, source, config)) {
                Some(walk) => self.walks.start((key, waiters), now, move || walk.step()),
                None => walked.to_try_again.extend(waiters),
            }
        }
        walked
    }

    /// The codebook that a type has, in any of its periods.
    fn codebook_of(&self, (id, place): TypeKey, spaces: &Spaces) -> Option<Arc<Codebook>> {
        let space = spaces.peek(id)?;
        let mut periods = space.periods(&space.types.get(place)?.ty);
        periods.find_map(|(place, _)| self.types.get(&(id, place))?.codebook.clone())
    }

    fn new_walk(
        &mut self,
        key @ (space, place): TypeKey,
        cursor: Offset,
        spaces: &Spaces,
        source: &dyn Source,
        config: &Config,
    ) -> Option<Box<Walk>> {
        let (store, frontier) = (source.store(space).ok()?, source.frontier(space));
        let directory = self.types.entry(key).or_default();
        if cursor >= frontier || directory.block_at(cursor).is_some() {
            return None;
        }
        let ty = &spaces.peek(space)?.types.get(place)?.ty;
        let walk = Walk::new(store, space, ty, directory.gap_at(cursor, frontier), cursor, config);
        directory.has_erased = false;
        self.walks_begun += 1;
        Some(Box::new(if self.codebook_of(key, spaces).is_some() { walk.without_codebook() } else { walk }))
    }

    /// Drops those that have not been used for long, and the least recently used others until all fit.
    pub fn tidy(&mut self, budget_bytes: usize, now: Now) {
        self.types.retain(|_, directory| now < directory.used_at + LIFE);
        self.memory_bytes = self.types.values().map(Directory::memory_bytes).sum();
        if self.memory_bytes <= budget_bytes {
            return;
        }
        let mut by_use = Vec::from_iter(self.types.iter().map(|(key, directory)| (directory.used_at, *key)));
        by_use.sort_unstable();
        for (_, key) in by_use {
            if self.memory_bytes > budget_bytes {
                self.memory_bytes -= self.types.remove(&key).map_or(0, |directory| directory.memory_bytes());
            }
        }
    }

    /// Follows a purge. The blocks stay, since a run leaves out the records that are dead.
    pub fn drop_codebook(&mut self, key: TypeKey) {
        if let Some(directory) = self.types.get_mut(&key) {
            directory.codebook = None;
            directory.has_erased = true;
        }
    }

    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, usize) -> bool) {
        self.types.retain(|&(space, place), _| !is_chosen(space, place));
        self.paused.retain(|&(space, place), _| !is_chosen(space, place));
        self.walks.forget(|&(space, place)| is_chosen(space, place));
    }
}
