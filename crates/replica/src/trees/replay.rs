//! Working out the members from the held edits. Of a long history, a stored snapshot stands for all but the last.

use instep_model::{Heads, Members, TypeName};
use instep_store::Stub;

use super::Trees;
use crate::{
    Result,
    core::Core,
    meta::{self, Table, undamaged},
};

/// So many edits are replayed in a few milliseconds.
const FEW_EDITS: u64 = 1000;
/// The store takes no larger value.
const SNAPSHOT_BYTES: usize = 15 << 20;

/// How many edits it stands for, their heads, and the members.
type Snapshot = (u64, Heads, bytes::Bytes);

/// When the next snapshot is due.
#[derive(Debug, Default)]
pub(super) struct Snapshots {
    /// The edits that an opening would replay, and how many of them are let pass.
    tail: u64,
    allowed: u64,
}

impl Snapshots {
    /// For a device that has just replayed so many edits as it opened.
    pub fn after(tail: u64) -> Self {
        Self { tail, allowed: 0 }
    }

    pub fn note_edit(&mut self) {
        self.tail += 1;
    }
}

impl Trees {
    fn members_stub(&self, core: &Core) -> Result<Stub> {
        let stub = undamaged(core.store.stub(self.space, &TypeName::members(), self.members.tree()))?;
        Ok(stub.flatten().unwrap_or_default())
    }

    /// The members by the held edits alone, and how many of those it has read.
    pub(super) fn replay_members(&self, core: &Core) -> Result<(Members, u64)> {
        let stub = self.members_stub(core)?;
        if stub.held.length > FEW_EDITS
            && let Some(replayed) = undamaged(self.replay_after_snapshot(core, &stub))?.flatten()
        {
            return Ok(replayed);
        }
        let mut members = Members::new(self.space, core.config.map.admin);
        let records = self.held_records(core, &TypeName::members(), &stub)?;
        records.iter().for_each(|record| members.apply(&record.change));
        Ok((members, records.len() as u64))
    }

    /// `None` unless the held history goes on from the snapshot. After a restore or damage it may not.
    fn replay_after_snapshot(&self, core: &Core, stub: &Stub) -> Result<Option<(Members, u64)>> {
        let (length, mut heads, state): Snapshot =
            meta::decode(&Table::MembersSnapshot.get(&core.store, self.space, &[])?)?;
        let Some(count) = stub.held.length.checked_sub(length) else { return Ok(None) };
        let history = core.store.history(self.space, &TypeName::members(), stub.id, &stub.held);
        let mut later = history.take(count as usize + 1).collect::<Result<Vec<_>, _>>()?;
        let follows = later.pop().is_some_and(|last| heads.contains(&last.change.id()));
        let Some(mut members) = Members::from_snapshot(&state).filter(|_| follows) else { return Ok(None) };
        for stored in later.iter().rev() {
            members.apply(&stored.change);
            heads.advance(&stored.change);
        }
        Ok((heads == stub.held.heads).then_some((members, count)))
    }

    /// Adds a new snapshot to the open commit, if one is due. A failed one is not tried again soon.
    pub(super) fn keep_snapshot(&mut self, core: &mut Core) -> Result<()> {
        if self.snapshots.tail <= self.snapshots.allowed.max(FEW_EDITS) || core.is_blocked() {
            return Ok(());
        }
        let held = self.members_stub(core)?.held;
        // So a join writes only a few times the size of the last.
        self.snapshots = Snapshots { tail: 0, allowed: held.length / 8 };
        // Those in memory may have had edits that are no longer held.
        let (members, _) = self.replay_members(core)?;
        let state = members.snapshot();
        if members.name().is_some() && state.len() <= SNAPSHOT_BYTES {
            let snapshot: Snapshot = (held.length, held.heads, state.into());
            Table::MembersSnapshot.put(&mut core.store, self.space, &[], &snapshot)?;
        }
        Ok(())
    }
}
