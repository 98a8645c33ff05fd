//! What a returning crowd, and then keeping it in step, costs a node's serving thread, with no sockets or TLS.
//!
//! `cargo bench -p instep-feed --bench crowd`. 500 devices come back within 5 s after a minute of 5,000 changes/s, on
//! 20 Mbit/s links in simulated time. Each one's last digests are checked against the node's.
//!
//! With `-- restarted` the node has 3M trees and has just restarted. The devices were away for 45 to 50 s, the longest last.

#[path = "../tests/lone_node/mod.rs"]
mod lone_node;

use std::time::{Duration, Instant};

use instep_disk::SimDisk;
use instep_feed::{Action, Config, Feed, Recorder, Source, Switchboard};
use instep_model::{DeviceId, Root, TreeId, TypeName};
use instep_store::Store;
use instep_wire::{ConnId, Now, ToDevice, ToNode, decode};
use lone_node::{Node, SPACE};
use rand::{Rng, SeedableRng, rngs::StdRng};

const DEVICES: usize = 500;
const STEP: Duration = Duration::from_millis(2);
const LINK_BYTES_PER_STEP: usize = 5000;

/// A node, its sockets and its writers.
struct Site {
    node: Node,
    ports: Switchboard,
    types: [(TypeName, Vec<TreeId>); 2],
    rng: StdRng,
    now: Now,
}

impl Site {
    /// One change in eight is to the selected type, and one in ten starts a tree.
    fn write(&mut self, creating: bool) {
        let rng = &mut self.rng;
        let (ty, trees) = &mut self.types[usize::from(rng.random_ratio(7, 8))];
        let author = DeviceId([rng.random_range(0..32); 32]);
        let root = (creating || rng.random_ratio(1, 10)).then(|| Root {
            space: SPACE,
            ty: ty.clone(),
            author,
            nonce: rng.random(),
        });
        trees.extend(root.as_ref().map(Root::id));
        let skewed = || trees[(rng.random::<f64>().powf(2.5) * trees.len() as f64) as usize];
        let tree = root.as_ref().map_or_else(skewed, Root::id);
        self.node.save(ty, tree, root.as_ref(), author, rng.random_range(40..400));
    }

    fn write_many(&mut self, feed: &mut Feed, changes: usize, creating: bool) {
        for _ in 0..changes {
            self.write(creating);
        }
        if let Some(notice) = self.node.recorder.take() {
            feed.hear(notice, self.now);
        }
        self.node.store.commit().unwrap();
        self.node.store.run_jobs();
    }
}

#[derive(Default, Clone)]
struct Device {
    on_link: usize,
    bytes: usize,
    in_step_at: Option<Now>,
    digests: [instep_model::Digest; 2],
}

/// Runs one step, and gives the time that the feed took. That of its `jobs` is added up apart.
fn step(site: &mut Site, feed: &mut Feed, devices: &mut [Device], jobs: &mut Vec<Duration>, now: Now) -> Duration {
    let began = Instant::now();
    feed.tick(now);
    for (conn, device) in (0..).map(ConnId).zip(devices.iter_mut()).filter(|(_, device)| device.on_link > 0) {
        let bytes = device.on_link.min(LINK_BYTES_PER_STEP);
        device.on_link -= bytes;
        site.ports.heard(conn, now);
        site.ports.sent(conn, bytes);
    }
    let mut busy = began.elapsed();
    loop {
        let began = Instant::now();
        let mut output = site.ports.poll(feed, now);
        while output.is_none() && feed.wants_visit() {
            feed.visit(&mut site.node, now);
            output = site.ports.poll(feed, now);
        }
        busy += began.elapsed();
        let (conn, frame) = match output {
            Some(Action::Send(conn, frame)) => (conn, frame),
            Some(Action::Job(job)) => {
                let began = Instant::now();
                job.run();
                jobs.push(began.elapsed());
                continue;
            }
            _ => return busy,
        };
        let device = &mut devices[conn.0 as usize];
        device.on_link += frame.len();
        device.bytes += frame.len();
        match decode(&frame) {
            Ok(ToDevice::Beat { .. }) => device.in_step_at = device.in_step_at.or(Some(now)),
            Ok(ToDevice::Feed { ty, state: Some(state), .. }) if !ty.is_members() => {
                device.digests[usize::from(ty != site.types[0].0)] = state.digest
            }
            _ => {}
        }
    }
}

fn main() {
    let map = lone_node::map();
    let site = &mut Site {
        node: Node {
            may_answer: true,
            store: Store::open(SimDisk::new(0).shared(), instep_store::Config::node(0)).unwrap(),
            recorder: Recorder::default(),
        },
        ports: Switchboard::default(),
        now: Now::ZERO,
        types: ["order", "log"].map(|name| (TypeName::new(name).unwrap(), Vec::new())),
        rng: StdRng::seed_from_u64(1),
    };
    let feed = &mut Feed::new(Config::default(), map.clone(), instep_disk::SimDisk::new(0).shared());
    let is_restarted = std::env::args().any(|argument| argument == "restarted");
    (0..if is_restarted { 600 } else { 200 }).for_each(|_| site.write_many(feed, 5000, true));
    let mut left_at = Vec::new();
    for _ in 0..DEVICES {
        left_at.push(site.node.store.log_end());
        site.write_many(feed, if is_restarted { 50 } else { 0 }, false);
    }
    (0..if is_restarted { 45 } else { 60 }).for_each(|_| site.write_many(feed, 5000, false));
    if is_restarted {
        *feed = Feed::new(Config::default(), map, instep_disk::SimDisk::new(0).shared());
        site.node.recorder = Recorder::default();
    }

    let (mut jobs, mut at_first) = (Vec::new(), Duration::ZERO);
    let mut devices = vec![Device::default(); DEVICES];
    let (mut busy, mut longest, mut bytes) = ([Duration::ZERO; 2], Duration::ZERO, 0);
    for tick in 0..14_000 {
        let now = STEP * tick;
        site.now = now;
        if let Some(conn) =
            (tick % 5 == 0).then_some(ConnId(u64::from(tick) / 5)).filter(|conn| conn.0 < DEVICES as u64)
        {
            let selection = [site.types[0].0.clone()].into_iter().collect();
            let cut = site.node.cut(SPACE, left_at.pop().unwrap());
            let cursors = site.types.iter().map(|(ty, _)| (ty.clone(), cut.clone().into())).collect();
            site.ports.open(feed, conn, DeviceId::default(), now);
            feed.received(
                conn,
                ToNode::Subscribe {
                    channel: 1,
                    space: SPACE,
                    selection,
                    beat_ms: 1000,
                    cursors,
                    opening: Default::default(),
                },
                now,
            );
        }
        site.write_many(feed, if tick < 13_000 { 10 } else { 0 }, false);
        let took = step(site, feed, &mut devices, &mut jobs, now);
        at_first += if tick < 5 { took } else { Duration::ZERO };
        longest = longest.max(took);
        match tick {
            ..8000 => busy[0] += took,
            8000..13_000 => busy[1] += took,
            _ => {}
        }
        if tick == 8000 {
            bytes = devices[0].bytes;
        }
    }
    let digests = site.types.each_ref().map(|(ty, _)| site.node.store.digest(SPACE, ty));
    assert!(devices.iter().all(|device| device.digests == digests && device.in_step_at < Some(STEP * 8000)));
    println!("first device: in step after {:.2?}, {bytes} bytes in 16 s", devices[0].in_step_at.unwrap());
    println!("the crowd's 16 s: {:.2?} of the thread; longest step {longest:.2?}", busy[0]);
    println!(
        "its first 10 ms: {at_first:.2?} of the thread; its {} jobs: {:.2?}",
        jobs.len(),
        jobs.iter().sum::<Duration>()
    );
    println!("10 s in step: {:.2?} of the thread", busy[1]);
}
