//! Counts the holes that nodes meet, from the warnings that they give, to show that the damage is not wasted.

use std::{
    cell::RefCell,
    fmt::{self, Write},
    iter::Sum,
    sync::Once,
};

use instep_model::ChangeId;
use tracing::{
    Event, Level, Metadata, Subscriber,
    field::{Field, Visit},
    span,
};

use crate::{World, world::OPERATOR};

const STREAM_WARNING: &str = "cannot read the log to ship it";
const REPLAY_WARNING: &str = "cannot read the log to index it";

/// How often a hole was met. It is unsaved if that log has a harmed change that was not saved at that instant.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Holes {
    /// By a stream.
    pub saved_in_streams: u64,
    /// The same.
    pub unsaved_in_streams: u64,
    /// By a replay: at a start, or in a rebuild of the index.
    pub saved_in_replays: u64,
    /// The same.
    pub unsaved_in_replays: u64,
}

impl Sum for Holes {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, holes| Self {
            saved_in_streams: sum.saved_in_streams + holes.saved_in_streams,
            unsaved_in_streams: sum.unsaved_in_streams + holes.unsaved_in_streams,
            saved_in_replays: sum.saved_in_replays + holes.saved_in_replays,
            unsaved_in_replays: sum.unsaved_in_replays + holes.unsaved_in_replays,
        })
    }
}

pub(crate) struct Tally {
    pub(crate) holes: Holes,
    /// The changes that have been harmed in the log of the node that is losing data.
    pub(super) harmed: Vec<ChangeId>,
}

thread_local! {
    /// What has been logged on this thread since the last count, while there is a [`Tally`].
    static LINES: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

impl Tally {
    pub(super) fn new() -> Self {
        static LISTENING: Once = Once::new();
        LISTENING.call_once(|| tracing::subscriber::set_global_default(Listener).expect("nothing else listens"));
        LINES.set(Some(Vec::new()));
        Self { holes: Holes::default(), harmed: Vec::new() }
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        LINES.set(None);
    }
}

impl World {
    pub(crate) fn count_holes(&mut self) {
        let Some(tally) = &mut self.tally else { return };
        let lines = LINES.replace(Some(Vec::new())).unwrap_or_default();
        let is_unsaved = || tally.harmed.iter().any(|change| self.record.changes[change].saved.is_none());
        for line in &lines {
            let holes = &mut tally.holes;
            if line.contains(STREAM_WARNING) {
                *if is_unsaved() { &mut holes.unsaved_in_streams } else { &mut holes.saved_in_streams } += 1;
            } else if line.contains(REPLAY_WARNING) {
                *if is_unsaved() { &mut holes.unsaved_in_replays } else { &mut holes.saved_in_replays } += 1;
            }
        }
        for line in &lines {
            self.trace(OPERATOR, format_args!("READS in a log:{line}"));
        }
    }
}

struct Listener;

struct Line(String);

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        let _ = write!(self.0, " {field}={value:?}");
    }
}

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= Level::DEBUG
    }

    fn event(&self, event: &Event<'_>) {
        LINES.with_borrow_mut(|lines| {
            if let Some(lines) = lines {
                let mut line = Line(String::new());
                event.record(&mut line);
                lines.push(line.0);
            }
        });
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
