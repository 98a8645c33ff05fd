//! Making, opening and checking a device's folder.

use std::{
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use instep_disk::{Disk, ImpatientDisk};
use instep_model::{ClusterMap, DeviceId, SecretKey, SpaceId};
use instep_net::{Dialer, Endpoint, NetworkSettings, TcpDialer};
use instep_replica::{Config, Now, Replica};

use crate::{
    Error, Event, Result, Verified,
    derived::Derivations,
    driver::{ClusterFile, Driver},
    folder::{self, NewKey},
    hosting::Handle,
};

/// An opening goes on without an fsync that takes this long.
const OPENING_PATIENCE: Duration = Duration::from_secs(5);
/// At 1% loss and 60 ms, each carries about 2.5 Mbit/s.
const UPLOAD_LANES: usize = 6;

/// Sees every [`Event`], in order, as it happens. It holds up the device, so it must be quick, and must not
/// call the device.
pub type Observer = Arc<dyn Fn(SpaceId, &Event) + Send + Sync>;

/// How a device runs. The defaults suit an app.
#[derive(Clone, Default)]
pub struct Options {
    /// Opens the streams beneath TLS. The default dials TCP.
    pub dialer: Option<Arc<dyn Dialer>>,
    /// A multi-threaded runtime to run links on, for processes with many devices. By default they run on the device's
    /// own thread.
    pub runtime: Option<tokio::runtime::Handle>,
    /// Sees every event.
    pub observer: Option<Observer>,
    /// How often the heads of skipped types are brought up to date. The default is one second.
    pub beat: Option<Duration>,
    /// The device's key, if the app keeps it. If the folder still has that key, it is taken out.
    pub key: Option<SecretKey>,
    /// Do not connect before [`Device::go_online`].
    pub offline: bool,
    /// Never connect, and leave the folder as it is, so that it need not be writable. Calls that write or wait for the
    /// cluster fail with [`Error::ReadOnly`].
    pub read_only: bool,
    /// Leaves the folder's sync to [`Device::sync_folder`], for a program that may only read. It must call that before it
    /// writes or goes online.
    #[doc(hidden)]
    pub puts_off_sync: bool,
    /// Makes it the upstream half of a site's box. This is called, under the device's lock, whenever the replica has news for that.
    #[doc(hidden)]
    pub site_news: Option<Arc<dyn Fn() + Send + Sync>>,
}

/// An open device folder. Clones share it; it closes when the last clone and [`Space`] is dropped.
///
/// It belongs to the process that opened it. In a fork, calls fail with [`Error::Forked`].
#[derive(Clone)]
pub struct Device {
    pub(crate) driver: Handle,
    pub(crate) id: DeviceId,
    pub(crate) admin: DeviceId,
    pub(crate) key: SecretKey,
    /// Until the whole folder has been synced.
    unsynced: Arc<Mutex<Option<Arc<dyn Disk>>>>,
}

impl Device {
    /// Makes a device folder with a new key, for the cluster that `cluster_file` describes.
    pub fn init(dir: impl AsRef<Path>, cluster_file: impl AsRef<Path>) -> Result<DeviceId> {
        Self::init_for_network(dir, cluster_file, &NetworkSettings::default())
    }

    /// [`Device::init`] for a network that may allow only HTTPS. The settings go into the folder's `network.toml`.
    pub fn init_for_network(
        dir: impl AsRef<Path>,
        cluster_file: impl AsRef<Path>,
        network: &NetworkSettings,
    ) -> Result<DeviceId> {
        let cluster = instep_net::read_cluster(cluster_file.as_ref()).map_err(folder::file_error)?;
        let key = instep_net::generate_key();
        folder::create(dir.as_ref(), &cluster, NewKey::Stored(&key), network)?;
        Ok(key.id())
    }

    /// [`Device::init_for_network`] for a `key` that the app keeps, and gives at [each opening](Options::key).
    pub fn init_for_key(
        dir: impl AsRef<Path>,
        cluster_file: impl AsRef<Path>,
        network: &NetworkSettings,
        key: &SecretKey,
    ) -> Result<DeviceId> {
        let cluster = instep_net::read_cluster(cluster_file.as_ref()).map_err(folder::file_error)?;
        folder::create(dir.as_ref(), &cluster, NewKey::OfApp(key.id()), network)?;
        Ok(key.id())
    }

    /// Makes a device folder with the given key.
    pub fn init_with(dir: impl AsRef<Path>, cluster: &ClusterMap, key: &SecretKey) -> Result<DeviceId> {
        folder::create(dir.as_ref(), cluster, NewKey::Stored(key), &NetworkSettings::default())?;
        Ok(key.id())
    }

    /// Opens a device folder, and starts syncing its spaces.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(dir, Options::default())
    }

    /// [`Device::open_with`], which makes the folder if it has no device yet. One of another cluster is refused.
    #[doc(hidden)]
    pub fn open_or_init(dir: impl AsRef<Path>, cluster: &ClusterMap, options: Options) -> Result<Self> {
        match Self::init_with(&dir, cluster, &instep_net::generate_key()) {
            Ok(_) | Err(Error::Exists(_)) => {}
            Err(error) => return Err(error),
        }
        let device = Self::open_with(&dir, options)?;
        if device.admin != cluster.admin {
            return Err(Error::Invalid(format!("{} belongs to another cluster", dir.as_ref().display())));
        }
        // The nodes of the folder's own map may all be gone.
        device.lend_replica(|replica, now| replica.use_cluster_file(cluster.clone(), now))?;
        Ok(device)
    }

    /// [`Device::open`], with options.
    pub fn open_with(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        let waiting = Arc::default();
        let options = Options { offline: options.offline || options.read_only, ..options };
        let custody = folder::custody(dir.as_ref(), options.key.as_ref())?;
        let no_key = || format!("{} opens only with the key that its app keeps", dir.as_ref().display());
        let key = custody.key().ok_or_else(|| Error::Invalid(no_key()))?.clone();
        let opened = folder::open(dir.as_ref(), options.read_only, |disk, cluster| {
            let endpoint = Endpoint::new(&key);
            let cluster_file = ClusterFile::new(dir.as_ref().join(folder::CLUSTER_FILE), cluster.clone());
            let mut config = Config::new(key.clone(), cluster);
            config.beat = options.beat.unwrap_or(config.beat);
            let copes = options.dialer.as_deref().unwrap_or(&TcpDialer).copes_with_loss();
            config.upload_lanes = if copes { 0 } else { UPLOAD_LANES };
            // What a reader writes stays in its memory.
            config.reserve_bytes = if options.read_only { 0 } else { config.reserve_bytes };
            config.preparing_threads = crate::driver::jobs::preparing_threads();
            config.clock_began_ms = crate::time_of_day_ms();
            config.relays = options.site_news.is_some();
            config.waiting = Some(Arc::clone(&waiting));
            let disk = ImpatientDisk::new(disk, OPENING_PATIENCE, "store");
            let open = || Replica::open(Arc::new(disk.clone()), config.clone(), instep_net::fresh_random(), Now::ZERO);
            // Some openings cannot do without the disk, such as the first.
            let replica = open().or_else(|error| if disk.end_start() { open() } else { Err(error) })?;
            Ok((endpoint, cluster_file, replica, disk))
        })?;
        let (endpoint, cluster_file, replica, disk) = opened;
        let network = instep_net::read_network(&dir.as_ref().join(folder::NETWORK_FILE)).map_err(folder::file_error)?;
        let dialer = network.dialer_over(options.dialer.unwrap_or_else(|| Arc::new(TcpDialer)));
        let options = Options { dialer: Some(dialer), ..options };
        (!options.read_only).then(|| custody.mend(dir.as_ref()));
        let unsynced = Arc::new(Mutex::new(Some(Arc::new(disk.clone()) as Arc<dyn Disk>)));
        if !options.puts_off_sync {
            folder::sync_once(&unsynced)?;
        }
        disk.end_start();
        let (id, admin) = (replica.id(), replica.map().admin);
        let derivations = Arc::new(Derivations::new(&std::path::absolute(&dir)?));
        if !options.read_only {
            derivations.keep_only(&replica.spaces())?;
            derivations.drop_erased(derivations.last_erasures(&replica))?;
        }
        let driver = Handle::new(Driver::start(replica, endpoint, cluster_file, waiting, derivations, options)?);
        driver.derivations.belong_to(&driver);
        Ok(Self { driver, id, admin, key, unsynced })
    }

    /// See [`Options::puts_off_sync`].
    #[doc(hidden)]
    pub fn sync_folder(&self) -> Result<()> {
        folder::sync_once(&self.unsynced)
    }

    /// Lends the replica to a site's box, with the time by the replica's clock.
    #[doc(hidden)]
    pub fn lend_replica<T>(&self, work: impl FnOnce(&mut Replica, Now) -> T) -> Result<T> {
        self.driver.update_core(|core, now| Ok(work(&mut core.replica, now)))
    }

    /// How much has come from the cluster since the device was opened.
    #[doc(hidden)]
    pub fn bytes_received(&self) -> u64 {
        self.driver.inspect_core(|core, _| Ok(core.bytes_received())).unwrap_or(0)
    }

    /// Has a device that was opened [offline](Options::offline) connect. One that is read-only stays offline.
    pub fn go_online(&self) {
        let _ = self.driver.update_core(|core, now| {
            core.go_online(now);
            Ok(())
        });
    }
}

/// Checks a stopped device's folder against its hashes, signatures and digests. It writes nothing.
pub fn verify(dir: impl AsRef<Path>) -> Result<Verified> {
    check(dir.as_ref(), true)
}

/// [`verify`], which also drops what cannot be trusted, so that the next sync fetches it again.
pub fn repair(dir: impl AsRef<Path>) -> Result<Verified> {
    check(dir.as_ref(), false)
}

fn check(dir: &Path, read_only: bool) -> Result<Verified> {
    let key = folder::custody(dir, None)?;
    let mut report = folder::open(dir, read_only, |disk, _| instep_replica::verify(disk))?;
    if let Some(problem) = key.problem() {
        report.add(problem);
        (!read_only).then(|| key.mend(dir));
    }
    if folder::lacks_token(dir) {
        report.add("token is damaged or missing; a repair makes a new one".into());
        (!read_only).then(|| folder::replace_token(dir)).transpose()?;
    }
    Ok(report.into())
}
