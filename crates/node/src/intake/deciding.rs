//! Having the rules decide on an offer that has had its round, carrying out what they say, and logging the batches that pass.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use instep_rules::{
    Contest,
    intake::{self, Capacity, Decision, Deleted, Effect, Fit, NewChange, Offer, OfferKind, Outcome},
};
use instep_store::Result;
use instep_wire::{ConnId, Now, Offered, Record, Refusal, Standing, Verdict};
use smallvec::SmallVec;

use super::{
    Intake, Load,
    admission::Staged,
    announcing::Announced,
    evidence::View,
    last_id,
    naming::KEPT,
    run::Run,
    verdicts::{Decided, Ruling},
};
use crate::{
    ledger::Ledger,
    log::{BATCH_BYTES, Log, News, Plan, foresight::Foresight},
    losses::returning,
    payloads::Payloads,
    ready::Ready,
    replication::{Clearance, Rebuff},
};

/// How long a device that has been denied may take to offer its members again.
const APPEAL_PAUSE: Duration = Duration::from_secs(60);

/// What is to be done with a batch.
#[allow(clippy::large_enum_variant, reason = "nearly all are the first, and a box would be made for each change")]
enum Step<'a> {
    /// These of its changes are new, and may be logged once two owners hold the payloads of all.
    Log {
        new: News<'a>,
        /// See [`Decision::passed_on`].
        passed_on: u64,
    },
    /// To be said once the log as it is now is saved.
    Then(Verdict),
    /// To be said at once.
    Now(Verdict),
}

/// Batches that have had their round, or one whose large payloads have their second copies.
pub(super) struct Admitted<'a> {
    pub conn: ConnId,
    pub standing: Option<Standing>,
    pub cleared: Clearance<'a>,
    pub offered: &'a Offered,
    pub foresight: Foresight,
    pub announced: &'a Announced,
    pub staged: Option<&'a Staged>,
    /// The links on which co-owners have said that they hold those.
    pub second_copies: Vec<ConnId>,
    pub since: Now,
}

/// What holds for all batches of an offer.
#[derive(Clone, Copy)]
struct Terms<'a> {
    conn: ConnId,
    cleared: Clearance<'a>,
    kind: OfferKind,
    /// See [`Intake::outdating`].
    outdated: Option<Verdict>,
    lacks_room: bool,
    /// A device that has been denied offers its members in that way.
    has_no_standing: bool,
    now: Now,
}

/// How much of a batch is deleted. The log counts such a change as held, but its author must not be told that it is saved.
fn deleted_of(log: &Log, space: SpaceId, batch: &[Record], plan: &Plan<'_>) -> Deleted {
    if matches!(plan, Plan::Fits(new) if new.len() == batch.len()) {
        return Deleted::Nothing;
    }
    match batch.iter().filter(|record| log.is_doomed(space, record)).count() {
        0 => Deleted::Nothing,
        doomed if doomed < batch.len() => Deleted::Part,
        _ => Deleted::All,
    }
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
        let Admitted { conn, standing, cleared, offered, foresight, announced, staged, second_copies, since } =
            admitted;
        let space = cleared.space();
        let kind = self.kind_of_offer(conn, standing);
        if kind == OfferKind::Restore && !ledger.is_closed(space) {
            return self.answers.rebuff_all(conn, space, offered, Rebuff::Unavailable);
        }
        let (mut later, mut at_once, mut done) = (Vec::with_capacity(offered.batches().count()), Vec::new(), 0);
        let mut run = Run::new(log, space, staged, std::mem::take(&mut self.run_buffer));
        let outdated = standing.and_then(|seen| self.outdating(log, conn, space, seen));
        let lacks_room = cleared.lacks_room(log, ledger, now);
        let terms = Terms { conn, cleared, kind, outdated, lacks_room, has_no_standing: standing.is_none(), now };
        for batch in offered.batches() {
            log.warm(space, done, offered.records[done..].iter());
            let plan = log.plan(space, batch, foresight.from(done));
            done += batch.len();
            let step = plan.and_then(|plan| self.decide(log, ledger, ready, terms, batch, plan));
            let step = step.unwrap_or(Step::Now(Verdict::Unavailable));
            let contest = match &step {
                Step::Log { new, .. } if kind != OfferKind::Restore => {
                    let brings_back = kind == OfferKind::BroughtBack;
                    if brings_back && !new.is_empty() {
                        self.head_start.note_returning_work();
                    }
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
            match step {
                _ if contest != Contest::Won => at_once.push(Ruling::on(batch, Verdict::Contested)),
                Step::Then(verdict) => later.push(Ruling::on(batch, verdict)),
                Step::Now(verdict) => at_once.push(Ruling::on(batch, verdict)),
                Step::Log { new, passed_on } => {
                    let is_lacking = |key: &_| self.restorers.lacks(conn, key);
                    let large =
                        batch.iter().filter_map(|it| it.large_payload(space).filter(|_| !log.is_doomed(space, it)));
                    let large = Vec::from_iter(large.filter(|key| !is_lacking(key)));
                    let taken = if large.is_empty() || !second_copies.is_empty() {
                        let logged = run
                            .log(log, payloads, (&new, done - batch.len()..done), is_lacking)
                            .map_err(|_| Rebuff::Unavailable);
                        if logged.is_ok()
                            && passed_on > 0
                            && let Some(load) = self.loads.get(&conn)
                        {
                            self.passed_on.count(space, load.sender, passed_on);
                        }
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
            let decided = Decided { conn, after: log.end(), second_copies, rulings: later, since };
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
                // Only saves are timed.
                let decided = Decided { conn, after: log.end(), second_copies: Vec::new(), rulings, since: Now::ZERO };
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

    pub(super) fn kind_of_offer(&self, conn: ConnId, standing: Option<Standing>) -> OfferKind {
        if self.restorers.has(conn) {
            OfferKind::Restore
        } else if standing.is_some_and(Standing::brings_back) {
            OfferKind::BroughtBack
        } else {
            OfferKind::Fresh
        }
    }

    fn capacity(&self, log: &Log, ledger: &Ledger, Terms { cleared, lacks_room, now, .. }: Terms<'_>) -> Capacity {
        if self.paused {
            Capacity::Exhausted(self.why_not_now().into())
        } else if cleared.is_crowded(log, ledger, now) {
            Capacity::Exhausted(Verdict::Crowded)
        } else if lacks_room && log.shares.stopped.contains(&cleared.space()) {
            Capacity::EssentialsOnly(Verdict::NoRoom)
        } else if lacks_room {
            Capacity::EssentialsOnly(self.why_not_now().into())
        } else {
            Capacity::Free
        }
    }

    /// Asks the rules about one batch, and carries out the effects of their decision.
    fn decide<'a>(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        terms: Terms<'_>,
        batch: &[Record],
        plan: Plan<'a>,
    ) -> Result<Step<'a>> {
        let Terms { conn, cleared, kind, outdated, now, .. } = terms;
        let space = cleared.space();
        let deleted = deleted_of(log, space, batch, &plan);
        let (new, orphan) = match plan {
            Plan::Fits(new) => (new, None),
            Plan::Orphan(record) => (News::new(), Some(record)),
        };
        let changes: SmallVec<[_; 1]> = new
            .iter()
            .map(|(record, basis)| NewChange { record, is_tree_known: !basis.tip().heads.is_empty() })
            .collect();
        let Decision { outcome, effects, passed_on } = {
            let (log, members) = log.with_logged_members(space)?;
            let offer = Offer {
                space,
                kind,
                sender: self.loads.get(&conn).map(|load| load.sender),
                is_sender_old: self.old_senders.contains(&conn),
                fit: orphan.map_or(Fit::New(&changes), Fit::Orphan),
                deleted,
                members,
                is_closed: ledger.is_closed(space),
                was_ever_restored: ledger.layout.map.era() > 0,
                outdated,
                clock_ms: self.wall_clock.time_ms(now),
                capacity: self.capacity(log, ledger, terms),
            };
            intake::decide(&offer, &View { intake: self, log, ledger, members, cleared, conn, now })
        };
        for effect in effects {
            self.carry_out(log, ledger, ready, terms, effect)?;
        }
        Ok(match outcome {
            Outcome::Log => Step::Log { new, passed_on },
            Outcome::Then(verdict) => Step::Then(verdict),
            Outcome::Now(verdict) => Step::Now(verdict),
            Outcome::Strands if ledger.is_closed(space) || !self.stranded.has_read_all(conn, space) => {
                Step::Now(Verdict::Unavailable)
            }
            // It is for this reason alone that a device shows its later edits, and then asks again.
            Outcome::Strands => Step::Then(Verdict::Refused(Refusal::NotPermitted)),
        })
    }

    fn carry_out(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        Terms { conn, cleared, has_no_standing, now, .. }: Terms<'_>,
        effect: Effect,
    ) -> Result<()> {
        let space = cleared.space();
        match effect {
            Effect::CloseReturningSpace => returning::close_returning_space(log, ledger, ready, space, now)?,
            Effect::NoteStranded { edit, is_by_an_admin } => self.stranded.note(conn, space, &edit, is_by_an_admin),
            Effect::CloseForStranded => {
                let (log, members) = log.with_logged_members(space)?;
                if !ledger.is_closed(space) && self.stranded.review(conn, space, members, &log.store) {
                    returning::close_by_name(log, ledger, ready, space, now);
                }
            }
            Effect::Freeze { ty, end_ms, due_ms } => {
                let patience = if has_no_standing { APPEAL_PAUSE } else { KEPT };
                self.freezes.want(ledger, cleared, &ty, (end_ms, due_ms), patience, now);
            }
            Effect::AwaitCutoff(cutoff) => self.stranded.hold(conn, space, cutoff),
        }
        Ok(())
    }
}
