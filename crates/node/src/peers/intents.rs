//! What the peers may have logged that no other owner has, so that none of it is refused while they are away.
//!
//! A node logs an offer only after a `Pong`, and its `Ping` names the batch as an *intent*. So some second owner has heard
//! of all that one owner has logged. It remembers that until it has read the other's log from after the decision.
//!
//! Intents are passed on, and written to the ledger, wherever a node comes to vote without having read a peer: with a
//! pledge, and after a change of map.

use std::collections::BTreeMap;

use foldhash::HashMap;
use instep_model::{ChangeId, NodeIndex, SpaceId};
use serde::{Deserialize, Serialize};

use super::{HEARTBEAT, LaneOf, Peers, Round};
use crate::{message::Message, shared::Shared};

/// The most intents that are remembered of one peer. Past that it may have logged anything, until it has been read.
const MOST: usize = 1 << 19;

/// Names a batch, by the start of its last change's id. Two batches with one name can only delay a refusal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Intent(pub [u8; 8]);

impl Intent {
    pub fn of(last: ChangeId) -> Self {
        Self(last.0.as_chunks().0[0])
    }
}

/// The intents of some nodes, in order. `None` stands for any batch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Intents(BTreeMap<NodeIndex, Option<Vec<Intent>>>);

impl Intents {
    fn add(&mut self, node: NodeIndex, mut intents: Option<Vec<Intent>>) {
        intents.iter_mut().for_each(|intents| intents.sort_unstable());
        self.0.extend(intents.as_ref().is_none_or(|it| !it.is_empty()).then_some((node, intents)));
    }

    fn has(&self, node: NodeIndex, intent: Intent) -> bool {
        self.0.get(&node).is_some_and(|of_node| of_node.as_ref().is_none_or(|it| it.binary_search(&intent).is_ok()))
    }

    /// Has any batch stand for the named ones, which takes no room.
    pub fn blur(&mut self) {
        self.0.values_mut().for_each(|intents| *intents = None);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// One peer's intents, each with the last round that had begun here when it came.
#[derive(Default)]
struct Heard {
    intents: HashMap<Intent, Round>,
    overflowed: Option<Round>,
}

impl Heard {
    fn add(&mut self, intents: Option<Vec<Intent>>, round: Round) {
        match intents.filter(|new| self.intents.len() + new.len() <= MOST) {
            Some(new) => self.intents.extend(new.into_iter().map(|intent| (intent, round))),
            None => self.overflowed = Some(round),
        }
    }

    fn has(&self, intent: Intent) -> bool {
        self.overflowed.is_some() || self.intents.contains_key(&intent)
    }
}

#[derive(Default)]
pub(crate) struct Register {
    heard: BTreeMap<NodeIndex, Heard>,
    /// The batches that this node is about to refuse. Each `Ping` asks about them.
    pub questions: BTreeMap<SpaceId, Vec<Intent>>,
}

/// Whether a batch that is not in the own log can still come to be saved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Prospect {
    /// An answer is still to come.
    Unknown,
    None,
    /// This owner may have logged it, or be about to.
    Some(NodeIndex),
}

/// The batches of the chosen spaces that have had their `Ping`, or are about to, and may yet be logged here.
pub(crate) trait Undecided {
    fn intents(&self, is_chosen: impl FnMut(SpaceId) -> bool) -> Vec<Intent>;
}

/// The batches of `peer`'s spaces that this node may yet log, from a device or from a log that it has set apart.
fn own_intents(shared: &mut Shared, peer: NodeIndex, own: &impl Undecided) -> Option<Vec<Intent>> {
    let mut all = own.intents(|space| shared.place(space).is_holder(peer));
    all.extend(shared.salvageable.intents(|space| shared.peek_place(space).is_holder(peer))?);
    Some(all)
}

impl Peers {
    /// Has the next `Ping` to each co-owner name these batches.
    pub fn announce<I: Iterator<Item = Intent>>(
        &mut self,
        shared: &mut Shared,
        space: SpaceId,
        intents: impl Fn() -> I,
    ) {
        let (me, place) = (shared.me(), shared.place(space));
        for lane in place.co_owners(me).filter_map(|peer| Some((peer, place.lane(me, peer)?))) {
            let link = self.followers.get_mut(&lane).and_then(|follower| follower.link.as_mut());
            link.filter(|link| link.boot.is_some()).into_iter().for_each(|link| link.intents.extend(intents()));
        }
    }

    /// The same for all that is undecided when a stream begins. Its `Pong`s also answer `Ping`s that the last link has lost.
    pub fn announce_again(&mut self, shared: &mut Shared, lane: LaneOf, own: &impl Undecided) {
        if let Some(link) = self.followers.get_mut(&lane).and_then(|follower| follower.link.as_mut()) {
            link.intents = own.intents(|space| shared.place(space).is_holder(lane.0));
        }
    }

    /// Follows the beginning of a stream. A peer that has started again may have lost what it had shipped to a third node alone,
    /// so its intents become those of all the others too.
    pub fn hand_down_intents(&mut self, shared: &Shared, (peer, lane): LaneOf) {
        let Some(follower) = self.followers.get(&(peer, lane)) else { return };
        let boot = follower.link.as_ref().and_then(|link| link.boot);
        if follower.marks.latest().map(|position| position.boot) != boot
            && let Some(intents) = self.intents_of_absentees(shared).0.remove(&peer)
        {
            let others = shared.ledger.peers().filter(|other| *other != peer);
            self.hear_intents(shared, Intents(others.map(|other| (other, intents.clone())).collect()));
        }
    }

    pub fn hear_intents(&mut self, shared: &Shared, intents: Intents) {
        for (node, intents) in intents.0.into_iter().filter(|(node, _)| *node != shared.me()) {
            self.register.heard.entry(node).or_default().add(intents, self.pinged);
        }
    }

    /// Takes the intents of a `Ping`.
    pub fn hear_own_intents(&mut self, peer: NodeIndex, intents: Vec<Intent>) {
        if !intents.is_empty() {
            self.register.heard.entry(peer).or_default().add(Some(intents), self.pinged);
        }
    }

    /// Sends what has to come before the answer to a `Ping`, and returns the last one for which the `own` intents were sent.
    pub(super) fn tell_intents(
        &mut self,
        shared: &mut Shared,
        lane: LaneOf,
        ping: Round,
        own: &impl Undecided,
    ) -> Round {
        let stamp = self.exchange.stamp(lane.0);
        // A note is written on a `Pong` that comes after the word of its pledge.
        let has_new_words = self.shippers.get_mut(&lane).is_some_and(|it| it.words.replace(stamp) != Some(stamp));
        let mut intents = if has_new_words { self.intents_of_absentees(shared) } else { Intents::default() };
        let Some(shipper) = self.shippers.get_mut(&lane) else { return 0 };
        if shipper.renewal.is_none_or(|(_, at)| shared.now >= at + HEARTBEAT / 2) {
            shipper.renewal = Some((ping, shared.now));
            intents.add(shared.me(), own_intents(shared, lane.0, own));
        }
        if !intents.is_empty() {
            shared.ready.send(shipper.conn, &Message::Intents(intents));
        }
        shipper.renewal.map_or(0, |(ping, _)| ping)
    }

    /// Takes a `Pong` behind which all of its lane is durable. What the peer has not `renewed` by then is decided.
    pub(super) fn release_intents(&mut self, shared: &Shared, lane: LaneOf, renewed: Round) {
        let before = self.renewed(shared, lane.0);
        let link = self.followers.get_mut(&lane).and_then(|follower| follower.link.as_mut());
        link.into_iter().for_each(|link| link.renewed = renewed);
        let now = self.renewed(shared, lane.0);
        if let Some(heard) = self.register.heard.get_mut(&lane.0).filter(|_| now > before) {
            heard.intents.retain(|_, round| *round >= now);
            heard.intents.shrink_to(4 * heard.intents.len());
            heard.overflowed.take_if(|round| *round < now);
        }
    }

    /// The last round whose renewal has been read on all of the peer's lanes, or 0 if they have not all been read.
    fn renewed(&self, shared: &Shared, peer: NodeIndex) -> Round {
        let on = |lane| Some(self.followers.get(&(peer, lane))?.link.as_ref()?.renewed);
        shared.ledger.layout.voting_lanes().map(|lane| on(lane).unwrap_or(0)).min().unwrap_or(0)
    }

    /// Forgets the intents of nodes that have left the map, and those of absent ones that have come here another way.
    pub fn thin_intents(&mut self, shared: &Shared) {
        let mut all = std::mem::take(&mut self.register.heard);
        all.retain(|node, heard| {
            if self.renewed(shared, *node) == 0 {
                heard.intents.retain(|intent, _| !shared.log.has_lately(intent.0));
            }
            let is_empty = heard.intents.is_empty() && heard.overflowed.is_none();
            !is_empty && shared.ledger.peers().any(|peer| peer == *node)
        });
        self.register.heard = all;
    }

    /// The intents of the peers that are not being read.
    pub(super) fn intents_of_absentees(&mut self, shared: &Shared) -> Intents {
        self.thin_intents(shared);
        let mut all = Intents::default();
        for (node, heard) in self.register.heard.iter().filter(|(node, _)| self.renewed(shared, **node) == 0) {
            all.add(*node, heard.overflowed.is_none().then(|| heard.intents.keys().copied().collect()));
        }
        all
    }

    /// What a `Ping` to `peer` asks about.
    pub(super) fn questions_for(&self, shared: &mut Shared, peer: NodeIndex) -> Vec<Intent> {
        let shared_spaces = self.register.questions.iter().filter(|(space, _)| shared.place(**space).is_owner(peer));
        shared_spaces.flat_map(|(_, intents)| intents).copied().collect()
    }

    /// Who, as far as this node knows, intends any of the batches that `peer` has `asked` about.
    pub(super) fn answer_questions(
        &self,
        shared: &mut Shared,
        peer: NodeIndex,
        mut asked: Vec<Intent>,
        own: &impl Undecided,
    ) -> Intents {
        let mut answer = Intents::default();
        if !asked.is_empty() {
            for (node, heard) in self.register.heard.iter().filter(|(node, _)| **node != peer) {
                let named = || asked.iter().copied().filter(|intent| heard.has(*intent)).collect();
                answer.add(*node, heard.overflowed.is_none().then(named));
            }
            asked.sort_unstable();
            let mut own = own_intents(shared, peer, own);
            own.iter_mut().for_each(|own| own.retain(|intent| asked.binary_search(intent).is_ok()));
            answer.add(shared.me(), own);
        }
        answer
    }

    /// What the answers show of a batch that has been among the questions since `round`.
    ///
    /// The reason for its refusal was saved before that, so an owner that names it later learns the reason in its round.
    /// One that named it earlier did so to an owner that answered, and any two owners include one of these two.
    pub fn prospect(&self, shared: &Shared, space: SpaceId, intent: Intent, round: Round) -> Prospect {
        let (me, place) = (shared.me(), shared.peek_place(space));
        let answers = || {
            let pongs = self.voters(me, &place).filter_map(|follower| Some((follower.peer, follower.pong.as_ref()?)));
            pongs.filter(|(peer, pong)| pong.number >= round && pong.counts(*peer, &place))
        };
        let answer_of = |node| answers().find(|(peer, _)| *peer == node);
        let may_log = |node| match answer_of(node) {
            Some((_, pong)) => pong.intended.has(node, intent),
            None => {
                answers().any(|(_, pong)| pong.intended.has(node, intent))
                    || self.register.heard.get(&node).is_some_and(|heard| heard.has(intent))
            }
        };
        if answers().next().is_none() || !self.is_clear(shared, &place) {
            return Prospect::Unknown;
        }
        if shared.salvageable.has(space, intent) {
            return Prospect::Some(me);
        }
        // An owner that was away while it lost the space keeps its records, and ships them if it has the space back by its return.
        let is_unread = |node: &NodeIndex| !place.is_holder(*node) && self.renewed(shared, *node) == 0;
        let former = shared.ledger.layout.may_have_former_owners().then(|| shared.ledger.peers().filter(is_unread));
        // Of two, the one that has not answered is the one to wait for.
        let intending =
            place.holders().chain(former.into_iter().flatten()).filter(|node| *node != me && may_log(*node));
        let Some(node) = intending.min_by_key(|node| answer_of(*node).is_some()) else { return Prospect::None };
        if self.voters(me, &place).any(|it| it.can_answer(shared.now, &place) && answer_of(it.peer).is_none()) {
            Prospect::Unknown
        } else {
            Prospect::Some(node)
        }
    }
}
