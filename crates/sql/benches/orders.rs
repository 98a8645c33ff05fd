//! Making and querying a table of work orders, at 1,000 and at 300,000 objects.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use instep_device::{Content, Device, Role, Selection, Write};
use instep_server::testing::TestCluster;
use instep_sql::{Sql, Table};
use serde_json::json;

const PER_CREW: usize = 47;
const MINE: &str = "SELECT id, value FROM work_order WHERE value->>'assignee' = ? ORDER BY value->>'due'";

fn time(what: &str, repeats: usize, mut work: impl FnMut(usize) -> Result<()>) -> Result<()> {
    let mut times = Vec::new();
    for repeat in 0..repeats {
        let began = Instant::now();
        work(repeat)?;
        times.push(began.elapsed());
    }
    times.sort();
    println!("  {what}: median {:.2?}, slowest {:.2?}", times[repeats / 2], times[repeats - 1]);
    Ok(())
}

fn main() -> Result<()> {
    for count in [1000, 300_000] {
        let (cluster, folder) = (TestCluster::start(3), tempfile::tempdir()?);
        let id = cluster.create_space("north");
        cluster.grant(id, &[Device::init(&folder, cluster.folder().cluster_file())?], Role::Writer);
        let space = Device::open(&folder)?.join(id, Selection::All)?;
        let (crews, ty) = (count / PER_CREW, "work_order".parse::<instep_device::TypeName>()?);
        let order = |n: usize| {
            let title = format!("Replace rail clip c{n} at km {}", n % 977);
            let value = json!({"title": title, "assignee": format!("crew-{}", n % crews), "due": n * 7919 % 365, "notes": "n".repeat(100)});
            Write::create(ty.clone(), Content::json(&value))
        };
        let written = space.batch((0..count).map(order))?;
        space.sync(Duration::from_secs(600))?;
        println!("{count} orders");
        let table = Table::default().index(["assignee", "due"]).search(["title"]);
        time("making the table", 1, |_| Ok(space.keep_table("work_order", &table)?))?;
        let mine = |n: usize| {
            ensure!(space.query(MINE, &[format!("crew-{}", n * 31 % crews).into()])?.rows.len() >= PER_CREW);
            Ok(())
        };
        time("one crew's orders", 1000, mine)?;
        time("a search", 1000, |n| {
            ensure!(space.query("SELECT id FROM work_order_search(?)", &[format!("c{n}").into()])?.rows.len() == 1);
            Ok(())
        })?;
        time("conflicts", 10, |_| Ok(space.query("SELECT id FROM work_order WHERE conflicted", &[]).map(drop)?))?;
        time("an edit and one crew's orders", 200, |n| {
            space.change(written[n].id, Content::json(&json!({"due": n})))?;
            mine(n)
        })?;
    }
    Ok(())
}
