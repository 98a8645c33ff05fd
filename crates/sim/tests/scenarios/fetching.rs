//! `fetch`, which passes a barrier for one object. The world checks what the object then has.

use std::{cell::Cell, rc::Rc};

use instep_model::{ChangeId, Heads, Role, TreeId, codec::Reader};
use instep_replica::{Passage, State};
use instep_sim::{Crash, Options, Tablet, World, ms, secs};
use instep_wire::{Finding, Record, ToDevice};

use crate::{cluster, fill, link};

#[test]
fn a_fetch_finds_new_and_edited_objects_of_a_skipped_type_long_before_the_beat() {
    let (mut world, space, _) = cluster(Options::large(1));
    let (office, tablet) = (world.join(space, &["photo", "plan"]), world.join(space, &[]));
    world.sync(tablet);
    world.set_beat(tablet, secs(3600));
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
    world.set_link(tablet, link(20.0, 60));
    world.sync(tablet);
    for ty in ["photo", "photo", "plan"] {
        let created = world.create(office, ty);
        for change in [Some(created.change), None] {
            let change = change.unwrap_or_else(|| world.edit(office, created.object));
            world.wait_saved(change);
            assert!(!world.heads(tablet, created.object).has(&change), "the story needs a tablet that lags");
            world.start_fetch(tablet, created.object);
            world.wait_until("the barrier is passed", ms(300), |world| world.has_fetched(tablet));
            assert!(world.heads(tablet, created.object).has(&change));
        }
    }
}

#[test]
fn a_fetch_in_a_catch_up_gets_the_latest_heads_without_waiting_for_the_other_types() {
    let (mut world, space, _) = cluster(Options::large(2));
    let (office, tablet) = (world.join(space, &["order", "log"]), world.join(space, &["order", "log"]));
    let order = world.create(office, "order").object;
    world.sync(office);
    world.set_link(tablet, link(4.0, 60));
    world.sync(tablet);
    world.crash(tablet, Crash::Kill);
    fill(&mut world, office, "log", 1500, Some(2000));
    let edit = world.edit(office, order);
    world.wait_saved(edit);

    world.start(tablet);
    world.start_fetch(tablet, order);
    world.wait_until("the barrier is passed", secs(60), |world| world.has_fetched(tablet));
    assert!(world.heads(tablet, order).has(&edit));
    assert!(world.status(tablet).counts.present < 1000, "it has waited for the logs");
}

#[test]
fn a_fetch_learns_that_no_node_is_in_reach_and_passes_once_one_is() {
    let (mut world, space, _) = cluster(Options::large(3));
    let tablet = world.join(space, &["order"]);
    let order = world.create(tablet, "order").object;
    world.sync(tablet);
    world.run_for(secs(5));
    world.isolate(tablet);
    world.run_for(ms(100));

    let barrier = world.start_fetch(tablet, order).unwrap();
    let passage = |world: &World| world.replica(tablet).passage(space, barrier, order).unwrap();
    assert_eq!(passage(&world), Passage::Unanswered);
    world.wait_until("the tablet gives up", secs(15), |world| passage(world) == Passage::OutOfReach);
    world.heal();
    world.wait_until("the barrier is passed", secs(15), |world| world.has_fetched(tablet));
}

#[test]
fn a_fetch_does_not_go_by_the_dials_that_failed_before_it() {
    for (outage, place) in (15..24).zip((0..3).cycle()) {
        let (mut world, space, owners) = cluster(Options::small(3));
        let (office, tablet) = (world.join(space, &["photo"]), world.join(space, &["order"]));
        let order = fill(&mut world, tablet, "order", 1, None)[0];
        world.isolate(tablet);
        let photo = fill(&mut world, office, "photo", 1, None)[0];
        world.run_for(secs(outage));
        let gives_up = |world: &World, barrier, object| {
            world.replica(tablet).passage(space, barrier, object).unwrap() == Passage::OutOfReach
        };
        let offline = world.start_fetch(tablet, order).unwrap();
        world.wait_until("the tablet gives up", ms(3500), |world| gives_up(world, offline, order));
        let offline = world.start_fetch(tablet, photo).unwrap();
        world.wait_until("it gives up on what it lacks", secs(41), |world| gives_up(world, offline, photo));

        world.reconnect(tablet);
        world.reach_only(tablet, owners[place]);
        let online = world.start_fetch(tablet, photo).unwrap();
        world.wait_until("the barrier is passed", secs(3), |world| {
            assert!(!gives_up(world, online, photo));
            world.has_fetched(tablet)
        });
    }
}

#[test]
fn a_fetch_of_an_object_that_is_not_here_waits_for_a_dial_that_is_only_slow() {
    let (mut world, space, _) = cluster(Options::small(3));
    let (office, tablet) = (world.join(space, &["photo"]), world.join(space, &["order"]));
    world.sync(tablet);
    world.isolate(tablet);
    let photo = fill(&mut world, office, "photo", 1, None)[0];
    world.run_for(secs(15));
    world.set_link(tablet, link(10.0, 1000));
    world.reconnect(tablet);
    let barrier = world.start_fetch(tablet, photo).unwrap();
    world.wait_until("the barrier is passed", secs(30), |world| {
        assert_ne!(world.replica(tablet).passage(space, barrier, photo).unwrap(), Passage::OutOfReach);
        world.has_fetched(tablet)
    });
}

#[test]
fn so_it_does_beside_the_dials_of_an_outage_that_stay_silent() {
    let (mut world, space, _) = cluster(Options::small(3));
    let (office, tablet) = (world.join(space, &["photo"]), world.join(space, &["order"]));
    world.sync(tablet);
    world.change_address(tablet);
    world.set_link(tablet, link(10.0, 1_000_000));
    let photo = fill(&mut world, office, "photo", 1, None)[0];
    world.run_for(secs(8));
    world.set_link(tablet, link(10.0, 2000));
    world.start_fetch(tablet, photo).unwrap();
    world.wait_until("the barrier is passed", secs(28), |world| world.has_fetched(tablet));
}

#[test]
fn a_fetch_gives_up_on_an_owner_that_answers_and_cannot_serve() {
    let (mut world, space, [_, others @ ..]) = cluster(Options::small(3));
    let tablet = world.join(space, &["order"]);
    let order = fill(&mut world, tablet, "order", 1, None)[0];
    for owner in others {
        world.crash(owner, Crash::Kill);
    }
    world.run_for(secs(30));
    let barrier = world.start_fetch(tablet, order).unwrap();
    world.wait_until("the tablet gives up", secs(5), |world| {
        world.replica(tablet).passage(space, barrier, order).unwrap() == Passage::OutOfReach
    });
}

/// A tablet that selects orders, and has missed 12 s of its link.
struct Behind {
    world: World,
    office: Tablet,
    tablet: Tablet,
    /// Both have been edited at either end of that backlog.
    order: TreeId,
    photo: TreeId,
}

impl Behind {
    fn stopped() -> Self {
        let (mut world, space, _) = cluster(Options::large(4));
        let (office, tablet) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
        let [order, photo] = ["order", "photo"].map(|ty| world.create(office, ty).object);
        world.sync(office);
        world.set_link(tablet, link(4.0, 60));
        world.sync(tablet);
        world.crash(tablet, Crash::Kill);
        let mut story = Self { world, office, tablet, order, photo };
        for backlog in [600, 0] {
            story.edit(order);
            story.edit(photo);
            fill(&mut story.world, office, "order", backlog, Some(10_000));
        }
        story
    }

    /// It has been back for so long that no barrier moves its goal.
    fn catching_up() -> Self {
        let mut story = Self::stopped();
        story.world.start(story.tablet);
        story.world.run_for(secs(5));
        story
    }

    fn edit(&mut self, object: TreeId) -> ChangeId {
        let edit = self.world.edit(self.office, object);
        self.world.wait_saved(edit);
        edit
    }

    /// Does what the library's `fetch` does, within a second.
    fn fetch(&mut self, object: TreeId) {
        let tablet = self.tablet;
        let pin = |world: &mut World| world.call(tablet, |replica, now| replica.pin(tablet.space, object, true, now));
        self.world.start_fetch(tablet, object);
        pin(&mut self.world).ok();
        self.world.wait_until("the object is current", secs(1), |world| world.has_fetched(tablet));
        pin(&mut self.world).unwrap();
        assert_eq!(self.world.replica(tablet).entry(tablet.space, object).unwrap().state, State::Present);
        assert!(self.world.status(tablet).counts.present < 600, "the story needs a tablet that is behind");
        self.world.check_device(tablet);
    }

    /// Looks at the objects at every step until the tablet has caught up.
    fn watch_to_the_end(&mut self) {
        for _ in 0..100 {
            self.world.run_for(ms(200));
            self.world.check_device(self.tablet);
        }
        assert!(self.world.status(self.tablet).in_step);
        self.world.settle();
    }
}

#[test]
fn an_object_that_the_app_names_is_current_within_a_second_however_far_behind_its_type_is() {
    let mut story = Behind::catching_up();
    let new_order = story.world.create(story.office, "order").object;
    let new_photo = story.world.try_create(story.office, "photo", Some(20_000)).unwrap().object;
    let comparisons = story.world.traffic(story.tablet).comparisons;
    for object in [story.order, story.photo, new_order, story.order] {
        story.edit(object);
        story.fetch(object);
    }
    story.world.start_fetch(story.tablet, new_photo);
    story.world.wait_until("its payload is here", secs(3), |world| world.has_fetched(story.tablet));
    story.fetch(new_photo);
    story.watch_to_the_end();
    assert_eq!(story.world.traffic(story.tablet).comparisons, comparisons);
}

#[test]
fn a_pin_asks_the_node_at_once_too() {
    let mut story = Behind::catching_up();
    let (tablet, photo, edit) = (story.tablet, story.photo, story.edit(story.photo));
    story.world.call(tablet, |replica, now| replica.pin(tablet.space, photo, true, now)).unwrap();
    story.world.wait_until("it is current", secs(1), |world| world.heads(tablet, photo).has(&edit));
    story.watch_to_the_end();
}

#[test]
fn a_return_brings_the_pinned_objects_first() {
    let mut story = Behind::catching_up();
    let (tablet, objects) = (story.tablet, [story.order, story.photo]);
    for object in objects {
        story.fetch(object);
    }
    story.world.sync(tablet);
    story.world.crash(tablet, Crash::Kill);
    fill(&mut story.world, story.office, "order", 600, Some(10_000));
    let edits = objects.map(|object| (object, story.edit(object)));
    story.world.start(tablet);
    story.world.wait_until("they are current", secs(1), |world| {
        edits.iter().all(|(object, edit)| world.heads(tablet, *object).has(edit))
    });
    story.watch_to_the_end();
}

#[test]
fn what_is_fetched_ahead_outlasts_a_kill_and_the_older_heads_of_the_round() {
    let mut story = Behind::catching_up();
    let edits = [story.order, story.photo].map(|object| (object, story.edit(object)));
    story.fetch(story.order);
    story.world.edit(story.tablet, story.order);
    story.fetch(story.photo);
    story.world.crash(story.tablet, Crash::Kill);
    story.world.start(story.tablet);
    for (object, edit) in edits {
        let history = story.world.replica(story.tablet).history(story.tablet.space, object, None, 100).unwrap();
        assert!(history.items.iter().any(|change| change.id == edit));
    }
    story.watch_to_the_end();
    assert_eq!(story.world.status(story.tablet).refused, 0);
}

#[test]
fn a_long_history_is_fetched_ahead_in_parts() {
    let mut story = Behind::stopped();
    for _ in 0..1200 {
        story.world.edit(story.office, story.order);
    }
    story.world.sync(story.office);
    story.world.start(story.tablet);
    story.world.start_fetch(story.tablet, story.order);
    story.world.wait_until("it is current", secs(3), |world| world.has_fetched(story.tablet));
    story.world.settle();
}

#[test]
fn a_sync_does_not_end_while_a_fetched_change_is_ahead_of_the_rest() {
    let mut story = Behind::stopped();
    story.world.start(story.tablet);
    story.world.call(story.tablet, |replica, now| replica.end_on_sync(story.tablet.space, true, now)).unwrap();
    let sync = story.world.start_sync(story.tablet).unwrap();
    story.world.run_for(secs(5));
    let earlier = story.edit(story.photo);
    story.edit(story.order);
    story.fetch(story.order);
    story.world.wait_until("the sync ends", secs(20), |world| world.has_synced(story.tablet, sync));
    assert!(story.world.heads(story.tablet, story.photo).has(&earlier));
}

#[test]
fn a_tablet_that_was_revoked_while_it_was_away_is_sent_nothing_that_it_looks_up() {
    let mut story = Behind::stopped();
    let revocation = story.world.grant(&[story.tablet], None);
    story.world.wait_saved(revocation);
    story.world.intercept(story.tablet, |message| assert!(!matches!(message, ToDevice::LookedUp { .. })));
    story.world.start(story.tablet);
    story.world.start_fetch(story.tablet, story.order);
    story.world.run_for(secs(3));
}

#[test]
fn a_forged_answer_is_not_shown_and_the_fetch_waits_for_the_feed() {
    let mut story = Behind::catching_up();
    story.world.intercept(story.tablet, |message| {
        if let ToDevice::LookedUp { finding: Finding::Tree { records, heads, .. }, .. } = message {
            let mut forged = records.to_vec();
            *forged.last_mut().unwrap() ^= 1;
            *records = forged.into();
            *heads = Default::default();
        }
    });
    let before = story.world.heads(story.tablet, story.order);
    story.world.start_fetch(story.tablet, story.order);
    story.world.run_for(secs(2));
    assert_eq!((story.world.heads(story.tablet, story.order), story.world.has_fetched(story.tablet)), (before, false));
    story.world.wait_until("the feed has brought it", secs(20), |world| world.has_fetched(story.tablet));
}

/// Its head would be shown beside its own child.
#[test]
fn an_answer_from_before_the_heads_in_the_index_is_not_stored() {
    let mut story = Behind::stopped();
    let (tablet, photo, outdated) = (story.tablet, story.photo, Rc::new(Cell::new(0)));
    let edit = story.edit(photo);
    story.world.start(tablet);
    story.world.start_fetch(tablet, story.order);
    fill(&mut story.world, story.office, "order", 600, Some(10_000));
    story.world.wait_until("it has the heads", secs(60), |world| world.heads(tablet, photo).has(&edit));
    let count = outdated.clone();
    story.world.intercept(tablet, move |message| {
        if let ToDevice::LookedUp { finding: Finding::Tree { heads, records, .. }, .. } = message {
            let (mut input, mut earlier) = (Reader::new(records), Vec::new());
            while let Ok(record) = Record::decode(&mut input, tablet.space) {
                if record.change.id() == edit {
                    *heads = record.change.parents.clone();
                    count.set(count.get() + 1);
                } else {
                    record.encode(&mut earlier);
                }
            }
            *records = earlier.into();
        }
    });
    story.world.call(tablet, |replica, now| replica.pin(tablet.space, photo, true, now)).unwrap();
    for _ in 0..200 {
        story.world.run_for(ms(20));
        assert_eq!(story.world.heads(tablet, photo), Heads::one(edit));
    }
    assert!(outdated.get() > 0, "the story needs a look-up");
    story.world.settle();
}

#[test]
fn an_answer_that_the_index_has_passed_is_dropped() {
    let mut story = Behind::stopped();
    let (tablet, photo) = (story.tablet, story.world.try_create(story.office, "photo", Some(8 << 20)).unwrap());
    story.world.wait_saved(photo.change);
    story.world.start(tablet);
    story.world.start_fetch(tablet, photo.object);
    story.world.run_for(secs(1));
    // A barrier this early moves the round's goal past the edit. The second backlog keeps the tablet behind.
    let edit = story.edit(photo.object);
    story.world.start_fetch(tablet, story.order);
    story.world.run_for(secs(5));
    fill(&mut story.world, story.office, "order", 600, Some(10_000));
    for _ in 0..200 {
        story.world.run_for(ms(200));
        let heads = story.world.heads(tablet, photo.object);
        assert!(heads.iter().all(|head| *head == edit), "{heads:?}");
    }
    story.world.settle();
}

impl Behind {
    fn reader() -> Self {
        let mut story = Self::stopped();
        let grant = story.world.grant(&[story.tablet], Some(Role::Reader));
        story.world.wait_saved(grant);
        story.world.start(story.tablet);
        story.world.run_for(secs(5));
        story
    }

    fn assert_nothing_is_unsaved_or_refused(&self) {
        let status = self.world.status(self.tablet);
        assert_eq!((status.unsaved, status.refused), (0, 0));
    }
}

/// The next node finishes the old round first, and the tablet must not take that for a loss.
#[test]
fn a_reader_keeps_what_it_has_fetched_ahead_when_its_node_changes() {
    let mut story = Behind::reader();
    story.edit(story.order);
    story.fetch(story.order);
    story.assert_nothing_is_unsaved_or_refused();
    story.world.intercept(story.tablet, |message| assert!(!matches!(message, ToDevice::Verdicts { .. })));
    story.world.drop_connections(story.tablet, None);
    story.watch_to_the_end();
    story.assert_nothing_is_unsaved_or_refused();
}

#[test]
fn fetched_changes_that_a_restore_has_lost_keep_no_reader_from_syncing_or_leaving() {
    let mut story = Behind::reader();
    let (tablet, backups) = (story.tablet, story.world.back_up_cluster());
    let new_order = story.world.create(story.office, "order").object;
    for object in [story.order, story.photo, new_order] {
        story.edit(object);
        story.fetch(object);
    }
    story.world.crash(story.office, Crash::Kill);
    story.world.restore_cluster(&backups);
    story.world.sync(tablet);
    story.assert_nothing_is_unsaved_or_refused();
    story.world.start(story.office);
    story.world.settle();
}

#[test]
fn a_fetched_change_that_a_restore_has_lost_is_brought_back_although_its_object_is_not_present() {
    let mut story = Behind::catching_up();
    let (tablet, order, backups) = (story.tablet, story.order, story.world.back_up_cluster());
    story.edit(order);
    story.fetch(order);
    let Behind { mut world, office, .. } = story;
    world.crash(office, Crash::Kill);
    world.isolate(tablet);
    let edit = world.edit(tablet, order);
    world.call(tablet, |replica, now| replica.pin(tablet.space, order, false, now)).unwrap();
    world.select(tablet, &[]);
    world.restore_cluster(&backups);
    world.heal();
    world.wait_saved(edit);
    world.settle();
}

#[test]
fn unpinning_and_narrowing_take_back_no_head_that_was_fetched_ahead() {
    let mut story = Behind::catching_up();
    let (tablet, photo) = (story.tablet, story.photo);
    let edits = [story.order, photo].map(|object| (object, story.edit(object)));
    story.fetch(photo);
    story.world.start_fetch(tablet, story.order);
    story.world.wait_until("it is current", secs(1), |world| world.has_fetched(tablet));
    story.world.call(tablet, |replica, now| replica.pin(tablet.space, photo, false, now)).unwrap();
    for selection in [&[][..], &["order"]] {
        story.world.select(tablet, selection);
        for _ in 0..20 {
            assert!(edits.iter().all(|(object, edit)| story.world.heads(tablet, *object)[..] == [*edit]));
            story.world.run_for(ms(50));
        }
    }
    story.watch_to_the_end();
}

#[test]
fn a_fetch_gives_no_old_version_of_an_object_that_was_saved_without_its_authors_knowledge_and_has_expired() {
    let (mut world, space, _) = cluster(Options::small(1));
    let (office, tablet) = (world.join(space, &["log"]), world.join(space, &["log"]));
    crate::retention::retain(&mut world, space, "log", true);
    world.set_link(tablet, link(0.1, 400));
    world.sync(tablet);
    let created = world.create(tablet, "log");
    world.wait_until("it is saved", secs(5), |world| world.is_saved(created.change));
    world.crash(tablet, Crash::Kill);
    world.sync(office);
    let edit = world.edit(office, created.object);
    world.wait_saved(edit);
    // The node's answer overtakes these edits, and so the cutoff behind them.
    for days in 1..300 {
        world.retain(space, "photo", Some(secs(days * 86_400)), true);
    }
    crate::retention::expire_all(&mut world, space);

    world.start(tablet);
    world.start_fetch(tablet, created.object);
    world.wait_until("the barrier is passed", secs(10), |world| world.has_fetched(tablet));
    assert!(world.heads(tablet, created.object).is_empty());
}
