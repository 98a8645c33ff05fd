//! Whether nodes, boxes and real devices are computing, on disk or waiting, by frequent looks at their threads' states.

use std::fs;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::Stage;
use crate::record::{Activity, Actor, Entry};

const LOOK_EVERY: Duration = Duration::from_millis(40);
/// Looks are at least this many times their own length apart, so that they take little of a core in a large run.
const PAUSE_PER_LOOK: u32 = 20;
const NOTE_EVERY: Duration = Duration::from_secs(1);
/// The kernel's default.
const TIMER_SLACK_NS: u64 = 50_000;
/// What the names of the library's own threads begin with.
const LIBRARY_THREAD: &str = "instep-";

/// Marks the threads that this one starts as those of `device`.
///
/// Devices share the runner's process, and the library starts threads as it needs them. A thread inherits its timer
/// slack, in which a few nanoseconds change nothing, so that carries the mark. Only root can read it back.
pub fn mark_threads_of(device: usize) {
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(TIMER_SLACK_NS + 1 + device as u64));
}

fn marked_device(thread: u32) -> Option<usize> {
    let slack_ns: u64 = fs::read_to_string(format!("/proc/{thread}/timerslack_ns")).ok()?.trim().parse().ok()?;
    Some(slack_ns.checked_sub(TIMER_SLACK_NS + 1)? as usize)
}

/// What one thread does. Something with several does the most that any of them does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Waiting,
    OnDisk,
    Computing,
}

/// A thread's name and state, by its `stat` file.
fn parse(stat: &str) -> Option<(&str, State)> {
    let (name, rest) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let state = match rest.bytes().next()? {
        b'R' => State::Computing,
        b'D' => State::OnDisk,
        _ => State::Waiting,
    };
    Some((name, state))
}

/// Each thread of a process, with its `stat` file.
fn threads(pid: u32) -> impl Iterator<Item = (u32, String)> {
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        Some((entry.file_name().to_str()?.parse().ok()?, fs::read_to_string(entry.path().join("stat")).ok()?))
    })
}

fn look(stage: &Stage) -> HashMap<Actor, State> {
    let mut states = HashMap::default();
    let mut note = |actor, state: State| {
        let most = states.entry(actor).or_insert(state);
        *most = state.max(*most);
    };
    for (actor, pid) in stage.processes().filter_map(|(actor, process)| Some((actor, process.pid()?))) {
        for (_, stat) in threads(pid) {
            parse(&stat).inspect(|(_, state)| note(actor, *state));
        }
    }
    for (thread, stat) in threads(std::process::id()) {
        if let Some((_, state)) = parse(&stat).filter(|(name, _)| name.starts_with(LIBRARY_THREAD))
            && let Some(device) = marked_device(thread).filter(|device| *device < stage.plan.devices.len())
        {
            note(Actor::Device(device), state);
        }
    }
    states
}

/// Keeps looking for as long as the stage lasts.
pub fn watch(stage: &Arc<Stage>) {
    let stage = Arc::downgrade(stage);
    std::thread::spawn(move || {
        while let Some(stage) = stage.upgrade() {
            if stage.is_playing() {
                watch_a_while(&stage);
            } else {
                std::thread::sleep(LOOK_EVERY);
            }
        }
    });
}

fn watch_a_while(stage: &Stage) {
    let (began, since) = (Instant::now(), stage.recorder.now());
    let (mut counts, mut looks) = (HashMap::<Actor, [u32; 3]>::default(), 0);
    while began.elapsed() < NOTE_EVERY {
        let look_began = Instant::now();
        for (actor, state) in look(stage) {
            counts.entry(actor).or_default()[state as usize] += 1;
        }
        looks += 1;
        std::thread::sleep(LOOK_EVERY.max(PAUSE_PER_LOOK * look_began.elapsed()).min(NOTE_EVERY));
    }
    let during = since..stage.recorder.now();
    for (actor, counts) in counts {
        let share = |state: State| f64::from(counts[state as usize]) / f64::from(looks);
        let activity = Activity { computing: share(State::Computing), on_disk: share(State::OnDisk) };
        stage.recorder.note(&Entry::Activity { actor, during: during.clone(), activity });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_looks_sees_itself_compute_whatever_its_name() {
        let look = || {
            let own = rustix::thread::gettid().as_raw_nonzero().get() as u32;
            let (_, stat) = threads(std::process::id()).find(|(thread, _)| *thread == own).unwrap();
            assert_eq!(parse(&stat), Some(("odd) D (name", State::Computing)));
            // A thread may read its own mark without being root.
            assert_eq!(marked_device(own), Some(7));
        };
        let start = move || {
            mark_threads_of(7);
            std::thread::Builder::new().name("odd) D (name".into()).spawn(look).unwrap().join().unwrap();
        };
        std::thread::spawn(start).join().unwrap();
    }
}
