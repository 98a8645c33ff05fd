//! Bringing a space that may have lost data from a node that no longer owns it to one that does.
//!
//! A change of map hands spaces over as it goes. But a backup from before the change can be restored beside one from
//! after it, or beside empty disks, and the former owner then has the only copy. So it reads its log, and offers a part
//! at a time to an owner, again and again until that says that the part is saved. The owner keeps nothing between
//! offers, and logs only what is new to it, so a repeat after any crash does no harm.
//!
//! The salvage takes back only the spaces that the node owns. So the others are offered straight from a log that was set apart.
//!
//! A node offers the closed spaces, or all if its backup is [late](crate::ledger::Losses::missed). An owner closes any space to which a
//! parcel adds something. That may be what a damaged log lacks, so those are offered again until no pass adds anything.
//! What still lacks its parents then stays in the old log, for any backup that comes later.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::{NodeIndex, SpaceId};
use instep_payload::Files;
use instep_store::{Entry, Error, Offset, Result, SetApart};
use instep_wire::{ConnId, Now, PayloadKey};

use crate::{
    groups::Salvaged,
    ledger::{
        Ledger,
        losses::{Closure, LossId},
    },
    log::{BATCH_BYTES, Log, damage::is_damage, record_of, second_look::Urgency},
    protocol::{
        Batch, Message,
        handover::{Answer, Parcel},
    },
    ready::Ready,
    salvage::{Salvage, Stranded, note_stranded, salvages},
    share::TURN_CHANGES,
};

/// How much of the log one job reads. The next is not read until all of it is saved, so parents go first.
const JOB_BYTES: u64 = 1 << 20;
/// The first and the longest pause before a parcel is offered again.
const PAUSES: Range<Duration> = Duration::from_millis(20)..Duration::from_secs(1);
/// How many of a parcel's payloads an owner begins to fetch at one offer.
pub(crate) const FETCHES: usize = 64;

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
    pub fn spaces_left(&self, log: &Log, ledger: &Ledger, salvaged: Salvaged) -> usize {
        let has_old_logs = salvaged != Salvaged::All && ledger.losses.asks_for_handover();
        match self.is_current(ledger) {
            true => self.spaces.len() + self.old_logs.len(),
            false => due_leftovers(log, ledger).len() + usize::from(has_old_logs),
        }
    }

    fn is_current(&self, ledger: &Ledger) -> bool {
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

    /// Takes a turn's steps, short of the offers.
    pub fn advance(&mut self, log: &mut Log, ledger: &mut Ledger, ready: &mut Ready, salvage: &Salvage, now: Now) {
        ledger.forget_dropped_leftovers();
        if !self.is_current(ledger) {
            let spaces = due_leftovers(log, ledger);
            if !spaces.is_empty() {
                tracing::info!(spaces = spaces.len(), "handing spaces over to their present owners");
            }
            let next = spaces.values().map(|records| records.start).min().unwrap_or(0);
            let (losses, stage) = (&ledger.losses, ledger.layout.stage());
            let old_logs = if losses.asks_for_handover() { salvage.logs().to_vec() } else { Vec::new() };
            let has_old_logs = !old_logs.is_empty();
            let begun_for =
                Some(Purpose { closure: losses.closure().clone(), missed: losses.missed, stage, has_old_logs });
            // The last process may have stopped before it could tell.
            let is_resumed = self.begun_for.is_none() && losses.is_handing_over && !losses.has_taken_in(&ledger.id);
            *self =
                Self { begun_for, has_added: self.has_added || is_resumed, spaces, old_logs, next, ..Self::default() };
        }
        if self.unsaved.is_empty() && !self.spaces.is_empty() {
            self.read_on(log, ready, now);
        } else if self.unsaved.is_empty() {
            self.read_old_log(ledger, ready, now);
        }

        if self.is_through() && std::mem::take(&mut self.has_added) {
            ledger.note_addition(now);
        }
        if self.is_through() && !self.stranded.is_empty() {
            note_stranded(ledger, ready, &std::mem::take(&mut self.stranded));
        }
        // Until the node has passed on the spaces that it owns, a change of map may make those due too.
        let has_passed_on = ledger.losses.own.is_none()
            && salvage.salvaged() != Salvaged::NotYet
            && ledger.layout.extra_lane().is_none();
        if has_passed_on && self.spaces_left(log, ledger, salvage.salvaged()) == 0 {
            ledger.losses.missed = None;
        }
    }

    fn read_on(&mut self, log: &mut Log, ready: &mut Ready, now: Now) {
        let end = self.spaces.values().map(|records| records.end).max().unwrap_or(0);
        let part = self.next..end.min(self.next + JOB_BYTES);
        match self.reading.as_ref().map(Ticket::take) {
            None if part.is_empty() => (self.spaces, self.next) = Default::default(),
            None if now >= self.read_at && log.synced() >= end => {
                let (log, spaces) = (log.store.durable_log(), self.spaces.clone());
                let (job, ticket) = Job::new("read to hand over", move || {
                    pack(
                        log.read(part.start),
                        part,
                        |space, at| spaces.get(space).is_some_and(|it| it.contains(&at)),
                        false,
                    )
                });
                self.reading = Some(ticket);
                ready.start(job);
            }
            None | Some(None) => {}
            Some(Some(outcome)) => {
                self.reading = None;
                ready.busy = true;
                if is_damage(&outcome) {
                    log.suspect(part, Urgency::AtOnce);
                }
                match outcome {
                    Ok(read) => self.take_read(read, now),
                    Err(error) => {
                        tracing::error!(%error, "cannot read the log to hand spaces over");
                        self.read_at = now + PAUSES.end;
                    }
                }
            }
        }
    }

    fn read_old_log(&mut self, ledger: &Ledger, ready: &mut Ready, now: Now) {
        let Some(old) = self.old_logs.last().cloned() else { return };
        let part = self.next..old.end.min(self.next + JOB_BYTES);
        match self.reading.as_ref().map(Ticket::take) {
            None if part.is_empty() => {
                self.old_logs.pop();
                self.next = 0;
                ready.busy = true;
            }
            None => {
                let (job, ticket) =
                    Job::new("read to hand over", move || pack(old.read(part.start), part, |_, _| true, true));
                self.reading = Some(ticket);
                ready.start(job);
            }
            Some(None) => {}
            Some(Some(outcome)) => {
                self.reading = None;
                ready.busy = true;
                // Damage is no error there. As for the salvage, nothing is to be had after one.
                let (mut parcels, next) = outcome.unwrap_or((Vec::new(), old.end));
                parcels.retain(|Parcel { batch, .. }| is_due(ledger, batch.space) && !salvages(ledger, batch.space));
                self.take_read((parcels, next), now);
            }
        }
    }

    fn take_read(&mut self, (parcels, next): Read, now: Now) {
        let unsaved = |parcel| Unsaved { parcel, asked: None, due: now, pause: PAUSES.start };
        self.unsaved = parcels.into_iter().map(unsaved).collect();
        self.next = next;
    }

    /// Offers the parcels that are due, on the `link` that there is to each owner.
    pub fn offer(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        link: &impl Fn(NodeIndex) -> Option<ConnId>,
        files: &Files,
        now: Now,
    ) {
        let mut spaces = BTreeSet::new();
        // Ahead of its turn, all of a salvaged parcel would pass for changes that have lost their parents.
        let is_next = |it: &&mut Unsaved| spaces.insert(it.parcel.batch.space) || !it.parcel.is_salvaged;
        for unsaved in self.unsaved.iter_mut().filter(is_next) {
            let links = || ledger.place(unsaved.parcel.batch.space).owners().into_iter().filter_map(link);
            unsaved.asked.take_if(|asked| links().all(|conn| conn != *asked));
            if unsaved.asked.is_some() || now < unsaved.due {
                continue;
            }
            // One owner may be unable to save. So once the pauses are at their longest, they take turns.
            let turn = if unsaved.pause < PAUSES.end { 0 } else { now.as_secs() as usize % links().count().max(1) };
            unsaved.asked = links().nth(turn);
            if let Some(conn) = unsaved.asked {
                unsaved.parcel.payloads.retain(|key| files.has(key));
                ready.send(conn, &Message::HandOver(Box::new(unsaved.parcel.clone())));
            }
        }
    }

    /// Takes an owner's answer.
    pub fn hear(&mut self, conn: ConnId, Answer { name, is_saved, has_added, stranded }: Answer, now: Now) {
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
            unsaved.asked = None;
            unsaved.due = now + unsaved.pause;
            unsaved.pause = PAUSES.end.min(2 * unsaved.pause);
        }
    }

    /// When a parcel is next due, if the last turn was at `now`.
    pub fn next_wake(&self, now: Now) -> Option<Now> {
        self.unsaved.iter().map(|unsaved| unsaved.due).filter(|due| *due > now).min()
    }
}

/// Whether the node has to hand over what it has left of a space.
fn is_due(ledger: &Ledger, space: SpaceId) -> bool {
    ledger.is_closed(space) || ledger.losses.missed.is_some()
}

/// Those spaces, if the log has records of them that no stream ships.
fn due_leftovers(log: &Log, ledger: &Ledger) -> BTreeMap<SpaceId, Range<Offset>> {
    if !ledger.losses.asks_for_handover() {
        return BTreeMap::new();
    }
    let unowned = log.spaces().into_iter().filter(|space| !ledger.place(*space).is_holder(ledger.index));
    let end = log.end();
    let unowned = unowned.map(|space| (space, ledger.dropped.get(&space).copied().unwrap_or(0)..end));
    unowned.chain(ledger.leftovers.clone()).filter(|(space, _)| is_due(ledger, *space)).collect()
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
