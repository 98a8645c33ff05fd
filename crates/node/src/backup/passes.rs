//! Answering `cluster backup`. Jobs read and encode the log, one at a time for each command, so the saving thread only passes bytes on.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use instep_disk::{Job, Ticket};
use instep_model::SpaceId;
use instep_payload::Files;
use instep_rules::Reliance;
use instep_store::{DurableLog, Entry, Error, Logged, Offset, Record};
use instep_wire::{ConnId, Cut, Now, PayloadKey, PayloadPart, Position};

use super::{news::News, parcels::ParcelBuilder};
use crate::{
    backup_protocol::{
        BackupReply, BackupRequest, BySpace, Coverage, Horizon, OPEN_CHUNKS, OPEN_PIECES, Parcel, RoundBegun,
    },
    ledger::Ledger,
    log::{Log, record_of},
    protocol::Round,
    ready::Ready,
    replication::{Clearance, Replication},
    sessions::{Barriers, Outcome},
};

/// The most of the log that one job reads, if little of it is wanted.
const JOB_BYTES: u64 = 16 << 20;
const PIECE_BYTES: usize = 1 << 20;
/// For how long the spaces of a round that have passed their barriers wait for the others.
const WAIT_FOR_STRAGGLERS: Duration = Duration::from_millis(300);

/// The part of the log that is to be read for each space.
type Ranges = HashMap<SpaceId, Range<Offset>>;

#[derive(Default)]
pub(crate) struct Backups {
    commands: BTreeMap<ConnId, Command>,
    pub news: News,
}

#[derive(Default)]
struct Command {
    stage: Stage,
    chunks: VecDeque<(SpaceId, Ticket<BackupReply>)>,
    /// The version of the last map that it was sent.
    map_version: u64,
    /// The cuts with which its last round has ended, and the spaces that a round has last listed.
    last_cuts: Vec<(SpaceId, Cut)>,
    last_listed: Option<BTreeSet<SpaceId>>,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum Kind {
    #[default]
    Plain,
    /// One of the many of a backup that follows.
    Round,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Asked(Kind, Vec<(SpaceId, Cut)>),
    AwaitingBarriers(Awaiting),
    Reading(Pass),
}

#[derive(Default)]
struct Awaiting {
    kind: Kind,
    /// Each space's round, and where its range will start.
    barriers: BTreeMap<SpaceId, (Round, Offset)>,
    coverage: Vec<(SpaceId, Coverage)>,
    map_stage: (u64, u8),
    waits_for_all_until: Now,
}

struct Pass {
    kind: Kind,
    /// A space may be dropped at any later stage of the map.
    map_stage: (u64, u8),
    ranges: Arc<Ranges>,
    cuts: Vec<(SpaceId, Cut)>,
    unread: Range<Offset>,
    /// The deletions that stand in for what has been omitted.
    reliance: Reliance,
    job: Option<Ticket<instep_store::Result<Read>>>,
    unsent: Bytes,
    wanted_pieces: usize,
    has_ended: bool,
}

struct Read {
    parcel: Bytes,
    end: Offset,
    reliance: Reliance,
}

impl Backups {
    /// Returns false if the command has asked for too much at once.
    pub fn hear(&mut self, ready: &mut Ready, files: &Files, conn: ConnId, request: BackupRequest) -> bool {
        let command = self.commands.entry(conn).or_default();
        match (request, &mut command.stage) {
            (BackupRequest::Begin(spaces), stage) => *stage = Stage::Asked(Kind::Plain, spaces),
            (BackupRequest::BeginRound(spaces), stage) => {
                let last_cuts = std::mem::take(&mut command.last_cuts);
                *stage = Stage::Asked(Kind::Round, spaces.unwrap_or(last_cuts));
            }
            (BackupRequest::Piece, Stage::Reading(pass)) => {
                pass.wanted_pieces += 1;
                return pass.wanted_pieces <= OPEN_PIECES;
            }
            (BackupRequest::Piece, _) => {}
            (BackupRequest::Chunk { .. }, _) if command.chunks.len() >= OPEN_CHUNKS => return false,
            (BackupRequest::Chunk { key, chunk }, _) => {
                let (files, space) = (files.clone(), key.space);
                let (job, ticket) = Job::new("back up", move || read_chunk(&files, &key, chunk));
                command.chunks.push_back((space, ticket));
                ready.start(job);
            }
            (BackupRequest::Progress(progress), _) => self.news.hear_progress(progress),
        }
        true
    }

    pub fn closed(&mut self, conn: ConnId) {
        self.commands.remove(&conn);
    }

    pub fn awaits_barrier(&self, space: &SpaceId) -> bool {
        let mut stages = self.commands.values().map(|command| &command.stage);
        stages.any(|stage| matches!(stage, Stage::AwaitingBarriers(it) if it.barriers.contains_key(space)))
    }

    /// The commands that are now to be sent the map of this `version`. They would otherwise go on asking a space's former owners.
    pub fn take_unaware_of(&mut self, version: u64) -> Vec<ConnId> {
        let mut unaware = Vec::new();
        for (conn, command) in self.commands.iter_mut().filter(|(_, command)| command.map_version != version) {
            command.map_version = version;
            unaware.push(*conn);
        }
        unaware
    }

    /// Takes a turn's steps, and gives the replies.
    pub fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        barriers: &mut Barriers,
        now: Now,
    ) -> Vec<(ConnId, BackupReply)> {
        let mut replies = Vec::new();
        for (&conn, Command { stage, chunks, last_cuts, last_listed, .. }) in &mut self.commands {
            while let Some((space, ticket)) = chunks.front()
                && let Some(mut reply) = ticket.take()
            {
                if reply == BackupReply::Chunk(None) && !is_settled_owner(ledger, replication, *space) {
                    reply = BackupReply::ChunkInDoubt;
                }
                chunks.pop_front();
                replies.push((conn, reply));
            }
            if let Stage::Asked(kind, spaces) = stage {
                let awaiting = Awaiting::new(log, ledger, replication, barriers, spaces, now);
                *stage = Stage::AwaitingBarriers(Awaiting { kind: *kind, ..awaiting });
                ready.busy = true;
            }
            if let Stage::AwaitingBarriers(awaiting) = stage
                && awaiting.advance(log, ledger, replication, barriers, now)
            {
                let pass = Pass::new(ledger, replication, awaiting.kind, awaiting.map_stage, awaiting.ranges(ledger));
                let horizon = Horizon { position: ledger.position(log.synced()), spaces: log.spaces() };
                let coverage = std::mem::take(&mut awaiting.coverage);
                let reply = match awaiting.kind {
                    Kind::Plain => BackupReply::Begun { coverage, horizon },
                    Kind::Round => BackupReply::RoundBegun(begun_round(coverage, horizon, last_listed)),
                };
                replies.push((conn, reply));
                *stage = Stage::Reading(pass);
            }
            while let Stage::Reading(pass) = stage
                && let Some(reply) = pass.next_reply(log, ledger, ready, replication)
            {
                if matches!(reply, BackupReply::Failed(_)) || pass.has_ended && pass.unsent.is_empty() {
                    *last_cuts = std::mem::take(&mut pass.cuts);
                    *stage = Stage::Idle;
                }
                replies.push((conn, reply));
            }
        }
        replies
    }
}

fn begun_round(
    coverage: Vec<(SpaceId, Coverage)>,
    Horizon { position, spaces }: Horizon,
    last_listed: &mut Option<BTreeSet<SpaceId>>,
) -> RoundBegun {
    let has_changed = last_listed.as_ref() != Some(&spaces);
    let spaces = has_changed.then(|| last_listed.insert(spaces).clone());
    RoundBegun { coverage: BySpace::new(coverage), horizon: position, spaces }
}

fn read_chunk(files: &Files, key: &PayloadKey, chunk: u32) -> BackupReply {
    match files.read(key, PayloadPart::Chunk(chunk)) {
        Ok(bytes) => BackupReply::Chunk(Some(bytes)),
        Err(_) if files.lacks(key) => BackupReply::Chunk(None),
        Err(_) => BackupReply::ChunkInDoubt,
    }
}

/// A former owner has freed the space's payloads, and a new or recovering one may have yet to get them.
fn is_settled_owner(ledger: &Ledger, replication: &Replication, space: SpaceId) -> bool {
    Clearance::of(replication, ledger, space).is_some() && !ledger.place(space).has_moved()
}

/// Every record of the space before this offset is saved.
fn saved_end(log: &Log, cleared: Clearance<'_>) -> Offset {
    log.visible_to(cleared.space()).min(log.synced())
}

impl Awaiting {
    fn new(
        log: &Log,
        ledger: &Ledger,
        replication: &mut Replication,
        barriers: &mut Barriers,
        spaces: &[(SpaceId, Cut)],
        now: Now,
    ) -> Self {
        let mut awaiting = Self {
            map_stage: ledger.layout.stage(),
            waits_for_all_until: now + WAIT_FOR_STRAGGLERS,
            ..Self::default()
        };
        for (space, cut) in spaces {
            let start = match cut.0.is_empty() {
                true => Some(0),
                false => cut.position(ledger.me()).and_then(|position| ledger.resolve(&position, log.end())),
            };
            match start {
                Some(start) => {
                    _ = awaiting.barriers.insert(*space, (barriers.ask(ledger, replication, *space, now), start))
                }
                None => awaiting.coverage.push((*space, Coverage::UnknownCut)),
            }
        }
        awaiting
    }

    /// Returns whether the pass can begin. A round leaves out the spaces whose barriers hold up the others.
    fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        replication: &Replication,
        barriers: &Barriers,
        now: Now,
    ) -> bool {
        let coverage_of = |space: SpaceId, (round, start): (Round, Offset)| {
            if ledger.is_closed(space) {
                return Some(Coverage::Closed);
            }
            match (barriers.outcome(space, round), Clearance::of(replication, ledger, space)) {
                (Outcome::Waiting, _) => None,
                (Outcome::Passed, Some(cleared)) => Some(Coverage::Range(start..saved_end(log, cleared))),
                (Outcome::Passed, None) | (Outcome::Failed, _) => Some(Coverage::Unavailable),
            }
        };
        while let Some(first) = self.barriers.first_entry()
            && let Some(coverage) = coverage_of(*first.key(), *first.get())
        {
            self.coverage.push((first.remove_entry().0, coverage));
        }
        if self.barriers.is_empty() || self.kind == Kind::Plain || now < self.waits_for_all_until {
            return self.barriers.is_empty();
        }
        self.waits_for_all_until = now + WAIT_FOR_STRAGGLERS;
        let of_the_rest = |(space, barrier): (&SpaceId, &(Round, Offset))| {
            (*space, coverage_of(*space, *barrier).unwrap_or(Coverage::Unavailable))
        };
        let rest = Vec::from_iter(self.barriers.iter().map(of_the_rest));
        let has_any_passed = self.coverage.iter().chain(&rest).any(|(_, it)| matches!(it, Coverage::Range(_)));
        if has_any_passed {
            self.coverage.extend(rest);
        }
        has_any_passed
    }

    fn ranges(&self, ledger: &Ledger) -> Ranges {
        let mut ranges = Ranges::default();
        for (space, coverage) in &self.coverage {
            if let Coverage::Range(range) = coverage {
                let dropped = ledger.former.dropped.get(space).copied().unwrap_or(0);
                ranges.insert(*space, range.start.max(dropped)..range.end);
            }
        }
        ranges
    }
}

/// Where each owner's log has all that follows `end` in this one. No digest checks a backup, so this must be more than a hint:
/// a co-owner is named only if its whole log is being followed, and the space is not moving.
fn cut_at(ledger: &Ledger, replication: &Replication, space: SpaceId, end: Offset) -> Cut {
    let place = ledger.place(space);
    let others = replication.links().covers(end).filter(|it| place.is_owner(it.node) && !place.has_moved());
    Cut(std::iter::once(ledger.position(end)).chain(others).collect())
}

impl Pass {
    fn new(ledger: &Ledger, replication: &Replication, kind: Kind, map_stage: (u64, u8), ranges: Ranges) -> Self {
        let unread = ranges.values().filter(|range| !range.is_empty()).cloned();
        let unread = unread.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        let mut cuts =
            Vec::from_iter(ranges.iter().map(|(space, it)| (*space, cut_at(ledger, replication, *space, it.end))));
        cuts.sort_unstable_by_key(|(space, _)| *space);
        Self {
            kind,
            map_stage,
            ranges: ranges.into(),
            cuts,
            unread,
            reliance: Reliance::default(),
            job: None,
            unsent: Bytes::new(),
            wanted_pieces: 0,
            has_ended: false,
        }
    }

    fn next_reply(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
    ) -> Option<BackupReply> {
        if self.wanted_pieces == 0 {
            return None;
        }
        if self.unsent.is_empty() {
            match self.next_parcel(log, ledger, ready, replication) {
                Ok(parcel) => self.unsent = parcel?,
                Err(error) => return Some(BackupReply::Failed(error.to_string())),
            }
        }
        self.wanted_pieces -= 1;
        let bytes = self.unsent.split_to(self.unsent.len().min(PIECE_BYTES));
        Some(BackupReply::Piece { bytes, is_last: self.unsent.is_empty() })
    }

    fn next_parcel(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
    ) -> instep_store::Result<Option<Bytes>> {
        if ledger.layout.stage() != self.map_stage {
            return Err(Error::Invalid("the map has changed"));
        }
        if let Some(job) = &self.job {
            let Some(Read { parcel, end, reliance }) = job.take().transpose()? else { return Ok(None) };
            self.job = None;
            self.unread.start = end;
            self.reliance = self.reliance.max(reliance);
            return Ok(Some(parcel));
        }
        if self.unread.is_empty() && !self.ranges.values().all(|range| self.reliance.is_met(range.end)) {
            self.read_on_to_deletions(log, ledger, replication)?;
        }
        if self.unread.is_empty() {
            self.has_ended = true;
            let last = match self.kind {
                Kind::Plain => Parcel { cuts: Some(std::mem::take(&mut self.cuts)), ..Parcel::default() },
                Kind::Round => Parcel { cuts_of_a_round: Some(BySpace::new(self.cuts.clone())), ..Parcel::default() },
            };
            return Ok(Some(instep_wire::encode(&last)));
        }
        // Each job looks the files up afresh, so that a slow backup keeps no erased bytes on the disk.
        let (durable, ranges, unread) = (log.store.durable_log(), self.ranges.clone(), self.unread.clone());
        let position = ledger.position(0);
        let (job, ticket) = Job::new("back up", move || read(&durable, &ranges, unread, position));
        self.job = Some(ticket);
        ready.start(job);
        Ok(None)
    }

    /// Extends the pass to all that is saved now. It has omitted records, and must bring the later deletions that stand in for those.
    fn read_on_to_deletions(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        replication: &Replication,
    ) -> instep_store::Result<()> {
        let further = |(space, range): (&SpaceId, &Range<Offset>)| {
            Some((*space, range.end..saved_end(log, Clearance::of(replication, ledger, *space)?)))
        };
        let ranges = self.ranges.iter().map(further).collect::<Option<_>>();
        let ranges = ranges.ok_or(Error::Invalid("the node no longer serves all those spaces"))?;
        *self = Self {
            wanted_pieces: self.wanted_pieces,
            ..Self::new(ledger, replication, self.kind, self.map_stage, ranges)
        };
        Ok(())
    }
}

/// Makes a parcel of the start of `unread`. `position` is any of this boot.
fn read(log: &DurableLog, ranges: &Ranges, unread: Range<Offset>, position: Position) -> instep_store::Result<Read> {
    let is_wanted = |it: &Logged| ranges.get(&it.space).is_some_and(|range| range.contains(&(it.end - 1)));
    let mut records = log.read(unread.start);
    let mut parcel = ParcelBuilder::default();
    let (mut next, mut is_in_batch, mut reliance) = (unread.start, false, Reliance::default());
    while is_in_batch || next < unread.end.min(unread.start + JOB_BYTES) && !parcel.is_full() {
        let Record { end, entry, .. } = records.next().ok_or(Error::Invalid("the log has no record at the cut"))??;
        next = end;
        is_in_batch = entry.is_in_batch();
        match entry {
            Entry::Change(logged, body) if is_wanted(&logged) => parcel.push(&logged, &record_of(&logged, body)?),
            Entry::Dead { reliance: under, .. } => reliance = reliance.max(under),
            Entry::Change(..) | Entry::Note(_) => {}
            Entry::Damaged => return Err(Error::Damaged("a record fails its checksum")),
        }
    }
    let parcel = Parcel { read_to: Some(Position { offset: next, ..position }), ..parcel.finish() };
    Ok(Read { parcel: instep_wire::encode(&parcel), end: next, reliance })
}
