//! Fetches many payloads over many connections. It has no socket, clock or thread: fsyncs come out as jobs.

mod budget;
mod claims;
mod jobs;
mod links;
mod pacing;
mod remains;
mod trouble;
mod unsynced;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    time::Duration,
};

use instep_disk::Job;
use instep_model::limits::PAYLOAD_BYTES;
use instep_wire::{Backoff, ConnId, Now, PayloadKey, PayloadMessage};

pub use self::jobs::is_fsync;
use self::{
    budget::Budget,
    jobs::{Done, Running},
    links::Link,
    pacing::Pacing,
    remains::Remains,
    trouble::Trouble,
    unsynced::Unsynced,
};
use crate::{
    Files, Share,
    download::{self, Parts},
    files::{partial_path, path},
};

/// The most connections remembered as sources of one payload.
const SOURCES: usize = 8;
/// How many cancelled fetches are remembered, so that they can go on from the very byte.
const SHELVED: usize = 512;
/// A fetch is worth following once it has run this long, and is then told of this often.
const SLOW_FETCH: Duration = Duration::from_millis(500);
const PROGRESS_EVERY: Duration = Duration::from_millis(100);
const PAUSES: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(3));

/// What the fetcher wants done, or has to tell.
#[derive(Debug)]
pub enum Output {
    /// Send this message.
    Send {
        /// On which connection.
        conn: ConnId,
        /// Always a `Want`.
        message: PayloadMessage,
    },
    /// Have this run, then poll again.
    Job(Job),
    /// The payload is here, whole and fsynced, and no longer wanted.
    Fetched(PayloadKey),
    /// A fetch met a problem. It goes on by itself, from the next source or after a pause, until it is cancelled.
    Setback(PayloadKey, Setback),
}

/// What held up a fetch.
#[derive(Debug)]
pub enum Setback {
    /// This source does not have the payload now.
    Missing(ConnId),
    /// This source sent bytes that fail their hash.
    Wrong(ConnId),
    /// What is left of it would not leave the disk its headroom. Nothing is asked for until it does.
    NoRoom,
    /// The disk failed, or is full.
    Disk(io::Error),
}

/// Names one attempt at one payload, so that answers to an abandoned attempt are dropped.
type Attempt = u64;

#[derive(Debug)]
struct Fetch {
    key: PayloadKey,
    /// The first is the one being asked.
    sources: VecDeque<ConnId>,
    urgent: bool,
    /// `None` until the disk has been looked at.
    parts: Option<Parts>,
    /// The connection in whose queue it stands.
    queued_on: Option<ConnId>,
    asked: u32,
    /// Setbacks since the last progress.
    setbacks: u32,
    paused: bool,
    /// A job has, or is about to have, its file. It then stays, even if cancelled, so that no other attempt shares the file.
    in_job: bool,
    cancelled: bool,
    /// Nobody wants it yet: it only takes what its source has so far.
    is_following: bool,
    /// When its progress is next told of, once it has made any.
    tell_at: Option<Now>,
}

impl Fetch {
    fn bytes_left(&self) -> u64 {
        self.key.len.saturating_sub(self.parts.as_ref().map_or(0, Parts::stored_bytes))
    }
}

/// Fetches the payloads that it is told to, each from whichever of its sources has it.
#[derive(Debug)]
pub struct Fetcher {
    files: Files,
    attempts: BTreeMap<PayloadKey, Attempt>,
    fetches: BTreeMap<Attempt, Fetch>,
    links: BTreeMap<ConnId, Link>,
    /// For a connection that has answered another's request, that other.
    lanes: BTreeMap<ConnId, ConnId>,
    /// Links that may have both room and something to ask for.
    ready: BTreeSet<ConnId>,
    pauses: BTreeSet<(Now, Attempt)>,
    /// When to look for links that have stopped answering.
    watch_at: Option<Now>,
    complete: Vec<Attempt>,
    unsynced: Unsynced,
    progressed: BTreeSet<Attempt>,
    /// Each with how much of it is not fsynced.
    shelved: VecDeque<(PayloadKey, Parts, u64)>,
    jobs: Vec<Running>,
    budget: Budget,
    remains: Remains,
    trouble: Trouble,
    is_held: bool,
    checked_bytes: u64,
    outputs: VecDeque<Output>,
    /// The last attempt or request number given out.
    serial: u64,
    /// The time of the last call that gave one.
    now: Now,
}

impl Fetcher {
    /// The most payloads wanted at once.
    pub const CAPACITY: usize = 16_384;

    /// A fetcher that stores into `files`. Have only one for a disk.
    pub fn new(files: Files) -> Self {
        Self {
            files,
            attempts: BTreeMap::new(),
            fetches: BTreeMap::new(),
            links: BTreeMap::new(),
            lanes: BTreeMap::new(),
            ready: BTreeSet::new(),
            pauses: BTreeSet::new(),
            watch_at: None,
            complete: Vec::new(),
            unsynced: Unsynced::default(),
            progressed: BTreeSet::new(),
            shelved: VecDeque::new(),
            jobs: Vec::new(),
            budget: Budget::default(),
            remains: Remains::default(),
            trouble: Trouble::default(),
            is_held: false,
            checked_bytes: 0,
            outputs: VecDeque::new(),
            serial: 0,
            now: Now::ZERO,
        }
    }

    /// [`Fetcher::new`] for a node, whose disk and links serve many spaces. It keeps the disk's queue short, and its urgent
    /// fetches take turns by their shares.
    pub fn on_node(files: Files) -> Self {
        let mut fetcher = Self::new(files);
        fetcher.unsynced.pacing = Some(Pacing::new());
        fetcher
    }

    fn is_on_node(&self) -> bool {
        self.unsynced.pacing.is_some()
    }

    /// Takes in whether others are filling the disk's queue. Gives whether this is, if requests are waiting for the disk.
    pub fn share_disk(&mut self, is_shared: bool) -> Option<bool> {
        let pacing = self.unsynced.pacing.as_mut()?;
        pacing.is_shared = is_shared;
        (!self.ready.is_empty() && !pacing.has_room(self.now)).then(|| pacing.gauge.is_wide())
    }

    /// Starts fetching a payload from `source`, or adds that source to its fetch. An `urgent` one goes ahead of others.
    ///
    /// It ends in [`Output::Fetched`], also if the payload is here already. Returns false, and does nothing, if
    /// [`Fetcher::CAPACITY`] others are wanted or no payload can have that length.
    pub fn want(&mut self, key: &PayloadKey, source: ConnId, urgent: bool) -> bool {
        // The answers that it still awaits may be from before the source had all.
        if self.fetch_of(key).is_some_and(|fetch| fetch.is_following) {
            self.cancel(key);
        }
        let attempt = match self.attempts.get(key) {
            Some(attempt) => *attempt,
            None if self.fetches.len() >= Self::CAPACITY || !(1..=PAYLOAD_BYTES).contains(&key.len) => return false,
            None => self.add(Fetch {
                key: key.clone(),
                sources: VecDeque::new(),
                urgent: false,
                parts: None,
                queued_on: None,
                asked: 0,
                setbacks: 0,
                paused: false,
                in_job: false,
                cancelled: false,
                is_following: false,
                tell_at: None,
            }),
        };
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return false };
        fetch.cancelled = false;
        fetch.is_following = false;
        if !fetch.sources.contains(&source) {
            fetch.sources.truncate(SOURCES - 1);
            fetch.sources.insert(if fetch.setbacks > 0 { 0 } else { fetch.sources.len() }, source);
            fetch.paused = false;
        }
        if urgent && !fetch.urgent {
            fetch.urgent = true;
            fetch.queued_on = None;
        }
        self.advance(attempt, false);
        true
    }

    /// Takes from `source` what it has so far of a payload that it is still getting, so that a later fetch from anywhere
    /// goes on from there. It ends without a word, unless that was all.
    pub fn follow(&mut self, key: &PayloadKey, source: ConnId) {
        if !self.attempts.contains_key(key)
            && !self.files.has(key)
            && self.want(key, source, false)
            && let Some(it) = self.attempts.get(key).and_then(|it| self.fetches.get_mut(it))
        {
            it.is_following = true;
        }
    }

    /// The slow fetches, of those that are `chosen`, that have moved on. [`Files::serve_peer`] gives what they have.
    pub fn take_progress(&mut self, chosen: impl Fn(&PayloadKey) -> bool) -> Vec<PayloadKey> {
        let fetches = std::mem::take(&mut self.progressed).into_iter().filter_map(|attempt| self.fetches.get(&attempt));
        let shared = fetches.filter(|fetch| !fetch.is_following && chosen(&fetch.key)).map(|fetch| {
            self.files.note_arriving(&fetch.key, fetch.parts.as_ref().and_then(Parts::begun_part));
            fetch.key.clone()
        });
        shared.collect()
    }

    fn note_progress(&mut self, attempt: Attempt, now: Now) {
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        fetch.setbacks = 0;
        self.budget.note_arriving(&fetch.key);
        if now >= *fetch.tell_at.get_or_insert(now + SLOW_FETCH) {
            fetch.tell_at = Some(now + PROGRESS_EVERY);
            self.progressed.insert(attempt);
        }
    }

    fn fetch_of(&self, key: &PayloadKey) -> Option<&Fetch> {
        self.fetches.get(self.attempts.get(key)?)
    }

    /// Asks `source` for all that a wanted payload still lacks, without waiting for other sources to answer.
    pub fn turn_to(&mut self, key: &PayloadKey, source: ConnId) {
        let Some(&attempt) = self.attempts.get(key) else { return };
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        let Some(place) = fetch.sources.iter().position(|conn| *conn == source).filter(|place| *place > 0) else {
            return;
        };
        fetch.sources.rotate_left(place);
        for conn in fetch.sources.iter().skip(1) {
            let Some(link) = self.links.get_mut(conn) else { continue };
            for (_, (_, part, flight)) in link.requests.extract_if(.., |_, (of, ..)| *of == attempt) {
                link.window.lost(flight);
                if let Some(parts) = &mut fetch.parts {
                    parts.put_back(part);
                }
            }
            self.ready.insert(*conn);
        }
        self.advance(attempt, true);
    }

    /// Asks `source` no more for a payload, which it has just failed to give.
    pub fn forget_source(&mut self, key: &PayloadKey, source: ConnId) {
        let Some(&attempt) = self.attempts.get(key) else { return };
        self.fetches.entry(attempt).and_modify(|fetch| fetch.sources.retain(|conn| *conn != source));
        self.advance(attempt, false);
    }

    /// Stops fetching a payload. What has arrived stays on disk for a later fetch: for an hour, or until its room is needed.
    pub fn cancel(&mut self, key: &PayloadKey) {
        let Some(&attempt) = self.attempts.get(key) else { return };
        match self.fetches.get_mut(&attempt) {
            Some(fetch) if fetch.in_job => fetch.cancelled = true,
            _ => self.shelve(attempt),
        }
    }

    fn shelve(&mut self, attempt: Attempt) {
        let unsynced_bytes = self.unsynced.of(attempt);
        let Some(Fetch { key, parts: Some(mut parts), .. }) = self.remove(attempt) else { return };
        if parts.stored_bytes() > 0 && !parts.is_complete() {
            parts.put_all_back();
            self.shelved.truncate(SHELVED - 1);
            self.shelved.push_front((key, parts, unsynced_bytes));
        }
    }

    /// Holds no source's silence until `now` against it, because the link is full of what goes first.
    pub fn excuse(&mut self, now: Now) {
        for link in self.links.values_mut() {
            link.moved_at = now;
        }
    }

    /// The payloads being fetched, in order.
    pub fn wanted(&self) -> impl Iterator<Item = &PayloadKey> {
        self.attempts.keys().filter(|key| self.is_wanted(key))
    }

    /// Whether this payload is being fetched.
    pub fn is_wanted(&self, key: &PayloadKey) -> bool {
        self.fetch_of(key).is_some_and(|fetch| !fetch.cancelled)
    }

    /// How many payloads count against [`Fetcher::CAPACITY`].
    pub fn len(&self) -> usize {
        self.fetches.len()
    }

    /// Whether there is nothing left to do.
    pub fn is_empty(&self) -> bool {
        self.fetches.is_empty()
    }

    /// All that has arrived and had the right hash.
    pub fn checked_bytes(&self) -> u64 {
        self.checked_bytes
    }

    /// About how many bytes of the wanted payloads have yet to arrive.
    pub fn bytes_left(&self) -> u64 {
        self.fetches.values().filter(|fetch| !fetch.cancelled).map(Fetch::bytes_left).sum()
    }

    /// Whether these payloads fit on the disk together. If so, several have their room kept from later callers.
    /// If not, the remains of abandoned fetches give way to a later try.
    pub fn has_room_for(&mut self, keys: &[PayloadKey]) -> bool {
        let spare = self.budget.spare_bytes_for(&self.files, keys);
        let bytes = |is_counted: &dyn Fn(&PayloadKey) -> bool| {
            keys.iter().filter(|key| is_counted(key)).fold(0, |sum: u64, key| sum.saturating_add(claims::room_for(key)))
        };
        // One that is partly here is judged when its turn comes.
        let is_new = |key: &PayloadKey| self.files.lacks(key) && self.files.disk.open(&partial_path(key)).is_err();
        let do_all_fit = bytes(&|_| true) <= spare;
        let short_by = if do_all_fit { 0 } else { bytes(&is_new).saturating_sub(spare) };
        self.remains.want_room(short_by);
        if short_by > 0 {
            self.budget.turn_away(keys, spare.saturating_add(short_by));
        } else if keys.len() > 1 {
            self.budget.claim(keys, |key| do_all_fit || is_new(key));
        }
        short_by == 0
    }

    /// Whether room is still kept for the rest of this payload's batch, although its device may be out of reach.
    pub fn is_batch_under_way(&self, key: &PayloadKey) -> bool {
        self.budget.is_under_way(key)
    }

    /// Gives up the room that [`Fetcher::has_room_for`] has kept for a payload.
    pub fn end_claim(&mut self, key: &PayloadKey) {
        self.budget.end_claim(key);
    }

    /// Takes back what a payload has filled the disk with, and all remains of others. A quota shows only when a write fails,
    /// and must be left to the writes that cannot wait. Under one, nothing as long is tried again for a while.
    pub fn give_way(&mut self, key: &PayloadKey, now: Now) {
        self.clear_remains();
        let Some(&attempt) = self.attempts.get(key).filter(|it| !self.fetches[it].in_job) else { return };
        let Some(fetch) = self.remove(attempt) else { return };
        self.budget.note_full(&self.files, key, key.len.saturating_sub(fetch.bytes_left()), now);
        // If this fails, the file is among the remains.
        _ = self.files.disk.remove(&partial_path(key));
        let attempt = self.add(Fetch { parts: None, queued_on: None, paused: false, ..fetch });
        self.advance(attempt, false);
    }

    /// Makes a whole payload that nothing names one of the remains. It is no longer held, and goes when its room is needed.
    pub fn disown(&mut self, key: &PayloadKey) {
        if !self.attempts.contains_key(key) && self.files.disk.rename(&path(key), &partial_path(key)).is_ok() {
            self.remains.note_stale(key);
            // Under a quota, only the next write's failure would show that the room is needed.
            if self.budget.has_hidden_limit() {
                self.clear_remains();
            }
        }
    }

    /// Has what abandoned fetches have left removed, since another write has found the disk full.
    pub fn clear_remains(&mut self) {
        self.remains.want_all_room();
    }

    /// Whether a fetch waits because the disk has no room for it.
    pub fn lacks_room(&self) -> bool {
        self.budget.is_waited_for() || self.trouble.is_full() && !self.fetches.is_empty()
    }

    /// Whether the disk has room for no payload at all, or lately had none for one, and is not known to have it now.
    pub fn turns_payloads_away(&self) -> bool {
        self.wants_room() || self.files.disk.room().spare_bytes() == 0
    }

    /// Whether a payload waits for room, or has lately been turned away for want of it.
    pub fn wants_room(&self) -> bool {
        self.lacks_room() || self.budget.has_refused()
    }

    /// Whether this fetch waits for room.
    pub fn lacks_room_for(&self, key: &PayloadKey) -> bool {
        self.waits_for_room(key) || self.attempts.contains_key(key) && self.trouble.is_full()
    }

    /// Whether this fetch has had [`Setback::NoRoom`], and still does not fit.
    pub fn waits_for_room(&self, key: &PayloadKey) -> bool {
        self.attempts.get(key).is_some_and(|attempt| self.budget.holds_up(*attempt))
    }

    /// Whether a payload is not being asked for, for want of room or of a source.
    pub fn is_idle(&self, key: &PayloadKey) -> bool {
        self.lacks_room_for(key) || self.fetch_of(key).is_none_or(|fetch| fetch.sources.is_empty())
    }

    /// Whether nothing is asked for at present, since the disk has failed.
    pub fn is_resting(&self) -> bool {
        self.trouble.rests_until().is_some()
    }

    /// Asks for nothing while it `is_held`, since the disk is needed for other things.
    pub fn hold(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.is_held, is_held) && !is_held {
            self.ready.extend(self.links.keys());
        }
    }

    /// When [`Fetcher::poll`] has to be called again, if nothing else happens.
    pub fn next_wake(&self) -> Option<Now> {
        let pause = self.pauses.first().map(|(until, _)| *until);
        let paced = self.unsynced.pacing.as_ref().filter(|_| !self.ready.is_empty()).and_then(Pacing::next_wake);
        [pause, paced, self.watch_at, self.budget.next_look(), self.trouble.rests_until()].into_iter().flatten().min()
    }

    /// The next output. Call it until `None` after any other call, after any job has run, and at the next wake.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        self.now = now;
        if self.outputs.is_empty() {
            self.collect_jobs(now);
            if self.watch_at.is_some_and(|at| at <= now) {
                self.give_up_on_silent_links(now);
            }
            while let Some(&(_, attempt)) = self.pauses.first().filter(|(until, _)| *until <= now) {
                self.pauses.pop_first();
                self.fetches.entry(attempt).and_modify(|fetch| fetch.paused = false);
                self.advance(attempt, false);
            }
            self.look_after_disk(now);
            self.publish();
            while let Some(conn) = self.next_ready(now) {
                if !self.ask(conn, now) {
                    self.ready.remove(&conn);
                }
            }
        }
        self.outputs.pop_front()
    }

    fn next_ready(&mut self, now: Now) -> Option<ConnId> {
        match &mut self.unsynced.pacing {
            Some(pacing) => pacing.has_room(now).then(|| pacing.next(&self.ready))?,
            None => self.ready.first().copied(),
        }
    }

    /// Lets those go on that the disk has held up, and makes room for those that it still does.
    fn look_after_disk(&mut self, now: Now) {
        if self.trouble.ends_rest(now) {
            self.ready.extend(self.links.keys());
        }
        if let Some(look) = self.budget.look(&self.files, now) {
            self.remains.want_room(look.short_by);
            for attempt in look.fitting {
                self.fetches.entry(attempt).and_modify(|fetch| fetch.paused = false);
                self.advance(attempt, false);
            }
            let job = self.remains.sweep(&self.files, |key| self.attempts.contains_key(key), look.is_cramped, now);
            self.outputs.extend(job.map(Output::Job));
        }
    }

    fn add(&mut self, fetch: Fetch) -> Attempt {
        self.remains.forget(&fetch.key);
        self.serial += 1;
        self.attempts.insert(fetch.key.clone(), self.serial);
        self.fetches.insert(self.serial, fetch);
        self.serial
    }

    fn remove(&mut self, attempt: Attempt) -> Option<Fetch> {
        let fetch = self.fetches.remove(&attempt)?;
        self.attempts.remove(&fetch.key);
        self.progressed.remove(&attempt);
        self.budget.release(attempt);
        if !self.unsynced.has_room() {
            self.ready.extend(self.links.keys());
        }
        self.unsynced.forget(attempt);
        if fetch.parts.as_ref().map_or_else(|| self.files.disk.open(&partial_path(&fetch.key)).is_ok(), Parts::has_file)
        {
            self.remains.note(&fetch.key);
        }
        self.files.forget_arriving(&fetch.key);
        Some(fetch)
    }

    /// Moves a fetch on to whatever it can do next. One that is `under_way` is queued ahead of the others of its share.
    fn advance(&mut self, attempt: Attempt, under_way: bool) {
        let Some(fetch) = self.fetches.get_mut(&attempt).filter(|fetch| !fetch.paused) else { return };
        if fetch.parts.is_none()
            && let Some(place) = self.shelved.iter().position(|(key, ..)| *key == fetch.key)
        {
            let is_current = |parts: &Parts| !self.files.has(&fetch.key) && parts.is_on_disk(&self.files, &fetch.key);
            if let Some((_, parts, unsynced_bytes)) = self.shelved.remove(place).filter(|(_, it, _)| is_current(it)) {
                fetch.parts = Some(parts);
                self.unsynced.note_stored(attempt, unsynced_bytes);
            }
        }
        match &fetch.parts {
            None if fetch.in_job => {}
            None if self.files.has(&fetch.key) => self.finish(attempt),
            None => match self.files.disk.open(&partial_path(&fetch.key)) {
                Ok(file) => {
                    let (files, key) = (self.files.clone(), fetch.key.clone());
                    let count = move || download::count_sound_chunks(&files, &*file, &key).map(Done::Counted);
                    self.start_job("resume a payload", vec![attempt], count);
                }
                Err(_) => {
                    fetch.parts = Some(Parts::new(&fetch.key, None));
                    self.advance(attempt, under_way);
                }
            },
            Some(parts) if parts.is_complete() => {
                if !std::mem::replace(&mut fetch.in_job, true) {
                    self.unsynced.begin_sync(attempt, self.now);
                    self.complete.push(attempt);
                }
            }
            Some(_) => {
                let Some(&conn) = fetch.sources.front().filter(|conn| fetch.queued_on != Some(**conn)) else { return };
                fetch.queued_on = Some(conn);
                let link = self.links.entry(conn).or_insert_with(Link::new);
                match &mut self.unsynced.pacing {
                    None if fetch.urgent => link.queue.add_urgent(attempt),
                    pacing => {
                        link.queue.add(Share::of(&fetch.key, fetch.urgent), attempt, under_way);
                        if let Some(pacing) = pacing.as_mut().filter(|_| !link.is_device) {
                            pacing.peers.insert(conn);
                        }
                    }
                }
                self.ready.insert(conn);
            }
        }
    }

    /// Turns to the next source, after a pause if all have been tried or the disk is at fault.
    fn set_back(&mut self, attempt: Attempt, setback: Setback, now: Now) {
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        if fetch.is_following {
            let key = fetch.key.clone();
            return self.cancel(&key);
        }
        match &setback {
            Setback::NoRoom => {
                fetch.paused = true;
                return self.outputs.push_back(Output::Setback(fetch.key.clone(), setback));
            }
            Setback::Disk(error) => self.trouble.note_failure(error, now),
            Setback::Missing(_) | Setback::Wrong(_) => {}
        }
        fetch.setbacks += 1;
        let sources = if matches!(setback, Setback::Disk(_)) { 1 } else { fetch.sources.len().max(1) as u32 };
        if sources > 1 {
            fetch.sources.rotate_left(1);
        }
        if fetch.setbacks % sources == 0 {
            fetch.paused = true;
            let pause = PAUSES.after(fetch.setbacks / sources - 1);
            self.pauses.insert((now + pause, attempt));
        }
        self.outputs.push_back(Output::Setback(fetch.key.clone(), setback));
    }

    /// Drops all that is known of a fetch's file, which is then looked at afresh.
    fn start_over(&mut self, attempt: Attempt, error: io::Error, now: Now) {
        if let Some(fetch) = self.remove(attempt) {
            let attempt = self.add(Fetch { parts: None, queued_on: None, ..fetch });
            self.set_back(attempt, Setback::Disk(error), now);
        }
    }

    fn finish(&mut self, attempt: Attempt) {
        if let Some(Fetch { key, .. }) = self.remove(attempt) {
            self.remains.forget(&key);
            self.budget.note_published(&key);
            self.outputs.push_back(Output::Fetched(key));
        }
    }
}
