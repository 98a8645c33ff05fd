//! Which devices are banned from the whole cluster. A ban carries its own rank, so the order of the entries does not matter.

use std::collections::BTreeMap;

use instep_model::{Ban, DeviceId, Members};

use super::{ALL_SPACES, Filed, Gap, Intent, Journal};

impl Journal {
    fn filed_bans(&self) -> BTreeMap<DeviceId, (Ban, &Filed)> {
        let mut last = BTreeMap::<_, (Ban, &Filed)>::new();
        for filed in self.of(ALL_SPACES) {
            let Intent::Ban { devices, ban } = &filed.entry.intent else { continue };
            for device in devices {
                if last.get(device).is_none_or(|(known, _)| known < ban) {
                    last.insert(*device, (*ban, filed));
                }
            }
        }
        last
    }

    /// The last ban of each device that has had one.
    pub fn bans(&self) -> BTreeMap<DeviceId, Ban> {
        self.filed_bans().into_iter().map(|(device, (ban, _))| (device, ban)).collect()
    }

    /// Whether an entry has ever revoked a key in all spaces without banning it. That is how a backup key's revocation is recorded.
    pub fn has_revoked_everywhere(&self, key: &DeviceId) -> bool {
        let revokes = |it: &Intent| matches!(it, Intent::Limit { devices, role: None, .. } if devices.contains(key));
        self.entries_of(ALL_SPACES).any(|entry| revokes(&entry.intent))
    }

    /// The bans and lifts that a space with these `members` lacks.
    pub(super) fn lacking_bans(&self, members: &Members) -> Vec<Gap> {
        let mut by_ban = BTreeMap::new();
        for (device, (ban, filed)) in self.filed_bans() {
            if members.lacks_ban(&device, ban) {
                by_ban.entry(ban).or_insert((filed, Vec::new())).1.push(device);
            }
        }
        by_ban.into_iter().map(|(ban, (filed, devices))| filed.gap(Intent::Ban { devices, ban })).collect()
    }

    /// Those that the `members` have and the journal lacks, since they were made from another folder.
    pub fn unrecorded_bans(&self, members: &Members) -> Vec<(DeviceId, Ban)> {
        let recorded = self.bans();
        members.bans().filter(|(device, ban)| recorded.get(device) < Some(ban)).collect()
    }
}
