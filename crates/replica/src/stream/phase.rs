//! A session with one node. Each phase has only the state that means something in it.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use instep_model::{NodeIndex, Selection, SpaceId, TypeName};
use instep_wire::{Channel, ConnId, Differing, Now, RequestId, Sample, SiteChoice, ToNode};

use super::{
    Following, Inbox, Position,
    claims::{self, Claims, fitting},
    site::AtSite,
};
use crate::{
    core::{Core, Level},
    outbox::Local,
    trees::Trees,
};

/// A node that has not begun the stream in this time is passed over.
const START_PATIENCE: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) enum Phase {
    /// It pauses after failures or a denial, or is about to dial.
    #[default]
    Idle,
    /// It waits for its connection, or for its turn to subscribe.
    Dialling(Line),
    /// It has subscribed, and the node has yet to begin the stream.
    Opening(Box<Opening>),
    Following(Box<Following>),
}

impl Phase {
    pub fn line(&self) -> Option<&Line> {
        match self {
            Self::Dialling(line) => Some(line),
            _ => self.subscription().map(|subscription| &subscription.line),
        }
    }

    pub fn subscription(&self) -> Option<&Subscription> {
        match self {
            Self::Idle | Self::Dialling(_) => None,
            Self::Opening(opening) => Some(&opening.subscription),
            Self::Following(following) => Some(&following.subscription),
        }
    }

    pub fn subscription_mut(&mut self) -> Option<&mut Subscription> {
        match self {
            Self::Idle | Self::Dialling(_) => None,
            Self::Opening(opening) => Some(&mut opening.subscription),
            Self::Following(following) => Some(&mut following.subscription),
        }
    }
}

/// The way to a session's node.
#[derive(Debug)]
pub(super) struct Line {
    pub node: NodeIndex,
    pub conn: ConnId,
    pub channel: Channel,
    sent_bytes: u64,
    last_request: u32,
    /// What waits to be sent, while its channel is not open.
    held: Option<Vec<Bytes>>,
}

impl Line {
    pub fn new(node: NodeIndex, conn: ConnId, channel: Channel) -> Self {
        Self { node, conn, channel, sent_bytes: 0, last_request: 0, held: None }
    }

    /// Keeps all that is sent, until [`Line::release`].
    pub fn hold(&mut self) {
        self.held = Some(Vec::new());
    }

    pub fn has_held(&self) -> bool {
        self.held.as_ref().is_some_and(|held| !held.is_empty())
    }

    pub fn release(&mut self, core: &mut Core) {
        for frame in self.held.take().unwrap_or_default() {
            self.send_frame(core, frame);
        }
    }

    /// An id that no other request has, and that tells [its channel](super::channel_of).
    pub fn next_request(&mut self) -> RequestId {
        self.last_request = self.last_request.wrapping_add(1);
        u64::from(self.channel) << 32 | u64::from(self.last_request)
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn send(&mut self, core: &mut Core, message: &ToNode) {
        self.send_frame(core, instep_wire::encode(message));
    }

    fn send_frame(&mut self, core: &mut Core, frame: Bytes) {
        if let Some(held) = &mut self.held {
            held.push(frame);
            return core.clock.again();
        }
        self.sent_bytes += frame.len() as u64;
        core.send_frame(self.conn, frame);
    }
}

/// What the node has been told, and what it has sent that is not yet applied.
#[derive(Debug)]
pub(super) struct Subscription {
    pub line: Line,
    pub inbox: Inbox,
    /// Set if its line leads to a site's box.
    pub site: Option<Box<AtSite>>,
    selection: Selection,
    is_paused: bool,
    /// Whether the node has been asked not to hand the device on before its digests match.
    is_kept: bool,
    has_sent_samples: bool,
    first_token: u64,
    token: u64,
}

/// The types whose changes the node is to send. Without room for content, heads alone keep the digest right.
fn followed<'a>(trees: &'a Trees, core: &Core, takes_heads_first: bool) -> &'a Selection {
    static HEADS_ONLY: LazyLock<Selection> = LazyLock::new(|| Selection::from_iter([]));
    if core.room.level() == Level::Content && !takes_heads_first { trees.selection() } else { &HEADS_ONLY }
}

impl Subscription {
    /// The token of its own barrier.
    pub fn first_token(&self) -> u64 {
        self.first_token
    }

    /// The highest token that has been asked for.
    pub fn token(&self) -> u64 {
        self.token
    }

    /// Whether the node may have placed a cursor by a sample, which proves nothing of the other trees.
    pub fn has_sent_samples(&self) -> bool {
        self.has_sent_samples
    }

    pub fn ask_barrier(&mut self, core: &mut Core, token: u64) {
        assert!(token > self.token, "tokens only grow");
        self.token = token;
        let Some(site) = &mut self.site else {
            return self.line.send(core, &ToNode::Sync { channel: self.line.channel, token });
        };
        site.challenge(core, &mut self.line, token);
        site.ask_round(core, &mut self.line);
    }

    /// Has large payloads asked for here. A box has none of the types that the device skips.
    pub fn direct_downloads(&self, core: &mut Core, local: &mut Local) {
        let aside = self.site.as_ref().map(|site| (local.trees().selection().clone(), site.attendance.open_channel()));
        local.downloads_mut().fetch_from(core, (self.line.conn, self.line.channel), aside);
    }

    /// The way to a node whose answers count.
    pub fn line_to_node(&mut self) -> &mut Line {
        self.site.as_mut().map_or(&mut self.line, |site| &mut site.attendance.line)
    }

    pub fn set_paused(&mut self, core: &mut Core, is_paused: bool) {
        if std::mem::replace(&mut self.is_paused, is_paused) != is_paused {
            self.line.send(core, &ToNode::Pause { channel: self.line.channel, is_paused });
        }
    }

    /// Lets the node hand a far device on, now that its digests match.
    pub fn note_match(&mut self, core: &mut Core) {
        if std::mem::take(&mut self.is_kept) {
            self.line.send(core, &ToNode::Matched { channel: self.line.channel });
        }
    }

    /// Tells the node of a selection that is new to it.
    pub fn follow(&mut self, core: &mut Core, trees: &Trees, takes_heads_first: bool) {
        let selection = followed(trees, core, takes_heads_first);
        if self.selection != *selection {
            self.selection = selection.clone();
            self.line.send(core, &ToNode::Select { channel: self.line.channel, selection: selection.clone() });
        }
    }

    pub fn send_samples(&mut self, core: &mut Core, space: SpaceId, types: Vec<TypeName>) {
        self.has_sent_samples = true;
        let sample = |ty: TypeName| {
            let from = Sample::first_prefix(core.store.summary(space, &ty).trees);
            let stubs = core.store.scan(space, &ty, from).take(2 * Sample::TREES).map_while(Result::ok);
            let marks = stubs.flat_map(|stub| Sample::mark(stub.known.iter())).collect();
            Sample { digest: core.store.digest(space, &ty), ty, from, marks }
        };
        let samples = types.into_iter().take(Sample::TYPES).map(sample).collect();
        self.line.send(core, &ToNode::Samples { channel: self.line.channel, samples });
    }
}

#[derive(Debug)]
pub(super) struct Opening {
    pub subscription: Subscription,
    pub claims: Claims,
    /// When the last of what the node needs was sent, and where that ends on the connection.
    sent_at: Now,
    sent_to: u64,
}

impl Opening {
    /// Subscribes from the stored `position`. A box is told only the cursors, since it is never compared with.
    pub fn subscribe(
        core: &mut Core,
        mut line: Line,
        trees: &Trees,
        position: &Position,
        terms: instep_wire::Opening,
        (mut site, takes_heads_first): (Option<Box<AtSite>>, bool),
    ) -> Self {
        let (space, token) = (trees.space(), terms.token);
        let is_kept = terms.is_far;
        let (groups, claims) = if site.is_some() { Default::default() } else { claims::of(&core.store, space) };
        let mut cursors = position.all_cursors(core, trees);
        cursors.retain(|ty, _| groups.is_empty() || ty.is_members());
        let selection = followed(trees, core, takes_heads_first && site.is_some()).clone();
        let is_unplaced = |ty: &&TypeName| !position.has_cursor(ty) && !ty.is_members() && site.is_none();
        let unplaced = Vec::from_iter(cursors.keys().filter(is_unplaced).cloned());
        if site.is_some() {
            cursors.retain(|_, cursor| !cursor.heads.0.is_empty());
            cursors.values_mut().for_each(|cursor| *cursor = std::mem::take(&mut cursor.heads).into());
        }
        // A new type's index might not fit, and would hold up the heads that let the outbox free its room. A comparison can wait.
        let is_replica = core.room.level() == Level::Content;
        let beat = if site.is_some() { SiteChoice::beat(core.beat()) } else { core.beat() };
        let subscribe = ToNode::Subscribe {
            channel: line.channel,
            space,
            selection: selection.clone(),
            beat_ms: beat.as_millis().try_into().unwrap_or(u32::MAX),
            cursors: fitting(cursors),
            opening: Box::new(instep_wire::Opening { has_samples: !unplaced.is_empty(), groups, is_replica, ..terms }),
        };
        // The cursors of most types are the same.
        line.send_frame(core, subscribe.pack());
        if let Some(site) = &mut site {
            site.challenge(core, &mut line, token);
        }
        let mut subscription = Subscription {
            line,
            site,
            inbox: Inbox::new(core),
            selection,
            is_paused: false,
            is_kept,
            has_sent_samples: false,
            first_token: token,
            token,
        };
        if !unplaced.is_empty() {
            subscription.send_samples(core, space, unplaced);
        }
        let mut opening = Self { subscription, claims, sent_at: Now::ZERO, sent_to: 0 };
        opening.await_start(core);
        opening
    }

    /// Answers a node that has found these `groups` to differ.
    pub fn send_cursors(&mut self, core: &mut Core, trees: &Trees, position: &Position, groups: &Differing) {
        let cursors =
            position.all_cursors(core, trees).into_iter().filter(|(ty, _)| !ty.is_members() && groups.has(ty));
        self.claims.retain(|ty, _| !groups.has(ty));
        let line = &mut self.subscription.line;
        line.send_frame(core, ToNode::Cursors { channel: line.channel, cursors: fitting(cursors) }.pack());
        self.await_start(core);
    }

    /// Says false once the node has had its time to begin the stream.
    pub fn keep_waiting(&mut self, core: &mut Core, trees: &Trees) -> bool {
        if !self.subscription.inbox.is_empty() || !core.clock.due(self.start_by(core)) {
            self.subscription.follow(core, trees, false);
            return true;
        }
        // The list of thousands of types is long on its way over a thin link.
        let is_arriving =
            core.links.open.get(&self.subscription.line.conn).is_some_and(|link| link.fragments.is_midway());
        if is_arriving {
            self.await_start(core);
        }
        is_arriving
    }

    /// When a stream that has not begun is given up. The subscription may still be behind offers on a thin link.
    fn start_by(&self, core: &Core) -> Now {
        let link = core.links.open.get(&self.subscription.line.conn);
        self.sent_at.max(link.map_or(Now::ZERO, |link| link.due_at(self.sent_to)))
            + START_PATIENCE
            + 2 * core.links.lag()
    }

    /// Gives the node its time, from when all that has been sent so far has reached it.
    fn await_start(&mut self, core: &mut Core) {
        self.sent_to = core.links.open.get(&self.subscription.line.conn).map_or(0, |link| link.place());
        self.sent_at = core.clock.now;
        core.clock.wake(self.start_by(core));
    }
}
