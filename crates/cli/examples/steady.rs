//! Saves small objects at a steady rate in many spaces, and then says how much of that a backup lacks. `tools/following.py` runs it.
//!
//! `steady CLUSTER SPACES` makes the spaces. `steady CLUSTER SPACES RATE SECONDS [BACKUP]` writes until the time is over or a node is gone.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream};
use instep_backup::Archive;
use instep_disk::ShadowDisk;
use instep_model::{Change, ChangeId, ClusterMap, Heads, Kind, NodeInfo, Payload, Role, Root, SecretKey, SpaceId};
use instep_net::{Client, ClusterFolder, read_cluster, read_key};
use instep_wire::{Record, ToDevice, ToNode, Verdict};
use serde_json::json;

/// The k-th space is written to in proportion to 1 / k to this power.
const SKEW: f64 = 0.6;

struct Saved {
    change: ChangeId,
    offered_at: Instant,
    saved_at: Instant,
}

fn writer() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

fn name(number: usize) -> String {
    format!("steady-{number}")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, spaces, rest @ ..] = &arguments[..] else {
        anyhow::bail!("give CLUSTER SPACES [RATE SECONDS [BACKUP]]")
    };
    let (folder, spaces) = (ClusterFolder(folder.into()), spaces.parse()?);
    let map = read_cluster(&folder.cluster_file())?;
    let [rate, seconds, backup @ ..] = rest else {
        make_spaces(&Client::new(read_key(&folder.admin_key())?, map), spaces).await;
        return Ok(());
    };
    let spaces = Vec::from_iter((0..spaces).map(|number| SpaceId::named(&map.admin, &name(number))));
    let pause = Duration::from_secs_f64(map.nodes.len() as f64 / rate.parse::<f64>()?);
    let end = Instant::now() + Duration::from_secs_f64(seconds.parse()?);
    let writing =
        map.nodes.iter().map(|node| tokio::spawn(write(map.clone(), node.clone(), spaces.clone(), pause, end)));
    let mut saved = Vec::new();
    for task in Vec::from_iter(writing) {
        saved.extend(task.await?);
    }
    let mut waits_ms = Vec::from_iter(saved.iter().map(|it| 1000.0 * (it.saved_at - it.offered_at).as_secs_f64()));
    waits_ms.sort_by(f64::total_cmp);
    let wait_ms = |permille: usize| waits_ms.get(waits_ms.len().saturating_sub(1) * permille / 1000);
    let lost_s = backup.first().map(|path| lost_seconds(Path::new(path), &saved)).transpose()?;
    let result = json!({
        "saved": saved.len(), "median_ms": wait_ms(500), "p99_ms": wait_ms(990), "p999_ms": wait_ms(999), "lost_s": lost_s,
    });
    println!("{result}");
    Ok(())
}

async fn make_spaces(admin: &Client, count: usize) {
    let make = async |number| {
        let space = admin.create_space(&name(number)).await.expect("the space is made");
        admin.set_role(space, &[writer().id()], Some(Role::Writer)).await.expect("the grant is saved");
    };
    stream::iter(0..count).for_each_concurrent(16, make).await;
}

/// Offers one new object to `node` after each `pause`, without waiting for verdicts.
async fn write(map: ClusterMap, node: NodeInfo, mut spaces: Vec<SpaceId>, pause: Duration, end: Instant) -> Vec<Saved> {
    spaces.retain(|space| map.owners(space).contains(&node.index));
    let key = writer();
    let mut session = Client::new(key.clone(), map).session(&node);
    let mut open = BTreeMap::<SpaceId, VecDeque<(ChangeId, Instant)>>::new();
    let (mut saved, mut due) = (Vec::new(), Instant::now());
    while due < end {
        while due <= Instant::now() {
            let share = rand::random::<f64>();
            let space = spaces[(share.powf(1.0 / (1.0 - SKEW)) * spaces.len() as f64) as usize];
            let record = new_object(&key, space);
            let mut records = Vec::new();
            record.encode(&mut records);
            session.send(&ToNode::Offer { space, standing: None, records: records.into() });
            open.entry(space).or_default().push_back((record.change.id(), Instant::now()));
            due += pause;
        }
        let message = tokio::select! {
            message = session.receive() => message,
            () = tokio::time::sleep_until(due.into()) => continue,
        };
        let Ok(message) = message else { break };
        let ToDevice::Verdicts { space, verdicts, .. } = message else { continue };
        for (_, verdict) in verdicts {
            let (change, offered_at) = open.get_mut(&space).and_then(VecDeque::pop_front).expect("it was offered");
            if verdict == Verdict::Saved {
                saved.push(Saved { change, offered_at, saved_at: Instant::now() });
            }
        }
    }
    saved
}

fn new_object(key: &SecretKey, space: SpaceId) -> Record {
    let root = Root { space, ty: "reading".parse().expect("a type name"), author: key.id(), nonce: rand::random() };
    let payload = Payload::Inline((0..100).map(|_| rand::random::<u8>()).collect());
    let change = Change::sign(key, root.id(), Heads::one(root.id().as_change()), 0, Kind::Opaque, payload);
    Record { ty: root.ty, nonce: Some(root.nonce), change: change.expect("it is well formed") }
}

/// From the earliest save that the backup lacks to the last save of all.
fn lost_seconds(backup: &Path, saved: &[Saved]) -> anyhow::Result<f64> {
    let mut held = HashSet::new();
    let archive = Archive::open_to_read(Arc::new(ShadowDisk::over(backup)?))?;
    let problems = archive.verify(|offered| held.extend(offered.records.iter().map(|record| record.change.id())))?;
    anyhow::ensure!(problems.is_empty(), "the backup is damaged: {problems:?}");
    let first_lost = saved.iter().filter(|it| !held.contains(&it.change)).map(|it| it.saved_at).min();
    let last_saved = saved.iter().map(|it| it.saved_at).max();
    Ok(first_lost.zip(last_saved).map_or(0.0, |(first, last)| (last - first).as_secs_f64()))
}
