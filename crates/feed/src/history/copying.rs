//! Copying a history to a relay, entry for entry, so that the relay can make the same frames.
//!
//! A batch for a relay starts with an offset up to which the reader already has the type. The entries follow.

use bytes::Bytes;
use instep_model::{
    Body, Change, DeviceId, Heads, TreeId,
    codec::{Malformed, Reader, put_varint},
};
use instep_store::{Offset, Store};

use super::{Entry, History, Shape, loaded_bytes};

const AMBIGUOUS: u8 = 1;
const HAS_ROOT: u8 = 2;
const HAS_CHANGE: u8 = 4;

/// An entry on its way into a relay's history.
#[derive(Debug)]
pub(crate) struct Copied {
    entry: Entry,
    shape: Shape,
}

impl Copied {
    /// The offset that a batch starts from, and its entries.
    pub fn decode(batch: &[u8]) -> Result<(Offset, Vec<Self>), Malformed> {
        let input = &mut Reader::new(batch);
        let (from, mut entries) = (input.varint()?, Vec::new());
        while !input.is_empty() {
            let (flags, tree) = (input.byte()?, TreeId(input.array()?));
            let (end, supersedes, created) = (input.varint()?, input.varint()?, input.varint()?);
            let root = if flags & HAS_ROOT != 0 { Some((DeviceId(input.array()?), input.array()?)) } else { None };
            let shape = Shape { root, heads: Heads::decode(input)? };
            let mut entry = Entry { supersedes, created, ..Entry::new(tree, (None, end), flags & AMBIGUOUS != 0) };
            if flags & HAS_CHANGE != 0 {
                entry.change = Some(Box::new(
                    Change::new(tree, Body::decode(input)?).map_err(|_| Malformed("ill-formed change"))?,
                ));
            }
            entries.push(Self { entry, shape });
        }
        Ok((from, entries))
    }

    /// The change, unless the owner could not read it.
    pub fn change(&self) -> Option<&Change> {
        self.entry.change.as_deref()
    }
}

impl History {
    /// Adds an entry of the owner's history.
    pub fn copy_in(&mut self, Copied { entry, shape }: Copied) {
        if entry.end > self.changed {
            self.loaded_bytes += entry.change.as_deref().map_or(0, loaded_bytes);
            self.push(entry, shape);
        }
    }

    /// Encodes about `max_bytes` of the entries from `at` on, and says where it stopped.
    pub(super) fn copy_out(
        &mut self,
        store: &Store,
        cursor: Offset,
        mut at: usize,
        max_bytes: usize,
    ) -> (Bytes, usize) {
        let mut out = Vec::new();
        put_varint(&mut out, cursor.min(self.changed));
        let first = at;
        while at < self.slots.len() && (at == first || out.len() < max_bytes) {
            self.load(store, at);
            let entry = &self.entries[at];
            let root = entry.details.as_ref().and_then(|details| details.root);
            let flag = |set: bool, flag: u8| if set { flag } else { 0 };
            out.push(
                flag(entry.ambiguous, AMBIGUOUS)
                    | flag(root.is_some(), HAS_ROOT)
                    | flag(entry.change.is_some(), HAS_CHANGE),
            );
            out.extend_from_slice(&entry.tree.0);
            [entry.end, entry.supersedes, entry.created].into_iter().for_each(|offset| put_varint(&mut out, offset));
            if let Some((author, nonce)) = root {
                out.extend_from_slice(&author.0);
                out.extend_from_slice(&nonce);
            }
            self.heads(at).encode(&mut out);
            entry.change.iter().for_each(|change| change.encode(&mut out));
            at += 1;
        }
        (out.into(), at)
    }
}
