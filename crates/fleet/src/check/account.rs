//! Works out where a crowd's time went: its phases, what the machines did, and what each return waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Merged;
use super::limit::{self, Crossing, Need};
use super::machines::{activity, radio_share, share_in, uplink_share};
use super::traffic::Save;
use crate::plan::sites::Place;
use crate::plan::workload::TypeSet;
use crate::record::{Activity, Actor, Phase, Time, Worker};
use crate::report::{Account, MachineUse, PhaseTimes, Spent, Waiting, milliseconds};

/// Something that is busy for this share of a second is what a device waits for.
const FULL: f64 = 0.9;
/// A node that brings less than this in a second is not serving the device: that is a handshake, or verdicts.
const IDLE_BYTES: f64 = 4_096.0;

/// One device's return with a crowd.
pub(super) struct Return {
    pub device: usize,
    pub types: TypeSet,
    /// When its absence began.
    pub left: Time,
    /// Until it was in step, or the run ended.
    pub time: Range<Time>,
    /// When it finished each phase, as far as that was seen. The end of the run stands for never.
    pub reached: BTreeMap<Phase, Time>,
    pub backlog_bytes: u64,
}

impl Return {
    /// `None` if it has no such phase. One that was not seen to end did so no later than the return.
    fn finished(&self, run: &Merged, phase: Phase) -> Option<Time> {
        let seen = if phase == Phase::Dial { self.first_byte(run) } else { self.reached.get(&phase).copied() };
        if phase == Phase::BacklogSaved { seen } else { Some(seen.map_or(self.time.end, |at| at.min(self.time.end))) }
    }

    fn traces<'a>(&self, run: &'a Merged) -> impl Iterator<Item = &'a (Time, crate::link::Trace)> {
        run.traces[self.device].iter().filter(|(began, _)| self.time.contains(began))
    }

    fn first_byte(&self, run: &Merged) -> Option<Time> {
        let visits = self.traces(run).flat_map(|(began, trace)| trace.visits.iter().map(move |visit| (*began, visit)));
        visits.filter_map(|(began, visit)| Some(began + visit.heard?[0])).min()
    }
}

/// The account of `returns`, of which 90% were in step at the end of `to_ninety`. It has no single requests yet.
pub(super) fn account(
    run: &Merged,
    saves: &[Vec<Save>],
    returns: &mut [Return],
    sites: &BTreeSet<usize>,
    to_ninety: &Range<Time>,
    was_cut: bool,
) -> Account {
    returns.sort_by_key(|it| it.time.start);
    let needs = limit::needs(run, saves, returns);
    let mean = |of: fn(&Need) -> f64| (needs.iter().map(of).sum::<f64>() / needs.len().max(1) as f64) as u64;
    let lacks_box = sites.iter().any(|site| !run.plan.has_box(*site));
    Account {
        limit: limit::limit(run, returns, &needs, if was_cut { Crossing::OnceAfterCut } else { Crossing::Once }),
        limit_without_box: lacks_box.then(|| limit::limit(run, returns, &needs, Crossing::Each)),
        least_bytes: mean(|need| need.bytes),
        least_bytes_per_s: mean(|need| need.bytes_per_s),
        backlog_bytes: returns.iter().map(|it| it.backlog_bytes).sum(),
        backlog_limit_ms: limit::backlog_ms(run, returns),
        phases: phases(run, returns, to_ninety.start),
        machines: machines(run, returns, sites, to_ninety),
        radios: radios(run, sites, to_ninety),
        waits: waits(run, returns, to_ninety),
        ..Account::default()
    }
}

/// The real returns and the light ones, each with its name, if there are any.
fn by_kind<'a>(run: &Merged, returns: &'a [Return]) -> Vec<(&'static str, Vec<&'a Return>)> {
    let (light, real) = returns.iter().partition(|it| run.plan.devices[it.device].light);
    [("real", real), ("light", light)].into_iter().filter(|(_, some): &(_, Vec<_>)| !some.is_empty()).collect()
}

fn phases(run: &Merged, returns: &[Return], first_return: Time) -> Vec<PhaseTimes> {
    let mut sets = by_kind(run, returns);
    if sets.len() == 1 {
        sets.clear();
    }
    sets.insert(0, ("all", returns.iter().collect()));
    let times = |phase, name: &str, some: &[&Return]| {
        let ends: Vec<_> = some.iter().filter_map(|it| Some((it.time.start, it.finished(run, phase)?))).collect();
        let ranks = |since: &dyn Fn(Time) -> Time| {
            let finished = ends.iter().filter(|(_, end)| *end < run.ended);
            let mut ms = Vec::from_iter(finished.map(|(back, end)| milliseconds(end.saturating_sub(since(*back)))));
            ms.sort_by(f64::total_cmp);
            ms
        };
        let (from_first, from_own) = (ranks(&|_| first_return), ranks(&|back| back));
        let rank = |ms: &[f64], percent: usize| ms.get((ends.len() * percent).div_ceil(100).checked_sub(1)?).copied();
        (!ends.is_empty()).then(|| PhaseTimes {
            phase,
            devices: name.to_owned(),
            n: ends.len(),
            finished: from_own.len(),
            crowd_ms: [50, 90, 100].map(|percent| rank(&from_first, percent)),
            own_ms: [50, 99].map(|percent| rank(&from_own, percent)),
        })
    };
    let rows = Phase::ALL.into_iter().flat_map(|phase| sets.iter().map(move |(name, some)| (phase, name, some)));
    rows.filter_map(|(phase, name, some)| times(phase, name, some)).collect()
}

fn machines(run: &Merged, returns: &[Return], sites: &BTreeSet<usize>, time: &Range<Time>) -> Vec<MachineUse> {
    let length_s = (time.end - time.start).as_secs_f64().max(f64::MIN_POSITIVE);
    let per_s = |is_meant: &dyn Fn(Worker) -> bool, machines: usize| {
        let readings = run.busy.iter().filter(|(worker, ..)| is_meant(*worker));
        let sum: f64 = readings.map(|(_, reading, amount)| amount * share_in(reading, time)).sum();
        Some(sum / length_s / machines.max(1) as f64)
    };
    let mean = |name: &str, actors: Vec<(Actor, Range<Time>)>, cores, sent_bytes_per_s: Option<f64>| {
        let (mut sum, mut all_s) = (Activity::default(), 0.0);
        for (actor, time) in actors {
            let Some(shares) = activity(run, actor, &time) else { continue };
            let length_s = (time.end - time.start).as_secs_f64();
            sum.computing += shares.computing * length_s;
            sum.on_disk += shares.on_disk * length_s;
            all_s += length_s;
        }
        let activity = Activity { computing: sum.computing / all_s, on_disk: sum.on_disk / all_s };
        let sent_mbit_s = sent_bytes_per_s.map(|rate| rate / 125_000.0);
        (all_s > 0.0).then(|| MachineUse { machines: name.to_owned(), activity, cores, sent_mbit_s })
    };
    let (nodes, boxes) = (run.plan.all_nodes(), Vec::from_iter(sites.iter().filter(|site| run.plan.has_box(**site))));
    let waiting = returns.iter().filter(|it| it.time.start < time.end);
    let rows = [
        mean(
            "nodes",
            (0..nodes).map(|node| (Actor::Node(node), time.clone())).collect(),
            per_s(&|worker| matches!(worker, Worker::Node(_)), nodes),
            per_s(&|worker| matches!(worker, Worker::Sending(_)), nodes),
        ),
        mean(
            "boxes",
            boxes.iter().map(|site| (Actor::Box(**site), time.clone())).collect(),
            per_s(&|worker| matches!(worker, Worker::Box(site) if sites.contains(&site)), boxes.len()),
            per_s(&|worker| matches!(worker, Worker::BoxSending(site) if sites.contains(&site)), boxes.len()),
        ),
        mean(
            "real devices, while behind",
            waiting.map(|it| (Actor::Device(it.device), it.time.start..it.time.end.min(time.end))).collect(),
            None,
            None,
        ),
    ];
    rows.into_iter().flatten().collect()
}

fn radios(run: &Merged, sites: &BTreeSet<usize>, time: &Range<Time>) -> Option<[f64; 2]> {
    let shaped = sites.iter().filter(|site| run.plan.site_table(**site).radio_mbit_s.is_some());
    let all = shaped.flat_map(|&site| (0..run.plan.site_table(site).radios).map(move |radio| (site, radio)));
    let shares = Vec::from_iter(all.map(|(site, radio)| radio_share(run, site, radio, time)));
    let most = shares.iter().copied().reduce(f64::max)?;
    Some([shares.iter().sum::<f64>() / shares.len() as f64, most])
}

fn waits(run: &Merged, returns: &[Return], to_ninety: &Range<Time>) -> Vec<Waiting> {
    let sum_up = |devices: String, some: &[&Return], until: Time| {
        let share = 1.0 / some.len() as f64;
        let mut waiting =
            Waiting { devices, n: some.len(), back_ms: 0.0, received_bytes: 0.0, hang_ups: 0.0, ms: BTreeMap::new() };
        for it in some {
            waiting.back_ms += share * milliseconds(it.time.start.saturating_sub(to_ninety.start));
            let visits = it.traces(run).flat_map(|(_, trace)| &trace.visits);
            waiting.hang_ups += share * visits.filter(|visit| visit.hung_up.is_some()).count() as f64;
            for (time, bytes) in seconds_of(run, it, until) {
                waiting.received_bytes += share * (bytes.from_box + bytes.from_nodes);
                for (spent, time) in spend(run, it, time, bytes).into_iter().filter(|(_, time)| !time.is_zero()) {
                    *waiting.ms.entry(spent).or_default() += share * milliseconds(time);
                }
            }
        }
        (!some.is_empty()).then_some(waiting)
    };
    let mut by_end = Vec::from_iter(returns);
    by_end.sort_by_key(|it| (it.time.end, it.time.start));
    let (most, tail) = by_end.split_at((returns.len() * 90).div_ceil(100));
    let kinds = by_kind(run, returns).into_iter();
    let kinds = kinds.map(|(name, some)| sum_up(format!("{name}, until 90% were in step"), &some, to_ninety.end));
    let ends =
        [("the first 90%", most), ("the last 10%", tail)].map(|(name, some)| sum_up(name.into(), some, run.ended));
    kinds.chain(ends).flatten().collect()
}

#[derive(Clone, Copy, Default)]
struct Received {
    from_box: f64,
    from_nodes: f64,
}

/// Each second of a return, up to `until`, with what arrived in it.
fn seconds_of(run: &Merged, it: &Return, until: Time) -> Vec<(Range<Time>, Received)> {
    let at = |second: usize| it.time.end.min(it.time.start + Time::from_secs(second as u64));
    let mut received = vec![Received::default(); (it.time.end - it.time.start).as_secs() as usize + 1];
    for (began, trace) in it.traces(run) {
        let first = (*began - it.time.start).as_secs() as usize;
        for visit in &trace.visits {
            for (sum, bytes) in received[first..].iter_mut().zip(&visit.bytes_by_second) {
                *if visit.node.is_some() { &mut sum.from_nodes } else { &mut sum.from_box } += *bytes as f64;
            }
        }
    }
    let seconds = received.into_iter().enumerate().map(|(second, bytes)| {
        let whole = at(second)..at(second + 1);
        let share = share_in(&whole, &(Time::ZERO..until));
        let bytes = Received { from_box: share * bytes.from_box, from_nodes: share * bytes.from_nodes };
        (whole.start..whole.end.min(until), bytes)
    });
    seconds.filter(|(time, _)| !time.is_empty()).collect()
}

/// What one second of a return went to. What its own bytes did not take is put down to the first thing that was full.
fn spend(run: &Merged, it: &Return, time: Range<Time>, bytes: Received) -> [(Spent, Time); 4] {
    let (plan, place) = (&run.plan, run.plan.place_at(it.device, time.start));
    let finished = |phase| it.finished(run, phase).unwrap_or(it.time.end).clamp(time.start, time.end);
    let dialled = finished(Phase::Dial);
    let complete = finished(Phase::Content).max(finished(Phase::Heads)).max(dialled);
    let time_for = |bytes: f64, rate: Option<f64>| rate.map_or(0.0, |rate| bytes / rate);
    let needed_s = time_for(bytes.from_box, plan.near_shape(it.device, place).bytes_per_s)
        + time_for(bytes.from_nodes, plan.whole_shape(it.device, place).bytes_per_s);
    let receiving = Time::from_secs_f64(needed_s).min(complete - dialled);
    let is_busy = activity(run, Actor::Device(it.device), &time).is_some_and(|it| it.computing + it.on_disk >= FULL);
    let cause = match place {
        _ if is_busy => Spent::Itself,
        Place::Site { site, radio } if radio_share(run, site, radio, &time) >= FULL => Spent::Radio,
        Place::Site { site, .. } if plan.has_box(site) && bytes.from_nodes < bytes.from_box.max(IDLE_BYTES) => {
            Spent::Box
        }
        Place::Site { site, .. } if uplink_share(run, site, &time, |counts| counts.down) >= FULL => Spent::UplinkDown,
        Place::Site { site, .. } if uplink_share(run, site, &time, |counts| counts.up) >= FULL => Spent::UplinkUp,
        _ => Spent::Node,
    };
    [
        (Spent::Dialling, dialled - time.start),
        (Spent::Receiving, receiving),
        (cause, complete - dialled - receiving),
        (Spent::Finishing, time.end - complete),
    ]
}
