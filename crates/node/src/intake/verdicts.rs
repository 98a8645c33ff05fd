//! Telling devices what has become of their offers: at once, or when the log as it was then is saved.

use instep_model::{ChangeId, SpaceId, TypeName};
use instep_store::{Found, Offset};
use instep_wire::{ConnId, Offered, Record, ShortName, Verdict};

use super::{Intake, last_id, second_copies::stands, uploads::Parked};
use crate::{
    Counters,
    clearance::{Clearance, Rebuff},
    peers::Peers,
    shared::Shared,
};

/// The verdict on one batch.
#[derive(Clone, Copy)]
pub(super) struct Ruling {
    pub last: ChangeId,
    pub changes: u32,
    pub verdict: Verdict,
}

impl Ruling {
    pub fn on(batch: &[Record], verdict: Verdict) -> Self {
        Self { last: last_id(batch), changes: batch.len() as u32, verdict }
    }
}

/// Verdicts that hold once the space is saved as far as `after`.
pub(super) struct Decided {
    pub conn: ConnId,
    pub after: Offset,
    /// The links on which co-owners have said that they hold the batch's large payloads. These must still stand then.
    pub second_copies: Vec<ConnId>,
    pub rulings: Vec<Ruling>,
}

impl Decided {
    fn withdraw(self, shared: &mut Shared, space: SpaceId) {
        rebuff(shared, self.conn, space, self.rulings.iter().map(|it| (it.last, it.changes)), Rebuff::Unavailable);
    }
}

impl Intake {
    /// Gives the verdicts that have come true. The sessions must have been told of every visible change.
    pub fn conclude(&mut self, shared: &mut Shared, peers: &Peers) {
        let mut all = std::mem::take(&mut self.decided);
        all.retain(|space, queue| {
            let Some(cleared) = Clearance::of(peers, shared, *space) else {
                queue.drain(..).for_each(|decided| decided.withdraw(shared, *space));
                return false;
            };
            let visible = shared.log.visible_to(*space);
            while let Some(decided) = queue.pop_front_if(|decided| decided.after <= visible) {
                if !decided.second_copies.iter().all(|link| stands(shared, peers, *space, *link)) {
                    decided.withdraw(shared, *space);
                    continue;
                }
                self.pronounce(shared, cleared, decided.conn, decided.rulings);
            }
            !queue.is_empty()
        });
        self.decided = all;
    }

    fn pronounce(&mut self, shared: &mut Shared, cleared: Clearance<'_>, conn: ConnId, rulings: Vec<Ruling>) {
        for &Ruling { last, changes, verdict } in &rulings {
            self.gathering.conclude(cleared.space(), last, changes, verdict);
        }
        answer(shared, cleared, conn, rulings);
    }

    /// Takes back the verdicts that wait in the chosen spaces, whose unsaved changes this node no longer watches.
    pub fn withdraw(&mut self, shared: &mut Shared, chosen: impl Fn(&Shared, SpaceId) -> bool) {
        let withdrawn: Vec<_> = self.decided.extract_if(.., |space, _| chosen(shared, *space)).collect();
        for (space, queue) in withdrawn {
            queue.into_iter().for_each(|decided| decided.withdraw(shared, space));
        }
    }
}

/// Tells a device which of some changes are heads in the index, and so saved. It needs no round: the device offers the
/// others, and then gets the full answer. It says nothing of large payloads, so no device asks about a batch that has any.
pub(crate) fn recall(
    shared: &mut Shared,
    cleared: Clearance<'_>,
    conn: ConnId,
    changes: &[(TypeName, Vec<ShortName>)],
) {
    let (store, space) = (cleared.store(&shared.log), cleared.space());
    let saved = |ty, name: &ShortName| {
        let Ok(Found::One(stub)) = store.find_prefix(space, ty, name.tree()) else { return None };
        let first = stub.known.partition_point(|head| head.0[..8] < name.change()[..]);
        stub.known.get(first).filter(|head| head.0.starts_with(&name.change())).map(|head| (*head, Verdict::Saved))
    };
    let verdicts: Vec<_> = changes.iter().flat_map(|(ty, names)| names.iter().filter_map(|it| saved(ty, it))).collect();
    shared.replies.vouch(cleared, conn, verdicts);
}

pub(super) fn turn_away(shared: &mut Shared, batches: Vec<Parked>, why: Rebuff) {
    for Parked { conn, space, records, .. } in batches {
        rebuff(shared, conn, space, [(last_id(&records), records.len() as u32)], why);
    }
}

pub(crate) fn rebuff_all(shared: &mut Shared, conn: ConnId, space: SpaceId, offered: &Offered, why: Rebuff) {
    rebuff(shared, conn, space, offered.batches().map(|batch| (last_id(batch), batch.len() as u32)), why);
}

/// Turns away batches, each given by its last change and its length.
pub(super) fn rebuff(
    shared: &mut Shared,
    conn: ConnId,
    space: SpaceId,
    batches: impl IntoIterator<Item = (ChangeId, u32)>,
    why: Rebuff,
) {
    let counted = batches.into_iter().inspect(|(_, changes)| count(&mut shared.counters, why.into(), *changes));
    shared.replies.rebuff(conn, space, counted.map(|(last, _)| last), why);
}

pub(super) fn answer(shared: &mut Shared, cleared: Clearance<'_>, conn: ConnId, rulings: Vec<Ruling>) {
    rulings.iter().for_each(|ruling| count(&mut shared.counters, ruling.verdict, ruling.changes));
    shared.replies.vouch(cleared, conn, rulings.iter().map(|ruling| (ruling.last, ruling.verdict)).collect());
}

fn count(counters: &mut Counters, verdict: Verdict, changes: u32) {
    *match verdict {
        Verdict::Saved => &mut counters.saved,
        Verdict::Refused(_) => &mut counters.refused,
        Verdict::ParentMissing
        | Verdict::Unavailable
        | Verdict::Gone
        | Verdict::Crowded
        | Verdict::NoRoom
        | Verdict::Outdated(_) => &mut counters.deferred,
    } += u64::from(changes);
}
