//! Who gets room for a long batch.

use instep_model::{Change, Heads, Kind, Payload, SecretKey, TreeId};

use super::*;

const CHANGES: u32 = 1000;

/// Sends batches of 16 MB. Gathering does not mind that all their records are the same.
struct Senders {
    gathering: Gathering,
    record: Record,
    now: Now,
}

impl Senders {
    fn new() -> Self {
        let (key, parents) = (SecretKey::from_seed([1; 32]), Heads::one(ChangeId([2; 32])));
        let payload = Payload::Inline(vec![0; 16_000].into());
        let change = Change::sign(&key, TreeId::default(), parents, 0, Kind::Opaque, payload).unwrap();
        let record = Record { ty: "scan".parse().unwrap(), nonce: None, change };
        Self { gathering: Gathering::default(), record, now: Now::ZERO }
    }

    /// Each sender has a space of its own.
    fn send(&mut self, sender: u8, is_writer: bool, changes: std::ops::Range<u32>) -> Gathered {
        let batch = BatchName { last: self.record.change.id(), changes: CHANGES, bytes: 16_200 * CHANGES };
        let (space, records) = (SpaceId([sender; 32]), vec![self.record.clone(); changes.len()]);
        let part = Part { space, standing: None, batch, after: changes.start, records, is_valid: true, piece: None };
        self.now += Duration::from_millis(1);
        let gathered = self.gathering.add(DeviceId([sender; 32]), is_writer, part, self.now);
        assert!(self.gathering.reserved_bytes <= RESERVED_BYTES && self.gathering.unreserved_bytes <= UNRESERVED_BYTES);
        gathered
    }

    /// Has a writer go on from what the node has, and says whether its batch is whole then.
    fn go_on(&mut self, sender: u8, changes: u32) -> bool {
        let Gathered::Some(held, _) = self.send(sender, true, 0..0) else { return false };
        let is_whole = matches!(self.send(sender, true, held..CHANGES.min(held + changes)), Gathered::All(_));
        if is_whole {
            self.gathering.conclude(SpaceId([sender; 32]), self.record.change.id(), CHANGES, Verdict::Saved);
        }
        is_whole
    }
}

#[test]
fn a_quick_batch_passes_a_crowd_of_slow_ones_at_any_time_and_all_of_those_end() {
    let mut senders = Senders::new();
    let mut slow = Vec::from_iter(0..60);
    for quick in 100..250 {
        senders.now += Duration::from_secs(20);
        slow.retain(|sender| !senders.go_on(*sender, 20));
        assert!((0..10).any(|_| senders.go_on(quick, CHANGES / 10)), "batch {quick} waits");
    }
    assert!(slow.is_empty(), "{slow:?}");
}

#[test]
fn senders_that_may_not_write_leave_most_reservations_to_writers() {
    let mut senders = Senders::new();
    for sender in 0..100 {
        senders.send(sender, false, 0..1);
    }
    assert!(senders.gathering.reserved_bytes <= STRANGERS_BYTES && senders.gathering.unreserved_bytes == 0);
}

#[test]
fn repeating_a_part_keeps_no_reservation() {
    let mut senders = Senders::new();
    for _ in 0..2 {
        for sender in 0..20 {
            senders.send(sender, false, 0..1);
        }
        assert!(matches!(senders.send(99, false, 0..1), Gathered::NoRoom));
        senders.now += KEPT_IN_A_CROWD * 2 / 3;
    }
    assert!(matches!(senders.send(99, false, 0..1), Gathered::Some(1, 0)));
}
