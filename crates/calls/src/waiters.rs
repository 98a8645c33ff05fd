//! Passes the replica's events to the calls that wait for them, and to the app.

use std::collections::HashMap;

use instep_model::SpaceId;
use instep_replica::{Commit, Event as Told, Link, Now, Replica};

use crate::{
    Denial, Error, Event, Progress, SyncId, Topic,
    commits::{Commits, Effect, Ended, OnDurable, Setback},
    waits::{Wait, Waits},
};

/// The app's side of the events. It is told while the replica is in use, so it must make no call.
pub trait Listener: Send {
    /// Takes an event, before any call that waits for the same thing ends.
    fn publish(&self, space: SpaceId, event: Event);

    /// All objects of a space have gone at once, and no event names them.
    fn note_left(&self, space: SpaceId);

    /// An object of this space has been erased, so copies outside the replica have to go too.
    fn note_erasure(&self, space: SpaceId);

    /// Runs what may be the app's code. A panic in that must not keep other calls from hearing of their outcomes.
    fn call_back(&self, callback: &mut dyn FnMut());
}

/// What the app was last told of a space's status.
#[derive(Clone, Copy, Default)]
struct Reported {
    connected: bool,
    in_step: bool,
    denial: Option<Denial>,
    progress: Option<Progress>,
}

/// Whoever waits for a replica's events. Dropping it ends every wait with an error.
pub struct Waiters {
    commits: Commits,
    waits: Waits,
    reported: HashMap<SpaceId, Reported>,
    listener: Box<dyn Listener>,
}

impl Waiters {
    /// For one opening of a replica.
    pub fn new(listener: Box<dyn Listener>) -> Self {
        Self { commits: Commits::default(), waits: Waits::default(), reported: HashMap::new(), listener }
    }

    /// What calls are waiting for, apart from fsyncs.
    pub fn topics(&self) -> Vec<Topic> {
        self.waits.topics()
    }

    pub(crate) fn begin(&mut self, topic: Topic) -> Wait {
        self.waits.begin(topic)
    }

    pub(crate) fn when_durable(&mut self, replica: &Replica, commit: Commit, effect: Effect, then: OnDurable) {
        if commit <= replica.durable() {
            self.end_commit((then, Ok(())))
        } else {
            self.commits.add(commit, effect, then)
        }
    }

    fn end_commit(&self, ended: Ended) {
        let mut ended = Some(ended);
        self.listener.call_back(&mut || {
            if let Some((then, outcome)) = ended.take() {
                then(outcome);
            }
        });
    }

    /// Gives the calls that wait for an fsync a last one, as the device stops. If that fails, they end as unconfirmed.
    pub fn decide_writes(&mut self, replica: &mut Replica) {
        self.note_durable(replica.durable());
        if !self.commits.is_empty() && replica.flush().is_ok() {
            self.note_durable(replica.durable());
        }
    }

    fn note_durable(&mut self, durable: Commit) {
        for ended in self.commits.note_durable(durable) {
            self.end_commit(ended);
        }
    }

    /// Takes in an event that the `replica` has just given out.
    pub fn tell(&mut self, told: Told, replica: &mut Replica, now: Now) {
        match told {
            Told::Durable(durable) => self.note_durable(durable),
            Told::StorageFailed { full, reason } => {
                tracing::warn!(reason, "the device cannot write to its disk");
                let setback = if full { Setback::Full } else { Setback::Disk(reason) };
                for ended in self.commits.note_setback(&setback) {
                    self.end_commit(ended);
                }
            }
            Told::Changed { space, ty, objects } => {
                let topics: Vec<_> =
                    self.waits.objects().into_iter().filter(|object| objects.contains(object)).collect();
                // The members are no object of the app's: no list or count has them.
                if !ty.is_members() {
                    self.listener.publish(space, Event::Changed { ty, objects });
                }
                for object in topics {
                    self.waits.end(Topic::Changed(object), || Ok(()));
                }
            }
            Told::Saved { space, object, change } => {
                self.listener.publish(space, Event::Saved { object, change });
                self.waits.end(Topic::Saved(change), || Ok(()));
            }
            Told::Refused { space, object, change, reason } => {
                self.listener.publish(space, Event::Refused { object, change, reason: reason.clone() });
                self.waits.end(Topic::Saved(change), || Err(Error::Refused(reason.clone())));
            }
            Told::Dropped { space, object, change } => {
                self.listener.publish(space, Event::Dropped { object, change });
                self.waits.end(Topic::Saved(change), || Err(instep_replica::Error::Erased(object).into()));
            }
            // `Changed` and `Saved` follow, as for any write.
            Told::EmptyPut { .. } => {}
            Told::Proposals { space } => self.listener.publish(space, Event::Proposals),
            Told::Erasure { space } => self.listener.note_erasure(space),
            Told::Progress { space } => {
                if let Ok(status) = replica.status(space, now) {
                    self.report_status(space, &status);
                }
            }
            Told::ContentSynced { space, token } => {
                self.listener.publish(space, Event::SelectedSynced { sync: SyncId(token.0) })
            }
            Told::Synced { space, token } => {
                self.listener.publish(space, Event::Synced { sync: SyncId(token.0) });
                self.waits.end(Topic::Synced(space, SyncId(token.0)), || Ok(()));
            }
            Told::Barrier { .. } => {
                for object in self.waits.objects() {
                    self.waits.end(Topic::Changed(object), || Ok(()));
                }
            }
            Told::Left { space } => self.waits.end(Topic::Left(space), || Ok(())),
            Told::SyncStuck { space, token, object } => {
                replica.cancel_sync(space, token);
                let reason = format!(
                    "no node has a large payload of object {object}: start a device that holds it, or have an admin erase the object"
                );
                self.listener.publish(space, Event::SyncDenied { sync: SyncId(token.0), reason: reason.clone() });
                self.waits.end(Topic::Synced(space, SyncId(token.0)), || Err(Error::NotHeld(reason.clone())));
            }
            Told::SyncDenied { space, token, reason } => {
                self.listener.publish(space, Event::SyncDenied { sync: SyncId(token.0), reason: reason.clone() });
                self.waits.end(Topic::Synced(space, SyncId(token.0)), || Err(Error::NotPermitted(reason.clone())));
            }
        }
    }

    /// Ends the waits in a space that has been left. Those for objects name no space, so all of them look again.
    pub(crate) fn forget_space(&mut self, space: SpaceId) {
        let Reported { connected, in_step, .. } = self.reported.remove(&space).unwrap_or_default();
        let ends = [(connected, Event::Connected { connected: false }), (in_step, Event::InStep { in_step: false })];
        for (_, event) in ends.into_iter().filter(|(was, _)| *was) {
            self.listener.publish(space, event);
        }
        self.listener.note_left(space);
        for topic in self.topics() {
            match topic {
                Topic::Synced(of, _) if of == space => self.waits.end(topic, || Err(Error::NotJoined(space))),
                Topic::Changed(_) => self.waits.end(topic, || Ok(())),
                Topic::Synced(..) | Topic::Saved(_) | Topic::Left(_) | Topic::Logged | Topic::LogClosed => {}
            }
        }
    }

    fn report_status(&mut self, space: SpaceId, status: &instep_replica::Status) {
        let (connected, in_step) = (matches!(status.link, Link::Connected(_)), status.in_step);
        let progress = (status.counts.pending > 0).then(|| Progress::of(status));
        let denial = match status.link {
            Link::Connected(_) => None,
            _ if status.deleted => Some(Denial::SpaceDeleted),
            // Only a member can have been given the space's name.
            Link::Denied(_) if status.name.is_some() => Some(Denial::Revoked),
            _ => self.reported.get(&space).and_then(|before| before.denial),
        };
        let before = self.reported.insert(space, Reported { connected, in_step, denial, progress }).unwrap_or_default();
        if denial != before.denial {
            self.listener.publish(space, denial.map_or(Event::AccessRestored, |cause| Event::AccessEnded { cause }));
        }
        if connected != before.connected {
            self.listener.publish(space, Event::Connected { connected });
        }
        if progress != before.progress {
            self.listener.publish(space, Event::Progress(Progress::of(status)));
        }
        if in_step != before.in_step {
            self.listener.publish(space, Event::InStep { in_step });
        }
    }
}

impl Drop for Waiters {
    fn drop(&mut self) {
        for ended in self.commits.give_up() {
            self.end_commit(ended);
        }
    }
}
