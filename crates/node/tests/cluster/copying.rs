//! What a copy costs, and that one space does not wait for another's.

use std::time::Duration;

use instep_model::SpaceId;
use instep_wire::End;

use crate::network::{Cluster, seconds};

fn digests_agree(cluster: &Cluster, [one, other]: [usize; 2], space: SpaceId) -> bool {
    let digest = |node| cluster.node(node).space(space).map(|it| it.digest);
    digest(one) == digest(other)
}

#[test]
fn a_small_space_is_served_while_a_large_one_is_still_being_copied() {
    let mut cluster = Cluster::new(3);
    let [small, large] = ["small", "large"].map(|name| cluster.create_space(name));
    cluster.write(0, small, 10, 100);
    for _ in 0..4 {
        drop(cluster.write(0, large, 5000, 4000));
    }
    cluster.agree(large);
    cluster.wipe(2);
    cluster.start(2);
    while !cluster.node(2).store().spaces().any(|space| space == small) || cluster.node(2).space(large).is_none() {
        cluster.step();
    }
    for node in 0..2 {
        cluster.machines[node].held_label = Some("read records");
    }
    cluster.run(seconds(1));
    assert_eq!((cluster.read(2, small), cluster.read(2, large)), (Ok(10), Err(End::Unavailable)));
    cluster.write(2, small, 1, 100);
    // The digest of the large one keeps up meanwhile.
    cluster.write(0, large, 3, 100);
    cluster.until("the digests agree", seconds(1), |it| digests_agree(it, [0, 2], large));
    assert!(!cluster.status(2).ready && cluster.status(2).recovering);

    for node in 0..2 {
        cluster.machines[node].held_label = None;
    }
    cluster.until_ready();
    assert_eq!((cluster.read(2, small), cluster.read(2, large)), (Ok(11), Ok(20_003)));
}

#[test]
fn the_bytes_before_the_digest_and_the_nodes_own_work_do_not_grow_with_the_history() {
    let costs = [2, 20].map(|depth| {
        let mut cluster = Cluster::new(4);
        let space = cluster.create_space("depot");
        let [source, _, node] = cluster.owners(space);
        let mut heads = cluster.write(source, space, 1000, 100);
        for _ in 1..depth {
            heads = heads.iter().map(|head| cluster.client.edit(head, 100)).collect();
            cluster.save(source, space, &heads);
        }
        cluster.agree(space);
        cluster.wipe(node);
        cluster.machines[node].config.scrub_trees_per_s = 0;
        cluster.machines[node].config.overlay_bytes = None;
        cluster.start(node);
        let own_reads = |it: &Cluster| it.machines[node].disk.reads() - it.machines[node].job_reads;
        let (bytes, reads) = (cluster.node_bytes, own_reads(&cluster));
        for machine in &mut cluster.machines {
            machine.held_label = Some("read records");
        }
        cluster.until("the digest is current", seconds(1), |it| digests_agree(it, [source, node], space));
        let bytes = cluster.node_bytes - bytes;
        for machine in &mut cluster.machines {
            machine.held_label = None;
        }
        cluster.until_ready();
        assert_eq!((cluster.status(node).counters.visible, cluster.agree(space)), (0, 1000));
        (bytes, own_reads(&cluster) - reads)
    });
    assert!(costs[1].0 < costs[0].0 * 21 / 20 && costs[1].1 <= costs[0].1 + 10, "{costs:?}");
}

#[test]
fn a_restart_does_not_read_a_copy_again() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.write(0, space, 5000, 4000);
    cluster.agree(space);
    cluster.wipe(2);
    cluster.start(2);
    cluster.until_ready();
    cluster.stop(2);
    let before = cluster.machines[2].disk.reads();
    cluster.start(2);
    assert!(cluster.machines[2].disk.reads() - before < 70, "{} reads", cluster.machines[2].disk.reads() - before);
    cluster.until_ready();
    assert_eq!(cluster.read(2, space), Ok(5000));
}

#[test]
fn a_copy_moves_many_megabytes_in_each_turn_of_busy_nodes() {
    const GAP: Duration = Duration::from_millis(20);
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    for _ in 0..8 {
        drop(cluster.write(0, space, 1000, 16_000));
    }
    for _ in 0..8 {
        drop(cluster.write(0, space, 8, 500_000));
    }
    cluster.agree(space);
    cluster.wipe(2);
    for machine in &mut cluster.machines {
        machine.turn_gap = GAP;
    }
    cluster.start(2);
    // At two mebibytes a turn, the records alone would take 63.
    cluster.until("it is ready", 50 * GAP, |it| it.status(2).ready);
}

#[test]
fn copies_from_many_givers_all_show_their_digests_and_bring_their_records_a_few_at_a_time() {
    let mut cluster = Cluster::new(9);
    let mut spaces = Vec::new();
    for number in 0..60 {
        let space = cluster.create_space(&format!("depot-{number}"));
        if cluster.owners(space).contains(&0) {
            cluster.write(0, space, 3, 100);
            cluster.agree(space);
            spaces.push((space, cluster.node(0).space(space).map(|it| it.digest)));
        }
    }
    cluster.wipe(0);
    for machine in &mut cluster.machines {
        machine.held_label = Some("read records");
    }
    cluster.start(0);
    cluster.run(seconds(1));
    assert!(spaces.iter().all(|(space, digest)| cluster.node(0).space(*space).map(|it| it.digest) == *digest));
    let drafts = cluster.machines[0].disk.files().iter().filter(|(path, _)| path.ends_with("/records")).count();
    let reading = |it: &Cluster| it.machines.iter().map(|machine| machine.held_jobs()).sum::<usize>();
    assert!(drafts > 3 && reading(&cluster) == 3, "{} of {drafts} copies", reading(&cluster));
    // Givers whose disks hang hold the others up only for a while.
    cluster.until("all are reading", seconds(6), |it| reading(it) == drafts);
    for machine in &mut cluster.machines {
        machine.held_label = None;
    }
    cluster.until_ready();
    assert!(spaces.iter().all(|(space, _)| cluster.read(0, *space) == Ok(3)));
}

#[test]
fn a_payload_that_the_giver_cannot_read_is_fetched_from_the_other_owner() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let photos = cluster.write(0, space, 2, 100_000);
    cluster.run(seconds(1));
    let path = cluster.payload_file(0, &photos[0]).unwrap();
    cluster.machines[0].disk.shared().open(&path).unwrap().write_at(10, b"damage").unwrap();
    cluster.wipe(2);
    cluster.cut(2, 1);
    cluster.start(2);
    cluster.until("the copy is installed", seconds(1), |it| it.node(2).store().spaces().count() > 0);
    assert_eq!(photos.iter().map(|photo| cluster.payload_file(2, photo).is_some()).collect::<Vec<_>>(), [false, true]);
    cluster.blocked.clear();
    cluster.until_ready();
    assert!(cluster.payload_file(2, &photos[0]).is_some());
}
