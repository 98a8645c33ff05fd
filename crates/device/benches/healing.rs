//! How long a device takes to heal half-written pairs of stub and skip record, online, with nobody pointing them out.
//!
//! ```text
//! cargo bench -p instep-device --bench healing [-- OBJECTS [PAIRS]]
//! ```
//!
//! Three real nodes and the device share this process, and keep their data in the temporary folder. Nobody writes or
//! reads meanwhile, so only the scrub can find the damage. The time runs from opening the device until it is in step.

use std::{
    env,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use instep_device::{Content, Device, Digest, Role, Selection, SpaceId, TreeId, TypeName, Write, types, verify};
use instep_disk::RealDisk;
use instep_server::testing::TestCluster;
use instep_store::{Config, Half, Harm, device::Store};
use tempfile::TempDir;

const TYPES: usize = 6;
const BATCH: usize = 10_000;
const PATIENCE: Duration = Duration::from_secs(600);
/// A trial that has not healed by now is given up, and reported as such.
const GIVE_UP: Duration = Duration::from_secs(90);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Some objects of each type, in order of id.
type Objects = Vec<(TypeName, Vec<TreeId>)>;

fn main() -> Result<()> {
    let numbers = env::args().skip(1).filter(|argument| argument != "--bench").map(|number| number.parse());
    let numbers: Vec<usize> = numbers.collect::<Result<_, _>>().context("give the numbers of objects and pairs")?;
    let (count, pairs) = (*numbers.first().unwrap_or(&3_000_000), *numbers.get(1).unwrap_or(&100_000));
    ensure!((TYPES..=count / TYPES).contains(&pairs), "the pairs have to fit into one of {TYPES} types");

    let (cluster, scratch) = (TestCluster::start(3), TempDir::new()?);
    let space = cluster.create_space("north");
    let [office, tablet] = ["office", "tablet"].map(|name| scratch.path().join(name));
    for folder in [&office, &tablet] {
        cluster.grant(space, &[Device::init(folder, cluster.folder().cluster_file())?], Role::Writer);
    }
    let objects = publish(&office, space, count)?;
    std::fs::remove_dir_all(office)?;
    let digest = cluster.agreed_digest(space);
    let device = Device::open(&tablet)?;
    device.join(space, Selection::from_iter([]))?.sync(PATIENCE)?;
    device.close()?;

    let every = |ids: &[TreeId]| ids.iter().copied().step_by(count / pairs).collect();
    let scattered: Objects = objects.iter().map(|(ty, ids)| (ty.clone(), every(ids))).collect();
    let (ty, ids) = &objects[TYPES - 1];
    let clustered = vec![(ty.clone(), ids[ids.len() - pairs..].to_vec())];
    println!("| of {count} pairs | lost | noticed after | healed after |\n|---|---|---:|---:|");
    for (place, victims) in [("scattered", &scattered), ("at the end of one type", &clustered)] {
        for half in [Half::Stub, Half::SkipRecord] {
            let harmed = harm(&tablet, space, victims, half)?;
            let (noticed, healed) = heal(&tablet, space, digest)?;
            println!("| {harmed}, {place} | {half:?} | {noticed:.1?} | {healed:.1?} |");
            let report = verify(&tablet)?;
            ensure!(report.problems.is_empty() && report.objects >= count as u64, "it is not whole: {report:?}");
        }
    }
    Ok(())
}

/// Creates and saves `count` small objects.
fn publish(folder: &Path, space: SpaceId, count: usize) -> Result<Objects> {
    let names: Vec<_> = (0..TYPES).map(|number| format!("type{number}")).collect();
    let device = Device::open(folder)?;
    let space = device.join(space, types(&names)?)?;
    let mut objects = Objects::new();
    for name in names {
        let (ty, mut ids): (TypeName, _) = (name.parse()?, Vec::new());
        while let left @ 1.. = count.div_ceil(TYPES) - ids.len() {
            let writes = (0..left.min(BATCH)).map(|_| Write::create(ty.clone(), Content::bytes(&b"reading"[..])));
            ids.extend(space.batch(writes)?.iter().map(|written| written.id));
            while space.status()?.unsaved > 2 * BATCH as u64 {
                thread::sleep(LOOK_EVERY);
            }
        }
        ids.sort();
        objects.push((ty, ids));
    }
    space.sync(PATIENCE)?;
    device.close()?;
    Ok(objects)
}

/// Removes one half of these objects' pairs from a stopped device, and says how many that was.
fn harm(folder: &Path, space: SpaceId, victims: &Objects, half: Half) -> Result<usize> {
    let mut store = Store::open(Arc::new(RealDisk::open(folder)?), Config::device(0))?;
    for (ty, ids) in victims {
        store.harm(space, ty, ids, half, Harm::Remove)?;
    }
    store.sync()?;
    Ok(victims.iter().map(|(_, ids)| ids.len()).sum())
}

/// How long the device takes to doubt its index, and to have the whole of it again.
fn heal(folder: &Path, space: SpaceId, digest: Digest) -> Result<(Duration, Duration)> {
    let began = Instant::now();
    let device = Device::open(folder)?;
    let space = device.space(space)?;
    let mut noticed = None;
    loop {
        let status = space.status()?;
        match noticed {
            None if !status.index_complete => noticed = Some(began.elapsed()),
            Some(noticed) if status.index_complete && status.in_step && status.digest == digest => {
                let healed = began.elapsed();
                return Ok(device.close().map(|()| (noticed, healed))?);
            }
            _ => ensure!(began.elapsed() < GIVE_UP, "not healed after {GIVE_UP:?}; noticed after {noticed:?}"),
        }
        thread::sleep(LOOK_EVERY);
    }
}
