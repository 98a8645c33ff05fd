//! The processes that are measured, which are this program started again, and what they use.

use std::collections::BTreeMap;
use std::io::Read;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Instant;
use std::{fmt, fs};

use instep_disk::RealDisk;
use instep_model::{ClusterMap, NodeInfo, SecretKey};
use instep_net::{ClusterFolder, generate_key, read_cluster, read_key};
use instep_server::{Options, Server, listen, testing::reserve_port};
use tempfile::TempDir;

/// The unit of a process's times in `/proc`.
const TICK_S: f64 = 0.01;

/// Plays a child's part until the parent has gone, if the arguments ask for that.
pub fn play_child() -> bool {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let number = |at: usize| arguments[at].parse::<usize>().expect("a number");
    let _running: Box<dyn Send> = match arguments.first().map(String::as_str) {
        Some("node") => {
            let (folder, index) = (ClusterFolder(arguments[1].clone().into()), number(2));
            let map = read_cluster(&folder.cluster_file()).expect("the cluster file");
            let key = read_key(&folder.node_key(map.nodes[index].index)).expect("the node's key");
            let disk = Arc::new(RealDisk::open(folder.0.join(format!("data-{index}"))).expect("a data folder"));
            let listener = listen(&map.nodes[index].address).expect("the node's port is reserved");
            let mut options = Options::new(key, map, disk, listener);
            options.threads = number(3).try_into().expect("some threads");
            Box::new(Server::start(options).expect("the node starts"))
        }
        Some("bare") => Box::new(crate::bare::serve(&arguments[1], number(2), number(3), number(4))),
        _ => return false,
    };
    let _ = std::io::stdin().read(&mut [0]);
    std::process::exit(0)
}

pub struct Cluster {
    pub nodes: Vec<Process>,
    pub map: ClusterMap,
    pub admin: SecretKey,
    _kept: (TempDir, Vec<instep_net::LocalPorts>),
}

impl Cluster {
    pub fn start(threads: usize) -> Self {
        let (keys, admin) = ([(); 3].map(|()| generate_key()), generate_key());
        let (ports, addresses): (Vec<_>, Vec<_>) = keys.iter().map(|_| reserve_port()).unzip();
        let infos = (0..).zip(&keys).zip(addresses).map(|((index, key), address)| NodeInfo {
            index,
            id: key.id(),
            address: address.to_string(),
            zone: String::new(),
        });
        let map = ClusterMap::grouped(&admin, infos.collect()).expect("the nodes make a map");
        let folder = TempDir::new().expect("a temporary folder");
        ClusterFolder(folder.path().into()).create(&map, &admin, &keys).expect("the cluster's files are written");
        let start = |index| Process::start(&[&"node", &folder.path().display(), &index, &threads]);
        Self { nodes: (0..keys.len()).map(start).collect(), map, admin, _kept: (folder, ports) }
    }
}

/// It ends when it is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(arguments: &[&dyn fmt::Display]) -> Self {
        let mut command = Command::new(std::env::current_exe().expect("this program's path"));
        command.args(arguments.iter().map(ToString::to_string)).stdin(Stdio::piped());
        Self(command.spawn().expect("this program starts"))
    }

    /// What it has used so far.
    pub fn usage(&self) -> Usage {
        let times = |path: std::path::PathBuf| {
            let stat = fs::read_to_string(path.join("stat")).ok()?;
            let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
            let ticks: f64 = fields.split(' ').skip(11).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
            Some((name.trim_start_matches("instep-").to_owned(), ticks * TICK_S))
        };
        let folder = std::path::PathBuf::from(format!("/proc/{}", self.0.id()));
        let tasks = fs::read_dir(folder.join("task")).expect("the process runs").flatten();
        let threads = tasks.filter_map(|task| times(task.path()).map(|(name, s)| ((name, task.file_name()), s)));
        let (threads, total_s) = (threads.collect(), times(folder).expect("the process runs").1);
        Usage { at: Instant::now(), seconds: 0.0, total_s, threads }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Processor time, in all and for each living thread by its name and id.
pub struct Usage {
    at: Instant,
    pub seconds: f64,
    pub total_s: f64,
    threads: BTreeMap<(String, std::ffi::OsString), f64>,
}

impl Usage {
    pub fn since(mut self, before: &Self) -> Self {
        for (thread, s) in &mut self.threads {
            *s -= before.threads.get(thread).unwrap_or(&0.0);
        }
        Self { seconds: (self.at - before.at).as_secs_f64(), total_s: self.total_s - before.total_s, ..self }
    }

    pub fn cores(&self) -> f64 {
        self.total_s / self.seconds
    }

    /// Those of the threads that make frames and write them.
    pub fn serving_cores(&self) -> f64 {
        let serving = self.threads.iter().filter(|((name, _), _)| name == "serving" || name == "devices");
        serving.map(|(_, used_s)| used_s).sum::<f64>() / self.seconds
    }

    /// For each name, the most that one thread has used in one of these `spans`.
    pub fn busiest(spans: &[Self]) -> String {
        Self::by_name(spans, f64::max)
    }

    fn by_name(spans: &[Self], join: fn(f64, f64) -> f64) -> String {
        let mut shares = BTreeMap::<&str, f64>::new();
        for span in spans {
            for ((name, _), used_s) in &span.threads {
                let share = shares.entry(name).or_default();
                *share = join(*share, 100.0 * used_s / span.seconds);
            }
        }
        let shown =
            shares.iter().filter(|(_, share)| **share >= 0.5).map(|(name, share)| format!("{name} {share:.0}%"));
        shown.collect::<Vec<_>>().join(", ")
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.2} cores ({})", self.cores(), Self::by_name(std::slice::from_ref(self), |a, b| a + b))
    }
}
