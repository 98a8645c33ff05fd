//! One object with a long history or with many heads, on three node processes: what it costs to join, sync, read, widen,
//! restart and refill, and what a writer in another space notices meanwhile. Run it at two sizes to see how costs grow.
//!
//! ```text
//! cargo build --release && cargo run --release -p instep-fleet --example age -- --changes 200000 --heads 10000
//! ```

mod site;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use instep_device::{Content, Device, Role, Selection, Space, TreeId, Write};
use instep_fleet::cluster::{Process, peak_rss_mb, remove_folder};
use instep_fleet::link::Shape;
use instep_model::{Change, Heads, Kind, Payload, Root, SecretKey, TypeName};
use instep_wire::Record;
use rayon::prelude::*;
use site::Site;

const PATIENCE: Duration = Duration::from_secs(3_600);
const TYPE: &str = "board";
/// How many changes are signed and offered at a time.
const LOT: usize = 20_000;
const EDITS: usize = 100;
const SAVE_PAUSE: Duration = Duration::from_millis(5);

#[derive(Parser)]
struct Options {
    /// The length of the long history; 0 leaves it out
    #[arg(long, default_value_t = 200_000)]
    changes: usize,
    /// How many heads the other object has; 0 leaves it out
    #[arg(long, default_value_t = 10_000)]
    heads: usize,
    /// How many tablets widen to the long history at once
    #[arg(long, default_value_t = 9)]
    tablets: usize,
    /// Where the data goes meanwhile [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let Options { changes, heads, tablets, dir } = Options::parse();
    if changes > 0 {
        long_history(&Site::start(dir.clone())?, changes, tablets)?;
    }
    if heads > 0 {
        many_heads(&Site::start(dir)?, heads)?;
    }
    Ok(())
}

fn long_history(site: &Site, changes: usize, tablets: usize) -> Result<()> {
    println!("one object of {changes} changes");
    let (mut author, bystander) = (Author::new(site)?, bystander(site)?);
    let step = |what: &str, work: &mut dyn FnMut() -> Result<()>| watched(site, &bystander, what, work);
    let node = site.cluster.processes().last().context("there is no node")?.1;
    step("idle", &mut || {
        thread::sleep(Duration::from_secs(2));
        Ok(())
    })?;
    step("loading", &mut || author.extend(changes - changes / 2))?;
    node.kill();
    step("loading the second half, with a node down", &mut || author.extend(changes / 2))?;
    step("that node's catching up", &mut || bring_back(site, node))?;
    node.kill();
    step("its restart", &mut || bring_back(site, node))?;
    node.kill();
    node.wipe()?;
    step("its refill", &mut || bring_back(site, node))?;

    let tablet = site.device("tablet", Selection::All, Shape::default())?.0;
    step("a join", &mut || Ok(tablet.sync(PATIENCE)?))?;
    let joined_mb = own_peak_mb()?;
    // This sets the peak back to what is resident.
    std::fs::write("/proc/self/clear_refs", "5")?;
    let resident_mb = own_peak_mb()?;
    step("the first read", &mut || holds(&tablet, author.tree, changes - 1))?;
    step("listing its history", &mut || lists(&tablet, author.tree, changes))?;
    println!("  memory: a peak of {joined_mb:.0} MB before, and {:.0} MB more to read", own_peak_mb()? - resident_mb);
    author.extend(EDITS)?;
    step("a sync after 100 edits", &mut || Ok(tablet.sync(PATIENCE)?))?;
    step("the next read", &mut || holds(&tablet, author.tree, changes + EDITS - 1))?;
    step("100 edits of its own, and a sync", &mut || {
        tablet.batch((0..EDITS).map(|number| Write::change(author.tree, Content::json(&patch(number)))))?;
        Ok(tablet.sync(PATIENCE)?)
    })?;
    drop(tablet);
    remove_folder(&site.folder.path().join("tablet"))?;
    println!("  peak memory: this process {:.0} MB, a node {:.0} MB", own_peak_mb()?, node.usage().peak_rss_mb);

    let narrow = |number| {
        let tablet = site.device(&format!("crew{number}"), Selection::from_iter([]), Shape::default())?.0;
        tablet.sync(PATIENCE).map(|()| tablet).map_err(anyhow::Error::from)
    };
    let crew = (0..tablets).map(narrow).collect::<Result<Vec<_>>>()?;
    step(&format!("{tablets} tablets widening"), &mut || {
        crew.iter().try_for_each(|tablet| tablet.select(Selection::All))?;
        Ok(crew.iter().try_for_each(|tablet| tablet.sync(PATIENCE))?)
    })?;
    crew.iter().try_for_each(|tablet| is_present(tablet, author.tree, 1))
}

fn lists(tablet: &Space, tree: TreeId, changes: usize) -> Result<()> {
    let mut page = tablet.history(tree, None, 1000)?;
    // The root comes first.
    let mut listed = page.items.len() - 1;
    while page.next.is_some() {
        page = tablet.history(tree, page.next, 1000)?;
        listed += page.items.len();
    }
    ensure!(listed == changes, "{listed} of {changes} changes are listed");
    Ok(())
}

fn many_heads(site: &Site, heads: usize) -> Result<()> {
    println!("one object of {heads} heads");
    let (mut author, bystander) = (Author::new(site)?, bystander(site)?);
    author.extend(1)?;
    let follower = site.device("follower", Selection::All, Shape::default())?.0;
    follower.sync(PATIENCE)?;
    let usage = || site.cluster.processes().map(|(_, process)| process.usage()).collect::<Vec<_>>();
    let before = usage();
    watched(site, &bystander, "loading, 10 at a time, until a follower has them", &mut || {
        let forks: Vec<_> =
            (0..heads).into_par_iter().map(|number| author.sign(number, author.heads.clone())).collect();
        forks.chunks(10).try_for_each(|lot| author.offer(lot))?;
        Ok(follower.sync(PATIENCE)?)
    })?;
    let tablet = site.device("tablet", Selection::All, Shape::default())?.0;
    watched(site, &bystander, "a join", &mut || Ok(tablet.sync(PATIENCE)?))?;
    [&follower, &tablet].into_iter().try_for_each(|device| is_present(device, author.tree, heads))?;
    for (before, after) in before.iter().zip(usage()) {
        let (disk_mb, added_mb) = (after.disk_bytes as f64 / 1e6, after.peak_rss_mb - before.peak_rss_mb);
        let sent_mb = (after.sent_bytes - before.sent_bytes) as f64 / 1e6;
        println!("  a node: {disk_mb:.1} MB of disk, {added_mb:.1} MB more memory, {sent_mb:.1} MB sent");
    }
    Ok(())
}

/// Signs one object's changes, and offers them with no device in between.
struct Author<'a> {
    site: &'a Site,
    key: SecretKey,
    root: Root,
    tree: TreeId,
    heads: Heads,
    written: usize,
}

impl<'a> Author<'a> {
    fn new(site: &'a Site) -> Result<Self> {
        let key = instep_net::generate_key();
        site.runtime.block_on(site.cluster.admin.set_role(site.space, &[key.id()], Some(Role::Writer)))?;
        let root = Root { space: site.space, ty: TypeName::new(TYPE)?, author: key.id(), nonce: [0; 16] };
        Ok(Self { site, key, tree: root.id(), heads: Heads::one(root.id().as_change()), root, written: 0 })
    }

    fn sign(&self, number: usize, parents: Heads) -> Record {
        let payload = Payload::Inline(patch(number).into());
        let change = Change::sign(&self.key, self.tree, parents, 0, Kind::Patch, payload).expect("it is well formed");
        Record { ty: self.root.ty.clone(), nonce: change.is_first().then_some(self.root.nonce), change }
    }

    fn offer(&self, records: &[Record]) -> Result<()> {
        Ok(self.site.runtime.block_on(self.site.cluster.admin.offer(self.site.space, records))?)
    }

    /// Saves so many more changes, each on the last.
    fn extend(&mut self, count: usize) -> Result<()> {
        let end = self.written + count;
        while self.written < end {
            let mut lot = Vec::new();
            for number in self.written..end.min(self.written + LOT) {
                lot.push(self.sign(number, self.heads.clone()));
                self.heads = Heads::one(lot[lot.len() - 1].change.id());
            }
            self.written += lot.len();
            self.offer(&lot)?;
        }
        Ok(())
    }
}

fn patch(number: usize) -> String {
    format!(r#"{{"track{}":"occupied","last":{number}}}"#, number % 40)
}

fn holds(tablet: &Space, object: TreeId, last: usize) -> Result<()> {
    ensure!(tablet.get(object)?.value["last"] == last, "the value is not the last one written");
    Ok(())
}

fn is_present(tablet: &Space, object: TreeId, heads: usize) -> Result<()> {
    let entry = tablet.entry(object)?;
    ensure!(entry.heads.len() == heads && entry.held_heads == entry.heads, "a tablet lacks a part of the object");
    Ok(())
}

/// Starts a node, and waits until it is ready and has the others' digest.
fn bring_back(site: &Site, node: &Process) -> Result<()> {
    node.start(&site.cluster.map_file(&site.cluster.map_in_force())?)?;
    site.runtime.block_on(async {
        loop {
            let (statuses, spaces) = (site.cluster.statuses().await, site.cluster.spaces().await);
            let digests: Vec<_> =
                spaces.iter().filter(|((_, id), _)| *id == site.space).map(|(_, it)| it.digest).collect();
            if statuses.values().filter(|status| status.ready).count() == 3
                && matches!(digests[..], [a, b, c] if a == b && b == c)
            {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
}

/// A writer in another space, with threads of its own.
fn bystander(site: &Site) -> Result<Space> {
    let (folder, admin) = (site.folder.path().join("bystander"), &site.cluster.admin);
    let id = Device::init_with(&folder, &site.cluster.map_in_force(), &instep_net::generate_key())?;
    let space = site.runtime.block_on(admin.create_space("depot"))?;
    site.runtime.block_on(admin.set_role(space, &[id], Some(Role::Writer)))?;
    let space = Device::open(folder)?.join(space, Selection::All)?;
    space.sync(PATIENCE)?;
    Ok(space)
}

/// Times `work`, the saves that `bystander` makes meanwhile, and the busiest of the nodes' saving threads.
fn watched(site: &Site, bystander: &Space, what: &str, work: &mut dyn FnMut() -> Result<()>) -> Result<()> {
    let busy_s = |node: &Process| node.measure(Duration::from_secs(1)).and_then(|it| it.core_busy_s).unwrap_or(0.0);
    let before: Vec<_> = site.cluster.processes().map(|(_, node)| (node, busy_s(node))).collect();
    let is_over = AtomicBool::new(false);
    let save = || {
        let mut saves_ms = Vec::new();
        while saves_ms.is_empty() || !is_over.load(Ordering::Relaxed) {
            let began = Instant::now();
            bystander.wait_saved(&bystander.create("note", Content::bytes("a few bytes"))?, PATIENCE)?;
            saves_ms.push(began.elapsed().as_secs_f64() * 1e3);
            thread::sleep(SAVE_PAUSE);
        }
        anyhow::Ok(saves_ms)
    };
    let (took, saves_ms) = thread::scope(|scope| {
        let (saving, began) = (scope.spawn(save), Instant::now());
        let took = work().map(|()| began.elapsed());
        is_over.store(true, Ordering::Relaxed);
        (took, saving.join().expect("saving does not panic"))
    });
    let (took_s, mut saves_ms) = (took?.as_secs_f64(), saves_ms?);
    saves_ms.sort_by(f64::total_cmp);
    let [median, p99, most] = [50, 99, 100].map(|percent| saves_ms[(saves_ms.len() - 1) * percent / 100]);
    let busiest_s = before.into_iter().map(|(node, before)| busy_s(node) - before).fold(0.0, f64::max);
    print!("  {what}: {took_s:.3} s, {busiest_s:.2} s of a saving thread; ");
    println!("another space's saves: median {median:.1} ms, p99 {p99:.1}, at most {most:.1}");
    Ok(())
}

fn own_peak_mb() -> Result<f64> {
    peak_rss_mb(std::process::id()).context("cannot read the peak memory")
}
