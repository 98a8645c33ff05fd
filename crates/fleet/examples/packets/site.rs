//! Three nodes with the main job's space, and the folder of a tablet that has missed a minute of it.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use instep_device::{Device, Role, SpaceId, types};
use instep_model::{ClusterMap, Digest, NodeInfo};
use instep_net::{Client, ClusterFolder, read_cluster, read_key};
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{ToDevice, ToNode};
use rustix::process::{Pid, Signal, kill_process};

pub const BUSY_SPACE: &str = "north";
/// For the tablet's own writes, so that the busy space is the same for every return.
pub const QUIET_SPACE: &str = "quiet";
const PATIENCE: Duration = Duration::from_secs(300);
const AWAY: Duration = Duration::from_secs(60);

/// A child that is asked to stop, and waited for, when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = [Signal::TERM, Signal::CONT].map(|signal| kill_process(Pid::from_child(&self.0), signal));
        let _ = self.0.wait();
    }
}

pub struct Site {
    pub map: ClusterMap,
    /// The busy space's, on which all nodes agree.
    pub digest: Digest,
    pub folder: PathBuf,
    _processes: Vec<Process>,
}

impl Site {
    /// Prepares a site in `folder`, or starts the nodes of the one that an earlier run has left there. Those have lost
    /// what they knew of each other's logs, so a tablet that changes its node gets some content twice.
    pub fn start(folder: &Path) -> Result<Self> {
        let runs = folder.join("runs");
        let fleet = (!runs.exists()).then(|| prepare(folder, &runs)).transpose()?;
        let (run, admin) = administer(&runs)?;
        let (map, files) = (admin.map(), ClusterFolder(run.join("cluster")));
        let start = |node: &NodeInfo| {
            let data = run.join(format!("node-{}", node.index));
            let mut command = Command::new(program("instep")?);
            command.args(["node", "run", "--stop-with-stdin", "--cluster"]).arg(files.cluster_file());
            command.arg("--key").arg(files.node_key(node.index)).arg("--data").arg(&data);
            Ok(Process(command.stdin(Stdio::piped()).stderr(fs::File::create(data.with_extension("log"))?).spawn()?))
        };
        let processes = fleet.map_or_else(|| map.nodes.iter().map(start).collect(), |fleet| anyhow::Ok(vec![fleet]))?;
        let digest = block_on(async { Ok(tokio::time::timeout(PATIENCE, agreed_digest(&admin)).await?) })?;
        Ok(Self { map, digest, folder: folder.into(), _processes: processes })
    }

    /// A copy of the tablet's folder.
    pub fn tablet(&self) -> Result<tempfile::TempDir> {
        let copy = tempfile::tempdir_in(&self.folder)?;
        ensure!(Command::new("cp").arg("-a").arg(self.folder.join("tablet/.")).arg(copy.path()).status()?.success());
        Ok(copy)
    }
}

pub fn port(node: &NodeInfo) -> u16 {
    node.address.parse::<std::net::SocketAddr>().expect("the runner gives its nodes such addresses").port()
}

/// Has `instep-fleet` load the space and write to it, while a tablet gets in step and then stays away. It is then frozen,
/// which stops the writes and leaves its nodes running.
fn prepare(folder: &Path, runs: &Path) -> Result<Process> {
    let tablet = folder.join("tablet");
    instep_fleet::cluster::remove_folder(&tablet)?;
    let mut command = Command::new(program("instep-fleet")?);
    command.args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/examples/packets/space.toml"), "--keep", "--dir"]);
    let mut fleet = Process(command.arg(runs).stderr(Stdio::piped()).spawn()?);
    let said = BufReader::new(fleet.0.stderr.take().context("no pipe")?);
    let mut said = said.lines().map_while(Result::ok).inspect(|line| eprintln!("fleet: {line}"));
    ensure!(said.any(|line| line.starts_with("playing")), "the fleet ended before it played");
    thread::spawn(move || said.count());

    let (run, admin) = administer(runs)?;
    let id = Device::init_with(&tablet, &admin.map(), &instep_net::generate_key())?;
    let device = Device::open(&tablet)?;
    let [busy, quiet] = [BUSY_SPACE, QUIET_SPACE].map(|name| device.space_id(name));
    block_on(async {
        admin.set_role(busy, &[id], Some(Role::Reader)).await?;
        Ok(admin.set_role(admin.create_space(QUIET_SPACE).await?, &[id], Some(Role::Writer)).await?)
    })?;
    device.join(quiet, types([""; 0])?)?.sync(PATIENCE)?;
    let space = device.join(busy, types(["work_order", "checklist", "sign_off"])?)?;
    // The second leaves out what was written during the first.
    (0..2).try_for_each(|_| space.sync(PATIENCE))?;
    device.close()?;
    thread::sleep(AWAY);
    kill_process(Pid::from_child(&fleet.0), Signal::STOP)?;
    instep_fleet::cluster::remove_folder(&run.join("device-0"))?;
    // What the writer had sent is saved by then.
    thread::sleep(Duration::from_secs(2));
    Ok(fleet)
}

/// The folder of the one run in `runs`, and a client with its admin's key.
fn administer(runs: &Path) -> Result<(PathBuf, Client)> {
    let run = fs::read_dir(runs)?.next().context("the fleet has no folder")??.path();
    let files = ClusterFolder(run.join("cluster"));
    Ok((run, Client::new(read_key(&files.admin_key())?, read_cluster(&files.cluster_file())?)))
}

async fn agreed_digest(admin: &Client) -> Digest {
    let map = admin.map();
    let space = SpaceId::named(&map.admin, BUSY_SPACE);
    let ask = async |node| {
        let mut session = admin.session(node);
        session.send(&ToNode::Admin(instep_wire::encode(&AdminRequest::Spaces)));
        let ToDevice::Admin(reply) = session.receive().await.ok()? else { return None };
        let AdminReply::Spaces(spaces) = instep_wire::decode(&reply).ok()? else { return None };
        spaces.iter().find(|status| status.space == space && status.serving).map(|status| status.digest)
    };
    loop {
        let digests = futures_util::future::join_all(map.nodes.iter().map(ask)).await;
        if let Some(digest) = digests[0].filter(|_| digests.iter().all(|digest| *digest == digests[0])) {
            return digest;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

fn program(name: &str) -> Result<PathBuf> {
    let path =
        env::current_exe()?.ancestors().nth(2).context("examples lie in a folder beside the programs")?.join(name);
    ensure!(path.exists(), "there is no {}: run cargo build --release first", path.display());
    Ok(path)
}
