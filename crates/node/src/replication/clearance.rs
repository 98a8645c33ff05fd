//! The proof that a node may answer from its store in a space, and the only way out for what it tells devices.
//!
//! A node that is starting indexes changes on acknowledgements that do not count, so its index can have changes that are
//! not saved, and lack some that are. So [`Replies`] takes a verdict from the store only with a [`Clearance`], and the
//! feed reaches the store only by one.

use std::ops::RangeInclusive;

use bytes::Bytes;
use instep_model::{ChangeId, ClusterMap, Prefix, SpaceId};
use instep_rules::Contest;
use instep_store::{Result, Store};
use instep_wire::{
    BackupNews, BatchName, ConnId, Now, PayloadKey, PayloadMessage, Refusal, RequestId, SaveSignatures, ShortName,
    ToDevice, Verdict,
};

use super::Replication;
use crate::{
    ledger::{ClaimId, Ledger},
    log::{Log, Membership},
};

/// Shows that the node owns a space, has all that it has ever vouched for there, and has indexed only what is saved.
/// It borrows the [`Replication`], so it cannot be kept until a time when that may have ceased to be true.
#[derive(Clone, Copy)]
pub(crate) struct Clearance<'a> {
    space: SpaceId,
    replication: &'a Replication,
}

impl<'a> Clearance<'a> {
    pub fn of(replication: &'a Replication, ledger: &Ledger, space: SpaceId) -> Option<Self> {
        let (me, place) = (ledger.me(), ledger.place(space));
        // Around a seal, a start can end on acknowledgements under a map that is not yet safe to save under.
        let may_answer = match place.is_gained_by(me) || place.has_moved() && !replication.groups().has_entered_whole()
        {
            true => replication.groups().is_clear(ledger, &place),
            false => ledger.confirmed && place.is_owner(me) && replication.groups().is_whole(me, &place),
        };
        may_answer.then_some(Self { space, replication })
    }

    pub fn space(self) -> SpaceId {
        self.space
    }

    /// [`Replication::is_crowded`].
    pub fn is_crowded(self, log: &Log, ledger: &Ledger, now: Now) -> bool {
        self.replication.is_crowded(log, ledger, self.space, now)
    }

    /// [`Replication::lacks_room`].
    pub fn lacks_room(self, log: &Log, ledger: &Ledger, now: Now) -> bool {
        self.replication.lacks_room(log, ledger, self.space, now)
    }

    /// [`Replication::has_two_sound_co_owners`].
    pub fn has_two_sound_co_owners(self, ledger: &Ledger, now: Now) -> bool {
        self.replication.has_two_sound_co_owners(ledger, &ledger.place(self.space), now)
    }

    /// [`Replication::contest`].
    pub fn contest(self, ledger: &Ledger, claim: ClaimId) -> Contest {
        self.replication.contest(ledger, claim)
    }

    /// [`Replication::has_announced`].
    pub fn has_announced(self, ledger: &Ledger, claim: ClaimId, name: ShortName) -> bool {
        self.replication.has_announced(ledger, claim, self.space(), name)
    }

    /// Whether any owner is known to claim this name.
    pub fn is_claimed(self, name: ShortName) -> bool {
        self.replication.claims.to(self.space(), name).next().is_some()
    }

    /// The names that any owner is known to claim, of those that begin with one of these `trees`.
    pub fn claimed_among(self, trees: RangeInclusive<Prefix>) -> impl Iterator<Item = ShortName> {
        self.replication.claims.among(self.space, trees)
    }

    /// [`Replication::is_known_to_all`].
    pub fn is_known_to_all(self, ledger: &Ledger, claim: ClaimId) -> bool {
        self.replication.is_known_to_all(ledger, claim)
    }

    /// [`Replication::is_claimed_elsewhere`].
    pub fn is_claimed_elsewhere(self, name: ShortName) -> bool {
        self.replication.is_claimed_elsewhere(self.space(), name)
    }

    pub fn store(self, log: &Log) -> &Store {
        &log.store
    }

    pub fn members(self, log: &mut Log) -> Result<&Membership> {
        log.members(self.space)
    }
}

/// A verdict that rests on nothing stored, so any node may give it at any time.
#[derive(Clone, Copy)]
pub(crate) enum Rebuff {
    Unavailable,
    Crowded,
    NoRoom,
    /// The offer is wrong in itself.
    Invalid,
}

impl From<Rebuff> for Verdict {
    fn from(rebuff: Rebuff) -> Self {
        match rebuff {
            Rebuff::Unavailable => Self::Unavailable,
            Rebuff::Crowded => Self::Crowded,
            Rebuff::NoRoom => Self::NoRoom,
            Rebuff::Invalid => Self::Refused(Refusal::Invalid),
        }
    }
}

/// Messages for devices, which go out by way of their sessions.
#[derive(Default)]
pub(crate) struct Replies(Vec<(ConnId, ToDevice)>);

impl Replies {
    /// Gives verdicts that rest on the store.
    pub fn vouch(
        &mut self,
        cleared: Clearance<'_>,
        conn: ConnId,
        verdicts: Vec<(ChangeId, Verdict)>,
        signatures: SaveSignatures,
        backups: Option<BackupNews>,
    ) {
        self.verdicts(conn, cleared.space, verdicts, signatures, backups);
    }

    /// Turns away the batches that end with these changes.
    pub fn rebuff(&mut self, conn: ConnId, space: SpaceId, lasts: impl IntoIterator<Item = ChangeId>, why: Rebuff) {
        self.verdicts(
            conn,
            space,
            lasts.into_iter().map(|last| (last, why.into())).collect(),
            SaveSignatures::default(),
            None,
        );
    }

    fn verdicts(
        &mut self,
        conn: ConnId,
        space: SpaceId,
        verdicts: Vec<(ChangeId, Verdict)>,
        signatures: SaveSignatures,
        backups: Option<BackupNews>,
    ) {
        if !verdicts.is_empty() {
            self.0.push((conn, ToDevice::Verdicts { space, verdicts, signatures, backups }));
        }
    }

    pub fn gathered(&mut self, conn: ConnId, space: SpaceId, batch: BatchName, (changes, bytes): (u32, u32)) {
        self.0.push((conn, ToDevice::Gathered { space, batch, changes, bytes }));
    }

    pub fn wait(&mut self, conn: ConnId, space: SpaceId, window_bytes: u64) {
        self.0.push((conn, ToDevice::Wait { space, window_bytes: window_bytes.try_into().unwrap_or(u32::MAX) }));
    }

    pub fn recalled(&mut self, conn: ConnId, space: SpaceId, request: RequestId) {
        self.0.push((conn, ToDevice::Recalled { space, request }));
    }

    pub fn map(&mut self, conn: ConnId, map: ClusterMap) {
        self.0.push((conn, ToDevice::Map(map)));
    }

    /// Passes on a request for a payload that the device is uploading.
    pub fn ask_for_payload(&mut self, conn: ConnId, request: PayloadMessage) {
        self.0.push((conn, ToDevice::Payload(request)));
    }

    /// Asks a member whether it has these payloads, which no node has.
    pub fn seek_payloads(&mut self, cleared: Clearance<'_>, conn: ConnId, keys: Vec<PayloadKey>, ends: Option<u64>) {
        self.0.push((conn, ToDevice::Sought { space: cleared.space, keys, ends }));
    }

    /// Answers an operator, who is told of each space whether the node serves it.
    pub fn admin(&mut self, conn: ConnId, reply: Bytes) {
        self.0.push((conn, ToDevice::Admin(reply)));
    }

    pub fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    pub fn take(&mut self) -> Vec<(ConnId, ToDevice)> {
        std::mem::take(&mut self.0)
    }
}
