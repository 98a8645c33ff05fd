//! `instep cluster abort`: withdraws the change of map that is under way, or a draft that was never proposed.

use anyhow::{Result, ensure};
use instep_model::ClusterMap;
use instep_net::{Client, ClusterFolder, read_cluster, read_key, write_cluster};
use instep_node::AdminRequest;

use super::admin_client;
use super::drafting::outrank;
use super::proposing::{VoteWatch, get_chosen, pause_after, propose};
use super::retirement::Retirement;
use super::watching::see_through;
use crate::operate::survey::{Depth, Survey};
use crate::output::{note, print};

pub async fn run(folder: &ClusterFolder) -> Result<()> {
    let client = admin_client(folder)?;
    let (admin, file) = (read_key(&folder.admin_key())?, read_cluster(&folder.cluster_file())?);
    let survey = once_chosen(&client).await?;
    let newest = survey.require_newest()?;
    let in_force = survey.in_force().unwrap_or(newest);
    let mut map = if survey.is_changing() {
        ensure!(newest != in_force, too_late(newest));
        let map = in_force.withdrawal(&admin, newest)?;
        withdraw(&client, &survey, newest, &map).await?;
        map
    } else if file.succeeds(in_force) && survey.closure().is_empty() {
        // This ends the command that waits for the draft's nodes.
        write_cluster(&folder.cluster_file(), in_force)?;
        let map = outrank(in_force.successor(&admin, in_force.nodes.clone())?, &file, &admin)?;
        if let Err(error) = get_chosen(&client, &survey, &map).await {
            // That command may just have proposed its draft.
            let survey = Survey::take(&client, Depth::Nodes).await;
            let chosen = survey.newest().filter(|chosen| !survey.is_guess() && chosen.version > in_force.version);
            write_cluster(&folder.cluster_file(), chosen.unwrap_or(&file))?;
            ensure!(chosen == Some(&file), error);
            ensure!(survey.is_changing(), too_late(&file));
            return Box::pin(run(folder)).await;
        }
        map
    } else {
        // An earlier run may have been interrupted before it had put the folder right.
        if in_force.succeeds(&file) {
            correct_marks(folder, &survey, &file, in_force)?;
            write_cluster(&folder.cluster_file(), in_force)?;
        }
        return print(format_args!("no change is under way; map version {} is in force", in_force.version));
    };
    correct_marks(folder, &survey, newest, &map)?;
    if file.version > in_force.version {
        correct_marks(folder, &survey, &file, &map)?;
    }
    write_cluster(&folder.cluster_file(), &map)?;
    see_through(&client, &map).await?;
    // A draft that was to follow the withdrawn map is a rival of the withdrawal.
    if file.version >= map.version && file != map {
        map = ClusterMap { version: file.version + 1, previous: map.hash(), ..map }.signed(&admin)?;
        get_chosen(&client, &survey, &map).await?;
        write_cluster(&folder.cluster_file(), &map)?;
        see_through(&client, &map).await?;
    }
    print(format_args!(
        "the change is withdrawn; map version {} is in force, with {} nodes",
        map.version,
        map.nodes.len()
    ))
}

fn too_late(map: &ClusterMap) -> String {
    format!("map version {} is in force already, and cannot be withdrawn; undo it with a further change", map.version)
}

/// A survey in which no map is only proposed. Nodes keep a proposal until one is chosen, and only then can it be withdrawn.
async fn once_chosen(client: &Client) -> Result<Survey> {
    let mut vote = VoteWatch::default();
    loop {
        let survey = Survey::take(client, Depth::Nodes).await;
        let voters = survey.in_force().unwrap_or(survey.require_newest()?);
        let silent = Vec::from_iter(survey.silent_in(voters));
        ensure!(
            !survey.is_guess() && silent.len() * 2 < voters.nodes.len(),
            "nothing was withdrawn: that takes a majority of the nodes, and nodes {silent:?} do not answer"
        );
        if survey.is_changing() || survey.proposals().is_empty() {
            return Ok(survey);
        }
        vote.explain(&survey);
        pause_after(&survey).await;
    }
}

/// Asks until the nodes have chosen between the `withdrawal` and the seal of `target`.
async fn withdraw(client: &Client, survey: &Survey, target: &ClusterMap, withdrawal: &ClusterMap) -> Result<()> {
    let request = AdminRequest::Withdraw(withdrawal.clone());
    let mut outcome = propose(client, survey, withdrawal, &request).await;
    let mut vote = VoteWatch::default();
    loop {
        let survey = Survey::take(client, Depth::Nodes).await;
        if let Some(map) = survey.in_force().filter(|map| !survey.is_guess() && map.version >= target.version) {
            ensure!(map == withdrawal || map.succeeds(withdrawal), too_late(target));
            return Ok(());
        }
        if let Some(refusal) = outcome.err().filter(|failure| failure.is_certain) {
            return Err(refusal.into());
        }
        vote.explain(&survey);
        pause_after(&survey).await;
        outcome = propose(client, &survey, withdrawal, &request).await;
    }
}

/// The nodes that were to leave stay, and those that were to join have used up their numbers.
fn correct_marks(folder: &ClusterFolder, survey: &Survey, withdrawn: &ClusterMap, map: &ClusterMap) -> Result<()> {
    for node in map.nodes.iter().filter(|node| withdrawn.node(node.index).is_none()) {
        // After a restore, the mark may be that of an earlier replacement, and `cluster open` has to see it.
        if survey.closure().is_empty() || Retirement::of(folder, node.index) == Some(Retirement::Removed) {
            Retirement::clear(folder, node.index)?;
        }
    }
    let unmarked = withdrawn.nodes.iter().filter(|node| Retirement::of(folder, node.index).is_none());
    for node in unmarked.filter(|node| map.node(node.index).is_none()) {
        Retirement::Removed.note(folder, node.index)?;
        note(format_args!("Node {} at {} does not join. If it runs, switch it off.", node.index, node.address));
    }
    Ok(())
}
