//! The start rule. A node cannot tell a sound disk from an old copy of it, so after each start it votes only once it has
//! read both co-owners, or the one that holds its note.

use crate::{Facts, Pact, Side, Word};

/// How far a node has come towards voting.
///
/// ```text
/// start ─▶ Asking ─▶ Reading ─▶ Fetching ─▶ Confirming ─▶ Whole
/// ```
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Vote<M> {
    /// It does not know whether it is pledged, so not even its acknowledgements count.
    Asking,
    /// It reads the logs of both. It serves nobody, and so may index on any acknowledgement.
    Reading {
        /// The one that holds its note. That log alone is then enough.
        partner: Option<Side>,
    },
    /// It fetches the large payloads of its log before this mark. Beside a peer that has lost data it also salvages
    /// what fits that much of it.
    Fetching(M),
    /// It waits for an acknowledgement that counts, of all that it may have indexed on others.
    Confirming(M),
    /// It votes and serves.
    #[default]
    Whole,
}

impl<M> Vote<M> {
    /// Whether it is past [`Vote::Reading`].
    pub fn has_read(&self) -> bool {
        !matches!(self, Self::Asking | Self::Reading { .. })
    }
}

/// What a starter needs of a co-owner's [`Word`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Answer {
    pub holds_note: bool,
    pub is_note_sure: bool,
    pub is_pledged: bool,
}

impl<M: Copy + Default + PartialEq> Pact<M> {
    /// Whether the start cannot end without this co-owner's log.
    pub fn needs_log_of(&self, side: Side) -> bool {
        match self.vote {
            Vote::Asking => true,
            Vote::Reading { partner } => partner != Some(side.other()),
            _ => false,
        }
    }

    /// Ends the start of a node that cannot have vouched for anything beside these two.
    pub fn begin_whole(&mut self) {
        (self.vote, self.answers) = Default::default();
    }

    /// Stops relying on a co-owner that an operator has given up, at the risk of losing what it alone had. Then let the
    /// pact [hear](Pact::hear) the other's last word again.
    pub fn give_up(&mut self, side: Side) {
        self.kept.pledge.take_if(|partner| *partner == side);
        self.ties[side].is_heeded = false;
        if self.vote == (Vote::Reading { partner: Some(side) }) {
            self.vote = Vote::Asking;
        }
        self.note_answer(side, Word::default());
    }

    pub(crate) fn note_answer(&mut self, side: Side, word: Word) {
        let answer =
            Answer { holds_note: word.holds_note, is_note_sure: word.is_note_sure, is_pledged: word.pledge.is_some() };
        self.answers[side] = (self.vote == Vote::Asking).then_some(answer);
    }

    pub(crate) fn next_vote(&mut self, facts: &impl Facts<Mark = M>) -> Option<Vote<M>> {
        match self.vote {
            Vote::Asking => self.learn_pledge(),
            Vote::Reading { .. } => {
                let is_read = |side| !self.needs_log_of(side) || facts.has_read(side);
                let has_read = Side::BOTH.into_iter().all(is_read) && !facts.awaits_salvage(None);
                (has_read && self.settle_doubted_notes(facts)).then(|| Vote::Fetching(facts.log_end()))
            }
            vote => self.step_after_reading(vote, facts),
        }
    }

    /// The step that may follow `vote`. A space that has come as a copy takes these by itself.
    pub fn step_after_reading(&self, vote: Vote<M>, facts: &impl Facts<Mark = M>) -> Option<Vote<M>> {
        match vote {
            Vote::Fetching(end) if !facts.awaits_salvage(Some(end)) && facts.has_payloads(end) => {
                Some(Vote::Confirming(end))
            }
            Vote::Confirming(end) => {
                let confirms = |side: Side| !self.is_bound_to(side.other()) && facts.is_acknowledged(side, end);
                Side::BOTH.into_iter().any(confirms).then_some(Vote::Whole)
            }
            _ => None,
        }
    }

    /// Finds out which of the two holds the node's note, if any does, and takes up that pledge.
    ///
    /// If a note is at odds with a pledge on the disk, either disk may be an old one. A whole holder has shown that its
    /// note stands. Any other proves nothing, and its holder erases it on hearing that.
    fn learn_pledge(&mut self) -> Option<Vote<M>> {
        let holds_note = |side: &Side| self.answers[*side].is_some_and(|answer| answer.holds_note);
        let is_sure = |side: Side| self.answers[side].is_some_and(|answer| answer.is_note_sure);
        let counts = |side: &Side| self.kept.pledge != Some(side.other()) || is_sure(*side);
        let partner = Side::BOTH.into_iter().filter(holds_note).find(counts);
        if let Some(partner) = partner {
            self.kept.pledge = Some(partner);
            self.erase_note(partner.other());
        } else if self.answers.0.iter().all(|answer| answer.is_some_and(|it| !it.holds_note)) {
            for side in Side::BOTH {
                self.ties[side].is_heeded = self.answers[side].is_some_and(|answer| answer.is_pledged);
            }
        } else {
            return None;
        }
        self.answers = Default::default();
        Some(Vote::Reading { partner })
    }

    /// Erases the notes from its own disk that cannot be confirmed now. Returns whether none is left in doubt.
    fn settle_doubted_notes(&mut self, facts: &impl Facts<Mark = M>) -> bool {
        for side in Side::BOTH {
            if self.ties[side].is_doubted && !facts.is_linked(side) {
                self.erase_note(side);
            }
        }
        self.ties.0.iter().all(|tie| !tie.is_doubted)
    }
}
