//! The keys that have turned out to be members'. Any key may connect, so the driver gives the others only a small share.

use std::{
    collections::BTreeSet,
    sync::{PoisonError, RwLock},
};

use instep_model::DeviceId;
use instep_wire::{PayloadMessage, ToDevice, Verdict};

/// A key is remembered until this many others have come after it, at least.
const KEYS: usize = 100_000;

/// It decides no access, so a key that has been revoked may stay.
#[derive(Debug, Default)]
pub struct KnownKeys {
    /// The newer ones first.
    sets: RwLock<[BTreeSet<DeviceId>; 2]>,
}

impl super::Ports {
    /// [`KnownKeys::has`].
    pub fn knows(&self, device: &DeviceId) -> bool {
        self.known.has(device)
    }
}

impl KnownKeys {
    /// Whether the key has lately been let into a space.
    pub fn has(&self, device: &DeviceId) -> bool {
        self.sets.read().unwrap_or_else(PoisonError::into_inner).iter().any(|set| set.contains(device))
    }

    /// Notes the key of a device, if it is being told what only a member is. Says whether it is.
    pub(crate) fn note(&self, device: DeviceId, message: &ToDevice) -> bool {
        let is_member = match message {
            ToDevice::Verdicts { verdicts, .. } => verdicts.iter().any(|(_, verdict)| *verdict == Verdict::Saved),
            ToDevice::Started { .. }
            | ToDevice::Attending { .. }
            | ToDevice::LookedUp { .. }
            | ToDevice::Sounding(_)
            | ToDevice::Payload(PayloadMessage::Want { .. }) => true,
            _ => false,
        };
        if is_member && !self.sets.read().unwrap_or_else(PoisonError::into_inner)[0].contains(&device) {
            let [newer, older] = &mut *self.sets.write().unwrap_or_else(PoisonError::into_inner);
            if newer.len() >= KEYS {
                *older = std::mem::take(newer);
            }
            newer.insert(device);
        }
        is_member
    }
}
