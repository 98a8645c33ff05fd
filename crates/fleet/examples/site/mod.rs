//! Three node processes with one space, and devices in this process that reach them over shaped links.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use instep_device::{Device, Options, Role, Selection, Space, SpaceId};
use instep_fleet::cluster::{Cluster, Placement};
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
    pub cluster: Cluster,
    pub space: SpaceId,
    pub runtime: Runtime,
    pub folder: TempDir,
}

impl Site {
    /// Runs the nodes with the `instep` program that was built with the example, and keeps all data in a new folder in `parent`.
    pub fn start(parent: Option<PathBuf>) -> Result<Self> {
        let own = std::env::current_exe()?;
        let programs = own.ancestors().nth(2).context("examples lie in a folder beside the programs")?;
        let plan = Plan::new(Workload::parse(WORKLOAD, |_| unreachable!("it names no file"))?)?;
        let folder = tempfile::tempdir_in(parent.unwrap_or_else(std::env::temp_dir))?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let cluster = Cluster::new(&plan, &Placement::local(&plan, programs.join("instep"))?, folder.path())?;
        let map_file = cluster.map_file(&cluster.map_in_force())?;
        cluster.processes().try_for_each(|(_, process)| process.start(&map_file))?;
        runtime.block_on(cluster.await_ready());
        let space = runtime.block_on(cluster.admin.create_space("yard"))?;
        Ok(Self { cluster, space, runtime, folder })
    }

    /// Opens a writer that selects `types`, on a link of its own. It is new unless the name has been used.
    pub fn device(&self, name: &str, types: Selection, shape: Shape) -> Result<(Space, Arc<Link>)> {
        let folder = self.folder.path().join(name);
        if !folder.exists() {
            let id = Device::init_with(&folder, &self.cluster.map_in_force(), &instep_net::generate_key())?;
            self.runtime.block_on(self.cluster.admin.set_role(self.space, &[id], Some(Role::Writer)))?;
        }
        let link = Arc::new(Link::new(shape));
        link.start_shaping();
        let (dialer, runtime) = (Arc::new(Ungated(link.clone())), self.runtime.handle().clone());
        let options = Options { dialer: Some(dialer), runtime: Some(runtime), ..Options::default() };
        Ok((Device::open_with(folder, options)?.join(self.space, types)?, link))
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for (_, process) in self.cluster.processes() {
            process.retire();
        }
    }
}
