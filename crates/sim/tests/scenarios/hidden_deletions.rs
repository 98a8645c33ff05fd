//! A deletion that only an absent owner has logged. Nothing that it will delete may be confirmed meanwhile.

use instep_model::{ChangeId, SpaceId};
use instep_sim::{Crash, Link, Options, Tablet, World, ms, secs};

use crate::cluster;

/// Has the first owner log what `delete` starts, and cuts it and the operator off before any other owner has that.
fn strand(world: &mut World, space: SpaceId, delete: impl FnOnce(&mut World) -> ChangeId) -> ChangeId {
    let [absent, others @ ..] = world.owners(space);
    world.run_for(secs(3));
    world.separate(world.operator(), &others);
    // What it ships is still on this link when the link is cut.
    world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
    let deletion = delete(world);
    assert!(world.run_until_logged(absent));
    world.isolate(absent);
    world.isolate(world.operator());
    for other in others {
        world.drop_connections(absent, Some(other));
    }
    deletion
}

#[track_caller]
fn assert_waits(world: &mut World, tablet: Tablet, write: ChangeId) {
    world.run_for(secs(90));
    assert!(!world.is_saved(write) && world.status(tablet).refused == 0, "a write that may be doomed is decided");
}

#[test]
fn no_write_is_saved_in_a_space_whose_deletion_is_hidden_even_after_restarts() {
    let (mut world, space, [_, partners @ ..]) = cluster(Options::small(1));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    let deletion = strand(&mut world, space, |world| world.delete_space(space));
    let write = world.create(tablet, "order").change;
    assert_waits(&mut world, tablet, write);
    for partner in partners {
        world.crash_for(partner, Crash::PowerLoss, secs(1));
    }
    assert_waits(&mut world, tablet, write);
    assert!(!world.is_saved(deletion));
    world.settle();
    assert!(world.is_saved(deletion) && !world.is_saved(write));
}

#[test]
fn a_hidden_erasure_holds_up_only_its_object_and_only_until_it_is_known_to_be_lost() {
    let (mut world, space, [absent, ..]) = cluster(Options::small(1));
    let tablet = world.join(space, &["order"]);
    let [erased, other] = [(); 2].map(|()| world.create(tablet, "order").object);
    world.sync(tablet);
    strand(&mut world, space, |world| world.erase(erased));
    let [held, free] = [erased, other].map(|object| world.edit(tablet, object));
    assert_waits(&mut world, tablet, held);
    assert!(world.is_saved(free));

    world.wipe(absent);
    world.reconnect(absent);
    world.isolate(world.operator());
    world.start(absent);
    world.wait_saved(held);
}
