//! What the main job's space costs one tablet, on Linux: time, CPU, memory, flash, disk and the time of local calls.
//!
//! ```text
//! cargo build --release && cargo run --release -p instep-fleet --example tablet -- [--keep DIR] [STAGE...]
//! ```
//!
//! The space is filled once, and one tablet follows it. Each stage that measures runs in a process of its own, on a copy
//! of that tablet, so it can be repeated on the same input. With `--keep`, so can a later build.
//!
//! To give an x86 processor only the code that Arm runs, build it with
//! `RUSTFLAGS='--cfg instep_128_bits --cfg curve25519_dalek_backend="serial" -C target-feature=+avx'`.

mod depot;
mod meters;
mod site;
mod stages;
mod writer;

use std::{
    env,
    path::{Path, PathBuf},
    process::{Child, Command},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use instep_fleet::cluster::remove_folder;
use rustix::{
    process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid},
    thread::sched_getaffinity,
};
use tempfile::TempDir;

use self::{depot::Depot, site::Site};

const AWAY: Duration = Duration::from_secs(60);
/// A long absence is so many of those.
const LONG_AWAYS: usize = 25;
/// The one in `shift-change.toml` is so many.
const SHIFT_AWAYS: usize = 5;
/// As many as write in `headline-json.toml`.
const FEW_AUTHORS: usize = 32;
const MANY_AUTHORS: usize = 2000;
/// A tablet on a quarter of a core runs for this long at a time.
const TURN: Duration = Duration::from_millis(5);

#[derive(Parser)]
struct Arguments {
    /// Keep the nodes' data and the tablet in this folder, and use what it has.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Where the measured copies go. Flash is counted only on a real disk [default: beside this program]
    #[arg(long, value_name = "DIR")]
    disk: Option<PathBuf>,
    /// How many objects a new space has [default: those of the main job]
    #[arg(long)]
    objects: Option<u64>,
    /// How many changes it has each second [default: those of the main job]
    #[arg(long)]
    changes_per_s: Option<f64>,
    /// How often to repeat each catch-up.
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// How long the stages `away` and `away-many` last.
    #[arg(long, default_value_t = 1)]
    minutes: usize,
    /// Take the tablet's files out of the system's cache before each stage.
    #[arg(long)]
    cold: bool,
    /// A command to run each stage under, such as "perf record -g", or "taskset -c 0-3" for four cores.
    #[arg(long, value_name = "COMMAND")]
    under: Option<String>,
    /// Be the tablet in this folder, for one stage.
    #[arg(long, hide = true)]
    tablet: Option<PathBuf>,
    /// A node's address, and the one to dial for it.
    #[arg(long, hide = true)]
    route: Vec<String>,
    /// What to do, in order [default: all but those at a depot]
    stages: Vec<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Stage {
    /// An empty tablet joins.
    Join,
    /// The same at 200 Mbit/s and 60 ms.
    Join200,
    /// The tablet gets in step, and then misses 60 s of changes by 32 authors.
    Away,
    /// The same with 2,000 authors.
    AwayMany,
    /// It misses 25 minutes, by 32 authors.
    AwayLong,
    /// It misses five minutes, as in `shift-change.toml`.
    AwayShift,
    /// It catches up on an unshaped link, while its app reads.
    CatchUp,
    /// The same with no cursor.
    Compare,
    /// It catches up at 20 Mbit/s and 60 ms.
    Link20,
    /// The same at 200 Mbit/s.
    Link200,
    /// It catches up at 20 Mbit/s on a quarter of one core.
    Slow20,
    /// The same at 200 Mbit/s.
    Slow200,
    /// It catches up on a radio of 100 Mbit/s, from an owner and from a site's box in turn. It has to be away in the same run.
    Depot,
    /// The same on a quarter of one core.
    SlowDepot,
    /// An empty tablet joins in those two ways.
    JoinDepot,
    /// It stays in step for a minute with no local calls, and then beside reads and writes.
    InStep,
    /// It stays in step for 15 minutes, which has at least one of the index's large merges.
    Cycle,
    /// What its disk holds once it is in step.
    Disk,
    /// It selects one more type.
    Widen,
    /// Traffic in a space where nothing happens.
    Idle,
    /// Local writes from many threads.
    Writers,
    /// One long batch.
    Batch,
}

const ALL: &[Stage] = {
    use Stage::*;
    &[
        Join, Away, CatchUp, Compare, Link20, Slow20, Slow200, AwayMany, Link20, Slow20, Slow200, InStep, Widen, Idle,
        Writers, Batch, Cycle, AwayLong, Link20,
    ]
};

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let (Some(folder), &[stage]) = (&arguments.tablet, &arguments.stages[..]) {
        return stages::run(stage, folder, &arguments.route);
    }
    let (scratch, own) = (TempDir::new()?, env::current_exe()?);
    let copies = TempDir::new_in(arguments.disk.as_deref().or(own.parent()).context("no folder for the copies")?)?;
    let site =
        Site::start(arguments.keep.as_deref().unwrap_or(scratch.path()), arguments.objects, arguments.changes_per_s)?;
    let stages = if arguments.stages.is_empty() { ALL } else { &arguments.stages };
    let needs_box = stages.iter().any(|stage| matches!(stage, Stage::Depot | Stage::SlowDepot | Stage::JoinDepot));
    let depot = needs_box.then(|| Depot::start(&site)).transpose()?;
    depot.iter().try_for_each(Depot::await_ready)?;
    let bench = Bench { depot, site, copy: copies.path().join("tablet"), arguments: &arguments };
    stages.iter().try_for_each(|stage| bench.play(*stage))
}

struct Bench<'a> {
    depot: Option<Depot>,
    site: Site,
    copy: PathBuf,
    arguments: &'a Arguments,
}

impl Bench<'_> {
    fn play(&self, stage: Stage) -> Result<()> {
        let site = &self.site;
        let routes = |mbit_s: Option<f64>| mbit_s.map_or(Ok(Vec::new()), |mbit_s| site.shaped_routes(mbit_s));
        let repeat = |mbit_s| (0..self.arguments.runs).try_for_each(|_| self.measure(stage, &routes(mbit_s)?));
        match stage {
            Stage::Away | Stage::AwayMany => {
                let authors = if stage == Stage::Away { FEW_AUTHORS } else { MANY_AUTHORS };
                let minutes = self.arguments.minutes;
                println!("away for {minutes} min, while {authors} authors write");
                let mut writer = site.writer(authors)?;
                (0..minutes).try_for_each(|_| writer.write(AWAY))
            }
            Stage::AwayLong | Stage::AwayShift => {
                let aways = if stage == Stage::AwayLong { LONG_AWAYS } else { SHIFT_AWAYS };
                println!("away for {aways} times {} s", AWAY.as_secs());
                let mut writer = site.writer(FEW_AUTHORS)?;
                (0..aways).try_for_each(|_| writer.write(AWAY))
            }
            Stage::CatchUp | Stage::Compare => repeat(None),
            Stage::Link20 | Stage::Slow20 => repeat(Some(20.0)),
            Stage::Join200 | Stage::Link200 | Stage::Slow200 => repeat(Some(200.0)),
            Stage::Depot | Stage::SlowDepot | Stage::JoinDepot => {
                let depot = self.depot.as_ref().context("there is no box")?;
                depot.await_ready()?;
                (0..2 * self.arguments.runs).try_for_each(|run| {
                    println!("from {}", ["an owner", "the box"][run % 2]);
                    self.measure(stage, &depot.routes(site, run % 2 == 1)?)
                })
            }
            Stage::InStep | Stage::Cycle | Stage::Widen => {
                let mut writer = site.writer(FEW_AUTHORS)?;
                thread::scope(|scope| {
                    let measuring = scope.spawn(|| self.measure(stage, &[]));
                    writer.write_until(|| measuring.is_finished())?;
                    measuring.join().ok().context("a thread panicked")?
                })
            }
            Stage::Join | Stage::Idle | Stage::Writers | Stage::Batch | Stage::Disk => self.measure(stage, &[]),
        }
    }

    /// Runs a stage in a process of its own, with these `routes` to its peers.
    fn measure(&self, stage: Stage, routes: &[String]) -> Result<()> {
        remove_folder(&self.copy)?;
        match stage {
            Stage::Join | Stage::Join200 | Stage::JoinDepot | Stage::Idle | Stage::Writers | Stage::Batch => {
                self.site.new_tablet(&self.copy)?
            }
            _ => self.site.copy_tablet(&self.copy, self.arguments.cold)?,
        }
        let mut command = self.command(stage, &self.copy)?;
        command.args(routes.iter().flat_map(|route| ["--route", route]));
        let mut child = command.spawn()?;
        if matches!(stage, Stage::Slow20 | Stage::Slow200 | Stage::SlowDepot) {
            hold_to_a_quarter(&mut child)?;
        }
        ensure!(child.wait()?.success(), "{} failed", stage.name());
        Ok(())
    }

    fn command(&self, stage: Stage, folder: &Path) -> Result<Command> {
        let mut words: Vec<PathBuf> =
            self.arguments.under.iter().flat_map(|under| under.split_whitespace()).map(Into::into).collect();
        words.push(env::current_exe()?);
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg("--tablet").arg(folder).arg(stage.name());
        Ok(command)
    }
}

impl Stage {
    fn name(self) -> String {
        self.to_possible_value().expect("no stage is hidden").get_name().into()
    }
}

/// Stops the process for three times as long as it has run, until it ends. It ties itself to one processor.
/// Unlike a quota, that saves up no time that it leaves unused, just as a slow core does not.
fn hold_to_a_quarter(child: &mut Child) -> Result<()> {
    ensure!(sched_getaffinity(None)?.count() > 1, "holding a tablet back takes a second processor");
    let (pid, began, mut run) = (Pid::from_child(child), Instant::now(), Duration::ZERO);
    while child.try_wait()?.is_none() {
        let resumed = Instant::now();
        kill_process(pid, Signal::CONT)?;
        thread::sleep(TURN);
        kill_process(pid, Signal::STOP)?;
        // Its threads run on until the one that got the signal has had a turn.
        waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        run += resumed.elapsed();
        thread::sleep((4 * run).saturating_sub(began.elapsed()));
    }
    Ok(())
}
