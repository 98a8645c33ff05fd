//! A stream that has begun: where each type is, the last beat, and what has been asked for.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, SetHash, SpaceId, TreeId, TypeName};
use instep_wire::{BeatDigest, ConnId, Cut, Now, SignedCut, ToDevice, TreeRef, TypeState};

use super::{
    Position,
    claims::Claims,
    compare::Comparing,
    doubts::Setback,
    fill::{self, Asking, Filler, Guesses, Pulled},
    phase::{Opening, Subscription},
    requests::{Asked, Request, Requests},
    site::Drawn,
    steps::Steps,
    verifying::{self, Agreement},
};
use crate::{
    Result,
    core::Core,
    outbox::Local,
    trees::{Demand, Source, Trees},
};

/// Merges and the scrub wait until no frame of a catch-up has come for this long.
const CATCH_UP_LULL: Duration = Duration::from_secs(1);

/// What a node has done that no sound one does. The device turns to another.
pub(super) type Fault = &'static str;

/// Why a session cannot go on after a message.
#[derive(Debug, Clone, Copy)]
pub(super) enum Trouble {
    Fault(Fault),
    /// The index does not come to a beat's digest, and nothing explains that. Either end may be wrong.
    Mismatch,
}

/// Where the stream is in one type.
#[derive(Debug, Default)]
pub(crate) struct Followed {
    /// Whether the node named the type when the stream began.
    is_listed: bool,
    /// The place of the node's last state in the feed.
    stated_at: Cut,
    /// The highest token that a state has been given for, ahead of the round's beat.
    token: u64,
    /// The place of the last state whose digest the index had.
    matched_at: Cut,
    /// Whether the feed has more changes to come, which must not be fetched as well.
    content_flowing: bool,
    pub(super) comparing: Comparing,
    pub(super) filler: Filler,
}

impl Followed {
    /// Whether the index had the node's digest at its last state.
    pub fn has_matched(&self) -> bool {
        self.comparing.has_matched()
    }

    pub fn token(&self) -> u64 {
        self.token
    }

    /// Whether the feed has more to bring, so that as a rule nothing is fetched.
    pub fn is_flowing(&self) -> bool {
        self.content_flowing
    }

    /// The trees that are known to be on their way, or about to be asked for.
    pub fn coming(&self) -> impl Iterator<Item = TreeId> {
        self.filler.trees()
    }

    /// Whether the heads are recent enough to fetch content by.
    pub(super) fn has_heads(&self) -> bool {
        self.comparing.has_state() && !self.comparing.is_first_pass()
    }

    /// Whether content may be fetched now.
    pub(super) fn may_fill(&self) -> bool {
        self.has_heads() && (!self.content_flowing || self.filler.overtakes_feed())
    }

    /// Whether the heads of every tree cover all changes up to this place in the feed.
    pub(super) fn has_matched_up_to(&self, cut: &Cut) -> bool {
        self.matched_at.reaches(cut)
    }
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

/// # Where it is
impl Following {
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

/// # Asking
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

    pub(super) fn tell_selection(&mut self, core: &mut Core, trees: &Trees) {
        self.subscription.follow(core, trees, false);
    }

    pub(super) fn fetch(&mut self, core: &mut Core, trees: &Trees, guesses: &mut Guesses) -> Result<()> {
        // Heads never wait for content, so content takes none of the room that a comparison is waiting for.
        if !self.requests.may_compare(&mut core.clock) {
            return Ok(());
        }
        self.compare(core, trees)?;
        if self.requests.may_fill(&mut core.clock) {
            let Subscription { line, inbox, site, .. } = &mut self.subscription;
            let site = site.as_deref_mut();
            let mut asking =
                Asking { trees, line, site, requests: &mut self.requests, guesses, inbox_bytes: inbox.bytes() };
            fill::fill(core, &mut self.types, &mut asking)?;
        }
        Ok(())
    }

    /// Sends asks for the types whose digests differ, selected types first.
    fn compare(&mut self, core: &mut Core, trees: &Trees) -> Result<()> {
        // A type that the node lacks altogether is offered back as lost, unless the members say that it has expired.
        let knows_cutoffs = self.knows_cutoffs(core);
        let is_due = |ty: &TypeName, comparing: &Comparing| {
            comparing.differs() && (knows_cutoffs || ty.is_members() || !comparing.is_lacked())
        };
        let mut differing = Vec::from_iter(self.types.iter_mut().filter(|(ty, it)| is_due(ty, &it.comparing)));
        differing.sort_by_key(|(ty, _)| !trees.selects(ty));
        for (ty, followed) in differing {
            followed.comparing.ask(core, (self.space, ty), &mut self.subscription.line, &mut self.requests)?;
        }
        Ok(())
    }

    /// Has the pulls asked again that went to an owner on a channel which has ended.
    pub(super) fn put_back_lost_requests(&mut self, core: &Core) {
        for Request { ty, asked, .. } in self.requests.take_lost(core) {
            self.types.entry(ty).or_default().filler.put_back(asked, &mut self.requests);
        }
    }

    pub(super) fn heed(&mut self, demand: Demand) {
        let followed = match &demand {
            Demand::Pending { ty, .. } => Some(self.types.entry(ty.clone()).or_default()),
            other => self.types.get_mut(other.ty()),
        };
        if let Some(followed) = followed {
            followed.filler.heed(demand, &mut self.requests);
        }
    }

    pub(super) fn forget_expired(&mut self, trees: &Trees) {
        self.types.retain(|ty, _| !trees.has_expired(ty));
        self.requests.forget(|request| trees.has_expired(&request.ty));
    }

    pub(super) fn distrust(&mut self, ty: &TypeName) {
        self.requests.forget_comparisons(ty);
        if let Some(followed) = self.types.get_mut(ty) {
            followed.comparing.distrust();
        }
    }
}

/// # Hearing
impl Following {
    /// Queues a message that came in a frame of `bytes`. Says whether it answers a fetch of content.
    pub(super) fn receive(&mut self, message: ToDevice, bytes: usize, now: Now) -> bool {
        let inbox = &mut self.subscription.inbox;
        match &message {
            ToDevice::Page { request, batch, .. } | ToDevice::Pulled { request, batch, .. } => {
                let Some(ty) = self.requests.note_arrived(*request, bytes, now) else { return false };
                let steps = Steps::Unread(ty.clone(), batch.clone(), None);
                inbox.push(message, steps, bytes, now);
                return true;
            }
            ToDevice::Compared { request, answer } => {
                let Some(Request { ty, asked, .. }) = self.requests.get(*request) else { return false };
                let awaited = match (asked, self.types.get(ty)) {
                    (Asked::Compare(ask), Some(followed)) => followed.comparing.awaited(*ask),
                    _ => None,
                };
                let steps = awaited.map_or(Steps::Bad("an answer of the wrong kind"), |awaited| {
                    Steps::Answer(ty.clone(), answer.clone(), Box::new(awaited))
                });
                inbox.push(message, steps, bytes, now);
            }
            _ => inbox.receive(message, bytes, now),
        }
        false
    }

    /// Takes a beat that repeats the last, if the index still comes to its digest. Any other has to be queued.
    pub(super) fn take_idle_beat(&mut self, core: &mut Core, message: &ToDevice) -> Option<Now> {
        let &ToDevice::Beat { token, age_ms, stamp, is_level: true, ref digest, .. } = message else { return None };
        let (now, conn) = (core.clock.now, self.conn());
        let at = now.saturating_sub(Duration::from_millis(age_ms.into()));
        let is_idle =
            self.is_level() && self.subscription.inbox.is_empty() && (digest.is_none() || *digest == self.digest);
        if !is_idle || self.digest.as_ref().is_some_and(|digest| digest.sum != core.store.digest_sum(self.space)) {
            return None;
        }
        let beat = self.beat.as_mut().filter(|beat| token <= beat.covered && at >= beat.at)?;
        beat.at = at;
        self.current_at = at.saturating_sub(core.links.time_on_link(conn, stamp, now));
        Some(self.current_at)
    }

    /// Holds the index against a beat's `digest`. Gives `None` if they differ for no known reason.
    fn verify(&mut self, core: &mut Core, local: &Local, digest: Option<BeatDigest>) -> Option<Agreement> {
        self.digest = digest.or(self.digest.take());
        let Some(digest) = &self.digest else { return Some(Agreement::Whole) };
        if !verifying::comes_to(&mut core.store, self.space, &self.types, digest) {
            return self.may_differ(core, local).then_some(Agreement::Awaited);
        }
        Some(if digest.left_out.is_empty() { Agreement::Whole } else { Agreement::Partial })
    }

    /// Takes in that heads are about to move, in a frame that may be `passing` a pause.
    pub(super) fn note_moving(&mut self, is_passing: bool) {
        self.is_level &= is_passing;
    }

    pub(super) fn comparing(&mut self, ty: &TypeName) -> Option<&mut Comparing> {
        self.types.get_mut(ty).map(|followed| &mut followed.comparing)
    }

    /// Acts on a message that came `at` this time, and whose items have all been applied.
    pub(super) fn finish(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        (position, guesses): (&mut Position, &mut Guesses),
        message: ToDevice,
        at: Now,
    ) -> Result<Option<Trouble>> {
        let (now, asked_token) = (core.clock.now, self.subscription.token());
        match message {
            ToDevice::Goal { goal, .. } => position.goal = Some(goal),
            ToDevice::Feed { ty, .. } if local.trees().has_expired(&ty) => {}
            ToDevice::Feed { ty, cursor, behind, state, is_for_goal, .. } => {
                if self.beat.is_none() {
                    core.catching_up_until = now + CATCH_UP_LULL;
                }
                let followed = self.types.entry(ty.clone()).or_default();
                followed.content_flowing = behind > 0;
                followed.filler.note_feed(if cursor.content.is_some() { behind } else { 0 }, now);
                if state.is_some() {
                    followed.stated_at.clone_from(&cursor.heads);
                    let token = position.goal.as_ref().filter(|_| is_for_goal).map_or(0, |goal| goal.token);
                    followed.token = followed.token.max(token.min(asked_token));
                }
                position.store_cursor(&mut core.store, &ty, cursor)?;
                if let Some(state) = state {
                    self.check_state(core, &ty, state);
                    if self.has_matched(&ty) {
                        position.note_stated(&ty);
                    }
                }
            }
            ToDevice::Beat { .. } if self.types.values().any(|ty| ty.is_listed && !ty.comparing.has_state()) => {
                return Ok(Some(Trouble::Fault("the first round left out a type")));
            }
            ToDevice::Beat { token, age_ms, stamp, is_level, digest, .. } => {
                let Some(agreement) = self.verify(core, local, digest) else { return Ok(Some(Trouble::Mismatch)) };
                self.agreement = agreement;
                let covered = self.beat.map_or(0, |beat| beat.covered).max(token.min(asked_token));
                let beat = Beat { covered, at: at.saturating_sub(Duration::from_millis(age_ms.into())) };
                self.current_at = beat.at.saturating_sub(core.links.time_on_link(self.conn(), stamp, at));
                self.beat = Some(beat);
                self.is_level = is_level;
                position.goal = None;
                if agreement == Agreement::Whole && self.covers(0) {
                    position
                        .note_whole(&core.store, |ty| self.types.get(ty).is_some_and(|it| !it.stated_at.0.is_empty()));
                }
            }
            ToDevice::Compared { request, .. } => {
                if let Some(request) = self.requests.take_compared(request) {
                    return Ok(self.end_pass_if_done(core, &request.ty).map(Trouble::Fault));
                }
            }
            ToDevice::Page { request, batch, rest } => {
                let Some(Request { ty, asked, .. }) = self.requests.take_fetched(request, now) else { return Ok(None) };
                let Asked::Page { first, last } = asked else {
                    return Ok(Some(Trouble::Fault("an answer of the wrong kind")));
                };
                let filler = &mut self.types.entry(ty.clone()).or_default().filler;
                filler.page_applied(core, local.trees(), &ty, first..=last, (batch.len(), rest))?;
            }
            ToDevice::Pulled { request, batch, answered, diverged, rest } => {
                let Some(Request { ty, asked, .. }) = self.requests.take_fetched(request, now) else { return Ok(None) };
                let Asked::Pull(asked) = asked else { return Ok(Some(Trouble::Fault("an answer of the wrong kind"))) };
                let pulled = Pulled { asked, answered: answered as usize, bytes: batch.len(), diverged, rest };
                self.pull_applied(core, local, guesses, &ty, pulled)?;
            }
            ToDevice::Later { request, after_ms } => {
                let Some(Request { ty, asked, .. }) = self.requests.take_put_off(request, after_ms, now) else {
                    return Ok(None);
                };
                let followed = self.types.entry(ty).or_default();
                match asked {
                    Asked::Compare(ask) => followed.comparing.retry(ask),
                    asked => followed.filler.put_back(asked, &mut self.requests),
                }
            }
            _ => {}
        }
        Ok(None)
    }

    /// Notes the session's era if every type's digest has matched.
    pub(super) fn prove_era(&self, core: &mut Core, position: &mut Position) -> Result<()> {
        if !position.has_proven(self.era) && self.types.values().all(Followed::has_matched) {
            position.prove(&mut core.store, self.era)?;
        }
        Ok(())
    }

    fn pull_applied(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        guesses: &mut Guesses,
        ty: &TypeName,
        pulled: Pulled,
    ) -> Result<()> {
        let followed = self.types.entry(ty.clone()).or_default();
        let (has_heads, Subscription { line, inbox, .. }) = (followed.has_heads(), &mut self.subscription);
        let mut asking = Asking {
            trees: local.trees(),
            line,
            site: None,
            requests: &mut self.requests,
            guesses,
            inbox_bytes: inbox.bytes(),
        };
        for tree in followed.filler.pull_applied(core, &mut asking, ty, pulled, has_heads) {
            let stub = local.trees().look_up(core, ty, TreeRef::Id(tree))?;
            if let Some(stub) = stub.filter(|stub| !stub.held.heads.is_empty()) {
                // Until the digest matches, the known heads may be lost too, and follow that content. The next pass sees to both.
                if followed.has_matched() {
                    local.bring_back(core, ty, stub)?;
                }
                local.downloads_mut().note_pending(ty, tree);
            }
        }
        Ok(())
    }

    /// Compares the index with the node's `state`, which describes this very point of the stream.
    fn check_state(&mut self, core: &Core, ty: &TypeName, state: TypeState) {
        let followed = self.types.entry(ty.clone()).or_default();
        let was_comparing = followed.comparing.is_under_way();
        if followed.comparing.check(state, core.store.digest(self.space, ty)) {
            followed.matched_at.clone_from(&followed.stated_at);
            if was_comparing {
                self.requests.forget_comparisons(ty);
                followed.filler.search();
            }
        }
    }

    /// After an answer: the feed is at its end, so the last state still holds, and the digest says whether to go on.
    fn end_pass_if_done(&mut self, core: &mut Core, ty: &TypeName) -> Option<Fault> {
        let followed = self.types.get_mut(ty)?;
        let state = followed.comparing.end_pass()?;
        followed.filler.search();
        self.check_state(core, ty, state);
        self.types[ty].comparing.judge_pass(core, (self.space, ty))
    }
}

/// # Hearing from a site's box
///
/// Nothing here takes the box's word. States are signed ones that the index has, and tokens and times are the device's own.
impl Following {
    /// Takes in a part of a step.
    pub(super) fn note_flowing(&mut self, core: &mut Core, ty: &TypeName) {
        if self.beat.is_none() {
            core.catching_up_until = core.clock.now + CATCH_UP_LULL;
        }
        self.types.entry(ty.clone()).or_default().content_flowing = true;
    }

    /// Takes in that a type is as at a `cut`, which includes the answer to the challenge that was `drawn`.
    pub(super) fn take_signed_state(
        &mut self,
        core: &Core,
        trees: &Trees,
        (ty, cut): (&TypeName, &SignedCut),
        drawn: Option<Drawn>,
    ) {
        let token = drawn.map_or(0, |drawn| drawn.token);
        let followed = self.types.entry(ty.clone()).or_default();
        followed.content_flowing = false;
        followed.token = followed.token.max(token);
        self.check_state(core, ty, cut.state(ty));
        if token > self.listed_token
            && core.store.digest(self.space, &TypeName::members()) == cut.state(&TypeName::members()).digest
        {
            self.listed_token = token;
            for ty in cut.types().keys().filter(|ty| !trees.has_expired(ty)) {
                self.types.entry(ty.clone()).or_default();
            }
        }
    }

    /// Takes in that every type is at a `cut` or beyond it.
    pub(super) fn take_signed_beat(&mut self, core: &Core, trees: &Trees, cut: &SignedCut) {
        let own = core.store.types(self.space).map(|(ty, _)| ty);
        let types = Vec::from_iter(own.chain(self.types.keys()).filter(|ty| !trees.has_expired(ty)).cloned());
        self.is_level = true;
        for ty in types {
            let (digest, trees) = (core.store.digest(self.space, &ty), core.store.summary(self.space, &ty).trees);
            self.is_level &= digest == cut.state(&ty).digest || ty.is_members();
            self.check_state(core, &ty, TypeState { digest, trees });
        }
        self.agreement = Agreement::Whole;
    }

    /// Takes in a beat whose cut some type is not known to have reached.
    pub(super) fn note_unproven_beat(&mut self) {
        self.agreement = Agreement::Awaited;
    }

    /// Takes in that the last cut which all types have reached includes the answer to the challenge that was `drawn`.
    pub(super) fn note_fresh(&mut self, Drawn { token, at }: Drawn) {
        if self.beat.is_none_or(|beat| (beat.at, beat.covered) <= (at, token)) {
            self.beat = Some(Beat { covered: token, at });
            self.listed_token = self.listed_token.max(token);
            self.current_at = at;
        }
    }
}
