//! Checked changes that cannot be stored yet: they lack a parent or a large payload.
//!
//! The stash only saves downloads. Whatever it has no room for is pulled later, since its tree stays pending.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashSet;
use instep_model::{Body, Change, ChangeId, Heads, Payload, TreeId, TypeName};
use instep_wire::PayloadKey;

use crate::Result;

/// What a change takes in memory besides its payload and parents.
const CHANGE_BYTES: usize = 400;
/// No content of a type is asked for while this many of its trees wait for payloads, and at four times it none is kept.
pub(super) const DOWNLOADS: usize = 1024;
/// A tree's large payloads are fetched this many at a time, although each change has to wait for those before it.
const PAYLOADS_AHEAD: usize = 128;
/// A tree with this many changes waiting is busy enough to be pulled without delay.
const BUSY: usize = 4;
/// After this many failures to get a payload, its tree is pulled again: a restored cluster may have lost the change.
const MISSES: u32 = 4;

#[derive(Debug)]
struct Waiting {
    ty: TypeName,
    /// In order of arrival.
    changes: Vec<Change>,
    ids: HashSet<ChangeId>,
    /// Their parents.
    awaited: HashSet<ChangeId>,
    payloads: Vec<PayloadKey>,
    /// How many of the changes have large payloads.
    large: usize,
    /// How often a node has lacked the first of them.
    misses: u32,
}

#[derive(Debug)]
pub(crate) struct Stash {
    trees: BTreeMap<TreeId, Waiting>,
    bytes: usize,
    room_bytes: usize,
    /// How many trees wait for payloads, for each type that has any.
    downloading: BTreeMap<TypeName, usize>,
}

fn cost(change: &Change) -> usize {
    let inline = if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 };
    CHANGE_BYTES + inline + size_of::<ChangeId>() * change.parents.len()
}

impl Waiting {
    fn new(ty: &TypeName) -> Self {
        let (changes, ids, awaited, payloads) = Default::default();
        Self { ty: ty.clone(), changes, ids, awaited, payloads, large: 0, misses: 0 }
    }
}

impl Stash {
    pub(super) fn new(room_bytes: usize) -> Self {
        Self { trees: BTreeMap::new(), bytes: 0, room_bytes, downloading: BTreeMap::new() }
    }

    pub(super) fn has(&self, tree: TreeId) -> bool {
        self.trees.contains_key(&tree)
    }

    pub fn is_downloading(&self, tree: TreeId) -> bool {
        self.trees.get(&tree).is_some_and(|waiting| !waiting.payloads.is_empty())
    }

    pub fn downloading(&self, ty: &TypeName) -> usize {
        self.downloading.get(ty).copied().unwrap_or(0)
    }

    pub fn has_room_for_downloads(&self, ty: &TypeName) -> bool {
        self.downloading(ty) < DOWNLOADS
    }

    /// Whether so many wait for payloads that they could keep others out.
    pub fn is_crowded(&self, ty: &TypeName) -> bool {
        self.downloading(ty) >= DOWNLOADS / 2
    }

    pub fn changes_of(&self, tree: TreeId) -> &[Change] {
        self.trees.get(&tree).map_or(&[], |waiting| &waiting.changes)
    }

    pub fn is_busy(&self, tree: TreeId) -> bool {
        self.trees.get(&tree).is_some_and(|waiting| waiting.changes.len() >= BUSY)
    }

    pub fn trees_of<'a>(&'a self, ty: &'a TypeName) -> impl Iterator<Item = TreeId> + 'a {
        self.trees.iter().filter(move |(_, waiting)| waiting.ty == *ty).map(|(tree, _)| *tree)
    }

    pub fn payloads(&self) -> impl Iterator<Item = &PayloadKey> {
        self.trees.values().flat_map(|waiting| &waiting.payloads)
    }

    /// The length of the large payloads of all the changes that wait.
    pub fn payload_bytes(&self) -> u64 {
        let len = |change: &Change| if let Payload::Large { len, .. } = change.payload { len } else { 0 };
        self.trees.values().flat_map(|waiting| &waiting.changes).map(len).fold(0, u64::saturating_add)
    }

    /// The trees that have changes waiting.
    pub(super) fn trees(&self) -> impl Iterator<Item = (&TypeName, TreeId)> {
        self.trees.iter().map(|(tree, waiting)| (&waiting.ty, *tree))
    }

    pub(super) fn payloads_of(&self, tree: TreeId) -> &[PayloadKey] {
        self.trees.get(&tree).map_or(&[], |waiting| &waiting.payloads)
    }

    /// Whether a change that waits follows this one.
    pub(super) fn awaits(&self, change: &Change) -> bool {
        self.trees.get(&change.tree()).is_some_and(|waiting| waiting.awaited.contains(&change.id()))
    }

    /// Whether a parent of `change` waits here, and is none of the `held` heads.
    pub(super) fn has_unheld_parent(&self, change: &Change, held: &Heads) -> bool {
        let waiting = self.trees.get(&change.tree());
        waiting.is_some_and(|waiting| change.parents.iter().any(|id| waiting.ids.contains(id) && !held.has(id)))
    }

    /// Takes in that a change has been stored. A copy of it here must not hold back its children.
    pub(super) fn note_stored(&mut self, change: &Change) {
        if let Some(waiting) = self.trees.get_mut(&change.tree()) {
            waiting.ids.remove(&change.id());
        }
    }

    /// Whether the payload of the change that was kept last is worth fetching while its tree waits for an earlier one.
    pub(super) fn is_within_reach(&self, key: &PayloadKey) -> bool {
        self.trees.get(&key.tree).is_some_and(|waiting| {
            !waiting.payloads.is_empty() && waiting.large <= PAYLOADS_AHEAD && !waiting.payloads.contains(key)
        })
    }

    /// Has a tree wait for a payload that [is within reach](Stash::is_within_reach) too.
    pub(super) fn add_payload(&mut self, key: PayloadKey) {
        self.trees.get_mut(&key.tree).expect("the tree waits for an earlier payload").payloads.push(key);
    }

    /// Notes that a node has lacked a payload, and says whether its tree should be pulled again.
    pub(super) fn note_miss(&mut self, key: &PayloadKey) -> bool {
        let Some(waiting) = self.trees.get_mut(&key.tree) else { return false };
        waiting.misses += u32::from(waiting.payloads.first() == Some(key));
        waiting.misses >= MISSES
    }

    /// A payload is fetched only for a change that waits here, so one always may.
    pub(super) fn has_room_for_payload(&self, ty: &TypeName) -> bool {
        self.downloading(ty) == 0 || self.downloading(ty) < 4 * DOWNLOADS && self.bytes < 2 * self.room_bytes
    }

    /// Keeps a change if there is room, and says whether it did. `payload` is given if that is all it waits for.
    pub(super) fn keep(&mut self, ty: &TypeName, change: Change, payload: Option<&PayloadKey>) -> bool {
        let has_room = if payload.is_some() { self.has_room_for_payload(ty) } else { self.bytes < self.room_bytes };
        if !has_room {
            return false;
        }
        let waiting = self.trees.entry(change.tree()).or_insert_with(|| Waiting::new(ty));
        if let Some(key) = payload.filter(|key| !waiting.payloads.contains(key)) {
            *self.downloading.entry(ty.clone()).or_default() += usize::from(waiting.payloads.is_empty());
            waiting.payloads.push(key.clone());
        }
        if waiting.ids.insert(change.id()) {
            waiting.awaited.extend(change.parents.iter());
            waiting.large += usize::from(matches!(change.payload, Payload::Large { .. }));
            self.bytes += cost(&change);
            push(&mut waiting.changes, change);
        }
        true
    }

    /// Takes out a tree's changes, in order of arrival, and the payloads that they wait for.
    pub(super) fn take(&mut self, tree: TreeId) -> (Vec<Change>, Vec<PayloadKey>) {
        let Some(waiting) = self.trees.remove(&tree) else { return (Vec::new(), Vec::new()) };
        self.bytes -= waiting.changes.iter().map(cost).sum::<usize>();
        if let Some(count) = self.downloading.get_mut(&waiting.ty).filter(|_| !waiting.payloads.is_empty()) {
            *count -= 1;
            if *count == 0 {
                self.downloading.remove(&waiting.ty);
            }
        }
        assert!(!self.trees.is_empty() || self.bytes == 0, "an empty stash counts {} bytes", self.bytes);
        (waiting.changes, waiting.payloads)
    }
}

/// Most trees have one change waiting, which should not take the memory of four.
fn push(changes: &mut Vec<Change>, change: Change) {
    changes.reserve_exact(usize::from(changes.is_empty()));
    changes.push(change);
}

/// The change with a payload of its own, so that it does not keep its whole frame in memory.
pub(super) fn detached(change: Change) -> Result<Change> {
    let Payload::Inline(bytes) = &change.payload else { return Ok(change) };
    let payload = Payload::Inline(Bytes::copy_from_slice(bytes));
    Ok(Change::new(change.tree(), Body { payload, ..change.into_body() })?)
}

#[test]
fn a_type_is_forgotten_with_its_last_download() {
    use instep_model::{Kind, SecretKey, SpaceId, large_payload_hash};

    let (mut stash, ty) = (Stash::new(1 << 20), TypeName::new("photo").unwrap());
    let (author, hash) = (SecretKey::from_seed([1; 32]), large_payload_hash(20_000, &[[2; 32]]));
    let trees = [TreeId([1; 32]), TreeId([2; 32])];
    for tree in trees {
        let key = PayloadKey { space: SpaceId::default(), ty: ty.clone(), tree, hash, len: 20_000 };
        let payload = Payload::Large { hash, len: key.len };
        let change = Change::sign(&author, tree, Heads::one(tree.as_change()), 0, Kind::Opaque, payload).unwrap();
        assert!(stash.keep(&ty, change, Some(&key)));
    }

    stash.take(trees[0]);
    assert_eq!(stash.downloading(&ty), 1);
    stash.take(trees[1]);
    assert_eq!(stash.downloading.len(), 0);
}
