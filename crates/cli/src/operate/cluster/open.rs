//! `instep cluster open`: lets devices into the spaces that a restore, or a loss on two owners, has closed.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use instep_backup::{Intent, Journal, Reach, Scope};
use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS};
use instep_net::{Client, ClientError, ClusterFolder, LinkError, Stopwatch, read_cluster, read_key, write_cluster};
use instep_node::{AdminReply, AdminRequest, Status};

use super::listing::{Listing, ShownLosses};
use super::proposing::{LOOK_EVERY, propose};
use super::rebuild::era_clock;
use super::retirement::{Retirement, numbers_in, settle_doubts};
use super::watching::watch;
use super::{admin_client, backup_keys, rollbacks, timelines, unfinished};
use crate::operate::journal::{self, audit::Audit, handing};
use crate::operate::retain::date;
use crate::operate::survey::{Depth, Survey, ask_each};
use crate::output::note;

/// How long nodes get for the last steps of a start, or of a change of map.
const SETTLING: Duration = Duration::from_secs(10);

pub async fn run(folder: &ClusterFolder, accept_loss: bool) -> Result<()> {
    let client = admin_client(folder)?;
    let first_look = Survey::take(&client, Depth::Nodes).await;
    let map = first_look.require_newest()?;
    settle_doubts(folder, &client, &first_look).await?;
    if !first_look.closure().is_empty() && !first_look.is_changing() {
        ensure_no_replaced_key(folder, map)?;
    }
    let listed = Listing::shown(folder);
    let mut journal = journal::read(folder)?;
    let survey = settled(&client).await?;
    if !accept_loss {
        ensure_all_is_restored(folder, &survey)?;
        ensure_journal(folder, &journal, &survey)?;
        ensure_no_space_is_left_behind(&survey)?;
    }
    let (closure, closed) = (survey.closure(), Vec::from_iter(survey.closed_spaces()));
    Listing::of(&survey).keep(folder);
    if let Some(news) = listed.news(&survey) {
        bail!("nothing was opened: {news}; check their members, and run this again");
    }
    repeat_in_open_spaces(folder, &client, &survey).await?;
    // A backup can read a space as soon as that is open, so the revocations go first.
    let backup_keys = backup_keys::keep_in_step(folder, &client, &survey).await?;
    if !closure.is_empty() {
        ensure_no_replaced_key(folder, survey.require_newest()?)?;
        ensure_no_stray_node(folder, survey.require_newest()?)?;
        ensure_old_nodes_have_left(&client, survey.require_newest()?).await?;
        if let Some(latest_ms) = journal.latest_ms() {
            note(format_args!("The journal's latest entry is of {}.", date(latest_ms)));
        }
        spare_what_is_newer(folder, &client, &survey, &mut journal).await?;
        let journalled = journal.spaces().filter(|space| closure.closes(space));
        let spaces = journalled.chain(closed.iter().map(|space| space.id)).collect();
        journal::replay(folder, &client, &spaces, Reach::Closed).await?;
        super::stranded::sign_afresh(folder, &client, &survey).await?;
        let map = begin_era(folder, &client, &survey).await?;
        let request = AdminRequest::Open(closure.losses().collect());
        let mut is_open = false;
        for (node, reply) in ask_each(&client, map.nodes.iter(), &request).await {
            match reply {
                Ok(AdminReply::Status(status)) if status.closure.is_empty() => is_open = true,
                Ok(AdminReply::Refused(why)) => bail!("node {} stays closed: {why}", node.index),
                Ok(_) => bail!("more has been closed meanwhile; look at `instep cluster status`, and run this again"),
                Err(_) => note(format_args!("Node {} does not answer. It opens when it meets the others.", node.index)),
            }
        }
        ensure!(is_open, "nothing was opened: no node answers");
        for space in &closed {
            note(format_args!("opened {}", space.label()));
        }
        for (key, _) in backup_keys.iter().filter(|(_, is_revoked)| !is_revoked) {
            note(format_args!("The backup key {key} is valid. If it was revoked since the backup, revoke it again."));
        }
        for node in map.nodes.iter().filter(|node| Retirement::of(folder, node.index).is_some()) {
            note(format_args!("Node {} had been removed, and the restore has brought it back.", node.index));
        }
    }
    Journal::accept_copies(&folder.0)?;
    handing::make_due(&folder.0, Scope::AllFiles);
    unfinished::forget(folder)?;
    rollbacks::forget(folder)?;
    Ok(writeln!(io::stdout(), "the cluster is open to devices; spaces that were closed: {}", closed.len())?)
}

/// A closed space may have lost a deletion long before it closed, and have taken writes since.
async fn spare_what_is_newer(
    folder: &ClusterFolder,
    client: &Client,
    survey: &Survey,
    journal: &mut Journal,
) -> Result<()> {
    let closure = survey.closure();
    let present = journal::memberships(client, journal.spaces().filter(|space| closure.closes(space))).await?;
    let timelines = timelines::read(folder, client, survey, journal, &BTreeMap::new(), &present).await?;
    timelines::ensure_no_deleted_space_is_alive(&timelines, folder, journal).context("nothing was opened")?;
    Ok(Journal::remove(&folder.0, &timelines::take_outlived_cutoffs(&timelines, journal))?)
}

/// A machine that was given only the key and the cluster file would repeat nothing, in silence.
fn ensure_journal(folder: &ClusterFolder, journal: &Journal, survey: &Survey) -> Result<()> {
    if survey.closure().is_empty() {
        return Ok(());
    }
    ensure!(
        !Journal::is_from_copies(&folder.0)?,
        "nothing was opened: {} has no journal of its own, only the copies from the restore's sources, and a newer copy may \
         have been deleted. Repeat by hand whatever was revoked or deleted after the dates that the restore has shown, and \
         give --accept-loss",
        folder.0.display()
    );
    ensure!(
        !Journal::is_missing(&folder.0, journal)?,
        "nothing was opened: {} has no journal, so no revocation or deletion can be repeated; copy journal/ from the folder \
         in which those were made. If it is lost, or none has been made, repeat them by hand, and give --accept-loss",
        folder.0.display()
    );
    Ok(())
}

/// Disks that were rolled back close nothing. What such spaces have lost of the journal is repeated once it has been shown.
async fn repeat_in_open_spaces(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<()> {
    let audit = Audit::new(folder, client, survey)?;
    let findings = audit.look().await;
    let shown = ShownLosses::read(folder);
    ShownLosses::keep(folder, &findings.losses);
    let new = findings.losses.iter().filter(|loss| !loss.gap.intent.is_limit() && !shown.has(loss));
    let new = String::from_iter(new.map(|loss| format!("\n  {}", loss.advice)));
    ensure!(new.is_empty(), "nothing was opened, since this had not been shown:{new}");
    for failure in findings.failures {
        note(format_args!("warning: {failure}"));
    }
    for loss in findings.losses {
        if loss.gap.intent == Intent::DeleteSpace {
            note(format_args!("warning: {}", loss.advice));
        } else {
            audit.repeat(loss).await?;
        }
    }
    Ok(())
}

fn ensure_all_is_restored(folder: &ClusterFolder, survey: &Survey) -> Result<()> {
    if let Some(left) = unfinished::left_to_do(folder, survey)? {
        bail!(
            "nothing was opened: {left}; run `instep cluster restore`, or give --accept-loss to go on with what the \
             cluster has"
        );
    }
    Ok(())
}

/// Nodes that were added after the backups know nothing of the restore. Cut off from it, they go on saving under their
/// own map, and the opened cluster would lack what they confirm.
fn ensure_no_stray_node(folder: &ClusterFolder, map: &ClusterMap) -> Result<()> {
    let mut known = numbers_in(folder)?;
    known.extend(read_cluster(&folder.cluster_file())?.nodes.iter().map(|node| node.index));
    let is_stray = |index: &NodeIndex| map.node(*index).is_none() && Retirement::of(folder, *index).is_none();
    let strays = Vec::from_iter(known.into_iter().filter(is_stray));
    ensure!(
        strays.is_empty(),
        "nothing was opened: this folder knows nodes {strays:?}, which are neither in the map nor retired. If they were \
         added after the backups and still run, they save apart from the cluster. Let them reach the other nodes, or \
         switch them off and run `instep cluster remove-node` for each. Or stop all nodes, and use `instep cluster rebuild`"
    );
    Ok(())
}

/// The new nodes of a rebuilt cluster tell the old ones to leave, but may be unable to reach some that this machine can.
async fn ensure_old_nodes_have_left(client: &Client, map: &ClusterMap) -> Result<()> {
    for (node, reply) in ask_each(client, map.superseded.iter(), &AdminRequest::Status).await {
        let goes_on = match reply {
            Ok(AdminReply::Status(status)) => !status.removed,
            Ok(_) | Err(ClientError::Link(LinkError::Version(_))) => true,
            Err(_) => false,
        };
        ensure!(
            !goes_on,
            "nothing was opened: node {} from before the rebuild still runs at {}, and has not heard of it. Two such nodes \
             save apart from the cluster. Stop it, and run `instep cluster restore` with its folder",
            node.index,
            node.address
        );
    }
    Ok(())
}

/// A node is replaced if its key has leaked, and that key reads all that is saved while the map has it.
fn ensure_no_replaced_key(folder: &ClusterFolder, map: &ClusterMap) -> Result<()> {
    for NodeInfo { index, .. } in &map.nodes {
        let how = match Retirement::of(folder, *index) {
            Some(Retirement::Replaced | Retirement::Lost) => "replaced",
            Some(Retirement::Unstated) => "replaced or removed",
            Some(Retirement::Removed) | None => continue,
        };
        bail!(
            "nothing was opened: node {index} had been {how}, and the restore has put its key in the map again. Stop \
             all nodes, run `instep cluster rebuild`, and restore from their folders. If that key cannot have leaked, you can \
             instead stop that node and replace it with --accept-loss, or delete {}",
            Retirement::mark(folder, *index).display()
        );
    }
    Ok(())
}

/// A folder from before a change of map may have the only copy of a space that has moved.
fn ensure_no_space_is_left_behind(survey: &Survey) -> Result<()> {
    let (closure, mut kept) = (survey.closure(), survey.kept_spaces());
    kept.retain(|_, spaces| spaces.iter().any(|space| closure.closes(space)));
    ensure!(
        kept.is_empty(),
        "nothing was opened: the folders of nodes {:?} have spaces that have moved since their backups, and the owners \
         may lack those. Stop all nodes, run `instep cluster rebuild`, and then `instep cluster restore` with their \
         folders. If those have been restored from already, or are not needed, give --accept-loss",
        Vec::from_iter(kept.keys())
    );
    Ok(())
}

/// A survey that shows every closed space.
pub async fn settled(client: &Client) -> Result<Survey> {
    let survey = survey_until(client, Depth::Spaces, |survey| why_unsettled(survey).is_none()).await;
    match why_unsettled(&survey) {
        None => Ok(survey),
        Some(why) => bail!("nothing was opened: {why}"),
    }
}

/// A survey that some node has answered. A restore follows straight on the start of its nodes.
pub async fn started(client: &Client) -> Result<Survey> {
    let survey = survey_until(client, Depth::Nodes, |survey| survey.require_newest().is_ok()).await;
    survey.require_newest()?;
    Ok(survey)
}

/// The first survey that will do, or the last one once [`SETTLING`] has passed.
pub async fn survey_until(client: &Client, depth: Depth, will_do: impl Fn(&Survey) -> bool) -> Survey {
    let waiting = Stopwatch::start();
    loop {
        let survey = Survey::take(client, depth).await;
        if will_do(&survey) || waiting.elapsed() >= SETTLING {
            return survey;
        }
        tokio::time::sleep(LOOK_EVERY).await;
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
    } else if survey.is_changing() {
        Some("the map is still changing".into())
    } else {
        let space = survey.closed_spaces().find(|space| !space.can_be_checked())?;
        Some(format!("{} cannot be checked until two of nodes {:?} serve it", space.label(), space.owners))
    }
}

/// Moves the cluster past every map that the backups may have missed, before any device saves in it again.
async fn begin_era(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<ClusterMap> {
    let known = read_cluster(&folder.cluster_file())?.version;
    let map = survey.require_newest()?.begin_era(&read_key(&folder.admin_key())?, known, era_clock())?;
    propose(client, survey, &map, &AdminRequest::Propose(map.clone())).await?;
    watch(client, &map, &[], false).await?;
    let is_in_force = Survey::take(client, Depth::Nodes).await.in_force() == Some(&map);
    ensure!(is_in_force, "nothing was opened: the map was being changed at the same time; run this again");
    write_cluster(&folder.cluster_file(), &map)?;
    Ok(map)
}
