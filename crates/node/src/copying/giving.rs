//! The giver's end of copies: it passes on what the store's jobs have read, within a window.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_payload::Files;
use instep_store::{Export, Logged, Pace, Result};
use instep_wire::{ConnId, Now};

use super::{Name, Note, OF_STORE, Want, WantHeads, heads_first::Offering, parcels::Parcels, window::Window};
use crate::{
    clearance::Clearance,
    message::Message,
    peers::{HEARTBEAT, Peers, SILENCE},
    shared::Shared,
};

/// One job reads this part of the window, and at least so much.
const JOBS_IN_WINDOW: u64 = 16;
const LEAST_JOB_BYTES: u64 = 4 << 20;
/// How long after its last word a taker may still ask for the rest.
const PATIENCE: Duration = SILENCE.saturating_mul(3);

pub(crate) struct Giving {
    files: Files,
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
    /// Set if the taker gets heads alone.
    offering: Option<Offering>,
}

impl Giving {
    pub fn new(files: Files) -> Self {
        Self { files, gifts: BTreeMap::new() }
    }

    /// Takes a peer's [`Note::Want`].
    pub fn begin(&mut self, shared: &mut Shared, conn: ConnId, peer: NodeIndex, want: &Want) {
        if want.received_bytes > 0 {
            return self.resume(shared, conn, peer, want);
        }
        let (me, ledger) = (shared.me(), &shared.ledger);
        let spaces = || want.spaces.iter().map(|(space, _)| *space);
        let can_give =
            |space: SpaceId| shared.peek_place(space).lane(peer, me).is_some() && shared.log.has_saved(space);
        let is_current = ledger.confirmed && ledger.layout.stage() == want.stage;
        let Some(first) = spaces().next().filter(|_| is_current && spaces().all(can_give)) else {
            return fail(shared, conn);
        };
        let floors = spaces().map(|space| (space, ledger.dropped.get(&space).copied().unwrap_or(0))).collect();
        let visible = spaces().map(|space| shared.log.visible_to(space)).fold(shared.log.synced(), u64::min);
        let with_payloads = want.spaces.iter().filter_map(|(space, is_wanted)| is_wanted.then_some(*space));
        let export = shared.log.store.export(floors, visible, OF_STORE, shared.boot().0);
        let parcels = Parcels::new(self.files.clone(), with_payloads.collect());
        let paced_until = (!shared.peek_place(first).is_owner(peer)).then_some(shared.now);
        self.gifts.insert((peer, want.name), Gift { paced_until, ..Gift::new(conn, export, parcels, shared.now) });
    }

    /// Takes a peer's [`Note::WantHeads`].
    pub fn begin_heads(&mut self, shared: &mut Shared, conn: ConnId, peer: NodeIndex, want: &WantHeads) {
        if !shared.ledger.confirmed || shared.ledger.layout.stage() != want.stage {
            return fail(shared, conn);
        }
        let since = want.since.and_then(|since| shared.resolve(&since)).unwrap_or(0);
        let export = shared.log.store.export_heads(since, OF_STORE);
        let gift = Gift::new(conn, export, Parcels::new(self.files.clone(), Default::default()), shared.now);
        self.gifts.insert((peer, want.name), Gift { offering: Some(Offering::new(peer)), ..gift });
    }

    fn resume(&mut self, shared: &mut Shared, conn: ConnId, peer: NodeIndex, want: &Want) {
        if let Some(gift) = self.gifts.get_mut(&(peer, want.name))
            && let Some(pieces) = gift.window.after(want.received_bytes)
        {
            if let Some(earlier) = gift.conn.replace(conn) {
                shared.ready.close(earlier);
            }
            gift.heard = shared.now;
            pieces.chain(gift.done.clone()).for_each(|frame| shared.ready.send_frame(conn, frame));
        } else {
            shared.ready.close(conn);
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
            changes.clone().for_each(|logged| export.note(logged));
        }
    }

    pub fn closed(&mut self, conn: ConnId) {
        self.gifts.values_mut().for_each(|gift| _ = gift.conn.take_if(|it| *it == conn));
    }

    /// Ends all copies, since the index or the map is no longer what they have been read from.
    pub fn close_all(&mut self, shared: &mut Shared) {
        for conn in std::mem::take(&mut self.gifts).into_values().filter_map(|gift| gift.conn) {
            shared.ready.close(conn);
        }
    }

    /// Sends what has been read. On the `beat` the takers' indexes are brought up to date.
    pub fn advance(&mut self, shared: &mut Shared, peers: &Peers, beat: bool) {
        self.gifts.retain(|_, gift| {
            let is_silent = shared.now >= gift.heard + SILENCE;
            if let Some(conn) = gift.conn.take_if(|_| is_silent) {
                shared.ready.close(conn);
            }
            let Some(conn) = gift.conn else { return shared.now < gift.heard + PATIENCE };
            if let (Some(offering), Some(export)) = (&mut gift.offering, &mut gift.export)
                && !offering.advance(shared, peers, conn, export, beat)
            {
                fail(shared, conn);
                return false;
            }
            let outcome = gift.advance(shared, peers, conn, beat).inspect_err(|error| {
                tracing::warn!(%error, "cannot read a space for a peer's copy");
                fail(shared, conn);
            });
            outcome.is_ok()
        });
    }

    pub fn next_wake(&self, now: Now) -> Option<Now> {
        self.gifts.values().filter_map(|gift| gift.paced_until).filter(|at| *at > now).min()
    }
}

fn fail(shared: &mut Shared, conn: ConnId) {
    shared.ready.send(conn, &Message::Copy(Note::Failed));
    shared.ready.close(conn);
}

impl Gift {
    fn new(conn: ConnId, export: Export, parcels: Parcels, now: Now) -> Self {
        Self {
            conn: Some(conn),
            export: Some(export),
            done: None,
            parcels,
            heard: now,
            window: Window::default(),
            may_proceed: false,
            paced_until: None,
            offering: None,
        }
    }

    fn advance(&mut self, shared: &mut Shared, peers: &Peers, conn: ConnId, beat: bool) -> Result<()> {
        let Some(export) = &mut self.export else { return Ok(()) };
        if beat {
            export.begin_round();
            self.window.beat();
            shared.ready.send_frame(conn, Default::default());
        }
        let job_bytes = LEAST_JOB_BYTES.max(self.window.bytes() / JOBS_IN_WINDOW);
        let (pace, mut jobs) = (Pace { job_bytes, reads_records: self.may_proceed }, Vec::new());
        // Sending makes room for further jobs.
        for _ in 0..2 {
            shared.busy |= export.advance(&shared.log.store, |space| shared.log.visible_to(space), pace, &mut jobs)?;
            self.parcels.advance(export, job_bytes, &mut jobs);
            while self.window.has_room()
                && let is_due = self.paced_until.is_none_or(|at| at <= shared.now)
                && let Some(piece) = export.next_piece(is_due).or_else(|| self.parcels.pieces.pop_front_if(|_| is_due))
            {
                let takes = Duration::from_secs_f64(piece.len() as f64 / shared.config.copy_bytes_per_s.max(1) as f64);
                self.paced_until = self.paced_until.map(|at| at.max(shared.now.saturating_sub(HEARTBEAT)) + takes);
                self.window.sent(piece.clone());
                shared.counters.shipped_bytes += piece.len() as u64;
                shared.ready.send_frame(conn, piece);
            }
        }
        shared.ready.start_all(jobs);
        // A new owner takes all of a copy as saved.
        let is_saved = |space| self.paced_until.is_none() || Clearance::of(peers, shared, space).is_some();
        if let Some(cuts) = export.cuts().filter(|_| self.parcels.is_idle())
            && cuts.iter().all(|(space, _)| is_saved(*space))
        {
            let covers = cuts.iter().map(|(space, cut)| (*space, peers.covered_by_copy(shared, *space, *cut)));
            let done = Message::Copy(Note::Done(covers.collect())).frame();
            shared.ready.send_frame(conn, done.clone());
            (self.export, self.done) = (None, Some(done));
        }
        Ok(())
    }
}
