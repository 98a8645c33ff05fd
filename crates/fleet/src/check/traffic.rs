//! Bytes on each real device's link, beside the least that what was saved meanwhile could have taken.

use foldhash::HashSet;
use rayon::prelude::*;

use super::Merged;
use super::fills::{self, Stock};
use super::ledger::Ledger;
use super::waits::{Doing, Life, Stretch};
use crate::record::Time;
use crate::report::{Tally, Traffic};

pub(super) const SELECTED_CHANGE_BYTES: u64 = 150;
pub(super) const SKIPPED_TREE_BYTES: u64 = 36;
pub(super) const NEW_TREE_BYTES: u64 = 64;

/// A saved change, with what its cost depends on.
pub(super) struct Save {
    pub at: Time,
    pub kind: usize,
    tree: u64,
    pub payload_bytes: u64,
    pub starts_tree: bool,
}

pub(super) fn tally(run: &Merged, ledger: &Ledger, lives: &[Life], tally: &mut Tally) {
    for (index, (space, trees)) in run.plan.spaces.iter().zip(&ledger.spaces).enumerate() {
        let mut saves = Vec::new();
        for (prefix, tree) in trees {
            let root = tree.id.as_change().into();
            saves.extend(tree.changes.iter().filter_map(|change| {
                let (payload_bytes, starts_tree) = (change.wrote.bytes, change.wrote.parents.contains(&root));
                Some(Save { at: change.saved?, kind: tree.kind, tree: prefix.0, payload_bytes, starts_tree })
            }));
        }
        saves.par_sort_unstable_by_key(|save| save.at);
        let real = space
            .devices
            .par_iter()
            .with_max_len(1)
            .map(|&device| &run.plan.devices[device])
            .filter(|device| !device.light);
        let totals: Vec<_> = real.map(|device| (device, total(run, &lives[device.index], &saves))).collect();
        totals.into_iter().for_each(|(device, traffic)| tally.count_traffic(device, traffic));
        let stock = Stock::of(&run.plan, index);
        let devices = space.devices.par_iter().map(|&device| &run.plan.devices[device]);
        let fills = devices.map(|device| (device, fills::list(run, device, &lives[device.index], &stock, &saves)));
        fills.collect::<Vec<_>>().into_iter().for_each(|(device, fills)| tally.count_fills(device, fills));
    }
}

fn total(run: &Merged, life: &Life, saves: &[Save]) -> Traffic {
    let mut traffic = Traffic::default();
    for stretch in &life.stretches {
        match stretch.doing {
            Doing::CatchingUp => {
                traffic.step_bytes += stretch.bytes;
                traffic.step_received_bytes += stretch.received_bytes;
                traffic.step_floor_bytes += floor(stretch, saves);
                let backs = life.returns(run).map(|wait| wait.start).filter(|back| *back <= stretch.time.end);
                let time = stretch.time.start..backs.fold(stretch.time.start, Ord::max);
                traffic.away_floor_bytes += floor(&Stretch { time, ..*stretch }, saves);
            }
            Doing::InStep if stretch.time.start < run.plan.duration() => {
                traffic.live_bytes += stretch.bytes;
                traffic.live_received_bytes += stretch.received_bytes;
                traffic.live_floor_bytes += floor(stretch, saves);
            }
            _ => {}
        }
    }
    traffic
}

/// A skipped tree counts once in a catch-up, and once for each second in which it changed while in step.
pub(super) fn floor(stretch: &Stretch, saves: &[Save]) -> u64 {
    let [first, end] = [stretch.time.start, stretch.time.end].map(|at| saves.partition_point(|save| save.at < at));
    let mut counted = HashSet::default();
    let cost = |save: &Save| {
        let beat = if stretch.doing == Doing::InStep { save.at.as_secs() } else { 0 };
        let root_bytes = if save.starts_tree { NEW_TREE_BYTES } else { 0 };
        if stretch.types.has(save.kind) {
            root_bytes + save.payload_bytes + SELECTED_CHANGE_BYTES
        } else {
            root_bytes + u64::from(counted.insert((save.tree, beat))) * SKIPPED_TREE_BYTES
        }
    };
    saves[first..end.max(first)].iter().map(cost).sum()
}
