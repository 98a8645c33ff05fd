//! Making a copy that has all arrived part of the store.

use std::{ops::Range, sync::Arc};

use instep_disk::{Job, Ticket};
use instep_model::{SpaceId, TreeId, TypeName};

use super::{Import, Item, histories::Moved, import::Staged};
use crate::{
    Error, Listed, Offset, Result, Store, Stub, Summary, Tip,
    index::{TableId, TypeState},
    locked,
    stub::tree_key,
    table::{Run, RunWriter},
};

const MISMATCH: Error = Error::Damaged("a copy's records are not the histories that its entries name");
/// How many histories are looked up together, so that the processor waits for their memory at the same time.
const LOOKUPS: usize = 128;

/// A copy whose runs are being written.
#[derive(Debug)]
pub struct Build {
    import: Arc<Import>,
    first_number: u64,
    writing: Vec<Ticket<Result<Vec<Written>>>>,
    types: Vec<Written>,
}

/// A copy that is checked and durable.
#[derive(Debug)]
pub struct Built(Build);

/// What writing a type's stubs has shown.
#[derive(Debug, Default)]
struct Written {
    changed: Offset,
    has_twins: bool,
    has_names: bool,
    /// The histories that have become long since the exporter looked at them.
    unindexed: Vec<TreeId>,
}

/// A copy whose files are being made part of the store.
#[derive(Debug)]
pub struct Installing {
    build: Build,
    extent: Range<Offset>,
    ticket: Ticket<Result<Vec<Run>>>,
    runs: Option<Result<Vec<Run>>>,
}

impl Installing {
    /// Whether its job has run.
    pub fn has_ended(&mut self) -> bool {
        if self.runs.is_none() {
            self.runs = self.ticket.take();
        }
        self.runs.is_some()
    }
}

/// A copy that is part of the store.
#[derive(Debug)]
pub struct Installed {
    /// Where its records are in the log.
    pub extent: Range<Offset>,
    /// Those of them that have large payloads, in order.
    pub payloads: Vec<Offset>,
    /// Where some of its records start, in the exporter's log and in this. The order is the same in both.
    pub landmarks: Vec<(Offset, Offset)>,
    /// Frees its memory and its drafts.
    pub cleanup: Job,
}

impl Import {
    fn staged(&self) -> impl Iterator<Item = (SpaceId, &TypeName, &Staged)> {
        self.types.iter().flat_map(|(space, types)| types.iter().map(|(ty, staged)| (*space, ty, staged)))
    }

    /// [`Import::for_each_entry`], with the history that each names.
    fn for_each_history(&self, staged: &Staged, mut each: impl FnMut(Item, Moved) -> Result<()>) -> Result<()> {
        let mut pass_on = |items: &mut Vec<Item>| {
            let found: Vec<_> = items.iter().map(|item| self.histories.get(item.last)).collect();
            items.drain(..).zip(found).try_for_each(|(item, moved)| each(item, moved.ok_or(MISMATCH)?))
        };
        let mut items = Vec::with_capacity(LOOKUPS);
        self.for_each_entry(staged, |item| {
            items.push(item);
            if items.len() == LOOKUPS { pass_on(&mut items) } else { Ok(()) }
        })?;
        pass_on(&mut items)
    }

    /// The stubs' offsets count from the start of the records, whose place in the log is not yet known.
    fn write_stubs(&self, first_number: u64, run: &mut RunWriter) -> Result<Vec<Written>> {
        let (mut types, mut all_trees, mut value) = (Vec::new(), 0, Vec::new());
        for (number, (space, ty, staged)) in (first_number..).zip(self.staged()) {
            let (mut written, mut trees, mut before) = (Written::default(), 0, None::<TreeId>);
            self.for_each_history(staged, |item, Moved { created, last, last_bytes, length }| {
                if before.is_some_and(|before| before >= item.id) || item.heads.is_empty() {
                    return Err(MISMATCH);
                }
                let mut held =
                    Tip { last: Some(last), heads: item.heads.clone(), length: length.into(), ..Tip::default() };
                let changed = last + u64::from(last_bytes);
                written.changed = written.changed.max(changed);
                written.has_twins |= before.replace(item.id).is_some_and(|before| before.prefix() == item.id.prefix());
                written.has_names |= item.root.is_some_and(|(author, _)| author == instep_model::Root::NO_AUTHOR);
                if held.length >= self.folder.long_history() {
                    held.edition = self.long.edition(created, staged.key, &item);
                    written.unindexed.extend(held.edition.is_none().then_some(item.id));
                }
                trees += 1;
                value.clear();
                Stub { id: item.id, known: item.heads, held, created, changed }.encode_relative(&mut value);
                Ok(run.push(&tree_key(number, item.id), Some(&value))?)
            })?;
            if trees != self.tally.sum(space, ty).ok_or(MISMATCH)?.trees {
                return Err(MISMATCH);
            }
            all_trees += trees;
            types.push(written);
        }
        let has_deletion = |space: &SpaceId| self.deletions.iter().any(|listed| listed.space == *space);
        let may_have_remains = !self.with_remains.is_empty() && self.with_remains.iter().all(has_deletion);
        let purges = self.deletions.iter().filter(|listed| listed.is_purge()).count() as u64;
        if (all_trees..=all_trees + purges).contains(&self.histories.count()) || may_have_remains {
            Ok(types)
        } else {
            Err(MISMATCH)
        }
    }

    fn write_roots(&self, first_number: u64, run: &mut RunWriter) -> Result<()> {
        (first_number..).zip(self.staged()).try_for_each(|(number, (.., staged))| {
            self.for_each_entry(staged, |item| {
                let ((author, nonce), mut value) = (item.root.ok_or(MISMATCH)?, [0; 48]);
                value[..32].copy_from_slice(&author.0);
                value[32..].copy_from_slice(&nonce);
                Ok(run.push(&tree_key(number, item.id), Some(&value))?)
            })
        })
    }

    fn write_run(&self, table: TableId, first_number: u64, mut run: RunWriter) -> Result<Vec<Written>> {
        let mut types = Vec::new();
        match table {
            TableId::Stubs => types = self.write_stubs(first_number, &mut run)?,
            TableId::Roots => self.write_roots(first_number, &mut run)?,
            TableId::Meta => {
                self.records.file.sync()?;
                locked(&self.packs).write(self.records.len)?;
            }
            TableId::Changes => (first_number..)
                .zip(self.staged())
                .try_for_each(|(number, (.., staged))| self.long.write(&self.entries, staged.key, number, &mut run))?,
        }
        run.finish()?;
        Ok(types)
    }
}

impl Build {
    /// Takes in the results of its jobs, and gives either the copy or, while any is still to run, itself.
    pub fn finish(mut self) -> Result<Result<Built, Self>> {
        while let Some(types) = self.writing.last().and_then(Ticket::take) {
            self.writing.pop();
            self.types.extend(types?);
        }
        Ok(if self.writing.is_empty() { Ok(Built(self)) } else { Err(self) })
    }
}

impl Store {
    /// Gives the jobs that check a copy, write its runs, and make it durable. Call it with nothing uncommitted.
    pub fn build(&mut self, import: Import) -> Result<(Build, Vec<Job>)> {
        let first_number = self.index.reserve_numbers(import.staged().count());
        self.commit()?;
        let import = Arc::new(import);
        let job = |(table, file): (TableId, &Arc<_>)| {
            let (import, run) = (import.clone(), self.index.table(table).writer(Arc::clone(file)));
            Job::new("index a copy", move || import.write_run(table, first_number, run))
        };
        let (jobs, writing) = TableId::ALL.into_iter().zip(&import.runs).map(job).unzip();
        Ok((Build { import, first_number, writing, types: Vec::new() }, jobs))
    }

    /// Whether [`Store::begin_install`] can be called now. If not, a job is out whose end will allow it.
    pub fn can_install(&self) -> bool {
        self.index.can_ingest()
    }

    /// Gives the job that durably makes a copy's records the end of the log, and its entries part of the index. The store
    /// must have nothing of its spaces. Until [`Store::install`], only read it, and begin none of its other jobs.
    /// After an error open the store again: it then has no part of the copy, or the records, or all.
    pub fn begin_install(&mut self, Built(build): Built) -> Result<(Installing, Job)> {
        let Build { import, first_number, types, .. } = &build;
        if import.records.len == 0 || import.types.keys().any(|space| self.types(*space).next().is_some()) {
            return Err(Error::Invalid("a copy needs records, and spaces that the store does not have"));
        }
        let ingest = self.index.ingester(&import.dir, *first_number..first_number + types.len() as u64);
        let extent = self.log_end()..self.log_end() + import.records.len;
        let splice =
            self.side.log.splicer(import.dir.clone(), locked(&import.packs).written.clone(), import.records.len);
        let (job, ticket) = Job::new("install a copy", move || {
            let runs = ingest()?;
            splice()?;
            Ok(runs)
        });
        Ok((Installing { build, extent, ticket, runs: None }, job))
    }

    /// Shows the copy, once that job [has ended](Installing::has_ended). Until this commit is durable, a crash leaves the
    /// records alone.
    pub fn install(&mut self, mut installing: Installing) -> Result<Installed> {
        assert!(installing.has_ended(), "a copy is shown only once it is durable");
        let Installing { build: Build { import, first_number, types, .. }, extent, runs, .. } = installing;
        self.index.ingest(runs.expect("its job has ended")?);
        self.side.log.spliced(&extent);
        let numbers = first_number..first_number + types.len() as u64;
        for ((number, (space, ty, _)), written) in numbers.zip(import.staged()).zip(types) {
            let sum = import.tally.sum(space, ty).ok_or(MISMATCH)?;
            let mut state = TypeState::new(space, ty.clone());
            state.summary = Summary { trees: sum.trees, present: sum.trees, changed: extent.start + written.changed };
            state.hash = Some(sum.hash.clone().into());
            state.has_twins = written.has_twins;
            state.has_names = written.has_names;
            state.content.start = extent.start;
            state.content.end = extent.end;
            self.index.add_ingested_type(number, state);
            self.backlog.trees.extend(written.unindexed.into_iter().map(|tree| (number, tree)));
        }
        let trees = import.staged().filter_map(|(space, ty, _)| import.tally.sum(space, ty)).map(|sum| sum.trees);
        let dead_end = if import.histories.count() > trees.sum() { extent.end } else { extent.start };
        for listed in &import.deletions {
            let record = extent.start + listed.record.start..extent.start + listed.record.end;
            self.list_deletion_before(Listed { record, ..listed.clone() }, dead_end);
        }
        self.commit()?;
        let payloads = import.payloads.iter().map(|offset| extent.start + offset).collect();
        let landmarks = import.landmarks.iter().map(|(there, here)| (*there, extent.start + here)).collect();
        Ok(Installed { extent, payloads, landmarks, cleanup: Job::new("clean up", move || drop(import)).0 })
    }

    /// The first copy in the log that ends after `offset`. Its records were saved before they came.
    pub fn extent_from(&self, offset: Offset) -> Option<Range<Offset>> {
        self.side.log.segments().extent_from(offset)
    }

    /// The copy that a space has come in, if any.
    pub fn extent_of(&self, space: SpaceId) -> Option<Range<Offset>> {
        let (_, members) = self.index.catalog.find(space, &TypeName::members())?;
        Some(members.content.start..members.content.end).filter(|extent| !extent.is_empty())
    }

    /// Whether the index has had the entries of the copy at `extent` since it was installed.
    pub fn has_installed(&self, extent: &Range<Offset>) -> bool {
        self.index.catalog.from(0).any(|(_, state)| state.content.end == extent.end)
    }
}
