//! How many changes of former writers each device has passed on. The node has only its word that those were once saved.

use std::collections::BTreeMap;

use instep_model::{DeviceId, SpaceId};

/// Since the node started. Only a space's writers can add to it.
#[derive(Default)]
pub(crate) struct PassedOn(BTreeMap<SpaceId, BTreeMap<DeviceId, u64>>);

/// The status names no more senders than this for a space.
const SENDERS_SHOWN: usize = 32;

impl PassedOn {
    pub(super) fn count(&mut self, space: SpaceId, sender: DeviceId, changes: u64) {
        let count = self.0.entry(space).or_default().entry(sender).or_insert_with(|| {
            tracing::warn!(%space, %sender, "a device passes on changes whose authors may write them no longer");
            0
        });
        *count += changes;
    }

    /// The senders that have passed on the most in a space.
    pub fn by_sender(&self, space: SpaceId) -> BTreeMap<DeviceId, u64> {
        let mut counts =
            Vec::from_iter(self.0.get(&space).into_iter().flatten().map(|(sender, count)| (*sender, *count)));
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        counts.into_iter().take(SENDERS_SHOWN).collect()
    }
}
