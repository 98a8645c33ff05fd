//! What intake asks of rules of retention, of cutoffs, and of new objects of the types that have them.

use std::collections::BTreeSet;

use instep_model::{DeviceId, Extension, Members, RetentionRule, SpaceId, TypeName, limits::RETAINED_TYPES};
use instep_rules::Cutoff;
use instep_store::Result;
use instep_wire::{Record, Refusal};

use super::lost_cutoffs::Restored;
use crate::log::Log;

/// How far an admin's clock may be ahead of the node's, if a period is no shorter than that.
const CLOCK_SLACK_MS: u64 = 60_000;

/// Whether the record is a well-formed rule, seal or cutoff.
pub(super) fn is_edit(Record { ty, change, .. }: &Record) -> bool {
    let is_sound = |extension| match extension {
        Ok(Extension::Retain { ty, rule, .. }) => ty.is_plain() && rule.is_none_or(|rule| rule.keep_ms > 0),
        Ok(Extension::Expire { ty, now_ms, cutoff_ms }) => ty.is_plain() && cutoff_ms < Some(now_ms),
        Ok(Extension::Seal { ty, now_ms, end_ms, .. }) => ty.is_plain() && end_ms < now_ms,
        _ => false,
    };
    ty.is_members() && Extension::of(change).is_some_and(is_sound)
}

/// How a record comes to be offered, unless that is by `cluster restore`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// Its author has just signed it.
    Fresh,
    /// The cluster's admin has, in a closed space. Lost cutoffs are signed afresh there, whatever the rule has become.
    Replay,
    /// This sender says that it was saved before a restore. Any sender can say so.
    BroughtBack(DeviceId),
}

/// The record's cutoff and its type, if it deletes more than the `members` have.
pub(super) fn new_cutoff(members: &Members, Record { change, .. }: &Record) -> Option<(TypeName, Cutoff)> {
    let Extension::Expire { ty, now_ms, cutoff_ms } = Extension::of(change)?.ok()? else { return None };
    let cutoff = Cutoff { now_ms, end_ms: cutoff_ms? };
    (!cutoff.is_repeat(members.retention(&ty))).then_some((ty, cutoff))
}

/// The type whose named objects the record would doom.
pub(super) fn bars_names(Record { change, .. }: &Record) -> Option<TypeName> {
    match Extension::of(change)?.ok()? {
        Extension::Retain { ty, rule: Some(_), .. }
        | Extension::Expire { ty, cutoff_ms: Some(_), .. }
        | Extension::Seal { ty, .. } => Some(ty),
        _ => None,
    }
}

/// Why else a record may not be logged, when the node's clock shows `clock_ms`.
pub(super) fn refusal(
    log: &mut Log,
    restored: &Restored,
    space: SpaceId,
    Record { ty, change, .. }: &Record,
    origin: Origin,
    clock_ms: u64,
) -> Result<Option<Refusal>> {
    if change.has_name() {
        return Ok((!takes_names(log, space, ty, origin)?).then_some(Refusal::Named));
    }
    // A refusal of a lost edit takes all later ones with it, so only what deletes is refused then.
    let is_brought_back = matches!(origin, Origin::BroughtBack(_));
    let (ty, now_ms, end_ms) = match Extension::of(change) {
        Some(Ok(Extension::Retain { ty, rule, .. })) => (ty, rule.map_or(0, |rule| rule.since_ms), None),
        Some(Ok(Extension::Expire { ty, now_ms, cutoff_ms })) => (ty, now_ms, cutoff_ms),
        Some(Ok(Extension::Seal { ty, now_ms, .. })) if is_brought_back => (ty, now_ms, None),
        Some(Ok(Extension::Seal { ty, now_ms, end_ms, .. })) => (ty, now_ms, Some(end_ms)),
        _ => return Ok(None),
    };
    let periods = match end_ms.filter(|_| is_brought_back) {
        Some(end_ms) => restored.reach(log, space, &ty, Cutoff { now_ms, end_ms })?,
        None => Vec::new(),
    };
    let members = &log.members(space)?.logged;
    let retention = members.retention(&ty);
    if !is_brought_back && members.retentions().len() >= RETAINED_TYPES && !members.retentions().contains_key(&ty) {
        return Ok(Some(Refusal::TooManyTypes));
    }
    let is_allowed = |end_ms| match origin {
        Origin::Fresh => Cutoff { now_ms, end_ms }.may_be_made(retention),
        Origin::Replay => true,
        Origin::BroughtBack(_) => Cutoff { now_ms, end_ms }.may_come_back(retention, &periods),
    };
    if !end_ms.is_none_or(is_allowed) {
        return Ok(Some(Refusal::NotDue));
    }
    let slack_ms = retention.rule().map_or(CLOCK_SLACK_MS, |rule| rule.period_ms().min(CLOCK_SLACK_MS));
    Ok((now_ms > retention.next_time_ms(clock_ms.saturating_add(slack_ms))).then_some(Refusal::AheadOfClock))
}

/// A named object keeps its whole type from expiring. So only a full writer is believed that one was saved before.
fn takes_names(log: &mut Log, space: SpaceId, ty: &TypeName, origin: Origin) -> Result<bool> {
    let has_names = log.store.has_names(space, ty);
    let members = &log.members(space)?.logged;
    let retention = members.retention(ty);
    let is_believed = matches!(origin, Origin::BroughtBack(sender) if members.may_write(&sender, ty));
    // Its names have kept every cutoff out.
    let is_lifted_for_names = has_names && retention.rule().is_none();
    Ok(ty.is_plain() && (!retention.has_periods() || is_lifted_for_names || is_believed))
}

/// Whether the record has to wait, since its period is about to be cut off.
pub(super) fn is_sealed(members: &Members, Record { ty, change, .. }: &Record) -> bool {
    members.retention(ty).sealed_ms().is_some_and(|end_ms| ty.period_end_ms() <= end_ms) && !change.is_purge()
}

/// Whether these types are admitted although the space has the `most` that it may, periods included. One writer's wrong
/// clock can make that many periods, which must not keep out the types and periods of others.
pub(super) fn fit_beside_periods<'a>(
    log: &mut Log,
    space: SpaceId,
    types: impl Iterator<Item = &'a TypeName>,
    most: usize,
    clock_ms: u64,
) -> Result<bool> {
    let members = &log.members(space)?.logged;
    let (plain, odd): (Vec<_>, Vec<_>) =
        types.filter(|ty| !is_timely(members, ty, clock_ms)).partition(|ty| ty.is_plain());
    let names = || BTreeSet::from_iter(log.types(space).chain(plain.iter().copied()).map(TypeName::plain_str));
    let are_known = log.has_room_for(space, plain.iter().copied(), 0);
    Ok(log.has_room_for(space, odd.into_iter(), most) && (are_known || names().len() <= most))
}

/// Whether devices whose clocks are right, or behind, have put new objects in this period within `keep`, or will next.
fn is_timely(members: &Members, period: &TypeName, clock_ms: u64) -> bool {
    let (retention, end_ms) = (members.retention(period), period.period_end_ms());
    let is_on_time = |rule: RetentionRule| {
        let latest_ms = rule.period_end_ms(clock_ms.saturating_add(rule.period_ms()));
        end_ms.is_multiple_of(rule.period_ms()) && (clock_ms.saturating_sub(rule.keep_ms)..=latest_ms).contains(&end_ms)
    };
    retention.has_periods() && (retention.period_for(period, 0) == *period || retention.rule().is_some_and(is_on_time))
}
