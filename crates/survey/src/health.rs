//! How the whole cluster is: its zones and nodes, the spaces that cannot save, and those that lack a copy.

use std::collections::{BTreeMap, BTreeSet};

use indicatif::HumanBytes;
use instep_model::{NodeIndex, OWNERS};
use instep_node::{PeerStatus, Status, Strain, Transition};
use serde::Serialize;

use crate::condition::condition;
use crate::survey::{NoNodeAnswers, SpaceSummary, Survey};

/// A node is low on disk space once less than one part in so many is free.
const LOW_DISK_PART: u64 = 10;

/// A disk is slow if its usual fsync takes this long, and a node is late if all its peers have found it so this often.
const SLOW_FSYNC_MS: u64 = 100;
const LATE_PERCENT: u8 = 10;

/// What `instep cluster status` and the status page both show.
#[derive(Serialize)]
pub struct Health {
    /// The cluster is sound, and nothing is closed.
    pub healthy: bool,
    /// Every node is ready, reaches its peers and can store payloads, every space has three current copies, and the map is not changing.
    #[serde(skip)]
    pub is_sound: bool,
    /// The version of the map in force.
    pub map_version: u64,
    /// That of the map that the nodes are moving to.
    pub moving_to_version: Option<u64>,
    /// In the order of their names. The nodes without a zone are together under an empty one.
    pub zones: Vec<ZoneRow>,
    /// The nodes of both maps.
    pub nodes: Vec<NodeRow>,
    /// How many spaces the nodes that answer have.
    pub spaces: usize,
    /// Those in which no change can be saved now.
    pub spaces_unavailable: Vec<SpaceSummary>,
    /// Those with fewer than three current copies, the unavailable ones first.
    pub spaces_lacking_a_copy: Vec<SpaceSummary>,
    /// The groups of which no owner answers. Their spaces cannot save either, and nobody can list them.
    pub groups_down: BTreeSet<BTreeSet<NodeIndex>>,
    /// Whether spaces that are in no group may be missing for the same reason.
    pub may_miss_spaces: bool,
    /// Whether anything is closed to devices, if only spaces that no node has.
    pub closed: bool,
}

/// The nodes of one zone together.
#[derive(Serialize, Default)]
pub struct ZoneRow {
    /// Its name.
    pub zone: String,
    /// How many nodes it has.
    pub nodes: usize,
    /// How many of them answer. The sums are over those.
    pub up: usize,
    /// How many are ready.
    pub ready: usize,
    /// Connected devices.
    pub devices: u64,
    /// The sizes of the nodes' folders.
    pub disk_bytes: u64,
    /// The free disk space of the node that has least.
    pub least_free_bytes: Option<u64>,
}

/// One node. Its figures are those of its [`Status`], or `None` if it is down.
#[derive(Serialize, Default)]
pub struct NodeRow {
    /// Its number.
    pub index: NodeIndex,
    /// Its address in the newest map that has it.
    pub address: String,
    /// Its zone, if any.
    pub zone: String,
    /// Whether it answers.
    pub up: bool,
    /// Whether it can save in all its spaces.
    pub ready: bool,
    /// A large payload waits for room on its disk.
    pub lacks_room: bool,
    /// Why else it cannot store some.
    pub payload_error: Option<String>,
    /// The peers that are up, and that it has no link with.
    pub unreached: Vec<NodeIndex>,
    /// All that is worth saying of it, in words.
    pub state: String,
    /// What slows it down, in words. That does not count against the cluster's health, since its co-owners save without it.
    pub slowness: Vec<String>,
    /// Whether the state names a fault or a risk.
    pub needs_attention: bool,
    /// The absent nodes that it has no need of at its next start.
    pub can_restart_without: Vec<NodeIndex>,
    /// How many spaces it has.
    pub spaces: Option<u64>,
    /// Connected devices.
    pub devices: Option<u64>,
    /// The size of its folder.
    pub disk_bytes: Option<u64>,
    /// The free space on its disk.
    pub disk_free_bytes: Option<u64>,
    /// The size of that disk.
    pub disk_total_bytes: Option<u64>,
    /// The version of instep that it runs.
    pub release: Option<String>,
    /// The length of its log.
    pub log_bytes: Option<u64>,
    /// What it has yet to read of its peers' logs, as last heard.
    pub behind_bytes: Option<u64>,
    /// Large payloads that it lacks.
    pub missing_payloads: Option<u64>,
    /// Trees that follow from a change which no owner has.
    pub damaged_trees: Option<u64>,
    /// Large payloads of erased, expired or deleted objects that its disk refuses to remove.
    pub unremoved_payloads: Option<u64>,
}

impl Health {
    /// `spaces` are those of the survey, less any lacks that are not to count.
    pub fn of(survey: &Survey, spaces: &[SpaceSummary]) -> Result<Self, NoNodeAnswers> {
        let newest = survey.require_newest()?;
        let map = survey.in_force().unwrap_or(newest);
        let mut nodes = Vec::new();
        for (&index, (_, answer)) in &survey.nodes {
            let Some(node) = newest.node(index).or(map.node(index)) else { continue };
            let row = NodeRow { index, address: node.address.clone(), zone: node.zone.clone(), ..NodeRow::default() };
            nodes.push(match answer {
                Ok(answer) => {
                    let is_cut = |peer: &&PeerStatus| !peer.connected && survey.answer(peer.index).is_some();
                    let unreached = Vec::from_iter(answer.status.peers.iter().filter(is_cut).map(|peer| peer.index));
                    NodeRow { slowness: slowness(survey, &answer.status), ..row.answered(&answer.status, &unreached) }
                }
                Err(error) => NodeRow { state: format!("down: {error}"), needs_attention: true, ..row },
            });
        }
        let spaces_unavailable = Vec::from_iter(spaces.iter().filter(|it| !it.can_save && !it.deleted).cloned());
        let mut lacking = Vec::from_iter(spaces.iter().filter(|space| !space.missing_on.is_empty()).cloned());
        lacking.sort_by_key(|space| (space.can_save, OWNERS - space.missing_on.len()));
        let silent = survey.silent_in(map);
        let groups = map.groups.iter().map(|group| BTreeSet::from(group.owners));
        let has_sound_spaces = lacking.is_empty() && spaces_unavailable.is_empty();
        let is_behind = |status: &Status| status.transition.is_some() || status.map.version < map.version;
        let has_laggard = nodes.iter().filter_map(|node| survey.answer(node.index)).any(|it| is_behind(&it.status));
        let is_sound = !has_laggard && !survey.is_changing() && has_sound_spaces && nodes.iter().all(NodeRow::is_sound);
        let closed = !survey.closure().is_empty();
        Ok(Self {
            healthy: is_sound && !closed,
            is_sound,
            map_version: map.version,
            moving_to_version: survey.is_changing().then_some(newest.version),
            zones: zones_of(&nodes),
            nodes,
            spaces: spaces.len(),
            spaces_unavailable,
            spaces_lacking_a_copy: lacking,
            groups_down: groups.filter(|owners| owners.is_subset(&silent)).collect(),
            may_miss_spaces: !map.is_all_in_groups() && silent.len() >= OWNERS,
            closed,
        })
    }

    /// The spaces that lack a copy, and are not unavailable.
    pub fn spaces_degraded(&self) -> impl Iterator<Item = &SpaceSummary> + Clone {
        self.spaces_lacking_a_copy.iter().filter(|space| space.can_save || space.deleted)
    }
}

fn slowness(survey: &Survey, status: &Status) -> Vec<String> {
    let Strain { fsync_ms, waiting_devices, saving_bytes_per_s, .. } = status.strain;
    let views = survey.answers().flat_map(|answer| &answer.status.peers).filter(|it| it.index == status.index);
    let lateness = Vec::from_iter(views.filter(|view| view.connected).map(|view| view.late_percent));
    // One link alone does not show which end is at fault.
    let late = lateness.iter().min().filter(|least| **least >= LATE_PERCENT && lateness.len() > 1);
    let rate = HumanBytes(saving_bytes_per_s);
    let words = [
        late.map(|percent| {
            format!("loses packets or stalls: its answers to its peers are late {percent}% of the time")
        }),
        (fsync_ms >= SLOW_FSYNC_MS).then(|| format!("has a slow disk: an fsync takes {fsync_ms} ms")),
        (waiting_devices > 0)
            .then(|| format!("saves {rate} a second, and {waiting_devices} devices wait with backlogs")),
    ];
    words.into_iter().flatten().collect()
}

fn zones_of(nodes: &[NodeRow]) -> Vec<ZoneRow> {
    let mut zones = BTreeMap::new();
    for node in nodes {
        let zone = zones.entry(&node.zone).or_insert_with(|| ZoneRow { zone: node.zone.clone(), ..ZoneRow::default() });
        zone.nodes += 1;
        zone.up += usize::from(node.up);
        zone.ready += usize::from(node.ready);
        zone.devices = zone.devices.saturating_add(node.devices.unwrap_or(0));
        zone.disk_bytes = zone.disk_bytes.saturating_add(node.disk_bytes.unwrap_or(0));
        zone.least_free_bytes = zone.least_free_bytes.into_iter().chain(node.disk_free_bytes).min();
    }
    zones.into_values().collect()
}

impl NodeRow {
    /// Whether nothing about it counts against the cluster's health.
    pub fn is_sound(&self) -> bool {
        self.ready
            && self.unreached.is_empty()
            && !self.lacks_room
            && self.payload_error.is_none()
            && self.damaged_trees == Some(0)
            && self.unremoved_payloads == Some(0)
    }

    /// The `unreached` are its peers that are up, but not for it.
    fn answered(self, status: &Status, unreached: &[NodeIndex]) -> Self {
        let mut state = condition(status);
        if let Some(Transition { done_bytes, total_bytes, .. }) = status.transition {
            state += &format!(", copied {} of {}", HumanBytes(done_bytes), HumanBytes(total_bytes));
        }
        if status.ready && !status.can_restart_without.is_empty() {
            state += &format!(", can restart without nodes {:?}", status.can_restart_without);
        }
        if status.lacks_bbr {
            state += ", slow on lossy links for lack of BBR";
        }
        if status.missing_payloads > status.lost_payloads {
            state += &format!(", {} payloads to fetch", status.missing_payloads - status.lost_payloads);
        }
        let harmless = state.len();
        if status.lacks_room {
            state += ", no room for large payloads";
            let disk = status.payload_disk_bytes.or(status.disk_free_bytes.zip(status.disk_total_bytes));
            if disk.is_some_and(|(free, total)| free > total / 2) {
                state += " (its disk is mostly free, so check its inodes and quota)";
            }
        }
        if let count @ 1.. = status.strain.stopped_spaces.len() {
            state += &format!(", no room for its {count} largest spaces");
        }
        if let Some((free, total)) = status.disk_free_bytes.zip(status.disk_total_bytes)
            && free < total / LOW_DISK_PART
        {
            state += ", low on disk space";
        }
        if status.payload_disk_bytes.is_some_and(|(free, total)| free < total / LOW_DISK_PART) {
            state += ", low on disk space for large payloads";
        }
        if status.ready && !unreached.is_empty() {
            state += &format!(", has no link with nodes {unreached:?}");
        }
        if let Some(error) = &status.payload_error {
            state += &format!(", cannot store large payloads: {}", error.replace(char::is_control, " "));
        }
        for twin in status.peers.iter().filter(|peer| peer.has_twin) {
            state += &format!(", has turned away a second process with the key of node {}", twin.index);
        }
        if status.set_apart_bytes > 0 {
            state += &format!(", keeps a damaged log of {}", HumanBytes(status.set_apart_bytes));
        }
        if status.former_spaces > 0 {
            state += &format!(", keeps old copies of {} moved spaces", status.former_spaces);
        }
        if status.set_apart_bytes + status.former_spaces > 0 {
            state += " (which no erasure reaches)";
        }
        for (count, what) in [
            (status.lost_payloads, "lost payloads"),
            (status.damaged_trees, "trees that lack a change"),
            (status.unremoved_payloads, "deleted payloads that its disk refuses to remove (check its file system)"),
        ] {
            if count > 0 {
                state += &format!(", {count} {what}");
            }
        }
        Self {
            up: true,
            unreached: unreached.to_vec(),
            lacks_room: status.lacks_room,
            payload_error: status.payload_error.clone(),
            ready: status.ready && !status.storage_full,
            needs_attention: !status.ready || status.storage_full || state.len() > harmless,
            state,
            can_restart_without: status.can_restart_without.clone(),
            spaces: Some(status.spaces),
            devices: Some(status.devices),
            disk_bytes: Some(status.disk_bytes),
            disk_free_bytes: status.disk_free_bytes,
            disk_total_bytes: status.disk_total_bytes,
            release: Some(status.release.clone()),
            log_bytes: Some(status.log_bytes),
            behind_bytes: Some(status.peers.iter().map(|peer| peer.behind_bytes).sum()),
            missing_payloads: Some(status.missing_payloads),
            damaged_trees: Some(status.damaged_trees),
            unremoved_payloads: Some(status.unremoved_payloads),
            ..self
        }
    }
}
