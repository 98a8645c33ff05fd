//! Finding damage, by a paced scrub of the index, the log and the payloads.

use std::{collections::VecDeque, time::Duration};

use instep_disk::{Job, Ticket};
use instep_model::chunk_count;
use instep_store::{Offset, Usage};
use instep_wire::{Now, PayloadKey};
use sweep::Sweeps;

use crate::{
    driver::Config,
    ledger::Ledger,
    log::Log,
    payloads::{Payloads, payload_at},
    ready::Ready,
};

mod packing;
mod sweep;

/// The pause between steps of the scrub, and between its passes.
const STEP: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_secs(30);
/// How many trees a step checks when the store has work that cannot wait.
const HURRIED_TREES: usize = 512;
/// How many chunks of large payloads one step checks, and how many of their records it reads.
const STEP_CHUNKS: u64 = 16;
const STEP_RECORDS: usize = 256;

/// The paced check of all that is stored.
pub(crate) struct Scrub {
    trees_per_s: usize,
    store_at: Now,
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
    pub fn new(config: &Config, log: &Log, now: Now) -> Self {
        let first = now + STEP;
        Self {
            trees_per_s: config.scrub_trees_per_s,
            store_at: first,
            failed: false,
            payloads_at: first,
            sweeps: Sweeps::new(config, log, now),
            unchecked: VecDeque::new(),
            next_chunk: 0,
            checking: None,
        }
    }

    /// The room that each type took a few seconds ago.
    pub fn usage(&self) -> &Usage {
        self.sweeps.usage()
    }

    /// Checks more, if it is time. What it finds comes out of the store and the payload files as damage.
    pub fn step(&mut self, log: &mut Log, ledger: &Ledger, ready: &mut Ready, payloads: &mut Payloads, now: Now) {
        let pace = self.trees_per_s.div_ceil(Duration::from_secs(1).div_duration_f32(STEP) as usize);
        let hurried = log.store.needs_scrub();
        if hurried && !self.failed || (hurried || pace > 0) && now >= self.store_at {
            let ended = log.store.scrub(if hurried { HURRIED_TREES } else { pace });
            self.failed = ended.is_err();
            self.store_at = now + if matches!(ended, Ok(true)) && !hurried { REST } else { STEP };
            match ended {
                Ok(has_ended) => ready.counters.scrub_passes += u64::from(has_ended),
                Err(error) => {
                    tracing::debug!(%error, "the scrub has to wait");
                    log.store.rollback();
                }
            }
            ready.busy |= hurried && !self.failed;
        }
        let payloads_found = self.sweeps.step(log, ready, self.unchecked.is_empty(), now);
        self.unchecked.extend(payloads_found);
        self.checking.take_if(|ticket| ticket.take().is_some());
        if now >= self.payloads_at && self.checking.is_none() && !self.unchecked.is_empty() {
            self.check_payloads(log, ledger, ready, payloads, now);
        }
    }

    fn check_payloads(&mut self, log: &mut Log, ledger: &Ledger, ready: &mut Ready, payloads: &mut Payloads, now: Now) {
        self.payloads_at = now + STEP;
        let mut chunks: Vec<(PayloadKey, u32)> = Vec::new();
        for _ in 0..STEP_RECORDS {
            let Some(&start) = self.unchecked.front() else { break };
            if let Ok(Some(key)) = payload_at(log, ledger, start) {
                let stop = chunk_count(key.len).min(self.next_chunk + STEP_CHUNKS - chunks.len() as u64);
                chunks.extend((self.next_chunk..stop).map(|chunk| (key.clone(), chunk as u32)));
                self.next_chunk = stop;
                if stop < chunk_count(key.len) {
                    break;
                }
                payloads.look_for(ledger, ready, &key, start);
            }
            self.unchecked.pop_front();
            self.next_chunk = 0;
        }
        if !chunks.is_empty() {
            let files = payloads.files.clone();
            let check = move || chunks.iter().for_each(|(key, chunk)| drop(files.verify_chunk(key, *chunk)));
            let (job, ticket) = Job::new("scrub payloads", check);
            self.checking = Some(ticket);
            ready.start(job);
        }
    }
}
