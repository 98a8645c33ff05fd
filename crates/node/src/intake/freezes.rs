//! Keeping writes out of a type's old periods at all three owners, while one of them judges a lost cutoff.
//!
//! A freeze is a claim. Once both co-owners have answered a later quorum check, the own log has every write that any owner
//! will log in those periods until the claim is closed.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use instep_model::{Prefix, SpaceId, TypeName};
use instep_wire::{Now, ShortName};

use crate::{
    ledger::{Claim, ClaimId, Ledger},
    replication::{Clearance, Replication},
};

/// How many of a name's first 64 bits have the time. Those before them are the type's, so a range finds its freezes.
const TIME_BITS: u32 = 44;
const LATEST_MS: u64 = (1 << TIME_BITS) - 1;

fn name(ty: &TypeName, end_ms: u64) -> ShortName {
    // Lower seeds give the names of the type's cutoffs and rules.
    let hash = xxhash_rust::xxh3::xxh3_128_with_seed(ty.plain_str().as_bytes(), 2);
    let time = |ms: u64| u128::from(ms) << u64::BITS;
    ShortName::from((hash & !time(LATEST_MS) | time(end_ms.min(LATEST_MS))).to_be_bytes())
}

/// Whether any owner has frozen this period.
pub(super) fn is_frozen(cleared: Clearance<'_>, period: &TypeName) -> bool {
    let [first, last] = [period.period_end_ms(), LATEST_MS].map(|end_ms| name(period, end_ms));
    let trees: RangeInclusive<Prefix> = first.tree()..=last.tree();
    cleared.claimed_among(trees).any(|name| name.change() == first.change())
}

struct Freeze {
    /// It covers the periods that end by this time.
    end_ms: u64,
    claim: Option<ClaimId>,
    until: Now,
}

/// The node's own, by the types' plain names.
#[derive(Default)]
pub(crate) struct Freezes {
    wanted: BTreeMap<(SpaceId, TypeName), Freeze>,
    replaced: Vec<ClaimId>,
}

impl Freezes {
    pub(super) fn has(&self, space: SpaceId, ty: &TypeName) -> bool {
        self.wanted.contains_key(&(space, ty.clone()))
    }

    /// Whether the periods that end by `needed_ms` are frozen at all three owners.
    pub(super) fn holds(
        &self,
        ledger: &Ledger,
        cleared: Clearance<'_>,
        ty: &TypeName,
        needed_ms: u64,
        now: Now,
    ) -> bool {
        let freeze = self.wanted.get(&(cleared.space(), ty.clone())).filter(|freeze| needed_ms <= freeze.end_ms);
        let is_known_to_all =
            freeze.and_then(|it| it.claim).is_some_and(|claim| cleared.is_known_to_all(ledger, claim));
        is_known_to_all && cleared.has_two_sound_co_owners(ledger, now)
    }

    /// Freezes the periods that end by `needed_ms` for the time of `patience`, and with them those that end by `due_ms`. If they
    /// are frozen already, the freeze has served its purpose, and ends at the next beat.
    pub(super) fn want(
        &mut self,
        ledger: &Ledger,
        cleared: Clearance<'_>,
        ty: &TypeName,
        (needed_ms, due_ms): (u64, u64),
        patience: Duration,
        now: Now,
    ) {
        // It could not be answered, and would hold up writes for as long as that owner is away.
        if !cleared.has_two_sound_co_owners(ledger, now) {
            self.replaced.extend(self.wanted.remove(&(cleared.space(), ty.clone())).and_then(|freeze| freeze.claim));
            return;
        }
        let holds = self.holds(ledger, cleared, ty, needed_ms, now);
        let until = now + patience;
        let new = || Freeze { end_ms: needed_ms.max(due_ms), claim: None, until };
        let freeze = self.wanted.entry((cleared.space(), ty.clone())).or_insert_with(new);
        if freeze.end_ms < needed_ms {
            self.replaced.extend(std::mem::replace(freeze, new()).claim);
        }
        freeze.until = if holds { Now::ZERO } else { until.max(freeze.until) };
    }

    /// Makes the claims that are wanted, and on a `beat` closes those that are not any more.
    pub fn advance(&mut self, ledger: &mut Ledger, replication: &mut Replication, beat: bool, now: Now) {
        let ended = self.wanted.extract_if(.., |_, freeze| beat && now > freeze.until);
        for claim in ended.filter_map(|(_, freeze)| freeze.claim).chain(self.replaced.drain(..)) {
            replication.close_claim(claim);
        }
        for ((space, ty), freeze) in &mut self.wanted {
            if freeze.claim.is_none_or(|claim| !ledger.claims.contains_key(&claim)) {
                let puts = [(ty.clone(), vec![name(ty, freeze.end_ms)])].into();
                freeze.claim = replication.claim(ledger, Claim { space: *space, puts }, now);
            }
        }
    }
}
