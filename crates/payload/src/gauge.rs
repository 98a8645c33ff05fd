//! How much may wait for a link or a disk that others share: what it has been seen to take in a fraction of a second.

use std::time::Duration;

use instep_wire::Now;

/// Work that takes longer than this with nothing ahead of it is no reason to queue more.
const LONGEST_BASE: Duration = Duration::from_secs(1);
const FIRST_WINDOW_BYTES: u64 = 64 << 10;
const LEAST_WINDOW_BYTES: u64 = 16 << 10;
/// What a timely answer adds. It is the same for all, so those who share a link or a disk come to equal shares of it.
const PROBE_BYTES: u64 = 16 << 10;

/// A cache or a bucket of tokens makes a little work look fast. So the window is at most this many times what has lately been done.
const GROWTH: u64 = 3;
/// Until it is twice what was last found to be the limit, it grows by only this part in a span.
const CAUTIOUS_GROWTH: u64 = 8;

/// A full queue hides that a long path has become shorter. So it is let run dry after so many spans.
const SPANS_BETWEEN_DRAINS: u32 = 8;

/// When some work was begun, and how far the gauge was then.
#[derive(Debug, Clone, Copy)]
pub struct Start {
    /// The time.
    pub at: Now,
    done_bytes: u64,
    done_at: Now,
    /// Whether so little was awaited with it that it shows the time of an answer, and nothing of the rate.
    is_light: bool,
}

/// A run of answers that have all taken too long.
#[derive(Debug)]
struct Lateness {
    since: Now,
    quickest: Duration,
    /// The most that any of them has shown to fit.
    fitting_bytes: u64,
}

/// How things stood when the present span began.
#[derive(Debug, Default)]
struct Lately {
    since: Now,
    done_bytes: u64,
    window_bytes: u64,
}

/// Times work, and fits a window to it so that the queue stays short and is never empty.
///
/// A [`Window`](crate::Window) asks for twice what a link holds. This allows a fixed time instead, which suits a disk too.
#[derive(Debug, Default)]
pub struct Gauge {
    queue: Duration,
    most_bytes: u64,
    window_bytes: u64,
    /// What the work takes with nothing ahead of it.
    base: Option<Duration>,
    elsewhere: Duration,
    lateness: Option<Lateness>,
    /// The window that the last run of late answers has left.
    narrowed_bytes: u64,
    awaited_bytes: u64,
    done_bytes: u64,
    /// The last answer, or the start that ended a time with none awaited.
    done_at: Now,
    lately: Lately,
    /// When the queue was last short, or from when it is let run dry.
    short_at: Now,
    is_draining: bool,
}

impl Gauge {
    /// One that lets work wait in a `queue` for so long, besides half of the time that it takes by itself.
    pub fn new(queue: Duration, most_bytes: u64) -> Self {
        Self { queue, most_bytes, window_bytes: FIRST_WINDOW_BYTES, ..Self::default() }
    }

    /// How long an answer may take.
    pub fn span(&self) -> Duration {
        let base = self.base.unwrap_or_default();
        base.max(self.elsewhere) + base / 2 + self.queue
    }

    /// How much is taken in that time.
    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// What has been begun and not answered.
    pub fn awaited_bytes(&self) -> u64 {
        self.awaited_bytes
    }

    /// The rate, as far as it has been seen.
    pub fn bytes_per_s(&self) -> f64 {
        self.window_bytes as f64 / self.span().as_secs_f64()
    }

    /// Whether more may be begun.
    pub fn has_room(&self) -> bool {
        self.awaited_bytes < self.window_bytes && (!self.is_draining || self.is_half_idle())
    }

    /// Whether late answers have shown that the rate is about all there is. Otherwise it may only never have been needed.
    pub fn is_near_limit(&self) -> bool {
        self.window_bytes < 2 * self.narrowed_bytes
    }

    /// Whether it allows enough to make a queue.
    pub fn is_wide(&self) -> bool {
        self.window_bytes > LEAST_WINDOW_BYTES
    }

    /// Whether the work would go at under half of its rate if no more were begun.
    fn is_half_idle(&self) -> bool {
        self.awaited_bytes as f64 <= self.bytes_per_s() * self.base.unwrap_or_default().as_secs_f64() / 2.0
    }

    /// For how long the next answer has been overdue.
    pub fn silence(&self, now: Now) -> Duration {
        if self.awaited_bytes == 0 { Duration::ZERO } else { now.saturating_sub(self.done_at + self.span()) }
    }

    /// Takes in that the work now spends so much `time` in queues that another gauge sees to.
    pub fn allow_for(&mut self, time: Duration) {
        self.elsewhere = time;
    }

    /// Counts some work. Follow this with [`Gauge::end`] or [`Gauge::forget`].
    pub fn begin(&mut self, bytes: u64, now: Now) -> Start {
        if self.awaited_bytes == 0 {
            self.done_at = now;
        }
        self.awaited_bytes += bytes;
        let is_light = self.awaited_bytes < LEAST_WINDOW_BYTES / 2;
        Start { at: now, done_bytes: self.done_bytes, done_at: self.done_at, is_light }
    }

    /// Takes back work that shows nothing of the rate.
    pub fn forget(&mut self, bytes: u64) {
        self.awaited_bytes -= bytes;
    }

    /// Takes in an answer to so many `bytes`, of which the last began at `start`. `is_shared` says whether others are filling the queue.
    pub fn end(&mut self, start: Start, bytes: u64, is_shared: impl FnOnce() -> bool, now: Now) {
        if now >= self.lately.since + self.span() {
            self.lately = Lately { since: now, done_bytes: self.done_bytes, window_bytes: self.window_bytes };
        }
        self.awaited_bytes -= bytes;
        self.done_bytes += bytes;
        self.done_at = now;
        let took = now.saturating_sub(start.at);
        let base = self.base.unwrap_or(LONGEST_BASE).min(took);
        let has_fallen = self.base.replace(base).is_some_and(|before| base < before * 3 / 4);
        let is_short = if self.is_draining { start.at >= self.short_at } else { took <= base * 9 / 8 };
        if is_short {
            self.short_at = now;
            // A whole window at once would wait for longer than a span.
            if self.is_draining {
                self.is_draining = has_fallen;
                self.window_bytes = (self.window_bytes / 2).max(LEAST_WINDOW_BYTES);
                return;
            }
        } else if !self.is_draining && base > self.queue && now >= self.short_at + SPANS_BETWEEN_DRAINS * self.span() {
            self.short_at = now;
            self.is_draining = true;
        }
        // Answers come in lumps, so the bytes are counted from one answer to another.
        let time = now.saturating_sub(start.done_at).max(Duration::from_millis(1));
        let fitting_bytes = (self.done_bytes - start.done_bytes) as f64 * self.span().div_duration_f64(time);
        let is_late = took > self.span();
        let is_shared = is_late && is_shared();
        // A small write that others have held up would take the window down to its own size.
        if !(is_shared && start.is_light) {
            self.fit(took, fitting_bytes as u64, is_shared, now);
        }
    }

    /// One timely answer widens the window, and it takes a run of late ones to narrow it. So a hiccup costs nothing.
    fn fit(&mut self, took: Duration, fitting_bytes: u64, is_shared: bool, now: Now) {
        let span = self.span();
        if took <= span {
            self.lateness = None;
            let Lately { done_bytes, window_bytes, .. } = self.lately;
            let most_bytes = match self.is_near_limit() {
                true => window_bytes + window_bytes / CAUTIOUS_GROWTH,
                false => GROWTH * (self.done_bytes - done_bytes),
            };
            let shown_bytes = fitting_bytes.min(most_bytes);
            self.window_bytes = (shown_bytes + PROBE_BYTES).clamp(self.window_bytes, self.most_bytes);
            return;
        }
        let lateness = self.lateness.get_or_insert(Lateness { since: now, quickest: took, fitting_bytes });
        lateness.quickest = lateness.quickest.min(took);
        lateness.fitting_bytes = lateness.fitting_bytes.max(fitting_bytes);
        let Some(lateness) = self.lateness.take_if(|it| now >= it.since + span) else { return };
        // If nobody is queueing and answers are still late, the path has become longer, or a disk slower.
        if !self.is_wide() && !is_shared {
            self.base = Some(lateness.quickest.min(LONGEST_BASE));
        }
        self.window_bytes = lateness.fitting_bytes.clamp(LEAST_WINDOW_BYTES, self.window_bytes);
        self.narrowed_bytes = self.window_bytes;
        self.lately.window_bytes = self.window_bytes;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const QUEUE: Duration = Duration::from_millis(100);
    const BYTES: u64 = 16 << 10;

    /// A link with a queue, and an endless backlog for it.
    struct Path {
        gauge: Gauge,
        now: Now,
        free_at: Now,
        answers: VecDeque<(Now, Start)>,
    }

    impl Path {
        /// Gives the share of the link that was used, and the longest wait, both after eight seconds to settle.
        fn run(&mut self, bytes_per_s: f64, delay: Duration) -> (f64, Duration) {
            let (mut bytes, mut longest) = (0, Duration::ZERO);
            for ms in 0..13_000 {
                self.now += Duration::from_millis(1);
                while let Some((_, start)) = self.answers.pop_front_if(|(at, _)| *at <= self.now) {
                    self.gauge.end(start, BYTES, || false, self.now);
                    if ms >= 8000 {
                        bytes += BYTES;
                        longest = longest.max(self.now - start.at);
                    }
                }
                while self.gauge.has_room() {
                    self.free_at = self.free_at.max(self.now) + Duration::from_secs_f64(BYTES as f64 / bytes_per_s);
                    self.answers.push_back((self.free_at + delay, self.gauge.begin(BYTES, self.now)));
                }
            }
            (bytes as f64 / 5.0 / bytes_per_s, longest)
        }
    }

    #[test]
    fn it_fills_any_link_and_keeps_the_queue_short_as_that_changes() {
        let (now, free_at, answers) = Default::default();
        let mut path = Path { gauge: Gauge::new(QUEUE, 8 << 20), now, free_at, answers };
        for (mbit, ms) in [(100, 60), (20, 60), (1000, 2), (100, 2), (5, 2), (100, 2), (100, 300), (100, 30)] {
            let delay = Duration::from_millis(ms);
            let (used, longest) = path.run(f64::from(mbit) * 125e3, delay);
            assert!(used > 0.9, "{mbit} Mbit/s, {ms} ms: {used}");
            assert!(longest < delay * 3 / 2 + 2 * QUEUE, "{mbit} Mbit/s, {ms} ms: {longest:?}");
        }
    }
}
