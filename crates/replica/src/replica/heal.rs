//! Passing the damage that the scrub or a read has met to the spaces that it bears on.

use std::sync::PoisonError;

use instep_store::Damage;

use super::Replica;

/// While this much waits to be applied, local calls have enough to wait for without the scrub.
const BUSY_INBOX_BYTES: usize = 256 << 10;

impl Replica {
    /// Takes the scrub's next step if it is due, and acts on all damage met.
    pub(super) fn heal(&mut self) {
        if self.core.store.entries_in_doubt() && self.scrub.may_repair(self.core.clock.now) {
            // This is committed ahead of the repairs, so that no crash leaves a short index that claims to be complete.
            for space in self.spaces.values_mut() {
                space.doubt_index(&mut self.core);
            }
        }
        let is_busy = self.inbox_bytes() >= BUSY_INBOX_BYTES;
        self.scrub.step(&mut self.core, is_busy, self.spaces.values().map(|space| space.local().trees()));
        // The store reports a damaged history before it has dropped it, and what follows from that must come after.
        if !self.core.store.needs_scrub() {
            let damages = self.core.store.take_damage();
            self.act_on(&damages);
        }
        for (key, is_lasting) in self.scrub.take_unreadable(&self.core) {
            if let Some(space) = self.spaces.get_mut(&key.space) {
                space.payload_unreadable(&mut self.core, &key, is_lasting);
            }
        }
        let mut lost = self.core.files.take_damaged();
        lost.append(self.core.lost_payloads.get_mut().unwrap_or_else(PoisonError::into_inner));
        for key in lost {
            if let Some(space) = self.spaces.get_mut(&key.space) {
                space.payload_lost(&mut self.core, &key, false);
            }
        }
    }

    fn act_on(&mut self, damages: &[Damage]) {
        let Some(damage) = damages.last() else { return };
        tracing::warn!(?damage, places = damages.len(), "stored data is damaged, and will be fetched again");
        for space in self.spaces.values_mut() {
            space.take_damage(&mut self.core, damages);
        }
        self.core.clock.again();
    }
}
