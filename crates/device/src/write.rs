//! What an app asks to have written, and what it gets back.

use std::{io::Read, panic, thread, time::SystemTime};

use bytes::Bytes;
use instep_model::{ChangeId, Heads, Kind, SpaceId, TreeId, TypeName, limits};
use instep_replica::{Commit, Edit, Now, Replica, Stager, Target};
use serde::Serialize;

use crate::{Error, Result};

/// Signing takes tens of microseconds an edit, so fewer than this are not worth a thread.
const EDITS_PER_THREAD: usize = 512;
const SIGNING_THREADS: usize = 8;

/// The content of one change.
pub struct Content<'a> {
    kind: Kind,
    source: Source<'a>,
}

enum Source<'a> {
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

    fn stage(self, stager: &Stager) -> Result<instep_replica::Content> {
        let bytes = match (self.kind, self.source) {
            (_, Source::Memory(bytes)) => bytes,
            (Kind::Opaque, Source::Reader(mut reader)) => return Ok(stager.stream(&mut reader)?),
            (_, Source::Reader(reader)) => {
                let mut bytes = Vec::new();
                reader.take(limits::PATCH_BYTES + 1).read_to_end(&mut bytes)?;
                bytes.into()
            }
        };
        match self.kind {
            Kind::Patch => Ok(stager.patch(bytes)?),
            Kind::Opaque => Ok(stager.bytes(bytes)?),
            Kind::Tombstone if bytes.is_empty() => Ok(instep_replica::Content::tombstone()),
            Kind::Tombstone => Err(Error::Invalid("a tombstone has no payload".into())),
        }
    }
}

/// One or more changes in a row to one object.
pub struct Write<'a> {
    target: Target,
    contents: Vec<Content<'a>>,
}

impl<'a> Write<'a> {
    /// Starts an object.
    pub fn create(ty: TypeName, content: Content<'a>) -> Self {
        Self { target: Target::Create(ty), contents: vec![content] }
    }

    /// Changes an object, on top of the heads that the device holds.
    pub fn change(object: TreeId, content: Content<'a>) -> Self {
        Self { target: Target::Append { object, parents: None }, contents: vec![content] }
    }

    /// Changes an object on top of `parents`: an editor passes the heads that it showed.
    pub fn change_from(object: TreeId, parents: Heads, content: Content<'a>) -> Self {
        Self { target: Target::Append { object, parents: Some(parents) }, contents: vec![content] }
    }

    /// Adds a further change, on top of the last.
    pub fn then(mut self, content: Content<'a>) -> Self {
        self.contents.push(content);
        self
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

/// Writes whose content is checked and on the disk, and signed if it goes to a new object. Getting there is the slow
/// part, and needs no lock.
pub(crate) struct Staged {
    space: SpaceId,
    time_ms: u64,
    edits: Vec<Edit>,
    /// For each write, the index of its last edit.
    ends: Vec<usize>,
}

impl Staged {
    pub(crate) fn new<'a>(
        stager: &Stager,
        space: SpaceId,
        writes: impl IntoIterator<Item = Result<Write<'a>>>,
    ) -> Result<Self> {
        let (mut edits, mut ends) = (Vec::new(), Vec::new());
        for write in writes {
            let Write { mut target, contents } = write?;
            for content in contents {
                let next = Target::After(edits.len());
                edits.push(Edit { target: std::mem::replace(&mut target, next), content: content.stage(stager)? });
            }
            ends.push(edits.len() - 1);
        }
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
        sign(stager, space, &mut edits, time_ms)?;
        Ok(Self { space, edits, ends, time_ms })
    }

    pub(crate) fn apply(self, replica: &mut Replica, now: Now) -> Result<(Commit, Vec<Written>)> {
        let (commit, changes) = replica.write(self.space, self.edits, self.time_ms, now)?;
        let written = self.ends.into_iter().map(|end| {
            let last = &changes[end];
            Written { id: last.object, change: last.change, parents: last.parents.clone() }
        });
        Ok((commit, written.collect()))
    }
}

/// Signs what can be signed without the replica, on several threads if there is much.
fn sign(stager: &Stager, space: SpaceId, edits: &mut [Edit], time_ms: u64) -> Result<()> {
    if edits.len() <= EDITS_PER_THREAD {
        return Ok(stager.sign(space, edits, time_ms)?);
    }
    let threads = thread::available_parallelism().map_or(1, usize::from).min(SIGNING_THREADS);
    let share = edits.len().div_ceil(threads).max(EDITS_PER_THREAD);
    thread::scope(|scope| {
        let signers: Vec<_> = (edits.chunks_mut(share).enumerate())
            .map(|(part, edits)| scope.spawn(move || stager.sign_part(space, edits, part * share, time_ms)))
            .collect();
        signers
            .into_iter()
            .try_for_each(|signer| Ok(signer.join().unwrap_or_else(|cause| panic::resume_unwind(cause))?))
    })
}
