//! A space's status: counts, digest, whether it is in step, how far a download has come, and what is in the way.
//!
//! It only looks at the other parts.

mod lag;

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, TypeName};
use instep_wire::{Now, ToDevice};

use self::lag::Lag;
use crate::{
    Counts, Error, Event, Link, Pace, Problem, Progress, Result, Status,
    core::{Core, Level},
    outbox::Local,
    stream::Stream,
    syncs::{Supply, Syncs},
    upload::Uploader,
};

const PROGRESS_PAUSE: Duration = Duration::from_millis(250);
/// A beat is recent for three beats and this long.
const BEAT_GRACE: Duration = Duration::from_secs(3);
/// A beat can take this long on a link whose round trip has just grown, and is not yet measured.
const ON_THE_LINK: Duration = Duration::from_millis(5500);

/// The parts of a status that are told at once when they change.
#[derive(Debug, PartialEq, Eq)]
struct Flags {
    link: Link,
    in_step: bool,
    index_complete: bool,
    storage_full: bool,
    problem: Option<Problem>,
    /// Whether a site's box is in use, and what is in its way.
    site: Option<(bool, Option<String>)>,
}

/// Where the current download began.
#[derive(Debug)]
struct Download {
    at: Now,
    present: u64,
    content_bytes: u64,
}

/// The parts of a space that its status is made from.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Parts<'a> {
    pub local: &'a Local,
    pub uploader: &'a Uploader,
    pub stream: &'a Stream,
    pub syncs: &'a Syncs,
}

impl Parts<'_> {
    /// When the last beat stops being recent, if it matched and nothing is pending or queued.
    fn in_step_until(self, core: &Core) -> Option<Now> {
        let (following, trees) = (self.stream.connected(core)?, self.local.trees());
        // A new type has trees from its first item on, and is followed only once its first frame is applied.
        let is_followed = |ty, trees| trees == 0 || following.types().contains_key(ty);
        let mut types = core.store.types(trees.space());
        let is_whole = following.covers(0)
            && following.is_verified()
            && !core.store.needs_scrub()
            && self.local.outbox().changes.is_empty()
            && types.all(|(ty, summary)| is_followed(ty, summary.trees) && trees.pending(core, ty) == 0);
        // A beat may have waited in a socket while the device slept. Only the usual time on the link does not count.
        let came_at = following.beat().filter(|_| is_whole)?.at;
        let due_at = following.current_at() + core.links.lag();
        let beat_at = if came_at > due_at + ON_THE_LINK { due_at } else { came_at };
        Some(beat_at + 3 * core.beat() + BEAT_GRACE)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Monitor {
    received: u64,
    /// The part of `received` that answered fetches of content.
    content_bytes: u64,
    /// What offers and large payloads have taken. The stream counts its own.
    uploaded_bytes: u64,
    /// Whether counts or the digest may have changed since the last event.
    has_moved: bool,
    is_storage_full: bool,
    /// Why the last commit failed, until one works.
    storage_failure: Option<String>,
    lag: Lag,
    told: Option<(Flags, Now)>,
    download: Option<Download>,
    /// What the last download came to, while nothing is pending.
    finished: Progress,
}

/// # Counting
impl Monitor {
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn supply(&self) -> Supply<'_> {
        Supply { fetched_bytes: self.content_bytes, withheld: self.lag.withheld() }
    }

    /// Whether the application was last told that the space is in step.
    pub fn has_told_in_step(&self) -> bool {
        self.told.as_ref().is_some_and(|(flags, _)| flags.in_step)
    }

    pub fn count_received(&mut self, bytes: usize) {
        self.received += bytes as u64;
    }

    /// Notes that some of what was received has answered a fetch of content.
    pub fn count_content(&mut self, bytes: usize) {
        self.content_bytes += bytes as u64;
    }

    pub fn count_payload_received(&mut self, bytes: usize) {
        self.count_received(bytes);
        self.count_content(bytes);
        self.has_moved = true;
    }

    pub fn count_sent(&mut self, bytes: u64) {
        self.uploaded_bytes += bytes;
    }

    /// Takes in what a message of the stream says of how much is to come.
    pub fn hear(&mut self, message: &ToDevice, bytes: usize) {
        self.lag.hear(message, bytes);
    }

    /// Takes in that the index has all that was saved before `at`.
    pub fn note_current(&mut self, at: Now) {
        self.lag.note_current(at);
    }

    pub fn note_moved(&mut self) {
        self.has_moved = true;
    }

    /// Takes in that syncing has stored something.
    pub fn note_stored(&mut self) {
        self.has_moved = true;
        self.is_storage_full = false;
        self.storage_failure = None;
    }

    pub fn note_failure(&mut self, error: &Error) {
        self.is_storage_full = matches!(error, Error::StorageFull);
        self.storage_failure = Some(error.to_string());
    }
}

/// # Telling
impl Monitor {
    pub fn status(&self, core: &Core, parts: Parts<'_>, now: Now) -> Result<Status> {
        let Parts { local, stream, .. } = parts;
        let trees = local.trees();
        let Flags { link, in_step, index_complete, storage_full, problem, .. } =
            self.flags(core, parts, parts.in_step_until(core).is_some_and(|until| now < until));
        let by_type = local.counts(core);
        Ok(Status {
            name: trees.name().map(str::to_owned),
            role: trees.members().role(&core.config.key.id()).filter(|_| !stream.is_shut_out()),
            deleted: trees.members().is_deleted(),
            digest: local.digest(core)?,
            in_step,
            index_complete,
            only_own_writes: trees.are_untouched(core) && !stream.has_cursors() && !local.must_reload(),
            selection: trees.selection().clone(),
            on_demand: trees.on_demand().clone(),
            forbidden: trees.forbidden(core),
            counts: total(&by_type),
            unsaved: local.outbox().unsaved.len() as u64,
            unsaved_bytes: local.outbox().unsaved_bytes(),
            refused: local.refused().changes.len() as u64,
            refused_after_restore: local.report().refused_after_restore,
            lost_objects: trees.lost_count(),
            digest_mismatches: stream.mismatches(),
            bytes_received: self.received,
            bytes_sent: stream.sent_bytes() + self.uploaded_bytes,
            link,
            storage_full,
            progress: self.progress(core, local, &by_type, now),
            problem,
            changes_behind: if in_step { 0 } else { self.lag.changes_behind(core, trees) },
            time_behind: self.lag.time(now),
            site: stream.site_status(core),
            by_type: local.counts_by_type(core).into_iter().collect(),
        })
    }

    /// Tells the application when the status has changed.
    pub fn report(&mut self, core: &mut Core, parts: Parts<'_>) {
        let now = core.clock.now;
        let in_step = parts.in_step_until(core).is_some_and(|until| !core.clock.due(until));
        if in_step {
            self.storage_failure = None;
        }
        self.lag.watch(core, parts, in_step, self.content_bytes);
        let flags = self.flags(core, parts, in_step);
        let is_due = match &self.told {
            Some((told, at)) if *told == flags => self.has_moved && core.clock.due(*at + PROGRESS_PAUSE),
            _ => true,
        };
        if !is_due {
            return;
        }
        let by_type = parts.local.counts(core);
        let counts = total(&by_type);
        if counts.pending == 0 {
            self.finished = self.progress(core, parts.local, &by_type, now);
            self.download = None;
        } else {
            self.finished = Progress::default();
            if self.download.is_none() && matches!(flags.link, Link::Connected(_)) {
                self.download = Some(Download { at: now, present: counts.present, content_bytes: self.content_bytes });
            }
        }
        self.told = Some((flags, now));
        self.has_moved = false;
        core.tell(Event::Progress { space: parts.local.id() });
    }

    fn flags(&self, core: &Core, parts: Parts<'_>, in_step: bool) -> Flags {
        let link = match parts.stream.serving_node(core) {
            Some(node) => Link::Connected(node),
            None if parts.stream.is_shut_out() => Link::Denied(parts.local.trees().why_denied()),
            None => Link::Connecting,
        };
        let storage_full = self.lacks_room(core, parts.local);
        let obstacle = if storage_full { Some(Problem::DiskFull) } else { self.obstacle(core, parts) };
        let problem = obstacle.or(core.store.has_lost_metadata().then_some(Problem::RecordsLost));
        let site = parts.stream.site_status(core).map(|site| (site.is_in_use, site.obstacle));
        Flags { link, in_step, index_complete: parts.local.is_index_complete(core), storage_full, problem, site }
    }

    fn progress(&self, core: &Core, local: &Local, by_type: &BTreeMap<TypeName, Counts>, now: Now) -> Progress {
        let (counts, stash) = (total(by_type), local.trees().downloads().stash());
        let Some(download) = &self.download else {
            return if counts.pending == 0 { self.finished } else { Progress::default() };
        };
        let objects_done = counts.present.saturating_sub(download.present);
        let bytes_done = self.content_bytes - download.content_bytes;
        // Payloads on their way have known sizes. Other objects are taken to be like those seen so far.
        let downloading: u64 = by_type.keys().map(|ty| stash.downloading(ty) as u64).sum();
        let known_left = core.fetcher.bytes_left().min(stash.payloads().map(|key| key.len).sum());
        let mean = (bytes_done + known_left) / (objects_done + downloading).max(1);
        let bytes_left = known_left.saturating_add(mean.saturating_mul(counts.pending.saturating_sub(downloading)));
        let seconds = now.saturating_sub(download.at).as_secs_f64() * bytes_left as f64 / bytes_done as f64;
        Progress { objects_done, bytes_done, bytes_left, time_left: Duration::try_from_secs_f64(seconds).ok() }
    }

    /// Whether anything waits for room on the disk.
    fn lacks_room(&self, core: &Core, local: &Local) -> bool {
        let is_pending = || core.store.types(local.id()).any(|(ty, _)| local.trees().pending(core, ty) > 0);
        core.room.level() == Level::Nothing
            || self.is_storage_full
            || matches!(core.check_disk(), Err(Error::StorageFull))
            || core.room.bulk_bytes() == 0 && is_pending()
            || core.fetcher.lacks_room() && local.trees().downloads().stash().payloads().next().is_some()
    }

    /// What is in the way, besides a full disk.
    fn obstacle(&self, core: &Core, Parts { local, uploader, stream, syncs }: Parts<'_>) -> Option<Problem> {
        let failure = core.check_disk().and(local.check_loaded()).err().map(|error| error.to_string());
        if let Some(why) = self.storage_failure.clone().or(failure) {
            return Some(Problem::Storage(why));
        }
        if core.pace == Pace::Paused {
            return Some(Problem::Paused);
        }
        let is_unsaved = |key: &_| local.outbox().with_payload(key).any(|seq| local.outbox().unsaved.contains(&seq));
        if let Some((object, why)) = core.files.failed_read(is_unsaved) {
            return Some(Problem::PayloadUnreadable(object, why));
        }
        let full_owner = || uploader.full_owner().map(|owner| Problem::OwnerFull(address_of(core, owner).into()));
        if stream.is_gated(core.clock.now) {
            return Some(Problem::Gated);
        } else if stream.is_site_cut_off(core) {
            return Some(Problem::SiteCutOff);
        }
        if uploader.is_told_to_wait(core.clock.now) && !local.outbox().unsaved.is_empty() {
            return Some(Problem::ClusterBusy);
        }
        if stream.connected(core).is_some() {
            if uploader.holds_payloads() || local.trees().downloads().holds_payloads() {
                return Some(Problem::Thrifty);
            }
            let held = (syncs.hold_the_feed() && self.lag.withheld().is_some()).then_some(Problem::HeldForSync);
            let full = uploader.lacks_room_for().map(Problem::ClusterFull);
            // Asking for it again brings a few bytes each time, which pass for progress.
            let lacked = stream.overdue_payload(core.clock.now).filter(|key| local.trees().pending(core, &key.ty) > 0);
            let slowness = match self.lag.slowness() {
                not_saved @ Some(Problem::NotSaved) => full_owner().or(not_saved),
                slowness => slowness,
            };
            return full.or(held).or(slowness).or(lacked.map(|_| Problem::NotArriving));
        }
        if core.links.is_up() {
            let route = stream.route();
            if route.is_told_closed {
                return Some(Problem::Closed);
            }
            let is_unserved = route.has_tried_all() && route.has_asked_in_vain;
            return is_unserved.then(|| full_owner().unwrap_or(Problem::NotServed));
        }
        let (node, why) = core.links.failure?;
        Some(Problem::NoLink(format!("no link to the node at {}: {why}", address_of(core, node))))
    }
}

fn address_of(core: &Core, node: NodeIndex) -> &str {
    core.config.map.node(node).map_or("", |node| &node.address)
}

fn total(by_type: &BTreeMap<TypeName, Counts>) -> Counts {
    let mut sum = Counts::default();
    for counts in by_type.values() {
        sum.add(*counts);
    }
    sum
}
