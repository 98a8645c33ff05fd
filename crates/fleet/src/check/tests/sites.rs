//! The same for sites, backlogs, devices that are still behind, and runs that are short of cores.

use super::*;
use crate::record::{Activity, Actor, CoreShares, Phase};
use crate::report::{Outage, Spent};
use crate::site::{BothWays, Counts};

/// The honest story at a site, with the crew's absence as an event.
fn at_a_site() -> Story {
    let more = r#"
        site = [{ name = "depot", down_mbit_s = 1, up_mbit_s = 1, rtt_ms = 0 }]
        event = [{ at_s = 2, do = "offline", devices = "crew", for_s = 3 }]
    "#;
    Story::of(&(WORKLOAD.replace("count = 1,", "count = 1, site = \"depot\",") + more))
}

impl Story {
    fn wrote(&mut self, number: u8) -> &mut Wrote {
        let found = self.entries.iter_mut().find_map(|entry| match entry {
            Entry::Wrote(wrote) if wrote.change == change(number) => Some(wrote),
            _ => None,
        });
        found.unwrap()
    }

    /// Has the author of a change hear that it is saved at this time, or never.
    fn hear(&mut self, number: u8, ms: Option<u64>) {
        let mark = change(number).into();
        self.entries.retain(|entry| !matches!(entry, Entry::Saved { change, .. } if *change == mark));
        self.entries.extend(ms.map(|ms| Entry::Saved { change: mark, at: at(ms) }));
    }

    /// Has the office write its last change while it is away, be in step at 6.1 s, and hear of the save at 9 s.
    fn bring_back_work(&mut self, is_backlog: bool) {
        self.wrote(3).online = false;
        self.wrote(3).is_backlog = is_backlog;
        self.hear(3, Some(9_000));
        let turns = [(3_500, Happening::Left), (6_000, Happening::Back), (6_100, Happening::InStep)];
        self.entries.extend(turns.map(|(ms, what)| turn(OFFICE, ms, what)));
    }
}

#[test]
fn a_device_may_be_in_step_before_its_backlog_is_saved_which_is_timed_by_itself() {
    assert_caught(&[Broken::FalseStep], |story| story.bring_back_work(false));
    assert_caught(&[Broken::FalseStep], |story| {
        story.bring_back_work(true);
        story.entries.push(turn(OFFICE, 8_000, Happening::BacklogSaved));
    });
    let mut story = Story::honest();
    story.bring_back_work(true);
    let report = story.report();
    let office = &report.by_group["office"];
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    assert_eq!((office.backlog_ms.n, office.backlog_ms.max, office.step_ms.max), (1, 3_000.0, 100.0));
    assert_eq!((office.save_ms.n, office.save_ms.max), (2, 20.0));
}

#[test]
fn a_device_that_says_it_is_behind_has_timed_out_and_has_lost_nothing() {
    let lag = |story: &mut Story| {
        story.listing(STUBS)[0].heads = heads(&[1]);
        story.listing(STUBS).pop();
        let replica = Replica::Device(CREW);
        story.entries.push(Entry::Digest { replica, space: 0, at: at(10_500), digest: Digest([8; 32]) });
    };
    assert_caught(&[Broken::LostChange, Broken::MissingTree, Broken::DigestsDiffer], lag);
    // The part itself records the time-out.
    assert_caught(&[], |story| {
        lag(story);
        story.entries.push(Entry::Behind { device: CREW });
    });
    assert_caught(&[Broken::NeverWritten], |story| {
        story.listing(STUBS)[0].heads = heads(&[9]);
        story.entries.push(Entry::Behind { device: CREW });
    });
    assert_caught(&[Broken::MissingTree], |story| {
        story.listing(WITH_CONTENT).pop();
        story.entries.push(Entry::Behind { device: CREW });
    });
}

#[test]
fn what_a_device_that_is_behind_has_yet_to_upload_is_owed_by_that_device_alone() {
    let never_upload = |story: &mut Story, lacking| {
        story.hear(3, None);
        story.probe().sightings.pop();
        story.listing(lacking).pop();
        story.entries.push(Entry::Behind { device: OFFICE });
    };
    assert_caught(&[Broken::TimedOut], |story| never_upload(story, STUBS));
    assert_caught(&[Broken::TimedOut, Broken::MissingTree], |story| never_upload(story, WITH_CONTENT));
}

#[test]
fn a_crowd_has_its_bystanders_and_what_was_busy_meanwhile() {
    let mut story = at_a_site();
    story.wrote(3).planned = Some(at(5_100));
    story.hear(3, Some(5_170));
    let counts = |bytes, busy_ms| Counts { packets: 10, dropped: 1, bytes, busy: at(busy_ms), ..Counts::default() };
    let uplink = |ms: u64| Entry::Uplink {
        site: 0,
        during: at(ms)..at(ms + 1_000),
        counts: BothWays { down: counts(1_000, 500), up: counts(200, 250) },
    };
    story.entries.extend([uplink(5_000), uplink(9_500)]);
    story.entries.push(Entry::Busy { worker: Worker::Disk(1), during: at(5_000)..at(5_600), busy_s: 0.45 });
    let report = story.report();
    let crowd = &report.crowds[0];
    assert_eq!((crowd.last_ms, crowd.bystander_save_ms.n, crowd.bystander_save_ms.max), (300.0, 1, 70.0));
    let busy = crowd.busy.to_last;
    assert_eq!([busy.uplink_down, busy.uplink_up, busy.disk].map(|share| (100.0 * share).round()), [50.0, 25.0, 75.0]);
    let site = &report.sites[0];
    assert_eq!((&*site.name, site.down_bytes, site.up_bytes, site.dropped), ("depot", 1_500, 300, 0.1));
}

#[test]
fn a_crowds_account_has_its_phases_its_limit_and_what_it_waited_for() {
    let mut story = at_a_site();
    let heard = Some([at(40), at(250)]);
    let visit = Visit { node: Some(0), heard, bytes_by_second: vec![12_500], ..Visit::default() };
    let counts = BothWays { down: Counts { busy: at(1_000), ..Counts::default() }, up: Counts::default() };
    let activity = Activity { computing: 0.25, on_disk: 0.5 };
    story.entries.extend([
        Entry::Trace { device: CREW, began: at(5_000), trace: Trace { visits: vec![visit], pauses: Vec::new() } },
        Entry::Uplink { site: 0, during: at(5_000)..at(6_000), counts },
        Entry::Activity { actor: Actor::Device(CREW), during: at(5_000)..at(6_000), activity },
    ]);
    let mut late = story.entries.iter().find(|entry| matches!(entry, Entry::Sighting { .. })).unwrap().clone();
    let Entry::Sighting { at: shown, sighting, .. } = &mut late else { unreachable!() };
    *shown = at(5_250);
    *sighting = Sighting { tree: NEW_TREE.prefix(), known: heads(&[3]), ..sighting.clone() };
    story.entries.push(late);
    let account = story.report().crowds.remove(0).account;
    let last_ms = |phase| account.phases.iter().find(|times| times.phase == phase).and_then(|times| times.crowd_ms[2]);
    assert_eq!([Phase::Dial, Phase::Heads, Phase::InStep].map(last_ms), [Some(40.0), Some(250.0), Some(300.0)]);
    assert_eq!(last_ms(Phase::BacklogSaved), None);
    // Two trees have changed, and the crew needs only their heads.
    assert_eq!((account.least_bytes, account.limit_without_box.unwrap().last_ms), (64, Some(1.0)));
    let spent = Vec::from_iter(account.waits[0].ms.iter().map(|(spent, ms)| (*spent, ms.round())));
    assert_eq!(spent, [(Spent::Dialling, 40.0), (Spent::Receiving, 100.0), (Spent::UplinkDown, 160.0)]);
    assert!((account.machines[0].activity.on_disk - 0.5).abs() < 1e-9, "{:?}", account.machines);
}

#[test]
fn a_device_at_a_box_that_is_cut_off_waits_only_for_what_was_saved_well_before_the_cut() {
    let waited_ms = |cut_ms| {
        let mut story = Story::honest();
        story.entries.push(Entry::Stranded { device: CREW, at: at(1_200), cut_at: at(cut_ms) });
        story.report().measures.site_step_ms.max
    };
    // The crew shows the changes of 1 s and 3 s at 1.5 s and 5.2 s.
    assert_eq!([2_000, 4_000, 5_500].map(waited_ms), [0.0, 300.0, 4_000.0]);
}

#[test]
fn a_phase_that_a_device_never_finished_has_no_time() {
    let mut story = at_a_site();
    story.entries.retain(|entry| !matches!(entry, Entry::Turn(turn) if turn.what == Happening::InStep));
    story.entries.retain(|entry| !matches!(entry, Entry::Turn(turn) if turn.what == Happening::ContentCurrent));
    let account = story.report().crowds.remove(0).account;
    let heads = account.phases.iter().find(|times| times.phase == Phase::Heads).unwrap();
    assert_eq!((heads.n, heads.finished, heads.crowd_ms), (1, 0, [None; 3]));
}

#[test]
fn an_outage_of_a_box_is_charged_with_what_the_uplink_carried_beyond_its_usual_rate() {
    let more = r#"
        site = [{ name = "depot", down_mbit_s = 1, up_mbit_s = 1, rtt_ms = 0, box = true }]
        event = [{ at_s = 2, do = "kill_box", site = "depot", for_s = 2 }, { at_s = 3, do = "pause_box", site = "depot", for_s = 2 }]
    "#;
    let mut story = Story::of(&(WORKLOAD.to_owned() + more));
    for (second, bytes) in (0..).zip([100, 100, 0, 0, 0, 450, 100, 100, 100, 100]) {
        let counts = BothWays { down: Counts { bytes, ..Counts::default() }, up: Counts::default() };
        story.entries.push(Entry::Uplink { site: 0, during: at(1_000 * second)..at(1_000 * second + 1_000), counts });
    }
    let outage = Outage { at_s: 2.0, down_ms: 3_000.0, current_ms: 3_000.0, fetched_bytes: 350 };
    assert_eq!(story.report().sites[0].box_outages, [outage]);
}

#[test]
fn a_crowd_is_timed_from_its_first_return_to_half_and_all_of_its_devices() {
    let report = crowd_report([turn(4, 8_050, Happening::Selected(TypeSet::NONE.with(0)))]);
    let times = report.crowds.iter().map(|crowd| [crowd.half_ms, crowd.ninety_ms, crowd.last_ms]);
    assert_eq!(Vec::from_iter(times), [[300.0, 500.0, 500.0], [200.0, 400.0, 400.0]]);
}

#[test]
fn saves_on_shaped_links_are_told_apart_by_the_state_of_their_author() {
    assert_eq!(Story::honest().report().measures.save_ms_by_state.in_step.n, 0);
    let mut story = at_a_site();
    let turns = [(3_500, Happening::Left), (3_900, Happening::Back), (4_500, Happening::InStep)];
    story.entries.extend(turns.map(|(ms, what)| turn(OFFICE, ms, what)));
    let saves = story.report().by_group["office"].save_ms_by_state;
    assert_eq!((saves.in_step.n, saves.catching_up.n), (2, 1));
}

#[test]
fn news_of_a_save_that_is_held_up_at_a_site_hides_no_lag() {
    let lags = |mut story: Story| {
        story.hear(1, Some(2_500));
        story.report().measures.stub_lag_ms.n
    };
    // The crew showed the change at 1.5 s, and left at 2 s.
    assert_eq!((lags(Story::honest()), lags(at_a_site())), (0, 1));
}

#[test]
fn a_run_that_was_short_of_cores_does_not_count() {
    let verdict = |entry: Entry| {
        let mut story = Story::honest();
        story.entries.extend([Entry::Usage { node: 0, usage: Default::default() }, entry]);
        crate::report::pool::ensure_counts(&story.report()).map_or_else(|why| why.to_string(), |()| "counts".into())
    };
    let cores = |ms: u64, runner, nodes, nodes_own| Entry::Cores {
        during: at(1_000)..at(1_000 + ms),
        shares: CoreShares { runner, nodes, nodes_own },
    };
    assert_eq!(verdict(Entry::Late { at: at(3_000), by: at(150) }), "counts");
    assert!(verdict(Entry::Late { at: at(3_000), by: at(151) }).contains("the runner was 151 ms late at 3.000 s"));
    assert_eq!(verdict(cores(2_000, 1.0, 0.0, 0.0)), "counts");
    assert!(verdict(cores(2_500, 1.0, 0.0, 0.0)).contains("the cores of the runner were full for 2.500 s"));
    assert_eq!(verdict(cores(5_000, 0.5, 1.0, 0.9)), "counts");
    assert!(verdict(cores(5_000, 0.5, 1.0, 0.5)).contains("other work kept the nodes"));
}

#[test]
fn a_part_that_reads_its_replicas_while_another_still_waits_is_not_short_of_cores() {
    let shortages = |from_ms: u64| {
        let mut story = Story::honest();
        let shares = CoreShares { runner: 1.0, nodes: 0.0, nodes_own: 0.0 };
        story.entries.push(Entry::Cores { during: at(from_ms)..at(from_ms + 5_000), shares });
        let mut run = Merged::new(story.plan);
        story.entries.into_iter().try_for_each(|entry| run.add(entry)).unwrap();
        run.ended = at(20_000);
        crate::check::machines::shortages(&run).len()
    };
    // Its own wait ends at 11 s.
    assert_eq!([8_000, 11_000].map(shortages), [1, 0]);
}
