//! Whether a batch's authors may write it: by their present rights, or because it was saved before a restore.

use instep_model::{DeviceId, Members, NeededRights, NodeIndex, Right, Role};
use instep_wire::{Record, Refusal, Verdict};

use super::{
    Evidence, NewChange, Offer, OfferKind, Outcome,
    checks::{Check, Checks, ensure, is_essential},
};

/// Whether a record may come back whatever its author's grant has become, since these `provers` have called it saved.
///
/// The old nodes of a rebuilt cluster go on signing until they hear of that. So their word never counts for what only an admin
/// may do, and counts for a revoked author only if they had that revocation themselves.
pub fn is_proven(members: &Members, record: &Record, mut provers: impl Iterator<Item = NodeIndex>) -> bool {
    let author = &record.change.author;
    !is_essential(record) && provers.any(|node| members.role(author).is_some() || members.was_revoked_on(author, node))
}

/// Why a change may be logged.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ground {
    /// Its author may write it now.
    Right,
    /// The operator, a node or a present admin says that it was saved.
    Saved,
    /// Only its sender says so.
    PassedOn,
}

impl<E: Evidence> Checks<'_, E> {
    pub(super) fn authors_have_the_right(&mut self) -> Check {
        // The quorum check has brought every saved change into the log, so no saved object can pass for a new one.
        let mut rights = NeededRights::default();
        let needs = self
            .new_changes()
            .iter()
            .map(|&NewChange { record, is_tree_known }| (record, rights.next(&record.change, is_tree_known)));
        for (record, needed) in needs.chain(self.orphan().map(|orphan| (orphan, Right::Write))) {
            let Some(ground) = self.ground(record, needed) else {
                let cannot_tell = self.offer.kind != OfferKind::Fresh && self.evidence.has_forgotten_proofs();
                ensure(!cannot_tell, Outcome::Now(Verdict::Unavailable))?;
                return Err(Outcome::refused(Refusal::NotPermitted));
            };
            self.passed_on += u64::from(ground == Ground::PassedOn);
        }
        self.purge_is_an_admins()
    }

    fn ground(&self, record @ Record { ty, change, .. }: &Record, needed: Right) -> Option<Ground> {
        let Offer { kind, members, .. } = *self.offer;
        if members.right(&change.author, ty) >= needed {
            Some(Ground::Right)
        } else if kind == OfferKind::Restore {
            members.is_valid(change, ty).then_some(Ground::Saved)
        } else if !members.ever_allowed(&change.author, ty) {
            None
        } else if is_proven(members, record, self.evidence.provers(change.id())) || self.evidence.is_vouched_for(record)
        {
            Some(Ground::Saved)
        } else {
            self.may_be_passed_on(record, needed).then_some(Ground::PassedOn)
        }
    }

    /// Devices hold others' changes only once they are saved. So an honest writer that offers a former writer's change is bringing
    /// back what the cluster has lost, and with it all the later work that descends from it. A cluster that has never been
    /// restored has lost nothing, as far as it can tell. But even that believes an admin, since a revocation must not stay lost.
    fn may_be_passed_on(&self, record: &Record, needed: Right) -> bool {
        let Offer { sender, members, was_ever_restored, .. } = *self.offer;
        let could_write_it = |sender: DeviceId| members.right(&sender, &record.ty) >= needed;
        (was_ever_restored || is_essential(record))
            && !self.is_from_cluster_admin()
            && sender.is_some_and(could_write_it)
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
