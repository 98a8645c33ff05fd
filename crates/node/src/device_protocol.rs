//! What a node tells an operator of devices: who is a member where, and when it has last served each.

use instep_model::{DeviceId, Role, SpaceId, TypeName};
use serde::{Deserialize, Serialize};

/// When one node has last served one device in one space. Times are in milliseconds since 1970, by the node's clock.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LastSeen {
    /// The space.
    pub space: SpaceId,
    /// The device.
    pub device: DeviceId,
    /// When it was connected.
    pub seen_ms: u64,
    /// It has been sent all that was saved by this time.
    pub in_step_ms: Option<u64>,
    /// The first of the types that it selected, or `None` for all.
    pub types: Option<Vec<TypeName>>,
    /// The release that it said it ran.
    pub release: Option<String>,
    /// Whether it then said that it was leaving the space.
    #[serde(with = "instep_wire::added")]
    pub has_left: bool,
    /// What it has then said of itself.
    #[serde(with = "instep_wire::added")]
    pub report: Option<instep_wire::DeviceReport>,
}

instep_wire::extensible!(LastSeen);

impl LastSeen {
    /// What lists of them are in the order of.
    pub fn key(&self) -> (SpaceId, DeviceId) {
        (self.space, self.device)
    }

    /// Whether the device has told of anything that a restore has lost.
    pub fn has_losses(&self) -> bool {
        self.report.is_some_and(|report| report.has_losses())
    }

    /// Takes in another word on the same device and space.
    pub fn merge(&mut self, other: Self) {
        let in_step_ms = self.in_step_ms.max(other.in_step_ms);
        if other.seen_ms >= self.seen_ms {
            *self = other;
        }
        self.in_step_ms = in_step_ms;
    }
}

/// A present member of a space.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Enrolment {
    /// The space.
    pub space: SpaceId,
    /// The device.
    pub device: DeviceId,
    /// Its role there.
    pub role: Role,
    /// Its label there, after the time at which that was given.
    pub label: Option<(u64, String)>,
}

instep_wire::extensible!(Enrolment);

/// The members of the first of some spaces.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Space by space, in the order of their ids.
    pub members: Vec<Enrolment>,
    /// How many spaces it has dealt with to their end. It may have begun the next.
    pub spaces: usize,
    /// Those of them that the node cannot answer for now.
    pub unread: Vec<SpaceId>,
}
