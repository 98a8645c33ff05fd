//! A history that is trimmed and rebuilt at any moment, against one that has recorded everything.

use instep_disk::{Job, SimDisk};
use instep_model::{Body, Kind, Root, Signature};
use instep_store::{Config, Tip};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;

const SPACE: SpaceId = SpaceId([1; 32]);

struct Twins {
    store: Store,
    whole: History,
    trimmed: History,
    trees: Vec<TreeId>,
    random: SmallRng,
}

impl Twins {
    fn new(seed: u64) -> Self {
        let config = Config { overlay_bytes: 16 << 10, ..Config::node(0) };
        let store = Store::open(SimDisk::new(0).shared(), config).unwrap();
        let [whole, trimmed] = [(); 2].map(|()| History::new(SPACE, TypeName::new("order").unwrap(), 0, false));
        Self { store, whole, trimmed, trees: Vec::new(), random: SmallRng::seed_from_u64(seed) }
    }

    /// Starts a tree, adds to one, or forks one.
    fn write(&mut self) {
        let Self { store, random, trees, .. } = self;
        let (ty, author) = (self.whole.ty.clone(), DeviceId::default());
        let root = Root { space: SPACE, ty: ty.clone(), author, nonce: random.random() };
        let old = trees.choose(random).copied().filter(|_| random.random_ratio(3, 4));
        let tree = old.unwrap_or_else(|| root.id());
        trees.extend(old.is_none().then_some(tree));
        let stub = store.stub(SPACE, &ty, tree).unwrap();
        let tip = stub.map_or_else(Tip::default, |stub| stub.held);
        let last = store.history(SPACE, &ty, tree, &tip).next().map(|stored| stored.unwrap().change);
        let parents = match last {
            None => Heads::one(tree.as_change()),
            Some(last) if !last.is_first() && random.random_ratio(1, 4) => last.parents.clone(),
            Some(_) => tip.heads.clone(),
        };
        let (payload, signature) = (Payload::Inline(Bytes::new()), Signature([0; 64]));
        let body = Body { parents, author, time_ms: store.log_end(), kind: Kind::Opaque, payload, signature };
        let logged = store.log_change(SPACE, &ty, Some(&root), &tip, &Change::new(tree, body).unwrap(), 0).unwrap();
        store.log_sync_job().into_iter().for_each(Job::run);
        self.whole.record(store, &logged).unwrap();
        self.trimmed.record(store, &logged).unwrap();
        store.index_change(&logged).unwrap();
        store.commit().unwrap();
        store.run_jobs();
    }

    fn write_or_trim(&mut self) {
        (0..self.random.random_range(0..60)).for_each(|_| self.write());
        if self.random.random_ratio(1, 4) {
            (0..self.random.random_range(0..20)).for_each(|_| self.trimmed.shrink());
        }
    }

    fn assert_alike(&mut self) {
        for (detail, from) in [(Detail::Heads, self.trimmed.from), (Detail::Content, self.trimmed.content_from)] {
            for cursor in [from, self.random.random_range(from..=self.whole.changed)] {
                let [whole, trimmed] = [&mut self.whole, &mut self.trimmed]
                    .map(|history| history.piece(&self.store, cursor, detail, usize::MAX / 2, false).batch);
                assert!(whole == trimmed, "{detail:?} after {cursor}");
            }
        }
        assert_eq!(self.trimmed.marks, marks(&self.trimmed.entries));
        let loaded = self.trimmed.entries.iter_mut().filter_map(|entry| entry.change.as_deref());
        assert_eq!(loaded.map(loaded_bytes).sum::<usize>(), self.trimmed.loaded_bytes);
    }
}

#[test]
fn a_rebuilt_history_gives_the_frames_of_a_recorded_one_whatever_happens_meanwhile() {
    let mut reached = 0;
    for seed in 0..10 {
        let mut twins = Twins::new(seed);
        for _ in 0..50 {
            twins.write_or_trim();
            let Twins { random, trimmed, store, .. } = &mut twins;
            let reach = Reach { cursor: random.random_range(0..=trimmed.changed), content: random.random() };
            trimmed.refusal = Refusal::default();
            let plan = trimmed.plan(store, vec![reach], *[0, 20_000, 200_000, 2_000_000].choose(random).unwrap());
            twins.write_or_trim();
            if let Some(plan) = plan {
                let is_joined = twins.trimmed.joint.is_some();
                twins.trimmed.extend(plan.build().unwrap());
                assert!(!is_joined || twins.trimmed.lacks(reach).is_none(), "it would be scanned for again");
                reached += usize::from(twins.trimmed.reaches(reach.cursor, Detail::Heads));
            }
            twins.assert_alike();
        }
    }
    assert!(reached > 50, "{reached}");
}

#[test]
fn a_relay_does_not_go_on_with_rebuilt_entries() {
    let mut twins = Twins::new(0);
    (0..50).for_each(|_| twins.write());
    let cursor = twins.trimmed.changed;
    (0..50).for_each(|_| twins.write());
    assert!(twins.trimmed.continues_copy(cursor));
    twins.trimmed.drop_oldest(60);
    let plan = twins.trimmed.plan(&twins.store, vec![Reach { cursor, content: true }], 1 << 20).unwrap();
    twins.trimmed.extend(plan.build().unwrap());
    assert!(twins.trimmed.reaches(cursor, Detail::Content) && !twins.trimmed.continues_copy(cursor));
    assert!(twins.trimmed.continues_copy(twins.trimmed.changed));
}
