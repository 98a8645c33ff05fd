//! A stream that proves itself: each state and each beat follows a signed cut that has it.
//!
//! Its reader applies a type's frames only once they have reached a state. So content never trails the heads, and a type's heads
//! keep their goal until they are there.

use std::{sync::Arc, time::Duration};

use instep_wire::{End, Now, SignedCut, ToDevice};

use super::following::Following;
use crate::{
    failure::Failure,
    origin::Origin,
    port::Proofs,
    space::{FLUSH, Mark, Space},
    stream::Turn,
};

/// A round in lockstep costs about 2 KB in a space with a dozen busy types, so one begins at every second flush at most.
const ROUNDS_APART: Duration = Duration::from_millis(100);
/// With fewer changes than this in that time, a round of a box's own costs next to nothing.
const CHANGES_WORTH_SHARING: i64 = 32;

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

    /// Whether a round that is due begins at this flush. All boxes of a space take their news at the same flushes, and so share
    /// their runs.
    pub(super) fn falls_in_step(&self, space: &mut Space, has_news: bool, now: Now) -> bool {
        if !self.is_in_lockstep() || !has_news || self.behind || self.awaits_flush() {
            return true;
        }
        if now >= space.lockstep_at + ROUNDS_APART {
            space.lockstep_at = now;
        }
        space.lockstep_at == now
    }

    /// In lockstep and in a busy space, has the round for a barrier that has just passed wait for the next flush. A box whose
    /// tablets return asks without pause, and with goals of its own it would have every change read and encoded for itself.
    pub(super) fn share_next_round(&mut self, origin: &dyn Origin, space: &mut Space, now: Now) -> Result<(), End> {
        if self.is_in_lockstep() && !self.behind && self.pause.is_none() && !self.is_held() {
            // The cut for that flush may have been taken already. With this one, the newest has all that the barrier stands for.
            origin.take_cut(space, now)?;
            let before = space.cuts.at_time(now.saturating_sub(ROUNDS_APART)).map_or(0, |mark| mark.offset);
            self.next_round.awaits_flush = space.count() - space.count_to(before) >= CHANGES_WORTH_SHARING;
        }
        Ok(())
    }

    /// Whether a `sync` waits for the next flush.
    pub fn awaits_flush(&self) -> bool {
        self.next_round.awaits_flush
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
