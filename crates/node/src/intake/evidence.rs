//! Answering what the rules of intake ask about the log, and about one connection's offers.

use instep_model::{ChangeId, Heads, Members, NodeIndex, Root, SpaceId, TypeName};
use instep_rules::{
    Cutoff, PeriodState,
    intake::{Evidence, Unreadable},
};
use instep_wire::{ConnId, Now, Record};

use super::Intake;
use crate::{ledger::Ledger, log::Log, replication::Clearance};

pub(super) struct View<'a> {
    pub intake: &'a Intake,
    pub log: &'a Log,
    pub ledger: &'a Ledger,
    pub members: &'a Members,
    pub cleared: Clearance<'a>,
    pub conn: ConnId,
    pub now: Now,
}

impl View<'_> {
    fn space(&self) -> SpaceId {
        self.cleared.space()
    }
}

impl Evidence for View<'_> {
    fn provers(&self, change: ChangeId) -> impl Iterator<Item = NodeIndex> {
        self.intake.proofs.provers(self.conn, change)
    }

    fn has_forgotten_proofs(&self) -> bool {
        self.intake.proofs.has_forgotten(self.conn)
    }

    fn is_vouched_for(&self, edit: &Record) -> bool {
        self.intake.vouched.voucher(self.space(), self.members, edit).is_some()
    }

    fn is_unconfirmed(&self, put: ChangeId) -> bool {
        self.intake.restorers.is_unconfirmed(self.conn, put)
    }

    fn awaits_cutoff(&self) -> Result<bool, Unreadable> {
        let Some(cutoff) = self.intake.stranded.held(self.conn, self.space()) else { return Ok(false) };
        let is_logged = self.log.has_all(self.space(), &TypeName::members(), self.members.tree(), &Heads::one(cutoff));
        Ok(!is_logged.or(Err(Unreadable))?)
    }

    fn has_had_names(&self, ty: &TypeName) -> bool {
        self.log.store.has_names(self.space(), ty)
    }

    fn has_live_names(&self, ty: &TypeName) -> Result<Option<bool>, Unreadable> {
        self.intake.live_names.has_any(&self.log.store, self.space(), ty).or(Err(Unreadable))
    }

    fn periods_in_reach(&self, ty: &TypeName, cutoff: Cutoff) -> Result<Vec<(u64, PeriodState)>, Unreadable> {
        self.intake.restored.reach(self.log, self.space(), ty, cutoff).or(Err(Unreadable))
    }

    fn is_frozen(&self, ty: &TypeName, end_ms: u64) -> bool {
        self.intake.freezes.holds(self.ledger, self.cleared, ty, end_ms, self.now)
    }

    fn is_an_owner_long_away(&self) -> bool {
        self.ledger.pledges.binds(self.ledger.me(), self.ledger.place(self.space()).owners())
    }

    fn is_in_another_period(&self, Record { ty, nonce, change }: &Record) -> Result<bool, Unreadable> {
        let (space, Some(nonce)) = (self.space(), *nonce) else { return Ok(false) };
        for period in self.log.periods(space, ty).filter(|period| *period != ty) {
            let root = Root { space, ty: period.clone(), author: change.author, nonce };
            if self.log.has_tree(space, period, root.id()).or(Err(Unreadable))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_room_for<'a>(&self, types: impl Iterator<Item = &'a TypeName>, most: usize) -> bool {
        self.log.has_room_for(self.space(), types, most)
    }

    fn types(&self) -> impl Iterator<Item = &TypeName> {
        self.log.types(self.space())
    }
}
