//! `instep cluster restore`: adds the changes of backups, and of stopped nodes' and devices' folders, to a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_backup::{DevicePlan, DeviceSource, Intent, Journal, Plan, Reach, Restored, Source};
use instep_disk::ShadowDisk;
use instep_model::{Deletion, DeviceId, Members, SpaceId};
use instep_net::{Client, ClusterFolder};
use instep_wire::Record;

use super::listing::Listing;
use super::open::{settled, started};
use super::undoing::{self, Erasure, Undoing};
use super::unfinished::Undertaking;
use super::{Folder, admin_client, timelines, unfinished};
use crate::exit::bad_input;
use crate::location::Location;
use crate::operate::connections::with_connections;
use crate::operate::journal::{self, Comparison, Membership, SPACES_AT_ONCE, memberships};
use crate::operate::retain::span;
use crate::operate::survey::{Depth, Survey};
use crate::output::{count, is_answered_yes, note, print, spinner};

/// So many objects are named of those that are incomplete.
const OBJECTS_NAMED: usize = 20;

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    folder: Folder,
    /// Backups, which may be at s3://BUCKET/PREFIX, and the folders of stopped nodes and devices. They are only read
    #[arg(value_name = "SOURCE", required = true, value_parser = Location::parser())]
    sources: Vec<Location>,
    /// Restore only this space, given by its name or id; repeatable
    #[arg(long = "space", value_name = "SPACE")]
    spaces: Vec<String>,
    /// In a separate cluster, leave out the backups' runs after this time in UTC, such as "2027-03-01 14:00:00"
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// With --until, bring back an erased object, or all of the erasure in the journal's file with this number; repeatable
    #[arg(long = "undo-erasure", value_name = "OBJECT|NUMBER", requires = "until")]
    erasures: Vec<Erasure>,
    /// From devices' folders, take this device's changes even if its present rights forbid them; repeatable
    #[arg(long = "trust-author", value_name = "DEVICE")]
    trusted: Vec<DeviceId>,
    /// Also restore the puts that a node had only logged, and whose create-only names are taken. Their objects get a conflict
    #[arg(long)]
    take_rival_puts: bool,
    /// Also restore the changes whose large payloads a backup had yet to fetch. Devices wait for those payloads
    #[arg(long)]
    without_payloads: bool,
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
    // The real cluster's devices would bring back what that undoes, and the journal must go on repeating it there.
    ensure!(
        restore.until.is_none() || client.map().fork.is_some(),
        bad_input(
            "nothing was restored: --until works only in a cluster from `instep cluster rebuild --separate`; export the \
             objects there, and import them here"
        )
    );
    let (sources, devices) = open_sources(&restore.sources, client.id(), restore.until)?;
    ensure!(
        restore.trusted.is_empty() || !devices.is_empty(),
        bad_input("nothing was restored: --trust-author is for devices' folders, and no source is one")
    );
    let survey = started(&client).await?;
    client.go_by(survey.in_force().context("no node answers")?);
    let damage_to_copies = journal::merge_copies(&folder, &client.map(), &restore.sources)?;
    let mut journal = journal::read(&folder)?;

    let bar = spinner("reading the sources");
    let id_of = |given: &String| given.parse().unwrap_or_else(|_| SpaceId::named(&client.id(), given));
    let chosen = BTreeMap::from_iter(restore.spaces.iter().map(|given| (id_of(given), given)));
    let mut plan =
        Plan::read(sources, client.id(), &chosen.keys().copied().collect()).context("cannot read the sources")?;
    drop(bar);
    if restore.without_payloads {
        plan.unfetched.clear();
    }
    plan.takes_rival_puts = restore.take_rival_puts;
    let mut device_only = BTreeSet::from_iter(devices.iter().flat_map(|device| device.spaces.iter().copied()));
    device_only.retain(|space| !plan.spaces.contains_key(space) && (chosen.is_empty() || chosen.contains_key(space)));
    plan.spaces.extend(device_only.iter().map(|space| (*space, Vec::new())));
    let others = choose_spaces(&mut plan, &chosen)?;
    let mut present = memberships(&client, plan.spaces.keys().copied()).await?;
    for (space, _) in present.extract_if(.., |space, it| device_only.contains(space) && it.members.name().is_none()) {
        note(format_args!("warning: space {space} is left out, since a device's folder cannot give its members"));
        plan.spaces.remove(&space);
    }
    ensure!(!plan.spaces.is_empty(), bad_input("nothing was restored: the cluster has none of the devices' spaces"));
    for (space, _) in plan.spaces.extract_if(.., |space, _| !present.contains_key(space)) {
        note(format_args!("space {space} is deleted, and stays so"));
    }
    let mut undoing = Undoing::default();
    if let Some(until_ms) = restore.until {
        let named = restore.erasures.iter().copied().collect();
        undoing = undoing::suppose(&client, &mut journal, &present, until_ms, &named).await?;
    }
    let timelines = timelines::read(&folder, &client, &survey, &journal, &plan.versions, &present).await?;
    timelines::ensure_no_deleted_space_is_alive(&timelines, &folder, &journal).context("nothing was restored")?;
    timelines::ensure_nothing_newer_is_deleted(&timelines, &client).await?;
    let outlived = timelines::take_outlived_cutoffs(&timelines, &mut journal);
    let names: BTreeMap<_, _> =
        present.iter().map(|(space, it)| (*space, name_after(*space, it, &plan, &client))).collect();
    show_plan(&folder, &client, &plan, &journal, present).await?;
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

    // A device has only a part of a space, so its folder ends no restore that `cluster open` waits for.
    device_only.retain(|space| plan.spaces.remove(space).is_some());
    let has_whole_spaces = !plan.spaces.is_empty();
    let undertaking = Undertaking {
        sources: plan.versions.clone(),
        chosen: plan.spaces.keys().map(|space| (*space, names[space].clone())).collect(),
        left_out: left_out(&others, &client, &journal),
        alive_ms: timelines.alive_ms(),
        judged: timelines.judged(&journal),
    };
    unfinished::close_on_owners(&client, &survey, &device_only).await?;
    timelines::close_and_look_again(&timelines, &client, &survey).await?;
    if has_whole_spaces {
        undertaking.begin(&folder, &client, &survey).await?;
    }
    Journal::record(&folder.0, &undoing.entries).context("nothing was restored: cannot write the journal")?;
    Journal::remove(&folder.0, &outlived).context("nothing was restored: cannot write the journal")?;
    let partial = partial_spaces(&plan, restore.spaces.is_empty(), &journal, &undertaking.chosen);
    let restored = with_connections(&client, move |network| {
        let bar = spinner("restoring");
        Ok(plan.restore(network, &mut |changes| bar.set_message(count(changes, "change")))?)
    });
    let mut restored = restored.await.context("the restore has stopped, and can be run again")?;
    let reach = if restored.may_have_holes() { Reach::Incomplete } else { Reach::Closed };
    restored.damage.extend(timelines::shut_out(&timelines).chain(damage_to_copies));
    journal::replay(&folder, &client, &spaces, reach).await?;
    // Only now do the nodes know each author's present rights.
    let plan = DevicePlan { sources: devices, spaces: spaces.clone(), trusted: restore.trusted.into_iter().collect() };
    let restored = restore_from_devices(&client, plan, restored).await?;
    let survey = settled(&client).await;
    if has_whole_spaces {
        undertaking.end(&folder, &client, &Survey::take(&client, Depth::Spaces).await).await?;
    }
    // What was shown above counts as their listing, once two owners serve each.
    if let Ok(survey) = survey {
        timelines::tell_ages(&timelines, &client, &survey).await;
        Listing::of(&survey).keep_only(&spaces, &folder);
    }
    report(&restored, &names, spaces.len(), &partial)?;
    undoing.ensure_objects_are_back(&client).await?;
    note("Check the members, and then let devices in with `instep cluster open`.");
    Ok(())
}

async fn restore_from_devices(client: &Client, plan: DevicePlan, mut restored: Restored) -> Result<Restored> {
    if plan.sources.is_empty() {
        return Ok(restored);
    }
    let restoring = with_connections(client, move |network| {
        let bar = spinner("restoring from devices");
        plan.restore(network, &mut restored, &mut |changes| bar.set_message(count(changes, "change")))?;
        Ok(restored)
    });
    restoring.await.context("the restore has stopped, and can be run again")
}

fn open_sources(
    locations: &[Location],
    admin: DeviceId,
    until_ms: Option<u64>,
) -> Result<(Vec<Source>, Vec<DeviceSource>)> {
    let (mut sources, mut devices) = (Vec::new(), Vec::new());
    for location in locations {
        let name = location.to_string();
        let unusable = |error| match error {
            instep_backup::Error::Bucket(_) => anyhow!("cannot restore from {name}: {error}"),
            _ => bad_input(format!("cannot restore from {name}: {error}")),
        };
        let Location::Folder(path) = location else {
            let place = location.open_to_read().with_context(|| format!("cannot restore from {name}"))?;
            sources.push(as_of(Source::open_backup(name.clone(), place, admin).map_err(unusable)?, &name, until_ms)?);
            continue;
        };
        ensure!(path.is_dir(), bad_input(format!("{name} is not a folder")));
        crate::operate::payload_folder::linked(path).context("nothing was restored")?;
        let disk = Arc::new(ShadowDisk::over(path)?);
        if DeviceSource::is_in(&*disk) {
            ensure!(
                until_ms.is_none(),
                bad_input(format!("{name} is a device's folder, and --until takes only backups"))
            );
            devices.push(DeviceSource::open(name.clone(), disk, admin).map_err(unusable)?);
        } else {
            sources.push(as_of(Source::open(name.clone(), disk, admin).map_err(unusable)?, &name, until_ms)?);
        }
    }
    Ok((sources, devices))
}

fn as_of(mut source: Source, name: &str, until_ms: Option<u64>) -> Result<Source> {
    match until_ms.map(|until_ms| source.end_at(until_ms)) {
        Some(None) => return Err(bad_input(format!("{name} is a node's folder, and --until takes only backups"))),
        Some(Some(false)) => {
            note(format_args!("warning: {name} has already given up some of what was deleted after that time"))
        }
        Some(Some(true)) | None => {}
    }
    Ok(source)
}

/// Takes the spaces that are not `chosen` out of the plan, and returns them. With none chosen, all stay.
fn choose_spaces(plan: &mut Plan, chosen: &BTreeMap<SpaceId, &String>) -> Result<BTreeMap<SpaceId, Vec<Record>>> {
    for (space, given) in chosen {
        ensure!(
            plan.spaces.contains_key(space),
            bad_input(format!("nothing was restored: no source has a space {given:?}"))
        );
    }
    let others = plan.spaces.extract_if(.., |space, _| !chosen.is_empty() && !chosen.contains_key(space)).collect();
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
        if !members.is_deleted() && !journal.deletes(space) {
            labels.insert(space, label(space, &members));
        }
    }
    labels
}

/// The labels of the wanted spaces that no source has to their ends.
fn partial_spaces(plan: &Plan, wants_all: bool, journal: &Journal, chosen: &BTreeMap<SpaceId, String>) -> Vec<String> {
    let label = |space: &SpaceId| match chosen.get(space) {
        None if wants_all && !plan.versions.contains_key(space) => Some(space.to_string()),
        label => label.cloned(),
    };
    plan.partial.iter().filter(|space| !journal.deletes(**space)).filter_map(label).collect()
}

fn members_from(space: SpaceId, edits: &[Record], client: &Client) -> Members {
    let mut members = Members::new(space, client.id());
    for edit in edits {
        members.apply(&edit.change);
    }
    members
}

/// The label that a space has once it is restored.
fn name_after(space: SpaceId, Membership { members, .. }: &Membership, plan: &Plan, client: &Client) -> String {
    match members.name() {
        Some(_) => label(space, members),
        None => label(space, &members_from(space, &plan.spaces[&space], client)),
    }
}

pub(super) fn label(space: SpaceId, members: &Members) -> String {
    members.name().map_or(space.to_string(), |name| format!("{name:?}"))
}

/// Shows what each space would gain, from the sources and from the journal.
async fn show_plan(
    folder: &ClusterFolder,
    client: &Client,
    plan: &Plan,
    journal: &Journal,
    present: BTreeMap<SpaceId, Membership>,
) -> Result<()> {
    let describe = |(space, membership)| describe(Comparison { folder, client, journal, space }, membership, plan);
    let mut descriptions = stream::iter(present).map(describe).buffered(SPACES_AT_ONCE);
    while let Some(description) = descriptions.try_next().await? {
        note(description);
    }
    Ok(())
}

/// A node's folder may have been in other hands, so the operator sees each right and deletion that would be new.
async fn describe(
    comparison: Comparison<'_>,
    Membership { members: before, mut edits }: Membership,
    plan: &Plan,
) -> Result<String> {
    let space = comparison.space;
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
    let title = format!("space {}", label(space, &members));
    let mut grants = BTreeMap::from_iter(members.iter().map(|(device, _)| (device, members.grant(&device))));
    let restored = Membership { members, edits };
    for gap in comparison.gaps(&restored, Reach::Closed).await? {
        let (Intent::Limit { devices, .. } | Intent::Ban { devices, .. }) = &gap.intent else {
            lines.push(format!("repeats from the journal {}", journal::describe(&gap.intent)));
            continue;
        };
        for device in devices {
            let mut limited = gap.intent.grant();
            if restored.members.has_named(device) || grants.contains_key(device) {
                limited = limited.zip(grants.remove(device).flatten()).map(|(limit, grant)| grant.within(&limit));
            }
            grants.insert(*device, limited);
        }
    }
    for (device, grant) in grants {
        if let Some(grant) = grant
            && before.grant(&device).is_none_or(|had| grant.within(&had) != grant)
        {
            lines.push(format!("grants {device} {grant}"));
        }
    }
    Ok(Vec::from_iter([title].into_iter().chain(lines)).join("\n  "))
}

fn report(
    Restored { changes, incomplete, lacking_payloads, left_out, outrun, withheld, damage }: &Restored,
    names: &BTreeMap<SpaceId, String>,
    spaces: usize,
    partial: &[String],
) -> Result<()> {
    for damage in damage {
        note(format_args!("warning: {damage}"));
    }
    for (space, tree) in outrun.iter().take(OBJECTS_NAMED) {
        note(format_args!("object {tree} of space {space} has a rival put in a node's folder"));
    }
    for (space, tree) in incomplete.iter().take(OBJECTS_NAMED) {
        note(format_args!(
            "object {tree} of space {space} has changes whose parents, large payloads or authors' grants are in no source"
        ));
    }
    for key in lacking_payloads.iter().take(OBJECTS_NAMED) {
        note(format_args!("object {} of space {} has a large payload that is in no source", key.tree, key.space));
    }
    for label in partial.iter().take(OBJECTS_NAMED) {
        note(format_args!("no run of the backup has reached the end of space {label}"));
    }
    for ((space, author), changes) in withheld {
        let changes = count(*changes, "change");
        note(format_args!(
            "in {} the present rights of {author} forbid {changes}, with no proof that counts",
            names[space]
        ));
    }
    print(format_args!("restored {} of {}", count(*changes, "change"), count(spaces as u64, "space")))?;
    ensure!(
        partial.is_empty(),
        "all that could be was restored, but the backup's first run of {} has never ended, so any part of that may be \
         lacking. Restore any further source, and then run `instep cluster open`",
        count(partial.len() as u64, "space")
    );
    ensure!(
        *left_out == 0,
        "the restore has left out {} of an unfinished run, which had yet to fetch their large payloads. Devices that hold \
         them bring them back. Restore any further source, or again with --without-payloads, and then run `instep cluster open`",
        count(*left_out, "change")
    );
    ensure!(
        damage.is_empty() && incomplete.is_empty() && lacking_payloads.is_empty(),
        "all that could be was restored, but the sources are damaged or incomplete: objects with changes left over: {}; \
         large payloads lacking: {}. Restore any further source, and then run `instep cluster open`",
        incomplete.len(),
        lacking_payloads.len()
    );
    ensure!(
        withheld.is_empty(),
        "all was restored but what those authors may not write now, and what follows from it. A device's folder can be forged. \
         If you trust it, run this again with --trust-author for each, and then run `instep cluster open`"
    );
    ensure!(
        outrun.is_empty(),
        "all was restored but {}, whose create-only names are taken. No source shows that they were saved, but they may have \
         been; --take-rival-puts saves them too, as conflicts. Check the members, and then run `instep cluster open`",
        count(outrun.len() as u64, "rival put")
    );
    Ok(())
}
