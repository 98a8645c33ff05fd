//! `instep cluster repair`: keeps the cluster and its journal in step, and takes out the nodes that have long been of no use, so that
//! spares or the other nodes make new copies of their spaces.
//!
//! It runs unattended, so it does only what cannot make matters worse, and fails if it leaves anything to an operator.

mod ailments;
mod copies;
mod failed_spares;
mod limits;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use instep_model::NodeIndex;
use instep_net::{Client, ClusterFolder, clock_ms, read_key};
use instep_node::Timer;

use self::limits::{Limits, Sizes};
use super::open::survey_until;
use super::proposing::steady_map;
use super::request::{Replacement, Reshape};
use super::safeguards::{ensure_no_loss, ensure_spare, once_sized};
use super::{Folder, Waiting, admin_client, backup_keys, leavers, notes, reshape, rollbacks, spares, timer_runs};
use crate::operate::journal::{
    audit::{self, Audit},
    deletions,
};
use crate::operate::survey::{Depth, Survey, Unanswered};
use crate::output::{note, print};

#[derive(Args)]
pub struct Repair {
    #[command(flatten)]
    folder: Folder,
    /// How long a node must have been missed by all its peers, or of no use and no better at each run
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    after: Duration,
    #[command(flatten)]
    waiting: Waiting,
}

/// What came of looking for dead nodes.
enum Removal {
    NoneDue,
    MapIsChanging,
    Begun,
}

pub async fn run(Repair { folder, after, waiting }: Repair) -> Result<()> {
    let folder = &folder.files();
    timer_runs::report(folder, Timer::Repair, repair(folder, after, waiting).await).await
}

async fn repair(folder: &ClusterFolder, after: Duration, waiting: Waiting) -> Result<()> {
    let client = admin_client(folder)?;
    // No job's failure stops another.
    let kept = keep_journal(folder, &client).await;
    let removal = remove_dead_nodes(folder, after, waiting).await;
    let verdict = match removal {
        Ok(removal) => judge_copies(folder, removal).await,
        Err(error) => Err(error),
    };
    if let (Err(error), Err(_)) = (&kept, &verdict) {
        note(format_args!("error: {error:#}"));
    }
    let verdict = verdict?;
    kept?;
    verdict.map_or(Ok(()), print)
}

/// What is left to say, if all is as well as a repair can make it.
async fn judge_copies(folder: &ClusterFolder, removal: Removal) -> Result<Option<String>> {
    let client = &admin_client(folder)?;
    let absence = copies::ensure_none_ails(folder, client).await?;
    let line =
        |(spare, room): (spares::Spare, Result<u64, String>)| Some(format!("\n  {}: {}", spare.address, room.err()?));
    let absent = String::from_iter(spares::roll_call(folder, client).await?.into_iter().filter_map(line));
    ensure!(absent.is_empty(), "some spares do not stand by; start them, or use `instep cluster spare remove`{absent}");
    Ok(match (removal, absence) {
        (Removal::Begun, _) => None,
        (Removal::MapIsChanging, _) => Some("nothing was repaired: the map is being changed".into()),
        (Removal::NoneDue, Some(absence)) => Some(format!("nothing was repaired yet: {absence}")),
        (Removal::NoneDue, None) => Some("nothing to repair".into()),
    })
}

async fn keep_journal(folder: &ClusterFolder, client: &Client) -> Result<()> {
    // A space stops saving for a moment when its map changes.
    let survey = survey_until(client, Depth::Spaces, |survey| audit::left_out(survey).is_empty()).await;
    let left_out = audit::left_out(&survey);
    let findings = Audit::new(folder, client, &survey)?.mend().await?;
    backup_keys::keep_in_step(folder, client, &survey).await?;
    let doubts = deletions::settle(folder, client).await?;
    let rollback = rollbacks::find(folder, client, &survey).await?;
    let left = String::from_iter(
        rollback.iter().chain(findings.lines()).chain(&left_out).chain(&doubts).map(|line| format!("\n  {line}")),
    );
    ensure!(left.is_empty(), "the cluster and its journal may differ:{left}");
    Ok(())
}

async fn remove_dead_nodes(folder: &ClusterFolder, after: Duration, waiting: Waiting) -> Result<Removal> {
    let client = admin_client(folder)?;
    let survey = Survey::take(&client, Depth::Spaces).await;
    leavers::review(folder, &survey);
    spares::call_up(folder, &client, &survey).await?;
    let mut silent = survey.silent_in(survey.require_newest()?);
    ensure!(
        !survey.is_guess(),
        "nothing was repaired: only empty nodes answer, and they cannot tell which others are dead"
    );
    // Such a one has just been called up.
    let is_starting = |node: &NodeIndex| matches!(survey.nodes.get(node), Some((_, Err(Unanswered::StandingBy))));
    let (mut dead, recent): (Vec<_>, Vec<_>) =
        silent.iter().partition(|node| absence(&survey, **node) >= after && !is_starting(node));
    if !recent.is_empty() {
        note(format_args!("Nodes {recent:?} have been missed for less than {}.", humantime::format_duration(after)));
    }
    let Ok(map) = steady_map(&survey) else {
        failed_spares::withdraw_if_any(folder, &survey, after).await?;
        ensure_change_repairs(&survey, &dead, after)?;
        return Ok(Removal::MapIsChanging);
    };
    let spaces = survey.spaces();
    let ailing = ailments::review(folder, &survey, &spaces, after, clock_ms())?;
    for (&node, &length) in ailing.iter().filter(|(node, _)| !is_starting(node)) {
        let is_cut_off = (after.max(Duration::from_secs(1))..Duration::MAX).contains(&absence(&survey, node));
        if (is_cut_off || length >= Some(after)) && !dead.contains(&node) {
            dead.push(node);
            silent.insert(node);
        }
    }
    if dead.is_empty() {
        return Ok(Removal::NoneDue);
    }
    ensure!(
        survey.closure().is_empty(),
        "nothing was repaired: spaces are closed, and nodes {dead:?} may have what they lack"
    );
    ensure!(
        !client.map().succeeds(map),
        "nothing was repaired: the cluster file has a change that was not proposed yet; finish that, or run `instep cluster abort`"
    );
    let sizes_file = folder.0.join(Sizes::FILE);
    let limits = Limits {
        map,
        admin: &read_key(&folder.admin_key())?,
        silent: &silent,
        usage: &once_sized(&client).await?.usage(),
        full_size: notes::read::<Sizes>(&sizes_file)?.full_size(map.nodes.len()),
    };
    let may_go = |node: NodeIndex| ensure_no_loss(&survey, node);
    let has_failing_co_owners =
        |node: &mut NodeIndex| ailing.contains_key(node) && !ailments::has_working_co_owners(&spaces, *node);
    let needed = Vec::from_iter(dead.extract_if(.., has_failing_co_owners));
    let roll = spares::roll_call(folder, &client).await?;
    let standing_by = Vec::from_iter(roll.into_iter().filter_map(|(it, room)| Some((it, room.ok()?))));
    let replaceable = Vec::from_iter(dead.iter().copied().filter(|node| may_go(*node).is_ok()));
    // With a spare at hand, it is not the limits that keep such a node.
    let is_held = |node: &mut NodeIndex| !standing_by.is_empty() && !replaceable.contains(node);
    let held = Vec::from_iter(dead.extract_if(.., is_held));
    let heirs = limits.match_spares(&replaceable, standing_by);
    dead.retain(|node| heirs.iter().all(|(index, _)| index != node));
    let (leavers, mut left) = limits.choose(&dead, may_go);
    left.extend((!needed.is_empty()).then(|| ("their co-owners lack working copies too".into(), needed)));
    left.extend(held.into_iter().filter_map(|node| Some((may_go(node).err()?.to_string(), vec![node]))));
    if !heirs.is_empty() {
        for (index, spare) in &heirs {
            note(format_args!("Replacing node {index} with the spare at {}.", spare.address));
        }
        left.extend((!leavers.is_empty()).then(|| ("the next run removes them".into(), leavers)));
        failed_spares::note_heirs(folder, &heirs)?;
        let replacements = heirs.iter().map(|(index, spare)| Replacement { index: *index, place: Some(spare.place()) });
        let replacing = reshape::run(folder, Reshape::Replace(replacements.collect()), false, !waiting.no_wait);
        failed_spares::watch_over(replacing, folder, &client, after).await?;
    } else if !leavers.is_empty() {
        note(format_args!("Removing nodes {leavers:?}."));
        notes::write(&sizes_file, &Sizes { full: limits.full_size, repaired: map.nodes.len() - leavers.len() })?;
        reshape::run(folder, Reshape::Remove(leavers), false, !waiting.no_wait).await?;
    }
    let line = |(why, nodes)| format!("\n  nodes {nodes:?}: {why}");
    let left = String::from_iter(left.into_iter().map(line));
    ensure!(
        left.is_empty(),
        "some dead nodes are left, or nodes of no use; start or mend them, name a spare, or use `instep cluster replace-node`{left}"
    );
    Ok(Removal::Begun)
}

/// Fails unless the change that is proposed or under way takes out all the `dead`, and nothing keeps it from doing so.
fn ensure_change_repairs(survey: &Survey, dead: &[NodeIndex], after: Duration) -> Result<()> {
    let proposals = survey.proposals();
    let stays = |node: &&NodeIndex| proposals.is_empty() || proposals.iter().any(|map| map.node(**node).is_some());
    let left = Vec::from_iter(dead.iter().filter(stays));
    ensure!(
        left.is_empty(),
        "nothing was repaired: nodes {left:?} are dead, and the change of the map that is under way may be waiting for them; \
         start them, or withdraw it with `instep cluster abort`"
    );
    let mut leaving = survey.in_force().map(|map| survey.silent_in(map)).unwrap_or_default();
    // Past the fence, a leaver is in no map.
    leaving.extend(survey.answers().flat_map(|answer| &answer.status.waits).map(|wait| wait.peer));
    leaving.retain(|node| survey.answer(*node).is_none() && absence(survey, *node) >= after);
    let changes = survey.answers().filter_map(|answer| answer.status.transition.as_ref());
    let is_ailing = |node: &&NodeIndex| {
        let status = survey.answer(**node).map(|answer| &answer.status);
        status.is_some_and(|it| {
            it.storage_full || it.lacks_room || it.peers.iter().all(|peer| peer.absent_s > after.as_secs())
        })
    };
    let ailing = BTreeSet::from_iter(changes.flat_map(|it| it.waiting_for.iter().chain(&it.unfit)).filter(is_ailing));
    for node in leaving {
        let state = format!("the removal of node {node}, which is dead, is held up");
        ensure!(ailing.is_empty(), "{state}: nodes {ailing:?} are cut off, or lack disk space");
        ensure_spare(survey, node).context(state)?;
    }
    Ok(())
}

/// For how long all its peers that answer have missed a node. That goes by their own timers, so no clock has to be right.
fn absence(survey: &Survey, node: NodeIndex) -> Duration {
    let members = survey.answers().filter(|answer| answer.status.confirmed && !answer.status.removed);
    let views = members.flat_map(|answer| &answer.status.peers).filter(|peer| peer.index == node);
    // A node that has no peer left is never removed, but the operator has to hear of it.
    views.map(|peer| Duration::from_secs(peer.absent_s)).min().unwrap_or(Duration::MAX)
}
