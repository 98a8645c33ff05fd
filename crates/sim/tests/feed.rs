//! Stories about the node's feed: cursors that outlive nodes, and relays.

use instep_model::{Role, SpaceId, TreeId};
use instep_node::FeedConfig;
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

/// A writer with 3,000 orders and as many photos, and a reader of orders on a 2 Mbit/s link, who missed `edits` to each.
fn reader_left_behind(edits: usize) -> (World, Tablet, [Host; 3]) {
    let mut world = World::new(Options::large(1));
    let space = world.create_space();
    let (writer, reader) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
    let objects: Vec<_> = (0..6000).map(|at| world.create(writer, ["order", "photo"][at % 2]).object).collect();
    world.settle();
    world.set_link(reader, Link { delay: ms(20), jitter: ms(0), bits_per_second: 2_000_000 });
    world.isolate(reader);
    world.drop_connections(reader, None);
    for batch in objects.repeat(edits).chunks(100) {
        batch.iter().for_each(|object| _ = world.edit(writer, *object));
        world.run_for(ms(50));
    }
    world.sync(writer);
    let owners = world.owners(space);
    (world, reader, owners)
}

/// The bytes that `reader` takes to get in step, which it must do without comparing, while `meanwhile` happens.
fn catch_up(world: &mut World, reader: Tablet, meanwhile: impl FnOnce(&mut World)) -> usize {
    let before = world.traffic(reader);
    world.heal();
    meanwhile(world);
    world.sync(reader);
    let after = world.traffic(reader);
    assert_eq!(after.comparisons, before.comparisons);
    world.settle();
    after.bytes_down - before.bytes_down
}

fn undisturbed_bytes() -> usize {
    let (mut world, reader, _) = reader_left_behind(1);
    catch_up(&mut world, reader, |_| {})
}

#[test]
fn a_tablet_whose_node_dies_half_way_goes_on_from_there_on_another() {
    let usual = undisturbed_bytes();
    let (mut world, reader, owners) = reader_left_behind(1);
    let bytes = catch_up(&mut world, reader, |world| {
        let start = world.traffic(reader).bytes_down;
        world.wait_until("half has come", secs(20), |world| world.traffic(reader).bytes_down - start > usual / 2);
        let serving = owners.into_iter().find(|node| world.node(*node).feed_stats().catching_up > 0).unwrap();
        world.crash(serving, Crash::Kill);
    });
    // What was on the link when the node died is sent again.
    assert!(bytes < usual + (200 << 10), "{bytes} against {usual}");
}

#[test]
fn a_cursor_outlives_a_restart_of_every_node() {
    let usual = undisturbed_bytes();
    let (mut world, reader, owners) = reader_left_behind(1);
    owners.into_iter().for_each(|node| world.crash_for(node, Crash::PowerLoss, ms(100)));
    world.run_for(secs(5));
    let bytes = catch_up(&mut world, reader, |_| {});
    assert!(bytes < usual + usual / 10, "{bytes} against {usual}");
}

/// Six nodes, and twelve readers of a space that is far too hot for three.
struct HotSpace {
    world: World,
    space: SpaceId,
    writer: Tablet,
    readers: Vec<Tablet>,
    objects: Vec<TreeId>,
}

impl HotSpace {
    fn new() -> Self {
        let feed = FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() };
        let mut world = World::new(Options { nodes: 6, feed, ..Options::large(3) });
        let space = world.create_space();
        let writer = world.join(space, &["order", "photo"]);
        let readers = (0..12).map(|_| world.join(space, &["order"])).collect();
        let mut objects: Vec<_> = (0..40).map(|at| world.create(writer, ["order", "photo"][at % 2]).object).collect();
        objects.push(world.try_create(writer, "photo", Some(300_000)).unwrap().object);
        world.settle();
        let mut hot = Self { world, space, writer, readers, objects };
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

    /// The readers that are served by a node that does not own the space, and that node.
    fn relayed(&self) -> Vec<(Tablet, usize)> {
        let owners = self.world.map().owners(&self.space);
        let statuses = self.readers.iter().map(|reader| (*reader, self.world.status(*reader)));
        let served = statuses.filter_map(|(reader, status)| match status.link {
            instep_replica::Link::Connected(node) => Some((reader, node)),
            _ => None,
        });
        served.filter(|(_, node)| !owners.contains(node)).map(|(reader, node)| (reader, node.into())).collect()
    }

    fn comparisons(&self) -> usize {
        self.readers.iter().map(|reader| self.world.traffic(*reader).comparisons).sum()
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
fn on_a_thin_link_digests_agree_while_content_trails_and_nothing_is_pulled() {
    let (mut world, reader, _) = reader_left_behind(3);
    world.set_link(reader, Link { delay: ms(20), jitter: ms(0), bits_per_second: 150_000 });
    let (before, owner) = (world.traffic(reader), world.owners(reader.space)[0]);
    let digest = world.node(owner).store().space_digest(reader.space);
    world.heal();
    world.wait_until("the digests agree", secs(60), |world| world.status(reader).digest == digest);
    assert!(world.status(reader).counts.pending > 0);
    world.try_sync(reader, secs(120)).expect("the content arrives");
    assert_eq!(world.traffic(reader).pulls, before.pulls);
    world.settle();
}
