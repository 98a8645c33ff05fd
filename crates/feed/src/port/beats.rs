//! One beat for all of a connection's idle subscriptions. Thousands of their own would fill a thin link.
//!
//! A beat that follows the same beat, with nothing of its stream between them, says only that time has passed. Such beats are
//! taken out as they are about to leave, so the joint beat never overtakes a frame, and none overtakes it.

use std::{collections::BTreeMap, time::Duration};

use instep_wire::{BeatDigest, Channel, Frame, NodeClock, Now, Stamp, ToDevice, limits::HUSHED_FRAME_BYTES};

/// Up to so many subscriptions keep their own beats, which are fresher.
const FEW: usize = 16;
/// The least time between two joint beats, and the same in a hush. Both are a little under whole beats.
const PAUSE: Duration = Duration::from_millis(750);
const HUSHED_PAUSE: Duration = Duration::from_millis(1750);
/// A joint beat has the age of its oldest, so an older beat than this goes by itself.
const OLDEST: Duration = Duration::from_secs(2);
/// A subscription whose beat is a little late stays in the joint one, since naming it takes bytes.
const STAYS: Duration = Duration::from_millis(1500);
/// One that has had no beat for this long has probably ended.
const FORGOTTEN: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
struct Stream {
    /// The token and the digest of its last beat, if that was level and nothing has followed it.
    idle_at: Option<(u64, Option<BeatDigest>)>,
    /// When its last beat came, and when that one's goal went out of date.
    heard_at: Now,
    current_at: Now,
    /// Whether that beat was taken out, and whether the last joint beat was for it.
    is_owed: bool,
    is_joined: bool,
}

#[derive(Debug, Default)]
pub(super) struct Beats {
    streams: BTreeMap<Channel, Stream>,
    sent_at: Now,
}

impl Beats {
    /// Whether there are enough subscriptions to join their beats.
    pub fn are_joined(&self) -> bool {
        self.streams.len() > FEW
    }

    /// Notes that something other than a beat is leaving for a subscription.
    pub fn stir(&mut self, channel: Channel) {
        self.streams.entry(channel).and_modify(|stream| stream.idle_at = None);
    }

    /// Sees a frame that is about to leave, and says whether a joint beat will stand for it.
    pub fn takes(&mut self, frame: &Frame, now: Now) -> bool {
        let Some(channel) = frame.channel else { return false };
        let message = (frame.len() <= 2 * HUSHED_FRAME_BYTES).then(|| instep_wire::decode(&frame.clone().joined()));
        let Some(Ok(ToDevice::Beat { token, age_ms, stamp, is_level, digest, .. })) = message else {
            self.stir(channel);
            return false;
        };
        let queued = NodeClock { sent_at: now, arrived_at: now }.time_on_link(stamp, now);
        let age = Duration::from_millis(age_ms.into()) + queued;
        let idle_at = (self.are_joined() && is_level && age < OLDEST).then_some((token, digest));
        let stream = self.streams.entry(channel).or_default();
        let is_owed = idle_at.is_some() && idle_at == stream.idle_at;
        *stream = Stream { idle_at, heard_at: now, current_at: now.saturating_sub(age), is_owed, ..*stream };
        is_owed
    }

    /// The joint beat, if one is due.
    pub fn next(&mut self, is_hushed: bool, now: Now) -> Option<ToDevice> {
        if !self.are_joined() || now < self.sent_at + if is_hushed { HUSHED_PAUSE } else { PAUSE } {
            return None;
        }
        self.sent_at = now;
        let (mut added, mut removed, mut oldest, mut is_owed) = (Vec::new(), Vec::new(), now, false);
        self.streams.retain(|channel, stream| {
            let was_taken = std::mem::take(&mut stream.is_owed);
            let is_joined =
                stream.idle_at.is_some() && (was_taken || stream.is_joined && now < stream.heard_at + STAYS);
            if std::mem::replace(&mut stream.is_joined, is_joined) != is_joined {
                if is_joined { &mut added } else { &mut removed }.push(*channel);
            }
            if is_joined {
                oldest = oldest.min(stream.current_at);
                is_owed = is_owed || was_taken;
            }
            is_joined || now < stream.heard_at + FORGOTTEN
        });
        let age_ms = (now - oldest).as_millis().try_into().unwrap_or(u32::MAX);
        (is_owed || !removed.is_empty()).then(|| ToDevice::Beats { added, removed, age_ms, stamp: Stamp::of(now) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn beat(channel: Channel, token: u64, is_level: bool, now: Now) -> Frame {
        Frame::of(&ToDevice::Beat { channel, token, age_ms: 100, stamp: Stamp::of(now), is_level, digest: None })
    }

    /// Fifty subscriptions whose beats were all in the joint one at second 3.
    fn idle() -> Beats {
        let mut beats = Beats::default();
        for now in (1..=3).map(Now::from_secs) {
            for channel in 0..50 {
                _ = beats.takes(&beat(channel, 1, true, now), now);
            }
            beats.next(false, now);
        }
        beats
    }

    #[test]
    fn a_joint_beat_stands_only_for_beats_that_say_nothing_new() {
        let (mut beats, now) = (idle(), Now::from_secs(4));
        let news = |channel| Frame::of(&ToDevice::Lacked { channel, changes: 1 });
        assert!(!beats.takes(&beat(0, 2, true, now), now) && !beats.takes(&beat(1, 1, false, now), now));
        assert!(!beats.takes(&news(2), now) && !beats.takes(&beat(2, 1, true, now), now));
        assert!(beats.takes(&beat(3, 1, true, now), now) && !beats.takes(&news(3), now));
        assert!(!beats.takes(&beat(4, 1, true, Now::from_secs(1)), now));
        assert!((5..50).all(|channel| beats.takes(&beat(channel, 1, true, now), now)));
        let expected = ToDevice::Beats { added: vec![], removed: vec![1, 3, 4], age_ms: 100, stamp: Stamp::of(now) };
        assert_eq!(beats.next(false, now), Some(expected));
    }

    #[test]
    fn nor_does_it_stand_for_one_with_another_digest() {
        let (mut beats, now) = (idle(), Now::from_secs(4));
        let (stamp, digest) = (Stamp::of(now), Some(BeatDigest::default()));
        let other = Frame::of(&ToDevice::Beat { channel: 0, token: 1, age_ms: 100, stamp, is_level: true, digest });
        assert!(!beats.takes(&other, now));
        assert!(beats.takes(&other, now));
    }

    #[test]
    fn a_subscription_whose_beats_stop_ages_and_then_drops_out() {
        let mut beats = idle();
        for (second, removed, age_ms) in [(4, vec![], 1100), (5, vec![0], 100)] {
            let now = Now::from_secs(second);
            for channel in 1..50 {
                _ = beats.takes(&beat(channel, 1, true, now), now);
            }
            let expected = ToDevice::Beats { added: vec![], removed, age_ms, stamp: Stamp::of(now) };
            assert_eq!(beats.next(false, now), Some(expected));
        }
    }
}
