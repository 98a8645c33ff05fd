//! `instep cluster status`: every node's state, the spaces that cannot save, and those that lack a copy.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use indicatif::HumanBytes;
use instep_model::{NodeIndex, SpaceId};
use instep_net::{ClusterFolder, Stopwatch};
use instep_node::Lack;
use serde::Serialize;

use super::backup_status::BackupStatus;
use super::devices::RESTORE_THEM;
use super::listing::{Listing, ShownLosses};
use super::{Folder, admin_client, leavers, lost_payloads::Accepted, open::why_unsettled};
use crate::operate::journal::audit::{Audit, Findings};
use crate::operate::journal::deletions;
use crate::operate::survey::{Depth, Health, NodeRow, ReportedLoss, SiteRow, SpaceSummary, Survey, ZoneRow};
use crate::output::count;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The table lists this many spaces of each kind, but for the closed ones; JSON has all.
const LISTED_SPACES: usize = 20;
/// A cluster with more nodes is shown by its zones, and by so many of the nodes that need attention.
const LISTED_NODES: usize = 30;

#[derive(Args)]
pub struct Show {
    #[command(flatten)]
    folder: Folder,
    /// Wait this long for the cluster to be healthy, and fail if it is not (0 checks once). It fails as soon as all
    /// that is left to do is `instep cluster open`
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    /// Stop counting the large payloads that no owner has now against the cluster's health. That is kept in the
    /// folder, and a device can still bring them back
    #[arg(long)]
    accept_lost_payloads: bool,
    /// List every node, even in a cluster of over 30
    #[arg(long)]
    all: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    health: Health,
    /// Those with large payloads that no owner has, whether or not that has been accepted.
    spaces_with_lost_payloads: Vec<SpaceSummary>,
    /// Those in which an interrupted `cluster expire` has left a seal.
    spaces_with_seals: Vec<SpaceSummary>,
    /// Those in which devices have passed on changes of former writers.
    spaces_with_passed_on_work: Vec<SpaceSummary>,
    /// The closed spaces whose members can be checked now, and those whose owners have yet to recover.
    closed_spaces: Vec<SpaceSummary>,
    closed_spaces_recovering: Vec<SpaceSummary>,
    /// Why these may not be all, so that `cluster open` refuses.
    cannot_open: Option<String>,
    /// By node, the spaces that its folder has from a backup, and that their owners may lack.
    kept_spaces: BTreeMap<NodeIndex, Vec<SpaceId>>,
    /// The deletions that are in doubt, and what open spaces have lost of the journal, in words.
    journal: Vec<String>,
    /// `None` if no node has heard of a backup.
    backup: Option<BackupStatus>,
    /// What devices say that restores have lost. It does not count against health, since any member can say anything.
    reported_losses: Vec<ReportedLoss>,
    /// The boxes of sites. They do not count against health either: a van's is often away.
    sites: Vec<SiteRow>,
}

pub async fn run(show: Show) -> Result<()> {
    let patience = Duration::from_secs(show.wait.unwrap_or(0).into());
    let waiting = Stopwatch::start();
    let look = async || {
        let files = show.folder.files();
        let (survey, mut accepted) =
            (Survey::take(&admin_client(&files)?, Depth::Spaces).await, Accepted::read(&files)?);
        if show.accept_lost_payloads {
            accepted.add(&survey.spaces())?;
        }
        Report::of(&survey, &accepted).map(|report| (report, survey))
    };
    let (mut report, survey) = loop {
        // The folder is read afresh, because `cluster up` may still be writing it.
        let report = look().await;
        if report.as_ref().is_ok_and(|(report, _)| report.health.is_sound) || waiting.elapsed() >= patience {
            break report?;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    };
    let folder = show.folder.files();
    let findings = compare_with_journal(&folder, &survey, &report.health).await;
    let findings =
        findings.unwrap_or_else(|error| Findings { losses: Vec::new(), failures: vec![format!("{error:#}")] });
    report.journal = findings.lines().cloned().collect();
    if !report.journal.is_empty() {
        report.health.is_sound = false;
        report.health.healthy = false;
    }
    let client = admin_client(&folder)?;
    report.reported_losses = ReportedLoss::list(&client, &survey).await;
    report.backup = BackupStatus::of(&client, &survey).await;
    if show.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?;
    } else {
        report.print(&mut io::stdout().lock(), show.all)?;
    }
    Listing::of(&survey).keep(&folder);
    leavers::review(&folder, &survey);
    ShownLosses::keep(&folder, &findings.losses);
    if let (Some(first), Some(_)) = (report.journal.first(), show.wait) {
        bail!("the cluster is not healthy: {first}");
    }
    let cause = if report.health.closed { ": spaces are closed to devices until `instep cluster open`" } else { "" };
    ensure!(report.health.healthy || show.wait.is_none(), "the cluster is not healthy{cause}");
    Ok(())
}

/// The spaces are asked only if all else is sound, since some could otherwise keep the operator waiting.
async fn compare_with_journal(folder: &ClusterFolder, survey: &Survey, health: &Health) -> Result<Findings> {
    let mut findings = Findings::default();
    if health.is_sound {
        findings = Audit::new(folder, &admin_client(folder)?, survey)?.look().await;
    }
    findings.failures.extend(deletions::in_doubt(folder)?);
    Ok(findings)
}

impl Report {
    fn of(survey: &Survey, accepted: &Accepted) -> Result<Self> {
        let mut spaces = survey.spaces();
        let spaces_with_lost_payloads = spaces.iter().filter(|space| space.lost_payloads > 0).cloned().collect();
        for space in &mut spaces {
            accepted.excuse(space);
        }
        let health = Health::of(survey, &spaces)?;
        let (closed_spaces, closed_spaces_recovering) = survey.closed_spaces().partition(SpaceSummary::can_be_checked);
        Ok(Self {
            cannot_open: why_unsettled(survey).filter(|_| health.closed),
            health,
            spaces_with_lost_payloads,
            spaces_with_seals: spaces.iter().filter(|space| !space.sealed_types.is_empty()).cloned().collect(),
            spaces_with_passed_on_work: spaces.iter().filter(|space| !space.passed_on.is_empty()).cloned().collect(),
            closed_spaces,
            closed_spaces_recovering,
            kept_spaces: survey.kept_spaces(),
            journal: Vec::new(),
            backup: None,
            reported_losses: Vec::new(),
            sites: SiteRow::list(survey),
        })
    }

    fn print(&self, out: &mut impl Write, all: bool) -> io::Result<()> {
        let health = &self.health;
        print_nodes(out, health, all)?;
        let moving = health.moving_to_version.map(|version| format!(", moving to {version}")).unwrap_or_default();
        let verdict = match health.is_sound {
            true if !health.closed => "healthy",
            true => "closed to devices",
            false => "not healthy",
        };
        let unavailable = match health.spaces_unavailable.len() {
            0 => String::new(),
            count => format!(", unable to save: {count}"),
        };
        writeln!(
            out,
            "{verdict}: map version {}{moving}; spaces: {}{unavailable}, lacking a copy: {}",
            health.map_version,
            health.spaces,
            health.spaces_degraded().count()
        )?;
        let slow = health.nodes.iter().flat_map(|node| node.slowness.iter().map(|words| (node.index, words)));
        for (index, words) in slow.take(LISTED_NODES) {
            writeln!(out, "  Node {index} {words}.")?;
        }
        if let Some(first) = health.groups_down.first() {
            let groups = count(health.groups_down.len() as u64, "group");
            writeln!(
                out,
                "  In {groups}, such as nodes {first:?}, all owners are down. Their spaces cannot save, and are not counted."
            )?;
        }
        list(out, &health.spaces_unavailable, |space| format!("cannot save, and {}", describe_copies(space)))?;
        list(out, health.spaces_degraded(), describe_copies)?;
        list(out, &self.spaces_with_lost_payloads, |space| format!("has lost {} large payloads", space.lost_payloads))?;
        if health
            .spaces_lacking_a_copy
            .iter()
            .flat_map(|space| space.lacks.values())
            .any(|lack| *lack == Lack::LostPayloads)
        {
            writeln!(
                out,
                "  If no device has them any more, --accept-lost-payloads stops counting them against health."
            )?;
        }
        list(out, &self.spaces_with_seals, |space| {
            format!(
                "takes no writes to old objects of {:?} until the next `instep cluster expire`",
                Vec::from_iter(&space.sealed_types)
            )
        })?;
        list(out, &self.spaces_with_passed_on_work, |space| {
            let counts = Vec::from_iter(space.passed_on.iter().map(|(sender, count)| format!("{count} from {sender}")));
            format!("has taken changes of former writers on the word of other devices: {}", counts.join(", "))
        })?;
        if health.may_miss_spaces {
            writeln!(out, "  A space whose owners are all down is not counted.")?;
        }
        for line in &self.journal {
            writeln!(out, "  {line}")?;
        }
        if let Some(backup) = &self.backup {
            writeln!(out, "{backup}")?;
        }
        super::sites::print(out, &self.sites)?;
        print_reported_losses(out, &self.reported_losses)?;
        if health.closed {
            writeln!(
                out,
                "\nTwo or more nodes were restored or have lost data together. These spaces admit no device:"
            )?;
            // `open` takes each of them as seen.
            for space in &self.closed_spaces {
                writeln!(out, "  {} has {} objects", space.label(), space.objects)?;
            }
            list(out, &self.closed_spaces_recovering, |_| "cannot be checked until its owners have recovered".into())?;
            if let Some(why) = &self.cannot_open {
                writeln!(out, "There may be more, and none can be opened yet: {why}.")?;
            }
            writeln!(
                out,
                "A device that was revoked after the backup is a member again. Check each space with\n\
                 `instep space members`, repeat the revocations and grants, and then run `instep cluster open`."
            )?;
        }
        for (node, spaces) in &self.kept_spaces {
            writeln!(
                out,
                "\nNode {node} keeps {} spaces from a backup that their owners may lack. Stop it, run\n\
                 `instep cluster restore` with its folder, and start it on an empty one.",
                spaces.len()
            )?;
        }
        Ok(())
    }
}

fn print_reported_losses(out: &mut impl Write, losses: &[ReportedLoss]) -> io::Result<()> {
    if losses.is_empty() {
        return Ok(());
    }
    writeln!(out, "\nWhen they were last connected, devices reported that a restore has lost saved work:")?;
    let mut lines = Vec::new();
    for ReportedLoss { id, name, lost_objects, refused_after_restore } in losses {
        let space = name.as_ref().map_or(id.to_string(), |name| format!("{name:?}"));
        if *lost_objects > 0 {
            lines.push(format!(
                "{space} lacks all or part of {} that devices knew only as stubs",
                count(*lost_objects, "object")
            ));
        }
        for (device, changes) in refused_after_restore {
            lines.push(format!("{space} has refused {} that {device} still holds", count(*changes, "saved change")));
        }
    }
    for line in lines.iter().take(LISTED_SPACES) {
        writeln!(out, "  {line}")?;
    }
    if let more @ 1.. = lines.len().saturating_sub(LISTED_SPACES) {
        writeln!(out, "  and {more} more; --json lists all")?;
    }
    if losses.iter().any(|loss| !loss.refused_after_restore.is_empty()) {
        writeln!(out, "`instep cluster devices` has the labels of those devices. {RESTORE_THEM}")?;
    }
    Ok(())
}

fn print_nodes(out: &mut impl Write, health: &Health, all: bool) -> io::Result<()> {
    let number = |value: Option<u64>| value.map_or("-".into(), |value| value.to_string());
    let bytes = |value: Option<u64>| value.map_or("-".into(), |value| HumanBytes(value).to_string());
    let named = |zone: &str| if zone.is_empty() { "-".into() } else { zone.to_owned() };
    let mut table = tabwriter::TabWriter::new(out);
    let mut nodes = Vec::from_iter(&health.nodes);
    if nodes.len() > LISTED_NODES {
        writeln!(table, "ZONE\tNODES\tUP\tREADY\tDEVICES\tDISK\tLEAST FREE")?;
        for row @ ZoneRow { nodes, up, ready, devices, .. } in &health.zones {
            let (zone, disk, free) = (named(&row.zone), HumanBytes(row.disk_bytes), bytes(row.least_free_bytes));
            writeln!(table, "{zone}\t{nodes}\t{up}\t{ready}\t{devices}\t{disk}\t{free}")?;
        }
        writeln!(table)?;
        if !all {
            // The table above says all there is to say of a zone that is down.
            let is_in_dead_zone = |node: &NodeRow| health.zones.iter().any(|it| it.zone == node.zone && it.up == 0);
            nodes.retain(|node| node.needs_attention && (node.zone.is_empty() || !is_in_dead_zone(node)));
            nodes.sort_by_key(|node| (node.is_sound(), node.up));
            nodes.truncate(LISTED_NODES);
        }
    }
    if !nodes.is_empty() {
        writeln!(table, "NODE\tADDRESS\tZONE\tSPACES\tDEVICES\tDISK\tFREE\tBEHIND\tSTATE")?;
    }
    for node @ NodeRow { index, address, state, .. } in &nodes {
        let (zone, spaces, devices) = (named(&node.zone), number(node.spaces), number(node.devices));
        let [disk, free, behind] = [node.disk_bytes, node.disk_free_bytes, node.behind_bytes].map(bytes);
        writeln!(table, "{index}\t{address}\t{zone}\t{spaces}\t{devices}\t{disk}\t{free}\t{behind}\t{state}")?;
    }
    if nodes.len() < health.nodes.len() {
        let troubled = health.nodes.iter().filter(|node| node.needs_attention).count();
        writeln!(table, "Nodes that need attention: {troubled} of {}. --all lists every node.", health.nodes.len())?;
    }
    writeln!(table)?;
    table.flush()
}

fn describe_copies(space: &SpaceSummary) -> String {
    if space.missing_on.is_empty() {
        return format!("is on nodes {:?}", space.owners);
    }
    let why = space.lacks.iter().map(|(node, lack)| format!("; node {node} {}", describe(*lack)));
    format!("has no current copy on nodes {:?}{}", space.missing_on, why.collect::<String>())
}

pub(super) fn describe(lack: Lack) -> &'static str {
    match lack {
        Lack::Content => "has the heads, and is fetching their content",
        Lack::Confirmation => "has yet to catch up with its co-owners",
        Lack::Changes => "is behind, or hears from no co-owner",
        Lack::Payloads => "is fetching large payloads",
        Lack::Storage => "cannot store large payloads",
        Lack::Disk => "has a disk that is full, failing or stalled",
        Lack::Unknown => "lacks something that only a newer instep can name",
        Lack::Room => "has no room for large payloads",
        Lack::LostPayloads => "lacks large payloads that no owner has, until a device brings them",
    }
}

fn list<'a>(
    out: &mut impl Write,
    spaces: impl IntoIterator<Item = &'a SpaceSummary>,
    state: impl Fn(&SpaceSummary) -> String,
) -> io::Result<()> {
    let mut spaces = spaces.into_iter();
    for space in spaces.by_ref().take(LISTED_SPACES) {
        writeln!(out, "  {} {}", space.label(), state(space))?;
    }
    match spaces.count() {
        0 => Ok(()),
        more => writeln!(out, "  and {more} more; --json lists all"),
    }
}
