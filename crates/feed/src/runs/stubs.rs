//! The trees of one slice that changed between two places in an owner's log, as they were at the later one.
//!
//! They come from a scan of the index, and stand in for all the history before that place. Each says when it was created and
//! changed, so one scan serves every later cursor and every later goal. No device is sent this form.

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::{
    DeviceId, Heads, Nonce, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};
use instep_store::{Offset, Store};

use super::{
    key::Stubs,
    run::{Piece, Run},
};

const AMBIGUOUS: u8 = 1;
const HAS_ROOT: u8 = 2;

/// One tree, as it was at the end of the span.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct OldStub {
    pub id: TreeId,
    pub heads: Heads,
    pub changed: Offset,
    /// Whether another tree has the same prefix.
    pub ambiguous: bool,
    /// If the tree was created within the span.
    pub root: Option<OldRoot>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct OldRoot {
    pub created: Offset,
    pub author: DeviceId,
    pub nonce: Nonce,
}

/// The work of making the run of `stubs`, for any thread. Reads nothing from the disk.
pub(crate) fn plan(
    stubs: Stubs,
    space: instep_model::SpaceId,
    ty: &TypeName,
    store: &Store,
) -> impl FnOnce() -> instep_store::Result<Run> + Send + use<> {
    let Stubs { slice, from, to, .. } = stubs;
    let range = (slice.first, slice.last());
    let index = store.stub_range(space, ty, range);
    let roots = store.root_range(space, ty, range);
    let (log, ty) = (store.durable_log(), ty.clone());
    move || {
        let (mut scan, mut roots) = (index.scan(slice.first).peekable(), roots.seeker());
        let (mut writer, mut previous) = (Writer::default(), None);
        while let Some(stub) = scan.next().transpose()? {
            let (id, created) = (stub.id, stub.created);
            let ambiguous = previous.replace(id.prefix()) == Some(id.prefix())
                || matches!(scan.peek(), Some(Ok(next)) if next.id.prefix() == id.prefix());
            if stub.changed <= from || created > to {
                continue;
            }
            // A tree whose past cannot be read is left to a comparison.
            let past = match log.heads_at(space, &ty, stub, to) {
                // A device does not compare with a box, and would take the gap for a lie.
                Err(forgotten @ instep_store::Error::Invalid(_)) => return Err(forgotten),
                past => past.ok().flatten(),
            };
            let Some((heads, changed)) = past.filter(|(_, changed)| *changed > from) else { continue };
            let root = if created > from { Some(roots.root(id)?) } else { None };
            let root = root.map(|root| OldRoot { created, author: root.author, nonce: root.nonce });
            writer.put(&OldStub { id, heads, changed, ambiguous, root });
        }
        Ok(Run { pieces: vec![Piece::new(writer.finish(), to)], ..Run::default() })
    }
}

#[derive(Default)]
struct Writer {
    out: Vec<u8>,
    /// Authors are numbered as they first appear, and their key follows then.
    authors: HashMap<DeviceId, u64>,
}

impl Writer {
    fn put(&mut self, stub: &OldStub) {
        let out = &mut self.out;
        out.push((AMBIGUOUS * u8::from(stub.ambiguous)) | (HAS_ROOT * u8::from(stub.root.is_some())));
        out.extend_from_slice(&stub.id.0);
        stub.heads.encode(out);
        put_varint(out, stub.changed);
        if let Some(root) = &stub.root {
            let next = self.authors.len() as u64;
            let number = *self.authors.entry(root.author).or_insert(next);
            put_varint(out, root.created);
            put_varint(out, number);
            if number == next {
                out.extend_from_slice(&root.author.0);
            }
            out.extend_from_slice(&root.nonce);
        }
    }

    fn finish(mut self) -> Bytes {
        self.out.shrink_to_fit();
        self.out.into()
    }
}

/// The stubs in a `run`, in order of id. They end early at bytes that make no sense, and a device then compares.
pub(super) fn read(run: &Run) -> impl Iterator<Item = OldStub> {
    run.pieces.iter().flat_map(|piece| {
        let (mut input, mut authors) = (Reader::new(&piece.batch), Vec::new());
        std::iter::from_fn(move || read_one(&mut input, &mut authors).ok())
    })
}

#[inline]
fn read_one(input: &mut Reader<'_>, authors: &mut Vec<DeviceId>) -> Result<OldStub, Malformed> {
    let flags = input.byte()?;
    let (id, heads, changed) = (TreeId(input.array()?), Heads::decode(input)?, input.varint()?);
    let mut root = None;
    if flags & HAS_ROOT != 0 {
        let (created, number) = (input.varint()?, input.varint()?);
        if number == authors.len() as u64 {
            authors.push(DeviceId(input.array()?));
        }
        let author = *authors.get(number as usize).ok_or(Malformed("an unknown author"))?;
        root = Some(OldRoot { created, author, nonce: input.array()? });
    }
    Ok(OldStub { id, heads, changed, ambiguous: flags & AMBIGUOUS != 0, root })
}
