//! What a stream takes from a site's box.
//!
//! Nothing here takes the box's word. States are signed ones that the index has, and tokens and times are the device's own.

use instep_model::TypeName;
use instep_wire::{SignedCut, TypeState};

use super::{Beat, Following, hearing::CATCH_UP_LULL};
use crate::{
    core::Core,
    stream::{site::Drawn, verifying::Agreement},
    trees::Trees,
};

impl Following {
    /// Takes in a part of a step.
    pub(in crate::stream) fn note_flowing(&mut self, core: &mut Core, ty: &TypeName) {
        if self.beat.is_none() {
            core.catching_up_until = core.clock.now + CATCH_UP_LULL;
        }
        self.types.entry(ty.clone()).or_default().content_flowing = true;
    }

    /// Takes in that a type is as at a `cut`, which includes the answer to the challenge that was `drawn`.
    pub(in crate::stream) fn take_signed_state(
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
    pub(in crate::stream) fn take_signed_beat(&mut self, core: &Core, trees: &Trees, cut: &SignedCut) {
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
    pub(in crate::stream) fn note_unproven_beat(&mut self) {
        self.agreement = Agreement::Awaited;
    }

    /// Takes in that the last cut which all types have reached includes the answer to the challenge that was `drawn`.
    pub(in crate::stream) fn note_fresh(&mut self, Drawn { token, at }: Drawn) {
        if self.beat.is_none_or(|beat| (beat.at, beat.covered) <= (at, token)) {
            self.beat = Some(Beat { covered: token, at });
            self.listed_token = self.listed_token.max(token);
            self.current_at = at;
        }
    }
}
