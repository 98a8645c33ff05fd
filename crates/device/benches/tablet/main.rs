//! What the headline space costs one tablet, on Linux: memory, CPU, flash, disk and the time of local calls.
//!
//! ```text
//! cargo build --release && cargo bench -p instep-device --bench tablet [-- WORKLOAD [OPTIONS OF instep-fleet run]]
//! ```
//!
//! `instep-fleet` runs the nodes and the writes. Each stage of the tablet's life runs in a process of its own, which
//! ends without closing the device, so that the next one opens it after a crash. Links are not shaped.
//! A stage either has one of the index's rare, large merges or not, so a second tablet stays in step through a whole cycle of them.
//! The tablet's folder is under `target/tmp`, and the nodes' are in the temporary folder.

mod meters;
mod stages;

use std::{
    env, fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use instep_device::{Device, Role, SpaceId};
use instep_net::{Client, ClusterFolder, read_cluster, read_key};
use instep_server::testing::block_on;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

const AWAY: Duration = Duration::from_secs(60);

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).filter(|argument| argument != "--bench").collect();
    match &arguments[..] {
        [] => run_all(&Path::new(env!("CARGO_MANIFEST_DIR")).join("benches/tablet/space.toml"), &[]),
        [flag, stage, folder] if flag == "--stage" => stages::run(stage, Path::new(folder)),
        [workload, options @ ..] => run_all(Path::new(workload), options),
    }
}

fn run_all(workload: &Path, options: &[String]) -> Result<()> {
    let scratch = TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))?;
    let fleet = Fleet::start(workload, options)?;
    let [tablet, steady, idler] = ["tablet", "steady", "idler"].map(|name| scratch.path().join(name));
    fleet.enrol(&[&tablet, &steady, &idler])?;
    let stage = |stage: &str, folder: &Path| {
        let status = Command::new(env::current_exe()?).args(["--stage", stage]).arg(folder).status()?;
        ensure!(status.success(), "{stage} failed");
        Ok(())
    };
    stage("join", &tablet)?;
    stage("join", &steady)?;
    let now = Duration::ZERO;
    let life = [
        (now, "in-step", &tablet),
        (AWAY, "catch-up", &tablet),
        (AWAY, "compare", &tablet),
        (now, "widen", &tablet),
        (now, "disk", &tablet),
        (now, "idle", &idler),
        (now, "writers", &idler),
        (now, "batch", &idler),
    ];
    thread::scope(|scope| {
        let cycle = scope.spawn(|| stage("cycle", &steady));
        for (away, name, folder) in life {
            thread::sleep(away);
            stage(name, folder)?;
        }
        cycle.join().ok().context("a thread panicked")?
    })
}

/// A fleet run that has begun to play.
struct Fleet {
    process: Child,
    scratch: TempDir,
}

impl Fleet {
    fn start(workload: &Path, options: &[String]) -> Result<Self> {
        let scratch = TempDir::new()?;
        let program = env::current_exe()?.ancestors().nth(2).context("no target folder")?.join("instep-fleet");
        let mut command = Command::new(&program);
        command.arg("run").arg(workload).args(options).arg("--dir").arg(scratch.path()).stderr(Stdio::piped());
        let process =
            command.spawn().with_context(|| format!("cannot run {program:?}: cargo build --release first"))?;
        let mut fleet = Self { process, scratch };
        let said = BufReader::new(fleet.process.stderr.take().context("no pipe")?);
        let mut said = said.lines().map_while(Result::ok).inspect(|line| eprintln!("fleet: {line}"));
        ensure!(said.any(|line| line.starts_with("playing")), "the fleet ended before it played");
        thread::spawn(move || said.count());
        Ok(fleet)
    }

    /// Makes the devices, and a second space for their own writes, which the fleet's checker would not know.
    fn enrol(&self, folders: &[&Path]) -> Result<()> {
        let run = fs::read_dir(&self.scratch)?.next().context("the fleet has no folder")??;
        let cluster = ClusterFolder(run.path().join("cluster"));
        let devices = folders.iter().map(|folder| Device::init(folder, cluster.cluster_file()));
        let devices = devices.collect::<Result<Vec<_>, _>>()?;
        let (admin, map) = (read_key(&cluster.admin_key())?, read_cluster(&cluster.cluster_file())?);
        let busy = SpaceId::named(&map.admin, stages::BUSY_SPACE);
        let client = Client::new(admin, map);
        block_on(async {
            client.set_role(busy, &devices, Some(Role::Reader)).await?;
            client.set_role(client.create_space(stages::QUIET_SPACE).await?, &devices, Some(Role::Writer)).await?;
            Ok(())
        })
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        // Unlike a kill, this lets it stop its nodes.
        let _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        let _ = self.process.wait();
    }
}
