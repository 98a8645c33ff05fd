//! Pacing the store as it wipes erased content, and telling the spaces what that has moved.

use std::time::Duration;

use instep_model::SpaceId;
use instep_store::{
    Damage,
    device::{Leeway, Wiped},
};
use instep_wire::Now;

use super::Replica;
use crate::{
    Error, Output, Pace, Result,
    core::{DiskRoom, Level, Purpose},
};

/// The pause after a round, or a failure.
const PAUSE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Wiping {
    next_at: Now,
    /// The last step's. A quota shows in no other way.
    failure: Option<Error>,
}

impl Replica {
    /// A number that changes whenever an object is erased of which the device may have shown content. It is 0 before that.
    ///
    /// It also changes when such an object expires, since that may hide an erasure.
    pub fn last_erasure(&self, space: SpaceId) -> Result<u64> {
        self.space(space)?.local().trees().last_erasure(&self.core)
    }

    /// Whether erased content is still being taken off the disk, and the disk lets that go on.
    pub fn is_wiping(&self) -> bool {
        let has_payloads = || self.spaces.values().any(|space| space.local().trees().is_removing_erased_payloads());
        // The first step of closing sweeps them.
        let has_pouches = || !self.core.is_closing && self.pouches.values().any(|it| it.is_unswept(&self.core));
        self.core.check_disk().is_ok()
            && (self.core.store.is_wiping() && self.wiping.failure.is_none() || has_payloads() || has_pouches())
    }

    /// Whether large payloads that a backup has would leave the disk if the device stayed open for a moment. They go only once
    /// all digests have matched, which shows that the cluster has not lost them, and a save alone ends sooner.
    pub fn is_about_to_free_payloads(&self) -> bool {
        let is_online = self.core.pace != Pace::Paused && !self.core.links.open.is_empty();
        is_online
            && self.core.check_disk().is_ok()
            && self.spaces.values().any(|space| space.local().has_backed_up_payloads(&self.core))
    }

    /// Has wiping go on without pauses, since the device is about to be closed.
    pub fn hurry_wiping(&mut self, now: Now) {
        self.stir(now);
        self.core.is_closing = true;
        self.agenda.stir_all();
    }

    /// Has the writes wiped that 0.9.0 left in the metadata when their objects were erased. The merge that takes them notes that
    /// it has, unless a write of that age is still queued or refused.
    pub(super) fn wipe_earlier_outbox(&mut self) {
        let has_had_erasure = |space: &SpaceId| !matches!(self.last_erasure(*space), Ok(0));
        if self.core.store.may_have_earlier_outbox() && self.spaces.keys().any(has_had_erasure) {
            let planned = self.core.commit(|core| {
                core.store.wipe_outbox();
                Ok(())
            });
            // A full disk must still open, and the next opening tries again.
            planned.ok();
        }
    }

    pub(super) fn wipe(&mut self) {
        let Self { core, wiping, spaces, .. } = self;
        // The end of a job brings the next turn, and the scrub goes first since it may drop what is in the way.
        let awaits_room = core.room.level() < Level::Content && core.store.is_flushing();
        if !core.store.is_wiping() || core.is_backlogged() || awaits_room {
            return;
        } else if core.store.needs_scrub() {
            return core.clock.wake(core.clock.now + PAUSE);
        }
        let is_pause_over = core.is_closing && wiping.failure.is_none() || core.clock.due(wiping.next_at);
        if wiping.failure.is_some() && !is_pause_over {
            return;
        }
        // Content is dropped only if its copy really does not fit, since a short disk will not fetch it again.
        let copy_bytes = match wiping.failure.take() {
            Some(Error::StorageFull) => 0,
            _ if core.room.is_full() => DiskRoom::COPIED_IN_RESERVE_BYTES,
            _ => u64::MAX,
        };
        let wiped = core.commit(|core| {
            core.txn.set_purpose(Purpose::Clearing);
            match core.store.wipe(Leeway { copy_bytes, may_begin_round: is_pause_over })? {
                Wiped::Zeroing(job) => {
                    core.outputs.push_back(Output::Job(job));
                    Ok(Wiped::Some)
                }
                // Tables may have rows of the strays, whose erasure goes unheeded from now on.
                wiped @ (Wiped::Copying(space) | Wiped::Dropped(space, _)) if spaces.contains_key(&space) => {
                    spaces[&space].local().trees().note_erasure(core).map(|()| wiped)
                }
                // What is copied is in the commits too, which must not take the room for the rest.
                moved @ Wiped::Moved(..) if core.room.is_crowded_by(core.store.unflushed_bytes()) => {
                    core.store.flush_next();
                    Ok(moved)
                }
                wiped => Ok(wiped),
            }
        });
        match wiped {
            Ok(Wiped::Nothing) => return,
            Ok(Wiped::Some | Wiped::Zeroing(_) | Wiped::Copying(_) | Wiped::Round { was_full: true }) => {}
            Ok(Wiped::Moved(space, trees)) => {
                spaces.entry(space).and_modify(|space| space.note_stored_anew(core, &trees));
            }
            Ok(Wiped::Dropped(space, ty)) => {
                tracing::warn!(%ty, "the disk has no room to wipe erased content, so all of this type is fetched again");
                spaces.entry(space).and_modify(|it| it.take_damage(core, &[Damage::Content { space, ty }]));
                self.agenda.stir(space);
            }
            Ok(Wiped::Round { was_full: false }) => wiping.next_at = core.clock.now + PAUSE,
            Err(error) => {
                tracing::warn!(%error, "cannot wipe erased content yet");
                *wiping = Wiping { next_at: core.clock.now + PAUSE, failure: Some(error) };
            }
        }
        core.clock.again();
    }
}
