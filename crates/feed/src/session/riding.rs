//! A session's way onto a ring and off it. While it has a seat, its own tracks stand still.

use instep_wire::Now;

use super::following::{Following, NextRound};
use crate::{
    ring::{Effect, Ridden, Rider, RingId},
    space::{MEMBERS, Space},
    stream::Aim,
};

impl Following {
    /// The ring that it has a seat in.
    pub fn ring(&self) -> Option<RingId> {
        self.ring
    }

    /// Whether it has no frame of its own to make, however much time passes.
    pub fn is_at_rest(&self) -> bool {
        !self.is_flowing()
            || self.is_attending()
            || self.flushing.is_none() && self.round.is_none() && self.is_routine() && !self.is_gated()
    }

    /// What a ring needs to know of it, if it has nothing to do but to follow the space.
    pub fn rider(&self, space: &Space, now: Now) -> Option<Rider<'_>> {
        let members = space.types.get(MEMBERS).filter(|_| self.layout == space.layout())?;
        let is_idle = self.is_flowing() && self.round.is_none() && self.flushing.is_none();
        let is_in_step =
            self.is_routine() && self.next_round.is_regular && !self.behind && self.content_owed_since.is_none();
        // A ring signs nothing itself.
        let is_free = self.pause.is_none()
            && !self.is_held()
            && (self.signing.is_none() || space.has_signed_source && !self.is_in_lockstep())
            && self.compared.is_none()
            && self.echo_until.max(self.rests_until).is_none_or(|time| now >= time);
        let has_members = || !self.tracks[MEMBERS].has_news(members, members.changed, Aim::Content);
        (is_idle && is_in_step && is_free && self.admitted_at == members.changed && has_members()).then(|| Rider {
            channel: self.channel,
            token: self.token,
            beat: self.beat,
            next_round: self.next_round.at,
            tracks: &self.tracks,
            proofs: self.signing.as_ref().map(|signing| &signing.proofs),
            flushed: self.flushed,
            rounded: self.rounded,
        })
    }

    /// Whether nothing has happened since it took its seat that an answer has to follow: a change of members, which may
    /// have revoked it, or a relay's change of owner.
    pub fn may_be_answered_seated(&self, space: &Space) -> bool {
        self.admitted_at == space.types[MEMBERS].changed && self.rounded >= space.reordered_at
    }

    pub fn board(&mut self, ring: RingId) {
        assert!(self.ring.replace(ring).is_none(), "a session has one seat");
    }

    /// Goes on from where its seat has left it. It takes no other before `rests_until`.
    pub fn alight(&mut self, Ridden { effects, codebooks, proofs, furthest }: Ridden, rests_until: Now) {
        assert!(self.ring.take().is_some(), "it had a seat");
        self.furthest = self.furthest.max(furthest);
        self.rests_until = Some(rests_until);
        if let Some((signing, proofs)) = self.signing.as_mut().zip(proofs) {
            signing.proofs = proofs;
        }
        for effect in effects {
            match effect {
                Effect::Track(place, track) => self.tracks[place] = *track,
                Effect::Beat { goal, next_round } => {
                    self.rounded = goal;
                    self.next_round = NextRound::regular(next_round);
                }
            }
        }
        for (track, name) in self.tracks.iter_mut().zip(codebooks) {
            track.codebook = name;
        }
    }
}
