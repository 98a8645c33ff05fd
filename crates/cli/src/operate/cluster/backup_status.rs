//! What `instep cluster status` says of the backup.

use std::fmt;
use std::time::Duration;

use instep_model::SpaceId;
use serde::Serialize;

use super::following::describe_trouble;
use crate::operate::survey::{SpaceSummary, Survey};

#[derive(Serialize)]
pub struct BackupStatus {
    /// The backup has all that was saved longer ago than this. `None` until it has once had all.
    lag_seconds: Option<f64>,
    /// What a backup that follows has last said is wrong.
    failure: Option<String>,
}

impl BackupStatus {
    /// A node that was down or cut off has older news than the others, so the least lag counts.
    pub fn of(survey: &Survey, spaces: &[SpaceSummary]) -> Option<Self> {
        let told = survey.answers().filter_map(|answer| answer.status.backup.as_ref());
        let progress = told.min_by_key(|progress| progress.lag_ms.unwrap_or(u64::MAX))?;
        let label =
            |id: SpaceId| spaces.iter().find(|space| space.id == id).map_or(id.to_string(), SpaceSummary::label);
        Some(Self {
            lag_seconds: progress.lag_ms.map(|lag_ms| Duration::from_millis(lag_ms).as_secs_f64()),
            failure: describe_trouble(progress, label),
        })
    }
}

impl fmt::Display for BackupStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lag_seconds {
            Some(seconds) => {
                let lag = humantime::format_duration(Duration::from_secs(seconds.ceil() as u64));
                write!(f, "backup: at most {lag} behind")?;
            }
            None => f.write_str("backup: not complete yet")?,
        }
        self.failure.as_ref().map_or(Ok(()), |failure| write!(f, "; {failure}"))
    }
}
