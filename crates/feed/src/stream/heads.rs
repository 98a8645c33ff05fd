//! A track's heads, which come in order of id and as at a cut.
//!
//! A device that is cut off has some trees at that cut and the others at its cursor. It then gets the others first, and after
//! them what has changed since in those that it had.

use std::sync::Arc;

use bytes::Bytes;
use instep_model::Prefix;
use instep_store::Offset;
use instep_wire::End;

use super::{
    track::{Halt, Track, piece_after},
    turn::Turn,
};
use crate::{
    history::{Detail, History},
    runs::{Form, Key, Piece, Run, Slice, merged_heads},
    space::Mark,
};

/// Runs are asked for this many slices ahead. Their stubs are asked for sooner, since a relay has to fetch them.
const SLICES_AHEAD: usize = 3;
const STUBS_AHEAD: usize = 6;
/// A span is sent from its first tree if it is this many times as long as the one that the device was cut off in.
const RESTART_FACTOR: u64 = 16;

/// Heads on their way.
#[derive(Debug, Clone)]
pub(super) struct Span {
    goal: Arc<Mark>,
    /// If the device had the trees before some prefix at a later cut than the others: that prefix, and whether the
    /// others have been sent.
    resumed: Option<(Prefix, bool)>,
    /// The offsets that its runs are made from and to, if the history has them all.
    bounds: Option<(Offset, Offset)>,
    /// About how many changes it stands for.
    pub changes: u64,
    /// Where its last run of its own began.
    detour: Prefix,
}

impl Span {
    fn new(goal: Arc<Mark>, resumed: Option<(Prefix, bool)>) -> Self {
        Self { goal, resumed, bounds: None, changes: 0, detour: Prefix::MIN }
    }
}

impl Track {
    /// The next piece of heads, and the offset of the state that goes with it.
    pub(super) fn heads(
        &mut self,
        turn: &mut Turn<'_, '_>,
        place: usize,
        goal: &Arc<Mark>,
        piece_bytes: usize,
    ) -> Result<(Bytes, Option<Offset>), Halt> {
        let history = &turn.space.types[place];
        if self.span.is_none() {
            self.forget_small_lead(history, goal.offset);
        }
        let resumed = self.partial.map(|(prefix, _)| (prefix, false));
        let span = self.span.get_or_insert_with(|| Span::new(goal.clone(), resumed));
        let (goal, resumed) = (span.goal.clone(), span.resumed);
        self.stated = false;
        if !history.has_changed(self.heads, goal.offset) {
            self.reach(&goal);
            return Ok((Bytes::new(), Some(self.heads)));
        }
        let next = self.partial.map_or(Prefix::MIN, |(prefix, _)| prefix);
        span.bounds.take_if(|(from, _)| !history.reaches(*from, Detail::Heads));
        let key = if history.reaches(self.heads, Detail::Heads) {
            let bounds = || (history.shared_start(self.heads, goal.offset), history.least(goal.offset));
            let (from, to) = *span.bounds.get_or_insert_with(bounds);
            span.changes = history.count(from, to);
            let form = Form::Heads(Slice::of(next, span.changes, turn.config.slice_entries));
            Key { space: turn.space.id, place, form, from, to, piece_bytes }
        } else {
            span.changes = history.estimate(self.heads, goal.offset);
            self.merged_key(turn, (place, &goal), piece_bytes).ok_or(End::Unavailable)?
        };
        let run = self.run_from(turn, &key, next)?;
        foresee(turn, &key);
        let Piece { batch, through, .. } = next.0.checked_sub(1).map_or(&run.pieces[0], |had| piece_after(&run, had));
        let next = through.checked_add(1).map(Prefix);
        match (next.filter(|next| resumed.is_none_or(|(end, is_second)| !is_second || *next < end)), resumed) {
            (Some(next), _) => {
                self.partial.get_or_insert((next, goal.offset)).0 = next;
                self.cursor.partial.get_or_insert_with(|| (next, goal.cut.clone())).0 = next;
            }
            (None, Some((end, false))) => {
                self.heads = self.partial.take().map_or(self.heads, |(_, offset)| offset);
                if let Some((_, cut)) = self.cursor.partial.take() {
                    self.cursor.heads.advance(&cut);
                }
                self.span = Some(Span::new(goal, Some((end, true))));
            }
            (None, _) => self.reach(&goal),
        }
        Ok((batch.clone(), self.stated.then_some(self.heads)))
    }

    /// A run with the heads from `next` on, of the slice that `key` has.
    ///
    /// The bounds of pieces move if the link's frames change their size, or the history is trimmed. A node then sends a few heads
    /// again. A box must not, so it makes a run of its own for the rest of that slice.
    fn run_from(&mut self, turn: &mut Turn<'_, '_>, key: &Key, next: Prefix) -> Result<Arc<Run>, Halt> {
        let key = key.starting_at(self.span.as_ref().map_or(Prefix::MIN, |span| span.detour));
        let run = self.run(turn, &key)?;
        let Some(span) = self.span.as_mut().filter(|_| turn.space.has_signed_source && !key.has_piece_at(&run, next))
        else {
            return Ok(run);
        };
        span.detour = next;
        self.run(turn, &key.starting_at(next))
    }

    /// Forgets that some trees are ahead of the others, if that spares little on the way to `goal`. A cursor holds only one such
    /// break, so a second cut would otherwise lose much of what has been sent.
    fn forget_small_lead(&mut self, history: &History, goal: Offset) {
        let Some((_, lead)) = self.partial else { return };
        if history.estimate(self.heads, lead) * RESTART_FACTOR < history.estimate(lead, goal) {
            self.partial = None;
            self.cursor.partial = None;
        }
    }

    /// The cut at which it next has a state, on its way to `goal`.
    pub fn next_cut<'a>(&'a self, goal: &'a Mark) -> &'a Mark {
        self.span.as_ref().map_or(goal, |span| &span.goal)
    }

    /// Lets the heads that are on their way go on to a later goal, as they would on another node.
    pub fn drop_goal(&mut self) {
        self.span = None;
    }

    /// The key of the run with the next heads, for a track that is before the history.
    pub(super) fn merged_key(
        &self,
        turn: &Turn<'_, '_>,
        (place, goal): (usize, &Mark),
        piece_bytes: usize,
    ) -> Option<Key> {
        let next = self.partial.map_or(Prefix::MIN, |(prefix, _)| prefix);
        let cursor = turn.space.log.place_of_reader(self.heads, &self.cursor.heads)?;
        let key = merged_heads(turn.space, place, cursor, goal.offset, next, turn.config.slice_entries)?;
        Some(Key { piece_bytes, ..key })
    }
}

/// Asks for what follows the run for `key`. The link would run dry while jobs made it.
fn foresee(turn: &mut Turn<'_, '_>, key: &Key) {
    for next in std::iter::successors(key.next_slice(), Key::next_slice).take(SLICES_AHEAD) {
        turn.runs.foresee(next);
    }
    for stubs in std::iter::successors(key.stubs(), Key::next_slice).skip(1).take(STUBS_AHEAD) {
        turn.runs.foresee(stubs);
    }
}
