//! Racing a stream that has stalled, or is slow, against another node. [`StallWatch`] has the rule.

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{ConnId, Debt, Remedy, Signs, StallWatch, ToNode};

use super::Net;

/// A node that owes a space more than a heartbeat.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Debtor {
    pub node: NodeIndex,
    pub conn: ConnId,
    pub space: SpaceId,
    /// `None` unless the space has room for all that the link could bring, and has asked for it.
    pub debt: Option<Debt>,
}

/// What a space is to do about its node.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Stall {
    Stay,
    /// The connection has been closed. The `next` node has been heard since the silent one was asked.
    Leave {
        next: Option<NodeIndex>,
    },
    /// This node has won a race.
    Switch(NodeIndex),
}

impl Net<'_> {
    /// Acts on the silence or the pace of a node. The `others` could take over from it, in this order.
    pub fn watch_for_stall(&mut self, watch: &mut StallWatch, debtor: Debtor, others: &[NodeIndex]) -> Stall {
        let Debtor { node, conn, space, debt } = debtor;
        let (now, Some(heard_at)) = (self.clock.now, self.links.silent_since(conn)) else { return Stall::Stay };
        let heard = |other| Some(self.links.to(other).filter(|(_, link)| link.up)?.1.heard);
        let heard = Vec::from_iter(others.iter().filter_map(|other| Some((*other, heard(*other)?))));
        loop {
            let estimator = self.links.estimators.of(self.links.open[&conn].is_site);
            let rival = others.get(watch.rival()).and_then(|rival| self.links.to(*rival)).filter(|(_, link)| link.up);
            let rival = rival.map(|(conn, link)| (conn, link.node));
            let signs = Signs {
                heard_at,
                other_heard_at: heard.iter().map(|(_, at)| *at).max(),
                round_trip: estimator.doubtful_round_trip(),
                queue: self.links.queue_beside(conn, now),
                received_bytes: estimator.received_bytes(),
                debt: debt.filter(|_| heard_at <= now + estimator.lag()),
                peak_bytes_per_s: estimator.peak_bytes_per_s(),
                is_rival_up: rival.is_some(),
                sounded_at: estimator.sounded_at(),
                is_yielding: self.links.open[&conn].path.is_yielding(now),
                is_thin: if debt == Some(Debt::Barrier) { estimator.is_very_thin() } else { estimator.is_thin() },
            };
            let asked_at = watch.asked_at().unwrap_or_default();
            match watch.remedy(signs, now) {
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
                Remedy::DialRival => {
                    if let Some(conn) = others.get(watch.rival()).and_then(|rival| self.dial(*rival)) {
                        self.using(conn);
                    }
                }
                Remedy::Race { sounding_bytes } => {
                    if let Some((conn, _)) = rival {
                        self.send(conn, &ToNode::Sound { space, bytes: sounding_bytes });
                    }
                }
                Remedy::Switch => {
                    // The sounding of an earlier race may have been that long on a link that has become thin.
                    if let Some((_, winner)) = rival.filter(|(conn, _)| self.links.sounder == Some(*conn)) {
                        return Stall::Switch(winner);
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
