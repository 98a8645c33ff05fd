//! No refused change is ever on a node's disk. One that an absent owner may have logged is in doubt, and waits for nobody.
//!
//! The world checks the first of those at every step. Random seeds hardly reach the races, so they are scripted here.

use instep_model::{ChangeId, Role, SpaceId};
use instep_replica::{SaveState, Target};
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

use crate::cluster;

/// A tablet in step that reaches only the first of the owners.
fn at_the_first_owner() -> (World, Tablet, [Host; 3]) {
    let (mut world, space, owners) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.reach_only(tablet, owners[0]);
    world.sync(tablet);
    (world, tablet, owners)
}

/// Cuts an owner off and pauses it once it has logged a write, with what it has shipped still on the link.
fn freeze_once_logged(world: &mut World, absent: Host, others: [Host; 2]) {
    assert!(world.run_until_logged(absent));
    world.isolate(absent);
    for other in others {
        world.drop_connections(absent, Some(other));
    }
    world.set_paused(absent, true);
}

/// A tablet that has been made a reader, with a write that only an absent owner has logged.
struct Stranded {
    world: World,
    space: SpaceId,
    tablet: Tablet,
    write: ChangeId,
    /// A write that no owner had heard of before the demotion.
    later: ChangeId,
    absent: Host,
    others: [Host; 2],
}

impl Stranded {
    /// Only the owners at the places of `witnesses` hear the absent one's round.
    fn new(bytes: Option<usize>, witnesses: &[usize]) -> Self {
        Self::among(cluster(Options::large(5)), bytes, witnesses)
    }

    /// In such a cluster a space goes back to its former owner when the new one is removed.
    fn without_groups() -> Self {
        Self::among(cluster(Options { has_groups: false, ..Options::large(5) }), None, &[0, 1])
    }

    fn among(cluster: (World, SpaceId, [Host; 3]), bytes: Option<usize>, witnesses: &[usize]) -> Self {
        let (mut world, space, [absent, others @ ..]) = cluster;
        let tablet = world.join(space, &["order"]);
        world.reach_only(tablet, absent);
        world.sync(tablet);
        for at in (0..2).filter(|at| !witnesses.contains(at)) {
            world.separate(absent, &[others[at]]);
        }
        // What it ships is still on this link when the link is cut.
        world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
        let write = world.try_create(tablet, "order", bytes).unwrap().change;
        assert!(world.run_until_logged(absent));
        world.wait_until("it is durable there", ms(5), |world| world.is_durable_on(write, absent));
        world.isolate(absent);
        for other in others {
            world.drop_connections(absent, Some(other));
        }
        world.set_paused(absent, true);
        let later = world.create(tablet, "order").change;
        let demotion = world.grant(&[tablet], Some(Role::Reader));
        world.wait_saved(demotion);
        Self { world, space, tablet, write, later, absent, others }
    }

    /// Has the tablet offer its writes to one node. Neither waits for the absent owner.
    fn offer_to(&mut self, node: Host) {
        let (world, tablet) = (&mut self.world, self.tablet);
        world.reach_only(tablet, node);
        world.wait_until("both are listed", secs(30), |world| world.status(tablet).refused == 2);
        world.run_for(secs(2));
        assert!(world.is_in_doubt(self.write), "the write is not in doubt, although an owner has logged it");
        assert_eq!(world.status(tablet).unsaved, 0);
    }

    fn bring_back(&mut self) {
        self.world.heal();
        self.world.set_paused(self.absent, false);
        self.world.settle();
    }

    /// Brings the absent owner back, and sees that the tablet learns of the save.
    fn see_it_saved(mut self) {
        self.bring_back();
        assert!(self.world.is_saved(self.write) && !self.world.is_saved(self.later));
        self.see_the_truth_told();
    }

    fn see_the_truth_told(&mut self) {
        let Self { world, space, tablet, write, .. } = self;
        world.settle();
        let is_told = world.replica(*tablet).save_state(*space, *write).unwrap() == SaveState::Saved;
        assert_eq!(is_told, world.is_saved(*write));
        assert_eq!(world.is_in_doubt(*write), !is_told);
        assert_eq!(world.status(*tablet).refused, if is_told { 1 } else { 2 });
    }
}

#[test]
fn a_write_that_only_an_absent_owner_has_logged_is_in_doubt_until_it_turns_up_saved() {
    for (bytes, witnesses) in [(None, &[0, 1][..]), (None, &[0]), (None, &[1]), (Some(100_000), &[1])] {
        let mut story = Stranded::new(bytes, witnesses);
        story.offer_to(story.others[0]);
        story.see_it_saved();
    }
}

#[test]
fn it_is_in_doubt_if_its_author_restarts_before_or_after_the_refusal() {
    for restarts_first in [true, false] {
        let mut story = Stranded::new(None, &[0, 1]);
        let restart = |story: &mut Stranded| story.world.crash_for(story.tablet, Crash::Kill, secs(1));
        if restarts_first {
            restart(&mut story);
            story.world.run_for(secs(2));
        }
        story.offer_to(story.others[0]);
        restart(&mut story);
        story.world.run_for(secs(2));
        assert!(story.world.is_in_doubt(story.write));
        story.see_it_saved();
    }
}

#[test]
fn it_is_still_in_doubt_once_a_retry_has_been_refused_too() {
    let mut story = Stranded::new(None, &[0, 1]);
    story.offer_to(story.others[0]);
    let space = story.space;
    story.world.call(story.tablet, |replica, now| replica.retry_refused(space, now)).unwrap();
    story.offer_to(story.others[0]);
    story.see_it_saved();
}

#[test]
fn it_is_still_in_doubt_once_it_is_discarded() {
    let mut story = Stranded::new(None, &[0, 1]);
    story.offer_to(story.others[0]);
    let Stranded { world, space, tablet, write, .. } = &mut story;
    world.call(*tablet, |replica, _| replica.discard_refused(*space, *write)).unwrap();
    assert!(world.is_in_doubt(*write));
    story.bring_back();
    assert!(story.world.is_saved(story.write));
}

#[test]
fn a_revoked_author_learns_by_a_retry_that_it_is_saved() {
    let mut story = Stranded::new(None, &[0, 1]);
    let revocation = story.world.grant(&[story.tablet], None);
    story.world.wait_saved(revocation);
    story.offer_to(story.others[0]);
    story.bring_back();
    let space = story.space;
    story.world.call(story.tablet, |replica, now| replica.retry_refused(space, now)).unwrap();
    story.world.run_for(secs(30));
    assert!(story.world.is_saved(story.write));
    story.see_the_truth_told();
}

/// A node can show a change whose payload has a single copy.
#[test]
fn a_photo_that_turns_up_is_called_saved_only_on_a_verdict() {
    let mut story = Stranded::new(Some(100_000), &[1]);
    story.offer_to(story.others[0]);
    let Stranded { world, space, tablet, write, absent, .. } = &mut story;
    world.intercept(*tablet, |message| {
        if let instep_wire::ToDevice::Verdicts { verdicts, .. } = message {
            verdicts.clear();
        }
    });
    world.heal();
    world.set_paused(*absent, false);
    world.wait_until("it has turned up", secs(30), |world| world.status(*tablet).refused == 1);
    world.run_for(secs(10));
    assert_eq!(world.replica(*tablet).save_state(*space, *write).unwrap(), SaveState::Unsaved);
    story.see_it_saved();
}

#[test]
fn it_is_in_doubt_after_the_other_owners_have_restarted_together_or_lost_their_disks_in_turn() {
    for loses_disks in [false, true] {
        let mut story = Stranded::new(None, &[0]);
        story.world.run_for(secs(70));
        for node in story.others {
            if loses_disks {
                story.world.wipe(node);
                story.world.start(node);
                story.world.run_for(secs(20));
            } else {
                story.world.crash_for(node, Crash::WorstPowerLoss, secs(1));
            }
        }
        story.offer_to(story.others[1]);
        story.see_it_saved();
    }
}

/// A pledged owner starts again without reading the third, which may be the only one that it had shipped the write to.
#[test]
fn it_is_in_doubt_if_only_the_third_owner_has_it_since_the_one_that_logged_it_has_lost_its_disk() {
    let (mut world, space, [origin, partner, third]) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.reach_only(tablet, origin);
    world.isolate(third);
    world.run_for(secs(70));
    world.set_link(origin, Link { delay: ms(20), ..Link::LAN });
    let write = world.create(tablet, "order").change;
    assert!(world.run_until_logged(origin));
    world.isolate(tablet);
    world.separate(origin, &[partner]);
    world.drop_connections(origin, Some(partner));
    world.reach_only(third, origin);
    world.run_for(secs(5));
    world.isolate(third);
    world.wipe(origin);
    world.start(origin);
    world.set_cut(origin, partner, false);
    world.set_cut(partner, origin, false);
    let later = world.create(tablet, "order").change;
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    let mut story = Stranded { world, space, tablet, write, later, absent: third, others: [origin, partner] };
    story.offer_to(origin);
    story.see_it_saved();
}

#[test]
fn it_stays_listed_once_that_owner_is_replaced_or_has_come_back_without_it() {
    for is_replaced in [true, false] {
        let mut story = Stranded::new(None, &[0, 1]);
        story.offer_to(story.others[0]);
        story.world.heal();
        if is_replaced {
            story.world.destroy(story.absent);
            story.world.change_map(true, Some(story.absent));
        } else {
            story.world.wipe(story.absent);
            story.world.start(story.absent);
        }
        story.world.settle();
        assert!(story.world.is_in_doubt(story.write) && !story.world.is_saved(story.write));
    }
}

impl Stranded {
    /// Kills the absent owner, and adds nodes until one has taken its place. Returns that one.
    fn move_the_space_off_the_absent_owner(&mut self) -> Host {
        let Self { world, space, tablet, write, absent, .. } = self;
        world.crash(*absent, Crash::Kill);
        assert!(world.is_durable_on(*write, *absent));
        world.set_paused(*absent, false);
        world.heal();
        loop {
            let added = world.propose_map(true, None).unwrap();
            world.isolate(*tablet);
            world.run_for(secs(90));
            assert!(world.node(added).status().transition.is_none());
            if !world.owners(*space).contains(absent) {
                return added;
            }
        }
    }
}

/// That owner sees neither change, so it keeps its records.
#[test]
fn it_is_in_doubt_although_the_space_has_moved_off_that_owner_since_it_may_move_back() {
    let mut story = Stranded::without_groups();
    let added = story.move_the_space_off_the_absent_owner();
    story.world.heal();
    story.world.run_for(secs(10));
    story.offer_to(added);
    story.world.propose_map(false, Some(added));
    story.world.run_for(secs(90));
    story.world.start(story.absent);
    story.see_it_saved();
}

#[test]
fn it_is_not_saved_once_that_owner_has_learnt_that_the_space_has_moved() {
    let mut story = Stranded::without_groups();
    let added = story.move_the_space_off_the_absent_owner();
    story.world.start(story.absent);
    story.world.settle();
    assert!(story.world.is_in_doubt(story.write));
    story.world.crash(story.absent, Crash::WorstPowerLoss);
    story.world.propose_map(false, Some(added));
    story.world.run_for(secs(90));
    story.world.start(story.absent);
    story.world.settle();
    assert!(story.world.is_in_doubt(story.write) && !story.world.is_saved(story.write));
}

#[test]
fn it_is_in_doubt_at_each_owner_while_it_lies_in_a_log_that_is_set_apart() {
    for (asked, others_restart) in (0..3).flat_map(|asked| [(asked, false), (asked, true)]) {
        let options =
            Options { has_parity: false, shipment_bytes: Some(0), recent_bytes: Some(0), ..Options::large(5) };
        let (mut world, space, owners) = cluster(options);
        let office = world.join(space, &["order"]);
        let earlier = world.create(office, "order").change;
        world.sync(office);
        let mut story = Stranded::among((world, space, owners), None, &[0, 1]);
        let (world, absent) = (&mut story.world, story.absent);
        world.set_paused(absent, false);
        world.run_for(secs(2));
        world.crash(absent, Crash::Kill);
        assert!(world.is_durable_on(story.write, absent));
        world.spoil_record(absent, earlier);
        assert!(!world.verify_disk(absent).is_empty());
        world.heal();
        world.isolate(story.tablet);
        world.hold_jobs(absent, Some("read an old log"));
        world.start(absent);
        world.wait_until("it sets its log apart", secs(10), |world| world.has_set_apart(absent));
        world.run_for(secs(5));
        for node in story.others.into_iter().filter(|_| others_restart) {
            world.crash_for(node, Crash::Kill, secs(1));
        }
        story.offer_to(owners[asked]);
        story.world.hold_jobs(absent, None);
        story.see_it_saved();
    }
}

#[test]
fn its_author_learns_its_fate_if_that_owner_then_gets_its_old_folder_back() {
    let mut story = Stranded::new(None, &[0, 1]);
    let (world, absent) = (&mut story.world, story.absent);
    world.crash(absent, Crash::Kill);
    let folder = world.disk(absent).snapshot();
    world.set_paused(absent, false);
    world.heal();
    world.wipe(absent);
    world.start(absent);
    world.settle();
    assert!(story.world.is_in_doubt(story.write));
    story.world.restore(absent, &folder, false);
    story.world.start(absent);
    story.world.run_for(secs(20));
    story.see_the_truth_told();
    assert!(story.world.is_saved(story.write), "the write has not turned up");
}

#[test]
fn its_author_learns_its_fate_if_that_owner_sets_its_log_apart_and_gets_the_space_back() {
    let options = Options { has_parity: false, shipment_bytes: Some(0), recent_bytes: Some(0), ..Options::large(5) };
    let (mut world, space, owners) = cluster(Options { has_groups: false, ..options });
    let office = world.join(space, &["order"]);
    let earlier = world.create(office, "order").change;
    world.sync(office);
    let mut story = Stranded::among((world, space, owners), None, &[0, 1]);
    story.world.set_paused(story.absent, false);
    story.world.run_for(secs(2));
    let (added, absent) = (story.move_the_space_off_the_absent_owner(), story.absent);
    story.world.start(absent);
    story.world.settle();
    assert!(story.world.is_in_doubt(story.write));
    let world = &mut story.world;
    world.crash(absent, Crash::Kill);
    world.spoil_record(absent, earlier);
    assert!(!world.verify_disk(absent).is_empty());
    world.propose_map(false, Some(added));
    world.run_for(secs(90));
    world.start(absent);
    world.run_for(secs(20));
    story.see_the_truth_told();
    assert!(story.world.is_saved(story.write), "the write has not turned up");
}

#[test]
fn its_author_learns_its_fate_if_that_owner_loses_the_space_and_then_both_its_ledgers() {
    let mut story = Stranded::new(None, &[0, 1]);
    story.move_the_space_off_the_absent_owner();
    story.world.start(story.absent);
    story.world.settle();
    assert!(story.world.is_in_doubt(story.write));
    let (world, absent) = (&mut story.world, story.absent);
    world.crash(absent, Crash::Kill);
    for path in ["ledger-0", "ledger-1"] {
        instep_disk::Disk::remove(world.disk(absent), path).unwrap();
    }
    world.start(absent);
    world.keep_opening();
    world.run_for(secs(60));
    story.see_the_truth_told();
    // Only a restore from its folder gives the cluster what it has kept.
    let world = &mut story.world;
    world.crash(absent, Crash::Kill);
    let folder = world.disk(absent).snapshot();
    world.start(absent);
    instep_sim::restore(world, &[&folder]).unwrap();
    world.run_for(secs(60));
    story.see_the_truth_told();
    assert!(story.world.is_saved(story.write), "the write has not turned up");
}

#[test]
fn an_upload_is_refused_beside_a_dead_node_although_its_owner_has_restarted() {
    let (mut world, space, [origin, partner, dead]) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.reach_only(tablet, origin);
    world.crash(dead, Crash::Kill);
    world.run_for(secs(70));
    world.set_link(tablet, Link { bits_per_second: 400_000, ..Link::LAN });
    world.try_create(tablet, "order", Some(5_000_000)).unwrap();
    world.run_for(secs(5));
    for node in [origin, partner] {
        world.crash_for(node, Crash::Kill, secs(1));
        world.run_for(secs(10));
    }
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.run_for(secs(120));
    let status = world.status(tablet);
    assert_eq!(status.unsaved + status.refused, 1, "the write is saved");
    assert_eq!(status.refused, 1, "it waits for a node that never heard of it");
}

#[test]
fn an_owner_refuses_an_upload_although_it_is_cut_off_from_the_one_that_had_it_in_hand() {
    let (mut world, space, [origin, other, _]) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.reach_only(tablet, origin);
    world.set_link(tablet, Link { bits_per_second: 400_000, ..Link::LAN });
    world.try_create(tablet, "order", Some(5_000_000)).unwrap();
    world.run_for(secs(5));
    world.separate(origin, &[other]);
    world.isolate(tablet);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.reach_only(tablet, other);
    world.wait_until("it is refused", secs(20), |world| world.status(tablet).refused == 1);
}

/// A reader with 64 changes that it did `write` before its demotion, and that an owner had in hand when it died.
fn backlog_at_a_dead_owner(write: fn(&mut World, Tablet)) -> (World, Tablet) {
    let (mut world, tablet, [absent, ..]) = at_the_first_owner();
    // Its `Ping`s go out, and no `Pong` comes back.
    for other in &world.owners(tablet.space)[1..] {
        world.set_cut(*other, absent, true);
    }
    write(&mut world, tablet);
    world.run_for(ms(140));
    world.isolate(tablet);
    world.crash(absent, Crash::Kill);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.heal();
    world.run_for(secs(60));
    (world, tablet)
}

#[test]
fn writes_that_a_dead_owner_had_in_hand_are_in_doubt_and_hold_up_no_sync() {
    fn create() -> (Target, Option<usize>) {
        (Target::Create("order".parse().unwrap()), Some(8000))
    }
    let apart =
        |world: &mut World, tablet| (0..64).for_each(|_| _ = world.write_batch(tablet, vec![create()]).unwrap());
    let together = |world: &mut World, tablet| _ = world.write_batch(tablet, vec![create(); 64]).unwrap();
    let in_a_row = |world: &mut World, tablet| {
        let object = world.write_batch(tablet, vec![create()]).unwrap()[0].object;
        let edit = (Target::Append { object, parents: None }, Some(8000));
        for _ in 1..64 {
            _ = world.write_batch(tablet, vec![edit.clone()]).unwrap();
        }
    };
    for write in [apart, together, in_a_row] {
        let (mut world, tablet) = backlog_at_a_dead_owner(write);
        let listed = world.replica(tablet).refused(tablet.space, None, 100).unwrap().items;
        assert_eq!((listed.len(), world.status(tablet).unsaved), (64, 0));
        assert!(listed[0].in_doubt);
        world.sync(tablet);
    }
}

#[test]
fn an_offer_that_its_owner_had_turned_away_before_it_died_is_refused() {
    let (mut world, tablet, [absent, ..]) = at_the_first_owner();
    world.leave_no_room_for_payloads(absent);
    world.try_create(tablet, "order", Some(10_000_000)).unwrap();
    world.run_for(ms(100));
    world.isolate(tablet);
    world.run_for(secs(1));
    world.crash(absent, Crash::Kill);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.heal();
    world.wait_until("it is refused", secs(30), |world| world.status(tablet).refused == 1);
}

/// A tablet that has lost its role while it was offline, and has done `write` since.
fn demoted_unawares<T>(
    role: Option<Role>,
    write: impl FnOnce(&mut World, Tablet) -> T,
) -> (World, Tablet, [Host; 3], T) {
    let (mut world, space, owners) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    world.isolate(tablet);
    world.drop_connections(tablet, None);
    let demotion = world.grant(&[tablet], role);
    world.wait_saved(demotion);
    let written = write(&mut world, tablet);
    (world, tablet, owners, written)
}

#[test]
fn a_refusal_is_final_if_each_offer_was_turned_down_and_stays_so_through_a_retry_a_restart_and_a_discard() {
    for role in [Some(Role::Reader), None] {
        let (mut world, tablet, [.., dead], changes) = demoted_unawares(role, |world, tablet| {
            let first = world.create(tablet, "order");
            let photo = world.try_create(tablet, "order", Some(100_000)).unwrap();
            [first.change, world.edit(tablet, first.object), photo.change]
        });
        world.crash(dead, Crash::Kill);
        world.heal();
        let are_final = |world: &mut World| changes.iter().all(|id| world.is_refused_for_certain(*id));
        world.wait_until("they are refused", secs(30), are_final);
        world.call(tablet, |replica, now| replica.retry_refused(tablet.space, now)).unwrap();
        world.wait_until("they are refused again", secs(30), are_final);
        world.call(tablet, |replica, _| replica.discard_refused(tablet.space, changes[2])).unwrap();
        world.run_for(secs(2));
        world.crash(tablet, Crash::Kill);
        world.start(tablet);
        assert!(are_final(&mut world));
        world.settle();
    }
}

#[test]
fn a_refusal_that_a_power_cut_can_undo_is_not_final_once_the_list_is_read_again() {
    let (mut world, tablet, _, write) = demoted_unawares(None, |world, tablet| world.create(tablet, "order").change);
    world.run_for(secs(2));
    world.set_disk_stalled(tablet, true);
    world.heal();
    world.wait_until("it is listed", secs(30), |world| world.status(tablet).refused == 1);
    world.disk(tablet).fail_syncs(1000);
    world.set_disk_stalled(tablet, false);
    world.run_for(secs(1));
    world.crash(tablet, Crash::Kill);
    world.isolate(tablet);
    world.disk(tablet).fail_syncs(1000);
    world.start(tablet);
    assert!(!world.is_refused_for_certain(write), "it is called final");
    assert!(world.is_in_doubt(write));
    world.disk(tablet).fail_syncs(0);
    world.wait_until("it is final", secs(5), |world| world.is_refused_for_certain(write));
}

#[test]
fn it_is_in_doubt_if_the_owner_that_has_logged_it_is_heard_but_cut_off_from_the_others() {
    let (mut world, tablet, [absent, others @ ..]) = at_the_first_owner();
    world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
    let write = world.create(tablet, "order").change;
    assert!(world.run_until_logged(absent));
    world.separate(absent, &others);
    for other in others {
        world.drop_connections(absent, Some(other));
    }
    world.run_for(secs(5));
    let later = world.create(tablet, "order").change;
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    let mut story = Stranded { world, space: tablet.space, tablet, write, later, absent, others };
    story.offer_to(others[0]);
    story.see_it_saved();
}

/// Such a batch gets a verdict for each question about it, so verdicts cannot be counted against offers.
#[test]
fn a_batch_that_an_absent_owner_has_logged_from_parts_is_in_doubt_and_turns_up_whole() {
    let (mut world, tablet, [absent, others @ ..]) = at_the_first_owner();
    world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
    let batch = world.write_batch(tablet, vec![(Target::Create("order".parse().unwrap()), Some(8000)); 200]).unwrap();
    freeze_once_logged(&mut world, absent, others);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.reach_only(tablet, others[0]);
    world.wait_until("all are in doubt", secs(30), |world| batch.iter().all(|it| world.is_in_doubt(it.change)));
    world.heal();
    world.set_paused(absent, false);
    world.wait_until("it has turned up", secs(30), |world| {
        let listed = world.status(tablet).refused;
        assert!(listed == 0 || listed == 200, "{listed} of the batch are listed");
        listed == 0
    });
    world.settle();
    assert!(batch.iter().all(|it| world.is_saved(it.change)));
}

/// Without the content, only a question to the node shows a change that is no head any more.
#[test]
fn a_batch_that_turns_up_in_one_object_keeps_the_edit_that_it_follows_in_another() {
    let (mut world, tablet, [absent, others @ ..]) = at_the_first_owner();
    world.select(tablet, &["log", "order"]);
    let [log, order] = ["log", "order"].map(|ty| world.create(tablet, ty).object);
    world.sync(tablet);
    world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
    world.edit(tablet, order);
    let edits = [log, order].map(|object| (Target::Append { object, parents: None }, None));
    let last = world.write_batch(tablet, edits.to_vec()).unwrap()[1].change;
    freeze_once_logged(&mut world, absent, others);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.reach_only(tablet, others[0]);
    world.wait_until("all are listed", secs(30), |world| world.status(tablet).refused == 3);
    // The order's heads now wait for a beat.
    world.select(tablet, &["log"]);
    world.heal();
    world.set_paused(absent, false);
    world.wait_until("the batch turns up", secs(10), |world| world.status(tablet).refused == 0);
    assert_eq!(world.heads(tablet, order)[..], [last]);
    world.settle();
    assert_eq!(world.status(tablet).refused, 0);
}

#[test]
fn an_edit_of_a_skipped_object_turns_up_although_the_node_once_lacked_it_and_it_is_never_seen_as_a_head() {
    let (mut world, space, [absent, others @ ..]) = cluster(Options::large(5));
    let (office, tablet) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.reach_only(office, others[0]);
    let object = world.create(office, "order").object;
    world.sync(office);
    world.reach_only(tablet, absent);
    world.sync(tablet);
    world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
    let edit = world.edit(tablet, object);
    freeze_once_logged(&mut world, absent, others);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.select(tablet, &[]);
    world.reach_only(tablet, others[0]);
    world.wait_until("it is in doubt", secs(30), |world| world.is_in_doubt(edit));
    world.edit(office, object);
    world.sync(office);
    world.sync(tablet);

    world.heal();
    world.isolate(tablet);
    world.set_paused(absent, false);
    world.wait_until("the office has it", secs(60), |world| world.heads(office, object).has(&edit));
    world.edit(office, object);
    world.sync(office);
    world.settle();
    assert_eq!(world.replica(tablet).save_state(space, edit).unwrap(), SaveState::Saved);
}
