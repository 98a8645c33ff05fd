//! The backups of nodes that the newest map leaves out.

use instep_disk::SimDisk;
use instep_model::{ClusterMap, Digest, SpaceId};
use instep_node::AdminRequest;

use super::closures::damage_log;
use crate::{
    client::writer,
    network::{Cluster, admin, info, seconds},
};

/// The map's nodes in these tests. The first three have been removed.
const PRESENT: [usize; 4] = [3, 4, 5, 6];

/// Also gives its spaces, of five objects each, and the backups of the removed nodes.
fn moved_cluster() -> (Cluster, Vec<SpaceId>, Vec<SimDisk>) {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(16, 5);
    let backups = cluster.back_up();
    cluster.grow_to(7);
    for first in 1..4 {
        cluster.propose(3, &Vec::from_iter(first..7));
        cluster.until_changed();
    }
    (0..7).for_each(|node| cluster.machines[node].config.map = cluster.map.clone());
    (cluster, spaces, backups)
}

/// The same, once the map's nodes have been restored with nothing. The removed ones are off.
fn emptied_cluster() -> (Cluster, Vec<SpaceId>, Vec<SimDisk>) {
    let (mut cluster, spaces, backups) = moved_cluster();
    (0..3).for_each(|node| cluster.stop(node));
    cluster.restore(&PRESENT, &[]);
    cluster.until_ready();
    (cluster, spaces, backups)
}

impl Cluster {
    fn until_former_nodes(&mut self, count: usize) {
        let is_so = |it: &Cluster| PRESENT.iter().all(|node| it.status(*node).former_nodes.len() == count);
        self.until("the former nodes are as expected", seconds(10), is_so);
    }

    /// Waits for the call of node 1, and tells one node to trust it.
    fn trust_the_caller(&mut self) {
        self.until_former_nodes(1);
        self.run(seconds(2));
        self.ask(3, &admin(), &AdminRequest::Trust(info(1).id));
    }

    /// Leaves node 1 trusted, and switched off with all still to hand over.
    fn interrupt_a_handover(&mut self, backups: &[SimDisk]) {
        self.machines[1].held_label = Some("read to hand over");
        self.restore(&[1], backups);
        self.trust_the_caller();
        self.run(seconds(2));
        self.stop(1);
        self.machines[1].held_label = None;
        (0..7).for_each(|node| self.machines[node].config.recover = false);
    }

    #[track_caller]
    fn assert_handed_over(&mut self, spaces: &[SpaceId]) {
        self.until_former_nodes(0);
        self.until_ready();
        spaces.iter().for_each(|space| self.assert_closed(*space));
        assert!(self.status(1).offers_backup, "it may be switched off before the cluster is open");
        self.open();
        self.run(seconds(2));
        self.until_former_nodes(0);
        assert!(!self.status(1).offers_backup);
        self.assert_placed(spaces, 5);
    }
}

#[test]
fn the_backup_of_a_node_that_a_later_backups_map_has_removed_is_used_once_the_operator_trusts_it() {
    let (mut cluster, spaces, mut backups) = moved_cluster();
    backups.push(cluster.back_up().remove(3));
    cluster.restore(&Vec::from_iter(0..7), &backups);
    cluster.until_ready();
    cluster.run(seconds(5));
    let is_back = |it: &Cluster, space: SpaceId| it.node(it.owners(space)[0]).space(space).is_some();
    assert!(!spaces.iter().all(|space| is_back(&cluster, *space)));
    assert_eq!(cluster.status(3).former_nodes.len(), 3);

    (3..7).for_each(|node| _ = cluster.ask(node, &admin(), &AdminRequest::Trust(info(1).id)));
    cluster.run(seconds(1));
    cluster.stop(1);
    cluster.start(1);
    cluster.until("it has handed over", seconds(10), |it| (3..7).all(|node| it.status(node).former_nodes.len() == 2));
    cluster.until_ready();
    spaces.iter().for_each(|space| cluster.assert_closed(*space));
    cluster.open();
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn an_unfinished_handover_is_waited_for_after_any_time_and_any_restart() {
    let (mut cluster, spaces, backups) = emptied_cluster();
    cluster.interrupt_a_handover(&backups);
    cluster.run(seconds(120));
    PRESENT.iter().for_each(|node| cluster.stop(*node));
    PRESENT.iter().for_each(|node| cluster.start(*node));
    cluster.until_ready();
    for node in PRESENT {
        let former = Vec::from_iter(cluster.status(node).former_nodes.iter().map(|it| (it.index, it.is_calling)));
        assert_eq!(former, [(1, false)]);
    }
    cluster.start(1);
    cluster.assert_handed_over(&spaces);
}

#[test]
fn a_former_node_that_was_given_up_in_its_handover_hands_over_the_rest_when_it_returns() {
    let (mut cluster, spaces, backups) = emptied_cluster();
    cluster.interrupt_a_handover(&backups);
    cluster.open();
    cluster.until_former_nodes(0);
    cluster.start(1);
    cluster.trust_the_caller();
    cluster.assert_handed_over(&spaces);
}

#[test]
fn a_backup_that_is_restored_after_the_opening_closes_nothing_until_it_is_trusted_and_then_comes_back() {
    let (mut cluster, spaces, backups) = emptied_cluster();
    cluster.open();
    cluster.restore(&[1], &backups);
    cluster.until_former_nodes(1);
    cluster.run(seconds(5));
    assert!(PRESENT.iter().all(|node| cluster.status(*node).closure.is_empty()));
    cluster.trust_the_caller();
    cluster.assert_handed_over(&spaces);
}

#[test]
fn a_backup_that_has_been_handed_over_is_offered_again_after_a_further_loss() {
    for how in ["stays on", "is off", "is off, and the cluster remembers it", "is off before the opening"] {
        let (mut cluster, spaces, mut backups) = emptied_cluster();
        cluster.restore(&[1], &backups);
        cluster.trust_the_caller();
        if how == "is off before the opening" {
            cluster.until_former_nodes(0);
        } else {
            cluster.assert_handed_over(&spaces);
        }
        backups.extend(cluster.back_up().drain(3..4).filter(|_| how.contains("remembers")));
        (1..2).filter(|_| how != "stays on").for_each(|node| cluster.stop(node));
        cluster.restore(&PRESENT, &backups);
        cluster.until_ready();
        if how != "stays on" {
            cluster.open();
            cluster.start(1);
        }
        cluster.trust_the_caller();
        cluster.until_former_nodes(0);
        cluster.open();
        cluster.until("it may be switched off", seconds(2), |it| !it.status(1).offers_backup);
        cluster.assert_placed(&spaces, 5);
    }
}

#[test]
fn a_finished_handover_counts_after_a_change_of_map_or_a_restart() {
    for restarts in [false, true] {
        let (mut cluster, _, backups) = emptied_cluster();
        cluster.restore(&[1], &backups);
        cluster.trust_the_caller();
        cluster.until_former_nodes(0);
        cluster.machines[1].held_label = Some("read to hand over");
        if restarts {
            cluster.run(seconds(1));
            cluster.stop(1);
            cluster.start(1);
        } else {
            cluster.map = cluster.map.begin_era(&admin(), 0, 0).unwrap();
            cluster.ask(3, &admin(), &AdminRequest::Propose(cluster.map.clone()));
            cluster.until_changed();
        }
        cluster.run(seconds(2));
        cluster.open();
        cluster.run(seconds(2));
        assert!(!cluster.status(1).offers_backup && cluster.status(3).former_nodes.is_empty());
    }
}

#[test]
fn a_late_backup_closes_only_the_spaces_that_it_adds_to() {
    let (mut cluster, spaces, mut backups) = moved_cluster();
    let newer = cluster.create_space("newer");
    (0..3).for_each(|node| cluster.stop(node));
    backups.extend(cluster.back_up().drain(3..4));
    cluster.restore(&PRESENT, &backups);
    cluster.until_ready();
    cluster.open();
    let (kept, lost): (Vec<_>, Vec<_>) = spaces.iter().partition(|space| cluster.owners(**space).contains(&3));
    assert!(!kept.is_empty() && !lost.is_empty());
    cluster.restore(&[1], &backups);
    cluster.trust_the_caller();
    cluster.until_former_nodes(0);
    lost.iter().for_each(|space| cluster.assert_closed(*space));
    assert!(kept.iter().chain([&newer]).all(|space| !cluster.status(3).closure.closes(space)));
    kept.iter().for_each(|space| assert_eq!(cluster.read(3, *space), Ok(5)));
    cluster.open();
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn all_that_is_readable_of_a_damaged_backup_is_handed_over() {
    let (mut cluster, spaces, backups) = emptied_cluster();
    damage_log(&backups[1], 4);
    cluster.restore(&[1], &backups);
    cluster.trust_the_caller();
    cluster.until_former_nodes(0);
    assert!(cluster.status(1).set_apart_bytes > 0, "the damaged log is kept");
    let objects = |space: &SpaceId| cluster.node(cluster.owners(*space)[0]).space(*space).map_or(0, |it| it.objects);
    assert!(spaces.iter().filter(|space| objects(space) == 5).count() >= spaces.len() - 1);
}

#[test]
fn a_damaged_backup_hands_over_a_history_that_takes_several_parcels() {
    let mut cluster = Cluster::new(4);
    let is_of_node_1 = |name: &String| cluster.owners(SpaceId::named(&admin().id(), name)).contains(&1);
    let names = Vec::from_iter((0..).map(|number| format!("s{number}")).filter(is_of_node_1).take(2));
    let [harmed, space] = [0, 1].map(|at| cluster.create_space(&names[at]));
    cluster.write(1, harmed, 300, 1000);
    // The first parcel has to wait for its payload.
    let mut history = vec![cluster.client.create(&writer(), space, 100_000)];
    (0..60).for_each(|_| history.push(cluster.client.edit(history.last().unwrap(), 10_000)));
    history.iter().for_each(|change| cluster.save(1, space, std::slice::from_ref(change)));
    let digest = cluster.node(1).space(space).unwrap().digest;
    let backups = cluster.back_up();
    damage_log(&backups[1], 1);
    cluster.propose(0, &[0, 2, 3]);
    cluster.until_changed();
    (0..4).for_each(|node| cluster.machines[node].config.map = cluster.map.clone());
    cluster.stop(1);
    cluster.restore(&[0, 2, 3], &[]);
    cluster.until_ready();
    cluster.restore(&[1], &backups);
    cluster.run(seconds(3));
    cluster.ask(3, &admin(), &AdminRequest::Trust(info(1).id));
    cluster.until("it has handed over", seconds(10), |it| it.status(3).former_nodes.is_empty());
    assert_eq!(cluster.agree(space), 1);
    assert_eq!(cluster.node(0).space(space).unwrap().digest, digest);
}

/// Nodes 0 and 1 have been removed, and their damaged backups have one history between them. Also gives its digest.
fn with_two_damaged_backups() -> (Cluster, SpaceId, Vec<SimDisk>, Digest) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let (backups, digest) = cluster.damaged_backups_of_one_history(space);
    cluster.grow_to(7);
    for first in 1..4 {
        cluster.propose(3, &Vec::from_iter(first..7));
        cluster.until_changed();
    }
    (0..7).for_each(|node| cluster.machines[node].config.map = cluster.map.clone());
    (0..3).for_each(|node| cluster.stop(node));
    cluster.restore(&PRESENT, &[]);
    cluster.until_ready();
    (cluster, space, backups, digest)
}

#[test]
fn damaged_backups_bring_all_of_a_history_back_if_each_is_switched_off_when_it_may_be() {
    let (mut cluster, space, backups, digest) = with_two_damaged_backups();
    for node in [0, 1] {
        cluster.restore(&[node], &backups);
        cluster.until_former_nodes(1);
        cluster.run(seconds(3));
        // As `cluster open` does, this trusts whoever calls.
        for caller in (0..=node).rev() {
            cluster.ask(3, &admin(), &AdminRequest::Trust(info(caller).id));
            cluster.run(seconds(1));
        }
        cluster.until_former_nodes(0);
        cluster.open();
        cluster.until("it has been taken in", seconds(2), |it| !it.status(node).offers_backup);
        assert!(node == 1 || !cluster.status(node).may_be_switched_off());
        cluster.stop(node);
        cluster.start(node);
        cluster.run(seconds(2));
        if cluster.status(node).may_be_switched_off() {
            cluster.stop(node);
        }
    }
    let now = cluster.node(cluster.owners(space)[0]).space(space).unwrap().digest;
    assert_eq!(now, digest, "a node was switched off with changes that nobody else has");
    assert!(cluster.status(0).may_be_switched_off() && cluster.machines[1].node.is_none());
}

#[test]
fn damaged_backups_that_have_a_history_between_them_bring_all_of_it_back() {
    let (mut cluster, space, backups, digest) = with_two_damaged_backups();
    cluster.restore(&[0, 1], &backups);
    cluster.until_former_nodes(2);
    cluster.run(seconds(3));
    cluster.machines[1].held_label = Some("read to hand over");
    (0..2).for_each(|node| _ = cluster.ask(3, &admin(), &AdminRequest::Trust(info(node).id)));
    cluster.until_former_nodes(1);
    cluster.machines[1].held_label = None;
    cluster.until_former_nodes(0);
    cluster.open();
    cluster.until("they may be switched off", seconds(2), |it| (0..2).all(|node| !it.status(node).offers_backup));
    assert_eq!(cluster.agree(space), 1);
    assert_eq!(cluster.node(cluster.owners(space)[0]).space(space).unwrap().digest, digest);
}

#[test]
fn the_folder_of_a_removed_node_is_handed_over_although_its_index_is_built_again() {
    let mut cluster = Cluster::new(4);
    let spaces = cluster.fill(16, 5);
    let its = Vec::from_iter(spaces.into_iter().filter(|space| cluster.owners(*space).contains(&1)));
    cluster.propose(0, &[0, 2, 3]);
    cluster.until_changed();
    let backups = [SimDisk::new(0), cluster.back_up().remove(1)];
    assert!(cluster.status(1).removed);
    backups[1].shared().remove("store/index-1/checkpoint").unwrap();
    (0..4).for_each(|node| cluster.machines[node].config.map = cluster.map.clone());
    cluster.restore(&[0, 1, 2, 3], &backups);
    cluster.until_ready();
    cluster.run(seconds(2));
    cluster.ask(3, &admin(), &AdminRequest::Trust(info(1).id));
    cluster.until("it has handed over", seconds(10), |it| it.status(3).former_nodes.is_empty());
    cluster.assert_placed(&its, 5);
}

#[test]
fn a_backup_from_the_last_step_of_a_nodes_removal_is_offered() {
    let mut cluster = Cluster::new(4);
    cluster.fill(16, 5);
    cluster.propose(0, &[0, 2, 3]);
    let is_sealed = |it: &Cluster| it.status(1).transition.is_some_and(|step| step.sealed);
    cluster.until("it is sealed", seconds(60), is_sealed);
    // The step now lasts 30 s, in which the leaving node does its part.
    cluster.isolate(3);
    cluster.run(seconds(12));
    assert!(is_sealed(&cluster));
    let backups = [SimDisk::new(0), cluster.machines[1].disk.snapshot()];
    cluster.blocked.clear();
    (0..4).for_each(|node| cluster.machines[node].config.map = cluster.map.clone());
    cluster.stop(1);
    cluster.restore(&[0, 2, 3], &[]);
    cluster.until_ready();
    cluster.restore(&[1], &backups);
    cluster.until("it calls", seconds(10), |it| it.status(0).former_nodes.len() == 1);
}

#[test]
fn a_former_node_on_an_empty_folder_offers_nothing() {
    let (mut cluster, ..) = emptied_cluster();
    cluster.open();
    let nodes = cluster.map.nodes.iter().cloned().chain([info(1)]).collect();
    cluster.machines[1].config.map = ClusterMap::new(&admin(), nodes).unwrap();
    cluster.wipe(1);
    cluster.start(1);
    cluster.run(seconds(5));
    assert!(cluster.status(1).removed && !cluster.status(1).offers_backup && cluster.status(3).former_nodes.is_empty());
}

/// Nodes 0 to 2 have started empty on the first map, and saved this space. Then node 1 has been restored, with a map that
/// has nodes 1, 3 and 4, none of which has the space any more.
fn overtaken_cluster(cuts: &[(usize, usize)]) -> (Cluster, SpaceId) {
    let mut cluster = Cluster::new(3);
    let first = cluster.map.clone();
    cluster.grow_to(5);
    for nodes in [&[1, 2, 3, 4][..], &[1, 3, 4]] {
        cluster.propose(3, nodes);
        cluster.until_changed();
    }
    let (mut backups, newest) = (cluster.back_up(), std::mem::replace(&mut cluster.map, first));
    (0..5).for_each(|node| cluster.wipe(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.until_ready();
    let space = cluster.create_space("depot");
    cluster.write(0, space, 5, 10);
    cluster.run(seconds(2));
    backups.truncate(2);
    cluster.map = newest;
    (3..5).for_each(|node| cluster.machines[node].config.map = cluster.map.clone());
    cuts.iter().for_each(|(one, other)| cluster.cut(*one, *other));
    cluster.restore(&[1, 3, 4], &backups);
    cluster.until_ready();
    cluster.run(seconds(2));
    (cluster, space)
}

#[test]
fn a_node_that_hears_of_a_late_backups_map_only_at_second_hand_offers_what_it_has_saved() {
    let (cluster, _) = overtaken_cluster(&[(0, 1)]);
    assert!(cluster.status(0).removed);
    assert!(cluster.status(0).offers_backup, "a node has left without offering its folder");
}

#[test]
fn a_node_that_was_removed_while_it_was_down_offers_nothing_whatever_the_others_have_been_through() {
    let mut cluster = Cluster::new(4);
    cluster.fill(4, 2);
    cluster.stop_for_long(3);
    cluster.propose(0, &[0, 1, 2]);
    cluster.until_changed();
    for node in 0..3 {
        cluster.wipe(node);
        cluster.start(node);
        cluster.until_changed();
    }
    cluster.start(3);
    cluster.until("it has left", seconds(5), |it| it.status(3).removed);
    assert!(!cluster.status(3).offers_backup);
}

#[test]
fn nodes_that_a_late_backups_map_leaves_out_offer_what_they_have_saved() {
    let (mut cluster, space) = overtaken_cluster(&[]);
    assert_eq!(cluster.status(3).former_nodes.len(), 2, "the nodes that have left do not call");
    cluster.ask(3, &admin(), &AdminRequest::Trust(info(0).id));
    cluster.until("it has handed over", seconds(10), |it| it.status(3).former_nodes.len() == 1);
    assert_eq!(cluster.agree(space), 5);
}

#[test]
fn a_cluster_that_has_lost_nothing_wants_no_backup() {
    let (mut cluster, _, backups) = moved_cluster();
    cluster.restore(&[1], &backups);
    cluster.run(seconds(5));
    cluster.ask(3, &admin(), &AdminRequest::Trust(info(1).id));
    assert!(cluster.status(3).former_nodes.is_empty() && cluster.status(3).closure.is_empty());
}

#[test]
fn nodes_that_all_start_empty_on_a_later_map_without_the_flag_wait_for_the_only_backup() {
    let (mut cluster, spaces, backups) = moved_cluster();
    (0..3).for_each(|node| cluster.stop(node));
    PRESENT.iter().for_each(|node| cluster.wipe(*node));
    PRESENT.iter().for_each(|node| cluster.start(*node));
    cluster.until_ready();
    cluster.restore(&[1], &backups);
    cluster.trust_the_caller();
    cluster.assert_handed_over(&spaces);
}

#[test]
fn a_removed_nodes_backup_is_taken_in_by_nodes_that_have_all_started_empty_on_the_first_map() {
    let mut cluster = Cluster::new(3);
    let (first, mut spaces) = (cluster.map.clone(), cluster.fill(16, 5));
    cluster.grow_to(4);
    spaces.retain(|space| cluster.owners(*space).contains(&3));
    cluster.propose(0, &[0, 1, 2]);
    cluster.until_changed();
    let backups = cluster.back_up();
    cluster.map = first;
    (0..4).for_each(|node| cluster.wipe(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.until_ready();
    cluster.restore(&[3], &backups);
    cluster.run(seconds(2));
    assert!((0..3).all(|node| cluster.status(node).former_nodes.len() == 1), "its backup is not asked for");
    cluster.ask(0, &admin(), &AdminRequest::Trust(info(3).id));
    cluster.until("it has handed over", seconds(10), |it| it.status(0).former_nodes.is_empty());
    spaces.iter().for_each(|space| cluster.assert_closed(*space));
    cluster.open();
    cluster.until("it may be switched off", seconds(2), |it| !it.status(3).offers_backup);
    cluster.assert_placed(&spaces, 5);
}
