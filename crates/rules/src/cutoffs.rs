//! Which cutoffs an owner may log, and what has to be signed afresh if it refuses one that a device brings back.
//!
//! A cutoff counts once it is logged, whatever has been saved beside it. One that a restore has lost was signed without
//! knowledge of all that the cluster has saved since. So it comes back only if it reaches none of that.

use instep_model::{Change, DeviceId, Grant, Members, Retention, RetentionRule, TypeName};
use serde::{Deserialize, Serialize};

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
        self.is_repeat(retention) || self.is_due(retention) && !has_lost_seal
    }

    /// Whether it may be logged, if a device brings it back. The type has objects in the `periods` with these ends.
    ///
    /// The rule may have come back only just ahead of it. Objects from before that are in periods which tell no age.
    pub fn may_come_back(self, retention: &Retention, periods: impl IntoIterator<Item = u64>) -> bool {
        let is_reached = |end_ms: &u64| retention.cutoff_ms() < Some(*end_ms) && *end_ms <= self.end_ms;
        let may_reach_new = periods.into_iter().filter(is_reached).any(|end_ms| retention.is_undated(end_ms));
        self.is_repeat(retention) || self.is_due(retention) && !may_reach_new
    }

    fn is_repeat(self, retention: &Retention) -> bool {
        Some(self.end_ms) <= retention.cutoff_ms()
    }

    fn is_due(self, retention: &Retention) -> bool {
        Some(self.end_ms) <= retention.due_ms(self.now_ms)
    }
}

/// What a lost edit did to keep a device out, or objects alive. It never gives a right, or deletes anything.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Safeguard {
    /// A device has a lesser grant.
    Limit {
        /// The device.
        device: DeviceId,
        /// `None` for a revocation.
        grant: Option<Grant>,
    },
    /// A type is kept for longer.
    Keep {
        /// The type.
        ty: TypeName,
        /// `None` for no limit.
        rule: Option<RetentionRule>,
    },
}

impl Safeguard {
    /// Those that `members` lack, since the `stranded` edits follow a refused cutoff and so cannot be logged.
    /// None is left once they have been signed afresh.
    pub fn lacking<'a>(members: &Members, stranded: impl IntoIterator<Item = &'a Change>) -> Vec<Self> {
        let mut whole = members.clone();
        for edit in stranded {
            whole.apply(edit);
        }
        let mut lacking = Vec::new();
        for device in whole.named_devices() {
            let grant = match (members.grant(&device), whole.grant(&device)) {
                (Some(present), Some(limit)) if present.within(&limit) != present => Some(present.within(&limit)),
                (Some(_), None) => None,
                // Another device may yet bring back the grant alone.
                (None, None) if !members.has_named(&device) => None,
                _ => continue,
            };
            lacking.push(Self::Limit { device, grant });
        }
        for (ty, retention) in members.retentions() {
            let Some(present) = retention.rule() else { continue };
            let rule = whole.retention(ty).rule().map(|rule| rule.safer(present));
            if rule != Some(present) {
                lacking.push(Self::Keep { ty: ty.clone(), rule });
            }
        }
        lacking
    }
}
