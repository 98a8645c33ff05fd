//! Deciding on an offer that has had its round: whether it fits, whether its authors may write, and then logging it.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{
    Deletion, DeviceId, Extension, Heads, Kind, Members, NeededRights, OWNERS, Right, Role, SpaceId,
    limits::TYPES_PER_SPACE,
};
use instep_rules::{Contest, Safeguard};
use instep_store::Result;
use instep_wire::{Capabilities, ConnId, Now, Offered, Record, Refusal, Standing, Verdict};

use super::{
    Intake, Load,
    announcing::Announced,
    last_id,
    naming::KEPT,
    repeats,
    retention::{self, Origin},
    run::Run,
    verdicts::{Decided, Ruling},
};
use crate::{
    ledger::Ledger,
    log::{BATCH_BYTES, Log, News, Plan, foresight::Foresight, is_essential},
    losses::returning,
    payloads::Payloads,
    ready::Ready,
    replication::{Clearance, Rebuff},
};

/// How long a device that has been denied may take to offer its members again.
const APPEAL_PAUSE: Duration = Duration::from_secs(60);

#[allow(clippy::large_enum_variant, reason = "nearly all are the first, and a box would be made for each change")]
enum Outcome<'a> {
    /// These of its changes are new, and may be logged once two owners hold the payloads of all.
    Log(News<'a>),
    /// To be said once the log as it is now is saved.
    Then(Verdict),
    /// To be said at once.
    Now(Verdict),
}

/// Whether the record is an extension that devices do not act on.
fn is_unsupported(space: SpaceId, record @ Record { ty, change, .. }: &Record) -> bool {
    let deletes_space = || Deletion::of(space, ty, change.tree(), change) == Some(Deletion::Space);
    let edits_members =
        || ty.is_members() && matches!(Extension::of(change), Some(Ok(Extension::Grant { .. } | Extension::Label(_))));
    change.kind == Kind::Extension
        && !change.is_purge()
        && !deletes_space()
        && !edits_members()
        && !retention::is_edit(record)
}

/// Batches that have had their round, or one whose large payloads have their second copies.
pub(super) struct Admitted<'a> {
    pub conn: ConnId,
    pub standing: Option<Standing>,
    pub cleared: Clearance<'a>,
    pub offered: &'a Offered,
    pub foresight: Foresight,
    pub announced: &'a Announced,
    /// The links on which co-owners have said that they hold those.
    pub second_copies: Vec<ConnId>,
}

/// What holds for all batches of an offer.
#[derive(Clone, Copy)]
struct Terms<'a> {
    conn: ConnId,
    cleared: Clearance<'a>,
    /// See [`Intake::outdating`].
    outdated: Option<Verdict>,
    /// Whether it may have been saved before, by a cluster that has been restored since.
    brings_back: bool,
    clock_ms: u64,
    /// Whether `cluster restore` offers it, in a closed space.
    is_restore: bool,
    lacks_room: bool,
    /// A device that has been denied offers its members in that way.
    has_no_standing: bool,
}

impl Intake {
    /// Decides on each batch of an offer, and logs those that pass.
    pub(super) fn log(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        payloads: &mut Payloads,
        admitted: Admitted<'_>,
        now: Now,
    ) {
        let Admitted { conn, standing, cleared, offered, foresight, announced, second_copies } = admitted;
        let space = cleared.space();
        let is_restore = self.restorers.has(conn);
        if is_restore && !ledger.is_closed(space) {
            return self.answers.rebuff_all(conn, space, offered, Rebuff::Unavailable);
        }
        let (mut later, mut at_once, mut done) = (Vec::with_capacity(offered.batches().count()), Vec::new(), 0);
        let mut run = Run { space, start: log.end(), records: std::mem::take(&mut self.run_buffer) };
        let outdated = standing.and_then(|seen| self.outdating(log, conn, space, seen));
        let brings_back = is_restore || standing.is_some_and(Standing::brings_back);
        let (clock_ms, lacks_room) = (self.wall_clock.time_ms(now), cleared.lacks_room(log, ledger, now));
        let terms = Terms {
            conn,
            cleared,
            outdated,
            brings_back,
            clock_ms,
            is_restore,
            lacks_room,
            has_no_standing: standing.is_none(),
        };
        for batch in offered.batches() {
            log.warm(space, done, offered.records[done..].iter());
            let plan = log.plan(space, batch, foresight.from(done));
            done += batch.len();
            // The log counts a dead change as held, but its author must not be told that it is saved.
            let is_all_new = matches!(&plan, Ok(Plan::Fits(new)) if new.len() == batch.len());
            let outcome = match !is_restore && !is_all_new && batch.iter().any(|record| log.is_doomed(space, record)) {
                true => plan.and_then(|plan| self.decide_on_dead(log, terms, batch, plan)),
                false => plan.and_then(|plan| self.decide(log, ledger, ready, terms, plan, now)),
            };
            let outcome = outcome.unwrap_or(Outcome::Now(Verdict::Unavailable));
            let contest = match &outcome {
                Outcome::Log(new) if !is_restore => {
                    let for_names = self.naming.contest(log, ledger, (conn, cleared), batch, new, brings_back);
                    match for_names.max(announced.contest(log, ledger, cleared, new)) {
                        Contest::Won if !brings_back => {
                            let is_upload = || batch.iter().any(|record| record.large_payload(space).is_some());
                            self.growth.contest(
                                log,
                                ledger,
                                cleared,
                                new,
                                || second_copies.is_empty() && is_upload(),
                                now,
                            )
                        }
                        contest => contest,
                    }
                }
                _ => Contest::Won,
            };
            match outcome {
                _ if contest != Contest::Won => at_once.push(Ruling::on(batch, Verdict::Contested)),
                Outcome::Then(verdict) => later.push(Ruling::on(batch, verdict)),
                Outcome::Now(verdict) => at_once.push(Ruling::on(batch, verdict)),
                Outcome::Log(new) => {
                    let is_lacking = |key: &_| self.restorers.lacks(conn, key);
                    let large =
                        batch.iter().filter_map(|it| it.large_payload(space).filter(|_| !log.is_doomed(space, it)));
                    let large = Vec::from_iter(large.filter(|key| !is_lacking(key)));
                    let taken = if large.is_empty() || !second_copies.is_empty() {
                        let logged = run.log(log, payloads, &new, is_lacking).map_err(|_| Rebuff::Unavailable);
                        logged.map(|()| later.push(Ruling::on(batch, Verdict::Saved)))
                    } else if self.loads.contains_key(&conn) {
                        self.uploads.park(payloads, (conn, space, standing), batch, large, now)
                    } else {
                        Err(Rebuff::Unavailable)
                    };
                    at_once.extend(taken.err().map(|why| Ruling::on(batch, why.into())));
                }
            }
            match contest {
                Contest::Waits => {}
                Contest::Won if self.uploads.parked(&(conn, last_id(batch))).is_some() => {
                    self.naming.keep_for_upload(conn, batch, now)
                }
                Contest::Won | Contest::Yields => self.naming.close(conn, batch),
            }
        }
        run.end(log, false);
        run.records.shrink_to(2 * BATCH_BYTES);
        self.run_buffer = run.records;
        self.answers.answer(cleared, conn, at_once);
        if !later.is_empty() {
            let decided = Decided { conn, after: log.end(), second_copies, rulings: later };
            self.decided.entry(space).or_default().push_back(decided);
        }
    }

    /// Hands back the batches that wait for their large payloads, if their senders' roles have been edited since. They would
    /// otherwise be judged again only after their last bytes.
    pub fn outdate_uploads(&mut self, log: &mut Log) {
        let mut verdicts = BTreeMap::new();
        for (name, space, seen) in self.uploads.standings() {
            let (conn, _) = name;
            let verdict = verdicts.entry((conn, space, seen)).or_insert_with(|| self.outdating(log, conn, space, seen));
            if let Some(verdict @ Verdict::Outdated(_)) = *verdict
                && let Some(parked) = self.uploads.remove(name)
            {
                let rulings = vec![Ruling::on(&parked.records, verdict)];
                let decided = Decided { conn, after: log.end(), second_copies: Vec::new(), rulings };
                self.decided.entry(space).or_default().push_back(decided);
            }
        }
    }

    /// The verdict for what could be logged of an offer, if that was not made under its sender's present standing.
    fn outdating(&self, log: &mut Log, conn: ConnId, space: SpaceId, seen: Standing) -> Option<Verdict> {
        // With its connection, the sender is forgotten. It offers again what it still wants.
        let Some(&Load { sender, .. }) = self.loads.get(&conn) else { return Some(Verdict::Unavailable) };
        let Ok(members) = log.members(space) else { return Some(Verdict::Unavailable) };
        Some(Standing::of(&members.logged, &sender))
            .filter(|now| *now != seen.bringing_back(false))
            .map(Verdict::Outdated)
    }

    /// Only a member hears of a deletion, so any other sender would wait for it in vain. If all that is left of its batch is
    /// here, that was saved before its sender was revoked. If nothing is left, only the sender knows whether it was.
    fn decide_on_dead<'a>(
        &self,
        log: &mut Log,
        Terms { conn, cleared, brings_back, .. }: Terms<'_>,
        batch: &[Record],
        plan: Plan<'a>,
    ) -> Result<Outcome<'a>> {
        let Some(Load { sender, .. }) = self.loads.get(&conn) else { return Ok(Outcome::Then(Verdict::Unavailable)) };
        let space = cleared.space();
        let is_all_dead = batch.iter().all(|record| log.is_doomed(space, record));
        if log.members(space)?.logged.role(sender).is_some() || is_all_dead && brings_back {
            return Ok(Outcome::Then(Verdict::Gone));
        }
        Ok(match plan {
            Plan::Fits(new) if new.is_empty() && !is_all_dead => Outcome::Log(new),
            _ => Outcome::Then(Verdict::Refused(Refusal::NotPermitted)),
        })
    }

    /// The verdict on a record that is brought back, if it is a cutoff whose periods may still be written to at some owner.
    fn await_freeze(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        terms @ Terms { conn, cleared, clock_ms, has_no_standing, .. }: Terms<'_>,
        record: &Record,
        now: Now,
    ) -> Result<Option<Verdict>> {
        let space = cleared.space();
        let members = &log.members(space)?.logged;
        let Some((ty, cutoff)) = retention::new_cutoff(members, record) else { return Ok(None) };
        let due_ms = members.retention(&ty).due_ms(clock_ms).unwrap_or(0);
        let patience = if has_no_standing { APPEAL_PAUSE } else { KEPT };
        if self.freezes.ensure(ledger, cleared, &ty, (cutoff.end_ms, due_ms), patience, now) {
            return Ok(None);
        }
        // An owner is away for long, and revocations must not wait for it.
        if ledger.pledges.binds(ledger.me(), ledger.place(space).owners()) {
            self.close_for_stranded(log, ledger, ready, terms, now)?;
        }
        self.stranded.hold(conn, space, Some(record.change.id()));
        // A device of 0.9.0 appeals again only if it is told this.
        Ok(Some(if has_no_standing { Verdict::Unavailable } else { Verdict::Contested }))
    }

    /// Closes the space if it lacks what a connection's stranded edits would do.
    fn close_for_stranded(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        Terms { conn, cleared, .. }: Terms<'_>,
        now: Now,
    ) -> Result<()> {
        let space = cleared.space();
        if !ledger.is_closed(space) && self.stranded.review(conn, space, &log.members(space)?.logged) {
            returning::close_by_name(log, ledger, ready, space, now);
        }
        Ok(())
    }

    fn decide<'a>(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        terms: Terms<'_>,
        plan: Plan<'a>,
        now: Now,
    ) -> Result<Outcome<'a>> {
        let Terms { conn, cleared, outdated, brings_back, clock_ms, is_restore, lacks_room, .. } = terms;
        let space = cleared.space();
        let refuse = |why| Ok(Outcome::Then(Verdict::Refused(why)));
        let (new, orphan) = match plan {
            // A repeat is answered as the first offer was, even if its author has been revoked since.
            Plan::Fits(new) if new.is_empty() => return Ok(Outcome::Log(new)),
            Plan::Fits(new) => (new, None),
            Plan::Orphan(record) => (News::new(), Some(record)),
        };
        let records = || new.iter().map(|(record, _)| *record).chain(orphan);
        let admin = ledger.layout.map.admin;
        let sender = self.loads.get(&conn).map(|load| load.sender);
        let (is_from_admin, is_closed) = (sender == Some(admin), is_restore || ledger.is_closed(space));
        // The space has been closed since this offer came. The admin's own edits help to check its members.
        if is_closed && !is_from_admin && !records().all(|it| it.ty.is_members() && it.change.author == admin) {
            return Ok(Outcome::Now(Verdict::Unavailable));
        }
        // Told that its parent is missing, the device would give the edit up.
        if let Some(edit @ Record { ty, change, .. }) = orphan.filter(|record| record.ty.is_members())
            && let Some(cutoff) = self.stranded.held(conn, space)
            && !log.has_all(space, ty, change.tree(), &Heads::one(cutoff))?
        {
            self.stranded.note(conn, space, edit, false);
            return Ok(Outcome::Now(Verdict::Contested));
        }
        let members = &log.members(space)?.logged;
        // Devices hold others' changes only once they are saved. So a writer that offers a former writer's change is
        // bringing back what a restored cluster has lost, and with it all the later work that descends from it.
        let is_permitted = |record @ Record { ty, change, .. }: &Record, needed: Right| {
            let is_passed_on = || !is_from_admin && sender.is_some_and(|sender| members.right(&sender, ty) >= needed);
            is_restore && members.is_valid(change, ty)
                || members.right(&change.author, ty) >= needed
                || (is_passed_on()
                    || self.proofs.cover(conn, members, record)
                    || self.vouched.voucher(space, members, record).is_some())
                    && members.ever_allowed(&change.author, ty)
        };
        // The round has brought every saved change into the log, so no saved object can pass for a new one.
        let is_permitted_to_create = || {
            let mut needed = NeededRights::default();
            orphan.is_none()
                && new
                    .iter()
                    .all(|(it, basis)| is_permitted(it, needed.next(&it.change, !basis.tip().heads.is_empty())))
        };
        if !records().all(|record| is_permitted(record, Right::Write)) && !is_permitted_to_create() {
            if brings_back && self.proofs.has_forgotten(conn) {
                return Ok(Outcome::Now(Verdict::Unavailable));
            }
            return refuse(Refusal::NotPermitted);
        }
        if let Some(Record { ty, change: purge, .. }) = records().find(|record| record.change.is_purge()) {
            let is_admin = |device: DeviceId| members.role(&device) == Some(Role::Admin);
            if !members.is_valid(purge, ty) || !is_admin(purge.author) && !sender.is_some_and(is_admin) {
                return refuse(Refusal::NotPermitted);
            }
        }
        if records().any(|record| record.ty.is_members() && record.change.tree() != members.tree()) {
            return refuse(Refusal::Invalid);
        }
        if is_restore && self.restorers.has_lost_a_name(conn, members, &new) {
            return refuse(Refusal::Named);
        }
        if records().any(|record| is_unsupported(space, record)) {
            return refuse(Refusal::Invalid);
        }
        let is_dead = |Record { ty, .. }: &Record| members.is_deleted() && !ty.is_members() || members.has_expired(ty);
        if !is_restore && records().any(is_dead) {
            return Ok(Outcome::Then(Verdict::Gone));
        }
        // Only once it is saved can no other owner refuse what is offered under the new standing.
        if let Some(verdict) = outdated {
            return Ok(Outcome::Then(verdict));
        }
        if orphan.is_some() {
            return Ok(Outcome::Now(Verdict::ParentMissing));
        }
        let is_sealed = !is_restore && records().any(|record| retention::is_sealed(members, record));
        let creates = |record: &Record| record.ty.is_members() && members.is_creation(&record.change);
        if members.name().is_none() && !records().all(creates) {
            return refuse(Refusal::NotPermitted);
        } else if records().any(creates) {
            if sender.is_none() {
                return Ok(Outcome::Now(Verdict::Unavailable));
            } else if !is_from_admin && !is_closed {
                returning::close_returning_space(log, ledger, ready, space, now)?;
            }
        }
        for record in records().filter(|_| !is_restore) {
            let origin = match sender {
                Some(sender) if brings_back || sender != record.change.author => Origin::BroughtBack(sender),
                Some(_) if is_from_admin && is_closed => Origin::Replay,
                // With its connection the sender is forgotten, and a lost cutoff would pass for a new one.
                None if retention::is_edit(record) => return Ok(Outcome::Now(Verdict::Unavailable)),
                _ => Origin::Fresh,
            };
            // Owners decide side by side, so a name can get in beside a rule. The cutoff that would delete it is refused then.
            if let Some(ty) = retention::bars_names(record).filter(|_| !matches!(origin, Origin::BroughtBack(_))) {
                match self.live_names.has_any(&log.store, space, &ty)? {
                    None => return Ok(Outcome::Now(Verdict::Contested)),
                    Some(true) => return refuse(Refusal::Named),
                    Some(false) => {}
                }
            }
            // Logged as it is, it would leave the copy of an earlier edit in force. So it is stranded too, until it has its own.
            let is_stranded = |members: &Members| {
                members.follows_a_copied_edit(&record.change)
                    && !Safeguard::to_copy(members, &[&record.change]).is_empty()
            };
            let refusal = match origin {
                Origin::BroughtBack(_) if record.ty.is_members() && is_stranded(&log.members(space)?.logged) => {
                    self.stranded.note(conn, space, record, true);
                    Some(Refusal::NotDue)
                }
                _ => retention::refusal(log, &self.restored, space, record, origin, clock_ms)?,
            };
            match (refusal, origin) {
                (None, Origin::BroughtBack(_)) => {
                    if let Some(verdict) = self.await_freeze(log, ledger, ready, terms, record, now)? {
                        return Ok(Outcome::Now(verdict));
                    }
                }
                (None, _) => {}
                // This node's clock may be the wrong one, and the device would give up all its later edits.
                (Some(Refusal::AheadOfClock), Origin::BroughtBack(_)) => return Ok(Outcome::Now(Verdict::Unavailable)),
                (Some(Refusal::NotDue), Origin::BroughtBack(_)) => {
                    self.close_for_stranded(log, ledger, ready, terms, now)?;
                    // Such a device would go on hiding the periods, and say that it is in step. It waits for a later cutoff.
                    // None will repeat one that reaches into the future, which no owner can have saved.
                    let cutoff = retention::new_cutoff(&log.members(space)?.logged, record);
                    let waits =
                        !self.can(conn, Capabilities::REVIVAL) && cutoff.is_none_or(|(_, it)| it.end_ms <= clock_ms);
                    self.stranded.hold(conn, space, waits.then(|| record.change.id()));
                    return match ledger.is_closed(space) || !self.stranded.has_read_all(conn, space) {
                        true => Ok(Outcome::Now(Verdict::Unavailable)),
                        false if waits => Ok(Outcome::Now(Verdict::Contested)),
                        // It is for this reason alone that a device shows its later edits, and then asks again.
                        false => refuse(Refusal::NotPermitted),
                    };
                }
                (Some(why), _) => return refuse(why),
            }
        }
        // Any other sender could never save its edits of a second object.
        if !brings_back && self.can(conn, Capabilities::RENEWAL) && repeats::start_a_second_object(log, space, &new)? {
            return refuse(Refusal::SecondObject);
        }
        if is_sealed {
            return Ok(Outcome::Now(Verdict::Contested));
        }
        // Owners that miss one admit types side by side, so what a restored cluster gets back may have been saved past the limit.
        let most_types = TYPES_PER_SPACE * if brings_back { OWNERS } else { 1 };
        let types = || records().filter(|it| it.nonce.is_some()).map(|record| &record.ty);
        if !log.has_room_for(space, types(), most_types)
            && !retention::fit_beside_periods(log, space, types(), most_types, clock_ms)?
        {
            return refuse(Refusal::TooManyTypes);
        }
        if self.paused {
            return Ok(Outcome::Now(self.why_not_now().into()));
        } else if cleared.is_crowded(log, ledger, now) {
            return Ok(Outcome::Now(Verdict::Crowded));
        } else if lacks_room && !records().all(is_essential) {
            return Ok(Outcome::Now(self.why_not_now().into()));
        }
        Ok(Outcome::Log(new))
    }
}
