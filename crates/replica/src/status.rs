//! A space's status: counts, digest, whether it is in step, and how far a download has come.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{Digest, TypeName, space_digest};
use instep_wire::{Now, ToDevice};

use crate::{Counts, Event, Link, Problem, Progress, Result, Status, core::Core, problem::Lag, space::Space};

const PROGRESS_PAUSE: Duration = Duration::from_millis(250);
/// A beat is recent for three beats and this long.
const BEAT_GRACE: Duration = Duration::from_secs(3);

/// The parts of a status that are told at once when they change.
#[derive(Debug, PartialEq, Eq)]
struct Flags {
    link: Link,
    in_step: bool,
    index_complete: bool,
    storage_full: bool,
    problem: Option<Problem>,
}

/// Where the current download began.
#[derive(Debug)]
struct Download {
    at: Now,
    present: u64,
    content_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Meter {
    pub received: u64,
    pub sent: u64,
    /// The part of `received` that answered fetches of content.
    pub content_bytes: u64,
    /// Whether counts or the digest may have changed since the last event.
    pub moved: bool,
    pub storage_full: bool,
    pub lag: Lag,
    told: Option<(Flags, Now)>,
    download: Option<Download>,
    /// What the last download came to, while nothing is pending.
    finished: Progress,
}

impl Space {
    /// Each type's counts, with the outbox laid over them.
    pub fn counts(&self, core: &Core) -> BTreeMap<TypeName, Counts> {
        let mut counts = BTreeMap::new();
        for ty in core.store.types(self.id).map(|(ty, _)| ty).chain(self.outbox.types.keys()) {
            let (summary, overlay) = (core.store.summary(self.id, ty), self.outbox.types.get(ty));
            let trees = summary.trees.saturating_add_signed(overlay.map_or(0, |overlay| overlay.created));
            let present = summary.present.saturating_add_signed(overlay.map_or(0, |overlay| overlay.present));
            let count = match self.joined.selection.contains(ty) {
                true => Counts { present, pending: trees.saturating_sub(present), skipped: 0 },
                false => self.count_skipped(ty, trees),
            };
            if trees > 0 && !ty.is_members() {
                counts.insert(ty.clone(), count);
            }
        }
        counts
    }

    pub fn digest(&self, core: &Core) -> Result<Digest> {
        if self.outbox.types.is_empty() {
            return Ok(core.store.space_digest(self.id));
        }
        let mut digests: BTreeMap<_, _> =
            core.store.types(self.id).map(|(ty, _)| (ty.clone(), core.store.digest(self.id, ty))).collect();
        for (ty, overlay) in &self.outbox.types {
            let mut hash = core.store.set_hash(self.id, ty)?;
            hash.add(&overlay.hash);
            digests.insert(ty.clone(), hash.digest());
        }
        Ok(space_digest(digests))
    }

    /// When the last beat stops being recent, if it matched and nothing is pending or queued.
    fn in_step_until(&self, core: &Core) -> Option<Now> {
        let session = self.session.as_ref().filter(|session| core.links.open.contains_key(&session.conn))?;
        // A new type has trees from its first item on, and is followed only once its first frame is applied.
        let is_followed = |ty, trees| trees == 0 || session.types.contains_key(ty);
        let is_whole = session.covers(0)
            && !core.store.needs_scrub()
            && self.outbox.changes.is_empty()
            && core
                .store
                .types(self.id)
                .all(|(ty, summary)| is_followed(ty, summary.trees) && self.pending(core, ty) == 0);
        session.beat.filter(|_| is_whole).map(|(_, at)| at + 3 * core.config.beat + BEAT_GRACE)
    }

    /// A node tells a stranger nothing about a space, but only a member can have been given its name.
    pub fn why_denied(&self) -> String {
        match self.members.name() {
            Some(_) => "this device is not a member any more: it has been revoked, unless the space was deleted".into(),
            None => "this device is not a member of the space, or there is no such space".into(),
        }
    }

    fn flags(&self, core: &Core, in_step: bool) -> Flags {
        let link = match self.session.as_ref().filter(|session| session.started) {
            Some(session) if core.links.open.contains_key(&session.conn) => Link::Connected(session.node),
            _ if self.is_shut_out() => Link::Denied(self.why_denied()),
            _ => Link::Connecting,
        };
        Flags {
            problem: self.problem(core),
            link,
            in_step,
            index_complete: self.is_index_complete(core),
            storage_full: self.lacks_room(core),
        }
    }

    pub fn status(&self, core: &Core, now: Now) -> Result<Status> {
        let Flags { link, in_step, index_complete, storage_full, problem } =
            self.flags(core, self.in_step_until(core).is_some_and(|until| now < until));
        let by_type = self.counts(core);
        let counts = total(&by_type);
        Ok(Status {
            name: self.members.name().or(self.stored_name.as_deref()).map(str::to_owned),
            role: self.members.role(&core.config.key.id()).filter(|_| !self.is_shut_out()),
            digest: self.digest(core)?,
            in_step,
            index_complete,
            only_own_writes: self.has_only_own_writes(core),
            selection: self.joined.selection.clone(),
            counts,
            unsaved: self.outbox.unsaved.len() as u64,
            refused: self.refused.changes.len() as u64,
            bytes_received: self.meter.received,
            bytes_sent: self.meter.sent,
            link,
            storage_full,
            progress: self.progress(core, &by_type, now),
            problem,
            changes_behind: if in_step { 0 } else { self.changes_behind(core) },
            time_behind: self.meter.lag.time(now),
            by_type: by_type.into_iter().collect(),
        })
    }

    fn progress(&self, core: &Core, by_type: &BTreeMap<TypeName, Counts>, now: Now) -> Progress {
        let counts = total(by_type);
        let Some(download) = &self.meter.download else {
            return if counts.pending == 0 { self.meter.finished } else { Progress::default() };
        };
        let objects_done = counts.present.saturating_sub(download.present);
        let bytes_done = self.meter.content_bytes - download.content_bytes;
        // Payloads on their way have known sizes. Other objects are taken to be like those seen so far.
        let downloading: u64 = by_type.keys().map(|ty| self.stash.downloading(ty) as u64).sum();
        let known_left = core.fetcher.bytes_left().min(self.stash.payloads().map(|key| key.len).sum());
        let mean = (bytes_done + known_left) / (objects_done + downloading).max(1);
        let bytes_left = known_left.saturating_add(mean.saturating_mul(counts.pending.saturating_sub(downloading)));
        let seconds = now.saturating_sub(download.at).as_secs_f64() * bytes_left as f64 / bytes_done as f64;
        Progress { objects_done, bytes_done, bytes_left, time_left: Duration::try_from_secs_f64(seconds).ok() }
    }

    /// Takes in a beat that says only that a space which is in step still is, and says whether it was one. It needs no turn.
    pub fn take_idle_beat(&mut self, message: &ToDevice, core: &Core) -> bool {
        let now = core.clock.now;
        let (&ToDevice::Beat { token, age_ms, stamp, is_level: true, .. }, Some(session)) =
            (message, &mut self.session)
        else {
            return false;
        };
        let is_idle = self.meter.told.as_ref().is_some_and(|(flags, _)| flags.in_step)
            && session.is_level
            && session.inbox.is_empty()
            && !session.inbox.is_held
            && self.goal.is_none()
            && self.outbox.changes.is_empty()
            && !self.syncs.are_waiting();
        let at = now.saturating_sub(Duration::from_millis(age_ms.into()));
        let beat = session.beat.as_mut().filter(|(covered, before)| is_idle && token <= *covered && at >= *before);
        let Some((_, before)) = beat else { return false };
        *before = at;
        session.current_at = at.saturating_sub(core.links.time_on_link(session.conn, stamp, now));
        self.meter.lag.current_at = self.meter.lag.current_at.max(Some(session.current_at));
        true
    }

    /// Tells the application when the status has changed.
    pub fn report_progress(&mut self, core: &mut Core) {
        let now = core.clock.now;
        let in_step = self.in_step_until(core).is_some_and(|until| !core.clock.due(until));
        self.watch_lag(core, in_step);
        let flags = self.flags(core, in_step);
        let is_due = match &self.meter.told {
            Some((told, at)) if *told == flags => self.meter.moved && core.clock.due(*at + PROGRESS_PAUSE),
            _ => true,
        };
        if !is_due {
            return;
        }
        let by_type = self.counts(core);
        let counts = total(&by_type);
        self.meter.finished =
            if counts.pending == 0 { self.progress(core, &by_type, now) } else { Progress::default() };
        let meter = &mut self.meter;
        if counts.pending == 0 || !matches!(flags.link, Link::Connected(_)) && meter.download.is_none() {
            meter.download = None;
        } else {
            meter.download.get_or_insert(Download {
                at: now,
                present: counts.present,
                content_bytes: meter.content_bytes,
            });
        }
        (meter.told, meter.moved) = (Some((flags, now)), false);
        core.tell(Event::Progress { space: self.id });
    }
}

fn total(by_type: &BTreeMap<TypeName, Counts>) -> Counts {
    by_type.values().fold(Counts::default(), |sum, counts| Counts {
        present: sum.present + counts.present,
        pending: sum.pending + counts.pending,
        skipped: sum.skipped + counts.skipped,
    })
}
