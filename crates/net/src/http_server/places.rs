//! A bound on an HTTP server's connections, so that they cannot take the files that the store needs.
//!
//! With a plain count, idle callers could shut all others out. So the one that has been idle for longest gives way.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::task::{AbortHandle, Id, JoinError, JoinSet};
use tokio::time::{Instant, timeout};

/// A new caller has this long to send its request, however many others wait.
const GRACE: Duration = Duration::from_millis(100);

/// Since when a connection has had no request in progress.
#[derive(Clone)]
pub(crate) struct Idleness(Arc<Mutex<Option<Instant>>>);

/// A request is in progress until this is dropped.
pub(crate) struct Busy(Idleness);

impl Idleness {
    pub fn begin() -> Self {
        Self(Arc::new(Mutex::new(Some(Instant::now()))))
    }

    pub fn interrupt(&self) -> Busy {
        self.set(None);
        Busy(self.clone())
    }

    fn set(&self, since: Option<Instant>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = since;
    }

    fn since(&self) -> Option<Instant> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.set(Some(Instant::now()));
    }
}

/// The task of each open connection.
pub(crate) struct Places {
    most: usize,
    tasks: JoinSet<()>,
    open: HashMap<Id, (AbortHandle, Idleness)>,
}

impl Places {
    pub fn new(most: usize) -> Self {
        Self { most, tasks: JoinSet::new(), open: HashMap::new() }
    }

    /// Runs a `connection` as soon as it has a place.
    pub async fn admit(&mut self, idleness: Idleness, connection: impl Future<Output = ()> + Send + 'static) {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.forget(ended);
        }
        while self.open.len() >= self.most {
            let idle = self.open.values().filter_map(|(task, idleness)| Some((idleness.since()?, task)));
            if let Some((since, task)) = idle.min_by_key(|(since, _)| *since)
                && since.elapsed() >= GRACE
            {
                task.abort();
            }
            if let Ok(Some(ended)) = timeout(GRACE, self.tasks.join_next_with_id()).await {
                self.forget(ended);
            }
        }
        let task = self.tasks.spawn(connection);
        self.open.insert(task.id(), (task, idleness));
    }

    fn forget(&mut self, ended: Result<(Id, ()), JoinError>) {
        self.open.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
    }
}
