//! What each fault of a box cost its site: bytes on the uplink, and the time until its devices were current again.

use std::ops::Range;
use std::time::Duration;

use super::Merged;
use super::live::LIVE_WITHIN;
use super::machines::down_bytes;
use crate::plan::schedule::{self, Action, BoxAction};
use crate::plan::{DevicePlan, Plan};
use crate::record::Time;
use crate::report::{Outage, milliseconds};

/// The uplink's usual rate is that of this time before the fault. Its bytes are counted for as long after the recovery.
const CALM: Duration = Duration::from_secs(5);

struct Fault {
    site: usize,
    time: Range<Time>,
    /// The content that was shown late since then, each from when it was saved.
    late: Vec<Range<Time>>,
}

impl Fault {
    /// When content was no longer late. What is late again after a calm has another cause.
    fn recovered(&self) -> Time {
        let mut late = self.late.clone();
        late.sort_unstable_by_key(|late| late.start);
        late.iter()
            .fold(self.time.end, |until, late| if late.start <= until + CALM { until.max(late.end) } else { until })
    }
}

/// The faults of boxes, in order of time.
pub(super) struct Outages(Vec<Fault>);

impl Outages {
    pub fn new(run: &Merged) -> Self {
        let (mut faults, mut in_force) = (Vec::<Fault>::new(), vec![0; run.plan.sites.len()]);
        let has_boxes = (0..run.plan.sites.len()).any(|site| run.plan.has_box(site));
        // A run whose events cannot be unrolled has not begun.
        for moment in has_boxes.then(|| schedule::unroll(&run.plan).unwrap_or_default()).into_iter().flatten() {
            let Action::Box(site, action) = moment.action else { continue };
            if let BoxAction::Strike(_) = action {
                in_force[site] += 1;
                faults.extend((in_force[site] == 1).then_some(Fault {
                    site,
                    time: moment.at..moment.at,
                    late: Vec::new(),
                }));
            } else if let Some(fault) = faults.iter_mut().rfind(|fault| fault.site == site) {
                in_force[site] -= 1;
                fault.time.end = moment.at;
            }
        }
        Self(faults)
    }

    /// Takes the content lag of a real device that was in step when the change was `saved`.
    pub fn note_lag(&mut self, plan: &Plan, device: &DevicePlan, saved: Time, lag: Duration) {
        if lag > LIVE_WITHIN
            && let Some(site) = plan.place_at(device.index, saved).site()
            && let Some(fault) = self.0.iter_mut().rfind(|fault| fault.site == site && fault.time.start < saved + lag)
        {
            fault.late.push(saved..saved + lag);
        }
    }

    pub fn sum_up(&self, run: &Merged, site: usize) -> Vec<Outage> {
        let sum_up = |fault: &Fault| {
            let (time, recovered) = (&fault.time, fault.recovered());
            let (before, after) = (time.start.saturating_sub(CALM)..time.start, time.start..recovered + CALM);
            let bytes_per_s = down_bytes(run, site, &before) / (before.end - before.start).as_secs_f64().max(1e-3);
            let usual_bytes = bytes_per_s * after.end.min(run.plan.duration()).saturating_sub(time.end).as_secs_f64();
            Outage {
                at_s: time.start.as_secs_f64(),
                down_ms: milliseconds(time.end - time.start),
                current_ms: milliseconds(recovered - time.start),
                fetched_bytes: (down_bytes(run, site, &after) - usual_bytes).max(0.0) as u64,
            }
        };
        self.0.iter().filter(|fault| fault.site == site).map(sum_up).collect()
    }
}

#[test]
fn an_outage_lasts_for_as_long_as_late_content_follows_on_it() {
    let span = |from, to| Time::from_secs(from)..Time::from_secs(to);
    let fault = Fault { site: 0, time: span(10, 13), late: vec![span(50, 53), span(17, 20), span(10, 18)] };
    assert_eq!(fault.recovered(), Time::from_secs(20));
}
