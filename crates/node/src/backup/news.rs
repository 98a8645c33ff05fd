//! What a node has heard of the backup.
//!
//! It keeps the backup's own dates, and works out no age: after a pause or a restart only its clock could tell, and that may be wrong.

use instep_wire::BackupRuns;

use crate::backup_protocol::Progress;

/// What a backup that follows has last said.
#[derive(Default)]
pub(crate) struct News(Option<Progress>);

impl News {
    pub fn hear_progress(&mut self, progress: Progress) {
        let complete_to_ms = progress.complete_to_ms.or(self.complete_to_ms());
        self.0 = Some(Progress { complete_to_ms, ..progress });
    }

    /// A later date than a run's own start is from before the clocks were set back.
    pub fn hear_of_begun_run(&mut self, time_ms: u64) {
        if let Some(progress) = &mut self.0 {
            progress.complete_to_ms = progress.complete_to_ms.min(Some(time_ms));
        }
    }

    /// Whatever a backup that follows has said was wrong is then over.
    pub fn hear_of_complete_run(&mut self) {
        self.0 = Some(Progress { complete_to_ms: self.complete_to_ms(), ..Progress::default() });
    }

    /// `None` if the node knows of no backup. The `runs` are those in its ledger, which outlast a restart.
    pub fn progress(&self, runs: Option<BackupRuns>) -> Option<Progress> {
        let told = self.0.clone().or(runs.map(|_| Progress::default()))?;
        let completed_ms = runs.map(|runs| runs.completed_ms).filter(|time_ms| *time_ms > 0);
        Some(Progress { complete_to_ms: told.complete_to_ms.max(completed_ms), ..told })
    }

    fn complete_to_ms(&self) -> Option<u64> {
        self.0.as_ref()?.complete_to_ms
    }
}
