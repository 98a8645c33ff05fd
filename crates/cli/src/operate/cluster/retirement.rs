//! The marks in a cluster's folder for nodes that have left, and the numbers that are used up.

use std::collections::BTreeSet;
use std::fs;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use instep_disk::durable;
use instep_model::{ClusterMap, NodeIndex, NodeInfo};
use instep_net::{Client, ClusterFolder, read_cluster, write_cluster};
use instep_node::{AdminReply, AdminRequest};

use super::unfinished::remove;
use crate::operate::node::last_cluster_file;
use crate::operate::survey::{Survey, ask_each};

/// How a node has left. A file in the cluster's folder says so, which outlasts a restore of the nodes. It also keeps the
/// number from being given out again, even after the key file has been deleted.
#[derive(Clone, Copy, PartialEq)]
pub enum Retirement {
    Removed,
    Replaced,
    /// Given up with all the others, by a rebuild.
    Lost,
    /// Up to 0.7.0 the file was empty in either case. So it is if another copy of the folder has taken the node out.
    Unstated,
}

impl Retirement {
    pub const REMOVED: &str = "removed, not replaced";
    pub const REPLACED: &str = "replaced";
    pub const LOST: &str = "replaced by a rebuild";

    pub fn mark(folder: &ClusterFolder, index: NodeIndex) -> PathBuf {
        folder.node_key(index).with_extension("removed")
    }

    pub fn of(folder: &ClusterFolder, index: NodeIndex) -> Option<Self> {
        match fs::read(Self::mark(folder, index)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Ok(text) if text.trim_ascii() == Self::REMOVED.as_bytes() => Some(Self::Removed),
            Ok(text) if text.trim_ascii() == Self::REPLACED.as_bytes() => Some(Self::Replaced),
            Ok(text) if text.trim_ascii() == Self::LOST.as_bytes() => Some(Self::Lost),
            _ => Some(Self::Unstated),
        }
    }

    /// Takes the mark back from a node that stays after all, and its last map, which would vouch for it.
    pub fn clear(folder: &ClusterFolder, index: NodeIndex) -> Result<()> {
        remove(&last_map_with(folder, index))?;
        remove(&Self::mark(folder, index))
    }

    pub fn note(self, folder: &ClusterFolder, index: NodeIndex) -> Result<()> {
        // A removal does not make a key safe that an earlier command may have replaced.
        if self == Self::Removed && Self::of(folder, index).is_some() {
            return Ok(());
        }
        let path = Self::mark(folder, index);
        let mut draft = durable::draft_of(&path)?;
        let text = match self {
            Self::Removed => Self::REMOVED,
            Self::Replaced => Self::REPLACED,
            Self::Unstated => "",
            Self::Lost => Self::LOST,
        };
        writeln!(draft, "{text}")?;
        Ok(durable::keep(draft, &path)?)
    }
}

fn last_map_with(folder: &ClusterFolder, index: NodeIndex) -> PathBuf {
    last_cluster_file(&folder.node_key(index))
}

/// Whether the folder knows that a node has not been replaced.
fn vouches_for(folder: &ClusterFolder, index: NodeIndex) -> bool {
    match Retirement::of(folder, index) {
        Some(how) => how == Retirement::Removed,
        // Its replacement is only a draft, or the operator has deleted its mark.
        None => last_map_with(folder, index).exists(),
    }
}

/// Marks a node of the `map` that another copy of the folder may have replaced, unless this one knows how it has left.
fn doubt(folder: &ClusterFolder, map: &ClusterMap, index: NodeIndex) -> Result<()> {
    if Retirement::of(folder, index).is_none() && !vouches_for(folder, index) {
        Retirement::Unstated.note(folder, index)?;
        write_cluster(&last_map_with(folder, index), map)?;
    }
    Ok(())
}

/// Marks the nodes that a restore has brought back, and that the cluster file shows as replaced. Call it before that is written.
pub fn mark_those_taken_out_elsewhere(folder: &ClusterFolder, survey: &Survey) -> Result<()> {
    let is_recovering = |node: &NodeInfo| survey.answer(node.index).is_some_and(|answer| answer.status.has_loss);
    let is_restored = !survey.closure().is_empty() || survey.answering().any(is_recovering);
    let Some(map) = survey.in_force().filter(|_| is_restored) else { return Ok(()) };
    read_cluster(&folder.cluster_file())?.may_have_replaced(map).iter().try_for_each(|it| doubt(folder, map, it.index))
}

/// Restored nodes send nothing to one that their own cluster files show as replaced, so that cannot recover. This vouches
/// for those that the folder knows better, and marks the others.
pub async fn settle_doubts(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<()> {
    mark_those_taken_out_elsewhere(folder, survey)?;
    let Some(map) = survey.in_force() else { return Ok(()) };
    let kept = map.nodes.iter().filter(|node| vouches_for(folder, node.index)).map(|node| node.id).collect();
    for (_, reply) in ask_each(client, survey.answering(), &AdminRequest::NotReplaced(kept)).await {
        let Ok(AdminReply::KeptOut(keys)) = reply else { continue };
        keys.iter().filter_map(|key| map.node_with_id(key)).try_for_each(|node| doubt(folder, map, node.index))?;
    }
    Ok(())
}

/// One more than any number in the map, or in the name of a key file or a removal mark.
pub fn unused_index(folder: &ClusterFolder, map: &ClusterMap) -> Result<NodeIndex> {
    let highest = map.nodes.iter().map(|node| node.index).chain(numbers_in(folder)?).max();
    highest.and_then(|index| index.checked_add(1)).context("no node number is left")
}

/// One more than any number that the cluster has used, from whichever copy of its folder.
pub async fn unused_in_cluster(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<NodeIndex> {
    let file = read_cluster(&folder.cluster_file())?;
    let mut unused = unused_index(folder, survey.require_newest()?)?.max(unused_index(folder, &file)?);
    for (_, reply) in ask_each(client, survey.answering(), &AdminRequest::HighestNode).await {
        if let Ok(AdminReply::HighestNode(highest)) = reply {
            unused = unused.max(highest.checked_add(1).context("no node number is left")?);
        }
    }
    Ok(unused)
}

/// The nodes that have a file in the folder.
pub fn numbers_in(folder: &ClusterFolder) -> Result<BTreeSet<NodeIndex>> {
    let number = |name: &str| name.strip_prefix("node-")?.split_once('.')?.0.parse::<NodeIndex>().ok();
    let mut numbers = BTreeSet::new();
    for entry in fs::read_dir(&folder.0)? {
        numbers.extend(entry?.file_name().to_str().and_then(number));
    }
    Ok(numbers)
}
