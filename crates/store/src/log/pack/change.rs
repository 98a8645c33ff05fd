//! The record of a change, cut at the fields that a pack stores apart or works out again.

use instep_model::{
    Body, Change, Heads, Root, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
    limits::INLINE_PAYLOAD_BYTES,
};

use crate::record::Address;

pub const ID_BYTES: usize = 32;
pub const SIGNATURE_BYTES: usize = 64;

/// All of a record's body but the change's id.
#[derive(Debug, Clone, Copy, Default)]
pub struct Fields<'a> {
    /// The record's kind, ties and tag.
    pub lead: &'a [u8],
    pub space: &'a [u8],
    pub ty: &'a [u8],
    /// Empty in a first change, as are its `parents`. Both follow from its root.
    pub tree: &'a [u8],
    /// The flags, a first change's nonce, and the tree's heads.
    pub heads: &'a [u8],
    /// As it is stored: from the record's origin, plus 1, or 0.
    pub previous: u64,
    pub author: &'a [u8],
    pub parents: &'a [u8],
    pub time_ms: u64,
    /// What lies between the time and the signature: the payload's length, the kind, and any mark.
    pub form: &'a [u8],
    pub signature: &'a [u8],
    /// Or its hash, if it is large.
    pub payload: &'a [u8],
}

/// What `input` has read since it was at `earlier`.
fn since<'a>(earlier: &'a [u8], input: &Reader<'_>) -> &'a [u8] {
    &earlier[..earlier.len() - input.rest().len()]
}

/// How many bytes follow the signature of a change of this form.
pub fn payload_len(form: &[u8]) -> Result<usize, Malformed> {
    let len = Reader::new(form).varint()? >> 2;
    Ok(if len <= INLINE_PAYLOAD_BYTES as u64 { len as usize } else { ID_BYTES })
}

fn varint_len(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

impl<'a> Fields<'a> {
    /// Cuts a body up. Only [`Fields::write`] shows whether that has lost nothing.
    pub fn of(body: &'a [u8]) -> Result<Self, Malformed> {
        let (input, after_address) = (&mut Reader::new(body), &mut Reader::new(body));
        Address::read(after_address)?;
        input.byte()?;
        input.varint()?;
        let lead = since(body, input);
        let space = input.slice(ID_BYTES)?;
        let type_len = input.byte()?;
        let (ty, tree) = (input.slice(type_len.into())?, input.slice(ID_BYTES)?);
        let heads = input.slice(input.rest().len() - after_address.rest().len())?;
        let previous = input.varint()?;
        let (_id, author) = (input.slice(ID_BYTES)?, input.slice(ID_BYTES)?);
        let parent_count = input.count(ID_BYTES)?;
        let (parents, time_ms) = (input.slice(parent_count * ID_BYTES)?, input.varint()?);
        let form_len = input.rest().len().checked_sub(SIGNATURE_BYTES + payload_len(input.rest())?);
        let form = input.slice(form_len.ok_or(Malformed("cut short"))?)?;
        let (signature, payload) = (input.slice(SIGNATURE_BYTES)?, input.rest());
        let (tree, parents) = if Address::nonce_in(heads).is_some() { Default::default() } else { (tree, parents) };
        Ok(Self { lead, space, ty, tree, heads, previous, author, parents, time_ms, form, signature, payload })
    }

    pub fn is_first(&self) -> bool {
        Address::nonce_in(self.heads).is_some()
    }

    /// The length of the body.
    pub fn len(&self) -> usize {
        let parents = if self.is_first() { ID_BYTES } else { self.parents.len() };
        let numbers = [self.previous, (parents / ID_BYTES) as u64, self.time_ms].map(varint_len);
        let bytes = [self.lead, self.space, self.ty, self.heads, self.author, self.form, self.signature, self.payload];
        1 + 2 * ID_BYTES + parents + numbers.iter().sum::<usize>() + bytes.iter().map(|it| it.len()).sum::<usize>()
    }

    fn tree(&self, body: &Body) -> Result<TreeId, Malformed> {
        let Some(nonce) = Address::nonce_in(self.heads) else { return Reader::new(self.tree).array().map(TreeId) };
        let ty = str::from_utf8(self.ty).ok().and_then(|name| TypeName::stored(name).ok());
        let space = SpaceId(Reader::new(self.space).array()?);
        Ok(Root::of_first(space, ty.ok_or(Malformed("not a type name"))?, nonce, body).id())
    }

    /// Appends the body, for which it hashes the change.
    pub fn write(&self, out: &mut Vec<u8>) -> Result<(), Malformed> {
        for bytes in [self.lead, self.space, &[self.ty.len() as u8], self.ty] {
            out.extend_from_slice(bytes);
        }
        let tree_at = leave_room_for_id(out);
        out.extend_from_slice(self.heads);
        put_varint(out, self.previous);
        let id_at = leave_room_for_id(out);
        out.extend_from_slice(self.author);
        put_varint(out, if self.is_first() { 1 } else { (self.parents.len() / ID_BYTES) as u64 });
        let root_at = self.is_first().then(|| leave_room_for_id(out));
        out.extend_from_slice(self.parents);
        put_varint(out, self.time_ms);
        for bytes in [self.form, self.signature, self.payload] {
            out.extend_from_slice(bytes);
        }

        let mut body = Body::decode(&mut Reader::new(&out[id_at + ID_BYTES..]))?;
        let tree = self.tree(&body)?;
        out[tree_at..][..ID_BYTES].copy_from_slice(&tree.0);
        if let Some(root_at) = root_at {
            body.parents = Heads::one(tree.as_change());
            out[root_at..][..ID_BYTES].copy_from_slice(&tree.0);
        }
        let change = Change::new(tree, body).map_err(|_| Malformed("ill-formed change"))?;
        out[id_at..][..ID_BYTES].copy_from_slice(&change.id().0);
        Ok(())
    }
}

/// Appends zeros in place of an id that is yet to be worked out, and says where.
fn leave_room_for_id(out: &mut Vec<u8>) -> usize {
    out.extend_from_slice(&[0; ID_BYTES]);
    out.len() - ID_BYTES
}

/// Any other record is stored as it is, which is right but longer.
#[test]
fn a_change_of_any_form_is_put_together_again_from_its_fields() {
    use instep_model::{Kind, Mark, Payload, SecretKey, Unsigned};
    let (key, space, ty) = (SecretKey::from_seed([1; 32]), SpaceId([2; 32]), TypeName::new("site").unwrap());
    let name: instep_model::Name = "north".parse().unwrap();
    let (plain, named) =
        (Root { space, ty: ty.clone(), author: key.id(), nonce: [3; 16] }, Root::named(space, ty, &name));
    let sign = |root: &Root, parent, mark| {
        let (parents, payload) = (Heads::one(parent), Payload::Inline("{}".into()));
        Unsigned { tree: root.id(), parents, time_ms: 5, kind: Kind::Patch, mark, payload }.sign(&key).unwrap()
    };
    let first = sign(&plain, plain.id().as_change(), None);
    let changes = [
        (&plain, sign(&plain, first.id(), Some(Mark::Operation(instep_model::OperationId(std::num::NonZeroU64::MAX))))),
        (&plain, first),
        (&named, sign(&named, named.id().as_change(), Some(Mark::Name(name)))),
        (&named, Change::purge(&key, &named).unwrap()),
    ];
    let mut store = crate::Store::open(instep_disk::SimDisk::new(0).shared(), crate::Config::node(0)).unwrap();
    for (root, change) in changes {
        let offset = store.log_end();
        store.log_change(space, &root.ty, Some(root), &Default::default(), &change, 7).unwrap();
        let body = &store.side.log.view().record(offset).unwrap()[crate::log::HEADER_BYTES..];
        let (fields, mut written) = (Fields::of(body).unwrap(), Vec::new());
        fields.write(&mut written).unwrap();
        assert_eq!((&written[..], fields.len()), (body, body.len()));
    }
}
