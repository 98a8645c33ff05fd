//! `instep space retain`: setting how long a type's objects are kept, with a forecast of what that comes to.

use std::io::Write;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use instep_backup::Intent;
use instep_model::{RetentionRule, SpaceId, TypeName, limits::RETAINED_TYPES};
use instep_net::{Client, ClientError, Periods, clock_ms};
use serde_json::json;

use super::cluster::expire::note_before_rule;
use super::journal::JournalFolder;
use super::space::{Access, in_space, space_id, space_to_read};
use super::survey::{ClusterClock, Depth, Survey};
use crate::exit::bad_input;
use crate::output::{Format, count, is_answered_yes, note, plain};

const SHORTEST_KEEP: Duration = Duration::from_secs(1);
const LONGEST_KEEP: Duration = Duration::from_secs(36_525 * DAY_S);
const DAY_S: u64 = 24 * 60 * 60;
/// For how long new objects are counted. Fewer than so many say nothing of a rate.
const SAMPLE: Duration = Duration::from_secs(1);
const SAMPLE_OBJECTS: u64 = 10;
/// A space is measured up to this size.
const USUAL_OBJECTS: u64 = 3_000_000;

#[derive(Args)]
pub struct Retain {
    /// The space's name or id. To show its rules, a prefix of the id will do
    space: String,
    /// The type. Without it, the space's rules are shown
    #[arg(long = "type", value_name = "TYPE", requires = "keep")]
    ty: Option<TypeName>,
    /// For how long each object is kept at least, such as 30d or 12h; `forever` lifts the rule
    #[arg(long, value_name = "TIME", requires = "ty", value_parser = parse_keep)]
    keep: Option<Keep>,
    /// Let old objects expire although they are still being edited
    #[arg(long, requires = "keep")]
    even_if_edited: bool,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    format: Format,
}

/// In milliseconds, or `None` for no limit.
#[derive(Clone, Copy)]
struct Keep(Option<u64>);

fn parse_keep(text: &str) -> Result<Keep> {
    if text == "forever" {
        return Ok(Keep(None));
    }
    let keep = humantime::parse_duration(text)?;
    ensure!((SHORTEST_KEEP..=LONGEST_KEEP).contains(&keep), "give a time from 1s to 100years, or `forever`");
    Ok(Keep(Some(keep.as_millis() as u64)))
}

/// A length of time, in days and smaller units.
pub fn span(ms: u64) -> String {
    let (days, rest) = (ms / (1000 * DAY_S), humantime::format_duration(Duration::from_millis(ms % (1000 * DAY_S))));
    match (days, rest.get_ref().is_zero()) {
        (0, _) => rest.to_string(),
        (_, true) => format!("{days}d"),
        (_, false) => format!("{days}d {rest}"),
    }
}

/// A time of day, rounded up to a second.
pub fn date(time_ms: u64) -> String {
    const LAST_S: u64 = 253_402_300_799;
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time_ms.div_ceil(1000).min(LAST_S));
    humantime::format_rfc3339_seconds(time).to_string()
}

pub async fn run(Retain { space: given, ty, keep, even_if_edited, yes, access, format }: Retain) -> Result<()> {
    let client = access.client()?;
    let space = if keep.is_some() { space_id(&client, &given) } else { space_to_read(&client, &given).await? };
    let mut periods = client.periods(space).await.map_err(in_space(&given))?;
    if let Some((ty, Keep(keep_ms))) = ty.zip(keep) {
        let rules = periods.members.retentions();
        ensure!(
            rules.len() < RETAINED_TYPES || rules.contains_key(&ty),
            bad_input(format!("at most {RETAINED_TYPES} of a space's types can ever have retention"))
        );
        let clock = ClusterClock::read(&client).await?;
        if let Some(keep_ms) = keep_ms {
            let rule = periods.members.retention(&ty).next_rule(keep_ms, even_if_edited, clock.now_ms());
            forecast(&client, space, &ty, &periods, rule).await?;
            if !yes {
                note("Expired objects are deleted for good, on nodes and devices. Go on? [y/N]");
                ensure!(is_answered_yes()?, bad_input("nothing was changed: answer y, or give --yes"));
            }
        } else if !rules.contains_key(&ty) {
            ensure_rule_may_exist(&client, space, &ty).await?;
        }
        let members = client.members(space).await.map_err(in_space(&given))?;
        let retention = members.retention(&ty);
        let rule = keep_ms.map(|keep_ms| retention.next_rule(keep_ms, even_if_edited, clock.now_ms()));
        let edits = retention.edits_to(&ty, rule, clock.now_ms());
        let changes = match client.extend_by_all(space, &edits).await {
            Err(error @ ClientError::NoNode(_)) if retention.was_ever_due(clock.now_ms()) => Err(error).context(
                "the new rule is not confirmed, so objects that are due under the old one may still expire. No rule changes \
                 while an absent owner may hold the cutoff of an interrupted `cluster expire`. To keep those objects, replace \
                 that owner without starting it, and run this again",
            )?,
            changes => changes.map_err(in_space(&given))?,
        };
        let journal = access.journal(&client);
        if let JournalFolder::At(folder) = &journal
            && retention.rule().is_none()
            && let Err(error) = note_before_rule(folder, client.map().era(), space, &ty, &periods)
        {
            note(format_args!("warning: {error:#}, so the objects so far age from the next `cluster expire`"));
        }
        let (name, intent) = (members.name().unwrap_or_default(), Intent::Retain { ty, rule });
        journal.record(space, name, intent, changes)?;
        periods = client.periods(space).await.map_err(in_space(&given))?;
    }
    show(&periods, format)
}

/// An absent owner may hold a first rule that no other shows. A lift outranks that too.
async fn ensure_rule_may_exist(client: &Client, space: SpaceId, ty: &TypeName) -> Result<()> {
    if client.hear_all_owners(space).await.is_err() {
        note(format_args!("No owner that answers has a rule for {ty:?}. This lifts any that an absent one holds."));
        return Ok(());
    }
    let has_had_rule = client.members_among(space, &[]).await?.retentions().contains_key(ty);
    ensure!(has_had_rule, bad_input(format!("the type {ty:?} has never had retention")));
    Ok(())
}

fn objects_of(periods: &Periods, ty: &TypeName) -> u64 {
    periods.of(ty).values().map(|state| state.trees).sum()
}

/// Says what the rule does to the objects so far, and at what size the type levels off.
async fn forecast(
    client: &Client,
    space: SpaceId,
    ty: &TypeName,
    periods: &Periods,
    rule: RetentionRule,
) -> Result<()> {
    let (began, objects) = (Instant::now(), objects_of(periods, ty));
    let Some(oldest_ms) = periods.of(ty).into_keys().next() else {
        note(format_args!("The space has no objects of type {ty:?} yet, so there is no forecast. Check its spelling."));
        return Ok(());
    };
    let first_ms = oldest_ms.max(rule.since_ms).saturating_add(rule.keep_ms);
    let from = if first_ms > clock_ms() { date(first_ms) } else { "the next `cluster expire`".into() };
    note(format_args!("The type {ty:?} has {}. They begin to expire at {from}.", count(objects, "object")));

    // Only the cluster's admin is told sizes.
    let is_admin = client.id() == client.map().admin;
    let spaces = if is_admin { Survey::take(client, Depth::Spaces).await.spaces() } else { Vec::new() };
    let bytes = spaces.iter().find(|summary| summary.id == space).and_then(|summary| summary.bytes_by_type.get(ty));
    tokio::time::sleep(SAMPLE.saturating_sub(began.elapsed())).await;
    let new = objects_of(&client.periods(space).await?, ty).saturating_sub(objects);
    let present = if new >= SAMPLE_OBJECTS { new as f64 / began.elapsed().as_secs_f64() } else { 0.0 };
    let made_since_ms = periods.members.created_ms().max(periods.members.retention(ty).cutoff_ms()).unwrap_or(0);
    let average = objects as f64 * 1000.0 / clock_ms().saturating_sub(made_since_ms).max(1) as f64;
    let (per_s, which) = if present > average { (present, "present") } else { (average, "average") };

    let most = (per_s * (rule.keep_ms + rule.period_ms()) as f64 / 1000.0).ceil();
    let size = bytes.map(|bytes| HumanBytes((most * *bytes as f64 / objects as f64) as u64));
    note(format_args!(
        "At its {which} rate of {} new objects a day, it levels off at about {} objects{}.",
        HumanCount((per_s * DAY_S as f64).ceil() as u64),
        HumanCount(most as u64),
        size.map_or(String::new(), |size| format!(", and {size} on each owner")),
    ));
    if most as u64 > USUAL_OBJECTS {
        note(format_args!(
            "warning: every device keeps a stub of each object, so keep a space under {}",
            HumanCount(USUAL_OBJECTS)
        ));
    }
    Ok(())
}

fn show(periods: &Periods, format: Format) -> Result<()> {
    let (mut table, mut rules) = (tabwriter::TabWriter::new(Vec::new()), Vec::new());
    write!(table, "KEEP\tIF EDITED\tOBJECTS\tPERIODS\tNEXT EXPIRY\tTYPE")?;
    for (ty, retention) in periods.members.retentions() {
        let Some(RetentionRule { keep_ms, even_if_edited, .. }) = retention.rule() else { continue };
        let (ends, objects) = (Vec::from_iter(periods.of(ty).into_keys()), objects_of(periods, ty));
        let next_ms = ends.first().and_then(|end_ms| retention.expires_ms(&ty.in_period(*end_ms)));
        let (keep, next) = (span(keep_ms), next_ms.map_or("-".into(), date));
        let if_edited = if even_if_edited { "expire" } else { "wait" };
        write!(table, "\n{keep}\t{if_edited}\t{objects}\t{}\t{next}\t{}", ends.len(), plain(ty.as_str()))?;
        rules.push(json!({
            "type": ty, "keep_ms": keep_ms, "even_if_edited": even_if_edited, "objects": objects, "periods": ends.len(),
            "next_expiry_ms": next_ms,
        }));
    }
    format.print(&rules, String::from_utf8(table.into_inner()?)?)
}
