//! The demo's depot: tablets, and later a box, that reach the nodes through one uplink whose bytes are counted.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use instep_device::{Device, Options, Selection, Space};
use instep_model::{Extension, Role, Site, SpaceId};
use instep_net::{ClusterFolder, Dialer, Dialing, Stream, TcpDialer, read_cluster};
use instep_server::{SiteOptions, SiteServer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::stage::{LOOK_EVERY, PATIENCE, SPACE, sync};
use crate::operate::cluster::admin_client;
use crate::operate::node::bind;

/// What a dial takes, for TCP and TLS, over an uplink with a round trip of 40 ms.
const DIAL: Duration = Duration::from_millis(80);

/// Dials TCP, and counts what the nodes send.
struct Uplink {
    nodes: Vec<String>,
    bytes: Arc<AtomicU64>,
}

impl Dialer for Uplink {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(async move {
            if !self.nodes.iter().any(|node| node == address) {
                return TcpDialer.dial(address).await;
            }
            tokio::time::sleep(DIAL).await;
            let (mut from_node, to_node) = tokio::io::split(TcpDialer.dial(address).await?);
            let ((mut to_device, arrivals), bytes) = (tokio::io::duplex(1 << 16), self.bytes.clone());
            tokio::spawn(async move {
                let mut piece = vec![0; 1 << 16];
                while let Ok(length @ 1..) = from_node.read(&mut piece).await {
                    bytes.fetch_add(length as u64, Relaxed);
                    to_device.write_all(&piece[..length]).await?;
                }
                std::io::Result::Ok(())
            });
            Ok(Box::new(tokio::io::join(arrivals, to_node)) as Stream)
        })
    }
}

pub struct Depot {
    cluster: ClusterFolder,
    folder: PathBuf,
    space: SpaceId,
    types: Selection,
    uplink: Arc<Uplink>,
    crew: usize,
    /// The tablets, while they are here.
    present: Vec<(Device, Space)>,
    site_box: Option<SiteServer>,
}

impl Depot {
    /// Makes and enrols a `crew` of tablets in `folder`, which keep these `types`.
    pub async fn new(cluster: ClusterFolder, folder: PathBuf, crew: usize, types: Selection) -> Result<Self> {
        let map = read_cluster(&cluster.cluster_file())?;
        let space = SpaceId::named(&map.admin, SPACE);
        let make = |tablet: usize| Device::init(folder.join(tablet.to_string()), cluster.cluster_file());
        let ids = (0..crew).map(make).collect::<Result<Vec<_>, _>>()?;
        admin_client(&cluster)?.set_role(space, &ids, Some(Role::Writer)).await?;
        let nodes = map.nodes.into_iter().map(|node| node.address).collect();
        let uplink = Arc::new(Uplink { nodes, bytes: Arc::default() });
        Ok(Self { cluster, folder, space, types, uplink, crew, present: Vec::new(), site_box: None })
    }

    /// Does what `instep site init`, `admit` and `run` do, and waits until the box is in step.
    pub async fn add_box(&mut self) -> Result<()> {
        let folder = self.folder.join("box");
        let (device, listener) = (Device::init(&folder, self.cluster.cluster_file())?, bind("127.0.0.1:0")?);
        let (client, addresses) = (admin_client(&self.cluster)?, vec![listener.local_addr()?.to_string()]);
        client.set_role(self.space, &[device], Some(Role::Reader)).await?;
        client.extend(self.space, &Extension::Site(Site { device, addresses })).await?;
        let (keep, dialer) = (vec![(self.space, self.types.clone())], Some(self.uplink.clone() as _));
        let site_box = self.site_box.insert(SiteServer::start(SiteOptions {
            keep,
            dialer,
            ..SiteOptions::new(folder, listener)
        })?);
        let began = Instant::now();
        while !site_box.status().is_some_and(|status| status.is_ready()) {
            ensure!(began.elapsed() < PATIENCE, "the box is not in step after {PATIENCE:?}");
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// Has all tablets come, if they are away, and get in step. Gives their spaces.
    pub async fn gather(&mut self) -> Result<Vec<Space>> {
        for tablet in self.present.len()..self.crew {
            let options = Options { dialer: Some(self.uplink.clone()), ..Options::default() };
            let device = Device::open_with(self.folder.join(tablet.to_string()), options)?;
            let space = device.join(self.space, self.types.clone())?;
            self.present.push((device, space));
        }
        for (_, space) in &self.present {
            sync(space).await?;
        }
        Ok(self.present.iter().map(|(_, space)| space.clone()).collect())
    }

    /// Has all tablets leave.
    pub fn scatter(&mut self) -> Result<()> {
        Ok(self.present.drain(..).try_for_each(|(device, _)| device.close())?)
    }

    /// What has come down the uplink since the last call.
    pub fn take_uplink_bytes(&self) -> u64 {
        self.uplink.bytes.swap(0, Relaxed)
    }
}

impl Drop for Depot {
    fn drop(&mut self) {
        for (device, _) in &self.present {
            device.abort();
        }
    }
}
