//! `instep cluster rebuild`: a lost cluster's next map, of a new era and with none of its nodes.

use anyhow::{Result, ensure};
use clap::Args;
use instep_model::NodeIndex;
use instep_net::{Client, ClientError, LinkError, clock_ms, read_cluster, read_key, write_cluster, write_key};

use super::proposing::take_turn;
use super::retirement::{Retirement, numbers_in, unused_index};
use super::{Folder, admin_client, first_map, unfinished};
use crate::exit::bad_input;
use crate::operate::survey::{Depth, Survey, Unanswered};
use crate::output::{is_answered_yes, note, print};

#[derive(Args)]
pub struct Rebuild {
    #[command(flatten)]
    folder: Folder,
    /// The new nodes, as for `cluster init`. Devices find them by themselves if one has an address that they know
    #[arg(value_name = "HOST:PORT[@ZONE]", required = true)]
    nodes: Vec<String>,
    /// Make a second cluster from a copy of the folder, as for a drill, and leave the old nodes and their devices alone
    #[arg(long)]
    separate: bool,
    /// Do not ask whether the cluster is really lost
    #[arg(long)]
    yes: bool,
}

/// The time that names an era.
pub fn era_clock() -> u32 {
    (clock_ms() / 1000).try_into().unwrap_or(u32::MAX)
}

pub async fn run(Rebuild { folder, nodes, separate, yes }: Rebuild) -> Result<()> {
    let folder = folder.files();
    let client = admin_client(&folder)?;
    let _turn = take_turn(&folder.admin_key()).await?;
    let (mut lost, admin) = (read_cluster(&folder.cluster_file())?, read_key(&folder.admin_key())?);
    lost.nodes.extend(client.leavers.iter().cloned());
    // With the old keys or numbers, the old site or an old folder could join, and bring its members unchecked.
    let (map, keys) = first_map(&admin, &nodes, unused_index(&folder, &lost)?)?;
    let map = map.begin_era(&admin, lost.version, era_clock())?;
    let map = if separate { map.forked(&admin)? } else { map.superseding(&admin, &lost)? };
    if !separate {
        ensure_no_node_runs(&client).await?;
    }
    // A cluster that is out of reach looks like a lost one.
    if !separate && !yes {
        note(
            "No node answers from here. Any that still run will leave for good, and their devices will go to the new \
             nodes. A drill needs --separate. Is the cluster really lost? [y/N]",
        );
        ensure!(is_answered_yes()?, bad_input("nothing was changed: answer y, or give --yes or --separate"));
    }

    let old: Vec<NodeIndex> =
        numbers_in(&folder)?.into_iter().chain(lost.nodes.iter().map(|node| node.index)).collect();
    for (node, key) in map.nodes.iter().zip(&keys) {
        write_key(&folder.node_key(node.index), key)?;
    }
    for index in old {
        Retirement::Lost.note(&folder, index)?;
    }
    if separate {
        unfinished::forget(&folder)?;
    }
    unfinished::await_a_restore(&folder)?;
    write_cluster(&folder.cluster_file(), &map)?;
    for node in &map.nodes {
        note(format_args!(
            "node {} at {} has the key {}",
            node.index,
            node.address,
            folder.node_key(node.index).display()
        ));
    }
    if !separate {
        note(
            "Any old node that the new ones reach leaves its cluster for good. If this is a drill, do not start them: rebuild a fresh copy of the folder with --separate.",
        );
    }
    note("Start each on an empty folder with the new cluster file, and then run `instep cluster restore`.");
    print(folder.cluster_file().display())
}

async fn ensure_no_node_runs(client: &Client) -> Result<()> {
    let lost = client.map();
    for (node, answer) in Survey::take(client, Depth::Nodes).await.nodes.values() {
        let is_running = match answer {
            Ok(_) | Err(Unanswered::Refused(_)) => true,
            Err(Unanswered::Failed(ClientError::Unavailable | ClientError::Link(LinkError::Version(_)))) => true,
            // The cluster has gone on from another copy of the folder.
            Err(Unanswered::Failed(ClientError::Link(LinkError::OtherNode(map)))) => map.updates(&lost),
            Err(Unanswered::Failed(_) | Unanswered::StandingBy) => false,
        };
        let how = answer.as_ref().err().map(|error| format!(" ({error})")).unwrap_or_default();
        ensure!(
            !is_running,
            "nothing was changed: node {} still answers at {}{how}; stop all the old nodes first. To make a second \
             cluster beside them, copy the folder, and rebuild the copy with --separate",
            node.index,
            node.address
        );
    }
    Ok(())
}
