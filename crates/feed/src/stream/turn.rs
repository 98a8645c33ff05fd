//! What it takes to make a frame, in a session or in a ring.

use std::sync::Arc;

use instep_model::DeviceId;
use instep_wire::{Cut, End, Now, SignedCut};

use crate::{
    config::Config,
    failure::Failure,
    origin::Visit,
    runs::{Piece, Runs},
    seam::Standing,
    space::{FLUSH, Mark, Space},
};

pub(crate) struct Turn<'a, 'o> {
    pub visit: &'a mut Visit<'o>,
    pub space: &'a mut Space,
    pub runs: &'a mut Runs,
    /// The device that the frame is for, unless it is for a ring.
    pub reader: Option<DeviceId>,
    pub config: &'a Config,
    pub now: Now,
}

impl Turn<'_, '_> {
    /// The cursor for the end of a piece of content, which may lie between cuts.
    pub fn cut_after(&mut self, piece: &Piece) -> Result<Cut, Failure> {
        if let Some(cut) = piece.cut.get() {
            return Ok(cut.clone());
        }
        let cut = self.visit.origin(self.space.id)?.cut_between(self.space, piece.through);
        Ok(piece.cut.get_or_init(|| cut).clone())
    }

    /// A cut that has all the changes shown so far.
    pub fn take_cut(&mut self) -> Result<Arc<Mark>, Failure> {
        Ok(self.visit.origin(self.space.id)?.take_cut(self.space, self.now)?)
    }

    /// The signed cut at `mark`. A node signs it when it is first wanted.
    pub fn signed(&mut self, mark: &Mark) -> Result<Arc<SignedCut>, Failure> {
        if let Some(signed) = mark.signed.get() {
            return Ok(signed.clone());
        }
        let origin = self.visit.origin(self.space.id)?;
        let (signer, time_ms) = origin.signer().ok_or(End::Unavailable)?;
        let signed = self.space.sign(mark, signer, time_ms)?;
        Ok(mark.signed.get_or_init(|| Arc::new(signed)).clone())
    }

    /// Whether the space may be served. A yes holds for one flush.
    pub fn is_ready(&mut self) -> Result<bool, Failure> {
        if self.now >= self.space.ready_until {
            let mut origin = self.visit.origin(self.space.id)?;
            origin.vouch(self.space, self.now);
            match origin.standing(None) {
                Standing::Ended(why) => return Err(why.into()),
                Standing::Waiting => return Ok(false),
                Standing::Ready => self.space.ready_until = self.now + FLUSH,
            }
        }
        Ok(true)
    }
}
