//! Finding out where a payload is that does not come. What follows from the answers is [`instep_rules::Search`]'s to say.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_rules::{Finding, Holding};
use instep_wire::PayloadKey;

use super::{CROWD, Payloads, lacks::holders};
use crate::{layout::Lane, message::Message, peers::Peers, shared::Shared};

/// The pause between rounds while the node waits for the payload, and once it need not.
const PAUSE: Duration = Duration::from_secs(1);
const LONG_PAUSE: Duration = Duration::from_secs(5);

impl Payloads {
    /// Asks the other holders whether they have a payload, if it is time.
    pub(super) fn search(&mut self, shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
        let is_due = |it: &&mut super::Missing| !it.search.is_asking() && shared.now >= it.search_at;
        let Some(missing) = self.missing.get_mut(key).filter(is_due) else { return };
        let place = shared.place(key.space);
        let links = Vec::from_iter(place.holders().filter_map(|peer| Some((peer, peers.link_to(peer)?))));
        missing.search.begin_round(holders(&place, |node| links.iter().any(|(peer, _)| *peer == node)));
        links.iter().for_each(|(_, conn)| shared.ready.send(*conn, &Message::WhetherHeld(key.clone())));
        self.end_round(shared, peers, key);
    }

    /// The answer to an `asker`'s search, or `None` if the disk cannot tell.
    pub fn holding(&mut self, shared: &Shared, peers: &Peers, asker: NodeIndex, key: &PayloadKey) -> Option<Holding> {
        self.third_copies.keep(key);
        let (layout, place) = (&shared.ledger.layout, shared.peek_place(key.space));
        // A note from its own disk counts only once the node is whole.
        let holds_note = shared.has_note_of(asker, key.space) && peers.is_whole(shared.me(), &place);
        Some(match (self.files.holds(key)?, self.witness.testifies(key, layout)) {
            (true, _) => Holding::Has,
            (false, false) => Holding::Lacks,
            (false, true) if holds_note => Holding::LostForBoth,
            (false, true) => Holding::Lost,
        })
    }

    /// Has every loss proved again before a note is written. The pledger may have saved the payload with the third since.
    pub fn doubt_losses(&mut self, shared: &Shared) {
        let lost = |space| self.lacks.with(space, Finding::Lost, 0).map(move |start| (space, start));
        for (space, start) in Vec::from_iter(self.lacks.spaces().flat_map(lost)) {
            self.lacks.set(space, start, Finding::Owed);
        }
        for missing in self.missing.values_mut() {
            missing.search.doubt_loss();
            missing.search_at = shared.now;
        }
        self.untried.append(&mut self.excused);
    }

    /// Takes a `peer`'s word on whether it has a payload, which is `None` if it cannot tell, and whether it recalls its loss.
    pub fn hear_holder(
        &mut self,
        shared: &mut Shared,
        peers: &Peers,
        peer: NodeIndex,
        key: &PayloadKey,
        (holding, recalls_loss): (Option<Holding>, bool),
    ) {
        let is_proved = recalls_loss && self.recalls_loss(shared, peer, key);
        let Some(missing) = self.missing.get_mut(key).filter(|it| it.search.is_asking()) else { return };
        let holder = holders(&shared.place(key.space), |node| node == peer);
        match holding {
            Some(Holding::Lacks | Holding::Lost) if is_proved => missing.search.hear(holder, Holding::LostForBoth),
            Some(holding) => missing.search.hear(holder, holding),
            None => missing.search.pass_over(holder),
        }
        self.end_round(shared, peers, key);
    }

    /// Takes a `peer`'s word that it has got a payload.
    pub fn hear_of_arrival(&mut self, shared: &mut Shared, peer: NodeIndex, key: &PayloadKey) {
        if let Some(missing) = self.missing.get_mut(key) {
            missing.search.hear_of_arrival(holders(&shared.place(key.space), |node| node == peer));
        }
    }

    /// Takes back any "no" that the other holders have had about a payload that is here now.
    pub(super) fn tell_of_arrival(shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
        for shipper in shared.place(key.space).holders().filter_map(|peer| peers.shippers.get(&(peer, Lane::Kept))) {
            shared.ready.send(shipper.conn, &Message::Arrived(key.clone()));
        }
    }

    /// The stream from a peer has ended.
    pub fn lose_holder(&mut self, shared: &mut Shared, peer: NodeIndex) {
        for (key, missing) in &mut self.missing {
            missing.search.pass_over(holders(&shared.place(key.space), |node| node == peer));
        }
    }

    /// Draws the conclusion, if all have answered.
    fn end_round(&mut self, shared: &mut Shared, peers: &Peers, key: &PayloadKey) {
        let is_crowded = self.missing.len() > CROWD;
        let Some(missing) = self.missing.get_mut(key).filter(|it| !it.search.is_asking()) else { return };
        let (place, lacks_room) = (shared.place(key.space), self.fetcher.lacks_room_for(key));
        let others = holders(&place, |node| node != shared.me() && !peers.is_gone(shared, node));
        let (layout, me) = (&shared.ledger.layout, holders(&place, |node| node == shared.me()));
        let is_witness = self.witness.testifies(key, layout);
        let owners = [place.old, place.owners()].map(|owners| holders(&place, |node| owners.contains(&node)));
        missing.search.count_witnesses(me, is_witness, owners.into_iter());
        let finding = missing.search.conclude(others, lacks_room);
        if missing.search.wants_second_round(others) {
            return self.search(shared, peers, key);
        }
        if finding == Finding::Lost {
            self.newly_lost += u64::from(!is_witness);
            self.witness.note_lost(key, layout);
        } else if missing.search.is_held_by_any(others) {
            self.witness.forget(key);
            shared.forget_lost_payloads(key.space);
        }
        missing.starts.iter().for_each(|start| self.lacks.set(key.space, *start, finding));
        missing.search_at = shared.now + if finding.excuses(others) { LONG_PAUSE } else { PAUSE };
        let can_come = !lacks_room && missing.search.is_held_by_any(holders(&place, |it| peers.link_to(it).is_some()));
        missing.is_stuck = !can_come;
        if is_crowded && !can_come && missing.bringers.is_empty() {
            self.put_aside(key, finding != Finding::Owed);
        }
    }
}
