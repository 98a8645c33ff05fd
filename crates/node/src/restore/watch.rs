//! Finding out that two nodes have lost data together, and telling the others.
//!
//! A node that has lost data reads its co-owners before it votes, and each of them tells of its own loss first. The
//! closure then goes ahead of this node's `Pong`s in the same way. So no round passes in a space that ought to be
//! closed before both nodes of that round know that it is.

use std::collections::BTreeMap;

use instep_model::{ChangeId, ClusterMap, DeviceId, NodeIndex, SpaceId};
use instep_wire::Now;

use super::{LossId, Losses, OwnLoss};
use crate::{
    Saver,
    layout::Lane,
    message::Message,
    peers::{HEARTBEAT, Peers},
    shared::Shared,
};

/// What peers have told of their losses.
#[derive(Default)]
pub(crate) struct Heard {
    /// Those since this node was last whole. It may yet learn that it has had one all along.
    losses: BTreeMap<NodeIndex, OwnLoss>,
    /// Whether each, by its last word, may have spaces to hand over.
    may_hand_over: BTreeMap<NodeIndex, bool>,
    /// All nodes of a new cluster are born at once, so news of that is gathered until this time.
    tell_births_at: Option<Now>,
    /// This node's own [`Losses::creations`], as they were before it had read any peer.
    creations: Option<Vec<(SpaceId, ChangeId)>>,
}

impl Shared {
    pub fn is_closed(&self, space: SpaceId) -> bool {
        let layout = &self.ledger.layout;
        self.ledger.losses.closure().closes_given(&space, |map: &ClusterMap| match &map.signature {
            it if *it == layout.origin().signature => self.peek_place(space).old,
            it if *it == layout.target().signature => self.peek_place(space).new,
            _ => map.owners(&space),
        })
    }

    /// The name that this node's loss has, or would have.
    fn own_loss_id(&self) -> LossId {
        self.ledger.losses.own.map_or(LossId(self.boot().0), |own| own.id)
    }

    /// Whether the space is closed, which lets in nobody but the admin.
    pub fn is_closed_to(&self, device: DeviceId, space: SpaceId) -> bool {
        device != self.ledger.layout.map.admin && self.is_closed(space)
    }
}

impl Peers {
    /// Changes what is known of losses. If that closes or opens anything, it is durable before the peers hear of it.
    pub fn change_losses(&mut self, shared: &mut Shared, change: impl FnOnce(&mut Losses)) {
        let ledger = &mut shared.ledger;
        let before = ledger.losses.clone();
        change(&mut ledger.losses);
        for (peer, loss) in &self.heard_losses.losses {
            ledger.losses.meet(&ledger.layout, ledger.index, (*peer, *loss));
        }
        if !ledger.losses.has_births_of(&before) {
            self.heard_losses.tell_births_at.get_or_insert(shared.now + HEARTBEAT);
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
        self.tell_losses(shared);
    }

    fn review_creations(&mut self, shared: &Shared) {
        let known = self.heard_losses.creations.take();
        self.heard_losses.creations = shared.ledger.losses.own.map(|_| known.unwrap_or_else(|| shared.creations()));
    }

    pub fn losses_to_tell(&mut self, shared: &Shared) -> Message {
        self.review_creations(shared);
        let mut losses = shared.ledger.losses.clone();
        losses.creations = self.heard_losses.creations.clone().unwrap_or_default();
        Message::Losses(Box::new(losses))
    }

    pub fn tell_losses(&mut self, shared: &mut Shared) {
        let frame = self.losses_to_tell(shared).frame();
        self.shippers.values().for_each(|shipper| shared.ready.send_frame(shipper.conn, frame.clone()));
    }

    pub fn hear_losses(&mut self, shared: &mut Shared, peer: NodeIndex, theirs: &Losses) {
        let (me, has_log) = (shared.me(), shared.has_any_log());
        self.change_losses(shared, |losses| losses.compare_pasts(me, has_log, (peer, theirs)));
        shared.close_spaces_of_a_late_backup(theirs);
        // A node that is being added starts empty. Kept until it is in the map, that would come to count as a loss.
        let is_old = shared.ledger.layout.origin().node(peer).is_some();
        self.heard_losses.losses.extend(theirs.own.filter(|loss| loss.is_certain || is_old).map(|loss| (peer, loss)));
        self.heard_losses.may_hand_over.insert(peer, theirs.may_hand_over());
        self.change_losses(shared, |losses| losses.merge(theirs));
    }

    /// Whether a node may have the only copy of a closed space that it no longer owns, which no change of map moves.
    pub fn may_hand_over(&self, shared: &Shared, node: NodeIndex) -> bool {
        let (losses, told) = (&shared.ledger.losses, self.heard_losses.may_hand_over.get(&node).copied());
        let word = if node == shared.me() { Some(losses.may_hand_over()) } else { told };
        !losses.closure().is_empty() && word.unwrap_or_else(|| losses.closure().nodes().contains(&node))
    }

    /// Takes proof that this disk once had more.
    pub fn confirm_loss(&mut self, shared: &mut Shared) {
        let id = shared.own_loss_id();
        self.change_losses(shared, |losses| losses.lose(id, true));
    }

    /// A peer that an operator gives up while this node waits for its log is as good as wiped. The node may learn of its own
    /// loss only later, from a third one. One that is being added has had nothing to lose.
    pub fn note_given_up(&mut self, shared: &mut Shared, peer: NodeIndex) {
        let (own, is_old) = (shared.ledger.losses.own, shared.ledger.layout.origin().node(shared.me()).is_some());
        if self.standing.awaited.contains(&peer) && (is_old || own.is_some_and(|own| own.is_certain)) {
            let id = shared.own_loss_id().beside(&peer.to_le_bytes());
            self.heard_losses.losses.insert(peer, OwnLoss { id, is_certain: true });
            self.change_losses(shared, |_| ());
        }
    }

    /// Forgets the own loss once it is made up for, which is before the node says that it is ready.
    fn review_loss(&mut self, shared: &mut Shared) {
        let ledger = &shared.ledger;
        let has_recovered = self.is_all_whole() && !ledger.lossy;
        if has_recovered {
            self.heard_losses.losses.clear();
        }
        // An empty node that finds itself being added has lost nothing, unless a peer turns out to remember it.
        let is_new = |own: OwnLoss| !own.is_certain && ledger.layout.origin().node(ledger.index).is_none();
        if ledger.losses.own.is_some_and(|own| has_recovered && !ledger.is_removed() || is_new(own)) {
            self.change_losses(shared, |losses| losses.own = None);
            // Otherwise a restart would bring the loss back, and a later one of a peer's would close spaces.
            shared.ready.try_persist_ledger();
        }
    }
}

impl Saver {
    /// Takes a turn's steps.
    pub(crate) fn watch_losses(&mut self) {
        let Self { shared, peers, handover, former, payloads, salvage, .. } = self;
        let link = |owner| peers.shippers.get(&(owner, Lane::Kept)).map(|it| it.conn).or_else(|| former.link_to(owner));
        handover.advance(shared, link, &payloads.files, salvage.logs());
        let is_handing_over = handover.spaces_left(shared) > 0;
        let has_news = std::mem::replace(&mut shared.ledger.losses.is_handing_over, is_handing_over) != is_handing_over;
        if peers.heard_losses.tell_births_at.take_if(|at| shared.now >= *at).is_some() || has_news {
            peers.tell_losses(shared);
        }
        peers.review_creations(shared);
        peers.review_loss(shared);
        for conn in former.advance(shared, peers, &payloads.files) {
            self.shared.ready.close(conn);
            self.closed(conn, self.shared.now);
        }
        self.enforce_closure();
    }

    /// Makes it durable that spaces have been closed since the last call, and ends their sessions and offers.
    pub(crate) fn enforce_closure(&mut self) {
        let closure = self.shared.ledger.losses.closure();
        if *closure == self.enforced {
            return;
        }
        self.enforced.clone_from(closure);
        self.shared.ready.persist_ledger();
        self.peers.tell_losses(&mut self.shared);
        self.intake.withdraw(&mut self.shared, Shared::is_closed);
        self.barriers.forget(|space| self.shared.is_closed(*space));
        let closed = self.shared.log.spaces().into_iter().filter(|space| self.shared.is_closed(*space));
        self.end_sessions(Vec::from_iter(closed));
    }
}
