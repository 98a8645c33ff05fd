//! Asking devices for the payloads that no node has. The hash in the change makes it safe to take one from anybody.
//!
//! Each connected member is told of each lost payload that it may read, a page at a time, and says which it has. Then it is left in peace
//! until it connects anew or there is more to tell. A device's "no" decides nothing.
//!
//! Most devices of a hot space are connected to relays alone. Those are told to connect here until they have had the list.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{DeviceId, Payload, SpaceId};
use instep_rules::Finding;
use instep_store::{Offset, Store};
use instep_wire::{ConnId, Now, PayloadKey};

use super::{lacks::Lacks, payload_at};
use crate::{
    ledger::Ledger,
    log::Log,
    replication::{Clearance, Replication, Replies},
};

/// How many payloads one page names, and how many pages go out on one beat.
const PAGE: usize = 16;
/// A lost payload's record is looked for among so many of its tree's latest changes.
const SEARCHED_CHANGES: usize = 256;
const PAGES: usize = 64;
/// A device is left alone for this many times as long as its answer took, so that a thin link stays free for its work.
const PAUSE_FACTOR: u32 = 4;
/// How often the members of the spaces are matched with the connections.
const MUSTER_EVERY: Duration = Duration::from_secs(2);
/// How often relays pass that on. A device keeps a connection that it has no use for three times as long.
const CALL_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Appeal {
    /// Where the pass goes on, if one is under way.
    next: Option<Offset>,
    /// [`Lacks::losses`] when the last pass began, unless another is due anyway.
    losses: Option<u64>,
    /// The records of the page that is out.
    asked: Option<Vec<Offset>>,
    /// When that went, or else when the next may.
    at: Now,
}

#[derive(Default)]
pub(super) struct Appeals {
    appeals: BTreeMap<(SpaceId, ConnId), Appeal>,
    muster_at: Now,
    call_at: Now,
}

/// Names the list of lost payloads as of so many `losses`.
fn list_name(ledger: &Ledger, losses: u64) -> u64 {
    ledger.boot().0.wrapping_add(losses)
}

fn spaces_with_losses(lacks: &Lacks) -> impl Iterator<Item = SpaceId> {
    lacks.spaces().filter(|space| lacks.count(*space, Finding::Lost) > 0)
}

impl super::Payloads {
    /// Whether a payload has been found lost. Of very many, only the offsets are kept, so this looks for its record.
    pub fn lists_as_lost(&self, store: &Store, key: &PayloadKey) -> bool {
        if self.lacks.count(key.space, Finding::Lost) == 0 || self.files.holds(key) != Some(false) {
            return false;
        }
        let Ok(Some(stub)) = store.stub(key.space, &key.ty, key.tree) else { return false };
        let history = store.history(key.space, &key.ty, key.tree, &stub.held).take(SEARCHED_CHANGES);
        history.map_while(Result::ok).any(|stored| {
            stored.change.payload == Payload::Large { hash: key.hash, len: key.len }
                && self.lacks.finding(key.space, stored.offset) == Some(Finding::Lost)
        })
    }
}

impl Appeals {
    /// Gives the pages that are due.
    pub fn advance(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        replication: &Replication,
        lacks: &Lacks,
        devices: &BTreeMap<ConnId, DeviceId>,
        now: Now,
    ) -> Replies {
        let mut replies = Replies::default();
        let is_due =
            |it: &Appeal| it.asked.is_none() && now >= it.at && (it.next.is_some() || it.losses != Some(lacks.losses));
        let mut due: Vec<_> = self.appeals.iter_mut().filter(|(_, appeal)| is_due(appeal)).collect();
        due.sort_by_key(|(_, appeal)| appeal.at);
        for (&(space, conn), appeal) in due.into_iter().take(PAGES) {
            appeal.at = now;
            let Some(cleared) = Clearance::of(replication, ledger, space) else { continue };
            let permit = |id| cleared.members(log).ok()?.saved.permit(id);
            let Some(permit) = devices.get(&conn).and_then(permit) else { continue };
            if appeal.next.is_none() {
                appeal.losses = Some(lacks.losses);
            }
            let starts = Vec::from_iter(lacks.with(space, Finding::Lost, appeal.next.unwrap_or(0)).take(PAGE));
            appeal.next = starts.get(PAGE - 1).map(|last| last + 1);
            let page = starts.into_iter().filter_map(|start| Some((start, payload_at(log, ledger, start).ok()??)));
            let (asked, keys): (Vec<_>, Vec<_>) = page.filter(|(_, key)| permit.reads(&key.ty)).unzip();
            let ends = appeal.losses.filter(|_| appeal.next.is_none()).map(|losses| list_name(ledger, losses));
            replies.seek_payloads(cleared, conn, keys, ends);
            appeal.asked = Some(asked);
        }
        replies
    }

    /// The spaces whose relays are to be told now, each with the name of the list.
    pub fn calls(&mut self, ledger: &Ledger, lacks: &Lacks, now: Now) -> Vec<(SpaceId, u64)> {
        if now < self.call_at {
            return Vec::new();
        }
        self.call_at = now + CALL_EVERY;
        spaces_with_losses(lacks).map(|space| (space, list_name(ledger, lacks.losses))).collect()
    }

    /// Keeps an appeal for each space that has lost a payload, and each of its members that is connected.
    pub fn muster(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        replication: &Replication,
        lacks: &Lacks,
        devices: &BTreeMap<ConnId, DeviceId>,
        now: Now,
    ) {
        if now < self.muster_at {
            return;
        }
        self.muster_at = now + MUSTER_EVERY;
        let mut before = std::mem::take(&mut self.appeals);
        let spaces = Vec::from_iter(spaces_with_losses(lacks));
        if spaces.is_empty() {
            return;
        }
        // A device's later connections only carry its uploads.
        let conns: foldhash::HashMap<_, _> = devices.iter().rev().map(|(conn, id)| (*id, *conn)).collect();
        for space in spaces {
            let members = Clearance::of(replication, ledger, space).and_then(|it| it.members(log).ok());
            let members = members.into_iter().flat_map(|members| members.saved.iter());
            for (id, conn) in Vec::from_iter(members.filter_map(|(id, _)| Some((id, *conns.get(&id)?)))) {
                if !ledger.is_closed_to(id, space) {
                    self.appeals.insert((space, conn), before.remove(&(space, conn)).unwrap_or_default());
                }
            }
        }
    }

    /// Takes a device's answer to a page, and gives the records whose payloads it has.
    pub fn answered(&mut self, conn: ConnId, space: SpaceId, held: &[bool], now: Now) -> Vec<Offset> {
        let Some(appeal) = self.appeals.get_mut(&(space, conn)) else { return Vec::new() };
        let Some(asked) = appeal.asked.take() else { return Vec::new() };
        appeal.at = now + PAUSE_FACTOR * now.saturating_sub(appeal.at);
        asked.into_iter().zip(held).filter(|(_, is_held)| **is_held).map(|(start, _)| start).collect()
    }

    /// Has a space's devices asked once more, since a payload has not come from one that had it.
    pub fn repeat(&mut self, space: SpaceId) {
        for (_, it) in self.appeals.range_mut((space, ConnId(0))..=(space, ConnId(u64::MAX))) {
            it.losses = None;
        }
    }
}
