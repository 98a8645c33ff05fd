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
    /// The encoded body of a stranded edit. All are given if a [`Readmission`] follows from them.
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
        if Readmission::of(members, stranded) != Readmission::default() {
            lacking.extend(stranded.iter().map(|edit| {
                let mut body = Vec::new();
                edit.encode(&mut body);
                Self::Edit(body)
            }));
        }
        lacking
    }
}

/// The grants without which the work that was saved under stranded ones would be refused.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Readmission {
    /// Those that devices had for a while. They are signed as caps, which raise no role but make that work valid.
    pub former: BTreeMap<Grant, BTreeSet<DeviceId>>,
    /// Those that are to stand. They are signed last, in place of all others.
    pub present: BTreeMap<Grant, BTreeSet<DeviceId>>,
}

impl Readmission {
    /// What `members` lack of those `stranded` edits whose authors are admins still. The operator may have revoked one since.
    pub fn of(members: &Members, stranded: &[&Change]) -> Self {
        let (mut whole, mut left, mut grants) = (members.clone(), stranded.to_vec(), Vec::new());
        // One of them may have made another's author an admin.
        loop {
            let valid = Vec::from_iter(left.extract_if(.., |edit| whole.role(&edit.author) == Some(Role::Admin)));
            if valid.is_empty() {
                break;
            }
            for edit in valid {
                whole.apply(edit);
                grants.extend(members.grants_in(edit));
            }
        }
        let mut readmission = Self::default();
        for (device, grant) in grants {
            let last = whole.grant(&device);
            let is_former = !members.has_held(&device, &grant) && !whole.holds(&device, &grant);
            if is_former {
                readmission.former.entry(grant).or_default().insert(device);
            }
            if let Some(last) = last.filter(|last| is_former || !members.holds(&device, last)) {
                readmission.present.entry(last).or_default().insert(device);
            }
        }
        readmission
    }
}
