//! Payloads on their way in and out. All of this blocks on the disk, and none of it needs the replica.

mod edit;
mod named;
mod origin;
mod overridden;
mod periods;
mod row_text;
mod salt;
mod sign;
mod unfinished;
pub(crate) mod write_key;

use std::{
    io::{self, Read, Seek},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use instep_model::{
    InvalidChange, Kind, Payload, PayloadHash, SecretKey,
    limits::{INLINE_PAYLOAD_BYTES, PATCH_BYTES},
    parse_patch,
};
use instep_payload::{Draft, Files, Lease, Reader};

use rand::rngs::StdRng;

pub use self::edit::{Edit, Target, Written};
pub use self::named::{Put, Puts};
pub use self::overridden::Overridden;
pub use self::row_text::row_of_first_put;
pub(crate) use self::sign::Signed;
pub use self::unfinished::Unfinished;
use self::{periods::Periods, sign::Guess, write_key::Derived};
use crate::{Error, Result};

/// What a new change carries: checked, and on disk already if it is large. Make one with a [`Stager`].
#[derive(Debug)]
pub struct Content {
    pub(crate) kind: Kind,
    pub(crate) payload: Payload,
    /// A large payload's bytes, until they are filed under a tree.
    pub(crate) draft: Option<Draft>,
    /// Their file, from then until the change is stored.
    pub(crate) lease: Option<Lease>,
    /// The change that [`Stager::sign`] has made of it.
    pub(crate) signed: Option<Signed>,
    /// The change that [`Stager::sign_edits`] has made of it, which is used if its parents turn out right.
    pub(crate) guess: Option<Box<Guess>>,
    /// The hash of a patch's value. A small one gets it only with a key, since it can be read again then.
    pub(crate) value_hash: Option<PayloadHash>,
    /// What [`Stager::key_writes`] has given it.
    pub(crate) derived: Option<Derived>,
}

impl Content {
    /// Deletes the object.
    pub fn tombstone() -> Self {
        Self::inline(Kind::Tombstone, Bytes::new())
    }

    /// An empty patch is not JSON, so it leaves any value as it is.
    pub(crate) fn join() -> Self {
        Self::inline(Kind::Patch, Bytes::new())
    }

    /// Whether it has a large payload that has yet to be filed under its object.
    pub fn is_draft(&self) -> bool {
        self.draft.is_some()
    }

    fn inline(kind: Kind, bytes: Bytes) -> Self {
        Self {
            kind,
            payload: Payload::Inline(bytes),
            draft: None,
            lease: None,
            signed: None,
            guess: None,
            value_hash: None,
            derived: None,
        }
    }
}

/// Prepares content for [`crate::Replica::write`]. It needs no access to the replica, so it can block on any thread.
#[derive(Debug, Clone)]
pub struct Stager {
    pub(crate) files: Files,
    pub(crate) key: SecretKey,
    pub(crate) nonces: Arc<Mutex<StdRng>>,
    pub(crate) periods: Periods,
}

impl Stager {
    /// A JSON merge patch. It must parse.
    pub fn patch(&self, json: Bytes) -> Result<Content> {
        if json.len() as u64 > PATCH_BYTES {
            return Err(InvalidChange::TooLarge.into());
        }
        let value = parse_patch(&json)?;
        let value_hash = (json.len() > INLINE_PAYLOAD_BYTES).then(|| value.value_hash());
        Ok(Content { kind: Kind::Patch, value_hash, ..self.bytes(json)? })
    }

    /// Opaque bytes.
    pub fn bytes(&self, bytes: Bytes) -> Result<Content> {
        if bytes.len() <= INLINE_PAYLOAD_BYTES {
            return Ok(Content::inline(Kind::Opaque, bytes));
        }
        let mut payload = self.begin();
        io::Write::write_all(&mut payload, &bytes)?;
        payload.finish()
    }

    /// Opaque bytes of any length, never whole in memory.
    pub fn stream(&self, input: &mut dyn Read) -> Result<Content> {
        let mut payload = self.begin();
        io::copy(input, &mut payload)?;
        payload.finish()
    }
}

/// A payload's bytes, checked as they are read. It needs no access to the replica.
#[derive(Debug)]
pub struct PayloadReader {
    pub(crate) kind: Kind,
    pub(crate) size: u64,
    pub(crate) source: Source,
}

#[derive(Debug)]
pub(crate) enum Source {
    Inline(io::Cursor<Bytes>),
    Large(Reader),
}

impl PayloadReader {
    /// The payload's length.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// How the payload is read.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// All of a payload that is known to fit in memory.
    pub(crate) fn into_bytes(self) -> Result<Bytes> {
        let mut bytes = Vec::new();
        match self.source {
            Source::Inline(inline) => Ok(inline.into_inner()),
            Source::Large(mut file) => match file.read_to_end(&mut bytes) {
                Ok(_) => Ok(bytes.into()),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => Err(Error::Damaged),
                Err(error) => Err(error.into()),
            },
        }
    }
}

impl Read for PayloadReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.source {
            Source::Inline(bytes) => bytes.read(buffer),
            Source::Large(file) => file.read(buffer),
        }
    }
}

impl Seek for PayloadReader {
    fn seek(&mut self, to: io::SeekFrom) -> io::Result<u64> {
        match &mut self.source {
            Source::Inline(bytes) => bytes.seek(to),
            Source::Large(file) => file.seek(to),
        }
    }
}
