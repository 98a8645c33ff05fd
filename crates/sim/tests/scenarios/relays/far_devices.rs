//! Devices whose round trips take seconds, so that each move to another node costs them a quarter of a minute.

use std::collections::BTreeSet;

use instep_node::FeedConfig;
use instep_sim::{Tablet, secs};

use super::HotSpace;
use crate::{fill, link};

const ROUND_TRIP_MS: u64 = 4800;
const MISSED_HEADS: u64 = 600;

/// So many readers, of which the first are `far`, and come back now from an absence.
fn returning(feed: FeedConfig, readers: usize, far: usize, has_cursors: bool) -> (HotSpace, Vec<Tablet>) {
    let mut hot = HotSpace::quiet(4, readers, feed);
    let far = hot.readers[..far].to_vec();
    for reader in &far {
        hot.world.isolate(*reader);
        hot.world.drop_connections(*reader, None);
        hot.world.set_link(*reader, link(0.02, ROUND_TRIP_MS));
    }
    hot.world.select(hot.writer, &["order", "photo", "log"]);
    fill(&mut hot.world, hot.writer, "log", MISSED_HEADS as usize, None);
    hot.world.heal();
    for reader in &far {
        if !has_cursors {
            hot.world.call(*reader, |replica, now| replica.forget_cursors(now)).unwrap();
        }
        hot.world.call(*reader, |replica, now| replica.wake(now));
    }
    (hot, far)
}

impl HotSpace {
    fn has_heads(&self, reader: Tablet) -> bool {
        self.world.status(reader).counts.skipped > MISSED_HEADS + 20
    }

    fn moves_of(&self, reader: Tablet) -> usize {
        self.moves.borrow().iter().filter(|moved| **moved == reader).count()
    }
}

/// The space is hot only while the device is served. So the relay has been let go when it arrives there, and is wanted again
/// once it is back with an owner.
#[test]
fn a_far_device_gets_its_heads_in_time_although_a_relay_comes_and_goes() {
    // A minute, 64 bytes for each head at 20 kbit/s, and four round trips.
    let promised_seconds = 60 + MISSED_HEADS * 64 / 2500 + 4 * ROUND_TRIP_MS / 1000;
    for readers in [8, 4, 2] {
        for has_cursors in [true, false] {
            let feed = FeedConfig { serve_bytes_per_s: 200, ..FeedConfig::default() };
            let (mut hot, far) = returning(feed, readers, 1, has_cursors);
            hot.moves.take();
            let is_in_time = (0..promised_seconds).any(|_| {
                if hot.node_of(far[0]).is_some() {
                    hot.world.edit(hot.writer, hot.objects[0]);
                }
                hot.world.run_for(secs(1));
                hot.has_heads(far[0])
            });
            assert_eq!((is_in_time, hot.moves_of(far[0])), (true, 0), "{readers} readers, cursors: {has_cursors}");
            hot.world.settle();
        }
    }
}

/// Sixteen far devices come back to a space that stays hot. Returns how many are handed on before they have their heads,
/// and how many are on the relay in the end.
fn far_crowd(crowd_starts: u32) -> (usize, usize) {
    let feed = FeedConfig { serve_bytes_per_s: 200, crowd_starts, ..FeedConfig::default() };
    let (mut hot, far) = returning(feed, 16, 16, true);
    hot.moves.take();
    let mut early = BTreeSet::<&Tablet>::new();
    for _ in 0..150 {
        hot.world.edit(hot.writer, hot.objects[0]);
        hot.world.run_for(secs(1));
        early.extend(far.iter().filter(|it| hot.moves_of(**it) > 0 && !hot.has_heads(**it)));
    }
    assert!(far.iter().all(|reader| hot.has_heads(*reader)));
    (early.len(), hot.relayed().len())
}

#[test]
fn far_devices_are_handed_on_once_they_have_their_heads() {
    let (early, relayed) = far_crowd(128);
    assert!(early == 0 && relayed >= 3, "{early} early, {relayed} relayed");
}

#[test]
fn an_owner_keeps_only_so_many_far_devices() {
    let (early, _) = far_crowd(1);
    assert!(early >= 3, "{early} early");
}

/// The burst that the devices have yet to get is what makes the space hot.
#[test]
fn far_devices_that_have_been_in_step_are_not_handed_on_in_the_middle_of_a_burst() {
    let (mut hot, far) = returning(FeedConfig { serve_bytes_per_s: 4000, ..FeedConfig::default() }, 8, 8, true);
    hot.world.wait_until("all are in step", secs(200), |world| far.iter().all(|it| world.status(*it).in_step));
    hot.world.run_for(secs(60));
    let homes = Vec::from_iter(far.iter().map(|reader| hot.node_of(*reader)));
    fill(&mut hot.world, hot.writer, "order", 100, Some(1000));
    let digest = hot.world.status(hot.writer).digest;
    for second in 0..120 {
        hot.world.run_for(secs(1));
        for (reader, home) in far.iter().zip(&homes).filter(|(it, _)| hot.world.status(**it).digest != digest) {
            assert!(second < 60 && hot.node_of(*reader) == *home, "it has left, or lacks heads, after {second} s");
        }
    }
    hot.world.settle();
}
