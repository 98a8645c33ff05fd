//! Opening a device in a browser.

use std::{
    io,
    path::Path,
    sync::{Arc, Mutex},
};

use instep_calls::{EventLog, Waiters};
use instep_disk::{Disk, Subfolder, Volume};
use instep_model::{ClusterMap, DeviceId, SecretKey};
use instep_replica::{Config, ConnId, Now, Replica};
use web_time::Instant;

use super::{
    Core, Driver,
    host::Audience,
    links::{Heard, Links, Sockets},
    turns::DRIVER,
};
use crate::{Error, Result, derived::Derivations, hosting::Handle};

/// It has the key, and then the cluster's admin.
const KEY_FILE: &str = "device.key";
const FOLDER: &str = "replica";
/// A browser does not tell how full its quota is, so content can take all but this.
const RESERVE_BYTES: u64 = 4 << 20;

/// The device of this worker.
#[derive(Clone)]
pub struct Device {
    pub(crate) driver: Handle,
    pub(crate) id: DeviceId,
    pub(crate) admin: DeviceId,
    pub(crate) key: SecretKey,
}

impl Device {
    /// Opens the device in `volume`, or makes one there with a new key, and starts syncing its spaces.
    pub fn open(volume: Volume, cluster: ClusterMap, sockets: Box<dyn Sockets>) -> Result<Self> {
        instep_disk::mount(volume.clone())?;
        let (admin, key) = (cluster.admin, key_in(&volume, cluster.admin)?);
        let links = Links::new(&key, sockets);
        let config = Config {
            reserve_bytes: RESERVE_BYTES,
            clock_began_ms: crate::time_of_day_ms(),
            ..Config::new(key.clone(), cluster)
        };
        let disk = Arc::new(Subfolder::new(Arc::new(volume.clone()), FOLDER));
        let replica = Replica::open(disk, config, rand::random(), Now::ZERO)?;
        let derivations = Arc::new(Derivations::new(Path::new(FOLDER)));
        derivations.keep_only(&replica.spaces())?;
        derivations.drop_erased(derivations.last_erasures(&replica))?;
        let (id, stager, events) = (replica.id(), replica.stager(), Arc::new(EventLog::new(rand::random())));
        let waiters = Waiters::new(Box::new(Audience(events.clone(), derivations.clone())));
        let core = Mutex::new(Some(Core::new(replica, links, waiters, volume)));
        let ((gates, put_turns, moments), started) = (Default::default(), Instant::now());
        let driver = Handle::new(Driver { core, gates, started, stager, put_turns, moments, events, derivations });
        driver.derivations.belong_to(&driver);
        DRIVER.get_or_init(|| driver.downgrade());
        Ok(Self { driver, id, admin, key })
    }

    /// Takes in an event of one of its [`Sockets`].
    pub fn hear(&self, socket: u64, heard: Heard<'_>) {
        // This fails only once the device is closed, and its sockets with it.
        let _ = self.driver.update_core(|core, now| {
            core.links.hear(ConnId(socket), heard, &mut core.replica, now);
            Ok(())
        });
    }
}

/// The key lies beside the data, so that the browser deletes the two together.
fn key_in(volume: &Volume, admin: DeviceId) -> Result<SecretKey> {
    let Some(stored) = volume.read(KEY_FILE)? else {
        let key = SecretKey::from_seed(rand::random());
        volume.replace(KEY_FILE, &[&key.seed()[..], &admin.0].concat())?;
        return Ok(key);
    };
    match stored.split_first_chunk() {
        Some((seed, of)) if of == admin.0 => Ok(SecretKey::from_seed(*seed)),
        Some(_) => Err(Error::Invalid("the device with this name belongs to another cluster".into())),
        None => Err(io::Error::new(io::ErrorKind::InvalidData, "the device's key is damaged").into()),
    }
}
