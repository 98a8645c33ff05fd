//! Finding out anew whether any owner is in reach. Attempts that failed before a call say nothing of the network at that call.

use instep_model::{NodeIndex, OWNERS};
use instep_wire::{ConnId, Now};

use super::Stream;
use crate::core::Core;

/// For each owner, in the map's order.
#[derive(Debug, Default)]
pub(super) struct Recheck([Owner; OWNERS]);

#[derive(Debug, Default)]
struct Owner {
    /// When the last attempt that has failed began.
    tried_at: Option<Now>,
    /// Whether its dial was only passed over, and a dial went on. The link may just be longer than the last was.
    may_be_far: bool,
    attempt: Option<Attempt>,
}

#[derive(Debug, Clone, Copy)]
struct Attempt {
    conn: ConnId,
    /// `None` if its dial was under way already.
    began: Option<Now>,
    has_subscribed: bool,
}

impl Owner {
    /// Moves its attempt on, and says whether the stream is to subscribe there now. It may if it `is_free`.
    fn advance(&mut self, core: &mut Core, node: NodeIndex, is_free: bool) -> bool {
        let (now, is_new) = (core.clock.now, core.links.to(node).is_none());
        let begin = || Some(Attempt { conn: core.dial(node)?, began: is_new.then_some(now), has_subscribed: false });
        self.attempt = self.attempt.or_else(begin);
        let Some(attempt) = &mut self.attempt else { return false };
        let is_up = core.using(attempt.conn);
        if is_up.is_none() || attempt.has_subscribed && is_free {
            self.tried_at = self.tried_at.max(attempt.began);
            self.may_be_far = core.links.has_overdue_dial(node);
            self.attempt = None;
            core.clock.again();
            return false;
        }
        let is_next = is_up == Some(true) && is_free;
        if is_next {
            *attempt = Attempt { began: Some(now), has_subscribed: true, ..*attempt };
        }
        is_next
    }
}

impl Stream {
    /// If every owner has failed, tries all at once that have not done so `since` this time.
    pub fn recheck(&mut self, core: &mut Core, since: Now) {
        if !self.has_no_owner() || self.is_shut_out() {
            return;
        }
        let is_free = !self.is_at_site() && self.conn().is_none_or(|conn| core.using(conn) != Some(true));
        let mut next = None;
        for (owner, node) in self.recheck.0.iter_mut().zip(core.config.map.owners(&self.space)) {
            if owner.tried_at < Some(since) && owner.advance(core, node, is_free && next.is_none()) {
                next = Some(node);
            }
        }
        if let Some(node) = next {
            self.end_session(core);
            self.route.turn_to(node);
            self.route.outage.until = Now::ZERO;
            self.dial(core);
            core.clock.again();
        }
    }

    /// The latest time since which every owner has been tried in vain.
    pub fn out_of_reach_since(&self) -> Option<Now> {
        self.recheck.0.iter().map(|owner| owner.tried_at).min()?.filter(|_| self.has_no_owner())
    }

    /// Whether one of those may only be slow to answer.
    pub fn may_have_far_owner(&self) -> bool {
        self.recheck.0.iter().any(|owner| owner.may_be_far)
    }

    fn has_no_owner(&self) -> bool {
        self.route.has_every_owner_failed() && (!self.is_subscribed() || self.is_at_site())
    }
}
