//! The giver's end of copies: it passes on what the store's jobs have read, within a window.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_payload::Files;
use instep_store::{Export, Logged, Pace, Result};
use instep_wire::{ConnId, Now};

use super::{
    Name, Note, OF_STORE, Want, WantHeads,
    heads_first::{Offering, Offers},
    parcels::Parcels,
    window::Window,
};
use crate::{
    driver::{Config, PeerConn},
    ledger::Ledger,
    links::{HEARTBEAT, SILENCE},
    log::Log,
    memory::Memory,
    protocol::Message,
    ready::Ready,
    replication::{Clearance, Replication},
};

/// One job reads this part of the window, and at least so much.
const JOBS_IN_WINDOW: u64 = 16;
const LEAST_JOB_BYTES: u64 = 4 << 20;
/// How long after its last word a taker may still ask for the rest.
const PATIENCE: Duration = SILENCE.saturating_mul(3);

pub(crate) struct Giving {
    files: Files,
    /// How fast each copy goes to a new owner.
    bytes_per_s: u64,
    memory: Memory,
    gifts: BTreeMap<(NodeIndex, Name), Gift>,
}

struct Gift {
    /// `None` while the taker may come back.
    conn: Option<ConnId>,
    /// `None` once all has been sent, and then the last word.
    export: Option<Export>,
    done: Option<Bytes>,
    parcels: Parcels,
    heard: Now,
    window: Window,
    may_proceed: bool,
    /// For a new owner, whose copy protects no data yet: when the next records may go.
    paced_until: Option<Now>,
    bytes_per_s: u64,
    /// Set if the taker gets heads alone.
    offering: Option<Offering>,
}

impl Giving {
    pub fn new(files: Files, config: &Config) -> Self {
        Self { files, bytes_per_s: config.copy_bytes_per_s, memory: config.memory, gifts: BTreeMap::new() }
    }

    /// Takes a peer's [`Note::Want`].
    pub fn begin(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        PeerConn { conn, peer }: PeerConn,
        want: &Want,
        now: Now,
    ) {
        if want.received_bytes > 0 {
            return self.resume(ready, PeerConn { conn, peer }, want, now);
        }
        let me = ledger.me();
        let spaces = || want.spaces.iter().map(|(space, _)| *space);
        let can_give = |space: SpaceId| ledger.place(space).lane(peer, me).is_some() && log.has_saved(space);
        let is_current = ledger.confirmed && ledger.layout.stage() == want.stage;
        let Some(first) = spaces().next().filter(|_| is_current && spaces().all(can_give)) else {
            return fail(ready, conn);
        };
        let floors = spaces().map(|space| (space, ledger.former.dropped.get(&space).copied().unwrap_or(0))).collect();
        let visible = spaces().map(|space| log.visible_to(space)).fold(log.synced(), u64::min);
        let with_payloads = want.spaces.iter().filter_map(|(space, is_wanted)| is_wanted.then_some(*space));
        let export = log.store.export(floors, visible, OF_STORE, ledger.boot().0);
        let parcels = Parcels::new(self.files.clone(), with_payloads.collect());
        let paced_until = (!ledger.place(first).is_owner(peer)).then_some(now);
        self.gifts.insert(
            (peer, want.name),
            Gift { paced_until, bytes_per_s: self.bytes_per_s, ..Gift::new(conn, export, parcels, self.memory, now) },
        );
    }

    /// Takes a peer's [`Note::WantHeads`].
    pub fn begin_heads(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        PeerConn { conn, peer }: PeerConn,
        want: &WantHeads,
        now: Now,
    ) {
        if !ledger.confirmed || ledger.layout.stage() != want.stage {
            return fail(ready, conn);
        }
        let since = want.since.and_then(|since| ledger.resolve(&since, log.end())).unwrap_or(0);
        let export = log.store.export_heads(since, OF_STORE);
        let gift = Gift::new(conn, export, Parcels::new(self.files.clone(), Default::default()), self.memory, now);
        self.gifts.insert((peer, want.name), Gift { offering: Some(Offering::new(peer)), ..gift });
    }

    fn resume(&mut self, ready: &mut Ready, PeerConn { conn, peer }: PeerConn, want: &Want, now: Now) {
        if let Some(gift) = self.gifts.get_mut(&(peer, want.name))
            && let Some(pieces) = gift.window.after(want.received_bytes)
        {
            if let Some(earlier) = gift.conn.replace(conn) {
                ready.close(earlier);
            }
            gift.heard = now;
            for frame in pieces.chain(gift.done.clone()) {
                ready.send_frame(conn, frame);
            }
        } else {
            ready.close(conn);
        }
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.gifts.values().any(|gift| gift.conn == Some(conn))
    }

    /// Takes a taker's further notes, which are also its heartbeat. Returns false if it is none of those.
    pub fn hear(&mut self, conn: ConnId, note: &Note, now: Now) -> bool {
        let Some((&name, gift)) = self.gifts.iter_mut().find(|(_, gift)| gift.conn == Some(conn)) else { return true };
        gift.heard = now;
        match (note, &mut gift.offering) {
            (Note::Proceed, None) => gift.may_proceed = true,
            (Note::Asks(spaces), Some(offering)) => offering.asked(spaces),
            (Note::Written(bytes), _) => gift.window.written(*bytes),
            (Note::Ended, _) => drop(self.gifts.remove(&name)),
            _ => return false,
        }
        true
    }

    /// Sees each change that enters the index.
    pub fn note<'a>(&mut self, changes: impl Iterator<Item = &'a Logged> + Clone) {
        for export in self.gifts.values_mut().filter_map(|gift| gift.export.as_mut()) {
            for logged in changes.clone() {
                export.note(logged);
            }
        }
    }

    pub fn closed(&mut self, conn: ConnId) {
        for gift in self.gifts.values_mut() {
            gift.conn.take_if(|it| *it == conn);
        }
    }

    /// Ends all copies, since the index is no longer what they have been read from.
    pub fn close_all(&mut self, ready: &mut Ready) {
        self.close_all_but(ready, &BTreeSet::new());
    }

    /// Ends the copies to all but the peers that a new stage of the map leaves `undisturbed`.
    pub fn close_all_but(&mut self, ready: &mut Ready, undisturbed: &BTreeSet<NodeIndex>) {
        let ended = self.gifts.extract_if(.., |(peer, _), _| !undisturbed.contains(peer));
        for conn in ended.filter_map(|(_, gift)| gift.conn) {
            ready.close(conn);
        }
    }

    /// Sends what has been read. On the `beat` the takers' indexes are brought up to date.
    pub fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        beat: bool,
        now: Now,
    ) {
        self.gifts.retain(|_, gift| {
            let is_silent = now >= gift.heard + SILENCE;
            if let Some(conn) = gift.conn.take_if(|_| is_silent) {
                ready.close(conn);
            }
            let Some(conn) = gift.conn else { return now < gift.heard + PATIENCE };
            if let (Some(offering), Some(export)) = (&mut gift.offering, &mut gift.export) {
                match offering.advance(log, ledger, replication, export, beat, now) {
                    Offers::Unchanged => {}
                    Offers::Changed(spaces) => ready.send(conn, &Message::Copy(Note::Offers(spaces))),
                    Offers::Broken => {
                        fail(ready, conn);
                        return false;
                    }
                }
            }
            let outcome = gift.advance(log, ledger, ready, replication, beat, now).inspect_err(|error| {
                tracing::warn!(%error, "cannot read a space for a peer's copy");
                fail(ready, conn);
            });
            outcome.is_ok()
        });
    }

    pub fn next_wake(&self, now: Now) -> Option<Now> {
        self.gifts.values().filter_map(|gift| gift.paced_until).filter(|at| *at > now).min()
    }
}

fn fail(ready: &mut Ready, conn: ConnId) {
    ready.send(conn, &Message::Copy(Note::Failed));
    ready.close(conn);
}

impl Gift {
    fn new(conn: ConnId, export: Export, parcels: Parcels, memory: Memory, now: Now) -> Self {
        Self {
            conn: Some(conn),
            export: Some(export),
            done: None,
            parcels,
            heard: now,
            window: Window::new(memory),
            may_proceed: false,
            paced_until: None,
            bytes_per_s: u64::MAX,
            offering: None,
        }
    }

    fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        beat: bool,
        now: Now,
    ) -> Result<()> {
        let (Some(export), Some(conn)) = (&mut self.export, self.conn) else { return Ok(()) };
        if beat {
            export.begin_round();
            self.window.beat();
            ready.send_frame(conn, Default::default());
        }
        let job_bytes = LEAST_JOB_BYTES.max(self.window.bytes() / JOBS_IN_WINDOW);
        let (pace, mut jobs) = (Pace { job_bytes, reads_records: self.may_proceed }, Vec::new());
        // Sending makes room for further jobs.
        for _ in 0..2 {
            ready.busy |= export.advance(&log.store, |space| log.visible_to(space), pace, &mut jobs)?;
            self.parcels.advance(export, job_bytes, &mut jobs);
            while self.window.has_room()
                && let is_due = self.paced_until.is_none_or(|at| at <= now)
                && let Some(piece) = export.next_piece(is_due).or_else(|| self.parcels.pieces.pop_front_if(|_| is_due))
            {
                let takes = Duration::from_secs_f64(piece.len() as f64 / self.bytes_per_s.max(1) as f64);
                self.paced_until = self.paced_until.map(|at| at.max(now.saturating_sub(HEARTBEAT)) + takes);
                self.window.sent(piece.clone());
                ready.counters.shipped_bytes += piece.len() as u64;
                ready.send_frame(conn, piece);
            }
        }
        ready.start_all(jobs);
        // A new owner takes all of a copy as saved.
        let is_saved = |space| self.paced_until.is_none() || Clearance::of(replication, ledger, space).is_some();
        if let Some(cuts) = export.cuts().filter(|_| self.parcels.is_idle())
            && cuts.iter().all(|(space, _)| is_saved(*space))
        {
            let covers =
                cuts.iter().map(|(space, cut)| (*space, replication.links().covered_by_copy(ledger, *space, *cut)));
            let done = Message::Copy(Note::Done(covers.collect())).frame();
            ready.send_frame(conn, done.clone());
            self.export = None;
            self.done = Some(done);
        }
        Ok(())
    }
}
