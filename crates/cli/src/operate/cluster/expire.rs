//! `instep cluster expire`: telling each space with retention the time, and signing the cutoffs that are due.

mod visit;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use instep_backup::Journal;
use instep_model::{OWNERS, SpaceId, TypeName};
use instep_net::Periods;
use instep_rules::PeriodWatch;
use serde_json::json;
use visit::{Finding, Signer, Visit};

use super::{Folder, admin_client, notes};
use crate::exit::bad_input;
use crate::operate::journal::{self, JournalFolder, SPACES_AT_ONCE};
use crate::operate::retain::date;
use crate::operate::survey::{ClusterClock, Depth, SpaceSummary, Survey};
use crate::output::{Format, count, is_answered_yes, note};

#[derive(Args)]
pub struct Expire {
    #[command(flatten)]
    folder: Folder,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    format: Format,
}

/// What earlier runs have seen of each space's periods.
type Notes = BTreeMap<SpaceId, BTreeMap<TypeName, PeriodWatch>>;

const NOTES_FILE: &str = "periods.json";
/// The restore epoch in which those were made. There is no such file in the first.
const ERA_FILE: &str = "periods-epoch.json";

/// Drops the notes from before this `era`. A restore can have put a period back as it was last seen, and devices may yet bring back
/// the writes that it has had since.
fn forget_earlier_eras(folder: &Path, era: u64) -> Result<()> {
    let path = folder.join(ERA_FILE);
    if notes::read::<u64>(&path).ok() < Some(era) {
        notes::write(&folder.join(NOTES_FILE), &Notes::new())?;
        notes::write(&path, &era)?;
    }
    Ok(())
}

/// Notes the `periods` that a type had before it was given its rule, so that the next run can tell whether objects came since.
pub fn note_before_rule(folder: &Path, era: u64, space: SpaceId, ty: &TypeName, periods: &Periods) -> Result<()> {
    forget_earlier_eras(folder, era)?;
    let path = folder.join(NOTES_FILE);
    let mut notes: Notes = notes::read(&path)?;
    let counts = periods.of(ty).into_iter().map(|(end_ms, state)| (end_ms, state.trees));
    notes.entry(space).or_default().insert(ty.clone(), PeriodWatch::before_rule(counts));
    notes::write(&path, &notes)
}

pub async fn run(Expire { folder, yes, format }: Expire) -> Result<()> {
    let outcome = expire(folder.files(), yes, format).await;
    // Whoever is asked sees the outcome.
    if yes { super::timer_runs::report(&folder.files(), instep_node::Timer::Expire, outcome).await } else { outcome }
}

async fn expire(folder: instep_net::ClusterFolder, yes: bool, format: Format) -> Result<()> {
    let mut client = admin_client(&folder)?;
    let (journal, path) = (journal::read(&folder)?, folder.0.join(NOTES_FILE));
    // Without them, each period is watched anew before it expires.
    let read_notes = || notes::read::<Notes>(&path).unwrap_or_default();
    // Nothing is deleted unless the journal can be written.
    notes::write(&path, &read_notes())?;
    let survey = Survey::take(&client, Depth::Spaces).await;
    survey.require_newest()?;
    let map = survey.in_force().context("no node answers")?;
    forget_earlier_eras(&folder.0, map.era())?;
    let mut notes = read_notes();
    client.go_by(map);
    client.avoided = survey.silent_in(map);
    let clock = ClusterClock::read(&client).await?;
    if let silent @ OWNERS.. = survey.nodes.len() - survey.answers().count() {
        note(format_args!("warning: {silent} nodes do not answer, so spaces may be left out"));
    }
    let mut visits = Vec::new();
    for space in survey.spaces() {
        let watches = notes.remove(&space.id).unwrap_or_default();
        visits.extend((!space.deleted).then(|| Visit::new(space, watches)));
    }

    let signer = Signer {
        client: &client,
        clock,
        era: map.era(),
        journal: &journal,
        folder: JournalFolder::At(folder.0.clone()),
    };
    let look = async |visit: &mut Visit| visit.failure = visit.look(&signer).await.err();
    stream::iter(&mut visits).for_each_concurrent(SPACES_AT_ONCE, look).await;
    let expiring = lines(&visits, "would expire");
    if !yes && !expiring.is_empty() {
        note(format_args!("{}\nThey are deleted for good, on nodes and devices. Go on? [y/N]", expiring.join("\n")));
        ensure!(is_answered_yes()?, bad_input("nothing has expired: answer y, or give --yes"));
    }
    let latest = Survey::take(&client, Depth::Nodes).await;
    // The nodes of a rebuilt cluster have other keys, and so do not answer.
    signer.ensure_same_era(latest.in_force().context("nothing has expired: no node answers any more")?)?;
    // A restore may have lost the edit that lengthened a type's retention.
    let closure = latest.closure();
    for visit in visits.iter_mut().filter(|visit| !visit.findings.is_empty()) {
        if closure.closes(&visit.space.id) || survey.closure().closes(&visit.space.id) {
            visit.failure = Some(anyhow::anyhow!("nothing expires while it is closed; see `instep cluster open`"));
        }
    }
    let sign = async |visit: &mut Visit| visit.failure = visit.sign(&signer).await.err();
    stream::iter(visits.iter_mut().filter(|it| it.failure.is_none())).for_each_concurrent(SPACES_AT_ONCE, sign).await;

    signer.ensure_same_era(&client.map())?;
    notes.extend(visits.iter().filter(|it| !it.watches.is_empty()).map(|it| (it.space.id, it.watches.clone())));
    notes::write(&path, &notes)?;
    Journal::prune(&folder.0)?;
    report(&visits, format)
}

fn findings(visits: &[Visit]) -> impl Iterator<Item = (&SpaceSummary, &TypeName, &Finding)> {
    let sound = visits.iter().filter(|visit| visit.failure.is_none());
    sound.flat_map(|visit| visit.findings.iter().map(|(ty, finding)| (&visit.space, ty, finding)))
}

fn lines(visits: &[Visit], verb: &str) -> Vec<String> {
    let expiring = findings(visits).filter(|(.., finding)| !finding.expiry.expiring.is_empty());
    let objects = |finding: &Finding| count(finding.objects_in(&finding.expiry.expiring), "object");
    expiring
        .map(|(space, ty, finding)| format!("{}: {verb} {} of type {ty:?}", space.label(), objects(finding)))
        .collect()
}

fn report(visits: &[Visit], format: Format) -> Result<()> {
    let mut result = Vec::new();
    for (space, ty, finding @ Finding { expiry, .. }) in findings(visits) {
        let (expired, held) = (finding.objects_in(&expiry.expiring), finding.objects_in(&expiry.held));
        if let Some(until_ms) = expiry.held_until_ms {
            note(format_args!(
                "warning: {}: held back {} of type {ty:?}, since one may be new or have been edited lately. They expire \
                 from {} on if none is added or edited until then. Under `space retain --even-if-edited`, edits do not count",
                space.label(),
                count(held, "old object"),
                date(until_ms)
            ));
        }
        result.push(json!({
            "space": space.id, "name": space.name, "type": ty, "expired": expired, "held_back": held,
            "held_until_ms": expiry.held_until_ms,
        }));
    }
    let expired = lines(visits, "expired");
    format.print(&result, if expired.is_empty() { "nothing has expired".into() } else { expired.join("\n") })?;
    let mut failures = String::new();
    for visit in visits {
        for failure in visit.failure.iter().chain(&visit.failed_types) {
            failures += &format!("\n  {}: {failure:#}", visit.space.label());
        }
    }
    ensure!(failures.is_empty(), "not all spaces could be seen to:{failures}");
    Ok(())
}
