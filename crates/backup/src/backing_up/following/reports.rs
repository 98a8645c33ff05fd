//! Telling the nodes how far a backup that follows has got. Their answers do not matter, since all is told again.

use std::time::Duration;

use instep_node::{
    AdminRequest,
    backup_protocol::{BackupRequest, Progress},
};
use instep_wire::Now;

use crate::{
    Network,
    network::{Lane, Link},
};

/// Nodes keep the progress only in memory, so it costs them nothing.
const PROGRESS_EVERY: Duration = Duration::from_millis(900);
/// Time for the nodes to hear that a run has begun. Until then they date writes by the one before.
const TIME_TO_HEAR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Reports {
    progress_told_at: Option<Now>,
    run: Option<ToldRun>,
}

struct ToldRun {
    time_ms: u64,
    told_at: Now,
    is_complete: bool,
}

impl Reports {
    pub fn tell_progress(&mut self, network: &mut dyn Network, progress: Progress) {
        if self.progress_told_at.is_none_or(|last| network.now() >= last + PROGRESS_EVERY) {
            self.progress_told_at = Some(network.now());
            tell_all(network, &AdminRequest::Backup(BackupRequest::Progress(progress)));
        }
    }

    pub fn tell_next_progress_at_once(&mut self) {
        self.progress_told_at = None;
    }

    /// To the nodes and their devices, following is a run after each `pause`.
    pub fn tell_of_runs(&mut self, network: &mut dyn Network, complete_to: Option<Now>, time_ms: u64, pause: Duration) {
        let now = network.now();
        match &mut self.run {
            Some(run) if !run.is_complete => {
                if complete_to >= Some(run.told_at + TIME_TO_HEAR) {
                    run.is_complete = true;
                    tell_all(network, &AdminRequest::BackupRun { time_ms: run.time_ms, is_complete: true });
                }
            }
            Some(run) if now < run.told_at + pause => {}
            _ => {
                self.run = Some(ToldRun { time_ms, told_at: now, is_complete: false });
                tell_all(network, &AdminRequest::BackupRun { time_ms, is_complete: false });
            }
        }
    }
}

fn tell_all(network: &mut dyn Network, request: &AdminRequest) {
    for node in Vec::from_iter(network.map().nodes.iter().map(|node| node.index)) {
        Link { node, lane: Lane::Reports }.ask(network, request);
    }
}
