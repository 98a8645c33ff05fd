//! What a change can say of the write that made it, so that replay knows a repeat of that write.
//!
//! A folder that is restored from a copy has forgotten its later keyed writes, and makes them again. The repeat has another
//! time, and perhaps other parents, so its changes have other ids. But each has the same *operation id* as before, which
//! makes the two *twins*.

use std::{fmt, num::NonZeroU64};

use serde::{Serialize, Serializer};

use crate::{
    ChangeId, Heads, Name,
    codec::{Malformed, Reader, put_varint},
    ids::Domain,
};

/// Tells a change of a keyed write from all others of its tree, except its twins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct OperationId(pub NonZeroU64);

impl OperationId {
    /// The ids of empty puts have this bit as their highest.
    const OF_AN_EMPTY_PUT: NonZeroU64 = NonZeroU64::new(1 << 61).unwrap();

    /// The id of an [empty put](Mark::is_of_empty_put) with this hash.
    pub fn of_empty_put(hash: u64) -> Self {
        Self(Self::OF_AN_EMPTY_PUT | hash >> 3)
    }
}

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
    /// A first change of the object with this name. All of those are replayed before any other change.
    Name(Name),
    /// A later put of a named object. It has twins as an [`Mark::Operation`] does.
    Put(OperationId),
}

impl Mark {
    const OPERATION: u8 = 1;
    const NAME: u8 = 2;
    const PUT: u8 = 3;

    /// Whether it is that of an *empty put*, which changes nothing and says that the row of its parents has been put again.
    ///
    /// Release 0.10.0 follows each with a twin that has some values of that row. As a repeat, that changes nothing either.
    pub fn is_of_empty_put(&self) -> bool {
        matches!(self, Self::Operation(id) if id.0.ilog2() == OperationId::OF_AN_EMPTY_PUT.ilog2())
    }

    /// Which kind of mark it is, from 1 to 63.
    pub(crate) fn form(&self) -> u8 {
        match self {
            Self::Operation(_) => Self::OPERATION,
            Self::Name(_) => Self::NAME,
            Self::Put(_) => Self::PUT,
        }
    }

    /// Appends all but its form.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Operation(id) | Self::Put(id) => put_varint(out, id.0.get()),
            Self::Name(name) => {
                put_varint(out, name.as_str().len() as u64);
                out.extend_from_slice(name.as_str().as_bytes());
            }
        }
    }

    pub(crate) fn decode(form: u8, input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let operation = |number| NonZeroU64::new(number).map(OperationId).ok_or(Malformed("an operation id of zero"));
        match form {
            Self::OPERATION => operation(input.varint()?).map(Self::Operation),
            Self::PUT => operation(input.varint()?).map(Self::Put),
            Self::NAME => {
                let len = input.count(1)?;
                let name = str::from_utf8(input.slice(len)?).ok().and_then(|text| text.parse().ok());
                name.map(Self::Name).ok_or(Malformed("not an object's name"))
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
