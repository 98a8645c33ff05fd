//! What intake asks of rules of retention, of cutoffs, and of new objects of the types that have them.

use instep_model::{Extension, Mark, Members, SpaceId, TypeName, limits::RETAINED_TYPES};
use instep_store::Result;
use instep_wire::{Record, Refusal};

use crate::log::Log;

/// How far an admin's clock may be ahead of the node's, if a period is no shorter than that.
const CLOCK_SLACK_MS: u64 = 60_000;

/// Whether the record is a well-formed rule or cutoff.
pub(super) fn is_edit(Record { ty, change, .. }: &Record) -> bool {
    let is_sound = |extension| match extension {
        Ok(Extension::Retain { ty, rule, .. }) => ty.is_plain() && rule.is_none_or(|rule| rule.keep_ms > 0),
        Ok(Extension::Expire { ty, now_ms, cutoff_ms }) => ty.is_plain() && cutoff_ms < Some(now_ms),
        _ => false,
    };
    ty.is_members() && Extension::of(change).is_some_and(is_sound)
}

/// Why a record that has never been saved may not be, when the node's clock shows `clock_ms`.
///
/// While a space `is_closed`, the cutoffs that a restore has lost are signed afresh, whatever the rule has become since.
pub(super) fn refusal(
    log: &mut Log,
    space: SpaceId,
    Record { ty, change, .. }: &Record,
    clock_ms: u64,
    is_closed: bool,
) -> Result<Option<Refusal>> {
    if let Some(Mark::Name(_)) = change.mark {
        let has_periods = !ty.is_plain() || log.members(space)?.logged.retention(ty).has_periods();
        return Ok(has_periods.then_some(Refusal::Named));
    }
    let (ty, time_ms, rule, cutoff_ms) = match Extension::of(change) {
        Some(Ok(Extension::Retain { ty, rule, .. })) => (ty, rule.map_or(0, |rule| rule.since_ms), rule, None),
        Some(Ok(Extension::Expire { ty, now_ms, cutoff_ms })) => (ty, now_ms, None, cutoff_ms),
        _ => return Ok(None),
    };
    // Owners decide side by side, so a name can get in beside a rule. The cutoff that would delete it is refused then.
    if (rule.is_some() || cutoff_ms.is_some()) && log.store.has_names(space, &ty) {
        return Ok(Some(Refusal::Named));
    }
    let members = &log.members(space)?.logged;
    if members.retentions().len() >= RETAINED_TYPES && !members.retentions().contains_key(&ty) {
        return Ok(Some(Refusal::TooManyTypes));
    }
    if !is_closed && cutoff_ms > members.retention(&ty).due_ms(time_ms) {
        return Ok(Some(Refusal::NotDue));
    }
    let period_ms = members.retention(&ty).rule().map_or(CLOCK_SLACK_MS, |rule| rule.period_ms());
    Ok((time_ms > clock_ms.saturating_add(period_ms.min(CLOCK_SLACK_MS))).then_some(Refusal::AheadOfClock))
}

/// Whether devices whose clocks are right, or behind, now put new objects in this period, or will next. It is admitted
/// past the limit on types, which the periods of clocks that are ahead may have filled.
pub(super) fn is_current(members: &Members, period: &TypeName, clock_ms: u64) -> bool {
    let retention = members.retention(period);
    let next_ms = || clock_ms.saturating_add(retention.rule().map_or(0, |rule| rule.period_ms()));
    retention.has_periods()
        && [0, clock_ms, next_ms()].into_iter().any(|at| retention.period_for(period, at) == *period)
}
