//! A backup that has both a cutoff and what its cluster has saved after losing that, as when disks are rolled back.
//!
//! No owner sends the changes of a period that it has deleted. So if such changes follow the cutoff, and a later full run
//! lacks that, the cluster has gone on without it. The restore then does too, and so without the edits that descend from it.

use std::collections::BTreeSet;

use instep_model::{Change, ChangeId, Deletion, DeviceId, Members, SpaceId, TypeName};
use instep_wire::Record;

/// Follows one space's records, in the order of their source.
pub(super) struct Relapse {
    space: SpaceId,
    edits: Vec<Change>,
    members: Members,
    /// Those of the last full run, and of the runs since.
    latest: Members,
    /// The periods that have had changes after their cutoffs.
    revived: BTreeSet<TypeName>,
}

impl Relapse {
    pub fn new(space: SpaceId, admin: DeviceId) -> Self {
        let members = Members::new(space, admin);
        Self { space, edits: Vec::new(), latest: members.clone(), members, revived: BTreeSet::new() }
    }

    pub fn add(&mut self, Record { ty, change, .. }: &Record) {
        if ty.is_members() {
            if self.edits.first().is_some_and(|first| first.id() == change.id()) {
                self.latest = Members::new(self.space, self.members.cluster_admin());
            }
            self.members.apply(change);
            self.latest.apply(change);
            self.edits.push(change.clone());
        } else if !change.is_purge() && self.members.has_expired(ty) {
            self.revived.insert(ty.clone());
        }
    }

    /// The edits to leave out, and the members without those. `None` if there is none.
    pub fn lost_edits(mut self) -> Option<(BTreeSet<ChangeId>, Members)> {
        self.revived.retain(|period| !self.latest.has_expired(period));
        let is_lost_cutoff = |edit: &Change| match Deletion::of(self.space, &TypeName::members(), edit.tree(), edit) {
            Some(Deletion::Cutoff { ty, end_ms }) => {
                self.revived.iter().any(|period| period.plain() == ty && period.period_end_ms() <= end_ms)
            }
            _ => false,
        };
        self.revived.first()?;
        let (mut lost, mut members) = (BTreeSet::new(), Members::new(self.space, self.members.cluster_admin()));
        for edit in &self.edits {
            if is_lost_cutoff(edit) || edit.parents.iter().any(|parent| lost.contains(parent)) {
                lost.insert(edit.id());
            } else {
                members.apply(edit);
            }
        }
        Some((lost, members))
    }
}
