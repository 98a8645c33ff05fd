//! Extending histories back in jobs, for sessions whose cursors they do not reach.
//!
//! Such a session stays at its first barrier until the jobs for its types have ended, and then tries to start again. A
//! type has one job at a time, which serves all the sessions that were waiting when it began.

use std::time::Duration;

use instep_model::{SpaceId, TypeName};
use instep_wire::{Channel, ConnId, End};

use crate::{
    Feed, Source,
    history::{Older, Reach},
    jobs::{Ended, Work},
};

pub(crate) struct Extending;

impl Work for Extending {
    type Key = (SpaceId, TypeName);
    type Waiter = (ConnId, Channel, Reach);
    type Outcome = instep_store::Result<Older>;

    const LABEL: &'static str = "rebuild a history";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(6);
}

impl Feed {
    /// Joins what has been rebuilt to its history, wakes the sessions that waited for it, and begins the next job.
    pub(crate) fn tend_histories(&mut self, source: &impl Source) {
        while let Some(Ended { key: (space, ty), waiters, outcome }) = self.shared.extending.take_ended(self.now) {
            let warn = |error: &_| tracing::warn!(%error, "cannot read the index for a type's history");
            let Some(older) = outcome.and_then(|older| older.inspect_err(warn).ok()) else {
                waiters.iter().for_each(|&(conn, channel, _)| self.end_session(conn, channel, End::Unavailable));
                continue;
            };
            self.shared.spaces.extend(space, &ty, older);
            waiters.into_iter().for_each(|(conn, channel, _)| self.wake(conn, channel));
        }
        // Only one, since taking the excerpts can fill a turn.
        while self.shared.extending.unstarted.is_empty()
            && let Some(((space, ty), waiters)) = self.shared.extending.next_in_line()
        {
            let Ok(store) = source.store(space) else {
                waiters.iter().for_each(|&(conn, channel, _)| self.end_session(conn, channel, End::Unavailable));
                continue;
            };
            let room_bytes = self.shared.config.history_bytes.saturating_sub(self.shared.spaces.memory_bytes);
            let wanted = waiters.iter().map(|(.., reach)| *reach).collect();
            let history = self.shared.spaces.history(space, &ty);
            match history.and_then(|history| history.plan(store, wanted, room_bytes / Extending::JOBS)) {
                Some(plan) => {
                    self.shared.totals.histories_rebuilt += 1;
                    self.shared.extending.start(((space, ty), waiters), self.now, move || plan.build());
                }
                None => waiters.into_iter().for_each(|(conn, channel, _)| self.wake(conn, channel)),
            }
        }
    }

    pub(crate) fn wake(&mut self, conn: ConnId, channel: Channel) {
        let session = self.connections.get_mut(&conn).and_then(|connection| connection.sessions.get_mut(&channel));
        if let Some(session) = session
            && let Some(barrier) = session.preparation_ended()
        {
            self.waiting.add(session.space, barrier, conn);
            self.waiting.has_more = true;
        }
    }
}
