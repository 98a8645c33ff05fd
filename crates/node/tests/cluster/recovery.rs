//! Starting on sound, empty and rewound disks.

pub mod closures;
mod former_nodes;
mod lost_payloads;
mod moved_spaces;
mod upgrades;

use std::time::Duration;

use instep_model::SpaceId;
use instep_node::{AdminRequest, Config, Error, Node, Wait, WaitCause};
use instep_wire::{End, Verdict};

use crate::{
    client::writer,
    network::{Cluster, Machine, admin, info, seconds},
};

/// Asserts that nodes 1 and 2 neither save nor serve by themselves.
#[track_caller]
pub fn assert_no_quorum(cluster: &mut Cluster, space: SpaceId) {
    cluster.run(seconds(5));
    for node in [1, 2] {
        let record = cluster.client.create(&writer(), space, 10);
        assert_eq!(cluster.decide(node, space, &[record]), [Verdict::Unavailable]);
        assert_eq!(cluster.read(node, space), Err(End::Unavailable));
    }
}

impl Cluster {
    /// Lets devices in after two owners have lost data together.
    pub fn open(&mut self) {
        let losses =
            Vec::from_iter(self.live().into_iter().flat_map(|node| Vec::from_iter(self.status(node).closure.losses())));
        self.ask(self.live()[0], &admin(), &AdminRequest::Open(losses));
        self.until("all are open", seconds(1), |it| {
            it.live().into_iter().all(|node| it.status(node).closure.is_empty())
        });
    }
}

#[test]
fn the_first_start_needs_all_three_and_names_the_missing_one() {
    let mut cluster = Cluster::cold(3, 0);
    for node in 0..2 {
        cluster.start(node);
    }
    cluster.run(seconds(10));
    let status = cluster.status(0);
    assert_eq!((status.ready, status.awaited), (false, vec![2]));
    cluster.start(2);
    cluster.until_ready();
}

#[test]
fn after_a_power_cut_of_all_three_two_wait_for_the_third() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.isolate(2);
    let records = cluster.write(0, space, 50, 100);
    for node in 0..3 {
        cluster.stop(node);
    }
    cluster.blocked.clear();
    for node in 1..3 {
        cluster.start(node);
    }
    assert_no_quorum(&mut cluster, space);
    assert_eq!(cluster.status(1).waits, [Wait { peer: 0, cause: WaitCause::Log }]);
    cluster.start(0);
    cluster.until_ready();
    assert_eq!(cluster.read(2, space), Ok(50));
    assert!(records.iter().all(|record| cluster.shows(2, space, record)));
}

#[test]
fn a_wiped_node_stays_recovering_across_restarts_until_it_has_read_both_peers() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(2);
    let records = cluster.write(1, space, 3, 100_000);
    cluster.stop(0);
    cluster.wipe(1);
    for node in 1..3 {
        cluster.start(node);
    }
    assert_no_quorum(&mut cluster, space);
    cluster.stop(1);
    cluster.start(1);
    assert_no_quorum(&mut cluster, space);
    assert_eq!((cluster.status(1).recovering, cluster.status(1).awaited), (true, vec![0]));

    cluster.start(0);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 3);
    assert!(records.iter().all(|record| cluster.payload_file(1, record).is_some()));
}

#[test]
fn a_rewound_disk_is_noticed_by_a_peer_that_never_had_the_lost_change() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let backup = cluster.machines[1].disk.snapshot();
    cluster.write(1, space, 1, 10);
    cluster.run(seconds(1));
    cluster.isolate(2);
    cluster.write(1, space, 1, 10);
    cluster.stop(0);
    cluster.rewind(1, &backup);
    cluster.run(seconds(4));
    cluster.blocked.clear();
    cluster.start(1);
    assert_no_quorum(&mut cluster, space);
    cluster.start(0);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 2);
}

/// Starts nodes 1 and 2, and then node 0.
#[track_caller]
fn assert_no_new_recovery(cluster: &mut Cluster) {
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.run(seconds(5));
    assert!(!cluster.status(1).recovering);
    cluster.start(0);
    cluster.until_ready();
}

#[test]
fn a_loss_that_has_been_made_up_for_is_not_taken_for_a_new_one() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.wipe(1);
    cluster.machines[2].disk_hangs = true;
    cluster.start(1);
    cluster.until("recovered", seconds(1), |it| it.status(1).ready);
    // Node 2 comes back remembering node 1 as it was before the wipe.
    for node in 0..3 {
        cluster.stop(node);
    }
    assert_no_new_recovery(&mut cluster);
    assert_eq!(cluster.read(1, space), Ok(0));
}

#[test]
fn nor_is_the_loss_of_an_earlier_boot_that_a_peer_falls_back_on() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let backup = cluster.machines[1].disk.snapshot();
    cluster.write(1, space, 1, 10);
    cluster.run(seconds(2));
    // From here on node 2's ledger stands still, with what it knows of node 1's first boot.
    cluster.machines[2].disk_hangs = true;
    cluster.write(1, space, 1, 10);
    cluster.stop(1);
    cluster.start(1);
    cluster.until("it is back", seconds(1), |it| it.status(1).ready);
    cluster.write(1, space, 1, 10);
    cluster.run(seconds(1) / 2);
    cluster.rewind(1, &backup);
    cluster.start(1);
    cluster.until("recovered", seconds(1), |it| it.status(1).ready);
    cluster.run(seconds(2));
    for node in 0..3 {
        cluster.stop(node);
    }
    assert_no_new_recovery(&mut cluster);
    assert_eq!(cluster.read(1, space), Ok(3));
}

#[test]
fn a_restore_that_nobody_can_notice_is_safe_with_recover() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let backup = cluster.machines[1].disk.snapshot();
    cluster.stop(2);
    cluster.write(1, space, 1, 10);
    cluster.stop(0);
    cluster.rewind(1, &backup);
    cluster.machines[1].config.recover = true;
    for node in 1..3 {
        cluster.start(node);
    }
    assert_no_quorum(&mut cluster, space);
    cluster.start(0);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn a_whole_cluster_restored_from_backups_of_different_ages_takes_their_union() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let backups = [0, 1, 2].map(|node| {
        cluster.write(node, space, 10, 10);
        cluster.machines[node].disk.snapshot()
    });
    let lost = cluster.write(0, space, 5, 10);
    for (node, backup) in backups.iter().enumerate() {
        cluster.rewind(node, backup);
    }
    for node in 0..3 {
        cluster.machines[node].config.recover = true;
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 30);
    // It stays closed across restarts, and for a node that is wiped meanwhile.
    for node in 0..3 {
        cluster.stop(node);
    }
    cluster.wipe(2);
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    for node in 0..3 {
        assert_eq!(cluster.decide(node, space, &lost[..1]), [Verdict::Unavailable]);
        assert_eq!((cluster.read(node, space), cluster.status(node).closed_spaces), (Err(End::Closed), 1));
    }
    cluster.open();
    cluster.save(1, space, &lost);
    assert_eq!(cluster.agree(space), 35);
}

#[test]
fn an_acknowledgement_from_before_a_wipe_does_not_leave_one_copy() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(2);
    let record = cluster.client.create(&writer(), space, 10);
    let conn = cluster.offer(0, space, std::slice::from_ref(&record));
    cluster.until("logged by the peer", seconds(1), |it| it.status(1).unsaved == 1);
    cluster.blocked.insert((1, 0));
    cluster.run(Duration::from_millis(10));
    cluster.wipe(1);
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.blocked.clear();
    cluster.until_ready();
    cluster.until("saved", seconds(1), |it| it.verdict(conn, &record) == Some(Verdict::Saved));
    cluster.stop(0);
    assert_eq!(cluster.read(1, space), Ok(1));
}

#[test]
fn a_change_whose_other_copy_is_on_a_dead_node_is_finished_and_shown() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.agree(space);
    cluster.freeze(2);
    let record = cluster.client.create(&writer(), space, 10);
    cluster.offer(0, space, &[record]);
    while cluster.status(1).unsaved == 0 {
        cluster.step();
    }
    cluster.stop(0);
    cluster.thaw(2);
    cluster.until_ready();
    assert_eq!(cluster.read(1, space), Ok(1));
    assert_eq!(cluster.read(2, space), Ok(1));
}

#[test]
fn a_restart_ships_only_what_was_missed() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.write(0, space, 2000, 1000);
    cluster.run(seconds(3));
    cluster.stop(1);
    cluster.write(0, space, 10, 1000);
    let before = cluster.node_bytes;
    cluster.start(1);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 2010);
    assert!(cluster.node_bytes - before < 50_000, "{} bytes", cluster.node_bytes - before);
}

#[test]
fn an_empty_node_of_three_gets_each_change_once_and_what_only_its_second_peer_has() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.write(0, space, 2000, 1000);
    cluster.run(seconds(1));
    cluster.cut(0, 1);
    cluster.cut(0, 2);
    cluster.write(1, space, 5, 1000);
    cluster.wipe(2);
    cluster.blocked.retain(|(from, to)| *from != 2 && *to != 2);
    let before = cluster.node_bytes;
    cluster.start(2);
    cluster.until("refilled", seconds(3), |it| it.status(2).ready);
    assert_eq!(cluster.read(2, space), Ok(2005));
    cluster.run(seconds(1));
    // A copy is as long as the records that it stores, and 115 bytes for each object's entry.
    let (moved, stored) = (cluster.node_bytes - before, cluster.status(2).log_bytes + 2005 * 115);
    assert!(moved < stored * 11 / 10, "{moved} bytes for {stored}");
}

#[test]
fn a_folder_is_refused_under_another_key() {
    let mut cluster = Cluster::new(3);
    cluster.stop(0);
    let open = |disk: &instep_disk::SimDisk, node| {
        Node::open(disk.shared(), Config::new(info(node).id, cluster.map.clone()), 1, cluster.now)
    };
    assert!(matches!(open(&cluster.machines[0].disk, 1), Err(Error::ForeignDisk)));
    assert!(matches!(open(&instep_disk::SimDisk::new(0), 9), Err(Error::NotInMap)));
}

#[test]
fn a_restore_that_lacks_thousands_of_payloads_becomes_ready_and_takes_them_when_they_turn_up() {
    const LOST: usize = 5000;
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    for _ in 0..LOST / 50 {
        drop(cluster.write(0, space, 50, 16_400));
    }
    cluster.write(0, space, 2500, 20);
    cluster.until_ready();
    cluster.run(seconds(2));
    let whole = cluster.machines[0].disk.snapshot();
    for node in 0..3 {
        cluster.stop(node);
        let Machine { disk, config, .. } = &mut cluster.machines[node];
        let payloads = disk.files().into_iter().filter(|(path, _)| path.ends_with("-16400"));
        assert_eq!(payloads.map(|(path, _)| disk.shared().remove(&path).unwrap()).count(), LOST);
        config.recover = true;
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until("all are ready", seconds(60), |it| (0..3).all(|node| it.status(node).ready));
    assert_eq!([0, 1, 2].map(|node| cluster.status(node).missing_payloads), [LOST as u64; 3]);

    cluster.rewind(0, &whole);
    cluster.start(0);
    cluster.until("all have them", seconds(60), |it| (0..3).all(|node| it.status(node).missing_payloads == 0));
}
