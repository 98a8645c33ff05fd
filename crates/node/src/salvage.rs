//! Taking back, from a log that was set apart, every readable change that the node has not got from its peers.
//!
//! If no other owner has lost data, that is at most a few unsaved changes, and no save waits for it. Otherwise it may be
//! the only copy of saved ones. So such an owner cannot read this node before the first pass is over, and this node is
//! not whole before it has made one with all that its peers had. Each further pass tries what did not fit, since a peer
//! or a device may have brought its parents, and until the node is whole also what could not be read.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::{SpaceId, TreeId};
use instep_store::{Entry, Logged, Offset, Result, SetApart, Ties};
use instep_wire::{Now, Record};

use crate::{
    groups::Salvaged,
    ledger::Ledger,
    links::LINKS_UP,
    log::{Log, Plan, record_of},
    losses::returning,
    map::Lane,
    protocol::{Doubt, Stake},
    ready::Ready,
    replication::Replication,
    share::{STARTING_TURN_CHANGES, TURN_CHANGES},
};

/// About how much one job reads.
const JOB_BYTES: u64 = 1 << 20;
/// The pause between passes, and how fast what is left is read again at most.
const REST: Duration = Duration::from_millis(200);
const RETRY_BYTES_PER_S: f64 = 16e6;
/// For how long the disk is asked again before a peer that has lost data too may go on without what is unreadable.
const PATIENCE: Duration = Duration::from_secs(7);

/// Each space that a pass over the old logs has tried, with the trees in which a change still lacks a parent.
type Stranded = BTreeMap<SpaceId, BTreeSet<TreeId>>;

pub(crate) struct Salvage {
    salvaged: Salvaged,
    logs: Vec<Arc<SetApart>>,
    /// What the next pass has to read.
    left: Leftovers,
    pass: Option<Pass>,
    opened_at: Now,
    /// When the first pass ended, and when the next may begin.
    retries: Option<(Now, Now)>,
    /// Where the node's log ended when the last pass did.
    logged_to: Offset,
}

/// Some whole records of an old log.
struct Span {
    log: Arc<SetApart>,
    range: Range<Offset>,
}

impl Span {
    fn was_saved(&self) -> bool {
        self.range.end <= self.log.limits.saved
    }
}

#[derive(Default)]
struct Leftovers {
    spans: VecDeque<Span>,
    bytes: u64,
    unreadable_bytes: u64,
    /// The trees of the saved changes among them whose parents no owner has.
    stranded: Stranded,
}

struct Pass {
    /// Where the node's log ended when it began.
    began_at: Offset,
    reading: Reading,
    ready: VecDeque<Unit>,
}

enum Reading {
    Idle(VecDeque<Span>),
    /// The job gives back the spans that it has not read.
    Job(Ticket<(Vec<Unit>, VecDeque<Span>)>),
}

struct Unit {
    span: Span,
    /// `None` for bytes that cannot be read.
    changes: Option<Changes>,
}

/// One change, or what is readable in a row of a batch.
struct Changes {
    space: SpaceId,
    records: Vec<Record>,
    /// Whether the batch goes on, in records that are damaged.
    cut: Ties,
    /// Those that may have needed a claim or a deposit, unless they are known to be saved.
    doubts: Vec<Doubt>,
}

impl Salvage {
    pub fn new(log: &Log, ready: &mut Ready, now: Now) -> Result<Self> {
        let logs: Vec<_> = log.store.logs_set_apart()?.into_iter().map(Arc::new).collect();
        let spans = logs.iter().map(|log| Span { log: log.clone(), range: 0..log.end }).collect();
        for log in &logs {
            tracing::error!(
                log.dir,
                "a log was damaged beyond its parity, or outdated, and is set apart; recovering from the peers"
            );
            ready.counters.damaged_log_bytes += log.end;
        }
        let salvaged = if logs.is_empty() { Salvaged::All } else { Salvaged::NotYet };
        let left = Leftovers { spans, ..Leftovers::default() };
        Ok(Self { logs, salvaged, left, pass: None, opened_at: now, retries: None, logged_to: 0 })
    }

    pub fn salvaged(&self) -> Salvaged {
        self.salvaged
    }

    /// Whether the node has any records, in its log or in one that it has set apart.
    pub fn has_any_log(&self, log: &Log) -> bool {
        log.end() > 0 || self.salvaged != Salvaged::All
    }

    /// The length of the logs that are set apart.
    pub fn log_bytes(&self) -> u64 {
        self.logs.iter().map(|log| log.end).sum()
    }

    /// Takes a turn's share of the work. Call it between the peers' changes and the fsync.
    pub fn advance(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        now: Now,
    ) {
        if self.logs.is_empty() {
            return ledger.stranded.clear();
        }
        // A copy is the quicker way, and needs the node to have nothing of its space.
        if replication.links().is_withholding() {
            return;
        }
        if self.pass.is_none() {
            self.discard_spent_logs(log, ready, replication);
            self.pass = self.is_due(replication, now).then(|| Pass {
                began_at: log.end(),
                reading: Reading::Idle(std::mem::take(&mut self.left).spans),
                ready: VecDeque::new(),
            });
        }
        let Some(pass) = self.pass.take_if(|pass| pass.advance(log, ledger, ready, replication, &mut self.left, now))
        else {
            return;
        };
        let Leftovers { bytes: left_bytes, unreadable_bytes, .. } = self.left;
        let since = self.retries.map_or(now, |(since, _)| since);
        self.retries = Some((since, now + REST + Duration::from_secs_f64(left_bytes as f64 / RETRY_BYTES_PER_S)));
        self.logged_to = log.end();
        note_stranded(ledger, ready, &self.left.stranded);
        if self.salvaged == Salvaged::NotYet {
            if unreadable_bytes > 0 && replication.groups().may_have_lost_data(replication.links()) {
                if now < since + PATIENCE {
                    return;
                }
                tracing::error!(unreadable_bytes, "a peer may have lost data too; what only these two had may be gone");
            }
            tracing::info!(changes = ready.counters.salvaged, left_bytes, "salvaged from the log that was set apart");
        }
        self.salvaged = if self.left.spans.is_empty() { Salvaged::All } else { Salvaged::AsOf(pass.began_at) };
    }

    /// The first pass waits for the peers to say what can be copied: for all of them a moment, and for one without end.
    fn is_due(&self, replication: &Replication, now: Now) -> bool {
        let mut links = replication.links().followers.values().map(|follower| follower.conn().is_some());
        match self.retries {
            None if now < self.opened_at + LINKS_UP => links.all(|is_up| is_up),
            None => links.any(|is_up| is_up),
            Some((_, due)) => now >= due && !self.left.spans.is_empty(),
        }
    }

    fn discard_spent_logs(&mut self, log: &Log, ready: &mut Ready, replication: &Replication) {
        if !replication.groups().is_all_whole() || log.synced() < self.logged_to {
            return;
        }
        let is_spent = |log: &mut Arc<SetApart>| !self.left.spans.iter().any(|span| Arc::ptr_eq(&span.log, log));
        for log in self.logs.extract_if(.., is_spent) {
            let discard = move || match log.discard() {
                Ok(()) => tracing::info!(log.dir, "the log that was set apart is no longer needed, and is deleted"),
                Err(error) => tracing::warn!(log.dir, %error, "cannot delete the log that was set apart"),
            };
            ready.start(Job::new("delete an old log", discard).0);
        }
    }
}

/// Takes the outcome of a whole pass over the old logs. It decides whether they are kept, so it has to outlast a restart.
fn note_stranded(ledger: &mut Ledger, ready: &mut Ready, found: &Stranded) {
    let mut stranded = ledger.stranded.clone();
    stranded.extend(found.iter().map(|(space, trees)| (*space, trees.len() as u64)));
    stranded.retain(|_, trees| *trees > 0);
    if stranded != ledger.stranded {
        ledger.stranded = stranded;
        ready.persist_ledger();
    }
}

/// Whether the salvage takes a space back at this stage of the map. Only an owner's changes are acknowledged, and what
/// has been given up since must stay so. All else is left to `cluster restore`.
fn salvages(ledger: &Ledger, space: SpaceId) -> bool {
    ledger.place(space).is_owner(ledger.me()) && !ledger.is_dropped(space, 1)
}

impl Pass {
    /// Returns whether the pass is over.
    fn advance(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        left: &mut Leftovers,
        now: Now,
    ) -> bool {
        if self.ready.is_empty()
            && let Reading::Job(ticket) = &self.reading
            && let Some((units, unread)) = ticket.take()
        {
            self.ready = units.into();
            self.reading = Reading::Idle(unread);
        }
        if let Reading::Idle(unread) = &mut self.reading
            && !unread.is_empty()
        {
            let mut unread = std::mem::take(unread);
            let (job, ticket) = Job::new("read an old log", move || (read(&mut unread), unread));
            self.reading = Reading::Job(ticket);
            ready.start(job);
        }
        let mut budget = if replication.groups().is_all_whole() { TURN_CHANGES } else { STARTING_TURN_CHANGES };
        while budget > 0
            && let Some(unit) = self.ready.front()
        {
            // Only while the node reads does any acknowledgement count. Later the peers may be waiting for this pass.
            let is_reading =
                |changes: &Changes| replication.groups().is_reading(ledger.me(), &ledger.place(changes.space));
            if log.has_too_much_unsaved() && unit.changes.as_ref().is_some_and(is_reading) || log.store.is_backlogged()
            {
                break;
            }
            match unit.take(log, ledger, ready, replication, &mut left.stranded, now) {
                Ok(true) => left.keep(unit),
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "the salvage has to wait");
                    break;
                }
            }
            budget = budget.saturating_sub(unit.changes.as_ref().map_or(1, |changes| changes.records.len()));
            self.ready.pop_front();
            ready.busy = true;
        }
        self.ready.is_empty() && matches!(self.reading, Reading::Idle(_))
    }
}

impl Unit {
    /// Logs those of its changes that the node lacks, if they fit. Returns whether any has to be tried again.
    fn take(
        &self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        stranded: &mut Stranded,
        now: Now,
    ) -> Result<bool> {
        let Some(changes) = &self.changes else { return Ok(!replication.groups().is_all_whole()) };
        let (place, me) = (ledger.place(changes.space), ledger.me());
        if !salvages(ledger, changes.space) {
            // The node may yet come to own the space, or a restore need them.
            let may_own = place.is_holder(me) && !ledger.is_dropped(changes.space, 1);
            let is_stranded = ledger.stranded.contains_key(&changes.space);
            if !may_own && ledger.losses.is_from_a_backup() {
                ledger.former.kept.entry(changes.space).or_default();
            }
            let is_kept = ledger.former.kept.contains_key(&changes.space);
            return Ok(may_own || is_stranded || is_kept || ledger.losses.may_hold_last_copies());
        }
        for Record { change, .. } in changes.records.iter().filter(|record| record.ty.is_members()) {
            // Only once the co-owners have been read does it show whether the cluster has lost the space.
            if returning::is_new_creation(log, ledger, changes.space, change)? {
                if !replication.groups().is_whole(me, &place) {
                    return Ok(true);
                } else if ledger.losses.has_ever_closed() {
                    returning::close_returning_space(log, ledger, ready, changes.space, now)?;
                }
            }
        }
        // Their claims and deposits may have been forgotten, so they come back only if they may have been saved on a disk that is lost.
        let may_be_last_copy = replication.groups().has_heard_of_loss() || ledger.is_closed(changes.space);
        let is_whole = replication.groups().is_whole(me, &place);
        for doubt in &changes.doubts {
            let may_predate_a_restore = is_whole && doubt.stake == Stake::TakesName && ledger.losses.has_ever_closed();
            if doubt.is_open(log)? && (doubt.has_rival(log)? || !may_be_last_copy && !may_predate_a_restore) {
                return Ok(!is_whole);
            }
        }
        if log_all(log, ready, changes.space, &changes.records, changes.cut != Ties::default())? {
            stranded.entry(changes.space).or_default();
            return Ok(false);
        }
        // A node that is whole has all that was saved. The rest is still in its devices' outboxes.
        if !self.span.was_saved() {
            return Ok(!replication.groups().is_whole(me, &place));
        }
        let has_read_all = ledger.layout.extra_lane().is_none()
            && place.co_owners(me).all(|peer| replication.groups().has_read_lane((peer, Lane::Kept)));
        if !has_read_all {
            // What an earlier pass has found holds until then, since the space may be about to move away.
            if ledger.stranded.contains_key(&changes.space) {
                stranded.entry(changes.space).or_default().extend(changes.records.iter().map(|it| it.change.tree()));
            }
            return Ok(true);
        }
        // No owner has all of this saved batch. Its pieces are better than nothing, and the peers may have the others.
        let (trees, mut is_stranded) = (stranded.entry(changes.space).or_default(), false);
        for record in &changes.records {
            if !log_all(log, ready, changes.space, std::slice::from_ref(record), false)? {
                trees.insert(record.change.tree());
                is_stranded = true;
            }
        }
        Ok(is_stranded)
    }
}

/// Logs those of `records` that are new as one batch, unless a parent is missing or they `are_cut` from a longer one.
/// Returns whether the node now has them all.
fn log_all(log: &mut Log, ready: &mut Ready, space: SpaceId, records: &[Record], are_cut: bool) -> Result<bool> {
    let Plan::Fits(new) = log.plan(space, records, &[])? else { return Ok(false) };
    if are_cut {
        return Ok(new.is_empty());
    }
    log.take_in_batch(space, &new, None)?;
    ready.counters.salvaged += new.len() as u64;
    Ok(true)
}

impl Leftovers {
    fn keep(&mut self, Unit { span, changes }: &Unit) {
        let bytes = span.range.end - span.range.start;
        self.bytes += bytes;
        self.unreadable_bytes += if changes.is_none() { bytes } else { 0 };
        match self.spans.back_mut() {
            Some(last) if Arc::ptr_eq(&last.log, &span.log) && last.range.end == span.range.start => {
                last.range.end = span.range.end;
            }
            _ => self.spans.push_back(Span { log: span.log.clone(), range: span.range.clone() }),
        }
    }
}

/// Takes one job's share off the front of `spans`, and reads it.
fn read(spans: &mut VecDeque<Span>) -> Vec<Unit> {
    let (mut units, mut bytes) = (Vec::<Unit>::new(), 0);
    while bytes < JOB_BYTES
        && let Some(Span { log, mut range }) = spans.pop_front()
    {
        let (mut records, mut is_in_batch) = (log.read(range.start), false);
        while !range.is_empty() && (bytes < JOB_BYTES || is_in_batch) {
            let record = records.next().and_then(Result::ok);
            let (offset, end) = (range.start, record.as_ref().map_or(range.end, |record| record.end.min(range.end)));
            let (span, follows) = (Span { log: log.clone(), range: offset..end }, std::mem::take(&mut is_in_batch));
            range.start = end;
            bytes = bytes + end - offset;
            let change = match record.map(|record| record.entry) {
                Some(Entry::Change(logged, body)) => record_of(&logged, body).ok().map(|record| (logged, record)),
                Some(Entry::Note(_)) => continue,
                Some(Entry::Dead { is_in_batch: goes_on, .. }) => {
                    is_in_batch = follows && goes_on;
                    continue;
                }
                Some(Entry::Damaged) | None => None,
            };
            let Some((logged @ Logged { space, ties, .. }, record)) = change else {
                units.push(Unit { span, changes: None });
                continue;
            };
            if log.limits.dropped.get(&space).is_some_and(|dropped| end <= *dropped) {
                continue;
            }
            is_in_batch = ties.to_next;
            let doubts = Doubt::of(&logged, Some(&record.change)).into_iter().chain(Doubt::of_payload(&logged));
            let doubts = Vec::from_iter(doubts.filter(|_| !span.was_saved()));
            match units.last_mut().filter(|_| follows && ties.to_previous) {
                Some(Unit { span, changes: Some(batch) }) if batch.space == space => {
                    span.range.end = end;
                    batch.cut.to_next = is_in_batch;
                    batch.records.push(record);
                    batch.doubts.extend(doubts);
                }
                _ => units
                    .push(Unit { span, changes: Some(Changes { space, records: vec![record], cut: ties, doubts }) }),
            }
        }
        drop(records);
        if !range.is_empty() {
            spans.push_front(Span { log, range });
        }
    }
    units
}
