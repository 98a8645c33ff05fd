//! Claiming the names of a batch's first puts, in the types that some device may only create.
//!
//! The claim is made when the offer arrives, so the offer's own round checks it. A batch that meets a rival is `Contested`, and its
//! device offers it again. The claim that prevails stays open for that.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{Heads, Members, Right, Role, SpaceId};
use instep_payload::Files;
use instep_rules::{Contest, intake};
use instep_wire::{ConnId, Now, Offered, Record, ShortName};

use super::{
    Intake, LONGEST_WAIT, last_id,
    uploads::{Name, Parked},
};
use crate::{
    driver::Remote,
    ledger::{Claim, ClaimId, Ledger},
    log::{Log, News},
    replication::{Clearance, Replication},
};

/// How long after its batch's last offer a claim is closed, unless payloads are coming.
pub(super) const KEPT: Duration = LONGEST_WAIT.saturating_add(Duration::from_secs(5));

/// The node's open claims.
#[derive(Default)]
pub(super) struct Naming {
    /// Each with the time until which it is kept.
    open: BTreeMap<Name, (ClaimId, Now)>,
    /// Those of any kind that the co-owners have yet to be told are closed.
    pub closed: Vec<ClaimId>,
}

/// A writer with every right claims too, or a tablet's put could turn up later and be merged into its saved one.
fn takes_claim(members: &Members, Record { ty, change, .. }: &Record) -> bool {
    change.has_name() && change.is_first() && members.is_create_only_for_any(ty)
}

fn claim_for(members: &Members, space: SpaceId, batch: &[Record]) -> Claim {
    let mut claim = Claim { space, puts: BTreeMap::new() };
    for Record { ty, change, .. } in batch.iter().filter(|record| takes_claim(members, record)) {
        claim.puts.entry(ty.clone()).or_default().push(ShortName::of(change.tree(), change.id()));
    }
    claim
}

impl Naming {
    /// Whether the `new` changes of a batch may be logged, as far as their names go.
    pub fn contest(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        (conn, cleared): (ConnId, Clearance<'_>),
        batch: &[Record],
        new: &News<'_>,
        brings_back: bool,
    ) -> Contest {
        let unknown = new.iter().filter(|(record, basis)| record.change.has_name() && basis.tip().heads.is_empty());
        let mut unknown = unknown.peekable();
        if unknown.peek().is_none() {
            return Contest::Won;
        }
        let Ok(members) = cleared.members(log) else { return Contest::Yields };
        if !unknown.any(|(record, _)| takes_claim(&members.logged, record)) {
            return Contest::Won;
        }
        if !brings_back && ledger.head_start.closes(&cleared.space()) {
            return Contest::Yields;
        }
        // A grant may have come since the claim was made, or another batch may end with the same change.
        let needed = claim_for(&members.logged, cleared.space(), batch);
        match self.open.get(&(conn, last_id(batch))) {
            Some((id, _)) if ledger.claims.get(id).is_some_and(|made| **made == needed) => cleared.contest(ledger, *id),
            _ => Contest::Yields,
        }
    }

    /// Keeps a batch's claim, if it has one, for just as long as its payloads are coming.
    pub fn keep_for_upload(&mut self, conn: ConnId, batch: &[Record], now: Now) {
        self.open.entry((conn, last_id(batch))).and_modify(|(_, until)| *until = now);
    }

    pub fn close(&mut self, conn: ConnId, batch: &[Record]) {
        if !self.open.is_empty() {
            self.closed.extend(self.open.remove(&(conn, last_id(batch))).map(|(id, _)| id));
        }
    }
}

impl Intake {
    /// Makes the claims of an offer whose round has yet to begin.
    pub(super) fn claim_names(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        replication: &mut Replication,
        (from, space, offered): (Remote, SpaceId, &Offered),
        now: Now,
    ) {
        for batch in offered.batches() {
            if !batch.iter().any(|record| self.may_claim(log, from, space, record)) {
                continue;
            }
            let Ok(members) = log.members(space) else { return };
            let (name, claim) = ((from.conn, last_id(batch)), || claim_for(&members.logged, space, batch));
            let kept = self.naming.open.get(&name).map(|(id, _)| *id);
            if let Some(id) = kept.or_else(|| replication.claim(ledger, claim(), now)) {
                self.naming.open.insert(name, (id, now + KEPT));
            }
        }
    }

    /// A put that is permitted waits for ever without a claim. But a sender that is no writer must hold up no name with any other.
    fn may_claim(&self, log: &mut Log, Remote { conn, id: sender }: Remote, space: SpaceId, record: &Record) -> bool {
        let Record { ty, change, .. } = record;
        let Ok(members) = log.members(space).map(|members| &members.logged) else { return false };
        let is_proven = intake::is_proven(members, record, self.proofs.provers(conn, change.id()));
        takes_claim(members, record)
            && members.ever_allowed(&change.author, ty)
            && (members.role(&sender) >= Some(Role::Writer)
                || (members.right(&change.author, ty) > Right::None || is_proven)
                    && !log.has_all(space, ty, change.tree(), &Heads::one(change.id())).unwrap_or(true))
    }

    /// Closes the claims whose batches are decided, and on a `beat` those whose devices have not come back.
    ///
    /// Beside an absent owner a claim would outlast a crash. So none is kept then for as long as an upload takes.
    pub fn close_claims(
        &mut self,
        ledger: &Ledger,
        replication: &mut Replication,
        files: &Files,
        beat: bool,
        now: Now,
    ) {
        let Naming { open, closed } = &mut self.naming;
        let is_growing = |space: &SpaceId| self.waiting.get(space).into_iter().flatten().any(|it| it.grows);
        closed.extend(self.growth.lapse(is_growing, now));
        if beat {
            let keeps_claim = |batch: &Parked| {
                replication.has_two_sound_co_owners(ledger, &ledger.place(batch.space), now)
                    || batch.unheld().all(|key| files.has(key))
            };
            let lapsed = open.extract_if(.., |name, (_, until)| {
                !self.loads.contains_key(&name.0)
                    || now >= *until && !self.uploads.parked(name).is_some_and(keeps_claim)
            });
            closed.extend(lapsed.map(|(_, (id, _))| id));
        }
        for id in closed.drain(..) {
            replication.close_claim(id);
        }
    }
}
