//! Listing the members of many spaces, a bounded part at a time.

use instep_model::{DeviceId, SpaceId};

use crate::{
    device_protocol::{Enrolment, Roster},
    ledger::Ledger,
    log::Log,
    replication::{Clearance, Replication},
};

/// Each may have to be read from the disk.
const SPACES: usize = 16;
const MEMBERS: usize = 4096;

/// The members of the first of `spaces`, leaving out those of the very first up to `after`.
pub(crate) fn roster(
    log: &mut Log,
    ledger: &Ledger,
    replication: &Replication,
    spaces: &[SpaceId],
    mut after: Option<DeviceId>,
) -> Roster {
    let mut roster = Roster::default();
    for &space in spaces.iter().take(SPACES) {
        let after = after.take();
        match Clearance::of(replication, ledger, space).and_then(|cleared| cleared.members(log).ok()) {
            Some(membership) => {
                let members = &membership.saved;
                for (device, role) in members.iter_after(after) {
                    if roster.members.len() == MEMBERS {
                        return roster;
                    }
                    roster.members.push(Enrolment { space, device, role, label: members.label(&device).cloned() });
                }
            }
            None => roster.unread.push(space),
        }
        roster.spaces += 1;
    }
    roster
}
