//! Making a batch.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::{
    Change, ChangeId, DeviceId, Heads, Nonce, Payload, Root, TreeId, codec::put_varint, limits::INLINE_PAYLOAD_BYTES,
};

use super::{
    Codebook, Hint, OwnChange, Told, TreeRef, form,
    section::{self, Effort, Packed},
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

/// The length of the payload with this length and kind, if it is inline.
fn inline_len(size: u64) -> Option<usize> {
    usize::try_from(size / 4).ok().filter(|len| *len <= INLINE_PAYLOAD_BYTES)
}

/// Builds a batch. A tree's items keep their order, except that a bare stub comes after all other items.
#[derive(Debug, Default)]
pub struct BatchWriter {
    codebook: Option<Arc<Codebook>>,
    /// The numbers of the authors that the codebook lacks.
    new_authors: HashMap<DeviceId, u64>,
    hashes: Vec<u8>,
    /// Each item's tag and counts.
    tags: Vec<u8>,
    authors: Vec<u8>,
    times: Vec<u8>,
    /// Each payload's length times four, plus its kind.
    sizes: Vec<u64>,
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

    /// A writer for readers that have this `codebook`, if there is one.
    pub fn with_codebook(codebook: Option<Arc<Codebook>>) -> Self {
        Self { codebook, ..Self::default() }
    }

    /// About how many bytes the batch has so far, before it is compressed.
    pub fn len(&self) -> usize {
        let numbers = self.tags.len() + self.authors.len() + self.times.len() + 2 * self.sizes.len();
        self.hashes.len() + numbers + self.payloads.len() + self.stubs.len() * STUB_BYTES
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
        self.tags[start] = self.put_tree(tree) | self.put_told(told);
        self.previous = None;
    }

    /// Adds a tree's root and heads.
    pub fn root(&mut self, author: &DeviceId, nonce: &Nonce, heads: &Heads) {
        let start = self.begin();
        self.tags[start] = self.put_root(author, nonce) | self.put_heads(heads);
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
        // A purge has no parent to hint at, and can be hashed whatever the reader knows of its tree.
        let (parents, ambiguous) = if change.is_purge() { (Parents::Listed, true) } else { (parents, ambiguous) };
        let (start, tree) = (self.begin(), change.tree());
        let previous = self.previous.filter(|(other, _)| *other == tree).map(|(_, id)| id);
        let named = match (parents, previous) {
            (Parents::Root(nonce), _) if change.has_name() => self.put_root(&Root::NO_AUTHOR, nonce),
            (Parents::Root(nonce), _) => self.put_root(&change.author, nonce),
            (_, Some(_)) => tag::SAME_TREE,
            _ if ambiguous || matches!(change.payload, Payload::Large { .. }) => self.put_tree(TreeRef::Id(tree)),
            _ => self.put_tree(TreeRef::Prefix(tree.prefix())),
        };
        if matches!(parents, Parents::Listed | Parents::Hinted)
            || matches!(parents, Parents::Root(_)) && change.has_name()
        {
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
                for id in change.parents.iter() {
                    self.hashes.extend_from_slice(&Hint::of(id).0);
                }
                if change.parents.len() == 1 {
                    tag::PARENT_HINTED
                } else {
                    put_varint(&mut self.tags, change.parents.len() as u64);
                    tag::PARENTS_HINTED
                }
            }
        };
        if form != tag::OWN_CHANGE {
            self.put_tail(change);
        }
        let is_hashable = named != tag::BY_PREFIX && matches!(form, tag::PARENT_IMPLIED | tag::PARENTS_LISTED);
        self.previous = is_hashable.then(|| (tree, change.id()));
        self.tags[start] = named | form | self.put_told(told);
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
        let packed = Packed::new(&self.payloads, effort);
        let coded = self.coded_payloads(packed.len(), effort);
        match &self.codebook {
            None => out.push(form::PLAIN),
            Some(codebook) => {
                out.push(if coded.is_some() { form::CODED } else { form::KNOWN_AUTHORS });
                out.extend_from_slice(&codebook.name());
            }
        }
        // The code has the lengths of inline payloads.
        let size = |size: u64| if coded.is_some() && inline_len(size).is_some() { size % 4 } else { size };
        let mut sizes = Vec::new();
        for it in &self.sizes {
            put_varint(&mut sizes, size(*it));
        }
        section::put_plain(&mut out, &self.hashes);
        section::put(&mut out, &self.tags, Effort::Quick);
        for numbers in [&self.authors, &self.times, &sizes] {
            section::put_numbers(&mut out, numbers);
        }
        match coded {
            Some(coded) => section::put_plain(&mut out, &coded),
            None => packed.put(&mut out, effort),
        }
        stubs::put(&mut out, &mut self.stubs, self.name_bits.unwrap_or(u64::BITS));
        out.shrink_to_fit();
        out.into()
    }

    /// The section of payloads in the codebook's code, if that beats the `packed_len` of a quick compression.
    fn coded_payloads(&self, packed_len: usize, effort: Effort) -> Option<Vec<u8>> {
        let (codebook, mut rest) = (self.codebook.as_ref().filter(|_| packed_len > 0)?, &self.payloads[..]);
        let payloads = Vec::from_iter(self.sizes.iter().filter_map(|size| rest.split_off(..inline_len(*size)?)));
        // Otherwise each length takes a byte or more, and a thorough compression would gain about a tenth.
        let rival_len = payloads.len() + packed_len - if effort == Effort::Thorough { packed_len / 10 } else { 0 };
        codebook.encode(&payloads).filter(|coded| coded.len() < rival_len)
    }

    /// Leaves room for a tag, and says where.
    fn begin(&mut self) -> usize {
        self.tags.push(0);
        self.tags.len() - 1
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

    /// Authors that the codebook lacks are numbered on as they first appear, and their key follows then.
    fn put_author(&mut self, author: &DeviceId) {
        let codebook = self.codebook.as_deref();
        let next = (codebook.and_then(|it| it.authors().ok()).map_or(0, <[_]>::len) + self.new_authors.len()) as u64;
        let known = codebook.and_then(|it| it.number_of(author));
        let number = known.unwrap_or_else(|| *self.new_authors.entry(*author).or_insert(next));
        if number == next {
            self.hashes.extend_from_slice(&author.0);
        }
        put_varint(&mut self.authors, number);
    }

    fn put_tail(&mut self, change: &Change) {
        let step = change.time_ms.wrapping_sub(std::mem::replace(&mut self.time_ms, change.time_ms)) as i64;
        put_varint(&mut self.times, (step << 1 ^ step >> 63) as u64);
        self.sizes.push(change.len_and_kind());
        change.encode_extension(&mut self.hashes);
        self.hashes.extend_from_slice(&change.signature.0);
        match &change.payload {
            Payload::Inline(bytes) => self.payloads.extend_from_slice(bytes),
            Payload::Large { hash, .. } => self.hashes.extend_from_slice(&hash.0),
        }
    }

    fn put_ids(&mut self, ids: &Heads) {
        put_varint(&mut self.tags, ids.len() as u64);
        for id in ids.iter() {
            self.hashes.extend_from_slice(&id.0);
        }
    }

    fn put_heads(&mut self, heads: &Heads) -> u8 {
        if heads.len() != 1 {
            self.put_ids(heads);
            return tag::HEADS_LISTED;
        }
        for head in heads.iter() {
            self.hashes.extend_from_slice(&head.0);
        }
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
