//! What the disk still has room for. As it fills, the device gives up first what is easiest to get again.
//!
//! Other programs can fill the disk too, so a file of noise holds a *reserve*. Half of it is given up for small writes
//! when the disk is full, and the rest only for a step that frees room. A long outbox has a reserve of its own.

mod backlog;
mod noise;
#[cfg(test)]
mod tests;

use std::{io, sync::Arc, time::Duration};

use instep_disk::{Disk, Room};
use instep_wire::{Backoff, Now};

pub(crate) use self::backlog::Claim;
use self::{backlog::BacklogReserve, noise::Noise};

const RESERVE_PATH: &str = "reserve";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// After the disk has refused a write, the reserve is made whole after one of these.
const PAUSES: Backoff = Backoff::new(LOOK_EVERY, Duration::from_secs(16));
const LOAN: Duration = Duration::from_secs(8);
/// With less free than this, a commit that stays in memory might never fit, and would hold up all later ones.
const TIGHT_BYTES: u64 = 256 << 20;
/// What is received can take this many times its length on the disk: it is compressed, and is in a commit too.
const GROWTH: u64 = 8;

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

#[derive(Debug)]
pub(crate) struct DiskRoom {
    disk: Arc<dyn Disk>,
    room: Room,
    level: Level,
    /// The next look is at this time, or once the store has committed this much.
    look_at: (Now, u64),
    reserve: Noise,
    /// How long that should be.
    whole_bytes: u64,
    backlog: BacklogReserve,
    /// Whether a write has been refused since the reserve was last made whole. A quota shows in no other way.
    is_refused: bool,
    /// See [`Core::drop_earlier_commits`](super::Core::drop_earlier_commits).
    is_flush_owed: bool,
    refill_at: Now,
    pause: Duration,
}

impl DiskRoom {
    pub fn new(disk: Arc<dyn Disk>, whole_bytes: u64) -> Self {
        let reserve = Noise::open(disk.clone(), RESERVE_PATH, whole_bytes);
        let backlog = BacklogReserve::new(Noise::open(disk.clone(), backlog::PATH, u64::MAX));
        let (level, look_at, is_refused, is_flush_owed, refill_at, pause) = Default::default();
        Self {
            disk,
            room: Room::UNKNOWN,
            level,
            look_at,
            reserve,
            whole_bytes,
            backlog,
            is_refused,
            is_flush_owed,
            refill_at,
            pause,
        }
    }

    /// The largest overlay for a disk, such that the commits between two flushes fit in its headroom.
    pub fn most_overlay_bytes(room: Room) -> usize {
        (room.headroom_bytes() / 16).max(256 << 10) as usize
    }

    pub fn level(&self) -> Level {
        self.level
    }

    pub fn is_tight(&self) -> bool {
        self.room.free_bytes < TIGHT_BYTES || self.reserve.bytes() < self.whole_bytes || self.backlog.has_met_quota()
    }

    /// How many bytes of bulk may be on their way.
    pub fn bulk_bytes(&self) -> u64 {
        if self.level == Level::Content { self.room.spare_bytes() / GROWTH } else { 0 }
    }

    /// Whether a step that takes so many bytes would fit, with the reserve.
    pub fn could_take(&self, bytes: u64) -> bool {
        self.room.free_bytes.saturating_add(self.reserve.bytes()) >= bytes
    }

    /// Whether the little that is free is the second half of the reserve. A step that was given it may have freed next
    /// to nothing, so local writes must leave it for the next.
    pub fn is_down_to_last_reserve(&self) -> bool {
        self.reserve.bytes() < self.whole_bytes / 2
            && self.disk.room().free_bytes.saturating_add(self.reserve.bytes()) < self.whole_bytes / 4 * 3
    }

    /// When to look again, if more room would change anything.
    pub fn next_look(&self) -> Option<Now> {
        (self.bulk_bytes() == 0).then_some(self.look_at.0)
    }

    /// [`DiskRoom::look`], if time has passed or much has been `committed`.
    pub fn keep_time(&mut self, now: Now, committed: u64) {
        if now >= self.look_at.0 || committed >= self.look_at.1 {
            self.look(now);
            self.look_at = (now + LOOK_EVERY, committed.saturating_add(1 + self.room.free_bytes / (4 * GROWTH)));
        }
    }

    pub fn look(&mut self, now: Now) {
        self.room = self.disk.room();
        let is_full =
            self.room.free_bytes.saturating_add(self.reserve.bytes()) < self.whole_bytes + self.whole_bytes / 4;
        if self.room.free_bytes < self.whole_bytes / 8 {
            self.reserve.shrink_to(self.whole_bytes / 2);
        } else if !is_full && now >= self.refill_at && (self.is_refused || self.reserve.bytes() < self.whole_bytes) {
            self.refill(now);
        }
        self.level = match () {
            () if is_full || self.is_refused => Level::Nothing,
            () if self.room.free_bytes < self.room.headroom_bytes() / 2 || self.backlog.is_on_loan(now) => Level::Heads,
            () => Level::Content,
        };
    }

    /// Takes in that the disk was too full for a write.
    pub fn note_refusal(&mut self, now: Now) {
        if now >= self.refill_at {
            let is_again = now < self.refill_at + 2 * PAUSES.longest;
            self.pause = if is_again { PAUSES.following(self.pause) } else { PAUSES.first };
            self.refill_at = now + self.pause;
        }
        self.is_refused = true;
        self.level = Level::Nothing;
        self.reserve.shrink_to(self.whole_bytes / 2);
    }

    /// Gives up all of the reserve, for a step that frees more.
    pub fn give_up_reserve(&mut self) {
        self.reserve.give_up();
    }

    /// [`DiskRoom::give_up_reserve`] if a write has been refused lately, for long enough that a flush can use the room.
    pub fn lend_reserve(&mut self, now: Now) {
        if !self.pause.is_zero() && now < self.refill_at + 2 * PAUSES.longest {
            self.give_up_reserve();
            self.refill_at = self.refill_at.max(now + LOAN);
        }
    }

    fn refill(&mut self, now: Now) {
        match self.reserve.grow_to(self.whole_bytes) {
            Ok(()) => self.is_refused = false,
            Err(error) if error.kind() == io::ErrorKind::StorageFull => self.note_refusal(now),
            Err(_) => (self.is_refused, self.refill_at) = (false, now + PAUSES.longest),
        }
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

    /// Starts a flush that is owed, once there is room. Nothing may be uncommitted.
    fn pay_owed_flush(&mut self) {
        if self.room.is_flush_owed && self.room.level() > Level::Nothing {
            self.store.flush_next();
            self.room.is_flush_owed = self.seal().is_err();
        }
    }

    /// Whether the disk can take nothing that is received. Turning to another node would only have it sent again.
    pub fn is_blocked(&self) -> bool {
        self.room.level() == Level::Nothing || self.check_disk().is_err()
    }
}
