//! Telling a space that is only older than a deletion from one that has gone on without it.
//!
//! A restore is a union. If a cluster has lost a cutoff, or the deletion of a space, and has taken writes since, the union
//! would delete what the signer could not have meant.

use std::collections::BTreeMap;

use instep_model::{Deletion, DeviceId, Members, SpaceId, TypeName};
use instep_wire::{Position, Record};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Entry, Intent};

/// How long a command may take from choosing a deletion's time until that is saved, with the error of its clock.
const UNDER_WAY_MS: u64 = 300_000;

/// A space as one source has it, or the cluster.
#[derive(Debug, Clone)]
pub struct Version {
    /// Who has it, in words.
    pub holder: String,
    /// Whether that is a backup. Nothing in one was saved after its last run.
    pub is_backup: bool,
    /// Its members.
    pub members: Members,
    /// The latest time at which devices are known to have been able to save in it.
    pub alive_ms: u64,
    /// The time of the latest change in each period, by its author's clock.
    pub written_ms: BTreeMap<TypeName, u64>,
    /// For a node's folder, where its log ends.
    pub log_end: Option<Position>,
    /// For an owner's folder, the places in its own log and in its peers' that it had reached while it could save.
    pub reached: Vec<Position>,
    /// When it was deleted.
    pub deleted_ms: Option<u64>,
    /// For each of a source's blocks, a hash of all changes up to its end. A source that has another's last has all of that.
    pub stages: Vec<u64>,
}

fn is_reached(period: &TypeName, ty: &TypeName, end_ms: u64) -> bool {
    period.plain() == *ty && period.period_end_ms() <= end_ms
}

impl Version {
    /// One that has nothing yet.
    pub fn new(holder: &str, space: SpaceId, admin: DeviceId) -> Self {
        Self {
            holder: holder.into(),
            is_backup: false,
            members: Members::new(space, admin),
            alive_ms: 0,
            written_ms: BTreeMap::new(),
            log_end: None,
            reached: Vec::new(),
            deleted_ms: None,
            stages: Vec::new(),
        }
    }

    /// Takes in the next block of a source.
    pub(super) fn add(&mut self, records: &[Record]) {
        let mut stage = self.stages.last().copied().unwrap_or(0);
        for record in records {
            stage = xxh3_64_with_seed(&record.change.id().0, stage);
            self.apply(record);
        }
        self.stages.push(stage);
    }

    fn apply(&mut self, Record { ty, change, .. }: &Record) {
        if !ty.is_members() {
            let latest_ms = self.written_ms.entry(ty.clone()).or_default();
            *latest_ms = change.time_ms.max(*latest_ms);
            return;
        }
        self.members.apply(change);
        if self.members.is_deleted() {
            self.deleted_ms.get_or_insert(change.time_ms);
        }
    }

    /// Lets the owners' logs say whether its changes may be later than an entry's deletion, since their authors' clocks may be wrong.
    pub(super) fn heed(&mut self, entry: &Entry) {
        let (is_lacking, reach) = match &entry.intent {
            Intent::CutOff { ty, end_ms } => (!self.members.has_expired(&ty.in_period(*end_ms)), Some((ty, *end_ms))),
            Intent::DeleteSpace => (!self.members.is_deleted(), None),
            _ => return,
        };
        let is_in_reach = |period: &TypeName| reach.is_none_or(|(ty, end_ms)| is_reached(period, ty, end_ms));
        if self.log_end.is_some_and(|end| entry.follows(&end)) {
            self.written_ms.retain(|period, _| !is_in_reach(period));
        } else if is_lacking && self.reached.iter().any(|place| entry.lacks_boot_of(place)) {
            for (_, written_ms) in self.written_ms.iter_mut().filter(|(period, _)| is_in_reach(period)) {
                *written_ms = u64::MAX;
            }
        }
    }

    /// Whether it seems to have been open to writes, after an entry's deletion and within its reach.
    pub fn has_outlived(&self, entry: &Entry) -> bool {
        match &entry.intent {
            Intent::CutOff { ty, end_ms } => entry.time_ms < self.alive_ms.max(self.last_write_ms(ty, *end_ms)),
            _ => self.has_outlived_deletion(entry.time_ms),
        }
    }

    fn last_write_ms(&self, ty: &TypeName, end_ms: u64) -> u64 {
        let reached = self.written_ms.iter().filter(|(period, _)| is_reached(period, ty, end_ms));
        reached.map(|(_, time_ms)| *time_ms).max().unwrap_or(0)
    }

    /// Whether it has gone on after a deletion of the space at this time.
    fn has_outlived_deletion(&self, time_ms: u64) -> bool {
        self.is_well_after(time_ms) || self.written_ms.values().any(|written_ms| *written_ms > time_ms)
    }

    /// Whether it was open when a deletion of this time can no longer have been under way.
    fn is_well_after(&self, time_ms: u64) -> bool {
        time_ms.saturating_add(UNDER_WAY_MS) < self.alive_ms
    }

    /// The deletions of `other` that this one has gone on without.
    pub fn outlived(&self, other: &Self) -> Vec<Deletion> {
        if self.members.name().is_none() || self.members.is_deleted() {
            return Vec::new();
        }
        let mut outlived =
            Vec::from_iter(other.deleted_ms.filter(|it| self.has_outlived_deletion(*it)).map(|_| Deletion::Space));
        for (ty, retention) in other.members.retentions() {
            let (own, told_ms) = (self.members.retention(ty), retention.told_ms());
            let Some(end_ms) = retention.cutoff_ms().filter(|it| Some(*it) > own.cutoff_ms()) else { continue };
            // A backup can run during an expiry. New objects then go in later periods.
            let was_under_way = !self.is_well_after(told_ms) && own.due_ms(told_ms) >= Some(end_ms);
            if told_ms < self.last_write_ms(ty, end_ms) || told_ms < self.alive_ms && !was_under_way {
                outlived.push(Deletion::Cutoff { ty: ty.clone(), end_ms });
            }
        }
        outlived
    }
}
