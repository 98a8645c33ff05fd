//! The parts of long batches, from the first that arrives until the verdict.
//!
//! They outlast a connection, so a link that is often cut still gets a batch through. They are in memory only, and a
//! device sends again what a node has forgotten.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use instep_model::{
    ChangeId, DeviceId, SpaceId,
    limits::{INLINE_PAYLOAD_BYTES, PARENTS},
};
use instep_wire::{BatchName, Now, Offered, Record, Verdict, limits};

use super::weight;
use crate::protocol::incoming::{Part, RecordPiece, are_valid};

/// The memory for all batches. Each has its room set aside from its first part on, so none can crowd out one that has begun.
const ROOM_BYTES: usize = 512 << 20;
/// Senders that are not known to be members get no room beyond this.
const STRANGERS_ROOM_BYTES: usize = 128 << 20;
/// The least room that a batch takes, which bounds their number.
const LEAST_ROOM_BYTES: usize = 16 << 10;
/// How long a batch is kept after its last part, and how long if its room is wanted.
const KEPT: Duration = Duration::from_secs(600);
const KEPT_IN_A_CROWD: Duration = Duration::from_secs(30);

/// No record is longer.
const RECORD_BYTES: usize = INLINE_PAYLOAD_BYTES + PARENTS * size_of::<ChangeId>() + 512;

/// What a part has brought its batch to.
pub(super) enum Gathered {
    /// So many changes are here, and so many bytes of the next.
    Some(u32, u32),
    All(Arc<Offered>),
    /// It has been saved.
    Saved,
    /// It is not what its name says, out of shape, or not signed.
    Invalid,
    NoRoom,
}

enum Stage {
    Arriving {
        records: Vec<Record>,
        bytes: usize,
        /// The start of the next record.
        pieces: Vec<u8>,
    },
    Whole(Arc<Offered>),
    /// Kept in case the verdict is lost with its connection. A batch with large payloads is forgotten instead, since its
    /// verdict holds only while two owners have those.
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
        let Part { space, batch: name, after, records: mut new, is_valid, piece, .. } = part;
        let (key, changes, size) = ((space, name, sender), name.changes as usize, name.bytes as usize);
        if !is_valid || changes > limits::BATCH_CHANGES || size > limits::BATCH_BYTES {
            return Gathered::Invalid;
        }
        if !self.batches.contains_key(&key) {
            if after > 0 || piece.as_ref().map_or(new.is_empty(), |piece| piece.from > 0) {
                return Gathered::Some(0, 0);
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
            let stage = Stage::Arriving { records: Vec::new(), bytes: 0, pieces: Vec::new() };
            self.batches.insert(key, Entry { stage, room, heard: now });
        }
        let Some(entry) = self.batches.get_mut(&key) else { return Gathered::NoRoom };
        entry.heard = now;
        let (records, bytes, pieces) = match &mut entry.stage {
            Stage::Arriving { records, bytes, pieces } => (records, bytes, pieces),
            Stage::Whole(batch) => return Gathered::All(batch.clone()),
            Stage::Saved => return Gathered::Saved,
        };
        let joined = piece.filter(|_| after as usize == records.len()).map(|it| join(pieces, &it, space, name));
        if let Some(Err(Unsound)) = joined {
            return self.reject(&key);
        }
        new.extend(joined.and_then(Result::ok).flatten());
        if let Some(repeated) = records.len().checked_sub(after as usize) {
            for record in new.into_iter().skip(repeated) {
                *bytes += record.bulk();
                records.push(record);
                *pieces = Vec::new();
            }
        }
        if *bytes <= size && records.len() < changes {
            return Gathered::Some(records.len() as u32, pieces.len() as u32);
        }
        if *bytes > size || records.len() > changes || records.last().is_none_or(|it| it.change.id() != name.last) {
            return self.reject(&key);
        }
        let mut batch = Offered::default();
        batch.push(std::mem::take(records));
        let batch = Arc::new(batch);
        entry.stage = Stage::Whole(batch.clone());
        Gathered::All(batch)
    }

    fn reject(&mut self, key: &(SpaceId, BatchName, DeviceId)) -> Gathered {
        self.room_taken -= self.batches.remove(key).map_or(0, |entry| entry.room);
        Gathered::Invalid
    }

    /// Frees the records of a batch that has been saved or refused.
    pub fn conclude(&mut self, space: SpaceId, last: ChangeId, changes: u32, verdict: Verdict) {
        // It is about to be offered again.
        if matches!(verdict, Verdict::Outdated(_)) {
            return;
        }
        let key = |bytes, sender| (space, BatchName { last, changes, bytes }, DeviceId([sender; 32]));
        let concluded = self
            .batches
            .extract_if(key(0, 0)..=key(u32::MAX, u8::MAX), |_, entry| matches!(entry.stage, Stage::Whole(_)));
        for (key, entry) in concluded.collect::<Vec<_>>() {
            self.room_taken -= entry.room;
            let is_small = |batch: &Offered| batch.records.iter().all(|it| it.large_payload(space).is_none());
            if verdict == Verdict::Saved && matches!(&entry.stage, Stage::Whole(batch) if is_small(batch)) {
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

/// Pieces that make no valid record.
struct Unsound;

/// Adds a piece to those of a record in this `batch`, and gives the record once it is whole.
///
/// Only thin links bring pieces, so their signatures are few, and can be checked on this thread.
fn join(
    pieces: &mut Vec<u8>,
    piece: &RecordPiece,
    space: SpaceId,
    batch: BatchName,
) -> Result<Option<Record>, Unsound> {
    let Some(new) = pieces.len().checked_sub(piece.from).and_then(|repeated| piece.bytes.get(repeated..)) else {
        return Ok(None);
    };
    if pieces.len() + new.len() > RECORD_BYTES.min(batch.bytes as usize) {
        return Err(Unsound);
    }
    pieces.extend_from_slice(new);
    if !piece.is_last {
        return Ok(None);
    }
    let whole = Offered::decode(&bytes::Bytes::copy_from_slice(pieces), space, 1).ok();
    let valid = whole.filter(|whole| are_valid(&whole.records, batch.changes as usize));
    valid.and_then(|mut it| it.records.pop()).map(Some).ok_or(Unsound)
}
