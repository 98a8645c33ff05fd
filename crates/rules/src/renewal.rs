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
    /// Whether a keyed write has made it. Another copy of the folder may have saved the same write.
    pub is_keyed: bool,
    /// Whether it is certain that no node has logged that change.
    pub was_never_logged: bool,
}

impl NewObject<'_> {
    /// The period in which it is to be made again, if any, when the device's clock shows `clock_ms`.
    pub fn period_to_renew_in(&self, retention: &Retention, clock_ms: u64) -> Option<TypeName> {
        let is_undated = retention.is_undated(self.period.period_end_ms());
        // A key's time may have chosen the period of any object in its batch.
        if !retention.has_expired(self.period) || self.is_keyed && !is_undated {
            return None;
        }
        match retention.rule() {
            // No cutoff has been signed since it could have been due, so none has taken it.
            Some(rule) if self.created_ms.saturating_add(rule.keep_ms) > retention.told_ms() => {
                Some(self.period.in_period(rule.period_end_ms(self.created_ms)))
                    .filter(|period| !retention.has_expired(period))
            }
            _ if is_undated && self.was_never_logged && !self.is_keyed => {
                Some(retention.period_for(self.period, clock_ms))
            }
            _ => None,
        }
    }
}
