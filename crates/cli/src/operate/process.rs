//! Nodes as child processes of this one.
//!
//! Each child stops when its standard input ends, so none is left behind even if this process is killed. Each has its
//! own process group, so Ctrl-C reaches this process alone, which then stops them in order.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use instep_model::NodeIndex;
use instep_net::ClusterFolder;

/// How long a node may take to stop before it is killed.
const GRACE: Duration = Duration::from_secs(10);

/// A running node. Dropping it stops the node and waits for it.
pub struct NodeProcess(Child);

impl NodeProcess {
    /// Starts a node of the cluster in `folder`, with further arguments for `instep node run`.
    pub fn start(folder: &ClusterFolder, index: NodeIndex, arguments: &[String], logs: Stdio) -> Result<Self> {
        let child = Command::new(std::env::current_exe()?)
            .args(["node", "run", "--stop-with-stdin", "--cluster"])
            .arg(folder.cluster_file())
            .arg("--key")
            .arg(folder.node_key(index))
            .arg("--data")
            .arg(data_folder(folder, index))
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(logs)
            .process_group(0)
            .spawn();
        child.map(Self).with_context(|| format!("cannot start node {index}"))
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.0.try_wait()
    }

    /// Sends SIGKILL, and waits for the end.
    pub fn kill(mut self) -> io::Result<()> {
        self.0.kill()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        drop(self.0.stdin.take());
        let asked = instep_net::Stopwatch::start();
        while matches!(self.0.try_wait(), Ok(None)) && asked.elapsed() < GRACE {
            std::thread::sleep(Duration::from_millis(5));
        }
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Where a node that runs from the cluster's folder keeps its data.
pub fn data_folder(folder: &ClusterFolder, index: NodeIndex) -> PathBuf {
    folder.0.join(format!("node-{index}"))
}
