//! Both disks keep the same contract, and the simulated one really does break things.

use std::{collections::BTreeSet, io::ErrorKind};

use instep_disk::{Disk, ForgivingDisk, GONE, Job, Misread, RealDisk, ShadowDisk, SimDisk};
use rand::{Rng, SeedableRng, rngs::StdRng};

fn keeps_the_contract(disk: &dyn Disk) {
    assert_eq!(disk.open("a/b").unwrap_err().kind(), ErrorKind::NotFound);
    let file = disk.create("a/b").unwrap();
    file.write_at(2, b"xy").unwrap();
    assert_eq!(file.read_at(3, &mut [0; 2]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    disk.rename("a/b", "c/d/e").unwrap();
    file.truncate(3).unwrap();
    assert_eq!(disk.read("c/d/e").unwrap().unwrap(), b"\0\0x");
    disk.replace("c/f", b"new").unwrap();
    assert_eq!(disk.list("c").unwrap(), ["d", "f"]);
    disk.remove_dir("c").unwrap();
    disk.remove("c/f").unwrap();
    assert!(disk.list("c").unwrap().is_empty());
    assert_eq!(file.len().unwrap(), 3);
    let lock = disk.lock().unwrap();
    assert_eq!(disk.lock().unwrap_err().kind(), ErrorKind::WouldBlock);
    drop(lock);
    disk.lock().unwrap();
}

#[test]
fn both_disks_keep_the_contract() {
    keeps_the_contract(&SimDisk::new(0));
    keeps_the_contract(&RealDisk::open(tempfile::tempdir().unwrap().path().join("new/data")).unwrap());
}

#[test]
fn a_shadow_acts_as_the_real_disk_would_and_leaves_it_alone() {
    let paths = ["a", "d/a", "d/b", "d/e/a"];
    let state = |disk: &dyn Disk| (paths.map(|path| disk.read(path).unwrap()), disk.list("d/e").unwrap());
    for seed in 0..100 {
        let (folders, random) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), &mut StdRng::seed_from_u64(seed));
        let [beneath, twin] = folders.each_ref().map(|folder| RealDisk::open(folder).unwrap());
        for (path, disk) in paths.iter().flat_map(|path| [(path, &beneath), (path, &twin)]) {
            disk.create(path).unwrap().write_at(0, &path.as_bytes().repeat(3000)).unwrap();
        }
        let (before, shadow) = (state(&beneath), ShadowDisk::over(beneath.root()).unwrap());
        for step in 1..20 {
            let [path, other] = [(); 2].map(|()| paths[random.random_range(0..paths.len())]);
            let (action, at, len) =
                (random.random_range(0..12), random.random_range(0..13_000), random.random_range(0..9000));
            let act = |disk: &dyn Disk| match action {
                0 => disk.create(path).map(drop),
                1 => disk.remove(path),
                2 => disk.remove_dir("d"),
                3 | 4 => disk.rename(path, other),
                5..8 => disk.open(path)?.truncate(at),
                _ => disk.open(path)?.write_at(at, &vec![step; len]),
            };
            assert_eq!(act(&shadow).map_err(|error| error.kind()), act(&twin).map_err(|error| error.kind()));
            assert!(state(&shadow) == state(&twin), "seed {seed}, step {step}");
        }
        assert!(state(&beneath) == before);
    }
}

#[test]
fn shadows_share_the_lock_and_keep_a_writer_out() {
    let folder = tempfile::tempdir().unwrap();
    let (real, shadow) = (RealDisk::open(&folder).unwrap(), ShadowDisk::over(&folder).unwrap());
    let writing = real.lock().unwrap();
    assert_eq!(shadow.lock().unwrap_err().kind(), ErrorKind::WouldBlock);
    drop(writing);
    let _reading = [shadow.lock().unwrap(), shadow.lock().unwrap()];
    assert_eq!(real.lock().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_power_loss_keeps_what_was_synced_and_tears_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let disk = SimDisk::new(seed);
        disk.replace("log", b"kept").unwrap();
        let file = disk.open("log").unwrap();
        file.write_at(4, b"ab").unwrap();
        disk.create("unnamed").unwrap().sync().unwrap();
        disk.power_loss();
        assert!(file.len().is_err());
        let log = disk.read("log").unwrap().unwrap();
        assert!(log.starts_with(b"kept"));
        outcomes.insert((log.len(), disk.open("unnamed").is_ok()));
    }
    assert_eq!(outcomes.len(), 6);
}

#[test]
fn replace_is_atomic_at_every_crash_point() {
    for seed in 0..200 {
        let disk = SimDisk::new(seed);
        disk.replace("dir/file", b"old").unwrap();
        disk.crash_after(seed % 6);
        let replaced = disk.replace("dir/file", b"new").is_ok();
        assert_eq!(replaced, !disk.has_crashed());
        disk.power_loss();
        let bytes = disk.read("dir/file").unwrap().unwrap();
        assert!(bytes == b"new" || (!replaced && bytes == b"old"));
    }
}

#[test]
fn a_retried_sync_does_not_save_what_the_failed_one_lost() {
    let lost = (0..20).filter(|&seed| {
        let disk = SimDisk::new(seed);
        disk.replace("log", b"").unwrap();
        let file = disk.open("log").unwrap();
        file.write_at(0, b"data").unwrap();
        disk.fail_syncs(1);
        assert!(file.sync().is_err());
        file.sync().unwrap();
        disk.power_loss();
        disk.read("log").unwrap().unwrap() != b"data"
    });
    assert!(lost.count() > 0);
}

#[test]
fn a_disk_fills_flips_and_rewinds() {
    let disk = SimDisk::new(0);
    disk.replace("file", b"abc").unwrap();
    let backup = disk.snapshot();
    disk.set_capacity(Some(4));
    assert_eq!(disk.open("file").unwrap().write_at(3, b"de").unwrap_err().kind(), ErrorKind::StorageFull);
    disk.flip_byte("file", 0);
    assert_ne!(disk.read("file").unwrap().unwrap()[0], b'a');
    disk.rewind(&backup);
    assert_eq!(disk.read("file").unwrap().unwrap(), b"abc");
}

#[test]
fn a_ticket_yields_the_result_once_the_job_has_run() {
    let (job, ticket) = Job::new("answer", || 42);
    assert_eq!(ticket.take(), None);
    job.run();
    assert_eq!((ticket.take(), ticket.take()), (Some(42), None));
}

#[test]
fn a_weak_spot_reads_wrong_for_a_while_and_then_right() {
    let disk = SimDisk::new(0);
    disk.replace("log", b"abcd").unwrap();
    let is_right = || disk.read("log").unwrap().unwrap() == b"abcd";
    disk.misread("log", 1..3, Misread { after: 1, times: 2, percent: 100 });
    disk.power_loss();
    disk.open("log").unwrap().read_at(3, &mut [0]).unwrap();
    assert_eq!([(); 4].map(|()| is_right()), [true, false, false, true]);

    disk.misread("log", 1..3, Misread { after: 0, times: u32::MAX, percent: 50 });
    assert!((20..80).contains(&(0..100).filter(|_| is_right()).count()));
    disk.end_misreads();
    assert!((0..100).all(|_| is_right()));

    disk.misread("log", 1..3, Misread { after: 0, times: u32::MAX, percent: 100 });
    disk.create("log").unwrap().write_at(0, b"abcd").unwrap();
    assert!(is_right());
}

#[test]
fn a_bad_sector_fails_reads_until_it_is_written_and_can_be_taken_for_zeros() {
    let disk = SimDisk::new(0);
    keeps_the_contract(&*ForgivingDisk::shared(disk.shared()));
    let file = disk.create("a").unwrap();
    file.write_at(0, &[7; 10_000]).unwrap();
    disk.fail_reads("a", 5000..5010);
    file.write_at(5000, &[7; 5]).unwrap();
    assert_eq!(disk.read("a").unwrap_err().raw_os_error(), Some(if cfg!(windows) { 23 } else { 5 }));
    let read = ForgivingDisk::shared(disk.shared()).read("a").unwrap().unwrap();
    assert!(read == [&[7; 4096][..], &[0; 4096], &[7; 1808]].concat());
    file.write_at(4096, &[7; 4096]).unwrap();
    assert!(disk.read("a").unwrap().unwrap() == [7; 10_000]);
}

#[test]
#[cfg_attr(windows, ignore = "Windows refuses to remove or move a locked folder")]
fn nothing_is_called_durable_once_somebody_else_has_taken_its_name() {
    use std::{fs, path::Path};

    let replace_folder = |root: &Path| {
        fs::rename(root, root.with_extension("old"))?;
        fs::create_dir_all(root.join("store/log"))?;
        [".lock", "store/log/0"].iter().try_for_each(|name| fs::write(root.join(name), "another's"))
    };
    let replace_file = |root: &Path| {
        fs::copy(root.join("store/log/0"), root.join("copy"))?;
        fs::rename(root.join("copy"), root.join("store/log/0"))
    };
    type Theft<'a> = &'a dyn Fn(&Path) -> std::io::Result<()>;
    let thefts: [(Theft, bool); 6] = [
        (&|root| fs::remove_dir_all(root), true),
        (&|root| fs::rename(root, root.with_extension("old")), true),
        (&replace_folder, true),
        (&|root| fs::remove_dir_all(root.join("store")), true),
        (&|root| fs::remove_file(root.join("store/log/0")), false),
        (&replace_file, false),
    ];
    for (case, (steal, takes_folder)) in thefts.into_iter().enumerate() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(folder.path().join("data")).unwrap();
        let (_lock, file) = (disk.lock().unwrap(), disk.create("store/log/0").unwrap());
        file.sync().unwrap();
        steal(disk.root()).unwrap();
        file.write_at(0, b"lost").unwrap();
        assert_eq!(file.sync().map_err(|error| error.kind()), Err(GONE), "case {case}");
        let next = disk.create("store/log/1").map(drop).map_err(|error| error.kind());
        assert_eq!(next, if takes_folder { Err(GONE) } else { Ok(()) }, "case {case}");
        file.read_at(0, &mut [0; 4]).unwrap();
    }
}

/// A quota can refuse even the truncation of an empty file.
#[test]
fn taking_the_lock_changes_no_file() {
    let folder = tempfile::TempDir::new().unwrap();
    let path = folder.path().join(".lock");
    std::fs::write(&path, "as it was").unwrap();
    let _lock = RealDisk::open(folder.path()).unwrap().lock().unwrap();
    assert_eq!(std::fs::read(path).unwrap(), b"as it was");
}

#[test]
#[cfg_attr(windows, ignore = "Windows refuses to remove a held lock")]
fn a_holder_whose_lock_file_was_removed_overwrites_nothing_of_the_next() {
    let folder = tempfile::TempDir::new().unwrap();
    let [first, next] = [(); 2].map(|()| RealDisk::open(folder.path()).unwrap());
    let (_lock, file) = (first.lock().unwrap(), first.create("log").unwrap());
    std::fs::remove_file(folder.path().join(".lock")).unwrap();
    let _lock = next.lock().unwrap();
    next.open("log").unwrap().write_at(0, b"confirmed").unwrap();
    for outcome in [file.write_at(0, b"over it"), file.truncate(1)] {
        assert_eq!(outcome.map_err(|error| error.kind()), Err(GONE));
    }
    assert_eq!(next.read("log").unwrap().unwrap(), b"confirmed");
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_that_is_made_or_replaced_under_the_lock_is_locked_too() {
    let ways: [fn(&RealDisk); 3] = [
        |disk| drop(disk.create("ledger").unwrap()),
        |disk| disk.keep_in_place("ledger").unwrap(),
        |disk| disk.replace("ledger", b"new").unwrap(),
    ];
    for make in ways {
        let folder = tempfile::TempDir::new().unwrap();
        let [first, next] = [(); 2].map(|()| RealDisk::open(folder.path()).unwrap().also_locking("ledger"));
        let lock = first.lock().unwrap();
        make(&first);
        make(&first);
        std::fs::remove_file(folder.path().join(".lock")).unwrap();
        assert_eq!(next.lock().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
        drop(lock);
        next.lock().unwrap();
    }
}

#[test]
fn a_disk_outlives_a_folder_that_its_path_led_through() {
    let folder = tempfile::TempDir::new().unwrap();
    let (job, data) = (folder.path().join("job"), folder.path().join("job/../data"));
    std::fs::create_dir(&job).unwrap();
    let (real, shadow) = (RealDisk::open(&data).unwrap(), ShadowDisk::over(&data).unwrap());
    let _lock = real.lock().unwrap();
    std::fs::remove_dir(job).unwrap();
    real.replace("log", b"kept").unwrap();
    assert_eq!(shadow.read("log").unwrap().unwrap(), b"kept");
}
