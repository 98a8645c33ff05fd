//! What a run does after its passes, for a backup that follows: merging, ending full runs, pruning and checking.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::SpaceId;
use instep_wire::PayloadKey;

use super::Clock;
use crate::{Archive, Error, Pruned, Result, archive::catalog::Forgotten};

pub(super) struct Upkeep {
    archive: Archive,
    /// The packs whose turn came before this time have been checked.
    checked_ms: u64,
    /// After an error, the catalog in memory is not the disk's.
    must_reload: bool,
}

/// What the passes knew when an upkeep began.
pub(super) struct Order {
    pub clock: Clock,
    pub undo: Duration,
    /// The number of the run, and the spaces that had been read to their ends by then.
    pub run: u64,
    pub reached: BTreeSet<SpaceId>,
    /// The spaces that must not be pruned, since the cluster may have lost or undone something there.
    pub spared: BTreeSet<SpaceId>,
}

/// What the passes have to know afterwards.
#[derive(Default)]
pub(super) struct Findings {
    pub forgotten: Forgotten,
    pub lacking_payloads: Vec<PayloadKey>,
    pub lost_payloads: BTreeSet<PayloadKey>,
    /// The spaces in which the cluster lacks something that the backup has.
    pub shortfalls: BTreeMap<SpaceId, String>,
    pub damage: Vec<String>,
    pub pruned: Pruned,
    pub failure: Option<Error>,
}

impl Upkeep {
    pub fn new(archive: Archive, checked_ms: u64) -> Self {
        Self { archive, checked_ms, must_reload: false }
    }

    pub fn carry_out(&mut self, order: &Order) -> Findings {
        let mut findings = Findings::default();
        let mut outcome = self.tidy(order, &mut findings);
        if outcome.as_ref().is_err_and(Error::is_disk_full) {
            outcome = self.archive.release_reserve().and_then(|()| self.tidy(order, &mut findings));
        }
        self.archive.keep_reserve();
        findings.failure = outcome.err();
        findings.forgotten = std::mem::take(&mut self.archive.catalog.forgotten);
        findings.lacking_payloads = self.archive.lacking_payloads().cloned().collect();
        findings.lost_payloads.clone_from(&self.archive.catalog.lost_payloads);
        findings
    }

    /// A merge that fails holds up no pruning, which may make room for it, and neither holds up the checks.
    fn tidy(&mut self, order: &Order, findings: &mut Findings) -> Result<()> {
        let merged = self.attempt(order, |archive| {
            findings.damage.extend(archive.find_lost_packs()?.iter().map(|path| format!("{path} is lost")));
            archive.merge_segments()
        });
        let pruned = self.attempt(order, |archive| {
            findings.shortfalls = complete_full_runs(archive, order)?;
            if order.clock.is_agreed {
                let spared = order.spared.iter().chain(findings.shortfalls.keys()).copied().collect();
                findings.pruned = archive.prune(order.clock.time_ms, order.undo, spared)?;
                findings.shortfalls.append(&mut findings.pruned.failed);
            }
            Ok(())
        });
        let checked_ms = std::mem::replace(&mut self.checked_ms, order.clock.time_ms);
        let checked = self.attempt(order, |archive| {
            findings.damage.extend(archive.scrub_share(checked_ms)?);
            Ok(())
        });
        merged.and(pruned).and(checked)
    }

    fn attempt(&mut self, order: &Order, work: impl FnOnce(&mut Archive) -> Result<()>) -> Result<()> {
        if std::mem::replace(&mut self.must_reload, true) {
            self.archive.reload()?;
        }
        self.archive.take_in_segments()?;
        self.archive.catalog.run.time_ms = order.clock.time_ms;
        work(&mut self.archive)?;
        self.must_reload = false;
        Ok(())
    }
}

fn complete_full_runs(archive: &mut Archive, order: &Order) -> Result<BTreeMap<SpaceId, String>> {
    let has_begun_since = |space: &SpaceId| {
        let start = archive.catalog.spaces.get(space).and_then(|progress| progress.open_start());
        start.is_some_and(|start| start.number > order.run)
    };
    let reached = Vec::from_iter(order.reached.iter().copied().filter(|space| !has_begun_since(space)));
    let shortfalls = archive.complete_fresh_starts(&reached)?;
    archive.forget_packs_taken_again();
    match archive.commit() {
        // Pruning needs no room to remove payloads.
        Err(error) if error.is_disk_full() => {}
        outcome => outcome.and_then(|()| archive.remove_unlisted_packs())?,
    }
    Ok(shortfalls.into_iter().map(|(space, shortfall)| (space, shortfall.to_string())).collect())
}
