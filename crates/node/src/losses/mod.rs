//! Finding out that two nodes have lost data together, and telling the others.
//!
//! A node that has lost data reads its co-owners before it votes, and each of them tells of its own loss first. The
//! closure then goes ahead of this node's `Pong`s in the same way. So no round passes in a space that ought to be
//! closed before both nodes of that round know that it is.

pub(crate) mod returning;

use std::collections::BTreeMap;

use instep_model::{ChangeId, NodeIndex, SpaceId};
use instep_wire::Now;

use crate::{
    ledger::{Losses, OwnLoss},
    links::{HEARTBEAT, Links},
    protocol::Message,
    shared::Shared,
};

/// What peers have told of their losses.
#[derive(Default)]
pub(crate) struct LossWatch {
    /// Those since this node was last whole. It may yet learn that it has had one all along.
    losses: BTreeMap<NodeIndex, OwnLoss>,
    /// Whether each, by its last word, may have spaces to hand over.
    may_hand_over: BTreeMap<NodeIndex, bool>,
    /// All nodes of a new cluster are born at once, so news of that is gathered until this time.
    tell_births_at: Option<Now>,
    /// This node's own [`Losses::creations`], as they were before it had read any peer.
    creations: Option<Vec<(SpaceId, ChangeId)>>,
}

impl LossWatch {
    /// Changes what is known of losses. If that closes or opens anything, it is durable before the peers hear of it.
    pub fn change(&mut self, shared: &mut Shared, links: &Links, change: impl FnOnce(&mut Losses)) {
        let ledger = &mut shared.ledger;
        let before = ledger.losses.clone();
        change(&mut ledger.losses);
        for (peer, loss) in &self.losses {
            ledger.losses.meet(&ledger.layout, ledger.index, (*peer, *loss));
        }
        if !ledger.losses.has_births_of(&before) {
            self.tell_births_at.get_or_insert(shared.now + HEARTBEAT);
        }
        let closure = ledger.losses.closure();
        if closure != before.closure() {
            match closure.is_empty() {
                true => tracing::info!("the cluster is open to devices"),
                false => tracing::warn!(lost = ?closure.nodes(), "spaces are closed to devices until `cluster open`"),
            }
            shared.ready.persist_ledger();
        } else if !ledger.losses.has_calls_of(&before) {
            shared.ready.persist_ledger();
        } else if ledger.losses.own == before.own {
            return;
        }
        self.tell(shared, links);
    }

    fn review_creations(&mut self, shared: &Shared) {
        let known = self.creations.take();
        self.creations = shared.ledger.losses.own.map(|_| known.unwrap_or_else(|| returning::creations(shared)));
    }

    pub fn message(&mut self, shared: &Shared) -> Message {
        self.review_creations(shared);
        let mut losses = shared.ledger.losses.clone();
        losses.creations = self.creations.clone().unwrap_or_default();
        Message::Losses(Box::new(losses))
    }

    pub fn tell(&mut self, shared: &mut Shared, links: &Links) {
        let frame = self.message(shared).frame();
        for shipper in links.shippers.values() {
            shared.ready.send_frame(shipper.conn, frame.clone());
        }
    }

    pub fn hear(&mut self, shared: &mut Shared, links: &Links, peer: NodeIndex, theirs: &Losses, has_log: bool) {
        let me = shared.ledger.me();
        self.change(shared, links, |losses| losses.compare_pasts(me, has_log, (peer, theirs)));
        returning::close_spaces_of_a_late_backup(shared, theirs);
        // A node that is being added starts empty. Kept until it is in the map, that would come to count as a loss.
        let is_old = shared.ledger.layout.origin().node(peer).is_some();
        self.losses.extend(theirs.own.filter(|loss| loss.is_certain || is_old).map(|loss| (peer, loss)));
        self.may_hand_over.insert(peer, theirs.may_hand_over());
        self.change(shared, links, |losses| losses.merge(theirs));
    }

    /// Whether a node may have the only copy of a closed space that it no longer owns, which no change of map moves.
    pub fn may_hand_over(&self, shared: &Shared, node: NodeIndex) -> bool {
        let (losses, told) = (&shared.ledger.losses, self.may_hand_over.get(&node).copied());
        let word = if node == shared.ledger.me() { Some(losses.may_hand_over()) } else { told };
        !losses.closure().is_empty() && word.unwrap_or_else(|| losses.closure().nodes().contains(&node))
    }

    /// Takes proof that this disk once had more.
    pub fn confirm_own(&mut self, shared: &mut Shared, links: &Links) {
        let id = shared.ledger.own_loss_id();
        self.change(shared, links, |losses| losses.lose(id, true));
    }

    /// A peer that an operator gives up while this node waits for its log is as good as wiped. The node may learn of its own
    /// loss only later, from a third one. One that is being added has had nothing to lose.
    pub fn note_given_up(&mut self, shared: &mut Shared, links: &Links, peer: NodeIndex) {
        let (own, is_old) =
            (shared.ledger.losses.own, shared.ledger.layout.origin().node(shared.ledger.me()).is_some());
        if is_old || own.is_some_and(|own| own.is_certain) {
            let id = shared.ledger.own_loss_id().beside(&peer.to_le_bytes());
            self.losses.insert(peer, OwnLoss { id, is_certain: true });
            self.change(shared, links, |_| ());
        }
    }

    /// Forgets the own loss once it is made up for, which is before the node says that it is ready.
    fn review_own(&mut self, shared: &mut Shared, links: &Links, is_whole: bool) {
        let ledger = &shared.ledger;
        let has_recovered = is_whole && !ledger.lossy;
        if has_recovered {
            self.losses.clear();
        }
        // An empty node that finds itself being added has lost nothing, unless a peer turns out to remember it.
        let is_new = |own: OwnLoss| !own.is_certain && ledger.layout.origin().node(ledger.index).is_none();
        if ledger.losses.own.is_some_and(|own| has_recovered && !ledger.is_removed() || is_new(own)) {
            self.change(shared, links, |losses| losses.own = None);
            // Otherwise a restart would bring the loss back, and a later one of a peer's would close spaces.
            shared.ready.try_persist_ledger();
        }
    }

    /// Takes a turn's steps. The peers are told of the losses anyway if those `have_changed`.
    pub fn advance(&mut self, shared: &mut Shared, links: &Links, is_whole: bool, have_changed: bool) {
        if self.tell_births_at.take_if(|at| shared.now >= *at).is_some() || have_changed {
            self.tell(shared, links);
        }
        self.review_creations(shared);
        self.review_own(shared, links, is_whole);
    }
}
