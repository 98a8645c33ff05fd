//! Three node processes with one space, and devices in this process that reach them over shaped links.

use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use instep_device::{Device, Options, Role, Selection, Space, SpaceId, TreeId};
use instep_fleet::cluster::{Cluster, Placement, peak_rss_mb};
use instep_fleet::link::{Link, Shape, Ungated};
use instep_fleet::plan::Plan;
use instep_fleet::plan::workload::Workload;
use tempfile::TempDir;
use tokio::runtime::Runtime;

const WORKLOAD: &str = r#"
duration_s = 1
nodes = 3
type = [{ name = "scan", bytes = [1, 1] }]
space = [{ name = "yard" }]
devices = [{ name = "crew", space = "yard", count = 1, types = "all" }]
"#;

pub struct Site {
    cluster: Cluster,
    space: SpaceId,
    runtime: Runtime,
    pub folder: TempDir,
}

impl Site {
    /// Runs the nodes with the `instep` program in `programs`, and keeps all data in a new folder in `parent`.
    pub fn start(programs: &Path, parent: &Path) -> Result<Self> {
        let plan = Plan::new(Workload::parse(WORKLOAD, |_| unreachable!("it names no file"))?)?;
        let folder = tempfile::tempdir_in(parent)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let cluster = Cluster::new(&plan, &Placement::local(&plan, programs.join("instep"))?, folder.path())?;
        let map_file = cluster.map_file(&cluster.map_in_force())?;
        cluster.processes().try_for_each(|(_, process)| process.start(&map_file))?;
        runtime.block_on(cluster.await_ready());
        let space = runtime.block_on(cluster.admin.create_space("yard"))?;
        Ok(Self { cluster, space, runtime, folder })
    }

    /// A new writer that selects `types`.
    pub fn device(&self, name: &str, types: Selection, shape: Shape) -> Result<Space> {
        let folder = self.folder.path().join(name);
        let id = Device::init_with(&folder, &self.cluster.map_in_force(), &instep_net::generate_key())?;
        self.runtime.block_on(self.cluster.admin.set_role(self.space, &[id], Some(Role::Writer)))?;
        let link = Arc::new(Link::new(shape));
        link.start_shaping();
        let (dialer, runtime) = (Arc::new(Ungated(link)), self.runtime.handle().clone());
        let options = Options { dialer: Some(dialer), runtime: Some(runtime), ..Options::default() };
        Ok(Device::open_with(folder, options)?.join(self.space, types)?)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.cluster.processes().for_each(|(_, process)| process.retire());
    }
}

/// `len` incompressible bytes, the same each time.
pub fn noise(len: u64) -> impl Read {
    io::BufReader::with_capacity(64 << 10, blake3::Hasher::new().finalize_xof().take(len))
}

/// Whether the bytes of `object` are those of [`noise`].
pub fn holds_noise(space: &Space, object: TreeId, len: u64) -> Result<bool> {
    let hash = |bytes: &mut dyn Read| blake3::Hasher::new().update_reader(bytes).map(|hasher| hasher.finalize());
    Ok(hash(&mut space.bytes(object)?.context("it has no bytes")?)? == hash(&mut noise(len))?)
}

/// The most memory that this process has had so far.
pub fn peak_mb() -> Result<f64> {
    peak_rss_mb(std::process::id()).context("cannot read the peak memory")
}
