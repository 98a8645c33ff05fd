//! Building the older part of a history again from the index, for devices whose cursors it does not reach.
//!
//! A [`Plan`] holds the index as it was at one moment, and any thread can build from it. The history goes on growing
//! meanwhile. The index has only each tree's latest heads, so the older part fits no cut before that moment.

use std::{cmp::Reverse, sync::Arc};

use instep_model::{Prefix, SpaceId, TypeName};
use instep_store::{DurableLog, Offset, Result, RootRange, Store, StoredChange, Stub, StubRange};

use super::{
    chunks::Chunks,
    entry::{ENTRY_BYTES, Entry, Tips},
    recent::{Detail, History, Reach, Refusal},
};

#[derive(Debug)]
pub(crate) struct Plan {
    space: SpaceId,
    ty: TypeName,
    stubs: StubRange,
    roots: RootRange,
    log: DurableLog,
    wanted: Vec<Reach>,
    /// How far back to go if there is room, for heads and for content.
    goals: (Offset, Option<Offset>),
    /// The history's entries after this stay.
    until: Offset,
    /// Where the type's last change ended when the index was read.
    changed: Offset,
    room_bytes: usize,
}

/// What has come of a [`Plan`].
#[derive(Debug)]
pub(crate) struct Older {
    /// `None` if it would have reached nobody's cursor.
    part: Option<Part>,
    refusal: Refusal,
}

#[derive(Debug)]
struct Part {
    from: Offset,
    content_from: Option<Offset>,
    until: Offset,
    changed: Offset,
    entries: Chunks,
}

impl History {
    /// What a rebuild could give a reader, if anything.
    pub fn lacks(&self, Reach { cursor, content }: Reach) -> Option<Reach> {
        let content = content && cursor >= self.refusal.content_before && !self.reaches(cursor, Detail::Content);
        let is_lacking = content || !self.reaches(cursor, Detail::Heads);
        (is_lacking && !self.is_copy && cursor >= self.refusal.heads_before).then_some(Reach { cursor, content })
    }

    /// Prepares to extend the history for these readers, by at most `room_bytes`. Reads nothing from the disk. The
    /// outcome of any earlier plan must have been joined on or dropped.
    pub fn plan(&mut self, store: &Store, wanted: Vec<Reach>, room_bytes: usize) -> Option<Plan> {
        let wanted: Vec<_> = wanted.into_iter().filter_map(|reach| self.lacks(reach)).collect();
        // A crowd's cursors are close together, so go back further than these need. An entry is smaller than its
        // record, so the least distance takes little of the room.
        let generous = |reach: &Reach| {
            reach.cursor.saturating_sub(((self.changed - reach.cursor) / 2).max(room_bytes as Offset / 32))
        };
        let goal = wanted.iter().map(generous).min()?.min(self.from);
        let content_goal = wanted.iter().filter(|reach| reach.content).map(generous).min();
        let until = if content_goal.is_some() { self.content_from } else { self.from };
        self.is_extending = true;
        let (space, all) = (self.space, (Prefix::MIN, Prefix::MAX));
        Some(Plan {
            space,
            ty: self.ty.clone(),
            stubs: store.stub_range(space, &self.ty, all),
            roots: store.root_range(space, &self.ty, all),
            log: store.durable_log(),
            wanted,
            goals: (goal, content_goal),
            until,
            changed: self.changed,
            room_bytes: room_bytes + self.count(0, until) as usize * ENTRY_BYTES,
        })
    }

    /// Joins on what has come of the last plan, unless the history has been trimmed or begun anew since.
    pub fn extend(&mut self, Older { part, refusal }: Older) {
        if !std::mem::take(&mut self.is_extending) {
            return;
        }
        self.refusal = Refusal {
            heads_before: refusal.heads_before.max(self.refusal.heads_before),
            content_before: refusal.content_before.max(self.refusal.content_before),
            sweeps: 0,
        };
        let Some(part) = part else { return };
        self.entries.drop_through(part.until);
        self.entries.prepend(part.entries);
        (self.from, self.content_from) = (part.from, part.content_from.unwrap_or(self.content_from));
        self.rebuilt = (self.rebuilt.0.max(part.until), part.changed);
    }
}

/// The latest of some items, by where they end in the log.
struct Latest<T> {
    items: Vec<(Offset, T)>,
    most: usize,
    /// All that end after this are here.
    from: Offset,
}

impl<T> Latest<T> {
    fn new(from: Offset, most: usize) -> Self {
        Self { items: Vec::new(), most, from }
    }

    fn push(&mut self, end: Offset, item: T) {
        self.items.push((end, item));
        if self.items.len() > self.most + self.most / 4 {
            self.items.select_nth_unstable_by_key(self.most, |(end, _)| Reverse(*end));
            self.from = self.items[self.most].0;
            self.items.retain(|(end, _)| *end > self.from);
        }
    }
}

type Entries = Vec<(Offset, Entry)>;

impl Plan {
    /// Scans the type once, and goes as far back as there is room for. It reads the changes of `reread_trees` at most.
    pub fn build(self, reread_trees: usize) -> Result<Older> {
        let (goal, content_goal) = self.goals;
        let mut older = Latest::new(goal, self.room_bytes / ENTRY_BYTES * 4 / 5);
        let mut reread = Latest::new(content_goal.unwrap_or(Offset::MAX), reread_trees);
        let (mut stubs, mut roots, mut previous) = (self.stubs.scan(Prefix::MIN).peekable(), self.roots.seeker(), None);
        while let Some(stub) = stubs.next().transpose()? {
            let prefix = stub.id.prefix();
            let ambiguous = previous.replace(prefix) == Some(prefix)
                || matches!(stubs.peek(), Some(Ok(next)) if next.id.prefix() == prefix);
            for end in std::iter::once(stub.created).chain((stub.changed != stub.created).then_some(stub.changed)) {
                if older.from < end && end <= self.until {
                    let root = if end == stub.created { roots.find(stub.id)? } else { None };
                    let root = root.map(|root| Arc::new((root.author, root.nonce)));
                    let tips = if end == stub.changed { Tips::all(&stub.known) } else { Tips::Unknown };
                    older.push(end, Entry { root, ..Entry::new(stub.id, (None, end), tips, ambiguous) });
                }
            }
            if stub.changed > reread.from && stub.created <= self.until {
                reread.push(stub.changed, (stub, ambiguous));
            }
        }
        drop((stubs, roots));

        let (from, mut older) = (older.from, older.items);
        let mut refusal = Refusal { heads_before: if from > goal { from } else { 0 }, ..Refusal::default() };
        older.sort_unstable_by_key(|(end, _)| *end);
        reread.from = reread.from.max(from);
        let is_wanted = self.wanted.iter().any(|reach| reach.content && reach.cursor >= reread.from);
        let content_from = (is_wanted && self.add_content(&mut older, &reread)).then_some(reread.from);
        if content_goal.is_some() && content_from != content_goal {
            refusal.content_before = if is_wanted { content_from.unwrap_or(self.until) } else { reread.from };
        }
        if self.wanted.iter().all(|reach| reach.cursor < from) {
            return Ok(Older { part: None, refusal });
        }

        let mut entries = Chunks::default();
        older.into_iter().for_each(|(_, entry)| entries.push(entry));
        let (until, changed) = (self.until, self.changed);
        Ok(Older { part: Some(Part { from, content_from, until, changed, entries }), refusal })
    }

    /// Gives each change of these trees an entry among the sorted `older` ones, unless there is no room for that.
    fn add_content(&self, older: &mut Entries, trees: &Latest<(Stub, bool)>) -> bool {
        let (mut superseded, mut spare_entries) =
            (Vec::new(), (self.room_bytes / ENTRY_BYTES).saturating_sub(older.len()));
        for (_, (stub, ambiguous)) in trees.items.iter().filter(|(changed, _)| *changed > trees.from) {
            // A damaged change, and all before it, are left for a pull.
            let mut changes =
                self.log.history(self.space, &self.ty, stub.id, &stub.held).map_while(Result::ok).peekable();
            // The tree's only head after each change, as far back as its history is a straight line.
            let mut head = stub.known.sole();
            while let Some(StoredChange { offset, end, change, .. }) = changes.next_if(|stored| stored.end > trees.from)
            {
                let after = head.filter(|head| *head == change.id());
                let before = changes.peek().map(|stored| stored.change.id());
                head = before.filter(|before| after.is_some() && change.parents.sole() == Some(*before));
                if end > self.until {
                    continue;
                }
                let entry = if let Ok(at) = older.binary_search_by_key(&end, |(end, _)| *end) {
                    &mut older[at].1
                } else if let Some(left) = spare_entries.checked_sub(1) {
                    spare_entries = left;
                    let at = superseded.len();
                    superseded.push((end, Entry::new(stub.id, (None, end), Tips::Unknown, *ambiguous)));
                    &mut superseded[at].1
                } else {
                    return false;
                };
                entry.start = Some(offset);
                // With these the parent can go as a hint, and not as 32 bytes.
                if let Some(after) = after {
                    entry.tips = Tips::One(after);
                    entry.replaced = u8::from(head.is_some());
                }
            }
        }
        older.append(&mut superseded);
        older.sort_unstable_by_key(|(end, _)| *end);
        true
    }
}
