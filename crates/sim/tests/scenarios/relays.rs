//! Stories about spaces that are served by more nodes than own them.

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
fn devices_outlive_their_relay_and_its_owner_without_comparing() {
    let mut hot = HotSpace::new();
    let comparisons = hot.comparisons();
    for node in [hot.world.nodes()[hot.relayed()[0].1], hot.world.owners(hot.space)[0]] {
        hot.world.crash(node, Crash::Kill);
        hot.write_for(5);
    }
    hot.readers.clone().into_iter().for_each(|reader| _ = hot.world.sync(reader));
    assert_eq!(hot.comparisons(), comparisons);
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
fn every_relay_keeps_its_devices_while_each_owner_in_turn_dies_or_falls_silent_and_comes_back() {
    let mut hot = HotSpace::quiet(9, 36, FeedConfig { serve_bytes_per_s: 100, ..FeedConfig::default() });
    hot.write_for(10);
    let (relayed, comparisons) = (hot.relayed(), hot.comparisons());
    assert_eq!(BTreeSet::from_iter(relayed.iter().map(|(_, relay)| relay)).len(), 6, "{:?}", hot.spread());
    hot.moves.take();
    let trickle_for = |hot: &mut HotSpace, seconds: usize| {
        for _ in 0..seconds {
            hot.world.edit(hot.writer, hot.objects[0]);
            hot.world.run_for(secs(1));
        }
        Vec::from_iter(hot.readers.iter().map(|reader| hot.node_of(*reader)))
    };
    for (owner, is_silent) in hot.world.owners(hot.space).into_iter().flat_map(|it| [(it, false), (it, true)]) {
        if is_silent {
            hot.world.set_paused(owner, true)
        } else {
            hot.world.crash(owner, Crash::Kill)
        }
        for (reader, _) in relayed.iter().step_by(5) {
            assert!(hot.world.sync(*reader) < secs(2));
        }
        hot.write_for(5);
        if is_silent {
            hot.world.set_paused(owner, false)
        } else {
            hot.world.start(owner)
        }
        // Long enough for relays to go back to it.
        trickle_for(&mut hot, 35);
    }
    // Each device of an owner looks for its first choice within 120 s. After that nobody moves.
    let places = trickle_for(&mut hot, 125);
    assert!(places.iter().all(Option::is_some) && trickle_for(&mut hot, 125) == places, "{places:?}");
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

/// Two writers on different owners edit the same orders at once, and one of those is far away, which keeps the owners' logs in different orders.
/// A relay's owner then fails at many moments.
#[test]
fn a_relay_that_changes_to_an_owner_with_another_order_has_no_device_compare() {
    let mut hot = HotSpace::new();
    let (owners, rival) = (hot.world.owners(hot.space), hot.world.join(hot.space, &["order"]));
    hot.world.sync(rival);
    let relayed: Vec<_> = hot.relayed().into_iter().map(|(reader, _)| reader).collect();
    let comparisons = |hot: &HotSpace| relayed.iter().map(|it| hot.world.traffic(*it).comparisons).sum::<usize>();
    let (before, relays) = (comparisons(&hot), Vec::from_iter(hot.world.nodes().iter().copied()));
    hot.world.separate(hot.writer, &owners[1..]);
    hot.world.separate(rival, &[owners[0], owners[2]]);
    [hot.writer, rival].into_iter().for_each(|writer| hot.world.drop_connections(writer, None));
    hot.world.run_for(secs(3));
    hot.world.set_link(owners[1], Link { delay: ms(30), ..Link::LAN });
    for moment in 0..600 {
        hot.world.edit(hot.writer, hot.objects[2 * (moment % 20)]);
        hot.world.edit(rival, hot.objects[2 * ((moment + 2 + moment / 60 % 4) % 20)]);
        hot.world.run_for(ms(23));
        for relay in relays.iter().filter(|node| moment % 15 == 14 && !owners.contains(node)) {
            hot.world.drop_connections(*relay, Some(owners[moment / 15 % 3]));
        }
    }
    hot.world.heal();
    relayed.iter().for_each(|reader| _ = hot.world.sync(*reader));
    assert_eq!(comparisons(&hot), before);
    hot.world.settle();
}

/// The pinned photo is pending at every cut, so each `sync` pauses its feed and pulls it.
#[test]
fn a_sync_in_its_last_step_ends_although_its_relay_changes_owner() {
    let mut hot = HotSpace::new();
    let (owners, relayed, space, photo) = (hot.world.owners(hot.space), hot.relayed(), hot.space, hot.objects[1]);
    let mut calls = Vec::new();
    for &(reader, _) in &relayed {
        hot.world.call(reader, |replica, now| replica.pin(space, photo, true, now)).unwrap();
        hot.world.set_link(reader, Link { delay: ms(150), ..Link::LAN });
        calls.push((reader, hot.world.start_sync(reader).unwrap(), hot.world.now()));
    }
    for moment in 0..600 {
        [photo, hot.objects[0]].into_iter().for_each(|object| _ = hot.world.edit(hot.writer, object));
        hot.world.run_for(ms(50));
        for &(_, relay) in relayed.iter().filter(|_| moment % 67 == 66) {
            hot.world.drop_connections(hot.world.nodes()[relay], Some(owners[moment / 67 % 3]));
        }
        for (reader, token, since) in &mut calls {
            assert!(hot.world.now() < *since + secs(4), "a sync hangs at moment {moment}");
            if hot.world.has_synced(*reader, *token) {
                (*token, *since) = (hot.world.start_sync(*reader).unwrap(), hot.world.now());
            }
        }
    }
    hot.world.settle();
}

/// The first cut of a distant owner is older than what the relay has shown from a near one meanwhile.
#[test]
fn a_relay_that_changes_to_an_owner_who_is_behind_takes_no_device_backwards() {
    let mut hot = HotSpace::new();
    let (distant, relayed, comparisons) = (hot.world.owners(hot.space)[0], hot.relayed(), hot.comparisons());
    hot.world.crash(distant, Crash::Kill);
    hot.write_for(2);
    hot.world.set_link(distant, Link { delay: ms(100), ..Link::LAN });
    hot.world.start(distant);
    for _ in 0..2000 {
        hot.world.edit(hot.writer, hot.objects[0]);
        hot.world.edit(hot.writer, hot.objects[1]);
        hot.world.run_for(ms(20));
    }
    assert_eq!(hot.comparisons(), comparisons);
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay)));
    hot.world.settle();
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
fn relays_keep_their_devices_through_a_change_of_map() {
    let mut hot = HotSpace::new();
    let (relayed, comparisons) = (hot.relayed(), hot.comparisons());
    hot.moves.take();
    let owners = hot.world.owners(hot.space);
    hot.add_node(HotSpace::write_for);
    assert_eq!(hot.world.owners(hot.space), owners, "this story needs a space that stays where it is");
    hot.write_for(3);
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

/// Each stage closes every link between nodes, and what is said before one is back is lost.
#[test]
fn relays_keep_their_devices_through_a_change_of_map_whose_links_are_slow_to_come_back() {
    let mut hot = HotSpace::new();
    (0..40).for_each(|_| _ = hot.world.create_space());
    for node in hot.world.nodes().to_vec() {
        hot.world.set_link(node, Link { delay: ms(30), ..Link::LAN });
    }
    hot.write_for(5);
    let (relayed, comparisons) = (hot.relayed(), hot.comparisons());
    hot.moves.take();
    hot.add_node(HotSpace::write_for);
    // A late relay may rightly hand devices to a fresh one, so the new node is kept out of the pool.
    let (new, owners) = (*hot.world.nodes().last().unwrap(), hot.world.owners(hot.space));
    hot.world.separate(new, &owners);
    for _ in 0..8 {
        hot.world.nodes().to_vec().into_iter().for_each(|node| {
            hot.world.owners(hot.space).into_iter().for_each(|owner| hot.world.drop_connections(node, Some(owner)));
        });
        hot.write_for(1);
    }
    hot.write_for(5);
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

#[test]
fn relays_keep_their_devices_while_all_owners_restart_and_lose_their_histories() {
    let mut hot = HotSpace::new();
    let (relayed, comparisons, owners) = (hot.relayed(), hot.comparisons(), hot.world.owners(hot.space));
    let relays = BTreeSet::from_iter(relayed.iter().map(|(_, relay)| hot.world.nodes()[*relay]));
    hot.moves.take();
    // The relays miss the last changes, so the owners must build those again.
    relays.iter().for_each(|relay| hot.world.separate(*relay, &owners));
    hot.write_for(1);
    owners.iter().for_each(|owner| hot.world.crash(*owner, Crash::Kill));
    relays.iter().for_each(|relay| hot.world.drop_connections(*relay, Some(owners[0])));
    hot.world.heal();
    owners.iter().for_each(|owner| hot.world.start(*owner));
    hot.write_for(12);
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    relayed.iter().for_each(|(reader, _)| _ = hot.world.sync(*reader));
    assert_eq!(hot.comparisons(), comparisons);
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
fn a_relay_that_loses_its_link_at_any_moment_misses_no_change_and_no_request() {
    let mut hot = HotSpace::new();
    let (reader, relay) = hot.relayed()[0];
    hot.moves.take();
    for after_ms in (0..40).step_by(3) {
        let made = hot.world.create(hot.writer, "order");
        hot.world.wait_saved(made.change);
        hot.world.select(reader, if after_ms % 2 == 0 { &["order", "photo"] } else { &["order"] });
        hot.world.try_sync(reader, ms(after_ms));
        for owner in hot.world.owners(hot.space) {
            hot.world.drop_connections(hot.world.nodes()[relay], Some(owner));
        }
        assert!(hot.world.sync(reader) < secs(2));
        hot.write_for(1);
    }
    assert!(hot.node_of(reader) == Some(relay) && !hot.moves.take().contains(&reader));
    hot.world.settle();
}

#[test]
fn relays_whose_streams_all_lag_keep_their_devices_and_do_not_tell_them_that_they_are_in_step() {
    let mut hot = HotSpace::new();
    let (reader, relay) = hot.relayed()[0];
    hot.moves.take();
    hot.hold_up(&hot.relayed().into_iter().map(|(_, relay)| relay).collect());
    hot.write_for(10);
    assert_eq!((hot.node_of(reader), hot.world.status(reader).in_step), (Some(relay), false));
    hot.write_for(6);
    assert_eq!((hot.node_of(reader), hot.world.status(reader).in_step), (Some(relay), true));
    assert!(!hot.moves.take().contains(&reader));
    hot.world.settle();
}

#[test]
fn the_one_relay_whose_stream_lags_hands_its_devices_to_the_others() {
    let mut hot = HotSpace::new();
    let ((reader, relay), relayed) = (hot.relayed()[0], hot.relayed().len());
    hot.hold_up(&[relay].into());
    hot.write_for(7);
    assert!(hot.node_of(reader) != Some(relay) && hot.world.status(reader).in_step, "{:?}", hot.spread());
    assert!(hot.relayed().len() >= relayed, "{:?}", hot.spread());
    hot.world.settle();
}

#[test]
fn a_relay_whose_stream_falls_ever_further_behind_gives_its_devices_back() {
    let mut hot = HotSpace::quiet(4, 12, FeedConfig { serve_bytes_per_s: 100_000, ..FeedConfig::default() });
    hot.flood_for(38);
    let (_, relay) = hot.relayed()[0];
    // That carries under half of what is written, so the stream would end over a minute after the writes.
    hot.world.set_link(hot.world.nodes()[relay], Link { bits_per_second: 350_000, ..Link::LAN });
    hot.flood_for(60);
    let (readers, writer) = (hot.readers.clone(), hot.writer);
    hot.world.wait_until("the digests agree", secs(45), |world| {
        readers.iter().all(|reader| world.status(*reader).digest == world.status(writer).digest)
    });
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

/// A known issue: a relay cannot tell its devices of changes that its own stream has not brought yet.
#[test]
#[should_panic(expected = "changes_behind is too low")]
fn changes_that_a_late_relay_lacks_count_as_behind() {
    let mut hot = HotSpace::new();
    let (reader, relay) = hot.relayed()[0];
    hot.hold_up(&hot.relayed().into_iter().map(|(_, relay)| relay).collect());
    (0..40).for_each(|_| hot.make_order());
    hot.write_for(5);
    let status = hot.world.status(reader);
    let (missing, counted) = (hot.orders - status.counts.present, status.changes_behind);
    assert_eq!(hot.world.status(hot.writer).unsaved, 0);
    assert!(hot.node_of(reader) == Some(relay) && !status.in_step && missing > 30, "{status:?}");
    assert!(counted >= missing / 2, "changes_behind is too low: {counted}, with {missing} orders missing for 5 s");
}
