//! Changes that cannot be saved do not use up the memory that other spaces need.

use instep_model::SpaceId;
use instep_wire::Verdict;

use crate::{
    client::writer,
    network::{Cluster, admin, seconds},
};

#[test]
fn two_full_disks_leave_room_for_a_space_with_two_sound_owners() {
    let mut cluster = Cluster::cold(4, 0);
    for machine in &mut cluster.machines {
        machine.config.unsaved_bytes = 1 << 20;
    }
    for node in 0..4 {
        cluster.start(node);
    }
    cluster.until_ready();
    let [stuck, sound] = [1, 3].map(|other| {
        let is_without = |name: &String| !cluster.owners(SpaceId::named(&admin().id(), name)).contains(&other);
        let name = (0..).map(|number| format!("depot-{number}")).find(is_without).unwrap();
        cluster.create_space(&name)
    });
    cluster.run(seconds(1));
    for machine in &cluster.machines[2..] {
        // Nothing tells of a quota before the first write fails.
        machine.disk.set_quota(machine.disk.used_bytes());
    }
    let is_crowded = |cluster: &mut Cluster| {
        let records: Vec<_> = (0..80).map(|_| cluster.client.create(&writer(), stuck, 15_000)).collect();
        let conn = cluster.offer(0, stuck, &records);
        cluster.run(seconds(1));
        cluster.verdict(conn, &records[79]) == Some(Verdict::Crowded)
    };
    assert!((0..5).any(|_| is_crowded(&mut cluster)));
    let unsaved = cluster.status(0).unsaved;
    for _ in 0..3 {
        drop(cluster.write(0, sound, 10, 100));
    }
    assert!(is_crowded(&mut cluster) && cluster.status(0).unsaved == unsaved);
}
