//! Logging a batch whole: every change is placed before any is logged, and all are logged in one go.
//!
//! So the log's length, its durable length and each acknowledgement lie between batches, and with them every frontier.

use foldhash::HashSet;
use instep_model::{ChangeId, SpaceId, TreeId, TypeName};
use instep_store::{Error, Foreseen, Offset, Result, Ties, Tip};
use instep_wire::{BootId, Record};
use smallvec::SmallVec;

use super::{Basis, Log, Placed, foresight::name};

/// How a batch relates to the log.
#[allow(clippy::large_enum_variant, reason = "nearly all are the first, and a box would be made for each change")]
pub(crate) enum Plan<'a> {
    /// The changes that are not held, each with what it could follow before the batch.
    Fits(News<'a>),
    /// This change lacks a parent.
    Orphan(&'a Record),
}

/// Most batches are one change.
pub(crate) type News<'a> = SmallVec<[(&'a Record, Basis); 1]>;

type Name<'a> = (&'a TypeName, TreeId);

impl Log {
    /// Places a batch, parents first, and changes nothing. The trees of its changes may have been `foreseen`.
    pub fn plan<'a>(&self, space: SpaceId, batch: &'a [Record], foreseen: &[Option<Foreseen>]) -> Result<Plan<'a>> {
        let foreseen = |at: usize| foreseen.get(at).and_then(Option::as_ref);
        if let [record] = batch {
            return Ok(match self.place(space, record, foreseen(0))? {
                Placed::Held => Plan::Fits(News::new()),
                Placed::New(basis) => Plan::Fits([(record, basis)].into()),
                Placed::Orphan => Plan::Orphan(record),
            });
        }
        let (mut new, mut ids) = (News::new(), HashSet::<(Name<'_>, ChangeId)>::default());
        for (at, record) in batch.iter().enumerate() {
            self.warm(space, at, batch[at..].iter());
            let ((ty, tree), parents) = (name(record), &record.change.parents);
            let is_new = |id: &ChangeId| ids.contains(&((ty, tree), *id));
            let basis = if is_new(&record.change.id()) {
                continue;
            } else if parents.iter().any(is_new) {
                let older: Vec<_> = parents.iter().filter(|id| !is_new(id)).copied().collect();
                if !older.is_empty()
                    && !self.store.missing(space, ty, tree, &self.tip(space, ty, tree)?, &older)?.is_empty()
                {
                    return Ok(Plan::Orphan(record));
                }
                Basis::Unsaved(Tip::default())
            } else {
                match self.place(space, record, foreseen(at))? {
                    Placed::Held => continue,
                    Placed::New(basis) => basis,
                    Placed::Orphan => return Ok(Plan::Orphan(record)),
                }
            };
            ids.insert(((ty, tree), record.change.id()));
            new.push((record, basis));
        }
        Ok(Plan::Fits(new))
    }

    /// Logs the changes of a [`Plan::Fits`]. `logged` is told where each one starts. On an error none has been logged,
    /// unless the log [is torn](Log::take_tear).
    pub fn append_batch(
        &mut self,
        space: SpaceId,
        new: &[(&Record, Basis)],
        via: Option<BootId>,
        mut logged: impl FnMut(&Record, Offset),
    ) -> Result<()> {
        self.take_room(new.iter().map(|(record, _)| *record), via.is_some())?;
        let batch_start = self.end();
        for (at, (record, planned)) in new.iter().enumerate() {
            let newest = (at > 0).then(|| self.unsaved.get(&space)?.newest(&record.change.tree())).flatten();
            let moved =
                newest.filter(|it| it.end > batch_start && it.ty == record.ty).map(|it| Basis::Unsaved(it.tip.clone()));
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
        self.longest_batch_bytes = self.longest_batch_bytes.max(self.end() - batch_start);
        Ok(())
    }

    /// Why only a part of a batch could be logged, if so. The node must then stop before its next fsync or shipment.
    pub fn take_tear(&mut self) -> Option<Error> {
        self.tear.take()
    }
}
