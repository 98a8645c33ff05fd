//! Who may read, write and administer a space: the state of its membership tree.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};

use crate::{Body, DeviceId, Kind, Payload, Root, SpaceId, TreeId, TypeName};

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
    /// Gives devices a role, or takes it away.
    Set {
        /// [`Members::next_generation`] as the author saw it. The highest decides, and on a tie the lesser role.
        generation: u64,
        /// The new role; `None` revokes.
        role: Option<Role>,
        /// At most [`crate::limits::DEVICES_PER_EDIT`].
        devices: Vec<DeviceId>,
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

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Member {
    generation: u64,
    role: Option<Role>,
    highest_ever: Option<Role>,
}

/// A space's members. Applying the same changes in any order, or twice, gives the same state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    space: SpaceId,
    admin: DeviceId,
    name: Option<String>,
    generation: u64,
    members: BTreeMap<DeviceId, Member>,
}

impl Members {
    /// The state before any change. `admin` is the cluster's admin key, which always has every right.
    pub fn new(space: SpaceId, admin: DeviceId) -> Self {
        Self { space, admin, name: None, generation: 0, members: BTreeMap::new() }
    }

    /// The id of the membership tree. No other tree may have the reserved type.
    pub fn tree(&self) -> TreeId {
        Root::members(self.space, self.admin).id()
    }

    /// Takes in a valid change to the membership tree. One that holds no edit changes nothing.
    pub fn apply(&mut self, change: &Body) {
        match MemberEdit::of(change) {
            Some(MemberEdit::Create { name }) if SpaceId::named(&self.admin, &name) == self.space => {
                self.name = Some(name);
            }
            Some(MemberEdit::Set { generation, role, devices }) => {
                self.generation = self.generation.max(generation);
                for device in devices {
                    let member = self.members.entry(device).or_default();
                    member.highest_ever = member.highest_ever.max(role);
                    if (generation, Reverse(role)) > (member.generation, Reverse(member.role)) {
                        (member.generation, member.role) = (generation, role);
                    }
                }
            }
            _ => {}
        }
    }

    /// The state of these devices alone, which is enough to grant or revoke them.
    pub fn excerpt(&self, devices: &[DeviceId]) -> Self {
        let members = devices.iter().filter_map(|device| Some((*device, *self.members.get(device)?))).collect();
        Self { name: self.name.clone(), members, ..*self }
    }

    /// Adds an excerpt that is no older than this state.
    pub fn extend(&mut self, excerpt: Self) {
        (self.name, self.generation) = (excerpt.name, self.generation.max(excerpt.generation));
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

    /// The generation with which a new edit overrides all those seen here.
    pub fn next_generation(&self) -> u64 {
        self.generation.saturating_add(1)
    }

    /// The role that `device` has now. It decides sessions and intake.
    pub fn role(&self, device: &DeviceId) -> Option<Role> {
        if *device == self.admin { Some(Role::Admin) } else { self.members.get(device)?.role }
    }

    /// Whether any grant or revocation has named `device`.
    pub fn has_named(&self, device: &DeviceId) -> bool {
        self.members.contains_key(device)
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
        self.members.iter().filter_map(|(device, member)| Some((*device, member.role?)))
    }
}
