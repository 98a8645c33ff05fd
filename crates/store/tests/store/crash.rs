//! A device's store under crashes, failed fsyncs and a full disk.

use instep_disk::SimDisk;
use instep_store::{Config, Error, Result, device::Store};
use rand::Rng;

use crate::world::*;

const OVERLAY_BYTES: usize = 3 << 10;

/// A store's states since the last that is known to be durable.
struct Commits(Vec<Model>);

impl Commits {
    /// Makes one commit, durable or not, and runs the jobs.
    fn step(&mut self, store: &mut Store, workload: &mut Workload) -> Result<()> {
        let mut model = self.0.last().unwrap().clone();
        workload.write(store, &mut model)?;
        self.0.push(model);
        if workload.random.random_ratio(1, 3) {
            store.commit_durably()?;
            self.0.drain(..self.0.len() - 1);
        } else {
            store.commit()?;
        }
        store.run_jobs();
        Ok(())
    }

    /// Opens the store after a crash, which must have kept one of the states whole.
    fn recover(&mut self, disk: &SimDisk, context: &str) -> Store {
        let mut store = device(disk, OVERLAY_BYTES);
        let found = Model::read(&store);
        assert!(self.0.contains(&found), "{context}: not the state after any commit that could have survived");
        scrub_all(&mut store);
        assert_eq!(store.take_damage(), [], "{context}");
        self.0 = vec![found];
        store
    }

    fn run_until_crash(&mut self, disk: &SimDisk, workload: &mut Workload, steps: usize) {
        let config = Config { overlay_bytes: OVERLAY_BYTES, ..Config::device(1) };
        if let Ok(mut store) = Store::open(disk.shared(), config) {
            (0..steps).try_for_each(|_| self.step(&mut store, workload)).ok();
        }
    }
}

#[test]
fn a_crash_at_each_write_in_turn_keeps_a_prefix_of_the_commits() {
    for seed in 0..2 {
        for writes in 0.. {
            let (disk, mut workload) = (SimDisk::new(writes), Workload::new(seed, 10));
            let mut commits = Commits(vec![Model::default()]);
            disk.crash_after(writes);
            commits.run_until_crash(&disk, &mut workload, 40);
            if !disk.has_crashed() {
                assert!(has_merged(&disk), "the workload must reach a merge");
                assert!(workload.installed > 0, "the workload must install a run of heads");
                assert!(workload.installed_trees > 0, "the workload must install a run of new trees");
                break;
            }
            // Half the time the process dies alone first, and the power goes while it opens the store again.
            if writes % 2 == seed {
                disk.kill();
                disk.crash_after(writes / 2 % 12);
                commits.run_until_crash(&disk, &mut workload, 0);
            }
            disk.power_loss();
            let context = format!("seed {seed}, crash after {writes} writes");
            let mut store = commits.recover(&disk, &context);
            (0..3).try_for_each(|_| commits.step(&mut store, &mut workload)).unwrap();
            disk.power_loss();
            commits.recover(&disk, &context);
        }
    }
}

#[test]
fn a_repair_finds_the_small_files_again_after_a_crash_at_each_write_in_turn() {
    let mut cut_flushes = 0;
    for writes in 0.. {
        let (disk, mut workload) = (SimDisk::new(writes), Workload::new(writes % 2, 10));
        let mut commits = Commits(vec![Model::default()]);
        disk.crash_after(writes);
        commits.run_until_crash(&disk, &mut workload, 40);
        if !disk.has_crashed() {
            assert!(has_merged(&disk) && workload.installed > 0 && (1..writes / 2).contains(&cut_flushes));
            break;
        }
        // The second time, a flush that the first crash cut short has been made again, with more commits.
        for _ in 0..2 {
            if writes % 3 == 0 {
                disk.kill()
            } else {
                disk.power_loss()
            }
            let harmed = disk.snapshot();
            let mut store = commits.recover(&disk, "with its small files");
            let (expected, problems) = (Model::read(&store), repair_without_small_files(&harmed));
            if expected != Model::default() {
                let (problems, found) = (problems.unwrap(), Model::read(&device(&harmed, OVERLAY_BYTES)));
                assert!(found.meta == expected.meta, "crash after {writes} writes");
                // A flush that was cut short may lack runs of what can be fetched again.
                assert!(found == expected || problems.len() > 2, "crash after {writes} writes");
                cut_flushes += u64::from(problems.len() > 2);
            }
            (0..3).try_for_each(|_| commits.step(&mut store, &mut workload)).unwrap();
        }
    }
}

#[test]
fn work_after_a_kill_at_each_write_in_turn_survives_a_power_cut() {
    for writes in 0..200 {
        let (disk, mut workload) = (SimDisk::new(writes), Workload::new(3, 10));
        let mut commits = Commits(vec![Model::default()]);
        disk.crash_after(writes);
        commits.run_until_crash(&disk, &mut workload, 40);
        disk.kill();
        // The overlay is large now, so that no later flush makes up for a sync that opening left out.
        let mut store = device(&disk, 1 << 20);
        hold(&mut store, &root(&ty("order"), 0), "after the kill").unwrap();
        store.commit_durably().unwrap();
        let model = Model::read(&store);
        disk.lose_unsynced();
        assert_eq!(Model::read(&device(&disk, 1 << 20)), model, "kill after {writes} writes");
    }
}

#[test]
fn a_commit_beyond_a_torn_one_does_not_come_back() {
    let disk = SimDisk::new(0);
    let put = |store: &mut Store, key: &[u8]| store.put_meta(key, b"").and_then(|()| store.commit()).unwrap();
    let mut store = device(&disk, 1 << 20);
    put(&mut store, b"torn");
    put(&mut store, b"later");
    // Only what has had no fsync can be torn.
    store.commit_written().unwrap();
    disk.kill();
    assert_eq!(flip(&disk, "store/index-1/commits", b"torn"), 1);
    let mut store = device(&disk, 1 << 20);
    put(&mut store, b"next");
    store.sync().unwrap();
    disk.power_loss();
    assert_eq!(Model::read(&device(&disk, 1 << 20)).meta.into_keys().collect::<Vec<_>>(), [b"next"]);
}

#[test]
fn content_written_during_a_flush_whose_fsync_fails_is_written_again() {
    for seed in 0..10 {
        let disk = SimDisk::new(seed);
        let mut store = device(&disk, 1);
        let write =
            |store: &mut Store| hold(store, &root(&ty("order"), 0), "text").and_then(|_| store.commit_durably());
        write(&mut store).unwrap();
        let flush = store.next_job().unwrap();
        write(&mut store).unwrap();
        disk.fail_syncs(1);
        flush.run();
        for _ in 0..5 {
            store.run_jobs();
        }
        write(&mut store).unwrap();
        store.run_jobs();
        let model = Model::read(&store);
        disk.lose_unsynced();
        assert_eq!(Model::read(&device(&disk, 1)), model);
    }
}

#[test]
fn content_whose_fsync_fails_ahead_of_its_flush_is_written_again() {
    for flush_is_due_meanwhile in [false, true] {
        let disk = SimDisk::new(0);
        let mut store = device(&disk, 60_000);
        hold(&mut store, &root(&ty("order"), 0), &"x".repeat(9000)).and_then(|_| store.commit_durably()).unwrap();
        let early = store.next_job().filter(|job| job.label() == "sync content").unwrap();
        let fill = |store: &mut Store| store.put_meta(b"bulk", &[0; 60_000]).and_then(|()| store.commit_durably());
        if flush_is_due_meanwhile {
            fill(&mut store).unwrap();
        }
        let beside: Vec<_> = std::iter::from_fn(|| store.next_job()).collect();
        disk.fail_syncs(1);
        early.run();
        for job in beside {
            job.run();
        }
        fill(&mut store).unwrap();
        store.run_jobs();
        let model = Model::read(&store);
        disk.lose_unsynced();
        assert_eq!(Model::read(&device(&disk, 60_000)), model);
    }
}

#[test]
fn narrowed_content_stays_until_the_narrowing_is_durable() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1);
    hold(&mut store, &root(&ty("order"), 0), "text").unwrap();
    store.commit().unwrap();
    store.run_jobs();
    store.narrow(SPACE, &ty("order"), &[]).unwrap();
    store.commit().unwrap();
    let (_flush, cleanup) = (store.next_job(), store.next_job().unwrap());
    cleanup.run();
    assert!(!disk.files().iter().any(|(path, _)| path.contains("content")));
    let model = Model::read(&store);
    disk.kill();
    assert_eq!(Model::read(&device(&disk, 1)), model);
}

#[test]
fn failed_fsyncs_and_a_full_disk_lose_nothing_confirmed_and_need_no_restart() {
    let mut failures = 0;
    for seed in 0..150 {
        let (disk, mut workload) = (SimDisk::new(seed), Workload::new(seed, 10));
        let (mut store, mut commits) = (device(&disk, OVERLAY_BYTES), Commits(vec![Model::default()]));
        for _ in 0..40 {
            match workload.random.random_range(0..10) {
                0 => disk.fail_syncs(workload.random.random_range(1..4)),
                1 => disk.set_capacity(Some(disk.used_bytes() + workload.random.random_range(0..9000))),
                2 | 3 => disk.set_capacity(None),
                _ => {}
            }
            if let Err(error) = commits.step(&mut store, &mut workload) {
                assert!(matches!(error, Error::Full | Error::Io(_)), "{error}");
                failures += 1;
                commits.0.pop();
                assert_eq!(Model::read(&store), *commits.0.last().unwrap(), "seed {seed}: a failed commit is undone");
            }
        }
        disk.fail_syncs(0);
        disk.set_capacity(None);
        for _ in 0..20 {
            store.run_jobs();
        }
        store.sync().unwrap();
        commits.0.drain(..commits.0.len() - 1);
        disk.power_loss();
        commits.recover(&disk, &format!("seed {seed}"));
    }
    assert!(failures > 300, "{failures}");
}

#[test]
fn content_that_only_the_commits_hold_is_readable_after_a_power_cut_with_no_room() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1 << 20);
    for step in 0..6 {
        hold(&mut store, &root(&ty("order"), step % 2), &"x".repeat(300)).unwrap();
        store.commit_durably().unwrap();
    }
    let model = Model::read(&store);
    disk.lose_unsynced();
    disk.set_capacity(Some(disk.used_bytes() + 700));
    let mut store = device(&disk, 1);
    scrub_all(&mut store);
    assert_eq!((Model::read(&store), store.take_damage()), (model, vec![]));

    disk.set_capacity(None);
    hold(&mut store, &root(&ty("order"), 0), "and a flush").unwrap();
    store.commit().unwrap();
    store.run_jobs();
    let model = Model::read(&store);
    disk.lose_unsynced();
    assert_eq!(Model::read(&device(&disk, 1)), model);
}

#[test]
fn a_sync_job_makes_the_commits_before_it_durable() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1 << 20);
    store.put_meta(b"early", b"").unwrap();
    store.commit().unwrap();
    let (mark, job) = (store.committed(), store.sync_job().unwrap());
    store.put_meta(b"late", b"").unwrap();
    store.commit().unwrap();
    assert!(store.sync_job().is_none() && store.synced() < mark);
    job.run();
    assert_eq!(store.synced(), mark);
    disk.lose_unsynced();
    assert_eq!(Model::read(&device(&disk, 1 << 20)).meta.into_keys().collect::<Vec<_>>(), [b"early"]);
}

#[test]
fn a_written_commit_outlasts_a_kill_and_one_that_cannot_be_written_is_undone() {
    let disk = SimDisk::new(0);
    let mut store = device(&disk, 1 << 20);
    let syncs = disk.syncs();
    store.put_meta(b"only in memory so far", b"").and_then(|()| store.commit()).unwrap();
    hold(&mut store, &root(&ty("order"), 0), "text").and_then(|_| store.commit_written()).unwrap();
    assert_eq!(disk.syncs(), syncs);
    let model = Model::read(&store);
    disk.kill();
    let mut store = device(&disk, 1 << 20);
    assert_eq!(Model::read(&store), model);

    disk.set_capacity(Some(disk.used_bytes()));
    store.put_meta(b"no room", b"").unwrap();
    assert!(matches!(store.commit_written(), Err(Error::Full)));
    assert_eq!(Model::read(&store), model);
}

#[test]
fn commits_written_ahead_of_an_fsync_that_fails_are_written_again() {
    for seed in 0..10 {
        let disk = SimDisk::new(seed);
        let mut store = device(&disk, 1 << 20);
        store.put_meta(b"before the job", b"").and_then(|()| store.commit_written()).unwrap();
        let job = store.sync_job().unwrap();
        store.put_meta(b"during the job", b"").and_then(|()| store.commit_written()).unwrap();
        disk.fail_syncs(1);
        job.run();
        store.sync().unwrap();
        let model = Model::read(&store);
        disk.lose_unsynced();
        assert_eq!(Model::read(&device(&disk, 1 << 20)), model);
    }
}

#[test]
fn a_torn_commit_that_a_quota_does_not_let_be_cut_off_keeps_no_device_from_opening() {
    let disk = SimDisk::new(0);
    let put = |store: &mut Store, key: &[u8]| store.put_meta(key, b"").and_then(|()| store.commit_written());
    let keys = |store: &Store| Vec::from_iter(Model::read(store).meta.into_keys());
    let mut store = device(&disk, 1 << 20);
    put(&mut store, b"kept").and_then(|()| store.sync()).unwrap();
    for key in [&b"torn"[..], b"later"] {
        put(&mut store, key).unwrap();
    }
    disk.kill();
    assert_eq!(flip(&disk, "store/index-1/commits", b"torn"), 1);
    disk.refuse_truncation(true);
    let mut store = device(&disk, 1 << 20);
    assert!(keys(&store) == [b"kept"] && store.synced() == store.committed());
    // It is as long as the torn one, and would bring the later one back.
    assert!(matches!(put(&mut store, b"next"), Err(instep_store::Error::Full)));
    disk.refuse_truncation(false);
    put(&mut store, b"next").and_then(|()| store.sync()).unwrap();
    disk.power_loss();
    assert_eq!(keys(&device(&disk, 1 << 20)), [b"kept", b"next"]);
}

#[test]
fn opening_writes_no_content_that_the_files_have_and_none_is_lost_to_an_earlier_failed_fsync() {
    for seed in 0..8 {
        let disk = SimDisk::new(seed);
        let mut store = device(&disk, 1 << 20);
        for number in 0..100 {
            hold(&mut store, &root(&ty(&format!("kind{number}")), 0), "text").unwrap();
        }
        store.commit_durably().unwrap();
        let model = Model::read(&store);
        drop(store);
        for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with("store/content")) {
            disk.fail_syncs(1);
            disk.shared().open(&path).unwrap().sync().unwrap_err();
        }

        let writes = disk.writes();
        let mut store = device(&disk, 1 << 20);
        store.run_jobs();
        assert!(disk.writes() - writes < 20, "{} writes", disk.writes() - writes);
        store.flush_next();
        store.put_meta(b"key", b"value").and_then(|()| store.remove_meta(b"key")).unwrap();
        store.commit_durably().unwrap();
        store.run_jobs();
        disk.lose_unsynced();
        drop(store);
        assert_eq!(Model::read(&device(&disk, 1 << 20)), model);
    }
}
