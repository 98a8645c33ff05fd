//! Looking up the trees of waiting changes in jobs. In a large space that is the dearest part of logging a change.
//!
//! Nothing waits for such a job. If a change's turn comes first, the node has time to make the lookup itself.

use std::collections::VecDeque;

use instep_disk::{Job, Ticket};
use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::{Foreseen, Store, WARMED_TREES};
use instep_wire::Record;

/// Fewer changes than this are not worth a thread's waking.
const FEWEST_CHANGES: usize = 32;
/// About how many lookups go in one job.
const JOB_CHANGES: usize = 1024;

/// What has been done ahead for one run of records.
#[derive(Default)]
pub(crate) enum Foresight {
    #[default]
    Unconsidered,
    Sought(Ticket<Vec<Option<Foreseen>>>),
    /// For the records that are left.
    Found(std::vec::IntoIter<Option<Foreseen>>),
    Nothing,
}

fn name(record: &Record) -> (&TypeName, TreeId) {
    (&record.ty, record.change.tree())
}

impl Foresight {
    pub fn is_unconsidered(&self) -> bool {
        matches!(self, Self::Unconsidered)
    }

    fn collect(&mut self) {
        if let Self::Sought(ticket) = self {
            *self = ticket.take().map_or(Self::Nothing, |found| Self::Found(found.into_iter()));
        }
    }

    /// Leaves out the records that are not `kept`.
    pub fn retain(&mut self, kept: &[bool]) {
        self.collect();
        if let Self::Found(found) = self
            && kept.contains(&false)
        {
            *found =
                Vec::from_iter(found.zip(kept).filter_map(|(found, is_kept)| is_kept.then_some(found))).into_iter();
        }
    }

    /// Speeds up placing the records that are `coming`, once in every so many that are `done`.
    pub fn prepare<'a>(
        &mut self,
        store: &Store,
        space: SpaceId,
        done: usize,
        coming: impl Iterator<Item = &'a Record>,
    ) {
        if !done.is_multiple_of(WARMED_TREES) {
            return;
        }
        store.warm_lookups(space, coming.take(WARMED_TREES).map(name));
        self.collect();
        if let Self::Found(found) = self {
            found.take(WARMED_TREES).flatten().for_each(|foreseen| store.prime(foreseen));
        }
    }
}

/// The lookups that one turn has asked for.
#[derive(Default)]
pub(crate) struct Scouts {
    /// Each with its number of changes.
    errands: VecDeque<(Job, usize)>,
}

impl Scouts {
    /// Has the trees of `records` looked up, if that is worth it.
    pub fn send<'a>(
        &mut self,
        store: &Store,
        space: SpaceId,
        records: impl ExactSizeIterator<Item = &'a Record>,
    ) -> Foresight {
        let count = records.len();
        let ahead = (count >= FEWEST_CHANGES).then(|| store.look_ahead_for(space, records.map(name)));
        let Some(ahead) = ahead.flatten() else { return Foresight::Nothing };
        let (errand, ticket) = Job::new("look up one run", move || ahead.find());
        self.errands.push_back((errand, count));
        Foresight::Sought(ticket)
    }

    /// A job for the first of them.
    pub fn next_job(&mut self) -> Option<Job> {
        let (mut errands, mut changes) = (Vec::new(), 0);
        while let Some((errand, count)) = self.errands.pop_front_if(|_| changes < JOB_CHANGES) {
            errands.push(errand);
            changes += count;
        }
        (changes > 0).then(|| Job::new("look ahead", move || errands.into_iter().for_each(Job::run)).0)
    }
}
