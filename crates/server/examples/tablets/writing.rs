//! The busy space's changes: the main job's mix of types, with short JSON for payloads.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use instep_model::{
    Change, ChangeId, ClusterMap, DeviceId, Heads, Kind, Payload, Root, SecretKey, SpaceId, TreeId, TypeName,
};
use instep_net::{Client, Session};
use instep_wire::{Record, ToDevice, ToNode, Verdict};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::task::JoinSet;

pub const CHANGES_PER_S: usize = 5000;
const WRITERS: usize = 25;
/// A writer makes an offer of this many changes at a time.
const STEADY_OFFER: usize = 4;
const HURRIED_OFFER: usize = 1000;

/// Each type's name, its share of the changes, and its payloads' usual size. Tablets select the first [`SELECTED`].
pub const TYPES: [(&str, u32, usize); 10] = [
    ("work_order", 44, 400),
    ("checklist", 56, 160),
    ("sign_off", 20, 100),
    ("sensor_log", 480, 40),
    ("asset", 80, 40),
    ("defect", 60, 40),
    ("inspection_report", 7, 40),
    ("track_geometry", 150, 40),
    ("parts_usage", 60, 40),
    ("timesheet", 43, 40),
];
pub const SELECTED: usize = 3;

/// For each type, when each of its objects was offered. A type's number of trees then tells how old a frame is.
pub type Creations = Arc<[Mutex<Vec<Instant>>; TYPES.len()]>;

pub struct Writers {
    all: Vec<Writer>,
    pub creations: Creations,
}

pub struct Writing {
    tasks: JoinSet<Writer>,
    is_over: Arc<AtomicBool>,
    creations: Creations,
}

fn key(number: usize) -> SecretKey {
    SecretKey::from_seed([number as u8 + 1; 32])
}

impl Writers {
    pub fn ids() -> Vec<DeviceId> {
        (0..WRITERS).map(|number| key(number).id()).collect()
    }

    /// Creates so many `objects`.
    pub async fn load(map: &ClusterMap, space: SpaceId, objects: usize) -> Self {
        let creations = Creations::default();
        let writer = |number| Writer {
            key: key(number),
            map: map.clone(),
            node: number % map.nodes.len(),
            space,
            trees: Default::default(),
            random: StdRng::seed_from_u64(number as u64),
            creations: creations.clone(),
        };
        Self { all: (0..WRITERS).map(writer).collect(), creations }.hurry(objects, 1.0).await
    }

    pub async fn write_at_once(self, changes: usize) -> Self {
        self.hurry(changes, 0.1).await
    }

    async fn hurry(self, changes: usize, new_share: f64) -> Self {
        let write = |mut writer: Writer| async move {
            let mut session = writer.session();
            for _ in 0..changes / WRITERS / HURRIED_OFFER {
                writer.save(&mut session, HURRIED_OFFER, new_share).await;
            }
            writer
        };
        Self { all: self.all.into_iter().map(write).collect::<JoinSet<_>>().join_all().await, ..self }
    }

    pub fn write_steadily(self) -> Writing {
        let is_over = Arc::<AtomicBool>::default();
        let every = Duration::from_secs(1) * (WRITERS * STEADY_OFFER) as u32 / CHANGES_PER_S as u32;
        let write = |(number, mut writer): (u32, Writer)| {
            let (is_over, began) = (is_over.clone(), Instant::now() + every * number / WRITERS as u32);
            async move {
                let (mut session, mut offers) = (writer.session(), 0);
                while !is_over.load(Relaxed) {
                    tokio::time::sleep_until((began + every * offers).into()).await;
                    // A slow save makes the next offer longer, so the rate holds.
                    let due = (began.elapsed().div_duration_f64(every) as u32 + 1 - offers).min(200);
                    writer.save(&mut session, due as usize * STEADY_OFFER, 0.1).await;
                    offers += due;
                }
                writer
            }
        };
        Writing { tasks: (0..).zip(self.all).map(write).collect(), is_over, creations: self.creations }
    }
}

impl Writing {
    pub async fn stop(self) -> Writers {
        self.is_over.store(true, Relaxed);
        Writers { all: self.tasks.join_all().await, creations: self.creations }
    }
}

struct Writer {
    key: SecretKey,
    map: ClusterMap,
    node: usize,
    space: SpaceId,
    /// Its objects of each type, with their heads.
    trees: [Vec<(TreeId, ChangeId)>; TYPES.len()],
    random: StdRng,
    creations: Creations,
}

impl Writer {
    fn session(&self) -> Session {
        Client::new(self.key.clone(), self.map.clone()).session(&self.map.nodes[self.node])
    }

    async fn save(&mut self, session: &mut Session, changes: usize, new_share: f64) {
        let mut records = Vec::new();
        for _ in 0..changes {
            self.next(new_share).encode(&mut records);
        }
        let offer = ToNode::Offer { space: self.space, standing: None, records: records.into() };
        loop {
            let (mut open, mut is_saved) = (changes, true);
            session.send(&offer);
            while open > 0 {
                if let ToDevice::Verdicts { verdicts, .. } = session.receive().await.expect("a writer's link holds") {
                    assert!(!verdicts.iter().any(|(_, verdict)| matches!(verdict, Verdict::Refused(_))));
                    is_saved &= verdicts.iter().all(|(_, verdict)| *verdict == Verdict::Saved);
                    open -= verdicts.len();
                }
            }
            if is_saved {
                return;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    fn next(&mut self, new_share: f64) -> Record {
        let (random, places) = (&mut self.random, std::array::from_fn::<_, { TYPES.len() }, _>(|place| place));
        let place = *places.choose_weighted(random, |place| TYPES[*place].1).expect("there are types");
        let (ty, trees) = (TypeName::new(TYPES[place].0).expect("a type name"), &mut self.trees[place]);
        let nonce = (trees.is_empty() || random.random_bool(new_share)).then(|| random.random());
        if let Some(nonce) = nonce {
            let tree = Root { space: self.space, ty: ty.clone(), author: self.key.id(), nonce }.id();
            trees.push((tree, tree.as_change()));
            self.creations[place].lock().expect("no writer has failed").push(Instant::now());
        }
        let at = if nonce.is_some() { trees.len() - 1 } else { random.random_range(0..trees.len()) };
        let (tree, head) = &mut trees[at];
        let mut json = String::from("{");
        while json.len() < TYPES[place].2 {
            let field = ["status", "assigned_to", "kilometre", "priority", "reading", "note"].choose(random);
            json += &format!("\"{}\":\"{} checked\",", field.expect("a field"), random.random_range(0..1000));
        }
        let payload = Payload::Inline((json + "\"v\":1}").into());
        let change = Change::sign(&self.key, *tree, Heads::one(*head), 1 << 40, Kind::Opaque, payload);
        let change = change.expect("it is well formed");
        *head = change.id();
        Record { ty, nonce, change }
    }
}
