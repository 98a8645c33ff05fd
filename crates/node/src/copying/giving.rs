//! The giver's end of copies: it passes on what the store's jobs have read, within a window.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, SpaceId};
use instep_store::{Export, Logged, Result};
use instep_wire::{ConnId, Now};

use super::{Note, WINDOW_BYTES};
use crate::{
    Output,
    message::{Message, PIECE_MARK},
    peers::{HEARTBEAT, Peers, SILENCE},
    shared::Shared,
};

#[derive(Default)]
pub(crate) struct Giving(BTreeMap<ConnId, Gift>);

struct Gift {
    /// `None` once all has been sent.
    export: Option<Export>,
    heard: Now,
    sent_bytes: u64,
    written_bytes: u64,
    /// For a new owner, whose copy protects no data yet: when the next records may go.
    paced_until: Option<Now>,
}

impl Giving {
    /// Takes a peer's [`Note::Want`].
    pub fn begin(&mut self, shared: &mut Shared, conn: ConnId, peer: NodeIndex, stage: (u64, u8), spaces: &[SpaceId]) {
        let (me, ledger) = (shared.me(), &shared.ledger);
        let can_give =
            |space: &SpaceId| shared.peek_place(*space).lane(peer, me).is_some() && shared.log.has_saved(*space);
        if !ledger.confirmed || ledger.layout.stage() != stage || spaces.is_empty() || !spaces.iter().all(can_give) {
            return fail(shared, conn);
        }
        let floors = spaces.iter().map(|space| (*space, ledger.dropped.get(space).copied().unwrap_or(0))).collect();
        let visible = spaces.iter().map(|space| shared.log.visible_to(*space)).fold(shared.log.synced(), u64::min);
        let export = Some(shared.log.store.export(floors, visible, PIECE_MARK, shared.boot().0));
        let paced_until = (!shared.peek_place(spaces[0]).is_owner(peer)).then_some(shared.now);
        self.0.insert(conn, Gift { export, heard: shared.now, sent_bytes: 0, written_bytes: 0, paced_until });
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.0.contains_key(&conn)
    }

    /// Takes a [`Note::Written`], which is also the taker's heartbeat.
    pub fn written(&mut self, conn: ConnId, bytes: u64, now: Now) {
        self.0.entry(conn).and_modify(|gift| (gift.written_bytes, gift.heard) = (bytes.min(gift.sent_bytes), now));
    }

    /// Sees each change that enters the index.
    pub fn note(&mut self, logged: &Logged) {
        self.0.values_mut().filter_map(|gift| gift.export.as_mut()).for_each(|export| export.note(logged));
    }

    pub fn closed(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }

    /// Ends all copies, since the index or the map is no longer what they have been read from.
    pub fn close_all(&mut self, shared: &mut Shared) {
        shared.outputs.extend(std::mem::take(&mut self.0).into_keys().map(|conn| Output::Close { conn }));
    }

    /// Sends what has been read. On the `beat` the takers' indexes are brought up to date.
    pub fn advance(&mut self, shared: &mut Shared, peers: &Peers, beat: bool) {
        self.0.retain(|&conn, gift| {
            if shared.now >= gift.heard + SILENCE {
                shared.outputs.push_back(Output::Close { conn });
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
        self.0.values().filter_map(|gift| gift.paced_until).filter(|at| *at > now).min()
    }
}

fn fail(shared: &mut Shared, conn: ConnId) {
    shared.send(conn, &Message::Copy(Note::Failed));
    shared.outputs.push_back(Output::Close { conn });
}

impl Gift {
    fn advance(&mut self, shared: &mut Shared, peers: &Peers, conn: ConnId, beat: bool) -> Result<()> {
        let Some(export) = &mut self.export else { return Ok(()) };
        if beat {
            export.begin_round();
            shared.send_frame(conn, Default::default());
        }
        let mut jobs = Vec::new();
        // Sending makes room for further jobs.
        for _ in 0..2 {
            shared.busy |= export.advance(&shared.log.store, |space| shared.log.visible_to(space), &mut jobs)?;
            while self.sent_bytes - self.written_bytes < WINDOW_BYTES
                && let Some(piece) = export.next_piece(self.paced_until.is_none_or(|at| at <= shared.now))
            {
                let takes = Duration::from_secs_f64(piece.len() as f64 / shared.config.copy_bytes_per_s.max(1) as f64);
                self.paced_until = self.paced_until.map(|at| at.max(shared.now.saturating_sub(HEARTBEAT)) + takes);
                self.sent_bytes += piece.len() as u64;
                shared.counters.shipped_bytes += piece.len() as u64;
                shared.send_frame(conn, piece);
            }
        }
        shared.outputs.extend(jobs.into_iter().map(Output::Job));
        if let Some(cuts) = export.cuts() {
            let covers = cuts.iter().map(|(space, cut)| (*space, peers.covered_by_copy(shared, *space, *cut)));
            shared.send(conn, &Message::Copy(Note::Done(covers.collect())));
            self.export = None;
        }
        Ok(())
    }
}
