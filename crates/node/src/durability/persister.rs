//! The jobs that write the ledger: lazily once a second, and at once when the [outputs wait](crate::ready) for it.

use std::{io, time::Duration};

use instep_disk::{Job, Ticket};
use instep_payload::Files;
use instep_store::Store;
use instep_wire::Now;

use super::Imprint;
use crate::{
    driver::Error,
    ledger::{Ledger, LedgerFile},
    log::Log,
    ready::{Persist, Ready},
};

/// The pause before a write that has found no room is tried again.
const RETRY: Duration = Duration::from_millis(200);

pub(crate) struct Persister {
    file: LedgerFile,
    /// The newest ledger that is known to be on the disk.
    durable: Ledger,
    /// Whether a write has failed since, so that a copy may be torn.
    has_failed: bool,
    /// A write of one copy, which nothing waits for.
    checkpoint: Option<Write>,
    /// The write that the outputs wait for.
    awaited: Option<Awaited>,
    /// Since when that has found no room. A file system that copies on write needs some even to overwrite a file.
    pub full_since: Option<Now>,
}

struct Write {
    ledger: Ledger,
    ticket: Ticket<io::Result<()>>,
}

enum Awaited {
    Ledger {
        write: Box<Write>,
        persist: Persist,
        imprint: Imprint,
    },
    /// The ledger has found no room, and is written again at this time.
    Room(Now),
    /// The log is being set apart.
    SetApart(Ticket<instep_store::Result<()>>),
}

impl Persister {
    /// For a `ledger` that has just been written to the `file`.
    pub fn new(file: LedgerFile, ledger: &Ledger) -> Self {
        Self { file, durable: ledger.clone(), has_failed: false, checkpoint: None, awaited: None, full_since: None }
    }

    /// The ledger that a start would find, or a later one.
    pub fn durable(&self) -> &Ledger {
        &self.durable
    }

    /// Begins the write that the parts have asked for, unless another is out. The job must not be held.
    pub fn begin(&mut self, ledger: &mut Ledger, log: &Log, files: &Files, ready: &mut Ready) -> Option<Job> {
        let persist = ready.take_persist()?;
        ready.begin_write();
        // The cursors describe the log as far as it is durable now, so any shorter log has to show as a loss.
        ledger.synced = log.synced();
        let (job, ticket) = self.file.save_job(ledger);
        let write = Box::new(Write { ledger: ledger.clone(), ticket });
        self.awaited = Some(Awaited::Ledger { write, persist, imprint: Imprint::of(ledger, &self.file) });
        let Some(files) = self.full_since.map(|_| files.clone()) else { return Some(job) };
        let label = job.label();
        let make_room_first = move || {
            _ = files.give_up_reserve() > 0 || files.give_up_packing_reserve() > 0;
            job.run();
        };
        Some(Job::new(label, make_room_first).0)
    }

    /// Holds the outputs while a job sets the log apart. If that succeeds, the node stops.
    pub fn await_set_apart(&mut self, ticket: Ticket<instep_store::Result<()>>, ready: &mut Ready) {
        assert!(!ready.is_held(), "the limits of a log that is set apart come from a durable ledger");
        ready.begin_write();
        self.awaited = Some(Awaited::SetApart(ticket));
    }

    /// Takes in the writes that have ended. After an error the node has to stop, and the outputs stay held.
    pub fn collect(&mut self, store: &mut Store, ready: &mut Ready, now: Now) -> Result<(), Error> {
        if let Some(outcome) = self.checkpoint.as_ref().and_then(|write| write.ticket.take()) {
            let write = self.checkpoint.take().expect("its ticket has just been read");
            self.note_outcome(write, &outcome);
        }
        match self.awaited.take() {
            None => return Ok(()),
            Some(Awaited::Ledger { write, persist, imprint }) => {
                let Some(outcome) = write.ticket.take() else {
                    self.awaited = Some(Awaited::Ledger { write, persist, imprint });
                    return Ok(());
                };
                // An earlier write that is still out will find itself overtaken.
                self.checkpoint = None;
                self.note_outcome(*write, &outcome);
                match outcome {
                    Ok(()) => {
                        self.full_since = None;
                        imprint.commit(store);
                        ready.start_all(store.sync_job());
                    }
                    Err(error) if persist == Persist::Required && error.kind() == io::ErrorKind::StorageFull => {
                        if self.full_since.is_none() {
                            tracing::error!(%error, "the disk has no room for the ledger; the node waits until it has");
                        }
                        self.full_since.get_or_insert(now);
                        self.awaited = Some(Awaited::Room(now + RETRY));
                        return Ok(());
                    }
                    Err(error) if persist == Persist::Required => return Err(Error::Ledger(error)),
                    Err(error) => tracing::warn!(%error, "cannot write the ledger yet"),
                }
            }
            Some(Awaited::Room(retry_at)) if now < retry_at => {
                self.awaited = Some(Awaited::Room(retry_at));
                return Ok(());
            }
            Some(Awaited::Room(_)) => ready.persist_ledger(),
            Some(Awaited::SetApart(ticket)) => match ticket.take() {
                None => {
                    self.awaited = Some(Awaited::SetApart(ticket));
                    return Ok(());
                }
                Some(Ok(())) => return Err(Error::Damaged),
                Some(Err(error)) => tracing::warn!(%error, "cannot set the damaged log apart yet"),
            },
        }
        ready.end_write();
        Ok(())
    }

    fn note_outcome(&mut self, write: Write, outcome: &io::Result<()>) {
        self.has_failed = outcome.is_err();
        if outcome.is_ok() {
            self.durable = write.ledger;
        }
    }

    /// Has the older copy overwritten if the ledger has changed.
    pub fn checkpoint(&mut self, ledger: &Ledger, ready: &mut Ready) {
        if self.checkpoint.is_none() && !ready.is_held() && (self.has_failed || self.durable != *ledger) {
            let (job, ticket) = self.file.save_one_job(ledger);
            self.checkpoint = Some(Write { ledger: ledger.clone(), ticket });
            ready.start(job);
        }
    }

    /// The same ahead of its time, for a peer that waits. A disk that fails is left to the next checkpoint.
    pub fn hurry(&mut self, ledger: &mut Ledger, log: &Log, ready: &mut Ready) {
        if self.checkpoint.is_none() && !self.has_failed {
            ledger.synced = log.synced();
            self.checkpoint(ledger, ready);
        }
    }

    /// The files, to write them on this thread while the store is being opened or closed.
    pub fn file(&mut self) -> &mut LedgerFile {
        &mut self.file
    }
}
