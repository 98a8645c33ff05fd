//! What a box tells its operator.

use std::{fmt, time::Duration};

use instep_model::{Selection, SpaceId};

/// How a box is doing.
#[derive(Debug, Clone)]
pub struct Status {
    /// The spaces that it follows.
    pub spaces: Vec<SpaceStatus>,
    /// The figures of its feed.
    pub feed: instep_feed::Stats,
    /// The size of its folder, as the driver has last measured it.
    pub disk_bytes: u64,
    /// What that may grow to.
    pub disk_budget_bytes: u64,
}

impl Status {
    /// Whether it is in step, with all the types that it is fetching, in each space but those that have revoked it.
    pub fn is_ready(&self) -> bool {
        let is_ready = |space: &SpaceStatus| space.condition == Condition::InStep && space.served.covers(&space.wanted);
        let mut admitted =
            self.spaces.iter().filter(|space| space.condition != Condition::Denied || space.name.is_none()).peekable();
        (self.spaces.is_empty() || admitted.peek().is_some()) && admitted.all(is_ready)
    }

    /// Whether devices want more than its disk may hold.
    pub fn is_over_budget(&self) -> bool {
        let has_refused = |space: &SpaceStatus| space.refused != Selection::from_iter([]);
        self.disk_bytes > self.disk_budget_bytes || self.spaces.iter().any(has_refused)
    }
}

/// One line for a person.
impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = |condition| self.spaces.iter().filter(|space| space.condition == condition).count();
        let counts = Condition::ALL.into_iter().filter(|condition| count(*condition) > 0);
        let counts = Vec::from_iter(counts.map(|it| format!("{} {}", count(it), it.name().replace('_', " "))));
        match counts.as_slice() {
            [] => f.write_str("no device has asked for a space yet")?,
            counts => write!(f, "spaces: {}", counts.join(", "))?,
        }
        if self.spaces.iter().any(|it| it.condition == Condition::InStep && !it.served.covers(&it.wanted)) {
            f.write_str("; fetching further types")?;
        }
        if self.is_over_budget() {
            f.write_str("; devices want more than the disk budget holds, and get the rest from the cluster")?;
        }
        Ok(())
    }
}

/// Whether a space is served.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    /// It is, and the box hears of each change.
    InStep,
    /// It is served as it was at an earlier cut, since the uplink is down or the box is catching up.
    Behind,
    /// It is not served yet.
    Filling,
    /// It is no longer served, since the box has not heard from the cluster for too long.
    Stale,
    /// The cluster does not let the box in.
    Denied,
}

impl Condition {
    /// All of them.
    pub const ALL: [Self; 5] = [Self::InStep, Self::Behind, Self::Filling, Self::Stale, Self::Denied];

    /// Its name in JSON and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::InStep => "in_step",
            Self::Behind => "behind",
            Self::Filling => "filling",
            Self::Stale => "stale",
            Self::Denied => "denied",
        }
    }
}

/// One space on a box.
#[derive(Debug, Clone)]
pub struct SpaceStatus {
    /// The space.
    pub id: SpaceId,
    /// Its name, once the box has its members.
    pub name: Option<String>,
    /// Whether it is served.
    pub condition: Condition,
    /// How long ago the box last had a cut.
    pub age: Option<Duration>,
    /// The types whose content is served.
    pub served: Selection,
    /// Those, and the ones whose content is on its way.
    pub wanted: Selection,
    /// Those that devices want, and that have been given up for lack of disk space.
    pub refused: Selection,
    /// How many devices follow it here.
    pub devices: usize,
    /// How often its copy has been thrown away and made again, since the box was started.
    pub rebuilds: u64,
    /// Why that last happened, until the space is served again.
    pub problem: Option<String>,
}
