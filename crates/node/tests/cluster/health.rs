//! What a node says of its copies while they are not current.

use instep_model::SpaceId;
use instep_node::{Lack, Wait, WaitCause};

use crate::network::{Cluster, STEP, seconds};
use crate::recovery::closures::with_two_in_one_zone;

fn lack(cluster: &Cluster, node: usize, space: SpaceId) -> Option<Lack> {
    cluster.node(node).space(space).unwrap().lack
}

#[test]
fn a_node_that_falls_behind_on_a_link_that_stays_up_is_neither_current_nor_ready() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(1));
    assert_eq!((lack(&cluster, 2, space), cluster.status(2).spaces_behind), (None, 0));
    cluster.cut(1, 2);
    cluster.slow = Some((0, 2));
    for _ in 0..40 {
        drop(cluster.write(0, space, 1, 10));
    }
    cluster.run(seconds(4));
    let status = cluster.status(2);
    assert_eq!((lack(&cluster, 2, space), status.spaces_behind, status.ready), (Some(Lack::Changes), 1, false));
    cluster.slow = None;
    cluster.until("it is current", seconds(5), |it| lack(it, 2, space).is_none());
    assert_eq!((cluster.status(2).ready, cluster.node(2).space(space).unwrap().objects), (true, 40));
}

#[test]
fn a_node_that_was_frozen_is_not_ready_before_it_has_what_it_missed() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.freeze(2);
    cluster.write(0, space, 1000, 15_000);
    cluster.run(seconds(4));
    cluster.thaw(2);
    cluster.machines[2].turn_gap = 5 * STEP;
    cluster.run(STEP);
    cluster.until("it is ready", seconds(10), |it| it.status(2).ready);
    assert!(cluster.status(2).log_bytes > 15_000_000);
}

#[test]
fn a_node_without_room_for_a_saved_payload_stays_ready_and_says_what_it_lacks() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let disk = cluster.machines[2].disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 500_000));
    cluster.write(0, space, 1, 900_000);
    cluster.run(seconds(4));
    let status = cluster.status(2);
    assert!(status.ready && status.lacks_room && status.spaces_lacking_payloads == 1, "{status:?}");
    assert_eq!([0, 1, 2].map(|node| lack(&cluster, node, space)), [None, None, Some(Lack::Room)]);
    disk.set_capacity(None);
    cluster.until("it is current", seconds(60), |it| lack(it, 2, space).is_none() && !it.status(2).lacks_room);
}

#[test]
fn a_digest_that_is_ahead_of_the_records_is_marked_and_does_not_go_back_when_its_giver_dies() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(2);
    cluster.write(0, space, 1000, 15_000);
    let digest = |it: &Cluster, node| it.node(node).space(space).unwrap().digest;
    let current = digest(&cluster, 0);
    cluster.machines[2].config.far_behind_bytes = 1 << 20;
    cluster.machines[2].held_label = Some("sync log");
    cluster.start(2);
    cluster.until("it has the heads", seconds(5), |it| digest(it, 2) == current);
    for node in 0..2 {
        cluster.stop(node);
    }
    cluster.machines[2].held_label = None;
    cluster.run(seconds(5));
    assert_eq!((digest(&cluster, 2), lack(&cluster, 2, space)), (current, Some(Lack::Content)));
    for node in 0..2 {
        cluster.start(node);
    }
    cluster.until("it is current", seconds(10), |it| lack(it, 2, space).is_none());
    assert_eq!((digest(&cluster, 2), cluster.read(2, space)), (current, Ok(1000)));
}

#[test]
fn a_node_is_not_ready_while_no_co_owner_can_write_what_it_has_logged() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let disks = [1, 2].map(|node| cluster.machines[node].disk.clone());
    let offer = |cluster: &mut Cluster| {
        let records = Vec::from_iter((0..200).map(|_| cluster.client.create(&crate::client::writer(), space, 15_000)));
        cluster.offer(0, space, &records);
        cluster.run(seconds(5));
    };
    for (disk, is_ready) in disks.iter().zip([true, false]) {
        disk.set_capacity(Some(disk.used_bytes()));
        offer(&mut cluster);
        assert_eq!((cluster.status(0).ready, cluster.status(0).unsaved == 0), (is_ready, is_ready));
    }
    disks[0].set_capacity(None);
    cluster.until("it is ready", seconds(20), |it| it.status(0).ready);
}

#[test]
fn an_idle_node_is_not_ready_beside_a_full_co_owner_and_a_dead_one() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let disk = cluster.machines[1].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.write(0, space, 200, 15_000);
    cluster.run(seconds(5));
    cluster.stop(2);
    cluster.run(seconds(20));
    assert!(cluster.status(1).storage_full);
    assert!(!cluster.status(0).ready, "it cannot save");
    assert!(cluster.status(0).peers.iter().any(|peer| peer.index == 1 && peer.storage_full));
    disk.set_capacity(None);
    cluster.until("it is ready", seconds(20), |it| it.status(0).ready);
}

#[test]
fn a_node_that_cannot_store_a_payload_names_the_error_until_it_can() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let disk = cluster.machines[2].disk.clone();
    disk.deny_new_names(Some("payloads/"));
    cluster.write(0, space, 1, 900_000);
    cluster.run(seconds(90));
    let error = cluster.status(2).payload_error;
    assert_eq!((lack(&cluster, 2, space), error.as_deref()), (Some(Lack::Storage), Some("permission denied")));
    disk.deny_new_names(None);
    cluster.until("it is current", seconds(60), |it| lack(it, 2, space).is_none());
    assert_eq!(cluster.status(2).payload_error, None);
}

#[test]
fn a_wiped_node_is_ready_beside_a_dead_one_with_which_it_shares_no_space() {
    let mut cluster = with_two_in_one_zone();
    let mut spaces = cluster.fill(8, 2);
    cluster.stop(0);
    cluster.stop(1);
    cluster.wipe(1);
    cluster.start(1);
    cluster.until("it is ready", seconds(30), |it| it.status(1).ready);
    assert_eq!(cluster.status(1).waits, [Wait { peer: 0, cause: WaitCause::Vote }]);
    spaces.retain(|space| cluster.owners(*space).contains(&1));
    assert!(!spaces.is_empty());
    for space in spaces {
        assert_eq!(cluster.read(1, space), Ok(2));
    }
}

#[test]
fn a_node_whose_ledger_finds_no_room_waits_and_goes_on_once_there_is_some() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let disk = cluster.machines[0].disk.clone();
    disk.copy_on_write();
    disk.set_capacity(Some(0));
    // The other two pledge, which each has to store first.
    cluster.stop(2);
    cluster.run(seconds(80));
    let status = cluster.status(0);
    assert!(status.storage_full && !status.ready, "{status:?}");
    disk.set_capacity(None);
    cluster.run(seconds(5));
    cluster.write(0, space, 1, 100);
}
