//! A member that runs no replica, and asks any node or box for everything, whatever its grant says.
//!
//! It knows every object and payload. It also subscribes anew on a channel whose requests are still on their way, perhaps to
//! another space. A node has passed a barrier before it answers a new connection, so on that even old content is a secret.

use instep_model::{Heads, Prefix, Selection, Since, SpaceId};
use instep_wire::{ConnId, Fetch, LookUp, Opening, PayloadMessage, PayloadPart, ToDevice, ToNode, decode, encode};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    Host, Link, World,
    machine::Kind,
    process::{Input, Process},
    world::Event,
};

const CHANNEL: instep_wire::Channel = 1;

pub(crate) struct Snoop {
    host: Host,
    spaces: Vec<SpaceId>,
    requests: u64,
    visit: Option<Visit>,
}

/// One connection.
struct Visit {
    conn: ConnId,
    to: Host,
    /// How many changes were saved when it was dialled.
    saved: usize,
    is_up: bool,
    subscribed: Option<SpaceId>,
}

impl World {
    /// Starts one, which has no role yet. It goes on until [`World::end_snooping`].
    pub fn add_snoop(&mut self, spaces: &[SpaceId]) -> Host {
        let host = self.add_machine("snoop".into(), Kind::Command, Link::WIFI);
        self.start(host);
        if self.snoops.is_empty() {
            self.schedule(self.now, Event::Call(Self::snoop));
        }
        self.snoops.push(Snoop { host, spaces: spaces.into(), requests: 0, visit: None });
        host
    }

    pub(crate) fn snoop_hosts(&self) -> impl Iterator<Item = Host> {
        self.snoops.iter().map(|snoop| snoop.host)
    }

    /// Stops them all.
    pub fn end_snooping(&mut self) {
        for Snoop { host, .. } in std::mem::take(&mut self.snoops) {
            self.abandon_connections(host, true);
            self.machines[host.0].process = None;
            self.machines[host.0].retired = true;
        }
    }

    fn snoop(&mut self) {
        let mut snoops = std::mem::take(&mut self.snoops);
        for snoop in &mut snoops {
            snoop.listen(self);
            snoop.ask(self);
        }
        if !snoops.is_empty() {
            let pause = self.jitter(0..400_000);
            self.schedule(self.now + pause, Event::Call(Self::snoop));
        }
        self.snoops = snoops;
    }
}

impl Snoop {
    fn listen(&mut self, world: &mut World) {
        let Some(Process::Command(inbox)) = &mut world.machines[self.host.0].process else { return };
        for input in std::mem::take(inbox) {
            let Some(visit) = &mut self.visit else { return };
            match input {
                Input::Connected { conn, .. } if conn == visit.conn => visit.is_up = true,
                Input::DialFailed(dial) if dial == visit.conn.0 => self.visit = None,
                Input::Closed(conn) if conn == visit.conn => self.visit = None,
                Input::Received(conn, frame) if conn == visit.conn && !frame.is_empty() => {
                    // A box goes by the last members that it has heard of, and so do the nodes of a cluster that is put back.
                    if !world.is_box(visit.to) && !world.record.is_restored() {
                        world.check_has_no_secret((visit.to, self.host), &frame, |written| written.max(visit.saved));
                    }
                    if matches!(decode(&frame), Ok(ToDevice::Ended { .. })) {
                        self.leave(world);
                    }
                }
                _ => {}
            }
        }
    }

    fn leave(&mut self, world: &mut World) {
        if let Some(visit) = self.visit.take() {
            world.close(self.host, visit.conn);
        }
    }

    fn ask(&mut self, world: &mut World) {
        if world.random.random_ratio(1, 40) {
            self.leave(world);
        }
        self.requests += 1;
        let Some(visit) = &mut self.visit else {
            let servers = [&world.nodes[..], &world.boxes(), &world.boxes()].concat();
            let to = *servers.choose(&mut world.random).expect("there are nodes");
            world.dial(self.host, self.requests, to);
            let (conn, saved) = (ConnId(self.requests), world.record.saved.len());
            self.visit = Some(Visit { conn, to, saved, is_up: false, subscribed: None });
            return;
        };
        if !visit.is_up {
            return;
        }
        let mut messages = visit.subscribed.map(|space| requests(world, space, self.requests << 8)).unwrap_or_default();
        if visit.subscribed.is_none() || world.random.random_ratio(1, 12) {
            let space = *self.spaces.choose(&mut world.random).expect("it snoops somewhere");
            let unsubscribe = ToNode::Unsubscribe { channel: CHANNEL, has_left: false };
            messages.extend(visit.subscribed.replace(space).map(|_| unsubscribe));
            messages.push(subscription(world, space));
        }
        world.send(self.host, visit.conn, Default::default());
        for message in messages {
            world.send(self.host, visit.conn, encode(&message));
        }
    }
}

fn subscription(world: &mut World, space: SpaceId) -> ToNode {
    let (channel, selection) = (CHANNEL, Selection::All);
    if world.random.random_ratio(1, 6) {
        return ToNode::Attend { channel, space, selection, map_version: 0, report: None };
    }
    let opening = Box::new(Opening { is_replica: world.random.random(), ..Opening::default() });
    ToNode::Subscribe { channel, space, selection, beat_ms: 300, cursors: Vec::new(), opening }
}

/// Every way to ask for one of the latest private changes of a space.
fn requests(world: &mut World, space: SpaceId, request: u64) -> Vec<ToNode> {
    let offered = world.record.private_changes.iter().rev().filter_map(|id| world.wiretap.offered.get(id));
    let of_space = Vec::from_iter(offered.filter(|it| world.record.trees[&it.change.tree()].space == space));
    let Some(record) = of_space[..of_space.len().min(8)].choose(&mut world.random) else { return Vec::new() };
    let (channel, ty, tree, since) = (CHANNEL, &record.ty, record.change.tree(), Since::Heads(Heads::default()));
    let fetch = |request, what| ToNode::Fetch { channel, request, ty: ty.clone(), what };
    let named = world.random.random::<bool>().then(|| ty.clone());
    let mut messages = vec![
        fetch(request, Fetch::Page { first: Prefix::MIN, last: Prefix::MAX }),
        fetch(request + 1, Fetch::Pull { trees: vec![(tree, since.clone())], urgent: world.random.random() }),
        ToNode::LookUp { channel, request: request + 2, what: LookUp::Tree { tree, ty: named, since } },
    ];
    let large = of_space.iter().find_map(|record| record.large_payload(space));
    let want = |key| ToNode::Payload(PayloadMessage::Want { request: request + 3, key, part: PayloadPart::Chunk(0) });
    messages.extend(large.map(want));
    messages.retain(|_| world.random.random_ratio(1, 2));
    messages
}
