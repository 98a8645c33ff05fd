//! What `instep cluster status` says of the backup.

use std::fmt;
use std::time::Duration;

use instep_model::SpaceId;
use instep_net::Client;
use instep_node::backup_protocol::Progress;
use serde::Serialize;

use super::following::describe_trouble;
use crate::operate::survey::{ClusterClock, SpaceSummary, Survey};

/// By how much two readings of the cluster's clock can differ.
const CLOCK_ERROR_MS: u64 = 2000;

#[derive(Serialize)]
pub struct BackupStatus {
    /// The backup has all that was saved longer ago than this. `None` until it has once had all.
    lag_seconds: Option<f64>,
    /// What a backup that follows has last said is wrong.
    failure: Option<String>,
}

impl BackupStatus {
    /// A node that was down or cut off has older news than the others, so the latest date counts.
    pub async fn of(client: &Client, survey: &Survey) -> Option<Self> {
        let told = Vec::from_iter(survey.answers().filter_map(|answer| answer.status.backup.as_ref()));
        if told.is_empty() {
            return None;
        }
        let time_ms = ClusterClock::read_unchecked(client).await.now_ms();
        let is_dated_ahead = |progress: &Progress| progress.complete_to_ms > Some(time_ms + CLOCK_ERROR_MS);
        let progress = told.into_iter().max_by_key(|progress| (!is_dated_ahead(progress), progress.complete_to_ms))?;
        if is_dated_ahead(progress) {
            let failure = "its last date is ahead of the nodes' clocks, so its age is not known";
            return Some(Self { lag_seconds: None, failure: Some(failure.into()) });
        }
        let label = |id: SpaceId| {
            survey.spaces().iter().find(|space| space.id == id).map_or(id.to_string(), SpaceSummary::label)
        };
        Some(Self {
            lag_seconds: progress.lag_ms(time_ms).map(|lag_ms| Duration::from_millis(lag_ms).as_secs_f64()),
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
            None => f.write_str("backup: not known to be complete")?,
        }
        self.failure.as_ref().map_or(Ok(()), |failure| write!(f, "; {failure}"))
    }
}
