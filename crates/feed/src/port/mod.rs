//! A connection's port: all that the feed does for a device on the thread that owns its socket.
//!
//! The port takes the device's credit, keeps its heartbeat, and decides which frame leaves next. Verdicts and echoes go
//! first, and need no credit. Then come the pieces of the rings in which the device has seats, and last the frames that the
//! serving thread has made for it alone. So a device in step needs no other thread, until its port [calls](Port::calls).

mod beats;
mod hush;
mod known;
mod load;
mod proofs;
mod seat;
mod slot;
#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use beats::Beats;
use hush::Hush;
use instep_wire::{
    Channel, Fragmenter, Frame, Now, PayloadMessage, ToDevice, ToNode,
    limits::{DEVICE_SILENCE, FRAME_BYTES, HEARTBEAT, HUSHED_BEAT, HUSHED_HEARTBEAT},
};
pub use known::KnownKeys;
pub use load::Load;
pub(crate) use proofs::Proofs;
pub(crate) use seat::{Pass, Seat};
pub(crate) use slot::{Audience, Lead, Piece, Slot, beat_digest};

/// A device that lets this many bytes of verdicts and the like pile up is disconnected.
const MOST_QUEUED_BYTES: usize = 32 << 20;
/// Any key may connect. So once the ports that are not known to be members' hold this much together, each may keep only a little.
const STRANGERS_BYTES: usize = 64 << 20;
const STRANGER_BYTES: usize = 16 << 10;
/// What a queued frame takes besides its bytes.
const FRAME_OVERHEAD_BYTES: usize = 128;
/// A device that asks for shorter or longer frames gets these.
const LEAST_FRAME_BYTES: usize = 1 << 10;
const MOST_FRAME_BYTES: usize = FRAME_BYTES / 4;
/// A link that asks for frames shorter than a TLS record would take too long over a full one.
pub(crate) const THIN_FRAME_BYTES: usize = 16 << 10;
/// A verdict waits for the write before it, so no further frame joins one of this length.
const WRITE_BYTES: usize = 48 << 10;
/// A frame goes in fragments if it is longer than this many of those that the device has asked for. A cut loses all of one
/// that does not.
const WHOLE_FRAMES: usize = 2;
/// The sockets' threads write in the order of arrival, so only the scheduler can put live frames first. It therefore makes no
/// others while this many bytes of them wait for those threads alone, and goes on at half of it.
const UNWRITTEN_BYTES: usize = 8 << 20;
/// A ring's beat may come this much after a heartbeat would, and then stands in for it.
const BEAT_SLACK: Duration = Duration::from_millis(100);
/// The feed shows this often that the node is at work. Without that there are no heartbeats, so devices leave a node that hangs.
pub(crate) const PULSE: Duration = Duration::from_millis(250);
/// After a silence this long, the first bytes may be as old as its start: it may have been the node that stood still.
const GAP: Duration = Duration::from_secs(3);
/// A device that is silent for this long has most likely left. It is sent no more of its streams until it is heard, since they would
/// take the room of those that stay.
const ABSENCE: Duration = HEARTBEAT.saturating_mul(4);
/// How soon a heartbeat that was held back is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// What a feed's ports have in common. It opens them.
#[derive(Debug)]
pub struct Ports {
    /// How much may be on its way to one socket.
    window_bytes: usize,
    /// The frames of members' ports that their sockets have not taken.
    held_bytes: AtomicUsize,
    /// What all other ports hold, which must not hold up members.
    strangers_bytes: AtomicUsize,
    /// What counts towards [`UNWRITTEN_BYTES`], and whether the feed is to be called when that has gone down.
    unwritten_bytes: AtomicUsize,
    awaits_writers: AtomicBool,
    pulse_at_ms: AtomicU64,
    known: KnownKeys,
}

impl Ports {
    pub(crate) fn new(window_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            window_bytes,
            held_bytes: AtomicUsize::new(0),
            strangers_bytes: AtomicUsize::new(0),
            unwritten_bytes: AtomicUsize::new(0),
            awaits_writers: AtomicBool::new(false),
            pulse_at_ms: AtomicU64::new(0),
            known: KnownKeys::default(),
        })
    }

    /// A port for a new connection. Give it to [`crate::Feed::open`].
    pub fn open(self: &Arc<Self>, now: Now) -> Arc<Port> {
        let flow = Flow { credit_bytes: u64::MAX, frame_bytes: MOST_FRAME_BYTES, ..Flow::default() };
        let state = State { flow, opened_at: now, heard_at: now, sent_at: now, ..State::default() };
        Arc::new(Port { all: self.clone(), state: Mutex::new(state) })
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// Whether only live frames are to be made. If so, some port calls when that has changed, or else a flush finds out.
    pub(crate) fn are_writers_behind(&self) -> bool {
        let is_behind = self.unwritten_bytes.load(Relaxed) >= UNWRITTEN_BYTES;
        if is_behind {
            self.awaits_writers.store(true, Relaxed);
        }
        is_behind
    }

    /// Says once that the feed need no longer wait for the sockets' threads.
    fn take_writers_call(&self) -> bool {
        self.awaits_writers.load(Relaxed)
            && self.unwritten_bytes.load(Relaxed) < UNWRITTEN_BYTES / 2
            && self.awaits_writers.swap(false, Relaxed)
    }

    fn sum_for(&self, state: &State) -> &AtomicUsize {
        if state.is_member { &self.held_bytes } else { &self.strangers_bytes }
    }

    pub(crate) fn pulse(&self, now: Now) {
        self.pulse_at_ms.store(now.as_millis() as u64, Relaxed);
    }

    pub(crate) fn pulse_at(&self) -> Now {
        Now::from_millis(self.pulse_at_ms.load(Relaxed))
    }
}

/// One connection's end of the feed, which the serving thread shares with the socket's.
///
/// After any input, and at [`Port::next_wake`], the driver writes what it can [take](Port::take), and then asks whether the
/// port [calls](Port::calls). It does the same when the feed says that the port is [ready](crate::Output::Ready).
#[derive(Debug)]
pub struct Port {
    all: Arc<Ports>,
    state: Mutex<State>,
}

/// What the device has allowed, and how much of that is used.
#[derive(Debug, Default)]
struct Flow {
    /// The bytes of all frames so far, and how far the device lets them go with streams and answers.
    sent_bytes: u64,
    credit_bytes: u64,
    /// The longest frame that the device's link takes in good time.
    frame_bytes: usize,
    /// Bytes that the driver has taken, and the socket has not.
    unflushed_bytes: usize,
    /// As of the last write.
    is_absent: bool,
}

impl Flow {
    fn may_send(&self, window_bytes: usize) -> bool {
        self.sent_bytes < self.credit_bytes && self.unflushed_bytes < window_bytes && !self.is_absent
    }

    fn count(&mut self, bytes: usize) {
        self.sent_bytes += bytes as u64;
        self.unflushed_bytes += bytes;
    }
}

#[derive(Debug, Default)]
struct State {
    flow: Flow,
    seats: Vec<Seat>,
    /// Frames that belong to no stream.
    urgent: VecDeque<Frame>,
    /// When the marks came that have no echo yet. Like a heartbeat, an echo says that the node is at work.
    marks: VecDeque<Now>,
    hush: Option<Hush>,
    beats: Beats,
    /// All others, in order, and how many have been begun before them.
    queued: VecDeque<Frame>,
    begun: u64,
    /// What is left of a frame that is going out in fragments.
    unfinished: Fragmenter,
    /// The size of those three, and how much of that the feed has not been told of.
    queued_bytes: usize,
    new_bytes: usize,
    /// Whether the device has been told anything that only a member is.
    is_member: bool,
    /// Its part of the sum over all such ports.
    counted_bytes: usize,
    /// At most this many of the queued bytes are of catch-ups and answers, and so many of those count as unwritten.
    bulk_bytes: usize,
    unwritten_bytes: usize,
    opened_at: Now,
    heard_at: Now,
    /// Whether it had the connection hushed then.
    was_hushed: bool,
    /// The last silence of a [`GAP`] or more.
    gap: Option<std::ops::Range<Now>>,
    sent_at: Now,
    /// The feed has found no room, and waits to be called when there is.
    awaits_room: bool,
    /// A call is on its way to the feed.
    has_called: bool,
    is_closed: bool,
}

/// How a port stands, for the feed.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Gauge {
    /// Whether to make more frames. If not, the port calls when that has changed.
    pub has_room: bool,
    /// Whether a turn of a catch-up may go on all the same.
    pub has_depth: bool,
    pub frame_bytes: usize,
    /// What has been queued since the last reading. The driver has to be told of it.
    pub new_bytes: usize,
}

/// Why a port has called, unless it only has room again.
#[derive(Debug)]
pub(crate) enum Call {
    Close(&'static str),
    /// These sessions cannot go on in their rings.
    Unseat(Vec<Channel>),
}

impl Port {
    /// The keys that the feed has let in, on any port.
    pub fn known_keys(&self) -> &KnownKeys {
        &self.all.known
    }

    /// Some bytes have come from the device. Says whether the connection is still the feed's: it may have turned out to be
    /// a node's.
    pub fn heard(&self, now: Now) -> bool {
        let mut state = self.lock();
        if now >= state.heard_at + GAP {
            state.gap = Some(state.heard_at..now);
        }
        state.heard_at = now;
        state.was_hushed = false;
        !state.is_closed
    }

    /// The last time at which the device is known to have been there.
    pub(crate) fn seen_at(&self) -> Now {
        let state = self.lock();
        state.gap.as_ref().filter(|gap| state.heard_at < gap.end + HEARTBEAT).map_or(state.heard_at, |gap| gap.start)
    }

    /// The seat on this channel has been given all that was saved by then.
    pub(crate) fn in_step_at(&self, channel: Channel) -> Option<Now> {
        self.lock().seats.iter().find(|seat| seat.pass.channel == channel)?.in_step_at
    }

    /// Takes a device's message, or gives it back for [`crate::Feed::received`].
    pub fn received(&self, message: Box<ToNode>, now: Now) -> Option<Box<ToNode>> {
        match *message {
            ToNode::Credit { until, frame_bytes } => {
                let flow = &mut self.lock().flow;
                flow.credit_bytes = until;
                flow.frame_bytes = (frame_bytes as usize).clamp(LEAST_FRAME_BYTES, MOST_FRAME_BYTES);
            }
            ToNode::Mark => self.lock().marks.push_back(now),
            ToNode::Hush(is_hushed) => self.lock().hush = is_hushed.then(Hush::default),
            ToNode::Begun(ref beginnings) => self.lock().unfinished.note_begun(beginnings),
            _ => return Some(message),
        }
        None
    }

    /// The frames for the next write, if there are any. Report them to [`Port::flushed`].
    pub fn take(&self, now: Now) -> Option<Load> {
        let (state, window_bytes, mut load) = (&mut *self.lock(), self.all.window_bytes, Load::default());
        state.was_hushed |= state.hush.is_some();
        let pause = if state.was_hushed { HUSHED_HEARTBEAT } else { Duration::ZERO };
        state.flow.is_absent = now >= state.heard_at + pause + ABSENCE;
        while state.flow.unflushed_bytes < 4 * window_bytes
            && let Some(frame) = state.urgent.pop_front()
        {
            state.queued_bytes -= frame.len();
            state.send(frame, &mut load);
        }
        // A feed without connections has no pulse.
        let is_at_work = now < self.all.pulse_at().max(state.opened_at) + 2 * PULSE;
        while is_at_work
            && state.flow.unflushed_bytes < 4 * window_bytes
            && let Some(at) = state.marks.pop_front()
        {
            state.send(Frame::of(&ToDevice::Echo { at_us: at.as_micros() as u64 }), &mut load);
        }
        // A write is one TLS record or more, and a record is of no use until all of it has come.
        let is_thin = state.flow.frame_bytes < THIN_FRAME_BYTES;
        let thin_bytes = if is_thin { state.flow.frame_bytes / 4 } else { usize::MAX };
        let mut seat = 0;
        while load.bytes() < thin_bytes.min(WRITE_BYTES) && state.urgent.is_empty() && state.flow.may_send(window_bytes)
        {
            if let Some(next) = state.seats.get_mut(seat).filter(|_| state.unfinished.bytes_left() == 0) {
                match next.take(state.begun, state.flow.frame_bytes, &mut load, now) {
                    Some(_) if load.last_frame().is_some_and(|frame| state.beats.takes(frame, now)) => {
                        load.drop_last_frame()
                    }
                    Some(bytes) => {
                        if load.last_frame().is_none() {
                            state.beats.stir(next.pass.channel);
                        }
                        state.flow.count(bytes);
                    }
                    None => seat += 1,
                }
            } else if state.unfinished.bytes_left() > 0 || !state.queued.is_empty() {
                if let Some(frame) = state.next_frame(now) {
                    state.send(frame, &mut load);
                }
                // A seat may have been waiting for that frame.
                seat = 0;
            } else {
                break;
            }
        }
        if state.flow.may_send(window_bytes)
            && let Some(beats) = state.beats.next(state.hush.is_some(), now)
        {
            state.send(Frame::of(&beats), &mut load);
        }
        state.hush.take_if(|_| Hush::is_broken_by(&load));
        // A joint beat relies on all others having been sent.
        if let Some(hush) = state.hush.as_mut().filter(|_| !state.beats.are_joined()) {
            let dropped = load.retain(|frame| hush.lets_through(frame, now));
            state.flow.sent_bytes -= dropped as u64;
            state.flow.unflushed_bytes -= dropped;
        }
        let is_idle = load.is_empty() && state.flow.unflushed_bytes == 0 && !state.is_closed;
        if is_idle && now >= state.heartbeat_at() && is_at_work {
            load.add_frame(Frame::default());
        }
        (!load.is_empty()).then(|| {
            state.sent_at = now;
            load
        })
    }

    /// The socket has taken so many `bytes` of frames.
    pub fn flushed(&self, bytes: usize) {
        let flow = &mut self.lock().flow;
        flow.unflushed_bytes = flow.unflushed_bytes.saturating_sub(bytes);
    }

    /// Whether to pass the connection to [`crate::Feed::called`]. It says so once for each such call.
    pub fn calls(&self, now: Now) -> bool {
        let state = &mut *self.lock();
        self.recount(state);
        let calls = !state.has_called
            && !state.is_closed
            && (state.awaits_room && state.has_room(self.all.window_bytes)
                || self.all.take_writers_call()
                || state.complaint(&self.all, now).is_some()
                || state.stranded(self.all.window_bytes, now).next().is_some());
        state.has_called |= calls;
        calls
    }

    /// The size of the frames that wait in it, without those of rings.
    pub fn queued_bytes(&self) -> usize {
        self.lock().queued_bytes
    }

    /// When to look at it again if nothing happens, unless it is closed. That time only ever moves on.
    pub fn next_wake(&self, now: Now) -> Option<Now> {
        let state = self.lock();
        // A hush may end at any time, and the timer is not set back for that.
        let wake = state.heartbeat_at().min(state.heard_at + DEVICE_SILENCE).min(now + HEARTBEAT + BEAT_SLACK);
        (!state.is_closed).then_some(if wake > now { wake } else { now + RETRY })
    }

    /// Queues a message behind all streams' frames so far, or ahead of them if it belongs to none.
    pub(crate) fn push(&self, message: &ToDevice) {
        // A verdict must not overtake the map that explains it, since a command hangs up once it has its verdicts.
        // A device with a full disk gives no more credit, and still has to learn that it is revoked.
        let is_urgent = matches!(
            message,
            ToDevice::Verdicts { .. }
                | ToDevice::Wait { .. }
                | ToDevice::Located { .. }
                | ToDevice::LookedUp { .. }
                | ToDevice::Answer { .. }
                | ToDevice::Gated { .. }
                | ToDevice::Turn
                | ToDevice::Sounding(_)
                | ToDevice::Ended { why: instep_wire::End::NotAMember | instep_wire::End::Deleted(_), .. }
                | ToDevice::Map(_)
                | ToDevice::Payload(PayloadMessage::Want { .. })
        );
        self.push_frame(Frame::of(message), is_urgent);
    }

    /// Queues a frame that a turn has made for a session. Nothing that its ring publishes later overtakes it, since a device
    /// drops an answer that is older than its heads.
    pub(crate) fn push_made(&self, channel: Channel, frame: Frame, is_bulk: bool) {
        let state = &mut *self.lock();
        state.bulk_bytes += if is_bulk { frame.len() } else { 0 };
        self.queue(state, frame, false);
        let frames = state.begun + state.queued.len() as u64;
        for seat in state.seats.iter_mut().filter(|seat| seat.pass.channel == channel) {
            seat.wait_for(frames);
        }
    }

    fn push_frame(&self, frame: Frame, is_urgent: bool) {
        self.queue(&mut self.lock(), frame, is_urgent);
    }

    fn queue(&self, state: &mut State, frame: Frame, is_urgent: bool) {
        if !state.is_closed {
            state.queued_bytes += frame.len();
            state.new_bytes += frame.len();
            if is_urgent { &mut state.urgent } else { &mut state.queued }.push_back(frame);
            self.recount(state);
        }
    }

    pub(crate) fn note_member(&self) {
        let state = &mut *self.lock();
        if !std::mem::replace(&mut state.is_member, true) {
            self.all.strangers_bytes.fetch_sub(std::mem::take(&mut state.counted_bytes), Relaxed);
            self.recount(state);
        }
    }

    pub(crate) fn gauge(&self, depth_bytes: usize) -> Gauge {
        let state = &mut *self.lock();
        let has_room = state.has_room(self.all.window_bytes);
        state.awaits_room = !has_room;
        Gauge {
            has_room,
            has_depth: state.has_room(depth_bytes),
            frame_bytes: state.flow.frame_bytes,
            new_bytes: std::mem::take(&mut state.new_bytes),
        }
    }

    pub(crate) fn answer(&self, now: Now) -> Call {
        let state = &mut *self.lock();
        state.has_called = false;
        state
            .complaint(&self.all, now)
            .map_or_else(|| Call::Unseat(state.stranded(self.all.window_bytes, now).collect()), Call::Close)
    }

    /// Lets a session follow a ring from the slot after `last`, once its frames so far have gone.
    pub(crate) fn seat(&self, pass: Pass, last: Arc<Slot>) {
        let state = &mut *self.lock();
        assert!(state.seats.iter().all(|seat| seat.pass.channel != pass.channel), "a session has one seat");
        state.seats.push(Seat::new(pass, last, state.begun + state.queued.len() as u64));
    }

    /// Takes a session's seat away. All that the seat has been given leaves before any frame that is queued after this.
    pub(crate) fn unseat(&self, channel: Channel) -> Option<Seat> {
        let seats = &mut self.lock().seats;
        Some(seats.swap_remove(seats.iter().position(|seat| seat.pass.channel == channel)?))
    }

    /// Drops all that waits. Nothing is sent after this.
    pub(crate) fn close(&self) {
        let closed = std::mem::replace(&mut *self.lock(), State { is_closed: true, ..State::default() });
        self.all.sum_for(&closed).fetch_sub(closed.counted_bytes, Relaxed);
        self.all.unwritten_bytes.fetch_sub(closed.unwritten_bytes, Relaxed);
    }

    /// Brings its part of the sum over all ports up to date. A write that the socket takes at once never shows there.
    fn recount(&self, state: &mut State) {
        let overhead_bytes = if state.is_member { 0 } else { state.overhead_bytes() };
        let bytes = state.queued_bytes + state.flow.unflushed_bytes + overhead_bytes;
        if bytes != state.counted_bytes {
            self.all.sum_for(state).fetch_add(bytes.wrapping_sub(state.counted_bytes), Relaxed);
            state.counted_bytes = bytes;
        }
        state.bulk_bytes = state.bulk_bytes.min(state.queued_bytes);
        let awaits_link = state.flow.unflushed_bytes > 0 || !state.flow.may_send(self.all.window_bytes);
        let bytes = if awaits_link { 0 } else { state.bulk_bytes };
        if bytes != state.unwritten_bytes {
            self.all.unwritten_bytes.fetch_add(bytes.wrapping_sub(state.unwritten_bytes), Relaxed);
            state.unwritten_bytes = bytes;
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn send(&mut self, frame: Frame, load: &mut Load) {
        self.flow.count(frame.len());
        load.add_frame(frame);
    }

    /// The next of the queued frames, or of the fragments of one, unless a joint beat stands for it.
    fn next_frame(&mut self, now: Now) -> Option<Frame> {
        let mut bytes = self.unfinished.bytes_left();
        if bytes == 0 {
            let frame = self.queued.pop_front()?;
            self.begun += 1;
            let is_joined = self.beats.takes(&frame, now);
            if frame.len() <= WHOLE_FRAMES * self.flow.frame_bytes {
                self.queued_bytes -= frame.len();
                return Some(frame).filter(|_| !is_joined);
            }
            bytes = frame.len();
            self.unfinished.begin(frame);
        }
        let fragment = self.unfinished.next(self.flow.frame_bytes);
        self.queued_bytes -= bytes - self.unfinished.bytes_left();
        Some(Frame::of(&fragment))
    }

    fn has_room(&self, window_bytes: usize) -> bool {
        let Flow { sent_bytes, credit_bytes, unflushed_bytes, .. } = self.flow;
        self.queued_bytes + unflushed_bytes < window_bytes && sent_bytes + (self.queued_bytes as u64) < credit_bytes
    }

    fn heartbeat_at(&self) -> Now {
        let pause = if self.hush.is_some() { HUSHED_BEAT } else { HEARTBEAT };
        self.sent_at + pause + if self.seats.is_empty() && self.hush.is_none() { Duration::ZERO } else { BEAT_SLACK }
    }

    fn overhead_bytes(&self) -> usize {
        (self.urgent.len() + self.queued.len()) * FRAME_OVERHEAD_BYTES + self.marks.len() * size_of::<Now>()
    }

    fn is_deaf(&self, all: &Ports) -> bool {
        let bytes = self.queued_bytes + self.overhead_bytes();
        if !self.is_member {
            return bytes > STRANGER_BYTES && all.strangers_bytes.load(Relaxed) > STRANGERS_BYTES;
        }
        // One tree's heads can be longer than any limit. Such a message is made only while the link has room.
        let excess = |frame: &Frame| frame.len().saturating_sub(MOST_FRAME_BYTES);
        let long_bytes = || self.unfinished.bytes_left() + self.queued.iter().map(excess).sum::<usize>();
        bytes > MOST_QUEUED_BYTES && bytes - long_bytes() > MOST_QUEUED_BYTES
    }

    fn complaint(&self, all: &Ports, now: Now) -> Option<&'static str> {
        let is_silent = now >= self.heard_at + DEVICE_SILENCE;
        is_silent.then_some("the device is silent").or(self.is_deaf(all).then_some("the device does not read"))
    }

    /// The sessions that their cursors would serve better than their rings.
    fn stranded(&self, window_bytes: usize, now: Now) -> impl Iterator<Item = Channel> {
        let is_blocked = self.flow.unflushed_bytes > 0 || !self.flow.may_send(window_bytes);
        let is_stranded = move |seat: &&Seat| seat.is_refused || is_blocked && seat.is_late(now);
        self.seats.iter().filter(is_stranded).map(|seat| seat.pass.channel)
    }
}
