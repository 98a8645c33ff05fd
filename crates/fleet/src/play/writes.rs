//! Decides when each write falls due, what it changes, and which device makes it.
//!
//! A space's stream of writes follows from the seed and the schedule. Every part draws all of it, and keeps the writes
//! that fall to its own devices.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_model::TreeId;
use rand::Rng as _;
use rand::seq::IndexedRandom;
use rand_distr::{Exp1, Zipf};

use super::Stage;
use crate::plan::schedule::{Condition, DeviceAction};
use crate::plan::workload::TypeSet;
use crate::plan::{Plan, Rng, Stream};
use crate::record::{Entry, Time};

/// After this many devices lacked its object a write takes another object, and after twice as many it starts one.
const TRIES_PER_OBJECT: u32 = 4;
/// Among more writers than this, guessing finds an able one sooner than listing them all.
const MANY_WRITERS: usize = 256;

/// One write.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub device: usize,
    pub kind: usize,
    /// The object to change, or `None` to start one.
    pub tree: Option<TreeId>,
    pub planned: Time,
    /// Whether the device was online at that time.
    pub online: bool,
    purpose: Purpose,
    tries: u32,
}

/// Why a write is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    /// It is one of the space's changes, which any writer can make.
    Stream,
    /// Its device adds it while offline.
    Offline,
    /// It is part of its device's backlog.
    Backlog,
}

impl Job {
    pub fn is_backlog(&self) -> bool {
        self.purpose == Purpose::Backlog
    }
}

/// Where writes come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Space(usize),
    Offline(usize),
}

struct SpaceStream {
    rng: Rng,
    per_s: f64,
    writers: Vec<usize>,
    /// How many of those are real. They come first.
    real_writers: usize,
    /// Objects of each type: those preloaded, and those that the stream has started.
    objects: Vec<u64>,
}

impl SpaceStream {
    /// How many of the writers can make a change to a type. Light ones have no large payloads.
    fn writers_for(&self, plan: &Plan, kind: usize) -> usize {
        if plan.may_be_large(kind) { self.real_writers } else { self.writers.len() }
    }
}

/// The writes of the spaces that this part follows.
pub struct Writes<'a> {
    stage: &'a Stage,
    conditions: Vec<Condition>,
    streams: Vec<Option<SpaceStream>>,
    /// For the draws that other parts cannot foresee.
    rng: Rng,
    due: BTreeSet<(Time, Source)>,
    /// Writes due before this are drawn and not made: the part was dead.
    first: Time,
}

impl<'a> Writes<'a> {
    pub fn new(stage: &'a Stage) -> Self {
        let plan = &*stage.plan;
        let streams = plan.spaces.iter().enumerate().map(|(index, space)| {
            let writers: Vec<_> = space.devices.iter().copied().filter(|&device| plan.is_writer(device)).collect();
            let real_writers = writers.partition_point(|&device| !plan.devices[device].light);
            let rng = plan.rng(Stream::Writes, index as u64);
            let stream = SpaceStream { rng, per_s: 0.0, writers, real_writers, objects: space.objects.clone() };
            (stage.follows_writes(index) && !stream.writers.is_empty()).then_some(stream)
        });
        let mut writes = Self {
            stage,
            conditions: Condition::at_start(plan),
            streams: streams.collect(),
            rng: plan.rng(Stream::Local, stage.part.index as u64),
            due: BTreeSet::new(),
            first: Time::ZERO,
        };
        for (index, space) in plan.spaces.iter().enumerate() {
            writes.set_rate(Time::ZERO, index, plan.workload.spaces[space.table].changes_per_s * space.scale);
        }
        writes
    }

    pub fn set_rate(&mut self, at: Time, space: usize, per_s: f64) {
        self.due.retain(|(_, source)| *source != Source::Space(space));
        if let Some(stream) = &mut self.streams[space] {
            stream.per_s = per_s;
            self.due.extend(arrival(at, per_s, &mut stream.rng).map(|at| (at, Source::Space(space))));
        }
    }

    pub fn apply(&mut self, at: Time, device: usize, action: DeviceAction) {
        let had_way = self.conditions[device].has_way();
        self.conditions[device].apply(action);
        let plan = &self.stage.plan;
        if self.stage.plays(device) && plan.is_writer(device) {
            match (had_way, self.conditions[device].has_way()) {
                (true, false) => self.plan_offline(at, device),
                (false, true) => self.due.retain(|(_, source)| *source != Source::Offline(device)),
                _ => {}
            }
        }
    }

    /// What a device selects, by the schedule.
    pub fn types_of(&self, device: usize) -> TypeSet {
        self.conditions[device].types
    }

    /// When the next write falls due.
    pub fn next_at(&self) -> Option<Time> {
        self.due.first().map(|(at, _)| *at)
    }

    /// Draws the next write, and returns it if a device of this part is to make it.
    pub fn draw(&mut self) -> Option<Job> {
        let job = match self.due.pop_first()? {
            (at, Source::Space(space)) => self.draw_for_space(at, space),
            (at, Source::Offline(device)) => self.draw_offline(at, device),
        };
        job.filter(|job| job.planned >= self.first)
    }

    /// One write of a device's backlog, if this part plays that device.
    pub fn backlog(&self, at: Time, device: usize) -> Option<Job> {
        let (kind, _) = self.stage.plan.backlog_of(device).filter(|_| self.stage.plays(device))?;
        Some(Job { device, kind, tree: None, planned: at, online: false, purpose: Purpose::Backlog, tries: 0 })
    }

    pub fn skip_before(&mut self, first: Time) {
        self.first = first;
    }

    fn draw_for_space(&mut self, at: Time, space: usize) -> Option<Job> {
        let stage = self.stage;
        let stream = self.streams[space].as_mut()?;
        self.due.extend(arrival(at, stream.per_s, &mut stream.rng).map(|at| (at, Source::Space(space))));
        let kind = pick_kind(&stage.plan, TypeSet::ALL, &mut stream.rng)?;
        let writers = &stream.writers[..stream.writers_for(&stage.plan, kind)];
        let Some(device) = pick_writer(&self.conditions, writers, kind, &mut stream.rng) else {
            if stage.plays(stream.writers[0]) {
                stage.recorder.note(&Entry::Unwritten { writes: 1 });
            }
            return None;
        };
        let rank = pick_rank(&stage.plan, space, kind, stream.objects[kind], &mut stream.rng);
        stream.objects[kind] += u64::from(rank.is_none());
        let tree = rank.and_then(|rank| self.tree(space, kind, rank));
        if !stage.plays(device) {
            if let Some(tree) = tree {
                stage.touch(at, space, kind, tree);
            }
            return None;
        }
        let online = self.conditions[device].is_online();
        Some(Job { device, kind, tree, planned: at, online, purpose: Purpose::Stream, tries: 0 })
    }

    fn plan_offline(&mut self, after: Time, device: usize) {
        let per_s = self.stage.plan.group_of(device).offline_writes_per_s;
        self.due.extend(arrival(after, per_s, &mut self.rng).map(|at| (at, Source::Offline(device))));
    }

    fn draw_offline(&mut self, at: Time, device: usize) -> Option<Job> {
        self.plan_offline(at, device);
        let condition = Some(self.conditions[device]).filter(Condition::is_alive)?;
        let plan = &self.stage.plan;
        let large = (0..plan.types.len()).filter(|&kind| plan.devices[device].light && plan.may_be_large(kind));
        let kind = pick_kind(plan, condition.types.without(large.fold(TypeSet::NONE, TypeSet::with)), &mut self.rng)?;
        let tree = self.any_tree(self.stage.plan.devices[device].space, kind);
        Some(Job { device, kind, tree, planned: at, online: false, purpose: Purpose::Offline, tries: 0 })
    }

    /// Finds another device, or another object, for a write whose device did not hold its object.
    pub fn retry(&mut self, mut job: Job) -> Option<Job> {
        let (stage, space) = (self.stage, self.stage.plan.devices[job.device].space);
        let stream = self.streams[space].as_ref()?;
        let mut writers = stream.writers[..stream.writers_for(&stage.plan, job.kind)].to_vec();
        writers
            .retain(|&device| if job.purpose == Purpose::Stream { stage.plays(device) } else { device == job.device });
        let Some(device) = pick_writer(&self.conditions, &writers, job.kind, &mut self.rng) else {
            stage.recorder.note(&Entry::Unwritten { writes: 1 });
            return None;
        };
        job.tries += 1;
        if job.tries >= TRIES_PER_OBJECT {
            job.tree = self.any_tree(space, job.kind).filter(|_| job.tries < 2 * TRIES_PER_OBJECT);
        }
        Some(Job { device, online: job.online && self.conditions[device].is_online(), ..job })
    }

    fn any_tree(&mut self, space: usize, kind: usize) -> Option<TreeId> {
        let objects = self.streams[space].as_ref()?.objects[kind];
        let rank = pick_rank(&self.stage.plan, space, kind, objects, &mut self.rng)?;
        self.tree(space, kind, rank)
    }

    /// The object of a given popularity: the preloaded ones first, then those created, oldest first.
    fn tree(&self, space: usize, kind: usize, rank: usize) -> Option<TreeId> {
        let preloaded = self.stage.plan.preloaded(space, kind);
        // Stepping by a prime spreads the popular objects over the ids, so that they share no page or range.
        const STRIDE: u64 = 2_147_483_647;
        match rank.checked_sub(preloaded.len()) {
            Some(nth) => self.stage.trails[space].created(kind, nth),
            None => Some(preloaded[((rank as u64 + 1) * STRIDE % preloaded.len() as u64) as usize].id),
        }
    }
}

/// The next arrival of a Poisson process, unless there is none.
fn arrival(after: Time, per_s: f64, rng: &mut Rng) -> Option<Time> {
    after.checked_add(Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) / per_s).ok()?)
}

fn pick_kind(plan: &Plan, among: TypeSet, rng: &mut Rng) -> Option<usize> {
    let kinds: Vec<usize> = among.iter(plan.types.len()).collect();
    kinds.choose_weighted(rng, |&kind| plan.workload.types[kind].writes).ok().copied()
}

/// An online writer that selects the type; failing that an offline one; failing that a dead one, for when it restarts.
fn pick_writer(conditions: &[Condition], writers: &[usize], kind: usize, rng: &mut Rng) -> Option<usize> {
    if writers.len() > MANY_WRITERS {
        let mut guesses = std::iter::repeat_with(|| writers[rng.random_range(0..writers.len())]).take(MANY_WRITERS);
        let lucky = guesses.find(|&device| conditions[device].types.has(kind) && conditions[device].is_online());
        if lucky.is_some() {
            return lucky;
        }
    }
    let tiers: [fn(&Condition) -> bool; 3] = [Condition::is_online, Condition::is_alive, |_| true];
    tiers.into_iter().find_map(|fit| {
        let able =
            writers.iter().copied().filter(|&device| conditions[device].types.has(kind) && fit(&conditions[device]));
        able.collect::<Vec<_>>().choose(rng).copied()
    })
}

/// Which of `objects` a write changes, from 0 for the most popular; `None` if it starts one.
fn pick_rank(plan: &Plan, space: usize, kind: usize, objects: u64, rng: &mut Rng) -> Option<usize> {
    if rng.random_bool(plan.workload.types[kind].creates) {
        return None;
    }
    let zipf = Zipf::new(objects as f64, plan.workload.spaces[plan.spaces[space].table].zipf).ok()?;
    Some(rng.sample::<f64, _>(zipf) as usize - 1)
}
