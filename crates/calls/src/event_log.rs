//! The bounded log of events, from which an app can resume.

use std::{
    collections::{HashMap, VecDeque},
    fmt,
    str::FromStr,
    sync::Mutex,
    time::Duration,
};

use instep_model::SpaceId;

use crate::{
    Clock, Error, Event, Result, Topic,
    device::outcome_within,
    locked,
    waits::{Wait, Waits},
};

/// The most changed objects that kept events may name,
const KEPT_IDS: usize = 32_768;
/// and the most events. A lone write makes one that names it, and one when it is saved.
const KEPT_EVENTS: usize = 2 * KEPT_IDS;

/// A place in a space's events. It has a text form, and holds until the device is closed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EventCursor {
    /// Which opening of the device it is of.
    opening: u64,
    /// How many events, of all spaces, came before this place.
    seen: u64,
}

impl EventCursor {
    /// A cursor of no opening.
    #[doc(hidden)]
    pub const NOWHERE: Self = Self { opening: 0, seen: 0 };
}

impl fmt::Display for EventCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.opening, self.seen)
    }
}

impl FromStr for EventCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |(opening, seen): (&str, &str)| {
            Some(Self { opening: u64::from_str_radix(opening, 16).ok()?, seen: seen.parse().ok()? })
        };
        text.split_once('-').and_then(parse).ok_or_else(|| Error::Invalid(format!("{text:?} is not an event cursor")))
    }
}

/// The latest events of all spaces. It has a lock of its own, so that waiting for events holds nothing up.
pub struct EventLog {
    opening: u64,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// `None` is where the space was left.
    events: VecDeque<(SpaceId, Option<Event>)>,
    ids: usize,
    /// How many events came before the first that is kept.
    dropped: u64,
    /// For each space, the earliest cursor that misses none of its events. A busy space does not break a quiet one's.
    whole_from: HashMap<SpaceId, u64>,
    closed: bool,
    waits: Waits,
}

impl Kept {
    fn end(&self) -> u64 {
        self.dropped + self.events.len() as u64
    }

    fn push(&mut self, space: SpaceId, event: Option<Event>) {
        self.ids += event.as_ref().map_or(0, Event::changed_ids);
        self.events.push_back((space, event));
        while (self.ids > KEPT_IDS || self.events.len() >= KEPT_EVENTS)
            && let Some((space, event)) = self.events.pop_front()
        {
            self.ids -= event.as_ref().map_or(0, Event::changed_ids);
            self.dropped += 1;
            let whole_from = self.whole_from.entry(space).or_default();
            *whole_from = self.dropped.max(*whole_from);
        }
        self.waits.end(Topic::Logged, || Ok(()));
    }
}

impl EventLog {
    /// `opening` must be random, so that a cursor from another is never taken for one of this.
    pub fn new(opening: u64) -> Self {
        Self { opening, kept: Mutex::default() }
    }

    /// Adds an event, and wakes those who wait for one.
    pub fn push(&self, space: SpaceId, mut event: Event) {
        if let Event::Changed { objects, .. } = &mut event {
            objects.shrink_to_fit();
        }
        locked(&self.kept).push(space, Some(event));
    }

    /// Has every cursor so far miss events of a space, since all its objects have gone at once.
    pub fn break_off(&self, space: SpaceId) {
        let kept = &mut *locked(&self.kept);
        kept.push(space, None);
        kept.whole_from.insert(space, kept.end());
    }

    /// Ends all waits. What is kept can still be read.
    pub fn close(&self) {
        let mut kept = locked(&self.kept);
        kept.closed = true;
        kept.waits.end(Topic::Logged, || Ok(()));
        kept.waits.end(Topic::LogClosed, || Ok(()));
    }

    /// The cursor of the latest event.
    pub fn cursor(&self) -> EventCursor {
        EventCursor { opening: self.opening, seen: locked(&self.kept).end() }
    }

    /// Waits until any space has had an event after `cursor`, or the device closes.
    pub(crate) async fn wait_for_any(&self, clock: &impl Clock, cursor: EventCursor, timeout: Duration) {
        let wait = {
            let mut kept = locked(&self.kept);
            (kept.end() == cursor.seen && !kept.closed).then(|| kept.waits.begin(Topic::Logged))
        };
        wait_if_any(clock, wait, timeout).await;
    }

    /// Waits until the device closes.
    pub async fn wait_for_closing(&self, clock: &impl Clock, timeout: Duration) {
        let wait = {
            let mut kept = locked(&self.kept);
            (!kept.closed).then(|| kept.waits.begin(Topic::LogClosed))
        };
        wait_if_any(clock, wait, timeout).await;
    }

    /// A space's events after `cursor`, each with its own cursor, waiting for one if need be. Empty on a time-out.
    pub async fn after(
        &self,
        clock: &impl Clock,
        space: SpaceId,
        mut cursor: EventCursor,
        timeout: Duration,
    ) -> Result<Vec<(EventCursor, Event)>> {
        let started = clock.uptime();
        loop {
            let events = self.read(space, &mut cursor)?;
            let left = timeout.saturating_sub(clock.since(started));
            if !events.is_empty() || left.is_zero() {
                return Ok(events);
            }
            self.wait_for_any(clock, cursor, left).await;
        }
    }

    /// A space's events after `cursor`, which moves to the end of the log.
    fn read(&self, space: SpaceId, cursor: &mut EventCursor) -> Result<Vec<(EventCursor, Event)>> {
        let kept = locked(&self.kept);
        let whole_from = kept.whole_from.get(&space).copied().unwrap_or(0);
        if cursor.opening != self.opening || !(whole_from..=kept.end()).contains(&cursor.seen) {
            return Err(Error::EventsMissed);
        }
        let seen = cursor.seen.max(kept.dropped);
        let events: Vec<_> = (seen + 1..)
            .zip(kept.events.range((seen - kept.dropped) as usize..))
            .filter(|(_, (of, _))| *of == space)
            .filter_map(|(seen, (_, event))| Some((EventCursor { seen, ..*cursor }, event.clone()?)))
            .collect();
        cursor.seen = kept.end();
        if events.is_empty() && kept.closed { Err(Error::Closed) } else { Ok(events) }
    }
}

async fn wait_if_any(clock: &impl Clock, wait: Option<Wait>, timeout: Duration) {
    if let Some(mut wait) = wait {
        outcome_within(clock, &mut wait, timeout).await;
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::{Pin, pin},
        task::{Context, Poll, Waker},
    };

    use instep_model::{ChangeId, TreeId};

    use super::*;

    const BUSY: SpaceId = SpaceId([1; 32]);
    const QUIET: SpaceId = SpaceId([2; 32]);

    struct Stopped;

    impl Clock for Stopped {
        fn uptime(&self) -> Duration {
            Duration::ZERO
        }

        fn wall_clock_ms(&self) -> u64 {
            0
        }

        fn sleep(&self, _: Duration) -> impl Future<Output = ()> {
            std::future::pending()
        }
    }

    fn poll<T>(call: Pin<&mut impl Future<Output = T>>) -> Poll<T> {
        call.poll(&mut Context::from_waker(Waker::noop()))
    }

    fn kept_after(log: &EventLog, space: SpaceId, cursor: EventCursor) -> Result<Vec<(EventCursor, Event)>> {
        let Poll::Ready(events) = poll(pin!(log.after(&Stopped, space, cursor, Duration::ZERO))) else {
            panic!("it waits without a time-out")
        };
        events
    }

    fn changed(count: usize) -> Event {
        Event::Changed { ty: "note".parse().unwrap(), objects: vec![TreeId::default(); count] }
    }

    #[test]
    fn a_reader_resumes_from_the_text_of_any_cursor() {
        let log = EventLog::new(1);
        let start = log.cursor();
        for (space, count) in [(BUSY, 1), (QUIET, 2), (BUSY, 3)] {
            log.push(space, changed(count));
        }

        let events = kept_after(&log, BUSY, start).unwrap();
        assert_eq!(events.iter().map(|(_, event)| event.clone()).collect::<Vec<_>>(), [changed(1), changed(3)]);
        let resumed = events[0].0.to_string().parse().unwrap();
        assert_eq!(kept_after(&log, BUSY, resumed).unwrap(), events[1..]);
        assert_eq!(kept_after(&log, BUSY, events[1].0).unwrap(), []);
    }

    #[test]
    fn only_the_space_that_lost_events_is_told_so() {
        let log = EventLog::new(1);
        let start = log.cursor();
        for _ in 0..100 {
            log.push(BUSY, changed(1000));
        }
        log.push(QUIET, changed(1));

        assert!(locked(&log.kept).ids <= KEPT_IDS);
        assert!(matches!(kept_after(&log, BUSY, start), Err(Error::EventsMissed)));
        assert_eq!(kept_after(&log, QUIET, start).unwrap().len(), 1);
    }

    #[test]
    fn thirty_thousand_lone_writes_are_kept_with_their_saves() {
        let log = EventLog::new(1);
        let (start, saved) = (log.cursor(), Event::Saved { object: TreeId::default(), change: ChangeId::default() });
        for event in (0..30_000).flat_map(|_| [changed(1), saved.clone()]) {
            log.push(BUSY, event);
        }
        assert_eq!(kept_after(&log, BUSY, start).unwrap().len(), 60_000);

        for _ in 0..10_000 {
            log.push(BUSY, saved.clone());
        }
        assert!(matches!(kept_after(&log, BUSY, start), Err(Error::EventsMissed)));
    }

    #[test]
    fn a_cursor_from_another_opening_or_the_future_has_missed_events() {
        let log = EventLog::new(1);
        for cursor in [EventLog::new(2).cursor(), EventCursor { seen: u64::MAX, ..log.cursor() }] {
            assert!(matches!(kept_after(&log, BUSY, cursor), Err(Error::EventsMissed)));
        }
        assert!(matches!("12".parse::<EventCursor>(), Err(Error::Invalid(_))));
    }

    #[test]
    fn closing_ends_an_endless_wait() {
        let log = EventLog::new(1);
        let mut reader = pin!(log.after(&Stopped, BUSY, log.cursor(), Duration::MAX));
        assert!(poll(reader.as_mut()).is_pending());
        log.close();
        assert!(matches!(poll(reader), Poll::Ready(Err(Error::Closed))));
    }

    #[test]
    fn a_wait_that_is_dropped_is_forgotten() {
        let log = EventLog::new(1);
        let mut reader = Box::pin(log.after(&Stopped, BUSY, log.cursor(), Duration::MAX));
        assert!(poll(reader.as_mut()).is_pending());
        assert_eq!(locked(&log.kept).waits.topics(), [Topic::Logged]);
        drop(reader);
        assert_eq!(locked(&log.kept).waits.topics(), []);
    }
}
