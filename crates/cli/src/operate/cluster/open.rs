//! `instep cluster open`: lets devices into the spaces that a restore, or a loss on two owners, has closed.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use instep_model::{ClusterMap, DeviceId, NodeIndex, NodeInfo, OWNERS};
use instep_net::{Client, ClusterFolder, read_cluster, read_key, write_cluster};
use instep_node::{AdminReply, AdminRequest, FormerNode, Status};

use super::admin_client;
use super::listing::Listing;
use super::proposing::{LOOK_EVERY, Retirement, propose, watch};
use crate::operate::survey::{Depth, SpaceSummary, Survey, ask};
use crate::output::note;

/// How long nodes get for the last steps of a start, or of a change of map.
const SETTLING: Duration = Duration::from_secs(10);

pub async fn run(folder: &ClusterFolder) -> Result<()> {
    let client = admin_client(folder)?;
    let first = Survey::take(&client, Depth::Spaces).await;
    first.require_newest()?;
    let mut listed = Listing::of(&first).or_shown(folder);
    let (survey, heard) = settled(folder, &client, &mut listed).await?;
    let (closure, closed) = (survey.closure(), Vec::from_iter(survey.closed_spaces()));
    let late = Vec::from_iter(listed.lacks(&survey).iter().map(SpaceSummary::label));
    Listing::of(&survey).keep(folder);
    ensure!(
        heard.is_empty(),
        "nothing was opened: the spaces of nodes {heard:?}, which have left the map, have come back only now \
         (not listed before: {}); check their members, and run this again",
        if late.is_empty() { "none".into() } else { late.join(", ") }
    );
    ensure!(
        late.is_empty(),
        "nothing was opened: {} had not been listed as closed; check their members, and run this again",
        late.join(", ")
    );
    if !closure.is_empty() {
        ensure_no_replaced_key(folder, survey.require_newest()?)?;
        let map = begin_era(folder, &client, &survey).await?;
        let request = AdminRequest::Open(closure.losses().collect());
        let mut is_open = false;
        for node in &map.nodes {
            match ask(&client, node, &request).await {
                Ok(AdminReply::Status(status)) if status.closure.is_empty() => is_open = true,
                Ok(AdminReply::Refused(why)) => bail!("node {} stays closed: {why}", node.index),
                Ok(_) => bail!("more has been closed meanwhile; look at `instep cluster status`, and run this again"),
                Err(_) => note(format_args!("Node {} does not answer. It opens when it meets the others.", node.index)),
            }
        }
        ensure!(is_open, "nothing was opened: no node answers");
        closed.iter().for_each(|space| note(format_args!("opened {}", space.label())));
        for node in map.nodes.iter().filter(|node| Retirement::of(folder, node.index).is_some()) {
            note(format_args!("Node {} had been removed, and the restore has brought it back.", node.index));
        }
    }
    Ok(writeln!(io::stdout(), "the cluster is open to devices; spaces that were closed: {}", closed.len())?)
}

/// A node is replaced if its key has leaked, and that key reads all that is saved while the map has it.
fn ensure_no_replaced_key(folder: &ClusterFolder, map: &ClusterMap) -> Result<()> {
    match map.nodes.iter().find(|node| Retirement::of(folder, node.index) == Some(Retirement::Replaced)) {
        Some(NodeInfo { index, .. }) => bail!(
            "nothing was opened: node {index} had been replaced, and the restore has made its key valid again; run \
             `instep cluster replace-node` for it once more or, if that key cannot have leaked, delete {}",
            Retirement::mark(folder, *index).display()
        ),
        None => Ok(()),
    }
}

/// A survey that shows every closed space, with all that the backups have of it, and the former nodes that it waited for.
async fn settled(
    folder: &ClusterFolder,
    client: &Client,
    listed: &mut Listing,
) -> Result<(Survey, BTreeSet<NodeIndex>)> {
    let (deadline, mut heard) = (Instant::now() + SETTLING, BTreeSet::new());
    loop {
        let survey = Survey::take(client, Depth::Spaces).await;
        if let Some(node) = survey.former_nodes().find(|node| Retirement::of(folder, node.index).is_none()) {
            bail!(
                "nothing was opened: node {} has left the map, and this folder does not say how; if it was removed \
                 and its key cannot have leaked, write the line \"{}\" to {}, or else make that file empty",
                node.index,
                Retirement::REMOVED.trim_end(),
                Retirement::mark(folder, node.index).display()
            );
        }
        let is_replaced = |node: &&FormerNode| Retirement::of(folder, node.index) == Some(Retirement::Replaced);
        let (replaced, sound): (Vec<&FormerNode>, Vec<_>) = survey.former_nodes().partition(is_replaced);
        heard.extend(sound.iter().map(|node| node.index));
        if !heard.is_empty() {
            listed.expect_more(folder);
        }
        trust(client, &survey, sound.iter().filter(|node| !node.is_trusted).map(|node| node.id).collect()).await;
        let busy = format!("nodes {heard:?}, which have left the map, are still handing over their spaces");
        match why_unsettled(&survey).or((!sound.is_empty()).then_some(busy)) {
            None => {
                for index in BTreeSet::from_iter(replaced.iter().map(|node| node.index)) {
                    note(format_args!(
                        "Node {index} was replaced, so its key may have leaked, and its backup is not used."
                    ));
                }
                return Ok((survey, heard));
            }
            Some(why) if Instant::now() >= deadline => bail!("nothing was opened: {why}"),
            Some(_) => tokio::time::sleep(LOOK_EVERY).await,
        }
    }
}

/// Has the nodes take what these former nodes offer. The next survey shows any that has not heard.
async fn trust(client: &Client, survey: &Survey, former: BTreeSet<DeviceId>) {
    for (node, _) in survey.nodes.values().filter(|(_, answer)| answer.is_ok()) {
        for id in &former {
            _ = ask(client, node, &AdminRequest::Trust(*id)).await;
        }
    }
}

/// Why more spaces, or more of their members, may yet turn up.
pub fn why_unsettled(survey: &Survey) -> Option<String> {
    let Some(map) = survey.in_force() else { return Some("no node answers".into()) };
    let (lost, nodes) = (survey.closure().nodes(), || map.nodes.iter().map(|node| node.index));
    let silent = Vec::from_iter(nodes().filter(|node| survey.answer(*node).is_none()));
    let those = |is_so: fn(&Status) -> bool| {
        let chosen = nodes().filter(|node| survey.answer(*node).is_some_and(|answer| is_so(&answer.status)));
        Some(Vec::from_iter(chosen)).filter(|chosen| !chosen.is_empty())
    };
    let recovering = those(|status| status.has_loss);
    if silent.len() >= OWNERS || silent.iter().any(|node| recovering.is_some() || lost.contains(node)) {
        Some(format!(
            "nodes {silent:?} do not answer; start them, or if they are gone for good, replace them with --accept-loss"
        ))
    } else if let Some(nodes) = recovering {
        Some(format!("nodes {nodes:?} are still recovering"))
    } else if let Some(nodes) = those(|status| status.handing_over > 0) {
        Some(format!("nodes {nodes:?} are still handing over spaces that have moved since their backups"))
    } else {
        survey.is_changing().then(|| "the map is still changing".into())
    }
}

/// Moves the cluster past every map that the backups may have missed, before any device saves in it again.
async fn begin_era(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<ClusterMap> {
    let clock = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs().try_into().unwrap_or(u32::MAX));
    let known = read_cluster(&folder.cluster_file())?.version;
    let map = survey.require_newest()?.begin_era(&read_key(&folder.admin_key())?, known, clock)?;
    propose(folder, client, survey, &AdminRequest::Propose(map.clone()), None, None).await?;
    watch(client, &map, &[], false).await?;
    let is_in_force = Survey::take(client, Depth::Nodes).await.in_force() == Some(&map);
    ensure!(is_in_force, "nothing was opened: the map was being changed at the same time; run this again");
    write_cluster(&folder.cluster_file(), &map)?;
    Ok(map)
}
