//! Comparing the open spaces with the journal.
//!
//! Nodes cannot tell disks that were rolled back from a restart, but such a space lacks entries of the journal. The journal in
//! turn lacks what was done by a space's own admins or from other folders, until that is copied.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use instep_backup::{Entry, Gap, Intent, Journal, Reach, Scope};
use instep_model::{Ban, Change, ChangeId, DeviceId, Members, SpaceId};
use instep_net::{Client, ClientError, ClusterFolder, clock_ms};
use serde::{Deserialize, Serialize};

use super::dating::logs_of_owners;
use super::{Comparison, SPACES_AT_ONCE, describe, handing, read};
use crate::operate::bans;
use crate::operate::cluster::notes;
use crate::operate::survey::{SpaceSummary, Survey};

/// In the cluster's folder. It spares reading all edits of members that have not changed.
const AGREED_FILE: &str = "journal/.agreed.json";

/// How often one run tries to add its copies. Those that it cannot add wait for the next.
const PASSES: usize = 3;

/// The state of a space's members, and of its part of the journal.
#[derive(PartialEq, Serialize, Deserialize)]
struct State {
    heads: Vec<ChangeId>,
    last_file: Option<u64>,
}

/// An entry that an open space has lost.
pub struct Loss {
    pub space: SpaceId,
    pub gap: Gap,
    /// What is lost, and what to do.
    pub advice: String,
}

/// What a comparison has found.
#[derive(Default)]
pub struct Findings {
    pub losses: Vec<Loss>,
    /// The spaces that could not be compared, each with the cause.
    pub failures: Vec<String>,
}

impl Findings {
    pub fn lines(&self) -> impl Iterator<Item = &String> {
        self.losses.iter().map(|loss| &loss.advice).chain(&self.failures)
    }
}

/// What there is to say of one space.
#[derive(Default)]
struct Visit {
    gaps: Vec<Gap>,
    copies: Vec<Entry>,
    /// Its bans and lifts that the journal lacks.
    bans: Vec<(DeviceId, Ban)>,
    /// The files of the cutoffs that it has lost.
    outlived: Vec<u64>,
    /// The state in which its members and the journal agree, if they do.
    agreed: Option<State>,
}

/// One comparison of a cluster with its journal.
pub struct Audit<'a> {
    folder: &'a ClusterFolder,
    client: Client,
    journal: Journal,
    agreed: BTreeMap<SpaceId, State>,
    /// The open spaces that can be read, and can save. [`left_out`] has the others.
    spaces: Vec<SpaceSummary>,
    has_all_spaces: bool,
    deleted: Vec<SpaceSummary>,
}

impl<'a> Audit<'a> {
    pub fn new(folder: &'a ClusterFolder, client: &Client, survey: &Survey) -> Result<Self> {
        let mut client = client.clone();
        client.go_by(survey.in_force().context("no node answers")?);
        client.avoided = survey.silent_in(&client.map());
        let (deleted, live): (Vec<_>, Vec<_>) = survey.spaces().into_iter().partition(|space| space.deleted);
        let (spaces, others): (Vec<_>, Vec<_>) =
            live.into_iter().partition(|space| !space.closed && can_be_compared(space));
        Ok(Self {
            folder,
            client,
            journal: read(folder)?,
            agreed: notes::read(&folder.0.join(AGREED_FILE)).unwrap_or_default(),
            spaces,
            deleted,
            has_all_spaces: others.is_empty() && survey.closure().is_empty() && survey.unheard_co_owners().is_none(),
        })
    }

    /// Finds what the spaces have lost, and changes nothing.
    pub async fn look(&self) -> Findings {
        let look = async |space| match self.journal.last_file_of(space) {
            Some(_) => self.visit(space).await,
            None => Ok(Visit::default()),
        };
        self.visit_all(look).await.0
    }

    /// Repeats the lost revocations and limits, and copies what the journal lacks. It deletes nothing.
    pub async fn mend(mut self) -> Result<Findings> {
        handing::make_due(&self.folder.0, Scope::AllFiles);
        for _ in 1..PASSES {
            if let (findings, true) = self.mend_once().await? {
                return Ok(findings);
            }
            self.journal = read(self.folder)?;
        }
        Ok(self.mend_once().await?.0)
    }

    /// Also says whether that was all. Any new entry drops its copies, even one of its own repeats, and a ban that it has
    /// copied may be lacking in other spaces.
    async fn mend_once(&self) -> Result<(Findings, bool)> {
        let (findings, visits) = self.visit_all(async |space| self.mend_space(space).await).await;
        let (mut copies, mut outlived, mut agreed) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut new_bans = BTreeMap::new();
        for (space, visit) in visits {
            bans::merge(&mut new_bans, visit.bans);
            copies.extend(visit.copies);
            outlived.extend(visit.outlived);
            agreed.extend(visit.agreed.map(|state| (space, state)));
        }
        copies.extend(Entry::of_bans(&new_bans, clock_ms()));
        copies.extend(self.copies_of_deletions().await);
        let is_copied = self.journal.record_copies(&self.folder.0, &copies)?;
        Journal::remove(&self.folder.0, &outlived)?;
        if self.journal.latest_ms().is_none() && is_copied && self.has_all_spaces && findings.failures.is_empty() {
            Journal::begin(&self.folder.0, clock_ms())?;
        }
        if self.journal.latest_ms().is_some() {
            Journal::note_begun(&self.folder.0)?;
        }
        if agreed != self.agreed && self.journal.latest_ms().is_some() {
            notes::write(&self.folder.0.join(AGREED_FILE), &agreed)?;
        }
        Ok((findings, is_copied && new_bans.is_empty()))
    }

    /// Signs afresh what a space has lost.
    pub async fn repeat(&self, Loss { space, gap, .. }: Loss) -> Result<()> {
        self.comparison(space).repeat(&self.client.members_among(space, &[]).await?, vec![gap]).await
    }

    fn comparison(&self, space: SpaceId) -> Comparison<'_> {
        Comparison { folder: self.folder, client: &self.client, journal: &self.journal, space }
    }

    async fn visit_all(&self, visit: impl AsyncFn(SpaceId) -> Result<Visit>) -> (Findings, BTreeMap<SpaceId, Visit>) {
        let (mut findings, mut visits) = (Findings::default(), BTreeMap::new());
        let visit = |space: &SpaceSummary| visit(space.id);
        let mut outcomes =
            stream::iter(&self.spaces).map(async |space| (space, visit(space).await)).buffer_unordered(SPACES_AT_ONCE);
        while let Some((space, outcome)) = outcomes.next().await {
            match outcome {
                Ok(mut visit) => {
                    findings.losses.extend(visit.gaps.drain(..).map(|gap| self.loss(space, gap)));
                    visits.insert(space.id, visit);
                }
                Err(error)
                    if matches!(error.downcast_ref(), Some(ClientError::Deleted(_) | ClientError::NoSuchSpace)) => {}
                Err(error) => {
                    findings.failures.push(format!("{} cannot be compared with the journal: {error:#}", space.label()));
                }
            }
        }
        (findings, visits)
    }

    async fn visit(&self, space: SpaceId) -> Result<Visit> {
        let (excerpt, heads) = self.client.membership(space, &[]).await?;
        let mut visit = Visit { gaps: self.comparison(space).lacking_erasures(&excerpt).await?, ..Visit::default() };
        let state = State { heads: heads.iter().copied().collect(), last_file: self.journal.last_file_of(space) };
        if self.agreed.get(&space) != Some(&state) {
            let (members, history) = self.client.members_and_history(space).await?;
            let edits = history.iter().map(Change::id).collect();
            let by_sign_in = Members::by_sign_in(&history).map(|(edit, _)| edit).collect();
            // A lost cutoff needs no repeat, since `cluster expire` signs whatever is due.
            visit.outlived = self.journal.outlived_cutoffs(space, &members, |_| true);
            let lacking = self.journal.lacking(space, &members, &edits, Reach::Open).into_iter();
            visit.gaps.extend(lacking.filter(|gap| !matches!(gap.intent, Intent::CutOff { .. })));
            visit.bans = self.journal.unrecorded_bans(&members);
            visit.copies = self.copies_of_edits(space, &members, &edits, &by_sign_in, &visit.gaps).await?;
        }
        if visit.gaps.is_empty() && visit.copies.is_empty() && visit.bans.is_empty() && visit.outlived.is_empty() {
            visit.agreed = Some(state);
        }
        Ok(visit)
    }

    async fn mend_space(&self, space: SpaceId) -> Result<Visit> {
        let mut visit = self.visit(space).await?;
        let limits = Vec::from_iter(visit.gaps.extract_if(.., |gap| gap.intent.is_limit()));
        if !limits.is_empty() {
            self.comparison(space).repeat(&self.client.members_among(space, &[]).await?, limits).await?;
        }
        visit.copies.extend(self.copies_of_erasures(space).await?);
        Ok(visit)
    }

    /// The roles and rules that the journal lacks. No copy may take the place of one of the `gaps`.
    async fn copies_of_edits(
        &self,
        space: SpaceId,
        members: &Members,
        edits: &BTreeSet<ChangeId>,
        by_sign_in: &BTreeSet<ChangeId>,
        gaps: &[Gap],
    ) -> Result<Vec<Entry>> {
        // A cluster that has these heads has all the edits that are copied.
        let (_, heads) = self.client.membership(space, &[]).await?;
        let mut intents = Vec::new();
        if !gaps.iter().any(|gap| gap.intent.is_limit()) {
            intents = self.journal.unrecorded_limits(space, members, edits, by_sign_in, &heads);
        }
        for (ty, retention) in members.retentions() {
            let is_lost = gaps.iter().any(|gap| matches!(&gap.intent, Intent::Retain { ty: lost, .. } if lost == ty));
            if !is_lost && !self.journal.has_rule(space, members, ty, edits) {
                let made_by = retention.standing_among(edits).chain(heads.iter().copied()).collect();
                intents.push((Intent::Retain { ty: ty.clone(), rule: retention.rule() }, made_by));
            }
        }
        let name = members.name().unwrap_or_default();
        let copy =
            |(intent, changes)| Entry::new(space, name, clock_ms(), intent, changes).saved_under(&self.client.map());
        Ok(intents.into_iter().map(copy).collect())
    }

    /// A node's word is not enough, so each deletion's signature is checked. One that cannot be read waits for the next run.
    async fn copies_of_deletions(&self) -> Vec<Entry> {
        let mut copies = Vec::new();
        for space in self.deleted.iter().filter(|space| space.can_be_checked() && !self.journal.deletes(space.id)) {
            if let Err(ClientError::Deleted(change)) = self.client.members_among(space.id, &[]).await {
                let name = space.name.as_deref().unwrap_or_default();
                let time_ms = change.time_ms.min(clock_ms());
                let copy = Entry::new(space.id, name, time_ms, Intent::DeleteSpace, vec![change.id()]);
                copies.push(Entry { logs: logs_of_owners(&self.client, space.id).await, ..copy });
            }
        }
        copies
    }

    async fn copies_of_erasures(&self, space: SpaceId) -> Result<Vec<Entry>> {
        let recorded = self.journal.erased(space);
        let unrecorded = &self.comparison(space).purged(&recorded).await? - &recorded;
        if unrecorded.is_empty() {
            return Ok(Vec::new());
        }
        let found = self.client.find_objects(space, &unrecorded).await?;
        let roots = Vec::from_iter(found.into_values().filter(|object| object.is_erased).map(|object| object.root));
        if roots.is_empty() {
            return Ok(Vec::new());
        }
        let members = self.client.members_among(space, &[]).await?;
        Ok(vec![Entry::new(space, members.name().unwrap_or_default(), clock_ms(), Intent::Erase(roots), Vec::new())])
    }

    fn loss(&self, space: &SpaceSummary, gap: Gap) -> Loss {
        // Devices may have saved in the space since, so only the operator deletes it again.
        let command = if gap.intent == Intent::DeleteSpace { "space delete" } else { "cluster open" };
        let advice = format!(
            "{} has lost {}, as after disks were rolled back. Repeat it with `instep {command}` or, if it is not \
             wanted, take it out of {}",
            space.label(),
            describe(&gap.intent),
            Journal::path(&self.folder.0, gap.file).display()
        );
        Loss { space: space.id, gap, advice }
    }
}

fn can_be_compared(space: &SpaceSummary) -> bool {
    space.can_save && space.can_be_checked()
}

/// The open spaces that an [`Audit`] cannot compare, in words. They count against the cluster's health anyway.
pub fn left_out(survey: &Survey) -> Vec<String> {
    let spaces = survey.spaces().into_iter().filter(|space| !space.deleted && !space.closed && !can_be_compared(space));
    let line = |space: SpaceSummary| format!("{} cannot be compared with the journal until it can save", space.label());
    spaces.map(line).chain(survey.unheard_co_owners()).collect()
}

/// Fails if a space with this `excerpt` of its members has lost a rule of retention. An earlier one may keep less.
pub async fn ensure_no_rule_is_lost(
    client: &Client,
    journal: &Journal,
    space: SpaceId,
    excerpt: &Members,
) -> Result<()> {
    let differs =
        |gap: &Gap| matches!(&gap.intent, Intent::Retain { ty, rule } if excerpt.retention(ty).rule() != *rule);
    // Reading all edits takes long in an old space.
    if !journal.lacking(space, excerpt, &BTreeSet::new(), Reach::Open).iter().any(differs) {
        return Ok(());
    }
    let (members, edits) = client.members_and_edits(space).await?;
    if let Some(gap) = journal.lacking(space, &members, &edits, Reach::Open).into_iter().find(differs) {
        bail!("nothing expires, since it has lost {}; see `instep cluster status`", describe(&gap.intent));
    }
    Ok(())
}
