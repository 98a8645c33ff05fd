//! A track's content, which comes in log order and moves the heads with it, unless it trails them.

use std::sync::Arc;

use bytes::Bytes;
use instep_store::Offset;
use instep_wire::Cut;

use super::{
    track::{Halt, Track, piece_after},
    turn::Turn,
};
use crate::{
    history::Detail,
    runs::{Form, Key, Run},
    space::Mark,
};

/// The runs of so many chunks of the history are asked for ahead.
const CHUNKS_AHEAD: usize = 3;

impl Track {
    /// The next piece of content, and the offset of the state that goes with it. Sets the run that is its `source`.
    pub(super) fn content(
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
        let begun =
            self.run.as_ref().map(|(key, _)| key).filter(|key| {
                matches!(key.form, Form::Content(_)) && (key.from..key.to).contains(&from) && key.to <= to
            });
        let begun = begun.filter(|key| key.piece_bytes <= piece_bytes && history.reaches(key.from, Detail::Content));
        let mut key =
            begun.cloned().unwrap_or(Key { space, place, form, from: history.least(from), to: end, piece_bytes });
        // The link would run dry while a job made the next chunk's.
        let next = history.next_chunk(key.to, to).filter(|_| begun.is_none());
        for (from, to) in std::iter::successors(next, |(_, end)| history.next_chunk(*end, to)).take(CHUNKS_AHEAD) {
            turn.runs.foresee(Key { from, to, form, ..key });
        }
        let mut run = self.run(turn, &key)?;
        if key.form == Form::Content(None) && self.may_name_changes(turn, &run, &key) {
            key.form = Form::Content(turn.reader);
            run = self.run(turn, &key)?;
        }
        *source = Some(run.clone());
        let piece = piece_after(&run, from);
        let (batch, through) = (piece.batch.clone(), piece.through);
        let is_last = !turn.space.types[place].has_changed(through.max(from), to);
        let cut = (!is_last).then(|| turn.cut_after(piece)).transpose()?;
        Ok((batch, self.pass_content(cut.map(|cut| (through, cut)), goal)))
    }

    /// Whether the reader has written so much of a run that its own changes are better only named.
    fn may_name_changes(&self, turn: &Turn<'_, '_>, run: &Run, key: &Key) -> bool {
        !self.is_joining && turn.reader.is_some_and(|reader| run.writers.has(reader, key.piece_bytes))
    }

    /// The key for all the content that is still to come, by its places in the owner's log.
    pub(super) fn stored_key(
        &self,
        turn: &mut Turn<'_, '_>,
        (place, goal): (usize, &Mark),
        piece_bytes: usize,
    ) -> Option<Key> {
        let log = &turn.space.log;
        let (cursor, limit) = match self.trailing.zip(self.cursor.content.as_ref()) {
            Some((trailing, cut)) => {
                (log.place_of_reader(trailing, cut)?, log.place_of_reader(self.heads, &self.cursor.heads)?)
            }
            None => (log.place_of_reader(self.heads, &self.cursor.heads)?, log.place_of(goal.offset)?),
        };
        let form = Form::Stored(log.id, None);
        (cursor < limit).then_some(Key { space: turn.space.id, place, form, from: cursor, to: limit, piece_bytes })
    }

    /// [`Track::content`], where the `rest` starts before the history.
    pub(super) fn stored_content(
        &mut self,
        turn: &mut Turn<'_, '_>,
        rest: &Key,
        goal: &Mark,
        source: &mut Option<Arc<Run>>,
    ) -> Result<(Bytes, Option<Offset>), Halt> {
        let run = self.stored_run(turn, rest)?;
        let piece = piece_after(&run, rest.from);
        let (history, log) = (&turn.space.types[rest.place], &turn.space.log);
        if rest.from < run.pieces[0].through {
            // The link would run dry while the next were made or fetched.
            let is_in_memory = |from| log.offset_of(from).is_some_and(|from| history.reaches(from, Detail::Content));
            for &from in run.following.iter().filter(|from| **from < rest.to && !is_in_memory(**from)) {
                turn.runs.foresee(Key { from, to: Offset::MAX, ..*rest });
            }
        }
        if run.pieces.last().is_some_and(|last| last.through == piece.through) {
            self.run = None;
        }
        // On a relay, a place from before its stream has no offset. The cursor alone then says where the track is.
        let through = log.offset_of(piece.through).unwrap_or(self.trailing.unwrap_or(self.heads));
        let to = if self.trailing.is_some() { self.heads } else { goal.offset };
        let has_more = piece.through < rest.to && history.has_changed(through, to);
        let cut = has_more.then(|| turn.cut_after(piece)).transpose()?;
        *source = Some(run.clone());
        Ok((piece.batch.clone(), self.pass_content(cut.map(|cut| (through, cut)), goal)))
    }

    /// A stored run whose next piece takes the track further, and not beyond the end of the `rest`.
    fn stored_run(&mut self, turn: &mut Turn<'_, '_>, rest: &Key) -> Result<Arc<Run>, Halt> {
        let is_begun = |key: &&Key| {
            matches!(key.form, Form::Stored(log, _) if Some(log) == rest.form.log())
                && (key.from..key.to).contains(&rest.from)
                && key.piece_bytes <= rest.piece_bytes
        };
        // A key with no end is the same whatever the goal, so a crowd shares all runs but its last.
        let open = Key { to: Offset::MAX, ..*rest };
        let mut key = self.run.as_ref().map(|(key, _)| key).filter(is_begun).unwrap_or(&open).clone();
        loop {
            let run = self.run(turn, &key)?;
            let through = piece_after(&run, rest.from).through;
            let is_writer = self.may_name_changes(turn, &run, &key);
            let better = match key.form {
                _ if through <= rest.from => open.clone(),
                _ if through > rest.to => rest.clone(),
                Form::Stored(log, None) if is_writer => Key { form: Form::Stored(log, turn.reader), ..key },
                _ => return Ok(run),
            };
            assert_ne!(better, key, "a stored run lies within its key");
            key = better;
        }
    }

    /// Moves past a piece of content, which ends at this offset and cut unless it is the last. Gives the offset of the state that
    /// goes with it.
    fn pass_content(&mut self, end: Option<(Offset, Cut)>, goal: &Mark) -> Option<Offset> {
        if self.trailing.is_some() {
            self.trailing = end.as_ref().map(|(through, _)| *through);
            match &end {
                Some((_, cut)) => self.cursor.content.get_or_insert_default().advance(cut),
                None => self.cursor.content = None,
            }
            return None;
        }
        let Some((through, cut)) = end else {
            self.reach(goal);
            return Some(self.heads);
        };
        self.heads = through;
        self.stated = false;
        self.cursor.heads.advance(&cut);
        None
    }
}
