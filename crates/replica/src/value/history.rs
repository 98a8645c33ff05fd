//! A tree's readable history as it was at one instant, read a little at a time from a replica that goes on working.

use std::{borrow::Cow, cell::Cell, io, num::NonZeroU64, ops::Range};

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, DeviceId, Heads, Kind, Mark, Name, Operation, Payload, Replayable, Since, SpaceId, TreeId,
};
use instep_store::{Offset, StoredChange, Tip};

use super::{Checkpoints, Waists, fields::Call};
use crate::{
    Entry, Error, Result,
    core::Core,
    outbox::Local,
    outbox::{Queued, read_record},
};

/// How much of a stage's changes stays in memory from reading to merging. The others are read twice.
pub(super) const AT_HAND_BYTES: u64 = 4 << 20;
/// How much is read in one loan of the replica,
const READ_BYTES: usize = 256 << 10;
/// and how many queued changes at the start.
const QUEUED_AT_HAND: usize = 8;

/// Runs its argument on the replica, or else not at all.
pub(crate) type Lend<'a> = &'a dyn Fn(&mut dyn FnMut(&dyn Lender));

/// What a read borrows of the replica.
pub(crate) trait Lender {
    fn core(&self) -> &Core;
    fn local(&self, space: SpaceId) -> Result<&Local>;
    fn memos(&self) -> &Memos;
}

/// What earlier reads have left for later ones.
#[derive(Debug, Default)]
pub(crate) struct Memos {
    checkpoints: Checkpoints,
    waists: Waists,
}

impl Memos {
    pub fn forget_checkpoints(&mut self) {
        self.checkpoints = Checkpoints::default();
    }
}

/// A change that may have to be replayed.
#[derive(Clone)]
pub(super) struct Item {
    pub id: ChangeId,
    pub parents: Heads,
    pub operation: Option<Operation>,
    pub has_name: bool,
    /// Its place in the stored order of an indexed history, from 1.
    pub ordinal: Option<u64>,
    /// About how much there is to parse.
    pub bytes: u64,
    source: Source,
}

#[derive(Clone)]
enum Source {
    AtHand(Box<Change>),
    Stored(Offset),
    Queued,
}

/// What a change does to a value.
pub(super) enum Step {
    Patch { bytes: Bytes, author: DeviceId, time_ms: u64, call: Call },
    Opaque { size: u64 },
    Tombstone,
}

impl Item {
    /// Keeps the change at hand if there is room.
    fn stored(ordinal: Option<u64>, StoredChange { offset, change, .. }: StoredChange, room_bytes: &mut u64) -> Self {
        let (id, parents) = (change.id(), change.parents.clone());
        let (operation, has_name) = (change.operation(), change.has_name());
        let bytes = if change.kind == Kind::Patch { change.payload.len() } else { 0 };
        let inline_bytes = if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 };
        let held_bytes = inline_bytes + size_of::<ChangeId>() * parents.len();
        *room_bytes = room_bytes.saturating_sub(held_bytes as u64 + size_of::<Change>() as u64);
        let source = if *room_bytes > 0 { Source::AtHand(change.into()) } else { Source::Stored(offset) };
        Self { id, parents, operation, has_name, ordinal, bytes, source }
    }

    pub fn replayable(&self) -> Replayable<'_> {
        Replayable { id: self.id, parents: &self.parents, operation: self.operation, has_name: self.has_name }
    }

    pub fn is_among_first(&self, stored: u64) -> bool {
        self.ordinal.is_some_and(|ordinal| ordinal <= stored)
    }
}

pub(super) struct History<'a> {
    lend: Lend<'a>,
    space: SpaceId,
    pub entry: Entry,
    /// It has an edition only if the history is indexed.
    tip: Tip,
    pub checkpoints: Checkpoints,
    pub waists: Waists,
    has_moved: Cell<bool>,
}

fn borrow<T>(lend: Lend<'_>, space: SpaceId, read: impl FnOnce(&Local, &dyn Lender) -> Result<T>) -> Result<T> {
    let (mut read, mut result) = (Some(read), None);
    lend(&mut |replica| result = read.take().map(|read| read(replica.local(space)?, replica)));
    result.unwrap_or_else(|| Err(Error::Storage(io::Error::other("the replica is closed"))))
}

impl<'a> History<'a> {
    /// Also gives the changes that have no ordinals: those that are queued, and all of a history that is not indexed.
    pub fn open(lend: Lend<'a>, id: SpaceId, tree: TreeId) -> Result<(Self, Vec<Item>)> {
        borrow(lend, id, |space, replica| {
            let (core, memos) = (replica.core(), replica.memos());
            let (ty, stub) = space.locate_content(core, tree)?;
            let mut tip = stub.as_ref().map(|stub| stub.held.clone()).unwrap_or_default();
            let (mut loose, mut room_bytes) = (Vec::new(), AT_HAND_BYTES);
            if !core.store.is_indexed(&tip) {
                for stored in core.store.history(id, &ty, tree, &tip) {
                    loose.push(Item::stored(None, stored?, &mut room_bytes));
                }
                tip.edition = None;
            }
            for (age, (seq, queued)) in space.outbox().of_tree(tree).rev().filter(|(_, it)| it.overlaid).enumerate() {
                let source = match age < QUEUED_AT_HAND {
                    true => Source::AtHand(read_record(&core.store, id, seq)?.change.into()),
                    false => Source::Queued,
                };
                let bytes = queued.large.as_ref().map_or(queued.bytes.into(), |key| key.len);
                let Queued { id, operation, has_name, .. } = *queued;
                loose.push(Item {
                    id,
                    parents: queued.parents.clone(),
                    operation,
                    has_name,
                    ordinal: None,
                    bytes,
                    source,
                });
            }
            let (entry, checkpoints, waists) =
                (space.entry(ty, tree, stub), memos.checkpoints.clone(), memos.waists.clone());
            Ok((Self { lend, space: id, entry, tip, checkpoints, waists, has_moved: Cell::new(false) }, loose))
        })
    }

    pub fn edition(&self) -> Option<NonZeroU64> {
        self.tip.edition
    }

    /// How many of its changes have ordinals.
    pub fn indexed_length(&self) -> u64 {
        self.tip.edition.map_or(0, |_| self.tip.length)
    }

    /// Whether a read has failed because content was dropped or a write taken back, so that it has to begin again.
    pub fn has_moved(&self) -> bool {
        self.has_moved.get()
    }

    /// The error for changes that are not the ancestry of the held heads. The store then looks into it.
    pub fn misfit(&self) -> Error {
        (self.lend)(&mut |replica| replica.core().store.doubt_history(self.space, &self.entry.period, self.entry.id));
        Error::Damaged
    }

    fn moved(&self) -> Error {
        self.has_moved.set(true);
        Error::Damaged
    }

    /// Reads with the tree's tip of now, if that still has all that was held at the start.
    fn borrow<T>(&self, read: impl FnOnce(&Local, &Core, &Tip) -> Result<T>) -> Result<T> {
        borrow(self.lend, self.space, |space, replica| {
            let core = replica.core();
            let tip =
                core.store.stub(self.space, &self.entry.period, self.entry.id)?.map(|it| it.held).unwrap_or_default();
            let is_same = self.tip.edition.is_none() || tip.edition == self.tip.edition && core.store.is_indexed(&tip);
            match is_same && tip.last >= self.tip.last && tip.length >= self.tip.length {
                true => read(space, core, &tip),
                false => Err(self.moved()),
            }
        })
    }

    pub fn stored(&self, ordinals: Range<u64>, room_bytes: &mut u64) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        while let next = ordinals.start + items.len() as u64
            && next < ordinals.end
        {
            let (name, since) = ((self.space, &self.entry.period, self.entry.id), Since::Changes(next..ordinals.end));
            let changes =
                self.borrow(|_, core, tip| Ok(core.store.changes_since(name, tip, &since, READ_BYTES)?))?.changes;
            if changes.is_empty() {
                return Err(Error::Damaged);
            }
            items.extend((next..).zip(changes).map(|(at, stored)| Item::stored(Some(at), stored, room_bytes)));
        }
        Ok(items)
    }

    fn change<'i>(&self, item: &'i Item) -> Result<Cow<'i, Change>> {
        let (id, ty, tree) = (self.space, &self.entry.period, self.entry.id);
        Ok(Cow::Owned(match &item.source {
            Source::AtHand(change) => return Ok(Cow::Borrowed(change)),
            Source::Stored(at) => self.borrow(|_, core, _| Ok(core.store.read_change(id, ty, tree, *at)?.change))?,
            Source::Queued => self.borrow(|space, core, tip| match space.outbox().find(&item.id) {
                Some((seq, _)) => Ok(read_record(&core.store, id, seq)?.change),
                None => core.store.find_change((id, ty, tree), tip, item.id)?.ok_or_else(|| self.moved()),
            })?,
        }))
    }

    /// The name that a change carries, if any.
    pub fn name(&self, item: &Item) -> Result<Option<Name>> {
        Ok(match &self.change(item)?.mark {
            Some(Mark::Name(name)) => Some(name.clone()),
            _ => None,
        })
    }

    /// Reads a change. A patch that `is_void` comes as an empty one.
    pub fn step(&self, item: &Item, is_void: bool) -> Result<Step> {
        let change = &*self.change(item)?;
        let call = match &change.mark {
            Some(Mark::Name(_)) => Call::FirstPut,
            Some(Mark::Put(_)) => Call::LaterPut,
            Some(mark) if mark.is_of_empty_put() => Call::EmptyPut,
            _ => Call::Edit,
        };
        let patch = |bytes| Step::Patch { bytes, author: change.author, time_ms: change.time_ms, call };
        Ok(match (change.kind, &change.payload) {
            _ if change.id() != item.id => return Err(Error::Damaged),
            (Kind::Tombstone, _) => Step::Tombstone,
            (Kind::Opaque | Kind::Extension, payload) => Step::Opaque { size: payload.len() },
            (Kind::Patch, _) if is_void => patch(Bytes::new()),
            (Kind::Patch, Payload::Inline(bytes)) => patch(bytes.clone()),
            (Kind::Patch, Payload::Large { .. }) => {
                let reader = self.borrow(|space, core, _| space.open_payload(core, &self.entry.period, change))?;
                // Its file may have gone meanwhile.
                patch(reader.into_bytes().or_else(|error| self.borrow(|_, _, _| Err(error)))?)
            }
        })
    }
}
