//! Finding damage, by a paced scrub and from failed reads, and arranging for what was lost to be fetched again.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::PoisonError,
    time::Duration,
};

use instep_model::{Prefix, Since, SpaceId, TreeId, TypeName, chunk_count};
use instep_store::Damage;
use instep_wire::{Now, PayloadKey, Record};

use crate::{Replica, Result, core::STORAGE_PAUSE};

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

/// While this much waits to be applied, local calls have enough to wait for without the scrub.
const BUSY_INBOX_BYTES: usize = 256 << 10;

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
pub(super) struct Scrub {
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
        [&mut self.store_pace, &mut self.payloads_pace].into_iter().for_each(|pace| pace.at = pace.at.max(until));
    }

    /// Whether the check of large payloads has nothing under way.
    fn is_between_passes(&self) -> bool {
        self.position.is_none() && self.long.is_empty() && self.payloads.is_empty()
    }
}

impl Replica {
    /// Takes the scrub's next step if it is due, and acts on all damage met.
    pub(super) fn heal(&mut self) {
        if self.core.store.entries_in_doubt() && self.core.clock.now >= self.scrub.repair_at {
            // This is committed ahead of the repairs, so that no crash leaves a short index that claims to be complete.
            for space in self.spaces.values_mut() {
                space.doubt_index(&mut self.core);
            }
        }
        let is_busy = self.inbox_bytes() >= BUSY_INBOX_BYTES;
        let (core, scrub) = (&mut self.core, &mut self.scrub);
        if is_busy {
            scrub.put_off(core.clock.now + core.config.scrub_pause.unwrap_or_default());
        }
        let (now, pause) = (core.clock.now, core.config.scrub_pause);
        let repairing = core.store.needs_scrub();
        if (repairing || pause.is_some())
            && now >= if repairing { scrub.repair_at } else { scrub.store_pace.at.max(core.catching_up_until) }
        {
            let result = core.store.scrub(if repairing { REPAIR_TREES } else { SCRUB_TREES });
            if let Err(error) = &result {
                tracing::warn!(%error, "the scrub has to pause");
                core.roll_back();
                scrub.repair_at = now + STORAGE_PAUSE;
            }
            scrub.store_pace.stepped(now, pause.unwrap_or_default(), matches!(result, Ok(true)));
            // Damage seldom comes alone.
            scrub.store_pace.steps *= u32::from(!repairing);
        }
        if let Some(pause) = pause.filter(|_| now >= scrub.payloads_pace.at.max(core.catching_up_until)) {
            let pass_ended = self.scrub_payloads().unwrap_or(false);
            self.scrub.payloads_pace.stepped(now, pause, pass_ended);
        }
        // The store reports a damaged history before it has dropped it, and what follows from that must come after.
        if !self.core.store.needs_scrub() {
            let damages = self.core.store.take_damage();
            self.act_on(&damages);
        }
        self.heed_unreadable_payloads();
        let mut lost = self.core.files.take_damaged();
        lost.append(self.core.lost_payloads.get_mut().unwrap_or_else(PoisonError::into_inner));
        for key in lost {
            if let Some(space) = self.spaces.get_mut(&key.space) {
                space.payload_lost(&mut self.core, &key, false);
            }
        }
    }

    fn heed_unreadable_payloads(&mut self) {
        let (now, failures) = (self.core.clock.now, &mut self.scrub.unreadable);
        failures.retain(|_, (_, last)| now < *last + UNREADABLE_FORGOTTEN_AFTER);
        for key in self.core.files.take_unreadable() {
            let (first, _) = *failures.entry(key.clone()).and_modify(|(_, last)| *last = now).or_insert((now, now));
            let is_lasting = now >= first + UNREADABLE_AFTER;
            if let Some(space) = self.spaces.get_mut(&key.space) {
                space.payload_unreadable(&mut self.core, &key, is_lasting);
            }
        }
    }

    /// When [`Replica::heal`] is next needed.
    pub(super) fn next_scrub(&self) -> Option<Now> {
        let at = self.scrub.store_pace.at.min(self.scrub.payloads_pace.at).max(self.core.catching_up_until);
        let paced = self.core.config.scrub_pause.map(|_| at);
        if self.core.store.needs_scrub() { Some(self.scrub.repair_at) } else { paced }
    }

    fn act_on(&mut self, damages: &[Damage]) {
        let Some(damage) = damages.last() else { return };
        tracing::warn!(?damage, places = damages.len(), "stored data is damaged, and will be fetched again");
        for space in self.spaces.values_mut() {
            space.take_damage(&mut self.core, damages);
        }
        self.core.clock.again();
    }

    /// Checks a few chunks of large payloads, or looks for more of those. Returns whether that ended a pass.
    fn scrub_payloads(&mut self) -> Result<bool> {
        let (core, scrub) = (&mut self.core, &mut self.scrub);
        for _ in 0..PAYLOAD_CHUNKS {
            let Some((key, chunk)) = scrub.payloads.pop_front() else { break };
            match core.files.verify_chunk(&key, chunk) {
                Ok(()) if u64::from(chunk) + 1 < chunk_count(key.len) => scrub.payloads.push_front((key, chunk + 1)),
                Ok(()) => {}
                Err(_) => drop(core.lost_payloads.get_mut().unwrap_or_else(PoisonError::into_inner).insert(key)),
            }
        }
        if !scrub.payloads.is_empty() {
            return Ok(false);
        }
        if let Some((id, ty, tree, next)) = scrub.long.pop() {
            let tip = core.store.stub(id, &ty, tree)?.map(|stub| stub.held).unwrap_or_default();
            let part = core.store.changes_since(
                (id, &ty, tree),
                &tip,
                &Since::Changes(next..u64::MAX),
                PAYLOAD_SEARCH_BYTES,
            )?;
            let records = part.changes.into_iter().map(|it| Record { ty: ty.clone(), nonce: None, change: it.change });
            scrub.payloads.extend(records.filter_map(|record| Some((record.large_payload(id)?, 0))));
            if let Some(Since::Changes(rest)) = part.rest {
                scrub.long.push((id, ty, tree, rest.start));
            }
            return Ok(scrub.is_between_passes());
        }
        let from = scrub.position.take();
        let spaces = self.spaces.keys().filter(|id| from.as_ref().is_none_or(|(space, ..)| *id >= space));
        let mut types = spaces.flat_map(|id| {
            core.store.types(*id).filter(|(_, summary)| summary.present > 0).map(|(ty, _)| (*id, ty.clone()))
        });
        let is_ahead = |(id, ty): &(SpaceId, TypeName)| from.as_ref().is_none_or(|from| (id, ty) >= (&from.0, &from.1));
        let Some((id, ty)) = types.find(is_ahead) else { return Ok(true) };
        let first = from.as_ref().filter(|from| (from.0, &from.1) == (id, &ty)).map_or(Prefix::MIN, |from| from.2);
        // Damage below must not make the pass start over.
        scrub.position = types.next().map(|(id, ty)| (id, ty, Prefix::MIN));
        let mut stubs = core.store.scan(id, &ty, first);
        for stub in stubs.by_ref().take(PAYLOAD_TREES) {
            let stub = stub?;
            if stub.held.edition.is_some() {
                scrub.long.push((id, ty.clone(), stub.id, 1));
                continue;
            }
            let records = self.spaces[&id].local().trees().held_records(core, &ty, &stub)?;
            scrub.payloads.extend(records.iter().filter_map(|record| Some((record.large_payload(id)?, 0))));
        }
        if let Some(next) = stubs.next() {
            scrub.position = Some((id, ty.clone(), next?.id.prefix()));
        }
        Ok(scrub.is_between_passes())
    }
}
