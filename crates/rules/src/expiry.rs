//! When the periods of a type may expire.
//!
//! Nothing that is in use is to vanish, so a period must have been left alone for one period's length. A change's own time
//! cannot show that: it may come from a wrong clock, or have waited in an outbox. So whoever signs cutoffs watches the
//! periods' digests. If it loses its notes, it waits for that long again.
//!
//! A device that has not heard of the rule puts new objects with those from before it. So that period must also have gained
//! no object for all of `keep`, whatever the rule says of edits. Objects that have not been counted before may be new.

use std::collections::BTreeMap;

use instep_model::{Digest, Extension, Retention, RetentionRule, TypeName};
use serde::{Deserialize, Serialize};

/// Each period that one type had at the last look, by its end.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodWatch(BTreeMap<u64, Seen>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Seen {
    /// `None` if its objects have only been counted.
    digest: Option<Digest>,
    /// When that digest was first seen.
    since_ms: u64,
    objects: u64,
    /// When it was last seen to have gained any.
    grown_ms: Option<u64>,
}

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
    /// Begins with the end and number of objects of each of the `periods` that a type had before it was given its rule.
    pub fn before_rule(periods: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let note = |(end_ms, objects)| (end_ms, Seen { digest: None, since_ms: 0, objects, grown_ms: None });
        Self(periods.into_iter().map(note).collect())
    }

    /// Takes in the end, digest and number of objects of each of the type's `periods`, and decides. They must have been read before `now_ms`.
    pub fn look(
        &mut self,
        retention: &Retention,
        periods: impl IntoIterator<Item = (u64, Digest, u64)>,
        now_ms: u64,
    ) -> Expiry {
        // A clock that is behind must not make a change look old.
        let seen_ms = now_ms.max(retention.told_ms());
        let last_look = std::mem::take(&mut self.0);
        let note = |(end_ms, digest, objects)| {
            let (earlier, digest) = (last_look.get(&end_ms), Some(digest));
            let since_ms = earlier.filter(|it| it.digest == digest).map_or(seen_ms, |it| seen_ms.min(it.since_ms));
            let has_grown = objects > earlier.map_or(0, |it| it.objects);
            let grown_ms =
                if has_grown { Some(seen_ms) } else { earlier.and_then(|it| it.grown_ms.min(Some(seen_ms))) };
            (end_ms, Seen { digest, since_ms, objects, grown_ms })
        };
        self.0 = periods.into_iter().map(note).collect();
        let mut expiry = Expiry::default();
        let Some((rule, due_ms)) = retention.rule().zip(retention.due_ms(now_ms)) else { return expiry };
        for (end_ms, seen) in self.0.range(..=due_ms) {
            let mut quiet_ms = if rule.even_if_edited { 0 } else { seen.since_ms.saturating_add(rule.period_ms()) };
            if let Some(grown_ms) = seen.grown_ms.filter(|_| retention.is_undated(*end_ms)) {
                quiet_ms = quiet_ms.max(grown_ms.saturating_add(rule.keep_ms));
            }
            if now_ms < quiet_ms {
                expiry.held_until_ms.get_or_insert(quiet_ms);
            }
            let list = if expiry.held_until_ms.is_some() { &mut expiry.held } else { &mut expiry.expiring };
            list.push(*end_ms);
        }
        expiry
    }
}

impl Expiry {
    /// Whether a write that has not been seen could hold back any of what expires. Only all three owners together can rule that out.
    pub fn rests_on_quiet(&self, retention: &Retention) -> bool {
        // A period from before the rule may be empty now, and get a new object at any moment.
        let goes_by_age = |rule: RetentionRule| rule.even_if_edited && retention.cutoff_ms() >= Some(rule.since_ms);
        self.expiring.iter().any(|end_ms| !retention.rule().is_some_and(goes_by_age) || retention.is_undated(*end_ms))
    }

    /// The edit that deletes what expires. If nothing does, there is still one in each period, which tells the time.
    pub fn edit(&self, ty: &TypeName, retention: &Retention, now_ms: u64) -> Option<Extension> {
        let (rule, cutoff_ms) = (retention.rule()?, self.expiring.last().copied());
        let is_new_period = rule.period_end_ms(now_ms) > rule.period_end_ms(retention.told_ms());
        (cutoff_ms.is_some() || is_new_period).then(|| Extension::Expire { ty: ty.plain(), now_ms, cutoff_ms })
    }
}

/// A limit: a cutoff covers all earlier periods, and a writer can as well fill the disks.
#[test]
fn a_writer_that_feeds_the_undated_period_holds_back_later_ones_only_until_it_stops() {
    use instep_model::{Change, Heads, Kind, Members, SecretKey, SpaceId};
    let (key, ty) = (SecretKey::from_seed([1; 32]), TypeName::new("reading").unwrap());
    let mut members = Members::new(SpaceId::default(), key.id());
    let rule = Retention::default().edit(&ty, Some(1000), true, 1).payload();
    let parents = Heads::one(members.tree().as_change());
    members.apply(&Change::sign(&key, members.tree(), parents, 0, Kind::Extension, rule).unwrap());
    let mut watch = PeriodWatch::default();
    let mut look = |objects: u64, now_ms: u64| {
        let periods = [(0, Digest::default(), objects), (250, Digest::default(), 1)];
        watch.look(members.retention(&ty), periods, now_ms)
    };
    for objects in 3..100 {
        let held = Expiry { expiring: vec![], held: vec![0, 250], held_until_ms: Some(objects * 500 + 1000) };
        assert_eq!(look(objects, objects * 500), held);
    }
    assert_eq!(look(99, 99 * 500 + 1000).expiring, [0, 250]);
}
