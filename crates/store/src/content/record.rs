//! A change as a device stores it: without what can be worked out, and with its payload compressed.
//!
//! No id is stored. The checksum is seeded with it, so it still fails if the tree, the author, the parent or the
//! dictionary is not the one that the record was written with.

use instep_model::{
    Body, Change, ChangeId, DeviceId, Heads, Payload, Signature, TreeId,
    codec::{Reader, put_varint},
    limits,
};

use crate::{
    Error, Offset, Result, Tip,
    index::Index,
    log::View,
    table::{seal, unseal},
};

/// The flags.
const HAS_PREVIOUS: u8 = 1;
const WHOLE_AUTHOR: u8 = 2;
/// Without it, the one parent is the previous record, or else the root.
const HAS_PARENTS: u8 = 4;
const COMPRESSED: u8 = 8;

const LENGTH_BYTES: usize = 2;
const CHECK_BYTES: usize = 8;
/// What a read takes at first. Most records fit.
const GUESS_BYTES: usize = 512;
/// Of so many records of a history, at least one names its parents. That bounds what a read of one has to hash.
pub const CHAIN_RECORDS: u64 = 4;

const DAMAGED: Error = Error::Damaged("a record fails its checksum");

fn seed(salt: u64, offset: Offset, id: ChangeId) -> u64 {
    salt ^ offset ^ u64::from_le_bytes(id.0.as_chunks().0[0])
}

/// Appends to `out` the record of a change that follows `tip`, and will lie at `offset` in the type with this `number`.
pub fn put(
    index: &mut Index,
    out: &mut Vec<u8>,
    number: u64,
    offset: Offset,
    tip: &Tip,
    change: &Change,
) -> Result<()> {
    let implied = if tip.last.is_some() { tip.heads.sole() } else { Some(change.tree().as_change()) };
    // A long history is read out of order.
    let ends_chain = tip.edition.is_some() || (tip.length + 1).is_multiple_of(CHAIN_RECORDS);
    let (start, mut flags) = (out.len(), 0);
    out.extend_from_slice(&[0; LENGTH_BYTES + 1]);
    if let Some(previous) = tip.last {
        flags |= HAS_PREVIOUS;
        put_varint(out, offset - previous);
    }
    match index.tag_author(change.author)? {
        Some(tag) => out.extend_from_slice(&tag),
        None => {
            flags |= WHOLE_AUTHOR;
            out.extend_from_slice(&change.author.0);
        }
    }
    if ends_chain || implied.is_none() || change.parents.sole() != implied {
        flags |= HAS_PARENTS;
        change.parents.encode(out);
    }
    change.encode_tail(out);
    if let Payload::Inline(payload) = &change.payload
        && let Some(block) = index.compress((number, change), offset, payload)?
    {
        flags |= COMPRESSED;
        out.truncate(out.len() - payload.len());
        out.extend_from_slice(block);
    }
    let len = u16::try_from(out.len() - start + CHECK_BYTES).expect("the limits on a change keep it short");
    out[start..][..LENGTH_BYTES].copy_from_slice(&len.to_le_bytes());
    out[start + LENGTH_BYTES] = flags;
    seal(out, start, seed(index.folder.salt, offset, change.id()));
    Ok(())
}

/// The first bytes of the record at `offset`.
pub fn peek(view: View<'_>, offset: Offset) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    view.extend(&mut bytes, offset, GUESS_BYTES)?;
    Ok(bytes)
}

/// A record that has been read, and is not checked yet.
pub struct Unchecked {
    pub offset: Offset,
    pub previous: Option<Offset>,
    bytes: Vec<u8>,
    /// Where its author begins.
    rest: usize,
}

impl Unchecked {
    /// Reads what [`peek`] has left of it.
    pub fn read(view: View<'_>, offset: Offset, mut bytes: Vec<u8>) -> Result<Self> {
        let len = usize::from(u16::from_le_bytes(*bytes.first_chunk().ok_or(DAMAGED)?));
        view.extend(&mut bytes, offset, len)?;
        bytes.truncate(len);
        let input = &mut Reader::new(&bytes);
        let [_, _, flags] = input.array().map_err(|_| DAMAGED)?;
        let mut previous = None;
        if flags & HAS_PREVIOUS != 0 {
            let distance = input.varint().ok().filter(|distance| (1..=offset).contains(distance));
            previous = Some(offset - distance.ok_or(DAMAGED)?);
        }
        Ok(Self { offset, previous, rest: bytes.len() - input.rest().len(), bytes })
    }

    pub fn end(&self) -> Offset {
        self.offset + self.bytes.len() as u64
    }

    fn has(&self, flag: u8) -> bool {
        self.bytes[LENGTH_BYTES] & flag != 0
    }

    /// Where the record is whose id it needs, if it needs any.
    pub fn parent_offset(&self) -> Option<Offset> {
        self.previous.filter(|_| !self.has(HAS_PARENTS))
    }

    /// Its change, as one of `tree`, given the id of the record at [`Self::parent_offset`].
    pub fn check(&self, index: &Index, number: u64, tree: TreeId, parent: Option<ChangeId>) -> Result<Change> {
        let body = match self.body(index, number, parent.unwrap_or(tree.as_change())) {
            Err(Error::Damaged(_)) => Err(DAMAGED),
            body => body,
        };
        let change = Change::new(tree, body?).map_err(|_| DAMAGED)?;
        unseal(&self.bytes, seed(index.folder.salt, self.offset, change.id())).ok_or(DAMAGED)?;
        Ok(change)
    }

    fn body(&self, index: &Index, number: u64, implied_parent: ChangeId) -> Result<Body> {
        let fields = self.bytes.get(self.rest..self.bytes.len().saturating_sub(CHECK_BYTES));
        let input = &mut Reader::new(fields.ok_or(DAMAGED)?);
        let author = match self.has(WHOLE_AUTHOR) {
            true => DeviceId(input.array()?),
            false => index.author(input.array()?)?.ok_or(DAMAGED)?,
        };
        let parents = if self.has(HAS_PARENTS) { Heads::decode(input)? } else { Heads::one(implied_parent) };
        if !self.has(COMPRESSED) {
            return Ok(Body::decode_tail(input, author, parents)?);
        }
        let (time_ms, len_and_kind) = (input.varint()?, input.varint()?);
        let (kind, mark) = Body::decode_kind(len_and_kind, input)?;
        let signature = Signature(input.array()?);
        let len = Some(len_and_kind >> 2).filter(|len| *len <= limits::INLINE_PAYLOAD_BYTES as u64).ok_or(DAMAGED)?;
        let payload = Payload::Inline(index.decompress(number, self.offset, input.rest(), len as usize)?.into());
        Ok(Body { parents, author, time_ms, kind, mark, payload, signature })
    }
}
