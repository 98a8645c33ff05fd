//! The fixed set of random runs.

use instep_sim::run_seed;

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in 0..100 {
        println!("to replay: cargo run --release -p instep-sim -- --first {seed} --trace");
        run_seed(seed, false);
    }
}

/// A change to the protocol may alter a seed's course, so these guard their faults only until then.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    for seed in [61_397, 77_749, 95_999] {
        run_seed(seed, false);
    }
}

#[test]
fn a_seed_replays_frame_for_frame() {
    for seed in 100..110 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    }
    assert_ne!(run_seed(100, false).fingerprint, run_seed(101, false).fingerprint);
}
