//! The challenges of one subscription at a box. Only an owner's answer to one shows that a cut is recent.

use std::collections::{BTreeMap, VecDeque};

use instep_model::SpaceId;
use instep_wire::{Answer, Challenge, MerklePath, Now, Position, RequestId, Seal, ToNode, Unproven};
use rand::Rng;

use crate::{core::Core, stream::Line};

/// The most challenges that wait for an answer, and the most answers that wait for a beat.
const REMEMBERED: usize = 256;

/// When a challenge was drawn. A cut that includes its answer has passed the barriers up to this `token`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::stream) struct Drawn {
    pub token: u64,
    pub at: Now,
}

#[derive(Debug, Default)]
pub(super) struct Freshness {
    open: BTreeMap<RequestId, (Challenge, Drawn)>,
    /// In the order in which their challenges were drawn.
    answers: VecDeque<(Position, Drawn)>,
    pub drawn_at: Now,
}

impl Freshness {
    pub fn challenge(&mut self, core: &mut Core, line: &mut Line, token: u64) {
        let (challenge, request) = (Challenge(core.rng.random()), line.next_request());
        // A box may answer only the oldest and the newest.
        if let Some(second) = self.open.keys().nth(1).copied().filter(|_| self.open.len() >= REMEMBERED) {
            self.open.remove(&second);
        }
        self.drawn_at = core.clock.now;
        self.open.insert(request, (challenge, Drawn { token, at: self.drawn_at }));
        line.send(core, &ToNode::Challenge { channel: line.channel, request, challenge });
    }

    /// Takes in an answer, and says whether it was to an open challenge.
    pub fn take_answer(
        &mut self,
        core: &Core,
        space: SpaceId,
        request: RequestId,
        (answer, path): (&Answer, &MerklePath),
    ) -> Result<bool, Unproven> {
        let Some(&(challenge, drawn)) = self.open.get(&request) else { return Ok(false) };
        let place = answer.check(challenge, path, space, &core.config.map)?;
        self.open.retain(|other, _| *other > request);
        if self.answers.len() >= REMEMBERED {
            self.answers.remove(1);
        }
        self.answers.push_back((place, drawn));
        Ok(true)
    }

    /// The last challenge that has been answered.
    pub fn answered(&self) -> Option<Drawn> {
        self.answers.back().map(|(_, drawn)| *drawn)
    }

    /// The last challenge whose answer a cut includes. It has all that was saved before then.
    pub fn of(&self, seal: &Seal) -> Option<Drawn> {
        self.answers.iter().rfind(|(place, _)| seal.includes(place)).map(|(_, drawn)| *drawn)
    }

    /// Forgets the answers to challenges before one that all types have passed.
    pub fn forget_before(&mut self, passed: Drawn) {
        while self.answers.pop_front_if(|(_, drawn)| drawn.at < passed.at).is_some() {}
    }
}
