//! A stream that proves itself: each state and each beat follows a signed cut that has it.
//!
//! Its reader applies a type's frames only once they have reached a state. So content never trails the heads, and a type's heads
//! keep their goal until they are there.

use std::{sync::Arc, time::Duration};

use instep_wire::{Now, SignedCut, ToDevice};

use super::following::Following;
use crate::{
    failure::Failure,
    port::Proofs,
    space::{FLUSH, Mark},
    stream::Turn,
};

/// A round in lockstep costs about 2 KB in a space with a dozen busy types, so one begins at every second flush at most.
const ROUNDS_APART: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct Signing {
    pub proofs: Proofs,
    /// The signed cut for the frame that has just been made.
    unsent: Option<ToDevice>,
    /// Whether all types go from cut to cut together, in a round as soon as there is news. A box asks for that, since it can
    /// serve only whole cuts.
    pub is_in_lockstep: bool,
    /// When its last round began.
    pub round_at: Now,
}

impl Signing {
    pub fn new(beat: Duration) -> Self {
        Self { proofs: Proofs::default(), unsent: None, is_in_lockstep: beat <= FLUSH, round_at: Now::ZERO }
    }
}

impl Following {
    pub fn is_in_lockstep(&self) -> bool {
        self.signing.as_ref().is_some_and(|signing| signing.is_in_lockstep)
    }

    /// In lockstep, when news calls for the next round.
    pub(super) fn lockstep_round_at(&self) -> Option<Now> {
        self.signing.as_ref().filter(|signing| signing.is_in_lockstep).map(|signing| signing.round_at + ROUNDS_APART)
    }

    /// The signed cut at `mark`, if the device wants those. It may need a visit, so it comes before the frame is made.
    pub(super) fn proof_for(&self, turn: &mut Turn<'_, '_>, mark: &Mark) -> Result<Option<Arc<SignedCut>>, Failure> {
        self.signing.as_ref().map(|_| turn.signed(mark)).transpose()
    }

    /// Has a `proof` go ahead of the frame that has just been made.
    pub(super) fn prove_by(&mut self, proof: Option<Arc<SignedCut>>) {
        if let Some((signing, cut)) = self.signing.as_mut().zip(proof) {
            signing.unsent = signing.proofs.ahead_of(self.channel, &cut);
        }
    }

    /// What has to be sent ahead of the frame that it has just made.
    pub fn take_proof(&mut self) -> Option<ToDevice> {
        self.signing.as_mut()?.unsent.take()
    }
}
