//! A space's subscription: one ordered stream from one node, and all that the device asks for on it.
//!
//! `inbox` queues frames, `steps` and `signatures` read and check them, `resolve` and `brief` work out what they name briefly, `apply` writes them to the store, `compare` mends heads that
//! differ, `fill` fetches pending content, `cover` keeps content within the known heads, `doubts` finds out what new heads
//! cover, and `stash` keeps changes that cannot be stored yet.

mod apply;
mod brief;
mod claims;
mod compare;
mod cover;
mod doubts;
mod fill;
mod inbox;
mod lacking;
mod resolve;
mod signatures;
mod slice;
mod stash;
mod steps;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use apply::Source;
pub(crate) use fill::Guesses;
pub(crate) use inbox::NEWS_BYTES;
pub use inbox::{HEADS_JOB, PREPARE_JOB};
use instep_compare::AskId;
use instep_model::{ChangeId, NodeIndex, Prefix, Selection, TreeId, TypeName};
use instep_payload::{Flight, Window};
use instep_wire::{Channel, ConnId, Cut, End, Fetch, Now, PayloadKey, RequestId, Sample, ToNode, TypeState, Verdict};
pub(crate) use lacking::Lacking;
pub(crate) use stash::Stash;

use self::{
    claims::{Claims, fitting},
    compare::Comparing,
    fill::Filler,
    inbox::Inbox,
};
use crate::{
    Result,
    core::{Core, Level},
    outbox::Lane,
    route::Backoff,
    space::Space,
};

/// A node that has not begun the stream in this time is passed over.
const START_PATIENCE: Duration = Duration::from_secs(8);
/// A stream that lasts this long has worked, whatever ends it.
const PROVEN_AFTER: Duration = Duration::from_secs(2);
/// The most content that is asked for at once.
const WINDOW_BYTES: u64 = 4 << 20;
/// The longest wait for a node to take in the membership that it was offered after a denial.
const APPEAL_PATIENCE: Duration = Duration::from_secs(2);
/// How long the device looks for an owner to appeal to, before the app is told what a relay has said.
const OWNER_PATIENCE: Duration = Duration::from_secs(5);
const APPEAL_FRAME_BYTES: usize = 256 << 10;
/// A revoked device may stay switched on for months. `sync` and `wake` ask again at once.
const LONGEST_DENIAL_PAUSE: Duration = Duration::from_secs(1800);
/// The connection is not kept through a pause that is longer than this.
const KEPT_PAUSE: Duration = Duration::from_secs(30);

/// The cluster has said that this device is not a member.
#[derive(Debug, Default)]
pub(crate) struct Denial {
    /// False while the answer may be due to a grant that the cluster lost and this device still holds.
    pub is_final: bool,
    /// Whether a relay has said so while no owner was in reach. The app is told, but an appeal is still to be made.
    is_unappealable: bool,
    /// When that comes to be so, if the last subscription was that relay's.
    unappealable_at: Option<Now>,
    /// The changes of the membership that were offered in answer, until each has a verdict.
    appealed: BTreeSet<ChangeId>,
    /// Whether a node has decided on all of that. An appeal that is cut off or put off is made again.
    is_heard: bool,
    backoff: Backoff,
}

/// Where the stream is in one type.
#[derive(Debug, Default)]
pub(crate) struct Followed {
    /// Whether the node named the type when the stream began.
    is_listed: bool,
    /// The node's last state, and its place in the feed.
    state: Option<TypeState>,
    stated_at: Cut,
    /// The highest token that a state has been given for, ahead of the round's beat.
    pub token: u64,
    /// The place of the last state whose digest the index had.
    matched_at: Cut,
    /// Whether the index had the node's digest at that state.
    pub matched: bool,
    /// Whether the feed has more changes to come, which must not be fetched as well.
    content_flowing: bool,
    comparing: Comparing,
    pub filler: Filler,
}

impl Followed {
    /// Whether the heads are recent enough to fetch content by.
    fn has_heads(&self) -> bool {
        self.state.is_some() && !self.comparing.is_first_pass()
    }
}

#[derive(Debug)]
enum Asked {
    Compare(AskId),
    Page { first: Prefix, last: Prefix },
    Pull(Vec<TreeId>),
}

#[derive(Debug)]
struct Request {
    ty: TypeName,
    asked: Asked,
    /// Its place in the window, until the answer arrives.
    flight: Option<Flight>,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub node: NodeIndex,
    pub conn: ConnId,
    pub channel: Channel,
    pub subscribed: bool,
    /// Where the subscription ends, among what was sent on the connection.
    subscribed_place: u64,
    /// When the subscription was sent, and then when it started.
    since: Now,
    pub started: bool,
    /// The selection that the node has been told.
    selection: Selection,
    claims: Claims,
    /// Whether the node may have placed a cursor by a sample, which proves nothing of the other trees.
    has_sent_samples: bool,
    /// The map's when the stream began.
    era: u64,
    pub types: BTreeMap<TypeName, Followed>,
    /// The highest token that a beat has covered, and when the last beat's cut stopped being the node's newest.
    pub beat: Option<(u64, Now)>,
    /// That time less the beat's on the link, so that the cut has all that was saved before it.
    pub current_at: Now,
    /// Whether all types are at that cut.
    pub is_level: bool,
    /// Whether the node has been told to stay there.
    pub is_paused: bool,
    /// The token of the subscription's own barrier, and the highest asked for.
    pub first_token: u64,
    pub token: u64,
    pub inbox: Inbox,
    requests: BTreeMap<RequestId, Request>,
    last_request: u32,
    window: Window,
    /// The node has asked for no comparison, and no fetch of content, before these times.
    compare_at: Now,
    fill_at: Now,
    /// How many fetches of content have been answered during that pause and not replaced. The node has room for those.
    freed: usize,
}

impl Session {
    /// The subscription that a request was made on.
    pub fn channel_of(request: RequestId) -> Channel {
        (request >> 32) as Channel
    }

    /// When a stream that has not begun is given up. The subscription may still be behind offers on a thin link.
    fn start_by(&self, core: &Core) -> Now {
        let crossed = core.links.open.get(&self.conn).map_or(Now::ZERO, |link| link.due_at(self.subscribed_place));
        self.since.max(crossed) + START_PATIENCE + 2 * core.links.lag()
    }

    /// Gives the node its time to begin the stream, from when all that has been sent so far has reached it.
    fn await_start(&mut self, core: &mut Core) {
        self.subscribed_place = core.links.open.get(&self.conn).map_or(0, |link| link.place());
        self.since = core.clock.now;
        core.clock.wake(self.start_by(core));
    }

    /// Sends a fetch, and says how many bytes it took.
    fn ask(&mut self, core: &mut Core, request: Request, what: Fetch) -> u64 {
        self.last_request = self.last_request.wrapping_add(1);
        let id = u64::from(self.channel) << 32 | u64::from(self.last_request);
        let message = ToNode::Fetch { channel: self.channel, request: id, ty: request.ty.clone(), what };
        self.requests.insert(id, request);
        core.send(self.conn, &message)
    }

    /// Whether a fetch of content has yet to be answered.
    pub fn awaits_content(&self) -> bool {
        self.requests.values().any(|request| request.flight.is_some())
    }

    /// Takes out a fetch of content that has been answered.
    fn take_answered(&mut self, request: RequestId, now: Now) -> Option<Request> {
        self.freed = if now < self.fill_at { self.freed + 1 } else { 0 };
        self.requests.remove(&request)
    }

    /// The highest token for whose barrier the index has a type's heads, or else 0.
    pub fn passed_by(&self, ty: &TypeName) -> u64 {
        let covered = self.beat.map_or(0, |(covered, _)| covered);
        self.types.get(ty).filter(|followed| followed.matched).map_or(0, |followed| followed.token.max(covered))
    }

    /// The same for all types, those that are new included.
    pub fn passed_by_all(&self) -> u64 {
        self.beat.filter(|_| self.covers(0)).map_or(0, |(covered, _)| covered)
    }

    /// Whether the index has the heads of all that was saved before the barrier for `token`.
    pub fn covers(&self, token: u64) -> bool {
        self.beat.is_some_and(|(covered, _)| covered >= token) && self.types.values().all(|followed| followed.matched)
    }
}

/// The types whose changes the node is to send. Without room for content, heads alone keep the digest right.
fn followed<'a>(selection: &'a Selection, core: &Core) -> &'a Selection {
    static HEADS_ONLY: Selection = Selection::Only(BTreeSet::new());
    if core.room.level() == Level::Content { selection } else { &HEADS_ONLY }
}

impl Space {
    /// Dials, subscribes, and moves on to another node when this one fails.
    pub fn keep_session(&mut self, core: &mut Core) {
        if let Some(denial) = &mut self.denied
            && denial.unappealable_at.take_if(|at| core.clock.due(*at)).is_some()
        {
            denial.is_unappealable = true;
            self.syncs.deny();
        }
        let is_connected = self.session.as_ref().is_some_and(|session| core.using(session.conn) == Some(true));
        if self.route.turns_to_late_dial(core, is_connected) {
            self.end_session(core);
        }
        if self.session.as_ref().is_some_and(|session| core.using(session.conn).is_none()) {
            self.fail_session(core, "the connection ended");
        }
        if self.session.is_none() {
            self.begin_session(core);
        }
        let Some(session) = &self.session else { return };
        if core.using(session.conn) != Some(true) {
            if self.route.is_overtaken(core, session.conn) {
                self.fail_session(core, "the next owner answered first");
            }
            return;
        }
        if !session.subscribed {
            if core.links.openings.admits(self.id, core.clock.now) {
                self.subscribe(core);
            }
        } else if !session.started && session.inbox.is_empty() && core.clock.due(session.start_by(core)) {
            // The list of thousands of types is long on its way over a thin link.
            match core.links.open.get(&session.conn).is_some_and(|link| link.fragments.is_midway()) {
                true => self.session.iter_mut().for_each(|session| session.await_start(core)),
                false => self.fail_session(core, "the stream did not start"),
            }
        } else if session.covers(session.token)
            && session.requests.is_empty()
            && !core.is_blocked()
            && self.route.may_go_home(core)
        {
            self.end_session(core);
            self.route.restart();
        } else {
            self.tell_selection(core);
        }
    }

    fn begin_session(&mut self, core: &mut Core) {
        let denied_until = self.denied.as_ref().map_or(Now::ZERO, |denial| denial.backoff.until);
        if !core.clock.due(self.route.backoff.until.max(denied_until)) {
            let is_soon = denied_until < core.clock.now + KEPT_PAUSE;
            if let Some((conn, _)) = core.links.to(self.route.node()).filter(|_| is_soon) {
                core.using(conn);
            }
            return;
        }
        let node = self.route.node();
        let Some(conn) = core.dial(node) else { return self.route.remap(core, self.id, None) };
        core.last_channel = core.last_channel.wrapping_add(1);
        core.channels.insert(core.last_channel, self.id);
        core.links.openings.wait(self.id, conn);
        let mut inbox = Inbox::default();
        inbox.is_held = self.syncs.aftermath.is_held();
        self.session = Some(Session {
            node,
            conn,
            channel: core.last_channel,
            subscribed: false,
            subscribed_place: 0,
            since: core.clock.now,
            started: false,
            selection: Selection::from_iter([]),
            claims: Claims::new(),
            has_sent_samples: false,
            era: 0,
            types: BTreeMap::new(),
            beat: None,
            current_at: Now::ZERO,
            is_level: false,
            is_paused: false,
            first_token: 0,
            token: 0,
            inbox,
            requests: BTreeMap::new(),
            last_request: 0,
            window: Window::new(WINDOW_BYTES),
            compare_at: Now::ZERO,
            fill_at: Now::ZERO,
            freed: 0,
        });
    }

    fn subscribe(&mut self, core: &mut Core) {
        let (mut cursors, (groups, claims)) = (self.all_cursors(core), self.claims(core));
        cursors.retain(|ty, _| groups.is_empty() || ty.is_members());
        let Some(session) = &mut self.session else { return };
        // Changes to trees that are not listed yet would be thrown away, so a new device begins with heads alone.
        if self.joined.index_complete || self.members.name().is_some() {
            session.selection = followed(&self.joined.selection, core).clone();
        }
        (session.subscribed, session.claims) = (true, claims);
        self.denied.iter_mut().for_each(|denial| denial.unappealable_at = None);
        let unplaced =
            Vec::from_iter(cursors.keys().filter(|ty| !self.cursors.contains_key(ty) && !ty.is_members()).cloned());
        let mut opening = self.syncs.open(self.goal.clone(), !unplaced.is_empty());
        (opening.failed_relays, opening.groups) = (self.route.failed_relays(core.clock.now), groups);
        (session.first_token, session.token) = (opening.token, opening.token);
        let subscribe = ToNode::Subscribe {
            channel: session.channel,
            space: self.id,
            selection: session.selection.clone(),
            beat_ms: core.config.beat.as_millis().try_into().unwrap_or(u32::MAX),
            cursors: fitting(cursors),
            opening,
        };
        // The cursors of most types are the same.
        let (conn, frame) = (session.conn, subscribe.pack());
        self.meter.sent += frame.len() as u64;
        core.send_frame(conn, frame);
        if !unplaced.is_empty() {
            self.send_samples(core, unplaced);
        }
        self.session.iter_mut().for_each(|session| session.await_start(core));
        // A device that is shut out asks again and again, and would offer all that is saved each time.
        if !self.is_denied() {
            self.offers.restart();
        }
    }

    fn send_samples(&mut self, core: &mut Core, types: Vec<TypeName>) {
        let Some(session) = &mut self.session else { return };
        session.has_sent_samples = true;
        let sample = |ty: TypeName| {
            let from = Sample::first_prefix(core.store.summary(self.id, &ty).trees);
            let stubs = core.store.scan(self.id, &ty, from).take(2 * Sample::TREES).map_while(Result::ok);
            let marks = stubs.flat_map(|stub| Sample::mark(stub.known.iter())).collect();
            Sample { digest: core.store.digest(self.id, &ty), ty, from, marks }
        };
        let samples = types.into_iter().take(Sample::TYPES).map(sample).collect();
        self.meter.sent += core.send(session.conn, &ToNode::Samples { channel: session.channel, samples });
    }

    fn tell_selection(&mut self, core: &mut Core) {
        let Some(session) = &mut self.session else { return };
        let selection = followed(&self.joined.selection, core);
        let listed = |(ty, followed): (&TypeName, &Followed)| followed.has_heads() || !selection.contains(ty);
        if session.selection != *selection
            && (self.joined.index_complete || session.started && session.types.iter().all(listed))
        {
            session.selection = selection.clone();
            let select = ToNode::Select { channel: session.channel, selection: selection.clone() };
            self.meter.sent += core.send(session.conn, &select);
        }
    }

    fn start(&mut self, core: &mut Core, listed: Vec<(TypeName, u64)>) {
        let Some(session) = self.session.as_mut().filter(|session| !session.started) else { return };
        (session.started, session.since, session.era) = (true, core.clock.now, core.config.map.era());
        session
            .types
            .extend(listed.into_iter().map(|(ty, _)| (ty, Followed { is_listed: true, ..Followed::default() })));
        let nothing = TypeState { digest: instep_model::SetHash::default().digest(), trees: 0 };
        let mut unlisted: Claims = core.store.types(self.id).map(|(ty, _)| (ty.clone(), nothing)).collect();
        unlisted.append(&mut session.claims);
        unlisted.retain(|ty, _| !session.types.contains_key(ty));
        self.route.served_by(session.node);
        unlisted.iter().for_each(|(ty, state)| self.check_state(core, ty, *state));
        self.resume_downloads(core);
        self.wanted.clone().iter().for_each(|(tree, ty)| self.hurry_tree(core, ty, *tree));
    }

    /// Closes the subscription. What has arrived and is not yet applied is dropped; the cursors do not cover it.
    pub fn end_session(&mut self, core: &mut Core) -> Option<NodeIndex> {
        let session = self.session.take()?;
        core.channels.remove(&session.channel);
        core.links.openings.leave(self.id, core.clock.now);
        if session.subscribed {
            core.send(session.conn, &ToNode::Unsubscribe { channel: session.channel });
        }
        if session.started && core.clock.now > session.since + PROVEN_AFTER {
            self.route.worked();
        }
        core.clock.again();
        Some(session.node)
    }

    pub fn fail_session(&mut self, core: &mut Core, why: &str) {
        self.route.has_asked_in_vain |= self.session.as_ref().is_some_and(|session| session.subscribed);
        if let Some(node) = self.end_session(core) {
            tracing::debug!(space = ?self.id, node, why, "turning to another node");
            self.route.failed(core, node);
        }
    }

    /// Turns to another node if this one has lacked a payload for long. Its disk may have no room for it.
    ///
    /// Leaving ends the comparisons that are under way, and heads never wait for content. So it waits for those.
    fn leave_if_lacking(&mut self, core: &mut Core, key: &PayloadKey) {
        let has_heads = self.session.as_ref().is_some_and(|session| session.covers(0));
        if has_heads && self.lacked.is_too_long(key, core.clock.now) {
            self.fail_session(core, "the node lacks a payload");
        }
    }

    pub fn ended(&mut self, core: &mut Core, why: End) -> Result<()> {
        let Some(conn) = self.session.as_ref().map(|session| session.conn) else { return Ok(()) };
        match why {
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
            End::NotAMember => {
                let may_appeal = self.denied.as_ref().is_none_or(|it| !it.is_heard)
                    && self.members.role(&core.config.key.id()).is_some();
                let owners = core.config.map.owners(&self.id);
                // A relay takes no offers, so only an owner can hear the appeal.
                if let Some(relay) = self.end_session(core).filter(|node| may_appeal && !owners.contains(node)) {
                    let patience =
                        if self.route.has_tried_all() { Duration::ZERO } else { OWNER_PATIENCE + 4 * core.links.lag() };
                    self.denied.get_or_insert_default().unappealable_at = Some(core.clock.now + patience);
                    self.route.redirected(core, relay, &owners);
                    return Ok(());
                }
                self.route.worked();
                let appealed = may_appeal && self.appeal(core, conn)?;
                let denial = self.denied.get_or_insert_default();
                denial.is_final = !appealed;
                denial.backoff.pause_up_to(core, LONGEST_DENIAL_PAUSE);
                if appealed {
                    denial.backoff.until =
                        denial.backoff.until.max(core.clock.now + APPEAL_PATIENCE + 2 * core.links.lag());
                } else {
                    self.syncs.deny();
                    self.end_rest();
                }
            }
        }
        Ok(())
    }

    /// Offers the held membership, by which this device is a member: a cluster restored from a backup may lack it.
    fn appeal(&mut self, core: &mut Core, conn: ConnId) -> Result<bool> {
        let ty = TypeName::members();
        let Some(stub) = core.store.stub(self.id, &ty, self.members.tree())? else { return Ok(false) };
        let (mut frames, mut frame, held) = (Vec::new(), Vec::new(), self.held_records(core, &ty, &stub)?);
        for record in &held {
            record.encode(&mut frame);
            if frame.len() >= APPEAL_FRAME_BYTES {
                frames.push(std::mem::take(&mut frame));
            }
        }
        frames.extend(Some(frame).filter(|frame| !frame.is_empty()));
        self.denied.get_or_insert_default().appealed = held.iter().map(|record| record.change.id()).collect();
        for records in &frames {
            self.meter.sent +=
                core.send(conn, &ToNode::Offer { space: self.id, standing: None, records: records.clone().into() });
        }
        Ok(!frames.is_empty())
    }

    /// Subscribes again once the node has decided on all the membership that it was offered.
    pub fn hear_appeal(&mut self, verdicts: &[(ChangeId, Verdict)]) {
        let Some(denial) = self.denied.as_mut().filter(|denial| !denial.appealed.is_empty()) else { return };
        // Verdicts on the outbox come in between, and say nothing of the appeal.
        for (id, verdict) in verdicts {
            let is_put_off = matches!(verdict, Verdict::Unavailable | Verdict::Crowded);
            if denial.appealed.remove(id) && is_put_off {
                return denial.appealed.clear();
            }
        }
        if denial.appealed.is_empty() {
            denial.is_heard = true;
            self.ask_again();
        }
    }

    /// Takes in that a node has admitted the device.
    pub fn end_denial(&mut self) {
        if self.denied.take().is_some_and(|denial| denial.is_final) {
            self.offers.restart();
        }
    }

    /// Ends the pause after a denial.
    pub fn ask_again(&mut self) {
        if let Some(denial) = &mut self.denied {
            denial.backoff.until = Now::ZERO;
        }
    }

    pub fn is_denied(&self) -> bool {
        self.denied.as_ref().is_some_and(|denial| denial.is_final)
    }

    /// Whether the app is told that the device is no member.
    pub fn is_shut_out(&self) -> bool {
        self.denied.as_ref().is_some_and(|denial| denial.is_final || denial.is_unappealable)
    }

    /// Whether the cluster is known to have all the membership that is held here.
    pub fn membership_agreed(&self, core: &Core) -> bool {
        let members = self.session.as_ref().and_then(|session| session.types.get(&TypeName::members()));
        let rescued = self.outbox.unsaved.first().is_some_and(|seq| *seq < self.outbox.next_seq(Lane::LostMembers));
        !rescued && (self.is_denied() || members.is_some_and(|followed| followed.matched) && self.has_members(core))
    }

    /// Asks for heads and content, as far as the node and the inbox allow.
    pub fn fetch(&mut self, core: &mut Core) -> Result<()> {
        let Some(session) = self.session.as_ref().filter(|session| session.started) else { return Ok(()) };
        let (compare_at, fill_at, freed) = (session.compare_at, session.fill_at, session.freed);
        if session.covers(0) && !core.store.needs_scrub() {
            self.set_index_complete(core, true)?;
        }
        if core.clock.due(compare_at) {
            self.compare(core)?;
        }
        // Heads never wait for content, so content takes none of the room that a comparison is waiting for.
        if core.clock.due(compare_at) && (core.clock.due(fill_at) || freed > 0) {
            self.fill(core)?;
        }
        Ok(())
    }
}
