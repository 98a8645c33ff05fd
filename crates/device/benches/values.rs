//! Reading large values, and how long that holds up another reader.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use instep_device::{Content, Device, Role, Selection, Space, TreeId, Write};
use instep_server::testing::TestCluster;
use serde_json::json;

const PATIENCE: Duration = Duration::from_secs(600);

fn main() -> Result<()> {
    let (cluster, folder) = (TestCluster::start(3), tempfile::tempdir()?);
    let id = cluster.create_space("north");
    cluster.grant(id, &[Device::init(&folder, cluster.folder().cluster_file())?], Role::Writer);
    let space = Device::open(&folder)?.join(id, Selection::All)?;

    let document = |version: usize| {
        let rows = (0..20_000).map(|row| (format!("row{row}"), json!({"version": version, "text": "x".repeat(16)})));
        Content::json(&serde_json::Value::from_iter(rows))
    };
    let object = space.create("document", document(0))?.id;
    (1..120).try_for_each(|version| space.change(object, document(version)).map(drop))?;
    read("a document of 1 MB, saved 120 times", &space, object, document(120))?;

    let key = |number: u64| Content::json(&json!({format!("{:x}", number.wrapping_mul(0x9e37_79b9)): true}));
    let object = space.create("set", key(0))?.id;
    for lot in 0..500 {
        space.batch((1..=2000).map(|at| Write::change(object, key(2000 * lot + at))))?;
        space.sync(PATIENCE)?;
    }
    read("a set of a million keys, added one by one", &space, object, key(0))
}

fn read(name: &str, space: &Space, object: TreeId, edit: Content<'_>) -> Result<()> {
    space.sync(PATIENCE)?;
    for (when, edit) in [("first", None), ("again", None), ("after an edit", Some(edit))] {
        edit.map(|edit| space.change(object, edit)).transpose()?;
        let (began, is_done) = (Instant::now(), AtomicBool::new(false));
        let (took, held_up) = thread::scope(|scope| {
            let other = scope.spawn(|| {
                let call = || {
                    thread::sleep(Duration::from_millis(1));
                    let began = Instant::now();
                    space.entry(object).map_or(Duration::MAX, |_| began.elapsed())
                };
                std::iter::from_fn(|| (!is_done.load(Relaxed)).then(call)).max()
            });
            let took = space.get(object).map(|_| began.elapsed());
            is_done.store(true, Relaxed);
            (took, other.join().ok().flatten().unwrap_or_default())
        });
        println!("{name}, {when}: {:.1?}; another call waited {held_up:.1?} at most", took?);
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    for peak in status.lines().filter(|line| line.starts_with("VmHWM")) {
        println!("with the three nodes, {peak}");
    }
    Ok(())
}
