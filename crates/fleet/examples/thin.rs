//! Thin, long and broken links: a catch-up, a backlog, an upload and a download over each, against real nodes.
//!
//! On a steady link a job's time is set against 1.3 times the link's time for its bytes, plus 8 round trips. On a link that
//! is reset every 10 s, all that passes the device's sockets is set against those bytes.
//!
//! ```text
//! cargo build --release && cargo run --release -p instep-fleet --example thin [-- --seconds 6]
//! ```

#[expect(dead_code, reason = "its devices have a space each")]
mod site;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use instep_device::{Content, Device, Dialer, Dialing, Kind, Role, Selection, Space, Stream, Write};
use instep_fleet::link::{Link, Shape};
use site::Site;

const PATIENCE: Duration = Duration::from_secs(900);
const CUT_EVERY: Duration = Duration::from_secs(10);
const RECORD_BYTES: usize = 250;
/// The same with its signature, author, nonce, time and type.
const SIGNED_RECORD_BYTES: usize = 375;
/// Rates in kbit/s, and round trips in ms.
const STEADY: [(u32, u64); 6] = [(20, 100), (20, 5000), (64, 600), (64, 2800), (1000, 600), (1000, 5000)];
const BROKEN: [(u32, u64); 5] = [(20, 100), (20, 1500), (64, 600), (64, 1500), (1000, 1500)];

#[derive(Parser)]
struct Options {
    /// Each job is about what its link takes in this many seconds
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    /// Where the data goes meanwhile [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy)]
enum Job {
    CatchUp,
    Download,
    Backlog,
    Upload,
}

impl Job {
    fn is_upward(self) -> bool {
        matches!(self, Self::Backlog | Self::Upload)
    }

    fn write(self, space: &Space, bytes: usize) -> Result<()> {
        let (count, bytes) = match self {
            Self::CatchUp | Self::Backlog => (bytes.div_ceil(SIGNED_RECORD_BYTES), RECORD_BYTES),
            Self::Download | Self::Upload => (1, bytes),
        };
        for _ in 0..count {
            let random = Vec::from_iter((0..bytes).map(|_| rand::random::<u8>()));
            space.batch([Write::create("scan".parse()?, Content::new(Kind::Opaque, random))])?;
        }
        Ok(())
    }
}

/// Dials over a link whose connections all break at each multiple of [`CUT_EVERY`] after `cut_from`.
struct Breaking {
    link: Arc<Link>,
    cut_from: Option<Instant>,
}

impl Dialer for Breaking {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(async move {
            let connecting = self.link.connect(address, Vec::new(), None);
            let Some(from) = self.cut_from else { return connecting.await };
            let cut_at = (from + CUT_EVERY * (1 + from.elapsed().div_duration_f64(CUT_EVERY) as u32)).into();
            let mut far = tokio::time::timeout_at(cut_at, connecting).await??;
            let (device, mut near) = tokio::io::duplex(16 << 10);
            tokio::spawn(tokio::time::timeout_at(cut_at, async move {
                tokio::io::copy_bidirectional(&mut near, &mut far).await
            }));
            Ok(Box::new(device) as Stream)
        })
    }
}

fn main() -> Result<()> {
    let Options { seconds, dir } = Options::parse();
    ensure!(seconds > 0.0, "--seconds must be more than 0");
    let site = &Site::start(dir)?;
    let jobs = [Job::CatchUp, Job::Download, Job::Backlog, Job::Upload];
    let links = STEADY.map(|link| (link, false)).into_iter().chain(BROKEN.map(|link| (link, true)));
    std::thread::scope(|scope| {
        for (link, job) in links.flat_map(|link| jobs.map(|job| (link, job))) {
            scope.spawn(move || {
                println!("{}", trial(site, job, link, seconds).unwrap_or_else(|error| format!("{error:#}")))
            });
        }
        Ok(())
    })
}

fn trial(site: &Site, job: Job, ((kbit_s, rtt_ms), is_cut): ((u32, u64), bool), seconds: f64) -> Result<String> {
    let name = format!("{job:?}, {kbit_s} kbit/s, {rtt_ms} ms{}", if is_cut { ", cut" } else { "" });
    let (rate, round_trip) = (f64::from(kbit_s) * 125.0, Duration::from_millis(rtt_ms));
    let bytes = (rate * seconds) as usize;
    let shape = Shape { one_way: round_trip / 2, bytes_per_s: Some(rate) };
    let (took, [moved, back]) = run(site, &name, job, bytes, shape, is_cut).context(name.clone())?;
    let target = Duration::from_secs_f64(1.3 * seconds) + 8 * round_trip;
    let target = if is_cut { String::new() } else { format!(" of {target:.1?}") };
    let [moved, back] = [moved, back].map(|passed| passed as f64 / bytes as f64);
    Ok(format!("{name}: {took:.1?}{target}, {moved:.2} times the bytes, and {back:.2} the other way"))
}

/// Does a job in a new space, with a device that knows nothing of its link. Gives the time, and the bytes with and against the job.
fn run(site: &Site, name: &str, job: Job, bytes: usize, shape: Shape, is_cut: bool) -> Result<(Duration, [u64; 2])> {
    let (admin, folder) = (&site.cluster.admin, site.folder.path().join(name.replace('/', " per ")));
    let folders = ["tablet", "office"].map(|device| folder.join(device));
    let init = |folder| Device::init_with(folder, &site.cluster.map_in_force(), &instep_net::generate_key());
    let space = site.runtime.block_on(admin.create_space(name))?;
    site.runtime.block_on(admin.set_role(space, &[init(&folders[0])?, init(&folders[1])?], Some(Role::Writer)))?;
    let open = |folder, options| Device::open_with(folder, options)?.join(space, Selection::All);
    let office = open(&folders[1], Default::default())?;
    open(&folders[0], Default::default())?.sync(PATIENCE)?;
    match job.is_upward() {
        true => {
            job.write(&open(&folders[0], instep_device::Options { offline: true, ..Default::default() })?, bytes)?
        }
        false => job.write(&office, bytes)?,
    }
    office.sync(PATIENCE)?;

    let (link, began) = (Arc::new(Link::new(shape)), Instant::now());
    link.start_shaping();
    let dialer = Arc::new(Breaking { link, cut_from: is_cut.then_some(began) });
    let tablet = open(&folders[0], instep_device::Options { dialer: Some(dialer), ..Default::default() })?;
    tablet.sync(PATIENCE)?;
    let (took, status) = (began.elapsed(), tablet.status()?);
    office.sync(PATIENCE)?;
    ensure!(status.present > 0 && status.digest == office.digest()?, "the tablet's digest is not the office's");
    let (up, down) = (status.bytes_sent, status.bytes_received);
    Ok((took, if job.is_upward() { [up, down] } else { [down, up] }))
}
