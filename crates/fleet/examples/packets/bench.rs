//! Plays the rows side by side, and prints their table.

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use clap::Parser;
use instep_fleet::report::Distribution;

use crate::rows::{self, Job, Row};
use crate::site::Site;
use crate::trial::{self, Outcome};
use crate::{netns, wire::Shape};

#[derive(Parser)]
struct Arguments {
    /// The rows to play, by name [default: all]
    rows: Vec<String>,
    /// How often each is played, with another seed each time
    #[arg(long, default_value_t = 3)]
    repeats: u64,
    /// How many tablets run at a time
    #[arg(long, default_value_t = 12)]
    side_by_side: usize,
    /// Prepare the space here, or use the one that an earlier run has left [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Give up on a tablet after this many seconds
    #[arg(long, default_value_t = 120)]
    patience: u64,
    /// Also show how full the link was in each tenth of a second, from 0 to 9 tenths, and # for full
    #[arg(long)]
    timelines: bool,
}

pub fn run() -> Result<()> {
    let Arguments { rows: names, repeats, side_by_side, keep, patience, timelines } = Arguments::parse();
    let filter = tracing_subscriber::EnvFilter::try_from_env("INSTEP_LOG").unwrap_or_else(|_| "error".into());
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    let all = rows::all();
    let find = |name: &String| all.iter().find(|row| row.name == name).copied().ok_or_else(|| unknown(name, &all));
    let rows = if names.is_empty() { all.clone() } else { names.iter().map(find).collect::<Result<_>>()? };
    netns::enter()?;
    instep_fleet::site::ip("link set lo up")?;
    let temporary = tempfile::tempdir()?;
    let folder = keep.unwrap_or_else(|| temporary.path().into());
    fs::create_dir_all(&folder)?;
    let (site, patience) = (Site::start(&folder)?, Duration::from_secs(patience));
    // A node that has just started builds its recent history for the first tablet that asks.
    let mut return_bytes = u64::MAX;
    for node in &site.map.nodes {
        let fast = Row { shape: Shape { mbit_s: 200.0, ..all[0].shape }, only_node: Some(node.index), ..all[0] };
        return_bytes = return_bytes.min(trial::run(&site, &fast, 0, patience)?.bytes);
    }

    let trials = Mutex::new((1..=repeats).flat_map(|seed| rows.iter().map(move |row| (row, seed))));
    let outcomes = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for _ in 0..side_by_side {
            scope.spawn(|| {
                let next = || trials.lock().expect("nothing panics").next();
                while let Some((row, seed)) = next() {
                    let outcome = trial::run(&site, row, seed, patience);
                    outcomes.lock().expect("nothing panics").push((row.name, outcome));
                }
            });
        }
    });
    let outcomes = outcomes.into_inner()?;
    println!("A return is {:.2} MB. Both ends default to {}.", return_bytes as f64 / 1e6, netns::default_control()?);
    println!("{:19}{:>6}{:>7}{:>7}  {:10}{:>8}  small saves, s", "", "s", "ratio", "worst", "node/tab", "late ms");
    let mut failures = 0;
    for row in &rows {
        let of_row = outcomes.iter().filter(|(name, _)| *name == row.name).map(|(_, outcome)| outcome.as_ref());
        match of_row.collect::<Result<Vec<_>, _>>() {
            Ok(outcomes) => {
                print_row(row, &outcomes, return_bytes);
                for outcome in outcomes.iter().filter(|_| timelines) {
                    print_timeline(row, outcome);
                }
            }
            Err(error) => {
                println!("{:19}FAILED: {error:#}", row.name);
                failures += 1;
            }
        }
    }
    anyhow::ensure!(failures == 0, "{failures} rows failed");
    Ok(())
}

fn print_timeline(row: &Row, outcome: &Outcome) {
    let sign =
        |bytes: &u64| char::from_digit((*bytes as f64 * 8e-4 / row.shape.mbit_s + 0.3) as u32, 10).unwrap_or('#');
    let signs = String::from_iter(outcome.timeline[usize::from(row.job == Job::Photo)].iter().map(sign));
    let saves = outcome.saves.iter().step_by(2).map(|save| char::from_digit(save.as_millis() as u32 / 100, 10));
    println!("  {signs} {:.2} s", outcome.took.as_secs_f64());
    if row.has_saves {
        println!("  {} tenths of a second for a save", String::from_iter(saves.map(|sign| sign.unwrap_or('+'))));
    }
}

fn unknown(name: &str, all: &[Row]) -> anyhow::Error {
    anyhow::anyhow!("there is no row {name}, only {}", Vec::from_iter(all.iter().map(|row| row.name)).join(", "))
}

/// A return is held against the bytes of an undisturbed one, so that what is sent twice counts as time lost.
fn print_row(row: &Row, outcomes: &[&Outcome], return_bytes: u64) {
    let Some(first) = outcomes.first() else { return };
    let own = row.shape.time_for(if row.job == Job::Return { return_bytes } else { first.bytes }).as_secs_f64();
    let took = Distribution::of(&mut Vec::from_iter(outcomes.iter().map(|outcome| outcome.took.as_secs_f64())));
    let late = outcomes.iter().map(|outcome| outcome.lateness).max().unwrap_or_default().as_millis();
    let (ratio, worst, controls) = (took.p50 / own, took.max / own, first.controls.join("/"));
    print!("{:19}{:6.2}{ratio:7.3}{worst:7.3}  {controls:10}{late:8}", row.name, took.p50);
    let mut saves = Vec::from_iter(outcomes.iter().flat_map(|outcome| &outcome.saves).map(Duration::as_secs_f64));
    if !saves.is_empty() {
        let spread = Distribution::of(&mut saves);
        print!("  p50 {:.2} p99 {:.2} max {:.2} n {}", spread.p50, spread.p99, spread.max, saves.len());
    }
    println!();
}
