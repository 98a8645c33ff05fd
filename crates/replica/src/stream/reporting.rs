//! Keeping the node's copy of the device's report up to date. The first comes with the subscription.
//!
//! A device sends nothing while it is idle, or while its writes are saved as they are made.

use std::time::Duration;

use instep_wire::{DeviceReport, Now, ToNode};

use super::Stream;
use crate::{
    clock::Clock,
    core::Core,
    outbox::{Local, Seq},
};

/// Unsaved changes are told of once the oldest has waited this long, and their number at most this often.
const UNSAVED_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Reporter {
    /// What the node of the subscription has, and since when.
    told: DeviceReport,
    told_at: Now,
    /// The first unsaved change, and since when it has been that.
    oldest: Option<(Seq, Now)>,
}

impl Reporter {
    /// Gives the report for a new subscription.
    pub fn begin(&mut self, local: &Local, now: Now) -> DeviceReport {
        *self = Self { told: local.report(), told_at: now, oldest: None };
        self.told
    }

    /// The next report, if one is due.
    fn next(&mut self, local: &Local, clock: &mut Clock) -> Option<DeviceReport> {
        let mut report = local.report();
        let first = local.outbox().unsaved.first().copied();
        if self.oldest.map(|(seq, _)| seq) != first {
            self.oldest = first.map(|seq| (seq, clock.now));
        }
        if let Some((_, since)) = self.oldest.filter(|_| report.unsaved != self.told.unsaved) {
            let counted_from = if self.told.unsaved > 0 { self.told_at } else { since };
            if !clock.due(counted_from + UNSAVED_PATIENCE) {
                report.unsaved = self.told.unsaved;
            }
        }
        if report == self.told {
            return None;
        }
        self.told = report;
        self.told_at = clock.now;
        Some(report)
    }
}

impl Stream {
    /// Tells the node what has changed in the report. Nothing may be uncommitted.
    pub fn report(&mut self, core: &mut Core, local: &Local) {
        if let Some(subscription) = self.phase.subscription_mut().filter(|_| !local.must_reload())
            && let Some(report) = self.reporter.next(local, &mut core.clock)
        {
            let line = subscription.line_to_node();
            line.send(core, &ToNode::Report { channel: line.channel, report });
        }
    }
}
