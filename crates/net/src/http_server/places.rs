//! A bound on an HTTP server's connections, so that they cannot take the files that the store needs.
//!
//! With a plain count, idle callers could shut all others out. So the one that has been idle for longest gives way. If none
//! is idle, the next answers end their connections, and say so.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, timeout};

/// A new caller has this long to send its request, however many others wait,
const GRACE: Duration = Duration::from_millis(100);
/// or this long for each place. So silent callers are cleared away at the same rate on a server of any size.
const GRACE_PER_PLACE: Duration = Duration::from_millis(4);
/// A connection is not idle so soon after an answer. Its next request could be on its way, and would be lost.
const NEXT_REQUEST: Duration = Duration::from_secs(1);
/// A client has this long to take the rest of its last answer, if no other can give way.
const LAST_ANSWER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
enum Phase {
    New(Instant),
    Busy,
    /// Much of the answer may still be in hyper's buffer.
    Answered(Instant),
}

/// What a connection is doing.
#[derive(Clone)]
pub(super) struct Activity {
    phase: Arc<Mutex<Phase>>,
    is_place_wanted: Arc<AtomicBool>,
}

/// A request is in progress until this is dropped.
pub(super) struct Busy(Activity);

impl Activity {
    pub fn begin_request(&self) -> Busy {
        self.set(Phase::Busy);
        Busy(self.clone())
    }

    fn set(&self, phase: Phase) {
        *self.phase.lock().unwrap_or_else(PoisonError::into_inner) = phase;
    }

    fn phase(&self) -> Phase {
        *self.phase.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Busy {
    /// Whether another caller waits, so that this answer should be the connection's last.
    pub fn is_place_wanted(&self) -> bool {
        self.0.is_place_wanted.load(Relaxed)
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.set(Phase::Answered(Instant::now()));
    }
}

struct Place {
    task: AbortHandle,
    activity: Activity,
    /// Dropping this asks the connection to send what it owes, and close.
    welcome: Option<oneshot::Sender<()>>,
}

impl Place {
    /// `None` if it cannot give way now. Those that would lose a part of an answer come last.
    fn rank(&self, grace: Duration) -> Option<(bool, Instant)> {
        match self.activity.phase() {
            Phase::New(since) if since.elapsed() >= grace => Some((false, since)),
            Phase::Answered(since) if self.welcome.is_some() && since.elapsed() >= NEXT_REQUEST => Some((false, since)),
            Phase::Answered(since) if since.elapsed() >= LAST_ANSWER => Some((true, since)),
            _ => None,
        }
    }

    fn give_way(&mut self) {
        let was_asked = self.welcome.take().is_none();
        if was_asked || matches!(self.activity.phase(), Phase::New(_)) {
            self.task.abort();
        }
    }
}

/// The task of each open connection.
pub(super) struct Places {
    most: usize,
    tasks: JoinSet<()>,
    open: HashMap<Id, Place>,
    is_place_wanted: Arc<AtomicBool>,
}

impl Places {
    pub fn new(most: usize) -> Self {
        Self { most, tasks: JoinSet::new(), open: HashMap::new(), is_place_wanted: Arc::default() }
    }

    /// Has `serve` run as soon as there is a place. It must close gracefully once its receiver is ready.
    pub async fn admit<F>(&mut self, serve: impl FnOnce(Activity, oneshot::Receiver<()>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.forget(ended);
        }
        while self.open.len() >= self.most {
            let grace = GRACE.max(GRACE_PER_PLACE * self.open.len() as u32);
            let ranked = self.open.values_mut().filter_map(|place| Some((place.rank(grace)?, place)));
            let idle = ranked.min_by_key(|(rank, _)| *rank);
            self.is_place_wanted.store(idle.is_none(), Relaxed);
            if let Some((_, place)) = idle {
                place.give_way();
            }
            if let Ok(Some(ended)) = timeout(GRACE, self.tasks.join_next_with_id()).await {
                self.forget(ended);
            }
        }
        self.is_place_wanted.store(false, Relaxed);
        let phase = Arc::new(Mutex::new(Phase::New(Instant::now())));
        let activity = Activity { phase, is_place_wanted: self.is_place_wanted.clone() };
        let (welcome, unwelcome) = oneshot::channel();
        let task = self.tasks.spawn(serve(activity.clone(), unwelcome));
        self.open.insert(task.id(), Place { task, activity, welcome: Some(welcome) });
    }

    /// Returns once the requests in progress have been answered.
    pub async fn close(mut self) {
        self.open.clear();
        while self.tasks.join_next().await.is_some() {}
    }

    fn forget(&mut self, ended: Result<(Id, ()), JoinError>) {
        self.open.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
    }
}
