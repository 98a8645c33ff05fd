//! A client with no store: it gets signed changes saved, and manages spaces and their members.

mod erase;
mod grants;
mod members;
mod offer;
mod owners;
mod private;
mod retention;
mod session;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

pub use erase::FoundObject;
pub use grants::Consent;
use instep_model::{ChangeId, ClusterMap, DeviceId, InvalidChange, NodeIndex, NodeInfo, OWNERS, SecretKey, SpaceId};
use instep_wire::{Malformed, Refusal};
pub use members::{Edited, clock_ms};
pub use retention::Periods;
pub use session::Session;

use crate::{Dialer, Endpoint, LinkError, Stopwatch, TcpDialer, Traffic};

const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The link to one node failed.
    #[error(transparent)]
    Link(#[from] LinkError),
    /// One node stopped answering.
    #[error("it does not answer")]
    Silent,
    /// One node cannot do it now.
    #[error("it is not ready: it is catching up, cannot reach a second owner of the space, or has a full disk")]
    Unavailable,
    /// One node has a change wait for what another may have logged.
    #[error("it waits to learn what another owner has logged; if one is away, start or replace it")]
    Contested,
    /// One node has closed the space.
    #[error("the space is closed to all but the cluster's admin key, until `instep cluster open`")]
    Closed,
    /// One node lacks a parent of a change.
    #[error("it does not have a parent of the change {0}")]
    ParentMissing(ChangeId),
    /// One node sent something that does not parse or verify.
    #[error("it sent a bad message: {0}")]
    Malformed(Malformed),
    /// No node could do it. The text gives each one's last failure.
    #[error("no node could do it (whatever was sent may still get saved){0}")]
    NoNode(String),
    /// Not all owners of the space answer. The text gives each one's last failure.
    #[error("not all owners of the space answer{0}")]
    OwnerAway(String),
    /// There is no such space, or this key is not a member of it.
    #[error("the space does not exist, or this key is not a member of it")]
    NoSuchSpace,
    /// The space has been deleted, by this change.
    #[error("the space has been deleted, and its name cannot be used again")]
    Deleted(Box<instep_model::Change>),
    /// A grant names devices that have been revoked, so it has changed nothing.
    #[error("{} of the devices have been revoked, which only a reinstatement undoes", .0.len())]
    Revoked(Vec<DeviceId>),
    /// A grant names devices that are banned from the whole cluster, so it has changed nothing.
    #[error("{} of the devices have been revoked from the whole cluster, which no grant undoes", .0.len())]
    Banned(Vec<DeviceId>),
    /// A grant would widen the rights of these devices, so it has changed nothing.
    #[error("{} of the devices have limits, which only a grant that may widen them lifts", .0.len())]
    Limited(Vec<DeviceId>),
    /// This owner would send private types to every member, so nothing has been changed.
    #[error(
        "nothing was changed: node {0} runs 0.10.0, which lets every member read private types; upgrade all nodes first"
    )]
    OldOwner(NodeIndex),
    /// A deletion covers this change.
    #[error("a deletion covers the change {0}")]
    Gone(ChangeId),
    /// The request does not fit in a change.
    #[error(transparent)]
    Invalid(#[from] InvalidChange),
    /// The cluster refused a change.
    #[error("the cluster refused the change {0}: {reason}", reason = describe(.1))]
    Refused(ChangeId, Refusal),
}

impl From<Malformed> for ClientError {
    fn from(error: Malformed) -> Self {
        Self::Malformed(error)
    }
}

fn describe(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::NotPermitted => "its author's role does not allow it",
        Refusal::Invalid => "its signature or form is wrong",
        Refusal::TooManyTypes => "the space has too many types",
        Refusal::Named => "a type cannot have both named objects and retention",
        Refusal::AheadOfClock => "this machine's clock is ahead of the node's; set both right",
        Refusal::SecondObject => "its key has made this write before",
        Refusal::NotDue => "the type's retention has been changed meanwhile, and keeps those objects",
    }
}

fn describe_failures(failures: &[(NodeInfo, ClientError)]) -> String {
    failures.iter().map(|(node, error)| format!("\n  node {} at {}: {error}", node.index, node.address)).collect()
}

/// Talks to a cluster with one key. Each call makes its own connection and moves on to another node if one fails, so
/// calls may run at the same time. Clones share what they learn of the cluster's map.
#[derive(Clone)]
pub struct Client {
    key: SecretKey,
    endpoint: Endpoint,
    map: Arc<Mutex<ClusterMap>>,
    /// The one before that, if a node still goes by it.
    earlier: Arc<Mutex<Option<ClusterMap>>>,
    measured: Arc<Mutex<session::Measured>>,
    /// How nodes are reached; TCP at first.
    pub dialer: Arc<dyn Dialer>,
    /// A call gives up after this long without progress; 20 s at first.
    pub patience: Duration,
    /// Nodes that are known to be silent. No call begins with one.
    pub avoided: BTreeSet<NodeIndex>,
    /// The nodes that the map leaves out, if it may be only a draft. They may then be all that is left of the cluster.
    pub leavers: Vec<NodeInfo>,
}

impl Client {
    /// A client of the cluster that `map` describes.
    pub fn new(key: SecretKey, map: ClusterMap) -> Self {
        let endpoint = Endpoint::new(&key);
        Self {
            key,
            endpoint,
            map: Arc::new(map.into()),
            earlier: Arc::default(),
            measured: Arc::default(),
            dialer: Arc::new(TcpDialer),
            patience: PATIENCE,
            avoided: BTreeSet::new(),
            leavers: Vec::new(),
        }
    }

    /// The id of the client's key.
    pub fn id(&self) -> DeviceId {
        self.key.id()
    }

    /// The newest map that the client has seen.
    pub fn map(&self) -> ClusterMap {
        self.map.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// [`Client::map`], if that is newer than `version`.
    pub fn map_after(&self, version: u64) -> Option<ClusterMap> {
        let map = self.map.lock().unwrap_or_else(PoisonError::into_inner);
        (map.version > version).then(|| map.clone())
    }

    /// The bytes that the client and its clones have moved.
    pub fn traffic(&self) -> &Traffic {
        self.endpoint.traffic()
    }

    /// Keeps `offered` if it is a newer map of the same cluster.
    pub fn learn(&self, offered: &ClusterMap) {
        let mut map = self.map.lock().unwrap_or_else(PoisonError::into_inner);
        if offered.updates(&map) {
            *map = offered.clone();
        }
    }

    /// The same for the latest map that is in force on any node, even if the cluster file is ahead of it.
    pub fn go_by(&self, in_force: &ClusterMap) {
        let mut map = self.map.lock().unwrap_or_else(PoisonError::into_inner);
        if in_force.is_signed_by(&map.admin) {
            *map = in_force.clone();
        }
    }

    /// Takes in the map that a node goes by. A cluster file has the next one as soon as a change is drafted.
    fn note_in_force(&self, map: &ClusterMap) {
        self.learn(map);
        let own = self.map();
        if own.may_wait_behind(map) || own.may_have_lost_to(map) {
            *self.earlier.lock().unwrap_or_else(PoisonError::into_inner) = Some(map.clone());
        }
    }

    fn earlier_map(&self) -> Option<ClusterMap> {
        self.earlier.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Starts to connect to one node. Messages can be sent at once.
    pub fn session(&self, node: &NodeInfo) -> Session {
        Session::open(self.clone(), node)
    }
}

/// Chooses the node for each attempt at a request about one space, and decides when to give up.
struct Attempts<'a> {
    client: &'a Client,
    space: SpaceId,
    turn: usize,
    without_progress: Stopwatch,
    failures: Vec<(NodeInfo, ClientError)>,
}

impl<'a> Attempts<'a> {
    fn new(client: &'a Client, space: SpaceId) -> Self {
        let first = rand::random_range(0..OWNERS);
        let owners = client.map.lock().unwrap_or_else(PoisonError::into_inner).owners(&space);
        let mut ranks = (first..first + OWNERS).map(|rank| rank % OWNERS);
        let turn = ranks.find(|rank| !client.avoided.contains(&owners[*rank])).unwrap_or(first);
        Self { client, space, turn, without_progress: Stopwatch::start(), failures: Vec::new() }
    }

    /// The owners in turn. After each round of them comes one other node, which may know a newer map. Every second
    /// round goes by the earlier one, if that seems to be in force still.
    fn node(&self) -> NodeInfo {
        let earlier = || self.client.earlier_map();
        let map = (self.turn / (OWNERS + 1) % 2 == 1).then(earlier).flatten().unwrap_or_else(|| self.client.map());
        let ranking = map.ranking(&self.space);
        let others = ranking.len() - OWNERS;
        let round = OWNERS + others.min(1);
        let rank = match self.turn % round {
            OWNERS => OWNERS + self.turn / round % others,
            owner => owner,
        };
        map.node(ranking[rank]).expect("a ranking lists the map's nodes").clone()
    }

    fn progressed(&mut self) {
        self.without_progress = Stopwatch::start();
    }

    /// Returns an error if no other attempt should follow.
    async fn failed(&mut self, node: NodeInfo, error: ClientError) -> Result<(), ClientError> {
        if matches!(
            error,
            ClientError::Refused(..) | ClientError::NoSuchSpace | ClientError::Deleted(_) | ClientError::Gone(_)
        ) {
            return Err(error);
        }
        self.failures.retain(|(earlier, _)| earlier.index != node.index);
        self.failures.push((node, error));
        if self.without_progress.elapsed() >= self.client.patience {
            self.failures.sort_by_key(|(node, _)| node.index);
            return Err(ClientError::NoNode(describe_failures(&self.failures)));
        }
        self.turn += 1;
        if self.failures.len() > 1 {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }
}
