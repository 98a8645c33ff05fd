//! Finding out that two nodes have lost data together, and telling the others.
//!
//! A node that has lost data reads its co-owners before it votes, and each of them tells of its own loss first. The
//! closure then goes ahead of this node's `Pong`s in the same way. So no round passes in a space that ought to be
//! closed before both nodes of that round know that it is.

pub(crate) mod keeping;
pub(crate) mod retired;
pub(crate) mod returning;

use std::collections::BTreeMap;

use instep_model::{ChangeId, NodeIndex, SpaceId};
use instep_wire::Now;

use crate::{
    ledger::{Ledger, Losses, OwnLoss},
    links::{HEARTBEAT, Links},
    log::Log,
    protocol::Message,
    ready::Ready,
};

/// What peers have told of their losses.
#[derive(Default)]
pub(crate) struct LossWatch {
    /// Those since this node was last whole. It may yet learn that it has had one all along.
    losses: BTreeMap<NodeIndex, OwnLoss>,
    /// All nodes of a new cluster are born at once, so news of that is gathered until this time.
    tell_births_at: Option<Now>,
    /// This node's own [`Losses::creations`], as they were before it had read any peer.
    creations: Option<Vec<(SpaceId, ChangeId)>>,
}

impl LossWatch {
    /// Changes what is known of losses. If that closes or opens anything, it is durable before the peers hear of it.
    pub fn change(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        links: &Links,
        change: impl FnOnce(&mut Losses),
        now: Now,
    ) {
        let before = ledger.losses.clone();
        change(&mut ledger.losses);
        for (peer, loss) in &self.losses {
            ledger.losses.meet(&ledger.layout, ledger.index, (*peer, *loss));
        }
        if !ledger.losses.has_past_of(&before) {
            self.tell_births_at.get_or_insert(now + HEARTBEAT);
        }
        let closure = ledger.losses.closure();
        if closure != before.closure() {
            match closure.is_empty() {
                true => tracing::info!("the cluster is open to devices"),
                false => tracing::warn!(lost = ?closure.nodes(), "spaces are closed to devices until `cluster open`"),
            }
            ready.persist_ledger();
        } else if ledger.losses.own == before.own {
            return;
        }
        self.tell(log, ledger, ready, links);
    }

    fn review_creations(&mut self, log: &Log, ledger: &Ledger) {
        let known = self.creations.take();
        self.creations = ledger.losses.own.map(|_| known.unwrap_or_else(|| returning::creations(log, ledger)));
    }

    pub fn message(&mut self, log: &Log, ledger: &Ledger) -> Message {
        self.review_creations(log, ledger);
        let mut losses = ledger.losses.clone();
        losses.creations = self.creations.clone().unwrap_or_default();
        Message::Losses(Box::new(losses))
    }

    pub fn tell(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, links: &Links) {
        let frame = self.message(log, ledger).frame();
        for shipper in links.shippers.values() {
            ready.send_frame(shipper.conn, frame.clone());
        }
    }

    /// Notes what a peer says of its own loss. Follow it with a [change](LossWatch::change), which closes what the two share.
    pub fn note_theirs(&mut self, ledger: &Ledger, peer: NodeIndex, theirs: &Losses) {
        // A node that is being added starts empty. Kept until it is in the map, that would come to count as a loss.
        let is_old = ledger.layout.origin().node(peer).is_some();
        self.losses.extend(theirs.own.filter(|loss| loss.is_certain || is_old).map(|loss| (peer, loss)));
    }

    /// Whether it is time to tell of the births that have been gathered.
    pub fn take_due_births(&mut self, now: Now) -> bool {
        self.tell_births_at.take_if(|at| now >= *at).is_some()
    }

    /// Takes proof that this disk once had more.
    pub fn confirm_own(&mut self, log: &Log, ledger: &mut Ledger, ready: &mut Ready, links: &Links, now: Now) {
        let id = ledger.own_loss_id();
        self.change(log, ledger, ready, links, |losses| losses.lose(id, true), now);
    }

    /// A peer that an operator gives up while this node waits for its log is as good as wiped. The node may learn of its own
    /// loss only later, from a third one. One that is being added has had nothing to lose.
    pub fn note_given_up(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        links: &Links,
        peer: NodeIndex,
        now: Now,
    ) {
        let (own, is_old) = (ledger.losses.own, ledger.layout.origin().node(ledger.me()).is_some());
        if is_old || own.is_some_and(|own| own.is_certain) {
            let id = ledger.own_loss_id().beside(&peer.to_le_bytes());
            self.losses.insert(peer, OwnLoss { id, is_certain: true });
            self.change(log, ledger, ready, links, |_| (), now);
        }
    }

    /// Forgets the own loss once it is made up for, which is before the node says that it is ready.
    pub fn review_own(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        links: &Links,
        has_recovered: bool,
        now: Now,
    ) {
        self.review_creations(log, ledger);
        if has_recovered {
            self.losses.clear();
        }
        // An empty node that finds itself being added has lost nothing, unless a peer turns out to remember it.
        let is_new = |own: OwnLoss| !own.is_certain && ledger.layout.origin().node(ledger.index).is_none();
        if ledger.losses.own.is_some_and(|own| has_recovered && !ledger.is_removed() || is_new(own)) {
            self.change(log, ledger, ready, links, |losses| losses.own = None, now);
            // Otherwise a restart would bring the loss back, and a later one of a peer's would close spaces.
            ready.try_persist_ledger();
        }
    }
}
