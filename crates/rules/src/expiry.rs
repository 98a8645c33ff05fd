//! When the periods of a type may expire.
//!
//! Nothing that is in use is to vanish, so a period must have been left alone for one period's length. A change's own time
//! cannot show that: it may come from a wrong clock, or have waited in an outbox. So whoever signs cutoffs watches the
//! periods' digests. If it loses its notes, it only waits longer.

use std::collections::BTreeMap;

use instep_model::{Digest, Extension, Retention, TypeName};
use serde::{Deserialize, Serialize};

/// Each period that one type has, by its end: its digest, and when that was first seen.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodWatch(BTreeMap<u64, (Digest, u64)>);

/// What is to become of a type's periods at one time. They go by their ends, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Expiry {
    /// Those that expire.
    pub expiring: Vec<u64>,
    /// Those that are old enough, but for an edit of the first of them.
    pub held: Vec<u64>,
    /// When that one has been left alone for long enough.
    pub held_until_ms: Option<u64>,
}

impl PeriodWatch {
    /// Takes in the digests of the type's `periods`, and decides. They must have been read before `now_ms`.
    pub fn look(
        &mut self,
        retention: &Retention,
        periods: impl IntoIterator<Item = (u64, Digest)>,
        now_ms: u64,
    ) -> Expiry {
        // A clock that is behind must not make a change look old.
        let seen_ms = now_ms.max(retention.told_ms());
        let note = |(end_ms, digest)| {
            let earlier = self.0.get(&end_ms).filter(|(earlier, _)| *earlier == digest);
            (end_ms, (digest, earlier.map_or(seen_ms, |(_, since_ms)| seen_ms.min(*since_ms))))
        };
        self.0 = periods.into_iter().map(note).collect();
        let mut expiry = Expiry::default();
        let Some((rule, due_ms)) = retention.rule().zip(retention.due_ms(now_ms)) else { return expiry };
        for (end_ms, (_, since_ms)) in self.0.range(..=due_ms) {
            let quiet_ms = since_ms.saturating_add(rule.period_ms());
            if !rule.even_if_edited && now_ms < quiet_ms {
                expiry.held_until_ms.get_or_insert(quiet_ms);
            }
            let list = if expiry.held_until_ms.is_some() { &mut expiry.held } else { &mut expiry.expiring };
            list.push(*end_ms);
        }
        expiry
    }
}

impl Expiry {
    /// The edit that deletes what expires. If nothing does, there is still one in each period, which tells the time.
    pub fn edit(&self, ty: &TypeName, retention: &Retention, now_ms: u64) -> Option<Extension> {
        let (rule, cutoff_ms) = (retention.rule()?, self.expiring.last().copied());
        let is_new_period = rule.period_end_ms(now_ms) > rule.period_end_ms(retention.told_ms());
        (cutoff_ms.is_some() || is_new_period).then(|| Extension::Expire { ty: ty.plain(), now_ms, cutoff_ms })
    }
}
