//! The sending end of one lane: this node's log, less what the follower does not need, within a window.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_store::{Offset, Result};
use instep_wire::{ConnId, Now, Position};

use super::{
    Follower, HEARTBEAT, LULL, LaneOf, Rhythm, Trust,
    need::Need,
    overtaking::Overtaking,
    parts::Parts,
    read_back::{JOB_BYTES, Part, ReadBack},
    rhythm::{LAZY_TICK, TICK, floor},
    stopwatch::Stopwatch,
};
use crate::{
    ledger::Ledger,
    log::{BATCH_BYTES, Log},
    map::Lane,
    protocol::{Batch, Follow, Message, Pong, Reference},
    ready::Ready,
};

/// The most that is sent and not yet acknowledged. It also bounds what the follower buffers if its disk stalls.
pub(crate) const WINDOW_BYTES: usize = 4 << 20;
/// The most frames that are sent and not yet acknowledged.
pub(crate) const WINDOW_FRAMES: usize = 1024;
/// A `Ship` that a long batch has made longer than this goes in fragments, so that the link does not seem silent.
const FRAGMENT_BYTES: usize = 1 << 20;
/// How long a copy for a new owner stands back at a time, while saves fill the node's turns.
const YIELD: Duration = Duration::from_millis(100);
/// How fast a stream goes through parts of the log that have little for it. No window holds that back, and flat out it
/// would take a whole processor and much of the disk.
const SKIP_BYTES_PER_S: u64 = 256 << 20;
/// Beyond this many waiting answers, each new one replaces the last, which it also answers.
const PONGS: usize = 64;
/// How long records that no save depends on may wait for company: those from other nodes, and those for a spare co-owner.
const LINGER: Duration = Duration::from_millis(10);
/// On a busy link they wait longer, until this long after the last `Ship`.
const LAZY_GAP: Duration = Duration::from_millis(20);
/// Under steady load they wait for a [`LAZY_TICK`] or a heartbeat, until there are this many bytes of them. A busy space has
/// that in 10 ms.
const LIGHT_LOAD_BYTES: u64 = 16 << 10;

/// For the spaces whose offers have been logged in this turn: the co-owner that need not get them at once.
pub(crate) type Spared = BTreeMap<SpaceId, NodeIndex>;

/// What may wait for company in this turn.
pub(crate) struct Haste {
    pub spared: Spared,
    /// A reader waits for all of the log, so nothing does.
    pub hurry: bool,
    /// The node is under steady load, so more is sure to come.
    pub is_steady: bool,
}

pub(crate) struct Shipper {
    pub conn: ConnId,
    pub need: Need,
    pub(super) trust: Trust,
    pub parts: Parts,
    pub heard: Now,
    pub rhythm: Rhythm,
    /// The follower durably has all that it needs of the log before this.
    pub acked: Offset,
    /// The third owners of the spaces in which that does not count.
    pub barred: Vec<NodeIndex>,
    /// On [`Lane::Copy`]: whether the index cannot yet be trusted to tell what is saved.
    pub is_held_back: bool,
    /// Times the acknowledgements of changes.
    pub acks: Stopwatch,
    spoke: Now,
    shipped_at: Now,
    /// The next record to look at.
    next: Offset,
    /// Where the log ended when the link began. The follower may have lost what was staged for the records before that.
    refers_from: Offset,
    /// The last `upto` that was sent.
    told: Offset,
    in_flight: VecDeque<(Offset, usize, Now)>,
    in_flight_bytes: usize,
    /// Each goes out once the stream has passed its offset.
    pongs: VecDeque<(Offset, Pong)>,
    /// How far the follower has other logs.
    absorbed: Vec<Position>,
    /// The log from `next` on, where memory does not have it.
    read_back: ReadBack,
    overtaking: Overtaking,
    /// What the stream has passed since `told`.
    load: Load,
    /// A paced stream goes no further before this time.
    paced_until: Now,
    /// The pace on [`Lane::Copy`].
    copy_bytes_per_s: u64,
}

/// One `Ship` in the making.
#[derive(Default)]
struct Load {
    batches: Vec<Batch>,
    bytes: usize,
    /// How much of the log it acknowledges in the spaces that the two share, sent or not.
    shared_bytes: u64,
    /// When it has to leave, if any record passed needs the follower's acknowledgement, sent or not.
    due: Option<Now>,
}

impl Load {
    fn leave_by(&mut self, latest: Now) {
        self.due = Some(self.due.map_or(latest, |due| due.min(latest)));
    }
}

impl Shipper {
    pub(super) fn new(conn: ConnId, need: Need, trust: Trust, rhythm: Rhythm, copy_bytes_per_s: u64, now: Now) -> Self {
        Self {
            conn,
            need,
            copy_bytes_per_s,
            trust,
            parts: Parts::default(),
            heard: now,
            rhythm,
            acked: 0,
            barred: Vec::new(),
            is_held_back: true,
            acks: Stopwatch::default(),
            shipped_at: now,
            spoke: now,
            next: 0,
            refers_from: Offset::MAX,
            told: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            pongs: VecDeque::new(),
            absorbed: Vec::new(),
            read_back: ReadBack::default(),
            overtaking: Overtaking::default(),
            load: Load::default(),
            paced_until: now,
        }
    }

    /// Answers the `Follow`.
    pub(super) fn welcome(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, follow: &Follow) {
        self.absorbed.clone_from(&follow.absorbed);
        let cursor = follow.cursor.iter().filter_map(|position| ledger.resolve(position, log.end())).max().unwrap_or(0);
        let first_needed = log.spaces().into_iter().filter_map(|space| self.need.floor(ledger, space)).min();
        let start = cursor.max(first_needed.unwrap_or(log.end()));
        self.next = start;
        self.told = start;
        self.refers_from = log.end();
        self.overtaking.start = start;
        let witnessed = ledger.witnessed.get(&self.need.follower).copied();
        ready.send(self.conn, &Message::Welcome { boot: ledger.boot(), start, witnessed });
    }

    /// Whether the follower is the process at its node's address. Nothing that another one says counts.
    pub fn is_counted(&self) -> bool {
        self.trust == Trust::Counted
    }

    pub fn is_pinged(&self) -> bool {
        !self.pongs.is_empty()
    }

    /// How far the stream may go. A copy takes saved changes only, so the follower can index them at once.
    pub fn limit(&self, log: &Log) -> Offset {
        match self.need.lane {
            Lane::Copy if self.is_held_back => self.next,
            Lane::Copy => log.all_visible_to(),
            Lane::Kept | Lane::Moving => log.end(),
        }
    }

    pub fn acknowledged(&mut self, upto: Offset, barred: Vec<NodeIndex>, now: Now) {
        self.barred = barred;
        self.acks.answered(upto, now);
        self.acked = self.acked.max(upto.min(self.told));
        while let Some((_, bytes, _)) = self.in_flight.pop_front_if(|(end, ..)| *end <= upto) {
            self.in_flight_bytes -= bytes;
        }
    }

    /// Queues the answer to a `Ping`, behind the log as far as `after`.
    pub fn pinged(&mut self, after: Offset, pong: Pong, absorbed: Vec<Position>) {
        for position in absorbed {
            match self.absorbed.iter_mut().find(|known| known.node == position.node) {
                Some(known) => *known = position,
                None => self.absorbed.push(position),
            }
        }
        if self.pongs.len() == PONGS {
            self.pongs.pop_back();
        }
        self.pongs.push_back((after, pong));
    }

    /// How much of the log is not yet looked at, or sent and not yet acknowledged.
    pub fn unacknowledged_bytes(&self, log: &Log) -> u64 {
        log.end() - self.next + (self.load.bytes + self.in_flight_bytes) as u64
    }

    /// Whether the follower has acknowledged all that was sent a moment ago. One with a full disk still answers `Ping`s.
    pub fn is_acknowledging(&self, now: Now) -> bool {
        self.in_flight.front().is_none_or(|(.., sent_at)| now < *sent_at + LULL)
    }

    /// Whether the follower has acknowledged all that it needs of the log before `end`.
    pub fn has_acked(&self, end: Offset) -> bool {
        self.acked >= end || self.next >= end && self.load.due.is_none() && self.in_flight.is_empty()
    }

    /// The records that a failed read was of.
    pub fn next_to_read(&self) -> Range<Offset> {
        let start = self.overtaking.unread.unwrap_or(self.next);
        start..start + JOB_BYTES
    }

    fn has_room(&self) -> bool {
        self.in_flight_bytes < WINDOW_BYTES && self.in_flight.len() < WINDOW_FRAMES
    }

    /// When a paced stream can go on, or a waiting load is due.
    pub fn next_wake(&self, now: Now) -> Option<Now> {
        [Some(self.paced_until), self.load.due].into_iter().flatten().filter(|at| *at > now).min()
    }

    /// Has what waits for company leave in this turn.
    pub fn hasten(&mut self, now: Now) {
        self.load.due = self.load.due.map(|_| now);
    }

    /// Sends what it can, then the answers that are due.
    pub fn pump(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        sources: &BTreeMap<LaneOf, Follower>,
        haste: &Haste,
        now: Now,
    ) -> Result<()> {
        let mut hurry = haste.hurry;
        let limit = self.limit(log);
        let mut may_read = !(self.need.lane == Lane::Copy && ready.busy && now < self.shipped_at + YIELD);
        // A copy takes all that comes as saved.
        let may_overtake = self.need.lane != Lane::Copy || !self.is_held_back;
        let has_deletions =
            may_overtake && self.overtaking.send(log, ledger, ready, &self.need, self.conn, self.acked)?;
        while has_deletions && self.has_room() && self.paced_until <= now {
            if let Some(part) = self.read_back.take()? {
                self.ship_part(log, ledger, ready, part, now);
                // A follower that has been behind is waiting for the rest.
                hurry = true;
            } else if self.read_back.is_under_way() || self.next >= limit {
                break;
            } else if self.load_kept(log, ledger, limit, haste, now) {
                if self.load.bytes >= BATCH_BYTES {
                    self.ship(log, ledger, ready, now);
                }
            } else if let Some(end) = self.need.end_of_needless_copy(log, ledger, self.next, &self.absorbed) {
                self.next = end;
            } else if may_read {
                let next_copy =
                    log.store.extent_from(self.next).map(|it| if it.start > self.next { it.start } else { it.end });
                let gap = self.next
                    ..limit
                        .min(log.shipments.next_start(self.next).unwrap_or(log.end()))
                        .min(next_copy.unwrap_or(limit));
                self.need.review(&self.absorbed, sources);
                self.read_back.begin(log, ledger, ready, &self.need, gap)?;
                may_read = !self.read_back.is_ready();
            } else {
                ready.busy = true;
                break;
            }
        }
        if self.load.due.is_some_and(|due| hurry || due <= now) && self.has_room() {
            self.ship(log, ledger, ready, now);
        }
        let is_due = |(after, _): &mut (Offset, Pong)| *after <= self.next && !matches!(self.trust, Trust::Doubted(_));
        if let Some((_, pong)) = std::iter::from_fn(|| self.pongs.pop_front_if(is_due)).last() {
            // A load that would leave soon anyway shares the write, and spares both nodes a wake-up. One that has passed only other
            // nodes' spaces just moves the cursor, which a busy link does soon enough.
            let is_busy = self.need.lane == Lane::Kept && now < self.shipped_at + HEARTBEAT / 2;
            if self.told < self.next && (self.load.due.is_some() || !is_busy) {
                self.ship(log, ledger, ready, now);
            }
            ready.send(self.conn, &Message::Pong(Box::new(pong)));
            self.spoke = now;
        } else if now >= self.spoke + 2 * self.rhythm.heartbeat() {
            ready.send_frame(self.conn, Bytes::new());
            self.spoke = now;
        }
        Ok(())
    }

    /// Takes the next run of records from memory, if it is there.
    fn load_kept(&mut self, log: &Log, ledger: &Ledger, limit: Offset, haste: &Haste, now: Now) -> bool {
        let Some(kept) = log.shipments.at(self.next).filter(|kept| kept.end <= limit) else { return false };
        let (space, via) = (kept.batch.space, kept.via);
        let first_needed = self.need.floor(ledger, space);
        let is_needed = first_needed.is_some_and(|first| kept.end > first)
            && via != Some(self.need.boot)
            && !self.has_by_origin(ledger, &kept.batch);
        if is_needed && kept.batch.reference.as_ref().is_some_and(|it| !self.can_refer(kept.start, it)) {
            return false;
        }
        let start = std::mem::replace(&mut self.next, kept.end);
        if first_needed.is_none() {
            return true;
        }
        let is_urgent =
            self.need.lane != Lane::Kept || via.is_none() && haste.spared.get(&space) != Some(&self.need.follower);
        self.load.shared_bytes += self.next - start;
        let is_light = haste.is_steady && self.load.shared_bytes < LIGHT_LOAD_BYTES;
        self.load.leave_by(match via {
            _ if is_urgent => now,
            // The follower's next `Ping` mostly shows that it has these from the third owner.
            Some(via) if is_light && via != self.need.boot => floor(now + HEARTBEAT + LAZY_TICK, LAZY_TICK),
            _ if is_light => floor(now + LAZY_TICK, LAZY_TICK),
            // This node shows the changes only once a co-owner has answered, and their sender has the least to do for it.
            Some(via) if via == self.need.boot => floor(now + LINGER, TICK),
            _ => floor((now + LINGER).max(self.shipped_at + LAZY_GAP), TICK),
        });
        if is_needed {
            self.load.bytes += kept.batch.bytes();
            self.load.batches.push(kept.batch.clone());
        }
        true
    }

    /// Whether the follower has the staged records that were logged from `start` on. If not, they are read back for it.
    fn can_refer(&self, start: Offset, reference: &Reference) -> bool {
        self.need.lane == Lane::Kept && start >= self.refers_from && reference.holders.contains(&self.need.follower)
    }

    /// Whether the follower is known to have a batch from the node that first logged it.
    fn has_by_origin(&self, ledger: &Ledger, batch: &Batch) -> bool {
        batch.origin.is_some_and(|origin| {
            origin.boot == self.need.boot
                || self.absorbed.iter().any(|has| has.boot == origin.boot && has.offset >= origin.offset)
                    && ledger.place(batch.space).lane(self.need.follower, origin.node) == Some(Lane::Kept)
        })
    }

    /// Takes out of the load what the follower has got from elsewhere while it waited.
    fn drop_needless(&mut self, ledger: &Ledger) {
        let mut batches = std::mem::take(&mut self.load.batches);
        batches.retain(|batch| !self.has_by_origin(ledger, batch));
        self.load.bytes = batches.iter().map(Batch::bytes).sum();
        self.load.batches = batches;
    }

    fn ship(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, now: Now) {
        self.drop_needless(ledger);
        let Load { batches, bytes, .. } = std::mem::take(&mut self.load);
        let references = batches.iter().filter_map(|batch| batch.reference.as_deref().cloned()).collect();
        ready.counters.shipped_bytes += batches.iter().map(|batch| batch.records.len() as u64).sum::<u64>();
        let ship = Message::Ship { batches, upto: self.next, log_end: log.end(), references };
        self.send(ready, ship.frame(), bytes, now);
    }

    fn ship_part(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        Part { frame, covers, bytes }: Part,
        now: Now,
    ) {
        if !self.load.batches.is_empty() {
            self.ship(log, ledger, ready, now);
        }
        self.next = covers.end;
        self.load = Load::default();
        ready.counters.shipped_bytes += bytes as u64;
        self.send(ready, frame, bytes, now);
        let read = covers.end - covers.start;
        if bytes as u64 <= read / 4 && read >= BATCH_BYTES as u64 {
            self.pace(now, read, SKIP_BYTES_PER_S);
        }
    }

    /// Sends a `Ship` that reaches `next`, with this many bytes of records.
    fn send(&mut self, ready: &mut Ready, frame: Bytes, bytes: usize, now: Now) {
        if frame.len() <= FRAGMENT_BYTES {
            ready.send_frame(self.conn, frame);
        } else {
            for start in (0..frame.len()).step_by(FRAGMENT_BYTES) {
                let end = frame.len().min(start + FRAGMENT_BYTES);
                ready.send(
                    self.conn,
                    &Message::Fragment { bytes: frame.slice(start..end), is_last: end == frame.len() },
                );
            }
        }
        self.told = self.next;
        self.spoke = now;
        self.shipped_at = now;
        if bytes > 0 {
            self.acks.asked(self.next, now);
        }
        self.in_flight.push_back((self.next, bytes, now));
        self.in_flight_bytes += bytes;
        if self.need.lane == Lane::Copy {
            self.pace(now, bytes as u64, self.copy_bytes_per_s);
        }
    }

    fn pace(&mut self, now: Now, bytes: u64, bytes_per_s: u64) {
        let takes = Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64);
        self.paced_until = self.paced_until.max(now.saturating_sub(HEARTBEAT)) + takes;
    }
}
