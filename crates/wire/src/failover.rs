//! When a device gives up on the node that it is waiting for, and how it then dials.
//!
//! Silence alone does not say whether the node or the link is at fault, or whether the node only has nothing to send yet.
//! So the device asks its node and a second one for an echo, and leaves if only the second answers. It never leaves for
//! a node that it has not heard, so a link that is down causes no change of node. A node that answers but is slow
//! is raced against another.

use std::time::Duration;

use crate::{Backoff, Now, link::stream_patience, race::Race};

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
    /// Dial the [rival](StallWatch::rival), unless it is connected.
    DialRival,
    /// Ask it for a [sounding](crate::ToNode::Sound).
    Race {
        /// The sounding's length.
        sounding_bytes: u32,
    },
    /// It has won. Go on there, and ask not to be sent back.
    Switch,
}

/// What a node owes a device that has room for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Debt {
    /// The start of the stream.
    Start,
    /// Its first round, which should fill the link.
    Round,
    /// A later barrier, with nothing else on its way.
    Barrier,
    /// Answers to fetches, or a later round.
    Answers,
}

/// What a device knows while a node owes it something.
#[derive(Debug, Clone, Copy, Default)]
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
    /// `None` while it may be the device that sets the pace.
    pub debt: Option<Debt>,
    /// The highest rate that the link has seemed to have for a moment, unless that was thin.
    pub peak_bytes_per_s: Option<f64>,
    /// Whether the [rival](StallWatch::rival) is connected.
    pub is_rival_up: bool,
    /// When the last sounding came.
    pub sounded_at: Now,
    /// Whether the link is now thin or long. Silence then says little.
    pub is_thin: bool,
    /// See [`Path::is_yielding`](crate::Path::is_yielding).
    pub is_yielding: bool,
}

/// Watches over a space's catch-ups, whichever nodes serve them.
#[derive(Debug, Clone, Default)]
pub struct StallWatch {
    /// Since when the present node has owed something.
    owed_since: Option<Now>,
    race: Race,
    asked: Option<(Now, Doubt)>,
    /// Each doubles the patience, so that a crowd does not chase around nodes that are all overloaded.
    moves: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Doubt {
    Silent,
    AllSilent,
}

impl StallWatch {
    /// When the nodes were asked. Only one that has been heard since is worth going to.
    pub fn asked_at(&self) -> Option<Now> {
        self.asked.map(|(at, _)| at)
    }

    /// The place of the node to be raced, among those that could take over.
    pub fn rival(&self) -> usize {
        self.race.rival()
    }

    /// Takes in that nothing is owed. It remembers only what the link has shown.
    pub fn end(&mut self) {
        *self = Self { race: self.race.renewed(), ..Self::default() };
    }

    /// Stops watching until the stream has been asked for at another node.
    pub fn suspend(&mut self) {
        self.owed_since = None;
        self.asked = None;
        self.race.suspend();
    }

    /// Call it as soon as the node owes something, and then again until it says to wait.
    pub fn remedy(&mut self, signs: Signs, now: Now) -> Remedy {
        let patience = stream_patience(signs.round_trip);
        let doubled = Backoff::doubling(patience, MOST_DOUBLINGS).after(self.moves);
        let silence_due = match self.judge_silence(&signs, doubled + signs.queue, now) {
            Remedy::Wait(due) => due,
            remedy => return remedy,
        };
        match self.race.remedy(&signs, patience + signs.queue, now) {
            Remedy::Wait(due) => Remedy::Wait(due.into_iter().chain(silence_due).min()),
            remedy => remedy,
        }
    }

    fn judge_silence(&mut self, signs: &Signs, patience: Duration, now: Now) -> Remedy {
        let heard_at = signs.heard_at.max(*self.owed_since.get_or_insert(now));
        // An echo that is late too shows a stall of the link, and the pace across that says nothing of the node.
        if self.asked_at().is_some_and(|at| now > at + patience / 2) {
            self.race.suspend();
        }
        self.asked.take_if(|(at, _)| heard_at >= *at || signs.is_thin);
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
        };
        self.asked = asked;
        remedy
    }
}

#[cfg(test)]
mod tests {
    use super::{Remedy::*, *};

    fn remedy(watch: &mut StallWatch, heard_ms: u64, other_ms: u64, now_ms: u64) -> Remedy {
        let ms = Now::from_millis;
        let signs = Signs { heard_at: ms(heard_ms), round_trip: ms(60), ..Signs::default() };
        watch.remedy(Signs { other_heard_at: Some(ms(other_ms)), ..signs }, ms(now_ms))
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
