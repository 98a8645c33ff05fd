//! What many heads on one object cost a reader that follows them, and one that joins afterwards.

use std::time::{Duration, Instant};

use anyhow::Result;
use instep_device::{Content, Device, Role, Selection, Write};
use instep_model::Heads;
use instep_server::testing::TestCluster;
use serde_json::json;

const PATIENCE: Duration = Duration::from_secs(600);

fn main() -> Result<()> {
    let (cluster, folder) = (TestCluster::start(3), tempfile::tempdir()?);
    for heads in [3000, 30_000] {
        let id = cluster.create_space(&heads.to_string());
        let open = |name: &str| {
            let folder = folder.path().join(format!("{name}-{heads}"));
            if !folder.exists() {
                cluster.grant(id, &[Device::init(&folder, cluster.folder().cluster_file())?], Role::Writer);
            }
            anyhow::Ok(Device::open(&folder)?.join(id, Selection::All)?)
        };
        let writer = open("writer")?;
        let first = writer.create("poll", Content::json(&json!({})))?;
        writer.sync(PATIENCE)?;
        open("returning")?.sync(PATIENCE)?;
        let began = Instant::now();
        for lot in 0..heads / 1000 {
            let vote = |at| Content::json(&json!({format!("{lot}-{at}"): true}));
            writer.batch((0..1000).map(|at| Write::change_from(first.id, Heads::one(first.change), vote(at))))?;
        }
        writer.sync(PATIENCE)?;
        println!("{heads} heads, writing: {:.2?}", began.elapsed());
        for name in ["returning", "joining"] {
            let (reader, began) = (open(name)?, Instant::now());
            reader.sync(PATIENCE)?;
            assert_eq!(reader.get(first.id)?.entry.heads.len(), heads);
            println!("{heads} heads, {name}: {:.2?}", began.elapsed());
        }
    }
    Ok(())
}
