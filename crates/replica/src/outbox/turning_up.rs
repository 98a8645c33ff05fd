//! Taking changes off the refused list that the cluster turns out to have.
//!
//! Being shown proves only a lone, small change saved, as in `settle`. A batch or a large payload goes back to the outbox
//! for a verdict, which a node gives to a repeat even if its author has been revoked.
//!
//! So does any change that its tree's heads may not cover yet. Only it shows what its children follow, and without it they
//! would be laid beside their own ancestors.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::ChangeId;
use instep_wire::Record;

use super::{RefusedList, Seq};
use crate::{Event, Result, core::Core, meta::Table, outbox::Local};

/// The numbers and records of a batch, in order.
type Records = Vec<(Seq, Record)>;

/// How the cluster is known to have a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// Its tree's known heads cover it.
    Heads,
    /// An offer from before it was listed has been answered.
    Verdict,
}

impl Local {
    /// Takes in that the cluster has a change, and so its ancestors, any of which may be listed.
    pub fn take_turned_up(&mut self, core: &mut Core, id: ChangeId, evidence: Evidence) -> Result<()> {
        if !self.refused.changes.contains_key(&id) {
            return Ok(());
        }
        let logged = self.find_logged(core, id)?;
        // Only a batch leads to other trees.
        let are_covered = evidence == Evidence::Heads && logged.values().all(|batch| batch.len() == 1);
        for batch in logged.into_values() {
            let [(_, Record { change, .. })] = &batch[..] else {
                self.ask_for_verdict(core, batch)?;
                continue;
            };
            let (id, object) = (change.id(), change.tree());
            let Some(rejection) = self.refused.changes.get(&id) else { continue };
            if change.parents.iter().any(|parent| self.refused.changes.contains_key(parent)) {
                continue;
            }
            let follows_unsaved = change.parents.iter().any(|parent| self.outbox.is_unsaved(parent));
            if are_covered && rejection.large.is_none() && !follows_unsaved {
                self.refused.forget(&id);
                Table::Refused.remove(&mut core.store, self.id, &id.0)?;
                core.lately_saved.add(self.id, object, id);
                core.txn.tell_durably(Event::Saved { space: self.id, object, change: id });
            } else if rejection.large.is_none() || !self.refused.turned_up.contains(&id) {
                self.ask_for_verdict(core, batch)?;
            }
        }
        Ok(())
    }

    /// The listed batches that a node must have logged if it has the change `id`, by their last numbers.
    ///
    /// A batch that cannot be offered whole, or has been in vain, is split. The cluster has had all of it, so no later offer
    /// can leave it with less of that than it has now.
    fn find_logged(&mut self, core: &mut Core, id: ChangeId) -> Result<BTreeMap<(Seq, ChangeId), Records>> {
        let (mut logged, mut seen, mut next) = (BTreeMap::new(), BTreeSet::new(), vec![id]);
        while let Some(id) = next.pop() {
            let Some(place) = self.refused.changes.get(&id).map(|it| it.place).filter(|_| !seen.contains(&id)) else {
                continue;
            };
            let mut batch = Vec::new();
            if !self.refused.turned_up.contains(&id) {
                batch = self.read_whole_batch(core, place.last)?;
            }
            if batch.is_empty() {
                self.split_refused(core, place.last)?;
                batch.push((place.seq, RefusedList::read(&core.store, self.id, id)?));
            }
            for (_, Record { change, .. }) in &batch {
                seen.insert(change.id());
                next.extend(change.parents.iter());
            }
            logged.insert((batch[batch.len() - 1].0, id), batch);
        }
        Ok(logged)
    }

    fn ask_for_verdict(&mut self, core: &mut Core, batch: Records) -> Result<()> {
        self.refused.turned_up.extend(batch.iter().map(|(_, record)| record.change.id()));
        self.move_to_outbox(core, batch).map(drop)
    }
}
