//! What intake asks of rules of retention, of cutoffs, and of new objects of the types that have them.

use std::collections::BTreeSet;

use instep_model::{DeviceId, Extension, Members, RetentionRule, TypeName, limits::RETAINED_TYPES};
use instep_wire::{Record, Refusal, Verdict};

use super::{
    Effect, Evidence, Offer, OfferKind, Outcome, Unreadable,
    checks::{Check, Checks, ensure},
};
use crate::{Cutoff, Safeguard};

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

/// How one record of a device's offer comes to be there.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    /// Its author has just signed it.
    Fresh,
    /// The cluster's admin has, in a closed space. Lost cutoffs are signed afresh there, whatever the rule has become.
    Replay,
    /// This sender says that it was saved before a restore, or is not its author.
    BroughtBack(DeviceId),
}

impl<E: Evidence> Checks<'_, E> {
    /// Told that its parent is missing, the device would give up an edit that only waits for a lost cutoff.
    pub(super) fn follows_no_waiting_cutoff(&mut self) -> Check {
        if let Some(edit) = self.orphan().filter(|record| record.ty.is_members())
            && self.evidence.awaits_cutoff()?
        {
            self.effects.push(Effect::NoteStranded { edit: edit.clone().into(), is_by_an_admin: false });
            return Err(Outcome::Now(Verdict::Contested));
        }
        Ok(())
    }

    pub(super) fn retention_allows(&mut self) -> Check {
        for record in self.records() {
            match self.origin(record)? {
                origin @ Origin::BroughtBack(_) => self.may_come_back(record, origin)?,
                origin => self.may_be_made(record, origin)?,
            }
        }
        Ok(())
    }

    fn origin(&self, record: &Record) -> Result<Origin, Outcome> {
        let Offer { kind, sender, is_closed, .. } = *self.offer;
        Ok(match sender {
            Some(sender) if kind == OfferKind::BroughtBack || sender != record.change.author => {
                Origin::BroughtBack(sender)
            }
            Some(_) if is_closed && self.is_from_cluster_admin() => Origin::Replay,
            // With its connection the sender is forgotten, and a lost cutoff would pass for a new one.
            None if is_edit(record) => return Err(Outcome::Now(Verdict::Unavailable)),
            _ => Origin::Fresh,
        })
    }

    fn may_be_made(&self, record: &Record, origin: Origin) -> Check {
        // Owners decide side by side, so a name can get in beside a rule. The cutoff that would delete it is refused then.
        if let Some(ty) = bars_names(record) {
            let has_names = self.evidence.has_live_names(&ty)?.ok_or(Outcome::Now(Verdict::Contested))?;
            ensure(!has_names, Outcome::refused(Refusal::Named))?;
        }
        match self.refusal(record, origin)? {
            Some(why) => Err(Outcome::refused(why)),
            None => Ok(()),
        }
    }

    fn may_come_back(&mut self, record: &Record, origin: Origin) -> Check {
        let (members, change) = (self.offer.members, &record.change);
        // Logged as it is, it would leave the copy of an earlier edit in force. So it is stranded too, until it has its own.
        let lacks_its_copy = record.ty.is_members()
            && members.follows_a_copied_edit(change)
            && !Safeguard::to_copy(members, &[change]).is_empty();
        if lacks_its_copy {
            self.effects.push(Effect::NoteStranded { edit: record.clone().into(), is_by_an_admin: true });
            return Err(self.strand());
        }
        match self.refusal(record, origin)? {
            None => self.periods_are_frozen(record),
            // This node's clock may be the wrong one, and the device would give up all its later edits.
            Some(Refusal::AheadOfClock) => Err(Outcome::Now(Verdict::Unavailable)),
            Some(Refusal::NotDue) => Err(self.strand()),
            Some(why) => Err(Outcome::refused(why)),
        }
    }

    fn strand(&mut self) -> Outcome {
        self.effects.extend([Effect::CloseForStranded, Effect::AwaitCutoff(None)]);
        Outcome::Strands
    }

    /// A lost cutoff is judged by its periods' digests, so it waits until no owner takes writes to those.
    fn periods_are_frozen(&mut self, record: &Record) -> Check {
        let Offer { members, clock_ms, .. } = *self.offer;
        let Some((ty, Cutoff { end_ms, .. })) = new_cutoff(members, record) else { return Ok(()) };
        let due_ms = members.retention(&ty).due_ms(clock_ms).unwrap_or(0);
        let is_frozen = self.evidence.is_frozen(&ty, end_ms);
        self.effects.push(Effect::Freeze { ty, end_ms, due_ms });
        if is_frozen {
            return Ok(());
        }
        // The revocations behind the cutoff must not wait for that owner.
        if self.evidence.is_an_owner_long_away() {
            self.effects.push(Effect::CloseForStranded);
        }
        self.effects.push(Effect::AwaitCutoff(Some(record.change.id())));
        Err(Outcome::Now(Verdict::Contested))
    }

    /// Why a named object, a rule, a seal or a cutoff may not be logged.
    fn refusal(&self, Record { ty, change, .. }: &Record, origin: Origin) -> Result<Option<Refusal>, Unreadable> {
        if change.has_name() {
            return Ok((!self.takes_names(ty, origin)).then_some(Refusal::Named));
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
        let Offer { members, clock_ms, .. } = *self.offer;
        let (retentions, retention) = (members.retentions(), members.retention(&ty));
        if !is_brought_back && retentions.len() >= RETAINED_TYPES && !retentions.contains_key(&ty) {
            return Ok(Some(Refusal::TooManyTypes));
        }
        if let Some(end_ms) = end_ms {
            let cutoff = Cutoff { now_ms, end_ms };
            let is_due = match origin {
                Origin::Fresh => cutoff.may_be_made(retention),
                Origin::Replay => true,
                Origin::BroughtBack(_) => {
                    cutoff.may_come_back(retention, &self.evidence.periods_in_reach(&ty, cutoff)?)
                }
            };
            if !is_due {
                return Ok(Some(Refusal::NotDue));
            }
        }
        let slack_ms = retention.rule().map_or(CLOCK_SLACK_MS, |rule| rule.period_ms().min(CLOCK_SLACK_MS));
        Ok((now_ms > retention.next_time_ms(clock_ms.saturating_add(slack_ms))).then_some(Refusal::AheadOfClock))
    }

    /// A named object keeps its whole type from expiring. So only a full writer is believed that one was saved before.
    fn takes_names(&self, ty: &TypeName, origin: Origin) -> bool {
        let members = self.offer.members;
        let retention = members.retention(ty);
        let is_believed = matches!(origin, Origin::BroughtBack(sender) if members.may_write(&sender, ty));
        // Its names have kept every cutoff out.
        let is_lifted_for_names = || retention.rule().is_none() && self.evidence.has_had_names(ty);
        ty.is_plain() && (!retention.has_periods() || is_believed || is_lifted_for_names())
    }

    /// A write has to wait while its period is about to be cut off.
    pub(super) fn periods_are_unsealed(&self) -> Check {
        let is_sealed = |Record { ty, change, .. }: &Record| {
            let sealed_ms = self.offer.members.retention(ty).sealed_ms();
            sealed_ms.is_some_and(|end_ms| ty.period_end_ms() <= end_ms) && !change.is_purge()
        };
        ensure(!self.records().any(is_sealed), Outcome::Now(Verdict::Contested))
    }

    /// The space may have `most` types, periods included. But one writer's wrong clock can make that many periods, which must
    /// not keep out the types and the timely periods of others.
    pub(super) fn types_fit(&self, most: usize) -> Check {
        let (Offer { members, clock_ms, .. }, evidence) = (*self.offer, self.evidence);
        let types = || self.records().filter(|record| record.nonce.is_some()).map(|record| &record.ty);
        if evidence.has_room_for(types(), most) {
            return Ok(());
        }
        let (plain, odd_periods): (Vec<_>, Vec<_>) =
            types().filter(|ty| !is_timely(members, ty, clock_ms)).partition(|ty| ty.is_plain());
        let names = || BTreeSet::from_iter(evidence.types().chain(plain.iter().copied()).map(TypeName::plain_str));
        let do_plain_fit = evidence.has_room_for(plain.iter().copied(), 0) || names().len() <= most;
        let do_all_fit = do_plain_fit && evidence.has_room_for(odd_periods.into_iter(), most);
        ensure(do_all_fit, Outcome::refused(Refusal::TooManyTypes))
    }
}

/// The record's cutoff and its type, if it deletes more than the `members` have.
fn new_cutoff(members: &Members, Record { change, .. }: &Record) -> Option<(TypeName, Cutoff)> {
    let Extension::Expire { ty, now_ms, cutoff_ms } = Extension::of(change)?.ok()? else { return None };
    let cutoff = Cutoff { now_ms, end_ms: cutoff_ms? };
    (!cutoff.is_repeat(members.retention(&ty))).then_some((ty, cutoff))
}

/// The type whose named objects the record would doom.
fn bars_names(Record { change, .. }: &Record) -> Option<TypeName> {
    match Extension::of(change)?.ok()? {
        Extension::Retain { ty, rule: Some(_), .. }
        | Extension::Expire { ty, cutoff_ms: Some(_), .. }
        | Extension::Seal { ty, .. } => Some(ty),
        _ => None,
    }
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
