//! Long writes on a disk that is damaged while the device is down, and in folders that 0.4.0 wrote.

use std::{fs, io::Read, path::Path};

use instep_disk::SimDisk;
use instep_model::{ChangeId, Heads, Root, TreeId, codec::Reader};
use instep_replica::{Filter, Refused, verify};
use instep_wire::Record;
use serde_json::json;

use crate::{
    alone::{Alone, SPACE, after, key, note},
    ty,
};

/// The objects in each long write here, of which one is a photo. They take several slices.
const BATCH: usize = 200;
const SLICE: usize = 64;
const TAG_BYTES: usize = 9;

/// The file of a short commit log, and where the body of each commit begins.
pub fn commit_bodies(disk: &SimDisk) -> (String, Vec<u64>) {
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.contains("/commits/")).unwrap();
    let (log, mut start, mut bodies) = (disk.shared().read(&path).unwrap().unwrap(), 0, Vec::new());
    while let Some(len @ 1..) = log[start..].first_chunk().map(|len| u32::from_le_bytes(*len)) {
        bodies.push(start as u64 + 16);
        start += 16 + len as usize;
    }
    (path, bodies)
}

/// Flips a byte of the commit log or the metadata, and the same one of its spare, so that it is lost.
pub fn flip_both(disk: &SimDisk, path: &str, offset: u64) {
    for path in &[path, &path.replace("index-1/", "index-1/spare-")] {
        disk.flip_byte(path, offset);
    }
}

impl Alone {
    /// Writes one note durably. Damage before it then cannot pass for a torn write.
    fn write_note(&mut self) -> TreeId {
        self.run();
        let written = self.write_patch(note(), json!({})).unwrap();
        self.run();
        written.object
    }

    /// As a damaged block of the index would, which takes a range of keys.
    fn lose_marks_and_receipts(&mut self) {
        let store = self.replica.store_mut();
        let keys: Vec<_> = store.scan_meta(&[], b"u").map(|entry| entry.unwrap().0).collect();
        for key in &keys {
            store.remove_meta(key).unwrap();
        }
        store.commit_durably().unwrap();
    }

    /// Lists an object that no test has written.
    pub fn list_stranger(&mut self, name: &str) {
        let root = Root { space: SPACE, ty: ty(name), author: key(1).id(), nonce: [0; 16] };
        self.replica.store_mut().insert(&root, Heads::one(ChangeId([1; 32]))).unwrap();
    }

    fn settled(mut self) -> Self {
        for _ in 0..30 {
            drop(self.run());
        }
        self
    }

    fn refused(&self) -> Vec<Refused> {
        self.replica.refused(SPACE, None, 1000).unwrap().items
    }

    fn unsaved(&self) -> usize {
        self.replica.status(SPACE, self.now).unwrap().unsaved as usize
    }

    /// For each commit after the first, which joined the space: the device as it opens with both its copies damaged.
    fn with_each_commit_damaged(&self) -> Vec<Self> {
        let (path, bodies) = commit_bodies(&self.disk);
        let damaged = |body: &u64| {
            let disk = self.disk.snapshot();
            flip_both(&disk, &path, *body);
            Self::on(disk)
        };
        bodies[1..].iter().map(damaged).collect()
    }
}

#[test]
fn no_damaged_commit_lets_a_part_of_an_unfinished_write_count() {
    for is_cleared_away in [false, true] {
        let mut alone = Alone::new(0);
        let write = Some(alone.begin(BATCH - 1).unwrap()).filter(|_| !is_cleared_away);
        let mut alone = alone.settled();
        alone.write_note();
        for damaged in alone.with_each_commit_damaged() {
            assert!(damaged.unsaved() <= 1 && damaged.objects() <= 1, "{} are offered", damaged.unsaved());
            let mut damaged = damaged.settled().lose_power();
            assert_eq!((damaged.stored(b"o"), damaged.stored(b"u")), (damaged.objects(), 0));
            assert!(damaged.objects() <= 1);
        }
        drop(write);
    }
}

#[test]
fn a_damaged_commit_costs_a_finished_write_only_what_was_in_it_and_sets_the_rest_aside() {
    let mut alone = Alone::new(1);
    let write = alone.begin(BATCH - 1).unwrap();
    alone.finish(write).unwrap();
    alone.write_note();
    let (mut in_doubt, mut broken) = (0, 0);
    for damaged in alone.with_each_commit_damaged() {
        let damaged = damaged.settled();
        let (queued, refused) = (damaged.unsaved(), damaged.refused().len());
        assert!(queued + refused > BATCH - SLICE, "{queued} are queued and {refused} set aside");
        assert!(queued <= 1 || queued >= BATCH && refused == 0, "{queued} are queued and {refused} set aside");
        in_doubt += usize::from(refused == BATCH);
        broken += usize::from((1..BATCH).contains(&refused));
    }
    assert_eq!(in_doubt, 1, "only the loss of the last commit puts the write in doubt");
    assert_eq!(broken, BATCH.div_ceil(SLICE));
}

#[test]
fn a_write_in_doubt_stays_readable_with_its_edits_through_power_cuts_and_narrowing() {
    let mut alone = Alone::new(2);
    let write = alone.begin(BATCH - 1).unwrap();
    alone.finish(write).unwrap();
    let object = alone.replica.list(SPACE, &Filter::default(), None, 1).unwrap().items[0].id;
    alone.write_patch(after(object, &[]), json!({"a": 1})).unwrap();
    alone.write_note();
    alone.select(&["note"]);
    let mut damaged = alone.with_each_commit_damaged().into_iter();
    let disk = damaged.find(|damaged| damaged.unsaved() == 2).unwrap().disk;
    for writes in 0..12 {
        let mut cut_off = Alone::on(disk.snapshot());
        cut_off.disk.crash_after(writes);
        for _ in 0..10 {
            drop(cut_off.run());
        }
        let reopened = cut_off.lose_power().settled();
        assert_eq!((reopened.refused().len(), reopened.unsaved()), (BATCH + 1, 1));
        for Refused { id, object, .. } in reopened.refused() {
            reopened.replica.payload(SPACE, object, id).unwrap().read_to_end(&mut Vec::new()).unwrap();
        }
    }
}

#[test]
fn a_mark_that_damage_brings_back_takes_no_later_write() {
    let mut alone = Alone::new(3);
    drop(alone.begin(1).unwrap());
    // After opening, the numbers that the mark set apart are free again.
    let mut alone = alone.settled().lose_power();
    let later = alone.write_note();
    alone.write_note();
    let is_lost = |damaged: Alone| damaged.settled().replica.entry(SPACE, later).is_err();
    let lost = alone.with_each_commit_damaged().into_iter().map(is_lost).filter(|is_lost| *is_lost);
    assert_eq!(lost.count(), 1, "only its own commit can take it");
}

#[test]
fn a_write_whose_own_keys_are_lost_is_set_aside() {
    for is_finished in [false, true] {
        let mut alone = Alone::new(4);
        let write = alone.begin(BATCH - 1).unwrap();
        if is_finished {
            alone.finish(write).unwrap();
        }
        alone.lose_marks_and_receipts();
        let alone = alone.lose_power();
        assert_eq!(alone.unsaved(), 0);
        assert_eq!(alone.settled().refused().len(), BATCH);
    }
}

#[test]
fn of_a_write_in_doubt_an_object_that_the_cluster_has_is_not_called_refused() {
    let mut alone = Alone::new(5);
    let write = alone.begin(BATCH - 1).unwrap();
    alone.finish(write).unwrap();
    let store = alone.replica.store_mut();
    let (_, value) = store.scan_meta(b"o", b"o").next().unwrap().unwrap();
    let saved = Record::decode(&mut Reader::new(&value[TAG_BYTES..]), SPACE).unwrap();
    // Another device has edited it since.
    store.insert(&saved.root(SPACE).unwrap(), Heads::one(ChangeId([1; 32]))).unwrap();
    alone.lose_marks_and_receipts();
    let alone = alone.lose_power().settled();
    assert_eq!((alone.refused().len(), alone.unsaved()), (BATCH - 1, 1));
}

/// A record of the space that does not decode stands in for a disk that fails reads for a while.
#[test]
fn damage_that_is_told_while_the_space_cannot_be_read_still_puts_a_write_in_doubt() {
    let mut alone = Alone::new(6);
    let write = alone.begin(BATCH - 1).unwrap();
    alone.finish(write).unwrap();
    alone.list_stranger("note");
    let store = alone.replica.store_mut();
    let (name, sound) = store.scan_meta(b"s", b"s").next().unwrap().unwrap();
    store.put_meta(&name, &[0xff]).unwrap();
    store.commit_durably().unwrap();
    alone.write_note();
    for damaged in alone.with_each_commit_damaged() {
        let mut damaged = damaged.settled();
        damaged.replica.store_mut().put_meta(&name, &sound).unwrap();
        damaged.replica.store_mut().commit_durably().unwrap();
        let damaged = damaged.settled();
        let (queued, refused) = (damaged.unsaved(), damaged.refused().len());
        assert!(queued + refused > BATCH - SLICE, "{queued} are queued and {refused} set aside");
    }
}

#[test]
fn a_write_fails_if_damage_is_found_while_it_goes_on() {
    let mut alone = Alone::new(7);
    let write = alone.begin(BATCH - 1).unwrap();
    // Narrowing writes the index out.
    alone.list_stranger("photo");
    alone.replica.store_mut().narrow(SPACE, &ty("photo"), &[]).unwrap();
    let mut alone = alone.settled();
    let (path, len) = alone.disk.files().into_iter().find(|(path, _)| path.contains("/meta-")).unwrap();
    flip_both(&alone.disk, &path, len / 2);
    assert!(alone.stored(b"o") < BATCH);
    let mut alone = alone.settled();
    assert!(alone.finish(write).is_err());
    let mut alone = alone.settled();
    assert_eq!((alone.stored(b"o"), alone.unsaved(), alone.refused().len()), (0, 0, 0));
}

/// A disk with the folder that this release has left in `tests/fixtures`.
pub fn fixture(release: &str, seed: u64) -> SimDisk {
    let (root, disk) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release), SimDisk::new(seed));
    let mut paths = vec![root.clone()];
    while let Some(path) = paths.pop() {
        match path.strip_prefix(&root).unwrap().to_str().unwrap() {
            _ if path.is_dir() => paths.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path())),
            name => disk.shared().replace(name, &fs::read(&path).unwrap()).unwrap(),
        }
    }
    disk
}

/// The folder has a finished long write of 70 objects, an unfinished one of 70, and a note written after both.
#[test]
fn a_folder_of_0_4_0_keeps_its_finished_write_and_drops_its_unfinished_one() {
    let disk = fixture("0.4.0", 0);
    assert_eq!(verify(disk.shared()).unwrap().problems, [""; 0]);
    let mut alone = Alone::on(disk);
    assert_eq!((alone.objects(), alone.unsaved()), (71, 71));
    let write = alone.begin(9).unwrap();
    alone.finish(write).unwrap();
    let mut alone = alone.settled().lose_power();
    assert_eq!((alone.objects(), alone.stored(b"o"), alone.stored(b"u"), alone.refused().len()), (81, 81, 0, 0));
}

#[test]
fn no_damaged_range_of_keys_lets_a_part_of_a_batch_be_offered() {
    // The batch's entry, its three changes, and the entry's copy.
    for lost in (0..5).flat_map(|first| (first..5).map(move |last| first..=last)) {
        let mut alone = Alone::new(5);
        let edits = (0..3).map(|number| alone.patch(note(), json!(number))).collect();
        alone.write(edits).unwrap();
        alone.run();
        let store = alone.replica.store_mut();
        let keys = store.scan_meta(&[], &[]).map(|entry| entry.unwrap().0).filter(|key| b"box".contains(&key[0]));
        for key in &Vec::from_iter(keys)[lost.clone()] {
            store.remove_meta(key).unwrap();
        }
        store.commit_durably().unwrap();
        let alone = alone.lose_power().settled();
        let left = (1..=3).filter(|at| !lost.contains(at)).count();
        assert_eq!((alone.unsaved(), alone.refused().len()), if left == 3 { (3, 0) } else { (0, left) });
    }
}

#[test]
fn what_damage_leaves_of_a_batch_that_was_partly_marked_as_saved_gets_its_verdicts() {
    let crate::Depot { mut world, space, crew, .. } = crate::Depot::new(8);
    // Only the cluster knows that it has saved the batch.
    let mut is_deaf = true;
    let create = |bytes| (instep_replica::Target::Create(ty("order")), Some(bytes));
    world.set_free_bytes(crew, Some(500_000));
    world.intercept(crew, move |message| {
        is_deaf &= !matches!(message, instep_wire::ToDevice::Started { .. });
        if let instep_wire::ToDevice::Verdicts { verdicts, .. } = message {
            verdicts.retain(|_| !is_deaf);
        }
    });
    let batch = world.write_batch(crew, vec![create(10), create(10), create(100_000), create(10)]).unwrap();
    world.wait_until("it is saved", instep_sim::secs(5), |world| world.is_saved(batch[2].change));
    world.isolate(crew);
    world.call(crew, |replica, _| {
        let store = replica.store_mut();
        let keys = Vec::from_iter(store.scan_meta(b"o", b"o").map(|entry| entry.unwrap().0));
        store.put_meta(&[b"v", &keys[0][1..]].concat(), &instep_wire::encode(&batch[0].change)).unwrap();
        store.remove_meta(&keys[1]).and_then(|()| store.commit_durably()).unwrap();
    });
    world.set_free_bytes(crew, None);
    world.crash(crew, instep_sim::Crash::Kill);
    world.start(crew);
    world.run_for(instep_sim::secs(1));
    let batches = world.call(crew, |replica, _| replica.store_mut().scan_meta(b"b", b"b").count());
    assert_eq!((batches, world.status(crew).unsaved, world.status(crew).refused), (0, 2, 0));
    world.heal();
    world.sync(crew);
    let state = |change| world.replica(crew).save_state(space, change).unwrap();
    assert_eq!([batch[2].change, batch[3].change].map(state), [const { instep_replica::SaveState::Saved }; 2]);
}

/// The local changes of a folder, unsaved or refused.
fn local_changes(disk: SimDisk) -> std::collections::BTreeSet<(instep_model::SpaceId, instep_model::ChangeId)> {
    let replica = Alone::on(disk).replica;
    let of_space = |space| {
        let unsaved = replica.unsaved(space, None, 999).unwrap().items.into_iter().map(|it| it.id);
        let refused = replica.refused(space, None, 999).unwrap().items.into_iter().map(|it| it.id);
        unsaved.chain(refused).map(move |id| (space, id))
    };
    replica.spaces().into_iter().flat_map(of_space).collect()
}

#[test]
fn a_repair_lists_the_writes_of_an_earlier_release_whose_small_files_are_lost_wherever_it_is_cut_short() {
    for release in ["0.4.0", "0.5.0", "0.6.0", "0.7.0"] {
        let written = local_changes(fixture(release, 0));
        assert!(!written.is_empty());
        for (lost, writes) in
            ["store/format", "store/index-1/checkpoint"].into_iter().flat_map(|it| (0..40).map(move |n| (it, n)))
        {
            let disk = fixture(release, writes);
            disk.shared().remove(lost).and_then(|()| disk.shared().sync_dir(lost.rsplit_once('/').unwrap().0)).unwrap();
            disk.crash_after(writes);
            drop(verify(disk.shared()));
            disk.power_loss();
            let opened =
                instep_replica::Replica::open(disk.snapshot().shared(), crate::alone::config(), 0, Default::default());
            if opened.is_ok() {
                assert_eq!(local_changes(disk.snapshot()), written, "it opens without its writes");
            }
            verify(disk.shared()).unwrap();
            assert_eq!(verify(disk.shared()).unwrap().problems, [""; 0]);
            assert_eq!(local_changes(disk.snapshot()), written);
            let replica = Alone::on(disk).replica;
            for space in replica.spaces() {
                assert_eq!(replica.unsaved(space, None, 9).unwrap().items, []);
                for change in replica.refused(space, None, 999).unwrap().items {
                    assert!(change.in_doubt && replica.payload(space, change.object, change.id).is_ok());
                }
            }
        }
    }
}
