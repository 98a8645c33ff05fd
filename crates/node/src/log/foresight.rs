//! Looking up the trees of waiting changes in jobs. In a large space that is the dearest part of logging a change.
//!
//! Nothing waits for such a job. If a change's turn comes first, the node has time to make the lookup itself.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
};

use instep_disk::Job;
use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::{Foreseen, Store, TreesAhead};
use instep_wire::Record;

/// Fewer lookups than this are not worth a thread's waking.
const FEWEST_LOOKUPS: usize = 16;
/// About how many go in one job.
const JOB_LOOKUPS: usize = 256;
/// How many turns before its own a change is looked up. What is found much sooner is often void by then.
pub(crate) const TURNS_AHEAD: usize = 8;

type Findings = Arc<OnceLock<Vec<Option<Foreseen>>>>;

/// What has been done ahead for one run of records.
#[derive(Default)]
pub(crate) struct Foresight(Option<Sought>);

struct Sought {
    era: u64,
    findings: Findings,
    /// Where the run begins among them.
    first: usize,
}

impl Foresight {
    /// Whether nothing has been sought that could still be of use.
    pub fn is_wanting(&self, store: &Store) -> bool {
        self.0.as_ref().is_none_or(|sought| sought.era != store.look_ahead_era())
    }

    /// What has been found for the run's records, from the one `at` on. It may be nothing.
    pub fn from(&self, at: usize) -> &[Option<Foreseen>] {
        self.0.as_ref().and_then(|sought| sought.findings.get()?.get(sought.first + at..)).unwrap_or_default()
    }
}

pub(crate) fn name(record: &Record) -> (&TypeName, TreeId) {
    (&record.ty, record.change.tree())
}

/// The lookups that one turn has asked for. Runs of any spaces share a job.
#[derive(Default)]
pub(crate) struct Scouts {
    errands: VecDeque<(TreesAhead, Findings)>,
}

impl Scouts {
    /// Has the trees of `records` looked up.
    pub fn send(&mut self, store: &Store, space: SpaceId, records: &[Record]) -> Foresight {
        if self.errands.back().is_none_or(|(trees, _)| trees.lookups() >= JOB_LOOKUPS) {
            self.errands.push_back((store.trees_ahead(), Findings::default()));
        }
        Foresight(self.errands.back_mut().map(|(trees, findings)| {
            let first = trees.add(store, space, records.iter().map(name));
            Sought { era: store.look_ahead_era(), findings: findings.clone(), first }
        }))
    }

    /// The next job that is worth it.
    pub fn next_job(&mut self) -> Option<Job> {
        let (trees, findings) =
            std::iter::from_fn(|| self.errands.pop_front()).find(|(trees, _)| trees.lookups() >= FEWEST_LOOKUPS)?;
        Some(Job::new("look ahead", move || drop(findings.set(trees.find()))).0)
    }
}
