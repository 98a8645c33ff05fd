//! One beat's worth of work for a session: taking every type to the same cut, content first.

use std::{sync::Arc, time::Duration};

use instep_wire::Now;

use super::track::Aim;
use crate::space::{FLUSH, Mark};

/// About what one entry of a skipped type takes in a frame.
pub(crate) const STUB_BYTES: u64 = 40;
/// The size of a paced round's pieces, and the least that it sends at each flush.
const PACED_BYTES: usize = 16 << 10;
/// A paced round is spread over this many flushes at most. The oldest head in it waits for a beat and these.
const PACED_FLUSHES: u32 = 6;

/// A barrier that passes this soon after a round's first goal was taken moves the goal on. So a device that comes back with
/// writes of its own needs no second round to see them.
const YOUNG: Duration = Duration::from_secs(4);

/// Going through the types: for content a frame of each in turn, and for heads one type after the other.
#[derive(Debug)]
pub(crate) struct Walk {
    pub goal: Arc<Mark>,
    pub aim: Aim,
    /// The type whose turn it is.
    pub place: usize,
    /// Whether no type has anything left to send.
    pub is_through: bool,
    /// In a pause, the places of the only types that go on, in order.
    pub passing: Option<Vec<usize>>,
}

impl Walk {
    pub fn new(goal: Arc<Mark>, aim: Aim) -> Self {
        Self { goal, aim, place: 0, is_through: false, passing: None }
    }

    /// Ends the turn of a type of content, if that `has_sent` its frame.
    pub fn pass_turn(&mut self, has_sent: bool) {
        self.place += usize::from(has_sent && self.aim == Aim::Content);
    }
}

/// How the types that have gone beyond a round's goal share the link with it.
#[derive(Debug, Default)]
pub(crate) struct Overtaking {
    /// How many changes the selected types lacked when the round began.
    pub owed_at_first: Option<u64>,
    pub has_happened: bool,
    /// Their bytes that the round has yet to match, which stop them at a frame's worth, and the type whose turn is next.
    pub lead_bytes: usize,
    pub place: usize,
}

impl Overtaking {
    pub fn account(&mut self, place: usize, bytes: usize) {
        self.has_happened = true;
        self.place = place + 1;
        self.lead_bytes += bytes;
    }
}

/// For a device in step, what may be sent at each flush, so that a beat is no burst for urgent frames to wait behind.
#[derive(Debug)]
struct Pace {
    bytes: isize,
    /// What may still be sent before the next flush.
    allowance_bytes: isize,
    /// When pacing ends, whatever is left.
    until: Now,
}

#[derive(Debug)]
pub(crate) struct Round {
    /// The token of the last barrier before its goal.
    pub token: u64,
    pub began: Now,
    pub young_until: Now,
    /// Through the selected types for their content, and then through all for their heads.
    pub walk: Walk,
    /// Whether it is the rest of a round that an earlier session began.
    pub is_resumed: bool,
    /// Whether a `sync` waits for it. Nothing then goes beyond its goal, or competes with it.
    pub is_awaited: bool,
    pub is_long: bool,
    pub sent_bytes: usize,
    /// Whether it has outlasted the history, and moved its goal for that.
    pub is_renewed: bool,
    /// Whether it is long, and has yet to move its goal to one that a crowd shares.
    pub is_to_share: bool,
    /// Over how many slots of time that crowd may have come. A power of two.
    pub shared_slots: u32,
    /// It rests until then: if it has sent all its content before that goal is known, or makes way for earlier returns.
    pub resumes_at: Now,
    /// Whether the device has yet to be told the goal.
    pub is_untold: bool,
    pub overtaking: Overtaking,
    /// In a join, the bytes of the index that the content has yet to match.
    pub listing_lead_bytes: usize,
    pace: Option<Pace>,
}

impl Round {
    pub fn new(token: u64, goal: Arc<Mark>, now: Now) -> Self {
        let (is_resumed, is_awaited, is_long, is_to_share, resumes_at, is_untold, pace) = Default::default();
        let (young_until, walk) = (goal.taken_at + YOUNG, Walk::new(goal, Aim::Content));
        Self {
            token,
            began: now,
            young_until,
            walk,
            is_resumed,
            is_awaited,
            is_long,
            sent_bytes: 0,
            is_renewed: false,
            is_to_share,
            shared_slots: 1,
            resumes_at,
            is_untold,
            overtaking: Overtaking::default(),
            listing_lead_bytes: 0,
            pace,
        }
    }

    /// Moves the goal on, and starts through the types again.
    pub fn aim_at(&mut self, goal: Arc<Mark>, aim: Aim) {
        self.is_untold |= goal.offset != self.walk.goal.offset;
        self.walk = Walk::new(goal, aim);
    }

    /// Spreads the heads for about `entries` over the first part of the `beat`.
    pub fn pace(&mut self, entries: u64, beat: Duration) {
        let flushes = (beat.as_millis() / 2 / FLUSH.as_millis()).clamp(1, PACED_FLUSHES.into()) as u32;
        let bytes = (entries * STUB_BYTES / u64::from(flushes)).max(PACED_BYTES as u64) as isize;
        self.pace = Some(Pace { bytes, allowance_bytes: bytes, until: self.began + FLUSH * flushes });
    }

    pub fn is_paced(&self) -> bool {
        self.pace.is_some()
    }

    /// Lets the rest go as fast as the link takes it.
    pub fn hurry(&mut self) {
        self.pace = None;
    }

    pub fn flush(&mut self, now: Now) {
        self.pace.take_if(|pace| now >= pace.until);
        if let Some(pace) = &mut self.pace {
            pace.allowance_bytes = pace.allowance_bytes.min(0) + pace.bytes;
        }
    }

    /// Whether it may send before the next flush.
    pub fn is_due(&self, now: Now) -> bool {
        self.pace.as_ref().is_none_or(|pace| pace.allowance_bytes > 0) && now >= self.resumes_at
    }

    pub fn piece_bytes(&self, frame_bytes: usize) -> usize {
        if self.is_paced() && self.walk.aim == Aim::Heads { frame_bytes.min(PACED_BYTES) } else { frame_bytes }
    }

    /// Notes a frame of `bytes`.
    pub fn account(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
        self.overtaking.lead_bytes = self.overtaking.lead_bytes.saturating_sub(bytes);
        self.listing_lead_bytes = self.listing_lead_bytes.saturating_sub(bytes);
        if let Some(pace) = self.pace.as_mut().filter(|_| self.walk.aim == Aim::Heads) {
            pace.allowance_bytes -= bytes as isize;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_that_was_paced_too_slowly_still_ends_within_its_beat() {
        let goal = Arc::new(Mark::default());
        let mut round = Round::new(0, goal.clone(), Now::ZERO);
        round.aim_at(goal, Aim::Heads);
        round.pace(10, Duration::from_secs(1));
        assert_eq!(round.piece_bytes(100_000), PACED_BYTES);
        round.account(PACED_BYTES);
        assert!(!round.is_due(Now::ZERO));
        round.flush(FLUSH);
        assert!(round.is_due(FLUSH));
        round.flush(Duration::from_millis(850));
        assert_eq!(round.piece_bytes(100_000), 100_000);
    }
}
