//! Loaded spaces, kept between runs: each node's disk, and one device's store for each space and selection.
//!
//! A run takes its own copy. Files that are never written again are hard links, so thirty devices cost little more disk
//! than one until they merge their indexes.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use instep_device::{Device, Options};
use instep_disk::RealDisk;
use instep_store::{Config, device::Store};
use rayon::prelude::*;

use super::station::starts_in_step;
use super::{LOAD_LIMIT, Stage};
use crate::cluster::remove_folder;
use crate::plan::{DevicePlan, Plan};

/// The nodes' addresses, which their disks remember. It is written last, so an entry that has it is complete.
const ADDRESSES: &str = "addresses";
/// The parts of a device's folder that do not depend on its key.
const DEVICE_DATA: [&str; 2] = ["store", "payloads"];
/// The record in which a device's store names its key.
const OWNER_RECORD: &[u8] = b"k";

/// The entry of one preload in a cache folder. It may not exist yet.
pub struct Cache {
    folder: PathBuf,
}

impl Cache {
    /// The entry in `parent` for `plan`. Writes, events, links and the numbers of devices make no difference.
    pub fn new(parent: &Path, plan: &Plan) -> Self {
        let workload = &plan.workload;
        let types: Vec<_> = workload.types.iter().map(|spec| (&spec.name, spec.bytes, spec.history)).collect();
        let spaces: Vec<_> = plan.spaces.iter().map(|space| (&space.name, &space.objects)).collect();
        let stores: Vec<_> = patterns(plan).into_keys().collect();
        let preload = format!("{:?}", (workload.nodes, plan.all_nodes(), workload.payloads, types, spaces, stores));
        let zones = workload.zones.map_or_else(String::new, |zones| format!(" in {zones} zones"));
        let preload = preload + &zones + " in groups";
        let hash = xxhash_rust::xxh3::xxh3_64(preload.as_bytes());
        Self { folder: parent.join(format!("seed-{}-{hash:016x}", workload.preload_seed())) }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.folder.join(ADDRESSES).exists()
    }

    /// The addresses that the nodes must have, if the entry is complete.
    pub fn addresses(&self) -> Result<Option<Vec<String>>> {
        if !self.is_complete() {
            return Ok(None);
        }
        let addresses: Vec<_> = fs::read_to_string(self.folder.join(ADDRESSES))?.lines().map(String::from).collect();
        for address in &addresses {
            TcpListener::bind(address).with_context(|| {
                format!("the nodes in {} need {address}: does another run use them?", self.folder.display())
            })?;
        }
        self.ensure_unchanged()?;
        Ok(Some(addresses))
    }

    /// Fails if a run has written through one of its links.
    fn ensure_unchanged(&self) -> Result<()> {
        let completed = fs::metadata(self.folder.join(ADDRESSES))?.modified()?;
        for entry in walkdir::WalkDir::new(&self.folder) {
            let entry = entry?;
            ensure!(
                !entry.file_type().is_file() || entry.metadata()?.modified()? <= completed,
                "{} has changed since it was cached: remove {}",
                entry.path().display(),
                self.folder.display()
            );
        }
        Ok(())
    }

    /// Makes the entry from the filled nodes of `stage`, which it leaves stopped.
    pub(super) fn make(&self, stage: &Stage) -> Result<()> {
        remove_folder(&self.folder)?;
        fs::create_dir_all(&self.folder).with_context(|| format!("cannot create {}", self.folder.display()))?;
        let plan = &stage.plan;
        patterns(plan).into_par_iter().try_for_each(|(name, device)| join(stage, device, &self.folder.join(name)))?;
        for (_, process) in stage.cluster.processes() {
            process.stop();
        }
        for (node, process) in stage.cluster.processes().filter(|(node, _)| *node < plan.workload.nodes) {
            clone_folder(process.data(), &self.node(node))?;
        }
        Ok(fs::write(self.folder.join(ADDRESSES), stage.cluster.addresses().join("\n"))?)
    }

    /// Gives the stopped nodes their disks, and the real devices that start in step their stores.
    pub(super) fn hand_out(&self, stage: &Stage) -> Result<()> {
        let plan = &stage.plan;
        let nodes: Vec<_> = stage.cluster.processes().filter(|(node, _)| *node < plan.workload.nodes).collect();
        nodes.into_par_iter().try_for_each(|(node, process)| {
            process.wipe()?;
            clone_folder(&self.node(node), process.data())
        })?;
        let devices: Vec<_> = stored_devices(plan).collect();
        devices.into_par_iter().try_for_each(|device| copy(stage, device, &self.folder.join(pattern_name(device))))
    }

    fn node(&self, node: usize) -> PathBuf {
        self.folder.join(format!("node-{node}"))
    }
}

/// Leaves in `folder` a closed device that is in step.
pub(super) fn join(stage: &Stage, device: &DevicePlan, folder: &Path) -> Result<()> {
    let plan = &stage.plan;
    Device::init_with(folder, &stage.cluster.map_in_force(), &plan.device_key(device.index))?;
    let open = Device::open_with(folder, Options::default())?;
    open.join(plan.spaces[device.space].id, plan.selection(device.types))?.sync(LOAD_LIMIT)?;
    Ok(open.close()?)
}

/// Gives `device` a folder with its own key and the store of `pattern`.
pub(super) fn copy(stage: &Stage, device: &DevicePlan, pattern: &Path) -> Result<()> {
    let folder = stage.device_folder(device.index);
    Device::init_with(&folder, &stage.cluster.map_in_force(), &stage.plan.device_key(device.index))?;
    copy_store(pattern, &folder)
}

/// A store opens only with the key that it names. The copy names none, so the first to open it adopts it.
fn copy_store(from: &Path, to: &Path) -> Result<()> {
    let mut parts = DEVICE_DATA.iter().filter(|part| from.join(part).exists());
    parts.try_for_each(|part| clone_folder(&from.join(part), &to.join(part)))?;
    let mut store = Store::open(Arc::new(RealDisk::open(to)?), Config::device(rand::random()))?;
    store.remove_meta(OWNER_RECORD)?;
    Ok(store.commit_durably()?)
}

/// The devices that can start from a copied store. One with several spaces joins them itself.
pub(super) fn stored_devices(plan: &Plan) -> impl Iterator<Item = &DevicePlan> {
    plan.devices
        .iter()
        .filter(|device| !device.light && starts_in_step(plan, device.index) && plan.siblings(device.index).len() == 1)
}

pub(super) fn pattern_name(device: &DevicePlan) -> String {
    format!("device-{}-{:x}", device.space, device.types)
}

/// One device for each different store.
fn patterns(plan: &Plan) -> BTreeMap<String, &DevicePlan> {
    stored_devices(plan).map(|device| (pattern_name(device), device)).collect()
}

/// Copies a folder durably, so that no writing back is left for play, and links the files that are finished.
pub(super) fn clone_folder(from: &Path, to: &Path) -> io::Result<()> {
    for entry in walkdir::WalkDir::new(from) {
        let entry = entry?;
        let inside = entry.path().strip_prefix(from).map_err(io::Error::other)?;
        let target = to.join(inside);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else if !(is_finished(entry.path()) && fs::hard_link(entry.path(), &target).is_ok()) {
            fs::copy(entry.path(), &target)?;
            fs::File::open(target)?.sync_all()?;
        }
    }
    Ok(())
}

/// Whether a store never writes to this file again: a sorted run, a whole large payload, a pack, or a segment of changes that
/// another follows. docs/internals/disk-format.md has the names.
fn is_finished(file: &Path) -> bool {
    let name = file.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    // A node cuts a copy, or a log of an earlier format, shorter as it packs it.
    if file.parent().is_some_and(|folder| folder.ends_with("store/log")) {
        let is_later = |other: fs::DirEntry| other.file_name().to_str().is_some_and(|other| other > name);
        let is_closed =
            || file.parent().and_then(|log| log.read_dir().ok()).is_some_and(|log| log.flatten().any(is_later));
        return name.starts_with("pack-") || name.starts_with("segment-") && is_closed();
    }
    if let Ok(segment) = name.parse::<u64>() {
        // Opening a store writes its last commits' content again, and that may begin in the last segment but one.
        let later = file.with_file_name(format!("{:0width$}", segment + 2, width = name.len()));
        return later.exists() && !file.parent().is_some_and(|folder| folder.to_string_lossy().ends_with("commits"));
    }
    let parts: Vec<_> = name.split('-').collect();
    parts.len() == 3 && parts[2].parse::<u64>().is_ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use instep_model::{ClusterMap, NodeInfo, SecretKey, Selection, SpaceId};

    use super::*;

    #[test]
    fn a_copied_store_opens_with_another_key() {
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let node =
            |index| NodeInfo { index, id: key(index as u8).id(), address: format!("n{index}:1"), zone: String::new() };
        let map = ClusterMap::new(&key(7), (0..3).map(node).collect()).unwrap();
        let (folder, space) = (tempfile::tempdir().unwrap(), SpaceId([1; 32]));
        let [from, to] = [8, 9].map(|seed| {
            let path = folder.path().join(seed.to_string());
            Device::init_with(&path, &map, &key(seed)).unwrap();
            path
        });
        let open = |path| Device::open_with(path, Options { offline: true, ..Options::default() }).unwrap();
        let pattern = open(&from);
        pattern.join(space, Selection::All).unwrap();
        pattern.close().unwrap();
        copy_store(&from, &to).unwrap();
        assert_eq!(open(&to).spaces().unwrap().len(), 1);
    }

    #[test]
    fn only_finished_files_are_shared() {
        let files = [
            ("store/content/1/00000000", true),
            ("store/content/1/00000001", false),
            ("store/content/1/00000002", false),
            ("store/log/00000000", false),
            ("store/log/00000001", false),
            ("store/log/copy-0000000000000010-0000000000000020", false),
            ("store/log/pack-0000000000000020-0000000000000030-0-0", true),
            ("store/log/segment-0000000000000030", true),
            ("store/log/segment-0000000000000040", false),
            ("store/index-1/commits/00000007", false),
            ("store/index-1/commits/00000008", false),
            ("store/index-1/commits/00000009", false),
            ("store/index-1/stubs-1-4", true),
            ("store/index-1/checkpoint", false),
            ("payloads/ab/cd/0f-4e-2025664", true),
            ("payloads/ab/cd/0f-4f-2025664.part", false),
        ];
        let folder = tempfile::tempdir().unwrap();
        let (from, to) = (folder.path().join("from"), folder.path().join("to"));
        for (name, _) in files {
            fs::create_dir_all(from.join(name).parent().unwrap()).unwrap();
            fs::write(from.join(name), name).unwrap();
        }
        clone_folder(&from, &to).unwrap();
        for (name, shared) in files {
            assert_eq!(fs::read_to_string(to.join(name)).unwrap(), name);
            assert_eq!(fs::metadata(to.join(name)).unwrap().nlink() == 2, shared, "{name}");
        }
    }
}
