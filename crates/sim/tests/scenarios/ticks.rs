//! Under steady load, offers wait for a long tick. That may hold up nobody who waits, and weakens no check.

use std::time::Duration;

use instep_model::{ChangeId, SpaceId};
use instep_replica::SaveState;
use instep_sim::{Host, Options, Tablet, World, ms, secs};

use crate::cluster;

const LONG_TICK_MS: u64 = 32;
/// With short ticks alone, no write takes longer than this on the simulator's disks and links.
const USUAL_MS: u64 = 20;

/// Nodes that take any load for a steady one.
fn ticking_cluster() -> (World, SpaceId, [Host; 3]) {
    cluster(Options { always_streams: true, ..Options::large(1) })
}

/// A writer that its node has seen to pause between writes.
fn casual_writer(world: &mut World, space: SpaceId, node: Host) -> Tablet {
    let writer = world.join(space, &["order"]);
    world.reach_only(writer, node);
    world.sync(writer);
    for _ in 0..2 {
        write(world, writer);
        world.run_for(ms(300));
    }
    writer
}

fn await_verdict(world: &mut World, writer: Tablet, change: ChangeId) -> Duration {
    world.wait_until("the verdict", secs(5), |world| {
        matches!(world.replica(writer).save_state(writer.space, change), Ok(SaveState::Saved | SaveState::Refused(_)))
    })
}

fn write(world: &mut World, writer: Tablet) -> Duration {
    let change = world.create(writer, "order").change;
    await_verdict(world, writer, change)
}

#[test]
fn a_writer_that_waits_for_each_save_and_a_sync_wait_for_no_long_tick() {
    let (mut world, space, [node, ..]) = ticking_cluster();
    let writer = casual_writer(&mut world, space, node);
    let others = Vec::from_iter((0..20).map(|_| casual_writer(&mut world, space, node)));
    let mut casual = Duration::ZERO;
    for pause in 200..200 + LONG_TICK_MS {
        world.run_for(ms(pause));
        casual = casual.max(write(&mut world, writer));
    }
    assert!((ms(LONG_TICK_MS)..ms(LONG_TICK_MS + USUAL_MS)).contains(&casual), "a casual write took {casual:?}");

    for _ in 0..6 {
        write(&mut world, writer);
    }
    let (mut writing, mut syncing) = (Duration::ZERO, Duration::ZERO);
    for other in &others {
        world.create(*other, "order");
        writing += write(&mut world, writer);
    }
    for other in &others {
        world.run_for(ms(50));
        world.create(*other, "order");
        world.run_for(ms(5));
        syncing += world.sync(writer);
    }
    let [write, sync] = [writing, syncing].map(|total| total / others.len() as u32);
    println!("on average a write took {write:?}, and a sync {sync:?}");
    assert!(write.max(sync) <= ms(USUAL_MS));
    world.settle();
}

#[test]
fn an_offer_that_waits_for_a_long_tick_meets_a_revocation_that_its_node_has_yet_to_be_sent() {
    let (mut world, space, owners) = ticking_cluster();
    world.reach_only(world.operator(), owners[0]);
    // The last owner hears of the first one's records through the second, with a heartbeat.
    world.separate(owners[2], &owners[..1]);
    let mut offered = 0;
    for trial in 0..8 {
        let writer = casual_writer(&mut world, space, owners[2]);
        world.run_for(ms(37 * trial));
        let revocation = world.grant(&[writer], None);
        world.wait_saved(revocation);
        // Now and then that comes at once, and the device itself refuses the write.
        if let Ok(written) = world.try_create(writer, "order", None) {
            await_verdict(&mut world, writer, written.change);
            assert!(!world.is_saved(written.change));
            offered += 1;
        }
    }
    assert!(offered >= 3, "only {offered} writes came before the news of their revocation");
    world.settle();
}
