//! Whether the node may vote, and with whom: one `Group` for each set of three owners that it is part of.
//!
//! A group covers all spaces with those owners, so it also answers for spaces that the node has never heard of. This
//! module turns what the links show into the groups' events, and carries out their answers. It only reads the links.

mod arrivals;
mod evidence;
mod exchange;
mod group;
mod pledging;
mod review;
mod seal;
mod table;
mod waits;
mod witnesses;

use std::{collections::BTreeSet, time::Duration};

use evidence::Reads;
pub(crate) use evidence::{Backlog, PayloadsHeld, Salvaged};
use exchange::Exchange;
use group::{Event, Group, Vote};
use instep_model::{NodeIndex, SpaceId};
use instep_rules::Kept;
use instep_wire::Now;
use pledging::Stopping;
use table::Table;

use crate::{
    ledger::Ledger,
    links::{Follower, LinkChanges, Links},
    map::{Lane, LaneOf, Pair, Placement, Scope, Standing},
    protocol::{Stamp, Words},
};

pub(crate) struct Groups {
    table: Table,
    reads: Reads,
    exchange: Exchange,
    /// Derived from the three above.
    standing: Standing,
    /// The lanes read to the end since they were set up.
    read_lanes: BTreeSet<LaneOf>,
    /// The pairs that the node had yet to read when the stage began, or `None` if it has started since.
    unread_at_entry: Option<BTreeSet<Pair>>,
    /// Where no old disk can take its seal back.
    firmness: Scope,
    /// The pairs of the new map beside which it may pledge.
    joined: BTreeSet<Pair>,
    /// Whether it was whole in every space when the stage began.
    has_entered_whole: bool,
    stage_began: Now,
    /// Whether a peer has said, since this node started, that it has lost data.
    has_heard_of_loss: bool,
    /// Something has happened that may let a group take a step.
    has_news: bool,
    /// Until then, news is gathered for the next review.
    review_at: Now,
    stopping: Option<Stopping>,
    /// The nodes that a change of map has gone on without. A new co-owner cannot tell for how long they have been away.
    left_behind: BTreeSet<NodeIndex>,
    pledge_after: Duration,
}

impl Groups {
    /// Follow it with [`Groups::await_again`].
    pub fn new(pledge_after: Duration, now: Now) -> Self {
        Self {
            table: Table::default(),
            reads: Reads::default(),
            exchange: Exchange::default(),
            standing: Standing::default(),
            read_lanes: BTreeSet::new(),
            unread_at_entry: None,
            firmness: Scope::Nowhere,
            joined: BTreeSet::new(),
            has_entered_whole: false,
            stage_began: now,
            has_heard_of_loss: false,
            has_news: true,
            review_at: now,
            stopping: None,
            left_behind: BTreeSet::new(),
            pledge_after,
        }
    }

    /// Forgets all that the node has proved about its log, as a start does. Follow it with [`Groups::restart`].
    pub fn await_again(&mut self, ledger: &Ledger) {
        self.table = Table::starting(ledger.topology().pairs().map(|pair| (pair, ledger.pledges.kept(pair))));
        self.reads = Reads::default();
        self.unread_at_entry = None;
        self.has_entered_whole = false;
        self.exchange.start_over();
    }

    /// Goes on into a later stage, with the groups of the `lasting` pairs. Follow it with [`Groups::restart`].
    pub fn enter_stage(&mut self, ledger: &Ledger, lasting: &BTreeSet<Pair>) {
        self.table.groups.retain(|pair, _| lasting.contains(pair));
        let new = ledger.topology().pairs().filter(|pair| !lasting.contains(pair));
        self.table.groups.extend(new.map(|pair| (pair, Group::starting(pair, Kept::default()))));
        // All that the node has found so far is from before this stage, even if that is the seal.
        self.spare_new_groups(ledger);
        let unread = self.table.pacts().filter(|(_, pact)| !pact.vote().has_read());
        self.unread_at_entry = Some(unread.map(|(pair, _)| pair).collect());
        self.has_entered_whole = self.table.pacts().all(|(_, pact)| pact.vote() == Vote::Whole);
    }

    /// Forgets what the links have shown, since all begin anew but those of the `undisturbed` peers.
    pub fn restart(&mut self, ledger: &Ledger, links: &Links, undisturbed: &BTreeSet<NodeIndex>, now: Now) {
        self.exchange.enter_stage(ledger.layout.stage());
        self.has_news = true;
        self.review_at = now;
        self.stage_began = now;
        self.read_lanes.retain(|(peer, _)| undisturbed.contains(peer));
        self.joined.clear();
        self.standing.seal = Default::default();
        self.update_standing(ledger, links, now);
    }

    pub fn hear_of_links(&mut self, changes: LinkChanges) {
        self.has_news |= changes.is_any;
        for (peer, lane) in changes.lost {
            self.exchange.lose_link((peer, lane));
            if lane == Lane::Kept {
                self.table.tell_groups_with(peer, |_| Event::LinkLost { peer });
            }
        }
    }

    /// Takes a peer's words. Returns whether they have a pledge.
    pub fn hear_words(&mut self, ledger: &Ledger, peer: NodeIndex, words: Words) -> bool {
        let (said, answered) = self.exchange.hear(peer, words);
        let named = said.beside.keys().filter(|third| **third != peer).map(|third| Pair::new(peer, *third));
        for pair in named.filter(|pair| ledger.topology().has(*pair)) {
            self.table.group_mut(pair);
        }
        let heard =
            |third| Event::Heard { peer, word: said.word(third), answered: answered.map(|told| told.word(third)) };
        self.table.tell_groups_with(peer, heard);
        self.has_news = true;
        said.beside.values().any(|word| word.pledge.is_some())
    }

    /// Notes a space that is to come as a copy.
    pub fn put_off(&mut self, ledger: &Ledger, space: SpaceId) {
        self.table.put_off(ledger.me(), &ledger.place(space));
    }

    /// When the next review is due, if it has had to wait at `now`.
    pub fn next_wake(&self, now: Now) -> Option<Now> {
        (self.has_news && self.review_at > now).then_some(self.review_at)
    }

    /// What the node's log proves, whoever asks.
    pub fn standing(&self) -> &Standing {
        &self.standing
    }

    /// The same for a `Pong` to this peer, and the words that it comes after.
    pub fn standing_for(&self, peer: NodeIndex) -> (Standing, Stamp) {
        let (abstains, lacks) = (self.table.pongs_barred(peer).to_vec(), self.table.lacked_beside(peer).to_vec());
        (Standing { abstains, lacks, ..self.standing.clone() }, self.exchange.stamp(peer))
    }

    /// Names those words. It changes with each pledge and stage.
    pub fn last_words_to(&self, peer: NodeIndex) -> Stamp {
        self.exchange.stamp(peer)
    }

    /// Whether the lane has been read to its end, in this boot and with the spaces that it has now.
    pub fn has_read_lane(&self, lane: LaneOf) -> bool {
        self.read_lanes.contains(&lane)
    }

    /// Whether the node was whole in every space when the stage began.
    pub fn has_entered_whole(&self) -> bool {
        self.has_entered_whole
    }

    /// Whether the node has all that it has ever vouched for in the space.
    pub fn is_whole(&self, me: NodeIndex, place: &Placement) -> bool {
        self.table.is_whole(me, place)
    }

    pub fn is_all_whole(&self) -> bool {
        self.table.is_all_whole()
    }

    /// Whether it is whole, and has passed any change of map, so that it may vote and serve.
    pub fn is_clear(&self, ledger: &Ledger, place: &Placement) -> bool {
        ledger.confirmed && self.is_whole(ledger.me(), place) && self.standing.is_clear(ledger.me(), place)
    }

    /// Whether any space has come as a copy, and is not yet whole.
    pub fn has_late_spaces(&self) -> bool {
        self.table.has_late_spaces()
    }

    /// Whether the node has yet to read the space's co-owners.
    pub fn is_reading(&self, me: NodeIndex, place: &Placement) -> bool {
        self.table.is_reading(me, place)
    }

    /// The third owners of the spaces in which acknowledgements to and from this peer do not count.
    pub fn acks_barred(&self, peer: NodeIndex) -> &[NodeIndex] {
        self.table.acks_barred(peer)
    }

    /// Whether the node may count on `peer` in the space, and confirm anything to it.
    pub fn works_with(&self, peer: NodeIndex, place: &Placement) -> bool {
        !self.acks_barred(peer).iter().any(|third| place.is_owner(*third))
    }

    /// Whether the node confirms nothing beside some pair, since it is pledged and lacks a large payload.
    pub fn is_short_of_payloads(&self) -> bool {
        self.table.has_short_pacts()
    }

    pub fn has_heard_of_loss(&self) -> bool {
        self.has_heard_of_loss
    }

    /// Whether a peer has lost data, or is in reach and has yet to say that it has not.
    pub fn may_have_lost_data(&self, links: &Links) -> bool {
        let is_in_doubt = |follower: &Follower| follower.conn().is_some() && !follower.has_kept_its_data();
        self.has_heard_of_loss || links.followers.values().any(is_in_doubt)
    }
}
