//! Backlogs wait their turn, long batches go ahead of their rounds, and a node keeps within its memory and its disk.

use instep_model::SpaceId;
use instep_node::Memory;
use instep_wire::{ConnId, Record, Verdict};

use crate::{
    client::writer,
    network::{Cluster, STEP, admin, key, seconds},
};

impl Cluster {
    /// Offers node 0 so many changes of 10 kB, six at a time.
    fn offer_backlog(&mut self, space: SpaceId, changes: usize) -> (ConnId, Vec<Record>) {
        let conn = self.connect(0, writer().id());
        let records = Vec::from_iter((0..changes).map(|_| self.client.create(&writer(), space, 10_000)));
        for some in records.chunks(6) {
            self.offer_on(conn, space, some);
        }
        (conn, records)
    }

    fn count_saved(&self, (conn, records): &(ConnId, Vec<Record>)) -> usize {
        records.iter().filter(|record| self.verdict(*conn, record) == Some(Verdict::Saved)).count()
    }
}

/// A cluster in which saves take so long that a window stays narrow.
fn with_slow_co_owners(steps: u32) -> (Cluster, [SpaceId; 2]) {
    let mut cluster = Cluster::new(3);
    let spaces = ["crew", "office"].map(|name| cluster.create_space(name));
    for machine in &mut cluster.machines[1..] {
        machine.turn_gap = steps * STEP;
    }
    (cluster, spaces)
}

#[test]
fn a_revocation_and_another_spaces_write_overtake_a_backlog() {
    let (mut cluster, [crew, office]) = with_slow_co_owners(100);
    let backlog = cluster.offer_backlog(crew, 600);
    cluster.run(10 * STEP);
    assert!(cluster.status(0).strain.held_bytes > 5_000_000);
    drop(cluster.write(0, office, 1, 100));
    let revocation = cluster.client.set_role(crew, &key(7), None);
    cluster.offer_on(backlog.0, crew, std::slice::from_ref(&revocation));
    cluster.until("it is saved", seconds(1), |it| it.verdict(backlog.0, &revocation) == Some(Verdict::Saved));
    assert!(cluster.count_saved(&backlog) < 100);
}

#[test]
fn spaces_get_equal_shares_however_many_devices_they_have() {
    let (mut cluster, [crew, office]) = with_slow_co_owners(10);
    let crowd = Vec::from_iter((0..4).map(|_| cluster.offer_backlog(crew, 120)));
    let single = cluster.offer_backlog(office, 120);
    let visible = |it: &Cluster, (_, records): &(ConnId, Vec<Record>), space| {
        records.iter().filter(|record| it.shows(0, space, record)).count()
    };
    cluster.until("half is saved", seconds(10), |it| visible(it, &single, office) >= 30);
    let of_crew = Vec::from_iter(crowd.iter().map(|backlog| visible(&cluster, backlog, crew)));
    assert!(of_crew.iter().sum::<usize>() <= visible(&cluster, &single, office) + 24, "{of_crew:?}");
}

#[test]
fn a_long_batch_crosses_two_links_and_no_ship_has_its_records() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let (batch, before) = (cluster.batch(space, 300, 10_000), cluster.node_bytes);
    let conn = cluster.offer_batch(0, space, &batch);
    assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
    assert_eq!(cluster.agree(space), 300);
    cluster.run(seconds(1));
    assert!(cluster.node_bytes - before < 6_500_000, "{}", cluster.node_bytes - before);
    assert!(cluster.longest_node_frame < 300_000, "{}", cluster.longest_node_frame);
}

#[test]
fn a_co_owner_that_loses_its_stage_at_any_moment_gets_the_batch_in_full() {
    for (steps, loses_only_its_links) in (1..26).step_by(2).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let batch = cluster.batch(space, 40, 10_000);
        let conn = cluster.offer_batch(0, space, &batch);
        cluster.run(steps * STEP);
        if loses_only_its_links {
            cluster.freeze(2);
            cluster.thaw(2);
        } else {
            cluster.stop(2);
            cluster.start(2);
        }
        assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
        assert_eq!(cluster.agree(space), 40);
    }
}

#[test]
fn a_stream_that_refers_to_a_lapsed_stage_is_made_again() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let batch = cluster.batch(space, 40, 10_000);
    let conn = cluster.offer_batch(0, space, &batch);
    cluster.until("it is logged", seconds(1), |it| it.status(0).unsaved > 0);
    // The reference reaches node 2 only by way of node 1, and after a restart.
    cluster.machines[1].turn_gap = 500 * STEP;
    cluster.stop(2);
    cluster.cut(0, 2);
    cluster.start(2);
    assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
    cluster.machines[1].turn_gap = STEP;
    cluster.until("node 2 has it", seconds(10), |it| it.status(2).log_bytes > 400_000);
    cluster.blocked.clear();
    assert_eq!(cluster.agree(space), 40);
}

#[test]
fn the_smallest_node_saves_a_batch_beyond_its_budgets() {
    let mut cluster = Cluster::cold(3, 0);
    for machine in &mut cluster.machines {
        machine.config.fit_into(Memory::of(Memory::LEAST_BYTES).unwrap());
    }
    cluster.start_with(cluster.map.clone());
    let space = cluster.create_space("depot");
    let batch = cluster.batch(space, 1200, 15_000);
    let conn = cluster.offer_batch(0, space, &batch);
    assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
    assert_eq!(cluster.agree(space), 1200);
}

#[test]
fn a_runaway_space_stops_before_its_neighbours_and_can_still_be_revoked_in() {
    let mut cluster = Cluster::new(3);
    let [runaway, small] = ["runaway", "small"].map(|name| cluster.create_space(name));
    for machine in &cluster.machines {
        machine.disk.set_capacity(Some(120 << 20));
    }
    let is_taken = |cluster: &mut Cluster, node| {
        let records = Vec::from_iter((0..100).map(|_| cluster.client.create(&writer(), runaway, 15_000)));
        let verdicts = cluster.decide(node, runaway, &records);
        cluster.run(250 * STEP);
        verdicts[0] == Verdict::Saved
    };
    while (0..3).any(|node| is_taken(&mut cluster, node)) {}
    for node in 0..3 {
        let status = cluster.status(node);
        assert!(status.ready && status.spaces_unavailable == 1, "{status:?}");
        assert_eq!(status.strain.stopped_spaces, [runaway]);
        drop(cluster.write(node, small, 1, 300_000));
    }
    let revocation = cluster.client.set_role(runaway, &writer(), None);
    let conn = cluster.offer_as(&admin(), 0, runaway, std::slice::from_ref(&revocation));
    assert_eq!(cluster.await_verdict(conn, &[revocation]), Verdict::Saved);
}

#[test]
fn a_refill_leaves_a_slow_giver() {
    for slow in [0, 1] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        drop(cluster.write(0, space, 1000, 10_000));
        cluster.agree(space);
        cluster.wipe(2);
        cluster.slow_copies_from = Some(slow);
        cluster.start(2);
        cluster.until("it is refilled", seconds(3), |it| it.status(2).ready);
    }
}

#[test]
fn peers_find_a_node_late_whose_answers_stall() {
    let mut cluster = Cluster::new(3);
    cluster.create_space("depot");
    cluster.machines[2].turn_gap = 600 * STEP;
    cluster.run(seconds(8));
    let late = Vec::from_iter(cluster.status(0).peers.iter().map(|peer| peer.late_percent));
    assert!(late[0] == 0 && late[1] >= 10, "{late:?}");
}
