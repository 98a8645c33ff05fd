//! A workload file: its keys, their defaults, and the refusal of values that make no sense.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::event::{Event, Verb};
use super::sites::SiteTable;

/// The longest time that any key may name: a week.
const MAX_SECONDS: f64 = 604_800.0;
const MAX_NODES: usize = 1_000;
const MAX_TYPES: usize = 64;
const MAX_SPACES: usize = 100_000;
/// The most spaces that one device follows.
pub const MAX_DEVICE_SPACES: usize = 256;
const MAX_DEVICES: usize = 1_000_000;
const MAX_OBJECTS: u64 = 1_000_000_000;
const MAX_RATE: f64 = 10_000_000.0;
const MAX_PAYLOAD_BYTES: u64 = 1 << 32;
const MAX_HISTORY: u64 = 1_000_000;
const MAX_BACKLOG: usize = 1_000_000;

/// Everything that a run plays.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Fixes keys, preloaded objects, writes and the picks of events.
    #[serde(default)]
    pub seed: u64,
    /// Takes the place of `seed` for the keys and the preloaded objects.
    pub preload_seed: Option<u64>,
    /// How long writes and events go on.
    pub duration_s: f64,
    /// Sync node processes at the start.
    pub nodes: usize,
    /// How many zones the nodes are dealt out to. Without, each node is a zone of its own.
    pub zones: Option<usize>,
    /// Each node's memory for recent changes, if that is not to be the product's default.
    pub history_kib: Option<NonZeroU32>,
    /// How long pending content may take to arrive after play.
    #[serde(default = "default_drain_s")]
    pub drain_s: f64,
    /// Whether killed nodes miss so much that their return counts as a refill, which has until `drain_s` to serve.
    #[serde(default)]
    pub returns_refill: bool,
    /// About how many of a space's changes a second are followed to every device, for lag and backward moves.
    #[serde(default = "default_watched_per_s")]
    pub watched_per_s: f64,
    /// Whether sites are played without their boxes, as a control.
    #[serde(default)]
    pub no_boxes: bool,
    /// What payloads are made of.
    #[serde(default)]
    pub payloads: Payloads,
    /// A file with more `[[type]]` tables, relative to this one.
    #[serde(default, skip_serializing)]
    pub types_from: Option<PathBuf>,
    /// The object types.
    #[serde(default, rename = "type")]
    pub types: Vec<TypeTable>,
    /// The spaces, or families of them.
    #[serde(default, rename = "space")]
    pub spaces: Vec<SpaceTable>,
    /// The places whose devices share an uplink, or families of them.
    #[serde(default, rename = "site")]
    pub sites: Vec<SiteTable>,
    /// The groups of devices.
    #[serde(default, rename = "devices")]
    pub groups: Vec<GroupTable>,
    /// Faults and other happenings.
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
}

/// What payloads are made of.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Payloads {
    /// Bytes that do not compress.
    #[default]
    Random,
    /// JSON merge patches, but for large payloads.
    Json,
}

/// A `[[type]]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct TypeTable {
    /// The type's name in roots.
    pub name: String,
    /// Weight among a space's preloaded objects.
    #[serde(default)]
    pub objects: f64,
    /// Weight among a space's changes.
    #[serde(default)]
    pub writes: f64,
    /// Share of this type's changes that start a new object.
    #[serde(default)]
    pub creates: f64,
    /// Least and greatest payload size.
    pub bytes: [u64; 2],
    /// Least and greatest number of changes in a preloaded object.
    #[serde(default = "default_history")]
    pub history: [u64; 2],
}

/// A `[[space]]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct SpaceTable {
    /// What groups and events call it.
    pub name: String,
    /// How many spaces this table stands for.
    #[serde(default = "default_count")]
    pub count: usize,
    /// The k-th space has its objects and rate divided by k to this power.
    #[serde(default)]
    pub falloff: f64,
    /// Preloaded objects.
    #[serde(default)]
    pub objects: u64,
    /// Rate of changes.
    #[serde(default)]
    pub changes_per_s: f64,
    /// Skew over the objects of each type.
    #[serde(default)]
    pub zipf: f64,
}

/// A `[[devices]]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct GroupTable {
    /// What events and the report call it.
    pub name: String,
    /// The `[[space]]` table that its devices are dealt out to.
    pub space: String,
    /// How many further spaces each of them follows.
    #[serde(default)]
    pub more_spaces: usize,
    /// The `[[space]]` table that those are drawn from, if that is another.
    pub more_from: Option<String>,
    /// Real devices.
    #[serde(default)]
    pub count: usize,
    /// Load-only devices.
    #[serde(default)]
    pub light: usize,
    /// What they select at first.
    pub types: Types,
    /// Whether they are in step when play starts.
    #[serde(default)]
    pub start: Start,
    /// Whether the real ones write.
    #[serde(default)]
    pub writes: bool,
    /// Whether the light ones write.
    #[serde(default)]
    pub light_writes: bool,
    /// The type of which a real one's app asks for the latest object, each time that it comes back.
    pub fetches: Option<String>,
    /// What each writer adds while offline.
    #[serde(default = "default_offline_writes_per_s")]
    pub offline_writes_per_s: f64,
    /// The link's round trip.
    #[serde(default)]
    pub rtt_ms: f64,
    /// The link's rate, each way.
    pub mbit_s: Option<f64>,
    /// Whether a device is told when its link returns.
    #[serde(default = "default_wake")]
    pub wake: bool,
    /// The `[[site]]` table that its devices are dealt out to.
    pub site: Option<String>,
    /// What each of its devices creates in each absence.
    pub backlog: Option<Backlog>,
}

/// The work that a device brings back from an `offline` absence.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Backlog {
    /// The type of the objects.
    #[serde(rename = "type")]
    pub ty: String,
    /// How many there are.
    pub count: usize,
}

/// A selection as written: a list of names, or the word `all`.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(untagged, expecting = "`types` must be a list of type names, or \"all\"")]
pub enum Types {
    /// These types.
    Named(Vec<String>),
    /// Only `all` is valid.
    Word(String),
}

/// The state of a group's devices when play starts.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Start {
    /// Brought into step beforehand.
    #[default]
    InStep,
    /// Joins as play starts.
    Empty,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TypesFile {
    #[serde(rename = "type")]
    types: Vec<TypeTable>,
}

fn default_drain_s() -> f64 {
    300.0
}

fn default_watched_per_s() -> f64 {
    300.0
}

fn default_history() -> [u64; 2] {
    [1, 1]
}

pub(super) fn default_count() -> usize {
    1
}

fn default_offline_writes_per_s() -> f64 {
    1.0
}

fn default_wake() -> bool {
    true
}

impl Workload {
    /// Reads and validates a workload file, and the file of types that it names.
    pub fn read(path: &Path) -> Result<Self> {
        let read =
            |path: &Path| std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        let folder = path.parent().unwrap_or(Path::new(""));
        Self::parse(&read(path)?, |types_from| read(&folder.join(types_from)))
            .with_context(|| format!("{} is not a valid workload", path.display()))
    }

    /// Parses and validates a workload; `read_types` supplies the text of its `types_from` file.
    pub fn parse(text: &str, read_types: impl FnOnce(&Path) -> Result<String>) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        if let Some(path) = workload.types_from.take() {
            let file: TypesFile =
                toml::from_str(&read_types(&path)?).with_context(|| format!("in {}", path.display()))?;
            workload.types.splice(0..0, file.types);
        }
        workload.validate()?;
        Ok(workload)
    }

    /// The whole workload in one text, as records keep it.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a workload has no part that JSON cannot hold")
    }

    /// Reads and validates what [`Workload::to_json`] wrote.
    pub fn from_json(text: &str) -> Result<Self> {
        let workload: Self = serde_json::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    /// The seed of all that exists before play.
    pub fn preload_seed(&self) -> u64 {
        self.preload_seed.unwrap_or(self.seed)
    }

    /// The index of the `[[space]]` table called `name`.
    pub fn space_table(&self, name: &str) -> Result<usize> {
        self.spaces.iter().position(|s| s.name == name).with_context(|| format!("there is no space {name:?}"))
    }

    /// The index of the `[[devices]]` table called `name`.
    pub fn group(&self, name: &str) -> Result<usize> {
        self.groups.iter().position(|g| g.name == name).with_context(|| format!("there are no devices {name:?}"))
    }

    /// The index of the `[[type]]` table called `name`.
    pub fn kind(&self, name: &str) -> Result<usize> {
        self.types.iter().position(|t| t.name == name).with_context(|| format!("there is no type {name:?}"))
    }

    /// The zone of a node, if there are zones.
    pub fn zone_of(&self, node: usize) -> Option<usize> {
        self.zones.map(|zones| node % zones)
    }

    /// Resolves a selection against the `[[type]]` tables.
    pub fn selection(&self, types: &Types) -> Result<TypeSet> {
        match types {
            Types::Word(word) if word == "all" => Ok(TypeSet::ALL),
            Types::Word(word) => bail!("`types` must be a list of type names, or \"all\", not {word:?}"),
            Types::Named(names) => names.iter().try_fold(TypeSet::NONE, |set, name| Ok(set.with(self.kind(name)?))),
        }
    }

    fn validate(&self) -> Result<()> {
        seconds("duration_s", self.duration_s)?;
        seconds("drain_s", self.drain_s)?;
        within("watched_per_s", self.watched_per_s, 1.0, MAX_RATE)?;
        ensure!((3..=MAX_NODES).contains(&self.nodes), "`nodes` must be from 3 to {MAX_NODES}");
        ensure!(self.zones.is_none_or(|zones| (1..=self.nodes).contains(&zones)), "`zones` must be from 1 to `nodes`");
        ensure!((1..MAX_TYPES).contains(&self.types.len()), "there must be 1 to {} [[type]] tables", MAX_TYPES - 1);
        ensure!(!self.spaces.is_empty(), "there must be a [[space]] table");
        distinct("type", self.types.iter().map(|t| &t.name))?;
        distinct("space", self.spaces.iter().map(|s| &s.name))?;
        distinct("devices", self.groups.iter().map(|g| &g.name))?;
        distinct("site", self.sites.iter().map(|s| &s.name))?;
        self.validate_sites()?;
        for kind in &self.types {
            kind.validate().with_context(|| format!("in type {:?}", kind.name))?;
        }
        for space in &self.spaces {
            space.validate(self).with_context(|| format!("in space {:?}", space.name))?;
        }
        for group in &self.groups {
            group.validate(self).with_context(|| format!("in devices {:?}", group.name))?;
        }
        ensure!(self.spaces.iter().map(|s| s.count).sum::<usize>() <= MAX_SPACES, "more than {MAX_SPACES} spaces");
        let devices: usize = self.groups.iter().map(|g| (g.count + g.light) * (1 + g.more_spaces)).sum();
        ensure!(
            devices <= MAX_DEVICES,
            "more than {MAX_DEVICES} devices, where each counts once for each of its spaces"
        );
        for (index, event) in self.events.iter().enumerate() {
            event.validate(self).with_context(|| format!("in event {} (`{}`)", index + 1, event.verb))?;
        }
        Ok(())
    }
}

impl TypeTable {
    fn validate(&self) -> Result<()> {
        within("objects", self.objects, 0.0, 1e12)?;
        within("writes", self.writes, 0.0, 1e12)?;
        within("creates", self.creates, 0.0, 1.0)?;
        span("bytes", self.bytes, 0, MAX_PAYLOAD_BYTES)?;
        span("history", self.history, 1, MAX_HISTORY)
    }
}

impl SpaceTable {
    fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!((1..=MAX_SPACES).contains(&self.count), "`count` must be from 1 to {MAX_SPACES}");
        ensure!(self.objects <= MAX_OBJECTS, "`objects` must be at most {MAX_OBJECTS}");
        ensure!(
            self.objects == 0 || workload.types.iter().any(|t| t.objects > 0.0),
            "it has objects, but every type's `objects` weight is 0"
        );
        within("falloff", self.falloff, 0.0, 10.0)?;
        within("zipf", self.zipf, 0.0, 10.0)?;
        rate("changes_per_s", self.changes_per_s)
    }

    /// What the objects, rate and devices of the `k`-th space (from 0) are multiplied by.
    pub fn scale(&self, k: usize) -> f64 {
        ((k + 1) as f64).powf(-self.falloff)
    }
}

impl GroupTable {
    /// The `[[space]]` table of its devices' further spaces.
    pub fn more_table(&self) -> &str {
        self.more_from.as_ref().unwrap_or(&self.space)
    }

    /// Asking for an object of a skipped type would pin it, and the device would end with more than it selects.
    fn validate_fetches(&self, workload: &Workload) -> Result<()> {
        let Some(name) = &self.fetches else { return Ok(()) };
        let kind = workload.kind(name)?;
        let is_own = |event: &&Event| event.verb == Verb::Select && event.devices.as_ref() == Some(&self.name);
        let later = workload.events.iter().filter(is_own).filter_map(|event| event.types.as_ref());
        for types in later.chain([&self.types]) {
            ensure!(workload.selection(types)?.has(kind), "`fetches` must name a type that they always select");
        }
        Ok(())
    }

    fn validate(&self, workload: &Workload) -> Result<()> {
        let own_table = workload.space_table(&self.space)?;
        let more_table = workload.space_table(self.more_table())?;
        let others = workload.spaces[more_table].count - usize::from(more_table == own_table);
        let most = others.min(MAX_DEVICE_SPACES - 1);
        ensure!(self.more_spaces <= most, "`more_spaces` must be at most {most}");
        workload.selection(&self.types)?;
        self.validate_fetches(workload)?;
        self.site.as_deref().map(|name| workload.site_table(name)).transpose()?;
        if let Some(backlog) = &self.backlog {
            workload.kind(&backlog.ty).context("in `backlog`")?;
            ensure!(backlog.count <= MAX_BACKLOG, "the `count` of `backlog` must be at most {MAX_BACKLOG}");
        }
        ensure!(self.count.max(self.light) <= MAX_DEVICES, "more than {MAX_DEVICES} devices");
        rate("offline_writes_per_s", self.offline_writes_per_s)?;
        within("rtt_ms", self.rtt_ms, 0.0, 60_000.0)?;
        self.mbit_s.map_or(Ok(()), |mbit_s| within("mbit_s", mbit_s, 0.001, 1e6))
    }
}

/// A set of types, each named by the index of its table.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct TypeSet(u64);

impl std::fmt::LowerHex for TypeSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl TypeSet {
    /// The selection `all`, which differs from a list that names every type.
    pub const ALL: Self = Self(u64::MAX);
    /// Heads only.
    pub const NONE: Self = Self(0);

    /// This set and `kind`.
    pub fn with(self, kind: usize) -> Self {
        Self(self.0 | 1 << kind)
    }

    /// Whether `kind` is in the set.
    pub fn has(self, kind: usize) -> bool {
        self.0 >> kind & 1 == 1
    }

    /// The types in both sets.
    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// The types of this set that are not in `other`.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The members of the set, among the first `types` types.
    pub fn iter(self, types: usize) -> impl Iterator<Item = usize> {
        (0..types).filter(move |&kind| self.has(kind))
    }
}

pub(super) fn within(key: &str, value: f64, least: f64, most: f64) -> Result<()> {
    ensure!((least..=most).contains(&value), "`{key}` must be from {least} to {most}, not {value}");
    Ok(())
}

pub(super) fn seconds(key: &str, value: f64) -> Result<()> {
    within(key, value, 0.0, MAX_SECONDS)
}

pub(super) fn rate(key: &str, value: f64) -> Result<()> {
    within(key, value, 0.0, MAX_RATE)
}

fn span(key: &str, [low, high]: [u64; 2], least: u64, most: u64) -> Result<()> {
    ensure!(least <= low && low <= high && high <= most, "`{key}` must be a rising pair from {least} to {most}");
    Ok(())
}

fn distinct<'a>(table: &str, mut names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    match names.find(|name| !seen.insert(*name)) {
        Some(name) => bail!("two [[{table}]] tables are called {name:?}"),
        None => Ok(()),
    }
}
