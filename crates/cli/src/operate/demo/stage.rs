//! The demo's cluster and devices, which all go away when the stage is dropped.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use instep_device::{Device, Options, Selection, Space};
use instep_model::{Digest, NodeIndex, OWNERS, Role};
use instep_net::{ClusterFolder, LocalPorts};
use tempfile::TempDir;

use super::Network;
use super::depot::Depot;
use crate::operate::cluster::{admin_client, init};
use crate::operate::process::NodeProcess;
use crate::operate::survey::{Depth, Survey};

pub const SPACE: &str = "north-yard";
/// The promise: digests agree this soon after writes stop.
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Stage {
    devices: BTreeMap<&'static str, (Device, Space)>,
    nodes: BTreeMap<NodeIndex, NodeProcess>,
    ports: LocalPorts,
    /// Last, so that it is removed after all that writes to it has stopped.
    scratch: TempDir,
}

impl Stage {
    pub fn new() -> Result<Self> {
        let scratch = TempDir::with_prefix("instep-demo-").context("cannot make a temporary folder")?;
        Ok(Self { devices: BTreeMap::new(), nodes: BTreeMap::new(), ports: LocalPorts::reserve(OWNERS, &[])?, scratch })
    }

    /// Starts the nodes, creates the space, and makes and enrols a device for each name.
    pub async fn start_cluster(&mut self, devices: &[&str]) -> Result<()> {
        let folder = self.cluster();
        for node in init(&folder, &self.ports.addresses)?.nodes {
            let process = self.start_node(node.index)?;
            writeln!(io::stdout(), "   node {} on {}, process {process}", node.index, node.address)?;
        }
        let make = |name: &&str| Device::init(self.scratch.path().join(name), folder.cluster_file());
        let ids = devices.iter().map(make).collect::<Result<Vec<_>, _>>()?;
        let client = admin_client(&folder)?;
        client.set_role(client.create_space(SPACE).await?, &ids, Some(Role::Writer)).await?;
        Ok(())
    }

    /// Returns the process id.
    pub fn start_node(&mut self, index: NodeIndex) -> Result<u32> {
        let logs = File::options().create(true).append(true).open(self.logs())?;
        let process = NodeProcess::start(&self.cluster(), index, &[], logs.into())?;
        Ok(self.nodes.entry(index).or_insert(process).id())
    }

    pub async fn kill_busiest_node(&mut self) -> Result<NodeIndex> {
        let survey = Survey::take(&admin_client(&self.cluster())?, Depth::Nodes).await;
        let busiest =
            survey.answers().max_by_key(|answer| answer.status.devices).context("no node answers")?.status.index;
        self.nodes.remove(&busiest).context("the node is not running")?.kill()?;
        Ok(busiest)
    }

    /// Opens a device, closing it first if it is open.
    pub fn open(&mut self, name: &'static str, types: Selection, network: Network) -> Result<Space> {
        if let Some((device, _)) = self.devices.remove(name) {
            device.close()?;
        }
        let options = Options { offline: network == Network::Off, ..Options::default() };
        let device = Device::open_with(self.scratch.path().join(name), options)?;
        let space = device.join(device.space_id(SPACE), types)?;
        self.devices.insert(name, (device, space.clone()));
        Ok(space)
    }

    /// A depot with a `crew` of new tablets. Drop it before the stage.
    pub async fn depot(&self, crew: usize, types: Selection) -> Result<Depot> {
        Depot::new(self.cluster(), self.scratch.path().join("depot"), crew, types).await
    }

    /// Waits until every running node and every device has the same digest, and prints them all.
    pub async fn show_agreement(&self) -> Result<()> {
        // The first round gets everybody's writes saved, and the second brings them to everybody else.
        for (_, space) in self.devices.values().chain(self.devices.values()) {
            sync(space).await?;
        }
        let began = Instant::now();
        loop {
            let rows = self.rows().await?;
            let agreed = rows.iter().all(|row| row.digest.is_some() && row.digest == rows[0].digest);
            if agreed || began.elapsed() > PATIENCE {
                for Row { name, digest, holds } in rows {
                    let digest = digest.map_or("none".into(), |digest| digest.to_string());
                    writeln!(io::stdout(), "   {name:<13} digest {digest:.16}  {holds}")?;
                }
                ensure!(agreed, "the digests still differ after {PATIENCE:?}");
                return Ok(());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn rows(&self) -> Result<Vec<Row>> {
        let survey = Survey::take(&admin_client(&self.cluster())?, Depth::Spaces).await;
        let mut rows = Vec::new();
        for &index in self.nodes.keys() {
            let space = survey.answer(index).and_then(|answer| answer.spaces.first());
            let holds = space.map_or("no answer".into(), |space| format!("{} objects", space.objects));
            rows.push(Row { name: format!("node {index}"), digest: space.map(|space| space.digest), holds });
        }
        for (&name, (_, space)) in &self.devices {
            let status = space.status()?;
            let holds = format!("{} present, {} pending, {} skipped", status.present, status.pending, status.skipped);
            rows.push(Row { name: name.into(), digest: Some(status.digest), holds });
        }
        Ok(rows)
    }

    /// The last lines that the nodes logged.
    pub fn end_of_logs(&self) -> String {
        let logs = fs::read_to_string(self.logs()).unwrap_or_default();
        let lines: Vec<_> = logs.lines().collect();
        lines[lines.len().saturating_sub(20)..].join("\n")
    }

    fn cluster(&self) -> ClusterFolder {
        ClusterFolder(self.scratch.path().join("cluster"))
    }

    fn logs(&self) -> PathBuf {
        self.scratch.path().join("nodes.log")
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        for (device, _) in self.devices.values() {
            device.abort();
        }
    }
}

struct Row {
    name: String,
    digest: Option<Digest>,
    holds: String,
}

/// Waits until a device has all that is saved, and its own writes are saved.
pub async fn sync(space: &Space) -> Result<()> {
    let space = space.clone();
    blocking(move || space.sync(PATIENCE)).await
}

/// Makes a slow call of the device library on another thread, so that Ctrl-C is noticed meanwhile.
pub async fn blocking<T: Send + 'static>(
    call: impl FnOnce() -> instep_device::Result<T> + Send + 'static,
) -> Result<T> {
    Ok(tokio::task::spawn_blocking(call).await??)
}
