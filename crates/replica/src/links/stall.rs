//! Racing a stream that has stalled against another node. [`StallWatch`] has the rule.

use instep_model::NodeIndex;
use instep_wire::{ConnId, Remedy, Signs, StallWatch};

use super::{Connection, Net};

/// A node that owes a space more than a heartbeat.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Debtor {
    pub node: NodeIndex,
    pub conn: ConnId,
    /// Whether the space has room for all that the link could bring, and has asked for it.
    pub is_hungry: bool,
}

/// What a space is to do about its node.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Stall {
    Stay,
    /// The connection has been closed. The `next` node has been heard since the silent one was asked.
    Leave {
        next: Option<NodeIndex>,
    },
}

impl Net<'_> {
    /// Acts on the silence of a node. The `others` could take over from it, in this order.
    pub fn watch_for_stall(&mut self, watch: &mut StallWatch, debtor: Debtor, others: &[NodeIndex]) -> Stall {
        let Debtor { node, conn, is_hungry } = debtor;
        let (now, Some(heard_at)) = (self.clock.now, self.links.silent_since(conn)) else { return Stall::Stay };
        // A trickle may be the link's doing, unless another node gets a burst across it.
        let is_trickling = watch.is_trickling();
        let sign = |link: &Connection| if is_trickling { link.broad_at } else { link.heard };
        let heard = |other| Some(sign(self.links.to(other).filter(|(_, link)| link.up)?.1));
        let heard = Vec::from_iter(others.iter().filter_map(|other| Some((*other, heard(*other)?))));
        loop {
            let downlink = &self.links.downlink;
            let signs = Signs {
                heard_at,
                other_heard_at: heard.iter().map(|(_, at)| *at).max(),
                round_trip: self.links.doubtful_round_trip(),
                queue: self.links.queue_beside(conn, now),
                received_bytes: downlink.received_bytes(),
                expected_bytes_per_s: downlink.best_bytes_per_s().filter(|_| is_hungry && heard_at <= now),
                is_thin: self.links.is_thin(),
            };
            let asked_at = watch.asked_at().unwrap_or_default();
            let remedy = watch.remedy(signs, now);
            if let Some(since) = watch.asked_at().filter(|_| watch.is_trickling()) {
                if let Some(other) = others.first() {
                    self.sound(*other, since);
                }
                self.links.downlink.forget_best();
            }
            match remedy {
                Remedy::Wait(None) => return Stall::Stay,
                Remedy::Wait(Some(until)) => {
                    self.clock.wake(until);
                    return Stall::Stay;
                }
                Remedy::Ask => {
                    for node in [node].iter().chain(others.first()) {
                        self.call(*node);
                    }
                }
                Remedy::Redial => {
                    for other in others.iter().take(2) {
                        self.dial_afresh(*other, asked_at);
                    }
                }
                Remedy::Leave => {
                    self.close_silent(conn);
                    return Stall::Leave { next: heard.iter().find(|(_, at)| *at > asked_at).map(|(next, _)| *next) };
                }
            }
        }
    }
}
