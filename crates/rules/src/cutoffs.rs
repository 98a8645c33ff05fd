//! Which cutoffs an owner may log.
//!
//! A cutoff counts once it is logged, whatever has been saved beside it. One that a restore has lost was signed without
//! knowledge of all that the cluster has saved since. So it comes back only if it is known to reach none of that.

use instep_model::Retention;

/// A cutoff, or the seal that announces it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cutoff {
    /// Its signer's time.
    pub now_ms: u64,
    /// It covers the periods that end by this time.
    pub end_ms: u64,
}

/// What is known of a period that a lost cutoff would delete.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PeriodState {
    /// It is just what the cutoff's seal names.
    AsSealed,
    /// It is just what a restore has brought, from sources that are older than the cutoff.
    AsRestored,
    /// It may have a write that the cutoff's signer never saw.
    Other,
}

impl Cutoff {
    /// Whether it may be logged, if it has just been signed. It may not once a later edit has ended its seal, since
    /// its periods have taken edits again.
    pub fn may_be_made(self, retention: &Retention) -> bool {
        let has_lost_seal = retention.was_ever_sealed()
            && self.now_ms <= retention.told_ms()
            && retention.sealed_ms() < Some(self.end_ms);
        self.is_repeat(retention) || self.is_due(retention) && !has_lost_seal
    }

    /// Whether it may be logged, if a device brings it back. Each of the type's `periods` that has objects is given by its
    /// end. No owner may log a write to any period in its reach meanwhile.
    ///
    /// The rule may have come back only just ahead of it. Objects from before that are in periods which tell no age.
    pub fn may_come_back(self, retention: &Retention, periods: &[(u64, PeriodState)]) -> bool {
        let ignores_edits = retention.rule().is_some_and(|rule| rule.even_if_edited);
        let may_go = |&(end_ms, state): &(u64, PeriodState)| {
            let is_reached = retention.cutoff_ms() < Some(end_ms) && end_ms <= self.end_ms;
            let goes_by_age = !retention.is_undated(end_ms) && (ignores_edits || state == PeriodState::AsRestored);
            !is_reached || state == PeriodState::AsSealed || goes_by_age
        };
        self.is_repeat(retention) || self.is_due(retention) && periods.iter().all(may_go)
    }

    fn is_due(self, retention: &Retention) -> bool {
        Some(self.end_ms) <= retention.due_ms(self.now_ms)
    }

    /// Whether an earlier cutoff has deleted all that it covers.
    pub fn is_repeat(self, retention: &Retention) -> bool {
        Some(self.end_ms) <= retention.cutoff_ms()
    }
}
