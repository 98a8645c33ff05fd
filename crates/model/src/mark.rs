//! What a change can say of the write that made it, so that replay knows a repeat of that write.
//!
//! A folder that is restored from a copy has forgotten its later keyed writes, and makes them again. The repeat has another
//! time, and perhaps other parents, so its changes have other ids. But each has the same *operation id* as before, which
//! makes the two *twins*.

use std::{fmt, num::NonZeroU64};

use serde::{Serialize, Serializer};

use crate::{
    ChangeId, Heads,
    codec::{Malformed, Reader, put_varint},
    ids::Domain,
};

/// Tells a change of a keyed write from all others of its tree, except its twins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct OperationId(pub NonZeroU64);

impl fmt::Display for OperationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

impl Serialize for OperationId {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

/// What [`crate::replay_order`] knows of a change that may have twins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Operation {
    /// What its twins have too.
    pub id: OperationId,
    /// The change's time.
    pub time_ms: u64,
}

/// A signed part of a change that bears on how it is replayed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Mark {
    /// Of a tree's changes with this id, only the first in replay order has an effect. The others are *repeats*.
    Operation(OperationId),
}

impl Mark {
    const OPERATION: u8 = 1;

    /// Which kind of mark it is, from 1 to 63.
    pub(crate) fn form(&self) -> u8 {
        match self {
            Self::Operation(_) => Self::OPERATION,
        }
    }

    /// Appends all but its form.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Operation(id) => put_varint(out, id.0.get()),
        }
    }

    pub(crate) fn decode(form: u8, input: &mut Reader<'_>) -> Result<Self, Malformed> {
        match form {
            Self::OPERATION => {
                let id = NonZeroU64::new(input.varint()?).ok_or(Malformed("an operation id of zero"))?;
                Ok(Self::Operation(OperationId(id)))
            }
            _ => Err(Malformed("unknown kind of change")),
        }
    }
}

/// The operations that some of a tree's changes have made. A copy shares nearly all its memory, however large it is.
#[derive(Debug, Clone, Default)]
pub struct Operations(Heads);

impl Operations {
    /// Adds the operation of the next change in replay order. Says whether that change is a repeat.
    pub fn note(&mut self, id: OperationId) -> bool {
        let key = Self::key(id);
        let is_repeat = self.0.has(&key);
        if !is_repeat {
            self.0.insert(key);
        }
        is_repeat
    }

    /// Whether a change with this operation has been replayed.
    pub fn has(&self, id: OperationId) -> bool {
        !self.0.is_empty() && self.0.has(&Self::key(id))
    }

    /// The set is a trie, which needs its keys to be spread evenly.
    fn key(id: OperationId) -> ChangeId {
        ChangeId(Domain::Operation.hash(&id.0.get().to_le_bytes()))
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<ChangeId>()
    }
}
