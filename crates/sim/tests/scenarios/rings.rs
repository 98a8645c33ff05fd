//! Tablets in step, which follow a ring: what they cost, what is still checked, and how they get off it.

use std::{cell::Cell, rc::Rc, time::Duration};

use instep_model::TreeId;
use instep_replica::Link;
use instep_sim::{Host, Options, ServingCost, Tablet, World, ms, secs};
use instep_wire::ToDevice;

use crate::{cluster, fill, link};

/// A tablet that selects orders and has a seat on `node`, and a writer on another node.
struct Story {
    world: World,
    node: Host,
    others: [Host; 2],
    tablet: Tablet,
    writer: Tablet,
    /// Orders and photos in turn.
    objects: Vec<TreeId>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let (mut world, space, [node, b, c]) = cluster(Options::large(seed));
        let (writer, tablet) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
        for (device, node) in [(writer, b), (tablet, node)] {
            world.reach_only(device, node);
            world.drop_connections(device, None);
        }
        let [orders, photos] = ["order", "photo"].map(|ty| fill(&mut world, writer, ty, 200, None));
        let objects = orders.into_iter().zip(photos).flat_map(<[_; 2]>::from).collect();
        world.sync(tablet);
        let mut story = Self { world, node, others: [b, c], tablet, writer, objects };
        story.wait_for_seats(1);
        story
    }

    fn wait_for_seats(&mut self, seats: usize) {
        let node = self.node;
        self.world.wait_until("seats are taken or left", secs(20), |it| it.node(node).feed_stats().in_rings == seats);
    }

    fn edit(&mut self, count: usize) {
        self.objects.rotate_left(count);
        for object in &self.objects[..count] {
            _ = self.world.edit(self.writer, *object);
        }
    }

    /// Counts the chosen messages to the tablet from now on.
    fn count(&mut self, is_chosen: fn(&ToDevice) -> bool) -> Rc<Cell<usize>> {
        let count = Rc::new(Cell::new(0));
        let counted = count.clone();
        self.world.intercept(self.tablet, move |it| counted.set(counted.get() + usize::from(is_chosen(it))));
        count
    }

    /// Checks that the tablet gets in step after `meanwhile` without a comparison, and gives its number of pulls.
    fn pulls_after(&mut self, meanwhile: impl FnOnce(&mut Self)) -> usize {
        let before = self.world.traffic(self.tablet);
        meanwhile(self);
        self.world.sync(self.writer);
        self.world.try_sync(self.tablet, secs(60)).expect("it gets in step");
        let after = self.world.traffic(self.tablet);
        assert_eq!(after.comparisons, before.comparisons);
        after.pulls - before.pulls
    }
}

#[test]
fn tablets_in_step_take_no_turns_of_the_serving_thread_whatever_they_select() {
    let mut story = Story::new(1);
    let (space, node) = (story.tablet.space, story.node);
    let crowd = [&[][..], &["order"], &["photo"], &["order", "photo"]].repeat(6).into_iter().map(|types| {
        let tablet = story.world.join(space, types);
        story.world.reach_only(tablet, node);
        story.world.drop_connections(tablet, None);
        story.edit(10);
        story.world.run_for(ms(130));
        tablet
    });
    let crowd: Vec<_> = crowd.collect();
    // One that is still fetching takes a seat between two requests.
    story
        .world
        .wait_until("all have their content", secs(20), |it| crowd.iter().all(|tablet| it.status(*tablet).in_step));
    story.wait_for_seats(crowd.len() + 1);
    let look = |world: &World| {
        let asked = crowd.iter().map(|tablet| world.traffic(*tablet)).map(|it| it.comparisons + it.pulls);
        (world.node(node).feed_stats().totals.turns, asked.sum::<usize>())
    };
    let before = look(&story.world);
    for _ in 0..100 {
        story.edit(10);
        story.world.run_for(ms(40));
    }
    story.world.run_for(secs(2));
    assert_eq!(look(&story.world), before);
    let digest = story.world.node(node).store().space_digest(space);
    for status in crowd.iter().map(|tablet| story.world.status(*tablet)) {
        assert!(status.in_step && status.digest == digest && status.counts.pending == 0, "{status:?}");
    }
}

#[test]
fn a_tablet_that_is_revoked_in_its_seat_is_not_sent_the_next_flush() {
    let mut story = Story::new(2);
    let frames = story.count(|message| matches!(message, ToDevice::Feed { .. }));
    let revocation = story.world.grant(&[story.tablet], None);
    story.world.wait_saved(revocation);
    story.edit(10);
    story.world.run_for(secs(2));
    assert_eq!(frames.get(), 0);
    assert!(matches!(story.world.status(story.tablet).link, Link::Denied(_)));
}

#[test]
fn a_grant_to_another_device_costs_a_tablet_no_seat() {
    let mut story = Story::new(3);
    let turns = |story: &Story| story.world.node(story.node).feed_stats().totals.turns;
    let (before, newcomer) = (turns(&story), story.world.join(story.tablet.space, &["order"]));
    story.world.reach_only(newcomer, story.others[0]);
    story.world.drop_connections(newcomer, None);
    let order = fill(&mut story.world, newcomer, "order", 1, None)[0];
    story.world.run_for(ms(500));
    assert_eq!(story.world.heads(story.tablet, order), story.world.heads(newcomer, order));
    assert_eq!(turns(&story), before);
}

#[test]
fn a_ring_gives_no_beats_on_a_node_that_passes_no_barrier() {
    let mut story = Story::new(4);
    story.world.separate(story.node, &story.others);
    story.world.run_for(secs(6));
    let beats = story.count(|message| matches!(message, ToDevice::Beat { .. }));
    story.edit(10);
    story.world.run_for(secs(6));
    assert_eq!(beats.get(), 0);
    assert!(!story.world.status(story.tablet).in_step);
}

#[test]
fn a_tablet_that_falls_behind_its_ring_goes_on_from_the_last_piece_that_it_was_given() {
    for seed in 0..8 {
        let mut story = Story::new(seed);
        story.world.set_link(story.tablet, link(0.4, 40));
        story.world.run_for(ms(125) * seed as u32);
        let pulls = story.pulls_after(|story| {
            let node = story.node;
            let has_left = (0..100).any(|_| {
                story.edit(100);
                story.world.run_for(ms(50));
                story.world.node(node).feed_stats().in_rings == 0
            });
            assert!(has_left);
        });
        assert_eq!(pulls, 0);
        story.wait_for_seats(1);
    }
}

#[test]
fn a_tablet_that_changes_its_selection_in_its_seat_gets_the_new_one_from_there_on() {
    for seed in 0..8 {
        let mut story = Story::new(seed);
        let write_for = |story: &mut Story, steps| {
            for _ in 0..steps {
                story.edit(40);
                story.world.run_for(ms(25));
            }
        };
        story.pulls_after(|story| {
            write_for(story, 40 + 5 * seed);
            story.world.select(story.tablet, &["photo"]);
            write_for(story, 10);
        });
        story.wait_for_seats(1);
        assert_eq!(story.pulls_after(|story| write_for(story, 50)), 0);
    }
}

#[test]
fn a_tablet_that_leaves_its_seat_for_a_sync_is_sent_nothing_twice() {
    let mut story = Story::new(5);
    for _ in 0..60 {
        story.edit(40);
        story.world.run_for(ms(50));
    }
    story.world.run_for(secs(2));
    let frames = story.count(|message| matches!(message, ToDevice::Feed { .. }));
    story.world.sync(story.tablet);
    assert_eq!(frames.get(), 0);
}

/// The photos' content goes round at each flush, and their heads only at the beat.
#[test]
fn a_tablet_that_leaves_its_seat_is_still_sent_the_heads_of_what_others_have_had_in_full() {
    let mut story = Story::new(5);
    let other = story.world.join(story.tablet.space, &["order", "photo"]);
    story.world.reach_only(other, story.node);
    story.world.drop_connections(other, None);
    story.world.sync(other);
    let comparisons = story.world.traffic(story.tablet).comparisons;
    for _ in 0..5 {
        story.wait_for_seats(2);
        story.edit(10);
        story.world.run_for(ms(200));
        story.world.sync(story.tablet);
    }
    assert_eq!(story.world.traffic(story.tablet).comparisons, comparisons);
    story.world.settle();
}

/// A story whose tablet has just begun to widen by several seconds' worth of pages.
fn widening(seed: u64) -> Story {
    let mut story = Story::new(seed);
    story.world.select(story.writer, &["order", "photo", "cad"]);
    fill(&mut story.world, story.writer, "cad", 6000, Some(2000));
    story.world.set_link(story.tablet, link(20.0, 20));
    story.world.sync(story.tablet);
    story.world.select(story.tablet, &["order", "cad"]);
    story
}

#[test]
fn a_tablet_keeps_its_seat_while_it_widens() {
    let mut story = widening(8);
    let (mut seated, mut all) = (0, 0);
    while all == 0 || story.world.status(story.tablet).counts.pending > 0 {
        story.edit(2);
        story.world.run_for(ms(50));
        seated += story.world.node(story.node).feed_stats().in_rings;
        all += 1;
    }
    assert!(all > 60 && seated > all * 2 / 3, "it had a seat at {seated} of {all} looks");
}

#[test]
fn live_changes_do_not_wait_behind_a_crowd_that_widens_on_saturated_nodes() {
    stand_by_a_widening_crowd(10);
}

#[test]
fn nor_does_a_sync_on_nodes_that_are_three_times_as_slow() {
    stand_by_a_widening_crowd(30);
}

#[test]
fn nor_does_the_first_one_on_a_link_that_has_yet_to_be_measured() {
    let mut office = Office::beside_a_crowd(ServingCost { turn: ms(30), kilobyte: ms(1) / 2 });
    office.widen_the_crowd();
    office.edit();
    let waited = office.world.sync(office.bystander);
    assert!(waited < secs(2), "it has waited {waited:?}");
}

/// These nodes also take eight times as long to send, as if their sockets shared their one core.
#[test]
fn nor_do_live_changes_on_nodes_that_are_slow_to_send_too() {
    let mut office = Office::beside_a_crowd(ServingCost { turn: ms(30), kilobyte: ms(4) });
    for _ in 0..100 {
        assert!(office.edit() < secs(1), "the nodes do not carry the live changes alone");
        office.world.run_for(ms(100));
    }
    office.widen_the_crowd();
    for _ in 0..100 {
        let waited = office.edit();
        assert!(waited < secs(5), "an edit has waited {waited:?}");
        office.world.run_for(ms(100));
    }
}

#[test]
fn a_sync_after_a_short_cut_does_not_wait_behind_a_crowd_that_is_far_behind() {
    let feed = instep_node::FeedConfig { long_round_changes: 500, ..Default::default() };
    let cost = ServingCost { turn: ms(10), kilobyte: ms(1) / 2 };
    let Office { mut world, writer, bystander, crowd, .. } = Office::with(Options { feed, ..Options::large(4) }, cost);
    for tablet in &crowd {
        world.crash(*tablet, instep_sim::Crash::Kill);
    }
    fill(&mut world, writer, "order", 600, Some(1000));
    world.sync(bystander);
    for tablet in &crowd {
        world.start(*tablet);
    }
    world.run_for(secs(6));
    world.drop_connections(bystander, None);
    let waited = world.sync(bystander);
    assert!(waited < secs(2), "a sync has waited {waited:?}");
    assert!(crowd.iter().any(|tablet| world.status(*tablet).counts.present < 600), "the nodes were not saturated");
}

/// A writer of one order and a bystander who follows it, on nodes that also serve 150 tablets.
struct Office {
    world: World,
    writer: Tablet,
    bystander: Tablet,
    crowd: Vec<Tablet>,
    order: TreeId,
}

impl Office {
    fn beside_a_crowd(cost: ServingCost) -> Self {
        Self::with(Options::large(4), cost)
    }

    fn with(options: Options, cost: ServingCost) -> Self {
        let (mut world, space, owners) = cluster(options);
        let (writer, bystander) = (world.join(space, &["order", "cad"]), world.join(space, &["order"]));
        fill(&mut world, writer, "cad", 600, Some(1000));
        let crowd = Vec::from_iter((0..150).map(|_| world.add_device(space)));
        let grant = world.grant(&crowd, Some(instep_model::Role::Reader));
        world.wait_saved(grant);
        for tablet in &crowd {
            world.set_link(*tablet, link(50.0, 60));
            world.select(*tablet, &["order"]);
        }
        let order = world.create(writer, "order").object;
        world.settle();
        for node in owners {
            world.set_serving_cost(node, cost);
        }
        Self { world, writer, bystander, crowd, order }
    }

    fn widen_the_crowd(&mut self) {
        for tablet in &self.crowd {
            self.world.select(*tablet, &["order", "cad"]);
        }
    }

    /// Gives how long the edit takes to reach the bystander.
    fn edit(&mut self) -> Duration {
        let edit = self.world.edit(self.writer, self.order);
        self.world.wait_until("it comes", secs(60), |it| it.heads(self.bystander, self.order).has(&edit))
    }
}

/// A node takes `turn_ms` to make the frames of one connection.
fn stand_by_a_widening_crowd(turn_ms: u64) {
    let mut office = Office::beside_a_crowd(ServingCost { turn: ms(turn_ms), kilobyte: ms(1) / 2 });
    office.widen_the_crowd();
    let start = office.world.now();
    while office.crowd.iter().any(|tablet| office.world.status(*tablet).counts.pending > 0) {
        let waited = office.edit();
        assert!(waited < secs(5), "an edit has waited {waited:?}");
        // This takes it off its ring, so that its frames need turns, as a writer's often do.
        let waited = office.world.sync(office.bystander);
        assert!(waited < secs(3), "a sync has waited {waited:?}");
        assert!(office.world.now() < start + secs(120), "the crowd does not get its content");
    }
    assert!(office.world.now() > start + secs(15), "the nodes were not saturated");
}

#[test]
fn a_tablet_that_is_revoked_while_it_widens_in_its_seat_gets_no_further_page() {
    let mut story = widening(9);
    story.world.run_for(secs(2));
    story.world.set_link(story.tablet, link(200.0, 2));
    story.world.run_for(ms(100));
    // The ring notices a revocation only at its next flush, which is furthest away just after one.
    let (node, space) = (story.node, story.tablet.space);
    let digest = |world: &World| world.node(node).store().space_digest(space);
    for is_revocation in [false, true] {
        let before = digest(&story.world);
        assert_eq!(story.world.node(node).feed_stats().in_rings, 1);
        if is_revocation {
            _ = story.world.grant(&[story.tablet], None)
        } else {
            story.edit(1)
        }
        story.world.wait_until("its node has that", secs(1), |world| digest(world) != before);
    }
    let sent = |story: &Story| story.world.node(story.node).feed_stats().totals.sent_bytes;
    let before = sent(&story);
    story.world.run_for(secs(5));
    assert!(sent(&story) < before + 10_000 && story.world.status(story.tablet).counts.pending > 0);
}
