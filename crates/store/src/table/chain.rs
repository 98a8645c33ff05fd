//! Choosing, among the runs that opening finds, those that hold each flush once.
//!
//! A merge that fails or is cut short can leave its run beside the ones that it was made from. Later merges take no notice
//! of it, so it may overlap theirs in any way.

use std::collections::BTreeMap;

/// The first and the last flush of a run.
pub type Generations = (u64, u64);

/// What speaks against a chain, worst first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    flushes_without_sound_run: u64,
    flushes_without_file: u64,
    runs: u64,
}

/// The best runs for `all` flushes, oldest first. `stored` says of each run whether it is sound.
/// Where none fits, the chain has a run that is not stored.
pub fn best(stored: &BTreeMap<Generations, bool>, all: Generations) -> Vec<Generations> {
    let end = all.1 + 1;
    let mut bounds = vec![all.0];
    bounds.extend(stored.keys().flat_map(|(first, last)| [*first, last + 1]));
    bounds.retain(|bound| (all.0..end).contains(bound));
    bounds.sort_unstable();
    bounds.dedup();
    // For each bound, the cost of the best chain from there on, and where its first run ends.
    let mut chains = BTreeMap::from([(end, (Cost::default(), end))]);
    for &first in bounds.iter().rev() {
        let extended = chains.iter().map(|(&next, &(mut cost, _))| {
            let is_sound = stored.get(&(first, next - 1));
            cost.runs += 1;
            if is_sound != Some(&true) {
                cost.flushes_without_sound_run += next - first;
            }
            if is_sound.is_none() {
                cost.flushes_without_file += next - first;
            }
            (cost, next)
        });
        let best = extended.min().expect("a chain can always go straight to the end");
        chains.insert(first, best);
    }
    let mut chain = Vec::new();
    let mut first = all.0;
    while first < end {
        let (_, next) = chains[&first];
        chain.push((first, next - 1));
        first = next;
    }
    chain
}

#[test]
fn no_leftover_makes_a_gap_in_a_chain_that_is_whole() {
    let all_runs = Vec::from_iter((1..=5).flat_map(|first| (first..=5).map(move |last| (first, last))));
    for subset in 0..1u32 << all_runs.len() {
        let runs = all_runs.iter().enumerate().filter(|(at, _)| subset & 1 << at != 0);
        let stored = BTreeMap::from_iter(runs.map(|(_, run)| (*run, true)));
        let mut reached = vec![1];
        for (first, last) in stored.keys() {
            if reached.contains(first) {
                reached.push(last + 1);
            }
        }
        let chain = best(&stored, (1, 5));
        assert!(chain.iter().flat_map(|(first, last)| *first..=*last).eq(1..=5));
        assert_eq!(chain.iter().all(|run| stored.contains_key(run)), reached.contains(&6), "{stored:?}");
    }
}
