//! The share of sign-ins in the members. Their edits replace only each other, so all others stay in force as limits.
//!
//! Such an edit is an ordinary one, which lists [`SIGN_IN`] among those that it replaces. So it is known whichever key has signed it.

use std::collections::BTreeSet;

use super::{EditTag, Member, Members, copies::groups_of, tagged};
use crate::{Change, ChangeId, DeviceId, Grant, Kind, Payload};

const SIGN_IN: EditTag = *b"sign-ins";

impl Members {
    /// [`Members::payloads`] for what a sign-in or a lapse does.
    pub fn payloads_by_sign_in(&self, devices: &[DeviceId], grant: Option<&Grant>) -> (Kind, Vec<Payload>) {
        let mut marked = self.excerpt(devices);
        for device in devices {
            marked.members.entry(*device).or_default().standing.insert(0, (SIGN_IN, None));
        }
        marked.payloads(devices, grant)
    }

    /// Those of the `edits` that were made so, or are copies of such, each with the devices that it names.
    pub fn by_sign_in(edits: &[Change]) -> impl Iterator<Item = (ChangeId, Vec<DeviceId>)> {
        edits.iter().filter_map(|edit| {
            let marked = groups_of(edit).into_iter().filter(|((tags, _), _)| tags.contains(&SIGN_IN));
            let devices = Vec::from_iter(marked.flat_map(|(_, devices)| devices));
            (!devices.is_empty()).then(|| (edit.id(), devices))
        })
    }

    /// The roles as they would be if only these `edits` stood, and if only all others did. Each names only the devices that it
    /// decides on.
    pub fn split(&self, edits: &BTreeSet<ChangeId>) -> [Self; 2] {
        [true, false].map(|is_among| {
            let share = |(device, member): (&DeviceId, &Member)| {
                let mut share = if is_among { Member::default() } else { member.clone() };
                share.standing = member.standing.clone();
                share.standing.retain(|(tag, _)| tagged(edits, *tag).is_some() == is_among);
                let decides = !share.standing.is_empty() || share.standing_set().is_some() || share.is_banned();
                decides.then_some((*device, share))
            };
            let members = self.members.iter().filter_map(share).collect();
            Self { members, type_rights: self.type_rights.clone(), ..Self::new(self.space, self.admin) }
        })
    }

    /// Whether all edits that stand are among these.
    pub fn stands_on(&self, edits: &BTreeSet<ChangeId>) -> bool {
        self.members.values().flat_map(|member| &member.standing).all(|(tag, _)| tagged(edits, *tag).is_some())
    }
}
