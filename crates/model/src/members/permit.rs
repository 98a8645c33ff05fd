//! Whose content a member may be sent. Every member gets the stubs of all types.

use std::{collections::BTreeSet, sync::Arc};

use super::Members;
use crate::{DeviceId, Grant, Role, SpaceId, TypeName};

/// Shows that a device is a member of a space, and which private types it may read there. Only [`Members::permit`] makes one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Permit {
    space: SpaceId,
    /// `None` stands for all.
    private_types: Option<Arc<[TypeName]>>,
}

impl Permit {
    /// The space that it is for.
    pub fn space(&self) -> SpaceId {
        self.space
    }

    /// Whether it covers the content of a type, or of a period of one.
    #[inline]
    pub fn reads(&self, ty: &TypeName) -> bool {
        let is_among = |types: &[TypeName]| types.binary_search_by(|it| it.as_str().cmp(ty.plain_str())).is_ok();
        !ty.is_private() || self.private_types.as_deref().is_none_or(is_among)
    }

    /// The private types that it covers, unless that is all of them.
    pub fn private_types(&self) -> Option<&[TypeName]> {
        self.private_types.as_deref()
    }
}

impl Members {
    /// That of `device`, if it is a member now.
    pub fn permit(&self, device: &DeviceId) -> Option<Permit> {
        let only =
            |types: BTreeSet<TypeName>| Some(if types.is_empty() { Arc::default() } else { Arc::from_iter(types) });
        let private_types = match self.grant(device)? {
            Grant::Role(Role::Writer | Role::Admin) => None,
            Grant::Role(Role::Reader) => only(BTreeSet::new()),
            Grant::Types(rights) => only(rights.private_types()),
        };
        Some(Permit { space: self.space, private_types })
    }
}
