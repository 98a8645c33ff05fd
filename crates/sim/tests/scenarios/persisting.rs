//! A node whose ledger is slow to write: what it holds back meanwhile, and what a crash in between leaves.

use instep_model::Role;
use instep_sim::{Crash, Options, ms, secs};

use crate::{cluster, fill};

const PERSIST: Option<&str> = Some("persist the ledger");

fn pledging_soon(seed: u64) -> Options {
    Options { pledge_after: Some(secs(1)), ..Options::small(seed) }
}

#[test]
fn a_node_that_waits_for_its_ledger_saves_nothing_and_goes_on_afterwards() {
    let (mut world, space, [a, b, c]) = cluster(pledging_soon(1));
    let tablet = world.join(space, &["order"]);
    fill(&mut world, tablet, "order", 1, None);
    world.hold_jobs(a, PERSIST);
    world.crash(c, Crash::Kill);
    world.wait_until("the pledge waits for the disk", secs(10), |world| world.held_jobs(a) > 0);
    world.try_create(tablet, "order", None).unwrap();
    world.run_for(secs(2));
    assert_eq!(world.status(tablet).unsaved, 1, "a node has voted under a pledge that it could still forget");
    assert!(world.node(a).status().can_restart_without.is_empty());

    world.hold_jobs(a, None);
    world.sync(tablet);
    let has_note = |world: &mut instep_sim::World, node| !world.node(node).status().can_restart_without.is_empty();
    world.wait_until("the notes are written", secs(10), |world| has_note(world, a) && has_note(world, b));
    world.settle();
}

#[test]
fn a_node_whose_ledger_hangs_says_so_and_sheds_its_devices() {
    let (mut world, space, [a, _, c]) = cluster(pledging_soon(2));
    let tablets = [(); 6].map(|()| world.join(space, &["order"]));
    world.crash(c, Crash::Kill);
    world.hold_jobs(a, PERSIST);
    for tablet in tablets {
        world.try_create(tablet, "order", None).unwrap();
    }
    world.wait_until("the pledge waits for the disk", secs(10), |world| world.held_jobs(a) > 0);
    assert!(world.node(a).status().devices > 0, "the story needs a device on that node");
    world.run_for(secs(12));
    let status = world.node(a).status();
    assert!(world.node(a).report().is_disk_hung() && status.storage_stalled && !status.ready, "{status:?}");
    assert!(status.devices == 0 && status.peers.iter().all(|peer| !peer.connected), "{status:?}");
    world.hold_jobs(a, None);
    world.settle();
}

/// Each write of the ledger during a change of map is cut off in turn, before it has begun and half way.
#[test]
fn a_power_cut_before_any_write_of_the_ledger_in_a_change_of_map_loses_nothing() {
    let mut cuts = 0;
    for (skipped, is_half_way) in (0..8).flat_map(|skipped| [(skipped, false), (skipped, true)]) {
        let (mut world, space, [a, _, c]) = cluster(pledging_soon(3 + skipped));
        let (tablet, revoked) = (world.join(space, &["order"]), world.join(space, &["order"]));
        fill(&mut world, tablet, "order", 3, None);
        world.hold_jobs(a, PERSIST);
        world.propose_map(true, Some(c));
        for passed in 0..=skipped {
            if world.run_until(secs(10), |world| world.held_jobs(a) > 0).is_none() {
                break;
            }
            world.try_create(tablet, "order", None).unwrap();
            world.run_for(ms(20));
            if passed < skipped {
                world.run_held_jobs(a);
                continue;
            }
            cuts += 1;
            if is_half_way {
                world.crash_after_writes(a, 2, Crash::WorstPowerLoss, ms(100));
            } else {
                world.crash_for(a, Crash::WorstPowerLoss, ms(100));
            }
        }
        world.hold_jobs(a, None);
        world.grant(&[revoked], None::<Role>);
        world.settle();
    }
    assert!(cuts >= 10, "only {cuts} writes were cut off");
}
