//! A write is refused or saved, never both, although an absent owner may have logged it.

use instep_model::{ChangeId, Role, SpaceId};
use instep_replica::{Problem, SaveState, Target};
use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

use crate::cluster;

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

    fn among(cluster: (World, SpaceId, [Host; 3]), bytes: Option<usize>, witnesses: &[usize]) -> Self {
        let (mut world, space, [absent, others @ ..]) = cluster;
        let tablet = world.join(space, &["order"]);
        world.reach_only(tablet, absent);
        world.sync(tablet);
        (0..2).filter(|at| !witnesses.contains(at)).for_each(|at| world.separate(absent, &[others[at]]));
        // What it ships is still on this link when the link is cut.
        world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
        let write = world.try_create(tablet, "order", bytes).unwrap().change;
        assert!(world.run_until_logged(absent));
        world.wait_until("it is durable there", ms(5), |world| world.is_durable_on(write, absent));
        world.isolate(absent);
        others.into_iter().for_each(|other| world.drop_connections(absent, Some(other)));
        world.set_paused(absent, true);
        let later = world.create(tablet, "order").change;
        let demotion = world.grant(&[tablet], Some(Role::Reader));
        world.wait_saved(demotion);
        Self { world, space, tablet, write, later, absent, others }
    }

    fn is_refused(&self, change: ChangeId) -> bool {
        matches!(self.world.replica(self.tablet).save_state(self.space, change), Ok(SaveState::Refused(_)))
    }

    /// Has the tablet offer its writes to one node. Only the one that the absent owner has heard of has to wait.
    fn offer_to(&mut self, node: Host) {
        self.world.reach_only(self.tablet, node);
        self.world.run_for(secs(30));
        assert!(self.is_refused(self.later));
        assert!(!self.is_refused(self.write), "the write is refused, although an owner has logged it");
    }

    fn see_it_saved(mut self) {
        self.world.heal();
        self.world.set_paused(self.absent, false);
        self.world.settle();
        assert!(self.world.is_saved(self.write) && !self.is_refused(self.write));
    }
}

#[test]
fn a_write_that_only_an_absent_owner_has_logged_waits_for_that_owner_whoever_has_heard_of_it() {
    for (bytes, witnesses) in [(None, &[0, 1][..]), (None, &[0]), (None, &[1]), (Some(100_000), &[1])] {
        let mut story = Stranded::new(bytes, witnesses);
        story.offer_to(story.others[0]);
        story.see_it_saved();
    }
}

#[test]
fn its_author_is_told_for_which_owner_it_waits_until_that_is_back() {
    for is_member in [true, false] {
        let mut story = Stranded::new(None, &[0]);
        let (world, tablet) = (&mut story.world, story.tablet);
        if !is_member {
            let revocation = world.grant(&[tablet], None);
            world.wait_saved(revocation);
        }
        let address = world.map().node(world.map().owners(&story.space)[0]).unwrap().address.clone();
        story.offer_to(story.others[0]);
        for _ in 0..60 {
            story.world.run_for(secs(1));
            assert_eq!(story.world.status(tablet).problem, Some(Problem::AwaitsOwner(address.clone())));
        }
        story.world.heal();
        story.world.set_paused(story.absent, false);
        story.world.wait_until("it says so no more", secs(30), |world| world.status(tablet).problem.is_none());
    }
}

#[test]
fn an_upload_no_longer_waits_for_that_owner_once_its_author_may_write_again() {
    for role in [Some(Role::Reader), None] {
        let mut story = Stranded::new(Some(2_000_000), &[0]);
        let (world, tablet) = (&mut story.world, story.tablet);
        let demotion = world.grant(&[tablet], role);
        world.wait_saved(demotion);
        story.offer_to(story.others[1]);
        let world = &mut story.world;
        let waits = |world: &mut World| matches!(world.status(tablet).problem, Some(Problem::AwaitsOwner(_)));
        assert!(waits(world));
        story.others.into_iter().for_each(|node| world.hold_jobs(node, Some("sync payloads")));
        let grant = world.grant(&[tablet], Some(Role::Writer));
        world.wait_saved(grant);
        world.wait_until("it says so no more", secs(12), |world| !waits(world));
    }
}

#[test]
fn it_still_waits_after_the_other_owners_have_restarted_together_or_lost_their_disks_in_turn() {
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
fn it_waits_for_the_third_owner_if_the_one_that_logged_it_has_lost_its_disk() {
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
fn it_is_refused_once_that_owner_is_replaced_or_has_come_back_without_it() {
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
        assert!(story.is_refused(story.write) && !story.world.is_saved(story.write));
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
fn it_waits_although_the_space_has_moved_off_that_owner_since_it_may_move_back() {
    let mut story = Stranded::new(None, &[0, 1]);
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
fn it_is_refused_for_good_once_that_owner_has_learnt_that_the_space_has_moved() {
    let mut story = Stranded::new(None, &[0, 1]);
    let added = story.move_the_space_off_the_absent_owner();
    story.world.start(story.absent);
    story.world.settle();
    assert!(story.is_refused(story.write));
    story.world.crash(story.absent, Crash::WorstPowerLoss);
    story.world.propose_map(false, Some(added));
    story.world.run_for(secs(90));
    story.world.start(story.absent);
    story.world.settle();
    assert!(story.is_refused(story.write) && !story.world.is_saved(story.write));
}

#[test]
fn it_waits_at_each_owner_while_it_lies_in_a_log_that_is_set_apart() {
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
#[should_panic(expected = "the refused write is saved")]
fn it_stays_refused_if_that_owner_then_gets_its_old_folder_back() {
    let mut story = Stranded::new(None, &[0, 1]);
    let (world, absent) = (&mut story.world, story.absent);
    world.crash(absent, Crash::Kill);
    let folder = world.disk(absent).snapshot();
    world.set_paused(absent, false);
    world.heal();
    world.wipe(absent);
    world.start(absent);
    world.settle();
    assert!(story.is_refused(story.write));
    story.world.restore(absent, &folder, false);
    story.world.start(absent);
    story.world.run_for(secs(20));
    let has_it = |node: Host| story.world.is_durable_on(story.write, node);
    assert!(!story.others.into_iter().any(has_it), "the refused write is saved");
}

#[test]
#[should_panic(expected = "the refused write is saved")]
fn it_stays_refused_if_that_owner_sets_its_log_apart_and_gets_the_space_back() {
    let options = Options { has_parity: false, shipment_bytes: Some(0), recent_bytes: Some(0), ..Options::large(5) };
    let (mut world, space, owners) = cluster(options);
    let office = world.join(space, &["order"]);
    let earlier = world.create(office, "order").change;
    world.sync(office);
    let mut story = Stranded::among((world, space, owners), None, &[0, 1]);
    story.world.set_paused(story.absent, false);
    story.world.run_for(secs(2));
    let (added, absent) = (story.move_the_space_off_the_absent_owner(), story.absent);
    story.world.start(absent);
    story.world.settle();
    assert!(story.is_refused(story.write));
    let world = &mut story.world;
    world.crash(absent, Crash::Kill);
    world.spoil_record(absent, earlier);
    assert!(!world.verify_disk(absent).is_empty());
    world.propose_map(false, Some(added));
    world.run_for(secs(90));
    world.start(absent);
    let others = world.owners(space).into_iter().filter(|node| *node != absent);
    let has_it = |world: &mut World| others.clone().any(|node| world.is_durable_on(story.write, node));
    assert_eq!(world.run_until(secs(20), has_it), None, "the refused write is saved");
}

#[test]
#[should_panic(expected = "the refused write is saved")]
fn it_stays_refused_if_that_owner_loses_the_space_and_then_both_its_ledgers() {
    let mut story = Stranded::new(None, &[0, 1]);
    story.move_the_space_off_the_absent_owner();
    story.world.start(story.absent);
    story.world.settle();
    assert!(story.is_refused(story.write));
    let Stranded { mut world, space, write, absent, .. } = story;
    world.crash(absent, Crash::Kill);
    for path in ["ledger-0", "ledger-1"] {
        instep_disk::Disk::remove(world.disk(absent), path).unwrap();
    }
    world.start(absent);
    let has_it = |world: &mut World| world.owners(space).into_iter().any(|node| world.is_durable_on(write, node));
    assert_eq!(world.run_until(secs(60), has_it), None, "the refused write is saved");
}

#[test]
#[should_panic(expected = "it waits for a node that never heard of it")]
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
fn a_device_leaves_an_owner_that_cannot_decide_for_one_that_can() {
    let (mut world, space, [origin, undecided, _]) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.reach_only(tablet, origin);
    world.set_link(tablet, Link { bits_per_second: 400_000, ..Link::LAN });
    world.try_create(tablet, "order", Some(5_000_000)).unwrap();
    world.run_for(secs(5));
    world.separate(origin, &[undecided]);
    world.isolate(tablet);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.reach_only(tablet, undecided);
    world.run_for(secs(20));
    assert_eq!(world.status(tablet).refused, 0);
    world.reconnect(tablet);
    world.wait_until("it is refused", secs(40), |world| world.status(tablet).refused == 1);
}

/// A reader with 64 changes that it did `write` before its demotion, and that an owner had in hand when it died.
fn backlog_at_a_dead_owner(write: fn(&mut World, Tablet)) -> (World, Tablet, Host) {
    let (mut world, space, [absent, ..]) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.reach_only(tablet, absent);
    world.sync(tablet);
    // Its `Ping`s go out, and no `Pong` comes back.
    world.owners(space)[1..].iter().for_each(|other| world.set_cut(*other, absent, true));
    write(&mut world, tablet);
    world.run_for(ms(140));
    world.isolate(tablet);
    world.crash(absent, Crash::Kill);
    let demotion = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(demotion);
    world.heal();
    world.run_for(secs(60));
    (world, tablet, absent)
}

#[test]
fn writes_that_wait_for_an_absent_owner_cost_little_traffic_and_are_all_decided_once_it_is_back() {
    fn create() -> (Target, Option<usize>) {
        (Target::Create("order".parse().unwrap()), Some(8000))
    }
    let apart =
        |world: &mut World, tablet| (0..64).for_each(|_| _ = world.write_batch(tablet, vec![create()]).unwrap());
    let together = |world: &mut World, tablet| _ = world.write_batch(tablet, vec![create(); 64]).unwrap();
    let in_a_row = |world: &mut World, tablet| {
        let object = world.write_batch(tablet, vec![create()]).unwrap()[0].object;
        let edit = (Target::Append { object, parents: None }, Some(8000));
        (1..64).for_each(|_| _ = world.write_batch(tablet, vec![edit.clone()]).unwrap());
    };
    for write in [apart, together, in_a_row] {
        let (mut world, tablet, absent) = backlog_at_a_dead_owner(write);
        let before = world.traffic(tablet).bytes_up;
        world.run_for(secs(60));
        let bytes = world.traffic(tablet).bytes_up - before;
        assert_eq!(world.status(tablet).unsaved, 64);
        assert!(bytes < 60 * 8000, "it has sent {bytes} bytes in a minute");
        world.start(absent);
        world.wait_until("all are refused", secs(15), |world| world.status(tablet).refused == 64);
    }
}

/// Each subscription offers the backlog again, so its verdicts come among those on the appeal.
#[test]
fn a_device_whose_writes_wait_for_an_absent_owner_is_told_that_it_is_revoked() {
    let (mut world, tablet, _) =
        backlog_at_a_dead_owner(|world, tablet| (0..64).for_each(|_| _ = world.create(tablet, "order")));
    world.isolate(tablet);
    world.drop_connections(tablet, None);
    let revocation = world.grant(&[tablet], None);
    world.wait_saved(revocation);
    world.heal();
    let is_told = |world: &mut World| matches!(world.status(tablet).link, instep_replica::Link::Denied(_));
    world.wait_until("it is told", secs(10), is_told);
}

#[test]
fn an_offer_that_its_owner_had_turned_away_before_it_died_is_refused() {
    let (mut world, space, [absent, ..]) = cluster(Options::large(5));
    let tablet = world.join(space, &["order"]);
    world.reach_only(tablet, absent);
    world.sync(tablet);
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
