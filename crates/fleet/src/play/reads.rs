//! Reading a real device during play: watched trees as they change, and recent trees when it claims to be in step.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use foldhash::HashSet;
use instep_device::{Error, Space};
use instep_model::TreeId;
use rand::seq::IndexedRandom;

use super::Stage;
use crate::plan::workload::TypeSet;
use crate::plan::{DevicePlan, Plan};
use crate::record::{Entry, Mark, Marks, Probe, Sighting, Time};

/// How many of the most recently saved trees are read again after a crash.
pub const TREES_AFTER_CRASH: usize = 2_000;
/// How many preloaded trees of each type a probe reads besides those that changed, for joins and widenings.
const PRELOADED_PER_TYPE: usize = 50;
/// A device in step can still be a beat behind, so a probe reaches back this far before it left.
const MARGIN: Duration = Duration::from_secs(5);
/// How far past the claim a probe starts, since an author hears of a save some time after it happened.
const LEAD: Duration = Duration::from_secs(1);
const TREES_PER_ENTRY: usize = 512;

/// The trees of one space that this part knows to have changed, in order of time.
pub struct Trail {
    space: usize,
    touched: Mutex<Vec<(Time, usize, TreeId)>>,
    /// The trees of each type that this part's devices have created.
    created: Mutex<(Vec<Vec<TreeId>>, HashSet<TreeId>)>,
}

impl Trail {
    pub fn new(space: usize, plan: &Plan) -> Self {
        let created = Mutex::new((vec![Vec::new(); plan.types.len()], HashSet::default()));
        Self { space, touched: Mutex::default(), created }
    }

    /// Notes that some part is changing this tree.
    pub fn touch(&self, at: Time, kind: usize, tree: TreeId) {
        let mut touched = self.touched.lock().expect("no panic while pushing");
        let at = touched.last().map_or(at, |last| last.0.max(at));
        touched.push((at, kind, tree));
    }

    /// Notes that a change by a device of this part was saved.
    pub fn saved(&self, at: Time, kind: usize, tree: TreeId, plan: &Plan) {
        self.touch(at, kind, tree);
        if plan.find_preloaded(self.space, kind, tree.prefix()).is_none() {
            let (lists, listed) = &mut *self.created.lock().expect("no panic while pushing");
            lists[kind].extend(listed.insert(tree).then_some(tree));
        }
    }

    /// The `nth` created tree of a type, counting round if there are fewer.
    pub fn created(&self, kind: usize, nth: usize) -> Option<TreeId> {
        let trees = &self.created.lock().expect("no panic while pushing").0[kind];
        nth.checked_rem(trees.len()).map(|at| trees[at])
    }

    /// The trees touched between two times, the latest first. It takes the lock for one tree at a time.
    fn back_from(&self, until: Time, since: Time) -> impl Iterator<Item = (usize, TreeId)> {
        let touched = || self.touched.lock().expect("no panic while pushing");
        let [first, end] = [since, until].map(|at| touched().partition_point(|entry| entry.0 < at));
        (first..end).rev().map(move |at| touched()[at]).map(|(_, kind, tree)| (kind, tree))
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
    pub most_trees: usize,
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
        for (kind, trees) in changed {
            for tree in trees {
                let Some(sighting) = self.read(kind, tree) else { return };
                let at = self.stage.recorder.now();
                self.stage.recorder.note(&Entry::Sighting { device: self.device.index, at, sighting });
            }
        }
    }

    /// Records the trees that changed while the device was behind. The latest go first, being the likeliest to be
    /// missing. It stops if `epoch` moves on.
    pub fn probe(self, claim: Claim, epoch: Arc<AtomicU64>) -> JoinHandle<()> {
        let began = epoch.load(SeqCst);
        std::thread::spawn(move || {
            let (plan, space) = (&self.stage.plan, self.device.space);
            let trail = &self.stage.trails[space];
            let mut seen = HashSet::default();
            let changed = trail.back_from(claim.as_of, claim.since.saturating_sub(MARGIN));
            let mut changed = changed.chain(trail.back_from(claim.as_of + LEAD, claim.as_of));
            let first: Vec<_> = changed.by_ref().take(TREES_PER_ENTRY).collect();
            let preloaded = claim.types.iter(plan.types.len()).flat_map(|kind| {
                let sample = plan.preloaded(space, kind).choose_multiple(&mut rand::rng(), PRELOADED_PER_TYPE);
                sample.map(move |tree| (kind, tree.id))
            });
            let trees = first.into_iter().chain(preloaded).chain(changed);
            let mut trees =
                trees.filter(|(kind, tree)| claim.types.has(*kind) && seen.insert(*tree)).take(claim.most_trees);
            loop {
                let some = trees.by_ref().take(TREES_PER_ENTRY).map(|(kind, tree)| self.read(kind, tree));
                let sightings =
                    some.collect::<Option<Vec<_>>>().filter(|read| !read.is_empty() && epoch.load(SeqCst) == began);
                let Some(sightings) = sightings else { return };
                let probe = Probe { device: self.device.index, as_of: claim.as_of, content: claim.content, sightings };
                self.stage.recorder.note(&Entry::Probe(probe));
            }
        })
    }

    /// What the device shows of a tree; `None` if it has stopped.
    fn read(&self, kind: usize, tree: TreeId) -> Option<Sighting> {
        let (known, held) = match self.space.entry(tree) {
            Ok(entry) => (Mark::all(&entry.heads), Mark::all(&entry.held_heads)),
            Err(Error::NotFound(_) | Error::NotHeld(_)) => (Marks::new(), Marks::new()),
            Err(Error::Closed) => return None,
            Err(error) => {
                self.stage
                    .fail(format!("{} cannot read {tree}: {error}", self.stage.plan.device_name(self.device.index)));
                return None;
            }
        };
        Some(Sighting { kind: kind as u8, tree: tree.prefix(), known, held })
    }
}
