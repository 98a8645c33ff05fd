//! Bytes on each real device's link, beside the least that what was saved meanwhile could have taken.

use foldhash::HashMap;
use instep_model::Prefix;
use rayon::prelude::*;

use super::Merged;
use super::fills::{self, Stock};
use super::ledger::{Ledger, Tree};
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
    /// When the tree's change before it was saved.
    pub previous: Option<Time>,
    pub payload_bytes: u64,
    pub starts_tree: bool,
}

/// The saves of each space, in order.
pub(super) fn saves(ledger: &Ledger) -> Vec<Vec<Save>> {
    let of_space = |trees: &HashMap<Prefix, Tree>| {
        let mut saves = Vec::new();
        for tree in trees.values() {
            let (root, first) = (tree.id.as_change().into(), saves.len());
            saves.extend(tree.changes.iter().filter_map(|change| {
                let (payload_bytes, starts_tree) = (change.wrote.bytes, change.wrote.parents.contains(&root));
                Some(Save { at: change.saved?, previous: None, kind: tree.kind, payload_bytes, starts_tree })
            }));
            saves[first..].sort_unstable_by_key(|save| save.at);
            for at in first + 1..saves.len() {
                saves[at].previous = Some(saves[at - 1].at);
            }
        }
        saves.par_sort_unstable_by_key(|save| save.at);
        saves
    };
    ledger.spaces.iter().map(of_space).collect()
}

pub(super) fn tally(run: &Merged, saves: &[Vec<Save>], lives: &[Life], tally: &mut Tally) {
    for (index, (space, saves)) in run.plan.spaces.iter().zip(saves).enumerate() {
        let real = space
            .devices
            .par_iter()
            .with_max_len(1)
            .map(|&device| &run.plan.devices[device])
            .filter(|device| !device.light);
        let totals: Vec<_> = real.map(|device| (device, total(run, &lives[device.index], saves))).collect();
        for (device, traffic) in totals {
            tally.count_traffic(device, traffic);
        }
        let stock = Stock::of(&run.plan, index);
        let devices = space.devices.par_iter().map(|&device| &run.plan.devices[device]);
        let fills = devices.map(|device| (device, fills::list(run, device, &lives[device.index], &stock, saves)));
        for (device, fills) in fills.collect::<Vec<_>>() {
            tally.count_fills(device, fills);
        }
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
    let cost = |save: &Save| {
        let beat = if stretch.doing == Doing::InStep { Time::from_secs(save.at.as_secs()) } else { Time::ZERO };
        let is_first = save.previous.is_none_or(|previous| previous < stretch.time.start.max(beat));
        let root_bytes = if save.starts_tree { NEW_TREE_BYTES } else { 0 };
        if stretch.types.has(save.kind) {
            root_bytes + save.payload_bytes + SELECTED_CHANGE_BYTES
        } else {
            root_bytes + u64::from(is_first) * SKIPPED_TREE_BYTES
        }
    };
    saves[first..end.max(first)].iter().map(cost).sum()
}
