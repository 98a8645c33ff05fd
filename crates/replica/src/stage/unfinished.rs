//! Opaque bytes that come a part at a time.

use std::io;

use instep_model::{Kind, limits::INLINE_PAYLOAD_BYTES};
use instep_payload::{Files, Writer};

use super::{Content, Stager};
use crate::Result;

/// A payload that is being written. It gets a file once it is large. Dropping it leaves nothing.
#[derive(Debug)]
pub struct Unfinished {
    files: Files,
    small: Vec<u8>,
    large: Option<Writer>,
}

impl Stager {
    /// Begins a payload of opaque bytes. After a failed write it has to be dropped.
    pub fn begin(&self) -> Unfinished {
        Unfinished { files: self.files.clone(), small: Vec::new(), large: None }
    }
}

impl Unfinished {
    /// Ends it, and fsyncs it if it is large.
    pub fn finish(self) -> Result<Content> {
        let Some(writer) = self.large else {
            return Ok(Content::inline(Kind::Opaque, self.small.into_boxed_slice().into()));
        };
        let draft = writer.finish()?;
        Ok(Content {
            payload: draft.payload(),
            draft: Some(draft),
            ..Content::inline(Kind::Opaque, Default::default())
        })
    }
}

impl io::Write for Unfinished {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.large.is_none() && self.small.len() + bytes.len() > INLINE_PAYLOAD_BYTES {
            self.large.insert(self.files.writer()?).write_all(&std::mem::take(&mut self.small))?;
        }
        match &mut self.large {
            Some(writer) => writer.write(bytes),
            None => self.small.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
