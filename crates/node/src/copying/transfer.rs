//! The taker's end of one copy, from its first piece until the store can install it.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use bytes::Bytes;
use instep_disk::{Job, Ticket};
use instep_model::{NodeIndex, SpaceId};
use instep_payload::Files;
use instep_store::{Baseline, Build, Built, Import, Records, Result, Shown, Taken, Tally};
use instep_wire::{ConnId, Now, Position};

use super::{Note, OF_PAYLOAD, OF_STORE, parcels, sources::Class, window};
use crate::{log::Log, protocol::Message, ready::Ready};

/// The most bytes of pieces that one job takes in.
const TAKEN_BYTES: u64 = 64 << 20;
/// How many jobs write records at a time, and how much each takes. One of them is mostly in an fsync.
const RECORD_WRITERS: (usize, u64) = (3, 16 << 20);
/// The same for payloads. Each takes an fsync of its own, and a file system commits those that it is given together at once.
const PAYLOAD_WRITERS: (usize, u64) = (48, 512 << 10);

pub(super) struct Transfer {
    pub source: NodeIndex,
    pub class: Class,
    pub spaces: Vec<SpaceId>,
    /// From the answer to the dial until the giver's last word.
    pub conn: Option<ConnId>,
    pub heard: Now,
    /// That last word.
    pub covers: Option<Vec<(SpaceId, Vec<Position>)>>,
    /// When the giver was told to send the records.
    pub proceeds_since: Option<Now>,
    pub work: Work,
    /// For heads alone: what the own index had of the spaces that were asked for since the last job began.
    pub baselines: Vec<Baseline>,
    /// For heads alone: the spaces whose heads have come but do not add up with the own yet, and since when.
    differing: BTreeMap<SpaceId, Now>,
    pieces: Queue<Bytes>,
    records: Writes<Records>,
    payloads: Writes<Bytes>,
    pub received_bytes: u64,
    /// What had been received at the last dial.
    pub dialled_at_bytes: u64,
    pub written_bytes: u64,
    /// What had been received at the last heartbeat.
    pub beat_at_bytes: u64,
}

#[derive(Default)]
pub(super) enum Work {
    Waiting(Sink),
    Taking(Ticket<(Sink, Result<AllTaken>)>),
    Building(Build),
    Built(Built),
    #[default]
    Over,
}

/// What the pieces go into.
pub(super) enum Sink {
    Copy(Box<Import>),
    Heads(Tally),
}

impl Sink {
    fn take(&mut self, piece: &Bytes) -> Result<Taken> {
        match self {
            Self::Copy(import) => import.take(piece),
            Self::Heads(tally) => Ok(Taken { shown: tally.take(piece)?, records: None }),
        }
    }
}

/// Something, and the length of the piece that it came in.
type Counted<T> = (T, u64);
type AllTaken = Vec<Counted<Taken>>;

struct Queue<T>(VecDeque<Counted<T>>);

impl<T> Queue<T> {
    /// All that waits, up to about so many bytes.
    fn take(&mut self, most_bytes: u64) -> Vec<Counted<T>> {
        let mut bytes = 0;
        std::iter::from_fn(|| self.0.pop_front_if(|_| bytes < most_bytes).inspect(|(_, len)| bytes += len)).collect()
    }
}

/// What waits to be written, and the jobs that are writing.
struct Writes<T> {
    waiting: Queue<T>,
    jobs: Vec<Counted<Ticket<io::Result<()>>>>,
}

impl<T: Send + 'static> Writes<T> {
    fn new() -> Self {
        Self { waiting: Queue(VecDeque::new()), jobs: Vec::new() }
    }

    /// Starts further jobs, and returns how many bytes of pieces those that have ended wrote.
    fn advance(
        &mut self,
        ready: &mut Ready,
        (writers, job_bytes): (usize, u64),
        write: impl Fn(Vec<T>) -> io::Result<()> + Clone + Send + 'static,
    ) -> io::Result<u64> {
        let mut written_bytes = 0;
        for (job, bytes) in std::mem::take(&mut self.jobs) {
            match job.take().transpose()? {
                Some(()) => written_bytes += bytes,
                None => self.jobs.push((job, bytes)),
            }
        }
        while self.jobs.len() < writers && !self.waiting.0.is_empty() {
            let (items, lens): (Vec<_>, Vec<_>) = self.waiting.take(job_bytes).into_iter().unzip();
            let write = write.clone();
            let (job, ticket) = Job::new("write a copy", move || write(items));
            self.jobs.push((ticket, lens.iter().sum()));
            ready.start(job);
        }
        Ok(written_bytes)
    }
}

impl Transfer {
    pub fn new(source: NodeIndex, class: Class, spaces: Vec<SpaceId>, sink: Sink, now: Now) -> Self {
        Self {
            source,
            class,
            spaces,
            conn: None,
            heard: now,
            proceeds_since: None,
            covers: None,
            work: Work::Waiting(sink),
            baselines: Vec::new(),
            differing: BTreeMap::new(),
            pieces: Queue(VecDeque::new()),
            records: Writes::new(),
            payloads: Writes::new(),
            received_bytes: 0,
            dialled_at_bytes: 0,
            written_bytes: 0,
            beat_at_bytes: 0,
        }
    }

    /// Lets the giver forget the copy.
    pub fn hang_up(&mut self, ready: &mut Ready) {
        if let Some(conn) = self.conn.take() {
            ready.send(conn, &Message::Copy(Note::Ended));
            ready.close(conn);
        }
    }

    /// Queues a piece. Returns false if it is of no known kind, or the giver has not kept to its window.
    pub fn arrived(&mut self, piece: &Bytes) -> bool {
        let (queue, rest) = match piece.split_first_chunk() {
            Some((&OF_STORE, rest)) => (&mut self.pieces, rest),
            Some((&OF_PAYLOAD, rest)) => (&mut self.payloads.waiting, rest),
            _ => return false,
        };
        let is_within = self.received_bytes - self.written_bytes < window::MOST_BYTES;
        self.received_bytes += piece.len() as u64;
        queue.0.push_back((piece.slice_ref(rest), piece.len() as u64));
        is_within
    }

    /// Since when some space's heads have failed to add up with the own.
    pub fn differs_since(&self) -> Option<Now> {
        self.differing.values().copied().min()
    }

    /// Collects what jobs have done, and starts the next. On the `beat` it speaks even if it has nothing new to say.
    pub fn advance(
        &mut self,
        log: &mut Log,
        ready: &mut Ready,
        files: &Files,
        beat: bool,
        shown: &mut impl FnMut(Shown),
        now: Now,
    ) -> Result<()> {
        let written_before = self.written_bytes;
        if let Work::Taking(ticket) = &self.work
            && let Some((sink, all)) = ticket.take()
        {
            for (taken, bytes) in all? {
                taken.shown.into_iter().for_each(&mut *shown);
                match taken.records {
                    Some(records) => self.records.waiting.0.push_back((records, bytes)),
                    None => self.written_bytes += bytes,
                }
            }
            if let Sink::Heads(tally) = &sink {
                let since = |space| self.differing.get(space).copied().unwrap_or(now);
                self.differing = tally.differing().iter().map(|space| (*space, since(space))).collect();
            }
            self.work = Work::Waiting(sink);
        }
        let files = files.clone();
        self.written_bytes +=
            self.records.advance(ready, RECORD_WRITERS, |all| all.into_iter().try_for_each(Records::write))?;
        self.written_bytes += self.payloads.advance(ready, PAYLOAD_WRITERS, move |all| parcels::store(&files, &all))?;
        if let Some(conn) = self.conn.filter(|_| beat || self.written_bytes > written_before) {
            ready.send(conn, &Message::Copy(Note::Written(self.written_bytes)));
        }
        self.work = match std::mem::take(&mut self.work) {
            Work::Waiting(sink) if !self.pieces.0.is_empty() => self.take_pieces(ready, sink),
            Work::Waiting(Sink::Copy(import)) if self.covers.is_some() && self.written_bytes == self.received_bytes => {
                let (build, jobs) = log.store.build(*import)?;
                ready.start_all(jobs);
                Work::Building(build)
            }
            Work::Building(build) => build.finish()?.map_or_else(Work::Building, Work::Built),
            work => work,
        };
        Ok(())
    }

    fn take_pieces(&mut self, ready: &mut Ready, mut sink: Sink) -> Work {
        if let Sink::Heads(tally) = &mut sink {
            for baseline in self.baselines.drain(..) {
                tally.start_from(baseline);
            }
        }
        let pieces = self.pieces.take(TAKEN_BYTES);
        let (job, ticket) = Job::new("take a copy", move || {
            let taken = pieces.into_iter().map(|(piece, bytes)| Ok((sink.take(&piece)?, bytes))).collect();
            (sink, taken)
        });
        ready.start(job);
        Work::Taking(ticket)
    }
}
