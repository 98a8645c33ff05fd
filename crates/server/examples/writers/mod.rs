//! Writers whose changes are signed beforehand, so that offering them takes next to no time, and ways to sum up a run.

use std::{
    collections::{BTreeMap, VecDeque},
    fs, thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, ClusterMap, Heads, Kind, Nonce, Payload, Root, SecretKey, SpaceId, TreeId, TypeName,
};
use instep_net::Client;
use instep_wire::{Record, ToDevice, ToNode, Verdict};

/// The unit of a thread's times in `/proc`.
const TICK_S: f64 = 0.01;

pub fn summary(mut waits: Vec<f64>) -> String {
    waits.sort_by(f64::total_cmp);
    let at = |percent: usize| 1000.0 * waits.get(waits.len().saturating_sub(1) * percent / 100).unwrap_or(&f64::NAN);
    let [median, p99, worst] = [50, 99, 100].map(at);
    format!("wait {median:.1} ms, p99 {p99:.1}, worst {worst:.1}")
}

/// How long the nodes' living threads have run, by their names, where the system tells.
pub fn thread_times_s() -> BTreeMap<String, f64> {
    let mut times = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let stat = fs::read_to_string(task.path().join("stat")).unwrap_or_default();
        if let Some((name, fields)) = stat.split_once("(instep-").and_then(|(_, rest)| rest.split_once(") ")) {
            let ticks: f64 = fields.split(' ').skip(11).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
            *times.entry(name.to_owned()).or_default() += ticks * TICK_S;
        }
    }
    times
}

/// Works on all items at once.
pub fn each<I: Send, T: Send>(items: impl IntoIterator<Item = I>, work: impl Fn(I) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(move || work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a writer has failed")).collect()
    })
}

/// An encoded offer, and its number of changes.
pub type Offer = (Bytes, usize);

pub struct Writer {
    pub number: usize,
    /// How many writers there are.
    writers: usize,
    pub key: SecretKey,
    space: SpaceId,
    ty: TypeName,
    /// Its objects, each with its head and, until it is made, its nonce.
    trees: Vec<(TreeId, ChangeId, Option<Nonce>)>,
}

impl Writer {
    pub fn new(number: usize, writers: usize, space: SpaceId, objects: usize) -> Self {
        let (key, ty) = (
            SecretKey::from_seed(std::array::from_fn(|at| number.to_le_bytes()[at % 4])),
            "reading".parse::<TypeName>().expect("a type name"),
        );
        let roots =
            (0..objects as u128).map(|at| Root { space, ty: ty.clone(), author: key.id(), nonce: at.to_le_bytes() });
        let trees = roots.map(|root| (root.id(), root.id().as_change(), Some(root.nonce))).collect();
        Self { number, writers, key, space, ty, trees }
    }

    /// Its next changes, one to each of the `objects` that it is told, with 100 bytes of payload.
    pub fn sign(&mut self, objects: impl Iterator<Item = usize>, per_offer: usize) -> Vec<Offer> {
        let offer = |objects: &[usize]| {
            let mut records = Vec::new();
            for &object in objects {
                let (tree, head, nonce) = self.trees[object];
                let payload = Payload::Inline(head.0.into_iter().cycle().take(100).collect());
                let change =
                    Change::sign(&self.key, tree, Heads::one(head), 0, Kind::Opaque, payload).expect("well formed");
                self.trees[object] = (tree, change.id(), None);
                Record { ty: self.ty.clone(), nonce, change }.encode(&mut records);
            }
            (records.into(), objects.len())
        };
        Vec::from_iter(objects).chunks(per_offer).map(offer).collect()
    }

    /// Makes one offer to `node` in `every` period, with up to `window` changes on their way, and returns how many seconds each waited.
    pub async fn save(
        &self,
        map: &ClusterMap,
        node: usize,
        offers: impl Iterator<Item = &Offer>,
        every: Duration,
        window: usize,
    ) -> Vec<f64> {
        let mut session = Client::new(self.key.clone(), map.clone()).session(&map.nodes[node]);
        let (mut offers, mut due) =
            (offers.peekable(), Instant::now() + every * self.number as u32 / self.writers as u32);
        let (mut sent, mut saved, mut open, mut waits) = (0, 0, VecDeque::new(), Vec::new());
        while saved < sent || offers.peek().is_some() {
            while sent - saved < window
                && due <= Instant::now()
                && let Some((records, count)) = offers.next()
            {
                session.send(&ToNode::Offer { space: self.space, standing: None, records: records.clone() });
                sent += count;
                due += every;
                open.push_back((sent, Instant::now()));
            }
            let message = tokio::select! {
                message = session.receive() => message.expect("the node answers"),
                () = tokio::time::sleep_until(due.into()), if sent - saved < window && offers.peek().is_some() => continue,
            };
            if let ToDevice::Verdicts { verdicts, .. } = message {
                assert_eq!(verdicts.iter().find(|(_, verdict)| *verdict != Verdict::Saved), None);
                saved += verdicts.len();
            }
            while let Some((_, since)) = open.pop_front_if(|(end, _)| *end <= saved) {
                waits.push(since.elapsed().as_secs_f64());
            }
        }
        waits
    }
}
