//! Runs a [`Replica`]: one thread for its timers and input, a small pool for its jobs, and one lock around it.
//!
//! An app's threads call the replica themselves, under the lock, which is fair and is held for one slice of work at a
//! time; a slice ends early for a thread that waits. Nobody waits under it: a writer leaves a note in [`Waiters`], and
//! outside either does the fsync or sleeps, so all who write during one fsync share the next.

mod blocking;
mod cluster_file;
mod core;
mod host;
pub(crate) mod jobs;
mod links;
#[cfg(test)]
mod tests;

use std::{
    io, mem,
    panic::{self, AssertUnwindSafe},
    process,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, RwLock, RwLockReadGuard,
        atomic::{
            AtomicBool, AtomicU64, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    thread::{self, JoinHandle, ThreadId},
    time::{Duration, Instant},
};

use instep_calls::{DISK_PAUSE, EventLog, Host, Turns, Waiters};
use instep_disk::Job;
use instep_net::Endpoint;
use instep_replica::{Now, Replica, Stager};
use tokio::{
    runtime::{Builder, Runtime},
    sync::Notify,
};

pub(crate) use instep_calls::locked;

pub use self::blocking::block_on;
pub(crate) use self::{cluster_file::ClusterFile, core::Core};
use crate::{
    Error, Options, Result,
    derived::Derivations,
    driver::{
        host::Audience,
        jobs::Jobs,
        links::{Inbox, Links},
    },
    hosting::{FairLock, Gates},
};

/// Name lookups can hang for long when the network is away, so they have threads apart from the jobs'.
const LOOKUP_THREADS: usize = 4;
/// How long the thread sleeps when the replica has no timer.
const IDLE: Duration = Duration::from_secs(3600);
/// How soon it asks again for a thread that the system has refused.
const THREAD_PAUSE: Duration = Duration::from_millis(100);
/// An app that has made no call for this long is taken to be done with a run of calls.
const CALL_GAP: Duration = Duration::from_micros(50);
/// How long closing waits for erased content to be wiped.
const WIPING_PATIENCE: Duration = Duration::from_secs(5);
/// The same for photos that a backup has. That takes the network, and the next opening goes on from where this one ends.
const FREEING_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stop {
    Cleanly,
    Abruptly,
    /// As in a crash, and closing says so.
    Panicked,
}

/// What an app's `Device` and `Space`s share, through [`Handle`](crate::hosting::Handle)s.
pub(crate) struct Driver {
    shared: Arc<Shared>,
    thread: Mutex<Option<JoinHandle<Result<()>>>>,
    thread_id: ThreadId,
    /// The process that has the threads. A fork has a copy of the memory, in which any lock may be held for ever.
    process: u32,
    read_only: bool,
    pub(crate) gates: Gates,
    pub(crate) started: Instant,
    stager: Stager,
    put_turns: Turns,
    pub(crate) moments: crate::moments::Moments,
    pub(crate) events: Arc<EventLog>,
    pub(crate) derivations: Arc<Derivations>,
}

struct Shared {
    /// `None` once stopped.
    core: FairLock<Option<Core>>,
    signal: Arc<Signal>,
    /// How often the app has asked for the lock.
    calls: AtomicU64,
    /// What [`Replica::is_overflowing`] last said, which a writer can read without the lock.
    is_overflowing: AtomicBool,
    /// Shared by the app's threads while they run a job, which stopping has to wait for.
    app_jobs: RwLock<()>,
}

/// How other threads get the driver's thread to look at the replica, or to stop.
#[derive(Default)]
struct Signal {
    work: Notify,
    stop: OnceLock<Stop>,
    /// Closing says so, even if it had begun before.
    callback_panicked: OnceLock<()>,
    /// The threads that wait for the lock, plus `unseen_fsyncs`.
    waiting: Arc<AtomicUsize>,
    /// The fsyncs that have ended since the last slice began. Writers wait to hear of them.
    unseen_fsyncs: AtomicUsize,
    /// They have to hear of erasures.
    derivations: Arc<Derivations>,
}

impl Signal {
    /// Runs a job, and has the driver's thread take in its result.
    fn run(&self, job: Job) {
        let is_fsync = is_fsync(&job);
        self.guard(|| job.run());
        if is_fsync {
            self.waiting.fetch_add(1, SeqCst);
            self.unseen_fsyncs.fetch_add(1, SeqCst);
        }
        self.work.notify_one();
    }

    fn stop(&self, how: Stop) {
        let _ = self.stop.set(how);
        self.work.notify_one();
    }

    /// Runs one of the app's callbacks. Its panic must not unwind through the telling of other writes' outcomes.
    fn call_back(&self, callback: impl FnOnce()) {
        if panic::catch_unwind(AssertUnwindSafe(callback)).is_err() {
            // The replica is sound.
            let _ = self.callback_panicked.set(());
            self.stop(Stop::Cleanly);
        }
    }

    /// Runs `work`. If it panics the replica's memory cannot be trusted, so the device stops as in a crash, and those
    /// who wait get an error in place of waiting for ever.
    fn guard<T>(&self, work: impl FnOnce() -> T) -> T {
        panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|cause| {
            self.stop(Stop::Panicked);
            panic::resume_unwind(cause)
        })
    }
}

impl Driver {
    pub(crate) fn start(
        replica: Replica,
        endpoint: Endpoint,
        cluster_file: ClusterFile,
        waiting: Arc<AtomicUsize>,
        derivations: Arc<Derivations>,
        options: Options,
    ) -> Result<Self> {
        let mut builder = Builder::new_current_thread();
        if options.runtime.is_none() {
            builder.enable_io();
        }
        let runtime =
            builder.enable_time().max_blocking_threads(LOOKUP_THREADS).thread_name("instep-lookup").build()?;
        let runtime = OwnRuntime(Some(runtime));
        let (links, inbox) = Links::new(endpoint, &options, runtime.get().handle());
        let (stager, events) = (replica.stager(), Arc::new(EventLog::new(instep_net::fresh_random())));
        let signal = Arc::new(Signal { waiting, derivations: derivations.clone(), ..Signal::default() });
        let audience = Audience { observer: options.observer, log: events.clone(), signal: signal.clone() };
        let waiters = Waiters::new(Box::new(audience));
        let jobs = Jobs::new(signal.clone(), replica.preparing_threads());
        let mut core = Core::new(replica, links, cluster_file, waiters, jobs);
        core.site_news = options.site_news;
        let (core, (calls, is_overflowing, app_jobs)) = (FairLock::new(Some(core)), Default::default());
        let shared = Arc::new(Shared { core, signal, calls, is_overflowing, app_jobs });
        let thread = thread::Builder::new().name("instep-device".into()).spawn({
            let shared = shared.clone();
            move || shared.run(runtime, inbox, options.read_only)
        })?;
        let (thread_id, thread) = (thread.thread().id(), Mutex::new(Some(thread)));
        Ok(Self {
            shared,
            thread,
            thread_id,
            process: process::id(),
            read_only: options.read_only,
            gates: Default::default(),
            started: Instant::now(),
            stager,
            put_turns: Default::default(),
            moments: Default::default(),
            events,
            derivations,
        })
    }

    pub(crate) fn ensure_unforked(&self) -> Result<()> {
        if process::id() == self.process { Ok(()) } else { Err(Error::Forked(self.process)) }
    }

    /// Uses the core without giving the replica anything to do.
    pub(crate) fn inspect_core<T>(&self, look: impl FnOnce(&mut Core, Now) -> Result<T>) -> Result<T> {
        self.ensure_unforked()?;
        self.shared.calls.fetch_add(1, Relaxed);
        let mut core = self.shared.lock();
        let core = core.as_mut().filter(|_| self.shared.is_running()).ok_or(Error::Closed)?;
        let now = core.now(&self.shared.signal.work);
        look(core, now)
    }

    /// Changes the core from an app's thread.
    pub(crate) fn update_core<T>(&self, change: impl FnOnce(&mut Core, Now) -> Result<T>) -> Result<T> {
        self.ensure_writable()?;
        self.shared.calls.fetch_add(1, Relaxed);
        let result = self.shared.update(change);
        self.shared.signal.work.notify_one();
        result
    }

    /// A device that is opened only to save would otherwise keep the photos that a backup has until its disk runs short.
    fn wait_until_payloads_are_freed(&self) {
        let began = Instant::now();
        // An app's callback may hold the lock for any time, so this does not wait for that.
        let is_about_to = |core: &Core| core.replica.is_about_to_free_payloads();
        let may_be_about_to = || self.shared.core.try_lock().is_none_or(|core| core.as_ref().is_some_and(is_about_to));
        while began.elapsed() < FREEING_PATIENCE && self.shared.is_running() && may_be_about_to() {
            thread::sleep(DISK_PAUSE);
        }
    }

    /// Returns once the folder is unlocked.
    pub(crate) fn stop(&self, how: Stop) -> Result<()> {
        self.ensure_unforked()?;
        // A callback may own the last handle, and is dropped on the driver's thread, which cannot wait for itself.
        let may_wait = thread::current().id() != self.thread_id;
        if may_wait {
            self.derivations.close();
            if how == Stop::Cleanly {
                self.wait_until_payloads_are_freed();
            }
        }
        self.shared.signal.stop(how);
        if !may_wait {
            return Ok(());
        }
        let mut thread = locked(&self.thread);
        thread.take().map_or(Ok(()), |thread| thread.join().unwrap_or_else(|_| Err(panicked())))
    }
}

impl Shared {
    fn is_running(&self) -> bool {
        self.signal.stop.get().is_none()
    }

    fn lock(&self) -> MutexGuard<'_, Option<Core>> {
        self.core.try_lock().unwrap_or_else(|| {
            self.signal.waiting.fetch_add(1, SeqCst);
            let locked = self.core.lock();
            self.signal.waiting.fetch_sub(1, SeqCst);
            locked
        })
    }

    fn update<T>(&self, change: impl FnOnce(&mut Core, Now) -> Result<T>) -> Result<T> {
        let mut locked = self.lock();
        let core = locked.as_mut().filter(|_| self.is_running()).ok_or(Error::Closed)?;
        self.signal.guard(|| {
            let now = core.now(&self.signal.work);
            let result = change(core, now);
            core.drain(now);
            self.is_overflowing.store(core.replica.is_overflowing(), Relaxed);
            result
        })
    }

    /// Does an fsync on an app's thread, and tells those who wait for it. A panic has stopped the device, which ends
    /// their waits with an error.
    fn fsync(&self, job: Job, running: RwLockReadGuard<'_, ()>) {
        let _ = panic::catch_unwind(AssertUnwindSafe(|| {
            self.signal.guard(|| job.run());
            drop(running);
            self.update(|core, _| {
                core.replica.collect_fsync();
                Ok(())
            })
        }));
    }

    /// The driver's thread.
    fn run(&self, runtime: OwnRuntime, inbox: Inbox, read_only: bool) -> Result<()> {
        let served = panic::catch_unwind(AssertUnwindSafe(|| {
            runtime.get().block_on(self.serve(inbox));
            if !read_only {
                self.finish_wiping();
            }
        }));
        let mut core = self.core.lock().take().ok_or(Error::Closed)?;
        let outcome = match (served, self.signal.stop.get()) {
            (Ok(()), Some(Stop::Cleanly)) => core.flush(),
            (Err(_), _) | (_, Some(Stop::Panicked)) => Err(panicked()),
            (Ok(()), _) => {
                core.waiters.decide_writes(&mut core.replica);
                Ok(())
            }
        };
        let (replica, jobs) = core.into_parts();
        // Jobs that are running still write to the folder, so its lock, which the replica holds, outlasts them.
        jobs.finish();
        drop(self.app_jobs.write());
        drop(replica);
        outcome.and(self.signal.callback_panicked.get().map_or(Ok(()), |()| Err(panicked())))
    }

    /// A device may stay closed for long, so it takes a little time to get erased content off its disk. The next opening does the rest.
    fn finish_wiping(&self) {
        let mut locked = self.core.lock();
        let Some(core) = locked.as_mut().filter(|_| self.signal.stop.get() == Some(&Stop::Cleanly)) else { return };
        let began = Instant::now();
        while core.replica.is_wiping() && began.elapsed() < WIPING_PATIENCE {
            self.signal.waiting.fetch_sub(self.signal.unseen_fsyncs.swap(0, SeqCst), SeqCst);
            let now = core.now(&self.signal.work);
            core.replica.hurry_wiping(now);
            let wake = core.step(std::iter::empty(), now);
            if !core.staff_jobs() || wake.is_none_or(|wake| wake > now) {
                thread::sleep(DISK_PAUSE);
            }
        }
        let last_erasures = self.signal.derivations.last_erasures(&core.replica);
        drop(locked);
        if let Err(error) = self.signal.derivations.drop_erased(last_erasures) {
            tracing::warn!(%error, "cannot remove erased objects from the tables' files");
        }
    }

    async fn serve(&self, mut inbox: Inbox) {
        let mut arrived = Vec::new();
        while let Ok((began, calls, wake_in, own_jobs)) = self.update(|core, now| {
            self.signal.waiting.fetch_sub(self.signal.unseen_fsyncs.swap(0, SeqCst), SeqCst);
            let (began, calls) = (Instant::now(), self.calls.load(Relaxed));
            let wake_in = core.step(arrived.drain(..), now).map(|at| at.saturating_sub(now));
            let wake_in = if core.staff_jobs() { wake_in } else { Some(wake_in.unwrap_or(IDLE).min(THREAD_PAUSE)) };
            Ok((began, calls, wake_in, core.take_own_jobs()))
        }) {
            self.give_way(calls, began.elapsed());
            let wake_in = if own_jobs.is_empty() { wake_in } else { Some(Duration::ZERO) };
            for job in own_jobs {
                self.signal.guard(|| job.run());
            }
            let pause = wake_in.map_or(IDLE, |time| time.saturating_sub(began.elapsed()).min(IDLE));
            if pause.is_zero() {
                // Lets the links that share this thread run between two slices.
                tokio::task::yield_now().await;
            } else {
                tokio::select! {
                    Some(input) = inbox.recv() => arrived.push(input),
                    () = self.signal.work.notified() => {}
                    () = tokio::time::sleep(pause) => {}
                }
            }
            arrived.extend(std::iter::from_fn(|| inbox.try_recv().ok()));
        }
    }

    /// If the app has called since the count was `calls`, leaves it the lock while it goes on calling, for at most as
    /// long as the last slice took. Otherwise a run of calls, such as a screenful of reads, would get one per slice.
    fn give_way(&self, mut calls: u64, slice: Duration) {
        let began = Instant::now();
        while began.elapsed() + CALL_GAP < slice && mem::replace(&mut calls, self.calls.load(Relaxed)) != calls {
            thread::sleep(CALL_GAP);
        }
    }
}

/// A runtime that, unlike a bare one, can be dropped anywhere and without waiting for its threads.
pub(crate) struct OwnRuntime(pub Option<Runtime>);

impl OwnRuntime {
    pub fn get(&self) -> &Runtime {
        self.0.as_ref().expect("it is taken only at the end")
    }
}

impl Drop for OwnRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn is_fsync(job: &Job) -> bool {
    job.label() == instep_replica::FSYNC_JOB
}

fn panicked() -> Error {
    Error::Io(io::Error::other("the device stopped after an internal error"))
}
