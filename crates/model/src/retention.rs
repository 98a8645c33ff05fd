//! How long a space keeps the objects of one type, and the periods into which that puts new ones.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    ChangeId, Extension, TypeName,
    members::{EditTag, REPLACED, tag_of},
};

/// So live objects span at most 1.25 times `keep`.
const PERIODS_PER_KEEP: u64 = 4;

/// One type's rule of retention.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetentionRule {
    /// How long an object is kept at least, from its creation.
    pub keep_ms: u64,
    /// Since when the type has had a rule without a break. Older objects may be in a period that does not tell their age.
    pub since_ms: u64,
    /// Whether a period expires although one of its objects has been edited lately.
    pub even_if_edited: bool,
}

impl RetentionRule {
    /// The length of a period.
    pub fn period_ms(&self) -> u64 {
        self.keep_ms.div_ceil(PERIODS_PER_KEEP).max(1)
    }

    /// The end of the period that `time_ms` is in.
    pub fn period_end_ms(&self, time_ms: u64) -> u64 {
        (time_ms / self.period_ms()).saturating_add(1).saturating_mul(self.period_ms())
    }

    /// The rule that deletes nothing which either would keep.
    pub fn safer(self, other: Self) -> Self {
        Self {
            keep_ms: self.keep_ms.max(other.keep_ms),
            since_ms: self.since_ms.max(other.since_ms),
            even_if_edited: self.even_if_edited && other.even_if_edited,
        }
    }
}

/// What a space's membership tree says about one type's retention. The order of its edits does not matter.
///
/// Offers bear a hash of its encoding, so that is the same in all releases, and leaves out the seal and earlier rules.
/// Only whoever has applied the edits knows those.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The edits of the rule that nothing replaces.
    standing: BTreeSet<(EditTag, Option<RetentionRule>)>,
    /// Edits may be applied after those that replace them, or twice.
    replaced: BTreeSet<EditTag>,
    /// The latest time that an admin has signed.
    told_ms: u64,
    cutoff_ms: Option<u64>,
    /// The earliest time at which any rule, standing or not, has allowed a cutoff.
    #[serde(skip)]
    first_due_ms: Option<u64>,
    /// That of any rule, standing or not.
    #[serde(skip)]
    shortest_keep_ms: Option<u64>,
    /// When the first cutoff was signed.
    #[serde(skip)]
    first_cut_ms: Option<u64>,
    /// The time and the end of the latest seal.
    #[serde(skip)]
    seal: Option<(u64, u64)>,
}

impl Retention {
    /// That of a type which no edit has named.
    pub(crate) const NONE: &Self = &Self {
        standing: BTreeSet::new(),
        replaced: BTreeSet::new(),
        told_ms: 0,
        cutoff_ms: None,
        first_due_ms: None,
        shortest_keep_ms: None,
        first_cut_ms: None,
        seal: None,
    };

    pub(crate) fn set_rule(&mut self, tag: EditTag, rule: Option<RetentionRule>, replaces: Vec<EditTag>) {
        let due_ms = rule.map(|rule| rule.since_ms.saturating_add(rule.keep_ms));
        self.first_due_ms = self.first_due_ms.into_iter().chain(due_ms).min();
        self.shortest_keep_ms = self.shortest_keep_ms.into_iter().chain(rule.map(|rule| rule.keep_ms)).min();
        self.replaced.extend(replaces);
        self.standing.insert((tag, rule));
        self.standing.retain(|(tag, _)| !self.replaced.contains(tag));
    }

    pub(crate) fn tell_time(&mut self, now_ms: u64, cuts_off: bool) {
        self.first_cut_ms = self.first_cut_ms.into_iter().chain(cuts_off.then_some(now_ms)).min();
        self.told_ms = self.told_ms.max(now_ms);
    }

    pub(crate) fn seal(&mut self, now_ms: u64, end_ms: u64) {
        self.seal = self.seal.max(Some((now_ms, end_ms)));
    }

    pub(crate) fn cut_off(&mut self, end_ms: u64) {
        self.cutoff_ms = self.cutoff_ms.max(Some(end_ms));
    }

    /// The rule that stands. Where edits have not seen each other, it keeps whatever any of them would.
    pub fn rule(&self) -> Option<RetentionRule> {
        let rules: Option<Vec<_>> = self.standing.iter().map(|(_, rule)| *rule).collect();
        rules?.into_iter().reduce(RetentionRule::safer)
    }

    /// Those of the space's `edits` that decide the rule.
    pub fn standing_among(&self, edits: &BTreeSet<ChangeId>) -> impl Iterator<Item = ChangeId> {
        self.standing.iter().filter_map(|(tag, _)| crate::members::tagged(edits, *tag))
    }

    /// The periods that end by this time are deleted.
    pub fn cutoff_ms(&self) -> Option<u64> {
        self.cutoff_ms
    }

    /// The latest time that an admin has signed.
    pub fn told_ms(&self) -> u64 {
        self.told_ms
    }

    /// The time for an edit that is signed when the clock shows `clock_ms`. It is after that of all edits seen here.
    pub fn next_time_ms(&self, clock_ms: u64) -> u64 {
        clock_ms.max(self.latest_ms().saturating_add(1))
    }

    fn latest_ms(&self) -> u64 {
        self.seal.map_or(self.told_ms, |(now_ms, _)| now_ms.max(self.told_ms))
    }

    /// The periods that end by this time take no writes, since their cutoff is about to be signed.
    ///
    /// A seal ends when a later time is told, and covers nothing that the standing rule keeps.
    pub fn sealed_ms(&self) -> Option<u64> {
        let (now_ms, end_ms) = self.seal.filter(|(now_ms, _)| *now_ms >= self.told_ms)?;
        self.due_ms(now_ms).min(Some(end_ms))
    }

    /// Whether any of the type's periods has been sealed.
    pub fn was_ever_sealed(&self) -> bool {
        self.seal.is_some()
    }

    /// Whether any rule so far has allowed a cutoff by this time. An absent owner may then hold one.
    pub fn was_ever_due(&self, time_ms: u64) -> bool {
        self.cutoff_ms.is_some() || self.first_due_ms.is_some_and(|due_ms| due_ms <= time_ms)
    }

    /// Whether a cutoff has deleted this period of the type.
    pub fn has_expired(&self, period: &TypeName) -> bool {
        self.cutoff_ms.is_some_and(|cutoff_ms| period.period_end_ms() <= cutoff_ms)
    }

    /// Whether an object that was created at this time is old enough to have been saved and have expired: in this `period`,
    /// or in that of its creation.
    pub fn may_have_expired(&self, period: &TypeName, created_ms: u64) -> bool {
        let cut_by_ms = self.first_cut_ms.filter(|_| period.is_plain()).unwrap_or(self.told_ms);
        Some(created_ms) < self.cutoff_ms || created_ms.saturating_add(self.shortest_keep_ms.unwrap_or(0)) <= cut_by_ms
    }

    /// Whether new objects get a period in their roots. A named object's root cannot have one.
    pub fn has_periods(&self) -> bool {
        self.rule().is_some() || self.was_ever_due(self.latest_ms())
    }

    /// The earliest time at which the rule that stands lets this period of the type expire.
    pub fn expires_ms(&self, period: &TypeName) -> Option<u64> {
        self.rule().map(|rule| period.period_end_ms().max(rule.since_ms).saturating_add(rule.keep_ms))
    }

    /// The type in the root of an object of `ty` that is created when the device's clock shows `clock_ms`.
    ///
    /// It is never a period that is known to be deleted. Once the rule is lifted, it ends after the latest time that was
    /// told. So a cutoff from before the lift does not reach it, however late that is saved.
    pub fn period_for(&self, ty: &TypeName, clock_ms: u64) -> TypeName {
        let end_ms = match self.rule() {
            Some(rule) => rule.period_end_ms(clock_ms.max(self.told_ms)),
            None if self.has_periods() => self.next_time_ms(0),
            None => 0,
        };
        ty.in_period(end_ms)
    }

    /// Whether the period with this end may have objects whose authors knew of no rule, and so does not tell their age.
    pub fn is_undated(&self, end_ms: u64) -> bool {
        // That is where devices of 0.9.0 put them.
        let follows_cutoff = end_ms.checked_sub(1) == self.cutoff_ms;
        follows_cutoff || self.rule().is_none_or(|rule| end_ms <= rule.since_ms)
    }

    /// The edit that has `ty` kept for `keep_ms`, or for ever with `None`, in place of all edits seen here.
    pub fn edit(&self, ty: &TypeName, keep_ms: Option<u64>, even_if_edited: bool, now_ms: u64) -> Extension {
        self.edit_to(ty, keep_ms.map(|keep_ms| self.next_rule(keep_ms, even_if_edited, now_ms)), &[])
    }

    /// The rule that follows from keeping objects for `keep_ms` from now on.
    pub fn next_rule(&self, keep_ms: u64, even_if_edited: bool, now_ms: u64) -> RetentionRule {
        let since_ms = self.rule().map_or(self.next_time_ms(now_ms), |rule| rule.since_ms);
        RetentionRule { keep_ms, since_ms, even_if_edited }
    }

    /// The edit that sets this `rule`, in place of all edits seen here, and of `lost` ones that a device may bring back.
    pub fn edit_to(&self, ty: &TypeName, rule: Option<RetentionRule>, lost: &[ChangeId]) -> Extension {
        let tags = self.standing.iter().map(|(tag, _)| *tag).chain(lost.iter().copied().map(tag_of));
        Extension::Retain { ty: ty.plain(), rule, replaces: tags.take(REPLACED).collect() }
    }

    /// [`Retention::edit_to`], behind an edit that tells the time if it lifts the rule that stands. That gives later
    /// objects [their period](Retention::period_for).
    pub fn edits_to(&self, ty: &TypeName, rule: Option<RetentionRule>, clock_ms: u64) -> Vec<Extension> {
        let mut edits = Vec::new();
        if rule.is_none() && self.rule().is_some() {
            edits.push(Extension::Expire { ty: ty.plain(), now_ms: self.next_time_ms(clock_ms), cutoff_ms: None });
        }
        edits.push(self.edit_to(ty, rule, &[]));
        edits
    }

    /// The latest cutoff that the rule allows at this time.
    ///
    /// Nothing is due until the rule has stood for `keep`, since the objects from before it are all in the first period.
    pub fn due_ms(&self, now_ms: u64) -> Option<u64> {
        let rule = self.rule()?;
        now_ms.checked_sub(rule.keep_ms.max(1)).filter(|cutoff_ms| *cutoff_ms >= rule.since_ms)
    }
}
