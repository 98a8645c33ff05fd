//! The `instep-fleet` command.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand};
use instep_fleet::check::{Merged, check};
use instep_fleet::cluster::{Placement, write_files};
use instep_fleet::cores::{self, Cores, Division};
use instep_fleet::plan::workload::Workload;
use instep_fleet::plan::{Part, Plan};
use instep_fleet::play::{Cache, Role, Scratch, Start, Stores, play};
use instep_fleet::report::{Report, Summary, Tables, plot, pool};
use instep_fleet::site::leave_machines_network;
use instep_net::ClusterFolder;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Plays a workload against an instep cluster, checks every promise, and reports times and bytes.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Play a workload on this machine. Exits 0 only if no promise was broken and nothing timed out
    Run {
        #[command(flatten)]
        workload: WorkloadArgs,
        #[command(flatten)]
        scratch: ScratchArgs,
        /// Write the report here, as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        /// Keep the loaded spaces here, and start from them when a later run has the same seed and objects
        #[arg(long, value_name = "DIR")]
        cache: Option<PathBuf>,
        /// End with a few lines on each group's waits and on what the run cost
        #[arg(long)]
        summary: bool,
    },
    /// Play one part of a run that is split over machines, and write its record. Repeat the command if the part dies
    Part(PartArgs),
    /// Write the cluster file and the keys of a split run, for nodes that are started separately
    ClusterFiles {
        #[command(flatten)]
        workload: WorkloadArgs,
        /// The address of every node, in order
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
        nodes: Vec<String>,
        /// The folder to write
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Merge and check the records of a split run. Exits as `run` does
    Merge {
        /// One record for each part
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// Write the report here, as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        /// How far the machines' clocks may differ
        #[arg(long, default_value_t = 0)]
        skew_ms: u64,
        /// End with a few lines on each group's waits and on what the run cost
        #[arg(long)]
        summary: bool,
    },
    /// Print the waits of several runs taken together, as JSON
    Pool(PoolArgs),
    /// Print where the time of each crowd went, as tables in Markdown
    Tables {
        /// The report of a run
        report: PathBuf,
    },
    /// Print a plot, as SVG
    #[command(subcommand)]
    Plot(Plot),
}

#[derive(Subcommand)]
enum Plot {
    /// Time to step, and the other waits, over one or more runs
    Waits(PoolArgs),
    /// One run, second by second
    Timeline {
        /// Its report
        report: PathBuf,
    },
    /// The first crowd of a run with sites, beside what its box and its uplink carried
    Site {
        /// The run's report
        report: PathBuf,
    },
    /// Each returning crowd's time, bytes and nodes' CPU, against what it has missed
    Crowds {
        /// Up to four reports, each of which gives a line
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
}

#[derive(Args)]
struct WorkloadArgs {
    /// The workload file
    workload: PathBuf,
    /// Use this seed in place of the file's
    #[arg(long)]
    seed: Option<u64>,
    /// Use this seed for the keys and the preloaded objects, so that runs with other seeds can share a cache
    #[arg(long, value_name = "SEED")]
    preload_seed: Option<u64>,
    /// Play the sites without their boxes, as a control
    #[arg(long)]
    no_boxes: bool,
}

#[derive(Args)]
struct ScratchArgs {
    /// Where nodes and devices keep their data, in a folder that is removed afterwards [default: the temporary folder]
    #[arg(long, value_name = "SCRATCH")]
    dir: Option<PathBuf>,
    /// Keep the data and the nodes' logs
    #[arg(long)]
    keep: bool,
    /// The program to run nodes and boxes with [default: the `instep` beside this program]
    #[arg(long, value_name = "FILE")]
    instep: Option<PathBuf>,
    /// Run the nodes on these cores alone, such as 0-7,16 [default: those that --runner-cores leaves]
    #[arg(long, value_name = "LIST")]
    node_cores: Option<Cores>,
    /// Run the devices and their links on these cores alone [default: those that --node-cores leaves]
    #[arg(long, value_name = "LIST")]
    runner_cores: Option<Cores>,
    /// Run the sites' boxes on these cores, and nothing else [default: they share the runner's]
    #[arg(long, value_name = "LIST")]
    box_cores: Option<Cores>,
}

#[derive(Args)]
struct PartArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    scratch: ScratchArgs,
    /// How many parts share the devices
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    parts: u32,
    /// Which of them this is, from 0. Without it, this process only runs nodes
    #[arg(long, required_unless_present = "host")]
    index: Option<usize>,
    /// When play begins, in seconds since 1970: the same for all parts, and late enough for loading
    #[arg(long, value_name = "SECONDS", required_unless_present = "start_file")]
    start_at: Option<u64>,
    /// Load first, and then wait for this file to hold that time
    #[arg(long, value_name = "FILE", conflicts_with = "start_at")]
    start_file: Option<PathBuf>,
    /// The address of every node, in order, those that the workload adds included
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    /// Run these nodes here, and strike them as the workload says
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
    host: Vec<usize>,
    /// Leave copies of this part's stores of large spaces here, and then an empty file `complete`
    #[arg(long, value_name = "DIR")]
    give_stores: Option<PathBuf>,
    /// Wait until this folder is a complete copy of what another part gave, and start devices from its stores
    #[arg(long, value_name = "DIR", conflicts_with = "give_stores")]
    take_stores: Option<PathBuf>,
    /// Write the record here
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
}

#[derive(Args)]
struct PoolArgs {
    /// Reports of runs that broke no promise
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// Only this group of devices
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
}

/// With huge pages, which spare a crowd about a sixth of its processor time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    // Each device takes a socket and a real one takes files too. If the limit cannot be raised, a large run says so.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let filter = tracing_subscriber::EnvFilter::try_from_env("INSTEP_LOG").unwrap_or_else(|_| "error".into());
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    match Command::parse().execute() {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

impl Command {
    /// Returns whether every promise held.
    fn execute(self) -> Result<bool> {
        let output = match self {
            Self::Run { workload, scratch, report: path, cache, summary } => {
                if let Some(folder) = path.as_deref().and_then(Path::parent).filter(|it| !it.as_os_str().is_empty()) {
                    std::fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
                }
                let report = run(workload.plan()?, &scratch, cache.as_deref())?;
                return publish(&report, path.as_deref(), summary);
            }
            Self::Merge { records, report, skew_ms, summary } => {
                // Freeing a large run piece by piece would take longer than ending the process.
                let merged = std::mem::ManuallyDrop::new(Merged::read(&records, None)?);
                return publish(&check(&merged, Duration::from_millis(skew_ms)), report.as_deref(), summary);
            }
            Self::Part(part) => return part.play().map(|()| true),
            Self::ClusterFiles { workload, nodes, out } => {
                return write_files(&*workload.plan()?, &nodes, &ClusterFolder(out)).map(|_| true);
            }
            Self::Pool(reports) => serde_json::to_string_pretty(&reports.pool()?)?,
            Self::Tables { report } => tables(&Report::read(&report)?),
            Self::Plot(Plot::Waits(reports)) => plot::waits(&reports.pool()?)?,
            Self::Plot(Plot::Crowds { reports }) => {
                let name = |path: &PathBuf| path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
                let named = reports.iter().map(|path| Ok((name(path), Report::read(path)?)));
                plot::crowds(&named.collect::<Result<Vec<_>>>()?)?
            }
            Self::Plot(Plot::Site { report }) => plot::site(&Report::read(&report)?)?,
            Self::Plot(Plot::Timeline { report }) => plot::timeline(&Report::read(&report)?)?,
        };
        writeln!(std::io::stdout(), "{}", output.trim_end())?;
        Ok(true)
    }
}

fn run(plan: Arc<Plan>, scratch: &ScratchArgs, cache: Option<&Path>) -> Result<Report> {
    let cores = scratch.divide_cores()?;
    if !plan.sites.is_empty() {
        // The machine's own network then gets no devices or routes, and its TCP remembers nothing of earlier runs.
        leave_machines_network()?;
    }
    let mut placement = Placement { cores, ..Placement::local(&plan, scratch.program()?)? };
    let cache = cache.map(|folder| Cache::new(folder, &plan));
    if let Some(cache) = &cache {
        placement.addresses = cache.addresses()?.unwrap_or(placement.addresses);
    }
    let (runtime, scratch) =
        scratch.open(&format!("instep-fleet-{}-{:04x}", std::process::id(), rand::random::<u16>()))?;
    let record = scratch.path().join("record");
    play(
        Role {
            plan: plan.clone(),
            part: Part::WHOLE,
            placement,
            start: Start::WhenLoaded,
            record: &record,
            cache,
            stores: Stores::Own,
        },
        &scratch,
        runtime,
    )?;
    let began = Instant::now();
    let merged = Merged::read(&[record], Some(plan))?;
    let (report, ()) = rayon::join(|| check(&merged, Duration::ZERO), || drop(scratch));
    eprintln!("checking: {:.1} s", began.elapsed().as_secs_f64());
    Ok(report)
}

fn tables(report: &Report) -> String {
    report.crowds.iter().filter(|crowd| crowd.step_ms.n > 0).map(|crowd| format!("{}\n", Tables(crowd))).collect()
}

fn publish(report: &Report, path: Option<&Path>, summary: bool) -> Result<bool> {
    let written = path.map_or(Ok(()), |path| {
        std::fs::write(path, serde_json::to_string_pretty(report)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))
    });
    write!(std::io::stdout(), "{}{report}", tables(report))?;
    if summary {
        write!(std::io::stdout(), "\n{}", Summary(report))?;
    }
    written.map(|()| report.violations.is_empty())
}

impl WorkloadArgs {
    fn plan(&self) -> Result<Arc<Plan>> {
        let mut workload = Workload::read(&self.workload)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.preload_seed = self.preload_seed.or(workload.preload_seed);
        workload.no_boxes |= self.no_boxes;
        Plan::new(workload)
            .map(Arc::new)
            .with_context(|| format!("{} is not a valid workload", self.workload.display()))
    }
}

impl ScratchArgs {
    fn divide_cores(&self) -> Result<Division> {
        cores::divide(self.node_cores.clone(), self.runner_cores.clone(), self.box_cores.clone())
    }

    fn program(&self) -> Result<PathBuf> {
        let program =
            self.instep.clone().map_or_else(|| std::env::current_exe().map(|own| own.with_file_name("instep")), Ok)?;
        ensure!(program.is_file(), "there is no {}: build it, or name it with --instep", program.display());
        Ok(std::path::absolute(program)?)
    }

    /// The runtime lives until the process ends, so that devices never outlive it.
    fn open(&self, name: &str) -> Result<(&'static tokio::runtime::Handle, Scratch)> {
        let runtime = Box::leak(Box::new(tokio::runtime::Runtime::new()?)).handle();
        Ok((runtime, Scratch::new(&self.dir.clone().unwrap_or_else(std::env::temp_dir), name, self.keep, runtime)?))
    }
}

impl PartArgs {
    fn play(self) -> Result<()> {
        let (plan, count) = (self.workload.plan()?, self.parts as usize);
        ensure!(self.index.is_none_or(|index| index < count), "--index must be less than --parts");
        let part = Part { index: self.index.unwrap_or_else(|| count.saturating_add(self.host[0])), count };
        let has_boxes = (0..plan.sites.len()).any(|site| plan.has_box(site) && part.has(plan.sites[site].lot));
        let program = if self.host.is_empty() && !has_boxes { PathBuf::new() } else { self.scratch.program()? };
        let cores = self.scratch.divide_cores()?;
        let placement =
            Placement { addresses: self.nodes, hosted: self.host, program, cores, reserved: Arc::default() };
        let stores = self.give_stores.map(Stores::Give).or(self.take_stores.map(Stores::Take)).unwrap_or_default();
        let start_at = self.start_at.unwrap_or_default();
        let start = self.start_file.map_or(Start::At(start_at), Start::InFile);
        let (runtime, scratch) = self.scratch.open(&format!("instep-fleet-{start_at}-part-{}", part.index))?;
        play(Role { plan, part, placement, start, record: &self.record, cache: None, stores }, &scratch, runtime)
    }
}

impl PoolArgs {
    fn pool(&self) -> Result<pool::Pooled> {
        let read = |path: &PathBuf| {
            let report = Report::read(path)?;
            pool::ensure_sound(&report).with_context(|| format!("in {}", path.display()))?;
            for shortage in &report.short_of_cores {
                eprintln!("{} does not count, since {shortage}", path.display());
            }
            Ok(report)
        };
        pool::pool(&self.reports.iter().map(read).collect::<Result<Vec<_>>>()?, self.group.as_deref())
    }
}
