//! Answering pulls and look-ups in jobs. A visit looks at the index, and the job reads the log, where most records are packed.

use std::{collections::BTreeMap, time::Duration};

use instep_compare::StoredType;
use instep_disk::Job;
use instep_model::{NodeIndex, Since, SpaceId, TreeId, TypeName};
use instep_store::{Lacking, Search, Store};
use instep_wire::{Channel, ConnId, LookUp, Now, RequestId, ToDevice};

use super::{
    look_ups::Sought,
    pulls::Pull,
    request::{Rank, pull_bytes, soon},
};
use crate::{
    jobs::{Ended, Jobs, Work},
    permit::Guarded,
    relay::StreamId,
    seam::Source,
};

/// The queue for the pulls of this node's own devices, unless an app waits for them.
const DEVICE_PULLS: usize = 2;

/// A pull of the membership may bring this much, however thin the link. Its cutoffs bear on the digest, and a short history
/// comes one answer to a round trip. A long answer goes on after a cut, in fragments.
const MEMBERS_BYTES: usize = 48 << 10;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Asker {
    Device(ConnId, Channel),
    Relay(NodeIndex, StreamId),
}

#[derive(Debug)]
pub(crate) enum Subject {
    Pull { ty: TypeName, trees: Vec<(TreeId, Since)>, is_urgent: bool },
    LookUp(LookUp),
}

/// A request whose answer is read from the log.
#[derive(Debug)]
pub(crate) struct Read {
    pub asker: Asker,
    pub request: RequestId,
    pub space: SpaceId,
    pub subject: Subject,
    /// About the longest answer.
    pub max_bytes: usize,
}

/// All that it takes to answer one, but for the log.
enum Plan {
    Pull(Pull),
    LookUp(Sought),
    PutOff,
}

impl Read {
    pub fn rank(&self) -> Rank {
        if matches!(self.subject, Subject::Pull { is_urgent: false, .. }) { Rank::Content } else { Rank::Awaited }
    }

    /// What an app waits for never waits behind other pulls, nor does a relay behind each of its owner's devices.
    fn queue(&self) -> usize {
        match (self.rank(), self.asker) {
            (Rank::Awaited, _) => 0,
            (_, Asker::Relay(..)) => 1,
            (_, Asker::Device(..)) => DEVICE_PULLS,
        }
    }

    fn guard(&self, answer: ToDevice) -> Guarded {
        let ty = if let Subject::Pull { ty, .. } = &self.subject { Some(ty.clone()) } else { None };
        Guarded::new(self.space, ty, answer)
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + if let Subject::Pull { trees, .. } = &self.subject { pull_bytes(trees) } else { 0 }
    }

    fn plan(&self, store: &Store) -> Option<Plan> {
        Some(match &self.subject {
            // A device that has yet to store the cutoff would take what it holds for lost.
            Subject::Pull { ty, .. } if store.is_type_dead(self.space, ty) => Plan::PutOff,
            Subject::Pull { ty, trees, .. } => {
                let warn = |error: &_| tracing::warn!(%error, "cannot read the index for a pull");
                let index = StoredType { store, space: self.space, ty };
                Plan::Pull(Pull::new(index, trees, self.max_bytes).inspect_err(warn).ok()?)
            }
            Subject::LookUp(what) => Plan::LookUp(Sought::new(store, self.space, what)),
        })
    }

    /// The work for any thread. That gives no answer if a record cannot be read.
    fn work(&self, store: &Store) -> Option<impl FnOnce() -> Option<ToDevice> + Send + use<>> {
        let (plan, log, &Self { request, max_bytes, .. }) = (self.plan(store)?, store.durable_log(), self);
        Some(move || {
            let mut is_sound = true;
            let read = |search: &Search, max_bytes| search.read(&log, max_bytes).inspect_err(|_| is_sound = false).ok();
            let answer = plan.answer(request, max_bytes, read);
            is_sound.then_some(answer)
        })
    }

    /// The answer from the store itself, which notes damage and so has it mended.
    fn answer_beside_damage(&self, store: &Store) -> Option<ToDevice> {
        let warn = |error: &_| tracing::warn!(%error, "cannot read a tree's history");
        let read = |search: &Search, max_bytes| search.read_in(store, max_bytes).inspect_err(warn).ok();
        Some(self.plan(store)?.answer(self.request, self.max_bytes, read))
    }
}

impl Plan {
    fn answer(
        self,
        request: RequestId,
        max_bytes: usize,
        mut read: impl FnMut(&Search, usize) -> Option<Lacking>,
    ) -> ToDevice {
        match self {
            Self::Pull(pull) => pull.answer(request, max_bytes, read),
            Self::LookUp(sought) => ToDevice::LookedUp { request, finding: sought.finding(|it| read(it, max_bytes)) },
            Self::PutOff => soon(request),
        }
    }
}

struct Reading;

impl Work for Reading {
    type Key = u64;
    type Waiter = ();
    type Outcome = Option<ToDevice>;

    const LABEL: &'static str = "read what a device lacks";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(10);
}

#[derive(Debug, Default)]
pub(crate) struct Reads {
    /// Those that are in line or running, by the numbers that their jobs go by.
    open: BTreeMap<u64, Read>,
    last_number: u64,
    queues: [Jobs<Reading>; 3],
    pub memory_bytes: usize,
}

impl Reads {
    pub fn add(&mut self, mut read: Read) {
        if matches!(&read.subject, Subject::Pull { ty, .. } if ty.is_members()) {
            read.max_bytes = read.max_bytes.max(MEMBERS_BYTES);
        }
        self.last_number += 1;
        self.memory_bytes += read.memory_bytes();
        self.queues[read.queue()].want(self.last_number);
        self.open.insert(self.last_number, read);
    }

    fn take(&mut self, number: u64) -> Option<Read> {
        self.open.remove(&number).inspect(|read| self.memory_bytes -= read.memory_bytes())
    }

    /// How many of this node's own devices have a pull in line.
    pub fn waiting_pulls(&self) -> usize {
        self.queues[DEVICE_PULLS].line_len()
    }

    pub fn next_job(&mut self) -> Option<Job> {
        self.queues.iter_mut().find_map(|jobs| jobs.unstarted.pop_front())
    }

    /// Begins the next that somebody `is_waiting` for. Gives those that have ended, each with its answer if it has one.
    pub fn tend(
        &mut self,
        source: &dyn Source,
        is_waiting: impl Fn(&Read) -> bool,
        now: Now,
    ) -> Vec<(Read, Option<Guarded>)> {
        let mut ended = Vec::new();
        for queue in 0..self.queues.len() {
            while let Some(Ended { key, outcome, .. }) = self.queues[queue].take_ended(now) {
                let Some(read) = self.take(key) else { continue };
                let in_store = || read.answer_beside_damage(source.store(read.space).ok()?);
                let answer = outcome.and_then(|answer| answer.or_else(in_store)).map(|answer| read.guard(answer));
                ended.push((read, answer));
            }
            while let Some((number, waiters)) = self.queues[queue].next_in_line() {
                let read = self.open.get(&number).filter(|read| is_waiting(read));
                match read.and_then(|read| read.work(source.store(read.space).ok()?)) {
                    Some(work) => self.queues[queue].start((number, waiters), now, work),
                    None => ended.extend(self.take(number).map(|read| (read, None))),
                }
            }
        }
        ended
    }
}
