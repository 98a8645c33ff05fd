//! Crowds of paths on one link, in virtual time. Each direction is one queue, without bounds, and TCP never leaves its slow start.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_model::{PayloadHash, SpaceId, TreeId};

use super::*;
use crate::{
    PayloadKey, PayloadMessage, PayloadPart, ToDevice, ToNode,
    limits::{ARRIVING_EVERY, FRAMING_BYTES},
};

const HEADER_BYTES: usize = 52;
const WRITE_BYTES: usize = 500;
const FIRST_TCP_BYTES: usize = 14_480;

#[derive(Debug, Clone, Copy)]
struct Story {
    is_up: bool,
    megabits: f64,
    round_trip_ms: u64,
    devices: usize,
    /// They come evenly over this time, and each has so much to move.
    spread_s: f64,
    bytes: usize,
    /// The most that is added to each delay at random. Nothing overtakes.
    jitter_ms: u64,
    /// Now and then the link holds all back for up to this long, as a radio does.
    stall_ms: u64,
    /// A foreign TCP flow keeps up to this much in the queue, and swings as cubic does.
    foreign_ms: u64,
    /// Whether the devices have used the link before.
    knows_link: bool,
    /// The share of the way up that small writes take, which do not yield.
    writes: f64,
    /// The path becomes so much longer each way after 3 s.
    longer_ms: u64,
}

const ALONE: Story = Story {
    is_up: true,
    megabits: 5.0,
    round_trip_ms: 40,
    devices: 1,
    spread_s: 0.0,
    bytes: 20_000_000,
    jitter_ms: 0,
    stall_ms: 0,
    foreign_ms: 0,
    knows_link: true,
    writes: 0.0,
    longer_ms: 0,
};

enum Event {
    Dialled(Duration),
    Arrives,
    /// Somebody's small write.
    Write,
    Wake,
    AtNode(ToNode),
    /// So many bytes have been acknowledged, down or up.
    Acked(bool, usize),
    Payload(usize),
    /// More of a frame that takes long.
    Arriving(usize),
    AtDevice(ToDevice, usize),
}

#[derive(Default)]
struct Device {
    link: Estimator,
    path: Option<Path>,
    sent_bytes: usize,
    moved_bytes: usize,
    /// All frames that its node has sent.
    counted_bytes: u64,
    wake_at: Option<Now>,
    uploaded_at: Now,
}

/// One direction of a connection.
#[derive(Default)]
struct Socket {
    waiting: VecDeque<(usize, Event)>,
    sent_bytes: usize,
    acked_bytes: usize,
}

struct Net {
    sockets: BTreeMap<(usize, bool), Socket>,
    story: Story,
    now: Now,
    events: BTreeMap<(Now, u64), (usize, Event)>,
    serial: u64,
    /// Down and up: until when the link is busy, and when its last packet arrives.
    busy_until: [Now; 2],
    last_at: [Now; 2],
}

fn chance(of: u64) -> f64 {
    xxhash_rust::xxh3::xxh3_64(&of.to_le_bytes()) as f64 / u64::MAX as f64
}

impl Net {
    fn at(&mut self, at: Now, device: usize, event: Event) {
        self.serial += 1;
        self.events.insert((at, self.serial), (device, event));
    }

    fn queue(&self, is_up: bool) -> Duration {
        self.busy_until[usize::from(is_up)].saturating_sub(self.now)
    }

    /// When so many `bytes` arrive that leave now.
    fn cross(&mut self, is_up: bool, bytes: usize) -> Now {
        let Story { megabits, round_trip_ms, jitter_ms, stall_ms, foreign_ms, .. } = self.story;
        let (way, bytes) = (usize::from(is_up), bytes + FRAMING_BYTES + (1 + bytes / 1448) * HEADER_BYTES);
        let swing = 0.7 + 0.3 * (self.now.as_secs_f64() / 12.0).fract();
        let foreign = Duration::from_millis(foreign_ms).mul_f64(swing * f64::from(self.now.as_secs() >= 3));
        let start = self.busy_until[way].max(self.now + if is_up == self.story.is_up { foreign } else { Now::ZERO });
        self.busy_until[way] = start + Duration::from_secs_f64(bytes as f64 * 8e-6 / megabits);
        let second = self.busy_until[way].as_secs();
        let stall_end = Now::from_secs(second) + Duration::from_millis(stall_ms).mul_f64(chance(second));
        let jitter = Duration::from_millis(jitter_ms).mul_f64(chance(self.serial));
        let at = self.busy_until[way].max(stall_end) + Duration::from_millis(round_trip_ms) / 2 + jitter;
        let at = at + Duration::from_millis(self.story.longer_ms * u64::from(self.now.as_secs() >= 3));
        self.last_at[way] = self.last_at[way].max(at);
        self.last_at[way]
    }

    fn send_up(&mut self, device: usize, bytes: usize, event: Event) {
        self.sockets.entry((device, true)).or_default().waiting.push_back((bytes, event));
        self.transmit(device, true, 0);
    }

    fn transmit(&mut self, device: usize, is_up: bool, acked_bytes: usize) {
        let mut socket = self.sockets.remove(&(device, is_up)).unwrap_or_default();
        socket.acked_bytes += acked_bytes;
        while socket.sent_bytes < 2 * socket.acked_bytes + FIRST_TCP_BYTES
            && let Some((bytes, event)) = socket.waiting.pop_front()
        {
            let at = self.cross(is_up, bytes);
            socket.sent_bytes += bytes;
            let step = ARRIVING_EVERY.max(Duration::from_secs_f64(1448.0 * 8e-6 / self.story.megabits));
            let step_bytes = (step.as_secs_f64() * self.story.megabits * 125e3) as usize;
            for steps in (1..=bytes / step_bytes).filter(|_| !is_up) {
                self.at((at - step * (steps as u32 - 1) - step / 2).max(self.now), device, Event::Arriving(step_bytes));
            }
            self.at(at, device, event);
            let way_back = Duration::from_millis(self.story.round_trip_ms) / 2 + self.queue(!is_up);
            self.at(at + way_back, device, Event::Acked(is_up, bytes));
        }
        self.sockets.insert((device, is_up), socket);
    }

    fn send_down(&mut self, device: usize, to: &mut Device, bytes: usize, message: ToDevice) {
        to.counted_bytes += bytes as u64;
        self.sockets.entry((device, false)).or_default().waiting.push_back((bytes, Event::AtDevice(message, bytes)));
        self.transmit(device, false, 0);
    }
}

#[derive(Debug)]
struct Outcome {
    /// The least time that the link needs for the payloads and their packets' headers, over the time that they took.
    speed: f64,
    /// What a bystander's packet waits, at the 99th percentile and at the most.
    queue_ms: [u128; 2],
    /// The longest time in which nothing arrived.
    pause: Duration,
}

fn want() -> ToDevice {
    let (space, tree, hash) = (SpaceId([0; 32]), TreeId([0; 32]), PayloadHash([0; 32]));
    let key = PayloadKey { space, ty: "photo".parse().unwrap(), tree, hash, len: 1 };
    ToDevice::Payload(PayloadMessage::Want { request: 0, key, part: PayloadPart::Hashes })
}

fn play(story: Story) -> Outcome {
    let (sockets, events, [busy_until, last_at]) = Default::default();
    let mut net = Net { sockets, story, now: Now::ZERO, events, serial: 0, busy_until, last_at };
    let mut devices = Vec::from_iter((0..story.devices).map(|_| Device::default()));
    for at in 0..story.devices {
        net.at(Duration::from_secs_f64(story.spread_s * at as f64 / story.devices as f64), at, Event::Arrives);
    }
    if story.writes > 0.0 {
        net.at(Now::ZERO, 0, Event::Write);
    }
    let (mut left_bytes, mut queues) = (story.devices * story.bytes, Vec::new());
    let (mut moved, mut pause) = ((left_bytes, Now::ZERO), Duration::ZERO);
    while left_bytes > 0 {
        if left_bytes < moved.0 {
            pause = pause.max(net.now - moved.1);
            moved = (left_bytes, net.now);
        }
        let ((now, _), (at, event)) = net.events.pop_first().expect("somebody goes on");
        while Duration::from_millis(10 * queues.len() as u64) < now {
            net.now = Duration::from_millis(10 * queues.len() as u64);
            queues.push((net.queue(true) + net.queue(false)).as_millis());
        }
        net.now = now;
        let device = &mut devices[at];
        match event {
            Event::Arrives => {
                device.link.base = story.knows_link.then_some(Duration::from_millis(story.round_trip_ms));
                let round_trip = Duration::from_millis(story.round_trip_ms) + net.queue(true) + net.queue(false);
                let took = 2 * round_trip + Duration::from_secs_f64(8e-3 / story.megabits);
                net.at(now + took, at, Event::Dialled(took));
            }
            Event::Write => {
                net.cross(true, WRITE_BYTES - FRAMING_BYTES - HEADER_BYTES);
                let mean_s = WRITE_BYTES as f64 * 8e-6 / story.megabits / story.writes;
                net.at(now + Duration::from_secs_f64(-mean_s * chance(net.serial).ln()), at, Event::Write);
                continue;
            }
            Event::Dialled(took) => {
                assert!(device.path.insert(Path::new(&mut device.link, took)).probe(true, now));
                net.send_up(at, 1, Event::AtNode(ToNode::Mark));
                if story.is_up {
                    device.path.as_mut().unwrap().note_message(&want());
                }
            }
            Event::Acked(is_up, bytes) => net.transmit(at, is_up, bytes),
            Event::Arriving(bytes) => device.path.as_mut().unwrap().note_arrival(&mut device.link, bytes, false, now),
            Event::Wake => device.wake_at = None,
            Event::Payload(bytes) => left_bytes -= bytes,
            Event::AtNode(ToNode::Credit { until, frame_bytes }) => {
                while !story.is_up && device.counted_bytes < until && device.sent_bytes < story.bytes {
                    let bytes = (frame_bytes as usize).min(112 << 10).min(story.bytes - device.sent_bytes);
                    device.sent_bytes += bytes;
                    net.send_down(at, device, bytes, ToDevice::Compared { request: 0, answer: Default::default() });
                }
            }
            Event::AtNode(_) => {
                net.send_down(at, device, 8, ToDevice::Echo { at_us: now.as_micros() as u64 + 7_777_777 })
            }
            Event::AtDevice(message, bytes) => {
                let path = device.path.as_mut().unwrap();
                path.note_arrival(&mut device.link, bytes, true, now);
                path.note_message(&message);
                match message {
                    ToDevice::Echo { at_us } => path.note_echo(&mut device.link, at_us, now),
                    _ => left_bytes -= bytes,
                }
                device.moved_bytes += bytes;
            }
        }
        let Device { link, path: Some(path), sent_bytes, wake_at, moved_bytes, uploaded_at, .. } = device else {
            continue;
        };
        link.review([&*path].into_iter(), now);
        if path.probe(false, now) {
            net.send_up(at, 1, Event::AtNode(ToNode::Mark));
        }
        // A node asks for a payload a round trip after the dial.
        while story.is_up
            && *moved_bytes > 0
            && *sent_bytes < story.bytes
            && (path.has_room_for_bulk(link)
                || path.holds_bulk_up(link) && now >= *uploaded_at + path.longest_upload_pause(link))
        {
            *uploaded_at = now;
            let bytes = path.frame_bytes(link).min(story.bytes - *sent_bytes);
            *sent_bytes += bytes;
            net.send_up(at, bytes, Event::Payload(bytes));
            if path.note_sent(link, bytes, now) {
                net.send_up(at, 1, Event::AtNode(ToNode::Mark));
            }
        }
        while let Some(message) = path.poll(link, 2 << 20, now) {
            net.send_up(at, 8, Event::AtNode(message));
        }
        if let Some(due) = path.next_wake().filter(|due| wake_at.replace(*due) != Some(*due)) {
            net.at(due, at, Event::Wake);
        }
    }
    queues.sort();
    let least_s = (story.devices * story.bytes) as f64 * 1500.0 / 1448.0 * 8e-6 / story.megabits / (1.0 - story.writes);
    let queue_ms = [queues[queues.len() * 99 / 100], queues[queues.len() - 1]];
    Outcome { speed: least_s / net.now.as_secs_f64(), queue_ms, pause }
}

/// A minute's work for one device.
fn own(is_up: bool, megabits: f64, round_trip_ms: u64) -> Story {
    Story { is_up, megabits, round_trip_ms, bytes: (megabits * 125e3 * 60.0) as usize, ..ALONE }
}

#[track_caller]
fn check(story: Story, least_speed: f64, longest_queue_ms: u128) {
    let outcome = play(story);
    println!("{story:?}: {outcome:?}");
    assert!(outcome.speed >= least_speed && outcome.queue_ms[0] <= longest_queue_ms, "{story:?}: {outcome:?}");
}

#[test]
fn a_crowd_that_comes_one_by_one_fills_the_link_and_keeps_its_queue_short() {
    for knows_link in [true, false] {
        let crowd = |devices, spread_s, bytes| Story { devices, spread_s, bytes, knows_link, ..ALONE };
        check(crowd(2, 10.0, 20_000_000), 0.9, 300);
        check(crowd(32, 10.0, 1_800_000), 0.9, if knows_link { 450 } else { 750 });
        check(crowd(150, 60.0, 2_200_000), 0.9, if knows_link { 450 } else { 750 });
        check(Story { megabits: 20.0, ..crowd(1000, 300.0, 1_000_000) }, 0.9, if knows_link { 450 } else { 750 });
    }
    check(Story { is_up: false, megabits: 20.0, devices: 200, spread_s: 60.0, bytes: 3_000_000, ..ALONE }, 0.9, 1000);
}

#[test]
fn a_crowd_leaves_room_for_small_writes_that_take_half_of_the_link() {
    for (knows_link, round_trip_ms) in [(true, 40), (false, 40), (false, 100)] {
        let crowd = Story { devices: 150, spread_s: 60.0, bytes: 1_000_000, writes: 0.45, ..ALONE };
        check(Story { knows_link, round_trip_ms, ..crowd }, 0.9, 600);
    }
    check(Story { megabits: 0.5, devices: 4, spread_s: 5.0, bytes: 1_000_000, writes: 0.2, ..ALONE }, 0.9, 750);
}

#[test]
fn a_device_fills_a_link_of_its_own() {
    for is_up in [true, false] {
        for (megabits, round_trip_ms) in [(1.0, 60), (5.0, 40), (20.0, 60), (100.0, 2)] {
            check(own(is_up, megabits, round_trip_ms), 0.9, if is_up { 250 } else { 1500 });
        }
        check(own(is_up, 5.0, 600), 0.85, 2500);
    }
}

#[test]
fn a_path_that_has_become_longer_is_not_waited_out_like_a_queue() {
    for is_up in [true, false] {
        let outcome = play(Story { longer_ms: 150, ..own(is_up, 5.0, 2) });
        assert!(outcome.pause < Duration::from_secs(4) && outcome.speed > 0.8, "{is_up}: {outcome:?}");
    }
}

#[test]
fn a_radios_delays_do_not_pass_for_a_queue() {
    for is_up in [true, false] {
        check(Story { jitter_ms: 50, ..own(is_up, 5.0, 60) }, 0.9, u128::MAX);
        check(Story { jitter_ms: 150, ..own(is_up, 5.0, 60) }, 0.7, u128::MAX);
        check(Story { stall_ms: 300, ..own(is_up, 5.0, 60) }, 0.85, u128::MAX);
    }
}

#[test]
fn a_device_does_not_starve_beside_a_flow_that_never_yields() {
    for (is_up, foreign_ms) in [(true, 300), (true, 2000), (false, 300), (false, 2000)] {
        check(Story { foreign_ms, ..own(is_up, 5.0, 40) }, 0.4, u128::MAX);
    }
}

#[test]
fn a_queue_on_the_way_up_takes_no_credit_from_a_box() {
    let credit = |has_right_of_way| {
        let (mut link, ms) = (Estimator { has_right_of_way, ..Estimator::default() }, Duration::from_millis);
        let mut path = Path::new(&mut link, ms(80));
        assert!(path.probe(true, ms(80)));
        path.note_echo(&mut link, 0, ms(620));
        let Some(ToNode::Credit { until, .. }) = path.poll(&link, 1 << 20, ms(620)) else { panic!("no credit") };
        until
    };
    assert!(credit(true) > credit(false));
}
