//! Two sound owners go on unattended, whatever has happened to the third.

use std::time::Duration;

use instep_model::{ClusterMap, SpaceId};
use instep_node::{AdminRequest, Wait, WaitCause};

use crate::network::{Cluster, admin, info, seconds};

fn with_space() -> (Cluster, SpaceId) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.write(0, space, 2, 100_000);
    cluster.run(seconds(2));
    (cluster, space)
}

/// The nodes are all down for a moment.
fn restart(cluster: &mut Cluster, nodes: &[usize]) {
    for node in nodes {
        cluster.stop(*node);
    }
    for node in nodes {
        cluster.start(*node);
    }
}

/// Node 0 then has changes that node 1 has no room for.
#[track_caller]
fn fill_the_partners_disk(cluster: &mut Cluster, space: SpaceId) {
    let disk = cluster.machines[1].disk.clone();
    for reserve in ["payload-reserve", "packing-reserve"] {
        instep_disk::Disk::remove(&disk, reserve).unwrap();
    }
    disk.set_capacity(Some(disk.used_bytes()));
    let stuck = Vec::from_iter((0..200).map(|_| cluster.client.create(&crate::client::writer(), space, 15_000)));
    cluster.offer(0, space, &stuck);
    cluster.run(seconds(3));
    assert!(cluster.status(0).unsaved > 0 && cluster.status(1).storage_full);
}

/// Node 0 begins a clean stop while `peer` is away for a moment, and may stop within `limit` of its return.
#[track_caller]
fn prepare_to_stop_while_relinking(cluster: &mut Cluster, peer: usize, limit: Duration) {
    cluster.freeze(peer);
    cluster.machines[0].node.as_mut().unwrap().prepare_to_stop();
    let has_stopped = cluster.within(seconds(1) / 5, |it| it.node(0).may_stop()).is_some();
    cluster.thaw(peer);
    if !has_stopped {
        cluster.until("it may stop", limit, |it| it.node(0).may_stop());
    }
}

#[track_caller]
fn assert_saves(cluster: &mut Cluster, node: usize, space: SpaceId) {
    cluster.until("it is ready", seconds(10), |it| it.status(node).ready);
    cluster.write(node, space, 1, 100_000);
}

#[track_caller]
fn assert_saves_after_a_clean_restart(cluster: &mut Cluster, space: SpaceId) {
    cluster.machines[0].node.as_mut().unwrap().prepare_to_stop();
    cluster.until("it may stop", seconds(4), |it| it.node(0).may_stop());
    restart(cluster, &[0]);
    assert_saves(cluster, 0, space);
}

#[test]
fn a_clean_stop_finds_out_that_a_peer_has_died_silently() {
    // The partner may lose sight of the third later than the node that stops, or sooner.
    for (pause_ms, partners_lag_ms) in [(0, 0), (500, 0), (2900, 0), (3100, 1500)] {
        let (mut cluster, space) = with_space();
        cluster.cut(0, 2);
        cluster.run(seconds(partners_lag_ms) / 1000);
        cluster.isolate(2);
        cluster.run(seconds(pause_ms - partners_lag_ms) / 1000);
        assert_saves_after_a_clean_restart(&mut cluster, space);
    }
}

#[test]
fn a_clean_stop_beside_a_dead_node_waits_for_a_partner_whose_links_are_being_made_again() {
    let (mut cluster, space) = with_space();
    cluster.stop(2);
    cluster.run(seconds(5));
    prepare_to_stop_while_relinking(&mut cluster, 1, seconds(2));
    restart(&mut cluster, &[0]);
    assert_saves(&mut cluster, 0, space);
}

#[test]
fn a_clean_stop_beside_a_dead_node_tries_once_more_to_reach_a_partner_that_was_cut_off() {
    for cut_ms in [2500, 5000, 7300, 10_100] {
        let (mut cluster, space) = with_space();
        cluster.stop(2);
        cluster.run(seconds(2));
        cluster.freeze(1);
        cluster.run(seconds(cut_ms) / 1000);
        cluster.thaw(1);
        assert_saves_after_a_clean_restart(&mut cluster, space);
    }
}

#[test]
fn a_clean_stop_in_a_large_cluster_has_time_to_find_out_that_a_peer_has_died_silently() {
    let mut cluster = Cluster::new(56);
    let space = cluster.create_space("depot");
    let [stopping, _, dead] = cluster.owners(space);
    cluster.isolate(dead);
    let limit = cluster.machines[stopping].node.as_mut().unwrap().prepare_to_stop();
    cluster.until("it may stop", limit, |it| it.node(stopping).may_stop());
    assert_eq!(cluster.status(stopping).can_restart_without, [dead as instep_model::NodeIndex]);
}

#[test]
fn a_clean_stop_among_sound_peers_takes_a_round_trip_and_pledges_nothing() {
    let (mut cluster, space) = with_space();
    cluster.machines[0].node.as_mut().unwrap().prepare_to_stop();
    cluster.until("it may stop", seconds(1) / 50, |it| it.node(0).may_stop());
    cluster.stop(0);
    cluster.write(1, space, 1, 100);
}

#[test]
fn a_clean_stop_pledges_nothing_against_a_peer_whose_links_are_being_made_again() {
    let (mut cluster, space) = with_space();
    prepare_to_stop_while_relinking(&mut cluster, 2, seconds(1));
    cluster.stop(0);
    cluster.run(seconds(1));
    assert_saves(&mut cluster, 2, space);
}

#[test]
fn a_partner_whose_disk_is_full_lets_the_other_go_on_with_the_third() {
    for restarts in [&[][..], &[0], &[1]] {
        let (mut cluster, space) = with_space();
        cluster.stop_for_long(2);
        cluster.write(0, space, 1, 100_000);
        restart(&mut cluster, restarts);
        cluster.until_ready();
        fill_the_partners_disk(&mut cluster, space);

        cluster.start(2);
        assert_saves(&mut cluster, 2, space);
        assert_saves(&mut cluster, 0, space);
    }
}

#[test]
fn the_third_goes_on_with_the_one_partner_that_it_reaches() {
    for is_full in [false, true] {
        let (mut cluster, space) = with_space();
        cluster.cut(0, 2);
        cluster.cut(1, 2);
        cluster.wait_for_notes(2);
        cluster.write(0, space, 1, 100_000);
        if is_full {
            fill_the_partners_disk(&mut cluster, space);
        }
        cluster.blocked.clear();
        cluster.cut(1, 2);
        assert_saves(&mut cluster, 2, space);
        assert_saves(&mut cluster, 0, space);
    }
}

#[test]
fn partners_pledge_again_if_the_third_is_back_for_one_of_them_and_then_dies() {
    let (mut cluster, space) = with_space();
    cluster.freeze(2);
    cluster.wait_for_notes(2);
    // While the third lacks a payload, only the partner that reads it withdraws its pledge.
    cluster.write(0, space, 1, 100_000);
    cluster.machines[2].held_label = Some("sync payloads");
    cluster.cut(1, 2);
    cluster.thaw(2);
    cluster.until("node 0 has lost its note", seconds(5), |it| it.status(0).can_restart_without.is_empty());
    cluster.run(seconds(4));
    assert_eq!(cluster.status(2).waits, [Wait { peer: 1, cause: WaitCause::Pledge }]);
    cluster.stop_for_long(2);
    restart(&mut cluster, &[0]);
    assert_saves(&mut cluster, 0, space);
}

/// Node 2 has been dead for long. Gives spaces that it owns and that it does not.
fn beside_the_dead() -> (Cluster, Vec<SpaceId>) {
    let mut cluster = Cluster::new(3);
    let spaces: Vec<_> = (0..16).map(|number| cluster.create_space(&format!("s{number}"))).collect();
    cluster.stop_for_long(2);
    (cluster, spaces)
}

#[track_caller]
fn assert_all_save(cluster: &mut Cluster, spaces: &[SpaceId]) {
    let is_done = |it: &Cluster, node| it.status(node).transition.is_none() && it.status(node).map == it.map;
    cluster.until("the map has changed", seconds(40), |it| [0, 1, 3].into_iter().all(|node| is_done(it, node)));
    for space in spaces {
        let node = cluster.owners(*space).into_iter().find(|node| *node != 2).unwrap();
        assert_saves(cluster, node, *space);
    }
}

#[test]
fn a_node_that_is_added_beside_a_dead_one_is_pledged_to_at_once() {
    for crashing in [0, 1, 3] {
        let (mut cluster, spaces) = beside_the_dead();
        // Neither has been up for long enough to pledge by its own clock.
        restart(&mut cluster, &[0, 1]);
        cluster.until_ready();
        cluster.propose(0, &[0, 1, 2, 3]);
        cluster.start(3);
        cluster.until("the map has changed", seconds(70), Cluster::has_changed_map);
        cluster.run(seconds(1));
        restart(&mut cluster, &[crashing]);
        assert_all_save(&mut cluster, &spaces);
    }
}

#[test]
fn a_map_is_not_sealed_while_a_second_node_is_down() {
    let (mut cluster, spaces) = beside_the_dead();
    cluster.propose(0, &[0, 1, 2, 3]);
    cluster.run(seconds(3));
    cluster.start(3);
    cluster.run(seconds(1));
    cluster.stop(0);
    cluster.run(seconds(45));
    cluster.start(0);
    assert_all_save(&mut cluster, &spaces);
}

/// Node 3 has copied all, and the step waits for the dead one.
fn joined_beside_the_dead() -> (Cluster, Vec<SpaceId>) {
    let (mut cluster, spaces) = beside_the_dead();
    // The step waits for 30 s from here.
    restart(&mut cluster, &[0, 1]);
    cluster.until_ready();
    cluster.propose(0, &[0, 1, 2, 3]);
    cluster.start(3);
    cluster.run(seconds(10));
    assert!(cluster.status(0).transition.is_some_and(|it| !it.sealed && it.waiting_for == [2]));
    (cluster, spaces)
}

#[test]
fn a_map_is_not_sealed_beside_a_dead_node_while_the_new_one_is_down() {
    for further in [None, Some([0, 1, 3])] {
        let (mut cluster, spaces) = joined_beside_the_dead();
        cluster.stop(3);
        further.inspect(|nodes| cluster.propose(0, nodes));
        cluster.run(seconds(45));
        cluster.start(3);
        cluster.run(seconds(35));
        assert_all_save(&mut cluster, &spaces);
    }
}

#[test]
fn spaces_go_on_saving_if_a_dead_new_node_is_removed_beside_a_dead_old_one() {
    let (mut cluster, spaces) = joined_beside_the_dead();
    cluster.stop(3);
    cluster.propose(0, &[0, 1, 2]);
    cluster.run(seconds(45));
    for space in &spaces {
        assert_saves(&mut cluster, 0, *space);
    }
}

/// It could lose its folder, and would then vote a second time without asking the dead one what it had voted for.
#[test]
fn a_new_node_does_not_vote_on_a_further_map_before_the_seal() {
    let (mut cluster, _) = beside_the_dead();
    // Node 4 does not start, so nothing is sealed.
    cluster.propose(0, &[0, 1, 2, 3, 4]);
    cluster.start(3);
    cluster.run(seconds(20));
    let successor = |nodes: &[usize]| cluster.map.successor(&admin(), nodes.iter().copied().map(info).collect());
    let mut rivals = [&[0, 1, 3][..], &[0, 1, 3, 4]].map(|nodes| successor(nodes).unwrap());
    // The higher hash wins unless the other has been chosen already, which takes the new node's vote.
    rivals.sort_by_key(ClusterMap::hash);
    for rival in &rivals {
        cluster.ask(0, &admin(), &AdminRequest::Propose(rival.clone()));
        cluster.run(seconds(5));
    }
    assert!(cluster.status(3).transition.is_some_and(|it| !it.sealed));
    cluster.start(4);
    cluster.until("one is in force", seconds(70), |it| rivals.contains(&it.status(0).map));
    assert!(cluster.status(0).map == rivals[1], "the new node has voted");
}

/// Until then it may start on an empty folder as if it had promised nothing.
#[test]
fn a_new_node_pledges_only_once_two_old_ones_have_told_of_their_seals() {
    let (mut cluster, spaces) = joined_beside_the_dead();
    cluster.run(seconds(18));
    while (0..2).all(|node| cluster.status(node).map.version == 1) {
        assert!(cluster.now < seconds(200));
        cluster.step();
    }
    // Neither sees its partner's seal.
    cluster.cut(0, 1);
    cluster.until("it is sealed", seconds(30), |it| it.status(3).transition.is_some_and(|it| it.sealed));
    let has_pledged = |it: &Cluster| it.status(3).can_restart_without == [2];
    assert_eq!(cluster.within(seconds(10), has_pledged), None, "the new node has pledged");
    cluster.blocked.clear();
    cluster.until("it pledges", seconds(3), has_pledged);
    assert_all_save(&mut cluster, &spaces);
}

/// Node 3 has never started, and its removal is proposed.
fn mistyped_beside_the_dead() -> (Cluster, Vec<SpaceId>) {
    let (mut cluster, spaces) = beside_the_dead();
    cluster.propose(0, &[0, 1, 2, 3]);
    cluster.run(seconds(3));
    cluster.propose(0, &[0, 1, 2]);
    cluster.run(seconds(40));
    (cluster, spaces)
}

#[test]
fn a_new_node_that_never_starts_is_withdrawn_beside_a_dead_one() {
    let (mut cluster, spaces) = beside_the_dead();
    cluster.propose(0, &[0, 1, 2, 3]);
    cluster.run(seconds(40));
    assert!(cluster.status(0).transition.is_some_and(|it| it.waiting_for == [2, 3] && it.unfit == [2, 3]));
    cluster.withdraw(0);
    cluster.until("it is withdrawn", seconds(1), Cluster::has_changed_map);
    restart(&mut cluster, &[0, 1]);
    for space in spaces {
        assert_saves(&mut cluster, 0, space);
    }
}

#[test]
fn a_new_node_that_had_not_started_is_removed_once_it_or_an_empty_node_with_the_dead_ones_key_has() {
    for node in [3, 2] {
        let (mut cluster, spaces) = mistyped_beside_the_dead();
        cluster.wipe(node);
        cluster.start(node);
        cluster.until_changed();
        for space in &spaces {
            assert_saves(&mut cluster, 0, *space);
        }
    }
}

#[test]
fn a_new_node_that_loses_its_folder_joins_beside_a_dead_one() {
    let (mut cluster, spaces) = joined_beside_the_dead();
    cluster.wipe(3);
    cluster.start(3);
    cluster.run(seconds(35));
    assert_all_save(&mut cluster, &spaces);
}

#[test]
fn a_new_node_that_has_lost_its_folder_helps_to_remove_the_dead_one() {
    let (mut cluster, spaces) = joined_beside_the_dead();
    cluster.wipe(3);
    cluster.start(3);
    cluster.propose(0, &[0, 1, 3]);
    assert_all_save(&mut cluster, &spaces);
}

#[test]
fn a_new_node_that_dies_beside_a_dead_one_can_be_replaced() {
    let (mut cluster, spaces) = beside_the_dead();
    cluster.propose(0, &[0, 1, 3]);
    cluster.run(seconds(10));
    cluster.propose(0, &[0, 1, 4]);
    cluster.start(4);
    cluster.until_changed();
    for space in &spaces {
        assert_saves(&mut cluster, 4, *space);
    }
}
