//! One connection's use of its link: what may be sent on it, what its node may send, and the marks that measure both.

use std::time::Duration;

use super::{
    Estimator, LONG_ROUND_TRIP,
    downlink::Credit,
    idleness::Idleness,
    queues::{Queues, Reading},
    uplink::{HANDSHAKE_TIME, LEAST_FRAME_BYTES, Mark, Outflow, Purpose},
    yielding::{Sample, Target, Yielding},
};
use crate::{Channel, NodeClock, Now, PayloadMessage, ToDevice, ToNode, limits::ARRIVING_EVERY};

/// On the way down, each beat brings a burst for all devices that are in step, which must not pass for a standing queue.
const TARGET_UP: Target = Target { queue_s: 0.08, standing: Duration::from_millis(200) };
const TARGET_DOWN: Target = Target { queue_s: 0.1, standing: Duration::from_millis(400) };
/// A round of the feed is bulk once it has taken this long, and so is the one after it.
const LONG_ROUND: Duration = Duration::from_secs(2);
/// Yielding makes no frame shorter than this. Headers and marks add a twentieth on the way up, and on the way down a
/// shorter one would have the node take the link for a thin one.
const YIELDING_FRAME_BYTES_UP: usize = 4 << 10;
const YIELDING_FRAME_BYTES_DOWN: usize = 16 << 10;
/// Round trips that differ by this, or are longer than the link's base by this, show that others may be using the link.
const STIR: Duration = Duration::from_millis(15);
/// Bulk then begins with this many frames, since nothing that is in a socket can be taken back. It stays at that until the
/// queue has been seen empty, or for this long.
const FIRST_FRAMES: usize = 2;
const PROBATION: Duration = Duration::from_secs(2);
/// The base that is expected of a link that has not been used yet.
const SHORT_ROUND_TRIP: Duration = Duration::from_millis(40);
/// A device that has the way down to itself, or gets twice this rate, lets this much more wait for when its node pauses.
const BROAD_BYTES_PER_S: f64 = 1e6;
const LEEWAY_S: f64 = 1.1;
/// It no longer has once bulk comes at less than this share of its best pace.
const ALONE_SHARE: f64 = 0.6;
/// Below this rate, one frame is as long as the queue should be, and uploads do not yield.
const NARROW_BYTES_PER_S: f64 = 32e3;
/// An upload counts as bulk once this much has gone without a lull.
const BULK_BYTES: u64 = 32 << 10;
/// An upload gets a frame at least this often, however many offers there are.
const UPLOAD_PAUSE: Duration = Duration::from_secs(2);
/// A stream that a `sync` waits for at a site's gate bears a queue so much longer, so that the others give way. It never rests.
const AWAITED_LEEWAY_S: f64 = 0.15;
/// Its node says so each second.
const AWAITED_FOR: Duration = Duration::from_secs(3);
/// A mark times the way down no more often than this.
const SAMPLE_EVERY: Duration = Duration::from_millis(40);

/// Whether the least round trip that a connection has seen can be taken for that of an empty link.
#[derive(Debug, Clone, Copy, Default)]
enum Trust {
    #[default]
    Unechoed,
    Probation {
        until: Now,
    },
    Sure,
}

/// A round of the feed that may be long.
#[derive(Debug, Clone, Copy)]
struct Round {
    channel: Channel,
    began_at: Now,
    /// Whether it is the first, or follows a long one.
    is_behind: bool,
}

/// Whether a node is sending more than the news.
#[derive(Debug, Default)]
struct Bulk {
    round: Option<Round>,
    arrived_at: Now,
    /// Whether it has had to take turns with a site's other devices. The gate lets in more until they no longer keep up, so all
    /// its feed yields, or the first sign of that would be a full queue.
    is_at_gate: bool,
    /// Until when it counts as having its site's turn for a `sync`.
    awaited_until: Now,
    /// The length of the last frame.
    last_bytes: usize,
    /// How much has come since the last beat, and between the two before.
    recent_bytes: [usize; 2],
    /// Whether any has come since the last mark left.
    is_unsampled: bool,
    /// The rate at which it has lately come, and when that was measured.
    pace: (f64, Now),
    best_pace: f64,
    /// The longest frame since the last echo that has come all at once, and whether the next is coming bit by bit.
    whole_bytes: usize,
    is_midway: bool,
}

impl Bulk {
    /// How much longer than the target the queue may be, now that bulk has come at this `pace`.
    fn leeway_s(&mut self, pace: f64, has_yielded: bool, now: Now) -> f64 {
        let (before, at) = self.pace;
        let pace = pace.max(before / (1.0 + now.saturating_sub(at).as_secs_f64()));
        self.pace = (pace, now);
        self.best_pace = self.best_pace.max(pace);
        let is_alone = !has_yielded && pace >= ALONE_SHARE * self.best_pace;
        LEEWAY_S * if is_alone { 1.0 } else { (pace / BROAD_BYTES_PER_S - 1.0).clamp(0.0, 1.0) }
    }
}

/// One connection's way to its node and back.
///
/// Tell it of all that is sent and that arrives. After that, and at [`Path::next_wake`], send what [`Path::poll`] gives.
#[derive(Debug, Default)]
pub struct Path {
    outflow: Outflow,
    credit: Credit,
    queues: Queues,
    trust: Trust,
    /// A longer round trip than this has a queue in it, unless the path has changed.
    empty_round_trip: Duration,
    least_base_s: f64,
    up: Yielding,
    down: Yielding,
    bulk: Bulk,
    marked_at: Now,
    /// What had been sent before the last lull.
    lull_place: u64,
    /// When the last frame that has an echo left and arrived, and the best rate at which one has followed another.
    last_frame: Option<(Now, Duration)>,
    paired_bytes_per_s: Option<f64>,
    /// The length of a recent frame that was longer than it should be, since it held a whole record.
    indivisible_bytes: usize,
    /// What had arrived at the last echo.
    echoed_bytes: u64,
    /// Whether its node has asked for a payload.
    is_asked: bool,
    /// When the last turn began that it knows of.
    turn_at: Option<Now>,
    /// Set while a payload waits for a turn.
    idleness: Option<Idleness>,
}

impl Path {
    /// That of a connection whose dial took so long.
    pub fn new(link: &mut Estimator, dial_took: Duration) -> Self {
        let round_trip = dial_took / 2;
        link.downlink.dialled(round_trip);
        link.uplink.first_bytes = link.uplink.first_bytes.max(link.downlink.first_window_bytes());
        let mut path = Self { outflow: Outflow::new(round_trip), ..Self::default() };
        path.bulk.recent_bytes[0] = YIELDING_FRAME_BYTES_DOWN;
        path.empty_round_trip = link.base.unwrap_or(SHORT_ROUND_TRIP) + 2 * STIR;
        path.turn_at = link.turns.began_at;
        path.least_base_s = f64::INFINITY;
        if link.base.is_some_and(|base| round_trip > base + STIR) && !link.is_narrow {
            path.up.start_from(FIRST_FRAMES * YIELDING_FRAME_BYTES_UP);
        }
        path
    }

    /// The round trip to its node.
    pub fn round_trip(&self) -> Duration {
        self.outflow.round_trip()
    }

    /// What the last probe has shown of the node's clock.
    pub fn node_clock(&self) -> Option<NodeClock> {
        self.outflow.node_clock
    }

    /// Names the end of all that has been sent so far.
    pub fn place(&self) -> u64 {
        self.outflow.sent
    }

    /// Whether the node is known to have all before `place`.
    pub fn has_confirmed(&self, place: u64) -> bool {
        self.outflow.has_confirmed(place)
    }

    /// When it should have said so, at half of `bytes_per_s`. `None` if it owes no such word.
    pub fn due_at(&self, place: u64, bytes_per_s: f64) -> Option<Now> {
        self.outflow.due_at(place, bytes_per_s)
    }

    /// The size that a frame to the node should have.
    pub fn frame_bytes(&self, link: &Estimator) -> usize {
        match self.up.limit_bytes() {
            None => link.uplink.frame_bytes(),
            Some(bytes) => (bytes / 8).max(YIELDING_FRAME_BYTES_UP).min(link.uplink.frame_bytes()),
        }
    }

    /// Whether less than so many `windows` are on their way. One frame may always be. Only for what `is_bulk` do they yield.
    pub fn has_room(&self, link: &Estimator, windows: usize, is_bulk: bool) -> bool {
        let window_bytes = link.uplink.window_bytes(self.round_trip() + self.outflow.held_up);
        self.outflow
            .has_room(windows * window_bytes.min(self.up.limit_bytes().filter(|_| is_bulk).unwrap_or(usize::MAX)))
    }

    /// Whether to send more of a payload now.
    pub fn has_room_for_bulk(&self, link: &Estimator) -> bool {
        !self.holds_bulk_up(link) && self.has_room(link, 1, true)
    }

    /// The size that the next piece of a payload should have.
    pub fn piece_bytes(&self, link: &Estimator) -> usize {
        if link.turns.waits_since().is_some() { LEAST_FRAME_BYTES } else { self.frame_bytes(link) }
    }

    /// The longest that an upload goes without a frame, however full the link is. Its node must not give it up.
    pub fn longest_upload_pause(&self, link: &Estimator) -> Duration {
        if self.holds_bulk_up(link) { 5 * UPLOAD_PAUSE } else { UPLOAD_PAUSE }
    }

    /// Takes in any wait or turn that has begun. Others use the link too, so a turn starts small.
    pub fn follow_turns(&mut self, link: &Estimator) {
        let waits_since = link.turns.waits_since().filter(|_| self.is_asked);
        if self.idleness.map(|it| it.waits_since) != waits_since {
            self.idleness = waits_since.map(Idleness::new);
        }
        if std::mem::replace(&mut self.turn_at, link.turns.began_at) != self.turn_at {
            self.up.start_from(2 * FIRST_FRAMES * YIELDING_FRAME_BYTES_UP);
            self.up.resume();
        }
    }

    /// Whether it sends no payloads for now, because others fill the link, or may.
    pub fn holds_bulk_up(&self, link: &Estimator) -> bool {
        link.turns.waits_since().is_some() || self.up.rests_until().is_some() || self.echoes_to_hear().is_some()
    }

    /// The credit that yielding leaves it, if that sets a limit.
    pub(super) fn limit_bytes_down(&self) -> Option<usize> {
        self.down.limit_bytes().filter(|bytes| *bytes == 0 || self.has_bulk_down())
    }

    /// Until when its node has a reason to be silent, because others fill the link and it has been given no credit.
    pub fn silent_since(&self) -> Now {
        self.down.rests_until().unwrap_or_default()
    }

    /// Whether it has lately given less credit than the link would take.
    pub fn is_yielding(&self, now: Now) -> bool {
        self.down.has_yielded(now.saturating_sub(LONG_ROUND))
    }

    /// When it last found the queue long although it had nothing in it.
    pub fn gave_way_at(&self) -> Now {
        self.up.gave_way_at.max(self.down.gave_way_at).unwrap_or_default()
    }

    /// Counts a frame that is sent, and says whether a [`ToNode::Mark`] has to follow it.
    pub fn note_sent(&mut self, link: &Estimator, bytes: usize, now: Now) -> bool {
        if self.outflow.is_idle_since(now.saturating_sub(TARGET_UP.standing)) {
            self.lull_place = self.place();
        }
        let needs_mark = self.outflow.send(bytes, self.marked_bytes(link), now);
        if needs_mark {
            self.indivisible_bytes =
                if bytes > self.frame_bytes(link) * 3 / 2 { bytes } else { self.indivisible_bytes / 2 };
            self.mark(Purpose::Frame(bytes), now);
        }
        needs_mark
    }

    /// Less than this is over the link at once, and needs no mark.
    fn marked_bytes(&self, link: &Estimator) -> u64 {
        let frame_bytes = link.uplink.bytes_per_s().map_or(LEAST_FRAME_BYTES, |_| self.frame_bytes(link));
        (frame_bytes as u64 / 2).min(16 << 10)
    }

    fn mark(&mut self, purpose: Purpose, now: Now) {
        self.outflow.mark(purpose, self.credit.received, now);
        self.marked_at = now;
        self.bulk.is_unsampled = false;
    }

    /// Says whether to send a mark that measures the round trip. It would wait behind feed unless the link `is_idle`.
    pub fn probe(&mut self, is_idle: bool, now: Now) -> bool {
        let is_due = self.outflow.is_probe_due(is_idle, now);
        if is_due {
            self.mark(Purpose::Probe, now);
        }
        is_due
    }

    /// Whether even a hushed connection needs a probe.
    pub fn is_long_unprobed(&self, now: Now) -> bool {
        self.outflow.is_long_unprobed(now)
    }

    /// Counts a mark that asks whether the node is there.
    pub fn call(&mut self, now: Now) {
        self.mark(Purpose::Call, now);
    }

    /// When the newest such mark that has no echo yet was sent.
    pub fn called_at(&self) -> Option<Now> {
        self.outflow.called_at()
    }

    /// Takes in `bytes` from the node: a frame that `is_whole`, or more of one that is not.
    pub fn note_arrival(&mut self, link: &mut Estimator, bytes: usize, is_whole: bool, now: Now) {
        let round_trip = self.round_trip();
        if !std::mem::replace(&mut self.bulk.is_midway, !is_whole) && is_whole {
            self.bulk.whole_bytes = self.bulk.whole_bytes.max(bytes);
        }
        self.bulk.arrived_at = now;
        self.bulk.last_bytes = bytes;
        match is_whole {
            true => self.credit.received(&mut link.downlink, bytes, round_trip, now),
            false => self.credit.arriving(&mut link.downlink, bytes, round_trip, now),
        }
    }

    /// Takes in what a frame has held. Only bulk yields, so a device that is in step stays so.
    pub fn note_message(&mut self, message: &ToDevice) {
        self.is_asked |= matches!(message, ToDevice::Payload(PayloadMessage::Want { .. }));
        let (now, bulk) = (self.bulk.arrived_at, &mut self.bulk);
        let is_long = |round: Round| now >= round.began_at + LONG_ROUND;
        let is_bulk = match *message {
            ToDevice::Started { channel, .. } => {
                bulk.round = Some(Round { channel, began_at: now, is_behind: true });
                false
            }
            ToDevice::Goal { channel, .. } => {
                bulk.round.get_or_insert(Round { channel, began_at: now, is_behind: false });
                false
            }
            ToDevice::Beat { channel, .. } => {
                if bulk.round.take_if(|round| round.channel == channel).is_some_and(is_long) {
                    bulk.round = Some(Round { channel, began_at: now, is_behind: true });
                }
                bulk.recent_bytes = [0, bulk.recent_bytes[0]];
                false
            }
            ToDevice::Gated { waiting: 0, .. } => {
                bulk.awaited_until = now + AWAITED_FOR;
                bulk.is_at_gate = true;
                self.down.resume();
                false
            }
            ToDevice::Feed { .. } if bulk.is_at_gate => true,
            ToDevice::Feed { channel, behind: 1.., .. } => {
                bulk.round.is_some_and(|round| round.channel == channel && (round.is_behind || is_long(round)))
            }
            ToDevice::Gated { waiting: 1.., .. } => {
                // Its stream may begin at any time, on a link that others are known to fill.
                self.down.start_again_from(FIRST_FRAMES * YIELDING_FRAME_BYTES_DOWN);
                bulk.is_at_gate = true;
                bulk.recent_bytes[0] = bulk.recent_bytes[0].max(YIELDING_FRAME_BYTES_DOWN);
                false
            }
            ToDevice::Pulled { .. } | ToDevice::Page { .. } | ToDevice::Compared { .. } => true,
            ToDevice::Payload(PayloadMessage::Piece { .. } | PayloadMessage::Part { .. }) => true,
            _ => false,
        };
        bulk.recent_bytes[0] += if is_bulk { bulk.last_bytes } else { 0 };
        bulk.is_unsampled |= is_bulk;
    }

    /// Less than a frame or two makes no queue, whatever it holds.
    fn has_bulk_down(&self) -> bool {
        self.bulk.recent_bytes.iter().sum::<usize>() >= YIELDING_FRAME_BYTES_DOWN
    }

    /// Takes in the [echo](ToDevice::Echo) of the oldest mark.
    pub fn note_echo(&mut self, link: &mut Estimator, at_us: u64, now: Now) {
        let (arrived_at, marked_bytes) = (Duration::from_micros(at_us), self.marked_bytes(link));
        let (confirmed, guess) = (self.outflow.confirmed, self.round_trip());
        let Some(mark) = self.outflow.echoed(&mut link.uplink, arrived_at, (link.queue, marked_bytes), now) else {
            return;
        };
        let took = now.saturating_sub(mark.at);
        let least_bytes = [
            YIELDING_FRAME_BYTES_UP.min(link.uplink.frame_bytes()) as f64,
            YIELDING_FRAME_BYTES_DOWN.min(link.downlink.frame_bytes()) as f64,
        ];
        let least_rate = std::mem::take(&mut self.bulk.whole_bytes) as f64 / ARRIVING_EVERY.as_secs_f64();
        let rates = [link.uplink.bytes_per_s(), link.downlink.bytes_per_s().map(|rate| rate.max(least_rate))];
        let new_bytes =
            [(self.outflow.confirmed - confirmed) as f64, (self.credit.received - self.echoed_bytes) as f64];
        let frames_s =
            [0, 1].map(|way| (rates[way].map(|rate| least_bytes[way] / rate), new_bytes[way] / least_bytes[way]));
        let [up, down] = self.queues.read(mark.at, arrived_at, now, frames_s);
        self.queues.rebase([self.up.has_lengthened(mark.at, up), self.down.has_lengthened(mark.at, down)]);
        self.review_trust(link, guess, took, up, now);
        let frame_bytes = least_bytes[0].max(self.indivisible_bytes as f64);
        let sample = Sample {
            sent_at: mark.at,
            echoed_at: now,
            reading: Reading { frame_s: up.frame_s * frame_bytes / least_bytes[0], ..up },
            target: TARGET_UP,
            doubts_base: up.base_s > self.empty_round_trip.as_secs_f64(),
            is_at_base: self.is_at_base(took),
            is_far_from_base: up.base_s > 2.0 * self.empty_round_trip.as_secs_f64(),
            is_asked: self.is_asked,
            paired_frame_s: Some(self.paired_bytes_per_s.map_or(0.0, |rate| frame_bytes / rate)),
            flight_bytes: mark.unconfirmed_bytes as f64,
            new_bytes: (self.outflow.confirmed - confirmed) as f64,
            least_bytes: frame_bytes,
            leeway_s: 0.0,
            has_bulk: (matches!(mark.purpose, Purpose::Frame(_)) || self.outflow.awaits_frames())
                && (self.place() > self.lull_place + BULK_BYTES || self.up.limit_bytes().is_some()),
            may_grow: matches!(self.trust, Trust::Sure),
        };
        self.up.take(sample);
        if self.idleness.take_if(|idleness| idleness.take(mark.at, up.queue_s <= sample.empty_s())).is_some() {
            link.turns.note_idle();
        }
        self.time_pair(link, mark, arrived_at, sample.new_bytes);
        if link.is_narrow {
            self.up = Yielding::default();
        }
        let (target, least_bytes) = (TARGET_DOWN, least_bytes[1]);
        self.yield_down(link, mark, Sample { reading: down, target, least_bytes, paired_frame_s: None, ..sample });
    }

    fn is_at_base(&self, took: Duration) -> bool {
        took + STIR < self.empty_round_trip
    }

    /// How many more echoes a payload that is asked for has to wait for, at most.
    fn echoes_to_hear(&self) -> Option<usize> {
        self.up.echoes_to_hear().filter(|_| self.is_asked)
    }

    /// Judges the way up by frames that have left together. A crowd delays those, but does not come between them.
    fn time_pair(&mut self, link: &mut Estimator, mark: Mark, arrived_at: Duration, bytes: f64) {
        let last = matches!(mark.purpose, Purpose::Frame(_)).then_some((mark.at, arrived_at));
        let Some((_, before)) =
            std::mem::replace(&mut self.last_frame, last).filter(|(at, _)| last.is_some() && mark.at < *at + STIR)
        else {
            return;
        };
        let bytes_per_s = bytes / arrived_at.saturating_sub(before).as_secs_f64().max(1e-6);
        let best = self.paired_bytes_per_s.insert(bytes_per_s.max(self.paired_bytes_per_s.unwrap_or(0.0)));
        link.is_narrow = *best <= NARROW_BYTES_PER_S;
    }

    fn yield_down(&mut self, link: &Estimator, mark: Mark, sample: Sample) {
        if link.has_right_of_way {
            self.down = Yielding::default();
            return;
        }
        let (received, now) = (self.credit.received, sample.echoed_at);
        let new_bytes = (received - std::mem::replace(&mut self.echoed_bytes, received)) as f64;
        let flight_bytes = (received - mark.received_bytes) as f64;
        let pace = flight_bytes / now.saturating_sub(mark.at).max(SAMPLE_EVERY).as_secs_f64();
        let leeway_s = self.bulk.leeway_s(pace, self.down.limit_bytes().is_some(), now);
        let is_awaited = now < self.bulk.awaited_until;
        let leeway_s = if is_awaited { leeway_s.max(AWAITED_LEEWAY_S) } else { leeway_s };
        // A busy node makes round trips longer too, but no queue can hide in one that is this near to the link's known base.
        let is_short = now.saturating_sub(mark.at) + 2 * STIR
            < self.empty_round_trip + Duration::from_secs_f64(TARGET_DOWN.queue_s);
        let (has_bulk, may_grow) = (self.has_bulk_down(), sample.may_grow || is_short);
        self.down.take(Sample { flight_bytes, new_bytes, leeway_s, has_bulk, may_grow, ..sample });
        if is_awaited {
            self.down.resume();
        }
    }

    /// Takes in that an echo `took` so long, where the dial or earlier echoes had suggested the `guess`.
    fn review_trust(&mut self, link: &mut Estimator, guess: Duration, took: Duration, reading: Reading, now: Now) {
        if matches!(self.trust, Trust::Unechoed) {
            // A busy node is slow over a handshake, so only an echo counts against the way down.
            let is_late = took > link.base.unwrap_or(guess) + STIR;
            // A queue seldom stands as still as that, and no crowd that yields keeps a long one.
            let is_steady = took > SHORT_ROUND_TRIP * 2 && took.abs_diff(guess) < took / 50;
            if is_steady && took > LONG_ROUND_TRIP {
                self.up = Yielding::default();
            } else if is_steady && is_late {
                self.up = Yielding::default();
                self.up.start_from(BULK_BYTES as usize);
            } else if is_late || took.abs_diff(guess) > STIR {
                self.up.start_from(FIRST_FRAMES * YIELDING_FRAME_BYTES_UP);
                // A spare connection's echo waits behind the device's own catch-up, whose limit tells more.
                if let Some(bytes) = link.limit_bytes_down {
                    self.down.start_from(bytes.max(YIELDING_FRAME_BYTES_DOWN));
                } else if is_late && link.queue.is_zero() {
                    self.down.start_from(FIRST_FRAMES * YIELDING_FRAME_BYTES_DOWN);
                }
            }
            if !self.is_at_base(took)
                && took.abs_diff(guess) >= HANDSHAKE_TIME
                && !std::mem::take(&mut link.was_cut_listening)
            {
                self.up.listen();
            }
            self.trust = if is_steady { Trust::Sure } else { Trust::Probation { until: now + PROBATION } };
        }
        let is_empty = took < self.empty_round_trip;
        if !matches!(self.trust, Trust::Probation { until } if now < until && !is_empty) {
            self.trust = Trust::Sure;
            self.least_base_s = self.least_base_s.min(reading.base_s);
            link.base = Duration::try_from_secs_f64(self.least_base_s).ok();
        }
    }

    /// The next credit or mark to send. `room_bytes` is what the device can take in beyond what it gets through in a round
    /// trip; it may be negative.
    pub fn poll(&mut self, link: &Estimator, room_bytes: isize, now: Now) -> Option<ToNode> {
        let limit = self.limit_bytes_down().map(|bytes| (bytes, (bytes / 4).max(YIELDING_FRAME_BYTES_DOWN)));
        self.credit.renewal(&link.downlink, self.round_trip(), room_bytes, limit).or_else(|| {
            let is_due = self.next_wake().is_some_and(|at| at <= now)
                || self.bulk.is_unsampled && now >= self.marked_at + SAMPLE_EVERY;
            is_due.then(|| {
                self.mark(Purpose::Delay, now);
                ToNode::Mark
            })
        })
    }

    /// When a probe is due, since it rests, listens or waits for a turn.
    pub fn next_wake(&self) -> Option<Now> {
        let rests = [self.up.rests_until(), self.down.rests_until()].into_iter().flatten();
        let series =
            [self.echoes_to_hear().map(|left| (Now::ZERO, left)), self.idleness.map(|it| (it.look_at, it.echoes_left))];
        let series = series.into_iter().flatten().filter(|(_, left)| self.outflow.unechoed() < *left);
        let series = series.map(|(from, _)| from.max(self.marked_at + SAMPLE_EVERY));
        rests.filter(|_| self.outflow.is_all_echoed()).chain(series).min()
    }

    /// Whether the link has become so much slower that heads and verdicts would come sooner on a new connection.
    pub fn is_outdated(&self) -> bool {
        self.credit.is_outdated()
    }

    /// Learns from what the connection's end has lost. Its node was last `heard` then.
    pub fn note_end(&self, link: &mut Estimator, heard: Now) {
        link.was_cut_listening |= self.echoes_to_hear().is_some();
        self.outflow.ended(&mut link.uplink, heard.saturating_sub(link.queue));
    }
}
