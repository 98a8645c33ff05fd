//! `instep cluster expire`: telling each space with retention the time, and signing the cutoffs that are due.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use instep_backup::{Intent, Journal};
use instep_model::{OWNERS, Retention, SpaceId, TypeName};
use instep_net::{Client, ClusterFolder, Periods, clock_ms};
use instep_rules::{Expiry, PeriodWatch};
use serde_json::json;

use super::{Folder, admin_client, notes};
use crate::exit::bad_input;
use crate::operate::journal::{self, JournalFolder, SPACES_AT_ONCE};
use crate::operate::retain::date;
use crate::operate::survey::{Depth, SpaceSummary, Survey};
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

/// Notes the `periods` that a type had before it was given its rule, so that the next run can tell whether objects came since.
pub fn note_before_rule(folder: &Path, space: SpaceId, ty: &TypeName, periods: &Periods) -> Result<()> {
    let path = folder.join(NOTES_FILE);
    let mut notes: Notes = notes::read(&path)?;
    let counts = periods.of(ty).into_iter().map(|(end_ms, state)| (end_ms, state.trees));
    notes.entry(space).or_default().insert(ty.clone(), PeriodWatch::before_rule(counts));
    notes::write(&path, &notes)
}

/// One type with a rule, as it was last looked at.
struct Finding {
    retention: Retention,
    expiry: Expiry,
    /// How many objects each period has.
    objects: BTreeMap<u64, u64>,
}

impl Finding {
    fn objects_in(&self, periods: &[u64]) -> u64 {
        periods.iter().map(|end_ms| self.objects[end_ms]).sum()
    }
}

/// The run in one space.
struct Visit {
    space: SpaceSummary,
    watches: BTreeMap<TypeName, PeriodWatch>,
    findings: BTreeMap<TypeName, Finding>,
    failure: Option<anyhow::Error>,
}

impl Visit {
    async fn look(&mut self, client: &Client, journal: &Journal) -> Result<()> {
        self.findings.clear();
        let members = client.members_among(self.space.id, &[]).await?;
        if members.retentions().values().any(|retention| retention.rule().is_some()) {
            let periods = client.periods(self.space.id).await?;
            journal::audit::ensure_no_rule_is_lost(client, journal, self.space.id, &periods.members).await?;
            for (ty, retention) in periods.members.retentions().iter().filter(|(_, it)| it.rule().is_some()) {
                let states = periods.of(ty);
                let digests = states.iter().map(|(end_ms, state)| (*end_ms, state.digest, state.trees));
                let expiry = self.watches.entry(ty.clone()).or_default().look(retention, digests, clock_ms());
                let objects = states.iter().map(|(end_ms, state)| (*end_ms, state.trees)).collect();
                self.findings.insert(ty.clone(), Finding { retention: retention.clone(), expiry, objects });
            }
        }
        self.watches.retain(|ty, _| self.findings.contains_key(ty));
        Ok(())
    }

    /// Signs what was found. The operator, or other spaces, may have taken long, so a period has to be due still.
    async fn sign(&mut self, client: &Client, folder: &ClusterFolder, journal: &Journal) -> Result<()> {
        if self.findings.values().any(|finding| !finding.expiry.expiring.is_empty()) {
            let shown = std::mem::take(&mut self.findings);
            self.look(client, journal).await?;
            for (ty, finding) in &mut self.findings {
                let last = shown.get(ty).and_then(|shown| shown.expiry.expiring.last());
                finding.expiry.expiring.retain(|end_ms| Some(end_ms) <= last);
            }
        }
        let (space, name) = (self.space.id, self.space.name.as_deref().unwrap_or_default());
        for (ty, Finding { retention, expiry, .. }) in &self.findings {
            let mut changes = Vec::new();
            if let Some(edit) = expiry.edit(ty, retention, clock_ms()) {
                changes.push(client.extend(space, &edit).await.with_context(|| format!("type {ty:?}"))?);
            }
            // An earlier run may have been killed before it wrote the journal.
            let cutoff_ms = expiry.expiring.last().copied().or(retention.cutoff_ms());
            let intent = cutoff_ms.map(|end_ms| Intent::CutOff { ty: ty.clone(), end_ms });
            if let Some(intent) = intent.filter(|intent| !journal.has_retention(space, intent)) {
                JournalFolder::At(folder.0.clone()).record(space, name, intent, changes)?;
            }
        }
        Ok(())
    }
}

pub async fn run(Expire { folder, yes, format }: Expire) -> Result<()> {
    let folder = folder.files();
    let client = admin_client(&folder)?;
    let (journal, path) = (journal::read(&folder)?, folder.0.join(NOTES_FILE));
    // Without them, each period is watched anew before it expires.
    let mut notes: Notes = notes::read(&path).unwrap_or_default();
    // Nothing is deleted unless the journal can be written.
    notes::write(&path, &notes)?;
    let survey = Survey::take(&client, Depth::Spaces).await;
    survey.require_newest()?;
    client.go_by(survey.in_force().context("no node answers")?);
    if let silent @ OWNERS.. = survey.nodes.len() - survey.answers().count() {
        note(format_args!("warning: {silent} nodes do not answer, so spaces may be left out"));
    }
    let mut visits = Vec::new();
    for space in survey.spaces() {
        let watches = notes.remove(&space.id).unwrap_or_default();
        visits.extend((!space.deleted).then(|| Visit { space, watches, findings: BTreeMap::new(), failure: None }));
    }

    let look = async |visit: &mut Visit| visit.failure = visit.look(&client, &journal).await.err();
    stream::iter(&mut visits).for_each_concurrent(SPACES_AT_ONCE, look).await;
    let expiring = lines(&visits, "would expire");
    if !yes && !expiring.is_empty() {
        note(format_args!("{}\nThey are deleted for good, on nodes and devices. Go on? [y/N]", expiring.join("\n")));
        ensure!(is_answered_yes()?, bad_input("nothing has expired: answer y, or give --yes"));
    }
    // A restore may have lost the edit that lengthened a type's retention.
    let closure = Survey::take(&client, Depth::Nodes).await.closure();
    for visit in visits.iter_mut().filter(|visit| !visit.findings.is_empty()) {
        if closure.closes(&visit.space.id) || survey.closure().closes(&visit.space.id) {
            visit.failure = Some(anyhow::anyhow!("nothing expires while it is closed; see `instep cluster open`"));
        }
    }
    let sign = async |visit: &mut Visit| visit.failure = visit.sign(&client, &folder, &journal).await.err();
    stream::iter(visits.iter_mut().filter(|it| it.failure.is_none())).for_each_concurrent(SPACES_AT_ONCE, sign).await;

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
    let failure = |visit: &Visit| Some(format!("\n  {}: {:#}", visit.space.label(), visit.failure.as_ref()?));
    let failures = String::from_iter(visits.iter().filter_map(failure));
    ensure!(failures.is_empty(), "not all spaces could be seen to:{failures}");
    Ok(())
}
