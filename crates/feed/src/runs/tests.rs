//! Runs of heads between any two cuts, from a history that is trimmed at any moment and from one that has recorded everything.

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

use super::{Form, Key, Slice, cache::plan, merged_heads, merging, stubs};
use crate::{
    history::{Entry, History},
    space::Space,
};

const SPACE: SpaceId = SpaceId([1; 32]);

type Index = BTreeMap<TreeId, Heads>;

struct Twins {
    store: Store,
    whole: History,
    /// Its only type is the same.
    trimmed: Space,
    index: Index,
    /// The index at some earlier offsets.
    earlier: Vec<(Offset, Index)>,
    random: SmallRng,
}

impl Twins {
    fn new(seed: u64) -> Self {
        let config = Config { overlay_bytes: 16 << 10, ..Config::node(0) };
        let store = Store::open(SimDisk::new(0).shared(), config).unwrap();
        let whole = History::new(SPACE, TypeName::new("order").unwrap(), 0, false);
        let mut trimmed = Space::new(SPACE, Default::default());
        trimmed.copy_of(&whole.ty, 0);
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
        self.trimmed.types[0].push(Entry::of(store, &logged));
        store.index_change(&logged).unwrap();
        store.commit().unwrap();
        store.run_jobs();
        index.insert(tree, logged.tip.heads);
    }

    fn write_or_trim(&mut self) {
        for _ in 0..self.random.random_range(0..60) {
            self.write();
        }
        let state = TypeState { digest: Default::default(), trees: self.index.len() as u64 };
        for history in [&mut self.whole, &mut self.trimmed.types[0]] {
            history.note_state(state);
        }
        self.earlier.push((self.whole.changed, self.index.clone()));
        if self.random.random_ratio(1, 4) {
            for _ in 0..self.random.random_range(0..20) {
                self.trimmed.types[0].shrink();
            }
        }
    }

    fn batches_from_history(&self, from: Offset, to: Offset) -> Vec<Bytes> {
        let form = Form::Heads(Slice::of(Prefix::MIN, 4, 1));
        let first = Key { space: SPACE, place: 0, form, from, to, piece_bytes: 1 << 10 };
        let runs = std::iter::successors(Some(first), Key::next_slice).map(|key| plan(key, &self.whole, None, None)());
        runs.flat_map(|run| run.pieces).map(|piece| piece.batch).collect()
    }

    /// The space goes on changing, and its history shrinking, between the slices.
    fn batches_from_index(&mut self, from: Offset, to: Offset) -> Vec<Bytes> {
        let (mut batches, mut next) = (Vec::new(), Some(0));
        while let Some(prefix) = next {
            let key = merged_heads(&self.trimmed, 0, from, to, Prefix(prefix), 200).unwrap();
            let Form::Merged(_, name) = key.form else { panic!("{key:?}") };
            let stubs = stubs::plan(name, SPACE, &self.whole.ty, &self.store)().unwrap();
            let run = merging::plan(&Key { piece_bytes: 1 << 10, ..key }, &self.trimmed, stubs.into()).unwrap()();
            next = run.pieces.last().unwrap().through.checked_add(1);
            batches.extend(run.pieces.into_iter().filter(|piece| piece.through >= prefix).map(|piece| piece.batch));
            if self.random.random_ratio(1, 8) {
                self.write_or_trim();
            }
        }
        batches
    }

    /// What a device with `index` makes of some heads.
    fn apply(&self, mut index: Index, batches: Vec<Bytes>) -> Index {
        for batch in batches {
            let mut items = BatchReader::new(&batch, SPACE, &self.whole.ty).unwrap();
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
                    Told::Difference(difference) => difference.apply(&index[&tree]).unwrap_or(index[&tree].clone()),
                    other => panic!("{other:?}"),
                };
                index.insert(tree, heads);
            }
        }
        index
    }

    /// From any earlier state, and with a cursor that is older still, a span leads exactly to the state at its cut.
    fn assert_spans_hold(&mut self) {
        let mut picks = [(); 3].map(|()| self.earlier.choose(&mut self.random).unwrap().clone());
        picks.sort_by_key(|(offset, _)| *offset);
        let [(from, _), (_, had), (to, expected)] = picks;
        for batches in [self.batches_from_history(from, to), self.batches_from_index(from, to)] {
            assert!(self.apply(had.clone(), batches) == expected, "from {from} to {to}");
        }
    }
}

#[test]
fn a_span_leads_to_the_heads_at_its_cut_whatever_is_written_and_trimmed_meanwhile() {
    for seed in 0..6 {
        let mut twins = Twins::new(seed);
        for _ in 0..40 {
            twins.write_or_trim();
            for _ in 0..3 {
                twins.assert_spans_hold();
            }
        }
        assert!(twins.index.values().any(|heads| heads.len() > 32), "no record leaves out its heads");
    }
}
