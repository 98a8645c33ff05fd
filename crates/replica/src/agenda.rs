//! Which spaces take a turn: those that have had input or whose timer is due, and not all that a device has joined.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::SpaceId;
use instep_wire::Now;

use crate::core::Level;

/// Every space takes a turn this often, which keeps its connection in use whatever its beat.
const SWEEP: Duration = Duration::from_secs(10);
/// For this long after a call or a job of its own, a space shares in every turn, since a job's end names no space.
const AFTERMATH: Duration = Duration::from_secs(2);
/// A turn looks at each type. With more than a few, turns are this far apart for each, so that they take a bounded share.
const REST_PER_TYPE: Duration = Duration::from_micros(4);
const FEW_TYPES: usize = 250;

/// What any space may depend on. When it changes, all take a turn.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Setting {
    pub link_changes: u64,
    pub map_version: u64,
    pub needs_scrub: bool,
    pub disk_works: bool,
    pub level: Level,
    pub takes_bulk: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Agenda {
    /// As of the last turns.
    pub setting: Setting,
    sweep_at: Now,
    stirred: BTreeSet<SpaceId>,
    /// Spaces that wait for something that all share, such as an fsync or room on a link, each until when at the least.
    restless: BTreeMap<SpaceId, Now>,
    timers: BTreeSet<(Now, SpaceId)>,
    timer_of: BTreeMap<SpaceId, Now>,
    /// For spaces with many types: when the next turn may be, and the beat that the last one saw.
    rests: BTreeMap<SpaceId, (Now, Option<(u64, Now)>)>,
    /// Spaces with frames in their inboxes.
    pub receiving: BTreeSet<SpaceId>,
    /// How many turns spaces have taken.
    pub turns: u64,
}

impl Agenda {
    pub fn stir(&mut self, space: SpaceId) {
        self.stirred.insert(space);
    }

    pub fn stir_all(&mut self) {
        self.sweep_at = Now::ZERO;
    }

    /// Drops all that a space was waiting for.
    pub fn forget(&mut self, space: SpaceId) {
        self.set_timer(space, None);
        self.stirred.remove(&space);
        self.restless.remove(&space);
        self.rests.remove(&space);
        self.receiving.remove(&space);
    }

    /// Has a space take part in every turn for a while.
    pub fn keep_awake(&mut self, space: SpaceId, now: Now) {
        self.restless.insert(space, now + AFTERMATH);
    }

    /// The spaces whose turn it is, or `None` for all.
    pub fn take_due(&mut self, setting: Setting, now: Now) -> Option<BTreeSet<SpaceId>> {
        let mut due = std::mem::take(&mut self.stirred);
        if std::mem::replace(&mut self.setting, setting) != setting || now >= self.sweep_at {
            self.sweep_at = now + SWEEP;
            return None;
        }
        due.extend(
            self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, space)| space).chain(self.restless.keys()),
        );
        Some(due)
    }

    /// Puts a space's turn off if it has many `types` and has just had one. A `sync` must see each `beat`, though.
    pub fn puts_off(&mut self, space: SpaceId, types: usize, beat: Option<(u64, Now)>, now: Now) -> bool {
        if types <= FEW_TYPES {
            return false;
        }
        let rest = self.rests.get(&space).copied().filter(|(until, seen)| now < *until && *seen == beat);
        match rest {
            Some((until, _)) => self.set_timer(space, Some(until)),
            None => drop(self.rests.insert(space, (now + REST_PER_TYPE * types as u32, beat))),
        }
        rest.is_some()
    }

    /// Notes what a space waits for after its turn.
    pub fn plan(&mut self, space: SpaceId, wake_at: Option<Now>, is_restless: bool, now: Now) {
        self.turns += 1;
        self.set_timer(space, wake_at);
        if is_restless {
            self.restless.entry(space).or_default();
        } else if self.restless.get(&space).is_some_and(|until| *until <= now) {
            self.restless.remove(&space);
        }
    }

    fn set_timer(&mut self, space: SpaceId, wake_at: Option<Now>) {
        let before = match wake_at {
            Some(at) => self.timer_of.insert(space, at),
            None => self.timer_of.remove(&space),
        };
        if before != wake_at {
            before.map(|at| self.timers.remove(&(at, space)));
            self.timers.extend(wake_at.map(|at| (at, space)));
        }
    }

    pub fn next_wake(&self, now: Now) -> Now {
        let first = if self.stirred.is_empty() { self.timers.first().map(|(at, _)| *at) } else { Some(now) };
        first.map_or(self.sweep_at, |at| at.min(self.sweep_at))
    }
}
