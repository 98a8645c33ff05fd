//! Frames that parse, and records that are signed, but make no sense. Whoever sends them, the nodes carry on and agree.

mod frames;
mod records;

use instep_model::{Change, Kind, Payload, Role, Root, SecretKey, SpaceId};
use instep_wire::{BatchName, Cut, Record, Refusal, ToDevice, ToNode, Verdict, encode};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    client::writer,
    network::{Cluster, admin, key, seconds},
};

/// Makes up nonsense about one space.
struct Babbler {
    random: StdRng,
    space: SpaceId,
    sender: SecretKey,
    /// Those that have been saved.
    records: Vec<Record>,
    /// Those that nodes have sent.
    cuts: Vec<Cut>,
}

impl Babbler {
    fn below(&mut self, limit: usize) -> usize {
        self.random.random_range(0..limit)
    }

    fn one_in(&mut self, times: usize) -> bool {
        self.below(times) == 0
    }

    /// Mostly one at an edge.
    fn number(&mut self) -> u64 {
        match self.below(5) {
            0 => self.below(3) as u64,
            1 => u64::MAX - self.below(3) as u64,
            2 => (1 << self.below(64)) - self.below(2) as u64,
            3 => self.below(3000) as u64,
            _ => self.random.random::<u64>() >> self.below(64),
        }
    }

    fn several<T>(&mut self, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(4)).map(|_| make(self)).collect()
    }

    fn noise(&mut self) -> bytes::Bytes {
        (0..self.below(40)).map(|_| self.number() as u8).collect()
    }

    fn saved_record(&mut self) -> Record {
        let at = self.below(self.records.len());
        self.records[at].clone()
    }
}

/// Has `sender` say nonsense on one connection. Returns the records of it that were called saved.
fn babble(cluster: &mut Cluster, babbler: &mut Babbler) -> Vec<Record> {
    let conn = cluster.connect(babbler.below(3), babbler.sender.id());
    cluster.client.inboxes.entry(conn).or_default();
    cluster.send(conn, encode(&babbler.subscription()));
    let mut offered = Vec::new();
    for _ in 0..10 {
        cluster.run(seconds(1) / 100);
        let batch = babbler.batch();
        cluster.send(conn, encode(&babbler.offer(&batch)));
        cluster.send(conn, encode(&babbler.request()));
        offered.extend(batch);
    }
    cluster.run(seconds(1) / 20);
    cluster.close(conn);
    let mut saved = Vec::new();
    for message in std::mem::take(cluster.client.inboxes.get_mut(&conn).unwrap()) {
        match message {
            ToDevice::Feed { cursor, .. } => babbler.cuts.push(cursor.heads),
            ToDevice::Verdicts { verdicts, .. } => {
                saved.extend(offered.iter().filter(|it| verdicts.contains(&(it.change.id(), Verdict::Saved))).cloned());
            }
            _ => {}
        }
    }
    saved
}

fn withstands(seed: u64, role: Option<Role>) {
    println!("seed {seed}, {role:?}");
    let mut cluster = Cluster::new(3);
    let [space, other] = ["depot", "yard"].map(|name| cluster.create_space(name));
    let sender = key(50);
    let mut records = vec![cluster.client.set_role(space, &sender, role)];
    cluster.save(0, space, &records);
    records.extend(cluster.write(0, space, 3, 100));
    records.extend(cluster.write(0, space, 1, 200_000));
    let mut babbler =
        Babbler { random: StdRng::seed_from_u64(seed), space, sender, records, cuts: vec![Cut::default()] };
    let mut saved = Vec::new();
    for _ in 0..40 {
        let more = babble(&mut cluster, &mut babbler);
        babbler.records.extend(more.iter().cloned());
        saved.extend(more);
    }
    assert_eq!(saved.is_empty(), role < Some(Role::Writer));
    let takes_admin = |record: &Record| record.ty.is_members() || record.change.kind == Kind::Extension;
    assert_eq!(saved.iter().any(takes_admin), role == Some(Role::Admin));
    cluster.agree(space);
    cluster.stop(0);
    cluster.start(0);
    cluster.until_ready();
    cluster.agree(space);
    cluster.write(0, other, 1, 100);
}

/// `NONSENSE_SEEDS` gives a longer run.
#[test]
fn no_role_stops_a_node_or_gets_beyond_its_rights() {
    let seeds = std::env::var("NONSENSE_SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        for role in [None, Some(Role::Reader), Some(Role::Writer), Some(Role::Admin)] {
            withstands(seed, role);
        }
    }
}

#[test]
fn a_purge_that_comes_in_parts_is_judged_like_any_other() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let root = Root { space, ty: "note".parse().unwrap(), author: writer().id(), nonce: [7; 16] };
    let note = crate::client::first(&writer(), &root, Payload::Inline("".into()));
    let purge = |key| Record { ty: root.ty.clone(), nonce: None, change: Change::purge(&key, &root).unwrap() };
    for (sender, batch, verdict) in [
        (key(50), vec![purge(key(50))], Verdict::Refused(Refusal::NotPermitted)),
        (admin(), vec![note, purge(admin())], Verdict::Refused(Refusal::Invalid)),
        (admin(), vec![purge(admin())], Verdict::Saved),
    ] {
        let (records, last) = (records::encoded(&batch), batch.last().unwrap());
        let name = BatchName { last: last.change.id(), changes: batch.len() as u32, bytes: records.len() as u32 };
        let conn = cluster.connect(0, sender.id());
        cluster.send(conn, encode(&ToNode::OfferPart { space, standing: None, batch: name, after: 0, records }));
        cluster.until("the verdict", seconds(5), |it| it.verdict(conn, last).is_some());
        assert_eq!(cluster.verdict(conn, last), Some(verdict));
    }
}
