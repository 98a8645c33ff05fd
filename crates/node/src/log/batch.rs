//! Logging a batch whole: every change is placed before any is logged, and all are logged in one go.
//!
//! So the log's length, its durable length and each acknowledgement lie between batches, and with them every frontier.

use foldhash::HashSet;
use instep_model::{ChangeId, SpaceId, TreeId, TypeName};
use instep_store::{Error, Offset, Result, Ties, Tip};
use instep_wire::{BootId, Record};

use super::{Log, Placed};

/// How a batch relates to the log.
pub(crate) enum Plan<'a> {
    /// The changes that are not held, each with its tree's tip from before the batch.
    Fits(Vec<(&'a Record, Tip)>),
    /// This change lacks a parent.
    Orphan(&'a Record),
}

type Name<'a> = (&'a TypeName, TreeId);

fn name(record: &Record) -> Name<'_> {
    (&record.ty, record.change.tree())
}

impl Log {
    /// Places a batch, parents first, and changes nothing. `before_each` is told the index of the change that is next.
    pub fn plan<'a>(
        &self,
        space: SpaceId,
        batch: &'a [Record],
        mut before_each: impl FnMut(usize),
    ) -> Result<Plan<'a>> {
        let (mut new, mut ids) = (Vec::new(), HashSet::<(Name<'_>, ChangeId)>::default());
        for (at, record) in batch.iter().enumerate() {
            before_each(at);
            let ((ty, tree), parents) = (name(record), &record.change.parents);
            let is_new = |id: &ChangeId| ids.contains(&((ty, tree), *id));
            let tip = if is_new(&record.change.id()) {
                continue;
            } else if parents.iter().any(is_new) {
                let older: Vec<_> = parents.iter().filter(|id| !is_new(id)).copied().collect();
                if !older.is_empty()
                    && !self.store.missing(space, ty, tree, &self.tip(space, ty, tree)?, &older)?.is_empty()
                {
                    return Ok(Plan::Orphan(record));
                }
                Tip::default()
            } else {
                match self.place(space, record)? {
                    Placed::Held => continue,
                    Placed::New(tip) => tip,
                    Placed::Orphan => return Ok(Plan::Orphan(record)),
                }
            };
            if at + 1 < batch.len() {
                ids.insert(((ty, tree), record.change.id()));
            }
            new.push((record, tip));
        }
        Ok(Plan::Fits(new))
    }

    /// Logs the changes of a [`Plan::Fits`]. `logged` is told where each one starts. On an error none has been logged,
    /// unless the log [is torn](Log::take_tear).
    pub fn append_batch(
        &mut self,
        space: SpaceId,
        new: &[(&Record, Tip)],
        via: Option<BootId>,
        mut logged: impl FnMut(&Record, Offset),
    ) -> Result<()> {
        let batch_start = self.end();
        for (at, (record, planned)) in new.iter().enumerate() {
            let newest = self.unsaved.get(&space).filter(|_| at > 0).and_then(|it| it.newest(&record.change.tree()));
            let moved = newest.filter(|it| it.end > batch_start && it.ty == record.ty).map(|it| it.tip.clone());
            let (start, ties) = (self.end(), Ties::within(at, new.len()));
            match self.append_tied(space, record, moved.as_ref().unwrap_or(planned), via, ties) {
                Ok(()) => logged(record, start),
                Err(error) if at == 0 => return Err(error),
                Err(error) => {
                    self.tear = Some(error);
                    return Err(Error::Invalid("the log ends inside a batch"));
                }
            }
        }
        Ok(())
    }

    /// Why only a part of a batch could be logged, if so. The node must then stop before its next fsync or shipment.
    pub fn take_tear(&mut self) -> Option<Error> {
        self.tear.take()
    }
}
