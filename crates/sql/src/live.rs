//! A query that runs again whenever its result may have changed.

use std::time::Duration;

use instep_device::{Background, Error, EventCursor, Result, Space};
use serde_json::Value;
use web_time::Instant;

use crate::{Rows, database::Watch, with_database};

/// It rests this many times as long as its last run took, so that a busy space cannot make it take a core.
const REST_RATIO: u32 = 4;
/// A longer one, such as the making of a table, does not lengthen that rest.
const USUAL_CATCH_UP: Duration = Duration::from_secs(1);

/// One statement, and where it stands.
#[doc(hidden)]
pub struct LiveQuery {
    space: Space,
    sql: String,
    params: Vec<Value>,
    /// The [`Rows::next`] of the result that the app has.
    after: Option<String>,
    watch: Watch,
    /// Where the last run began in the events, and when the next may.
    last_run: Option<(EventCursor, Instant)>,
}

impl LiveQuery {
    pub fn new(space: Space, sql: String, params: Vec<Value>, after: Option<String>) -> Self {
        Self { space, sql, params, after, watch: Watch::default(), last_run: None }
    }

    /// Gives the result, if it is not the one that the app has.
    async fn run(mut self) -> Result<(Self, Option<Rows>)> {
        let Self { space, sql, params, after, watch, last_run } = &mut self;
        let (cursor, began) = (space.event_cursor(), Instant::now());
        let answer = with_database(space, async |database| database.query_again(space, (sql, params), watch).await);
        let (rows, statement_took) = answer.await?.unzip();
        let run_took = began.elapsed().min(statement_took.unwrap_or_default() + USUAL_CATCH_UP);
        // The first run has only told the app where it stands.
        let rest = if last_run.is_none() { Duration::ZERO } else { REST_RATIO * run_took };
        *last_run = Some((cursor, Instant::now() + rest));
        let news = rows.filter(|rows| after.replace(rows.next.clone()).as_ref() != Some(&rows.next));
        Ok((self, news))
    }

    /// Waits until another run is worthwhile, or the time is up.
    async fn wait(&self, timeout: Duration) -> Result<()> {
        let (began, Some((cursor, rested_at))) = (Instant::now(), self.last_run) else { return Ok(()) };
        match self.space.next_events(cursor, timeout).await {
            Ok(_) | Err(Error::EventsMissed) => {}
            Err(error) => return Err(error),
        }
        let rest = rested_at.saturating_duration_since(Instant::now());
        self.space.pause(rest.min(timeout.saturating_sub(began.elapsed()))).await
    }

    /// [`Sql::query_after`](crate::Sql::query_after). Given a `background`, the runs are that one's work, and this only waits.
    pub async fn next(mut self, timeout: Duration, background: Option<&Background>) -> Result<(Self, Rows)> {
        let began = Instant::now();
        loop {
            self.wait(timeout.saturating_sub(began.elapsed())).await?;
            // After a time-out it runs once more, since a result can depend on the clock.
            if began.elapsed() >= timeout {
                (self.watch, self.after) = Default::default();
            }
            let run = match background {
                Some(background) => background.work(|| self.run()).await,
                None => self.run().await,
            };
            match run? {
                (this, Some(rows)) => return Ok((this, rows)),
                (this, None) => self = this,
            }
        }
    }
}
