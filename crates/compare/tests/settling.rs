//! Comparisons settle, whatever differs and whatever is written meanwhile.

mod memory;

use instep_compare::{Comparison, answer};
use instep_model::{ChangeId, Prefix};
use memory::{Memory, random_heads, settle};
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

/// A copy of `node` in which each tree is stale, missing, or joined by one that the node lacks, with these chances.
fn diverged(node: &Memory, [stale, missing, extra]: [f64; 3], rng: &mut StdRng) -> Memory {
    let mut device = node.clone();
    for (tree, entry) in &node.entries {
        if rng.random_bool(stale) {
            let heads = (0..rng.random_range(1..3)).map(|_| ChangeId(rng.random())).collect();
            device.entries.insert(*tree, (entry.0, entry.1, heads));
        }
        if rng.random_bool(missing) {
            device.entries.remove(tree);
        }
        if rng.random_bool(extra) {
            device.entries.extend([node.random_entry(rng)]);
        }
    }
    device
}

fn chance() -> impl Strategy<Value = f64> {
    prop::sample::select(vec![0.0, 0.0, 0.001, 0.05, 0.6, 1.0])
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn any_difference_is_mended(seed: u64, trees in prop_oneof![0..20usize, 0..6000usize], chances in [chance(), chance(), chance()]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut node = Memory::random(trees, rng);
        let mut device = diverged(&node, chances, rng);
        let cost = settle(&mut device, &mut node, rng, |_, _| {});
        prop_assert!(cost.passes <= 2, "{cost:?}");
    }

    #[test]
    fn nonsense_is_an_error_or_harmless(bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..40)) {
        let index = Memory::random(100, &mut StdRng::seed_from_u64(1));
        prop_assert!(answer(&index, &bytes).map_or(true, |answer| answer.len() < 1 << 18));
        let mut comparison = Comparison::new(100, 0, 1);
        let (id, _) = comparison.next_ask(&index).unwrap().unwrap();
        prop_assert!(comparison.answered(&index, id, &bytes.into()).map_or(true, |repairs| repairs.remove.is_empty()));
    }
}

#[test]
fn the_number_of_rounds_does_not_grow_with_the_write_rate() {
    let rounds = [0, 10, 2000].map(|writes_per_answer| {
        let rng = &mut StdRng::seed_from_u64(2);
        let mut node = Memory::random(100_000, rng);
        let mut device = diverged(&node, [0.01, 0.001, 0.0], rng);
        let writer = &mut StdRng::seed_from_u64(3);
        let cost = settle(&mut device, &mut node, rng, |device, node| {
            for _ in 0..writes_per_answer {
                let Some((&tree, _)) = node.from(Prefix(writer.random())).next() else { continue };
                let heads = random_heads(writer);
                for entry in [&mut *node, &mut *device].into_iter().filter_map(|index| index.entries.get_mut(&tree)) {
                    entry.2 = heads.clone();
                }
            }
        });
        cost.rounds
    });
    assert!(rounds.iter().all(|rounds| *rounds <= 12), "{rounds:?}");
}

#[test]
fn a_device_that_has_more_than_an_empty_node_drops_it_all() {
    let rng = &mut StdRng::seed_from_u64(4);
    let cost = settle(&mut Memory::random(3000, rng), &mut Memory::random(0, rng), rng, |_, _| {});
    assert_eq!((cost.passes, cost.rounds), (1, 1));
}

#[test]
fn a_join_resumes_without_listing_again_what_it_has() {
    let rng = &mut StdRng::seed_from_u64(5);
    let mut node = Memory::random(150_000, rng);
    let whole = settle(&mut Memory::random(0, rng), &mut node, rng, |_, _| {});
    assert!(whole.bytes < 64 * 150_000, "{whole:?}");

    let mut device = node.clone();
    device.entries.retain(|tree, _| tree.0[0] < 200);
    let missing = 150_000 - device.entries.len();
    let rest = settle(&mut device, &mut node, rng, |_, _| {});
    assert!(rest.bytes < 64 * missing, "{rest:?} for {missing}");
}

#[test]
fn answers_are_cut_short_where_the_node_has_far_more_than_it_said() {
    let rng = &mut StdRng::seed_from_u64(6);
    let (node, device) = (Memory::random(150_000, rng), Memory::random(20, rng));
    let mut comparison = Comparison::new(20, 0, 1);
    let mut listed = 0;
    while let Some((id, ask)) = comparison.next_ask(&device).unwrap() {
        let answer = answer(&node, &ask).unwrap();
        assert!(answer.len() < 1 << 20);
        listed += comparison.answered(&device, id, &answer).unwrap().items.len();
    }
    assert!(comparison.is_done());
    assert!((149_980..=150_000).contains(&listed), "{listed}");
}
