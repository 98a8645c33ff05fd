//! The parts of long batches, from the first that arrives until the verdict.
//!
//! They outlast a connection, so a link that is often cut still gets a batch through. They are in memory only, and a
//! device sends again what a node has forgotten.
//!
//! Batches that grew side by side could fill the memory with none of them whole. So a batch has all its room *reserved* if it
//! can, and then nothing crowds it out. But slow batches hold their reservations for long. So the others are charged only
//! for what has arrived, in a room of their own, where those that have taken long give way.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use instep_model::{
    ChangeId, DeviceId, SpaceId,
    limits::{INLINE_PAYLOAD_BYTES, PARENTS},
};
use instep_wire::{BatchName, Now, Offered, Record, Verdict, limits};

use super::weight;
use crate::{
    memory::Memory,
    protocol::incoming::{Part, RecordPiece, are_valid},
};

/// On a node with ample memory: that for all reservations, for those in one space, and for those of one sender there.
const RESERVED_BYTES: usize = 384 << 20;
const SPACE_BYTES: usize = 256 << 20;
const SENDER_BYTES: usize = 128 << 20;
/// Senders that are not known to be writers get no reservation beyond this, and no room without one.
const STRANGERS_BYTES: usize = 128 << 20;
/// The memory for batches without a reservation. The largest fits.
const UNRESERVED_BYTES: usize = 128 << 20;
/// For so long such a batch may take the room of others. After that it grows only while half of that memory is free.
const QUICK: Duration = Duration::from_secs(30);
/// The least room that a batch takes, which bounds their number.
const LEAST_ROOM_BYTES: usize = 16 << 10;
/// How long a batch is kept after it last grew, and how long if its room is wanted.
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
    is_reserved: bool,
    begun: Now,
    /// When it last grew, or was asked for whole.
    heard: Now,
}

type Key = (SpaceId, BatchName, DeviceId);

#[derive(Default)]
pub(super) struct Gathering {
    memory: Memory,
    batches: BTreeMap<Key, Entry>,
    reserved_bytes: usize,
    unreserved_bytes: usize,
}

impl Entry {
    /// Takes in a part.
    fn grow(&mut self, part: Part, now: Now) -> Gathered {
        let Part { space, batch: name, after, records: mut new, piece, .. } = part;
        let (changes, size) = (name.changes as usize, name.bytes as usize);
        let Stage::Arriving { records, bytes, pieces } = &mut self.stage else {
            self.heard = now;
            return if let Stage::Whole(batch) = &self.stage { Gathered::All(batch.clone()) } else { Gathered::Saved };
        };
        let before = (records.len(), pieces.len());
        if let Some(piece) = piece.filter(|_| after as usize == records.len()) {
            let Ok(joined) = join(pieces, &piece, space, name) else { return Gathered::Invalid };
            new.extend(joined);
        }
        if let Some(repeated) = records.len().checked_sub(after as usize) {
            for record in new.into_iter().skip(repeated) {
                *bytes += record.bulk();
                records.push(record);
                *pieces = Vec::new();
            }
        }
        if (records.len(), pieces.len()) > before {
            self.heard = now;
        }
        if !self.is_reserved {
            self.room = weight(*bytes + pieces.len(), records.len()).max(LEAST_ROOM_BYTES);
        }
        if *bytes <= size && records.len() < changes {
            return Gathered::Some(records.len() as u32, pieces.len() as u32);
        }
        if *bytes > size || records.len() > changes || records.last().is_none_or(|it| it.change.id() != name.last) {
            return Gathered::Invalid;
        }
        let mut batch = Offered::default();
        batch.push(std::mem::take(records));
        let batch = Arc::new(batch);
        self.stage = Stage::Whole(batch.clone());
        Gathered::All(batch)
    }

    /// Whether it has been `kept` for long enough. One that waits in line would free no memory.
    fn has_lapsed(&self, kept: Duration, now: Now) -> bool {
        now >= self.heard + kept && !matches!(&self.stage, Stage::Whole(batch) if Arc::strong_count(batch) > 1)
    }

    fn is_arriving(&self) -> bool {
        matches!(self.stage, Stage::Arriving { .. })
    }
}

impl Gathering {
    pub fn new(memory: Memory) -> Self {
        Self { memory, ..Self::default() }
    }

    pub fn add(&mut self, sender: DeviceId, is_writer: bool, part: Part, now: Now) -> Gathered {
        let (name, key) = (part.batch, (part.space, part.batch, sender));
        if !part.is_valid || name.changes as usize > limits::BATCH_CHANGES || name.bytes as usize > limits::BATCH_BYTES
        {
            return Gathered::Invalid;
        }
        let is_first = part.after == 0 && part.piece.as_ref().map_or(!part.records.is_empty(), |piece| piece.from == 0);
        let known = self.remove(&key);
        if known.is_none() && !is_first {
            return Gathered::Some(0, 0);
        }
        let stage = Stage::Arriving { records: Vec::new(), bytes: 0, pieces: Vec::new() };
        let mut entry = known.unwrap_or(Entry { stage, room: 0, is_reserved: false, begun: now, heard: now });
        if entry.is_arriving() && !entry.is_reserved {
            let whole = weight(name.bytes as usize, name.changes as usize).max(LEAST_ROOM_BYTES);
            if self.can_reserve(&key, whole, is_writer, now) {
                entry.is_reserved = true;
                entry.room = whole;
            } else if !is_writer || !self.make_unreserved_room(&entry, &part, now) {
                if entry.room > 0 {
                    self.insert(key, entry);
                }
                return Gathered::NoRoom;
            }
        }
        let gathered = entry.grow(part, now);
        if !matches!(gathered, Gathered::Invalid) {
            self.insert(key, entry);
        }
        gathered
    }

    fn can_reserve(&mut self, &(space, _, sender): &Key, room: usize, is_writer: bool, now: Now) -> bool {
        let fits = |it: &Self| {
            let first = (space, BatchName { last: ChangeId::default(), changes: 0, bytes: 0 }, DeviceId::default());
            let in_space = it.batches.range(first..).take_while(|(key, _)| key.0 == space);
            let reserved = in_space.filter(|(_, entry)| entry.is_reserved).map(|(key, entry)| (key.2, entry.room));
            let of_space = || reserved.clone().map(|(_, room)| room).sum::<usize>();
            let of_sender = || reserved.clone().filter(|(of, _)| *of == sender).map(|(_, room)| room).sum::<usize>();
            let (total, part) = (it.reserved_bytes + room, |most| it.memory.part(most));
            // On a small node one batch at a time goes beyond the budget, or it could never be saved.
            let overdraws = room > part(SENDER_BYTES) && it.reserved_bytes <= part(RESERVED_BYTES);
            let is_within = || {
                total <= part(RESERVED_BYTES)
                    && of_space() + room <= part(SPACE_BYTES)
                    && of_sender() + room <= part(SENDER_BYTES)
            };
            total <= part(STRANGERS_BYTES) || is_writer && (overdraws || is_within())
        };
        if !fits(self) {
            self.forget(|entry| entry.has_lapsed(KEPT_IN_A_CROWD, now) || matches!(entry.stage, Stage::Saved));
        }
        fits(self)
    }

    /// Whether a batch without a reservation has room for this `part`. Of two quick ones the earlier prevails, so one ends.
    fn make_unreserved_room(&mut self, entry: &Entry, part: &Part, now: Now) -> bool {
        let bytes = part.records.iter().map(Record::bulk).chain(part.piece.iter().map(|it| it.bytes.len())).sum();
        let room = (entry.room + weight(bytes, part.records.len())).max(LEAST_ROOM_BYTES);
        let most_bytes = self.memory.part(UNRESERVED_BYTES);
        if now >= entry.begun + QUICK {
            return self.unreserved_bytes + room <= most_bytes / 2;
        }
        while self.unreserved_bytes + room > most_bytes {
            let gives_way = |it: &Entry| it.begun >= entry.begun || now >= it.begun + QUICK;
            let others = self.batches.iter().filter(|(_, it)| !it.is_reserved && it.is_arriving() && gives_way(it));
            let Some((&key, _)) = others.max_by_key(|(_, it)| it.room) else { return false };
            self.remove(&key);
        }
        true
    }

    fn bytes_of_kind(&mut self, entry: &Entry) -> &mut usize {
        if entry.is_reserved { &mut self.reserved_bytes } else { &mut self.unreserved_bytes }
    }

    fn insert(&mut self, key: Key, entry: Entry) {
        *self.bytes_of_kind(&entry) += entry.room;
        self.batches.insert(key, entry);
    }

    fn remove(&mut self, key: &Key) -> Option<Entry> {
        let entry = self.batches.remove(key)?;
        *self.bytes_of_kind(&entry) -= entry.room;
        Some(entry)
    }

    /// Frees the records of a batch that has been saved or refused.
    pub fn conclude(&mut self, space: SpaceId, last: ChangeId, changes: u32, verdict: Verdict) {
        // It is about to be offered again.
        if matches!(verdict, Verdict::Outdated(_)) {
            return;
        }
        let key = |bytes, sender| (space, BatchName { last, changes, bytes }, DeviceId([sender; 32]));
        let named = self.batches.range(key(0, 0)..=key(u32::MAX, u8::MAX));
        let concluded = named.filter(|(_, entry)| matches!(entry.stage, Stage::Whole(_))).map(|(key, _)| *key);
        for key in Vec::from_iter(concluded) {
            let Some(entry) = self.remove(&key) else { continue };
            let is_small = |batch: &Offered| batch.records.iter().all(|it| it.large_payload(space).is_none());
            if verdict == Verdict::Saved && matches!(&entry.stage, Stage::Whole(batch) if is_small(batch)) {
                self.insert(key, Entry { stage: Stage::Saved, room: LEAST_ROOM_BYTES, ..entry });
            }
        }
    }

    pub fn keep_time(&mut self, now: Now) {
        self.forget(|entry| entry.has_lapsed(KEPT, now));
    }

    fn forget(&mut self, chosen: impl Fn(&Entry) -> bool) {
        for (_, entry) in Vec::from_iter(self.batches.extract_if(.., |_, entry| chosen(entry))) {
            *self.bytes_of_kind(&entry) -= entry.room;
        }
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
