//! A site's box in this process, so that the same catch-up can come from it and from an owner.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use instep_device::{Device, Role, types};
use instep_model::{Extension, SecretKey};
use instep_server::{SiteOptions, SiteServer};
use tempfile::TempDir;

use crate::{
    site::Site,
    stages::{PATIENCE, USUAL_TYPES},
};

/// One of the radios of `shift-change.toml`, and its uplink, in Mbit/s and with their round trips.
const RADIO: (f64, Duration) = (100.0, Duration::from_millis(4));
const UPLINK: (f64, Duration) = (20.0, Duration::from_millis(40));

pub struct Depot {
    server: SiteServer,
    _folder: TempDir,
}

impl Depot {
    /// Starts an empty box, and admits it.
    pub fn start(site: &Site) -> Result<Self> {
        let (folder, key, space) = (TempDir::new()?, SecretKey::from_seed([0xb0; 32]), site.plan.spaces[0].id);
        let dir = folder.path().join("box");
        Device::init_with(&dir, &site.cluster.map_in_force(), &key)?;
        let listener = instep_server::listen("127.0.0.1:0")?;
        let listed = instep_model::Site { device: key.id(), addresses: vec![listener.local_addr()?.to_string()] };
        site.runtime.block_on(async {
            site.cluster.admin.set_role(space, &[key.id()], Some(Role::Reader)).await?;
            site.cluster.admin.extend(space, &Extension::Site(listed)).await
        })?;
        let keep = vec![(space, types(USUAL_TYPES)?)];
        Ok(Self {
            server: SiteServer::start(SiteOptions { keep, ..SiteOptions::new(dir, listener) })?,
            _folder: folder,
        })
    }

    /// Waits until the box has all that has been saved.
    pub fn await_ready(&self) -> Result<()> {
        let began = Instant::now();
        let is_current = |age: Option<Duration>| age.is_some_and(|age| age < began.elapsed());
        while !self.server.status().is_some_and(|it| it.is_ready() && it.spaces.iter().all(|it| is_current(it.age))) {
            ensure!(began.elapsed() < PATIENCE, "the box has not got into step");
            thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    /// The routes with which the box is on the radio if it `serves`. Otherwise the owners are, and the box has no address.
    pub fn routes(&self, site: &Site, serves: bool) -> Result<Vec<String>> {
        let (address, nodes) = (self.server.address().to_string(), site.cluster.addresses());
        Ok(match serves {
            true => [site.routes(&[&address], RADIO)?, site.routes(&nodes, UPLINK)?].concat(),
            false => [vec![format!("{address}=")], site.routes(&nodes, RADIO)?].concat(),
        })
    }
}
