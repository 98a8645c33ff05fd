//! The machine on which the shipped backup and restore run. They block, so the world goes on inside their waits.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_backup::{Heard, Link as CommandLink, Network};
use instep_model::ClusterMap;
use instep_wire::{ConnId, Now, ToDevice, ToNode, decode, encode, limits};

use crate::{
    Host, Link, World,
    machine::Kind,
    ms,
    process::{Input, Process},
};

/// What has come for the command.
pub(crate) type Inbox = VecDeque<Input>;

/// A world, and whatever is to happen in it while a command waits.
pub trait Stage {
    /// The world.
    fn world(&mut self) -> &mut World;

    /// Is called before each message that the command gets. Returns false to kill the command.
    fn before_message(&mut self) -> bool {
        true
    }

    /// Is called after each moment in which the command has waited. Returns false to kill the command.
    fn while_waiting(&mut self) -> bool {
        true
    }
}

impl Stage for World {
    fn world(&mut self) -> &mut World {
        self
    }
}

/// A [`Stage`] with a closure for what happens before each message.
pub struct Meanwhile<'a, F>(pub &'a mut World, pub F);

impl<F: FnMut(&mut World) -> bool> Stage for Meanwhile<'_, F> {
    fn world(&mut self) -> &mut World {
        self.0
    }

    fn before_message(&mut self) -> bool {
        self.1(self.0)
    }
}

/// A [`Stage`] with a closure for what happens in each moment, for a command that runs until it is killed.
pub struct During<'a, F>(pub &'a mut World, pub F);

impl<F: FnMut(&mut World) -> bool> Stage for During<'_, F> {
    fn world(&mut self) -> &mut World {
        self.0
    }

    fn while_waiting(&mut self) -> bool {
        self.1(self.0)
    }
}

struct Connection {
    conn: ConnId,
    /// `None` once it is up.
    queued: Option<Vec<Bytes>>,
    heard: Now,
    moved_at: Now,
}

pub(crate) struct Command<'a> {
    stage: &'a mut dyn Stage,
    host: Host,
    map: ClusterMap,
    now: Now,
    heartbeat_at: Now,
    dials: u64,
    connections: BTreeMap<CommandLink, Connection>,
}

impl<'a> Command<'a> {
    pub(crate) fn start(stage: &'a mut dyn Stage) -> Self {
        let world = stage.world();
        let host = world.add_machine("command".into(), Kind::Command, Link::LAN);
        world.machines[host.0].key = world.admin.clone();
        world.start(host);
        // As the real command does, it goes by the map that the nodes have in force.
        let is_superseded =
            |node: &Host| world.map().superseded.iter().any(|it| world.nodes[usize::from(it.index)] == *node);
        let maps = world
            .nodes
            .iter()
            .filter(|node| !is_superseded(node))
            .filter_map(|node| Some(world.try_node(*node)?.status()));
        let in_force = maps.max_by_key(|status| (status.confirmed, status.map.version)).map(|status| status.map);
        let (map, now) = (in_force.unwrap_or_else(|| world.map().clone()), world.now);
        Self { stage, host, map, now, heartbeat_at: now, dials: 0, connections: BTreeMap::new() }
    }

    fn next_input(&mut self) -> Option<Input> {
        match &mut self.stage.world().machines[self.host.0].process {
            Some(Process::Command(inbox)) => inbox.pop_front(),
            _ => None,
        }
    }

    fn take(&mut self, input: Input) -> Option<Heard<CommandLink>> {
        let conn = match input {
            Input::Connected { conn, .. }
            | Input::Received(conn, _)
            | Input::Arriving(conn, _)
            | Input::Closed(conn) => conn,
            Input::DialFailed(dial) => ConnId(dial),
            Input::Sent(..) | Input::OtherMap(_) | Input::Tick => return None,
        };
        let (&link, connection) = self.connections.iter_mut().find(|(_, it)| it.conn == conn)?;
        connection.heard = self.now;
        if matches!(input, Input::Arriving(..)) {
            connection.moved_at = self.now;
        }
        match input {
            Input::DialFailed(_) | Input::Closed(_) => return Some((link, Err("the link has ended".into()))),
            Input::Received(_, frame) if !frame.is_empty() => {
                match decode(&frame).expect("a node's frames can be decoded") {
                    ToDevice::Map(map) if map.version > self.map.version => self.map = map,
                    message => return Some((link, Ok(message))),
                }
            }
            _ => {}
        }
        for frame in connection.queued.take().unwrap_or_default() {
            self.stage.world().send(self.host, conn, frame);
        }
        None
    }

    /// Lets a moment pass, and gives a node that has been silent for too long.
    fn wait(&mut self) -> Option<Heard<CommandLink>> {
        let world = self.stage.world();
        if world.now >= self.heartbeat_at {
            self.heartbeat_at = world.now + limits::HEARTBEAT;
            for connection in self.connections.values() {
                world.send(self.host, connection.conn, Bytes::new());
            }
        }
        let silent = self.connections.iter().find(|(_, it)| self.now > it.heard + limits::node_silence(ms(0)));
        world.run_for(ms(2));
        self.now = world.now;
        silent.map(|(link, _)| (*link, Err("it is silent".into())))
    }
}

impl Network for Command<'_> {
    fn map(&self) -> &ClusterMap {
        &self.map
    }

    fn now(&self) -> Now {
        self.now
    }

    fn link_moved_at(&self, link: CommandLink) -> Now {
        self.connections.get(&link).map_or(Now::ZERO, |connection| connection.moved_at)
    }

    fn send_on(&mut self, link: CommandLink, message: ToNode) {
        let world = self.stage.world();
        let connection = self.connections.entry(link).or_insert_with(|| {
            self.dials += 1;
            world.dial(self.host, self.dials, world.nodes[usize::from(link.node)]);
            Connection { conn: ConnId(self.dials), queued: Some(Vec::new()), heard: self.now, moved_at: self.now }
        });
        match &mut connection.queued {
            Some(queued) => queued.push(encode(&message)),
            None => world.send(self.host, connection.conn, encode(&message)),
        }
    }

    fn close_link(&mut self, link: CommandLink) {
        if let Some(connection) = self.connections.remove(&link) {
            self.stage.world().close(self.host, connection.conn);
        }
    }

    fn receive_on_any(&mut self, patience: Duration) -> instep_backup::Result<Option<Heard<CommandLink>>> {
        let deadline = self.now + patience;
        loop {
            let heard = match self.next_input() {
                Some(input) => self.take(input),
                None if self.now >= deadline => return Ok(None),
                None => {
                    let silent = self.wait();
                    if !self.stage.while_waiting() {
                        return Err(instep_backup::Error::Interrupted);
                    }
                    self.now = self.stage.world().now;
                    silent
                }
            };
            if heard.is_some() {
                return if self.stage.before_message() { Ok(heard) } else { Err(instep_backup::Error::Interrupted) };
            }
        }
    }
}

impl Drop for Command<'_> {
    fn drop(&mut self) {
        let world = self.stage.world();
        world.abandon_connections(self.host, true);
        world.machines[self.host.0].process = None;
        world.machines[self.host.0].retired = true;
    }
}
