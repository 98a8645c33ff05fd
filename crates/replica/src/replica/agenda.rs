//! Which spaces take a turn: those that have had input or whose timer is due, and not all that a device has joined.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::SpaceId;
use instep_wire::Now;

use crate::{core::Level, stream::Beat};

/// Every space takes a turn this often, which keeps its connection in use whatever its beat.
const SWEEP: Duration = Duration::from_secs(10);
/// For this long after a call or a job of its own, a space shares in every turn, since a job's end names no space.
const AFTERMATH: Duration = Duration::from_secs(2);
/// A turn looks at each type. With more than a few, turns are this far apart for each, so that they take a bounded share.
const REST_PER_TYPE: Duration = Duration::from_micros(4);
const FEW_TYPES: usize = 250;
/// The same for restless spaces, which would otherwise all take a turn for each frame that any of them gets.
const REST_PER_SPACE: Duration = Duration::from_micros(100);
const FEW_SPACES: usize = 64;

/// What any space may depend on. When it changes, all take a turn.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Setting {
    pub link_changes: u64,
    pub map_version: u64,
    pub needs_scrub: bool,
    pub disk_works: bool,
    pub level: Level,
    pub takes_bulk: bool,
}

#[derive(Debug, Default)]
pub(super) struct Agenda {
    /// As of the last turns.
    pub setting: Setting,
    sweep_at: Now,
    stirred: BTreeSet<SpaceId>,
    /// Spaces that wait for something that all share, such as an fsync or room on a link, each until when at the least.
    restless: BTreeMap<SpaceId, Now>,
    /// If those are many: when they next share in a turn, and whether they have missed one.
    restless_at: Now,
    owes_restless: bool,
    timers: BTreeSet<(Now, SpaceId)>,
    timer_of: BTreeMap<SpaceId, Now>,
    /// For spaces with many types: when the next turn may be, and the beat that the last one saw.
    rests: BTreeMap<SpaceId, (Now, Option<Beat>)>,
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
            self.owes_restless = false;
            return None;
        }
        due.extend(self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, space)| space));
        self.owes_restless = self.restless.len() > FEW_SPACES && now < self.restless_at;
        if !self.owes_restless {
            self.restless_at = now + REST_PER_SPACE * self.restless.len() as u32;
            due.extend(self.restless.keys());
        }
        Some(due)
    }

    /// Puts a space's turn off if it has many `types` and has just had one. A `sync` must see each `beat`, though.
    pub fn puts_off(&mut self, space: SpaceId, types: usize, beat: Option<Beat>, now: Now) -> bool {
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
            if let Some(at) = before {
                self.timers.remove(&(at, space));
            }
            self.timers.extend(wake_at.map(|at| (at, space)));
        }
    }

    pub fn next_wake(&self, now: Now) -> Now {
        let first = if self.stirred.is_empty() { self.timers.first().map(|(at, _)| *at) } else { Some(now) };
        first.into_iter().chain(self.owes_restless.then_some(self.restless_at)).fold(self.sweep_at, Now::min)
    }
}

#[test]
fn thousands_of_restless_spaces_do_not_share_in_every_turn_and_miss_none_for_good() {
    let (mut agenda, setting) = (Agenda::default(), Setting::default());
    assert_eq!(agenda.take_due(setting, Now::ZERO), None);
    for number in 0..4096_u32 {
        agenda.plan(SpaceId(std::array::from_fn(|at| number.to_le_bytes()[at % 4])), None, true, Now::ZERO);
    }
    let mut turns = |now| agenda.take_due(setting, now).map_or(0, |due| due.len());
    assert_eq!((0..100).map(|ms| turns(Now::from_millis(ms))).sum::<usize>(), 4096);
    let wake = agenda.next_wake(Now::from_millis(100));
    assert!(wake < Now::from_secs(1));
    assert_eq!(agenda.take_due(setting, wake).map(|due| due.len()), Some(4096));
    assert_eq!(agenda.next_wake(wake), SWEEP);
}
