//! Stories about spaces that are served by more nodes than own them: who relays, and where devices go.

mod changing_owner;
mod lagging;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use instep_model::{Role, SpaceId, TreeId};
use instep_node::FeedConfig;
use instep_sim::{Crash, Link, Options, Tablet, World, ms, secs};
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
        self.readers.iter().filter_map(|it| self.node_of(*it)).for_each(|node| *counts.entry(node).or_default() += 1);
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
        (0..600).for_each(|_| _ = self.world.try_create(self.writer, "photo", Some(5000)).unwrap());
    }

    fn send_readers_away(&mut self) {
        for reader in &self.readers {
            self.world.isolate(*reader);
            self.world.drop_connections(*reader, None);
        }
    }

    fn bring_readers_back(&mut self) {
        self.world.heal();
        self.readers.iter().for_each(|reader| self.world.call(*reader, |replica, now| replica.wake(now)));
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
fn relays_take_a_hot_space_and_give_it_back_and_no_device_has_to_compare() {
    let mut hot = HotSpace::new();
    let comparisons = hot.comparisons();
    hot.write_for(5);
    hot.world.run_for(secs(30));
    assert_eq!((hot.relayed().len(), hot.comparisons()), (0, comparisons));
    assert!(hot.world.nodes().iter().all(|node| hot.world.node(*node).feed_stats().relayed_spaces == 0));
    hot.world.settle();
}

#[test]
fn a_device_on_a_relay_writes_syncs_and_widens_and_is_cut_off_when_revoked() {
    let mut hot = HotSpace::new();
    let [(busy, _), (revoked, _), ..] = hot.relayed()[..] else { unreachable!() };
    let made = hot.world.create(busy, "order");
    hot.world.wait_saved(made.change);
    hot.world.select(busy, &["order", "photo"]);
    hot.world.sync(busy);
    assert_eq!(hot.world.status(busy).counts.present, 42);
    assert!(hot.relayed().iter().any(|(reader, _)| *reader == busy));

    let revocation = hot.world.grant(&[revoked], None::<Role>);
    hot.world.wait_saved(revocation);
    let secret = hot.world.create(hot.writer, "order");
    hot.write_for(3);
    assert!(hot.world.list(revoked).unwrap().iter().all(|entry| entry.id != secret.object));
    hot.world.settle();
}

#[test]
fn a_revoked_device_that_is_sent_to_a_relay_is_told_so_and_has_its_writes_refused() {
    let mut hot = HotSpace::new();
    for (revoked, _) in hot.relayed().into_iter().take(3) {
        hot.world.isolate(revoked);
        hot.world.drop_connections(revoked, None);
        let revocation = hot.world.grant(&[revoked], None::<Role>);
        hot.world.wait_saved(revocation);
        hot.world.create(revoked, "order");
        hot.world.reconnect(revoked);
        hot.write_for(10);
        let status = hot.world.status(revoked);
        assert!(matches!(status.link, instep_replica::Link::Denied(_)) && status.refused == 1, "{status:?}");
    }
}

#[test]
fn a_revoked_device_that_reaches_only_its_relay_is_told_so_and_goes_on_after_a_grant() {
    // Among so many, a device that looked for its relay by chance would take minutes.
    let mut hot = HotSpace::quiet(24, 12, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
    hot.write_for(15);
    let is_denied = |world: &World, it| matches!(world.status(it).link, instep_replica::Link::Denied(_));
    let relayed = Vec::from_iter(hot.relayed().into_iter().take(3));
    let revoked = Vec::from_iter(relayed.iter().map(|(reader, _)| *reader));
    relayed.iter().for_each(|(reader, relay)| hot.world.reach_only(*reader, hot.world.nodes()[*relay]));
    let revocation = hot.world.grant(&revoked, None::<Role>);
    hot.world.wait_saved(revocation);
    hot.write_for(10);
    assert!(revoked.len() == 3 && revoked.iter().all(|reader| is_denied(&hot.world, *reader)));
    hot.world.grant(&revoked, Some(Role::Reader));
    hot.write_for(50);
    assert!(revoked.iter().all(|reader| hot.node_of(*reader).is_some()));
}

#[test]
fn a_device_that_must_compare_is_not_passed_to_and_fro() {
    let mut hot = HotSpace::new();
    for (reader, _) in hot.relayed() {
        let (before, mut is_spoilt, ends) = (hot.comparisons(), false, Rc::new(Cell::new(0)));
        let counted = ends.clone();
        hot.world.intercept(reader, move |message| match message {
            ToDevice::Feed { state: Some(state), .. } if !is_spoilt => {
                (state.digest.0[0], is_spoilt) = (!state.digest.0[0], true)
            }
            ToDevice::Ended { .. } => counted.set(counted.get() + 1),
            _ => {}
        });
        hot.write_for(3);
        hot.world.sync(reader);
        assert!(hot.comparisons() > before && ends.get() == 1, "it was sent on {} times", ends.get());
    }
    hot.world.settle();
}

#[test]
fn a_space_far_below_the_limit_is_shared_with_idle_nodes_and_so_are_a_dead_owners_devices() {
    // Devices choose their owners at random, and one with under 64 of them invites no relay.
    let mut hot = HotSpace::quiet(6, 300, FeedConfig { spread_bytes_per_s: 10_000, ..FeedConfig::default() });
    hot.write_for(6);
    let spread = hot.spread();
    assert!(spread.len() == 6 && spread.values().all(|readers| *readers <= 81), "{spread:?}");

    let owners = hot.world.owners(hot.space);
    hot.world.crash(owners[0], Crash::Kill);
    hot.write_for(2);
    let on_owners = hot.readers.len() - hot.relayed().len();
    assert!(hot.spread().values().sum::<usize>() == 300 && on_owners <= 112, "{:?}", hot.spread());
}

#[test]
fn a_crowd_that_comes_to_the_owners_is_passed_on_before_it_is_sent_anything() {
    let mut hot = HotSpace::quiet(6, 48, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
    hot.write_for(10);
    let (comparisons, relay) = (hot.comparisons(), hot.relayed()[0].1);
    let crowd: Vec<_> = hot.relayed().into_iter().filter(|it| it.1 == relay).map(|(reader, _)| reader).collect();
    let starts = Rc::new(RefCell::new(0));
    for (reader, starts) in crowd.iter().map(|reader| (*reader, starts.clone())) {
        hot.world.intercept(reader, move |message| {
            *starts.borrow_mut() += usize::from(matches!(message, ToDevice::Started { .. }));
        });
    }
    hot.world.crash(hot.world.nodes()[relay], Crash::Kill);
    hot.write_for(1);
    let passed_on = hot.relayed().iter().filter(|(reader, _)| crowd.contains(reader)).count();
    assert!(2 * passed_on >= crowd.len(), "{passed_on} of {}", crowd.len());
    assert_eq!((starts.take(), hot.comparisons()), (crowd.len(), comparisons));
    hot.world.settle();
}

#[test]
fn after_a_restart_of_the_cluster_owners_start_few_of_a_crowd_and_new_relays_take_the_rest() {
    let feed = FeedConfig { serve_bytes_per_s: 1, crowd_starts: 1, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(9, 120, feed);
    let (early, crowd) = (hot.readers[..12].to_vec(), hot.readers.split_off(12));
    let owners = hot.world.owners(hot.space);
    let others: Vec<_> = hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)).collect();
    hot.readers = crowd;
    hot.send_readers_away();
    hot.write_for(3);
    hot.world.nodes().to_vec().into_iter().for_each(|node| hot.world.crash(node, Crash::Kill));
    owners.into_iter().for_each(|owner| hot.world.start(owner));
    // Those who have stayed make the owners want relays, which are not there yet.
    hot.world
        .wait_until("the early ones are served", secs(30), |world| early.iter().all(|it| world.status(*it).in_step));
    hot.write_for(2);
    let comparisons = hot.comparisons();
    hot.bring_readers_back();
    hot.write_for(1);
    let served: usize = hot.spread().values().sum();
    assert!((1..=54).contains(&served), "{served} of 108 are served");

    others.into_iter().for_each(|node| hot.world.start(node));
    hot.write_for(12);
    assert!(hot.relayed().len() >= 84, "{:?}", hot.spread());
    assert_eq!((hot.spread().values().sum(), hot.comparisons()), (108, comparisons));
}

/// Sixty readers are away and have no cursors. Their owners will start five of them a second.
fn crowd_without_cursors() -> HotSpace {
    let feed = FeedConfig { serve_bytes_per_s: 1, crowd_starts: 1, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(9, 72, feed);
    hot.write_for(5);
    hot.readers.drain(..12);
    hot.send_readers_away();
    hot.write_for(3);
    for reader in &hot.readers {
        hot.world.call(*reader, |replica, now| replica.forget_cursors(now)).unwrap();
    }
    hot
}

#[test]
fn an_admin_does_not_wait_behind_a_crowd() {
    let mut hot = crowd_without_cursors();
    let admin = hot.readers.pop().unwrap();
    let grant = hot.world.grant(&[admin], Some(Role::Admin));
    hot.world.wait_saved(grant);
    hot.bring_readers_back();
    hot.world.isolate(admin);
    hot.world.run_for(ms(500));
    hot.world.heal();
    hot.world.call(admin, |replica, now| replica.wake(now));
    let took = hot.world.sync(admin);
    assert!(took < ms(500) && hot.spread().values().sum::<usize>() <= 40, "{took:?}, {:?}", hot.spread());
}

#[test]
fn a_crowd_without_cursors_is_started_a_few_at_a_time_and_then_handed_on() {
    let mut hot = crowd_without_cursors();
    hot.bring_readers_back();
    hot.write_for(1);
    let served: usize = hot.spread().values().sum();
    assert!((1..=40).contains(&served), "{served} of 60 are served");
    hot.write_for(30);
    assert!(hot.relayed().len() >= 45, "{:?}", hot.spread());
    assert_eq!(hot.spread().values().sum::<usize>(), 60);
    hot.world.settle();
}

#[test]
fn devices_that_reach_only_the_owners_stay_with_them() {
    for nodes in [4, 9] {
        let mut hot = HotSpace::quiet(nodes, 16, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
        let owners = hot.world.owners(hot.space);
        let others: Vec<_> = hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)).collect();
        hot.readers.iter().for_each(|reader| hot.world.separate(*reader, &others));
        hot.write_for(60);
        assert!(!hot.moves.take().is_empty());
        hot.write_for(30);
        let unserved = hot.readers.iter().filter(|reader| hot.node_of(**reader).is_none()).count();
        assert_eq!((unserved, hot.moves.take().len()), (0, 0), "with {nodes} nodes");
    }
}

/// Owners that are to send 300 KB/s, and readers who want 800 KB/s from each. With six relays, that is within the limit.
fn overloaded() -> HotSpace {
    let feed = FeedConfig { serve_bytes_per_s: 300_000, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(9, 24, feed);
    hot.readers
        .iter()
        .for_each(|reader| hot.world.set_link(*reader, Link { bits_per_second: 3_000_000, ..Link::WIFI }));
    hot
}

#[test]
fn devices_whose_cursors_are_from_before_a_change_of_map_do_not_weigh_their_owner_down() {
    let mut hot = overloaded();
    // Owners take a new boot id when they give up any space.
    (0..40).for_each(|_| _ = hot.world.create_space());
    hot.flood_for(10);
    hot.send_readers_away();
    hot.add_node(HotSpace::flood_for);
    hot.flood_for(15);
    hot.bring_readers_back();
    hot.flood_for(14);
    hot.assert_keeping_up();
    hot.world.settle();
}

#[test]
fn new_relays_take_a_crowd_that_is_far_behind_and_has_long_been_held_back() {
    let mut hot = overloaded();
    hot.send_readers_away();
    hot.flood_for(30);
    // More of the log than a relay's copy reaches back by itself.
    (0..1000).for_each(|_| _ = hot.world.try_create(hot.writer, "photo", Some(14_000)).unwrap());
    hot.world.sync(hot.writer);
    let owners = hot.world.owners(hot.space);
    let others: Vec<_> = hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)).collect();
    others.iter().for_each(|node| hot.world.set_paused(*node, true));
    hot.bring_readers_back();
    // Longer than it takes for content to begin to trail its heads.
    hot.flood_for(12);
    others.iter().for_each(|node| hot.world.set_paused(*node, false));
    hot.flood_for(6);
    assert!(hot.relayed().len() >= 16, "{:?}", hot.spread());
    hot.flood_for(20);
    hot.assert_keeping_up();
    hot.world.settle();
}

/// How often readers are sent away in 20 s, once they have been spread.
fn moves_with_windows(owners_bytes: usize, relays_bytes: usize) -> usize {
    let feed = |link_bytes| FeedConfig { serve_bytes_per_s: 3000, link_bytes, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(6, 12, feed(relays_bytes));
    hot.world.set_feed(feed(owners_bytes));
    for owner in hot.world.owners(hot.space) {
        hot.world.crash(owner, Crash::Kill);
        hot.world.start(owner);
        hot.world.run_for(secs(3));
    }
    hot.write_for(10);
    hot.moves.borrow_mut().clear();
    let mut relayed = 0;
    for _ in 0..20 {
        hot.flood_for(1);
        relayed = relayed.max(hot.relayed().len());
    }
    assert!(relayed > 0);
    hot.moves.take().len()
}

#[test]
fn a_relay_with_a_larger_window_than_its_owner_keeps_its_devices() {
    let [equal, unequal] = [1000, 128 << 10].map(|relays_bytes| moves_with_windows(1000, relays_bytes));
    assert!(unequal <= equal + 2, "{unequal} moves, and {equal} with equal windows");
}

#[test]
fn a_device_on_a_relay_brings_back_a_payload_that_all_owners_have_lost() {
    let mut hot = HotSpace::new();
    let (holder, _) = hot.relayed()[0];
    let camera = hot.world.join(hot.space, &["scan"]);
    let scan = hot.world.try_create(camera, "scan", Some(100_000)).unwrap().change;
    hot.world.select(holder, &["order", "scan"]);
    hot.write_for(5);
    assert!(hot.world.is_saved(scan) && hot.world.status(holder).counts.present == hot.orders + 1);
    hot.world.wipe(camera);
    let owners = hot.world.map().owners(&hot.space).map(|owner| hot.world.nodes()[usize::from(owner)]);
    for owner in owners {
        hot.world.crash(owner, Crash::Kill);
        let disk = hot.world.disk(owner);
        let payloads = disk.files().into_iter().filter(|(path, _)| path.starts_with("payloads/"));
        payloads.for_each(|(path, _)| instep_disk::Disk::remove(disk, &path).unwrap());
    }
    owners.into_iter().for_each(|owner| hot.world.start(owner));
    hot.world.keep_opening();
    hot.write_for(60);
    let is_back = owners.iter().all(|owner| hot.world.is_durable_on(scan, *owner));
    assert!(is_back || hot.relayed().iter().any(|(reader, _)| *reader == holder));
    assert!(is_back, "the device on a relay is not asked");
}

#[test]
fn a_device_on_a_relay_gets_a_photo_that_the_relays_owner_has_no_room_for() {
    for full in 0..3 {
        let mut hot = HotSpace::quiet(4, 24, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
        hot.readers.iter().for_each(|reader| hot.world.select(*reader, &["order", "photo"]));
        hot.write_for(10);
        assert!(hot.relayed().len() >= 4, "{:?}", hot.spread());
        let owner = hot.world.nodes()[usize::from(hot.world.map().owners(&hot.space)[full])];
        hot.world.leave_no_room_for_payloads(owner);
        hot.world.try_create(hot.writer, "photo", Some(5 << 20)).unwrap();
        hot.write_for(20);
        let lacking = hot.readers.iter().filter(|reader| hot.world.status(**reader).counts.present < 42).count();
        assert_eq!(lacking, 0);
    }
}

#[test]
fn a_device_on_a_relay_asks_an_owner_whether_new_heads_cover_its_edit() {
    let mut hot = HotSpace::new();
    let ((reader, _), object) = (hot.relayed()[0], hot.objects[0]);
    let (writer, answers) = (hot.writer, Rc::new(RefCell::new(Vec::new())));
    let noted = answers.clone();
    hot.world.sync(reader);
    hot.world.intercept(reader, move |message| match message {
        ToDevice::Verdicts { verdicts, .. } => verdicts.clear(),
        ToDevice::Located { places, .. } => noted.borrow_mut().push(places.is_ok()),
        _ => {}
    });
    let own = hot.world.edit(reader, object);
    hot.world.select(reader, &[]);
    hot.world.wait_until("the edit is saved", secs(1), |world| world.heads(writer, object).has(&own));
    let child = hot.world.edit(writer, object);
    hot.world.wait_until("the child has come", secs(5), |world| world.heads(reader, object).has(&child));
    assert_eq!(hot.world.heads(reader, object).len(), 1, "an edit is a head beside its own child");
    assert_eq!(answers.take(), [false, true]);
}
