//! The parts of long batches, from the first that arrives until the verdict.
//!
//! They outlast a connection, so a link that is often cut still gets a batch through. They are in memory only, and a
//! device sends again what a node has forgotten.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use instep_model::{ChangeId, DeviceId, SpaceId};
use instep_wire::{BatchName, Now, Offered, Record, Verdict, limits};

use super::weight;
use crate::incoming::Part;

/// The memory for all batches. Each has its room set aside from its first part on, so none can crowd out one that has begun.
const ROOM_BYTES: usize = 512 << 20;
/// Senders that are not known to be members get no room beyond this.
const STRANGERS_ROOM_BYTES: usize = 128 << 20;
/// The least room that a batch takes, which bounds their number.
const LEAST_ROOM_BYTES: usize = 16 << 10;
/// How long a batch is kept after its last part, and how long if its room is wanted.
const KEPT: Duration = Duration::from_secs(600);
const KEPT_IN_A_CROWD: Duration = Duration::from_secs(30);

/// What a part has brought its batch to.
pub(super) enum Gathered {
    /// So many changes are here, and more are to come.
    Some(u32),
    All(Arc<Offered>),
    /// It has been saved.
    Saved,
    /// It is not what its name says, or not signed.
    Invalid,
    NoRoom,
}

enum Stage {
    Arriving {
        records: Vec<Record>,
        bytes: usize,
    },
    Whole(Arc<Offered>),
    /// Kept in case the verdict is lost with its connection.
    Saved,
}

struct Entry {
    stage: Stage,
    room: usize,
    heard: Now,
}

#[derive(Default)]
pub(super) struct Gathering {
    batches: BTreeMap<(SpaceId, BatchName, DeviceId), Entry>,
    room_taken: usize,
}

impl Gathering {
    pub fn add(&mut self, sender: DeviceId, is_member: bool, part: Part, now: Now) -> Gathered {
        let Part { space, batch: name, after, records: new, is_signed } = part;
        let (key, changes, size) = ((space, name, sender), name.changes as usize, name.bytes as usize);
        if !is_signed || changes > limits::BATCH_CHANGES || size > limits::BATCH_BYTES {
            return Gathered::Invalid;
        }
        if !self.batches.contains_key(&key) {
            if after > 0 || new.is_empty() {
                return Gathered::Some(0);
            }
            let room = weight(size, changes).max(LEAST_ROOM_BYTES);
            let most = if is_member { ROOM_BYTES } else { STRANGERS_ROOM_BYTES };
            if self.room_taken + room > most {
                self.forget(|entry| now >= entry.heard + KEPT_IN_A_CROWD || matches!(entry.stage, Stage::Saved));
            }
            if self.room_taken + room > most {
                return Gathered::NoRoom;
            }
            self.room_taken += room;
            self.batches
                .insert(key, Entry { stage: Stage::Arriving { records: Vec::new(), bytes: 0 }, room, heard: now });
        }
        let Some(entry) = self.batches.get_mut(&key) else { return Gathered::NoRoom };
        entry.heard = now;
        let (records, bytes) = match &mut entry.stage {
            Stage::Arriving { records, bytes } => (records, bytes),
            Stage::Whole(batch) => return Gathered::All(batch.clone()),
            Stage::Saved => return Gathered::Saved,
        };
        if let Some(repeated) = records.len().checked_sub(after as usize) {
            for record in new.into_iter().skip(repeated) {
                *bytes += super::bulk_of(&record);
                records.push(record);
            }
        }
        if *bytes <= size && records.len() < changes {
            return Gathered::Some(records.len() as u32);
        }
        if *bytes > size || records.len() > changes || records.last().is_none_or(|it| it.change.id() != name.last) {
            self.room_taken -= self.batches.remove(&key).map_or(0, |entry| entry.room);
            return Gathered::Invalid;
        }
        let mut batch = Offered::default();
        batch.push(std::mem::take(records));
        let batch = Arc::new(batch);
        entry.stage = Stage::Whole(batch.clone());
        Gathered::All(batch)
    }

    /// Frees the records of a batch that has been saved or refused.
    pub fn conclude(&mut self, space: SpaceId, last: ChangeId, changes: u32, verdict: Verdict) {
        let key = |bytes, sender| (space, BatchName { last, changes, bytes }, DeviceId([sender; 32]));
        let concluded = self
            .batches
            .extract_if(key(0, 0)..=key(u32::MAX, u8::MAX), |_, entry| matches!(entry.stage, Stage::Whole(_)));
        for (key, entry) in concluded.collect::<Vec<_>>() {
            self.room_taken -= entry.room;
            if verdict == Verdict::Saved {
                self.room_taken += LEAST_ROOM_BYTES;
                self.batches.insert(key, Entry { stage: Stage::Saved, room: LEAST_ROOM_BYTES, ..entry });
            }
        }
    }

    pub fn keep_time(&mut self, now: Now) {
        self.forget(|entry| now >= entry.heard + KEPT);
    }

    fn forget(&mut self, chosen: impl Fn(&Entry) -> bool) {
        self.room_taken -= self.batches.extract_if(.., |_, entry| chosen(entry)).map(|(_, it)| it.room).sum::<usize>();
    }
}
