//! A node's large commits, which leave their hashing to jobs.

use instep_disk::{Job, SimDisk};
use instep_model::SetHash;
use instep_store::Store;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::world::*;

const OVERLAY_BYTES: usize = 64 << 20;

/// Gives `count` trees of two types new heads, and follows that in `heads`.
fn write(store: &mut Store, heads: &mut [Option<u64>], count: usize, random: &mut SmallRng) {
    let types = [ty("order"), ty("reading")];
    for _ in 0..count {
        let (tree, new) = (random.random_range(0..heads.len()), random.random());
        store.insert(&root(&types[tree % 2], tree as u64), head(new)).unwrap();
        heads[tree] = Some(new);
    }
}

fn check(store: &Store, heads: &[Option<u64>]) {
    for (parity, ty) in [ty("order"), ty("reading")].iter().enumerate() {
        let mut hash = SetHash::default();
        for (tree, known) in heads.iter().enumerate().skip(parity).step_by(2) {
            known.inspect(|known| hash.insert(&root(ty, tree as u64).id(), &head(*known)));
        }
        assert_eq!(store.digest(SPACE, ty), hash.digest());
        assert_eq!(store.set_hash(SPACE, ty).unwrap(), hash);
    }
}

#[test]
fn a_digest_is_right_whichever_jobs_have_run() {
    for seed in 0..6 {
        let (disk, random) = (SimDisk::new(seed), &mut SmallRng::seed_from_u64(seed));
        let (mut store, mut heads, mut jobs) = (node(&disk, OVERLAY_BYTES), [None; 200], Vec::<Job>::new());
        for _ in 0..250 {
            let (before, count) = (heads, [1, 20, 300, 600][random.random_range(0..4)]);
            write(&mut store, &mut heads, count, random);
            if random.random_ratio(1, 10) {
                check(&store, &heads);
            }
            if random.random_ratio(1, 8) {
                store.rollback();
                heads = before;
            } else {
                store.commit().unwrap();
            }
            jobs.extend(std::iter::from_fn(|| store.next_job()));
            jobs.extract_if(.., |_| random.random_ratio(1, 3)).for_each(Job::run);
            if random.random_ratio(1, 40) {
                store.sync().unwrap();
                jobs.clear();
                drop(store);
                store = node(&disk, OVERLAY_BYTES);
            }
            if random.random_ratio(1, 3) {
                check(&store, &heads);
            }
        }
        check(&store, &heads);
    }
}

#[test]
fn only_a_large_commit_takes_a_job_and_a_long_run_of_them_still_settles() {
    let (disk, random) = (SimDisk::new(0), &mut SmallRng::seed_from_u64(0));
    let (mut store, mut heads) = (node(&disk, OVERLAY_BYTES), [None; 200]);
    let mut takes_a_job = |count| {
        write(&mut store, &mut heads, count, random);
        store.commit().unwrap();
        std::iter::from_fn(|| store.next_job()).map(|job| (job.label(), job.run()).0).filter(|it| *it == "hash").count()
    };
    takes_a_job(200);
    assert_eq!(takes_a_job(10), 0);
    assert_eq!((0..70).map(|_| takes_a_job(500)).sum::<usize>(), 69);
}
