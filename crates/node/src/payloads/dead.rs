//! Removing the large payloads that deletions cover, and no longer missing them.
//!
//! Nothing of this is stored. Each start and each deletion has a job go through the folders of all spaces.

use std::{collections::BTreeSet, io, slice, time::Duration};

use instep_disk::{Job, Ticket};
use instep_model::{SpaceId, TypeName};
use instep_payload::{Files, Sweep};
use instep_store::DurableLog;
use instep_wire::Now;

use super::Payloads;
use crate::{ledger::Ledger, log::Log, ready::Ready};

/// The pause before a further job. An upload that was under way may leave a file after the first.
const PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Removal {
    /// [`instep_store::Store::deletions_mark`] when the last job began.
    deletions: Option<u64>,
    /// The spaces that had moved away and been freed by then.
    left: BTreeSet<SpaceId>,
    job: Option<Ticket<Outcome>>,
    /// [`Outcome::unremoved`] of the last job.
    unremoved: u64,
    again_at: Option<Now>,
    /// Whether a log is set apart.
    has_old_logs: bool,
    /// Whether payloads without any record could be removed at the last beat.
    may_abandon: bool,
}

impl Removal {
    pub fn new(log: &Log) -> Self {
        Self { has_old_logs: !log.store.logs_set_apart().is_ok_and(|logs| logs.is_empty()), ..Self::default() }
    }
}

/// What one job has found.
#[derive(Default)]
struct Outcome {
    has_found_any: bool,
    /// How many dead payloads the disk has refused to remove. A folder that it cannot list or sync counts as one.
    unremoved: u64,
}

/// One job's way through the folders. What fails in one folder holds up no other.
struct Pass {
    files: Files,
    sweep: Sweep,
    log: DurableLog,
    /// Erased trees are looked for only in the spaces that have had a purge since this mark.
    since: Option<u64>,
    outcome: Outcome,
}

impl Pass {
    fn run(mut self, is_dead: impl Fn(SpaceId, &TypeName) -> bool) -> Outcome {
        for space in self.listed(self.files.spaces()) {
            let types = self.listed(self.files.types(space));
            let (dead, live): (Vec<_>, Vec<_>) = types.into_iter().partition(|ty| is_dead(space, ty));
            self.remove_types(space, &dead, live.is_empty());
            if self.log.has_purge_after(space, self.since) {
                for ty in &live {
                    self.remove_erased(space, ty);
                }
            }
        }
        self.outcome
    }

    fn listed<T>(&mut self, listing: io::Result<Vec<T>>) -> Vec<T> {
        listing.inspect_err(|error| self.note_failure(error, 1)).unwrap_or_default()
    }

    fn remove_types(&mut self, space: SpaceId, dead: &[TypeName], is_whole_space: bool) {
        if dead.is_empty() {
            return;
        }
        self.outcome.has_found_any = true;
        let removals = if is_whole_space {
            vec![(dead, self.sweep.remove_space(space))]
        } else {
            dead.iter().map(|ty| (slice::from_ref(ty), self.sweep.remove_dead_type(space, ty))).collect()
        };
        for (types, removal) in removals {
            if let Err(error) = removal {
                let left = types.iter().flat_map(|ty| self.files.keys_of(space, ty)).flatten().count();
                self.note_failure(&error, left);
            }
        }
    }

    fn remove_erased(&mut self, space: SpaceId, ty: &TypeName) {
        let is_erased = |tree| self.log.is_tree_dead(space, ty, tree);
        match self.sweep.remove_trees(space, ty, is_erased) {
            Ok(has_found_any) => self.outcome.has_found_any |= has_found_any,
            Err(error) => {
                let keys = self.files.keys_of(space, ty).unwrap_or_default();
                let left = keys.iter().filter(|key| is_erased(key.tree)).count();
                self.note_failure(&error, left);
            }
        }
    }

    fn note_failure(&mut self, error: &io::Error, left: usize) {
        tracing::warn!(%error, "cannot remove dead payloads");
        self.outcome.unremoved += left.max(1) as u64;
    }
}

/// Tells the spaces of other nodes of which this one has payloads and no record, so that no deletion would reach them. A withdrawn
/// change may have begun to copy them, or they have moved away while the node was losing its log.
fn abandoned_copies(log: &Log, ledger: &Ledger, may_abandon: bool) -> impl Fn(SpaceId) -> bool + use<> {
    let known = may_abandon.then(|| (ledger.clone(), &log.spaces() | &log.freeing.due.keys().copied().collect()));
    move |space| {
        known.as_ref().is_some_and(|(ledger, logged)| {
            !ledger.place(space).is_holder(ledger.me())
                && ledger.may_free(space)
                && !ledger.former.kept.contains_key(&space)
                && !logged.contains(&space)
        })
    }
}

impl Payloads {
    /// Takes in that no log is set apart any more.
    pub fn note_old_logs_gone(&mut self) {
        self.removal.has_old_logs = false;
    }

    /// How many payloads that deletions cover the disk has refused to remove.
    pub fn unremoved_count(&self) -> u64 {
        self.removal.unremoved
    }

    /// Has the payloads looked through again, since a dead one has arrived.
    pub fn note_dead_arrival(&mut self) {
        self.removal.again_at = Some(Now::ZERO);
    }

    /// A fetch that a deletion has overtaken may never end, since its source removes the payload too. It can still leave a part.
    fn give_up_dead_fetches(&mut self, log: &Log, now: Now) {
        for key in self.fetcher.wanted().filter(|key| log.store.is_tree_dead(key.space, &key.ty, key.tree)) {
            self.holds.remove(key);
            self.put_aside.push(key.clone());
            self.removal.again_at.get_or_insert(now + PAUSE);
        }
    }

    /// Takes the next step, on a beat.
    pub(super) fn remove_dead(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, now: Now) {
        self.remove_dead_files(log, ledger, ready, now);
        self.give_up_dead_fetches(log, now);
    }

    fn remove_dead_files(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, now: Now) {
        let removal = &mut self.removal;
        if let Some(job) = &removal.job {
            let Some(outcome) = job.take() else { return };
            removal.job = None;
            removal.unremoved = outcome.unremoved;
            if outcome.has_found_any || outcome.unremoved > 0 {
                removal.again_at.get_or_insert(now + PAUSE);
            }
        }
        let (deletions, left) = (log.store.deletions_mark(), log.freeing.needless_payloads());
        // Their records may be in a log that has been set apart.
        let may_abandon = ledger.confirmed
            && ledger.layout.follows_a_change()
            && !removal.has_old_logs
            && !ledger.losses.may_hold_last_copies();
        let has_news =
            !left.is_subset(&removal.left) || deletions != removal.deletions || may_abandon && !removal.may_abandon;
        removal.may_abandon = may_abandon;
        removal.left.clone_from(&left);
        if !has_news && removal.again_at.is_none_or(|at| now < at) {
            return;
        }
        let is_abandoned = abandoned_copies(log, ledger, may_abandon);
        let is_repeat = removal.again_at.is_some_and(|at| now >= at);
        let durable = log.store.durable_log();
        let pass = Pass {
            files: self.files.clone(),
            // It spares whatever is stored from now on, as when a space comes back.
            sweep: self.files.sweep(),
            log: log.store.durable_log(),
            // What has stayed is counted again by each job.
            since: removal.deletions.filter(|_| !is_repeat && removal.unremoved == 0),
            outcome: Outcome::default(),
        };
        let (job, ticket) = Job::new("remove payloads", move || {
            pass.run(|space, ty| left.contains(&space) || is_abandoned(space) || durable.is_type_dead(space, ty))
        });
        ready.start(job);
        let after_new = has_news.then_some(now + PAUSE);
        removal.again_at = removal.again_at.filter(|_| !is_repeat).or(after_new);
        removal.deletions = deletions;
        removal.job = Some(ticket);
        self.roll.prune();
        // Those that wait their turn are passed over when their records are read.
        self.untried.append(&mut self.stuck);
        self.untried.append(&mut self.excused);
        for (key, missing) in self.missing.extract_if(.., |key, _| log.store.is_tree_dead(key.space, &key.ty, key.tree))
        {
            for start in missing.starts {
                self.lacks.remove(key.space, start);
            }
            self.witness.forget(&key);
            self.put_aside.push(key);
        }
    }
}
