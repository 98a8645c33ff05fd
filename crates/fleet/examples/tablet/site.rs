//! Three node processes with the filled space, and the tablet that the measured ones are copies of.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use instep_device::{Device, Dialer, Dialing, Options, Role, TcpDialer, types};
use instep_fleet::{
    cluster::{Cluster, Placement, remove_folder},
    link::{Link, Shape},
    plan::{Plan, workload::Workload},
};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};

use crate::{
    AWAY, FEW_AUTHORS, MANY_AUTHORS,
    stages::{PATIENCE, QUIET_SPACE, USUAL_TYPES},
    writer::{self, Writer},
};

/// The nodes' addresses, which their disks remember. A folder that has this file is filled.
const ADDRESSES: &str = "addresses";
const ROUND_TRIP: Duration = Duration::from_millis(60);
/// The tablet follows so many absences before any is measured, so that its index is halfway between two large merges.
const AGING_ROUNDS: usize = 3;

pub struct Site {
    pub plan: Plan,
    pub cluster: Cluster,
    pub runtime: Runtime,
    tablet: PathBuf,
}

impl Site {
    /// Runs the nodes with the `instep` program that was built with the example, and fills them unless they are.
    pub fn start(folder: &Path, objects: Option<u64>, changes_per_s: Option<f64>) -> Result<Self> {
        let workload = Path::new(env!("CARGO_MANIFEST_DIR")).join("examples/tablet/space.toml");
        let mut workload = Workload::read(&workload)?;
        let space = &mut workload.spaces[0];
        space.objects = objects.unwrap_or(space.objects);
        space.changes_per_s = changes_per_s.unwrap_or(space.changes_per_s);
        let plan = Plan::new(workload)?;
        let program = env::current_exe()?.ancestors().nth(2).context("no target folder")?.join("instep");
        let mut placement = Placement::local(&plan, program)?;
        let kept = fs::read_to_string(folder.join(ADDRESSES)).ok();
        placement.addresses = kept.as_ref().map_or(placement.addresses, |kept| kept.lines().map(Into::into).collect());
        let runtime = Runtime::new()?;
        let cluster = Cluster::new(&plan, &placement, folder)?;
        let site = Self { plan, cluster, runtime, tablet: folder.join("tablet") };
        let map_file = site.cluster.map_file(&site.cluster.map_in_force())?;
        for (_, process) in site.cluster.processes() {
            if kept.is_none() {
                process.wipe()?;
            }
            process.start(&map_file)?;
        }
        site.runtime.block_on(site.cluster.await_ready());
        if kept.is_none() {
            site.fill()?;
            fs::write(folder.join(ADDRESSES), placement.addresses.join("\n"))?;
        }
        Ok(site)
    }

    fn fill(&self) -> Result<()> {
        eprintln!("filling the space");
        let (admin, tablet) = (&self.cluster.admin, [self.plan.device_key(0).id()]);
        let authors = Vec::from_iter(writer::authors(MANY_AUTHORS).iter().map(|key| key.id()));
        self.runtime.block_on(async {
            let busy = admin.create_space(&self.plan.spaces[0].name).await?;
            admin.set_role(busy, &authors, Some(Role::Writer)).await?;
            admin.set_role(busy, &tablet, Some(Role::Reader)).await?;
            admin.set_role(admin.create_space(QUIET_SPACE).await?, &tablet, Some(Role::Writer)).await
        })?;
        writer::preload(self)?;
        remove_folder(&self.tablet)?;
        self.new_tablet(&self.tablet)?;
        (0..AGING_ROUNDS).try_for_each(|_| self.writer(FEW_AUTHORS)?.write(AWAY))
    }

    /// Brings the tablet into step, and gives a writer that goes on from its heads.
    pub fn writer(&self, authors: usize) -> Result<Writer<'_>> {
        // As in a fleet, each owner has then had a device, and keeps the history that a return needs in memory.
        for address in self.cluster.addresses() {
            let options = Options { dialer: Some(Arc::new(OnlyTo(address.into()))), ..Options::default() };
            let device = Device::open_with(&self.tablet, options)?;
            device.join(self.plan.spaces[0].id, types(USUAL_TYPES)?)?.sync(PATIENCE)?;
            device.close()?;
        }
        let device = Device::open_with(&self.tablet, Options { offline: true, ..Options::default() })?;
        let writer = Writer::new(self, &device.space(self.plan.spaces[0].id)?, authors)?;
        device.close()?;
        Ok(writer)
    }

    pub fn new_tablet(&self, folder: &Path) -> Result<()> {
        Ok(Device::init_with(folder, &self.cluster.map_in_force(), &self.plan.device_key(0)).map(drop)?)
    }

    /// Copies the tablet durably, so that no write of the copy counts as the copy's own.
    pub fn copy_tablet(&self, to: &Path, is_cold: bool) -> Result<()> {
        for entry in walkdir::WalkDir::new(&self.tablet) {
            let entry = entry?;
            let copy = to.join(entry.path().strip_prefix(&self.tablet)?);
            if entry.file_type().is_dir() {
                fs::create_dir_all(copy)?;
            } else {
                fs::copy(entry.path(), &copy)?;
                let copy = fs::File::open(copy)?;
                copy.sync_all()?;
                if is_cold {
                    rustix::fs::fadvise(copy, 0, None, rustix::fs::Advice::DontNeed)?;
                }
            }
        }
        Ok(())
    }

    /// For each node, `ADDRESS=PROXY`. The proxies share one link, and run here so that they cost the tablet nothing.
    pub fn shaped_routes(&self, mbit_s: f64) -> Result<Vec<String>> {
        self.routes(&self.cluster.addresses(), (mbit_s, ROUND_TRIP))
    }

    /// The same for any `addresses`, and a link with any round trip.
    pub fn routes(&self, addresses: &[&str], (mbit_s, round_trip): (f64, Duration)) -> Result<Vec<String>> {
        let link = Arc::new(Link::exact(Shape { one_way: round_trip / 2, bytes_per_s: Some(mbit_s * 1e6 / 8.0) }));
        link.start_shaping();
        let route = |address: &str| {
            let listener = self.runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
            let route = format!("{address}={}", listener.local_addr()?);
            self.runtime.spawn(carry(listener, link.clone(), address.to_owned()));
            Ok(route)
        };
        addresses.iter().copied().map(route).collect()
    }
}

/// Reaches one node alone.
struct OnlyTo(String);

impl Dialer for OnlyTo {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        if address == self.0 {
            TcpDialer.dial(address)
        } else {
            Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
        }
    }
}

async fn carry(listener: TcpListener, link: Arc<Link>, address: String) -> Result<()> {
    loop {
        let (mut near, _): (TcpStream, _) = listener.accept().await?;
        instep_net::tune(&near)?;
        let mut far = link.connect(&address, Vec::new(), None).await?;
        tokio::spawn(
            async move { tokio::io::copy_bidirectional_with_sizes(&mut near, &mut far, 1 << 16, 1 << 16).await },
        );
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for (_, process) in self.cluster.processes() {
            process.stop();
        }
    }
}
