//! One round of clearing, for all trees that are ready for it.
//!
//! Opening writes content again from the commit log, so the zeros have to wait for a flush that covers the erased records.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use instep_disk::Job;
use instep_model::codec::Reader;

use super::{Kind, LAST_OF_EARLIER_OUTBOX, STEP_RECORDS, Task, Tasks, Wiped};
use crate::{
    Offset, Result,
    index::{Evacuation, Index},
};

const MOST_TASKS: usize = 16_384;

/// Each stage ends by what the index shows, so a commit that fails only has its step taken again.
#[derive(Debug)]
enum Stage {
    Evacuating,
    /// Until the checkpoint lies beyond this end of the commits.
    Flushing(Offset),
    /// The job gives `None` if it has failed.
    Zeroing(Arc<OnceLock<Option<BadPages>>>),
}

/// Where the disk has refused zeros.
#[derive(Debug, Default)]
struct BadPages {
    /// In the content of the types with these numbers, which are then stored again in new files.
    in_types: BTreeSet<u64>,
    /// In the commit log. A disk may refuse a part of a bad sector, so a later round tries again with more of that page.
    in_commits: bool,
}

#[derive(Debug)]
pub(super) struct Round {
    tasks: Vec<Task>,
    /// By the numbers of their types.
    records: BTreeMap<u64, Vec<Range<Offset>>>,
    evacuation: Evacuation,
    /// Whether its flush and a merge will take the last records of an earlier format's outbox.
    ends_earlier_outbox: bool,
    stage: Stage,
}

impl Round {
    pub fn begin(index: &mut Index, waiting: &Tasks) -> Result<Self> {
        let (mut tasks, mut records) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for entry in waiting.all(index, Kind::ClearAndMerge).chain(waiting.all(index, Kind::Clear)).take(MOST_TASKS) {
            let (task, value) = entry?;
            let input = &mut Reader::new(&value);
            while let (Ok(start), Ok(end)) = (input.varint(), input.varint()) {
                records.entry(task.number).or_default().push(start..end);
            }
            tasks.push(task);
        }
        let ends_earlier_outbox = index.may_have_earlier_outbox() && !index.uses_earlier_outbox()?;
        Ok(Self {
            tasks,
            records,
            evacuation: index.outbox.begin_evacuation()?,
            ends_earlier_outbox,
            stage: Stage::Evacuating,
        })
    }

    pub fn go_on(&mut self, index: &mut Index, waiting: &mut Tasks) -> Result<Wiped> {
        match &self.stage {
            Stage::Evacuating => {
                if index.evacuate(&mut self.evacuation, STEP_RECORDS)? {
                    self.stage = Stage::Flushing(index.commits.end());
                }
            }
            Stage::Flushing(end) => match index.settled_flush() {
                Some(flushed) if flushed > *end => return Ok(Wiped::Zeroing(self.zero(index, flushed))),
                Some(_) if index.is_flush_due(true) => index.flush_next(),
                _ => return Ok(Wiped::Nothing),
            },
            Stage::Zeroing(outcome) => match outcome.get() {
                None => return Ok(Wiped::Nothing),
                Some(None) => return Err(io::Error::other("cannot write zeros over erased records").into()),
                Some(Some(bad_pages)) => return Ok(self.end(index, waiting, bad_pages)),
            },
        }
        Ok(Wiped::Some)
    }

    fn zero(&mut self, index: &mut Index, flushed: Offset) -> Job {
        let files_of = |number| index.catalog.get(number)?.files.clone();
        let records = std::mem::take(&mut self.records).into_iter();
        let content =
            Vec::from_iter(records.filter_map(|(number, records)| Some((number, files_of(number)?, records))));
        let (wipe_commits, bury_files) = (index.commits.wiper(flushed), index.outbox.burial(&self.evacuation));
        let disk = index.folder.disk.clone();
        let work = move || {
            let mut bad_pages = BadPages::default();
            for (number, files, records) in content {
                let plain = files.through(disk.clone());
                let (mut start, mut end) = (Offset::MAX, 0);
                for record in records {
                    start = start.min(record.start);
                    end = end.max(record.end);
                    if !files.zero(record, &plain)? {
                        bad_pages.in_types.insert(number);
                    }
                }
                files.sync(start..end)?;
            }
            bad_pages.in_commits = !wipe_commits()?;
            bury_files()?;
            io::Result::Ok(bad_pages)
        };
        let outcome = Arc::new(OnceLock::new());
        self.stage = Stage::Zeroing(outcome.clone());
        index.wiping_job(move || {
            let (bad_pages, result) = match work() {
                Ok(bad_pages) => (Some(bad_pages), Ok(())),
                Err(error) => (None, Err(error)),
            };
            outcome.get_or_init(|| bad_pages);
            result
        })
    }

    fn end(&self, index: &mut Index, waiting: &mut Tasks, bad_pages: &BadPages) -> Wiped {
        for task in &self.tasks {
            task.remove(index);
        }
        for &number in &bad_pages.in_types {
            waiting.add(index, Task { kind: Kind::Copy, number, offset: 0 }, &[]);
        }
        if bad_pages.in_commits {
            waiting.add(index, Task::fresh(Kind::Clear, 0, index), &[]);
        }
        if self.tasks.iter().any(|task| task.kind == Kind::ClearAndMerge) {
            let merge = Task { kind: Kind::Merge, number: 0, offset: index.last_generation() };
            waiting.add(index, merge, if self.ends_earlier_outbox { LAST_OF_EARLIER_OUTBOX } else { &[] });
        }
        Wiped::Round { was_full: self.tasks.len() == MOST_TASKS }
    }
}
