//! Whether a cutoff that a restore has lost would delete only what its signer meant. [`Cutoff::may_come_back`] has the rule.
//!
//! That takes a digest of each period from before the cutoff. Its seal has one. For a backup that lacks a period's last
//! writes, the node has another from before the space was opened.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Digest, Extension, SpaceId, TypeName};
use instep_rules::{Cutoff, PeriodState};
use instep_store::Result;

use crate::{ledger::Ledger, log::Log};

/// A space as a restore has brought it.
struct Snapshot {
    /// Nothing in it was saved after this time.
    as_of_ms: u64,
    digests: BTreeMap<TypeName, Digest>,
}

#[derive(Default)]
pub(crate) struct Restored(BTreeMap<SpaceId, Snapshot>);

impl Restored {
    /// Takes the operator's word that nothing in these closed spaces was saved after those times.
    pub fn note(&mut self, log: &Log, ledger: &Ledger, spaces: BTreeMap<SpaceId, u64>) {
        for (space, as_of_ms) in spaces.into_iter().filter(|(space, _)| ledger.is_closed(*space)) {
            let periods = log.types(space).filter(|ty| !ty.is_plain());
            let digests = BTreeMap::from_iter(periods.map(|it| (it.clone(), log.store.digest(space, it))));
            if !digests.is_empty() {
                self.0.insert(space, Snapshot { as_of_ms, digests });
            }
        }
    }

    /// The end and the state of each period of a type that has objects, and that the `cutoff` would delete.
    pub(super) fn reach(
        &self,
        log: &Log,
        space: SpaceId,
        ty: &TypeName,
        cutoff: Cutoff,
    ) -> Result<Vec<(u64, PeriodState)>> {
        let periods = log.periods(space, ty).filter(|it| it.period_end_ms() <= cutoff.end_ms);
        let periods = BTreeSet::from_iter(periods.filter(|it| !log.store.is_type_dead(space, it)));
        if periods.is_empty() {
            return Ok(Vec::new());
        }
        let unsaved = log.unsaved_to(log.end()).filter(|(it, _)| it.space == space);
        let unsaved = BTreeSet::from_iter(unsaved.map(|(it, _)| &it.ty));
        let sealed = sealed_digests(log, space, ty, cutoff)?;
        let restored = self.0.get(&space).filter(|it| it.as_of_ms <= cutoff.now_ms);
        let state = |period: &TypeName| match log.store.digest(space, period) {
            _ if unsaved.contains(period) => PeriodState::Other,
            digest if sealed.contains(&(period.period_end_ms(), digest)) => PeriodState::AsSealed,
            digest if restored.and_then(|it| it.digests.get(period)) == Some(&digest) => PeriodState::AsRestored,
            _ => PeriodState::Other,
        };
        Ok(periods.into_iter().map(|period| (period.period_end_ms(), state(period))).collect())
    }
}

/// What the cutoff's own seal names. That bears the millisecond before it.
fn sealed_digests(log: &Log, space: SpaceId, ty: &TypeName, cutoff: Cutoff) -> Result<Vec<(u64, Digest)>> {
    let mut sealed = Vec::new();
    log.read_edits(space, |edit| {
        if let Some(Ok(Extension::Seal { ty: of, now_ms, digests, .. })) = Extension::of(edit)
            && of == *ty
            && now_ms.checked_add(1) == Some(cutoff.now_ms)
        {
            sealed.extend(digests);
        }
    })?;
    Ok(sealed)
}
