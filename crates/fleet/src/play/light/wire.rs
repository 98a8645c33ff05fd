//! One connection of a light device, paced by the product's own [`Path`]: its credit, its marks and its heartbeats.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use instep_net::{Link, LinkEvent};
use instep_wire::limits::HEARTBEAT;
use instep_wire::{Awaited, ConnId, Estimator, Fragments, Now, Path, ToDevice, ToNode, encode};
use tokio::time::Instant;

use super::connections::{Closed, lock};
use super::gauge::Gauge;

/// What a real device that keeps up has room for.
const ROOM_BYTES: isize = 2 << 20;

pub struct Wire {
    link: Arc<Mutex<Link>>,
    conn: ConnId,
    gauge: Arc<Mutex<Gauge>>,
    is_to_box: bool,
    path: Path,
    fragments: Fragments,
    dialled: Instant,
    /// When bytes last came. `None` until it is up.
    heard: Option<Instant>,
    spoke: Instant,
    /// What waits for it to be up.
    early: Vec<Bytes>,
}

impl Wire {
    pub fn new(link: Link, gauge: Arc<Mutex<Gauge>>, is_to_box: bool) -> Self {
        let (path, fragments, now) = (Path::default(), Fragments::default(), Instant::now());
        let (link, conn) = (Arc::new(Mutex::new(link)), ConnId(rand::random()));
        Self { link, conn, gauge, is_to_box, path, fragments, dialled: now, heard: None, spoke: now, early: Vec::new() }
    }

    pub fn heard_at(&self) -> Option<Instant> {
        self.heard
    }

    /// When it last gave a sign of life: bytes, or else the beginning of its dial.
    pub fn alive_at(&self) -> Instant {
        self.heard.unwrap_or(self.dialled)
    }

    /// Until when the other end has a reason to send nothing, since the device yields.
    pub fn silent_until(&self) -> Instant {
        lock(&self.gauge).instant_of(self.path.silent_since())
    }

    fn measure<T>(&mut self, work: impl FnOnce(&mut Path, &mut Estimator, Now) -> T) -> T {
        let mut gauge = lock(&self.gauge);
        let (estimator, now) = gauge.estimator(self.is_to_box);
        work(&mut self.path, estimator, now)
    }

    /// The size of the next piece of a payload if it may go now, after a `pause` since the last.
    pub fn take_room_for_piece(&mut self, pause: Duration) -> Option<usize> {
        self.measure(|path, link, _| {
            path.follow_turns(link);
            let may_go = path.has_room_for_bulk(link) || pause >= path.longest_upload_pause(link);
            may_go.then(|| path.piece_bytes(link)).inspect(|bytes| link.turns.note_sent(*bytes))
        })
    }

    pub fn is_yielding(&mut self) -> bool {
        self.measure(|path, _, now| path.is_yielding(now))
    }

    fn put(&mut self, frame: Bytes) {
        self.spoke = Instant::now();
        lock(&self.link).send(frame);
    }

    fn mark_if(&mut self, is_due: impl FnOnce(&mut Path, &mut Estimator, Now) -> bool) {
        if self.measure(is_due) {
            self.put(encode(&ToNode::Mark));
        }
    }

    pub fn send(&mut self, message: &ToNode) {
        match message {
            ToNode::Mark if self.heard.is_none() => {}
            ToNode::Mark => {
                self.measure(|path, _, now| path.call(now));
                self.put(encode(message));
            }
            _ if self.heard.is_none() => self.early.push(encode(message)),
            _ => self.send_frame(encode(message)),
        }
    }

    fn send_frame(&mut self, frame: Bytes) {
        let bytes = frame.len();
        self.mark_if(|path, _, now| path.probe(false, now));
        self.put(frame);
        self.mark_if(|path, link, now| path.note_sent(link, bytes, now));
    }

    fn renew_credit(&mut self) {
        self.measure(|path, link, now| link.review([&*path].into_iter(), now));
        while let Some(message) = self.measure(|path, link, now| path.poll(link, ROOM_BYTES, now)) {
            self.put(encode(&message));
        }
    }

    /// Takes in an event of its link, and gives the message in that.
    pub fn hear(&mut self, event: LinkEvent) -> Result<Option<ToDevice>, Closed> {
        let mut message = None;
        match event {
            LinkEvent::Connected(_) => {
                let took = self.dialled.elapsed();
                self.measure(|path, link, _| *path = Path::new(link, took));
                self.mark_if(|path, _, now| path.probe(true, now));
                if self.is_to_box {
                    let mut gauge = lock(&self.gauge);
                    gauge.referee = Some((self.conn, Arc::downgrade(&self.link)));
                    gauge.turn_news.notify_one();
                }
            }
            LinkEvent::Arriving(bytes) => self.measure(|path, link, now| path.note_arrival(link, bytes, false, now)),
            LinkEvent::Frame(frame) => {
                self.measure(|path, link, now| path.note_arrival(link, frame.len(), true, now));
                if !frame.is_empty() {
                    message = self.fragments.read(&frame).map_err(|_| Closed)?.map(|(message, _)| message);
                }
            }
            LinkEvent::Hello(_) | LinkEvent::Flushed(_) => return Ok(None),
            LinkEvent::Closed(_) => return Err(Closed),
        }
        self.heard = Some(Instant::now());
        match &message {
            Some(ToDevice::Echo { at_us }) => self.measure(|path, link, now| path.note_echo(link, *at_us, now)),
            Some(ToDevice::Turn) => {
                let mut gauge = lock(&self.gauge);
                gauge.estimator(false).0.turns.note_given(self.conn);
                gauge.turn_news.notify_one();
            }
            Some(ToDevice::Sounding(_)) => self.measure(|_, link, now| link.sounded(now)),
            Some(message) => self.path.note_message(message),
            None => {}
        }
        self.renew_credit();
        std::mem::take(&mut self.early).into_iter().for_each(|frame| self.send_frame(frame));
        Ok(message)
    }

    /// When [`Wire::tend`] is next due.
    pub fn due_at(&self) -> Instant {
        let probe_at = self.path.next_wake().map(|at| lock(&self.gauge).instant_of(at));
        probe_at.into_iter().fold(self.spoke + HEARTBEAT, Ord::min)
    }

    /// Sends what time calls for, and gives up on a silent peer.
    pub fn tend(&mut self) -> Result<(), Closed> {
        if self.heard.is_none() {
            self.spoke = Instant::now();
            return Ok(());
        }
        self.mark_if(|path, link, now| path.probe(link.queue().is_zero(), now));
        self.renew_credit();
        if self.spoke.elapsed() >= HEARTBEAT {
            self.put(Bytes::new());
        }
        if self.alive_at().elapsed() > self.measure(|_, link, _| link.patience(Awaited::AnyByte)) {
            Err(Closed)
        } else {
            Ok(())
        }
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        if let Some(silent_for) = self.heard.map(|at| at.elapsed()) {
            self.measure(|path, link, now| path.note_end(link, now.saturating_sub(silent_for)));
        }
    }
}
