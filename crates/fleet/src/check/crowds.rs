//! Sorts the returns into crowds, and sets each return and widening beside what its link and its machine did meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::account::{Return, account};
use super::traffic::Save;
use super::waits::Life;
use super::{Merged, machines};
use crate::plan::{DevicePlan, Plan, schedule};
use crate::record::{Phase, Time};
use crate::report::{Account, Crowd, Distribution, Measure, Phases, Visit, Wait, milliseconds};

/// A return is recorded no sooner than it was due, but for rounding.
pub(super) const ROUNDING: Duration = Duration::from_millis(1);
/// How long after a late timer its part may come to record it.
const LATENESS_TOLD_WITHIN: Duration = Duration::from_millis(600);

/// The crowds of a run, in order of time, while the samples of their bystanders are gathered.
pub(super) struct Crowds {
    crowds: Vec<Gathering>,
    /// For each space, the crowds that have devices in it.
    by_space: Vec<Vec<usize>>,
    /// The crowd of each return and its place there, by the device and when it came back.
    places: BTreeMap<(usize, Time), Vec<(usize, usize)>>,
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
    /// Those that were not widening.
    returns: Vec<Return>,
    /// The single requests meanwhile, and whether each was at one of `sites`.
    requests: BTreeMap<Measure, Vec<(f64, bool)>>,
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
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (index, crowd) in crowds.iter().enumerate() {
            for (place, it) in crowd.returns.iter().enumerate() {
                places.entry((it.device, it.time.start)).or_default().push((index, place));
            }
        }
        Self { crowds, by_space, places }
    }

    /// Takes a request of a real device that began `at` that time: a save or a content lag in step, or a save while catching up.
    pub fn note_request(&mut self, plan: &Plan, device: &DevicePlan, measure: Measure, at: Time, waited: Duration) {
        for &crowd in &self.by_space[device.space] {
            let crowd = &mut self.crowds[crowd];
            if crowd.time_until(100).contains(&at) {
                let is_there = plan.place_at(device.index, at).site().is_some_and(|site| crowd.sites.contains(&site));
                crowd.requests.entry(measure).or_default().push((milliseconds(waited), is_there));
            }
        }
    }

    /// Takes in that a device which came `back` then had finished a phase no sooner than `at`. Some of its backlog may be saved with that.
    pub fn note_phase(&mut self, device: usize, back: Time, phase: Phase, at: Time, backlog_bytes: u64) {
        for &(crowd, place) in self.places.get(&(device, back)).into_iter().flatten() {
            let it = &mut self.crowds[crowd].returns[place];
            let latest = it.reached.entry(phase).or_default();
            *latest = at.max(*latest);
            it.backlog_bytes += backlog_bytes;
        }
    }

    pub fn sum_up(self, run: &Merged, saves: &[Vec<Save>]) -> Vec<Crowd> {
        self.crowds.into_iter().map(|crowd| crowd.sum_up(run, saves)).collect()
    }
}

impl Gathering {
    /// A device that another fault holds for longer counts with its next return.
    fn new(run: &Merged, lives: &[Life], planned: schedule::Crowd) -> Self {
        let (mut step_ms, mut widening_step_ms, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        let (mut first_return, mut sites, mut returns) = (Time::MAX, BTreeSet::new(), Vec::new());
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
                let told = run.reached[device].iter().rev().filter(|(at, _)| time.contains(at));
                let reached = told.map(|(at, phase)| (*phase, *at)).collect();
                let (types, left) = (life.types_at(time.start), life.left_before(time.start));
                returns.push(Return { device, types, left, time, reached, backlog_bytes: 0 });
            }
        }
        ends.sort_unstable();
        Self { planned, step_ms, widening_step_ms, first_return, ends, sites, returns, requests: BTreeMap::new() }
    }

    /// The time from its first return until so many percent of its devices were in step.
    fn time_until(&self, percent: usize) -> Range<Time> {
        let last = (self.ends.len() * percent).div_ceil(100).checked_sub(1);
        self.first_return..last.map_or(self.first_return, |last| self.ends[last])
    }

    fn sum_up(mut self, run: &Merged, saves: &[Vec<Save>]) -> Crowd {
        let [half, ninety, last] = [50, 90, 100].map(|percent| self.time_until(percent));
        let ms = |time: &Range<Time>| milliseconds(time.end - time.start);
        let busy = |time: &Range<Time>| machines::busy(run, &self.sites, time);
        let groups = self.planned.groups(&run.plan).into_iter().map(|group| &*run.plan.workload.groups[group].name);
        let requests = |measure, only_there: bool| {
            let all = self.requests.get(&measure).into_iter().flatten();
            Distribution::of(&mut Vec::from_iter(all.filter(|(_, is_there)| *is_there || !only_there).map(|it| it.0)))
        };
        let account = Account {
            site_save_ms: requests(Measure::SaveInStep, true),
            site_lag_ms: requests(Measure::ContentLag, true),
            catching_up_save_ms: requests(Measure::SaveCatchingUp, false),
            ..account(run, saves, &mut self.returns, &self.sites, &ninety, self.planned.site.is_some())
        };
        Crowd {
            account,
            devices: Vec::from_iter(groups).join(", "),
            at_s: self.planned.back.as_secs_f64(),
            half_ms: ms(&half),
            ninety_ms: ms(&ninety),
            last_ms: ms(&last),
            busy: Phases { to_half: busy(&half), to_ninety: busy(&ninety), to_last: busy(&last) },
            site: self.planned.site,
            step_ms: Distribution::of(&mut self.step_ms),
            widening_step_ms: Distribution::of(&mut self.widening_step_ms),
            bystander_save_ms: requests(Measure::SaveInStep, false),
            bystander_lag_ms: requests(Measure::ContentLag, false),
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
