//! Who may read, write and administer a space: the state of its membership tree.
//!
//! An edit replaces only the edits that its author has seen, and names them. Of those that nothing replaces, the least
//! role counts. So a revocation outranks even a grant that a restored cluster has lost, and gets back later.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};

use crate::{Body, Change, DeviceId, Kind, Payload, Root, SpaceId, TreeId, TypeName, limits::INLINE_PAYLOAD_BYTES};

/// The room for an edit's groups, so that it stays inline.
const GROUPS_BYTES: usize = INLINE_PAYLOAD_BYTES - 16;
/// The most edits that are replaced at once for a device. Only edits that did not see each other add up.
const REPLACED: usize = 1024;

/// The start of the id of an edit's change.
type EditTag = [u8; 8];

/// What a member may do. Each role includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Receives the space.
    Reader,
    /// Also writes objects.
    Writer,
    /// Also grants and revokes.
    Admin,
}

impl Role {
    /// The role that a change to a tree of `ty` needs.
    pub fn to_write(ty: &TypeName) -> Self {
        if ty.is_members() { Self::Admin } else { Self::Writer }
    }
}

/// The payload of a change to a membership tree, whose kind is [`Kind::Opaque`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberEdit {
    /// Creates the space. It counts only if the name hashes to the space's id.
    Create {
        /// The space's name.
        name: String,
    },
    /// What releases up to 0.6.0 stored for [`MemberEdit::Assign`]. It counts only for devices that none of those names.
    Set {
        /// The highest decides, and on a tie the lesser role.
        generation: u64,
        /// The new role; `None` revokes.
        role: Option<Role>,
        /// Those who get it.
        devices: Vec<DeviceId>,
    },
    /// Gives devices a role, or takes it away. [`Members::edits`] makes it.
    Assign {
        /// The new role; `None` revokes.
        role: Option<Role>,
        /// Groups of devices, each after the edits that this one replaces for them.
        groups: Vec<(Vec<EditTag>, Vec<DeviceId>)>,
    },
}

impl MemberEdit {
    /// The edit as a payload.
    pub fn payload(&self) -> Payload {
        Payload::Inline(postcard::to_stdvec(self).expect("an edit has no part that fails to encode").into())
    }

    /// The edit in a change, if it holds one.
    pub fn of(change: &Body) -> Option<Self> {
        match (&change.payload, change.kind) {
            (Payload::Inline(bytes), Kind::Opaque) => postcard::from_bytes(bytes).ok(),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Member {
    /// The edits that nothing replaces, in order of tag.
    standing: Vec<(EditTag, Option<Role>)>,
    /// Edits may be applied after those that replace them, or twice.
    replaced: BTreeSet<EditTag>,
    /// The generation and the role of the [`MemberEdit::Set`] that ranks highest.
    set: (u64, Option<Role>),
    highest_ever: Option<Role>,
}

impl Member {
    fn role(&self) -> Option<Role> {
        self.standing.iter().map(|(_, role)| *role).min().unwrap_or(self.set.1)
    }

    fn assign(&mut self, tag: EditTag, role: Option<Role>, replaces: &[EditTag]) {
        self.replaced.extend(replaces);
        if let Err(at) = self.standing.binary_search(&(tag, role)) {
            self.standing.insert(at, (tag, role));
        }
        self.standing.retain(|(tag, _)| !self.replaced.contains(tag));
    }
}

/// A space's members. Applying the same changes in any order, or twice, gives the same state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    space: SpaceId,
    admin: DeviceId,
    name: Option<String>,
    members: BTreeMap<DeviceId, Member>,
}

impl Members {
    /// The state before any change. `admin` is the cluster's admin key, which always has every right.
    pub fn new(space: SpaceId, admin: DeviceId) -> Self {
        Self { space, admin, name: None, members: BTreeMap::new() }
    }

    /// The id of the membership tree. No other tree may have the reserved type.
    pub fn tree(&self) -> TreeId {
        Root::members(self.space, self.admin).id()
    }

    /// Takes in a valid change to the membership tree. One that holds no edit changes nothing.
    pub fn apply(&mut self, change: &Change) {
        match MemberEdit::of(change) {
            Some(MemberEdit::Create { name }) if SpaceId::named(&self.admin, &name) == self.space => {
                self.name = Some(name);
            }
            Some(MemberEdit::Set { generation, role, devices }) => {
                for device in devices {
                    let member = self.name_member(device, role);
                    if (generation, Reverse(role)) > (member.set.0, Reverse(member.set.1)) {
                        member.set = (generation, role);
                    }
                }
            }
            Some(MemberEdit::Assign { role, groups }) => {
                let tag = change.id().0.as_chunks().0[0];
                for (replaces, devices) in groups {
                    devices.into_iter().for_each(|device| self.name_member(device, role).assign(tag, role, &replaces));
                }
            }
            _ => {}
        }
    }

    fn name_member(&mut self, device: DeviceId, role: Option<Role>) -> &mut Member {
        let member = self.members.entry(device).or_default();
        member.highest_ever = member.highest_ever.max(role);
        member
    }

    /// The edits that give `devices` a role, or revoke them with `None`, in place of all edits seen here.
    pub fn edits(&self, devices: &[DeviceId], role: Option<Role>) -> Vec<MemberEdit> {
        let replaces = |device| -> Vec<_> {
            let standing = self.members.get(device).into_iter().flat_map(|member| &member.standing);
            standing.map(|(tag, _)| *tag).take(REPLACED).collect()
        };
        let (mut edits, mut room) = (Vec::<Vec<(Vec<EditTag>, Vec<DeviceId>)>>::new(), 0);
        for (tags, device) in BTreeSet::from_iter(devices.iter().map(|device| (replaces(device), *device))) {
            // Each of a group's two lists begins with its length.
            let (device_bytes, group_bytes) = (size_of::<DeviceId>(), size_of_val(&*tags) + 4);
            match edits.last_mut().and_then(|groups| groups.last_mut()) {
                Some((last, devices)) if *last == tags && room >= device_bytes => devices.push(device),
                _ => {
                    if room < group_bytes + device_bytes {
                        edits.push(Vec::new());
                        room = GROUPS_BYTES;
                    }
                    edits.last_mut().into_iter().for_each(|groups| groups.push((tags.clone(), vec![device])));
                    room -= group_bytes;
                }
            }
            room -= device_bytes;
        }
        edits.into_iter().map(|groups| MemberEdit::Assign { role, groups }).collect()
    }

    /// The state of these devices alone, which is enough to grant or revoke them, but takes no more changes.
    pub fn excerpt(&self, devices: &[DeviceId]) -> Self {
        let brief = |it: &Member| Member { standing: it.standing.clone(), replaced: BTreeSet::new(), ..*it };
        let members = devices.iter().filter_map(|device| Some((*device, brief(self.members.get(device)?)))).collect();
        Self { name: self.name.clone(), members, ..*self }
    }

    /// Adds an excerpt that is no older than this state.
    pub fn extend(&mut self, excerpt: Self) {
        self.name = excerpt.name;
        self.members.extend(excerpt.members);
    }

    /// How many devices any grant or revocation has named.
    pub fn named(&self) -> usize {
        self.members.len()
    }

    /// The space's name, once it has been created.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    /// The role that `device` has now. It decides sessions and intake.
    pub fn role(&self, device: &DeviceId) -> Option<Role> {
        if *device == self.admin { Some(Role::Admin) } else { self.members.get(device)?.role() }
    }

    /// Whether any grant or revocation has named `device`.
    pub fn has_named(&self, device: &DeviceId) -> bool {
        self.members.contains_key(device)
    }

    /// Whether any grant has named `device`.
    pub fn has_granted(&self, device: &DeviceId) -> bool {
        self.members.get(device).is_some_and(|member| member.highest_ever.is_some())
    }

    /// Whether `author` may now write a change to a tree of `ty`.
    pub fn may_write(&self, author: &DeviceId, ty: &TypeName) -> bool {
        self.role(author) >= Some(Role::to_write(ty))
    }

    /// Whether `author` was ever allowed to. This only grows, so it can decide whether a saved change is valid.
    pub fn ever_allowed(&self, author: &DeviceId, ty: &TypeName) -> bool {
        *author == self.admin || self.members.get(author).is_some_and(|m| m.highest_ever >= Some(Role::to_write(ty)))
    }

    /// The current members in order of id, without the cluster's admin.
    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, Role)> + '_ {
        self.members.iter().filter_map(|(device, member)| Some((*device, member.role()?)))
    }
}
