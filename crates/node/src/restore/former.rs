//! The links over which a restored node that the newest map leaves out hands over its spaces.
//!
//! Its backup may have their only copy, but nobody dials it, and its key may have leaked. So it calls the cluster's nodes,
//! and shows a signed map that had it. They tell it what is closed, and take nothing from it until an operator trusts it.
//! That it has called, is trusted and has finished are stored facts among the [`Losses`], so only the links are kept here.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{ClusterMap, DeviceId, NodeIndex, NodeInfo};
use instep_payload::Files;
use instep_wire::{ConnId, Now, PayloadMessage};
use serde::{Deserialize, Serialize};

use super::{Closure, LossId, Losses, closure::Offer};
use crate::{
    FormerNode, Saver,
    message::{Message, View},
    peers::{Dial, Parts, Peers},
    salvage::Salvaged,
    shared::Shared,
};

/// How often a former node asks each of the cluster's.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A link that is silent for this long is closed. An answer may wait behind parcels.
const SILENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// From the former node: a map that had it, its offer, what it knows to be closed, and whether it has handed
    /// over all that this asks for.
    Ask {
        map: ClusterMap,
        offer: Offer,
        closure: Closure,
        is_done: bool,
    },
    Answer {
        view: Box<View>,
        losses: Losses,
    },
}

/// The former node's end of a link.
struct Call {
    node: (NodeIndex, DeviceId),
    heard: Now,
    is_trusted: bool,
    parts: Parts,
}

/// The other end.
struct Caller {
    index: NodeIndex,
    conn: ConnId,
    heard: Now,
    offer: Offer,
}

#[derive(Default)]
pub(crate) struct Former {
    calls: BTreeMap<ConnId, Call>,
    ask_at: Now,
    callers: BTreeMap<DeviceId, Caller>,
}

/// The map whose nodes this one has to call. If all its old peers have left too, only the cluster file knows of it.
fn map_to_call(shared: &Shared) -> Option<&ClusterMap> {
    let (ledger, file) = (&shared.ledger, &shared.config.map);
    let is_left_out = file.version > ledger.layout.target().version && file.node_with_id(&ledger.id).is_none();
    let map = if is_left_out { Some(file) } else { ledger.is_removed().then(|| ledger.layout.target()) };
    map.filter(|_| ledger.losses.may_hold_last_copies() && shared.has_any_log() && ledger.last_own_map().is_some())
}

impl Shared {
    pub(super) fn has_any_log(&self) -> bool {
        self.log.end() > 0 || self.salvaged != Salvaged::All
    }

    /// The loss under which a node that has left the map offers its backup, until the cluster has been opened with that.
    pub fn offered_loss(&self) -> Option<LossId> {
        let losses = &self.ledger.losses;
        let is_due = |loss: &LossId| !losses.is_opened(*loss) || !losses.closure().is_empty();
        losses.own.filter(|_| self.ledger.is_removed() && self.has_any_log()).map(|own| own.id).filter(is_due)
    }
}

impl Former {
    /// The link on which an owner takes this node's parcels.
    pub fn link_to(&self, owner: NodeIndex) -> Option<ConnId> {
        self.calls.iter().find(|(_, call)| call.node.0 == owner && call.is_trusted).map(|(conn, _)| *conn)
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.calls.contains_key(&conn) || self.caller_on(conn).is_some()
    }

    fn caller_on(&self, conn: ConnId) -> Option<(&DeviceId, &Caller)> {
        self.callers.iter().find(|(_, caller)| caller.conn == conn)
    }

    /// Those whose backups may have what this node's cluster lacks.
    pub fn waiting(&self, shared: &Shared) -> Vec<FormerNode> {
        let losses = &shared.ledger.losses;
        let calling =
            self.callers.iter().filter(|(_, it)| losses.wants_backup(it.offer)).map(|(id, it)| (*id, it.index));
        let describe = |(id, index)| FormerNode {
            index,
            id,
            is_trusted: losses.closure().trusts(&id),
            is_calling: self.callers.contains_key(&id),
        };
        let all = BTreeMap::from_iter(losses.callers().chain(calling));
        all.into_iter().filter(|(id, _)| !losses.has_taken_in(id)).map(describe).collect()
    }

    pub fn trust(&self, shared: &mut Shared, peers: &mut Peers, id: DeviceId) {
        if let Some(&Caller { index, offer, .. }) = self.callers.get(&id) {
            peers.change_losses(shared, |losses| losses.trust((id, index), offer));
        }
    }

    pub fn dialled(&mut self, shared: &mut Shared, conn: ConnId, node: (NodeIndex, DeviceId)) {
        if self.calls.values().any(|call| call.node == node) {
            return shared.ready.close(conn);
        }
        self.calls.insert(conn, Call { node, heard: shared.now, is_trusted: false, parts: Parts::default() });
    }

    /// Returns whether it was one of these links.
    pub fn closed(&mut self, conn: ConnId) -> bool {
        let was_caller = self.callers.extract_if(.., |_, caller| caller.conn == conn).next().is_some();
        self.calls.remove(&conn).is_some() || was_caller
    }

    /// Asks and dials. Returns the links that are to be closed.
    pub fn advance(&mut self, shared: &mut Shared, peers: &mut Peers, files: &Files) -> Vec<ConnId> {
        self.calls.iter_mut().for_each(|(conn, call)| call.parts.serve(shared, *conn, files));
        let (now, losses) = (shared.now, &shared.ledger.losses);
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ASK_EVERY;
        let nodes = map_to_call(shared).map(|map| map.nodes.clone()).unwrap_or_default();
        if let Some(map) = shared.ledger.last_own_map().filter(|_| !nodes.is_empty()).cloned() {
            let offer = Offer { loss: shared.offered_loss(), is_late: losses.missed.is_some() };
            let (closure, is_done) = (losses.closure().clone(), !losses.is_handing_over);
            let frame = Message::Former(Box::new(Note::Ask { map, offer, closure, is_done })).frame();
            self.calls.keys().for_each(|conn| shared.ready.send_frame(*conn, frame.clone()));
        }
        // A peer of the layout tells this node of any later map by itself, and would not take it for a former one.
        let is_wanted =
            |node: &NodeInfo| shared.ledger.is_removed() || shared.ledger.layout.index_of(&node.id).is_none();
        let nodes = Vec::from_iter(nodes.into_iter().filter(is_wanted));
        let is_over = |call: &Call| now >= call.heard + SILENCE || nodes.iter().all(|node| node.id != call.node.1);
        let over = self.calls.iter().filter(|(_, call)| is_over(call)).map(|(conn, _)| *conn);
        let silent = self.callers.values().filter(|caller| now >= caller.heard + SILENCE);
        let ended = over.chain(silent.map(|caller| caller.conn)).collect();
        for node in nodes.into_iter().filter(|node| self.calls.values().all(|call| call.node.1 != node.id)) {
            peers.dial_node(shared, Dial::Former(node.index), node);
        }
        ended
    }
}

impl Saver {
    /// Answers a former node. Returns false if the key is none.
    pub(crate) fn answer_former_node(&mut self, conn: ConnId, id: DeviceId, note: Note) -> bool {
        let (shared, callers) = (&mut self.shared, &mut self.former.callers);
        let Note::Ask { map, offer, closure, is_done } = note else { return false };
        let (layout, known) = (&shared.ledger.layout, callers.get(&id));
        let is_former = layout.index_of(&id).is_none() && (known.is_some() || map.is_signed_by(&layout.map.admin));
        let Some(node) = map.node_with_id(&id).filter(|_| is_former) else { return false };
        let index = known.map_or(node.index, |it| it.index);
        let earlier = callers.insert(id, Caller { index, conn, heard: shared.now, offer });
        self.peers.change_losses(shared, |losses| losses.note_call((id, index), offer, (&closure, is_done)));
        let answer = Note::Answer { view: shared.view().into(), losses: shared.ledger.losses.clone() };
        shared.ready.send(conn, &Message::Former(Box::new(answer)));
        if let Some(earlier) = earlier.map(|it| it.conn).filter(|it| *it != conn) {
            shared.ready.close(earlier);
            self.forget_source(earlier, Vec::new());
        }
        true
    }

    /// Takes a message at either end of such a link. Returns false if it has no place there.
    pub(crate) fn hear_on_former_link(&mut self, conn: ConnId, message: Message) -> bool {
        let now = self.shared.now;
        if let Some((&id, _)) = self.former.caller_on(conn) {
            let is_trusted = self.shared.ledger.losses.closure().trusts(&id);
            match message {
                Message::Former(note) => return self.answer_former_node(conn, id, *note),
                Message::HandOver(parcel) if is_trusted => return self.take_parcel(conn, *parcel),
                Message::Payload(answer) if is_trusted => self.payloads.fetcher.received(conn, answer, now),
                _ => return false,
            }
            return true;
        }
        let Some(call) = self.former.calls.get_mut(&conn) else { return false };
        call.heard = now;
        match message {
            Message::Former(note) => {
                let Note::Answer { view, losses } = *note else { return false };
                let (peer, sender) = call.node;
                call.is_trusted = losses.closure().trusts(&self.shared.ledger.id);
                self.compare_views(sender, &view);
                if self.shared.ledger.is_removed() {
                    let (id, me) = (self.shared.ledger.id, self.shared.me());
                    self.peers.change_losses(&mut self.shared, |own| own.merge_as_former((&id, me), (peer, &losses)));
                }
            }
            Message::HandedOver(answer) => self.handover.hear(&mut self.shared, conn, answer),
            Message::Payload(PayloadMessage::Want { request, key, part }) => call.parts.want(request, key, part),
            Message::Held(_) | Message::NoRoomFor(_) => {}
            _ => return false,
        }
        true
    }
}
