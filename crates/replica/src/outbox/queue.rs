//! The outbox as the uploader sees it: its batches, what each follows, and notices of what has happened to them.

use std::collections::BTreeSet;

use instep_model::TypeName;
use instep_wire::Now;

use super::{Lane, Outbox, Seq};

/// Something that bears on what is to be offered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Notice {
    /// The outbox has been read afresh, so nothing is known to be on its way.
    Reloaded,
    /// A change has been put among those that were there.
    Inserted(Seq),
    /// This change's batch is to be offered again.
    NeedsVerdict(Seq),
    /// No verdict on this batch is awaited any more.
    NeedsNoVerdict(Seq),
    /// This batch is saved, but has to be offered again once those that it follows have verdicts of their own.
    AwaitsParents(Seq),
    Saved {
        seq: Seq,
        at: Now,
    },
    /// This change was saved before the outbox was read. The cluster may have been restored since.
    SavedEarlier(Seq),
    /// This change has left the outbox.
    Gone(Seq),
}

impl Outbox {
    pub fn notify(&mut self, notice: Notice) {
        self.notices.push(notice);
    }

    /// The notices since the last call, in order.
    pub fn take_notices(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.notices)
    }

    /// The number that names a change's batch.
    pub fn last_of(&self, seq: Seq) -> Seq {
        self.batches.last_of(seq)
    }

    /// Whether it has more than one change.
    pub fn is_batch(&self, last: Seq) -> bool {
        self.batches.get(last).is_some()
    }

    /// The commit that has to be durable before a batch is offered. `None` if it is not queued.
    pub fn commit_of(&self, last: Seq) -> Option<u64> {
        self.changes.get(&last).map(|queued| queued.commit)
    }

    pub fn type_of(&self, seq: Seq) -> &TypeName {
        &self.trees[&self.changes[&seq].tree].ty
    }

    /// Whether a batch has a change of a private type that is no purge.
    pub fn has_private_content(&self, last: Seq) -> bool {
        let mut changes = self.members(last).filter_map(|seq| self.changes.get(&seq));
        changes.any(|it| self.trees[&it.tree].ty.is_private() && it.id != it.tree.erased_head())
    }

    /// The sum of a batch's large payloads.
    pub fn payload_bytes(&self, last: Seq) -> u64 {
        self.members(last).filter_map(|seq| self.changes.get(&seq)?.large.as_ref()).map(|key| key.len).sum()
    }

    /// Whether the cluster has had a batch before.
    pub fn was_saved(&self, last: Seq) -> bool {
        Lane::of(last) != Lane::Local || !self.unsaved.contains(&last)
    }

    /// The unsaved edits of the membership that a restored cluster has lost, oldest first.
    pub fn lost_member_edits(&self) -> impl Iterator<Item = Seq> {
        self.unsaved.range(..self.next_seq(Lane::LostMembers)).copied()
    }

    /// Whether any such edit is queued, saved again or not.
    pub fn has_lost_member_edits(&self) -> bool {
        self.changes.range(..self.next_seq(Lane::LostMembers)).next().is_some()
    }

    /// Moves `next` past the next run of a batch among `seqs`, and gives the run's last change.
    pub fn pass(&self, seqs: &BTreeSet<Seq>, next: &mut Seq) -> Option<Seq> {
        let seq = *seqs.range(*next..).next()?;
        *next = self.batches.place(seq).0;
        Some(*next - 1)
    }

    /// The other queued batches that a batch directly follows, with repeats.
    pub fn batches_before(&self, last: Seq) -> impl Iterator<Item = Seq> {
        let may_follow = self.batches.get(last).is_none_or(|batch| batch.follows_changes);
        let parents = self.members(last).take_while(move |_| may_follow).flat_map(|seq| self.parents_of(seq));
        parents.map(|parent| self.batches.last_of(parent)).filter(move |parent| *parent != last)
    }

    /// Queues a change whose record is in no store.
    #[cfg(test)]
    pub fn add_unstored(
        &mut self,
        space: instep_model::SpaceId,
        record: &instep_wire::Record,
        bytes: usize,
        commit: u64,
    ) -> Seq {
        let seq = self.take_seq(Lane::Local);
        self.insert(seq, &record.ty, super::Queued { commit, ..super::Queued::written(space, record, bytes) });
        seq
    }
}
