//! Keeping the node's copy of the device's report up to date. The first comes with the subscription.
//!
//! A device sends nothing while it is idle, or while its writes are saved as they are made.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use instep_wire::{DeviceReport, Now, ToNode};

use super::Stream;
use crate::{
    clock::Clock,
    core::Core,
    outbox::{Local, Seq},
};

/// Unsaved changes are told of once the oldest has waited this long, and their number at most this often.
const UNSAVED_PATIENCE: Duration = Duration::from_secs(10);
/// Changes that are made within this time count as equally old.
const AGE_STEP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Reporter {
    /// What the node of the subscription has, and since when.
    told: DeviceReport,
    told_at: Now,
    /// The ages of unsaved changes while the node knows of none: all up to this one were there by then.
    ages: VecDeque<(Seq, Now)>,
}

impl Reporter {
    /// Gives the report for a new subscription.
    pub fn begin(&mut self, local: &Local, now: Now) -> DeviceReport {
        *self = Self { told: local.report(), told_at: now, ages: VecDeque::new() };
        self.told
    }

    /// The next report, if one is due.
    fn next(&mut self, local: &Local, clock: &mut Clock) -> Option<DeviceReport> {
        let mut report = local.report();
        if let Some(since) = self.waiting_since(&local.outbox().unsaved, clock.now)
            && report.unsaved != self.told.unsaved
            && !clock.due(since + UNSAVED_PATIENCE)
        {
            report.unsaved = self.told.unsaved;
        }
        if report == self.told {
            return None;
        }
        self.told = report;
        self.told_at = clock.now;
        Some(report)
    }

    /// Since when the node has not been told of the `unsaved` changes, if there are any. Time behind others in the queue counts.
    fn waiting_since(&mut self, unsaved: &BTreeSet<Seq>, now: Now) -> Option<Now> {
        let Some((first, last)) = unsaved.first().zip(unsaved.last()).filter(|_| self.told.unsaved == 0) else {
            self.ages.clear();
            return (!unsaved.is_empty()).then_some(self.told_at);
        };
        self.ages.retain(|(newest, _)| newest >= first);
        match self.ages.back_mut() {
            Some((newest, since)) if *newest >= *last || now < *since + AGE_STEP => *newest = (*newest).max(*last),
            _ => self.ages.push_back((*last, now)),
        }
        self.ages.front().map(|(_, since)| *since)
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
