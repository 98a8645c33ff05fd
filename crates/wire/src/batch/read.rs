//! Reading a batch.

use std::vec;

use bytes::Bytes;
use instep_model::{
    Body, Change, ChangeId, DeviceId, Heads, Payload, PayloadHash, Prefix, Root, Signature, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader},
    limits::{INLINE_PAYLOAD_BYTES, PARENTS},
};

use super::{
    BriefStubs, Codebook, Difference, HeadSum, Hint, OwnChange, Told, TreeRef, codebook::Span, form, section::Section,
    stubs, tag,
};

/// One entry of a batch.
#[derive(Debug, Clone)]
pub struct Item {
    /// The tree. With a root, this is the root's hash.
    pub tree: TreeRef,
    /// The root, if the item brings it.
    pub root: Option<Root>,
    /// What it says of the tree's heads.
    pub told: Told,
    change: Option<Carried>,
}

#[derive(Debug, Clone)]
enum Carried {
    Hashed(Change),
    /// It cannot be hashed until the reader has looked up the tree's full id, and any parents that are hinted at.
    Unhashed(Body, Vec<Hint>),
    Own(OwnChange),
}

impl Item {
    /// The fields of the item's change, if it has one. Parents that are only hinted at are left out.
    pub fn body(&self) -> Option<&Body> {
        match self.change.as_ref()? {
            Carried::Hashed(change) => Some(change),
            Carried::Unhashed(body, _) => Some(body),
            Carried::Own(_) => None,
        }
    }

    /// The hints at its change's parents, unless those are given in full.
    pub fn hints(&self) -> &[Hint] {
        if let Some(Carried::Unhashed(_, hints)) = &self.change { hints } else { &[] }
    }

    /// The name of its change, if the reader wrote that.
    pub fn own_change(&self) -> Option<OwnChange> {
        if let Some(Carried::Own(name)) = self.change { Some(name) } else { None }
    }

    /// Gives its change the `parents` that the hints stand for.
    pub fn set_parents(&mut self, parents: Heads) {
        if let Some(Carried::Unhashed(body, hints)) = &mut self.change {
            body.parents = parents;
            *hints = Vec::new();
        }
    }

    /// The item's change, where `tree` is the id that [`Item::tree`] stands for, and the heads if it has them whole. The change's
    /// signature is not checked. A first change always comes with a root that it fits.
    pub fn open(self, tree: TreeId) -> Result<(Option<Change>, Option<Heads>), Malformed> {
        let change = match self.change {
            None => None,
            Some(Carried::Hashed(change)) => Some(change),
            Some(Carried::Unhashed(body, _)) => Some(hash_change(tree, body, false)?),
            Some(Carried::Own(_)) => return Err(Malformed("a change is only named")),
        };
        Ok((change, if let Told::Heads(heads) = self.told { Some(heads) } else { None }))
    }
}

fn hash_change(tree: TreeId, body: Body, with_root: bool) -> Result<Change, Malformed> {
    Change::new(tree, body).ok().filter(|change| change.is_first() == with_root).ok_or(Malformed("ill-formed change"))
}

/// The items of a batch, in order. It ends after the first error. Inline payloads share one buffer.
#[derive(Debug)]
pub struct BatchReader<'a> {
    space: SpaceId,
    ty: &'a TypeName,
    hashes: Section,
    tags: Section,
    author_numbers: Section,
    times: Section,
    sizes: Section,
    payloads: Section,
    codebook: Option<&'a Codebook>,
    /// Whether the payloads are in its code.
    is_coded: bool,
    /// Then, once the first has been asked for: their bytes, and where the next ones lie.
    decoded: Option<(Bytes, vec::IntoIter<Span>)>,
    stubs: vec::IntoIter<stubs::Stub>,
    /// The stubs with brief names, which are no items until the reader has found their trees.
    pub brief: Option<BriefStubs>,
    /// Those that follow the codebook's.
    authors: Vec<DeviceId>,
    time_ms: u64,
    previous: Option<(TreeId, ChangeId)>,
}

impl<'a> BatchReader<'a> {
    /// Reads a batch about `ty` in `space`. Roots are hashed with those two, so none can claim another type.
    pub fn new(batch: &Bytes, space: SpaceId, ty: &'a TypeName) -> Result<Self, Malformed> {
        Self::with_codebook(batch, space, ty, None)
    }

    /// [`BatchReader::new`] for a batch of the feed, with the last `codebook` that has come for its type.
    pub fn with_codebook(
        batch: &Bytes,
        space: SpaceId,
        ty: &'a TypeName,
        codebook: Option<&'a Codebook>,
    ) -> Result<Self, Malformed> {
        let input = &mut Reader::sharing(batch);
        Codebook::pass(input)?;
        let is_empty = input.is_empty();
        let form = if is_empty { form::PLAIN } else { input.byte()? };
        let codebook = match form {
            form::PLAIN => None,
            form::KNOWN_AUTHORS | form::CODED => {
                let name = input.array()?;
                Some(codebook.filter(|it| it.name() == name).ok_or(Malformed("the batch's codebook has not come"))?)
            }
            _ => return Err(Malformed("unknown form of batch")),
        };
        let mut section = || if is_empty { Ok(Section::default()) } else { Section::read(input) };
        let (hashes, tags, author_numbers) = (section()?, section()?, section()?);
        let (times, sizes, payloads) = (section()?, section()?, section()?);
        let (stubs, brief) = stubs::read(input)?;
        Ok(Self {
            space,
            ty,
            hashes,
            tags,
            author_numbers,
            times,
            sizes,
            payloads,
            codebook,
            is_coded: form == form::CODED,
            decoded: None,
            stubs: stubs.into_iter(),
            brief,
            authors: Vec::new(),
            time_ms: 0,
            previous: None,
        })
    }

    /// Whether it has inline payloads. That is known without inflating them.
    pub fn has_payloads(&self) -> bool {
        !self.payloads.is_empty()
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.hashes.take(|input| input.array())
    }

    fn count(&mut self) -> Result<u64, Malformed> {
        self.tags.take(|input| input.varint())
    }

    fn author(&mut self) -> Result<DeviceId, Malformed> {
        let known = self.codebook.map_or(Ok(&[][..]), Codebook::authors)?;
        let number = usize::try_from(self.author_numbers.number()?).unwrap_or(usize::MAX);
        if number == known.len() + self.authors.len() {
            let author = DeviceId(self.array()?);
            self.authors.push(author);
        }
        known.get(number).or_else(|| self.authors.get(number - known.len())).copied().ok_or(Malformed("unknown author"))
    }

    /// The next inline payload, whose size has stated `len`.
    fn payload(&mut self, len: usize) -> Result<Bytes, Malformed> {
        let (true, Some(codebook)) = (self.is_coded, self.codebook) else {
            return self.payloads.take(|input| input.bytes(len));
        };
        let (bytes, spans) = match &mut self.decoded {
            Some(decoded) => decoded,
            none => {
                let (bytes, spans) = self.payloads.take(|input| codebook.decode(input.rest()))?;
                none.insert((bytes.into(), spans.into_iter()))
            }
        };
        let span = spans.next().filter(|span| span.len() <= INLINE_PAYLOAD_BYTES);
        Ok(bytes.slice(span.ok_or(Malformed("the code lacks a payload"))?))
    }

    fn ids(&mut self) -> Result<Heads, Malformed> {
        (0..self.count()?).map(|_| self.array().map(ChangeId)).collect()
    }

    fn item(&mut self) -> Result<Item, Malformed> {
        let flags = self.tags.take(|input| input.byte())?;
        let (mut root, mut implied_parent) = (None, None);
        let tree = match (flags & tag::TREE, self.previous.take()) {
            (tag::BY_PREFIX, _) => TreeRef::Prefix(Prefix(u64::from_be_bytes(self.array()?))),
            (tag::BY_ID, _) => TreeRef::Id(TreeId(self.array()?)),
            (tag::BY_ROOT, _) => {
                let (author, nonce) = (self.author()?, self.array()?);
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
            tag::OWN_CHANGE => Some(Carried::Own(OwnChange(self.array()?))),
            form => Some(self.change(form, tree, root.as_ref(), implied_parent)?),
        };
        let told = self.told(flags & tag::TOLD)?;
        let is_sound = match &told {
            Told::Heads(heads) => change.is_none() && !heads.is_empty(),
            Told::Difference(_) => change.is_none(),
            Told::Nothing | Told::Alone | Told::Among(_) => change.is_some(),
        };
        if is_sound { Ok(Item { tree, root, told, change }) } else { Err(Malformed("ill-formed item")) }
    }

    fn told(&mut self, form: u8) -> Result<Told, Malformed> {
        Ok(match form {
            tag::NOTHING => Told::Nothing,
            tag::ONE_HEAD => Told::Heads(Heads::one(ChangeId(self.array()?))),
            tag::HEADS_LISTED => Told::Heads(self.ids()?),
            tag::DIFFERENCE => {
                let (removed, added, sum) = (self.ids()?, self.ids()?, HeadSum(u64::from_le_bytes(self.array()?)));
                Told::Difference(Box::new(Difference { removed, added, sum }))
            }
            tag::ALONE => Told::Alone,
            tag::AMONG => Told::Among(HeadSum(u64::from_le_bytes(self.array()?))),
            _ => return Err(Malformed("unknown form of heads")),
        })
    }

    fn change(
        &mut self,
        form: u8,
        tree: TreeRef,
        root: Option<&Root>,
        implied: Option<ChangeId>,
    ) -> Result<Carried, Malformed> {
        let of_root = root.map(|root| root.author).filter(|author| *author != Root::NO_AUTHOR);
        let author = of_root.map_or_else(|| self.author(), Ok)?;
        let (parents, hints) = match (form, implied) {
            (tag::PARENT_IMPLIED, Some(parent)) => (Heads::one(parent), Vec::new()),
            (tag::PARENTS_LISTED, _) => (self.ids()?, Vec::new()),
            (tag::PARENT_HINTED | tag::PARENTS_HINTED, _) if root.is_none() => {
                let count = if form == tag::PARENT_HINTED { 1 } else { self.count()? };
                let count = Some(count).filter(|count| (1..=PARENTS as u64).contains(count));
                let hints = (0..count.ok_or(Malformed("too many parents"))?).map(|_| self.array().map(Hint));
                (Heads::default(), hints.collect::<Result<_, _>>()?)
            }
            _ => return Err(Malformed("no parent")),
        };
        let step = self.times.number()?;
        self.time_ms = self.time_ms.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
        let len_and_kind = self.sizes.number()?;
        let len = len_and_kind >> 2;
        let (kind, mark) = self.hashes.take(|extension| Body::decode_kind(len_and_kind, extension))?;
        let signature = Signature(self.array()?);
        let payload = match len <= INLINE_PAYLOAD_BYTES as u64 {
            true => Payload::Inline(self.payload(len as usize)?),
            false => Payload::Large { len, hash: PayloadHash(self.array()?) },
        };
        let body = Body { parents, author, time_ms: self.time_ms, kind, mark, payload, signature };
        if root.is_some_and(|root| !root.may_be_started_by(&body)) {
            return Err(Malformed("a first change of another root"));
        }
        let (TreeRef::Id(id), true) = (tree, hints.is_empty()) else { return Ok(Carried::Unhashed(body, hints)) };
        let change = hash_change(id, body, root.is_some())?;
        self.previous = Some((id, change.id()));
        Ok(Carried::Hashed(change))
    }
}

impl Iterator for BatchReader<'_> {
    type Item = Result<Item, Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.tags.is_empty() {
            let (prefix, head) = self.stubs.next()?;
            let (tree, told) = (TreeRef::Prefix(prefix), Told::Heads(Heads::one(head)));
            return Some(Ok(Item { tree, root: None, told, change: None }));
        }
        Some(self.item().inspect_err(|_| (self.tags, self.stubs) = Default::default()))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.stubs.len(), None)
    }
}
