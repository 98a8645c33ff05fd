use instep_disk::SimDisk;
use instep_model::SpaceId;

use super::*;
use crate::runs::{Form, Piece};

const RUN_BYTES: usize = 1 << 20;

fn key(number: u8) -> Key {
    let form = Form::Stored(Default::default(), None);
    Key {
        to: 1000,
        from: number.into(),
        place: usize::from(number % 2),
        form,
        piece_bytes: 1,
        space: SpaceId::default(),
    }
}

fn run(number: u8) -> Arc<Run> {
    Arc::new(Run { pieces: vec![Piece::new(vec![number; RUN_BYTES].into(), 1000)], ..Run::default() })
}

struct Rig {
    disk: SimDisk,
    cache: DiskCache,
    now: Now,
}

impl Rig {
    fn with_runs(runs: u8, most_bytes: u64) -> Self {
        let disk = SimDisk::new(0);
        let mut rig = Self { cache: DiskCache::new(disk.shared(), most_bytes), disk, now: Now::ZERO };
        for number in 0..runs {
            rig.put(number);
        }
        rig
    }

    fn put(&mut self, number: u8) {
        self.cache.put(&key(number), &run(number), self.now);
        self.pass(LOOK);
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        while let Some(job) = self.cache.tend(self.now) {
            job.run();
        }
    }

    /// Whether that run can be read. It must then be right.
    fn has(&mut self, number: u8) -> bool {
        let read = self.cache.read(&key(number), self.now).and_then(|work| work());
        read.inspect(|read| assert!(read.pieces[0].batch == run(number).pieces[0].batch)).is_some()
    }

    fn files(&self) -> usize {
        self.disk.files().len()
    }
}

#[test]
fn the_least_recently_used_runs_make_room_and_the_rest_expire() {
    let mut rig = Rig::with_runs(3, 7 * RUN_BYTES as u64 / 2);
    assert!(rig.has(0));
    rig.put(3);
    assert_eq!([0, 1, 2, 3].map(|number| rig.has(number)), [true, false, true, true]);
    assert_eq!(rig.files(), 3);
    rig.pass(LIFE);
    assert_eq!((rig.files(), rig.cache.is_in_use()), (0, false));
}

#[test]
fn a_file_that_is_flipped_cut_missing_or_another_is_not_taken_for_its_run() {
    let mut rig = Rig::with_runs(5, u64::MAX);
    let disk = rig.disk.shared();
    rig.disk.flip_byte(&path(1), 5000);
    disk.open(&path(2)).unwrap().truncate(5000).unwrap();
    disk.rename(&path(3), &path(4)).unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(|number| rig.has(number)), [false, false, false, false, true]);
}

#[test]
fn it_shrinks_to_nothing_as_the_disk_fills() {
    let mut rig = Rig::with_runs(8, u64::MAX);
    // Each size has 12 MiB of headroom, but for the last.
    for (mib, files) in [(48, 8), (24, 4), (4, 0)] {
        rig.disk.set_capacity(Some(mib << 20));
        rig.pass(LOOK);
        assert_eq!(rig.files(), files, "on {mib} MiB");
    }
}

#[test]
fn a_quota_empties_it_for_a_while() {
    let mut rig = Rig::with_runs(2, u64::MAX);
    rig.disk.set_quota(5 * RUN_BYTES as u64 / 2);
    rig.put(2);
    rig.put(3);
    assert_eq!((rig.files(), rig.cache.bytes), (0, 0));
    rig.pass(REST);
    rig.put(3);
    assert!(rig.has(3));
}

#[test]
fn a_type_that_is_forgotten_leaves_no_file_whatever_was_under_way() {
    let mut rig = Rig::with_runs(2, u64::MAX);
    rig.cache.put(&key(3), &run(3), rig.now);
    let writing = rig.cache.tend(rig.now).unwrap();
    rig.cache.put(&key(5), &run(5), rig.now);
    rig.cache.forget(|key| key.place == 1);
    writing.run();
    rig.pass(Duration::ZERO);
    assert_eq!([0, 1, 3, 5].map(|number| rig.has(number)), [true, false, false, false]);
    assert_eq!(rig.files(), 1);
}

#[test]
fn a_start_removes_what_the_last_one_left() {
    let mut rig = Rig::with_runs(2, u64::MAX);
    rig.cache = DiskCache::new(rig.disk.shared(), u64::MAX);
    assert!(!rig.has(0) && rig.cache.has_work());
    rig.pass(Duration::ZERO);
    assert_eq!(rig.files(), 0);
}
