//! The cheapest tablets that a node cannot tell from real ones on links of 20 Mbit/s.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use instep_model::{NodeInfo, Prefix, SecretKey, SpaceId, TypeName};
use instep_net::{Endpoint, Link, LinkEvent, TcpDialer};
use instep_wire::{Cursor, Fetch, Fragments, Opening, ToDevice, ToNode, TypeState, encode, limits::HEARTBEAT};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::writing::{Creations, SELECTED, TYPES};

const LINK_BYTES_PER_S: f64 = 2.5e6;
/// What a device on such a link, with a round trip of 60 ms, lets its node send, and in what frames.
const WINDOW_BYTES: u64 = 1_475_000;
const FRAME_BYTES: u32 = 625_000;
/// A credit is renewed when so much of it is used.
pub const STEP_BYTES: u64 = WINDOW_BYTES / 4;
/// One tablet in this many notes how old its frames are.
const TIMED: usize = 16;

type Cursors = Vec<(TypeName, Cursor)>;

#[derive(Clone)]
pub struct Plan {
    pub endpoint: Endpoint,
    pub node: NodeInfo,
    pub creations: Creations,
    /// Whether the tablets have much to catch up on, and so give credit no faster than their links would take it.
    pub is_paced: bool,
    pub is_widening: bool,
}

impl Plan {
    pub fn new(key: &SecretKey, node: &NodeInfo) -> Self {
        Self {
            endpoint: Endpoint::new(key),
            node: node.clone(),
            creations: Creations::default(),
            is_paced: false,
            is_widening: false,
        }
    }
}

/// They leave when it is dropped.
pub struct Group {
    tablets: Vec<Arc<Mutex<Tablet>>>,
    _tasks: JoinSet<()>,
}

impl Group {
    /// Connects a tablet for each subscription, evenly `over` some time.
    pub async fn start(
        plan: &Plan,
        subscriptions: impl IntoIterator<Item = (SpaceId, Cursors)>,
        over: Duration,
    ) -> Self {
        let (subscriptions, began) = (Vec::from_iter(subscriptions), Instant::now());
        let (mut tablets, mut tasks, pause) = (Vec::new(), JoinSet::new(), over / subscriptions.len().max(1) as u32);
        for (number, (space, cursors)) in subscriptions.into_iter().enumerate() {
            sleep_until((began + pause * number as u32).into()).await;
            let tablet = Arc::new(Mutex::new(Tablet::new(plan, number % TIMED == 0)));
            let (reader, NodeInfo { address, id, .. }) = (tablet.clone(), plan.node.clone());
            let report = move |event| {
                reader.lock().take(event);
                std::future::ready(())
            };
            let (link, task) = plan.endpoint.open(Arc::new(TcpDialer), address, id, report);
            tablet.lock().subscribe(link, space, cursors);
            tasks.spawn(task);
            tasks.spawn(keep_time(tablet.clone()));
            tablets.push(tablet);
        }
        Self { tablets, _tasks: tasks }
    }

    pub async fn all_in_step(self) -> Self {
        for tablet in &self.tablets {
            while tablet.lock().in_step_at.is_none_or(|at| at > Instant::now()) {
                sleep(Duration::from_millis(20)).await;
            }
        }
        self
    }

    /// Those of its first tablet.
    pub fn cursors(&self) -> Cursors {
        self.tablets[0].lock().types.iter().map(|(ty, (cursor, _))| (ty.clone(), cursor.clone())).collect()
    }

    /// What has happened since the last call.
    pub fn take_figures(&self) -> Figures {
        let mut all = Figures::default();
        for mut tablet in self.tablets.iter().map(|tablet| tablet.lock()) {
            assert!(!tablet.is_closed, "a tablet has lost its link");
            let Figures { bytes, return_bytes, mut waits, .. } = std::mem::take(&mut tablet.figures);
            (all.bytes, all.return_bytes) = (all.bytes + bytes, all.return_bytes + return_bytes);
            all.seconds_in_step += tablet.in_step_at.map_or(0.0, |at| at.elapsed().as_secs_f64());
            for (all, waits) in all.waits.iter_mut().zip(&mut waits) {
                all.append(waits);
            }
        }
        all
    }

    /// Checks that every tablet was last told the states that the first of `fresh` has.
    pub fn assert_agrees_with(&self, fresh: &Self) {
        let states = |tablet: &Mutex<Tablet>| Vec::from_iter(tablet.lock().types.values().map(|(_, state)| *state));
        let wanted = states(&fresh.tablets[0]);
        assert!(wanted.len() > TYPES.len() && self.tablets.iter().all(|tablet| states(tablet) == wanted));
    }
}

async fn keep_time(tablet: Arc<Mutex<Tablet>>) {
    loop {
        let next = tablet.lock().speak();
        sleep_until(next.into()).await;
    }
}

#[derive(Clone, Copy)]
enum Wait {
    Content,
    Heads,
    FirstByte,
    Return,
}

#[derive(Default)]
pub struct Figures {
    pub bytes: usize,
    /// Those up to each tablet's first beat, and the time since.
    pub return_bytes: usize,
    pub seconds_in_step: f64,
    waits: [Vec<Duration>; 4],
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} MB", self.bytes / 1_000_000)?;
        for (name, waits) in ["content", "heads", "first byte", "in step"].into_iter().zip(&self.waits) {
            let mut waits: Vec<_> = waits.iter().map(Duration::as_millis).collect();
            waits.sort_unstable();
            if let Some(last) = waits.len().checked_sub(1) {
                write!(f, ", {name} after {} ms (p99 {})", waits[last / 2], waits[last * 99 / 100])?;
            }
        }
        Ok(())
    }
}

struct Tablet {
    link: Option<Link>,
    is_closed: bool,
    is_widening: bool,
    fragments: Fragments,
    creations: Option<Creations>,
    types: BTreeMap<TypeName, (Cursor, Option<TypeState>)>,
    began: Instant,
    in_step_at: Option<Instant>,
    received: u64,
    /// If it is paced, when its link would have carried all that it has received.
    busy_until: Option<Instant>,
    /// The bytes for which it has renewed the credit, and when it last sent anything.
    renewed: u64,
    spoke_at: Instant,
    figures: Figures,
}

impl Tablet {
    fn new(plan: &Plan, is_timed: bool) -> Self {
        let (now, (link, is_closed, fragments, types, in_step_at, received, renewed, figures)) =
            (Instant::now(), Default::default());
        Self {
            link,
            is_closed,
            is_widening: plan.is_widening,
            fragments,
            creations: is_timed.then(|| plan.creations.clone()),
            types,
            began: now,
            in_step_at,
            received,
            busy_until: plan.is_paced.then_some(now),
            renewed,
            spoke_at: now,
            figures,
        }
    }

    fn subscribe(&mut self, link: Link, space: SpaceId, cursors: Cursors) {
        let selection = TYPES[..SELECTED].iter().map(|(ty, ..)| ty.parse().expect("a type name")).collect();
        let opening = Box::new(Opening { is_awaited: true, ..Opening::default() });
        self.link = Some(link);
        self.renew(0);
        self.send(encode(&ToNode::Subscribe { channel: 1, space, selection, beat_ms: 1000, cursors, opening }));
    }

    fn send(&mut self, frame: Bytes) {
        self.spoke_at = Instant::now();
        if let Some(link) = &mut self.link {
            link.send(frame.clone());
        }
    }

    fn renew(&mut self, arrived: u64) {
        self.renewed = arrived;
        self.send(encode(&ToNode::Credit { until: arrived + WINDOW_BYTES, frame_bytes: FRAME_BYTES }));
    }

    /// Sends what is due, and says when something may next be.
    fn speak(&mut self) -> Instant {
        let now = Instant::now();
        let flying = self.busy_until.map_or(0.0, |until| (until - now).as_secs_f64() * LINK_BYTES_PER_S);
        let arrived = self.received.saturating_sub(flying as u64);
        if arrived >= self.renewed + STEP_BYTES {
            self.renew(arrived);
        } else if now >= self.spoke_at + HEARTBEAT {
            self.send(Bytes::new());
        }
        self.busy_until.take_if(|until| self.in_step_at.is_some() && *until <= now);
        let to_go = (self.renewed + STEP_BYTES).saturating_sub(arrived) as f64 / LINK_BYTES_PER_S;
        self.busy_until.map_or(self.spoke_at + HEARTBEAT, |_| now + Duration::from_secs_f64(to_go.max(0.005)))
    }

    fn take(&mut self, event: LinkEvent) {
        self.is_closed |= matches!(event, LinkEvent::Closed(_));
        let LinkEvent::Frame(frame) = event else { return };
        self.received += frame.len() as u64;
        self.figures.bytes += frame.len();
        match &mut self.busy_until {
            Some(until) => {
                *until = Instant::now().max(*until) + Duration::from_secs_f64(frame.len() as f64 / LINK_BYTES_PER_S);
            }
            None if self.received >= self.renewed + STEP_BYTES => self.renew(self.received),
            None => {}
        }
        if frame.is_empty() {
            return;
        }
        match self.fragments.read(&frame).expect("a node's frames parse") {
            Some((ToDevice::Started { .. }, _)) if self.is_widening => {
                for _ in 0..4 {
                    self.ask_for_page();
                }
            }
            Some((ToDevice::Page { .. } | ToDevice::Later { .. }, _)) => self.ask_for_page(),
            Some((ToDevice::Started { .. }, _)) => self.note(Wait::FirstByte, self.began.elapsed()),
            Some((ToDevice::Feed { ty, cursor, state, .. }, _)) => self.fed(ty, cursor, state),
            Some((ToDevice::Beat { .. }, _)) if self.in_step_at.is_none() => {
                let at = *self.in_step_at.insert(self.busy_until.unwrap_or_else(Instant::now));
                self.figures.return_bytes = self.received as usize;
                self.note(Wait::Return, at - self.began);
            }
            Some((ToDevice::Ended { why, .. }, _)) => panic!("a tablet was turned away: {why:?}"),
            _ => {}
        }
    }

    fn ask_for_page(&mut self) {
        // Few enough that the node soon has them all at hand, and so can send the most.
        let (first, last) = Fetch::page(Prefix(rand::random::<u64>() / 4), 100_000);
        let ty = TYPES[SELECTED + 1].0.parse().expect("a type name");
        self.send(encode(&ToNode::Fetch { channel: 1, request: 0, ty, what: Fetch::Page { first, last } }));
    }

    fn fed(&mut self, ty: TypeName, cursor: Cursor, state: Option<TypeState>) {
        let place = self.creations.as_ref().and_then(|_| TYPES.iter().position(|(name, ..)| *name == ty.as_str()));
        let known = self.types.entry(ty).or_default();
        let before = std::mem::replace(known, (cursor, state.or(known.1))).1;
        if let (Some(place), Some(creations), Some(before), Some(state)) = (place, &self.creations, before, state)
            && self.in_step_at.is_some()
            && self.busy_until.is_none()
        {
            let creations = creations[place].lock().expect("no writer has failed");
            let wait = if place < SELECTED { Wait::Content } else { Wait::Heads };
            let new = &creations[before.trees as usize..state.trees as usize];
            self.figures.waits[wait as usize].extend(new.iter().map(Instant::elapsed));
        }
    }

    fn note(&mut self, wait: Wait, took: Duration) {
        self.figures.waits[wait as usize].push(took);
    }
}
