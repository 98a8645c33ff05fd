//! The checks of each kind of offer, in order, and those of them that concern neither rights nor retention.

use instep_model::{Deletion, Extension, Kind, OWNERS, SpaceId, limits::TYPES_PER_SPACE};
use instep_wire::{Record, Refusal, Verdict};

use super::{Capacity, Deleted, Effect, Evidence, Fit, NewChange, Offer, OfferKind, Outcome, retention};

/// A batch passes a check, or has its outcome.
pub(super) type Check = Result<(), Outcome>;

pub(super) fn ensure(passes: bool, otherwise: Outcome) -> Check {
    if passes { Ok(()) } else { Err(otherwise) }
}

/// One batch that is being decided on.
pub(super) struct Checks<'a, E> {
    pub offer: &'a Offer<'a>,
    pub evidence: &'a E,
    pub effects: Vec<Effect>,
    pub passed_on: u64,
}

impl<'a, E: Evidence> Checks<'a, E> {
    pub fn fresh(&mut self) -> Check {
        self.as_from_any_device()?;
        self.no_second_object()?;
        self.periods_are_unsealed()?;
        self.types_fit(TYPES_PER_SPACE)?;
        self.owner_has_capacity()
    }

    pub fn brought_back(&mut self) -> Check {
        self.as_from_any_device()?;
        self.periods_are_unsealed()?;
        self.types_fit(TYPES_ONCE_SAVED)?;
        self.owner_has_capacity()
    }

    /// The operator answers for the sources, so neither present rights nor retention keep anything out.
    pub fn restored(&mut self) -> Check {
        self.authors_have_the_right()?;
        self.is_well_formed()?;
        self.unconfirmed_names_are_free()?;
        self.standing_is_current()?;
        self.parents_are_here()?;
        self.space_exists()?;
        self.types_fit(TYPES_ONCE_SAVED)?;
        self.owner_has_capacity()
    }

    /// Only a member hears of a deletion, so any other sender would wait for it in vain. If all that is left of its batch is
    /// here, that was saved before its sender was revoked. If nothing is left, only the sender knows whether it was.
    pub fn deleted(&self) -> Check {
        let Offer { kind, sender, fit, deleted, members, .. } = *self.offer;
        let sender = sender.ok_or(Outcome::Then(Verdict::Unavailable))?;
        if members.role(&sender).is_some() || deleted == Deleted::All && kind == OfferKind::BroughtBack {
            return Err(Outcome::Then(Verdict::Gone));
        }
        let is_rest_here = deleted == Deleted::Part && matches!(fit, Fit::New([]));
        ensure(is_rest_here, Outcome::refused(Refusal::NotPermitted))
    }

    fn as_from_any_device(&mut self) -> Check {
        self.space_is_open()?;
        self.follows_no_waiting_cutoff()?;
        self.authors_have_the_right()?;
        self.is_well_formed()?;
        self.is_alive()?;
        self.standing_is_current()?;
        self.parents_are_here()?;
        self.space_exists()?;
        self.private_content_is_allowed()?;
        self.retention_allows()
    }

    /// No log has private content ahead of the space's mark, which stops a node of 0.10.0 from serving it.
    ///
    /// A new type is refused. The rest waits for the mark: a restore has lost that, or the type is from the time of 0.10.0.
    fn private_content_is_allowed(&self) -> Check {
        let Offer { kind, members, is_sender_old, .. } = *self.offer;
        if members.allows_private() || is_sender_old {
            return Ok(());
        }
        let mut private = self.records().filter(|record| record.has_private_content()).peekable();
        if private.peek().is_none() {
            return Ok(());
        }
        let is_new = |record: &Record| !self.evidence.types().any(|ty| ty.plain_str() == record.ty.plain_str());
        ensure(kind != OfferKind::Fresh || !private.any(is_new), Outcome::refused(Refusal::NotPermitted))?;
        Err(Outcome::Now(Verdict::Contested))
    }

    pub fn new_changes(&self) -> &'a [NewChange<'a>] {
        match self.offer.fit {
            Fit::New(new) => new,
            Fit::Orphan(_) => &[],
        }
    }

    pub fn orphan(&self) -> Option<&'a Record> {
        match self.offer.fit {
            Fit::New(_) => None,
            Fit::Orphan(orphan) => Some(orphan),
        }
    }

    /// The records that are judged: the new ones, or the one that lacks a parent.
    pub fn records(&self) -> impl Iterator<Item = &'a Record> + use<'a, E> {
        self.new_changes().iter().map(|new| new.record).chain(self.orphan())
    }

    pub fn is_from_cluster_admin(&self) -> bool {
        self.offer.sender == Some(self.offer.members.cluster_admin())
    }

    /// The space may have been closed since the offer came. The admin's own edits help to check its members.
    fn space_is_open(&self) -> Check {
        let admin = self.offer.members.cluster_admin();
        let is_admins_edit = |record: &Record| record.ty.is_members() && record.change.author == admin;
        let may_pass = !self.offer.is_closed || self.is_from_cluster_admin() || self.records().all(is_admins_edit);
        ensure(may_pass, Outcome::Now(Verdict::Unavailable))
    }

    fn is_well_formed(&self) -> Check {
        let Offer { space, members, .. } = *self.offer;
        let is_of_other_members = |record: &Record| record.ty.is_members() && record.change.tree() != members.tree();
        let is_invalid = self.records().any(|record| is_of_other_members(record) || is_unsupported(space, record));
        ensure(!is_invalid, Outcome::refused(Refusal::Invalid))
    }

    fn is_alive(&self) -> Check {
        let members = self.offer.members;
        let is_dead = |Record { ty, .. }: &Record| members.is_deleted() && !ty.is_members() || members.has_expired(ty);
        ensure(!self.records().any(is_dead), Outcome::Then(Verdict::Gone))
    }

    /// Only once the edit of the sender's role is saved can no other owner refuse what is offered under the new standing.
    fn standing_is_current(&self) -> Check {
        match self.offer.outdated {
            Some(verdict) => Err(Outcome::Then(verdict)),
            None => Ok(()),
        }
    }

    fn parents_are_here(&self) -> Check {
        ensure(self.orphan().is_none(), Outcome::Now(Verdict::ParentMissing))
    }

    /// A space that the cluster lacks takes only its creation. If a device brings that, it closes the space.
    fn space_exists(&mut self) -> Check {
        let Offer { sender, members, is_closed, .. } = *self.offer;
        let creates = |record: &Record| record.ty.is_members() && members.is_creation(&record.change);
        ensure(members.name().is_some() || self.records().all(creates), Outcome::refused(Refusal::NotPermitted))?;
        if self.records().any(creates) {
            ensure(sender.is_some(), Outcome::Now(Verdict::Unavailable))?;
            if !self.is_from_cluster_admin() && !is_closed {
                self.effects.push(Effect::CloseReturningSpace);
            }
        }
        Ok(())
    }

    /// A put that was never saved must not alter the create-only object that has its name.
    fn unconfirmed_names_are_free(&self) -> Check {
        let has_lost_its_name = |&NewChange { record: Record { ty, change, .. }, is_tree_known }: &NewChange<'_>| {
            is_tree_known && self.evidence.is_unconfirmed(change.id()) && self.offer.members.is_create_only_for_any(ty)
        };
        ensure(!self.new_changes().iter().any(has_lost_its_name), Outcome::refused(Refusal::Named))
    }

    /// A keyed write has the same nonces whenever it is made, but an object's id also has its period. So a restored folder
    /// that repeats the write in another period starts a second object. So can two copies of a folder that each renew one
    /// refused object, with or without a key. Only a node is sure to have the first.
    fn no_second_object(&self) -> Check {
        for &NewChange { record, is_tree_known } in self.new_changes() {
            let starts_an_object = record.nonce.is_some() && !record.change.has_name() && !is_tree_known;
            if starts_an_object && self.evidence.is_in_another_period(record)? {
                return Err(Outcome::refused(Refusal::SecondObject));
            }
        }
        Ok(())
    }

    fn owner_has_capacity(&self) -> Check {
        match self.offer.capacity {
            Capacity::Free => Ok(()),
            Capacity::EssentialsOnly(verdict) => ensure(self.records().all(is_essential), Outcome::Now(verdict)),
            Capacity::Exhausted(verdict) => Err(Outcome::Now(verdict)),
        }
    }
}

/// Owners that miss one admit types side by side, so what a restored cluster gets back may have been saved past the limit.
const TYPES_ONCE_SAVED: usize = TYPES_PER_SPACE * OWNERS;

/// Whether a full disk takes the record: it edits a space's members, or may be a deletion.
pub fn is_essential(record: &Record) -> bool {
    record.ty.is_members() || record.change.kind == Kind::Extension
}

/// Whether the record is an extension that devices do not act on.
fn is_unsupported(space: SpaceId, record @ Record { ty, change, .. }: &Record) -> bool {
    let deletes_space = || Deletion::of(space, ty, change.tree(), change) == Some(Deletion::Space);
    let edits_members = || {
        let is_known = |it| {
            matches!(
                it,
                Ok(Extension::Grant { .. }
                    | Extension::Label(_)
                    | Extension::Repeat { .. }
                    | Extension::Site(_)
                    | Extension::PrivateTypes)
            )
        };
        ty.is_members() && Extension::of(change).is_some_and(is_known)
    };
    change.kind == Kind::Extension
        && !change.is_purge()
        && !deletes_space()
        && !edits_members()
        && !retention::is_edit(record)
}
