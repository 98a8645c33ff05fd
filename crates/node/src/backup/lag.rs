//! How far the backup is behind, as a node can tell.
//!
//! Operators go by the least lag among the nodes, so none may show too little. A node's timer misses the time that a message has
//! waited for it, and its clock may be behind. So the age of any news is the greater of what the two say.

use instep_wire::{BackupRuns, Now};

use crate::backup_protocol::Progress;

/// A time by the node's timer and by its clock.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub now: Now,
    pub clock_ms: u64,
}

#[derive(Default)]
pub(crate) struct Lag {
    /// What a backup that follows has last said.
    told: Option<Progress>,
    claim: Option<Claim>,
    /// The time of the last run to begin, with what holds once that is complete.
    begun: Option<(u64, Claim)>,
}

/// A lag that the backup had at most, and when.
#[derive(Clone, Copy)]
struct Claim {
    lag_ms: u64,
    at: Now,
}

impl Claim {
    /// For news that was true at `time_ms`, and is `heard` later.
    fn new(lag_ms: u64, time_ms: u64, heard: Moment) -> Self {
        Self { lag_ms: lag_ms.saturating_add(heard.clock_ms.saturating_sub(time_ms)), at: heard.now }
    }

    fn lag_ms_at(self, now: Now) -> u64 {
        self.lag_ms.saturating_add(now.saturating_sub(self.at).as_millis() as u64)
    }
}

impl Lag {
    pub fn hear_progress(&mut self, progress: Progress, time_ms: u64, heard: Moment) {
        self.claim = progress.lag_ms.map(|lag_ms| Claim::new(lag_ms, time_ms, heard)).or(self.claim);
        self.told = Some(progress);
    }

    pub fn hear_of_begun_run(&mut self, time_ms: u64, heard: Moment) {
        self.begun = Some((time_ms, Claim::new(0, time_ms, heard)));
    }

    /// Whatever a backup that follows has said was wrong is then over.
    pub fn hear_of_complete_run(&mut self, time_ms: u64, heard: Moment) {
        let by_its_start = self.begun.filter(|(begun_ms, _)| *begun_ms == time_ms).map(|(_, claim)| claim);
        let by_the_clock = (heard.clock_ms >= time_ms).then(|| Claim::new(0, time_ms, heard));
        let claims = by_its_start.or(by_the_clock).into_iter().chain(self.claim);
        self.claim = claims.min_by_key(|claim| claim.lag_ms_at(heard.now));
        self.told = None;
    }

    /// `None` if the node knows of no backup. One that has heard nothing since it started goes by the `runs` in its ledger.
    pub fn progress(&self, runs: Option<BackupRuns>, moment: Moment) -> Option<Progress> {
        let told = self.told.clone().or(runs.map(|_| Progress::default()))?;
        let completed_ms = runs.map(|runs| runs.completed_ms).filter(|time_ms| *time_ms > 0);
        let since_run_ms = completed_ms.and_then(|time_ms| moment.clock_ms.checked_sub(time_ms));
        Some(Progress { lag_ms: self.claim.map(|claim| claim.lag_ms_at(moment.now)).or(since_run_ms), ..told })
    }
}
