//! Passing statements between a device and its site's box. Both ends do the same: tell what they have, and fetch what they lack.

use std::collections::VecDeque;

use instep_wire::bundle::{Mail, STATEMENT_BYTES, Statement, StatementId};

use super::{MOST_STATEMENTS, Pouch, Verdict, judge};
use crate::{Error, Result, core::Core, outbox::Local};

const PART_BYTES: usize = 256 << 10;

/// One end of that, for one subscription.
#[derive(Debug, Default)]
pub struct Exchange {
    /// The number of the first statement that the other end has not been told of.
    untold: u64,
    /// The other end tells of each only once, so one that cannot be taken yet stays here.
    wanted: VecDeque<(StatementId, Option<PutOff>)>,
    arriving: Option<(StatementId, Vec<u8>)>,
}

impl Exchange {
    /// Whether it has yet to ask for a statement.
    pub fn is_waiting(&self) -> bool {
        !self.wanted.is_empty()
    }
}

/// All that decides whether a sound statement can be taken. One that could not is fetched again once any of it has changed.
#[derive(Debug, PartialEq, Eq)]
struct PutOff {
    bytes: usize,
    fits_on_disk: bool,
    is_loaded: bool,
    members_version: u64,
    removals: u64,
}

impl Pouch {
    /// Takes in what the other end has said, if anything, and gives what is to be said to it.
    pub fn exchange(&mut self, core: &Core, local: &Local, end: &mut Exchange, heard: Option<Mail>) -> Vec<Mail> {
        let mut said = Vec::new();
        match heard {
            None => {}
            Some(Mail::Has(ids)) => {
                end.wanted.extend(ids.into_iter().take(MOST_STATEMENTS).map(|id| (id, None)));
                end.wanted.drain(..end.wanted.len().saturating_sub(MOST_STATEMENTS));
            }
            Some(Mail::Want(id, from)) => said.push(self.part(&id, from as usize)),
            Some(Mail::Part { bytes, is_last }) => match end.arriving.take() {
                Some((id, mut so_far)) if !bytes.is_empty() && so_far.len() + bytes.len() <= STATEMENT_BYTES => {
                    so_far.extend_from_slice(&bytes);
                    if !is_last {
                        said.push(Mail::Want(id, so_far.len() as u32));
                        end.arriving = Some((id, so_far));
                    } else if let Err(error) = self.take_mailed(core, local, &so_far) {
                        tracing::debug!(%error, "a shared batch is not taken");
                        if !matches!(error, Error::Invalid(_)) {
                            end.wanted.push_back((id, Some(self.put_off(core, local, so_far.len()))));
                        }
                    }
                }
                _ => {}
            },
        }
        let is_due = |then: &Option<PutOff>| then.as_ref().is_none_or(|it| *it != self.put_off(core, local, it.bytes));
        while end.arriving.is_none()
            && let Some(at) = end.wanted.iter().position(|(_, then)| is_due(then))
            && let Some((id, _)) = end.wanted.remove(at)
        {
            if !self.has(&id) {
                end.arriving = Some((id, Vec::new()));
                said.push(Mail::Want(id, 0));
            }
        }
        // A device shares only what its own app has asked it to.
        let untold = self.kept.range(end.untold..).map(|(_, kept)| kept);
        let ids =
            Vec::from_iter(untold.filter(|it| core.config.relays || it.author == core.config.key.id()).map(|it| it.id));
        end.untold = self.next_number;
        said.extend((!ids.is_empty()).then_some(Mail::Has(ids)));
        said
    }

    fn put_off(&self, core: &Core, local: &Local, bytes: usize) -> PutOff {
        PutOff {
            bytes,
            fits_on_disk: bytes as u64 <= core.room.bulk_bytes(),
            is_loaded: local.check_loaded().is_ok(),
            members_version: local.trees().members_version(),
            removals: self.removals,
        }
    }

    fn part(&self, id: &StatementId, from: usize) -> Mail {
        let left = self.numbers.get(id).map_or(0, |number| self.kept[number].bytes.saturating_sub(from));
        let bytes = self.read(id, from as u64, left.min(PART_BYTES)).unwrap_or_default();
        Mail::Part { bytes: bytes.into(), is_last: left <= PART_BYTES }
    }

    fn take_mailed(&mut self, core: &Core, local: &Local, bytes: &[u8]) -> Result<()> {
        let statement = Statement::read(bytes, self.space).map_err(|why| Error::Invalid(why.0.into()))?;
        self.take(core, local, vec![(statement, bytes)]).map(drop)
    }

    /// Takes all of some colleagues' statements that are still open, or none. Returns how many changes were new.
    pub fn take(&mut self, core: &Core, local: &Local, statements: Vec<(Statement, &[u8])>) -> Result<u64> {
        local.check_loaded()?;
        let (mut new, mut ids) = (Vec::new(), std::collections::HashSet::new());
        for (statement, bytes) in statements {
            let is_news =
                statement.author != core.config.key.id() && !self.has(&statement.id) && ids.insert(statement.id);
            if is_news && judge(core, local, &statement)? == Verdict::Open {
                new.push((statement, bytes));
            }
        }
        self.add_all(core, &new)?;
        Ok(new.iter().map(|(statement, _)| statement.records.len() as u64).sum())
    }
}
