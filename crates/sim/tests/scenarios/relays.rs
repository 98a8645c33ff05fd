//! Stories about spaces that are served by more nodes than own them.

mod changing_owner;
mod crowds;
mod expiry;
mod far_devices;
mod lagging;
mod links;
mod old_cursors;
mod reports;
mod returns;
mod serving;
mod spreading;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use instep_model::{SpaceId, TreeId};
use instep_node::FeedConfig;
use instep_sim::{Link, Options, Tablet, World, ms};
use instep_wire::ToDevice;

/// A space with one writer, and readers of its orders.
struct HotSpace {
    world: World,
    space: SpaceId,
    writer: Tablet,
    readers: Vec<Tablet>,
    objects: Vec<TreeId>,
    orders: u64,
    /// Each reader that has been sent away by its node, in turn.
    moves: Rc<RefCell<Vec<Tablet>>>,
}

impl HotSpace {
    fn quiet(nodes: usize, readers: usize, feed: FeedConfig) -> Self {
        let mut world = World::new(Options { nodes, feed, ..Options::large(3) });
        let space = world.create_space();
        let writer = world.join(space, &["order", "photo"]);
        let readers: Vec<_> = (0..readers).map(|_| world.join(space, &["order"])).collect();
        let mut objects: Vec<_> = (0..40).map(|at| world.create(writer, ["order", "photo"][at % 2]).object).collect();
        objects.push(world.try_create(writer, "photo", Some(300_000)).unwrap().object);
        world.settle();
        let moves = Rc::<RefCell<Vec<_>>>::default();
        for (reader, moves) in readers.iter().map(|reader| (*reader, moves.clone())) {
            world.intercept(reader, move |message| {
                moves.borrow_mut().extend(matches!(message, ToDevice::Ended { .. }).then_some(reader));
            });
        }
        Self { world, space, writer, readers, objects, orders: 20, moves }
    }

    /// Six nodes, and twelve readers of a space that is far too hot for three.
    fn new() -> Self {
        let mut hot = Self::quiet(6, 12, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
        hot.write_for(10);
        assert!(hot.relayed().len() >= 4, "{:?}", hot.relayed());
        hot
    }

    fn write_for(&mut self, seconds: usize) {
        for object in self.objects.iter().cycle().take(20 * seconds) {
            self.world.edit(self.writer, *object);
            self.world.run_for(ms(50));
        }
    }

    /// Makes orders that take each reader 100 KB a second, and a few changes to photos.
    fn flood_for(&mut self, seconds: usize) {
        for _ in 0..seconds {
            self.world.edit(self.writer, self.objects[1]);
            for _ in 0..20 {
                self.make_order();
            }
        }
    }

    fn node_of(&self, reader: Tablet) -> Option<usize> {
        let instep_replica::Link::Connected(node) = self.world.status(reader).link else { return None };
        Some(node.into())
    }

    /// The readers that are served by a node that does not own the space, and that node.
    fn relayed(&self) -> Vec<(Tablet, usize)> {
        let owners = self.world.map().owners(&self.space).map(usize::from);
        let served = self.readers.iter().filter_map(|reader| Some((*reader, self.node_of(*reader)?)));
        served.filter(|(_, node)| !owners.contains(node)).collect()
    }

    /// How many readers each node has, if any.
    fn spread(&self) -> BTreeMap<usize, usize> {
        let mut counts = BTreeMap::new();
        for node in self.readers.iter().filter_map(|it| self.node_of(*it)) {
            *counts.entry(node).or_default() += 1;
        }
        counts
    }

    fn comparisons(&self) -> usize {
        self.readers.iter().map(|reader| self.world.traffic(*reader).comparisons).sum()
    }

    /// Floods for a second more, and checks that most readers are on relays, and that each one's beat in that second
    /// leaves it less than half a second's orders behind. Between beats it lacks up to a second's more.
    fn assert_keeping_up(&mut self) {
        let mut least = vec![u64::MAX; self.readers.len()];
        for _ in 0..20 {
            self.make_order();
            for (reader, least) in self.readers.iter().zip(&mut least) {
                *least = (self.orders - self.world.status(*reader).counts.present).min(*least);
            }
        }
        let lacking = least.into_iter().max().unwrap();
        assert!(lacking < 10 && self.relayed().len() >= 16, "{lacking} orders behind, {:?}", self.spread());
    }

    fn make_order(&mut self) {
        self.world.try_create(self.writer, "order", Some(5000)).unwrap();
        self.orders += 1;
        self.world.run_for(ms(50));
    }

    /// Makes photos for which the streams to these `relays` need 12 s. No beat can pass them.
    fn hold_up(&mut self, relays: &BTreeSet<usize>) {
        for relay in relays {
            self.world.set_link(self.world.nodes()[*relay], Link { bits_per_second: 2_000_000, ..Link::LAN });
        }
        for _ in 0..600 {
            _ = self.world.try_create(self.writer, "photo", Some(5000)).unwrap();
        }
    }

    fn send_readers_away(&mut self) {
        for reader in &self.readers {
            self.world.isolate(*reader);
            self.world.drop_connections(*reader, None);
        }
    }

    fn bring_readers_back(&mut self) {
        self.world.heal();
        for reader in &self.readers {
            self.world.call(*reader, |replica, now| replica.wake(now));
        }
    }

    /// Adds a node, and goes on with `write` until the new map is in force.
    fn add_node(&mut self, write: fn(&mut Self, usize)) {
        self.world.change_map(true, None);
        for _ in 0..30 {
            write(self, 1);
            if self.world.is_map_in_force() {
                return;
            }
        }
        panic!("the change of map does not end");
    }
}

#[test]
fn an_erasure_goes_through_relays_and_moves_no_reader() {
    let mut hot = HotSpace::new();
    let moves = hot.moves.borrow().len();
    for object in hot.objects.drain(..2) {
        crate::erasure::erase(&mut hot.world, object);
    }
    hot.write_for(2);
    assert!(hot.moves.borrow().len() == moves && !hot.relayed().is_empty());
    for reader in &hot.readers {
        assert_eq!(hot.world.file_with_erased(*reader), None);
    }
    hot.world.settle();
}
