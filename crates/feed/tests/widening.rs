//! Tablets begin to widen faster than a node's jobs can serve them. Those take simulated time.

mod lone_node;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_disk::{Job, SimDisk};
use instep_feed::{Action, Config, Feed, Recorder, Switchboard};
use instep_model::{DeviceId, Prefix, Root, Selection, TypeName};
use instep_store::Store;
use instep_wire::{BatchReader, ConnId, Fetch, Now, RequestId, ToDevice, ToNode, decode};
use lone_node::{Node, SPACE};

const STEP: Duration = Duration::from_millis(20);
const WINDOW: usize = 4;
/// The type has far fewer trees than these pages are meant for, which keeps the test quick.
const PAGES: u64 = 256;
const TREES: usize = 2048;
const PAGE_TREES: u64 = TREES as u64 / PAGES;

const PAGE_JOB: &str = "build a page";
const PULL_JOB: &str = "read what a device lacks";

fn parts() -> TypeName {
    "part".parse().unwrap()
}

impl Node {
    fn add_tree(&mut self) {
        let (author, unique) = (DeviceId([1; 32]), self.store.log_end().to_le_bytes());
        let root = Root { space: SPACE, ty: parts(), author, nonce: std::array::from_fn(|at| unique[at % 8]) };
        self.save(&root.ty, root.id(), Some(&root), author, 0);
    }

    /// How many changes the trees from `first` through `last` have.
    fn changes_in(&self, first: Prefix, last: Prefix) -> u64 {
        let stubs = self.store.scan(SPACE, &parts(), first).map(Result::unwrap);
        stubs.take_while(|stub| stub.id.prefix() <= last).map(|stub| stub.held.length).sum()
    }
}

/// It asks for each page in turn, and for a pull after each.
struct Tablet {
    /// If it pulls only what its pages lack: how many changes it has yet to ask for. A pull takes a page's worth.
    lacked: Option<u64>,
    window: usize,
    wanted: VecDeque<Fetch>,
    asked: BTreeMap<RequestId, Fetch>,
    last_request: RequestId,
    paused_until: Now,
    /// How many trees it has last been told that the type has.
    trees: u64,
}

impl Tablet {
    fn new() -> Self {
        let pages = (0..PAGES).map(|page| Fetch::page(Prefix(page << (64 - PAGES.ilog2())), 256 * PAGES));
        let wanted = pages.map(|(first, last)| Fetch::Page { first, last }).collect();
        Self {
            lacked: None,
            window: WINDOW,
            wanted,
            asked: BTreeMap::new(),
            last_request: 0,
            paused_until: Now::MAX,
            trees: 0,
        }
    }

    fn next_request(&mut self, now: Now) -> Option<ToNode> {
        let what = self.wanted.pop_front_if(|_| self.asked.len() < self.window && now >= self.paused_until)?;
        self.last_request += 1;
        self.asked.insert(self.last_request, what.clone());
        Some(ToNode::Fetch { channel: 1, request: self.last_request, ty: parts(), what })
    }

    fn hear(&mut self, message: ToDevice, node: &Node, now: Now) {
        match message {
            ToDevice::Started { .. } => self.paused_until = now,
            ToDevice::Page { request, batch, .. } => {
                let Some(Fetch::Page { first, last }) = self.asked.remove(&request) else { panic!("no page is due") };
                let pulls = self.lacked.as_mut().map_or(1, |lacked| {
                    let had = BatchReader::new(&batch, SPACE, &parts()).unwrap().count() as u64;
                    let all = *lacked + node.changes_in(first, last) - had;
                    *lacked = all % PAGE_TREES;
                    all / PAGE_TREES
                });
                for _ in 0..pulls {
                    self.wanted.push_front(Fetch::Pull { trees: Vec::new(), urgent: false });
                }
            }
            ToDevice::Pulled { request, .. } => _ = self.asked.remove(&request),
            ToDevice::Later { request, after_ms } => {
                self.wanted.push_front(self.asked.remove(&request).unwrap());
                self.paused_until = now + Duration::from_millis(after_ms.into());
            }
            ToDevice::Feed { ty, state: Some(state), .. } if ty == parts() => self.trees = state.trees,
            ToDevice::Ended { why, .. } => panic!("a stream has ended: {why:?}"),
            _ => {}
        }
    }

    fn has_ended(&self) -> bool {
        self.wanted.is_empty() && self.asked.is_empty()
    }
}

struct Site {
    node: Node,
    feed: Feed,
    ports: Switchboard,
    tablets: Vec<Tablet>,
    /// The jobs with these labels run one at a time, and take so long. All others take no time.
    slow_labels: &'static [&'static str],
    job_time: Duration,
    slow_jobs: VecDeque<Job>,
    slow_jobs_done: u64,
    now: Now,
}

impl Site {
    fn new(slow_labels: &'static [&'static str], job_time: Duration) -> Self {
        let store = Store::open(SimDisk::new(0).shared(), instep_store::Config::node(0)).unwrap();
        let mut node = Node { store, recorder: Recorder::default(), may_answer: true };
        for _ in 0..TREES {
            node.add_tree();
        }
        Self {
            node,
            feed: Feed::new(Config::default(), lone_node::map(), SimDisk::new(0).shared()),
            ports: Switchboard::default(),
            tablets: Vec::new(),
            slow_labels,
            job_time,
            slow_jobs: VecDeque::new(),
            slow_jobs_done: 0,
            now: Now::ZERO,
        }
    }

    /// How often something with this `period` happens in the present step.
    fn times(&self, period: Duration) -> u128 {
        (self.now + STEP).as_nanos() / period.as_nanos() - self.now.as_nanos() / period.as_nanos()
    }

    /// Each second, the type changes and a tablet begins to widen. Gives how many have ended.
    fn play(&mut self, time: Duration) -> usize {
        while self.now < time {
            for _ in 0..self.times(Duration::from_secs(1)) {
                self.node.add_tree();
                if let Some(notice) = self.node.recorder.take() {
                    self.feed.hear(notice, self.now);
                }
                self.add_tablet();
            }
            self.step();
        }
        self.ended()
    }

    fn ended(&self) -> usize {
        self.tablets.iter().filter(|tablet| tablet.has_ended()).count()
    }

    fn step(&mut self) {
        for _ in 0..self.times(self.job_time) {
            if let Some(job) = self.slow_jobs.pop_front() {
                job.run();
                self.slow_jobs_done += 1;
                self.serve();
            }
        }
        for (conn, tablet) in (0..).map(ConnId).zip(&mut self.tablets) {
            self.ports.heard(conn, self.now);
            while let Some(request) = tablet.next_request(self.now) {
                self.feed.received(conn, request, self.now);
            }
        }
        self.serve();
        self.now += STEP;
    }

    /// Until this `time`, a seventieth of the type changes each second, and five tablets begin that pull what their pages lack.
    fn play_busy_type(&mut self, time: Duration) {
        let trees = Vec::from_iter(self.node.store.scan(SPACE, &parts(), Prefix::MIN).map(|stub| stub.unwrap().id));
        let mut edited = (0..).map(|edit| trees[edit * 797 % TREES]);
        while self.now < time {
            for tree in edited.by_ref().take(self.times(Duration::from_secs(1) / 30) as usize) {
                self.node.save(&parts(), tree, None, DeviceId([1; 32]), 0);
                if let Some(notice) = self.node.recorder.take() {
                    self.feed.hear(notice, self.now);
                }
            }
            for _ in 0..self.times(Duration::from_millis(200)) {
                self.add_tablet();
                *self.tablets.last_mut().unwrap() = Tablet { lacked: Some(0), window: 2 * WINDOW, ..Tablet::new() };
            }
            self.step();
        }
    }

    fn add_tablet(&mut self) {
        let conn = ConnId(self.tablets.len() as u64);
        self.tablets.push(Tablet::new());
        self.ports.open(&mut self.feed, conn, DeviceId([2; 32]), self.now);
        let subscription = ToNode::Subscribe {
            channel: 1,
            space: SPACE,
            selection: Selection::from_iter([]),
            beat_ms: 1000,
            cursors: Vec::new(),
            opening: Box::default(),
        };
        self.feed.received(conn, subscription, self.now);
    }

    fn serve(&mut self) {
        self.feed.tick(self.now);
        loop {
            match self.ports.poll(&mut self.feed, self.now) {
                Some(Action::Send(conn, frame)) => {
                    self.ports.sent(conn, frame.len());
                    self.tablets[conn.0 as usize].hear(decode(&frame).unwrap(), &self.node, self.now);
                }
                Some(Action::Job(job)) if self.slow_labels.contains(&job.label()) => self.slow_jobs.push_back(job),
                Some(Action::Job(job)) => {
                    job.run();
                    self.feed.tick(self.now);
                }
                Some(_) => panic!("a connection has been closed"),
                None if self.feed.wants_visit() => self.feed.visit(&mut self.node, self.now),
                None => return,
            }
        }
    }
}

#[test]
fn tablets_share_pages_although_a_pass_over_the_type_takes_longer_than_an_edge_lives() {
    let mut site = Site::new(&[PAGE_JOB], Duration::from_millis(250));
    let ended = site.play(Duration::from_secs(400));
    let totals = site.feed.stats().totals;
    assert!(ended >= 300, "{ended} of 400 have ended, with {totals:?}");
}

#[test]
fn a_node_that_is_offered_thrice_the_pulls_that_it_can_read_keeps_ending_widenings() {
    let mut site = Site::new(&[PULL_JOB], Duration::from_secs(3) / PAGES as u32);
    let ended = site.play(Duration::from_secs(400));
    assert!(ended >= 100, "{ended} have ended, with time for 133");
}

/// Its one processor takes 10 s for a pass over the type, and as long to read a pull as to make a page.
fn starved_site() -> Site {
    Site::new(&[PAGE_JOB, PULL_JOB], Duration::from_millis(40))
}

#[test]
fn a_starved_node_has_about_one_pass_left_when_the_writes_stop() {
    let mut site = starved_site();
    site.play_busy_type(Duration::from_secs(30));
    let before = site.slow_jobs_done;
    while site.now < Duration::from_secs(90) {
        site.step();
    }
    let (ended, jobs) = (site.ended(), site.slow_jobs_done - before);
    assert!(ended == 150 && jobs <= 2 * PAGES, "{ended} of 150 have ended, after {jobs} more jobs");
}

#[test]
fn a_starved_node_keeps_ending_widenings_while_the_writes_go_on() {
    let mut site = starved_site();
    site.play_busy_type(Duration::from_secs(120));
    assert!(site.ended() >= 60, "{} of 600 have ended", site.ended());
}

#[test]
fn the_last_change_reaches_a_tablet_although_the_node_may_not_answer_at_its_flush() {
    let mut site = Site::new(&[], STEP);
    site.add_tablet();
    for step in 0..250 {
        if step == 120 {
            site.node.add_tree();
            site.feed.hear(site.node.recorder.take().unwrap(), site.now);
        }
        site.node.may_answer = !(120..124).contains(&step);
        site.ports.heard(ConnId(0), site.now);
        site.serve();
        site.now += STEP;
    }
    assert_eq!(site.tablets[0].trees, TREES as u64 + 1);
}
