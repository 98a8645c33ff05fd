//! Which batch is offered next. Each waits only for what it follows, and for its type's turn.

use instep_model::{NodeIndex, SpaceId, TypeName};
use instep_payload::Share;
use instep_wire::{Capabilities, ConnId, Now};

use super::{Facts, OfferState, Sent, Uploader, lingering::Progress, offers::Stage};
use crate::{
    clock::Clock,
    links::Spacing,
    outbox::{Outbox, Seq, Size},
};

/// How many changes one turn looks at for a frame.
pub(super) const LOOKS: usize = 4096;
const WINDOW_BATCHES: usize = 4096;

/// What holds while one frame is made.
pub(super) struct Round {
    pub space: SpaceId,
    pub conn: ConnId,
    pub node: NodeIndex,
    /// What the node has said that it can do.
    pub capabilities: Capabilities,
    pub now: Now,
    pub facts: Facts,
    pub takes_uploads: bool,
    pub spacing: Spacing,
    pub frame_bytes: usize,
    pub looks: usize,
    /// The batch that has ended the frame, since it may not go to this node.
    pub withheld: Option<Seq>,
}

impl Round {
    pub fn sent(&self, size: Size, stage: Stage) -> Sent {
        let (conn, at, membership_agreed) = (self.conn, self.now, self.facts.membership_agreed);
        Sent { conn, at, place: 0, size, stage, progress: Progress::default(), membership_agreed }
    }

    /// A node of 0.10.0 would send private content to every member, so it gets none.
    pub fn may_send(&self, outbox: &Outbox, last: Seq) -> bool {
        self.capabilities.has(Capabilities::PRIVATE_TYPES) || !outbox.has_private_content(last)
    }

    fn may_upload(&self, clock: &mut Clock) -> bool {
        self.takes_uploads && clock.due(self.spacing.next_at)
    }
}

/// A batch that is to go now.
pub(super) struct Choice {
    pub last: Seq,
    /// The type whose turn it takes, unless it goes ahead of all.
    pub turn: Option<TypeName>,
}

impl Uploader {
    pub(super) fn has_any_to_send(&self, outbox: &Outbox, facts: &Facts) -> bool {
        self.offers.has_any_to_send()
            || outbox.unsaved.range(self.fresh..).next().is_some()
            || (facts.may_doubt() || self.doubts.has_seen_loss) && self.doubts.is_any_left()
    }

    /// Has up to `most` more batches wait for their turns, and says whether others are left.
    pub(super) fn line_up(&mut self, outbox: &Outbox, durable: u64, most: usize) -> bool {
        for _ in 0..most {
            let next = self.offers.take_due(durable).or_else(|| outbox.pass(&outbox.unsaved, &mut self.fresh));
            let Some(seq) = next else { return false };
            self.line_up_one(outbox, outbox.last_of(seq), durable);
        }
        true
    }

    pub(super) fn line_up_one(&mut self, outbox: &Outbox, last: Seq, durable: u64) {
        let Some(commit) = outbox.commit_of(last) else { return };
        match self.offers.state(last) {
            Some(OfferState::Sent | OfferState::Unanswered) => {}
            _ if self.aside.holds(last) => self.offers.set(last, OfferState::Aside),
            _ if commit > durable => self.offers.set(last, OfferState::Unsynced(commit)),
            _ => self.offers.line_up(outbox.type_of(last), last),
        }
    }

    /// The batch whose turn it is, whether or not it can go.
    fn next_in_turn(&mut self, outbox: &Outbox, round: &Round, clock: &mut Clock) -> Option<Choice> {
        let out_of_turn = |seq| Choice { last: outbox.last_of(seq), turn: None };
        let may_upload = self.offers.places().is_any_waiting() && round.may_upload(clock);
        let ahead = (self.probing.take_newest(outbox))
            .or_else(|| if self.doubts.has_seen_loss { self.doubts.take_next(outbox) } else { None })
            .or_else(|| if may_upload { self.offers.take_unplaced() } else { None });
        if let Some(seq) = ahead {
            return Some(out_of_turn(seq));
        }
        self.line_up(outbox, round.facts.durable, 1);
        // A batch in parts takes a turn for each.
        let bytes = |last| outbox.commit_of(last).map_or(0, |_| outbox.size(last).bytes.min(2 * round.frame_bytes));
        match self.offers.next_in_turn(bytes) {
            Some((seq, ty)) => Some(Choice { last: outbox.last_of(seq), turn: Some(ty) }),
            None if round.facts.may_doubt() => self.doubts.take_next(outbox).map(out_of_turn),
            None => None,
        }
    }

    /// The next batch that can go now, or go on with its next part.
    pub(super) fn next_batch(&mut self, outbox: &Outbox, round: &mut Round, clock: &mut Clock) -> Option<Choice> {
        // One long batch would otherwise close the window on all other types for as long as it takes.
        let unfinished = || self.offers.unfinished().filter(|(_, sent)| !sent.is_upload());
        let unfinished_bytes: usize = unfinished().map(|(_, sent)| sent.size.bytes).sum();
        let unfinished = unfinished().count();
        let told_bytes = self.waiting.window_bytes(round.conn, clock);
        while round.looks < LOOKS
            && self.offers.all_sent().len() < WINDOW_BATCHES
            && self.offers.sent_bytes() < self.window.bytes + unfinished_bytes
            && self.probing.admits(self.offers.small_batches() - unfinished, clock)
        {
            round.looks += 1;
            let choice = match told_bytes.is_some_and(|bytes| self.offers.sent_bytes() >= bytes) {
                true => {
                    Choice { last: outbox.last_of(self.offers.next_of_members()?), turn: Some(TypeName::members()) }
                }
                false => self.next_in_turn(outbox, round, clock)?,
            };
            if self.offers.is_unfinished(choice.last) {
                if let Some(ty) = &choice.turn {
                    self.offers.share_turns(ty, choice.last);
                }
                return Some(choice);
            }
            let Some(commit) = outbox.commit_of(choice.last).filter(|_| self.offers.sent(choice.last).is_none()) else {
                continue;
            };
            if !self.aside.holds(choice.last) && !round.may_send(outbox, choice.last) {
                round.withheld = Some(choice.last);
                return None;
            }
            let Some(obstacle) = self.clear_way(outbox, choice.last, commit, round, clock) else { return Some(choice) };
            // What it follows may be far back among another type's.
            if let (OfferState::Blocked(parent), Some(ty)) = (&obstacle, &choice.turn) {
                self.offers.share_turns(ty, *parent);
            }
            self.offers.set(choice.last, obstacle);
        }
        None
    }

    /// Gets a batch of this `commit` ready to go, or else tells what it has to wait for.
    fn clear_way(
        &mut self,
        outbox: &Outbox,
        last: Seq,
        commit: u64,
        round: &mut Round,
        clock: &mut Clock,
    ) -> Option<OfferState> {
        if self.aside.holds(last) {
            return Some(OfferState::Aside);
        }
        let size = outbox.size(last);
        round.looks += size.changes - 1;
        if commit > round.facts.durable {
            return Some(if round.facts.is_disk_stuck { OfferState::Stranded } else { OfferState::Unsynced(commit) });
        }
        if self.releases.is_held(outbox, round.facts, last) {
            return Some(OfferState::Held);
        }
        let is_ahead = |parent: &Seq| self.offers.sent(*parent).is_some_and(|sent| sent.is_ahead_on(round.conn));
        let parents = outbox.batches_before(last).filter(|parent| outbox.unsaved.contains(parent));
        if let Some(parent) = parents.filter(|parent| !is_ahead(parent)).max() {
            return Some(OfferState::Blocked(parent));
        }
        if let Some(payload_bytes) = size.payload {
            let share = Share::new(round.space, outbox.type_of(last), payload_bytes);
            if !round.may_upload(clock) || !self.offers.places().has_room_for(&share) {
                return Some(OfferState::Unplaced(Box::new(share)));
            }
            self.offers.place(last, share);
            // A longer one goes in parts, which the node keeps.
            round.spacing.note_offer(size.bytes.min(round.frame_bytes), round.now);
        }
        None
    }
}
