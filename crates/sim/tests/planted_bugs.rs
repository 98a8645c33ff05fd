//! `plant-bugs` takes too long to run with each change, so this keeps its list from going stale meanwhile.

use std::{fs, path::Path};

#[test]
fn each_planted_bug_has_exactly_one_place_in_the_sources() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let list: toml::Table = include_str!("../planted-bugs.toml").parse().unwrap();
    let bugs = list["bug"].as_array().unwrap();
    let stale = bugs.iter().filter_map(|bug| {
        let [name, file, find] = ["name", "file", "find"].map(|key| bug[key].as_str().unwrap());
        let places = fs::read_to_string(root.join(file)).map_or(0, |source| source.matches(find).count());
        (places != 1).then(|| format!("\"{name}\" has {places} places in {file}"))
    });
    assert_eq!(Vec::from_iter(stale), [""; 0], "mend crates/sim/planted-bugs.toml");
}

#[test]
fn each_scenario_of_the_simulator_that_is_named_exists() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scenarios");
    let list: toml::Table = include_str!("../planted-bugs.toml").parse().unwrap();
    let bugs = list["bug"].as_array().unwrap().iter().filter(|bug| bug.get("package").is_none());
    let stale = bugs.filter_map(|bug| bug.get("scenario")?.as_str()).filter(|scenario| {
        let (module, name) = scenario.rsplit_once("::").unwrap();
        let source = fs::read_to_string(folder.join(module.replace("::", "/") + ".rs"));
        !source.is_ok_and(|source| source.contains(&format!("fn {name}()")))
    });
    assert_eq!(Vec::from_iter(stale), [""; 0], "mend crates/sim/planted-bugs.toml");
}
