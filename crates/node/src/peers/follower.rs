//! The receiving end of one lane: dials the peer, logs what is new, and acknowledges it once that is durable.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use instep_model::{ChangeId, NodeIndex, SpaceId};
use instep_store::{Foreseen, Offset, Result};
use instep_wire::{BootId, ConnId, Now, PayloadKey, Position, Record, limits};

use super::{
    Backfill, Rhythm,
    marks::Marks,
    shipper::{WINDOW_BYTES, WINDOW_FRAMES},
    standby::Stopwatch,
};
use crate::{
    foresight::{Foresight, TURNS_AHEAD},
    incoming::{Frame, Incoming, decode},
    layout::{Lane, Placement},
    log::{Placed, Plan},
    message::{Batch, Message, Pong, TreeName},
    shared::Shared,
    standing::Past,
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
    pub(super) lull: Duration,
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
    Pong(Pong),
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

/// What a turn did that concerns other parts.
#[derive(Default)]
pub(crate) struct Absorbed {
    /// The large payloads of new changes, each with the start of its record.
    pub payloads: Vec<(PayloadKey, Offset)>,
    /// The spaces in which what may be a part of a batch has been logged without the rest.
    pub remnants: Vec<SpaceId>,
    /// For each run that was taken in: the third owner of its space, and the node that shipped it.
    pub news: Vec<(NodeIndex, NodeIndex)>,
    /// Counts the changes that were looked up and found to be here.
    old_repeats: u64,
    /// Answers behind which all is now durable.
    pub reads: Vec<(NodeIndex, Lane, Pong)>,
}

impl Follower {
    pub fn new(shared: &Shared, peer: NodeIndex, lane: Lane) -> Self {
        let mut marks = Marks::default();
        if let Some(position) = shared.ledger.cursors.get(&(peer, lane)).and_then(|cursor| cursor.first()) {
            marks.push(shared.log.end(), *position);
        }
        Self {
            peer,
            lane,
            link: None,
            withheld: BTreeSet::new(),
            dial_at: shared.now,
            away_since: shared.now,
            pong: None,
            marks,
            whole: None,
            bounds: Marks::default(),
            peer_end: 0,
            wants_ping: false,
            pongs: Stopwatch::default(),
            news: Vec::new(),
            lull: Rhythm::of(&shared.ledger.layout).lull(),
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
    pub fn start_again(&mut self, shared: &Shared, withheld: BTreeSet<SpaceId>) {
        let link = self.link.take();
        *self = Self { link, withheld, away_since: self.away_since, ..Self::new(shared, self.peer, self.lane) };
    }

    pub fn awaits_inventory(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.awaits_inventory)
    }

    /// Whether the peer has a link and has lately spoken on it, whether or not the stream has begun.
    pub fn is_heard(&self, now: Now) -> bool {
        self.link.as_ref().is_some_and(|link| now < link.heard + self.lull)
    }

    /// The connection, if the stream has begun.
    pub fn conn(&self) -> Option<ConnId> {
        self.link.as_ref().filter(|link| link.boot.is_some()).map(|link| link.conn)
    }

    /// Whether the peer has spoken within a few heartbeats.
    pub fn is_lively(&self, now: Now) -> bool {
        self.link.as_ref().is_some_and(|link| link.boot.is_some() && now < link.heard + self.lull)
    }

    /// Whether a `Ping` can be expected to get a `Pong` that counts for the space.
    pub fn can_answer(&self, now: Now, place: &Placement) -> bool {
        let is_clear = self.pong.as_ref().is_some_and(|pong| pong.counts(self.peer, place));
        self.is_lively(now) && !self.is_catching_up() && is_clear
    }

    /// Whether the peer has said, since it last started, that it knows of no loss of its own data.
    pub fn has_kept_its_data(&self) -> bool {
        self.conn().is_some() && self.pong.as_ref().is_some_and(|pong| pong.standing.seal.past != Past::Lost)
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
        (self.peer_end, self.wants_ping) = (start, true);
    }

    /// Queues a `Ship` or a `Pong`. Returns false if the peer has broken the protocol.
    pub fn arrived(&mut self, message: Message, records: Vec<Vec<Record>>) -> bool {
        let Some(link) = self.link.as_mut().filter(|link| link.boot.is_some()) else { return false };
        match message {
            Message::Ship { batches, upto, log_end } => {
                link.inbox_bytes += batches.iter().map(|batch| batch.records.len()).sum::<usize>();
                link.inbox_changes += records.iter().map(Vec::len).sum::<usize>();
                let runs = batches.into_iter().zip(records).map(|(batch, records)| Run {
                    batch,
                    records,
                    foresight: Foresight::default(),
                });
                link.inbox.push_back(Arrival::Ship(Ship { runs: runs.collect(), upto, log_end: Some(log_end) }));
                self.peer_end = log_end;
            }
            Message::Pong(pong) => {
                let pong = *pong;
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
                return self.arrived(ship, records);
            }
            _ => return false,
        }
        link.inbox.len() <= INBOX_FRAMES && link.inbox_bytes <= INBOX_BYTES
    }

    /// Logs the history that a stalled stream asked for.
    pub fn history(
        &mut self,
        shared: &mut Shared,
        mut answer: Option<Vec<Record>>,
        mut more: bool,
        done: &mut Absorbed,
    ) {
        let Some(link) = &mut self.link else { return };
        let Some(stall) = &mut link.stall else { return };
        stall.asked = false;
        if let Some(records) = &mut answer
            && let Some(at) = records.iter().position(|record| record.change.id() == stall.until)
        {
            records.truncate(at);
            more = false;
        }
        if !stall.backfill.take(shared, answer, done) {
            link.retry_at = shared.now + RETRY;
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

    /// Logs about `budget` of the changes that have arrived, in order. `covered` tells whether a batch is here already
    /// by way of its origin.
    pub fn absorb(
        &mut self,
        shared: &mut Shared,
        mut budget: usize,
        covered: &dyn Fn(&Shared, &Batch) -> bool,
        done: &mut Absorbed,
    ) {
        let Some(link) = self.link.as_mut().filter(|link| link.retry_at <= shared.now) else { return };
        let Some(boot) = link.boot else { return };
        while link.stall.is_none()
            && let Some(arrival) = link.inbox.pop_front()
        {
            let Ship { mut runs, upto, log_end } = match arrival {
                Arrival::Ship(ship) => ship,
                Arrival::Pong(pong) => {
                    link.due.pop_back_if(|(end, due)| *end == shared.log.end() && matches!(due, Due::Read(_)));
                    link.due.push_back((shared.log.end(), Due::Read(Box::new(pong.clone()))));
                    link.is_whole = pong.is_whole_for(shared.me()) && self.withheld.is_empty();
                    self.whole = self.marks.latest().filter(|_| link.is_whole).or(self.whole);
                    self.pongs.answered(pong.number, shared.now);
                    (self.pong, link.answered) = (Some(pong), true);
                    continue;
                }
            };
            let position = Position { node: self.peer, boot, offset: upto };
            while budget > 0
                && let Some(run) = runs.front_mut()
            {
                if !covered(shared, &run.batch) {
                    let (count, before) = (run.records.len(), done.old_repeats);
                    let is_through = link.log_run(shared, run, position, done);
                    let old = (done.old_repeats - before) as usize;
                    budget = budget.saturating_sub(count - old + old.div_ceil(OLD_REPEATS_PER_CHANGE));
                    if !is_through {
                        break;
                    }
                }
                link.inbox_bytes -= run.batch.records.len();
                link.inbox_changes -= run.records.len();
                runs.pop_front();
            }
            if !runs.is_empty() {
                shared.busy |= budget == 0;
                link.inbox.push_front(Arrival::Ship(Ship { runs, upto, log_end }));
                break;
            }
            self.marks.push(shared.log.end(), position);
            self.whole = link.is_whole.then_some(position).or(self.whole);
            log_end.into_iter().for_each(|offset| self.bounds.push(shared.log.end(), Position { offset, ..position }));
            link.due.push_back((shared.log.end(), Due::Ack(position)));
        }
        if let Some(stall) = link.stall.as_mut().filter(|stall| !stall.asked) {
            stall.asked = true;
            stall.backfill.ask(shared, link.conn, STALL_REQUEST);
        }
    }

    /// Has jobs look up the trees of the changes that are left for the next turns, which each take about `share`.
    pub fn look_ahead(&mut self, shared: &mut Shared, share: usize, covered: &dyn Fn(&Shared, &Batch) -> bool) {
        let arrivals = self.link.iter_mut().flat_map(|link| &mut link.inbox);
        let ships = arrivals.filter_map(|arrival| if let Arrival::Ship(ship) = arrival { Some(ship) } else { None });
        let mut left = TURNS_AHEAD * share;
        for Run { batch, records, foresight } in ships.flat_map(|ship| &mut ship.runs) {
            if left == 0 {
                break;
            }
            if !covered(shared, batch) {
                left = left.saturating_sub(records.len());
                if foresight.is_wanting(&shared.log.store) {
                    *foresight = shared.scouts.send(&shared.log.store, batch.space, records);
                }
            }
        }
    }

    /// Acknowledges what has become durable, and again when that comes to count in other spaces.
    pub fn acknowledge(&mut self, shared: &mut Shared, barred: &[NodeIndex], done: &mut Absorbed) {
        let Some(link) = &mut self.link else { return };
        let (synced, mut durable) = (shared.log.synced(), None);
        while let Some((_, due)) = link.due.pop_front_if(|(end, _)| *end <= synced) {
            match due {
                Due::Ack(position) => durable = Some(position),
                Due::Read(pong) => done.reads.push((self.peer, self.lane, *pong)),
            }
        }
        durable
            .filter(|_| self.withheld.is_empty())
            .into_iter()
            .for_each(|it| shared.ledger.advance_cursor(self.lane, it));
        let again = link.acked.as_ref().filter(|(_, told)| told != barred).map(|(upto, _)| *upto);
        if let Some(upto) = durable.map(|position| position.offset).or(again) {
            link.acked = Some((upto, barred.to_vec()));
            shared.ready.send(link.conn, &Message::Ack { upto, synced, barred: barred.to_vec() });
        }
    }
}

impl Link {
    /// Logs the new changes of a run, and returns whether it got through all of them.
    fn log_run(&mut self, shared: &mut Shared, run: &mut Run, from: Position, done: &mut Absorbed) -> bool {
        let (space, start) = (run.batch.space, shared.log.end());
        let place = shared.place(space);
        if !place.is_holder(shared.me()) {
            return true;
        }
        done.news.extend(place.co_owners(shared.me()).filter(|it| *it != from.node).map(|third| (third, from.node)));
        let log = if run.batch.is_whole { Self::log_batch } else { Self::log_records };
        if let Err(error) = log(self, shared, run, from.boot, done) {
            tracing::debug!(%space, %error, "a peer's changes have to wait");
            self.retry_at = shared.now + RETRY;
        }
        done.remnants.extend((run.batch.is_remnant && shared.log.end() > start).then_some(space));
        // Only a run that is all here can be passed on as it came. For a part, shippers read the log.
        if run.records.is_empty() {
            let origin = run.batch.origin.unwrap_or(from);
            shared.log.keep_for_shipping(start, run.batch.clone(), Some((from.boot, origin)));
        }
        run.records.is_empty()
    }

    /// Logs all of a run's records that are new and empties it, or logs none.
    fn log_batch(&mut self, shared: &mut Shared, run: &mut Run, via: BootId, done: &mut Absorbed) -> Result<()> {
        let (space, log, Run { records, foresight, .. }) = (run.batch.space, &mut shared.log, &mut *run);
        // A batch that has come from the other co-owner is known by its ids.
        if !records.iter().all(|record| log.is_repeat(record)) {
            match log.plan(space, records, foresight.from(0))? {
                Plan::Fits(new) => {
                    log.append_batch(space, &new, Some(via), |record, start| {
                        done.payloads.extend(record.large_payload(space).map(|key| (key, start)));
                    })?;
                    done.old_repeats += (records.len() - new.len()) as u64;
                }
                Plan::Orphan(orphan) => {
                    let tree = TreeName { space, ty: orphan.ty.clone(), id: orphan.change.tree() };
                    let is_waiting = |it: &&Record| {
                        it.change.tree() == tree.id && !matches!(log.place(space, it, None), Ok(Placed::Held))
                    };
                    let until = records.iter().find(is_waiting).unwrap_or(orphan).change.id();
                    self.stall = Some(Stall { backfill: Backfill::new(shared, tree)?, until, asked: false });
                    return Ok(());
                }
            }
        }
        self.inbox_changes -= std::mem::take(records).len();
        Ok(())
    }

    /// Logs a run's records, and takes out those that it gets past.
    fn log_records(&mut self, shared: &mut Shared, run: &mut Run, via: BootId, done: &mut Absorbed) -> Result<()> {
        let (space, Run { records, foresight, .. }) = (run.batch.space, run);
        let is_new: Vec<_> = records.iter().map(|it| !shared.log.is_repeat(it)).collect();
        let new: Vec<_> = (0..records.len()).filter(|at| is_new[*at]).collect();
        let foreseen = foresight.from(0);
        let stop = new.iter().enumerate().find_map(|(step, &at)| {
            shared.log.warm(space, step, new[step..].iter().map(|at| &records[*at]));
            match self.pass(shared, space, (&records[at], foreseen.get(at).and_then(Option::as_ref)), via, done) {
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
        shared: &mut Shared,
        space: SpaceId,
        (record, foreseen): (&Record, Option<&Foreseen>),
        via: BootId,
        done: &mut Absorbed,
    ) -> Result<bool> {
        let is_here = log_record(shared, space, record, foreseen, Some(via), done)?;
        if !is_here {
            let backfill = Backfill::new(shared, TreeName { space, ty: record.ty.clone(), id: record.change.tree() })?;
            self.stall = Some(Stall { backfill, until: record.change.id(), asked: false });
        }
        Ok(is_here)
    }
}

/// Logs a peer's change unless it is here already. Returns false if a parent is missing.
pub(crate) fn log_record(
    shared: &mut Shared,
    space: SpaceId,
    record: &Record,
    foreseen: Option<&Foreseen>,
    via: Option<BootId>,
    done: &mut Absorbed,
) -> Result<bool> {
    let placed = shared.log.place(space, record, foreseen)?;
    done.old_repeats += u64::from(matches!(placed, Placed::Held));
    if let Placed::New(basis) = &placed {
        let start = shared.log.end();
        shared.log.append(space, record, basis, via)?;
        done.payloads.extend(record.large_payload(space).map(|key| (key, start)));
    }
    Ok(!matches!(placed, Placed::Orphan))
}
