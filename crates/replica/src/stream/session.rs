//! Taking a stream from one phase to the next, and from one node to another.

use std::time::Duration;

use instep_model::{ChangeId, NodeIndex, TypeName};
use instep_wire::{ConnId, Debt, Departure, End, ToNode, Verdict};

use super::{
    Following, Notice, Stream,
    phase::{Line, Opening, Phase},
    site::{AtSite, Leeway},
};
use crate::{
    Pace, Result,
    core::Core,
    links::{Debtor, Stall},
    outbox::Local,
};

/// A stream that lasts this long has worked, whatever ends it.
const PROVEN_AFTER: Duration = Duration::from_secs(2);
/// How long the device looks for an owner to appeal to, before the app is told what a relay has said.
const OWNER_PATIENCE: Duration = Duration::from_secs(5);
/// The connection is not kept through a pause that is longer than this.
const KEPT_PAUSE: Duration = Duration::from_secs(30);
/// While more than this waits to be applied, it may be the device that sets the pace.
const HUNGRY_BYTES: usize = 256 << 10;
/// So it is once a frame has waited this long, as behind a disk that hangs.
const HUNGRY_WAIT: Duration = Duration::from_millis(500);

impl Stream {
    /// Dials, subscribes, and moves on to another node when this one fails. A `sync` may wait for it, if it `is_awaited`.
    pub fn keep_session(&mut self, core: &mut Core, local: &Local, is_awaited: bool) -> Result<()> {
        if local.trees().members().is_deleted() {
            self.stop_for_good(core);
            return Ok(());
        }
        if core.config.relays && !self.is_behind(core) {
            self.relay.keep_owners(core, self.space);
        }
        self.tend_visit(core, local);
        if !self.is_at_site() {
            let leeway = self.seek_box(core, local, is_awaited)?;
            if !self.is_at_site() {
                self.keep_session_at_node(core, local, is_awaited, leeway);
            }
        }
        Ok(())
    }

    fn keep_session_at_node(&mut self, core: &mut Core, local: &Local, is_awaited: bool, leeway: Leeway) {
        if self.admission.gives_up_on_owners(&mut core.clock) {
            self.notices.push_back(Notice::Denied { is_final: false });
        }
        let is_connected = self.conn().is_some_and(|conn| core.using(conn) == Some(true));
        if self.route.turns_to_late_dial(core, is_connected) {
            self.end_session(core);
        }
        if self.conn().is_some_and(|conn| core.using(conn).is_none()) {
            self.fail_session(core, "the connection ended");
        }
        if matches!(self.phase, Phase::Idle) && core.pace != Pace::Paused && leeway >= Leeway::Dial {
            self.dial(core);
        }
        let Some(conn) = self.conn() else { return };
        if core.using(conn) != Some(true) {
            if self.route.is_overtaken(core, conn) {
                self.fail_session(core, "the next owner answered first");
            }
            return;
        }
        let is_gated = self.is_gated(core.clock.now);
        match &mut self.phase {
            Phase::Idle => {}
            Phase::Dialling(_) => {
                if leeway == Leeway::Subscribe && core.links.openings.admits(self.space, core.clock.now) {
                    self.subscribe(core, local, is_awaited, None);
                }
            }
            Phase::Opening(opening) => {
                if !opening.keep_waiting(core, local.trees()) && !is_gated {
                    self.fail_session(core, "the stream did not start");
                }
            }
            Phase::Following(following) => {
                if following.is_at_rest() && !core.is_blocked() && self.route.may_go_home(core) {
                    self.end_session(core);
                    self.route.restart();
                } else {
                    following.tell_selection(core, local.trees());
                }
            }
        }
    }

    pub(super) fn dial(&mut self, core: &mut Core) {
        let denied_until = self.admission.paused_until();
        if !core.clock.due(self.route.outage.until.max(denied_until)) {
            let is_soon = denied_until < core.clock.now + KEPT_PAUSE;
            if let Some((conn, _)) = core.links.to(self.route.node()).filter(|_| is_soon) {
                core.using(conn);
            }
            return;
        }
        let node = self.route.node();
        let Some(conn) = core.dial(node) else { return self.route.remap(core, self.space, None) };
        core.links.openings.wait(self.space, conn);
        core.links.sites.note_search(&mut core.clock);
        self.phase = Phase::Dialling(Line::new(node, conn, core.open_channel(self.space)));
    }

    pub(super) fn subscribe(&mut self, core: &mut Core, local: &Local, is_awaited: bool, site: Option<Box<AtSite>>) {
        let Phase::Dialling(line) = std::mem::take(&mut self.phase) else { unreachable!("a session subscribes once") };
        self.admission.note_asking();
        self.token += 1;
        let mut terms = instep_wire::Opening {
            token: self.token,
            // A box can use only whole cuts, so heads must not run ahead of content.
            is_awaited: is_awaited || core.config.relays,
            signing: core.config.relays.then(|| self.relay.begin()),
            goal: self.position.goal.clone(),
            failed_relays: self.route.failed_relays(core.clock.now),
            is_far: core.links.round_trip() > instep_wire::limits::FAR_ROUND_TRIP,
            is_at_home: self.route.is_home(line.node),
            map_version: core.config.map.version,
            report: Some(self.reporter.begin(local, core.clock.now)),
            site: self.named_site(core, local),
            ..Default::default()
        };
        if site.is_some() {
            let (token, map_version, signing) = (terms.token, terms.map_version, Some(Default::default()));
            terms = instep_wire::Opening { token, is_awaited, map_version, signing, ..Default::default() };
        }
        let site = (site, self.visits.takes_heads_first);
        let opening = Opening::subscribe(core, line, local.trees(), &self.position, terms, site);
        self.phase = Phase::Opening(Box::new(opening));
        self.notices.push_back(Notice::Subscribed { token: self.token });
        // A device that is shut out asks again and again, and would offer all that is saved each time.
        if !self.is_denied() {
            self.notices.push_back(Notice::Reconnected);
        }
    }

    pub(super) fn start(&mut self, core: &mut Core, local: &mut Local, listed: Vec<(TypeName, u64)>) {
        let Phase::Opening(opening) = std::mem::take(&mut self.phase) else { unreachable!("a stream begins once") };
        let mut following = Following::start(core, self.space, *opening, listed);
        following.forget_expired(local.trees());
        let node = following.node();
        following.subscription.direct_downloads(core, local);
        self.phase = Phase::Following(Box::new(following));
        if !self.is_at_site() {
            self.route.served_by(node);
        }
    }

    /// Closes the subscription. What has arrived and is not yet applied is dropped; the cursors do not cover it.
    pub fn end_session(&mut self, core: &mut Core) -> Option<NodeIndex> {
        self.unsubscribe(core, false)
    }

    /// The same for good, so that the operator's list no longer counts the space.
    pub fn leave(&mut self, core: &mut Core) {
        self.unsubscribe(core, true);
    }

    fn unsubscribe(&mut self, core: &mut Core, has_left: bool) -> Option<NodeIndex> {
        let mut phase = std::mem::take(&mut self.phase);
        let mut site = phase.subscription_mut().and_then(|subscription| subscription.site.take());
        if let Some(site) = &mut site {
            self.end_visit(core, site, has_left);
        }
        let line = phase.line()?;
        self.sent_bytes += line.sent_bytes();
        core.close_channel(line.channel);
        core.links.openings.leave(self.space, core.clock.now);
        if phase.subscription().is_some() {
            core.send(line.conn, &ToNode::Unsubscribe { channel: line.channel, has_left });
        }
        if matches!(&phase, Phase::Following(following) if core.clock.now > following.since() + PROVEN_AFTER)
            && site.is_none()
        {
            self.route.worked();
        }
        core.clock.again();
        Some(line.node)
    }

    pub(super) fn fail_session(&mut self, core: &mut Core, why: &str) {
        if self.is_at_site() {
            return self.leave_box(core, Departure::Failed, why);
        }
        self.route.has_asked_in_vain |= self.is_subscribed();
        if let Some(node) = self.end_session(core) {
            tracing::debug!(space = ?self.space, node, why, "turning to another node");
            self.route.failed(core, node);
        }
    }

    /// Takes in that the node has ended the subscription.
    pub fn ended(&mut self, core: &mut Core, local: &mut Local, why: End) -> Result<()> {
        let Some(conn) = self.conn() else { return Ok(()) };
        match why {
            why if self.is_at_site() => self.attendance_ended(core, local, &why),
            End::Unavailable => self.fail_session(core, "the node cannot serve the space"),
            End::Closed => {
                self.route.is_told_closed = true;
                self.fail_session(core, "the space is closed");
            }
            End::Redirect(nodes) => {
                if let Some(node) = self.end_session(core) {
                    self.route.redirected(core, node, &nodes);
                }
            }
            End::Spread => match self.end_session(core) {
                Some(node) if self.route.is_home(node) => self.route.spread(core),
                Some(node) => self.route.failed(core, node),
                None => {}
            },
            End::NotAMember => self.denied(core, local, conn)?,
            End::Deleted(body) => match local.change_trees(core, |trees, core| trees.take_deletion(core, &body))? {
                true => self.stop_for_good(core),
                false => self.fail_session(core, "it tells of a deletion that the cluster's admin has not signed"),
            },
        }
        Ok(())
    }

    /// Nothing undoes a deletion, so no node is asked again.
    fn stop_for_good(&mut self, core: &mut Core) {
        self.end_session(core);
        if !self.is_denied() {
            self.admission.deny(core, false);
        }
        // The answer is as fresh as that to a new subscription.
        self.token += 1;
        self.notices.push_back(Notice::Subscribed { token: self.token });
        self.notices.push_back(Notice::Denied { is_final: true });
    }

    fn denied(&mut self, core: &mut Core, local: &Local, conn: ConnId) -> Result<()> {
        let trees = local.trees();
        let may_appeal = self.admission.may_appeal() && trees.members().role(&core.config.key.id()).is_some();
        let owners = core.config.map.owners(&self.space);
        // A relay takes no offers, so only an owner can hear the appeal.
        if let Some(relay) = self.end_session(core).filter(|node| may_appeal && !owners.contains(node)) {
            let patience =
                if self.route.has_tried_all() { Duration::ZERO } else { OWNER_PATIENCE + 4 * core.links.lag() };
            self.admission.seek_owner_until(core.clock.now + patience);
            self.route.redirected(core, relay, &owners);
            return Ok(());
        }
        self.route.worked();
        let appeal_bytes = if may_appeal { self.admission.appeal(core, trees, conn)? } else { 0 };
        self.sent_bytes += appeal_bytes;
        self.admission.deny(core, appeal_bytes > 0);
        if appeal_bytes == 0 {
            self.notices.push_back(Notice::Denied { is_final: true });
        }
        Ok(())
    }

    /// Subscribes again once the node has decided on all the membership that it was offered.
    pub fn hear_verdicts(&mut self, verdicts: &[(ChangeId, Verdict)]) {
        self.admission.hear_appeal(verdicts);
    }

    /// Takes in that a node has admitted the device.
    pub fn note_admitted(&mut self) {
        if self.admission.admit() {
            self.notices.push_back(Notice::Reconnected);
        }
    }

    /// Ends the pause after a denial.
    pub fn ask_again(&mut self) {
        self.admission.ask_again();
    }

    /// Starts over with the first owner unless its connection has lasted, now that the network is back. Says whether it did.
    pub fn wake(&mut self, core: &mut Core) -> bool {
        self.visits.wake(core.clock.now);
        let is_cut_off = self.conn().is_none_or(|conn| !core.links.open.contains_key(&conn));
        if is_cut_off {
            self.end_session(core);
            self.route.restart();
        }
        self.ask_again();
        is_cut_off
    }

    /// Takes the owners from a new map.
    pub fn remap(&mut self, core: &Core) {
        self.route.remap(core, self.space, self.phase.line().map(|line| line.node));
    }

    /// Subscribes anew without cursors, so that the index is compared with a node's.
    pub fn forget_cursors(&mut self, core: &mut Core) -> Result<()> {
        self.end_session(core);
        self.position.forget_cursors(&mut core.store, |_| true)
    }

    /// Ends the space's turn to open, leaves a node that has stalled, and has the next one ready during a catch-up. The
    /// space has `received` so many bytes in all.
    pub fn watch_node(&mut self, core: &mut Core, local: &Local, received: u64, is_awaited: bool) {
        if self.is_at_site() {
            return self.route.stall.end();
        }
        let following = self.following();
        let is_through = || {
            following.is_some_and(|it| it.covers(0) && !it.awaits_content())
                && !local.trees().downloads().awaits_payloads()
        };
        match &self.phase {
            Phase::Dialling(line) if core.net().has_lasted(line.conn) => self.route.worked(),
            Phase::Idle | Phase::Dialling(_) => {}
            Phase::Opening(_) | Phase::Following(_) => core.net().review_opening(self.space, received, is_through),
        }
        self.watch_for_stall(core, local, is_awaited);
        if let Some(node) = self.following().filter(|following| !following.covers(0)).map(Following::node) {
            self.route.stand_by(core, node);
        }
    }

    fn watch_for_stall(&mut self, core: &mut Core, local: &Local, is_awaited: bool) {
        let Some(subscription) = self.phase.subscription() else { return self.route.stall.suspend() };
        let is_flowing = self.following().is_none_or(Following::is_flowing);
        // A sudden queue on a site's uplink would pass for the node's silence, and a move would lose the stream its place in line.
        if !is_flowing && !is_awaited || self.is_at_gate(core.clock.now) {
            self.route.stall.end();
            return;
        }
        let is_late = subscription.inbox.waits_since().is_some_and(|at| core.clock.now >= at + HUNGRY_WAIT);
        let has_room = subscription.inbox.bytes() < HUNGRY_BYTES && !is_late && !core.is_blocked();
        let Line { node, conn, .. } = subscription.line;
        let debt = match self.following() {
            None => Debt::Start,
            Some(following) if following.beat().is_none() => Debt::Round,
            Some(following) if following.awaits_only_barrier() => Debt::Barrier,
            Some(_) => Debt::Answers,
        };
        let is_queued = self.following().is_some_and(|following| following.is_queued(core.clock.now));
        // A site's uplink is as slow from any node, and a move would lose the stream its turn.
        let shares_uplink = debt != Debt::Start && !self.is_at_site() && self.named_site(core, local).is_some();
        let debt = (is_flowing && has_room && !is_queued && !shares_uplink).then_some(debt);
        let debtor = Debtor { node, conn, space: self.space, debt };
        let others = self.route.alternatives(node);
        let next = match core.net().watch_for_stall(&mut self.route.stall, debtor, &others) {
            Stall::Stay => return,
            Stall::Leave { next } => next,
            Stall::Switch(winner) => {
                tracing::debug!(space = ?self.space, node, winner, "turning to a quicker node");
                self.route.avoid(node, core.clock.now);
                Some(winner)
            }
        };
        self.end_session(core);
        self.route.stall.suspend();
        if let Some(next) = next {
            self.route.turn_to(next);
        }
    }
}
