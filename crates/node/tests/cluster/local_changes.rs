//! Clusters in groups: a node links only to its co-owners, and a change of map concerns only the owners of what it moves.

use std::collections::BTreeSet;

use instep_model::{ClusterMap, NodeInfo, SpaceId};
use instep_node::{AdminReply, AdminRequest};
use instep_rules::Change;

use crate::{
    client::writer,
    network::{Cluster, STEP, admin, info, seconds},
};

fn zoned(nodes: impl IntoIterator<Item = usize>) -> Vec<NodeInfo> {
    nodes.into_iter().map(|node| NodeInfo { zone: (node % 3).to_string(), ..info(node) }).collect()
}

/// So many nodes in three zones, and spaces of two objects each.
fn in_zones(count: usize, spaces: usize) -> (Cluster, Vec<SpaceId>) {
    let mut cluster = Cluster::cold(count, 0);
    cluster.start_with(ClusterMap::grouped(&admin(), zoned(0..count)).unwrap());
    let spaces = cluster.fill(spaces, 2);
    cluster.run(seconds(2));
    (cluster, spaces)
}

impl Cluster {
    fn successor(&self, nodes: impl IntoIterator<Item = usize>) -> ClusterMap {
        self.map.successor(&admin(), zoned(nodes)).unwrap()
    }

    /// Proposes a map at node 0, and returns its new nodes.
    fn propose_map(&mut self, map: ClusterMap) -> Vec<usize> {
        let new = Vec::from_iter(map.nodes.iter().map(|it| it.index).filter(|it| self.map.node(*it).is_none()));
        self.map = map;
        while new.iter().any(|node| usize::from(*node) >= self.machines.len()) {
            self.add_machine();
        }
        let reply = self.ask(0, &admin(), &AdminRequest::Propose(self.map.clone()));
        assert!(matches!(reply, AdminReply::Status(_)), "{reply:?}");
        new.into_iter().map(usize::from).collect()
    }

    fn begin_change(&mut self, map: ClusterMap) {
        for node in self.propose_map(map) {
            self.start(node);
        }
    }

    #[track_caller]
    fn write_to_each(&mut self, spaces: &[SpaceId]) {
        for space in spaces {
            let owner = self.owners(*space).into_iter().find(|node| self.live().contains(node)).unwrap();
            self.write(owner, *space, 1, 10);
        }
    }
}

#[test]
fn an_idle_node_has_six_peers_and_sends_as_much_at_any_size() {
    let bytes = [12, 48].map(|count| {
        let (mut cluster, _) = in_zones(count, 0);
        assert_eq!(cluster.links().len(), 6 * count);
        let before = cluster.node_bytes;
        cluster.node_messages.clear();
        cluster.run(seconds(5));
        assert_eq!(cluster.node_messages.values().sum::<u64>() / 5 / count as u64, 6 * 8);
        let bytes = (cluster.node_bytes - before) / count as u64;

        cluster.isolate(0);
        cluster.run(3300 * STEP);
        let misses_first = |node: &usize| cluster.status(*node).peers.iter().any(|it| it.index == 0 && !it.connected);
        assert_eq!((1..count).filter(misses_first).count(), 6);
        bytes
    });
    assert!(bytes[1] <= bytes[0] * 21 / 20, "{bytes:?}");
}

#[test]
fn a_map_crosses_no_link_at_a_start_and_each_once_in_a_change() {
    let mut nodes = zoned(0..12);
    nodes[5].address = format!("{}:1", "n".repeat(1_000_000));
    let mut cluster = Cluster::cold(12, 0);
    cluster.start_with(ClusterMap::grouped(&admin(), nodes).unwrap());
    assert_eq!(cluster.node_bytes / 1_000_000, 0);
    cluster.begin_change(cluster.map.begin_era(&admin(), 0, 0).unwrap());
    cluster.run(seconds(2));
    assert!(cluster.has_changed_map() && cluster.node_bytes / 1_000_000 <= 12 * 6, "{}", cluster.node_bytes);
}

#[test]
fn a_node_is_added_to_thirty_beside_a_dead_zone_and_no_unrelated_link_closes() {
    let (mut cluster, spaces) = in_zones(30, 40);
    for node in (1..30).step_by(3) {
        cluster.stop(node);
    }
    cluster.run(seconds(31));
    let (links, next) = (cluster.links(), cluster.successor(0..31));
    let change = Change::between(&cluster.map, &next);
    cluster.begin_change(next);
    cluster.until("the map has changed", seconds(10), Cluster::has_changed_map);
    cluster.until_ready();
    for (conn, [one, other]) in links {
        assert_eq!(cluster.is_open(conn), !change.ends_link(one as u16, other as u16), "{one} to {other}");
    }
    assert!(spaces.iter().any(|space| cluster.owners(*space).contains(&30)));
    cluster.write_to_each(&spaces);
    for node in (1..30).step_by(3) {
        cluster.start(node);
    }
    cluster.until_changed();
    assert!(spaces.iter().all(|space| cluster.agree(*space) == 3));
}

#[test]
fn an_owner_that_drops_a_space_keeps_its_other_links_and_a_new_address_closes_none() {
    let (mut cluster, spaces) = in_zones(18, 30);
    let (links, next) = (cluster.links(), cluster.successor(0..19));
    let change = Change::between(&cluster.map, &next);
    cluster.begin_change(next);
    cluster.until_changed();
    cluster.assert_placed(&spaces, 2);
    for (conn, [one, other]) in links {
        assert_eq!(cluster.is_open(conn), !change.ends_link(one as u16, other as u16), "{one} to {other}");
    }

    cluster.run(seconds(1));
    let (links, mut nodes) = (cluster.links(), cluster.map.nodes.clone());
    nodes[4].address = "elsewhere:1".into();
    let next = ClusterMap { version: 3, previous: cluster.map.hash(), nodes, ..cluster.map.clone() };
    cluster.begin_change(next.signed(&admin()).unwrap());
    cluster.until("the map has changed", seconds(1), Cluster::has_changed_map);
    assert_eq!(cluster.links(), links);
}

#[test]
fn one_map_replaces_a_dead_zone_although_all_others_have_restarted_beside_it() {
    let (mut cluster, spaces) = in_zones(12, 24);
    for node in (1..12).step_by(3) {
        cluster.stop(node);
    }
    cluster.run(seconds(65));
    for node in cluster.live() {
        cluster.stop(node);
        cluster.start(node);
    }
    cluster.until_ready();
    cluster.begin_change(cluster.successor((0..12).map(|node| if node % 3 == 1 { node + 12 } else { node })));
    cluster.until("the map has changed", seconds(10), Cluster::has_changed_map);
    cluster.until_ready();
    cluster.assert_placed(&spaces, 2);
}

#[test]
fn a_map_that_changes_all_owners_ends_although_every_node_loses_power_at_the_seal() {
    let (mut cluster, spaces) = in_zones(12, 24);
    let (old, mut next) = (cluster.map.clone(), cluster.successor(0..12));
    next.groups.rotate_left(5);
    assert!(spaces.iter().any(|it| BTreeSet::from(old.owners(it)).is_disjoint(&next.owners(it).into())));
    cluster.begin_change(next.signed(&admin()).unwrap());
    while (0..12).any(|node| cluster.status(node).map.version == 1) {
        assert!(cluster.now < seconds(70));
        cluster.step();
    }
    // The seals are durable by then, and no link is up yet.
    cluster.run(2 * STEP);
    for node in 0..12 {
        cluster.stop(node);
        cluster.start(node);
    }
    assert!((0..12).all(|node| cluster.status(node).transition.unwrap().sealed));
    cluster.until_changed();
    cluster.run(seconds(1));
    cluster.assert_placed(&spaces, 2);
}

/// A known issue: past the seal, a change can neither be withdrawn nor end without two new owners of each space.
#[test]
#[should_panic(expected = "the change waits")]
fn a_change_ends_although_two_new_owners_of_a_space_die_at_the_seal() {
    let (mut cluster, spaces) = in_zones(12, 24);
    let (old, mut next) = (cluster.map.clone(), cluster.successor(0..12));
    next.groups.rotate_left(5);
    let space = spaces.iter().find(|it| BTreeSet::from(old.owners(it)).is_disjoint(&next.owners(it).into())).unwrap();
    let [one, other, survivor] = next.owners(space).map(usize::from);
    cluster.begin_change(next.signed(&admin()).unwrap());
    while (0..12).all(|node| cluster.status(node).map.version == 1) {
        assert!(cluster.now < seconds(70));
        cluster.step();
    }
    cluster.stop(one);
    cluster.stop(other);
    cluster.run(seconds(45));
    assert!(!cluster.status(survivor).transition.is_some_and(|change| change.sealed), "the change waits");
}

#[test]
fn a_change_ends_although_its_new_node_dies_at_the_seal() {
    let (mut cluster, spaces) = in_zones(12, 24);
    cluster.begin_change(cluster.successor(0..13));
    assert!(spaces.iter().any(|space| cluster.map.owners(space).contains(&12)));
    while (0..12).all(|node| cluster.status(node).map.version == 1) {
        assert!(cluster.now < seconds(70));
        cluster.step();
    }
    cluster.stop(12);
    cluster.run(seconds(45));
    assert!((0..12).all(|node| cluster.status(node).transition.is_none()), "the change waits");
    cluster.start(12);
    cluster.until_changed();
    cluster.run(seconds(5));
    for space in &spaces {
        assert_eq!(cluster.agree(*space), 2);
    }
}

/// Two new owners of a space are left so many free bytes once they have copied it. It then gets a change of `len` bytes, and the
/// last new node starts. Returns the space's third new owner.
fn fill_two_new_owners(free_bytes: u64, len: usize) -> (Cluster, usize) {
    let (mut cluster, spaces) = in_zones(12, 24);
    let (old, mut next) = (cluster.map.clone(), cluster.successor(0..13));
    next.groups.rotate_left(5);
    let is_apart = |it: &&SpaceId| BTreeSet::from(old.owners(it)).is_disjoint(&next.owners(it).into());
    let space = *spaces.iter().filter(is_apart).find(|it| !next.owners(it).contains(&12)).unwrap();
    let [one, other, third] = next.owners(&space).map(usize::from);
    cluster.propose_map(next.signed(&admin()).unwrap());
    cluster.until("all others have copied", seconds(20), |it| {
        it.status(0).transition.is_some_and(|it| it.waiting_for == [12])
    });
    for disk in [one, other].map(|node| &cluster.machines[node].disk) {
        disk.set_capacity(Some(disk.used_bytes() + free_bytes));
    }
    cluster.write(old.owners(&space)[0].into(), space, 100, len);
    cluster.run(seconds(3));
    cluster.start(12);
    cluster.run(seconds(45));
    (cluster, third)
}

#[test]
fn a_change_can_still_be_withdrawn_if_two_new_owners_of_a_space_fill_up_before_the_seal() {
    let (mut cluster, third) = fill_two_new_owners(0, 10_000);
    assert!(cluster.status(third).transition.is_some_and(|change| !change.sealed));
    cluster.withdraw(third);
    cluster.until("it is withdrawn", seconds(10), Cluster::has_changed_map);
}

/// A known issue: past the seal, a change can neither be withdrawn nor end without two new owners of each space.
#[test]
#[should_panic(expected = "the change waits")]
fn a_change_ends_although_two_new_owners_of_a_space_have_no_room_for_its_last_payloads() {
    let (cluster, third) = fill_two_new_owners(4 << 20, 100_000);
    assert!(!cluster.status(third).transition.is_some_and(|change| change.sealed), "the change waits");
}

#[test]
fn a_withdrawal_drops_what_was_copied_and_the_next_change_copies_it_again() {
    let (mut cluster, spaces) = in_zones(12, 36);
    let old = cluster.map.clone();
    // Node 11's spaces go to the others of its zone. Node 12 starts, and node 13 never does.
    cluster.propose_map(cluster.successor((0..14).filter(|node| *node != 11)));
    cluster.start(12);
    cluster.run(seconds(5));
    assert!(cluster.status(5).transition.is_some_and(|it| it.waiting_for == [13] && it.unfit == [13]));
    assert!((0..12).map(|node| cluster.status(node).spaces).sum::<u64>() > 3 * 36);
    for forged in [old.withdrawal(&writer(), &cluster.map), cluster.map.withdrawal(&admin(), &cluster.map)] {
        assert!(matches!(cluster.ask(5, &admin(), &AdminRequest::Withdraw(forged.unwrap())), AdminReply::Refused(_)));
    }
    cluster.withdraw(5);
    cluster.until_changed();
    cluster.until("the new node knows", seconds(2), |it| it.status(12).removed);
    cluster.assert_placed(&spaces, 2);

    cluster.write_to_each(&spaces);
    cluster.begin_change(cluster.successor(0..11));
    cluster.until_changed();
    cluster.assert_placed(&spaces, 3);
}

#[test]
fn a_withdrawal_in_the_middle_of_a_copy_leaves_no_payload_behind() {
    let mut cluster = Cluster::new(4);
    let space = cluster.fill(1, 20)[0];
    cluster.run(seconds(1));
    let owners = cluster.owners(space);
    let taker = (0..4).find(|node| !owners.contains(node)).unwrap();
    cluster.machines[taker].held_label = Some("index a copy");
    cluster.propose(taker, &Vec::from_iter((0..4).filter(|node| *node != owners[0])));
    cluster.run(seconds(1));
    let files = cluster.machines[taker].disk.files();
    assert!(files.iter().any(|(path, _)| path.starts_with(&format!("payloads/{space}"))));
    assert_eq!(cluster.status(taker).spaces, 0);
    cluster.withdraw(owners[1]);
    cluster.until_changed();
    cluster.machines[taker].held_label = None;
    cluster.run(seconds(1));
    cluster.assert_placed(&[space], 20);
}

#[test]
fn a_withdrawal_that_races_the_seal_ends_in_one_map() {
    let outcomes = BTreeSet::from_iter((0..8).map(|late| {
        let (mut cluster, spaces) = in_zones(6, 8);
        let old = cluster.map.clone();
        cluster.propose_map(cluster.successor(0..7));
        cluster.run(seconds(1));
        cluster.start(6);
        cluster.run(STEP * (5 << late));
        let withdrawal = old.withdrawal(&admin(), &cluster.map).unwrap();
        cluster.ask(5, &admin(), &AdminRequest::Withdraw(withdrawal));
        cluster.run(seconds(3));
        cluster.map = cluster.status(0).map;
        cluster.until_changed();
        cluster.assert_placed(&spaces, 2);
        cluster.map.version
    }));
    assert_eq!(outcomes, [2, 3].into());
}

#[test]
fn empty_neighbours_do_not_take_every_disk_for_lost() {
    let (mut cluster, _) = in_zones(18, 0);
    cluster.begin_change(cluster.map.begin_era(&admin(), 0, 0).unwrap());
    cluster.until_changed();
    let wiped = Vec::from_iter(cluster.status(0).peers.iter().map(|peer| usize::from(peer.index)).chain([0]));
    for &node in &wiped {
        cluster.wipe(node);
        cluster.machines[node].config.map = cluster.map.clone();
        for other in (0..18).filter(|other| !wiped.contains(other)) {
            cluster.cut(node, other);
        }
        cluster.start(node);
    }
    cluster.run(seconds(10));
    assert!(!cluster.status(0).confirmed);

    for node in (0..18).filter(|node| !wiped.contains(node)) {
        cluster.wipe(node);
        cluster.machines[node].config.map = cluster.map.clone();
        cluster.start(node);
    }
    cluster.blocked.clear();
    cluster.until_ready();
}
