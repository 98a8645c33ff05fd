//! What a stream takes from each of a node's messages, when that comes and once its items have been applied.

use std::time::Duration;

use instep_model::TypeName;
use instep_wire::{BeatDigest, Now, ToDevice, TreeRef, TypeState};

use super::{Beat, Fault, Followed, Following, Trouble};
use crate::{
    Result,
    core::Core,
    outbox::Local,
    stream::{
        Position,
        compare::Comparing,
        fill::{Asking, Guesses, Pulled},
        phase::Subscription,
        requests::{Asked, Request},
        steps::Steps,
        verifying::{self, Agreement},
    },
};

/// Merges and the scrub wait until no frame of a catch-up has come for this long.
pub(super) const CATCH_UP_LULL: Duration = Duration::from_secs(1);

impl Following {
    /// Queues a message that came in a frame of `bytes`. Says whether it answers a fetch of content.
    pub(in crate::stream) fn receive(&mut self, message: ToDevice, bytes: usize, now: Now) -> bool {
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
    pub(in crate::stream) fn take_idle_beat(&mut self, core: &mut Core, message: &ToDevice) -> Option<Now> {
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
    pub(in crate::stream) fn note_moving(&mut self, is_passing: bool) {
        self.is_level &= is_passing;
    }

    pub(in crate::stream) fn comparing(&mut self, ty: &TypeName) -> Option<&mut Comparing> {
        self.types.get_mut(ty).map(|followed| &mut followed.comparing)
    }

    /// Acts on a message that came `at` this time, and whose items have all been applied.
    pub(in crate::stream) fn finish(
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
    pub(in crate::stream) fn prove_era(&self, core: &mut Core, position: &mut Position) -> Result<()> {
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
    pub(super) fn check_state(&mut self, core: &Core, ty: &TypeName, state: TypeState) {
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
