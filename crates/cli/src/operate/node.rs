//! `instep node run`: one sync node in this process.

use std::fs;
use std::io;
use std::net::TcpListener;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use instep_disk::{RealDisk, durable};
use instep_model::{ClusterMap, DeviceId};
use instep_net::{Rerouted, read_cluster, read_key};
use instep_node::{Error, Memory};
use instep_server::{OpenFiles, Options, Server, listen};
use tokio::sync::oneshot;

use super::payload_folder;
use super::signals::StopSignals;
use super::standby::stand_by;
use crate::exit::bad_input;
use crate::ownership::why_read_only;

#[derive(Subcommand)]
pub enum Command {
    /// Run a sync node until it is interrupted
    #[command(
        after_help = "Example:\n  instep node run --cluster cluster.toml --key node-0.key --data /var/lib/instep \\\n      --listen 0.0.0.0:7400 --http 127.0.0.1:7500"
    )]
    Run(Run),
}

#[derive(Args)]
pub struct Run {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "INSTEP_CLUSTER")]
    cluster: PathBuf,
    /// This node's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The folder for this node's data; it is made if need be
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A folder on a second disk for its large payloads. The node does not start while that is not mounted
    #[arg(long, value_name = "DIR")]
    payloads: Option<PathBuf>,
    /// Where devices and peers connect [default: this node's address in the cluster file]
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    /// Serve health checks, metrics and the status page here, without authentication
    #[arg(long, value_name = "ADDR")]
    http: Option<String>,
    /// The data was restored from a backup. A space of which two owners lost data together admits no device until `instep cluster open`
    #[arg(long)]
    recover: bool,
    /// While its key is in no map, stand by until `instep cluster repair` puts this node in the place of another
    #[arg(long, requires = "listen")]
    spare: bool,
    /// The memory that the node may use. All its budgets follow from it [default: the limit of its cgroup, or the machine's]
    #[arg(long, value_name = "MIB")]
    memory: Option<u32>,
    /// Reach the peer that the cluster file lists at ADVERTISED through ADDR; may be repeated
    #[arg(long, value_name = "ADVERTISED=ADDR", value_parser = parse_route, help_heading = "Tuning")]
    route: Vec<(String, String)>,
    /// Threads for devices, with half as many again for peers [default: the number of cores, at most 8]
    #[arg(long, value_name = "N", help_heading = "Tuning")]
    threads: Option<NonZeroUsize>,
    /// The most device connections [default: 50000, if its memory and the limit on open files allow]
    #[arg(long, value_name = "N", help_heading = "Tuning")]
    max_devices: Option<usize>,
    /// How long a peer is missed before the other owners pledge to go on without it [default: 60]
    #[arg(long, value_name = "SECONDS", help_heading = "Tuning")]
    pledge_after: Option<u32>,
    /// How fast spaces are copied to each new owner when nodes are added or removed [default: 1024]
    #[arg(long, value_name = "MIB_PER_S", help_heading = "Tuning")]
    copy_rate: Option<NonZeroU32>,
    /// What this node sends for one space before it has further nodes relay that space [default: 2000]
    #[arg(long, value_name = "N", help_heading = "Tuning")]
    serve_mbit_s: Option<NonZeroU32>,
    /// The memory for recent changes, from which returning devices are served [default: an eighth of its memory, at most 524288]
    #[arg(long, value_name = "N", help_heading = "Tuning")]
    history_kib: Option<NonZeroU32>,
    /// Stop when standard input ends, so that the node never outlives the process that started it
    #[arg(long, help_heading = "Tuning")]
    stop_with_stdin: bool,
}

/// Below this, what the allocator keeps for a second would be a large part of a node's memory.
const TIGHT_MEMORY_BYTES: u64 = 1 << 30;

fn parse_route(text: &str) -> Result<(String, String)> {
    let (advertised, address) = text.split_once('=').context("expected ADVERTISED=ADDR, each as HOST:PORT")?;
    Ok((advertised.into(), address.into()))
}

pub async fn run(Command::Run(mut run): Command) -> Result<()> {
    if memory_of(&run)?.bytes() < TIGHT_MEMORY_BYTES {
        crate::allocator::keep_nothing_freed();
    }
    crate::allocator::become_node();
    let mut signals = StopSignals::catch()?;
    // Each device takes a file descriptor, and the usual soft limit is 1,024.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let mut stdin_ended = std::pin::pin!(end_of_stdin());
    let map = tokio::select! {
        _ = signals.arrived() => return Ok(()),
        () = &mut stdin_ended, if run.stop_with_stdin => return Ok(()),
        map = map_of_a_spare(&run) => map?,
    };
    loop {
        let options = options(&run, map.clone())?;
        let payload_disk = options.config.payload_disk.as_ref();
        let _lock =
            payload_disk.map(|disk| disk.lock()).transpose().context("cannot use the folder of large payloads")?;
        let server = Server::start(options).with_context(|| format!("cannot run a node in {}", run.data.display()))?;
        let is_asked_to_stop = tokio::select! {
            _ = signals.arrived() => true,
            () = &mut stdin_ended, if run.stop_with_stdin => true,
            () = server.stopped() => false,
        };
        match server.stop() {
            Err(instep_server::Error::Node(Error::Damaged | Error::Superseded | Error::WentBack))
                if !is_asked_to_stop =>
            {
                run.recover = false;
            }
            outcome => break outcome?,
        }
    }
    tracing::info!("stopped");
    Ok(())
}

/// The map that a spare is called up with, once it is. From its first start on, its folder has one.
async fn map_of_a_spare(run: &Run) -> Result<Option<ClusterMap>> {
    let Some(address) = run.listen.as_ref().filter(|_| run.spare) else { return Ok(None) };
    let (file, key) = (read_cluster(&run.cluster)?, read_key(&run.key)?);
    if let Some(why) = why_read_only(&run.data) {
        return Err(bad_input(format!("the folder {why}")));
    }
    let disk = RealDisk::open(&run.data).context("cannot open the data folder")?;
    if key.id() == file.admin || instep_node::has_ledger(&disk) || file.node_with_id(&key.id()).is_some() {
        return Ok(None);
    }
    let mut disks = vec![disk];
    disks
        .extend(payload_folder::settle(&run.data, run.payloads.as_deref(), key.id())?.map(RealDisk::open).transpose()?);
    let listener = bind(address).with_context(|| format!("cannot listen on {address}"))?;
    stand_by(listener, &key, &file, &disks).await.map(Some)
}

/// A spare's `map` stands in for the cluster file.
fn options(run: &Run, map: Option<ClusterMap>) -> Result<Options> {
    let (map, key) = (map.map_or_else(|| read_cluster(&run.cluster), Ok)?, read_key(&run.key)?);
    ensure!(
        key.id() != map.admin,
        bad_input(format!("{} is the admin key; a node needs its own node-N.key", run.key.display()))
    );
    let (listed, map) = find_place(run, map, key.id()).ok_or_else(|| {
        bad_input(format!(
            "{} is not the key of any node in {}; is the cluster file up to date? The last one that had a node which is \
             leaving, or has left, is node-N.toml in the cluster's folder: put it beside the cluster file. \
             `instep cluster restore` takes the folder of a node that has left",
            run.key.display(),
            run.cluster.display()
        ))
    })?;
    let memory = memory_of(run)?;
    let address = run.listen.as_ref().unwrap_or(&listed);
    let listener =
        bind(address).with_context(|| format!("cannot listen on {address} (--listen sets another address)"))?;
    let serve = |address: &String| bind(address).with_context(|| format!("cannot serve HTTP on {address}"));
    let http = run.http.as_ref().map(serve).transpose()?;
    let limit = rlimit::Resource::NOFILE.get_soft().context("cannot read the limit on open files")?;
    let files = OpenFiles::share(limit.try_into().unwrap_or(usize::MAX), map.nodes.len())
        .map_err(|least| bad_input(format!("the limit on open files is {limit}; raise it to {least} or more")))?;
    if let Some(why) = why_read_only(&run.data) {
        return Err(bad_input(format!("the folder {why}")));
    }
    let payloads = payload_folder::settle(&run.data, run.payloads.as_deref(), key.id())?;
    let open_files = if payloads.is_some() { files.store / 2 } else { files.store };
    let disk = Arc::new(open_folder(&run.data).context("cannot open the data folder")?.keeping_open(open_files));

    let mut options = Options::new(key, map, disk, listener);
    if let Some(folder) = payloads {
        let disk = RealDisk::open(folder).context("cannot open the folder of large payloads")?;
        options.config.payload_disk = Some(Arc::new(disk.keeping_open(open_files)));
    }
    options.http = http;
    options.dialer = Arc::new(Rerouted(run.route.iter().cloned().collect()));
    options.threads = run.threads.unwrap_or(options.threads);
    options.config.recover = run.recover;
    options.config.fit_into(memory);
    let wanted = run.max_devices.unwrap_or(options.config.max_devices);
    if files.devices < wanted {
        tracing::warn!(limit, devices = files.devices, "the limit on open files leaves room for only so many devices");
    }
    options.config.max_devices = wanted.min(files.devices);
    options.callers = files.callers;
    if let Some(seconds) = run.pledge_after {
        options.config.pledge_after = std::time::Duration::from_secs(seconds.into());
    }
    if let Some(mib_per_s) = run.copy_rate {
        options.config.copy_bytes_per_s = u64::from(mib_per_s.get()) << 20;
    }
    if let Some(mbit_s) = run.serve_mbit_s {
        options.config.feed.serve_bytes_per_s = u64::from(mbit_s.get()) * 1_000_000 / 8;
    }
    if let Some(kib) = run.history_kib {
        options.config.feed.history_bytes = (kib.get() as usize).saturating_mul(1024);
    }
    Ok(options)
}

fn memory_of(run: &Run) -> Result<Memory> {
    let Some(bytes) = run.memory.map(|mib| u64::from(mib) << 20).or_else(super::memory_limit::memory_limit) else {
        return Ok(Memory::default());
    };
    let (mib, least) = (bytes >> 20, Memory::LEAST_BYTES >> 20);
    Memory::of(bytes).ok_or_else(|| bad_input(format!("a node needs {least} MiB of memory or more, and has {mib}")))
}

/// The ledger is locked too, since somebody may remove `.lock`.
fn open_folder(data: &Path) -> io::Result<RealDisk> {
    let [ledger, _] = instep_node::LEDGER_FILES;
    Ok(RealDisk::open(data)?.also_locking(ledger))
}

/// The node's address, and the map to start with. One that is leaving is out of the cluster file while it is still needed.
fn find_place(run: &Run, map: ClusterMap, id: DeviceId) -> Option<(String, ClusterMap)> {
    if let Some(node) = map.node_with_id(&id) {
        return Some((node.address.clone(), map));
    }
    let disk = run.data.is_dir().then(|| RealDisk::open(&run.data)).transpose().ok()?;
    if let Some(disk) = disk.filter(|disk| instep_node::has_ledger(disk)) {
        return Some((instep_node::stored_address(&disk)?, map));
    }
    let earlier = earlier_cluster_files(run).into_iter().filter_map(|file| read_cluster(&file).ok());
    let has_node = |last: &ClusterMap| last.admin == map.admin && last.node_with_id(&id).is_some();
    let last = earlier.filter(has_node).max_by_key(|last| last.version)?;
    let address = last.node_with_id(&id)?.address.clone();
    // If another node has taken over the address, it is that one's key that was meant.
    map.nodes.iter().all(|node| node.address != address).then_some((address, last))
}

/// The `node-N.toml` beside the key, and all those beside the cluster file: a service manager hands over the key alone, in
/// a folder of its own and under another name.
fn earlier_cluster_files(run: &Run) -> Vec<PathBuf> {
    let is_of_a_node = |path: &PathBuf| {
        let name = path.file_name().and_then(|name| name.to_str());
        name.is_some_and(|name| name.starts_with("node") && name.ends_with(".toml"))
    };
    let neighbours = fs::read_dir(durable::parent_of(&run.cluster)).into_iter().flatten().flatten();
    neighbours.map(|entry| entry.path()).filter(is_of_a_node).chain([last_cluster_file(&run.key)]).collect()
}

/// Where the last cluster file that had the node with this key is kept.
pub fn last_cluster_file(key: &Path) -> PathBuf {
    key.with_extension("toml")
}

pub(super) fn bind(address: &str) -> Result<TcpListener> {
    listen(address)
        .map_err(|error| if error.kind() == io::ErrorKind::InvalidInput { bad_input(error) } else { error.into() })
}

pub(super) async fn end_of_stdin() {
    let (ended, has_ended) = oneshot::channel();
    std::thread::spawn(move || ended.send(io::copy(&mut io::stdin(), &mut io::sink())));
    let _ = has_ended.await;
}
