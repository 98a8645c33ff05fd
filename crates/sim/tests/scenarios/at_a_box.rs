//! What a tablet gets from an honest box without turning to the cluster, and what its status says meanwhile.

use instep_model::{Role, SpaceId, TreeId};
use instep_replica::{Link, PREPARE_JOB, Pace, Passage, Problem, State};
use instep_sim::{Crash, Host, Options, Site, Tablet, Uplink, World, ms, secs};

use crate::{cluster, fill};

struct Depot {
    world: World,
    space: SpaceId,
    site: Site,
    the_box: Host,
    office: Tablet,
    tablet: Tablet,
    order: TreeId,
}

impl Depot {
    /// A tablet that selects orders is in step at a box, which also holds logs.
    fn new(seed: u64) -> Self {
        let options = Options { check_each_step: false, overlay_bytes: None, ..Options::small(seed) };
        let (mut world, space, _) = cluster(options);
        let site = world.add_site(Uplink::new(20.0, 5.0, ms(30)));
        let the_box = world.add_box(site, &[space]);
        world.keep_on_box(the_box, space, &["order", "log"]);
        let (office, tablet) = (world.join(space, &["order", "log", "note"]), world.join(space, &["order"]));
        let order = fill(&mut world, office, "order", 2, None)[0];
        let mut depot = Self { world, space, site, the_box, office, tablet, order };
        depot.move_to(Some(site));
        depot.await_step();
        depot
    }

    fn move_to(&mut self, site: Option<Site>) {
        self.world.move_to(self.tablet, site);
        self.world.call(self.tablet, |replica, now| replica.wake(now));
    }

    fn await_step(&mut self) {
        let tablet = self.tablet;
        self.world.wait_until("the tablet is in step at the box", secs(30), |world| world.is_in_step_at_a_box(tablet));
        self.world.sync(tablet);
    }

    /// Runs until it is `done`, and fails if the tablet subscribes at a node meanwhile.
    fn stay_until(&mut self, seconds: u64, mut done: impl FnMut(&mut World) -> bool) {
        let (tablet, the_box) = (self.tablet, self.the_box);
        self.world.wait_until("the tablet has what it wants", secs(seconds), |world| {
            assert_eq!(world.source_of(tablet), Some(the_box), "{:?}", world.status(tablet).site);
            done(world)
        });
    }

    fn sync_at_the_box(&mut self) {
        let (tablet, token) = (self.tablet, self.world.start_sync(self.tablet).unwrap());
        self.stay_until(60, |world| world.has_synced(tablet, token));
    }

    /// The office edits these objects, and the box gets that. Then the uplink fails, and the tablet starts.
    fn miss_edits_and_return_offline(&mut self, objects: &[TreeId]) {
        self.world.crash(self.tablet, Crash::Kill);
        for object in objects {
            self.world.edit(self.office, *object);
        }
        self.world.sync(self.office);
        self.world.run_for(secs(2));
        self.world.set_uplink_cut(self.site, true);
        self.world.run_for(secs(10));
        self.world.start(self.tablet);
    }

    fn has_heads_of_office(&self, object: TreeId) -> bool {
        self.world.heads(self.tablet, object) == self.world.heads(self.office, object)
    }

    fn pin(&mut self, object: TreeId) {
        let space = self.space;
        self.world.call(self.tablet, |replica, now| replica.pin(space, object, true, now).unwrap());
    }
}

#[test]
fn a_widening_brings_a_history_that_takes_many_answers() {
    let mut depot = Depot::new(1);
    let log = fill(&mut depot.world, depot.office, "log", 20, None)[0];
    for number in 0..200 {
        depot.world.patch(depot.office, log, None, format!(r#"{{"text":"{}"}}"#, number.to_string().repeat(2000)));
    }
    depot.world.sync(depot.office);
    depot.sync_at_the_box();
    depot.world.select(depot.tablet, &["order", "log"]);
    depot.sync_at_the_box();
    depot.world.settle();
}

#[test]
fn a_slow_tablet_stays_while_it_applies_a_long_step_from_its_spool() {
    let mut depot = Depot::new(2);
    let tablet = depot.tablet;
    depot.world.crash(tablet, Crash::Kill);
    fill(&mut depot.world, depot.office, "order", 600, Some(12_000));
    depot.world.run_for(secs(10));
    depot.world.start(tablet);
    depot.world.hold_jobs(tablet.host, Some(PREPARE_JOB));
    let (token, began) = (depot.world.start_sync(tablet).unwrap(), depot.world.now());
    while !depot.world.has_synced(tablet, token) {
        depot.world.run_for(secs(1));
        depot.world.run_held_jobs(tablet.host);
        assert_eq!(depot.world.source_of(tablet), Some(depot.the_box));
        assert!(depot.world.now() < began + secs(140));
    }
    assert!(depot.world.now() > began + secs(30), "the tablet was not slow");
    depot.world.hold_jobs(tablet.host, None);
    depot.world.settle();
}

#[test]
fn a_pinned_object_of_a_skipped_type_comes_from_an_owner_beside_the_box() {
    let mut depot = Depot::new(3);
    let note = fill(&mut depot.world, depot.office, "note", 1, Some(100_000))[0];
    depot.sync_at_the_box();
    depot.pin(note);
    let tablet = depot.tablet;
    depot.stay_until(5, |world| {
        world.list(tablet).unwrap().iter().any(|it| it.id == note && it.state == State::Present)
    });
    depot.world.settle();
}

#[test]
#[should_panic(expected = "the pinned object has not come")]
fn with_the_uplink_down_a_pinned_object_comes_from_a_box_that_holds_its_type() {
    let mut depot = Depot::new(3);
    let log = fill(&mut depot.world, depot.office, "log", 1, None)[0];
    depot.sync_at_the_box();
    depot.world.set_uplink_cut(depot.site, true);
    depot.pin(log);
    let (tablet, space) = (depot.tablet, depot.space);
    let is_present = |world: &mut World| world.replica(tablet).entry(space, log).unwrap().state == State::Present;
    let came = depot.world.run_until(secs(60), is_present);
    assert_eq!(depot.world.source_of(tablet), Some(depot.the_box));
    assert!(came.is_some(), "the pinned object has not come");
}

#[test]
#[should_panic(expected = "the order has not come")]
fn with_the_uplink_down_a_type_that_the_box_lacks_holds_up_no_other() {
    let mut depot = Depot::new(4);
    let (tablet, office, order) = (depot.tablet, depot.office, depot.order);
    fill(&mut depot.world, office, "note", 1, None);
    depot.world.set_pace(tablet, Pace::Paused).unwrap();
    depot.world.select(tablet, &["order", "note"]);
    depot.miss_edits_and_return_offline(&[order]);
    depot.world.set_pace(tablet, Pace::Live).unwrap();
    assert!(!depot.has_heads_of_office(order));
    let came = depot.world.run_until(secs(120), |world| world.heads(tablet, order) == world.heads(office, order));
    assert!(came.is_some(), "the order has not come");
}

#[test]
fn with_the_uplink_down_a_tablet_takes_what_the_box_has_and_says_how_old_that_is() {
    let mut depot = Depot::new(4);
    let (tablet, order) = (depot.tablet, depot.order);
    let log = fill(&mut depot.world, depot.office, "log", 1, None)[0];
    depot.miss_edits_and_return_offline(&[order]);
    depot.world.run_for(secs(3));
    assert!(depot.has_heads_of_office(order) && depot.has_heads_of_office(log));

    depot.world.select(tablet, &["order", "log"]);
    let token = depot.world.start_sync(tablet).unwrap();
    depot.world.run_for(secs(60));
    let (status, barrier) = (depot.world.status(tablet), depot.world.start_fetch(tablet, order).unwrap());
    assert_eq!((status.in_step, status.link, status.problem), (false, Link::Connecting, Some(Problem::SiteCutOff)));
    assert_eq!((status.counts.pending, depot.world.has_synced(tablet, token)), (0, false));
    let site = status.site.unwrap();
    let age_ms = depot.world.time_ms(tablet) - site.state_time_ms.unwrap();
    assert!(site.is_in_use && site.obstacle.is_none() && (70_000..80_000).contains(&age_ms), "{site:?}, {age_ms} ms");
    depot.stay_until(5, |world| {
        world.replica(tablet).passage(tablet.space, barrier, order).unwrap() == Passage::OutOfReach
    });

    depot.world.set_uplink_cut(depot.site, false);
    depot.stay_until(30, |world| world.has_synced(tablet, token));
    depot.world.settle();
}

#[test]
fn offline_a_type_that_needs_an_owner_holds_up_no_other() {
    let mut depot = Depot::new(5);
    let (tablet, order) = (depot.tablet, depot.order);
    let [note, log] = ["note", "log"].map(|ty| fill(&mut depot.world, depot.office, ty, 1, None)[0]);
    depot.world.select_with_on_demand(tablet, &["order"], &["log"]);
    depot.sync_at_the_box();
    depot.pin(log);
    depot.sync_at_the_box();
    depot.world.isolate(tablet);
    depot.world.edit(tablet, log);
    depot.world.run_for(secs(1));
    depot.miss_edits_and_return_offline(&[log, note, order]);
    depot.world.run_for(secs(8));
    assert!(depot.has_heads_of_office(order) && depot.has_heads_of_office(note));
    assert!(depot.world.status(tablet).site.unwrap().obstacle.unwrap().contains("unsaved edits"));
    depot.world.set_uplink_cut(depot.site, false);
    depot.world.settle();
}

#[test]
fn a_tablet_takes_nothing_from_a_van_that_is_older_than_itself() {
    let mut depot = Depot::new(6);
    let (tablet, order) = (depot.tablet, depot.order);
    depot.world.set_uplink_cut(depot.site, true);
    depot.move_to(None);
    depot.world.edit(depot.office, order);
    depot.world.sync(depot.office);
    assert!(depot.world.sync(tablet) < secs(2), "it has waited for the box that it has left");
    depot.move_to(Some(depot.site));
    depot.world.run_for(secs(8));
    assert!(depot.has_heads_of_office(order));
    let site = depot.world.status(tablet).site.unwrap();
    assert!(site.is_in_use && site.obstacle.unwrap().contains("not known to include"));
    depot.world.set_uplink_cut(depot.site, false);
    depot.stay_until(30, |world| world.status(tablet).in_step);
    depot.world.settle();
}

#[test]
fn a_tablet_that_wakes_while_its_box_restarts_waits_for_it() {
    let mut depot = Depot::new(7);
    depot.world.crash_for(depot.the_box, Crash::Kill, secs(3));
    depot.move_to(Some(depot.site));
    depot.sync_at_the_box();
    depot.world.settle();
}

#[test]
fn so_does_one_that_starts_then() {
    let mut depot = Depot::new(9);
    depot.world.crash(depot.tablet, Crash::Kill);
    depot.world.crash_for(depot.the_box, Crash::Kill, secs(3));
    depot.world.start(depot.tablet);
    depot.sync_at_the_box();
    depot.world.settle();
}

#[test]
fn a_join_at_a_site_adds_little_to_its_uplink_and_one_elsewhere_does_not_wait() {
    let mut depot = Depot::new(10);
    fill(&mut depot.world, depot.office, "order", 600, Some(1000));
    depot.sync_at_the_box();
    depot.world.crash(depot.tablet, Crash::Kill);
    depot.world.run_for(secs(100));
    let Depot { world, space, site, the_box, .. } = &mut depot;
    let elsewhere = world.add_site(Uplink::new(20.0, 5.0, ms(30)));
    for place in [*site, *site, *site, elsewhere] {
        let tablet = world.add_device(*space);
        let grant = world.grant(&[tablet], Some(Role::Writer));
        world.wait_saved(grant);
        world.move_to(tablet, Some(place));
        world.set_link(tablet, crate::link(100.0, 4));
        world.run_for(secs(2));
        let before = world.carried_down(place).bytes;
        world.select(tablet, &["order"]);
        let took = world.sync(tablet);
        let bytes = world.carried_down(place).bytes - before;
        assert_eq!(world.source_of(tablet) == Some(*the_box), place == *site);
        assert!(place == elsewhere || bytes < 20_000, "{bytes} bytes");
        assert!(took < ms(900), "{took:?}");
    }
}

#[test]
fn a_tablet_with_no_box_in_reach_is_as_quick_and_uses_as_few_bytes() {
    let (mut world, space, _) = cluster(Options::small(8));
    let (plain, site) = (world.create_space(), world.add_site(Uplink::new(20.0, 5.0, ms(30))));
    world.add_box(site, &[space]);
    let [with_box, without] = [space, plain].map(|space| {
        let (office, tablet) = (world.join(space, &["order"]), world.join(space, &["order"]));
        world.set_link(tablet, crate::link(20.0, 60));
        world.sync(tablet);
        world.crash(tablet, Crash::Kill);
        fill(&mut world, office, "order", 100, Some(1000));
        let before = world.wire_bytes(tablet);
        world.start(tablet);
        let took = world.sync(tablet);
        world.run_for(secs(60));
        (took, world.wire_bytes(tablet) - before)
    });
    assert!(with_box.0 <= without.0 + ms(10) && with_box.1 * 100 <= without.1 * 101, "{with_box:?} {without:?}");
}

#[test]
fn a_tablet_stays_in_step_at_the_box_of_an_idle_space_while_another_space_is_written() {
    let mut depot = Depot::new(31);
    let other = depot.world.create_space();
    let (writer, tablet) = (depot.world.join(other, &["order"]), depot.tablet);
    for _ in 0..30 {
        fill(&mut depot.world, writer, "order", 1, None);
        depot.world.run_for(secs(1));
        assert!(depot.world.is_in_step_at_a_box(tablet), "{:?}", depot.world.status(tablet).site);
    }
}
