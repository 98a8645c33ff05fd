//! Damage to a device's own records. One copy's costs nothing. Both copies' costs only what it hits, and is told.

use std::io::Read;

use instep_disk::SimDisk;
use instep_model::{ChangeId, Heads, Role, TreeId, codec::Reader};
use instep_replica::{Error, Event, Problem, SaveState, State, Target, verify};
use instep_sim::{Crash, secs};
use instep_wire::{Record, ToDevice, Verdict};
use serde_json::json;

use crate::{
    Depot,
    alone::{Alone, SPACE, note, open},
    damaged_batches::{commit_bodies, fixture, flip_both},
    ty,
};

fn edit(object: TreeId) -> (Target, Option<usize>) {
    (Target::Append { object, parents: None }, None)
}

fn orders(count: usize) -> Vec<(Target, Option<usize>)> {
    (0..count).map(|_| (Target::Create(ty("order")), None)).collect()
}

/// Plays a story once for each commit that it leaves on the crew's disk, and has `check` go on with that one lost.
fn with_each_commit_lost<T>(story: impl Fn(&mut Depot) -> T, mut check: impl FnMut(&mut Depot, T)) {
    for lost in 0.. {
        let mut depot = Depot::new(0);
        let told = story(&mut depot);
        depot.world.isolate(depot.crew);
        depot.world.run_for(secs(2));
        depot.world.crash(depot.crew, Crash::Kill);
        let (path, bodies) = commit_bodies(depot.world.disk(depot.crew));
        let Some(body) = bodies.get(lost) else { return assert!(lost > 3) };
        println!("commit {lost} is lost");
        depot.world.flip_both_copies(depot.crew.host, &path, *body);
        depot.world.start(depot.crew);
        check(&mut depot, told);
    }
}

impl Depot {
    fn office_has(&self, object: TreeId, change: ChangeId) -> bool {
        let history = self.world.replica(self.office).history(self.space, object, None, 1000);
        history.is_ok_and(|history| history.items.iter().any(|step| step.id == change))
    }

    fn catch_up(&mut self) {
        self.come_back();
        self.world.sync(self.crew);
        self.world.sync(self.office);
    }
}

#[test]
fn no_damaged_commit_takes_a_confirmed_write_even_right_after_a_power_cut() {
    let mut alone = Alone::new(0);
    for number in 0..5 {
        alone.write_patch(note(), json!(number)).unwrap();
        alone.run();
    }
    alone.disk.lose_unsynced();
    let (path, bodies) = commit_bodies(&alone.disk);
    for body in bodies {
        let disk = alone.disk.snapshot();
        disk.flip_byte(&path, body);
        assert_eq!(verify(disk.snapshot().shared()).unwrap().problem_count, 1);
        assert_eq!(Alone::on(disk).objects(), 5);
    }
}

#[test]
fn no_number_of_the_outbox_is_used_again_after_a_restart() {
    let (mut depot, mut numbers) = (Depot::new(0), Vec::new());
    for _ in 0..3 {
        depot.world.write_batch(depot.crew, orders(2)).unwrap();
        numbers.extend(depot.world.replica(depot.crew).unsaved(depot.space, None, 1).unwrap().next);
        depot.world.sync(depot.crew);
        depot.world.crash(depot.crew, Crash::PowerLoss);
        depot.world.start(depot.crew);
    }
    assert!(numbers.len() == 3 && numbers.is_sorted_by(|earlier, later| earlier + 1 < *later), "{numbers:?}");
}

#[test]
fn an_old_commit_that_is_lost_costs_no_later_write() {
    let story = |depot: &mut Depot| {
        let order = depot.world.write_batch(depot.crew, orders(3)).unwrap()[0].object;
        depot.world.sync(depot.crew);
        depot.world.isolate(depot.crew);
        depot.world.crash(depot.crew, Crash::Kill);
        depot.world.start(depot.crew);
        depot.world.write_batch(depot.crew, (0..10).map(|_| edit(order)).collect()).unwrap()
    };
    let mut hits = 0;
    with_each_commit_lost(story, |depot, written| {
        depot.catch_up();
        let saved = written.iter().filter(|it| depot.office_has(it.object, it.change)).count();
        let status = depot.world.status(depot.crew);
        assert!(saved % 10 == 0 && status.refused == 0, "{saved} are saved: {status:?}");
        assert_eq!(status.problem, Some(Problem::RecordsLost));
        hits += usize::from(saved == 0);
    });
    assert_eq!(hits, 1, "only its own commit can take the batch");
}

#[test]
fn a_lost_commit_brings_no_old_heads_back_until_a_sync_has_made_them_current() {
    let story = |depot: &mut Depot| {
        let order = depot.publish("order", 1, 10)[0];
        depot.world.sync(depot.crew);
        let closed = depot.world.edit(depot.office, order);
        for _ in 0..3 {
            depot.publish("order", 1, 10);
            depot.world.sync(depot.crew);
        }
        (order, Heads::one(closed))
    };
    with_each_commit_lost(story, |depot, (order, heads)| {
        for _ in 0..3 {
            let replica = depot.world.replica(depot.crew);
            let answers = (replica.entry(depot.space, order), depot.world.list(depot.crew));
            assert!(matches!(answers, (Err(Error::NotHeld(_)), Err(Error::NotHeld(_)))), "{answers:?}");
            depot.world.run_for(secs(2));
            depot.world.crash(depot.crew, Crash::PowerLoss);
            depot.world.start(depot.crew);
        }
        depot.catch_up();
        assert_eq!(depot.world.heads(depot.crew, order), heads);
    });
}

#[test]
fn no_lost_commit_has_a_discarded_write_saved() {
    let story = |depot: &mut Depot| {
        let (crew, space) = (depot.crew, depot.space);
        let mistake = depot.be_refused(|depot| depot.world.create(crew, "order"));
        depot.world.call(crew, |replica, _| replica.discard_refused(space, mistake.change)).unwrap();
        depot.set_role(Some(Role::Writer));
        mistake
    };
    with_each_commit_lost(story, |depot, mistake| {
        depot.world.run_for(secs(1));
        depot.catch_up();
        assert!(!depot.office_has(mistake.object, mistake.change));
        assert_eq!(depot.world.call(depot.crew, |replica, _| replica.store_mut().scan_meta(b"o", b"o").count()), 0);
    });
}

/// The write is in one run of `meta`. Its refusal and its discard are in later ones, in blocks that are lost in both copies.
/// Its record is still there, since another write keeps their file.
#[test]
fn no_lost_block_has_a_discarded_write_saved() {
    for is_met_while_open in [false, true] {
        let mut depot = Depot::new(0);
        let (crew, space) = (depot.crew, depot.space);
        depot.world.select(crew, &["order", "log", "photo"]);
        for ty in ["log", "photo"] {
            _ = depot.world.create(crew, ty);
        }
        // Narrowing writes the index out.
        let flush = |depot: &mut Depot, types| {
            depot.world.select(crew, types);
            depot.world.run_for(secs(2));
        };
        let [mistake, other] = depot.be_refused(|depot| {
            let written = [(); 2].map(|()| depot.world.create(crew, "order"));
            flush(depot, &["order", "log"]);
            written
        });
        depot.world.call(crew, |replica, _| replica.discard_refused(space, mistake.change)).unwrap();
        flush(&mut depot, &["order"]);
        depot.world.isolate(crew);
        depot.set_role(Some(Role::Writer));
        let restart = |depot: &mut Depot| {
            depot.world.crash(crew, Crash::Kill);
            depot.world.start(crew);
        };
        let files = depot.world.disk(crew).files().into_iter();
        let runs = Vec::from_iter(files.map(|(path, _)| path).filter(|path| path.contains("/meta-")));
        assert!(runs.len() > 2, "{runs:?}");
        for run in &runs {
            let bytes = depot.world.disk(crew).shared().read(run).unwrap().unwrap();
            let named_at = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(&mistake.change.0[8..]));
            for at in named_at {
                depot.world.flip_both_copies(crew.host, run, at as u64);
            }
        }
        if is_met_while_open {
            let stored = depot.world.call(crew, |replica, _| replica.store_mut().scan_meta(b"o", b"o").count());
            assert_eq!(stored, 1, "the damage brings the record back");
            depot.world.run_for(secs(5));
        }
        restart(&mut depot);
        depot.world.run_for(secs(5));
        restart(&mut depot);
        depot.catch_up();
        assert!(!depot.office_has(mistake.object, mistake.change), "the discarded write is saved");
        let refused = depot.world.replica(crew).refused(space, None, 9).unwrap().items;
        assert!(refused.len() == 2 && refused.iter().any(|it| it.id == other.change), "{refused:?}");
        assert!(refused.iter().any(|it| it.id == mistake.change && it.reason.contains("unknown")), "{refused:?}");
        depot.world.call(crew, |replica, now| replica.retry_refused(space, now)).unwrap();
        depot.catch_up();
        assert!(depot.office_has(mistake.object, mistake.change));
    }
}

#[test]
fn a_space_whose_joining_is_lost_keeps_its_writes_and_the_loss_is_told_until_a_repair() {
    let mut alone = Alone::new(0);
    alone.write_patch(note(), json!({})).unwrap();
    alone.run();
    let (path, bodies) = commit_bodies(&alone.disk);
    flip_both(&alone.disk, &path, bodies[0]);
    let mut alone = alone.lose_power();
    for _ in 0..2 {
        alone.run();
        alone.write_patch(note(), json!({})).unwrap();
        alone.run();
        alone = alone.lose_power();
    }
    assert_eq!((alone.objects(), alone.replica.status(SPACE, alone.now).unwrap().unsaved), (3, 3));
    let disk = alone.disk.snapshot();
    let problem = |disk: &SimDisk| Alone::on(disk.snapshot()).replica.status(SPACE, alone.now).unwrap().problem;
    assert_eq!(problem(&disk), Some(Problem::RecordsLost));
    assert_eq!([(); 2].map(|()| verify(disk.shared()).unwrap().problem_count), [1, 0]);
    assert_eq!(problem(&disk), None);
}

/// A record of the space that does not decode stands in for a disk that fails reads for a while.
#[test]
fn reads_fail_while_the_outbox_cannot_be_loaded() {
    let mut alone = Alone::new(0);
    let object = alone.write_patch(note(), json!({})).unwrap().object;
    let store = alone.replica.store_mut();
    let (name, sound) = store.scan_meta(b"s", b"s").next().unwrap().unwrap();
    store.put_meta(&name, &[0xff]).and_then(|()| store.commit_durably()).unwrap();
    let mut alone = alone.lose_power();
    let replica = &alone.replica;
    assert!(replica.object(SPACE, object).is_err() && replica.list(SPACE, &Default::default(), None, 9).is_err());
    assert!(replica.unsaved(SPACE, None, 9).is_err() && replica.refused(SPACE, None, 9).is_err());
    assert!(matches!(replica.status(SPACE, alone.now).unwrap().problem, Some(Problem::Storage(_))));
    let store = alone.replica.store_mut();
    store.put_meta(&name, &sound).and_then(|()| store.commit_durably()).unwrap();
    for _ in 0..10 {
        drop(alone.run());
    }
    assert_eq!(alone.objects(), 1);
}

#[test]
fn content_that_damage_drops_is_told_of_as_a_change() {
    for is_repaired_apart in [false, true] {
        let mut alone = Alone::new(0);
        let written = alone.write_patch(note(), json!({})).unwrap();
        // Once the index shows the note, it moves from the outbox to the held content.
        let store = alone.replica.store_mut();
        let (_, record) = store.scan_meta(b"o", b"o").next().unwrap().unwrap();
        let root = Record::decode(&mut Reader::new(&record), SPACE).unwrap().root(SPACE).unwrap();
        store.insert(&root, Heads::one(written.change)).and_then(|_| store.commit_durably()).unwrap();
        let mut alone = alone.lose_power();
        alone.run();
        // Narrowing writes the index out, and so drops the commit log's copy of the content.
        alone.list_stranger("photo");
        alone.select(&["note"]);
        let mut cursor = alone.replica.first_changed_cursor(SPACE, alone.now).unwrap();
        let mut changed = |alone: &Alone| {
            Vec::from_iter((0..9).flat_map(|_| alone.replica.changed(SPACE, &mut cursor, 9).unwrap()).map(|it| it.id))
        };
        changed(&alone);
        for _ in 0..3 {
            drop(alone.run());
        }
        let disk = alone.disk.snapshot();
        let (path, len) = disk.files().into_iter().find(|(path, _)| path.contains("/content/")).unwrap();
        disk.flip_byte(&path, len - 1);
        is_repaired_apart.then(|| verify(disk.shared()).unwrap());
        let mut alone = Alone::on(disk);
        drop(alone.replica.object(SPACE, written.object));
        let (events, objects) = (alone.run(), vec![written.object]);
        assert_eq!(alone.replica.entry(SPACE, written.object).unwrap().state, State::Pending);
        assert_eq!(changed(&alone), objects);
        assert!(is_repaired_apart || events.contains(&Event::Changed { space: SPACE, ty: ty("note"), objects }));
    }
}

#[test]
fn an_unreadable_payload_is_fetched_again_if_it_was_saved_and_otherwise_refused_but_kept() {
    let spoil = |depot: &Depot, object: TreeId| {
        let disk = depot.world.disk(depot.crew);
        let (path, _) = disk.files().into_iter().find(|(path, _)| path.contains(&object.to_string())).unwrap();
        disk.fail_reads(&path, 4096..8192);
    };
    for failing_s in [3, 60] {
        let mut depot = Depot::new(0);
        let (crew, space, saved) = (depot.crew, depot.space, depot.publish("order", 1, 100_000)[0]);
        depot.world.sync(crew);
        depot.world.isolate(crew);
        let unsaved = depot.world.try_create(crew, "order", Some(100_000)).unwrap();
        depot.world.run_for(secs(1));
        depot.world.note_corruption(crew.host);
        for object in [saved, unsaved.object] {
            spoil(&depot, object);
        }
        let read = |depot: &Depot| {
            let change = depot.world.heads(crew, saved)[0];
            Ok::<_, Error>(depot.world.replica(crew).payload(space, saved, change)?.read_to_end(&mut Vec::new())?)
        };
        assert!(read(&depot).is_err());
        depot.come_back();
        depot.world.run_for(secs(failing_s));
        assert_eq!((read(&depot).unwrap(), depot.world.status(crew).refused), (100_000, failing_s / 60));
        depot.world.disk(crew).end_read_faults();
        depot.world.call(crew, |replica, now| replica.retry_refused(space, now)).unwrap();
        depot.catch_up();
        assert!(depot.office_has(unsaved.object, unsaved.change));
    }
}

/// The crew never hears that its batch was saved. A restore takes it, and the office brings back only the order.
#[test]
fn a_part_of_a_batch_that_is_back_after_a_restore_proves_nothing_of_the_rest() {
    for has_child in [false, true] {
        let mut depot = Depot::new(0);
        let (crew, office, space) = (depot.crew, depot.office, depot.space);
        depot.world.select(crew, &["order", "log"]);
        let log = depot.world.create(crew, "log").object;
        depot.world.settle();
        let backup = depot.world.back_up_cluster();
        let batch = depot.world.write_batch(crew, vec![(Target::Create(ty("order")), None), edit(log)]).unwrap();
        depot.world.wait_saved(batch[0].change);
        depot.world.isolate(crew);
        depot.world.crash(crew, Crash::Kill);
        depot.world.start(crew);
        assert_eq!(depot.world.status(crew).unsaved, 2);
        has_child.then(|| depot.world.edit(crew, batch[0].object));
        depot.world.sync(office);
        depot.world.restore_cluster(&backup);
        depot.world.sync(office);
        if !has_child {
            depot.set_role(Some(Role::Reader));
        }

        // The nodes put off the batch, while they show the order and save its edit.
        let ids = [batch[0].change, batch[1].change];
        depot.world.intercept(crew, move |message| {
            if let ToDevice::Verdicts { verdicts, .. } = message {
                for (_, it) in verdicts.iter_mut().filter(|(id, _)| ids.contains(id)) {
                    *it = Verdict::Crowded;
                }
            }
        });
        depot.come_back();
        depot.world.run_for(secs(10));
        assert_eq!(depot.world.replica(crew).save_state(space, ids[1]).unwrap(), SaveState::Unsaved);
        depot.world.end_faults();
        depot.catch_up();
        let state = depot.world.replica(crew).save_state(space, ids[1]).unwrap();
        assert_eq!([depot.world.heads(office, log).has(&ids[1]), state == SaveState::Saved], [has_child; 2]);
    }
}

/// Each release's own program has left these: three refused writes, and six unsaved ones, of which one is a photo.
#[test]
fn real_folders_of_earlier_releases_open_whole_wherever_the_upgrade_is_cut_short_and_gain_their_spares() {
    let assert_whole = |disk: &SimDisk| {
        let replica = open(disk).unwrap();
        let space = replica.spaces()[0];
        let unsaved = replica.unsaved(space, None, 99).unwrap().items.into_iter().map(|it| (it.object, it.id));
        let refused = replica.refused(space, None, 99).unwrap().items.into_iter().map(|it| (it.object, it.id));
        let status = replica.status(space, Default::default()).unwrap();
        assert_eq!((status.unsaved, status.refused, status.counts.present, status.problem), (6, 3, 7, None));
        for (object, change) in unsaved.chain(refused) {
            assert!(replica.payload(space, object, change).unwrap().read_to_end(&mut Vec::new()).unwrap() > 0);
        }
    };
    for release in ["0.5.0", "0.6.0", "0.7.0", "0.8.0"] {
        for writes in 0.. {
            let disk = fixture(release, writes);
            disk.crash_after(writes);
            if let Ok(replica) = open(&disk) {
                Alone { disk: disk.clone(), replica, now: Default::default() }.run();
            }
            let was_cut_short = disk.has_crashed();
            if writes % 2 == 0 {
                disk.power_loss()
            } else {
                disk.kill()
            }
            assert_eq!(verify(disk.snapshot().shared()).unwrap().problems, [""; 0]);
            println!("{release}, cut short after {writes} writes");
            assert_whole(&disk.snapshot());
            if !was_cut_short {
                assert!(writes > 20);
                let originals = ["format", "index-1/checkpoint", "index-1/commits/0000000000", "index-1/meta-1-1"];
                for name in &originals {
                    disk.shared().remove(&format!("store/{name}")).unwrap();
                }
                assert_whole(&disk);
                break;
            }
        }
    }
}

/// Verdicts are stored in slices, so a crash or a failed commit can leave just some of a batch's.
#[test]
fn a_batch_of_which_only_the_last_verdict_is_stored_is_saved_whole() {
    let mut depot = Depot::new(0);
    let (crew, space) = (depot.crew, depot.space);
    let steps = [Target::Create(ty("order")), Target::After(0), Target::After(1)].map(|target| (target, None));
    let last = depot.world.write_batch(crew, steps.into()).unwrap()[2].change;
    depot.world.wait_saved(last);
    depot.world.isolate(crew);
    assert_eq!(depot.world.status(crew).unsaved, 3);
    depot.world.call(crew, |replica, _| {
        let store = replica.store_mut();
        let (mut key, _) = store.scan_meta(b"o", b"o").last().unwrap().unwrap();
        key[0] = b'v';
        store.put_meta(&key, &instep_wire::encode(&last)).and_then(|()| store.commit_durably()).unwrap();
    });
    depot.world.crash(crew, Crash::Kill);
    depot.world.start(crew);
    depot.come_back();
    depot.world.run_for(secs(10));
    assert_eq!(depot.world.replica(crew).unsaved(space, None, 9).unwrap().items, []);
    assert!(depot.world.status(crew).in_step);
}

#[test]
fn a_device_that_has_lost_all_its_stubs_knows_that_it_has_synced_and_repeats_no_keyed_write() {
    let Depot { mut world, crew, space, .. } = Depot::new(0);
    let create = |world: &mut instep_sim::World| {
        world.call(crew, |replica, now| {
            let content = replica.stager().patch("{}".into()).unwrap();
            let edit = instep_replica::Edit { target: Target::Create(ty("order")), content };
            crate::create_keyed(replica, space, edit, now).map(|written| written.object)
        })
    };
    // The simulator's writes have no keys, so this one is given its record.
    let written = world.create(crew, "order");
    world.call(crew, |replica, _| {
        let payload = instep_model::Payload::Inline("{}".into()).hash();
        let record = instep_wire::encode(&(written.object, written.change, true, payload));
        replica.store_mut().put_meta(&[b"i", &space.0[..], b"order\0form 7"].concat(), &record).unwrap();
        replica.store_mut().commit_durably().unwrap();
    });
    world.sync(crew);
    world.run_for(secs(2));
    world.isolate(crew);
    world.call(crew, |replica, _| {
        replica.store_mut().flush_next();
        replica.store_mut().commit_durably().unwrap();
    });
    world.run_for(secs(2));
    world.crash(crew, Crash::Kill);
    let disk = world.disk(crew).clone();
    let runs = disk.files().into_iter().filter(|(path, _)| path.contains("/stubs-"));
    for (path, _) in runs {
        disk.shared().remove(&path).unwrap();
    }
    world.start(crew);
    world.run_for(secs(5));
    let repeated = create(&mut world);
    assert!(matches!(repeated, Err(Error::NotHeld(_))), "{repeated:?}");
    assert!(world.status(crew).name.is_some());
    world.heal();
    world.sync(crew);
    assert_eq!(create(&mut world).unwrap(), written.object);
}

#[test]
fn a_folder_that_has_lost_all_its_stubs_and_has_no_name_stored_does_not_pass_for_one_that_has_never_synced() {
    let mut alone = Alone::new(0);
    let status = |alone: &Alone| alone.replica.status(SPACE, alone.now).unwrap();
    alone.write_patch(note(), json!({})).unwrap();
    assert!(status(&alone).only_own_writes);
    alone.list_stranger("note");
    alone.replica.store_mut().flush_next();
    alone.replica.store_mut().commit_durably().unwrap();
    alone.run();
    let runs = alone.disk.files().into_iter().filter(|(path, _)| path.contains("/stubs-"));
    for (path, _) in runs {
        alone.disk.shared().remove(&path).unwrap();
    }
    alone.disk.kill();
    drop(alone.replica);
    let mut alone = Alone::on(alone.disk);
    for _ in 0..9 {
        drop(alone.run());
    }
    let status = status(&alone);
    assert_eq!((status.name, status.counts.present + status.counts.pending), (None, 1), "nothing else shows the loss");
    assert!(!status.only_own_writes);
}

#[test]
fn a_device_that_cannot_open_its_unsaved_payload_names_that_and_not_the_cluster() {
    let mut depot = Depot::new(0);
    let crew = depot.crew;
    depot.world.isolate(crew);
    let photo = depot.world.try_create(crew, "order", Some(100_000)).unwrap().object;
    depot.world.run_for(secs(1));
    depot.world.note_corruption(crew.host);
    let disk = depot.world.disk(crew);
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.contains(&photo.to_string())).unwrap();
    disk.ruin_inode(&path);
    depot.come_back();
    depot.world.run_for(secs(15));
    let problem = depot.world.status(crew).problem;
    assert!(matches!(problem, Some(instep_replica::Problem::PayloadUnreadable(it, _)) if it == photo), "{problem:?}");
}
