//! A family of seeds in which a crowd brings its backlogs through one narrow place, beside tablets of another space.

use std::time::Duration;

use instep_model::Role;
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{Outcome, Run, TYPES};
use crate::{Backlog, DiskSpeed, Link, Options, SharedLink, Tablet, Uplink, World, ms, secs};

const SMALL: &str = TYPES[0];
const BULK: &str = TYPES[2];
/// How long the narrow place needs for all backlogs.
const BUSY_FOR: Duration = secs(12);
/// What devices may send, over their backlogs.
const MOST_SENT: f64 = 1.25;
/// What a change takes on a link besides its payload.
const CHANGE_BYTES: usize = 200;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Narrow {
    BetweenNodes,
    Disks,
    ShortUplink,
    BloatedUplink,
}

/// Fails if one space's bulk holds up another's small writes or syncs, or is sent twice. The seed modulo 4 picks the narrow
/// place: the links between nodes, their disks, or an uplink with a short or a bloated queue.
pub fn run_crowd_seed(seed: u64, trace: bool) -> Outcome {
    let narrow = [Narrow::BetweenNodes, Narrow::Disks, Narrow::ShortUplink, Narrow::BloatedUplink][seed as usize % 4];
    let mut run = Run::empty(World::new(Options { trace, ..Options::large(seed) }));
    // Its story stays the same whatever the protocol is.
    let story = &mut SmallRng::seed_from_u64(seed);
    let (devices, spaces) = (pick(story, &[3, 8, 20]), pick(story, &[1, 3]));
    let crowd = Vec::from_iter((0..spaces).flat_map(|_| run.new_space_with(devices / spaces)));
    let bystanders = run.new_space_with(2);
    let megabits = run.narrow(narrow, story, &[&crowd[..], &bystanders].concat());
    for tablet in crowd.iter().chain(&bystanders) {
        run.world.select_with_on_demand(*tablet, &[SMALL], &[BULK]);
        run.world.sync(*tablet);
    }
    let at_rest = run.world.watch(&bystanders, SMALL, secs(3), |_| false);

    let (bytes, batch) = pick(story, &[(2000, 1), (10_000, 1), (10_000, 100), (10_000, usize::MAX), (200_000, 1)]);
    let each = (megabits * 1e6 / 8.0 * BUSY_FOR.as_secs_f64()) as usize / crowd.len();
    let backlog = Backlog { ty: BULK, objects: each.div_ceil(bytes + CHANGE_BYTES), bytes, batch };
    for tablet in &crowd {
        run.world.give_backlog(*tablet, backlog);
    }
    let story = format!("{narrow:?} of {megabits} Mbit/s, and {} devices with {backlog:?}", crowd.len());
    run.world.trace(run.world.operator(), format_args!("CROWD {story}"));
    let sent = |world: &World| crowd.iter().map(|tablet| world.traffic(*tablet).bytes_up).sum::<usize>();
    let before = sent(&run.world);
    let watched = run.world.bring_backlogs(&crowd, &bystanders, SMALL, 10 * BUSY_FOR);
    let times = (sent(&run.world) - before) as f64 / (crowd.len() * backlog.objects * (bytes + CHANGE_BYTES)) as f64;
    let (save, sync) = (watched.longest_save(), watched.longest_sync());
    run.world
        .trace(run.world.operator(), format_args!("CROWD took {:?}: {save:?}, {sync:?}, {times:.2}", watched.lasted));
    assert!(times <= MOST_SENT, "devices sent their backlogs {times:.2} times, with {story}");
    watched.check_nobody_was_held_up(&at_rest);
    run.count(narrow);
    let converged_in = run.world.settle();
    run.outcome(converged_in)
}

fn pick<T: Copy>(story: &mut SmallRng, among: &[T]) -> T {
    *among.choose(story).expect("something to pick from")
}

impl Run {
    fn new_space_with(&mut self, writers: usize) -> Vec<Tablet> {
        let space = self.world.create_space();
        let tablets = Vec::from_iter((0..writers).map(|_| self.world.add_device(space)));
        let grant = self.world.grant(&tablets, Some(Role::Writer));
        self.world.wait_saved(grant);
        tablets
    }

    /// Makes one place narrow, and returns its rate in Mbit/s.
    fn narrow(&mut self, narrow: Narrow, story: &mut SmallRng, tablets: &[Tablet]) -> f64 {
        let megabits = pick(story, &[5.0, 10.0, 20.0]);
        match narrow {
            Narrow::BetweenNodes => {
                let delay = ms(pick(story, &[1, 15]));
                self.world.cap_links_between_nodes(SharedLink::new(megabits, delay, ms(50)));
            }
            Narrow::Disks => {
                let fsync = ms(pick(story, &[1, 10]));
                let speed = DiskSpeed { bytes_per_second: (megabits * 1e6 / 8.0) as u64, fsync };
                for node in self.world.nodes.clone() {
                    self.world.set_disk_speed(node, Some(speed));
                }
            }
            Narrow::ShortUplink | Narrow::BloatedUplink => {
                let queue = if narrow == Narrow::ShortUplink { ms(30) } else { secs(2) };
                let site = self.world.add_site(Uplink::new(4.0 * megabits, megabits, queue));
                for tablet in tablets {
                    self.world.move_to(*tablet, Some(site));
                    self.world.set_link(*tablet, Link { delay: ms(1), ..Link::WIFI });
                }
            }
        }
        megabits
    }
}
