//! The packed list of roots, heads and changes of one type that feeds, pages, pulls and listings are made of.
//!
//! A batch is a table of authors, then tagged items, then bare stubs of 40 bytes: a prefix and one head.

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::{
    Body, Change, ChangeId, DeviceId, Heads, Nonce, Payload, Prefix, Root, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};

const STUB_BYTES: usize = 40;

/// The fields of an item's first byte.
mod tag {
    pub const TREE: u8 = 0b11;
    pub const BY_PREFIX: u8 = 0;
    pub const BY_ID: u8 = 1;
    pub const BY_ROOT: u8 = 2;
    pub const SAME_TREE: u8 = 3;

    pub const CHANGE: u8 = 0b11 << 2;
    pub const NO_CHANGE: u8 = 0;
    pub const PARENTS_LISTED: u8 = 1 << 2;
    /// The one parent is the root just given, or else the previous item's change.
    pub const PARENT_IMPLIED: u8 = 2 << 2;

    pub const HEADS: u8 = 0b11 << 4;
    pub const NO_HEADS: u8 = 0;
    pub const OWN_HEAD: u8 = 1 << 4;
    pub const ONE_HEAD: u8 = 2 << 4;
    pub const HEADS_LISTED: u8 = 3 << 4;
}

/// How an item names its tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TreeRef {
    /// By a prefix that no other tree of the type has on the sender.
    Prefix(Prefix),
    /// In full.
    Id(TreeId),
}

impl TreeRef {
    /// The tree's prefix.
    pub fn prefix(&self) -> Prefix {
        match self {
            Self::Prefix(prefix) => *prefix,
            Self::Id(id) => id.prefix(),
        }
    }
}

/// Builds a batch. A tree's items keep their order, except that a bare stub comes after all other items.
#[derive(Debug, Default)]
pub struct BatchWriter {
    numbers: HashMap<DeviceId, u64>,
    authors: Vec<u8>,
    items: Vec<u8>,
    stubs: Vec<u8>,
    /// The last item's tree and change, if a reader has the tree's full id from the batch alone.
    previous: Option<(TreeId, ChangeId)>,
}

impl BatchWriter {
    /// A writer that expects about so many bare `stubs`, and `item_bytes` of all else.
    pub fn with_capacity(stubs: usize, item_bytes: usize) -> Self {
        let items = Vec::with_capacity(item_bytes + item_bytes / 8);
        Self { items, stubs: Vec::with_capacity(stubs * STUB_BYTES), ..Self::default() }
    }

    /// About how many bytes the batch has so far.
    pub fn len(&self) -> usize {
        self.authors.len() + self.items.len() + self.stubs.len()
    }

    /// Whether nothing has been added.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds the heads of a tree that the reader knows.
    #[inline]
    pub fn heads(&mut self, tree: TreeRef, heads: &[ChangeId]) {
        if let (TreeRef::Prefix(prefix), [head]) = (tree, heads) {
            let mut stub = [0; STUB_BYTES];
            stub[..8].copy_from_slice(&prefix.0.to_be_bytes());
            stub[8..].copy_from_slice(&head.0);
            return self.stubs.extend_from_slice(&stub);
        }
        let start = self.begin();
        self.items[start] = self.put_tree(tree) | self.put_heads(heads);
        self.previous = None;
    }

    /// Adds a tree's root and heads.
    pub fn root(&mut self, author: &DeviceId, nonce: &Nonce, heads: &[ChangeId]) {
        let start = self.begin();
        self.put_root(author, nonce);
        self.items[start] = tag::BY_ROOT | self.put_heads(heads);
        self.previous = None;
    }

    /// Adds a first change, with the nonce of its root, and the tree's `heads` unless they are empty.
    pub fn first_change(&mut self, nonce: &Nonce, change: &Change, heads: &[ChangeId]) {
        let start = self.begin();
        self.put_root(&change.author, nonce);
        self.items[start] = tag::BY_ROOT | tag::PARENT_IMPLIED | self.put_tail(change, heads);
        self.previous = Some((change.tree(), change.id()));
    }

    /// Adds a later change, and the tree's `heads` unless they are empty. The tree is named in full if its prefix is
    /// `ambiguous`, and if the payload is large, since fetching that takes the id.
    pub fn change(&mut self, change: &Change, ambiguous: bool, heads: &[ChangeId]) {
        let start = self.begin();
        let previous = self.previous.filter(|(tree, _)| *tree == change.tree()).map(|(_, id)| id);
        let mut flags = match previous {
            Some(_) => tag::SAME_TREE,
            None if ambiguous || matches!(change.payload, Payload::Large { .. }) => {
                self.put_tree(TreeRef::Id(change.tree()))
            }
            None => self.put_tree(TreeRef::Prefix(change.tree().prefix())),
        };
        self.previous = (flags != tag::BY_PREFIX).then(|| (change.tree(), change.id()));
        self.put_author(&change.author);
        if previous.is_some_and(|id| *change.parents == [id]) {
            flags |= tag::PARENT_IMPLIED;
        } else {
            flags |= tag::PARENTS_LISTED;
            change.parents.encode(&mut self.items);
        }
        self.items[start] = flags | self.put_tail(change, heads);
    }

    /// Puts the bare stubs, of which no two are for one tree, in order of id. A device applies them faster so.
    pub fn sort_stubs(&mut self) {
        self.stubs
            .as_chunks_mut::<STUB_BYTES>()
            .0
            .sort_unstable_by_key(|stub| stub.first_chunk().copied().map(u64::from_be_bytes));
    }

    /// The encoded batch. An empty one has no bytes.
    pub fn finish(self) -> Bytes {
        let mut out = Vec::new();
        if !self.is_empty() {
            out.reserve(self.len() + 10);
            put_varint(&mut out, self.numbers.len() as u64);
            out.extend_from_slice(&self.authors);
            put_varint(&mut out, self.items.len() as u64);
            out.extend_from_slice(&self.items);
            out.extend_from_slice(&self.stubs);
        }
        out.into()
    }

    /// Leaves room for a tag, and says where.
    fn begin(&mut self) -> usize {
        self.items.push(0);
        self.items.len() - 1
    }

    fn put_tree(&mut self, tree: TreeRef) -> u8 {
        match tree {
            TreeRef::Prefix(prefix) => {
                self.items.extend_from_slice(&prefix.0.to_be_bytes());
                tag::BY_PREFIX
            }
            TreeRef::Id(id) => {
                self.items.extend_from_slice(&id.0);
                tag::BY_ID
            }
        }
    }

    fn put_root(&mut self, author: &DeviceId, nonce: &Nonce) {
        self.put_author(author);
        self.items.extend_from_slice(nonce);
    }

    fn put_author(&mut self, author: &DeviceId) {
        let next = self.numbers.len() as u64;
        let number = *self.numbers.entry(*author).or_insert(next);
        if number == next {
            self.authors.extend_from_slice(&author.0);
        }
        put_varint(&mut self.items, number);
    }

    fn put_tail(&mut self, change: &Change, heads: &[ChangeId]) -> u8 {
        change.encode_tail(&mut self.items);
        if heads == [change.id()] { tag::OWN_HEAD } else { self.put_heads(heads) }
    }

    fn put_heads(&mut self, heads: &[ChangeId]) -> u8 {
        let flags = match heads.len() {
            0 => tag::NO_HEADS,
            1 => tag::ONE_HEAD,
            count => {
                put_varint(&mut self.items, count as u64);
                tag::HEADS_LISTED
            }
        };
        heads.iter().for_each(|head| self.items.extend_from_slice(&head.0));
        flags
    }
}

/// One entry of a batch.
#[derive(Debug, Clone)]
pub struct Item {
    /// The tree. With a root, this is the root's hash.
    pub tree: TreeRef,
    /// The root, if the item brings it.
    pub root: Option<Root>,
    change: Option<Carried>,
    heads: Option<Heads>,
    own_head: bool,
}

#[derive(Debug, Clone)]
enum Carried {
    Hashed(Change),
    /// It cannot be hashed until the reader has looked up the tree's full id.
    Unhashed(Body),
}

impl Item {
    /// The fields of the item's change, if it has one.
    pub fn body(&self) -> Option<&Body> {
        self.change.as_ref().map(|change| match change {
            Carried::Hashed(change) => change,
            Carried::Unhashed(body) => body,
        })
    }

    /// The item's change and the heads that it gives, where `tree` is the id that [`Item::tree`] stands for. The
    /// change's signature is not checked. A first change always comes with a root that it fits.
    pub fn open(self, tree: TreeId) -> Result<(Option<Change>, Option<Heads>), Malformed> {
        let change = match self.change {
            None => None,
            Some(Carried::Hashed(change)) => Some(change),
            Some(Carried::Unhashed(body)) => Some(hash_change(tree, body, false)?),
        };
        let own = change.as_ref().filter(|_| self.own_head).map(|change| Heads::one(change.id()));
        Ok((change, own.or(self.heads)))
    }
}

fn hash_change(tree: TreeId, body: Body, with_root: bool) -> Result<Change, Malformed> {
    Change::new(tree, body).ok().filter(|change| change.is_first() == with_root).ok_or(Malformed("ill-formed change"))
}

/// The items of a batch, in order. It ends after the first error. Inline payloads share the batch's buffer.
#[derive(Debug)]
pub struct BatchReader<'a> {
    space: SpaceId,
    ty: &'a TypeName,
    authors: &'a [[u8; 32]],
    items: Reader<'a>,
    /// How many bytes `items` has left when the bare stubs begin.
    stub_bytes: usize,
    previous: Option<(TreeId, ChangeId)>,
}

impl<'a> BatchReader<'a> {
    /// Reads a batch about `ty` in `space`. Roots are hashed with those two, so none can claim another type.
    pub fn new(batch: &'a Bytes, space: SpaceId, ty: &'a TypeName) -> Result<Self, Malformed> {
        let mut items = Reader::sharing(batch);
        let (mut authors, mut stub_bytes): (&[_], _) = (&[], 0);
        if !items.is_empty() {
            let count = items.count(32)?;
            authors = items.slice(32 * count)?.as_chunks().0;
            let item_bytes = items.count(1)?;
            stub_bytes = items.rest().len().checked_sub(item_bytes).ok_or(Malformed("cut short"))?;
        }
        Ok(Self { space, ty, authors, items, stub_bytes, previous: None })
    }

    fn author(&mut self) -> Result<DeviceId, Malformed> {
        let number = usize::try_from(self.items.varint()?).ok();
        number.and_then(|number| self.authors.get(number)).map(|key| DeviceId(*key)).ok_or(Malformed("unknown author"))
    }

    fn prefix(&mut self) -> Result<TreeRef, Malformed> {
        Ok(TreeRef::Prefix(Prefix(u64::from_be_bytes(self.items.array()?))))
    }

    fn one_head(&mut self) -> Result<Option<Heads>, Malformed> {
        Ok(Some(Heads::one(ChangeId(self.items.array()?))))
    }

    fn stub(&mut self) -> Result<Item, Malformed> {
        Ok(Item { tree: self.prefix()?, root: None, change: None, heads: self.one_head()?, own_head: false })
    }

    fn item(&mut self) -> Result<Item, Malformed> {
        let flags = self.items.byte()?;
        let (mut root, mut implied_parent) = (None, None);
        let tree = match (flags & tag::TREE, self.previous.take()) {
            (tag::BY_PREFIX, _) => self.prefix()?,
            (tag::BY_ID, _) => TreeRef::Id(TreeId(self.items.array()?)),
            (tag::BY_ROOT, _) => {
                let (author, nonce) = (self.author()?, self.items.array()?);
                let id = root.insert(Root { space: self.space, ty: self.ty.clone(), author, nonce }).id();
                implied_parent = Some(id.as_change());
                TreeRef::Id(id)
            }
            (_, Some((id, change))) => {
                implied_parent = Some(change);
                TreeRef::Id(id)
            }
            (_, None) => return Err(Malformed("no previous tree")),
        };
        let change = match flags & tag::CHANGE {
            tag::NO_CHANGE => None,
            form => Some(self.change(form, tree, root.as_ref(), implied_parent)?),
        };
        let heads = match flags & tag::HEADS {
            tag::ONE_HEAD => self.one_head()?,
            tag::HEADS_LISTED => Some(Heads::decode(&mut self.items)?),
            _ => None,
        };
        let own_head = flags & tag::HEADS == tag::OWN_HEAD;
        if heads.as_ref().map_or(change.is_none(), |heads| heads.is_empty())
            || self.items.rest().len() < self.stub_bytes
        {
            return Err(Malformed("incomplete item"));
        }
        Ok(Item { tree, root, change, heads, own_head })
    }

    fn change(
        &mut self,
        form: u8,
        tree: TreeRef,
        root: Option<&Root>,
        implied: Option<ChangeId>,
    ) -> Result<Carried, Malformed> {
        let author = root.map_or_else(|| self.author(), |root| Ok(root.author))?;
        let parents = match (form, implied) {
            (tag::PARENTS_LISTED, _) => Heads::decode(&mut self.items)?,
            (tag::PARENT_IMPLIED, Some(parent)) => Heads::one(parent),
            _ => return Err(Malformed("no parent")),
        };
        let body = Body::decode_tail(&mut self.items, author, parents)?;
        let TreeRef::Id(id) = tree else { return Ok(Carried::Unhashed(body)) };
        let change = hash_change(id, body, root.is_some())?;
        self.previous = Some((id, change.id()));
        Ok(Carried::Hashed(change))
    }
}

impl Iterator for BatchReader<'_> {
    type Item = Result<Item, Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        let item = match self.items.rest().len() {
            0 => return None,
            left if left > self.stub_bytes => self.item(),
            _ => self.stub(),
        };
        if item.is_err() {
            self.items = Reader::new(&[]);
        }
        Some(item)
    }
}
