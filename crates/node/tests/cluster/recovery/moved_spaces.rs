//! The spaces that a node keeps after they have moved away, since another node has missed that change of map.

use instep_disk::SimDisk;
use instep_model::SpaceId;

use crate::network::{Cluster, admin, seconds};

/// Node 3 has been added while node 2 was down. Also gives the spaces that node 1 has lost to it, of five objects each.
pub(super) fn with_moved_spaces() -> (Cluster, Vec<SpaceId>) {
    let mut cluster = Cluster::new(3);
    let mut spaces = cluster.fill(16, 5);
    cluster.stop(2);
    cluster.grow_to(4);
    cluster.start(2);
    cluster.until_changed();
    for node in 0..4 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    spaces.retain(|space| !cluster.owners(*space).contains(&1));
    assert!(!spaces.is_empty());
    (cluster, spaces)
}

impl Cluster {
    pub(super) fn rebuild_index(&mut self, node: usize) {
        self.run(seconds(2));
        self.stop(node);
        let disk = &self.machines[node].disk;
        let (checkpoint, _) = disk.files().into_iter().find(|(path, _)| path.ends_with("/checkpoint")).unwrap();
        disk.shared().remove(&checkpoint).unwrap();
        self.start(node);
        self.until_ready();
    }

    /// Its index gets past the records of moved spaces only with a later change.
    pub(super) fn write_beside_node_1(&mut self) {
        let is_its = |name: &String| self.owners(SpaceId::named(&admin().id(), name)).contains(&1);
        self.create_space(&(0..).map(|number| format!("other{number}")).find(is_its).unwrap());
    }

    /// Tells node 1 what all the others have, as its driver would.
    fn tell_of_owners(&mut self) {
        self.run(seconds(5));
        let words = [0, 2, 3].map(|node| self.node(node).report().word());
        self.machines[1].node.as_mut().unwrap().hear_owners(&words);
        self.run(seconds(10));
    }

    /// Loses all disks, and restores node 1 alone.
    #[track_caller]
    pub(super) fn assert_restored_from(&mut self, backup: SimDisk, spaces: &[SpaceId]) {
        self.restore(&[0, 1, 2, 3], &[SimDisk::new(0), backup]);
        self.until_ready();
        assert!(spaces.iter().all(|space| self.status(1).kept_spaces.contains(space)));
        self.restore_kept_spaces();
        let is_back = |space: &SpaceId| self.node(self.owners(*space)[0]).space(*space).is_some();
        assert!(spaces.iter().all(is_back), "a space that had moved has not come back");
        for space in spaces {
            assert_eq!(self.agree(*space), 5);
        }
    }
}

#[test]
fn a_backup_brings_back_the_spaces_that_had_moved_before_its_index_was_built_again() {
    for how in ["kept", "built again", "built again, and the ledger is lost"] {
        let (mut cluster, spaces) = with_moved_spaces();
        if how != "kept" {
            cluster.rebuild_index(1);
        }
        cluster.write_beside_node_1();
        let backup = cluster.back_up().remove(1);
        if how.contains("ledger") {
            for name in ["ledger-0", "ledger-1"] {
                backup.shared().remove(name).unwrap();
            }
        }
        cluster.assert_restored_from(backup, &spaces);
    }
}

#[test]
fn spaces_that_a_new_index_has_left_out_are_dropped_after_the_next_change_that_all_see() {
    let (mut cluster, spaces) = with_moved_spaces();
    cluster.rebuild_index(1);
    cluster.grow_to(5);
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn a_space_that_a_new_index_has_left_out_and_that_comes_back_is_indexed_once() {
    let (mut cluster, spaces) = with_moved_spaces();
    cluster.rebuild_index(1);
    cluster.propose(0, &[0, 1, 2]);
    cluster.until_changed();
    cluster.rebuild_index(1);
    cluster.assert_placed(&spaces, 5);
    cluster.run(seconds(2));
    assert_eq!(instep_node::verify(cluster.machines[1].disk.snapshot().shared()).unwrap().problems, [""; 0]);
}

#[test]
fn a_copy_that_is_dropped_on_its_owners_word_can_come_back() {
    for has_new_index in [false, true] {
        let (mut cluster, spaces) = with_moved_spaces();
        if has_new_index {
            cluster.rebuild_index(1);
        }
        cluster.tell_of_owners();
        assert_eq!(cluster.status(1).former_spaces, 0);
        cluster.assert_placed(&spaces, 5);
        cluster.propose(0, &[0, 1, 2]);
        cluster.until_changed();
        cluster.assert_placed(&spaces, 5);
    }
}

#[test]
fn a_former_owner_that_has_lost_its_log_removes_the_payloads_that_nothing_names() {
    let (mut cluster, spaces) = with_moved_spaces();
    cluster.run(seconds(2));
    cluster.stop(1);
    let disk = &cluster.machines[1].disk;
    for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with("store/")) {
        disk.shared().remove(&path).unwrap();
    }
    cluster.start(1);
    cluster.until_ready();
    cluster.assert_placed(&spaces, 5);
}

#[test]
fn a_former_owner_drops_its_copy_while_one_owner_is_cut_off_once_two_have_erased_something() {
    let (mut cluster, spaces) = with_moved_spaces();
    cluster.isolate(2);
    cluster.run(seconds(20));
    cluster.tell_of_owners();
    assert_eq!(cluster.status(1).former_spaces, spaces.len() as u64, "they stand in for the third copies");

    let note = cluster.write(0, spaces[0], 1, 100).remove(0);
    let change = instep_model::Change::purge(&admin(), &note.root(spaces[0]).unwrap()).unwrap();
    let purge = [instep_wire::Record { ty: note.ty, nonce: None, change }];
    cluster.offer_as(&admin(), 0, spaces[0], &purge);
    cluster.run(seconds(2));
    let word = cluster.node(0).report().word();
    cluster.machines[1].node.as_mut().unwrap().hear_owners(&[word]);
    cluster.run(seconds(10));
    assert_eq!(cluster.status(1).former_spaces, spaces.len() as u64, "one owner's word is too little");
    cluster.tell_of_owners();
    assert_eq!(cluster.status(1).former_spaces, spaces.len() as u64 - 1, "the old copy stays");
}

#[test]
fn a_former_owner_keeps_and_lists_its_copy_once_the_owners_have_lost_data() {
    for how in ["running", "stopped", "paused"] {
        let (mut cluster, spaces) = with_moved_spaces();
        let backups = cluster.back_up();
        cluster.run(seconds(5));
        let sound_words = [0, 2, 3].map(|node| cluster.node(node).report().word());
        match how {
            "stopped" => cluster.stop(1),
            "paused" => cluster.freeze(1),
            _ => {}
        }
        cluster.restore(&[0, 2, 3], &backups);
        cluster.run(seconds(5));
        if how == "paused" {
            let losses = cluster.status(0).closure.losses().collect();
            cluster.ask(0, &admin(), &instep_node::AdminRequest::Open(losses));
            cluster.run(seconds(5));
            // In a larger cluster the owners would not wait for it, and could answer before any peer does.
            let words = sound_words.map(|word| {
                let past_losses = cluster.node(word.status.index.into()).report().word().past_losses;
                instep_node::OwnersWord { past_losses, ..word }
            });
            cluster.thaw(1);
            cluster.machines[1].node.as_mut().unwrap().hear_owners(&words);
        } else {
            cluster.open();
        }
        cluster.run(seconds(5));
        if how == "stopped" {
            cluster.start(1);
        }
        cluster.until_ready();
        cluster.open();
        cluster.tell_of_owners();
        let kept = cluster.status(1).kept_spaces;
        assert!(spaces.iter().all(|space| kept.contains(space)), "{how}");
    }
}

/// Gives how many problems and notes there are after the harm.
fn verify_a_removed_node_after(harm: impl FnOnce(&SimDisk, &str)) -> [usize; 2] {
    let mut cluster = Cluster::new(4);
    let space = cluster.create_space("depot");
    let node = cluster.owners(space)[0];
    let photo = cluster.write(node, space, 1, 100_000).remove(0);
    cluster.run(seconds(2));
    let staying = Vec::from_iter((0..4).filter(|other| *other != node));
    cluster.propose(staying[0], &staying);
    cluster.until_changed();
    let file = cluster.payload_file(node, &photo).unwrap();
    let backup = cluster.back_up().remove(node);
    assert!(cluster.status(node).removed && findings(&backup) == [0, 0]);
    harm(&backup, &file);
    let found = findings(&backup);
    assert_eq!(findings(&backup), found, "the repair has taken the payload away");
    found
}

fn findings(disk: &SimDisk) -> [usize; 2] {
    let report = instep_node::verify(disk.shared()).unwrap();
    [report.problems.len(), report.notes.len()]
}

fn damage(disk: &SimDisk, file: &str) {
    disk.shared().open(file).unwrap().write_at(50_000, b"damage").unwrap();
}

#[test]
fn verify_finds_a_damaged_payload_in_the_folder_of_a_removed_node() {
    assert_eq!(verify_a_removed_node_after(damage), [1, 0]);
}

#[test]
fn verify_notes_a_missing_payload_in_the_folder_of_a_removed_node() {
    assert_eq!(verify_a_removed_node_after(|disk, file| disk.shared().remove(file).unwrap()), [0, 1]);
}

#[test]
fn verify_notes_a_damaged_payload_of_a_space_that_has_moved_until_that_is_dropped() {
    let (mut cluster, spaces) = with_moved_spaces();
    let disk = cluster.machines[1].disk.clone();
    assert_eq!(findings(&disk.snapshot()), [0, 0]);
    let moved = spaces.iter().find(|space| !cluster.owners(**space).contains(&1)).unwrap();
    let (file, _) = disk.files().into_iter().find(|(path, _)| path.starts_with(&format!("payloads/{moved}"))).unwrap();
    disk.flip_byte(&file, 10);
    assert_eq!(findings(&disk.snapshot()), [0, 1]);
    cluster.grow_to(5);
    cluster.run(seconds(2));
    assert_eq!(findings(&disk.snapshot()), [0, 0]);
}
