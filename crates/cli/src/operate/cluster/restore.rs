//! `instep cluster restore`: adds the changes of backups, and of stopped nodes' folders, to a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_backup::{Intent, Journal, Plan, Restored, Source};
use instep_disk::ShadowDisk;
use instep_model::{Deletion, DeviceId, Members, SpaceId};
use instep_net::{Client, ClusterFolder};
use instep_wire::Record;

use super::listing::Listing;
use super::open::{settled, started};
use super::unfinished::Undertaking;
use super::{Folder, admin_client};
use crate::exit::bad_input;
use crate::operate::connections::with_connections;
use crate::operate::journal::{self, JournalFolder, Membership, SPACES_AT_ONCE};
use crate::operate::retain::span;
use crate::operate::survey::{Depth, Survey};
use crate::output::{count, is_answered_yes, note, print, spinner};

/// So many objects are named of those that are incomplete.
const OBJECTS_NAMED: usize = 20;

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    folder: Folder,
    /// Backups, and data folders of stopped nodes. They are only read
    #[arg(value_name = "SOURCE", required = true)]
    sources: Vec<PathBuf>,
    /// Restore only this space, given by its name or id; repeatable
    #[arg(long = "space", value_name = "SPACE")]
    spaces: Vec<String>,
    /// Leave out the backups' runs after this time in UTC, such as "2027-03-01 14:00:00"
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

fn parse_time(text: &str) -> Result<u64> {
    Ok(humantime::parse_rfc3339_weak(text)?.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?)
}

pub async fn run(restore: Restore) -> Result<()> {
    let folder = restore.folder.files();
    let client = admin_client(&folder)?;
    let journal = journal::read(&folder)?;
    let sources = restore.sources.iter().map(|path| open_source(path, client.id(), restore.until));
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let survey = started(&client).await?;
    client.go_by(survey.in_force().context("no node answers")?);

    let bar = spinner("reading the sources");
    let mut plan = Plan::read(sources, client.id()).context("cannot read the sources")?;
    drop(bar);
    let others = choose_spaces(&mut plan, &restore.spaces, client.id())?;
    let deleted = show_plan(&client, &plan, &journal).await?;
    plan.spaces.retain(|space, _| !deleted.contains(space));
    let spaces = BTreeSet::from_iter(plan.spaces.keys().copied());
    ensure!(
        !spaces.is_empty(),
        bad_input(
            "nothing was restored: a deleted space comes back only in a cluster from `cluster rebuild --separate`"
        )
    );
    if !restore.yes {
        note(format_args!(
            "This closes {} to devices, until `instep cluster open`. Go on? [y/N]",
            count(spaces.len() as u64, "space")
        ));
        ensure!(is_answered_yes()?, bad_input("nothing was restored: answer y, or give --yes"));
    }

    let undertaking = Undertaking {
        sources: restore.sources.iter().map(canonical).collect::<Result<_>>()?,
        chosen: plan.spaces.iter().map(|(id, edits)| (*id, label(*id, &members_from(*id, edits, &client)))).collect(),
        left_out: left_out(&others, &client, &journal),
    };
    undertaking.begin(&folder).await?;
    let restored = with_connections(&client, move |network| {
        let bar = spinner("restoring");
        Ok(plan.restore(network, &mut |changes| bar.set_message(count(changes, "change")))?)
    });
    let restored = restored.await.context("the restore has stopped, and can be run again")?;
    if let Some(until_ms) = restore.until {
        undo_later_deletions(&folder, &journal, &spaces, until_ms)?;
        undo_later_erasures(&folder, &client, &journal, &spaces, until_ms).await?;
    }
    journal::replay(&folder, &client, |space| spaces.contains(space)).await?;
    let survey = settled(&client).await;
    undertaking.end(&folder, &Survey::take(&client, Depth::Nodes).await.closure()).await?;
    // What was shown above counts as their listing, once two owners serve each.
    if let Ok(survey) = survey {
        Listing::of(&survey).keep_only(&spaces, &folder);
    }
    report(&restored, spaces.len())
}

fn open_source(path: &PathBuf, admin: DeviceId, until_ms: Option<u64>) -> Result<Source> {
    let name = path.display().to_string();
    ensure!(path.is_dir(), bad_input(format!("{name} is not a folder")));
    let source = Source::open(name.clone(), Arc::new(ShadowDisk::over(path)?), admin);
    let mut source = source.map_err(|error| bad_input(format!("cannot restore from {name}: {error}")))?;
    match until_ms.map(|until_ms| source.end_at(until_ms)) {
        Some(None) => return Err(bad_input(format!("{name} is a node's folder, and --until takes only backups"))),
        Some(Some(false)) => {
            note(format_args!("warning: {name} has already given up some of what was deleted after that time"))
        }
        Some(Some(true)) | None => {}
    }
    Ok(source)
}

fn canonical(source: &PathBuf) -> Result<String> {
    Ok(fs::canonicalize(source)?.display().to_string())
}

/// Takes the spaces that are not `given` out of the plan, and returns them. With none given, all stay.
fn choose_spaces(plan: &mut Plan, given: &[String], admin: DeviceId) -> Result<BTreeMap<SpaceId, Vec<Record>>> {
    let mut chosen = BTreeSet::new();
    for given in given {
        let space = given.parse().unwrap_or_else(|_| SpaceId::named(&admin, given));
        ensure!(
            plan.spaces.contains_key(&space),
            bad_input(format!("nothing was restored: no source has a space {given:?}"))
        );
        chosen.insert(space);
    }
    let others = plan.spaces.extract_if(.., |space, _| !chosen.is_empty() && !chosen.contains(space)).collect();
    ensure!(!plan.spaces.is_empty(), bad_input("nothing was restored: the sources have no changes"));
    Ok(others)
}

/// Those of the sources' `others` that would open empty if they were lost. A separate cluster need not have any.
fn left_out(others: &BTreeMap<SpaceId, Vec<Record>>, client: &Client, journal: &Journal) -> BTreeMap<SpaceId, String> {
    let map = client.map();
    let mut labels = BTreeMap::new();
    if map.fork.is_some() && map.superseded.is_empty() {
        return labels;
    }
    for (&space, edits) in others {
        let members = members_from(space, edits, client);
        if !members.is_deleted() && !journal.lacking(space, &members, &BTreeSet::new()).contains(&Intent::DeleteSpace) {
            labels.insert(space, label(space, &members));
        }
    }
    labels
}

fn members_from(space: SpaceId, edits: &[Record], client: &Client) -> Members {
    let mut members = Members::new(space, client.id());
    for edit in edits {
        members.apply(&edit.change);
    }
    members
}

fn label(space: SpaceId, members: &Members) -> String {
    members.name().map_or(space.to_string(), |name| format!("{name:?}"))
}

/// Shows what each space would gain, and gives those that the cluster has deleted.
async fn show_plan(client: &Client, plan: &Plan, journal: &Journal) -> Result<BTreeSet<SpaceId>> {
    let look = async |space: &SpaceId| anyhow::Ok((*space, journal::membership(client, *space).await?));
    let present: BTreeMap<_, _> =
        stream::iter(plan.spaces.keys()).map(look).buffer_unordered(SPACES_AT_ONCE).try_collect().await?;
    let mut deleted = BTreeSet::new();
    for (space, membership) in present {
        match membership {
            Some(membership) => note(describe(space, membership, plan, journal)),
            None => {
                note(format_args!("space {space} is deleted, and stays so"));
                deleted.insert(space);
            }
        }
    }
    Ok(deleted)
}

/// A node's folder may have been in other hands, so the operator sees each right and deletion that would be new.
fn describe(
    space: SpaceId,
    Membership { members: before, mut edits }: Membership,
    plan: &Plan,
    journal: &Journal,
) -> String {
    let mut members: Members = before.clone();
    let mut lines = Vec::new();
    for Record { ty, change, .. } in plan.spaces[&space].iter().filter(|it| edits.insert(it.change.id())) {
        members.apply(change);
        match Deletion::of(space, ty, change.tree(), change) {
            Some(Deletion::Space) => lines.push("deletes the space".into()),
            Some(Deletion::Cutoff { ty, .. }) => lines.push(format!("expires old objects of type {ty}")),
            Some(Deletion::Purge(_)) | None => {}
        }
    }
    for (ty, retention) in members.retentions() {
        if let Some(rule) = retention.rule().filter(|rule| Some(*rule) != before.retention(ty).rule()) {
            lines.push(format!("keeps objects of type {ty} for {}", span(rule.keep_ms)));
        }
    }
    lines.sort();
    lines.dedup();
    if let purges @ 1.. = plan.purges_in(space) {
        lines.push(format!("erases up to {}", count(purges, "object")));
    }
    let mut limits = BTreeMap::new();
    for intent in journal.lacking(space, &members, &edits) {
        if let Intent::Limit { devices, .. } = &intent {
            limits.extend(devices.iter().map(|device| (*device, intent.grant())));
        }
    }
    for (device, _) in members.iter() {
        if let Some(grant) = limits.remove(&device).unwrap_or_else(|| members.grant(&device))
            && before.grant(&device).is_none_or(|had| grant.within(&had) != grant)
        {
            lines.push(format!("grants {device} {grant}"));
        }
    }
    let title = format!("space {}", label(space, &members));
    Vec::from_iter([title].into_iter().chain(lines)).join("\n  ")
}

/// Otherwise the journal would delete again what `--until` has brought back.
fn undo_later_deletions(
    folder: &ClusterFolder,
    journal: &Journal,
    spaces: &BTreeSet<SpaceId>,
    until_ms: u64,
) -> Result<()> {
    for entry in spaces.iter().filter_map(|space| journal.0.get(space)).flatten() {
        if entry.intent == Intent::DeleteSpace && entry.time_ms > until_ms {
            JournalFolder::At(folder.0.clone()).record(entry.space, &entry.name, Intent::KeepSpace, Vec::new())?;
        }
    }
    for entries in spaces.iter().filter_map(|space| journal.0.get(space)) {
        let mut later = entries.iter().filter(|entry| entry.time_ms > until_ms);
        if let Some(entry) = later.find(|it| matches!(it.intent, Intent::Retain { .. } | Intent::CutOff { .. })) {
            let undo = Intent::KeepPeriods { until_ms };
            JournalFolder::At(folder.0.clone()).record(entry.space, &entry.name, undo, Vec::new())?;
        }
    }
    Ok(())
}

/// The same for objects. Where the cluster still has an erasure, that stands, and so stays in the journal.
async fn undo_later_erasures(
    folder: &ClusterFolder,
    client: &Client,
    journal: &Journal,
    spaces: &BTreeSet<SpaceId>,
    until_ms: u64,
) -> Result<()> {
    for &space in spaces {
        let unerased = journal::unerased(client, journal, space).await?.into_iter();
        let back = Vec::from_iter(unerased.filter(|(_, (_, time_ms))| *time_ms > until_ms).map(|(object, _)| object));
        if !back.is_empty() {
            note(format_args!("undid the erasure of {} in space {space}", count(back.len() as u64, "object")));
            let name = &journal.0[&space][0].name;
            JournalFolder::At(folder.0.clone()).record(space, name, Intent::KeepObjects(back), Vec::new())?;
        }
    }
    Ok(())
}

fn report(Restored { changes, incomplete, lacking_payloads, damage }: &Restored, spaces: usize) -> Result<()> {
    for damage in damage {
        note(format_args!("warning: {damage}"));
    }
    for (space, tree) in incomplete.iter().take(OBJECTS_NAMED) {
        note(format_args!(
            "object {tree} of space {space} has changes whose parents, or whose authors' grants, are in no source"
        ));
    }
    for key in lacking_payloads.iter().take(OBJECTS_NAMED) {
        note(format_args!("object {} of space {} has a large payload that is in no source", key.tree, key.space));
    }
    print(format_args!("restored {} of {}", count(*changes, "change"), count(spaces as u64, "space")))?;
    ensure!(
        damage.is_empty() && incomplete.is_empty() && lacking_payloads.is_empty(),
        "all that could be was restored, but the sources are damaged or incomplete: objects with changes left over: {}; \
         large payloads lacking: {}. Restore any further source, and then run `instep cluster open`",
        incomplete.len(),
        lacking_payloads.len()
    );
    note("Check the members, and then let devices in with `instep cluster open`.");
    Ok(())
}
