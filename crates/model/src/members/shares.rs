//! One admin's share in the members. If its edits replace only its own, those of all others stay in force as limits.

use std::collections::BTreeSet;

use super::{Member, Members, tagged};
use crate::{ChangeId, DeviceId};

impl Members {
    /// The roles as they would be if only these `edits` stood, and if only all others did. Each names only the devices that it
    /// decides on. It is for an [excerpt](Members::excerpt).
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
