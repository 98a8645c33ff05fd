//! The calls that wait for something to happen in the replica.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
};

use futures_channel::oneshot;
use instep_model::{ChangeId, SpaceId, TreeId};

use crate::{Error, Result, SyncId, locked};

/// What a call can wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// The change is saved or refused.
    Saved(ChangeId),
    /// The sync is done or denied.
    Synced(SpaceId, SyncId),
    /// The space's disk is freed.
    Left(SpaceId),
    /// The [`EventLog`](crate::EventLog) grows or closes.
    Logged,
    /// That log closes.
    LogClosed,
    /// The object's heads or content change, or a barrier moves.
    Changed(TreeId),
}

/// A topic, and the number of a wait for it.
type Key = (Topic, u64);
/// It has a lock of its own, so that a wait can be dropped at once, whoever is using the replica.
type Table = Arc<Mutex<BTreeMap<Key, oneshot::Sender<Result<()>>>>>;

/// One call's wait, which ends when its topic comes up. Dropping it cancels it.
pub(crate) struct Wait {
    key: Key,
    table: Table,
    outcome: oneshot::Receiver<Result<()>>,
}

impl Future for Wait {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.outcome).poll(context).map(|told| told.unwrap_or(Err(Error::Closed)))
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        // Its sender wakes the call as it goes, which should not happen under the lock.
        let _sender = locked(&self.table).remove(&self.key);
    }
}

/// Dropping it ends every wait with [`Error::Closed`].
#[derive(Default)]
pub(crate) struct Waits {
    table: Table,
    begun: u64,
}

impl Waits {
    pub(crate) fn begin(&mut self, topic: Topic) -> Wait {
        let (tell, outcome) = oneshot::channel();
        self.begun += 1;
        let key = (topic, self.begun);
        locked(&self.table).insert(key, tell);
        Wait { key, table: self.table.clone(), outcome }
    }

    pub(crate) fn end(&self, topic: Topic, outcome: impl Fn() -> Result<()>) {
        let ended = Vec::from_iter(locked(&self.table).extract_if((topic, 0)..=(topic, u64::MAX), |_, _| true));
        for (_, tell) in ended {
            let _ = tell.send(outcome());
        }
    }

    pub(crate) fn topics(&self) -> Vec<Topic> {
        locked(&self.table).keys().map(|(topic, _)| *topic).collect()
    }

    /// The objects whose changes are waited for.
    pub(crate) fn objects(&self) -> Vec<TreeId> {
        let object = |((topic, _), _): (&Key, _)| if let Topic::Changed(object) = topic { Some(*object) } else { None };
        locked(&self.table).range((Topic::Changed(TreeId::default()), 0)..).filter_map(object).collect()
    }
}

impl Drop for Waits {
    fn drop(&mut self) {
        let _senders = std::mem::take(&mut *locked(&self.table));
    }
}
