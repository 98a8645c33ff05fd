//! The machine's cores: which of them the nodes and the runner get, who goes first on them, and how busy they are.

use std::collections::BTreeSet;
use std::io;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::process::setpriority_process;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

/// Some cores, by their numbers. They are written as `0-7,16`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(BTreeSet<usize>);

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = BTreeSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let number = |text: &str| text.parse::<usize>().ok().filter(|core| *core < CpuSet::MAX_CPU);
            let range = number(first).zip(number(last)).filter(|(first, last)| first <= last);
            let (first, last) = range.context("cores are given by their numbers, as in 0-7,16")?;
            cores.extend(first..=last);
        }
        Ok(Self(cores))
    }
}

impl Cores {
    /// Those that this thread may use.
    pub fn of_this_thread() -> io::Result<Self> {
        let set = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    /// How many they are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The `nth` of them alone, counting round if there are fewer.
    pub fn one(&self, nth: usize) -> Self {
        Self(self.0.iter().copied().cycle().skip(nth).take(1).collect())
    }

    /// Them, as the kernel takes them.
    pub fn to_set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        for &core in &self.0 {
            set.set(core);
        }
        set
    }

    /// Does `work` on them. A process that it starts stays there, and sees no other cores.
    pub fn lend<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let own = sched_getaffinity(None)?;
        sched_setaffinity(None, &self.to_set())?;
        let outcome = work();
        sched_setaffinity(None, &own)?;
        Ok(outcome)
    }

    /// What they have done since the machine started, by the text of `/proc/stat`.
    pub fn ticks(&self, stat: &str) -> Ticks {
        let mut sum = Ticks::default();
        for line in stat.lines() {
            let core = line.split_whitespace().next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| self.0.contains(&core)) {
                let ticks = Ticks::of_line(line);
                sum = Ticks { all: sum.all + ticks.all, idle: sum.idle + ticks.idle, nice: sum.nice + ticks.nice };
            }
        }
        sum
    }
}

/// The cores of the processes that the runner starts.
#[derive(Clone, Debug)]
pub struct Division {
    /// Those that all nodes share.
    pub nodes: Cores,
    /// Those that all boxes share.
    pub boxes: Cores,
}

impl Division {
    /// All use the cores of this thread.
    pub fn none() -> io::Result<Self> {
        Cores::of_this_thread().map(|all| Self { nodes: all.clone(), boxes: all })
    }
}

/// Gives the nodes and the runner separate cores, if either's are named. The other then gets the rest. Boxes have the
/// runner's, unless theirs are named.
///
/// It moves this thread to the runner's, so call it before any other is started.
pub fn divide(nodes: Option<Cores>, runner: Option<Cores>, boxes: Option<Cores>) -> Result<Division> {
    let all = Cores::of_this_thread()?;
    let rest = boxes.as_ref().map_or(Ok(all.clone()), |boxes| leave_out(&all, boxes, [&nodes, &runner]))?;
    let (nodes, runner) = share_out(&rest, nodes, runner)?;
    sched_setaffinity(None, &runner.to_set())?;
    Ok(Division { nodes, boxes: boxes.unwrap_or(runner) })
}

fn leave_out(all: &Cores, boxes: &Cores, others: [&Option<Cores>; 2]) -> Result<Cores> {
    ensure!(boxes.0.is_subset(&all.0), "--box-cores names a core that this process may not use");
    ensure!(others.into_iter().flatten().all(|it| it.0.is_disjoint(&boxes.0)), "--box-cores must not share a core");
    ensure!(boxes != all, "--box-cores leaves no core for the nodes and the runner");
    Ok(Cores(&all.0 - &boxes.0))
}

fn share_out(all: &Cores, nodes: Option<Cores>, runner: Option<Cores>) -> Result<(Cores, Cores)> {
    if let Some(core) = nodes.iter().chain(&runner).flat_map(|cores| cores.0.difference(&all.0)).next() {
        anyhow::bail!("there is no core {core} among the {} that this process may use", all.count());
    }
    let rest = |taken: &Cores| Cores(&all.0 - &taken.0);
    let (nodes, runner) = match (nodes, runner) {
        (None, None) => return Ok((all.clone(), all.clone())),
        (Some(nodes), None) => (nodes.clone(), rest(&nodes)),
        (None, Some(runner)) => (rest(&runner), runner),
        (Some(nodes), Some(runner)) => (nodes, runner),
    };
    ensure!(nodes.0.is_disjoint(&runner.0), "--node-cores and --runner-cores must not share a core");
    ensure!(runner.count() > 0, "--node-cores leaves no core for the runner");
    ensure!(nodes.count() > 0, "--runner-cores leaves no core for the nodes");
    Ok((nodes, runner))
}

/// How some cores have spent their time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticks {
    all: u64,
    /// What a hypervisor took is not idle.
    idle: u64,
    /// The time of threads with a low priority.
    nice: u64,
}

impl Ticks {
    /// Those of the whole machine, by the text of `/proc/stat`.
    pub fn of_machine(stat: &str) -> Self {
        Self::of_line(stat.lines().next().unwrap_or_default())
    }

    fn of_line(line: &str) -> Self {
        let fields: Vec<u64> = line.split_whitespace().skip(1).take(8).filter_map(|it| it.parse().ok()).collect();
        let [_user, nice, _system, idle, awaiting_disk, ..] = fields[..] else { return Self::default() };
        Self { all: fields.iter().sum(), idle: idle + awaiting_disk, nice }
    }

    /// The share of the time since `before` in which the cores were busy.
    pub fn busy_since(self, before: Self) -> f64 {
        1.0 - self.share(before, |ticks| ticks.idle)
    }

    /// The same without the threads of low priority, which take only what others leave.
    pub fn needed_since(self, before: Self) -> f64 {
        1.0 - self.share(before, |ticks| ticks.idle + ticks.nice)
    }

    fn share(self, before: Self, part: fn(Self) -> u64) -> f64 {
        part(self).saturating_sub(part(before)) as f64 / self.all.saturating_sub(before.all).max(1) as f64
    }
}

/// Which of the runner's threads get the cores when those are full, each with its niceness.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    First = -10,
    Last = 19,
}

impl Priority {
    /// Gives it to this thread and those that it starts, if the system allows that.
    pub fn take(self) {
        setpriority_process(Some(gettid()), self as i32).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cores(text: &str) -> Cores {
        text.parse().unwrap()
    }

    #[test]
    fn whoever_is_not_named_gets_the_rest_and_mistakes_are_named() {
        let divide = |nodes: Option<&str>, runner: Option<&str>| {
            share_out(&cores("0-7"), nodes.map(cores), runner.map(cores)).map_err(|error| error.to_string())
        };
        assert_eq!(divide(Some("0-2,7"), None), Ok((cores("0,1,2,7"), cores("3-6"))));
        assert_eq!(divide(None, Some("0")), Ok((cores("1-7"), cores("0"))));
        assert_eq!(divide(None, None), Ok((cores("0-7"), cores("0-7"))));
        assert!(divide(Some("0-7"), None).unwrap_err().contains("no core for the runner"));
        assert!(divide(Some("0-3"), Some("3-4")).unwrap_err().contains("must not share"));
        assert!(divide(Some("6-8"), None).unwrap_err().contains("no core 8"));
        let leave_out = |boxes, nodes| leave_out(&cores("0-7"), &cores(boxes), [&Some(cores(nodes)), &None]).ok();
        assert_eq!(
            [leave_out("6-7", "0"), leave_out("6-7", "6"), leave_out("8", "0")],
            [Some(cores("0-5")), None, None]
        );
        assert!(["", "3-1", "a", "1-99999999999"].iter().all(|text| text.parse::<Cores>().is_err()));
    }

    #[test]
    fn only_the_named_cores_count_and_low_priority_is_busy_but_not_needed() {
        let stat = "cpu  150 25 0 25 0 0 0 0 0 0\ncpu0 100 0 0 0 0 0 0 0 0 0\ncpu1 50 25 0 20 5 0 0 0 0 0\nintr 1 2";
        let (ticks, before) = (cores("1").ticks(stat), Ticks::default());
        assert_eq!((ticks.busy_since(before), ticks.needed_since(before)), (0.75, 0.5));
        assert_eq!(Ticks::of_machine(stat).busy_since(before), 0.875);
    }
}
