//! Releasing a pledged node that cannot read the third itself, because its disk is full or their link is cut.
//!
//! The third may bring a record whose payload had its second copy on a disk that is lost since. So a pledge is withdrawn
//! only once two of the three have all payloads of that log: both partners, or else one of them and the third itself.
//!
//! The second way needs no link between the pledger and the third, since the partner runs the errand:
//!
//! 1. The pledger tells its partner that it seeks release, and names its boot.
//! 2. The partner passes that name on to the third.
//! 3. The third answers once it has all its payloads, and nothing from another boot of the pledger can still reach it.
//!    An earlier boot may have promised it the second copy of a payload, and then lost that with its disk.
//! 4. The partner reads the third after that answer, fetches the payloads of that log, and tells the pledger.

use serde::{Deserialize, Serialize};

use crate::{Facts, Pact, Side, Word, pledging::Third};

/// Names one start of a node. No other start has the same.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Boot(pub u64);

/// What a node does for a partner that seeks release.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Errand<M> {
    pub pledger: Boot,
    pub third: Third<M>,
}

/// What such a partner has asked of the third. An answer stands, though later records may lack their payloads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Question {
    pub pledger: Boot,
    pub is_answered: bool,
}

impl<M: Copy + Default + PartialEq> Pact<M> {
    pub(crate) fn hear_of_release(&mut self, side: Side, word: Word) {
        let is_sought = self.seeks_release_from(side);
        let tie = &mut self.ties[side];
        if tie.errand.map(|errand| errand.pledger) != word.seeks_release {
            tie.errand = word.seeks_release.map(|pledger| Errand { pledger, third: Third::Unread });
        }
        if tie.question.map(|question| question.pledger) != word.asks_for_payloads {
            tie.question = word.asks_for_payloads.map(|pledger| Question { pledger, is_answered: false });
        }
        tie.is_withdrawn |= word.has_read_third && is_sought;
    }

    /// The `third` has been read as far as a `Pong` that it made after this `word`.
    pub(crate) fn read_for_partner(&mut self, third: Side, word: Word, end: M) {
        if let Some(errand) = &mut self.ties[third.other()].errand
            && errand.third == Third::Unread
            && word.has_payloads == Some(errand.pledger)
        {
            errand.third = Third::Fetching(end);
        }
    }

    pub(crate) fn advance_release(&mut self, side: Side, facts: &impl Facts<Mark = M>) {
        let tie = &mut self.ties[side];
        if let Some(errand) = &mut tie.errand {
            errand.third.advance(facts);
        }
        if let Some(question) = tie.question.as_mut().filter(|question| !question.is_answered) {
            question.is_answered =
                facts.hears_no_other_boot(side.other(), question.pledger) && facts.has_payloads(facts.log_end());
        }
    }
}
