//! Restarts beside an absent owner: when a node must wait, and how pledges spare it that.

use instep_model::SpaceId;
use instep_node::{AdminReply, AdminRequest, Wait, WaitCause};
use instep_wire::{End, Record, Verdict};

use crate::{
    client::writer,
    holes::{damage_for_a_while, reading_from_disk},
    network::{Cluster, admin, info, seconds},
    recovery::assert_no_quorum,
};

fn with_space() -> (Cluster, SpaceId) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    (cluster, space)
}

fn restart(cluster: &mut Cluster, nodes: &[usize]) {
    for node in nodes {
        cluster.stop(*node);
    }
    for node in nodes {
        cluster.start(*node);
    }
}

#[test]
fn beside_a_dead_node_the_other_two_restart_singly_and_together_and_lose_their_disks_in_turn() {
    let (mut cluster, space) = with_space();
    let old = cluster.machines[0].disk.snapshot();
    cluster.stop_for_long(2);
    let mut photos = Vec::new();
    for nodes in [&[0][..], &[1], &[0, 1], &[0, 1]] {
        photos.extend(cluster.write(nodes[0], space, 1, 100_000));
        restart(&mut cluster, nodes);
        cluster.until_ready();
    }
    for (node, disk) in [(0, old), (1, instep_disk::SimDisk::new(0))] {
        cluster.rewind(node, &disk);
        cluster.start(node);
        cluster.until_ready();
        assert!(photos.iter().all(|photo| cluster.payload_file(node, photo).is_some()));
        cluster.wait_for_notes(2);
    }
    assert_eq!([0, 1].map(|node| cluster.read(node, space)), [Ok(4), Ok(4)]);
}

#[test]
fn in_a_large_cluster_every_pair_pledges_and_a_space_waits_for_its_own_owners_alone() {
    let mut cluster = Cluster::cold(12, 0);
    for machine in &mut cluster.machines {
        machine.config.pledge_after = seconds(5);
    }
    for node in 0..12 {
        cluster.start(node);
    }
    cluster.until_ready();
    let spaces: Vec<_> = (0..60).map(|number| cluster.create_space(&format!("s{number}"))).collect();
    cluster.stop_for_long(11);
    cluster.stop(10);
    restart(&mut cluster, &[0, 1, 2, 3, 4]);
    cluster.run(seconds(2));
    assert_eq!(cluster.status(0).awaited, [10, 11], "they are the co-owners of spaces that it may not know of");
    for space in spaces {
        let owners = cluster.owners(space);
        let Some(node) = owners.into_iter().find(|node| *node < 5) else { continue };
        let expected = if owners.contains(&10) { Err(End::Unavailable) } else { Ok(0) };
        assert_eq!(cluster.read(node, space), expected, "owners {owners:?}");
    }
}

#[test]
fn a_change_that_one_partner_alone_had_logged_is_finished_after_its_restart() {
    let (mut cluster, space) = with_space();
    cluster.stop_for_long(2);
    cluster.loses_shipments = Some(1);
    cluster.machines[1].disk_hangs = true;
    let record = cluster.client.create(&writer(), space, 300);
    cluster.offer(0, space, std::slice::from_ref(&record));
    cluster.run(seconds(1) / 10);
    assert_eq!([0, 1].map(|node| cluster.status(node).unsaved), [1, 0]);
    restart(&mut cluster, &[0, 1]);
    cluster.loses_shipments = None;
    cluster.until_ready();
    assert_eq!([0, 1].map(|node| cluster.read(node, space)), [Ok(1), Ok(1)]);
}

#[test]
fn a_clean_stop_pledges_at_once() {
    let (mut cluster, space) = with_space();
    cluster.stop(2);
    cluster.write(0, space, 3, 100);
    cluster.machines[0].node.as_mut().unwrap().prepare_to_stop();
    cluster.until("it may stop", seconds(1), |it| it.node(0).may_stop());
    restart(&mut cluster, &[0, 1]);
    cluster.until_ready();
    assert_eq!(cluster.read(0, space), Ok(3));
}

#[test]
fn a_wiped_node_neither_votes_nor_is_ready_before_it_has_its_payloads() {
    // The shorter one comes with the copy of the log, and the longer is fetched after that.
    for (bytes, cause) in [(3_000_000, WaitCause::Log), (5_000_000, WaitCause::Payloads)] {
        let (mut cluster, space) = with_space();
        let photo = cluster.write(0, space, 1, bytes).remove(0);
        cluster.run(seconds(2));
        cluster.wipe(2);
        cluster.start(2);
        while cluster.payload_file(2, &photo).is_none() {
            assert!(!cluster.status(2).ready && !cluster.node(2).space(space).is_some_and(|it| it.serving));
            // Payloads are read in jobs, which the peers hold back.
            let is_held_back = cluster.now < seconds(8);
            for node in 0..2 {
                cluster.machines[node].held_label = is_held_back.then_some("read payloads");
            }
            if cluster.now.as_millis() == 7000 {
                assert!(cluster.status(2).waits.iter().all(|wait| wait.cause == cause));
            }
            cluster.step();
        }
        assert!(cluster.now >= seconds(8));
        cluster.until_ready();
    }
}

#[test]
fn a_wiped_node_does_not_recover_from_a_peer_that_has_just_failed_to_read_a_change() {
    let (mut cluster, space) = reading_from_disk();
    cluster.freeze(2);
    let change = cluster.write(0, space, 1, 100).remove(0);
    cluster.write(0, space, 1, 100);
    cluster.run(seconds(2));
    cluster.wipe(1);
    let undo = damage_for_a_while(&cluster, 0, &change);
    cluster.start(1);
    cluster.thaw(2);
    cluster.run(seconds(3));
    assert_eq!(cluster.read(1, space), Err(End::Closed));
    undo();
    cluster.until("it is ready", seconds(30), |it| it.status(1).ready);
    cluster.open();
    assert_eq!(cluster.read(1, space), Ok(2));
}

/// Nodes 0 and 1 were pledged to each other and are released. Gives their disks from that time.
fn released() -> (Cluster, SpaceId, [instep_disk::SimDisk; 2]) {
    let (mut cluster, space) = with_space();
    cluster.stop_for_long(2);
    let pledged = [0, 1].map(|node| cluster.machines[node].disk.snapshot());
    cluster.start(2);
    cluster.until_ready();
    cluster.run(seconds(2));
    (cluster, space, pledged)
}

#[test]
fn a_pledge_on_an_old_disk_earns_no_note() {
    let (mut cluster, space, pledged) = released();
    cluster.freeze(1);
    cluster.write(0, space, 1, 100);
    cluster.stop(2);
    cluster.rewind(0, &pledged[0]);
    cluster.start(0);
    cluster.thaw(1);
    cluster.run(seconds(70));
    assert_eq!([0, 1].map(|node| cluster.read(node, space)), [(); 2].map(|()| Err(End::Unavailable)));
    cluster.start(2);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn an_old_disk_that_is_pledged_to_a_dead_node_starts_by_the_note_of_a_whole_one() {
    let (mut cluster, space, pledged) = released();
    cluster.stop_for_long(1);
    cluster.write(0, space, 1, 100);
    cluster.rewind(0, &pledged[0]);
    cluster.start(0);
    cluster.until("it is ready", seconds(10), |it| it.status(0).ready);
    assert_eq!(cluster.read(0, space), Ok(1));
    cluster.write(0, space, 1, 100);
}

#[test]
fn a_note_on_an_old_disk_is_gone_once_its_holder_is_whole() {
    let (mut cluster, space, pledged) = released();
    cluster.rewind(0, &pledged[0]);
    cluster.start(0);
    cluster.until_ready();
    cluster.run(seconds(1));
    cluster.isolate(0);
    cluster.write(1, space, 1, 100);
    cluster.stop(2);
    cluster.wipe(1);
    cluster.blocked.clear();
    cluster.start(1);
    cluster.run(seconds(10));
    assert_eq!([0, 1].map(|node| cluster.read(node, space)), [(); 2].map(|()| Err(End::Unavailable)));
}

#[test]
fn a_pledged_node_saves_nothing_with_the_third_until_its_partner_has_released_it() {
    let (mut cluster, space) = with_space();
    cluster.freeze(2);
    cluster.wait_for_notes(2);
    cluster.freeze(0);
    cluster.thaw(2);
    assert_no_quorum(&mut cluster, space);
    assert_eq!(cluster.status(1).waits, [Wait { peer: 0, cause: WaitCause::Pledge }]);
    cluster.thaw(0);
    cluster.run(seconds(2));
    cluster.stop(0);
    cluster.write(2, space, 1, 100);
}

fn withhold_payloads(cluster: &mut Cluster, is_on: bool) {
    for machine in &mut cluster.machines {
        machine.held_label = is_on.then_some("read payloads");
    }
}

/// Node 0 logs the photo and ships it to the returning node 2 alone. It is wiped, and has just become whole by node 1's
/// note. Without deposits, that leaves the record on node 2 and the payload on node 1.
fn part_record_from_payload(cluster: &mut Cluster, space: SpaceId, photo: &Record) {
    cluster.loses_deposits = true;
    cluster.freeze(2);
    cluster.wait_for_notes(2);
    cluster.offer(0, space, std::slice::from_ref(photo));
    while cluster.status(0).unsaved == 0 {
        cluster.step();
    }
    withhold_payloads(cluster, true);
    cluster.isolate(1);
    cluster.thaw(2);
    cluster.run(seconds(4));
    cluster.wipe(0);
    cluster.blocked.clear();
    cluster.isolate(2);
    cluster.start(0);
    cluster.until("it has recovered", seconds(10), |it| it.status(0).ready);
    assert_eq!([0, 1, 2].map(|node| cluster.status(node).unsaved), [0, 0, 1]);
    assert_eq!([0, 1, 2].map(|node| cluster.payload_file(node, photo).is_some()), [false, true, false]);
}

fn assert_saved_only_with_its_second_copy(cluster: &mut Cluster, space: SpaceId, photo: &Record) {
    cluster.blocked.clear();
    cluster.run(seconds(5));
    // A node that is still starting indexes on any acknowledgement, and shows nobody.
    let is_shown = |node| cluster.shows(node, space, photo) && (node != 1 || cluster.status(node).ready);
    assert_eq!([0, 1, 2].map(is_shown), [false; 3]);
    withhold_payloads(cluster, false);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn a_record_that_comes_back_by_way_of_the_third_is_saved_only_once_both_partners_have_its_payload() {
    let (mut cluster, space) = with_space();
    let photo = cluster.client.create(&writer(), space, 100_000);
    part_record_from_payload(&mut cluster, space, &photo);
    assert_saved_only_with_its_second_copy(&mut cluster, space, &photo);
}

#[test]
fn a_node_that_has_lost_its_pledge_still_heeds_its_partners() {
    let (mut cluster, space) = with_space();
    let photo = cluster.client.create(&writer(), space, 100_000);
    withhold_payloads(&mut cluster, true);
    let given_up = cluster.offer(1, space, std::slice::from_ref(&photo));
    cluster.until("it is uploaded", seconds(1), |it| it.payload_file(1, &photo).is_some());
    cluster.close(given_up);
    // A pledge of node 2's own would make it wait for the payload too.
    cluster.machines[2].config.pledge_after = seconds(3600);
    restart(&mut cluster, &[1, 2]);
    cluster.until_ready();
    withhold_payloads(&mut cluster, false);
    let unpledged = cluster.machines[1].disk.snapshot();

    part_record_from_payload(&mut cluster, space, &photo);
    cluster.rewind(1, &unpledged);
    cluster.start(1);
    assert_saved_only_with_its_second_copy(&mut cluster, space, &photo);
}

#[test]
fn the_only_possible_holder_of_a_change_is_retired_only_if_the_loss_is_accepted() {
    let (mut cluster, space) = with_space();
    cluster.write(0, space, 2, 100_000);
    cluster.run(seconds(2));
    cluster.stop(0);
    restart(&mut cluster, &[1, 2]);
    assert_no_quorum(&mut cluster, space);
    let map = cluster.map.successor(&admin(), (1..4).map(info).collect()).unwrap();
    let reply = cluster.ask(1, &admin(), &AdminRequest::Propose(map.clone()));
    assert!(matches!(&reply, AdminReply::Refused(why) if why.contains("node 0")), "{reply:?}");

    cluster.map = map.clone();
    cluster.ask(1, &admin(), &AdminRequest::ProposeAcceptingLoss(map));
    restart(&mut cluster, &[1]);
    let new = cluster.add_machine();
    cluster.start(new);
    cluster.until("the map has changed", seconds(30), Cluster::has_changed_map);
    cluster.until_ready();
    let record = cluster.client.create(&writer(), space, 10);
    assert_eq!(cluster.decide(new, space, &[record]), [Verdict::Saved]);
    assert_eq!(cluster.agree(space), 3);
}

#[test]
fn a_dead_node_is_replaced_although_the_others_restart_at_every_step() {
    for pause_ms in [0, 5, 50, 500, 2100, 2200, 2400, 3000, 4300] {
        let (mut cluster, space) = with_space();
        for machine in &mut cluster.machines {
            machine.config.pledge_after = seconds(1);
        }
        restart(&mut cluster, &[0, 1]);
        cluster.until_ready();
        cluster.write(0, space, 2, 100_000);
        cluster.stop_for_long(2);
        cluster.propose(0, &[0, 1, 3]);
        cluster.start(3);
        cluster.run(seconds(pause_ms) / 1000);
        restart(&mut cluster, &[0, 1, 3]);
        cluster.until("the map has changed", seconds(30), Cluster::has_changed_map);
        cluster.until_ready();
        assert_eq!(cluster.agree(space), 2);
    }
}
