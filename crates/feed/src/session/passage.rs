//! Whether a session's stream may flow. That of a device at a site takes turns with the others there, which `feed/gate.rs` hands out.

use std::time::Duration;

use instep_model::DeviceId;
use instep_wire::Now;

use super::following::{Following, NextRound};
use crate::{space::Space, stream::STUB_BYTES};

/// A stream that lacks no more than this needs no place, so that small spaces do not wait behind a busy one.
const LITTLE_BYTES: u64 = 64 << 10;
/// A turn ends with its first round after this long. It has to last for a round, or on a thin uplink no stream would ever get in step.
const TURN: Duration = Duration::from_secs(10);
/// A turn ends after this long whatever its round does, so that no device can keep a place.
const LONGEST_TURN: Duration = Duration::from_secs(120);
/// A stream that waits hears so this often.
const NOTICE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Passage {
    Free,
    /// It has no stream, and only answers questions.
    Attending,
    /// It shares the uplink of the site with this box.
    Shared(DeviceId, Stage),
}

/// Where a stream is at its site's gate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// It flows without a place, since it is in step or lacks little.
    Passing,
    Waiting {
        since: Now,
        /// When the device is next told so. Each time, its stream also gets a turn for any new members.
        notice_at: Now,
        is_turn_due: bool,
    },
    Placed {
        since: Now,
        /// When it had begun to wait for that.
        wanted_since: Now,
        /// When the device is next told so, if a `sync` waits.
        notice_at: Now,
    },
}

impl Stage {
    fn waiting(now: Now) -> Self {
        Self::Waiting { since: now, notice_at: now, is_turn_due: false }
    }
}

/// What a stream asks of its site's gate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    Nothing,
    /// It has a place. If no `sync` waits for it and it has had a while, it gives way to one, as if it had waited since then.
    Holds {
        gives_way_as_of: Option<Now>,
    },
    /// It has waited for one since then.
    Wants {
        since: Now,
        is_awaited: bool,
    },
}

impl Following {
    /// The box of the site whose uplink it shares.
    pub fn site(&self) -> Option<DeviceId> {
        if let Passage::Shared(site, _) = self.passage { Some(site) } else { None }
    }

    pub fn is_attending(&self) -> bool {
        self.passage == Passage::Attending
    }

    pub fn is_gated(&self) -> bool {
        matches!(self.passage, Passage::Shared(_, Stage::Waiting { .. }))
    }

    /// Whether it sends no type but the members.
    pub(super) fn is_held(&self) -> bool {
        self.is_attending() || self.is_gated()
    }

    /// Ends its turn if that is over, and has it wait if it has fallen behind.
    pub fn review_passage(&mut self, space: &Space, now: Now) -> Claim {
        let Passage::Shared(site, stage) = self.passage else { return Claim::Nothing };
        let lacks_much = || !self.keeps_up(now) && !self.lacks_little(space);
        let has_begun_a_round_after = |time| self.round.as_ref().is_none_or(|round| round.began >= time);
        let stage = match stage {
            Stage::Waiting { .. } => stage,
            Stage::Passing | Stage::Placed { .. } if !lacks_much() => Stage::Passing,
            Stage::Placed { since, .. } if now < since + TURN => stage,
            Stage::Placed { since, .. } if now < since + LONGEST_TURN && !has_begun_a_round_after(since + TURN) => {
                stage
            }
            Stage::Passing | Stage::Placed { .. } => Stage::waiting(now),
        };
        self.passage = Passage::Shared(site, stage);
        match stage {
            Stage::Passing => Claim::Nothing,
            Stage::Placed { since, wanted_since, .. } => {
                Claim::Holds { gives_way_as_of: (!self.is_awaited && now >= since + TURN).then_some(wanted_since) }
            }
            Stage::Waiting { since, .. } => Claim::Wants { since, is_awaited: self.is_awaited },
        }
    }

    /// Its beats alone do not show that: they come in time while its content trails.
    fn keeps_up(&self, now: Now) -> bool {
        let is_round_late = self.round.as_ref().is_some_and(|round| now > round.began + 2 * self.beat);
        !self.behind && self.content_owed_since.is_none() && !is_round_late
    }

    fn lacks_little(&self, space: &Space) -> bool {
        let mut room_bytes = LITTLE_BYTES;
        self.tracks.iter().zip(&space.types).all(|(track, history)| {
            let (from, to) = (track.trailing.unwrap_or(track.heads), history.changed);
            let mut bytes = history.estimate(from, to).saturating_mul(STUB_BYTES);
            if track.is_selected() && (1..=room_bytes).contains(&bytes) {
                bytes += history.excerpt(from, to).iter().map(|entry| entry.content_bytes() as u64).sum::<u64>();
            }
            room_bytes.checked_sub(bytes).map(|left| room_bytes = left).is_some()
        })
    }

    /// Gives a stream a place. Says whether it was waiting for one.
    pub fn admit(&mut self, now: Now) -> bool {
        let Passage::Shared(site, Stage::Waiting { since, .. }) = self.passage else { return false };
        self.passage = Passage::Shared(site, Stage::Placed { since: now, wanted_since: since, notice_at: now });
        // The wait is no part of the time after which a round lets its content trail, or be overtaken.
        if let Some(round) = &mut self.round {
            round.began = now.min(round.began + now.saturating_sub(since));
            round.is_untold = true;
        } else {
            self.next_round = NextRound::irregular(now);
        }
        true
    }

    /// Keeps a stream waiting, or sends it back to where it was in the line. Says whether the device is to be told.
    pub fn keep_waiting(&mut self, now: Now) -> bool {
        if let Passage::Shared(site, Stage::Placed { wanted_since: since, .. }) = self.passage {
            self.passage = Passage::Shared(site, Stage::Waiting { since, notice_at: now, is_turn_due: false });
        }
        let Passage::Shared(_, Stage::Waiting { notice_at, is_turn_due, .. }) = &mut self.passage else { return false };
        let is_due = now >= *notice_at;
        if is_due {
            *notice_at = now + NOTICE_EVERY;
            *is_turn_due = true;
        }
        is_due
    }

    /// Says whether the device is to be told that it has the turn: while a `sync` waits, and once if it has not had to wait.
    pub fn take_notice_of_turn(&mut self, now: Now) -> bool {
        let Passage::Shared(_, Stage::Placed { notice_at, since, wanted_since }) = &mut self.passage else {
            return false;
        };
        let is_untold = since == wanted_since && notice_at == since;
        let is_due = (self.is_awaited || is_untold) && now >= *notice_at;
        if is_due {
            *notice_at = now + NOTICE_EVERY;
        }
        is_due
    }

    /// Has its first round wait until then. The device still gets the members.
    pub fn linger_until(&mut self, time: Now) {
        self.lingers_until = time;
    }

    pub(super) fn has_members_turn_due(&self) -> bool {
        matches!(self.passage, Passage::Shared(_, Stage::Waiting { is_turn_due: true, .. }))
    }

    pub(super) fn end_members_turn(&mut self) {
        if let Passage::Shared(_, Stage::Waiting { is_turn_due, .. }) = &mut self.passage {
            *is_turn_due = false;
        }
    }
}
