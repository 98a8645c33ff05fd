//! How far behind a space is, and why it is not getting in step.

use std::{collections::BTreeMap, fmt, time::Duration};

use instep_model::TypeName;
use instep_wire::{Now, ToDevice, Withheld};

use crate::{
    Error,
    core::{Core, Level},
    links::THIN_BYTES_PER_S,
    outbox::Seq,
    space::Space,
};

/// A connected space is judged by what it has done in this long.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Why a space is not getting in step.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Problem {
    /// No node can be reached, for this reason. The driver may know a better one.
    NoLink(String),
    /// Nodes answer, but none serves the space.
    NotServed,
    /// The space admits no device until an operator opens it.
    Closed,
    /// The device's store fails, for this reason.
    Storage(String),
    /// The device's disk is too full for what it lacks.
    DiskFull,
    /// The link is full.
    SlowLink {
        /// Whether that is the way to the cluster.
        is_upward: bool,
        /// Its measured rate.
        kbit_per_s: u64,
        /// Its measured round trip.
        round_trip: Duration,
        /// Whether less is left than before.
        is_gaining: bool,
    },
    /// Changes have arrived faster than the device stores them.
    SlowDevice,
    /// The oldest unsaved change has not been saved for a while.
    NotSaved,
    /// No owner has room for an unsaved payload, or the large payloads of a batch, of so many bytes.
    ClusterFull(u64),
    /// Something is missing, and none of it has come for a while.
    NotArriving,
    /// The space gets content faster than the link takes it, so some new changes are kept back until a `sync` has ended.
    HeldForSync,
    /// Damage has taken some of the device's own records in both their copies. It stays until a repair has reported it.
    RecordsLost,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoLink(why) => f.write_str(why),
            Self::NotServed => {
                f.write_str("nodes answer, but none can serve the space: it needs two of its owners ready")
            }
            Self::Closed => f.write_str(
                "the space is closed since its nodes were restored or lost data: an operator has to check its members \
                 and run `instep cluster open`",
            ),
            Self::Storage(why) => write!(f, "the device's store fails: {why}"),
            Self::DiskFull => f.write_str("the disk is full, so fetching has paused: select less, or free some room"),
            Self::SlowLink { is_upward, kbit_per_s, round_trip, is_gaining } => {
                let way = if *is_upward { "up" } else { "down" };
                let verdict = if *is_gaining { "slow" } else { "too slow to keep up" };
                write!(
                    f,
                    "the link is {verdict}: {kbit_per_s} kbit/s {way}, with a round trip of {} ms",
                    round_trip.as_millis()
                )
            }
            Self::SlowDevice => f.write_str("changes come faster than this device can store them"),
            Self::NotSaved => f.write_str("the cluster is not saving this device's changes, which are offered again"),
            Self::ClusterFull(bytes) => {
                write!(f, "the nodes' disks have no room for a payload or batch of {bytes} bytes, which is offered again")
            }
            Self::RecordsLost => f.write_str(
                "damage to this device's disk may have taken unsaved writes; `instep verify --repair` clears this notice",
            ),
            Self::HeldForSync => f.write_str(
                "the link is slower than the space, so some new changes are kept back until a waiting sync has ended",
            ),
            Self::NotArriving => {
                f.write_str("the node is not sending what this device lacks, which is asked for again")
            }
        }
    }
}

/// A space's state at one moment, to tell progress by.
#[derive(Debug, Clone, Copy)]
struct Look {
    at: Now,
    behind: u64,
    unsaved: usize,
    oldest_unsaved: Option<Seq>,
    useful_bytes: u64,
    was_current: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Lag {
    /// For each type whose feed is not at its end, how many changes the node has said are to come.
    to_come: BTreeMap<TypeName, u64>,
    /// What the node has said that it keeps back, because a `sync` has paused the feed.
    pub withheld: Option<Withheld>,
    /// How many changes a late relay has said that it lacks itself.
    lacked: u64,
    /// The types' numbers of trees, as of the start of the stream.
    listed: Vec<(TypeName, u64)>,
    /// Bytes of frames with content or heads.
    useful_bytes: u64,
    /// The last moment as of which the index had all that was saved.
    pub current_at: Option<Now>,
    look: Option<Look>,
    slowness: Option<Problem>,
    /// Why the last commit failed, until one works.
    pub storage_failure: Option<String>,
}

impl Lag {
    pub fn hear(&mut self, message: &ToDevice, bytes: usize) {
        match message {
            ToDevice::Withheld { what, .. } => return self.withheld = Some(what.clone()),
            ToDevice::Lacked { changes, .. } => return self.lacked = *changes,
            ToDevice::Started { .. } | ToDevice::Beat { .. } => (self.withheld, self.lacked) = (None, 0),
            ToDevice::Feed { is_passing: false, .. } => self.withheld = None,
            _ => {}
        }
        match message {
            ToDevice::Started { types, .. } => (self.listed, self.to_come) = (types.clone(), BTreeMap::new()),
            ToDevice::Feed { ty, behind: 0, .. } => drop(self.to_come.remove(ty)),
            ToDevice::Feed { ty, behind, .. } => drop(self.to_come.insert(ty.clone(), *behind)),
            _ => {}
        }
        self.useful_bytes += if matches!(message, ToDevice::Beat { .. }) { 0 } else { bytes as u64 };
    }

    /// How long ago the index last had all that was saved, if it has since the device was opened.
    pub fn time(&self, now: Now) -> Option<Duration> {
        self.current_at.map(|at| now.saturating_sub(at))
    }
}

impl Space {
    /// How many changes are known to be missing here, counting one for each pending object.
    pub fn changes_behind(&self, core: &Core) -> u64 {
        let lag = &self.meter.lag;
        let mut missing = lag.to_come.clone();
        let unlisted =
            lag.listed.iter().map(|(ty, trees)| (ty, trees.saturating_sub(core.store.summary(self.id, ty).trees)));
        let pending = core.store.types(self.id).map(|(ty, _)| (ty, self.pending(core, ty)));
        let mut absent = BTreeMap::<_, u64>::new();
        for (ty, count) in unlisted.chain(pending).filter(|(ty, count)| *count > 0 && !ty.is_members()) {
            *absent.entry(ty).or_default() += count;
        }
        // The feed brings some of the same.
        for (ty, count) in absent {
            missing.entry(ty.clone()).and_modify(|to_come| *to_come = count.max(*to_come)).or_insert(count);
        }
        let withheld = lag.withheld.as_ref().map_or(0, |it| it.changes);
        missing.into_values().chain([withheld, lag.lacked]).fold(0, u64::saturating_add)
    }

    /// Judges the progress since the last look, if it is time for another.
    pub fn watch_lag(&mut self, core: &mut Core, in_step: bool) {
        let (now, session) = (core.clock.now, self.session.as_ref().filter(|session| session.started));
        let lag = &mut self.meter.lag;
        let current = session.filter(|session| in_step || session.covers(0));
        lag.current_at = lag.current_at.max(current.map(|session| session.current_at));
        if in_step {
            (lag.listed, lag.storage_failure) = (Vec::new(), None);
        }
        let Some(session) = session.filter(|_| !in_step) else { return (lag.look, lag.slowness) = (None, None) };
        let span = LOOK_EVERY + 2 * core.links.round_trip() + core.config.beat;
        if lag.look.is_some_and(|look| !core.clock.due(look.at + span)) {
            return;
        }
        let look = Look {
            at: now,
            unsaved: self.outbox.unsaved.len(),
            oldest_unsaved: self.outbox.unsaved.first().copied(),
            useful_bytes: lag.useful_bytes + self.meter.content_bytes,
            was_current: lag.time(now).is_some_and(|time| time < span),
            behind: self.changes_behind(core),
        };
        let is_backlogged = session.inbox.bytes > crate::drive::INBOX_BYTES as usize / 2;
        let before = self.meter.lag.look.replace(look);
        self.meter.lag.slowness = before.and_then(|before| judge(core, before, look, is_backlogged));
        core.clock.wake(now + span);
    }

    /// Whether anything waits for room on the disk.
    pub fn lacks_room(&self, core: &Core) -> bool {
        let is_pending = || core.store.types(self.id).any(|(ty, _)| self.pending(core, ty) > 0);
        core.room.level() == Level::Nothing
            || self.meter.storage_full
            || matches!(core.check_disk(), Err(Error::StorageFull))
            || core.room.bulk_bytes() == 0 && is_pending()
            || core.fetcher.lacks_room() && self.stash.payloads().next().is_some()
    }

    pub fn problem(&self, core: &Core) -> Option<Problem> {
        self.obstacle(core).or(core.store.has_lost_metadata().then_some(Problem::RecordsLost))
    }

    fn obstacle(&self, core: &Core) -> Option<Problem> {
        if self.lacks_room(core) {
            return Some(Problem::DiskFull);
        }
        let failure = core.check_disk().and(self.check_loaded()).err().map(|error| error.to_string());
        if let Some(why) = self.meter.lag.storage_failure.clone().or(failure) {
            return Some(Problem::Storage(why));
        }
        let address = |node| core.config.map.node(node).map(|node| node.address.clone());
        if self.session.as_ref().is_some_and(|session| session.started && core.links.open.contains_key(&session.conn)) {
            let held =
                (self.syncs.hold_the_feed() && self.meter.lag.withheld.is_some()).then_some(Problem::HeldForSync);
            let full = self.offers.lacks_room_for().map(Problem::ClusterFull);
            // Asking for it again brings a few bytes each time, which pass for progress.
            let lacked = self.lacked.overdue(core.clock.now).filter(|key| self.pending(core, &key.ty) > 0);
            let slowness = self.meter.lag.slowness.clone().or(lacked.map(|_| Problem::NotArriving));
            return full.or(held).or(slowness);
        }
        if core.links.is_up() {
            if self.route.is_told_closed {
                return Some(Problem::Closed);
            }
            let is_not_served = self.route.has_tried_all() && self.route.has_asked_in_vain;
            return is_not_served.then_some(Problem::NotServed);
        }
        let (node, why) = core.links.failure?;
        Some(Problem::NoLink(format!("no link to the node at {}: {why}", address(node).unwrap_or_default())))
    }
}

fn judge(core: &Core, before: Look, now: Look, is_backlogged: bool) -> Option<Problem> {
    let slow_link = |is_upward, bytes_per_s: f64, is_gaining: bool| {
        let (kbit_per_s, round_trip) = ((bytes_per_s / 125.0).round() as u64, core.links.round_trip());
        let slow = Problem::SlowLink { is_upward, kbit_per_s, round_trip, is_gaining };
        (bytes_per_s < THIN_BYTES_PER_S || !is_gaining).then_some(slow)
    };
    let [up, down] = core.links.rates_if_full();
    if before.unsaved > 0 && now.unsaved > 0 {
        match up {
            Some(rate) => return slow_link(true, rate, now.unsaved <= before.unsaved),
            None if now.oldest_unsaved == before.oldest_unsaved => return Some(Problem::NotSaved),
            None => {}
        }
    }
    if now.was_current && (now.behind == 0 || before.behind == 0) {
        return None;
    }
    // What is known to be missing also grows while the device finds out about it.
    let is_gaining = now.behind <= before.behind || now.was_current || !before.was_current && before.behind == 0;
    match down {
        _ if is_backlogged => (!is_gaining).then_some(Problem::SlowDevice),
        Some(rate) => slow_link(false, rate, is_gaining),
        None => (now.useful_bytes == before.useful_bytes).then_some(Problem::NotArriving),
    }
}
