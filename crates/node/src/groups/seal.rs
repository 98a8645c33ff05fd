//! What the node's groups and its reads of the peers' logs prove, above all around the seal of a map.

use std::collections::BTreeSet;

use instep_model::NodeIndex;
use instep_wire::Now;

use super::{Groups, group::Event};
use crate::{
    ledger::Ledger,
    links::{LINKS_UP, Links, Read},
    log::Log,
    map::{Firmness, Lane, LaneOf, Pair, Past, Placement, QUORUM},
    protocol::Pong,
};

/// A `Pong` names each space that its sender lacks. So a stream that leaves out more than these lets it vote on none.
const NAMED_SPACES: usize = 256;

impl Groups {
    pub fn note_read(&mut self, log: &Log, ledger: &mut Ledger, links: &Links, Read { lane, pong }: Read) {
        self.has_heard_of_loss |= pong.standing.seal.past == Past::Lost;
        if let Some(withheld) = links.followers.get(&lane).map(|it| &it.withheld).filter(|it| !it.is_empty()) {
            if lane.1 == Lane::Kept && withheld.len() <= NAMED_SPACES {
                self.has_news |= self.reads.note_read(lane.0, withheld);
            }
            return;
        }
        self.tell_pacts_of_read(log, ledger, lane, &pong);
        let theirs = pong.standing;
        let (layout, peer, seal) = (&ledger.layout, lane.0, &mut self.standing.seal);
        let is_old = |node: &NodeIndex| layout.origin().node(*node).is_some();
        let is_news = !theirs.awaited.iter().any(is_old) && !seal.reads.contains(&lane);
        if is_news && theirs.seal.is_firm() {
            seal.reads.push(lane);
            seal.doubted.extend((theirs.seal.past != Past::Whole && is_old(&peer)).then_some((peer, theirs.seal.past)));
        } else if is_news
            && let Firmness::ExceptBeside(_) = theirs.seal.firmness
            && theirs.seal.past == Past::Whole
            && !seal.partial_reads.contains(&(lane, theirs.seal.firmness.clone()))
        {
            seal.partial_reads.push((lane, theirs.seal.firmness));
        }
        if lane.1 == Lane::Copy {
            ledger.copied.insert(peer, pong.covers.into());
        }
        ledger.floors.remove(&lane);
        if self.read_lanes.insert(lane)
            && ledger.layout.voting_lanes().all(|lane| self.read_lanes.contains(&(peer, lane)))
        {
            self.reads.note_read(peer, &BTreeSet::new());
            self.has_news = true;
        }
    }

    fn tell_pacts_of_read(&mut self, log: &Log, ledger: &Ledger, lane: LaneOf, pong: &Pong) {
        let (peer, lanes) = (lane.0, ledger.layout.voting_lanes());
        if lane.1 != Lane::Copy
            && let Some((log_end, said)) = self.exchange.note_read(lane, (pong.after, log.end()), lanes)
        {
            let read = |third| Event::Read { peer, word: said.map(|said| said.word(third)), log_end };
            self.has_news |= self.table.tell_groups_with(peer, read);
        }
    }

    /// Works out again all that is derived from the pacts.
    pub fn update_standing(&mut self, ledger: &Ledger, links: &Links, now: Now) {
        self.standing.awaited = self.table.derive(&self.reads);
        self.standing.seal.is_refilling = self.has_late_spaces();
        self.standing.seal.past = if ledger.lossy { Past::Lost } else { self.past };
        let is_firm = |pair: Pair| {
            pair.sides().into_iter().any(|(side, peer, third)| {
                let has_sealed = self.exchange.at_stage(peer).is_some_and(|said| !said.barred.contains(&third));
                (has_sealed || self.is_gone(ledger, links, peer, now)) && self.table.pact(pair).is_seal_firmed_by(side)
            })
        };
        let others = Pair::all(ledger.layout.origin(), ledger.index).filter(|pair| !is_firm(*pair));
        // While the links come up, the last pairs are usually just a moment behind.
        let most = if now >= self.stage_began + LINKS_UP { Firmness::EXCEPTIONS } else { 0 };
        self.standing.seal.firmness = match ledger.layout.is_sealed().then(|| Vec::from_iter(others.take(most + 1))) {
            Some(pairs) if pairs.is_empty() => Firmness::Everywhere,
            Some(pairs) if pairs.len() <= most => Firmness::ExceptBeside(pairs),
            _ => Firmness::Nowhere,
        };
    }

    /// Whether two old owners are known to have sealed. Until then the others could still pass a barrier under the old
    /// map, which would miss a change saved under the new one.
    pub fn is_old_quorum_sealed(&self, me: NodeIndex, place: &Placement) -> bool {
        let has_sealed = |old: &&NodeIndex| match **old == me {
            true => self.standing.seal.firmness.covers(me, place),
            false => self.exchange.firmness(**old).covers(**old, place),
        };
        place.old.iter().filter(has_sealed).count() >= QUORUM
    }

    /// Whether a node is there, and has read all of the old map's nodes that it has to. One that is refilling would have to
    /// read them again after the seal.
    pub fn is_fit_to_seal(&self, ledger: &Ledger, links: &Links, node: NodeIndex, now: Now) -> bool {
        let theirs = links.followers.get(&(node, Lane::Kept)).filter(|follower| follower.is_lively(now));
        let standing = if node == ledger.me() {
            Some(&self.standing)
        } else {
            theirs.and_then(|it| Some(&it.pong.as_ref()?.standing))
        };
        let is_old = |peer: &NodeIndex| ledger.layout.origin().node(*peer).is_some();
        standing.is_some_and(|it| !it.seal.is_refilling && !it.awaited.iter().any(is_old))
    }

    /// Whether the peer has had time to see the other old owners sealed, and has not.
    pub fn is_cut_off_at_seal(&self, ledger: &Ledger, peer: NodeIndex, now: Now) -> bool {
        let has_had_time = ledger.layout.is_sealed() && now >= self.stage_began + LINKS_UP;
        has_had_time && *self.exchange.firmness(peer) != Firmness::Everywhere
    }

    /// Whether the node is an old one, or two of those have sealed for good. Before that a new node promises nothing, so it
    /// can start again on an empty folder without hearing from all.
    pub fn has_joined(&self, ledger: &Ledger) -> bool {
        let old = ledger.layout.origin();
        let sealed = old.nodes.iter().filter(|node| *self.exchange.firmness(node.index) != Firmness::Nowhere);
        old.node(ledger.me()).is_some() || sealed.count() >= QUORUM
    }
}
