//! A node's parity: that `verify` misses it, that it bears what it promises, and that trouble with it stops nothing else.

use instep_disk::{Disk, SimDisk};
use instep_model::SpaceId;

use crate::{
    damage::{has_set_apart, is_mended},
    network::{Cluster, seconds},
};

const PARITY: &str = "store/parity/00000000";

/// Its logs have three stripes, with parity.
fn covered() -> (Cluster, SpaceId) {
    let mut cluster = Cluster::cold(3, 0);
    for machine in &mut cluster.machines {
        machine.config.parity_after = Some(seconds(1));
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    let space = cluster.create_space("depot");
    cluster.write(0, space, 200, 12_000);
    cluster.run(seconds(3));
    (cluster, space)
}

#[test]
fn verify_tells_of_lost_parity_and_the_next_start_makes_it_again() {
    let (mut cluster, _) = covered();
    let disk = cluster.machines[0].disk.clone();
    let problems = |disk: &SimDisk| instep_node::verify(disk.shared()).unwrap().problems;
    let harms: [fn(&SimDisk); 3] =
        [|it| it.remove(PARITY).unwrap(), |it| it.flip_byte(PARITY, 10), |it| it.flip_byte(PARITY, 50_000)];
    cluster.machines[0].config.scrub_trees_per_s = 0;
    cluster.stop(0);
    for harm in harms {
        harm(&disk);
        assert!(matches!(&problems(&disk)[..], [only] if only.contains("lost their parity")));
        cluster.start(0);
        cluster.run(seconds(3));
        cluster.stop(0);
        assert_eq!(problems(&disk), [""; 0]);
        assert!(disk.open(PARITY).unwrap().len().unwrap() > 100_000);
    }
}

fn misses_parity(disk: &SimDisk) -> bool {
    instep_node::verify(disk.shared()).unwrap().problems.iter().any(|problem| problem.contains("lost their parity"))
}

/// The disk of a node that was stopped before its parity had followed its last write, and that file's length.
fn stopped_after_a_write() -> (SimDisk, u64) {
    let (mut cluster, space) = covered();
    cluster.stop(0);
    cluster.machines[0].config.parity_after = None;
    cluster.start(0);
    cluster.until_ready();
    cluster.write(0, space, 1, 100);
    cluster.run(seconds(1));
    cluster.stop(0);
    let disk = cluster.machines[0].disk.clone();
    assert!(!misses_parity(&disk));
    let len = disk.open(PARITY).unwrap().len().unwrap();
    (disk, len)
}

#[test]
fn verify_tells_if_the_parity_of_a_growing_stripe_is_cut_off() {
    let (disk, len) = stopped_after_a_write();
    disk.open(PARITY).unwrap().truncate(len - 1).unwrap();
    assert!(misses_parity(&disk));
}

#[test]
fn verify_tells_if_the_parity_of_a_growing_stripe_is_overwritten() {
    let (disk, len) = stopped_after_a_write();
    disk.flip_byte(PARITY, len - 1);
    assert!(misses_parity(&disk), "damage passes for a torn write");
}

#[test]
fn verify_takes_no_power_cut_in_the_rewrite_of_a_growing_stripe_for_damage() {
    let (disk, _) = stopped_after_a_write();
    let before = disk.snapshot();
    for writes in (0..8).flat_map(|writes| [writes; 8]) {
        disk.rewind(&before);
        let store = instep_store::Store::open(disk.shared(), instep_store::Config::node(0)).unwrap();
        disk.crash_after(writes);
        store.sweep_job(0..store.log_end(), true).unwrap().0.run();
        disk.power_loss();
        drop(store);
        assert!(!misses_parity(&disk), "after {writes} writes");
    }
}

/// The folder of a node whose parity is complete, without what later releases note of that.
fn folder_of_0_7_0() -> SimDisk {
    let (mut cluster, _) = covered();
    cluster.stop(0);
    let disk = cluster.machines[0].disk.clone();
    let mut store = instep_store::Store::open(disk.shared(), instep_store::Config::node(0)).unwrap();
    for key in &[&b"covered"[..], b"ledger"] {
        store.remove_meta(key).unwrap();
    }
    store.commit_durably().unwrap();
    drop(store);
    assert!(!misses_parity(&disk));
    disk
}

#[test]
fn verify_tells_of_damaged_parity_in_a_folder_of_0_7_0() {
    let disk = folder_of_0_7_0();
    disk.flip_byte(PARITY, 10);
    assert!(misses_parity(&disk));
}

/// The folder is then, bit for bit, a sound one whose parity had yet to follow the log. So it is a note, and no problem.
#[test]
fn verify_tells_if_the_last_stripe_of_parity_is_gone_from_a_folder_of_0_7_0() {
    let disk = folder_of_0_7_0();
    let notes = || instep_node::verify(disk.shared()).unwrap().notes;
    assert_eq!(notes(), [""; 0]);
    let file = disk.open(PARITY).unwrap();
    file.truncate(file.len().unwrap() / 3 * 2).unwrap();
    assert!(notes().iter().any(|note| note.contains("has no parity")), "it passes for parity that was never made");
}

#[test]
fn a_copy_that_follows_other_records_bears_eight_bad_pages_in_a_mebibyte() {
    let (mut cluster, _) = covered();
    let (backup, disk) = (cluster.machines[0].disk.snapshot(), cluster.machines[0].disk.clone());
    let second = cluster.create_space("yard");
    cluster.write(1, second, 200, 12_000);
    cluster.rewind(0, &backup);
    // A node with no cursors asks what it could copy.
    for path in &["ledger-0", "ledger-1"] {
        disk.remove(path).unwrap();
    }
    cluster.start(0);
    cluster.until_ready();
    cluster.run(seconds(3));
    cluster.stop(0);
    let (extent, _) = disk.files().into_iter().find(|(path, _)| path.contains("log/copy-")).unwrap();
    for page in 0..8 {
        disk.fail_reads(&extent, page * 5 * 4096..(page * 5 + 1) * 4096);
    }
    cluster.start(0);
    cluster.until("the log is mended", seconds(5), |it| is_mended(it, 0));
    assert!(!has_set_apart(&cluster, 0) && cluster.status(0).counters.mended_blocks == 8);
}

#[test]
fn the_scrub_goes_on_where_parity_cannot_be_written() {
    let (mut cluster, space) = covered();
    let photo = cluster.write(0, space, 1, 100_000).remove(0);
    cluster.run(seconds(2));
    cluster.stop(0);
    let (disk, path) = (cluster.machines[0].disk.clone(), cluster.payload_file(0, &photo).unwrap());
    disk.flip_byte(&path, 10);
    disk.remove(PARITY).unwrap();
    cluster.start(0);
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.until("the damage is found", seconds(60), |it| it.status(0).counters.repaired_trees > 0);
}

#[test]
fn parity_catches_up_with_a_long_log_as_fast_as_that_can_be_read() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    for _ in 0..12 {
        _ = cluster.write(0, space, 500, 12_000);
    }
    cluster.stop(0);
    cluster.machines[0].config.parity_after = Some(seconds(1));
    cluster.machines[0].config.scrub_trees_per_s = 0;
    cluster.start(0);
    let stripes = |it: &Cluster, folder: &str, stripe_bytes| -> u64 {
        let files = it.machines[0].disk.files().into_iter();
        let files = files.filter(|(path, _)| path.starts_with(folder) && !path.ends_with("growing"));
        files.map(|(_, len)| len.div_ceil(stripe_bytes)).sum()
    };
    cluster.until("it begins", seconds(5), |it| stripes(it, "store/parity/", 33_836) > 0);
    cluster.run(seconds(1) / 20);
    assert_eq!(stripes(&cluster, "store/parity/", 33_836), stripes(&cluster, "store/log/", 1 << 20));
}

#[test]
fn verify_tells_of_lost_parity_after_the_index_was_built_again() {
    let (mut cluster, _) = covered();
    let disk = cluster.machines[0].disk.clone();
    cluster.stop(0);
    disk.remove_dir("store/index-1").unwrap();
    cluster.start(0);
    cluster.until_ready();
    cluster.run(seconds(3));
    cluster.stop(0);
    disk.remove(PARITY).unwrap();
    assert!(misses_parity(&disk));
}

#[test]
fn parity_that_a_kill_has_left_unsynced_is_not_taken_for_durable() {
    let before = stopped_after_a_write().0.snapshot();
    let open = |disk: &SimDisk| instep_store::Store::open(disk.shared(), instep_store::Config::node(0)).unwrap();
    let sweep = |store: &instep_store::Store| {
        let (job, ticket) = store.sweep_job(0..store.log_end(), true).unwrap();
        job.run();
        ticket.take().unwrap().ok().filter(|swept| swept.parity_error.is_none()).map(|swept| swept.covered)
    };
    for writes in 0..8 {
        let disk = before.snapshot();
        let store = open(&disk);
        disk.crash_after(writes);
        sweep(&store);
        disk.kill();
        drop(store);
        let mut store = open(&disk);
        store.note_parity(sweep(&store).unwrap()).and_then(|()| store.sync()).unwrap();
        disk.lose_unsynced();
        drop(store);
        assert!(!misses_parity(&disk), "after {writes} writes");
    }
}
