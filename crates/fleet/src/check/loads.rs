//! What each crowd took from the nodes, and whether its light devices took what its real ones did.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rayon::prelude::*;

use super::Merged;
use super::crowds::ROUNDING;
use super::fills::{self, Stock};
use super::machines::down_bytes;
use super::traffic::{Save, floor};
use super::waits::{Doing, Life, Stretch};
use crate::plan::schedule::{self, Cause, Crowd};
use crate::record::Time;
use crate::report::{Load, Second, Share};

/// How many times a real device's bytes a light one may take, for the same floor.
const ALIKE: Range<f64> = 0.8..1.25;
/// What the two may differ by in any case: handshakes, the membership and the verdicts on a real device's writes.
const SLACK_BYTES: f64 = 24_000.0;
/// What they send may also differ by this share of what they receive, for credit and for the pulls of trees that race a page.
const SENT_SLACK: f64 = 0.03;
/// With no real device to go by, a light one takes at least this share of the floor, which no compression has reached.
const LEAST_OF_FLOOR: f64 = 0.25;
/// The nodes' work without the crowd is taken from this many seconds before it.
const CALM_SECONDS: usize = 5;

/// How long after it was due a busy device may begin to join or widen.
const CUE_DELAY: Time = Time::from_secs(2);

/// One device's part in a crowd.
struct Catch {
    light: bool,
    wait: Range<Time>,
    share: Share,
}

/// One entry for each crowd in which some device had to catch up, in order of time.
pub(super) fn list(run: &Merged, saves: &[Vec<Save>], lives: &[Life], timeline: &[Second]) -> Vec<Load> {
    let mut stocks = BTreeMap::new();
    let mut loads = Vec::new();
    // A run whose events cannot be unrolled has not begun.
    for crowd in schedule::crowds(&run.plan).unwrap_or_default().iter().flat_map(|crowd| by_group(run, crowd)) {
        for &(device, _) in &crowd.members {
            let space = run.plan.devices[device].space;
            stocks.entry(space).or_insert_with(|| Stock::of(&run.plan, space));
        }
        let catch = |&(device, due): &(usize, Time)| {
            let (plan, life) = (&run.plan.devices[device], &lives[device]);
            let pair @ [_, stretch] = catching_up(life, crowd.cause, due)?;
            let floor_bytes = match stretch.doing {
                Doing::Filling => fills::brought(life, pair, &stocks[&plan.space], &saves[plan.space]).1,
                _ => floor(stretch, &saves[plan.space]),
            };
            let (bytes, received_bytes) = (stretch.bytes, stretch.received_bytes);
            let share = Share { n: 1, bytes, received_bytes, floor_bytes };
            run.has_whole_record_of(device).then_some(Catch { light: plan.light, wait: due..stretch.time.end, share })
        };
        let catches: Vec<_> = crowd.members.par_iter().filter_map(catch).collect();
        let starts = catches.iter().map(|catch| catch.wait.start);
        let Some((start, end)) = starts.min().zip(catches.iter().map(|catch| catch.wait.end).max()) else { continue };
        let [real, light] =
            [false, true].map(|light| catches.iter().filter(|it| it.light == light).map(|it| it.share).sum());
        let (node_cpu_s, calm_cpu_s) = node_work(run, timeline, start..end);
        let group = run.plan.group_of(crowd.members[0].0);
        // How much of a backlog goes out before its device is in step is a matter of chance.
        let is_faithful = is_faithful(real, light, group.writes == group.light_writes && group.backlog.is_none());
        let sites = crowd.members.iter().filter_map(|(device, due)| run.plan.place_at(*device, *due).site());
        let uplinks = BTreeSet::from_iter(sites).into_iter().map(|site| down_bytes(run, site, &(start..end)) as u64);
        let load = Load::new(&group.name, &crowd, [real, light], is_faithful, node_cpu_s, calm_cpu_s);
        loads.push(Load { uplink_down_bytes: uplinks.sum(), ..load });
    }
    loads
}

/// Light devices are held against real ones of their own group.
fn by_group(run: &Merged, crowd: &Crowd) -> Vec<Crowd> {
    let of_group = |group| {
        let members = crowd.members.iter().filter(|(device, _)| run.plan.devices[*device].group == group);
        Crowd { members: members.copied().collect(), site: crowd.site.clone(), ..*crowd }
    };
    crowd.groups(&run.plan).into_iter().map(of_group).collect()
}

/// The stretch in which a device caught up with what was `due`, and the one before it.
fn catching_up(life: &Life, cause: Cause, due: Time) -> Option<&[Stretch; 2]> {
    let mut pairs = life.changes_of_stretch().filter(|[_, stretch]| stretch.doing != Doing::InStep);
    let pair @ [_, stretch] = pairs.find(|[_, stretch]| stretch.time.end + ROUNDING >= due)?;
    // A device that joins or widens meanwhile counts with that crowd alone. A selection may add nothing.
    let is_its_own = match cause {
        Cause::Return | Cause::Restart => stretch.doing == Doing::CatchingUp,
        Cause::Join | Cause::Widening => {
            stretch.doing == Doing::Filling && stretch.time.start.abs_diff(due) < CUE_DELAY
        }
    };
    is_its_own.then_some(pair)
}

/// What the two send shows whether they ask for the same, but only if they `write_alike`.
fn is_faithful(real: Share, light: Share, write_alike: bool) -> bool {
    let slack = SLACK_BYTES * light.n as f64;
    if real.n == 0 {
        return light.received_bytes as f64 + slack >= LEAST_OF_FLOOR * light.floor_bytes as f64;
    }
    // The slack keeps a ratio of two tiny floors from deciding anything.
    let floors = (light.floor_bytes as f64 + slack) / (real.floor_bytes as f64 + SLACK_BYTES * real.n as f64);
    // Bytes follow the floor in part, and the number of devices in part.
    let devices = light.n as f64 / real.n as f64;
    let is_alike = |real_bytes: u64, light_bytes: u64, slack: f64| {
        let [least, most] = [floors.min(devices), floors.max(devices)].map(|times| times * real_bytes as f64);
        (ALIKE.start * least - slack..=ALIKE.end * most + slack).contains(&(light_bytes as f64))
    };
    let sent_slack = slack + SENT_SLACK * light.received_bytes as f64;
    is_alike(real.received_bytes, light.received_bytes, slack)
        && (!write_alike || is_alike(real.sent_bytes(), light.sent_bytes(), sent_slack))
}

/// The CPU seconds that all nodes used `during` a time, and those that they would have used at their rate before it.
fn node_work(run: &Merged, timeline: &[Second], during: Range<Time>) -> (f64, f64) {
    let cores = |second: &Second| second.node_cores.iter().sum::<f64>();
    let first = timeline.len().min(during.start.as_secs() as usize);
    let end = timeline.len().min(during.end.as_secs() as usize + 1).max(first);
    let before = &timeline[first.saturating_sub(CALM_SECONDS)..first];
    let calm_cores = before.iter().map(cores).sum::<f64>() / before.len().max(1) as f64;
    let seconds_of_play = end.min(run.plan.workload.duration_s as usize).saturating_sub(first);
    (timeline[first..end].iter().map(cores).sum(), calm_cores * seconds_of_play as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(n: usize, each_bytes: u64, each_floor_bytes: u64) -> Share {
        let received_bytes = n as u64 * each_bytes;
        Share { n, bytes: received_bytes, received_bytes, floor_bytes: n as u64 * each_floor_bytes }
    }

    #[test]
    fn light_devices_must_take_about_what_real_ones_do() {
        let real = share(60, 17_700_000, 15_000_000);
        let judge = |bytes| is_faithful(real, share(940, bytes, 15_000_000), true);
        assert_eq!([33_000, 13_000_000, 17_000_000, 23_000_000].map(judge), [false, false, true, false]);
        assert!(is_faithful(real, Share::default(), true));
        assert!(is_faithful(share(1, 9_000, 0), share(100, 3_000, 200), true));
    }

    #[test]
    fn they_must_ask_for_as_much_too_unless_only_the_real_ones_write() {
        let light = Share { bytes: 6 * 1_380_000, ..share(6, 1_200_000, 1_900_000) };
        let real = Share { bytes: 6 * 1_540_000, ..light };
        assert_eq!([true, false].map(|write_alike| is_faithful(real, light, write_alike)), [false, true]);
    }

    #[test]
    fn without_real_devices_they_are_held_to_the_floor() {
        let judge = |bytes| is_faithful(Share::default(), share(940, bytes, 15_000_000), true);
        assert_eq!([33_000, 6_000_000].map(judge), [false, true]);
    }
}
