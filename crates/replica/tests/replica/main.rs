//! The replica alone on a simulated disk, and in the simulator against real nodes.

mod alone;
mod backlogs;
mod changed;
mod conflicts;
mod cut_off;
mod cuts;
mod damage;
mod damaged_batches;
mod fetching;
mod full_disk;
mod guessing;
mod lacking;
mod layers;
mod leases;
mod links;
mod many_heads;
mod outcomes;
mod pins;
mod reads;
mod retrying;
mod saving;
mod sharing;
mod thin;
mod uploads;
mod values;
mod within_heads;

use instep_model::{SpaceId, TreeId, TypeName};
use instep_replica::{Edit, Keyed, Now, Replica, Staged, Written};
use instep_sim::{Host, Link, Options, Tablet, World, ms};

/// A round trip of 60 ms at 20 Mbit/s.
const FIELD: Link = Link { delay: ms(30), jitter: ms(0), bits_per_second: 20_000_000 };
const ROUND_TRIP: std::time::Duration = ms(60);

/// Makes `edit`, which starts an object, always under the same key.
fn create_keyed(replica: &mut Replica, space: SpaceId, edit: Edit, now: Now) -> instep_replica::Result<Written> {
    let mut writes = [Staged { target: edit.target, contents: vec![edit.content] }];
    let key = replica.stager().key_writes("form 7", &mut writes)?;
    let [Staged { target, mut contents }] = writes;
    let edits = vec![Edit { target, content: contents.remove(0) }];
    Ok(match replica.write_keyed(space, &key, (None, edits), 1, now)?.1 {
        Keyed::New(mut written) => written.remove(0),
        Keyed::Repeated(written) => written,
    })
}

fn ty(name: &str) -> TypeName {
    TypeName::new(name).unwrap()
}

/// A cluster, a device on a fast link that selects everything, and one in the field that selects orders.
struct Depot {
    world: World,
    space: SpaceId,
    office: Tablet,
    crew: Tablet,
}

impl Depot {
    fn new(seed: u64) -> Self {
        let mut world = World::new(Options::large(seed));
        let space = world.create_space();
        let (office, crew) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
        world.set_link(office, Link::LAN);
        world.set_link(crew, FIELD);
        world.sync(office);
        world.sync(crew);
        Self { world, space, office, crew }
    }

    /// Has the office save `count` new objects of `bytes` each.
    fn publish(&mut self, ty: &str, count: usize, bytes: usize) -> Vec<TreeId> {
        let made = (0..count).map(|_| self.world.try_create(self.office, ty, Some(bytes)).unwrap().object).collect();
        self.world.sync(self.office);
        made
    }

    /// The node that serves the crew.
    fn home(&self) -> Host {
        let instep_replica::Link::Connected(node) = self.world.status(self.crew).link else { panic!("not connected") };
        let place = self.world.map().owners(&self.space).iter().position(|owner| *owner == node);
        self.world.owners(self.space)[place.unwrap()]
    }

    fn come_back(&mut self) {
        self.world.heal();
        self.world.call(self.crew, |replica, now| replica.wake(now));
    }

    /// The bytes that the crew receives during `story`.
    fn downloaded(&mut self, story: impl FnOnce(&mut Self)) -> usize {
        let before = self.world.traffic(self.crew).bytes_down;
        story(self);
        self.world.traffic(self.crew).bytes_down - before
    }
}
