//! Adding, removing and replacing nodes.

use std::time::Duration;

use instep_model::{ClusterMap, SpaceId};
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{End, Verdict};

use crate::{
    client::writer,
    network::{Cluster, admin, info, key, seconds},
};

impl Cluster {
    /// Proposes a map of these nodes at one node, and makes machines for the new ones without starting them.
    pub fn propose(&mut self, at: usize, nodes: &[usize]) {
        self.map = self.map.successor(&admin(), nodes.iter().copied().map(info).collect()).unwrap();
        while self.machines.len() <= *nodes.iter().max().unwrap() {
            self.add_machine();
        }
        let reply = self.ask(at, &admin(), &AdminRequest::Propose(self.map.clone()));
        assert!(matches!(reply, AdminReply::Status(_)), "{reply:?}");
    }

    /// Has a node withdraw the change that is under way.
    pub fn withdraw(&mut self, at: usize) {
        self.map = self.status(at).map.withdrawal(&admin(), &self.map).unwrap();
        let reply = self.ask(at, &admin(), &AdminRequest::Withdraw(self.map.clone()));
        assert!(matches!(reply, AdminReply::Status(_)), "{reply:?}");
    }

    pub fn has_changed_map(&self) -> bool {
        let is_done = |status: instep_node::Status| status.map == self.map && status.transition.is_none();
        self.live().into_iter().all(|node| is_done(self.status(node)))
    }

    #[track_caller]
    pub fn until_changed(&mut self) {
        self.until("the map has changed", seconds(70), Self::has_changed_map);
        self.until_ready();
    }

    pub fn fill(&mut self, spaces: usize, objects: usize) -> Vec<SpaceId> {
        let fill_one = |number: usize| {
            let space = self.create_space(&format!("s{number}"));
            self.write(self.owners(space)[1], space, objects - 1, 1000);
            self.write(self.owners(space)[2], space, 1, 20_000);
            space
        };
        (0..spaces).map(fill_one).collect()
    }

    /// Asserts that the owners, and nobody else, have the spaces and their one large payload each. A former owner's payloads
    /// go after their records, which takes a few jobs.
    #[track_caller]
    pub fn assert_placed(&mut self, spaces: &[SpaceId], objects: u64) {
        let has_payload = |it: &Self, node: usize, space: &SpaceId| {
            it.machines[node].disk.files().iter().any(|(path, _)| path.contains(&space.to_string()))
        };
        let mut lingering = Vec::new();
        for space in spaces {
            assert_eq!(self.agree(*space), objects);
            for node in self.live() {
                let is_owner = self.owners(*space).contains(&node);
                let has_trees = self.node(node).store().types(*space).any(|(_, summary)| summary.trees > 0);
                assert_eq!(has_trees, is_owner, "node {node}");
                assert!(!is_owner || has_payload(self, node, space), "node {node}");
                lingering.extend((!is_owner && has_payload(self, node, space)).then_some((node, space)));
            }
        }
        if !lingering.is_empty() {
            self.run(seconds(5));
        }
        lingering.retain(|(node, space)| has_payload(self, *node, space));
        assert_eq!(lingering, []);
    }
}

#[test]
fn adding_a_node_moves_little_more_than_its_share() {
    let mut cluster = Cluster::new(4);
    let spaces = cluster.fill(20, 200);
    cluster.run(seconds(1));
    let before = cluster.node_bytes;
    cluster.propose(0, &[0, 1, 2, 3, 4]);
    cluster.start(4);
    cluster.until_changed();
    cluster.assert_placed(&spaces, 200);
    cluster.run(seconds(2));
    let gained = spaces.iter().filter(|space| cluster.owners(**space).contains(&4)).count() as u64;
    // Its share is what it stores: its log, 115 bytes for each object's entry, and a payload for each space.
    let (share, moved) = (cluster.status(4).log_bytes + gained * (200 * 115 + 20_000), cluster.node_bytes - before);
    assert!(moved >= gained * (199 * 1120 + 20_000) && moved < share * 11 / 10, "{moved} bytes for a share of {share}");
}

#[test]
fn thirty_nodes_with_two_thousand_spaces_lose_one_and_gain_one() {
    let mut cluster = Cluster::new(30);
    let spaces: Vec<_> = (0..2000).map(|number| cluster.create_space(&format!("s{number}"))).collect();
    cluster.stop(7);
    cluster.propose(0, &(0..31).filter(|node| *node != 7).collect::<Vec<_>>());
    cluster.start(30);
    cluster.until_changed();
    assert_eq!(cluster.live().into_iter().map(|node| cluster.status(node).spaces).sum::<u64>(), 3 * 2000);
    for space in spaces.into_iter().filter(|space| cluster.owners(*space).contains(&30)).collect::<Vec<_>>() {
        cluster.write(30, space, 1, 10);
    }
}

#[test]
fn a_removed_node_redirects_and_a_space_can_come_back_to_a_former_owner() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(8, 5);
    cluster.propose(1, &[0, 1, 2, 3]);
    cluster.start(3);
    cluster.until_changed();
    let space = *spaces.iter().find(|space| cluster.owners(**space).contains(&3)).unwrap();
    let stream = cluster.subscribe(3, space);
    cluster.run(seconds(1));
    cluster.propose(3, &[0, 1, 2]);
    cluster.until_changed();
    cluster.until("it knows", seconds(2), |it| it.status(3).removed);
    assert_eq!(cluster.client.streams[&stream], Err(End::Redirect(cluster.map.owners(&space).to_vec())));
    assert_eq!(cluster.client.maps.last(), Some(&cluster.map));
    cluster.assert_placed(&spaces, 5);

    // Neither a restart nor a refill from a stale cluster file is confused by the records of the earlier ownership.
    cluster.stop(0);
    cluster.wipe(1);
    for node in 0..2 {
        cluster.start(node);
    }
    cluster.until_changed();
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn a_node_that_fails_to_write_a_stage_to_its_ledger_has_dropped_no_space_for_it() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(8, 5);
    cluster.propose(1, &[0, 1, 2, 3]);
    cluster.start(3);
    let space = *spaces.iter().find(|space| cluster.owners(**space).contains(&3)).unwrap();
    let former = (0..3).find(|node| !cluster.owners(space).contains(node)).unwrap();
    let has_space = |it: &Cluster| it.node(former).store().types(space).next().is_some();
    while has_space(&cluster) {
        assert!(cluster.now < seconds(100), "it never enters the last stage");
        cluster.step();
    }
    cluster.fail_ledger_write(former);
    cluster.start(former);
    assert!(cluster.status(former).transition.is_some(), "the story needs the ledger of the stage before");
    assert!(has_space(&cluster), "its index is ahead of its ledger");
    cluster.until_changed();
    cluster.run(seconds(2));
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn a_dead_node_is_replaced() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(3, 5);
    cluster.run(seconds(2));
    cluster.stop(1);
    cluster.propose(0, &[0, 2, 3]);
    cluster.start(3);
    cluster.until_changed();
    cluster.assert_placed(&spaces, 5);
    cluster.stop(0);
    cluster.write(3, spaces[0], 1, 10);
    assert_eq!(cluster.read(2, spaces[0]), Ok(6));
    assert_eq!(cluster.client.maps, [cluster.map.clone()], "a device hears of the map without a redirect");
}

#[test]
fn the_copy_is_paced_and_begins_again_after_a_restart_while_saving_goes_on() {
    let mut cluster = Cluster::cold(3, 0);
    for node in 0..3 {
        cluster.machines[node].config.copy_bytes_per_s = 1 << 20;
        cluster.start(node);
    }
    cluster.until_ready();
    let space = cluster.fill(1, 8000)[0];
    cluster.propose(0, &[0, 1, 3]);
    cluster.start(3);
    cluster.run(seconds(5));
    let progress = cluster.status(3).transition.unwrap();
    assert!(!progress.sealed && 0 < progress.done_bytes && progress.done_bytes < progress.total_bytes);
    cluster.stop(3);
    cluster.start(3);
    let (restarted, mut written) = (cluster.now, 0);
    while !cluster.has_changed_map() {
        let (record, before) = (cluster.client.create(&writer(), space, 10), cluster.now);
        while cluster.decide(0, space, std::slice::from_ref(&record)) != [Verdict::Saved] {}
        assert!(cluster.now - before < Duration::from_millis(500), "saving stalled for {:?}", cluster.now - before);
        written += 1;
    }
    assert!((seconds(9)..seconds(13)).contains(&(cluster.now - restarted)), "{:?}", cluster.now - restarted);
    assert_eq!(cluster.agree(space), 8000 + written);
}

#[test]
fn a_node_that_slept_through_its_removal_saves_nothing() {
    let mut cluster = Cluster::new(3);
    let space = cluster.fill(1, 2)[0];
    cluster.run(seconds(2));
    cluster.isolate(2);
    cluster.propose(0, &[0, 1, 3]);
    cluster.start(3);
    cluster.isolate(2);
    cluster.until_changed();
    let record = cluster.client.create(&writer(), space, 10);
    let conn = cluster.offer(2, space, std::slice::from_ref(&record));
    cluster.blocked.clear();
    cluster.run(seconds(3));
    assert_eq!(cluster.verdict(conn, &record), Some(Verdict::Unavailable));
    assert!(cluster.status(2).removed);
    assert_eq!(cluster.agree(space), 2);
}

#[test]
fn new_owners_do_not_serve_while_an_old_quorum_is_unsealed() {
    let mut cluster = Cluster::new(3);
    let space = cluster.fill(1, 2)[0];
    cluster.propose(0, &[0, 3, 4]);
    cluster.run(seconds(1));
    cluster.isolate(2);
    for node in 3..5 {
        cluster.start(node);
    }
    // The new owners wait 2 s for node 2. Node 0 votes first, so it commits last, and is the first to see the seal chosen.
    cluster.run(Duration::from_millis(1900));
    cluster.blocked.extend([(0, 1), (3, 1), (4, 1)]);
    cluster.run(Duration::from_millis(600));
    cluster.blocked.retain(|(from, to)| [*from, *to].contains(&2));
    while cluster.status(0).map.version == 1 {
        assert!(cluster.now < seconds(70));
        cluster.step();
    }
    cluster.blocked.clear();
    for (old, new) in [1, 2].into_iter().flat_map(|old| [0, 3, 4].map(|new| (old, new))) {
        cluster.cut(old, new);
    }
    cluster.run(seconds(2));
    assert_eq!([0, 1, 2].map(|node| cluster.status(node).map.version), [2, 1, 1]);
    cluster.write(1, space, 1, 10);
    assert_eq!([0, 3, 4].map(|node| cluster.read(node, space)), [const { Err(End::Unavailable) }; 3]);
    cluster.blocked.clear();
    cluster.until_changed();
    assert_eq!(cluster.read(3, space), Ok(3));
}

#[test]
fn a_change_outlives_a_node_that_dies_and_old_owners_then_keep_their_copies() {
    let mut cluster = Cluster::new(4);
    let spaces = cluster.fill(10, 3);
    cluster.run(seconds(2));
    cluster.propose(0, &[0, 1, 2, 3, 4]);
    cluster.stop(1);
    cluster.start(4);
    cluster.until("the map has changed", seconds(70), Cluster::has_changed_map);
    let copies = |it: &Cluster, space| {
        it.live().into_iter().filter(|node| it.node(*node).store().types(space).any(|(_, of)| of.trees > 0)).count()
    };
    assert!(spaces.iter().any(|space| copies(&cluster, *space) == 4));
    cluster.start(1);
    cluster.until_changed();
    for space in &spaces {
        assert_eq!(cluster.agree(*space), 3);
    }
}

#[test]
fn a_node_that_never_comes_can_be_removed_again() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(4, 3);
    cluster.propose(0, &[0, 1, 2, 3]);
    cluster.run(seconds(100));
    assert!(cluster.status(0).transition.is_some_and(|it| !it.sealed && it.waiting_for == [3]));
    cluster.propose(0, &[0, 1, 2]);
    cluster.until_changed();
    cluster.assert_placed(&spaces, 3);
}

#[test]
fn rival_proposals_end_in_one_map() {
    let mut cluster = Cluster::new(4);
    let first = cluster.map.clone();
    for (a, b) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        cluster.cut(a, b);
    }
    cluster.propose(0, &[0, 1, 2]);
    let rival = std::mem::replace(&mut cluster.map, first.clone());
    cluster.propose(3, &[1, 2, 3]);
    cluster.run(seconds(5));
    assert!((0..4).all(|node| cluster.status(node).map == first && cluster.status(node).transition.is_none()));
    cluster.blocked.clear();
    cluster.run(seconds(5));
    let chosen = cluster.status(1).map;
    assert!(chosen == rival || chosen == cluster.map);
    assert!((0..4).all(|node| cluster.status(node).map == chosen));
}

#[test]
fn only_the_admins_successor_is_accepted() {
    let mut cluster = Cluster::new(3);
    let nodes = || (0..4).map(info).collect();
    let mut renumbered: Vec<_> = nodes();
    renumbered[0].id = key(77).id();
    let next = cluster.map.successor(&admin(), nodes()).unwrap();
    let cases: [(_, ClusterMap); 4] = [
        (writer(), next.clone()),
        (admin(), cluster.map.successor(&writer(), nodes()).unwrap()),
        (admin(), next.successor(&admin(), nodes()).unwrap()),
        (admin(), cluster.map.successor(&admin(), renumbered).unwrap()),
    ];
    for (asker, map) in cases {
        assert!(matches!(cluster.ask(0, &asker, &AdminRequest::Propose(map)), AdminReply::Refused(_)));
    }
    cluster.run(seconds(1));
    assert!(cluster.has_changed_map());
}

#[test]
fn a_cluster_that_has_lost_every_disk_starts_from_its_latest_file() {
    let mut cluster = Cluster::new(4);
    cluster.propose(0, &[0, 1, 2]);
    cluster.until_changed();
    for node in 0..4 {
        cluster.wipe(node);
    }
    for node in 0..3 {
        cluster.machines[node].config.map = cluster.map.clone();
        cluster.start(node);
    }
    cluster.until_ready();
    cluster.create_space("depot");
}

#[test]
fn a_node_has_not_left_until_two_others_know_that_it_has() {
    let mut cluster = Cluster::new(4);
    cluster.fill(4, 2);
    cluster.propose(0, &[0, 1, 2]);
    cluster.until("sealed", seconds(10), |it| it.status(3).transition.is_some_and(|step| step.sealed));
    for node in [1, 2] {
        cluster.cut(3, node);
    }
    cluster.until("the rest are done", seconds(10), |it| (0..3).all(|node| it.status(node).transition.is_none()));
    cluster.run(seconds(5));
    assert!(!cluster.status(3).removed, "for all that it knows, node 0 alone has reached the new map");
    cluster.blocked.clear();
    cluster.until("it knows", seconds(2), |it| it.status(3).removed);
}

#[test]
fn a_node_that_slept_through_two_replacements_leaves_on_the_word_of_the_last_node_it_knows() {
    let mut cluster = Cluster::new(3);
    cluster.fill(1, 2);
    cluster.run(seconds(2));
    cluster.stop(2);
    for nodes in [[0, 1, 3], [0, 3, 4]] {
        cluster.propose(0, &nodes);
        cluster.start(nodes[2]);
        cluster.until_changed();
    }
    cluster.stop(1);
    cluster.start(2);
    cluster.until("it knows", seconds(5), |it| it.status(2).removed);
}

/// Node 2 is down from before the change that replaces it, and comes back when node 0 alone has reached the end.
#[test]
fn a_node_that_slept_through_its_removal_does_not_leave_on_the_word_of_one() {
    let mut cluster = Cluster::new(3);
    cluster.fill(1, 2);
    cluster.run(seconds(2));
    cluster.stop(2);
    cluster.propose(0, &[0, 1, 3]);
    cluster.start(3);
    while !cluster.status(0).transition.is_some_and(|step| step.sealed) {
        cluster.step();
    }
    // It is the last to finish the step, and so the first to know that all have.
    cluster.slow = Some((1, 0));
    while cluster.status(0).transition.is_some() {
        assert!(cluster.now < seconds(70));
        cluster.step();
    }
    cluster.blocked.extend([(0, 1), (0, 3)]);
    cluster.slow = None;
    cluster.run(seconds(1));
    assert!([1, 3].iter().all(|node| cluster.status(*node).transition.is_some()));
    for node in [1, 3] {
        cluster.cut(2, node);
    }
    cluster.start(2);
    cluster.run(seconds(2));
    assert!(!cluster.status(2).removed);
    cluster.wipe(0);
    cluster.run(seconds(4));
    cluster.blocked.clear();
    cluster.machines[0].config.map = cluster.map.clone();
    cluster.start(0);
    cluster.until_changed();
}

#[test]
fn a_wiped_node_whose_file_has_a_map_that_is_only_proposed_joins_the_one_in_force() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(3, 5);
    for node in 0..2 {
        cluster.stop(node);
    }
    cluster.wipe(2);
    for node in 0..2 {
        cluster.start(node);
    }
    cluster.propose(0, &[0, 1, 2, 3]);
    cluster.machines[2].config.map = cluster.map.clone();
    for node in 2..4 {
        cluster.start(node);
    }
    cluster.until_changed();
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn a_pledged_node_chooses_no_map_with_the_third_that_it_could_forget_with_its_disk() {
    let mut cluster = Cluster::new(3);
    let [first, second] = [3, 4].map(|new| cluster.map.successor(&admin(), [0, 1, 2, new].map(info).into()).unwrap());
    cluster.isolate(2);
    cluster.wait_for_notes(2);
    cluster.blocked.clear();
    cluster.isolate(1);
    cluster.ask(0, &admin(), &AdminRequest::Propose(first));
    cluster.run(seconds(5));

    cluster.wipe(0);
    cluster.blocked.clear();
    cluster.isolate(2);
    cluster.start(0);
    cluster.run(seconds(5));
    cluster.ask(1, &admin(), &AdminRequest::Propose(second.clone()));
    cluster.run(seconds(5));
    let has_chosen_second = |it: &Cluster| [0, 1, 2].map(|node| Some(it.status(node).transition?.target == second));
    assert_eq!(has_chosen_second(&cluster), [Some(true), Some(true), None]);
    cluster.blocked.clear();
    cluster.until("all have it", seconds(5), |it| has_chosen_second(it) == [Some(true); 3]);
}

#[test]
fn a_proposal_goes_over_each_link_once_however_long_the_vote_takes() {
    let mut cluster = Cluster::new(6);
    for node in 3..6 {
        cluster.stop(node);
    }
    let mut nodes = Vec::from_iter((0..7).map(info));
    nodes[6].zone = "z".repeat(100_000);
    let before = cluster.node_bytes;
    cluster.ask(0, &admin(), &AdminRequest::Propose(cluster.map.successor(&admin(), nodes).unwrap()));
    cluster.run(seconds(5));
    assert_eq!((cluster.node_bytes - before) / 100_000, 3 * 2);
}

#[test]
fn a_split_vote_beside_a_dead_node_ends_in_one_map() {
    let mut cluster = Cluster::new(4);
    cluster.stop_for_long(3);
    cluster.isolate(2);
    let maps = [[0, 1, 2].as_slice(), &[1, 2, 3]]
        .map(|nodes| cluster.map.successor(&admin(), nodes.iter().copied().map(info).collect()).unwrap());
    for (at, map) in [0, 2].into_iter().zip(&maps) {
        cluster.ask(at, &admin(), &AdminRequest::Propose(map.clone()));
    }
    cluster.run(seconds(1));
    cluster.blocked.clear();
    let target = |it: &Cluster, node| it.status(node).transition.map_or(it.status(node).map, |step| step.target);
    cluster.until("one is chosen", seconds(5), |it| maps.iter().any(|map| (0..3).all(|node| target(it, node) == *map)));
}

#[test]
fn a_new_node_has_all_its_spaces_before_the_seal_although_an_old_one_dies_before_or_while_it_copies() {
    for dies_after in [None, Some(seconds(1))] {
        let mut cluster = Cluster::cold(3, 0);
        for node in 0..3 {
            cluster.machines[node].config.copy_bytes_per_s = 300_000;
        }
        for node in 0..3 {
            cluster.start(node);
        }
        cluster.until_ready();
        let spaces = cluster.fill(16, 200);
        cluster.run(seconds(1));
        cluster.propose(1, &[0, 1, 2, 3]);
        if let Some(time) = dies_after {
            cluster.start(3);
            cluster.run(time);
        }
        cluster.stop(0);
        dies_after.is_none().then(|| cluster.start(3));
        let gained = Vec::from_iter(spaces.into_iter().filter(|space| cluster.owners(*space).contains(&3)));
        let has_all =
            |it: &Cluster| gained.iter().all(|space| it.node(3).space(*space).is_some_and(|it| it.objects == 200));
        cluster.until("it has all", seconds(25), has_all);
        assert_eq!(cluster.status(3).map.version, 1);
        cluster.until("the map has changed", seconds(70), Cluster::has_changed_map);
    }
}

#[test]
fn a_new_node_whose_map_has_lost_to_a_rival_joins_with_the_next() {
    let mut cluster = Cluster::new(4);
    let (spaces, first) = (cluster.fill(8, 5), cluster.map.clone());
    cluster.map = first.successor(&admin(), (0..5).map(info).collect()).unwrap();
    let new = cluster.add_machine();
    cluster.start(new);
    cluster.map = first;
    cluster.propose(0, &[0, 1, 2]);
    cluster.until_changed();
    cluster.until("it has heard", seconds(5), |it| it.status(new).removed);
    cluster.propose(0, &[0, 1, 2, new]);
    cluster.until_changed();
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn a_restart_at_the_seal_beside_a_dead_node_stops_no_space_of_other_nodes() {
    restart_at_the_seal(3..4);
}

#[test]
fn several_restarts_at_the_seal_beside_a_dead_node_stop_no_space_of_other_nodes() {
    restart_at_the_seal(3..5);
    restart_at_the_seal(3..6);
}

/// The node after those that are `restarted` is dead, and the next replaces it.
fn restart_at_the_seal(restarted: std::ops::Range<usize>) {
    let (dead, new) = (restarted.end, restarted.end + 1);
    let mut cluster = Cluster::new(new);
    let (spaces, old) = (cluster.fill(60 * restarted.len(), 2), cluster.map.clone());
    cluster.run(seconds(2));
    cluster.stop(dead);
    cluster.propose(0, &Vec::from_iter((0..dead).chain([new])));
    cluster.start(new);
    while !restarted.clone().all(|node| cluster.status(node).transition.is_some_and(|step| step.sealed)) {
        assert!(cluster.now < seconds(70));
        cluster.step();
    }
    for node in restarted.clone() {
        cluster.stop(node);
    }
    for node in restarted {
        cluster.start(node);
    }
    cluster.run(seconds(10));
    let is_of_others = |space: &SpaceId| old.owners(space).iter().all(|owner| *owner < 3);
    let moved = Vec::from_iter(spaces.into_iter().filter(|it| is_of_others(it) && cluster.owners(*it).contains(&new)));
    assert!(!moved.is_empty() && cluster.status(0).transition.is_some());
    for space in moved {
        cluster.write(new, space, 1, 10);
        assert_eq!(cluster.owners(space).map(|owner| cluster.read(owner, space)), [const { Ok(3) }; 3]);
    }
}

#[test]
fn a_change_of_map_beside_a_refill_that_has_no_room_loses_nothing_and_stops_no_space() {
    for nodes in [&[0, 1, 2, 3, 4][..], &[0, 2, 3], &[0, 1, 2], &[0, 2, 3, 4]] {
        let mut cluster = Cluster::new(4);
        let spaces = cluster.fill(12, 100);
        cluster.run(seconds(2));
        cluster.wipe(1);
        cluster.machines[1].disk.set_capacity(Some(500_000));
        cluster.start(1);
        cluster.run(seconds(5));
        assert!(!cluster.status(1).ready);
        cluster.propose(0, nodes);
        for node in 4..cluster.machines.len() {
            cluster.start(node);
        }
        cluster.run(seconds(40));
        for space in &spaces {
            let owners = cluster.status(0).map.owners(space).map(usize::from);
            cluster.write(owners.into_iter().find(|node| *node != 1).unwrap(), *space, 1, 10);
        }
        if nodes.contains(&1) {
            cluster.machines[1].disk.set_capacity(None);
        } else {
            cluster.stop(1);
        }
        cluster.until_changed();
        for space in &spaces {
            assert_eq!(cluster.agree(*space), 101);
        }
    }
}

#[test]
fn a_loss_is_over_when_its_node_says_so_although_nodes_of_other_groups_do_not_follow_it() {
    let mut cluster = Cluster::in_groups(10, 1);
    let [first, second, _] = cluster.map.groups[0].owners.map(usize::from);
    let strangers = (0..10).filter(|node| !cluster.map.may_share_a_space(*node as u16, first as u16));
    cluster.cannot_dial = strangers.map(|node| (node, first)).collect();
    for node in [first, second] {
        cluster.run(seconds(2));
        cluster.wipe(node);
        cluster.start(node);
        cluster.until("it has recovered", seconds(10), |it| it.status(node).ready && !it.status(node).recovering);
    }
    assert!(cluster.status(first).closure.is_empty());
}

#[test]
fn a_loss_is_over_when_its_node_is_ready_although_a_node_of_other_groups_is_dead() {
    let mut cluster = Cluster::in_groups(16, 1);
    let space = cluster.create_space("north");
    let [first, second, third] = cluster.map.owners(&space);
    let is_stranger = |node: &u16| [first, second].iter().all(|owner| !cluster.map.may_share_a_space(*node, *owner));
    let stranger = (0..16).filter(|node| ![first, second].contains(node)).find(is_stranger).unwrap();
    cluster.write(third.into(), space, 3, 100);
    cluster.run(seconds(2));
    cluster.stop(stranger.into());
    for node in [first, second].map(usize::from) {
        cluster.wipe(node);
        cluster.start(node);
        cluster.until("it is ready", seconds(10), |it| it.status(node).ready);
    }
    cluster.run(seconds(2));
    assert!(cluster.status(third.into()).closure.is_empty());
    cluster.write(third.into(), space, 1, 100);
    assert_eq!(cluster.agree(space), 4);
}

#[test]
fn a_cluster_that_begins_with_a_table_keeps_each_space_in_its_group() {
    let mut cluster = Cluster::in_groups(7, 1);
    for name in ["north", "south", "east", "west"] {
        let space = cluster.create_space(name);
        let group = cluster.map.groups[usize::from(cluster.map.group_of(&space).unwrap())];
        let [home, second, _] = group.owners.map(usize::from);
        cluster.stop(home);
        cluster.write(second, space, 3, 100);
        cluster.start(home);
        cluster.until_ready();
        assert_eq!(cluster.agree(space), 3);
        for node in 0..7 {
            assert_eq!(cluster.node(node).space(space).is_some(), group.owners.contains(&(node as u16)));
        }
    }
}
