//! Passes the replica's events to whoever waits for them: blocked calls, the observer and the event log.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::Duration,
};

use instep_model::{ChangeId, SpaceId, TreeId};
use instep_replica::{Commit, Event as Told, Link, Now, Replica};

use super::{
    Signal,
    commits::{Commits, Effect, Ended, OnDurable, Setback},
};
use crate::{Error, Event, Observer, Progress, Result, SyncId, events::EventLog};

/// What a call can wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    /// The change is saved or refused.
    Saved(ChangeId),
    /// The sync is done or denied.
    Synced(SpaceId, SyncId),
    /// The space's disk is freed.
    Left(SpaceId),
    /// The object's heads or content change, or a barrier moves.
    Changed(TreeId),
}

/// One call's wait.
pub(crate) struct Wait {
    key: (Topic, u64),
    outcome: mpsc::Receiver<Result<()>>,
}

impl Wait {
    /// Blocks for the outcome. `None` on a time-out.
    pub(crate) fn outcome(&self, timeout: Duration) -> Option<Result<()>> {
        match self.outcome.recv_timeout(timeout) {
            Ok(outcome) => Some(outcome),
            Err(RecvTimeoutError::Disconnected) => Some(Err(Error::Closed)),
            Err(RecvTimeoutError::Timeout) => None,
        }
    }
}

/// What the app was last told of a space's status.
#[derive(Clone, Copy, Default)]
struct Reported {
    connected: bool,
    in_step: bool,
    progress: Option<Progress>,
}

/// Dropping it ends every wait with an error.
pub(crate) struct Waiters {
    commits: Commits,
    /// One for each blocked thread.
    waits: BTreeMap<(Topic, u64), mpsc::SyncSender<Result<()>>>,
    waits_begun: u64,
    reported: HashMap<SpaceId, Reported>,
    observer: Option<Observer>,
    log: Arc<EventLog>,
    signal: Arc<Signal>,
}

impl Waiters {
    pub(super) fn new(observer: Option<Observer>, log: Arc<EventLog>, signal: Arc<Signal>) -> Self {
        Self {
            commits: Commits::default(),
            waits: BTreeMap::new(),
            waits_begun: 0,
            reported: HashMap::new(),
            observer,
            log,
            signal,
        }
    }

    pub(super) fn await_commit(&mut self, commit: Commit, effect: Effect, then: OnDurable) {
        self.commits.add(commit, effect, then);
    }

    pub(super) fn awaits_commits(&self) -> bool {
        !self.commits.is_empty()
    }

    pub(super) fn end_commit(&self, (then, outcome): Ended) {
        self.signal.call_back(|| then(outcome));
    }

    pub(crate) fn begin(&mut self, topic: Topic) -> Wait {
        let (tell, outcome) = mpsc::sync_channel(1);
        self.waits_begun += 1;
        let key = (topic, self.waits_begun);
        self.waits.insert(key, tell);
        Wait { key, outcome }
    }

    pub(super) fn cancel(&mut self, wait: &Wait) {
        self.waits.remove(&wait.key);
    }

    pub(super) fn tell(&mut self, told: Told, replica: &Replica, now: Now) {
        match told {
            Told::Durable(durable) => {
                for ended in self.commits.note_durable(durable) {
                    self.end_commit(ended);
                }
            }
            Told::StorageFailed { full, reason } => {
                tracing::warn!(reason, "the device cannot write to its disk");
                let setback = if full { Setback::Full } else { Setback::Disk(reason) };
                for ended in self.commits.note_setback(&setback) {
                    self.end_commit(ended);
                }
            }
            Told::Changed { space, ty, objects } => {
                let topics: Vec<_> = self.awaited_objects().filter(|object| objects.contains(object)).collect();
                // The members are no object of the app's: no list or count has them.
                if !ty.is_members() {
                    self.publish(space, Event::Changed { ty, objects });
                }
                for object in topics {
                    self.end(Topic::Changed(object), || Ok(()));
                }
            }
            Told::Saved { space, object, change } => {
                self.publish(space, Event::Saved { object, change });
                self.end(Topic::Saved(change), || Ok(()));
            }
            Told::Refused { space, object, change, reason } => {
                self.publish(space, Event::Refused { object, change, reason: reason.clone() });
                self.end(Topic::Saved(change), || Err(Error::Refused(reason.clone())));
            }
            Told::Dropped { space, object, change } => {
                self.publish(space, Event::Dropped { object, change });
                self.end(Topic::Saved(change), || Err(instep_replica::Error::Erased(object).into()));
            }
            // `Changed` and `Saved` follow, as for any write.
            Told::EmptyPut { .. } => {}
            Told::Erasure { space } => self.signal.derivations.note_erasure(space),
            Told::Progress { space } => {
                if let Ok(status) = replica.status(space, now) {
                    self.report_status(space, &status);
                }
            }
            Told::ContentSynced { space, token } => {
                self.publish(space, Event::SelectedSynced { sync: SyncId(token.0) })
            }
            Told::Synced { space, token } => {
                self.publish(space, Event::Synced { sync: SyncId(token.0) });
                self.end(Topic::Synced(space, SyncId(token.0)), || Ok(()));
            }
            Told::Barrier { .. } => {
                for object in Vec::from_iter(self.awaited_objects()) {
                    self.end(Topic::Changed(object), || Ok(()));
                }
            }
            Told::Left { space } => self.end(Topic::Left(space), || Ok(())),
            Told::SyncStuck { space, token, object } => {
                let reason = format!(
                    "no node has a large payload of object {object}: start a device that holds it, or have an admin erase the object"
                );
                self.publish(space, Event::SyncDenied { sync: SyncId(token.0), reason: reason.clone() });
                self.end(Topic::Synced(space, SyncId(token.0)), || Err(Error::NotHeld(reason.clone())));
            }
            Told::SyncDenied { space, token, reason } => {
                self.publish(space, Event::SyncDenied { sync: SyncId(token.0), reason: reason.clone() });
                self.end(Topic::Synced(space, SyncId(token.0)), || Err(Error::NotPermitted(reason.clone())));
            }
        }
    }

    /// Ends the waits in a space that has been left. Those for objects name no space, so all of them look again.
    pub(crate) fn forget_space(&mut self, space: SpaceId) {
        let Reported { connected, in_step, .. } = self.reported.remove(&space).unwrap_or_default();
        let ends = [(connected, Event::Connected { connected: false }), (in_step, Event::InStep { in_step: false })];
        for (_, event) in ends.into_iter().filter(|(was, _)| *was) {
            self.publish(space, event);
        }
        self.log.break_off(space);
        for topic in Vec::from_iter(self.waits.keys().map(|(topic, _)| *topic)) {
            match topic {
                Topic::Synced(of, _) if of == space => self.end(topic, || Err(Error::NotJoined(space))),
                Topic::Changed(_) => self.end(topic, || Ok(())),
                Topic::Synced(..) | Topic::Saved(_) | Topic::Left(_) => {}
            }
        }
    }

    fn awaited_objects(&self) -> impl Iterator<Item = TreeId> {
        self.waits.range((Topic::Changed(TreeId::default()), 0)..).filter_map(|((topic, _), _)| match topic {
            Topic::Changed(object) => Some(*object),
            _ => None,
        })
    }

    fn report_status(&mut self, space: SpaceId, status: &instep_replica::Status) {
        let (connected, in_step) = (matches!(status.link, Link::Connected(_)), status.in_step);
        let progress = (status.counts.pending > 0).then(|| Progress::of(status));
        let before = self.reported.insert(space, Reported { connected, in_step, progress }).unwrap_or_default();
        if connected != before.connected {
            self.publish(space, Event::Connected { connected });
        }
        if progress != before.progress {
            self.publish(space, Event::Progress(Progress::of(status)));
        }
        if in_step != before.in_step {
            self.publish(space, Event::InStep { in_step });
        }
    }

    fn publish(&self, space: SpaceId, event: Event) {
        if let Some(observer) = &self.observer {
            self.signal.call_back(|| observer(space, &event));
        }
        self.log.push(space, event);
    }

    fn end(&mut self, topic: Topic, outcome: impl Fn() -> Result<()>) {
        while let Some((&key, tell)) = self.waits.range((topic, 0)..=(topic, u64::MAX)).next() {
            let _ = tell.send(outcome());
            self.waits.remove(&key);
        }
    }
}

impl Drop for Waiters {
    fn drop(&mut self) {
        for ended in self.commits.give_up() {
            self.end_commit(ended);
        }
        self.log.close();
    }
}
