//! What a box does for its site while it moves on, restarts, or has more tablets than its radios can take at once.

use std::time::Duration;

use instep_model::{Role, SpaceId, TreeId};
use instep_sim::{Crash, DiskSpeed, Host, Options, SharedLink, Site, Tablet, Uplink, World, ms, secs};

use crate::{cluster, fill, link};

struct Depot {
    world: World,
    space: SpaceId,
    site: Site,
    the_box: Host,
    office: Tablet,
}

impl Depot {
    /// The box holds sign-offs and orders. A round of a thousand changes counts as long.
    fn new(seed: u64) -> Self {
        let mut options = Options { check_each_step: false, ..Options::large(seed) };
        options.site.feed.long_round_changes = 1000;
        Self::with(options)
    }

    fn with(options: Options) -> Self {
        let (mut world, space, _) = cluster(options);
        let site = world.add_site(Uplink::new(20.0, 5.0, ms(30)));
        let the_box = world.add_box(site, &[space]);
        world.keep_on_box(the_box, space, &["signoff", "order"]);
        let office = world.join(space, &["order", "log"]);
        Self { world, space, site, the_box, office }
    }

    /// Tablets that select sign-offs and orders, have been in step at the box, and are now switched off.
    fn absentees(&mut self, count: usize) -> Vec<Tablet> {
        let tablets = Vec::from_iter((0..count).map(|_| self.world.join(self.space, &["signoff", "order"])));
        for &tablet in &tablets {
            self.world.move_to(tablet, Some(self.site));
            self.world.call(tablet, |replica, now| replica.wake(now));
        }
        self.world
            .wait_until("all are in step", secs(60), |world| tablets.iter().all(|it| world.is_in_step_at_a_box(*it)));
        for &tablet in &tablets {
            self.world.sync(tablet);
            self.world.crash(tablet, Crash::Kill);
        }
        tablets
    }

    fn edit(&mut self, objects: &[TreeId]) {
        for object in objects {
            self.world.edit(self.office, *object);
        }
    }

    /// Waits until the box has all that the office has written.
    fn await_box(&mut self) {
        self.world.sync(self.office);
        self.world.run_for(secs(2));
    }

    /// Has a tablet return, and does something after each tenth of a second. Fails if it turns to a node.
    fn bring_back(&mut self, tablet: Tablet, mut meanwhile: impl FnMut(&mut Self, usize)) {
        self.world.start(tablet);
        let token = self.world.start_sync(tablet).unwrap();
        for step in 0..600 {
            self.world.run_for(ms(100));
            let site = self.world.status(tablet).site;
            assert!(self.world.source_of(tablet) == Some(self.the_box), "after {step} steps: {site:?}");
            if self.world.has_synced(tablet, token) {
                return assert!(step > 20, "the return was too quick to show anything");
            }
            meanwhile(self, step);
        }
        panic!("the tablet is not in step");
    }
}

#[test]
fn a_long_return_comes_to_a_signed_cut_while_its_trees_move_on_and_its_link_changes() {
    for has_restarted in [false, true] {
        let mut depot = Depot::new(1);
        let logs = fill(&mut depot.world, depot.office, "log", 6000, None);
        let tablet = depot.absentees(1)[0];
        depot.edit(&logs);
        depot.await_box();
        if has_restarted {
            depot.world.crash(depot.the_box, Crash::PowerLoss);
            depot.world.start(depot.the_box);
        }
        depot.world.set_link(tablet, link(0.5, 4));
        depot.bring_back(tablet, |depot, step| {
            depot.edit(&logs[step * 7..][..7]);
            depot.world.set_link(tablet, link([0.5, 0.1][step / 15 % 2], 4));
        });
        depot.world.set_link(tablet, link(100.0, 4));
        depot.world.settle();
    }
}

#[test]
fn an_erasure_in_the_middle_of_a_return_does_not_make_the_box_seem_false() {
    let mut depot = Depot::new(2);
    let tablet = depot.absentees(1)[0];
    let orders = fill(&mut depot.world, depot.office, "order", 1500, Some(300));
    depot.await_box();
    depot.world.set_link(tablet, link(1.0, 4));
    depot.bring_back(tablet, |depot, step| {
        if step == 5 {
            depot.world.erase(orders[1499]);
        }
    });
    depot.world.settle();
}

#[test]
fn a_box_with_thirty_spaces_fetches_only_what_it_has_missed_after_a_restart() {
    let mut depot = Depot::new(3);
    let (the_box, office) = (depot.the_box, depot.office);
    let logs = fill(&mut depot.world, office, "log", 3000, None);
    let tablet = depot.absentees(1)[0];
    depot.world.start(tablet);
    let mut streams = vec![tablet];
    for _ in 1..30 {
        let (space, world) = (depot.world.create_space(), &mut depot.world);
        let (writer, reader) = (Tablet { space, ..office }, Tablet { space, ..tablet });
        for edit in [world.admit_box(the_box, space), world.grant(&[writer, reader], Some(Role::Writer))] {
            world.wait_saved(edit);
        }
        for device in [writer, reader] {
            world.select(device, &["order"]);
        }
        fill(world, writer, "order", 20, None);
        streams.push(reader);
    }
    let are_in_step = |world: &mut World| streams.iter().all(|it| world.is_in_step_at_a_box(*it));
    depot.world.wait_until("the tablet is in step in all spaces", secs(30), are_in_step);

    let before = depot.world.carried_down(depot.site).bytes;
    depot.world.crash(the_box, Crash::Kill);
    depot.edit(&logs[..100]);
    depot.world.run_for(secs(3));
    depot.world.start(the_box);
    depot.world.wait_until("it is in step again", secs(3), |world| {
        are_in_step(world) && world.heads(tablet, logs[99]) == world.heads(office, logs[99])
    });
    let fetched = depot.world.carried_down(depot.site).bytes - before;
    assert!(fetched < 100 * 40 + 30 * 2000, "{fetched}");
    depot.world.settle();
}

#[test]
fn an_honest_box_adds_up_while_tablets_join_and_widen_it_between_its_cuts() {
    for seed in 0..4 {
        let mut options = Options { check_each_step: false, ..Options::large(seed) };
        options.site.slice_items = 16;
        let mut depot = Depot::with(options);
        let mut objects = fill(&mut depot.world, depot.office, "log", 400, None);
        objects.extend(fill(&mut depot.world, depot.office, "order", 400, None));
        depot.await_box();
        let fsync = ms([1, 20, 150, 400][seed as usize % 4]);
        depot.world.set_disk_speed(depot.the_box, Some(DiskSpeed { bytes_per_second: 100_000_000, fsync }));
        let mut tablets = Vec::new();
        for step in 0..200 {
            if step % 8 == seed as usize / 4 % 8 && tablets.len() < 12 {
                let types: &[&str] =
                    [&["order"][..], &["order", "log"], &[], &["log"]][(tablets.len() + seed as usize / 32) % 4];
                let tablet = depot.world.add_device(depot.space);
                let grant = depot.world.grant(&[tablet], Some(Role::Writer));
                depot.world.wait_saved(grant);
                depot.world.move_to(tablet, Some(depot.site));
                depot.world.select(tablet, types);
                tablets.push(tablet);
            }
            depot.edit(&objects[step * 67 % 780..][..step % 5 * (step % 3)]);
            if step % 4 == 0 {
                objects.push(depot.world.create(depot.office, ["order", "log"][step / 4 % 2]).object);
            }
            depot.world.run_for(ms(100));
            for tablet in &tablets {
                let obstacle = depot.world.status(*tablet).site.and_then(|site| site.obstacle).unwrap_or_default();
                assert!(
                    !obstacle.contains("digest") && !obstacle.contains("step"),
                    "seed {seed}, {tablet:?}: {obstacle}"
                );
            }
        }
        depot.world.set_disk_speed(depot.the_box, None);
        depot.world.wait_until("all are at the box", secs(60), |world| {
            tablets.iter().all(|it| world.is_in_step_at_a_box(*it))
        });
        depot.world.settle();
    }
}

#[test]
fn a_return_that_began_at_an_old_cut_gets_its_first_type_as_soon_as_the_box_has_caught_up() {
    let mut depot = Depot::new(5);
    let logs = fill(&mut depot.world, depot.office, "log", 12_000, None);
    let order = fill(&mut depot.world, depot.office, "order", 1, None)[0];
    let tablet = depot.absentees(1)[0];
    depot.edit(&logs);
    depot.await_box();
    depot.world.set_uplink_cut(depot.site, true);
    depot.edit(&[order]);
    depot.world.run_for(secs(6));
    depot.world.set_link(tablet, link(0.15, 4));
    depot.bring_back(tablet, |Depot { world, site, office, .. }, step| {
        if step == 10 {
            world.set_uplink_cut(*site, false);
        }
        assert!(step < 100 || world.heads(tablet, order) == world.heads(*office, order));
    });
}

#[test]
fn a_return_in_the_first_second_after_a_restart_does_not_keep_its_old_goal() {
    let mut depot = Depot::new(5);
    depot.world.keep_on_box(depot.the_box, depot.space, &["signoff", "order", "note"]);
    depot.world.select(depot.office, &["order", "log", "note"]);
    let logs = fill(&mut depot.world, depot.office, "log", 12_000, None);
    let order = fill(&mut depot.world, depot.office, "order", 1, None)[0];
    let tablet = depot.absentees(1)[0];
    // A box that has just started judges the length of a return by its log.
    fill(&mut depot.world, depot.office, "note", 300, Some(2000));
    depot.edit(&logs);
    depot.await_box();
    depot.world.crash(depot.the_box, Crash::Kill);
    depot.edit(&[order]);
    depot.world.sync(depot.office);
    let far = SharedLink::new(20.0, ms(300), ms(30));
    depot.world.set_uplink(depot.site, Uplink { down: far, up: far });
    depot.world.set_link(tablet, link(0.15, 4));
    depot.world.start(depot.the_box);
    depot.bring_back(tablet, |Depot { world, office, .. }, step| {
        assert!(step < 100 || world.heads(tablet, order) == world.heads(*office, order));
    });
}

#[test]
fn a_filled_type_is_whole_for_a_join_that_follows_a_return() {
    let mut options = Options { check_each_step: false, ..Options::large(6) };
    options.site.slice_items = 16;
    let mut depot = Depot::with(options);
    fill(&mut depot.world, depot.office, "log", 600, None);
    depot.await_box();
    // Its cursor lies among the attached histories, and the search for its changes begins within one of their records.
    let returning = depot.world.join(depot.space, &["log"]);
    depot.world.set_disk_speed(depot.the_box, Some(DiskSpeed { bytes_per_second: 100_000_000, fsync: ms(60) }));
    depot.world.keep_on_box(depot.the_box, depot.space, &["order", "log"]);
    depot.world.run_for(secs(3));
    fill(&mut depot.world, depot.office, "log", 1, None);
    depot.world.sync(returning);
    depot.world.isolate(returning);
    let (the_box, space) = (depot.the_box, depot.space);
    let is_carried = |world: &mut World| world.box_status(the_box, space).is_some_and(|it| it.served == it.wanted);
    assert!(!is_carried(&mut depot.world));
    depot.world.wait_until("the box carries logs", secs(60), is_carried);
    depot.world.reconnect(returning);
    let joining = depot.world.add_device(depot.space);
    let grant = depot.world.grant(&[joining], Some(Role::Writer));
    depot.world.wait_saved(grant);
    depot.world.set_link(joining, link(1.0, 4));
    for tablet in [returning, joining] {
        depot.world.move_to(tablet, Some(depot.site));
        depot.world.select(tablet, &["log"]);
        depot.world.call(tablet, |replica, now| replica.wake(now));
        depot.world.wait_until("it is in step at the box", secs(8), |world| world.is_in_step_at_a_box(tablet));
    }
    depot.world.settle();
}

/// Has the tablets return so far `apart`, and gives how long each took.
fn times_to_step(world: &mut World, tablets: &[Tablet], apart: Duration) -> Vec<Duration> {
    let (began, mut syncs, mut times) = (world.now(), Vec::new(), vec![None; tablets.len()]);
    while times.contains(&None) {
        while let Some(&tablet) = tablets.get(syncs.len()).filter(|_| world.now() >= began + apart * syncs.len() as u32)
        {
            world.start(tablet);
            syncs.push((tablet, world.start_sync(tablet).unwrap(), world.now()));
        }
        world.run_for(ms(100));
        for (time, (tablet, token, at)) in times.iter_mut().zip(&syncs) {
            *time = time.or(world.has_synced(*tablet, *token).then(|| world.now() - *at));
        }
        assert!(world.now() < began + secs(300), "{times:?}");
    }
    times.into_iter().flatten().collect()
}

#[test]
fn on_a_crowded_radio_the_earliest_returns_go_first_and_the_radio_stays_busy() {
    let mut depot = Depot::new(4);
    let (tablets, radio) = (depot.absentees(7), depot.world.add_radio(8.0));
    fill(&mut depot.world, depot.office, "order", 1500, Some(2400));
    depot.await_box();
    for tablet in &tablets {
        depot.world.use_radio(*tablet, radio);
    }
    let crowd = times_to_step(&mut depot.world, &tablets[1..], ms(500));
    let alone = times_to_step(&mut depot.world, &tablets[..1], ms(0))[0];
    // With equal shares, the first would take five times as long as alone.
    assert!(crowd[0] < alone * 7 / 2, "{alone:?} alone, {crowd:?} in the crowd");
    assert!(crowd.iter().all(|time| *time < alone * 13 / 2), "{alone:?} alone, {crowd:?} in the crowd");
}

#[test]
fn a_return_that_the_box_holds_back_for_long_stays_there() {
    let mut depot = Depot::new(8);
    let (tablets, radio) = (depot.absentees(24), depot.world.add_radio(8.0));
    fill(&mut depot.world, depot.office, "order", 1500, Some(700));
    depot.await_box();
    for tablet in &tablets {
        depot.world.use_radio(*tablet, radio);
    }
    let before = depot.world.carried_down(depot.site).bytes;
    let times = times_to_step(&mut depot.world, &tablets, ms(100));
    assert!(times.iter().any(|time| *time > secs(25)), "nobody has had to wait: {times:?}");
    let fetched = depot.world.carried_down(depot.site).bytes - before;
    assert!(fetched < 1500 * 700, "the uplink has carried {fetched} bytes, and the returns took {times:?}");
}

#[test]
fn returns_keep_their_order_through_a_restart_of_the_box() {
    let mut depot = Depot::new(7);
    let (tablets, radio) = (depot.absentees(6), depot.world.add_radio(8.0));
    let Depot { world, office, the_box, .. } = &mut depot;
    world.select(*office, &["signoff", "order"]);
    fill(world, *office, "signoff", 1, None);
    fill(world, *office, "order", 1500, Some(3000));
    world.run_for(secs(60));
    for tablet in &tablets {
        world.use_radio(*tablet, radio);
    }
    let mut syncs = Vec::new();
    for &tablet in &tablets {
        fill(world, *office, "signoff", 1, None);
        world.start(tablet);
        syncs.push((tablet, world.start_sync(tablet).unwrap()));
        world.run_for(secs(1));
    }
    fill(world, *office, "signoff", 1, None);
    world.run_for(secs(1));
    world.crash(*the_box, Crash::Kill);
    // The last to have come are the first to be back.
    tablets[..3].iter().for_each(|tablet| world.set_paused(tablet.host, true));
    world.start(*the_box);
    world.run_for(secs(1));
    tablets[..3].iter().for_each(|tablet| world.set_paused(tablet.host, false));
    let has_synced = |world: &mut World, (tablet, token): &(Tablet, _)| world.has_synced(*tablet, *token);
    world.wait_until("one is in step", secs(60), |world| syncs.iter().any(|it| has_synced(world, it)));
    assert!(!syncs[3..].iter().any(|it| has_synced(world, it)), "a late comer is first");
    world.wait_until("all are in step", secs(60), |world| syncs.iter().all(|it| has_synced(world, it)));
    assert!(tablets.iter().all(|tablet| world.source_of(*tablet) == Some(*the_box)));
}
