//! A history that is trimmed and rebuilt at any moment, against the index and one that has recorded everything.

use std::collections::BTreeMap;

use bytes::Bytes;
use instep_disk::{Job, SimDisk};
use instep_model::{Body, Change, DeviceId, Heads, Kind, Payload, Prefix, Root, Signature, TreeId};
use instep_model::{SpaceId, TypeName};
use instep_store::Offset;
use instep_store::{Config, Store, Tip};
use instep_wire::TypeState;
use instep_wire::{BatchReader, Told, TreeRef};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{recent::Refusal, *};
use crate::runs::{Form, Key, Slice, plan};

const SPACE: SpaceId = SpaceId([1; 32]);

type Index = BTreeMap<TreeId, Heads>;

struct Twins {
    store: Store,
    whole: History,
    trimmed: History,
    index: Index,
    /// The index at some earlier offsets.
    earlier: Vec<(Offset, Index)>,
    random: SmallRng,
}

impl Twins {
    fn new(seed: u64) -> Self {
        let config = Config { overlay_bytes: 16 << 10, ..Config::node(0) };
        let store = Store::open(SimDisk::new(0).shared(), config).unwrap();
        let [whole, trimmed] = [(); 2].map(|()| History::new(SPACE, TypeName::new("order").unwrap(), 0, false));
        let (index, earlier) = (Index::new(), vec![(0, Index::new())]);
        Self { store, whole, trimmed, index, earlier, random: SmallRng::seed_from_u64(seed) }
    }

    /// Starts a tree, adds to one, or forks one. The first tree only ever forks, and so gets many heads.
    fn write(&mut self) {
        let Self { store, random, index, .. } = self;
        let (ty, author) = (self.whole.ty.clone(), DeviceId::default());
        let root = Root { space: SPACE, ty: ty.clone(), author, nonce: random.random() };
        let crowded = Root { nonce: [0; 16], ..root.clone() };
        let root = if random.random_ratio(1, 8) { crowded.clone() } else { root };
        let old = index.keys().nth(random.random_range(0..2 * index.len().max(1))).copied();
        let tree = old.filter(|_| root != crowded).unwrap_or_else(|| root.id());
        let tip = store.stub(SPACE, &ty, tree).unwrap().map_or_else(Tip::default, |stub| stub.held);
        let last = store.history(SPACE, &ty, tree, &tip).next().map(|stored| stored.unwrap().change);
        let parents = match last {
            None => Heads::one(tree.as_change()),
            Some(last) if !last.is_first() && random.random_ratio(1 + u32::from(root == crowded), 3) => {
                last.parents.clone()
            }
            Some(last) if tree == crowded.id() => Heads::one(last.id()),
            Some(_) => tip.heads.clone(),
        };
        let (payload, signature) = (Payload::Inline(Bytes::new()), Signature([0; 64]));
        let body =
            Body { parents, author, time_ms: store.log_end(), kind: Kind::Opaque, mark: None, payload, signature };
        let logged = store.log_change(SPACE, &ty, Some(&root), &tip, &Change::new(tree, body).unwrap(), 0).unwrap();
        store.log_sync_job().into_iter().for_each(Job::run);
        self.whole.push(Entry::of(store, &logged));
        self.trimmed.push(Entry::of(store, &logged));
        store.index_change(&logged).unwrap();
        store.commit().unwrap();
        store.run_jobs();
        index.insert(tree, logged.tip.heads);
    }

    fn write_or_trim(&mut self) {
        (0..self.random.random_range(0..60)).for_each(|_| self.write());
        let state = TypeState { digest: Default::default(), trees: self.index.len() as u64 };
        [&mut self.whole, &mut self.trimmed].into_iter().for_each(|history| history.note_state(state));
        self.earlier.push((self.whole.changed, self.index.clone()));
        if self.random.random_ratio(1, 4) {
            (0..self.random.random_range(0..20)).for_each(|_| self.trimmed.shrink());
        }
    }

    fn batches(&self, history: &History, form: Form, (from, to): (Offset, Offset)) -> Vec<Bytes> {
        let key = Key { space: SPACE, place: 0, form, from, to, piece_bytes: 1 << 10 };
        plan(key, history, Some(&self.store), None)().pieces.into_iter().map(|piece| piece.batch).collect()
    }

    /// What a device with `index` makes of the heads in a span.
    fn apply(&self, history: &History, mut index: Index, span: (Offset, Offset), expected: &Index) -> Index {
        let slices = [0, 1, 2, 3].map(|quarter| Form::Heads(Slice::of(Prefix(quarter << 62), 30_000)));
        for batch in slices.into_iter().flat_map(|form| self.batches(history, form, span)) {
            let mut items = BatchReader::new(&batch, SPACE, &history.ty).unwrap();
            let trees: Vec<_> = index.keys().copied().collect();
            let own: Vec<_> = trees.iter().map(TreeId::prefix).collect();
            let named = items.brief.take().map(|brief| brief.resolve(&own)).unwrap_or_default();
            index.extend(named.into_iter().map(|(place, head)| (trees[place], Heads::one(head))));
            for item in items.map(Result::unwrap) {
                let tree = match item.tree {
                    TreeRef::Id(tree) => tree,
                    TreeRef::Prefix(prefix) => trees[own.binary_search(&prefix).unwrap()],
                };
                let heads = match item.told {
                    Told::Heads(heads) => heads,
                    // The index does not say what a rebuilt entry did to many heads, so such a tree is compared.
                    Told::Difference(_) if span.0 < history.rebuilt.0 => expected[&tree].clone(),
                    Told::Difference(difference) => difference.apply(&index[&tree]).unwrap(),
                    other => panic!("{other:?}"),
                };
                index.insert(tree, heads);
            }
        }
        index
    }

    /// From any earlier state, and with a cursor that is older still, a span leads exactly to the state at its cut.
    fn assert_spans_hold(&mut self) {
        let mut picks: Vec<_> = (0..3).map(|_| self.earlier.choose(&mut self.random).unwrap()).collect();
        picks.sort_by_key(|(offset, _)| *offset);
        let [(from, _), (_, had), (to, expected)] = picks[..] else { unreachable!() };
        for history in [&self.whole, &self.trimmed] {
            if history.reaches(*from, Detail::Heads) && history.fits(*from, *to) {
                assert!(self.apply(history, had.clone(), (*from, *to), expected) == *expected, "from {from} to {to}");
            }
        }
        let span = (self.trimmed.content_from, self.whole.changed);
        let [whole, trimmed] = [&self.whole, &self.trimmed].map(|history| {
            let batches = self.batches(history, Form::Content(None), span);
            let items = batches.iter().flat_map(|batch| BatchReader::new(batch, SPACE, &history.ty).unwrap());
            items.map(|item| item.unwrap().body().unwrap().time_ms).collect::<Vec<_>>()
        });
        assert_eq!(whole, trimmed);
    }
}

#[test]
fn a_span_leads_to_the_heads_at_its_cut_whatever_is_trimmed_and_rebuilt_meanwhile() {
    let mut reached = 0;
    for seed in 0..6 {
        let mut twins = Twins::new(seed);
        for _ in 0..50 {
            twins.write_or_trim();
            let Twins { random, trimmed, store, .. } = &mut twins;
            let reach = Reach { cursor: random.random_range(0..=trimmed.changed), content: random.random() };
            trimmed.refusal = Refusal::default();
            let plan = trimmed.plan(store, vec![reach], *[0, 20_000, 200_000, 2_000_000].choose(random).unwrap());
            twins.write_or_trim();
            if let Some(plan) = plan {
                let is_joined = twins.trimmed.is_extending;
                twins.trimmed.extend(plan.build(usize::MAX / 2).unwrap());
                assert!(!is_joined || twins.trimmed.lacks(reach).is_none(), "it would be scanned for again");
                reached += usize::from(twins.trimmed.reaches(reach.cursor, Detail::Heads));
            }
            (0..4).for_each(|_| twins.assert_spans_hold());
        }
    }
    assert!(reached > 30, "{reached}");
}
