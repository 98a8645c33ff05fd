//! Extending histories back in jobs, for sessions and relays whose cursors they do not reach.
//!
//! Such a session stays at its first barrier until the jobs for its types have ended, and then tries to start again. A
//! type has one job at a time, which serves all the sessions that were waiting when it began.

use std::time::Duration;

use instep_model::{SpaceId, TypeName};
use instep_wire::{Channel, ConnId, Now};

use super::spaces::Spaces;
use crate::{
    config::Config,
    history::{Older, Reach},
    jobs::{Awaited, Ended, Jobs, Work},
    seam::Source,
};

pub(crate) struct Extending;

impl Work for Extending {
    type Key = (SpaceId, TypeName);
    /// A session, or none for a relay's stream, which looks again by itself.
    type Waiter = (Option<(ConnId, Channel)>, Reach);
    type Outcome = instep_store::Result<Older>;

    const LABEL: &'static str = "rebuild a history";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(6);
}

impl Jobs<Extending> {
    /// Joins what has been rebuilt to its history, and begins the next job within the budget. Gives the sessions that need
    /// wait no longer, and whether a job has begun.
    pub fn tend(
        &mut self,
        spaces: &mut Spaces,
        source: &impl Source,
        config: &Config,
        now: Now,
    ) -> (Vec<Awaited<()>>, bool) {
        let mut awaited = Vec::new();
        let mut release = |waiters: Vec<<Extending as Work>::Waiter>, outcome| {
            let sessions = waiters.into_iter().filter_map(|(session, _)| session);
            awaited.extend(sessions.map(|(conn, channel)| Awaited { conn, channel, outcome }));
        };
        while let Some(Ended { key: (space, ty), waiters, outcome }) = self.take_ended(now) {
            let warn = |error: &_| tracing::warn!(%error, "cannot read the index for a type's history");
            let older = outcome.and_then(|older| older.inspect_err(warn).ok());
            release(waiters, older.map(|older| spaces.extend(space, &ty, older)));
        }
        let mut has_begun = false;
        // Only one, since taking the excerpts can fill a turn.
        while self.unstarted.is_empty()
            && let Some(((space, ty), waiters)) = self.next_in_line()
        {
            let Ok(store) = source.store(space) else {
                release(waiters, None);
                continue;
            };
            let room_bytes = config.history_bytes.saturating_sub(spaces.memory_bytes) / Extending::JOBS;
            let wanted = waiters.iter().map(|(.., reach)| *reach).collect();
            match spaces.history(space, &ty).and_then(|history| history.plan(store, wanted, room_bytes)) {
                Some(plan) => {
                    has_begun = true;
                    let reread_trees = config.reread_trees;
                    self.start(((space, ty), waiters), now, move || plan.build(reread_trees));
                }
                None => release(waiters, Some(())),
            }
        }
        (awaited, has_begun)
    }
}
