//! Content never goes beyond the known heads. A script plays the node, since these orders of frames are rare.
//!
//! Each test has an object whose known head is `lacked`. `beyond` is concurrent with that, and was saved later.

use instep_disk::SimDisk;
use instep_model::{
    Change, Heads, Kind, MemberEdit, NodeIndex, Payload, Root, SetHash, SpaceId, TreeId, TypeName,
    limits::INLINE_PAYLOAD_BYTES,
};
use instep_replica::{Now, Output, Replica};
use instep_wire::{
    BatchWriter, BootId, Channel, ConnId, Cut, Fetch, HeadSum, Parents, Position, RequestId, ToDevice, ToNode, Told,
    TreeRef, TypeState,
};

use crate::{
    alone::{key, open},
    ty,
};

const ADMIN: u8 = 9;
/// An author whose grant has not arrived.
const UNKNOWN: u8 = 5;
/// The node's log is this long when the first stream begins, and the second.
const FRONTIER: u64 = 1000;
const LATER: u64 = 2000;

fn space() -> SpaceId {
    SpaceId::named(&key(ADMIN).id(), "depot")
}

fn change(author: u8, tree: TreeId, parent: Option<&Change>, bytes: Vec<u8>) -> Change {
    let parents = Heads::one(parent.map_or(tree.as_change(), Change::id));
    Change::sign(&key(author), tree, parents, 0, Kind::Opaque, Payload::Inline(bytes.into())).unwrap()
}

/// Another object's `first`, `lacked` and `beyond`, of which `lacked` cannot be stored, and the feed's item for `first`.
fn other_object() -> ([Change; 3], BatchWriter) {
    let tree = Root { space: space(), ty: ty("order"), author: key(ADMIN).id(), nonce: [2; 16] }.id();
    let first = change(ADMIN, tree, None, vec![0]);
    let [lacked, beyond] = [UNKNOWN, ADMIN].map(|author| change(author, tree, Some(&first), vec![1]));
    let mut announcement = BatchWriter::default();
    announcement.first_change(&[2; 16], &first);
    announcement.heads(TreeRef::Id(tree), &Heads::one(lacked.id()));
    ([first, lacked, beyond], announcement)
}

fn state(trees: &[&Change]) -> Option<TypeState> {
    let mut hash = SetHash::default();
    for head in trees {
        hash.insert(&head.tree(), &Heads::one(head.id()));
    }
    Some(TypeState { digest: hash.digest(), trees: trees.len() as u64 })
}

/// Changes with no heads.
fn bare<'a>(changes: impl IntoIterator<Item = &'a Change>) -> BatchWriter {
    let mut batch = BatchWriter::default();
    for change in changes {
        batch.change(change, false);
    }
    batch
}

struct Script {
    replica: Replica,
    now: Now,
    dialled: Vec<(ConnId, NodeIndex)>,
    stream: Option<(ConnId, Channel)>,
    pulls: Vec<RequestId>,
    is_relay: bool,
    /// Whether what is sent stays in the inbox for now.
    is_held_up: bool,
    first: Change,
    lacked: Change,
    beyond: Change,
}

impl Script {
    /// A stream that has brought the object's first change and its heads, and has more to come.
    fn new(author_of_lacked: u8, is_relay: bool) -> Self {
        let tree = Root { space: space(), ty: ty("order"), author: key(ADMIN).id(), nonce: [1; 16] }.id();
        let first = change(ADMIN, tree, None, vec![0]);
        let lacked = change(author_of_lacked, tree, Some(&first), vec![1]);
        let beyond = change(ADMIN, tree, Some(&first), vec![2]);
        let (mut replica, now) = (open(&SimDisk::new(0)).unwrap(), Now::ZERO);
        replica.select(space(), [ty("order")].into_iter().collect(), now).unwrap();
        let (dialled, stream, pulls) = Default::default();
        let mut script =
            Self { replica, now, dialled, stream, pulls, is_relay, is_held_up: false, first, lacked, beyond };
        script.start(FRONTIER);
        let mut batch = BatchWriter::default();
        batch.first_change(&[1; 16], &script.first);
        batch.heads(TreeRef::Id(tree), &Heads::one(script.lacked.id()));
        script.feed(ty("order"), batch, 10, None);
        script
    }

    fn run(&mut self) {
        for _ in 0..50 {
            self.now += Now::from_millis(1);
            self.replica.tick(self.now);
            while let Some(output) = self.replica.poll(self.now) {
                match output {
                    Output::Job(job) => job.run(),
                    Output::Dial { conn, node, .. } => {
                        self.dialled.push((conn, node.index));
                        self.replica.connected(conn, self.now);
                    }
                    Output::Send { conn, frame } => match instep_wire::decode(&frame) {
                        Ok(ToNode::Subscribe { channel, .. }) => self.stream = Some((conn, channel)),
                        Ok(ToNode::Fetch { request, what: Fetch::Pull { .. }, .. }) => self.pulls.push(request),
                        _ => {}
                    },
                    _ => {}
                }
            }
        }
    }

    fn send(&mut self, message: impl FnOnce(Channel) -> ToDevice) {
        let (conn, channel) = self.stream.unwrap();
        self.replica.received(conn, instep_wire::encode(&message(channel)), self.now);
        if !self.is_held_up {
            self.run();
        }
    }

    /// Ends any stream, and begins one with the membership.
    fn start(&mut self, frontier: u64) {
        if let Some((conn, _)) = self.stream.take() {
            self.replica.closed(conn, self.now);
        }
        self.run();
        self.send(|channel| ToDevice::Started { channel, types: vec![(TypeName::members(), 1), (ty("order"), 1)] });
        let root = Root::members(space(), key(ADMIN).id());
        let Payload::Inline(edit) = MemberEdit::Create { name: "depot".into() }.payload() else { unreachable!() };
        let (created, mut batch) = (change(ADMIN, root.id(), None, edit.into()), BatchWriter::default());
        batch.first_change(&root.nonce, &created);
        self.feed(TypeName::members(), batch, frontier, state(&[&created]));
    }

    fn feed(&mut self, ty: TypeName, batch: BatchWriter, offset: u64, state: Option<TypeState>) {
        let server = self.dialled.iter().find(|(conn, _)| *conn == self.stream.unwrap().0).unwrap().1;
        let cursor = Cut(vec![Position { node: server + NodeIndex::from(self.is_relay), boot: BootId(1), offset }]);
        let (batch, behind) = (batch.finish(), u64::from(state.is_none()));
        self.send(|channel| ToDevice::Feed {
            channel,
            ty,
            batch,
            cursor: cursor.into(),
            behind,
            state,
            is_for_goal: true,
            is_passing: false,
        });
    }

    fn answer_pull(&mut self, batch: BatchWriter, answered: u32) {
        let request = self.pulls.pop().expect("the device has pulled");
        self.send(|_| ToDevice::Pulled { request, batch: batch.finish(), answered, diverged: Vec::new(), rest: None });
    }

    fn want(&mut self) {
        self.replica.want(space(), self.first.tree(), self.now).unwrap();
        self.run();
    }

    #[track_caller]
    fn assert_holds(&self, heads: &[&Change]) {
        let held = self.replica.entry(space(), heads[0].tree()).unwrap().held_heads;
        assert_eq!(held, heads.iter().map(|head| head.id()).collect::<Heads>());
    }
}

#[test]
fn however_much_the_feed_brings_ahead_of_its_heads_none_of_it_shows() {
    let mut script = Script::new(ADMIN, false);
    let mut last = script.beyond.clone();
    script.feed(ty("order"), bare([&last]), FRONTIER + 1, None);
    for offset in 2..8 {
        let mut batch = BatchWriter::default();
        for _ in 0..50 {
            last = change(ADMIN, last.tree(), Some(&last), vec![0; INLINE_PAYLOAD_BYTES]);
            batch.change(&last, false);
        }
        script.feed(ty("order"), batch, FRONTIER + offset, None);
        script.assert_holds(&[&script.first]);
    }
}

#[test]
fn a_change_shows_only_with_heads_that_the_node_had_even_another_node() {
    let mut script = Script::new(ADMIN, false);
    let (beyond, both) = (script.beyond.clone(), Heads::from_iter([script.beyond.id(), script.lacked.id()]));
    for (told, held) in [(Told::Alone, script.first.clone()), (Told::Among(HeadSum::of(&both)), beyond.clone())] {
        let mut batch = BatchWriter::default();
        batch.fed(&beyond, Parents::Hinted, false, &told);
        script.start(LATER);
        script.feed(ty("order"), batch, FRONTIER + 1, None);
        script.assert_holds(&[&held]);
    }
    assert_eq!(script.replica.entry(space(), beyond.tree()).unwrap().heads, both);
}

/// A history that was rebuilt does not say what its changes did to the heads.
#[test]
fn a_fork_that_waits_for_its_payload_is_among_the_heads() {
    let mut script = Script::new(ADMIN, false);
    let (first, lacked) = (script.first.clone(), script.lacked.clone());
    script.feed(ty("order"), bare([&lacked]), FRONTIER - 2, None);
    script.assert_holds(&[&lacked]);
    let payload = Payload::Large { len: 1 << 20, hash: instep_model::PayloadHash([1; 32]) };
    let fork = Change::sign(&key(ADMIN), first.tree(), Heads::one(first.id()), 0, Kind::Opaque, payload).unwrap();
    script.feed(ty("order"), bare([&fork]), FRONTIER - 1, None);
    let heads = script.replica.entry(space(), first.tree()).unwrap().heads;
    assert_eq!(heads, Heads::from_iter([lacked.id(), fork.id()]));
}

/// A relay's copy of one type can be behind its copy of another.
#[test]
fn a_relay_s_position_in_one_type_says_nothing_of_the_heads_of_another() {
    let mut script = Script::new(ADMIN, true);
    script.feed(ty("order"), bare([&script.beyond]), FRONTIER - 1, None);
    script.assert_holds(&[&script.first]);
}

#[test]
fn heads_from_an_earlier_stream_do_not_reach_as_far_as_this_one_began() {
    let mut script = Script::new(ADMIN, false);
    script.start(LATER);
    script.feed(ty("order"), bare([&script.beyond]), LATER - 1, None);
    script.assert_holds(&[&script.first]);
}

#[test]
fn a_pull_stops_at_the_heads_although_one_of_them_cannot_be_stored() {
    let mut script = Script::new(UNKNOWN, false);
    script.feed(ty("order"), BatchWriter::default(), FRONTIER, state(&[&script.lacked]));
    script.answer_pull(bare([&script.lacked, &script.beyond]), 1);
    script.assert_holds(&[&script.first]);
}

#[test]
fn an_urgent_pull_stops_at_heads_from_another_node_which_has_another_order() {
    let mut script = Script::new(ADMIN, false);
    script.start(LATER);
    script.want();
    script.answer_pull(bare([&script.beyond, &script.lacked]), 1);
    script.assert_holds(&[&script.lacked]);
}

#[test]
fn an_urgent_pull_that_is_cut_short_before_such_heads_waits_for_this_node_s() {
    let mut script = Script::new(ADMIN, false);
    script.start(LATER);
    script.want();
    script.answer_pull(bare([&script.beyond]), 0);
    script.assert_holds(&[&script.first]);
    assert!(script.pulls.is_empty(), "the same answer would come again");
    script.feed(ty("order"), BatchWriter::default(), LATER, state(&[&script.lacked]));
    script.answer_pull(bare([&script.lacked]), 1);
    script.assert_holds(&[&script.lacked]);
}

/// Narrowing stores a pinned object's content anew, behind that of the catch-up.
#[test]
fn a_pinned_object_that_narrowing_has_moved_does_not_pass_for_one_with_new_heads() {
    let mut script = Script::new(ADMIN, false);
    script.replica.pin(space(), script.first.tree(), true, script.now).unwrap();
    script.start(LATER);
    script.feed(ty("order"), other_object().1, LATER - 2, None);
    script.replica.select(space(), [].into_iter().collect(), script.now).unwrap();
    script.feed(ty("order"), bare([&script.beyond]), LATER - 1, None);
    script.assert_holds(&[&script.first]);
}

/// A page can have such an object. Its changes cannot be hashed ahead, since the index does not have it yet.
#[test]
fn an_answer_stops_at_the_heads_of_an_object_that_is_listed_just_before_it() {
    let mut script = Script::new(ADMIN, false);
    script.feed(ty("order"), BatchWriter::default(), FRONTIER, state(&[&script.lacked]));
    let ([first, lacked, beyond], announcement) = other_object();
    script.is_held_up = true;
    script.feed(ty("order"), announcement, FRONTIER + 1, state(&[&script.lacked, &lacked]));
    script.answer_pull(bare([&lacked, &beyond]), 1);
    script.run();
    script.assert_holds(&[&first]);
}
