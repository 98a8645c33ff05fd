//! Telling a space that is only older than a deletion from one that has gone on without it.
//!
//! A restore is a union. If a cluster has lost a cutoff, or the deletion of a space, and has taken writes since, the union
//! would delete what the signer could not have meant.

use instep_model::{Deletion, DeviceId, Members, SpaceId};
use instep_wire::Record;

/// A space as one source has it, or the cluster.
#[derive(Debug, Clone)]
pub struct Version {
    /// Who has it, in words.
    pub holder: String,
    /// Its members.
    pub members: Members,
    /// The latest time at which devices are known to have been able to save in it.
    pub alive_ms: u64,
    /// When it was deleted.
    pub deleted_ms: Option<u64>,
}

impl Version {
    pub(super) fn new(holder: &str, space: SpaceId, admin: DeviceId) -> Self {
        Self { holder: holder.into(), members: Members::new(space, admin), alive_ms: 0, deleted_ms: None }
    }

    pub(super) fn apply(&mut self, Record { change, .. }: &Record) {
        self.members.apply(change);
        if self.members.is_deleted() {
            self.deleted_ms.get_or_insert(change.time_ms);
        }
    }

    /// The deletions of `other` that this one has gone on without.
    pub fn outlived(&self, other: &Self) -> Vec<Deletion> {
        if self.members.name().is_none() || self.members.is_deleted() {
            return Vec::new();
        }
        let mut outlived = Vec::from_iter(other.deleted_ms.filter(|it| *it < self.alive_ms).map(|_| Deletion::Space));
        for (ty, retention) in other.members.retentions().iter().filter(|(_, it)| it.told_ms() < self.alive_ms) {
            let lacking = retention.cutoff_ms().filter(|it| Some(*it) > self.members.retention(ty).cutoff_ms());
            outlived.extend(lacking.map(|end_ms| Deletion::Cutoff { ty: ty.clone(), end_ms }));
        }
        outlived
    }
}
