//! A write owns its large payloads from their filing to its outcome, whatever other calls overlap it. None of those fsyncs.

use std::{collections::BTreeSet, io::Read};

use instep_disk::Job;
use instep_model::{Selection, TreeId};
use instep_replica::{Edit, Error, Output, Replica, Target, Written};
use serde_json::json;

use crate::{
    alone::{Alone, SPACE, after, config, note},
    ty,
};

static PIXELS: [u8; 50_000] = [5; 50_000];

impl Alone {
    /// Does all for a photo that the driver does before it takes the lock.
    fn file(&self, target: Target) -> Vec<Edit> {
        let (stager, mut edits) = (self.replica.stager(), vec![Edit { target, ..self.photo(&PIXELS) }]);
        stager.sign(SPACE, &mut edits, 1).unwrap();
        stager.file_drafts(SPACE, &mut edits, |_| Ok::<_, Error>(ty("photo"))).unwrap();
        edits
    }

    /// Runs jobs until one is to remove payloads, and gives that.
    fn until_removal(&mut self) -> Job {
        for _ in 0..100 {
            self.replica.tick(self.now);
            while let Some(output) = self.replica.poll(self.now) {
                match output {
                    Output::Job(job) if job.label() == "remove payloads" => return job,
                    Output::Job(job) => job.run(),
                    _ => {}
                }
            }
        }
        panic!("nothing is removed");
    }

    fn assert_has(&self, written: &Written) {
        let mut bytes = Vec::new();
        self.replica.payload(SPACE, written.object, written.change).unwrap().read_to_end(&mut bytes).unwrap();
        assert!(bytes == PIXELS);
    }

    fn small_photo(&mut self) -> TreeId {
        self.write(vec![self.photo(b"small")]).unwrap()[0].object
    }
}

#[test]
fn narrowing_and_widening_during_a_write_take_none_of_its_payloads() {
    for is_edit in [false, true] {
        let mut alone = Alone::new(0);
        let old = alone.small_photo();
        let edits = alone.file(if is_edit { after(old, &[]) } else { Target::Create(ty("photo")) });
        alone.replica.select(SPACE, Selection::from_iter([ty("note")]), alone.now).unwrap();
        alone.until_removal().run();
        alone.select(&["note", "photo"]);
        let written = alone.write(edits).unwrap().remove(0);
        alone.run();
        alone.assert_has(&written);
        alone.lose_power().assert_has(&written);
    }
}

#[test]
fn leaving_and_joining_take_no_payload_of_a_write_however_late_the_removal_runs() {
    // The write files its payload before the leave or after the join, and commits before the removal or after it.
    for (files_first, commits_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut alone = Alone::new(1);
        let file = |alone: &Alone| alone.file(Target::Create(ty("photo")));
        let early = files_first.then(|| file(&alone));
        alone.replica.leave(SPACE, alone.now).unwrap();
        let mut removal = Some(alone.until_removal());
        alone.select(&["photo"]);
        let edits = early.unwrap_or_else(|| file(&alone));
        removal.take_if(|_| !commits_first).into_iter().for_each(Job::run);
        let written = alone.write(edits).unwrap().remove(0);
        removal.into_iter().for_each(Job::run);
        alone.run();
        alone.assert_has(&written);
        alone.lose_power().assert_has(&written);
    }
}

#[test]
fn a_failed_edit_frees_its_payload_unless_another_change_has_the_same() {
    let mut alone = Alone::new(2);
    let old = alone.small_photo();
    drop(alone.file(after(old, &[])));
    for _ in 0..2 {
        drop(alone.run());
    }
    assert_eq!(alone.payload_files(), 0);

    let (failed, kept) = (alone.file(after(old, &[])), alone.file(after(old, &[])));
    drop(failed);
    for _ in 0..2 {
        drop(alone.run());
    }
    let written = alone.write(kept).unwrap().remove(0);
    drop(alone.file(after(old, &[])));
    for _ in 0..2 {
        drop(alone.run());
    }
    alone.assert_has(&written);
}

#[test]
fn a_draft_from_an_earlier_opening_never_takes_the_place_of_a_new_one() {
    let Alone { disk, replica, .. } = Alone::new(3);
    let open = |replica, seed| {
        drop::<Replica>(replica);
        let replica = Replica::open(disk.shared(), config(), seed, Default::default()).unwrap();
        Alone { disk: disk.clone(), replica, now: Default::default() }
    };
    let earlier = open(replica, 1);
    let stager = earlier.replica.stager();
    let mut alone = open(earlier.replica, 2);
    let edit = alone.photo(&PIXELS);
    drop(stager.bytes(vec![6; 60_000].into()).unwrap());
    let written = alone.write(vec![edit]).unwrap().remove(0);
    alone.assert_has(&written);
}

#[test]
fn no_call_waits_for_an_fsync() {
    let mut alone = Alone::new(4);
    let old = alone.small_photo();
    let edits = alone.file(after(old, &[]));
    let (syncs, now) = (alone.disk.syncs(), alone.now);
    alone.write(edits).unwrap();
    alone.replica.pin(SPACE, old, true, now).unwrap();
    alone.replica.select(SPACE, Selection::from_iter([ty("note")]), now).unwrap();
    alone.replica.pin(SPACE, old, false, now).unwrap();
    let other = instep_model::SpaceId([8; 32]);
    alone.replica.select(other, Selection::All, now).unwrap();
    alone.replica.leave(other, now).unwrap();
    assert_eq!(alone.disk.syncs(), syncs);
}

#[test]
fn two_batches_with_the_same_edits_in_a_millisecond_share_no_change() {
    let mut alone = Alone::new(5);
    let first = alone.write_patch(note(), json!({})).unwrap();
    let [once, again] = [(); 2].map(|()| {
        let steps = [after(first.object, &[first.change]), Target::After(0)];
        alone.write(steps.map(|target| alone.patch(target, json!(1))).into()).unwrap()
    });
    let changes = BTreeSet::from_iter(once.iter().chain(&again).map(|written| written.change));
    assert_eq!((changes.len(), alone.replica.status(SPACE, alone.now).unwrap().unsaved), (4, 5));
}

#[test]
fn the_payloads_of_a_write_that_a_kill_cuts_off_go_at_the_next_opening() {
    let mut alone = Alone::new(6);
    let old = alone.small_photo();
    let cut_off = [after(old, &[]), Target::Create(ty("photo"))].map(|target| alone.file(target));
    let written = alone.write(alone.file(after(old, &[]))).unwrap().remove(0);
    std::mem::forget(cut_off);
    alone.disk.kill();
    drop(alone.replica);
    let alone = Alone::on(alone.disk);
    alone.assert_has(&written);
    assert_eq!(alone.payload_files(), 1);
}

#[test]
fn the_payloads_of_a_write_that_a_power_cut_cuts_off_go_at_the_next_opening() {
    let alone = Alone::new(6);
    std::mem::forget(alone.file(Target::Create(ty("photo"))));
    alone.disk.lose_unsynced();
    drop(alone.replica);
    assert_eq!(Alone::on(alone.disk).payload_files(), 0, "a payload is left");
}

#[test]
fn a_crash_at_any_point_after_a_commit_leaves_no_payload_without_its_change() {
    for (seed, fails_fsync) in (0..40).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut alone = Alone::new(seed);
        alone.write(alone.file(Target::Create(ty("photo")))).unwrap();
        alone.disk.fail_syncs(fails_fsync.into());
        alone.disk.crash_after(if fails_fsync { seed } else { 0 });
        for _ in 0..3 {
            drop(alone.run());
        }
        // Dropping it would tidy up, as no crash does.
        std::mem::forget(alone.replica);
        if fails_fsync {
            alone.disk.kill()
        } else {
            alone.disk.power_loss()
        }
        let mut alone = Alone::on(alone.disk);
        alone.run();
        assert_eq!(alone.payload_files(), alone.objects(), "seed {seed}, a failed fsync: {fails_fsync}");
    }
}

#[test]
fn narrowing_frees_an_objects_other_payloads_beside_an_unsaved_one() {
    let mut depot = crate::Depot::new(7);
    let (order, crew) = (depot.publish("order", 1, 300_000)[0], depot.crew);
    depot.world.sync(crew);
    depot.world.isolate(crew);
    depot.world.write_batch(crew, vec![(after(order, &[]), Some(50_000))]).unwrap();
    depot.world.select(crew, &[]);
    depot.world.run_for(instep_sim::secs(2));
    let files = depot.world.disk(crew).files();
    assert_eq!(files.iter().filter(|(path, _)| path.starts_with("payloads/")).count(), 1);
    depot.world.settle();
}

#[test]
fn a_long_write_that_is_given_up_gives_its_room_back() {
    let mut alone = Alone::flushing(8);
    let tables = |alone: &Alone| {
        alone.disk.files().iter().filter(|(path, _)| path.contains("meta-")).map(|(_, len)| len).sum::<u64>()
    };
    let write = alone.begin(3000).unwrap();
    alone.run();
    let taken = tables(&alone);
    // Only a device with the usual, larger overlay has no flush for the removals' own sake.
    std::mem::forget(write);
    let mut alone = alone.lose_power();
    for _ in 0..100 {
        drop(alone.run());
    }
    assert!(tables(&alone) < taken / 10, "{} of {taken} bytes", tables(&alone));
}

#[test]
fn a_long_write_that_fills_the_disk_gives_its_room_back() {
    for (mib, is_quota) in [44, 26, 50].into_iter().flat_map(|mib| [(mib, false), (mib, true)]) {
        fill_and_get_room_back(mib << 20, is_quota, (8000, 8000));
    }
    fill_and_get_room_back(12 << 20, false, (40_000, 10));
}

fn fill_and_get_room_back(capacity: u64, is_quota: bool, (edits, bytes): (usize, usize)) {
    let mut alone = Alone::new(9);
    if is_quota {
        alone.disk.set_quota(capacity)
    } else {
        alone.disk.set_capacity(Some(capacity))
    }
    for _ in 0..3 {
        let mut write = alone.replica.begin_write(SPACE, alone.now).unwrap();
        write.add((0..edits).map(|_| alone.patch(note(), json!("x".repeat(bytes)))).collect(), 1).unwrap();
        let error = loop {
            match alone.replica.store_slice(&mut write, alone.now) {
                Ok(stored) => assert_ne!(stored, instep_replica::Stored::All),
                Err(error) => break error,
            }
            alone.run();
        };
        assert!(matches!(error, instep_replica::Error::StorageFull), "{error:?}");
        drop(write);
        for _ in 0..300.max(edits / 100) {
            drop(alone.run());
        }
        // The reserve, and the last file of each copy of the commit log.
        let used = alone.disk.used_bytes();
        assert!(used < 10 << 20, "the failed write keeps its room: {used} of {capacity} bytes, quota: {is_quota}");
    }
}
