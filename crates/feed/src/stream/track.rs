//! Where one session is in one type, and the next frame on the way to a cut.
//!
//! Content comes in log order, and moves the heads with it. Heads alone come in order of id, as at the cut, so a device
//! that is cut off has some trees at that cut and the others at its cursor. It then gets the others first, and after them
//! what has changed since in those that it had.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use instep_model::{Prefix, TypeName};
use instep_store::Offset;
use instep_wire::{Channel, Cursor, Cut, End, ToDevice, TypeState};

use super::turn::Turn;
use crate::{
    failure::Failure,
    history::{Detail, Entry, History},
    runs::{Form, Key, Piece, Run, Slice},
    space::Mark,
};

/// A selected type keeps its content with its heads if it is at most this many changes behind, and they fit in a frame or
/// in this size.
const FEW_CHANGES: u64 = 128;
const FEW_BYTES: usize = 4 << 10;

/// What is to reach the cut.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Aim {
    /// The heads. Content may trail.
    Heads,
    /// The heads, and the content if the type is selected.
    Content,
}

/// Why a type has no frame.
#[derive(Debug)]
pub(crate) enum Halt {
    /// It waits for a job to make this run.
    Waits(Key),
    Fails(Failure),
}

impl<F: Into<Failure>> From<F> for Halt {
    fn from(failure: F) -> Self {
        Self::Fails(failure.into())
    }
}

/// The parts of a [`ToDevice::Feed`].
#[derive(Debug)]
pub(crate) struct Fed {
    pub batch: Bytes,
    pub cursor: Cursor,
    pub behind: u64,
    pub state: Option<TypeState>,
    /// The run that it is a piece of, if it is content.
    pub content: Option<Arc<Run>>,
}

impl Fed {
    /// Adds the codebook that it needs, unless that is the one which the reader `has`.
    pub fn bring_codebook(&mut self, has: &mut Option<[u8; 4]>) {
        let needed = self.content.as_ref().and_then(|run| run.codebook.as_ref());
        if let Some(codebook) = needed.filter(|codebook| has.replace(codebook.name()) != Some(codebook.name())) {
            self.batch = codebook.send_with(&self.batch);
        }
    }

    pub fn message(self, channel: Channel, ty: &TypeName) -> ToDevice {
        let Self { batch, cursor, behind, state, .. } = self;
        ToDevice::Feed { channel, ty: ty.clone(), batch, cursor, behind, state, is_for_goal: false, is_passing: false }
    }
}

/// Heads on their way.
#[derive(Debug, Clone)]
struct Span {
    goal: Arc<Mark>,
    /// If the device had the trees before some prefix at a later cut than the others: that prefix, and whether the
    /// others have been sent.
    resumed: Option<(Prefix, bool)>,
    /// The offsets that its runs are made from and to, and the entries between them.
    bounds: Option<(Offset, Offset, u64)>,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Track {
    /// The parts of `cursor`, as offsets here.
    pub heads: Offset,
    partial: Option<(Prefix, Offset)>,
    pub trailing: Option<Offset>,
    pub cursor: Cursor,
    pub selected: bool,
    /// Whether the device has been told the type's state at `heads`.
    stated: bool,
    /// Whether the device holds the cursor: it brought it, or has been sent a frame.
    pub shared: bool,
    /// The name of the last codebook that the device has been sent.
    pub codebook: Option<[u8; 4]>,
    span: Option<Span>,
    /// The run that the last piece came from, or that a job has just made.
    pub run: Option<(Key, Weak<Run>)>,
}

impl Track {
    pub fn new(heads: Offset, selected: bool) -> Self {
        Self { heads, selected, ..Self::default() }
    }

    /// One that has reached a cut.
    pub fn at(heads: Offset, cut: &Cut, selected: bool) -> Self {
        Self { cursor: cut.clone().into(), stated: true, shared: true, ..Self::new(heads, selected) }
    }

    /// Whether its heads and its content have reached a cut.
    pub fn is_at_rest(&self) -> bool {
        self.stated && self.span.is_none() && self.partial.is_none() && self.trailing.is_none()
    }

    /// Goes on from a device's `cursor`, if `locate` finds it.
    pub fn resume(&mut self, mut cursor: Cursor, locate: impl Fn(&Cut) -> Option<Offset>) {
        let Some(heads) = locate(&cursor.heads) else { return };
        self.partial = cursor.partial.as_ref().and_then(|(prefix, cut)| Some((*prefix, locate(cut)?.max(heads))));
        self.trailing = cursor.content.as_ref().and_then(locate).filter(|_| self.selected).map(|at| at.min(heads));
        cursor.partial.take_if(|_| self.partial.is_none());
        cursor.content.take_if(|_| self.trailing.is_none());
        (self.heads, self.cursor, self.shared) = (heads, cursor, true);
    }

    pub fn select(&mut self, selected: bool) {
        self.selected = selected;
        if !selected {
            // The device fetches nothing while it expects more content, so a frame has to say that none follows.
            self.stated &= self.trailing.is_none();
            (self.trailing, self.cursor.content) = (None, None);
        }
    }

    /// The furthest that any of its trees has got.
    pub fn furthest(&self) -> Offset {
        self.partial.map_or(self.heads, |(_, offset)| offset)
    }

    fn lacks_heads(&self, history: &History, goal: Offset) -> bool {
        self.span.is_some() || !self.stated && self.heads <= goal || history.has_changed(self.heads, goal)
    }

    /// Whether it has a frame on the way to `goal`.
    pub fn has_news(&self, history: &History, goal: Offset, aim: Aim) -> bool {
        self.lacks_heads(history, goal) || aim == Aim::Content && self.trailing.is_some()
    }

    /// The next frame, of about `piece_bytes`, for a type that [has news](Track::has_news).
    pub fn frame(
        &mut self,
        turn: &mut Turn<'_, '_>,
        (place, goal, aim): (usize, &Arc<Mark>, Aim),
        piece_bytes: usize,
    ) -> Result<Fed, Halt> {
        let history = &turn.space.types[place];
        let has_content = |from| history.reaches(from, Detail::Content) && history.fits(from, goal.offset);
        let is_content = match self.trailing {
            _ if !self.selected || self.span.is_some() || self.partial.is_some() => false,
            // A device takes content that trails only within heads whose digest it has checked.
            Some(_) => self.stated && aim == Aim::Content,
            None if aim == Aim::Heads && !is_little(history, (self.heads, goal.offset), piece_bytes) => {
                (self.trailing, self.cursor.content) = (Some(self.heads), Some(self.cursor.heads.clone()));
                false
            }
            None => has_content(self.heads),
        };
        let mut content = None;
        let (batch, stated) = match is_content {
            true => self.content(turn, (place, goal), piece_bytes, &mut content)?,
            false => self.heads(turn, place, goal, piece_bytes)?,
        };
        let history = &turn.space.types[place];
        let state = stated.map(|at| history.state_at(at).ok_or(End::Unavailable));
        let behind = match self.span.as_ref().and_then(|span| span.bounds).filter(|_| self.trailing.is_none()) {
            Some((.., entries)) => entries,
            None => history.count(self.trailing.unwrap_or(self.heads), goal.offset.max(self.heads)),
        };
        self.shared = true;
        Ok(Fed { batch, cursor: self.cursor.clone(), behind, state: state.transpose()?, content })
    }

    /// The next piece of content, and the offset of the state that goes with it. Sets the run that is its `source`.
    fn content(
        &mut self,
        turn: &mut Turn<'_, '_>,
        (place, goal): (usize, &Mark),
        piece_bytes: usize,
        source: &mut Option<Arc<Run>>,
    ) -> Result<(Bytes, Option<Offset>), Halt> {
        let history = &turn.space.types[place];
        let (from, to) = self.trailing.map_or((self.heads, goal.offset), |trailing| (trailing, self.heads));
        let from = if history.reaches(from, Detail::Content) { from.min(to) } else { to };
        let form = Form::Content(None);
        let (space, end) = (history.space, history.content_end(from, to));
        // A run that has been begun goes on, so that a crowd shares all its pieces.
        let begun = self
            .run
            .as_ref()
            .map(|(key, _)| key)
            .filter(|key| key.form.detail() == form.detail() && (key.from..key.to).contains(&from) && key.to <= to);
        let begun = begun.filter(|key| key.piece_bytes <= piece_bytes && history.reaches(key.from, Detail::Content));
        let mut key =
            begun.cloned().unwrap_or(Key { space, place, form, from: history.least(from), to: end, piece_bytes });
        // The link would run dry while a job made the next chunk's.
        if let Some((from, to)) = history.next_chunk(key.to, to).filter(|_| begun.is_none()) {
            turn.runs.foresee(Key { from, to, form, ..key });
        }
        let mut run = self.run(turn, &key)?;
        if key.form == Form::Content(None) && turn.reader.is_some_and(|reader| run.writers.has(reader, key.piece_bytes))
        {
            key.form = Form::Content(turn.reader);
            run = self.run(turn, &key)?;
        }
        *source = Some(run.clone());
        let piece = piece_after(&run, from);
        let (batch, through) = (piece.batch.clone(), piece.through);
        let is_last = !turn.space.types[place].has_changed(through.max(from), to);
        let cut = (!is_last).then(|| turn.cut_after(piece)).transpose()?;
        if self.trailing.is_some() {
            (self.trailing, self.cursor.content) = ((!is_last).then_some(through), cut);
            return Ok((batch, None));
        }
        match cut {
            None => self.reach(goal),
            Some(cut) => {
                (self.heads, self.stated) = (through, false);
                self.cursor.heads.advance(&cut);
            }
        }
        Ok((batch, is_last.then_some(self.heads)))
    }

    /// The next piece of heads, and the offset of the state that goes with it.
    fn heads(
        &mut self,
        turn: &mut Turn<'_, '_>,
        place: usize,
        goal: &Arc<Mark>,
        piece_bytes: usize,
    ) -> Result<(Bytes, Option<Offset>), Halt> {
        let resumed = self.partial.map(|(prefix, _)| (prefix, false));
        let span = self.span.get_or_insert_with(|| Span { goal: goal.clone(), resumed, bounds: None });
        let (goal, resumed, history) = (span.goal.clone(), span.resumed, &turn.space.types[place]);
        self.stated = false;
        span.bounds.take_if(|(from, to, _)| !history.reaches(*from, Detail::Heads) || !history.fits(*from, *to));
        // If the history falls short, the digest will differ, and the device will compare.
        let has_history = history.reaches(self.heads, Detail::Heads) && history.fits(self.heads, goal.offset);
        if !has_history || !history.has_changed(self.heads, goal.offset) {
            self.reach(&goal);
            return Ok((Bytes::new(), Some(self.heads)));
        }
        let (from, to, entries) = *span.bounds.get_or_insert_with(|| {
            let (from, to) = (history.shared_start(self.heads, goal.offset), history.least(goal.offset));
            (from, to, history.count(from, to))
        });
        let next = self.partial.map_or(Prefix::MIN, |(prefix, _)| prefix);
        let slice = Slice::of(next, entries);
        let key = Key { space: turn.space.id, place, form: Form::Heads(slice), from, to, piece_bytes };
        let run = self.run(turn, &key)?;
        // The link would run dry while a job made the next.
        slice.next().into_iter().for_each(|next| turn.runs.foresee(Key { form: Form::Heads(next), ..key }));
        let Piece { batch, through, .. } = next.0.checked_sub(1).map_or(&run.pieces[0], |had| piece_after(&run, had));
        let next = through.checked_add(1).map(Prefix);
        match (next.filter(|next| resumed.is_none_or(|(end, is_second)| !is_second || *next < end)), resumed) {
            (Some(next), _) => {
                self.partial.get_or_insert((next, goal.offset)).0 = next;
                self.cursor.partial.get_or_insert_with(|| (next, goal.cut.clone())).0 = next;
            }
            (None, Some((end, false))) => {
                self.heads = self.partial.take().map_or(self.heads, |(_, offset)| offset);
                self.cursor.partial.take().iter().for_each(|(_, cut)| self.cursor.heads.advance(cut));
                self.span = Some(Span { goal, resumed: Some((end, true)), bounds: None });
            }
            (None, _) => self.reach(&goal),
        }
        Ok((batch.clone(), self.stated.then_some(self.heads)))
    }

    fn reach(&mut self, goal: &Mark) {
        (self.heads, self.stated) = (self.heads.max(goal.offset), true);
        (self.partial, self.cursor.partial, self.span, self.run) = Default::default();
        self.cursor.heads.advance(&goal.cut);
    }

    fn run(&mut self, turn: &mut Turn<'_, '_>, key: &Key) -> Result<Arc<Run>, Halt> {
        if let Some(run) = self.run.as_ref().filter(|(last, _)| last == key).and_then(|(_, run)| run.upgrade()) {
            return Ok(run);
        }
        let run = turn.runs.get(key, &turn.space.types[key.place], turn.visit, (turn.config, turn.now))?;
        let run = run.ok_or_else(|| Halt::Waits(key.clone()))?;
        self.run = Some((key.clone(), Arc::downgrade(&run)));
        Ok(run)
    }
}

/// Whether the content between two offsets is too little to hold up the heads.
fn is_little(history: &History, (from, to): (Offset, Offset), piece_bytes: usize) -> bool {
    let bytes = || history.excerpt(from, to.max(from)).iter().map(Entry::content_bytes).sum::<usize>();
    history.count(from, to) <= FEW_CHANGES && bytes() <= piece_bytes.max(FEW_BYTES)
}

/// The first piece that goes beyond `had`, or else the last.
fn piece_after(run: &Run, had: u64) -> &Piece {
    &run.pieces[run.pieces.partition_point(|piece| piece.through <= had).min(run.pieces.len() - 1)]
}
