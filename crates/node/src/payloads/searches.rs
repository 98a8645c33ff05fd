//! Finding out where a payload is that does not come. What follows from the answers is [`instep_rules::Search`]'s to say.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_rules::{Finding, Holding};
use instep_wire::{Now, PayloadKey};

use super::{
    CROWD, Payloads,
    lacks::holders,
    recollection::{forget_lost_payloads, has_note_of},
};
use crate::{ledger::Ledger, log::Log, map::Lane, protocol::Message, ready::Ready, replication::Replication};

/// The pause between rounds while the node waits for the payload, and once it need not.
const PAUSE: Duration = Duration::from_secs(1);
const LONG_PAUSE: Duration = Duration::from_secs(5);
/// How long a loss has to stand, once the co-owners have been read, before it is logged. They may have removed the payload
/// under a deletion that this node has yet to apply.
const WARN_AFTER: Duration = Duration::from_secs(10);

/// A peer's word on whether it has a payload.
pub(crate) struct Testimony<'a> {
    pub peer: NodeIndex,
    pub key: &'a PayloadKey,
    /// `None` if its disk cannot tell.
    pub holding: Option<Holding>,
    pub recalls_loss: bool,
}

impl Payloads {
    /// Asks the other holders whether they have a payload, if it is time.
    pub(super) fn search(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        key: &PayloadKey,
        now: Now,
    ) {
        let is_due = |it: &&mut super::Missing| !it.search.is_asking() && now >= it.search_at;
        let Some(missing) = self.missing.get_mut(key).filter(is_due) else { return };
        let place = ledger.place(key.space);
        let links = Vec::from_iter(place.holders().filter_map(|peer| Some((peer, replication.links().link_to(peer)?))));
        missing.search.begin_round(holders(&place, |node| links.iter().any(|(peer, _)| *peer == node)));
        for (_, conn) in &links {
            ready.send(*conn, &Message::WhetherHeld(key.clone()));
        }
        self.end_round(ledger, ready, replication, key, now);
    }

    /// The answer to an `asker`'s search, or `None` if the disk cannot tell.
    pub fn holding(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        replication: &Replication,
        asker: NodeIndex,
        key: &PayloadKey,
    ) -> Option<Holding> {
        self.third_copies.keep(key);
        let (layout, place) = (&ledger.layout, ledger.place(key.space));
        // A note from its own disk counts only once the node is whole.
        let holds_note = has_note_of(ledger, asker, key.space) && replication.groups().is_whole(ledger.me(), &place);
        Some(match (self.files.holds(key)?, self.witness.testifies(key, layout)) {
            (true, _) => Holding::Has,
            // No owner will save it again. The asker may be unable to index the deletion while it waits for this payload.
            (false, _) if log.store.is_tree_dead(key.space, &key.ty, key.tree) => Holding::LostForBoth,
            (false, false) => Holding::Lacks,
            (false, true) if holds_note => Holding::LostForBoth,
            (false, true) => Holding::Lost,
        })
    }

    /// Has every loss proved again before a note is written. The pledger may have saved the payload with the third since.
    pub fn doubt_losses(&mut self, now: Now) {
        let lost = |space| self.lacks.with(space, Finding::Lost, 0).map(move |start| (space, start));
        for (space, start) in Vec::from_iter(self.lacks.spaces().flat_map(lost)) {
            self.lacks.set(space, start, Finding::Owed);
        }
        self.deposits.doubt_findings(|finding| finding == Finding::Lost);
        for missing in self.missing.values_mut() {
            missing.search.doubt_loss();
            missing.search_at = now;
        }
        self.untried.append(&mut self.excused);
    }

    pub fn hear_holder(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        testimony: Testimony<'_>,
        now: Now,
    ) {
        let Testimony { peer, key, holding, recalls_loss } = testimony;
        let is_proved = recalls_loss && self.recalls_loss(log, ledger, peer, key);
        let Some(missing) = self.missing.get_mut(key).filter(|it| it.search.is_asking()) else { return };
        let holder = holders(&ledger.place(key.space), |node| node == peer);
        match holding {
            Some(Holding::Lacks | Holding::Lost) if is_proved => missing.search.hear(holder, Holding::LostForBoth),
            Some(holding) => missing.search.hear(holder, holding),
            None => missing.search.pass_over(holder),
        }
        self.end_round(ledger, ready, replication, key, now);
    }

    /// Takes a `peer`'s word that it has got a payload.
    pub fn hear_of_arrival(&mut self, ledger: &Ledger, peer: NodeIndex, key: &PayloadKey) {
        if let Some(missing) = self.missing.get_mut(key) {
            missing.search.hear_of_arrival(holders(&ledger.place(key.space), |node| node == peer));
        }
    }

    /// Takes back any "no" that the other holders have had about a payload that is here now.
    pub(super) fn tell_of_arrival(ledger: &Ledger, ready: &mut Ready, replication: &Replication, key: &PayloadKey) {
        for shipper in
            ledger.place(key.space).holders().filter_map(|peer| replication.links().shippers.get(&(peer, Lane::Kept)))
        {
            ready.send(shipper.conn, &Message::Arrived(key.clone()));
        }
    }

    /// The stream from a peer has ended.
    pub fn lose_holder(&mut self, ledger: &Ledger, peer: NodeIndex) {
        for (key, missing) in &mut self.missing {
            missing.search.pass_over(holders(&ledger.place(key.space), |node| node == peer));
        }
    }

    /// Whether the last search for a payload has found it lost.
    pub fn has_lost(&self, key: &PayloadKey) -> bool {
        let start = self.missing.get(key).and_then(|missing| missing.starts.first());
        start.is_some_and(|start| self.lacks.finding(key.space, *start) == Some(Finding::Lost))
    }

    /// Logs the new losses that have stood.
    pub(super) fn report_losses(&mut self, now: Now) {
        if self.newly_lost == 0 || now < self.warn_at {
            return;
        }
        let still_lost = self.lacks.spaces().map(|space| self.lost_count(space)).sum();
        let count = std::mem::take(&mut self.newly_lost).min(still_lost);
        if count > 0 {
            tracing::error!(count, "no node has these large payloads; asking the devices for them");
        }
    }

    /// Draws the conclusion, if all have answered.
    fn end_round(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        key: &PayloadKey,
        now: Now,
    ) {
        let is_crowded = self.missing.len() > CROWD;
        let Some(missing) = self.missing.get_mut(key).filter(|it| !it.search.is_asking()) else { return };
        let (place, lacks_room) = (ledger.place(key.space), self.fetcher.lacks_room_for(key));
        let others = holders(&place, |node| node != ledger.me() && !replication.is_gone(ledger, node, now));
        let (layout, me) = (&ledger.layout, holders(&place, |node| node == ledger.me()));
        let is_witness = self.witness.testifies(key, layout);
        let owners = [place.old, place.owners()].map(|owners| holders(&place, |node| owners.contains(&node)));
        missing.search.count_witnesses(me, is_witness, owners.into_iter());
        let finding = missing.search.conclude(others, lacks_room);
        if missing.search.wants_second_round(others) {
            return self.search(ledger, ready, replication, key, now);
        }
        if finding == Finding::Lost {
            if self.newly_lost == 0 || replication.groups().is_reading(ledger.me(), &place) {
                self.warn_at = now + WARN_AFTER;
            }
            self.newly_lost += u64::from(!is_witness);
            self.witness.note_lost(key, layout);
        } else if missing.search.is_held_by_any(others) {
            self.witness.forget(key);
            forget_lost_payloads(ledger, ready, key.space, &missing.starts);
        }
        for start in &missing.starts {
            self.lacks.set(key.space, *start, finding);
        }
        if let Some(lack) = self.deposits.lacks.get_mut(key) {
            lack.finding = finding;
        }
        missing.search_at = now + if finding.excuses(others) { LONG_PAUSE } else { PAUSE };
        let can_come = !lacks_room
            && missing.search.is_held_by_any(holders(&place, |it| replication.links().link_to(it).is_some()));
        missing.is_stuck = !can_come;
        if is_crowded && !can_come && missing.bringers.is_empty() {
            self.put_aside(key, finding != Finding::Owed);
        }
    }
}
