//! Records that come back after their claims, or the deposits of their payloads, have been forgotten.
//!
//! A claim goes once its maker has recovered, or left, with nothing to show for it. But the record may be on an earlier disk, or
//! on a node that has slept while the space moved away and back, which only a deposit outlasts. So a stream begins by naming the unsaved records that may have
//! lapsed. A follower that has gone on without one takes nothing of the stream, and its shipper sets the log apart.

use instep_model::{Change, Deletion, Heads, NodeIndex};
use instep_store::{Logged, Offset, Result};
use instep_wire::{ConnId, Now};

use super::Replication;
use crate::{
    driver::PeerConn,
    ledger::Ledger,
    log::Log,
    protocol::{Doubt, Message, Stake},
    ready::Ready,
};

const DOUBTS_PER_MESSAGE: usize = 4096;

/// The part of the log from before the node started, or last missed stages of the map.
#[derive(Default)]
pub(super) struct Doubted {
    pub end: Offset,
    /// Whether a peer has met a boot that this disk lacks. No claim goes until the owners have met a later boot of its maker.
    pub is_of_an_earlier_disk: bool,
}

impl Doubt {
    /// For any record that may have needed a claim. Only an edit of the members needs its `change` for that.
    pub fn of(logged @ Logged { space, ty, tree, .. }: &Logged, change: Option<&Change>) -> Option<Self> {
        let deletes =
            logged.is_purge() || change.is_some_and(|change| Deletion::of(*space, ty, *tree, change).is_some());
        let stake = match change.filter(|_| ty.is_members()) {
            _ if deletes => Stake::Deletes,
            Some(edit) => Stake::EditBy(edit.author),
            None => logged.takes_a_name().then_some(Stake::TakesName)?,
        };
        Some(Self { space: *space, ty: ty.clone(), tree: *tree, change: logged.id, stake })
    }

    /// For a record with a large payload, which may have needed a deposit.
    pub fn of_payload(logged @ Logged { space, ty, tree, .. }: &Logged) -> Option<Self> {
        let doubt =
            || Self { space: *space, ty: ty.clone(), tree: *tree, change: logged.id, stake: Stake::NamesPayload };
        logged.has_large_payload.then(doubt)
    }

    /// Whether a log lacks the record, and could not simply take it.
    pub fn is_open(&self, log: &mut Log) -> Result<bool> {
        let Self { space, ty, tree, change, stake } = self;
        let is_claimed_first = match stake {
            Stake::TakesName => log.members(*space)?.logged.is_create_only_for_any(ty),
            Stake::Deletes | Stake::NamesPayload => true,
            Stake::EditBy(author) => *author != log.members(*space)?.logged.cluster_admin(),
        };
        Ok(is_claimed_first
            && !log.store.is_tree_dead(*space, ty, *tree)
            && !log.has_all(*space, ty, *tree, &Heads::one(*change))?)
    }

    /// Whether it is a put, and the log has an object under its name.
    pub fn has_rival(&self, log: &Log) -> Result<bool> {
        let heads = log.tip(self.space, &self.ty, self.tree)?.heads;
        Ok(self.stake == Stake::TakesName && !heads.is_empty() && !heads.has(&self.tree.erased_head()))
    }
}

impl Replication {
    /// Notes that the node has missed stages of the map, so that the claims of all its unsaved records may have been forgotten.
    pub fn note_sleep(&mut self, log: &Log) {
        self.doubted = Doubted { end: log.end(), is_of_an_earlier_disk: false };
    }

    /// Names those records on a stream that has just begun.
    pub(super) fn tell_doubts(&self, log: &Log, ledger: &Ledger, ready: &mut Ready, conn: ConnId) {
        // A follower that lacks a record may only be behind, so that takes a sign that its claim can have gone.
        let may_be_forgotten = ledger.lossy || self.suspects_loss;
        let slept_to = ledger.slept_to.and_then(|it| ledger.resolve(&it, log.end())).unwrap_or(0);
        let has_sign = self.doubted.is_of_an_earlier_disk;
        let doubts = log.unsaved_to(self.doubted.end).filter_map(|(logged, change)| {
            Doubt::of(logged, change)
                .filter(|doubt| may_be_forgotten || logged.end <= slept_to || doubt.stake == Stake::TakesName)
        });
        for some in Vec::from_iter(doubts).chunks(DOUBTS_PER_MESSAGE) {
            ready.send(conn, &Message::Doubts { records: some.to_vec(), has_sign, with_payloads: Vec::new() });
        }
        let doubts = log.unsaved_to(self.doubted.end).filter(|_| has_sign);
        for some in
            Vec::from_iter(doubts.filter_map(|(logged, _)| Doubt::of_payload(logged))).chunks(DOUBTS_PER_MESSAGE)
        {
            ready.send(conn, &Message::Doubts { records: Vec::new(), has_sign, with_payloads: some.to_vec() });
        }
    }

    /// Ends a stream that would bring a record which has lapsed, or of which that cannot be told.
    pub fn hear_doubts(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        ready: &mut Ready,
        PeerConn { conn, peer }: PeerConn,
        (doubts, has_sign): (&[Doubt], bool),
        now: Now,
    ) {
        for doubt in doubts {
            match Self::has_lapsed(log, ledger, peer, doubt, has_sign) {
                Ok(false) => continue,
                // The third owner may be about to bring it.
                Ok(true)
                    if matches!(doubt.stake, Stake::TakesName | Stake::NamesPayload)
                        && self.is_behind_third(ledger, peer, doubt, now) => {}
                Ok(true) => ready.send(conn, &Message::Lapsed(doubt.clone())),
                Err(error) => tracing::debug!(%error, "cannot check a peer's unsaved records"),
            }
            return self.close(ready, conn, now);
        }
    }

    fn is_behind_third(&self, ledger: &Ledger, shipper: NodeIndex, doubt: &Doubt, now: Now) -> bool {
        let place = ledger.place(doubt.space);
        self.links.sources(ledger.me(), &place).any(|it| it.peer != shipper && it.is_lively(now) && it.is_catching_up())
    }

    fn has_lapsed(log: &mut Log, ledger: &Ledger, shipper: NodeIndex, doubt: &Doubt, has_sign: bool) -> Result<bool> {
        let is_claimed = || {
            let mut claims = ledger.claims.iter();
            claims.any(|(id, claim)| {
                id.owner == shipper && claim.space == doubt.space && claim.puts.contains_key(&doubt.ty)
            })
        };
        // A node that has lost data may lack even a saved record.
        let may_object = !ledger.lossy && !log.has_nothing_of(doubt.space);
        // After a later boot, a claim may be for another record, or be one that the others have forgotten.
        let has_gone_on = || may_object && (has_sign || !is_claimed());
        let is_overtaken = match doubt.stake {
            // The other two may have saved a rival without this node, whatever claim that still knows of.
            Stake::TakesName => has_sign && may_object || doubt.has_rival(log)?,
            Stake::Deletes => has_gone_on(),
            Stake::EditBy(author) => has_gone_on() && !log.members(doubt.space)?.logged.may_write(&author, &doubt.ty),
            Stake::NamesPayload => has_sign && may_object,
        };
        Ok(is_overtaken && doubt.is_open(log)?)
    }
}
