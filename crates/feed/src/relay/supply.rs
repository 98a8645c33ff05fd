//! An owner's stream to one relay: the entries of every type, from cut to cut, and then the answers to its requests.
//!
//! Like a session, it has a cursor for each type and no queue.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use instep_model::{Selection, SpaceId};
use instep_store::Offset;
use instep_wire::{Cut, End, Now};

use super::{
    inquiries::{Inquiries, Inquiry},
    note::{Down, Note, Part, Reached, StreamId},
    read_cache::ReadCache,
};
use crate::{
    history::{Detail, History, SPARE_ENTRIES, copy_out},
    permit::RelayPermit,
    seam::{Source, Standing},
    space::{Layout, MEMBERS, Mark, Space},
};

/// A stretch ends at the first chance after this size. The saver stands still while it is made.
const STRETCH_BYTES: usize = 64 << 10;
/// Answers stop while this much is on its way, and entries at twice as much.
const WINDOW_BYTES: u64 = 2 << 20;
/// The relay hears something at least this often, so that it soon notices a silent owner.
const HEARTBEAT: Duration = Duration::from_millis(150);
/// A relay that has said nothing for this long is gone.
const SILENCE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Supply {
    pub stream: StreamId,
    /// Until it has started: the cut that the relay has, if it has a copy.
    opening: Option<Option<Cut>>,
    /// The types that go with their content.
    pub content: Selection,
    checks_permits: bool,
    /// The barrier that has not passed yet, with its token, and the token of the last that has.
    barrier: Option<(u64, u64)>,
    token: u64,
    /// What is made already, and goes first.
    made: VecDeque<Down>,
    /// For each type, how far it has been sent, and whether its state there has.
    cursors: Vec<(Offset, bool)>,
    layout: Layout,
    /// Up to where the relay has been sent the membership as a whole.
    members_at: Offset,
    /// The cut that is being gone to, with its token and the type whose turn it is.
    goal: Option<(Arc<Mark>, u64, usize)>,
    /// The last cut that was reached, and whether the newest is to follow.
    reached: Offset,
    is_due: bool,
    pub inquiries: Inquiries,
    /// All streams of the space have the same, so it ends with the last of them.
    read_cache: Arc<Mutex<ReadCache>>,
    notes: u64,
    sent_bytes: u64,
    pub read_bytes: u64,
    sent_at: Now,
    pub heard_at: Now,
}

impl Supply {
    /// `sibling` is any other stream of the same space.
    pub fn new(
        stream: StreamId,
        (after, content, checks_permits): (Option<Cut>, Selection, bool),
        barrier: u64,
        sibling: Option<&Self>,
        now: Now,
    ) -> Self {
        let (token, made, cursors, goal, reached, inquiries, notes, sent_bytes, read_bytes) = Default::default();
        let (opening, barrier, is_due, sent_at, heard_at) = (Some(after), Some((barrier, 0)), true, now, now);
        Self {
            stream,
            opening,
            content,
            checks_permits,
            barrier,
            token,
            made,
            cursors,
            layout: Layout::default(),
            members_at: 0,
            goal,
            reached,
            is_due,
            inquiries,
            read_cache: sibling.map(|it| it.read_cache.clone()).unwrap_or_default(),
            notes,
            sent_bytes,
            read_bytes,
            sent_at,
            heard_at,
        }
    }

    /// Forgets the changes that the space's streams have read.
    pub fn drop_content(&self) {
        *self.read_cache.lock().unwrap_or_else(PoisonError::into_inner) = ReadCache::default();
    }

    pub fn permit(&self, space: &Space) -> Option<RelayPermit> {
        RelayPermit::of(self.checks_permits, space.types.iter().map(|history| &history.ty))
    }

    pub fn is_started(&self) -> bool {
        self.opening.is_none()
    }

    /// The cut that it is to go on from, if the relay has a copy and the stream has yet to start.
    pub fn after(&self) -> Option<&Cut> {
        self.opening.as_ref()?.as_ref()
    }

    pub fn await_barrier(&mut self, barrier: u64, token: u64) {
        self.barrier = Some((barrier, token));
    }

    /// Numbers and counts the next note of the stream.
    pub fn note(&mut self, down: Down, now: Now) -> Note {
        self.notes += 1;
        self.sent_bytes += down.bytes();
        self.sent_at = now;
        Note::Down(self.stream, self.notes, down)
    }

    /// Looks at its barrier and its timers, and says whether it is now to [start](Supply::start).
    pub fn look(&mut self, source: &mut dyn Source, id: SpaceId, is_flush: bool, now: Now) -> Result<bool, End> {
        if now >= self.heard_at + SILENCE {
            return Err(End::Unavailable);
        }
        let is_heartbeat = now >= self.sent_at + HEARTBEAT;
        if self.barrier.is_none() && !is_flush && !is_heartbeat {
            return Ok(false);
        }
        match source.standing(id, self.barrier.map(|(barrier, _)| barrier)) {
            Standing::Ended(why) => return Err(why),
            Standing::Waiting => self.is_due |= is_flush,
            Standing::Ready => {
                self.is_due = true;
                self.token = self.barrier.take().map_or(self.token, |(_, token)| token);
            }
        }
        Ok(self.barrier.is_none() && !self.is_started())
    }

    /// Finds where each type goes on. A new copy `begins` at an offset, or as near to it as the histories reach.
    pub fn start(&mut self, source: &mut dyn Source, space: &Space, begins: Offset) -> Result<(), End> {
        let after = self.opening.take().flatten();
        let from = after.map(|cut| source.locate(space.id, &cut).ok_or(End::Unavailable)).transpose()?;
        let begins = from.unwrap_or(begins);
        let cursor = |history: &History| from.unwrap_or_else(|| history.earlier(begins, SPARE_ENTRIES, Detail::Heads));
        self.add_cursors(space, cursor);
        self.made.push_back(Down::Started { from: from.unwrap_or(0), boots: source.boots() });
        // A relay checks devices' roles itself, so it must have every change to them, or else what they come to.
        if from.is_none_or(|from| !space.types[MEMBERS].reaches(from, Detail::Content)) {
            self.members_at = space.types[MEMBERS].changed;
            let mut members: Bytes = instep_wire::encode(&source.members(space.id, None).ok_or(End::Unavailable)?);
            while !members.is_empty() {
                let piece = members.split_to(members.len().min(STRETCH_BYTES));
                self.made.push_back(Down::Members(piece, members.is_empty()));
            }
        }
        Ok(())
    }

    /// Starts each type that is new to the stream at its `cursor`, and stops those that are gone.
    fn add_cursors(&mut self, space: &Space, cursor: impl Fn(&History) -> Offset) {
        let known = self.cursors.len();
        self.cursors.resize(space.types.len(), (0, false));
        for place in space.places_changed_since(std::mem::replace(&mut self.layout, space.layout())) {
            self.cursors[place] = (cursor(&space.types[place]), space.is_vacant(place));
            // A cut from before a cutoff would have neither the period's last changes nor their deletion.
            if place < known && self.goal.take().is_some() {
                self.is_due = true;
            }
        }
    }

    fn has_room(&self, windows: u64) -> bool {
        self.is_started() && self.sent_bytes < self.read_bytes.saturating_add(windows * WINDOW_BYTES)
    }

    fn has_entries_due(&self) -> bool {
        self.is_due || self.goal.is_some() || !self.made.is_empty()
    }

    /// Whether [`Supply::next_entries`] or [`Supply::next_inquiry`] has something.
    pub fn has_work(&self) -> bool {
        if self.has_entries_due() { self.has_room(2) } else { self.inquiries.has_next() && self.has_room(1) }
    }

    /// The next step for its requests. A relay must hear of a revocation before any answer that was made after it.
    pub fn next_inquiry(&mut self, space: &Space) -> Option<Inquiry> {
        self.is_due |= self.inquiries.has_next() && space.types[MEMBERS].changed > self.reached;
        (self.has_work() && !self.is_due && self.goal.is_none()).then(|| self.inquiries.next())?
    }

    /// The next note that is no answer, if one is due.
    pub fn next_entries(
        &mut self,
        source: &dyn Source,
        space: &mut Space,
        _: RelayPermit,
        now: Now,
    ) -> Result<Option<Down>, End> {
        if !self.has_entries_due() || !self.has_room(2) {
            return Ok(None);
        }
        if let Some(made) = self.made.pop_front() {
            return Ok(Some(made));
        }
        self.add_cursors(space, |_| 0);
        let (goal, token, mut place) = match self.goal.take() {
            Some(goal) => goal,
            None => {
                space.take_cut(source, now)?;
                self.is_due = false;
                (space.cuts.newest().cloned().ok_or(End::Unavailable)?, self.token, 0)
            }
        };
        let (mut parts, mut room_bytes) = (Vec::new(), STRETCH_BYTES);
        while let Some(history) = space.types.get(place) {
            let (from, is_stated) = self.cursors[place];
            if is_stated && !history.has_changed(from, goal.offset) {
                place += 1;
            } else if room_bytes == 0 {
                self.goal = Some((goal, token, place));
                return Ok(Some(Down::Stretch(parts, None)));
            } else {
                let part = self.part(source, (history, place), goal.offset, room_bytes, now)?;
                room_bytes = room_bytes.saturating_sub(part.entries.len());
                parts.push(part);
            }
        }
        self.reached = goal.offset;
        Ok(Some(Down::Stretch(parts, Some(Reached { offset: goal.offset, cut: goal.cut.clone(), token }))))
    }

    /// The next entries of one type on the way to `goal`.
    fn part(
        &mut self,
        source: &dyn Source,
        (history, place): (&History, usize),
        goal: Offset,
        room_bytes: usize,
        now: Now,
    ) -> Result<Part, End> {
        let (cursor, store) = (self.cursors[place].0, source.store(history.space)?);
        let from = cursor.max(history.begins());
        let follows_gap = from > cursor;
        if follows_gap && (from > goal || history.ty.is_members() && from > self.members_at) {
            return Err(End::Unavailable);
        }
        let has_content = self.content.contains(&history.ty) && history.reaches(from, Detail::Content);
        let (mut entries, mut through) = (Vec::new(), from);
        let excerpt = history.excerpt(from, history.content_end(from, goal).max(from));
        let mut read_cache = self.read_cache.lock().unwrap_or_else(PoisonError::into_inner);
        for entry in excerpt.iter() {
            let start = entry.start.filter(|_| has_content);
            let read = |start| {
                let stored = store.read_change(history.space, &history.ty, entry.tree, start).ok()?;
                let mut encoded = Vec::new();
                stored.change.encode(&mut encoded);
                Some(encoded)
            };
            copy_out(entry, start.and_then(|start| read_cache.get(start, now, || read(start))), &mut entries);
            through = entry.end;
            if entries.len() >= room_bytes {
                break;
            }
        }
        let is_there = !history.has_changed(through, goal);
        if through == from && !is_there {
            return Err(End::Unavailable);
        }
        let state = is_there.then(|| history.state_at(goal).ok_or(End::Unavailable)).transpose()?;
        self.cursors[place] = (through, is_there);
        Ok(Part { ty: history.ty.clone(), from, follows_gap, has_content, entries: entries.into(), state })
    }
}
