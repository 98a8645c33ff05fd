//! One type's history, and what can be asked of it.

use std::collections::VecDeque;

use instep_model::{DigestSum, SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{End, TypeState};

use super::{
    chunks::{Chunks, Excerpt, Serial},
    entry::Entry,
};

/// A span of heads may start this share earlier than it has to, so that a crowd shares it.
const SPARE_SHARE: u64 = 64;

/// A relay's copy has this many of each type's entries from before its start.
pub(crate) const SPARE_ENTRIES: u64 = 16;

/// About the least that a change takes in a node's log.
pub(crate) const SMALLEST_RECORD_BYTES: u64 = 256;
/// It takes this many entries to tell how often a type changes.
const SAMPLE_ENTRIES: u64 = 64;

/// What a reader wants of each entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Detail {
    Heads,
    Content,
}

#[derive(Debug)]
pub(crate) struct History {
    pub space: SpaceId,
    pub ty: TypeName,
    /// Whether it is a relay's copy, whose offsets mean nothing in this node's store.
    pub is_copy: bool,
    /// Every change after this offset has an entry.
    pub(super) from: Offset,
    /// The changes themselves are at hand after this offset. Only on a relay can it be later than `from`.
    pub(super) content_from: Offset,
    /// Where the type's last change ends.
    pub changed: Offset,
    /// Every change after the first offset has a large payload. None after the second has one, or shares its batch.
    pub only_large_from: Offset,
    pub only_light_from: Offset,
    /// Set by a purge, or a gap in which one may lie, until the runs that were made before it have been dropped.
    pub has_erased: bool,
    pub(super) entries: Chunks,
    /// The type at each cut before which it changed, by where the last of those changes ends.
    pub(super) states: VecDeque<(Offset, TypeState)>,
}

impl History {
    /// An empty history of a type whose last change ends at `changed`.
    pub fn new(space: SpaceId, ty: TypeName, changed: Offset, is_copy: bool) -> Self {
        let (has_erased, entries, states) = Default::default();
        let [from, content_from, only_large_from, only_light_from] = [changed; 4];
        Self {
            space,
            ty,
            is_copy,
            from,
            content_from,
            changed,
            only_large_from,
            only_light_from,
            has_erased,
            entries,
            states,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.memory_bytes
    }

    /// Called every second or so, with the offset of the oldest cut.
    pub fn sweep(&mut self, oldest_cut: Offset) {
        let outdated = self.states.partition_point(|(changed, _)| *changed <= oldest_cut).saturating_sub(1);
        self.states.drain(..outdated);
    }

    /// Whether [`History::note_state`] has been called since the last change.
    pub fn is_stated(&self) -> bool {
        self.states.back().is_some_and(|(changed, _)| *changed == self.changed)
    }

    /// Notes the type's state with all entries so far.
    pub fn note_state(&mut self, state: TypeState) {
        self.states.pop_back_if(|(changed, _)| *changed == self.changed);
        self.states.push_back((self.changed, state));
    }

    /// The type's state at a cut.
    pub fn state_at(&self, cut: Offset) -> Option<TypeState> {
        Some(self.states[self.states.partition_point(|(changed, _)| *changed <= cut).checked_sub(1)?].1)
    }

    /// What the type adds to the digest of a beat, at a cut.
    pub fn term_at(&self, cut: Offset) -> Result<DigestSum, End> {
        Ok(DigestSum::of(&self.ty, &self.state_at(cut).ok_or(End::Unavailable)?.digest))
    }

    /// How many entries end after `from`, and no later than `to`.
    pub fn count(&self, from: Offset, to: Offset) -> u64 {
        if from >= self.changed.min(to) { 0 } else { (self.entries.after(to) - self.entries.after(from)) as u64 }
    }

    /// [`History::count`], with a guess for the changes from before the history. It is 0 only if there are none.
    pub fn estimate(&self, from: Offset, to: Offset) -> u64 {
        let older_bytes = self.from.min(to).saturating_sub(from);
        if older_bytes == 0 {
            return self.count(from, to);
        }
        let trees = self.states.back().map_or(0, |(_, state)| state.trees);
        let older = match self.count(self.from, self.changed) {
            entries @ SAMPLE_ENTRIES.. => older_bytes / ((self.changed - self.from) / entries).max(1),
            _ => (older_bytes / SMALLEST_RECORD_BYTES).min(trees),
        };
        // The type may have been far busier once.
        let least = if from == 0 { trees } else { 1 };
        (older.max(1) + self.count(from, to)).max(least)
    }

    /// Whether the type has changed after `from`, and no later than `to`, or may have.
    pub fn has_changed(&self, from: Offset, to: Offset) -> bool {
        from < self.changed.min(to) && (to >= self.changed || from < self.from || self.count(from, to) > 0)
    }

    /// Whether a reader gets all that it wants after `cursor`, up to the latest cut.
    pub fn reaches(&self, cursor: Offset, detail: Detail) -> bool {
        cursor >= if detail == Detail::Heads { self.from } else { self.content_from }
    }

    /// The least offset that stands for the same entries, and that the history reaches just as well.
    pub fn least(&self, offset: Offset) -> Offset {
        let bounds = [self.from, self.content_from, self.changed];
        let end = self.entries.end_before(self.entries.after(offset));
        bounds.into_iter().filter(|bound| *bound <= offset).chain(end).max().unwrap_or(offset)
    }

    /// Where to start the heads for a reader that needs those after `cursor`, up to `cut`.
    pub fn shared_start(&self, cursor: Offset, cut: Offset) -> Offset {
        let step = 1 << (self.count(cursor, cut) / SPARE_SHARE).max(1).ilog2();
        let start = self.entries.end_before(self.entries.after(cursor).div_euclid(step) * step);
        start.unwrap_or_else(|| self.least(cursor))
    }

    /// Where the content that follows `cursor` is next divided, on the way to `cut`. Devices with different cursors soon
    /// come to the same places.
    pub fn content_end(&self, cursor: Offset, cut: Offset) -> Offset {
        self.entries.next_division(cursor, cut).unwrap_or_else(|| self.least(cut))
    }

    /// The bounds of the first whole chunk of content after `cursor`, unless that goes beyond `cut`.
    pub fn next_chunk(&self, cursor: Offset, cut: Offset) -> Option<(Offset, Offset)> {
        self.entries.next_chunk(cursor).filter(|(_, end)| *end <= cut).map(|(start, end)| (self.least(start), end))
    }

    pub fn excerpt(&self, from: Offset, to: Offset) -> Excerpt {
        self.entries.excerpt(from, to)
    }

    /// The greatest offset that stands for the same entries, if the history reaches this one.
    pub fn greatest(&self, offset: Offset) -> Offset {
        let next = self.entries.end_before(self.entries.after(offset) + 1).map_or(Offset::MAX, |end| end - 1);
        if offset < self.from { offset } else { next }
    }

    /// The cursor that lies so many `entries` before `offset`, or as far back as the history reaches.
    pub fn earlier(&self, offset: Offset, entries: u64, detail: Detail) -> Offset {
        let earlier = self.entries.end_before(self.entries.after(offset).saturating_sub_unsigned(entries));
        earlier.unwrap_or(0).max(if detail == Detail::Heads { self.from } else { self.content_from })
    }

    /// How many entries end at or before `offset`, counted from a start that stays when older ones come or go.
    pub fn serial(&self, offset: Offset) -> i64 {
        self.entries.after(offset)
    }

    /// The earliest cursor that it reaches.
    pub fn begins(&self) -> Offset {
        self.from
    }

    /// On a relay, begins anew at `offset`, since the entries just before that will not come.
    pub fn skip_to(&mut self, offset: Offset) {
        self.entries.drop_through(self.changed);
        self.has_erased = true;
        self.changed = self.changed.max(offset);
        for bound in [&mut self.from, &mut self.content_from, &mut self.only_large_from, &mut self.only_light_from] {
            *bound = self.changed;
        }
    }

    /// On a relay, notes that the entries up to `offset` have come without their changes.
    pub fn lack_content_through(&mut self, offset: Offset) {
        self.content_from = self.content_from.max(offset);
    }

    /// Where the last so many changes start, or as many as all have an entry.
    pub fn start_of_last(&self, changes: u64) -> Offset {
        let start = self.entries.end_before(self.entries.serials().end - changes as Serial);
        start.unwrap_or(0).max(self.content_from)
    }

    /// Adds an entry, unless it is here.
    pub fn push(&mut self, entry: Entry) {
        if entry.end > self.changed {
            self.changed = entry.end;
            if !entry.has_large_payload {
                self.only_large_from = entry.end;
            }
            if entry.has_large_payload || entry.is_tied {
                self.only_light_from = entry.end;
            }
            if entry.is_purge {
                self.entries.strip(&entry);
                self.has_erased = true;
            }
            self.entries.push(entry);
        }
    }

    /// Drops the oldest eighth of the entries.
    pub fn shrink(&mut self) {
        let serials = self.entries.serials();
        self.drop_before(serials.start + (serials.end - serials.start + 7) / 8);
    }

    /// Drops the entries that end at or before `offset`, but for the last few. A cursor that another owner has made can lie
    /// just before those, however old they are.
    pub fn drop_through(&mut self, offset: Offset) {
        self.drop_before(self.entries.after(offset) - SPARE_ENTRIES as i64);
    }

    /// Where its entries begin and end, if it has more than the few that [`History::drop_through`] keeps.
    pub fn span(&self) -> Option<(Offset, Offset)> {
        Some((self.entries.end_before(self.entries.serials().start + 1 + SPARE_ENTRIES as i64)?, self.changed))
    }

    fn drop_before(&mut self, serial: Serial) {
        let Some(end) = self.entries.end_before(serial) else { return };
        self.entries.drop_through(end);
        self.from = end;
        self.content_from = self.content_from.max(end);
    }
}
