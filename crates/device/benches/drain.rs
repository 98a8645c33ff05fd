//! How long a device takes to drain edits that it made offline, most of them to a few objects.
//!
//! ```text
//! cargo bench -p instep-device --bench drain [-- EDITS...]
//! ```
//!
//! Three real nodes and the device share this process, and keep their data in the temporary folder. The edits go to
//! 10,000 objects by Zipf's law with the exponent 1.1. The time runs from opening the device until `sync` returns.

use std::{
    env,
    sync::mpsc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use instep_device::{Content, Device, Options, Role, Selection, Write};
use instep_server::testing::TestCluster;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::StdRng};
use serde_json::json;
use tempfile::TempDir;

const OBJECTS: usize = 10_000;
const PATIENCE: Duration = Duration::from_secs(600);

fn main() -> Result<()> {
    let sizes = env::args().skip(1).filter(|argument| argument != "--bench").map(|number| number.parse());
    let sizes: Vec<usize> = sizes.collect::<Result<_, _>>().context("give numbers of edits")?;
    println!("| edits | in batches of | drained in | edits/s |\n|---:|---:|---:|---:|");
    for edits in if sizes.is_empty() { vec![30_000, 300_000] } else { sizes } {
        for batch in [1, 1000] {
            let took = drain(edits, batch)?.as_secs_f64();
            println!("| {edits} | {batch} | {took:.2} s | {:.0} |", edits as f64 / took);
        }
    }
    Ok(())
}

fn drain(edits: usize, batch: usize) -> Result<Duration> {
    let (cluster, folder) = (TestCluster::start(3), TempDir::new()?);
    let id = cluster.create_space("north");
    cluster.grant(id, &[Device::init(&folder, cluster.folder().cluster_file())?], Role::Writer);
    let content =
        |number: usize| Content::json(&json!({"reading": number, "note": "checked on site, and found in order"}));

    let device = Device::open(&folder)?;
    let (space, ty) = (device.join(id, Selection::All)?, "asset".parse::<instep_device::TypeName>()?);
    let objects = space.batch((0..OBJECTS).map(|number| Write::create(ty.clone(), content(number))))?;
    space.sync(PATIENCE)?;
    device.close()?;

    let device = Device::open_with(&folder, Options { offline: true, ..Options::default() })?;
    let space = device.join(id, Selection::All)?;
    let zipf = WeightedIndex::new((1..=OBJECTS).map(|rank| (rank as f64).powf(-1.1)))?;
    let mut random = StdRng::seed_from_u64(0);
    let mut writes = (0..edits).map(|number| Write::change(objects[random.sample(&zipf)].id, content(number)));
    if batch == 1 {
        let (tell, told) = mpsc::channel();
        for write in writes {
            let tell = tell.clone();
            space.submit(write, move |outcome| _ = tell.send(outcome.is_ok()))?;
        }
        ensure!(told.iter().take(edits).all(|is_durable| is_durable), "a write has failed");
    } else {
        (0..edits.div_ceil(batch)).try_for_each(|_| space.batch(writes.by_ref().take(batch)).map(drop))?;
    }
    device.close()?;

    let started = Instant::now();
    let device = Device::open(&folder)?;
    let space = device.join(id, Selection::All)?;
    space.sync(PATIENCE)?;
    let (took, status) = (started.elapsed(), space.status()?);
    ensure!(status.unsaved + status.refused == 0 && status.digest == cluster.agreed_digest(id), "not all is saved");
    Ok(took)
}
