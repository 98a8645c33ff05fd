//! Going through the unchecked puts, once the device has caught up, and writing a [late side](crate::Stager::late_side) for each that needs one.

use std::{ops::Bound, time::Duration};

use instep_disk::Ticket;
use instep_model::{Heads, TreeId, TypeName};

use super::Space;
use crate::{
    ChangeInfo, Edit, Error, Result, State,
    core::Core,
    outbox::{Lane, PutNote},
    read::{LongHistories, Reader},
    stage::Missed,
};

/// How many objects one turn looks at.
const SLICE_OBJECTS: usize = 64;
/// The pause between two looks at a job.
const JOB_PAUSE: Duration = Duration::from_millis(5);

/// An object, the note that its side was made for, and that side.
type StagedSide = (TreeId, PutNote, Result<[Edit; 2]>);

/// A review that is under way.
#[derive(Debug)]
pub(super) struct PutReview {
    after: Bound<TreeId>,
    /// A job prepares the late sides of the last slice, since a large payload takes an fsync.
    staging: Option<Ticket<Vec<StagedSide>>>,
}

/// What a look at one object has found.
enum Outcome {
    /// Nothing is missed, or nothing can be done about it.
    Done,
    /// It is left to a later review.
    NotYet,
    Missed(Miss),
}

/// A put that needs a late side.
struct Miss {
    object: TreeId,
    period: TypeName,
    note: PutNote,
    missed: Missed,
}

impl Space {
    /// Does a slice of the review that is due.
    pub(super) fn review_puts(&mut self, core: &mut Core) {
        let following = self.stream.following().filter(|it| it.covers(0) && !core.store.needs_scrub());
        if let Some(following) = following.filter(|_| self.local.has_unchecked_puts()) {
            self.syncs.reviews.note_beat(following.current_at());
        }
        let begin = || PutReview { after: Bound::Unbounded, staging: None };
        let Some(mut review) = self.put_review.take().or_else(|| self.syncs.reviews.begin().then(begin)) else {
            return;
        };
        // The objects stay unchecked, for a later review.
        let is_unable = self.local.must_reload() || core.is_blocked();
        if !is_unable && self.review_slice(core, &mut review) {
            self.put_review = Some(review);
        } else {
            self.syncs.reviews.end();
            core.clock.again();
        }
    }

    /// Says whether there may be more.
    fn review_slice(&mut self, core: &mut Core, review: &mut PutReview) -> bool {
        if let Some(ticket) = &review.staging {
            let Some(sides) = ticket.take() else {
                core.clock.wake(core.clock.now + JOB_PAUSE);
                return true;
            };
            review.staging = None;
            self.write_late_sides(core, sides);
            core.clock.again();
            return true;
        }
        let long_histories = LongHistories::default();
        let (reader, mut done, mut missing) = (self.reader(core, &long_histories), Vec::new(), Vec::new());
        let mut looks = 0;
        while looks < SLICE_OBJECTS
            && let Some(object) = self.local.next_unchecked_put(review.after)
        {
            looks += 1;
            review.after = Bound::Excluded(object);
            match look_at(reader, object) {
                Ok(Outcome::Missed(miss)) => missing.push(miss),
                Ok(Outcome::NotYet) => {}
                Err(error) if may_pass(&error) => {}
                Ok(Outcome::Done) | Err(_) => done.push(object),
            }
        }
        if !done.is_empty() && self.local.note_checked(core, &done).is_err() {
            return false;
        }
        if !missing.is_empty() {
            let (stager, space) = (core.stager.clone(), self.id());
            let stage = move |Miss { object, period, note, missed }| {
                let side = stager.late_side((space, &period, object), (note.heads.clone(), note.time_ms), missed);
                (object, note, side)
            };
            review.staging = Some(core.spawn("stage late sides", move || missing.into_iter().map(stage).collect()));
        }
        core.clock.again();
        looks > 0
    }

    fn write_late_sides(&mut self, core: &mut Core, sides: Vec<StagedSide>) {
        for (object, note, side) in sides {
            // The application may have put the object again.
            if !self.local.last_put(core, object).is_ok_and(|it| it.as_ref() == Some(&note)) {
                continue;
            }
            match side.and_then(|side| self.local.write_late_side(core, side, note.time_ms)) {
                Ok(()) => {
                    self.syncs.reviews.written_below = self.local.outbox().next_seq(Lane::Local);
                    // A further put may have arrived while the side was prepared.
                    if matches!(look_at(self.reader(core, &LongHistories::default()), object), Ok(Outcome::Done)) {
                        self.local.note_checked(core, &[object]).ok();
                    }
                }
                Err(error) if may_pass(&error) => {}
                Err(_) => _ = self.local.note_checked(core, &[object]),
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
    let unseen = changes_since(&note.heads)?.items;
    if !Missed::may_be_among(&unseen, note.time_ms) {
        return Ok(Outcome::Done);
    }
    let read = |change: &ChangeInfo| -> Result<_> { reader.payload(object, change.id)?.into_bytes() };
    let missed = Missed::find(
        object,
        changes_since(&Heads::default())?.items,
        &unseen,
        (reader.core.config.key.id(), note.time_ms),
        read,
    )?;
    Ok(missed.map_or(Outcome::Done, |missed| Outcome::Missed(Miss { object, period: entry.period, note, missed })))
}
