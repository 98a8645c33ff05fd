//! Where one session is in one type, and the next frame on the way to a cut.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use instep_model::{Prefix, TypeName};
use instep_store::Offset;
use instep_wire::{Channel, Cursor, Cut, End, ToDevice, TypeState};

use super::{heads::Span, turn::Turn};
use crate::{
    failure::Failure,
    history::{Detail, Entry, History},
    permit::Flow,
    runs::{Key, Piece, Run},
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
    Waits(Box<Key>),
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
    /// Adds the codebook that it needs, unless the reader has that for the type at `place`, or for another period.
    pub fn bring_codebook(&mut self, tracks: &mut [Track], place: usize) {
        let Some(codebook) = self.content.as_ref().and_then(|run| run.codebook.as_ref()) else { return };
        let name = Some(codebook.name());
        if tracks[place].codebook != name && tracks.iter().all(|track| track.codebook != name) {
            self.batch = codebook.send_with(&self.batch);
        }
        tracks[place].codebook = name;
    }

    pub fn message(self, channel: Channel, ty: &TypeName) -> ToDevice {
        let Self { batch, cursor, behind, state, .. } = self;
        ToDevice::Feed { channel, ty: ty.clone(), batch, cursor, behind, state, is_for_goal: false, is_passing: false }
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Track {
    /// The parts of `cursor`, as offsets here.
    pub heads: Offset,
    pub(super) partial: Option<(Prefix, Offset)>,
    pub trailing: Option<Offset>,
    pub cursor: Cursor,
    flow: Flow,
    /// Whether the device has been told the type's state at `heads`.
    pub(super) stated: bool,
    /// Whether the device holds the cursor: it brought it, or has been sent a frame.
    pub shared: bool,
    /// Whether the device has come with nothing of the space, and so lacks even its own changes, until the first cut is reached.
    pub is_joining: bool,
    /// The name of the codebook that the type's batches have last had.
    pub codebook: Option<[u8; 4]>,
    pub(super) span: Option<Span>,
    /// The run that the last piece came from, or that a job has just made.
    pub run: Option<(Key, Weak<Run>)>,
}

impl Track {
    pub fn new(heads: Offset, flow: Flow) -> Self {
        Self { heads, flow, ..Self::default() }
    }

    /// One that has reached a cut.
    pub fn at(heads: Offset, cut: &Cut, flow: Flow) -> Self {
        Self { cursor: cut.clone().into(), stated: true, shared: true, ..Self::new(heads, flow) }
    }

    pub fn flow(&self) -> Flow {
        self.flow
    }

    /// Whether its reader selects the type, and may read it.
    pub fn is_selected(&self) -> bool {
        self.flow.has_content()
    }

    /// Whether its heads and its content have reached a cut.
    pub fn is_at_rest(&self) -> bool {
        self.stated && self.span.is_none() && self.partial.is_none() && self.trailing.is_none()
    }

    /// Goes on from a device's `cursor`, if `locate` finds it.
    pub fn resume(&mut self, mut cursor: Cursor, locate: impl Fn(&Cut) -> Option<Offset>) {
        let locate = |cut: &Cut| if cut.0.is_empty() { Some(0) } else { locate(cut) };
        let Some(heads) = locate(&cursor.heads).filter(|_| cursor != Cursor::default()) else { return };
        self.partial = cursor.partial.as_ref().and_then(|(prefix, cut)| Some((*prefix, locate(cut)?.max(heads))));
        self.trailing = cursor.content.as_ref().and_then(locate).filter(|_| self.is_selected()).map(|at| at.min(heads));
        cursor.partial.take_if(|_| self.partial.is_none());
        cursor.content.take_if(|_| self.trailing.is_none());
        self.heads = heads;
        self.cursor = cursor;
        self.shared = true;
    }

    pub fn select(&mut self, flow: Flow) {
        self.flow = flow;
        if !flow.has_content() {
            // The device fetches nothing while it expects more content, so a frame has to say that none follows.
            self.stated &= self.trailing.is_none();
            self.trailing = None;
            self.cursor.content = None;
        }
    }

    /// The furthest that any of its trees has got.
    pub fn furthest(&self) -> Offset {
        self.partial.map_or(self.heads, |(_, offset)| offset)
    }

    /// Whether it needs more than the history has.
    pub fn is_before(&self, history: &History) -> bool {
        let detail = if self.is_selected() { Detail::Content } else { Detail::Heads };
        !history.reaches(self.trailing.unwrap_or(self.heads), detail)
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
        let is_content = match self.trailing {
            _ if !self.is_selected() || self.span.is_some() || self.partial.is_some() => false,
            // A device takes content that trails only within heads whose digest it has checked.
            Some(_) => self.stated && aim == Aim::Content,
            None if aim == Aim::Heads && !is_little(history, (self.heads, goal.offset), piece_bytes) => {
                self.trailing = Some(self.heads);
                self.cursor.content = Some(self.cursor.heads.clone());
                false
            }
            None => true,
        };
        let mut content = None;
        let is_in_memory = !self.is_before(history);
        let stored = if is_content && !is_in_memory { self.stored_key(turn, (place, goal), piece_bytes) } else { None };
        let (batch, stated) = match stored {
            Some(stored) => self.stored_content(turn, &stored, goal, &mut content)?,
            None if is_content && (is_in_memory || self.trailing.is_some()) => {
                self.content(turn, (place, goal), piece_bytes, &mut content)?
            }
            None => self.heads(turn, place, goal, piece_bytes)?,
        };
        let history = &turn.space.types[place];
        let state = stated.map(|at| history.state_at(at).ok_or(End::Unavailable));
        let behind = match self.span.as_ref().filter(|span| span.changes > 0 && self.trailing.is_none()) {
            Some(span) => span.changes,
            None => history.estimate(self.trailing.unwrap_or(self.heads), goal.offset.max(self.heads)),
        };
        self.shared = true;
        Ok(Fed { batch, cursor: self.cursor.clone(), behind, state: state.transpose()?, content })
    }

    /// Asks ahead for what its next frame needs from the store, if anything.
    pub fn foresee(&self, turn: &mut Turn<'_, '_>, (place, goal): (usize, &Mark), piece_bytes: usize) {
        let key = if !self.is_before(&turn.space.types[place]) {
            None
        } else if self.is_selected() {
            self.stored_key(turn, (place, goal), piece_bytes).map(|rest| Key { to: Offset::MAX, ..rest })
        } else {
            self.merged_key(turn, (place, goal), piece_bytes)
        };
        if let Some(key) = key {
            turn.runs.foresee(key);
        }
    }

    pub(super) fn reach(&mut self, goal: &Mark) {
        self.heads = self.heads.max(goal.offset);
        self.stated = true;
        self.is_joining = false;
        (self.partial, self.cursor.partial, self.span, self.run) = Default::default();
        self.cursor.heads.advance(&goal.cut);
    }

    pub(super) fn run(&mut self, turn: &mut Turn<'_, '_>, key: &Key) -> Result<Arc<Run>, Halt> {
        if let Some(run) = self.run.as_ref().filter(|(last, _)| last == key).and_then(|(_, run)| run.upgrade()) {
            return Ok(run);
        }
        let run = turn.runs.get(key, turn.space, turn.visit, (turn.config, turn.now))?;
        let run = run.ok_or_else(|| Halt::Waits(Box::new(key.clone())))?;
        self.run = Some((key.clone(), Arc::downgrade(&run)));
        Ok(run)
    }
}

/// Whether the content between two offsets is too little to hold up the heads.
fn is_little(history: &History, (from, to): (Offset, Offset), piece_bytes: usize) -> bool {
    let bytes = || history.excerpt(from, to.max(from)).iter().map(Entry::content_bytes).sum::<usize>();
    history.reaches(from, Detail::Content)
        && history.count(from, to) <= FEW_CHANGES
        && bytes() <= piece_bytes.max(FEW_BYTES)
}

/// The first piece that goes beyond `had`, or else the last.
pub(super) fn piece_after(run: &Run, had: u64) -> &Piece {
    &run.pieces[run.pieces.partition_point(|piece| piece.through <= had).min(run.pieces.len() - 1)]
}
