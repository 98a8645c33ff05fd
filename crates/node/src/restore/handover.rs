//! Bringing a space that may have lost data from a node that no longer owns it to one that does.
//!
//! A change of map hands spaces over as it goes. But a backup from before the change can be restored beside one from
//! after it, or beside empty disks, and the former owner then has the only copy. So it reads its log, and offers a part
//! at a time to an owner, again and again until that says that the part is saved. The owner keeps nothing between
//! offers, and logs only what is new to it, so a repeat after any crash does no harm.
//!
//! The salvage takes back only the spaces that the node owns. So the others are offered straight from a log that was set apart.
//!
//! A node offers the closed spaces, or all if its backup is [late](super::Losses::missed). An owner closes any space to which a
//! parcel adds something. That may be what a damaged log lacks, so those are offered again until no pass adds anything.
//! What still lacks its parents then stays in the old log, for any backup that comes later.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::{NodeIndex, SpaceId, TreeId};
use instep_payload::Files;
use instep_store::{Entry, Error, Offset, Result, SetApart};
use instep_wire::{ConnId, Now, Offered, PayloadKey};
use serde::{Deserialize, Serialize};

use super::{Closure, LossId};
use crate::{
    Saver,
    clearance::Clearance,
    damage::is_damage,
    ledger::Ledger,
    log::{BATCH_BYTES, Placed, record_of},
    message::{Batch, Message},
    peers::log_record,
    salvage::{Salvaged, Stranded},
    second_look::Urgency,
    share::TURN_CHANGES,
    shared::Shared,
};

/// How much of the log one job reads. The next is not read until all of it is saved, so parents go first.
const JOB_BYTES: u64 = 1 << 20;
/// The first and the longest pause before a parcel is offered again.
const PAUSES: Range<Duration> = Duration::from_millis(20)..Duration::from_secs(1);
/// How many of a parcel's payloads an owner begins to fetch at one offer.
const FETCHES: usize = 64;

/// Some changes of one space, parents first.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Parcel {
    /// Where the first ends in the sender's log, which names the parcel.
    pub name: Offset,
    pub batch: Batch,
    /// Those of their large payloads that the sender has.
    payloads: Vec<PayloadKey>,
    /// Whether they are from a damaged log, so that some may lack their parents for good.
    is_salvaged: bool,
}

/// An owner's word on a parcel.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Answer {
    name: Offset,
    is_saved: bool,
    /// Whether this offer has added to the owner's log.
    has_added: bool,
    /// The trees in which the owner has passed over a change of a salvaged parcel, since it lacks a parent.
    stranded: BTreeSet<TreeId>,
}

struct Unsaved {
    parcel: Parcel,
    /// The link on which an answer is due.
    asked: Option<ConnId>,
    due: Now,
    pause: Duration,
}

/// The parcels in a part of the log, and where that ends.
type Read = (Vec<Parcel>, Offset);

/// What the work is for. If that changes, other spaces may be due or have other owners, and it begins again.
struct Purpose {
    closure: Closure,
    missed: Option<LossId>,
    stage: (u64, u8),
    has_old_logs: bool,
}

#[derive(Default)]
pub(crate) struct Handover {
    begun_for: Option<Purpose>,
    /// Whether parcels may have added something that the closure does not tell of yet.
    has_added: bool,
    /// Each space, and where its records are.
    spaces: BTreeMap<SpaceId, Range<Offset>>,
    /// The logs that were set apart, which follow those from the last to the first.
    old_logs: Vec<Arc<SetApart>>,
    /// What the owners have said of those so far.
    stranded: Stranded,
    next: Offset,
    reading: Option<Ticket<Result<Read>>>,
    read_at: Now,
    unsaved: Vec<Unsaved>,
}

impl Handover {
    /// How many spaces have yet to be handed over. A log that was set apart counts as one.
    pub fn spaces_left(&self, shared: &Shared) -> usize {
        let has_old_logs = shared.salvaged != Salvaged::All && shared.ledger.losses.asks_for_handover();
        match self.is_current(shared) {
            true => self.spaces.len() + self.old_logs.len(),
            false => due_leftovers(shared).len() + usize::from(has_old_logs),
        }
    }

    fn is_current(&self, Shared { ledger, .. }: &Shared) -> bool {
        let now = ledger.losses.closure();
        self.begun_for.as_ref().is_some_and(|Purpose { closure, missed, stage, has_old_logs }| {
            let is_due_again = *has_old_logs && self.is_through() && closure.additions() != now.additions();
            // A late backup's own parcels close spaces, which must not have it read again and again.
            (*missed, *stage) == (ledger.losses.missed, ledger.layout.stage())
                && (closure.has_losses_of(now) || missed.is_some() && closure.has_nodes_of(now))
                && !is_due_again
        })
    }

    fn is_through(&self) -> bool {
        self.spaces.is_empty() && self.old_logs.is_empty()
    }

    /// Takes a turn's steps, on the `link` that there is to each owner.
    pub fn advance(
        &mut self,
        shared: &mut Shared,
        link: impl Fn(NodeIndex) -> Option<ConnId>,
        files: &Files,
        old_logs: &[Arc<SetApart>],
    ) {
        shared.ledger.forget_dropped_leftovers();
        if !self.is_current(shared) {
            let spaces = due_leftovers(shared);
            if !spaces.is_empty() {
                tracing::info!(spaces = spaces.len(), "handing spaces over to their present owners");
            }
            let next = spaces.values().map(|records| records.start).min().unwrap_or(0);
            let (losses, stage) = (&shared.ledger.losses, shared.ledger.layout.stage());
            let old_logs = if losses.asks_for_handover() { old_logs.to_vec() } else { Vec::new() };
            let has_old_logs = !old_logs.is_empty();
            let begun_for =
                Some(Purpose { closure: losses.closure().clone(), missed: losses.missed, stage, has_old_logs });
            // The last process may have stopped before it could tell.
            let is_resumed =
                self.begun_for.is_none() && losses.is_handing_over && !losses.has_taken_in(&shared.ledger.id);
            *self =
                Self { begun_for, has_added: self.has_added || is_resumed, spaces, old_logs, next, ..Self::default() };
        }
        if self.unsaved.is_empty() && !self.spaces.is_empty() {
            self.read_on(shared);
        } else if self.unsaved.is_empty() {
            self.read_old_log(shared);
        }
        self.offer(shared, &link, files);
        if self.is_through() && std::mem::take(&mut self.has_added) {
            shared.note_addition();
        }
        if self.is_through() && !self.stranded.is_empty() {
            shared.note_stranded(&std::mem::take(&mut self.stranded));
        }
        // Until the node has passed on the spaces that it owns, a change of map may make those due too.
        let has_passed_on = shared.ledger.losses.own.is_none()
            && shared.salvaged != Salvaged::NotYet
            && shared.ledger.layout.extra_lane().is_none();
        if has_passed_on && self.spaces_left(shared) == 0 {
            shared.ledger.losses.missed = None;
        }
    }

    fn read_on(&mut self, shared: &mut Shared) {
        let end = self.spaces.values().map(|records| records.end).max().unwrap_or(0);
        let part = self.next..end.min(self.next + JOB_BYTES);
        match self.reading.as_ref().map(Ticket::take) {
            None if part.is_empty() => (self.spaces, self.next) = Default::default(),
            None if shared.now >= self.read_at && shared.log.synced() >= end => {
                let (log, spaces) = (shared.log.store.durable_log(), self.spaces.clone());
                let (job, ticket) = Job::new("read to hand over", move || {
                    pack(
                        log.read(part.start),
                        part,
                        |space, at| spaces.get(space).is_some_and(|it| it.contains(&at)),
                        false,
                    )
                });
                self.reading = Some(ticket);
                shared.ready.start(job);
            }
            None | Some(None) => {}
            Some(Some(outcome)) => {
                (self.reading, shared.busy) = (None, true);
                if is_damage(&outcome) {
                    shared.suspect(part, Urgency::AtOnce);
                }
                match outcome {
                    Ok(read) => self.take_read(read, shared.now),
                    Err(error) => {
                        tracing::error!(%error, "cannot read the log to hand spaces over");
                        self.read_at = shared.now + PAUSES.end;
                    }
                }
            }
        }
    }

    fn read_old_log(&mut self, shared: &mut Shared) {
        let Some(log) = self.old_logs.last().cloned() else { return };
        let part = self.next..log.end.min(self.next + JOB_BYTES);
        match self.reading.as_ref().map(Ticket::take) {
            None if part.is_empty() => (_, self.next, shared.busy) = (self.old_logs.pop(), 0, true),
            None => {
                let (job, ticket) =
                    Job::new("read to hand over", move || pack(log.read(part.start), part, |_, _| true, true));
                self.reading = Some(ticket);
                shared.ready.start(job);
            }
            Some(None) => {}
            Some(Some(outcome)) => {
                (self.reading, shared.busy) = (None, true);
                // Damage is no error there. As for the salvage, nothing is to be had after one.
                let (mut parcels, next) = outcome.unwrap_or((Vec::new(), log.end));
                parcels.retain(|Parcel { batch, .. }| is_due(shared, batch.space) && !shared.salvages(batch.space));
                self.take_read((parcels, next), shared.now);
            }
        }
    }

    fn take_read(&mut self, (parcels, next): Read, now: Now) {
        let unsaved = |parcel| Unsaved { parcel, asked: None, due: now, pause: PAUSES.start };
        (self.unsaved, self.next) = (parcels.into_iter().map(unsaved).collect(), next);
    }

    fn offer(&mut self, shared: &mut Shared, link: &impl Fn(NodeIndex) -> Option<ConnId>, files: &Files) {
        let mut spaces = BTreeSet::new();
        // Ahead of its turn, all of a salvaged parcel would pass for changes that have lost their parents.
        let is_next = |it: &&mut Unsaved| spaces.insert(it.parcel.batch.space) || !it.parcel.is_salvaged;
        for unsaved in self.unsaved.iter_mut().filter(is_next) {
            let links = || shared.peek_place(unsaved.parcel.batch.space).owners().into_iter().filter_map(link);
            unsaved.asked.take_if(|asked| links().all(|conn| conn != *asked));
            if unsaved.asked.is_some() || shared.now < unsaved.due {
                continue;
            }
            // One owner may be unable to save. So once the pauses are at their longest, they take turns.
            let turn =
                if unsaved.pause < PAUSES.end { 0 } else { shared.now.as_secs() as usize % links().count().max(1) };
            unsaved.asked = links().nth(turn);
            if let Some(conn) = unsaved.asked {
                unsaved.parcel.payloads.retain(|key| files.has(key));
                shared.ready.send(conn, &Message::HandOver(Box::new(unsaved.parcel.clone())));
            }
        }
    }

    /// Takes an owner's answer.
    pub fn hear(&mut self, shared: &mut Shared, conn: ConnId, Answer { name, is_saved, has_added, stranded }: Answer) {
        self.has_added |= has_added;
        let Some(at) = self.unsaved.iter().position(|it| it.parcel.name == name && it.asked == Some(conn)) else {
            return;
        };
        if is_saved {
            let Parcel { batch, is_salvaged, .. } = self.unsaved.remove(at).parcel;
            if is_salvaged {
                self.stranded.entry(batch.space).or_default().extend(stranded);
            }
        } else {
            let unsaved = &mut self.unsaved[at];
            (unsaved.asked, unsaved.due) = (None, shared.now + unsaved.pause);
            unsaved.pause = PAUSES.end.min(2 * unsaved.pause);
        }
    }

    /// When a parcel is next due, if the last turn was at `now`.
    pub fn next_wake(&self, now: Now) -> Option<Now> {
        self.unsaved.iter().map(|unsaved| unsaved.due).filter(|due| *due > now).min()
    }
}

impl Ledger {
    /// Notes that the log has a space before `log_end`, which the index may not show.
    pub fn keep_leftovers(&mut self, space: SpaceId, log_end: Offset) {
        self.leftovers.entry(space).or_insert(self.dropped.get(&space).copied().unwrap_or(0)..log_end).end = log_end;
    }

    /// Dropped records are of no more use once they cannot be the last copies.
    pub fn forget_dropped_leftovers(&mut self) {
        if !self.losses.may_hold_last_copies() {
            self.leftovers
                .retain(|space, records| self.dropped.get(space).is_none_or(|dropped| records.end > *dropped));
        }
    }
}

impl Shared {
    /// See [`super::Losses::note_addition`]. The peers hear of it from [`Saver::enforce_closure`].
    pub fn note_addition(&mut self) {
        let id =
            LossId(self.boot().0).beside(&instep_wire::encode(&(self.now, self.ledger.losses.closure().additions())));
        self.ledger.losses.note_addition(id);
    }
}

/// Whether the node has to hand over what it has left of a space.
fn is_due(shared: &Shared, space: SpaceId) -> bool {
    shared.is_closed(space) || shared.ledger.losses.missed.is_some()
}

/// Those spaces, if the log has records of them that no stream ships.
fn due_leftovers(shared: &Shared) -> BTreeMap<SpaceId, Range<Offset>> {
    let ledger = &shared.ledger;
    if !ledger.losses.asks_for_handover() {
        return BTreeMap::new();
    }
    let unowned = shared.log.spaces().into_iter().filter(|space| !shared.peek_place(*space).is_holder(ledger.index));
    let unowned = unowned.map(|space| (space, ledger.dropped.get(&space).copied().unwrap_or(0)..shared.log.end()));
    unowned.chain(ledger.leftovers.clone()).filter(|(space, _)| is_due(shared, *space)).collect()
}

/// Packs the wanted records that start in `part`. If the log `is_salvaged`, it passes over damage.
fn pack(
    mut records: impl Iterator<Item = Result<instep_store::Record>>,
    part: Range<Offset>,
    is_wanted: impl Fn(&SpaceId, Offset) -> bool,
    is_salvaged: bool,
) -> Result<Read> {
    let (mut packed, mut next) = (BTreeMap::<_, Vec<(Offset, Vec<u8>, usize, Vec<PayloadKey>)>>::new(), part.start);
    while next < part.end {
        let stored = match records.next() {
            Some(Ok(stored)) => stored,
            _ if is_salvaged && next > part.start => break,
            other => other.ok_or(Error::Invalid("the log has no record where the handover left off"))??,
        };
        next = stored.end;
        match stored.entry {
            Entry::Change(logged, body) if is_wanted(&logged.space, stored.offset) => {
                let record = match record_of(&logged, body) {
                    Err(_) if is_salvaged => continue,
                    record => record?,
                };
                let parcels = packed.entry(logged.space).or_default();
                let has_room = |(_, bytes, changes, _): &mut (_, Vec<u8>, usize, _)| {
                    bytes.len() < BATCH_BYTES && *changes < TURN_CHANGES
                };
                let (name, mut bytes, changes, mut payloads) =
                    parcels.pop_if(has_room).unwrap_or((stored.end, Vec::new(), 0, Vec::new()));
                record.encode(&mut bytes);
                payloads.extend(record.large_payload(logged.space));
                parcels.push((name, bytes, changes + 1, payloads));
            }
            Entry::Change(..) | Entry::Note(_) | Entry::Dead { .. } => {}
            Entry::Damaged if is_salvaged => {}
            Entry::Damaged => return Err(Error::Damaged("a record fails its checksum")),
        }
    }
    let parcels = packed.into_iter().flat_map(|(space, parcels)| {
        let parcel = move |(name, bytes, _, payloads): (_, Vec<u8>, _, _)| Parcel {
            name,
            batch: Batch::loose(space, bytes.into()),
            payloads,
            is_salvaged,
        };
        parcels.into_iter().map(parcel)
    });
    Ok((parcels.collect(), next))
}

impl Saver {
    /// Takes a former owner's parcel, and answers whether it is saved. Returns false if it is malformed.
    pub(crate) fn take_parcel(&mut self, conn: ConnId, Parcel { name, batch, payloads, is_salvaged }: Parcel) -> bool {
        let (shared, space) = (&mut self.shared, batch.space);
        let Ok(Offered { records, .. }) = Offered::decode(&batch.records, space, TURN_CHANGES) else { return false };
        let (is_closed, log_end) = (shared.is_closed(space), shared.log.end());
        let is_clear = Clearance::of(&self.peers, shared, space).is_some();
        // Devices must see neither unchecked members nor half a batch, and a parcel may end in the middle of one.
        let is_idle = |record| matches!(shared.log.place(space, record, None), Ok(Placed::Held | Placed::Orphan));
        let may_log = is_clear && (is_closed && self.enforced.closes(&space) || records.iter().all(is_idle));
        if is_clear && !may_log && !is_closed {
            shared.close_by_name(space);
        }
        let has_room = !self.intake.paused && !shared.has_too_much_unsaved() && !shared.log.store.is_backlogged();
        let lacking: Vec<_> = payloads.into_iter().filter(|key| !self.payloads.files.has(key)).take(FETCHES).collect();
        let mut stranded = BTreeSet::new();
        let is_saved = if !may_log || !has_room {
            false
        } else if lacking.is_empty() {
            let absorbed = &mut self.peers.absorbed;
            let is_logged = |record| {
                log_record(shared, space, record, None, None, absorbed).is_ok_and(|fits| {
                    stranded.extend((!fits).then(|| record.change.tree()));
                    fits || is_salvaged
                })
            };
            records.iter().all(is_logged) && !records.iter().any(|record| shared.log.is_unsaved(space, &record.change))
        } else {
            lacking.into_iter().for_each(|key| self.payloads.hold(shared, conn, key));
            false
        };
        let has_added = shared.log.end() > log_end;
        shared.ready.send(conn, &Message::HandedOver(Answer { name, is_saved, has_added, stranded }));
        true
    }
}
