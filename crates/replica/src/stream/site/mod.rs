//! Following a space at a site's box, which may have been stolen. `docs/internals/site-relay.md` has the rules.
//!
//! | file | job |
//! |---|---|
//! | `visiting` | when the stream goes to a box, and when it leaves |
//! | `hearing` | every kind of message that a box can send, and what little is taken from it |
//! | `proving` | checks each type's step against a signed cut; `draft` works out where it leads, and `spool` keeps it meanwhile |
//! | `histories` | keeps the beginning of a long pull until its heads have come |
//! | `freshness` | the challenges that show a cut to be recent |
//! | `attendance` | the questions that only an owner can answer |
//!
//! What a box sends is [`Hearsay`], and its feed waits in an inbox of its own. The subscription's inbox, from which the store is
//! written, gets only frames that the device has made itself from what it has proven, and answers that move no heads.

mod attendance;
mod draft;
mod freshness;
mod hearing;
mod histories;
mod proving;
mod spool;
mod visiting;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use instep_model::{Digest, NodeIndex, TypeName};
use instep_wire::{BootId, Now, Position, Seal, SignedCut, Unproven};

pub(crate) use self::hearing::Hearsay;
use self::{attendance::Attendance, freshness::Freshness, spool::Spool};
pub(super) use self::{
    draft::{Draft, ProvenBatch},
    freshness::Drawn,
    histories::Histories,
    visiting::{Leeway, Visits},
};
use super::Inbox;
use crate::links::ReachedBox;

/// Why a subscription at a box cannot go on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// It has sent what no honest box would.
    False(&'static str),
    /// It has sent what the device cannot prove. The fault may be the device's.
    Unproven(&'static str),
    /// It has to start again from where the device is: it builds on a step that has been passed over, or the owner that has signed
    /// a step cannot be asked about it.
    Gap,
    /// A step has more changes than the device can keep track of, so heads have to come first.
    TooLong,
}

impl From<Unproven> for Flaw {
    fn from(why: Unproven) -> Self {
        match why {
            Unproven::Forged => Self::False("it has sent a wrong signature"),
            Unproven::UnknownNode => Self::Unproven("its state is signed by a node that is not in this device's map"),
            Unproven::OtherEra => Self::Unproven("its state is from another restore epoch"),
        }
    }
}

/// What an arrival that the device has made itself rests on.
#[derive(Debug)]
pub(super) enum Proof {
    /// It is a part of a step that leads to the cut at this place.
    Part(Position),
    /// Its type has the state of this cut. The cut becomes its cursor if it `is_ahead` of that.
    State { cut: Arc<SignedCut>, is_ahead: bool },
    /// The box says that all types have reached this cut, for the `Sync` with this token. That has yet to be checked.
    Beat { cut: Arc<SignedCut>, token: u64 },
}

/// What waits for room in the subscription's inbox.
#[derive(Debug)]
enum Due {
    Step { ty: TypeName, batches: VecDeque<ProvenBatch>, cut: Arc<SignedCut>, is_ahead: bool },
    Beat { cut: Arc<SignedCut>, token: u64 },
}

/// What a subscription has besides, if it is at a box.
#[derive(Debug)]
pub(super) struct AtSite {
    reached: ReachedBox,
    entered_at: Now,
    /// The feed, as the box has sent it.
    heard: Inbox,
    named_types: BTreeSet<TypeName>,
    /// The last signed cut in that.
    signed: Option<Arc<SignedCut>>,
    drafts: BTreeMap<TypeName, Draft>,
    spool: Spool,
    due: VecDeque<Due>,
    /// The log in which the steps in the inbox end.
    released_in: Option<(NodeIndex, BootId)>,
    /// Whether the next slice goes to proving, and not to applying.
    is_proving_next: bool,
    /// What has been proven since the last look, which was then if that left steps to apply.
    proven_bytes: u64,
    applying_since: Option<Now>,
    /// For each type that it has moved, the last cut and the digest there.
    stands: BTreeMap<TypeName, (Seal, Digest)>,
    /// Why a step has been passed over, unless all types have reached a cut since.
    gap: Option<&'static str>,
    /// The last cut that all types have reached.
    passed: Option<Seal>,
    freshness: Freshness,
    /// The tokens of the box's last `Sync` and last beat. They only show whether it owes a round.
    sync_token: u64,
    beat_token: u64,
    /// The last answer for whose sake a further round has been asked for.
    asked_again_for: Option<Drawn>,
    pub attendance: Attendance,
    pub histories: Histories,
}

impl AtSite {
    /// How much the box has sent that has yet to be looked at.
    pub fn heard_bytes(&self) -> usize {
        self.heard.bytes()
    }

    /// Whether nothing waits to be proven, or to go to the inbox.
    pub fn is_empty(&self) -> bool {
        self.heard.is_empty() && self.due.is_empty()
    }
}
