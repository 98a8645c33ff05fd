//! The Rust column of `bindings/python/benchmarks/operations`, which runs it with a device's folder and what is in that.
//!
//! Each line of input names a call. It makes that once, and prints the seconds taken and the number of things found or made.

use std::{
    collections::HashSet,
    env,
    io::{self, Read},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use instep_device::{
    ChangeId, ChangedQuery, Content, Device, Heads, Options, Pace, Query, Space, SpaceId, TreeId, TypeName, Write,
    types,
};
use instep_sql::{Sql, Table};
use serde_json::{Value, json};

const WAIT: Duration = Duration::from_secs(600);
const PAGE: usize = 10_000;
const PHOTO_BYTES: usize = 1_000_000;
const MINE: &str = "SELECT id, value FROM work_order WHERE value->>'assignee' = ? ORDER BY value->>'due' LIMIT 47";

#[derive(serde::Deserialize)]
struct Scene {
    objects: usize,
    space: SpaceId,
    conflicted: TreeId,
    edited: TreeId,
    long: TreeId,
    long_head: ChangeId,
    photo: TreeId,
    skipped: TreeId,
}

fn main() -> Result<()> {
    let [_, folder, scene] = &Vec::from_iter(env::args())[..] else { bail!("usage: calls FOLDER SCENE") };
    let (scene, device): (Scene, _) = (serde_json::from_str(scene)?, Device::open(folder)?);
    let space = device.space(scene.space)?;
    space.sync(WAIT)?;
    for name in io::stdin().lines() {
        let (name, mut began) = (name?, Instant::now());
        let count = if name == "open, get and close" {
            // It is the last call, so the first opening is no longer needed.
            space.sync(WAIT).and_then(|()| device.close()).ok();
            began = Instant::now();
            let device = Device::open_with(folder, Options { offline: true, ..Options::default() })?;
            let count = device.space(scene.space)?.get(scene.conflicted)?.conflicts.len();
            device.close().map(|()| count)?
        } else {
            call(&name, &device, &space, &scene)?
        };
        println!("{} {count}", began.elapsed().as_secs_f64());
    }
    Ok(())
}

fn order(number: usize) -> Value {
    let (title, crew) = (format!("Replace rail clip c{number}"), format!("crew-{}", number / 47));
    json!({"title": title, "assignee": crew, "due": number % 365, "notes": "n".repeat(100)})
}

fn create_orders(space: &Space, ty: &str, numbers: std::ops::Range<usize>) -> Result<usize> {
    let ty: TypeName = ty.parse()?;
    Ok(space.batch(numbers.map(|number| Write::create(ty.clone(), Content::json(&order(number)))))?.len())
}

fn new_name() -> String {
    format!("{:016x}", rand::random::<u64>())
}

/// The count of a call that has nothing to count.
fn one<T>(_: T) -> usize {
    1
}

fn call(name: &str, device: &Device, space: &Space, scene: &Scene) -> Result<usize> {
    let orders = |limit| Query { ty: "work_order".parse().ok(), limit, ..Query::default() };
    let table = || Table::default().index(["assignee", "due"]).search(["title"]);
    let keep = |table| space.keep_table("work_order", &table);
    let note = || Content::json(&order(0));
    let edit = || space.change(scene.edited, Content::json(&json!({"notes": new_name()})));
    Ok(match name {
        "get" => space.get(scene.conflicted)?.conflicts.len(),
        "get by name" => space.get(space.named_id("note", "first")?)?.name.iter().len(),
        "get, of 5,000 changes" => usize::from(space.get(scene.long)?.value["reading"] == json!(4999)),
        "entry" => space.entry(scene.long)?.heads.len(),
        "history, 1,000 changes" => space.history(scene.long, None, 1000)?.items.len(),
        "changes since" => space.changes_since(scene.long, &Heads::one(scene.long_head), None, 1000)?.items.len(),
        "read a photo of 1 MB" => {
            space.bytes(scene.photo)?.context("it has no bytes")?.read_to_end(&mut Vec::new())? / PHOTO_BYTES
        }
        "list 1,000" => space.list(&orders(1000))?.items.len(),
        "list all" => space.list(&orders(usize::MAX))?.items.len(),
        "list conflicts" => space.conflicted(None, None, 1000)?.items.len(),
        "changed, 1,000" => space.changed(None, 1000)?.0.len(),
        "feed of all, with values" => feed(device)?,
        "status" => one(space.status()?),
        "unsaved" => one(space.unsaved(None, 1000)?),
        "refused" => one(space.refused(None, 1000)?),
        "events" => one(space.events(space.event_cursor(), Duration::ZERO)?),
        "indexed query" => space.query(MINE, &["crew-7".into()])?.rows.len(),
        "search" => space.query("SELECT id FROM work_order_search(?)", &["c7".into()])?.rows.len(),
        "keep the same table" => keep(table()).map(one)?,
        "add and drop an index" => one((keep(table().index(["title"]))?, keep(table())?)),
        "make the table" => one((space.drop_table("work_order")?, keep(table())?)),
        "create" => one(space.create("note", note())?),
        "create with a key" => one(space.create_keyed("note", &new_name(), note())?),
        "put by name" => one(space.put_named("note", &new_name(), &order(0))?),
        "create and delete" => one(space.delete(space.create("note", note())?.id)?),
        "edit" => one(edit()?),
        "edit, until saved" => space.wait_saved(&edit()?, WAIT).map(one)?,
        "sync" => space.sync(WAIT).map(one)?,
        "fetch" => space.fetch(scene.conflicted, WAIT)?.conflicts.len(),
        "pin and unpin" => one((space.fetch(scene.skipped, WAIT)?, space.unpin(scene.skipped)?)),
        "select" => space.select(types(["work_order", "note", "log", "photo", &new_name()])?).map(one)?,
        "pause and go on" => one((device.set_pace(Pace::Paused)?, device.set_pace(Pace::Live)?)),
        "retry the refused" => space.retry_refused().map(one)?,
        "take a photo of 1 MB" => one(space.create("photo", Content::bytes(vec![rand::random(); PHOTO_BYTES]))?),
        "batch of 1,000" => create_orders(space, "note", 0..1000)?,
        "import all, until saved" => {
            for first in (0..scene.objects).step_by(PAGE) {
                create_orders(space, "work_order", first..scene.objects.min(first + PAGE))?;
            }
            space.sync(WAIT)?;
            space.status()?.present.try_into()?
        }
        _ => bail!("there is no call {name:?}"),
    })
}

fn feed(device: &Device) -> Result<usize> {
    let ty = "work_order".parse().ok();
    let (mut query, mut ids) =
        (ChangedQuery { ty, with_values: true, limit: PAGE, ..Default::default() }, HashSet::new());
    loop {
        let page = device.changed(&query)?;
        ids.extend(page.objects.iter().map(|(changed, _)| changed.id));
        query.after = Some(page.next);
        if !page.more {
            return Ok(ids.len());
        }
    }
}
