//! Making a batch.

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::{Change, ChangeId, DeviceId, Heads, Nonce, Payload, TreeId, codec::put_varint};

use super::{
    Hint, OwnChange, Told, TreeRef,
    section::{self, Effort},
    stubs, tag,
};

/// About the most that a bare stub takes.
const STUB_BYTES: usize = 40;

/// How a change in the feed is tied to its tree.
#[derive(Debug, Clone, Copy)]
pub enum Parents<'a> {
    /// It is a first change, on the root with this nonce.
    Root(&'a Nonce),
    /// In full.
    Listed,
    /// By [hints](Hint), since they were heads, and few.
    Hinted,
    /// The reader wrote it, and is sent only its name.
    Own,
}

/// Builds a batch. A tree's items keep their order, except that a bare stub comes after all other items.
#[derive(Debug, Default)]
pub struct BatchWriter {
    authors: HashMap<DeviceId, u64>,
    hashes: Vec<u8>,
    numbers: Vec<u8>,
    payloads: Vec<u8>,
    stubs: Vec<stubs::Stub>,
    /// The width of the bare stubs' names, if those are brief.
    name_bits: Option<u32>,
    time_ms: u64,
    /// The last item's tree and change, if a reader has both ids from the batch alone.
    previous: Option<(TreeId, ChangeId)>,
}

impl BatchWriter {
    /// A writer whose bare stubs have [brief names](super::BriefStubs), in a type of so many `trees`.
    pub fn with_brief_names(trees: u64) -> Self {
        Self { name_bits: Some(stubs::brief_bits(trees)), ..Self::default() }
    }

    /// About how many bytes the batch has so far, before it is compressed.
    pub fn len(&self) -> usize {
        self.hashes.len() + self.numbers.len() + self.payloads.len() + self.stubs.len() * STUB_BYTES
    }

    /// Whether nothing has been added.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds the heads of a tree that the reader knows.
    #[inline]
    pub fn heads(&mut self, tree: TreeRef, heads: &Heads) {
        match (tree, heads.sole()) {
            (TreeRef::Prefix(prefix), Some(head)) => self.stubs.push((prefix, head)),
            _ => self.told(tree, &Told::Heads(heads.clone())),
        }
    }

    /// Adds heads, or their difference, for a tree that the reader knows.
    pub fn told(&mut self, tree: TreeRef, told: &Told) {
        let start = self.begin();
        self.numbers[start] = self.put_tree(tree) | self.put_told(told);
        self.previous = None;
    }

    /// Adds a tree's root and heads.
    pub fn root(&mut self, author: &DeviceId, nonce: &Nonce, heads: &Heads) {
        let start = self.begin();
        self.numbers[start] = self.put_root(author, nonce) | self.put_heads(heads);
        self.previous = None;
    }

    /// Adds a first change, with the nonce of its root.
    pub fn first_change(&mut self, nonce: &Nonce, change: &Change) {
        self.fed(change, Parents::Root(nonce), false, &Told::Nothing);
    }

    /// Adds a later change. See [`BatchWriter::fed`].
    pub fn change(&mut self, change: &Change, ambiguous: bool) {
        self.fed(change, Parents::Listed, ambiguous, &Told::Nothing);
    }

    /// Adds a change, and what is `told` of the heads. The tree is named in full if its prefix is `ambiguous`, and if
    /// the payload is large, since fetching that takes the id.
    pub fn fed(&mut self, change: &Change, parents: Parents<'_>, ambiguous: bool, told: &Told) {
        let (start, tree) = (self.begin(), change.tree());
        let previous = self.previous.filter(|(other, _)| *other == tree).map(|(_, id)| id);
        let named = match (parents, previous) {
            (Parents::Root(nonce), _) => self.put_root(&change.author, nonce),
            (_, Some(_)) => tag::SAME_TREE,
            _ if ambiguous || matches!(change.payload, Payload::Large { .. }) => self.put_tree(TreeRef::Id(tree)),
            _ => self.put_tree(TreeRef::Prefix(tree.prefix())),
        };
        if matches!(parents, Parents::Listed | Parents::Hinted) {
            self.put_author(&change.author);
        }
        let form = match parents {
            Parents::Root(_) => tag::PARENT_IMPLIED,
            Parents::Own => {
                self.hashes.extend_from_slice(&OwnChange::of(&change.id()).0);
                tag::OWN_CHANGE
            }
            _ if previous.is_some_and(|id| change.parents == Heads::one(id)) => tag::PARENT_IMPLIED,
            Parents::Listed => {
                self.put_ids(&change.parents);
                tag::PARENTS_LISTED
            }
            Parents::Hinted => {
                put_varint(&mut self.numbers, change.parents.len() as u64);
                change.parents.iter().for_each(|id| self.hashes.extend_from_slice(&Hint::of(id).0));
                tag::PARENTS_HINTED
            }
        };
        if form != tag::OWN_CHANGE {
            self.put_tail(change);
        }
        let is_hashable = named != tag::BY_PREFIX && matches!(form, tag::PARENT_IMPLIED | tag::PARENTS_LISTED);
        self.previous = is_hashable.then(|| (tree, change.id()));
        self.numbers[start] = named | form | self.put_told(told);
    }

    /// [`BatchWriter::finish_with`] little effort.
    pub fn finish(self) -> Bytes {
        self.finish_with(Effort::Quick)
    }

    /// The encoded batch. An empty one has no bytes.
    pub fn finish_with(mut self, effort: Effort) -> Bytes {
        if self.is_empty() {
            return Bytes::new();
        }
        let mut out = Vec::with_capacity(self.len() + 32);
        section::put_plain(&mut out, &self.hashes);
        section::put(&mut out, &self.numbers, effort);
        section::put(&mut out, &self.payloads, effort);
        stubs::put(&mut out, &mut self.stubs, self.name_bits.unwrap_or(u64::BITS));
        out.shrink_to_fit();
        out.into()
    }

    /// Leaves room for a tag, and says where.
    fn begin(&mut self) -> usize {
        self.numbers.push(0);
        self.numbers.len() - 1
    }

    fn put_tree(&mut self, tree: TreeRef) -> u8 {
        match tree {
            TreeRef::Prefix(prefix) => {
                self.hashes.extend_from_slice(&prefix.0.to_be_bytes());
                tag::BY_PREFIX
            }
            TreeRef::Id(id) => {
                self.hashes.extend_from_slice(&id.0);
                tag::BY_ID
            }
        }
    }

    fn put_root(&mut self, author: &DeviceId, nonce: &Nonce) -> u8 {
        self.put_author(author);
        self.hashes.extend_from_slice(nonce);
        tag::BY_ROOT
    }

    /// Authors are numbered as they first appear, and their key follows then.
    fn put_author(&mut self, author: &DeviceId) {
        let next = self.authors.len() as u64;
        let number = *self.authors.entry(*author).or_insert(next);
        if number == next {
            self.hashes.extend_from_slice(&author.0);
        }
        put_varint(&mut self.numbers, number);
    }

    fn put_tail(&mut self, change: &Change) {
        let step = change.time_ms.wrapping_sub(std::mem::replace(&mut self.time_ms, change.time_ms)) as i64;
        put_varint(&mut self.numbers, (step << 1 ^ step >> 63) as u64);
        put_varint(&mut self.numbers, change.len_and_kind());
        self.hashes.extend_from_slice(&change.signature.0);
        match &change.payload {
            Payload::Inline(bytes) => self.payloads.extend_from_slice(bytes),
            Payload::Large { hash, .. } => self.hashes.extend_from_slice(&hash.0),
        }
    }

    fn put_ids(&mut self, ids: &Heads) {
        put_varint(&mut self.numbers, ids.len() as u64);
        ids.iter().for_each(|id| self.hashes.extend_from_slice(&id.0));
    }

    fn put_heads(&mut self, heads: &Heads) -> u8 {
        if heads.len() != 1 {
            self.put_ids(heads);
            return tag::HEADS_LISTED;
        }
        heads.iter().for_each(|head| self.hashes.extend_from_slice(&head.0));
        tag::ONE_HEAD
    }

    fn put_told(&mut self, told: &Told) -> u8 {
        match told {
            Told::Nothing => tag::NOTHING,
            Told::Heads(heads) => self.put_heads(heads),
            Told::Difference(difference) => {
                self.put_ids(&difference.removed);
                self.put_ids(&difference.added);
                self.hashes.extend_from_slice(&difference.sum.0.to_le_bytes());
                tag::DIFFERENCE
            }
            Told::Alone => tag::ALONE,
            Told::Among(sum) => {
                self.hashes.extend_from_slice(&sum.0.to_le_bytes());
                tag::AMONG
            }
        }
    }
}
