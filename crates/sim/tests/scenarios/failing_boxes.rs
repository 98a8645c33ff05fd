//! What an honest box owes its site: a quiet uplink whatever befalls it, and nothing for those who may not read.

use instep_model::{Role, Selection, SpaceId};
use instep_replica::Pace;
use instep_sim::{Crash, Host, Options, Site, Tablet, Uplink, World, ms, secs};
use instep_site::Condition;

use crate::{
    cluster, fill,
    retention::{expire_all, retain},
};

const OBJECT_BYTES: usize = 4000;
/// What a tablet's dials, reports and verdicts may add to the uplink.
const TABLET_BYTES: usize = 15_000;

struct Depot {
    world: World,
    space: SpaceId,
    site: Site,
    relay: Host,
    office: Tablet,
    crew: Vec<Tablet>,
}

impl Depot {
    /// Its tablets are in step at its box.
    fn new(options: Options, tablets: usize, objects: usize) -> Self {
        let (mut world, space, _) = cluster(options);
        let site = world.add_site(Uplink::new(4.0, 2.0, secs(2)));
        let (relay, office) = (world.add_box(site, &[space]), world.join(space, &["order"]));
        fill(&mut world, office, "order", objects, Some(OBJECT_BYTES));
        world.keep_on_box(relay, space, &["order"]);
        world.wait_until("the box has filled", secs(60), |world| {
            world.box_status(relay, space).is_some_and(|status| status.condition == Condition::InStep)
        });
        let crew = Vec::from_iter((0..tablets).map(|_| world.join(space, &["order"])));
        for tablet in &crew {
            world.sync(*tablet);
            world.move_to(*tablet, Some(site));
            world.call(*tablet, |replica, now| replica.wake(now));
        }
        let mut depot = Self { world, space, site, relay, office, crew };
        depot.wait_for_the_crew();
        depot
    }

    fn wait_for_the_crew(&mut self) -> std::time::Duration {
        self.world.sync(self.office);
        let digest = self.world.status(self.office).digest;
        self.world.wait_until("the crew is in step at the box", secs(120), |world| {
            self.crew.iter().all(|it| world.is_in_step_at_a_box(*it) && world.status(*it).digest == digest)
        })
    }

    /// Returns the bytes of the payloads.
    fn save(&mut self, objects: usize) -> usize {
        fill(&mut self.world, self.office, "order", objects, Some(OBJECT_BYTES));
        objects * OBJECT_BYTES
    }

    fn bytes_down(&self) -> usize {
        self.world.carried_down(self.site).bytes
    }

    fn bytes_from_the_box(&mut self, tablet: Tablet) -> usize {
        self.world.isolate(tablet);
        self.world.crash(tablet, Crash::Kill);
        self.world.start(tablet);
        let before = self.world.traffic(tablet).bytes_down;
        self.save(5);
        self.world.run_for(secs(20));
        self.world.traffic(tablet).bytes_down - before
    }
}

#[test]
fn a_box_that_is_down_for_three_seconds_fetches_only_what_it_has_missed() {
    for how in [Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss] {
        let mut depot = Depot::new(Options::large(1), 6, 200);
        depot.world.run_for(secs(2));
        let before = depot.bytes_down();
        depot.world.crash_for(depot.relay, how, secs(3));
        let missed = depot.save(50);
        let took = depot.wait_for_the_crew();
        let bytes = depot.bytes_down() - before;
        assert!(bytes < missed * 5 / 4 + 6 * TABLET_BYTES && took < secs(15), "{how:?}: {bytes} bytes in {took:?}");
        depot.world.settle();
    }
}

#[test]
fn a_crew_that_widens_by_a_type_which_the_box_lacks_comes_back_once_it_has_that() {
    let mut depot = Depot::new(Options::large(9), 6, 3);
    depot.world.select(depot.office, &["order", "log"]);
    fill(&mut depot.world, depot.office, "log", 2500, Some(OBJECT_BYTES));
    depot.wait_for_the_crew();
    let before = depot.bytes_down();
    for tablet in &depot.crew {
        depot.world.select(*tablet, &["order", "log"]);
    }
    let has_all = |world: &mut World| depot.crew.iter().all(|it| world.status(*it).counts.present > 2500);
    let took = depot.world.wait_until("the crew has the logs", secs(300), has_all);
    let copies = (depot.bytes_down() - before) as f64 / (2500 * OBJECT_BYTES) as f64;
    assert!(copies < 3.5, "{copies} copies in {took:?}");
}

#[test]
fn a_box_serves_a_signed_state_without_its_uplink_after_a_crash_at_any_write() {
    for writes in 0..24 {
        let mut depot = Depot::new(Options::small(writes), 1, 3);
        let (tablet, relay) = (depot.crew[0], depot.relay);
        depot.world.crash(tablet, Crash::Kill);
        let object = fill(&mut depot.world, depot.office, "order", 1, None)[0];
        depot.world.run_for(secs(3));
        depot.world.crash_after_writes(relay, writes, Crash::PowerLoss, ms(10));
        depot.save(3);
        depot.world.run_for(ms(200));
        depot.world.set_uplink_cut(depot.site, true);
        depot.world.run_for(secs(2));
        depot.world.crash(relay, Crash::PowerLoss);
        depot.world.start(relay);
        depot.world.start(tablet);
        let has_it = |world: &mut World| !world.heads(tablet, object).is_empty();
        assert!(depot.world.run_until(secs(5), has_it).is_some(), "nothing is served after {writes} writes");
        assert!(!depot.world.status(tablet).in_step && depot.world.try_sync(tablet, secs(5)).is_none());
        depot.world.settle();
    }
}

#[test]
fn the_crew_saves_at_once_while_it_catches_up_without_its_dead_box() {
    let mut depot = Depot::new(Options::large(2), 8, 10);
    let at_rest = depot.world.watch(&depot.crew[..1], "order", secs(2), |_| false).longest_save();
    depot.world.destroy(depot.relay);
    depot.world.set_uplink_cut(depot.site, true);
    let small = (0..1500).map(|_| depot.world.try_create(depot.office, "order", Some(300)).unwrap().change);
    let last = small.last().unwrap();
    depot.world.wait_saved(last);
    depot.world.set_uplink_cut(depot.site, false);
    let (world, crew) = (&mut depot.world, &depot.crew);
    let has_all = |world: &mut World| crew.iter().all(|it| world.status(*it).counts.present > 1500);
    let (mut longest, end) = (at_rest, world.now() + secs(120));
    while !has_all(world) {
        assert!(world.now() < end, "the crew does not catch up");
        let change = world.create(crew[0], "order").change;
        longest = longest.max(world.wait_saved(change));
        world.run_for(ms(200));
    }
    assert!(longest < secs(1), "a save took {longest:?}, against {at_rest:?} at rest");
}

#[test]
fn a_box_whose_disk_was_full_for_a_moment_takes_its_types_back() {
    let mut depot = Depot::new(Options::small(6), 2, 20);
    let (relay, space) = (depot.relay, depot.space);
    let has_given_up = |world: &mut World| world.box_status(relay, space).unwrap().refused != Selection::from_iter([]);
    depot.world.set_free_bytes(relay, Some(0));
    depot.world.wait_until("the box gives up a type", secs(5), has_given_up);
    depot.world.run_for(secs(70));
    assert!(has_given_up(&mut depot.world), "it tries again although nothing has changed");
    depot.world.set_free_bytes(relay, None);
    depot.world.wait_until("it has room again", secs(35), |world| !has_given_up(world));
    depot.wait_for_the_crew();
    depot.world.settle();
}

#[test]
fn a_tablet_at_any_pace_soon_leaves_a_box_that_is_cut_off_or_whose_disk_hangs() {
    for (pace, limit) in [(Pace::Live, secs(14)), (Pace::Thrifty, secs(22))] {
        for is_cut_off in [true, false] {
            let mut depot = Depot::new(Options::small(7), 1, 3);
            let tablet = depot.crew[0];
            depot.world.set_pace(tablet, pace).unwrap();
            depot.world.run_for(secs(70));
            depot.wait_for_the_crew();
            match is_cut_off {
                true => depot.world.isolate(depot.relay),
                false => depot.world.set_disk_stalled(depot.relay, true),
            }
            depot.save(1);
            let before = depot.world.traffic(tablet).bytes_up;
            let took = depot.world.sync(tablet);
            let bytes = depot.world.traffic(tablet).bytes_up - before;
            assert!(bytes < 3000, "it has sent {bytes} bytes meanwhile");
            assert!(took < limit, "{took:?} at a {pace} pace, cut off: {is_cut_off}");
            depot.world.settle();
        }
    }
}

#[test]
fn a_period_that_a_crash_has_kept_out_of_the_index_leaves_the_log_when_it_expires() {
    // The index is fsynced once a second, and the log at once.
    for phase in [0, 300, 600] {
        let mut depot = Depot::new(Options { overlay_bytes: None, ..Options::large(8) }, 1, 40);
        let (world, space, relay) = (&mut depot.world, depot.space, depot.relay);
        world.select(depot.office, &["order", "photo"]);
        world.keep_on_box(relay, space, &["photo"]);
        retain(world, space, "photo", true);
        world.run_for(ms(3000 + phase));
        fill(world, depot.office, "photo", 1, None);
        world.run_for(ms(200));
        world.crash(relay, Crash::PowerLoss);
        expire_all(world, space);
        world.start(relay);
        world.settle();
        world.wait_until_expired_are_freed();
    }
}

#[test]
fn a_revoked_tablet_gets_nothing_more_from_the_box() {
    let mut depot = Depot::new(Options::small(3), 2, 3);
    let [revoked, member] = depot.crew[..] else { panic!("two tablets") };
    depot.world.isolate(revoked);
    depot.world.crash(revoked, Crash::Kill);
    depot.save(5);
    let revocation = depot.world.grant(&[revoked], None);
    depot.world.wait_saved(revocation);
    depot.world.sync(member);
    assert!(depot.bytes_from_the_box(revoked) < OBJECT_BYTES);
    assert!(depot.bytes_from_the_box(member) > 5 * OBJECT_BYTES);
}

#[test]
fn a_revoked_box_is_sent_nothing_more_and_is_left() {
    let mut depot = Depot::new(Options::small(4), 2, 3);
    let revocation = depot.world.revoke_box(depot.relay, depot.space);
    depot.world.wait_saved(revocation);
    let later = fill(&mut depot.world, depot.office, "order", 3, Some(OBJECT_BYTES));
    for tablet in &depot.crew {
        assert!(depot.world.sync(*tablet) < secs(15) && !depot.world.is_in_step_at_a_box(*tablet));
    }
    assert_eq!(depot.world.files_with(depot.world.disk(depot.relay), &later), [""; 0]);
    depot.world.settle();
}

#[test]
fn a_box_holds_nothing_of_a_space_that_it_is_not_admitted_to() {
    let mut depot = Depot::new(Options::small(5), 1, 1);
    let world = &mut depot.world;
    let tablet = Tablet { space: world.create_space(), ..depot.crew[0] };
    let grant = world.grant(&[tablet], Some(Role::Writer));
    world.wait_saved(grant);
    world.select(tablet, &["order"]);
    world.keep_on_box(depot.relay, tablet.space, &["order"]);
    let objects = fill(world, tablet, "order", 3, Some(OBJECT_BYTES));
    world.run_for(secs(20));
    assert_eq!(world.files_with(world.disk(depot.relay), &objects), [""; 0]);
    world.settle();
}

#[test]
fn a_box_says_that_it_is_stale_only_once_it_has_stopped_serving() {
    let mut options = Options::large(1);
    options.site.offline_limit = ms(7300);
    let Depot { mut world, space, site, relay, .. } = Depot::new(options, 1, 5);
    world.set_uplink_cut(site, true);
    let began = world.now();
    while world.box_status(relay, space).unwrap().condition != Condition::Stale {
        assert!(world.now() < began + secs(12), "it serves past its limit");
        world.run_for(ms(10));
    }
    assert_eq!(world.box_status(relay, space).unwrap().served, Selection::from_iter([]));
}

#[test]
fn a_tablet_that_joins_at_a_box_that_is_behind_calls_no_saved_object_absent() {
    let mut depot = Depot::new(Options::large(1), 1, 500);
    let (world, space) = (&mut depot.world, depot.space);
    let newcomer = world.add_device(space);
    let grant = world.grant(&[newcomer], Some(Role::Writer));
    world.wait_saved(grant);
    world.run_for(secs(3));
    let nodes = world.nodes().to_vec();
    world.separate(depot.relay, &nodes);
    let late = fill(world, depot.office, "order", 1, None)[0];

    world.move_to(newcomer, Some(depot.site));
    world.select(newcomer, &["order"]);
    world.wait_until("the box has given all that it has", secs(10), |world| {
        world.status(newcomer).counts.present >= 500
    });
    world.run_for(secs(2));
    assert!(
        !world.is_in_step_at_a_box(newcomer) && world.status(newcomer).counts.present == 500,
        "an owner has served it"
    );
    let found = world.replica(newcomer).entry(space, late);
    assert!(matches!(found, Err(instep_replica::Error::NotHeld(_))), "a saved object is called absent: {found:?}");

    world.heal();
    world.wait_until("the index is complete", secs(60), |world| world.status(newcomer).index_complete);
    world.check_device(newcomer);
}

#[test]
fn a_job_that_outlasts_a_served_copy_leaves_no_file_of_it() {
    let Depot { mut world, space, relay, office, .. } = Depot::new(Options::large(1), 1, 20);
    let doomed = fill(&mut world, office, "order", 1, Some(OBJECT_BYTES))[0];
    world.run_for(secs(3));
    world.hold_jobs(relay, Some("pack the log"));
    world.erase(doomed);
    world.wait_until("the box begins to pack", secs(60), |world| world.held_jobs(relay) > 0);
    let served =
        |world: &World| world.disk(relay).files().iter().filter(|(path, _)| path.starts_with("served/")).count();

    world.grant(&[Tablet { host: relay, space }], None);
    world.wait_until("the box removes its copy", secs(60), |world| served(world) == 0);
    world.run_held_jobs(relay);
    assert!(served(&world) > 0, "the job has made no file");
    world.run_for(secs(5));
    assert_eq!(served(&world), 0, "the box keeps a file of a copy that it has given up");
}
