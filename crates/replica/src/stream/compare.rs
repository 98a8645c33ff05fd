//! Checking a type's digest against the node's, and comparing ranges while they differ.

use instep_compare::{AskId, Awaited, Comparison, Error as CompareError, Sequel, StoredType};
use instep_model::TypeName;
use instep_wire::{Fetch, TypeState};
use rand::Rng;

use super::{Asked, Request};
use crate::{Result, core::Core, space::Space};

/// The most asks in flight, over all types.
const ASKS: usize = 48;
/// By this pass every entry has been listed, so if the digest still differs the node's word is not to be trusted.
const LAST_PASS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Comparing {
    comparison: Option<Comparison>,
    /// The passes finished since the digest last matched.
    passes: u32,
    /// Whether the digest has ever matched in this session, or a pass has ended.
    settled: bool,
}

impl Comparing {
    /// Whether nothing vouches for the heads yet.
    pub fn is_first_pass(&self) -> bool {
        !self.settled
    }

    pub fn awaited(&self, ask: AskId) -> Option<Awaited> {
        self.comparison.as_ref()?.awaited(ask)
    }

    pub fn retry(&mut self, ask: AskId) {
        if let Some(comparison) = &mut self.comparison {
            comparison.retry(ask);
        }
    }
}

impl Space {
    /// Compares the index with the node's `state`, which describes this very point of the stream.
    pub(super) fn check_state(&mut self, core: &Core, ty: &TypeName, state: TypeState) {
        let Some(session) = &mut self.session else { return };
        let followed = session.types.entry(ty.clone()).or_default();
        followed.state = Some(state);
        followed.matched = core.store.digest(self.id, ty) == state.digest;
        if followed.matched {
            followed.matched_at.clone_from(&followed.stated_at);
            if followed.comparing.comparison.is_some() {
                session.requests.retain(|_, request| request.ty != *ty || !matches!(request.asked, Asked::Compare(_)));
                followed.filler.search();
            }
            followed.comparing = Comparing { settled: true, ..Comparing::default() };
        }
    }

    /// Starts over with a type whose entries have been damaged.
    pub fn distrust(&mut self, ty: &TypeName) {
        let Some(session) = self.session.as_mut().filter(|session| session.started) else { return };
        session.requests.retain(|_, request| request.ty != *ty || !matches!(request.asked, Asked::Compare(_)));
        if let Some(followed) = session.types.get_mut(ty) {
            followed.matched = false;
            followed.comparing = Comparing { settled: followed.comparing.settled, ..Comparing::default() };
        }
    }

    /// Sends asks for the types whose digests differ, selected types first.
    pub(super) fn compare(&mut self, core: &mut Core) -> Result<()> {
        let Some(session) = &mut self.session else { return Ok(()) };
        let differing = session.types.iter().filter(|(_, followed)| !followed.matched && followed.state.is_some());
        let mut types: Vec<_> = differing.map(|(ty, _)| ty.clone()).collect();
        if types.is_empty() {
            return Ok(());
        }
        types.sort_by_key(|ty| !self.joined.selection.contains(ty));
        let mut asks = session.requests.values().filter(|request| matches!(request.asked, Asked::Compare(_))).count();
        for ty in types {
            while asks < ASKS
                && let Some(followed) = session.types.get_mut(&ty)
            {
                let (trees, comparing) = (followed.state.map_or(0, |state| state.trees), &mut followed.comparing);
                let comparison = (comparing.comparison)
                    .get_or_insert_with(|| Comparison::new(trees, comparing.passes, core.rng.random()));
                comparison.most_answer_bytes = core.links.most_compared_bytes();
                let index = StoredType { store: &core.store, space: self.id, ty: &ty };
                let (ask, bytes) = match comparison.next_ask(&index) {
                    Ok(Some(next)) => next,
                    Err(CompareError::Store(error)) => return Err(error.into()),
                    Ok(None) | Err(CompareError::Malformed(_)) => break,
                };
                let request = Request { ty: ty.clone(), asked: Asked::Compare(ask), flight: None };
                self.meter.sent += session.ask(core, request, Fetch::Compare(bytes));
                asks += 1;
            }
        }
        Ok(())
    }

    /// Passes on what follows from an answer whose repairs have been applied.
    pub(super) fn go_on_comparing(&mut self, ty: &TypeName, sequel: Sequel) {
        let followed = self.session.as_mut().and_then(|session| session.types.get_mut(ty));
        if let Some(comparison) = followed.and_then(|followed| followed.comparing.comparison.as_mut()) {
            comparison.go_on(sequel);
        }
    }

    /// After an answer: the feed is at its end, so the last state still holds, and the digest says whether to go on.
    pub(super) fn end_pass_if_done(&mut self, core: &mut Core, ty: &TypeName) {
        let Some(followed) = self.session.as_mut().and_then(|session| session.types.get_mut(ty)) else { return };
        let comparing = &mut followed.comparing;
        if comparing.comparison.take_if(|comparison| comparison.is_done()).is_none() {
            return;
        }
        let (was_last, is_last_next) = (comparing.passes >= LAST_PASS, comparing.passes + 1 == LAST_PASS);
        (comparing.passes, comparing.settled) = (comparing.passes + 1, true);
        followed.filler.search();
        if let Some(state) = followed.state {
            self.check_state(core, ty, state);
            let differs = core.store.digest(self.id, ty) != state.digest;
            if is_last_next && differs {
                // The entries agree by now. A stub that had gone wrong before it was replaced has left the digest wrong.
                core.store.doubt_digest(self.id, ty);
            } else if was_last && differs {
                tracing::warn!(space = ?self.id, %ty, "the digest differs although every entry has been listed");
                self.fail_session(core, "its digest does not fit its entries");
            }
        }
    }
}
