//! Whether a batch's authors may write it: by their present rights, or because it was saved before a restore.

use instep_model::{DeviceId, Kind, Members, NeededRights, Right, Role};
use instep_wire::{Record, Refusal, Verdict};

use super::{
    Evidence, NewChange, Offer, OfferKind, Outcome,
    checks::{Check, Checks, ensure},
};

/// Whether a node's proof that a record was saved lets it come back, whatever its author's grant has become.
///
/// Old nodes go on signing until they hear of a rebuild. So a proof neither outranks a revocation, nor counts for what only an
/// admin may do.
pub fn may_rest_on_proof(members: &Members, Record { ty, change, .. }: &Record) -> bool {
    !ty.is_members() && change.kind != Kind::Extension && members.role(&change.author).is_some()
}

impl<E: Evidence> Checks<'_, E> {
    pub(super) fn authors_have_the_right(&self) -> Check {
        if !self.records().all(|record| self.is_permitted(record, Right::Write)) && !self.is_permitted_to_create() {
            let cannot_tell = self.offer.kind != OfferKind::Fresh && self.evidence.has_forgotten_proofs();
            ensure(!cannot_tell, Outcome::Now(Verdict::Unavailable))?;
            return Err(Outcome::refused(Refusal::NotPermitted));
        }
        self.purge_is_an_admins()
    }

    fn is_permitted(&self, record @ Record { ty, change, .. }: &Record, needed: Right) -> bool {
        let Offer { kind, members, .. } = *self.offer;
        if members.right(&change.author, ty) >= needed {
            return true;
        } else if kind == OfferKind::Restore {
            return members.is_valid(change, ty);
        }
        let is_proven = || self.evidence.has_proof(change.id()) && may_rest_on_proof(members, record);
        let was_saved = self.is_passed_on(record, needed) || is_proven() || self.evidence.is_vouched_for(record);
        was_saved && members.ever_allowed(&change.author, ty)
    }

    /// Devices hold others' changes only once they are saved. So a writer that offers a former writer's change is bringing back
    /// what a restored cluster has lost, and with it all the later work that descends from it.
    fn is_passed_on(&self, record: &Record, needed: Right) -> bool {
        let could_write_it = |sender: DeviceId| self.offer.members.right(&sender, &record.ty) >= needed;
        !self.is_from_cluster_admin() && self.offer.sender.is_some_and(could_write_it)
    }

    /// The quorum check has brought every saved change into the log, so no saved object can pass for a new one.
    fn is_permitted_to_create(&self) -> bool {
        let mut needed = NeededRights::default();
        let is_permitted = |&NewChange { record, is_tree_known }: &NewChange<'_>| {
            self.is_permitted(record, needed.next(&record.change, is_tree_known))
        };
        self.orphan().is_none() && self.new_changes().iter().all(is_permitted)
    }

    fn purge_is_an_admins(&self) -> Check {
        let Offer { sender, members, .. } = *self.offer;
        let is_admin = |device: DeviceId| members.role(&device) == Some(Role::Admin);
        let is_an_admins = |Record { ty, change: purge, .. }: &Record| {
            members.is_valid(purge, ty) && (is_admin(purge.author) || sender.is_some_and(is_admin))
        };
        let mut purges = self.records().filter(|record| record.change.is_purge());
        ensure(purges.all(is_an_admins), Outcome::refused(Refusal::NotPermitted))
    }
}
