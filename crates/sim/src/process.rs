//! One face for the kinds of state machine that a simulated machine can run.

use bytes::Bytes;
use instep_disk::Job;
use instep_model::{DeviceId, NodeIndex};
use instep_node::{DialId, Incoming, Node};
use instep_replica::Replica;
use instep_wire::{ConnId, Now, Protocol};

use crate::{boxes::BoxProcess, command::Inbox, operator::Operator};

pub(crate) enum Process {
    Node(Box<Node>),
    Device(Box<Replica>),
    Box(Box<BoxProcess>),
    Operator(Box<Operator>),
    Command(Inbox),
}

/// What a process asks of its machine.
pub(crate) enum Action {
    Dial(u64, NodeIndex),
    DialBox(u64, DeviceId),
    Send(ConnId, Bytes),
    Close(ConnId),
    Job(Job),
    Tell(instep_replica::Event),
    Exit(String),
    /// A node has set its log apart.
    Reopen,
}

/// What a machine tells its process.
#[derive(Debug)]
pub(crate) enum Input {
    Connected {
        conn: ConnId,
        peer: DeviceId,
        dial: Option<u64>,
        protocol: Protocol,
    },
    DialFailed(u64),
    /// An unknown key at a node's address has shown this map.
    OtherMap(Box<instep_model::ClusterMap>),
    Received(ConnId, Bytes),
    Arriving(ConnId, usize),
    Sent(ConnId, usize),
    Closed(ConnId),
    Tick,
}

fn decoded(frame: Bytes) -> Incoming {
    instep_node::decode(frame).expect("a node can decode what devices and nodes send it")
}

pub(crate) fn drive_replica(replica: &mut Replica, input: Input, now: Now) {
    match input {
        Input::Connected { conn, protocol, .. } => {
            replica.connected(conn, now);
            replica.greeted(conn, protocol.capabilities());
        }
        Input::OtherMap(map) => replica.learn_map(*map),
        Input::DialFailed(dial) => replica.closed(ConnId(dial), now),
        Input::Received(conn, frame) => replica.received(conn, frame, now),
        Input::Arriving(conn, bytes) => replica.arriving(conn, bytes, now),
        Input::Sent(conn, bytes) => replica.sent(conn, bytes, now),
        Input::Closed(conn) => replica.closed(conn, now),
        Input::Tick => replica.tick(now),
    }
}

pub(crate) fn poll_replica(replica: &mut Replica, now: Now) -> Option<Action> {
    Some(match replica.poll(now)? {
        instep_replica::Output::Send { conn, frame } => Action::Send(conn, frame),
        instep_replica::Output::Close { conn } => Action::Close(conn),
        instep_replica::Output::Dial { conn, node, .. } if node.index == NodeIndex::MAX => {
            Action::DialBox(conn.0, node.id)
        }
        instep_replica::Output::Dial { conn, node, .. } => Action::Dial(conn.0, node.index),
        instep_replica::Output::Job(job) => Action::Job(job),
        instep_replica::Output::Event(event) => Action::Tell(event),
    })
}

impl Process {
    pub(crate) fn handle(&mut self, input: Input, now: Now) {
        match self {
            Self::Node(node) => match input {
                Input::Connected { conn, peer, dial, protocol } => {
                    node.connected(conn, peer, dial.map(DialId), now);
                    node.greeted(conn, protocol.capabilities());
                }
                Input::OtherMap(map) => node.learn_map(*map, now),
                Input::DialFailed(dial) => node.dial_failed(DialId(dial), now),
                Input::Received(conn, frame) => node.received(conn, decoded(frame), now),
                Input::Arriving(conn, _) => node.received(conn, decoded(Bytes::new()), now),
                Input::Sent(conn, bytes) => node.sent(conn, bytes, now),
                Input::Closed(conn) => node.closed(conn, now),
                Input::Tick => node.tick(now),
            },
            Self::Device(replica) => drive_replica(replica, input, now),
            Self::Box(running) => running.handle(input, now),
            Self::Operator(operator) => operator.handle(input, now),
            Self::Command(inbox) => inbox.push_back(input),
        }
    }

    pub(crate) fn poll(&mut self, now: Now) -> Option<Action> {
        Some(match self {
            Self::Node(node) if node.short_trees() > 0 => {
                panic!("a stream left out a saved change, which only a comparison of digests found")
            }
            Self::Node(node) => match node.poll(now)? {
                instep_node::Output::Send { conn, frame } => Action::Send(conn, frame.joined()),
                instep_node::Output::Close { conn } => Action::Close(conn),
                instep_node::Output::Dial { dial, node } => Action::Dial(dial.0, node.index),
                instep_node::Output::Job(job) => Action::Job(job),
                instep_node::Output::Fatal(instep_node::Error::Damaged) => Action::Reopen,
                instep_node::Output::Fatal(error) => Action::Exit(error.to_string()),
            },
            Self::Device(replica) => poll_replica(replica, now)?,
            Self::Box(running) => running.poll(now)?,
            Self::Operator(operator) => operator.poll()?,
            Self::Command(_) => return None,
        })
    }

    pub(crate) fn next_wake(&mut self) -> Option<Now> {
        match self {
            Self::Node(node) => Some(node.next_wake()),
            Self::Device(replica) => replica.next_wake(),
            Self::Box(running) => Some(running.next_wake()),
            Self::Operator(operator) => operator.next_wake(),
            Self::Command(_) => None,
        }
    }
}
