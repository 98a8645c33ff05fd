//! Copies of lost edits of roles, for when the edits themselves cannot be logged.
//!
//! A copy replaces its original, all that this replaces, and the copies of those. So copies end as the originals would have,
//! in whatever stages they are made, and an original that comes back later changes nothing. A copy is an ordinary edit, which
//! lists its original's tag twice.

use std::collections::BTreeSet;

use super::{EditTag, MemberEdit, Members, Seen, pack, tag_of};
use crate::{Change, DeviceId, Extension, Kind, Payload, TypeRights};

pub(super) fn groups_of(edit: &Change) -> Vec<(Seen, Vec<DeviceId>)> {
    match (MemberEdit::of(edit), Extension::of(edit)) {
        (Some(MemberEdit::Replace { groups, .. }), _) | (_, Some(Ok(Extension::Grant { groups, .. }))) => groups,
        _ => Vec::new(),
    }
}

impl Members {
    pub(super) fn note_copy(&mut self, device: DeviceId, tag: EditTag, (replaces, _): &Seen) {
        if let [original, again, ..] = replaces[..]
            && original == again
        {
            self.copies.insert((device, original, tag));
        }
    }

    fn copies_of(&self, device: DeviceId, original: EditTag) -> impl Iterator<Item = EditTag> {
        self.copies.range((device, original, [0; 8])..=(device, original, [u8::MAX; 8])).map(|(.., copy)| *copy)
    }

    /// The devices that have neither the `edit` nor a copy, each after what it has seen of them.
    fn missed(&self, edit: &Change) -> impl Iterator<Item = (Seen, DeviceId)> {
        let tag = tag_of(edit.id());
        let has_it = move |device: &DeviceId| {
            let member = self.members.get(device);
            member.is_some_and(|it| it.replaced.contains(&tag) || it.standing.iter().any(|(own, _)| *own == tag))
        };
        let pairs = |(seen, devices): (Seen, Vec<DeviceId>)| devices.into_iter().map(move |it| (seen.clone(), it));
        groups_of(edit).into_iter().flat_map(pairs).filter(move |(_, device)| !has_it(device))
    }

    /// The devices whose roles the `edit` sets, and that have neither it nor a copy.
    pub fn lacking(&self, edit: &Change) -> impl Iterator<Item = DeviceId> {
        self.missed(edit).map(|(_, device)| device)
    }

    /// Whether it replaces an edit whose copy it would leave standing, and so needs a copy itself.
    pub fn follows_a_copied_edit(&self, edit: &Change) -> bool {
        let has_copy =
            |((tags, _), device): (Seen, _)| tags.iter().any(|tag| self.copies_of(device, *tag).next().is_some());
        !self.copies.is_empty() && self.missed(edit).any(has_copy)
    }

    /// Puts `edits` in an order in which none replaces a later one.
    pub fn in_order_of_replacing(mut edits: Vec<&Change>) -> Vec<&Change> {
        let mut ordered = Vec::new();
        loop {
            let left = BTreeSet::from_iter(edits.iter().map(|edit| tag_of(edit.id())));
            let is_next = |edit: &mut &Change| {
                !groups_of(edit).iter().flat_map(|((tags, _), _)| tags).any(|tag| left.contains(tag))
            };
            let done = ordered.len();
            ordered.extend(edits.extract_if(.., is_next));
            if ordered.len() == done {
                ordered.append(&mut edits);
                return ordered;
            }
        }
    }

    /// What to sign for a copy of the `edit`. The copies of those that it replaces must have been applied.
    pub fn copy(&self, edit: &Change) -> Vec<(Kind, Payload)> {
        let tag = tag_of(edit.id());
        let seen_by_copy = BTreeSet::from_iter(self.missed(edit).map(|((tags, set), device)| {
            let copies = tags.iter().flat_map(|tag| self.copies_of(device, *tag));
            let tags = [tag, tag].into_iter().chain(copies).chain(tags.iter().copied());
            ((tags.take(super::REPLACED).collect(), set), device)
        }));
        match (MemberEdit::of(edit), Extension::of(edit)) {
            (Some(MemberEdit::Replace { role, .. }), _) => {
                let edits = pack(seen_by_copy, super::GROUPS_BYTES).into_iter();
                edits.map(|groups| (Kind::Opaque, MemberEdit::Replace { role, groups }.payload())).collect()
            }
            (_, Some(Ok(Extension::Grant { rights, .. }))) if rights.fits() => {
                let edits = pack(seen_by_copy, super::GROUPS_BYTES - TypeRights::BYTES).into_iter();
                edits
                    .map(|groups| (Kind::Extension, Extension::Grant { rights: rights.clone(), groups }.payload()))
                    .collect()
            }
            _ => Vec::new(),
        }
    }
}
