//! When a node that has lost touch with its co-owners sends uploads on to another.
//!
//! It cannot tell whether the others are any better off. If all links blink, the device loses its time going round the
//! owners, and the bytes that only this node has. So the node waits a little. It waits long only with an upload that,
//! the last time, kept coming back to it, which shows that the others were no better off.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{ChangeId, Payload, SpaceId};
use instep_wire::{Now, Offered, Record};

use crate::{ledger::Ledger, replication::Replication};

/// The wait at first, the longest that short blinks alone make it, and the longest of all.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
const BLINK_PATIENCE: Duration = Duration::from_millis(2500);
const MOST_PATIENCE: Duration = Duration::from_secs(30);
/// An upload that is back sooner than this says nothing, since its device may have yet to reach the other owners.
const ROUND_OF_OWNERS: Duration = Duration::from_secs(2);
/// How many uploads that were turned away are looked out for.
const WATCHED: usize = 64;
/// How long the node goes by its last time out of touch.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Spell {
    /// When it began, unless it is over.
    since: Option<Now>,
    patience: Duration,
    /// The uploads that get a longer wait, and that wait.
    kept: BTreeSet<ChangeId>,
    long_patience: Duration,
    /// When it last held up an upload.
    felt_at: Now,
    /// When uploads were first turned away in it, and which have come back.
    turned_away: BTreeMap<ChangeId, Now>,
    returned: BTreeSet<ChangeId>,
}

#[derive(Default)]
pub(super) struct Isolation(BTreeMap<SpaceId, Spell>);

impl Isolation {
    /// Whether the node has been alone for too long to keep what is arriving for the space. An `upload` is named by the last
    /// change of its batch.
    pub fn is_lasting(
        &mut self,
        ledger: &Ledger,
        replication: &Replication,
        space: SpaceId,
        upload: Option<ChangeId>,
        now: Now,
    ) -> bool {
        let Some(spell) = self.feel(ledger, replication, space, now) else { return false };
        let is_kept = upload.is_some_and(|upload| spell.kept.contains(&upload));
        let patience = if is_kept { spell.long_patience } else { spell.patience };
        let is_lasting = spell.since.is_some_and(|since| now >= since + patience.max(LEAST_PATIENCE));
        upload.filter(|_| is_lasting).inspect(|upload| spell.note_turned_away(*upload, now));
        is_lasting
    }

    /// Whether an upload gets the long wait.
    pub fn keeps(&self, space: SpaceId, upload: ChangeId) -> bool {
        self.0.get(&space).is_some_and(|spell| spell.kept.contains(&upload))
    }

    /// Takes in an offer that is turned away for want of a co-owner's answer.
    pub fn note_rebuffed(
        &mut self,
        ledger: &Ledger,
        replication: &Replication,
        space: SpaceId,
        offered: &Offered,
        now: Now,
    ) {
        let is_large = |record: &Record| matches!(record.change.payload, Payload::Large { .. });
        for upload in offered.batches().filter(|batch| batch.iter().any(is_large)).map(super::last_id) {
            if let Some(spell) = self.feel(ledger, replication, space, now) {
                spell.note_turned_away(upload, now);
            }
        }
    }

    /// The spell that the node is in, if it is alone.
    fn feel(&mut self, ledger: &Ledger, replication: &Replication, space: SpaceId, now: Now) -> Option<&mut Spell> {
        let spell = is_alone(ledger, replication, space, now).then(|| self.0.entry(space).or_default())?;
        spell.since = spell.since.or(Some(now));
        spell.felt_at = now;
        Some(spell)
    }

    pub fn keep_time(&mut self, ledger: &Ledger, replication: &Replication, now: Now) {
        self.0.retain(|space, spell| {
            if spell.since.is_some() && !is_alone(ledger, replication, *space, now) {
                spell.end(now);
            }
            now < spell.felt_at + MEMORY
        });
    }
}

impl Spell {
    fn note_turned_away(&mut self, upload: ChangeId, now: Now) {
        if let Some(first) = self.turned_away.get(&upload) {
            self.returned.extend((now >= *first + ROUND_OF_OWNERS).then_some(upload));
        } else if self.turned_away.len() < WATCHED {
            self.turned_away.insert(upload, now);
        }
    }

    fn end(&mut self, now: Now) {
        let twice = 2 * now.saturating_sub(self.since.take().unwrap_or(now));
        let blink = twice.min(BLINK_PATIENCE);
        self.patience = if self.turned_away.is_empty() { self.patience.max(blink) } else { blink };
        self.kept.retain(|upload| !self.turned_away.contains_key(upload));
        self.turned_away.clear();
        if !self.returned.is_empty() {
            self.kept = std::mem::take(&mut self.returned);
            self.long_patience = twice.min(MOST_PATIENCE);
        }
    }
}

/// Whether no co-owner is heard, or none hears this node.
pub(super) fn is_alone(ledger: &Ledger, replication: &Replication, space: SpaceId, now: Now) -> bool {
    let place = ledger.place(space);
    replication.links().is_cut_off(ledger, &place, now) || !replication.has_sink(ledger, &place, now)
}
