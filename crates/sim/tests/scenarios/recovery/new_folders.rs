//! Folders that are being made, or of which only a part is left.

use instep_disk::{Disk, SimDisk};
use instep_sim::{Crash, Options, ms, secs};

use crate::{cluster, fill};

const CRASHES: [Crash; 3] = [Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss];

#[test]
fn a_node_that_has_only_an_index_left_starts_as_an_empty_one() {
    for keeps_ledger in [false, true] {
        let (mut world, space, [a, ..]) = cluster(Options::small(1));
        let writer = world.join(space, &["order"]);
        fill(&mut world, writer, "order", 20, None);
        world.run_for(secs(2));
        let rest = world.disk(a).snapshot();
        let is_kept = |path: &str| path.starts_with("store/index-") || keeps_ledger && path.starts_with("ledger-");
        for (path, _) in rest.files().iter().filter(|(path, _)| !is_kept(path)) {
            rest.remove(path).unwrap();
        }
        world.restore(a, &rest, false);
        world.start(a);
        assert!(world.is_up(a), "the folder does not open");
        assert!(world.node(a).status().recovering);
        world.settle();
        world.verify_disks();
    }
}

#[test]
fn a_node_and_a_device_may_crash_at_any_write_of_making_their_folders() {
    for (writes, how) in (0..60).flat_map(|writes| CRASHES.map(|how| (writes, how))) {
        println!("{how:?} after {writes} writes");
        let (mut world, space, [a, ..]) = cluster(Options::small(writes));
        let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
        fill(&mut world, writer, "order", 3, None);
        for host in [a, reader.host] {
            world.restore(host, &SimDisk::new(0), false);
            world.crash_after_writes(host, writes, how, ms(100));
            world.start(host);
        }
        world.run_for(secs(1));
        world.settle();
    }
}
