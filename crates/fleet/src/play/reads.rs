//! Reading a real device during play: watched trees as they change, and recent trees when it claims to be in step.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use foldhash::HashSet;
use instep_device::{Error, Query, Space};
use instep_model::TreeId;
use rand::seq::IndexedRandom;

use super::Stage;
use crate::plan::workload::TypeSet;
use crate::plan::{DevicePlan, Plan};
use crate::record::{Entry, Mark, Probe, Sighting, Time};

/// How many of the most recently saved trees are read before all others, and again after a crash.
const LATEST_TREES: usize = 2_000;
/// Listing this many trees costs about as much as looking one up.
const LISTED_PER_LOOKUP: usize = 40;
const LIST_PAGE: usize = 1_024;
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
            let note = |sightings: Vec<Sighting>| {
                let probe = Probe { device: self.device.index, as_of: claim.as_of, content: claim.content, sightings };
                (epoch.load(SeqCst) == began).then(|| self.stage.recorder.note(&Entry::Probe(probe)))
            };
            self.read_claimed(claim, note);
        })
    }

    fn read_claimed(&self, claim: Claim, note: impl Fn(Vec<Sighting>) -> Option<()>) -> Option<()> {
        let (plan, space) = (&self.stage.plan, self.device.space);
        let trail = &self.stage.trails[space];
        let mut seen = HashSet::default();
        let changed = trail.back_from(claim.as_of, claim.since.saturating_sub(MARGIN));
        let changed = changed.chain(trail.back_from(claim.as_of + LEAD, claim.as_of));
        let mut changed = changed.filter(|(kind, tree)| claim.types.has(*kind) && seen.insert(*tree));
        let read_each = |trees: &[(usize, TreeId)]| {
            let read = |some: &[(usize, TreeId)]| {
                some.iter().map(|&(kind, tree)| self.read(kind, tree)).collect::<Option<_>>()
            };
            trees.chunks(TREES_PER_ENTRY).try_for_each(|some| note(read(some)?))
        };
        read_each(&changed.by_ref().take(LATEST_TREES).collect::<Vec<_>>())?;

        let mut rest: Vec<_> = changed.take_while(|_| !claim.latest_only).collect();
        for kind in claim.types.iter(plan.types.len()) {
            let sample = plan.preloaded(space, kind).choose_multiple(&mut rand::rng(), PRELOADED_PER_TYPE);
            rest.extend(sample.map(|tree| (kind, tree.id)));
        }
        rest.sort_unstable();
        rest.dedup();
        rest.chunk_by(|a, b| a.0 == b.0).try_for_each(|trees| {
            let dense = trees.len() * LISTED_PER_LOOKUP > plan.preloaded(space, trees[0].0).len();
            if dense { self.read_by_listing(trees, &note) } else { read_each(trees) }
        })
    }

    /// Reads `trees`, which are of one type and in order, by going through the list of that type.
    fn read_by_listing(&self, mut trees: &[(usize, TreeId)], note: impl Fn(Vec<Sighting>) -> Option<()>) -> Option<()> {
        let mut query =
            Query { ty: Some(self.stage.plan.types[trees[0].0].clone()), limit: LIST_PAGE, ..Query::default() };
        while !trees.is_empty() {
            let page = self.unless_stopped(self.space.list(&query))?;
            let here;
            (here, trees) =
                trees.split_at(trees.partition_point(|(_, tree)| page.next.is_none_or(|last| *tree <= last)));
            let find = |tree| page.items.binary_search_by_key(&tree, |entry| entry.id).ok().map(|at| &page.items[at]);
            note(here.iter().map(|&(kind, tree)| sighting(kind, tree, find(tree))).collect())?;
            query.after = page.next;
        }
        Some(())
    }

    /// What the device shows of a tree; `None` if it has stopped.
    fn read(&self, kind: usize, tree: TreeId) -> Option<Sighting> {
        let entry = match self.space.entry(tree) {
            Err(Error::NotFound(_) | Error::NotHeld(_)) => None,
            entry => Some(self.unless_stopped(entry)?),
        };
        Some(sighting(kind, tree, entry.as_ref()))
    }

    fn unless_stopped<T>(&self, read: Result<T, Error>) -> Option<T> {
        if let Some(error) = read.as_ref().err().filter(|error| !matches!(error, Error::Closed)) {
            self.stage.fail(format!("{} cannot be read: {error}", self.stage.plan.device_name(self.device.index)));
        }
        read.ok()
    }
}

fn sighting(kind: usize, tree: TreeId, entry: Option<&instep_device::Entry>) -> Sighting {
    let (known, held) = entry.map(|entry| (Mark::all(&entry.heads), Mark::all(&entry.held_heads))).unwrap_or_default();
    Sighting { kind: kind as u8, tree: tree.prefix(), known, held }
}
