//! Telling a node's folder that is only older than a deletion from one that has gone on without it, whatever the clocks say.

use instep_backup::{Entry, InCluster, Intent, Journal, Timelines};
use instep_disk::SimDisk;
use instep_model::{Members, SpaceId};
use instep_sim::{Crash, Options, World, logs_of_owners, plan_restore, secs};

use crate::cluster;

/// Whether a restore of one `folder` into a new cluster would keep the `journal` from deleting the space.
fn is_spared(world: &World, space: SpaceId, folder: &SimDisk, journal: &Journal) -> bool {
    let sources = plan_restore(world, &[folder], u64::MAX).unwrap().versions.remove(&space).unwrap();
    let blank = InCluster { members: Members::new(space, world.map().admin), alive_ms: None, log_ends: None };
    let mut timelines = Timelines::default();
    timelines.add(space, blank, sources, journal, |_| true);
    timelines.rescued_space(journal).is_some()
}

#[test]
fn a_folder_from_after_an_unnoticed_rollback_is_spared_even_if_its_node_was_away_at_the_deletion() {
    let (mut world, space, _) = cluster(Options::small(1));
    let tablet = world.join(space, &["order"]);
    world.create(tablet, "order");
    world.settle();
    let earlier = world.back_up_cluster();
    world.isolate(tablet);
    world.drop_connections(tablet, None);
    world.crash(world.nodes()[2], Crash::PowerLoss);

    // By the devices' clocks, every change is older than the deletion.
    let entry = Entry::new(space, "north", u64::MAX / 2, Intent::DeleteSpace, Vec::new());
    let mut journal = Journal::default();
    journal.suppose(vec![Entry { logs: logs_of_owners(&mut world, space), ..entry }]);
    world.roll_back_cluster(&earlier);
    world.reconnect(tablet);
    world.create(tablet, "order");
    world.settle();
    world.run_for(secs(3));

    for (older, later) in earlier.iter().zip(world.back_up_cluster()) {
        assert!(!is_spared(&world, space, older, &journal), "a deletion is not repeated in an older folder");
        assert!(is_spared(&world, space, &later, &journal), "a lost deletion takes later work");
    }
}
