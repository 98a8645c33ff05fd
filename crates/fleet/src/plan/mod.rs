//! What a run will do, worked out from the workload and its seed: spaces, devices, keys, objects and moments.
//!
//! Every part of a split run, and the checker, derives the same plan on its own.

mod absences;
pub mod event;
pub mod json;
pub mod objects;
pub mod schedule;
pub mod sites;
pub mod workload;

use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use instep_model::limits::INLINE_PAYLOAD_BYTES;
use instep_model::{Prefix, SecretKey, Selection, SpaceId, TypeName};
use rand::distr::weighted::WeightedIndex;
use rand::{Rng as _, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::json::Schema;
use self::objects::Preloaded;
use self::sites::{SitePlan, Stay};
use self::workload::{GroupTable, Payloads, TypeSet, Types, Workload};

/// The seeded generator behind every draw.
pub type Rng = Xoshiro256PlusPlus;

/// What a sequence of random numbers is for.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Event,
    NodePick,
    Object,
    Writes,
    Local,
    Payloads,
    AdminKey,
    NodeKey,
    DeviceKey,
    Schema,
    MoreSpaces,
    Loss,
}

/// One of the processes that share a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize, serde::Serialize)]
pub struct Part {
    /// From 0. A part that only hosts nodes has an index of `count` or more.
    pub index: usize,
    /// How many parts there are.
    pub count: usize,
}

impl Part {
    /// A run in one process.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Whether the `item`-th of some things dealt out in turn falls to this part.
    pub fn has(self, item: usize) -> bool {
        item % self.count == self.index
    }

    /// Whether this part plays `device`.
    pub fn plays(self, device: &DevicePlan) -> bool {
        self.has(device.lot)
    }
}

/// One space.
pub struct SpacePlan {
    /// Its name in the cluster.
    pub name: String,
    /// Its id.
    pub id: SpaceId,
    /// Its `[[space]]` table.
    pub table: usize,
    /// What the table's objects and rate are multiplied by.
    pub scale: f64,
    /// Preloaded objects of each type.
    pub objects: Vec<u64>,
    /// The indexes of its devices.
    pub devices: Vec<usize>,
    watched_one_in: u64,
    preloaded: OnceLock<Vec<Vec<Preloaded>>>,
}

impl SpacePlan {
    /// Whether loading and reading it take long enough to be worth sharing out.
    pub fn is_large(&self) -> bool {
        self.objects.iter().sum::<u64>() > 100_000
    }

    /// Whether every change to this tree is followed to every device.
    pub fn watches(&self, tree: Prefix) -> bool {
        tree.0.is_multiple_of(self.watched_one_in)
    }
}

/// One device in one space. A device that follows several has one of these for each, in a row.
#[derive(Clone, Copy, Debug)]
pub struct DevicePlan {
    /// Its place in [`Plan::devices`]; real devices come first.
    pub index: usize,
    /// The number of the device itself, which gives its key.
    pub number: usize,
    /// The number that gives its part: that of its sites, or else its own.
    pub lot: usize,
    /// Which of the device's spaces this is, from 0.
    pub slot: usize,
    /// Its `[[devices]]` table.
    pub group: usize,
    /// Its space.
    pub space: usize,
    /// Whether it is load only.
    pub light: bool,
    /// What it selects at first.
    pub types: TypeSet,
}

/// A workload, spelled out.
pub struct Plan {
    /// The file's content.
    pub workload: Workload,
    /// The names of the types, by the index of their table, which the runner calls a `kind`.
    pub types: Vec<TypeName>,
    /// All spaces.
    pub spaces: Vec<SpacePlan>,
    /// All devices.
    pub devices: Vec<DevicePlan>,
    /// All sites.
    pub sites: Vec<SitePlan>,
    /// Where each device is when, by its number.
    stays: Vec<Vec<Stay>>,
    /// The cluster's admin key, which also signs the preloaded objects.
    pub admin: SecretKey,
    /// The fields of each type, if payloads are JSON.
    schemas: Vec<Schema>,
}

impl Plan {
    /// Spells out a validated workload.
    pub fn new(workload: Workload) -> Result<Self> {
        let types = workload.types.iter().map(|t| TypeName::new(&t.name)).collect::<Result<_, _>>()?;
        let admin = SecretKey::from_seed(derive(&workload, Stream::AdminKey, 0));
        let mut plan = Self {
            workload,
            types,
            spaces: Vec::new(),
            devices: Vec::new(),
            sites: Vec::new(),
            stays: Vec::new(),
            admin,
            schemas: Vec::new(),
        };
        if plan.workload.payloads == Payloads::Json {
            let types = (0..).zip(&plan.workload.types);
            plan.schemas =
                types.map(|(kind, spec)| Schema::new(spec.bytes, &mut plan.rng(Stream::Schema, kind))).collect();
        }
        plan.add_spaces()?;
        for light in [false, true] {
            for group in 0..plan.workload.groups.len() {
                plan.add_devices(group, light)?;
            }
        }
        plan.add_sites()?;
        Ok(plan)
    }

    fn add_spaces(&mut self) -> Result<()> {
        let weights: Vec<f64> = self.workload.types.iter().map(|t| t.objects).collect();
        for (table, spec) in self.workload.spaces.iter().enumerate() {
            let rates = self.workload.events.iter().filter(|event| event.space.as_ref() == Some(&spec.name));
            let top_rate = rates.filter_map(|event| event.changes_per_s).fold(spec.changes_per_s, f64::max);
            for k in 0..spec.count {
                let name = member_name(&spec.name, spec.count, k);
                let scale = spec.scale(k);
                self.spaces.push(SpacePlan {
                    id: SpaceId::named(&self.admin.id(), &name),
                    name,
                    table,
                    scale,
                    objects: deal((spec.objects as f64 * scale).round() as u64, &weights),
                    devices: Vec::new(),
                    watched_one_in: ((top_rate * scale / self.workload.watched_per_s).ceil() as u64).max(1),
                    preloaded: OnceLock::new(),
                });
            }
        }
        let mut names = std::collections::BTreeSet::new();
        for space in &self.spaces {
            ensure!(names.insert(&space.name), "two spaces would be called {:?}", space.name);
        }
        Ok(())
    }

    fn add_devices(&mut self, group: usize, light: bool) -> Result<()> {
        let spec = &self.workload.groups[group];
        let types = self.workload.selection(&spec.types)?;
        let (homes, scales) = self.family(&spec.space)?;
        let (others, other_scales) = self.family(spec.more_table())?;
        let popularity = WeightedIndex::new(other_scales)?;
        let mut rng = self.rng(Stream::MoreSpaces, (group as u64) << 1 | u64::from(light));
        let total = if light { spec.light } else { spec.count };
        for (home, count) in homes.zip(deal(total as u64, &scales)) {
            for _ in 0..count {
                let mut spaces = vec![home];
                for _ in 0..spec.more_spaces {
                    let onwards = others.clone().cycle().skip(rng.sample(&popularity));
                    spaces.extend(onwards.take(others.len()).find(|space| !spaces.contains(space)));
                }
                let number = self.devices.last().map_or(0, |last| last.number + 1);
                for (slot, space) in spaces.into_iter().enumerate() {
                    let index = self.devices.len();
                    self.devices.push(DevicePlan { index, number, lot: number, slot, group, space, light, types });
                    self.spaces[space].devices.push(index);
                }
            }
        }
        Ok(())
    }

    /// The spaces of the `[[space]]` table called `name`, and the scale of each.
    fn family(&self, name: &str) -> Result<(Range<usize>, Vec<f64>)> {
        let table = self.workload.space_table(name)?;
        let first = self.spaces.iter().position(|space| space.table == table).context("a table has no space")?;
        let spaces = first..first + self.workload.spaces[table].count;
        Ok((spaces.clone(), self.spaces[spaces].iter().map(|space| space.scale).collect()))
    }

    pub(crate) fn rng(&self, stream: Stream, index: u64) -> Rng {
        Rng::from_seed(derive(&self.workload, stream, index))
    }

    /// The key of a node. Anyone with the seed can derive it, so it suits test clusters alone.
    pub fn node_key(&self, node: usize) -> SecretKey {
        SecretKey::from_seed(derive(&self.workload, Stream::NodeKey, node as u64))
    }

    /// The key of a device.
    pub fn device_key(&self, device: usize) -> SecretKey {
        SecretKey::from_seed(derive(&self.workload, Stream::DeviceKey, self.devices[device].number as u64))
    }

    /// How long play lasts.
    pub fn duration(&self) -> Duration {
        Duration::from_secs_f64(self.workload.duration_s)
    }

    /// The nodes at the start and all that are added later.
    pub fn all_nodes(&self) -> usize {
        self.workload.nodes + self.workload.nodes_added_by(f64::INFINITY)
    }

    /// The table of a device's group.
    pub fn group_of(&self, device: usize) -> &GroupTable {
        &self.workload.groups[self.devices[device].group]
    }

    /// The entries of [`Plan::devices`] that stand for the same device as this one, in all its spaces.
    pub fn siblings(&self, device: usize) -> Range<usize> {
        let first = device - self.devices[device].slot;
        first..first + 1 + self.group_of(device).more_spaces
    }

    /// Whether a device writes.
    pub fn is_writer(&self, device: usize) -> bool {
        let group = self.group_of(device);
        if self.devices[device].light { group.light_writes } else { group.writes }
    }

    /// The type of a device's backlog and the objects in it, if it has one in this space.
    pub fn backlog_of(&self, device: usize) -> Option<(usize, usize)> {
        let backlog = self.group_of(device).backlog.as_ref().filter(|_| self.devices[device].slot == 0)?;
        Some((self.workload.kind(&backlog.ty).ok()?, backlog.count))
    }

    /// The type that a device's group names first, or else the first that there is.
    pub fn first_type(&self, device: usize) -> usize {
        let Types::Named(names) = &self.group_of(device).types else { return 0 };
        names.first().and_then(|name| self.workload.kind(name).ok()).unwrap_or(0)
    }

    /// The type that a device has on demand while it selects `types`.
    pub fn on_demand(&self, device: usize, types: TypeSet) -> Option<&TypeName> {
        self.backlog_of(device).filter(|(kind, _)| !types.has(*kind)).map(|(kind, _)| &self.types[kind])
    }

    /// Whether a device makes any changes: as a writer, or for its backlog.
    pub fn is_author(&self, device: usize) -> bool {
        self.is_writer(device) || self.backlog_of(device).is_some()
    }

    /// Whether a type's payloads may be too large to travel with their changes.
    pub fn may_be_large(&self, kind: usize) -> bool {
        self.workload.types[kind].bytes[1] > INLINE_PAYLOAD_BYTES as u64
    }

    /// How evidence names a device.
    pub fn device_name(&self, device: usize) -> String {
        let light = if self.devices[device].light { "light " } else { "" };
        format!("{light}device {device} ({})", self.group_of(device).name)
    }

    /// The index of a type's table.
    pub fn kind_of(&self, ty: &TypeName) -> Option<usize> {
        self.types.iter().position(|name| name == ty)
    }

    /// A set of types as the product takes it.
    pub fn selection(&self, types: TypeSet) -> Selection {
        match types {
            TypeSet::ALL => Selection::All,
            _ => types.iter(self.types.len()).map(|kind| self.types[kind].clone()).collect(),
        }
    }
}

/// What the `k`-th (from 0) of the `count` spaces or sites of a table is called.
fn member_name(table: &str, count: usize, k: usize) -> String {
    if count == 1 { table.to_owned() } else { format!("{table}-{}", k + 1) }
}

fn derive(workload: &Workload, stream: Stream, index: u64) -> [u8; 32] {
    let seed = match stream {
        Stream::Object
        | Stream::Schema
        | Stream::MoreSpaces
        | Stream::AdminKey
        | Stream::NodeKey
        | Stream::DeviceKey => workload.preload_seed(),
        Stream::Event | Stream::NodePick | Stream::Writes | Stream::Local | Stream::Payloads | Stream::Loss => {
            workload.seed
        }
    };
    blake3::hash([seed.to_le_bytes(), (stream as u64).to_le_bytes(), index.to_le_bytes()].as_flattened()).into()
}

/// Splits `total` in proportion to `weights`, by largest remainder.
fn deal(total: u64, weights: &[f64]) -> Vec<u64> {
    let sum = weights.iter().sum::<f64>().max(f64::MIN_POSITIVE);
    let exact: Vec<f64> = weights.iter().map(|weight| total as f64 * weight / sum).collect();
    let mut shares: Vec<u64> = exact.iter().map(|&share| share as u64).collect();
    let mut order: Vec<usize> = (0..weights.len()).collect();
    order.sort_by(|&a, &b| exact[b].fract().total_cmp(&exact[a].fract()));
    let left = total.saturating_sub(shares.iter().sum());
    for index in order.into_iter().take(left as usize) {
        shares[index] += 1;
    }
    shares
}

#[cfg(test)]
mod tests;
