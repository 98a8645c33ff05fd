//! The batches that the salvage may log although they were never saved.
//!
//! Peers read only a node's new log, which lacks them, and would go on to refuse them. So they are intents again until the
//! salvage has dealt with them.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use instep_model::SpaceId;
use instep_store::SetApart;

use super::{Span, read};
use crate::peers::Intent;

/// A start reads no more than this for their names, and no more names than this go out with each heartbeat.
const MOST_BYTES: u64 = 128 << 20;
const MOST_NAMES: usize = 1 << 16;

#[derive(Debug, Default)]
pub(crate) struct Salvageable {
    names: BTreeSet<(SpaceId, Intent)>,
    /// There are too many to name, so any batch may be one.
    is_any: bool,
}

impl Salvageable {
    /// Reads the ends of the old logs, from where their records are not known to be saved.
    pub(super) fn of(logs: &[Arc<SetApart>]) -> Self {
        let ends = logs.iter().map(|log| Span { log: log.clone(), range: log.limits.saved.min(log.end)..log.end });
        let (mut unread, mut names) = (VecDeque::from_iter(ends), BTreeSet::new());
        let is_long = unread.iter().map(|span| span.range.end - span.range.start).sum::<u64>() > MOST_BYTES;
        while !unread.is_empty() && !is_long && names.len() < MOST_NAMES {
            for batch in read(&mut unread).into_iter().filter_map(|unit| unit.changes) {
                names.extend(batch.records.last().map(|last| (batch.space, Intent::of(last.change.id()))));
            }
        }
        Self { names, is_any: !unread.is_empty() }
    }

    pub fn has(&self, space: SpaceId, intent: Intent) -> bool {
        self.is_any || self.names.contains(&(space, intent))
    }

    /// Those of the chosen spaces. `None` stands for any batch.
    pub fn intents(&self, is_chosen: impl Fn(SpaceId) -> bool) -> Option<impl Iterator<Item = Intent>> {
        (!self.is_any).then(|| self.names.iter().filter(move |(space, _)| is_chosen(*space)).map(|(_, intent)| *intent))
    }
}
