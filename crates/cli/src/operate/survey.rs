//! Asking nodes about themselves with the admin key, and what their answers add up to.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS, SecretKey, SpaceId, TypeName};
use instep_net::{Client, Stopwatch, read_key};
use instep_node::{AdminReply, AdminRequest, Closure, Lack, SpaceStatus, Status};
use instep_wire::{ToDevice, ToNode};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::exit::bad_input;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// Reads a key file that must hold the cluster's admin key.
pub fn read_admin_key(path: &Path, map: &ClusterMap) -> Result<SecretKey> {
    let key = read_key(path)?;
    ensure!(key.id() == map.admin, bad_input(format!("{} is not this cluster's admin key", path.display())));
    Ok(key)
}

/// One request to one node. All are safe to repeat, and a failure while this process was suspended says nothing of the node.
pub async fn ask(client: &Client, node: &NodeInfo, request: &AdminRequest) -> Result<AdminReply> {
    loop {
        let asking = Stopwatch::start();
        match ask_once(client, node, request).await {
            Err(_) if asking.has_slept() => {}
            reply => return reply,
        }
    }
}

async fn ask_once(client: &Client, node: &NodeInfo, request: &AdminRequest) -> Result<AdminReply> {
    let mut session = client.session(node);
    session.send(&ToNode::Admin(instep_wire::encode(request)));
    let deadline = Instant::now() + ANSWER_WITHIN;
    loop {
        if let ToDevice::Admin(reply) = session.receive_by(deadline).await? {
            return Ok(AdminReply::read(&reply)?);
        }
    }
}

/// The same request to many nodes at once, so that none that is silent holds up another. The replies are in their order.
pub async fn ask_each<'a>(
    client: &Client,
    nodes: impl Iterator<Item = &'a NodeInfo>,
    request: &AdminRequest,
) -> Vec<(&'a NodeInfo, Result<AdminReply>)> {
    futures_util::future::join_all(nodes.map(async |node| (node, ask(client, node, request).await))).await
}

/// What one node said.
pub struct Answer {
    pub status: Status,
    /// Empty unless they were asked for.
    pub spaces: Vec<SpaceStatus>,
}

/// One space, over all the nodes that answered.
#[derive(Serialize)]
pub struct SpaceSummary {
    pub id: SpaceId,
    pub name: Option<String>,
    pub objects: u64,
    /// About how much of a disk it takes, on the owner where that is most.
    pub bytes: u64,
    pub bytes_by_type: BTreeMap<TypeName, u64>,
    /// Only its members are left.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// Those connected to its owners.
    pub devices: u64,
    pub owners: [NodeIndex; OWNERS],
    /// The owners that are down, lack the space, or have no current copy of it.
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

    /// Its name, or else its id.
    pub fn label(&self) -> String {
        self.name.as_ref().map_or(self.id.to_string(), |name| format!("{name:?}"))
    }
}

/// Whether a survey also lists each node's spaces.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Nodes,
    Spaces,
}

/// Every node's answer, or why it gave none. It covers the nodes of every map that any of them mentions.
pub struct Survey {
    pub nodes: BTreeMap<NodeIndex, (NodeInfo, Result<Answer>)>,
}

impl Survey {
    pub async fn take(client: &Client, depth: Depth) -> Self {
        let mut survey = Self { nodes: BTreeMap::new() };
        let mut unasked: BTreeMap<_, _> = client.map().nodes.into_iter().map(|node| (node.index, node)).collect();
        while !unasked.is_empty() {
            let mut asking = JoinSet::new();
            for (index, node) in unasked {
                let client = client.clone();
                asking.spawn(async move { (index, (node.clone(), answer(&client, &node, depth).await)) });
            }
            survey.nodes.extend(asking.join_all().await);
            let mentioned = survey.in_force().into_iter().chain(survey.newest()).flat_map(|map| &map.nodes);
            unasked = mentioned
                .filter(|node| !survey.nodes.contains_key(&node.index))
                .map(|node| (node.index, node.clone()))
                .collect();
        }
        survey
    }

    pub fn answer(&self, index: NodeIndex) -> Option<&Answer> {
        self.nodes.get(&index)?.1.as_ref().ok()
    }

    /// The nodes that have answered.
    pub fn answering(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.values().filter(|(_, answer)| answer.is_ok()).map(|(node, _)| node)
    }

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

    /// Whether any node is moving to another map.
    pub fn is_changing(&self) -> bool {
        self.answers().any(|answer| answer.status.transition.is_some())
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
        self.answers().filter(|answer| !answer.status.removed).for_each(|answer| closure.merge(&answer.status.closure));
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
                    SpaceSummary {
                        id,
                        name: None,
                        objects: 0,
                        bytes: 0,
                        bytes_by_type: BTreeMap::new(),
                        deleted: false,
                        devices: 0,
                        owners,
                        missing_on: owners.into(),
                        lacks: BTreeMap::new(),
                        lost_payloads: 0,
                        lost_marks: BTreeMap::new(),
                        servers: 0,
                        closed: false,
                    }
                });
                summary.name = summary.name.take().or_else(|| space.name.clone());
                summary.objects = summary.objects.max(space.objects);
                let bytes = space.bytes_by_type.values().sum();
                if bytes > summary.bytes {
                    summary.bytes = bytes;
                    summary.bytes_by_type.clone_from(&space.bytes_by_type);
                }
                summary.deleted |= space.deleted;
                summary.devices += space.devices;
                summary.closed |= space.closed && !status.removed;
                if summary.owners.contains(&status.index) {
                    summary.lost_payloads = summary.lost_payloads.max(space.lost_payloads);
                    summary.lost_marks.extend((space.lost_payloads > 0).then_some((status.index, space.lost_mark)));
                    summary.servers += usize::from(space.serving);
                    summary.lacks.extend(space.lack.map(|lack| (status.index, lack)));
                    summary.missing_on.retain(|&owner| owner != status.index || space.lack.is_some());
                }
            }
        }
        summaries.into_values().collect()
    }

    /// Those of them that admit no device.
    pub fn closed_spaces(&self) -> impl Iterator<Item = SpaceSummary> + use<> {
        self.spaces().into_iter().filter(|space| space.closed)
    }

    /// Whether this node has answered that it is ready.
    pub fn is_ready(&self, index: NodeIndex) -> bool {
        self.answer(index).is_some_and(|answer| answer.status.ready)
    }

    /// [`Survey::newest`], or an error with each node's failure.
    pub fn require_newest(&self) -> Result<&ClusterMap> {
        let failure = |(node, answer): &(NodeInfo, Result<Answer>)| {
            Some(format!("\n  node {} at {}: {}", node.index, node.address, answer.as_ref().err()?))
        };
        match self.newest() {
            Some(map) => Ok(map),
            None => bail!(
                "no node answers; is the cluster running?{}",
                self.nodes.values().filter_map(failure).collect::<String>()
            ),
        }
    }
}

async fn answer(client: &Client, node: &NodeInfo, depth: Depth) -> Result<Answer> {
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

fn unexpected(reply: AdminReply) -> anyhow::Error {
    match reply {
        AdminReply::Refused(why) => anyhow::anyhow!(why),
        _ => anyhow::anyhow!("it answered another question"),
    }
}
