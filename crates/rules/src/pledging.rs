//! Pledges and notes, which let an owner restart while another is dead.
//!
//! Two owners that both miss the third *pledge* to work with each other alone. Each then reads all that the other has,
//! and keeps a *note* of that. From there on a note's holder has all that the pledger confirms, so a pledger that
//! starts need read nobody else. When the third is back, the notes are erased first and the pledges after them.

use crate::{
    Facts, Pact, Pledged, Side, Vote, Word,
    release::{Errand, Question},
};

/// What is under way with one co-owner. None of it outlasts a restart.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tie<M> {
    /// Its note was found on the disk, and it has not been read since.
    pub is_doubted: bool,
    /// It was pledged to this node at a start at which nobody held this node's note. This node may have had a pledge in
    /// return, and lost that with its disk, so it leaves the third out until the other's is withdrawn.
    pub is_heeded: bool,
    /// It has been read. Its note waits for the payloads before this mark.
    pub noting: Option<M>,
    pub third: Third<M>,
    /// It is no longer told of this node's pledge, and so erases its note. The pledge ends once its own is withdrawn too.
    pub is_withdrawn: bool,
    /// It seeks release from its pledge to this node.
    pub errand: Option<Errand<M>>,
    /// It has asked this node for the third's sake.
    pub question: Option<Question>,
}

/// How far a node has come with the third, which is back: its log is read first, and then the payloads of that are
/// fetched. [`crate::release`] says why a pledge waits for those.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum Third<M> {
    #[default]
    Unread,
    Fetching(M),
    Read,
}

impl<M: Copy> Third<M> {
    pub fn advance(&mut self, facts: &impl Facts<Mark = M>) {
        if matches!(*self, Self::Fetching(end) if facts.has_payloads(end)) {
            *self = Self::Read;
        }
    }
}

impl<M> Tie<M> {
    pub fn awaits_payloads(&self) -> bool {
        let is_fetching = |third: &Third<M>| matches!(third, Third::Fetching(_));
        self.noting.is_some()
            || is_fetching(&self.third)
            || self.errand.as_ref().is_some_and(|errand| is_fetching(&errand.third))
            || self.question.is_some_and(|question| !question.is_answered)
    }
}

impl<M: Copy + Default + PartialEq> Pact<M> {
    /// Pledges to one co-owner, if the node may. That is safe at any time, and of use if both miss the third.
    pub fn pledge(&mut self, partner: Side, facts: &impl Facts<Mark = M>) {
        if self.is_whole(facts) && self.kept.pledge != Some(partner.other()) {
            let tie = &mut self.ties[partner];
            (tie.third, tie.is_withdrawn) = Default::default();
            if let Some(errand) = &mut tie.errand {
                errand.third = Third::Unread;
            }
            self.kept.pledge = Some(partner);
        }
    }

    /// Whether the node works with this co-owner alone.
    pub fn is_bound_to(&self, side: Side) -> bool {
        self.kept.pledge == Some(side) || self.ties[side].is_heeded
    }

    /// Whether it is pledged to this co-owner, and has not withdrawn that.
    pub fn stands_by_pledge_to(&self, side: Side) -> bool {
        self.kept.pledge == Some(side) && !self.ties[side].is_withdrawn
    }

    /// Whether it confirms nothing for lack of a payload, as of the last [`Pact::advance`].
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    /// The same as of now. No record may be acknowledged while the two differ.
    pub fn lacks_payloads(&self, facts: &impl Facts<Mark = M>) -> bool {
        self.kept.pledge.is_some()
            && match self.vote {
                Vote::Whole => !facts.has_unsaved_payloads(),
                // Its index does not tell what is saved.
                _ => !facts.has_payloads(facts.log_end()),
            }
    }

    /// Whether it seeks a way out of its pledge to this co-owner.
    pub(crate) fn seeks_release_from(&self, partner: Side) -> bool {
        self.vote != Vote::Asking && self.stands_by_pledge_to(partner)
    }

    pub(crate) fn hear_of_pledges(&mut self, side: Side, word: Word) {
        let tie = &mut self.ties[side];
        if word.pledge.is_none() {
            tie.noting = None;
            tie.is_heeded = false;
        }
    }

    /// Only an answer shows that the co-owner has acted on what it was `told`, and will not go back on that.
    pub(crate) fn erase_what_is_withdrawn(&mut self, side: Side, told: Word, answer: Word) {
        if answer.pledge.is_some() {
            return;
        }
        if told.holds_note {
            self.erase_note(side);
        }
        if self.ties[side].is_withdrawn && told.pledge.is_none() && !answer.holds_note {
            self.kept.pledge.take_if(|partner| *partner == side);
        }
    }

    pub(crate) fn erase_note(&mut self, side: Side) {
        self.kept.notes[side] = false;
        self.ties[side].is_doubted = false;
    }

    pub(crate) fn read_pledger(&mut self, side: Side, pledged: Pledged, end: M) {
        // The node's own vote waits for the payloads of a note from its disk.
        self.ties[side].is_doubted = false;
        if pledged == Pledged::Whole && !self.kept.notes[side] {
            self.ties[side].noting.get_or_insert(end);
        }
    }

    pub(crate) fn read_third(&mut self, third: Side, end: M) {
        let is_wanted = self.seeks_release_from(third.other());
        let tie = &mut self.ties[third.other()];
        if is_wanted && tie.third == Third::Unread {
            tie.third = Third::Fetching(end);
        }
    }

    pub(crate) fn advance_tie(&mut self, side: Side, facts: &impl Facts<Mark = M>) {
        let is_pledged = self.kept.pledge == Some(side);
        // A note covers no payload that comes before its record, so its holder has to be bound in return.
        let may_note = self.stands_by_pledge_to(side) && self.ties[side].third == Third::Unread && self.is_whole(facts);
        let tie = &mut self.ties[side];
        tie.noting.take_if(|_| !may_note);
        self.kept.notes[side] |= tie.noting.take_if(|end| facts.has_payloads(*end)).is_some();
        tie.third.advance(facts);
        tie.is_withdrawn = is_pledged && (tie.is_withdrawn || tie.third == Third::Read);
        if !is_pledged || tie.is_withdrawn {
            tie.third = Third::Unread;
        }
    }
}
