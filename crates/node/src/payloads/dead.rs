//! Removing the large payloads that deletions cover, and no longer missing them.
//!
//! Nothing of this is stored. Each start and each deletion has a job go through the folders of all spaces.

use std::{collections::BTreeSet, io, time::Duration};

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
    /// It says whether it has found anything.
    job: Option<Ticket<io::Result<bool>>>,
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

fn remove(files: &Files, sweep: &Sweep, is_dead: impl Fn(SpaceId, &TypeName) -> bool) -> io::Result<bool> {
    let mut has_found_any = false;
    for space in files.spaces()? {
        let types = files.types(space)?;
        let dead = Vec::from_iter(types.iter().filter(|ty| is_dead(space, ty)));
        has_found_any |= !dead.is_empty();
        if !dead.is_empty() && dead.len() == types.len() {
            sweep.remove_space(space)?;
            continue;
        }
        for ty in dead {
            sweep.remove_dead_type(space, ty)?;
        }
    }
    Ok(has_found_any)
}

/// Removes those of erased trees, in the spaces that have had a purge `since` that mark.
fn remove_erased(files: &Files, sweep: &Sweep, log: &DurableLog, since: Option<u64>) -> io::Result<bool> {
    let mut has_found_any = false;
    for space in files.spaces()?.into_iter().filter(|space| log.has_purge_after(*space, since)) {
        for ty in files.types(space)? {
            has_found_any |= sweep.remove_trees(space, &ty, |tree| log.is_tree_dead(space, &ty, tree))?;
        }
    }
    Ok(has_found_any)
}

/// Tells the spaces of other nodes of which this one has payloads and no record, so that no deletion would reach them. A withdrawn
/// change may have begun to copy them, or they have moved away while the node was losing its log.
fn abandoned_copies(log: &Log, ledger: &Ledger, may_abandon: bool) -> impl Fn(SpaceId) -> bool + use<> {
    let known = may_abandon.then(|| (ledger.clone(), &log.spaces() | &log.freeing.due.keys().copied().collect()));
    move |space| {
        known.as_ref().is_some_and(|(ledger, logged)| {
            !ledger.place(space).is_holder(ledger.me())
                && ledger.may_free(space)
                && !ledger.kept_spaces.contains_key(&space)
                && !logged.contains(&space)
        })
    }
}

impl Payloads {
    /// Takes in that no log is set apart any more.
    pub fn note_old_logs_gone(&mut self) {
        self.removal.has_old_logs = false;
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
            if outcome.inspect_err(|error| tracing::warn!(%error, "cannot remove dead payloads")).unwrap_or(true) {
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
        // The sweep spares whatever is stored from now on, as when a space comes back.
        let (files, sweep, durable) = (self.files.clone(), self.files.sweep(), log.store.durable_log());
        let is_repeat = removal.again_at.is_some_and(|at| now >= at);
        let since = removal.deletions.filter(|_| !is_repeat);
        let (job, ticket) = Job::new("remove payloads", move || {
            let of_types = remove(&files, &sweep, |space, ty| {
                left.contains(&space) || is_abandoned(space) || durable.is_type_dead(space, ty)
            });
            Ok(remove_erased(&files, &sweep, &durable, since)? | of_types?)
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
