//! A backup that follows the cluster, checked against the world's own record.
//!
//! Whenever it says how far it has got, a power cut of its disk must leave all that was saved by then.

use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    rc::Rc,
    time::Duration,
};

use instep_backup::{Archive, Clock, Error, FollowOptions, News, Surroundings};
use instep_disk::{Disk, Job, SimDisk};
use instep_model::{ChangeId, SpaceId, limits::INLINE_PAYLOAD_BYTES};
use instep_node::backup_protocol::Progress;
use instep_wire::Now;
use rand::Rng;

use crate::{
    World,
    command::{Command, Stage},
    secs,
    world::OPERATOR,
};

/// What the loss of a cluster may cost, if its backup follows it and has nothing to catch up on.
pub const LOSS_WINDOW: Duration = Duration::from_secs(2);

/// What a backup that followed has done until it was killed.
#[derive(Debug, Default)]
pub struct Followed {
    /// The last that it said.
    pub progress: Progress,
    /// How far behind it was then.
    pub lag_ms: Option<u64>,
    /// The damage that it found.
    pub damage: Vec<String>,
    /// How many changes it took out.
    pub pruned_changes: u64,
    /// Why it ended.
    pub error: Option<Error>,
    /// How many changes were known to be saved at each moment.
    saved_counts: Vec<(Now, usize)>,
}

impl Followed {
    /// The changes that were saved by a time.
    pub fn saved_by(&self, world: &World, time: Now) -> Vec<ChangeId> {
        let later = self.saved_counts.partition_point(|(at, _)| *at <= time);
        let count = self.saved_counts[..later].last().map_or(0, |(_, count)| *count);
        world.record.saved[..count].iter().copied().filter(|id| !world.record.may_be_lost(*id)).collect()
    }
}

/// Options under which a short story sees merges and pruning.
pub fn brisk_following(undo: Duration) -> FollowOptions {
    FollowOptions { upkeep_every: secs(3), run_every: secs(5), payloads_at_once: 1, ..FollowOptions::keeping(undo) }
}

#[derive(Default)]
struct Shared {
    now: Now,
    time_ms: u64,
    jobs: VecDeque<Job>,
    /// The time up to which it has called itself complete, with its disk as a power cut would then have left it.
    claim: Option<(Now, SimDisk)>,
    followed: Followed,
}

struct Machine {
    shared: Rc<RefCell<Shared>>,
    dest: SimDisk,
}

impl Surroundings for Machine {
    fn clock(&mut self) -> Clock {
        Clock { time_ms: self.shared.borrow().time_ms, is_agreed: true }
    }

    fn start(&mut self, job: Job) {
        self.shared.borrow_mut().jobs.push_back(job);
    }

    fn hear(&mut self, news: News<'_>) {
        let shared = &mut *self.shared.borrow_mut();
        match news {
            News::Progress(progress) => {
                shared.followed.progress = progress.clone();
                shared.followed.lag_ms = progress.lag_ms(shared.time_ms);
                if let Some(lag_ms) = shared.followed.lag_ms {
                    let disk = durable_part_of(&self.dest);
                    shared.claim = Some((shared.now.saturating_sub(Duration::from_millis(lag_ms + 1)), disk));
                }
            }
            News::RoundEnded => {}
            News::Damage(damage) => shared.followed.damage.push(damage.into()),
            News::Pruned(pruned) => shared.followed.pruned_changes += pruned.changes,
        }
    }
}

fn durable_part_of(disk: &SimDisk) -> SimDisk {
    let copy = SimDisk::new(0);
    disk.any_durable(|path, bytes| {
        copy.create(path).and_then(|file| file.write_at(0, bytes)).expect("a new disk takes a file");
        false
    });
    copy.snapshot()
}

/// Runs the follower's jobs a little later than they were started, and checks its claims.
struct Watched<'a> {
    stage: &'a mut dyn Stage,
    shared: Rc<RefCell<Shared>>,
    checks_claims: bool,
}

impl Stage for Watched<'_> {
    fn world(&mut self) -> &mut World {
        self.stage.world()
    }

    fn while_waiting(&mut self) -> bool {
        let goes_on = self.stage.while_waiting();
        let (world, shared) = (self.stage.world(), &mut *self.shared.borrow_mut());
        shared.time_ms += (world.now.as_millis() - shared.now.as_millis()) as u64;
        shared.now = world.now;
        shared.followed.saved_counts.push((world.now, world.record.saved.len()));
        if !shared.jobs.is_empty() && world.random.random_ratio(1, 200) {
            shared.jobs.drain(..).for_each(Job::run);
        }
        if let Some((time, disk)) = shared.claim.take().filter(|_| self.checks_claims) {
            let saved = shared.followed.saved_by(world, time);
            let lacking = world.lacking_in_backup(&disk, saved);
            assert_eq!(lacking, [], "the backup has called itself complete up to {time:?}");
        }
        goes_on
    }
}

/// Has a backup follow the cluster until the `stage` kills it, and then cuts its disk's power. Its clock starts at `time_ms`.
pub fn follow(stage: &mut dyn Stage, dest: &SimDisk, time_ms: u64, options: &FollowOptions) -> Followed {
    let followed = follow_checking(stage, dest, time_ms, options, true);
    stage.world().changes_in_backup(dest);
    followed
}

/// [`follow`] for a backup that may be damaged.
pub fn follow_unchecked(stage: &mut dyn Stage, dest: &SimDisk, time_ms: u64, options: &FollowOptions) -> Followed {
    follow_checking(stage, dest, time_ms, options, false)
}

fn follow_checking(
    stage: &mut dyn Stage,
    dest: &SimDisk,
    time_ms: u64,
    options: &FollowOptions,
    checks_claims: bool,
) -> Followed {
    let world = stage.world();
    world.trace(OPERATOR, format_args!("BACKUP FOLLOWS"));
    let shared = Rc::new(RefCell::new(Shared { now: world.now, time_ms, ..Shared::default() }));
    let mut machine = Machine { shared: shared.clone(), dest: dest.clone() };
    let mut watched = Watched { stage, shared: shared.clone(), checks_claims };
    let error = instep_backup::follow(&mut Command::start(&mut watched), dest.shared(), options, &mut machine);
    stage.world().trace(OPERATOR, format_args!("BACKUP ENDS {error:?}"));
    let Shared { followed, .. } = shared.take();
    dest.power_loss();
    Followed { error: Some(error), ..followed }
}

impl World {
    /// Those of the `changes` that a backup lacks, or whose payloads it lacks although all owners have them, and that no deletion in it covers.
    pub fn lacking_in_backup(&mut self, dest: &SimDisk, changes: Vec<ChangeId>) -> Vec<ChangeId> {
        let held = self.changes_in_backup(dest);
        let mut lost = BTreeSet::new();
        if let Ok(archive) = Archive::open(dest.snapshot().shared()) {
            let unfetched = archive.unfetched_payloads();
            lost.extend(archive.lacking_payloads().filter(|key| !unfetched.contains(key)).map(|key| key.tree));
        }
        let has_payload = |id: &ChangeId| {
            let written = &self.record.changes[id];
            let payload = written.payload.as_deref().unwrap_or_default();
            let is_lost = || {
                let owners = self.owners(written.author.space);
                lost.contains(&written.tree) && !owners.iter().all(|owner| self.has_large_payload(*id, *owner))
            };
            payload.len() <= INLINE_PAYLOAD_BYTES
                || dest.any_durable(|_, bytes| bytes.starts_with(payload))
                || is_lost()
        };
        let is_whole = |id: &ChangeId| held.contains(id) && has_payload(id);
        let is_covered = |id: &ChangeId| is_whole(id) || self.deletions_of(*id).any(|it| held.contains(&it));
        changes.into_iter().filter(|id| !is_covered(id)).collect()
    }

    /// The changes of some `spaces` that were saved longer ago than the [`LOSS_WINDOW`], and that the backup lacks now.
    pub fn lost_beyond_the_window(&mut self, dest: &SimDisk, followed: &Followed, spaces: &[SpaceId]) -> Vec<ChangeId> {
        let mut saved = followed.saved_by(self, self.now.saturating_sub(LOSS_WINDOW));
        saved.retain(|id| spaces.contains(&self.record.changes[id].author.space));
        self.lacking_in_backup(dest, saved)
    }
}
