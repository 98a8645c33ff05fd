//! The preloaded objects. Each follows from the seed, so that it can be made again wherever it has to be checked.

use bytes::Bytes;
use instep_model::limits::{CHUNK_BYTES, INLINE_PAYLOAD_BYTES};
use instep_model::{
    Body, Change, ChangeId, Heads, Kind, Payload, Prefix, Root, Signature, TreeId, chunk_hash, large_payload_hash,
};
use rand::{Rng, RngCore};
use rayon::prelude::*;

use super::{Plan, Stream, json};
use crate::record::{Fingerprint, Mark};

/// The informational time of every preloaded change: the start of 2026.
const TIME_MS: u64 = 1_767_225_600_000;
/// How often a search guesses an object's place before it walks.
const GUESSES: usize = 5;

/// What the runner remembers of a preloaded object.
#[derive(Clone, Copy, Debug)]
pub struct Preloaded {
    /// Its id.
    pub id: TreeId,
    /// Its number among the objects of its type, from which it can be made again.
    pub index: u64,
    /// Its one head.
    pub head: Mark,
    /// That head in full.
    pub head_id: ChangeId,
    /// Its id, history and payloads.
    pub content: Fingerprint,
    /// Its changes after the root.
    pub changes: u64,
    /// The length of all their payloads.
    pub payload_bytes: u64,
}

/// A preloaded object in full.
pub struct Object {
    /// Its root.
    pub root: Root,
    /// A chain of changes, each with its payload's bytes.
    pub changes: Vec<(Change, Bytes)>,
}

impl Plan {
    /// Makes the `index`-th object of a type. Signing takes most of the time and changes no id, so it is optional.
    pub fn object(&self, space: usize, kind: usize, index: u64, signed: bool) -> Object {
        let spec = &self.workload.types[kind];
        let mut rng = self.rng(Stream::Object, (space as u64) << 40 | (kind as u64) << 32 | index);
        let author = self.admin.id();
        let root = Root { space: self.spaces[space].id, ty: self.types[kind].clone(), author, nonce: rng.random() };
        let tree = root.id();
        let mut head = tree.as_change();
        let changes = (0..log_uniform(spec.history, &mut rng)).map(|_| {
            let (kind, bytes) = self.payload(kind, &mut rng);
            let (parents, payload) = (Heads::one(head), payload_of(&bytes));
            let change = if signed {
                Change::sign(&self.admin, tree, parents, TIME_MS, kind, payload)
            } else {
                let signature = Signature([0; 64]);
                Change::new(tree, Body { parents, author, time_ms: TIME_MS, kind, mark: None, payload, signature })
            };
            let change = change.expect("a workload's limits are within the model's");
            head = change.id();
            (change, bytes)
        });
        Object { changes: changes.collect(), root }
    }

    /// Draws a payload of a type. No JSON object is shorter than 2 bytes.
    pub fn payload(&self, kind: usize, rng: &mut super::Rng) -> (Kind, Bytes) {
        let length = log_uniform(self.workload.types[kind].bytes, rng);
        if let Some(schema) = self.schemas.get(kind).filter(|_| (2..=json::MOST_BYTES).contains(&length)) {
            let mut patch = Vec::with_capacity(length as usize);
            schema.object(length as usize, &mut patch, rng);
            return (Kind::Patch, patch.into());
        }
        let mut bytes = vec![0; length as usize];
        rng.fill_bytes(&mut bytes);
        (Kind::Opaque, bytes.into())
    }

    /// A space's preloaded objects of one type, in order of id. The first call for a space works them all out.
    pub fn preloaded(&self, space: usize, kind: usize) -> &[Preloaded] {
        let cell = &self.spaces[space].preloaded;
        if cell.get().is_none() {
            // Not `get_or_init`: a pool thread that waits inside it may pick up work that calls it again.
            let _ = cell.set((0..self.types.len()).map(|kind| self.summarise(space, kind)).collect());
        }
        &cell.wait()[kind]
    }

    /// The preloaded object with this prefix.
    pub fn find_preloaded(&self, space: usize, kind: usize, tree: Prefix) -> Option<&Preloaded> {
        let objects = self.preloaded(space, kind);
        let (prefix, last) = (|at: usize| objects[at].id.prefix(), objects.len().checked_sub(1)?);
        // Prefixes are spread evenly, so a few guesses miss the cache less often than a binary search.
        let step = |at: usize| ((i128::from(tree.0) - i128::from(prefix(at).0)) * objects.len() as i128) >> 64;
        let mut at = (0..GUESSES).fold(0_usize, |at, _| at.saturating_add_signed(step(at) as isize).min(last));
        while at > 0 && prefix(at) > tree {
            at -= 1;
        }
        objects[at..].iter().find(|object| object.id.prefix() >= tree).filter(|object| object.id.prefix() == tree)
    }

    fn summarise(&self, space: usize, kind: usize) -> Vec<Preloaded> {
        let summarise = |index| {
            let object = self.object(space, kind, index, false);
            let id = object.root.id();
            let (head, content, changes) = (Mark::of(&id.0), Fingerprint::of_stub(id), object.changes.len() as u64);
            let mut summary =
                Preloaded { id, index, head, head_id: id.as_change(), content, changes, payload_bytes: 0 };
            for (change, bytes) in &object.changes {
                summary.payload_bytes += bytes.len() as u64;
                summary.head_id = change.id();
                summary.head = change.id().into();
                summary.content.add(summary.head, &Mark::all(&change.parents), Mark::of(bytes));
            }
            summary
        };
        let mut objects: Vec<_> = (0..self.spaces[space].objects[kind]).into_par_iter().map(summarise).collect();
        objects.par_sort_unstable_by_key(|object| object.id);
        objects
    }
}

/// A log-uniform number, rounded up or down at random so that the mean is kept.
pub(super) fn log_uniform([low, high]: [u64; 2], rng: &mut impl Rng) -> u64 {
    let least = (low as f64).max(0.5);
    let exact = least * (high as f64 / least).powf(rng.random());
    ((exact + rng.random::<f64>()) as u64).clamp(low, high)
}

/// How a change names these bytes.
pub fn payload_of(bytes: &Bytes) -> Payload {
    if bytes.len() <= INLINE_PAYLOAD_BYTES {
        return Payload::Inline(bytes.clone());
    }
    let chunks: Vec<_> = bytes.chunks(CHUNK_BYTES).map(chunk_hash).collect();
    Payload::Large { len: bytes.len() as u64, hash: large_payload_hash(bytes.len() as u64, &chunks) }
}
