//! Sorts the returns into crowds, and sets each return and widening beside what its link and its machine did meanwhile.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::waits::Life;
use super::{Merged, machines};
use crate::plan::{DevicePlan, schedule};
use crate::record::Time;
use crate::report::{Crowd, Distribution, Measure, Phases, Visit, Wait, milliseconds};

/// A return is recorded no sooner than it was due, but for rounding.
pub(super) const ROUNDING: Duration = Duration::from_millis(1);
/// How long after a late timer its part may come to record it.
const LATENESS_TOLD_WITHIN: Duration = Duration::from_millis(600);

/// The crowds of a run, in order of time, while the samples of their bystanders are gathered.
pub(super) struct Crowds {
    crowds: Vec<Gathering>,
    /// For each space, the crowds that have devices in it.
    by_space: Vec<Vec<usize>>,
}

struct Gathering {
    planned: schedule::Crowd,
    step_ms: Vec<f64>,
    widening_step_ms: Vec<f64>,
    first_return: Time,
    /// When each of those that were not widening was in step, in order.
    ends: Vec<Time>,
    /// The sites that its devices came back to.
    sites: BTreeSet<usize>,
    bystander_save_ms: Vec<f64>,
    bystander_lag_ms: Vec<f64>,
}

impl Crowds {
    pub fn new(run: &Merged, lives: &[Life]) -> Self {
        // A run whose events cannot be unrolled has not begun.
        let planned = schedule::crowds(&run.plan).unwrap_or_default().into_iter();
        let returns = planned.filter(|crowd| crowd.cause == schedule::Cause::Return);
        let crowds: Vec<_> = returns.map(|crowd| Gathering::new(run, lives, crowd)).collect();
        let mut by_space = vec![Vec::new(); run.plan.spaces.len()];
        for (index, crowd) in crowds.iter().enumerate() {
            for space in
                BTreeSet::from_iter(crowd.planned.members.iter().map(|(device, _)| run.plan.devices[*device].space))
            {
                by_space[space].push(index);
            }
        }
        Self { crowds, by_space }
    }

    /// Takes a save or a content lag of a real device that was in step `at` its beginning.
    pub fn note_bystander(&mut self, device: &DevicePlan, measure: Measure, at: Time, waited: Duration) {
        for &crowd in &self.by_space[device.space] {
            let crowd = &mut self.crowds[crowd];
            if crowd.time_until(100).contains(&at) {
                let ms =
                    if measure == Measure::Save { &mut crowd.bystander_save_ms } else { &mut crowd.bystander_lag_ms };
                ms.push(milliseconds(waited));
            }
        }
    }

    pub fn sum_up(self, run: &Merged) -> Vec<Crowd> {
        self.crowds.into_iter().map(|crowd| crowd.sum_up(run)).collect()
    }
}

impl Gathering {
    /// A device that another fault holds for longer counts with its next return.
    fn new(run: &Merged, lives: &[Life], planned: schedule::Crowd) -> Self {
        let (mut step_ms, mut widening_step_ms, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        let (mut first_return, mut sites) = (Time::MAX, BTreeSet::new());
        for &(device, due) in &planned.members {
            let life = &lives[device];
            let Some(time) = life.returns(run).find(|time| time.start + ROUNDING >= due) else { continue };
            let ms = milliseconds(life.present_in(time.clone()));
            first_return = first_return.min(time.start);
            sites.extend(run.plan.place_at(device, time.start).site());
            if life.was_widening_around(&time) {
                widening_step_ms.push(ms);
            } else {
                step_ms.push(ms);
                ends.push(time.end);
            }
        }
        ends.sort_unstable();
        Self {
            planned,
            step_ms,
            widening_step_ms,
            first_return,
            ends,
            sites,
            bystander_save_ms: Vec::new(),
            bystander_lag_ms: Vec::new(),
        }
    }

    /// The time from its first return until so many percent of its devices were in step.
    fn time_until(&self, percent: usize) -> Range<Time> {
        let last = (self.ends.len() * percent).div_ceil(100).checked_sub(1);
        self.first_return..last.map_or(self.first_return, |last| self.ends[last])
    }

    fn sum_up(mut self, run: &Merged) -> Crowd {
        let [half, ninety, last] = [50, 90, 100].map(|percent| self.time_until(percent));
        let ms = |time: &Range<Time>| milliseconds(time.end - time.start);
        let busy = |time: &Range<Time>| machines::busy(run, &self.sites, time);
        let groups = self.planned.groups(&run.plan).into_iter().map(|group| &*run.plan.workload.groups[group].name);
        Crowd {
            devices: Vec::from_iter(groups).join(", "),
            at_s: self.planned.back.as_secs_f64(),
            half_ms: ms(&half),
            ninety_ms: ms(&ninety),
            last_ms: ms(&last),
            busy: Phases { to_half: busy(&half), to_ninety: busy(&ninety), to_last: busy(&last) },
            site: self.planned.site,
            step_ms: Distribution::of(&mut self.step_ms),
            widening_step_ms: Distribution::of(&mut self.widening_step_ms),
            bystander_save_ms: Distribution::of(&mut self.bystander_save_ms),
            bystander_lag_ms: Distribution::of(&mut self.bystander_lag_ms),
        }
    }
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
    let rate = run.plan.shape_at(device.index, time.start).bytes_per_s;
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
