//! What each join and widening brought, and what it took.

use super::Merged;
use super::traffic::{NEW_TREE_BYTES, SELECTED_CHANGE_BYTES, SKIPPED_TREE_BYTES, Save, floor};
use super::waits::{Doing, Life, Stretch};
use crate::plan::workload::TypeSet;
use crate::plan::{DevicePlan, Plan};
use crate::record::Time;
use crate::report::{Fill, milliseconds};

/// What one type of a space held when play began.
pub(super) struct Stock {
    trees: u64,
    content_floor_bytes: u64,
}

impl Stock {
    /// One for each type.
    pub fn of(plan: &Plan, space: usize) -> Vec<Self> {
        let stock = |kind| {
            let objects = plan.preloaded(space, kind);
            let floors = objects.iter().map(|object| object.payload_bytes + object.changes * SELECTED_CHANGE_BYTES);
            Self { trees: objects.len() as u64, content_floor_bytes: floors.sum() }
        };
        (0..plan.types.len()).map(stock).collect()
    }
}

/// The trees that a stretch of joining or widening brought, and the floor for its bytes.
pub(super) fn brought(life: &Life, [before, stretch]: &[Stretch; 2], stock: &[Stock], saves: &[Save]) -> (u64, u64) {
    let is_join = life.joined == Some(stretch.time.start);
    let added = stretch.types.without(if is_join { TypeSet::NONE } else { before.types });
    let (mut trees, mut floor_bytes) = (0, 0);
    for (kind, stock) in stock.iter().enumerate().filter(|(kind, _)| is_join || added.has(*kind)) {
        trees += stock.trees;
        floor_bytes += u64::from(added.has(kind)) * stock.content_floor_bytes;
        floor_bytes += u64::from(is_join) * stock.trees * (SKIPPED_TREE_BYTES + NEW_TREE_BYTES);
    }
    for save in saves.iter().take_while(|save| save.at < stretch.time.start).filter(|save| added.has(save.kind)) {
        trees += u64::from(save.starts_tree);
        floor_bytes += save.payload_bytes + SELECTED_CHANGE_BYTES;
    }
    (trees, floor_bytes + floor(stretch, saves))
}

/// The fills of one device. `saves` are those of its space, in order.
pub(super) fn list(run: &Merged, device: &DevicePlan, life: &Life, stock: &[Stock], saves: &[Save]) -> Vec<Fill> {
    let fill = |pair @ [_, stretch]: &[Stretch; 2]| {
        let is_join = life.joined == Some(stretch.time.start);
        let (trees, floor_bytes) = brought(life, pair, stock, saves);
        let (took, bytes) = (stretch.time.end.saturating_sub(stretch.time.start), stretch.bytes);
        let rate = run.plan.shape_at(device.index, stretch.time.start).bytes_per_s;
        (trees > 0).then(|| Fill {
            device: device.index,
            is_join,
            began_ms: milliseconds(stretch.time.start),
            ms: milliseconds(took),
            away_ms: milliseconds(took - life.present_in(stretch.time.clone())),
            link_ms: rate.map(|rate| milliseconds(Time::from_secs_f64(bytes.min(floor_bytes) as f64 / rate))),
            trees,
            bytes,
            floor_bytes,
        })
    };
    life.changes_of_stretch().filter(|[_, stretch]| stretch.doing == Doing::Filling).filter_map(fill).collect()
}
