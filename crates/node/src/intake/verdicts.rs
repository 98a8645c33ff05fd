//! Telling devices what has become of their offers: at once, or when the log as it was then is saved.

use instep_model::{ChangeId, SpaceId, TypeName};
use instep_store::{Found, Offset};
use instep_wire::{BackupNews, BackupRuns, ConnId, Now, Record, ShortName, Verdict};

use super::{Intake, answers::Answers, last_id, second_copies::stands};
use crate::{
    ledger::Ledger,
    log::Log,
    replication::{Clearance, Rebuff, Replication},
};

/// The verdict on one batch.
pub(super) struct Ruling {
    pub last: ChangeId,
    /// The changes before that, if the batch is saved and they are at hand.
    pub earlier: Vec<ChangeId>,
    pub changes: u32,
    pub verdict: Verdict,
}

impl Ruling {
    pub fn on(batch: &[Record], verdict: Verdict) -> Self {
        let signed = if verdict == Verdict::Saved { &batch[..batch.len() - 1] } else { &[] };
        let earlier = signed.iter().map(|record| record.change.id()).collect();
        Self { last: last_id(batch), earlier, changes: batch.len() as u32, verdict }
    }
}

/// Verdicts that hold once the space is saved as far as `after`.
pub(super) struct Decided {
    pub conn: ConnId,
    pub after: Offset,
    /// The links on which co-owners have said that they hold the batch's large payloads. These must still stand then.
    pub second_copies: Vec<ConnId>,
    pub rulings: Vec<Ruling>,
    /// When its offer was admitted.
    pub since: Now,
}

impl Decided {
    fn withdraw(self, answers: &mut Answers, space: SpaceId) {
        answers.rebuff(self.conn, space, self.rulings.iter().map(|it| (it.last, it.changes)), Rebuff::Unavailable);
    }
}

impl Intake {
    /// Gives the verdicts that have come true. The sessions must have been told of every visible change.
    pub fn conclude(&mut self, log: &Log, ledger: &Ledger, replication: &Replication, now: Now) {
        // This node may have missed the beginning of a run.
        let clock_ms = self.wall_clock.time_ms(now);
        let runs = ledger.backups.map(|runs| BackupRuns { begun_ms: runs.begun_ms.max(clock_ms), ..runs });
        self.answers.backups = runs.map(|runs| BackupNews { runs, era: ledger.layout.map.era() });
        let mut all = std::mem::take(&mut self.decided);
        all.retain(|space, queue| {
            let Some(cleared) = Clearance::of(replication, ledger, *space) else {
                for decided in queue.drain(..) {
                    decided.withdraw(&mut self.answers, *space);
                }
                return false;
            };
            let visible = log.visible_to(*space);
            while let Some(decided) = queue.pop_front_if(|decided| decided.after <= visible) {
                if !decided.second_copies.iter().all(|link| stands(ledger, replication, *space, *link)) {
                    decided.withdraw(&mut self.answers, *space);
                    continue;
                }
                if decided.rulings.iter().any(|ruling| ruling.verdict == Verdict::Saved) {
                    self.answers.save_times.add(now.saturating_sub(decided.since));
                }
                self.pronounce(cleared, decided.conn, decided.rulings);
            }
            !queue.is_empty()
        });
        self.decided = all;
    }

    fn pronounce(&mut self, cleared: Clearance<'_>, conn: ConnId, rulings: Vec<Ruling>) {
        for &Ruling { last, changes, verdict, .. } in &rulings {
            self.gathering.conclude(cleared.space(), last, changes, verdict);
        }
        self.answers.answer(cleared, conn, rulings);
    }

    /// Tells a device which of some changes are heads in the index, and so saved. It needs no round: the device offers the
    /// others, and then gets the full answer. It says nothing of large payloads, so no device asks about a batch that has any.
    pub fn recall(&mut self, log: &Log, cleared: Clearance<'_>, conn: ConnId, changes: &[(TypeName, Vec<ShortName>)]) {
        let (store, space) = (cleared.store(log), cleared.space());
        let saved = |ty, name: &ShortName| {
            let Ok(Found::One(stub)) = store.find_prefix(space, ty, name.tree()) else { return None };
            let first = stub.known.partition_point(|head| head.0[..8] < name.change()[..]);
            let last = *stub.known.get(first).filter(|head| head.0.starts_with(&name.change()))?;
            Some(Ruling { last, earlier: Vec::new(), changes: 1, verdict: Verdict::Saved })
        };
        let rulings: Vec<_> =
            changes.iter().flat_map(|(ty, names)| names.iter().filter_map(|it| saved(ty, it))).collect();
        self.answers.send_signed(cleared, conn, &rulings);
    }

    /// Takes back the verdicts that wait in the chosen spaces, whose unsaved changes this node no longer watches.
    pub fn withdraw(&mut self, chosen: impl Fn(SpaceId) -> bool) {
        let withdrawn: Vec<_> = self.decided.extract_if(.., |space, _| chosen(*space)).collect();
        for (space, queue) in withdrawn {
            for decided in queue {
                decided.withdraw(&mut self.answers, space);
            }
        }
    }
}
