//! Bringing the index up to the log, or building it anew. It goes in short steps and leaves every fsync to a job, so a running
//! node can do it too, and still notice a disk that hangs.

use std::collections::BTreeSet;

use instep_disk::{Job, Ticket};
use instep_model::SpaceId;
use instep_store::{self as store, EmptyIndex};

use crate::{
    driver::Error,
    ledger::Ledger,
    log::{Log, damage, replay::Replay},
};

/// What has to happen before the next step.
pub(crate) enum Next {
    Nothing,
    Run(Job),
    /// The last job has yet to end.
    Wait,
    PersistLedger,
    Done,
}

/// Nothing else may use the log or change the ledger until it is done.
pub(crate) struct Reindexing {
    stage: Stage,
    is_anew: bool,
    /// The spaces that have moved away, of which records have been met.
    left: BTreeSet<SpaceId>,
}

enum Stage {
    Emptying(Option<Ticket<store::Result<EmptyIndex>>>),
    Beginning,
    Reading(Replay),
    /// With the index's job that is out.
    Indexing(Replay, Option<Ticket<()>>),
    SettingApart(Ticket<store::Result<()>>),
}

impl Reindexing {
    /// Indexes what the index lacks of the log.
    pub fn of_the_rest() -> Self {
        Self { stage: Stage::Beginning, is_anew: false, left: BTreeSet::new() }
    }

    pub fn anew() -> Self {
        tracing::warn!("the index is damaged; building it again from the log");
        Self { stage: Stage::Emptying(None), is_anew: true, left: BTreeSet::new() }
    }

    /// A log that cannot be read is set apart, and then this fails with [`Error::Damaged`].
    pub fn step(&mut self, log: &mut Log, ledger: &mut Ledger) -> Result<Next, Error> {
        if let Stage::SettingApart(ticket) = &self.stage {
            return ticket.take().transpose()?.map_or(Ok(Next::Wait), |()| Err(Error::Damaged));
        }
        match self.advance(log, ledger) {
            Err(Error::Store(store::Error::Damaged(_))) if !self.is_anew => {
                *self = Self::anew();
                Ok(Next::Nothing)
            }
            Err(Error::Damaged) => {
                tracing::warn!("cannot read the log to index it");
                let (job, ticket) = Job::new("set the log apart", damage::set_apart(&log.store, ledger));
                self.stage = Stage::SettingApart(ticket);
                Ok(Next::Run(job))
            }
            other => other,
        }
    }

    fn advance(&mut self, log: &mut Log, ledger: &mut Ledger) -> Result<Next, Error> {
        let (stage, next) = match std::mem::replace(&mut self.stage, Stage::Beginning) {
            Stage::Emptying(None) => {
                log.store.rollback();
                let (job, ticket) = Job::new("empty the index", log.store.empty_index_later());
                (Stage::Emptying(Some(ticket)), Next::Run(job))
            }
            Stage::Emptying(Some(ticket)) => match ticket.take() {
                Some(empty) => {
                    log.store.replace_index(empty?)?;
                    (Stage::Beginning, Next::Nothing)
                }
                None => (Stage::Emptying(Some(ticket)), Next::Wait),
            },
            Stage::Beginning => {
                remove_dropped_spaces(log, ledger)?;
                (Stage::Reading(log.begin_replay(ledger.saved)?), Next::Nothing)
            }
            Stage::Reading(mut replay) => {
                let next = self.read_part(log, ledger, &mut replay)?;
                (Stage::Indexing(replay, None), next)
            }
            Stage::Indexing(replay, Some(ticket)) if ticket.take().is_none() => {
                (Stage::Indexing(replay, Some(ticket)), Next::Wait)
            }
            Stage::Indexing(replay, _) => match log.store.next_job() {
                Some(job) => {
                    let (job, ticket) = Job::new(job.label(), move || job.run());
                    (Stage::Indexing(replay, Some(ticket)), Next::Run(job))
                }
                None if log.index_some(&replay) => (Stage::Indexing(replay, None), Next::Nothing),
                None => (Stage::Reading(replay), Next::Nothing),
            },
            stage @ Stage::SettingApart(_) => (stage, Next::Wait),
        };
        self.stage = stage;
        Ok(next)
    }

    fn read_part(&mut self, log: &mut Log, ledger: &mut Ledger, replay: &mut Replay) -> Result<Next, Error> {
        let noted = self.left.len();
        let has_read = log.read_part(replay, |space, end| {
            self.left.extend(ledger.is_left_behind(space, end).then_some(space));
            ledger.is_live(space, end)
        })?;
        if self.left.len() == noted {
            return Ok(if has_read { Next::Nothing } else { Next::Done });
        }
        // Once the index is past the spaces that have moved away, nothing else shows that they are here.
        for space in &self.left {
            ledger.keep_leftovers(*space, log.end());
        }
        Ok(Next::PersistLedger)
    }
}

fn remove_dropped_spaces(log: &mut Log, ledger: &Ledger) -> store::Result<()> {
    for (space, dropped) in &ledger.former.dropped {
        if log.has_saved(*space) && log.store.types(*space).all(|(_, summary)| summary.changed <= *dropped) {
            log.store.remove_space(*space)?;
            log.store.commit()?;
        }
    }
    Ok(())
}
