//! Crowds that come back with unsaved work, and the check that their bulk holds up nobody else.

use std::time::Duration;

use instep_model::ChangeId;
use instep_replica::{Pace, SaveState, SyncToken, Target};
use instep_wire::Now;

use crate::{Tablet, World, app::type_name, ms};

/// What a bystander's save may take beyond twice its time at rest.
const SAVE_SLACK: Duration = ms(600);
/// The same for its `sync`.
const SYNC_SLACK: Duration = ms(1000);
/// The pause between a bystander's calls.
const PAUSE: Duration = ms(100);
/// How often a watch looks, and so how exact its times are.
const STEP: Duration = ms(5);

/// Unsaved work.
#[derive(Debug, Clone, Copy)]
pub struct Backlog {
    /// The objects' type, which the tablet selects or has on demand.
    pub ty: &'static str,
    /// How many there are.
    pub objects: usize,
    /// The size of each. Over 16 KiB it is a large payload.
    pub bytes: usize,
    /// How many are written together.
    pub batch: usize,
}

/// What bystanders have met with. A call that has not ended counts with its time so far.
#[derive(Debug, Clone, Default)]
pub struct Watched {
    /// How long the watch lasted.
    pub lasted: Duration,
    /// The time from each small write until its tablet had it as saved, shortest first.
    pub saves: Vec<Duration>,
    /// The time of each `sync`, likewise.
    pub syncs: Vec<Duration>,
    /// For how long some running node was not ready.
    pub not_ready: Duration,
}

impl Watched {
    /// The longest save.
    pub fn longest_save(&self) -> Duration {
        self.saves.last().copied().expect("a watch begins with a write")
    }

    /// The longest `sync`.
    pub fn longest_sync(&self) -> Duration {
        self.syncs.last().copied().unwrap_or_default()
    }

    /// Fails if bystanders waited much longer than `at_rest`, or a node was not ready.
    #[track_caller]
    pub fn check_nobody_was_held_up(&self, at_rest: &Self) {
        assert!(self.not_ready.is_zero(), "bulk kept a node from being ready for {:?}", self.not_ready);
        let calls = [
            ("small write", Self::longest_save as fn(&Self) -> Duration, SAVE_SLACK),
            ("sync", Self::longest_sync, SYNC_SLACK),
        ];
        for (call, longest, slack) in calls {
            let (took, usual) = (longest(self), longest(at_rest));
            assert!(
                took <= 2 * usual + slack,
                "bulk held up another space's {call} for {took:?}, against {usual:?} at rest"
            );
        }
    }
}

/// A bystander writes and syncs in turn.
enum Doing {
    Writing(ChangeId),
    Syncing(SyncToken),
    Resting { has_written: bool },
}

impl World {
    /// Pauses a device, and has it write a backlog. It brings that once it is given [`Pace::Live`].
    pub fn give_backlog(&mut self, tablet: Tablet, backlog: Backlog) {
        self.set_pace(tablet, Pace::Paused).expect("a sound disk takes a pace");
        for first in (0..backlog.objects).step_by(backlog.batch) {
            let write = (Target::Create(type_name(backlog.ty)), Some(backlog.bytes));
            self.write_batch(tablet, vec![write; backlog.batch.min(backlog.objects - first)]).expect("it is taken");
        }
    }

    /// Has a crowd go live, and [watches](World::watch) until it has nothing unsaved.
    #[track_caller]
    pub fn bring_backlogs(&mut self, crowd: &[Tablet], bystanders: &[Tablet], ty: &str, limit: Duration) -> Watched {
        for tablet in crowd {
            self.set_pace(*tablet, Pace::Live).expect("a sound disk takes a pace");
        }
        let is_saved = |world: &mut Self| crowd.iter().all(|tablet| world.status(*tablet).unsaved == 0);
        let watched = self.watch(bystanders, ty, limit, is_saved);
        assert!(is_saved(self), "the backlogs are not saved within {limit:?}\n{}", self.describe());
        watched
    }

    /// Has each bystander make small writes of `ty` and sync, again and again, until `done` or for `limit`.
    pub fn watch(
        &mut self,
        bystanders: &[Tablet],
        ty: &str,
        limit: Duration,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Watched {
        let (began, mut watched) = (self.now, Watched::default());
        let mut calls: Vec<(Tablet, Now, Doing)> =
            bystanders.iter().map(|it| (*it, began, Doing::Writing(self.create(*it, ty).change))).collect();
        while self.now - began < limit && !done(self) {
            self.run_for(STEP);
            for (tablet, since, doing) in &mut calls {
                let waited = self.now - *since;
                *doing = match *doing {
                    Doing::Writing(change) if self.has_as_saved(*tablet, change) => {
                        watched.saves.push(waited);
                        Doing::Resting { has_written: true }
                    }
                    Doing::Syncing(token) if self.has_synced(*tablet, token) => {
                        watched.syncs.push(waited);
                        Doing::Resting { has_written: false }
                    }
                    Doing::Resting { has_written: true } if waited >= PAUSE => {
                        Doing::Syncing(self.start_sync(*tablet).expect("a bystander has joined"))
                    }
                    Doing::Resting { .. } if waited >= PAUSE => Doing::Writing(self.create(*tablet, ty).change),
                    _ => continue,
                };
                *since = self.now;
            }
            if self.nodes.iter().filter_map(|node| self.try_node(*node)).any(|node| !node.status().ready) {
                watched.not_ready += STEP;
            }
        }
        for (_, since, doing) in calls {
            match doing {
                Doing::Writing(_) => watched.saves.push(self.now - since),
                Doing::Syncing(_) => watched.syncs.push(self.now - since),
                Doing::Resting { .. } => {}
            }
        }
        watched.saves.sort();
        watched.syncs.sort();
        Watched { lasted: self.now - began, ..watched }
    }

    /// Whether a tablet has heard that its change is saved.
    pub fn has_as_saved(&self, tablet: Tablet, change: ChangeId) -> bool {
        matches!(self.replica(tablet).save_state(tablet.space, change), Ok(SaveState::Saved))
    }
}
