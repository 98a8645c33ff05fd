//! From a box's feed to proven steps, and from those to what the session knows.
//!
//! A type's next step is looked at only once its last one is applied, and every type's only once the members' is. So each
//! is proven against the very index that it is then applied to. Meanwhile the steps of other types go on.

use std::sync::Arc;

use bytes::Bytes;
use instep_model::{Prefix, TypeName};
use instep_wire::{Cursor, Cut, Seal, SignedCut, SiteSign, Stamp, ToDevice};

use super::{AtSite, Due, Flaw, Proof};
use crate::{
    Result,
    core::Core,
    outbox::Local,
    stream::{
        Inbox, Phase, Position, Stream,
        inbox::{Arrival, SIGNATURE_COST, Use},
        phase::Subscription,
        slice::Slice,
        steps::{Ready, Steps},
    },
};

/// The most memory that all drafts take, in [their units](super::Draft::weight). That is about 300,000 changed trees.
const DRAFTS_WEIGHT: usize = 4 << 20;
/// Proving rests while so many steps and beats wait to be applied.
const MOST_DUE: usize = 256;
/// The inbox is given frames up to this number, which is more than it prepares ahead.
const RELEASED: usize = 8;
/// What a proven batch counts as at most. The inbox holds no more than its place in the spool.
const RELEASED_BYTES: usize = 64 << 10;
const NOT_AHEAD: &str = "its state is not known to include all that this device has";

impl AtSite {
    /// Takes in finished jobs, and says whether a slice would find something to prove.
    fn can_prove(&mut self) -> bool {
        self.heard.has_work() && self.due.len() < MOST_DUE
    }

    /// Looks at what the box has sent while the slice lasts.
    fn prove(&mut self, core: &mut Core, local: &Local, position: &Position) -> Result<Result<(), Flaw>> {
        let mut slice = Slice::new(&core.config);
        while slice.lasts() && self.can_prove() {
            self.heard.prepare(core, local.id(), &mut slice, Use::Prove(&self.drafts))?;
            let Some(mut arrival) = self.heard.pop_ready() else { continue };
            match self.look_at(core, (local, position), &mut arrival, &mut slice)? {
                Ok(true) => slice.spent += 1,
                Ok(false) => self.heard.put_back(arrival),
                Err(flaw) => return Ok(Err(flaw)),
            }
        }
        Ok(Ok(()))
    }

    /// Says whether the slice sufficed for the arrival.
    fn look_at(
        &mut self,
        core: &mut Core,
        (local, position): (&Local, &Position),
        Arrival { message, steps, .. }: &mut Arrival,
        slice: &mut Slice,
    ) -> Result<Result<bool, Flaw>> {
        match (message, steps) {
            (_, Steps::Bad(why)) => return Ok(Err(Flaw::False(why))),
            (ToDevice::Signed { cut, .. }, _) => {
                slice.spent += SIGNATURE_COST;
                match cut.clone().open(self.signed.as_deref(), local.id(), &core.config.map) {
                    Ok(cut) => self.signed = Some(Arc::new(cut)),
                    Err(why) => return Ok(Err(why.into())),
                }
            }
            (ToDevice::Beat { token, .. }, _) => {
                self.due.extend(self.signed.clone().map(|cut| Due::Beat { cut, token: *token }));
            }
            (ToDevice::Feed { ty, .. }, _) if local.trees().has_expired(ty) => drop(self.drafts.remove(ty)),
            (ToDevice::Feed { ty, state, .. }, Steps::Ready(Ready { steps, foreseen, summed, .. })) => {
                let draft = self.drafts.entry(ty.clone()).or_default();
                if let Some(summed) = summed.take() {
                    draft.take_summed(*summed);
                }
                while slice.lasts()
                    && let Some(step) = steps.next()
                {
                    if let Some(found) = foreseen.next().flatten() {
                        core.store.prime(found);
                    }
                    slice.spent += if step.is_unresolved() { SIGNATURE_COST } else { 1 };
                    draft.take(core, local, ty, step)?;
                }
                if steps.len() > 0 {
                    return Ok(Ok(false));
                } else if let Err(flaw) = draft.end_frame(core, (local, ty), &mut self.spool) {
                    return Ok(Err(flaw));
                } else if state.is_none() {
                    let weight: usize = self.drafts.values().map(|draft| draft.weight()).sum();
                    return Ok(if weight > DRAFTS_WEIGHT { Err(Flaw::TooLong) } else { Ok(true) });
                } else if !draft.add_up(slice) {
                    return Ok(Ok(false));
                }
                if self.signed.as_ref().map(|cut| cut.state(ty)) != *state {
                    return Ok(Err(Flaw::Unproven("it has given a state that is not the signed one")));
                }
                return Ok(self.end_step(core, (local, position), ty)?.map(|()| true));
            }
            _ => {}
        }
        Ok(Ok(true))
    }

    /// Has a step applied if it leads to the last signed cut, and that takes nothing back.
    fn end_step(
        &mut self,
        core: &Core,
        (local, position): (&Local, &Position),
        ty: &TypeName,
    ) -> Result<Result<(), Flaw>> {
        let (space, draft) = (local.id(), self.drafts.remove(ty).unwrap_or_default());
        let Some(cut) = self.signed.clone().filter(|cut| cut.seal().place().is_some()) else {
            return Ok(Err(Flaw::Unproven("its state is not signed")));
        };
        let digest = cut.state(ty).digest;
        let is_ahead = self.is_ahead(core, (local, position), ty, cut.seal());
        let batches = if core.store.digest(space, ty) == digest {
            Vec::new()
        } else if !is_ahead || !ty.is_members() && !self.has_members_of(core, (local, position), &cut) {
            self.gap = Some(NOT_AHEAD);
            return Ok(Ok(()));
        } else if draft.moves_own_trees && !self.has_recent_answer(core) {
            // It would wait for an owner, and all other types behind it.
            self.gap = Some("only an owner can tell whether its state has this device's unsaved edits");
            return Ok(Ok(()));
        } else {
            match draft.prove(core.store.set_hash(space, ty)?, digest) {
                Some(batches) => batches,
                None if self.gap.is_some() => return Ok(Err(Flaw::Gap)),
                None => return Ok(Err(Flaw::Unproven("what it has sent does not come to the signed digest"))),
            }
        };
        self.proven_bytes += batches.iter().map(|batch| batch.len() as u64).sum::<u64>();
        self.heard.held_types.insert(ty.clone());
        self.due.push_back(Due::Step { ty: ty.clone(), batches: batches.into(), cut, is_ahead });
        Ok(Ok(()))
    }

    /// Whether a cut is known to have all that the device has been shown of a type.
    fn is_ahead(&self, core: &Core, (local, position): (&Local, &Position), ty: &TypeName, seal: &Seal) -> bool {
        match self.stands.get(ty) {
            Some((stand, _)) => seal.reaches(&stand.cut),
            // All of that was saved before this subscription drew its first challenge.
            None if self.freshness.of(seal).is_some() => true,
            None => {
                core.store.summary(local.id(), ty).trees == 0
                    || position.furthest(ty).is_some_and(|place| seal.includes(&place))
            }
        }
    }

    /// Whether the device holds the members as at a cut or later. So a box can show nothing from after its own revocation.
    fn has_members_of(&self, core: &Core, (local, position): (&Local, &Position), cut: &SignedCut) -> bool {
        let members = TypeName::members();
        let is_later = || position.matched_cut(&members).is_some_and(|own| own.reaches(&cut.seal().cut));
        local.trees().has_members(core) && (self.has_reached(core, local, &members, cut) || is_later())
    }

    /// Whether a type is at a cut, or has been proven to be beyond it.
    fn has_reached(&self, core: &Core, local: &Local, ty: &TypeName, cut: &SignedCut) -> bool {
        let digest = core.store.digest(local.id(), ty);
        digest == cut.state(ty).digest
            || self.stands.get(ty).is_some_and(|(stand, its)| *its == digest && stand.reaches(&cut.seal().cut))
    }

    /// The same for the cut's types and the device's own.
    fn have_all_reached(&self, core: &Core, local: &Local, cut: &SignedCut) -> bool {
        let types = cut.types().keys().chain(core.store.types(local.id()).map(|(ty, _)| ty));
        types.filter(|ty| !local.trees().has_expired(ty)).all(|ty| self.has_reached(core, local, ty, cut))
    }

    /// Gives the subscription's `inbox` the next frames that the device has proven.
    fn release(&mut self, inbox: &mut Inbox, core: &Core) {
        self.spool.free();
        while inbox.len() < RELEASED
            && let Some(due) = self.due.front_mut()
        {
            let (message, steps, bytes, proof) = match due {
                Due::Beat { cut, token } => {
                    let stamp = Stamp::of(core.clock.now);
                    let beat = ToDevice::Beat { channel: 0, token: 0, age_ms: 0, stamp, is_level: false, digest: None };
                    (beat, Steps::default(), 0, Proof::Beat { cut: cut.clone(), token: *token })
                }
                Due::Step { ty, batches, cut, is_ahead } => {
                    let place = cut.seal().place().expect("a step ends at a place");
                    // One answer to `Locate` serves all frames in the inbox, and holds for one owner's heads.
                    if self.released_in != Some((place.node, place.boot)) && !inbox.is_empty() {
                        return;
                    }
                    self.released_in = Some((place.node, place.boot));
                    match batches.pop_front() {
                        Some(batch) => {
                            let bytes = batch.len().min(RELEASED_BYTES);
                            (feed(ty, true), Steps::Proven(ty.clone(), batch), bytes, Proof::Part(place))
                        }
                        None => {
                            let proof = Proof::State { cut: cut.clone(), is_ahead: *is_ahead };
                            (feed(ty, false), Steps::default(), 0, proof)
                        }
                    }
                }
            };
            if !matches!(proof, Proof::Part(_)) {
                self.due.pop_front();
            }
            inbox.push_proven(message, (steps, proof), bytes, core.clock.now);
        }
    }
}

/// The message that stands for a part of a step, or for its end. The ranges of a step's parts do not overlap.
fn feed(ty: &TypeName, is_part: bool) -> ToDevice {
    let cursor = Cursor { partial: is_part.then(|| (Prefix::MIN, Cut::default())), ..Cursor::default() };
    let (ty, batch, behind) = (ty.clone(), Bytes::new(), is_part.into());
    ToDevice::Feed { channel: 0, ty, batch, cursor, behind, state: None, is_for_goal: false, is_passing: false }
}

impl Stream {
    /// Whether a box has sent something that can be proven now, or something proven can go to the inbox.
    pub(in crate::stream) fn has_proving(&mut self) -> bool {
        let Phase::Following(following) = &mut self.phase else { return false };
        let Subscription { site: Some(site), inbox, .. } = &mut following.subscription else { return false };
        site.can_prove() || !site.due.is_empty() && inbox.is_empty()
    }

    /// Proves for a slice if it is time to, and fills up the inbox. Says whether the slice is used up.
    pub(in crate::stream) fn prove_slice(&mut self, core: &mut Core, local: &Local) -> Result<bool> {
        let Phase::Following(following) = &mut self.phase else { return Ok(false) };
        let Subscription { site: Some(site), inbox, .. } = &mut following.subscription else { return Ok(false) };
        let proves = site.can_prove() && (site.is_proving_next || !inbox.has_work());
        site.is_proving_next = !proves;
        let outcome = if proves { site.prove(core, local, &self.position)? } else { Ok(()) };
        site.release(inbox, core);
        site.report_work(&mut self.visits.choice, core.clock.now);
        let is_at_work = proves && !site.drafts.is_empty() || matches!(site.due.front(), Some(Due::Step { .. }));
        match outcome {
            Err(flaw) => self.reject(core, flaw),
            // A slow device goes on long after the box's last frame.
            Ok(()) if is_at_work && self.is_behind(core) => self.visits.choice.note(SiteSign::Work(0), core.clock.now),
            Ok(()) => {}
        }
        Ok(proves)
    }

    /// Acts on a frame that the device has made itself, and whose items have all been applied.
    pub(in crate::stream) fn finish_proven(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        message: ToDevice,
        proof: Proof,
    ) -> Result<()> {
        let Phase::Following(following) = &mut self.phase else { return Ok(()) };
        let Subscription { site: Some(site), inbox, .. } = &mut following.subscription else { return Ok(()) };
        site.release(inbox, core);
        match (message, proof) {
            (ToDevice::Feed { ty, .. }, Proof::State { cut, is_ahead }) => {
                site.heard.held_types.remove(&ty);
                site.report_work(&mut self.visits.choice, core.clock.now);
                let (seal, state) = (cut.seal(), cut.state(&ty));
                if local.trees().has_expired(&ty) {
                    return Ok(());
                } else if core.store.digest(self.space, &ty) != state.digest {
                    self.reject(core, Flaw::Unproven("this device's index has not come to the signed digest"));
                    return Ok(());
                }
                // A type that has no trees needs no entries, of which a box could make up any number.
                if state.trees > 0 {
                    if is_ahead {
                        site.stands.insert(ty.clone(), (seal.clone(), state.digest));
                        self.position.store_cursor(&mut core.store, &ty, seal.cut.clone().into())?;
                        self.position.note_stated(&ty);
                        self.route.note_cut(&seal.cut, 0, core.clock.now);
                    }
                    let drawn = site.freshness.of(seal);
                    following.take_signed_state(core, local.trees(), (&ty, &cut), drawn);
                }
            }
            (ToDevice::Feed { ty, .. }, _) => following.note_flowing(core, &ty),
            (_, Proof::Beat { cut, token }) => {
                site.beat_token = site.beat_token.max(token);
                if !site.have_all_reached(core, local, &cut) {
                    self.visits.note_obstacle(site.gap.unwrap_or(NOT_AHEAD));
                    following.note_unproven_beat();
                    return Ok(());
                }
                site.passed = Some(cut.seal().clone());
                site.gap = None;
                self.position.note_whole(&core.store, |ty| site.stands.contains_key(ty));
                following.take_signed_beat(core, local.trees(), &cut);
                self.visits.note_passed(cut.seal());
                self.review_freshness(core);
            }
            _ => {}
        }
        Ok(())
    }
}
