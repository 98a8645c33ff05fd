//! A review: having every group take its steps, and persisting and sending what they answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::NodeIndex;
use instep_rules::{Kept, Word};
use instep_wire::Now;

use super::{Backlog, Groups, evidence::Evidence, group::Event};
use crate::{
    ledger::Ledger,
    links::Links,
    log::Log,
    map::Pair,
    protocol::{Message, Said},
    ready::Ready,
};

/// A review may go over all pairs, and without groups a node of a hundred has 4,851. So it is followed by a pause of a millisecond for each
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
    pub fn is_review_due(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        links: &Links,
        backlog: Backlog<'_>,
        beat: bool,
        now: Now,
    ) -> bool {
        self.has_news |= beat || self.table.is_moving();
        if self.has_news && now >= self.review_at {
            return true;
        } else if !self.table.has_short_pacts() && backlog.payloads.is_complete() {
            return false;
        }
        // A lack of payloads bars acknowledgements, so it cannot wait. Other news is as if it had come later.
        let peer_may_have_lost_data = self.may_have_lost_data(links);
        let evidence = Evidence { log, ledger, links, reads: &self.reads, backlog, peer_may_have_lost_data };
        self.table.groups.values().any(|group| group.has_payload_news(&evidence))
    }

    /// Takes the steps that have become possible. Returns whether the peers should be pinged, since much has changed.
    pub fn review(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        links: &Links,
        backlog: Backlog<'_>,
        now: Now,
    ) -> bool {
        assert!(links.changes.lost.is_empty(), "no word on a link that has ended may count");

        ready.counters.pairs_reviewed += self.pairs_to_review(ledger, links) as u64;

        let steps = self.step_all(log, ledger, links, backlog, now);
        self.update_standing(ledger, links, now);

        let mut has_changed = !steps.persist.is_empty();
        for (pair, kept) in steps.persist {
            ledger.pledges.keep(pair, kept);
        }
        has_changed |= ledger.pledges.retain(|pair| self.table.groups.contains_key(&pair));
        if has_changed {
            ledger.pledges.log_change();
            ready.persist_ledger();
        }
        self.note_recovery(ledger, ready, links, now);
        self.send_words(ledger, ready, links, steps.send);

        let pause = Duration::from_millis((self.pairs_to_review(ledger, links) / PAIRS_PER_MILLISECOND) as u64);
        self.review_at = now + links.rhythm.stretch(pause);
        self.has_news |= steps.has_advanced || has_changed;
        ready.busy |= self.has_news;
        self.has_news
    }

    /// About how many pairs a review looks at: those with a pact, those with a missing peer, and after a seal all.
    fn pairs_to_review(&self, ledger: &Ledger, links: &Links) -> usize {
        let peers = ledger.peers().count();
        let missing = ledger.peers().filter(|peer| !links.is_linked(*peer)).count();
        let others = if ledger.layout.is_sealed() { peers } else { missing };
        self.table.groups.len().max(others * peers.saturating_sub(1) / 2)
    }

    fn step_all(&mut self, log: &Log, ledger: &Ledger, links: &Links, backlog: Backlog<'_>, now: Now) -> Steps {
        let (due, peer_may_have_lost_data) = (self.due_pledges(ledger, links, now), self.may_have_lost_data(links));
        let evidence = &Evidence { log, ledger, links, reads: &self.reads, backlog, peer_may_have_lost_data };
        for (pair, partner) in due {
            self.table.group_mut(pair).handle(Event::Pledge { partner, evidence });
        }
        let mut steps = Steps { has_advanced: self.table.tell_all(Event::Advance(evidence)), ..Steps::default() };
        if !ledger.layout.is_sealed() {
            self.spare_new_groups(ledger);
        }
        let evidence = &Evidence { log, ledger, links, reads: &self.reads, backlog, peer_may_have_lost_data };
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

    /// Strikes off the peers that a recovering node has read.
    fn note_recovery(&mut self, ledger: &mut Ledger, ready: &mut Ready, links: &Links, now: Now) {
        let owed = ledger.owed.len();
        ledger.owed.retain(|peer| self.standing.awaited.contains(peer));
        if ledger.owed.len() < owed {
            ledger.review_loss();
            self.update_standing(ledger, links, now);
            // A node that has reported itself recovered should not be found recovering again after a restart.
            ready.try_persist_ledger();
        }
    }

    /// Tells each follower what has changed.
    fn send_words(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        links: &Links,
        mut beside: BTreeMap<NodeIndex, BTreeMap<NodeIndex, Word>>,
    ) {
        let misses: BTreeSet<_> = ledger.peers().filter(|peer| !links.is_linked(*peer)).collect();
        for (peer, conn) in links.kept_shippers() {
            let said = Said {
                beside: beside.remove(&peer).unwrap_or_default(),
                misses: misses.clone(),
                stage: ledger.layout.stage(),
                given_up: ledger.pledges.given_up.clone(),
                firmness: self.firmness.clone(),
                barred: if ledger.layout.is_sealed() { self.table.acks_barred(peer) } else { &[] }.to_vec(),
            };
            if let Some(words) = self.exchange.tell((peer, conn), ledger.boot(), said) {
                ready.send(conn, &Message::Words(Box::new(words)));
            }
        }
    }
}
