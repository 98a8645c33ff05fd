//! The fixed set of random runs.

use instep_sim::{
    Holes, run_bundle_seed, run_crowd_seed, run_log_seed, run_map_seed, run_mixed_seed, run_private_seed, run_seed,
    run_site_seed, run_zone_seed,
};

#[test]
fn the_first_seeds_keep_every_promise() {
    let (mut went_on, mut waited, mut heads_first, mut packs, mut repeats) = (0, 0, 0, 0, 0);
    for seed in 0..100 {
        println!("to replay: cargo run --release -p instep-sim -- --first {seed} --trace");
        let outcome = run_seed(seed, false);
        went_on += outcome.went_on;
        waited += outcome.waited;
        heads_first += usize::from(outcome.heads_first > 0);
        packs += outcome.packs;
        repeats += outcome.faults.get("SecondObject").unwrap_or(&0);
    }
    assert!(repeats >= 2, "only {repeats} seeds have a second object refused");
    assert!(packs >= 500, "the nodes have made only {packs} packs");
    assert!(heads_first >= 6, "only {heads_first} seeds have a node take heads first");
    assert!(went_on >= 500 && waited >= 15, "the checks during faults have become rare: {went_on} and {waited}");
}

#[test]
fn the_first_seeds_that_damage_logs_meet_holes_and_keep_every_promise() {
    let run = |seed| {
        println!("to replay: cargo run --release -p instep-sim -- --logs --first {seed} --trace");
        run_log_seed(seed, false).holes
    };
    let holes: Holes = (0..160).map(run).sum();
    assert!(holes.saved_in_streams >= 50 && holes.unsaved_in_streams > 0, "streams miss the damage: {holes:?}");
    assert!(holes.saved_in_replays >= 10 && holes.unsaved_in_replays >= 5, "replays miss the damage: {holes:?}");
}

#[test]
fn the_first_seeds_with_zones_lose_some_and_keep_every_promise() {
    let (mut outages, mut maps, mut went_on, mut played) = (0, 0, 0, 0);
    for seed in 0..40 {
        // Changes of map are rare, and any change to the protocol alters which seeds have one.
        if seed >= 20 && maps >= 8 && went_on >= 5 * played {
            break;
        }
        println!("to replay: cargo run --release -p instep-sim -- --zones --first {seed} --trace");
        let outcome = run_zone_seed(seed, false);
        outages += outcome.faults.get("ZoneOutage").unwrap_or(&0);
        maps += outcome.faults.get("MapChange").unwrap_or(&0);
        went_on += outcome.went_on;
        played += 1;
    }
    assert!(outages >= 20 && maps >= 8 && went_on >= 5 * played, "{outages} outages, {maps} maps, {went_on} checks");
}

#[test]
fn the_first_seeds_that_dwell_on_changes_of_map_keep_every_promise() {
    let (mut changes, mut withdrawals) = (0, 0);
    for seed in 0..8 {
        println!("to replay: cargo run --release -p instep-sim -- --maps --first {seed} --trace");
        let outcome = run_map_seed(seed, false);
        changes += outcome.faults.get("LargeMapChange").unwrap_or(&0);
        withdrawals += outcome.faults.get("Withdrawal").unwrap_or(&0);
    }
    assert!(changes >= 4 && withdrawals >= 2, "{changes} changes, {withdrawals} withdrawals");
}

#[test]
fn the_first_seeds_that_mix_all_features_keep_every_promise() {
    let mut counts = [("Cutoff", 0), ("Erasure", 0), ("Put", 0), ("LoneRecord", 0), ("Backup", 0)];
    for seed in 0..16 {
        println!("to replay: cargo run --release -p instep-sim -- --mixed --first {seed} --trace");
        let outcome = run_mixed_seed(seed, false);
        for (what, count) in &mut counts {
            *count += outcome.faults.get(*what).unwrap_or(&0);
        }
    }
    assert!(counts.iter().all(|(_, count)| *count >= 5), "a feature has become rare: {counts:?}");
}

#[test]
fn the_first_seeds_with_sites_keep_every_promise() {
    let mut counts =
        [("ServedByABox", 0), ("Site(Box", 0), ("Site(Move", 0), ("Lie(", 0), ("Erasure", 0), ("Cutoff", 0)];
    for seed in 0..16 {
        println!("to replay: cargo run --release -p instep-sim -- --sites --first {seed} --trace");
        let faults = run_site_seed(seed, false).faults;
        for (what, count) in &mut counts {
            *count += faults.iter().filter(|(name, _)| name.starts_with(*what)).map(|(_, times)| times).sum::<u64>();
        }
    }
    assert!(counts.iter().all(|(_, count)| *count >= 5), "a part of them has become rare: {counts:?}");
    assert_eq!(run_site_seed(3, false), run_site_seed(3, false), "a seed with a liar does not replay");
}

#[test]
fn the_first_seeds_with_private_types_keep_every_promise() {
    let mut changes = 0;
    for seed in 0..10 {
        println!("to replay: cargo run --release -p instep-sim -- --private --first {seed} --trace");
        changes += run_private_seed(seed, false).faults.get("Readers").unwrap_or(&0);
    }
    assert!(changes >= 30, "only {changes} changes of who may read");
}

/// The next seed of its kind is 37.
const WITH_BATCHES_THAT_TAKE_THE_DISK_LONG: u64 = 5;

/// Narrow links between nodes, and slow disks.
#[test]
fn crowds_that_are_too_much_for_the_nodes_hold_up_nobody() {
    for seed in (0..36).filter(|seed| seed % 4 < 2 && *seed != WITH_BATCHES_THAT_TAKE_THE_DISK_LONG) {
        println!("to replay: cargo run --release -p instep-sim -- --crowds --first {seed} --trace");
        run_crowd_seed(seed, false);
    }
}

/// Photos and batches on a bloated uplink.
#[test]
fn crowds_that_bring_backlogs_hold_up_nobody() {
    for seed in [3, 27] {
        println!("to replay: cargo run --release -p instep-sim -- --crowds --first {seed} --trace");
        run_crowd_seed(seed, false);
    }
}

#[test]
#[should_panic(expected = "bulk held up another space's")]
fn long_batches_on_slow_disks_hold_up_nobody() {
    run_crowd_seed(WITH_BATCHES_THAT_TAKE_THE_DISK_LONG, false);
}

#[test]
#[should_panic(expected = "bulk held up another space's")]
fn many_uploads_on_an_uplink_with_a_short_queue_hold_up_nobody() {
    for seed in [2, 6, 34] {
        run_crowd_seed(seed, false);
    }
}

#[test]
#[should_panic(expected = "bulk held up another space's")]
fn many_uploads_on_an_uplink_with_a_long_queue_hold_up_nobody() {
    for seed in [15_400_075, 15_400_067, 15_400_079] {
        run_crowd_seed(seed, false);
    }
}

#[test]
#[should_panic(expected = "as a head beside its descendant")]
fn after_a_restore_no_head_of_a_pending_object_follows_another() {
    run_seed(19_000_090, false);
}

#[test]
#[should_panic(expected = "keeps in payloads/")]
fn a_payload_that_arrives_as_its_object_is_erased_goes_too() {
    run_private_seed(19_300_068, false);
}

/// Any change to the protocol alters a seed's course, so these no longer meet the faults that they once found. They are
/// worth as much as any other seeds. A fault that a seed finds needs a scenario.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    for seed in [1077, 3779, 30_209, 45_614, 61_397, 74_078, 77_749, 95_999] {
        run_seed(seed, false);
    }
    run_log_seed(36_978, false);
}

#[test]
fn a_backup_is_sound_after_a_killed_run_and_a_power_cut() {
    run_seed(10_017_174, false);
}

#[test]
fn a_seed_replays_frame_for_frame() {
    for seed in 100..110 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    }
    for seed in 100..103 {
        assert_eq!(run_log_seed(seed, false), run_log_seed(seed, false), "seed {seed} of those that damage logs");
    }
    assert_ne!(run_seed(100, false).fingerprint, run_seed(101, false).fingerprint);
}

#[test]
fn the_first_seeds_with_bundles_keep_every_promise() {
    let mut proposals = 0;
    for seed in 0..8 {
        println!("to repeat: cargo run --release -p instep-sim -- --bundles --first {seed} --trace");
        proposals += run_bundle_seed(seed, false).faults.get("Proposal").copied().unwrap_or(0);
    }
    assert!(proposals > 0);
}
