//! The device's budget of disk space. As the disk fills, the device gives up first what is easiest to get again.
//!
//! Other programs can fill the disk too, so the device holds a [`Reserve`], and puts back what it has drawn before it uses
//! free space for anything else. The [`Purpose`] of a write decides how much of the reserve it may draw.

mod backlog;
mod reserve;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, io::ErrorKind, time::Duration};

use instep_disk::{Disk, Room};
use instep_model::SpaceId;
use instep_wire::{Backoff, Now};

use self::backlog::Backlog;
pub(crate) use self::{backlog::Claim, reserve::Reserve};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// After the disk has refused a write, receiving goes on after one of these.
const PAUSES: Backoff = Backoff::new(LOOK_EVERY, Duration::from_secs(16));
/// With less free than this, a commit that stays in memory might never fit, and would hold up all later ones.
const TIGHT_BYTES: u64 = 256 << 20;
/// What is received can take this many times its length on the disk: it is compressed, and is in a commit too.
const GROWTH: u64 = 8;
/// The reserve grows by this much at one look.
const STEP_BYTES: u64 = 1 << 20;
/// On a full disk, a flush is worth its own room once it frees this much of the commit log,
const FREED_COMMIT_BYTES: u64 = 1 << 20;
/// and on a tight one, this much of the outbox's files.
const FREED_OUTBOX_BYTES: u64 = 256 << 10;

/// What is taken from the cluster.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    /// Nothing: the room that is left is for local writes.
    Nothing,
    Heads,
    /// Live changes, and as much bulk as leaves the disk its headroom.
    #[default]
    Content,
}

/// What a commit is for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// It draws only to let a backlog leave or a refusal count, or when it brings nothing in.
    #[default]
    Syncing,
    /// A call of the application. Together those draw up to half of the ordinary reserve.
    Call,
    /// It lets files be removed, and draws as much as a flush may.
    Clearing,
    /// A call that gives up one object or change. Thousands may free nothing, so they leave room for the next kind.
    Releasing,
    /// A call that frees whole files, which may draw all.
    Freeing,
}

#[derive(Debug)]
pub(crate) struct DiskRoom {
    reserve: Reserve,
    /// The size of the reserve without a backlog.
    ordinary_bytes: u64,
    overlay_bytes: u64,
    backlog: Backlog,
    needing_members: BTreeSet<SpaceId>,
    room: Room,
    level: Level,
    /// The next look is at this time, or once the store has committed this much.
    look_at: (Now, u64),
    /// Whether the reserve is short, and the disk had no room for more of it at the last look.
    is_squeezed: bool,
    /// What calls have drawn since the reserve was last whole.
    drawn_by_calls: u64,
    /// A quota shows only when a write fails.
    has_met_quota: bool,
    refused_until: Now,
    /// See [`DiskRoom::take_stuck`].
    is_stuck: bool,
    pause: Duration,
    /// See [`Core::drop_earlier_commits`](super::Core::drop_earlier_commits).
    is_flush_owed: bool,
    /// The last commit that frees room. See [`DiskRoom::note_committed`].
    freeing_commit: u64,
}

impl DiskRoom {
    /// So much held content can be stored again on a full disk. It is written to its file and to both copies of the commit,
    /// within half of the reserve.
    pub const COPIED_IN_RESERVE_BYTES: u64 = 128 << 10;

    pub fn new(reserve: Reserve, ordinary_bytes: u64, overlay_bytes: usize) -> Self {
        if ordinary_bytes > 0 {
            reserve.absorb(crate::upgrade::BACKLOG_RESERVE_PATH);
            reserve.split();
        }
        let room = Self {
            reserve,
            ordinary_bytes,
            overlay_bytes: overlay_bytes as u64,
            backlog: Backlog::default(),
            needing_members: BTreeSet::new(),
            room: Room::UNKNOWN,
            level: Level::default(),
            look_at: Default::default(),
            is_squeezed: false,
            drawn_by_calls: 0,
            has_met_quota: false,
            refused_until: Now::ZERO,
            is_stuck: false,
            pause: Duration::ZERO,
            is_flush_owed: false,
            freeing_commit: 0,
        };
        room.reserve.set_floor(room.floor(Purpose::Clearing));
        room
    }

    /// The largest overlay for a disk, such that the commits between two flushes fit in its headroom.
    pub fn most_overlay_bytes(room: Room) -> usize {
        (room.headroom_bytes() / 16).max(256 << 10) as usize
    }

    pub fn level(&self) -> Level {
        self.level
    }

    /// Whether next to nothing is left but the reserve.
    pub fn is_full(&self) -> bool {
        self.is_squeezed || self.room.free_bytes < self.ordinary_bytes / 4
    }

    /// Whether commits of this length, which are kept twice, take much of the room that is left.
    pub fn is_crowded_by(&self, commit_bytes: u64) -> bool {
        commit_bytes >= (self.room.free_bytes / 4).max(FREED_COMMIT_BYTES / 2)
    }

    pub fn is_tight(&self) -> bool {
        self.room.free_bytes < TIGHT_BYTES || self.has_met_quota
    }

    /// How many bytes may stay of copies that the device can do without, which now take so many.
    pub fn allowance_for_extras(&self, taken_bytes: u64) -> u64 {
        if self.has_met_quota || self.level < Level::Content {
            return 0;
        }
        let free_without = self.room.free_bytes.saturating_add(taken_bytes);
        (free_without / 5).min(free_without.saturating_sub(TIGHT_BYTES.max(self.room.headroom_bytes())))
    }

    /// How many bytes of bulk may be on their way.
    pub fn bulk_bytes(&self) -> u64 {
        if self.level == Level::Content { self.room.spare_bytes() / GROWTH } else { 0 }
    }

    /// Takes in what a space's outbox has queued. If it `is_draining`, some of that needs only room to leave.
    pub fn note_outbox(&mut self, space: SpaceId, claim: Claim, is_draining: bool) {
        let (was_long, was_leaving) = (self.backlog.is_long(), self.backlog.is_leaving());
        self.backlog.note(space, claim, is_draining);
        // Removals are too small to bring on the flush that gives the last of a backlog's room back.
        self.is_flush_owed |= was_long && !self.backlog.is_long() && self.is_tight();
        if was_long != self.backlog.is_long() || was_leaving != self.backlog.is_leaving() {
            self.look_at.0 = Now::ZERO;
        }
    }

    /// Takes in whether a space needs its membership to tell the application that its writes are refused. Even a full disk
    /// then takes heads, of which those come first.
    pub fn note_need_of_members(&mut self, space: SpaceId, needs: bool) {
        let is_news = if needs { self.needing_members.insert(space) } else { self.needing_members.remove(&space) };
        if is_news {
            self.look_at.0 = Now::ZERO;
        }
    }

    /// The length of the records in all outboxes.
    pub fn backlog_bytes(&self) -> u64 {
        self.backlog.total.record_bytes
    }

    /// Counts a record that leaves for the index, and says whether it is bulk.
    pub fn note_drained(&mut self, bytes: u64) -> bool {
        self.backlog.note_drained(bytes)
    }

    /// Whether an outbox with this `claim` has to stop growing, since the room that it needs to leave cannot be held.
    pub fn is_overdrawn(&self, claim: Claim) -> bool {
        self.is_squeezed && self.backlog.is_due_to(claim)
    }

    /// When to look again, if more room would change anything.
    pub fn next_look(&self) -> Option<Now> {
        (self.bulk_bytes() == 0 || self.reserve.bytes() < self.wanted_bytes()).then_some(self.look_at.0)
    }

    /// [`DiskRoom::look`], if time has passed, much has been `committed`, or the reserve is owed what comes free.
    pub fn keep_time(&mut self, now: Now, committed: u64) {
        if now >= self.look_at.0 || committed >= self.look_at.1 || self.reserve.owed_bytes() > 0 {
            let before = self.reserve.bytes();
            self.look(now);
            let next = if self.reserve.bytes() == before + STEP_BYTES { now } else { now + LOOK_EVERY };
            self.look_at = (next, committed.saturating_add(1 + self.room.free_bytes / (4 * GROWTH)));
        }
    }

    pub fn look(&mut self, now: Now) {
        self.room = self.reserve.room();
        self.fit_reserve();
        let is_full = self.is_full();
        self.level = match () {
            () if now < self.refused_until => Level::Nothing,
            () if is_full && (self.backlog.is_leaving() || !self.needing_members.is_empty()) => Level::Heads,
            () if is_full => Level::Nothing,
            () if self.room.free_bytes < self.room.headroom_bytes() / 2 => Level::Heads,
            () => Level::Content,
        };
    }

    fn wanted_bytes(&self) -> u64 {
        if self.ordinary_bytes == 0 { 0 } else { self.ordinary_bytes + self.backlog.wanted_bytes(self.overlay_bytes) }
    }

    /// Brings the reserve a step nearer to the size that is wanted.
    fn fit_reserve(&mut self) {
        let (kept, wanted) = (self.reserve.bytes(), self.wanted_bytes());
        self.is_squeezed = false;
        if wanted > 0 && (kept > 2 * wanted || self.reserve.owed_bytes() > 0 || !self.backlog.is_long()) {
            // A backlog that is leaving keeps what it has, since its files go later than its claims.
            let is_needed = self.backlog.is_long() && kept <= 2 * wanted;
            self.reserve.limit_to(if is_needed { wanted.max(kept) } else { wanted });
        }
        if kept >= wanted {
            self.drawn_by_calls = 0;
            return;
        }
        // It takes the very last of a disk only if that was its own.
        let free_bytes = self.room.free_bytes;
        let may_take =
            free_bytes.saturating_sub(self.ordinary_bytes / 4).max(self.reserve.owed_bytes().min(free_bytes));
        let step = (wanted - kept).min(STEP_BYTES);
        let grown = if may_take > 0 { self.reserve.grow_to(kept + step.min(may_take)) } else { Ok(()) };
        let was_refused = grown.is_err_and(|error| error.kind() == ErrorKind::StorageFull);
        self.has_met_quota |= was_refused && free_bytes >= TIGHT_BYTES;
        self.is_squeezed = was_refused || may_take < wanted - kept || self.has_met_quota && step < wanted - kept;
        self.room = self.reserve.room();
    }

    /// Takes in that the disk was too full for a write.
    pub fn note_refusal(&mut self, now: Now) {
        if now >= self.refused_until {
            let is_again = !self.pause.is_zero() && now < self.refused_until + 2 * PAUSES.longest;
            self.pause = if is_again { PAUSES.following(self.pause) } else { PAUSES.first };
            self.refused_until = now + self.pause;
            self.is_stuck = self.backlog.is_leaving();
        }
        self.has_met_quota |= self.reserve.room().free_bytes >= TIGHT_BYTES;
        self.level = Level::Nothing;
    }

    /// Whether a backlog has run out of reserve on its way out, since the last call.
    pub fn take_stuck(&mut self) -> bool {
        std::mem::take(&mut self.is_stuck)
    }

    /// How much of the reserve a write has to leave. The store's jobs count as [`Purpose::Clearing`].
    fn floor(&self, purpose: Purpose) -> u64 {
        let half = self.ordinary_bytes / 2;
        match purpose {
            Purpose::Syncing if self.backlog.is_leaving() => half,
            Purpose::Syncing if !self.needing_members.is_empty() => half - self.ordinary_bytes / 8,
            Purpose::Syncing if self.level > Level::Nothing => u64::MAX,
            Purpose::Syncing | Purpose::Call => {
                half.max(self.reserve.bytes().saturating_sub(half.saturating_sub(self.drawn_by_calls)))
            }
            Purpose::Clearing => self.ordinary_bytes / 8,
            Purpose::Releasing => self.ordinary_bytes / 16,
            Purpose::Freeing => 0,
        }
    }

    /// Lets the fsync of a commit draw as much as the commit could. What that has drawn is put back at once, and after any
    /// failure the fsync writes it again, which takes room on a disk that copies on write.
    pub fn note_committed(&mut self, purpose: Purpose, commit: u64) {
        if purpose > Purpose::Clearing {
            self.freeing_commit = commit;
            self.reserve.lower_log_floor(self.floor(purpose));
        }
    }

    pub fn note_durable(&self, commit: u64) {
        if commit >= self.freeing_commit {
            self.reserve.raise_log_floor();
        }
    }

    /// Lets a `commit` draw as much as its `purpose` allows.
    pub fn spend<T>(&mut self, purpose: Purpose, commit: impl FnOnce() -> instep_store::Result<T>) -> crate::Result<T> {
        let before = self.reserve.bytes();
        self.reserve.set_floor(self.floor(purpose));
        // What is kept for an earlier commit's fsync is not for this one.
        let log_floor = self.reserve.raise_log_floor();
        let outcome = commit();
        self.reserve.lower_log_floor(log_floor);
        self.reserve.set_floor(self.floor(Purpose::Clearing));
        let drawn = before.saturating_sub(self.reserve.bytes());
        if outcome.is_err() && drawn > 0 {
            self.reserve.grow_to(before).ok();
        } else if purpose == Purpose::Call {
            self.drawn_by_calls += drawn;
        }
        Ok(outcome?)
    }
}

impl super::Core {
    /// Has the next commit start a flush, which drops all before it. Damage to a commit that has taken writes back can
    /// then no longer bring them out again. On a full disk, trying would take the room of new writes, so there it is owed.
    pub fn drop_earlier_commits(&mut self) {
        self.room.is_flush_owed = self.room.level() == Level::Nothing;
        if !self.room.is_flush_owed {
            self.store.flush_next();
        }
    }

    /// Starts a flush that is owed, or that frees room which is needed. Nothing may be uncommitted.
    pub fn flush_for_room(&mut self) {
        let room = &self.room;
        let is_owed = room.is_flush_owed && room.level > Level::Nothing;
        if (is_owed || self.would_flush_free_room()) && self.store.can_flush() {
            self.store.flush_next();
            self.txn.set_purpose(Purpose::Clearing);
            self.txn.write_at_once();
            if self.seal().is_ok() {
                self.room.is_flush_owed = false;
            }
        }
    }

    fn would_flush_free_room(&self) -> bool {
        let (room, store) = (&self.room, &self.store);
        room.is_tight() && store.dead_outbox_bytes() >= FREED_OUTBOX_BYTES
            || room.is_squeezed && room.backlog.is_long() && store.unflushed_bytes() >= FREED_COMMIT_BYTES
    }

    /// Whether a flush has to give room back before more of the reserve is drawn.
    pub fn awaits_flush(&self) -> bool {
        self.room.is_squeezed && (self.store.is_flushing() || self.store.can_flush() && self.would_flush_free_room())
    }

    /// Whether the disk can take nothing that is received. Turning to another node would only have it sent again.
    pub fn is_blocked(&self) -> bool {
        self.room.level() == Level::Nothing || self.check_disk().is_err()
    }
}
