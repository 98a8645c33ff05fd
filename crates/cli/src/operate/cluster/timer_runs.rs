//! Telling the nodes how a command that runs from a timer has ended, so that their metrics can raise an alert.

use std::time::Duration;

use anyhow::Result;
use instep_net::ClusterFolder;
use instep_node::{AdminRequest, Timer, TimerRun};

use super::admin_client;
use crate::operate::survey::ask_each;

/// A node that hangs must not hold up each run.
const PATIENCE: Duration = Duration::from_secs(2);

/// Passes the `outcome` on. If no node hears of it, the alert for a timer that has stopped fires in time.
pub async fn report(folder: &ClusterFolder, timer: Timer, outcome: Result<()>) -> Result<()> {
    if let Ok(client) = admin_client(folder) {
        let request = AdminRequest::TimerRun(TimerRun { timer, has_failed: outcome.is_err() });
        let map = client.map();
        _ = tokio::time::timeout(PATIENCE, ask_each(&client, map.nodes.iter(), &request)).await;
    }
    outcome
}
