//! Knowing how full the disk is, and holding back some room against other programs that fill it.

use std::{sync::Arc, time::Duration};

use instep_disk::{Disk, Job, Room, Ticket};
use instep_payload::Files;
use instep_store::Offset;
use instep_wire::Now;

use crate::log::{Fullness, Log};

/// The pause between looks while the log grows or the disk is full, and otherwise.
const BUSY_PAUSE: Duration = Duration::from_millis(200);
const IDLE_PAUSE: Duration = Duration::from_secs(2);
/// A disk with more free room than this needs no reserve yet.
const AMPLE_BYTES: u64 = 8 << 30;
/// One part in so many of the reserve is for what a peer had logged when the disk filled. Until that is acknowledged, the
/// peer can carry out no deletion.
const OVERDRAFT_SHARE: u64 = 2;
/// The rest of a longer one is for packing.
const MOST_OVERDRAFT_BYTES: u64 = 3 << 20;

#[derive(Clone, Copy)]
struct Look {
    room: Room,
    payload_room: Option<Room>,
    /// How much of the log was on the disk by then.
    synced: Offset,
    at: Now,
    /// The size of the reserve, if it has just been given up.
    released_bytes: u64,
}

pub(crate) struct RoomWatch {
    disk: Arc<dyn Disk>,
    payload_disk: Option<Arc<dyn Disk>>,
    files: Files,
    last: Look,
    job: Option<Ticket<Look>>,
    /// What the reserve has freed. It does not count as room, or ordinary changes would use it up.
    released_bytes: u64,
    /// A write has failed although the disk showed room. A new reserve would take what is left of that quota.
    has_met_quota: bool,
}

impl RoomWatch {
    pub fn new(disk: Arc<dyn Disk>, payload_disk: Option<Arc<dyn Disk>>, files: Files, log: &Log, now: Now) -> Self {
        let payload_room = payload_disk.as_ref().map(|disk| disk.room());
        let last = Look { room: disk.room(), payload_room, synced: log.synced(), at: now, released_bytes: 0 };
        Self { disk, payload_disk, files, last, job: None, released_bytes: 0, has_met_quota: false }
    }

    /// That of a second disk for large payloads.
    pub fn payload_room(&self) -> Option<Room> {
        self.last.payload_room
    }

    /// Tells the log how full the disk is, and gives the next job that looks, if that is due.
    pub fn advance(&mut self, log: &mut Log, is_disk_failing: bool, now: Now) -> Option<Job> {
        if let Some(look) = self.job.as_ref().and_then(Ticket::take) {
            self.job = None;
            self.last = look;
            self.released_bytes += look.released_bytes;
            log.shares.weigh(look.room);
        }
        let Look { room, synced, at, .. } = self.last;
        let free_bytes = room.free_bytes.saturating_sub(log.end() - synced);
        let left = Room { free_bytes: free_bytes.saturating_sub(self.released_bytes), ..room };
        log.fullness = Fullness::of(left);
        log.shares.judge(left);
        log.overdraft_bytes = (self.released_bytes / OVERDRAFT_SHARE)
            .min(MOST_OVERDRAFT_BYTES)
            .saturating_sub(self.released_bytes.saturating_sub(free_bytes));
        let is_roomy = log.fullness == Fullness::Roomy;
        if is_roomy {
            self.released_bytes = 0;
        }
        if !is_disk_failing && log.end() == log.synced() && log.all_visible_to() == log.end() {
            log.freeing.is_asked_for = false;
        }
        self.has_met_quota = is_roomy && (self.has_met_quota || is_disk_failing);
        let pause = if is_roomy && log.end() == synced { IDLE_PAUSE } else { BUSY_PAUSE };
        if self.job.is_some() || now < at + if log.freeing.lacks_room { BUSY_PAUSE } else { pause } {
            return None;
        }
        let (disk, files, synced, has_met_quota) =
            (self.disk.clone(), self.files.clone(), log.synced(), self.has_met_quota);
        let (batch_bytes, pack_bytes) = (log.longest_batch_bytes, log.store.longest_pack_bytes(room));
        let payload_disk = self.payload_disk.clone();
        let is_freeing_stuck = std::mem::take(&mut log.freeing.lacks_room);
        let (job, ticket) = Job::new("look at the room", move || {
            let (room, mut released_bytes) = (disk.room(), 0);
            // Some file systems fail writes while they still show a little room.
            let needs_reserve =
                if is_disk_failing { room.spare_bytes() == 0 } else { Fullness::of(room) == Fullness::Brimful };
            if needs_reserve || is_freeing_stuck {
                released_bytes = files.give_up_reserve();
                if is_freeing_stuck {
                    released_bytes += files.give_up_packing_reserve();
                }
            } else if room.free_bytes < AMPLE_BYTES && !has_met_quota {
                files.keep_reserve();
                // A log is packed in whole batches, and that takes twice their length.
                files.extend_packing_reserve(pack_bytes, 2 * batch_bytes);
            }
            Look {
                room: disk.room(),
                payload_room: payload_disk.map(|disk| disk.room()),
                synced,
                at: now,
                released_bytes,
            }
        });
        self.job = Some(ticket);
        Some(job)
    }
}
