//! What the tests stand on: a cluster with one space, or a device that never connects.

use std::{io::Read, path::PathBuf, time::Duration};

use instep_device::{
    ClusterMap, Content, Device, Event, EventCursor, Options, Role, SecretKey, Selection, Space, SpaceId, TreeId,
    Write, Written,
};
use instep_model::NodeInfo;
use instep_server::testing::TestCluster;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use serde_json::json;
use tempfile::TempDir;

/// Only a failing test waits this long.
pub const WAIT: Duration = Duration::from_secs(30);

pub struct Site {
    pub cluster: TestCluster,
    pub space: SpaceId,
    folders: TempDir,
}

impl Site {
    pub fn start() -> Self {
        let cluster = TestCluster::start(3);
        Self { space: cluster.create_space("north"), cluster, folders: TempDir::new().unwrap() }
    }

    /// The folder of the device called `name`, which is made a writer at the first call.
    pub fn folder(&self, name: &str) -> PathBuf {
        let folder = self.folders.path().join(name);
        if !folder.exists() {
            let id = Device::init(&folder, self.cluster.folder().cluster_file()).unwrap();
            self.cluster.grant(self.space, &[id], Role::Writer);
        }
        folder
    }

    pub fn open(&self, name: &str, types: Selection) -> (Device, Space) {
        self.open_with(name, types, Options::default())
    }

    pub fn open_with(&self, name: &str, types: Selection, options: Options) -> (Device, Space) {
        let options = Options { beat: Some(Duration::from_millis(50)), ..options };
        let device = Device::open_with(self.folder(name), options).unwrap();
        let space = device.join(self.space, types).unwrap();
        (device, space)
    }
}

pub fn offline() -> Options {
    Options { offline: true, ..Options::default() }
}

/// A cluster whose nodes are never dialled.
pub fn absent_cluster() -> ClusterMap {
    let node = |index: u16| NodeInfo {
        index,
        id: SecretKey::from_seed([index as u8; 32]).id(),
        address: format!("127.0.0.1:{}", index + 1),
        zone: String::new(),
    };
    ClusterMap::new(&SecretKey::from_seed([9; 32]), (0..3).map(node).collect()).unwrap()
}

/// A new offline device that selects notes.
pub fn alone() -> (TempDir, Device, Space) {
    let folder = TempDir::new().unwrap();
    Device::init_with(&folder, &absent_cluster(), &SecretKey::from_seed([7; 32])).unwrap();
    let (device, space) = reopen(&folder);
    (folder, device, space)
}

pub fn reopen(folder: &TempDir) -> (Device, Space) {
    let device = Device::open_with(folder, offline()).unwrap();
    let space = device.join(device.space_id("north"), only(["note"])).unwrap();
    (device, space)
}

pub fn only<const N: usize>(names: [&str; N]) -> Selection {
    instep_device::types(names).unwrap()
}

pub fn numbered(n: usize) -> Content<'static> {
    Content::json(&json!({ "n": n }))
}

pub fn create_many(space: &Space, ty: &str, count: usize) -> Vec<Written> {
    space.batch((0..count).map(|n| Write::create(ty.parse().unwrap(), numbered(n)))).unwrap()
}

pub fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    StdRng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
    bytes
}

pub fn bytes_of(space: &Space, object: TreeId) -> Vec<u8> {
    let mut bytes = Vec::new();
    space.bytes(object).unwrap().unwrap().read_to_end(&mut bytes).unwrap();
    bytes
}

/// The events after `cursor`, up to the first that `is_last`.
pub fn events_until(space: &Space, mut cursor: EventCursor, is_last: impl Fn(&Event) -> bool) -> Vec<Event> {
    let mut seen = Vec::new();
    loop {
        let events = space.events(cursor, WAIT).unwrap();
        assert!(!events.is_empty(), "the event never came, after {seen:?}");
        for (at, event) in events {
            cursor = at;
            seen.push(event);
            if seen.last().is_some_and(&is_last) {
                return seen;
            }
        }
    }
}
