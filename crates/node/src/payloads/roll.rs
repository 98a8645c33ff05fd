//! Finding the records whose large payloads are not here.
//!
//! Files can go missing while the rest of the folder is sound, so each start looks for every one. Reading all of the log
//! for that would take too long. So the index's metadata has a *roll* of the records that have large payloads, and only
//! the log beyond the roll's end is read. Like the rest of the index, it can be made again from the log.

use std::{collections::VecDeque, time::Duration};

use instep_disk::{Job, Ticket};
use instep_payload::Files;
use instep_store::{Entry, Offset, Result, Store};
use instep_wire::{Now, PayloadKey, decode, encode};

use super::{large_payload, payload_at};
use crate::{
    ledger::Ledger,
    log::{Log, second_look::Urgency},
    ready::Ready,
};

/// The metadata key of the roll's end, and the start of each entry's.
const END: &[u8] = b"payloads-end";
const ENTRY: &[u8] = b"payload/";
/// How many records one turn reads in order, and how many of a copy's.
const SCAN_RECORDS: usize = 2048;
const QUEUED_RECORDS: usize = 64;
/// How many files one job looks for, and how many entries one commit writes.
const ENTRIES: usize = 2048;
const WRITE_EVERY: Duration = Duration::from_secs(1);

/// A payload, and the start of its record.
pub(super) type Named = (PayloadKey, Offset);

/// Looking for the file of each entry.
struct Call {
    from: Offset,
    look: Option<Look>,
}

/// Some consecutive entries, and where to go on.
#[derive(Default)]
pub(super) struct Page {
    pub entries: Vec<Named>,
    pub next: Option<Offset>,
}

/// A job that looks for the files of a page.
pub(super) struct Look {
    pub absent: Ticket<Vec<Named>>,
    pub next: Option<Offset>,
}

impl Page {
    /// Whether it has nothing, and nothing follows.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.next.is_none()
    }

    pub fn look_for(self, ready: &mut Ready, files: &Files) -> Look {
        let (Self { mut entries, next }, files) = (self, files.clone());
        let (job, absent) = Job::new("look for payloads", move || {
            entries.retain(|(key, _)| files.holds(key) != Some(true));
            entries
        });
        ready.start(job);
        Look { absent, next }
    }
}

pub(super) struct Roll {
    /// Every record before this that has a large payload is on the roll.
    end: Offset,
    /// Later ones that have been seen. While they cannot be written, only the first are kept.
    unwritten: Vec<Named>,
    /// The first of those that were not kept.
    skipped_from: Option<Offset>,
    write_at: Now,
    call: Option<Call>,
    /// Whether a file may have gone since the call under way passed it.
    is_called_again: bool,
    /// Where the log has yet to be read from.
    unscanned: Option<Offset>,
    /// Further records that have yet to be read, in order.
    queued: VecDeque<Offset>,
    /// From where the entries of dead records have yet to be taken out.
    unpruned: Option<Offset>,
}

fn entry_key(start: Offset) -> Vec<u8> {
    [ENTRY, &start.to_be_bytes()].concat()
}

fn stored_end(store: &Store) -> Result<Offset> {
    Ok(store.meta(END)?.and_then(|bytes| bytes.try_into().ok()).map_or(0, Offset::from_le_bytes))
}

fn read_page(store: &Store, from: Offset, count: usize) -> Option<Page> {
    let named = |(name, value): (Vec<u8>, Vec<u8>)| {
        Some((decode(&value).ok()?, Offset::from_be_bytes(name.strip_prefix(ENTRY)?.try_into().ok()?)))
    };
    let entries = store.scan_meta(ENTRY, &entry_key(from)).take(count).map(|entry| named(entry.ok()?));
    let entries: Vec<Named> = entries.collect::<Option<_>>()?;
    let next = entries.last().filter(|_| entries.len() == count).map(|(_, start)| start + 1);
    Some(Page { entries, next })
}

impl Roll {
    pub fn open(log: &Log) -> Self {
        let end = stored_end(&log.store).unwrap_or(0);
        let (unwritten, skipped_from, write_at, call, is_called_again, unscanned, queued) = Default::default();
        let mut roll =
            Self { end, unwritten, skipped_from, write_at, call, is_called_again, unscanned, queued, unpruned: None };
        roll.doubt_all();
        roll
    }

    /// Has every payload looked for again.
    pub fn doubt_all(&mut self) {
        self.is_called_again = self.call.is_some();
        self.call.get_or_insert(Call { from: 0, look: None });
        self.scan_from(self.end);
    }

    /// Has these records read, each of which has a large payload.
    pub fn queue(&mut self, records: Vec<Offset>) {
        self.queued.extend(records);
    }

    fn scan_from(&mut self, start: Offset) {
        self.unscanned = Some(self.unscanned.map_or(start, |from| from.min(start)));
    }

    /// Takes a record that has a large payload. Each must come here in the turn in which it is logged, or be queued.
    pub fn note(&mut self, key: &PayloadKey, start: Offset) {
        if start >= self.end && self.unwritten.len() < 64 * ENTRIES {
            self.unwritten.push((key.clone(), start));
        } else if start >= self.end {
            self.skipped_from = Some(self.skipped_from.map_or(start, |from| from.min(start)));
        }
    }

    fn unread_from(&self) -> Option<Offset> {
        self.unscanned.into_iter().chain(self.queued.front().copied()).min()
    }

    /// The first record whose payload may be missing although [`Roll::advance`] has not given it.
    pub fn unknown_from(&self) -> Option<Offset> {
        let called_from = self.call.as_ref().map(|call| if self.is_called_again { 0 } else { call.from });
        called_from.into_iter().chain(self.unread_from()).min()
    }

    /// How many records are known to be waiting, and one more while there may be others.
    pub fn unknown_count(&self) -> usize {
        self.queued.len() + usize::from(self.call.is_some() || self.unscanned.is_some())
    }

    /// Takes the next steps, and gives the payloads that may be missing.
    pub fn advance(&mut self, log: &mut Log, ledger: &Ledger, ready: &mut Ready, files: &Files) -> Vec<Named> {
        let mut found = self.call(log, ledger, ready, files);
        for _ in 0..QUEUED_RECORDS {
            let Some(start) = self.queued.pop_front() else { break };
            match payload_at(log, ledger, start) {
                Ok(key) => found.extend(key.map(|key| (key, start))),
                Err(_) => self.scan_from(start),
            }
            ready.busy = true;
        }
        found.extend(self.scan(log, ready));
        found.retain(|(key, start)| !ledger.is_dropped(key.space, start + 1));
        found
    }

    fn scan(&mut self, log: &mut Log, ready: &mut Ready) -> Vec<Named> {
        let Some(from) = self.unscanned else { return Vec::new() };
        let mut records: Vec<_> = log.store.read_log(from).take(SCAN_RECORDS).map_while(Result::ok).collect();
        if let Some(at) = records.iter().position(|record| record.entry == Entry::Damaged) {
            log.suspect(records[at].offset..records[at].end, Urgency::AtOnce);
            records.truncate(at);
        }
        let next = records.last().map_or(from, |record| record.end);
        self.unscanned = Some(next).filter(|next| *next < log.end());
        ready.busy |= self.unscanned.is_some() && next > from;
        records.iter().filter_map(|record| large_payload(&record.entry)).collect()
    }

    /// Collects what the last job has not found, and starts the next.
    fn call(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, files: &Files) -> Vec<Named> {
        let Some(Call { from, look }) = &self.call else { return Vec::new() };
        if let Some(look) = look {
            let Some(absent) = look.absent.take() else { return Vec::new() };
            let next = look.next.or(std::mem::take(&mut self.is_called_again).then_some(0));
            self.call = next.map(|from| Call { from, look: None });
            ready.busy = true;
            return absent;
        }
        let from = *from;
        match self.page(log, ledger, from, ENTRIES) {
            // The log still tells what the roll does not.
            None => {
                self.call = None;
                self.is_called_again = false;
                self.scan_from(0);
            }
            Some(page) if page.is_empty() && from == 0 => {
                self.call = None;
                self.is_called_again = false;
            }
            Some(page) => self.call = Some(Call { from, look: Some(page.look_for(ready, files)) }),
        }
        Vec::new()
    }

    /// Reads the live ones among `count` entries `from` an offset on, unless the roll is damaged or has been made again.
    pub fn page(&self, log: &Log, ledger: &Ledger, from: Offset, count: usize) -> Option<Page> {
        let store = &log.store;
        let mut page =
            read_page(store, from, count.min(ENTRIES)).filter(|_| stored_end(store).ok() == Some(self.end))?;
        page.entries.retain(|(key, start)| {
            ledger.is_live(key.space, start + 1) && !store.is_tree_dead(key.space, &key.ty, key.tree)
        });
        Some(page)
    }

    /// Has the entries of dead records taken out.
    pub fn prune(&mut self) {
        self.unpruned = Some(0);
    }

    /// Does that for the next page. What a failure leaves is tried again after the next start.
    pub fn go_on_pruning(&mut self, log: &mut Log, ledger: &Ledger) {
        let store = &mut log.store;
        let Some(mut page) = self.unpruned.take().and_then(|from| read_page(store, from, ENTRIES)) else { return };
        page.entries.retain(|(key, start)| {
            ledger.is_dropped(key.space, start + 1) || store.is_tree_dead(key.space, &key.ty, key.tree)
        });
        let removed = page.entries.iter().try_for_each(|(_, start)| store.remove_meta(&entry_key(*start)));
        match removed.and_then(|()| store.commit()) {
            Ok(()) => self.unpruned = page.next,
            Err(_) => store.rollback(),
        }
    }

    /// Extends the roll over what is durable of the log, if it is time. All of that must have been [noted](Roll::note).
    pub fn write(&mut self, log: &mut Log, now: Now) {
        if now < self.write_at {
            return;
        }
        self.write_at = now + WRITE_EVERY;
        let Ok(stored) = stored_end(&log.store) else { return };
        if stored != self.end {
            // The index has been built again.
            self.end = stored;
            return self.scan_from(stored);
        }
        self.unwritten.sort_by_key(|(_, start)| *start);
        self.unwritten.dedup_by_key(|(_, start)| *start);
        let limits = [self.unread_from(), self.skipped_from, self.unwritten.get(ENTRIES).map(|(_, start)| *start)];
        let end = limits.into_iter().flatten().fold(log.synced(), Offset::min);
        if end <= self.end {
            return;
        }
        let (count, store) = (self.unwritten.partition_point(|(_, start)| *start < end), &mut log.store);
        let mut entries = self.unwritten[..count].iter();
        let written = (entries.try_for_each(|(key, start)| store.put_meta(&entry_key(*start), &encode(key))))
            .and_then(|()| store.put_meta(END, &end.to_le_bytes()))
            .and_then(|()| store.commit());
        if written.is_err() {
            return store.rollback();
        }
        self.unwritten.drain(..count);
        self.end = end;
        if count == ENTRIES {
            self.write_at = now;
        }
        if let Some(from) = self.skipped_from.take_if(|_| self.unwritten.len() < ENTRIES) {
            self.scan_from(from);
        }
    }
}
