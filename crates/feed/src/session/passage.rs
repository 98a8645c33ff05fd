//! Whether a session's stream may flow. That of a device at a site takes turns with the others there, which `feed/gate.rs` hands out.

use std::time::Duration;

use instep_model::DeviceId;
use instep_wire::{Now, ToDevice};

use super::following::{Following, NextRound};
use crate::space::Space;

/// A stream that lacks no more changes than this takes less than the handshake that brought it here, or not much more.
const FEW_CHANGES: u64 = 1024;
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
        /// The length of the line, if the device is to be told that now, and when it next is.
        notice: Option<u32>,
        notice_at: Now,
    },
    Placed {
        since: Now,
    },
}

impl Stage {
    fn waiting(now: Now) -> Self {
        Self::Waiting { since: now, notice: None, notice_at: now }
    }
}

/// What a stream asks of its site's gate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    Nothing,
    /// It has a place, and keeps it.
    Holds,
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
        let lacks_much = || {
            let is_content_owed = self.tracks.iter().any(|track| track.trailing.is_some());
            self.behind
                && (is_content_owed || space.cuts.newest().is_some_and(|it| self.changes_to(space, it) > FEW_CHANGES))
        };
        let has_begun_a_round_after = |time| self.round.as_ref().is_none_or(|round| round.began >= time);
        let stage = match stage {
            Stage::Waiting { .. } => stage,
            Stage::Passing | Stage::Placed { .. } if !lacks_much() => Stage::Passing,
            Stage::Placed { since } if now < since + TURN => stage,
            Stage::Placed { since } if now < since + LONGEST_TURN && !has_begun_a_round_after(since + TURN) => stage,
            Stage::Passing | Stage::Placed { .. } => Stage::waiting(now),
        };
        self.passage = Passage::Shared(site, stage);
        match stage {
            Stage::Passing => Claim::Nothing,
            Stage::Placed { .. } => Claim::Holds,
            Stage::Waiting { since, .. } => Claim::Wants { since, is_awaited: self.is_awaited },
        }
    }

    /// Gives a stream that waits a place.
    pub fn admit(&mut self, now: Now) {
        let Passage::Shared(site, Stage::Waiting { since, .. }) = self.passage else { return };
        self.passage = Passage::Shared(site, Stage::Placed { since: now });
        // The wait is no part of the time after which a round lets its content trail, or be overtaken.
        if let Some(round) = &mut self.round {
            round.began = now.min(round.began + now.saturating_sub(since));
            round.is_untold = true;
        } else {
            self.next_round = NextRound::irregular(now);
        }
    }

    /// Keeps a stream waiting, in a line of this `length`. Says whether the device is to be told.
    pub fn keep_waiting(&mut self, length: u32, now: Now) -> bool {
        let Passage::Shared(_, Stage::Waiting { notice, notice_at, .. }) = &mut self.passage else { return false };
        let is_due = now >= *notice_at;
        if is_due {
            (*notice, *notice_at) = (Some(length), now + NOTICE_EVERY);
        }
        is_due
    }

    pub(super) fn has_gate_notice(&self) -> bool {
        matches!(self.passage, Passage::Shared(_, Stage::Waiting { notice: Some(_), .. }))
    }

    pub(super) fn take_gate_notice(&mut self) -> Option<ToDevice> {
        let Passage::Shared(_, Stage::Waiting { notice, .. }) = &mut self.passage else { return None };
        Some(ToDevice::Gated { channel: self.channel, waiting: notice.take()? })
    }
}
