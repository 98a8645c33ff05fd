//! All nodes' answers at one time, and the maps and spaces that they show.

use std::collections::{BTreeMap, BTreeSet};

use instep_disk::Room;
use instep_model::{ClusterMap, DeviceId, DiskUse, NodeIndex, NodeInfo, OWNERS, SpaceId, SpaceUse, TypeName, Usage};
use instep_net::{Client, ClientError};
use instep_node::{AdminReply, AdminRequest, Closure, Lack, SpaceStatus, Status};
use serde::Serialize;
use tokio::task::JoinSet;

use crate::asking::ask;

/// Why a node has given no answer.
#[derive(Debug, thiserror::Error)]
pub enum Unanswered {
    /// It is out of reach.
    #[error(transparent)]
    Failed(#[from] ClientError),
    /// It has turned the question down.
    #[error("{0}")]
    Refused(String),
    /// It is a spare, and has yet to be given the map.
    #[error("it still stands by as a spare; `instep cluster repair` starts it")]
    StandingBy,
}

/// A survey without any answer, with each node's failure.
#[derive(Debug, thiserror::Error)]
#[error("no node answers; is the cluster running?{0}")]
pub struct NoNodeAnswers(String);

/// What one node said.
pub struct Answer {
    /// About itself.
    pub status: Status,
    /// Empty unless they were asked for.
    pub spaces: Vec<SpaceStatus>,
}

/// One space, over all the nodes that answered.
#[derive(Clone, Default, Serialize)]
pub struct SpaceSummary {
    /// Its id.
    pub id: SpaceId,
    /// Its name, if any node can read that.
    pub name: Option<String>,
    /// How many objects it has.
    pub objects: u64,
    /// About how much of a disk it takes, on the owner where that is most.
    pub bytes: u64,
    /// The same for each type.
    pub bytes_by_type: BTreeMap<TypeName, u64>,
    /// Only its members are left.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// Those connected to its owners.
    pub devices: u64,
    /// Its owners under the map in force.
    pub owners: [NodeIndex; OWNERS],
    /// Whether some owner would save a change now.
    pub can_save: bool,
    /// The types whose old objects take no writes until the next `cluster expire`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub sealed_types: BTreeSet<TypeName>,
    /// How many changes of former writers each device has passed on, since its owners last started.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub passed_on: BTreeMap<DeviceId, u64>,
    /// The owners that are down, lack the space, or have no working copy of it: a current one, on a disk that takes writes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub missing_on: Vec<NodeIndex>,
    /// What each of those lacks, if it has answered and has the space.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub lacks: BTreeMap<NodeIndex, Lack>,
    /// Its large payloads that no owner has.
    #[serde(skip_serializing_if = "is_zero")]
    pub lost_payloads: u64,
    /// Which those are, by the word of each owner.
    #[serde(skip)]
    pub lost_marks: BTreeMap<NodeIndex, u64>,
    /// How many owners serve it, current or not.
    #[serde(skip)]
    pub servers: usize,
    /// Two of its owners have lost data together, and it admits no device until the cluster is opened.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub closed: bool,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl SpaceSummary {
    /// Whether enough owners serve it for its members to be read and revoked.
    pub fn can_be_checked(&self) -> bool {
        self.servers >= OWNERS - 1
    }

    /// Whether an owner has said that it is current, but perhaps for large payloads or its disk.
    pub fn has_all_changes(&self, owner: NodeIndex) -> bool {
        let leaves_changes_whole = |lack| (Lack::Payloads..=Lack::Disk).contains(lack);
        !self.missing_on.contains(&owner) || self.lacks.get(&owner).is_some_and(leaves_changes_whole)
    }

    /// Its name, or else its id.
    pub fn label(&self) -> String {
        self.name.as_ref().map_or(self.id.to_string(), |name| format!("{name:?}"))
    }
}

/// Whether a survey also lists each node's spaces.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    /// It does not.
    Nodes,
    /// It does.
    Spaces,
}

/// Every node's answer, or why it gave none. It covers the nodes of every map that any of them mentions.
pub struct Survey {
    /// By their numbers.
    pub nodes: BTreeMap<NodeIndex, (NodeInfo, Result<Answer, Unanswered>)>,
}

impl Survey {
    /// Asks the nodes of the client's map, and then those that their answers name.
    pub async fn take(client: &Client, depth: Depth) -> Self {
        let survey = Self { nodes: BTreeMap::new() }.complete(client, depth, client.map().nodes).await;
        // A leaver's key may have leaked, so its word is the last resort.
        if survey.is_guess() { survey.complete(client, depth, client.leavers.clone()).await } else { survey }
    }

    /// The same for a node that has its `own` answer, and may be unable to reach its own address.
    pub async fn take_beside(client: &Client, own: Answer) -> Self {
        let next = own.status.transition.as_ref().map(|transition| &transition.target);
        let me = next.into_iter().chain([&own.status.map]).find_map(|map| map.node(own.status.index)).cloned();
        let others = own.status.map.nodes.iter().filter(|node| node.index != own.status.index).cloned().collect();
        let nodes = BTreeMap::from_iter(me.map(|me| (me.index, (me, Ok(own)))));
        Self { nodes }.complete(client, Depth::Spaces, others).await
    }

    /// Asks just these `nodes`, also for their spaces.
    pub async fn take_of(client: &Client, nodes: Vec<NodeInfo>) -> Self {
        let mut survey = Self { nodes: BTreeMap::new() };
        survey.ask_all(client, Depth::Spaces, nodes).await;
        survey
    }

    async fn ask_all(&mut self, client: &Client, depth: Depth, nodes: Vec<NodeInfo>) {
        let mut answers = JoinSet::new();
        for node in nodes {
            let client = client.clone();
            answers.spawn(async move { (answer(&client, &node, depth).await, node) });
        }
        for (answer, node) in answers.join_all().await {
            if self.answer(node.index).is_none() {
                self.nodes.insert(node.index, (node, answer));
            }
        }
    }

    async fn complete(mut self, client: &Client, depth: Depth, mut unasked: Vec<NodeInfo>) -> Self {
        // A node that is changing its address may be at either.
        let mut tried = BTreeSet::from_iter(unasked.iter().map(|node| (node.id, node.address.clone())));
        while !unasked.is_empty() {
            self.ask_all(client, depth, unasked).await;
            let mentioned = self.in_force().into_iter().chain(self.newest()).flat_map(|map| &map.nodes);
            let silent = mentioned.filter(|node| self.answer(node.index).is_none());
            unasked = silent.filter(|node| tried.insert((node.id, node.address.clone()))).cloned().collect();
        }
        self
    }

    /// What this node has said.
    pub fn answer(&self, index: NodeIndex) -> Option<&Answer> {
        self.nodes.get(&index)?.1.as_ref().ok()
    }

    /// The nodes that have answered.
    pub fn answering(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.values().filter(|(_, answer)| answer.is_ok()).map(|(node, _)| node)
    }

    /// The nodes of a map that have not.
    pub fn silent_in(&self, map: &ClusterMap) -> BTreeSet<NodeIndex> {
        map.nodes.iter().map(|node| node.index).filter(|node| self.answer(*node).is_none()).collect()
    }

    /// All answers, in the order of the nodes.
    pub fn answers(&self) -> impl Iterator<Item = &Answer> {
        self.nodes.values().filter_map(|(_, answer)| answer.as_ref().ok())
    }

    /// The latest map in force on any node. An empty node only guesses, from a file whose map may never be chosen.
    pub fn in_force(&self) -> Option<&ClusterMap> {
        let statuses = self.answers().map(|answer| &answer.status);
        statuses.max_by_key(|status| (status.confirmed, status.map.version)).map(|status| &status.map)
    }

    /// Whether only such nodes answer.
    pub fn is_guess(&self) -> bool {
        self.answers().all(|answer| !answer.status.confirmed)
    }

    /// Two nodes whose lists of spaces are missing, and that may have saved a space between them, in words.
    pub fn unheard_co_owners(&self) -> Option<String> {
        let map = self.in_force()?;
        let nodes = map.nodes.iter().map(|node| node.index);
        let unheard = Vec::from_iter(nodes.filter(|node| self.answer(*node).is_none_or(|it| it.status.recovering)));
        let mut pairs = unheard.iter().flat_map(|a| unheard.iter().map(move |b| (*a, *b)));
        let (a, b) = pairs.find(|&(a, b)| a < b && map.may_share_a_space(a, b))?;
        Some(format!("nodes {a} and {b} are down or recovering, and may have spaces that no other node has shown"))
    }

    /// Whether the cluster is moving to another map. A node that is cut off reports a change long after it has ended.
    pub fn is_changing(&self) -> bool {
        let statuses = || self.answers().map(|answer| &answer.status);
        let is_steady = |status: &&Status| status.confirmed && !status.removed && status.transition.is_none();
        let ended = statuses().filter(is_steady).map(|status| status.map.version).max();
        statuses().filter_map(|status| status.transition.as_ref()).any(|change| Some(change.target.version) > ended)
    }

    /// The successors of the newest map that wait to be chosen.
    pub fn proposals(&self) -> Vec<&ClusterMap> {
        let all = self.answers().flat_map(|answer| &answer.status.proposals);
        let by_hash = BTreeMap::from_iter(all.map(|map| (map.hash(), map)));
        by_hash.into_values().filter(|map| self.newest().is_some_and(|newest| map.succeeds(newest))).collect()
    }

    /// All that closes spaces on any node of the cluster.
    pub fn closure(&self) -> Closure {
        let mut closure = Closure::default();
        for answer in self.answers().filter(|answer| !answer.status.removed) {
            closure.merge(&answer.status.closure);
        }
        closure
    }

    /// The nodes whose folders have spaces from a backup that the owners may lack, each with those spaces.
    pub fn kept_spaces(&self) -> BTreeMap<NodeIndex, Vec<SpaceId>> {
        let keepers = self.answers().map(|answer| &answer.status).filter(|status| !status.kept_spaces.is_empty());
        keepers.map(|status| (status.index, status.kept_spaces.clone())).collect()
    }

    /// The latest map that is in force, or that the cluster is moving to.
    pub fn newest(&self) -> Option<&ClusterMap> {
        let targets = self.answers().filter_map(|answer| Some(&answer.status.transition.as_ref()?.target));
        targets.chain(self.in_force()).max_by_key(|map| map.version)
    }

    /// Every space that any node has.
    pub fn spaces(&self) -> Vec<SpaceSummary> {
        let Some(map) = self.in_force() else { return Vec::new() };
        let mut summaries = BTreeMap::new();
        for Answer { status, spaces } in self.answers() {
            for space in spaces {
                let summary = summaries.entry(space.space).or_insert_with_key(|&id| {
                    let owners = map.owners(&id);
                    SpaceSummary { id, owners, missing_on: owners.into(), ..SpaceSummary::default() }
                });
                summary.name = summary.name.take().or_else(|| space.name.clone());
                summary.objects = summary.objects.max(space.objects);
                let bytes = space.bytes_by_type.values().sum();
                if bytes > summary.bytes {
                    summary.bytes = bytes;
                    summary.bytes_by_type.clone_from(&space.bytes_by_type);
                }
                summary.can_save |= space.can_save;
                summary.deleted |= space.deleted;
                summary.devices += space.devices;
                for (sender, count) in &space.passed_on {
                    let sum = summary.passed_on.entry(*sender).or_default();
                    *sum = sum.saturating_add(*count);
                }
                summary.closed |= space.closed && !status.removed;
                if summary.owners.contains(&status.index) {
                    summary.lost_payloads = summary.lost_payloads.max(space.lost_payloads);
                    summary.lost_marks.extend((space.lost_payloads > 0).then_some((status.index, space.lost_mark)));
                    summary.sealed_types.extend(space.sealed_types.iter().filter(|_| space.can_save).cloned());
                    summary.servers += usize::from(space.serving);
                    let has_bad_disk = status.storage_full || status.storage_stalled;
                    let own_lack = space.lack.filter(|lack| *lack != Lack::LostPayloads || !has_bad_disk);
                    let lack = own_lack.or(has_bad_disk.then_some(Lack::Disk));
                    summary.lacks.extend(lack.map(|lack| (status.index, lack)));
                    summary.missing_on.retain(|&owner| owner != status.index || lack.is_some());
                }
            }
        }
        summaries.into_values().collect()
    }

    /// What those spaces take, and what the nodes' disks have left once the change that is under way has been copied.
    pub fn usage(&self) -> Usage {
        let size = |space: SpaceSummary| (space.id, SpaceUse { bytes: space.bytes, devices: space.devices });
        let disk = |Answer { status, .. }: &Answer| {
            // The cache gives way.
            let free_bytes = status.disk_free_bytes?.saturating_add(status.cache_bytes);
            let room = Room { free_bytes, total_bytes: status.disk_total_bytes? };
            // Nothing tells how much of a space is large payloads, so two disks count as one.
            let (free_bytes, total_bytes) = status.payload_disk_bytes.unwrap_or_default();
            let spare_bytes = room.spare_bytes().saturating_add(Room { free_bytes, total_bytes }.spare_bytes());
            Some((status.index, DiskUse { spare_bytes, total_bytes: room.total_bytes.saturating_add(total_bytes) }))
        };
        let mut usage = Usage {
            spaces: self.spaces().into_iter().map(size).collect(),
            disks: self.answers().filter_map(disk).collect(),
        };
        let gains = self.in_force().zip(self.newest()).map(|(before, after)| usage.needs(before, after));
        for (node, need) in gains.into_iter().flatten() {
            usage.disks.entry(node).and_modify(|disk| disk.spare_bytes = disk.spare_bytes.saturating_sub(need));
        }
        usage
    }

    /// The spaces that admit no device.
    pub fn closed_spaces(&self) -> impl Iterator<Item = SpaceSummary> + use<> {
        self.spaces().into_iter().filter(|space| space.closed)
    }

    /// Whether this node has answered that it is ready.
    pub fn is_ready(&self, index: NodeIndex) -> bool {
        self.answer(index).is_some_and(|answer| answer.status.ready)
    }

    /// [`Survey::newest`], or an error with each node's failure.
    pub fn require_newest(&self) -> Result<&ClusterMap, NoNodeAnswers> {
        let failure = |(node, answer): &(NodeInfo, Result<Answer, Unanswered>)| {
            Some(format!("\n  node {} at {}: {}", node.index, node.address, answer.as_ref().err()?))
        };
        self.newest().ok_or_else(|| NoNodeAnswers(self.nodes.values().filter_map(failure).collect()))
    }
}

async fn answer(client: &Client, node: &NodeInfo, depth: Depth) -> Result<Answer, Unanswered> {
    let status = match ask(client, node, &AdminRequest::Status).await? {
        // The node counts this very connection among its devices.
        AdminReply::Status(status) => Status { devices: status.devices.saturating_sub(1), ..*status },
        other => return Err(unexpected(other)),
    };
    let spaces = match depth {
        Depth::Nodes => Vec::new(),
        Depth::Spaces => match ask(client, node, &AdminRequest::Spaces).await? {
            AdminReply::Spaces(spaces) => spaces,
            other => return Err(unexpected(other)),
        },
    };
    Ok(Answer { status, spaces })
}

fn unexpected(reply: AdminReply) -> Unanswered {
    match reply {
        AdminReply::Refused(why) => Unanswered::Refused(why),
        AdminReply::StandingBy { .. } => Unanswered::StandingBy,
        _ => Unanswered::Refused("it answered another question".into()),
    }
}
