//! When a device gives up on the node that it is waiting for, and how it then dials.
//!
//! Silence alone does not say whether the node or the link is at fault, or whether the node only has nothing to send yet.
//! So the device asks its node and a second one for an echo, and leaves if only the second answers. It never leaves for
//! a node that it has not heard, so a link that is down causes no change of node. A node that answers but only trickles
//! is left in the same way.

use std::time::Duration;

use crate::Now;

/// Longer than TCP takes to send a lost packet again, unless it has to wait for its timer.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);
const PATIENCE_ROUND_TRIPS: u32 = 4;
/// By then the patience is that of [`crate::limits::node_silence`].
const MOST_DOUBLINGS: u32 = 3;

/// A node that fills less than this share of the link, for this many times the patience, is left for one that answers.
const TRICKLE_SHARE: f64 = 0.125;
const TRICKLE_PATIENCES: u32 = 6;
/// No node fills a very fast link, so anything above this is no trickle.
const TRICKLE_BYTES_PER_S: f64 = 300e3;

/// How a dial is made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Approach {
    /// As the system would.
    #[default]
    Usual,
    /// With short packets, since a connection has stalled, and its path may be one that drops long ones in silence.
    Wary,
    /// The same, and it knocks several times a second. TCP's own retries would find the end of an outage a second late.
    Hurried,
}

/// What a device that waits for a stream is to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Remedy {
    /// Nothing until then, or until a node is heard.
    Wait(Option<Now>),
    /// Send a [`Mark`](crate::ToNode::Mark) to the node, and to the one that would be next, which is dialled if need be.
    Ask,
    /// Neither has answered. Replace the other connections with [hurried](Approach::Hurried) dials.
    Redial,
    /// Close the connection, and go on at the node that has been heard.
    Leave,
}

/// What a device knows while a node owes it something.
#[derive(Debug, Clone, Copy)]
pub struct Signs {
    /// When the last byte came from that node.
    pub heard_at: Now,
    /// The same for the other nodes that could serve the stream.
    pub other_heard_at: Option<Now>,
    /// The link's round trip.
    pub round_trip: Duration,
    /// How much longer than that a question may take, since the device is sending to other nodes.
    pub queue: Duration,
    /// All that the device has received so far.
    pub received_bytes: u64,
    /// The best rate that the link is known for, while a round has begun and the device has room for it.
    pub expected_bytes_per_s: Option<f64>,
    /// Whether the link is now thin or long. Silence then says little.
    pub is_thin: bool,
}

/// Watches over one catch-up, whichever nodes serve it. Make a new one when that has ended.
#[derive(Debug, Clone, Default)]
pub struct StallWatch {
    /// Since when the present node has owed something.
    owed_since: Option<Now>,
    /// Since when its pace has been watched, and what had been received by then.
    paced: Option<(Now, u64)>,
    asked: Option<(Now, Doubt)>,
    /// Each doubles the patience, so that a crowd does not chase around nodes that are all overloaded.
    moves: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Doubt {
    Silent,
    AllSilent,
    Slow,
}

impl StallWatch {
    /// When the nodes were asked. Only one that has been heard since is worth going to.
    pub fn asked_at(&self) -> Option<Now> {
        self.asked.map(|(at, _)| at)
    }

    /// Whether that was for a trickle. It may be the link that has become slower, so expect less of that from now on, and
    /// count another node as heard only if it gives a quick [sounding](crate::ToNode::Sound).
    pub fn is_trickling(&self) -> bool {
        matches!(self.asked, Some((_, Doubt::Slow)))
    }

    /// Stops watching until the stream has been asked for at another node.
    pub fn suspend(&mut self) {
        *self = Self { moves: self.moves, ..Self::default() };
    }

    /// Call it as soon as the node owes something, and then again until it says to wait.
    pub fn remedy(&mut self, signs: Signs, now: Now) -> Remedy {
        let patience = self.doubled(LEAST_PATIENCE.max(PATIENCE_ROUND_TRIPS * signs.round_trip)) + signs.queue;
        let heard_at = signs.heard_at.max(*self.owed_since.get_or_insert(now));
        self.asked.take_if(|(at, doubt)| *doubt != Doubt::Slow && (heard_at >= *at || signs.is_thin));
        if self.asked.is_none() && self.is_too_slow(signs, TRICKLE_PATIENCES * patience, now) {
            self.asked = Some((now, Doubt::Slow));
            return Remedy::Ask;
        }
        let due = self.asked_at().unwrap_or(heard_at) + patience;
        let (asked, remedy) = match self.asked {
            None if signs.is_thin => return Remedy::Wait(None),
            _ if now < due => return Remedy::Wait(Some(due)),
            None => (Some((now, Doubt::Silent)), Remedy::Ask),
            Some((at, _)) if signs.other_heard_at > Some(at) => {
                self.suspend();
                self.moves += 1;
                (None, Remedy::Leave)
            }
            Some((at, Doubt::Silent)) => (Some((at, Doubt::AllSilent)), Remedy::Redial),
            Some((_, Doubt::AllSilent)) => return Remedy::Wait(None),
            Some((_, Doubt::Slow)) => (None, Remedy::Wait(Some(now))),
        };
        self.asked = asked;
        remedy
    }

    fn doubled(&self, patience: Duration) -> Duration {
        crate::Backoff::doubling(patience, MOST_DOUBLINGS).after(self.moves)
    }

    /// Judges the pace once in each `span`.
    fn is_too_slow(&mut self, signs: Signs, span: Duration, now: Now) -> bool {
        let Some(expected) = signs.expected_bytes_per_s.filter(|_| self.moves < MOST_DOUBLINGS) else {
            self.paced = None;
            return false;
        };
        let (since, before) = *self.paced.get_or_insert((now, signs.received_bytes));
        self.paced.take_if(|_| now >= since + span).is_some()
            && ((signs.received_bytes - before) as f64)
                < (TRICKLE_SHARE * expected).min(TRICKLE_BYTES_PER_S) * (now - since).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::{Remedy::*, *};

    fn remedy(watch: &mut StallWatch, heard_ms: u64, other_ms: u64, now_ms: u64) -> Remedy {
        let ms = Now::from_millis;
        watch.remedy(Signs { heard_at: ms(heard_ms), other_heard_at: Some(ms(other_ms)), ..SIGNS }, ms(now_ms))
    }

    const SIGNS: Signs = Signs {
        heard_at: Now::ZERO,
        other_heard_at: None,
        round_trip: Duration::from_millis(60),
        queue: Duration::ZERO,
        received_bytes: 0,
        expected_bytes_per_s: None,
        is_thin: false,
    };

    #[test]
    fn a_node_that_only_trickles_is_left_within_two_seconds_and_one_that_half_fills_the_link_is_not() {
        let left_at = |bytes_per_ms: u64| {
            let mut watch = StallWatch::default();
            (0..60_000).step_by(50).find(|ms| {
                let (now, received_bytes) = (Now::from_millis(*ms), ms * bytes_per_ms);
                let signs = Signs { heard_at: now, other_heard_at: Some(now), received_bytes, ..SIGNS };
                watch.remedy(Signs { expected_bytes_per_s: Some(2.5e6), ..signs }, now) == Leave
            })
        };
        assert_eq!([100, 1250].map(left_at), [Some(1750), None]);
    }

    fn until(ms: u64) -> Remedy {
        Wait(Some(Now::from_millis(ms)))
    }

    #[test]
    fn a_node_is_left_if_only_another_answers_and_the_next_gets_twice_as_long() {
        let watch = &mut StallWatch::default();
        let story = [(0, 0, 0), (0, 0, 250), (0, 310, 310), (0, 310, 500), (310, 0, 500)];
        let remedies = story.map(|(heard, other, now)| remedy(watch, heard, other, now));
        assert_eq!(remedies, [until(250), Ask, until(500), Leave, until(1000)]);
    }

    #[test]
    fn a_node_that_answers_is_kept_although_it_has_nothing_to_send() {
        let watch = &mut StallWatch::default();
        let remedies =
            [(0, 0, 0), (0, 0, 250), (320, 310, 500)].map(|(heard, other, now)| remedy(watch, heard, other, now));
        assert_eq!(remedies, [until(250), Ask, until(570)]);
    }

    #[test]
    fn in_an_outage_it_dials_once_and_leaves_only_when_a_dial_has_got_through() {
        let watch = &mut StallWatch::default();
        let story = [(0, 0, 0), (0, 200, 250), (0, 200, 500), (0, 200, 1900), (0, 2100, 2100)];
        let remedies = story.map(|(heard, other, now)| remedy(watch, heard, other, now));
        assert_eq!(remedies, [until(250), Ask, Redial, Wait(None), Leave]);
    }
}
