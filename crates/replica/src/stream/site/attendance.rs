//! The channel on which a device at a box asks an owner what no box can prove, such as `Locate` and `LookUp`,
//! and for the pinned objects of skipped types, of which a box has only the heads.
//!
//! All the devices at a site share one uplink, so it is open only while there are questions.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_wire::{Backoff, BootId, Challenge, Channel, ConnId, Now, ToNode};

use crate::{core::Core, outbox::Local, route::Route, stream::Line};

/// An owner has this long to let the device attend.
const PATIENCE: Duration = Duration::from_secs(4);
/// The channel is closed once nothing has been asked for this long.
const IDLE: Duration = Duration::from_secs(20);
const PAUSES: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    /// It is not dialled before this time.
    Closed(Now),
    Dialling,
    Asked(Now),
    /// Since this time its line has sent so many bytes.
    Open(Now, u64),
}

#[derive(Debug)]
pub(in crate::stream) struct Attendance {
    /// It keeps what is sent until the channel is open. Each attempt has a new channel, which tells the askers to ask again.
    pub line: Line,
    state: State,
    /// The boot of the owner that has last let the device attend.
    boot: BootId,
    failures: u32,
    /// What earlier channels have sent.
    sent_bytes: u64,
}

fn new_line(core: &mut Core, local: &Local, node: NodeIndex) -> Line {
    let mut line = Line::new(node, ConnId(0), core.open_channel(local.id()));
    line.hold();
    line
}

impl Attendance {
    pub fn new(core: &mut Core, local: &Local, node: NodeIndex) -> Self {
        let line = new_line(core, local, node);
        Self { line, state: State::Closed(Now::ZERO), boot: BootId::default(), failures: 0, sent_bytes: 0 }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes + self.line.sent_bytes()
    }

    pub fn open_channel(&self) -> Option<(ConnId, Channel)> {
        matches!(self.state, State::Open(..)).then_some((self.line.conn, self.line.channel))
    }

    /// Ends the channel for good.
    pub fn close(&mut self, core: &mut Core, has_left: bool) {
        if matches!(self.state, State::Asked(_) | State::Open(..)) {
            core.send(self.line.conn, &ToNode::Unsubscribe { channel: self.line.channel, has_left });
        }
        core.close_channel(self.line.channel);
    }

    /// Has further questions go to `node`, on a new channel.
    pub fn turn_to(&mut self, core: &mut Core, local: &Local, node: NodeIndex) {
        self.close(core, false);
        self.sent_bytes = self.sent_bytes();
        self.line = new_line(core, local, node);
        self.state =
            State::Closed(core.clock.now + self.failures.checked_sub(1).map_or(Now::ZERO, |it| PAUSES.after(it)));
        core.clock.again();
    }

    /// Takes in that its owner has failed it.
    pub fn fail(&mut self, core: &mut Core, local: &Local, route: &Route) {
        self.failures = self.failures.saturating_add(1);
        let next = route.owner(self.failures as usize);
        self.turn_to(core, local, if next == self.line.node { route.owner(self.failures as usize + 1) } else { next });
    }

    /// Whether it answers in the order of this log. A node that has started again may have copied its log from another.
    pub fn speaks_for(&self, log: (NodeIndex, BootId)) -> bool {
        (self.line.node, self.boot) == log
    }

    /// Takes in the owner's answer to the challenge behind `Attend`.
    pub fn note_attending(&mut self, core: &mut Core, boot: BootId) {
        if matches!(self.state, State::Asked(_)) {
            self.line.release(core);
            self.state = State::Open(core.clock.now, self.line.sent_bytes());
            self.boot = boot;
            self.failures = 0;
        }
    }

    /// Opens and closes the channel as it is needed. It is open while anything `is_awaited` on it.
    pub fn tend(&mut self, core: &mut Core, local: &Local, route: &Route, is_awaited: bool) {
        let (now, Line { node, channel, .. }) = (core.clock.now, &self.line);
        let (node, channel) = (*node, *channel);
        if let State::Closed(until) = self.state {
            if !(is_awaited || self.line.has_held()) || !core.clock.due(until) {
                return;
            }
            self.line.conn = core.dial(node).unwrap_or(ConnId(0));
            self.state = State::Dialling;
        }
        match (self.state, core.using(self.line.conn)) {
            (_, None) => self.fail(core, local, route),
            (State::Dialling, Some(true)) => {
                let (selection, map_version) = (local.trees().selection().clone(), core.config.map.version);
                let report = Some(local.report());
                let attend = ToNode::Attend { channel, space: local.id(), selection, map_version, report };
                let challenge = ToNode::Challenge { channel, request: 0, challenge: Challenge([0; 32]) };
                self.sent_bytes += core.send(self.line.conn, &attend) + core.send(self.line.conn, &challenge);
                self.state = State::Asked(now);
                core.clock.wake(now + PATIENCE);
            }
            (State::Asked(at), _) if core.clock.due(at + PATIENCE + 2 * core.links.lag()) => {
                self.fail(core, local, route)
            }
            (State::Open(_, bytes), _) if is_awaited || bytes != self.line.sent_bytes() => {
                self.state = State::Open(now, self.line.sent_bytes());
            }
            (State::Open(since, _), _) if core.clock.due(since + IDLE) => self.turn_to(core, local, node),
            _ => {}
        }
    }
}
