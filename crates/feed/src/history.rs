//! The recent changes of one type, in log order, from which feed frames are made.
//!
//! It is compacted: a tree's heads stand only at its latest change and, with its root, at its first, and are always
//! the current ones. So a reader that is far behind pays for each changed tree once, and can stop anywhere. It is also
//! only a cache: the index records where each tree was created and last changed, which is enough to build it again.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_model::{Change, ChangeId, DeviceId, Heads, Nonce, Payload, Prefix, SpaceId, TreeId, TypeName};
use instep_store::{Found, Logged, Offset, Result, Store, Stub};
use instep_wire::{BatchWriter, TreeRef};

/// The memory for one entry, with an allowance for spare capacity and details.
const ENTRY_BYTES: usize = 144;
/// The memory for one loaded change, besides its payload.
const CHANGE_BYTES: usize = 320;
/// The most changes read from the log in one rebuild, which holds up the node.
const MOST_REREAD: usize = 200_000;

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
    /// Where the change's record starts. Meaningless for entries that end at or before `content_from`.
    start: Offset,
    end: Offset,
    ambiguous: bool,
    details: Option<Box<Details>>,
    change: Option<Box<Change>>,
}

#[derive(Debug)]
struct Details {
    root: Option<(DeviceId, Nonce)>,
    heads: Heads,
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
    /// Every tree created or changed after this offset has its entries here.
    from: Offset,
    /// Every change after this offset has an entry. Never less than `from`.
    content_from: Offset,
    /// Where the type's last change ends.
    pub changed: Offset,
    slots: VecDeque<Slot>,
    entries: VecDeque<Entry>,
    loaded_bytes: usize,
    /// The last piece that reached the end, by its cursor and whether it has content. Devices in step all want it.
    newest: Option<(Offset, bool, Piece)>,
}

impl History {
    /// An empty history of a type whose last change ends at `changed`.
    pub fn new(space: SpaceId, ty: TypeName, changed: Offset) -> Self {
        let (slots, entries) = (VecDeque::new(), VecDeque::new());
        Self { space, ty, from: changed, content_from: changed, changed, slots, entries, loaded_bytes: 0, newest: None }
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES + self.loaded_bytes
    }

    /// The place of the first entry after `cursor`.
    fn after(&self, cursor: Offset) -> usize {
        self.entries.partition_point(|entry| entry.end <= cursor)
    }

    pub fn entries_after(&self, cursor: Offset) -> usize {
        if cursor >= self.changed { 0 } else { self.entries.len() - self.after(cursor) }
    }

    fn ending_at(&self, end: Offset) -> Option<usize> {
        self.after(end).checked_sub(1).filter(|at| self.entries[*at].end == end)
    }

    /// Adds a change that is about to go into the index.
    pub fn record(&mut self, store: &Store, logged: &Logged) -> Result<()> {
        if logged.end <= self.changed {
            return Ok(());
        }
        let (before, ambiguous) = match store.find_prefix(self.space, &self.ty, logged.tree.prefix())? {
            Found::None => (None, false),
            Found::One(stub) if stub.id == logged.tree => (Some(stub), false),
            _ => (store.stub(self.space, &self.ty, logged.tree)?, true),
        };
        if let Some(before) = before {
            if let Some(at) = self.ending_at(before.changed).filter(|_| before.changed != before.created) {
                self.slots[at].form = Form::Superseded;
                self.entries[at].details = None;
            }
            if let Some(details) = self.ending_at(before.created).and_then(|at| self.entries[at].details.as_mut()) {
                details.heads = logged.tip.heads.clone();
            }
        }
        let root = logged.root.as_ref().map(|root| (root.author, root.nonce));
        let place = (logged.tip.last.unwrap_or_default(), logged.end);
        let (slot, entry) = entry(logged.tree, place, ambiguous, root, &logged.tip.heads);
        self.slots.push_back(slot);
        self.entries.push_back(entry);
        (self.changed, self.newest) = (logged.end, None);
        Ok(())
    }

    /// Whether a reader can go on from `cursor`.
    pub fn reaches(&self, cursor: Offset) -> bool {
        cursor >= self.from
    }

    /// Builds the history again from the index, if it does not go back to `cursor`, or lacks the `content` wanted and
    /// that is not too much to read. Nothing changes if it would grow by more than `room_bytes`.
    pub fn extend_back(&mut self, store: &Store, cursor: Offset, content: bool, room_bytes: usize) -> Result<()> {
        if cursor >= if content { self.content_from } else { self.from } {
            return Ok(());
        }
        let most = self.entries.len() + room_bytes / ENTRY_BYTES;
        // A crowd's cursors are close together, so go back further than this one needs.
        let generous = cursor.saturating_sub((self.changed - cursor) / 2);
        for from in [generous, cursor] {
            let Some(stubs) = self.changed_after(store, from.min(self.from), most)? else { continue };
            let reread = stubs.iter().filter(|(stub, _)| stub.changed > from).count();
            let content_from = if content && reread <= MOST_REREAD / 2 { from } else { self.content_from };
            return self.rebuild(store, &stubs, from.min(self.from), content_from);
        }
        Ok(())
    }

    /// The trees changed after `from`, each with whether its prefix is ambiguous, unless there are more than `most`.
    fn changed_after(&self, store: &Store, from: Offset, most: usize) -> Result<Option<Vec<(Stub, bool)>>> {
        let mut stubs: Vec<(Stub, bool)> = Vec::new();
        let mut previous = None;
        for stub in store.scan(self.space, &self.ty, Prefix::MIN) {
            let stub = stub?;
            let prefix = stub.id.prefix();
            let ambiguous = previous.replace(prefix) == Some(prefix);
            if let Some(twin) = stubs.last_mut().filter(|(other, _)| other.id.prefix() == prefix) {
                twin.1 = true;
            }
            if stub.changed > from {
                if stubs.len() == most {
                    return Ok(None);
                }
                stubs.push((stub, ambiguous));
            }
        }
        Ok(Some(stubs))
    }

    fn rebuild(&mut self, store: &Store, stubs: &[(Stub, bool)], from: Offset, content_from: Offset) -> Result<()> {
        // Entries from `self.content_from` on are complete and stay as they are.
        let kept_from = self.content_from;
        let mut older = Vec::new();
        for (stub, ambiguous) in stubs {
            let mut places = Vec::new();
            if content_from < kept_from && stub.changed > content_from {
                for stored in store.history(self.space, &self.ty, stub.id, &stub.held) {
                    let stored = stored?;
                    if stored.end <= content_from {
                        break;
                    }
                    places.push((stored.offset, stored.end));
                }
            }
            places.extend(
                [stub.changed, stub.created].into_iter().filter(|end| *end <= content_from).map(|end| (0, end)),
            );
            places.dedup();
            for place in places.into_iter().filter(|(_, end)| from < *end && *end <= kept_from) {
                let first = place.1 == stub.created;
                let root = if first { store.root(self.space, &self.ty, stub.id)? } else { None };
                let heads = if first || place.1 == stub.changed { &stub.known } else { &Heads::default() };
                older.push(entry(stub.id, place, *ambiguous, root.map(|root| (root.author, root.nonce)), heads));
            }
        }
        older.sort_unstable_by_key(|(_, entry)| entry.end);
        self.drop_oldest(self.after(kept_from));
        for (slot, entry) in older.into_iter().rev() {
            self.slots.push_front(slot);
            self.entries.push_front(entry);
        }
        (self.from, self.content_from) = (from, content_from);
        Ok(())
    }

    fn drop_oldest(&mut self, count: usize) {
        self.slots.drain(..count);
        for entry in self.entries.drain(..count) {
            self.loaded_bytes -= entry.change.as_deref().map_or(0, loaded_bytes);
            self.from = entry.end;
        }
        self.content_from = self.content_from.max(self.from);
        self.newest = None;
    }

    /// Frees about an eighth of the memory: loaded changes first, since they are cheap to read again.
    pub fn shrink(&mut self) {
        let goal = self.memory_bytes() - self.memory_bytes().div_ceil(8);
        if self.loaded_bytes > self.memory_bytes() / 4 {
            let entry_bytes = self.entries.len() * ENTRY_BYTES;
            for entry in &mut self.entries {
                self.loaded_bytes -= entry.change.take().as_deref().map_or(0, loaded_bytes);
                if entry_bytes + self.loaded_bytes <= goal {
                    break;
                }
            }
        } else {
            self.drop_oldest(self.entries.len().div_ceil(8));
            if self.entries.capacity() > 2 * self.entries.len() {
                self.slots.shrink_to_fit();
                self.entries.shrink_to_fit();
            }
        }
    }

    /// Encodes about `max_bytes` of what follows `cursor`, with the changes themselves if `content` is wanted.
    pub fn piece(&mut self, store: &Store, cursor: Offset, content: bool, max_bytes: usize) -> Piece {
        if let Some((_, _, piece)) = self.newest.as_ref().filter(|newest| (newest.0, newest.1) == (cursor, content)) {
            return piece.clone();
        }
        let mut batch = BatchWriter::with_capacity(max_bytes.min(self.entries_after(cursor).saturating_mul(512)));
        let mut at = self.after(cursor);
        let content_at = if content { self.after(self.content_from) } else { usize::MAX };
        while at < self.slots.len() && batch.len() < max_bytes {
            if at < content_at || !self.put_change(store, at, &mut batch) {
                self.put_heads(at, &mut batch);
            }
            at += 1;
        }
        let end = at.checked_sub(1).map_or(cursor, |last| self.entries[last].end.max(cursor));
        let piece = Piece { batch: batch.finish(), end, behind: self.slots.len() - at };
        if piece.behind == 0 {
            self.newest = Some((cursor, content, piece.clone()));
        }
        piece
    }

    #[inline]
    fn put_heads(&self, at: usize, batch: &mut BatchWriter) {
        let slot = &self.slots[at];
        match slot.form {
            Form::Superseded => {}
            Form::Bare => batch.heads(TreeRef::Prefix(slot.prefix), std::slice::from_ref(&slot.head)),
            Form::Detailed => match (&self.entries[at], self.entries[at].details.as_deref()) {
                (_, Some(Details { root: Some((author, nonce)), heads })) => batch.root(author, nonce, heads),
                (entry, Some(Details { heads, .. })) if entry.ambiguous => batch.heads(TreeRef::Id(entry.tree), heads),
                (_, Some(Details { heads, .. })) => batch.heads(TreeRef::Prefix(slot.prefix), heads),
                (_, None) => {}
            },
        }
    }

    /// Adds an entry with its change, unless that cannot be read. The store has then noted the damage.
    fn put_change(&mut self, store: &Store, at: usize, batch: &mut BatchWriter) -> bool {
        let (slot, entry) = (&self.slots[at], &mut self.entries[at]);
        if entry.change.is_none() {
            let Ok(stored) = store.read_change(self.space, &self.ty, entry.tree, entry.start) else { return false };
            self.loaded_bytes += loaded_bytes(&stored.change);
            entry.change = Some(Box::new(stored.change));
        }
        let Some(change) = entry.change.as_deref() else { return false };
        match entry.details.as_deref() {
            Some(Details { root: Some((_, nonce)), heads }) => batch.first_change(nonce, change, heads),
            _ if change.is_first() => return false,
            Some(Details { heads, .. }) => batch.change(change, entry.ambiguous, heads),
            None if slot.form == Form::Bare => batch.change(change, false, std::slice::from_ref(&slot.head)),
            None => batch.change(change, entry.ambiguous, &[]),
        }
        true
    }
}

/// An entry for the change at `place`, a (start, end). `heads` are empty for one that is superseded.
fn entry(
    tree: TreeId,
    place: (Offset, Offset),
    ambiguous: bool,
    root: Option<(DeviceId, Nonce)>,
    heads: &Heads,
) -> (Slot, Entry) {
    let form = match heads.len() {
        0 => Form::Superseded,
        1 if root.is_none() && !ambiguous => Form::Bare,
        _ => Form::Detailed,
    };
    let details = (form == Form::Detailed).then(|| Box::new(Details { root, heads: heads.clone() }));
    let slot = Slot { prefix: tree.prefix(), head: heads.first().copied().unwrap_or_default(), form };
    (slot, Entry { tree, start: place.0, end: place.1, ambiguous, details, change: None })
}

fn loaded_bytes(change: &Change) -> usize {
    CHANGE_BYTES + if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 }
}
