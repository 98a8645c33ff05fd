//! Whole runs with real node processes. They need the `instep` program beside `instep-fleet`, and take a few minutes:
//!
//! ```text
//! cargo build && cargo test -p instep-fleet --test runs -- --ignored --test-threads=1
//! ```
//!
//! Those in `sites` need root too, and the programs `ip` and `nft`.

mod sites;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use instep_fleet::record::Broken;
use instep_fleet::report::{Report, Second, pool};
use instep_net::LocalPorts;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::{TempDir, tempdir};

const SMOKE: &str = "../../workloads/smoke.toml";

fn fleet(verb: &str, workload: &str, folder: &TempDir) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_instep-fleet"));
    command.arg(verb).arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(workload));
    command.arg("--dir").arg(folder.path().join("scratch"));
    command
}

/// Runs a command that writes a report, and checks that its exit code says the same and that nothing is left.
fn report_of(command: &mut Command, folder: &TempDir) -> Report {
    let path = folder.path().join("report.json");
    let status = command.arg("--report").arg(&path).status().unwrap();
    let report = Report::read(&path).unwrap();
    assert_eq!(status.code(), Some(i32::from(!report.violations.is_empty())));
    assert_nothing_is_left(folder);
    report
}

fn assert_nothing_is_left(folder: &TempDir) {
    let scratch = folder.path().join("scratch");
    assert_eq!(std::fs::read_dir(&scratch).map_or(0, Iterator::count), 0);
    let running = processes_with(scratch.to_str().unwrap());
    assert!(running.is_empty(), "{running:?} are still running");
}

/// The processes that have `text` among their arguments.
fn processes_with(text: &str) -> Vec<PathBuf> {
    let has_it = |process: &PathBuf| std::fs::read_to_string(process.join("cmdline")).is_ok_and(|it| it.contains(text));
    std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path()).filter(has_it).collect()
}

/// Starts `command`, and returns once it is playing.
fn playing(command: &mut Command) -> Child {
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("playing")), "it ended before play");
    child
}

#[test]
#[ignore = "needs the instep program"]
fn the_smoke_workload_keeps_every_promise() {
    let folder = tempdir().unwrap();
    let report = report_of(&mut fleet("run", SMOKE, &folder), &folder);
    assert!(report.violations.is_empty());
    assert_eq!((report.devices, report.light_devices, report.checked.listings), (8, 20, 11 * 12));
    assert_eq!((report.measures.step_ms.n, report.measures.join_ms.n, report.measures.light_step_ms.n), (7, 1, 20));
    assert!((270.0..330.0).contains(&report.saved_per_s) && report.saved_per_s > 0.99 * report.offered_per_s);
    assert!(report.checked.probed_trees > 5_000 && report.measures.stub_lag_ms.n > 5_000);
    assert!(report.node_sent_bytes.iter().all(|&bytes| bytes > 0) && report.node_cpu_s.iter().all(|&s| s > 0.0));
    let gauges = |second: &Second| [second.node_cores[0], second.node_core_busy[0], second.runner_cores];
    assert!(report.timeline.iter().any(|second| gauges(second).iter().all(|&share| share > 0.0)));
}

#[test]
#[ignore = "needs the instep program"]
fn a_second_run_starts_from_the_cache_and_keeps_every_promise() {
    let folder = tempdir().unwrap();
    for fills in [true, false] {
        let mut command = fleet("run", "tests/workloads/short.toml", &folder);
        let output = command.arg("--cache").arg(folder.path().join("cache")).output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{log}");
        assert_eq!(log.contains("filling the spaces"), fills, "{log}");
    }
}

#[test]
#[ignore = "needs the instep program"]
fn every_event_works_beside_the_others() {
    let folder = tempdir().unwrap();
    let report = report_of(&mut fleet("run", "tests/workloads/every-event.toml", &folder), &folder);
    assert!(report.violations.is_empty());
    assert!(report.timeline.iter().flat_map(|second| &second.faults).any(|fault| fault == "node map 3 in force"));
    assert!((2.5..3.0).contains(&report.payload_ratio) && report.measures.live_ms.n == report.measures.step_ms.n);
    assert!(report.refills.len() >= 2 && report.refills.iter().all(|refill| refill.whole_ms > 0.0 && refill.bytes > 0));
    assert!(report.measures.widen_ms.n > 0 && report.measures.light_widen_ms.n > 0 && report.unwritten > 0);
}

#[test]
#[ignore = "needs the instep program"]
fn light_devices_take_what_real_ones_do_past_the_history() {
    let folder = tempdir().unwrap();
    let report = report_of(&mut fleet("run", "tests/workloads/past-the-history.toml", &folder), &folder);
    pool::ensure_sound(&report).unwrap();
    assert_eq!(report.loads.len(), 5);
    assert!(report.loads.iter().all(|load| load.real.n > 0 && load.light.n > 0 && load.node_cpu_ms_per_mb > 0.0));
    // A comparison, or the pulls after it, would send ten times as much.
    let load = &report.loads[3];
    assert!(load.devices == "night" && load.light.sent_bytes() < 6 * 10_000 && load.real.sent_bytes() < 2 * 10_000);
    let (night, new) = (&report.by_group["night"], &report.by_group["new"]);
    assert_eq!((night.fetch_ms.n, night.type_step_ms["work_order"].n, new.type_join_ms["work_order"].n), (2, 2, 1));
    assert!(night.type_step_ms["work_order"].max <= night.step_ms.max);
}

/// Flips a bit in a third of the nodes' cached runs, cuts a third short and removes the rest, unless they are `damaged` already.
fn damage_caches(scratch: &Path, damaged: &mut BTreeSet<PathBuf>) {
    for entry in walkdir::WalkDir::new(scratch).into_iter().flatten() {
        let path = entry.path();
        if !path.parent().is_some_and(|folder| folder.ends_with("cache")) || damaged.contains(path) {
            continue;
        }
        let Some(mut bytes) = std::fs::read(path).ok().filter(|bytes| !bytes.is_empty()) else { continue };
        let Ok(mut file) = File::options().write(true).open(path) else { continue };
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        let outcome = match damaged.len() % 3 {
            0 => file.write_all(&bytes),
            1 => file.set_len(middle as u64),
            _ => std::fs::remove_file(path),
        };
        // Its node may have removed it first.
        if outcome.is_ok() {
            damaged.insert(path.into());
        }
    }
}

#[test]
#[ignore = "needs the instep program"]
fn widenings_outlast_damaged_caches_a_dead_node_and_a_restart_of_all_nodes() {
    let folder = tempdir().unwrap();
    let mut damaged = BTreeSet::new();
    let report = std::thread::scope(|scope| {
        let run = scope.spawn(|| report_of(&mut fleet("run", "tests/workloads/pages.toml", &folder), &folder));
        while !run.is_finished() {
            damage_caches(&folder.path().join("scratch"), &mut damaged);
            std::thread::sleep(Duration::from_millis(200));
        }
        run.join().unwrap()
    });
    assert!(report.violations.is_empty() && damaged.len() >= 3);
    assert_eq!((report.measures.widen_ms.n, report.measures.light_widen_ms.n), (6, 12));
}

#[test]
#[ignore = "needs the instep program"]
fn devices_in_several_spaces_and_light_writers_outlast_the_loss_of_a_zone() {
    let folder = tempdir().unwrap();
    let report = report_of(&mut fleet("run", "tests/workloads/zones.toml", &folder), &folder);
    pool::ensure_sound(&report).unwrap();
    assert_eq!((report.devices, report.light_devices, report.crowds[0].step_ms.n), (4, 20, 15 * 3));
    assert!(report.measures.light_save_ms.n > 1_000);
    let faults: Vec<_> = report.timeline.iter().flat_map(|second| &second.faults).map(String::as_str).collect();
    for fault in ["node 0 killed", "node 3 killed", "node 1 slowed", "node 2 cut from nodes", "node 5 cut from nodes"] {
        assert!(faults.contains(&fault), "{faults:?}");
    }
}

#[test]
#[ignore = "needs the instep program"]
fn a_cluster_that_agrees_on_having_lost_saved_changes_fails() {
    let folder = tempdir().unwrap();
    let report = report_of(&mut fleet("run", "tests/workloads/amnesia.toml", &folder), &folder);
    let found = |promise| report.violations.iter().any(|violation| violation.promise == promise);
    assert!(found(Broken::LostChange) && found(Broken::MissingTree) && found(Broken::MovedBackwards));
    assert!(!found(Broken::DigestsDiffer));
}

#[test]
#[ignore = "needs the instep program, and two cores"]
fn nodes_and_the_runner_can_have_separate_cores() {
    let (folder, all) = (tempdir().unwrap(), rustix::thread::sched_getaffinity(None).unwrap());
    let core = (0..).find(|&core| all.is_set(core)).unwrap();
    let mut child = playing(fleet("run", "tests/workloads/short.toml", &folder).arg(format!("--node-cores={core}")));
    let cores_of = |process: &Path| {
        let pid = Pid::from_raw(process.file_name()?.to_str()?.parse().ok()?);
        rustix::thread::sched_getaffinity(pid).ok().map(|cores| (cores.is_set(core), cores.count()))
    };
    let nodes = processes_with(&format!("--data={}", folder.path().display()));
    assert_eq!(Vec::from_iter(nodes.iter().filter_map(|node| cores_of(node))), [(true, 1); 3]);
    assert_eq!(cores_of(Path::new(&child.id().to_string())), Some((false, all.count() - 1)));
    assert!(child.wait().unwrap().success());
}

#[test]
#[ignore = "needs the instep program"]
fn an_interrupt_leaves_nothing_behind() {
    let folder = tempdir().unwrap();
    let mut child = playing(&mut fleet("run", SMOKE, &folder));
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert_nothing_is_left(&folder);
}

/// A run of two parts with devices and a third with the nodes.
struct Split {
    workload: &'static str,
    folder: TempDir,
    nodes: LocalPorts,
    start: u64,
    records: [PathBuf; 3],
}

impl Split {
    fn new(workload: &'static str) -> Self {
        let folder = tempdir().unwrap();
        Self {
            nodes: LocalPorts::reserve(3, &[]).unwrap(),
            start: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 25,
            records: [0, 1, 2].map(|part| folder.path().join(format!("{part}.record"))),
            workload,
            folder,
        }
    }

    /// The command of one part, whose clock is `behind_s` slow.
    fn part(&self, part: usize, behind_s: u64) -> Command {
        let mut command = fleet("part", self.workload, &self.folder);
        command.args(["--parts=2", ["--index=0", "--index=1", "--host=0,1,2"][part]]);
        command.args([
            format!("--start-at={}", self.start + behind_s),
            format!("--nodes={}", self.nodes.addresses.join(",")),
        ]);
        command.arg("--record").arg(&self.records[part]);
        command
    }
}

fn merge() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_instep-fleet"));
    command.arg("merge");
    command
}

#[test]
#[ignore = "needs the instep program"]
fn a_part_with_a_slow_clock_sees_what_the_others_save_before_it_plays() {
    let split = Split::new("tests/workloads/two-parts.toml");
    let parts = [(0, 0), (1, 1), (2, 0)].map(|(part, behind_s)| split.part(part, behind_s).spawn().unwrap());
    assert!(parts.map(|mut part| part.wait().unwrap()).iter().all(|status| status.success()));
    let report = report_of(merge().args(&split.records).arg("--skew-ms=1100"), &split.folder);
    assert!(report.violations.is_empty());
    // A change that was missed counts until the run ends.
    let (lags, half_ms) = (report.measures.content_lag_ms, 500.0 * report.timeline.len() as f64);
    assert!(lags.n > 100 && lags.max < half_ms, "{lags:?}");
    assert!(report.crowds.iter().any(|crowd| crowd.step_ms.n == 3));
    assert!(report.returns.iter().all(|wait| !wait.visits.is_empty() && wait.machine_busy > 0.0));
}

#[test]
#[ignore = "needs the instep program"]
fn a_split_run_passes_although_a_part_is_killed() {
    let split = Split::new(SMOKE);
    let (folder, records, part) = (&split.folder, &split.records, |part| split.part(part, 0));
    let others = [part(0).spawn().unwrap(), part(2).spawn().unwrap()];
    let mut victim = playing(&mut part(1));
    std::thread::sleep(Duration::from_secs(11));
    victim.kill().unwrap();
    victim.wait().unwrap();
    let resumed = part(1).status().unwrap();
    assert!(others.map(|mut other| other.wait().unwrap()).iter().all(|status| status.success()) && resumed.success());

    let report = report_of(merge().args(records), folder);
    assert!(report.violations.is_empty());
    assert!(report.saved_per_s > 200.0 && report.node_cpu_s.iter().all(|&s| s > 0.0));
    assert!(report.timeline.iter().flat_map(|second| &second.faults).any(|fault| fault == "part 1 dies"));
    let partial = report_of(merge().arg(&records[0]).stdout(Stdio::null()), folder);
    assert!(partial.violations.iter().any(|violation| violation.promise == Broken::Unchecked));
}

#[test]
#[ignore = "needs the instep program"]
fn a_split_run_whose_machines_vanish_ends_and_reports_what_the_rest_saw() {
    let split = Split::new(SMOKE);
    let mut parts = [0, 1, 2].map(|part| split.part(part, 0).stderr(Stdio::piped()).spawn().unwrap());
    let mut log = BufReader::new(parts[0].stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.starts_with("playing")), "it ended before play");
    std::thread::sleep(Duration::from_secs(6));
    for victim in &mut parts[1..] {
        victim.kill().unwrap();
        victim.wait().unwrap();
    }
    std::fs::remove_file(&split.records[2]).unwrap();
    assert!(log.filter(|line| line.contains("vanished")).count() == 1 && parts[0].wait().unwrap().success());
    // Killed parts leave their folders.
    std::fs::remove_dir_all(split.folder.path().join("scratch")).unwrap();

    let report = report_of(merge().args(&split.records), &split.folder);
    assert_eq!(report.incomplete[..2], ["the record of part 1 is cut short", "node 0 has vanished"]);
    assert!(report.violations.iter().all(|violation| violation.promise == Broken::Unchecked));
    assert!(report.measures.save_ms.n > 0 && pool::ensure_counts(&report).is_err());
}
