//! The next map for a change of nodes, with numbers and keys for the new ones.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use instep_api::Code;
use instep_model::{ClusterMap, DeviceId, Heirs, MapError, NodeIndex, NodeInfo, OWNERS, SecretKey};
use instep_net::{Client, ClusterFolder, generate_key, read_cluster, read_key};

use super::request::{Reshape, has_node_at};
use super::retirement::unused_in_cluster;
use super::{ensure_zone_is_meant, node_at, spares};
use crate::exit::{bad_input, failure};
use crate::operate::survey::{Depth, Survey};

/// Every device is sent the map, and so many pins make it 140 KB long.
const MOST_PINS: usize = 4096;

pub struct Draft {
    pub map: ClusterMap,
    /// Those of its new nodes' keys that have yet to be stored.
    pub keys: Vec<(NodeIndex, SecretKey)>,
}

impl Draft {
    /// The map to follow the survey's newest. This command may have put an earlier one, its `own`, in the cluster file.
    pub async fn new(
        folder: &ClusterFolder,
        client: &Client,
        survey: &Survey,
        reshape: &Reshape,
        own: Option<&ClusterMap>,
    ) -> Result<Self> {
        let (newest, file) = (survey.require_newest()?, read_cluster(&folder.cluster_file())?);
        let mut nodes = staying(newest, reshape)?;
        let has_witness = nodes.iter().any(|node| survey.answer(node.index).is_some());
        let pending = pending_nodes(survey, newest, &file, own == Some(&file));
        let mut numbers = unused_in_cluster(folder, client, survey).await?..=NodeIndex::MAX;
        let (places, mut keys, mut heirs) = (new_places(newest, reshape), Vec::new(), Heirs::new());
        for (place, predecessor) in &places {
            let node = node_at(place, 0, DeviceId::default())?;
            ensure_zone_is_meant(place, &nodes)?;
            ensure_vacant(&nodes, &node.address)?;
            match pending.iter().find(|earlier| (&earlier.address, &earlier.zone) == (&node.address, &node.zone)) {
                Some(earlier) => nodes.push((*earlier).clone()),
                None => {
                    let index = numbers.next().context("no node number is left")?;
                    let spare = spares::unused(folder)?.into_iter().find(|spare| spare.address == node.address);
                    let key = spare.map_or_else(|| Ok(generate_key()), |spare| spare.key(folder))?;
                    nodes.push(NodeInfo { index, id: key.id(), ..node });
                    keys.push((index, key));
                }
            }
            heirs.extend(predecessor.zip(nodes.last().map(|new| new.index)));
        }
        // A later one may be the first to name a zone.
        for (place, _) in places.iter().filter(|(place, _)| !place.contains('@')) {
            ensure_zone_is_meant(place, &nodes)?;
        }
        ensure!(
            nodes.len() >= OWNERS,
            bad_input(format!("a cluster needs {OWNERS} nodes; run `add-node` first, or `replace-node` instead"))
        );
        // Empty nodes that meet no other take themselves for a cluster that has lost every disk.
        ensure!(has_witness, bad_input("one node that is up has to stay; replace the nodes in two steps"));

        // Without a majority, or behind another change, the map has to wait anyway, and by then others may be down.
        let mut absent = survey.silent_in(newest);
        if survey.is_changing() || absent.len() * 2 >= newest.nodes.len() {
            absent.clear();
        }
        let admin = read_key(&folder.admin_key())?;
        let mut ungrouped = Vec::new();
        if !heirs.is_empty() && !newest.is_all_in_groups() {
            ungrouped.extend(Survey::take(client, Depth::Spaces).await.spaces().iter().map(|space| space.id));
        }
        let map = newest.successor_with_heirs(&admin, nodes, &absent, &heirs, ungrouped)?;
        ensure!(
            map.pins.len() <= MOST_PINS.max(newest.pins.len()),
            "the cluster has no groups yet, and too many spaces to keep each where it is; \
             run `instep cluster rebalance` first, or use `add-node` and `remove-node`"
        );
        Ok(Self { map: outrank(map, &file, &admin)?, keys })
    }
}

/// Gives a map a higher version than a rival in the cluster `file` that was never chosen. Devices may have been set up with
/// that, and take no other map of the same version.
pub fn outrank(map: ClusterMap, file: &ClusterMap, admin: &SecretKey) -> Result<ClusterMap, MapError> {
    if file.previous != map.previous {
        return Ok(map);
    }
    let level = ClusterMap { version: file.version, ..map };
    let version = file.version + u64::from(level.hash() != file.hash());
    ClusterMap { version, ..level }.signed(admin)
}

fn staying(newest: &ClusterMap, reshape: &Reshape) -> Result<Vec<NodeInfo>> {
    let leavers = BTreeSet::from_iter(reshape.leavers());
    let mut nodes = Vec::from_iter(newest.nodes.iter().filter(|node| !leavers.contains(&node.index)).cloned());
    if let Reshape::SetAddress(index, address) = reshape {
        ensure_vacant(&nodes, address)?;
        let unknown =
            || failure(Code::NotFound, format!("there is no node {index}; `instep cluster status` lists them"));
        let node = nodes.iter_mut().find(|node| node.index == *index).ok_or_else(unknown)?;
        node.address = node_at(address, *index, node.id)?.address;
    }
    Ok(nodes)
}

fn ensure_vacant(nodes: &[NodeInfo], address: &str) -> Result<()> {
    match nodes.iter().find(|node| node.address == address) {
        Some(there) => Err(bad_input(format!("{address} is the address of node {}", there.index))),
        None => Ok(()),
    }
}

/// Where the new nodes are, each with the node of its zone that it replaces.
fn new_places(newest: &ClusterMap, reshape: &Reshape) -> Vec<(String, Option<NodeIndex>)> {
    let replacements = match reshape {
        Reshape::Add(places) => {
            return places.iter().filter(|place| !has_node_at(newest, place)).map(|it| (it.clone(), None)).collect();
        }
        Reshape::Remove(_) | Reshape::SetAddress(..) => return Vec::new(),
        Reshape::Replace(replacements) => replacements,
    };
    let mut places = Vec::new();
    for old in &newest.nodes {
        let Some(replacement) = replacements.iter().find(|it| it.index == old.index) else { continue };
        let place = replacement.place.as_ref().unwrap_or(&old.address);
        let (address, zone) = place.split_once('@').unwrap_or((place, &old.zone));
        places.push((format!("{address}@{zone}"), (zone == old.zone).then_some(old.index)));
    }
    places.sort_by_key(|(_, predecessor)| predecessor.is_none());
    places
}

/// The new nodes of the cluster file that may be used again. Its map may be a draft, have lost to a rival or been forgotten, and
/// they may be running already. But after a restore it may have been in force, and their keys have been lost with their machines.
fn pending_nodes<'a>(survey: &Survey, newest: &ClusterMap, file: &'a ClusterMap, is_own: bool) -> Vec<&'a NodeInfo> {
    let has_loss = survey.answers().any(|it| it.status.has_loss && newest.node(it.status.index).is_some());
    let may_be_restored = has_loss || !survey.closure().is_empty();
    let (is_next, highest) = (file.succeeds(newest), newest.nodes.iter().map(|node| node.index).max());
    let is_pending = |node: &&NodeInfo| is_own || is_next && (!may_be_restored || survey.answer(node.index).is_some());
    file.nodes.iter().filter(|node| Some(node.index) > highest).filter(is_pending).collect()
}
