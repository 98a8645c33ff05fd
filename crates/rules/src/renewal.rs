//! Which new objects may be made again, once their period has expired before they were saved.
//!
//! That must not bring back what has been saved and has expired since, as an old copy of a device's folder would, unless
//! the application asks for it.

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
    /// Whether the application wants it made again, even if it may have been saved and have expired since.
    pub is_wanted_as_new: bool,
}

impl NewObject<'_> {
    /// The period in which it is to be made again, if any, when the device's clock shows `clock_ms`.
    pub fn period_to_renew_in(&self, retention: &Retention, clock_ms: u64) -> Option<TypeName> {
        if !retention.has_expired(self.period) {
            return None;
        }
        // Any other period has expired because its objects were old enough.
        let is_undated = retention.is_undated(self.period.period_end_ms());
        let is_too_young = is_undated && !retention.may_have_expired(self.period, self.created_ms);
        let cannot_have_expired = is_too_young || is_undated && self.was_never_saved;
        match retention.rule() {
            // Every copy of the folder comes to this period, and so to the same object.
            Some(rule) if is_too_young => Some(self.period.in_period(rule.period_end_ms(self.created_ms))),
            _ if cannot_have_expired || self.is_wanted_as_new => Some(retention.period_for(self.period, clock_ms)),
            _ => None,
        }
    }
}
