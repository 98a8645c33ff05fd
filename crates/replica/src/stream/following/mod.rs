//! A stream that has begun: where each type is, the last beat, and what has been asked for.
//!
//! This file says where the stream is, and `followed` where one type is. `asking` sends requests, `hearing` takes in a node's
//! messages, and `signed` what has been proven of a box's.

mod asking;
mod followed;
mod hearing;
mod signed;

use std::collections::BTreeMap;

use instep_model::{NodeIndex, SetHash, SpaceId, TypeName};
use instep_wire::{BeatDigest, ConnId, Now, ToDevice, TypeState};

pub(crate) use self::followed::Followed;
use super::{
    Position,
    claims::Claims,
    phase::{Opening, Subscription},
    requests::Requests,
    verifying::Agreement,
    weighing::Setback,
};
use crate::{
    core::Core,
    outbox::Local,
    trees::{Source, Trees},
};

/// What a node has done that no sound one does. The device turns to another.
pub(super) type Fault = &'static str;

/// Why a session cannot go on after a message.
#[derive(Debug, Clone, Copy)]
pub(super) enum Trouble {
    Fault(Fault),
    /// The index does not come to a beat's digest, and nothing explains that. Either end may be wrong.
    Mismatch,
}

/// The last beat.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Beat {
    /// The highest token that a beat has covered.
    pub covered: u64,
    /// When its cut stopped being the node's newest.
    pub at: Now,
}

#[derive(Debug)]
pub(crate) struct Following {
    space: SpaceId,
    pub(super) subscription: Subscription,
    since: Now,
    /// The map's when the stream began.
    era: u64,
    /// Whether the device had nothing of the space then.
    began_empty: bool,
    types: BTreeMap<TypeName, Followed>,
    /// The highest token for whose barrier those are known to be all, ahead of its beat.
    listed_token: u64,
    beat: Option<Beat>,
    /// The beat's time less its time on the link, so that its cut has all that was saved before then.
    current_at: Now,
    /// Whether all types are at that cut.
    is_level: bool,
    /// The last that a beat has given. A joint beat has none of its own, and stands for this.
    digest: Option<BeatDigest>,
    agreement: Agreement,
    requests: Requests,
}

impl Following {
    /// Begins with the types that the node has `listed`. It has none of the others, or has them as they were claimed.
    pub(super) fn start(core: &Core, space: SpaceId, opening: Opening, listed: Vec<(TypeName, u64)>) -> Self {
        let Opening { subscription, mut claims, .. } = opening;
        let mut following = Self {
            space,
            listed_token: if subscription.site.is_some() { 0 } else { subscription.first_token() },
            began_empty: core.store.types(space).next().is_none(),
            subscription,
            since: core.clock.now,
            era: core.config.map.era(),
            types: listed
                .into_iter()
                .map(|(ty, _)| (ty, Followed { is_listed: true, ..Followed::default() }))
                .collect(),
            beat: None,
            current_at: Now::ZERO,
            is_level: false,
            digest: None,
            agreement: Agreement::Awaited,
            requests: Requests::default(),
        };
        let nothing = TypeState { digest: SetHash::default().digest(), trees: 0 };
        let mut unlisted: Claims = core.store.types(space).map(|(ty, _)| (ty.clone(), nothing)).collect();
        unlisted.append(&mut claims);
        unlisted.retain(|ty, _| !following.types.contains_key(ty));
        for (ty, state) in unlisted {
            following.check_state(core, &ty, state);
        }
        following
    }

    pub fn node(&self) -> NodeIndex {
        self.subscription.line.node
    }

    pub fn conn(&self) -> ConnId {
        self.subscription.line.conn
    }

    pub fn types(&self) -> &BTreeMap<TypeName, Followed> {
        &self.types
    }

    pub fn beat(&self) -> Option<Beat> {
        self.beat
    }

    pub fn current_at(&self) -> Now {
        self.current_at
    }

    /// Whether the index had the digest of the last beat.
    pub fn is_verified(&self) -> bool {
        self.agreement != Agreement::Awaited
    }

    /// Whether all types are at the last beat's cut, and its digest has shown that.
    pub fn is_level(&self) -> bool {
        self.is_level && self.agreement == Agreement::Whole
    }

    /// Whether it is not level, and another round could make it so.
    pub fn needs_round(&self, core: &Core, local: &Local) -> bool {
        match self.agreement {
            Agreement::Awaited if self.is_level => !self.may_differ(core, local),
            _ => !self.is_level(),
        }
    }

    /// Whether the index may rightly lack a beat's digest: damage is being mended, or the two ends know different cutoffs.
    fn may_differ(&self, core: &Core, local: &Local) -> bool {
        let is_mending = core.store.needs_scrub() || !local.trees().unheeded().is_empty();
        let brings_back_members = local.outbox().has_lost_member_edits();
        is_mending || brings_back_members || !self.knows_cutoffs(core)
    }

    /// The highest token for whose barrier it is known to follow all types.
    pub fn listed_token(&self) -> u64 {
        self.listed_token
    }

    /// Whether all that the device has of the space has come in this session, and in this `era`.
    pub(super) fn began_empty_in(&self, era: u64) -> bool {
        self.began_empty && self.era == era
    }

    /// Whether the members have matched a state of the cluster since the subscription. A box may have an old one.
    pub fn has_recent_members(&self) -> bool {
        self.has_matched(&TypeName::members()) && self.listed_token > 0
    }

    /// Whether the index has the heads of all that was saved before the barrier for `token`.
    pub fn covers(&self, token: u64) -> bool {
        self.beat.is_some_and(|beat| beat.covered >= token) && self.types.values().all(Followed::has_matched)
    }

    /// The highest token for whose barrier the index has a type's heads, or else 0.
    pub fn passed_by(&self, core: &Core, ty: &TypeName) -> u64 {
        // A round says nothing of a type that has not changed, and no more of a period that has expired.
        let covered = self.beat.filter(|_| self.knows_cutoffs(core)).map_or(0, |beat| beat.covered);
        self.types.get(ty).filter(|followed| followed.has_matched()).map_or(0, |followed| followed.token.max(covered))
    }

    /// The same for all types, those that are new included.
    pub fn passed_by_all(&self, core: &Core) -> u64 {
        self.beat.filter(|_| self.covers(0) && self.knows_cutoffs(core)).map_or(0, |beat| beat.covered)
    }

    /// Whether the device holds all of the membership that the node has told of.
    fn knows_cutoffs(&self, core: &Core) -> bool {
        let members = TypeName::members();
        let summary = core.store.summary(self.space, &members);
        self.has_matched(&members) && summary.present >= summary.trees
    }

    pub(super) fn since(&self) -> Now {
        self.since
    }

    pub fn has_matched(&self, ty: &TypeName) -> bool {
        self.types.get(ty).is_some_and(Followed::has_matched)
    }

    pub(super) fn awaits_content(&self) -> bool {
        self.requests.await_content()
    }

    /// Whether the node owes more than a heartbeat.
    pub(super) fn is_flowing(&self) -> bool {
        self.beat.is_none_or(|beat| beat.covered < self.subscription.token()) || self.awaits_content()
    }

    /// Whether it owes the beat for a barrier, and has begun to send nothing for that.
    pub(super) fn awaits_only_barrier(&self) -> bool {
        self.is_flowing() && !self.awaits_content() && !self.types.values().any(Followed::is_flowing)
    }

    /// [`Requests::is_queued`].
    pub(super) fn is_queued(&self, now: Now) -> bool {
        self.requests.is_queued(now)
    }

    /// Whether a change of node would interrupt nothing.
    pub(super) fn is_at_rest(&self) -> bool {
        self.covers(self.subscription.token()) && self.requests.is_empty()
    }

    /// The type of the items in `message`, if it has any that are still wanted.
    pub(super) fn type_of<'a>(&'a self, message: &'a ToDevice) -> Option<&'a TypeName> {
        match message {
            ToDevice::Feed { ty, .. } => Some(ty),
            ToDevice::Page { request, .. } | ToDevice::Pulled { request, .. } | ToDevice::Compared { request, .. } => {
                self.requests.get(*request).map(|request| &request.ty)
            }
            _ => None,
        }
    }

    /// What new heads from `source` may fail to cover of what the old ones did.
    ///
    /// A restored node takes a later cursor for the end of its backup, and gives cursors of its own before the comparison
    /// is over. So in a new era, as after a sample, only a digest shows that the feed goes on from a state that the device
    /// has had. 0.7.0 began no era after a restore, so the same goes for a folder that has none stored.
    pub(super) fn setback(
        &self,
        core: &Core,
        trees: &Trees,
        position: &Position,
        ty: &TypeName,
        source: Source,
    ) -> Setback {
        let followed = self.types.get(ty).filter(|followed| !followed.has_matched());
        let is_unproven = self.subscription.has_sent_samples() || !position.has_proven(core.config.map.era());
        let may_go_back =
            source == Source::Comparison || followed.is_some_and(|it| it.comparing.has_state() || is_unproven);
        if ty.is_members() || !may_go_back && followed.is_none() {
            Setback::None
        } else if !may_go_back {
            Setback::Unannounced
        } else if trees.keeps_any(ty) {
            Setback::OfContent
        } else {
            Setback::OfHeads
        }
    }
}
