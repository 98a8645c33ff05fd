//! What has to be signed afresh of the lost edits that follow a refused [`Cutoff`](crate::Cutoff), and so cannot be logged.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Change, DeviceId, Grant, Members, RetentionRule, Role, TypeName};
use serde::{Deserialize, Serialize};

/// What a lost edit did to keep a device out, or objects alive. It deletes nothing, and gives no right on a node's word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Safeguard {
    /// A device has a lesser grant.
    Limit {
        /// The device.
        device: DeviceId,
        /// `None` for a revocation.
        grant: Option<Grant>,
    },
    /// A type is kept for longer.
    Keep {
        /// The type.
        ty: TypeName,
        /// `None` for no limit.
        rule: Option<RetentionRule>,
    },
    /// The encoded body of a stranded edit. All are given if any is [to be copied](Safeguard::to_copy), or has a [setting](crate::LostSettings).
    Edit(Vec<u8>),
    /// A device has shown more edits than the node could keep, so the others may be incomplete.
    Unread,
}

impl Safeguard {
    /// Those that `members` lack without the `stranded` edits. None is left once they have been signed afresh.
    pub fn lacking(members: &Members, stranded: &[&Change]) -> Vec<Self> {
        let mut whole = members.clone();
        for edit in stranded {
            whole.apply(edit);
        }
        let mut lacking = Vec::new();
        for device in whole.named_devices() {
            let grant = match (members.grant(&device), whole.grant(&device)) {
                (Some(present), Some(limit)) if present.within(&limit) != present => Some(present.within(&limit)),
                (Some(_), None) => None,
                // Another device may yet bring back the grant alone.
                (None, None) if !members.has_named(&device) => None,
                _ => continue,
            };
            lacking.push(Self::Limit { device, grant });
        }
        for (ty, retention) in members.retentions() {
            let Some(present) = retention.rule() else { continue };
            let rule = whole.retention(ty).rule().map(|rule| rule.safer(present));
            if rule != Some(present) {
                lacking.push(Self::Keep { ty: ty.clone(), rule });
            }
        }
        if !Self::to_copy(members, stranded).is_empty() {
            lacking.extend(stranded.iter().map(|edit| Self::edit(edit)));
        }
        lacking
    }

    /// [`Safeguard::Edit`] for this one.
    pub fn edit(edit: &Change) -> Self {
        let mut body = Vec::new();
        edit.encode(&mut body);
        Self::Edit(body)
    }

    /// The `stranded` edits of roles that need [a copy](Members::copy), in the order for that.
    pub fn to_copy<'a>(members: &Members, stranded: &[&'a Change]) -> Vec<&'a Change> {
        let mut edits = Self::by_admins(members, stranded.to_vec());
        edits.retain(|edit| !members.copy(edit).is_empty());
        Members::in_order_of_replacing(edits)
    }

    /// Those `edits` that a present admin stands for, by signing them or an edit that descends from them. So do the admins that
    /// these make. A former admin's word is not enough, since it could sign a new one.
    pub fn by_admins<'a>(members: &Members, edits: Vec<&'a Change>) -> Vec<&'a Change> {
        let mut left = BTreeMap::from_iter(edits.into_iter().map(|edit| (edit.id(), edit)));
        let (mut whole, mut counted) = (members.clone(), Vec::new());
        loop {
            let by_admins = left.iter().filter(|(_, edit)| whole.role(&edit.author) == Some(Role::Admin));
            let mut proven = BTreeSet::from_iter(by_admins.map(|(id, _)| *id));
            if proven.is_empty() {
                return counted;
            }
            while let Some(id) = proven.pop_first() {
                let Some(edit) = left.remove(&id) else { continue };
                proven.extend(edit.parents.iter().copied());
                whole.apply(edit);
                counted.push(edit);
            }
        }
    }
}
