//! The least time in which a crowd's links could bring it into step: a fluid model, with no headers and no faults.
//!
//! Each link, radio and uplink is a queue of its own that serves returns in order of arrival. Devices in step go first.

use std::collections::BTreeMap;

use instep_model::limits::INLINE_PAYLOAD_BYTES;

use super::Merged;
use super::account::Return;
use super::traffic::Save;
use crate::plan::sites::Place;
use crate::plan::workload::TypeSet;
use crate::record::Time;
use crate::report::{Distribution, Limit};

/// Neither of these can be compressed.
const SIGNATURE_BYTES: f64 = 64.0;
const HEAD_BYTES: f64 = 32.0;
/// For TCP, TLS and the request.
const ROUND_TRIPS: u32 = 3;

/// The least that one device has to receive.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Need {
    /// For its absence.
    pub bytes: f64,
    /// To stay in step.
    pub bytes_per_s: f64,
}

/// Those of each return. Absences of the same length are counted once.
pub(super) fn needs(run: &Merged, saves: &[Vec<Save>], returns: &[Return]) -> Vec<Need> {
    let mut known = BTreeMap::new();
    let need = |it: &Return| {
        let (space, away) = (run.plan.devices[it.device].space, it.left..it.time.start);
        let length_s = (away.end - away.start).as_secs_f64();
        *known.entry((space, it.types, length_s.round() as u64)).or_insert_with(|| {
            let [first, end] = [away.start, away.end].map(|at| saves[space].partition_point(|save| save.at < at));
            let sum = |since: &dyn Fn(&Save) -> Time| -> f64 {
                saves[space][first..end].iter().map(|save| least_bytes(run, save, it.types, since(save))).sum()
            };
            let in_step_bytes = sum(&|save| Time::from_secs(save.at.as_secs()));
            Need { bytes: sum(&|_| away.start), bytes_per_s: in_step_bytes / length_s.max(f64::MIN_POSITIVE) }
        })
    };
    returns.iter().map(need).collect()
}

/// A skipped tree costs a head for its first change `since` then.
fn least_bytes(run: &Merged, save: &Save, types: TypeSet, since: Time) -> f64 {
    if types.has(save.kind) {
        let ratio = if save.payload_bytes > INLINE_PAYLOAD_BYTES as u64 { 1.0 } else { run.payload_ratio().max(1.0) };
        SIGNATURE_BYTES + save.payload_bytes as f64 / ratio
    } else if save.previous.is_none_or(|previous| previous < since) {
        HEAD_BYTES
    } else {
        0.0
    }
}

/// A rate that devices share.
struct Queue {
    spare_bytes_per_s: f64,
    free_at_s: f64,
}

impl Queue {
    /// When a device that asks `at_s` has its absence. What was saved while it waited follows, ahead of the next device.
    fn serve(&mut self, at_s: f64, need: Need) -> f64 {
        let time_for = |bytes: f64, rate: f64| if rate > 0.0 { bytes / rate } else { f64::INFINITY };
        let end_s = self.free_at_s.max(at_s) + time_for(need.bytes, self.spare_bytes_per_s);
        self.spare_bytes_per_s -= need.bytes_per_s;
        self.free_at_s = end_s + time_for(need.bytes_per_s * (end_s - at_s), self.spare_bytes_per_s);
        end_s
    }
}

/// How bytes cross an uplink.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Crossing {
    /// For each device.
    Each,
    /// Once, as they are saved.
    Once,
    /// Once, but only after the return, since the uplink was cut.
    OnceAfterCut,
}

/// The limit for `returns`, which are in order of arrival.
pub(super) fn limit(run: &Merged, returns: &[Return], needs: &[Need], crossing: Crossing) -> Limit {
    let plan = &run.plan;
    let Some(first) = returns.first().map(|it| it.time.start) else { return Limit::default() };
    // Those who stayed are taken to need what the crowd's devices do.
    let mut stayers = BTreeMap::<(usize, Option<usize>), f64>::new();
    let mut count = |device: usize, by: f64| {
        if let Place::Site { site, radio } = plan.place_at(device, first) {
            for shared in [(site, None), (site, Some(radio))] {
                *stayers.entry(shared).or_default() += by;
            }
        }
    };
    (0..plan.devices.len()).for_each(|device| count(device, 1.0));
    returns.iter().for_each(|it| count(it.device, -1.0));

    let mut queues = BTreeMap::new();
    let (mut waits_ms, mut last_s) = (Vec::new(), 0.0_f64);
    for (it, &need) in returns.iter().zip(needs) {
        let (place, back_s) = (plan.place_at(it.device, it.time.start), (it.time.start - first).as_secs_f64());
        let at_s = back_s + (2 * ROUND_TRIPS * plan.whole_shape(it.device, place).one_way).as_secs_f64();
        let alone = |rate: Option<f64>| at_s + rate.map_or(0.0, |rate| need.bytes / rate);
        let mut end_s = alone(plan.own_shape(it.device, place).bytes_per_s);
        if let Place::Site { site, radio } = place {
            let table = plan.site_table(site);
            let uplink = table.down().bytes_per_s.filter(|_| crossing == Crossing::Each);
            for (shared, rate) in [((site, None), uplink), ((site, Some(radio)), table.radio().bytes_per_s)] {
                let Some(rate) = rate else { continue };
                let spare_bytes_per_s = rate - need.bytes_per_s * stayers.get(&shared).map_or(0.0, |it| it.max(0.0));
                let queue = queues.entry(shared).or_insert(Queue { spare_bytes_per_s, free_at_s: 0.0 });
                end_s = end_s.max(queue.serve(at_s, need));
            }
            end_s = end_s.max(alone(table.down().bytes_per_s.filter(|_| crossing == Crossing::OnceAfterCut)));
        }
        waits_ms.push(1_000.0 * (end_s - back_s));
        last_s = last_s.max(end_s);
    }
    let finite = |ms: f64| ms.is_finite().then(|| ms.round());
    Limit { p99_ms: finite(Distribution::of(&mut waits_ms).p99), last_ms: finite(1_000.0 * last_s) }
}

/// The least time from the first of `returns` until their backlogs have gone up.
pub(super) fn backlog_ms(run: &Merged, returns: &[Return]) -> f64 {
    let (plan, mut free_at_s, mut last_s) = (&run.plan, BTreeMap::<usize, f64>::new(), 0.0_f64);
    for it in returns.iter().filter(|it| it.backlog_bytes > 0) {
        let (place, back_s) =
            (plan.place_at(it.device, it.time.start), (it.time.start - returns[0].time.start).as_secs_f64());
        let time_at = |rate: Option<f64>| rate.map_or(0.0, |rate| it.backlog_bytes as f64 / rate);
        last_s = last_s.max(back_s + time_at(plan.own_shape(it.device, place).bytes_per_s));
        if let Some(site) = place.site() {
            let free_at_s = free_at_s.entry(site).or_default();
            *free_at_s = free_at_s.max(back_s) + time_at(plan.site_table(site).up().bytes_per_s);
            last_s = last_s.max(*free_at_s);
        }
    }
    (1_000.0 * last_s).round()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_in_step_take_their_rate_first_until_none_is_left() {
        let mut queue = Queue { spare_bytes_per_s: 10.0, free_at_s: 0.0 };
        let need = Need { bytes: 100.0, bytes_per_s: 5.0 };
        // The first takes 10 s, and 10 more for what was saved meanwhile. The second has half of the rate.
        assert_eq!([0.0, 1.0, 2.0].map(|at_s| queue.serve(at_s, need)), [10.0, 40.0, f64::INFINITY]);
    }
}
