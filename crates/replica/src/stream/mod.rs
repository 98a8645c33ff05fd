//! A space's subscription: one ordered stream from one node, and all that the device asks for on it.
//!
//! | file | job |
//! |---|---|
//! | `phase`, `session` | the session is dialling, opening or following; what takes it from one to the next |
//! | `position`, `claims` | where the device has got to, and how a subscription says so |
//! | `denial` | what follows if the cluster says that the device is no member |
//! | `recheck` | whether the owners are still out of reach when the app asks |
//! | `reporting` | what the operator is told of the device |
//! | `relaying` | on a site's box, signed cuts and standing still at one |
//! | `inbox` | queues frames; `steps`, `signatures`, `resolve` and `brief` read and check them |
//! | `apply` | gives their items to the trees; `cover` and `doubts` work out what heads cover |
//! | `following` | a stream that has begun: each type's state, and the `requests` that are open |
//! | `verifying` | checks the whole index against the digest of a beat |
//! | `site` | following at a site's box, whose frames are proven before they reach the inbox |
//! | `expired` | leaves off following the periods that have expired |
//! | `compare`, `fill` | mend heads that differ; fetch pending content |
//!
//! It changes the space only through [`Local`]. What the parts above need to hear of is queued as a [`Notice`].

mod apply;
mod brief;
mod claims;
mod compare;
mod cover;
mod denial;
mod doubts;
mod expired;
mod fill;
mod following;
mod inbox;
mod lacking;
mod new_trees;
mod phase;
mod position;
mod recheck;
mod relaying;
mod reporting;
mod requests;
mod resolve;
mod session;
mod signatures;
mod site;
mod slice;
mod steps;
mod verifying;
mod weighing;

use std::{collections::VecDeque, time::Duration};

use instep_model::{SpaceId, TypeName};
use instep_wire::{Channel, ConnId, End, Now, PayloadKey, RequestId, ToDevice, ToNode};

pub use self::inbox::{HEADS_JOB, PREPARE_JOB};
use self::{
    denial::Admission,
    fill::Guesses,
    lacking::Lacking,
    phase::{Line, Phase},
    position::Position,
    recheck::Recheck,
    relaying::Relay,
    reporting::Reporter,
    site::Visits,
};
pub(crate) use self::{
    following::{Beat, Following},
    inbox::{INBOX_BYTES, Inbox, NEWS_BYTES},
    requests::channel_of,
    site::Hearsay,
};
use crate::{Result, core::Core, outbox::Local, route::Route};

/// A stream is behind once its last beat is this much older than two beats.
const BEHIND_AFTER: Duration = Duration::from_secs(2);

/// Something that has happened to the subscription.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Notice {
    /// One has been sent. The barrier with this `token` comes with it, and stands for all earlier ones.
    Subscribed { token: u64 },
    /// The cluster may have lost what it had saved, or may take what it has refused, so offering starts over.
    Reconnected,
    /// The last one has been refused, and the app is to be told. If that `is_final`, so are refusals of writes.
    Denied { is_final: bool },
}

#[derive(Debug)]
pub(crate) struct Stream {
    space: SpaceId,
    phase: Phase,
    route: Route,
    recheck: Recheck,
    reporter: Reporter,
    visits: Visits,
    position: Position,
    admission: Admission,
    guesses: Guesses,
    lacked: Lacking,
    /// The last token of a barrier that was used, on any node.
    token: u64,
    /// What sessions that have ended, and appeals, have sent.
    sent_bytes: u64,
    mismatches: u64,
    notices: VecDeque<Notice>,
    pub relay: Relay,
}

/// # What it is doing
impl Stream {
    pub fn new(core: &Core, space: SpaceId) -> Self {
        Self {
            space,
            phase: Phase::Idle,
            route: Route::new(core, space),
            recheck: Recheck::default(),
            reporter: Reporter::default(),
            visits: Visits::default(),
            position: Position::new(space),
            admission: Admission::default(),
            guesses: Guesses::default(),
            lacked: Lacking::default(),
            token: 0,
            sent_bytes: 0,
            mismatches: 0,
            notices: VecDeque::new(),
            relay: Relay::default(),
        }
    }

    /// Reads its cursors from the store.
    pub fn load(&mut self, core: &Core) -> Result<()> {
        self.position.load(&core.store)?;
        if let Some(cut) = self.position.last_cut() {
            self.route.resume_from(cut);
        }
        Ok(())
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    pub fn route(&self) -> &Route {
        &self.route
    }

    /// Offers go by the same order of owners.
    pub fn route_mut(&mut self) -> &mut Route {
        &mut self.route
    }

    /// The connection of its session, which may still be dialling.
    pub fn conn(&self) -> Option<ConnId> {
        self.phase.line().map(|line| line.conn)
    }

    /// The connection and the channel of the stream, if that comes from a box.
    pub fn line_at_box(&self) -> Option<(ConnId, Channel)> {
        self.phase.line().filter(|_| self.is_at_site()).map(|line| (line.conn, line.channel))
    }

    pub fn is_subscribed(&self) -> bool {
        self.phase.subscription().is_some()
    }

    /// The one on which it asks a node: that of its subscription, unless that is at a box.
    pub fn channel(&self) -> Option<Channel> {
        let subscription = self.phase.subscription()?;
        Some(self.site().map_or(&subscription.line, |site| &site.attendance.line).channel)
    }

    /// Whether the index may lack much more than the changes of a beat or two, so that a barrier would take long to pass.
    pub fn is_behind(&self, core: &Core) -> bool {
        let beat = self.following().filter(|following| following.covers(0)).and_then(Following::beat);
        beat.is_none_or(|beat| core.clock.now > beat.at + 2 * core.beat() + BEHIND_AFTER)
    }

    /// The session, once its stream has begun.
    pub fn following(&self) -> Option<&Following> {
        if let Phase::Following(following) = &self.phase { Some(following) } else { None }
    }

    /// The same, while its connection lasts too. An inbox is applied to its end without that.
    pub fn connected(&self, core: &Core) -> Option<&Following> {
        self.following().filter(|following| core.links.open.contains_key(&following.conn()))
    }

    pub fn inbox(&self) -> Option<&Inbox> {
        self.phase.subscription().map(|subscription| &subscription.inbox)
    }

    /// How much has arrived and is not yet applied, if anything has. What a box has sent counts until it is in the spool.
    pub fn queued_bytes(&self) -> Option<usize> {
        let (inbox, site) = (self.inbox()?, self.site().filter(|site| !site.is_empty()));
        (!inbox.is_empty() || site.is_some()).then(|| inbox.bytes() + site.map_or(0, |site| site.heard_bytes()))
    }

    pub fn has_cursors(&self) -> bool {
        self.position.last_cut().is_some()
    }

    /// Whether all digests have matched since the cluster was last restored.
    pub fn has_proven_era(&self, core: &Core) -> bool {
        self.position.has_proven(core.config.map.era())
    }

    pub fn sent_bytes(&self) -> u64 {
        let attended = self.site().map_or(0, |site| site.attendance.sent_bytes());
        self.sent_bytes + self.phase.line().map_or(0, Line::sent_bytes) + attended
    }

    /// How often the index has lacked the digest of a beat, for no known reason. Each time, the session was ended.
    pub fn mismatches(&self) -> u64 {
        self.mismatches
    }

    /// The payload for which a node has been left, if it is still missed.
    pub fn overdue_payload(&self, now: Now) -> Option<&PayloadKey> {
        self.lacked.overdue(now)
    }

    pub fn is_denied(&self) -> bool {
        self.admission.is_denied()
    }

    /// Whether the app is told that the device is no member.
    pub fn is_shut_out(&self) -> bool {
        self.admission.is_shut_out()
    }

    /// Whether the subscription has yet to reach a node.
    pub fn is_seeking(&self) -> bool {
        !self.admission.is_in_question() && !self.is_subscribed()
    }
}

/// # Asking and hearing
impl Stream {
    /// The token that the next barrier will have, whether it is asked for or comes with a subscription.
    pub fn next_token(&self) -> u64 {
        self.token + 1
    }

    /// Asks for a read barrier, and gives its token. It must be subscribed.
    pub fn ask_barrier(&mut self, core: &mut Core) -> u64 {
        self.token += 1;
        self.phase.subscription_mut().expect("only a subscription has barriers").ask_barrier(core, self.token);
        self.token
    }

    /// Sends on its [channel](Stream::channel), if it has one.
    pub fn send(&mut self, core: &mut Core, message: &ToNode) {
        if let Some(subscription) = self.phase.subscription_mut() {
            subscription.line_to_node().send(core, message);
        }
    }

    /// The id for a request to the node, if there is a subscription.
    pub fn next_request(&mut self) -> Option<RequestId> {
        self.phase.subscription_mut().map(|subscription| subscription.line_to_node().next_request())
    }

    /// Has the node stay at its cut, or go on.
    pub fn set_paused(&mut self, core: &mut Core, is_paused: bool) {
        if let Some(subscription) = self.phase.subscription_mut() {
            subscription.set_paused(core, is_paused);
        }
    }

    /// Asks for heads and content, as far as the node and the inbox allow.
    pub fn fetch(&mut self, core: &mut Core, local: &mut Local) -> Result<()> {
        self.heed_demands(local);
        let Phase::Following(following) = &mut self.phase else { return Ok(()) };
        if following.subscription.site.is_some() {
            following.subscription.direct_downloads(core, local);
            following.put_back_lost_requests(core);
        }
        if following.covers(0) {
            following.subscription.note_match(core);
        }
        if following.covers(0) && !core.store.needs_scrub() {
            local.change_trees(core, |trees, core| trees.set_index_complete(core, true))?;
        }
        following.fetch(core, local.trees(), &mut self.guesses)
    }

    /// Takes in what has changed in the content that is to be fetched.
    pub fn heed_demands(&mut self, local: &mut Local) {
        while let Some(demand) = local.downloads_mut().next_demand() {
            self.guesses.heed(&demand);
            if let Phase::Following(following) = &mut self.phase {
                following.heed(demand);
            }
        }
    }

    /// Starts over with a type whose entries have been damaged.
    pub fn distrust(&mut self, ty: &TypeName) {
        if let Phase::Following(following) = &mut self.phase {
            following.distrust(ty);
        }
    }

    /// Queues a message that came in a frame of `bytes`. Says whether it answers a fetch of content.
    pub fn receive(&mut self, message: ToDevice, bytes: usize, now: Now) -> bool {
        if let ToDevice::Feed { cursor, .. } = &message {
            self.route.note_cut(&cursor.heads, bytes, now);
        }
        match &mut self.phase {
            Phase::Idle | Phase::Dialling(_) => false,
            Phase::Opening(opening) => {
                opening.subscription.inbox.receive(message, bytes, now);
                false
            }
            Phase::Following(following) => following.receive(message, bytes, now),
        }
    }

    /// Takes in a beat that only makes the last one more recent, and gives the time as of which the index is then current.
    pub fn take_idle_beat(&mut self, core: &mut Core, message: &ToDevice) -> Option<Now> {
        let Phase::Following(following) = &mut self.phase else { return None };
        if self.position.goal.is_some() { None } else { following.take_idle_beat(core, message) }
    }

    /// Takes in finished jobs, and says whether a slice would find something to apply.
    pub fn has_work(&mut self) -> bool {
        self.can_apply() || self.has_proving()
    }

    fn can_apply(&mut self) -> bool {
        self.phase.subscription_mut().is_some_and(|subscription| subscription.inbox.has_work())
            && self.relay.held().is_none()
    }

    /// Takes in the node's answer to the oldest question about places.
    pub fn take_places(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        answer: Result<Vec<Option<u64>>, End>,
    ) -> Result<()> {
        if answer.is_ok() && !self.heeds_places(core) {
            return Ok(());
        }
        let Some(subscription) = self.phase.subscription_mut() else { return Ok(()) };
        match answer {
            Ok(places) => {
                if !subscription.inbox.places.take_answer(core, local, places)? {
                    self.fail_session(core, "an answer to no question");
                }
            }
            Err(why) => self.ended(core, local, why)?,
        }
        core.clock.again();
        Ok(())
    }

    pub fn payload_arrived(&mut self, key: &PayloadKey) {
        self.lacked.note_arrival(key);
    }

    /// Turns to another node if this one has lacked a payload for long. Its disk may have no room for it.
    ///
    /// Leaving ends the comparisons that are under way, and heads never wait for content. So it waits for those.
    pub fn payload_missing(&mut self, core: &mut Core, key: &PayloadKey) {
        let has_heads = self.following().is_some_and(|following| following.covers(0));
        if has_heads && self.lacked.is_too_long(key, core.clock.now) {
            self.fail_session(core, "the node lacks a payload");
        }
    }
}
