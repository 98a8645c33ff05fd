//! Keeping the box's folder within its share of the disk.

use std::time::Duration;

use instep_disk::Room;
use instep_model::{Selection, SpaceId, TypeName};
use instep_replica::Relayed;
use instep_wire::Now;

/// It takes this long for a type that has been given up to leave the disk, and for a measurement to show that.
const SETTLING: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct Budget {
    limit_bytes: Option<u64>,
    pub used_bytes: u64,
    room: Room,
    settled_at: Now,
}

impl Budget {
    pub fn new(limit_bytes: Option<u64>) -> Self {
        Self { limit_bytes, used_bytes: 0, room: Room::UNKNOWN, settled_at: Now::ZERO }
    }

    pub fn note(&mut self, used_bytes: u64, room: Room) {
        self.used_bytes = used_bytes;
        self.room = room;
    }

    /// What the folder may grow to. A fifth of what it could have stays free, for merges and packs.
    pub fn bytes(&self) -> u64 {
        (self.used_bytes.saturating_add(self.room.spare_bytes()) / 5 * 4).min(self.limit_bytes.unwrap_or(u64::MAX))
    }

    pub fn is_exceeded(&self) -> bool {
        self.used_bytes > self.bytes()
    }

    /// Whether the measurements show all that has been freed.
    pub fn has_settled(&self, now: Now) -> bool {
        now >= self.settled_at
    }

    /// Takes in that some room is about to be freed.
    pub fn note_freeing(&mut self, now: Now) {
        self.settled_at = now + SETTLING;
    }

    /// What to remember of a type of so many `bytes` that is given up now.
    pub fn refusal(&self, bytes: u64) -> Refusal {
        // A budget wavers as other programs write, and a new try costs the uplink the whole type.
        Refusal { type_bytes: bytes, budget_bytes: self.used_bytes.max(self.bytes() / 10 * 11) }
    }

    /// Whether a type that has been given up fits again.
    pub fn takes_back(&self, refusal: &Refusal, now: Now) -> bool {
        let has_grown = self.bytes() >= refusal.budget_bytes.max(self.used_bytes);
        let has_room = self.used_bytes.saturating_add(refusal.type_bytes.saturating_mul(2)) <= self.bytes();
        self.has_settled(now) && (has_grown || has_room)
    }
}

/// Why a type has been given up. It is tried again once the budget has grown, or has room for twice its size.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Refusal {
    type_bytes: u64,
    /// A budget that would have spared it.
    budget_bytes: u64,
}

/// A type that could be given up. The least comes first: the one that the fewest devices follow, and then the largest.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Candidate {
    devices: usize,
    pub bytes: std::cmp::Reverse<u64>,
    pub space: SpaceId,
    pub ty: TypeName,
}

/// The types of a space that take room, of which its devices have these `selections`.
pub(crate) fn candidates(
    relayed: &Relayed<'_>,
    payloads: &instep_payload::Files,
    space: SpaceId,
    selections: &[&Selection],
) -> Vec<Candidate> {
    let mut bytes = std::collections::BTreeMap::<TypeName, u64>::new();
    for (period, _) in
        relayed.store().types(space).filter(|(ty, _)| !ty.is_members() && relayed.selection().contains(ty))
    {
        let large: u64 = payloads.keys_of(space, period).unwrap_or_default().iter().map(|key| key.len).sum();
        // Small changes are in the served copy too.
        *bytes.entry(period.plain()).or_default() +=
            large + relayed.awaited_bytes(period) + 2 * relayed.store().content_bytes(space, period);
    }
    let candidate = |(ty, bytes)| {
        let devices = selections.iter().filter(|selection| selection.contains(&ty)).count();
        Candidate { devices, bytes: std::cmp::Reverse(bytes), space, ty }
    };
    bytes.into_iter().filter(|(_, bytes)| *bytes > 0).map(candidate).collect()
}
