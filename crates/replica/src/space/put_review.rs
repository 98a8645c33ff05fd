//! Going through the unchecked puts, once the device has caught up, and writing an [empty put](crate::Stager::empty_put) for
//! each that an older put has overtaken.

use std::{collections::HashSet, ops::Bound};

use instep_model::{DeviceId, Heads, Mark, TreeId};

use super::Space;
use crate::{
    ChangeInfo, Error, Result, State,
    core::Core,
    outbox::{Lane, PutNote},
    read::{LongHistories, Reader},
};

/// How many objects one turn looks at.
const SLICE_OBJECTS: usize = 64;

/// A review that is under way.
#[derive(Debug)]
pub(super) struct PutReview {
    after: Bound<TreeId>,
}

/// What a look at one object has found.
enum Outcome {
    /// Nothing is missed, or nothing can be done about it.
    Done,
    /// It is left to a later review.
    NotYet,
    /// The put of this note has missed an older one.
    Overtaken(PutNote),
}

impl Space {
    /// Does a slice of the review that is due.
    pub(super) fn review_puts(&mut self, core: &mut Core) {
        // A beat from before a sync's barrier may be old, and lack a newer put that would make an empty one needless.
        if self.local.has_unchecked_puts()
            && !core.store.needs_scrub()
            && let Some(following) = self.stream.following().filter(|it| it.covers(self.syncs.oldest_barrier()))
        {
            self.syncs.reviews.note_beat(following.current_at());
        }
        let begin = || PutReview { after: Bound::Unbounded };
        let Some(mut review) = self.put_review.take().or_else(|| self.syncs.reviews.begin().then(begin)) else {
            return;
        };
        // The objects stay unchecked, for a later review.
        let is_unable = self.local.must_reload() || core.is_blocked();
        if !is_unable && self.review_slice(core, &mut review) {
            self.put_review = Some(review);
        } else {
            self.syncs.reviews.end();
        }
        core.clock.again();
    }

    /// Says whether there may be more.
    fn review_slice(&mut self, core: &mut Core, review: &mut PutReview) -> bool {
        let mut done = Vec::new();
        let mut looks = 0;
        while looks < SLICE_OBJECTS
            && let Some(object) = self.local.next_unchecked_put(review.after)
        {
            looks += 1;
            review.after = Bound::Excluded(object);
            match self.review_put(core, object) {
                Ok(false) => {}
                Err(error) if may_pass(&error) => {}
                Ok(true) | Err(_) => done.push(object),
            }
        }
        let has_failed = !done.is_empty() && self.local.note_checked(core, &done).is_err();
        looks > 0 && !has_failed
    }

    /// Says whether the object is now checked.
    fn review_put(&mut self, core: &mut Core, object: TreeId) -> Result<bool> {
        match look_at(self.reader(core, &LongHistories::default()), object)? {
            Outcome::Done => Ok(true),
            Outcome::NotYet => Ok(false),
            Outcome::Overtaken(note) => {
                self.local.write_empty_put(core, object, note)?;
                self.syncs.reviews.written_below = self.local.outbox().next_seq(Lane::Local);
                Ok(true)
            }
        }
    }
}

/// Whether a later try may succeed. Otherwise the object is gone or out of the device's reach, or the put was discarded.
fn may_pass(error: &Error) -> bool {
    matches!(error, Error::NotHeld(_) | Error::Damaged | Error::StorageFull | Error::Storage(_) | Error::CursorExpired)
}

fn look_at(reader: Reader<'_>, object: TreeId) -> Result<Outcome> {
    let (Some(note), entry) = (reader.local.last_put(reader.core, object)?, reader.entry(object)?) else {
        return Ok(Outcome::Done);
    };
    if entry.state == State::Skipped || entry.heads == note.heads {
        return Ok(Outcome::Done);
    }
    // A retry may bring a refused put back.
    if entry.state == State::Pending || note.heads.iter().any(|head| reader.local.refused().changes.contains_key(head))
    {
        return Ok(Outcome::NotYet);
    }
    let changes_since = |heads: &Heads| reader.changes_since(object, heads, Some(object.as_change()), usize::MAX);
    let mut missed = changes_since(&note.heads)?.items;
    missed.retain(|change| matches!(change.mark, Some(Mark::Put(_))));
    // A newer row goes before the note's in any case.
    if missed.is_empty() || missed.iter().any(|put| put.time_ms >= note.time_ms) {
        return Ok(Outcome::Done);
    }
    let history = changes_since(&Heads::default())?.items;
    let is_outdated = any_follows_own_change(&missed, &history, reader.core.config.key.id(), note.time_ms);
    Ok(if is_outdated { Outcome::Done } else { Outcome::Overtaken(note) })
}

/// Whether one of these `puts` follows a change that the device has made since this time. It is then newer, whatever its
/// own clock has said.
fn any_follows_own_change(puts: &[ChangeInfo], history: &[ChangeInfo], device: DeviceId, time_ms: u64) -> bool {
    let mut newer = HashSet::new();
    for change in history {
        let is_own = change.author == device && change.time_ms >= time_ms;
        if is_own || change.parents.iter().any(|parent| newer.contains(parent)) {
            newer.insert(change.id);
        }
    }
    puts.iter().any(|put| newer.contains(&put.id))
}
