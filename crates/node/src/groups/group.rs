//! What one set of three owners decides, as this node's part in it: whether the node votes, and with whom it saves.
//!
//! The rules are `instep_rules::Pact`. A group has no links, clock or disk. It takes [`Event`]s, and answers with what to
//! persist and what to send once that is durable.

use std::collections::BTreeMap;

use instep_model::{NodeIndex, SpaceId};
use instep_rules::{Facts, Kept, Side, Sides, Word};
use instep_store::Offset;

use super::evidence::{Beside, Evidence};
use crate::map::Pair;

pub(super) type Pact = instep_rules::Pact<Offset>;
pub(super) type Vote = instep_rules::Vote<Offset>;

#[derive(Debug)]
pub(super) struct Group {
    /// The other two owners.
    pair: Pair,
    pact: Pact,
    /// The spaces that come as copies. Each takes the last steps by itself, so that the group need not wait for it.
    late: BTreeMap<SpaceId, Vote>,
}

#[derive(Clone, Copy)]
pub(super) enum Event<'a> {
    /// See [`Pact::hear`].
    Heard { peer: NodeIndex, word: Word, answered: Option<Word> },
    /// See [`Pact::read`].
    Read { peer: NodeIndex, word: Option<Word>, log_end: Offset },
    /// The stream from a co-owner has ended.
    LinkLost { peer: NodeIndex },
    /// An operator goes on without a co-owner. This is what the other has said last, unless it is gone too.
    GivenUp { peer: NodeIndex, other: Option<Word> },
    /// The node is known never to have vouched for anything here.
    NeverVouched,
    /// A space is to come as a copy.
    CopyAwaited(SpaceId),
    /// It is time for two-owner mode with this co-owner.
    Pledge { partner: NodeIndex, evidence: &'a Evidence<'a> },
    /// Take the steps that have become possible.
    Advance(&'a Evidence<'a>),
    /// The same for the spaces that come as copies. Then say what follows from all events so far.
    Report(&'a Evidence<'a>),
}

/// What an event has led to.
#[derive(Default)]
pub(super) struct Step {
    /// Whether a further step may have become possible.
    pub is_news: bool,
    /// What the ledger has to have, if it does not.
    pub persist: Option<Kept>,
    /// What to tell the co-owners, once that is durable.
    pub send: Option<Sides<Word>>,
}

impl Group {
    /// One in which the node is whole, and nothing is under way.
    pub fn idle(pair: Pair) -> Self {
        Self { pair, pact: Pact::default(), late: BTreeMap::new() }
    }

    /// As at a start, with what the ledger has.
    pub fn starting(pair: Pair, kept: Kept) -> Self {
        Self { pact: Pact::start(kept), ..Self::idle(pair) }
    }

    pub fn handle(&mut self, event: Event<'_>) -> Step {
        let before = self.pact;
        match event {
            Event::Heard { peer, word, answered } => self.pact.hear(self.side_of(peer), word, answered),
            Event::Read { peer, word, log_end } => self.pact.read(self.side_of(peer), word, log_end),
            Event::LinkLost { peer } => self.pact.lose_link(self.side_of(peer)),
            Event::GivenUp { peer, other } => self.give_up(self.side_of(peer), other),
            Event::NeverVouched => self.pact.begin_whole(),
            Event::CopyAwaited(space) => _ = self.late.insert(space, Vote::Reading { partner: None }),
            Event::Pledge { partner, evidence } => self.pact.pledge(self.side_of(partner), &self.facts(evidence)),
            Event::Advance(evidence) => return self.advance(evidence),
            Event::Report(evidence) => return self.report(evidence),
        }
        Step { is_news: self.pact != before, ..Step::default() }
    }

    fn side_of(&self, peer: NodeIndex) -> Side {
        self.pair.side_of(peer).expect("a group hears only of its own owners")
    }

    fn facts<'a>(&self, evidence: &'a Evidence<'a>) -> Beside<'a> {
        Beside { pair: self.pair, has_late_spaces: !self.late.is_empty(), evidence }
    }

    fn give_up(&mut self, side: Side, other: Option<Word>) {
        self.pact.give_up(side);
        if let Some(word) = other.filter(|_| self.pact.vote() == Vote::Asking) {
            self.pact.hear(side.other(), word, None);
        }
    }

    fn advance(&mut self, evidence: &Evidence<'_>) -> Step {
        let before = (self.pact.vote(), self.pact.is_short());
        self.pact.advance(&self.facts(evidence));
        Step { is_news: (self.pact.vote(), self.pact.is_short()) != before, ..Step::default() }
    }

    fn report(&mut self, evidence: &Evidence<'_>) -> Step {
        let is_news = self.advance_late_spaces(evidence);
        let (kept, facts) = (self.pact.kept(), self.facts(evidence));
        let words = Sides(Side::BOTH.map(|side| self.pact.word(side, &facts)));
        for side in Side::BOTH {
            assert!(words[side].pledge.is_none() || kept.pledge == Some(side), "a pledge that is told is kept");
        }
        let persist = (kept != evidence.ledger.pledges.kept(self.pair)).then_some(kept);
        Step { is_news, persist, send: Some(words) }
    }

    /// Returns whether any has become whole.
    fn advance_late_spaces(&mut self, evidence: &Evidence<'_>) -> bool {
        let facts = self.facts(evidence);
        for (space, vote) in &mut self.late {
            let is_unread = |peer: &NodeIndex| evidence.reads.has_read_without(*peer, space);
            let is_copied = !evidence.links.withheld.contains(space) && !self.pair.0.iter().any(is_unread);
            if !vote.has_read() && is_copied && self.pact.vote().has_read() && !facts.awaits_salvage(None) {
                *vote = Vote::Fetching(evidence.log.end());
            }
            while let Some(next) = self.pact.step_after_reading(*vote, &facts) {
                *vote = next;
            }
        }
        // Until a long history has its index, a device's question about it would hold up the node.
        let before = self.late.len();
        self.late.retain(|_, vote| *vote != Vote::Whole || evidence.log.store.is_indexing());
        self.late.len() < before
    }

    pub fn pact(&self) -> &Pact {
        &self.pact
    }

    pub fn late(&self) -> &BTreeMap<SpaceId, Vote> {
        &self.late
    }

    pub fn is_idle(&self) -> bool {
        self.pact == Pact::default() && self.late.is_empty()
    }

    /// Whether a payload has come or gone that decides whether the node may acknowledge anything.
    pub fn has_payload_news(&self, evidence: &Evidence<'_>) -> bool {
        self.pact.is_short() != self.pact.lacks_payloads(&self.facts(evidence))
    }
}
