//! Waits that have to end although the space changes faster than the link can take it.

use std::time::Duration;

use instep_model::TreeId;
use instep_replica::{Pace, State, Target};
use instep_sim::{Crash, Options, Tablet, World, ms, secs};

use crate::{cluster, fill, link, never_sampling};

struct Story {
    world: World,
    office: Tablet,
    tablet: Tablet,
}

impl Story {
    fn new(selection: &[&str]) -> Self {
        let (mut world, space, _) = cluster(never_sampling(Options::large(1)));
        let (office, tablet) = (world.join(space, &["order", "reading", "photo"]), world.join(space, selection));
        world.sync(tablet);
        Self { world, office, tablet }
    }

    fn save(&mut self, ty: &str, count: usize, bytes: usize) -> Vec<TreeId> {
        fill(&mut self.world, self.office, ty, count, Some(bytes))
    }

    fn restart_on(&mut self, megabits: f64) {
        self.world.crash(self.tablet, Crash::Kill);
        self.world.set_link(self.tablet, link(megabits, 50));
        self.world.start(self.tablet);
    }

    /// Waits for a `sync`, while `load` is called ten times a second.
    fn sync_beside(&mut self, limit: Duration, mut load: impl FnMut(&mut Self)) {
        let (sync, began) = (self.world.start_sync(self.tablet).unwrap(), self.world.now());
        while !self.world.has_synced(self.tablet, sync) {
            assert!(self.world.now() < began + limit, "the sync goes on: {:?}", self.world.status(self.tablet));
            load(self);
            self.world.run_for(ms(100));
        }
    }

    fn create(&mut self, ty: &str, count: usize, bytes: usize) {
        for _ in 0..count {
            self.world.try_create(self.office, ty, Some(bytes)).unwrap();
        }
    }

    fn fetch(&mut self, object: TreeId, limit: Duration) {
        self.world.start_fetch(self.tablet, object);
        self.world.wait_until("the object is current", limit, |world| world.has_fetched(self.tablet));
    }

    fn pin(&mut self, object: TreeId) {
        self.world.call(self.tablet, |replica, now| replica.pin(self.tablet.space, object, true, now)).unwrap();
    }
}

#[test]
fn a_comparison_ends_on_a_link_that_is_slower_than_its_types_heads() {
    let mut story = Story::new(&["order"]);
    story.save("reading", 2000, 4);
    story.world.sync(story.tablet);
    story.world.isolate(story.tablet);
    story.world.call(story.tablet, |replica, now| replica.forget_cursors(now)).unwrap();
    let missed = story.save("reading", 50, 4);
    story.restart_on(0.03);
    story.world.heal();
    story.sync_beside(secs(120), |story| story.create("reading", 9, 4));
    assert!(story.world.traffic(story.tablet).comparisons > 0);
    assert!(missed.iter().all(|object| !story.world.heads(story.tablet, *object).is_empty()));
    story.world.set_link(story.tablet, link(20.0, 50));
    story.world.settle();
}

#[test]
fn a_tablet_that_joins_again_is_sent_its_own_changes_in_full() {
    let mut story = Story::new(&["reading"]);
    let Story { world, tablet, .. } = &mut story;
    fill(world, *tablet, "reading", 500, Some(100));
    world.wipe(*tablet);
    world.start(*tablet);
    world.select(*tablet, &["reading"]);
    world.sync(*tablet);
    assert_eq!((world.status(*tablet).counts.present, world.traffic(*tablet).comparisons), (500, 0));
}

#[test]
fn a_sync_after_widening_ends_although_the_types_content_trails_for_good() {
    let mut story = Story::new(&["order"]);
    let mut readings = story.save("reading", 750, 200).into_iter().cycle();
    story.world.sync(story.tablet);
    story.restart_on(0.05);
    story.world.sync(story.tablet);
    story.world.select(story.tablet, &["order", "reading"]);
    story.sync_beside(secs(400), |Story { world, office, .. }| {
        let edits = readings.by_ref().take(3).map(|object| (Target::Append { object, parents: None }, Some(200)));
        world.write_batch(*office, edits.collect()).unwrap();
    });
}

#[test]
fn a_sync_ends_although_it_is_owed_too_many_photos_to_list_and_they_keep_coming() {
    let mut story = Story::new(&["photo"]);
    story.world.crash(story.tablet, Crash::Kill);
    story.save("photo", 4300, 17_000);
    story.restart_on(0.5);
    let sync = story.world.start_sync(story.tablet).unwrap();
    for _ in 0..300 {
        story.create("photo", 1, 17_000);
        story.world.run_for(ms(200));
    }
    assert_eq!(story.world.status(story.tablet).problem, Some(instep_replica::Problem::HeldForSync));
    story.world.set_link(story.tablet, link(100.0, 50));
    story.world.wait_until("the sync ends", secs(60), |world| world.has_synced(story.tablet, sync));
}

#[test]
fn a_fetch_does_not_wait_for_the_photos_of_a_sync() {
    let mut story = Story::new(&["order", "photo"]);
    let [order, reading] = ["order", "reading"].map(|ty| story.save(ty, 1, 4)[0]);
    story.restart_on(1.0);
    story.save("photo", 1, 500_000);
    let sync = story.world.start_sync(story.tablet).unwrap();
    story.world.run_for(ms(1500));
    story.save("photo", 1, 6_000_000);
    story.world.run_for(secs(12));
    for object in [order, reading] {
        let edit = story.world.edit(story.office, object);
        story.world.wait_saved(edit);
        story.fetch(object, secs(5));
    }
    assert!(!story.world.has_synced(story.tablet, sync));
    story.world.wait_until("the sync ends", secs(60), |world| world.has_synced(story.tablet, sync));
}

#[test]
fn a_sync_ends_beside_an_app_that_keeps_pinning_and_fetching() {
    let mut story = Story::new(&["photo"]);
    let mut readings = story.save("reading", 1000, 4).into_iter();
    story.world.sync(story.tablet);
    story.restart_on(1.0);
    story.save("photo", 20, 17_000);
    story.sync_beside(secs(120), |story| {
        story.create("photo", 1, 17_000);
        if story.world.now().as_millis() % 1000 < 100 {
            let reading = readings.next().unwrap();
            story.world.edit(story.office, reading);
            story.pin(reading);
            story.world.start_fetch(story.tablet, reading);
        }
    });
}

#[test]
fn a_fetch_at_the_start_of_a_burst_does_not_wait_for_all_of_it() {
    let mut story = Story::new(&["order"]);
    story.restart_on(0.03);
    story.world.sync(story.tablet);
    story.world.run_for(secs(5));
    story.save("reading", 3000, 4);
    story.world.run_for(ms(1500));
    let photo = story.save("photo", 1, 4)[0];
    story.fetch(photo, secs(5));
}

#[test]
fn nor_does_one_of_an_object_that_has_not_changed() {
    let mut story = Story::new(&["order"]);
    let photo = story.save("photo", 1, 4)[0];
    story.restart_on(0.03);
    story.world.sync(story.tablet);
    story.world.run_for(secs(5));
    story.create("reading", 3000, 4);
    story.world.sync(story.office);
    story.pin(photo);
    story.fetch(photo, secs(10));
    assert!(story.world.status(story.tablet).counts.skipped < 3000, "the story needs heads that outlast the fetch");
}

#[test]
fn a_thrifty_fetch_gets_a_photo_ahead_of_the_catch_up() {
    let mut story = Story::new(&["order"]);
    story.world.crash(story.tablet, Crash::Kill);
    story.save("order", 100, 10_000);
    let photo = story.save("photo", 1, 20_000)[0];
    story.restart_on(0.1);
    story.world.set_pace(story.tablet, Pace::Thrifty).unwrap();
    story.fetch(photo, secs(15));
}

#[test]
fn a_fetch_gets_a_photo_although_the_heads_are_overdue() {
    for pace in [Pace::Live, Pace::Thrifty] {
        let mut story = Story::new(&["order"]);
        story.world.crash(story.tablet, Crash::Kill);
        story.save("reading", 20_000, 4);
        let photo = story.save("photo", 1, 20_000)[0];
        story.restart_on(0.1);
        story.world.set_pace(story.tablet, pace).unwrap();
        story.world.run_for(secs(15));
        story.fetch(photo, secs(12));
        assert!(!story.world.status(story.tablet).in_step);
    }
}

#[test]
fn a_fetched_photo_finds_room_among_the_thousands_that_are_on_their_way() {
    let mut story = Story::new(&["photo"]);
    story.world.crash(story.tablet, Crash::Kill);
    let photos = story.save("photo", 4300, 17_000);
    story.restart_on(1.0);
    story.world.run_for(secs(15));
    story.world.set_link(story.tablet, link(0.3, 50));
    for &photo in &photos[4294..] {
        story.world.start_fetch(story.tablet, photo);
        let began = story.world.now();
        while story.world.replica(story.tablet).entry(story.tablet.space, photo).unwrap().state != State::Present {
            assert!(story.world.now() < began + secs(20), "the photo does not come");
            story.create("photo", 1, 17_000);
            story.world.run_for(ms(30));
        }
    }
}

#[test]
fn a_far_tablet_that_keeps_editing_a_busy_on_demand_object_keeps_up() {
    let mut story = Story::new(&["order"]);
    let [order, drawing] = ["order", "reading"].map(|ty| story.save(ty, 1, 4)[0]);
    story.world.select_with_on_demand(story.tablet, &["order"], &["reading"]);
    story.world.sync(story.tablet);
    story.pin(drawing);
    let Story { mut world, office, tablet } = story;
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    world.set_link(tablet, link(20.0, 3000));
    world.start(tablet);
    world.sync(tablet);
    let mut edits = Vec::new();
    for step in 0..160 {
        world.edit(office, drawing);
        edits.push(world.edit(office, order));
        if step % 4 == 0 {
            world.edit(tablet, drawing);
        }
        world.run_for(ms(500));
        world.check_device(tablet);
    }
    let lacked = edits.iter().rev().position(|edit| world.heads(tablet, order).has(edit));
    assert!(lacked.is_some_and(|edits| edits < 30), "it lacks {lacked:?} edits");
    world.settle();
}

#[test]
fn a_widening_goes_on_without_a_sync_while_its_types_content_trails() {
    let mut story = Story::new(&["order"]);
    let readings = story.save("reading", 750, 200);
    story.world.sync(story.tablet);
    story.restart_on(0.05);
    story.world.sync(story.tablet);
    story.world.select(story.tablet, &["order", "reading"]);
    let [before, after] = [(); 2].map(|()| {
        for _ in 0..900 {
            story.create("reading", 1, 1000);
            story.world.run_for(ms(100));
        }
        let replica = story.world.replica(story.tablet);
        readings.iter().filter(|it| replica.entry(story.tablet.space, **it).unwrap().state == State::Pending).count()
    });
    assert!(after == 0 || after < before, "the widening has stopped with {after} to come");
}
