//! A bound on an HTTP server's connections, so that they cannot take the files that the store needs.
//!
//! With a plain count, idle callers could shut all others out. So the one that has been idle for longest gives way.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, timeout};

/// A new caller has this long to send its request, however many others wait.
const GRACE: Duration = Duration::from_millis(100);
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
pub(super) struct Activity(Arc<Mutex<Phase>>);

/// A request is in progress until this is dropped.
pub(super) struct Busy(Activity);

impl Activity {
    pub fn begin_request(&self) -> Busy {
        self.set(Phase::Busy);
        Busy(self.clone())
    }

    fn set(&self, phase: Phase) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = phase;
    }

    fn phase(&self) -> Phase {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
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
    fn rank(&self) -> Option<(bool, Instant)> {
        match self.activity.phase() {
            Phase::New(since) if since.elapsed() >= GRACE => Some((false, since)),
            Phase::Answered(since) if self.welcome.is_some() => Some((false, since)),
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
}

impl Places {
    pub fn new(most: usize) -> Self {
        Self { most, tasks: JoinSet::new(), open: HashMap::new() }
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
            let ranked = self.open.values_mut().filter_map(|place| Some((place.rank()?, place)));
            if let Some((_, place)) = ranked.min_by_key(|(rank, _)| *rank) {
                place.give_way();
            }
            if let Ok(Some(ended)) = timeout(GRACE, self.tasks.join_next_with_id()).await {
                self.forget(ended);
            }
        }
        let activity = Activity(Arc::new(Mutex::new(Phase::New(Instant::now()))));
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
