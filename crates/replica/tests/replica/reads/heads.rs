//! The heads that a device shows when new ones come without their changes.

use std::{cell::Cell, rc::Rc};

use instep_model::{ChangeId, Heads, TreeId};
use instep_replica::Target;
use instep_sim::{Crash, World, ms, secs};
use instep_wire::ToDevice;

use crate::Depot;

impl Depot {
    /// The crew makes edits that are saved while it hears nothing, and the office follows them with one, which is given.
    fn lose_answers(&mut self, object: TreeId, edit: impl FnOnce(&mut Self) -> ChangeId) -> ChangeId {
        let (office, crew) = (self.office, self.crew);
        self.world.sync(crew);
        for node in self.world.nodes().to_vec() {
            self.world.set_cut(node, crew, true);
        }
        let own = edit(self);
        self.world.wait_until("the edit is saved", secs(5), |world| world.heads(office, object) == Heads::one(own));
        self.world.edit(office, object)
    }

    /// Brings the crew back, and gives an object's heads at each event from then on. No verdict gets through for `deaf_ms`.
    fn heads_on_return(&mut self, object: TreeId, deaf_ms: usize) -> Vec<Heads> {
        let is_deaf = Rc::new(Cell::new(true));
        let hears_none = is_deaf.clone();
        self.world.intercept(self.crew, move |message| match message {
            ToDevice::Verdicts { verdicts, .. } if hears_none.get() => verdicts.clear(),
            _ => {}
        });
        self.world.run_for(secs(10));
        self.world.take_changed(self.crew);
        self.come_back();
        let mut shown = Vec::new();
        for elapsed_ms in 0..10_000 {
            is_deaf.set(elapsed_ms < deaf_ms);
            self.world.run_for(ms(1));
            if self.world.take_changed(self.crew).unwrap().contains(&object) {
                shown.push(self.world.heads(self.crew, object));
            }
        }
        shown.dedup();
        shown
    }
}

#[test]
fn a_skipped_object_never_shows_an_own_edit_beside_its_child() {
    for (edits, deaf_ms) in [(1, 0), (1, 2000), (100, 2000)] {
        let mut depot = Depot::new(0);
        let (crew, object) = (depot.crew, depot.publish("order", 1, 10)[0]);
        let child = depot.lose_answers(object, |depot| {
            depot.world.write_batch(crew, vec![(Target::Append { object, parents: None }, None); edits]).unwrap();
            depot.world.heads(crew, object).sole().unwrap()
        });
        depot.world.select(crew, &[]);
        assert_eq!(depot.heads_on_return(object, deaf_ms), [Heads::one(child)], "{edits} edits");
    }
}

#[test]
fn nor_does_one_that_the_device_has_created_and_the_index_still_lacks() {
    for (has_others, deaf_ms) in [(true, 0), (true, 2000), (false, 2000)] {
        let mut depot = Depot::new(0);
        let (crew, office) = (depot.crew, depot.office);
        depot.publish("order", has_others.into(), 10);
        let world = &mut depot.world;
        world.sync(crew);
        for node in world.nodes().to_vec() {
            world.set_cut(node, crew, true);
        }
        let object = world.create(crew, "order").object;
        world.run_for(secs(1));
        world.sync(office);
        let child = world.edit(office, object);
        world.select(crew, &[]);
        assert_eq!(depot.heads_on_return(object, deaf_ms), [Heads::one(child)]);
    }
}

#[test]
fn nor_does_one_that_a_comparison_leaves_pending() {
    let mut depot = Depot::new(0);
    let (crew, object) = (depot.crew, depot.publish("order", 1, 10)[0]);
    let child = depot.lose_answers(object, |depot| depot.world.edit(crew, object));
    depot.world.call(crew, |replica, now| replica.forget_cursors(now)).unwrap();
    assert_eq!(depot.heads_on_return(object, 2000), [Heads::one(child)]);
}

#[test]
fn an_own_edit_that_is_still_uploading_stays_a_head_beside_those_of_others() {
    let mut depot = Depot::new(0);
    let (crew, office, object) = (depot.crew, depot.office, depot.publish("order", 1, 10)[0]);
    let world = &mut depot.world;
    world.sync(crew);
    world.set_link(crew, instep_sim::Link { bits_per_second: 200_000, ..crate::FIELD });
    let append = Target::Append { object, parents: None };
    let own = world.write_batch(crew, vec![(append, Some(5 << 20))]).unwrap()[0].change;
    world.select(crew, &[]);
    for _ in 0..3 {
        let other = world.edit(office, object);
        let both = Heads::from_iter([own, other]);
        world.wait_until("both are heads", secs(10), |world| world.heads(crew, object) == both);
    }
    assert_eq!(world.status(crew).unsaved, 1);
}

#[test]
fn the_answer_about_an_own_edit_passes_a_catch_up_that_has_used_all_its_credit() {
    let mut depot = Depot::new(0);
    let (crew, object) = (depot.crew, depot.publish("order", 1, 10)[0]);
    depot.world.select(crew, &["order", "photo"]);
    depot.publish("photo", 1, 10);
    let child = depot.lose_answers(object, |depot| depot.world.edit(crew, object));
    depot.world.select(crew, &["photo"]);
    // The first frame of photos waits for a job, the order's heads behind it, and all that the credit allows behind those.
    depot.world.hold_jobs(crew.host, Some(instep_replica::PREPARE_JOB));
    depot.publish("photo", 10, 5000);
    depot.world.run_for(secs(10));
    let answers = Rc::new(Cell::new(0));
    let count = answers.clone();
    depot.world.intercept(crew, move |it| count.update(|n| n + u32::from(matches!(it, ToDevice::Located { .. }))));
    depot.come_back();
    depot.world.run_for(secs(1));
    depot.publish("photo", 1000, 5000);
    depot.world.run_for(secs(3));
    depot.world.hold_jobs(crew.host, None);
    depot.world.wait_until("it has caught up", secs(10), |world| world.status(crew).counts.present == 1011);
    assert_eq!((depot.world.heads(crew, object), answers.get()), (Heads::one(child), 1));
}

/// Takes out all verdicts.
fn deafen(message: &mut ToDevice) {
    if let ToDevice::Verdicts { verdicts, .. } = message {
        verdicts.clear();
    }
}

/// The crew's edit with a large payload is saved and followed by another, but gets no verdict. Gives both.
fn follow_an_unanswered_edit(depot: &mut Depot, object: TreeId) -> [ChangeId; 2] {
    let (crew, office, world) = (depot.crew, depot.office, &mut depot.world);
    world.intercept(crew, deafen);
    let append = Target::Append { object, parents: None };
    let own = world.write_batch(crew, vec![(append, Some(1 << 20))]).unwrap()[0].change;
    world.wait_until("it is held", secs(10), |world| {
        world.heads(office, object).has(&own) && world.status(office).in_step
    });
    let child = world.edit(office, object);
    world.wait_until("the child has come", secs(5), |world| world.heads(crew, object) == Heads::one(child));
    [own, child]
}

#[test]
fn narrowing_does_not_make_an_edit_without_a_verdict_a_head_again() {
    let mut depot = Depot::new(0);
    let (crew, object) = (depot.crew, depot.publish("order", 1, 10)[0]);
    depot.world.sync(crew);
    let [_, child] = follow_an_unanswered_edit(&mut depot, object);
    depot.world.select(crew, &[]);
    assert_eq!(depot.world.heads(crew, object), Heads::one(child));
}

#[test]
fn a_restore_that_takes_the_edit_and_its_child_does() {
    let mut depot = Depot::new(0);
    let (crew, office, object) = (depot.crew, depot.office, depot.publish("order", 1, 10)[0]);
    depot.world.settle();
    let backup = depot.world.back_up_cluster();
    let [own, _] = follow_an_unanswered_edit(&mut depot, object);
    let world = &mut depot.world;
    world.select(crew, &[]);
    world.crash(office, Crash::Kill);
    // The upload now takes over a minute.
    world.set_link(crew, instep_sim::Link { bits_per_second: 100_000, ..crate::FIELD });
    world.restore_cluster(&backup);
    world.wait_until("the edit is the head", secs(40), |world| world.heads(crew, object) == Heads::one(own));
    world.crash(crew, Crash::Kill);
    world.start(crew);
    assert_eq!(world.heads(crew, object), Heads::one(own));
}

#[test]
fn a_restart_does_not_make_a_head_of_an_edit_whose_batch_has_no_verdict() {
    let mut depot = Depot::new(0);
    let (crew, object) = (depot.crew, depot.publish("order", 1, 10)[0]);
    let child = depot.lose_answers(object, |depot| {
        depot.world.write_batch(crew, vec![(Target::Append { object, parents: None }, None); 2]).unwrap()[1].change
    });
    depot.world.select(crew, &[]);
    assert_eq!(depot.heads_on_return(object, usize::MAX), [Heads::one(child)]);
    depot.world.crash(crew, Crash::Kill);
    depot.world.start(crew);
    assert_eq!(depot.world.heads(crew, object), Heads::one(child), "an edit is a head beside its own child");

    let grandchild = depot.world.edit(depot.office, object);
    depot.world.wait_until("it has come", secs(10), |world| world.heads(crew, object).has(&grandchild));
    depot.world.crash(crew, Crash::Kill);
    depot.world.start(crew);
    assert_eq!(depot.world.heads(crew, object), Heads::one(grandchild));
}

#[test]
fn nor_does_a_further_head_that_the_node_has_before_the_edit() {
    let mut depot = Depot::new(0);
    let (crew, office, object) = (depot.crew, depot.office, depot.publish("order", 1, 10)[0]);
    let parents = Some(depot.world.heads(office, object));
    depot.world.sync(crew);
    let [_, child] = follow_an_unanswered_edit(&mut depot, object);
    let world = &mut depot.world;
    world.select(crew, &[]);
    world.run_for(secs(2));
    // Another owner can have concurrent changes in the other order.
    world.intercept(crew, |message| match message {
        ToDevice::Located { places: Ok(places), .. } => *places.iter_mut().max().unwrap() = Some(0),
        _ => deafen(message),
    });
    let other = world.write_batch(office, vec![(Target::Append { object, parents }, None)]).unwrap()[0].change;
    world.wait_until("it has come", secs(10), |world| world.heads(crew, object).has(&other));
    assert_eq!(world.heads(crew, object), Heads::from_iter([child, other]));
}

#[test]
fn nor_does_a_restart_after_narrowing() {
    let mut depot = Depot::new(0);
    let (crew, object) = (depot.crew, depot.publish("order", 1, 10)[0]);
    depot.world.sync(crew);
    let [_, child] = follow_an_unanswered_edit(&mut depot, object);
    depot.world.select(crew, &[]);
    depot.world.run_for(secs(2));
    depot.world.crash(crew, Crash::PowerLoss);
    depot.world.start(crew);
    assert_eq!(depot.world.heads(crew, object), Heads::one(child));
}

#[test]
fn an_edit_is_no_head_beside_its_child_although_many_earlier_ones_wait_for_an_upload() {
    let mut depot = Depot::new(0);
    let (crew, office, object) = (depot.crew, depot.office, depot.publish("order", 1, 10)[0]);
    let world = &mut depot.world;
    world.sync(crew);
    let parents = Some(world.heads(crew, object));
    world.set_link(crew, instep_sim::Link { bits_per_second: 200_000, ..crate::FIELD });
    world.intercept(crew, deafen);
    world.write_batch(crew, vec![(Target::Append { object, parents: None }, Some(5 << 20))]).unwrap();
    let waiting = Vec::from_iter((0..40).map(|_| world.edit(crew, object)))[39];
    let own = world.write_batch(crew, vec![(Target::Append { object, parents }, None)]).unwrap()[0].change;
    world.select(crew, &[]);
    world.wait_until("the edit is saved", secs(10), |world| world.heads(office, object).has(&own));
    world.crash(crew, Crash::Kill);
    let child = world.edit(office, object);
    world.wait_saved(child);
    world.start(crew);
    world.intercept(crew, deafen);
    world.wait_until("the child has come", secs(10), |world| world.heads(crew, object).has(&child));
    assert_eq!(world.heads(crew, object), Heads::from_iter([waiting, child]));
}

#[test]
fn heads_that_a_restore_sets_back_still_cover_what_the_device_holds() {
    let mut depot = Depot::new(0);
    let (crew, objects) = (depot.crew, depot.publish("order", 20, 10));
    let world = &mut depot.world;
    world.settle();
    let backup = world.back_up_cluster();
    let edits = Vec::from_iter(objects.iter().map(|object| Heads::one(world.edit(crew, *object))));
    world.settle();

    world.isolate(depot.office);
    world.restore_cluster(&backup);
    world.isolate(depot.office);
    for _ in 0..20_000 {
        world.run_for(ms(1));
        assert!(objects.iter().map(|object| world.heads(crew, *object)).eq(edits.iter().cloned()));
    }
    assert!(world.status(crew).in_step);
}

#[test]
fn heads_cover_what_the_device_holds_although_the_restored_object_has_been_edited() {
    let mut depot = Depot::new(0);
    let (crew, office, object) = (depot.crew, depot.office, depot.publish("order", 1, 10)[0]);
    let world = &mut depot.world;
    world.settle();
    let backup = world.back_up_cluster();
    world.isolate(office);
    // The backups do not know the crew's cursors, which are of later boots, so it compares.
    for node in world.owners(depot.space) {
        world.crash_for(node, Crash::PowerLoss, ms(10));
    }
    world.run_for(ms(10_000));
    let lost = world.edit(crew, object);
    world.wait_saved(lost);
    world.run_for(ms(2000));

    world.restore_cluster(&backup);
    world.heal();
    world.isolate(crew);
    let other = world.edit(office, object);
    world.wait_saved(other);
    world.heal();
    for _ in 0..20_000 {
        world.run_for(ms(1));
        assert!(world.heads(crew, object).has(&lost), "the heads do not cover what is held");
    }
}

/// Restores the cluster from a backup that lacks the crew's edit of an object, which the crew has only pinned since.
/// Gives both, with the crew cut off.
fn lose_an_edit_of_a_pinned_object(depot: &mut Depot, are_boots_lost: bool) -> (TreeId, ChangeId) {
    lose_an_edit_in(depot, are_boots_lost, |world| {
        world.begin_era(0);
        world.wait_until("the era has begun", secs(60), World::is_map_in_force);
    })
}

/// The same, with what the operator does before `opening` the cluster.
fn lose_an_edit_in(depot: &mut Depot, are_boots_lost: bool, opening: fn(&mut World)) -> (TreeId, ChangeId) {
    let (crew, office, space, object) = (depot.crew, depot.office, depot.space, depot.publish("order", 1, 10)[0]);
    let world = &mut depot.world;
    world.settle();
    let backup = world.back_up_cluster();
    world.crash(office, Crash::Kill);
    if are_boots_lost {
        for node in world.owners(space) {
            world.crash_for(node, Crash::PowerLoss, ms(10));
        }
        world.run_for(secs(10));
    }
    let lost = world.edit(crew, object);
    world.sync(crew);
    world.call(crew, |replica, now| replica.pin(space, object, true, now)).unwrap();
    world.select(crew, &[]);
    world.run_for(secs(2));
    world.crash(crew, Crash::Kill);
    world.restore_closed_cluster(&backup);
    world.run_for(secs(10));
    opening(world);
    world.open_cluster();
    world.isolate(crew);
    world.start(crew);
    world.start(office);
    (object, lost)
}

/// Has the office edit the restored object, and brings the crew back.
fn keep_a_lost_edit_among_the_heads(mut depot: Depot, object: TreeId, lost: ChangeId) {
    let other = depot.world.edit(depot.office, object);
    depot.world.wait_saved(other);
    depot.come_back();
    for _ in 0..20_000 {
        depot.world.run_for(ms(1));
        assert!(depot.world.heads(depot.crew, object).has(&lost), "the heads do not cover what is held");
    }
    assert_eq!(depot.world.heads(depot.office, object), Heads::from_iter([lost, other]));
}

#[test]
fn so_do_a_pinned_objects_if_the_restored_cluster_takes_the_cursor_for_the_end_of_its_backup() {
    let mut depot = Depot::new(0);
    let (object, lost) = lose_an_edit_of_a_pinned_object(&mut depot, false);
    keep_a_lost_edit_among_the_heads(depot, object, lost);
}

/// 0.7.0 began no era after a restore, and its devices stored none.
#[test]
fn and_if_that_restore_was_before_an_upgrade() {
    let mut depot = Depot::new(0);
    let (object, lost) = lose_an_edit_in(&mut depot, false, |_| {});
    let (crew, world) = (depot.crew, &mut depot.world);
    let era = [&b"t"[..], &depot.space.0].concat();
    world
        .call(crew, |replica, _| replica.store_mut().remove_meta(&era).and_then(|()| replica.store_mut().commit()))
        .unwrap();
    world.call(crew, |replica, _| replica.flush()).unwrap();
    world.crash(crew, Crash::Kill);
    world.start(crew);
    keep_a_lost_edit_among_the_heads(depot, object, lost);
}

#[test]
fn and_if_the_comparison_after_the_restore_is_cut_off() {
    for is_restarted in [false, true] {
        let mut depot = Depot::new(0);
        let (object, lost) = lose_an_edit_of_a_pinned_object(&mut depot, true);
        let (crew, is_put_off) = (depot.crew, Rc::new(Cell::new(false)));
        let seen = is_put_off.clone();
        depot.world.intercept(crew, move |message| {
            if let ToDevice::Compared { request, .. } = *message {
                seen.set(true);
                *message = ToDevice::Later { request, after_ms: 30_000 };
            }
        });
        depot.come_back();
        depot.world.wait_until("it compares", secs(30), |_| is_put_off.get());
        depot.world.run_for(secs(2));
        depot.world.isolate(crew);
        depot.world.intercept(crew, |_| {});
        depot.world.run_for(secs(30));
        if is_restarted {
            depot.world.crash(crew, Crash::Kill);
            depot.world.start(crew);
        }
        keep_a_lost_edit_among_the_heads(depot, object, lost);
    }
}

/// Has the crew catch up with an edit of a pinned object after all owners have restarted. Questions could take more of a
/// thin uplink than passes between two cuts.
fn catch_up_without_a_question(mut depot: Depot, object: TreeId) {
    let (crew, office, world) = (depot.crew, depot.office, &mut depot.world);
    world.crash(crew, Crash::Kill);
    world.sync(office);
    let edit = world.edit(office, object);
    world.wait_saved(edit);
    for node in world.owners(depot.space) {
        world.crash_for(node, Crash::Kill, ms(10));
        world.run_for(secs(10));
    }
    world.start(crew);
    world.intercept(crew, |message| assert!(!matches!(message, ToDevice::Located { .. }), "it has asked"));
    world.sync(crew);
    assert_eq!(world.heads(crew, object), Heads::one(edit));
}

#[test]
fn a_restart_of_the_owners_raises_no_question_about_a_pinned_object() {
    let mut depot = Depot::new(0);
    let (crew, space, object) = (depot.crew, depot.space, depot.publish("order", 1, 10)[0]);
    depot.world.sync(crew);
    depot.world.call(crew, |replica, now| replica.pin(space, object, true, now)).unwrap();
    depot.world.select(crew, &[]);
    depot.world.run_for(secs(2));
    catch_up_without_a_question(depot, object);
}

#[test]
fn nor_does_a_restore_that_the_device_has_matched_since() {
    let mut depot = Depot::new(0);
    let (object, _) = lose_an_edit_of_a_pinned_object(&mut depot, false);
    depot.come_back();
    depot.world.settle();
    depot.world.run_for(secs(2));
    catch_up_without_a_question(depot, object);
}

/// A restore loses the parent of the crew's edit of a skipped object. The office brings it back under a later edit, once
/// the crew's has been refused.
#[test]
fn an_edit_of_a_skipped_object_is_saved_once_its_lost_parent_is_back_even_if_that_is_no_head() {
    let mut depot = Depot::new(0);
    let (crew, office, space, object) = (depot.crew, depot.office, depot.space, depot.publish("order", 1, 10)[0]);
    let world = &mut depot.world;
    world.settle();
    let backup = world.back_up_cluster();
    world.edit(office, object);
    world.settle();
    world.isolate(crew);
    let own = world.edit(crew, object);
    world.select(crew, &[]);
    let later = world.edit(office, object);
    world.wait_saved(later);
    world.run_for(secs(2));
    world.crash(office, Crash::Kill);
    world.restore_cluster(&backup);
    depot.come_back();
    let world = &mut depot.world;
    world.wait_until("the edit is refused", secs(90), |world| world.status(crew).refused == 1);
    world.start(office);
    world.wait_until("it is saved", secs(60), |world| world.heads(office, object) == Heads::from_iter([own, later]));
    world.sync(crew);
    assert_eq!(world.replica(crew).unsaved(space, None, 1).unwrap().items.len(), 0);
    assert_eq!((world.status(crew).refused, world.heads(crew, object)), (0, Heads::from_iter([own, later])));
}

#[test]
fn what_a_restored_cluster_shows_is_not_unsaved_although_it_follows_a_photo_that_awaits_its_verdict() {
    let mut depot = Depot::new(0);
    let (crew, office, object) = (depot.crew, depot.office, depot.publish("order", 1, 100_000)[0]);
    let world = &mut depot.world;
    let photo = world.heads(office, object).sole().unwrap();
    for _ in 0..20 {
        _ = world.edit(office, object);
    }
    world.settle();
    let backup = world.back_up_cluster();
    let lost = world.edit(office, object);
    world.settle();
    world.crash(office, Crash::Kill);
    world.intercept(crew, deafen);
    world.restore_cluster(&backup);
    world.wait_until("the history is offered", secs(30), |world| world.status(crew).unsaved > 0);
    let unsaved = world.replica(crew).unsaved(depot.space, None, 100).unwrap().items;
    assert_eq!(Vec::from_iter(unsaved.iter().map(|it| it.id)), [photo, lost]);

    world.crash(crew, Crash::Kill);
    world.start(crew);
    world.intercept(crew, |_| {});
    world.start(office);
    world.settle();
    assert_eq!(world.heads(office, object), Heads::one(lost));
}

#[test]
fn nor_is_it_if_the_restored_object_has_been_edited() {
    for count in [1, 100] {
        let mut depot = Depot::new(0);
        let (crew, office, space, object) = (depot.crew, depot.office, depot.space, depot.publish("order", 1, 10)[0]);
        let world = &mut depot.world;
        for _ in 0..50 {
            _ = world.edit(office, object);
        }
        world.settle();
        let backup = world.back_up_cluster();
        world.crash(office, Crash::Kill);
        // The backups do not know the crew's cursors, which are of later boots, so it compares.
        for node in world.owners(space) {
            world.crash_for(node, Crash::PowerLoss, ms(10));
        }
        world.run_for(secs(10));
        let lost = Vec::from_iter((0..count).map(|_| world.edit(crew, object)));
        world.sync(crew);
        world.crash(crew, Crash::Kill);
        world.restore_cluster(&backup);
        world.start(office);
        let other = world.edit(office, object);
        world.wait_saved(other);
        world.start(crew);
        world.wait_until("the history is offered", secs(30), |world| world.status(crew).unsaved > 0);
        let unsaved = world.replica(crew).unsaved(space, None, 1000).unwrap().items;
        assert_eq!(Vec::from_iter(unsaved.iter().map(|it| it.id)), lost);
        world.settle();
        assert_eq!(world.heads(office, object), Heads::from_iter([lost[count - 1], other]));
    }
}

/// An open bug: see journal/bugs/owner-restart-stalls-a-thin-link.md.
#[test]
#[should_panic(expected = "the new heads have not arrived")]
fn after_a_restore_the_heads_of_pinned_objects_get_through_short_sessions() {
    let mut depot = Depot::new(0);
    let (crew, office, space, objects) = (depot.crew, depot.office, depot.space, depot.publish("order", 2000, 10));
    let world = &mut depot.world;
    world.settle();
    for object in &objects {
        world.call(crew, |replica, now| replica.pin(space, *object, true, now)).unwrap();
    }
    world.select(crew, &[]);
    world.run_for(secs(2));
    world.crash(crew, Crash::Kill);
    let backup = world.back_up_cluster();
    world.restore_closed_cluster(&backup);
    world.run_for(secs(10));
    world.begin_era(0);
    world.wait_until("the era has begun", secs(60), World::is_map_in_force);
    world.open_cluster();
    let edits = Vec::from_iter(objects.iter().map(|object| world.edit(office, *object)));
    world.sync(office);
    world.set_link(crew, instep_sim::Link { bits_per_second: 20_000, ..crate::FIELD });
    world.start(crew);
    for _ in 0..12 {
        world.run_for(secs(10));
        world.crash(crew, Crash::Kill);
        world.start(crew);
    }
    let arrived = objects.iter().zip(edits).filter(|(object, edit)| world.heads(crew, **object).has(edit)).count();
    assert_eq!(arrived, objects.len(), "the new heads have not arrived");
}
