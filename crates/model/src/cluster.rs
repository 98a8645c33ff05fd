//! The cluster map: which nodes there are, and which of them own a space.

mod balancing;
mod converting;
mod form;
mod grouping;
mod pieces;
mod regrouping;
mod table;
mod usage;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};

pub use self::{
    form::{DraftedUnder, Section},
    table::{Group, GroupIndex, SpacePin, SpaceRange, TableError},
    usage::{DiskUse, SpaceUse, Usage},
};
use crate::{
    DeviceId, Digest, SecretKey, Signature, SpaceId,
    ids::{Domain, hash},
    keys, limits,
};

/// How many nodes own each space. A change is saved once two of them have it.
pub const OWNERS: usize = 3;

/// A map's version is its era times this, plus the number of maps so far.
const ERA_VERSIONS: u64 = 1_000_000;

/// A node's number in the map. It is never given to another node.
pub type NodeIndex = u16;

/// Nodes that leave, each with the new node of its zone that replaces it.
pub type Heirs = BTreeMap<NodeIndex, NodeIndex>;

/// Why a cluster map cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum MapError {
    /// The text is not a cluster file.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// Too few nodes, or too many.
    #[error("a cluster needs {OWNERS} to {most} nodes, and this one has {0}", most = limits::NODES)]
    NodeCount(usize),
    /// Two nodes share an index, a key or an address.
    #[error("node {0} has the same index, id or address as another node")]
    Repeated(NodeIndex),
    /// An address lacks its host or port.
    #[error("the address {0:?} is not HOST:PORT")]
    Address(String),
    /// The groups, ranges or pins are unsound.
    #[error(transparent)]
    Table(#[from] TableError),
    /// The sections are out of order, or one is repeated.
    #[error("the sections are not in the order of their tags")]
    SectionOrder,
    /// A later release has added something that nodes must know.
    #[error("the cluster map has a section, number {0}, that takes a newer instep: upgrade this one")]
    UnknownSection(u16),
}

/// One node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    /// Its number.
    pub index: NodeIndex,
    /// Its public key.
    pub id: DeviceId,
    /// `HOST:PORT`, for devices and nodes alike.
    pub address: String,
    /// Nodes that can fail together share a zone. Empty means a zone of its own.
    #[serde(default)]
    pub zone: String,
}

/// The nodes of a cluster at one version. A map from a local file is trusted; one from the network must be signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ClusterMap {
    /// The key that creates spaces and signs maps.
    pub admin: DeviceId,
    /// 1 for a new cluster, then one more for each successor, except for [the first of an era](ClusterMap::begin_era).
    pub version: u64,
    /// The [`ClusterMap::hash`] of the version before; zero for the first.
    pub previous: Digest,
    /// In a cluster file, a still earlier map that may be in force.
    #[serde(default, skip_serializing_if = "DraftedUnder::is_none")]
    pub drafted_under: DraftedUnder,
    /// The admin's signature of the hash, in hex.
    pub signature: String,
    /// The nodes.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeInfo>,
    /// The groups of owners. These three lists are the map's *table*.
    #[serde(rename = "group", default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<Group>,
    /// Which group keeps which spaces, in the order of their ids.
    #[serde(rename = "range", default, skip_serializing_if = "Vec::is_empty")]
    pub ranges: Vec<SpaceRange>,
    /// The exceptions to that, in the same order.
    #[serde(rename = "pin", default, skip_serializing_if = "Vec::is_empty")]
    pub pins: Vec<SpacePin>,
    /// The nodes of lost clusters that this one has been rebuilt in place of, newest first. They leave when they hear of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub superseded: Vec<NodeInfo>,
    /// In a second cluster that was made from a copy of the first, the version with which it began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork: Option<u64>,
    /// What later releases have added, in the order of its tags.
    #[serde(rename = "section", default, skip_serializing_if = "Vec::is_empty")]
    pub sections: Vec<Section>,
}

impl ClusterMap {
    /// The first map of a new cluster, which keeps its spaces in groups. The same nodes give the same groups.
    pub fn grouped(admin: &SecretKey, nodes: Vec<NodeInfo>) -> Result<Self, MapError> {
        Self::new(admin, nodes)?.with_new_table(admin, 0)
    }

    /// A first map without a table, as clusters up to 0.8.0 began with.
    pub fn new(admin: &SecretKey, nodes: Vec<NodeInfo>) -> Result<Self, MapError> {
        let (previous, drafted_under, signature, groups, ranges, pins, superseded, fork, sections) = Default::default();
        let id = admin.id();
        Self {
            admin: id,
            version: 1,
            previous,
            drafted_under,
            signature,
            nodes,
            groups,
            ranges,
            pins,
            superseded,
            fork,
            sections,
        }
        .signed(admin)
    }

    /// The map that follows this one. If that has groups, they are fitted to the new `nodes`, so that little moves.
    ///
    /// New nodes take the places of those that leave their zones, both in the order of their maps.
    pub fn successor(&self, admin: &SecretKey, nodes: Vec<NodeInfo>) -> Result<Self, MapError> {
        self.successor_beside(admin, nodes, &BTreeSet::new())
    }

    /// [`ClusterMap::successor`], which gives the `absent` nodes nothing to copy if it can be helped.
    pub fn successor_beside(
        &self,
        admin: &SecretKey,
        nodes: Vec<NodeInfo>,
        absent: &BTreeSet<NodeIndex>,
    ) -> Result<Self, MapError> {
        self.successor_with_heirs(admin, nodes, absent, &Heirs::new(), [])
    }

    /// The same, in which each of the `heirs` gets just what its predecessor had. Outside the groups, a node's number decides
    /// what it owns, so those of the `spaces` are pinned that would go elsewhere.
    pub fn successor_with_heirs(
        &self,
        admin: &SecretKey,
        nodes: Vec<NodeInfo>,
        absent: &BTreeSet<NodeIndex>,
        heirs: &Heirs,
        spaces: impl IntoIterator<Item = SpaceId>,
    ) -> Result<Self, MapError> {
        let mut next = Self { nodes, ..self.next_draft()? };
        next.check_nodes()?;
        next.regroup(self, absent, heirs);
        next.pin_inherited(self, heirs, spaces);
        next.signed(admin)
    }

    /// The map that withdraws the change from this one to `next`: this one again, as the successor of that. Devices may
    /// have had `next` from the cluster file, and go by the higher version.
    pub fn withdrawal(&self, admin: &SecretKey, next: &Self) -> Result<Self, MapError> {
        self.in_place_of(next, String::new()).signed(admin)
    }

    /// The [withdrawal](ClusterMap::withdrawal) of `next`, with a `signature` that has yet to be checked.
    pub fn in_place_of(&self, next: &Self, signature: String) -> Self {
        Self { version: next.version.saturating_add(1), previous: next.hash(), signature, ..self.clone() }
    }

    /// The next version, unchanged and yet to be signed.
    fn next_draft(&self) -> Result<Self, MapError> {
        self.check_table()?;
        Ok(Self { version: self.version + 1, previous: self.hash(), ..self.clone() })
    }

    /// A successor with the same nodes, for a cluster that has been restored and may have forgotten later maps. Devices
    /// and lost nodes still hold those, and everybody goes by the higher version, so this one has to pass them all.
    ///
    /// The backups cannot say by how much, since they can be restored twice. So the era is the `clock`, in seconds, unless
    /// this map or the highest version that is `known` otherwise has got that far.
    pub fn begin_era(&self, admin: &SecretKey, known: u64, clock: u32) -> Result<Self, MapError> {
        let era = u64::from(clock).max(known.max(self.version) / ERA_VERSIONS + 1);
        let version = era.saturating_mul(ERA_VERSIONS).saturating_add(self.version % ERA_VERSIONS + 1);
        Self { version, previous: self.hash(), ..self.clone() }.signed(admin)
    }

    /// The same map, for a cluster that takes the place of a `lost` one.
    pub fn superseding(self, admin: &SecretKey, lost: &Self) -> Result<Self, MapError> {
        let superseded = lost.nodes.iter().chain(&lost.superseded).take(limits::NODES).cloned().collect();
        Self { superseded, fork: lost.fork, ..self }.signed(admin)
    }

    /// The same map, for a second cluster beside the one that it was copied from.
    pub fn forked(self, admin: &SecretKey) -> Result<Self, MapError> {
        Self { fork: Some(self.version), ..self }.signed(admin)
    }

    /// Whether it is a later map of the same cluster. A fork has the same admin and a higher version, but is another cluster.
    pub fn updates(&self, earlier: &Self) -> bool {
        self.version > earlier.version && self.fork == earlier.fork && self.is_signed_by(&earlier.admin)
    }

    /// The nodes of an `earlier` map that this one may have replaced. A successor has a higher number, and is new.
    pub fn may_have_replaced<'a>(&self, earlier: &'a Self) -> Vec<&'a NodeInfo> {
        let is_replaced = |old: &&NodeInfo| {
            let may_succeed = |new: &NodeInfo| new.index > old.index && earlier.node(new.index).is_none();
            self.node_with_id(&old.id).is_none() && self.nodes.iter().any(may_succeed)
        };
        if self.updates(earlier) { earlier.nodes.iter().filter(is_replaced).collect() } else { Vec::new() }
    }

    /// The same map, for a cluster file that is written while another may be `in_force`.
    pub fn for_file(&self, in_force: Option<&Self>) -> Self {
        let earlier = in_force.filter(|map| map.version < self.version).map(Self::hash);
        Self { drafted_under: DraftedUnder(earlier.filter(|hash| *hash != self.previous)), ..self.clone() }
    }

    /// Whether a cluster file with this map may be ahead of the `earlier` one. Any other old map may have a key that has leaked.
    pub fn may_wait_behind(&self, earlier: &Self) -> bool {
        [Some(self.previous), self.drafted_under.0].contains(&Some(earlier.hash()))
    }

    /// Whether a cluster file with this map may be a draft that has lost to the `other`.
    pub fn may_have_lost_to(&self, other: &Self) -> bool {
        let is_rival = [Some(self.previous), self.drafted_under.0].contains(&Some(other.previous)) && self != other;
        let is_alike = self.fork == other.fork && self.era() == other.era();
        is_rival && is_alike && self.version > 1 && self.version == other.version && other.is_signed_by(&self.admin)
    }

    /// Whether the admin has put this map's nodes in the place of the `earlier` one's.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        self.superseded.iter().any(|node| earlier.node_with_id(&node.id).is_some()) && self.updates(earlier)
    }

    /// The numbers from its first node's to its last one's. A rebuilt cluster has none of them.
    pub fn node_numbers(&self) -> std::ops::RangeInclusive<NodeIndex> {
        let numbers = || self.nodes.iter().map(|node| node.index);
        numbers().min().unwrap_or(NodeIndex::MAX)..=numbers().max().unwrap_or(0)
    }

    /// Which era it is of: 0 until the cluster has been restored.
    pub fn era(&self) -> u64 {
        self.version / ERA_VERSIONS
    }

    /// The same map, checked and signed by `admin`.
    pub fn signed(mut self, admin: &SecretKey) -> Result<Self, MapError> {
        self.admin = admin.id();
        self.drafted_under = DraftedUnder(None);
        self.check()?;
        self.check_known()?;
        self.signature = hex::encode(admin.sign_hash(&self.hash().0).0);
        Ok(self)
    }

    /// Fails if a node of this release must not use the map. A device may: at worst it asks a wrong node, and is sent on.
    pub fn check_known(&self) -> Result<(), MapError> {
        match self.sections.iter().find(|section| section.tag.is_multiple_of(2)) {
            Some(section) => Err(MapError::UnknownSection(section.tag)),
            None => Ok(()),
        }
    }

    /// Reads a cluster file.
    pub fn from_toml(text: &str) -> Result<Self, MapError> {
        let map: Self = toml::from_str(text)?;
        map.check()?;
        Ok(map)
    }

    /// The text of a cluster file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a map has no part that TOML cannot hold")
    }

    fn check(&self) -> Result<(), MapError> {
        self.check_nodes()?;
        if !self.sections.is_sorted_by(|a, b| a.tag < b.tag) || self.sections.iter().any(|it| it.tag <= form::FORK) {
            return Err(MapError::SectionOrder);
        }
        Ok(self.check_table()?)
    }

    fn check_nodes(&self) -> Result<(), MapError> {
        if !(OWNERS..=limits::NODES).contains(&self.nodes.len()) {
            return Err(MapError::NodeCount(self.nodes.len()));
        }
        let (mut indexes, mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for node in &self.nodes {
            if !(indexes.insert(node.index) && ids.insert(node.id) && addresses.insert(&node.address)) {
                return Err(MapError::Repeated(node.index));
            }
            if !node
                .address
                .rsplit_once(':')
                .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
            {
                return Err(MapError::Address(node.address.clone()));
            }
        }
        Ok(())
    }

    /// The hash of everything but the signature.
    pub fn hash(&self) -> Digest {
        Digest(Domain::Map.hash(&self.signed_bytes()))
    }

    /// Whether the map is well-formed and signed by `admin`.
    pub fn is_signed_by(&self, admin: &DeviceId) -> bool {
        self.admin == *admin
            && self.check().is_ok()
            && hex::FromHex::from_hex(&self.signature)
                .is_ok_and(|signature| keys::verify_hash(admin, &self.hash().0, &Signature(signature)))
    }

    /// Whether the map comes right after `earlier`, and is signed by the same admin.
    pub fn succeeds(&self, earlier: &Self) -> bool {
        self.version > earlier.version && self.previous == earlier.hash() && self.is_signed_by(&earlier.admin)
    }

    /// The node with this number.
    pub fn node(&self, index: NodeIndex) -> Option<&NodeInfo> {
        // Nodes are mostly listed in order, but a map need not be.
        let found = self.nodes.binary_search_by_key(&index, |node| node.index).ok();
        found.map(|at| &self.nodes[at]).or_else(|| self.nodes.iter().find(|node| node.index == index))
    }

    /// The node with this key.
    pub fn node_with_id(&self, id: &DeviceId) -> Option<&NodeInfo> {
        self.nodes.iter().find(|node| node.id == *id)
    }

    /// Every node: the space's owners, and then the others in the order in which they would relay it.
    pub fn ranking(&self, space: &SpaceId) -> Vec<NodeIndex> {
        let all = self.rendezvous_order(space);
        let Some(owners) = self.owners_in_table(space) else { return all };
        owners.into_iter().chain(all.into_iter().filter(|node| !owners.contains(node))).collect()
    }

    /// Every node by its rank in the space, with the best of each zone ahead of all the rest.
    fn rendezvous_order(&self, space: &SpaceId) -> Vec<NodeIndex> {
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        nodes.sort_by_cached_key(|node| Reverse(hash(Domain::Placement, &[&space.0, &node.index.to_le_bytes()])));
        let mut zones = BTreeSet::new();
        let (firsts, rest): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| node.zone.is_empty() || zones.insert(&node.zone));
        firsts.into_iter().chain(rest).map(|node| node.index).collect()
    }

    /// Whether some space may have both nodes as owners. Two of one zone have none, if there are zones enough, and where the
    /// table places all spaces, only those of one group have any.
    pub fn may_share_a_space(&self, a: NodeIndex, b: NodeIndex) -> bool {
        if self.groups.iter().any(|group| group.owners.contains(&a) && group.owners.contains(&b)) {
            return true;
        }
        let Some((a, b)) = self.node(a).zip(self.node(b)).filter(|_| !self.is_all_in_groups()) else { return false };
        a.zone.is_empty() || a.zone != b.zone || table::count_zones(&self.nodes) < OWNERS
    }

    /// Whether some space may have just these three nodes as owners. They are then a group, or cover three zones or all that
    /// there are.
    pub fn may_own_together(&self, owners: [NodeIndex; OWNERS]) -> bool {
        if self.groups.iter().any(|group| group.owners.iter().all(|owner| owners.contains(owner))) {
            return true;
        }
        if self.is_all_in_groups() {
            return false;
        }
        let [Some(a), Some(b), Some(c)] = owners.map(|owner| self.node(owner)) else { return false };
        let share_a_zone = |a: &NodeInfo, b: &NodeInfo| a.index == b.index || !a.zone.is_empty() && a.zone == b.zone;
        let are_apart = !share_a_zone(a, b) && !share_a_zone(a, c) && !share_a_zone(b, c);
        are_apart || self.nodes.iter().all(|node| [a, b, c].iter().any(|owner| share_a_zone(owner, node)))
    }

    /// The owner that the space's devices dial first. A space that the table does not place has none. Nor has any in a
    /// cluster of three, where homes would spare the nodes no round, and cost a device in several spaces further connections.
    pub fn home(&self, space: &SpaceId) -> Option<NodeIndex> {
        self.owners_in_table(space).filter(|_| self.nodes.len() > OWNERS).map(|[home, ..]| home)
    }

    /// The nodes that keep the space: its group with the home first, or else the first in its rendezvous order. The latter
    /// hashes once per node, so keep the result.
    pub fn owners(&self, space: &SpaceId) -> [NodeIndex; OWNERS] {
        self.owners_in_table(space).unwrap_or_else(|| {
            let order = self.rendezvous_order(space);
            std::array::from_fn(|rank| order[rank])
        })
    }
}

#[test]
fn the_nodes_that_may_own_together_are_just_those_that_do_for_some_space() {
    let admin = SecretKey::from_seed([9; 32]);
    for zones in ["     ", "aaaaa", "aabbb", "aaaa ", "aabbc", "aab  ", "abcde"] {
        let node = |(index, zone): (NodeIndex, char)| NodeInfo {
            index,
            id: DeviceId([index as u8; 32]),
            address: format!("n{index}:1"),
            zone: zone.to_string().trim().into(),
        };
        let map = ClusterMap::new(&admin, (0..).zip(zones.chars()).map(node).collect()).unwrap();
        let owners = BTreeSet::from_iter((0..=255).map(|byte| BTreeSet::from(map.owners(&SpaceId([byte; 32])))));
        let triples = (0..5).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [a, b, c])));
        let allowed = BTreeSet::from_iter(triples.filter(|it| map.may_own_together(*it)).map(BTreeSet::from));
        assert_eq!(allowed, owners, "{zones:?}");
    }
}
