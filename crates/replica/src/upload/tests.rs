//! The uploader beside an outbox in memory and three nodes that say only what a test has them say.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use instep_model::{Change, ChangeId, Heads, Kind, NodeIndex, Payload, Root, SecretKey, SpaceId, TreeId, TypeName};
use instep_wire::{ConnId, Now, Offered, Record, Refusal, Standing, ToNode, Verdict};

use super::{Facts, Io, OfferState, Outcome, Uploader};
use crate::{
    Result,
    clock::Clock,
    links::Links,
    outage::Outage,
    outbox::{Outbox, Reason, Seq},
};

const SPACE: SpaceId = SpaceId([7; 32]);
const PAUSE: Duration = Duration::from_millis(100);

struct Network {
    clock: Clock,
    links: Links,
    records: BTreeMap<Seq, Vec<u8>>,
    frames: Vec<(NodeIndex, Bytes)>,
}

impl Io for Network {
    fn space(&self) -> SpaceId {
        SPACE
    }

    fn now(&self) -> Now {
        self.clock.now
    }

    fn clock(&mut self) -> &mut Clock {
        &mut self.clock
    }

    fn pause(&mut self, outage: &mut Outage) {
        outage.until = self.clock.now + PAUSE;
    }

    fn links(&self) -> &Links {
        &self.links
    }

    fn links_mut(&mut self) -> &mut Links {
        &mut self.links
    }

    fn owner(&self, ahead: usize) -> NodeIndex {
        (ahead % 3) as NodeIndex
    }

    fn dial(&mut self, node: NodeIndex) -> Option<ConnId> {
        let open = self.links.to(node).map(|(conn, _)| conn);
        Some(open.unwrap_or_else(|| self.links.open_at_once(node, self.clock.now)))
    }

    fn dial_two_owners(&mut self) {}

    fn using(&mut self, conn: ConnId) -> Option<bool> {
        self.links.open.contains_key(&conn).then_some(true)
    }

    fn send(&mut self, conn: ConnId, frame: Bytes) {
        self.frames.push((self.links.open[&conn].node, frame));
    }

    fn record(&self, seq: Seq) -> Result<Vec<u8>> {
        Ok(self.records[&seq].clone())
    }

    fn proofs(&self, _: u64) -> impl Iterator<Item = Result<(u64, instep_wire::SaveProof)>> {
        std::iter::empty()
    }

    fn standing(&self) -> Standing {
        instep_wire::decode(&[0; 4]).unwrap()
    }
}

struct Bench {
    uploader: Uploader,
    outbox: Outbox,
    io: Network,
    facts: Facts,
}

impl Bench {
    fn new() -> Self {
        let clock = Clock { now: Duration::from_secs(100), wake_at: None };
        let io = Network { clock, links: Links::default(), records: BTreeMap::new(), frames: Vec::new() };
        let facts = Facts {
            is_seeking_node: false,
            is_caught_up: true,
            is_denied: false,
            membership_agreed: true,
            durable: 1,
            is_disk_stuck: false,
            holds_uploads: false,
        };
        Self { uploader: Uploader::default(), outbox: Outbox::default(), io, facts }
    }

    /// Queues a change in `commit`: of a new object, or else `after` an earlier one.
    fn write(&mut self, ty: &str, after: Option<Seq>, payload: Payload, commit: u64) -> Seq {
        let (key, number) = (SecretKey::from_seed([1; 32]), self.io.records.len() as u128);
        let root = Root {
            space: SPACE,
            ty: ty.parse().unwrap_or(TypeName::members()),
            author: key.id(),
            nonce: number.to_le_bytes(),
        };
        let parent = after.map(|seq| &self.outbox.changes[&seq]);
        let (tree, parent): (TreeId, ChangeId) =
            parent.map_or((root.id(), root.id().as_change()), |it| (it.tree, it.id));
        let change = Change::sign(&key, tree, Heads::one(parent), 1, Kind::Opaque, payload).unwrap();
        let record = Record { ty: root.ty, nonce: after.is_none().then_some(root.nonce), change };
        let mut encoded = Vec::new();
        record.encode(&mut encoded);
        let seq = self.outbox.add_unstored(SPACE, &record, encoded.len(), commit);
        self.io.records.insert(seq, encoded);
        seq
    }

    fn note(&mut self, after: Option<Seq>) -> Seq {
        self.write("note", after, Payload::Inline(Bytes::from_static(b"x")), 1)
    }

    fn photo(&mut self) -> Seq {
        self.write("photo", None, Payload::Large { len: 1 << 20, hash: Default::default() }, 1)
    }

    /// Lets time pass in which each node is heard.
    fn wait(&mut self, time: Duration) {
        self.io.clock.now += time;
        for link in self.io.links.open.values_mut() {
            link.heard = self.io.clock.now;
        }
    }

    /// Takes turns until nothing more is sent, and gives the changes that are offered, each with its node.
    fn offers(&mut self) -> Vec<(NodeIndex, Seq)> {
        for _ in 0..100 {
            self.uploader.offer(&mut self.io, &mut self.outbox, self.facts).unwrap();
        }
        let mut offered = Vec::new();
        for (node, frame) in self.io.frames.drain(..) {
            if let Some(ToNode::Offer { records, .. }) = ToNode::read(&frame).unwrap() {
                let records = Offered::decode(&records, SPACE, usize::MAX).unwrap().records;
                offered.extend(records.iter().map(|record| (node, self.outbox.find(&record.change.id()).unwrap().0)));
            }
        }
        offered
    }

    fn answer(&mut self, node: NodeIndex, last: Seq, verdict: Verdict) -> Outcome {
        self.answer_all(node, &[last], verdict).remove(0)
    }

    fn answer_all(&mut self, node: NodeIndex, lasts: &[Seq], verdict: Verdict) -> Vec<Outcome> {
        let Self { uploader, outbox, io, facts } = self;
        let verdicts = Vec::from_iter(lasts.iter().map(|last| (outbox.changes[last].id, verdict)));
        let mut answers = Uploader::begin_verdicts(outbox, io.links.to(node).unwrap().0, *facts, &verdicts);
        let mut outcomes = Vec::new();
        for &last in lasts {
            outcomes.push(uploader.take_verdict(io, outbox, &mut answers, last, verdict).unwrap());
            if outcomes.last() == Some(&Outcome::Saved(last)) {
                outbox.note_saved(last, io.clock.now);
            }
        }
        uploader.end_verdicts(io, outbox, answers);
        outcomes
    }

    fn state(&self, last: Seq) -> Option<OfferState> {
        self.uploader.offers.state(last).cloned()
    }
}

#[test]
fn a_batch_waits_for_its_fsync_and_has_no_state_once_it_is_saved() {
    let mut bench = Bench::new();
    let late = bench.write("note", None, Payload::Inline(Bytes::new()), 2);
    let durable = bench.note(None);
    assert_eq!(bench.offers(), [(0, durable)]);
    assert_eq!(bench.state(late), Some(OfferState::Unsynced(2)));
    bench.facts.durable = 2;
    assert_eq!(bench.offers(), [(0, late)]);
    assert_eq!(bench.answer(0, late, Verdict::Saved), Outcome::Saved(late));
    assert_eq!([late, durable].map(|last| bench.state(last)), [None, Some(OfferState::Sent)]);
}

#[test]
fn a_change_follows_a_small_parent_at_once_and_waits_for_the_verdict_on_a_photo() {
    let mut bench = Bench::new();
    let (note, photo) = (bench.note(None), bench.photo());
    let (edit, caption) = (bench.note(Some(note)), bench.write("photo", Some(photo), Payload::Inline(Bytes::new()), 1));
    assert_eq!(bench.offers(), [(0, note), (0, photo), (0, edit)]);
    assert_eq!(bench.state(caption), Some(OfferState::Blocked(photo)));
    bench.answer(0, photo, Verdict::Saved);
    assert_eq!(bench.offers(), [(0, caption)]);
}

#[test]
fn a_backlog_of_one_type_does_not_hold_up_another() {
    let mut bench = Bench::new();
    for _ in 0..100 {
        bench.note(None);
    }
    let order = bench.write("order", None, Payload::Inline(Bytes::new()), 1);
    assert_eq!(bench.offers()[1], (0, order));
}

#[test]
fn a_node_that_gives_no_verdict_is_left_and_its_late_refusal_decides_nothing() {
    let mut bench = Bench::new();
    let note = bench.note(None);
    assert_eq!(bench.offers(), [(0, note)]);
    bench.wait(Duration::from_millis(100));
    assert_eq!(bench.offers(), []);
    bench.wait(Duration::from_millis(400));
    assert_eq!(bench.offers(), [(1, note)]);
    let refusal = Verdict::Refused(Refusal::NotPermitted);
    assert_eq!(bench.answer(0, note, refusal), Outcome::Open);
    assert_eq!(bench.answer(1, note, refusal), Outcome::Refused(vec![note], Reason::NotPermitted));
}

#[test]
fn a_batch_rests_while_a_refusal_may_come_of_a_lost_grant() {
    let mut bench = Bench::new();
    let note = bench.note(None);
    bench.facts.membership_agreed = false;
    bench.offers();
    assert_eq!(bench.answer(0, note, Verdict::Refused(Refusal::NotPermitted)), Outcome::Open);
    assert_eq!((bench.offers(), bench.state(note)), (vec![], Some(OfferState::Resting)));
    bench.wait(PAUSE);
    assert_eq!(bench.offers(), [(0, note)]);
}

#[test]
fn a_photo_that_every_owner_turns_away_is_set_aside_and_small_writes_go_on() {
    let mut bench = Bench::new();
    let photo = bench.photo();
    for node in 0..3 {
        bench.io.links.note_upload_decided();
        assert_eq!(bench.offers(), [(node, photo)]);
        bench.answer(node, photo, Verdict::NoRoom);
    }
    assert_eq!((bench.state(photo), bench.uploader.lacks_room_for()), (Some(OfferState::Aside), Some(1 << 20)));
    let note = bench.note(None);
    assert_eq!(bench.offers(), [(0, note)]);
    bench.wait(PAUSE);
    bench.io.links.note_upload_decided();
    assert_eq!(bench.offers(), [(0, photo)]);
}

#[test]
fn a_cluster_that_saves_nothing_gets_one_batch_at_a_time_even_if_the_outbox_is_read_afresh() {
    let mut bench = Bench::new();
    let notes = [(); 5].map(|()| bench.note(None));
    for node in 0..2 {
        assert_eq!(bench.offers(), notes.map(|note| (node, note)));
        bench.answer_all(node, &notes, Verdict::Unavailable);
        bench.wait(Duration::from_millis(1));
    }
    assert_eq!(bench.offers().len(), 1);
    bench.outbox.notify(crate::outbox::Notice::Reloaded);
    bench.wait(Duration::from_secs(1));
    let [(node, probe)] = bench.offers()[..] else { panic!("it has stopped probing") };
    bench.answer(node, probe, Verdict::Saved);
    assert_eq!(bench.offers().len(), 4);
}

#[test]
fn what_was_saved_before_a_subscription_is_offered_again_only_once_the_feed_has_failed_to_show_it() {
    let mut bench = Bench::new();
    let note = bench.note(None);
    bench.offers();
    bench.answer(0, note, Verdict::Saved);
    bench.uploader.restart(&mut bench.outbox);
    bench.facts.is_caught_up = false;
    assert_eq!(bench.offers(), []);
    bench.facts.is_caught_up = true;
    assert_eq!(bench.offers(), [(0, note)]);
    assert_eq!(bench.answer(0, note, Verdict::Saved), Outcome::SavedAgain(vec![note]));
}

/// A node that loses its clearance says `Unavailable` of what it has logged.
#[test]
fn a_refusal_is_final_only_if_each_earlier_offer_was_turned_down_unlogged() {
    let outdated = Verdict::Outdated(Bench::new().io.standing());
    for (first, is_final) in [(Verdict::ParentMissing, true), (outdated, true), (Verdict::Unavailable, false)] {
        let mut bench = Bench::new();
        let note = bench.note(None);
        bench.offers();
        bench.answer(0, note, first);
        let mut again = bench.offers();
        bench.wait(PAUSE);
        again.extend(bench.offers());
        let [(node, _)] = again[..] else { panic!("it is offered {} more times", again.len()) };
        bench.answer(node, note, Verdict::Refused(Refusal::NotPermitted));
        assert_eq!(bench.outbox.changes[&note].open_offers.is_refusal_final(), is_final, "after {first:?}");
    }
}

#[test]
fn a_new_batch_shares_no_offer_with_one_that_is_brought_back() {
    let mut bench = Bench::new();
    let notes = [(); 4].map(|()| bench.note(None));
    bench.offers();
    // The first two are saved, and then doubted.
    bench.answer_all(0, &notes[..2], Verdict::Saved);
    bench.answer_all(0, &notes[2..], Verdict::Contested);
    for &saved in &notes[..2] {
        bench.uploader.offers.line_up(bench.outbox.type_of(saved), saved);
    }
    bench.uploader.offers.wake_resting();
    bench.uploader.offer(&mut bench.io, &mut bench.outbox, bench.facts).unwrap();
    let offers = bench.io.frames.iter().map(|(_, frame)| match ToNode::read(frame).unwrap() {
        Some(ToNode::Offer { standing, records, .. }) => {
            (standing.unwrap().brings_back(), Offered::decode(&records, SPACE, usize::MAX).unwrap().records.len())
        }
        other => panic!("{other:?} is no offer"),
    });
    assert_eq!(Vec::from_iter(offers), [(true, 2), (false, 2)]);
}

impl Bench {
    /// Has the first owner say "wait" for so many quarters of a second, and gives what is offered meanwhile.
    fn told_to_wait(&mut self, window_bytes: u32, quarters: usize) -> Vec<(NodeIndex, Seq)> {
        let conn = self.io.links.to(0).unwrap().0;
        let quarter = |_| {
            self.uploader.take_wait(&mut self.io, conn, window_bytes);
            self.wait(Duration::from_millis(250));
            self.offers()
        };
        (0..quarters).flat_map(quarter).collect()
    }
}

#[test]
fn what_an_owner_has_waiting_goes_nowhere_else_until_it_stops_saying_so() {
    let mut bench = Bench::new();
    let (note, photo) = (bench.note(None), bench.photo());
    assert_eq!(bench.offers(), [(0, note), (0, photo)]);
    assert_eq!(bench.told_to_wait(1 << 20, 400), []);
    assert!(bench.uploader.is_told_to_wait(bench.io.clock.now));
    bench.wait(Duration::from_secs(1));
    assert!(!bench.uploader.is_told_to_wait(bench.io.clock.now));
    assert_eq!(bench.offers(), [(1, note)]);
}

#[test]
fn an_owner_without_memory_is_offered_only_the_members_until_it_has_some() {
    let mut bench = Bench::new();
    let first = bench.note(None);
    assert_eq!(bench.offers(), [(0, first)]);
    assert_eq!(bench.told_to_wait(0, 1), []);
    assert_eq!(bench.answer(0, first, Verdict::Crowded), Outcome::Open);
    let second = bench.note(None);
    let edit = bench.write("$members", None, Payload::Inline(Bytes::new()), 1);
    assert_eq!(bench.told_to_wait(0, 1), [(0, edit)]);
    assert_eq!(bench.told_to_wait(0, 20), []);
    assert_eq!(bench.told_to_wait(1 << 20, 1), [(0, first), (0, second)]);
}
