//! What went down a link during one wait: which connections brought what and when, and when nothing came.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A shorter time without bytes is not listed. A piece of a coarse link takes 40 ms.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);

/// One wait, as its link saw it. Times count from its beginning.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Trace {
    /// The connections that were dialled or brought something, in the order of their first sign.
    pub visits: Vec<Visit>,
    /// The longer times in which no connection brought anything.
    pub pauses: Vec<Range<Duration>>,
}

/// What one connection did during a wait.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Visit {
    /// The node at its far end, or `None` for a box.
    pub node: Option<usize>,
    /// When it was dialled, unless that was before the wait.
    pub dialled: Option<Duration>,
    /// When its first and last bytes arrived.
    pub heard: Option<[Duration; 2]>,
    /// The bytes that arrived in each second.
    pub bytes_by_second: Vec<u64>,
    /// When its node sent the device elsewhere. Only a light device tells.
    pub redirected: Option<Duration>,
    /// When its node's end of the stream arrived.
    pub hung_up: Option<Duration>,
}

/// Keeps the trace of one link, while there is a wait.
#[derive(Debug, Default)]
pub struct Tracer {
    /// Spares the pieces of a device in step the lock.
    is_on: AtomicBool,
    connections: AtomicU64,
    running: Mutex<Option<Running>>,
}

#[derive(Debug)]
struct Running {
    began: Instant,
    last_heard: Duration,
    /// The connection of each visit.
    connections: Vec<u64>,
    trace: Trace,
}

impl Running {
    fn end_pause(&mut self, at: Duration) {
        let pause = std::mem::replace(&mut self.last_heard, at)..at;
        self.trace.pauses.extend((pause.end - pause.start >= SHORTEST_PAUSE).then_some(pause));
    }
}

impl Tracer {
    /// Begins a new trace.
    pub fn begin(&self) {
        let (began, last_heard) = (Instant::now(), Duration::ZERO);
        *self.running() = Some(Running { began, last_heard, connections: Vec::new(), trace: Trace::default() });
        self.is_on.store(true, Relaxed);
    }

    /// Ends the trace, if there is one.
    pub fn end(&self) -> Option<Trace> {
        self.is_on.store(false, Relaxed);
        let mut running = self.running().take()?;
        running.end_pause(running.began.elapsed());
        Some(running.trace)
    }

    /// Notes a dial to `node`, or else to a box, and returns what follows that connection.
    pub fn dial(self: &Arc<Self>, node: Option<usize>) -> Tap {
        let tap = Tap { tracer: self.clone(), connection: self.connections.fetch_add(1, Relaxed), node };
        tap.note(|running, visit, at| running.trace.visits[visit].dialled = Some(at));
        tap
    }

    /// Notes that `node` has sent the device elsewhere.
    pub fn redirected(&self, node: usize) {
        if let Some(Running { began, trace, .. }) = &mut *self.running()
            && let Some(visit) = trace.visits.iter_mut().rfind(|visit| visit.node == Some(node))
        {
            visit.redirected = Some(began.elapsed());
        }
    }

    fn running(&self) -> std::sync::MutexGuard<'_, Option<Running>> {
        self.running.lock().expect("no panic while tracing")
    }
}

/// Tells a [`Tracer`] what one connection brings.
#[derive(Debug)]
pub struct Tap {
    tracer: Arc<Tracer>,
    connection: u64,
    node: Option<usize>,
}

impl Tap {
    pub(super) fn is_to_box(&self) -> bool {
        self.node.is_none()
    }

    pub(super) fn arrived(&self, bytes: u64) {
        self.note(|running, visit, at| {
            running.end_pause(at);
            let (visit, second) = (&mut running.trace.visits[visit], at.as_secs() as usize);
            visit.heard.get_or_insert([at; 2])[1] = at;
            visit.bytes_by_second.resize(second + 1, 0);
            visit.bytes_by_second[second] += bytes;
        });
    }

    pub(super) fn hung_up(&self) {
        self.note(|running, visit, at| running.trace.visits[visit].hung_up = Some(at));
    }

    fn note(&self, note: impl FnOnce(&mut Running, usize, Duration)) {
        if self.tracer.is_on.load(Relaxed)
            && let Some(running) = &mut *self.tracer.running()
        {
            let visit = running.connections.iter().rposition(|&it| it == self.connection).unwrap_or_else(|| {
                running.connections.push(self.connection);
                running.trace.visits.push(Visit { node: self.node, ..Visit::default() });
                running.connections.len() - 1
            });
            note(running, visit, running.began.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_trace_has_each_connections_bytes_and_the_pauses_of_all() {
        let (tracer, ms) = (Arc::new(Tracer::default()), Duration::from_millis);
        let old = tracer.dial(Some(1));
        old.arrived(9);
        tracer.begin();
        advance(ms(50)).await;
        old.arrived(5);
        old.hung_up();
        let new = tracer.dial(Some(2));
        advance(ms(1_000)).await;
        new.arrived(7);
        tracer.redirected(2);
        let trace = tracer.end().unwrap();
        assert_eq!(trace.pauses, [ms(50)..ms(1_050)]);
        let [old, new] = &trace.visits[..] else { panic!("{trace:?}") };
        assert_eq!(
            (old.node, old.dialled, old.hung_up, &old.bytes_by_second[..]),
            (Some(1), None, Some(ms(50)), &[5][..])
        );
        assert_eq!((new.dialled, new.heard, new.redirected), (Some(ms(50)), Some([ms(1_050); 2]), Some(ms(1_050))));
        assert_eq!(new.bytes_by_second, [0, 7]);
        assert_eq!(tracer.end(), None);
    }
}
