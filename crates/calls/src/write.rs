//! What an app asks to have written, and what it gets back.

use std::{fmt::Display, io::Read};

use bytes::Bytes;
use instep_model::{ChangeId, Heads, Kind, Name, Origin, SpaceId, TreeId, TypeName, limits};
use instep_replica::{Put, Puts, Staged, Stager, Target, Unfinished};
use serde::Serialize;

use crate::{Error, Result};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The content of one change.
pub struct Content<'a> {
    kind: Kind,
    source: Source<'a>,
}

enum Source<'a> {
    Memory(Bytes),
    Reader(Box<dyn Read + 'a>),
    Upload(Upload),
}

/// Opaque bytes that are handed over a part at a time, by an app that has no reader which may block.
#[doc(hidden)]
pub struct Upload(pub(crate) Box<Unfinished>);

impl From<Upload> for Content<'_> {
    fn from(upload: Upload) -> Self {
        Self { kind: Kind::Opaque, source: Source::Upload(upload) }
    }
}

impl<'a> Content<'a> {
    /// An RFC 7396 merge patch: a `serde_json::Value`, an object's value, or JSON text.
    pub fn json(patch: &(impl Display + ?Sized)) -> Self {
        Self::new(Kind::Patch, patch.to_string())
    }

    /// Opaque bytes.
    pub fn bytes(bytes: impl Into<Bytes>) -> Self {
        Self::new(Kind::Opaque, bytes)
    }

    /// The mark that deletes an object.
    pub fn tombstone() -> Self {
        Self::new(Kind::Tombstone, Bytes::new())
    }

    /// Bytes of any kind. A patch is checked when it is written, and stored without a byte order mark.
    pub fn new(kind: Kind, bytes: impl Into<Bytes>) -> Self {
        Self { kind, source: Source::Memory(bytes.into()) }
    }

    /// All that `reader` yields. Opaque bytes are streamed to the disk, and are never whole in memory.
    pub fn stream(kind: Kind, reader: impl Read + 'a) -> Self {
        Self { kind, source: Source::Reader(Box::new(reader)) }
    }

    fn stage(self, stager: &Stager) -> Result<instep_replica::Content> {
        let bytes = match (self.kind, self.source) {
            (_, Source::Memory(bytes)) => bytes,
            (_, Source::Upload(upload)) => return Ok(upload.0.finish()?),
            (Kind::Opaque, Source::Reader(mut reader)) => return Ok(stager.stream(&mut reader)?),
            (_, Source::Reader(reader)) => {
                let mut bytes = Vec::new();
                reader.take(BYTE_ORDER_MARK.len() as u64 + limits::PATCH_BYTES + 1).read_to_end(&mut bytes)?;
                bytes.into()
            }
        };
        match self.kind {
            Kind::Patch => Ok(stager.patch(without_mark(bytes)?)?),
            Kind::Opaque => Ok(stager.bytes(bytes)?),
            Kind::Tombstone if bytes.is_empty() => Ok(instep_replica::Content::tombstone()),
            Kind::Tombstone => Err(Error::Invalid("a tombstone has no payload".into())),
            Kind::Extension => Err(Error::Invalid("an object's content is a patch, bytes or a tombstone".into())),
        }
    }
}

/// Text that was read from a file often begins with a mark, which its reader does not see.
fn without_mark(patch: Bytes) -> Result<Bytes> {
    if patch.starts_with(b"\xff\xfe") || patch.starts_with(b"\xfe\xff") {
        return Err(Error::Invalid("the patch has the byte order mark of UTF-16, and must be UTF-8".into()));
    }
    Ok(patch.strip_prefix(BYTE_ORDER_MARK).map_or_else(|| patch.clone(), |rest| patch.slice_ref(rest)))
}

/// One or more changes in a row to one object.
pub struct Write<'a> {
    pub(crate) target: Target,
    pub(crate) contents: Vec<Content<'a>>,
    pub(crate) start: Start,
}

/// What the first change of a new object says of that.
pub(crate) enum Start {
    Plain,
    InPlaceOf(Origin),
    /// It is the first put under this name.
    Put(SpaceId, Name),
}

impl<'a> Write<'a> {
    /// Starts an object.
    pub fn create(ty: TypeName, content: Content<'a>) -> Self {
        Self { target: Target::Create(ty), contents: vec![content], start: Start::Plain }
    }

    /// Changes an object, on top of the heads that the device holds.
    pub fn change(object: TreeId, content: Content<'a>) -> Self {
        Self { target: Target::Append { object, parents: None }, contents: vec![content], start: Start::Plain }
    }

    /// Changes an object on top of `parents`: an editor passes the heads that it showed.
    pub fn change_from(object: TreeId, parents: Heads, content: Content<'a>) -> Self {
        Self { target: Target::Append { object, parents: Some(parents) }, contents: vec![content], start: Start::Plain }
    }

    /// Adds a further change, on top of the last.
    pub fn then(mut self, content: Content<'a>) -> Self {
        self.contents.push(content);
        self
    }

    pub(crate) fn stage(self, stager: &Stager) -> Result<Staged> {
        if self.contents.iter().rev().skip(1).any(|content| content.kind == Kind::Tombstone) {
            return Err(Error::Deleted("a change follows the tombstone by which its object is deleted".into()));
        }
        let mut contents = Vec::with_capacity(self.contents.len());
        let mut given = self.contents.into_iter();
        match (self.start, &self.target, given.next()) {
            (_, _, None) => {}
            (Start::Put(space, name), Target::Create(ty), Some(Content { source: Source::Memory(row), .. })) => {
                if let Put::Write(put) = stager.put((space, ty, &name), &row, Puts::default())? {
                    contents.extend(put.contents);
                }
            }
            (Start::Put(..), ..) => return Err(Error::Invalid("a named object starts with a row".into())),
            (start, _, Some(first)) => {
                contents.push(first.stage(stager)?);
                if let Start::InPlaceOf(origin) = start {
                    stager.set_origin(&mut contents[0], origin);
                }
            }
        }
        for content in given {
            contents.push(content.stage(stager)?);
        }
        Ok(Staged { target: self.target, contents })
    }

    /// Whether any of its content may need a file of its own.
    pub(crate) fn may_be_large(&self) -> bool {
        self.contents.iter().any(|content| match &content.source {
            Source::Memory(bytes) => bytes.len() > limits::INLINE_PAYLOAD_BYTES,
            Source::Reader(_) | Source::Upload(_) => true,
        })
    }

    /// Where it goes, if any of its content comes from a reader.
    pub(crate) fn streams_to(&self) -> Option<&Target> {
        self.contents.iter().any(|content| matches!(content.source, Source::Reader(_))).then_some(&self.target)
    }
}

/// The last change of a [`Write`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Written {
    /// The object.
    pub id: TreeId,
    /// The change.
    pub change: ChangeId,
    /// The change's parents.
    pub parents: Heads,
}

impl From<&instep_replica::Written> for Written {
    fn from(written: &instep_replica::Written) -> Self {
        Self { id: written.object, change: written.change, parents: written.parents.clone() }
    }
}
