//! Leaving the indexing of a refill to jobs, a large batch at a time, while the node's thread goes on logging.
//!
//! A batch stays among the unsaved changes until the index has it, so all else finds it where it always would.

use std::collections::BTreeSet;

use instep_disk::{Job, Ticket};
use instep_model::SpaceId;
use instep_store::{Graft, Offset, Result};

use super::{Counts, Log};

#[derive(Default)]
pub(super) struct Bulk {
    /// The spaces that [`Log::reveal`] leaves alone.
    pub aside: BTreeSet<SpaceId>,
    /// The batch that a job has.
    out: Option<(Ticket<Result<Graft>>, Counts)>,
    /// Whether a batch is due, and waits for the last one or for the store.
    is_waiting: bool,
    /// A batch has failed. Nothing is set aside until the index has been given the log up to here change by change.
    failed_to: Offset,
}

impl Bulk {
    /// Drops the batch if it has changes of `space`.
    pub fn forget(&mut self, space: SpaceId) {
        self.out.take_if(|(_, counts)| counts.iter().any(|(of, _)| *of == space));
    }
}

impl Log {
    /// Whether to log no more from peers until a job ends.
    pub fn is_backlogged(&self) -> bool {
        self.store.is_backlogged() || self.bulk.is_waiting
    }

    /// Takes in the batch that a job has indexed, if there is one, and says what it held.
    pub fn end_batch(&mut self) -> Counts {
        let Some(graft) = self.bulk.out.as_ref().and_then(|(ticket, _)| ticket.take()) else { return Counts::new() };
        let counts = self.bulk.out.take().map(|(_, counts)| counts).unwrap_or_default();
        match graft.and_then(|graft| self.commit_indexed(&counts, self.end(), |store| store.graft(graft))) {
            Ok(()) => counts,
            Err(error) => {
                self.fail_batch(&error);
                Counts::new()
            }
        }
    }

    fn fail_batch(&mut self, error: &instep_store::Error) {
        tracing::debug!(%error, "a batch has to be indexed change by change");
        self.bulk.failed_to = self.end();
    }

    /// Sets aside the spaces for which `frontier` gives one, and begins a batch if enough of theirs is saved.
    pub fn begin_batch(&mut self, mut frontier: impl FnMut(SpaceId) -> Option<Offset>) -> Option<Job> {
        let lent = self.bulk.out.iter().flat_map(|(_, counts)| counts.iter().map(|(space, _)| *space));
        let (mut aside, mut counts) = (BTreeSet::from_iter(lent), Counts::new());
        for (&space, unsaved) in &self.unsaved {
            if let Some(frontier) = frontier(space).filter(|_| self.visible_to(space) >= self.bulk.failed_to) {
                aside.insert(space);
                counts.extend(Some((space, unsaved.count_to(frontier))).filter(|(_, count)| *count > 0));
            }
        }
        self.bulk.aside = aside;
        // Each batch costs a flush, so what waits for other reasons must not make for many small ones.
        let is_most = 2 * counts.iter().map(|(_, count)| *count as u64).sum::<u64>() > self.unsaved_count();
        let batches = if is_most { self.unsaved_bytes / self.store.overlay_bytes() as u64 } else { 0 };
        let is_free = self.bulk.out.is_none() && self.store.can_branch();
        self.bulk.is_waiting = batches >= 2 && !is_free;
        if batches == 0 || !is_free {
            return None;
        }
        let mut changes = Vec::with_capacity(self.unsaved_count() as usize);
        counts.iter().for_each(|(space, count)| changes.extend(self.unsaved[space].changes().range(..count).cloned()));
        let branch = self.store.branch(changes).inspect_err(|error| self.fail_batch(error)).ok()?;
        let (job, ticket) = Job::new("index a batch", move || branch.grow());
        self.bulk.out = Some((ticket, counts));
        Some(job)
    }
}

#[test]
fn the_types_of_a_batch_count_once_against_the_limit() {
    use instep_model::{Change, Heads, Kind, Payload, Root, SecretKey, TypeName, limits::TYPES_PER_SPACE};
    use instep_store::{Config, Store, Tip};

    let (key, space) = (SecretKey::from_seed([1; 32]), SpaceId::default());
    let store = Store::open(instep_disk::SimDisk::new(0).shared(), Config { overlay_bytes: 1, ..Config::node(0) });
    let mut log = Log::new(store.unwrap(), key.id(), None);
    for number in 0..TYPES_PER_SPACE / 2 {
        let root = Root { space, ty: format!("t{number}").parse().unwrap(), author: key.id(), nonce: [0; 16] };
        let (parents, payload) = (Heads::one(root.id().as_change()), Payload::Inline("".into()));
        let change = Change::sign(&key, root.id(), parents, 0, Kind::Opaque, payload).unwrap();
        let record = instep_wire::Record { ty: root.ty, nonce: Some(root.nonce), change };
        log.append(space, &record, &Tip::default(), None).unwrap();
    }
    log.store.log_sync_job().into_iter().for_each(Job::run);
    assert!(log.begin_batch(|_| Some(Offset::MAX)).is_some());
    assert!(log.has_room_for(space, &TypeName::new("another").unwrap()));
}
