//! Stories played out in the simulator. Besides what each asserts, the world checks every promise at every step.
//!
//! To watch one: `INSTEP_SIM_TRACE=1 cargo test -p instep-sim --test scenarios NAME -- --nocapture`.

mod access;
mod at_a_box;
mod backups;
mod batches;
mod bundles;
mod calls;
mod catching_up;
mod comparing;
mod copying;
mod dead_boxes;
mod dead_ends;
mod deletions;
mod device_folders;
mod digests;
mod erasure;
mod expiry_in_the_feed;
mod failing_boxes;
mod far_behind;
mod fetching;
mod field_cases;
mod former_writers;
mod getting_in_step;
mod groups;
mod hidden_deletions;
mod homes;
mod inside_a_box;
mod journals;
mod large_data;
mod links;
mod lost_entries;
mod lying_boxes;
mod maps;
mod moving_goals;
mod names;
mod old_content;
mod old_heads;
mod on_demand;
mod orphans;
mod outliving_folders;
mod paces;
mod payloads;
mod persisting;
mod private_types;
mod reading;
mod rebuilds;
mod recovery;
mod refusals;
mod relays;
mod repeats;
mod retention;
mod returning_names;
mod rights;
mod rings;
mod salvage;
mod seeds;
mod shared_links;
mod stalls;
mod syncing;
mod thin_links;
mod ticks;
mod traps;
mod turns_to_save;
mod turns_to_upload;

use instep_model::{SpaceId, TreeId};
use instep_sim::{Host, Link, Options, Tablet, World, ms};

/// A cluster with one space, and that space's owners.
fn cluster(options: Options) -> (World, SpaceId, [Host; 3]) {
    let mut world = World::new(options);
    let space = world.create_space();
    let owners = world.owners(space);
    (world, space, owners)
}

/// Nodes that have a device without cursors compare, however large its types are.
fn never_sampling(options: Options) -> Options {
    Options { feed: instep_node::FeedConfig { sampled_trees: u64::MAX, ..options.feed }, ..options }
}

/// A small cluster whose nodes are 20 ms apart, so that a story can step in between two of their messages.
fn spread_cluster(seed: u64) -> (World, SpaceId, [Host; 3]) {
    let (mut world, space, owners) = cluster(Options::small(seed));
    for node in owners {
        world.set_link(node, Link { delay: ms(10), ..Link::LAN });
    }
    (world, space, owners)
}

/// Has `writer` create and save `count` objects, of so many opaque bytes or else a little JSON.
fn fill(world: &mut World, writer: Tablet, ty: &str, count: usize, bytes: Option<usize>) -> Vec<TreeId> {
    let objects = (0..count).map(|_| world.try_create(writer, ty, bytes).unwrap().object).collect();
    world.sync(writer);
    objects
}

fn link(megabits: f64, round_trip_ms: u64) -> Link {
    Link { delay: ms(round_trip_ms) / 2, jitter: ms(0), bits_per_second: (megabits * 1e6) as u64 }
}
