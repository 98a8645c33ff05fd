//! What owners do for a site: they sign cuts for its box, answer challenges and questions, and let its devices catch up in turns.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{Change, ClusterMap, Extension, Heads, Kind, Role, SecretKey, Selection, Since, Site, SpaceId};
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{
    Challenge, ConnId, End, Fetch, Opening, Position, Record, Seal, SignedCut, Signing, ToDevice, ToNode, encode,
};

use crate::{
    client::writer,
    network::{Cluster, STEP, admin, key, seconds},
};

/// A device on a connection of its own, which checks that each state and beat follows its signed cut.
struct Reader {
    conn: ConnId,
    space: SpaceId,
    map: ClusterMap,
    cut: Option<SignedCut>,
    /// The signed cuts of its level beats.
    beats: Vec<SignedCut>,
    others: Vec<ToDevice>,
    is_signed: bool,
}

impl Reader {
    fn connect(cluster: &mut Cluster, node: usize, space: SpaceId) -> Self {
        let conn = cluster.connect(node, writer().id());
        cluster.client.inboxes.insert(conn, Default::default());
        let map = cluster.map.clone();
        Self { conn, space, map, cut: None, beats: Vec::new(), others: Vec::new(), is_signed: false }
    }

    fn subscribe(mut self, cluster: &mut Cluster, beat_ms: u32, opening: Opening) -> Self {
        self.is_signed = opening.signing.is_some();
        let (space, opening) = (self.space, Box::new(Opening { is_replica: true, ..opening }));
        let (selection, cursors) = (Selection::All, Vec::new());
        self.send(cluster, ToNode::Subscribe { channel: 1, space, selection, beat_ms, cursors, opening });
        self
    }

    fn as_box(cluster: &mut Cluster, node: usize, space: SpaceId, after: Option<Seal>) -> Self {
        let opening = Opening { signing: Some(Signing { after }), ..Opening::default() };
        Self::connect(cluster, node, space).subscribe(cluster, 60, opening)
    }

    fn send(&self, cluster: &mut Cluster, message: ToNode) {
        cluster.send(self.conn, encode(&message));
    }

    fn read(&mut self, cluster: &mut Cluster) {
        for message in std::mem::take(cluster.client.inboxes.get_mut(&self.conn).unwrap()) {
            match message {
                ToDevice::Signed { cut, .. } => {
                    assert!(self.is_signed, "only those who ask get signed cuts");
                    self.cut = Some(cut.open(self.cut.as_ref(), self.space, &self.map).unwrap());
                }
                ToDevice::Feed { ty, state: Some(state), .. } if self.is_signed => {
                    assert_eq!(self.cut.as_ref().unwrap().state(&ty), state);
                }
                ToDevice::Beat { is_level: true, .. } if self.is_signed => self.beats.extend(self.cut.clone()),
                other => self.others.push(other),
            }
        }
    }

    fn run(&mut self, cluster: &mut Cluster, time: Duration) {
        self.send(cluster, ToNode::Mark);
        cluster.run(time);
        self.read(cluster);
    }

    fn has(&self, is_wanted: impl Fn(&ToDevice) -> bool) -> bool {
        self.others.iter().any(is_wanted)
    }

    fn last_seal(&self) -> Seal {
        self.beats.last().unwrap().seal().clone()
    }

    fn notes(cut: &SignedCut) -> u64 {
        cut.state(&"note".parse().unwrap()).trees
    }

    fn challenge(&mut self, cluster: &mut Cluster, challenge: Challenge) -> Option<Position> {
        self.send(cluster, ToNode::Challenge { channel: 1, request: 7, challenge });
        self.run(cluster, 300 * STEP);
        self.others.drain(..).find_map(|message| match message {
            ToDevice::Answer { request: 7, answer, path, .. } => {
                Some(answer.check(challenge, &path, self.space, &self.map).unwrap())
            }
            _ => None,
        })
    }
}

fn depot() -> (Cluster, SpaceId) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.write(0, space, 3, 10);
    (cluster, space)
}

fn admit_box(cluster: &mut Cluster, space: SpaceId, site: &SecretKey) {
    let grant = cluster.client.set_role(space, site, Some(Role::Reader));
    let mark = Extension::Site(Site { device: site.id(), addresses: vec!["10.0.0.2:7400".into()] }).payload();
    let (tree, parents) = (grant.change.tree(), Heads::one(grant.change.id()));
    let change = Change::sign(&admin(), tree, parents, 1, Kind::Extension, mark).unwrap();
    cluster.save(0, space, &[grant.clone(), Record { change, ..grant }]);
}

#[test]
fn a_box_gets_a_signed_cut_soon_after_each_change_and_few_in_between() {
    let (mut cluster, space) = depot();
    let mut site = Reader::as_box(&mut cluster, 1, space, None);
    let mut plain = Reader::connect(&mut cluster, 1, space).subscribe(&mut cluster, 1000, Opening::default());
    let opening = Opening { signing: Some(Signing::default()), ..Opening::default() };
    let mut slow = Reader::connect(&mut cluster, 1, space).subscribe(&mut cluster, 1000, opening);
    for written in 4..24 {
        cluster.write(0, space, 1, 10);
        site.run(&mut cluster, 150 * STEP);
        assert_eq!(site.beats.last().map(Reader::notes), Some(written));
    }
    assert!(site.beats.is_sorted_by(|earlier, later| later.seal().reaches(&earlier.seal().cut)));
    site.beats.clear();
    for _ in 0..100 {
        cluster.write(0, space, 1, 10);
        cluster.run(10 * STEP);
    }
    site.run(&mut cluster, 150 * STEP);
    let times_ms = Vec::from_iter(site.beats.iter().map(|cut| cut.seal().time_ms));
    assert!(times_ms.len() > 5 && times_ms.is_sorted_by(|earlier, later| earlier + 95 <= *later), "{times_ms:?}");
    assert_eq!(site.beats.last().map(Reader::notes), Some(123));
    site.beats.clear();
    site.run(&mut cluster, seconds(5));
    assert!((4..=6).contains(&site.beats.len()), "{}", site.beats.len());
    plain.read(&mut cluster);
    slow.read(&mut cluster);
    assert!(plain.has(|it| matches!(it, ToDevice::Beat { .. })));
    assert_eq!(slow.beats.last().map(Reader::notes), Some(123));
}

#[test]
fn an_answer_names_a_cut_with_all_that_was_saved_before_the_challenge() {
    let (mut cluster, space) = depot();
    let mut site = Reader::as_box(&mut cluster, 2, space, None);
    site.run(&mut cluster, seconds(1));
    let before = site.last_seal();
    cluster.cut(0, 2);
    cluster.write(0, space, 1, 10);
    let place = site.challenge(&mut cluster, Challenge([1; 32])).unwrap();
    site.run(&mut cluster, seconds(2));
    assert!(!before.includes(&place) && site.last_seal().includes(&place));
    assert!(site.beats.iter().filter(|cut| cut.seal().includes(&place)).all(|cut| Reader::notes(cut) == 4));
    cluster.isolate(2);
    site.send(&mut cluster, ToNode::Challenge { channel: 1, request: 8, challenge: Challenge([2; 32]) });
    site.run(&mut cluster, seconds(3));
    assert!(!site.has(|it| matches!(it, ToDevice::Answer { .. })), "a node that is cut off cannot vouch");
    assert!(site.has(|it| matches!(it, ToDevice::Ended { why: End::Unavailable, .. })), "and the box must not wait");
}

#[test]
fn the_next_owner_vouches_for_a_seal_that_a_box_presents_and_for_no_forged_one() {
    let (mut cluster, space) = depot();
    let mut first = Reader::as_box(&mut cluster, 0, space, None);
    first.run(&mut cluster, seconds(1));
    let seal = first.last_seal();
    for node in 0..3 {
        cluster.stop(node);
        cluster.start(node);
    }
    cluster.until_ready();
    let mut forged = seal.clone();
    forged.cut.0[0].offset += 1;
    for (after, is_included) in [(forged, false), (seal.clone(), true)] {
        let mut next = Reader::as_box(&mut cluster, 1, space, Some(after));
        next.run(&mut cluster, seconds(1));
        cluster.write(2, space, 1, 10);
        next.run(&mut cluster, seconds(1));
        assert!(next.beats.len() > 1 && next.beats.iter().all(|cut| cut.seal().reaches(&seal.cut) == is_included));
    }
}

#[test]
fn a_device_that_attends_gets_answers_and_no_stream_until_it_is_revoked() {
    let (mut cluster, space) = depot();
    let mut tablet = Reader::connect(&mut cluster, 1, space);
    let selection = Selection::All;
    tablet.send(&mut cluster, ToNode::Attend { channel: 1, space, selection, map_version: 1, report: None });
    let Record { ty, change, .. } = cluster.write(0, space, 1, 10).remove(0);
    tablet.run(&mut cluster, seconds(2));
    tablet.others.retain(|it| !matches!(it, ToDevice::Echo { .. }));
    assert_eq!(tablet.others, [ToDevice::Attending { channel: 1 }]);
    let trees = vec![(change.tree(), vec![change.id()])];
    tablet.send(&mut cluster, ToNode::Locate { channel: 1, ty: ty.clone(), trees });
    let what = Fetch::Pull { trees: vec![(change.tree(), Since::Heads(Heads::default()))], urgent: true };
    tablet.send(&mut cluster, ToNode::Fetch { channel: 1, request: 1, ty, what });
    tablet.send(&mut cluster, ToNode::Sync { channel: 1, token: 1 });
    tablet.run(&mut cluster, seconds(2));
    assert!(tablet.has(|it| matches!(it, ToDevice::Located { places: Ok(places), .. } if places[0].is_some())));
    assert!(tablet.has(|it| matches!(it, ToDevice::Pulled { answered: 1, .. })));
    assert!(!tablet.has(|it| matches!(it, ToDevice::Feed { .. } | ToDevice::Beat { .. })));
    assert!(tablet.challenge(&mut cluster, Challenge([1; 32])).is_some());
    let in_step_ms = |cluster: &mut Cluster| match cluster.ask(1, &admin(), &AdminRequest::LastSeen(None)) {
        AdminReply::LastSeen(entries) => entries.iter().find(|it| it.device == writer().id()).unwrap().in_step_ms,
        other => panic!("{other:?}"),
    };
    assert_eq!(in_step_ms(&mut cluster), None);
    tablet.send(&mut cluster, ToNode::Matched { channel: 1 });
    tablet.run(&mut cluster, seconds(5));
    assert!(in_step_ms(&mut cluster).is_some());
    let revocation = cluster.client.set_role(space, &writer(), None);
    cluster.save(0, space, &[revocation]);
    tablet.run(&mut cluster, seconds(2));
    assert!(tablet.has(|it| matches!(it, ToDevice::Ended { why: End::NotAMember, .. })));
}

/// Six tablets that lack much, and name this box. Each has credit for the start of its stream only.
fn stalled_crowd(cluster: &mut Cluster, space: SpaceId, site: &SecretKey) -> Vec<Reader> {
    let arrive = |number| {
        let tablet = Reader::connect(cluster, 1, space);
        tablet.send(cluster, ToNode::Credit { until: 20_000, frame_bytes: 4096 });
        let opening = Opening { site: Some(site.id()), is_awaited: number == 5, ..Opening::default() };
        let mut tablet = tablet.subscribe(cluster, 1000, opening);
        tablet.run(cluster, 100 * STEP);
        tablet
    };
    (0..6).map(arrive).collect()
}

/// The tablets that have been sent notes.
fn served(cluster: &mut Cluster, crowd: &mut [Reader], time: Duration) -> BTreeSet<usize> {
    for _ in 0..time.as_secs() {
        for tablet in crowd.iter() {
            cluster.send(tablet.conn, Default::default());
        }
        cluster.run(seconds(1));
    }
    let has_notes = |number: &usize| {
        crowd[*number].read(cluster);
        crowd[*number].has(|it| matches!(it, ToDevice::Feed { ty, .. } if !ty.is_members()))
    };
    (0..6).filter(has_notes).collect()
}

#[test]
fn the_tablets_of_a_site_catch_up_in_turns_and_a_sync_gets_the_next() {
    let ((mut cluster, space), site) = (depot(), key(50));
    cluster.write(0, space, 3000, 10);
    let mut strangers = stalled_crowd(&mut cluster, space, &site);
    assert_eq!(served(&mut cluster, &mut strangers, seconds(1)).len(), 6, "only a site has a gate");
    admit_box(&mut cluster, space, &site);
    let mut crowd = stalled_crowd(&mut cluster, space, &site);
    assert_eq!(served(&mut cluster, &mut crowd, seconds(3)), [0].into());
    assert!(crowd[1..].iter().all(|it| it.has(|it| matches!(it, ToDevice::Gated { waiting: 5, .. }))));

    crowd[2].others.clear();
    let grant = cluster.client.set_role(space, &key(51), Some(Role::Reader));
    cluster.save(0, space, &[grant]);
    assert_eq!(served(&mut cluster, &mut crowd, seconds(2)), [0].into());
    assert!(crowd[2].has(|it| matches!(it, ToDevice::Feed { ty, .. } if ty.is_members())), "members always pass");

    crowd[0].send(&mut cluster, ToNode::Credit { until: u64::MAX, frame_bytes: 1 << 20 });
    assert_eq!(served(&mut cluster, &mut crowd, seconds(2)), [0, 5].into(), "one in step needs no place");
    crowd[5].send(&mut cluster, ToNode::Unsubscribe { channel: 1, has_left: false });
    assert_eq!(served(&mut cluster, &mut crowd, seconds(100)), [0, 1, 5].into(), "the first to come is next");
    assert_eq!(served(&mut cluster, &mut crowd, seconds(25)), [0, 1, 2, 5].into(), "no turn lasts for ever");
    for tablet in &crowd {
        tablet.send(&mut cluster, ToNode::Credit { until: u64::MAX, frame_bytes: 1 << 20 });
    }
    served(&mut cluster, &mut crowd, seconds(3));
    assert!(crowd[..5].iter().all(|it| it.has(|it| matches!(it, ToDevice::Beat { .. }))));
}
