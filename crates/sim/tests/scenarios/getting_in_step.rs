//! Stories in which a device could stay out of step although its link and its nodes are sound.

use std::time::Duration;

use instep_model::{TreeId, TypeName};
use instep_replica::{Problem, Target};
use instep_sim::{Link, Options, Tablet, World, ms, secs};

use crate::{cluster, fill, link};

const TYPES: &[&str] = &["order", "photo"];

/// A writer on a fast link, and a tablet that is in step with it on a slow one.
struct Field {
    world: World,
    writer: Tablet,
    tablet: Tablet,
}

impl Field {
    fn new(megabits: f64) -> Self {
        let (mut world, space, _) = cluster(Options::large(1));
        let [writer, tablet] = [(); 2].map(|()| world.join(space, TYPES));
        world.set_link(writer, Link::LAN);
        for ty in TYPES {
            _ = fill(&mut world, writer, ty, 1, None);
        }
        world.set_link(tablet, link(megabits, 50));
        world.sync(tablet);
        Self { world, writer, tablet }
    }

    fn shoot(&mut self, count: usize, bytes: usize) -> Vec<TreeId> {
        (0..count).map(|_| self.world.try_create(self.writer, "photo", Some(bytes)).unwrap().object).collect()
    }

    /// Saves an order, and gives the time that it takes to reach the tablet, but at least half a second.
    fn send_order(&mut self) -> Duration {
        let (order, tablet) = (self.world.create(self.writer, "order").object, self.tablet);
        self.world.run_for(ms(500));
        ms(500) + self.world.wait_until("the order comes", secs(300), |world| !world.heads(tablet, order).is_empty())
    }

    /// Calls `sync` after 30 s of a story whose `step` comes each 200 ms, and says how long it took.
    fn sync_amid(&mut self, step: impl Fn(&mut Self, usize)) -> Duration {
        let mut token = None;
        for count in 0..1500 {
            if count == 150 {
                token = Some(self.world.start_sync(self.tablet).unwrap());
            } else if token.is_some_and(|token| self.world.has_synced(self.tablet, token)) {
                return ms(200) * (count as u32 - 150);
            }
            step(self, count);
            self.world.run_for(ms(200));
        }
        panic!("the sync did not end: {:?}", self.world.status(self.tablet));
    }

    /// Has the tablet return to so many small photos that their heads run ahead of them.
    fn until_heads_run_ahead(&mut self) {
        self.world.isolate(self.tablet);
        self.world.drop_connections(self.tablet, None);
        fill(&mut self.world, self.writer, "photo", 1000, Some(3000));
        self.world.heal();
        let tablet = self.tablet;
        self.world.wait_until("heads run ahead", secs(60), |world| world.status(tablet).counts.pending > 100);
        self.world.run_for(secs(3));
    }

    fn assert_fills_at_once(&mut self) {
        let tablet = self.tablet;
        self.world.set_link(tablet, Link::LAN);
        self.world.wait_until("all is present", secs(20), |world| world.status(tablet).counts.present == 1002);
    }
}

#[test]
fn live_changes_pass_the_photos_that_are_saved_during_a_sync() {
    let mut field = Field::new(1.0);
    field.shoot(1, 500_000);
    field.world.run_for(ms(500));
    let (token, mut later) = (field.world.start_sync(field.tablet).unwrap(), vec![5_000_000, 3_000_000]);
    field.world.run_for(secs(1));
    for order in 0.. {
        assert!(order < 300, "the sync did not end");
        if field.world.has_synced(field.tablet, token) {
            break;
        }
        if let Some(bytes) = later.pop_if(|_| order % 30 == 0) {
            _ = field.shoot(1, bytes);
        }
        let took = field.send_order();
        assert!(took < secs(6), "order {order} took {took:?}");
    }
    assert!(later.is_empty());
}

#[test]
fn live_changes_pass_a_backlog_of_another_type_that_a_sync_waits_for() {
    let mut field = Field::new(8.0);
    fill(&mut field.world, field.writer, "photo", 1500, Some(10_000));
    let sync = field.world.start_sync(field.tablet).unwrap();
    let mut orders = 0;
    while !field.world.has_synced(field.tablet, sync) {
        let took = field.send_order();
        orders += 1;
        assert!(took < secs(3) && orders < 100, "order {orders} has taken {took:?}");
    }
}

/// The space gets 800 kbit/s of photos, on a link of 600.
#[test]
fn nothing_starves_a_sync_on_a_link_that_is_slower_than_the_space() {
    let own_writes = |field: &mut Field, count: usize| {
        field.shoot(1, 20_000);
        count.is_multiple_of(10).then(|| field.world.create(field.tablet, "order"));
    };
    let other_syncs = |field: &mut Field, count: usize| {
        field.shoot(1, 20_000);
        (count > 150 && count.is_multiple_of(15)).then(|| field.world.start_sync(field.tablet).unwrap());
    };
    let lulls =
        |field: &mut Field, count: usize| _ = field.shoot(if count.is_multiple_of(25) { 25 } else { 0 }, 20_000);
    let stories: [fn(&mut Field, usize); 3] = [own_writes, other_syncs, lulls];
    for (story, step) in stories.into_iter().enumerate() {
        let took = Field::new(0.6).sync_amid(step);
        assert!(took < secs(150), "story {story} took {took:?}");
    }
}

#[test]
fn a_sync_beside_more_photos_than_the_link_takes_ends_soon_and_holds_up_no_order() {
    let orders = std::cell::RefCell::new(Vec::new());
    let took = Field::new(0.6).sync_amid(|field, count| {
        field.shoot(1, 20_000);
        count.is_multiple_of(10).then(|| field.world.create(field.tablet, "order"));
        orders.borrow_mut().push(field.world.create(field.writer, "order").object);
        let due = orders.borrow().iter().rev().nth(15).copied();
        assert!(
            due.is_none_or(|order| !field.world.heads(field.tablet, order).is_empty()),
            "an order has waited for 3 s"
        );
    });
    // The photos that it is owed take 12 s, and those that are saved meanwhile 16 s.
    assert!(took < secs(40), "{took:?}");
}

/// The simulator checks that a sync ends on no part of a batch.
#[test]
fn a_sync_ends_on_whole_batches_while_lone_changes_pass() {
    for batch_types in [["order", "photo"], ["order", "note"], ["note", "photo"]] {
        let mut field = Field::new(0.6);
        field.world.select(field.writer, &["order", "photo", "note"]);
        field.sync_amid(|field, count| {
            field.shoot(1, 20_000);
            field.world.create(field.writer, "order");
            let batch = batch_types.map(|ty| (Target::Create(TypeName::new(ty).unwrap()), Some(10)));
            count.is_multiple_of(35).then(|| field.world.write_batch(field.writer, batch.into()).unwrap());
        });
    }
}

#[test]
fn a_pause_that_keeps_back_small_changes_gives_way_to_them() {
    for (ty, is_batch) in [("photo", false), ("order", true)] {
        let mut field = Field::new(1.0);
        field.shoot(1, 500_000);
        field.world.run_for(ms(500));
        let (token, tablet) = (field.world.start_sync(field.tablet).unwrap(), field.tablet);
        field.world.run_for(secs(1));
        field.shoot(1, 5_000_000);
        field.world.run_for(secs(15));
        if !is_batch {
            field.shoot(1, 100_000);
        }
        let edits = vec![(Target::Create(TypeName::new(ty).unwrap()), None); 1 + usize::from(is_batch)];
        let object = field.world.write_batch(field.writer, edits).unwrap()[0].object;
        field.world.wait_until("it comes", secs(6), |world| !world.heads(tablet, object).is_empty());
        assert!(!field.world.has_synced(tablet, token));
        field.world.wait_until("the sync ends", secs(60), |world| world.has_synced(tablet, token));
    }
}

#[test]
fn lulls_do_not_starve_a_sync_that_is_behind_on_small_changes() {
    let took =
        Field::new(0.6).sync_amid(|field, count| _ = field.shoot(if count.is_multiple_of(25) { 170 } else { 0 }, 3000));
    assert!(took < secs(200), "{took:?}");
}

#[test]
fn a_sync_that_has_to_stop_live_changes_says_so() {
    let told = std::cell::Cell::new(false);
    Field::new(0.6).sync_amid(|field, _| {
        field.shoot(1, 20_000);
        told.set(told.get() || field.world.status(field.tablet).problem == Some(Problem::HeldForSync));
    });
    assert!(told.get());
}

#[test]
fn changes_that_a_sync_holds_up_count_as_behind() {
    let (photos, most_missing) = (std::cell::RefCell::new(Vec::new()), std::cell::Cell::new(0));
    Field::new(0.6).sync_amid(|field, _| {
        photos.borrow_mut().extend(field.shoot(1, 20_000));
        let status = field.world.status(field.tablet);
        if status.problem == Some(Problem::HeldForSync) {
            let missing = photos.borrow().len() as u64 + 2 - status.counts.present;
            let unheard = missing - status.counts.pending;
            most_missing.set(most_missing.get().max(unheard));
            // News is some seconds old on this link.
            let counted = status.changes_behind;
            assert!((missing.saturating_sub(20)..=missing).contains(&counted), "{counted} of {missing} are counted");
        }
    });
    assert!(most_missing.get() > 40, "{most_missing:?}");
}

#[test]
fn a_type_that_is_dropped_while_its_content_trails_is_filled_when_it_is_selected_again() {
    let mut field = Field::new(0.4);
    field.until_heads_run_ahead();
    field.world.select(field.tablet, &["order"]);
    field.world.run_for(secs(3));
    field.world.select(field.tablet, TYPES);
    field.assert_fills_at_once();
}

#[test]
fn content_that_trails_when_the_disk_fills_is_fetched_once_there_is_room() {
    let mut field = Field::new(0.4);
    field.until_heads_run_ahead();
    field.world.set_free_bytes(field.tablet, Some(4 << 20));
    field.world.run_for(secs(12));
    field.world.set_free_bytes(field.tablet, None);
    field.assert_fills_at_once();
}

#[test]
fn a_new_tablet_may_write_while_the_membership_is_still_arriving() {
    let (mut world, space, _) = cluster(Options::small(0));
    for _ in 0..12 {
        world.join(space, TYPES);
    }
    world.settle();
    let tablet = world.join(space, TYPES);
    world.set_link(tablet, link(0.05, 20));
    for _ in 0..150 {
        world.create(tablet, "order");
        world.run_for(ms(20));
    }
    world.wait_until("it knows its role", secs(60), |world| world.status(tablet).role.is_some());
}
