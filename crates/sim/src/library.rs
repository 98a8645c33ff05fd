//! The library's own calls on a simulated device. The world is their host, and polls them as a browser's worker would.
//!
//! A call is polled only when it has been woken or its sleep is over, so a lost wake-up shows as a hang.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use instep_calls::{Access, Clock, Error, Event, Listener, Result, Space, Topic, Turns, Waiters};
use instep_model::{ChangeId, SpaceId, TreeId};
use instep_replica::{Replica, Stager, SyncToken, Written};
use instep_wire::Now;

use crate::{Host, Tablet, World, ms, named::payload_of, process::Process};

/// One opening of the library on a tablet. Its calls fail once that has gone down.
pub struct Library {
    tablet: Tablet,
    life: u64,
    stager: Stager,
    put_turns: Turns,
    /// The world's state, while it polls or drops a call.
    loan: RefCell<Option<Loan>>,
    /// The world's time, which goes on through a crash, and the machine's.
    uptime: Cell<Now>,
    clock: Cell<Now>,
    wall_clock_ms: Cell<u64>,
    /// The earliest end of the sleeps that have just been polled.
    alarm: Cell<Option<Now>>,
    /// The writes that have just been committed.
    written: RefCell<Vec<Vec<(TreeId, ChangeId)>>>,
}

struct Loan {
    replica: Box<Replica>,
    waiters: Waiters,
}

/// A call that has been begun. To drop it as an app would, use [`World::cancel`].
pub struct Call<'a, T> {
    library: &'a Library,
    future: Pin<Box<dyn Future<Output = Result<T>> + 'a>>,
    woken: Arc<Woken>,
    alarm: Option<Now>,
    changes: Vec<ChangeId>,
    outcome: Option<Result<T>>,
}

struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// The world checks the replica's own events.
struct Nobody;

impl Listener for Nobody {
    fn publish(&self, _: SpaceId, _: Event) {}

    fn note_left(&self, _: SpaceId) {}

    fn note_erasure(&self, _: SpaceId) {}

    fn call_back(&self, callback: &mut dyn FnMut()) {
        callback();
    }
}

impl Library {
    /// The calls on the tablet's space.
    pub fn space(&self) -> Space<'_, Self> {
        Space::new(self, self.tablet.space)
    }

    /// Wraps a call for the world to poll. If it succeeds, the world takes all that it has written to be durable.
    pub fn call<'a, T>(&'a self, future: impl Future<Output = Result<T>> + 'a) -> Call<'a, T> {
        let woken = Arc::new(Woken(AtomicBool::new(true)));
        Call { library: self, future: Box::pin(future), woken, alarm: None, changes: Vec::new(), outcome: None }
    }
}

impl Clock for Library {
    fn uptime(&self) -> Duration {
        self.uptime.get()
    }

    fn wall_clock_ms(&self) -> u64 {
        self.wall_clock_ms.get()
    }

    fn sleep(&self, time: Duration) -> impl Future<Output = ()> {
        let end = self.uptime.get().saturating_add(time);
        poll_fn(move |_| {
            if self.uptime.get() >= end {
                return Poll::Ready(());
            }
            self.alarm.set(Some(self.alarm.get().map_or(end, |alarm| alarm.min(end))));
            Poll::Pending
        })
    }
}

impl instep_calls::Host for Library {
    fn ensure_writable(&self) -> Result<()> {
        let has_stopped = self.loan.try_borrow().is_ok_and(|loan| loan.is_none());
        if has_stopped { Err(Error::Closed) } else { Ok(()) }
    }

    fn inspect<T>(&self, look: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        let mut loan = self.loan.borrow_mut();
        let Loan { replica, waiters } = loan.as_mut().ok_or(Error::Closed)?;
        look(&mut Access { replica, waiters, is_offline: false }, self.clock.get())
    }

    fn update<T>(&self, change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        self.inspect(change)
    }

    fn stager(&self) -> &Stager {
        &self.stager
    }

    fn put_turns(&self) -> &Turns {
        &self.put_turns
    }

    fn note_written(&self, _: SpaceId, changes: impl Iterator<Item = (TreeId, ChangeId)>) {
        self.written.borrow_mut().push(changes.collect());
    }

    fn give_way(&self) -> impl Future<Output = ()> {
        self.sleep(ms(1))
    }
}

impl World {
    /// Opens the library on a running tablet.
    pub fn library(&mut self, tablet: Tablet) -> Library {
        let stager = self.replica(tablet).stager();
        let machine = &mut self.machines[tablet.host.0];
        assert!(machine.waiters.is_none(), "{} has its library open already", machine.name);
        machine.waiters = Some(Waiters::new(Box::new(Nobody)));
        Library {
            tablet,
            life: machine.life,
            stager,
            put_turns: Turns::default(),
            loan: RefCell::default(),
            uptime: Cell::default(),
            clock: Cell::default(),
            wall_clock_ms: Cell::default(),
            alarm: Cell::default(),
            written: RefCell::default(),
        }
    }

    /// Polls a call if that is due, and says whether it has ended. No time passes.
    pub fn has_ended<T>(&mut self, call: &mut Call<'_, T>) -> bool {
        let library = call.library;
        let has_slept = call.alarm.is_some_and(|alarm| alarm <= self.now);
        if call.outcome.is_none() && (call.woken.0.swap(false, Relaxed) || has_slept) {
            let waker = Waker::from(call.woken.clone());
            let polled = self.lend_to(library, || call.future.as_mut().poll(&mut Context::from_waker(&waker)));
            call.alarm = library.alarm.take();
            for changes in library.written.take() {
                call.changes.extend(changes.iter().map(|(_, change)| *change));
                self.note_call_wrote(library.tablet, changes);
            }
            if let Poll::Ready(outcome) = polled {
                for change in call.changes.iter().filter(|_| outcome.is_ok()) {
                    self.record.changes.entry(*change).and_modify(|change| change.required = true);
                }
                call.outcome = Some(outcome);
            }
        }
        call.outcome.is_some()
    }

    /// Lets time pass until a call has ended.
    #[track_caller]
    pub fn finish<T>(&mut self, mut call: Call<'_, T>) -> Result<T> {
        self.wait_until("the call ends", crate::secs(120), |world| world.has_ended(&mut call));
        call.outcome.expect("it has ended")
    }

    /// Drops a call's future.
    pub fn cancel<T>(&mut self, call: Call<'_, T>) {
        self.lend_to(call.library, || drop(call));
    }

    /// What the library's calls on a tablet are waiting for, apart from fsyncs.
    pub fn awaited(&self, tablet: Tablet) -> Vec<Topic> {
        self.machines[tablet.host.0].waiters.as_ref().map_or_else(Vec::new, Waiters::topics)
    }

    pub(crate) fn tell_library(&mut self, host: Host, event: &instep_replica::Event) {
        let now = self.clock(host);
        let machine = &mut self.machines[host.0];
        if let (Some(Process::Device(replica)), Some(waiters)) = (&mut machine.process, &mut machine.waiters) {
            waiters.tell(event.clone(), replica, now);
        }
    }

    fn lend_to<T>(&mut self, library: &Library, step: impl FnOnce() -> T) -> T {
        let Tablet { host, .. } = library.tablet;
        library.uptime.set(self.now);
        library.clock.set(self.clock(host));
        library.wall_clock_ms.set(self.time_ms(host));
        let machine = &mut self.machines[host.0];
        if machine.life != library.life {
            return step();
        }
        let (Some(Process::Device(replica)), Some(waiters)) = (machine.process.take(), machine.waiters.take()) else {
            panic!("{} has changed within one life", machine.name)
        };
        library.loan.replace(Some(Loan { replica, waiters }));
        let result = step();
        let Loan { replica, waiters } = library.loan.take().expect("only the world ends a loan");
        machine.process = Some(Process::Device(replica));
        machine.waiters = Some(waiters);
        for topic in self.awaited(library.tablet) {
            if let Topic::Synced(space, sync) = topic {
                self.note_sync(Tablet { host, space }, SyncToken(sync.0));
            }
        }
        self.note_retries(host);
        self.wake_soon(host);
        result
    }

    /// Enters a write in the world's record, as the replica shows it.
    fn note_call_wrote(&mut self, tablet: Tablet, changes: Vec<(TreeId, ChangeId)>) {
        let mut batch = Vec::new();
        for (object, change) in changes {
            let replica = self.replica(tablet);
            let entry = replica.entry(tablet.space, object).expect("it was just written");
            let history = replica.history(tablet.space, object, None, usize::MAX).expect("it was just written");
            let info = history.items.into_iter().find(|info| info.id == change).expect("it was just written");
            let written = Written { object, change, parents: info.parents.clone() };
            let payload = payload_of(replica, tablet, &written).expect("it was just written");
            self.record.add(tablet, &entry.period, (object, change, info.parents), Some(payload));
            batch.push(written);
        }
        self.note_written_together(&batch);
    }
}
