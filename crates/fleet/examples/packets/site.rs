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
        let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let _ = self.0.wait();
    }
}

pub struct Site {
    pub map: ClusterMap,
    /// The busy space's, on which all nodes agree.
    pub digest: Digest,
    pub folder: PathBuf,
    _nodes: Vec<Process>,
}

impl Site {
    /// Starts the nodes in `folder`, which is prepared first unless an earlier run has done that.
    pub fn start(folder: &Path) -> Result<Self> {
        let run = folder.join("run");
        if !run.exists() {
            prepare(folder, &run)?;
        }
        let (files, admin) = administer(&run)?;
        let start = |node: &NodeInfo| {
            let data = run.join(format!("node-{}", node.index));
            let mut command = Command::new(program("instep")?);
            command.args(["node", "run", "--stop-with-stdin", &format!("--listen=0.0.0.0:{}", port(node))]);
            command.arg("--cluster").arg(files.cluster_file()).arg("--key").arg(files.node_key(node.index));
            command
                .arg("--data")
                .arg(&data)
                .stdin(Stdio::piped())
                .stderr(fs::File::create(data.with_extension("log"))?);
            Ok(Process(command.spawn()?))
        };
        let map = admin.map();
        let nodes = map.nodes.iter().map(start).collect::<Result<_>>()?;
        let digest = block_on(async { Ok(tokio::time::timeout(PATIENCE, agreed_digest(&admin)).await?) })?;
        Ok(Self { map, digest, folder: folder.into(), _nodes: nodes })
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

/// Has `instep-fleet` load the space and write to it, while a tablet gets in step and then stays away.
fn prepare(folder: &Path, run: &Path) -> Result<()> {
    let (scratch, tablet) = (tempfile::tempdir_in(folder)?, folder.join("tablet"));
    instep_fleet::cluster::remove_folder(&tablet)?;
    let mut command = Command::new(program("instep-fleet")?);
    command.args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/examples/packets/space.toml"), "--keep", "--dir"]);
    let mut fleet = Process(command.arg(scratch.path()).stderr(Stdio::piped()).spawn()?);
    let said = BufReader::new(fleet.0.stderr.take().context("no pipe")?);
    let mut said = said.lines().map_while(Result::ok).inspect(|line| eprintln!("fleet: {line}"));
    ensure!(said.any(|line| line.starts_with("playing")), "the fleet ended before it played");
    thread::spawn(move || said.count());

    let played = fs::read_dir(&scratch)?.next().context("the fleet has no folder")??.path();
    let (files, admin) = administer(&played)?;
    let id = Device::init(&tablet, files.cluster_file())?;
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
    drop(fleet);
    instep_fleet::cluster::remove_folder(&played.join("device-0"))?;
    Ok(fs::rename(played, run)?)
}

fn administer(run: &Path) -> Result<(ClusterFolder, Client)> {
    let files = ClusterFolder(run.join("cluster"));
    let admin = Client::new(read_key(&files.admin_key())?, read_cluster(&files.cluster_file())?);
    Ok((files, admin))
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
