//! Polls any number of calls on one thread, each when it is woken or its [alarm] is due.

use std::{
    collections::{BTreeSet, HashMap},
    mem,
    panic::{self, AssertUnwindSafe},
    pin::Pin,
    sync::{Arc, Condvar, Mutex},
    task::{Context, Poll, Wake, Waker},
};

use instep_calls::locked;
use web_time::Instant;

use super::alarm;

type Call = Pin<Box<dyn Future<Output = ()>>>;
/// Makes a call, on the thread that is to poll it.
pub(crate) type Start = Box<dyn FnOnce() -> Call + Send>;

/// What other threads leave for the one that polls.
#[derive(Default)]
pub(crate) struct Inbox {
    pub news: Mutex<News>,
    pub changed: Condvar,
}

#[derive(Default)]
pub(crate) struct News {
    pub started: Vec<Start>,
    woken: BTreeSet<u64>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.started.is_empty() && self.woken.is_empty()
    }
}

struct Wakes(Arc<Inbox>, u64);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        locked(&self.0.news).woken.insert(self.1);
        self.0.changed.notify_one();
    }
}

struct Task {
    call: Call,
    waker: Waker,
    alarm: Option<Instant>,
}

pub(crate) struct Tasks {
    inbox: Arc<Inbox>,
    running: HashMap<u64, Task>,
    alarms: BTreeSet<(Instant, u64)>,
    begun: u64,
}

impl Tasks {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        Self { inbox, running: HashMap::new(), alarms: BTreeSet::new(), begun: 0 }
    }

    #[cfg(not(target_family = "wasm"))]
    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// Polls once each call that is due, the oldest first. Gives the next alarm.
    pub fn poll(&mut self) -> Option<Instant> {
        let News { started, woken: mut due } = mem::take(&mut *locked(&self.inbox.news));
        due.extend(self.alarms.range(..=(Instant::now(), u64::MAX)).map(|(_, number)| number));
        for start in started {
            self.begun += 1;
            let waker = Arc::new(Wakes(self.inbox.clone(), self.begun)).into();
            self.running.insert(self.begun, Task { call: start(), waker, alarm: None });
            due.insert(self.begun);
        }
        for number in due {
            let Some(Task { call, waker, alarm }) = self.running.get_mut(&number) else { continue };
            let poll = AssertUnwindSafe(|| call.as_mut().poll(&mut Context::from_waker(waker)));
            let is_over = !matches!(panic::catch_unwind(poll), Ok(Poll::Pending));
            if let Some(last) = mem::replace(alarm, alarm::take().filter(|_| !is_over)) {
                self.alarms.remove(&(last, number));
            }
            self.alarms.extend(alarm.map(|at| (at, number)));
            if is_over {
                self.running.remove(&number);
            }
        }
        self.alarms.first().map(|(at, _)| *at)
    }
}
