//! The taker's end of one copy, from its first piece until the store can install it.

use std::{collections::VecDeque, io};

use bytes::Bytes;
use instep_disk::{Job, Ticket};
use instep_model::{NodeIndex, SpaceId};
use instep_store::{Build, Built, Import, Result, Shown, Taken};
use instep_wire::{ConnId, Now, Position};

use super::{Note, WINDOW_BYTES};
use crate::{Output, message::Message, shared::Shared};

/// About how many bytes of pieces one job takes.
const JOB_BYTES: usize = 2 << 20;

pub(super) struct Transfer {
    pub source: NodeIndex,
    pub spaces: Vec<SpaceId>,
    /// From the answer to the dial until the giver's last word.
    pub conn: Option<ConnId>,
    pub heard: Now,
    /// That last word.
    pub covers: Option<Vec<(SpaceId, Vec<Position>)>>,
    pub work: Work,
    pieces: VecDeque<Bytes>,
    /// The jobs that write records, each with the bytes of the pieces that they came in.
    writes: VecDeque<(Option<Ticket<io::Result<()>>>, u64)>,
    received_bytes: u64,
    pub written_bytes: u64,
}

#[derive(Default)]
pub(super) enum Work {
    Waiting(Box<Import>),
    Taking(Ticket<(Box<Import>, Result<Taken>)>, u64),
    Building(Build),
    Built(Built),
    #[default]
    Over,
}

impl Transfer {
    pub fn new(source: NodeIndex, spaces: Vec<SpaceId>, import: Import, now: Now) -> Self {
        let (conn, covers, pieces, writes) = Default::default();
        let work = Work::Waiting(import.into());
        Self { source, spaces, conn, heard: now, covers, work, pieces, writes, received_bytes: 0, written_bytes: 0 }
    }

    /// Queues a piece. Returns false if the giver has not kept to its window.
    pub fn arrived(&mut self, piece: Bytes) -> bool {
        let is_within = self.received_bytes - self.written_bytes < WINDOW_BYTES;
        self.received_bytes += piece.len() as u64;
        self.pieces.push_back(piece.slice(1..));
        is_within
    }

    /// Collects what jobs have done, and starts the next. On the `beat` it speaks even if it has nothing new to say.
    pub fn advance(&mut self, shared: &mut Shared, beat: bool, shown: &mut impl FnMut(Shown)) -> Result<()> {
        let written_before = self.written_bytes;
        if let Work::Taking(ticket, bytes) = &self.work
            && let Some((import, taken)) = ticket.take()
        {
            let taken = taken?;
            let (job, ticket) = taken.write.unzip();
            taken.shown.into_iter().for_each(shown);
            shared.outputs.extend(job.map(Output::Job));
            self.writes.push_back((ticket, *bytes));
            self.work = Work::Waiting(import);
        }
        while let Some(outcome) =
            self.writes.front().and_then(|(job, _)| job.as_ref().map_or(Some(Ok(())), Ticket::take))
        {
            outcome?;
            self.written_bytes += self.writes.pop_front().map_or(0, |(_, bytes)| bytes);
        }
        if let Some(conn) = self.conn.filter(|_| beat || self.written_bytes > written_before) {
            shared.send(conn, &Message::Copy(Note::Written(self.written_bytes)));
        }
        self.work = match std::mem::take(&mut self.work) {
            Work::Waiting(import) if !self.pieces.is_empty() => self.take_pieces(shared, import),
            Work::Waiting(import) if self.covers.is_some() && self.writes.is_empty() => {
                let (build, jobs) = shared.log.store.build(*import)?;
                shared.outputs.extend(jobs.into_iter().map(Output::Job));
                Work::Building(build)
            }
            Work::Building(build) => build.finish()?.map_or_else(Work::Building, Work::Built),
            work => work,
        };
        Ok(())
    }

    fn take_pieces(&mut self, shared: &mut Shared, mut import: Box<Import>) -> Work {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while let Some(piece) = self.pieces.pop_front_if(|_| bytes < JOB_BYTES) {
            bytes += 1 + piece.len();
            pieces.push(piece);
        }
        let (job, ticket) = Job::new("take a copy", move || {
            let taken = import.take(&pieces);
            (import, taken)
        });
        shared.outputs.push_back(Output::Job(job));
        Work::Taking(ticket, bytes as u64)
    }
}
