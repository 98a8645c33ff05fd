//! Finding damage, by a paced scrub of the index, the log and the payloads, and telling when a hole is mended.

use std::{collections::VecDeque, time::Duration};

use instep_disk::{Job, Ticket};
use instep_model::chunk_count;
use instep_store::Offset;
use instep_wire::{Now, PayloadKey};

use crate::{
    Output,
    holes::Holes,
    payloads::{Payloads, payload_at},
    peers::Peers,
    repairs::Repairs,
    shared::Shared,
    sweep::Sweeps,
};

/// The pause between steps of the scrub, and between its passes.
const STEP: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_secs(30);
/// How many trees a step checks when damage is known to be there.
const HURRIED_TREES: usize = 512;
/// How many chunks of large payloads one step checks, and how many of their records it reads.
const STEP_CHUNKS: u64 = 16;
const STEP_RECORDS: usize = 256;

/// The paced check of all that is stored.
pub(crate) struct Scrub {
    store_at: Now,
    /// How many passes are to end before the pace slows again.
    hurried_passes: u8,
    /// The log's holes when the last hurry began.
    holes_sought: Holes,
    /// Where the log ended once the repairs for them were in it.
    mended_at: Option<Offset>,
    /// The last step failed, so the next one waits even in a hurry.
    failed: bool,
    payloads_at: Now,
    sweeps: Sweeps,
    /// The records whose payloads are to be checked, and the next chunk of the first.
    unchecked: VecDeque<Offset>,
    next_chunk: u64,
    checking: Option<Ticket<()>>,
}

impl Scrub {
    pub fn new(shared: &Shared) -> Self {
        let first = shared.now + STEP;
        Self {
            store_at: first,
            hurried_passes: 0,
            holes_sought: Holes::default(),
            mended_at: None,
            failed: false,
            payloads_at: first,
            sweeps: Sweeps::new(shared),
            unchecked: VecDeque::new(),
            next_chunk: 0,
            checking: None,
        }
    }

    /// Mends the log's open holes. A hole does not say whose change it held, so that takes a whole pass over the trees,
    /// and the repair of all that it finds. Call it after the store's damage has been passed to `repairs`.
    pub fn mend_holes(&mut self, shared: &mut Shared, peers: &mut Peers, repairs: &mut Repairs) {
        if !shared.ledger.holes.any_open() {
            return;
        }
        let is_done = self.hurried_passes == 0 && repairs.has_done_what_it_can();
        if self.holes_sought != shared.ledger.holes || is_done && repairs.take_unlisted() {
            // The pass under way may be past the tree already.
            (self.holes_sought, self.hurried_passes, self.mended_at) = (shared.ledger.holes.clone(), 2, None);
            shared.busy = true;
        } else if is_done
            && let mended_at = *self.mended_at.get_or_insert(shared.log.end())
            && mended_at <= shared.log.visible_to_among(|space| !is_leaving(shared, space))
        {
            // What a node logged of a space just before leaving it never becomes visible there, and so is never checked.
            if mended_at > shared.log.all_visible_to() {
                shared.ledger.lossy = true;
                peers.update_standing(shared);
            }
            shared.change_holes(Holes::mark_mended);
            peers.shippers.values_mut().for_each(|shipper| shipper.forget_pings());
        }
    }

    /// Checks more, if it is time. What it finds comes out of the store and the payload files as damage.
    pub fn step(&mut self, shared: &mut Shared, peers: &Peers, payloads: &mut Payloads) {
        let pace = shared.config.scrub_trees_per_s.div_ceil(Duration::from_secs(1).div_duration_f32(STEP) as usize);
        let hurried = self.hurried_passes > 0 || shared.log.store.needs_scrub();
        if hurried && !self.failed || (hurried || pace > 0) && shared.now >= self.store_at {
            let ended = shared.log.store.scrub(if hurried { HURRIED_TREES } else { pace });
            self.failed = ended.is_err();
            self.store_at = shared.now + if matches!(ended, Ok(true)) && !hurried { REST } else { STEP };
            match ended {
                Ok(true) => {
                    shared.counters.scrub_passes += 1;
                    self.hurried_passes = self.hurried_passes.saturating_sub(1);
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "the scrub has to wait");
                    shared.log.store.rollback();
                }
            }
            shared.busy |= hurried && !self.failed;
        }
        let findings = self.sweeps.step(shared, self.unchecked.is_empty());
        self.unchecked.extend(findings.payloads);
        // Only the trees' histories tell whose changes the damage has taken.
        self.hurried_passes = self.hurried_passes.max(2 * u8::from(findings.has_damage));
        self.checking.take_if(|ticket| ticket.take().is_some());
        if shared.now >= self.payloads_at && self.checking.is_none() && !self.unchecked.is_empty() {
            self.check_payloads(shared, peers, payloads);
        }
    }

    fn check_payloads(&mut self, shared: &mut Shared, peers: &Peers, payloads: &mut Payloads) {
        self.payloads_at = shared.now + STEP;
        let mut chunks: Vec<(PayloadKey, u32)> = Vec::new();
        for _ in 0..STEP_RECORDS {
            let Some(&start) = self.unchecked.front() else { break };
            if let Ok(Some(key)) = payload_at(shared, start) {
                let stop = chunk_count(key.len).min(self.next_chunk + STEP_CHUNKS - chunks.len() as u64);
                chunks.extend((self.next_chunk..stop).map(|chunk| (key.clone(), chunk as u32)));
                self.next_chunk = stop;
                if stop < chunk_count(key.len) {
                    break;
                }
                payloads.need(shared, peers, key, start);
            }
            (_, self.next_chunk) = (self.unchecked.pop_front(), 0);
        }
        if !chunks.is_empty() {
            let files = payloads.files.clone();
            let check = move || chunks.iter().for_each(|(key, chunk)| drop(files.verify_chunk(key, *chunk)));
            let (job, ticket) = Job::new("scrub payloads", check);
            self.checking = Some(ticket);
            shared.outputs.push_back(Output::Job(job));
        }
    }
}

/// Whether the seal has taken a space away from this node.
fn is_leaving(shared: &Shared, space: instep_model::SpaceId) -> bool {
    shared.ledger.layout.is_sealed() && !shared.peek_place(space).is_owner(shared.me())
}
