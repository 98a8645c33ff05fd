//! Which cutoffs an owner may log.
//!
//! A cutoff counts once it is logged, whatever has been saved beside it. One that a restore has lost was signed without
//! knowledge of all that the cluster has saved since, and no owner can tell what the others are saving. So it comes back only
//! once it deletes nothing more.

use instep_model::Retention;

/// A cutoff, or the seal that announces it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cutoff {
    /// Its signer's time.
    pub now_ms: u64,
    /// It covers the periods that end by this time.
    pub end_ms: u64,
}

impl Cutoff {
    /// Whether it may be logged, if it has just been signed. It may not once a later edit has ended its seal, since
    /// its periods have taken edits again.
    pub fn may_be_made(self, retention: &Retention) -> bool {
        let has_lost_seal = retention.was_ever_sealed()
            && self.now_ms <= retention.told_ms()
            && retention.sealed_ms() < Some(self.end_ms);
        self.is_repeat(retention) || Some(self.end_ms) <= retention.due_ms(self.now_ms) && !has_lost_seal
    }

    /// Whether another has deleted all that it covers. Only then may a device bring it back.
    pub fn is_repeat(self, retention: &Retention) -> bool {
        Some(self.end_ms) <= retention.cutoff_ms()
    }
}
