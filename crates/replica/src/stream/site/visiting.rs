//! Taking a stream to a site's box, keeping it there, and leaving. [`SiteChoice`] has the times.

use std::time::Duration;

use instep_model::{DeviceId, TypeName};
use instep_wire::{Channel, ConnId, Departure, End, Now, Seal, SiteChoice, SiteSign, ToNode};

use super::{AtSite, Flaw, attendance::Attendance};
use crate::{
    Pace, Result, SiteStatus,
    core::{Core, Level},
    links::{ReachedBox, SITE_NODE, Sighting},
    meta,
    outbox::Local,
    stream::{Following, Line, Phase, Stream, phase::Subscription},
};

/// A device at a box shows itself to an owner this often, for the operator's list.
const REPORT_EVERY: Duration = Duration::from_secs(3600);
/// An owner says each second that a stream waits for its turn.
const GATED_FOR: Duration = Duration::from_secs(3);
/// A box counts as cut off from the cluster once it has answered no challenge for two beats and this long.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);

fn is_recent(core: &Core, at: Now) -> bool {
    core.clock.now < at + 2 * SiteChoice::beat(core.beat()) + CUT_OFF_AFTER
}

/// What a space remembers of boxes, from one session to the next.
#[derive(Debug, Default)]
pub(in crate::stream) struct Visits {
    pub(super) choice: SiteChoice,
    /// The last box, and how the device has fared there.
    status: Option<SiteStatus>,
    /// Whether the next subscription at a box asks for heads alone, until it has all.
    pub takes_heads_first: bool,
    /// When an owner has last been told that the device is in step, and on which channel unless that has opened.
    reported: Option<(Now, Option<Channel>)>,
    /// While the box is stale, the dial that looks for an owner.
    probe: Option<ConnId>,
    /// How much content had come by the last look, and how much of all spaces' large payloads had been checked.
    content_bytes: u64,
    payload_bytes: u64,
    /// When an owner last spoke of the stream's turn on the site's uplink, and whether it had that.
    gated: Option<(Now, bool)>,
}

impl Visits {
    pub(super) fn note_obstacle(&mut self, why: &str) {
        if let Some(status) = &mut self.status {
            status.obstacle = Some(why.into());
        }
    }

    /// Takes in that all types have reached a cut.
    pub(super) fn note_passed(&mut self, seal: &Seal) {
        self.takes_heads_first = false;
        if let Some(status) = &mut self.status {
            status.state_time_ms = Some(seal.time_ms);
            status.obstacle = None;
        }
    }

    /// Takes in that a page or a pull has added so many `bytes` to the store.
    pub fn note_stored(&mut self, bytes: u64, now: Now) {
        self.choice.note(SiteSign::Work(bytes), now);
    }

    pub fn wake(&mut self, now: Now) {
        self.choice.wake(now);
    }
}

/// What the search for a box leaves the stream free to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::stream) enum Leeway {
    Nothing,
    Dial,
    Subscribe,
}

/// # What the other parts see
impl Stream {
    pub(in crate::stream) fn site(&self) -> Option<&AtSite> {
        self.phase.subscription()?.site.as_deref()
    }

    pub fn is_at_site(&self) -> bool {
        self.site().is_some()
    }

    /// Whether it is at a box that has passed on no owner's answer of late.
    pub fn is_site_cut_off(&self, core: &Core) -> bool {
        self.site().is_some_and(|site| !site.has_recent_answer(core) && !is_recent(core, site.entered_at))
    }

    /// The node whose word the stream rests on: its own, or the one that has signed its box's last cut.
    pub fn serving_node(&self, core: &Core) -> Option<instep_model::NodeIndex> {
        let following = self.connected(core)?;
        match self.site() {
            Some(site) => site.signed.as_ref().filter(|_| !self.is_site_cut_off(core)).map(|it| it.seal().word.node),
            None => Some(following.node()),
        }
    }

    /// Whether a node has shown that it is there, since `at`.
    pub fn has_heard_node_since(&self, core: &Core, at: Now) -> bool {
        match self.site() {
            Some(site) => site.freshness.answered().is_some_and(|drawn| drawn.at >= at),
            None => self.conn().and_then(|conn| core.links.open.get(&conn)).is_some_and(|it| it.up && it.heard > at),
        }
    }

    /// The box of the site at which the device believes that it is.
    pub fn site_status(&self, core: &Core) -> Option<SiteStatus> {
        let is_in_use = self.is_at_site();
        let status =
            self.visits.status.as_ref().filter(|it| is_in_use || Some(it.device) == core.links.sites.last())?;
        Some(SiteStatus { is_in_use, ..status.clone() })
    }

    /// Takes in an owner's word that the stream waits for its turn on the site's uplink, or `has_turn`.
    pub fn note_gated(&mut self, has_turn: bool, now: Now) {
        self.visits.gated = Some((now, has_turn));
    }

    /// Whether it has a place in an owner's line, or the turn for a `sync`.
    pub fn is_at_gate(&self, now: Now) -> bool {
        !self.is_at_site() && self.visits.gated.is_some_and(|(at, _)| now < at + GATED_FOR)
    }

    pub fn is_gated(&self, now: Now) -> bool {
        self.is_at_gate(now) && self.visits.gated.is_some_and(|(_, has_turn)| !has_turn)
    }

    /// Whether it is catching up over a site's uplink, where a barrier would pass for a `sync` and go ahead of those.
    pub fn shares_uplink_behind(&self, core: &Core) -> bool {
        self.visits.gated.is_some() && !self.is_at_site() && self.is_behind(core)
    }

    /// Whether this is the channel on which it asks an owner, beside its box.
    pub fn attends_on(&self, conn: ConnId, channel: Option<Channel>) -> bool {
        self.site().is_some_and(|it| (it.attendance.line.conn, Some(it.attendance.line.channel)) == (conn, channel))
    }

    /// The connection to the node that answers on its [channel](Stream::channel).
    pub fn conn_to_node(&self, core: &Core) -> Option<ConnId> {
        match self.site() {
            Some(site) => site.attendance.open_channel().map(|(conn, _)| conn),
            None => self.connected(core).map(Following::conn),
        }
    }
}

/// # Going there
impl Stream {
    /// Whether the space is in a state in which all that it needs can be proven. Mending and restores take an owner.
    fn may_use_boxes(&self, core: &Core, local: &Local) -> bool {
        let trees = local.trees();
        !core.config.relays
            && core.pace != Pace::Paused
            && core.room.level() == Level::Content
            && !core.store.needs_scrub()
            && trees.unheeded().is_empty()
            && trees.check_index(core).is_ok()
            && !local.outbox().has_lost_member_edits()
            && !self.admission.is_in_question()
            && trees.members().role(&core.config.key.id()).is_some()
    }

    /// The box that a subscription at an owner names.
    pub(in crate::stream) fn named_site(&self, core: &Core, local: &Local) -> Option<DeviceId> {
        core.links.sites.last().filter(|device| local.trees().members().site(device).is_some())
    }

    /// Subscribes at a box if one is in reach, and there is nothing against it.
    pub(in crate::stream) fn seek_box(&mut self, core: &mut Core, local: &Local, is_awaited: bool) -> Result<Leeway> {
        let members = local.trees().members();
        if members.sites().next().is_none() || !self.may_use_boxes(core, local) {
            return Ok(Leeway::Subscribe);
        }
        let (era, following) = (core.config.map.era(), self.following());
        let is_served = following.is_some_and(Following::is_at_rest);
        // After a restore, only a comparison finds what the cluster has lost.
        let is_new = following.is_some_and(|it| it.began_empty_in(era) && it.has_matched(&TypeName::members()));
        if !self.position.has_proven(era) && !is_new {
            return Ok(Leeway::Subscribe);
        }
        // Content that comes over a full uplink is worth another try at the box, which may have fetched it meanwhile.
        let link = self.conn().and_then(|conn| core.links.open.get(&conn));
        let is_crowded = link.is_some_and(|link| link.path.is_yielding(core.clock.now)) && !self.is_behind(core);
        let is_busy = following.is_some() && !is_served && !is_crowded && !self.is_gated(core.clock.now);
        let choice = &mut self.visits.choice;
        if is_served {
            choice.note_served_by_owner();
            core.links.sites.note_served_by_node();
        }
        let is_awaited_back = !core.clock.due(choice.owners_open_at());
        let leeway = if is_awaited_back { Leeway::Nothing } else { Leeway::Subscribe };
        if !core.clock.due(choice.open_at(self.route.has_every_owner_failed())) || choice.has_failed() && is_busy {
            return Ok(leeway);
        }
        let usable = local.trees().usable_sites(core);
        let sighting = core.net().look_for_box(usable.into_iter(), is_awaited_back);
        if core.links.sites.take_change() {
            match core.links.sites.last() {
                Some(device) => core.store.put_meta(meta::SITE_KEY, &instep_wire::encode(&device))?,
                None => core.store.remove_meta(meta::SITE_KEY)?,
            }
        }
        match sighting {
            Sighting::Nothing => Ok(leeway),
            Sighting::Likely => Ok(leeway.min(Leeway::Dial)),
            Sighting::Reached(reached) => {
                if !self.position.has_proven(era) {
                    self.position.prove(&mut core.store, era)?;
                }
                self.enter(core, local, reached, is_awaited);
                Ok(Leeway::Nothing)
            }
        }
    }

    fn enter(&mut self, core: &mut Core, local: &Local, reached: ReachedBox, is_awaited: bool) {
        self.end_session(core);
        let (now, visits) = (core.clock.now, &mut self.visits);
        visits.choice.enter(now);
        visits.probe = None;
        let before = visits.status.take().filter(|status| status.device == reached.device);
        let (state_time_ms, obstacle) = before.map_or((None, None), |it| (it.state_time_ms, it.obstacle));
        let (device, address) = (reached.device, reached.address.clone());
        visits.status = Some(SiteStatus { device, address, is_in_use: true, state_time_ms, obstacle });
        core.using(reached.conn);
        self.phase = Phase::Dialling(Line::new(SITE_NODE, reached.conn, core.open_channel(self.space)));
        let site = AtSite {
            reached,
            entered_at: now,
            heard: Default::default(),
            named_types: Default::default(),
            signed: None,
            drafts: Default::default(),
            spool: Default::default(),
            due: Default::default(),
            released_in: None,
            is_proving_next: true,
            proven_bytes: 0,
            applying_since: None,
            stands: Default::default(),
            gap: None,
            passed: None,
            freshness: Default::default(),
            sync_token: self.next_token(),
            beat_token: 0,
            asked_again_for: None,
            attendance: Attendance::new(core, local, self.route.owner(0)),
            histories: Default::default(),
        };
        self.subscribe(core, local, is_awaited, Some(Box::new(site)));
    }
}

impl AtSite {
    /// Whether the box has passed on an owner's answer of late.
    pub(super) fn has_recent_answer(&self, core: &Core) -> bool {
        self.freshness.answered().is_some_and(|drawn| is_recent(core, drawn.at))
    }

    /// Draws the challenge for the barrier with this `token`.
    pub fn challenge(&mut self, core: &mut Core, line: &mut Line, token: u64) {
        self.freshness.challenge(core, line, token);
    }

    /// Tells the `choice` what has been proven since the last call, and how long the device has taken over applying that.
    pub(super) fn report_work(&mut self, choice: &mut SiteChoice, now: Now) {
        let is_applying = !self.heard.held_types.is_empty();
        if let Some(since) = std::mem::replace(&mut self.applying_since, is_applying.then_some(now)) {
            choice.note(SiteSign::Applying(now - since), now);
        }
        if let bytes @ 1.. = std::mem::take(&mut self.proven_bytes) {
            choice.note(SiteSign::Work(bytes), now);
        }
    }

    /// Asks for a round at once.
    pub fn ask_round(&mut self, core: &mut Core, line: &mut Line) {
        self.sync_token += 1;
        line.send(core, &ToNode::Sync { channel: line.channel, token: self.sync_token });
    }
}

/// # Staying and leaving
impl Stream {
    /// Keeps the subscription at a box fresh, and leaves a box that is of no use.
    pub(in crate::stream) fn tend_visit(&mut self, core: &mut Core, local: &Local) {
        let Some(ReachedBox { device, conn, .. }) = self.site().map(|site| site.reached.clone()) else { return };
        if core.using(conn).is_none() {
            return self.leave_box(core, Departure::Lost, "its connection has ended");
        } else if local.trees().members().site(&device).is_none()
            || local.trees().outreaches(core, &device)
            || !self.may_use_boxes(core, local)
            || !self.has_proven_era(core)
        {
            self.end_session(core);
            return;
        }
        let (now, covered) = (core.clock.now, self.following().and_then(Following::beat).map(|beat| beat.covered));
        let is_in_step = !self.is_behind(core);
        let subscription = self.phase.subscription_mut().expect("it is at a box");
        subscription.follow(core, local.trees(), self.visits.takes_heads_first);
        let token = subscription.token();
        let Subscription { site: Some(site), line, inbox, .. } = subscription else { return };
        let beat = SiteChoice::beat(core.beat());
        if core.clock.due(site.freshness.drawn_at + beat) {
            site.challenge(core, line, token);
            core.clock.wake(now + beat);
        }
        site.report_work(&mut self.visits.choice, now);
        // The round that was asked for may have ended just short of the answer, and a pause lets no other begin. A box that is
        // behind ends each at once, so it is asked only once for each answer.
        let answered = site.freshness.answered().filter(|drawn| Some(drawn.token) > covered);
        if answered.is_some_and(|drawn| site.asked_again_for != Some(drawn))
            && site.beat_token >= site.sync_token
            && site.passed.is_some()
        {
            site.asked_again_for = answered;
            site.ask_round(core, line);
        }
        let channel = site.attendance.line.channel;
        let is_told = |(at, on): (Now, Option<Channel>)| now < at + REPORT_EVERY && on.is_none_or(|on| on == channel);
        if is_in_step && !self.visits.reported.is_some_and(is_told) {
            site.attendance.line.send(core, &ToNode::Matched { channel });
            self.visits.reported = Some((now, Some(channel)));
        }
        if let Some((_, on)) = self.visits.reported.as_mut().filter(|_| site.attendance.open_channel().is_some()) {
            on.take_if(|on| *on == channel);
        }
        let trees = local.trees();
        let lacks_pins =
            || core.store.types(self.space).any(|(ty, _)| !trees.selects(ty) && trees.pending(core, ty) > 0);
        let is_awaited = inbox.places.are_awaited() || trees.pins().len() > 0 && lacks_pins();
        site.attendance.tend(core, local, &self.route, is_awaited);
        if inbox.places.are_awaited() && site.attendance.line.channel != channel {
            return self.reject(core, Flaw::Gap);
        }
        if core.clock.due(self.visits.choice.stale_at(core.beat())) {
            self.look_for_owner(core);
        }
    }

    /// Leaves a stale box once a node answers. Until then the box is all that the device has.
    fn look_for_owner(&mut self, core: &mut Core) {
        if self.visits.probe.is_none() && core.clock.due(self.route.outage.until) {
            self.visits.probe = core.dial(self.route.node());
        }
        let Some(probe) = self.visits.probe else { return };
        let is_up = core.using(probe);
        self.visits.probe = self.visits.probe.filter(|_| is_up == Some(false));
        match is_up {
            Some(false) => {}
            None => {
                self.route.failed(core, self.route.node());
                core.clock.again();
            }
            Some(true) if self.route.has_every_owner_failed() => {
                self.route.worked();
                self.visits.choice.note_uplink_back(core.clock.now);
                core.clock.again();
            }
            Some(true) => {
                let why = self.visits.status.as_ref().and_then(|status| status.obstacle.clone());
                self.leave_box(core, Departure::Failed, why.as_deref().unwrap_or("it has fallen behind the cluster"));
            }
        }
    }

    /// Counts the content that has come, of so many `bytes` in all, and whether the box has the device in step.
    pub fn watch_box(&mut self, core: &mut Core, local: &Local, bytes: u64) {
        let more = bytes - std::mem::replace(&mut self.visits.content_bytes, bytes);
        let checked = core.fetcher.checked_bytes();
        let checked = checked.saturating_sub(std::mem::replace(&mut self.visits.payload_bytes, checked));
        let Some(following) = self.following().filter(|_| self.is_at_site()) else { return };
        let (trees, beat) = (local.trees(), following.beat().filter(|_| !self.is_behind(core)));
        // What the device itself holds back is no fault of the box's.
        let is_whole = core.room.bulk_bytes() == 0
            || trees.downloads().holds_payloads()
            || following.types().keys().all(|ty| trees.pending(core, ty) == 0);
        if let Some(beat) = beat.filter(|_| is_whole) {
            self.visits.choice.note(SiteSign::InStep, beat.at);
        }
        if more > 0 {
            self.visits.choice.note(SiteSign::Work(checked), core.clock.now);
        }
    }

    pub(super) fn note_answered(&mut self, core: &mut Core) {
        self.visits.choice.note(SiteSign::Answer, core.clock.now);
        if core.clock.now < self.visits.choice.stale_at(core.beat()) {
            self.visits.probe = None;
            self.route.worked();
        }
        self.review_freshness(core);
    }

    /// Takes in how recent the last cut is that all types have reached. Its answer may come before or after it.
    pub(super) fn review_freshness(&mut self, core: &mut Core) {
        let Phase::Following(following) = &mut self.phase else { return };
        let Some(site) = &mut following.subscription.site else { return };
        if let Some(drawn) = site.passed.as_ref().and_then(|seal| site.freshness.of(seal)) {
            site.freshness.forget_before(drawn);
            following.note_fresh(drawn);
            core.clock.again();
        }
    }

    pub(super) fn reject(&mut self, core: &mut Core, flaw: Flaw) {
        match flaw {
            Flaw::False(why) => self.leave_box(core, Departure::False, why),
            Flaw::Unproven(why) => self.leave_box(core, Departure::Failed, why),
            Flaw::TooLong if self.visits.takes_heads_first => {
                self.leave_box(core, Departure::Failed, "it sends more at once than this device can check");
            }
            Flaw::Gap | Flaw::TooLong => {
                self.visits.takes_heads_first |= flaw == Flaw::TooLong;
                // A box could bring this about again and again.
                self.leave_box(core, Departure::Lost, "it has to send its state again");
            }
        }
    }

    pub(in crate::stream) fn leave_box(&mut self, core: &mut Core, departure: Departure, why: &str) {
        if departure == Departure::False {
            tracing::warn!(space = ?self.space, why, "the site's box has sent something false");
        } else {
            tracing::debug!(space = ?self.space, why, "leaving the site's box");
        }
        self.end_session(core);
        self.visits.choice.leave(departure, core.clock.now);
        self.visits.note_obstacle(why);
    }

    /// Closes what a subscription at a box has beside its line.
    pub(in crate::stream) fn end_visit(&mut self, core: &mut Core, site: &mut AtSite, has_left: bool) {
        self.sent_bytes += site.attendance.sent_bytes();
        site.attendance.close(core, has_left);
        self.visits.choice.note_unsubscribed(core.clock.now);
    }

    /// Takes in that an owner has ended the channel on which it is asked. A subscription there gets to the bottom of a denial.
    pub(in crate::stream) fn attendance_ended(&mut self, core: &mut Core, local: &Local, why: &End) {
        if why.is_denial() || *why == End::Closed {
            return self.leave_box(core, Departure::Failed, "the cluster does not admit this device");
        }
        if let Some(Subscription { site: Some(site), inbox, .. }) = self.phase.subscription_mut() {
            site.attendance.fail(core, local, &self.route);
            if inbox.places.are_awaited() {
                self.reject(core, Flaw::Gap);
            }
        }
    }

    /// Says whether an answer about places is of use to the steps that wait for it. If not, it asks the box for later ones.
    pub(in crate::stream) fn heeds_places(&mut self, core: &mut Core) -> bool {
        let is_of_use = self.site().is_none_or(|it| it.released_in.is_some_and(|log| it.attendance.speaks_for(log)));
        if !is_of_use {
            self.reject(core, Flaw::Gap);
        }
        is_of_use
    }
}
