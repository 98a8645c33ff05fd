//! Making, opening and stopping a device.

use std::{path::Path, sync::Arc, time::Duration};

use instep_model::{ClusterMap, DeviceId, SecretKey, Selection, SpaceId};
use instep_net::Dialer;

use crate::{Event, Result, Space, Verified};

/// Sees every [`Event`], in order, as soon as it is durable. It holds up the device, so it must be quick, and must not
/// call the device.
pub type Observer = Arc<dyn Fn(SpaceId, &Event) + Send + Sync>;

/// How a device runs. The defaults suit an app.
#[derive(Clone, Default)]
pub struct Options {
    /// Opens the streams beneath TLS. The default dials TCP.
    pub dialer: Option<Arc<dyn Dialer>>,
    /// A multi-threaded runtime to run links on, for processes with many devices. By default the device has its own.
    pub runtime: Option<tokio::runtime::Handle>,
    /// Sees every event.
    pub observer: Option<Observer>,
    /// How often the heads of skipped types are brought up to date. The default is one second.
    pub beat: Option<Duration>,
    /// Never connect.
    pub offline: bool,
}

/// An open device folder. Clones share it; it closes when the last clone and [`Space`] is dropped.
#[derive(Clone)]
pub struct Device {}

impl Device {
    /// Makes a device folder with a new key, for the cluster that `cluster_file` describes.
    pub fn init(dir: impl AsRef<Path>, cluster_file: impl AsRef<Path>) -> Result<DeviceId> {
        todo!()
    }

    /// Makes a device folder with the given key.
    pub fn init_with(dir: impl AsRef<Path>, cluster: &ClusterMap, key: &SecretKey) -> Result<DeviceId> {
        todo!()
    }

    /// Opens a device folder, and starts syncing its spaces.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(dir, Options::default())
    }

    /// [`Device::open`], with options.
    pub fn open_with(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        todo!()
    }

    /// The public key, which a space's admin grants access to.
    pub fn id(&self) -> DeviceId {
        todo!()
    }

    /// The id of the space called `name` in this device's cluster.
    pub fn space_id(&self, name: &str) -> SpaceId {
        todo!()
    }

    /// Joins a space, or changes its selection. Durable on return; works offline.
    pub fn join(&self, space: SpaceId, types: Selection) -> Result<Space> {
        todo!()
    }

    /// A space that the device has joined.
    pub fn space(&self, space: SpaceId) -> Result<Space> {
        todo!()
    }

    /// Every space that the device has joined.
    pub fn spaces(&self) -> Result<Vec<SpaceId>> {
        todo!()
    }

    /// The network is back: reconnect now.
    pub fn wake(&self) {
        todo!()
    }

    /// Durably discards where each feed left off, so that the next connection compares ranges.
    pub fn forget_cursors(&self) -> Result<()> {
        todo!()
    }

    /// Finishes the writes in progress, stops, and unlocks the folder. Later calls on any clone fail.
    pub fn close(&self) -> Result<()> {
        todo!()
    }

    /// Stops as a killed process would, with nothing more written or sent, and unlocks the folder.
    pub fn abort(&self) {
        todo!()
    }
}

/// Checks a stopped device's folder against its hashes, signatures and digests.
pub fn verify(dir: impl AsRef<Path>) -> Result<Verified> {
    todo!()
}
