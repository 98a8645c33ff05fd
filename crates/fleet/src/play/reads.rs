//! Reading a real device during play: watched trees as they change, and recent trees when it claims to be in step.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use foldhash::HashSet;
use instep_device::{Error, Space};
use instep_model::{ChangeId, Heads, TreeId};
use rand::seq::IndexedRandom;

use super::Stage;
use super::station::starts_in_step;
use super::writes::Job;
use crate::cores::Priority;
use crate::plan::workload::TypeSet;
use crate::plan::{DevicePlan, Plan};
use crate::record::{Entry, Mark, Probe, Sighting, Time};

/// How many of the most recently saved trees are read before all others, and again after a crash.
const LATEST_TREES: usize = 2_000;
/// Where one tree in this many has changed, a probe reads them from a snapshot, without their roots.
const DENSE_ONE_IN: usize = 40;
/// How many preloaded trees of each type a probe reads besides those that changed, for joins and widenings.
const PRELOADED_PER_TYPE: usize = 50;
/// A device in step can still be a beat behind, so a probe reaches back this far before it left.
const MARGIN: Duration = Duration::from_secs(5);
/// How far past the claim a probe starts, since an author hears of a save some time after it happened.
const LEAD: Duration = Duration::from_secs(1);
const TREES_PER_ENTRY: usize = 512;
const TREES_PER_SCAN: usize = 4_096;
const TOUCHES_PER_LOCK: usize = 512;
/// How long an app waits in one `fetch`, and how long between two that did not give what it wants.
const FETCH_PATIENCE: Duration = Duration::from_secs(1);
const FETCH_PAUSE: Duration = Duration::from_millis(50);

/// The trees of one space that this part knows to have changed, in order of time.
pub struct Trail {
    touched: Mutex<Vec<(Time, usize, TreeId)>>,
    /// The trees of each type that this part's devices have created.
    created: Mutex<Vec<Vec<TreeId>>>,
}

impl Trail {
    pub fn new(plan: &Plan) -> Self {
        Self { touched: Mutex::default(), created: Mutex::new(vec![Vec::new(); plan.types.len()]) }
    }

    /// Notes that some part is changing this tree.
    pub fn touch(&self, at: Time, kind: usize, tree: TreeId) {
        let mut touched = self.touched.lock().expect("no panic while pushing");
        let at = touched.last().map_or(at, |last| last.0.max(at));
        touched.push((at, kind, tree));
    }

    /// Notes that a write by a device of this part was saved, as a change to `tree`.
    pub fn saved(&self, at: Time, job: &Job, tree: TreeId) {
        self.touch(at, job.kind, tree);
        if job.tree.is_none() {
            self.created.lock().expect("no panic while pushing")[job.kind].push(tree);
        }
    }

    /// The `nth` created tree of a type, counting round if there are fewer.
    pub fn created(&self, kind: usize, nth: usize) -> Option<TreeId> {
        let trees = &self.created.lock().expect("no panic while pushing")[kind];
        nth.checked_rem(trees.len()).map(|at| trees[at])
    }

    /// The trees touched between two times, the latest first. It takes the lock seldom and briefly, since writers
    /// need it between their writes.
    fn back_from(&self, until: Time, since: Time) -> impl Iterator<Item = (usize, TreeId)> {
        let touched = || self.touched.lock().expect("no panic while pushing");
        let [first, end] = [since, until].map(|at| touched().partition_point(|entry| entry.0 < at));
        let copy = move |start: usize| touched()[start..end.min(start + TOUCHES_PER_LOCK)].to_vec();
        let lots = (first..end).step_by(TOUCHES_PER_LOCK).rev().map(copy);
        lots.flat_map(|lot| lot.into_iter().rev()).map(|(_, kind, tree)| (kind, tree))
    }
}

/// What a device claims, and how much of it to test.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// It has all that was saved before this.
    pub as_of: Time,
    /// When it stopped being in step before.
    pub since: Time,
    /// The types to read.
    pub types: TypeSet,
    /// The types whose content it claims too.
    pub content: TypeSet,
    /// Whether to stop after the most recently saved trees.
    pub latest_only: bool,
}

/// Reads one life of a device.
#[derive(Clone)]
pub struct Reader {
    pub stage: Arc<Stage>,
    pub device: DevicePlan,
    pub space: Space,
}

impl Reader {
    /// Records each watched tree that the device reports as changed, until it stops.
    pub fn watch(self, changed: &mpsc::Receiver<(usize, Vec<TreeId>)>) {
        let (plan, recorder) = (&self.stage.plan, &self.stage.recorder);
        let has_preload = starts_in_step(plan, self.device.index);
        for (kind, trees) in changed {
            let is_old =
                |tree: &TreeId| has_preload && plan.find_preloaded(self.device.space, kind, tree.prefix()).is_some();
            let (old, new): (Vec<_>, Vec<_>) = trees.into_iter().partition(is_old);
            let note = |sightings: Vec<Sighting>| {
                let (device, at) = (self.device.index, recorder.now());
                for sighting in sightings {
                    recorder.note(&Entry::Sighting { device, at, sighting });
                }
            };
            // A tree that the device has stored in play is read by itself, which also takes its root.
            let each = || new.into_iter().try_for_each(|tree| self.read(kind, tree).map(|it| note(vec![it])));
            if self.read_together(kind, &old).map(note).and_then(|()| each()).is_none() {
                return;
            }
        }
    }

    /// Records the trees that changed while the device was behind. The latest go first, being the likeliest to be
    /// missing. It stops if `epoch` moves on.
    pub fn probe(self, claim: Claim, epoch: Arc<AtomicU64>) -> JoinHandle<()> {
        let began = epoch.load(SeqCst);
        let probing = std::thread::Builder::new().name("fleet-probe".into()).spawn(move || {
            let note = |sightings: Vec<Sighting>| {
                let probe = Probe { device: self.device.index, as_of: claim.as_of, content: claim.content, sightings };
                (epoch.load(SeqCst) == began).then(|| self.stage.recorder.note(&Entry::Probe(probe)))
            };
            self.read_claimed(claim, note);
        });
        probing.expect("a thread can be started")
    }

    /// Asks for an object as an app would that has come back at `began`, until its history has `change`. It gives up
    /// if the device dies, or the run `is_over`.
    pub fn fetch(
        self,
        tree: TreeId,
        change: ChangeId,
        began: Time,
        is_over: Arc<AtomicBool>,
    ) -> io::Result<JoinHandle<()>> {
        std::thread::Builder::new().name("fleet-fetch".into()).spawn(move || {
            let (mut last_heads, mut ended) = (Heads::default(), Time::MAX);
            while !is_over.load(SeqCst) {
                match self.space.fetch(tree, FETCH_PATIENCE) {
                    Err(Error::Closed) => break,
                    Ok(object) if object.entry.held_heads != last_heads => {
                        let (at, history) = (self.stage.recorder.now(), self.space.history(tree, None, usize::MAX));
                        if history.is_ok_and(|history| history.items.iter().any(|it| it.id == change)) {
                            ended = at;
                            break;
                        }
                        last_heads = object.entry.held_heads;
                    }
                    _ => std::thread::sleep(FETCH_PAUSE),
                }
            }
            self.stage.recorder.note(&Entry::Fetched { device: self.device.index, during: began..ended });
        })
    }

    fn read_claimed(&self, claim: Claim, note: impl Fn(Vec<Sighting>) -> Option<()>) -> Option<()> {
        let (plan, space) = (&self.stage.plan, self.device.space);
        let trail = &self.stage.trails[space];
        let changed = trail.back_from(claim.as_of, claim.since.saturating_sub(MARGIN));
        let changed = changed.chain(trail.back_from(claim.as_of + LEAD, claim.as_of));
        let mut changed = changed.filter(|(kind, _)| claim.types.has(*kind));
        let mut seen = HashSet::default();
        let read_each = |trees: &[(usize, TreeId)]| {
            let read = |some: &[(usize, TreeId)]| {
                some.iter().map(|&(kind, tree)| self.read(kind, tree)).collect::<Option<_>>()
            };
            trees.chunks(TREES_PER_ENTRY).try_for_each(|some| note(read(some)?))
        };
        let latest = changed.by_ref().filter(|(_, tree)| seen.insert(*tree)).take(LATEST_TREES);
        let mut latest: Vec<_> = latest.collect();
        // A device finds a tree soonest if it has the type of the last one.
        latest.sort_by_key(|(kind, _)| *kind);
        read_each(&latest)?;

        let mut rest: Vec<_> =
            changed.take_while(|_| !claim.latest_only).filter(|(_, tree)| !seen.contains(tree)).collect();
        for kind in claim.types.iter(plan.types.len()) {
            let sample = plan.preloaded(space, kind).choose_multiple(&mut rand::rng(), PRELOADED_PER_TYPE);
            rest.extend(sample.map(|tree| (kind, tree.id)));
        }
        // Prefixes order as the ids do, and compare faster.
        rest.sort_unstable_by(|a, b| (a.0, a.1.prefix()).cmp(&(b.0, b.1.prefix())).then_with(|| a.1.cmp(&b.1)));
        rest.dedup();
        let is_dense =
            |trees: &&[(usize, TreeId)]| trees.len() * DENSE_ONE_IN > plan.preloaded(space, trees[0].0).len();
        let (dense, sparse): (Vec<_>, Vec<_>) = rest.chunk_by(|a, b| a.0 == b.0).partition(is_dense);
        let take = |trees: &&[(usize, TreeId)]| self.unless_stopped(self.space.snapshot(&plan.types[trees[0].0]));
        let snapshots: Vec<_> = dense.iter().map(take).collect::<Option<_>>()?;
        sparse.into_iter().try_for_each(read_each)?;

        // Snapshots can wait, so they are read with the time that the devices which are still catching up leave.
        // That thread must hold no lock of theirs, and so records nothing itself.
        let (send, read) = mpsc::channel();
        let read_snapshots = move || {
            Priority::Last.take();
            for (snapshot, trees) in snapshots.into_iter().zip(dense) {
                trees.chunks(TREES_PER_SCAN).try_for_each(|some| {
                    let heads = snapshot.heads(&Vec::from_iter(some.iter().map(|(_, tree)| *tree)));
                    let sight = |(&(kind, tree), (known, held)): (_, _)| sighting(kind, tree, Some((&known, &held)));
                    send.send(heads.map(|heads| some.iter().zip(heads).map(sight).collect())).ok()
                })?;
            }
            Some(())
        };
        std::thread::scope(|scope| {
            scope.spawn(read_snapshots);
            read.into_iter().try_for_each(|sightings| match sightings {
                Ok(sightings) => note(sightings),
                // A device that has died since may have deleted the files.
                Err(error) => note(Vec::new()).and_then(|()| self.unless_stopped(Err(error.into()))),
            })
        })
    }

    /// What the device shows of some trees of one type; `None` if it has stopped.
    fn read_together(&self, kind: usize, trees: &[TreeId]) -> Option<Vec<Sighting>> {
        let entries = self.unless_stopped(self.space.entries(&self.stage.plan.types[kind], trees))?;
        Some(trees.iter().zip(&entries).map(|(tree, entry)| sighting(kind, *tree, entry.as_ref().map(heads))).collect())
    }

    /// What the device shows of a tree; `None` if it has stopped.
    fn read(&self, kind: usize, tree: TreeId) -> Option<Sighting> {
        let entry = match self.space.entry(tree) {
            Err(Error::NotFound(_) | Error::NotHeld(_)) => None,
            entry => Some(self.unless_stopped(entry)?),
        };
        Some(sighting(kind, tree, entry.as_ref().map(heads)))
    }

    fn unless_stopped<T>(&self, read: Result<T, Error>) -> Option<T> {
        if let Some(error) = read.as_ref().err().filter(|error| !matches!(error, Error::Closed)) {
            self.stage.fail(format!("{} cannot be read: {error}", self.stage.plan.device_name(self.device.index)));
        }
        read.ok()
    }
}

fn heads(entry: &instep_device::Entry) -> (&Heads, &Heads) {
    (&entry.heads, &entry.held_heads)
}

fn sighting(kind: usize, tree: TreeId, heads: Option<(&Heads, &Heads)>) -> Sighting {
    let (known, held) = heads.map(|(known, held)| (Mark::all(known), Mark::all(held))).unwrap_or_default();
    Sighting { kind: kind as u8, tree: tree.prefix(), known, held }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trail_gives_every_touch_between_two_times_and_the_latest_first() {
        let trail = Trail { touched: Mutex::default(), created: Mutex::default() };
        let at = |nth: usize| Time::from_millis(nth as u64);
        for nth in 0..4 * TOUCHES_PER_LOCK {
            trail.touch(at(nth), nth, TreeId([0; 32]));
        }
        for touches in [0, 1, TOUCHES_PER_LOCK, 2 * TOUCHES_PER_LOCK + 1] {
            let given = trail.back_from(at(7 + touches), at(7)).map(|(nth, _)| nth);
            assert!(given.eq((7..7 + touches).rev()), "{touches}");
        }
    }
}
