//! A write has one outcome. A failed fsync takes none back, and only its own fsync can leave it unconfirmed.

use instep_disk::Job;
use instep_replica::{Commit, Event, Now, Output, Replica};
use serde_json::json;

use crate::alone::{Alone, SPACE, after, config, note};

impl Alone {
    /// A device that flushes after nearly every write.
    pub fn flushing(seed: u64) -> Self {
        let Alone { disk, replica, now } = Alone::new(seed);
        drop(replica);
        let mut config = config();
        config.overlay_bytes = Some(1000);
        Self { replica: Replica::open(disk.shared(), config, seed, now).unwrap(), disk, now }
    }

    /// Takes a turn, and runs no job.
    fn turn(&mut self) -> (Vec<Job>, Vec<Event>) {
        let (mut jobs, mut events) = (Vec::new(), Vec::new());
        self.replica.tick(self.now);
        while let Some(output) = self.replica.poll(self.now) {
            match output {
                Output::Job(job) => jobs.push(job),
                Output::Event(event) => events.push(event),
                _ => {}
            }
        }
        (jobs, events)
    }

    fn write_text(&mut self, bytes: usize) -> instep_replica::Result<Commit> {
        let edit = self.patch(note(), json!("x".repeat(bytes)));
        Ok(self.replica.write(SPACE, vec![edit], 1, self.now)?.0)
    }

    fn be_killed(self) -> Self {
        self.disk.kill();
        drop(self.replica);
        Self::on(self.disk)
    }

    /// Writes until a flush is due, and gives that job without running it.
    fn until_flush(&mut self) -> Job {
        loop {
            self.write_text(2000).unwrap();
            let (mut flush, others): (Vec<_>, Vec<_>) =
                self.turn().0.into_iter().partition(|job| job.label() == "flush");
            others.into_iter().for_each(Job::run);
            if let Some(flush) = flush.pop() {
                self.run();
                return flush;
            }
        }
    }
}

fn has_failed(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::StorageFailed { .. }))
}

#[test]
fn a_flush_that_fails_fails_no_write() {
    let mut alone = Alone::flushing(0);
    let flush = alone.until_flush();
    let commit = alone.write_text(10).unwrap();
    let (fsyncs, _) = alone.turn();
    alone.disk.set_quota(0);
    flush.run();
    alone.disk.set_capacity(None);
    let (retries, events) = alone.turn();
    assert!(!has_failed(&events));
    fsyncs.into_iter().chain(retries).for_each(Job::run);
    assert!(!has_failed(&alone.run()) && alone.replica.durable() >= commit);
}

/// Its disk has room for small writes, and none for a flush.
fn on_a_full_disk() -> Alone {
    let mut alone = Alone::new(1);
    for _ in 0..40 {
        alone.write_text(16_000).unwrap();
    }
    alone.run();
    alone.disk.set_capacity(Some(alone.disk.used_bytes()));
    alone.run();
    alone
}

/// No later fsync stores what the failed one has lost. The second copy of the commits would hide that, so it is removed.
#[test]
fn a_write_that_is_confirmed_after_a_failed_fsync_is_in_the_log_itself() {
    for seed in 0..20 {
        let mut alone = Alone::new(seed);
        let commit = alone.write_text(10_000).unwrap();
        alone.disk.fail_syncs(1);
        assert!(has_failed(&alone.run()));
        alone.run();
        assert!(alone.replica.durable() >= commit);
        alone.disk.lose_unsynced();
        let disk = alone.disk.shared();
        disk.remove("store/index-1/spare-commits/0000000000").unwrap();
        disk.sync_dir("store/index-1/spare-commits").unwrap();
        assert_eq!(alone.lose_power().objects(), 1, "seed {seed}");
    }
}

/// A write that was taken back could return, if the commit that removes it were damaged.
#[test]
fn a_write_whose_fsync_fails_stays_and_is_durable_once_the_next_succeeds() {
    for mut alone in [Alone::new(1), on_a_full_disk()] {
        let before = alone.objects();
        let commit = alone.write_text(10).unwrap();
        alone.disk.fail_syncs(1);
        assert!(has_failed(&alone.run()));
        assert_eq!(alone.objects(), before + 1);
        alone.run();
        assert!(alone.replica.durable() >= commit);
        assert_eq!(alone.lose_power().objects(), before + 1);
    }
}

#[test]
fn a_kill_takes_back_no_write_that_could_be_read() {
    let mut alone = Alone::new(2);
    alone.write_text(10).unwrap();
    assert_eq!((alone.objects(), alone.be_killed().objects()), (1, 1));
}

#[test]
fn a_slow_flush_has_writers_wait_and_is_not_called_a_full_disk() {
    let mut alone = Alone::flushing(3);
    let flush = alone.until_flush();
    while !alone.replica.is_overflowing() {
        alone.write_text(16_000).unwrap();
    }
    alone.write_text(10).unwrap();
    flush.run();
    alone.run();
    assert!(!alone.replica.is_overflowing());
}

#[test]
fn a_jump_of_time_is_no_hung_disk_and_an_fsync_that_is_watched_for_30_s_is() {
    let mut alone = Alone::new(4);
    alone.write_text(10).unwrap();
    let _hanging = alone.turn();
    alone.now += Now::from_secs(3600);
    alone.turn();
    alone.write_text(10).unwrap();
    let jumped_to = alone.now;
    while alone.write_text(10).is_ok() {
        alone.turn();
        alone.now = alone.replica.next_wake().unwrap();
        alone.turn();
    }
    assert_eq!(alone.now - jumped_to, Now::from_secs(28), "the jump counts for 2 s");
}

#[test]
fn a_long_run_of_followers_is_refused_in_several_commits_children_first() {
    let mut alone = Alone::new(5);
    let batch = alone.write(vec![alone.patch(note(), json!(1)), alone.patch(note(), json!(2))]).unwrap();
    let edit = |_| alone.write_patch(after(batch[1].object, &[]), json!("x".repeat(16_000))).unwrap().change;
    let followers = Vec::from_iter((0..1000).map(edit));
    // Losing one record of the batch has the other refused.
    let store = alone.replica.store_mut();
    let (first, _) = store.scan_meta(b"o", b"o").next().unwrap().unwrap();
    store.remove_meta(&first).and_then(|()| store.commit_durably()).unwrap();
    let mut alone = alone.be_killed();
    alone.replica.tick(alone.now);
    let refused = |alone: &Alone| alone.replica.refused(SPACE, None, 2000).unwrap().items;
    let some = Vec::from_iter(refused(&alone).iter().map(|it| it.id));
    assert!((1..500).contains(&some.len()) && followers.ends_with(&some), "{}", some.len());
    for _ in 0..9 {
        drop(alone.run());
    }
    assert_eq!(refused(&alone).len(), 1001);
}

#[test]
fn the_longest_beat_overflows_nothing() {
    let mut depot = crate::Depot::new(6);
    depot.world.set_beat(depot.crew, Now::MAX);
    depot.world.crash(depot.crew, instep_sim::Crash::Kill);
    depot.world.start(depot.crew);
    depot.world.sync(depot.crew);
    depot.world.run_for(instep_sim::secs(10));
    assert!(depot.world.status(depot.crew).in_step);
}

#[test]
fn beside_a_log_of_changed_objects_a_read_is_to_wait_for_its_own_objects_fsync_alone() {
    let mut alone = Alone::new(7);
    let [edited, other] = [(); 2].map(|()| alone.write_patch(note(), json!({})).unwrap().object);
    let awaited = |alone: &Alone| [edited, other].map(|it| alone.replica.unconfirmed_write(SPACE, &[it]).unwrap());
    assert_eq!(awaited(&alone), [None, None]);
    alone.replica.first_changed_cursor(SPACE, alone.now).unwrap();
    alone.run();
    let (commit, _) =
        alone.replica.write(SPACE, vec![alone.patch(after(edited, &[]), json!(1))], 1, alone.now).unwrap();
    assert_eq!(awaited(&alone), [Some(commit), None]);
    alone.run();
    assert_eq!(awaited(&alone), [None, None]);
}

/// Tables may have rows of the strays, and no erasure heeds those once the copy has begun.
#[test]
fn the_tables_are_wiped_when_the_copy_of_a_type_begins() {
    let mut alone = Alone::new(0);
    let store = alone.replica.store_mut();
    let root = instep_model::Root { space: SPACE, ty: crate::ty("note"), author: config().key.id(), nonce: [0; 16] };
    let known = instep_model::Heads::one(root.id().erased_head());
    store.insert(&root, known).unwrap();
    store.note_strays(SPACE, &root.ty);
    store.wipe_strays(SPACE, &root.ty);
    store.commit_durably().unwrap();
    assert_eq!(alone.replica.last_erasure(SPACE).unwrap(), 0);
    alone.run();
    assert_ne!(alone.replica.last_erasure(SPACE).unwrap(), 0);
}

#[test]
fn a_disk_that_hangs_is_noticed_among_large_writes_alone() {
    let mut alone = Alone::new(0);
    let syncs_in = |alone: &mut Alone, seconds| {
        let before = alone.disk.syncs();
        for _ in 0..seconds {
            alone.run();
        }
        alone.disk.syncs() - before
    };
    syncs_in(&mut alone, 3);
    let quick = alone.replica.begin_large_write(alone.now).unwrap();
    assert_eq!(syncs_in(&mut alone, 1), 0);
    drop(quick);
    assert_eq!(syncs_in(&mut alone, 60), 0);

    // On a sound disk a write may last for any time.
    let slow = alone.replica.begin_large_write(alone.now).unwrap();
    assert!((1..40).contains(&syncs_in(&mut alone, 300)));
    drop((slow, alone.replica.begin_large_write(alone.now).unwrap()));

    let (_hung, mut jobs) = (alone.replica.begin_large_write(alone.now).unwrap(), Vec::new());
    for _ in 0..33 {
        alone.now += Now::from_secs(1);
        alone.replica.tick(alone.now);
        while let Some(output) = alone.replica.poll(alone.now) {
            if let Output::Job(job) = output {
                jobs.push(job);
            }
        }
    }
    let error = alone.replica.begin_large_write(alone.now).unwrap_err();
    assert!(error.to_string().contains("does not answer"), "{error}");
    for job in jobs {
        job.run();
    }
    alone.run();
    alone.replica.begin_large_write(alone.now).unwrap();
}

#[test]
fn a_long_write_can_start_an_object_that_the_outbox_has_already() {
    let mut alone = Alone::new(0);
    let mut object = None;
    for time_ms in [1, 2] {
        let place = (SPACE, &crate::ty("note"), &"form".parse().unwrap());
        let put = alone.replica.stager().put(place, br#"{"n": 1}"#, Default::default()).unwrap();
        let instep_replica::Put::Write(mut staged) = put else { panic!("there is no earlier put") };
        let mut write = alone.replica.begin_write(SPACE, alone.now).unwrap();
        let edit = instep_replica::Edit { target: staged.target, content: staged.contents.remove(0) };
        object = Some(write.add(vec![edit], time_ms).unwrap()[0].object);
        alone.replica.store_slice(&mut write, alone.now).unwrap();
        alone.finish(write).unwrap();
        alone.run();
    }
    let shown = |alone: &Alone| {
        let heads = alone.replica.entry(SPACE, object.unwrap()).unwrap().heads.len();
        (heads, alone.replica.status(SPACE, alone.now).unwrap().counts.present, alone.replica.digest(SPACE).unwrap())
    };
    let before = shown(&alone);
    assert_eq!((before.0, before.1), (2, 1));
    assert_eq!(shown(&alone.lose_power()), before);
}
