//! Remembering that a change is saved for as long as it stays in the outbox, and finding out once it has left.
//!
//! Not knowing a change proves nothing: damage or leaving may have taken it. So it is called saved only on a verdict, or
//! because the cluster has shown it.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{ChangeId, TreeId, TypeName};
use instep_store::Stub;
use instep_wire::Now;

use super::{Discard, Local, Notice, Outbox, Seq};
use crate::{
    Error, Event, Result, SaveState, State,
    core::{Core, Purpose},
    meta::{self, Table},
};

/// How many verdicts one commit stores.
const SLICE: usize = 1024;
/// The pause after the disk has refused them.
const PAUSE: Duration = Duration::from_secs(5);

/// The saved changes whose verdicts are only in memory.
#[derive(Debug, Default)]
pub(super) struct Unstored {
    pub seqs: Vec<Seq>,
    paused_until: Now,
}

impl Outbox {
    /// Whether a key of this space's metadata is that of a queued change which is saved.
    pub fn is_key_of_saved(&self, key: &[u8]) -> bool {
        let seq = key.last_chunk().filter(|_| key[0] == Table::Outbox as u8).map(|seq| Seq::from_be_bytes(*seq));
        seq.is_some_and(|seq| self.changes.contains_key(&seq) && !self.unsaved.contains(&seq))
    }
}

impl Local {
    /// Stores a slice of the new verdicts, in a commit of its own: a disk that is full must not hold up saving.
    pub fn store_verdicts(&mut self, core: &mut Core) {
        let Unstored { seqs, paused_until } = &self.outbox.unstored;
        // They would take about as much as the heads, without which no change leaves. One with a large payload cannot wait:
        // if that is damaged after a restart, only its verdict keeps it from being refused.
        let lacks_room = core.room.is_overdrawn(self.outbox.claim) && self.outbox.payloads.is_empty();
        if seqs.is_empty() || self.must_reload || lacks_room || !core.clock.due(*paused_until) {
            return;
        }
        match self.store_verdict_slice(core) {
            Ok(()) if self.outbox.unstored.seqs.is_empty() => {}
            Ok(()) => core.clock.again(),
            Err(error) => {
                tracing::warn!(%error, "cannot store yet that changes are saved");
                self.outbox.unstored.paused_until = core.clock.now + PAUSE;
                core.clock.wake(self.outbox.unstored.paused_until);
            }
        }
    }

    /// Stores all of them that the disk takes, for a clean shutdown.
    pub fn store_all_verdicts(&mut self, core: &mut Core) {
        while !self.outbox.unstored.seqs.is_empty() && self.store_verdict_slice(core).is_ok() {}
    }

    fn store_verdict_slice(&mut self, core: &mut Core) -> Result<()> {
        let (seqs, outbox) = (&self.outbox.unstored.seqs, &self.outbox);
        let rest = seqs.len().saturating_sub(SLICE);
        let saved = seqs[rest..].iter().filter(|seq| !outbox.unsaved.contains(seq));
        let saved = Vec::from_iter(saved.filter_map(|seq| Some((seq.to_be_bytes(), outbox.changes.get(seq)?.id))));
        if !saved.is_empty() {
            core.commit(|core| {
                if !outbox.payloads.is_empty() {
                    core.txn.set_purpose(Purpose::Clearing);
                }
                core.txn.write_at_once();
                saved.iter().try_for_each(|(seq, id)| Table::Verdicts.put(&mut core.store, self.id, seq, id))
            })?;
        }
        self.outbox.unstored.seqs.truncate(rest);
        Ok(())
    }

    /// Marks what is saved of an outbox that has just been read, by the store and by the `earlier` one in memory.
    pub(super) fn load_verdicts(&mut self, core: &Core, earlier: &Outbox) -> Result<()> {
        // A commit that has failed has brought these back. Being shown says nothing of the rest of a batch.
        let (mut retired, batches) = (std::mem::take(&mut self.retired), &self.outbox.batches);
        retired.retain(|&(seq, _, was_saved)| was_saved || batches.get(batches.last_of(seq)).is_none());
        let known = earlier.changes.iter().filter(|(seq, _)| !earlier.unsaved.contains(seq));
        for (seq, id) in known.map(|(seq, it)| (*seq, it.id)).chain(retired.into_iter().map(|(seq, id, _)| (seq, id))) {
            self.recall_verdict(seq, id).then(|| self.outbox.unstored.seqs.push(seq));
        }
        let mut stored = BTreeSet::new();
        for entry in Table::Verdicts.scan(&core.store, self.id) {
            let (name, value) = entry?;
            if let (Ok(seq), Ok(id)) = (name.try_into().map(Seq::from_be_bytes), meta::decode(&value))
                && self.recall_verdict(seq, id)
            {
                stored.insert(seq);
            }
        }
        // A full disk cannot store them again, and frees no saved payload while a verdict counts as unstored.
        self.outbox.unstored.seqs.retain(|seq| !stored.contains(seq));
        Ok(())
    }

    fn recall_verdict(&mut self, seq: Seq, id: ChangeId) -> bool {
        let is_queued = self.outbox.changes.get(&seq).is_some_and(|queued| queued.id == id && !queued.is_fetched);
        if is_queued {
            self.outbox.take_from_unsaved(seq);
            self.outbox.notify(Notice::SavedEarlier(seq));
            // A batch's verdict is known by its last change, so the others would never get one of their own.
            for mate in Vec::from_iter(self.outbox.members(seq)) {
                if self.outbox.take_from_unsaved(mate) {
                    self.outbox.notify(Notice::SavedEarlier(mate));
                    self.outbox.unstored.seqs.push(mate);
                }
            }
        }
        is_queued
    }

    /// Whether the cluster has shown this change of a tree, as a head or as content.
    pub fn is_shown(&self, core: &Core, ty: &TypeName, stub: Option<&Stub>, id: ChangeId) -> Result<bool> {
        let Some(stub) = stub else { return Ok(false) };
        Ok(stub.known.has(&id)
            || stub.held.last.is_some() && core.store.missing(self.id, ty, stub.id, &stub.held, &[id])?.is_empty())
    }

    /// Whether a change that is neither queued nor in the `stub`'s content does not exist. A tree with queued changes has
    /// its state from memory, which learns only when the scrub ends that damage has taken its content.
    pub fn holds_all(&self, ty: &TypeName, tree: TreeId, stub: Option<Stub>) -> bool {
        let stored_to = stub.as_ref().and_then(|stub| stub.held.last);
        self.outbox.trees.get(&tree).is_none_or(|edited| edited.overlay.stored_to == stored_to)
            && self.entry(ty.clone(), tree, stub).state == State::Present
    }
}

impl Local {
    /// What became of a change that this device wrote, as far as its records tell.
    pub fn save_state(&self, core: &Core, change: ChangeId) -> Result<SaveState> {
        self.check_loaded()?;
        Ok(match self.refused.changes.get(&change) {
            _ if self.outbox.is_unsaved(&change) => SaveState::Unsaved,
            // Until that is durable, a crash would put it back in the outbox.
            Some(_) if core.is_telling(|event| matches!(event, Event::Refused { change: it, .. } if *it == change)) => {
                SaveState::Unsaved
            }
            Some(rejection) => SaveState::Refused(rejection.refusal(&core.store)),
            None if self.outbox.find(&change).is_some() || core.lately_saved.object_of(self.id, change).is_some() => {
                SaveState::Saved
            }
            None => match Discard::read(&core.store, self.id, change)? {
                Some(discard) => SaveState::Refused(discard.refusal()),
                None => SaveState::Unknown,
            },
        })
    }

    /// The object of a change that is queued, refused or lately saved.
    pub fn object_of(&self, core: &Core, change: ChangeId) -> Option<TreeId> {
        let Self { outbox, refused, .. } = self;
        let queued = outbox.find(&change).map(|(_, it)| it.tree);
        let listed = queued.or_else(|| refused.changes.get(&change).map(|it| it.tree));
        listed.or_else(|| core.lately_saved.object_of(self.id, change))
    }

    /// Succeeds if the cluster has shown this change of an object, which is then saved.
    pub fn check_shown(&self, core: &Core, object: TreeId, change: ChangeId) -> Result<()> {
        let (ty, stub) = self.locate_content(core, object)?;
        if self.is_shown(core, &ty, stub.as_ref(), change)? {
            return Ok(());
        }
        Err(match self.holds_all(&ty, object, stub) {
            true => Error::NotFound("change"),
            false => {
                Error::NotHeld("the change is not waiting here, and only its object's history tells if it was saved")
            }
        })
    }
}
