//! Workload files, and what follows from them.

use std::path::Path;

use proptest::prelude::*;

use super::objects::log_uniform;
use super::schedule::{Action, DeviceAction, unroll};
use super::sites::Place;
use super::*;

const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");
const TYPES: &str = include_str!("../../../../workloads/types.toml");

fn plan_of(text: &str) -> Result<Plan> {
    Plan::new(Workload::parse(text, |_| Ok(TYPES.into()))?)
}

fn refusal(text: &str) -> String {
    format!("{:#}", plan_of(text).and_then(|plan| unroll(&plan)).expect_err("it should be refused"))
}

#[test]
fn every_shipped_workload_unrolls_and_survives_its_record_form() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let files = walkdir::WalkDir::new(folder).into_iter().map(Result::unwrap);
    for file in files.filter(|file| file.file_type().is_file() && file.file_name() != "types.toml") {
        let workload = Workload::read(file.path()).unwrap();
        assert_eq!(Workload::from_json(&workload.to_json()).unwrap().to_json(), workload.to_json());
        let has_events = !workload.events.is_empty();
        assert_eq!(!unroll(&Plan::new(workload).unwrap()).unwrap().is_empty(), has_events);
    }
}

#[test]
fn the_twin_of_the_widening_workload_differs_only_in_that_nobody_widens() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let [mut widen, twin] =
        ["widen.toml", "targets/widen-twin.toml"].map(|name| Workload::read(&folder.join(name)).unwrap());
    widen.events[0].types = Some(widen.groups[1].types.clone());
    assert_eq!(widen.to_json(), twin.to_json());
}

#[test]
fn the_twin_of_the_aged_workload_differs_only_in_its_history() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let [mut aged, twin] =
        ["aged.toml", "targets/aged-twin.toml"].map(|name| Workload::read(&folder.join(name)).unwrap());
    for spec in &mut aged.types {
        spec.history = [1, 3];
    }
    assert_eq!(aged.to_json(), twin.to_json());
}

#[test]
fn a_device_in_several_spaces_has_one_key_and_one_part() {
    let plan = plan_of(include_str!("../../tests/workloads/zones.toml")).unwrap();
    for first in plan.devices.iter().filter(|device| device.slot == 0) {
        let siblings = &plan.devices[plan.siblings(first.index)];
        let spaces: std::collections::BTreeSet<_> = siblings.iter().map(|device| device.space).collect();
        assert_eq!(spaces.len(), 1 + plan.group_of(first.index).more_spaces);
        let part = Part { index: first.lot % 5, count: 5 };
        let key = plan.device_key(first.index).id();
        assert!(siblings.iter().all(|device| part.plays(device) && plan.device_key(device.index).id() == key));
    }
}

#[test]
fn a_mistake_is_named() {
    for (from, to, named) in [
        ("zipf =", "zipff =", "zipff"),
        ("do = \"forget\"", "do = \"explode\"", "explode"),
        ("do = \"forget\"", "do = \"forget\"\nfor_s = 1", "does not take the key `for_s`"),
        ("node = \"busiest\"", "", "needs the key `node`"),
        ("node = \"busiest\"", "node = 3", "no node 3"),
        ("node = \"busiest\"", "node = \"idlest\"", "an index, \"any\" or \"busiest\""),
        ("types = \"all\"", "types = [\"poem\"]", "no type \"poem\""),
        ("types = \"all\"", "types = \"photo\"", "not \"photo\""),
        ("node = \"busiest\"", "zone = 0", "needs the workload's key `zones`"),
        ("do = \"kill_node\"", "do = \"slow_node\"", "needs the key `cores`"),
        ("duration_s = 20", "duration_s = 20\nzones = 4", "`zones` must be from 1 to `nodes`"),
        ("types = \"all\"", "types = \"all\"\nmore_spaces = 1", "`more_spaces` must be at most 0"),
        ("types = \"all\"", "types = []\nfetches = \"photo\"", "a type that they always select"),
        ("share = 0.7", "share = 7", "`share` must be from 0 to 1"),
        ("duration_s = 20", "duration_s = 20\npayloads = \"xml\"", "`random` or `json`"),
        ("duration_s = 20", "duration_s = nan", "`duration_s`"),
        ("name = \"spare\"", "name = \"crew\"", "are called \"crew\""),
        ("do = \"kill_node\"\nnode = \"busiest\"\nfor_s = 5", "do = \"remove_node\"\nnode = 0", "would have 2 nodes"),
    ] {
        let refusal = refusal(&SMOKE.replacen(from, to, 1));
        assert!(refusal.contains(named), "{refusal}");
    }
}

#[test]
fn things_are_dealt_out_by_falloff_and_largest_remainder() {
    let plan = plan_of(&SMOKE.replace("zipf = 0.8", "count = 3\nfalloff = 1")).unwrap();
    let objects: Vec<u64> = plan.spaces.iter().map(|space| space.objects.iter().sum()).collect();
    assert_eq!(objects, [20_000, 10_000, 6_667]);
    let crew = |space, light| plan.devices.iter().filter(|d| (d.group, d.space, d.light) == (1, space, light)).count();
    assert_eq!([0, 1, 2].map(|space| crew(space, false)), [3, 2, 1]);
    assert_eq!([0, 1, 2].map(|space| crew(space, true)), [11, 5, 4]);
}

#[test]
fn a_share_is_rounded_up_for_real_and_light_apart_and_faults_end_with_play() {
    let plan = plan_of(&SMOKE.replace("for_s = 6", "for_s = 600")).unwrap();
    let moments = unroll(&plan).unwrap();
    assert_eq!(moments, unroll(&plan).unwrap());
    let returns = moments.iter().filter_map(|moment| match moment.action {
        Action::Device(device, DeviceAction::Online) => Some((moment.at, plan.devices[device].light)),
        _ => None,
    });
    let returns: Vec<_> = returns.collect();
    assert!(returns.iter().all(|(at, _)| *at == plan.duration()));
    assert_eq!([false, true].map(|light| returns.iter().filter(|(_, is)| *is == light).count()), [5, 14]);
}

#[test]
fn rounding_keeps_the_mean_of_a_log_uniform_draw() {
    let mut rng = super::Rng::seed_from_u64(1);
    let mean = (0..100_000).map(|_| log_uniform([1, 4], &mut rng)).sum::<u64>() as f64 / 100_000.0;
    assert!((mean - 3.0 / 4f64.ln()).abs() < 0.01, "{mean}");
}

#[test]
fn an_object_has_the_same_ids_signed_or_not() {
    let plan = plan_of(SMOKE).unwrap();
    for kind in 0..plan.types.len() {
        let [signed, unsigned] = [true, false].map(|signed| plan.object(0, kind, 0, signed).changes);
        assert!(signed.iter().all(|(change, _)| change.is_signed()));
        assert!(signed.iter().map(|(change, _)| change.id()).eq(unsigned.iter().map(|(change, _)| change.id())));
    }
}

#[test]
fn json_payloads_are_patches_unless_they_are_large() {
    let plan = plan_of(&format!("payloads = \"json\"\n{SMOKE}")).unwrap();
    for (change, bytes) in (0..plan.types.len()).flat_map(|kind| plan.object(0, kind, 0, false).changes) {
        let is_json = serde_json::from_slice::<serde_json::Value>(&bytes).is_ok();
        assert_eq!([is_json, change.kind == instep_model::Kind::Patch], [bytes.len() <= 16 << 10; 2]);
    }
}

#[test]
fn runs_with_one_preload_seed_share_their_objects_and_not_their_play() {
    let [one, other] = [1, 2].map(|seed| {
        let workload = Workload::parse(SMOKE, |_| Ok(TYPES.into())).unwrap();
        Plan::new(Workload { seed, preload_seed: Some(7), ..workload }).unwrap()
    });
    assert_eq!(one.preloaded(0, 0)[0].content, other.preloaded(0, 0)[0].content);
    assert_eq!(one.node_key(0).id(), other.node_key(0).id());
    assert_ne!(unroll(&one).unwrap(), unroll(&other).unwrap());
}

proptest! {
    #[test]
    fn no_value_makes_planning_panic(
        line in any::<prop::sample::Index>(),
        value in prop::sample::select(&["0", "-1", "0.5", "1e-300", "1e300", "inf", "nan", "9223372036854775807", "\"\"", "[]", "[0, 0]"][..]),
    ) {
        let text = SMOKE.replace("types_from = \"types.toml\"", "") + TYPES;
        let mut lines: Vec<String> = text.lines().filter(|line| !line.starts_with('#')).map(str::to_owned).collect();
        let line = line.get_mut(&mut lines);
        if let Some((key, _)) = line.split_once('=') {
            *line = format!("{key}= {value}");
        }
        let _ = plan_of(&lines.join("\n")).and_then(|plan| unroll(&plan));
    }
}

#[test]
fn every_preloaded_object_is_found_and_no_other() {
    let plan = plan_of(SMOKE).unwrap();
    for kind in 0..plan.types.len() {
        let find = |prefix| plan.find_preloaded(0, kind, instep_model::Prefix(prefix)).map(|object| object.id);
        for object in plan.preloaded(0, kind) {
            let own = object.id.prefix().0;
            assert_eq!([own - 1, own, own + 1].map(find), [None, Some(object.id), None]);
        }
        assert_eq!([0, u64::MAX].map(find), [None; 2]);
    }
}

const SITES: &str = include_str!("../../tests/workloads/sites.toml");

#[test]
fn a_mistake_about_a_site_or_a_backlog_is_named() {
    for (from, to, named) in [
        ("down_mbit_s = 20, ", "", "down_mbit_s"),
        ("up_mbit_s = 10", "up_mbit_s = 0", "in site \"yard\": `up_mbit_s` must be from"),
        ("loss = 0.01", "loss = 2", "`loss` must be from 0 to 1"),
        ("radios = 2", "radios = 0", "`radios` must be from 1"),
        ("count = 2, down", "count = 5000, down", "`count` must be from 1 to 1000"),
        ("name = \"van\"", "name = \"yard\"", "are called \"yard\""),
        ("name = \"van\"", "name = \"\"", "`name` must not be empty"),
        ("box = true, ", "", "`box_types` needs `box = true`"),
        ("box_types = [\"work_order\"]", "box_types = [\"poem\"]", "no type \"poem\""),
        ("site = \"yard\", count", "site = \"port\", count", "no site \"port\""),
        ("type = \"photo\", count = 2", "type = \"poem\", count = 2", "in `backlog`: there is no type"),
        ("type = \"photo\", count = 2", "type = \"photo\"", "count"),
        ("\"kill_box\", site = \"van\"", "\"wipe_box\", site = \"yard\"", "the site \"yard\" has no box"),
        ("\"cut_uplink\", site = \"van\"", "\"cut_uplink\", site = \"\"", "no site \"\""),
        ("\"cut_uplink\", site = \"van\"", "\"cut_uplink\"", "needs the key `site`"),
        ("site = \"\"", "site = \"\", for_s = 1", "does not take the key `for_s`"),
    ] {
        let refusal = refusal(&SITES.replacen(from, to, 1));
        assert!(refusal.contains(named), "{refusal}");
    }
}

/// Three yards with two radios each, seven devices that are dealt out to them, and a van.
fn yards(events: &str) -> Plan {
    let site = "down_mbit_s = 1, up_mbit_s = 1, rtt_ms = 10";
    let text = format!(
        r#"duration_s = 100
        nodes = 3
        types_from = "types.toml"
        space = [{{ name = "north" }}]
        site = [{{ name = "yard", count = 3, radios = 2, {site} }}, {{ name = "van", {site} }}]
        devices = [
            {{ name = "crew", space = "north", site = "yard", count = 4, light = 3, types = [] }},
            {{ name = "solo", space = "north", count = 1, types = [], backlog = {{ type = "photo", count = 4 }} }},
        ]
        event = [{events}]"#
    );
    plan_of(&text).unwrap()
}

#[test]
fn devices_are_dealt_out_to_sites_and_radios_in_turn_and_a_part_plays_whole_sites() {
    let plan = yards("");
    let crew = || plan.devices.iter().filter(|device| device.group == 0);
    let places = [(0, 0), (1, 0), (2, 0), (0, 1), (1, 1), (2, 1), (0, 0)];
    let places = places.map(|(site, radio)| Place::Site { site, radio });
    assert_eq!(Vec::from_iter(crew().map(|device| plan.place_at(device.index, Duration::ZERO))), places);
    assert_eq!(Vec::from_iter(crew().map(|device| device.lot)), [0, 1, 2, 0, 1, 2, 0]);
    assert_eq!(Vec::from_iter(plan.sites.iter().map(|site| &*site.name)), ["yard-1", "yard-2", "yard-3", "van"]);

    let plan = yards(r#"{ at_s = 5, do = "move", devices = "crew", share = 0.1, site = "van" }"#);
    for device in &plan.devices {
        let mut sites = plan.stays(device.index).iter().filter_map(|stay| stay.place.site());
        assert!(sites.all(|site| plan.sites[site].lot == device.lot));
    }
    assert!(
        plan.sites.iter().any(|site| site.lot != plan.sites[3].lot),
        "two movers cannot tie three yards to the van"
    );
}

/// What happens to the one device of `solo`, by the second.
fn story_of_solo(plan: &Plan) -> Vec<(f64, String)> {
    let tell = |moment: schedule::Moment| match moment.action {
        Action::Device(4, action) => Some((moment.at.as_secs_f64(), action.to_string())),
        Action::Backlog(4) => Some((moment.at.as_secs_f64(), "work".to_owned())),
        _ => None,
    };
    unroll(plan).unwrap().into_iter().filter_map(tell).collect()
}

#[test]
fn a_device_is_cut_off_for_as_long_as_it_is_behind_a_cut_and_its_end_makes_a_crowd() {
    let plan = yards(
        r#"{ at_s = 10, do = "cut_uplink", site = "van", for_s = 30 },
        { at_s = 35, do = "cut_uplink", site = "van", for_s = 15 },
        { at_s = 15, do = "move", devices = "solo", site = "van", every_s = 15 },
        { at_s = 20, do = "move", devices = "solo", site = "" },
        { at_s = 70, do = "cut_uplink", site = "yard", share = 0.5, for_s = 1 }"#,
    );
    let mut story = story_of_solo(&plan);
    story.retain(|(_, what)| what != "move");
    let (off, on) = ("are cut off", "are reconnected");
    assert_eq!(story, [(15.0, off), (20.0, on), (30.0, off), (50.0, on)].map(|(at, what)| (at, what.to_owned())));
    let crowds = schedule::crowds(&plan).unwrap();
    assert_eq!(Vec::from_iter(crowds.iter().map(|crowd| crowd.back.as_secs())), [40, 50, 71]);
    let sites = crowds[2].members.iter().filter_map(|(device, due)| plan.place_at(*device, *due).site());
    assert_eq!(std::collections::BTreeSet::from_iter(sites).len(), 2);
}

#[test]
fn a_backlog_is_spread_over_each_whole_absence() {
    let plan = yards(
        r#"{ at_s = 10, do = "offline", devices = "solo", for_s = 5 },
        { at_s = 12, do = "offline", devices = "solo", for_s = 6 },
        { at_s = 30, do = "crash", devices = "solo", for_s = 6 },
        { at_s = 92, do = "offline", devices = "solo" }"#,
    );
    let work = story_of_solo(&plan).into_iter().filter(|(_, what)| what == "work").map(|(at, _)| at);
    assert_eq!(Vec::from_iter(work), [11.0, 13.0, 15.0, 17.0, 93.0, 95.0, 97.0, 99.0]);
}
