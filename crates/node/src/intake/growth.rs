//! Keeping owners from passing the limit on types together.
//!
//! Each may add types unasked while it knows of no more than a third of the limit. Beyond that it takes an exclusive claim,
//! under which no other adds any. Once both co-owners have answered, its log has all of the space's types. While an owner
//! is away nobody waits, and each goes by the types that it knows.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{ChangeId, DeviceId, Members, OWNERS, Role, SpaceId, TreeId, TypeName, limits::TYPES_PER_SPACE};
use instep_rules::Contest;
use instep_wire::{Now, Offered, Record, ShortName};

use super::naming::KEPT;
use crate::{
    ledger::{Claim, ClaimId, Ledger},
    log::{Log, News},
    replication::{Clearance, Replication},
};

const UNCLAIMED_TYPES: usize = TYPES_PER_SPACE / OWNERS;
/// The claim is kept for so long while payloads come. A batch that takes longer has to be offered again.
const SHORT_UPLOAD: Duration = Duration::from_secs(1);

/// The names of different owners are rivals.
fn name(ledger: &Ledger) -> ShortName {
    let mut change = ChangeId::default();
    change.0[..8].copy_from_slice(&u64::from(ledger.me()).to_be_bytes());
    ShortName::of(TreeId([0xff; 32]), change)
}

/// How many types an offer would add. It is none if neither its `sender` nor an author is a writer.
pub(super) fn count_new_types(log: &mut Log, space: SpaceId, sender: DeviceId, offered: &Offered) -> usize {
    let count = log.count_new_types(space, types_of(offered.records.iter()));
    let has_writer = |members: &Members| {
        let mut devices = offered.records.iter().map(|record| &record.change.author).chain([&sender]);
        devices.any(|device| members.role(device) >= Some(Role::Writer))
    };
    if count > 0 && log.members(space).is_ok_and(|it| has_writer(&it.logged)) { count } else { 0 }
}

fn types_of<'a>(records: impl Iterator<Item = &'a Record>) -> impl Iterator<Item = &'a TypeName> {
    records.filter(|record| record.nonce.is_some()).map(|record| &record.ty)
}

#[derive(Default)]
struct Lease {
    claim: Option<ClaimId>,
    /// It is kept until then for a batch that is to be offered again.
    until: Now,
}

/// The spaces in which the node wants to add types.
#[derive(Default)]
pub(super) struct Growth(BTreeMap<SpaceId, Lease>);

impl Growth {
    /// Makes the claim for offers with so many `new` types, if they need it. Returns whether they do.
    pub fn claim(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        (space, new): (SpaceId, usize),
        now: Now,
    ) -> bool {
        let known = log.types(space).count();
        if known + new <= UNCLAIMED_TYPES || !replication.has_two_sound_co_owners(ledger, &ledger.place(space), now) {
            return false;
        }
        let Lease { claim, .. } = self.0.entry(space).or_default();
        if claim.is_none_or(|claim| !ledger.claims.contains_key(&claim)) {
            let puts = [(TypeName::members(), vec![name(ledger)])].into();
            *claim = replication.claim(ledger, Claim { space, puts }, now);
        }
        true
    }

    /// Whether a co-owner has yet to answer the claim.
    pub fn is_unanswered(&self, ledger: &Ledger, replication: &Replication, space: SpaceId) -> bool {
        self.0.get(&space).and_then(|it| it.claim).is_some_and(|claim| !replication.is_known_to_all(ledger, claim))
    }

    /// Whether the `new` changes of a batch may be logged, as far as their types go.
    pub fn contest(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        cleared: Clearance<'_>,
        new: &News<'_>,
        will_upload: impl Fn() -> bool,
        now: Now,
    ) -> Contest {
        let space = cleared.space();
        let more = log.count_new_types(space, types_of(new.iter().map(|(record, _)| *record)));
        if more == 0 || !cleared.has_two_sound_co_owners(ledger, now) {
            return Contest::Won;
        }
        let own = name(ledger);
        let has_rival = cleared.claimed_among(own.tree()..=own.tree()).any(|name| name != own);
        if !has_rival && log.types(space).count() + more <= UNCLAIMED_TYPES {
            return Contest::Won;
        }
        let lease = self.0.entry(space).or_default();
        let contest = match lease.claim {
            Some(claim) if cleared.is_known_to_all(ledger, claim) => cleared.contest(ledger, claim),
            Some(claim) => cleared.contest(ledger, claim).max(Contest::Waits),
            None if has_rival => Contest::Yields,
            None => Contest::Waits,
        };
        match contest {
            Contest::Won if will_upload() => lease.until = lease.until.max(now + SHORT_UPLOAD),
            Contest::Waits => lease.until = now + KEPT,
            Contest::Won | Contest::Yields => lease.until = Now::ZERO,
        }
        contest
    }

    /// Gives up the claims that are kept no longer, but in the spaces whose offers are `waiting` for them.
    pub fn lapse(&mut self, is_waiting: impl Fn(&SpaceId) -> bool, now: Now) -> impl Iterator<Item = ClaimId> {
        self.0.extract_if(.., move |space, it| now >= it.until && !is_waiting(space)).filter_map(|(_, it)| it.claim)
    }
}
