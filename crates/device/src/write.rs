//! What an app asks to have written, and what it gets back.

use std::io::Read;

use bytes::Bytes;
use instep_model::{ChangeId, Heads, Kind, TreeId, TypeName};
use serde::Serialize;

/// The content of one change.
pub struct Content<'a> {
    pub(crate) kind: Kind,
    pub(crate) source: Source<'a>,
}

pub(crate) enum Source<'a> {
    Memory(Bytes),
    Reader(Box<dyn Read + 'a>),
}

impl<'a> Content<'a> {
    /// An RFC 7396 merge patch.
    pub fn json(patch: &serde_json::Value) -> Self {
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

    /// Bytes of any kind. A patch is checked when it is written.
    pub fn new(kind: Kind, bytes: impl Into<Bytes>) -> Self {
        Self { kind, source: Source::Memory(bytes.into()) }
    }

    /// All that `reader` yields. Opaque bytes are streamed to the disk, and are never whole in memory.
    pub fn stream(kind: Kind, reader: impl Read + 'a) -> Self {
        Self { kind, source: Source::Reader(Box::new(reader)) }
    }
}

/// One or more changes in a row to one object.
pub struct Write<'a> {
    pub(crate) target: Target,
    pub(crate) contents: Vec<Content<'a>>,
}

pub(crate) enum Target {
    New(TypeName),
    Existing { object: TreeId, parents: Option<Heads> },
}

impl<'a> Write<'a> {
    /// Starts an object.
    pub fn create(ty: TypeName, content: Content<'a>) -> Self {
        Self { target: Target::New(ty), contents: vec![content] }
    }

    /// Changes an object, on top of the heads that the device holds.
    pub fn change(object: TreeId, content: Content<'a>) -> Self {
        Self { target: Target::Existing { object, parents: None }, contents: vec![content] }
    }

    /// Changes an object on top of `parents`: an editor passes the heads that it showed.
    pub fn change_from(object: TreeId, parents: Heads, content: Content<'a>) -> Self {
        Self { target: Target::Existing { object, parents: Some(parents) }, contents: vec![content] }
    }

    /// Adds a further change, on top of the last.
    pub fn then(mut self, content: Content<'a>) -> Self {
        self.contents.push(content);
        self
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
