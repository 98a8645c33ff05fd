//! Two pledged owners that restart while no owner has some large payloads.

use instep_disk::{Disk, SimDisk};
use instep_node::{AdminRequest, Wait, WaitCause};

use crate::network::{Cluster, STEP, admin, seconds};

/// A file's path and bytes.
type Payload = (String, Vec<u8>);

/// Every node has lost the files of these payloads, and has just found that out. Nodes pledge without delay.
fn with_lost_payloads(count: usize) -> (Cluster, Vec<Payload>) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    for left in (1..=count).rev().step_by(100) {
        cluster.write(0, space, left.min(100), 100_000);
    }
    let backups = cluster.back_up();
    let payloads = payloads(&backups[0]);
    for disk in &backups {
        for (path, _) in &payloads {
            disk.remove(path).unwrap();
        }
    }
    for machine in &mut cluster.machines {
        machine.config.pledge_after = STEP;
    }
    cluster.restore(&[0, 1, 2], &backups);
    cluster.until_lost(&[0, 1, 2], count);
    (cluster, payloads)
}

/// The same a while later, when node 2 has died.
fn beside_the_dead(count: usize) -> (Cluster, Vec<Payload>) {
    let (mut cluster, payloads) = with_lost_payloads(count);
    cluster.run(seconds(2));
    cluster.open();
    cluster.stop_for_long(2);
    cluster.run(seconds(2));
    (cluster, payloads)
}

fn payloads(disk: &SimDisk) -> Vec<Payload> {
    let paths = disk.files().into_iter().map(|(path, _)| path).filter(|path| path.starts_with("payloads/"));
    paths.map(|path| (path.clone(), disk.read(&path).unwrap().unwrap())).collect()
}

impl Cluster {
    #[track_caller]
    fn until_lost(&mut self, nodes: &[usize], count: usize) {
        let is_so = |it: &Cluster| nodes.iter().all(|node| it.status(*node).lost_payloads == count as u64);
        self.until("the loss is found", seconds(10), is_so);
    }

    fn put_back(&mut self, node: usize, (path, bytes): &Payload) {
        let disk = &self.machines[node].disk;
        let file = disk.open_or_create(path).unwrap();
        file.write_at(0, bytes).and_then(|()| file.sync()).unwrap();
        disk.sync_dir(path.rsplit_once('/').unwrap().0).unwrap();
    }

    fn restart_both(&mut self) {
        for node in 0..2 {
            self.stop(node);
        }
        for node in 0..2 {
            self.start(node);
        }
    }

    #[track_caller]
    fn until_both_are_ready(&mut self) {
        self.until("both are ready", seconds(10), |it| (0..2).all(|node| it.status(node).ready));
    }
}

#[test]
fn both_can_restart_the_moment_that_they_have_found_a_payload_lost() {
    let (mut cluster, _) = with_lost_payloads(1);
    cluster.until("they are whole", seconds(1), |it| (0..3).all(|node| !it.status(node).has_loss));
    cluster.stop_for_long(2);
    cluster.restart_both();
    cluster.until_both_are_ready();
}

#[test]
fn both_can_restart_the_moment_that_the_map_has_changed() {
    let (mut cluster, _) = beside_the_dead(1);
    cluster.map = cluster.map.begin_era(&admin(), 0, 0).unwrap();
    cluster.ask(0, &admin(), &AdminRequest::Propose(cluster.map.clone()));
    cluster.until("the map has changed", seconds(70), Cluster::has_changed_map);
    cluster.restart_both();
    cluster.until_both_are_ready();
}

#[test]
fn a_node_that_has_heard_of_a_payloads_return_does_not_recall_its_loss() {
    let (mut cluster, payloads) = beside_the_dead(1);
    let old = cluster.machines[0].disk.snapshot();
    cluster.machines[1].held_label = Some("sync payloads");
    cluster.put_back(2, &payloads[0]);
    // Node 1 hears of it before the pledges have ended.
    cluster.cut(0, 2);
    cluster.cannot_dial.insert((2, 1));
    cluster.start(2);
    cluster.until_lost(&[1], 0);
    cluster.stop(2);
    cluster.rewind(0, &old);
    cluster.restart_both();
    let is_given_up = |it: &Cluster| (0..2).any(|node| it.status(node).lost_payloads > 0);
    assert_eq!(cluster.within(seconds(10), is_given_up), None);
    cluster.machines[1].held_label = None;
    cluster.cannot_dial.clear();
    cluster.blocked.clear();
    cluster.start(2);
    cluster.until_ready();
}

#[test]
fn both_can_restart_although_one_of_several_lost_payloads_is_put_back_meanwhile() {
    let (mut cluster, payloads) = beside_the_dead(3);
    cluster.put_back(0, &payloads[1]);
    cluster.restart_both();
    cluster.until_both_are_ready();
    cluster.until_lost(&[0, 1], 2);
}

#[test]
fn both_can_restart_while_one_of_several_lost_payloads_is_coming_back() {
    let cluster = restart_while_one_is_coming_back(2);
    assert!((0..2).all(|node| cluster.status(node).ready), "{:?}", [0, 1].map(|node| cluster.status(node)));
}

/// A limit: the ledger names so many only as a whole.
#[test]
fn with_over_a_thousand_both_say_that_they_wait_for_the_third_and_go_on_when_it_is_back() {
    let mut cluster = restart_while_one_is_coming_back(1002);
    for (node, partner) in [(0, 1), (1, 0)] {
        let waits = [Wait { peer: partner, cause: WaitCause::Payloads }, Wait { peer: 2, cause: WaitCause::Pledge }];
        assert_eq!(cluster.status(node).waits, waits);
    }
    cluster.start(2);
    cluster.until("all are ready", seconds(10), |it| (0..3).all(|node| it.status(node).ready));
}

fn restart_while_one_is_coming_back(count: usize) -> Cluster {
    let (mut cluster, payloads) = beside_the_dead(count);
    cluster.machines[1].held_label = Some("sync payloads");
    cluster.put_back(0, &payloads[0]);
    cluster.until_lost(&[1], count - 1);
    cluster.machines[1].held_label = None;
    cluster.restart_both();
    cluster.run(seconds(10));
    cluster
}
