use instep_model::{DeviceId, SpaceId, TypeName};
use instep_wire::{Cursor, decode};

use super::*;

const NOW: Now = Now::ZERO;

fn feed(channel: Channel, bytes: usize) -> ToDevice {
    let (ty, batch) = (TypeName::new("order").unwrap(), vec![7; bytes].into());
    ToDevice::Feed {
        channel,
        ty,
        batch,
        cursor: Cursor::default(),
        behind: 0,
        state: None,
        is_for_goal: false,
        is_passing: false,
    }
}

fn verdicts() -> ToDevice {
    ToDevice::Verdicts {
        space: SpaceId::default(),
        verdicts: Vec::new(),
        signatures: Default::default(),
        backups: None,
    }
}

/// Publishes a piece of so many bytes for each audience.
fn publish(last: &Slot, pieces: &[(Audience, usize)]) -> Arc<Slot> {
    let piece = |bytes| Piece::Feed {
        frame: Frame::of(&feed(0, bytes)),
        writers: Default::default(),
        codebook: None,
        proof: None,
    };
    let slot = Slot::new(last.end(), pieces.iter().map(|(to, bytes)| (*to, piece(*bytes))).collect(), NOW);
    last.next.set(slot.clone()).unwrap();
    slot
}

/// A port whose seat selects type 0 and skips type 1, from round 2 on.
fn seated(channel: Channel) -> (Arc<Port>, Arc<Slot>) {
    let (port, first) = (Ports::new(1 << 20).open(NOW), Slot::new(0, Vec::new(), NOW));
    let pass = Pass {
        proofs: None,
        channel,
        device: DeviceId::default(),
        token: 0,
        selected: vec![true, false],
        codebooks: vec![None; 2],
        first_round: 2,
    };
    port.seat(pass, first.clone());
    (port, first)
}

fn allow(port: &Port, until: u64, frame_bytes: u32) {
    assert!(port.received(ToNode::Credit { until, frame_bytes }.into(), NOW).is_none());
}

fn written(port: &Port) -> Vec<ToDevice> {
    let mut messages = Vec::new();
    while let Some(load) = port.take(NOW) {
        let frames = Vec::from_iter(load.frames().map(|parts| parts.concat()));
        assert_eq!(frames.iter().map(Vec::len).sum::<usize>(), load.bytes());
        messages.extend(frames.iter().map(|frame| decode::<ToDevice>(frame).unwrap()));
        port.flushed(load.bytes());
    }
    messages
}

const CONTENT: Audience = Audience::Selecting { place: 0 };

#[test]
fn a_seat_gets_the_pieces_for_its_selection_under_its_own_channel() {
    for channel in [0, 1, 127, 128, 70_000, Channel::MAX] {
        let (port, first) = seated(channel);
        let skipping = |place, round| Audience::Skipping { place, round };
        let second = publish(&first, &[(CONTENT, 1), (Audience::Selecting { place: 1 }, 2), (skipping(1, 1), 3)]);
        publish(&second, &[(skipping(0, 2), 4), (skipping(1, 2), 5000)]);
        assert_eq!(written(&port), [feed(channel, 1), feed(channel, 5000)]);
    }
}

#[test]
fn a_ring_waits_for_credit_and_a_verdict_does_not() {
    let (port, first) = seated(1);
    allow(&port, 150, 1 << 20);
    publish(&first, &[(CONTENT, 100), (CONTENT, 101), (CONTENT, 102)]);
    assert_eq!(written(&port), [feed(1, 100), feed(1, 101)]);
    port.push(&verdicts());
    assert_eq!(written(&port), [verdicts()]);
    assert!(!port.calls(NOW) && port.calls(NOW + HEARTBEAT) && !port.calls(NOW + HEARTBEAT));
    assert!(matches!(port.answer(NOW + HEARTBEAT), Call::Unseat(channels) if channels == [1]));
    assert_eq!(port.unseat(1).unwrap().pieces(), 0..2);
}

#[test]
fn a_seat_follows_the_frames_that_were_made_before_it_and_overtakes_later_ones() {
    let (port, first) = seated(1);
    let pass = port.unseat(1).unwrap().pass;
    port.push(&feed(1, 1));
    port.seat(pass, first.clone());
    port.push(&feed(2, 3));
    publish(&first, &[(CONTENT, 2)]);
    assert_eq!(written(&port), [feed(1, 1), feed(1, 2), feed(2, 3)]);
}

#[test]
fn nothing_of_a_ring_comes_between_fragments_and_a_thin_link_refuses_a_long_piece() {
    let (port, first) = seated(1);
    allow(&port, 1, 1024);
    port.push(&feed(2, 5000));
    assert!(matches!(written(&port)[..], [ToDevice::Fragment { is_last: false, .. }]));
    publish(&first, &[(CONTENT, 10), (CONTENT, 2000), (CONTENT, 10)]);
    allow(&port, u64::MAX, 1024);
    assert!(
        matches!(&written(&port)[..], [.., ToDevice::Fragment { is_last: true, .. }, last] if *last == feed(1, 10))
    );
    assert!(port.calls(NOW));
    assert_eq!((port.all.held_bytes(), port.unseat(1).unwrap().pieces()), (0, 0..1));
}

#[test]
fn heartbeats_stop_while_the_feed_hangs() {
    let port = Ports::new(1 << 20).open(NOW);
    assert!(port.take(HEARTBEAT).is_none());
    port.all.pulse(HEARTBEAT);
    assert_eq!(port.take(HEARTBEAT).map(|load| (load.frames().len(), load.bytes())), Some((1, 0)));
}

#[test]
fn a_node_that_hangs_gives_no_echo() {
    let (port, hung) = (Ports::new(1 << 20).open(NOW), 3 * PULSE);
    port.received(Box::new(ToNode::Mark), hung);
    assert!(port.take(hung).is_none());
    port.all.pulse(hung);
    assert!(port.take(hung).is_some_and(|load| load.bytes() > 0));
}

#[test]
fn an_answer_leaves_after_what_the_ring_had_published_and_before_what_it_publishes_later() {
    let (port, first) = seated(1);
    allow(&port, 0, 1 << 16);
    let second = publish(&first, &[(CONTENT, 10)]);
    port.push_made(1, Frame::of(&feed(1, 20)), true);
    let third = publish(&second, &[(CONTENT, 30)]);
    port.push_made(1, Frame::of(&feed(1, 40)), true);
    publish(&third, &[(CONTENT, 50)]);
    allow(&port, u64::MAX, 1 << 16);
    assert_eq!(written(&port), [10, 20, 30, 40, 50].map(|bytes| feed(1, bytes)));
}

#[test]
fn only_bulk_that_waits_for_a_thread_holds_back_further_bulk_and_the_feed_is_called_when_it_is_written() {
    let all = Ports::new(1 << 20);
    let fill = |credit, is_bulk| {
        let ports = Vec::from_iter((0..100).map(|_| all.open(NOW)));
        for port in &ports {
            allow(port, credit, 1 << 20);
            port.push_made(1, Frame::of(&feed(1, UNWRITTEN_BYTES / 100 + 1)), is_bulk);
        }
        ports
    };
    let _live_and_without_credit = (fill(u64::MAX, false), fill(0, true));
    assert!(!all.are_writers_behind());
    let ports = fill(u64::MAX, true);
    assert!(all.are_writers_behind());
    let calls = ports.iter().filter(|port| !written(port).is_empty() && port.calls(NOW)).count();
    assert_eq!((calls, all.are_writers_behind()), (1, false));
    for port in &fill(u64::MAX, true) {
        port.close();
    }
    assert!(!all.are_writers_behind());
}

#[test]
fn a_silent_device_gets_verdicts_but_no_streams_until_it_is_heard() {
    for (is_hushed, silence, is_sent) in [(false, 3, true), (false, 4, false), (true, 8, true), (true, 9, false)] {
        let (port, now) = (Ports::new(1 << 20).open(NOW), Duration::from_secs(silence));
        assert!(port.received(ToNode::Hush(is_hushed).into(), NOW).is_none());
        port.push(&verdicts());
        port.push(&feed(0, 1000));
        let count = || std::iter::from_fn(|| port.take(now)).map(|load| load.frames().count()).sum::<usize>();
        assert_eq!(count(), 1 + usize::from(is_sent), "after {silence} s");
        port.heard(now);
        assert_eq!(count(), usize::from(!is_sent), "after {silence} s");
    }
}
