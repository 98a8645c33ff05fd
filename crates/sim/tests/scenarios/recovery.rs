//! Lost, old and damaged disks.

mod members;
mod new_folders;

use instep_model::{Heads, Selection, limits::TYPES_PER_SPACE};
use instep_replica::Target;
use instep_sim::{Crash, Options, ms, secs};
use instep_store::{Half, Harm};
use instep_wire::ToDevice;

use crate::{cluster, fill};

#[test]
fn saving_stalls_only_briefly_when_any_node_dies_or_freezes() {
    for (victim, freezes) in (0..3).flat_map(|victim| [(victim, false), (victim, true)]) {
        let (mut world, space, owners) = cluster(Options::small(1));
        let writer = world.join(space, &["order"]);
        world.sync(writer);
        if freezes {
            world.set_paused(owners[victim], true)
        } else {
            world.crash(owners[victim], Crash::Kill)
        }
        for _ in 0..30 {
            let change = world.create(writer, "order").change;
            assert!(world.wait_saved(change) <= if freezes { ms(2500) } else { secs(1) });
            world.run_for(ms(200));
        }
        assert!(world.settle() <= secs(5));
    }
}

#[test]
fn a_cluster_that_lost_all_power_comes_back_unattended() {
    let (mut world, space, owners) = cluster(Options::small(2));
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 20, None);
    world.wipe(writer);
    for node in owners {
        world.crash(node, Crash::WorstPowerLoss);
    }
    for node in owners {
        world.start(node);
        world.run_for(secs(10));
    }
    let reader = world.join(space, &["order"]);
    world.sync(reader);
    assert_eq!(world.status(reader).counts.present, 20);
    world.settle();
    world.verify_disks();
}

#[test]
fn each_node_in_turn_can_lose_its_disk() {
    let (mut world, space, owners) = cluster(Options::small(3));
    let writer = world.join(space, &["order"]);
    fill(&mut world, writer, "order", 20, None);
    fill(&mut world, writer, "order", 2, Some(200_000));
    world.wipe(writer);
    for node in owners {
        world.wipe(node);
        world.settle();
    }
    let reader = world.join(space, &["order"]);
    world.settle();
    assert_eq!(world.status(reader).counts.present, 22);
}

#[test]
fn a_node_on_an_old_disk_is_found_out_by_its_peers_even_without_the_flag() {
    let (mut world, space, [a, b, c]) = cluster(Options::small(4));
    let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
    let backup = world.disk(a).snapshot();
    fill(&mut world, writer, "order", 5, None);
    world.settle();
    world.separate(c, &[a, b]);
    world.isolate(reader);
    fill(&mut world, writer, "order", 5, None);

    world.restore(a, &backup, false);
    world.heal();
    world.isolate(b);
    world.reach_only(reader, a);
    world.start(a);
    assert_eq!(world.try_sync(reader, secs(30)), None);
    assert!(world.node(a).status().recovering);
    world.settle();
}

#[test]
fn a_cluster_restored_from_a_backup_is_refilled_by_its_devices() {
    let (mut world, space, _) = cluster(Options::small(5));
    let [writer, holder, skipper] = [&["order"][..], &["order"], &[]].map(|types| world.join(space, types));
    let old = fill(&mut world, writer, "order", 5, None);
    world.settle();
    let backup = world.back_up_cluster();
    let edit = world.edit(writer, old[0]);
    fill(&mut world, writer, "order", 5, None);
    fill(&mut world, writer, "order", 1, Some(200_000));
    world.settle();
    let digest = world.status(writer).digest;

    world.wipe(writer);
    world.restore_cluster(&backup);
    world.settle();
    assert_eq!([world.status(holder).digest, world.status(skipper).digest], [digest; 2]);
    let newcomer = world.join(space, &["order"]);
    world.settle();
    assert_eq!((world.status(newcomer).counts.present, world.heads(newcomer, old[0])), (11, Heads::one(edit)));
}

#[test]
fn a_former_owner_that_is_restored_from_before_a_move_lists_the_spaces_that_it_keeps() {
    let (mut world, first, old_nodes) = cluster(Options::small(11));
    let spaces = Vec::from_iter(std::iter::once(first).chain((0..3).map(|_| world.create_space())));
    world.settle();
    let older = world.back_up_cluster();
    let new = world.change_map(true, None).unwrap();
    world.settle();
    let moved = spaces.into_iter().find(|space| world.owners(*space).contains(&new)).unwrap();
    let former = old_nodes.into_iter().find(|node| !world.owners(moved).contains(node)).unwrap();
    let index = world.nodes().iter().position(|node| *node == former).unwrap();

    let mut backups = world.back_up_cluster();
    backups[index] = older[index].snapshot();
    world.restore_closed_cluster(&backups);
    world.run_for(secs(30));
    assert!(world.node(former).status().kept_spaces.contains(&moved));
}

#[test]
fn a_saved_change_that_a_restore_takes_and_whose_payload_is_damaged_is_listed_as_refused() {
    let (mut world, space, _) = cluster(Options::small(5));
    let writer = world.join(space, &["order"]);
    world.settle();
    let backup = world.back_up_cluster();
    // Without its feed the change stays in the outbox, although it is saved.
    world.intercept(writer, |message| {
        if let ToDevice::Feed { .. } = message {
            *message = ToDevice::Later { request: 0, after_ms: 10 };
        }
    });
    let change = world.try_create(writer, "order", Some(20_000)).unwrap().change;
    world.wait_saved(change);
    world.flip_payload_byte(writer, change);
    world.restore_cluster(&backup);
    world.end_faults();
    world.wait_until("it is refused", secs(60), |world| world.status(writer).refused == 1);
    world.settle();
}

#[test]
fn a_lost_change_that_waited_for_its_parent_does_not_move_the_heads_of_a_device_in_step() {
    let (mut world, space, [node, ..]) = cluster(Options::small(9));
    let writer = world.join(space, &["order"]);
    let object = fill(&mut world, writer, "order", 1, None)[0];
    let tablet = world.join(space, &[]);
    world.settle();
    let (backup, old_heads) = (world.back_up_cluster(), world.heads(tablet, object));

    // The tablet's pulls are put off, so the edit comes before its parent.
    world.intercept(tablet, |message| {
        if let ToDevice::Pulled { request, .. } = *message {
            *message = ToDevice::Later { request, after_ms: 200 };
        }
    });
    world.select(tablet, &["order"]);
    world.run_for(secs(1));
    let edit = world.edit(writer, object);
    world.wait_until("the edit arrives", secs(5), |world| world.heads(tablet, object) == Heads::one(edit));
    world.wipe(writer);
    world.restore_cluster(&backup);
    world.wait_until("the heads go back", secs(30), |world| world.heads(tablet, object) == old_heads);

    world.end_faults();
    world.wait_until("the tablet is in step", secs(30), |world| world.status(tablet).in_step);
    assert_eq!(world.status(tablet).digest, world.node(node).space(space).unwrap().digest);
    world.settle();
}

#[test]
fn a_device_restored_from_a_copy_gets_its_own_later_writes_back() {
    let (mut world, space, _) = cluster(Options::small(6));
    let tablet = world.join(space, &["order"]);
    let object = fill(&mut world, tablet, "order", 1, None)[0];
    world.isolate(tablet);
    world.edit(tablet, object);
    world.run_for(secs(1));
    let copy = world.disk(tablet).snapshot();
    let after_copy = world.edit(tablet, object);
    world.settle();

    world.restore(tablet, &copy, false);
    world.isolate(tablet);
    world.start(tablet);
    let after_restore = world.edit(tablet, object);
    world.create(tablet, "order");
    world.settle();
    assert_eq!(world.heads(tablet, object), Heads::from_iter([after_copy, after_restore]));
    assert_eq!(world.status(tablet).counts.present, 2);
}

#[test]
fn either_half_of_a_stub_and_skip_record_pair_heals_the_other() {
    let (mut world, space, _) = cluster(Options::large(7));
    let (writer, tablet) = (world.join(space, &["photo"]), world.join(space, &[]));
    let photos = fill(&mut world, writer, "photo", 2000, None);
    world.sync(tablet);
    for count in [1, 1500] {
        for (half, harm) in
            [Half::Stub, Half::SkipRecord].into_iter().flat_map(|half| [(half, Harm::Remove), (half, Harm::Garble)])
        {
            let before = world.traffic(tablet).comparisons;
            world.harm_entries(tablet, &photos[..count], half, harm);
            world.wait_until("the scrub notices", secs(30), |world| world.traffic(tablet).comparisons > before);
            world.run_for(secs(30));
            world.settle();
            assert_eq!(world.verify_disk(tablet), [""; 0], "{count} {half:?} {harm:?}");
        }
    }
}

#[test]
fn verify_finds_a_half_written_pair_and_the_next_sync_refills_it() {
    let (mut world, space, _) = cluster(Options::small(8));
    let (writer, tablet) = (world.join(space, &["photo"]), world.join(space, &[]));
    let photos = fill(&mut world, writer, "photo", 20, None);
    for half in [Half::Stub, Half::SkipRecord] {
        world.settle();
        world.harm_entries(tablet, &photos[..3], half, Harm::Remove);
        assert!(!world.verify_disk(tablet).is_empty());
        world.settle();
        assert_eq!(world.status(tablet).counts.skipped, 20);
        assert_eq!(world.verify_disk(tablet), [""; 0]);
    }
}

/// A restored node with an empty log forgets its earlier boots, among them the one that its index names.
#[test]
fn a_power_cut_just_after_an_empty_node_has_recovered_is_no_further_loss() {
    let (mut world, _, owners) = cluster(Options { nodes: 4, ..Options::small(1) });
    let node = *world.nodes().iter().find(|node| !owners.contains(node)).unwrap();
    world.run_for(secs(5));
    let backup = world.disk(node).snapshot();
    world.restore(node, &backup, true);
    world.start(node);
    world.wait_until("it has recovered", secs(5), |world| world.node(node).status().ready);
    world.crash(node, Crash::WorstPowerLoss);
    assert_eq!(world.verify_disk(node), [""; 0]);
}

#[test]
fn an_author_brings_back_a_saved_change_although_its_type_is_now_past_the_limit() {
    let (mut world, space, _) = cluster(Options::large(1));
    let [author, other] = [(); 2].map(|()| world.join(space, &["order"]));
    world.try_select(other, Selection::All).unwrap();
    world.settle();
    let backups = world.back_up_cluster();
    world.isolate(other);
    world.create(author, "order");
    world.sync(author);
    world.isolate(author);
    world.restore_cluster(&backups);
    world.reconnect(other);
    let types = (0..TYPES_PER_SPACE).map(|number| (Target::Create(format!("t{number}").parse().unwrap()), None));
    world.write_batch(other, types.collect()).unwrap();
    world.sync(other);
    world.reconnect(author);
    world.settle();
    let objects = world.node(world.owners(space)[0]).space(space).unwrap().objects;
    assert_eq!(objects, TYPES_PER_SPACE as u64 + 1, "a saved change is refused");
}
