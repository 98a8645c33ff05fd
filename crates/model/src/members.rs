//! Who may read, write and administer a space: the state of its membership tree.
//!
//! An edit replaces only the edits that its author has seen, and names them. Of those that nothing replaces, the least
//! role counts. So a revocation outranks even a grant that a restored cluster has lost, and gets back later.

mod bans;
mod copies;
mod permit;
mod repeats;
mod shares;
mod sites;

use std::{
    cmp::{Reverse, max_by_key},
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

pub use bans::Ban;
pub use permit::Permit;
use serde::{Deserialize, Serialize};
pub use sites::Site;

use crate::{
    Body, Change, ChangeId, Deletion, DeviceId, Extension, Grant, Kind, NodeIndex, Payload, Retention, Right, Role,
    Root, SpaceId, TreeId, TypeName, TypeRights, codec::Reader, limits::INLINE_PAYLOAD_BYTES,
};

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The room for an edit's groups, so that it stays inline.
const GROUPS_BYTES: usize = INLINE_PAYLOAD_BYTES - 16;
/// The most edits that are replaced at once for a device. Only edits that did not see each other add up.
pub(crate) const REPLACED: usize = 1024;

/// The start of the id of an edit's change.
pub(crate) type EditTag = [u8; 8];
/// The generation and the role of a [`MemberEdit::Set`].
type SetRole = (u64, Option<Role>);
/// What an edit has seen of one device: the edits that stood, and the [`MemberEdit::Set`] that ranked highest.
pub(crate) type Seen = (Vec<EditTag>, SetRole);

pub(crate) fn tag_of(edit: ChangeId) -> EditTag {
    edit.0.as_chunks().0[0]
}

/// The edit with this `tag`.
pub(crate) fn tagged(edits: &BTreeSet<ChangeId>, tag: EditTag) -> Option<ChangeId> {
    let first = ChangeId(std::array::from_fn(|at| tag.get(at).copied().unwrap_or(0)));
    edits.range(first..).next().copied().filter(|edit| tag_of(*edit) == tag)
}

fn rank((generation, role): &SetRole) -> impl Ord + use<> {
    (*generation, Reverse(*role))
}

/// Puts devices in groups by what has been seen of them, and those in edits of at most so many `bytes`.
fn pack(devices: BTreeSet<(Seen, DeviceId)>, bytes: usize) -> Vec<Vec<(Seen, Vec<DeviceId>)>> {
    let (mut edits, mut room) = (Vec::<Vec<(Seen, Vec<DeviceId>)>>::new(), 0);
    for (seen, device) in devices {
        // Each of a group's two lists begins with its length.
        let (device_bytes, group_bytes) = (size_of::<DeviceId>(), size_of_val(&*seen.0) + size_of::<SetRole>() + 4);
        match edits.last_mut().and_then(|groups| groups.last_mut()) {
            Some((last, devices)) if *last == seen && room >= device_bytes => devices.push(device),
            _ => {
                if room < group_bytes + device_bytes {
                    edits.push(Vec::new());
                    room = bytes;
                }
                if let Some(groups) = edits.last_mut() {
                    groups.push((seen.clone(), vec![device]));
                }
                room -= group_bytes;
            }
        }
        room -= device_bytes;
    }
    edits
}

/// The payload of a change to a membership tree, whose kind is [`Kind::Opaque`].
///
/// It gains no variant: bytes that do not parse have always been an edit that changes nothing. New edits are [`Extension`]s.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberEdit {
    /// Creates the space. It counts only if the name hashes to the space's id.
    Create {
        /// The space's name.
        name: String,
    },
    /// What releases up to 0.6.0 stored for [`MemberEdit::Replace`]. Its highest generations are [bans](Ban).
    Set {
        /// The highest decides, and on a tie the lesser role.
        generation: u64,
        /// The new role; `None` revokes.
        role: Option<Role>,
        /// Those who get it.
        devices: Vec<DeviceId>,
    },
    /// What 0.7.0 stored for [`MemberEdit::Replace`]. It replaces every [`MemberEdit::Set`], seen or not.
    Assign {
        /// The new role; `None` revokes.
        role: Option<Role>,
        /// Groups of devices, each after the edits that this one replaces for them.
        groups: Vec<(Vec<EditTag>, Vec<DeviceId>)>,
    },
    /// Gives devices a role, or takes it away. [`Members::edits`] makes it.
    Replace {
        /// The new role; `None` revokes.
        role: Option<Role>,
        /// Groups of devices, each after what this edit has seen, and so replaces, for them.
        groups: Vec<(Seen, Vec<DeviceId>)>,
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
    /// The [`MemberEdit::Set`] that ranks highest, and the highest that a later kind of edit replaces.
    set: SetRole,
    replaced_set: SetRole,
    /// In all types, so a grant by type counts as a reader's.
    highest_ever: Option<Role>,
    /// The grants by type that it has ever had.
    by_type: BTreeSet<EditTag>,
}

impl Member {
    fn role(&self) -> Option<Role> {
        if self.is_banned() {
            return None;
        }
        self.standing.iter().map(|(_, role)| *role).chain(self.standing_set()).min().flatten()
    }

    /// What its highest [`MemberEdit::Set`] gives, unless that is replaced.
    fn standing_set(&self) -> Option<Option<Role>> {
        (rank(&self.set) > rank(&self.replaced_set)).then_some(self.set.1)
    }

    fn assign(&mut self, tag: EditTag, role: Option<Role>, (replaces, set): &Seen) {
        self.replaced_set = max_by_key(self.replaced_set, *set, rank);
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
    created_ms: Option<u64>,
    members: BTreeMap<DeviceId, Member>,
    /// What each grant by type allows.
    type_rights: BTreeMap<EditTag, TypeRights>,
    /// Each after the time of its edit. The latest counts.
    labels: BTreeMap<DeviceId, (u64, String)>,
    /// By the types' plain names.
    retention: BTreeMap<TypeName, Retention>,
    is_deleted: bool,
    needs_upgrade: bool,
    /// A device, a lost edit of its role, and a copy of that. Only whoever has applied the edits knows these.
    #[serde(skip)]
    copies: BTreeSet<(DeviceId, EditTag, EditTag)>,
    /// The repeat of a revocation, and the first and the last node of a cluster that had saved that. They are known likewise.
    #[serde(skip)]
    repeats: BTreeSet<(EditTag, NodeIndex, NodeIndex)>,
    /// Each after the time of its edit. The latest counts. They are known likewise.
    #[serde(skip)]
    sites: BTreeMap<DeviceId, (u64, Site)>,
    /// It is known likewise.
    #[serde(skip)]
    allows_private: bool,
}

impl Members {
    /// The time in a creation that stands in for any lost one, since the operator has repeated the space's revocations.
    /// Every other creation has the time at which it was made, and so differs from one that a restore has lost.
    pub const CHECKED_CREATION: u64 = 0;

    /// The state before any change. `admin` is the cluster's admin key, which always has every right.
    pub fn new(space: SpaceId, admin: DeviceId) -> Self {
        Self {
            space,
            admin,
            name: None,
            created_ms: None,
            members: BTreeMap::new(),
            type_rights: BTreeMap::new(),
            labels: BTreeMap::new(),
            retention: BTreeMap::new(),
            is_deleted: false,
            needs_upgrade: false,
            copies: BTreeSet::new(),
            repeats: BTreeSet::new(),
            sites: BTreeMap::new(),
            allows_private: false,
        }
    }

    /// The cluster's admin key.
    pub fn cluster_admin(&self) -> DeviceId {
        self.admin
    }

    /// The id of the membership tree. No other tree may have the reserved type.
    pub fn tree(&self) -> TreeId {
        Root::members(self.space, self.admin).id()
    }

    /// Whether a change to the membership tree creates the space, be it for the first time or not.
    pub fn is_creation(&self, change: &Body) -> bool {
        matches!(MemberEdit::of(change), Some(MemberEdit::Create { name }) if self.is_named(&name))
    }

    fn is_named(&self, name: &str) -> bool {
        SpaceId::named(&self.admin, name) == self.space
    }

    /// Takes in a valid change to the membership tree. One that holds no edit changes nothing.
    pub fn apply(&mut self, change: &Change) {
        match Extension::of(change) {
            Some(Ok(extension)) => self.apply_extension(change, extension),
            Some(Err(unknown)) => self.needs_upgrade |= unknown.is_critical,
            None => self.apply_edit(change),
        }
    }

    fn apply_extension(&mut self, change: &Change, extension: Extension) {
        match extension {
            Extension::Grant { rights, groups } => self.grant_types(tag_of(change.id()), rights, groups),
            Extension::Label(labels) => {
                for (device, label) in labels {
                    let latest = self.labels.entry(device).or_default();
                    *latest = std::mem::take(latest).max((change.time_ms, label));
                }
            }
            Extension::Retain { ty, rule, replaces } if ty.is_plain() => {
                self.retention.entry(ty).or_default().set_rule(tag_of(change.id()), rule, replaces);
            }
            Extension::Expire { ty, now_ms, cutoff_ms } if ty.is_plain() => {
                self.retention.entry(ty).or_default().tell_time(now_ms, cutoff_ms.is_some());
            }
            Extension::Seal { ty, now_ms, end_ms, .. } if ty.is_plain() => {
                self.retention.entry(ty).or_default().seal(now_ms, end_ms);
            }
            Extension::Repeat { edit, saved_by } if change.author == self.admin => self.note_repeat(edit, saved_by),
            Extension::Site(site) => self.note_site(change.time_ms, site),
            Extension::PrivateTypes => self.allows_private = true,
            _ => {}
        }
        match Deletion::of(self.space, &TypeName::members(), change.tree(), change) {
            Some(Deletion::Cutoff { ty, end_ms }) => self.retention.entry(ty).or_default().cut_off(end_ms),
            Some(Deletion::Space) => self.is_deleted = true,
            Some(Deletion::Purge(_)) | None => {}
        }
    }

    fn apply_edit(&mut self, change: &Change) {
        match MemberEdit::of(change) {
            Some(MemberEdit::Create { name }) if self.is_named(&name) => {
                self.name = Some(name);
                let time_ms = Some(change.time_ms).filter(|time_ms| *time_ms != Self::CHECKED_CREATION);
                self.created_ms = self.created_ms.into_iter().chain(time_ms).min();
            }
            Some(MemberEdit::Set { generation, role, devices }) => {
                let is_ban = change.author == self.admin && role.is_none();
                let generation = if is_ban { generation } else { generation.min(bans::FIRST_GENERATION - 1) };
                for device in devices {
                    let member = self.name_member(device, role);
                    member.set = max_by_key(member.set, (generation, role), rank);
                }
            }
            Some(MemberEdit::Assign { role, groups }) => {
                let groups = groups.into_iter().map(|(tags, devices)| ((tags, (u64::MAX, None)), devices));
                self.replace(change, role, groups.collect());
            }
            Some(MemberEdit::Replace { role, groups }) => self.replace(change, role, groups),
            _ => {}
        }
    }

    fn replace(&mut self, change: &Change, role: Option<Role>, groups: Vec<(Seen, Vec<DeviceId>)>) {
        let tag = tag_of(change.id());
        for (seen, devices) in groups {
            for device in devices {
                self.note_copy(device, tag, &seen);
                self.name_member(device, role).assign(tag, role, &seen);
            }
        }
    }

    fn grant_types(&mut self, tag: EditTag, rights: TypeRights, groups: Vec<(Seen, Vec<DeviceId>)>) {
        let role = rights.role();
        self.type_rights.insert(tag, rights);
        for (seen, devices) in groups {
            for device in devices {
                self.note_copy(device, tag, &seen);
                let member = self.name_member(device, Some(Role::Reader));
                member.by_type.insert(tag);
                member.assign(tag, Some(role), &seen);
            }
        }
    }

    fn name_member(&mut self, device: DeviceId, role: Option<Role>) -> &mut Member {
        let member = self.members.entry(device).or_default();
        member.highest_ever = member.highest_ever.max(role);
        member
    }

    /// The edits that give `devices` a role, or revoke them with `None`, in place of all edits seen here.
    pub fn edits(&self, devices: &[DeviceId], role: Option<Role>) -> Vec<MemberEdit> {
        self.groups(devices, GROUPS_BYTES).into_iter().map(|groups| MemberEdit::Replace { role, groups }).collect()
    }

    /// [`Members::edits`] for members with these `rights`, which must [fit](TypeRights::fits).
    pub fn edits_by_type(&self, devices: &[DeviceId], rights: &TypeRights) -> Vec<Extension> {
        let edits = self.groups(devices, GROUPS_BYTES - TypeRights::BYTES).into_iter();
        edits.map(|groups| Extension::Grant { rights: rights.clone(), groups }).collect()
    }

    /// Either of those, as the kind and the payloads of changes.
    pub fn payloads(&self, devices: &[DeviceId], grant: Option<&Grant>) -> (Kind, Vec<Payload>) {
        match grant.and_then(Grant::types) {
            Some(rights) => {
                (Kind::Extension, self.edits_by_type(devices, rights).iter().map(Extension::payload).collect())
            }
            None => {
                (Kind::Opaque, self.edits(devices, grant.map(Grant::role)).iter().map(MemberEdit::payload).collect())
            }
        }
    }

    /// The groups of as many edits as it takes, with at most so many `bytes` in each.
    fn groups(&self, devices: &[DeviceId], bytes: usize) -> Vec<Vec<(Seen, Vec<DeviceId>)>> {
        let seen = |member: &Member| (member.standing.iter().map(|(tag, _)| *tag).take(REPLACED).collect(), member.set);
        let seen = |device| -> Seen { self.members.get(device).map(seen).unwrap_or_default() };
        pack(BTreeSet::from_iter(devices.iter().map(|device| (seen(device), *device))), bytes)
    }

    /// The state of retention and of these devices alone, which is enough to grant or revoke them, but takes no more changes.
    pub fn excerpt(&self, devices: &[DeviceId]) -> Self {
        let brief = |it: &Member| Member {
            standing: it.standing.clone(),
            replaced: BTreeSet::new(),
            by_type: it.standing.iter().map(|(tag, _)| *tag).filter(|tag| it.by_type.contains(tag)).collect(),
            ..*it
        };
        let members = BTreeMap::from_iter(devices.iter().filter_map(|it| Some((*it, brief(self.members.get(it)?)))));
        let tags = BTreeSet::from_iter(members.values().flat_map(|member| &member.by_type));
        let type_rights = tags.into_iter().filter_map(|tag| Some((*tag, self.type_rights.get(tag)?.clone()))).collect();
        let (name, retention) = (self.name.clone(), self.retention.clone());
        Self { name, created_ms: self.created_ms, members, type_rights, retention, ..Self::new(self.space, self.admin) }
    }

    /// The whole state, for the same version to read again.
    pub fn snapshot(&self) -> Vec<u8> {
        let Self { copies, repeats, sites, allows_private, .. } = self;
        postcard::to_stdvec(&(VERSION, self, copies, repeats, sites, allows_private))
            .expect("members have no part that fails to encode")
    }

    /// Reads that. Another version may make more or less of the same edits.
    pub fn from_snapshot(bytes: &[u8]) -> Option<Self> {
        let (_, rest) = postcard::take_from_bytes::<&str>(bytes).ok().filter(|(version, _)| *version == VERSION)?;
        let (members, copies, repeats, sites, allows_private): (Self, _, _, _, _) = postcard::from_bytes(rest).ok()?;
        Some(Self { copies, repeats, sites, allows_private, ..members })
    }

    /// Adds an excerpt that is no older than this state.
    pub fn extend(&mut self, excerpt: Self) {
        self.name = excerpt.name;
        self.created_ms = excerpt.created_ms;
        self.retention = excerpt.retention;
        self.members.extend(excerpt.members);
        self.type_rights.extend(excerpt.type_rights);
    }

    /// How many devices any grant or revocation has named.
    pub fn named(&self) -> usize {
        self.members.len()
    }

    /// Those devices, in order of id.
    pub fn named_devices(&self) -> impl Iterator<Item = DeviceId> {
        self.members.keys().copied()
    }

    /// The space's name, once it has been created.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    /// When the space was created, in milliseconds since 1970.
    pub fn created_ms(&self) -> Option<u64> {
        self.created_ms
    }

    /// Whether the space has [its mark](Extension::PrivateTypes), so that no node of 0.10.0 serves it.
    pub fn allows_private(&self) -> bool {
        self.allows_private
    }

    /// Whether the cluster's admin has deleted the space. Its members stay, and its name is never used again.
    pub fn is_deleted(&self) -> bool {
        self.is_deleted
    }

    /// The change to the membership tree with this encoded `body`, if its author has signed it.
    pub fn signed_edit(&self, body: &[u8]) -> Option<Change> {
        Change::new(self.tree(), Body::decode(&mut Reader::new(body)).ok()?).ok().filter(|change| change.is_signed())
    }

    /// That change, if it deletes the space and the cluster's admin has signed it.
    pub fn checked_deletion(&self, body: &[u8]) -> Option<Change> {
        let deletion = |change: &Change| Deletion::of(self.space, &TypeName::members(), change.tree(), change);
        self.signed_edit(body).filter(|change| deletion(change) == Some(Deletion::Space))
    }

    /// The retention of a type, or of the type that `ty` is a period of.
    pub fn retention(&self, ty: &TypeName) -> &Retention {
        self.retention.get(ty.plain_str()).unwrap_or(Retention::NONE)
    }

    /// That of each type which has ever had a rule, by its plain name.
    pub fn retentions(&self) -> &BTreeMap<TypeName, Retention> {
        &self.retention
    }

    /// Whether a cutoff has deleted this period.
    pub fn has_expired(&self, ty: &TypeName) -> bool {
        self.retention(ty).has_expired(ty)
    }

    /// Whether a later version has made a critical edit that this one cannot parse. No other answer here holds then.
    pub fn needs_upgrade(&self) -> bool {
        self.needs_upgrade
    }

    /// The role that `device` has now. It decides sessions and intake.
    pub fn role(&self, device: &DeviceId) -> Option<Role> {
        if *device == self.admin { Some(Role::Admin) } else { self.members.get(device)?.role() }
    }

    /// Whether any grant or revocation has named `device`.
    pub fn has_named(&self, device: &DeviceId) -> bool {
        self.members.contains_key(device)
    }

    /// Those of the space's `edits` that decide the role of `device`.
    pub fn standing_among(&self, device: &DeviceId, edits: &BTreeSet<ChangeId>) -> impl Iterator<Item = ChangeId> {
        self.members.get(device).into_iter().flat_map(|it| &it.standing).filter_map(|(tag, _)| tagged(edits, *tag))
    }

    /// Whether any grant has named `device`.
    pub fn has_granted(&self, device: &DeviceId) -> bool {
        self.members.get(device).is_some_and(|member| member.highest_ever.is_some())
    }

    /// The devices that have been revoked, or may once have had a right that they have no longer.
    pub fn lowered(&self) -> impl Iterator<Item = DeviceId> + '_ {
        let is_lowered = |(device, member): &(&DeviceId, &Member)| match self.grant(device) {
            None => true,
            Some(Grant::Role(Role::Reader)) if !member.by_type.is_empty() => true,
            Some(Grant::Role(role)) => member.highest_ever > Some(role),
            Some(Grant::Types(_)) => member.highest_ever > Some(Role::Reader) || member.by_type.len() > 1,
        };
        self.members.iter().filter(is_lowered).map(|(device, _)| *device)
    }

    /// The grants by type that stand for `device`. All of them limit it.
    fn limits_of(&self, device: &DeviceId) -> impl Iterator<Item = &TypeRights> {
        let member = self.members.get(device).filter(|_| *device != self.admin);
        member.into_iter().flat_map(|member| &member.standing).filter_map(|(tag, _)| self.type_rights.get(tag))
    }

    /// The role that `device` has now, with its limits.
    pub fn grant(&self, device: &DeviceId) -> Option<Grant> {
        let role = self.role(device)?;
        let Some(member) = self.members.get(device).filter(|_| *device != self.admin) else {
            return Some(Grant::Role(role));
        };
        let given = |(tag, role): &(EditTag, Option<Role>)| {
            self.type_rights.get(tag).cloned().map(Grant::Types).or(role.map(Grant::Role))
        };
        let set = member.standing_set().flatten().map(Grant::Role);
        member.standing.iter().filter_map(given).chain(set).reduce(|grant, other| grant.within(&other))
    }

    /// The grants that one `edit` makes, whatever others do.
    pub fn grants_in(&self, edit: &Change) -> Vec<(DeviceId, Grant)> {
        let mut alone = Self::new(self.space, self.admin);
        alone.apply(edit);
        alone.named_devices().filter_map(|device| Some((device, alone.grant(&device)?))).collect()
    }

    /// Whether `device` now has all that the `grant` gives.
    pub fn holds(&self, device: &DeviceId, grant: &Grant) -> bool {
        self.grant(device).is_some_and(|present| present.covers(grant))
    }

    /// What people call `device`, after the time at which it got that label.
    pub fn label(&self, device: &DeviceId) -> Option<&(u64, String)> {
        self.labels.get(device)
    }

    /// Which changes to trees of `ty` the `author` may write now.
    pub fn right(&self, author: &DeviceId, ty: &TypeName) -> Right {
        let by_role = self.role(author).map_or(Right::None, |role| role.right(ty));
        if self.type_rights.is_empty() {
            return by_role;
        }
        self.limits_of(author).map(|rights| rights.right(ty)).fold(by_role, Right::min)
    }

    /// Whether any grant, in force or not, has let a device only create objects of `ty`.
    pub fn is_create_only_for_any(&self, ty: &TypeName) -> bool {
        self.type_rights.values().any(|rights| rights.create_only.contains(ty.plain_str()))
    }

    /// Whether `author` may now write any change to a tree of `ty`.
    pub fn may_write(&self, author: &DeviceId, ty: &TypeName) -> bool {
        self.right(author, ty) == Right::Write
    }

    /// Whether `author` was ever allowed to write some. This only grows, so it can decide whether a saved change is valid.
    pub fn ever_allowed(&self, author: &DeviceId, ty: &TypeName) -> bool {
        let was_allowed = |member: &Member| {
            let mut by_type = member.by_type.iter().filter_map(|tag| self.type_rights.get(tag));
            member.highest_ever.is_some_and(|role| role.right(ty) == Right::Write)
                || by_type.any(|rights| rights.right(ty) > Right::None)
        };
        *author == self.admin || self.members.get(author).is_some_and(was_allowed)
    }

    /// Whether the author of a change to a tree of `ty` was ever allowed to make it. An extension takes an admin.
    pub fn is_valid(&self, change: &Body, ty: &TypeName) -> bool {
        match change.kind {
            Kind::Extension => self.ever_allowed(&change.author, &TypeName::members()),
            Kind::Patch | Kind::Opaque | Kind::Tombstone => self.ever_allowed(&change.author, ty),
        }
    }

    /// The current members in order of id, without the cluster's admin.
    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, Role)> + '_ {
        self.iter_after(None)
    }

    /// Those of [`Members::iter`] that come `after` a device.
    pub fn iter_after(&self, after: Option<DeviceId>) -> impl Iterator<Item = (DeviceId, Role)> + '_ {
        let later = self.members.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.filter_map(|(device, member)| Some((*device, member.role()?)))
    }
}
