//! A batch is saved, refused, kept, shipped and shown whole.

use std::time::Duration;

use instep_model::{Change, Role, SpaceId};
use instep_wire::{
    BatchName, ConnId, Offered, Record, Refusal, ToNode, Verdict, encode,
    limits::{BATCH_BYTES, BATCH_CHANGES},
};

use crate::{
    client::writer,
    damage::damage,
    network::{Cluster, key, seconds},
};

fn encoded(records: &[Record], mut bytes: Vec<u8>) -> Vec<u8> {
    for record in records {
        record.encode(&mut bytes);
    }
    bytes
}

impl Cluster {
    /// New objects, each with an edit.
    pub fn batch(&mut self, space: SpaceId, objects: usize, len: usize) -> Vec<Record> {
        let created: Vec<_> = (0..objects).map(|_| self.client.create(&writer(), space, len)).collect();
        let edits: Vec<_> = created.iter().map(|record| self.client.edit(record, 10)).collect();
        [created, edits].concat()
    }

    pub fn offer_batch(&mut self, node: usize, space: SpaceId, batch: &[Record]) -> ConnId {
        if batch.len() > 500 {
            return self.offer_parts(node, space, batch, 0..batch.len());
        }
        let (conn, mut header) = (self.connect(node, writer().id()), Vec::new());
        Offered::begin_batch(&mut header, batch.len());
        self.send(conn, encode(&ToNode::Offer { space, standing: None, records: encoded(batch, header).into() }));
        conn
    }

    fn offer_parts(&mut self, node: usize, space: SpaceId, all: &[Record], some: std::ops::Range<usize>) -> ConnId {
        let (conn, bytes) = (self.connect(node, writer().id()), encoded(all, Vec::new()).len() as u32);
        let batch = BatchName { last: all[all.len() - 1].change.id(), changes: all.len() as u32, bytes };
        for at in (some.start..some.end.max(some.start + 1)).step_by(200) {
            let records = encoded(&all[at..some.end.min(at + 200)], Vec::new()).into();
            self.send(conn, encode(&ToNode::OfferPart { space, standing: None, batch, after: at as u32, records }));
        }
        conn
    }

    #[track_caller]
    pub fn await_verdict(&mut self, conn: ConnId, batch: &[Record]) -> Verdict {
        let last = &batch[batch.len() - 1];
        self.until("a verdict", seconds(10), |it| it.verdict(conn, last).is_some());
        self.verdict(conn, last).unwrap()
    }

    /// Runs for a while, in which every node shows all of a batch or none, and says how many show all in the end.
    #[track_caller]
    fn watch(&mut self, space: SpaceId, batch: &[Record], time: Duration) -> usize {
        let mut showing = 0;
        for _ in 0..time.as_millis() {
            self.step();
            showing = 0;
            for node in self.live() {
                let samples = [0, batch.len() / 2 - 1, batch.len() / 2, batch.len() - 1];
                let shown = samples.map(|at| self.shows(node, space, &batch[at]));
                assert!(shown == [shown[0]; 4], "node {node} shows a part of a batch: {shown:?}");
                showing += usize::from(shown[0]);
            }
        }
        showing
    }
}

#[test]
fn ten_thousand_changes_appear_in_one_step_on_every_owner_and_on_one_that_refills() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    // Longer than a frame, and than the window of a stream.
    let batch = cluster.batch(space, 5000, 3500);
    let conn = cluster.offer_batch(0, space, &batch);
    assert_eq!(cluster.watch(space, &batch, Duration::from_millis(300)), 3);
    assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
    for node in [0, 1] {
        cluster.stop(node);
        cluster.start(node);
        cluster.until_ready();
    }
    cluster.wipe(2);
    cluster.start(2);
    assert_eq!(cluster.watch(space, &batch, seconds(2)), 3);
    assert_eq!(cluster.agree(space), 5000);
}

#[test]
fn a_batch_waits_for_all_its_payloads_and_nothing_else_does() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let mut batch = cluster.batch(space, 100, 20_000);
    batch.insert(1, cluster.client.create(&writer(), space, 3 << 20));
    let conn = cluster.offer_batch(0, space, &batch);
    cluster.write(0, space, 1, 10);
    assert!(batch.iter().all(|record| !cluster.shows(0, space, record)));
    cluster.until("it shows", seconds(5), |it| it.shows(0, space, &batch[200]));
    for record in &batch[..101] {
        assert!((0..3).filter(|node| cluster.payload_file(*node, record).is_some()).count() >= 2);
    }
    assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
    assert_eq!(cluster.agree(space), 102);
}

#[test]
fn one_bad_change_keeps_its_whole_batch_out() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let reader = cluster.client.set_role(space, &key(7), Some(Role::Reader));
    cluster.save(0, space, &[reader]);
    let (foreign, unsaved) = (cluster.client.create(&key(7), space, 10), cluster.client.create(&writer(), space, 10));
    let orphan = cluster.client.edit(&unsaved, 10);
    let mut body = unsaved.change.clone().into_body();
    body.signature.0[0] ^= 1;
    let forged = Record { change: Change::new(unsaved.change.tree(), body).unwrap(), ..unsaved };
    let cases = [
        (foreign, Verdict::Refused(Refusal::NotPermitted)),
        (forged, Verdict::Refused(Refusal::Invalid)),
        (orphan, Verdict::ParentMissing),
    ];
    for (bad, verdict) in cases {
        for objects in [2, 400] {
            let mut batch = cluster.batch(space, objects, 10);
            batch.insert(objects, bad.clone());
            let conn = cluster.offer_batch(0, space, &batch);
            assert_eq!(cluster.await_verdict(conn, &batch), verdict);
        }
    }
    assert_eq!(cluster.agree(space), 0);
}

#[test]
fn a_batch_beyond_either_limit_is_refused_at_its_first_part() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let refused = Some(Verdict::Refused(Refusal::Invalid));
    for (more_changes, more_bytes, verdict) in [(0, 0, None), (1, 0, refused), (0, 1, refused)] {
        let (conn, part) = (cluster.connect(0, writer().id()), cluster.batch(space, 1, 10));
        let (changes, bytes) = ((BATCH_CHANGES + more_changes) as u32, (BATCH_BYTES + more_bytes) as u32);
        let batch = BatchName { last: part[1].change.id(), changes, bytes };
        let records = encoded(&part[..1], Vec::new()).into();
        cluster.send(conn, encode(&ToNode::OfferPart { space, standing: None, batch, after: 0, records }));
        cluster.run(seconds(1));
        assert_eq!(cluster.verdict(conn, &part[1]), verdict);
    }
}

#[test]
fn a_long_batch_goes_on_over_a_new_connection_and_its_verdict_can_be_asked_for_again() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let batch = cluster.batch(space, 500, 10);
    let conn = cluster.offer_parts(0, space, &batch, 0..600);
    assert_eq!(cluster.watch(space, &batch, Duration::from_millis(100)), 0);
    cluster.close(conn);
    for some in [500..1000, 0..0] {
        let conn = cluster.offer_parts(0, space, &batch, some);
        assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
    }
    assert_eq!(cluster.agree(space), 500);
}

#[test]
fn a_log_that_is_torn_or_damaged_inside_an_unsaved_batch_keeps_none_of_it() {
    for (harmed, is_followed) in [(0, false), (3, false), (7, false), (0, true), (3, true), (7, true)] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        cluster.agree(space);
        // The co-owners answer rounds, and lose all that they are sent.
        for node in 1..3 {
            cluster.machines[node].disk_hangs = true;
        }
        let batch = cluster.batch(space, 4, 10);
        cluster.offer_batch(0, space, &batch);
        cluster.run(Duration::from_millis(20));
        if is_followed {
            let later = cluster.client.create(&writer(), space, 10);
            cluster.offer(0, space, &[later]);
            cluster.run(Duration::from_millis(20));
        }
        for node in 0..3 {
            cluster.stop(node);
        }
        damage(&cluster, 0, &batch[harmed]);
        for node in 0..3 {
            cluster.start(node);
        }
        assert_eq!(cluster.watch(space, &batch, seconds(1)), 0);
        cluster.until_ready();
        assert_eq!(cluster.agree(space), u64::from(is_followed));
        let conn = cluster.offer_batch(0, space, &batch);
        assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
    }
}

#[test]
fn a_power_cut_at_any_moment_leaves_all_of_a_batch_or_none() {
    for (moment, victims) in (0..16).flat_map(|moment| [(moment, 0..1), (moment, 1..2), (moment, 0..3)]) {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let batch = cluster.batch(space, 200, 1000);
        cluster.offer_batch(0, space, &batch);
        cluster.watch(space, &batch, Duration::from_millis(moment));
        for node in victims.clone() {
            cluster.stop(node);
        }
        for node in victims {
            cluster.start(node);
        }
        cluster.watch(space, &batch, Duration::from_millis(100));
        cluster.until_ready();
        assert!([0, 200].contains(&cluster.agree(space)));
    }
}

#[test]
fn an_owner_that_reads_a_log_with_a_damaged_batch_gets_no_piece_of_it() {
    for harmed in 0..4 {
        let mut cluster = Cluster::cold(3, 0);
        cluster.machines[0].config.shipment_bytes = 0;
        cluster.machines[0].config.recent_bytes = Some(0);
        for node in 0..3 {
            cluster.start(node);
        }
        cluster.until_ready();
        let space = cluster.create_space("depot");
        let reader = cluster.subscribe(2, space);
        cluster.run(seconds(1));

        // Node 0's stream to node 2 fills its window, and then has to read the batch from the disk.
        cluster.isolate(2);
        cluster.write(0, space, 400, 15_000);
        let batch = cluster.batch(space, 2, 10);
        let conn = cluster.offer_batch(0, space, &batch);
        assert_eq!(cluster.await_verdict(conn, &batch), Verdict::Saved);
        cluster.write(0, space, 10, 15_000);
        cluster.write(0, space, 1, 10);
        damage(&cluster, 0, &batch[harmed]);
        cluster.blocked.clear();
        cluster.isolate(1);
        assert!(cluster.client.streams[&reader].is_ok());

        let shown = |it: &Cluster| batch.iter().filter(|record| it.shows(2, space, record)).count();
        assert_eq!(cluster.within(seconds(10), |it| shown(it) > 0), None);
        assert!(cluster.read(2, space).is_err());
        cluster.blocked.clear();
        cluster.until("node 2 shows any of it", seconds(5), |it| shown(it) > 0);
        assert_eq!(shown(&cluster), 4);
        cluster.until_ready();
        assert_eq!(cluster.agree(space), 413);
        assert_eq!((cluster.read(2, space), shown(&cluster)), (Ok(413), 4));
    }
}
