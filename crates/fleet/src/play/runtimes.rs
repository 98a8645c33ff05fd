//! The threads that run light devices, each with a runtime of its own.
//!
//! A message passes through three of a light device's tasks. On a shared pool each step may wake another thread, take
//! the lock of all timers and free another core's memory, which costs more than the message does. Kept apart, the crowd
//! also never stands in a queue ahead of a real device's link.

use std::time::Duration;

use anyhow::Result;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::cores::Priority;
use crate::link::Shape;

/// The links that one thread serves. They take under a third of a core when all are full.
const BYTES_PER_S_PER_THREAD: f64 = 250e6;
/// A thread that has run out of work sleeps this long before it looks at its sockets again. If it waited on them, nodes
/// would pay for waking it with nearly every write, as they never do for a device on another machine.
const NAP: Duration = Duration::from_millis(1);

/// Single-threaded runtimes. Dropping this ends them, with all their tasks.
pub struct Runtimes(Vec<(Handle, oneshot::Sender<()>)>);

impl Runtimes {
    /// Starts enough threads for `links`, and at most one for each core. If they `go_first` and the system allows it, they
    /// do so ahead of real devices: each thread stands for hundreds of tablets that would have a processor each.
    pub fn start(links: impl Iterator<Item = Shape>, go_first: bool) -> Result<Self> {
        let threads = links.map(|link| link.bytes_per_s.map_or(1.0, |rate| (rate / BYTES_PER_S_PER_THREAD).min(1.0)));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let start = |_| {
            let runtime =
                Builder::new_current_thread().enable_all().on_thread_park(|| std::thread::sleep(NAP)).build()?;
            let (handle, (alive, ended)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new().name("fleet-light".into()).spawn(move || {
                if go_first {
                    Priority::First.take();
                }
                runtime.block_on(ended)
            })?;
            Ok((handle, alive))
        };
        (0..cores.min(threads.sum::<f64>().ceil() as usize)).map(start).collect::<Result<_>>().map(Self)
    }

    pub fn handles(&self) -> impl Iterator<Item = &Handle> + Clone {
        self.0.iter().map(|(handle, _)| handle)
    }
}
