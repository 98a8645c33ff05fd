//! Reading, writing and querying work orders from Rust, at 1,000 and at 300,000 objects.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use instep_device::{ChangedQuery, Content, Device, Pace, Query, Role, Write, types};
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
        let device = Device::open(&folder)?;
        let space = device.join_with_on_demand(id, types(["work_order", "note"])?, &["photo"])?;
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
        space.keep_table("note", &Table::default())?;
        space.create("note", Content::json(&json!({})))?;
        for (what, is_writing) in [("count notes", false), ("add and count notes", true)] {
            let (with_index, mut slowest) = (table.clone().index(["title"]), Duration::ZERO);
            space.sync(Duration::from_secs(600))?;
            mine(0)?;
            std::thread::scope(|scope| {
                let adding =
                    scope.spawn(|| time("adding an index", 1, |_| Ok(space.keep_table("work_order", &with_index)?)));
                while !adding.is_finished() {
                    is_writing.then(|| space.create("note", Content::json(&json!({})))).transpose()?;
                    let began = Instant::now();
                    space.query("SELECT count(*) FROM note", &[])?;
                    slowest = slowest.max(began.elapsed());
                    std::thread::sleep(Duration::from_millis(20));
                }
                adding.join().expect("it does not panic")
            })?;
            println!("    meanwhile, to {what}: slowest {slowest:.2?}");
            time("dropping it", 1, |_| Ok(space.keep_table("work_order", &table)?))?;
        }
        time("conflicts by SQL", 10, |_| {
            Ok(space.query("SELECT id FROM work_order WHERE conflicted", &[]).map(drop)?)
        })?;
        time("an edit and one crew's orders", 200, |n| {
            space.change(written[n].id, Content::json(&json!({"due": n})))?;
            mine(n)
        })?;
        time("get", 1000, |n| Ok(space.get(written[n].id).map(drop)?))?;
        time("status", 1000, |_| Ok(space.status().map(drop)?))?;
        time("listing all", 3, |_| {
            ensure!(space.list(&Query { limit: count, ..Query::default() })?.items.len() == count);
            Ok(())
        })?;
        let mut query = ChangedQuery { with_values: true, limit: 10_000, ..ChangedQuery::default() };
        time("all spaces' objects with values", 1, |_| {
            let mut listed = 0;
            loop {
                let page = device.changed(&query)?;
                listed += page.objects.len();
                query.after = Some(page.next);
                if !page.more {
                    ensure!(listed >= count);
                    return Ok(());
                }
            }
        })?;
        time("asking what has changed since", 1000, |_| {
            query.after = Some(device.changed(&query)?.next);
            Ok(())
        })?;
        time("taking a photo of 1 MB", 20, |n| {
            Ok(space.create("photo", Content::bytes(vec![n as u8; 1_000_000])).map(drop)?)
        })?;
        time("setting the pace", 20, |n| Ok(device.set_pace([Pace::Thrifty, Pace::Live][n % 2])?))?;
        for percent in [5, 20, 33] {
            for some in written[..count * percent / 100].chunks(1000) {
                let edit = json!({"due": percent, "title": format!("Done {percent}")});
                space.batch(some.iter().map(|order| Write::change(order.id, Content::json(&edit))))?;
            }
            space.sync(Duration::from_secs(600))?;
            time(&format!("the first query after {percent}% have changed"), 1, mine)?;
        }
        let fork = Content::json(&json!({"title": "Put off"}));
        space.write(Write::change_from(written[0].id, instep_device::Heads::one(written[0].change), fork))?;
        space.sync(Duration::from_secs(600))?;
        time("listing conflicts", 3, |_| {
            ensure!(space.conflicted(None, None, 1000)?.items.len() == 1);
            Ok(())
        })?;
    }
    Ok(())
}
