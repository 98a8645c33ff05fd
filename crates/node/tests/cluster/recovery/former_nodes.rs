//! Restoring from the folders of nodes that the newest map leaves out.

use instep_disk::SimDisk;
use instep_model::{Digest, SpaceId};
use instep_wire::Verdict;

use super::closures::damage_log;
use crate::{
    client::writer,
    network::{Cluster, admin, seconds},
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
    for node in 0..7 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    (cluster, spaces, backups)
}

/// The same, once the map's nodes have been restored with nothing. The removed ones are off.
fn emptied_cluster() -> (Cluster, Vec<SpaceId>, Vec<SimDisk>) {
    let (mut cluster, spaces, backups) = moved_cluster();
    for node in 0..3 {
        cluster.stop(node);
    }
    cluster.restore(&PRESENT, &[]);
    cluster.until_ready();
    (cluster, spaces, backups)
}

impl Cluster {
    #[track_caller]
    fn assert_restores(&mut self, folders: &[SimDisk], spaces: &[SpaceId]) {
        let restored = self.restore_from(folders);
        assert!(restored.incomplete.is_empty() && restored.lacking_payloads.is_empty(), "{restored:?}");
        self.until_ready();
        for space in spaces {
            self.assert_closed(*space);
        }
        self.open();
        self.assert_placed(spaces, 5);
    }
}

#[test]
fn a_removed_node_that_is_started_on_its_backup_adds_nothing_until_the_operator_restores_its_folder() {
    let (mut cluster, spaces, mut backups) = moved_cluster();
    backups.push(cluster.back_up().remove(3));
    cluster.restore(&Vec::from_iter(0..7), &backups);
    cluster.until_ready();
    cluster.run(seconds(5));
    let is_back = |it: &Cluster, space: SpaceId| it.node(it.owners(space)[0]).space(space).is_some();
    assert!(!spaces.iter().all(|space| is_back(&cluster, *space)));
    cluster.assert_restores(&[cluster.machines[1].disk.clone()], &spaces);
}

#[test]
fn a_folder_is_restored_after_the_opening_and_again_after_a_further_loss() {
    let (mut cluster, spaces, backups) = emptied_cluster();
    cluster.open();
    let newer = cluster.create_space("newer");
    cluster.restore_from(&backups[1..2]);
    assert_eq!(cluster.read(cluster.owners(newer)[0], newer), Ok(0), "a space that no source has was closed");
    cluster.assert_restores(&backups[1..2], &spaces);
    cluster.restore(&PRESENT, &[]);
    cluster.assert_restores(&backups[1..2], &spaces);
}

#[test]
fn all_that_is_readable_of_a_damaged_folder_is_restored() {
    for is_set_apart in [false, true] {
        let (mut cluster, spaces, backups) = emptied_cluster();
        damage_log(&backups[1], 4);
        if is_set_apart {
            instep_node::verify(backups[1].shared()).unwrap();
        }
        assert!(!cluster.restore_from(&backups[1..2]).damage.is_empty());
        let objects =
            |space: &SpaceId| cluster.node(cluster.owners(*space)[0]).space(*space).map_or(0, |it| it.objects);
        assert!(spaces.iter().filter(|space| objects(space) == 5).count() >= spaces.len() - 1);
    }
}

#[test]
fn a_damaged_folder_restores_a_history_that_takes_several_offers() {
    let mut cluster = Cluster::new(4);
    let is_of_node_1 = |name: &String| cluster.owners(SpaceId::named(&admin().id(), name)).contains(&1);
    let names = Vec::from_iter((0..).map(|number| format!("s{number}")).filter(is_of_node_1).take(2));
    let [harmed, space] = [0, 1].map(|at| cluster.create_space(&names[at]));
    cluster.write(1, harmed, 300, 1000);
    // All later changes have to wait for the first one's payload.
    let mut history = vec![cluster.client.create(&writer(), space, 100_000)];
    for _ in 0..60 {
        history.push(cluster.client.edit(history.last().unwrap(), 10_000));
    }
    for change in &history {
        cluster.save(1, space, std::slice::from_ref(change));
    }
    let digest = cluster.node(1).space(space).unwrap().digest;
    let backups = cluster.back_up();
    damage_log(&backups[1], 1);
    cluster.propose(0, &[0, 2, 3]);
    cluster.until_changed();
    for node in 0..4 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    cluster.stop(1);
    cluster.restore(&[0, 2, 3], &[]);
    cluster.until_ready();
    cluster.restore_from(&backups[1..2]);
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
    for node in 0..7 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    for node in 0..3 {
        cluster.stop(node);
    }
    cluster.restore(&PRESENT, &[]);
    cluster.until_ready();
    (cluster, space, backups, digest)
}

#[test]
fn damaged_folders_that_have_a_history_between_them_bring_all_of_it_back() {
    let (mut cluster, space, backups, digest) = with_two_damaged_backups();
    assert_eq!(cluster.restore_from(&backups[..1]).incomplete.len(), 1);
    assert_eq!(cluster.restore_from(&backups[..2]).incomplete.len(), 0);
    assert_eq!(cluster.agree(space), 1);
    assert_eq!(cluster.node(cluster.owners(space)[0]).space(space).unwrap().digest, digest);
}

#[test]
fn the_folder_of_a_removed_node_is_restored_although_its_index_was_built_again() {
    let mut cluster = Cluster::new(4);
    let spaces = cluster.fill(16, 5);
    let its = Vec::from_iter(spaces.into_iter().filter(|space| cluster.owners(*space).contains(&1)));
    cluster.propose(0, &[0, 2, 3]);
    cluster.until_changed();
    let backups = [SimDisk::new(0), cluster.back_up().remove(1)];
    assert!(cluster.status(1).removed);
    backups[1].shared().remove("store/index-1/checkpoint").unwrap();
    for node in 0..4 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    cluster.restore(&[0, 1, 2, 3], &backups);
    cluster.until_ready();
    cluster.assert_restores(&[cluster.machines[1].disk.clone()], &its);
}

#[test]
fn a_folder_from_the_last_step_of_a_nodes_removal_is_restored() {
    let mut cluster = Cluster::new(4);
    let mut its = cluster.fill(16, 5);
    its.retain(|space| cluster.owners(*space).contains(&1));
    cluster.propose(0, &[0, 2, 3]);
    let is_sealed = |it: &Cluster| it.status(1).transition.is_some_and(|step| step.sealed);
    cluster.until("it is sealed", seconds(60), is_sealed);
    // The step now lasts 30 s, in which the leaving node does its part.
    cluster.isolate(3);
    cluster.run(seconds(12));
    assert!(is_sealed(&cluster));
    let backups = [SimDisk::new(0), cluster.machines[1].disk.snapshot()];
    cluster.blocked.clear();
    for node in 0..4 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    cluster.stop(1);
    cluster.restore(&[0, 2, 3], &[]);
    cluster.until_ready();
    cluster.assert_restores(&backups[1..], &its);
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
    for node in 0..5 {
        cluster.wipe(node);
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    let space = cluster.create_space("depot");
    cluster.write(0, space, 5, 10);
    cluster.run(seconds(2));
    backups.truncate(2);
    cluster.map = newest;
    for node in 3..5 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    for (one, other) in cuts {
        cluster.cut(*one, *other);
    }
    cluster.restore(&[1, 3, 4], &backups);
    cluster.until_ready();
    cluster.run(seconds(2));
    (cluster, space)
}

#[test]
fn a_node_that_a_late_backups_map_leaves_out_keeps_what_it_has_saved_even_if_it_hears_so_at_second_hand() {
    for cuts in [&[][..], &[(0, 1)]] {
        let (mut cluster, space) = overtaken_cluster(cuts);
        assert!(cluster.status(0).removed);
        cluster.restore_from(&[cluster.machines[0].disk.clone()]);
        assert_eq!(cluster.agree(space), 5);
    }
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
    for node in 0..4 {
        cluster.wipe(node);
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    cluster.assert_restores(&backups[3..], &spaces);
}

/// Node 1 is replaced, and the others are restored from before that. Says whether a process with its key is then sent a space.
fn a_replaced_key_reads(has_new_file: bool) -> bool {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let backups = cluster.back_up();
    cluster.add_machine();
    cluster.propose(0, &[0, 2, 3]);
    cluster.machines[3].config.map = cluster.map.clone();
    cluster.start(3);
    cluster.until_changed();
    for node in [1, 3] {
        cluster.stop(node);
    }
    for node in [0, 2].into_iter().filter(|_| has_new_file) {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    cluster.restore(&[0, 2], &backups);
    cluster.wipe(1);
    cluster.start(1);
    cluster.run(seconds(30));
    let change = [cluster.client.create(&writer(), space, 10)];
    assert_ne!(
        cluster.decide(0, space, &change),
        [Verdict::Saved],
        "the space is open before the operator has said so"
    );
    cluster.node(1).space(space).is_some()
}

#[test]
fn folders_that_are_put_back_send_nothing_to_a_key_that_the_cluster_file_has_replaced() {
    assert!(!a_replaced_key_reads(true));
}

/// A limit: nothing that those nodes have says that the key has been replaced.
#[test]
fn with_a_cluster_file_of_their_own_time_they_do_but_save_nothing_new() {
    assert!(a_replaced_key_reads(false));
}
