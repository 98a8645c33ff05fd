//! Trees to test with, and a random workload checked against plain maps.

use std::{collections::BTreeMap, sync::LazyLock};

use instep_disk::SimDisk;
use instep_model::{
    Change, ChangeId, Heads, Kind, Payload, Prefix, Root, SecretKey, SetHash, SpaceId, TreeId, TypeName,
};
use instep_store::{
    Config, Fit, Found, HeadsRun, Logged, NewTree, NodeLog, Result, Side, Store, StoreOf, Stub, Tip,
    device::{ContentFiles, Store as DeviceStore},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub const SPACE: SpaceId = SpaceId([7; 32]);
pub static KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([1; 32]));

pub fn ty(name: &str) -> TypeName {
    TypeName::new(name).unwrap()
}

/// A type's stubs with their roots, but for those whose roots are lost.
pub fn rooted_stubs(store: &StoreOf<impl Side>, ty: &TypeName) -> Vec<(Stub, Root)> {
    let stubs = store.scan(SPACE, ty, Prefix::MIN).map(Result::unwrap);
    stubs.filter_map(|stub| store.root(SPACE, ty, stub.id).unwrap().map(|root| (stub, root))).collect()
}

pub fn root(ty: &TypeName, number: u64) -> Root {
    Root { space: SPACE, ty: ty.clone(), author: KEY.id(), nonce: u128::from(number).to_le_bytes() }
}

pub fn head(number: u64) -> Heads {
    Heads::one(ChangeId(std::array::from_fn(|at| number.to_le_bytes()[at % 8])))
}

/// A change on `parents`, or on the root if there are none.
pub fn change(tree: TreeId, parents: &[ChangeId], text: &str) -> Change {
    let parents = if parents.is_empty() { Heads::one(tree.as_change()) } else { parents.iter().copied().collect() };
    Change::sign(&KEY, tree, parents, 0, Kind::Opaque, Payload::Inline(text.to_owned().into())).unwrap()
}

pub fn device(disk: &SimDisk, overlay_bytes: usize) -> DeviceStore {
    DeviceStore::open(disk.shared(), Config { overlay_bytes, ..Config::device(1) }).unwrap()
}

pub fn node(disk: &SimDisk, overlay_bytes: usize) -> Store {
    Store::open(disk.shared(), Config { overlay_bytes, ..Config::node(1) }).unwrap()
}

/// Gives a device one more change of a tree, as its held and known head.
pub fn hold(store: &mut DeviceStore, root: &Root, text: &str) -> Result<Change> {
    let mut tip = store.stub(SPACE, &root.ty, root.id())?.map(|stub| stub.held).unwrap_or_default();
    let change = change(root.id(), &tip.heads, text);
    assert_eq!(store.fit(SPACE, &root.ty, &tip, &change)?, Fit::New);
    store.append(SPACE, &root.ty, &mut tip, &change)?;
    store.insert(root, tip.heads.clone())?;
    let stub = store.stub(SPACE, &root.ty, root.id())?.unwrap();
    store.update(SPACE, &root.ty, &instep_store::Stub { held: tip, ..stub })?;
    Ok(change)
}

/// A node or a device, for what is tested on both.
pub trait Either: Side {
    /// Stores a change that fits after `stub`.
    fn store(store: &mut StoreOf<Self>, root: &Root, stub: Stub, change: &Change);

    /// How many bytes have gone into its logs.
    fn logged_bytes(store: &StoreOf<Self>) -> u64;
}

impl Either for NodeLog {
    fn store(store: &mut Store, root: &Root, stub: Stub, change: &Change) {
        let logged = store.log_change(SPACE, &root.ty, Some(root), &stub.held, change, 0).unwrap();
        sync_log(store);
        store.index_change(&logged).unwrap();
    }

    fn logged_bytes(store: &Store) -> u64 {
        store.committed() + store.log_end()
    }
}

impl Either for ContentFiles {
    fn store(store: &mut DeviceStore, root: &Root, mut stub: Stub, change: &Change) {
        if stub.known.is_empty() {
            store.insert(root, Heads::one(change.id())).unwrap();
        }
        store.append(SPACE, &root.ty, &mut stub.held, change).unwrap();
        stub.known = stub.held.heads.clone();
        store.update(SPACE, &root.ty, &stub).unwrap();
    }

    fn logged_bytes(store: &DeviceStore) -> u64 {
        store.committed()
    }
}

/// The usual settings for a node or a device.
pub fn usual<S: Side>() -> Config {
    if S::IS_NODE { Config::node(1) } else { Config::device(1) }
}

/// Adds a change that fits to a node or a device, and gives the tree's stub.
pub fn add<S: Either>(store: &mut StoreOf<S>, root: &Root, change: &Change) -> Stub {
    let stub = |store: &StoreOf<S>| store.stub(SPACE, &root.ty, root.id()).unwrap();
    S::store(store, root, stub(store).unwrap_or_else(|| Stub { id: root.id(), ..Stub::default() }), change);
    stub(store).unwrap()
}

/// Logs one more change of a tree on a node.
pub fn log(store: &mut Store, root: &Root, tip: &Tip, text: &str) -> (Logged, Change) {
    let change = change(root.id(), &tip.heads, text);
    (store.log_change(SPACE, &root.ty, Some(root), tip, &change, 3).unwrap(), change)
}

pub fn sync_log(store: &mut Store) {
    if let Some(job) = store.log_sync_job() {
        job.run();
    }
}

pub fn scrub_all(store: &mut StoreOf<impl Side>) {
    while !store.scrub(500).unwrap() || store.needs_scrub() {
        store.run_jobs();
    }
}

/// A history, first change first.
pub fn history(store: &StoreOf<impl Side>, root: &Root, tip: &Tip) -> Result<Vec<Change>> {
    let newest_first = store.history(SPACE, &root.ty, root.id(), tip).collect::<Result<Vec<_>>>()?;
    Ok(newest_first.into_iter().rev().map(|stored| stored.change).collect())
}

/// Whether the first run of stubs has been merged with later ones.
pub fn has_merged(disk: &SimDisk) -> bool {
    disk.files().iter().any(|(path, _)| path.contains("/stubs-1-") && !path.ends_with("-1-1"))
}

/// Removes both copies of a device's `format` and `checkpoint`, and gives the problems that a repair then reports.
pub fn repair_without_small_files(disk: &SimDisk) -> Result<Vec<String>> {
    let small = disk.files().into_iter().filter(|(path, _)| path.ends_with("format") || path.ends_with("checkpoint"));
    for (path, _) in small {
        disk.shared().remove(&path).unwrap();
    }
    instep_store::verify(disk.shared(), &mut |_, _, _| None).map(|report| report.problems)
}

/// Flips a byte of `needle` in the files under `dir`, and says in how many.
pub fn flip(disk: &SimDisk, dir: &str, needle: &[u8]) -> usize {
    let flip = |path: &String| {
        let bytes = disk.shared().read(path).unwrap()?;
        bytes.windows(needle.len()).position(|window| window == needle).map(|at| disk.flip_byte(path, at as u64))
    };
    disk.files().iter().filter(|(path, _)| path.starts_with(dir)).filter_map(|(path, _)| flip(path)).count()
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Tree {
    pub root: Root,
    pub known: Heads,
    pub held: Vec<Change>,
}

/// All that a store holds.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Model {
    pub trees: BTreeMap<(TypeName, TreeId), Tree>,
    pub meta: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Model {
    /// Reads a store by scans, and checks that its summaries, digests and lookups agree with them.
    pub fn read(store: &StoreOf<impl Side>) -> Self {
        let mut trees = BTreeMap::new();
        for (ty, summary) in store.types(SPACE) {
            let (mut hash, mut count, mut present) = (SetHash::default(), 0, 0);
            for (stub, root) in rooted_stubs(store, ty) {
                hash.insert(&stub.id, &stub.known);
                count += 1;
                present += u64::from(stub.is_present());
                assert_eq!(store.find(SPACE, stub.id).unwrap(), Some((ty.clone(), stub.clone())));
                assert_eq!(store.find_prefix(SPACE, ty, stub.id.prefix()).unwrap(), Found::One(stub.clone()));
                let held = history(store, &root, &stub.held).unwrap();
                assert!(trees.insert((ty.clone(), stub.id), Tree { root, known: stub.known, held }).is_none());
            }
            assert_eq!((summary.trees, summary.present), (count, present), "counts of {ty}");
            assert_eq!(store.digest(SPACE, ty), hash.digest(), "digest of {ty}");
            assert_eq!(store.set_hash(SPACE, ty).unwrap(), hash);
        }
        Self { trees, meta: store.scan_meta(b"", b"").collect::<Result<_>>().unwrap() }
    }
}

/// Writes a run that gives the trees from `first` to `last` this head.
pub fn write_heads(
    store: &mut DeviceStore,
    ty: &TypeName,
    (first, last): (Prefix, Prefix),
    number: u64,
) -> Option<HeadsRun> {
    let (writer, range) = (store.heads_writer()?, store.stub_range(SPACE, ty, (first, last)));
    let found = range.find([first..=last].into_iter()).ok()?;
    writer.write(&found, &mut (0..found.prefixes().len()).map(|place| (place, head(number)[0])).collect())
}

/// Writes a run that gives this head to those of `roots` that the runs lack.
pub fn write_trees(store: &mut DeviceStore, mut roots: Vec<Root>, number: u64) -> Option<HeadsRun> {
    roots.sort_by_cached_key(Root::id);
    let found = store.look_ahead(SPACE, &roots.first()?.ty)?.find(roots.iter().map(|root| root.id().prefix()));
    let trees = roots.iter().zip(&found).filter_map(|(root, found)| {
        let found = found.as_ref().filter(|found| found.stub().is_none())?;
        Some(NewTree { found, id: root.id(), root, head: head(number)[0] })
    });
    store.trees_writer(roots.len())?.write(&Vec::from_iter(trees))
}

/// Random writes to a device.
pub struct Workload {
    pub random: SmallRng,
    trees_per_type: u64,
    /// Heads that were written some commits ago, and their type.
    run: Option<(TypeName, HeadsRun)>,
    /// How many runs of heads have been installed.
    pub installed: usize,
    /// The same for runs of new trees.
    pub installed_trees: usize,
}

impl Workload {
    pub fn new(seed: u64, trees_per_type: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), trees_per_type, run: None, installed: 0, installed_trees: 0 }
    }

    /// Makes a few writes to both, and commits nothing.
    pub fn write(&mut self, store: &mut DeviceStore, model: &mut Model) -> Result<()> {
        (0..self.random.random_range(1..12)).try_for_each(|_| self.write_one(store, model))?;
        if self.run.is_none() {
            self.run = self.write_heads(store);
        }
        if let Some((ty, run)) = self.run.take_if(|_| self.random.random())
            && store.install_heads(&run)?
        {
            *if run.roots().is_empty() { &mut self.installed } else { &mut self.installed_trees } += 1;
            for root in run.roots() {
                let tree = Tree { root: root.clone(), known: Heads::default(), held: Vec::new() };
                assert!(model.trees.insert((ty.clone(), root.id()), tree).is_none(), "a new tree hides another");
            }
            for &(tree, head) in run.trees() {
                model.trees.get_mut(&(ty.clone(), tree)).unwrap().known = Heads::one(head);
            }
        }
        Ok(())
    }

    /// Writes new heads for what it can of a range of trees, or new trees in that range.
    fn write_heads(&mut self, store: &mut DeviceStore) -> Option<(TypeName, HeadsRun)> {
        let ty = ty(["order", "photo", "plan"][self.random.random_range(0..3)]);
        let first = self.random.random::<u64>();
        let ends = (Prefix(first.saturating_sub(1 << 62)), Prefix(first.saturating_add(1 << 62)));
        let roots = (0..self.trees_per_type).map(|number| root(&ty, number));
        let roots = roots.filter(|root| (ends.0..=ends.1).contains(&root.id().prefix()));
        let number = self.random.random();
        let is_for_trees = self.installed_trees < self.installed;
        let trees = is_for_trees.then(|| write_trees(store, roots.collect(), number)).flatten();
        let run = trees.or_else(|| write_heads(store, &ty, ends, number));
        run.map(|run| (ty, run))
    }

    fn write_one(&mut self, store: &mut DeviceStore, model: &mut Model) -> Result<()> {
        let random = &mut self.random;
        let ty = ty(["order", "photo", "plan"][random.random_range(0..3)]);
        let root = root(&ty, random.random_range(0..self.trees_per_type));
        let (key, number) = ((ty.clone(), root.id()), random.random::<u64>());
        let blank = || Tree { root: root.clone(), known: Heads::default(), held: Vec::new() };
        let meta_key =
            vec![b'k'; 1 + number as usize % 3].into_iter().chain((number % 4 > 0).then_some((number >> 8) as u8 % 20));
        match random.random_range(0..1000) {
            0..400 => {
                let known: Heads = (0..=number % 3).map(|more| head(number ^ more)[0]).collect();
                store.insert(&root, known.clone())?;
                model.trees.entry(key).or_insert_with(blank).known = known;
            }
            400..700 => {
                let change = hold(store, &root, &"text ".repeat(number as usize % 300))?;
                let tree = model.trees.entry(key).or_insert_with(blank);
                tree.known = Heads::one(change.id());
                tree.held.push(change);
            }
            700..770 => {
                store.remove(SPACE, &ty, root.id())?;
                model.trees.remove(&key);
            }
            770..900 => {
                let (key, value): (Vec<_>, _) = (meta_key.collect(), vec![number as u8; number as usize % 700]);
                store.put_meta(&key, &value)?;
                model.meta.insert(key, value);
            }
            900..985 => {
                let key: Vec<_> = meta_key.collect();
                store.remove_meta(&key)?;
                model.meta.remove(&key);
            }
            985..999 => {
                store.narrow(SPACE, &ty, &[root.id()])?;
                let narrowed = model.trees.iter_mut().filter(|(other, _)| other.0 == ty && **other != key);
                for (_, tree) in narrowed {
                    tree.held.clear();
                }
            }
            _ => {
                store.remove_space(SPACE)?;
                model.trees.clear();
            }
        }
        Ok(())
    }
}
