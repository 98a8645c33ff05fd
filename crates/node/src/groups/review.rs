//! A review: having every group take its steps, and persisting and sending what they answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::NodeIndex;
use instep_rules::{Kept, Word};

use super::{
    Backlog, GivenUp, Groups,
    evidence::Evidence,
    group::{Event, Vote},
};
use crate::{
    ledger::Ledger,
    links::Links,
    map::{Lane, Pair},
    protocol::{Message, Said},
    shared::Shared,
};

/// A review may go over all pairs, and a node of a hundred has 4,851. So it is followed by a pause of a millisecond for each
/// so many, stretched with the rhythm, which keeps reviews to a small share of the thread however much news there is.
const PAIRS_PER_MILLISECOND: usize = 50;

/// The steps of all groups in one review.
#[derive(Default)]
struct Steps {
    /// Whether the node's vote has changed anywhere.
    has_advanced: bool,
    persist: Vec<(Pair, Kept)>,
    /// By the peer to tell, and the third owner.
    send: BTreeMap<NodeIndex, BTreeMap<NodeIndex, Word>>,
}

impl Groups {
    /// Whether a review is due. Ask once the turn's new records have had their payloads asked for.
    pub fn is_review_due(&mut self, shared: &Shared, links: &Links, backlog: Backlog<'_>, beat: bool) -> bool {
        self.has_news |= beat || self.table.is_moving();
        if self.has_news && shared.now >= self.review_at {
            return true;
        } else if !self.table.has_short_pacts() && backlog.payloads.is_complete() {
            return false;
        }
        // A lack of payloads bars acknowledgements, so it cannot wait. Other news is as if it had come later.
        let peer_may_have_lost_data = self.may_have_lost_data(links);
        let evidence = Evidence {
            log: &shared.log,
            ledger: &shared.ledger,
            links,
            reads: &self.reads,
            backlog,
            peer_may_have_lost_data,
        };
        self.table.groups.values().any(|group| group.has_payload_news(&evidence))
    }

    /// Takes the steps that have become possible. Returns whether the peers should be pinged, since much has changed.
    pub fn review(&mut self, shared: &mut Shared, links: &Links, backlog: Backlog<'_>, given_up: &GivenUp) -> bool {
        assert!(links.changes.lost.is_empty(), "no word on a link that has ended may count");
        self.has_news = false;
        shared.ready.counters.pairs_reviewed += self.pairs_to_review(shared, links) as u64;
        self.pass_over(&given_up.gone);
        let steps = self.step_all(shared, links, backlog);
        self.update_standing(shared, links);

        let mut has_changed = given_up.has_changed || !steps.persist.is_empty();
        for (pair, kept) in steps.persist {
            shared.ledger.pledges.keep(pair, kept);
        }
        has_changed |= shared.ledger.pledges.retain(|pair| self.table.groups.contains_key(&pair));
        if has_changed {
            shared.ledger.pledges.log_change();
            shared.ready.persist_ledger();
        }
        self.note_recovery(shared, links);
        self.send_words(shared, links, steps.send);

        let pause = Duration::from_millis((self.pairs_to_review(shared, links) / PAIRS_PER_MILLISECOND) as u64);
        self.review_at = shared.now + links.rhythm.stretch(pause);
        self.has_news = steps.has_advanced || has_changed;
        shared.ready.busy |= self.has_news;
        self.has_news
    }

    /// About how many pairs a review looks at: those with a pact, those with a missing peer, and after a seal all.
    fn pairs_to_review(&self, shared: &Shared, links: &Links) -> usize {
        let peers = shared.ledger.peers().count();
        let missing = shared.ledger.peers().filter(|peer| !links.is_linked(*peer)).count();
        let others = if shared.ledger.layout.is_sealed() { peers } else { missing };
        self.table.groups.len().max(others * peers.saturating_sub(1) / 2)
    }

    fn step_all(&mut self, shared: &Shared, links: &Links, backlog: Backlog<'_>) -> Steps {
        let (due, peer_may_have_lost_data) = (self.due_pledges(shared, links), self.may_have_lost_data(links));
        let evidence = &Evidence {
            log: &shared.log,
            ledger: &shared.ledger,
            links,
            reads: &self.reads,
            backlog,
            peer_may_have_lost_data,
        };
        for (pair, partner) in due {
            self.table.group_mut(pair).handle(Event::Pledge { partner, evidence });
        }
        let mut steps = Steps { has_advanced: self.table.tell_all(Event::Advance(evidence)), ..Steps::default() };
        if self.is_whole_before_seal(&shared.ledger) {
            self.table.tell_all(Event::NeverVouched);
        }
        for (pair, group) in &mut self.table.groups {
            let step = group.handle(Event::Report(evidence));
            steps.has_advanced |= step.is_news;
            steps.persist.extend(step.persist.map(|kept| (*pair, kept)));
            for (side, peer, third) in pair.sides() {
                if let Some(word) = step.send.map(|words| words[side]).filter(|word| *word != Word::default()) {
                    steps.send.entry(peer).or_default().insert(third, word);
                }
            }
        }
        steps
    }

    /// An old owner that is whole before the seal has not vouched for anything under the next map.
    fn is_whole_before_seal(&self, ledger: &Ledger) -> bool {
        let (layout, me) = (&ledger.layout, ledger.me());
        let is_old = !layout.is_sealed() && layout.origin().node(me).is_some();
        is_old
            && self.table.pacts().all(|(pair, pact)| pact.vote() == Vote::Whole || !pair.is_under(layout.origin(), me))
    }

    /// Strikes off the peers that a recovering node has read.
    fn note_recovery(&mut self, shared: &mut Shared, links: &Links) {
        let owed = shared.ledger.owed.len();
        shared.ledger.owed.retain(|peer| self.standing.awaited.contains(peer));
        if shared.ledger.owed.len() < owed {
            shared.ledger.review_loss();
            self.update_standing(shared, links);
            // A node that has reported itself recovered should not be found recovering again after a restart.
            shared.ready.try_persist_ledger();
        }
    }

    /// Tells each follower what has changed.
    fn send_words(
        &mut self,
        shared: &mut Shared,
        links: &Links,
        mut beside: BTreeMap<NodeIndex, BTreeMap<NodeIndex, Word>>,
    ) {
        let misses: BTreeSet<_> = shared.ledger.peers().filter(|peer| !links.is_linked(*peer)).collect();
        for (&(peer, _), shipper) in links.shippers.iter().filter(|((_, lane), _)| *lane == Lane::Kept) {
            let said = Said {
                beside: beside.remove(&peer).unwrap_or_default(),
                misses: misses.clone(),
                given_up: shared.ledger.pledges.given_up.clone(),
                firmness: self.standing.seal.firmness.clone(),
                barred: if shared.ledger.layout.is_sealed() { self.table.acks_barred(peer) } else { &[] }.to_vec(),
            };
            if let Some(words) = self.exchange.tell((peer, shipper.conn), shared.ledger.boot(), said) {
                shared.ready.send(shipper.conn, &Message::Words(Box::new(words)));
            }
        }
    }
}
