//! A node's state beside one pair of co-owners: what goes in, and what comes out.

use serde::{Deserialize, Serialize};

use crate::{
    Boot, Side, Sides, Vote,
    pledging::{Third, Tie},
    voting::Answer,
};

/// What a [`Pact`] may ask about the node. All of it concerns the spaces that the three own together.
pub trait Facts {
    /// A place in the node's own log.
    type Mark: Copy;

    /// The node's present start.
    fn boot(&self) -> Boot;
    /// Whether the node has no link with the co-owner, either way, but those that are known to be with this `boot`.
    fn hears_no_other_boot(&self, side: Side, boot: Boot) -> bool;
    /// Where its log ends now.
    fn log_end(&self) -> Self::Mark;
    /// Whether there is a stream from the co-owner.
    fn is_linked(&self, side: Side) -> bool;
    /// Whether its log has been read to a `Pong` since the node started, and that is durable here.
    fn has_read(&self, side: Side) -> bool;
    /// Whether it has acknowledged the log as far as `end`, on a link that stands, and works with this node.
    fn is_acknowledged(&self, side: Side, end: Self::Mark) -> bool;
    /// Whether the records before `end` have their large payloads.
    fn has_payloads(&self, end: Self::Mark) -> bool;
    /// Whether the records that are not in the index have theirs.
    fn has_unsaved_payloads(&self) -> bool;
    /// Whether a log that was set apart has to be read first: at all, or with the own log as far as `end` at hand.
    fn awaits_salvage(&self, end: Option<Self::Mark>) -> bool;
    /// Whether some space has come as a copy, and is not yet whole.
    fn has_late_spaces(&self) -> bool;
}

/// What has to outlast a restart. It must be durable before any [`Word`] that follows from it is sent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Kept {
    /// The one co-owner with which the node confirms changes.
    pub pledge: Option<Side>,
    /// The co-owners of which it has all that they confirm.
    pub notes: Sides<bool>,
}

/// The state of a node that tells of its pledge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pledged {
    /// The pledge may be from an old disk, and earns no note.
    Starting,
    /// It earns one.
    Whole,
}

/// All that a node has to tell one co-owner. Each replaces the last.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Word {
    /// Whether it is pledged to the receiver.
    pub pledge: Option<Pledged>,
    /// Whether it holds the receiver's note.
    pub holds_note: bool,
    /// Whether it is whole too, so that the note cannot be one that an old disk has brought back.
    pub is_note_sure: bool,
    /// Its boot, if it is pledged to the receiver and wants that to read the third for it.
    pub seeks_release: Option<Boot>,
    /// The boot with which the third has asked that of it. It wants to know if the receiver has all its payloads.
    pub asks_for_payloads: Option<Boot>,
    /// The answer, with that boot: it has had them all, at a time when it could hear from no other boot of the third.
    pub has_payloads: Option<Boot>,
    /// Whether it has read the third after such an answer, for the receiver, and has the payloads of that log.
    pub has_read_third: bool,
}

/// How far a node may be counted on beside one pair of co-owners. `M` is [`Facts::Mark`].
///
/// Tell it what happens, and then call [`Pact::advance`] before acting on any of its answers. The default is that of
/// a node which is whole, with nothing pledged.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Pact<M> {
    pub(crate) kept: Kept,
    pub(crate) vote: Vote<M>,
    /// What each has said last. Only while [`Vote::Asking`].
    pub(crate) answers: Sides<Option<Answer>>,
    pub(crate) ties: Sides<Tie<M>>,
    /// It is pledged, and lacks a payload whose change may be unsaved. So it confirms nothing: that payload's second
    /// copy may have been on a disk that was lost, and made up for by a note.
    pub(crate) is_short: bool,
}

impl<M: Copy + Default + PartialEq> Pact<M> {
    /// At a start, with what the disk has. Any disk may be an old one.
    pub fn start(kept: Kept) -> Self {
        let ties = Sides(kept.notes.0.map(|is_doubted| Tie { is_doubted, ..Tie::default() }));
        Self { kept, vote: Vote::Asking, ties, ..Self::default() }
    }

    /// Takes a co-owner's word. If that is made in answer to the last one that it was told, give that too.
    pub fn hear(&mut self, side: Side, word: Word, answered: Option<Word>) {
        self.note_answer(side, word);
        self.hear_of_pledges(side, word);
        self.hear_of_release(side, word);
        if let Some(told) = answered {
            self.erase_what_is_withdrawn(side, told, word);
        }
    }

    /// The co-owner's log is durable here as far as a `Pong`, with the own log ending at `end`. Give its last `word`
    /// only if the `Pong` was made after that.
    pub fn read(&mut self, side: Side, word: Option<Word>, end: M) {
        if let Some(pledged) = word.and_then(|word| word.pledge) {
            self.read_pledger(side, pledged, end);
        }
        if let Some(word) = word {
            self.read_for_partner(side, word, end);
        }
        self.read_third(side, end);
    }

    /// The stream from the co-owner has ended. Call this before anything that comes on the next.
    pub fn lose_link(&mut self, side: Side) {
        let tie = &mut self.ties[side];
        (tie.noting, tie.errand, tie.question) = Default::default();
        let partner = &mut self.ties[side.other()];
        let reads = partner.errand.iter_mut().map(|errand| &mut errand.third).chain([&mut partner.third]);
        for third in reads.filter(|third| matches!(third, Third::Fetching(_))) {
            *third = Third::Unread;
        }
    }

    /// Takes every step that has become possible.
    pub fn advance(&mut self, facts: &impl Facts<Mark = M>) {
        while let Some(next) = self.next_vote(facts) {
            self.vote = next;
        }
        for side in Side::BOTH {
            self.advance_tie(side, facts);
            self.advance_release(side, facts);
        }
        self.is_short = self.lacks_payloads(facts);
    }

    /// What to tell a co-owner.
    pub fn word(&self, side: Side, facts: &impl Facts<Mark = M>) -> Word {
        let (tie, state) = (&self.ties[side], if self.is_whole(facts) { Pledged::Whole } else { Pledged::Starting });
        Word {
            pledge: self.stands_by_pledge_to(side).then_some(state),
            holds_note: self.kept.notes[side],
            is_note_sure: self.kept.notes[side] && self.vote == Vote::Whole,
            seeks_release: self.seeks_release_from(side).then(|| facts.boot()),
            asks_for_payloads: self.ties[side.other()].errand.map(|errand| errand.pledger),
            has_payloads: tie.question.filter(|question| question.is_answered).map(|question| question.pledger),
            has_read_third: tie.errand.is_some_and(|errand| errand.third == Third::Read),
        }
    }

    /// What has to be durable.
    pub fn kept(&self) -> Kept {
        self.kept
    }

    /// How far the start has come.
    pub fn vote(&self) -> Vote<M> {
        self.vote
    }

    /// Whether the node may give and count acknowledgements, and words that a payload is held, with this co-owner.
    pub fn works_with(&self, side: Side) -> bool {
        self.vote != Vote::Asking && !self.is_short && !self.is_bound_to(side.other())
    }

    /// Whether its answers to that co-owner's rounds count.
    pub fn votes_with(&self, side: Side) -> bool {
        self.vote == Vote::Whole && self.works_with(side)
    }

    /// Whether seeing this co-owner sealed makes the node's own seal firm: no old disk could then bring it back to the
    /// old map by way of the third alone. The co-owner must work with the node.
    pub fn is_seal_firmed_by(&self, side: Side) -> bool {
        self.vote != Vote::Asking && self.kept.pledge != Some(side.other())
    }

    /// Whether a step waits for a payload or an acknowledgement, of which no call tells.
    pub fn is_moving(&self) -> bool {
        matches!(self.vote, Vote::Fetching(_) | Vote::Confirming(_)) || self.ties.0.iter().any(Tie::awaits_payloads)
    }

    pub(crate) fn is_whole(&self, facts: &impl Facts<Mark = M>) -> bool {
        self.vote == Vote::Whole && !facts.has_late_spaces()
    }
}
