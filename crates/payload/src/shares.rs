//! Sharing a link among payloads, so that a backlog holds up only what is like it.
//!
//! Payloads of one space and type, and of about one length, have a *share*. Within it they go in order. Among shares, the
//! turn that would end first goes first, on a clock that gives each the same number of bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use instep_model::{SpaceId, TypeName, limits::CHUNK_BYTES};
use instep_wire::PayloadKey;

/// A payload makes way for the next of its share after this many chunks, so that a huge one holds up no others.
pub(crate) const TURN_CHUNKS: u32 = 16;

/// What payloads that wait for each other have in common.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share {
    /// Such shares have turns only while no others wait.
    can_wait: bool,
    /// The length of a turn, rounded down to a power of two.
    turn_bytes: u64,
    space: SpaceId,
    ty: TypeName,
}

impl Share {
    /// That of a payload of `len` bytes.
    pub fn new(space: SpaceId, ty: &TypeName, len: u64) -> Self {
        let turn_bytes = 1 << len.clamp(1, u64::from(TURN_CHUNKS) * CHUNK_BYTES as u64).ilog2();
        Self { can_wait: true, turn_bytes, space, ty: ty.clone() }
    }

    pub(crate) fn of(key: &PayloadKey, is_urgent: bool) -> Self {
        Self { can_wait: !is_urgent, ..Self::new(key.space, &key.ty, key.len) }
    }
}

/// What waits for one link.
#[derive(Debug)]
pub(crate) struct Queue<T> {
    /// These go ahead of all shares, the latest first.
    urgent: Vec<T>,
    /// None is empty.
    shares: BTreeMap<Share, VecDeque<T>>,
    /// Each of those, by when its next turn would end.
    order: BTreeSet<(bool, u64, Share)>,
    /// When the latest turn began.
    now: u64,
}

impl<T: Copy> Queue<T> {
    pub fn new() -> Self {
        Self { urgent: Vec::new(), shares: BTreeMap::new(), order: BTreeSet::new(), now: 0 }
    }

    pub fn add_urgent(&mut self, item: T) {
        self.urgent.push(item);
    }

    /// Adds an item at the end of its share, or at the start if it `is_first`.
    pub fn add(&mut self, share: Share, item: T, is_first: bool) {
        let items = self.shares.entry(share).or_insert_with_key(|share| {
            self.order.insert((share.can_wait, self.now + share.turn_bytes, share.clone()));
            VecDeque::new()
        });
        if is_first { items.push_front(item) } else { items.push_back(item) }
    }

    /// The item whose turn it is.
    pub fn first(&self) -> Option<T> {
        self.urgent.last().or_else(|| self.shares.get(&self.order.first()?.2)?.front()).copied()
    }

    /// Takes that item out, which ends its turn.
    pub fn end_turn(&mut self) {
        self.pass_turn(false);
    }

    /// Ends its turn, and has it wait for another if it `goes_on`.
    pub fn pass_turn(&mut self, goes_on: bool) {
        if self.urgent.pop().is_some() {
            return;
        }
        let Some((can_wait, ends, share)) = self.order.pop_first() else { return };
        self.now = self.now.max(ends - share.turn_bytes);
        let items = self.shares.entry(share.clone()).or_default();
        let item = items.pop_front();
        items.extend(item.filter(|_| goes_on));
        if items.is_empty() {
            self.shares.remove(&share);
        } else {
            self.order.insert((can_wait, ends + share.turn_bytes, share));
        }
    }
}
