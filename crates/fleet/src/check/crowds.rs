//! Sorts the returns into crowds, and sets each return and widening beside what its link and its machine did meanwhile.

use std::ops::Range;
use std::time::Duration;

use super::Merged;
use super::waits::Life;
use crate::plan::{DevicePlan, schedule};
use crate::record::Time;
use crate::report::{Crowd, Distribution, Visit, Wait, milliseconds};

/// A return is recorded no sooner than it was due, but for rounding.
pub(super) const ROUNDING: Duration = Duration::from_millis(1);
/// How long after a late timer its part may come to record it.
const LATENESS_TOLD_WITHIN: Duration = Duration::from_millis(600);

/// Every crowd, in order of time. A device that another fault holds for longer counts with its next return.
pub(super) fn crowds(run: &Merged, lives: &[Life]) -> Vec<Crowd> {
    let sum_up = |crowd: schedule::Crowd| {
        let mut ms = [Vec::new(), Vec::new()];
        for (device, due) in crowd.members {
            let life = &lives[device];
            if let Some(time) = life.returns(run).find(|time| time.start + ROUNDING >= due) {
                ms[usize::from(life.was_widening_around(&time))].push(milliseconds(life.present_in(time)));
            }
        }
        let [step_ms, widening_step_ms] = ms.map(|mut ms| Distribution::of(&mut ms));
        Crowd { devices: crowd.group, at_s: crowd.back.as_secs_f64(), step_ms, widening_step_ms }
    };
    // A run whose events cannot be unrolled has not begun.
    schedule::crowds(&run.plan)
        .unwrap_or_default()
        .into_iter()
        .filter(|crowd| crowd.cause == schedule::Cause::Return)
        .map(sum_up)
        .collect()
}

/// Every return, and every widening, in order of time.
pub(super) fn explain(run: &Merged, lives: &[Life]) -> [Vec<Wait>; 2] {
    let mut lists = [Vec::new(), Vec::new()];
    for (device, life) in run.plan.devices.iter().zip(lives) {
        lists[0].extend(life.returns(run).map(|time| wait(run, device, life, time)));
        lists[1].extend(life.widenings(run).map(|time| wait(run, device, life, time)));
    }
    lists.iter_mut().for_each(|waits: &mut Vec<Wait>| waits.sort_by(|one, other| one.at_s.total_cmp(&other.at_s)));
    lists
}

fn wait(run: &Merged, device: &DevicePlan, life: &Life, time: Range<Time>) -> Wait {
    let (mut visits, mut pauses_ms) = (Vec::new(), Vec::new());
    for (began, trace) in run.traces[device.index].iter().filter(|(began, _)| time.contains(began)) {
        let ms = |at: Duration| milliseconds(*began - time.start + at);
        pauses_ms.extend(trace.pauses.iter().map(|pause| [pause.start, pause.end].map(ms)));
        visits.extend(trace.visits.iter().map(|visit| Visit {
            node: visit.node,
            dialled_ms: visit.dialled.map(ms),
            first_byte_ms: visit.heard.map(|[first, _]| ms(first)),
            last_byte_ms: visit.heard.map(|[_, last]| ms(last)),
            redirected_ms: visit.redirected.map(ms),
            hung_up_ms: visit.hung_up.map(ms),
            bytes_by_second: visit.bytes_by_second.clone(),
        }));
    }
    let turns = run.turns[device.index].iter().filter(|turn| time.start < turn.at && turn.at <= time.end);
    let received_bytes = turns.map(|turn| turn.received_bytes).sum();
    let ms = milliseconds(life.present_in(time.clone()));
    let rate = run.plan.shape_of(device.index).bytes_per_s;
    let part = run.part_of(device.index);
    let machine = run.machines.get(&part);
    let busy =
        machine.iter().flat_map(|it| &it.busy).filter(|(then, _)| then.start <= time.end && time.start < then.end);
    let (readings, busy) = busy.fold((0_u32, 0.0), |(readings, sum), (_, share)| (readings + 1, sum + share));
    let told = time.start..time.end + LATENESS_TOLD_WITHIN;
    let late = machine
        .iter()
        .flat_map(|it| &it.late)
        .filter(|(at, by)| told.contains(at) || told.contains(&at.saturating_sub(*by)));
    Wait {
        device: device.index,
        group: run.plan.group_of(device.index).name.clone(),
        light: device.light,
        at_s: time.start.as_secs_f64(),
        ms,
        widening: life.was_widening_around(&time),
        received_bytes,
        idle_ms: rate.map(|rate| (ms - 1_000.0 * received_bytes as f64 / rate).max(0.0).round()),
        pauses_ms,
        part,
        machine_busy: busy / f64::from(readings.max(1)),
        runner_late_ms: late.map(|(_, by)| milliseconds(*by)).fold(0.0, f64::max),
        visits,
    }
}
