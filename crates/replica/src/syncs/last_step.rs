//! When a `sync` may pause the feed.
//!
//! A sync ends with no part of a batch and nothing pending. A busy space has such a moment only if the feed is paused. Most
//! small changes pass a pause, and while it keeps back only large payloads, it lasts as long as content is arriving.
//!
//! One that is in the way of other changes is given up if it is not over soon, and tried again once the content that it
//! waited for has come. If the space gets content faster than the link takes it, each try finds more of that than the
//! last. Only then is the pause held whatever it keeps back.

use std::time::Duration;

use instep_wire::Now;

use crate::clock::Clock;

/// How long a try may take once it has its cut, besides a few round trips.
const SHORT: Duration = Duration::from_secs(2);
const SHORT_LAGS: u32 = 4;
/// A held pause in which no content has come for this long stops live changes for nothing.
const STALLED: Duration = Duration::from_secs(10);
/// Between tries, the backlog is measured this often. A photo or two raise it once each, so it takes more new highs than
/// that to show that the link cannot keep up.
const MEASURE_EVERY: Duration = Duration::from_secs(5);
const HIGHS: u32 = 3;
/// A backlog that stays level makes no new highs, so the pause is also held after this many tries.
const TRIES: u32 = 4;

/// The state of the downloads at one moment.
#[derive(Debug, Clone, Copy)]
pub(super) struct Look {
    pub at: Now,
    /// All the content that has come so far.
    pub fetched_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Pause {
    /// The token of the barrier whose round brings the cut, once that is asked for.
    pub barrier: Option<u64>,
    /// When the cut had come, or when content was last seen to be arriving.
    look: Option<Look>,
    is_long: bool,
}

/// The closing of all the syncs of a space that have what they were owed.
#[derive(Debug, Default)]
pub(super) struct LastStep {
    pub pause: Option<Pause>,
    failed_tries: u32,
    /// The last look between tries, the greatest backlog that any has found, and how often that has risen.
    look: Option<Look>,
    highest_bytes: u64,
    highs: u32,
}

impl LastStep {
    pub fn begin(&mut self) {
        self.pause.get_or_insert(Pause { barrier: None, look: None, is_long: false });
    }

    /// Begins a pause that lasts whatever it keeps back, since the link is known to be slower than the space.
    pub fn hold(&mut self) {
        self.highs = HIGHS;
        self.begin();
    }

    pub fn is_long(&self) -> bool {
        self.pause.as_ref().is_some_and(|pause| pause.is_long)
    }

    /// Judges a pause that has its cut, on a link with this `lag`. Says whether it has been given up.
    pub fn judge_pause(
        &mut self,
        now: Look,
        (is_in_the_way, lag): (bool, Duration),
        backlog: impl Fn() -> u64,
        clock: &mut Clock,
    ) -> bool {
        let is_held = !is_in_the_way || self.highs >= HIGHS || self.failed_tries >= TRIES;
        let Some(pause) = &mut self.pause else { return false };
        let before = *pause.look.get_or_insert(now);
        pause.is_long = pause.is_long || clock.due(before.at + SHORT + SHORT_LAGS * lag);
        let is_due = if is_held { clock.due(before.at + STALLED + SHORT_LAGS * lag) } else { pause.is_long };
        if !is_due {
            return false;
        }
        clock.again();
        if is_held && now.fetched_bytes > before.fetched_bytes {
            pause.look = Some(now);
            return false;
        }
        self.pause = None;
        self.look = Some(now);
        self.failed_tries += 1;
        self.highest_bytes = self.highest_bytes.max(backlog());
        true
    }

    /// Between tries: pauses the feed if the `backlog` of large payloads keeps growing although content is arriving.
    pub fn watch_backlog(&mut self, now: Look, backlog: impl Fn() -> u64, clock: &mut Clock) {
        let Some(before) = self.look.filter(|before| clock.due(before.at + MEASURE_EVERY)) else { return };
        let (fetched, backlog) = (now.fetched_bytes.saturating_sub(before.fetched_bytes), backlog());
        self.look = Some(now);
        clock.again();
        // Small payloads that pass a large one come and go, and are no trend.
        if fetched > 0 && backlog > self.highest_bytes + fetched / 8 {
            self.highest_bytes = backlog;
            self.highs += 1;
            if self.highs >= HIGHS {
                self.begin();
            }
        }
    }
}
