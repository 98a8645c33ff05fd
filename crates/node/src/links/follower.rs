//! The receiving end of one lane: dials the peer, logs what is new, and acknowledges it once that is durable.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use instep_model::{ChangeId, Digest, NodeIndex, SpaceId};
use instep_store::{Foreseen, Offset, Result};
use instep_wire::{BootId, ConnId, Now, Position, Record, limits};

use super::{
    Backfill, Rhythm,
    backfill::BACKFILLED,
    handshake::{ASK_AROUND, GUESSING_BACKOFF, REDIAL},
    marks::Marks,
    shipper::{WINDOW_BYTES, WINDOW_FRAMES},
    stopwatch::Stopwatch,
};
use crate::{
    ledger::Ledger,
    log::{
        Log, Placed, Plan, Stage,
        foresight::{Foresight, TURNS_AHEAD},
    },
    map::{Lane, LaneOf, Placement},
    protocol::{
        Batch, Message, Pong, Round, TreeName,
        incoming::{Frame, Incoming, decode},
    },
    ready::Ready,
};

/// The most frames that wait to be taken in. A shipper that keeps to its window stays well below.
const INBOX_FRAMES: usize = 4 * WINDOW_FRAMES;
const INBOX_BYTES: usize = 4 * WINDOW_BYTES + limits::BATCH_BYTES;
/// The number of every request for history that a stalled stream makes.
pub(crate) const STALL_REQUEST: u64 = 0;
/// This many repeats that had to be looked up count as one change in a turn. So a stream that is far behind another
/// gains on it, until its repeats are recent enough to be known by their ids.
const OLD_REPEATS_PER_CHANGE: usize = 4;
/// How long a stream that cannot go on waits before it tries again.
const RETRY: Duration = Duration::from_millis(50);

pub(crate) struct Follower {
    pub peer: NodeIndex,
    pub lane: Lane,
    pub link: Option<Link>,
    /// The spaces that the stream leaves out. While there are any, its positions hold for the others alone.
    pub withheld: BTreeSet<SpaceId>,
    /// While there is no link: when to dial.
    pub dial_at: Now,
    /// While there is no stream: since when.
    pub away_since: Now,
    /// The latest answer. It stays true when the link ends.
    pub pong: Option<Pong>,
    /// The peer's records before each position are in the own log by then. Cuts are made from these.
    pub marks: Marks,
    /// The latest of those from a stream that left nothing out. Only this excuses others from shipping.
    pub whole: Option<Position>,
    /// All that the own log had by then from this lane and the position's boot lies before each position.
    pub bounds: Marks,
    /// The length of the peer's log, as last heard.
    pub peer_end: Offset,
    /// Somebody is waiting for a `Pong` to a new `Ping`.
    pub wants_ping: bool,
    pub pongs: Stopwatch,
    /// The nodes that have shipped changes of spaces shared with this peer, since the last `Ping` to it.
    pub news: Vec<NodeIndex>,
    pub(super) rhythm: Rhythm,
    /// The pause after a link has ended.
    pub(super) redial: Duration,
    /// How far that grows. A new node may be turned away for minutes before its map is proposed, and is then dialled itself.
    pub(super) longest_redial: Duration,
    /// The hashes of the peer's maps, if it has turned out to be at an earlier stage.
    pub earlier_maps: Option<[Digest; 2]>,
}

pub(crate) struct Link {
    pub conn: ConnId,
    pub began: Now,
    pub heard: Now,
    /// Whether the stream has yet to be asked for.
    pub awaits_inventory: bool,
    /// The peer's boot, once it has said `Welcome`.
    pub boot: Option<BootId>,
    /// Whether a `Pong` on this link has been taken in.
    answered: bool,
    /// Whether the last one showed that the stream lacks nothing.
    is_whole: bool,
    /// These go ahead of the inbox.
    deletions: VecDeque<(SpaceId, Record)>,
    inbox: VecDeque<Arrival>,
    inbox_bytes: usize,
    inbox_changes: usize,
    /// The start of a frame that comes in fragments.
    fragments: Vec<u8>,
    /// What takes effect once the own log is durable this far.
    due: VecDeque<(Offset, Due)>,
    /// What the last `Ack` said.
    acked: Option<(Offset, Vec<NodeIndex>)>,
    stall: Option<Stall>,
    retry_at: Now,
}

enum Arrival {
    Ship(Ship),
    Pong(Box<Pong>),
}

struct Ship {
    runs: VecDeque<Run>,
    upto: Offset,
    /// The length of the peer's log when it made this. A `Welcome` does not tell.
    log_end: Option<Offset>,
}

struct Run {
    batch: Batch,
    records: Vec<Record>,
    foresight: Foresight,
}

enum Due {
    Ack(Position),
    Read(Box<Pong>),
}

/// The stream waits for the earlier history of a tree.
struct Stall {
    backfill: Backfill,
    /// The tree's first change that waits in the stream. From there on the history is left to the stream, which alone
    /// brings batches whole.
    until: ChangeId,
    /// Whether a request is out.
    asked: bool,
}

/// What one follower takes in one turn.
#[derive(Clone, Copy)]
pub(super) struct Portion<'a> {
    /// About how many.
    pub changes: usize,
    /// Whether a batch is here already by way of its origin.
    pub covered: &'a dyn Fn(&Ledger, &Batch) -> bool,
}

/// What the followers have done in one turn.
#[derive(Default)]
pub(super) struct Absorbed {
    /// For each run that was taken in: the third owner of its space, and the node that shipped it.
    pub news: Vec<(NodeIndex, NodeIndex)>,
    /// Counts the changes that were looked up and found to be here.
    old_repeats: u64,
    pub reads: Vec<Read>,
}

/// An answer behind which all of its lane is durable.
pub(crate) struct Read {
    pub lane: LaneOf,
    pub pong: Pong,
}

impl Follower {
    pub fn new(log: &Log, ledger: &Ledger, peer: NodeIndex, lane: Lane, now: Now) -> Self {
        let mut marks = Marks::default();
        if let Some(position) = ledger.cursors.get(&(peer, lane)).and_then(|cursor| cursor.first()) {
            marks.push(log.end(), *position);
        }
        let is_peer = ledger.topology().peers.contains(&peer);
        let redial = if is_peer { REDIAL } else { ASK_AROUND };
        Self {
            peer,
            lane,
            link: None,
            withheld: BTreeSet::new(),
            dial_at: if is_peer { now } else { now + ASK_AROUND },
            away_since: now,
            pong: None,
            marks,
            whole: None,
            bounds: Marks::default(),
            peer_end: 0,
            wants_ping: false,
            pongs: Stopwatch::default(),
            news: Vec::new(),
            rhythm: Rhythm::of(&ledger.layout),
            redial,
            longest_redial: if ledger.confirmed { redial } else { redial * GUESSING_BACKOFF },
            earlier_maps: None,
        }
    }

    pub fn connected(&mut self, conn: ConnId, now: Now) {
        self.link = Some(Link {
            conn,
            began: now,
            heard: now,
            awaits_inventory: false,
            boot: None,
            answered: false,
            is_whole: false,
            deletions: VecDeque::new(),
            inbox: VecDeque::new(),
            inbox_bytes: 0,
            inbox_changes: 0,
            fragments: Vec::new(),
            due: VecDeque::new(),
            acked: None,
            stall: None,
            retry_at: now,
        });
    }

    /// Forgets what the stream has shown, since the next leaves out other spaces. It must have ended, or not begun.
    pub fn start_again(&mut self, log: &Log, ledger: &Ledger, withheld: BTreeSet<SpaceId>, now: Now) {
        let link = self.link.take();
        *self =
            Self { link, withheld, away_since: self.away_since, ..Self::new(log, ledger, self.peer, self.lane, now) };
    }

    pub fn awaits_inventory(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.awaits_inventory)
    }

    /// Whether the peer has a link and has lately spoken on it, whether or not the stream has begun.
    pub fn is_heard(&self, now: Now) -> bool {
        self.link.as_ref().is_some_and(|link| now < link.heard + self.rhythm.lull())
    }

    /// The connection, if the stream has begun.
    pub fn conn(&self) -> Option<ConnId> {
        self.link.as_ref().filter(|link| link.boot.is_some()).map(|link| link.conn)
    }

    pub fn has_answered(&self, round: Round) -> bool {
        self.pong.as_ref().is_some_and(|pong| pong.number >= round)
    }

    /// Whether the peer has spoken within a few heartbeats.
    pub fn is_lively(&self, now: Now) -> bool {
        self.link.as_ref().is_some_and(|link| link.boot.is_some() && now < link.heard + self.rhythm.lull())
    }

    /// Whether a `Ping` can be expected to get a `Pong` that counts for the space.
    pub fn can_answer(&self, now: Now, place: &Placement) -> bool {
        let is_clear = self.pong.as_ref().is_some_and(|pong| pong.counts(self.peer, place));
        self.is_lively(now) && !self.is_catching_up() && is_clear
    }

    /// Whether the peer has said, since it last started, that it knows of no loss of its own data.
    pub fn has_kept_its_data(&self) -> bool {
        self.conn().is_some() && self.pong.as_ref().is_some_and(|pong| !pong.standing.is_lossy)
    }

    /// How much of the peer's log is still to be taken in, as last heard.
    pub fn behind_bytes(&self) -> u64 {
        self.peer_end.saturating_sub(self.marks.latest().map_or(0, |position| position.offset))
    }

    /// Whether the link is new, and has more than a window to bring before it can answer a round.
    pub fn is_catching_up(&self) -> bool {
        self.link.as_ref().is_some_and(|link| !link.answered) && self.behind_bytes() > WINDOW_BYTES as u64
    }

    pub fn welcomed(&mut self, boot: BootId, start: Offset) {
        let Some(link) = &mut self.link else { return };
        link.boot = Some(boot);
        // A peer that has started again may not answer for a long time.
        self.pong.take_if(|_| self.marks.latest().is_some_and(|latest| latest.boot != boot));
        link.inbox.push_back(Arrival::Ship(Ship { runs: VecDeque::new(), upto: start, log_end: None }));
        self.peer_end = start;
        self.earlier_maps = None;
        self.pongs.relink();
        self.wants_ping = true;
    }

    /// Queues a `Ship` or a `Pong`. Returns false if the peer has broken the protocol, or refers to what is not on the `stage`.
    pub fn arrived(&mut self, stage: &Stage, message: Message, mut records: Vec<Vec<Record>>) -> bool {
        let Some(link) = self.link.as_mut().filter(|link| link.boot.is_some()) else { return false };
        match message {
            Message::Ship { mut batches, upto, log_end, references } => {
                let empty = batches.iter_mut().zip(&mut records).filter(|(batch, _)| batch.records.is_empty());
                for ((batch, records), reference) in empty.zip(references) {
                    let Some(staged) = stage.resolve(batch.space, &reference) else { return false };
                    *records = staged;
                    batch.reference = Some(reference.into());
                }
                link.inbox_bytes += batches.iter().map(Batch::bytes).sum::<usize>();
                link.inbox_changes += records.iter().map(Vec::len).sum::<usize>();
                let runs = batches.into_iter().zip(records).map(|(batch, records)| Run {
                    batch,
                    records,
                    foresight: Foresight::default(),
                });
                link.inbox.push_back(Arrival::Ship(Ship { runs: runs.collect(), upto, log_end: Some(log_end) }));
                self.peer_end = log_end;
            }
            Message::Deletions(batches) => {
                for (batch, records) in batches.iter().zip(records) {
                    link.deletions.extend(records.into_iter().map(|record| (batch.space, record)));
                }
            }
            Message::Pong(pong) => {
                link.inbox.pop_back_if(|last| matches!(last, Arrival::Pong(_)));
                link.inbox.push_back(Arrival::Pong(pong));
            }
            Message::Fragment { bytes, is_last } => {
                link.fragments.extend_from_slice(&bytes);
                if !is_last {
                    return link.fragments.len() <= INBOX_BYTES;
                }
                let frame = decode(std::mem::take(&mut link.fragments).into());
                let Ok(Incoming(Frame::Peer(ship @ Message::Ship { .. }, records))) = frame else { return false };
                return self.arrived(stage, ship, records);
            }
            _ => return false,
        }
        link.inbox.len() <= INBOX_FRAMES && link.inbox_bytes <= INBOX_BYTES
    }

    /// Logs the history that a stalled stream asked for.
    pub fn history(&mut self, log: &mut Log, mut answer: Option<Vec<Record>>, mut more: bool, now: Now) {
        let Some(link) = &mut self.link else { return };
        let Some(stall) = &mut link.stall else { return };
        stall.asked = false;
        if let Some(records) = &mut answer
            && let Some(at) = records.iter().position(|record| record.change.id() == stall.until)
        {
            records.truncate(at);
            more = false;
        }
        if !stall.backfill.take(log, answer) {
            link.retry_at = now + RETRY;
        } else if !more {
            link.stall = None;
        }
    }

    pub fn next_wake(&self, now: Now) -> Option<Now> {
        match &self.link {
            None => Some(self.dial_at),
            Some(link) => Some(link.retry_at).filter(|at| *at > now),
        }
    }

    /// How many changes have arrived and are not yet taken in.
    pub fn waiting_changes(&self) -> usize {
        self.link.as_ref().map_or(0, |link| link.inbox_changes)
    }

    /// Logs a portion of the changes that have arrived, in order.
    pub(super) fn absorb(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        ready: &mut Ready,
        portion: Portion<'_>,
        done: &mut Absorbed,
        now: Now,
    ) {
        let Portion { changes: mut budget, covered } = portion;
        let Some(link) = self.link.as_mut().filter(|link| link.retry_at <= now) else { return };
        let Some(boot) = link.boot else { return };
        link.log_deletions(log, ledger, done, now);
        while link.stall.is_none()
            && link.deletions.is_empty()
            && let Some(arrival) = link.inbox.pop_front()
        {
            let Ship { mut runs, upto, log_end } = match arrival {
                Arrival::Ship(ship) => ship,
                Arrival::Pong(pong) => {
                    link.due.pop_back_if(|(end, due)| *end == log.end() && matches!(due, Due::Read(_)));
                    link.due.push_back((log.end(), Due::Read(pong.clone())));
                    link.is_whole = pong.is_whole_for(ledger.me()) && self.withheld.is_empty();
                    self.whole = self.marks.latest().filter(|_| link.is_whole).or(self.whole);
                    self.pongs.answered(pong.number, now);
                    self.pong = Some(*pong);
                    link.answered = true;
                    continue;
                }
            };
            let position = Position { node: self.peer, boot, offset: upto };
            while budget > 0
                && let Some(run) = runs.front_mut()
            {
                if !covered(ledger, &run.batch) {
                    let (count, before) = (run.records.len(), done.old_repeats);
                    let is_through = link.log_run(log, ledger, run, position, done, now);
                    let old = (done.old_repeats - before) as usize;
                    budget = budget.saturating_sub(count - old + old.div_ceil(OLD_REPEATS_PER_CHANGE));
                    if !is_through {
                        break;
                    }
                }
                link.inbox_bytes -= run.batch.bytes();
                link.inbox_changes -= run.records.len();
                runs.pop_front();
            }
            if !runs.is_empty() {
                ready.busy |= budget == 0;
                link.inbox.push_front(Arrival::Ship(Ship { runs, upto, log_end }));
                break;
            }
            self.marks.push(log.end(), position);
            self.whole = link.is_whole.then_some(position).or(self.whole);
            if let Some(offset) = log_end {
                self.bounds.push(log.end(), Position { offset, ..position });
            }
            link.due.push_back((log.end(), Due::Ack(position)));
        }
        if let Some(stall) = link.stall.as_mut().filter(|stall| !stall.asked) {
            stall.asked = true;
            stall.backfill.ask(ready, link.conn, STALL_REQUEST);
        }
    }

    /// Has jobs look up the trees of the changes that are left for the next turns.
    pub(super) fn look_ahead(&mut self, log: &mut Log, ledger: &Ledger, Portion { changes, covered }: Portion<'_>) {
        let arrivals = self.link.iter_mut().flat_map(|link| &mut link.inbox);
        let ships = arrivals.filter_map(|arrival| if let Arrival::Ship(ship) = arrival { Some(ship) } else { None });
        let mut left = TURNS_AHEAD * changes;
        for Run { batch, records, foresight } in ships.flat_map(|ship| &mut ship.runs) {
            if left == 0 {
                break;
            }
            if !covered(ledger, batch) {
                left = left.saturating_sub(records.len());
                if foresight.is_wanting(&log.store) {
                    *foresight = log.look_ahead(batch.space, records);
                }
            }
        }
    }

    /// Acknowledges what has become durable, and again when that comes to count in other spaces.
    pub(super) fn acknowledge(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        barred: &[NodeIndex],
        done: &mut Absorbed,
    ) {
        let Some(link) = &mut self.link else { return };
        let (synced, mut durable) = (log.synced(), None);
        while let Some((_, due)) = link.due.pop_front_if(|(end, _)| *end <= synced) {
            match due {
                Due::Ack(position) => durable = Some(position),
                Due::Read(pong) => done.reads.push(Read { lane: (self.peer, self.lane), pong: *pong }),
            }
        }
        if let Some(it) = durable.filter(|_| self.withheld.is_empty()) {
            ledger.advance_cursor(self.lane, it);
        }
        let again = link.acked.as_ref().filter(|(_, told)| told != barred).map(|(upto, _)| *upto);
        if let Some(upto) = durable.map(|position| position.offset).or(again) {
            link.acked = Some((upto, barred.to_vec()));
            ready.send(link.conn, &Message::Ack { upto, synced, barred: barred.to_vec() });
        }
    }
}

impl Link {
    /// Logs the deletions that have overtaken the stream. One that lacks earlier edits of the members stalls, and so fetches those.
    fn log_deletions(&mut self, log: &mut Log, ledger: &Ledger, done: &mut Absorbed, now: Now) {
        while self.stall.is_none()
            && let Some((space, record)) = self.deletions.pop_front()
        {
            if !ledger.place(space).is_holder(ledger.me()) {
                continue;
            }
            // No position in the peer's log stands for it yet.
            match self.pass(log, space, (&record, None), BACKFILLED, done) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(_) => self.retry_at = now + RETRY,
            }
            return self.deletions.push_front((space, record));
        }
    }

    /// Logs the new changes of a run, and returns whether it got through all of them.
    fn log_run(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        run: &mut Run,
        from: Position,
        done: &mut Absorbed,
        now: Now,
    ) -> bool {
        let (space, start) = (run.batch.space, log.end());
        let place = ledger.place(space);
        if !place.is_holder(ledger.me()) {
            return true;
        }
        done.news.extend(place.co_owners(ledger.me()).filter(|it| *it != from.node).map(|third| (third, from.node)));
        let outcome = match run.batch.is_whole {
            true => self.log_batch(log, run, from.boot, done),
            false => self.log_records(log, run, from.boot, done),
        };
        if let Err(error) = outcome {
            tracing::debug!(%space, %error, "a peer's changes have to wait");
            self.retry_at = now + RETRY;
        }
        if run.batch.is_remnant && log.end() > start {
            log.arrivals.remnants.push(space);
        }
        // Only a run that is all here can be passed on as it came. For a part, shippers read the log.
        if run.records.is_empty() {
            if let Some(reference) = &run.batch.reference {
                log.stage.note_logged(reference, now);
            }
            let origin = run.batch.origin.unwrap_or(from);
            log.keep_for_shipping(start, run.batch.clone(), Some((from.boot, origin)));
        }
        run.records.is_empty()
    }

    /// Logs all of a run's records that are new and empties it, or logs none.
    fn log_batch(&mut self, log: &mut Log, run: &mut Run, via: BootId, done: &mut Absorbed) -> Result<()> {
        let (space, Run { records, foresight, .. }) = (run.batch.space, &mut *run);
        // A batch that has come from the other co-owner is known by its ids.
        if !records.iter().all(|record| log.is_repeat(record)) {
            match log.plan(space, records, foresight.from(0))? {
                Plan::Fits(new) => {
                    log.take_in_batch(space, &new, Some(via))?;
                    done.old_repeats += (records.len() - new.len()) as u64;
                }
                Plan::Orphan(orphan) => {
                    let tree = TreeName { space, ty: orphan.ty.clone(), id: orphan.change.tree() };
                    let is_waiting = |it: &&Record| {
                        it.change.tree() == tree.id && !matches!(log.place(space, it, None), Ok(Placed::Held))
                    };
                    let until = records.iter().find(is_waiting).unwrap_or(orphan).change.id();
                    self.stall = Some(Stall { backfill: Backfill::new(log, tree)?, until, asked: false });
                    return Ok(());
                }
            }
        }
        self.inbox_changes -= std::mem::take(records).len();
        Ok(())
    }

    /// Logs a run's records, and takes out those that it gets past.
    fn log_records(&mut self, log: &mut Log, run: &mut Run, via: BootId, done: &mut Absorbed) -> Result<()> {
        let (space, Run { records, foresight, .. }) = (run.batch.space, run);
        let is_new: Vec<_> = records.iter().map(|it| !log.is_repeat(it)).collect();
        let new: Vec<_> = (0..records.len()).filter(|at| is_new[*at]).collect();
        let foreseen = foresight.from(0);
        let stop = new.iter().enumerate().find_map(|(step, &at)| {
            log.warm(space, step, new[step..].iter().map(|at| &records[*at]));
            match self.pass(log, space, (&records[at], foreseen.get(at).and_then(Option::as_ref)), via, done) {
                Ok(true) => None,
                outcome => Some((at, outcome.map(drop))),
            }
        });
        let (passed, outcome) = stop.unwrap_or((records.len(), Ok(())));
        records.drain(..passed);
        *foresight = Foresight::default();
        self.inbox_changes -= passed;
        outcome
    }

    /// Logs a record if it is new, and returns whether the stream can go on.
    fn pass(
        &mut self,
        log: &mut Log,
        space: SpaceId,
        (record, foreseen): (&Record, Option<&Foreseen>),
        via: BootId,
        done: &mut Absorbed,
    ) -> Result<bool> {
        let placed = log.take_in(space, record, foreseen, Some(via))?;
        done.old_repeats += u64::from(matches!(placed, Placed::Held));
        let is_here = !placed.is_orphan();
        if !is_here {
            let backfill = Backfill::new(log, TreeName { space, ty: record.ty.clone(), id: record.change.tree() })?;
            self.stall = Some(Stall { backfill, until: record.change.id(), asked: false });
        }
        Ok(is_here)
    }
}
