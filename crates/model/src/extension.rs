//! The payload of a change of [`Kind::Extension`]: deletions, and the later edits of a space's membership tree.
//!
//! Releases up to 0.8.0 could not store that kind, so no stored change gains a meaning when a variant is added here.
//!
//! The first byte says what a version does with a payload that it cannot parse. It ignores an *optional* one, such as a
//! label. A *critical* one may take rights away or delete data, so a node that has one
//! [serves the space no more](crate::Members::needs_upgrade). The rest is an [`Extension`] in postcard's encoding.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{
    Body, ChangeId, DeviceId, Digest, Kind, NodeIndex, Payload, RetentionRule, Root, Site, TypeName, TypeRights,
    members::{EditTag, Seen},
};

const CRITICAL: u8 = 0;
const OPTIONAL: u8 = 1;

/// What a change of [`Kind::Extension`] says. The order of the variants is stored, and their fields never change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extension {
    /// Erases the tree with this root. [`Change::purge`](crate::Change::purge) makes it. All others edit the membership tree.
    Purge(Root),
    /// Sets or lifts a type's rule of retention. [`Retention::edit`](crate::Retention::edit) makes it.
    Retain {
        /// The type, by its plain name.
        ty: TypeName,
        /// The new rule.
        rule: Option<RetentionRule>,
        /// The edits of the rule that this one has seen.
        replaces: Vec<EditTag>,
    },
    /// Tells the time, and deletes a type's old periods.
    Expire {
        /// The type, by its plain name.
        ty: TypeName,
        /// The signer's time. A device whose clock is behind chooses periods by it.
        now_ms: u64,
        /// The periods that end by this time are deleted. It counts only if it is before `now_ms`.
        cutoff_ms: Option<u64>,
    },
    /// Deletes all of the space but its membership tree. It counts only if the cluster's admin has signed it.
    DeleteSpace,
    /// Makes devices writers of some types. [`Members::edits_by_type`](crate::Members::edits_by_type) makes it.
    Grant {
        /// What they may write.
        rights: TypeRights,
        /// As in [`MemberEdit::Replace`](crate::MemberEdit::Replace).
        groups: Vec<(Seen, Vec<DeviceId>)>,
    },
    /// Gives devices names for people. It is optional.
    Label(Vec<(DeviceId, String)>),
    /// Announces a cutoff. Writes to its periods wait until a later time is told. It is optional.
    Seal {
        /// The type, by its plain name.
        ty: TypeName,
        /// The signer's time.
        now_ms: u64,
        /// The periods that end by this time are sealed.
        end_ms: u64,
        /// The ends and digests of those that have objects, and so what the cutoff is meant to delete.
        digests: Vec<(u64, Digest)>,
    },
    /// Says that an edit repeats a revocation that a restore has lost. It counts only from the cluster's admin, and is optional.
    Repeat {
        /// The edit.
        edit: ChangeId,
        /// The numbers of the nodes in each cluster that had saved the revocation.
        saved_by: Vec<RangeInclusive<NodeIndex>>,
    },
    /// Marks a member as the box of a site, or takes that mark away. It is optional.
    Site(Site),
    /// Allows writes to private types. It is critical: a node of 0.10.0 would send those to every member, and so has to stop.
    PrivateTypes,
}

/// An extension that this version cannot parse.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UnknownExtension {
    /// Whether ignoring it could give a wrong answer.
    pub is_critical: bool,
}

impl Extension {
    /// How many periods a seal can name and stay inline.
    pub const SEALED_DIGESTS: usize = 256;

    /// The extension as the payload of a change.
    pub fn payload(&self) -> Payload {
        let is_optional = matches!(self, Self::Label(_) | Self::Seal { .. } | Self::Repeat { .. } | Self::Site(_));
        let first = if is_optional { OPTIONAL } else { CRITICAL };
        let bytes = postcard::to_extend(self, vec![first]).expect("an extension has no part that fails to encode");
        Payload::Inline(bytes.into())
    }

    /// The extension in a change, or `None` if the change is of another kind.
    pub fn of(change: &Body) -> Option<Result<Self, UnknownExtension>> {
        (change.kind == Kind::Extension).then(|| Self::parse(&change.payload))
    }

    fn parse(payload: &Payload) -> Result<Self, UnknownExtension> {
        let bytes = match payload {
            Payload::Inline(bytes) => &bytes[..],
            Payload::Large { .. } => &[],
        };
        let parsed = bytes.get(1..).and_then(|rest| postcard::from_bytes::<Self>(rest).ok());
        // One encoding alone counts: a purge's id does not cover its payload, and further bytes could mean anything.
        let exact = parsed.filter(|extension| extension.payload() == *payload);
        exact.ok_or(UnknownExtension { is_critical: bytes.first() != Some(&OPTIONAL) })
    }
}
