//! The links over which a restored node that the newest map leaves out hands over its spaces.
//!
//! Its backup may have their only copy, but nobody dials it, and its key may have leaked. So it calls the cluster's nodes,
//! and shows a signed map that had it. They tell it what is closed, and take nothing from it until an operator trusts it.
//! That it has called, is trusted and has finished are stored facts among the [`Losses`](crate::ledger::Losses), so only the links are kept here.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{ClusterMap, DeviceId, NodeIndex, NodeInfo};
use instep_payload::Files;
use instep_wire::{ConnId, Now};

use crate::{
    driver::Dial,
    ledger::{
        Ledger,
        losses::{LossId, Offer},
    },
    links::Parts,
    log::Log,
    protocol::{Message, handover::Note},
    ready::Ready,
    replication::Replication,
    status::FormerNode,
};

/// How often a former node asks each of the cluster's.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A link that is silent for this long is closed. An answer may wait behind parcels.
const SILENCE: Duration = Duration::from_secs(10);

/// The former node's end of a link.
pub(crate) struct Call {
    pub node: (NodeIndex, DeviceId),
    pub heard: Now,
    pub is_trusted: bool,
    pub parts: Parts,
}

/// The other end.
pub(crate) struct Caller {
    pub index: NodeIndex,
    pub conn: ConnId,
    pub heard: Now,
    pub offer: Offer,
}

#[derive(Default)]
pub(crate) struct Former {
    pub calls: BTreeMap<ConnId, Call>,
    ask_at: Now,
    pub callers: BTreeMap<DeviceId, Caller>,
}

/// The map whose nodes this one has to call. If all its old peers have left too, only the cluster file knows of it.
fn map_to_call<'a>(ledger: &'a Ledger, file: &'a ClusterMap, has_any_log: bool) -> Option<&'a ClusterMap> {
    let is_left_out = file.version > ledger.layout.target().version && file.node_with_id(&ledger.id).is_none();
    let map = if is_left_out { Some(file) } else { ledger.is_removed().then(|| ledger.layout.target()) };
    map.filter(|_| ledger.losses.may_hold_last_copies() && has_any_log && ledger.last_own_map().is_some())
}

/// The loss under which a node that has left the map offers its backup, until the cluster has been opened with that.
pub(crate) fn offered_loss(ledger: &Ledger, has_any_log: bool) -> Option<LossId> {
    let losses = &ledger.losses;
    let is_due = |loss: &LossId| !losses.is_opened(*loss) || !losses.closure().is_empty();
    losses.own.filter(|_| ledger.is_removed() && has_any_log).map(|own| own.id).filter(is_due)
}

impl Former {
    /// The link on which an owner takes this node's parcels.
    pub fn link_to(&self, owner: NodeIndex) -> Option<ConnId> {
        self.calls.iter().find(|(_, call)| call.node.0 == owner && call.is_trusted).map(|(conn, _)| *conn)
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.calls.contains_key(&conn) || self.caller_on(conn).is_some()
    }

    pub fn caller_on(&self, conn: ConnId) -> Option<(&DeviceId, &Caller)> {
        self.callers.iter().find(|(_, caller)| caller.conn == conn)
    }

    /// Those whose backups may have what this node's cluster lacks.
    pub fn waiting(&self, ledger: &Ledger) -> Vec<FormerNode> {
        let losses = &ledger.losses;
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

    pub fn trust(
        &self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        id: DeviceId,
        now: Now,
    ) {
        if let Some(&Caller { index, offer, .. }) = self.callers.get(&id) {
            replication.change_losses(log, ledger, ready, |losses| losses.trust((id, index), offer), now);
        }
    }

    pub fn dialled(&mut self, ready: &mut Ready, conn: ConnId, node: (NodeIndex, DeviceId), now: Now) {
        if self.calls.values().any(|call| call.node == node) {
            return ready.close(conn);
        }
        self.calls.insert(conn, Call { node, heard: now, is_trusted: false, parts: Parts::default() });
    }

    /// Returns whether it was one of these links.
    pub fn closed(&mut self, conn: ConnId) -> bool {
        let was_caller = self.callers.extract_if(.., |_, caller| caller.conn == conn).next().is_some();
        self.calls.remove(&conn).is_some() || was_caller
    }

    /// Asks and dials. Returns the links that are to be closed.
    pub fn advance(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        files: &Files,
        has_any_log: bool,
        now: Now,
    ) -> Vec<ConnId> {
        for (conn, call) in &mut self.calls {
            call.parts.serve(ready, *conn, files);
        }
        let losses = &ledger.losses;
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ASK_EVERY;
        let nodes = map_to_call(ledger, &replication.links().cluster_file, has_any_log)
            .map(|map| map.nodes.clone())
            .unwrap_or_default();
        if let Some(map) = ledger.last_own_map().filter(|_| !nodes.is_empty()).cloned() {
            let offer = Offer { loss: offered_loss(ledger, has_any_log), is_late: losses.missed.is_some() };
            let (closure, is_done) = (losses.closure().clone(), !losses.is_handing_over);
            let frame = Message::Former(Box::new(Note::Ask { map, offer, closure, is_done })).frame();
            for conn in self.calls.keys() {
                ready.send_frame(*conn, frame.clone());
            }
        }
        // A peer of the layout tells this node of any later map by itself, and would not take it for a former one.
        let is_wanted = |node: &NodeInfo| ledger.is_removed() || ledger.layout.index_of(&node.id).is_none();
        let nodes = Vec::from_iter(nodes.into_iter().filter(is_wanted));
        let is_over = |call: &Call| now >= call.heard + SILENCE || nodes.iter().all(|node| node.id != call.node.1);
        let over = self.calls.iter().filter(|(_, call)| is_over(call)).map(|(conn, _)| *conn);
        let silent = self.callers.values().filter(|caller| now >= caller.heard + SILENCE);
        let ended = over.chain(silent.map(|caller| caller.conn)).collect();
        for node in nodes.into_iter().filter(|node| self.calls.values().all(|call| call.node.1 != node.id)) {
            replication.dial_node(ready, Dial::Former(node.index), node);
        }
        ended
    }
}
