//! The heads that a device shows when new ones come without their changes.

use std::{cell::Cell, rc::Rc};

use instep_model::{ChangeId, Heads, TreeId};
use instep_replica::Target;
use instep_sim::{Crash, ms, secs};
use instep_wire::ToDevice;

use crate::Depot;

impl Depot {
    /// The crew makes edits that are saved while it hears nothing, and the office follows them with one, which is given.
    fn lose_answers(&mut self, object: TreeId, edit: impl FnOnce(&mut Self) -> ChangeId) -> ChangeId {
        let (office, crew) = (self.office, self.crew);
        self.world.sync(crew);
        self.world.nodes().to_vec().into_iter().for_each(|node| self.world.set_cut(node, crew, true));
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
        world.nodes().to_vec().into_iter().for_each(|node| world.set_cut(node, crew, true));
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

/// The crew's edit with a large payload is saved and followed by another, but gets no verdict. Gives both.
fn follow_an_unanswered_edit(depot: &mut Depot, object: TreeId) -> [ChangeId; 2] {
    let (crew, office, world) = (depot.crew, depot.office, &mut depot.world);
    world.intercept(crew, |message| {
        if let ToDevice::Verdicts { verdicts, .. } = message {
            verdicts.clear();
        }
    });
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
}

/// An open bug: see journal/bugs/skipped-object-keeps-a-false-head.md.
#[test]
#[should_panic(expected = "an edit is a head beside its own child")]
fn nor_does_it_after_a_restart_while_the_edits_batch_has_no_verdict() {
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
    world.owners(depot.space).into_iter().for_each(|node| world.crash_for(node, Crash::PowerLoss, ms(10)));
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
