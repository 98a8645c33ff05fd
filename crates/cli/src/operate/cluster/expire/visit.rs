//! What `cluster expire` does in one space.
//!
//! A cutoff takes three steps, so that it passes over no saved edit. A seal has writes to its periods wait. Then the periods
//! are read again from all three owners. The cutoff covers those that are still due, and ends the seal.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use instep_backup::{Entry, Intent, Journal};
use instep_model::{ChangeId, ClusterMap, Digest, Extension, Retention, SpaceId, TypeName};
use instep_net::{Client, ClientError, Periods};
use instep_rules::{Expiry, PeriodWatch};
use tokio::sync::OnceCell;

use crate::operate::journal::dating::logs_of_owners;
use crate::operate::journal::{JournalFolder, audit};
use crate::operate::survey::{ClusterClock, SpaceSummary};

const UNSEEN_EDITS: &str = "nothing expires until all three owners are back or replaced, since an absent one may hold an edit of an old object";

/// Whether all of a space's owners answer. They are asked once for all its types, since an absent one takes seconds.
type RollCall = OnceCell<Result<(), ClientError>>;

/// One type with a rule, as it was last looked at.
pub struct Finding {
    retention: Retention,
    pub expiry: Expiry,
    /// The digest of each period, and how many objects it has.
    periods: BTreeMap<u64, (Digest, u64)>,
}

impl Finding {
    fn new(watch: &mut PeriodWatch, periods: &Periods, ty: &TypeName, clock: ClusterClock) -> Self {
        let (retention, states) = (periods.members.retention(ty).clone(), periods.of(ty));
        let digests = states.iter().map(|(end_ms, state)| (*end_ms, state.digest, state.trees));
        let expiry = watch.look(&retention, digests, clock.now_ms());
        let periods = states.iter().map(|(end_ms, state)| (*end_ms, (state.digest, state.trees))).collect();
        Self { retention, expiry, periods }
    }

    /// Announces a cutoff of the periods that end by `end_ms`.
    fn seal(&self, ty: &TypeName, now_ms: u64, end_ms: u64) -> Extension {
        let digests = self.periods.range(..=end_ms).map(|(end_ms, (digest, _))| (*end_ms, *digest));
        Extension::Seal { ty: ty.clone(), now_ms, end_ms, digests: digests.take(Extension::SEALED_DIGESTS).collect() }
    }

    /// Lets nothing expire beyond what an `earlier` look has found.
    fn keep_within(&mut self, earlier: Option<&Self>) {
        let last = earlier.and_then(|earlier| earlier.expiry.expiring.last());
        self.expiry.expiring.retain(|end_ms| Some(end_ms) <= last);
    }

    pub fn objects_in(&self, periods: &[u64]) -> u64 {
        periods.iter().map(|end_ms| self.periods[end_ms].1).sum()
    }
}

/// The run in one space.
pub struct Visit {
    pub space: SpaceSummary,
    pub watches: BTreeMap<TypeName, PeriodWatch>,
    pub findings: BTreeMap<TypeName, Finding>,
    /// Why nothing was done in the space.
    pub failure: Option<anyhow::Error>,
    /// Why single types were left out. They have no findings.
    pub failed_types: Vec<anyhow::Error>,
}

impl Visit {
    pub fn new(space: SpaceSummary, watches: BTreeMap<TypeName, PeriodWatch>) -> Self {
        Self { space, watches, findings: BTreeMap::new(), failure: None, failed_types: Vec::new() }
    }

    pub async fn look(&mut self, &Signer { client, clock, journal, .. }: &Signer<'_>) -> Result<()> {
        self.findings.clear();
        let members = client.members_among(self.space.id, &[]).await?;
        if members.retentions().values().any(|retention| retention.rule().is_some()) {
            let periods = client.periods(self.space.id).await?;
            audit::ensure_no_rule_is_lost(client, journal, self.space.id, &periods.members).await?;
            for (ty, _) in periods.members.retentions().iter().filter(|(_, it)| it.rule().is_some()) {
                let watch = self.watches.entry(ty.clone()).or_default();
                self.findings.insert(ty.clone(), Finding::new(watch, &periods, ty, clock));
            }
        }
        self.watches.retain(|ty, _| self.findings.contains_key(ty));
        Ok(())
    }

    /// Signs what was found. The operator, or other spaces, may have taken long, so a period has to be due still.
    pub async fn sign(&mut self, signer: &Signer<'_>) -> Result<()> {
        if self.findings.values().any(|finding| !finding.expiry.expiring.is_empty()) {
            let shown = std::mem::take(&mut self.findings);
            self.look(signer).await?;
            for (ty, finding) in &mut self.findings {
                finding.keep_within(shown.get(ty));
            }
        }
        // An interrupted run may have left such periods sealed, which only the membership's whole history shows.
        if self.findings.values().any(|finding| !finding.expiry.held.is_empty()) {
            let members = signer.client.members(self.space.id).await?;
            for (ty, finding) in &mut self.findings {
                finding.retention = members.retention(ty).clone();
            }
        }
        let roll_call = RollCall::new();
        for (ty, mut finding) in std::mem::take(&mut self.findings) {
            let watch = self.watches.entry(ty.clone()).or_default();
            match signer.see_to(&self.space, &ty, watch, &mut finding, &roll_call).await {
                Ok(()) => _ = self.findings.insert(ty, finding),
                Err(error) => self.failed_types.push(error.context(format!("type {ty:?}"))),
            }
        }
        Ok(())
    }
}

/// What all spaces of a run share.
pub struct Signer<'a> {
    pub client: &'a Client,
    pub clock: ClusterClock,
    /// The restore epoch in which the run began. What it has seen counts in no other.
    pub era: u64,
    pub journal: &'a Journal,
    pub folder: JournalFolder,
}

impl Signer<'_> {
    pub fn ensure_same_era(&self, map: &ClusterMap) -> Result<()> {
        ensure!(map.era() <= self.era, "the cluster has been restored or opened meanwhile; run this again");
        Ok(())
    }

    /// Signs and journals what is due in one type. The `finding` then says what was done.
    async fn see_to(
        &self,
        space: &SpaceSummary,
        ty: &TypeName,
        watch: &mut PeriodWatch,
        finding: &mut Finding,
        roll_call: &RollCall,
    ) -> Result<()> {
        let change = self.cut_off(space.id, ty, watch, finding, roll_call).await?;
        // An earlier run may have been killed before it wrote the journal.
        let cutoff_ms = finding.expiry.expiring.last().copied().or(finding.retention.cutoff_ms());
        let intent = cutoff_ms.map(|end_ms| Intent::CutOff { ty: ty.clone(), end_ms });
        if let Some(intent) = intent.filter(|intent| !self.journal.has_retention(space.id, intent)) {
            // A restore compares its time with those of backups, which go by the nodes' clocks.
            let (name, time_ms) = (space.name.clone().unwrap_or_default(), self.clock.now_ms());
            let entry = Entry::new(space.id, &name, time_ms, intent, Vec::from_iter(change));
            self.folder.record_all(&[Entry { logs: logs_of_owners(self.client, space.id).await, ..entry }])?;
        }
        Ok(())
    }

    /// Gives the edit that has told the time, with or without a cutoff.
    async fn cut_off(
        &self,
        space: SpaceId,
        ty: &TypeName,
        watch: &mut PeriodWatch,
        finding: &mut Finding,
        roll_call: &RollCall,
    ) -> Result<Option<ChangeId>> {
        self.ensure_same_era(&self.client.map())?;
        let now_ms = finding.retention.next_time_ms(self.clock.now_ms());
        // With the very next time, owners can tell if another edit has ended the seal meanwhile.
        let end_seal = |cutoff_ms| Extension::Expire { ty: ty.clone(), now_ms: now_ms.saturating_add(1), cutoff_ms };
        let sealed_ms = finding.retention.sealed_ms();
        let mut ends_seal = finding.expiry.held.first().is_some_and(|end_ms| Some(*end_ms) <= sealed_ms);
        if ends_seal {
            let why =
                "writes to its old objects wait, since an interrupted run may have left their cutoff with one owner";
            self.client.hear_all_owners(space).await.context(why)?;
        }
        if let Some(&end_ms) = finding.expiry.expiring.last() {
            let mut looks = Vec::new();
            if finding.expiry.rests_on_quiet(&finding.retention) {
                // A seal that no cutoff can follow would only have writes wait.
                let roll_call = roll_call.get_or_init(|| self.client.hear_all_owners(space)).await;
                roll_call.as_ref().map_err(|absent| anyhow!("{UNSEEN_EDITS}: {absent}"))?;
                self.client.extend(space, &finding.seal(ty, now_ms, end_ms)).await?;
                ends_seal = true;
                let by_owner = self.client.periods_by_owner(space).await;
                if by_owner.is_err() {
                    self.client.extend(space, &end_seal(None)).await?;
                }
                looks = by_owner.context(UNSEEN_EDITS)?;
            } else if self.client.members_among(space, &[]).await?.retention(ty).rule() != finding.retention.rule() {
                bail!("its rule has been changed meanwhile; run this again");
            }
            for periods in looks {
                let earlier = std::mem::replace(finding, Finding::new(watch, &periods, ty, self.clock));
                finding.keep_within(Some(&earlier));
            }
        }
        let cutoff_ms = finding.expiry.expiring.last().copied();
        let edit = match ends_seal {
            true => Some(end_seal(cutoff_ms)),
            false => finding.expiry.edit(ty, &finding.retention, now_ms),
        };
        let Some(edit) = edit else { return Ok(None) };
        self.ensure_same_era(&self.client.map())?;
        Ok(Some(self.client.extend(space, &edit).await?))
    }
}
