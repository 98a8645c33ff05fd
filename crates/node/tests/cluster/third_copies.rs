//! Owners that give up third copies of large payloads, to make room for second ones.

use instep_disk::Disk;
use instep_wire::Record;

use crate::network::{Cluster, STEP, seconds};

fn copies(cluster: &Cluster, record: &Record) -> usize {
    (0..3).filter(|node| cluster.payload_file(*node, record).is_some()).count()
}

/// As after a restore onto smaller disks, from backups that were taken at different times.
#[test]
fn two_starting_owners_do_not_give_up_the_same_one() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let photos = cluster.write(0, space, 4, 500_000);
    let video = cluster.write(0, space, 1, 1_900_000).remove(0);
    cluster.run(seconds(3));
    for node in [0, 1] {
        cluster.stop(node);
        let disk = &cluster.machines[node].disk;
        disk.remove(&cluster.payload_file(node, &video).unwrap()).unwrap();
        disk.set_capacity(Some(disk.used_bytes() / 3 * 4 + 200_000));
    }
    for node in [0, 1] {
        cluster.start(node);
    }
    for _ in 0..seconds(20).div_duration_f32(10 * STEP) as u32 {
        cluster.run(10 * STEP);
        assert!(photos.iter().all(|photo| copies(&cluster, photo) >= 2));
    }
    assert_eq!(copies(&cluster, &video), 2);
}
