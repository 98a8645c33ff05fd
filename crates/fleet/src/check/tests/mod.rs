//! The checker against a small record: it passes as written, and each way of spoiling it is caught.

mod sites;

use std::collections::BTreeSet;
use std::sync::Arc;

use instep_model::{ChangeId, Digest, TreeId};
use smallvec::smallvec;

use super::*;
use crate::link::{Trace, Visit};
use crate::plan::workload::{TypeSet, Workload};
use crate::plan::{Part, Plan};
use crate::record::{
    Difference, Entry, Fingerprint, Happening, Mark, Marks, Probe, Refill, Replica, Sighting, Turn, View, Worker, Wrote,
};
use crate::report::{Crowd, Step, Summary};

const WORKLOAD: &str = r#"
duration_s = 10
nodes = 3
type = [{ name = "photo", objects = 1, bytes = [10, 10] }]
space = [{ name = "yard", objects = 2 }]
devices = [
    { name = "office", space = "yard", count = 1, types = "all", writes = true },
    { name = "crew", space = "yard", count = 1, types = [] },
]
"#;
const OFFICE: usize = 0;
const CREW: usize = 1;
const NEW_TREE: TreeId = TreeId([9; 32]);
const WITH_CONTENT: Mark = Mark(1);
const STUBS: Mark = Mark(2);

fn at(ms: u64) -> Time {
    Time::from_millis(ms)
}

fn change(number: u8) -> ChangeId {
    ChangeId([number; 32])
}

fn heads(numbers: &[u8]) -> Marks {
    Mark::all(&numbers.iter().map(|&number| change(number)).collect::<Vec<_>>())
}

fn turn(device: usize, ms: u64, what: Happening) -> Entry {
    Entry::Turn(Turn { device, at: at(ms), bytes: 100, received_bytes: 70, what })
}

/// The office changes a preloaded tree at 1 s and 3 s and starts one at 4 s. The crew is away from 2 s to 5 s.
struct Story {
    plan: Arc<Plan>,
    entries: Vec<Entry>,
}

impl Story {
    fn honest() -> Self {
        Self::of(WORKLOAD)
    }

    fn of(workload: &str) -> Self {
        let plan = Arc::new(Plan::new(Workload::parse(workload, |_| unreachable!()).unwrap()).unwrap());
        let old = plan.preloaded(0, 0)[0];
        let mut entries = vec![Entry::Begin { workload: plan.workload.to_json(), part: Part::WHOLE }];
        let mut contents = [old.content, Fingerprint::of_stub(NEW_TREE)];
        for (number, ms, tree, parent) in [
            (1, 1_000, old.id, old.head),
            (2, 3_000, old.id, change(1).into()),
            (3, 4_000, NEW_TREE, NEW_TREE.as_change().into()),
        ] {
            let (change, parents, payload) = (change(number), smallvec![parent], Mark(number.into()));
            contents[usize::from(tree == NEW_TREE)].add(change.into(), &[parent], payload);
            let (planned, made) = (Some(at(ms)), at(ms));
            entries.extend([
                Entry::Wrote(Wrote {
                    device: OFFICE,
                    kind: 0,
                    tree,
                    change,
                    parents,
                    payload,
                    bytes: 10,
                    planned,
                    made,
                    online: true,
                    is_backlog: false,
                }),
                Entry::Durable { change: change.into() },
                Entry::Saved { change: change.into(), at: at(ms + 20) },
            ]);
        }
        let seen = |tree: TreeId, number| Sighting {
            kind: 0,
            tree: tree.prefix(),
            known: heads(&[number]),
            held: Marks::new(),
        };
        entries.extend([
            Entry::Sighting { device: CREW, at: at(1_500), sighting: seen(old.id, 1) },
            turn(CREW, 2_000, Happening::Left),
            turn(CREW, 5_000, Happening::Back),
            turn(CREW, 5_100, Happening::ContentCurrent),
            Entry::Sighting { device: CREW, at: at(5_200), sighting: seen(old.id, 2) },
            turn(CREW, 5_300, Happening::InStep),
            Entry::Probe(Probe {
                device: CREW,
                as_of: at(5_000),
                content: TypeSet::NONE,
                sightings: vec![seen(old.id, 2), seen(NEW_TREE, 3)],
            }),
        ]);
        for (key, contents) in [(WITH_CONTENT, contents), (STUBS, [old.id, NEW_TREE].map(Fingerprint::of_stub))] {
            let trees = [(old.id, 2), (NEW_TREE, 3)].into_iter().zip(contents);
            let differences = trees.map(|((tree, head), content)| Difference {
                tree: tree.prefix(),
                heads: heads(&[head]),
                content: Some(content),
            });
            entries.push(Entry::Listing { key, differences: differences.collect() });
        }
        for replica in (0..3).map(Replica::Node).chain([OFFICE, CREW].map(Replica::Device)) {
            let listing = if replica == Replica::Device(CREW) { STUBS } else { WITH_CONTENT };
            entries.push(Entry::View(View { replica, space: 0, kind: 0, with_content: listing != STUBS, listing }));
            entries.push(Entry::Digest { replica, space: 0, at: at(10_250), digest: Digest([7; 32]) });
        }
        entries.push(Entry::End { at: at(11_000) });
        Self { plan, entries }
    }

    fn listing(&mut self, wanted: Mark) -> &mut Vec<Difference> {
        let found = self.entries.iter_mut().find_map(|entry| match entry {
            Entry::Listing { key, differences } if *key == wanted => Some(differences),
            _ => None,
        });
        found.unwrap()
    }

    fn probe(&mut self) -> &mut Probe {
        self.entries
            .iter_mut()
            .find_map(|entry| if let Entry::Probe(probe) = entry { Some(probe) } else { None })
            .unwrap()
    }

    fn report(self) -> Report {
        let mut run = Merged::new(self.plan);
        self.entries.into_iter().try_for_each(|entry| run.add(entry)).unwrap();
        check(&run, Duration::ZERO)
    }
}

#[track_caller]
fn assert_caught(promises: &[Broken], spoil: impl FnOnce(&mut Story)) {
    let mut story = Story::honest();
    spoil(&mut story);
    let violations = story.report().violations;
    let found: BTreeSet<_> = violations.iter().map(|violation| violation.promise).collect();
    assert_eq!(found, promises.iter().copied().collect(), "{violations:#?}");
}

#[test]
fn an_honest_record_passes_and_is_measured() {
    let report = Story::honest().report();
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    let crew = &report.by_group["crew"];
    assert_eq!((crew.step_ms.n, crew.step_ms.max, crew.content_step_ms.max), (1, 300.0, 100.0));
    assert_eq!(crew.steps, [Step { at_s: 5.0, device: CREW, ms: 300.0, lost_node: false }]);
    assert_eq!(report.timeline[5].worst_step_ms, 300.0);
    assert_eq!((crew.stub_lag_ms.n, crew.stub_lag_ms.max), (1, 480.0));
    assert_eq!((crew.traffic.step_bytes, crew.traffic.step_floor_bytes), (300, 36 + 36 + 64));
    assert_eq!(report.by_group["office"].traffic.live_floor_bytes, 3 * 160 + 64);
    assert_eq!((report.measures.save_ms.n, report.measures.save_ms.p99, report.settle_ms), (3, 20.0, 250.0));
    assert_eq!([1, 3, 6].map(|second| report.timeline[second].in_step), [2, 1, 2]);
}

#[test]
fn a_join_and_a_widening_are_set_against_what_they_had_to_bring() {
    let mut story = Story::honest();
    let first = story.entries.iter().position(|entry| matches!(entry, Entry::Turn(_))).unwrap();
    story.entries.splice(first..first, [turn(CREW, 0, Happening::Joined), turn(CREW, 500, Happening::InStep)]);
    story.entries.extend([
        turn(CREW, 6_000, Happening::Selected(TypeSet::NONE.with(0))),
        turn(CREW, 6_500, Happening::Crashed),
        turn(CREW, 7_000, Happening::Back),
        turn(CREW, 7_500, Happening::InStep),
    ]);
    let report = story.report();
    let [join, widening] = report.by_group["crew"].fills[..] else { panic!("{:?}", report.measures.fills) };
    assert_eq!((join.is_join, join.ms, join.trees, join.bytes, join.floor_bytes), (true, 500.0, 2, 100, 200));
    assert_eq!((widening.is_join, widening.ms, widening.away_ms), (false, 1_500.0, 500.0));
    assert_eq!((widening.trees, widening.bytes, widening.floor_bytes), (3, 300, 5 * 160));
    assert_eq!(report.widened_trees_per_s, 2.0);
}

#[test]
fn a_wrong_stub_is_caught_although_the_digests_agree() {
    assert_caught(&[Broken::LostChange], |story| story.listing(STUBS)[0].heads = heads(&[1]));
    assert_caught(&[Broken::WrongHeads], |story| story.listing(STUBS)[0].heads = heads(&[1, 2]));
    assert_caught(&[Broken::NeverWritten], |story| story.listing(STUBS)[0].heads = heads(&[77]));
    assert_caught(&[Broken::NeverWritten], |story| story.listing(STUBS)[0].heads = heads(&[3]));
}

#[test]
fn a_saved_change_that_every_replica_lacks_is_caught() {
    for (tree, promise) in [(0, Broken::LostChange), (1, Broken::MissingTree)] {
        assert_caught(&[promise], |story| {
            story.listing(STUBS).remove(tree);
            story.listing(WITH_CONTENT).remove(tree);
        });
    }
}

#[test]
fn trees_that_nobody_touched_are_checked_too() {
    for (known, heads, promise) in [(true, heads(&[]), Broken::MissingTree), (false, heads(&[1]), Broken::NeverWritten)]
    {
        assert_caught(&[promise], |story| {
            let id = if known { story.plan.preloaded(0, 0)[1].id } else { TreeId([5; 32]) };
            story.listing(STUBS).push(Difference { tree: id.prefix(), heads, content: Some(Fingerprint::of_stub(id)) });
        });
    }
}

#[test]
fn another_history_under_the_right_heads_is_caught() {
    assert_caught(&[Broken::WrongContent], |story| {
        story.listing(WITH_CONTENT)[0].content.as_mut().unwrap().add(Mark(5), &[], Mark(6));
    });
}

#[test]
fn a_pending_tree_has_no_wrong_content_but_its_heads_are_checked() {
    assert_caught(&[], |story| story.listing(WITH_CONTENT)[0].content = None);
    assert_caught(&[Broken::NeverWritten], |story| {
        let tree = &mut story.listing(WITH_CONTENT)[0];
        (tree.heads, tree.content) = (heads(&[77]), None);
    });
}

#[test]
fn a_tree_that_is_called_whole_and_has_no_history_is_caught() {
    let empty = Fingerprint::of_stub(NEW_TREE);
    assert_caught(&[Broken::WrongContent], |story| story.listing(WITH_CONTENT)[1].content = Some(empty));
}

#[test]
fn a_claim_to_be_in_step_must_cover_what_was_saved_before() {
    assert_caught(&[Broken::FalseStep], |story| story.probe().sightings[0].known = heads(&[1]));
    assert_caught(&[Broken::FalseStep], |story| story.probe().sightings[1].known.clear());
    assert_caught(&[Broken::FalseStep], |story| story.probe().content = TypeSet::ALL);
    assert_caught(&[], |story| {
        story.probe().as_of = at(3_010);
        story.probe().sightings[0].known = heads(&[1]);
    });
}

#[test]
fn a_claim_to_be_in_step_must_follow_the_saving_of_earlier_writes() {
    assert_caught(&[Broken::FalseStep], |story| {
        let turns = [(1_001, Happening::Left), (1_002, Happening::Back), (1_010, Happening::InStep)];
        story.entries.extend(turns.map(|(ms, what)| turn(OFFICE, ms, what)));
    });
}

#[test]
fn heads_may_not_move_backwards() {
    for known in [heads(&[1]), heads(&[])] {
        assert_caught(&[Broken::MovedBackwards], |story| {
            let sighting = Sighting { known, ..story.probe().sightings[0].clone() };
            story.entries.push(Entry::Sighting { device: CREW, at: at(6_000), sighting });
        });
    }
}

#[test]
fn only_a_device_that_joins_may_pass_through_a_preloaded_history_and_only_forwards() {
    for (start, places, expected) in [
        ("empty", [0, 1, 2], None),
        ("empty", [1, 0, 2], Some(Broken::MovedBackwards)),
        ("empty", [0, 2, 1], Some(Broken::MovedBackwards)),
        ("in_step", [0, 1, 2], Some(Broken::NeverWritten)),
    ] {
        let workload = WORKLOAD.replace("[10, 10]", "[10, 10], history = [3, 3]");
        let mut story = Story::of(&workload.replace("types = []", &format!("types = [], start = {start:?}")));
        let old = story.plan.preloaded(0, 0)[0];
        let changes = story.plan.object(0, 0, old.index, false).changes;
        let sightings = (100..).zip(places).map(|(ms, place)| {
            let known = smallvec![changes[place].0.id().into()];
            let sighting = Sighting { kind: 0, tree: old.id.prefix(), known, held: Marks::new() };
            Entry::Sighting { device: CREW, at: at(ms), sighting }
        });
        story.entries.splice(1..1, sightings);
        let broken = BTreeSet::from_iter(story.report().violations.iter().map(|violation| violation.promise));
        assert_eq!(broken, BTreeSet::from_iter(expected), "{start} {places:?}");
    }
}

#[test]
fn a_joining_device_may_show_a_preloaded_head_beside_a_write_but_not_beside_one_that_follows_it() {
    for (author, parent, shown, is_caught) in
        [(CREW, 0, 1, false), (OFFICE, 0, 1, true), (CREW, 1, 1, true), (CREW, 1, 0, true), (CREW, 2, 1, true)]
    {
        let workload = WORKLOAD.replace("[10, 10]", "[10, 10], history = [3, 3]");
        let mut story = Story::of(&workload.replace("types = []", "types = [], start = \"empty\""));
        let old = story.plan.preloaded(0, 0)[0];
        let changes = story.plan.object(0, 0, old.index, false).changes;
        let Entry::Wrote(first) = &mut story.entries[1] else { panic!("the story begins with a write") };
        first.device = author;
        first.parents = smallvec![changes[parent].0.id().into()];
        let known = smallvec![changes[shown].0.id().into(), change(1).into()];
        let sighting = Sighting { kind: 0, tree: old.id.prefix(), known, held: Marks::new() };
        story.entries.insert(1, Entry::Sighting { device: CREW, at: at(1_200), sighting });
        let is_named = story.report().violations.iter().any(|violation| violation.promise == Broken::NeverWritten);
        assert_eq!(is_named, is_caught, "{author} {parent} {shown}");
    }
}

#[test]
fn the_death_of_a_part_excuses_only_the_step_back_that_spans_it() {
    for (expected, dies_between) in [(&[][..], true), (&[Broken::MovedBackwards][..], false)] {
        assert_caught(expected, |story| {
            let newer = story.probe().sightings[0].clone();
            let older = Sighting { known: heads(&[1]), ..newer.clone() };
            let seen = |ms, sighting| Entry::Sighting { device: CREW, at: at(ms), sighting };
            let mut entries = vec![Entry::Alive { at: at(5_500) }, seen(5_900, newer), seen(6_000, older)];
            entries.insert(if dies_between { 2 } else { 1 }, Entry::Resumed);
            for device in [OFFICE, CREW] {
                entries.extend([Happening::Back, Happening::InStep].map(|what| turn(device, 7_000, what)));
            }
            story.entries.extend(entries);
        });
    }
}

#[test]
fn the_death_of_a_part_swallows_the_news_of_a_save_only_for_writes_before_it() {
    for (expected, dies_after) in [(&[][..], true), (&[Broken::TimedOut][..], false)] {
        assert_caught(expected, |story| {
            let is_news = |entry: &Entry| matches!(entry, Entry::Saved { change: it, .. } if *it == change(3).into());
            let news = story.entries.iter().position(is_news).unwrap();
            story.entries.remove(news);
            let mut death = vec![Entry::Alive { at: at(3_900) }, Entry::Resumed];
            let back = if dies_after { 4_500 } else { 3_950 };
            for device in [OFFICE, CREW] {
                death.extend([Happening::Back, Happening::InStep].map(|what| turn(device, back, what)));
            }
            let place = if dies_after { news } else { news - 2 };
            story.entries.splice(place..place, death);
        });
    }
}

#[test]
fn only_a_write_that_was_never_fsynced_may_vanish() {
    let vanish = |story: &mut Story, durable: bool| {
        let third = Mark::from(change(3));
        story.entries.retain(|entry| match entry {
            Entry::Saved { change, .. } => *change != third,
            Entry::Durable { change } => durable || *change != third,
            _ => true,
        });
        story.probe().sightings.pop();
        story.listing(STUBS).pop();
        story.listing(WITH_CONTENT).pop();
    };
    assert_caught(&[], |story| vanish(story, false));
    assert_caught(&[Broken::MissingTree, Broken::TimedOut], |story| vanish(story, true));
}

#[test]
fn digests_must_agree_within_a_minute() {
    let late = |seconds, digest| Entry::Digest {
        replica: Replica::Node(0),
        space: 0,
        at: Time::from_secs(seconds),
        digest: Digest([digest; 32]),
    };
    assert_caught(&[Broken::DigestsDiffer], |story| story.entries.push(late(11, 8)));
    assert_caught(&[], |story| story.entries.extend([late(11, 8), late(69, 7)]));
    assert_caught(&[Broken::DigestsDiffer], |story| story.entries.extend([late(11, 8), late(71, 7)]));
}

#[test]
fn a_late_map_is_caught_and_is_not_laid_on_spaces_that_agreed() {
    let with_map_at = |seconds| {
        let mut story = Story::honest();
        story.entries.push(Entry::MapComplete { at: Time::from_secs(seconds) });
        story.report()
    };
    let (timely, late) = (with_map_at(69), with_map_at(71));
    assert_eq!((timely.violations.len(), timely.settle_ms), (0, 59_000.0));
    let [violation] = &late.violations[..] else { panic!("{:#?}", late.violations) };
    assert_eq!(violation.promise, Broken::DigestsDiffer);
    assert!(violation.evidence.contains("map") && !violation.evidence.contains("yard"), "{violation:?}");
}

#[test]
fn a_write_that_is_made_late_waits_from_its_planned_moment() {
    let mut story = Story::honest();
    for entry in &mut story.entries {
        if let Entry::Wrote(wrote) = entry {
            wrote.planned = Some(wrote.made - at(5));
        }
    }
    let measures = story.report().measures;
    assert_eq!((measures.submit_ms.n, measures.submit_ms.max, measures.save_ms.max), (3, 5.0, 25.0));
}

#[test]
fn work_is_spread_over_the_seconds_between_two_readings() {
    let mut story = Story::honest();
    story.entries.extend([
        Entry::Busy { worker: Worker::Node(1), during: at(500)..at(2_500), busy_s: 4.0 },
        Entry::Busy { worker: Worker::CoreThread(2), during: at(1_000)..at(1_500), busy_s: 0.25 },
        Entry::Busy { worker: Worker::Runner, during: at(10_500)..at(11_500), busy_s: 1.0 },
    ]);
    let timeline = story.report().timeline;
    assert_eq!([0, 1, 2, 3].map(|second| timeline[second].node_cores[1]), [1.0, 2.0, 1.0, 0.0]);
    assert_eq!((&timeline[1].node_core_busy[..], timeline[10].runner_cores), (&[0.0, 0.0, 0.25][..], 0.5));
}

#[test]
fn what_was_not_read_does_not_pass() {
    for replica in [Replica::Node(1), Replica::Device(CREW)] {
        assert_caught(&[Broken::Unchecked], |story| {
            story.entries.retain(|entry| !matches!(entry, Entry::View(view) if view.replica == replica));
        });
    }
    assert_caught(&[Broken::Unchecked], |story| drop(story.entries.pop()));
}

#[test]
fn an_interrupted_wait_goes_on_and_a_withdrawn_one_gives_no_sample() {
    let mut story = Story::honest();
    let turns = [
        (6_000, Happening::Selected(TypeSet::ALL)),
        (6_100, Happening::Selected(TypeSet::NONE)),
        (6_200, Happening::Selected(TypeSet::ALL)),
        (7_000, Happening::Crashed),
        (8_000, Happening::Back),
        (8_500, Happening::Left),
        (9_500, Happening::Back),
    ];
    story.entries.extend(turns.map(|(ms, what)| turn(CREW, ms, what)));
    let report = story.report();
    assert_eq!(report.measures.samples["step_ms"], [300.0, 1_500.0, 2_000.0]);
    assert_eq!(report.measures.samples["widen_ms"], [4_800.0]);
    assert_eq!(report.violations[0].promise, Broken::TimedOut);
}

#[test]
fn a_device_is_live_once_it_shows_what_was_saved_two_seconds_before() {
    // It is back at 2.5 s, so the changes saved at 3.02 and 4.02 s come after its return.
    let live_ms = |in_step_ms, shown_ms: [u64; 2], later: &[(u64, Happening)]| {
        let mut story = Story::honest();
        let sightings = std::mem::take(&mut story.probe().sightings).into_iter().zip(shown_ms);
        story.entries.retain(|entry| !matches!(entry, Entry::Turn(_) | Entry::Sighting { .. }));
        story.entries.extend(sightings.map(|(sighting, ms)| Entry::Sighting { device: CREW, at: at(ms), sighting }));
        let turns = [(2_000, Happening::Left), (2_500, Happening::Back), (in_step_ms, Happening::InStep)];
        story.entries.extend(turns.iter().chain(later).map(|&(ms, what)| turn(CREW, ms, what)));
        let report = story.report();
        assert_eq!(report.by_group["crew"].live_ms, report.measures.live_ms);
        report.measures.samples["live_ms"].clone()
    };
    assert_eq!(live_ms(4_900, [8_000, 9_000], &[]), [2_400.0]);
    assert_eq!(live_ms(5_300, [5_200, 9_000], &[]), [2_800.0]);
    assert_eq!(live_ms(5_300, [5_900, 9_000], &[]), [3_400.0]);
    assert_eq!(live_ms(5_300, [6_100, 9_000], &[]), [6_500.0]);
    let crash = [(6_000, Happening::Crashed), (7_000, Happening::Back), (7_500, Happening::InStep)];
    assert_eq!(live_ms(5_300, [10_000, 10_000], &crash), [500.0, 4_000.0]);
    // The sightings have no content, which is owed from before the claim until the type is dropped.
    let mut story = Story::honest();
    story.entries.retain(|entry| !matches!(entry, Entry::Turn(_)));
    let [all, none] = [TypeSet::ALL, TypeSet::NONE].map(Happening::Selected);
    let turns =
        [(2_000, Happening::Left), (2_500, Happening::Back), (2_600, all), (5_300, Happening::InStep), (5_800, none)];
    story.entries.extend(turns.map(|(ms, what)| turn(CREW, ms, what)));
    assert_eq!(story.report().measures.samples["live_ms"], [3_300.0]);
}

#[test]
fn a_refill_is_timed_from_its_start_and_until_the_end_if_it_never_ends() {
    let mut story = Story::honest();
    let begun = Refill { node: 1, began: at(2_000), ..Refill::default() };
    let matched = Refill { digest: Some(at(2_500)), ..begun.clone() };
    story.entries.extend([begun, matched].map(Entry::Refill));
    let report = story.report();
    let refills: Vec<_> =
        report.refills.iter().map(|refill| (refill.node, refill.digest_ms, refill.whole_ms)).collect();
    assert_eq!(refills, [(1, 500.0, 9_000.0)]);
}

#[test]
fn the_summary_gives_the_longest_waits_and_whether_the_run_counts() {
    let summary = |story: Story| Summary(&story.report()).to_string();
    let honest = summary(Story::honest());
    assert!(
        honest.contains("crew step_ms: n 1, p50 300, top 300\n") && honest.ends_with("the run counts\n"),
        "{honest}"
    );
    let mut spoilt = Story::honest();
    spoilt.entries.pop();
    assert!(summary(spoilt).ends_with("do not count\n"));
}

#[test]
fn the_summary_tells_crowds_apart_and_devices_that_lost_a_node_in_their_catch_up() {
    let mut story = Story::honest();
    // The first is a connection from before the return, which the node gave up while the device was away.
    story.entries.extend([1_000..5_010, 5_020..5_400].map(|ms| hung_up(&ms)));
    let mut report = story.report();
    assert!(!report.by_group["crew"].steps[0].lost_node);
    story = Story::honest();
    story.entries.push(hung_up(&(5_020..5_200)));
    let lost = story.report().by_group["crew"].steps[0];
    let steps = &mut report.by_group.get_mut("crew").unwrap().steps;
    steps.extend([Step { at_s: 9.0, ms: 700.0, ..lost }, Step { at_s: 30.0, ms: 900.0, ..lost }]);
    let expected = "\
        crew step_ms, back at 5 s: kept node n 1, p50 300, p99 300, max 300; lost node n 1, p50 700, p99 700, max 700\n\
        crew step_ms, back at 30 s: lost node n 1, p50 900, p99 900, max 900\n\
        crew step_ms, all returns: kept node n 1, p50 300, p99 300, max 300; lost node n 2, p50 700, p99 900, max 900\n";
    let summary = Summary(&report).to_string();
    assert!(summary.contains(expected), "{summary}");
}

/// Three real and two light devices leave at 1 s and at 6 s, for 2 s each time.
fn crowd_report(more: impl IntoIterator<Item = Entry>) -> Report {
    let text = r#"
        duration_s = 10
        nodes = 3
        type = [{ name = "photo", objects = 1, bytes = [10, 10] }]
        space = [{ name = "yard", objects = 2 }]
        devices = [{ name = "crew", space = "yard", count = 3, light = 2, types = [], mbit_s = 0.008 }]
        event = [{ at_s = 1, do = "offline", devices = "crew", for_s = 2, every_s = 5 }]
    "#;
    let plan = Arc::new(Plan::new(Workload::parse(text, |_| unreachable!()).unwrap()).unwrap());
    let mut entries = Vec::from_iter(more);
    for (device, left) in (0..5).flat_map(|device| [(device, 1_000), (device, 6_000)]) {
        let in_step = left + 2_100 + 100 * device as u64;
        let turns = [(left, Happening::Left), (left + 2_000, Happening::Back), (in_step, Happening::InStep)];
        entries.extend(turns.map(|(ms, what)| turn(device, ms, what)));
    }
    entries.sort_by_key(|entry| if let Entry::Turn(turn) = entry { turn.at } else { Time::ZERO });
    Story { plan, entries }.report()
}

#[test]
fn a_crowd_counts_real_and_light_devices_and_those_that_widen_apart() {
    let [wide, narrow] = [TypeSet::NONE.with(0), TypeSet::NONE].map(Happening::Selected);
    let report = crowd_report([
        // Over before it leaves, withdrawn while it is away, and begun in its second catch-up.
        turn(0, 200, wide),
        turn(0, 900, Happening::InStep),
        turn(1, 500, wide),
        turn(1, 1_500, narrow),
        turn(4, 8_050, wide),
    ]);
    let brief = |crowd: &Crowd| {
        let [steps, widening] = [crowd.step_ms, crowd.widening_step_ms].map(|waits| (waits.n, waits.max));
        (crowd.at_s, steps, widening)
    };
    let crowds: Vec<_> = report.crowds.iter().map(brief).collect();
    assert_eq!(crowds, [(3.0, (4, 500.0), (1, 200.0)), (8.0, (4, 400.0), (1, 500.0))]);
    assert_eq!((&*report.crowds[0].devices, report.returns.len(), report.widenings.len()), ("crew", 10, 2));
    assert!(
        Summary(&report).to_string().contains("crowd of crew at 8 s: n 4, p50 200, p99 400, max 400; widening n 1")
    );
}

#[test]
fn a_return_is_set_beside_its_link_and_its_machine() {
    let visit = Visit { node: Some(2), dialled: Some(at(10)), bytes_by_second: vec![70], ..Visit::default() };
    let report = crowd_report([
        Entry::Trace {
            device: 4,
            began: at(3_000),
            trace: Trace { visits: vec![visit], pauses: vec![at(0)..at(300)] },
        },
        Entry::Machine { during: at(0)..at(2_900), busy: 0.1 },
        Entry::Machine { during: at(2_900)..at(4_000), busy: 0.9 },
        Entry::Late { at: at(3_400), by: at(40) },
        Entry::Late { at: at(5_000), by: at(90) },
        Entry::Busy { worker: Worker::Node(1), during: at(2_000)..at(4_000), busy_s: 8.0 },
    ]);
    let wait = report.returns.iter().find(|wait| wait.device == 4).unwrap();
    let expected = "500 ms, light 4 of crew at 3.0 s, 0.0 MB, idle 430, longest pause 0 to 300, \
        machine 90% busy and 40 ms late; node 2 0.0 MB dial 10";
    assert_eq!(wait.to_string(), expected);
    assert_eq!(report.timeline[3].runner_machine_busy, 0.9);
    assert_eq!(report.node_cores_between_crowds, [0.0, 4.0 / 8.0, 0.0]);
}

fn hung_up(ms: &std::ops::Range<u64>) -> Entry {
    Entry::HungUp { device: CREW, during: at(ms.start)..at(ms.end) }
}

#[test]
fn received_bytes_are_counted_apart() {
    let traffic = Story::honest().report().measures.traffic;
    assert_eq!([traffic.step_bytes, traffic.step_received_bytes, traffic.live_received_bytes], [300, 210, 70]);
}

#[test]
fn what_is_saved_after_the_return_is_not_in_the_floor_of_the_absence() {
    let mut story = Story::honest();
    story.entries.retain(|entry| !matches!(entry, Entry::Turn(_)));
    let turns = [(2_000, Happening::Left), (3_500, Happening::Back), (5_300, Happening::InStep)];
    story.entries.extend(turns.map(|(ms, what)| turn(CREW, ms, what)));
    let traffic = story.report().measures.traffic;
    assert_eq!((traffic.away_floor_bytes, traffic.step_floor_bytes), (36, 36 + 36 + 64));
}

#[test]
fn a_save_is_charged_to_the_last_fault_before_its_end() {
    let mut story = Story::honest();
    story.entries.extend([1_001, 9_000].map(|ms| Entry::Fault { at: at(ms), what: "node 0 killed".into() }));
    let report = story.report();
    let worst: Vec<_> = report.stalls.iter().map(|stall| stall.worst_save_ms).collect();
    assert!(worst == [report.measures.save_ms.max, 0.0] && worst[0] > 0.0, "{worst:?}");
    let save = report.stalls[0].worst_save.as_ref().unwrap();
    assert!(((save.saved_s - save.due_s) * 1e3 - worst[0]).abs() < 0.01 && save.away_s.is_empty(), "{save:?}");
    assert!(report.stalls[1].worst_save.is_none());
}

#[test]
fn reports_pool_and_plot() {
    let json = serde_json::to_string(&Story::honest().report()).unwrap();
    let mut reports: [Report; 2] = [(); 2].map(|()| serde_json::from_str(&json).unwrap());
    let pooled = crate::report::pool::pool(&reports, Some("crew")).unwrap();
    assert_eq!((pooled.waits["step_ms"].n, pooled.traffic.step_bytes), (2, 600));
    assert!(crate::report::plot::waits(&pooled).unwrap().contains("in step: median 0.3 s"));
    reports[0].timeline[2].faults.push("node <0> killed".into());
    assert!(crate::report::plot::timeline(&reports[0]).unwrap().contains("node &lt;0&gt; killed"));
    reports[0].saved_per_s *= 0.9;
    assert!(crate::report::pool::ensure_counts(&reports[0]).is_err());
}
