//! What the node's groups and its reads of the peers' logs prove, above all around the seal of a map.

use std::collections::BTreeSet;

use instep_model::NodeIndex;
use instep_wire::Now;

use super::{Groups, group::Event};
use crate::{
    ledger::Ledger,
    links::{LINKS_UP, Links, Read},
    log::Log,
    map::{Finality, Lane, LaneOf, Owners, Pair, QUORUM, Scope},
    protocol::Pong,
};

/// A `Pong` names each space that its sender lacks. So a stream that leaves out more than these lets it vote on none.
const NAMED_SPACES: usize = 256;

impl Groups {
    pub fn note_read(&mut self, log: &Log, ledger: &mut Ledger, links: &Links, Read { lane, pong }: Read) {
        self.has_heard_of_loss |= pong.standing.is_lossy;
        if let Some(withheld) = links.followers.get(&lane).map(|it| &it.withheld).filter(|it| !it.is_empty()) {
            if lane.1 == Lane::Kept && withheld.len() <= NAMED_SPACES {
                self.has_news |= self.reads.note_read(lane.0, withheld);
            }
            return;
        }
        self.tell_pacts_of_read(log, ledger, lane, &pong);
        let (peer, theirs) = (lane.0, pong.standing.seal.own);
        // Any other peer may be at another stage.
        if theirs != Finality::default() && ledger.topology().parties.contains(&peer) {
            self.standing.seal.reads.entry(lane).or_default().extend(theirs);
        }
        if lane.1 == Lane::Copy {
            ledger.copied.insert(peer, pong.covers.into());
        }
        ledger.floors.remove(&lane);
        if self.read_lanes.insert(lane)
            && ledger.topology().voting_lanes(peer).all(|lane| self.read_lanes.contains(&(peer, lane)))
        {
            self.reads.note_read(peer, &BTreeSet::new());
            self.has_news = true;
        }
    }

    fn tell_pacts_of_read(&mut self, log: &Log, ledger: &Ledger, lane: LaneOf, pong: &Pong) {
        let (peer, lanes) = (lane.0, ledger.topology().voting_lanes(lane.0));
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
        self.standing.is_lossy = ledger.lossy;
        if ledger.is_handing_over() {
            self.update_seal(ledger, links, now);
            self.note_joined(ledger);
        }
    }

    fn update_seal(&mut self, ledger: &Ledger, links: &Links, now: Now) {
        for peer in &ledger.pledges.given_up {
            if self.is_gone(ledger, links, *peer, now) && !self.standing.seal.gone.contains(peer) {
                self.standing.seal.gone.push(*peer);
            }
        }
        let is_firm = |pair: Pair| {
            pair.sides().into_iter().any(|(side, peer, third)| {
                let has_sealed = self.exchange.at_stage(peer).is_some_and(|said| !said.barred.contains(&third));
                (has_sealed || self.is_gone(ledger, links, peer, now)) && self.table.pact(pair).is_seal_firmed_by(side)
            })
        };
        let is_read = |pair| is_firm(pair) && self.table.pact(pair).vote().has_read();
        let was_read = |pair| !ledger.lossy && self.unread_at_entry.as_ref().is_some_and(|it| !it.contains(&pair));
        // While many links come up, the last pairs are usually just a moment behind.
        let pairs = &ledger.topology().sealing;
        let is_early = pairs.len() > Scope::EXCEPTIONS && now < self.stage_began + LINKS_UP;
        let most = if is_early { 0 } else { Scope::EXCEPTIONS };
        let scope = |holds: &dyn Fn(Pair) -> bool| Scope::except(pairs.iter().copied().filter(|it| !holds(*it)), most);
        let own = Finality { firm: scope(&is_read), whole: scope(&|pair| is_read(pair) && was_read(pair)) };
        self.firmness = scope(&is_firm);
        self.standing.seal.own = own;
    }

    /// Whether two of these `old` owners are known to have sealed for good. Until then the others could still pass a barrier
    /// under the old map, which would miss a change saved under the new one.
    pub fn is_old_quorum_sealed(&self, me: NodeIndex, old: Owners) -> bool {
        let firmness = |owner: NodeIndex| if owner == me { &self.firmness } else { self.exchange.firmness(owner) };
        old.into_iter().filter(|owner| firmness(*owner).covers(*owner, old)).count() >= QUORUM
    }

    /// Whether the node has read its old and new co-owners in all its moves. One that is refilling would have to read them again
    /// after the seal.
    pub fn is_fit_to_seal(&self, ledger: &Ledger) -> bool {
        let mut moving = self.table.pacts().filter(|(pair, _)| ledger.topology().moving.contains(pair));
        !self.has_late_spaces() && moving.all(|(_, pact)| pact.vote().has_read())
    }
}
