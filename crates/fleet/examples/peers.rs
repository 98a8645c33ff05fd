//! The job on which instep is compared with other products: 200,000 JSON objects of about 250 bytes, of which a tablet
//! selects 12%. It joins, returns after 50,000 edits, and widens by 25,000 objects. Each gives a time and bytes on the link.
//!
//! ```text
//! cargo build --release && cargo run --release -p instep-fleet --example peers [-- --lines objects.jsonl]
//! ```

mod site;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use instep_device::{Content, Kind, Selection, Space, TreeId, Write, types};
use instep_fleet::link::{Link, Shape};
use instep_fleet::plan::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng as _, SeedableRng};
use site::Site;

const PATIENCE: Duration = Duration::from_secs(3_600);
const OBJECTS: usize = 200_000;
/// The selected type, the one that a widening adds, and the rest, with their objects in a thousand.
const TYPES: [(&str, usize); 3] = [("order", 120), ("defect", 125), ("reading", 755)];
const OBJECTS_PER_EDIT: usize = 4;
const BATCH: usize = 2_000;
const WORDS: &str = "adjust after ballast bearing before bolt bracket bridge cable check clamp clean clip corroded crack \
    crossing culvert damaged drain east fence fitting follow found gauge grease inspect joint left loose marker measure \
    missing monitor near north order panel plate points rail relay remove renew repair replace report right seal shift \
    signal sleeper south spare surface switch test tighten torque track tunnel urgent valve visit washer water weld west \
    wiring worn";

#[derive(Parser)]
struct Options {
    /// Take the objects and edits from this file, one JSON object a line. None is used twice, so with fewer than 250,000
    /// the job is that much smaller
    #[arg(long, value_name = "FILE")]
    lines: Option<PathBuf>,
    /// The link's rate, each way
    #[arg(long, default_value_t = 20.0)]
    mbit_s: f64,
    /// The link's round trip
    #[arg(long, default_value_t = 60)]
    rtt_ms: u64,
    /// Fixes the objects and the edits
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where the data goes meanwhile [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An object, and every payload that was written to it.
struct Object {
    ty: &'static str,
    id: TreeId,
    payloads: Vec<Bytes>,
}

fn main() -> Result<()> {
    let Options { lines, mbit_s, rtt_ms, seed, dir } = Options::parse();
    ensure!(mbit_s > 0.0, "--mbit-s must be more than 0");
    let shape = Shape { one_way: Duration::from_millis(rtt_ms) / 2, bytes_per_s: Some(mbit_s * 125_000.0) };
    let mut rng = Rng::seed_from_u64(seed);
    let mut lines = lines.map(|path| read_lines(&path, &mut rng)).transpose()?;
    let count =
        lines.as_ref().map_or(OBJECTS, |lines| OBJECTS.min(lines.len() * OBJECTS_PER_EDIT / (OBJECTS_PER_EDIT + 1)));
    ensure!(count >= 100, "the file has too few lines: it takes 125");
    let mut draw =
        |ty, version, rng: &mut Rng| lines.as_mut().and_then(Vec::pop).unwrap_or_else(|| invent(ty, version, rng));

    let site = Site::start(dir)?;
    let (office, _) = site.device("office", Selection::All, Shape::default())?;
    let kinds = TYPES.into_iter().flat_map(|(ty, share)| std::iter::repeat_n(ty, count * share / 1_000));
    let firsts: Vec<_> = kinds.map(|ty| (ty, draw(ty, 1, &mut rng))).collect();
    let mut objects = Vec::new();
    for batch in firsts.chunks(BATCH) {
        let creates = batch.iter().map(|(ty, json)| Ok(Write::create(ty.parse()?, patch(json))));
        let written = office.batch(creates.collect::<Result<Vec<_>>>()?)?.into_iter().zip(batch);
        objects.extend(written.map(|(written, (ty, json))| Object {
            ty,
            id: written.id,
            payloads: vec![json.clone()],
        }));
    }
    office.sync(PATIENCE)?;
    let mean = firsts.iter().map(|(_, json)| json.len()).sum::<usize>() / firsts.len();
    println!("{} objects of {mean} bytes, over {mbit_s} Mbit/s and {rtt_ms} ms", objects.len());

    let [narrow, wide] = [1, 2].map(|count| TYPES[..count].iter().map(|(ty, _)| *ty).collect::<Vec<_>>());
    let began = Instant::now();
    let (tablet, link) = site.device("tablet", types(&narrow)?, shape)?;
    time("join", &tablet, began, &link, 0)?;
    check(&tablet, &office, &objects, &narrow)?;
    drop(tablet);

    let edited = rand::seq::index::sample(&mut rng, objects.len(), count / OBJECTS_PER_EDIT).into_vec();
    for batch in edited.chunks(BATCH) {
        let edit = |&at: &usize| {
            let object = &mut objects[at];
            let json = draw(object.ty, object.payloads.len() + 1, &mut rng);
            object.payloads.push(json.clone());
            Write::change(object.id, patch(&json))
        };
        office.batch(batch.iter().map(edit))?;
    }
    office.sync(PATIENCE)?;
    let began = Instant::now();
    let (tablet, link) = site.device("tablet", types(&narrow)?, shape)?;
    time("return", &tablet, began, &link, 0)?;
    check(&tablet, &office, &objects, &narrow)?;

    let (began, before) = (Instant::now(), link.bytes());
    tablet.select(types(&wide)?)?;
    time("widen", &tablet, began, &link, before)?;
    check(&tablet, &office, &objects, &wide)
}

fn patch(json: &Bytes) -> Content<'static> {
    Content::new(Kind::Patch, json.clone())
}

/// The file's different lines, shuffled.
fn read_lines(path: &Path, rng: &mut Rng) -> Result<Vec<Bytes>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut lines = Vec::new();
    for (number, line) in (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()) {
        serde_json::from_str::<serde_json::Map<_, _>>(line)
            .with_context(|| format!("line {number} of {} is not a JSON object", path.display()))?;
        lines.push(Bytes::copy_from_slice(line.as_bytes()));
    }
    lines.sort_unstable();
    lines.dedup();
    lines.shuffle(rng);
    Ok(lines)
}

/// A whole object of ten fields.
fn invent(ty: &str, version: usize, rng: &mut Rng) -> Bytes {
    let words: Vec<_> = WORDS.split_whitespace().collect();
    let mut phrase = |count: std::ops::RangeInclusive<usize>| {
        let picks = (0..rng.random_range(count)).filter_map(|_| words.choose(rng).copied());
        picks.collect::<Vec<_>>().join(" ")
    };
    let (name, note) = (phrase(2..=2), phrase(6..=16));
    let mut below = |limit: u32| rng.random_range(0..limit);
    let object = serde_json::json!({
        "kind": ty,
        "ref": format!("R-{:07}", below(10_000_000)),
        "status": (["open", "planned", "in_progress", "closed"][below(4) as usize]),
        "priority": 1 + below(5),
        "name": name,
        "site": format!("site-{:03}", below(400)),
        "time": format!("2026-{:02}-{:02}T{:02}:{:02}:{:02}Z", 1 + below(12), 1 + below(28), below(24), below(60), below(60)),
        "reading": f64::from(below(100_000)) / 100.0,
        "version": version,
        "note": note,
    });
    object.to_string().into()
}

/// Waits until `tablet` is in step, and prints what that took.
fn time(what: &str, tablet: &Space, began: Instant, link: &Link, bytes_before: u64) -> Result<()> {
    tablet.sync(PATIENCE)?;
    println!("{what}: {:.2} s, {:.2} MB", began.elapsed().as_secs_f64(), (link.bytes() - bytes_before) as f64 / 1e6);
    Ok(())
}

/// Fails unless `tablet` has the office's digest, and every payload of the `selected` types.
fn check(tablet: &Space, office: &Space, objects: &[Object], selected: &[&str]) -> Result<()> {
    ensure!(tablet.digest()? == office.digest()?, "the tablet's digest is not the office's");
    for object in objects.iter().filter(|object| selected.contains(&object.ty)) {
        let history = tablet.history(object.id, None, usize::MAX)?.items;
        let changes: Vec<_> = history.iter().filter(|change| change.kind.is_some()).collect();
        ensure!(changes.len() == object.payloads.len(), "the tablet has another history of {}", object.id);
        for (change, written) in changes.into_iter().zip(&object.payloads) {
            let mut read = Vec::new();
            std::io::copy(&mut tablet.payload(object.id, change.id)?, &mut read)?;
            ensure!(read == *written, "the tablet has another payload in {}", object.id);
        }
    }
    Ok(())
}
