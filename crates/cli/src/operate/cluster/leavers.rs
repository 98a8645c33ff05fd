//! The nodes that the cluster file leaves out, from when its map is drafted until that is seen to be in force.

use std::fs;

use anyhow::Result;
use instep_model::{ClusterMap, NodeInfo};
use instep_net::ClusterFolder;
use serde::{Deserialize, Serialize};

use super::notes;
use crate::operate::survey::Survey;

/// In the cluster's folder.
const FILE: &str = "leavers.json";

#[derive(Default, Serialize, Deserialize)]
struct Leavers {
    /// The version of the map that leaves them out.
    version: u64,
    nodes: Vec<NodeInfo>,
}

/// Call it before the `draft` goes into the cluster file.
pub fn note(folder: &ClusterFolder, in_force: &ClusterMap, draft: &ClusterMap) -> Result<()> {
    let nodes = Vec::from_iter(in_force.nodes.iter().filter(|node| draft.node(node.index).is_none()).cloned());
    if nodes.is_empty() {
        return Ok(());
    }
    notes::write(&folder.0.join(FILE), &Leavers { version: draft.version, nodes })
}

/// Those of the map in the cluster `file`.
pub fn of(folder: &ClusterFolder, file: &ClusterMap) -> Result<Vec<NodeInfo>> {
    let Leavers { version, nodes } = notes::read(&folder.0.join(FILE))?;
    Ok(if version == file.version { nodes } else { Vec::new() })
}

/// Forgets them if they have left, and the folder can be written.
pub fn review(folder: &ClusterFolder, survey: &Survey) {
    let path = folder.0.join(FILE);
    if let Ok(Leavers { version, .. }) = notes::read(&path)
        && !survey.is_guess()
        && survey.in_force().is_some_and(|map| map.version >= version)
    {
        _ = fs::remove_file(path);
    }
}
