//! `instep-sim`: runs a range of seeds on all cores, or replays one.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    num::NonZeroUsize,
    panic,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Instant,
};

use clap::Parser;
use instep_sim::{
    Holes, Outcome, run_bundle_seed, run_crowd_seed, run_log_seed, run_map_seed, run_mixed_seed, run_private_seed,
    run_seed, run_site_seed, run_zone_seed,
};

/// Runs instep's nodes and devices under faults made up from seeds, and checks every promise.
#[derive(Parser)]
#[command(
    after_help = "Examples:\n  instep-sim --seeds 100000\n  instep-sim --logs --seeds 10000\n  instep-sim --first 4711 --trace"
)]
struct Arguments {
    /// Run the family of seeds, in which nodes' logs are damaged where that hurts the most.
    #[arg(long, group = "family")]
    logs: bool,
    /// Run the family of seeds with a dozen nodes or more, in three zones that fail.
    #[arg(long, group = "family")]
    zones: bool,
    /// Run the family of seeds in which such a cluster changes many nodes at once, and withdraws changes.
    #[arg(long, group = "family")]
    maps: bool,
    /// Run the family of seeds that play retention, erasure, names, changes of role and backups all at once.
    #[arg(long, group = "family")]
    mixed: bool,
    /// Run the family of seeds in which a crowd brings its backlogs through a narrow place.
    #[arg(long, group = "family")]
    crowds: bool,
    /// Run the family of seeds whose tablets are at sites, with boxes that fail and lie.
    #[arg(long, group = "family")]
    sites: bool,
    /// Run the same, with tablets that share their unsaved writes.
    #[arg(long, group = "family")]
    bundles: bool,
    /// Run the family of seeds with private types, whose readers change while a device asks for everything.
    #[arg(long, group = "family")]
    private: bool,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// How many to run at a time [default: one for each core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Print every frame, job and fault.
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

thread_local! {
    static LAST_PANIC: RefCell<String> = const { RefCell::new(String::new()) };
}

#[derive(Default)]
struct Results {
    passed: Vec<(u64, Outcome)>,
    failed: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        LAST_PANIC.set(info.to_string());
        if arguments.trace {
            print_panic(info);
        }
    }));
    let started = Instant::now();
    let results = run_all(&arguments);

    println!("{} seeds passed and {} failed in {:.1?}", results.passed.len(), results.failed, started.elapsed());
    summarise(results.passed);
    if results.failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_all(arguments: &Arguments) -> Results {
    let (results, next) = (Mutex::new(Results::default()), AtomicU64::new(0));
    let (run, flag): (fn(u64, bool) -> Outcome, _) = if arguments.logs {
        (run_log_seed, "--logs ")
    } else if arguments.zones {
        (run_zone_seed, "--zones ")
    } else if arguments.maps {
        (run_map_seed, "--maps ")
    } else if arguments.mixed {
        (run_mixed_seed, "--mixed ")
    } else if arguments.crowds {
        (run_crowd_seed, "--crowds ")
    } else if arguments.private {
        (run_private_seed, "--private ")
    } else if arguments.bundles {
        (run_bundle_seed, "--bundles ")
    } else if arguments.sites {
        (run_site_seed, "--sites ")
    } else {
        (run_seed, "")
    };
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|index| *index < arguments.seeds) {
            let seed = arguments.first.wrapping_add(seed);
            let outcome = panic::catch_unwind(|| run(seed, arguments.trace));
            let mut results = results.lock().expect("nothing panics under this lock");
            match outcome {
                Ok(outcome) => results.passed.push((seed, outcome)),
                Err(_) => {
                    results.failed += 1;
                    let failure = LAST_PANIC.take();
                    println!(
                        "seed {seed} {failure}\nreplay: cargo run --release -p instep-sim -- {flag}--first {seed} --trace\n"
                    );
                }
            }
            let done = results.passed.len() + results.failed;
            if done.is_multiple_of(1000) {
                eprintln!("{done} of {} seeds run, {} failed", arguments.seeds, results.failed);
            }
            if results.failed >= arguments.max_failures {
                break;
            }
        }
    };
    let threads = arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    results.into_inner().expect("nothing panics under this lock")
}

fn summarise(mut passed: Vec<(u64, Outcome)>) {
    passed.sort_by_key(|(_, outcome)| outcome.converged_in);
    let Some((slowest, _)) = passed.last() else { return };
    let percentile = |percent: usize| passed[(passed.len() - 1) * percent / 100].1.converged_in;
    let (median, p99, max) = (percentile(50), percentile(99), percentile(100));
    println!("digests agreed after the last fault: median {median:.1?}, p99 {p99:.1?}, max {max:.1?} (seed {slowest})");
    let saved: usize = passed.iter().map(|(_, outcome)| outcome.saved).sum();
    let hours: f64 = passed.iter().map(|(_, outcome)| outcome.lasted.as_secs_f64() / 3600.0).sum();
    let fingerprint = passed.iter().fold(0, |all, (_, outcome)| all ^ outcome.fingerprint);
    println!("{saved} changes saved in {hours:.1} simulated hours; fingerprint {fingerprint:016x}");
    let mut faults = BTreeMap::<_, u64>::new();
    for (fault, count) in passed.iter().flat_map(|(_, outcome)| &outcome.faults) {
        *faults.entry(fault).or_default() += count;
    }
    println!("faults: {faults:?}");
    let total = |count: fn(&Outcome) -> usize| passed.iter().map(|(_, outcome)| count(outcome)).sum::<usize>();
    println!("during faults, devices went on {} times and waited {}", total(|it| it.went_on), total(|it| it.waited));
    println!("nodes made {} packs in {} seeds", total(|it| it.packs), total(|it| usize::from(it.packs > 0)));
    let met = || passed.iter().map(|(_, outcome)| outcome.holes).filter(|holes| *holes != Holes::default());
    if met().count() > 0 {
        println!("holes were met in {} seeds: {:?}", met().count(), met().sum::<Holes>());
    }
}
