//! Unsaved edits whose parents a restore has lost. The world checks that no head is ever shown beside its descendant.

use instep_model::{ChangeId, Heads, Role, TreeId};
use instep_replica::Target;
use instep_sim::{Crash, Options, Tablet, World, ms, secs};

use crate::{cluster, link};

/// The crew has edited two orders in one batch, and narrowed. The restore has lost what the first edit follows.
struct Story {
    world: World,
    office: Tablet,
    crew: Tablet,
    order: TreeId,
    edit: ChangeId,
}

impl Story {
    /// With `is_buried`, the lost parent had been followed by another lost change, which the crew's edit forks from.
    fn new(is_buried: bool) -> Self {
        let (mut world, space, _) = cluster(Options::small(0));
        let (office, crew) = (world.join(space, &["order"]), world.join(space, &["order"]));
        let (order, other) = (world.create(office, "order").object, world.create(office, "order"));
        world.edit(office, other.object);
        world.settle();
        let (backup, kept) = (world.back_up_cluster(), world.heads(crew, order));
        let parent = world.edit(office, order);
        if is_buried {
            world.edit(office, order);
        }
        world.settle();
        world.crash(office, Crash::Kill);
        world.crash(crew, Crash::Kill);
        world.restore_cluster(&backup);
        world.isolate(crew);
        world.start(crew);
        let edits = [(order, parent), (other.object, other.change)]
            .map(|(object, parent)| (Target::Append { object, parents: Some(Heads::one(parent)) }, None));
        let edit = world.write_batch(crew, edits.to_vec()).unwrap()[0].change;
        world.select(crew, &[]);
        world.heal();
        world.wait_until("the edits are listed", secs(10), |world| world.status(crew).refused == 2);
        assert_eq!(world.heads(crew, order), kept);
        Self { world, office, crew, order, edit }
    }

    fn bring_the_parent_back(mut self) {
        self.world.start(self.office);
        self.world.wait_saved(self.edit);
        self.world.settle();
        assert!(self.world.heads(self.crew, self.order).has(&self.edit));
        assert_eq!(self.world.status(self.crew).refused, 0);
    }
}

#[test]
fn an_edit_is_listed_with_the_heads_that_lose_its_parent_and_saved_once_that_is_back() {
    Story::new(false).bring_the_parent_back();
    Story::new(true).bring_the_parent_back();
}

#[test]
fn a_retry_leaves_it_listed_while_the_parent_is_missing_also_after_a_restart() {
    let mut story = Story::new(true);
    let Story { world, crew, .. } = &mut story;
    world.run_for(secs(2));
    world.crash(*crew, Crash::Kill);
    world.start(*crew);
    world.call(*crew, |replica, now| replica.retry_refused(crew.space, now)).unwrap();
    world.check_device(*crew);
    assert_eq!(world.status(*crew).refused, 2);
    story.bring_the_parent_back();
}

#[test]
fn nor_does_a_retry_show_an_edit_that_was_refused_before_its_parent_was_lost() {
    for is_back_first in [false, true] {
        let (mut world, space, _) = cluster(Options::small(0));
        let (office, crew) = (world.join(space, &["order"]), world.join(space, &["order"]));
        let order = world.create(office, "order").object;
        world.settle();
        let (backup, kept) = (world.back_up_cluster(), world.heads(crew, order));
        world.edit(office, order);
        world.settle();
        world.isolate(crew);
        let edit = world.edit(crew, order);
        world.select(crew, &[]);
        world.grant(&[crew], Some(Role::Reader));
        world.run_for(secs(2));
        world.heal();
        world.wait_until("it is refused", secs(30), |world| world.status(crew).refused == 1);
        let granted = world.grant(&[crew], Some(Role::Writer));
        world.wait_saved(granted);
        // The parent is no head any more, and the device has asked about its edit since it was listed.
        world.edit(office, order);
        world.settle();
        world.crash(office, Crash::Kill);
        world.restore_cluster(&backup);
        world.wait_until("the heads go back", secs(60), |world| world.heads(crew, order) == kept);

        let retry = |world: &mut World| world.call(crew, |replica, now| replica.retry_refused(space, now)).unwrap();
        if !is_back_first {
            retry(&mut world);
            world.check_device(crew);
            assert_eq!(world.status(crew).refused, 1);
        }
        world.start(office);
        world.wait_until("the parent is back", secs(60), |world| world.heads(crew, order) != kept);
        world.run_for(secs(5));
        retry(&mut world);
        world.wait_saved(edit);
        world.settle();
    }
}

#[test]
fn a_parent_that_comes_back_while_the_device_asks_counts_as_lost_until_the_heads_cover_it() {
    for delay in (0..900).step_by(100) {
        let (mut world, space, _) = cluster(Options::small(0));
        let (office, crew) = (world.join(space, &["order"]), world.join(space, &["order"]));
        let order = world.create(office, "order").object;
        world.settle();
        let backup = world.back_up_cluster();
        world.edit(office, order);
        world.settle();
        world.isolate(crew);
        let edit = world.edit(crew, order);
        world.select(crew, &[]);
        world.run_for(secs(1));
        world.crash(office, Crash::Kill);
        world.crash(crew, Crash::Kill);
        world.restore_cluster(&backup);
        world.heal();
        world.run_for(secs(5));
        world.set_link(crew, link(20.0, 200));
        world.start(crew);
        world.run_for(ms(delay));
        world.start(office);
        world.wait_saved(edit);
        world.settle();
    }
}

#[test]
fn held_content_is_not_set_beside_the_heads_of_a_lost_object_that_the_first_comparison_misses() {
    let (mut world, space, _) = cluster(Options::small(0));
    let (office, crew) = (world.join(space, &["order"]), world.join(space, &["order"]));
    for _ in 0..80 {
        _ = world.create(office, "order");
    }
    world.settle();
    let backup = world.back_up_cluster();
    let object = world.create(office, "order").object;
    world.settle();
    // The head of the large edit arrives, and its payload does not.
    world.set_link(crew, link(0.2, 20));
    let edit = world.write_batch(office, vec![(Target::Append { object, parents: None }, Some(200_000))]).unwrap();
    world.wait_until("the head arrives", secs(60), |world| world.heads(crew, object).has(&edit[0].change));
    world.crash(office, Crash::Kill);
    world.crash(crew, Crash::Kill);
    world.restore_cluster(&backup);
    // With as many objects on each side, the first pass does not look for those that only the device has.
    let other = world.join(space, &["order"]);
    let created = world.create(other, "order");
    world.wait_saved(created.change);
    world.set_link(crew, link(20.0, 20));
    world.start(crew);
    world.run_for(secs(10));
    world.start(office);
    world.settle();
}

/// The restore loses a whole order, or only its edits. The tablet that is returned has all but the last, which the crew's
/// unsaved edit follows. The crew is cut off, and the others are down.
fn lose_edits(is_order_lost: bool) -> (Story, Tablet) {
    let (mut world, space, _) = cluster(Options::small(0));
    let [office, crew, early] = [(); 3].map(|()| world.join(space, &["order"]));
    world.settle();
    let mut backup = world.back_up_cluster();
    let order = world.create(office, "order").object;
    world.settle();
    if !is_order_lost {
        backup = world.back_up_cluster();
    }
    world.edit(office, order);
    world.settle();
    world.crash(early, Crash::Kill);
    let parent = world.edit(office, order);
    world.wait_until("the crew has it", secs(10), |world| world.heads(crew, order).has(&parent));
    world.run_for(secs(1));
    world.crash(office, Crash::Kill);
    world.isolate(crew);
    let edit = world.edit(crew, order);
    world.restore_cluster(&backup);
    (Story { world, office, crew, order, edit }, early)
}

#[test]
fn an_edit_of_a_lost_object_is_not_set_beside_the_part_of_it_that_comes_back() {
    let (mut story, early) = lose_edits(true);
    let Story { world, crew, .. } = &mut story;
    world.select(*crew, &[]);
    world.run_for(secs(1));
    world.select(*crew, &["order"]);
    world.heal();
    world.run_for(secs(8));
    world.start(early);
    world.run_for(secs(5));
    assert_eq!(world.status(*crew).refused, 1);
    story.bring_the_parent_back();
}

#[test]
fn an_edit_is_not_set_beside_older_heads_that_the_feed_gives_before_any_sign_of_the_restore() {
    let (mut story, early) = lose_edits(false);
    let Story { world, crew, order, .. } = &mut story;
    // Of a pinned object, the feed gives the heads without the changes.
    world.call(*crew, |replica, now| replica.pin(crew.space, *order, true, now)).unwrap();
    world.select(*crew, &[]);
    world.start(early);
    world.run_for(secs(8));
    world.heal();
    world.run_for(secs(10));
    story.bring_the_parent_back();
}

#[test]
fn a_batch_that_turns_up_in_one_object_is_not_set_beside_the_older_heads_of_another() {
    for delay in (0..1500).step_by(100) {
        let (mut world, space, _) = cluster(Options::small(0));
        let (office, crew) = (world.join(space, &["order"]), world.join(space, &["log", "order"]));
        let (order, log) = (world.create(office, "order").object, world.create(crew, "log").object);
        world.settle();
        let backup = world.back_up_cluster();
        world.edit(office, order);
        world.settle();
        world.isolate(crew);
        let edits = [log, order].map(|object| (Target::Append { object, parents: None }, None));
        let edit = world.write_batch(crew, edits.to_vec()).unwrap()[1].change;
        world.select(crew, &["log"]);
        world.run_for(secs(1));
        world.crash(office, Crash::Kill);
        world.crash(crew, Crash::Kill);
        world.restore_cluster(&backup);
        world.heal();
        world.run_for(secs(5));
        world.set_link(crew, link(20.0, 200));
        world.start(crew);
        world.run_for(ms(delay));
        world.start(office);
        world.wait_saved(edit);
        world.settle();
    }
}

#[test]
fn an_edit_that_merges_a_lost_branch_is_not_set_beside_the_start_of_that_branch() {
    for is_pinned in [false, true] {
        let (mut world, space, _) = cluster(Options::small(0));
        let [office, crew, early] = [(); 3].map(|()| world.join(space, &["order"]));
        let created = world.create(office, "order");
        let order = created.object;
        world.edit(office, order);
        world.settle();
        let backup = world.back_up_cluster();
        let branch = |world: &mut World, parent| {
            let target = Target::Append { object: order, parents: Some(Heads::one(parent)) };
            let change = world.write_batch(office, vec![(target, None)]).unwrap()[0].change;
            world.wait_until("the crew has it", secs(10), |world| world.heads(crew, order).has(&change));
            world.run_for(secs(1));
            change
        };
        let start = branch(&mut world, created.change);
        world.crash(early, Crash::Kill);
        branch(&mut world, start);
        world.crash(office, Crash::Kill);
        world.isolate(crew);
        let edit = world.edit(crew, order);
        world.call(crew, |replica, now| replica.pin(space, order, is_pinned, now)).unwrap();
        world.select(crew, &[]);
        // The restore takes one head away, and gives no new one.
        world.restore_cluster(&backup);
        world.heal();
        world.run_for(secs(8));
        world.start(early);
        world.run_for(secs(5));
        Story { world, office, crew, order, edit }.bring_the_parent_back();
    }
}

#[test]
fn a_listed_edit_that_turns_up_while_the_device_asks_releases_the_next_only_with_heads_that_cover_it() {
    for delay in (0..1500).step_by(100) {
        let (mut world, space, _) = cluster(Options::small(0));
        let [office, crew, early] = [(); 3].map(|()| world.join(space, &["order"]));
        let order = world.create(office, "order").object;
        world.settle();
        let backup = world.back_up_cluster();
        world.edit(office, order);
        world.settle();
        world.crash(early, Crash::Kill);
        let parent = world.edit(office, order);
        world.wait_until("the crew has it", secs(10), |world| world.heads(crew, order).has(&parent));
        // The office gets the first edit, and the crew never hears that it was saved.
        world.set_link(crew, link(20.0, 400));
        let first = world.edit(crew, order);
        world.wait_until("the office has it", secs(10), |world| world.heads(office, order).has(&first));
        world.isolate(crew);
        let edit = world.edit(crew, order);
        world.select(crew, &[]);
        world.run_for(ms(50));
        world.crash(crew, Crash::Kill);
        world.run_for(secs(2));
        world.crash(office, Crash::Kill);
        world.restore_cluster(&backup);
        world.heal();
        world.start(crew);
        world.wait_until("both are listed", secs(30), |world| world.status(crew).refused == 2);
        world.run_for(secs(5));
        world.start(early);
        world.run_for(ms(delay));
        world.start(office);
        world.wait_saved(edit);
        world.settle();
    }
}

/// The parent comes back while the crew asks about it, so that its first edit is listed and then answered as saved.
fn save_a_listed_edit(keeps_retrying: bool) {
    for delay in (0..1500).step_by(50) {
        let (mut story, _) = lose_edits(false);
        let Story { world, office, crew, order, edit } = &mut story;
        let photo = (Target::Append { object: *order, parents: None }, Some(100_000));
        *edit = world.write_batch(*crew, vec![photo]).unwrap()[0].change;
        world.select(*crew, &[]);
        world.run_for(secs(5));
        world.crash(*crew, Crash::Kill);
        world.heal();
        world.set_link(*crew, link(20.0, 200));
        world.start(*crew);
        world.run_for(ms(delay));
        world.start(*office);
        for _ in (0..100).filter(|_| keeps_retrying) {
            world.run_for(ms(30));
            world.call(*crew, |replica, now| replica.retry_refused(crew.space, now)).unwrap();
        }
        story.bring_the_parent_back();
    }
}

#[test]
fn a_late_verdict_on_a_listed_edit_does_not_set_the_next_beside_older_heads() {
    save_a_listed_edit(false);
}

#[test]
fn nor_does_a_retry_after_that_verdict() {
    save_a_listed_edit(true);
}

#[test]
fn an_edit_just_after_an_unannounced_rollback_has_set_its_object_back_is_not_shown_beside_its_ancestor() {
    let (mut world, space, _) = cluster(Options::small(0));
    let (office, crew) = (world.join(space, &["order"]), world.join(space, &[]));
    let order = world.create(office, "order");
    world.settle();
    world.select_with_on_demand(crew, &[], &["order"]);
    world.call(crew, |replica, now| replica.pin(space, order.object, true, now)).unwrap();
    world.settle();
    let backup = world.back_up_cluster();
    let ancestor = world.edit(office, order.object);
    world.settle();
    world.isolate(office);
    world.edit(crew, order.object);
    world.sync(crew);
    world.crash(crew, Crash::Kill);
    world.drop_connections(office, None);
    world.restore_cluster(&backup);
    world.heal();
    world.run_for(secs(15));
    world.sync(office);

    world.set_link(crew, link(10.0, 400));
    world.start(crew);
    world.run_until(secs(10), |world| world.heads(crew, order.object).has(&ancestor));
    let edit = world.edit(crew, order.object);
    assert_eq!(world.heads(crew, order.object), Heads::one(edit));
    world.settle();
}
