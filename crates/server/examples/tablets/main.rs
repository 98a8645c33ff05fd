//! What tablets cost the node that serves them: in step, coming back, and idle. Linux only.
//!
//! `cargo run --release -p instep-server --example tablets -- [NAME=NUMBER]...` starts three node processes, and puts all
//! tablets on the first. The tablets only count bytes, give credit and keep each type's state, which is checked at the end.
//! The same bytes then come from a bare process, which does nothing but encrypt and write them.
//!
//! | name | meaning | default |
//! |---|---|---|
//! | `objects` | the size of the busy space, which takes 5,000 changes a second | 1,000,000 |
//! | `tablets` | how many follow it in step | 5,000 |
//! | `crowd` | how many more come back within 5 s, after missing a minute's changes | 500 |
//! | `widening` | how many fetch pages without pause meanwhile, as fast as loopback takes them | 0 |
//! | `quiet` | how many spaces with no changes then get a dozen tablets each | 1,000 |
//! | `bare` | 0 leaves the bare process out | 1 |
//! | `threads` | each node's threads for devices | 4 |
//! | `seconds` | the length of each measurement | 8 |

mod bare;
mod processes;
mod readers;
mod writing;

use std::sync::Arc;
use std::time::{Duration, Instant};

use instep_model::{Role, SpaceId};
use instep_net::Client;
use tokio::time::sleep;

use crate::processes::{Cluster, Process, Usage};
use crate::readers::{Group, Plan};
use crate::writing::{CHANGES_PER_S, Writers};

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ARRIVAL: Duration = Duration::from_secs(5);
/// The time for a group that has connected to get in step.
const SETTLING: Duration = Duration::from_secs(3);

fn setting(name: &str, default: usize) -> usize {
    let given = std::env::args().find_map(|argument| Some(argument.strip_prefix(name)?.strip_prefix('=')?.parse()));
    given.map_or(default, |number| number.expect("a number"))
}

fn span() -> Duration {
    Duration::from_secs(setting("seconds", 8) as u64)
}

fn main() {
    rlimit::increase_nofile_limit(u64::MAX).expect("the limit on open files can be raised");
    if processes::play_child() {
        return;
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(8).enable_all().build();
    runtime.expect("a runtime").block_on(async {
        let cluster = Cluster::start(setting("threads", 4));
        let client = Client::new(cluster.admin.clone(), cluster.map.clone());
        let sizes = if setting("tablets", 5000) > 0 { Some(busy(&cluster, &client).await) } else { None };
        if setting("quiet", 1000) > 0 {
            quiet(&cluster, &client).await;
        }
        drop(cluster);
        if let Some((bytes_per_s, return_bytes)) = sizes.filter(|_| setting("bare", 1) > 0) {
            bare::measure(bytes_per_s, return_bytes).await;
        }
    });
}

/// Measures the busy space. Gives the bytes a second of a tablet in step, and those of a return.
async fn busy(cluster: &Cluster, client: &Client) -> (usize, usize) {
    let (node, tablets, crowd) = (&cluster.nodes[0], setting("tablets", 5000), setting("crowd", 500));
    let space = client.create_space("busy").await.expect("the space is created");
    client.set_role(space, &Writers::ids(), Some(Role::Writer)).await.expect("the writers are let in");
    let writers = Writers::load(&cluster.map, space, setting("objects", 1_000_000)).await;
    let plan = Plan { creations: writers.creations.clone(), ..Plan::new(&cluster.admin, &cluster.map.nodes[0]) };
    let scout = Group::start(&plan, [(space, Vec::new())], Duration::ZERO).await;

    let writing = writers.write_steadily();
    sleep(SETTLING).await;
    let (began, mut cursors) = (Instant::now(), Vec::new());
    for number in 0..crowd as u32 {
        tokio::time::sleep_until((began + ARRIVAL * number / crowd as u32).into()).await;
        cursors.push((space, scout.cursors()));
    }
    let alone = node.usage_over(span()).await;
    let writers = writing.stop().await;
    // The tablets come in step, so they must not see the part of the crowd's minute that is written in a hurry.
    let steady_s = (began.elapsed() + 2 * SETTLING + span()).as_secs() as usize;
    let writing = writers.write_at_once(60usize.saturating_sub(steady_s) * CHANGES_PER_S).await.write_steadily();
    sleep(SETTLING / 2).await;

    let greedy = Plan { is_widening: true, ..plan.clone() };
    let widening = Group::start(&greedy, vec![(space, Vec::new()); setting("widening", 0)], Duration::ZERO).await;
    let in_step = Group::start(&plan, vec![(space, Vec::new()); tablets], SETTLING / 2).await;
    sleep(SETTLING).await;
    in_step.take_figures();
    let (steady, figures) = (node.usage_over(span()).await, in_step.take_figures());
    let bytes_per_s = figures.bytes as f64 / tablets as f64 / steady.seconds;
    println!("no tablets: {alone}");
    println!("{tablets} in step: {steady}; {figures}");
    report_in_step("node", steady.cores() - alone.cores(), tablets, bytes_per_s);

    let before = node.usage();
    let paced = Plan { is_paced: true, ..plan.clone() };
    let returning = Group::start(&paced, cursors, ARRIVAL);
    let (returning, busiest) = node.watch(async { returning.await.all_in_step().await }).await;
    let (used, figures, returns) = (node.usage().since(&before), in_step.take_figures(), returning.take_figures());
    println!("and a crowd of {crowd}: {used}; those in step meanwhile: {figures}");
    println!("the crowd: {returns}");
    // Those that are back cost what any tablet in step does. Jobs encode on threads of their own.
    let extra_s = |cores: fn(&Usage) -> f64| {
        let each_s = (cores(&steady) - cores(&alone)) / tablets as f64;
        (cores(&used) - cores(&steady)) * used.seconds - each_s * returns.seconds_in_step
    };
    let (serving_s, return_bytes) = (extra_s(Usage::serving_cores), returns.return_bytes / crowd.max(1));
    report_return("node", serving_s / crowd as f64, return_bytes);
    println!("node: {:.2} core-seconds on other threads for the crowd", extra_s(Usage::cores) - serving_s);
    println!("node: busiest second of a thread: {busiest}");
    println!("those that widen: {}", widening.take_figures());
    drop(widening);

    writing.stop().await;
    sleep(SETTLING).await;
    let fresh = Group::start(&plan, [(space, Vec::new())], Duration::ZERO).await.all_in_step().await;
    for group in [&scout, &in_step, &returning] {
        group.assert_agrees_with(&fresh);
    }
    (bytes_per_s as usize, return_bytes)
}

async fn quiet(cluster: &Cluster, client: &Client) {
    let (node, count) = (&cluster.nodes[0], setting("quiet", 1000));
    let (client, mut spaces) = (Arc::new(client.clone()), Vec::<SpaceId>::new());
    for names in Vec::from_iter((0..count).map(|number| format!("quiet-{number}"))).chunks(32) {
        let create = |name: String| {
            let client = client.clone();
            async move { client.create_space(&name).await.expect("the space is created") }
        };
        spaces.extend(names.iter().cloned().map(create).collect::<tokio::task::JoinSet<_>>().join_all().await);
    }
    let alone = node.usage_over(span() / 2).await;
    let plan = Plan::new(&cluster.admin, &cluster.map.nodes[0]);
    let subscriptions = spaces.repeat(12).into_iter().map(|space| (space, Vec::new()));
    let idle = Group::start(&plan, subscriptions, ARRIVAL).await.all_in_step().await;
    sleep(SETTLING).await;
    idle.take_figures();
    let (used, figures) = (node.usage_over(span()).await, idle.take_figures());
    println!("{count} quiet spaces: {used}; {figures}");
    println!("node: {:.1} µs/s for an idle tablet", (used.cores() - alone.cores()) * 1e6 / (12 * count) as f64);
}

fn report_in_step(who: &str, cores: f64, tablets: usize, bytes_per_s: f64) {
    let (each_us, kb) = (cores * 1e6 / tablets as f64, bytes_per_s / 1e3);
    println!("{who}: {each_us:.0} µs/s for a tablet in step at {kb:.0} KB/s, {:.0} for each core", 1e6 / each_us);
}

fn report_return(who: &str, seconds: f64, bytes: usize) {
    println!("{who}: {:.1} ms for a return of {:.1} MB", seconds * 1e3, bytes as f64 / 1e6);
}

impl Process {
    async fn usage_over(&self, span: Duration) -> Usage {
        let before = self.usage();
        sleep(span).await;
        self.usage().since(&before)
    }

    /// Waits for `work`, and tells of each kind of thread's busiest second meanwhile.
    async fn watch<T>(&self, work: impl Future<Output = T>) -> (T, String) {
        let (mut work, mut seconds) = (std::pin::pin!(work), Vec::new());
        loop {
            tokio::select! {
                done = &mut work => return (done, Usage::busiest(&seconds)),
                second = self.usage_over(Duration::from_secs(1)) => seconds.push(second),
            }
        }
    }
}
