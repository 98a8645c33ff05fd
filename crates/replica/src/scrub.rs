//! Finding damage, by a paced scrub and from failed reads. The spaces have what was lost fetched again.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::PoisonError,
    time::Duration,
};

use instep_model::{Prefix, Since, SpaceId, TreeId, TypeName, chunk_count};
use instep_wire::{Now, PayloadKey, Record};

use crate::{
    Result,
    core::{Core, STORAGE_PAUSE},
    trees::Trees,
};

/// The entries that the store checks in one step.
const SCRUB_TREES: usize = 48;
/// The same, once damage has been met.
const REPAIR_TREES: usize = 256;
/// In one step, the trees searched for large payloads and the chunks of those that are checked.
const PAYLOAD_TREES: usize = 12;
const PAYLOAD_CHUNKS: usize = 1;
/// Or else, how much of a long history is searched.
const PAYLOAD_SEARCH_BYTES: usize = 64 << 10;
/// The rest between two passes, in steps. It keeps an idle device with a small store from reading it without end.
const REST_STEPS: u32 = 600;
/// A pass takes this many steps at full pace, which is all of a small store and finds widespread damage in any.
const QUICK_STEPS: u32 = 200;
/// The rest of it is this many times slower, which is a day or two for 3 million objects.
const SLOWING: u32 = 16;

/// A payload that has failed reads for this long is taken to be on a bad sector,
const UNREADABLE_AFTER: Duration = Duration::from_secs(20);
/// unless its last failure is as long ago as this.
const UNREADABLE_FORGOTTEN_AFTER: Duration = Duration::from_secs(300);

/// When a pass over the entries, or over the large payloads, takes its next step.
#[derive(Debug, Default)]
struct Pace {
    at: Now,
    steps: u32,
}

impl Pace {
    fn stepped(&mut self, now: Now, pause: Duration, has_ended: bool) {
        self.steps = if has_ended { 0 } else { self.steps.saturating_add(1) };
        self.at = now
            + pause
                * if has_ended {
                    REST_STEPS
                } else if self.steps > QUICK_STEPS {
                    SLOWING
                } else {
                    1
                };
    }
}

#[derive(Debug, Default)]
pub(crate) struct Scrub {
    store_pace: Pace,
    payloads_pace: Pace,
    /// Repairs have failed, and are not tried again before this time.
    repair_at: Now,
    /// Where the search for large payloads goes on.
    position: Option<(SpaceId, TypeName, Prefix)>,
    /// The long histories that the search has come to, each with the ordinal at which it goes on.
    long: Vec<(SpaceId, TypeName, TreeId, u64)>,
    /// Payloads to check, each with its next chunk.
    payloads: VecDeque<(PayloadKey, u32)>,
    /// The payloads of which reads have failed lately, with the times of the first failure and the last.
    unreadable: BTreeMap<PayloadKey, (Now, Now)>,
}

impl Scrub {
    pub fn new(now: Now, pause: Option<Duration>) -> Self {
        let first = now + pause.unwrap_or_default();
        // The two kinds of step take turns, so that a local call waits for one at most.
        let [store_pace, payloads_pace] =
            [first, first + pause.unwrap_or_default() / 2].map(|at| Pace { at, steps: 0 });
        Self { store_pace, payloads_pace, ..Self::default() }
    }

    fn put_off(&mut self, until: Now) {
        for pace in [&mut self.store_pace, &mut self.payloads_pace] {
            pace.at = pace.at.max(until);
        }
    }

    /// Whether the check of large payloads has nothing under way.
    fn is_between_passes(&self) -> bool {
        self.position.is_none() && self.long.is_empty() && self.payloads.is_empty()
    }

    /// Whether repairs may be tried. After a failure they pause.
    pub fn may_repair(&self, now: Now) -> bool {
        now >= self.repair_at
    }

    /// When [`Scrub::step`] is next needed.
    pub fn next_at(&self, core: &Core) -> Option<Now> {
        let at = self.store_pace.at.min(self.payloads_pace.at).max(core.catching_up_until);
        if core.store.needs_scrub() { Some(self.repair_at) } else { core.config.scrub_pause.map(|_| at) }
    }

    /// Takes the steps that are due. Only repairs go on while the device `is_busy`. The `spaces` come in order.
    pub fn step<'a>(&mut self, core: &mut Core, is_busy: bool, spaces: impl Iterator<Item = &'a Trees>) {
        let (now, pause) = (core.clock.now, core.config.scrub_pause);
        if is_busy {
            self.put_off(now + pause.unwrap_or_default());
        }
        let is_repairing = core.store.needs_scrub();
        let at = if is_repairing { self.repair_at } else { self.store_pace.at.max(core.catching_up_until) };
        if (is_repairing || pause.is_some()) && now >= at {
            let result = core.store.scrub(if is_repairing { REPAIR_TREES } else { SCRUB_TREES });
            if let Err(error) = &result {
                tracing::warn!(%error, "the scrub has to pause");
                core.roll_back();
                self.repair_at = now + STORAGE_PAUSE;
            }
            self.store_pace.stepped(now, pause.unwrap_or_default(), matches!(result, Ok(true)));
            // Damage seldom comes alone.
            if is_repairing {
                self.store_pace.steps = 0;
            }
        }
        if let Some(pause) = pause.filter(|_| now >= self.payloads_pace.at.max(core.catching_up_until)) {
            let has_pass_ended = self.check_payloads(core, spaces).unwrap_or(false);
            self.payloads_pace.stepped(now, pause, has_pass_ended);
        }
    }

    /// The payloads of which reads have just failed, each with whether that has lasted.
    pub fn take_unreadable(&mut self, core: &Core) -> Vec<(PayloadKey, bool)> {
        let now = core.clock.now;
        self.unreadable.retain(|_, (_, last)| now < *last + UNREADABLE_FORGOTTEN_AFTER);
        let mut failed = Vec::new();
        for key in core.files.take_unreadable() {
            let (first, last) = self.unreadable.entry(key.clone()).or_insert((now, now));
            *last = now;
            failed.push((key, now >= *first + UNREADABLE_AFTER));
        }
        failed
    }

    /// Checks a few chunks of large payloads, or looks for more of those. Returns whether that ended a pass.
    fn check_payloads<'a>(&mut self, core: &Core, spaces: impl Iterator<Item = &'a Trees>) -> Result<bool> {
        for _ in 0..PAYLOAD_CHUNKS {
            let Some((key, chunk)) = self.payloads.pop_front() else { break };
            match core.files.verify_chunk(&key, chunk) {
                Ok(()) if u64::from(chunk) + 1 < chunk_count(key.len) => self.payloads.push_front((key, chunk + 1)),
                Ok(()) => {}
                Err(_) => drop(core.lost_payloads.lock().unwrap_or_else(PoisonError::into_inner).insert(key)),
            }
        }
        if !self.payloads.is_empty() {
            return Ok(false);
        }
        if let Some((id, ty, tree, next)) = self.long.pop() {
            let tip = core.store.stub(id, &ty, tree)?.map(|stub| stub.held).unwrap_or_default();
            let part = core.store.changes_since(
                (id, &ty, tree),
                &tip,
                &Since::Changes(next..u64::MAX),
                PAYLOAD_SEARCH_BYTES,
            )?;
            let records = part.changes.into_iter().map(|it| Record { ty: ty.clone(), nonce: None, change: it.change });
            self.payloads.extend(records.filter_map(|record| Some((record.large_payload(id)?, 0))));
            if let Some(Since::Changes(rest)) = part.rest {
                self.long.push((id, ty, tree, rest.start));
            }
            return Ok(self.is_between_passes());
        }
        let from = self.position.take();
        let spaces = spaces.filter(|trees| from.as_ref().is_none_or(|(space, ..)| trees.space() >= *space));
        let mut types = spaces.flat_map(|trees| {
            let held = core.store.types(trees.space()).filter(|(_, summary)| summary.present > 0);
            held.map(move |(ty, _)| (trees, ty.clone()))
        });
        let is_ahead = |(trees, ty): &(&Trees, TypeName)| {
            from.as_ref().is_none_or(|from| (trees.space(), ty) >= (from.0, &from.1))
        };
        let Some((trees, ty)) = types.find(is_ahead) else { return Ok(true) };
        let id = trees.space();
        let first = from.as_ref().filter(|from| (from.0, &from.1) == (id, &ty)).map_or(Prefix::MIN, |from| from.2);
        // Damage below must not make the pass start over.
        self.position = types.next().map(|(trees, ty)| (trees.space(), ty, Prefix::MIN));
        let mut stubs = core.store.scan(id, &ty, first);
        for stub in stubs.by_ref().take(PAYLOAD_TREES) {
            let stub = stub?;
            if stub.held.edition.is_some() {
                self.long.push((id, ty.clone(), stub.id, 1));
                continue;
            }
            let records = trees.held_records(core, &ty, &stub)?;
            self.payloads.extend(records.iter().filter_map(|record| Some((record.large_payload(id)?, 0))));
        }
        if let Some(next) = stubs.next() {
            self.position = Some((id, ty.clone(), next?.id.prefix()));
        }
        Ok(self.is_between_passes())
    }
}
