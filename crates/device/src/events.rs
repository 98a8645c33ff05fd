//! The bounded log of events, from which an app can resume.

use std::{
    collections::{HashMap, VecDeque},
    fmt,
    str::FromStr,
    sync::{Condvar, Mutex, PoisonError},
    time::{Duration, Instant},
};

use instep_model::SpaceId;

use crate::{Error, Event, Result, driver::locked};

/// The most changed objects that kept events may name,
const KEPT_IDS: usize = 32_768;
/// and the most events. A lone write makes one that names it, and one when it is saved.
const KEPT_EVENTS: usize = 2 * KEPT_IDS;

/// A place in a space's events. It has a text form, and holds until the device is closed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EventCursor {
    /// Random for each opening of the device, so that a cursor from another is never taken for one of this.
    opening: u64,
    /// How many events, of all spaces, came before this place.
    seen: u64,
}

impl EventCursor {
    /// A cursor of no opening.
    pub(crate) const NOWHERE: Self = Self { opening: 0, seen: 0 };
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
pub(crate) struct EventLog {
    opening: u64,
    kept: Mutex<Kept>,
    grown: Condvar,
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
    }
}

impl EventLog {
    pub(crate) fn new() -> Self {
        Self { opening: instep_net::fresh_random(), kept: Mutex::default(), grown: Condvar::new() }
    }

    pub(crate) fn push(&self, space: SpaceId, mut event: Event) {
        if let Event::Changed { objects, .. } = &mut event {
            objects.shrink_to_fit();
        }
        locked(&self.kept).push(space, Some(event));
        self.grown.notify_all();
    }

    /// Has every cursor so far miss events of a space, since all its objects have gone at once.
    pub(crate) fn break_off(&self, space: SpaceId) {
        let kept = &mut *locked(&self.kept);
        kept.push(space, None);
        kept.whole_from.insert(space, kept.end());
        self.grown.notify_all();
    }

    /// Ends all waits. What is kept can still be read.
    pub(crate) fn close(&self) {
        locked(&self.kept).closed = true;
        self.grown.notify_all();
    }

    pub(crate) fn cursor(&self) -> EventCursor {
        EventCursor { opening: self.opening, seen: locked(&self.kept).end() }
    }

    /// Waits until any space has had an event after `cursor`, or the device closes.
    pub(crate) fn wait_for_any(&self, cursor: EventCursor, timeout: Duration) {
        drop(
            self.grown
                .wait_timeout_while(locked(&self.kept), timeout, |kept| kept.end() == cursor.seen && !kept.closed),
        );
    }

    pub(crate) fn wait_for_closing(&self, timeout: Duration) {
        drop(self.grown.wait_timeout_while(locked(&self.kept), timeout, |kept| !kept.closed));
    }

    pub(crate) fn after(
        &self,
        space: SpaceId,
        cursor: EventCursor,
        timeout: Duration,
    ) -> Result<Vec<(EventCursor, Event)>> {
        let started = Instant::now();
        let mut seen = cursor.seen;
        let mut kept = locked(&self.kept);
        loop {
            let whole_from = kept.whole_from.get(&space).copied().unwrap_or(0);
            if cursor.opening != self.opening || !(whole_from..=kept.end()).contains(&seen) {
                return Err(Error::EventsMissed);
            }
            seen = seen.max(kept.dropped);
            let events: Vec<_> = (seen + 1..)
                .zip(kept.events.range((seen - kept.dropped) as usize..))
                .filter(|(_, (of, _))| *of == space)
                .filter_map(|(seen, (_, event))| Some((EventCursor { seen, ..cursor }, event.clone()?)))
                .collect();
            let left = timeout.saturating_sub(started.elapsed());
            if events.is_empty() && kept.closed {
                return Err(Error::Closed);
            } else if !events.is_empty() || left.is_zero() {
                return Ok(events);
            }
            seen = kept.end();
            (kept, _) = self.grown.wait_timeout(kept, left).unwrap_or_else(PoisonError::into_inner);
        }
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{ChangeId, TreeId};

    use super::*;

    const BUSY: SpaceId = SpaceId([1; 32]);
    const QUIET: SpaceId = SpaceId([2; 32]);

    fn changed(count: usize) -> Event {
        Event::Changed { ty: "note".parse().unwrap(), objects: vec![TreeId::default(); count] }
    }

    #[test]
    fn a_reader_resumes_from_the_text_of_any_cursor() {
        let log = EventLog::new();
        let start = log.cursor();
        for (space, count) in [(BUSY, 1), (QUIET, 2), (BUSY, 3)] {
            log.push(space, changed(count));
        }

        let events = log.after(BUSY, start, Duration::ZERO).unwrap();
        assert_eq!(events.iter().map(|(_, event)| event.clone()).collect::<Vec<_>>(), [changed(1), changed(3)]);
        let resumed = events[0].0.to_string().parse().unwrap();
        assert_eq!(log.after(BUSY, resumed, Duration::ZERO).unwrap(), events[1..]);
        assert_eq!(log.after(BUSY, events[1].0, Duration::ZERO).unwrap(), []);
    }

    #[test]
    fn only_the_space_that_lost_events_is_told_so() {
        let log = EventLog::new();
        let start = log.cursor();
        for _ in 0..100 {
            log.push(BUSY, changed(1000));
        }
        log.push(QUIET, changed(1));

        assert!(locked(&log.kept).ids <= KEPT_IDS);
        assert!(matches!(log.after(BUSY, start, Duration::ZERO), Err(Error::EventsMissed)));
        assert_eq!(log.after(QUIET, start, Duration::ZERO).unwrap().len(), 1);
    }

    #[test]
    fn thirty_thousand_lone_writes_are_kept_with_their_saves() {
        let log = EventLog::new();
        let (start, saved) = (log.cursor(), Event::Saved { object: TreeId::default(), change: ChangeId::default() });
        for event in (0..30_000).flat_map(|_| [changed(1), saved.clone()]) {
            log.push(BUSY, event);
        }
        assert_eq!(log.after(BUSY, start, Duration::ZERO).unwrap().len(), 60_000);

        for _ in 0..10_000 {
            log.push(BUSY, saved.clone());
        }
        assert!(matches!(log.after(BUSY, start, Duration::ZERO), Err(Error::EventsMissed)));
    }

    #[test]
    fn a_cursor_from_another_opening_or_the_future_has_missed_events() {
        let log = EventLog::new();
        for cursor in [EventLog::new().cursor(), EventCursor { seen: u64::MAX, ..log.cursor() }] {
            assert!(matches!(log.after(BUSY, cursor, Duration::ZERO), Err(Error::EventsMissed)));
        }
        assert!(matches!("12".parse::<EventCursor>(), Err(Error::Invalid(_))));
    }

    #[test]
    fn closing_ends_an_endless_wait() {
        let log = EventLog::new();
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| log.after(BUSY, log.cursor(), Duration::MAX));
            log.close();
            assert!(matches!(reader.join().unwrap(), Err(Error::Closed)));
        });
    }
}
