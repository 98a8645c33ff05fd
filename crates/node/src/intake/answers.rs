//! The answers to offers, on their way to the devices, and how many changes have had each kind.

use instep_model::{ChangeId, SecretKey, SpaceId};
use instep_wire::{BackupNews, ConnId, Offered, SaveSignatures, Verdict};

use super::{last_id, uploads::Parked, verdicts::Ruling};
use crate::replication::{Clearance, Rebuff, Replies};

#[derive(Default)]
pub(crate) struct Answers {
    pub replies: Replies,
    /// The node's, which signs what is saved.
    pub key: Option<SecretKey>,
    /// As in the ledger.
    pub backups: Option<BackupNews>,
    pub offered: u64,
    pub saved: u64,
    pub refused: u64,
    pub deferred: u64,
    pub save_times: crate::figures::SaveTimes,
}

impl Answers {
    pub(super) fn turn_away(&mut self, batches: Vec<Parked>, why: Rebuff) {
        for Parked { conn, space, records, .. } in batches {
            self.rebuff(conn, space, [(last_id(&records), records.len() as u32)], why);
        }
    }

    pub fn rebuff_all(&mut self, conn: ConnId, space: SpaceId, offered: &Offered, why: Rebuff) {
        self.rebuff(conn, space, offered.batches().map(|batch| (last_id(batch), batch.len() as u32)), why);
    }

    /// Turns away batches, each given by its last change and its length.
    pub(super) fn rebuff(
        &mut self,
        conn: ConnId,
        space: SpaceId,
        batches: impl IntoIterator<Item = (ChangeId, u32)>,
        why: Rebuff,
    ) {
        let mut lasts = Vec::new();
        for (last, changes) in batches {
            self.count(why.into(), changes);
            lasts.push(last);
        }
        self.replies.rebuff(conn, space, lasts, why);
    }

    pub(super) fn answer(&mut self, cleared: Clearance<'_>, conn: ConnId, rulings: Vec<Ruling>) {
        for ruling in &rulings {
            self.count(ruling.verdict, ruling.changes);
        }
        self.send_signed(cleared, conn, &rulings);
    }

    pub(super) fn send_signed(&mut self, cleared: Clearance<'_>, conn: ConnId, rulings: &[Ruling]) {
        let saved = rulings.iter().filter(|it| it.verdict == Verdict::Saved).map(|it| (&it.earlier[..], it.last));
        let signatures = self.key.as_ref().map(|key| SaveSignatures::sign(key, cleared.space(), saved));
        let verdicts = rulings.iter().map(|ruling| (ruling.last, ruling.verdict)).collect();
        self.replies.vouch(cleared, conn, verdicts, signatures.unwrap_or_default(), self.backups);
    }

    fn count(&mut self, verdict: Verdict, changes: u32) {
        let counter = match verdict {
            Verdict::Saved => &mut self.saved,
            Verdict::Refused(_) | Verdict::Gone => &mut self.refused,
            Verdict::ParentMissing
            | Verdict::Unavailable
            | Verdict::Crowded
            | Verdict::NoRoom
            | Verdict::Contested
            | Verdict::Outdated(_) => &mut self.deferred,
        };
        *counter += u64::from(changes);
    }
}
