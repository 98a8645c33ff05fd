//! Questions about histories, checked against the definitions on random graphs.

use std::collections::BTreeSet;

use instep_disk::SimDisk;
use instep_model::{Change, ChangeId, Heads, Root, Since};
use instep_store::{Config, Fit, NodeLog, Side, StoreOf, Tip, device::ContentFiles};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::world::*;

fn ancestry(changes: &[Change], heads: &[ChangeId]) -> BTreeSet<ChangeId> {
    let mut ids: BTreeSet<_> = heads.iter().copied().collect();
    for change in changes.iter().rev() {
        if ids.contains(&change.id()) {
            ids.extend(change.parents.iter());
        }
    }
    ids
}

/// Asks until nothing is left, and gives all that came.
pub fn pull_all(store: &StoreOf<impl Side>, root: &Root, tip: &Tip, mut held: Heads, max_bytes: usize) -> Vec<Change> {
    let (mut all, mut next) = (Vec::new(), Some(Since::Heads(held.clone())));
    while let Some(since) = next {
        let lacking = store.changes_since((SPACE, &root.ty, root.id()), tip, &since, max_bytes).unwrap();
        assert!(lacking.changes.len() <= 1 + max_bytes / 150);
        for stored in &lacking.changes {
            held.advance(&stored.change);
        }
        all.extend(lacking.changes.into_iter().map(|stored| stored.change));
        next = lacking.rest.or_else(|| lacking.is_cut.then(|| Since::Heads(held.clone())));
    }
    all
}

#[test]
fn answers_match_the_definitions_at_every_tip() {
    fn check<S: Either>(seed: u64) {
        let (disk, random) = (SimDisk::new(0), &mut SmallRng::seed_from_u64(seed));
        // The smaller the overlay, the sooner a history counts as long.
        let overlay_bytes = [2 << 10, 30 << 10, 1 << 20][seed as usize % 3];
        let mut store = StoreOf::<S>::open(disk.shared(), Config { overlay_bytes, ..usual::<S>() }).unwrap();
        let (root, order) = (root(&ty("order"), seed), ty("order"));
        let (tree, mut changes, mut tips) = (root.id(), Vec::<Change>::new(), vec![Tip::default()]);
        for number in 0..[8usize, 120, 120, 200][seed as usize / 8] {
            let reach = if random.random_ratio(1, 8) { number } else { 3 };
            let count = if number == 0 || random.random_ratio(1, 30) { 0 } else { random.random_range(1..3) };
            let mut parents: Vec<_> =
                (0..count).map(|_| changes[random.random_range(number.saturating_sub(reach)..number)].id()).collect();
            if seed >= 16 && random.random_ratio(1, 4) {
                parents = tips[number].heads.to_vec();
            }
            let change = change(tree, &parents, &format!("{number:100}"));
            assert_eq!(store.fit(SPACE, &order, &tips[number], &change).unwrap(), Fit::New);
            tips.push(add(&mut store, &root, &change).held);
            changes.push(change);
            if random.random() {
                store.commit().unwrap();
                store.run_jobs();
            }
        }
        for _ in 0..200 {
            let stored = random.random_range(0..tips.len());
            let (tip, has) = (&tips[stored], |id: &ChangeId| changes[..stored].iter().any(|change| change.id() == *id));
            let absent = |ids: &[ChangeId]| -> Vec<_> {
                ids.iter().copied().filter(|id| !has(id) && *id != tree.as_change()).collect()
            };
            let probe = &changes[random.random_range(0..changes.len())];
            let expected = match absent(&probe.parents) {
                _ if has(&probe.id()) => Fit::Held,
                missing if missing.is_empty() => Fit::New,
                missing => Fit::MissingParents(missing),
            };
            assert_eq!(store.fit(SPACE, &order, tip, probe).unwrap(), expected);

            let held: Heads =
                (0..random.random_range(0..3)).map(|_| changes[random.random_range(0..changes.len())].id()).collect();
            assert_eq!(store.missing(SPACE, &order, tree, tip, &held).unwrap(), absent(&held));
            let covered = ancestry(&changes[..stored], &held);
            let is_lacking = |change: &&Change| !covered.contains(&change.id());
            let expected: Vec<_> = changes[..stored].iter().filter(is_lacking).collect();
            let max_bytes = [0, 2000, usize::MAX][random.random_range(0..3)];
            let lacking = store.changes_after(SPACE, &order, tree, tip, &held, max_bytes).unwrap();
            assert_eq!(lacking.unknown, absent(&held));
            assert_eq!(lacking.changes.is_empty(), expected.is_empty());
            assert_eq!(lacking.is_cut, lacking.changes.len() < expected.len());
            assert!(
                lacking
                    .changes
                    .iter()
                    .map(|stored| &stored.change)
                    .eq(expected[..lacking.changes.len()].iter().copied())
            );
            let pulled = pull_all(&store, &root, tip, held, max_bytes);
            assert!(pulled.iter().filter(is_lacking).eq(expected));
        }
    }
    for seed in 0..32 {
        if seed % 2 == 0 { check::<NodeLog>(seed) } else { check::<ContentFiles>(seed) }
    }
}

#[test]
fn the_usual_questions_read_no_old_change() {
    let (disk, root) = (SimDisk::new(0), root(&ty("order"), 0));
    let mut store = device(&disk, 1 << 20);
    let changes: Vec<_> = (0..5).map(|number| hold(&mut store, &root, &format!("step {number}")).unwrap()).collect();
    // Until a flush, the commit would mend the damage.
    store.flush_next();
    store.commit().unwrap();
    store.run_jobs();
    // The last record takes its parent's id from the one before, which names its own.
    assert_eq!(flip(&disk, "store/content", b"step 2"), 1);
    let tip = store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap().held;
    assert_eq!(store.fit(SPACE, &root.ty, &tip, &changes[4]).unwrap(), Fit::Held);
    assert_eq!(store.fit(SPACE, &root.ty, &tip, &change(root.id(), &tip.heads, "next")).unwrap(), Fit::New);
    let lacking =
        store.changes_after(SPACE, &root.ty, root.id(), &tip, &Heads::one(changes[3].id()), usize::MAX).unwrap();
    assert_eq!(lacking.changes.len(), 1);
    assert!(store.fit(SPACE, &root.ty, &tip, &changes[1]).is_err());
}

#[test]
fn a_rolled_back_history_is_forgotten() {
    let (mut store, root) = (device(&SimDisk::new(0), 1 << 20), root(&ty("order"), 0));
    let grow = |store: &mut instep_store::device::Store, text: &str| {
        let changes: Vec<_> = (0..200).map(|_| hold(store, &root, text).unwrap()).collect();
        (changes, store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap().held)
    };
    let (undone, tip) = grow(&mut store, "one");
    assert_eq!(store.fit(SPACE, &root.ty, &tip, &undone[0]).unwrap(), Fit::Held);
    store.rollback();
    let (_, tip) = grow(&mut store, "two");
    assert_eq!(store.fit(SPACE, &root.ty, &tip, &undone[0]).unwrap(), Fit::New);
}
