//! The digest in every beat. It shows what no type's own digest does: a frame that has not arrived, or an index that has gone wrong since.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use instep_model::{Role, TreeId};
use instep_sim::{Options, Tablet, World, ms, secs};
use instep_wire::ToDevice;

use crate::{
    cluster, fill, link,
    retention::{expire, retain},
};

/// Has the next frame of `ty` to a tablet go astray. The cell says whether a beat has followed it.
pub fn lose_next_frame(world: &mut World, tablet: Tablet, ty: &'static str) -> Rc<Cell<bool>> {
    let (has_beat, mut is_lost) = (Rc::new(Cell::new(false)), false);
    let noted = has_beat.clone();
    world.intercept(tablet, move |message| match message {
        ToDevice::Feed { channel, ty: of, .. } if of.as_str() == ty && !is_lost => {
            *channel = u32::MAX;
            is_lost = true;
        }
        ToDevice::Beat { .. } => noted.set(is_lost),
        _ => {}
    });
    has_beat
}

fn has(world: &World, tablet: Tablet, object: TreeId) -> bool {
    world.replica(tablet).entry(tablet.space, object).is_ok()
}

/// Checks that a tablet does not say that it is in step while it lacks the `object`, and that it gets that by itself.
pub fn mends_itself(world: &mut World, tablet: Tablet, object: TreeId) {
    world.wait_until("the tablet is in step again", secs(20), |world| {
        let is_in_step = world.status(tablet).in_step;
        assert!(!is_in_step || has(world, tablet, object), "it is in step without the object");
        is_in_step
    });
    assert_eq!(world.status(tablet).digest_mismatches, 1);
}

fn office() -> (World, Tablet, Tablet) {
    let (mut world, space, _) = cluster(Options::large(1));
    let (writer, tablet) = (world.join(space, &["order", "photo", "log"]), world.join(space, &["order"]));
    for ty in ["order", "photo"] {
        fill(&mut world, writer, ty, 5, None);
    }
    world.sync(tablet);
    (world, writer, tablet)
}

/// It looks at nothing but the tablet's own word, so only the beat's digest can fail it.
#[test]
fn a_tablet_in_step_has_counted_no_difference() {
    let (mut world, _, tablet) = office();
    world.run_for(secs(5));
    let status = world.status(tablet);
    assert!(status.in_step && status.digest_mismatches == 0);
}

#[test]
fn a_tablet_in_a_ring_notices_a_lost_frame_of_a_selected_a_skipped_or_a_new_type() {
    for ty in ["order", "photo", "log"] {
        let (mut world, writer, tablet) = office();
        let seats = |world: &World| world.nodes().iter().map(|it| world.node(*it).feed_stats().in_rings).sum::<usize>();
        world.wait_until("both have seats", secs(20), |world| seats(world) == 2);
        let has_beat = lose_next_frame(&mut world, tablet, ty);
        let object = world.create(writer, ty).object;
        world.wait_until("a beat follows", secs(5), |_| has_beat.get());
        world.run_for(ms(50));
        mends_itself(&mut world, tablet, object);
        world.settle();
    }
}

#[test]
fn a_sync_does_not_end_without_a_frame_that_was_lost() {
    for ty in ["order", "photo", "log"] {
        let (mut world, writer, tablet) = office();
        lose_next_frame(&mut world, tablet, ty);
        let object = fill(&mut world, writer, ty, 1, None)[0];
        world.sync(tablet);
        assert!(has(&world, tablet, object));
        assert_eq!(world.status(tablet).digest_mismatches, 1);
    }
}

/// A stale frame with no state stands for whatever may put an idle index wrong.
#[test]
fn a_joint_beat_has_an_idle_space_checked_again() {
    let (mut world, writer, tablet) = office();
    for _ in 0..20 {
        let other = Tablet { space: world.create_space(), ..tablet };
        let grant = world.grant(&[other], Some(Role::Reader));
        world.wait_saved(grant);
        world.select(other, &[]);
    }
    let (stale, is_replayed, joint_beats) =
        (Rc::new(RefCell::new(None)), Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
    let (kept, replays, counted) = (stale.clone(), is_replayed.clone(), joint_beats.clone());
    world.intercept(tablet, move |message| match message {
        ToDevice::Feed { ty, .. } if ty.as_str() == "photo" => _ = kept.borrow_mut().get_or_insert(message.clone()),
        ToDevice::Beats { added, removed, .. } if added.is_empty() && removed.is_empty() => {
            counted.set(counted.get() + 1);
            if replays.take() {
                *message = kept.take().expect("a frame was kept");
                if let ToDevice::Feed { state, .. } = message {
                    *state = None;
                }
            }
        }
        _ => {}
    });
    let photo = fill(&mut world, writer, "photo", 1, None)[0];
    world.sync(tablet);
    let edit = world.edit(writer, photo);
    world.sync(writer);
    world.sync(tablet);
    world.run_for(secs(10));
    assert!(joint_beats.get() > 2 && world.status(tablet).in_step);
    is_replayed.set(true);
    world.wait_until("the difference is noticed", secs(10), |world| world.status(tablet).digest_mismatches == 1);
    world.wait_until("it is mended", secs(20), |world| world.status(tablet).in_step);
    assert!(world.heads(tablet, photo).has(&edit));
}

#[test]
fn beside_a_node_whose_beats_have_no_digest_a_tablet_goes_by_each_types_own() {
    let (mut world, writer, tablet) = office();
    world.intercept(tablet, |message| {
        if let ToDevice::Beat { digest, .. } = message {
            *digest = None;
        }
    });
    world.drop_connections(tablet, None);
    fill(&mut world, writer, "order", 5, None);
    world.sync(tablet);
    world.run_for(secs(20));
    let status = world.status(tablet);
    assert!(status.in_step && status.digest_mismatches == 0);
}

/// The world fails the story at any mismatch.
#[test]
fn the_beats_of_a_busy_space_match_while_grants_and_cutoffs_come_on_fast_and_slow_links() {
    let (mut world, space, _) = cluster(Options::large(2));
    let writer = world.join(space, &["order", "photo", "log"]);
    retain(&mut world, space, "log", true);
    world.sync(writer);
    let uneven_beats = Rc::new(Cell::new(0));
    let links = [link(100.0, 10), link(1.0, 100), link(0.5, 100), link(0.3, 300)];
    for (link, types) in links.into_iter().flat_map(|link| [(link, &["order"][..]), (link, &["order", "log"])]) {
        let (tablet, counted) = (world.join(space, types), uneven_beats.clone());
        world.set_link(tablet, link);
        world.intercept(tablet, move |message| {
            if let ToDevice::Beat { digest, is_level, .. } = message {
                assert!(digest.is_some(), "every beat has a digest");
                counted.set(counted.get() + u32::from(!*is_level));
            }
        });
    }
    for step in 0..300 {
        for ty in ["order", "log", "log"] {
            world.try_create(writer, ty, Some(if step % 100 < 60 { 2000 } else { 100 })).unwrap();
        }
        for _ in 0..25 {
            world.create(writer, "photo");
        }
        if step % 70 == 0 {
            world.join(space, &["photo"]);
            expire(&mut world, space);
        }
        world.run_for(ms(50));
    }
    world.settle();
    assert!(uneven_beats.get() > 20, "only {} beats had a type beyond their goal", uneven_beats.get());
}

/// Orders overtake a backlog of logs, and are half way through a backlog of their own when the round ends.
#[test]
fn a_beat_on_a_slow_link_leaves_out_a_type_that_is_between_two_states() {
    let (mut world, writer, tablet) = office();
    world.select(tablet, &["order", "log"]);
    world.set_link(tablet, link(0.5, 100));
    world.sync(tablet);
    let left_out = Rc::new(RefCell::new(Vec::new()));
    let noted = left_out.clone();
    world.intercept(tablet, move |message| {
        if let ToDevice::Beat { digest: Some(digest), is_level, .. } = message {
            assert!(digest.left_out.is_empty() || !*is_level);
            noted.borrow_mut().extend(digest.left_out.iter().map(ToString::to_string));
        }
    });
    fill(&mut world, writer, "log", 150, Some(2000));
    world.run_for(ms(1500));
    fill(&mut world, writer, "order", 400, Some(2000));
    world.wait_until("a beat leaves out a type", secs(40), |_| !left_out.borrow().is_empty());
    assert_eq!(left_out.take(), ["order"]);
    world.try_sync(tablet, secs(60)).expect("the sync ends");
    assert_eq!(world.status(tablet).digest, world.status(writer).digest);
}
