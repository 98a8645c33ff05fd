//! Nodes' folders as earlier releases left them, each with a pledge in its ledger. That of 0.6.0 has a store of format 3
//! whose log has an extent and parity.

use std::path::Path;

use instep_disk::SimDisk;
use instep_model::{ClusterMap, NodeInfo, SpaceId};

use crate::{
    damage::{has_set_apart, is_mended},
    network::{Cluster, admin, info, seconds},
    salvage::load,
};

/// As 0.6.0 gave it, for 41 objects. One has a large payload, and one has changes both in the extent and after it.
const DIGEST: &str = "71008dae4b5c3ad73ff4276432962cd90bd1797a3edf9f5819d6d8d4dc0ed835";
const EXTENT: &str = "store/log/extent-0000000000000000-0000000000017057";

/// The other owners are empty, so all has to come from the folder.
fn opens_whole(harm: impl FnOnce(&SimDisk)) -> Cluster {
    let (mut cluster, space) = (Cluster::cold(3, 1), SpaceId::named(&admin().id(), "depot"));
    let disk = cluster.machines[0].disk.clone();
    load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/made-by-0.6.0"), "", &disk);
    assert_eq!(instep_node::verify(disk.snapshot().shared()).unwrap().problems, [""; 0]);
    harm(&disk);
    cluster.machines[0].config.parity_after = Some(seconds(1));
    for node in 0..3 {
        cluster.start(node);
    }
    assert!(!has_set_apart(&cluster, 0) && !cluster.status(0).recovering);
    assert_eq!(cluster.within(seconds(5), |it| has_set_apart(it, 0)), None);
    cluster.until_ready();
    assert!(is_mended(&cluster, 0));
    assert_eq!(cluster.agree(space), 41);
    assert_eq!(cluster.node(1).space(space).unwrap().digest.to_string(), DIGEST);
    cluster.open();
    cluster.write(0, space, 1, 100);
    cluster
}

/// Runs a node alone until all of its old log is in packs. It loses power after more and more writes, so each step is cut short once.
fn pack_with_crashes(disk: &SimDisk, map: Option<&ClusterMap>) {
    let mut cluster = Cluster::cold(3, 1);
    cluster.machines[0].disk = disk.clone();
    let config = &mut cluster.machines[0].config;
    config.map = map.unwrap_or(&config.map).clone();
    config.segment_bytes = Some(2000);
    config.unpacked_bytes = Some(0);
    let is_packed =
        || !disk.files().iter().any(|(path, _)| path.starts_with("store/log/0") || path.contains("extent-"));
    for writes in 1.. {
        cluster.start(0);
        disk.crash_after(writes);
        cluster.within(seconds(2), |_| disk.has_crashed());
        cluster.stop(0);
        disk.power_loss();
        if is_packed() {
            return;
        }
        assert!(writes < 200, "{:?}", disk.files());
    }
}

#[test]
fn a_folder_of_0_6_0_is_packed_although_the_power_keeps_failing() {
    opens_whole(|disk| pack_with_crashes(disk, None));
    opens_whole(|disk| {
        pack_with_crashes(disk, None);
        disk.shared().remove("store/index-1/checkpoint").unwrap();
    });
}

#[test]
fn a_folder_of_0_6_0_opens_whole() {
    opens_whole(|_| ());
}

#[test]
fn its_index_is_built_again_from_its_extent_and_its_log() {
    opens_whole(|disk| disk.shared().remove("store/index-1/checkpoint").unwrap());
}

#[test]
fn its_parity_mends_its_extent_and_its_log() {
    let cluster = opens_whole(|disk| {
        disk.flip_byte(EXTENT, 5000);
        disk.flip_byte("store/log/00000000", 21_000);
    });
    assert_eq!(cluster.status(0).counters.mended_blocks, 2);
}

/// Real programs of 0.8.0 made it, with 20 notes, one of them edited, and a photo that was saved while node 2 was away. Its
/// reserve for payloads is left out. The other owners are empty here too.
fn opens_whole_after_0_8_0(prepare: impl FnOnce(&SimDisk, &ClusterMap)) {
    let (mut cluster, space) = (Cluster::cold(3, 1), SpaceId::named(&admin().id(), "depot"));
    let node = |index| NodeInfo { address: format!("127.0.0.1:{}", 17430 + index), ..info(index) };
    cluster.map = ClusterMap::new(&admin(), (0..3).map(node).collect()).unwrap();
    let disk = cluster.machines[0].disk.clone();
    load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/made-by-0.8.0"), "", &disk);
    assert_eq!(instep_node::verify(disk.snapshot().shared()).unwrap().problems, [""; 0]);
    prepare(&disk, &cluster.map);
    for node in 0..3 {
        cluster.machines[node].config.map = cluster.map.clone();
        cluster.start(node);
    }
    let status = cluster.status(0);
    assert!(!status.recovering && !status.has_loss && status.closure.is_empty(), "{status:?}");
    assert_eq!(status.map, cluster.map);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 21);
    for node in 0..3 {
        let copy = cluster.node(node).space(space).unwrap();
        assert_eq!(copy.digest.to_string(), "434d29030ec7f07b0b2d375f20f2e8f2124c6dfaebbab8408c8a8776637aa38c");
        assert_eq!(cluster.status(node).missing_payloads, 0);
    }
    cluster.open();
    let other = cluster.create_space("yard");
    cluster.write(0, other, 1, 100);
    cluster.stop(0);
    cluster.start(0);
    assert!(!cluster.status(0).recovering);
    cluster.until_ready();
    assert_eq!([cluster.agree(space), cluster.agree(other)], [21, 1]);
}

#[test]
fn a_folder_of_0_8_0_opens_whole() {
    opens_whole_after_0_8_0(|_, _| ());
}

#[test]
fn a_folder_of_0_8_0_is_packed_although_the_power_keeps_failing() {
    opens_whole_after_0_8_0(|disk, map| pack_with_crashes(disk, Some(map)));
}

#[test]
fn the_folders_of_earlier_releases_are_restored_into_a_cluster_of_other_nodes() {
    for (fixture, objects, digest) in
        [("repaired-by-0.5.0", 4, "f8829f0bb74e"), ("made-by-0.6.0", 41, DIGEST), ("made-by-0.8.0", 21, "434d29030ec7")]
    {
        let (mut cluster, disk, space) = (Cluster::new(5), SimDisk::new(0), SpaceId::named(&admin().id(), "depot"));
        load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fixture), "", &disk);
        let restored = cluster.restore_from(&[disk]);
        assert!(restored.incomplete.is_empty() && restored.lacking_payloads.is_empty(), "{fixture}: {restored:?}");
        assert_eq!(cluster.agree(space), objects, "{fixture}");
        let copy = cluster.node(cluster.owners(space)[0]).space(space).unwrap();
        assert!(copy.digest.to_string().starts_with(digest), "{fixture}");
    }
}
