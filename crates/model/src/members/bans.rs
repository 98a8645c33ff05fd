//! Bans: revocations from the whole cluster, which no grant undoes. Only the cluster's admin makes or lifts one.
//!
//! A ban is a revoking [`MemberEdit::Set`] in a reserved range of generations, so 0.10.0 takes it for an ordinary revocation.
//! A lifted ban is the next generation, and is an ordinary revocation here too.

use serde::{Deserialize, Serialize};

use super::{GROUPS_BYTES, Member, MemberEdit, Members};
use crate::DeviceId;

/// The generations from this one on are those of bans.
pub(super) const FIRST_GENERATION: u64 = 1 << 63;
/// The latest time that a generation has room for.
const LATEST_MS: u64 = (1 << 62) - 1;

/// A device's ban. It is the same in every space and in the journal, and of two the greater counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ban {
    /// When it was made.
    pub since_ms: u64,
    /// Whether it has been lifted. The device then stays revoked until a grant reinstates it.
    pub is_lifted: bool,
}

impl Ban {
    /// One that is made at this time.
    pub fn at(since_ms: u64) -> Self {
        Self { since_ms, is_lifted: false }
    }

    /// This one or, if a clock was wrong, the first that outranks the lifted one of the `earlier` ones.
    pub fn after(self, earlier: impl IntoIterator<Item = Self>) -> Self {
        let renewed = |ban: Self| Self::at(ban.since_ms.saturating_add(ban.is_lifted.into()));
        earlier.into_iter().map(renewed).fold(self, Self::max)
    }

    /// This one, once it is lifted.
    pub fn lifted(self) -> Self {
        Self { is_lifted: true, ..self }
    }

    /// The edits that give it to `devices`.
    pub fn edits(self, devices: &[DeviceId]) -> impl Iterator<Item = MemberEdit> {
        let generation = FIRST_GENERATION + 2 * self.since_ms.min(LATEST_MS) + u64::from(self.is_lifted);
        let edit = move |devices: &[DeviceId]| MemberEdit::Set { generation, role: None, devices: devices.to_vec() };
        devices.chunks(GROUPS_BYTES / size_of::<DeviceId>()).map(edit)
    }
}

impl Member {
    fn ban(&self) -> Option<Ban> {
        let (generation, None) = self.set else { return None };
        let step = generation.checked_sub(FIRST_GENERATION)?;
        Some(Ban { since_ms: step / 2, is_lifted: step % 2 == 1 })
    }

    pub(super) fn is_banned(&self) -> bool {
        self.ban().is_some_and(|ban| !ban.is_lifted)
    }
}

impl Members {
    /// The last ban of `device`, even if it has been lifted.
    pub fn ban(&self, device: &DeviceId) -> Option<Ban> {
        self.members.get(device)?.ban()
    }

    /// That of each device which has had one.
    pub fn bans(&self) -> impl Iterator<Item = (DeviceId, Ban)> {
        self.members.iter().filter_map(|(device, member)| Some((*device, member.ban()?)))
    }

    /// Whether `device` has a ban that is in force.
    pub fn is_banned(&self, device: &DeviceId) -> bool {
        self.members.get(device).is_some_and(Member::is_banned)
    }

    /// Whether the cluster's `ban` of `device` would change anything here. A lift is wanted only where there is a ban to lift.
    pub fn lacks_ban(&self, device: &DeviceId, ban: Ban) -> bool {
        self.ban(device) < Some(ban) && self.is_banned(device) == ban.is_lifted
    }
}
