//! Fetches many payloads over many connections. It has no socket, clock or thread: fsyncs come out as jobs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    time::Duration,
};

use instep_disk::{Job, Ticket, folder_of};
use instep_model::limits::PAYLOAD_BYTES;
use instep_wire::{ConnId, Now, PayloadKey, PayloadMessage, PayloadPart, RequestId};

use crate::{
    Files, Flight, Window,
    download::{self, Parts, Rejected},
    files::partial_path,
};

/// The most that is outstanding on one connection.
const WINDOW_BYTES: u64 = 6 << 20;
/// The most connections remembered as sources of one payload.
const SOURCES: usize = 8;
/// A payload goes to the back of the queue after this many chunks, so that a huge one holds up no others.
const TURN_CHUNKS: u32 = 16;
/// A long download is fsynced this often, which bounds both the last fsync and what a power cut undoes.
const CHECKPOINT_CHUNKS: u32 = 128;
/// Complete payloads wait while this many jobs are publishing others, and then go together.
const PUBLISH_JOBS: usize = 4;
const PUBLISH_BATCH: usize = 32;
/// A source that sends no piece for this long is taken not to have what was asked. It doubles each time, so that even
/// one that sends whole chunks over a thin link gets one through in the end.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);
/// How many cancelled fetches are remembered, so that they can go on from the very byte.
const SHELVED: usize = 512;
/// A fetch is worth following once it has run this long, and is then told of this often.
const SLOW_FETCH: Duration = Duration::from_millis(500);
const PROGRESS_EVERY: Duration = Duration::from_millis(100);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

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

#[derive(Debug)]
struct Link {
    window: Window,
    queue: VecDeque<Attempt>,
    requests: BTreeMap<RequestId, (Attempt, PayloadPart, Flight)>,
    /// The last answer, or the request that ended a time with none outstanding.
    moved_at: Now,
    patience: Duration,
}

/// What a job did to the files of its attempts.
#[derive(Debug, Clone, Copy)]
enum Done {
    Counted(Option<u32>),
    Checkpointed,
    Published,
}

/// Fetches the payloads that it is told to, each from whichever of its sources has it.
#[derive(Debug)]
pub struct Fetcher {
    files: Files,
    attempts: BTreeMap<PayloadKey, Attempt>,
    fetches: BTreeMap<Attempt, Fetch>,
    links: BTreeMap<ConnId, Link>,
    /// Links that may have both room and something to ask for.
    ready: BTreeSet<ConnId>,
    pauses: BTreeSet<(Now, Attempt)>,
    /// When to look for links that have stopped answering.
    watch_at: Option<Now>,
    complete: Vec<Attempt>,
    progressed: BTreeSet<Attempt>,
    shelved: VecDeque<(PayloadKey, Parts)>,
    jobs: Vec<(Vec<Attempt>, Ticket<io::Result<Done>>)>,
    outputs: VecDeque<Output>,
    /// The last attempt or request number given out.
    serial: u64,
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
            ready: BTreeSet::new(),
            pauses: BTreeSet::new(),
            watch_at: None,
            complete: Vec::new(),
            progressed: BTreeSet::new(),
            shelved: VecDeque::new(),
            jobs: Vec::new(),
            outputs: VecDeque::new(),
            serial: 0,
        }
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
        (fetch.cancelled, fetch.is_following) = (false, false);
        if !fetch.sources.contains(&source) {
            fetch.sources.truncate(SOURCES - 1);
            fetch.sources.insert(if fetch.setbacks > 0 { 0 } else { fetch.sources.len() }, source);
            fetch.paused = false;
        }
        if urgent && !fetch.urgent {
            (fetch.urgent, fetch.queued_on) = (true, None);
        }
        self.advance(attempt, false);
        true
    }

    /// Takes from `source` what it has so far of a payload that it is still getting, so that a later fetch from anywhere
    /// goes on from there. It ends without a word, unless that was all.
    pub fn follow(&mut self, key: &PayloadKey, source: ConnId) {
        if !self.attempts.contains_key(key) && !self.files.has(key) && self.want(key, source, false) {
            self.attempts
                .get(key)
                .and_then(|it| self.fetches.get_mut(it))
                .into_iter()
                .for_each(|it| it.is_following = true);
        }
    }

    /// The slow fetches, of those that are `chosen`, that have moved on. [`Files::serve_peer`] gives what they have.
    pub fn take_progress(&mut self, chosen: impl Fn(&PayloadKey) -> bool) -> Vec<PayloadKey> {
        let fetches = std::mem::take(&mut self.progressed).into_iter().filter_map(|attempt| self.fetches.get(&attempt));
        let shared = fetches.filter(|fetch| !fetch.is_following && chosen(&fetch.key)).map(|fetch| {
            self.files.note_arriving(&fetch.key, fetch.parts.as_ref().and_then(Parts::begun_chunk));
            fetch.key.clone()
        });
        shared.collect()
    }

    fn note_progress(&mut self, attempt: Attempt, now: Now) {
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        fetch.setbacks = 0;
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
                fetch.parts.iter_mut().for_each(|parts| parts.put_back(part));
            }
            self.ready.insert(*conn);
        }
        self.advance(attempt, true);
    }

    /// Stops fetching a payload. What has arrived stays on disk for a later fetch, until [`Files::remove`].
    pub fn cancel(&mut self, key: &PayloadKey) {
        let Some(&attempt) = self.attempts.get(key) else { return };
        match self.fetches.get_mut(&attempt) {
            Some(fetch) if fetch.in_job => fetch.cancelled = true,
            _ => self.shelve(attempt),
        }
    }

    fn shelve(&mut self, attempt: Attempt) {
        let Some(Fetch { key, parts: Some(mut parts), .. }) = self.remove(attempt) else { return };
        if parts.stored_bytes() > 0 && !parts.is_complete() {
            parts.put_all_back();
            self.shelved.truncate(SHELVED - 1);
            self.shelved.push_front((key, parts));
        }
    }

    /// Holds no source's silence until `now` against it, because the link is full of what goes first.
    pub fn excuse(&mut self, now: Now) {
        self.links.values_mut().for_each(|link| link.moved_at = now);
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

    /// About how many bytes of the wanted payloads have yet to arrive.
    pub fn bytes_left(&self) -> u64 {
        let stored = |fetch: &Fetch| fetch.parts.as_ref().map_or(0, Parts::stored_bytes);
        let wanted = self.fetches.values().filter(|fetch| !fetch.cancelled);
        wanted.map(|fetch| fetch.key.len.saturating_sub(stored(fetch))).sum()
    }

    /// Takes in a `Piece`, a `Part` or a `Missing`. Anything that was not asked for on this connection is dropped.
    pub fn received(&mut self, conn: ConnId, message: PayloadMessage, now: Now) {
        let (request, bytes) = match message {
            PayloadMessage::Part { request, bytes } => (request, Some(bytes)),
            PayloadMessage::Missing { request } => (request, None),
            PayloadMessage::Piece { request, bytes } if self.take_piece(conn, request, &bytes, now) => return,
            // No part is empty, so this ends the request as a wrong answer.
            PayloadMessage::Piece { request, .. } => (request, Some(Default::default())),
            PayloadMessage::Want { .. } => return,
        };
        let Some(link) = self.links.get_mut(&conn) else { return };
        let Some((attempt, part, flight)) = link.requests.remove(&request) else { return };
        link.moved_at = now;
        match bytes.as_ref().map(|_| flight.expected_bytes()) {
            Some(bytes) => link.window.answered(flight, bytes, now),
            None => link.window.lost(flight),
        }
        // A source that answers in order and passes over an earlier request only lacks room. That request goes on, and its
        // answer leads to the next.
        let lacks_room = bytes.is_none() && link.requests.range(..request).any(|(_, (of, ..))| *of == attempt);
        self.ready.extend((!lacks_room).then_some(conn));
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        let Some(parts) = &mut fetch.parts else { return };
        let setback = match bytes.map(|bytes| parts.store(&self.files, &fetch.key, part, &bytes)) {
            Some(Ok(())) => {
                let stored = parts.stored_chunks();
                if stored > 0 && stored % CHECKPOINT_CHUNKS == 0 && !parts.is_complete() && !fetch.in_job {
                    self.checkpoint(attempt);
                }
                self.note_progress(attempt, now);
                return self.advance(attempt, part == PayloadPart::Hashes);
            }
            Some(Err(Rejected::Again)) => {
                parts.put_back(part);
                return self.advance(attempt, false);
            }
            None if lacks_room => return parts.put_back(part),
            None => Setback::Missing(conn),
            Some(Err(Rejected::Wrong)) => Setback::Wrong(conn),
            Some(Err(Rejected::Disk(error))) => Setback::Disk(error),
            Some(Err(Rejected::FileLost(error))) if fetch.in_job => Setback::Disk(error),
            Some(Err(Rejected::FileLost(error))) => return self.start_over(attempt, error, now),
        };
        parts.put_back(part);
        // One setback stands for all the requests that were outstanding with it.
        if !fetch.paused && fetch.sources.front() == Some(&conn) {
            self.set_back(attempt, setback, now);
        }
        self.advance(attempt, false);
    }

    /// Says whether the piece can be right.
    fn take_piece(&mut self, conn: ConnId, request: RequestId, bytes: &[u8], now: Now) -> bool {
        let Some(link) = self.links.get_mut(&conn) else { return true };
        let Some(&(attempt, part, _)) = link.requests.get(&request) else { return true };
        link.moved_at = now;
        let Some(Fetch { key, parts: Some(parts), .. }) = self.fetches.get_mut(&attempt) else { return true };
        parts.add_piece(key, part, bytes).inspect(|()| self.note_progress(attempt, now)).is_ok()
    }

    /// Forgets a connection. Fetches left without a source keep their progress, and wait for [`Fetcher::want`].
    pub fn closed(&mut self, conn: ConnId) {
        let requests = self.links.remove(&conn).map(|link| link.requests).unwrap_or_default();
        let mut affected = BTreeSet::new();
        for (attempt, part, _) in requests.into_values() {
            if let Some(parts) = self.fetches.get_mut(&attempt).and_then(|fetch| fetch.parts.as_mut()) {
                parts.put_back(part);
                affected.insert(attempt);
            }
        }
        for (attempt, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| fetch.sources.contains(&conn)) {
            fetch.sources.retain(|source| *source != conn);
            affected.insert(*attempt);
        }
        for attempt in affected {
            match self.fetches.get(&attempt).filter(|fetch| fetch.is_following) {
                Some(fetch) => self.cancel(&fetch.key.clone()),
                None => self.advance(attempt, false),
            }
        }
    }

    /// When [`Fetcher::poll`] has to be called again, if nothing else happens.
    pub fn next_wake(&self) -> Option<Now> {
        self.pauses.first().map(|(until, _)| *until).into_iter().chain(self.watch_at).min()
    }

    /// The next output. Call it until `None` after any other call, after any job has run, and at the next wake.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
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
            self.publish();
            while let Some(conn) = self.ready.pop_first() {
                self.ask(conn, now);
            }
        }
        self.outputs.pop_front()
    }

    fn add(&mut self, fetch: Fetch) -> Attempt {
        self.serial += 1;
        self.attempts.insert(fetch.key.clone(), self.serial);
        self.fetches.insert(self.serial, fetch);
        self.serial
    }

    fn remove(&mut self, attempt: Attempt) -> Option<Fetch> {
        let fetch = self.fetches.remove(&attempt)?;
        self.attempts.remove(&fetch.key);
        self.progressed.remove(&attempt);
        self.files.forget_arriving(&fetch.key);
        Some(fetch)
    }

    /// Moves a fetch on to whatever it can do next. One that is `under_way` is queued ahead of those not yet begun.
    fn advance(&mut self, attempt: Attempt, under_way: bool) {
        let Some(fetch) = self.fetches.get_mut(&attempt).filter(|fetch| !fetch.paused) else { return };
        if fetch.parts.is_none()
            && let Some(place) = self.shelved.iter().position(|(key, _)| *key == fetch.key)
        {
            let is_current = |parts: &Parts| !self.files.has(&fetch.key) && parts.is_on_disk(&self.files, &fetch.key);
            fetch.parts = self.shelved.remove(place).map(|(_, parts)| parts).filter(is_current);
        }
        match &fetch.parts {
            None if fetch.in_job => {}
            None if self.files.has(&fetch.key) => self.finish(attempt),
            None => match self.files.disk.open(&partial_path(&fetch.key)) {
                Ok(file) => {
                    let key = fetch.key.clone();
                    let count = move || download::count_sound_chunks(&*file, &key).map(Done::Counted);
                    self.start_job("resume a payload", vec![attempt], count);
                }
                Err(_) => {
                    fetch.parts = Some(Parts::new(&fetch.key, None));
                    self.advance(attempt, under_way);
                }
            },
            Some(parts) if parts.is_complete() => {
                if !std::mem::replace(&mut fetch.in_job, true) {
                    self.complete.push(attempt);
                }
            }
            Some(_) => {
                let Some(&conn) = fetch.sources.front().filter(|conn| fetch.queued_on != Some(**conn)) else { return };
                fetch.queued_on = Some(conn);
                let link = self.links.entry(conn).or_insert_with(|| Link {
                    window: Window::new(WINDOW_BYTES),
                    queue: VecDeque::new(),
                    requests: BTreeMap::new(),
                    moved_at: Now::ZERO,
                    patience: FIRST_PATIENCE,
                });
                link.queue.insert(if fetch.urgent || under_way { 0 } else { link.queue.len() }, attempt);
                self.ready.insert(conn);
            }
        }
    }

    /// Fills a link's window from its queue.
    fn ask(&mut self, conn: ConnId, now: Now) {
        let Some(link) = self.links.get_mut(&conn) else { return };
        while link.window.has_room()
            && let Some(attempt) = link.queue.pop_front()
        {
            let Some(fetch) = self.fetches.get_mut(&attempt).filter(|fetch| fetch.queued_on == Some(conn)) else {
                continue;
            };
            let may_ask = !fetch.paused && !fetch.cancelled && fetch.sources.front() == Some(&conn);
            let Some(part) = fetch.parts.as_mut().filter(|_| may_ask).and_then(Parts::take_next) else {
                fetch.queued_on = None;
                continue;
            };
            fetch.asked += 1;
            if fetch.asked % TURN_CHUNKS == 0 && !fetch.urgent {
                link.queue.push_back(attempt);
            } else {
                link.queue.push_front(attempt);
            }
            if link.requests.is_empty() {
                link.moved_at = now;
                self.watch_at.get_or_insert(now + FIRST_PATIENCE);
            }
            self.serial += 1;
            let flight = link.window.sent(download::part_bytes(&fetch.key, part), now);
            link.requests.insert(self.serial, (attempt, part, flight));
            let message = PayloadMessage::Want { request: self.serial, key: fetch.key.clone(), part };
            self.outputs.push_back(Output::Send { conn, message });
        }
    }

    fn give_up_on_silent_links(&mut self, now: Now) {
        let mut unanswered = Vec::new();
        for (conn, link) in self.links.iter_mut().filter(|(_, link)| !link.requests.is_empty()) {
            if now >= link.moved_at + link.patience {
                link.patience *= 2;
                unanswered.extend(link.requests.keys().map(|request| (*conn, *request)));
            }
        }
        unanswered
            .into_iter()
            .for_each(|(conn, request)| self.received(conn, PayloadMessage::Missing { request }, now));
        let waiting = self.links.values().filter(|link| !link.requests.is_empty());
        self.watch_at = waiting
            .map(|link| link.moved_at + link.patience.min(now.saturating_sub(link.moved_at) + FIRST_PATIENCE))
            .min();
    }

    /// Turns to the next source, after a pause if all have been tried or the disk is at fault.
    fn set_back(&mut self, attempt: Attempt, setback: Setback, now: Now) {
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        if fetch.is_following {
            let key = fetch.key.clone();
            return self.cancel(&key);
        }
        fetch.setbacks += 1;
        let sources = if matches!(setback, Setback::Disk(_)) { 1 } else { fetch.sources.len().max(1) as u32 };
        if sources > 1 {
            fetch.sources.rotate_left(1);
        }
        if fetch.setbacks % sources == 0 {
            fetch.paused = true;
            let pause = FIRST_PAUSE * (1 << (fetch.setbacks / sources - 1).min(16));
            self.pauses.insert((now + pause.min(LONGEST_PAUSE), attempt));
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
        let fetched = self.remove(attempt).map(|fetch| Output::Fetched(fetch.key));
        self.outputs.extend(fetched);
    }

    fn checkpoint(&mut self, attempt: Attempt) {
        let (files, key) = (self.files.clone(), self.fetches[&attempt].key.clone());
        self.start_job("sync part of a payload", vec![attempt], move || {
            download::sync_partial(&files, &key)?;
            files.disk.sync_dir(folder_of(&partial_path(&key))).map(|()| Done::Checkpointed)
        });
    }

    fn publish(&mut self) {
        while !self.complete.is_empty() && self.jobs.len() < PUBLISH_JOBS {
            let attempts: Vec<_> = self.complete.drain(..self.complete.len().min(PUBLISH_BATCH)).collect();
            let keys: Vec<_> = attempts.iter().map(|attempt| self.fetches[attempt].key.clone()).collect();
            let files = self.files.clone();
            self.start_job("sync payloads", attempts, move || {
                download::publish(&files, &keys).map(|()| Done::Published)
            });
        }
    }

    fn start_job(
        &mut self,
        label: &'static str,
        attempts: Vec<Attempt>,
        work: impl FnOnce() -> io::Result<Done> + Send + 'static,
    ) {
        for attempt in &attempts {
            self.fetches.entry(*attempt).and_modify(|fetch| fetch.in_job = true);
        }
        let (job, ticket) = Job::new(label, work);
        self.jobs.push((attempts, ticket));
        self.outputs.push_back(Output::Job(job));
    }

    fn collect_jobs(&mut self, now: Now) {
        for (attempts, ticket) in std::mem::take(&mut self.jobs) {
            match ticket.take() {
                Some(result) => attempts.into_iter().for_each(|attempt| self.job_ended(attempt, &result, now)),
                None => self.jobs.push((attempts, ticket)),
            }
        }
    }

    fn job_ended(&mut self, attempt: Attempt, result: &io::Result<Done>, now: Now) {
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        fetch.in_job = false;
        match result {
            Ok(Done::Checkpointed) if fetch.cancelled => self.shelve(attempt),
            _ if fetch.cancelled => drop(self.remove(attempt)),
            Ok(Done::Counted(sound)) => fetch.parts = Some(Parts::new(&fetch.key, *sound)),
            Ok(Done::Checkpointed) => {}
            Ok(Done::Published) => self.finish(attempt),
            Err(error) => self.start_over(attempt, io::Error::new(error.kind(), error.to_string()), now),
        }
        self.advance(attempt, false);
    }
}
