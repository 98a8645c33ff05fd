//! Choosing a new object's period. That is part of its root, so signing needs each space's retention away from the replica.

use std::{
    collections::BTreeMap,
    sync::{Arc, PoisonError, RwLock},
};

use instep_model::{Mark, Members, Retention, SpaceId, TypeName};

use super::write_key::Derived;
use crate::{Error, Result};

/// A copy of what each joined space's members say of retention.
#[derive(Debug, Clone, Default)]
pub(crate) struct Periods(Arc<RwLock<BTreeMap<SpaceId, BTreeMap<TypeName, Retention>>>>);

impl Periods {
    /// Takes a space's latest members, or `None` once it has been left.
    pub fn follow(&self, space: SpaceId, members: Option<&Members>) {
        let mut spaces = self.0.write().unwrap_or_else(PoisonError::into_inner);
        match members.map(Members::retentions).filter(|types| !types.is_empty()) {
            Some(types) => spaces.insert(space, types.clone()),
            None => spaces.remove(&space),
        };
    }

    pub(super) fn has_periods(&self, space: SpaceId, ty: &TypeName) -> bool {
        let spaces = self.0.read().unwrap_or_else(PoisonError::into_inner);
        spaces.get(&space).and_then(|types| types.get(ty.plain_str())).is_some_and(Retention::has_periods)
    }

    /// The type in the root of a new object of `ty`, when the device's clock shows `clock_ms`.
    pub(super) fn choose(
        &self,
        space: SpaceId,
        ty: TypeName,
        derived: Option<&Derived>,
        clock_ms: u64,
    ) -> Result<TypeName> {
        let spaces = self.0.read().unwrap_or_else(PoisonError::into_inner);
        let retention = spaces.get(&space).and_then(|types| types.get(ty.plain_str()));
        let Some(retention) = retention.filter(|retention| retention.has_periods()) else { return Ok(ty.plain()) };
        if derived.is_some_and(|derived| matches!(derived.mark, Mark::Name(_))) {
            // Only the nodes know whether names have kept all cutoffs out.
            if retention.rule().is_none() && retention.cutoff_ms().is_none() {
                return Ok(ty.plain());
            }
            return Err(Error::Invalid(format!("the type {ty:?} has retention, and so takes no named objects")));
        }
        let Some((rule, time_ms)) = retention.rule().zip(derived.and_then(|derived| derived.time_ms)) else {
            return Ok(retention.period_for(&ty, clock_ms));
        };
        Ok(ty.in_period(rule.period_end_ms(time_ms)))
    }
}
