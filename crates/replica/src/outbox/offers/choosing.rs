//! Which batch is offered next. Each waits only for what it follows, and for its type's turn.

use std::collections::BTreeSet;

use instep_model::{NodeIndex, SpaceId, TypeName};
use instep_payload::Share;
use instep_wire::{ConnId, Now};

use super::{LOOKS, Offers, Outbox, Progress, Sent, Seq, Size, Stage, parts::goes_in_parts};
use crate::{clock::Clock, links::Pace};

const WINDOW_BATCHES: usize = 4096;

/// What holds while one frame is made.
pub(super) struct Round {
    pub space: SpaceId,
    pub conn: ConnId,
    pub node: NodeIndex,
    pub now: Now,
    /// The last commit that is durable.
    pub durable: u64,
    pub is_disk_stuck: bool,
    pub takes_uploads: bool,
    pub pace: Pace,
    /// Whether the feed has had its chance to show what was saved over earlier connections.
    pub may_doubt: bool,
    pub membership_agreed: bool,
    pub frame_bytes: usize,
    pub looks: usize,
}

impl Round {
    pub fn sent(&self, size: Size, stage: Stage) -> Sent {
        let Self { conn, now: at, membership_agreed, .. } = *self;
        Sent { conn, at, place: 0, size, stage, progress: Progress::default(), membership_agreed }
    }

    fn may_upload(&self, clock: &mut Clock) -> bool {
        self.takes_uploads && clock.due(self.pace.next_at)
    }
}

impl Offers {
    pub(super) fn has_any_to_send(&self, outbox: &Outbox, may_doubt: bool) -> bool {
        [&self.again, &self.unfinished].iter().any(|lasts| !lasts.is_empty())
            || self.uploads.is_any_waiting()
            || !self.turns.is_empty()
            || !self.unsynced.is_empty()
            || outbox.unsaved.range(self.fresh..).next().is_some()
            || (may_doubt || self.has_seen_loss) && self.doubted.range(self.next_doubted..).next().is_some()
    }

    /// Has up to `most` more batches wait for their turns, and says whether others are left.
    pub(super) fn line_up(&mut self, outbox: &Outbox, durable: u64, most: usize) -> bool {
        for _ in 0..most {
            let synced = self.unsynced.first().filter(|(commit, _)| *commit <= durable).copied();
            let next = (synced.and_then(|entry| self.unsynced.take(&entry)).map(|(_, last)| last))
                .or_else(|| self.again.pop_first())
                .or_else(|| outbox.pass(&outbox.unsaved, &mut self.fresh));
            let Some(last) = next.map(|seq| outbox.batches.last_of(seq)) else { return false };
            let Some(queued) = outbox.changes.get(&last) else { continue };
            if queued.commit > durable {
                self.unsynced.insert((queued.commit, last));
            } else if let Some(edited) = outbox.trees.get(&queued.tree) {
                self.turns.add(&edited.ty, last);
            }
        }
        true
    }

    /// A change of the batch whose turn it is, with the type whose turn that is.
    fn next_in_turn(&mut self, outbox: &Outbox, round: &Round, clock: &mut Clock) -> Option<(Seq, Option<TypeName>)> {
        let may_upload = self.uploads.is_any_waiting() && round.may_upload(clock);
        let ahead = (self.probing.take_newest(outbox))
            .or_else(|| outbox.pass(&self.doubted, self.has_seen_loss.then_some(&mut self.next_doubted)?))
            .or_else(|| may_upload.then(|| self.uploads.next()).flatten());
        if let Some(seq) = ahead {
            return Some((seq, None));
        }
        // A batch in parts takes a turn for each, and stays with the type that began it.
        let bytes = |last| outbox.changes.get(&last).map_or(0, |_| outbox.size(last).bytes.min(2 * round.frame_bytes));
        self.line_up(outbox, round.durable, 1);
        self.turns
            .next(bytes)
            .map(|(last, ty)| (last, Some(ty)))
            .or_else(|| Some((outbox.pass(&self.doubted, round.may_doubt.then_some(&mut self.next_doubted)?)?, None)))
    }

    /// The next batch that can go now, or go on with its next part.
    pub(super) fn next_batch(&mut self, outbox: &Outbox, round: &mut Round, clock: &mut Clock) -> Option<Seq> {
        // One long batch would otherwise close the window on all other types for as long as it takes.
        let unfinished = self.unfinished.iter().filter_map(|last| self.sent.get(last)).filter(|it| !it.is_upload());
        let (unfinished, unfinished_bytes) =
            unfinished.fold((0, 0), |(count, bytes), sent| (count + 1, bytes + sent.size.bytes));
        while round.looks < LOOKS
            && self.sent.len() < WINDOW_BATCHES
            && self.sent_bytes < self.window.bytes + unfinished_bytes
            && self.probing.admits(self.small_batches() - unfinished, clock)
        {
            round.looks += 1;
            let (seq, turn) = self.next_in_turn(outbox, round, clock)?;
            let last = outbox.batches.last_of(seq);
            if self.unfinished.contains(&last) {
                turn.inspect(|ty| self.turns.add(ty, last));
                return Some(last);
            }
            let Some(queued) =
                outbox.changes.get(&last).filter(|_| !self.sent.contains_key(&last) && !self.aside.holds(last))
            else {
                continue;
            };
            let size = outbox.size(last);
            round.looks += size.changes - 1;
            let parents = outbox.batches_before(last).filter(|parent| outbox.unsaved.contains(parent));
            let is_ahead = |parent: &Seq| self.sent.get(parent).is_some_and(|sent| sent.is_ahead_on(round.conn));
            if queued.commit > round.durable && round.is_disk_stuck {
                self.stranded.insert(last);
            } else if queued.commit > round.durable {
                self.unsynced.insert((queued.commit, last));
            } else if let Some(parent) = parents.filter(|parent| !is_ahead(parent)).max() {
                self.blocked.entry(parent).or_default().push(last);
                // What it follows may be far back among another type's.
                turn.filter(|_| self.turns.has(parent)).inspect(|ty| self.turns.add(ty, parent));
            } else if size.payload.is_none() || self.place_upload(outbox, last, round, clock) {
                turn.filter(|_| goes_in_parts(size, round.frame_bytes)).inspect(|ty| self.turns.add(ty, last));
                return Some(last);
            }
        }
        None
    }

    /// Says whether a batch with large payloads may go now. If not, it waits.
    fn place_upload(&mut self, outbox: &Outbox, last: Seq, round: &mut Round, clock: &mut Clock) -> bool {
        let (size, ty) = (outbox.size(last), &outbox.trees[&outbox.changes[&last].tree].ty);
        let share = Share::new(round.space, ty, size.payload.unwrap_or(0));
        let is_placed = self.uploads.place(last, share, round.may_upload(clock));
        if is_placed {
            // A longer one goes in parts, which the node keeps.
            round.pace.note_offer(size.bytes.min(round.frame_bytes), round.now);
        }
        is_placed
    }
}

impl Outbox {
    /// Moves `next` past the next run of a batch among `seqs`, and gives the run's last change.
    fn pass(&self, seqs: &BTreeSet<Seq>, next: &mut Seq) -> Option<Seq> {
        let seq = *seqs.range(*next..).next()?;
        (*next, _) = self.batches.place(seq);
        Some(*next - 1)
    }

    /// The unsaved batch that has to go first if this one is to go. That may be itself.
    pub(super) fn first_leading_to(&self, last: Seq) -> Option<Seq> {
        let before = |last: &Seq| self.batches_before(*last).find(|parent| self.unsaved.contains(parent));
        std::iter::successors(Some(last), before).take(LOOKS).last()
    }

    /// The other queued batches that a batch directly follows, with repeats.
    pub(super) fn batches_before(&self, last: Seq) -> impl Iterator<Item = Seq> {
        let may_follow = self.batches.get(last).is_none_or(|batch| batch.follows_changes);
        let parents = self.members(last).take_while(move |_| may_follow).flat_map(|seq| self.parents_of(seq));
        parents.map(|parent| self.batches.last_of(parent)).filter(move |parent| *parent != last)
    }
}
