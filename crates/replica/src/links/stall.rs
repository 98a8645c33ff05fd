//! Racing a stream that has stalled against another node. [`StallWatch`] has the rule.

use instep_wire::{Remedy, Signs, StallWatch};

use super::Connection;
use crate::{core::Core, space::Space};

/// While more than this waits to be applied, it may be the device that sets the pace.
const HUNGRY_BYTES: usize = 256 << 10;

impl Space {
    /// Acts on the silence of a node that owes more than a heartbeat.
    pub fn watch_for_stall(&mut self, core: &mut Core) {
        let Some(session) = self.session.as_ref().filter(|session| session.subscribed) else {
            return self.route.stall.suspend();
        };
        let (node, conn) = (session.node, session.conn);
        let is_flowing = session.beat.is_none_or(|(covered, _)| covered < session.token) || session.awaits_content();
        if !is_flowing && !self.syncs.are_waiting() {
            return self.route.stall = StallWatch::default();
        }
        let (now, Some(heard_at)) = (core.clock.now, core.links.silent_since(conn)) else { return };
        let others = self.route.alternatives(node);
        // A trickle may be the link's doing, unless another node gets a burst across it.
        let is_trickling = self.route.stall.is_trickling();
        let sign = |link: &Connection| if is_trickling { link.broad_at } else { link.heard };
        let heard = |other| Some(sign(core.links.to(other).filter(|(_, link)| link.up)?.1));
        let heard = Vec::from_iter(others.iter().filter_map(|other| Some((*other, heard(*other)?))));
        let has_room = session.inbox.bytes < HUNGRY_BYTES && !core.is_blocked();
        let is_hungry = session.started && is_flowing && has_room && heard_at <= now;
        loop {
            let downlink = &core.links.downlink;
            let signs = Signs {
                heard_at,
                other_heard_at: heard.iter().map(|(_, at)| *at).max(),
                round_trip: core.links.doubtful_round_trip(),
                queue: core.links.queue_beside(conn, now),
                received_bytes: downlink.received_bytes(),
                expected_bytes_per_s: downlink.best_bytes_per_s().filter(|_| is_hungry),
                is_thin: core.links.is_thin(),
            };
            let asked_at = self.route.stall.asked_at().unwrap_or_default();
            let remedy = self.route.stall.remedy(signs, now);
            if let Some(since) = self.route.stall.asked_at().filter(|_| self.route.stall.is_trickling()) {
                others.first().into_iter().for_each(|other| core.sound(*other, since));
                core.links.downlink.forget_best();
            }
            match remedy {
                Remedy::Wait(until) => return until.into_iter().for_each(|at| core.clock.wake(at)),
                Remedy::Ask => [node].iter().chain(others.first()).for_each(|node| core.call(*node)),
                Remedy::Redial => others.iter().take(2).for_each(|other| core.dial_afresh(*other, asked_at)),
                Remedy::Leave => {
                    core.close_silent(conn);
                    self.end_session(core);
                    let next = heard.iter().find(|(_, at)| *at > asked_at);
                    return next.into_iter().for_each(|(next, _)| self.route.turn_to(*next));
                }
            }
        }
    }
}
