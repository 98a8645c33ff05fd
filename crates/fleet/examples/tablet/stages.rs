//! The stages of a tablet's life. Each prints its figures, and ends the process as a crash would.

use std::{
    io::Write,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use instep_device::{Content, Device, Options, Query, Space, State, TreeId, TypeName, types};

use instep_net::Rerouted;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::{
    Stage,
    meters::{Timings, Usage, disk_bytes},
};

const BUSY_SPACE: &str = "north";
pub const QUIET_SPACE: &str = "quiet";
pub const USUAL_TYPES: [&str; 3] = ["work_order", "checklist", "sign_off"];
pub const ADDED_TYPE: &str = "parts_usage";
pub const PATIENCE: Duration = Duration::from_secs(600);
/// What a catch-up has put off is counted for this long after it.
const AFTERMATH: Duration = Duration::from_secs(2);
const READ_GAP: Duration = Duration::from_millis(2);
const WRITE_GAP: Duration = Duration::from_millis(20);
const SCREEN_GAP: Duration = Duration::from_millis(250);
const WRITES_PER_THREAD: usize = 1000;
const CYCLE_S: u64 = 900;
const BATCH: usize = 20_000;

/// Each of `routes` is a node's address, `=`, and the address to dial for it.
pub fn run(stage: Stage, folder: &Path, routes: &[String]) -> Result<()> {
    if stage == Stage::Compare {
        Device::open_with(folder, Options { offline: true, ..Options::default() })?.forget_cursors()?;
    }
    if matches!(stage, Stage::Slow20 | Stage::Slow200 | Stage::SlowDepot) {
        let mut one = CpuSet::new();
        one.set(sched_getcpu());
        sched_setaffinity(None, &one)?;
    }
    let routes = routes.iter().filter_map(|route| route.split_once('='));
    let dialer = Rerouted(routes.map(|(node, proxy)| (node.into(), proxy.into())).collect());
    let opened = Instant::now();
    let device = Device::open_with(folder, Options { dialer: Some(Arc::new(dialer)), ..Options::default() })?;
    let busy = || device.space(device.space_id(BUSY_SPACE));
    match stage {
        Stage::Join | Stage::Join200 | Stage::JoinDepot => join(&device)?,
        Stage::InStep => in_step(&device, &busy()?, folder)?,
        Stage::Cycle => cycle(&busy()?, folder)?,
        Stage::CatchUp | Stage::Compare => catch_up_and_read(stage, &busy()?, opened)?,
        Stage::Link20 | Stage::Link200 | Stage::Slow20 | Stage::Slow200 | Stage::Depot | Stage::SlowDepot => {
            catch_up(stage, &busy()?)?
        }
        Stage::Widen => widen(&device, &busy()?, folder)?,
        Stage::Disk => {
            busy()?.sync(PATIENCE)?;
            disk(&busy()?, folder)?;
        }
        Stage::Batch => batch(&device)?,
        Stage::Writers => writers(&device)?,
        Stage::Idle => idle(&device)?,
        Stage::Away | Stage::AwayMany | Stage::AwayLong | Stage::AwayShift => {
            bail!("the tablet has no part in being away")
        }
    }
    if let Some(site) = busy().and_then(|space| space.status()).ok().and_then(|status| status.site) {
        println!(
            "  the box is {}in use {}",
            if site.is_in_use { "" } else { "not " },
            site.obstacle.unwrap_or_default()
        );
    }
    std::process::exit(0)
}

fn join(device: &Device) -> Result<()> {
    let space = device.join(device.space_id(BUSY_SPACE), types(USUAL_TYPES)?)?;
    let usage = Usage::now(&space)?;
    let syncing = in_background(&space, |space| space.sync(PATIENCE));
    let screen = || Ok((0..50).try_for_each(|_| space.list(&Query { limit: 1, ..Query::default() }).map(drop))?);
    let screens = Timings::of(SCREEN_GAP, || syncing.is_finished(), screen)?;
    outcome(syncing)?;
    let status = space.status()?;
    println!("join ({} present, {} skipped): {}", status.present, status.skipped, usage.since(&space)?);
    println!("  50 calls in a row: {screens}");
    Ok(())
}

fn in_step(device: &Device, space: &Space, folder: &Path) -> Result<()> {
    space.sync(PATIENCE)?;
    // The scrub begins at a quick pace.
    thread::sleep(Duration::from_secs(21));
    let usage = Usage::now(space)?;
    thread::sleep(Duration::from_secs(42));
    println!("in step: {}", usage.since(space)?);
    println!("  reads: {}", time_reads(space, &sample(space)?, lasting(5))?);
    println!("  writes: {}", time_writes(&quiet(device)?, lasting(5))?);
    println!("  a bare fsync: {}", time_fsyncs(folder, lasting(5))?);
    Ok(space.sync(PATIENCE)?)
}

/// Stays in step with no local calls, and watches the disk.
fn cycle(space: &Space, folder: &Path) -> Result<()> {
    space.sync(PATIENCE)?;
    let (usage, is_over, mut sizes) = (Usage::now(space)?, lasting(CYCLE_S), Vec::new());
    while !is_over() {
        // A file may be deleted under the count.
        sizes.extend(disk_bytes(folder).ok());
        thread::sleep(SCREEN_GAP);
    }
    println!("in step for long: {}", usage.since(space)?);
    sizes.sort_unstable();
    let mb = |percent: usize| sizes[(sizes.len() - 1) * percent / 100] as f64 / 1e6;
    println!("  its disk over that time: least {:.0} MB, p99 {:.0} MB, most {:.0} MB", mb(0), mb(99), mb(100));
    disk(space, folder)
}

fn catch_up(stage: Stage, space: &Space) -> Result<()> {
    let usage = Usage::now(space)?;
    space.sync(PATIENCE)?;
    println!("{}: {}", stage.name(), usage.since(space)?);
    thread::sleep(AFTERMATH);
    println!("  with what it put off: {}", usage.since(space)?);
    Ok(())
}

fn catch_up_and_read(stage: Stage, space: &Space, opened: Instant) -> Result<()> {
    let usage = Usage::now(space)?;
    space.get(any_object(space)?)?;
    println!("open and read one object: {:.0} ms", opened.elapsed().as_secs_f64() * 1e3);
    let syncing = in_background(space, |space| space.sync(PATIENCE));
    let reads = time_reads(space, &sample(space)?, || syncing.is_finished())?;
    outcome(syncing)?;
    println!("{}: {}\n  reads: {reads}", stage.name(), usage.since(space)?);
    Ok(())
}

fn widen(device: &Device, space: &Space, folder: &Path) -> Result<()> {
    space.sync(PATIENCE)?;
    let (objects, quiet) = (sample(space)?, quiet(device)?);
    let usage = Usage::now(space)?;
    space.select(types(USUAL_TYPES.iter().chain([&ADDED_TYPE]))?)?;
    let pending = space.status()?.pending;
    let sync = in_background(space, |space| space.sync(PATIENCE));
    let (reads, writes, fsyncs) = thread::scope(|scope| {
        let writes = scope.spawn(|| time_writes(&quiet, || sync.is_finished()));
        let fsyncs = scope.spawn(|| time_fsyncs(folder, || sync.is_finished()));
        let reads = time_reads(space, &objects, || sync.is_finished());
        (reads, writes.join().expect("writes do not panic"), fsyncs.join().expect("fsyncs do not panic"))
    });
    outcome(sync)?;
    println!("widen by {pending} objects: {}\n  reads: {}\n  writes: {}", usage.since(space)?, reads?, writes?);
    println!("  a bare fsync meanwhile: {}", fsyncs?);
    disk(space, folder)
}

/// Counts as the floor in bytes does: 100 for each tree's entry, and its payload plus 150 for each change held.
fn disk(space: &Space, folder: &Path) -> Result<()> {
    let (used, status) = (disk_bytes(folder)?, space.status()?);
    let mut held = 100 * (status.present + status.pending + status.skipped);
    let mut changes = 0;
    let mut query = Query { state: Some(State::Present), ..Query::default() };
    loop {
        let page = space.list(&query)?;
        for entry in page.items {
            let history = space.history(entry.id, None, usize::MAX)?.items;
            changes += history.len() as u64 - 1;
            held += history.iter().skip(1).map(|change| change.size + 150).sum::<u64>();
        }
        query.after = page.next;
        if query.after.is_none() {
            break;
        }
    }
    println!("disk: {:.0} MB, {:.2}x the content and entries held", used as f64 / 1e6, used as f64 / held as f64);
    println!("  content: {} bytes for each of {changes} changes", disk_bytes(&folder.join("store/content"))? / changes);
    Ok(())
}

fn idle(device: &Device) -> Result<()> {
    let space = quiet(device)?;
    let traffic = || space.status().map(|status| status.bytes_received + status.bytes_sent);
    // The second connection of a catch-up stays for 30 s.
    for (when, seconds) in [("at first", 32), ("after that", 20)] {
        let before = traffic()?;
        thread::sleep(Duration::from_secs(seconds));
        ensure!(space.status()?.in_step, "the idle device is not in step");
        println!("idle, {when}: {} B/s, both ways, TLS included", (traffic()? - before) / seconds);
    }
    Ok(())
}

fn writers(device: &Device) -> Result<()> {
    let space = quiet(device)?;
    for threads in [1, 16] {
        let began = Instant::now();
        let write = |space: Space| (0..WRITES_PER_THREAD).try_for_each(|_| space.create("note", note()).map(drop));
        let writers: Vec<_> = (0..threads).map(|_| in_background(&space, write)).collect();
        writers.into_iter().try_for_each(outcome)?;
        let rate = (threads * WRITES_PER_THREAD) as f64 / began.elapsed().as_secs_f64();
        println!("writes from {threads} threads: {rate:.0} a second");
    }
    Ok(())
}

fn note() -> Content<'static> {
    Content::bytes(vec![1; 250])
}

fn batch(device: &Device) -> Result<()> {
    let space = quiet(device)?;
    let (first, ty) = (space.create("note", note())?.id, "note".parse::<TypeName>()?);
    let usage = Usage::now(&space)?;
    let writing = in_background(&space, move |space| {
        space.batch((0..BATCH).map(|_| instep_device::Write::create(ty.clone(), note())))?;
        space.sync(PATIENCE)
    });
    let reads = time_reads(&space, &[first], || writing.is_finished())?;
    outcome(writing)?;
    println!("a batch of {BATCH}, until saved: {}\n  reads: {reads}", usage.since(&space)?);
    Ok(())
}

type Background = JoinHandle<instep_device::Result<()>>;

fn in_background(space: &Space, work: impl FnOnce(Space) -> instep_device::Result<()> + Send + 'static) -> Background {
    let space = space.clone();
    thread::spawn(move || work(space))
}

fn outcome(work: Background) -> Result<()> {
    Ok(work.join().ok().context("a thread panicked")??)
}

fn quiet(device: &Device) -> Result<Space> {
    let space = device.join(device.space_id(QUIET_SPACE), types(["note"])?)?;
    space.sync(PATIENCE)?;
    Ok(space)
}

fn lasting(seconds: u64) -> impl Fn() -> bool {
    let began = Instant::now();
    move || began.elapsed().as_secs() >= seconds
}

fn any_object(space: &Space) -> Result<TreeId> {
    let query = Query { ty: Some(USUAL_TYPES[0].parse()?), limit: 1, ..Query::default() };
    Ok(space.list(&query)?.items.first().context("the space has no work orders")?.id)
}

/// Work orders from all over the index.
fn sample(space: &Space) -> Result<Vec<TreeId>> {
    let (ty, mut objects) = (Some(USUAL_TYPES[0].parse()?), Vec::new());
    for _ in 0..50 {
        let query = Query { ty: ty.clone(), state: None, after: Some(TreeId(rand::random())), limit: 200 };
        objects.extend(space.list(&query)?.items.iter().map(|entry| entry.id));
    }
    Ok(objects)
}

fn time_reads(space: &Space, objects: &[TreeId], is_over: impl Fn() -> bool) -> Result<Timings> {
    Timings::of(READ_GAP, is_over, || Ok(space.get(objects[rand::random_range(0..objects.len())]).map(drop)?))
}

fn time_fsyncs(folder: &Path, is_over: impl Fn() -> bool) -> Result<Timings> {
    let mut file = tempfile::tempfile_in(folder)?;
    Timings::of(WRITE_GAP, is_over, || Ok(file.write_all(&[1; 400]).and_then(|()| file.sync_data())?))
}

fn time_writes(space: &Space, is_over: impl Fn() -> bool) -> Result<Timings> {
    Timings::of(WRITE_GAP, is_over, || Ok(space.create("note", note()).map(drop)?))
}
