//! Asking each connection for parts, and taking its answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::limits::CHUNK_BYTES;
use instep_wire::{ConnId, Now, PayloadKey, PayloadMessage, PayloadPart, RequestId};

use super::{Attempt, Fetch, Fetcher, Output, Setback};
use crate::{
    Flight, Window,
    download::{Parts, Rejected},
    shares::{Queue, TURN_CHUNKS},
};

/// The most that is outstanding on one connection.
const WINDOW_BYTES: u64 = 6 << 20;
/// A source that answers on several connections is asked for enough to keep each busy.
const LANE_REQUESTS: usize = 16;
/// Quorum checks and records wait behind a peer's chunks. If one takes longer than this, the link had better idle between two.
const LONG_CHUNK: Duration = Duration::from_millis(100);
/// A source that has sent nothing for this long is no reason to keep a payload from another.
const LULL: Duration = Duration::from_secs(1);
/// A source that sends no piece for this long is taken not to have what was asked. It doubles each time, so that even
/// one that sends whole chunks over a thin link gets one through in the end.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);
/// A device whose link has just slowed still sends its longest pieces, and one takes 26 s on the thinnest link.
const DEVICE_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Link {
    pub window: Window,
    pub queue: Queue<Attempt>,
    pub requests: BTreeMap<RequestId, (Attempt, PayloadPart, Flight)>,
    /// The last request that went beyond the window.
    overtaker: RequestId,
    /// The last answer, or the request that ended a time with none outstanding.
    pub moved_at: Now,
    has_been_asked: bool,
    pub is_device: bool,
    patience: Duration,
    /// So many more `Missing`s are taken for answers that were lost with a lane, and are simply asked for again.
    losable: usize,
}

impl Link {
    pub fn new() -> Self {
        let (requests, overtaker, moved_at, has_been_asked) = Default::default();
        Self {
            window: Window::new(WINDOW_BYTES),
            queue: Queue::new(),
            requests,
            overtaker,
            moved_at,
            has_been_asked,
            is_device: false,
            patience: FIRST_PATIENCE,
            losable: 0,
        }
    }

    /// Whether the source would answer for this payload ahead of what fills the window. One at a time may do that.
    fn lets_overtake(&self, key: &PayloadKey) -> bool {
        !self.requests.contains_key(&self.overtaker)
            && self.requests.values().any(|(.., flight)| key.overtakes(flight.expected_bytes()))
    }
}

impl Fetcher {
    /// Notes that the source on `conn` is a device, whose answers may be longer on their way than a node's.
    pub fn note_device(&mut self, conn: ConnId) {
        let link = self.links.entry(conn).or_insert_with(Link::new);
        link.patience = link.patience.max(DEVICE_PATIENCE);
        link.is_device = true;
    }

    /// [`Fetcher::received`], from a source that may answer on another connection than it was asked on. `is_its` says
    /// whether a connection is one of that source's.
    pub fn received_from(&mut self, conn: ConnId, is_its: impl Fn(ConnId) -> bool, message: PayloadMessage, now: Now) {
        let (PayloadMessage::Part { request, .. }
        | PayloadMessage::Piece { request, .. }
        | PayloadMessage::Missing { request }) = message
        else {
            return;
        };
        let was_asked = |conn: &ConnId| self.links.get(conn).is_some_and(|link| link.requests.contains_key(&request));
        let known = [conn].into_iter().chain(self.lanes.get(&conn).copied()).find(was_asked);
        let Some(main) = known.or_else(|| self.links.keys().copied().find(was_asked).filter(|main| is_its(*main)))
        else {
            return;
        };
        if main != conn
            && self.lanes.insert(conn, main) != Some(main)
            && let Some(link) = self.links.get_mut(&main)
        {
            link.window.allow_requests(LANE_REQUESTS);
            link.losable = (link.losable + LANE_REQUESTS).min(4 * LANE_REQUESTS);
        }
        self.received(main, message, now);
    }

    /// Takes in a `Piece`, a `Part` or a `Missing`. Anything that was not asked for on this connection is dropped.
    pub fn received(&mut self, conn: ConnId, message: PayloadMessage, now: Now) {
        self.now = now;
        let (request, bytes) = match message {
            PayloadMessage::Part { request, bytes } => (request, Some(bytes)),
            PayloadMessage::Missing { request } => (request, None),
            PayloadMessage::Piece { request, bytes } if self.take_piece(conn, request, &bytes, now) => return,
            // No part is empty, so this ends the request as a wrong answer.
            PayloadMessage::Piece { request, .. } => (request, Some(Default::default())),
            PayloadMessage::Want { .. } | PayloadMessage::Packed { .. } => return,
        };
        let Some(link) = self.links.get_mut(&conn) else { return };
        let Some((attempt, part, flight)) = link.requests.remove(&request) else { return };
        link.moved_at = now;
        match bytes.as_ref().map(|_| flight.expected_bytes()) {
            Some(bytes) => link.window.answered(flight, bytes, now),
            None => link.window.lost(flight),
        }
        if self.unsynced.pacing.is_some() && !link.is_device {
            let is_thin = link.window.rate() * LONG_CHUNK.as_secs_f64() < CHUNK_BYTES as f64;
            link.window.allow_requests(if is_thin { 1 } else { 2 });
        }
        if let Some(pacing) = self.unsynced.pacing.as_mut().filter(|_| bytes.is_none()) {
            pacing.note_missing(request);
        }
        // A source that answers in order and passes over an earlier request only lacks room. That request goes on, and its
        // answer leads to the next.
        let was_lost = bytes.is_none() && link.losable > 0;
        link.losable -= usize::from(was_lost);
        let lacks_room =
            bytes.is_none() && !was_lost && link.requests.range(..request).any(|(_, (of, ..))| *of == attempt);
        self.ready.extend((!lacks_room).then_some(conn));
        let Some(fetch) = self.fetches.get_mut(&attempt) else { return };
        let Some(parts) = &mut fetch.parts else { return };
        let setback = match bytes.map(|bytes| parts.store(&self.files, &fetch.key, part, &bytes)) {
            Some(Ok(())) => {
                self.budget.note_left(attempt, fetch.key.len.saturating_sub(parts.stored_bytes()));
                self.unsynced.note_stored(attempt, part.bytes(&fetch.key));
                self.checked_bytes += part.bytes(&fetch.key);
                if part.chunk().is_some() && self.trouble.note_stored() {
                    self.ready.extend(self.links.keys());
                }
                self.checkpoint_if_due();
                self.note_progress(attempt, now);
                return self.advance(attempt, part.chunk().is_none());
            }
            Some(Err(Rejected::Again)) => {
                parts.put_back(part);
                return self.advance(attempt, false);
            }
            None if was_lost => {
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

    /// [`Fetcher::turn_to`], unless the payload is coming from a source that is known to be faster. One that has never
    /// been asked gets its chance.
    pub fn turn_to_if_faster(&mut self, key: &PayloadKey, source: ConnId, now: Now) {
        let present = self.fetch_of(key).and_then(|fetch| self.links.get(fetch.sources.front()?));
        let present = present.filter(|link| now < link.moved_at + LULL).map_or(0.0, |link| link.window.rate());
        let offered = self.links.get(&source).filter(|link| link.has_been_asked);
        if offered.is_none_or(|link| link.window.rate() >= present) {
            self.turn_to(key, source);
        }
    }

    /// Forgets a connection. Fetches left without a source keep their progress, and wait for [`Fetcher::want`].
    pub fn closed(&mut self, conn: ConnId) {
        self.lanes.remove(&conn);
        if let Some(pacing) = &mut self.unsynced.pacing {
            pacing.peers.remove(&conn);
        }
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

    /// Makes the next request from a link's queue, and says whether there was room for one.
    pub(super) fn ask(&mut self, conn: ConnId, now: Now) -> bool {
        while let Some(link) = self.links.get_mut(&conn)
            && !self.is_held
            && self.unsynced.has_room()
            && self.trouble.may_ask(link.requests.len())
            && let Some(attempt) = link.queue.first()
        {
            let Some(fetch) = self.fetches.get_mut(&attempt).filter(|fetch| fetch.queued_on == Some(conn)) else {
                link.queue.end_turn();
                continue;
            };
            let (has_room, has_next) = (link.window.has_room(), fetch.parts.as_ref().and_then(Parts::next).is_some());
            let may_ask = has_next && !fetch.paused && !fetch.cancelled && fetch.sources.front() == Some(&conn);
            if may_ask && !has_room && !link.lets_overtake(&fetch.key) {
                return false;
            }
            if may_ask && let Err(short_by) = self.budget.admit(&self.files, attempt, fetch) {
                fetch.queued_on = None;
                link.queue.end_turn();
                self.remains.want_room(short_by);
                self.set_back(attempt, Setback::NoRoom, now);
                continue;
            }
            let Some(part) = fetch.parts.as_mut().filter(|_| may_ask).and_then(Parts::take_next) else {
                fetch.queued_on = None;
                link.queue.end_turn();
                continue;
            };
            fetch.asked += 1;
            if fetch.asked % TURN_CHUNKS == 0 && (!fetch.urgent || self.unsynced.pacing.is_some()) {
                link.queue.pass_turn(true);
            }
            if link.requests.is_empty() {
                link.moved_at = now;
                self.watch_at.get_or_insert(now + FIRST_PATIENCE);
            }
            self.serial += 1;
            link.has_been_asked = true;
            link.overtaker = if has_room { link.overtaker } else { self.serial };
            let flight = link.window.sent(part.bytes(&fetch.key), now);
            link.requests.insert(self.serial, (attempt, part, flight));
            let message = PayloadMessage::Want { request: self.serial, key: fetch.key.clone(), part };
            self.outputs.push_back(Output::Send { conn, message });
            if let Some(pacing) = &mut self.unsynced.pacing {
                pacing.note_asked(self.serial, part.bytes(&fetch.key), now);
            }
            return true;
        }
        false
    }

    pub(super) fn give_up_on_silent_links(&mut self, now: Now) {
        let mut unanswered = Vec::new();
        for (conn, link) in self.links.iter_mut().filter(|(_, link)| !link.requests.is_empty()) {
            if now >= link.moved_at + link.patience {
                link.patience *= 2;
                unanswered.extend(link.requests.keys().map(|request| (*conn, *request)));
            }
        }
        for (conn, request) in unanswered {
            self.received(conn, PayloadMessage::Missing { request }, now);
        }
        let waiting = self.links.values().filter(|link| !link.requests.is_empty());
        self.watch_at = waiting
            .map(|link| link.moved_at + link.patience.min(now.saturating_sub(link.moved_at) + FIRST_PATIENCE))
            .min();
    }
}
