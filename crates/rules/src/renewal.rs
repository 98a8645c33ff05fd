//! Which new objects may be made again, once their period has expired before they were saved.
//!
//! That must not bring back what has been saved and has expired since, as an old copy of a device's folder would.

use instep_model::{Retention, TypeName};

/// An object whose first change is on its author's refused list.
#[derive(Debug, Clone, Copy)]
pub struct NewObject<'a> {
    /// The type in its root.
    pub period: &'a TypeName,
    /// The time in its key, or else that of its first change.
    pub created_ms: u64,
    /// Whether it is certain that no node has logged it, from this folder or from any copy, and under any id.
    pub was_never_saved: bool,
    /// What [`NewObject::alibi_ms`] gave when it was refused. That is stored, so copies of the folder have it too.
    pub alibi_ms: Option<u64>,
}

impl NewObject<'_> {
    /// For one that was never saved, and whose own time does not show that: a time that the period of every renewal of it
    /// ends after. Until a cutoff passes that, no copy of the folder can have had one saved that has expired since.
    pub fn alibi_ms(&self, retention: &Retention) -> Option<u64> {
        (self.was_never_saved && retention.may_have_expired(self.period, self.created_ms)).then(|| retention.told_ms())
    }

    /// The period in which it is to be made again, if any, when the device's clock shows `clock_ms`.
    pub fn period_to_renew_in(&self, retention: &Retention, clock_ms: u64) -> Option<TypeName> {
        // Any other period has expired because its objects were old enough.
        if !retention.has_expired(self.period) || !retention.is_undated(self.period.period_end_ms()) {
            return None;
        }
        let is_too_young = !retention.may_have_expired(self.period, self.created_ms);
        let cannot_have_expired = is_too_young || self.was_never_saved || self.alibi_ms >= retention.cutoff_ms();
        match retention.rule() {
            // Every copy of the folder comes to this period, and so to the same object.
            Some(rule) if is_too_young => Some(self.period.in_period(rule.period_end_ms(self.created_ms))),
            _ => cannot_have_expired.then(|| retention.period_for(self.period, clock_ms)),
        }
    }
}
