//! When a device gives up on the node that it is waiting for, and how it then dials.
//!
//! Silence alone does not say whether the node or the link is at fault, or whether the node only has nothing to send yet.
//! So the device asks its node and a second one for an echo, and leaves if only the second answers. It never leaves for
//! a node that it has not heard, so a link that is merely slow or down causes no change of node.

use std::time::Duration;

use crate::Now;

/// Longer than TCP takes to send a lost packet again, unless it has to wait for its timer.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);
const PATIENCE_ROUND_TRIPS: u32 = 4;
/// By then the patience is that of [`crate::limits::node_silence`].
const MOST_DOUBLINGS: u32 = 3;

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

/// Watches over one catch-up, whichever nodes serve it. Use it only on a link that is not thin.
#[derive(Debug, Clone, Default)]
pub struct StallWatch {
    /// When the present silence was asked about, and whether it has led to new dials.
    asked: Option<(Now, bool)>,
    /// Each doubles the patience, so that a crowd does not chase around nodes that are all overloaded.
    moves: u32,
}

impl StallWatch {
    /// When the present silence was asked about. Only a node that has been heard since is worth going to.
    pub fn asked_at(&self) -> Option<Now> {
        self.asked.map(|(at, _)| at)
    }

    /// `heard_at` is when the last byte came from the stream's node, or else when the stream was asked for.
    /// `other_heard_at` is the same for the other nodes that could serve it. Call it again until it says to wait.
    pub fn remedy(&mut self, heard_at: Now, other_heard_at: Option<Now>, round_trip: Duration, now: Now) -> Remedy {
        let patience = LEAST_PATIENCE.max(PATIENCE_ROUND_TRIPS * round_trip) * (1 << self.moves.min(MOST_DOUBLINGS));
        self.asked.take_if(|(at, _)| heard_at >= *at);
        let due = self.asked_at().unwrap_or(heard_at) + patience;
        match self.asked {
            _ if now < due => Remedy::Wait(Some(due)),
            None => {
                self.asked = Some((now, false));
                Remedy::Ask
            }
            Some((at, _)) if other_heard_at > Some(at) => {
                (self.asked, self.moves) = (None, self.moves + 1);
                Remedy::Leave
            }
            Some((at, false)) => {
                self.asked = Some((at, true));
                Remedy::Redial
            }
            Some((_, true)) => Remedy::Wait(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Remedy::*, *};

    fn remedy(watch: &mut StallWatch, heard_ms: u64, other_ms: u64, now_ms: u64) -> Remedy {
        let ms = Now::from_millis;
        watch.remedy(ms(heard_ms), Some(ms(other_ms)), ms(60), ms(now_ms))
    }

    fn until(ms: u64) -> Remedy {
        Wait(Some(Now::from_millis(ms)))
    }

    #[test]
    fn a_node_is_left_if_only_another_answers_and_the_next_gets_twice_as_long() {
        let watch = &mut StallWatch::default();
        let story = [(0, 0, 100), (0, 0, 250), (0, 310, 310), (0, 310, 500), (500, 310, 500)];
        let remedies = story.map(|(heard, other, now)| remedy(watch, heard, other, now));
        assert_eq!(remedies, [until(250), Ask, until(500), Leave, until(1000)]);
    }

    #[test]
    fn a_node_that_answers_is_kept_although_it_has_nothing_to_send() {
        let watch = &mut StallWatch::default();
        assert_eq!([remedy(watch, 0, 0, 250), remedy(watch, 320, 310, 500)], [Ask, until(570)]);
    }

    #[test]
    fn in_an_outage_it_dials_once_and_leaves_only_when_a_dial_has_got_through() {
        let watch = &mut StallWatch::default();
        let story = [(0, 200, 250), (0, 200, 500), (0, 200, 1900), (0, 2100, 2100)];
        let remedies = story.map(|(heard, other, now)| remedy(watch, heard, other, now));
        assert_eq!(remedies, [Ask, Redial, Wait(None), Leave]);
    }
}
