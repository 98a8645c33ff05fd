//! The recent changes of one type, in log order, from which feed frames are made.
//!
//! It is compacted: a tree's heads stand only at its latest change and, with its root, at its first, and are always
//! the current ones. So a reader that is far behind pays for each changed tree once, and can stop anywhere. It is also
//! only a cache: the index records where each tree was created and last changed, which is enough to build it again.

mod chunks;
mod copying;
mod rebuilding;
mod shared;
#[cfg(test)]
mod tests;

use std::{hint::black_box, ops::Range};

use bytes::Bytes;
use chunks::Chunks;
pub(crate) use copying::Copied;
use instep_compare::StoredType;
use instep_model::{Change, ChangeId, DeviceId, Heads, Nonce, Payload, Prefix, SpaceId, TreeId, TypeName};
use instep_store::{Logged, Offset, Result, Store};
use instep_wire::{BatchWriter, TreeRef};
use rebuilding::{Joint, Refusal};
pub(crate) use rebuilding::{Older, Reach};
use shared::SharedRuns;

use crate::content::find;

/// The memory for one entry, with an allowance for spare capacity and details.
const ENTRY_BYTES: usize = 184;
/// The memory for one loaded change, besides its payload.
const CHANGE_BYTES: usize = 320;

/// One entry in this many has its end in [`History::marks`].
const MARK_ENTRIES: usize = 8;

/// How many entries' changes are fetched into the processor's cache at a time.
const WARMED_ENTRIES: usize = 32;
const LINE_BYTES: usize = 64;

/// What a reader wants of each entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Detail {
    Heads,
    Content,
    /// All that a relay needs to keep the same history.
    Copy,
}

/// The part of an entry that a heads-only reader goes through.
#[derive(Debug, Clone, Copy)]
struct Slot {
    prefix: Prefix,
    head: ChangeId,
    form: Form,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Form {
    /// A later entry has the tree's heads.
    Superseded,
    /// The prefix and the one head say it all.
    Bare,
    /// See the entry's details.
    Detailed,
}

#[derive(Debug)]
struct Entry {
    tree: TreeId,
    /// Where the change's record starts in this node's log, if that is known.
    start: Option<Offset>,
    end: Offset,
    /// Where the tree's previous change and its first change end; 0 in an entry that was rebuilt.
    supersedes: Offset,
    created: Offset,
    ambiguous: bool,
    details: Option<Box<Shape>>,
    change: Option<Box<Change>>,
}

impl Entry {
    fn new(tree: TreeId, (start, end): (Option<Offset>, Offset), ambiguous: bool) -> Self {
        Self { tree, start, end, supersedes: 0, created: 0, ambiguous, details: None, change: None }
    }
}

/// What an entry says of its tree. The heads are empty in one that is superseded.
#[derive(Debug)]
struct Shape {
    root: Option<(DeviceId, Nonce)>,
    heads: Heads,
}

impl Shape {
    /// Puts it in a slot if it fits, and otherwise in the entry.
    fn fit(self, mut entry: Entry) -> (Slot, Entry) {
        let form = match self.heads.len() {
            0 => Form::Superseded,
            1 if self.root.is_none() && !entry.ambiguous => Form::Bare,
            _ => Form::Detailed,
        };
        let slot = Slot { prefix: entry.tree.prefix(), head: self.heads.first().copied().unwrap_or_default(), form };
        entry.details = (form == Form::Detailed).then(|| Box::new(self));
        (slot, entry)
    }
}

/// A run of entries, encoded.
#[derive(Debug, Clone)]
pub(crate) struct Piece {
    pub batch: Bytes,
    /// Where the last entry ends.
    pub end: Offset,
    /// How many entries follow.
    pub behind: usize,
}

#[derive(Debug)]
pub(crate) struct History {
    space: SpaceId,
    pub ty: TypeName,
    /// Whether it is a relay's copy, whose offsets mean nothing in this node's store.
    is_copy: bool,
    /// Every tree created or changed after this offset has its entries here.
    from: Offset,
    /// Every change after this offset has an entry. Never less than `from`.
    content_from: Offset,
    /// The entries up to this may have been rebuilt.
    rebuilt_until: Offset,
    /// Set while an older part is being built.
    joint: Option<Joint>,
    refusal: Refusal,
    /// Where the type's last change ends.
    pub changed: Offset,
    /// How many changes have ever been added at the end.
    pub added: u64,
    slots: Chunks<Slot>,
    entries: Chunks<Entry>,
    /// Where each group of entries ends, so that a search touches little memory. Groups are aligned with the chunks.
    marks: Vec<Offset>,
    loaded_bytes: usize,
    runs: SharedRuns,
    /// The last piece that reached the end, with its cursor. Devices in step all want it.
    newest: Option<(Offset, Detail, Piece)>,
}

impl History {
    /// An empty history of a type whose last change ends at `changed`.
    pub fn new(space: SpaceId, ty: TypeName, changed: Offset, is_copy: bool) -> Self {
        Self {
            space,
            ty,
            is_copy,
            from: changed,
            content_from: changed,
            rebuilt_until: 0,
            joint: None,
            refusal: Refusal::default(),
            changed,
            added: 0,
            slots: Chunks::new(),
            entries: Chunks::new(),
            marks: Vec::new(),
            loaded_bytes: 0,
            runs: SharedRuns::default(),
            newest: None,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES + self.loaded_bytes + self.runs.bytes
    }

    /// Called every second or so.
    pub fn sweep(&mut self) {
        self.runs.sweep();
        self.refusal.sweep();
    }

    /// The place of the first entry after `cursor`.
    fn after(&self, cursor: Offset) -> usize {
        // Most cursors are near the end.
        let recent = self.marks.len().saturating_sub(512);
        let from = if self.marks.get(recent).is_some_and(|end| *end <= cursor) { recent } else { 0 };
        let groups = from + self.marks[from..].partition_point(|end| *end <= cursor);
        let first = (groups * MARK_ENTRIES).saturating_sub(self.entries.vacant() % MARK_ENTRIES);
        first + (first..self.entries.len()).take(MARK_ENTRIES).filter(|at| self.entries[*at].end <= cursor).count()
    }

    pub fn entries_after(&self, cursor: Offset) -> usize {
        if cursor >= self.changed { 0 } else { self.entries.len() - self.after(cursor) }
    }

    fn ending_at(&self, end: Offset) -> Option<usize> {
        (end > self.from).then(|| self.after(end).checked_sub(1))?.filter(|at| self.entries[*at].end == end)
    }

    /// Whether a reader gets all that it wants after `cursor`.
    pub fn reaches(&self, cursor: Offset, detail: Detail) -> bool {
        cursor >= if detail == Detail::Heads { self.from } else { self.content_from }
    }

    /// Whether a relay whose copy ends at `cursor` can go on from there. A rebuilt entry does not say which of the copy's
    /// entries it supersedes, so the relay would go on sending heads that are out of date.
    pub fn continues_copy(&self, cursor: Offset) -> bool {
        self.reaches(cursor, Detail::Copy) && (cursor == 0 || cursor >= self.rebuilt_until)
    }

    /// The cursor of a reader that has all up to `offset`, or else the earliest after which every change has an entry.
    pub fn nearest_whole(&self, offset: Offset) -> Offset {
        let last = self.after(offset).checked_sub(1).map_or(0, |at| self.entries[at].end);
        last.max(self.content_from).min(self.changed)
    }

    /// Adds a change that is about to go into the index.
    pub fn record(&mut self, store: &Store, logged: &Logged) -> Result<()> {
        if logged.end <= self.changed {
            return Ok(());
        }
        let (before, ambiguous) = find(StoredType { store, space: self.space, ty: &self.ty }, logged.tree)?;
        let (supersedes, created) = before.map_or((0, 0), |before| (before.changed, before.created));
        let place = (logged.tip.last, logged.end);
        let root = logged.root.as_ref().map(|root| (root.author, root.nonce));
        let entry = Entry { supersedes, created, ..Entry::new(logged.tree, place, ambiguous) };
        self.push(entry, Shape { root, heads: logged.tip.heads.clone() });
        Ok(())
    }

    /// The heads in an entry. None if it is superseded.
    fn heads(&self, at: usize) -> Heads {
        match &self.entries[at].details {
            Some(details) => details.heads.clone(),
            None if self.slots[at].form == Form::Bare => Heads::one(self.slots[at].head),
            None => Heads::default(),
        }
    }

    /// Brings the entries of a tree's previous change and of its first up to date with a change that left it these `heads`.
    fn outdate(&mut self, (supersedes, created): (Offset, Offset), heads: &Heads) {
        if let Some(at) = self.ending_at(supersedes).filter(|_| supersedes != created) {
            self.slots[at].form = Form::Superseded;
            self.entries[at].details = None;
            self.runs.changed(at);
        }
        if let Some(at) = self.ending_at(created).filter(|_| !heads.is_empty())
            && let Some(first) = &mut self.entries[at].details
        {
            first.heads = heads.clone();
            self.runs.changed(at);
        }
    }

    fn push(&mut self, entry: Entry, shape: Shape) {
        self.outdate((entry.supersedes, entry.created), &shape.heads);
        (self.changed, self.added, self.newest) = (entry.end, self.added + 1, None);
        let (slot, entry) = shape.fit(entry);
        self.slots.push_back(slot);
        self.entries.push_back(entry);
        if (self.entries.vacant() + self.entries.len()).is_multiple_of(MARK_ENTRIES) {
            self.marks.push(self.changed);
        }
    }

    fn drop_oldest(&mut self, count: usize) {
        self.marks.drain(..(self.entries.vacant() % MARK_ENTRIES + count) / MARK_ENTRIES);
        for (_, entry) in (0..count).map_while(|_| self.slots.pop_front().zip(self.entries.pop_front())) {
            self.loaded_bytes -= entry.change.as_deref().map_or(0, loaded_bytes);
            self.from = entry.end;
        }
        self.content_from = self.content_from.max(self.from);
        (self.newest, self.runs, self.joint) = Default::default();
    }

    /// Frees about an eighth of the memory: first what is cheap to make or read again.
    pub fn shrink(&mut self) {
        let goal = self.memory_bytes() - self.memory_bytes().div_ceil(8);
        if self.runs.bytes > self.memory_bytes() / 3 {
            self.runs = SharedRuns::default();
        } else if self.loaded_bytes > self.memory_bytes() / 4 {
            let entry_bytes = self.memory_bytes() - self.loaded_bytes;
            for entry in self.entries.iter_mut() {
                self.loaded_bytes -= entry.change.take().as_deref().map_or(0, loaded_bytes);
                if entry_bytes + self.loaded_bytes <= goal {
                    break;
                }
            }
        } else {
            self.drop_oldest(self.entries.len().div_ceil(8));
            self.slots.shrink_to_fit();
            self.entries.shrink_to_fit();
            self.marks.shrink_to(2 * self.marks.len());
        }
    }

    /// Encodes about `max_bytes` of what follows `cursor`. A reader that is `catching_up` shares pieces with others.
    pub fn piece(
        &mut self,
        store: &Store,
        cursor: Offset,
        detail: Detail,
        max_bytes: usize,
        catching_up: bool,
    ) -> Piece {
        if let Some((_, _, piece)) = self.newest.as_ref().filter(|newest| (newest.0, newest.1) == (cursor, detail)) {
            return piece.clone();
        }
        let first = self.after(cursor);
        let block_end = (first + 1).next_multiple_of(detail.block_entries());
        let (batch, at) = if detail == Detail::Copy {
            self.copy_out(store, cursor, first, max_bytes)
        } else if !catching_up || block_end >= self.slots.len() {
            let (batch, at) = self.batch(store, first..self.slots.len(), detail, max_bytes);
            (batch.finish(), at)
        } else if let Some(run) = self.runs.get(detail, first) {
            run
        } else {
            let (mut batch, at) = self.batch(store, first..block_end, detail, max_bytes);
            batch.sort_stubs();
            let run = (batch.finish(), at);
            self.runs.insert(detail, first, run.clone());
            run
        };
        let end = if at > first { self.entries[at - 1].end } else { cursor };
        let piece = Piece { batch, end, behind: self.slots.len() - at };
        if piece.behind == 0 {
            self.newest = Some((cursor, detail, piece.clone()));
        }
        piece
    }

    /// A batch of the entries at the first of these `places`, and where it stopped.
    fn batch(&mut self, store: &Store, places: Range<usize>, detail: Detail, max_bytes: usize) -> (BatchWriter, usize) {
        let content_at = if detail == Detail::Content { self.after(self.content_from) } else { usize::MAX };
        let (stubs, item_bytes) = if detail == Detail::Content { (0, 512) } else { (places.len(), 8) };
        let mut batch =
            BatchWriter::with_capacity(stubs.min(max_bytes / 40 + 1), max_bytes.min(places.len() * item_bytes));
        let mut at = places.start;
        while at < places.end && batch.len() < max_bytes {
            if detail == Detail::Content && (at - places.start).is_multiple_of(WARMED_ENTRIES) {
                self.warm(at..places.end.min(at + WARMED_ENTRIES));
            }
            if at < content_at || !self.put_change(store, at, &mut batch) {
                self.put_heads(at, &mut batch);
            }
            at += 1;
        }
        (batch, at)
    }

    /// Brings these entries' changes, which lie all over the heap, into the processor's cache. No load in a loop depends on
    /// another, so they all wait for memory at the same time.
    fn warm(&self, places: Range<usize>) {
        let changes = || places.clone().filter_map(|at| self.entries[at].change.as_deref());
        let fields = |it: &Change| {
            it.id().0[0] ^ it.author.0[0] ^ it.signature.0[0] ^ it.signature.0[63] ^ it.parents.len() as u8
        };
        black_box(changes().fold(0, |all, change| all ^ fields(change)));
        for change in changes() {
            if let Payload::Inline(bytes) = &change.payload {
                black_box(bytes.iter().step_by(LINE_BYTES).take(8).fold(0, |all, byte| all ^ byte));
            }
        }
    }

    #[inline]
    fn put_heads(&self, at: usize, batch: &mut BatchWriter) {
        let slot = &self.slots[at];
        match slot.form {
            Form::Superseded => {}
            Form::Bare => batch.heads(TreeRef::Prefix(slot.prefix), std::slice::from_ref(&slot.head)),
            Form::Detailed => match (&self.entries[at], self.entries[at].details.as_deref()) {
                (_, Some(Shape { root: Some((author, nonce)), heads })) => batch.root(author, nonce, heads),
                (entry, Some(Shape { heads, .. })) if entry.ambiguous => batch.heads(TreeRef::Id(entry.tree), heads),
                (_, Some(Shape { heads, .. })) => batch.heads(TreeRef::Prefix(slot.prefix), heads),
                (_, None) => {}
            },
        }
    }

    /// Reads an entry's change, if it is not at hand. If that fails, the store notes the damage.
    fn load(&mut self, store: &Store, at: usize) {
        let entry = &mut self.entries[at];
        if entry.change.is_none()
            && let Some(start) = entry.start
            && let Ok(stored) = store.read_change(self.space, &self.ty, entry.tree, start)
        {
            self.loaded_bytes += loaded_bytes(&stored.change);
            entry.change = Some(Box::new(stored.change));
        }
    }

    /// Adds an entry with its change, unless that cannot be had.
    fn put_change(&mut self, store: &Store, at: usize, batch: &mut BatchWriter) -> bool {
        self.load(store, at);
        let (slot, entry) = (&self.slots[at], &self.entries[at]);
        let Some(change) = entry.change.as_deref() else { return false };
        match entry.details.as_deref() {
            Some(Shape { root: Some((_, nonce)), heads }) => batch.first_change(nonce, change, heads),
            _ if change.is_first() => return false,
            Some(Shape { heads, .. }) => batch.change(change, entry.ambiguous, heads),
            None if slot.form == Form::Bare => batch.change(change, false, std::slice::from_ref(&slot.head)),
            None => batch.change(change, entry.ambiguous, &[]),
        }
        true
    }
}

/// The [`History::marks`] of these entries.
fn marks(entries: &Chunks<Entry>) -> Vec<Offset> {
    let first = MARK_ENTRIES - 1 - entries.vacant() % MARK_ENTRIES;
    (first..entries.len()).step_by(MARK_ENTRIES).map(|at| entries[at].end).collect()
}

fn loaded_bytes(change: &Change) -> usize {
    CHANGE_BYTES + if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 }
}
