//! Claiming what an offer deletes, so that no owner confirms a write which a deletion in another's log has already doomed.
//!
//! A logged deletion always takes effect, even if its owner crashes before it has shipped it. But the claim reaches a second owner
//! first, so every later quorum check hears of it. Writes to its target are `Contested` until the log has what has come of it.

use instep_model::{ChangeId, Deletion, DeviceId, Kind, Role, SpaceId, TreeId};
use instep_rules::Contest;
use instep_wire::{Now, Offered, Record, ShortName};

use super::Intake;
use crate::{
    ledger::{Claim, ClaimId, Ledger},
    log::{Log, News},
    replication::{Clearance, Replication},
};

/// The name under which the deletion of a tree or a space is claimed. It is no object's, and is the same for all deletions of
/// one target, so such a claim has no rival.
fn name_of(target: [u8; 32]) -> ShortName {
    ShortName::of(TreeId(target.map(|byte| !byte)), ChangeId(target))
}

/// The id of the tree or space that a record deletes.
fn target_of(space: SpaceId, Record { ty, change, .. }: &Record) -> Option<[u8; 32]> {
    if change.kind != Kind::Extension {
        return None;
    }
    match Deletion::of(space, ty, change.tree(), change)? {
        Deletion::Purge(tree) => Some(tree.0),
        Deletion::Space => Some(space.0),
        Deletion::Cutoff { .. } => None,
    }
}

/// Whether the `new` changes of a batch may be logged, as far as deletions go. `claim` is that of its offer.
pub(super) fn contest(ledger: &Ledger, cleared: Clearance<'_>, claim: Option<ClaimId>, new: &News<'_>) -> Contest {
    let space = cleared.space();
    let mut records = new.iter().map(|(record, _)| *record);
    // A deletion is alone in its batch.
    if let Some(target) = records.clone().find_map(|record| target_of(space, record)) {
        let is_announced = claim.is_some_and(|claim| cleared.has_announced(ledger, claim, name_of(target)));
        return if is_announced { Contest::Won } else { Contest::Yields };
    }
    if ledger.claims.is_empty() {
        return Contest::Won;
    }
    let is_claimed = |target| cleared.is_claimed(name_of(target));
    // A space's members outlast its deletion, and a revocation must not wait.
    let may_be_doomed =
        |record: &Record| !record.ty.is_members() && (is_claimed(space.0) || is_claimed(record.change.tree().0));
    if records.any(may_be_doomed) { Contest::Yields } else { Contest::Won }
}

impl Intake {
    /// Whether all writes to a space wait for an owner that may have its deletion.
    pub fn is_held_by_a_deletion(log: &Log, replication: &Replication, space: SpaceId, now: Now) -> bool {
        replication.has_lingering_claim(space, name_of(space.0), now) && !log.store.is_deleted(space)
    }

    /// Claims the deletions of an offer whose round has yet to begin. Nobody but an admin can hold up writes that way.
    pub(super) fn claim_deletions(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        (sender, space, offered): (DeviceId, SpaceId, &Offered),
        now: Now,
    ) -> Option<ClaimId> {
        let mut claim = Claim { space, puts: Default::default() };
        for record in &offered.records {
            let Some(target) = target_of(space, record) else { continue };
            let members = &log.members(space).ok()?.logged;
            if [sender, record.change.author].iter().any(|device| members.role(device) == Some(Role::Admin)) {
                claim.puts.entry(record.ty.clone()).or_default().push(name_of(target));
            }
        }
        if claim.puts.is_empty() {
            return None;
        }
        let id = replication.claim(ledger, claim, now)?;
        self.deleting.push((space, id));
        Some(id)
    }

    /// Closes the claims whose offers wait no longer.
    pub(super) fn close_claims_of_deletions(&mut self, replication: &mut Replication) {
        let is_decided = |(space, id): &mut (SpaceId, ClaimId)| {
            !self.waiting.get(space).into_iter().flatten().any(|offer| offer.deletions == Some(*id))
        };
        for (_, id) in self.deleting.extract_if(.., is_decided) {
            replication.close_claim(id);
        }
    }
}
