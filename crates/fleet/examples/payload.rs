//! Times one large payload up to three nodes and down again over a shaped link, and watches the device's memory. The
//! shaper runs in the same process, so its buffers count against the device. It needs four times the payload in disk.
//!
//! ```text
//! cargo build --release && cargo run --release -p instep-fleet --example payload -- --mib 4096 --mbit-s 50
//! ```

mod site;

use std::io::{self, Read};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use instep_device::{Content, Kind, Selection, Space, TreeId};
use instep_fleet::cluster::peak_rss_mb;
use instep_fleet::link::Shape;
use site::Site;

const PATIENCE: Duration = Duration::from_secs(24 * 3600);

#[derive(Parser)]
struct Options {
    /// The payload's size
    #[arg(long, default_value_t = 4096)]
    mib: u64,
    /// The link's rate, each way
    #[arg(long, default_value_t = 50.0)]
    mbit_s: f64,
    /// The link's round trip
    #[arg(long, default_value_t = 60)]
    rtt_ms: u64,
    /// Where the data goes meanwhile [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let Options { mib, mbit_s, rtt_ms, dir } = Options::parse();
    let (len, bytes_per_s) = (mib << 20, mbit_s * 125_000.0);
    let shape = Shape { one_way: Duration::from_millis(rtt_ms) / 2, bytes_per_s: Some(bytes_per_s) };
    let site = Site::start(dir)?;

    let (office, _) = site.device("office", Selection::All, shape)?;
    office.wait_saved(&office.create("note", Content::bytes("a few bytes"))?, PATIENCE)?;
    let memory_before = peak_mb()?;
    let report = |what: &str, began: Instant| {
        let (took_s, added_mb) = (began.elapsed().as_secs_f64(), peak_mb()? - memory_before);
        let percent = 100.0 * len as f64 / bytes_per_s / took_s;
        println!("{what}: {took_s:.1} s, {percent:.1}% of the link; the peak memory has grown by {added_mb:.1} MB");
        anyhow::Ok(())
    };
    println!("{mib} MiB over {mbit_s} Mbit/s and {rtt_ms} ms, from {memory_before:.1} MB of memory");

    let began = Instant::now();
    let written = office.create("scan", Content::stream(Kind::Opaque, noise(len)))?;
    println!("the local write: {:.1} s", began.elapsed().as_secs_f64());
    office.wait_saved(&written, PATIENCE)?;
    report("up, from the start of the write until saved", began)?;
    drop(office);
    std::fs::remove_dir_all(site.folder.path().join("office"))?;

    let (tablet, _) = site.device("tablet", Selection::from_iter([]), shape)?;
    tablet.sync(PATIENCE)?;
    let began = Instant::now();
    tablet.select(Selection::All)?;
    tablet.sync(PATIENCE)?;
    report("down, from selecting its type until in step", began)?;
    ensure!(holds_noise(&tablet, written.id, len)?, "other bytes arrived than were written");
    Ok(())
}

/// `len` incompressible bytes, the same each time.
fn noise(len: u64) -> impl Read {
    io::BufReader::with_capacity(64 << 10, blake3::Hasher::new().finalize_xof().take(len))
}

/// Whether the bytes of `object` are those of [`noise`].
fn holds_noise(space: &Space, object: TreeId, len: u64) -> Result<bool> {
    let hash = |bytes: &mut dyn Read| blake3::Hasher::new().update_reader(bytes).map(|hasher| hasher.finalize());
    Ok(hash(&mut space.bytes(object)?.context("it has no bytes")?)? == hash(&mut noise(len))?)
}

/// The most memory that this process has had so far.
fn peak_mb() -> Result<f64> {
    peak_rss_mb(std::process::id()).context("cannot read the peak memory")
}
