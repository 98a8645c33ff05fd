//! Ways to get the rule wrong. The pacts know nothing of them: each flaw misleads a pact, or overrules it.

use super::{
    Rule,
    world::{Id, Mark, Seen, Trio, World},
};
use crate::{Kept, Pact, Pledged, Side, Vote, Word, pledging::Third};

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A starter goes on with one peer after a wait.
    OnePeerIsEnough,
    /// A starter tells a device what it has indexed.
    AnswersWhileStarting,
    /// A note is written without reading the pledger.
    NoteWithoutReading,
    /// A pledge that a starter has found on its disk earns a note.
    StarterEarnsNote,
    /// A pledged owner still confirms changes with the third.
    PledgeDoesNotBind,
    /// A starter relies on a note without adopting the pledge.
    PledgeNotAdopted,
    /// A starter relies on a note although its disk is pledged to somebody else.
    RivalNoteCounts,
    /// A starter trusts the notes on its own disk.
    OwnNotesKept,
    /// A release erases the pledge before the note.
    PledgeErasedFirst,
    /// Any word is taken for an answer to the last one told.
    AnyWordAnswers,
    /// A starter acknowledges before it knows whether it is pledged.
    AcknowledgesWhileAsking,
    /// A starter is whole before it has the payloads of its records.
    WholeWithoutPayloads,
    /// An owner keeps a note without being pledged in return.
    NoteWithoutPledge,
    /// A pledge is withdrawn before the third's payloads are fetched.
    ReleaseWithoutPayloads,
    /// A pledge is withdrawn because the partner has read the third, whatever the third has.
    ReleaseOnPartnersWord,
    /// A pledge is withdrawn because the third has its payloads, whatever the partner has.
    ReleaseOnThirdsWord,
    /// The third's answer about an earlier boot of the pledger serves for the present one.
    EarlierAnswerExcuses,
    /// The third answers although a message from an earlier boot of the pledger may still reach it.
    EarlierBootIsHeard,
    /// A pledge ends before the partner has withdrawn its own.
    HolderReleasedFirst,
    /// A pledged owner calls a change saved before it has the payload.
    RecordBeforePayload,
    /// A pledged owner acknowledges a record before it has the payload.
    AcknowledgesWithoutPayload,
    /// A starter that has lost its own pledge pays no heed to its partner's.
    PartnersPledgeIgnored,
    /// Each partner has to read the third itself, even with a full disk or no link to it.
    NobodyIsExcused,
    /// A pledge that is withdrawn is not given again when the third goes away again.
    NoSecondPledge,
    /// Pledges play no part in making a seal firm.
    SealsAlone,
    /// A note from the old owners also serves among the new ones.
    NoteOutlivesOwners,
    /// A new owner votes before it has read two sealed old owners.
    NewOwnerVotesAtOnce,
    /// A seal is firm by the word of an owner that is pledged to the third.
    PledgedOwnerFirmsSeal,
    /// A seal is firm although no other owner has sealed yet.
    FirstSealCounts,
}

impl Rule {
    /// [`Pact::start`].
    pub fn started(&self, kept: Kept) -> Pact<Mark> {
        let mut pact = Pact::start(kept);
        if self.has(Flaw::OwnNotesKept) {
            pact.ties = Default::default();
        }
        pact
    }

    /// [`Pact::hear`].
    pub fn hear(&self, pact: &mut Pact<Mark>, side: Side, word: Word, answered: Option<Word>) {
        match self.flaw {
            Some(Flaw::RivalNoteCounts) if word.holds_note && pact.vote == Vote::Asking => pact.kept.pledge = None,
            Some(Flaw::HolderReleasedFirst)
                if answered.is_some() && !pact.stands_by_pledge_to(side) && !word.holds_note =>
            {
                pact.kept.pledge.take_if(|partner| *partner == side);
            }
            Some(Flaw::ReleaseOnThirdsWord) if word.has_payloads.is_some() => {
                if let Some(errand) = &mut pact.ties[side.other()].errand {
                    errand.third = Third::Read;
                }
            }
            _ => {}
        }
        pact.hear(side, word, answered);
    }

    /// [`Pact::read`].
    pub fn read(&self, pact: &mut Pact<Mark>, side: Side, word: Option<Word>, end: Mark) {
        let pledger = pact.ties[side.other()].errand.map(|errand| errand.pledger);
        let misheard = |word: Word| match self.flaw {
            Some(Flaw::EarlierAnswerExcuses) => Word { has_payloads: word.has_payloads.and(pledger), ..word },
            _ => word,
        };
        pact.read(side, word.map(misheard), end);
    }

    /// [`Pact::advance`].
    pub fn advance(&self, pact: &mut Pact<Mark>, mut facts: Seen) {
        let before = *pact;
        let is_fetching = |side: &Side| matches!(before.ties[*side].third, Third::Fetching(_));
        match self.flaw {
            Some(Flaw::OnePeerIsEnough) if !pact.vote.has_read() && facts.read.contains(&true) => {
                pact.vote = Vote::Fetching(facts.content.record);
                pact.answers = Default::default();
            }
            Some(Flaw::WholeWithoutPayloads) if pact.vote != Vote::Whole => facts.content.payload = true,
            Some(Flaw::NoteWithoutPledge)
                if pact.vote == Vote::Whole && facts.content.payload >= facts.content.record =>
            {
                for side in Side::BOTH {
                    pact.kept.notes[side] |= pact.ties[side].noting.is_some();
                }
            }
            Some(Flaw::EarlierBootIsHeard) => facts.haunted_by = None,
            Some(Flaw::ReleaseOnPartnersWord) => {
                for it in pact.ties.0.iter_mut().flat_map(|tie| &mut tie.question) {
                    it.is_answered = true;
                }
            }
            Some(Flaw::ReleaseWithoutPayloads) => {
                for it in Side::BOTH.into_iter().filter(is_fetching) {
                    pact.ties[it].third = Third::Fetching(false);
                }
            }
            _ => {}
        }
        pact.advance(&facts);
        match self.flaw {
            Some(Flaw::PledgeNotAdopted) => pact.kept.pledge = before.kept.pledge,
            Some(Flaw::PledgeErasedFirst) => {
                pact.kept.pledge = pact.kept.pledge.filter(|it| pact.stands_by_pledge_to(*it))
            }
            Some(Flaw::PartnersPledgeIgnored) => {
                for tie in &mut pact.ties.0 {
                    tie.is_heeded = false;
                }
            }
            _ => {}
        }
    }

    /// What becomes of a word on its way.
    pub fn garble(&self, word: Word) -> Word {
        match self.flaw {
            Some(Flaw::StarterEarnsNote) => Word { pledge: word.pledge.and(Some(Pledged::Whole)), ..word },
            Some(Flaw::NobodyIsExcused) => Word { has_read_third: false, ..word },
            _ => word,
        }
    }

    /// The pact by which a node decides whom it works with.
    pub fn loosen(&self, mut pact: Pact<Mark>) -> Pact<Mark> {
        match self.flaw {
            Some(Flaw::PledgeDoesNotBind) => pact.kept.pledge = None,
            Some(Flaw::AcknowledgesWhileAsking) if pact.vote == Vote::Asking => {
                pact.vote = Vote::Reading { partner: None }
            }
            _ => {}
        }
        pact
    }

    pub fn gives_acknowledgements(&self, mut pact: Pact<Mark>, side: Side) -> bool {
        pact.is_short &= !self.has(Flaw::AcknowledgesWithoutPayload);
        self.loosen(pact).works_with(side)
    }

    pub fn counts_acknowledgement(&self, world: &World, id: Id, from: Id) -> bool {
        let mut world = *world;
        world[id][Trio::Old].is_short &= !self.has(Flaw::RecordBeforePayload);
        self.deals_with(&world, id, from)
    }

    pub fn pledges_again(&self, pact: &Pact<Mark>) -> bool {
        pact.kept.pledge.is_none() || !self.has(Flaw::NoSecondPledge)
    }

    /// A starter has had an acknowledgement, which need not count, and has indexed its log.
    pub fn answer_while_starting(&self, world: &mut World, id: Id) {
        let is_reading = !world[id][Trio::Old].vote.has_read();
        world.saved |= self.has(Flaw::AnswersWhileStarting) && is_reading && world[id].content.record;
    }
}
